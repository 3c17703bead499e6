//! Takes a SQL statement through its steps.
//!
//! A [`CheckedQuery`] is parsed first, and is then *bound*: its tables are opened, and it is planned against their
//! columns. From then on, [`CheckedQuery::run`] takes one [`QueryStep`] after another. A [`Frontend`] runs each job,
//! because it knows how to show progress and when to cancel. Nearly every statement is one job. A tiny one has none, and the
//! planner process computes its rows. An earlier job is needed only for a subquery whose value planning needs, as in a LIMIT,
//! and by a change such as DELETE, which first finds the files that it affects.
//!
//! Its cluster tables are opened once, at one version of the catalog, and all its jobs see them as they were then.

mod changes;
mod cluster_alterations;
mod driver;
mod fingerprints;
mod lake_actions;
mod lake_digest;
mod lake_requests;
mod local_result;
mod locations;
mod names;
mod planning_target;
mod steps;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use tidewater_datasource::{decode_schema, encode_schema};
use tidewater_sql::{ExplainMode, StatementKind, StatementSummary};
use tidewater_types::{Alteration, Definition, Failure, FileId, Namespace, OutputDestination, SaveMode};

use self::changes::LakeProgress;
pub use self::driver::Frontend;
pub use self::local_result::LocalResult;
pub use self::planning_target::PlanningTarget;
pub use self::steps::{LastStep, QueryStep};
use crate::fingerprint::resolved;
use crate::names::{NewName, Resolver};
use crate::options::JobOptions;
use crate::planner::{BindRequest, BoundStatement, ChangeEffect, StoredTable, TableSource};
use crate::provenance::PathInput;
use crate::request_claim::RequestClaim;
use crate::target::TargetTable;
use crate::written_types::with_partition_marks;
use crate::{Client, JobIdentity, Planner, QueryEnvironment, Result, TableSnapshot, run_blocking};

/// A statement that has been checked as far as it can be without a cluster.
pub struct CheckedQuery {
    sql: String,
    /// The text with the definitions of its views and macros in their place, once it has been bound.
    expanded: String,
    environment: QueryEnvironment,
    /// That of the text as the user gave it.
    given_summary: StatementSummary,
    /// That of the expanded text.
    summary: StatementSummary,
    names: Resolver,
    /// The views and macros that it uses.
    definitions: BTreeMap<(Namespace, String), Definition>,
    /// The rows of the tables of `information_schema` that it reads.
    listed_rows: BTreeMap<String, crate::names::ListedRows>,
    /// The path of the table that it changes, unless that is the cluster's own.
    lake_path: Option<String>,
    saved_as: Option<NewName>,
    /// One entry for each of the summary's tables.
    tables: Vec<QueryTable>,
    bound: Option<BoundStatement>,
    target: Option<TargetTable>,
    lake: LakeProgress,
    identity: JobIdentity,
    /// The request that the cluster knows under its id. It is fetched only if views or macros may matter.
    first_try: Option<crate::RequestFingerprint>,
    /// Its claim on that id, once the cluster has it.
    claim: Option<RequestClaim>,
    /// Whether this attempt has come as far as a commit to a lake table, in any of its tries.
    has_sent_commit: bool,
    effect: ChangeEffect,
    /// How often it has started again because another statement changed its table.
    conflicts: u32,
    /// The files of its intermediate jobs' results.
    result_files: Vec<FileId>,
    restarts: u32,
    needs_job: bool,
    /// See [`Self::set_output_partitions`].
    output_partitions: Vec<usize>,
    /// Whether an earlier try has met a row that is too long to be sorted by those.
    has_long_row: bool,
    /// See [`Self::allow_unlogged_job`]. It becomes false if the job is too large for that.
    may_skip_log: bool,
    /// What the earlier statements of its script have read.
    earlier_inputs: Vec<PathInput>,
    planner: Planner,
}

enum QueryTable {
    Path(String),
    /// It is `None` until the statement is bound. All spellings of a table's name share one snapshot.
    Cluster(Option<Arc<TableSnapshot>>),
}

