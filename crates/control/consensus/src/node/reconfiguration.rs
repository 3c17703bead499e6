//! Admitting, promoting and removing workers.
//!
//! The leader collects pending changes and makes as many as it can in one joint consensus, so a thousand
//! joins cost only a few entries. A new worker gets a new id as a learner, and is promoted to a voter once it
//! holds the log. A worker with an empty disk at a member's address is that member after losing its disk, so
//! the old id is removed. No other change takes a cluster from or to fewer than [`MIN_MEMBERS_TO_RESIZE`] members.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::Progress;
use rand::seq::IteratorRandom;
use tidewater_memory::{ConnectionLimits, WorkerBudget};
use tidewater_types::format::{self, FormatVersion};
use tidewater_types::{Member, WorkerId};

use super::context::{ELECTION_TIMEOUT, RaftContext};
use super::departures;
use super::leader::Leadership;
use super::recovery::MAX_ROUND_DURATION;
use crate::membership::{MIN_MEMBERS_TO_RESIZE, MemberRecord, MembershipChange};
use crate::message::{JoinRequest, JoinToken, MessageBody};
use crate::state::NodeIdentity;

/// Join requests beyond this number are ignored, and their senders repeat them.
const MAX_APPLICANTS: usize = 2048;
/// While there is no leader, a moved member's join request is passed on to this many others.
const JOIN_REQUEST_FAN_OUT: usize = 8;
/// While a member knows no leader, it asks its seeds this often whether it is still a member.
const SEED_QUERY_INTERVAL: Duration = Duration::from_secs(5);

/// The changes that the leader has been asked for, and has not proposed yet.
#[derive(Default)]
pub(super) struct PendingChanges {
    /// The join requests, by the sender's address.
    applicants: BTreeMap<String, JoinRequest>,
    removals: BTreeSet<WorkerId>,
    /// The cluster version that an operator has asked for.
    finalization: Option<FormatVersion>,
}

/// Asks the leader to correct this worker's own member record.
pub(super) struct RecordUpdater {
    next_request_at: Duration,
    /// Before cluster version 11, the new record would void this worker's own claim. So the first request waits for
    /// the claim to be confirmed, but not beyond this time.
    deferred_until: Duration,
    next_seed_query_at: Duration,
}

/// Handles a join request. `leadership` is `None` unless this worker leads.
pub(super) fn handle_join_request(
    cx: &mut RaftContext,
    leadership: Option<&mut Leadership>,
    sender: &str,
    request: JoinRequest,
) {
    let mut clusters = request.former_cluster.into_iter().chain(request.identity.map(|it| it.cluster));
    if clusters.any(|cluster| cluster != cx.identity.cluster) {
        return;
    }
    if let Some(identity) = request.identity.filter(|it| cx.membership.has_removed(it.id)) {
        let departures = leadership.map(|leadership| &mut leadership.departures);
        departures::handle_call(cx, departures, identity.id, request.member.address);
    } else if request.build.formats.newest < cx.cluster_version()
        || (leadership.is_some() && !is_supported(cx, &request))
    {
        // A follower may be behind, so only the leader knows that the cluster is too old for a build.
        let refusal = MessageBody::JoinRefused {
            incarnation: request.incarnation,
            cluster_version: cx.cluster_version(),
        };
        cx.send_to(request.member.address, refusal);
    } else if let Some(leadership) = leadership {
        leadership.pending_changes.add_applicant(cx, request);
    } else if let Some(leader) = cx.membership.member(WorkerId(cx.raw_node.raft.leader_id)) {
        let redirect = MessageBody::JoinChallenge { at: leader.address.clone(), token: None };
        cx.send_to(request.member.address, redirect);
    } else if let Some(identity) = request.identity.filter(|it| it.id != cx.id()) {
        learn_address(cx, identity.id, sender, request);
    }
}

/// Only a leader can correct a member's record, and a majority that has moved cannot elect one at its old addresses. So
/// a worker with no leader takes the address from the member's join request. The member's `--peers` may be too few to
/// elect anyone, so they pass the request on to some of the others that have moved.
fn learn_address(cx: &mut RaftContext, id: WorkerId, sender: &str, request: JoinRequest) {
    cx.remember_address(id, request.member.address.clone());
    if sender == request.member.address {
        for address in cx.sample_moved_peers(id, JOIN_REQUEST_FAN_OUT) {
            cx.send_to(address, MessageBody::JoinRequest(Box::new(request.clone())));
        }
    }
}

impl PendingChanges {
    pub fn remove(&mut self, id: WorkerId) {
        self.removals.insert(id);
    }

