//! The cluster's members. They change only through the log, so every worker sees the same sequence of them.
//!
//! Every change uses joint consensus (section 6 of the Raft paper). [`MembershipChange::EnterJoint`] makes
//! any number of changes at once. Until [`MembershipChange::LeaveJoint`], a decision needs a majority of the
//! old voters and a majority of the new ones.
//!
//! The membership also holds each member's build, and the *cluster version*, which is the format version of the log.
//! They change in the same entries, so the cluster version is always one that every listed build supports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};
use serde::{Deserialize, Serialize};
use tidewater_types::format::{self, Build, FormatVersion, Since};
use tidewater_types::{Member, WorkerId};

/// A cluster with fewer members keeps them for ever, and a larger one never shrinks below this.
///
/// A sole member leads without asking anyone, which is safe only if no copy of its log can be from a cluster that has grown
/// since. And two members do not survive the loss of a disk, even for a moment after a third has begun to vote.
pub const MIN_MEMBERS_TO_RESIZE: usize = 3;

/// A random number that identifies one run of a worker's process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct IncarnationId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MemberRecord {
    pub member: Member,
    /// The process that was admitted. No other process may take this id with an empty disk.
    pub incarnation: IncarnationId,
    pub build: Build,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Every change copies the membership, so the copies share these.
    records: BTreeMap<WorkerId, Arc<MemberRecord>>,
    voters: BTreeSet<WorkerId>,
    /// During joint consensus, the old voters. Otherwise it is empty.
    outgoing: BTreeSet<WorkerId>,
    /// The members that will be removed when joint consensus ends.
    leaving: BTreeSet<WorkerId>,
    last_id: u64,
    /// The index of the log entry that last changed the membership. From cluster version 11 on, that leaves out an
    /// entry which only updates the details of members, because restart markers stay valid across it.
    version: u64,
    cluster_version: FormatVersion,
    #[serde(with = "Since::<12>")]
    is_temporary: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MembershipChange {
    /// A record with a new id adds a learner. A record with a known id replaces that member's details.
    EnterJoint {
        records: Vec<MemberRecord>,
        promote: Vec<WorkerId>,
        remove: Vec<WorkerId>,
        cluster_version: FormatVersion,
    },
    LeaveJoint,
}

