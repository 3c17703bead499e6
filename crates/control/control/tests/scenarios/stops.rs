//! Tests of graceful shutdown, as in a rolling restart.

use std::time::Duration;

use tidewater_control::ControlEvent;
use tidewater_control::protocol::{ClientReply, WorkerLiveness};
use tidewater_types::{ByteCount, FileId, TableManifest};

use crate::client::plan;
use crate::cluster::{MS, SECOND, TestCluster};

const GRACE: Duration = Duration::from_secs(10);

/// Asks the machines to stop, and returns the time until all have exited.
fn stop(cluster: &mut TestCluster, machines: &[usize]) -> Duration {
    machines.iter().for_each(|&index| cluster.inject(index, ControlEvent::Stop { grace: GRACE }));
    cluster.run_until(GRACE + 2 * SECOND, |cluster| {
        machines.iter().all(|&index| cluster.machines[index].control.is_none())
    })
}

#[test]
fn an_idle_worker_stops_at_once_and_keeps_its_replicas() {
    let mut cluster = TestCluster::new(5);
    let table = cluster.put("scans", 20);
    let (index, files) = (cluster.follower(), cluster.files());
    assert!(stop(&mut cluster, &[index]) < 300 * MS);
    assert_eq!(cluster.state_of(cluster.id(index)), Some(WorkerLiveness::Down));
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.files(), files, "nothing was copied in its place");
    cluster.run_until(300 * SECOND, |cluster| cluster.is_fully_replicated(&table));
}

#[test]
fn a_worker_that_stops_during_a_short_job_costs_it_nothing() {
    let mut cluster = TestCluster::new(5);
    let job = cluster.submit(plan(100, 100, Some("totals")));
    cluster.run_for(SECOND);
    let index = cluster.follower();
    assert!(stop(&mut cluster, &[index]) < GRACE / 2);
    let redone = cluster.finish(job).redone;
    assert_eq!((redone.tasks, redone.lost_workers.len()), (0, 0));
}

#[test]
fn a_worker_that_a_long_job_needs_goes_once_its_runs_have_moved() {
    let mut cluster = TestCluster::new(5);
    let job = cluster.submit(plan(1000, 100, None));
    cluster.run_for(SECOND);
    let index = cluster.follower();
    assert!(stop(&mut cluster, &[index]) < GRACE / 2);
    assert_eq!(cluster.state_of(cluster.id(index)), Some(WorkerLiveness::Down));
    assert_eq!(cluster.finish(job).redone.tasks, 0);
}

#[test]
fn a_worker_with_a_long_task_goes_when_its_grace_is_over() {
    let mut cluster = TestCluster::new(5);
    let job = cluster.submit(plan(5, 15_000, None));
    cluster.run_for(SECOND);
    let index = cluster.follower();
    assert!(stop(&mut cluster, &[index]) >= GRACE);
    assert_eq!(cluster.state_of(cluster.id(index)), Some(WorkerLiveness::Down));
    assert_eq!(cluster.finish(job).redone.lost_workers.len(), 1);
}

#[test]
fn a_leader_hands_over_to_one_that_stays() {
    let mut cluster = TestCluster::new(5);
    let (leader, follower, term) =
        (cluster.leader().unwrap(), cluster.follower(), cluster.cluster_status().term);
    assert!(stop(&mut cluster, &[leader, follower]) < SECOND);
    assert_eq!(cluster.cluster_status().term, term + 1);
}

#[test]
fn a_whole_cluster_stops_without_waiting_for_its_jobs_and_then_resumes_them() {
    for size in [1, 2, 5] {
        let mut cluster = TestCluster::new(size);
        let job = cluster.submit(plan(100, 100, None));
        cluster.run_for(SECOND);
        let all: Vec<_> = (0..size).collect();
        assert!(stop(&mut cluster, &all) < SECOND);
        all.into_iter().for_each(|index| cluster.restart(index));
        cluster.finish(job);
    }
}

#[test]
fn a_worker_that_is_cut_off_does_not_wait_out_its_grace() {
    let mut cluster = TestCluster::new(3);
    let index = cluster.follower();
    cluster.machines[index].drops_inbound = true;
    assert!(stop(&mut cluster, &[index]) < 6 * SECOND);
}

/// Saves files of 64 MiB on the machines at these offsets from the leader's, and returns those machines too.
fn save_on(cluster: &mut TestCluster, offsets: [usize; 3], files: u32) -> (TableManifest, [usize; 3]) {
    let leader = cluster.leader().unwrap();
    let holders = offsets.map(|offset| (leader + offset) % cluster.machines.len());
    let (id, mut table) = cluster.upload(files);
    for file in &mut table.files {
        (file.id, file.size) = (FileId(cluster.next_id()), ByteCount::mib(64));
        file.holders = holders.iter().map(|&index| cluster.id(index)).collect();
        holders.iter().for_each(|&index| cluster.store(index, file.id, id));
    }
    assert_eq!(cluster.publish(id, "scans", table.clone()), ClientReply::Done);
    cluster.run_for(2 * SECOND);
    (table, holders)
}

