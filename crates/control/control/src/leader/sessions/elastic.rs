//! Which elastic workers the leader admits, waits for and remembers.
//!
//! An elastic worker is part of the cluster for exactly as long as it has a session, and is in
//! [`ControlContext::roster`] for that time. Nothing about it is logged or broadcast.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_memory::ConnectionLimits;
use tidewater_types::format::Build;
use tidewater_types::{Member, WorkerId};

use super::liveness::DEATH_TIMEOUT;
use crate::context::ControlContext;

/// How long an elastic worker that has died or stopped is still listed.
const DEPARTURE_RETENTION: Duration = Duration::from_secs(60);
const MAX_DEPARTURES: usize = 4096;

#[derive(Default)]
pub(in crate::leader) struct ElasticFleet {
    /// How many elastic workers the previous leader had, and until when their places are kept.
    inherited: usize,
    inherited_until: Duration,
    /// How many of those have come.
    returned: usize,
    departures: BTreeMap<WorkerId, Departure>,
}

pub(in crate::leader) struct Departure {
    pub worker: Member,
    pub build: Build,
    pub at: Duration,
}

pub(super) enum Admission {
    Admit,
    /// The worker gets no answer, and so asks again.
    Defer,
    Refuse(String),
}

impl ElasticFleet {
    pub(super) fn new(inherited: u32, sync_deadline: Duration) -> Self {
        Self {
            inherited: inherited as usize,
            inherited_until: sync_deadline + DEATH_TIMEOUT,
            ..Self::default()
        }
    }

    /// How many of the previous leader's workers may still come.
    pub(super) fn awaited(&self) -> usize {
        self.inherited.saturating_sub(self.returned)
    }

    /// Decides on a worker that has no session. `is_new` says that its process has never had one.
    ///
    /// Only a new worker is ever refused. One that was merely cut off may exceed the limit a little, and otherwise waits.
    pub(super) fn admit(&mut self, cx: &ControlContext, worker: &Member, is_new: bool) -> Admission {
        let cap = cx.catalog.members.smallest_cap();
        let limit = ConnectionLimits::max_elastic_workers(cap);
        let count = cx.roster.len();
        if is_new && let Err(refusal) = ConnectionLimits::check_cluster_size(cap, 0, count + 1) {
            return Admission::Refuse(refusal.message);
        }
        if (is_new && count + self.awaited() >= limit) || count >= limit + limit / 8 {
            return Admission::Defer;
        }
        let was_known = self.departures.remove(&worker.id).is_some();
        self.returned += usize::from(!is_new && !was_known);
        Admission::Admit
    }

    pub(super) fn record_departure(&mut self, cx: &mut ControlContext, id: WorkerId, build: Build) {
        if let Some(worker) = cx.roster.remove(&id).filter(|_| self.departures.len() < MAX_DEPARTURES) {
            self.departures.insert(id, Departure { worker, build, at: cx.uptime });
        }
    }

    pub(super) fn has_departed(&self, worker: WorkerId) -> bool {
        self.departures.contains_key(&worker)
    }

    pub fn departures(&self) -> impl Iterator<Item = &Departure> {
        self.departures.values()
    }

    /// Stops listing a worker that has departed, and returns whether it was listed.
    pub fn forget(&mut self, worker: WorkerId) -> bool {
        self.departures.remove(&worker).is_some()
    }

    pub(super) fn expire(&mut self, now: Duration) {
        self.departures.retain(|_, departure| now < departure.at + DEPARTURE_RETENTION);
        if now >= self.inherited_until {
            self.inherited = 0;
        }
    }
}
