//! One statement's state in the planner process: its tables, its plan, and how far it has run.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use tidewater_datasource::{
    AllowedPaths, FileOpener, InputTable, PathOpener, ReadAt, decode_schema, encode_schema,
};
use tidewater_expr::{PruningPredicate, TableRead};
use tidewater_lake::open_table;
use tidewater_planner::{CostEstimate, PlanRequest, PlannedJob};
use tidewater_sql::{
    Batches, InputId, LocalInputs, LocalRows, PLANNING_STACK_BYTES, PlanningCatalog, QueryPhase, QueryPlan,
    TableInfo, WorkerQuery,
};
use tidewater_sys::process;
use tidewater_types::{
    ByteCount, Failure, FileLocation, InputFile, InputFormat, OutputDestination, TaskError,
};

use super::protocol::{
    BindRequest, BoundStatement, Explanation, JobRequest, PlannerProgress, StoredTable, TableSource,
    encode_batch, should_be_split,
};
use crate::InputFingerprint;
use crate::environment::job_text;
use crate::fingerprint::{digest_columns, digest_files, fingerprint_outside};
use crate::open_upload::MAX_REPLICAS;
use crate::provenance::PathInput;
use crate::{snapshot, written_types};

/// DataFusion's operators may reserve this share of the process's memory. The rest is for the scans, and for what
/// DataFusion does not count.
const OPERATOR_MEMORY_DIVISOR: u64 = 2;

/// Limits the process's memory. The threads' stacks are mostly untouched, but all of each counts against the limit.
pub fn limit_memory(memory: ByteCount, rows: Option<&LocalRows>) {
    let stacks = PLANNING_STACK_BYTES + rows.map_or(0, LocalRows::stack_bytes);
    process::limit_private_memory(memory.0.saturating_add(stacks as u64))
        .expect("a process may change its own soft limit");
}

/// A table, and what reads its files.
#[derive(Clone)]
struct BoundTable {
    table: InputTable,
    opener: Arc<dyn FileOpener>,
}

/// What the local plan of a phase reads.
#[derive(Clone)]
struct PhaseInputs {
    tables: Arc<[BoundTable]>,
    /// The results of the phase's jobs so far.
    results: Vec<BoundTable>,
}

pub struct PlannerSession {
    job_text: String,
    plan: QueryPlan,
    catalog: PlanningCatalog,
    inputs: PhaseInputs,
    path_inputs: Vec<PathInput>,
    stored_files: Arc<dyn FileOpener>,
    /// The jobs of the current phase that EXPLAIN has planned already, by position.
    planned: HashMap<usize, PlannedJob>,
    /// The number of jobs in the phases that are over.
    earlier_results: usize,
    rows: Option<LocalRows>,
    /// What is left of the latest batch of `rows`, in reverse order.
    unsent_rows: Vec<RecordBatch>,
}

impl PlannerSession {
    /// Opens a statement's tables and plans it. `stored_files` reads the files of cluster tables.
    pub fn bind(
        request: BindRequest,
        stored_files: Arc<dyn FileOpener>,
    ) -> Result<(Self, BoundStatement), Failure> {
        let BindRequest { sql, tables, allowed, listing, time_zone } = request;
        let mut inputs = Vec::new();
        let mut path_inputs = Vec::new();
        let mut catalog = PlanningCatalog { tables: Vec::new(), listing, time_zone };
        for (name, source) in tables {
            let mut input = match source {
                TableSource::Path(path) => {
                    let input = open_path(&path, allowed.clone())?;
                    path_inputs.push(PathInput::new(&path, &input.table.files));
                    input
                }
                TableSource::Stored(table) => open_stored(&table, &stored_files)?,
            };
            if let Some(zone) = &catalog.time_zone {
                input.table.set_time_zone(zone);
            }
            catalog.tables.push(TableInfo {
                name,
                schema: input.table.schema.clone(),
                size: input.table.size(),
                rows: None,
                char_columns: input.table.char_columns.clone(),
            });
            inputs.push(input);
        }
        let plan = plan_over(&sql, &mut catalog, &mut inputs)?;
        let job_text = job_text(&sql, catalog.time_zone.as_deref(), &plan.result_schema());
        let sampled = (0..inputs.len()).filter(|&table| inputs[table].table.may_lack_columns()).collect();
        for table in tidewater_sql::tables_read_whole(&sql, catalog.clone(), sampled)? {
            inputs[table].table.refuse_other_columns();
        }
        let inputs = PhaseInputs { tables: inputs.into(), results: Vec::new() };
        let session = Self {
            job_text,
            plan,
            catalog,
            inputs,
            path_inputs,
            stored_files,
            planned: HashMap::new(),
            earlier_results: 0,
            rows: None,
            unsent_rows: Vec::new(),
        };
        let bound = session.describe(&sql)?;
        Ok((session, bound))
    }

