//! The members whose replicas may be about to go for good: those that are stopping, silent or dead.
//!
//! One absence is usually a restart, so [repair](super::repair) waits for it to end. Several at once usually have one cause,
//! such as a provider that takes its machines back, and more follow within seconds. Repair then waits for none of them.

use std::collections::BTreeSet;

use tidewater_types::WorkerId;

use super::sessions::Sessions;
use crate::context::ControlContext;

/// A large cluster often lacks a few machines by chance. So absences are widespread only from one failure domain in this many.
const DOMAINS_PER_ABSENT_DOMAIN: usize = 10;

#[derive(Default, PartialEq)]
pub(super) struct Absences {
    members: BTreeSet<WorkerId>,
    /// The dead members for which no file waits any longer, and the absent ones that are neither those nor draining.
    given_up: BTreeSet<WorkerId>,
    awaited: BTreeSet<WorkerId>,
    /// A rolling restart never causes this, since it stops one failure domain at a time.
    pub are_widespread: bool,
}

impl Absences {
    /// The members in `given_up` died too long ago to say anything about the others.
    pub fn of(cx: &ControlContext, sessions: &Sessions, given_up: &BTreeSet<WorkerId>) -> Self {
        let stopping = sessions.stopping().map(|(worker, _)| worker);
        let suspects = sessions.suspects.iter().map(|(worker, _)| worker);
        let absent = stopping.chain(suspects).chain(sessions.liveness.probably_dead());
        let members = BTreeSet::from_iter(absent.filter(|worker| !worker.is_elastic()));
        let recent = members.difference(given_up).filter_map(|&worker| cx.catalog.members.get(worker));
        let domains = BTreeSet::from_iter(recent.map(|member| &member.failure_domain)).len();
        let are_widespread =
            domains > 1 && domains * DOMAINS_PER_ABSENT_DOMAIN >= cx.catalog.members.active_domains();
        let stays = |&worker: &WorkerId| {
            cx.catalog.members.get(worker).is_some() && !cx.catalog.members.is_draining(worker)
        };
        let awaited = members.difference(given_up).copied().filter(stays).collect();
        Self { members, given_up: given_up.clone(), awaited, are_widespread }
    }

    pub fn is_given_up(&self, worker: WorkerId) -> bool {
        self.given_up.contains(&worker)
    }

    pub fn may_return(&self, worker: WorkerId) -> bool {
        self.awaited.contains(&worker)
    }

    pub fn may_any_return(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn contains(&self, worker: WorkerId) -> bool {
        self.members.contains(&worker)
    }

    pub fn has_more_than(&self, earlier: &Self) -> bool {
        !self.members.is_subset(&earlier.members)
    }
}
