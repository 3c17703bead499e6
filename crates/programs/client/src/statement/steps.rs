//! Takes a bound statement from one job to the next.

use tidewater_control::protocol::ReadTarget;
use tidewater_datasource::decode_schema;
use tidewater_sql::{ExplainMode, StatementKind};
use tidewater_types::{
    Cause, Failure, FailureKind, JobId, JobInput, OutputDestination, QuorumRisk, TableManifest,
};

use super::changes::LakeProgress;
use super::{CheckedQuery, LocalResult, PlanningTarget, QueryTable};
use crate::planner::{Explanation, JobRequest, PlannerProgress};
use crate::provenance::with_inputs;
use crate::upload::upload_rows;
use crate::{Client, Error, JobOptions, PreparedJob, Result, TableSnapshot, small_query};

/// How often a statement starts again because the holders of an intermediate result were lost.
const MAX_RESTARTS: u32 = 2;
/// How often a change starts again because another was faster. The last of a crowd loses once to each of the others.
pub(super) const MAX_CONFLICTS: u32 = 200;

#[allow(clippy::large_enum_variant, reason = "nothing stores steps")]
pub enum QueryStep {
    /// The next step needs the result of this job.
    IntermediateJob(PreparedJob),
    Last(LastStep),
}

#[allow(clippy::large_enum_variant, reason = "a statement has only one")]
pub enum LastStep {
    /// The result of this job is the statement's.
    FinalJob(PreparedJob),
    Rows(LocalResult),
    /// The planner process computed the statement's rows, and they have been saved.
    Saved {
        manifest: TableManifest,
        risk: Option<QuorumRisk>,
    },
    /// The statement needed no rows, as DROP TABLE does not. The text says what happened.
    Done(String),
}

impl CheckedQuery {
    /// Plans the job for workers that need not exist, and describes it.
    pub async fn explain(&self, target: PlanningTarget, options: &JobOptions) -> Result<Explanation> {
        self.guard(self.planner.explain(self.request(target, options)?)).await
    }

