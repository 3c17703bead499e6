//! Admitting, promoting and removing workers.
//!
//! The leader collects pending changes and makes as many as it can in one joint consensus, so a thousand
//! joins cost only a few entries. A new worker gets a new id as a learner, and is promoted to a voter once it
//! holds the log. A worker with an empty disk at a member's address is that member after losing its disk, so
//! the old id is removed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::{Progress, StateRole};
use rand::seq::IteratorRandom;
use tidewater_types::{Member, WorkerId};

use super::{ELECTION_TIMEOUT, RaftNode};
use crate::ConsensusError;
use crate::membership::{MemberRecord, MembershipChange};
use crate::message::{JoinRequest, JoinToken, MessageBody, PeerMessage};
use crate::state::NodeIdentity;

/// Join requests beyond this number are ignored, and their senders repeat them.
const MAX_APPLICANTS: usize = 2048;

#[derive(Default)]
pub(super) struct PendingChanges {
    /// The join requests, by the sender's address.
    applicants: BTreeMap<String, JoinRequest>,
    removals: BTreeSet<WorkerId>,
}

impl RaftNode {
    pub fn remove(&mut self, id: WorkerId) -> Result<(), ConsensusError> {
        self.leadership.as_mut().ok_or(ConsensusError::NotLeader)?.pending_changes.removals.insert(id);
        Ok(())
    }

    pub(super) fn handle_join_request(&mut self, request: JoinRequest) {
        let address = request.member.address.clone();
        if request.former_cluster.is_some_and(|cluster| cluster != self.identity.cluster) {
            return;
        }
        if let Some(NodeIdentity { cluster, id }) = request.identity {
            if cluster != self.identity.cluster {
                return;
            } else if self.membership.has_removed(id) {
                return self.notify_removed(id, address);
            }
        }
        if self.role() != StateRole::Leader {
            if let Some(leader) = self.membership.member(WorkerId(self.raw_node.raft.leader_id)) {
                self.send_to(address, MessageBody::JoinChallenge { at: leader.address.clone(), token: None });
            }
            return;
        }
        if request.identity.is_none()
            && let Some(id) = self.membership.admitted_as(request.incarnation)
        {
            return self.accept_join(id);
        }
        let token = JoinToken { issuer: self.incarnation(), last_id: self.membership.last_id() };
        let is_recent = self.is_recent(&request);
        let Some(leadership) = &mut self.leadership else { return };
        let applicants = &mut leadership.pending_changes.applicants;
        if is_recent && applicants.len() < MAX_APPLICANTS {
            applicants.insert(address, request);
        } else if request.token != Some(token) {
            self.send_to(
                address,
                MessageBody::JoinChallenge { at: self.config.me.address.clone(), token: Some(token) },
            );
        }
    }

    /// A delayed request from a process that has exited must not displace the worker that now has its
    /// address.
    fn is_recent(&self, request: &JoinRequest) -> bool {
        let mut occupants =
            self.membership.members().filter(|member| member.address == request.member.address);
        request.token.is_some_and(|token| {
            token.issuer == self.incarnation() && occupants.all(|it| it.id <= token.last_id)
        })
    }

    /// Tells a worker that it has been removed, once that removal is durable on this disk.
    pub(super) fn notify_removed(&mut self, id: WorkerId, address: String) {
        let transmit = self.transmit(address, self.body(id, PeerMessage::Removed));
        self.write_queue.send_when_durable(transmit, &mut self.outbox);
    }

    pub(super) fn notify_learners(&mut self) {
        let members = self.membership.members().map(|member| member.id);
        for id in members.filter(|id| !self.membership.is_voter(*id)).collect::<Vec<_>>() {
            self.accept_join(id);
        }
    }

    fn accept_join(&mut self, id: WorkerId) {
        if let Some(MemberRecord { member, incarnation }) = self.membership.record(id) {
            let identity = NodeIdentity { id, ..self.identity };
            self.send_to(
                member.address.clone(),
                MessageBody::JoinAccepted { incarnation: *incarnation, identity },
            );
        }
    }

    pub(super) fn leave_joint_consensus(&mut self) {
        if !self.membership.is_stable() && self.may_change_membership() {
            self.notify_learners();
            self.propose_change(&MembershipChange::LeaveJoint);
        }
    }

    pub(super) fn propose_pending_changes(&mut self) {
        if !self.membership.is_stable() || !self.may_change_membership() {
            return;
        }
        let Some(leadership) = &mut self.leadership else { return };
        let applicants = std::mem::take(&mut leadership.pending_changes.applicants);
        leadership.pending_changes.removals.retain(|id| self.membership.member(*id).is_some());
        let mut remove = leadership.pending_changes.removals.clone();
        if remove.remove(&self.id()) && self.membership.len() > 1 {
            return self.transfer_leadership(|_| true);
        }
        let records = self.admit_applicants(applicants, &mut remove);
        let promote = self.promotable_learners(&remove);
        if !self.has_quorum_without(&remove) {
            remove.retain(|id| records.iter().any(|record| self.displaces(record, *id)));
        }
        if !(records.is_empty() && promote.is_empty() && remove.is_empty()) {
            self.propose_change(&MembershipChange::EnterJoint {
                records,
                promote,
                remove: remove.into_iter().collect(),
            });
        }
    }

