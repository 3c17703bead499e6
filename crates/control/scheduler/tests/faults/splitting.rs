//! Tasks that are split and parts that are unequal, under every fault.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewater_scheduler::JobScheduler;
use tidewater_types::{ByteCount, Exchange, Fragment, JobId, TaskError, TaskOutput, TaskStats};

use crate::cluster::{Fault, SimCluster};
use crate::common::{exchange, member, plan, succeed, table};
use crate::{external_table, plan_random_faults, random_cluster, random_plan, reduce_side_exchange, seeds};

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn splits_under_faults_never_change_the_answer() {
    let mut split_stages = BTreeSet::new();
    let mut redirects_to_fragments = 0;
    for seed in seeds(1500) {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let mut members = random_cluster(&mut random);
        members.truncate(200);
        let mut plan = random_plan(&mut random, &members);
        for shape in &mut plan.exchanges {
            if random.random_bool(0.3) {
                *shape = reduce_side_exchange(&mut random, members.len() as u32);
            }
            shape.is_splittable = true;
        }
        let mut cluster = SimCluster::new(seed, &members, plan);
        cluster.task_length = 1 + seed % 2;
        if !seed.is_multiple_of(9) {
            plan_random_faults(&mut random, &members, &mut cluster);
            for _ in 0..members.len().min(10) {
                let suspect = random.random_range(0..members.len());
                let suspicion = Fault::Suspicion(suspect, random.random_range(1..2_000));
                cluster.plan_fault(random.random_range(0..15_000), suspicion);
            }
        }
        if let Err(failure) = cluster.run() {
            let is_expected = cluster.has_lost_input() && failure.message.contains("table file");
            assert!(is_expected, "seed {seed}: {failure}");
        }
        redirects_to_fragments += cluster.redirects_to_fragments;
        let stages = cluster.scheduler.report().stages;
        split_stages.extend(stages.into_iter().filter(|stage| stage.split > 0).map(|stage| stage.name));
    }
    assert!(split_stages.contains("group") && split_stages.contains("group merge 2"), "{split_stages:?}");
    println!("{redirects_to_fragments} redirects to fragments");
    assert!(redirects_to_fragments > 0);
}

#[test]
fn a_new_leader_keeps_the_merged_runs_of_unequal_parts() {
    let members: Vec<_> = (0..12).map(|id| member(id, id, 1)).collect();
    let shape = Exchange { is_reduce_side_merge: true, ..exchange(12 * 8, &[(12, 6, 30)]) };
    let mut cluster =
        SimCluster::new(0, &members, plan(table(&members, 36, 4, ByteCount::mib(1)), vec![shape]));
    cluster.plan_fault(5_000, Fault::NewLeader);
    cluster.run().unwrap();
    assert!(cluster.merged_ranges.len() == 12, "the parts stay as they were: {:?}", cluster.merged_ranges);
    assert!(cluster.merged_ranges.iter().any(|(start, end)| end - start != 8));
}

#[test]
fn a_fragment_that_reports_other_buckets_fails_the_job() {
    let members: Vec<_> = (0..4).map(|id| member(id, id, 1)).collect();
    let shape = Exchange { is_splittable: true, ..exchange(20, &[]) };
    let mut cluster =
        SimCluster::new(0, &members, plan(table(&members, 8, 2, ByteCount::mib(1)), vec![shape]));
    cluster.tamper = |output: &mut TaskOutput| {
        if let Some(Fragment::Reduce(_, buckets)) = &mut output.fragment {
            buckets.end -= 1;
        }
    };
    let failure = cluster.run().unwrap_err();
    assert!(failure.message.contains("was to cover"), "{failure}");
}

#[test]
fn fragments_are_among_the_slowest_tasks() {
    let mut checked_stages = 0;
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut members = random_cluster(&mut random);
        members.truncate(20);
        let mut plan = random_plan(&mut random, &members);
        plan.exchanges.iter_mut().for_each(|shape| shape.is_splittable = true);
        let mut cluster = SimCluster::new(seed, &members, plan);
        cluster.plan_fault(random.random_range(0..5_000), Fault::Suspicion(0, 2_000));
        cluster.run().unwrap();
        let stages = cluster.scheduler.report().stages;
        for stage in stages.iter().filter(|stage| stage.split > 0 && stage.tasks <= 2) {
            assert!(stage.slowest_tasks.len() as u32 > stage.tasks - stage.split, "seed {seed}: {stage:?}");
            checked_stages += 1;
        }
    }
    assert!(checked_stages > 0);
}

/// Eight workers reduce nine ranges, so the last one starts alone. It has a hundred times the rows of the others.
#[test]
fn a_hot_range_that_starts_beside_idle_slots_is_spread() {
    let members = Vec::from_iter((0..8).map(|id| member(id, id, 1)));
    let plan = plan(external_table(&members, 8), vec![Exchange { is_splittable: true, ..exchange(9, &[]) }]);
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
    let mut reduced = 0;
    for now in (0..10).map(Duration::from_secs) {
        scheduler.tick(now);
        let started = members.iter().filter_map(|it| Some((it.id, scheduler.next_task(it.id, false, now)?)));
        let end = now + Duration::from_secs(1);
        for (worker, task) in Vec::from_iter(started) {
            if let Some(Fragment::Repartition(partitioning)) = task.fragment {
                return assert!(reduced == 8 && partitioning.spreads_values);
            }
            if reduced == 8 && task.max_input_bytes.is_some() {
                let bytes_by_holder =
                    task.sources.iter().map(|it| (it.holder, ByteCount::mib(100))).collect();
                let error = TaskError::InputTooLarge {
                    bytes_by_holder,
                    received: ByteCount(0),
                    guide: Default::default(),
                };
                scheduler.attempt_failed(worker, task.attempt, error, end);
                continue;
            }
            reduced += usize::from(!task.sources.is_empty());
            let stats = TaskStats { run_bytes: ByteCount::mib(9), ..TaskStats::default() };
            scheduler.attempt_succeeded(worker, succeed(worker, task, stats), end);
        }
    }
    panic!("the last range was not split");
}
