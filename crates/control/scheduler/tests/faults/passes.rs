//! Jobs whose runs are larger than the disks.

use rand::SeedableRng;
use rand::rngs::StdRng;
use tidewater_types::{ByteCount, Exchange, JobReport};

use crate::cluster::{Fault, SimCluster};
use crate::common::{exchange, member, plan};
use crate::{external_table, random_cluster, seeds};

#[test]
fn faults_during_passes_never_change_the_answer_of_a_graph() {
    // Each pass of an exchange repeats all the passes of those before it, and this seed's graph is deep.
    const SLOW_SEED: u64 = 775;
    let (mut passes, mut exact) = (0, 0);
    for seed in seeds(if cfg!(feature = "slow-tests") { 800 } else { 100 }) {
        println!("seed {seed}");
        let mut cluster = crate::graphs::simulation(seed, true);
        if seed.is_multiple_of(3) {
            let mut random = StdRng::seed_from_u64(seed);
            let workers = random_cluster(&mut random).len().min(40);
            crate::copies::plan_faults_of_copies(&mut random, workers, &mut cluster);
        }
        let mut clean = crate::graphs::simulation(seed, false);
        clean.map_run_bytes = cluster.map_run_bytes;
        clean.run().unwrap();
        let bytes: ByteCount = clean.scheduler.report().stages.iter().map(|stage| stage.run_bytes).sum();
        cluster.offered_space = Some(ByteCount(bytes.0 / (1 + seed % 4)));
        let outcome = cluster.run();
        let divided = cluster.scheduler.report().stages.iter().filter(|stage| stage.passes > 1).count();
        passes += divided;
        match outcome {
            Err(failure)
                if seed == SLOW_SEED && divided > 2 && failure.message.contains("within its bound") => {}
            Err(failure) => assert!(
                cluster.has_lost_input() && failure.message.contains("table file"),
                "seed {seed}: {failure}"
            ),
            Ok(_) => exact += 1,
        }
    }
    assert!(passes > 0 && exact > 0);
}

/// Eight workers map 400 MiB. Each reduce task writes 1 MiB.
fn run(
    exchanges: Vec<Exchange>,
    offered_mib: u64,
    real_mib: u64,
    faults: &[(u64, Fault)],
) -> (SimCluster, JobReport) {
    let members = Vec::from_iter((0..8).map(|id| member(id, id, 1)));
    let mut cluster = SimCluster::new(1, &members, plan(external_table(&members, 400), exchanges));
    (cluster.offered_space, cluster.disk_size) =
        (Some(ByteCount::mib(offered_mib)), Some(ByteCount::mib(real_mib)));
    faults.iter().for_each(|(at_ms, fault)| cluster.plan_fault(*at_ms, fault.clone()));
    cluster.run().unwrap();
    let report = cluster.scheduler.report();
    (cluster, report)
}

fn passes_of(report: &JobReport) -> Vec<u32> {
    report.stages.iter().map(|stage| stage.passes).collect()
}

#[test]
fn a_shuffle_of_four_times_the_space_takes_few_passes_and_never_fills_the_disks() {
    let (cluster, report) = run(vec![exchange(64, &[])], 100, 100, &[]);
    assert_eq!((passes_of(&report), cluster.full_disk_errors, report.redone.tasks), (vec![0, 5], 0, 0));

    let merged = Exchange { is_reduce_side_merge: true, ..exchange(64, &[(8, 8, 8)]) };
    let (cluster, report) = run(vec![merged], 200, 200, &[]);
    assert_eq!(cluster.full_disk_errors, 0);
    assert!((5..=7).contains(&report.stages[2].passes), "{:?}", passes_of(&report));
}

#[test]
fn a_job_whose_exchanges_fit_one_at_a_time_needs_no_pass() {
    let (cluster, report) = run(vec![exchange(40, &[]), exchange(400, &[]), exchange(8, &[])], 500, 500, &[]);
    assert_eq!((passes_of(&report), cluster.full_disk_errors), (vec![0; 4], 0));
}

#[test]
fn runs_that_have_been_merged_give_way_before_any_pass() {
    let merged = Exchange { is_reduce_side_merge: true, ..exchange(400, &[(8, 8, 8)]) };
    let (cluster, report) = run(vec![merged, exchange(8, &[])], 1000, 1000, &[]);
    assert_eq!((passes_of(&report), cluster.full_disk_errors), (vec![0; 4], 0));
}

