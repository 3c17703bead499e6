//! Admitting, promoting and removing workers.
//!
//! The leader gathers wishes and grants all that it can in one change, so a thousand joiners cost a
//! few entries. A joiner gets a fresh id and no vote, and is promoted once it holds the log. A blank
//! worker at a member's address is that member without its disk, so the old id is removed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::{Progress, StateRole};
use rand::seq::IteratorRandom;
use tidewater_types::{Member, WorkerId};

use super::{LEASE, Replica};
use crate::Refusal;
use crate::message::{Body, Knock, Says, Token};
use crate::roster::{Change, Seat};
use crate::saved::Identity;

/// More knocks than this wait for the next change.
const MAX_APPLICANTS: usize = 2048;

#[derive(Default)]
pub(super) struct Wishes {
    /// By address.
    applicants: BTreeMap<String, Knock>,
    removals: BTreeSet<WorkerId>,
}

impl Replica {
    pub fn remove(&mut self, id: WorkerId) -> Result<(), Refusal> {
        self.leadership.as_mut().ok_or(Refusal::NotLeader)?.wishes.removals.insert(id);
        Ok(())
    }

    pub(super) fn hear_knock(&mut self, knock: Knock) {
        let address = knock.member.address.clone();
        if knock.former_cluster.is_some_and(|cluster| cluster != self.identity.cluster) {
            return;
        }
        if let Some(Identity { cluster, id }) = knock.identity {
            if cluster != self.identity.cluster {
                return;
            } else if self.roster.has_removed(id) {
                return self.dismiss(id, address);
            }
        }
        if self.role() != StateRole::Leader {
            if let Some(leader) = self.roster.member(WorkerId(self.node.raft.leader_id)) {
                self.send_to(address, Body::Challenge { at: leader.address.clone(), token: None });
            }
            return;
        }
        if knock.identity.is_none()
            && let Some(id) = self.roster.admitted_as(knock.boot)
        {
            return self.welcome(id);
        }
        let token = Token { issuer: self.boot(), last_id: self.roster.last_id() };
        let is_recent = self.is_recent(&knock);
        let Some(leadership) = &mut self.leadership else { return };
        let applicants = &mut leadership.wishes.applicants;
        if is_recent && applicants.len() < MAX_APPLICANTS {
            applicants.insert(address, knock);
        } else if knock.token != Some(token) {
            self.send_to(address, Body::Challenge { at: self.config.me.address.clone(), token: Some(token) });
        }
    }

    /// A late knock from a process long gone must not unseat the worker that has its address now.
    fn is_recent(&self, knock: &Knock) -> bool {
        let mut occupants = self.roster.members().filter(|member| member.address == knock.member.address);
        knock
            .token
            .is_some_and(|token| token.issuer == self.boot() && occupants.all(|it| it.id <= token.last_id))
    }

    /// Tells a worker that it is out, once this disk could not forget it.
    pub(super) fn dismiss(&mut self, id: WorkerId, address: String) {
        let transmit = self.transmit(address, self.body(id, Says::Removed));
        self.disk.send_when_durable(transmit, &mut self.outbox);
    }

    pub(super) fn welcome_joiners(&mut self) {
        let members = self.roster.members().map(|member| member.id);
        for id in members.filter(|id| !self.roster.is_voter(*id)).collect::<Vec<_>>() {
            self.welcome(id);
        }
    }

    fn welcome(&mut self, id: WorkerId) {
        if let Some(Seat { member, boot }) = self.roster.seat(id) {
            let identity = Identity { id, ..self.identity };
            self.send_to(member.address.clone(), Body::Welcome { boot: *boot, identity });
        }
    }

    pub(super) fn settle_roster(&mut self) {
        if !self.roster.is_settled() && self.may_change_roster() {
            self.welcome_joiners();
            self.propose_change(&Change::Settle);
        }
    }

    pub(super) fn alter_roster(&mut self) {
        if !self.roster.is_settled() || !self.may_change_roster() {
            return;
        }
        let Some(leadership) = &mut self.leadership else { return };
        let applicants = std::mem::take(&mut leadership.wishes.applicants);
        leadership.wishes.removals.retain(|id| self.roster.member(*id).is_some());
        let mut remove = leadership.wishes.removals.clone();
        if remove.remove(&self.id()) && self.roster.len() > 1 {
            return self.hand_over(|_| true);
        }
        let seat = self.seat_applicants(applicants, &mut remove);
        let promote = self.ready_for_a_vote(&remove);
        if !self.could_do_without(&remove) {
            remove.retain(|id| seat.iter().any(|seat| self.displaces(seat, *id)));
        }
        if !(seat.is_empty() && promote.is_empty() && remove.is_empty()) {
            self.propose_change(&Change::Alter { seat, promote, remove: remove.into_iter().collect() });
        }
    }

