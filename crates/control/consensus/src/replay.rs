//! Reading a worker's saved log without running Raft, to check it at a start or to recover from it.

use std::sync::Arc;

use crate::epoch::CrashVector;
use crate::membership::MembershipChange;
use crate::state::LogPosition;
use crate::{ConsensusEvent, Membership, PersistentState};

impl PersistentState {
    /// The index of the last entry that this log records as committed. A worker stores the commit index
    /// only along with its next write, so later entries may have been committed too.
    pub fn commit_index(&self) -> u64 {
        self.hard_state.commit.clamp(self.snapshot.at.index, self.last().index)
    }

    /// The term and index of the last entry. Raft regards the log with the greater pair as more up to date.
    pub fn last_term_and_index(&self) -> (u64, u64) {
        let last = self.last();
        (last.term, last.index)
    }

    /// The members as of [`Self::commit_index`]. It is empty if the worker had not yet been sent a snapshot.
    pub fn committed_membership(&self) -> Arc<Membership> {
        let mut latest = Membership::empty().clone();
        self.replay(self.commit_index(), |event| {
            if let ConsensusEvent::Membership(membership) = event {
                latest = membership;
            }
        });
        latest
    }

    /// Whether this worker has caught up since it restarted from `prefix`, the start of a damaged log. Only a recovery
    /// query begins a later epoch, and its claim names a position that covers all that the worker had helped to commit.
    pub fn has_caught_up_since(&self, prefix: &Self) -> bool {
        // A log has no claim while its worker recovers, so any claim that a query has granted is then a later one.
        let earlier_epoch = prefix.claim.map(|claim| claim.epoch).unwrap_or_default();
        self.identity == prefix.identity
            && self
                .claim
                .is_some_and(|claim| claim.epoch > earlier_epoch && self.last() >= claim.min_position)
    }

    /// Returns a test of whether a log's worker has begun an epoch that one of these logs records, and its own does not.
    /// The worker has then run on another copy of that log.
    pub fn outdated_by<'a>(logs: impl Iterator<Item = &'a Self>) -> Box<dyn Fn(&Self) -> bool> {
        let mut known = CrashVector::default();
        logs.for_each(|log| _ = known.merge(&log.crash_vector, Membership::empty()));
        Box::new(move |log| {
            let mut own = CrashVector::default();
            own.merge(&log.crash_vector, Membership::empty());
            known.latest(log.id()) > own.latest(log.id())
        })
    }

    /// Delivers the events that a running worker would get if the log were committed up to `last_index`.
    pub fn replay(&self, last_index: u64, mut deliver: impl FnMut(ConsensusEvent)) {
        let Some((membership, state_bytes)) = self.snapshot.unpack() else { return };
        let mut membership = Arc::new(membership);
        // The founder's first snapshot has no state.
        if !state_bytes.is_empty() {
            deliver(ConsensusEvent::Restore(state_bytes));
        }
        deliver(ConsensusEvent::Membership(membership.clone()));
        for entry in self.entries.iter().take_while(|entry| entry.at.index <= last_index) {
            if entry.is_membership_change {
                let change = MembershipChange::decode(&entry.data);
                Arc::make_mut(&mut membership).apply(entry.at.index, change);
                deliver(ConsensusEvent::Membership(membership.clone()));
            } else if !entry.data.is_empty() {
                deliver(ConsensusEvent::Committed { index: entry.at.index, command: entry.data.clone() });
            }
        }
    }

    fn last(&self) -> LogPosition {
        self.entries.last().map_or(self.snapshot.at, |entry| entry.at)
    }
}
