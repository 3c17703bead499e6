//! What does and does not exclude a worker, with every event scripted.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_scheduler::{JobScheduler, SchedulerAction};
use tidewater_types::{ByteCount, Failure, JobId, JobReport, Member, TaskDescription, TaskError, WorkerId};

use crate::common::{exchange, member, plan, table};
use crate::external_table;
use crate::slow::Script;

fn members(count: u64) -> Vec<Member> {
    (0..count).map(|id| member(id, id, 1)).collect()
}

/// Runs the job to its end. An attempt fails if `error_of` gives an error for its worker and its task.
fn run(
    members: &[Member],
    error_of: impl Fn(u64, &TaskDescription) -> Option<TaskError>,
) -> Result<JobReport, Failure> {
    let mut script = Script::with_members(members);
    while script.scheduler.outcome().is_none() {
        let tasks: Vec<_> = members.iter().filter_map(|it| Some((it.id, script.take(it.id)?))).collect();
        script.advance(Duration::from_millis(100));
        for (worker, task) in tasks {
            match error_of(worker.0, &task) {
                Some(error) => script.scheduler.attempt_failed(worker, task.attempt, error, script.now),
                None => script.succeed(worker, &task),
            }
        }
    }
    assert!(script.now < Duration::from_secs(30), "{:?}", script.now);
    script.scheduler.outcome().unwrap().clone().map(|_| script.scheduler.report())
}

fn excluded(report: &JobReport) -> Vec<u64> {
    let mut ids: Vec<_> =
        report.excluded_workers.iter().map(|it| it.id.parse::<WorkerId>().unwrap().0).collect();
    ids.sort_unstable();
    ids
}

fn missing() -> TaskError {
    TaskError::UnsuitableWorker(Failure::data("cannot read scans"))
}

fn refused_by_store() -> TaskError {
    TaskError::UnsuitableWorker(Failure::data("s3://lake/scans was refused (403 Forbidden: AccessDenied)"))
}

/// Runs a job of 5 s on nine workers, of which the first `refused` are refused in one stage for a time after its first task.
fn excluded_after_refusals(refused: u64, stage: u16, lasting: Duration) -> Vec<u64> {
    let members = members(9);
    let mut script = Script::with_members(&members);
    let plan = plan(external_table(&members, 200), vec![exchange(200, &[])]);
    script.scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, script.now);
    let mut began = None;
    while script.scheduler.outcome().is_none() {
        let tasks: Vec<_> = members.iter().filter_map(|it| Some((it.id, script.take(it.id)?))).collect();
        script.advance(Duration::from_millis(100));
        for (worker, task) in tasks {
            if worker.0 < refused
                && task.stage.0 == stage
                && script.now < *began.get_or_insert(script.now) + lasting
            {
                script.scheduler.attempt_failed(worker, task.attempt, refused_by_store(), script.now);
            } else {
                script.succeed(worker, &task);
            }
        }
    }
    script.scheduler.outcome().unwrap().as_ref().unwrap();
    let report = script.scheduler.report();
    assert!(report.excluded_workers.iter().all(|it| it.reason.contains("AccessDenied")));
    excluded(&report)
}

/// Bug 1928.
#[test]
fn a_minority_that_a_store_keeps_refusing_is_excluded() {
    for stage in [0, 1] {
        assert_eq!(excluded_after_refusals(4, stage, Duration::from_secs(1000)), [0, 1, 2, 3]);
    }
}

#[test]
fn a_store_that_refuses_all_workers_for_a_while_or_some_for_a_moment_gets_nobody_excluded() {
    for (stage, (refused, millis)) in
        [0, 1].into_iter().flat_map(|it| [(it, (9, 300)), (it, (9, 10_000)), (it, (4, 900))])
    {
        assert_eq!(excluded_after_refusals(refused, stage, Duration::from_millis(millis)), [0; 0]);
    }
}

