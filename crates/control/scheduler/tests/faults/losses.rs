//! What lost machines and crashed workers do to one task, with every event scripted.

use std::time::Duration;

use tidewater_scheduler::{CrashRecord, JobScheduler, SchedulerAction};
use tidewater_types::{
    ByteCount, Failure, FileId, JobId, Member, StoredFile, TaskDescription, TaskError, TaskKey, TaskOutput,
    TaskStats, WorkerId,
};

use crate::cluster::{Fault, SimCluster};
use crate::common::{exchange, member, plan, table};
use crate::external_table;

const TICK: Duration = Duration::from_millis(100);
/// More than the failures that one task is allowed.
const ROUNDS: u64 = 40;

/// A job of one reduce task and usually one map task, whose input every worker can read.
struct Script {
    scheduler: JobScheduler,
    members: Vec<Member>,
    now: Duration,
}

impl Script {
    fn new(workers: u64) -> Self {
        Self::with_splits(workers, 1)
    }

    fn with_splits(workers: u64, splits: u64) -> Self {
        let members: Vec<_> = (0..workers).map(|id| member(id, id, 1)).collect();
        let plan = plan(external_table(&members, splits), vec![exchange(1, &[])]);
        let scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
        Self { scheduler, members, now: Duration::ZERO }
    }

    /// Lets time pass until some worker is given a task.
    #[track_caller]
    fn next_task(&mut self) -> (WorkerId, TaskDescription) {
        loop {
            assert_eq!(self.scheduler.outcome(), None);
            for member in &self.members {
                if let Some(task) = self.scheduler.next_task(member.id, false, self.now) {
                    return (member.id, task);
                }
            }
            self.now += TICK;
            self.scheduler.tick(self.now);
        }
    }

    fn succeed(&mut self, worker: WorkerId, task: &TaskDescription) {
        let output = TaskOutput::new(task, task.coverage.clone(), Vec::new(), TaskStats::default());
        self.scheduler.attempt_succeeded(worker, output, self.now);
    }

    fn restart(&mut self, worker: WorkerId) {
        self.scheduler.worker_lost(worker, self.now);
        self.scheduler.worker_up(&self.members[worker.0 as usize], self.now);
    }

    #[track_caller]
    fn finish(mut self) {
        while self.scheduler.outcome().is_none() {
            let (worker, task) = self.next_task();
            self.succeed(worker, &task);
        }
        assert!(self.scheduler.outcome().unwrap().is_ok(), "{:?}", self.scheduler.outcome());
    }
}

/// A reader can learn that a restarted worker has no runs before the leader learns of the restart.
#[test]
fn runs_lost_to_restarts_do_not_use_up_the_retries() {
    let mut script = Script::new(5);
    for _ in 0..ROUNDS {
        let (holder, map) = script.next_task();
        script.succeed(holder, &map);
        let (reader, reduce) = script.next_task();
        let error =
            TaskError::RunLost { holder, run: map.attempt, detail: "no such run".into(), is_in_store: false };
        script.scheduler.attempt_failed(reader, reduce.attempt, error, script.now);
        script.restart(holder);
    }
    script.finish();
}

/// An attempt reports only the first lost run that it meets, so finding them all could take as many attempts.
#[test]
fn runs_that_most_workers_have_lost_are_not_found_one_by_one() {
    const WORKERS: u64 = 100;
    let mut script = Script::with_splits(WORKERS, WORKERS);
    let start = |worker| (worker, script.scheduler.next_task(worker, false, script.now).unwrap());
    let maps: Vec<_> = (0..WORKERS).map(WorkerId).map(start).collect();
    maps.iter().for_each(|(holder, map)| script.succeed(*holder, map));
    let mut failures = 0;
    while script.scheduler.outcome().is_none() {
        let (worker, task) = script.next_task();
        let mut runs = task.sources.iter().flat_map(|it| it.runs.iter().map(|run| (it.holder, run)));
        let Some((holder, run)) = runs.find(|&(_, run)| maps.iter().any(|(_, map)| map.attempt == run))
        else {
            script.succeed(worker, &task);
            continue;
        };
        let error = TaskError::RunLost { holder, run, detail: "no such run".into(), is_in_store: false };
        script.scheduler.attempt_failed(worker, task.attempt, error, script.now);
        failures += 1;
    }
    assert!(failures <= 8, "{failures} attempts failed");
    script.finish();
}

