//! Excluding live workers that keep failing, as Spark's `excludeOnFailure` does.
//!
//! Overload must exclude nobody, so waiting is never evidence, and any success outweighs earlier failures.
//!
//! - A worker whose own attempts fail or stall three times in a row gets no tasks. Its runs are still read.
//! - A failure to reach a peer counts against [the link](crate::broken_links). Once it is repeated, the end with more broken
//!   links is excluded, so that the workers that remain can all reach each other. Runs are given up only if they are what
//!   could not be reached. If that leaves fewer than half of the workers, the oldest such exclusions end early.
//! - A worker that keeps [losing its runs](crate::lost_runs) gets no tasks, and its other runs are recomputed.
//! - A worker that keeps being lost gets no tasks until it has stayed up for a while. The leader decides that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::ExcludedWorkerReport;

use crate::broken_links::{BrokenLinks, Culprit};
use crate::ids::WorkerIdx;
use crate::lost_runs::{LostRun, LostRuns};
use crate::workers::{WorkerInfo, WorkerState, Workers};

const MAX_FAILURES: usize = 3;
const LINK_FAILURE_WINDOW: Duration = Duration::from_secs(120);
/// Refused or broken connections count only after this long. If the peer is dead, that is declared sooner.
const LINK_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// The length of a first exclusion. It doubles each time that the same worker is excluded again.
const MIN_EXCLUSION: Duration = Duration::from_secs(60);
/// This exclusion is longer, because finding that the link is still broken costs the whole job another
/// timeout.
const MIN_EXCLUSION_AFTER_LINK_TIMEOUT: Duration = Duration::from_secs(600);
/// A report goes into the replicated log, so it lists only this many exclusions, with reasons this long.
const MAX_REPORTED_EXCLUSIONS: usize = 64;
const MAX_REASON_BYTES: usize = 512;

/// A decision to exclude a worker for a while.
#[derive(Debug)]
pub struct Exclusion {
    pub worker: WorkerIdx,
    pub state: WorkerState,
    pub reason: String,
    pub evidence: Evidence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// Attempts or connections failed repeatedly. Overload can cause that too, so this evidence never
    /// excludes more than half of the workers.
    RepeatedFailures,
    /// The worker has lost the runs of several tasks. That may happen on every worker, so the same limit applies.
    LostRuns,
    /// The worker has died or restarted repeatedly. The cause may be the leader's link, so the same limit applies.
    RepeatedLosses { until: Duration },
    /// A peer answered no ping.
    LinkTimeout,
    /// Another worker ran a task that this one said it could not.
    Unsuitable,
}

impl Evidence {
    /// Whether the cause is certainly in the worker or its links.
    pub fn is_conclusive(self) -> bool {
        matches!(self, Self::LinkTimeout | Self::Unsuitable)
    }
}

/// A connection that was refused or broke, or that delivered something wrong.
#[derive(Debug)]
pub struct LinkFailure {
    /// The worker whose attempt failed.
    pub caller: WorkerIdx,
    pub peer: WorkerIdx,
    pub at: Duration,
    pub is_lost_run: bool,
    pub error: String,
}

#[derive(Debug, Default)]
pub struct ExclusionTracker {
    /// For each worker, when its attempts have failed since its last success.
    consecutive_failures: BTreeMap<WorkerIdx, Vec<Duration>>,
    /// The recent link failures, oldest first. They are kept when one end is excluded. Otherwise one worker
    /// with many broken links could have all its peers excluded in turn.
    link_failures: Vec<LinkFailure>,
    lost_runs: LostRuns,
    /// How often each worker has been excluded.
    counts: BTreeMap<WorkerIdx, u32>,
    pub broken_links: BrokenLinks,
    current: BTreeMap<WorkerIdx, ExclusionInForce>,
    history: Vec<ExcludedWorkerReport>,
    has_pardoned: bool,
    lost_while_excluded: BTreeSet<WorkerIdx>,
}

#[derive(Debug)]
struct ExclusionInForce {
    until: Duration,
    /// When it may end if the job is short of workers.
    earliest_end: Duration,
    evidence: Evidence,
    report: ExcludedWorkerReport,
}

