//! Deciding when to exclude a worker that is alive but keeps failing.
//!
//! An excluded worker is treated as lost, with its runs, for a while. A failure to reach a peer counts
//! against both ends of the link. The end with more broken links is excluded, so that the workers that
//! remain can all reach each other. A link's failures are forgotten once a task has read through it again.
//!
//! An attempt that is stuck or times out is a *stall*. That is no evidence against the worker's runs, and it
//! also happens to healthy workers. So stalls count only in an unbroken series, and cost only new tasks.
//! That changes once a link has timed out in the job. A stall is then probably a wait on another broken link,
//! which a speculative attempt ends before it can be reported, so it counts as a failure.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::workers::{WorkerIdx, Workers};

/// This many failures within the window exclude a worker.
const MAX_WORKER_FAILURES: usize = 3;
/// This many stalls with no success between them suspend a worker.
const MAX_CONSECUTIVE_STALLS: u32 = 3;
const FAILURE_WINDOW: Duration = Duration::from_secs(120);
/// A broken link counts only once it has lasted this long. If the peer is dead, that is declared sooner.
const LINK_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// Excluding a worker cancels its readers, which may be about to report other unresponsive peers. So link
/// timeouts are collected for this long, and then handled together.
const LINK_TIMEOUT_BATCHING: Duration = Duration::from_secs(1);
/// Doubled each time that the same worker is excluded.
const MIN_EXCLUSION: Duration = Duration::from_secs(60);
/// Finding that a link is still broken costs the whole job another timeout, so that is seldom tried.
const MIN_EXCLUSION_AFTER_LINK_TIMEOUT: Duration = Duration::from_secs(600);

/// A failure on a worker, or on its link to a peer.
#[derive(Clone, Copy, Debug)]
pub struct WorkerFailure {
    pub worker: WorkerIdx,
    pub peer: Option<WorkerIdx>,
}

#[derive(Debug, Default)]
pub struct ExclusionTracker {
    histories: BTreeMap<WorkerIdx, FailureHistory>,
    /// Link timeouts that have yet to be handled, with the time of each.
    link_timeouts: Vec<(Duration, WorkerFailure)>,
    has_had_link_timeout: bool,
}

#[derive(Debug, Default)]
struct FailureHistory {
    failures: Vec<FailureRecord>,
    /// The link timeouts that it was at either end of. They are not forgotten when the other end is
    /// excluded, or one worker with many broken links could have all its peers excluded in turn.
    link_timeouts: u32,
    consecutive_stalls: u32,
    /// Suspensions count too.
    exclusions: u32,
}

/// A failure as one of its ends records it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct FailureRecord {
    at: Duration,
    /// None unless a link was broken.
    other_end: Option<WorkerIdx>,
    /// A link may be broken in one direction, so only the end whose attempt failed can show that it works.
    is_own_attempt: bool,
}

impl WorkerFailure {
    fn ends(self) -> impl Iterator<Item = WorkerIdx> {
        [self.worker].into_iter().chain(self.peer)
    }

    /// Whether the job has already stopped using one of its ends.
    fn is_explained(self, workers: &Workers) -> bool {
        self.ends().any(|end| workers[end].is_unavailable())
    }
}

impl FailureHistory {
    fn broken_links(&self) -> usize {
        self.failures.iter().filter_map(|failure| failure.other_end).collect::<BTreeSet<_>>().len()
    }

    fn is_over_limit(&self, now: Duration) -> bool {
        let local = self.failures.iter().filter(|failure| failure.other_end.is_none()).count();
        let has_lasted = self.failures.first().is_some_and(|first| now >= first.at + LINK_GRACE_PERIOD);
        local >= MAX_WORKER_FAILURES || (has_lasted && self.failures.len() >= MAX_WORKER_FAILURES)
    }
}

