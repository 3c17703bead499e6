//! Attempts that continue under a new leader.

use std::sync::Arc;
use std::time::Duration;

use tidewater_scheduler::{JobScheduler, SchedulerAction};
use tidewater_types::{
    ByteCount, Failure, JobId, OngoingAttempt, Redirect, StageId, TaskError, TaskStats, WorkerId,
};

use crate::cluster::{Fault, SimCluster};
use crate::common::{exchange, member, plan, succeed};
use crate::{external_table, seeds};

#[test]
fn tasks_that_outlast_several_leaders_run_once() {
    let members = Vec::from_iter((0..4).map(|id| member(id, id, 1)));
    let mut cluster = SimCluster::new(1, &members, plan(external_table(&members, 4), vec![exchange(4, &[])]));
    (cluster.offers_attempts, cluster.has_late_reports, cluster.task_length) = (true, false, 20);
    (1..100).for_each(|second| cluster.plan_fault(1_000 * second, Fault::NewLeader));
    cluster.run_until(3_500);
    assert_eq!(
        (cluster.scheduler.attempts_started(), cluster.scheduler.ready_tasks(), cluster.cancellations),
        (0, 0, 0)
    );
    cluster.run().unwrap();
    assert!(cluster.now_ms < 99_000, "it ended only when the leaders stopped changing");
}

#[test]
fn resumed_attempts_never_change_the_answer_of_a_graph() {
    for seed in seeds(if cfg!(feature = "slow-tests") { 800 } else { 100 }) {
        println!("seed {seed}");
        let mut cluster = crate::graphs::simulation(seed, true);
        cluster.offers_attempts = true;
        (1..12).for_each(|turn| cluster.plan_fault(turn * (150 + seed % 900), Fault::NewLeader));
        if let Err(failure) = cluster.run() {
            assert!(
                cluster.has_lost_input() && failure.message.contains("table file"),
                "seed {seed}: {failure}"
            );
        }
    }
}

#[test]
fn a_reduce_task_goes_on_although_the_old_leader_held_an_input_and_a_replica() {
    let members = Vec::from_iter((0..3).map(|id| member(id, id, 1)));
    let [old_leader, reader, other] = [0, 1, 2].map(WorkerId);
    let plan = Arc::new(plan(external_table(&members, 1), vec![exchange(1, &[])]));
    let now = Duration::ZERO;
    let mut first = JobScheduler::new(JobId(1), 1, plan.clone(), &members, now);
    let map = first.next_task(old_leader, false, now).unwrap();
    first.attempt_succeeded(old_leader, succeed(old_leader, map, TaskStats::default()), now);
    let reduce = first.next_task(reader, false, now).unwrap();

    for is_mapped_again_first in [false, true] {
        let mut second = JobScheduler::new(JobId(1), 2, plan.clone(), &members, now);
        second.worker_lost(old_leader, now);
        second.resume(reader, OngoingAttempt::of(&reduce).unwrap(), now);
        let map = second.next_task(other, false, now).unwrap();
        assert_eq!(map.stage, StageId(0));
        let mapped = succeed(other, map, TaskStats::default());
        if is_mapped_again_first {
            second.attempt_succeeded(other, mapped.clone(), now);
            assert!(second.next_task(other, false, now).is_none());
        }
        second.tick(now);
        let actions = std::iter::from_fn(|| second.poll_action());
        assert_eq!(
            Vec::from_iter(actions.filter(|action| !matches!(action, SchedulerAction::Wake(_)))),
            [SchedulerAction::Redirect(reader, reduce.attempt, Redirect::DropTarget(old_leader))]
        );
        second.attempt_succeeded(reader, succeed(reader, reduce.clone(), TaskStats::default()), now);
        second.attempt_succeeded(other, mapped, now);
        assert!(second.outcome().unwrap().is_ok());
    }
}

#[test]
fn a_reader_of_runs_that_were_lost_with_the_old_leader_gives_up_its_slot() {
    let members = Vec::from_iter((0..3).map(|id| member(id, id, 1)));
    let [old_leader, reader, other] = [0, 1, 2].map(WorkerId);
    let plan = Arc::new(plan(external_table(&members, 1), vec![exchange(1, &[])]));
    let now = Duration::ZERO;
    let mut first = JobScheduler::new(JobId(1), 1, plan.clone(), &members, now);
    let map = first.next_task(old_leader, false, now).unwrap();
    first.attempt_succeeded(old_leader, succeed(old_leader, map, TaskStats::default()), now);
    let reduce = first.next_task(reader, false, now).unwrap();

    for is_mapped_again_first in [false, true] {
        let mut second = JobScheduler::new(JobId(1), 2, plan.clone(), &members, now);
        second.worker_lost(old_leader, now);
        second.resume(reader, OngoingAttempt::of(&reduce).unwrap(), now);
        let map = second.next_task(other, false, now).unwrap();
        if is_mapped_again_first {
            second.attempt_succeeded(other, succeed(other, map, TaskStats::default()), now);
        }
        let mut is_cancelled_after_refusal_of = |source| {
            second.source_refused(reader, reduce.attempt, source, now);
            std::iter::from_fn(|| second.poll_action())
                .any(|it| it == SchedulerAction::Cancel(reader, reduce.attempt))
        };
        assert!(!is_cancelled_after_refusal_of(other));
        assert!(is_cancelled_after_refusal_of(old_leader));
    }
}