    pub fn cancel_removal(&mut self, cx: &RaftContext, id: WorkerId) -> bool {
        self.removals.remove(&id);
        cx.membership.is_stable() && !cx.raw_node.raft.has_pending_conf()
    }

    pub fn finalize(&mut self, version: FormatVersion) {
        self.finalization = Some(version);
    }

    fn add_applicant(&mut self, cx: &mut RaftContext, request: JoinRequest) {
        if request.identity.is_none()
            && let Some(id) = cx.membership.admitted_as(request.incarnation)
        {
            return accept_join(cx, id);
        }
        let address = request.member.address.clone();
        let is_further =
            request.identity.is_none() && cx.membership.members().all(|member| member.address != address);
        let lack = is_further.then(|| lack_of_room(cx, &request, 0)).flatten();
        if let Some(reason) = lack.or_else(|| lack_of_memory(cx, &request)) {
            return cx.send_to(address, MessageBody::CannotGrow { incarnation: request.incarnation, reason });
        }
        let token = JoinToken { issuer: cx.incarnation(), last_id: cx.membership.last_id() };
        if is_recent(cx, &request) && self.applicants.len() < MAX_APPLICANTS {
            self.applicants.insert(address, request);
        } else if request.token != Some(token) {
            cx.send_to(
                address,
                MessageBody::JoinChallenge { at: cx.config.me.address.clone(), token: Some(token) },
            );
        }
    }

    /// Proposes as many of the pending changes as are safe, in one entry.
    pub fn propose(&mut self, cx: &mut RaftContext) {
        if !cx.membership.is_stable() || !may_change_membership(cx) {
            return;
        }

        let applicants = std::mem::take(&mut self.applicants);
        self.removals.retain(|id| cx.membership.member(*id).is_some());
        let mut remove = self.removals.clone();
        if remove.remove(&cx.id()) && cx.membership.len() > 1 {
            return cx.transfer_leadership("it is leaving", |_| true);
        }
        let records = admit_applicants(cx, applicants, &mut remove);
        let promote = promotable_learners(cx, &remove);
        let is_displaced = |id: &WorkerId| records.iter().any(|record| displaces(cx, record, *id));
        while leaves_too_few_voters(cx, &remove)
            && let Some(&postponed) = remove.iter().rfind(|id| !is_displaced(id))
        {
            remove.remove(&postponed);
        }
        if !has_quorum_without(cx, &remove) {
            remove.retain(is_displaced);
        }
        let is_supported_by_all = |version: &FormatVersion| {
            cx.membership.records().chain(&records).all(|record| record.build.formats.contains(*version))
        };
        let raised = self
            .finalization
            .take()
            .filter(|&version| version > cx.cluster_version())
            .filter(is_supported_by_all)
            // Members that are down may still be listed with an older release. They cannot return with it.
            .or(cx.awaits_migration().then(|| cx.cluster_version()));
        if !(records.is_empty() && promote.is_empty() && remove.is_empty() && raised.is_none()) {
            let remove = remove.into_iter().collect();
            let cluster_version = raised.unwrap_or(cx.cluster_version());
            propose_change(cx, &MembershipChange::EnterJoint { records, promote, remove, cluster_version });
        }
    }
}

impl RecordUpdater {
    pub fn new(now: Duration, has_claim: bool) -> Self {
        let deferred_until = if has_claim { now + MAX_ROUND_DURATION } else { now };
        Self { next_request_at: now, deferred_until, next_seed_query_at: now + SEED_QUERY_INTERVAL }
    }

    pub fn stop_deferring(&mut self, cx: &mut RaftContext) {
        if std::mem::take(&mut self.deferred_until) > cx.now {
            self.request_at(cx, WorkerId(cx.raw_node.raft.leader_id));
        }
    }

    /// Sends the request straight to a new leader, so that the worker need not wait for its next random attempt.
    pub fn request_at(&self, cx: &mut RaftContext, leader: WorkerId) {
        let is_due = cx.now >= self.deferred_until && cx.has_outdated_resources();
        if let Some(leader) = cx.membership.member(leader).filter(|_| is_due) {
            send_join_request(cx, leader.address.clone(), None);
        }
    }

    pub fn poll_timeout(&self, cx: &RaftContext) -> Option<Duration> {
        self.next_request(cx).into_iter().chain((!cx.has_leader()).then_some(self.next_seed_query_at)).min()
    }

    /// A worker sends join requests while its member record is wrong, as after a restart with another memory
    /// cap, failure domain, address or build. A worker with no membership yet sends them too, because it may have
    /// been removed before any leader contacted it.
    fn next_request(&self, cx: &RaftContext) -> Option<Duration> {
        (cx.membership.member(cx.id()) != Some(&cx.config.me) || cx.has_outdated_resources())
            .then_some(self.next_request_at.max(self.deferred_until))
    }

