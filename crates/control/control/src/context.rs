//! The state that the leader and worker roles share: the time, the log, the catalog and the queue of actions.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use tidewater_consensus::{Consensus, ReadId};
use tidewater_types::format::{self, Build, FormatError};
use tidewater_types::{ClusterId, Failure, JobId, Member, WorkerId};

use crate::catalog::{Catalog, CatalogCommand, Jobs, OpenJob, Statements, Unlogged};
use crate::event::{CallId, ControlAction};
use crate::job_copies::JobCopies;
use crate::known_jobs::KnownJobs;
use crate::message::{ControlMessage, ElasticMessage, Envelope, MessageKind, SessionMessage};
use crate::protocol::{CatalogVersion, ClientReply, needs_upgrade};
use crate::recent_joins::RecentJoins;

/// A running process gets an event at every tick. A longer gap than this means that it was paused.
const MAX_UNPAUSED_GAP: Duration = Duration::from_millis(500);
/// This many leaders within [`LEADER_RETENTION`] show that replacing the leader does not help.
const MANY_LEADERS: usize = 4;
const LEADER_RETENTION: Duration = Duration::from_secs(300);

pub(crate) struct ControlContext {
    /// The time as the driver gave it.
    pub now: Duration,
    /// A clock that stops while this process is paused. Timeouts and leases use it, so that a leader that
    /// resumes from a pause does not declare every other worker dead.
    pub uptime: Duration,
    /// This worker's id. It is 0 until the worker has joined.
    pub me: WorkerId,
    /// Where other workers reach this one.
    pub address: String,
    pub build: Build,
    pub source_hash: u64,
    pub cluster: ClusterId,
    pub term: u64,
    pub leader: Option<WorkerId>,
    /// The term of each of the latest leaders, and when this worker first heard of it.
    recent_leaders: VecDeque<(u64, Duration)>,
    /// An elastic worker's is never started.
    pub consensus: Consensus,
    /// An elastic worker's has only the members.
    pub catalog: Catalog,
    /// The workers that are known from outside the log. The leader has the live elastic workers here, and an elastic
    /// worker has its leader.
    pub roster: BTreeMap<WorkerId, Member>,
    /// Only the leader has any.
    pub unlogged: Unlogged,
    pub job_copies: JobCopies,
    pub recent_joins: RecentJoins,
    /// Wall clocks are not trusted, so every worker times every open job. Any later leader then knows the
    /// job's age.
    job_clocks: BTreeMap<JobId, JobClock>,
    /// For each table, the position of the latest entry that this leader has proposed and that may change it.
    pub table_changes: BTreeMap<String, CatalogVersion>,
    /// The positions of the latest drain and the latest purge that this leader has proposed.
    pub last_drain: CatalogVersion,
    pub last_purge: CatalogVersion,
    pub actions: VecDeque<ControlAction>,
    /// Messages between the leader role and the worker role of this process.
    pub loopback: VecDeque<Envelope>,
}

/// The job's age was `age` at the time `at`.
pub(crate) struct JobClock {
    pub age: Duration,
    pub at: Duration,
}

impl ControlContext {
    pub fn new(build: Build, consensus: Consensus, now: Duration) -> Self {
        Self {
            now,
            uptime: Duration::ZERO,
            me: WorkerId(0),
            address: consensus.affiliation().address,
            build,
            source_hash: 0,
            cluster: ClusterId::default(),
            term: 0,
            leader: None,
            recent_leaders: VecDeque::new(),
            consensus,
            catalog: Catalog::default(),
            roster: BTreeMap::new(),
            unlogged: Unlogged::default(),
            job_copies: JobCopies::default(),
            recent_joins: RecentJoins::default(),
            job_clocks: BTreeMap::new(),
            table_changes: BTreeMap::new(),
            last_drain: CatalogVersion(0),
            last_purge: CatalogVersion(0),
            actions: VecDeque::new(),
            loopback: VecDeque::new(),
        }
    }

    pub fn advance(&mut self, now: Duration) {
        self.uptime += now.saturating_sub(self.now).min(MAX_UNPAUSED_GAP);
        self.now = self.now.max(now);
    }

    pub fn set_leader(&mut self, term: u64, leader: Option<WorkerId>) {
        (self.term, self.leader) = (term, leader);
        if leader.is_some() && self.recent_leaders.front().is_none_or(|&(latest, _)| latest != term) {
            self.recent_leaders.push_front((term, self.uptime));
            self.recent_leaders.truncate(MANY_LEADERS);
        }
    }

    pub fn has_had_many_leaders(&self) -> bool {
        self.recent_leaders.get(MANY_LEADERS - 1).is_some_and(|&(_, at)| self.uptime < at + LEADER_RETENTION)
    }

    /// Returns a member, or a live elastic worker.
    pub fn worker(&self, id: WorkerId) -> Option<&Member> {
        self.roster.get(&id).or_else(|| self.catalog.members.get(id))
    }

    /// At the leader, returns the members and then the live elastic workers, in the order of their ids.
    pub fn workers(&self) -> impl Iterator<Item = &Member> {
        self.catalog.members.iter().chain(self.roster.values())
    }

