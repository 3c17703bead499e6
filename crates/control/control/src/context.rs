//! What the roles share: the time, the log, the catalog, and a place to put their actions.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_consensus::{Consensus, ReadId};
use tidewater_types::{JobId, WorkerId};

use crate::catalog::{Catalog, CatalogCommand, OpenJob};
use crate::event::{ControlAction, CallId};
use crate::message::{SessionMessage, Envelope, MessageKind, ControlMessage};
use crate::protocol::{ClientReply, CatalogVersion};

/// A running process is given an event every tick. A gap this long means that it was not running.
const MAX_UNPAUSED_GAP: Duration = Duration::from_millis(500);

pub(crate) struct ControlContext {
    /// As the driver gave it.
    pub now: Duration,
    /// The same clock, but stopped while this process was paused. Silence and leases are measured by
    /// it, so that a leader which wakes does not blame everyone else for its own absence.
    pub uptime: Duration,
    /// Nobody's id, until this worker has joined.
    pub me: WorkerId,
    pub cluster: u64,
    pub term: u64,
    pub leader: Option<WorkerId>,
    pub consensus: Consensus,
    pub catalog: Catalog,
    /// No wall clock is trusted, so each worker times each open job. Any later leader can then say how long it
    /// has taken.
    job_clocks: BTreeMap<JobId, JobClock>,
    pub actions: VecDeque<ControlAction>,
    /// Between the leader and the worker in its own process.
    pub loopback: VecDeque<Envelope>,
}

/// A job had this age at that time.
struct JobClock {
    age: Duration,
    at: Duration,
}

impl ControlContext {
    pub fn new(consensus: Consensus, now: Duration) -> Self {
        Self {
            now,
            uptime: Duration::ZERO,
            me: WorkerId(0),
            cluster: 0,
            term: 0,
            leader: None,
            consensus,
            catalog: Catalog::default(),
            job_clocks: BTreeMap::new(),
            actions: VecDeque::new(),
            loopback: VecDeque::new(),
        }
    }

    pub fn advance(&mut self, now: Duration) {
        self.uptime += now.saturating_sub(self.now).min(MAX_UNPAUSED_GAP);
        self.now = self.now.max(now);
    }

    pub fn act(&mut self, action: ControlAction) {
        self.actions.push_back(action);
    }

    pub fn reply(&mut self, call_id: CallId, reply: ClientReply) {
        self.act(ControlAction::Reply { call_id, reply });
    }

    pub fn redirect(&mut self, call_id: CallId) {
        let other = self.leader.filter(|&leader| leader != self.me);
        let leader = other.and_then(|id| self.catalog.members.get(id)).map(|member| member.address.clone());
        self.reply(call_id, ClientReply::NotLeader { leader, is_recovering: self.consensus.is_recovering() });
    }

    pub fn send(&mut self, to: WorkerId, body: SessionMessage) {
        let envelope = Envelope { cluster: self.cluster, from: self.me, to, term: self.term, body };
        if to == self.me {
            self.loopback.push_back(envelope);
        } else if let Some(member) = self.catalog.members.get(to) {
            self.act(ControlAction::Send { to: member.address.clone(), message: ControlMessage(MessageKind::Session(envelope)) });
        }
    }

    /// Gives the position at which it will be applied, unless the leader changes first. Gives none if
    /// the log cannot take it just now.
    pub fn propose(&mut self, command: &CatalogCommand) -> Option<CatalogVersion> {
        self.consensus.propose(self.now, crate::encode(command)).ok().map(CatalogVersion)
    }

    /// Asks a majority to confirm that this worker still leads.
    pub fn confirm(&mut self) -> Option<ReadId> {
        self.consensus.read(self.now).ok()
    }

    pub fn age(&self, job: JobId) -> Duration {
        self.job_clocks.get(&job).map_or(Duration::ZERO, |clock| clock.age + (self.now - clock.at))
    }

    /// Times exactly the open jobs, each from no less than the age that the log records for it.
    pub fn update_job_clocks(&mut self) {
        let clock = |open: &OpenJob| JobClock { age: self.age(open.job.id).max(open.age), at: self.now };
        self.job_clocks = self.catalog.jobs.all_open().map(|open| (open.job.id, clock(open))).collect();
    }
}