#[test]
fn a_report_counts_the_excluded_workers_that_it_does_not_list() {
    let mut script = Script::with_members(&members(201));
    for id in (0..100).map(WorkerId) {
        script.scheduler.worker_keeps_being_lost(id, Duration::from_secs(60), true, script.now);
    }
    let report = script.scheduler.report();
    assert_eq!((report.excluded_workers.len(), report.unlisted_excluded_workers), (64, 36));
}

#[test]
fn any_minority_that_lacks_the_input_is_excluded_with_the_reason() {
    for workers in [3, 5, 9, 39] {
        let minority = workers / 2;
        let report =
            run(&members(workers), |id, task| (id < minority && task.stage.0 == 0).then(missing)).unwrap();
        assert_eq!(excluded(&report), Vec::from_iter(0..minority));
        assert!(report.excluded_workers.iter().all(|it| it.reason.contains("cannot read scans")));
        assert_eq!(report.redone.lost_workers, [""; 0]);
    }
}

#[test]
fn a_minority_with_a_stale_view_of_one_file_does_not_fail_the_job() {
    for workers in [3, 9, 101] {
        let is_stale = |id, task: &TaskDescription| {
            id < workers / 2 && task.stage.0 == 0 && task.coverage.iter().eq([0])
        };
        run(&members(workers), |id, task| is_stale(id, task).then(missing)).unwrap();
    }
}

#[test]
fn a_file_that_no_worker_can_read_fails_the_job_and_names_the_workers() {
    for workers in [1, 3, 101] {
        let failure =
            run(&members(workers), |_, task| task.coverage.iter().eq([7]).then(missing)).unwrap_err();
        assert!(failure.message.starts_with("cannot read scans (tried on w"), "{failure}");
    }
}

#[test]
fn only_workers_with_the_usual_memory_can_fail_a_job() {
    let mut members = members(5);
    members[..2].iter_mut().for_each(|member| member.memory = ByteCount(member.memory.0 - 1));
    for error in
        [TaskError::Fatal(Failure::invalid("too wide")), TaskError::Crashed(Failure::data("too wide"))]
    {
        assert_eq!(excluded(&run(&members, |id, _| (id < 2).then(|| error.clone())).unwrap()), [0, 1]);
        assert!(run(&members, |_, _| Some(error.clone())).unwrap_err().message.contains("too wide"));
    }
}

#[test]
fn a_worker_whose_cores_leave_each_task_less_memory_cannot_fail_a_job() {
    for (cap_mib, cores) in [(256, 4), (512, 16)] {
        let mut members = members(3);
        members.iter_mut().for_each(|member| (member.memory, member.cores) = (ByteCount::mib(256), 1));
        (members[2].memory, members[2].cores) = (ByteCount::mib(cap_mib), cores);
        let error = TaskError::Fatal(Failure::invalid("too wide"));
        assert_eq!(excluded(&run(&members, |id, _| (id == 2).then(|| error.clone())).unwrap()), [2]);
    }
}

/// The others have less memory for each task, but they can lend one task the memory of all their slots.
#[test]
fn workers_with_a_smaller_cap_and_fewer_cores_cannot_fail_a_job() {
    let mut members = members(5);
    members.iter_mut().for_each(|member| (member.memory, member.cores) = (ByteCount::mib(256), 4));
    members[..2].iter_mut().for_each(|member| (member.memory, member.cores) = (ByteCount::mib(128), 1));
    for error in [TaskError::Fatal(Failure::data("too wide")), TaskError::Crashed(Failure::data("too wide"))]
    {
        assert_eq!(excluded(&run(&members, |id, _| (id < 2).then(|| error.clone())).unwrap()), [0, 1]);
    }
}

#[test]
fn one_connection_reset_during_a_long_attempt_excludes_nobody() {
    let mut script = Script::new();
    (0..10).for_each(|_| _ = script.round(&[0, 1, 2, 3]));
    let task = script.take(WorkerId(1)).unwrap();
    script.advance(Duration::from_secs(40));
    let error = TaskError::Peer { peer: WorkerId(0), detail: "connection reset".into() };
    script.scheduler.attempt_failed(WorkerId(1), task.attempt, error, script.now);
    script.advance(Duration::from_secs(10));
    script.finish(&[0, 1, 2, 3]);
    script.assert_no_worker_was_excluded();
}

