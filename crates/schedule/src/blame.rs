//! Failed attempts: whom to blame, where to try again, and when to give up.
//!
//! A failure is held against both the task and the workers involved, and evidence decides between them.
//! A task that fails wherever it goes fails the job. A worker that fails whatever it does is *benched*:
//! treated as lost, runs and all, for a while. When two workers cannot reach each other, the one with
//! more broken links is benched, so that those who remain can all talk. What a lost or benched peer
//! caused is struck from the tasks' records, and so is what went wrong on a machine that was then lost.
//! No number of deaths can therefore use up a task's retries.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_model::{AttemptId, Failure, FailureKind, TaskError, WorkerId};

use crate::compact::mix;
use crate::stage::{State, TaskId};
use crate::workers::{Errand, Who};
use crate::{Schedule, Wish};

/// With the pauses between them, these take about 20 s: time for a restart or a repair.
const MOST_FAILURES: usize = 24;
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// This many complaints, none older than the memory, bench a worker.
const MOST_COMPLAINTS: usize = 3;
const MEMORY: Duration = Duration::from_secs(120);
/// A broken link must last this long to count. If it is a death, that is declared sooner.
const LINK_GRACE: Duration = Duration::from_secs(5);
/// An attempt that fails this much later than it should have ended has waited out a silent peer. That
/// is better evidence than several quick failures, and far dearer to repeat, so it counts as several.
const LONG_SILENCE: Duration = Duration::from_secs(10);
const FAILURES_IN_A_SILENCE: usize = 4;
/// Benching a worker cancels its readers, who may be about to name other silent peers. They get this long.
const HEARING: Duration = Duration::from_secs(1);
/// Doubled each time that the same worker is benched.
const FIRST_BENCHING: Duration = Duration::from_secs(60);
/// To find a link still broken costs the whole job another silence, so that is seldom tried.
const BENCHING_FOR_SILENCE: Duration = Duration::from_secs(600);

/// What has gone wrong around one worker.
#[derive(Debug, Default)]
pub struct Record {
    /// When, and for a broken link, its other end.
    complaints: Vec<(Duration, Option<Who>)>,
    /// The long silences that it was at either end of. They are not struck out when the other end is
    /// benched, or one worker with many broken links could have all its peers benched in turn.
    silences: u32,
    failures_in_a_row: usize,
    resting_until: Duration,
    benchings: u32,
    was_lost_before: bool,
}

/// One failure of a task.
#[derive(Debug)]
pub struct Mishap {
    worker: Who,
    cause: FailureCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FailureCause {
    /// The worker could not reach this peer.
    Unreachable(Who),
    /// The worker no longer had the task's run when a reader asked for it.
    RunLost,
    /// No replica of the input, or no object store, could be read.
    InputUnavailable,
    /// The task's own process died.
    Crashed,
    TimedOut,
    Other,
}

impl Record {
    pub fn is_resting(&self, now: Duration) -> bool {
        now < self.resting_until
    }

    pub fn succeeded(&mut self) {
        self.failures_in_a_row = 0;
    }

    fn broken_links(&self) -> usize {
        self.complaints.iter().filter_map(|&(_, other)| other).collect::<BTreeSet<_>>().len()
    }

    fn is_damning(&self, now: Duration) -> bool {
        let own = self.complaints.iter().filter(|(_, other)| other.is_none()).count();
        let has_lasted = self.complaints.first().is_some_and(|&(at, _)| now >= at + LINK_GRACE);
        own >= MOST_COMPLAINTS || (has_lasted && self.complaints.len() >= MOST_COMPLAINTS)
    }
}

fn pause(failures: usize) -> Duration {
    LONGEST_PAUSE.min(FIRST_PAUSE * (1 << failures.min(16)))
}

impl Schedule {
    /// The attempt has already been ended.
    pub(crate) fn handle_error(
        &mut self,
        task: TaskId,
        who: Who,
        error: TaskError,
        overrun: Duration,
        now: Duration,
    ) {
        let mishap = |cause| Mishap { worker: who, cause };
        match &error {
            TaskError::Fatal(failure) => self.fail(failure.clone()),
            TaskError::Crashed(failure) => self.handle_crash(task, who, failure, now),
            TaskError::Cancelled => self.restart_if_stopped(task, now),
            TaskError::RunLost { holder, run, .. } => match self.find_run(task, *holder, *run) {
                Some((input, holder)) => {
                    self.wishes.push_back(Wish::Drop(self.workers[holder].id, *run));
                    self.lose(input, now);
                    self.retry(input, Mishap { worker: holder, cause: FailureCause::RunLost }, &error, now);
                    self.complain(holder, now);
                }
                None => self.retry(task, mishap(FailureCause::Other), &error, now),
            },
            TaskError::Peer { peer, .. } => {
                let peer = self.workers.find(*peer);
                self.rest(who, now);
                self.retry(
                    task,
                    mishap(peer.map_or(FailureCause::Other, FailureCause::Unreachable)),
                    &error,
                    now,
                );
                self.accuse(who, peer.filter(|&peer| peer != who), overrun >= LONG_SILENCE, now);
            }
            TaskError::FileUnreadable { .. } | TaskError::Outage(_) => {
                self.rest(who, now);
                let failures = if overrun >= LONG_SILENCE { FAILURES_IN_A_SILENCE } else { 1 };
                (0..failures)
                    .for_each(|_| self.retry(task, mishap(FailureCause::InputUnavailable), &error, now));
            }
            TaskError::Local(_) => {
                self.rest(who, now);
                self.retry(task, mishap(FailureCause::Other), &error, now);
                self.complain(who, now);
            }
        }
    }

