//! Telling a removed worker that it may discard its log.
//!
//! A voter that does not know that a removal was committed still needs a majority of the old voters, and so may need the
//! removed worker's vote. That worker therefore keeps its log, and votes, until a majority of the new voters has the commit
//! on disk. The leader finds that out with a barrier: an entry that it appends after it has applied the removal.
//!
//! A removed worker hears from no leader, and so keeps calling the members. They refer it to the leader.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use tidewater_types::{Member, WorkerId};

use super::context::RaftContext;
use super::raft_internals::RaftInternals;
use super::reconfiguration::send_join_request;
use crate::message::MessageBody;

/// Further callers are ignored, and call again.
const MAX_CALLERS: usize = 2048;
/// This is longer than an election takes, so that elections cost no further messages.
const FIRST_INQUIRY_DELAY: Duration = Duration::from_secs(30);
const INQUIRY_INTERVAL: Duration = Duration::from_secs(5);
const MEMBERS_ASKED: usize = 4;

/// The leader's state.
#[derive(Default)]
pub(super) struct Departures {
    /// The removed workers that wait for the barrier, with their addresses.
    callers: BTreeMap<WorkerId, String>,
    /// The members whose removal this leader has seen begin, until the barrier.
    departing: BTreeMap<WorkerId, Member>,
    barrier: Option<Barrier>,
}

#[derive(Clone, Copy)]
struct Barrier {
    index: u64,
    /// The version of the membership that was applied when the barrier was appended.
    membership_version: u64,
}

/// Handles any message from a removed worker. `departures` is `None` unless this worker leads.
pub(super) fn handle_call(
    cx: &mut RaftContext,
    departures: Option<&mut Departures>,
    id: WorkerId,
    address: String,
) {
    if cx.membership.members().any(|member| member.address == address) {
        // The member was replaced for having lost its log, so nobody counts on the vote of this copy.
        cx.notify_removed(id, address);
    } else if let Some(departures) = departures {
        if departures.callers.len() < MAX_CALLERS {
            departures.callers.insert(id, address);
        }
    } else if let Some(at) = cx.current_address(WorkerId(cx.raw_node.raft.leader_id)).cloned() {
        cx.send_to(address, MessageBody::JoinChallenge { at, token: None });
    }
}

impl Departures {
    pub fn departing(&self) -> impl Iterator<Item = &Member> {
        self.departing.values()
    }

    pub fn advance(&mut self, cx: &mut RaftContext) {
        if !cx.membership.is_stable() {
            for member in cx.membership.leaving() {
                self.departing.entry(member.id).or_insert_with(|| member.clone());
            }
            return;
        }
        if !cx.is_leading() || (self.callers.is_empty() && self.departing.is_empty()) {
            return;
        }
        let membership_version = cx.membership.version();
        match self.barrier.filter(|barrier| barrier.membership_version == membership_version) {
            Some(barrier) if barrier.index > cx.applied.index => {}
            Some(_) => {
                self.departing.clear();
                for (id, address) in std::mem::take(&mut self.callers) {
                    cx.notify_removed(id, address);
                }
            }
            None => {
                let proposal = cx.raw_node.propose_shared(Bytes::new());
                self.barrier = proposal.ok().map(|()| Barrier { index: cx.last().index, membership_version });
            }
        }
    }
}

/// Asks a few members at a time whether this worker was removed, if it has long had no leader and no turn to campaign.
///
/// A campaign calls every member. But workers that were removed together vote for each other, and each vote postpones one.
pub(super) struct RemovalInquiry {
    due_at: Duration,
}

impl RemovalInquiry {
    pub fn new(now: Duration) -> Self {
        Self { due_at: now + FIRST_INQUIRY_DELAY }
    }

    pub fn postpone(&mut self, now: Duration) {
        self.due_at = now + FIRST_INQUIRY_DELAY;
    }

    pub fn poll_timeout(&self, cx: &RaftContext) -> Option<Duration> {
        (!cx.has_leader()).then_some(self.due_at)
    }

    pub fn handle_timeout(&mut self, cx: &mut RaftContext) {
        if cx.has_leader() {
            return self.postpone(cx.now);
        }
        if cx.now < self.due_at {
            return;
        }
        self.due_at = cx.now + INQUIRY_INTERVAL;
        let membership = cx.membership.clone();
        let others = membership.members().filter(|member| member.id != cx.identity.id);
        for member in others.choose_multiple(&mut cx.random, MEMBERS_ASKED) {
            send_join_request(cx, member.address.clone(), None);
        }
    }
}