    fn describe(&self, sql: &str) -> Result<BoundStatement, Failure> {
        let phases = self.plan.phases();
        let local_plans = || phases.iter().filter_map(|phase| phase.local.as_ref());
        // A plan that DataFusion cannot run is refused now, before any job has run.
        local_plans().try_for_each(|local| local.explain(Arc::new(self.inputs.clone())).map(drop))?;
        let table = |&position: &usize| &self.inputs.tables[position].table;
        let read_by_jobs = phases
            .iter()
            .flat_map(|phase| &phase.jobs)
            .flat_map(WorkerQuery::tables)
            .filter_map(|position| Some(&self.inputs.tables.get(position)?.table));
        Ok(BoundStatement {
            result_schema: self.result_schema(),
            flattened_field: tidewater_sql::flattened_field(sql, &self.catalog, &self.plan.result_schema()),
            fingerprints: (0..self.inputs.tables.len()).map(|table| self.fingerprint(table)).collect(),
            declarations: self
                .inputs
                .tables
                .iter()
                .fold(0, |all, it| all.rotate_left(1) ^ it.table.declaration_digest),
            lake_columns: self.digest_lake_columns(),
            path_inputs: self.path_inputs.clone(),
            jobs: phases.iter().map(|phase| phase.jobs.len()).sum(),
            ends_with_job: phases.last().is_some_and(|phase| phase.local.is_none()),
            csv_size: total_size(read_by_jobs.filter(|table| table.format == InputFormat::Csv)),
            local_scan_size: total_size(local_plans().flat_map(|local| &local.tables).map(table)),
        })
    }

    fn result_schema(&self) -> Bytes {
        encode_schema(&written_types::result_schema(&self.plan, &self.catalog))
    }

    /// All columns count for a table that the client scans itself.
    fn digest_lake_columns(&self) -> u64 {
        let phases = self.plan.phases();
        let reads =
            Vec::from_iter(phases.iter().flat_map(|it| &it.jobs).flat_map(|job| job.query.table_reads()));
        let tables = self.inputs.tables.iter().map(|input| &input.table).enumerate();
        tables.filter(|(_, table)| table.options.snapshot.is_some()).fold(0, |all, (position, table)| {
            let is_local = phases.iter().flat_map(|it| &it.local).any(|it| it.tables.contains(&position));
            let read = reads.iter().filter(|read| read.table == position).map(|read| &read.columns);
            let columns = read.chain(is_local.then_some(&table.schema)).flat_map(|it| it.fields());
            all.rotate_left(1) ^ digest_columns(columns, &table.options)
        })
    }

