//! A job's table of incidents, and the one rule that says which worker is to blame.
//!
//! An *incident* has up to two ends: the worker whose attempt failed, and the peer that it failed to use. Either may be at
//! fault, so its weight counts against both, until the job gives one of them up. A faulty minority collects weight from all the
//! other workers, and each of those only from the minority. Hence the rule:
//!
//! **A worker is to blame once its weight in one role is [`LIMIT`] above twice the median worker's.** Of several, the one whose
//! incidents involve the most other workers goes first.
//!
//! The median keeps a fault that all workers share, such as overload, from excluding any. It does not apply to symptoms that
//! overload cannot cause.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::ids::{TaskId, WorkerIdx};
use crate::workers::WorkerState;

const LIMIT: u32 = 6;
/// An incident is forgotten after this long, unless one of its ends is excluded.
const WINDOW: Duration = Duration::from_secs(120);
/// These bound the leader's memory.
const MAX_INCIDENTS: usize = 16 << 10;
const MAX_DETAIL_BYTES: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Symptom {
    /// An attempt failed or stalled on its own worker.
    Failure,
    /// A connection was refused or broke, or delivered something wrong.
    Refusal,
    /// The run of this task was gone or corrupt.
    LostRun(TaskId),
    /// A peer answered neither a request nor a ping.
    Timeout,
    /// A peer answered none of the pings of a check of all links.
    FailedCheck,
    /// Another worker ran a task that this one said it could not.
    Unsuitable,
}

impl Symptom {
    fn weight(self) -> u32 {
        match self {
            Self::Failure | Self::Refusal | Self::LostRun(_) => LIMIT / 3,
            Self::Timeout => LIMIT / 2,
            Self::FailedCheck | Self::Unsuitable => LIMIT,
        }
    }

    /// Whether the cause is certainly in a worker or a link.
    pub fn is_conclusive(self) -> bool {
        self >= Self::Timeout
    }

