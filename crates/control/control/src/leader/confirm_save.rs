//! Confirming that a saved table's log entry, like its files, is on more than one machine.
//!
//! Raft commits an entry once a majority has it. If one label has a majority of the voters, that can be a
//! single machine, whose loss would leave the table's files without a name. To make every commit wait for
//! a second label would stop all jobs whenever that label is down. So only the confirmation of a save
//! waits, until a barrier entry that follows the commit is fsynced under two labels. The barrier also makes
//! those disks record the commit index, which tells recovery that the table was committed. So it is awaited
//! in every cluster: until then, the leader may be the only worker that knows of the commit.

use std::collections::BTreeSet;

use tidewater_types::{Member, QuorumRisk};

use super::waiting::{Step, Wait};
use crate::context::Context;
use crate::protocol::Reply;

pub(super) fn begin(cx: &mut Context) -> Step {
    match cx.consensus.propose_barrier(cx.now) {
        Ok(barrier) => Step::Wait(Wait::Barrier(barrier)),
        Err(_) => Step::Busy,
    }
}

/// Whether the barrier is fsynced under two labels, or under the only one that the cluster has.
pub(super) fn is_replicated(cx: &Context, barrier: u64) -> bool {
    let needed = count_labels(cx.catalog.members.iter()).clamp(1, 2);
    count_labels(cx.consensus.members_holding(barrier)) >= needed
}

pub(super) fn reply(cx: &Context) -> Reply {
    Reply::SaveConfirmed(QuorumRisk::find(cx.catalog.members.iter()))
}

fn count_labels<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    members.map(|member| &member.failure_domain).collect::<BTreeSet<_>>().len()
}
