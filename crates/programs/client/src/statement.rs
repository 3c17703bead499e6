//! Takes a SQL statement through its steps.
//!
//! A [`CheckedQuery`] is parsed first, and is then *bound*: its tables are opened, and it is planned against their
//! columns. From then on, [`CheckedQuery::advance`] returns one [`QueryStep`] after another. The caller runs each job,
//! because it knows how to show progress and when to cancel. Nearly every statement is one job. A tiny one has none, and the
//! planner process computes its rows. An earlier job is needed only for a subquery whose value planning needs, as in a LIMIT.
//!
//! Each cluster table is opened once, so all of a statement's jobs see the same version of it.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_control::protocol::{
    CatalogVersion, InputFingerprint, ReadTarget, RequestFingerprint, WorkerLiveness,
};
use tidewater_datasource::{decode_schema, encode_schema};
use tidewater_sql::{ExplainMode, StatementKind, StatementSummary};
use tidewater_types::{
    Failure, FailureKind, FileId, IoLimits, JobId, JobInput, Member, OutputDestination, QuorumRisk, SaveMode,
    TableManifest, TaskError,
};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};

use crate::fingerprint::{
    FoundInput, fingerprint, fingerprint_statement, is_known_empty, resolved, with_declarations,
    with_lake_columns,
};
use crate::options::JobOptions;
use crate::planner::{
    BindRequest, BoundStatement, Explanation, JobRequest, PlannerProgress, StoredTable, TableSource,
};
use crate::provenance::{PathInput, with_inputs};
use crate::query::PreparedJob;
use crate::table_names::{find, find_path};
use crate::target::TargetTable;
use crate::upload::upload_rows;
use crate::written_types::would_flatten;
use crate::{Client, Planner, QueryEnvironment, Result, TableSnapshot, run_blocking};

/// How long the inputs of a request that could not be planned are looked at, to see whether they are gone. A mount may hang.
const MAX_INPUT_CHECK_TIME: Duration = Duration::from_secs(30);
/// How often a statement starts again because the holders of an intermediate result were lost.
const MAX_RESTARTS: u32 = 2;

/// A statement that has been checked as far as it can be without a cluster.
pub struct CheckedQuery {
    sql: String,
    environment: QueryEnvironment,
    summary: StatementSummary,
    /// One entry for each of the summary's tables.
    tables: Vec<QueryTable>,
    bound: Option<BoundStatement>,
    target: Option<TargetTable>,
    /// The files of its intermediate jobs' results.
    result_files: Vec<FileId>,
    restarts: u32,
    needs_job: bool,
    /// What the earlier statements of its script have read.
    earlier_inputs: Vec<PathInput>,
    planner: Planner,
}

enum QueryTable {
    Path(String),
    /// It is `None` until the statement is bound. All spellings of a table's name share one snapshot.
    Cluster(Option<Arc<TableSnapshot>>),
}

pub enum QueryStep {
    /// The caller runs this job, and passes its id to [`CheckedQuery::add_result`].
    IntermediateJob(PreparedJob),
    /// The result of this job is the statement's.
    FinalJob(PreparedJob),
    Rows(LocalResult),
    /// The planner process computed the statement's rows, and they have been saved.
    Saved {
        rows: u64,
        manifest: TableManifest,
        risk: Option<QuorumRisk>,
    },
    /// The statement needed no rows, as DROP TABLE does not. The text says what happened.
    Done(String),
}

/// The rows that the planner process computes, as they are read.
pub struct LocalResult {
    pub schema: SchemaRef,
    planner: Planner,
}

impl LocalResult {
    pub async fn next(&self) -> Result<Option<RecordBatch>> {
        self.planner.next_rows().await
    }

    /// Computes the rows and discards them. Returns the line that EXPLAIN ANALYZE prints for them.
    pub async fn analyze(&self) -> Result<String> {
        let started = std::time::Instant::now();
        let mut rows = 0;
        while let Some(batch) = self.next().await? {
            rows += batch.num_rows();
        }
        Ok(Self::analysis(rows as u64, started))
    }

    /// The line that EXPLAIN ANALYZE prints for rows that have just been computed.
    pub fn analysis(rows: u64, started: std::time::Instant) -> String {
        format!("Rows computed in the client: {rows}, in {:.2} s", started.elapsed().as_secs_f64())
    }

    /// The iterator blocks, so it must be driven outside the runtime's own threads.
    pub fn batches(self) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<> {
        let runtime = Handle::current();
        std::iter::from_fn(move || runtime.block_on(self.next()).transpose())
    }
}

