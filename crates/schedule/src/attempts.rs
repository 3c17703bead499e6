//! Attempts that are running: accepting them, cancelling them, and not waiting for them for ever.
//!
//! An attempt that takes several times as long as is usual gets a backup on an idle worker, and the
//! first to seal wins. Since a range can honestly be far larger than the rest, an attempt is given up
//! only at a much later deadline, which allows for all the data of its batch.

use std::time::Duration;

use tidewater_model::{AttemptId, Failure, Sealed, TaskError, WorkerId};

use crate::stage::{State, TaskId};
use crate::workers::{Errand, Who};
use crate::{Schedule, Wish};

/// A straggler has taken this many times the usual time, and this much more. Machines differ twofold.
const STRAGGLER_FACTOR: u32 = 3;
const STRAGGLER_MARGIN: Duration = Duration::from_secs(1);
const MOST_ATTEMPTS_AT_ONCE: usize = 3;
/// Before any task of a stage has ended, the usual time is guessed from these.
const GUESSED_TIME: Duration = Duration::from_secs(2);
const GUESSED_BYTES_PER_SECOND: u64 = 16 << 20;
/// A deadline allows this long, this many times the usual time, and this rate.
const LEAST_DEADLINE: Duration = Duration::from_secs(60);
const DEADLINE_FACTOR: u32 = 20;
const SLOWEST_BYTES_PER_SECOND: u64 = 4 << 20;
/// Longer than it takes to declare a silent worker dead, which is the better remedy.
const LEAST_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Attempt {
    pub id: AttemptId,
    pub crew: usize,
    pub copies: Vec<WorkerId>,
    /// It waits behind another. Its clock starts again when one of its worker's attempts ends.
    queued: bool,
    started: Duration,
    /// How many backups have been asked for on its account. Each doubles the wait for the next.
    backups: u32,
}

impl Attempt {
    pub fn new(id: AttemptId, crew: usize, copies: Vec<WorkerId>, queued: bool, now: Duration) -> Self {
        Self { id, crew, copies, queued, started: now, backups: 0 }
    }

    pub fn was_running_by(&self, time: Duration) -> bool {
        !self.queued && self.started <= time
    }
}

impl Schedule {
    pub(crate) fn task_of(&self, who: Who, attempt: AttemptId) -> Option<TaskId> {
        self.workers[who].attempts.iter().find(|(id, _)| *id == attempt).map(|&(_, task)| task)
    }

