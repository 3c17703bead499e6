//! Reduce tasks that run in waves, under every fault.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewater_types::{ByteCount, Exchange, JobReport, WavePlan};

use crate::cluster::{Fault, SimCluster};
use crate::common::{exchange, member, plan};
use crate::{external_table, plan_random_faults, random_cluster, random_plan, seeds};

fn in_waves(ranges: u32, memory: ByteCount) -> Exchange {
    let waves = Some(WavePlan { memory, partition_size: ByteCount::kib(1), is_forced: false });
    Exchange { waves, is_splittable: true, ..exchange(ranges, &[]) }
}

#[test]
fn faults_during_waves_never_change_the_answer() {
    run_under_faults(|_| None);
}

#[test]
fn waves_give_way_to_passes_under_faults() {
    run_under_faults(|seed| Some(40 + seed % 200));
}

fn run_under_faults(runs_that_fit: fn(u64) -> Option<u64>) {
    let mut checkpoints = 0;
    for seed in seeds(if cfg!(feature = "slow-tests") { 1000 } else { 150 }) {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let mut members = random_cluster(&mut random);
        members.truncate(30);
        let workers = members.len();
        let mut plan = random_plan(&mut random, &members);
        if random.random() {
            plan.inputs[0] = external_table(&members, random.random_range(1..30 * workers as u64));
        }
        for shape in &mut plan.exchanges {
            *shape = in_waves(
                random.random_range(1..=3 * workers as u32),
                ByteCount::mib(random.random_range(1..30)),
            );
        }
        // Each pass of an exchange repeats all the passes of those before it.
        if runs_that_fit(seed).is_some() {
            plan = crate::common::plan(plan.inputs.remove(0), plan.exchanges[..1].to_vec());
        }
        let mut cluster = SimCluster::new(seed, &members, plan);
        plan_random_faults(&mut random, &members, &mut cluster);
        let suspicion = Fault::Suspicion(random.random_range(0..workers), random.random_range(1..2_000));
        cluster.plan_fault(random.random_range(0..8_000), suspicion);
        if seed.is_multiple_of(3) {
            crate::copies::plan_faults_of_copies(&mut random, workers, &mut cluster);
        }
        cluster.offered_space = runs_that_fit(seed).map(|runs| ByteCount(runs * cluster.map_run_bytes.0));
        if let Err(failure) = cluster.run() {
            assert!(
                cluster.has_lost_input() && failure.message.contains("table file"),
                "seed {seed}: {failure}"
            );
        }
        checkpoints += cluster.scheduler.report().stages[1].checkpoints;
    }
    assert!(checkpoints > 0);
}

/// Eight workers map 400 MiB into 16 ranges, each of whose checkpoints takes 1 MiB.
fn run(memory: ByteCount, fault: Option<Fault>) -> (SimCluster, JobReport) {
    let members = Vec::from_iter((0..8).map(|id| member(id, id, 2)));
    let mut cluster =
        SimCluster::new(1, &members, plan(external_table(&members, 400), vec![in_waves(16, memory)]));
    cluster.has_oversize_tasks = false;
    fault.into_iter().for_each(|fault| cluster.plan_fault(8_000, fault));
    cluster.run().unwrap();
    let report = cluster.scheduler.report();
    (cluster, report)
}

#[test]
fn each_run_is_read_once_and_little_is_left_for_the_last_wave() {
    let (cluster, report) = run(ByteCount::mib(20), None);
    assert!((16 * 3..16 * 8).contains(&report.stages[1].checkpoints), "{:?}", report.stages[1]);
    assert_eq!(cluster.runs_read, 400 * 16 + report.stages[1].checkpoints);
    assert!(cluster.runs_read_at_the_end < 400 * 16 / 4, "{}", cluster.runs_read_at_the_end);
    assert_eq!(report.redone.tasks, 0);
}

#[test]
fn waves_end_when_the_checkpoints_have_filled_the_memory() {
    let (_, report) = run(ByteCount::mib(1), None);
    assert!((8..=24).contains(&report.stages[1].checkpoints), "{:?}", report.stages[1]);
}

#[test]
fn a_loss_costs_only_its_own_checkpoints_and_a_new_leader_none() {
    for (fault, extra_ranges) in [(Fault::Death { worker: 3, silent: false }, 3), (Fault::NewLeader, 1)] {
        let (cluster, _) = run(ByteCount::mib(20), Some(fault));
        assert!(cluster.runs_read < 400 * (16 + extra_ranges), "{}", cluster.runs_read);
    }
}

#[test]
fn there_is_no_wave_while_the_producers_need_the_cores() {
    let members = Vec::from_iter((0..8).map(|id| member(id, id, 2)));
    let mut cluster = SimCluster::new(
        1,
        &members,
        plan(external_table(&members, 400), vec![in_waves(16, ByteCount::mib(20))]),
    );
    cluster.waits_for_input = false;
    cluster.run().unwrap();
    assert_eq!(cluster.scheduler.report().stages[1].checkpoints, 0);
}
