//! What lost machines and crashed workers do to one task, with every event scripted.

use std::time::Duration;

use tidewater_model::{
    ByteCount, FileId, InputFile, JobId, Location, Member, Sealed, Task, TaskError, TaskStats, WorkerId,
};
use tidewater_schedule::Schedule;

use crate::common::{exchange, member, plan, table};

const TICK: Duration = Duration::from_millis(100);
/// More than the failures that one task is allowed.
const ROUNDS: u64 = 40;

/// A job of one map task and one reduce task, whose input every worker can read.
struct Script {
    schedule: Schedule,
    members: Vec<Member>,
    now: Duration,
}

impl Script {
    fn new(workers: u64) -> Self {
        let members: Vec<_> = (0..workers).map(|id| member(id, id, 1)).collect();
        let mut input = table(&members, 1, 1, ByteCount::mib(1));
        let location = || Location::Path { path: "scans".into(), modified_ns: 0 };
        input.files = input.files.iter().map(|file| InputFile { location: location(), ..file }).collect();
        let plan = plan(input, vec![exchange(1, &[])]);
        let schedule = Schedule::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
        Self { schedule, members, now: Duration::ZERO }
    }

    /// Lets time pass until some worker is given a task.
    #[track_caller]
    fn next_task(&mut self) -> (WorkerId, Task) {
        loop {
            assert_eq!(self.schedule.outcome(), None);
            for member in &self.members {
                if let Some(task) = self.schedule.next_task(member.id, false, self.now) {
                    return (member.id, task);
                }
            }
            self.now += TICK;
            self.schedule.tick(self.now);
        }
    }

    fn seal(&mut self, worker: WorkerId, task: &Task) {
        let sealed = Sealed {
            attempt: task.attempt,
            stage: task.stage,
            ranges: task.ranges,
            fragment: None,
            covers: task.covers.clone(),
            files: Vec::new(),
            stats: TaskStats::default(),
        };
        self.schedule.sealed(worker, sealed, self.now);
    }

    fn restart(&mut self, worker: WorkerId) {
        self.schedule.worker_lost(worker, self.now);
        self.schedule.worker_up(&self.members[worker.0 as usize], self.now);
    }

    #[track_caller]
    fn finish(mut self) {
        while self.schedule.outcome().is_none() {
            let (worker, task) = self.next_task();
            self.seal(worker, &task);
        }
        assert!(self.schedule.outcome().unwrap().is_ok(), "{:?}", self.schedule.outcome());
    }
}

/// A reader can learn that a restarted worker has no runs before the leader learns of the restart.
#[test]
fn runs_lost_to_restarts_do_not_use_up_the_retries() {
    let mut script = Script::new(5);
    for _ in 0..ROUNDS {
        let (holder, map) = script.next_task();
        script.seal(holder, &map);
        let (reader, reduce) = script.next_task();
        let error = TaskError::RunLost { holder, run: map.attempt, detail: "no such run".into() };
        script.schedule.failed(reader, reduce.attempt, error, script.now);
        script.restart(holder);
    }
    script.finish();
}

#[test]
fn errors_from_machines_that_are_going_down_do_not_use_up_the_retries() {
    let mut script = Script::new(2 * ROUNDS + 1);
    for _ in 0..ROUNDS {
        let (worker, task) = script.next_task();
        script.schedule.failed(worker, task.attempt, TaskError::Local("I/O error".into()), script.now);
        script.schedule.worker_lost(worker, script.now);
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
            script.schedule.failed(worker, task.attempt, error, script.now);
        }
        let (holder, map) = script.next_task();
        script.seal(holder, &map);
        script.schedule.worker_lost(holder, script.now);
    }
    script.finish();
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
        script.schedule.task_crashed(task.key(), worker, script.now);
    }
    script.finish();
}

/// Each worker disappears for good as soon as it has started the task.
#[test]
fn a_task_whose_workers_keep_disappearing_backs_off_but_does_not_fail() {
    let mut script = Script::new(100);
    let mut lost = 0;
    while script.now < Duration::from_secs(300) {
        let (worker, _) = script.next_task();
        script.schedule.worker_fell_silent(worker, script.now, script.now);
        script.schedule.worker_lost(worker, script.now);
        lost += 1;
        assert!(lost <= 8, "{lost} workers were lost in {:?}", script.now);
    }
    script.finish();
}

/// After a mass failure, a task can go to one dead worker after another before each is declared dead.
#[test]
fn workers_that_were_gone_before_they_got_the_task_cause_no_backoff() {
    let mut script = Script::new(100);
    script.now = Duration::from_secs(1);
    for _ in 0..10 {
        let (worker, _) = script.next_task();
        script.schedule.worker_fell_silent(worker, Duration::ZERO, script.now);
        script.schedule.worker_lost(worker, script.now);
    }
    assert!(script.now < Duration::from_secs(3));
}
