//! Whether this worker may vote, and how a restarted one comes to.
//!
//! An old copy of a disk passes every checksum, so no restarted worker can trust its own. It may have voted, or
//! acknowledged entries, and not know it. Until a [survey](super::survey) has given its verdict, it follows the
//! log but lends no weight: it does not vote or stand, and its answers count towards no commit and no read.
//!
//! The verdict either confirms its [claim](crate::incarnation) to have forgotten nothing, or bounds what it can
//! have forgotten. In that case it acts as though it had voted in the greatest term that the survey found, and
//! had held the longest log (its *floor*).

use std::time::Duration;

use raft::INVALID_ID;
use raft::eraftpb::{Message, MessageType};
use tidewater_types::WorkerId;

use super::{EXPIRY, Replica};
use crate::incarnation::{Claim, Incarnation};
use crate::message::{Asker, Standing, Verdict};
use crate::roster::Boot;
use crate::saved::Position;

pub(super) enum Trust {
    Unproven { started: Duration, claim: Option<Claim> },
    Proven(Proof),
}

#[derive(Default)]
pub(super) struct Proof {
    incarnation: Incarnation,
    floor: Position,
    /// A lower floor, and the time from which it applies if there is no leader. The floor may be an entry that
    /// was never committed, on workers that have since died and left too few for another survey.
    fallback: Option<(Position, Duration)>,
    /// Whether it continues the incarnation of an earlier process.
    is_resumed: bool,
}

impl Trust {
    pub fn whole(incarnation: Incarnation) -> Self {
        Self::Proven(Proof { incarnation, ..Proof::default() })
    }

    /// Whether a log that ends at `last` is known to hold all that this worker helped to commit.
    pub fn admits(&self, last: Position) -> bool {
        matches!(self, Self::Proven(proof) if last >= proof.floor)
    }
}

impl Replica {
    pub fn is_unproven(&self) -> bool {
        matches!(self.trust, Trust::Unproven { .. })
    }

    pub fn has_resumed(&self) -> bool {
        matches!(self.trust, Trust::Proven(Proof { is_resumed: true, .. }))
    }

    /// Entries that are committed already are safe to acknowledge, and that is enough to catch up.
    pub(super) fn withhold_support_if_unproven(&self, answer: &mut Message) {
        match answer.msg_type {
            _ if !self.is_unproven() => {}
            MessageType::MsgAppendResponse if !answer.reject => {
                answer.index = answer.index.min(answer.commit)
            }
            MessageType::MsgHeartbeatResponse => answer.context.clear(),
            _ => {}
        }
    }

    /// What the next process may claim, if the machine's memory vouches for its log.
    pub(super) fn claim(&self) -> Option<Claim> {
        match self.trust {
            Trust::Unproven { claim, .. } => claim,
            Trust::Proven(Proof { incarnation, floor, .. }) => {
                Some(Claim { incarnation, roster_version: self.roster.version(), floor })
            }
        }
    }

    pub(super) fn asker(&self) -> Asker {
        let (aged, standing) = match self.trust {
            Trust::Unproven { started, claim } => {
                (self.now >= started + EXPIRY, claim.map_or(Standing::Unknown, Standing::Claimed))
            }
            Trust::Proven(_) => (true, Standing::Proven),
        };
        Asker { boot: self.boot(), aged, standing }
    }

    pub(super) fn hear_verdict(&mut self, boot: Boot, verdict: Verdict, incarnations: &[u8]) {
        if boot != self.boot() {
            return;
        }
        // An old disk has also forgotten which of the others' incarnations it recorded.
        self.record_incarnations(incarnations);
        match (&mut self.trust, verdict) {
            (Trust::Unproven { claim, .. }, Verdict::ClaimRejected) => *claim = None,
            (
                &mut Trust::Unproven { claim: Some(Claim { incarnation, floor, .. }), .. },
                Verdict::ClaimConfirmed,
            ) => {
                self.trust = Trust::Proven(Proof { incarnation, floor, fallback: None, is_resumed: true });
            }
            (
                Trust::Unproven { .. },
                Verdict::Bounds { term, floor, least_floor, incarnation: Some(incarnation) },
            ) => {
                let fallback = Some((least_floor, self.now + EXPIRY));
                self.trust = Trust::Proven(Proof { incarnation, floor, fallback, is_resumed: false });
                self.act_as_having_voted_in(term);
            }
            (Trust::Proven(proof), Verdict::Bounds { floor, incarnation, .. }) => {
                proof.floor = proof.floor.min(floor);
                proof.incarnation = proof.incarnation.max(incarnation.unwrap_or_default());
            }
            _ => {}
        }
    }

    fn act_as_having_voted_in(&mut self, term: u64) {
        if term > self.term() {
            self.node.raft.become_follower(term, INVALID_ID);
        }
        if term == self.term() && self.node.raft.vote == INVALID_ID {
            self.node.raft.vote = self.id().0;
        }
    }

    pub(super) fn lower_floor_if_due(&mut self) {
        if !self.has_leader()
            && let Trust::Proven(proof) = &mut self.trust
            && let Some((floor, _)) = proof.fallback.take_if(|(_, at)| *at <= self.now)
        {
            proof.floor = proof.floor.min(floor);
        }
    }

    pub(super) fn record_incarnations(&mut self, encoded: &[u8]) {
        if self.incarnations.merge(encoded, &self.roster) {
            self.disk.note_incarnations(self.now);
        }
    }

    pub(super) fn ask_if_unproven(&mut self, leader: WorkerId) {
        if self.is_unproven() {
            self.ask(leader);
        }
    }
}