impl Membership {
    pub(crate) fn empty() -> &'static Arc<Self> {
        static EMPTY: LazyLock<Arc<Membership>> = LazyLock::new(Arc::default);
        &EMPTY
    }

    /// Only the founder votes at first, so it is elected at once. The others start as learners and are
    /// promoted.
    pub(crate) fn bootstrap_cluster(
        founder: WorkerId,
        records: Vec<MemberRecord>,
        is_temporary: bool,
    ) -> Self {
        let last_id = records.len() as u64;
        let newest = records.iter().map(|record| record.build.formats.newest);
        let cluster_version = newest.min().expect("the founder has a record");
        let records = records.into_iter().map(|record| (record.member.id, record.into())).collect();
        Self {
            records,
            voters: [founder].into(),
            last_id,
            version: 1,
            cluster_version,
            is_temporary,
            ..Self::default()
        }
    }

    /// Returns the members in the order of their ids, without those that are being removed.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.records.values().map(|record| &record.member).filter(|member| !self.leaving.contains(&member.id))
    }

    pub fn member(&self, id: WorkerId) -> Option<&Member> {
        self.record(id).filter(|_| !self.leaving.contains(&id)).map(|record| &record.member)
    }

    /// The build that a member ran when it last started.
    pub fn build(&self, id: WorkerId) -> Option<Build> {
        self.record(id).map(|record| record.build)
    }

    pub fn cluster_version(&self) -> FormatVersion {
        self.cluster_version
    }

    /// Whether the cluster was founded to hold only what can be recomputed. It saves no tables, so it may have any size.
    pub fn is_temporary(&self) -> bool {
        self.is_temporary
    }

    /// Whether the cluster is too small ever to gain or lose a member.
    pub fn has_fixed_size(&self) -> bool {
        !self.is_temporary && self.len() < MIN_MEMBERS_TO_RESIZE
    }

    /// A member that is not a voter is a learner, which is still catching up.
    pub fn is_voter(&self, id: WorkerId) -> bool {
        self.voters.contains(&id)
    }

    pub fn len(&self) -> usize {
        self.records.len() - self.leaving.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether the cluster is not in joint consensus.
    pub fn is_stable(&self) -> bool {
        self.outgoing.is_empty()
    }

    /// Whether these workers can commit an entry without the others, now or once joint consensus has ended.
    pub fn is_majority(&self, includes: impl Fn(WorkerId) -> bool) -> bool {
        self.voter_sets().any(|voters| 2 * voters.iter().filter(|&&id| includes(id)).count() > voters.len())
    }

    pub(crate) fn record(&self, id: WorkerId) -> Option<&MemberRecord> {
        self.records.get(&id).map(Arc::as_ref)
    }

    pub(crate) fn leaving(&self) -> impl Iterator<Item = &Member> {
        self.leaving.iter().map(|id| &self.records[id].member)
    }

    pub(crate) fn admitted_as(&self, incarnation: IncarnationId) -> Option<WorkerId> {
        self.records.values().find(|record| record.incarnation == incarnation).map(|record| record.member.id)
    }

    /// Returns every worker that takes part in the log, including those that are being removed.
    pub(crate) fn records(&self) -> impl ExactSizeIterator<Item = &MemberRecord> {
        self.records.values().map(Arc::as_ref)
    }

    /// Returns one set of voters, or two during joint consensus. A decision needs a majority of each.
    pub fn voter_sets(&self) -> impl Iterator<Item = &BTreeSet<WorkerId>> {
        [&self.voters, &self.outgoing].into_iter().filter(|voters| !voters.is_empty())
    }

    /// Ids are assigned in order and never reused, so the last one also serves as a logical clock.
    pub(crate) fn last_id(&self) -> WorkerId {
        WorkerId(self.last_id)
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    /// Whether this is the id of a present or a former member.
    pub fn has_admitted(&self, id: WorkerId) -> bool {
        (1..=self.last_id).contains(&id.0)
    }

    pub(crate) fn has_removed(&self, id: WorkerId) -> bool {
        id <= self.last_id() && !self.records.contains_key(&id)
    }

    /// Whether Raft would accept this configuration. Only one that was decoded from a message or a disk can
    /// fail.
    pub(crate) fn is_valid(&self) -> bool {
        let mut named = self.voters.iter().chain(&self.outgoing).chain(&self.leaving);
        !self.voters.is_empty()
            && self.voters.is_disjoint(&self.leaving)
            && named.all(|id| self.records.contains_key(id))
            && self.records.iter().all(|(&id, record)| id.0 != 0 && id == record.member.id)
    }

    /// Whether a change leaves the workers, their addresses, their votes and the cluster version as they are.
    fn only_updates_details(&self, change: &MembershipChange) -> bool {
        let is_listed = |MemberRecord { member, .. }: &MemberRecord| {
            self.record(member.id).is_some_and(|listed| listed.member.address == member.address)
        };
        match change {
            MembershipChange::EnterJoint { records, promote, remove, cluster_version } => {
                promote.is_empty()
                    && remove.is_empty()
                    && records.iter().all(is_listed)
                    && *cluster_version == self.cluster_version
            }
            MembershipChange::LeaveJoint => self.outgoing == self.voters && self.leaving.is_empty(),
        }
    }

    /// Applies the change, and returns the same change in the form that `raft-rs` takes.
    pub(crate) fn apply(&mut self, index: u64, change: MembershipChange) -> ConfChangeV2 {
        let conf_change = change.to_raft(self);
        if self.cluster_version < FormatVersion::V11 || !self.only_updates_details(&change) {
            self.version = index;
        }
        match change {
            MembershipChange::EnterJoint { records, promote, remove, cluster_version } => {
                self.cluster_version = cluster_version;
                self.outgoing = self.voters.clone();
                for record in records {
                    self.last_id = self.last_id.max(record.member.id.0);
                    self.records.insert(record.member.id, record.into());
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
    /// Decodes a committed entry. The cluster version is raised by an earlier entry than any that has that version.
    pub fn decode(entry: &[u8]) -> Self {
        format::decode(entry).expect("a leader encoded the change in the cluster version")
    }

    pub fn to_raft(&self, membership: &Membership) -> ConfChangeV2 {
        let Self::EnterJoint { records, promote, remove, .. } = self else { return ConfChangeV2::default() };
        let step =
            |change_type, id: WorkerId| ConfChangeSingle { change_type, node_id: id.0, ..Default::default() };
        let admitted = records.iter().map(|record| record.member.id).filter(|id| *id > membership.last_id());
        // `raft-rs` treats a change with no steps as the end of joint consensus. So a change that only
        // updates details needs a step that does nothing, and `raft-rs` skips steps for id 0.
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