impl CheckedQuery {
    /// Parses a statement, and binds it if that needs no cluster.
    pub async fn check(sql: String, environment: QueryEnvironment, planner: Planner) -> Result<Self> {
        let mut query = Self::parse(sql, environment, planner).await?;
        if query.cluster_table().is_none()
            && query.summary.calls.is_empty()
            && matches!(query.kind(), StatementKind::Query | StatementKind::Describe)
        {
            query.bind_opened().await?;
        }
        Ok(query)
    }

    pub async fn parse(sql: String, environment: QueryEnvironment, planner: Planner) -> Result<Self> {
        let summary = planner.summarize(&sql, environment.names()).await?;
        let mut query = Self {
            expanded: sql.clone(),
            sql,
            environment,
            given_summary: summary.clone(),
            summary,
            names: Resolver::default(),
            definitions: BTreeMap::new(),
            listed_rows: BTreeMap::new(),
            lake_path: None,
            saved_as: None,
            first_try: None,
            claim: None,
            has_sent_commit: false,
            tables: Vec::new(),
            bound: None,
            target: None,
            lake: LakeProgress::default(),
            identity: JobIdentity::new(None),
            effect: ChangeEffect::default(),
            conflicts: 0,
            result_files: Vec::new(),
            restarts: 0,
            needs_job: false,
            output_partitions: Vec::new(),
            has_long_row: false,
            may_skip_log: false,
            earlier_inputs: Vec::new(),
            planner,
        };
        query.locate_tables().map(|()| query)
    }

    pub fn kind(&self) -> &StatementKind {
        &self.summary.kind
    }

    pub fn explain_mode(&self) -> ExplainMode {
        self.summary.explain
    }

    /// Whether it reads or changes any table.
    pub fn has_tables(&self) -> bool {
        !self.tables.is_empty() || self.kind().target().is_some()
    }

    /// The cluster table that its own text tells it to fill, spelled as in the catalog once it has been bound.
    pub fn written_table(&self) -> Option<&str> {
        let named = self.kind().target().filter(|_| !self.kind().only_changes_names())?;
        self.changed_path().is_none().then(|| self.target.as_ref().map_or(named, |target| &target.name))
    }

    /// Whether running the bound statement twice may leave another table than running it once.
    pub fn is_cumulative(&self) -> bool {
        let mut snapshots = self.tables.iter().filter_map(QueryTable::snapshot);
        matches!(self.kind(), StatementKind::Insert { .. } | StatementKind::Change { .. })
            || matches!(
                self.kind(),
                StatementKind::CreateTable { if_exists: tidewater_sql::IfExists::Replace, .. }
            ) && (self.replaces_own_input()
                || snapshots.any(|it| it.name.is_some() && it.name.as_deref() == self.written_table()))
    }

    /// The first table that it reads and that was not given by a path.
    pub fn cluster_table(&self) -> Option<&str> {
        self.sources().find(|(_, path)| path.is_none()).map(|(name, _)| name)
    }

    /// The name of each table that it reads, with its path if it has one.
    fn sources(&self) -> impl Iterator<Item = (&str, Option<&str>)> {
        self.summary.tables.iter().zip(&self.tables).map(|(name, table)| match table {
            QueryTable::Path(path) => (name.as_str(), Some(path.as_str())),
            QueryTable::Cluster(_) => (name.as_str(), None),
        })
    }

    /// Opens the statement's cluster tables and plans it, unless that has been done.
    pub async fn bind(&mut self, client: Option<&Client>) -> Result<()> {
        if self.bound.is_some()
            && self.environment.save.is_some()
            && self.kind().target().is_none()
            && self.saved_as.is_none()
        {
            // It reads nothing of the cluster's, and so was bound before there was a client.
            return self.resolve_names(client).await;
        }
        while self.bound.is_none() {
            self.try_to_bind(client).await?;
        }
        Ok(())
    }

    /// Leaves the statement unbound if its table got another path meanwhile, as the two methods that it calls do.
    async fn try_to_bind(&mut self, client: Option<&Client>) -> Result<()> {
        self.resolve_names(client).await?;
        if let Some(path) = self.lake_path.clone() {
            return self.bind_to_lake(&path, client).await;
        }
        self.check_applies_to_cluster_table()?;
        if let Some(client) = client.filter(|_| self.identity.repeatable && !self.definitions.is_empty()) {
            self.first_try = client.job_fingerprint(self.identity.id).await?;
        }
        self.bind_tables(client).await
    }

