//! Excluding live workers that keep failing, as Spark's `excludeOnFailure` does.
//!
//! [`blame`] decides who is at fault, and this module for how long the job does without that worker. Overload must exclude
//! nobody, so waiting is never evidence, and a success outweighs earlier failures. A worker's runs are given up only if they are
//! what others could not get.
//!
//! The leader adds two verdicts that outlast a job: that a worker is [slow](crate::slow), and that it keeps restarting.

mod blame;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::ExcludedWorkerReport;

pub use self::blame::Symptom;
use self::blame::{Incident, Incidents, Review};
use crate::execution::{Execution, transitions};
use crate::ids::WorkerIdx;
use crate::workers::{WorkerState, Workers};

/// The length of a first exclusion. It doubles each time that the same worker is excluded again.
const MIN_EXCLUSION: Duration = Duration::from_secs(60);
/// Finding that a link is still broken costs the whole job a timeout. So while the job has enough workers, that exclusion is
/// this many times as long.
const BROKEN_LINK_FACTOR: u32 = 10;
/// A review reads every incident, so reviews are this far apart for each.
const REVIEW_INTERVAL_PER_INCIDENT: Duration = Duration::from_micros(100);
/// A report goes into the replicated log, so it lists only this many exclusions.
const MAX_REPORTED_EXCLUSIONS: usize = 64;

#[derive(Debug, Default)]
pub struct ExclusionTracker {
    /// When the scheduler was created. Reports count from then.
    origin: Duration,
    incidents: Incidents,
    next_review: Duration,
    /// The workers that are at one end of every timeout. It is `None` before the first.
    common_ends: Option<Vec<WorkerIdx>>,
    wants_link_check: bool,
    /// How often each worker has been excluded.
    counts: BTreeMap<WorkerIdx, u32>,
    current: BTreeMap<WorkerIdx, Exclusion>,
    /// The workers that have been excluded since [`Self::take_new`] was last called.
    new: Vec<WorkerIdx>,
    history: Vec<ExcludedWorkerReport>,
    /// The workers that have been excluded, and that the history has no room for.
    unlisted: BTreeSet<WorkerIdx>,
    /// If one of these is to blame again, the faults last, and trying others costs more than it gains for a while.
    readmitted_early: BTreeSet<WorkerIdx>,
    no_early_end_until: Duration,
    has_pardoned: bool,
    lost_while_excluded: BTreeSet<WorkerIdx>,
}

#[derive(Debug)]
struct Exclusion {
    until: Duration,
    /// When it may end if the job is short of workers.
    earliest_end: Duration,
    cause: Cause,
    report: ExcludedWorkerReport,
}

#[derive(Clone, Copy, Debug)]
enum Cause {
    Blamed(Symptom),
    Restarts { until: Duration },
}

impl Cause {
    fn is_conclusive(self) -> bool {
        matches!(self, Self::Blamed(symptom) if symptom.is_conclusive())
    }

    fn is_restarts(self) -> bool {
        matches!(self, Self::Restarts { .. })
    }
}

impl ExclusionTracker {
    pub fn new(origin: Duration) -> Self {
        Self { origin, ..Self::default() }
    }

    /// Records that an attempt on `caller` has failed, by itself or in using a `peer`.
    pub fn record(
        &mut self,
        symptom: Symptom,
        caller: WorkerIdx,
        peer: Option<WorkerIdx>,
        error: &str,
        now: Duration,
    ) {
        self.incidents.record(Incident { symptom, caller: Some(caller), peer, at: now }, error);
        if let (Symptom::Timeout, Some(peer)) = (symptom, peer) {
            // Timeouts that one worker explains need no check, because excluding that worker ends them.
            let common_ends = self.common_ends.get_or_insert_with(|| vec![caller, peer]);
            common_ends.retain(|&end| end == caller || end == peer);
            self.wants_link_check |= common_ends.is_empty();
        }
    }

    /// Records that an attempt which began at `started` failed or stalled on its own worker. Attempts that overlap in time
    /// count once, because one fault fails them all.
    pub fn record_failure(&mut self, worker: WorkerIdx, started: Duration, error: &str, now: Duration) {
        let is_same_fault = |it: &Incident| it.symptom == Symptom::Failure && it.caller == Some(worker);
        if !self.incidents.iter().rev().take_while(|it| it.at > started).any(is_same_fault) {
            self.record(Symptom::Failure, worker, None, error, now);
        }
    }

    /// Records the success of an attempt that began at `started`, and that read from or wrote to the `reached` peers.
    pub fn record_success(
        &mut self,
        worker: WorkerIdx,
        started: Duration,
        reached: impl Fn(WorkerIdx) -> bool,
    ) {
        self.incidents.record_success(worker, started, reached);
    }

    pub fn wants_link_check(&self) -> bool {
        self.wants_link_check
    }