/// A worker that is told that there is no task asks again only when it is woken.
#[test]
fn a_loss_between_success_and_commit_wakes_the_workers() {
    let members: Vec<_> = (0..5).map(|id| member(id, id, 1)).collect();
    let plan = plan(external_table(&members, 5), vec![exchange(5, &[])]);
    let now = Duration::ZERO;
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, now);
    let mut holders = Vec::new();
    for is_last_stage in [false, true] {
        let tasks: Vec<_> =
            members.iter().map(|it| scheduler.next_task(it.id, false, now).unwrap()).collect();
        for (worker, task) in members.iter().zip(tasks) {
            holders = [&[worker.id], &task.replica_targets[..]].concat();
            let file =
                StoredFile { id: FileId(worker.id.0), size: ByteCount(1), rows: 0, holders: holders.clone() };
            let files = Vec::from_iter(is_last_stage.then_some(file));
            let output = TaskOutput::new(&task, task.coverage.clone(), files, TaskStats::default());
            scheduler.attempt_succeeded(worker.id, output, now);
        }
    }
    assert!(scheduler.outcome().is_some_and(Result::is_ok));
    assert!(members.iter().all(|it| scheduler.next_task(it.id, false, now).is_none()));
    while scheduler.poll_action().is_some() {}
    assert!(holders.iter().all(|&holder| scheduler.needs_worker(holder)), "no holder may be drained yet");

    holders[..2].iter().for_each(|&lost| scheduler.update_uncommitted(|it| it.worker_lost(lost, now)));
    assert_eq!(scheduler.outcome(), None);
    assert!(std::iter::from_fn(|| scheduler.poll_action()).any(|it| matches!(it, SchedulerAction::Wake(_))));
}

#[test]
fn errors_from_machines_that_are_going_down_do_not_use_up_the_retries() {
    let mut script = Script::new(2 * ROUNDS + 1);
    for _ in 0..ROUNDS {
        let (worker, task) = script.next_task();
        script.scheduler.attempt_failed(
            worker,
            task.attempt,
            TaskError::Local("I/O error".into()),
            script.now,
        );
        script.scheduler.worker_lost(worker, script.now);
    }
    script.finish();
}

#[test]
fn separate_outages_of_the_input_do_not_add_up() {
    let mut script = Script::new(2 * ROUNDS + 1);
    for _ in 0..ROUNDS / 10 {
        for _ in 0..10 {
            let (worker, task) = script.next_task();
            let error = TaskError::FileUnreadable { file: FileId(1), detail: "its holders are down".into() };
            script.scheduler.attempt_failed(worker, task.attempt, error, script.now);
        }
        let (holder, map) = script.next_task();
        script.succeed(holder, &map);
        script.scheduler.worker_lost(holder, script.now);
    }
    script.finish();
}

#[test]
fn a_refusal_is_an_outage_only_if_the_store_has_served_the_stage() {
    let seconds_to_fail = |has_served: bool| {
        let mut script = Script::with_splits(5, 4);
        if has_served {
            let (worker, task) = script.next_task();
            script.succeed(worker, &task);
        }
        while script.scheduler.outcome().is_none() {
            let (worker, task) = script.next_task();
            let refusal =
                tidewater_types::Failure::data("s3://lake/a was refused (400 Bad Request: ExpiredToken)");
            script.scheduler.attempt_failed(
                worker,
                task.attempt,
                TaskError::UnsuitableWorker(refusal),
                script.now,
            );
        }
        script.now.as_secs()
    };
    let (never_served, served) = (seconds_to_fail(false), seconds_to_fail(true));
    assert!((15..60).contains(&never_served) && served >= 300, "{never_served} s, {served} s");
}

#[test]
fn silent_holders_that_are_no_longer_awaited_fail_a_job_as_soon_as_dead_ones() {
    let time_to_fail = |attempt_time: Duration| {
        let mut script = Script::new(5);
        let mut given_up = None;
        while script.scheduler.outcome().is_none() {
            let (worker, task) = script.next_task();
            script.now += attempt_time;
            given_up = given_up.or((script.now.as_secs() >= 90).then_some(script.now));
            script.scheduler.set_file_awaited(FileId(1), given_up.is_none());
            let error = TaskError::FileUnreadable { file: FileId(1), detail: "its holders are down".into() };
            script.scheduler.attempt_failed(worker, task.attempt, error, script.now);
        }
        (script.now - given_up.unwrap()).as_secs()
    };
    for attempt_time in [0, 1100, 2300, 4000].map(Duration::from_millis) {
        let seconds = time_to_fail(attempt_time);
        assert!((8..16).contains(&seconds), "{seconds} s with attempts of {attempt_time:?}");
    }
}