    /// One crash may be the machine's fault, for example bad memory. A crash on a second machine is the task's.
    fn handle_crash(&mut self, task: TaskId, who: Who, failure: &Failure, now: Duration) {
        let mut crashes = self
            .mishaps
            .get(&task)
            .into_iter()
            .flatten()
            .filter(|mishap| mishap.cause == FailureCause::Crashed);
        let is_only_worker = self.workers.usable().all(|other| other == who);
        if crashes.any(|earlier| earlier.worker != who || is_only_worker) {
            let message = format!("{} failed twice, because {failure}", self.describe(task));
            return self.fail(Failure::new(failure.kind, message));
        }
        let mishap = Mishap { worker: who, cause: FailureCause::Crashed };
        self.rest(who, now);
        self.retry(task, mishap, &TaskError::Crashed(failure.clone()), now);
        self.complain(who, now);
    }

    pub(crate) fn time_out(&mut self, task: TaskId, who: Who, elapsed: Duration, now: Duration) {
        let error = TaskError::Local(format!("it had not ended after {} s", elapsed.as_secs()));
        self.retry(task, Mishap { worker: who, cause: FailureCause::TimedOut }, &error, now);
        self.complain(who, now);
    }

    pub(crate) fn timeouts(&self, task: TaskId) -> usize {
        self.mishaps
            .get(&task)
            .map_or(0, |all| all.iter().filter(|mishap| mishap.cause == FailureCause::TimedOut).count())
    }

    fn find_run(&self, reader: TaskId, holder: WorkerId, run: AttemptId) -> Option<(TaskId, Who)> {
        let holder = self.workers.find(holder)?;
        let input = self.inputs(reader).find(|&input| self.accepted(input) == Some((holder, run)))?;
        Some((input, holder))
    }

    /// A worker that fails at once would otherwise spoil every task in its queues within moments.
    fn rest(&mut self, who: Who, now: Duration) {
        let record = &mut self.workers[who].record;
        record.resting_until = now + pause(record.failures_in_a_row);
        record.failures_in_a_row += 1;
    }

    fn retry(&mut self, task: TaskId, mishap: Mishap, error: &TaskError, now: Duration) {
        let worker = self.workers[mishap.worker].id;
        let mishaps = self.mishaps.entry(task).or_default();
        mishaps.push(mishap);
        let failures = mishaps.len();
        if failures >= MOST_FAILURES {
            let message =
                format!("{} failed {failures} times, last on {worker}: {error}", self.describe(task));
            return self.fail(Failure::new(FailureKind::Faults, message));
        }
        if matches!(self.state(task), State::Running | State::Ready) && self.runners(task).next().is_none() {
            self.stages[task.stage].set_state(task.index, State::Held);
            self.retries.insert((now + pause(failures - 1), task));
        }
    }

    /// Sends each task whose pause is over to the worker least likely to fail it again.
    pub(crate) fn send_retries(&mut self, now: Duration) {
        while let Some(&(due, task)) = self.retries.first()
            && due <= now
        {
            self.retries.pop_first();
            if self.state(task) == State::Held {
                match self.choose_retrier(task, now).filter(|_| self.can_save() || !self.is_last(task.stage))
                {
                    // Ahead of older errands, so that a doomed job soon has one task at its limit.
                    Some(who) => self.workers[who].errands.push_front(Errand { task, backup: false }),
                    None => _ = self.retries.insert((now + LONGEST_PAUSE, task)),
                }
            }
        }
    }

    /// Takes back what was asked of workers who have not come for it.
    pub(crate) fn relieve_the_absent(&mut self, now: Duration) {
        let patience = self.patience();
        for who in self.workers.all() {
            if self.workers[who].is_absent(now, patience) {
                self.dismiss_guest(who);
                self.recall_errands(who, now);
            }
        }
    }

    /// Every other try may go outside the task's crew, since a whole crew can be at fault.
    fn choose_retrier(&self, task: TaskId, now: Duration) -> Option<Who> {
        let mishaps = self.mishaps.get(&task).map_or(&[][..], Vec::as_slice);
        let (crew, patience) = (self.stages[task.stage].crew_of(task.index), self.patience());
        let stays_near = mishaps.len() < 3 || mishaps.len().is_multiple_of(2);
        let salt = mix(u64::from(task.index) << 8 | mishaps.len() as u64);
        let key = self.key_of(task);
        self.workers.usable().min_by_key(|&who| {
            let worker = &self.workers[who];
            let is_far = stays_near && !worker.is_in(task.stage, crew);
            let failures = mishaps.iter().filter(|mishap| mishap.worker == who).count();
            let load = worker.errands.len() + worker.record.failures_in_a_row;
            let has_crashed = self.crashes.has_crashed(key, who);
            (has_crashed, worker.is_absent(now, patience), is_far, failures, load, mix(salt ^ u64::from(who)))
        })
    }