    fn admit_applicants(
        &self,
        applicants: BTreeMap<String, JoinRequest>,
        remove: &mut BTreeSet<WorkerId>,
    ) -> Vec<MemberRecord> {
        let mut records = Vec::new();
        let mut last_id = self.membership.last_id();
        for request in applicants.into_values().filter(|request| self.is_recent(request)) {
            let record = match request.identity.map(|identity| self.membership.record(identity.id)) {
                Some(Some(old)) => MemberRecord {
                    member: Member { id: old.member.id, ..request.member },
                    incarnation: old.incarnation,
                },
                None if self.membership.admitted_as(request.incarnation).is_none() => {
                    last_id.0 += 1;
                    MemberRecord {
                        member: Member { id: last_id, ..request.member },
                        incarnation: request.incarnation,
                    }
                }
                _ => continue,
            };
            let displaces_leader = self.displaces(&record, self.id());
            if !displaces_leader && self.membership.record(record.member.id) != Some(&record) {
                let occupant =
                    self.membership.members().find(|member| member.address == record.member.address);
                remove.extend(occupant.map(|member| member.id).filter(|id| self.displaces(&record, *id)));
                records.push(record);
            }
        }
        records
    }

    /// Only a new worker displaces the member at its address. Two members may simply have swapped addresses.
    fn displaces(&self, record: &MemberRecord, id: WorkerId) -> bool {
        record.member.id > self.membership.last_id()
            && self.membership.member(id).is_some_and(|member| member.address == record.member.address)
    }

    fn promotable_learners(&self, remove: &BTreeSet<WorkerId>) -> Vec<WorkerId> {
        let holds_log = |progress: &Progress| progress.matched >= self.membership.version();
        let members = self.membership.members().map(|member| member.id);
        members
            .filter(|id| !self.membership.is_voter(*id) && !remove.contains(id) && self.is_active(*id))
            .filter(|id| self.raw_node.raft.prs().get(id.0).is_some_and(holds_log))
            .collect()
    }

    fn has_quorum_without(&self, remove: &BTreeSet<WorkerId>) -> bool {
        let staying = || self.membership.voter_sets().flatten().filter(|id| !remove.contains(id));
        remove.is_empty() || 2 * staying().filter(|id| self.is_active(**id)).count() > staying().count()
    }

    fn is_active(&self, id: WorkerId) -> bool {
        id == self.id() || self.raw_node.raft.prs().get(id.0).is_some_and(|progress| progress.recent_active)
    }

    fn may_change_membership(&self) -> bool {
        !self.raw_node.raft.has_pending_conf() && self.raw_node.raft.lead_transferee.is_none()
    }

    fn propose_change(&mut self, change: &MembershipChange) {
        let encoded = postcard::to_stdvec(change).expect("a change is plain data");
        // If the log is busy, workers repeat their join requests and the next tick computes the change again.
        let _ = self.raw_node.propose_conf_change(encoded, change.to_raft(&self.membership));
    }

    /// A worker sends join requests while its member record is wrong, as after a restart with another memory
    /// cap, failure domain or address. A worker with no membership yet sends them too, because it may have
    /// been removed before any leader contacted it.
    pub(super) fn join_request_deadline(&self) -> Option<Duration> {
        (self.membership.member(self.id()) != Some(&self.config.me)).then_some(self.next_join_request_at)
    }

    pub fn has_outdated_resources(&self) -> bool {
        let me = &self.config.me;
        self.membership
            .member(me.id)
            .is_some_and(|listed| (listed.memory, listed.cores) != (me.memory, me.cores))
    }

    /// Sends the request straight to a new leader, so that the worker need not wait for its next random
    /// attempt.
    pub(super) fn update_own_record_at(&mut self, leader: WorkerId) {
        if let Some(leader) = self.membership.member(leader).filter(|_| self.has_outdated_resources()) {
            self.send_join_request(leader.address.clone(), None);
        }
    }

    pub(super) fn update_own_record(&mut self) {
        if self.join_request_deadline().is_some_and(|at| at <= self.now) {
            self.next_join_request_at = self.now + ELECTION_TIMEOUT / 2;
            let member_addresses = self.membership.members().map(|member| &member.address);
            if let Some(seed_address) = member_addresses.chain(&self.config.peers).choose(&mut self.random) {
                self.send_join_request(seed_address.clone(), None);
            }
        }
    }

    pub(super) fn send_join_request(&mut self, seed_address: String, token: Option<JoinToken>) {
        let request = JoinRequest {
            member: self.config.me.clone(),
            incarnation: self.incarnation(),
            identity: Some(self.identity),
            former_cluster: None,
            token,
        };
        self.send_to(seed_address, MessageBody::JoinRequest(Box::new(request)));
    }
}