#[test]
fn attempts_that_time_out_on_every_worker_exclude_nobody() {
    let mut script = Script::new();
    for _ in 0..600 {
        (0..4)
            .map(WorkerId)
            .filter(|&id| !script.scheduler.needs_worker(id))
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|id| _ = script.take(id));
        script.advance(Duration::from_secs(1));
    }
    assert!(script.scheduler.redone().tasks >= 12);
    script.assert_no_worker_was_excluded();
}

#[test]
fn failures_on_every_worker_exclude_at_most_half() {
    let mut script = Script::with_members(&members(10));
    while script.scheduler.outcome().is_none() {
        for id in (0..10).map(WorkerId) {
            if let Some(task) = script.take(id) {
                script.scheduler.attempt_failed(
                    id,
                    task.attempt,
                    TaskError::Local("no space".into()),
                    script.now,
                );
            }
        }
        script.advance(Duration::from_millis(100));
        assert!(script.scheduler.excluded_workers().count() <= 5);
    }
}

/// The healthy workers are busy, so retries wait for them, and no task reaches its own limit.
#[test]
fn a_job_fails_soon_when_nearly_every_disk_is_full() {
    let members = members(100);
    let input = table(&members, 100, 100, ByteCount::mib(1));
    let plan = plan(input, vec![exchange(100, &[])]);
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
    let mut now = Duration::ZERO;
    (0..10).for_each(|healthy| _ = scheduler.next_task(WorkerId(healthy), false, now));
    while scheduler.outcome().is_none() {
        for full in (10..100).map(WorkerId) {
            if let Some(task) = scheduler.next_task(full, false, now) {
                scheduler.attempt_failed(full, task.attempt, TaskError::Local("no space left".into()), now);
            }
        }
        // A worker that cannot write its log drops its runs, which looks like a restart.
        let restarted = &members[10 + now.as_millis() as usize / 100 % 90];
        scheduler.worker_lost(restarted.id, now);
        scheduler.worker_up(restarted, now);
        now += Duration::from_millis(100);
        scheduler.tick(now);
        assert!(now < Duration::from_secs(25));
    }
    let failure = scheduler.outcome().unwrap().clone().unwrap_err();
    assert_eq!(failure.message, "tasks keep failing on 90 of 100 workers: no space left");
}

/// A worker whose memory or network card is faulty finds the runs of every other worker corrupt.
#[test]
fn a_minority_that_finds_every_run_corrupt_does_not_fail_the_job() {
    for (workers, faulty) in [(3, 1), (5, 2), (9, 2), (9, 4), (15, 3), (15, 7), (31, 10), (31, 15)] {
        let members = members(workers);
        let mut script = Script::with_members(&members);
        while script.scheduler.outcome().is_none() {
            let tasks: Vec<_> = members.iter().filter_map(|it| Some((it.id, script.take(it.id)?))).collect();
            script.advance(Duration::from_secs(1));
            for (worker, task) in tasks {
                let runs = task.sources.iter().flat_map(|it| it.runs.iter().map(|run| (it.holder, run)));
                let runs = Vec::from_iter(runs.filter(|&(holder, _)| holder != worker));
                if worker.0 < faulty && !runs.is_empty() {
                    let (holder, run) = runs[task.attempt.serial as usize % runs.len()];
                    let error = TaskError::RunLost {
                        holder,
                        run,
                        detail: "wrong checksum".into(),
                        is_in_store: false,
                    };
                    script.scheduler.attempt_failed(worker, task.attempt, error, script.now);
                } else {
                    script.succeed(worker, &task);
                }
            }
        }
        let outcome = script.scheduler.outcome().unwrap();

        assert!(outcome.is_ok(), "{faulty} of {workers}: {outcome:?}");
    }
}