    /// Plans the next job for workers that are still starting. [`Self::advance`] then returns that plan.
    pub async fn plan_ahead(&self, target: PlanningTarget, options: &JobOptions) -> Result<()> {
        match self.explain(target, options).await {
            // The statement meets this again once it runs, and can then start anew.
            Err(Error::Failed(failure)) if self.can_restart_after(&failure) => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    /// Lets the cluster run a small query without its log and without replicas. The caller must wait for the rows.
    /// The statement starts again if its job [is lost](Self::has_lost_job).
    pub fn allow_unlogged_job(&mut self) {
        self.may_skip_log =
            self.restarts == 0 && *self.kind() == StatementKind::Query && !self.bound().has_prerequisite;
    }

    /// Tells the planner by which of the result's columns an export will partition it.
    pub fn set_output_partitions(&mut self, columns: Vec<usize>) {
        self.output_partitions = columns;
    }

    /// Gives up the planner process while a query's final job runs.
    pub fn release_planner(&mut self) {
        self.planner = self.planner.renewed();
    }

    pub fn has_lost_job(&self, failure: &Failure) -> bool {
        self.may_skip_log && matches!(failure.cause, Cause::QueryLost | Cause::ResultGone)
    }

    /// No leader enforces the limit of a statement that has no jobs.
    async fn apply_time_limit(&self, options: &JobOptions) {
        if let Some(seconds @ 1..) = options.overrides.time_limit_s.filter(|_| !self.has_jobs()) {
            self.planner.set_time_limit(seconds).await;
        }
    }

    /// Starts a statement that has no jobs.
    pub async fn start_without_cluster(&self, options: &JobOptions) -> Result<LocalResult> {
        self.apply_time_limit(options).await;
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
            return Ok(QueryStep::Last(LastStep::Done(outcome)));
        }
        if let Some(outcome) = self.apply_definition(client).await? {
            return Ok(QueryStep::Last(LastStep::Done(outcome)));
        }
        if let Some(outcome) = self.finish_in_lake(client).await? {
            return Ok(QueryStep::Last(LastStep::Done(outcome)));
        }
        let target = if self.has_jobs() { PlanningTarget::of(client).await? } else { Default::default() };
        let PlanningTarget { as_of, has_own_build, .. } = target;
        let as_of_time = tokio::time::Instant::now();
        self.apply_time_limit(options).await;
        let progress = self.guard(self.planner.advance(self.request(target, options)?)).await?;
        Ok(match progress {
            PlannerProgress::Rows { schema } => {
                match (self.local_result(&schema)?, self.destination(options)) {
                    (rows, OutputDestination { table: None, .. }) => QueryStep::Last(LastStep::Rows(rows)),
                    (rows, destination) => {
                        let (manifest, risk) = upload_rows(
                            client,
                            destination,
                            self.described(&rows.schema)?.unwrap_or(rows.schema.clone()),
                            rows.batches(),
                        )
                        .await?;
                        QueryStep::Last(LastStep::Saved { manifest, risk })
                    }
                }
            }
            PlannerProgress::Job { planned, mut is_final } => {
                if is_final && self.kind().target().is_some() {
                    self.effect = self.planner.change_effect().await?;
                    if let LakeProgress::Prepared(target) = std::mem::take(&mut self.lake) {
                        self.lake = LakeProgress::Rewriting(target);
                        is_final = false;
                    }
                }
                self.may_skip_log &= small_query::is_small(&planned);
                let snapshot = |table: usize| self.tables[table].snapshot();
                let (mut plan, tables) = (planned.plan, planned.tables);
                if is_final {
                    if let Some(schema) = self.described(&*decode_schema(&plan.result_schema)?)? {
                        plan.result_schema = tidewater_datasource::encode_schema(&schema);
                    }
                    plan.result_schema = with_inputs(plan.result_schema, &self.path_inputs());
                    plan.destination.expected_rows = self.expected_rows(&plan.destination.removed_files);
                }
                // The leader takes a version without files as a request to list them, so an empty input names none.
                let read = |(input, &table): (&JobInput, &usize)| {
                    snapshot(table).filter(|_| !input.files.is_empty()).map(|it| it.version)
                };
                let mut reads = Vec::from_iter(plan.all_inputs().zip(&tables).map(read));
                // The leader must still know that the job reads such a table, so its version follows the inputs'.
                // So does that of its own table, from which the leader finds what swaps have made of it.
                let read = tables.iter().filter_map(|&table| snapshot(table));
                for version in read.chain(self.changed_snapshot()).map(|it| Some(it.version)) {
                    if !reads.contains(&version) {
                        reads.push(version);
                    }
                }
                // The leader can list a cluster table's files itself, which keeps the plan small. But it would
                // include those of later inserts, which the statement's other jobs, tables and partitions do not see.
                // Without the log, a deposed leader might leave out those of earlier ones.
                let reads_one_table = self.tables.len() == 1 + usize::from(self.summary.lists_unread_target)
                    && !self.summary.lists_partitions
                    && self.definitions.is_empty();
                if reads_one_table
                    && !self.bound().has_prerequisite
                    && !self.may_skip_log
                    && !planned.has_reordered_files
                {
                    let stored = plan.all_inputs_mut().zip(&reads).filter(|(_, version)| version.is_some());
                    stored.for_each(|(input, _)| input.files = Default::default());
                }
                let mut job = PreparedJob {
                    plan,
                    min_disk: planned.min_disk,
                    direct_task_size: planned.direct_task_size.filter(|_| has_own_build),
                    reads,
                    fingerprint: self.fingerprint_to_record(options),
                    as_of,
                    now_us: self.bound().now_us,
                    as_of_time,
                    statement: None,
                    may_skip_log: self.may_skip_log,
                    snapshots: if is_final { self.take_snapshots() } else { Vec::new() },
                };
                if let LakeProgress::Rewriting(target) = &mut self.lake {
                    target.stage_directly(&mut job).await?;
                }
                if is_final {
                    QueryStep::Last(LastStep::FinalJob(job))
                } else {
                    QueryStep::IntermediateJob(job)
                }
            }
        })
    }

    /// Gives a statement the result of its intermediate job, which has succeeded.
    pub(super) async fn add_result(&mut self, client: &Client, job: JobId) -> Result<()> {
        let result = TableSnapshot::open(client, ReadTarget::Result(job)).await?;
        self.result_files.extend(result.manifest().files.iter().map(|file| file.id));
        // From here on the lease keeps the files, so they go soon even if this client dies.
        client.release(job).await;
        self.planner.read_stored_files_with(client.file_opener()).await;
        let is_kept = match self.lake {
            LakeProgress::Rewriting(_) => self.commit_to_lake(client, Some(&result)).await.map(|()| false),
            _ => result.lease.guard(self.planner.add_result((&result).into())).await,
        };
        match is_kept {
            Ok(true) => self.tables.push(QueryTable::Cluster(Some(result.into()))),
            _ => result.close().await,
        }
        is_kept.map(drop)
    }

    /// Whether [`Self::restart`] may get past the failure.
    pub(super) fn can_restart_after(&self, failure: &Failure) -> bool {
        match failure.cause {
            _ if self.has_lost_race(failure) => self.conflicts < MAX_CONFLICTS,
            _ if self.restarts >= MAX_RESTARTS => false,
            Cause::FileTouched | Cause::RowTooLongToSort => true,
            Cause::FileUnreadable(file) => self.result_files.contains(&file),
            _ => self.has_lost_job(failure),
        }
    }

    /// After a pause or a change of leader, the version that a rival has swapped may already be purged.
    fn has_lost_race(&self, failure: &Failure) -> bool {
        let writes_rows = matches!(self.kind(), StatementKind::Change { .. } | StatementKind::Insert { .. });
        failure.cause == Cause::Conflict || writes_rows && failure.cause == Cause::VersionPurged
    }

    /// Binds the statement anew, and keeps nothing of its earlier steps, since its input may have changed.
    pub(super) async fn restart(&mut self, client: &Client, cause: &Failure) -> Result<()> {
        match self.has_lost_race(cause) {
            true => self.wait_for_rivals(client).await.map(|()| self.conflicts += 1)?,
            false => self.restarts += 1,
        }
        let parsed = Self::parse(self.sql.clone(), self.environment.clone(), self.planner.renewed()).await?;
        let Self { restarts, conflicts, identity, needs_job, has_sent_commit, .. } = *self;
        let claim = self.claim.take();
        let earlier_inputs = std::mem::take(&mut self.earlier_inputs);
        let has_long_row = self.has_long_row || cause.cause == Cause::RowTooLongToSort;
        let fresh = Self {
            restarts,
            conflicts,
            identity,
            claim,
            earlier_inputs,
            needs_job,
            has_long_row,
            has_sent_commit,
            ..parsed
        };
        std::mem::replace(self, fresh).close().await;
        self.bind(Some(client)).await
    }

    fn local_result(&self, schema: &[u8]) -> Result<LocalResult> {
        let schema = decode_schema(schema)?;
        Ok(LocalResult { schema, planner: self.planner.clone() })
    }

    fn request(&self, target: PlanningTarget, options: &JobOptions) -> Result<JobRequest> {
        if options.overrides.input_size.is_some() && self.summary.explain != ExplainMode::Plan {
            return Err(Failure::invalid("--input-size is only for EXPLAIN, which runs nothing").into());
        }
        let PlanningTarget {
            workers, io_limits, free_disk, spill_store, is_encrypted, has_old_workers, ..
        } = target;
        Ok(JobRequest {
            workers,
            io_limits,
            free_disk,
            spill_store,
            is_encrypted,
            destination: self.destination(options),
            overrides: options.overrides,
            has_old_workers,
            partition_columns: match &self.lake {
                _ if self.has_long_row => Vec::new(),
                LakeProgress::Prepared(target) => target.partition_columns.clone(),
                _ => self.output_partitions.clone(),
            },
            needs_job: self.needs_job || options.overrides.input_size.is_some(),
            needs_digests: self.identity.repeatable || self.needs_job,
        })
    }

    /// Gives up on work that reads from the cluster once no majority answers.
    async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let snapshots = Vec::from_iter(self.tables.iter().filter_map(QueryTable::snapshot));
        let Some(first) = snapshots.first() else { return work.await };
        let outcome = first.lease.guard(work).await;
        if let Err(Error::Failed(Failure { cause: Cause::FileUnreadable(_), .. })) = outcome {
            for snapshot in snapshots {
                if snapshot.lease.is_lost().await? {
                    let message = "the table was dropped or replaced while the job was planned: run it again";
                    return Err(Failure::new(FailureKind::Refused, message)
                        .because(Cause::VersionPurged)
                        .into());
                }
            }
        }
        outcome
    }
}