    pub fn worker_count(&self) -> usize {
        self.catalog.members.count() + self.roster.len()
    }

    pub fn known_jobs(&self) -> &dyn KnownJobs {
        self
    }

    /// The records in the log, and then those outside it.
    pub fn records(&self) -> [(&Jobs, &Statements); 2] {
        [(&self.catalog.jobs, &self.catalog.statements), (&self.unlogged.jobs, &self.unlogged.statements)]
    }

    pub fn open_job(&self, id: JobId) -> Option<&OpenJob> {
        self.catalog.jobs.open(id).or_else(|| self.unlogged.jobs.open(id))
    }

    pub fn open_jobs(&self) -> impl Iterator<Item = &OpenJob> {
        self.catalog.jobs.all_open().chain(self.unlogged.jobs.all_open())
    }

    pub fn act(&mut self, action: ControlAction) {
        self.actions.push_back(action);
    }

    pub fn reply(&mut self, call_id: CallId, reply: ClientReply) {
        self.act(ControlAction::Reply { call_id, reply });
    }

    pub fn redirect(&mut self, call_id: CallId) {
        let other = self.leader.filter(|&leader| leader != self.me);
        let leader = other.and_then(|id| self.worker(id)).map(|member| member.address.clone());
        self.reply(call_id, ClientReply::NotLeader { leader, is_recovering: self.consensus.is_recovering() });
    }

    pub fn send(&mut self, to: WorkerId, body: SessionMessage) {
        if to == self.me {
            self.loopback.push_back(self.envelope(to, body));
        } else if let Some(worker) = self.worker(to) {
            self.send_at(worker.address.clone(), to, body);
        }
    }

    pub fn send_at(&mut self, address: String, to: WorkerId, body: SessionMessage) {
        let message = ControlMessage(MessageKind::Session(self.envelope(to, body)));
        self.act(ControlAction::Send { to: address, message });
    }

    fn envelope(&self, to: WorkerId, body: SessionMessage) -> Envelope {
        Envelope { cluster: self.cluster, from: self.me, to, term: self.term, body }
    }

    pub fn send_outside_session(&mut self, address: String, message: ElasticMessage) {
        self.act(ControlAction::Send { to: address, message: ControlMessage(MessageKind::Elastic(message)) });
    }

    /// Returns the version at which the command will be applied, unless the leader changes first. Returns
    /// `None` if the log is busy.
    pub fn propose(&mut self, command: &CatalogCommand) -> Option<CatalogVersion> {
        self.propose_encoded(command, crate::encode_for_log(self.consensus.cluster_version(), command))
    }

    pub fn propose_encoded(&mut self, command: &CatalogCommand, encoded: Bytes) -> Option<CatalogVersion> {
        let at = self.consensus.propose(self.now, encoded).ok().map(CatalogVersion)?;
        if let Some(table) = self.catalog.table_changed_by(command) {
            self.table_changes.retain(|_, at| *at > self.catalog.version);
            self.table_changes.insert(table.into(), at);
        }
        match command {
            CatalogCommand::Drain(_) => self.last_drain = at,
            CatalogCommand::Purge(_) => self.last_purge = at,
            _ => {}
        }
        Some(at)
    }

    /// Call this when this worker stops leading. Its proposals may never be applied.
    pub fn forget_proposals(&mut self) {
        self.table_changes.clear();
        self.last_drain = CatalogVersion(0);
        self.last_purge = CatalogVersion(0);
    }

    /// Whether a change to the table has been proposed and not applied.
    pub fn has_pending_change(&self, table: &str) -> bool {
        self.table_changes.get(table).is_some_and(|&at| at > self.catalog.version)
    }

    /// Encodes for the log what a client has asked for. A client may be newer than the cluster version.
    pub fn encode_request(&self, value: &impl Serialize) -> Result<Bytes, Failure> {
        format::encode(self.consensus.cluster_version(), value).map(Bytes::from).map_err(needs_upgrade)
    }

    /// Refuses a value that a client has encoded, unless every member can decode it.
    pub fn check_readable(&self, encoded: &[u8]) -> Result<(), Failure> {
        let version = self.consensus.cluster_version();
        let is_newer = encoded.first().is_some_and(|&first| first > version.0);
        if is_newer { Err(needs_upgrade(FormatError::NeedsNewerVersion(version))) } else { Ok(()) }
    }

    /// Asks a majority to confirm that this worker still leads.
    pub fn confirm(&mut self) -> Option<ReadId> {
        self.consensus.read(self.now).ok()
    }

    pub fn age(&self, job: JobId) -> Duration {
        let clock = self.job_clocks.get(&job).or_else(|| self.job_copies.clock(job));
        clock.map_or(Duration::ZERO, |clock| clock.age + (self.now - clock.at))
    }

    /// Keeps a clock for each open job, and advances any that is behind the age recorded in the log.
    pub fn update_job_clocks(&mut self) {
        let clock = |open: &OpenJob| JobClock { age: self.age(open.job.id).max(open.age), at: self.now };
        self.job_clocks = self.open_jobs().map(|open| (open.job.id, clock(open))).collect();
    }
}
