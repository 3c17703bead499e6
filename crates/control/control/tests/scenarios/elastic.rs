//! Tests of elastic workers: what they cost the cluster, and what survives their loss and the leader's.

use tidewater_control::protocol::ClientRequest;
use tidewater_types::{ByteCount, JobState, StageId, TaskDescription};

use crate::client::plan;
use crate::cluster::{MS, SECOND, TestCluster};

fn mixed_cluster(members: usize, elastic: usize) -> TestCluster {
    let mut cluster = TestCluster::new(members);
    for index in members..members + elastic {
        cluster.machines.push(Default::default());
        cluster.machines[index].disk.is_elastic = true;
        cluster.restart(index);
    }
    cluster.wait_until_up(members + elastic);
    cluster
}

#[test]
fn joins_and_deaths_are_not_logged_and_their_traffic_grows_only_with_the_fleet() {
    let [few, many] = [50, 200].map(|elastic| {
        let mut cluster = mixed_cluster(3, elastic);
        (3..3 + elastic / 2).for_each(|index| cluster.crash(index));
        cluster.run_for(4 * SECOND);
        cluster.wait_until_up(3 + elastic / 2);
        (cluster.bytes_sent, cluster.machines[0].disk.log.as_ref().unwrap().commit_index())
    });
    assert!(many.0 <= 4 * few.0 && many.1 == few.1, "{few:?} {many:?}");
}

#[test]
fn a_new_leader_adopts_the_runs_of_elastic_workers() {
    let mut cluster = mixed_cluster(3, 20);
    let job = cluster.submit(plan(230, 500, Some("totals")));
    cluster.run_for(4 * SECOND);
    cluster.crash(cluster.leader().unwrap());
    cluster.finish(job);
    let maps = cluster.started.iter().filter(|task| task.stage == StageId(0)).count();
    // The old leader had eight runs, and each worker loses at most its running attempt.
    assert!(maps <= 230 + 8 + 23, "{maps}");
    assert!(cluster.machines[3..].iter().all(|it| it.disk.files.is_empty() && it.disk.log.is_none()));
}

#[test]
fn a_leader_that_has_just_restarted_waits_for_the_attempts_of_elastic_workers() {
    let mut cluster = mixed_cluster(3, 2);
    cluster.submit(plan(5, 600_000, Some("totals")));
    cluster.run_for(SECOND);
    let is_on_elastic =
        |task: &&TaskDescription| cluster.machines[3..].iter().any(|it| it.is_running(task.attempt));
    let splits = Vec::from_iter(cluster.started.iter().filter(is_on_elastic).map(|it| it.coverage.clone()));
    let mut reelections = 0;
    for _ in 0..20 {
        let leader = cluster.leader().unwrap();
        cluster.machines[leader].disk.is_log_current = true;
        cluster.restart(leader);
        cluster.run_until(10 * SECOND, |cluster| cluster.leader().is_some());
        reelections += usize::from(cluster.leader() == Some(leader));
        cluster.run_for(2 * SECOND);
    }
    assert!(reelections > 1, "no member led before it had had a session");
    assert_eq!(cluster.started.iter().filter(|task| splits.contains(&task.coverage)).count(), 2);
}

#[test]
fn a_leader_that_ran_no_tasks_finishes_the_job_alone() {
    let mut cluster = mixed_cluster(1, 70);
    let job = cluster.submit(plan(140, 300, Some("totals")));
    cluster.run_for(400 * MS);
    (1..=70).for_each(|index| cluster.crash(index));
    assert_eq!(cluster.finish(job).redone.lost_workers.len(), 70);
}

#[test]
fn a_large_plan_reaches_every_worker_without_a_timeout_though_a_member_is_dead() {
    let mut cluster = mixed_cluster(3, 100);
    cluster.crash((0..3).find(|&index| cluster.leader() != Some(index)).unwrap());
    cluster.run_for(4 * SECOND);
    let mut plan = plan(200, 2000, None);
    plan.physical_plan = vec![0; 200_000].into();
    cluster.submit(plan);
    cluster.run_for(400 * MS);
    assert_eq!(cluster.started.len(), 101);
}

#[test]
fn a_worker_that_was_cut_off_when_a_job_ended_drops_its_runs() {
    let mut cluster = mixed_cluster(3, 1);
    let job = cluster.submit(plan(40, 200, None));
    cluster.run_until(SECOND, |cluster| !cluster.machines[3].runs.is_empty());
    cluster.machines[3].drops_inbound = true;
    cluster.finish(job);
    cluster.run_for(4 * SECOND);
    cluster.machines[3].drops_inbound = false;
    cluster.run_until(2 * SECOND, |cluster| cluster.machines[3].runs.is_empty());
}

#[test]
fn a_job_fails_rather_than_fill_the_last_workers_memory_with_finished_tasks() {
    let mut cluster = mixed_cluster(1, 4);
    let job = cluster.submit(plan(60_000, 0, None));
    (1..=4).for_each(|index| cluster.crash(index));
    cluster.run_until(900 * SECOND, |cluster| cluster.report(ClientRequest::Watch(job)).state.has_ended());
    let report = cluster.report(ClientRequest::Job(job));
    assert_eq!(report.state, JobState::Failed);
    assert!(report.error.unwrap().message.contains("add workers"));
    assert!(cluster.reserved_for_plans < ByteCount::mib(8));
}

#[test]
fn a_worker_is_sent_the_sources_of_a_stage_once() {
    let [few, many] = [40, 840].map(|ranges| {
        let mut cluster = mixed_cluster(1, 39);
        let mut plan = plan(2000, 0, None);
        plan.exchanges[0].ranges = ranges;
        let job = cluster.submit(plan);
        cluster.finish(job);
        cluster.bytes_sent
    });
    let bytes_per_task = (many - few) / 800;
    assert!(bytes_per_task < 400, "{bytes_per_task}");
}