/// The workers that a statement is planned for.
#[derive(Default)]
pub struct PlanningTarget {
    pub workers: Vec<Member>,
    pub io_limits: IoLimits,
    pub can_lend: bool,
    pub is_encrypted: bool,
    /// The catalog's version when the workers were listed.
    pub as_of: CatalogVersion,
}

impl PlanningTarget {
    /// Describes the workers that are up now.
    pub async fn of(client: &Client) -> Result<Self> {
        let cluster = client.cluster().await?;
        // To a leader that was only just elected, healthy workers still appear to be joining.
        let usable = cluster.workers.into_iter().filter(|w| w.state != WorkerLiveness::Down && !w.draining);
        let (slow, fast): (Vec<_>, Vec<_>) = usable.partition(|worker| worker.slowness.is_some());
        // Slow workers get no tasks while there are others, so the plan has no part for them.
        let mut usable = if fast.is_empty() { slow } else { fast };
        usable.sort_by_key(|worker| worker.member.id != cluster.leader);
        let io_limits = IoLimits::median(&usable.iter().map(|worker| worker.io_limits).collect::<Vec<_>>());
        let can_lend = 2 * usable.iter().filter(|worker| worker.can_lend).count() > usable.len();
        let workers: Vec<_> = usable.into_iter().map(|worker| worker.member).collect();
        if workers.is_empty() {
            return Err(Failure::new(FailureKind::Refused, "every worker is down or draining").into());
        }
        let is_encrypted = client.leader.dialer.credentials().is_some_and(|it| it.encrypts());
        Ok(Self { workers, io_limits, can_lend, is_encrypted, as_of: cluster.as_of })
    }
}

impl CheckedQuery {
    /// Parses a statement, and binds it if that needs no cluster.
    pub async fn check(sql: String, environment: QueryEnvironment, planner: Planner) -> Result<Self> {
        let mut query = Self::parse(sql, environment, planner).await?;
        if query.cluster_table().is_none()
            && matches!(query.kind(), StatementKind::Query | StatementKind::Describe)
        {
            query.bind_to(Vec::new()).await?;
        }
        Ok(query)
    }