/// Whether the job failed depended on which workers were faulty, which runs they blamed, and when.
#[test]
fn a_minority_that_finds_every_run_corrupt_does_not_fail_a_job_with_few_readers() {
    let mut failures = Vec::new();
    for (workers, faulty) in [(3, 1), (5, 2), (7, 3), (9, 3), (9, 4), (15, 5), (15, 7), (31, 10), (31, 15)] {
        for (first, reads_its_own) in (0..workers).flat_map(|first| [(first, false), (first, true)]) {
            let is_corrupt = |reader: WorkerId, holder| {
                (reader.0 + workers - first) % workers < faulty && !(reads_its_own && holder == reader)
            };
            for (readers, stride) in [1, 2, 4, 8].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 7919)]) {
                for step in [100, 500].map(Duration::from_millis) {
                    let outcome = run_with_corrupt_reads(workers, is_corrupt, readers, stride, step);
                    let case = (readers, stride, first, reads_its_own, step);
                    failures.extend(outcome.err().map(|it| format!("{faulty} of {workers}, {case:?}: {it}")));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// The `stride` determines which corrupt run a reader reports. With 0 it is always the first.
fn run_with_corrupt_reads(
    workers: u64,
    is_corrupt: impl Fn(WorkerId, WorkerId) -> bool,
    readers: u32,
    stride: usize,
    step: Duration,
) -> Result<(), Failure> {
    let members = members(workers);
    let plan = plan(external_table(&members, 100), vec![exchange(readers, &[])]);
    let scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
    let mut script = Script { scheduler, now: Duration::ZERO };
    while script.scheduler.outcome().is_none() {
        let tasks = Vec::from_iter(members.iter().filter_map(|it| Some((it.id, script.take(it.id)?))));
        script.advance(step);
        for (worker, task) in tasks {
            let runs = task.sources.iter().flat_map(|it| it.runs.iter().map(|run| (it.holder, run)));
            let corrupt = Vec::from_iter(runs.filter(|&(holder, _)| is_corrupt(worker, holder)));
            if corrupt.is_empty() {
                script.succeed(worker, &task);
                continue;
            }
            let (holder, run) = corrupt[task.attempt.serial as usize * stride % corrupt.len()];
            let error =
                TaskError::RunLost { holder, run, detail: "wrong checksum".into(), is_in_store: false };
            script.scheduler.attempt_failed(worker, task.attempt, error, script.now);
        }
    }
    script.scheduler.outcome().unwrap().clone().map(|_| ())
}

/// Only a few workers read, so they are a minority that finds runs corrupt on several holders.
#[test]
fn a_minority_whose_runs_are_all_corrupt_does_not_fail_a_job_with_few_readers() {
    for (workers, faulty, readers) in [(9, 2, 2), (15, 7, 1), (31, 15, 1), (31, 15, 2), (31, 15, 4)] {
        let members = members(workers);
        let plan = plan(external_table(&members, 100), vec![exchange(readers, &[])]);
        let scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
        let mut script = Script { scheduler, now: Duration::ZERO };
        while script.scheduler.outcome().is_none() {
            let tasks =
                Vec::from_iter(members.iter().rev().filter_map(|it| Some((it.id, script.take(it.id)?))));
            script.advance(Duration::from_millis(100));
            for (worker, task) in tasks {
                let runs = task.sources.iter().flat_map(|it| it.runs.iter().map(|run| (it.holder, run)));
                let corrupt = Vec::from_iter(runs.filter(|&(holder, _)| holder.0 < faulty));
                if corrupt.is_empty() {
                    script.succeed(worker, &task);
                    continue;
                }
                let (holder, run) = corrupt[task.attempt.serial as usize * 7919 % corrupt.len()];
                let error =
                    TaskError::RunLost { holder, run, detail: "wrong checksum".into(), is_in_store: false };
                script.scheduler.attempt_failed(worker, task.attempt, error, script.now);
            }
        }
        let outcome = script.scheduler.outcome().unwrap();
        assert!(outcome.is_ok(), "{faulty} of {workers}: {outcome:?}");
        let healthy = excluded(&script.scheduler.report()).into_iter().filter(|&id| id >= faulty);
        assert!(healthy.count() <= 2, "{faulty} of {workers}");
    }
}

/// Each of the faulty workers loses two of every three runs that it makes, so some of their readers succeed.
#[test]
fn a_minority_that_keeps_losing_runs_is_excluded_and_its_readers_are_not() {
    let members = members(15);
    let mut script = Script::with_members(&members);
    let mut lost = BTreeSet::new();
    let mut runs_made = 0;
    while script.scheduler.outcome().is_none() {
        let tasks: Vec<_> = members.iter().filter_map(|it| Some((it.id, script.take(it.id)?))).collect();
        script.advance(Duration::from_secs(1));
        for (worker, task) in tasks {
            let mut runs = task.sources.iter().flat_map(|it| it.runs.iter().map(|run| (it.holder, run)));
            if let Some((holder, run)) = runs.find(|(_, run)| lost.contains(run)) {
                let error =
                    TaskError::RunLost { holder, run, detail: "no such run".into(), is_in_store: false };
                script.scheduler.attempt_failed(worker, task.attempt, error, script.now);
                continue;
            }
            runs_made += usize::from(worker.0 < 7);
            if worker.0 < 7 && runs_made % 3 != 0 {
                lost.insert(task.attempt);
            }
            script.succeed(worker, &task);
        }
    }
    assert!(script.scheduler.outcome().unwrap().is_ok(), "{:?}", script.scheduler.outcome());
    assert!(excluded(&script.scheduler.report()).iter().all(|&id| id < 7));
}

#[test]
fn a_job_whose_input_hangs_on_every_worker_names_the_task_at_its_bound() {
    let mut script = Script::new();
    while script.scheduler.outcome().is_none() {
        let free = Vec::from_iter((0..4).map(WorkerId).filter(|&id| !script.scheduler.needs_worker(id)));
        free.into_iter().for_each(|id| _ = script.take(id));
        script.advance(Duration::from_secs(1));
    }
    let message = script.scheduler.outcome().unwrap().clone().unwrap_err().message;
    assert!(message.contains("the map task for") && message.contains("had not ended after"), "{message}");
}

#[test]
fn a_map_task_whose_joins_multiply_its_rows_has_longer_to_end() {
    let members = members(3);
    let mut plan = plan(table(&members, 1, 1, ByteCount::mib(8)), vec![exchange(1, &[])]);
    plan.work_factor = 1000;
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
    assert!(members.iter().any(|it| scheduler.next_task(it.id, false, Duration::ZERO).is_some()));
    scheduler.tick(Duration::from_secs(1000));
    let mut actions = std::iter::from_fn(|| scheduler.poll_action());
    assert!(!actions.any(|action| matches!(action, SchedulerAction::Cancel(..))));
}

/// The job takes 400 s on all of its workers, which is under half of its bound. One link is broken at a time.
#[test]
fn links_that_break_one_after_another_leave_a_job_half_of_its_workers() {
    let members = members(20);
    let plan = plan(external_table(&members, 20), vec![exchange(4000, &[])]);
    let scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
    let mut script = Script { scheduler, now: Duration::ZERO };
    while script.scheduler.outcome().is_none() {
        let tasks: Vec<_> = members.iter().filter_map(|it| Some((it.id, script.take(it.id)?))).collect();
        script.advance(Duration::from_secs(2));
        let mut is_link_broken = script.now.as_secs().is_multiple_of(20);
        for (worker, task) in tasks {
            match task.sources.iter().map(|source| source.holder).find(|&peer| peer != worker) {
                Some(peer) if std::mem::take(&mut is_link_broken) => {
                    let error = TaskError::Unresponsive { peer, detail: "no answer".into() };
                    script.scheduler.attempt_failed(worker, task.attempt, error, script.now)
                }
                _ => script.succeed(worker, &task),
            }
        }
    }
    assert!(script.scheduler.outcome().unwrap().is_ok(), "{:?}", script.scheduler.outcome());
}

/// The job takes 4,000 s on all of its workers, and its bound is 10,900 s. Each worker is excluded several times.
#[test]
fn links_that_break_one_after_another_for_hours_leave_a_job_half_of_its_workers() {
    run_while_links_time_out(20, 60);
}

#[test]
fn a_long_job_ends_while_the_links_of_a_few_workers_time_out_in_turn() {
    for (workers, period_s) in [(5, 30), (5, 20), (9, 20)] {
        run_while_links_time_out(workers, period_s);
    }
}

#[test]
fn a_long_job_ends_while_links_time_out_faster_than_exclusions_end() {
    run_while_links_time_out(4, 20);
}

fn run_while_links_time_out(workers: u32, period_s: u64) {
    let members = members(workers.into());
    let mut plan = plan(external_table(&members, workers.into()), vec![exchange(2000 * workers, &[])]);
    plan.work_factor = 10_000;
    let scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
    let mut script = Script { scheduler, now: Duration::ZERO };
    while script.scheduler.outcome().is_none() {
        let mut tasks: Vec<_> = members.iter().filter_map(|it| Some((it.id, script.take(it.id)?))).collect();
        script.advance(Duration::from_secs(2));
        let first = script.now.as_secs() as usize / 2 * 7919 % 10_007 % tasks.len().max(1);
        tasks.rotate_left(first);
        let mut is_link_broken = script.now.as_secs().is_multiple_of(period_s);
        for (worker, task) in tasks {
            match task.sources.iter().map(|source| source.holder).find(|&peer| peer != worker) {
                Some(peer) if std::mem::take(&mut is_link_broken) => {
                    let error = TaskError::Unresponsive { peer, detail: "no answer".into() };
                    script.scheduler.attempt_failed(worker, task.attempt, error, script.now)
                }
                _ => script.succeed(worker, &task),
            }
        }
    }
    assert!(script.scheduler.outcome().unwrap().is_ok(), "{:?}", script.scheduler.outcome());
}

/// Only the workers of one group can reach each other, and no group has half of them. So exclusions must get longer.
#[test]
fn a_long_job_ends_although_most_links_stay_broken() {
    for (workers, groups, ranges) in [(15, 3, 2000), (20, 4, 20)] {
        let members = members(workers);
        let mut plan = plan(external_table(&members, 2000), vec![exchange(ranges, &[])]);
        plan.work_factor = 100;
        let scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
        let mut script = Script { scheduler, now: Duration::ZERO };
        while script.scheduler.outcome().is_none() {
            let tasks = Vec::from_iter(members.iter().filter_map(|it| Some((it.id, script.take(it.id)?))));
            script.advance(Duration::from_secs(2));
            for (worker, task) in tasks {
                let mut peers = task.sources.iter().map(|it| it.holder).chain(task.replica_targets.clone());
                match peers.find(|peer| peer.0 % groups != worker.0 % groups) {
                    Some(peer) => {
                        let error = TaskError::Unresponsive { peer, detail: "no answer".into() };
                        script.scheduler.attempt_failed(worker, task.attempt, error, script.now)
                    }
                    None => script.succeed(worker, &task),
                }
            }
        }
        assert!(script.scheduler.outcome().unwrap().is_ok(), "{:?}", script.scheduler.outcome());
    }
}

#[test]
fn a_full_disk_pauses_all_of_its_workers_for_a_moment() {
    let mut script = Script::with_members(&members(8));
    script.scheduler.set_shared_disk(&[0, 1].map(WorkerId));
    let task = script.take(WorkerId(0)).unwrap();
    let error = TaskError::Local("the disk is full".into());
    script.scheduler.attempt_failed(WorkerId(0), task.attempt, error, script.now);
    assert_eq!([1, 2].map(|id| script.take(WorkerId(id)).is_some()), [false, true]);
    script.advance(Duration::from_millis(1200));
    assert!(script.take(WorkerId(1)).is_some());
}