    /// Records the callers and the peers that a check has found unable to reach each other, if this job has asked for it.
    pub fn links_checked(&mut self, broken: impl Iterator<Item = (WorkerIdx, WorkerIdx)>, now: Duration) {
        if std::mem::take(&mut self.wants_link_check) {
            let error = "one end of a link does not respond to the other";
            broken
                .for_each(|(caller, peer)| self.record(Symptom::FailedCheck, caller, Some(peer), error, now));
        }
    }

    /// Returns the workers that have lost a run recently.
    pub fn holders_of_lost_runs(&self) -> BTreeSet<WorkerIdx> {
        self.incidents
            .iter()
            .filter(|it| matches!(it.symptom, Symptom::LostRun(_)))
            .filter_map(|it| it.peer)
            .collect()
    }

    pub fn keeps_losing_runs(&self, holder: WorkerIdx, now: Duration) -> bool {
        self.incidents.keeps_losing_runs(holder, now)
    }

    /// Whether most of the usable workers keep losing runs.
    pub fn are_losses_widespread(&self, workers: &Workers) -> bool {
        let holders = self.holders_of_lost_runs().into_iter();
        let losing =
            holders.filter(|&it| workers[it].is_usable() && self.keeps_losing_runs(it, Duration::MAX));
        2 * losing.count() > workers.usable().count()
    }

    /// Excludes the workers that are to blame, and readmits those that have turned out not to be.
    pub fn review(&mut self, execution: &mut Execution, now: Duration) {
        self.incidents.expire(|worker| self.current.contains_key(&worker), now);
        if self.incidents.len() == 0 {
            return;
        }
        self.next_review = now + REVIEW_INTERVAL_PER_INCIDENT * self.incidents.len() as u32;
        let mut review = self.begin_review(&execution.workers);
        let suspects = review.suspects();
        let convicted =
            Vec::from_iter(suspects.iter().filter_map(|&it| Some((it, review.convict(it, now)?))));
        let blamed_before =
            self.current.iter().filter(|(_, it)| !it.cause.is_restarts()).map(|(&worker, _)| worker);
        let mut blamed =
            BTreeSet::from_iter(convicted.iter().map(|&((worker, _), _)| worker).chain(blamed_before));
        let least_likely_first = suspects.iter().rev().map(|&(worker, _)| worker);
        let acquitted =
            BTreeSet::from_iter(least_likely_first.filter(|&it| blamed.remove(&it) && review.acquit(it)));
        acquitted.iter().for_each(|&worker| self.readmit(execution, worker, now));
        for ((worker, state), symptom) in convicted.into_iter().filter(|((it, _), _)| !acquitted.contains(it))
        {
            self.exclude(execution, worker, state, Cause::Blamed(symptom), now);
        }
    }

