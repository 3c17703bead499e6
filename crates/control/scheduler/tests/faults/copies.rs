//! Runs that have a second holder, workers that give notice, and merges that end without a lost input.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewater_types::{ByteCount, Exchange};

use crate::cluster::{Fault, SimCluster};
use crate::common::{exchange, member, plan};
use crate::{external_table, plan_random_faults, random_cluster, random_plan, reduce_side_exchange, seeds};

const WORKERS: u32 = 16;

/// Adds the faults that concern copies. Their victims all come back.
pub fn plan_faults_of_copies(random: &mut StdRng, workers: usize, cluster: &mut SimCluster) {
    cluster.map_run_bytes = ByteCount::mib(64);
    for _ in 0..random.random_range(0..8) {
        let worker = random.random_range(0..workers);
        let at_ms = random.random_range(0..10_000);
        let lasts_ms = random.random_range(0..3_000);
        let fault = match random.random_range(0..4) {
            0 => Fault::LossOfRunAndCopy,
            1 => Fault::FalseDeath(worker, lasts_ms),
            2 => Fault::Suspicion(worker, lasts_ms),
            _ => {
                cluster.plan_fault(at_ms + lasts_ms + 200, Fault::Restart(worker));
                Fault::Notice(worker, lasts_ms)
            }
        };
        cluster.plan_fault(at_ms, fault);
    }
}

#[test]
fn copies_notices_and_false_deaths_never_change_the_answer() {
    let mut copies = 0;
    let mut skips = 0;
    for seed in seeds(1000) {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let mut members = random_cluster(&mut random);
        members.truncate(60);
        let mut plan = random_plan(&mut random, &members);
        for shape in &mut plan.exchanges {
            if random.random_bool(0.3) {
                *shape = reduce_side_exchange(&mut random, members.len() as u32);
            }
            shape.is_splittable = random.random_bool(0.7);
        }
        let mut cluster = SimCluster::new(seed, &members, plan);
        plan_random_faults(&mut random, &members, &mut cluster);
        plan_faults_of_copies(&mut random, members.len(), &mut cluster);
        if let Err(failure) = cluster.run() {
            assert!(
                cluster.has_lost_input() && failure.message.contains("table file"),
                "seed {seed}: {failure}"
            );
        }
        copies += cluster.copies.len();
        skips += cluster.skips;
    }
    assert!(copies > 0 && skips > 0);
}

/// A map, a reduce stage with small runs, and a last stage. Each task takes about 15 s, which is far longer than detection.
fn rollup(first_exchange: Exchange) -> SimCluster {
    let members = Vec::from_iter((0..WORKERS.into()).map(|id| member(id, id, 1)));
    let plan = plan(external_table(&members, 64), vec![first_exchange, exchange(WORKERS, &[])]);
    let mut cluster = SimCluster::new(1, &members, plan);
    cluster.map_run_bytes = ByteCount::mib(64);
    cluster.task_length = 40;
    cluster.has_oversize_tasks = false;
    cluster
}

fn direct() -> Exchange {
    exchange(3 * WORKERS, &[])
}

/// Runs the rollup with faults that begin a second after a stage does, and returns how many tasks each stage has redone.
fn redone(first_exchange: Exchange, stage: usize, faults: &[(u64, Fault)]) -> (Vec<u32>, SimCluster) {
    let mut clean = rollup(first_exchange.clone());
    clean.run().unwrap();
    let begins_ms = (clean.scheduler.report().stages[stage].started_s * 1000.0) as u64 + 1000;
    let mut cluster = rollup(first_exchange);
    cluster.run_until(begins_ms);
    faults.iter().cloned().for_each(|(delay_ms, fault)| cluster.plan_fault(delay_ms, fault));
    cluster.run().unwrap();
    (cluster.scheduler.report().stages.iter().map(|stage| stage.redone).collect(), cluster)
}

const DEATH: Fault = Fault::Death { worker: 5, silent: true };

#[test]
fn only_small_and_costly_runs_are_copied() {
    for (map_run_mib, copies) in [(64, 48), (1, 0)] {
        let mut cluster = rollup(direct());
        cluster.map_run_bytes = ByteCount::mib(map_run_mib);
        cluster.run().unwrap();
        assert_eq!(cluster.copies.len(), copies);
    }
}

#[test]
fn a_loss_in_the_last_stage_repeats_only_the_lost_workers_task() {
    let (redone, cluster) = redone(direct(), 2, &[(0, DEATH)]);
    assert_eq!((redone, cluster.cancellations), (vec![0, 0, 1], 0));
}

#[test]
fn a_new_leader_adopts_the_copies_and_a_copy_that_is_used_is_replaced() {
    let second_death = Fault::Death { worker: 6, silent: true };
    let (redone, _) = redone(direct(), 2, &[(0, Fault::NewLeader), (100, DEATH), (4000, second_death)]);
    assert_eq!(redone[..2], [0, 0]);
}

#[test]
fn a_run_that_is_lost_with_its_copy_is_recomputed() {
    let (redone, _) = redone(direct(), 2, &[(0, Fault::LossOfRunAndCopy)]);
    assert!(redone[0] > 0 && redone[1] > 0, "{redone:?}");
}

#[test]
fn a_worker_that_gives_notice_leaves_during_the_job_and_nothing_is_redone() {
    let (redone, cluster) = redone(direct(), 1, &[(0, Fault::Notice(5, 1_000_000))]);
    assert_eq!(redone, [0, 0, 0]);
    assert!(!cluster.is_alive(5));
}

#[test]
fn the_runs_that_a_leaving_worker_is_too_slow_to_move_are_recomputed_during_its_notice() {
    let mut cluster = rollup(direct());
    cluster.copy_ms = 60_000;
    cluster.run_until(50_000);
    cluster.plan_fault(0, Fault::Notice(5, 1_000_000));
    cluster.run_until(90_000);
    let map = &cluster.scheduler.report().stages[0];
    assert!(map.redone >= 2 && cluster.is_alive(5), "{map:?}");
    cluster.run().unwrap();
}

#[test]
fn a_worker_that_was_declared_dead_returns_with_its_runs() {
    let (_, cluster) = redone(direct(), 1, &[(0, Fault::FalseDeath(5, 500))]);
    let stages = cluster.scheduler.report().stages;
    assert!(stages[0].ended_s <= stages[1].started_s, "a split was mapped again");
}

#[test]
fn no_merge_is_cancelled_for_the_loss_of_a_source() {
    let merge = exchange(3 * WORKERS, &[(WORKERS, WORKERS, 64)]);
    let merge = Exchange { is_reduce_side_merge: true, is_splittable: true, ..merge };
    let (_, cluster) = redone(merge, 1, &[(0, DEATH)]);
    assert!(cluster.skips > 0 && cluster.cancellations == 0, "{} were cancelled", cluster.cancellations);
}