    pub(crate) fn recall_errands(&mut self, who: Who, now: Duration) {
        let errands = std::mem::take(&mut self.workers[who].errands);
        self.retries.extend(errands.iter().filter(|errand| !errand.backup).map(|errand| (now, errand.task)));
    }

    pub(crate) fn complain(&mut self, who: Who, now: Duration) {
        self.accuse(who, None, false, now);
    }

    /// Holds a failure against a worker, or against both ends of a link, and benches one that is to blame.
    fn accuse(&mut self, who: Who, peer: Option<Who>, is_proof: bool, now: Duration) {
        let ends = || [who].into_iter().chain(peer);
        if ends().any(|end| self.workers[end].is_out()) {
            return;
        }
        for (end, other) in ends().zip([peer, Some(who)]) {
            self.workers[end].record.silences += u32::from(is_proof);
            let complaints = &mut self.workers[end].record.complaints;
            complaints.retain(|&(at, _)| now < at + MEMORY);
            complaints.push((now, other));
        }
        let culprit = self.culprit(who, peer);
        if is_proof {
            self.silent_links.push((now, who, peer));
        } else if self.workers[culprit].record.is_damning(now) {
            self.bench(culprit, now);
        }
    }

    fn culprit(&self, who: Who, peer: Option<Who>) -> Who {
        let guilt = |end: Who| (self.workers[end].record.silences, self.workers[end].record.broken_links());
        peer.filter(|&peer| guilt(peer) >= guilt(who)).unwrap_or(who)
    }

    /// Benches one end of every link that has been silent, once the other readers have been heard.
    pub(crate) fn judge_silent_links(&mut self, now: Duration) {
        if self.silent_links.first().is_some_and(|&(at, ..)| now >= at + HEARING) {
            for (_, who, peer) in std::mem::take(&mut self.silent_links) {
                if [who].into_iter().chain(peer).all(|end| !self.workers[end].is_out()) {
                    self.bench(self.culprit(who, peer), now);
                }
            }
        }
    }

    /// The last usable worker is never benched.
    fn bench(&mut self, who: Who, now: Duration) {
        if self.workers.usable().all(|other| other == who) {
            return;
        }
        let record = &mut self.workers[who].record;
        let first = if record.silences > 0 { BENCHING_FOR_SILENCE } else { FIRST_BENCHING };
        let until = now + first * (1 << record.benchings.min(16));
        record.benchings += 1;
        self.change(who, now, |worker| worker.benched_until = Some(until));
        self.write_off(who, now);
    }

    /// Lets benched workers back when their time is up, or when no other is left.
    pub(crate) fn pardon(&mut self, now: Duration) {
        let is_desperate = self.workers.usable().next().is_none();
        for who in self.workers.all() {
            if self.workers[who].benched_until.is_some_and(|until| is_desperate || now >= until) {
                self.change(who, now, |worker| worker.benched_until = None);
            }
        }
    }

    /// Forgets the failures that the loss of a worker explains: its missing runs, and the errors that it
    /// reported while its machine was going down.
    ///
    /// The latter are forgotten only at its first loss. A worker whose disk is full drops its runs, which
    /// looks like a restart, and a job that keeps filling every disk must still run out of retries.
    pub(crate) fn forget_failures_of_lost_worker(&mut self, who: Who) {
        let is_first_loss = !std::mem::replace(&mut self.workers[who].record.was_lost_before, true);
        self.forget_failures(|it| it.worker == who && (is_first_loss || it.cause == FailureCause::RunLost));
    }

    /// A task that has succeeded has read its input, so any outage before that is over.
    pub(crate) fn forget_input_outages(&mut self, task: TaskId) {
        if let Some(failures) = self.mishaps.get_mut(&task) {
            failures.retain(|failure| failure.cause != FailureCause::InputUnavailable);
        }
    }

    fn forget_failures(&mut self, is_explained: impl Fn(&Mishap) -> bool) {
        self.mishaps.retain(|_, failures| {
            failures.retain(|failure| !is_explained(failure));
            !failures.is_empty()
        });
    }

    /// Strikes out the failures that a broken link to this worker explains.
    pub(crate) fn excuse(&mut self, who: Who) {
        self.forget_failures(
            |it| matches!(it.cause, FailureCause::Unreachable(peer) if peer == who || it.worker == who),
        );
        for (_, other) in std::mem::take(&mut self.workers[who].record.complaints) {
            if let Some(other) = other {
                self.workers[other].record.complaints.retain(|&(_, end)| end != Some(who));
            }
        }
    }
}
