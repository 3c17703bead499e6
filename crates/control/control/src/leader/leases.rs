//! Leases, which let the leader clean up retired versions, unread results, and abandoned uploads, statements and
//! temporary tables.
//!
//! Only the leader tracks leases, so they cost no log entries. A new leader cannot know who held a lease, so
//! it acts as if every lease had just been renewed, unless [the log says otherwise](super::inherited_readers).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{
    ByteCount, Failure, JobId, NameAction, NameChange, ObjectKind, Statement, StatementState,
};

use super::inherited_readers::InheritedReaders;
use crate::catalog::{CatalogCommand, TableStatus, refusal};
use crate::context::ControlContext;
use crate::protocol::{CatalogVersion, LEASE_DURATION, NameRequest, ReaderId};

/// This gives a job's client time to open a result that another job replaces immediately.
const RETIRED_RETENTION: Duration = Duration::from_secs(2);
/// How long an unnamed result waits for a reader. The catalog's memory budget limits how many do.
const UNNAMED_RETENTION: Duration = Duration::from_secs(600);
/// The files of a direct output stay for this long, and cannot be published without their listings, which are small.
const DIRECT_OUTPUT_RETENTION: Duration = Duration::from_secs(3600);
/// All the results that a new leader inherits expire together, and each takes a log entry.
const MAX_RELEASES_PER_PASS: usize = 256;
/// Temporary tables outlast a short sleep of their client's machine.
const TEMPORARY_RETENTION: Duration = Duration::from_secs(600);
const MAX_LEASES: usize = 4096;

pub(super) struct Leases {
    /// The readers' leases, each with its expiry time.
    readers: BTreeMap<(CatalogVersion, ReaderId), Duration>,
    uploads: BTreeMap<JobId, Duration>,
    statements: BTreeMap<JobId, Duration>,
    temporary_schemas: BTreeMap<String, Duration>,
    inherited: InheritedReaders,
    /// For each unnamed or retired version, its status and when this leader first saw that status.
    noticed: BTreeMap<CatalogVersion, (TableStatus, Duration)>,
    /// The versions whose purge has been proposed. They can get no new leases.
    forgetting: BTreeSet<CatalogVersion>,
}

pub(super) enum Hold {
    Granted,
    /// The reader must ask again in a moment.
    Pending,
    /// The version no longer exists.
    Gone,
}

impl Leases {
    pub fn new(cx: &ControlContext) -> Self {
        Self {
            readers: BTreeMap::new(),
            uploads: BTreeMap::new(),
            statements: BTreeMap::new(),
            temporary_schemas: BTreeMap::new(),
            inherited: InheritedReaders::new(cx),
            noticed: BTreeMap::new(),
            forgetting: BTreeSet::new(),
        }
    }

    /// Begins or renews a lease.
    pub fn hold(
        &mut self,
        cx: &ControlContext,
        version: CatalogVersion,
        reader: ReaderId,
    ) -> Result<Hold, Failure> {
        if !self.can_keep(cx, version) {
            return Ok(Hold::Gone);
        }
        if self.readers.len() >= MAX_LEASES && !self.readers.contains_key(&(version, reader)) {
            return Err(refusal(format!("{MAX_LEASES} readers have tables open: try again later")));
        }
        self.readers.insert((version, reader), cx.uptime + LEASE_DURATION);
        Ok(if self.inherited.admit(cx, version) { Hold::Granted } else { Hold::Pending })
    }

    /// Whether the version exists, and its purge has not been proposed.
    pub fn can_keep(&self, cx: &ControlContext, version: CatalogVersion) -> bool {
        cx.catalog.tables.get(version).is_some() && !self.forgetting.contains(&version)
    }

    pub fn close(&mut self, version: CatalogVersion, reader: ReaderId) {
        self.readers.remove(&(version, reader));
    }

    pub fn renew_upload(&mut self, cx: &ControlContext, id: JobId) {
        self.uploads.insert(id, cx.uptime + LEASE_DURATION);
    }

    pub fn renew_statement(&mut self, cx: &ControlContext, id: JobId) {
        self.statements.entry(id).and_modify(|until| *until = cx.uptime + LEASE_DURATION);
    }

    pub fn renew_schema(&mut self, cx: &ControlContext, name: &str) {
        if cx.catalog.is_session_in_use(name) {
            self.temporary_schemas.insert(name.into(), cx.uptime + TEMPORARY_RETENTION);
        }
    }

    pub fn expire(&mut self, cx: &mut ControlContext) {
        self.readers.retain(|_, until| cx.uptime < *until);
        let uploads = cx.catalog.jobs.unfinished();
        self.uploads = uploads
            .map(|id| (id, self.uploads.get(&id).copied().unwrap_or(cx.uptime + LEASE_DURATION)))
            .collect();
        let now = cx.uptime;
        for (&id, _) in self.uploads.iter().filter(|(_, until)| now >= **until) {
            cx.propose(&CatalogCommand::Abandon(id));
        }
        self.inherited.log(cx);
        self.expire_statements(cx);
        cx.unlogged.expire_results(now);
        self.expire_schemas(cx);
    }