#[test]
fn a_task_that_has_crashed_a_worker_goes_to_another() {
    let mut script = Script::new(3);
    let mut crashed = Vec::new();
    for _ in 0..3 {
        let (worker, task) = script.next_task();
        assert!(!crashed.contains(&worker));
        crashed.push(worker);
        script.restart(worker);
        script.scheduler.task_crashed(task.key(), crash(worker.0, worker.0, false), script.now);
    }
    script.finish();
}

/// Each worker disappears for good as soon as it has started the task.
#[test]
fn a_task_whose_workers_keep_disappearing_does_not_fail() {
    let mut script = Script::new(100);
    for _ in 0..ROUNDS {
        let (worker, _) = script.next_task();
        script.scheduler.worker_lost(worker, script.now);
    }
    assert!(script.now < Duration::from_secs(3));
    script.finish();
}

fn crash(worker: u64, id: u64, is_conclusive: bool) -> CrashRecord {
    CrashRecord { worker: WorkerId(worker), id, cause: Failure::internal("it aborted"), is_conclusive }
}

/// Each crash is given as its task's position, its worker, its id, and whether it is conclusive.
fn fails_the_job(workers: u64, crashes: &[(u32, u64, u64, bool)]) -> bool {
    let mut script = Script::new(workers);
    let (_, task) = script.next_task();
    for &(position, worker, id, is_conclusive) in crashes {
        script.scheduler.forget_crashes_of_former_members(|worker| worker.0 < workers);
        let key = TaskKey { position, ..task.key() };
        script.scheduler.task_crashed(key, crash(worker, id, is_conclusive), script.now);
    }
    script.scheduler.outcome().is_some()
}

#[test]
fn crashes_on_two_workers_fail_the_job_if_one_is_conclusive() {
    assert!(fails_the_job(5, &[(0, 1, 10, false), (0, 2, 20, true)]));
    assert!(fails_the_job(1, &[(0, 0, 10, true), (0, 0, 11, true)]));
}

#[test]
fn coincidences_of_crashes_do_not_fail_the_job() {
    assert!(!fails_the_job(5, &[(0, 1, 10, false), (0, 2, 20, false), (0, 3, 30, false)]), "other attempts");
    assert!(!fails_the_job(5, &[(0, 1, 10, true), (0, 1, 11, true), (0, 1, 12, true)]), "one machine");
    assert!(!fails_the_job(5, &[(0, 1, 10, true), (1, 2, 20, true)]), "different tasks");
    assert!(!fails_the_job(5, &[(0, 9, 10, true), (0, 2, 20, true)]), "a worker that was replaced");
    assert!(!fails_the_job(1, &[(0, 0, 10, true), (0, 0, 10, true)]), "a repeated report");
}

#[test]
fn crashes_of_an_executor_and_of_a_worker_count_together() {
    let mut script = Script::new(5);
    let (first, task) = script.next_task();
    let error = TaskError::Crashed(Failure::internal("it panicked"));
    script.scheduler.attempt_failed(first, task.attempt, error, script.now);
    let (second, task) = script.next_task();
    script.scheduler.task_crashed(task.key(), crash(second.0, 1, false), script.now);
    assert!(script.scheduler.outcome().is_some_and(Result::is_err));
}

#[test]
fn replicas_go_to_disks_with_room_and_a_third_is_not_forced_onto_a_full_one() {
    for (workers, expected) in [(5, vec![3, 4]), (4, vec![3])] {
        let mut script = Script::new(workers);
        let (holder, map) = script.next_task();
        script.succeed(holder, &map);
        let full = [1, 2].map(WorkerId);
        full.iter().for_each(|&worker| script.scheduler.set_free_disk(worker, ByteCount(0)));
        script.members.truncate(1);
        let mut targets = loop {
            let (writer, task) = script.next_task();
            let Some(&peer) = task.replica_targets.iter().find(|target| full.contains(target)) else {
                break Vec::from_iter(task.replica_targets.iter().map(|target| target.0));
            };
            let error = TaskError::Peer { peer, detail: "its disk is full".into() };
            script.scheduler.attempt_failed(writer, task.attempt, error, script.now);
        };
        targets.sort_unstable();
        assert_eq!(targets, expected);
        assert!(script.scheduler.attempts_started() <= 4, "each full disk fails at most one attempt");
    }
}

