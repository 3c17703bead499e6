//! Tests of graceful shutdown, as in a rolling restart.

use std::time::Duration;

use tidewater_control::ControlEvent;
use tidewater_control::protocol::WorkerLiveness;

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