    /// Every member that this worker knows may have been replaced in its absence, while a seed's name leads to a new one.
    fn query_seeds(&mut self, cx: &mut RaftContext) {
        let is_due = cx.now >= self.next_seed_query_at;
        if is_due || cx.has_leader() {
            self.next_seed_query_at = cx.now + SEED_QUERY_INTERVAL;
        }
        if is_due && !cx.has_leader() {
            let known = BTreeSet::from_iter(cx.membership.members().map(|member| &member.address));
            let seeds =
                cx.config.peers.iter().filter(|&seed| !known.contains(seed) && *seed != cx.config.me.address);
            for seed in Vec::from_iter(seeds.rev().take(JOIN_REQUEST_FAN_OUT).cloned()) {
                send_join_request(cx, seed, None);
            }
        }
    }

    pub fn handle_timeout(&mut self, cx: &mut RaftContext) {
        self.query_seeds(cx);
        if self.next_request(cx).is_some_and(|at| at <= cx.now) {
            self.next_request_at = cx.now + ELECTION_TIMEOUT / 2;
            // The others would redirect a leader that has moved to its old address.
            if cx.is_leading() {
                return send_join_request(cx, cx.config.me.address.clone(), None);
            }
            let member_addresses = cx.membership.members().map(|member| &member.address);
            if let Some(seed_address) = member_addresses.chain(&cx.config.peers).choose(&mut cx.random) {
                send_join_request(cx, seed_address.clone(), None);
            }
            // If the others have moved too, only the seeds and a leader that has called can be reached.
            if cx.has_moved() {
                let leader = cx.current_address(WorkerId(cx.raw_node.raft.leader_id)).cloned();
                let seeds = cx.config.peers.iter().filter(|seed| **seed != cx.config.me.address);
                if let Some(address) = leader.or_else(|| seeds.choose(&mut cx.random).cloned()) {
                    send_join_request(cx, address, None);
                }
            }
        }
    }
}

pub(super) fn leave_joint_consensus(cx: &mut RaftContext) {
    if !cx.membership.is_stable() && may_change_membership(cx) {
        notify_learners(cx);
        propose_change(cx, &MembershipChange::LeaveJoint);
    }
}

pub(super) fn notify_learners(cx: &mut RaftContext) {
    let members = cx.membership.members().map(|member| member.id);
    for id in members.filter(|id| !cx.membership.is_voter(*id)).collect::<Vec<_>>() {
        accept_join(cx, id);
    }
}

fn accept_join(cx: &mut RaftContext, id: WorkerId) {
    if let Some(MemberRecord { member, incarnation, .. }) = cx.membership.record(id) {
        let identity = NodeIdentity { id, ..cx.identity };
        cx.send_to(member.address.clone(), MessageBody::JoinAccepted { incarnation: *incarnation, identity });
    }
}

/// A delayed request from a process that has exited must not displace the worker that now has its
/// address.
fn is_recent(cx: &RaftContext, request: &JoinRequest) -> bool {
    let mut occupants = cx.membership.members().filter(|member| member.address == request.member.address);
    request
        .token
        .is_some_and(|token| token.issuer == cx.incarnation() && occupants.all(|it| it.id <= token.last_id))
}

fn is_supported(cx: &RaftContext, request: &JoinRequest) -> bool {
    request.build.formats.contains(cx.cluster_version())
}

fn admit_applicants(
    cx: &RaftContext,
    applicants: BTreeMap<String, JoinRequest>,
    remove: &mut BTreeSet<WorkerId>,
) -> Vec<MemberRecord> {
    let mut records = Vec::new();
    let mut last_id = cx.membership.last_id();
    for request in
        applicants.into_values().filter(|request| is_recent(cx, request) && is_supported(cx, request))
    {
        let is_full = request.identity.is_none() && lack_of_room(cx, &request, records.len()).is_some();
        let record = match request.identity.map(|identity| cx.membership.record(identity.id)) {
            Some(Some(old)) => MemberRecord {
                member: Member { id: old.member.id, ..request.member },
                incarnation: old.incarnation,
                build: request.build,
            },
            None if cx.membership.admitted_as(request.incarnation).is_none() => {
                last_id.0 += 1;
                MemberRecord {
                    member: Member { id: last_id, ..request.member },
                    incarnation: request.incarnation,
                    build: request.build,
                }
            }
            _ => continue,
        };
        let displaces_leader = displaces(cx, &record, cx.id());
        let occupant = cx.membership.members().find(|member| member.address == record.member.address);
        // The occupant of the address may have moved since the request arrived.
        let lacks_room = is_full && occupant.is_none();
        if !displaces_leader && !lacks_room && cx.membership.record(record.member.id) != Some(&record) {
            remove.extend(occupant.map(|member| member.id).filter(|id| displaces(cx, &record, *id)));
            records.push(record);
        }
    }
    records
}

