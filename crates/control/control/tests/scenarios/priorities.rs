//! Priorities, deadlines, and the places for running jobs.

use tidewater_control::protocol::{ClientReply, ClientRequest, JobSubmission};
use tidewater_types::{JobId, JobMetadata, JobPlan, JobState, Priority};

use crate::client::plan;
use crate::cluster::{SECOND, TestCluster};
use crate::jobs::maps_started;

fn cluster_of(workers: usize) -> TestCluster {
    let mut cluster = TestCluster::new(workers);
    cluster.cancels_at_once = true;
    cluster
}

fn submit_with(cluster: &mut TestCluster, plan: JobPlan, metadata: JobMetadata) -> JobId {
    let submission = JobSubmission { metadata, ..cluster.submission(plan) };
    assert_eq!(cluster.request(ClientRequest::Submit(submission.clone())), ClientReply::Done);
    submission.id
}

fn at(priority: Priority) -> JobMetadata {
    JobMetadata { priority, ..JobMetadata::default() }
}

#[test]
fn a_job_of_high_priority_is_barely_slowed_by_a_crowd_that_still_gets_answers() {
    for (splits, task_ms) in [(600, 100), (60, 2000)] {
        let mut cluster = cluster_of(6);
        let large = cluster.submit(plan(splits, task_ms, None));
        let alone = cluster.finish(large).seconds;
        let mut small = [(); 20].map(|()| cluster.submit(plan(1, 5, None)));
        let large = submit_with(&mut cluster, plan(splits, task_ms, None), at(Priority::High));
        while !cluster.report(ClientRequest::Job(large)).state.has_ended() {
            for job in &mut small {
                let report = cluster.report(ClientRequest::Job(*job));
                assert!(report.seconds < 2.0, "beside tasks of {task_ms} ms");
                if report.state.has_ended() {
                    cluster.request(ClientRequest::Release(*job));
                    *job = cluster.submit(plan(1, 5, None));
                }
            }
        }
        let seconds = cluster.finish(large).seconds;
        assert!(seconds < 1.3 * alone, "{seconds} s against {alone} s");
    }
}

#[test]
fn a_job_of_high_priority_neither_queues_behind_long_jobs_nor_waits_for_their_tasks() {
    let mut cluster = cluster_of(6);
    (0..40).for_each(|_| _ = cluster.submit(plan(100, 60_000, None)));
    cluster.run_for(10 * SECOND);
    // It takes 10 s alone.
    let important = submit_with(&mut cluster, plan(200, 300, None), at(Priority::High));
    let seconds = cluster.finish(important).seconds;
    assert!(seconds < 15.0, "{seconds}");
}

/// Bug 1925.
#[test]
fn a_job_that_has_run_for_long_still_preempts_at_once_if_it_has_a_higher_priority_or_is_due() {
    let due = JobMetadata { due_ms: Some(65_000), ..JobMetadata::default() };
    for metadata in [at(Priority::High), due] {
        let mut cluster = cluster_of(12);
        let first = submit_with(&mut cluster, plan(121, 5000, None), metadata);
        // The second job takes the slots that the map's last wave leaves free, and the next stage needs them back.
        cluster.run_until(60 * SECOND, |cluster| maps_started(cluster, first) == 121);
        cluster.submit(plan(60, 4000, None));
        // It takes 60 s alone.
        let seconds = cluster.finish(first).seconds;
        assert!(seconds < 62.0, "{seconds} s");
    }
}

#[test]
fn a_job_of_low_priority_gets_its_least_share() {
    for workers in [1, 6] {
        let mut cluster = cluster_of(workers);
        submit_with(&mut cluster, plan(8000, 100, None), at(Priority::High));
        cluster.submit(plan(8000, 100, None));
        // It has 4 s of work for each slot.
        let low = submit_with(&mut cluster, plan(40 * workers as u64 - 4, 100, None), at(Priority::Low));
        let seconds = cluster.finish(low).seconds;
        assert!((60.0..85.0).contains(&seconds), "{seconds} s on {workers} workers");
    }
}