#[test]
fn a_short_reader_of_such_runs_gives_up_its_slot_at_once() {
    let members = Vec::from_iter((0..3).map(|id| member(id, id, 1)));
    let [old_leader, reader, other] = [0, 1, 2].map(WorkerId);
    let plan = Arc::new(plan(external_table(&members, 1), vec![exchange(2, &[])]));
    let now = Duration::ZERO;
    let mut first = JobScheduler::new(JobId(1), 1, plan.clone(), &members, now);
    let map = first.next_task(old_leader, false, now).unwrap();
    first.attempt_succeeded(old_leader, succeed(old_leader, map, TaskStats::default()), now);
    let [running, mut ended] = [reader, other].map(|worker| first.next_task(worker, false, now).unwrap());
    ended.replica_targets = vec![reader];

    for (milliseconds, is_cancelled) in [(500, true), (30_000, false)] {
        let mut second = JobScheduler::new(JobId(1), 2, plan.clone(), &members, now);
        second.worker_lost(old_leader, now);
        let stats = TaskStats { milliseconds, ..TaskStats::default() };
        second.adopt(other, succeed(other, ended.clone(), stats), now);
        second.resume(reader, OngoingAttempt::of(&running).unwrap(), now);
        second.tick(now);
        let cancel = SchedulerAction::Cancel(reader, running.attempt);
        assert_eq!(std::iter::from_fn(|| second.poll_action()).any(|it| it == cancel), is_cancelled);
    }
}

#[test]
fn a_late_offer_is_taken_although_the_task_has_failed_elsewhere_meanwhile() {
    let members = Vec::from_iter((0..3).map(|id| member(id, id, 1)));
    let [unsuitable, late] = [0, 2].map(WorkerId);
    let plan = Arc::new(plan(external_table(&members, 1), vec![exchange(1, &[])]));
    let now = Duration::ZERO;
    let map =
        JobScheduler::new(JobId(1), 1, plan.clone(), &members, now).next_task(late, false, now).unwrap();

    for is_retry_pinned in [false, true] {
        let mut second = JobScheduler::new(JobId(1), 2, plan.clone(), &members[..2], now);
        let doomed = second.next_task(unsuitable, false, now).unwrap();
        let error = TaskError::UnsuitableWorker(Failure::data("the file may not be read"));
        second.attempt_failed(unsuitable, doomed.attempt, error, now);
        if is_retry_pinned {
            second.tick(now);
        }
        second.worker_up(&members[2], now);
        second.resume(late, OngoingAttempt::of(&map).unwrap(), now);
        let now = Duration::from_secs(2);
        second.tick(now);
        assert!(std::iter::from_fn(|| second.poll_action()).all(|it| matches!(it, SchedulerAction::Wake(_))));
        assert!(members.iter().all(|it| second.next_task(it.id, false, now).is_none()));
        second.attempt_succeeded(late, succeed(late, map.clone(), TaskStats::default()), now);
        assert_eq!(second.next_task(late, false, now).unwrap().stage, StageId(1));
    }
}

/// Bug 833: a new leader dropped the runs of an earlier leader's pass.
#[test]
fn a_pass_that_outlasts_each_leader_ends() {
    let members = Vec::from_iter((0..8).map(|id| member(id, id, 1)));
    let mut cluster =
        SimCluster::new(1, &members, plan(external_table(&members, 400), vec![exchange(64, &[])]));
    (cluster.offers_attempts, cluster.has_late_reports, cluster.offers_only_free_space) = (true, false, true);
    (cluster.offered_space, cluster.disk_size) = (Some(ByteCount::mib(200)), Some(ByteCount::mib(200)));
    (1..100).for_each(|turn| cluster.plan_fault(8_000 * turn, Fault::NewLeader));
    cluster.run().unwrap();
    assert!(cluster.now_ms < 790_000, "it ended only when the leaders stopped changing");
}

/// Bug 833: the attempts of a pass started again under each leader.
#[test]
fn tasks_of_a_pass_that_outlast_each_leader_end() {
    let members = Vec::from_iter((0..8).map(|id| member(id, id, 1)));
    let mut cluster =
        SimCluster::new(1, &members, plan(external_table(&members, 40), vec![exchange(16, &[])]));
    (cluster.offers_attempts, cluster.has_late_reports, cluster.task_length) = (true, false, 20);
    (cluster.offered_space, cluster.offers_only_free_space) = (Some(ByteCount::mib(20)), true);
    (cluster.disk_size, cluster.drops_queued_attempts) = (cluster.offered_space, true);
    (1..200).for_each(|turn| cluster.plan_fault(3_000 * turn, Fault::NewLeader));
    cluster.run().unwrap();
    assert!(cluster.now_ms < 590_000, "it ended only when the leaders stopped changing");
}

#[test]
fn resumed_attempts_of_passes_never_change_the_answer_of_a_graph() {
    for seed in seeds(if cfg!(feature = "slow-tests") { 300 } else { 50 }) {
        println!("seed {seed}");
        let mut clean = crate::graphs::simulation(seed, false);
        clean.run().unwrap();
        let bytes: ByteCount = clean.scheduler.report().stages.iter().map(|stage| stage.run_bytes).sum();
        let mut cluster = crate::graphs::simulation(seed, false);
        (cluster.offers_attempts, cluster.offered_space) = (true, Some(ByteCount(bytes.0 / 2)));
        (1..30).for_each(|turn| cluster.plan_fault(turn * (450 + seed % 900), Fault::NewLeader));
        cluster.run().unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}