    async fn parse(sql: String, environment: QueryEnvironment, planner: Planner) -> Result<Self> {
        let summary = planner.summarize(&sql).await?;
        let table = |name: &String| {
            Ok(find_path(&environment.paths, name)?
                .map_or(QueryTable::Cluster(None), |path| QueryTable::Path(path.into())))
        };
        let tables = summary.tables.iter().map(table).collect::<Result<_>>()?;
        Ok(Self {
            sql,
            environment,
            summary,
            tables,
            bound: None,
            target: None,
            result_files: Vec::new(),
            restarts: 0,
            needs_job: false,
            earlier_inputs: Vec::new(),
            planner,
        })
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

    /// The table that its own text tells it to fill, spelled as in the catalog once it has been bound.
    pub fn written_table(&self) -> Option<&str> {
        let named =
            self.kind().target().filter(|_| !matches!(self.kind(), StatementKind::DropTable { .. }))?;
        Some(self.target.as_ref().map_or(named, |target| &target.name))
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
        if self.bound.is_some() {
            return Ok(());
        }
        if let Some(name) = self.summary.kind.target() {
            self.target = Some(TargetTable::find(name, &self.environment.paths, client).await?);
        }
        let mut listing = Vec::from_iter(self.environment.paths.iter().map(|(name, _)| name.clone()));
        if let Some(client) = client {
            self.planner.read_stored_files_with(client.file_opener()).await;
            if self.summary.kind == StatementKind::ShowTables {
                listing.extend(client.tables().await?.into_iter().map(|table| table.name));
            }
        }
        let mut opened = HashMap::new();
        for (name, table) in self.summary.tables.iter().zip(&mut self.tables) {
            if let QueryTable::Cluster(snapshot) = table {
                let client = client.ok_or_else(|| crate::no_table(name))?;
                let latest = TableSnapshot::open_for_sql(client, name).await?;
                let own_name = latest.name.clone();
                if opened.contains_key(&own_name) {
                    latest.close().await;
                } else {
                    opened.insert(own_name.clone(), Arc::new(latest));
                }
                *snapshot = opened.get(&own_name).cloned();
            }
        }
        // An insert goes only to the version whose columns it is planned for.
        if let StatementKind::Insert { name, .. } = &self.summary.kind
            && let Some(target) = &mut self.target
        {
            let position = self.summary.tables.iter().position(|table| table == name);
            target.version =
                position.and_then(|position| self.tables[position].snapshot()).map(|it| it.version);
        }
        listing.sort();
        listing.dedup();
        self.bind_to(listing).await
    }

    async fn bind_to(&mut self, listing: Vec<String>) -> Result<()> {
        let source = |table: &QueryTable| match table {
            QueryTable::Path(path) => TableSource::Path(path.clone()),
            QueryTable::Cluster(snapshot) => {
                TableSource::Stored(snapshot.as_deref().expect("it was opened").into())
            }
        };
        let tables = self.summary.tables.iter().cloned().zip(self.tables.iter().map(source)).collect();
        let request = BindRequest {
            sql: self.sql.clone(),
            tables,
            allowed: self.environment.allowed.clone(),
            time_zone: self.environment.time_zone.clone(),
            listing,
        };
        self.bound = Some(self.planner.bind(request).await?);
        Ok(())
    }

    fn bound(&self) -> &BoundStatement {
        self.bound.as_ref().expect("the statement has been bound")
    }

    /// Like the methods below, this needs the statement to be bound.
    pub fn result_schema(&self) -> Result<SchemaRef> {
        Ok(decode_schema(&self.bound().result_schema)?)
    }

    /// Refuses a result whose columns would have another shape once they are written. An INSERT takes that of its table.
    pub fn check_writable(&self) -> Result<()> {
        match (&self.bound().flattened_field, self.kind()) {
            (None, _) | (_, StatementKind::Insert { .. }) => Ok(()),
            (Some(field), _) => Err(would_flatten(field).into()),
        }
    }

    /// Where its rows go: to the table that it names, or else where the options say.
    pub fn destination(&self, options: &JobOptions) -> OutputDestination {
        let mut destination = options.destination.clone();
        if let Some(target) = &self.target {
            destination.table = Some(target.name.clone());
            destination.mode = target.save_mode(self.kind());
        }
        // Two spellings of a name open the table twice, and the earlier state is the one that must still hold.
        let snapshots = self.tables.iter().filter_map(QueryTable::snapshot);
        let read = snapshots.filter(|it| it.name == destination.table).map(TableSnapshot::state).min();
        if let (SaveMode::Replace, Some(read)) = (destination.mode, read) {
            destination.mode = SaveMode::ReplaceUnchanged(read);
        }
        destination
    }

    /// Whether this is a CREATE TABLE IF NOT EXISTS that has failed only because another client was faster. It has
    /// then done what it was asked to.
    pub fn was_created_meanwhile(&self, failure: &Failure) -> bool {
        self.target.as_ref().is_some_and(|target| target.was_created_meanwhile(self.kind(), failure))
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
        self.needs_job = !matches!(self.kind(), StatementKind::DropTable { .. });
    }

    /// Whether its rows come from a job, and not from the planner process.
    pub fn has_jobs(&self) -> bool {
        self.needs_job || !self.bound().is_tiny
    }

    pub fn fingerprint(&self, options: &JobOptions) -> RequestFingerprint {
        self.fingerprint_with(&self.found_inputs(), options)
    }

    /// If the statement reads `output`, returns a fingerprint that does not depend on the files there.
    pub async fn fingerprint_without(
        &self,
        output: &Path,
        options: &JobOptions,
    ) -> Result<Option<RequestFingerprint>> {
        let output = output.to_string_lossy();
        let mut inputs = self.found_inputs();
        let mut reads_output = false;
        for (table, (_, path)) in self.sources().enumerate() {
            if let Some(path) = path
                && let Some(others) = self.planner.fingerprint_outside(table, path, &output).await?
            {
                inputs[table] = FoundInput::Other(others);
                reads_output = true;
            }
        }
        Ok(reads_output.then(|| self.fingerprint_with(&inputs, options)))
    }

    fn found_inputs(&self) -> Vec<FoundInput> {
        let found = |(table, &files): (&QueryTable, _)| match table.snapshot() {
            Some(table) => {
                FoundInput::Cluster { name: table.name.clone().unwrap_or_default(), state: table.state() }
            }
            None if files == InputFingerprint::Absent => FoundInput::Empty,
            None => FoundInput::Other(files),
        };
        Vec::from_iter(self.tables.iter().zip(&self.bound().fingerprints).map(found))
    }

    fn fingerprint_with(&self, inputs: &[FoundInput], options: &JobOptions) -> RequestFingerprint {
        let paths = Vec::from_iter(self.sources().filter_map(|(_, path)| path));
        let destination = self.destination(options).table;
        let text = self.environment.request_text(&self.sql);
        let fingerprint = fingerprint_statement(&text, &paths, inputs, destination.as_deref(), options);
        self.bound.as_ref().map_or(fingerprint, |bound| {
            with_lake_columns(with_declarations(fingerprint, bound.declarations), bound.lake_columns)
        })
    }

    /// Plans the job for workers that need not exist, and describes it.
    pub async fn explain(&self, target: PlanningTarget, options: &JobOptions) -> Result<Explanation> {
        self.guard(self.planner.explain(self.request(target, options)?)).await
    }

    /// Starts a statement that has no jobs.
    pub async fn start_without_cluster(&self, options: &JobOptions) -> Result<LocalResult> {
        match self.planner.advance(self.request(PlanningTarget::default(), options)?).await? {
            PlannerProgress::Rows { schema } => self.local_result(&schema),
            PlannerProgress::Job { .. } => Err(Failure::internal("the statement needs a cluster").into()),
        }
    }

    /// Runs a statement up to its next step. A job is planned for the workers that are up now, from a sample of
    /// its input. The statement must stay open until its last step, and until any rows have been read.
    pub async fn advance(&mut self, client: &Client, options: &JobOptions) -> Result<QueryStep> {
        self.bind(Some(client)).await?;
        if let Some(target) = &self.target
            && let Some(outcome) = target.apply_without_rows(self.kind(), client).await?
        {
            return Ok(QueryStep::Done(outcome));
        }
        if self.destination(options).table.is_some() {
            self.check_writable()?;
        }
        let target = if self.has_jobs() { PlanningTarget::of(client).await? } else { Default::default() };
        let as_of = target.as_of;
        let progress = self.guard(self.planner.advance(self.request(target, options)?)).await?;
        Ok(match progress {
            PlannerProgress::Rows { schema } => {
                match (self.local_result(&schema)?, self.destination(options)) {
                    (rows, OutputDestination { table: None, .. }) => QueryStep::Rows(rows),
                    (rows, destination) => {
                        let declared = &self.summary.declared_timestamps;
                        let (manifest, risk) =
                            upload_rows(client, destination, rows.schema.clone(), declared, rows.batches())
                                .await?;
                        QueryStep::Saved { rows: manifest.rows(), manifest, risk }
                    }
                }
            }
            PlannerProgress::Job { planned, is_final } => {
                let snapshot = |table: usize| self.tables[table].snapshot();
                let (mut plan, tables) = (planned.plan, planned.tables);
                if is_final {
                    plan.result_schema = with_inputs(plan.result_schema, &self.path_inputs());
                }
                // The leader takes a version without files as a request to list them, so an empty input names none.
                let read = |(input, &table): (&JobInput, &usize)| {
                    snapshot(table).filter(|_| !input.files.is_empty()).map(|it| it.version)
                };
                let mut reads = Vec::from_iter(plan.all_inputs().zip(&tables).map(read));
                // The leader must still know that the job reads such a table, so its version follows the inputs'.
                for version in tables.iter().filter_map(|&table| snapshot(table)).map(|it| Some(it.version)) {
                    if !reads.contains(&version) {
                        reads.push(version);
                    }
                }
                // The leader can list a cluster table's files itself, which keeps the plan small. But it would
                // include those of later inserts, and the jobs of one statement must all read the same rows.
                if !self.bound().has_prerequisite {
                    let stored = plan.all_inputs_mut().zip(&reads).filter(|(_, version)| version.is_some());
                    stored.for_each(|(input, _)| input.files = Default::default());
                }
                let job = PreparedJob {
                    plan,
                    min_disk: planned.min_disk,
                    reads,
                    fingerprint: self.fingerprint(options),
                    as_of,
                    statement: None,
                    snapshots: if is_final { self.take_snapshots() } else { Vec::new() },
                };
                if is_final { QueryStep::FinalJob(job) } else { QueryStep::IntermediateJob(job) }
            }
        })
    }

    /// Gives a statement the result of its intermediate job, which has succeeded.
    pub async fn add_result(&mut self, client: &Client, job: JobId) -> Result<()> {
        let result = TableSnapshot::open(client, ReadTarget::Result(job)).await?;
        self.result_files.extend(result.manifest().files.iter().map(|file| file.id));
        // From here on the lease keeps the files, so they go soon even if this client dies.
        client.release(job).await;
        self.planner.read_stored_files_with(client.file_opener()).await;
        let outcome = result.lease.guard(self.planner.add_result((&result).into())).await;
        result.close().await;
        outcome
    }

    /// Whether [`Self::restart`] may get past the failure: an intermediate result was lost, or an input file was touched,
    /// as by `chmod`. A failure has no field for its file, but names it.
    pub fn can_restart_after(&self, failure: &Failure) -> bool {
        let unreadable = |&file| TaskError::FileUnreadable { file, detail: String::new() }.to_string();
        self.restarts < MAX_RESTARTS
            && (tidewater_datasource::is_touched_file(failure)
                || self.result_files.iter().map(unreadable).any(|text| failure.message.contains(&text)))
    }

    /// Binds the statement anew, and keeps nothing of its earlier steps, since its input may have changed. The caller
    /// must know that the statement has published nothing, and never will.
    pub async fn restart(&mut self, client: &Client) -> Result<()> {
        let parsed = Self::parse(self.sql.clone(), self.environment.clone(), self.planner.renewed()).await?;
        let restarts = self.restarts + 1;
        let earlier_inputs = std::mem::take(&mut self.earlier_inputs);
        std::mem::replace(self, Self { restarts, earlier_inputs, needs_job: self.needs_job, ..parsed })
            .close()
            .await;
        self.bind(Some(client)).await
    }

    /// Returns the fingerprint of a request that could not be planned. It may still be a retry: its input may
    /// have been removed, or replaced by the job's own result. `cause` is why it could not be planned.
    pub async fn fingerprint_unplanned(
        client: &Client,
        sql: &str,
        environment: QueryEnvironment,
        options: &JobOptions,
        planner: Planner,
        cause: &Failure,
    ) -> Result<RequestFingerprint> {
        let timeout = planner.timeout().min(MAX_INPUT_CHECK_TIME);
        let text = environment.request_text(sql);
        let Ok(mut query) = Self::parse(sql.into(), environment, planner).await else {
            return Ok(fingerprint(&text, &[], InputFingerprint::Unreadable, options));
        };
        // Planning that has reached its limits would only reach them again.
        if cause.kind != FailureKind::Refused && query.bind(Some(client)).await.is_ok() {
            let fingerprint = query.fingerprint(options);
            query.close().await;
            return Ok(fingerprint);
        }
        let deadline = Instant::now() + timeout;
        let mut inputs = Vec::new();
        for (name, path) in query.sources() {
            inputs.push(match path.map(String::from) {
                None => match find(&client.tables().await?, name, |summary| &summary.name)? {
                    Some(table) => FoundInput::Cluster { name: table.name.clone(), state: table.state() },
                    None => FoundInput::Other(InputFingerprint::Absent),
                },
                Some(path) => {
                    match timeout_at(deadline, run_blocking(move || Ok(is_known_empty(&path)))).await {
                        Ok(Ok(true)) => FoundInput::Other(InputFingerprint::Absent),
                        _ => FoundInput::Other(InputFingerprint::Unreadable),
                    }
                }
            });
        }
        Ok(query.fingerprint_with(&inputs, options))
    }

    /// Releases the tables. Otherwise they stay until their leases expire.
    pub async fn close(mut self) {
        futures::future::join_all(self.take_snapshots().into_iter().map(TableSnapshot::close)).await;
    }

    fn take_snapshots(&mut self) -> Vec<TableSnapshot> {
        let tables = self.tables.iter_mut().filter_map(|table| match table {
            QueryTable::Cluster(snapshot) => snapshot.take().and_then(Arc::into_inner),
            QueryTable::Path(_) => None,
        });
        tables.collect()
    }

    fn local_result(&self, schema: &[u8]) -> Result<LocalResult> {
        let schema = decode_schema(schema)?;
        Ok(LocalResult { schema, planner: self.planner.clone() })
    }

    fn request(&self, target: PlanningTarget, options: &JobOptions) -> Result<JobRequest> {
        if options.overrides.input_size.is_some() && self.summary.explain != ExplainMode::Plan {
            return Err(Failure::invalid("--input-size is only for EXPLAIN, which runs nothing").into());
        }
        let PlanningTarget { workers, io_limits, can_lend, is_encrypted, .. } = target;
        Ok(JobRequest {
            workers,
            io_limits,
            can_lend,
            is_encrypted,
            destination: self.destination(options),
            overrides: options.overrides,
            needs_job: self.needs_job || options.overrides.input_size.is_some(),
        })
    }

    /// Gives up on work that reads from the cluster once no majority answers.
    async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        match self.tables.iter().filter_map(QueryTable::snapshot).next() {
            Some(snapshot) => snapshot.lease.guard(work).await,
            None => work.await,
        }
    }
}

impl QueryTable {
    fn snapshot(&self) -> Option<&TableSnapshot> {
        if let Self::Cluster(snapshot) = self { snapshot.as_deref() } else { None }
    }
}

impl From<&TableSnapshot> for StoredTable {
    fn from(snapshot: &TableSnapshot) -> Self {
        Self { files: snapshot.source().files, schema: encode_schema(&snapshot.schema()) }
    }
}