    /// If a table is read only once, and by a job, the files that the job's filter rules out do not count as read.
    fn fingerprint(&self, position: usize) -> InputFingerprint {
        let mut table = self.inputs.tables[position].table.clone();
        if table.files.is_empty() {
            return InputFingerprint::Absent;
        }
        let listed = digest_files(&table.files);
        if let [QueryPhase { jobs, local, .. }] = self.plan.phases()
            && let [job] = &jobs[..]
            && let [read] =
                &Vec::from_iter(job.query.table_reads().into_iter().filter(|read| read.table == position))[..]
            && local.as_ref().is_none_or(|local| !local.tables.contains(&position))
        {
            prune(&mut table, read);
        }
        InputFingerprint::Files { listed, read: digest_files(&table.files) }
    }

    pub fn fingerprint_outside(&self, table: usize, path: &str, output: &str) -> Option<InputFingerprint> {
        fingerprint_outside(path, &self.inputs.tables[table].table.files, output)
    }

    /// Plans every job, and says what runs where.
    pub fn explain(&mut self, request: &JobRequest) -> Result<Explanation, Failure> {
        let phases = self.plan.phases();
        let is_one_job = matches!(phases, [QueryPhase { jobs, local: None, .. }] if jobs.len() == 1);
        let mut sections = Vec::new();
        let mut estimate = CostEstimate::default();
        for (index, phase) in phases.iter().enumerate() {
            match index + 1 {
                number if number < phases.len() => sections.push(format!("To compute subquery {number}:")),
                number if number > 1 => {
                    sections.push("Then, planned again with each subquery's value in place of NULL:".into())
                }
                _ => {}
            }
            for (position, job) in phase.jobs.iter().enumerate() {
                let planned = self.plan_job(phase, position, request)?;
                let reads_results = job.tables().iter().any(|&table| table >= self.inputs.tables.len());
                let heading = if is_one_job {
                    String::new()
                } else if reads_results {
                    format!(
                        "Job {}, on the workers, planned again once the results that it reads exist:\n",
                        position + 1
                    )
                } else {
                    format!("Job {}, on the workers:\n", position + 1)
                };
                sections.push(heading + planned.explanation.trim_end());
                estimate.seconds += planned.estimate.seconds;
                estimate.network_bytes += planned.estimate.network_bytes;
                estimate.spilled_bytes += planned.estimate.spilled_bytes;
                if index == 0 && !reads_results {
                    self.planned.insert(position, planned);
                }
            }
            if let Some(local) = &phase.local {
                let operators = local.explain(Arc::new(self.inputs.clone()))?;
                sections.push(format!("In the client, by DataFusion:\n{}", operators.trim_end()));
            }
        }
        Ok(Explanation { text: sections.join("\n\n") + "\n", estimate })
    }

    /// Runs the statement until it needs a job, or until its rows can be read.
    pub fn advance(&mut self, request: &JobRequest, memory: ByteCount) -> Result<PlannerProgress, Failure> {
        loop {
            let phase = &self.plan.phases()[0];
            let position = self.inputs.results.len();
            if position < phase.jobs.len() {
                let is_final = phase.is_final(position);
                let mut planned = self
                    .planned
                    .remove(&position)
                    .map_or_else(|| self.plan_job(phase, position, request), Ok)?;
                if is_final {
                    planned.plan.result_schema = self.result_schema();
                }
                // The parent numbers the results of all phases together.
                let renumber =
                    |table| table + if table < self.inputs.tables.len() { 0 } else { self.earlier_results };
                let tables = planned.tables.iter().copied().map(renumber).collect();
                return Ok(PlannerProgress::Job { planned: planned.into(), tables, is_final });
            }
            let local = phase.local.as_ref().ok_or_else(out_of_order)?;
            let rows = local
                .execute(Arc::new(self.inputs.clone()), ByteCount(memory.0 / OPERATOR_MEMORY_DIVISOR))?;
            limit_memory(memory, Some(&rows));
            if self.plan.phases().len() == 1 {
                self.rows = Some(rows);
                return Ok(PlannerProgress::Rows { schema: self.result_schema() });
            }
            self.plan.complete_subquery(rows)?;
            self.earlier_results += self.inputs.results.drain(..).len();
        }
    }

