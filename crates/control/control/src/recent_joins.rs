//! The members that have joined lately, each of which may replace one that is dead.
//!
//! Every member keeps this list, because the one that is replaced is often the leader.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_consensus::Membership;
use tidewater_types::WorkerId;

/// A replacement may join this long before the member that it replaces is declared dead.
const MAX_HEAD_START: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct RecentJoins {
    joins: VecDeque<(WorkerId, Duration)>,
    members: Vec<WorkerId>,
}

impl RecentJoins {
    /// Each member that has left uses up one join.
    pub fn set_membership(&mut self, now: Duration, membership: &Membership) {
        let members = Vec::from_iter(membership.members().map(|member| member.id));
        // A worker that has just joined has no earlier list. Founders start as learners too, but beside one voter.
        let is_founded = members.iter().filter(|&&id| membership.is_voter(id)).count() > 1;
        let is_new = |&&id: &&WorkerId| match self.members.last() {
            Some(&newest) => id > newest,
            None => is_founded && !membership.is_voter(id),
        };
        self.joins.extend(members.iter().filter(is_new).map(|&id| (id, now)));
        let left = self.members.iter().filter(|&&id| membership.member(id).is_none()).count();
        self.joins.drain(..left.min(self.joins.len()));
        self.members = members;
    }

    /// Call this only while no member is dead. An older join has then made the cluster larger, and replaces nobody.
    pub fn expire(&mut self, now: Duration) {
        while self.joins.pop_front_if(|(_, at)| now > *at + MAX_HEAD_START).is_some() {}
    }

    pub fn clear(&mut self) {
        self.joins.clear();
    }

    /// A member that is down replaces nobody, least of all itself.
    pub fn live_voters(&self, membership: &Membership, is_down: impl Fn(WorkerId) -> bool) -> usize {
        self.joins.iter().filter(|&&(id, _)| membership.is_voter(id) && !is_down(id)).count()
    }
}