    /// How long the job waits before it acts on the first incident.
    fn grace_period(self) -> Duration {
        match self {
            // If the peer has died or restarted, the leader learns that sooner.
            Self::Refusal | Self::LostRun(_) => Duration::from_secs(5),
            // Excluding a source suspends its readers, which may be about to report other unresponsive peers.
            Self::Timeout => Duration::from_secs(1),
            Self::Failure | Self::FailedCheck | Self::Unsuitable => Duration::ZERO,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Incident {
    pub symptom: Symptom,
    /// This is `None` once the caller has been cleared.
    pub caller: Option<WorkerIdx>,
    pub peer: Option<WorkerIdx>,
    pub at: Duration,
}

/// A worker in one of its roles, which is named by the state that ends it: `Excluded` for a caller, and `Unreachable` for a peer.
pub type Suspect = (WorkerIdx, WorkerState);

impl Incident {
    fn ends(&self) -> impl Iterator<Item = Suspect> + use<> {
        let caller = self.caller.filter(|&it| Some(it) != self.peer).map(|it| (it, WorkerState::Excluded));
        caller.into_iter().chain(self.peer.map(|it| (it, WorkerState::Unreachable)))
    }

    fn involves(&self, worker: WorkerIdx) -> bool {
        self.ends().any(|(end, _)| end == worker)
    }

    /// Whether the job has given up an end other than `worker`, so that it cannot happen again.
    fn is_explained_without(&self, worker: WorkerIdx, states: &[WorkerState]) -> bool {
        self.ends().any(|(end, state)| end != worker && states[usize::from(end)] >= state)
    }
}

#[derive(Debug, Default)]
pub struct Incidents {
    /// Oldest first.
    list: Vec<Incident>,
    /// The latest error in which each worker was involved.
    details: BTreeMap<WorkerIdx, String>,
    /// The workers that have used other workers without fault since the list was last empty.
    sound_callers: BTreeSet<WorkerIdx>,
}

impl Incidents {
    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn record(&mut self, incident: Incident, detail: &str) {
        if self.list.is_empty() {
            self.sound_callers.clear();
        }
        if self.list.len() < MAX_INCIDENTS {
            self.list.push(incident);
            let detail = &detail[..detail.floor_char_boundary(MAX_DETAIL_BYTES)];
            self.details.extend(incident.ends().map(|(end, _)| (end, detail.into())));
        }
    }

    pub fn detail(&self, worker: WorkerIdx) -> &str {
        self.details.get(&worker).map_or("", String::as_str)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Incident> {
        self.list.iter()
    }

    /// Clears the caller of whatever an attempt that began at `started`, and `reached` some peers, has now done without fault.
    /// A link may be broken in one direction, so only its caller's success counts. A lost run still counts against its holder.
    pub fn record_success(
        &mut self,
        caller: WorkerIdx,
        started: Duration,
        reached: impl Fn(WorkerIdx) -> bool,
    ) {
        if self.list.iter().any(|incident| incident.peer.is_some_and(&reached)) {
            self.sound_callers.insert(caller);
        }
        self.list.retain_mut(|incident| {
            let is_cleared = incident.caller == Some(caller)
                && incident.peer.is_none_or(|peer| incident.at <= started && reached(peer));
            incident.caller.take_if(|_| is_cleared);
            !is_cleared || matches!(incident.symptom, Symptom::LostRun(_))
        });
    }

    pub fn forget(&mut self, worker: WorkerIdx) {
        self.list.retain(|incident| !incident.involves(worker));
    }

    /// A worker's own failures end only with a success, because one attempt may outlast the window.
    pub fn expire(&mut self, is_excluded: impl Fn(WorkerIdx) -> bool, now: Duration) {
        self.list.retain(|it| {
            it.peer.is_none() || now < it.at + WINDOW || it.ends().any(|(end, _)| is_excluded(end))
        });
    }

    /// Returns whether a holder's lost runs are too many to be the fault of one task or of one reader.
    pub fn keeps_losing_runs(&self, holder: WorkerIdx, now: Duration) -> bool {
        let is_its_loss =
            |it: &&Incident| it.peer == Some(holder) && matches!(it.symptom, Symptom::LostRun(_));
        let losses = Vec::from_iter(self.list.iter().filter(is_its_loss));
        weigh(&losses, WorkerState::Unreachable) >= LIMIT
            && is_due(&losses, now)
            && losses.iter().any(|it| it.ends().count() == 1 || it.caller != losses[0].caller)
    }

    /// Prepares to judge workers that are in these `states`. The medians are those of the `candidates`.
    pub fn review(&self, states: Vec<WorkerState>, candidates: &[WorkerIdx]) -> Review<'_> {
        let mut review = Review { by_suspect: BTreeMap::new(), medians: Medians::default(), states };
        for incident in &self.list {
            incident.ends().for_each(|end| review.by_suspect.entry(end).or_default().push(incident));
        }
        let median = |role, is_compared: &dyn Fn(WorkerIdx) -> bool| {
            let compared = candidates.iter().filter(|&&it| is_compared(it));
            let mut weights =
                Vec::from_iter(compared.map(|&it| weigh(&review.unexplained((it, role)), role)));
            weights.sort_unstable();
            weights.get(weights.len().saturating_sub(1) / 2).copied().unwrap_or(0)
        };
        let has_called = |it| {
            self.sound_callers.contains(&it) || review.by_suspect.contains_key(&(it, WorkerState::Excluded))
        };
        review.medians = Medians {
            alone: median(WorkerState::Excluded, &|_| true),
            as_caller: median(WorkerState::Excluded, &has_called),
            as_peer: median(WorkerState::Unreachable, &|_| true),
        };
        review
    }
}

/// One task's output may be unreadable wherever it is made, so it counts against a holder only once.
fn weigh(incidents: &[&Incident], role: WorkerState) -> u32 {
    let mut lost = BTreeSet::new();
    let counts = |&symptom: &Symptom| match symptom {
        Symptom::LostRun(task) if role == WorkerState::Unreachable => lost.insert(task),
        _ => true,
    };
    incidents.iter().map(|it| it.symptom).filter(counts).map(Symptom::weight).sum()
}

fn is_due(incidents: &[&Incident], now: Duration) -> bool {
    incidents.iter().any(|it| now >= it.at + it.symptom.grace_period())
}

/// One round of verdicts. Together they are a minimal vertex cover of the incidents that have reached the limit.
pub struct Review<'a> {
    by_suspect: BTreeMap<Suspect, Vec<&'a Incident>>,
    medians: Medians,
    /// Each worker's state after the verdicts so far.
    states: Vec<WorkerState>,
}

#[derive(Default)]
struct Medians {
    alone: u32,
    /// This is the median of those that have called. A stage's few readers meet every faulty holder, and must not stand out for that.
    as_caller: u32,
    as_peer: u32,
}

impl<'a> Review<'a> {
    /// Returns the suspects, the most likely first.
    pub fn suspects(&self) -> Vec<Suspect> {
        let mut suspects = Vec::from_iter(self.by_suspect.keys().copied());
        suspects.sort_by_cached_key(|&(worker, role)| {
            let ends = self.involving(worker).flat_map(Incident::ends).map(|(end, _)| end);
            let is_only_end = self.by_suspect[&(worker, role)].iter().any(|it| it.ends().count() == 1);
            (is_only_end, BTreeSet::from_iter(ends).len(), role)
        });
        suspects.reverse();
        suspects
    }

    /// Applies the rule. If the suspect is to blame, it is given up, and its gravest symptom is returned.
    pub fn convict(&mut self, suspect @ (worker, role): Suspect, now: Duration) -> Option<Symptom> {
        let open = self.unexplained(suspect);
        let gravest = open.iter().map(|it| it.symptom).max()?;
        // Those that others explain count too, or one worker with many broken links could have all its peers excluded in turn.
        let conclusive = Vec::from_iter(self.involving(worker).filter(|it| it.symptom.is_conclusive()));
        let median = match role {
            WorkerState::Unreachable => self.medians.as_peer,
            _ if open.iter().any(|it| it.peer.is_none()) => self.medians.alone,
            _ => self.medians.as_caller,
        };
        let symptom = match gravest.is_conclusive() && weigh(&conclusive, role) >= LIMIT {
            true => gravest,
            false if weigh(&open, role) >= LIMIT + 2 * median => open.iter().map(|it| it.symptom).min()?,
            false => return None,
        };
        let state = &mut self.states[usize::from(worker)];
        (*state < role && is_due(&open, now)).then(|| *state = role).map(|()| symptom)
    }

    /// Clears a worker if others have been given up for all of its incidents, and returns whether it did.
    pub fn acquit(&mut self, worker: WorkerIdx) -> bool {
        let is_innocent = self.involving(worker).next().is_some() && self.count_unexplained(worker) == 0;
        if is_innocent {
            self.states[usize::from(worker)] = WorkerState::Up;
        }
        is_innocent
    }

    /// Counts the incidents that could happen again if the job used this worker.
    pub fn count_unexplained(&self, worker: WorkerIdx) -> usize {
        self.involving(worker).filter(|it| !it.is_explained_without(worker, &self.states)).count()
    }

    fn involving(&self, worker: WorkerIdx) -> impl Iterator<Item = &'a Incident> {
        self.by_suspect
            .range((worker, WorkerState::Up)..=(worker, WorkerState::Dead))
            .flat_map(|(_, it)| it)
            .copied()
    }

    fn unexplained(&self, suspect: Suspect) -> Vec<&'a Incident> {
        let all = self.by_suspect.get(&suspect).into_iter().flatten().copied();
        all.filter(|it| !it.is_explained_without(suspect.0, &self.states)).collect()
    }
}