impl LinkFailure {
    fn has_end(&self, worker: WorkerIdx) -> bool {
        self.caller == worker || self.peer == worker
    }

    /// Whether the job still uses the link.
    fn is_open(&self, workers: &Workers) -> bool {
        workers[self.caller].state().keeps_attempts() && workers[self.peer].state().serves_runs()
    }
}

impl ExclusionTracker {
    /// Records that an attempt failed or stalled on its own worker. Attempts that overlap in time count once,
    /// because one incident fails them all.
    pub fn record_failure(
        &mut self,
        worker: WorkerIdx,
        started: Duration,
        error: &str,
        now: Duration,
    ) -> Option<Exclusion> {
        let failures = self.consecutive_failures.entry(worker).or_default();
        if failures.last().is_none_or(|&last| started >= last) {
            failures.push(now);
        }
        (failures.len() >= MAX_FAILURES).then(|| Exclusion {
            worker,
            state: WorkerState::Excluded,
            reason: format!("{} attempts in a row failed on it, the last because {error}", failures.len()),
            evidence: Evidence::RepeatedFailures,
        })
    }

    pub fn record_link_failure(&mut self, failure: LinkFailure) {
        self.link_failures.push(failure);
    }

    pub fn record_lost_run(&mut self, holder: WorkerIdx, lost: LostRun) {
        let LostRun { reader: caller, at, .. } = lost;
        let failure = LinkFailure { caller, peer: holder, at, is_lost_run: true, error: lost.error.clone() };
        self.link_failures.push(failure);
        self.lost_runs.record(holder, lost);
        if self.lost_runs.is_to_blame(holder) {
            self.link_failures.retain(|failure| failure.peer != holder || !failure.is_lost_run);
        }
    }

    pub fn lost_runs(&self) -> &LostRuns {
        &self.lost_runs
    }

    /// Records that an attempt that began at `started` has read all of its runs.
    pub fn record_read(&mut self, reader: WorkerIdx, started: Duration) {
        self.lost_runs.record_read(reader, started);
    }

    /// Returns the exclusion of a worker that can read no runs, or that loses far more than most, if there is one.
    pub fn check_lost_runs(&mut self, workers: &Workers, now: Duration) -> Option<Exclusion> {
        self.lost_runs.expire(now);
        if has_room_for_exclusion(workers)
            && let Some(LostRun { reader: worker, error, .. }) = self.lost_runs.faulty_reader(workers)
        {
            let worker = *worker;
            let reason = format!("it keeps failing to read runs, and most workers do not: {error}");
            self.lost_runs.forget_reports_of(worker);
            return Some(Exclusion {
                worker,
                state: WorkerState::Excluded,
                reason,
                evidence: Evidence::RepeatedFailures,
            });
        }
        let worker = self.lost_runs.outlier(workers, now)?;
        let losses = self.lost_runs.of(worker);
        Some(Exclusion {
            worker,
            state: WorkerState::Unreachable,
            reason: format!("it has lost {} runs, and the last time: {}", losses.len(), losses.last()?.error),
            evidence: Evidence::LostRuns,
        })
    }

    /// Records the success of an attempt that began at `started`, and that read from or wrote to the
    /// `reached` peers. A link may be broken in one direction, so only a success of its caller shows that it
    /// works.
    pub fn record_success(
        &mut self,
        worker: WorkerIdx,
        started: Duration,
        reached: impl Fn(WorkerIdx) -> bool,
    ) {
        self.consecutive_failures.remove(&worker);
        let has_healed = |it: &LinkFailure| it.caller == worker && it.at <= started && reached(it.peer);
        self.link_failures.retain(|it| !has_healed(it));
        self.broken_links.record_success(worker, started, reached);
    }

