//! Telling a removed worker that it may discard its log.
//!
//! A voter that does not know that a removal was committed still needs a majority of the old voters, and so may need the
//! removed worker's vote. That worker therefore keeps its log, and votes, until a majority of the new voters has the commit
//! on disk. The leader finds that out with a barrier: an entry that it appends after it has applied the removal.
//!
//! A removed worker hears from no leader, and so keeps calling the members. They refer it to the leader.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_types::WorkerId;

use super::context::RaftContext;
use super::raft_internals::RaftInternals;
use crate::message::MessageBody;

/// Further callers are ignored, and call again.
const MAX_CALLERS: usize = 2048;

/// The leader's state.
#[derive(Default)]
pub(super) struct Departures {
    /// The removed workers that wait for the barrier, with their addresses.
    callers: BTreeMap<WorkerId, String>,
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
    pub fn advance(&mut self, cx: &mut RaftContext) {
        if self.callers.is_empty() {
            return;
        }
        let membership_version = cx.membership.version();
        match self.barrier.filter(|barrier| barrier.membership_version == membership_version) {
            Some(barrier) if barrier.index > cx.applied.index => {}
            Some(_) => {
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
