//! What the leader knows about one file's replicas, and which of its holders can be given up.

use tidewater_types::WorkerId;

use crate::catalog::{MAX_REPLICAS, TableFile, TableVersion};
use crate::context::ControlContext;
use crate::leader::absences::Absences;
use crate::leader::graceful_shutdown::is_about_to_vanish;
use crate::leader::ledger::Need;
use crate::leader::sessions::Sessions;

/// What one pass of repair knows of the cluster.
#[derive(Clone, Copy)]
pub(super) struct Survey<'a> {
    pub cx: &'a ControlContext,
    pub sessions: &'a Sessions,
    pub absences: &'a Absences,
}

pub(super) struct ReplicaHealth<'a> {
    pub file: &'a TableFile,
    /// One holder in each failure domain that has its replica and is expected to stay. Holders come to share a domain
    /// when a worker restarts in another one.
    pub intact: Vec<WorkerId>,
    /// The number of failure domains with a readable replica, including those on draining holders.
    pub readable: usize,
    /// How many replicas its table asks for, and how many of them the failure domains allow.
    pub replicas: usize,
    pub wanted: usize,
    pub is_endangered: bool,
}

impl<'a> Survey<'a> {
    pub fn health_of(self, table: &TableVersion, file: &'a TableFile, domains: usize) -> ReplicaHealth<'a> {
        let wanted = table.wanted_replicas(domains);
        let Self { cx, sessions, absences } = self;
        let members = &cx.catalog.members;
        let readable: Vec<_> =
            file.holders().filter(|&holder| sessions.has_replica(holder, file.id)).collect();
        let vanishes = is_about_to_vanish(sessions, file);
        let present = members.one_per_domain(readable.iter().copied().filter(|&it| !absences.contains(it)));
        let is_endangered = vanishes
            || file.holders().any(|holder| absences.contains(holder)) && present.count() + 2 <= wanted;
        let expects_no_return = is_endangered || absences.are_widespread;
        let leaves = |holder| {
            vanishes || members.is_draining(holder) || expects_no_return && absences.contains(holder)
        };
        let staying = readable.iter().copied().filter(|&holder| !leaves(holder));
        ReplicaHealth {
            file,
            intact: members.one_per_domain(staying).collect(),
            readable: members.one_per_domain(readable.iter().copied()).count(),
            replicas: table.replicas.into(),
            wanted,
            is_endangered,
        }
    }

    pub fn domain_of(self, worker: WorkerId) -> Option<&'a String> {
        self.cx.catalog.members.get(worker).map(|member| &member.failure_domain)
    }

    pub fn need_of(self, health: &ReplicaHealth) -> Need {
        let holders = || health.file.holders();
        let is_awaited =
            |holder: &WorkerId| self.absences.may_return(*holder) && !health.intact.contains(holder);
        if health.is_urgent() {
            Need::Urgent
        } else if holders().any(|holder| self.cx.catalog.members.is_draining(holder)) {
            Need::Drain
        } else if health.intact.len() + holders().filter(is_awaited).count() < health.wanted {
            Need::Routine
        } else {
            Need::StandIn
        }
    }

    /// Returns the holders that stay, and have told this leader that they have the file, in the order of the list.
    pub fn vouching(self, file: &TableFile) -> impl Iterator<Item = WorkerId> {
        file.holders().filter(move |&holder| {
            self.sessions.has_confirmed_replica(holder, file.id)
                && !self.absences.contains(holder)
                && !self.cx.catalog.members.is_draining(holder)
        })
    }

    pub fn count_domains(self, holders: impl Iterator<Item = WorkerId>) -> usize {
        self.cx.catalog.members.one_per_domain(holders).count()
    }

    /// Returns a holder that is leaving, if the members that stay have all the replicas that they can hold.
    pub fn leaving_holder(self, table: &TableVersion, health: &ReplicaHealth) -> Option<WorkerId> {
        let is_leaving = |&holder: &WorkerId| {
            self.cx.catalog.members.is_draining(holder) || self.absences.is_given_up(holder)
        };
        let needed = health.wanted.max(table.fewest_replicas());
        health.file.holders().find(is_leaving).filter(|_| health.intact.len() >= needed)
    }

    /// Returns a present holder without which the file has all its replicas: one that lacks its own, or else the newest.
    pub fn spare_holder(self, table: &TableVersion, health: &ReplicaHealth) -> Option<WorkerId> {
        let (file, needed) = (health.file, health.wanted.max(table.fewest_replicas()));
        if file.holders().count() <= health.replicas {
            return None;
        }
        let is_spare = |&holder: &WorkerId| {
            self.sessions.get(holder).is_some_and(|session| session.is_ready())
                && !self.absences.contains(holder)
                && self.count_domains(self.vouching(file).filter(|&other| other != holder)) >= needed
        };
        file.holders().filter(is_spare).min_by_key(|&holder| self.sessions.has_replica(holder, file.id))
    }

    /// Returns the holder that `to` replaces: one in the same failure domain, or else the least useful of a full set. A holder that
    /// may return stays if a stand-in can be listed.
    pub fn replaced_holder(self, health: &ReplicaHealth, to: WorkerId) -> Option<WorkerId> {
        let file = health.file;
        let listed = file.holders().count();
        let choose = |may_return: bool, is_full: bool| {
            let is_candidate =
                |it: &WorkerId| !health.intact.contains(it) && self.absences.may_return(*it) == may_return;
            let candidates = || file.holders().filter(is_candidate);
            let least_useful =
                || candidates().min_by_key(|&holder| self.sessions.has_replica(holder, file.id));
            let neighbour = candidates().find(|&holder| self.domain_of(holder) == self.domain_of(to));
            neighbour.or_else(|| least_useful().filter(|_| is_full))
        };
        let is_full = listed >= health.wanted;
        choose(false, is_full).or_else(|| choose(true, is_full).filter(|_| !health.can_list_stand_in()))
    }

    pub fn can_receive(self, worker: WorkerId, file: &TableFile) -> bool {
        !file.is_held_by(worker) && self.sessions.get(worker).is_some_and(|it| !it.is_missing(file.id))
    }
}

impl ReplicaHealth<'_> {
    /// A stand-in is known later by being one more than its table asks for, so that must be how many the file has otherwise.
    pub fn can_list_stand_in(&self) -> bool {
        self.wanted == self.replicas && self.file.holders().count() < MAX_REPLICAS
    }

    pub fn is_urgent(&self) -> bool {
        self.is_endangered || self.readable < 2 || self.intact.is_empty()
    }
}