fn is_on_running_workers(cluster: &TestCluster, table: &TableManifest) -> bool {
    let running = || cluster.machines.iter().filter(|it| it.control.is_some());
    table.files.iter().all(|file| running().any(|it| it.disk.files.contains_key(&file.id)))
}

#[test]
fn followers_that_stop_together_in_an_idle_cluster_have_their_files_copied() {
    let mut cluster = TestCluster::new(7);
    let (table, holders) = save_on(&mut cluster, [1, 2, 3], 1);
    assert!(stop(&mut cluster, &holders) < GRACE);
    assert!(is_on_running_workers(&cluster, &table));
}

#[test]
fn a_file_is_copied_while_two_of_its_holders_serve_their_notice() {
    let mut cluster = TestCluster::new(7);
    let (table, holders) = save_on(&mut cluster, [1, 2, 3], 1);
    cluster.submit(plan(50, 15_000, None));
    cluster.run_for(SECOND);
    holders[..2].iter().for_each(|&index| cluster.inject(index, ControlEvent::Stop { grace: GRACE }));
    cluster.run_for(GRACE / 2);
    holders.iter().for_each(|&index| cluster.crash(index));
    assert!(is_on_running_workers(&cluster, &table));
}

#[test]
fn a_file_is_copied_before_two_silent_holders_are_declared_dead() {
    let mut cluster = TestCluster::new(30);
    cluster.submit(plan(10_000, 100, None));
    let (table, holders) = save_on(&mut cluster, [1, 2, 3], 12);
    for (index, pause) in holders.into_iter().zip([200 * MS, 1500 * MS, Duration::ZERO]) {
        cluster.crash(index);
        cluster.run_for(pause);
    }
    assert!(is_on_running_workers(&cluster, &table));
}

#[test]
fn one_silent_holder_is_replaced_at_once_while_other_machines_are_going_too() {
    let mut cluster = TestCluster::new(9);
    cluster.submit(plan(10_000, 100, None));
    let (table, holders) = save_on(&mut cluster, [1, 2, 3], 1);
    stop(&mut cluster, &[(holders[2] + 1) % 9]);
    cluster.crash(holders[0]);
    cluster.run_for(1500 * MS);
    holders[1..].iter().for_each(|&index| cluster.crash(index));
    assert!(is_on_running_workers(&cluster, &table));
}

#[test]
fn a_rescue_does_not_wait_for_a_target_that_has_fallen_silent() {
    for target in 1..6 {
        let mut cluster = TestCluster::new(9);
        cluster.submit(plan(10_000, 100, None));
        let (table, holders) = save_on(&mut cluster, [1, 2, 3], 1);
        holders[..2].iter().for_each(|&index| cluster.crash(index));
        cluster.run_for(400 * MS);
        cluster.crash((holders[2] + target) % 9);
        cluster.run_for(1500 * MS);
        cluster.crash(holders[2]);
        assert!(is_on_running_workers(&cluster, &table), "{target}");
    }
}

#[test]
fn a_rolling_restart_during_a_job_copies_nothing() {
    let mut cluster = TestCluster::new(7);
    let table = cluster.put("scans", 20);
    cluster.submit(plan(100_000, 100, None));
    for index in 0..7 {
        stop(&mut cluster, &[index]);
        cluster.run_for(15 * SECOND);
        let copies = |file| cluster.machines.iter().filter(|it| it.disk.files.contains_key(&file)).count();
        assert!(table.files.iter().all(|file| copies(file.id) == 3));
        cluster.restart(index);
        cluster.wait_until_up(7);
    }
}

#[test]
fn a_new_leader_does_not_count_on_holders_that_left_before_it_led() {
    let mut cluster = TestCluster::new(7);
    let (table, holders) = save_on(&mut cluster, [1, 2, 0], 1);
    stop(&mut cluster, &holders[..1]);
    assert!(stop(&mut cluster, &holders[1..]) < GRACE);
    assert!(is_on_running_workers(&cluster, &table));
}

#[test]
fn a_stopping_holder_does_not_count_on_one_that_has_fallen_silent() {
    let mut cluster = TestCluster::new(7);
    let (table, holders) = save_on(&mut cluster, [1, 2, 3], 1);
    stop(&mut cluster, &holders[2..]);
    cluster.crash(holders[0]);
    cluster.run_for(1200 * MS);
    assert!(stop(&mut cluster, &holders[1..2]) < GRACE);
    assert!(is_on_running_workers(&cluster, &table));
}

#[test]
fn stopping_holders_do_not_count_on_one_that_has_only_just_crashed() {
    let mut cluster = TestCluster::new(7);
    let (table, holders) = save_on(&mut cluster, [1, 2, 3], 1);
    cluster.crash(holders[0]);
    assert!(stop(&mut cluster, &holders[1..]) < GRACE);
    assert!(is_on_running_workers(&cluster, &table));
}

#[test]
fn a_running_job_does_not_slow_the_rescue_of_files_whose_holders_all_stop() {
    let mut cluster = TestCluster::new(7);
    cluster.submit(plan(10_000, 100, None));
    let (table, holders) = save_on(&mut cluster, [1, 2, 0], 40);
    cluster.fetch_delay = 300 * MS;
    stop(&mut cluster, &holders);
    assert!(is_on_running_workers(&cluster, &table));
}