    /// Returns the exclusion that follows from the oldest confirmed link failure, if there is one.
    pub fn check_links(&mut self, workers: &Workers, now: Duration) -> Option<Exclusion> {
        self.link_failures.retain(|failure| now < failure.at + LINK_FAILURE_WINDOW);
        let mut broken_links = BTreeMap::<WorkerIdx, BTreeSet<WorkerIdx>>::new();
        let mut open_failures = BTreeMap::<WorkerIdx, usize>::new();
        for failure in &self.link_failures {
            for (end, other_end) in [(failure.caller, failure.peer), (failure.peer, failure.caller)] {
                broken_links.entry(end).or_default().insert(other_end);
                *open_failures.entry(end).or_default() += usize::from(failure.is_open(workers));
            }
        }
        let open = || self.link_failures.iter().filter(|failure| failure.is_open(workers));
        let (failure, worker) = open().find_map(|failure| {
            let ends = [failure.caller, failure.peer];
            let worse_end = ends.into_iter().max_by_key(|end| broken_links[end].len())?;
            let is_confirmed = now >= failure.at + LINK_GRACE_PERIOD
                && open_failures[&worse_end] >= MAX_FAILURES
                && has_room_for_exclusion(workers);
            (is_confirmed && workers.any_usable_besides(worse_end)).then_some((failure, worse_end))
        })?;
        let is_source = open().any(|failure| failure.peer == worker);
        let links = broken_links[&worker].len();
        Some(Exclusion {
            worker,
            state: if is_source { WorkerState::Unreachable } else { WorkerState::Excluded },
            reason: format!(
                "{links} of its links failed, and on {}: {}",
                workers[failure.caller].id, failure.error
            ),
            evidence: Evidence::RepeatedFailures,
        })
    }

    /// If links have timed out, decides anew which workers to exclude for them. Returns the workers whose exclusions have
    /// ended, and the exclusions that should be in force.
    pub fn review_timeouts(
        &mut self,
        workers: &Workers,
        now: Duration,
    ) -> Option<(Vec<WorkerIdx>, Vec<Exclusion>)> {
        let is_given_up =
            |worker| self.current.get(&worker).is_some_and(|it| it.evidence == Evidence::LinkTimeout);
        let matters = |(caller, peer)| {
            (is_given_up(caller) || workers[caller].state().keeps_attempts())
                && (is_given_up(peer) || workers[peer].state().serves_runs())
        };
        let culprits = self.broken_links.review(matters, is_given_up, now)?;
        let blamed = BTreeSet::from_iter(culprits.iter().map(|culprit| culprit.worker));
        let cleared = self
            .current
            .extract_if(.., |worker, it| it.evidence == Evidence::LinkTimeout && !blamed.contains(worker));
        let cleared = Vec::from_iter(cleared.map(|(worker, _)| worker));
        let exclusion = |Culprit { worker, links, is_unreachable }| Exclusion {
            worker,
            state: if is_unreachable { WorkerState::Unreachable } else { WorkerState::Excluded },
            reason: format!("{links} of its links failed: one end does not respond to the other"),
            evidence: Evidence::LinkTimeout,
        };
        Some((cleared, culprits.into_iter().map(exclusion).collect()))
    }

    /// Puts an exclusion into force. `age` is the time since the scheduler was created, for the report.
    pub fn start(&mut self, workers: &Workers, exclusion: Exclusion, age: Duration, now: Duration) {
        let Exclusion { worker, state, mut reason, evidence } = exclusion;
        let (earliest_end, until) = match evidence {
            Evidence::RepeatedLosses { until } => (until, until),
            Evidence::LinkTimeout => {
                let factor = self.next_factor(worker);
                (now + MIN_EXCLUSION * factor, now + MIN_EXCLUSION_AFTER_LINK_TIMEOUT * factor)
            }
            Evidence::RepeatedFailures | Evidence::LostRuns | Evidence::Unsuitable => {
                let until = now + MIN_EXCLUSION * self.next_factor(worker);
                (until, until)
            }
        };
        reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
        let id = workers[worker].id.to_string();
        let report = ExcludedWorkerReport {
            id,
            reason,
            are_runs_recomputed: !state.serves_runs(),
            at_s: age.as_secs_f64(),
        };
        // A worker that keeps restarting is excluded at each return, and would fill the report.
        let is_repetition = matches!(evidence, Evidence::RepeatedLosses { .. })
            && self.history.iter().any(|known| known.id == report.id && known.reason == report.reason);
        if !is_repetition && self.history.len() < MAX_REPORTED_EXCLUSIONS {
            self.history.push(report.clone());
        }
        self.current.insert(worker, ExclusionInForce { until, earliest_end, evidence, report });
    }