    fn begin_review(&self, workers: &Workers) -> Review<'_> {
        self.incidents
            .review(workers.iter().map(|it| it.state()).collect(), &Vec::from_iter(candidates(workers)))
    }

    pub fn review_if_due(&mut self, execution: &mut Execution, now: Duration) {
        if now >= self.next_review {
            self.review(execution, now);
        }
    }

    pub fn exclude_for_restarts(
        &mut self,
        execution: &mut Execution,
        worker: WorkerIdx,
        until: Duration,
        now: Duration,
    ) {
        if execution.workers[worker].is_usable() {
            self.exclude(execution, worker, WorkerState::Excluded, Cause::Restarts { until }, now);
        }
    }

    /// Excludes a worker, unless it is the last usable one. If more than half of the workers fail, the cause is probably not in
    /// them, so only a conclusive one excludes more.
    fn exclude(
        &mut self,
        execution: &mut Execution,
        worker: WorkerIdx,
        state: WorkerState,
        cause: Cause,
        now: Duration,
    ) {
        let workers = &execution.workers;
        let id = workers[worker].id.to_string();
        let has_room = cause.is_conclusive()
            || 2 * workers.usable().count().saturating_sub(1) >= candidates(workers).count();
        if !has_room
            || !workers.any_usable_besides(worker)
            || !transitions::restrict(execution, worker, state, now)
        {
            return;
        }
        let (earliest_end, until) = match cause {
            Cause::Restarts { until } => (until, until),
            Cause::Blamed(symptom) => {
                let count = self.counts.entry(worker).or_default();
                let length = MIN_EXCLUSION * (1 << (*count).min(16));
                *count += 1;
                let is_link = matches!(symptom, Symptom::Timeout | Symptom::FailedCheck);
                (now + length, now + length * if is_link { BROKEN_LINK_FACTOR } else { 1 })
            }
        };
        if self.readmitted_early.remove(&worker) {
            self.no_early_end_until = self.no_early_end_until.max(earliest_end);
        }
        let reason = self.describe(worker, cause);
        let at_s = now.saturating_sub(self.origin).as_secs_f64();
        let report = ExcludedWorkerReport { id, reason, are_runs_recomputed: !state.serves_runs(), at_s };
        // A worker that keeps restarting is excluded at each return, and would fill the report.
        let is_repetition = cause.is_restarts()
            && self.history.iter().any(|known| known.id == report.id && known.reason == report.reason);
        if !is_repetition && self.history.len() < MAX_REPORTED_EXCLUSIONS {
            self.history.push(report.clone());
        } else if self.history.iter().all(|known| known.id != report.id) {
            self.unlisted.insert(worker);
        }
        self.new.push(worker);
        self.current.insert(worker, Exclusion { until, earliest_end, cause, report });
    }

    pub fn take_new(&mut self) -> Vec<WorkerIdx> {
        std::mem::take(&mut self.new)
    }

    fn describe(&self, worker: WorkerIdx, cause: Cause) -> String {
        let Cause::Blamed(symptom) = cause else {
            return "it has died or restarted repeatedly, and has not stayed up for long since".into();
        };
        let summary = match symptom {
            Symptom::Failure => "its attempts keep failing, the last because",
            Symptom::Refusal | Symptom::Timeout | Symptom::FailedCheck => "its links keep failing:",
            Symptom::LostRun(_) => "it keeps losing runs, or failing to read them:",
            Symptom::Unsuitable => "it cannot run a task",
        };
        format!("{summary} {}", self.incidents.detail(worker))
    }

    fn readmit(&mut self, execution: &mut Execution, worker: WorkerIdx, now: Duration) {
        if self.current.remove(&worker).is_some() && !execution.workers.is_suspected(worker) {
            transitions::reinstate(execution, worker, false, now);
        }
    }

    /// Uses excluded workers again, with a clean record, when their time is up or when no other worker is left.
    pub fn end_exclusions(&mut self, execution: &mut Execution, now: Duration) {
        self.shorten_if_most_are_excluded(&execution.workers, now);
        let is_none_usable = execution.workers.usable().next().is_none();
        let over = self.current.iter().filter(|(_, it)| is_none_usable || now >= it.until);
        for worker in Vec::from_iter(over.map(|(&worker, _)| worker)) {
            self.incidents.forget(worker);
            self.readmit(execution, worker, now);
        }
    }

    /// Lets one exclusion expire early if fewer than half of the workers are usable. Only a minority is faulty at a time, so
    /// some of those that are excluded have recovered, or were the healthy ends of their links. Those have the fewest
    /// incidents with the usable workers.
    fn shorten_if_most_are_excluded(&mut self, workers: &Workers, now: Duration) {
        let may_end = Vec::from_iter(self.current.iter().filter(|(_, it)| now >= it.earliest_end));
        if may_end.is_empty()
            || now < self.no_early_end_until
            || 2 * workers.usable().count() >= candidates(workers).count()
        {
            return;
        }
        let review = self.begin_review(workers);
        let ranked = may_end
            .into_iter()
            .map(|(&worker, it)| (review.count_unexplained(worker), it.earliest_end, worker));
        let (.., best) = ranked.min().expect("there is one");
        self.current.entry(best).and_modify(|exclusion| exclusion.until = now);
        self.readmitted_early.insert(best);
    }

    /// Lets every exclusion that is not conclusive expire now, and returns whether there were any.
    fn pardon(&mut self, now: Duration) -> bool {
        let mut doubtful = Vec::from_iter(self.current.values_mut().filter(|it| !it.cause.is_conclusive()));
        doubtful.iter_mut().for_each(|exclusion| exclusion.until = now);
        !doubtful.is_empty()
    }

    /// Does so only once in a job, which could otherwise exclude and readmit the same workers for ever.
    pub fn pardon_once(&mut self, now: Duration) -> bool {
        if self.has_pardoned {
            return false;
        }
        self.has_pardoned = self.pardon(now);
        self.has_pardoned
    }

    pub fn worker_lost(&mut self, worker: WorkerIdx) {
        self.lost_while_excluded.extend(self.current.remove(&worker).map(|_| worker));
        self.incidents.forget(worker);
    }

    pub fn is_excluded(&self, worker: WorkerIdx) -> bool {
        self.current.contains_key(&worker)
    }

    /// Whether a worker is excluded only for its restarts, and has not failed this job in any way since.
    pub fn may_have_recovered(&self, workers: &Workers, worker: WorkerIdx) -> bool {
        let info = &workers[worker];
        self.current.get(&worker).is_some_and(|it| it.cause.is_restarts())
            && info.state().serves_runs()
            && info.normal_state().takes_tasks()
            && !self.lost_while_excluded.contains(&worker)
            && !self.incidents.iter().any(|incident| incident.peer == Some(worker))
    }

    /// The exclusions that are in force.
    pub fn current(&self) -> impl Iterator<Item = (WorkerIdx, &ExcludedWorkerReport)> {
        self.current.iter().map(|(&worker, it)| (worker, &it.report))
    }

    pub fn history(&self) -> &[ExcludedWorkerReport] {
        &self.history
    }

    pub fn count_unlisted(&self) -> u32 {
        self.unlisted.len() as u32
    }
}

/// Returns the workers that would be usable if none were excluded.
fn candidates(workers: &Workers) -> impl Iterator<Item = WorkerIdx> {
    workers
        .all()
        .filter(|&it| workers[it].state().holds_replicas() && workers[it].normal_state().takes_tasks())
}