    fn seat_applicants(
        &self,
        applicants: BTreeMap<String, Knock>,
        remove: &mut BTreeSet<WorkerId>,
    ) -> Vec<Seat> {
        let mut seats = Vec::new();
        let mut last_id = self.roster.last_id();
        for knock in applicants.into_values().filter(|knock| self.is_recent(knock)) {
            let seat = match knock.identity.map(|identity| self.roster.seat(identity.id)) {
                Some(Some(old)) => {
                    Seat { member: Member { id: old.member.id, ..knock.member }, boot: old.boot }
                }
                None if self.roster.admitted_as(knock.boot).is_none() => {
                    last_id.0 += 1;
                    Seat { member: Member { id: last_id, ..knock.member }, boot: knock.boot }
                }
                _ => continue,
            };
            let displaces_leader = self.displaces(&seat, self.id());
            if !displaces_leader && self.roster.seat(seat.member.id) != Some(&seat) {
                let occupant = self.roster.members().find(|member| member.address == seat.member.address);
                remove.extend(occupant.map(|member| member.id).filter(|id| self.displaces(&seat, *id)));
                seats.push(seat);
            }
        }
        seats
    }

    /// Only a blank worker displaces another: two members may merely have swapped addresses.
    fn displaces(&self, seat: &Seat, id: WorkerId) -> bool {
        seat.member.id > self.roster.last_id()
            && self.roster.member(id).is_some_and(|member| member.address == seat.member.address)
    }

    fn ready_for_a_vote(&self, remove: &BTreeSet<WorkerId>) -> Vec<WorkerId> {
        let holds_log = |progress: &Progress| progress.matched >= self.roster.version();
        let members = self.roster.members().map(|member| member.id);
        members
            .filter(|id| !self.roster.is_voter(*id) && !remove.contains(id) && self.is_active(*id))
            .filter(|id| self.node.raft.prs().get(id.0).is_some_and(holds_log))
            .collect()
    }

    fn could_do_without(&self, remove: &BTreeSet<WorkerId>) -> bool {
        let staying = || self.roster.electorates().flatten().filter(|id| !remove.contains(id));
        remove.is_empty() || 2 * staying().filter(|id| self.is_active(**id)).count() > staying().count()
    }

    fn is_active(&self, id: WorkerId) -> bool {
        id == self.id() || self.node.raft.prs().get(id.0).is_some_and(|progress| progress.recent_active)
    }

    fn may_change_roster(&self) -> bool {
        !self.node.raft.has_pending_conf() && self.node.raft.lead_transferee.is_none()
    }

    fn propose_change(&mut self, change: &Change) {
        let encoded = postcard::to_stdvec(change).expect("a change is plain data");
        // If the log is too busy, knocks are repeated and the rest is worked out afresh.
        let _ = self.node.propose_conf_change(encoded, change.for_raft(&self.roster));
    }

    /// A worker may restart with another cap, label or address. One with no roster yet keeps
    /// knocking too, in case it was removed before it ever heard from a leader.
    pub(super) fn knock_timeout(&self) -> Option<Duration> {
        (self.roster.member(self.id()) != Some(&self.config.me)).then_some(self.knock_at)
    }

    pub fn has_outdated_resources(&self) -> bool {
        let me = &self.config.me;
        self.roster.member(me.id).is_some_and(|listed| (listed.memory, listed.cores) != (me.memory, me.cores))
    }

    /// Spares a worker that is waiting for its correction the next knock at a random address.
    pub(super) fn correct_roster_at(&mut self, leader: WorkerId) {
        if let Some(leader) = self.roster.member(leader).filter(|_| self.has_outdated_resources()) {
            self.hear_challenge(leader.address.clone(), None);
        }
    }

    pub(super) fn correct_roster(&mut self) {
        if self.knock_timeout().is_some_and(|at| at <= self.now) {
            self.knock_at = self.now + LEASE / 2;
            let seated = self.roster.members().map(|member| &member.address);
            if let Some(door) = seated.chain(&self.config.peers).choose(&mut self.random) {
                self.hear_challenge(door.clone(), None);
            }
        }
    }

    pub(super) fn hear_challenge(&mut self, door: String, token: Option<Token>) {
        let knock = Knock {
            member: self.config.me.clone(),
            boot: self.boot(),
            identity: Some(self.identity),
            former_cluster: None,
            token,
        };
        self.send_to(door, Body::Knock(Box::new(knock)));
    }
}