    /// Lets one exclusion expire early if fewer than half of the workers are usable. Only a minority is faulty at a time, so
    /// some of those that are excluded have recovered, or were the healthy ends of their links. Those have the fewest
    /// broken links to the usable workers.
    pub fn shorten_if_most_are_excluded(&mut self, workers: &Workers, now: Duration) {
        if self.current.is_empty() || 2 * workers.usable().count() >= count_candidates(workers) {
            return;
        }
        let broken = self.broken_links.count_by_worker(|other| workers[other].is_usable());
        let may_end = self.current.iter_mut().filter(|(_, exclusion)| now >= exclusion.earliest_end);
        let best =
            may_end.min_by_key(|(worker, it)| (broken.get(worker).copied().unwrap_or(0), it.earliest_end));
        best.into_iter().for_each(|(_, exclusion)| exclusion.until = now);
    }

    /// Counts an exclusion, and returns how many times as long it is as a first one.
    fn next_factor(&mut self, worker: WorkerIdx) -> u32 {
        let count = self.counts.entry(worker).or_default();
        *count += 1;
        1 << (*count - 1).min(16)
    }

    /// Lets every exclusion for repeated failures or losses expire now, and returns whether there were any. It does so only once
    /// in a job, which could otherwise exclude and readmit the same workers for ever.
    pub fn pardon_once(&mut self, now: Duration) -> bool {
        if self.has_pardoned {
            return false;
        }
        for exclusion in self.current.values_mut().filter(|it| !it.evidence.is_conclusive()) {
            exclusion.until = now;
            self.has_pardoned = true;
        }
        self.has_pardoned
    }

    pub fn worker_lost(&mut self, worker: WorkerIdx) {
        if self.is_excluded(worker) {
            self.lost_while_excluded.insert(worker);
        }
        self.forget(worker);
    }

    /// Gives a worker that has died, or whose exclusion is over, a clean record.
    pub fn forget(&mut self, worker: WorkerIdx) {
        self.current.remove(&worker);
        self.consecutive_failures.remove(&worker);
        self.lost_runs.forget_recent(worker);
        self.broken_links.forget(worker);
        self.link_failures.retain(|failure| !failure.has_end(worker));
    }

    pub fn is_excluded(&self, worker: WorkerIdx) -> bool {
        self.current.contains_key(&worker)
    }

    /// Whether a worker is excluded only for its losses, and has not failed this job in any way since.
    pub fn may_have_recovered(&self, workers: &Workers, worker: WorkerIdx) -> bool {
        let info = &workers[worker];
        self.current.get(&worker).is_some_and(|it| matches!(it.evidence, Evidence::RepeatedLosses { .. }))
            && info.state().serves_runs()
            && info.normal_state().takes_tasks()
            && !self.lost_while_excluded.contains(&worker)
            && !self.link_failures.iter().any(|failure| failure.peer == worker)
    }

    /// The exclusions that are in force, with when each ends.
    pub fn current(&self) -> impl Iterator<Item = (WorkerIdx, Duration, &ExcludedWorkerReport)> {
        self.current.iter().map(|(&worker, it)| (worker, it.until, &it.report))
    }

    pub fn history(&self) -> &[ExcludedWorkerReport] {
        &self.history
    }
}

/// Returns whether at least half of the workers would still be usable after one more exclusion. When more
/// than that fail, the cause is probably not in the workers.
pub fn has_room_for_exclusion(workers: &Workers) -> bool {
    2 * workers.usable().count().saturating_sub(1) >= count_candidates(workers)
}

/// Counts the workers that would be usable if none were excluded.
pub fn count_candidates(workers: &Workers) -> usize {
    let is_candidate =
        |worker: &&WorkerInfo| worker.state().holds_replicas() && worker.normal_state().takes_tasks();
    workers.iter().filter(is_candidate).count()
}