#[test]
fn a_job_goes_first_only_if_it_would_miss_its_deadline() {
    let seconds_if_due_in = |due_s: u64| {
        let mut cluster = cluster_of(6);
        (0..5).for_each(|_| _ = cluster.submit(plan(5000, 200, None)));
        cluster.run_for(5 * SECOND);
        let metadata =
            JobMetadata { submitted_ms: 7000, due_ms: Some(7000 + 1000 * due_s), ..JobMetadata::default() };
        // It takes 20 s alone.
        let job = submit_with(&mut cluster, plan(600, 200, None), metadata);
        cluster.finish(job).seconds
    };
    assert!(seconds_if_due_in(30) < 30.0);
    assert!(seconds_if_due_in(60) < 60.0);
    assert!(seconds_if_due_in(3600) > 90.0);
}

#[test]
fn a_long_job_takes_no_other_jobs_only_task_to_meet_its_deadline() {
    let mut cluster = cluster_of(1);
    let metadata = JobMetadata { due_ms: Some(10_000), ..JobMetadata::default() };
    submit_with(&mut cluster, plan(100, 300, None), metadata);
    cluster.run_for(5 * SECOND);
    let other = cluster.submit(plan(1, 20_000, None));
    cluster.finish(other);
    assert_eq!(maps_started(&cluster, other), 1);
}

#[test]
fn a_short_query_does_not_queue_behind_long_jobs() {
    let mut cluster = cluster_of(6);
    let long = [(); 40].map(|()| cluster.submit(plan(100, 300, None)));
    cluster.run_for(10 * SECOND);
    let short = cluster.submit(plan(1, 5, None));
    assert!(cluster.finish(short).seconds < 1.0);
    assert_eq!(cluster.report(ClientRequest::Job(long[39])).state, JobState::Queued);
}

#[test]
fn more_jobs_run_on_a_larger_cluster() {
    let mut cluster = cluster_of(45);
    let jobs = [(); 50].map(|()| cluster.submit(plan(200, 10_000, None)));
    cluster.run_for(SECOND);
    let states = jobs.map(|job| cluster.report(ClientRequest::Job(job)).state);
    assert_eq!(states.iter().filter(|&&state| state == JobState::Running).count(), 45);
}

/// Restarts the followers in turn until the running jobs have lost as many workers as they have, and then returns each job's part of
/// the map tasks that start in the next seconds. `later` is submitted after the losses.
fn parts_after_losses<const N: usize>(earlier: &[JobMetadata], later: &[JobMetadata]) -> [f64; N] {
    let mut cluster = cluster_of(9);
    let submit = |cluster: &mut TestCluster, metadata: &JobMetadata| {
        submit_with(cluster, plan(20_000, 200, None), metadata.clone())
    };
    let mut jobs = Vec::from_iter(earlier.iter().map(|it| submit(&mut cluster, it)));
    let leader = cluster.leader().unwrap();
    let followers = Vec::from_iter((0..9).filter(|&index| index != leader));
    for &index in &followers {
        cluster.run_for(20 * SECOND);
        cluster.restart(index);
    }
    cluster.run_for(20 * SECOND);
    cluster.crash(followers[0]);
    cluster.run_for(5 * SECOND);
    jobs.extend(later.iter().map(|it| submit(&mut cluster, it)));
    cluster.run_for(10 * SECOND);
    cluster.started.clear();
    cluster.run_for(20 * SECOND);
    std::array::from_fn(|at| maps_started(&cluster, jobs[at]) as f64 / cluster.started.len() as f64)
}

/// Bug 3000.
#[test]
fn jobs_that_keep_losing_workers_keep_their_priorities_and_deadlines() {
    let due_in = |seconds: u64| JobMetadata { due_ms: Some(1000 * seconds), ..JobMetadata::default() };
    let [low, high] = parts_after_losses(&[at(Priority::Low), at(Priority::High)], &[]);
    assert!(high > 0.9 && low > 0.03, "{low} {high}");
    let [_, urgent] = parts_after_losses(&[at(Priority::Normal), due_in(300)], &[]);
    assert!(urgent > 0.9, "{urgent}");
    let [_, sooner] = parts_after_losses(&[due_in(400), due_in(300)], &[]);
    assert!(sooner > 0.9, "{sooner}");
}

#[test]
fn jobs_that_take_turns_leave_their_shares_to_each_other_and_not_to_a_new_job() {
    let normal = || at(Priority::Normal);
    let [oldest, second, third, new] = parts_after_losses(&[normal(), normal(), normal()], &[normal()]);
    assert!(oldest > 0.6 && second + third < 0.05 && new > 0.1, "{oldest} {second} {third} {new}");
}