    fn check_applies_to_cluster_table(&self) -> Result<(), Failure> {
        let (what, advice) = match self.kind() {
            StatementKind::CreateTable { .. } if !self.summary.partition_by.is_empty() => {
                ("PARTITIONED BY", "")
            }
            StatementKind::Alter { name, .. } | StatementKind::Vacuum { name, .. }
                if self.target.as_ref().is_some_and(|it| it.version.is_none()) =>
            {
                return Err(Failure::invalid(format!("there is no table \"{name}\"")).for_now());
            }
            StatementKind::Alter { alteration: Alteration::Restore(_), .. } => ("RESTORE", ""),
            StatementKind::Alter { .. } => {
                ("this change", ". For a cluster's own, use CREATE OR REPLACE TABLE … AS SELECT")
            }
            StatementKind::Vacuum { .. } => ("VACUUM", ". A cluster deletes its own old files"),
            _ => return Ok(()),
        };
        Err(Failure::invalid(format!("{what} is only for Delta and Iceberg tables{advice}")))
    }

    async fn bind_tables(&mut self, client: Option<&Client>) -> Result<()> {
        if !self.open_tables(client).await? {
            return Ok(());
        }
        if let Some(client) = client {
            self.planner.read_stored_files_with(client.file_opener()).await;
        }
        if let StatementKind::Show(shown) = self.kind() {
            let rows =
                crate::names::shown_rows(shown, &self.environment, client, &self.planner.renewed()).await?;
            self.listed_rows.insert(tidewater_sql::SHOWN_ROWS.into(), rows);
        }
        self.check_added_columns()?;
        self.check_partition_clause()?;
        // Only as jobs do swaps take turns, and only a job tells the cluster that an alteration writes no new rows.
        self.needs_job |= self.swapped_snapshot().is_some() || self.is_restated_alteration();
        self.bind_opened().await
    }

    /// The cluster table that it inserts into, or whose rows it changes.
    fn changed_snapshot(&self) -> Option<&TableSnapshot> {
        let (StatementKind::Insert { name, .. } | StatementKind::Change { name, .. }) = self.kind() else {
            return None;
        };
        self.tables[self.summary.tables.iter().position(|table| table == name)?].snapshot()
    }

    /// The cluster table that it both reads and writes. Its commit is then a swap, so that it cannot miss the rows of another such statement.
    fn swapped_snapshot(&self) -> Option<&TableSnapshot> {
        let table = self.changed_snapshot()?;
        let spellings =
            self.tables.iter().filter_map(QueryTable::snapshot).filter(|it| it.name == table.name);
        let is_read = spellings.count() > usize::from(self.summary.lists_unread_target);
        (is_read || matches!(self.kind(), StatementKind::Change { .. })).then_some(table)
    }

    async fn bind_opened(&mut self) -> Result<()> {
        let request = self.bind_request().expect("the tables have been opened");
        self.bound = Some(self.planner.bind(request).await?);
        Ok(())
    }

    /// Returns `None` if a cluster table has not been opened.
    fn bind_request(&self) -> Option<BindRequest> {
        let source = |(key, table): (&String, &QueryTable)| match table {
            QueryTable::Path(path) => Some((key.clone(), TableSource::Path(path.clone()))),
            QueryTable::Cluster(snapshot) => {
                Some((key.clone(), TableSource::Stored(snapshot.as_deref()?.into())))
            }
        };
        let tables = self.summary.tables.iter().zip(&self.tables).map(source).collect::<Option<_>>()?;
        Some(BindRequest {
            sql: self.expanded.clone(),
            names: self.environment.names(),
            kind: self.kind().clone(),
            tables,
            allowed: self.environment.allowed.clone(),
            // In another zone, a query gives other types to the timestamps that it only copies.
            time_zone: self.environment.time_zone.clone().filter(|_| !self.is_restated_alteration()),
            only_describes: self.environment.only_describes,
            listed_rows: self.listed_rows.clone(),
        })
    }