    /// Takes the result of the job that [`Self::advance`] returned last.
    pub fn add_result(&mut self, result: &StoredTable) -> Result<(), Failure> {
        self.inputs.results.push(open_stored(result, &self.stored_files)?);
        Ok(())
    }

    pub fn rows(&self) -> Option<&LocalRows> {
        self.rows.as_ref()
    }

    pub fn next_rows(&mut self) -> Result<Option<Bytes>, Failure> {
        let rows = self.rows.as_mut().ok_or_else(out_of_order)?;
        if self.unsent_rows.is_empty() {
            let batch = rows.find(|batch| !batch.as_ref().is_ok_and(|batch| batch.num_rows() == 0));
            self.unsent_rows.extend(batch.transpose()?);
        }
        while let Some(batch) = self.unsent_rows.pop() {
            if !should_be_split(&batch) {
                return encode_batch(&batch).map(Some);
            }
            let half = batch.num_rows() / 2;
            self.unsent_rows.extend([batch.slice(half, batch.num_rows() - half), batch.slice(0, half)]);
        }
        Ok(None)
    }

    fn plan_job(
        &self,
        phase: &QueryPhase,
        position: usize,
        request: &JobRequest,
    ) -> Result<PlannedJob, Failure> {
        let (query, is_final) = (&phase.jobs[position].query.to_relation(), phase.is_final(position));
        let reads = query.table_reads();
        let pruned = |read: &TableRead| {
            let input = read
                .table
                .checked_sub(self.inputs.tables.len())
                .map_or(InputId::Table(read.table), InputId::JobResult);
            // EXPLAIN plans a job before the results that it reads exist.
            let empty = || InputTable::new(InputFormat::Parquet, Vec::new(), read.columns.clone());
            let mut table = self.inputs.get(input).map_or_else(empty, |input| input.table.clone());
            prune(&mut table, read);
            table
        };
        let openers =
            self.inputs.tables.iter().filter(|input| !Arc::ptr_eq(&input.opener, &self.stored_files));
        let opener = JobFiles {
            stored: self.stored_files.clone(),
            external: openers.map(|input| input.opener.clone()).next(),
        };
        let members = request.workers.iter().filter(|worker| !worker.id.is_elastic()).count();
        let replicas = request.destination.replicas.max(replicas_to_outlast_a_minority(members));
        let intermediate = || OutputDestination { table: None, replicas, ..request.destination.clone() };
        tidewater_planner::plan(PlanRequest {
            sql: &self.job_text,
            query,
            tables: &Vec::from_iter(reads.iter().map(pruned)),
            open: Arc::new(opener),
            workers: &request.workers,
            io_limits: request.io_limits,
            is_encrypted: request.is_encrypted,
            destination: if is_final { request.destination.clone() } else { intermediate() },
            overrides: request.overrides,
        })
    }
}

/// Plans a statement, and lets it settle what its text files leave open.
fn plan_over(
    sql: &str,
    catalog: &mut PlanningCatalog,
    inputs: &mut [BoundTable],
) -> Result<QueryPlan, Failure> {
    if inputs.iter().all(|input| input.table.format == InputFormat::Parquet) {
        return QueryPlan::new(sql, catalog.clone());
    }
    let uses = tidewater_sql::column_uses(sql)?;
    for (input, info) in inputs.iter_mut().zip(&mut catalog.tables) {
        input.table.settle_doubts(&uses);
        info.schema = input.table.schema.clone();
    }
    QueryPlan::new(sql, catalog.clone()).or_else(|mut failure| {
        // A column with no values is text unless the statement needs it to be something else, as `sum` does.
        let mut has_changed = false;
        for (input, info) in inputs.iter_mut().zip(&mut catalog.tables) {
            has_changed |= input.table.untype_empty_columns();
            info.schema = input.table.schema.clone();
        }
        let likely_cause =
            |BoundTable { table, .. }: &BoundTable| match failure.message.contains("unknown column") {
                _ if table.schema.fields().is_empty() && !table.files.is_empty() => Err(Failure::invalid(
                    format!("{} is empty, so its table has no columns", table.files[0].name()),
                )),
                true => table.check_headers(),
                false => table.check_named_columns(&uses),
            };
        if let Err(doubt) = inputs.iter().try_for_each(likely_cause) {
            failure.message = format!("{failure}\n{doubt}");
        }
        has_changed.then(|| QueryPlan::new(sql, catalog.clone()).ok()).flatten().ok_or(failure)
    })
}

