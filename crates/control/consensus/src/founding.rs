//! Founding a cluster, which happens only when an operator asks for it.
//!
//! Workers with empty disks cannot tell their first day from a day on which their volumes were not mounted, so none
//! founds a cluster by itself. `cluster init` asks the founder whose address sorts first. That worker challenges the
//! others, and creates the cluster once each has *pledged* to this very process that it belongs to no cluster.
//!
//! An attempt is only in memory until the founder writes its log, and that one write creates the cluster. So an
//! attempt that is interrupted leaves either nothing, or a cluster that the other founders then join by themselves.
//! A pledge outlasts the attempt that it was given to, so two attempts that share a worker never both succeed.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_types::{ClusterId, Member, WorkerId};

use crate::Membership;
use crate::membership::{IncarnationId, MemberRecord};
use crate::message::JoinToken;
use crate::state::{HardState, LogPosition, NodeIdentity, PersistentState, Snapshot};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const PLEDGE_DURATION: Duration = Duration::from_secs(15);

/// An operator's request to found a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundingRequest {
    /// The addresses that the founders advertise, in the order of their future ids.
    pub founders: Vec<String>,
    /// See [`Membership::is_temporary`].
    pub is_temporary: bool,
}

/// What `cluster init` needs to know of a worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Affiliation {
    /// The address that the worker advertises.
    pub address: String,
    pub peers: Vec<String>,
    pub state: AffiliationState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AffiliationState {
    /// The worker knows of no cluster, and may be a founder.
    Free,
    /// The worker has no log. But its folder or its settings name this cluster, or this cluster calls its address.
    Awaiting(ClusterId),
    Member(ClusterId),
    /// The worker is elastic, and so is never a founder.
    Elastic,
}

pub(crate) struct FoundingAttempt {
    request: FoundingRequest,
    /// It differs for each attempt, so that a pledge to an earlier one does not count.
    pub token: JoinToken,
    pub expires_at: Duration,
    /// Every founder by its address, with its record once it has pledged.
    pledges: BTreeMap<String, Option<MemberRecord>>,
}

impl FoundingAttempt {
    pub fn new(request: FoundingRequest, nonce: u64, now: Duration) -> Self {
        Self {
            pledges: request.founders.iter().map(|address| (address.clone(), None)).collect(),
            request,
            token: JoinToken { issuer: IncarnationId(nonce), last_id: WorkerId(0) },
            expires_at: now + ATTEMPT_TIMEOUT,
        }
    }

    /// Whether this process is at a founder's address, and has not pledged.
    pub fn awaits(&self, address: &str, incarnation: IncarnationId) -> bool {
        let pledge = self.pledges.get(address);
        pledge.is_some_and(|pledge| pledge.as_ref().is_none_or(|record| record.incarnation != incarnation))
    }

    pub fn silent_founders(&self) -> impl Iterator<Item = &String> {
        self.pledges.iter().filter(|(_, pledge)| pledge.is_none()).map(|(address, _)| address)
    }

    pub fn record_pledge(&mut self, record: MemberRecord) {
        if let Some(pledge) = self.pledges.get_mut(&record.member.address) {
            *pledge = Some(record);
        }
    }

    /// Returns the first state of the founder at the address `me`. Every founder must have pledged.
    pub fn into_state(mut self, cluster: ClusterId, me: &str) -> PersistentState {
        let listed =
            self.request.founders.iter().filter_map(|address| self.pledges.remove(address).flatten());
        let number = |(id, record): (u64, MemberRecord)| MemberRecord {
            member: Member { id: WorkerId(id), ..record.member },
            ..record
        };
        let records: Vec<MemberRecord> = (1..).zip(listed).map(number).collect();
        let own = records.iter().find(|record| record.member.address == me);
        let id = own.expect("only a founder begins an attempt").member.id;
        let membership = Membership::bootstrap_cluster(id, records, self.request.is_temporary);
        PersistentState::new(
            NodeIdentity { cluster, id },
            HardState { term: 1, vote: 0, commit: 1 },
            Snapshot::pack(LogPosition { term: 1, index: 1 }, &membership, &[]),
        )
    }
}
