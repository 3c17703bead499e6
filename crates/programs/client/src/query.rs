//! Checks SQL, plans it and submits the job.

use std::time::{SystemTime, UNIX_EPOCH};

use tidewater_control::protocol::{
    CatalogVersion, ClientRequest, InputFingerprint, JobSubmission, ReadTarget, RequestFingerprint,
    WorkerState,
};
use tidewater_datasource::AllowedPaths;
use tidewater_planner::{CostEstimate, PlanOverrides, PlannedJob};
use tidewater_sql::ExplainMode;
use tidewater_types::{
    Failure, FailureKind, IoLimits, JobId, JobMetadata, JobPlan, Member, OutputDestination,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::fingerprint::fingerprint;
use crate::planner::{BoundStatement, JobRequest};
use crate::table_names::{find, find_path};
use crate::{Client, Planner, Result, TableSnapshot, unexpected_reply};

/// A job's id, which the client chooses before it submits the job.
#[derive(Clone, Copy, Debug)]
pub struct JobIdentity {
    pub id: JobId,
    /// Whether the id comes from a request id, so that a client may submit the same job again.
    pub repeatable: bool,
}

impl JobIdentity {
    /// Derives the id from a request id. Without one, the id is random.
    pub fn new(request_id: Option<&str>) -> Self {
        let id = request_id.map_or_else(rand::random, |request| xxh3_64(request.as_bytes()));
        Self { id: JobId(id), repeatable: request_id.is_some() }
    }
}

/// SQL that has been checked as far as is possible without a cluster.
pub struct CheckedQuery {
    sql: String,
    table: String,
    /// This is `None` if the query reads a cluster table.
    bound: Option<BoundInput>,
    planner: Planner,
}

/// A statement that the planner process has checked against its files, and still holds.
struct BoundInput {
    explain: ExplainMode,
    /// This is `None` for a cluster table.
    path: Option<String>,
    state: InputFingerprint,
}

#[derive(Clone, Debug)]
pub struct JobOptions {
    pub destination: OutputDestination,
    pub overrides: PlanOverrides,
}

/// A job that is ready to submit.
pub struct PreparedJob {
    pub explain: ExplainMode,
    pub fingerprint: RequestFingerprint,
    planned: PlannedJob,
    label: JobMetadata,
    as_of: CatalogVersion,
    /// Holds a lease on the input table until the job has pinned its files.
    input: Option<TableSnapshot>,
}

impl CheckedQuery {
    /// Checks SQL. `paths` lists external tables by name and path, and they hide cluster tables of the same
    /// name.
    pub async fn check(sql: String, paths: Vec<(String, String)>, planner: Planner) -> Result<Self> {
        Self::check_within(sql, paths, AllowedPaths::unrestricted(), planner).await
    }

    /// Like [`CheckedQuery::check`], on behalf of a user who may read only the `allowed` paths.
    pub async fn check_within(
        sql: String,
        paths: Vec<(String, String)>,
        allowed: AllowedPaths,
        planner: Planner,
    ) -> Result<Self> {
        let table = planner.table_name(&sql).await?;
        let bound = match find_path(&paths, &table)? {
            Some(path) => {
                let BoundStatement { explain, state, .. } = planner.bind_path(&sql, path, &allowed).await?;
                Some(BoundInput { explain, path: Some(path.into()), state })
            }
            None => None,
        };
        Ok(Self { sql, table, bound, planner })
    }

    /// Returns the name of the cluster table that the query reads, if it reads one.
    pub fn cluster_table(&self) -> Option<&str> {
        self.bound.is_none().then_some(&self.table)
    }

    /// Returns a digest of the external files that the query reads, if it reads any.
    pub(crate) fn files(&self) -> Option<InputFingerprint> {
        self.bound.as_ref().map(|bound| bound.state)
    }

    /// Returns whether the query is an EXPLAIN that runs nothing and reads no cluster table.
    pub fn needs_no_cluster(&self) -> bool {
        self.bound.as_ref().is_some_and(|bound| matches!(bound.explain, ExplainMode::Plan))
    }

    /// Plans for a hypothetical set of workers.
    pub async fn plan_for(
        mut self,
        workers: Vec<Member>,
        speeds: IoLimits,
        options: JobOptions,
    ) -> Result<PlannedJob> {
        let bound = self.bound.take().ok_or_else(|| crate::no_table(&self.table))?;
        self.plan(bound, workers, speeds, false, options).await
    }

    async fn plan(
        self,
        bound: BoundInput,
        workers: Vec<Member>,
        speeds: IoLimits,
        is_encrypted: bool,
        options: JobOptions,
    ) -> Result<PlannedJob> {
        if options.overrides.input_size.is_some() && bound.explain != ExplainMode::Plan {
            return Err(Failure::invalid("--input-size is only for EXPLAIN, which runs nothing").into());
        }
        let request = JobRequest {
            sql: self.sql,
            workers,
            speeds,
            is_encrypted,
            destination: options.destination,
            overrides: options.overrides,
        };
        self.planner.plan_job(request).await
    }

    async fn bind_to_table(&self, snapshot: &TableSnapshot) -> Result<BoundInput> {
        snapshot.open_in(&self.planner).await?;
        let explain = self.planner.bind(&self.sql).await?;
        Ok(BoundInput { explain, path: None, state: InputFingerprint::Table(snapshot.version) })
    }
}

impl PreparedJob {
    /// Sets the request id and the deadline that monitoring shows for the job.
    pub fn with_label(self, request_id: Option<String>, due: Option<SystemTime>) -> Self {
        Self { label: JobMetadata { request_id, due_ms: due.map(unix_ms), ..self.label }, ..self }
    }

    /// Describes the stages, ranges, levels and memory budgets, with the reason for each choice.
    pub fn explanation(&self) -> &str {
        &self.planned.explanation
    }

    pub fn result_schema(&self) -> Result<arrow::datatypes::SchemaRef> {
        Ok(tidewater_datasource::decode_schema(&self.planned.plan.result_schema)?)
    }

    pub fn estimate(&self) -> CostEstimate {
        self.planned.estimate
    }
}

impl Client {
    /// Samples the input, and plans for the workers that are up now.
    pub async fn prepare(&self, mut query: CheckedQuery, options: JobOptions) -> Result<PreparedJob> {
        let cluster = self.cluster().await?;
        let (bound, input) = match query.bound.take() {
            Some(bound) => (bound, None),
            None => {
                let snapshot = self.open_for_sql(&query.table).await?;
                (query.bind_to_table(&snapshot).await?, Some(snapshot))
            }
        };
        // A newly elected leader shows healthy workers as joining, so those count as usable.
        let usable = cluster.workers.into_iter().filter(|w| w.state != WorkerState::Down && !w.draining);
        let (slow, fast): (Vec<_>, Vec<_>) = usable.partition(|worker| worker.slowness.is_some());
        // Slow workers get no tasks while there are others, so the plan leaves them out.
        let mut usable = if fast.is_empty() { slow } else { fast };
        usable.sort_by_key(|worker| worker.member.id != cluster.leader);
        let speeds = IoLimits::median(&usable.iter().map(|worker| worker.speeds).collect::<Vec<_>>());
        let workers: Vec<_> = usable.into_iter().map(|worker| worker.member).collect();
        if workers.is_empty() {
            return Err(Failure::new(FailureKind::Refused, "every worker is down or draining").into());
        }
        let explain = bound.explain;
        let fingerprint = fingerprint(&query.sql, bound.path.as_deref(), bound.state, &options);
        let is_encrypted = self.leader.dialer.credentials().is_some();
        let planning = query.plan(bound, workers, speeds, is_encrypted, options);
        let planned = match &input {
            Some(snapshot) => snapshot.lease.guard(planning).await?,
            None => planning.await?,
        };
        Ok(PreparedJob {
            explain,
            fingerprint,
            planned,
            label: JobMetadata::default(),
            as_of: cluster.as_of,
            input,
        })
    }

    /// Prepares a job that has no input, from a plan that the caller has made.
    pub async fn prepare_plan(&self, plan: JobPlan) -> Result<PreparedJob> {
        let planned = PlannedJob { plan, explanation: String::new(), estimate: CostEstimate::default() };
        let options =
            JobOptions { destination: planned.plan.destination.clone(), overrides: PlanOverrides::default() };
        Ok(PreparedJob {
            fingerprint: fingerprint(&planned.plan.sql, None, InputFingerprint::Absent, &options),
            explain: ExplainMode::No,
            planned,
            label: JobMetadata::default(),
            as_of: self.cluster().await?.as_of,
            input: None,
        })
    }

    /// Returns once the job is accepted, by this call or an earlier one. From then on the job does not need
    /// its client. It fails if a different request has the same request id.
    pub async fn submit(&self, name: JobIdentity, prepared: PreparedJob) -> Result<()> {
        let PreparedJob { mut planned, label, as_of, input, fingerprint, .. } = prepared;
        let fingerprint = name.repeatable.then(|| fingerprint.into());
        let reads = input.as_ref().map(|snapshot| snapshot.version);
        if reads.is_some() {
            planned.plan.inputs[0].files = Default::default();
        }
        let label = JobMetadata { submitted_ms: unix_ms(SystemTime::now()), ..label };
        let submission =
            JobSubmission { id: name.id, fingerprint, as_of, reads: vec![reads], plan: planned.plan, label };
        self.change(ClientRequest::Submit(submission), unexpected_reply).await?;
        if let Some(snapshot) = input {
            snapshot.close().await;
        }
        Ok(())
    }

    pub(crate) async fn open_for_sql(&self, table: &str) -> Result<TableSnapshot> {
        if let Some(snapshot) = self.try_open(ReadTarget::Table(table.into())).await? {
            return Ok(snapshot);
        }
        let tables = self.tables().await?;
        let name = find(&tables, table, |summary| &summary.name)?.map_or(table, |summary| &summary.name);
        self.open(ReadTarget::Table(name.into())).await
    }
}

/// Converts a time to milliseconds since the Unix epoch, as in a [`JobLabel`].
pub fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
