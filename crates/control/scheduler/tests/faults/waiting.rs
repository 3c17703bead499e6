//! Jobs that cannot end without members that are away for a while.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewater_types::{ByteCount, Exchange, JobInput, JobPlan, JobReport};

use crate::cluster::{Fault, SimCluster};
use crate::common::{exchange, member, plan, table};
use crate::{external_table, random_cluster, seeds};

const WORKERS: u64 = 48;
const AWAY_MS: u64 = 25_000;

/// Returns a rollup of 960 MiB, and a third of its workers. Those include all the holders of some files, if it has any.
fn night(is_stored: bool, is_reduce_side_merge: bool, disk_mib: u64) -> (SimCluster, Vec<usize>) {
    night_within(None, is_stored, is_reduce_side_merge, disk_mib)
}

fn night_within(
    time_limit_s: Option<u32>,
    is_stored: bool,
    is_reduce_side_merge: bool,
    disk_mib: u64,
) -> (SimCluster, Vec<usize>) {
    let members = Vec::from_iter((0..WORKERS).map(|id| member(id, id, 1)));
    let stored = table(&members, 10 * WORKERS, 2, ByteCount::mib(1));
    let mut third = Vec::new();
    for holder in stored.files.iter().flat_map(|file| file.holders().to_vec()).map(|id| id.0 as usize) {
        third.extend((!third.contains(&holder) && third.len() < 16).then_some(holder));
    }
    let input: JobInput = if is_stored { stored } else { external_table(&members, 20 * WORKERS) };
    let first = match is_reduce_side_merge {
        true => Exchange { is_reduce_side_merge, ..exchange(480, &[(48, 12, 120)]) },
        false => exchange(480, &[]),
    };
    let mut cluster =
        SimCluster::new(1, &members, JobPlan { time_limit_s, ..plan(input, vec![first, exchange(48, &[])]) });
    (cluster.own_disk_size, cluster.repairs) = (Some(ByteCount::mib(disk_mib)), false);
    (cluster, third)
}

fn run(cluster: &mut SimCluster) -> JobReport {
    cluster.run().unwrap();
    let report = cluster.scheduler.report();
    assert!(report.stages.iter().all(|stage| stage.passes == 0), "it ran in passes");
    assert_eq!(report.excluded_workers, []);
    report
}

fn check_absences(is_stored: bool, is_reduce_side_merge: bool, disk_mib: u64) {
    let (mut clean, _) = night(is_stored, is_reduce_side_merge, disk_mib);
    run(&mut clean);
    for (tenths, keeps_runs) in [1, 3, 5, 7].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut cluster, third) = night(is_stored, is_reduce_side_merge, disk_mib);
        cluster.plan_fault(clean.now_ms * tenths / 10, Fault::Absence(third, AWAY_MS, keeps_runs));
        let report = run(&mut cluster);
        let again = report.redone.input_bytes.0 as f64 / report.input.bytes.0 as f64;
        let what =
            format!("{} ms against {}, and {again} again, after {tenths}/10", cluster.now_ms, clean.now_ms);
        assert!(cluster.now_ms < AWAY_MS + clean.now_ms * 3 / 2, "{what}");
        assert!(again < if keeps_runs && is_stored { 0.1 } else { 0.45 }, "{what}");
    }
}

#[test]
fn the_work_of_holders_that_a_job_must_wait_for_is_not_redone() {
    check_absences(true, false, 1000);
    check_absences(true, true, 1000);
}

#[test]
fn room_that_is_away_for_a_while_is_waited_for() {
    check_absences(false, false, 38);
    check_absences(false, true, 60);
}

#[test]
fn a_job_that_fits_without_the_absent_does_not_wait() {
    let (mut cluster, third) = night(false, false, 1000);
    cluster.plan_fault(2_000, Fault::Absence(third, 80_000, true));
    run(&mut cluster);
    assert!(cluster.now_ms < 30_000, "{} ms", cluster.now_ms);
}

#[test]
fn room_that_stays_away_is_made_up_for_by_passes() {
    let (mut cluster, third) = night(false, false, 30);
    cluster.plan_fault(2_000, Fault::Absence(third, 800_000, true));
    cluster.run().unwrap();
    assert!(cluster.now_ms < 120_000, "{} ms", cluster.now_ms);
}

#[test]
fn a_wait_for_room_leaves_a_job_the_time_for_its_passes() {
    let (mut cluster, third) = night_within(Some(90), false, false, 38);
    cluster.plan_fault(2_000, Fault::Absence(third, 800_000, true));
    cluster.run().unwrap();
}

#[test]
fn a_job_that_reaches_its_bound_says_that_it_was_waiting() {
    let (mut cluster, third) = night_within(Some(20), true, false, 1000);
    cluster.plan_fault(2_000, Fault::Absence(third, 800_000, true));
    let message = cluster.run().unwrap_err().message;
    assert!(message.contains("waiting for 16 absent members"), "{message}");
}

#[test]
fn absences_never_change_the_answer_of_a_graph() {
    for seed in seeds(if cfg!(feature = "slow-tests") { 600 } else { 100 }) {
        println!("seed {seed}");
        let mut cluster = crate::graphs::simulation(seed, false);
        let mut random = StdRng::seed_from_u64(seed);
        let workers = random_cluster(&mut random).len().min(40);
        cluster.repairs = random.random();
        let mut at_ms = 0;
        for _ in 0..random.random_range(1..4) {
            at_ms += random.random_range(0..8_000);
            let absent = rand::seq::index::sample(&mut random, workers, (workers - 1) / 2).into_vec();
            let away_ms = random.random_range(3_000..40_000);
            cluster.plan_fault(at_ms, Fault::Absence(absent, away_ms, random.random()));
            if random.random_bool(0.3) {
                cluster.plan_fault(at_ms + random.random_range(0..away_ms + 2_000), Fault::NewLeader);
            }
            at_ms += away_ms + 1_000;
        }
        cluster.run().unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

/// Bug 3301.
#[test]
fn files_that_are_never_deleted_hold_up_a_job_only_briefly() {
    let [usual_ms, ms] = [0, 1000].map(|mib| {
        let (mut cluster, _) = night(false, false, 20);
        cluster.space_in_deletion = ByteCount::mib(mib);
        cluster.run().unwrap();
        cluster.now_ms
    });
    assert!(ms < usual_ms + 10_000, "{ms} ms against {usual_ms}");
}