/// An intermediate result has no lineage, and a final job that fails under a request id is not run again. So some replica
/// must outlast any minority of the workers, as far as a file can have that many.
fn replicas_to_outlast_a_minority(workers: usize) -> u8 {
    workers.div_ceil(2).min(MAX_REPLICAS.into()) as u8
}

/// Opens the files of a job that may read both cluster tables and paths.
struct JobFiles {
    stored: Arc<dyn FileOpener>,
    /// All of a statement's paths have the same restrictions, so the opener of any one serves for all.
    external: Option<Arc<dyn FileOpener>>,
}

impl FileOpener for JobFiles {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        let is_stored = matches!(file.location, FileLocation::Stored { .. });
        self.external.as_ref().filter(|_| !is_stored).unwrap_or(&self.stored).open(file)
    }
}

impl PhaseInputs {
    fn get(&self, input: InputId) -> Option<&BoundTable> {
        match input {
            InputId::Table(position) => self.tables.get(position),
            InputId::JobResult(position) => self.results.get(position),
        }
    }
}

impl LocalInputs for PhaseInputs {
    fn size(&self, input: InputId) -> Option<ByteCount> {
        self.get(input).map(|input| input.table.size())
    }

    fn scan(
        &self,
        input: InputId,
        columns: SchemaRef,
        pruning: Option<PruningPredicate>,
        partitions: usize,
    ) -> Result<Vec<Batches>, Failure> {
        let BoundTable { mut table, opener } = self.get(input).expect("a phase runs after its jobs").clone();
        if let Some(pruning) = &pruning {
            table.prune(&columns, &|bounds| pruning.may_match(bounds));
        }
        table.check_columns(&columns, &*opener)?;
        table.schema = columns;
        match partitions {
            1 => Ok(vec![Box::new(snapshot::read(table, pruning, opener))]),
            _ => snapshot::read_in_partitions(&table, partitions, pruning, &opener),
        }
    }
}

/// Returns the columns of the table at a path.
pub fn describe_path(path: &str, allowed: AllowedPaths) -> Result<Bytes, Failure> {
    Ok(encode_schema(&open_path(path, allowed)?.table.schema))
}

fn open_path(path: &str, allowed: AllowedPaths) -> Result<BoundTable, Failure> {
    let opener = allowed.clone().wrap(Arc::new(PathOpener));
    let table = open_table(path, &allowed, &opener)?;
    Ok(BoundTable { table, opener })
}

fn open_stored(stored: &StoredTable, opener: &Arc<dyn FileOpener>) -> Result<BoundTable, Failure> {
    let table = InputTable::new(InputFormat::Parquet, stored.files.clone(), decode_schema(&stored.schema)?);
    Ok(BoundTable { table, opener: opener.clone() })
}

fn prune(table: &mut InputTable, read: &TableRead) {
    if let Some(pruning) = &read.pruning {
        table.prune(&read.columns, &|bounds| pruning.may_match(bounds));
    }
}

fn total_size<'a>(tables: impl Iterator<Item = &'a InputTable>) -> ByteCount {
    ByteCount(tables.map(|table| table.size().0).sum())
}

pub fn out_of_order() -> Failure {
    Failure::internal("the planner was given a step without those that come before it")
}