    fn expire_schemas(&mut self, cx: &mut ControlContext) {
        self.temporary_schemas.retain(|name, _| cx.catalog.is_session_in_use(name));
        for name in cx.catalog.temporary_schemas() {
            self.temporary_schemas.entry(name.into()).or_insert(cx.uptime + TEMPORARY_RETENTION);
        }
        if let Some((name, _)) = self.temporary_schemas.iter().find(|(_, until)| cx.uptime >= **until) {
            let action = NameAction::Drop { kind: ObjectKind::Schema, cascades: true };
            let (as_of, change) = (cx.catalog.version, NameChange { name: name.clone(), action });
            let request =
                NameRequest { id: JobId(as_of.0), as_of, change, scope: Default::default(), finishes: None };
            cx.propose(&CatalogCommand::ChangeName(request.into()));
        }
    }

    /// Ends the statements that wait only for a client which has fallen silent.
    fn expire_statements(&mut self, cx: &mut ControlContext) {
        let all = || cx.catalog.statements.iter().chain(cx.unlogged.statements.iter());
        let waiting = || all().filter(|it| it.state == StatementState::InClient);
        let expiry = |id| self.statements.get(&id).copied().unwrap_or(cx.uptime + LEASE_DURATION);
        self.statements = waiting().map(|it| (it.id, expiry(it.id))).collect();
        let is_abandoned = |it: &&Statement| {
            cx.uptime >= self.statements[&it.id] && !it.jobs.iter().any(|&job| cx.open_job(job).is_some())
        };
        for statement in Vec::from_iter(waiting().filter(is_abandoned).cloned()) {
            let state =
                StatementState::Unknown("its client was killed or cut off before it confirmed that".into());
            let statement = Statement { state, ..statement };
            if cx.unlogged.statements.find(statement.id).is_some() {
                cx.unlogged.record_statement(statement.clone());
            }
            if cx.catalog.statements.find(statement.id).is_some() {
                cx.propose(&CatalogCommand::RecordStatement(statement.into()));
            }
        }
    }

    pub fn expire_versions(&mut self, cx: &mut ControlContext) {
        let tables = &cx.catalog.tables;
        let jobs = &cx.catalog.jobs;
        self.noticed
            .retain(|&version, (was, _)| tables.get(version).is_some_and(|table| table.status == *was));
        self.forgetting.retain(|&it| tables.get(it).is_some() && !jobs.pins(it));
        let mut commands = Vec::new();
        let mut forget = Vec::new();
        for (version, table) in tables.iter().rev().filter(|(_, table)| table.status != TableStatus::Named) {
            let age = cx.uptime - self.noticed.entry(version).or_insert((table.status, cx.uptime)).1;
            if table.status == TableStatus::Unnamed {
                let retention = if jobs.is_direct_output(table.made_by) {
                    DIRECT_OUTPUT_RETENTION
                } else {
                    UNNAMED_RETENTION
                };
                if age >= retention && commands.len() < MAX_RELEASES_PER_PASS {
                    commands.push(CatalogCommand::Release(table.made_by));
                }
            } else if age >= RETIRED_RETENTION && !self.may_be_read(cx, version) && !jobs.pins(version) {
                forget.push(version);
            }
        }
        if !forget.is_empty() {
            self.forgetting.extend(&forget);
            commands.push(CatalogCommand::Purge(forget));
        }
        for command in commands {
            cx.propose(&command);
        }
    }

    /// Returns the footprint of the retired versions that nobody is known to need, and that will soon be purged.
    pub fn purgeable_footprint(&self, cx: &ControlContext) -> ByteCount {
        let retired = cx.catalog.tables.iter().filter(|(_, table)| table.status == TableStatus::Retired);
        let unused = retired.filter(|&(version, _)| !self.is_used(cx, version));
        ByteCount(unused.map(|(_, table)| table.footprint() as u64).sum())
    }

    /// Whether a job or a reader is known to need the version.
    pub fn is_used(&self, cx: &ControlContext, version: CatalogVersion) -> bool {
        self.has_reader(cx, version) || cx.catalog.jobs.pins(version)
    }

    fn may_be_read(&self, cx: &ControlContext, version: CatalogVersion) -> bool {
        self.inherited.may_read(cx, version) || self.has_reader(cx, version)
    }

    fn has_reader(&self, cx: &ControlContext, version: CatalogVersion) -> bool {
        self.readers.range((version, ReaderId(0))..=(version, ReaderId(u64::MAX))).next().is_some()
            || cx.unlogged.jobs.pins(version)
    }
}