#[test]
fn two_exchanges_that_are_both_too_large_share_the_space() {
    let (_, report) = run(vec![exchange(400, &[]), exchange(64, &[])], 250, 250, &[]);
    assert!(report.stages[2].passes <= 5 && report.stages[1].passes <= 25, "{:?}", passes_of(&report));
}

#[test]
fn passes_that_cannot_end_are_refused_before_the_last_exchange_has_filled_its_share() {
    let members = Vec::from_iter((0..8).map(|id| member(id, id, 1)));
    let mut plan = plan(external_table(&members, 200), vec![exchange(200, &[]); 3]);
    plan.time_limit_s = Some(400);
    let mut cluster = SimCluster::new(1, &members, plan);
    (cluster.offered_space, cluster.has_oversize_tasks) = (Some(ByteCount::mib(100)), false);
    assert!(cluster.run().unwrap_err().message.contains("cannot end within its bound"));
    assert_eq!(passes_of(&cluster.scheduler.report())[2..], [1, 0]);
}

#[test]
fn disks_that_fill_although_they_seemed_large_enough_lead_to_passes() {
    let (cluster, report) = run(vec![exchange(64, &[])], 1000, 150, &[]);
    assert!(cluster.full_disk_errors > 0 && report.stages[1].passes <= 6, "{:?}", passes_of(&report));
}

#[test]
fn what_a_loss_takes_from_earlier_passes_is_redone_in_the_later_ones() {
    let exchanges = || vec![exchange(32, &[]), exchange(8, &[])];
    let (clean, report) = run(exchanges(), 130, 130, &[]);
    for fault in [Fault::Restart(3), Fault::NewLeader] {
        let (cluster, _) = run(exchanges(), 130, 130, &[(clean.now_ms / 2, fault)]);
        let pass_ms = clean.now_ms / u64::from(report.stages[1].passes);
        assert!(cluster.now_ms < clean.now_ms + 2 * pass_ms, "{} against {}", cluster.now_ms, clean.now_ms);
    }
}

#[test]
fn a_new_leader_counts_the_runs_that_it_adopts_as_part_of_the_space() {
    let members = Vec::from_iter((0..8).map(|id| member(id, id, 1)));
    let run = |new_leader_ms: Option<u64>| {
        let merged = Exchange { is_reduce_side_merge: true, ..exchange(64, &[(8, 8, 8)]) };
        let mut cluster = SimCluster::new(1, &members, plan(external_table(&members, 400), vec![merged]));
        (cluster.offered_space, cluster.disk_size) = (Some(ByteCount::mib(1000)), Some(ByteCount::mib(1000)));
        cluster.offers_only_free_space = true;
        new_leader_ms.into_iter().for_each(|at_ms| cluster.plan_fault(at_ms, Fault::NewLeader));
        cluster.run().unwrap();
        let passes = passes_of(&cluster.scheduler.report());
        assert_eq!((passes, cluster.full_disk_errors), (vec![0; 3], 0), "a new leader at {new_leader_ms:?}");
        cluster.now_ms
    };
    let clean_ms = run(None);
    for fifth in 1..5 {
        run(Some(clean_ms * fifth / 5));
    }
}

/// Writes 200 files of 1 MiB with their replicas. Returns the outcome, and the space that the job held at its end.
fn write_result_within(space_mib: u64) -> (Result<(), String>, ByteCount) {
    let members = Vec::from_iter((0..8).map(|id| member(id, id, 1)));
    let hashed = Exchange { is_splittable: true, ..exchange(200, &[]) };
    let mut cluster = SimCluster::new(1, &members, plan(external_table(&members, 8), vec![hashed]));
    (cluster.file_size, cluster.has_oversize_tasks) = (ByteCount::mib(1), false);
    cluster.offered_space = Some(ByteCount::mib(space_mib));
    cluster.scheduler.set_max_space(ByteCount::mib(space_mib), ByteCount(0));
    (cluster.run().map(drop).map_err(|failure| failure.message), cluster.scheduler.held_space())
}

#[test]
fn a_result_that_cannot_fit_fails_before_it_has_filled_the_disks() {
    write_result_within(700).0.unwrap();
    let (outcome, held) = write_result_within(300);
    assert!(outcome.unwrap_err().contains("at least 400"));
    assert!(held < ByteCount::mib(100), "{held}");
}

/// Bug 846.
#[test]
fn a_result_that_nearly_fits_does_not_fill_the_disks() {
    assert!(write_result_within(500).1 < ByteCount::mib(500), "it filled the disks");
}
