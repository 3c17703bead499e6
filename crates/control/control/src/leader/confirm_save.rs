//! Confirming that a saved table's log entry, like its files, is on more than one machine.
//!
//! Raft commits an entry once a majority has it. If one failure domain has a majority of the voters, that
//! majority can be a single machine, whose loss would leave the table's files without a name. If every commit
//! waited for a second failure domain, all jobs would stop whenever that domain is down. So only the
//! confirmation of a save waits, until a barrier entry that follows the commit is fsynced in two failure
//! domains.
//!
//! The barrier also makes those disks record the commit index, which tells `tidewater recover` that the table
//! was committed. So every cluster waits for it. Until then, the leader may be the only worker that knows of
//! the commit.
//!
//! `recover` relies on one failure domain being unable to confirm a save, and takes the domains from the logs that it has.
//! So a domain that is split counts as one until a member outside it has that change on disk. Likewise, a domain that
//! has removed all other members confirms nothing until a new one has joined.

use std::collections::BTreeSet;

use tidewater_types::{Member, QuorumRisk};

use super::sessions::{Session, Sessions};
use crate::catalog::CatalogCommand;
use crate::context::ControlContext;
use crate::protocol::ClientReply;

/// Whether the barrier is fsynced in two failure domains, or in the only one that the cluster has.
///
/// A worker counts only once it is up. After a reboot, its record names its former kernel until then, and it would seem to be
/// on another machine than its neighbours.
pub(super) fn is_replicated(cx: &ControlContext, sessions: &Sessions, barrier: u64) -> bool {
    let needed = count_domains(cx.catalog.members.iter()).clamp(1, 2);
    let is_up = |member: &&Member| sessions.get(member.id).is_some_and(Session::is_up);
    count_domains(cx.consensus.members_holding(barrier).filter(is_up)) >= needed
        && is_outside_split_domains(cx, barrier)
}

fn is_outside_split_domains(cx: &ControlContext, barrier: u64) -> bool {
    let mut split = cx.catalog.members.split_domains.former_members.iter();
    split.all(|former| cx.consensus.members_holding(barrier).any(|holder| !former.contains(&holder.id)))
}

/// Finds out when the splits of failure domains are known outside them.
#[derive(Default)]
pub(super) struct SplitReview {
    /// A number of splits, and a barrier that was appended after they were applied.
    barrier: Option<(u64, u64)>,
}

impl SplitReview {
    pub fn advance(&mut self, cx: &mut ControlContext) {
        let splits = &cx.catalog.members.split_domains;
        if splits.former_members.is_empty() {
            return;
        }
        let count = splits.count;
        match self.barrier.filter(|&(covered, _)| covered == count) {
            None => self.barrier = cx.consensus.propose_barrier(cx.now).ok().map(|index| (count, index)),
            Some((_, index)) if is_outside_split_domains(cx, index) => {
                cx.propose(&CatalogCommand::ForgetSplitDomains(count));
            }
            Some(_) => {}
        }
    }
}

pub(super) fn reply(cx: &ControlContext) -> ClientReply {
    ClientReply::SaveConfirmed(QuorumRisk::find(cx.catalog.members.iter()))
}

fn count_domains<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    members.map(|member| &member.failure_domain).collect::<BTreeSet<_>>().len()
}