impl ExclusionTracker {
    /// Returns the worker to exclude, if this failure has put one over the limit. A link timeout needs no
    /// repetition, and is returned by [`Self::take_link_timeouts`] instead.
    pub fn record(
        &mut self,
        workers: &Workers,
        failure: WorkerFailure,
        is_link_timeout: bool,
        now: Duration,
    ) -> Option<WorkerIdx> {
        if failure.is_explained(workers) {
            return None;
        }
        for (end, other_end) in failure.ends().zip([failure.peer, Some(failure.worker)]) {
            let history = self.histories.entry(end).or_default();
            history.link_timeouts += u32::from(is_link_timeout);
            history.failures.retain(|earlier| now < earlier.at + FAILURE_WINDOW);
            history.failures.push(FailureRecord {
                at: now,
                other_end,
                is_own_attempt: end == failure.worker,
            });
        }
        if is_link_timeout {
            self.has_had_link_timeout = true;
            self.link_timeouts.push((now, failure));
            return None;
        }
        self.faulty_end(workers, failure).filter(|worker| self.histories[worker].is_over_limit(now))
    }

    pub fn has_had_link_timeout(&self) -> bool {
        self.has_had_link_timeout
    }

    /// Returns whether the worker should be suspended.
    pub fn record_stall(&mut self, worker: WorkerIdx) -> bool {
        let history = self.histories.entry(worker).or_default();
        history.consecutive_stalls += 1;
        history.consecutive_stalls >= MAX_CONSECUTIVE_STALLS
    }

    /// An attempt that began at `started` has succeeded, and has read from or written to the `reached` peers.
    pub fn record_success(
        &mut self,
        worker: WorkerIdx,
        started: Duration,
        reached: impl Fn(WorkerIdx) -> bool,
    ) {
        let Some(history) = self.histories.get_mut(&worker) else { return };
        history.consecutive_stalls = 0;
        let is_disproved = |it: &mut FailureRecord| {
            it.is_own_attempt && it.at <= started && it.other_end.is_some_and(&reached)
        };
        let disproved: Vec<_> = history.failures.extract_if(.., is_disproved).collect();
        for FailureRecord { at, other_end, .. } in disproved {
            let twin = FailureRecord { at, other_end: Some(worker), is_own_attempt: false };
            if let Some(peer) = other_end.and_then(|peer| self.histories.get_mut(&peer)) {
                peer.failures.retain(|&failure| failure != twin);
            }
        }
    }

    /// The link timeouts that have been collected, once other readers have had time to report theirs.
    pub fn take_link_timeouts(&mut self, now: Duration) -> Vec<WorkerFailure> {
        if self.link_timeouts.first().is_none_or(|&(at, _)| now < at + LINK_TIMEOUT_BATCHING) {
            return Vec::new();
        }
        self.link_timeouts.drain(..).map(|(_, failure)| failure).collect()
    }

    /// The end of a recorded failure that has the worse history, unless either is already out of use.
    pub fn faulty_end(&self, workers: &Workers, failure: WorkerFailure) -> Option<WorkerIdx> {
        let score = |end| (self.histories[&end].link_timeouts, self.histories[&end].broken_links());
        let worse = failure.peer.filter(|&peer| score(peer) >= score(failure.worker));
        (!failure.is_explained(workers)).then_some(worse.unwrap_or(failure.worker))
    }

    /// Counts an exclusion or a suspension, and returns how long it is to last.
    pub fn begin_exclusion(&mut self, worker: WorkerIdx) -> Duration {
        let history = self.histories.entry(worker).or_default();
        let base = if history.link_timeouts > 0 { MIN_EXCLUSION_AFTER_LINK_TIMEOUT } else { MIN_EXCLUSION };
        let duration = base * (1 << history.exclusions.min(16));
        history.exclusions += 1;
        history.consecutive_stalls = 0;
        duration
    }

    /// Forgets the failures of a worker that is lost or excluded, at both ends of each link.
    pub fn forget(&mut self, worker: WorkerIdx) {
        let Some(history) = self.histories.get_mut(&worker) else { return };
        for peer in std::mem::take(&mut history.failures).into_iter().filter_map(|failure| failure.other_end)
        {
            self.histories
                .entry(peer)
                .or_default()
                .failures
                .retain(|failure| failure.other_end != Some(worker));
        }
    }
}
