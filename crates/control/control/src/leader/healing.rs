//! Finds the dead members to remove, so that they do not count against the majority for ever.
//!
//! The leader first *gives up* on a member, after a wait that depends on whether it is likely to return. [Repair](super::repair)
//! then replaces its replicas. It is removed once no file lists it and the new holders have verified theirs. Its own disk
//! is never touched, so a member that returns after all joins under a new id, and can still offer its replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::WorkerId;

use super::sessions::Sessions;
use crate::context::ControlContext;

/// A member that nothing has replaced may only be restarting, perhaps with its machine.
const WAIT: Duration = Duration::from_secs(300);
const WAIT_IF_MANY_ARE_DEAD: Duration = Duration::from_secs(60);
const WAIT_IF_REPLACED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Healing {
    /// When each dead member will be given up on. A removal does not lengthen the wait for the others.
    deadlines: BTreeMap<WorkerId, Duration>,
    /// The dead members that are no longer expected to return.
    pub given_up: BTreeSet<WorkerId>,
}

impl Healing {
    pub fn give_up(&mut self, cx: &ControlContext, sessions: &Sessions) {
        let membership = cx.consensus.membership();
        let liveness = &sessions.liveness;
        self.given_up.clear();
        self.deadlines.retain(|&worker, _| liveness.down_since(worker).is_some());
        let dead = liveness.all_down().filter(|&worker| membership.member(worker).is_some());
        let dead =
            BTreeSet::from_iter(dead.filter_map(|worker| Some((liveness.down_since(worker)?, worker))));
        let tolerated = membership.len().saturating_sub(1) / 2;
        let are_many = dead.len() > 1 && 2 * dead.len() >= tolerated;
        let replacements = cx.recent_joins.live_voters(membership, |id| liveness.down_since(id).is_some());
        for (position, (since, worker)) in dead.into_iter().enumerate() {
            let wait = match (position < replacements, are_many) {
                (false, false) => WAIT,
                (false, true) => WAIT_IF_MANY_ARE_DEAD,
                (true, _) => WAIT_IF_REPLACED,
            };
            let deadline = self.deadlines.entry(worker).or_insert(Duration::MAX);
            *deadline = (since + wait).min(*deadline);
            if cx.uptime >= *deadline {
                self.given_up.insert(worker);
            }
        }
    }
}

/// Returns those of the members in `given_up` whose replacements have been verified, and whose votes no failure domain needs.
pub(super) fn replaced(
    cx: &ControlContext,
    sessions: &Sessions,
    given_up: &BTreeSet<WorkerId>,
) -> BTreeSet<WorkerId> {
    let mut removable = given_up.clone();
    // A member that has yet to report may be dead too, or may have files to verify.
    if removable.is_empty() || sessions.liveness.awaits_anyone() {
        return BTreeSet::new();
    }
    let members = &cx.catalog.members;
    let membership = cx.consensus.membership();
    let mut votes = BTreeMap::<&str, usize>::new();
    let keeps_its_vote = |id| membership.is_voter(id) && !members.is_draining(id);
    for member in membership.members() {
        *votes.entry(&member.failure_domain).or_default() += usize::from(keeps_its_vote(member.id));
        for replaced in sessions.get(member.id).iter().flat_map(|session| &session.unverified_for) {
            removable.remove(replaced);
        }
    }
    let votes_after = votes.values().sum::<usize>().saturating_sub(1);
    votes.retain(|_, count| 2 * *count >= votes_after && !membership.is_temporary());
    removable.retain(|&id| {
        let Some(member) = membership.member(id) else { return false };
        let gives_a_domain_half = votes.keys().any(|domain| *domain != member.failure_domain);
        !(keeps_its_vote(id) && gives_a_domain_half)
    });
    removable
}
