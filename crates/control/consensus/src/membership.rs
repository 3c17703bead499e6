//! The cluster's members. The roster changes only through the log, so it is the same everywhere.
//!
//! Every change is a joint consensus: [`MembershipChange::EnterJoint`] makes any number of changes at once, and
//! until [`MembershipChange::LeaveJoint`] a decision needs a majority of the voters before it and of those after.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};
use serde::{Deserialize, Serialize};
use tidewater_types::{Member, WorkerId};

/// Tells one start of a process from every other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct IncarnationId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MemberRecord {
    pub member: Member,
    /// The process that was admitted. No other may take this id with an empty disk.
    pub incarnation: IncarnationId,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    records: BTreeMap<WorkerId, MemberRecord>,
    voters: BTreeSet<WorkerId>,
    /// The voters before a change that has yet to settle.
    outgoing: BTreeSet<WorkerId>,
    /// Seats that go when it settles.
    leaving: BTreeSet<WorkerId>,
    last_id: u64,
    /// The index of the entry that last changed it.
    version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MembershipChange {
    /// A seat with a new id is admitted without a vote. One with a known id replaces its details.
    EnterJoint {
        records: Vec<MemberRecord>,
        promote: Vec<WorkerId>,
        remove: Vec<WorkerId>,
    },
    LeaveJoint,
}

impl Membership {
    pub(crate) fn empty() -> &'static Arc<Self> {
        static EMPTY: LazyLock<Arc<Membership>> = LazyLock::new(Arc::default);
        &EMPTY
    }

    /// Only the founder votes at first, so it leads at once. The others are promoted like any joiner.
    pub(crate) fn bootstrap_cluster(founder: WorkerId, records: Vec<MemberRecord>) -> Self {
        let last_id = records.len() as u64;
        let records = records.into_iter().map(|record| (record.member.id, record)).collect();
        Self { records, voters: [founder].into(), last_id, version: 1, ..Self::default() }
    }

    /// In the order of their ids.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.records.values().map(|record| &record.member).filter(|member| !self.leaving.contains(&member.id))
    }

    pub fn member(&self, id: WorkerId) -> Option<&Member> {
        self.record(id).filter(|_| !self.leaving.contains(&id)).map(|record| &record.member)
    }

    /// A member that does not vote yet is still joining.
    pub fn is_voter(&self, id: WorkerId) -> bool {
        self.voters.contains(&id)
    }

    pub fn len(&self) -> usize {
        self.records.len() - self.leaving.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether no change is half made.
    pub fn is_stable(&self) -> bool {
        self.outgoing.is_empty()
    }

    pub(crate) fn record(&self, id: WorkerId) -> Option<&MemberRecord> {
        self.records.get(&id)
    }

    pub(crate) fn admitted_as(&self, incarnation: IncarnationId) -> Option<WorkerId> {
        self.records.values().find(|record| record.incarnation == incarnation).map(|record| record.member.id)
    }

    /// Everyone who takes part in the log, those who are leaving too.
    pub(crate) fn records(&self) -> impl ExactSizeIterator<Item = &MemberRecord> {
        self.records.values()
    }

    /// The sets of voters of which a decision needs a majority each.
    pub(crate) fn voter_sets(&self) -> impl Iterator<Item = &BTreeSet<WorkerId>> {
        [&self.voters, &self.outgoing].into_iter().filter(|voters| !voters.is_empty())
    }

    /// Ids are given in order and never again, so this also serves as the cluster's clock.
    pub(crate) fn last_id(&self) -> WorkerId {
        WorkerId(self.last_id)
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    pub(crate) fn has_removed(&self, id: WorkerId) -> bool {
        id <= self.last_id() && !self.records.contains_key(&id)
    }

    /// Whether Raft would accept it. Only a roster read from outside could fail.
    pub(crate) fn is_valid(&self) -> bool {
        let mut named = self.voters.iter().chain(&self.outgoing).chain(&self.leaving);
        !self.voters.is_empty()
            && self.voters.is_disjoint(&self.leaving)
            && named.all(|id| self.records.contains_key(id))
            && self.records.iter().all(|(&id, record)| id.0 != 0 && id == record.member.id)
    }

    /// Makes the change, and gives the same change in Raft's terms.
    pub(crate) fn apply(&mut self, index: u64, change: MembershipChange) -> ConfChangeV2 {
        let conf_change = change.to_raft(self);
        self.version = index;
        match change {
            MembershipChange::EnterJoint { records, promote, remove } => {
                self.outgoing = self.voters.clone();
                for record in records {
                    self.last_id = self.last_id.max(record.member.id.0);
                    self.records.insert(record.member.id, record);
                }
                self.voters.extend(promote);
                self.leaving.extend(remove);
                self.voters.retain(|id| !self.leaving.contains(id));
            }
            MembershipChange::LeaveJoint => {
                self.records.retain(|id, _| !self.leaving.contains(id));
                self.outgoing.clear();
                self.leaving.clear();
            }
        }
        conf_change
    }

    pub(crate) fn to_raft(&self) -> ConfState {
        let learners = self.members().map(|member| member.id).filter(|id| !self.is_voter(*id));
        ConfState {
            voters: self.voters.iter().map(|id| id.0).collect(),
            voters_outgoing: self.outgoing.iter().map(|id| id.0).collect(),
            learners: learners.map(|id| id.0).collect(),
            ..ConfState::default()
        }
    }
}

impl MembershipChange {
    pub fn to_raft(&self, membership: &Membership) -> ConfChangeV2 {
        let Self::EnterJoint { records, promote, remove } = self else { return ConfChangeV2::default() };
        let step =
            |change_type, id: WorkerId| ConfChangeSingle { change_type, node_id: id.0, ..Default::default() };
        let admitted = records.iter().map(|record| record.member.id).filter(|id| *id > membership.last_id());
        // Raft takes a change with no steps for the end of a joint consensus, and skips steps for id 0.
        let changes = [step(ConfChangeType::AddNode, WorkerId(0))]
            .into_iter()
            .chain(admitted.map(|id| step(ConfChangeType::AddLearnerNode, id)))
            .chain(promote.iter().map(|&id| step(ConfChangeType::AddNode, id)))
            .chain(remove.iter().map(|&id| step(ConfChangeType::RemoveNode, id)));
        ConfChangeV2 {
            transition: ConfChangeTransition::Explicit,
            changes: changes.collect(),
            ..Default::default()
        }
    }
}
