//! Telling every member of the epoch that a trusted disk has begun.
//!
//! A worker whose disk an operator trusts votes before any member has recorded its new [epoch](crate::epoch). A member that
//! has not recorded it would confirm the claim of the folder from which this one was copied. So the worker repeats a
//! recovery query to each member, however long that one is away, until it has responded.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use tidewater_types::WorkerId;

use super::context::RaftContext;
use crate::epoch::CrashVector;
use crate::message::{PeerMessage, RecoveryQuery};

const REPEAT_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct EpochAnnouncement {
    round: u64,
    informed: BTreeSet<WorkerId>,
    pub repeat_at: Duration,
}

impl EpochAnnouncement {
    pub fn new(cx: &mut RaftContext) -> Self {
        Self { round: cx.random.random(), informed: [cx.id()].into(), repeat_at: cx.now }
    }

    pub fn handle_timeout(&mut self, cx: &mut RaftContext, crash_vector: &CrashVector) {
        if cx.now < self.repeat_at {
            return;
        }
        self.repeat_at = cx.now + REPEAT_INTERVAL;
        let query = RecoveryQuery {
            round: self.round,
            commit: cx.applied,
            invite: false,
            new_epochs: crash_vector.encoded().clone(),
            crash_vector_checksum: crash_vector.checksum(),
        };
        let membership = cx.membership.clone();
        for peer in membership.records().map(|it| it.member.id).filter(|id| !self.informed.contains(id)) {
            cx.send_when_durable(peer, PeerMessage::RecoveryQuery(query.clone()));
        }
    }

    pub fn handle_response(&mut self, from: WorkerId, round: u64) {
        if round == self.round {
            self.informed.insert(from);
        }
    }
}