    pub(crate) fn runners(&self, task: TaskId) -> impl Iterator<Item = Who> + '_ {
        self.attempts.range((task, 0)..=(task, Who::MAX)).map(|(&(_, who), _)| who)
    }

    /// Forgets a running attempt. The caller sees to its task's state.
    pub(crate) fn end(&mut self, task: TaskId, who: Who, now: Duration) -> Attempt {
        let attempt = self.attempts.remove(&(task, who)).expect("a running attempt");
        self.stages[task.stage].crews[attempt.crew].running -= 1;
        self.workers[who].attempts.retain(|&(id, _)| id != attempt.id);
        for &(_, other) in self.workers[who].attempts.iter().filter(|_| !attempt.queued) {
            if let Some(next) = self.attempts.get_mut(&(other, who)).filter(|next| next.queued) {
                (next.queued, next.started) = (false, now);
            }
        }
        attempt
    }

    pub(crate) fn cancel(&mut self, task: TaskId, who: Who, now: Duration) {
        let attempt = self.end(task, who, now);
        self.wishes.push_back(Wish::Cancel(self.workers[who].id, attempt.id));
    }

    pub(crate) fn cancel_all(&mut self, task: TaskId, now: Duration) {
        let runners: Vec<_> = self.runners(task).collect();
        runners.into_iter().for_each(|who| self.cancel(task, who, now));
    }

    /// Queues a task again if its last attempt has ended through no fault of its own.
    pub(crate) fn restart_if_stopped(&mut self, task: TaskId, now: Duration) {
        if self.state(task) == State::Running && self.runners(task).next().is_none() {
            self.requeue(task, now);
        }
    }

    /// Takes the work of a running attempt, if it is exactly what was asked for.
    pub(crate) fn complete(&mut self, task: TaskId, who: Who, sealed: Sealed, now: Duration) {
        let attempt = self.end(task, who, now);
        let (ranges, covers) = (self.stages[task.stage].ranges_of(task.index), self.covers(task));
        if (usize::from(sealed.stage.0), sealed.ranges, &sealed.covers) != (task.stage, ranges, &covers) {
            return self.fail(Failure::internal(format!(
                "{} on {} was to cover {covers} in {ranges}, but covers {} in {}",
                self.describe(task),
                self.workers[who].id,
                sealed.covers,
                sealed.ranges
            )));
        }
        let took = now.saturating_sub(attempt.started);
        self.stages[task.stage].tally.time(took);
        let was_stuck = |&other: &Who| {
            let attempt = &self.attempts[&(task, other)];
            !attempt.queued && now > attempt.started + took * STRAGGLER_FACTOR + LEAST_PATIENCE
        };
        let stuck: Vec<_> = self.runners(task).filter(was_stuck).collect();
        self.workers[who].record.succeeded();
        self.accept(task, who, sealed, now);
        if self.state(task) == State::Running {
            let error = TaskError::Local("its result has too few copies".into());
            self.handle_error(task, who, error, Duration::ZERO, now);
        }
        stuck.into_iter().for_each(|other| self.complain(other, now));
    }

    /// Makes sealed work count, unless it is a result that has already lost too many copies.
    pub(crate) fn accept(&mut self, task: TaskId, who: Who, mut sealed: Sealed, now: Duration) {
        let Some(age) = self.age_of(sealed.attempt) else { return };
        if self.is_last(task.stage) && !self.keep_result(task, std::mem::take(&mut sealed.files)) {
            return;
        }
        self.cancel_all(task, now);
        self.forget_input_outages(task);
        self.crashes.task_succeeded(task, self.key_of(task));
        self.mark_done(task, who, sealed.attempt.serial, age);
        self.count_sealed(task, who, &sealed.stats, now);
        if self.started {
            self.pass_on(task, sealed.stats.run_bytes.0, now);
            self.finish_if_complete();
        }
    }

    /// How long a worker may go without asking for a task before its work is given to others.
    pub(crate) fn patience(&self) -> Duration {
        let longest = self.stages.iter().filter_map(|stage| stage.tally.usual_time()).max();
        LEAST_PATIENCE.max(longest.unwrap_or_default() * STRAGGLER_FACTOR)
    }

    pub(crate) fn watch_attempts(&mut self, now: Duration) {
        let (mut overdue, mut stragglers) = (Vec::new(), Vec::new());
        for (&(task, who), attempt) in &self.attempts {
            let elapsed = now.saturating_sub(attempt.started);
            if elapsed < STRAGGLER_MARGIN {
                continue;
            }
            let turns = if attempt.queued { 2 } else { 1 };
            let slow = self.usual_time(task) * STRAGGLER_FACTOR * turns + STRAGGLER_MARGIN;
            if elapsed > LEAST_DEADLINE && elapsed > self.deadline(task) * turns {
                overdue.push((task, who, elapsed));
            } else if elapsed > slow * (1 << attempt.backups.min(16)) {
                stragglers.push((task, who));
            }
        }
        for (task, who, elapsed) in overdue {
            if self.attempts.contains_key(&(task, who)) {
                self.cancel(task, who, now);
                self.time_out(task, who, elapsed, now);
            }
        }
        if !stragglers.is_empty() {
            self.back_up(&stragglers, now);
        }
    }

    fn back_up(&mut self, stragglers: &[(TaskId, Who)], now: Duration) {
        let is_free = |&who: &Who| self.workers[who].idle && self.workers[who].errands.is_empty();
        let mut free: Vec<Who> = self.workers.usable().filter(is_free).collect();
        for &(task, slow) in stragglers {
            let runners: Vec<Who> = self.runners(task).collect();
            let youngest = runners.iter().max_by_key(|&&who| self.attempts[&(task, who)].id);
            if free.is_empty() || runners.len() >= MOST_ATTEMPTS_AT_ONCE || youngest != Some(&slow) {
                continue;
            }
            let crew = self.stages[task.stage].crew_of(task.index);
            let others = (0..free.len()).filter(|&at| !runners.contains(&free[at]));
            let is_far = |&at: &usize| !self.workers[free[at]].is_in(task.stage, crew);
            let Some(at) = others.min_by_key(is_far) else { continue };
            // A backup far away costs pairs or a remote read, so the crew gets time to come free.
            let waited = now.saturating_sub(self.attempts[&(task, slow)].started);
            if is_far(&at) && waited < self.patience() * 2 {
                continue;
            }
            let who = free.swap_remove(at);
            self.attempts.entry((task, slow)).and_modify(|attempt| attempt.backups += 1);
            self.workers[who].errands.push_back(Errand { task, backup: true });
            self.wake(who, now);
        }
    }

    /// The most that a task may have to read.
    fn most_bytes(&self, task: TaskId) -> u64 {
        let batch = self.stages[task.stage].batch_of(task.index);
        batch.map_or_else(|| self.split_bytes(task.index), |batch| batch.bytes)
    }

    /// How much longer than usual a running attempt has taken.
    pub(crate) fn overrun(&self, task: TaskId, who: Who, now: Duration) -> Duration {
        now.saturating_sub(self.attempts[&(task, who)].started + self.usual_time(task))
    }

    fn usual_time(&self, task: TaskId) -> Duration {
        let stage = &self.stages[task.stage];
        stage.tally.usual_time().unwrap_or_else(|| {
            GUESSED_TIME + time_for(self.most_bytes(task) / u64::from(stage.width), GUESSED_BYTES_PER_SECOND)
        })
    }

    /// Each time that a task runs out of time, its next attempt gets twice as long.
    fn deadline(&self, task: TaskId) -> Duration {
        let usual = self.stages[task.stage].tally.usual_time().unwrap_or_default();
        let first = LEAST_DEADLINE
            + usual * DEADLINE_FACTOR
            + time_for(self.most_bytes(task), SLOWEST_BYTES_PER_SECOND);
        first * (1 << self.timeouts(task).min(8))
    }
}

/// Capped at some years, so that no size in a plan or a report can overflow a sum of times.
pub fn time_for(bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_secs((bytes / bytes_per_second).min(1 << 28))
}