    fn bound(&self) -> &BoundStatement {
        self.bound.as_ref().expect("the statement has been bound")
    }

    /// Like the methods below, this needs the statement to be bound.
    pub fn result_schema(&self) -> Result<SchemaRef> {
        Ok(decode_schema(&self.bound().result_schema)?)
    }

    /// Where its rows go: to the table that it names, or else where the options say.
    pub fn destination(&self, options: &JobOptions) -> OutputDestination {
        let mut destination = options.destination.clone();
        if let Some(NewName { name, scope }) = self.saved_as.clone() {
            destination.table = Some(name);
            destination.scope = scope;
        }
        if let Some(target) = &self.target {
            destination.scope = target.scope;
            destination.table = Some(target.name.clone());
            destination.mode = target.save_mode(self.kind());
            destination.accepts_existing = self.accepts_existing_table();
        }
        if let Some(table) = self.swapped_snapshot() {
            destination.mode = SaveMode::Swap(table.state());
        }
        let mut snapshots = self.tables.iter().filter_map(QueryTable::snapshot);
        let read = snapshots.find(|it| it.name == destination.table);
        if let (SaveMode::Replace, Some(read)) = (destination.mode, read) {
            destination.mode = SaveMode::ReplaceUnchanged(read.state());
        }
        // Only a new table takes its replicas from the options. An early release allowed one, but new rows get two.
        let kept = read.filter(|_| self.is_restated_alteration()).or(self.changed_snapshot());
        if let Some(own) = kept.and_then(|it| it.wanted_replicas) {
            destination.replicas = own.max(2);
        }
        destination
    }

    /// Counts these as its input too, since they may have reached it through a table of the cluster.
    pub fn set_earlier_inputs(&mut self, inputs: Vec<PathInput>) {
        self.earlier_inputs = inputs;
    }

    /// The tables that it reads by their paths, after the earlier inputs.
    pub fn path_inputs(&self) -> Vec<PathInput> {
        let own = self.bound().path_inputs.iter().filter(|input| !self.earlier_inputs.contains(input));
        Vec::from_iter(self.earlier_inputs.iter().chain(own).cloned())
    }

    /// Whether one of the earlier inputs may have had files in `output`.
    pub async fn follows_reader_of(&self, output: &Path) -> Result<bool> {
        let (inputs, output) = (self.earlier_inputs.clone(), output.to_string_lossy().into_owned());
        run_blocking(move || {
            let output = resolved(&output);
            Ok(inputs.iter().any(|input| input.overlaps(&output)))
        })
        .await
    }

    /// Makes even a tiny statement a job, which the cluster finishes without its client and recognizes in a retry.
    pub fn require_job(&mut self) {
        self.needs_job = !self.kind().only_changes_names();
    }

    /// Whether its rows come from a job, and not from the planner process.
    pub fn has_jobs(&self) -> bool {
        !self.kind().only_changes_names() && (self.needs_job || !self.bound().is_tiny)
    }

    /// Releases the tables. Otherwise they stay until their leases expire.
    pub async fn close(mut self) {
        if let LakeProgress::Rewriting(target) = &mut self.lake {
            target.discard_staging().await;
        }
        futures::future::join_all(self.take_snapshots().into_iter().map(TableSnapshot::close)).await;
    }

    fn take_snapshots(&mut self) -> Vec<TableSnapshot> {
        let tables = self.tables.iter_mut().filter_map(|table| match table {
            QueryTable::Cluster(snapshot) => snapshot.take().and_then(Arc::into_inner),
            QueryTable::Path(_) => None,
        });
        tables.collect()
    }
}

impl QueryTable {
    fn snapshot(&self) -> Option<&TableSnapshot> {
        if let Self::Cluster(snapshot) = self { snapshot.as_deref() } else { None }
    }
}

impl From<&TableSnapshot> for StoredTable {
    fn from(snapshot: &TableSnapshot) -> Self {
        Self {
            files: snapshot.source().files.to_vec(),
            schema: encode_schema(&with_partition_marks(&snapshot.schema())),
        }
    }
}