/// Returns why the cluster cannot take this further member, beside others that it is `admitting`.
fn lack_of_room(cx: &RaftContext, request: &JoinRequest, admitting: usize) -> Option<String> {
    if cx.membership.has_fixed_size() {
        let reason = "a cluster of fewer than three workers keeps its size. Found a cluster of three or more with \
                      `tidewater cluster init`, and copy the tables with `table get` and `table put`";
        return Some(reason.into());
    }
    let cap = cx.membership.members().map(|member| member.memory).fold(request.member.memory, Ord::min);
    let checked = ConnectionLimits::check_cluster_size(cap, cx.membership.len() + admitting + 1, 0);
    checked.err().map(|refusal| refusal.message)
}

/// Returns why the applicant cannot hold the catalog. One that is as large as some member is always taken.
fn lack_of_memory(cx: &RaftContext, request: &JoinRequest) -> Option<String> {
    let cap = request.member.memory;
    let room = WorkerBudget::max_catalog_size(cap);
    let smallest = cx.membership.members().map(|member| member.memory).min()?;
    (cap < smallest && room < cx.catalog_size).then(|| {
        format!(
            "the cluster's list of tables and their files takes {}, and a worker of {cap} keeps {room} for it: start this \
             worker with more --memory, such as the {smallest} of the smallest member, or drop some tables",
            cx.catalog_size
        )
    })
}

/// Only a new worker displaces the member at its address. Two members may simply have swapped addresses.
fn displaces(cx: &RaftContext, record: &MemberRecord, id: WorkerId) -> bool {
    record.member.id > cx.membership.last_id()
        && cx.membership.member(id).is_some_and(|member| member.address == record.member.address)
}

fn promotable_learners(cx: &RaftContext, remove: &BTreeSet<WorkerId>) -> Vec<WorkerId> {
    let holds_log = |progress: &Progress| progress.matched >= cx.membership.version();
    let members = cx.membership.members().map(|member| member.id);
    members
        .filter(|id| !cx.membership.is_voter(*id) && !remove.contains(id) && is_active(cx, *id))
        .filter(|id| cx.raw_node.raft.prs().get(id.0).is_some_and(holds_log))
        .collect()
}

/// A cluster that is too small already is asked to remove a worker only to end a drain that release 0.2 began.
fn leaves_too_few_voters(cx: &RaftContext, remove: &BTreeSet<WorkerId>) -> bool {
    let staying = cx.membership.voter_sets().flatten().filter(|id| !remove.contains(id));
    !cx.membership.is_temporary()
        && !cx.membership.has_fixed_size()
        && staying.take(MIN_MEMBERS_TO_RESIZE).count() < MIN_MEMBERS_TO_RESIZE
}

fn has_quorum_without(cx: &RaftContext, remove: &BTreeSet<WorkerId>) -> bool {
    let staying = || cx.membership.voter_sets().flatten().filter(|id| !remove.contains(id));
    remove.is_empty() || 2 * staying().filter(|id| is_active(cx, **id)).count() > staying().count()
}

fn is_active(cx: &RaftContext, id: WorkerId) -> bool {
    id == cx.id() || cx.raw_node.raft.prs().get(id.0).is_some_and(|progress| progress.recent_active)
}

fn may_change_membership(cx: &RaftContext) -> bool {
    !cx.raw_node.raft.has_pending_conf() && cx.raw_node.raft.lead_transferee.is_none()
}

fn propose_change(cx: &mut RaftContext, change: &MembershipChange) {
    let encoded =
        format::encode(cx.stored_version(), change).expect("a change uses only what the cluster version has");
    // If the log is busy, workers repeat their join requests and the next tick computes the change again.
    let _ = cx.raw_node.propose_conf_change(encoded, change.to_raft(&cx.membership));
}

pub(super) fn send_join_request(cx: &mut RaftContext, seed_address: String, token: Option<JoinToken>) {
    let request = JoinRequest {
        member: cx.config.me.clone(),
        incarnation: cx.incarnation(),
        identity: Some(cx.identity),
        former_cluster: None,
        token,
        build: cx.config.build,
    };
    cx.send_to(seed_address, MessageBody::JoinRequest(Box::new(request)));
}