#[test]
fn a_job_whose_retries_end_on_full_disks_gives_the_size_of_its_files() {
    let mut script = Script::new(3);
    let plan = plan(external_table(&script.members, 1), vec![exchange(2, &[])]);
    script.scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &script.members, script.now);
    script.scheduler.offer_space(ByteCount::mib(10));
    script.scheduler.tick(script.now);
    let (holder, map) = script.next_task();
    script.succeed(holder, &map);
    let (writer, task) = script.next_task();
    let holders = [&[writer], &task.replica_targets[..]].concat();
    let file = StoredFile { id: FileId(1), size: ByteCount::mib(1), rows: 0, holders };
    let output = TaskOutput::new(&task, task.coverage.clone(), vec![file], TaskStats::default());
    script.scheduler.attempt_succeeded(writer, output, script.now);
    while script.scheduler.outcome().is_none() {
        for member in &script.members {
            if let Some(task) = script.scheduler.next_task(member.id, false, script.now) {
                let error = TaskError::Local("its disk is full".into());
                script.scheduler.attempt_failed(member.id, task.attempt, error, script.now);
            }
        }
        script.now += TICK;
        script.scheduler.tick(script.now);
    }
    let message = script.scheduler.outcome().unwrap().clone().unwrap_err().message;
    assert!(message.contains("had taken 3 MiB with their replicas, of the 10 MiB"), "{message}");
}

#[test]
fn one_full_disk_frees_the_runs_that_have_been_reduced() {
    let mut script = Script::new(5);
    let plan = plan(external_table(&script.members, 1), vec![exchange(1, &[]), exchange(1, &[])]);
    script.scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &script.members, script.now);
    script.scheduler.offer_space(ByteCount::mib(10));
    script.scheduler.tick(script.now);
    let (holder, map) = script.next_task();
    let stats = TaskStats { run_bytes: ByteCount::mib(2), ..TaskStats::default() };
    let output = TaskOutput::new(&map, map.coverage.clone(), Vec::new(), stats);
    script.scheduler.attempt_succeeded(holder, output, script.now);
    let (worker, first) = script.next_task();
    script.succeed(worker, &first);
    let (worker, last) = script.next_task();
    let error = TaskError::Local("the disk is full".into());
    script.scheduler.attempt_failed(worker, last.attempt, error, script.now);
    script.scheduler.tick(script.now);
    let mut actions = std::iter::from_fn(|| script.scheduler.poll_action());
    assert!(actions.any(|it| matches!(it, SchedulerAction::DropRun(_, run) if run == map.attempt)));
}

#[test]
fn a_worker_that_maps_the_files_of_others_is_not_taken_for_weak() {
    let mut script = Script::new(4);
    let plan = plan(table(&script.members[..3], 200, 1, ByteCount::mib(8)), vec![exchange(1, &[])]);
    script.scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &script.members, script.now);
    let mut running: [Option<(TaskDescription, Duration)>; 4] = Default::default();
    let mut remote_maps = 0;
    while remote_maps < 4 {
        assert!(script.scheduler.has_ready_tasks() || script.now.is_zero());
        script.now += TICK;
        script.scheduler.tick(script.now);
        for (worker, slot) in (0..).map(WorkerId).zip(&mut running) {
            let is_remote = worker.0 == 3;
            if let Some((task, _)) = slot.take_if(|(_, end)| *end <= script.now) {
                let stats = TaskStats { run_bytes: ByteCount::mib(1), ..TaskStats::default() };
                let output = TaskOutput::new(&task, task.coverage.clone(), Vec::new(), stats);
                script.scheduler.attempt_succeeded(worker, output, script.now);
                remote_maps += u32::from(is_remote);
            }
            if slot.is_none() {
                let end = script.now + TICK * if is_remote { 10 } else { 2 };
                *slot = script.scheduler.next_task(worker, false, script.now).zip(Some(end));
            }
        }
    }
    assert_eq!(Vec::from_iter(script.scheduler.weak_paces()), []);
}

#[test]
fn a_job_that_losses_take_to_its_time_limit_says_so() {
    let members = Vec::from_iter((0..4).map(|id| member(id, id, 1)));
    let mut plan = plan(external_table(&members, 400), vec![exchange(4, &[])]);
    plan.time_limit_s = Some(20);
    let mut cluster = SimCluster::new(1, &members, plan);
    (1..4).for_each(|worker| cluster.plan_fault(2_000 * worker as u64, Fault::Restart(worker)));
    let failure = cluster.run().unwrap_err();
    assert!(failure.message.contains("Workers were lost 3 times"), "{failure}");
}
