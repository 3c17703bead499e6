//! One statement's state in the planner process: its tables, its plan, and how far it has run.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use arrow::array::RecordBatch;
use bytes::Bytes;
use rustix::process::{Resource, getrlimit};
use tidewater_datasource::{
    AllowedPaths, FileFilter, FileOpener, InputTable, LakeVersion, PathOpener, ReadAt, decode_schema,
    encode_schema,
};
use tidewater_expr::TableRead;
use tidewater_expr::relation::RelationalPlan;
use tidewater_lake::open_table;
use tidewater_planner::{CostEstimate, PlanRequest, PlannedJob};
use tidewater_sql::change::ChangeStep;
use tidewater_sql::{PLANNING_STACK_BYTES, PlanningCatalog, StatementPlan, TableInfo};
use tidewater_sys::process;
use tidewater_types::{
    ByteCount, Failure, FileLocation, InputFile, InputFormat, OutputDestination, StoredList, TaskError,
};

use super::change::{ChangeEffect, PendingChange};
use super::lake_reads::OpenTables;
use super::protocol::{
    BindRequest, BoundStatement, Explanation, JobRequest, PlannerProgress, StoredTable, TableSource,
    encode_batch, should_be_split,
};
use super::text_tables::plan_over;
use super::tiny::{self, Batches};
use crate::environment::job_text;
use crate::fingerprint::{digest_columns, digest_files, fingerprint_outside};
use crate::provenance::PathInput;
use crate::{snapshot, written_types};
use tidewater_control::protocol::InputFingerprint;

const MIN_MEMORY_TO_SAMPLE_AHEAD: ByteCount = ByteCount(PLANNING_STACK_BYTES as u64 + (512 << 20));

/// Limits the process's memory. The planning thread's stack is mostly untouched, but all of it counts against the limit.
pub fn limit_memory(memory: ByteCount) {
    let untouched =
        PLANNING_STACK_BYTES as u64 + u64::from(super::child::ARENAS * super::child::ARENA_PADDING_BYTES);
    process::limit_private_memory(memory.0.saturating_add(untouched))
        .expect("a process may change its own soft limit");
}

/// A table, and what reads its files.
#[derive(Clone)]
pub(super) struct BoundTable {
    pub table: InputTable,
    pub opener: Arc<dyn FileOpener>,
}

/// The lake table that a statement changes, which is listed before the statement's other tables.
pub struct OpenedTarget {
    path: String,
    table: Result<BoundTable, Failure>,
}

impl OpenedTarget {
    pub fn new(path: String, allowed: AllowedPaths) -> Self {
        Self { table: open_path(&path, allowed), path }
    }
}

pub struct PlannerSession {
    job_text: String,
    plan: StatementPlan,
    change: Option<PendingChange>,
    catalog: PlanningCatalog,
    tables: Vec<BoundTable>,
    path_inputs: Vec<PathInput>,
    stored_files: Arc<dyn FileOpener>,
    /// If the statement is [`tiny`], what each of its scans reads.
    tiny_inputs: Option<Vec<InputTable>>,
    /// The next job, if EXPLAIN has planned it already.
    planned: Option<PlannedJob>,
    rows: Option<Batches>,
    /// What is left of the latest batch of `rows`, in reverse order.
    unsent_rows: Vec<RecordBatch>,
}

impl PlannerSession {
    /// Opens a statement's tables and plans it. `stored_files` reads the files of cluster tables.
    pub fn bind(
        request: BindRequest,
        target: Option<OpenedTarget>,
        stored_files: Arc<dyn FileOpener>,
    ) -> Result<(Self, BoundStatement), Failure> {
        let paths = request.paths();
        let mut opened = OpenTables::new();
        if let Some(OpenedTarget { path, table }) = target {
            opened.insert(path, table?);
        }
        for path in paths.iter().flatten() {
            if !opened.contains_key(path) {
                opened.insert(path.clone(), open_path(path, request.allowed.clone())?);
            }
        }
        let change = PendingChange::of(&request, &mut opened)?;
        let target = request.kind.target().map(String::from);
        let BindRequest { sql, names, tables, listed_rows, time_zone, only_describes, .. } = request;
        let mut inputs = Vec::new();
        let mut path_inputs = Vec::new();
        let now = Some(SystemTime::now());
        let mut catalog =
            PlanningCatalog { names, time_zone, only_describes, now, ..PlanningCatalog::default() };
        catalog.listed_rows.extend(listed_rows.into_iter().map(|(name, rows)| (name, rows.to_batch())));
        let own_tables = tables.len();
        let listed = tidewater_sql::listed_partitions(&sql, &catalog.names);
        let may_join = tables.len() > 1;
        for (position, (name, source)) in tables.into_iter().enumerate() {
            let mut input = match source {
                TableSource::Path(path) => {
                    // A listing may be large, so its last name takes it without a copy.
                    let mut input = match paths[position + 1..].iter().flatten().any(|later| *later == path) {
                        true => opened[&path].clone(),
                        false => opened.remove(&path).expect("every path has been opened"),
                    };
                    path_inputs.push(PathInput::new(&path, &input.table.files));
                    if let Some(column) =
                        tidewater_sql::reads_file_names(&sql).filter(|_| target.as_ref() != Some(&name))
                    {
                        input.table.add_file_names(column);
                    }
                    input
                }
                TableSource::Stored(table) => open_stored(&table, &stored_files)?,
            };
            if let Some(zone) = &catalog.time_zone {
                input.table.set_time_zone(zone);
            }
            if listed.contains(&name) {
                catalog.partitions.push((name.clone(), super::partitions::of(&input.table)?));
            }
            catalog.tables.push(input.info(name, may_join));
            inputs.push(input);
        }
        change.iter().try_for_each(|change| change.add_tables(&mut catalog, &mut inputs))?;
        let plan = plan_over(&sql, &mut catalog, &mut inputs)?;
        let job_text = job_text(&sql, catalog.time_zone.as_deref(), &plan.result_schema());
        super::unsampled::guard(&sql, &plan, &catalog, &mut inputs)?;
        let mut session = Self {
            job_text,
            plan,
            change: None,
            catalog,
            tables: inputs,
            path_inputs,
            stored_files,
            tiny_inputs: None,
            planned: None,
            rows: None,
            unsent_rows: Vec::new(),
        };
        if let Some(mut change) = change {
            let mut bound = session.describe();
            bound.fingerprints.truncate(own_tables);
            bound.has_prerequisite = true;
            let lake = |table: usize| {
                Some((&session.tables[table].table.lake.as_ref()?.uuid, paths[table].as_ref()?))
            };
            let is_target = |&table: &usize| {
                lake(table).zip(lake(change.target)).is_some_and(|((uuid, path), (target_uuid, target))| {
                    uuid == target_uuid && crate::fingerprint::follows_commits_to(path, target)
                })
            };
            bound.target_names = (0..own_tables).filter(is_target).collect();
            session.plan = change.start(&mut session.catalog, &mut session.tables)?;
            return Ok((Self { change: Some(change), ..session }, bound));
        }
        if session.plan.prerequisite().is_none() || session.tables.is_empty() {
            let mut scanned = session.scanned_tables(session.plan.plan());
            session.tiny_inputs =
                tiny::narrow(session.plan.plan(), &mut scanned, &session.opener()).then_some(scanned);
        }
        let bound = session.describe();
        Ok((session, bound))
    }

    fn describe(&self) -> BoundStatement {
        let plans = self.plan.prerequisite().into_iter().chain([self.plan.plan()]);
        let reads = Vec::from_iter(plans.flat_map(RelationalPlan::table_reads));
        let scanned = reads.iter().map(|read| &self.tables[read.table].table);
        let now = self.catalog.now.and_then(|now| now.duration_since(UNIX_EPOCH).ok());
        BoundStatement {
            result_schema: self.result_schema(),
            now_us: now.unwrap_or_default().as_micros() as u64,
            fingerprints: (0..self.tables.len()).map(|table| self.fingerprint(table, &reads)).collect(),
            declarations: self
                .tables
                .iter()
                .fold(0, |all, it| all.rotate_left(1) ^ it.table.declaration_digest),
            lake_columns: self.digest_lake_columns(&reads),
            target_names: Vec::new(),
            lake_uuids: self
                .tables
                .iter()
                .filter_map(|it| Some(it.table.lake.as_ref()?.uuid.clone()))
                .collect(),
            path_inputs: self.path_inputs.clone(),
            is_tiny: self.tiny_inputs.is_some(),
            has_prerequisite: self.plan.prerequisite().is_some(),
            csv_size: scanned.filter(|table| table.format == InputFormat::Csv).map(InputTable::size).sum(),
        }
    }

    fn result_schema(&self) -> Bytes {
        let schema = written_types::result_schema(&self.plan, &self.catalog).as_ref().clone();
        let tables = Vec::from_iter(self.tables.iter().map(|input| &input.table));
        encode_schema(&crate::empty_columns::record(schema, &self.plan, &tables))
    }

    fn digest_lake_columns(&self, reads: &[TableRead]) -> u64 {
        let tables = self.tables.iter().map(|input| &input.table).enumerate();
        tables.filter(|(_, table)| table.options.snapshot.is_some()).fold(0, |all, (position, table)| {
            let own = reads.iter().filter(|read| read.table == position);
            all.rotate_left(1) ^ digest_columns(own.flat_map(|read| read.columns.fields()), &table.options)
        })
    }

    /// The files that the filters of all of a table's scans rule out do not count as read.
    fn fingerprint(&self, position: usize, reads: &[TableRead]) -> InputFingerprint {
        let table = &self.tables[position].table;
        if table.files.is_empty() {
            return InputFingerprint::Absent;
        }
        let listed = digest_files(table.files.iter());
        let name = &self.catalog.tables[position].name;
        let may_read_all =
            self.plan.prerequisite().is_some() || self.catalog.partitions.iter().any(|(it, _)| it == name);
        let scans = reads.iter().filter(|read| read.table == position && !may_read_all);
        let digests = std::collections::BTreeSet::from_iter(scans.map(|read| {
            let mut pruned = table.clone();
            prune(&mut pruned, read);
            if pruned.files.len() == table.files.len() { listed } else { digest_files(pruned.files.iter()) }
        }));
        InputFingerprint::Files {
            listed,
            read: digests.into_iter().reduce(u64::wrapping_add).unwrap_or(listed),
        }
    }

    pub fn fingerprint_outside(&self, table: usize, path: &str, output: &str) -> Option<InputFingerprint> {
        fingerprint_outside(path, &self.tables[table].table.files, output)
    }

    /// Plans the statement's job, and describes it.
    pub fn explain(&mut self, request: &JobRequest) -> Result<Explanation, Failure> {
        let operators = format!("Operators:\n{}", self.plan.plan());
        if self.tiny_inputs.is_some() && !request.needs_job {
            let text =
                format!("The statement is tiny, so it runs in the client and needs no job.\n\n{operators}");
            return Ok(Explanation { text, estimate: CostEstimate::default() });
        }
        let planned = self.plan_next_job(request)?;
        let heading = match self.plan.prerequisite() {
            Some(_) => "Planning needs the value of a subquery, which this job computes first:\n",
            None if !self.is_at_last_job() => {
                "This job comes first. Later ones rewrite only the files that are affected:\n"
            }
            None => "",
        };
        let text = format!("{heading}{}\n{operators}", planned.explanation);
        Ok(Explanation { text, estimate: self.planned.insert(planned).estimate })
    }

    /// Returns the statement's next job, or runs it here if it is tiny.
    pub fn advance(&mut self, request: &JobRequest, memory: ByteCount) -> Result<PlannerProgress, Failure> {
        let is_insert = matches!(request.destination.mode, tidewater_types::SaveMode::Append { .. });
        if request.destination.table.is_some() && self.change.is_none() && !is_insert {
            written_types::check_saved_names(&self.plan.result_schema())?;
        }
        if let Some(tables) = self.tiny_inputs.take().filter(|_| !request.needs_job) {
            let request = tiny::request(request, memory);
            loop {
                let rows = tiny::run(self.plan_job(&tables, &request)?.plan, &request, self.opener())?;
                if self.plan.prerequisite().is_none() {
                    self.rows = Some(rows);
                    return Ok(PlannerProgress::Rows { schema: self.result_schema() });
                }
                self.supply(rows)?;
            }
        }
        let mut planned = self.planned.take().map_or_else(|| self.plan_next_job(request), Ok)?;
        if planned.plan.all_inputs().any(|input| input.files.packed_size() > StoredList::MAX_INLINE_BYTES) {
            // The parent is about to hold the list too.
            process::release_free_memory();
        }
        let is_final = self.is_at_last_job();
        if let Some(change) = &mut self.change {
            change.record_scans(self.plan.prerequisite().unwrap_or(self.plan.plan()).table_reads());
            planned.tables.iter_mut().for_each(|table| *table = change.table_in_parent(*table));
            if change.lake.is_none() {
                planned.plan.destination.removed_files = change.affected_files();
            }
        }
        match is_final {
            // A table may gain values for the columns that are empty now.
            true if request.destination.table.is_some() => {
                planned.plan.result_schema =
                    encode_schema(&written_types::result_schema(&self.plan, &self.catalog))
            }
            true => planned.plan.result_schema = self.result_schema(),
            false => planned.plan.destination = OutputDestination::new(None, request.destination.replicas),
        }
        Ok(PlannerProgress::Job { planned: planned.into(), is_final })
    }

    /// Takes the result of the job that [`Self::advance`] returned last. Returns whether later jobs read it.
    pub fn add_result(&mut self, result: &StoredTable) -> Result<bool, Failure> {
        let result = open_stored(result, &self.stored_files)?;
        let Some(change) = self.change.as_mut().filter(|_| self.plan.prerequisite().is_none()) else {
            return self.supply(Box::new(snapshot::read(result.table, None, result.opener))).map(|()| false);
        };
        let is_source = change.step() == ChangeStep::Source;
        self.plan = change.finish_step(result, &mut self.catalog, &mut self.tables)?;
        Ok(is_source)
    }

    fn is_at_last_job(&self) -> bool {
        self.plan.prerequisite().is_none()
            && self.change.as_ref().is_none_or(|it| it.step() == ChangeStep::Rewrite)
    }

    pub fn change_effect(&self) -> ChangeEffect {
        self.change.as_ref().map(|change| change.effect(&self.tables)).unwrap_or_default()
    }

    pub fn revalidate_change(&self) -> Result<Option<LakeVersion>, Failure> {
        let reads = self.change.as_ref().and_then(|change| change.lake.as_ref()).ok_or_else(out_of_order)?;
        reads.revalidate(&self.tables, self.catalog.time_zone.as_deref())
    }

    fn supply(&mut self, mut rows: Batches) -> Result<(), Failure> {
        let row = rows.next().ok_or_else(|| Failure::internal("a subquery's value is missing"))??;
        // The statement was valid with a stand-in for the value, so a refusal now is the fault of the data.
        self.plan.supply(row.column(0)).map_err(|failure| Failure::data(failure.message))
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

    fn next_plan(&self) -> &RelationalPlan {
        self.plan.prerequisite().unwrap_or(self.plan.plan())
    }

    /// One table for each scan of a plan, without the files that its filter rules out.
    fn scanned_tables(&self, plan: &RelationalPlan) -> Vec<InputTable> {
        let pruned = |read: &TableRead| {
            let mut table = self.tables[read.table].table.clone();
            self.plan.read_only_for_ties(read.table).iter().for_each(|it| table.options.make_lenient(it));
            prune(&mut table, read);
            table
        };
        plan.table_reads().iter().map(pruned).collect()
    }

    fn opener(&self) -> Arc<dyn FileOpener> {
        let external = self.tables.iter().filter(|it| !Arc::ptr_eq(&it.opener, &self.stored_files));
        Arc::new(JobFiles::new(self.stored_files.clone(), external))
    }

    fn plan_next_job(&self, request: &JobRequest) -> Result<PlannedJob, Failure> {
        if let Some(function) = self.next_plan().new_function().filter(|_| request.has_old_workers) {
            let message = format!(
                "the leader has release 0.4.0, whose workers lack Spark's rules for {function}: upgrade the workers first, or use a \
                 client of their release"
            );
            return Err(Failure::new(tidewater_types::FailureKind::Refused, message));
        }
        let mut request = request.clone();
        self.change.iter().for_each(|change| change.adjust(&mut request));
        let mut tables = self.scanned_tables(self.next_plan());
        if request.needs_digests {
            tidewater_datasource::add_digests(&mut tables, &*self.opener())?;
        }
        self.plan_job(&tables, &request)
    }

    fn plan_job(&self, tables: &[InputTable], request: &JobRequest) -> Result<PlannedJob, Failure> {
        tidewater_planner::plan(PlanRequest {
            sql: &self.job_text,
            query: self.next_plan(),
            tables,
            open: self.opener(),
            workers: &request.workers,
            io_limits: request.io_limits,
            free_disk: request.free_disk,
            spill_store: request.spill_store,
            is_encrypted: request.is_encrypted,
            destination: request.destination.clone(),
            overrides: request.overrides,
            partition_columns: if self.is_at_last_job() { &request.partition_columns } else { &[] },
            may_sample_ahead: getrlimit(Resource::Data)
                .current
                .is_none_or(|it| it >= MIN_MEMORY_TO_SAMPLE_AHEAD.0),
        })
    }
}

impl BoundTable {
    pub fn info(&self, name: String, estimates_rows: bool) -> TableInfo {
        TableInfo {
            name,
            schema: self.table.schema.clone(),
            size: self.table.size(),
            rows: estimates_rows.then(|| self.estimated_rows()).flatten(),
            char_columns: self.table.char_columns.clone(),
            refused_columns: self.table.refused_columns(),
            guarding_columns: self.table.guarding_columns(),
            spellings: self.table.spellings(),
        }
    }

    /// The number of rows, extrapolated from a few footers. Any error is left for the scan to report.
    fn estimated_rows(&self) -> Option<u64> {
        let no_columns = Arc::new(arrow::datatypes::Schema::empty());
        let table = Some(&self.table).filter(|table| table.format == InputFormat::Parquet)?;
        Some(tidewater_planner::cached_sample(table, &no_columns, 1, &*self.opener).ok()?.estimated_rows)
    }
}

/// Opens the files of a job that may read both cluster tables and paths.
struct JobFiles {
    stored: Arc<dyn FileOpener>,
    /// One for each path, since a gateway may confine each table to its own.
    external: Vec<Arc<dyn FileOpener>>,
    /// The position in `external` of each data file's table, but for the first, which has the most files.
    owners: HashMap<String, usize>,
}

impl JobFiles {
    fn new<'a>(stored: Arc<dyn FileOpener>, tables: impl Iterator<Item = &'a BoundTable>) -> Self {
        let mut files = Self { stored, external: Vec::new(), owners: HashMap::new() };
        let mut tables = Vec::from_iter(tables);
        tables.sort_by_key(|input| std::cmp::Reverse(input.table.files.len()));
        for (position, input) in tables.into_iter().enumerate() {
            files.external.push(input.opener.clone());
            let owned = input.table.files.iter().take_while(|_| position > 0);
            files.owners.extend(owned.map(|file| (file.name(), position)));
        }
        files
    }
}

impl FileOpener for JobFiles {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        if matches!(file.location, FileLocation::Stored { .. }) || self.external.is_empty() {
            return self.stored.open(file);
        }
        if let Some(&owner) = self.owners.get(&file.name()) {
            return self.external[owner].open(file);
        }
        // A lake table also has files of deleted rows. The other tables' openers refuse those.
        self.external[1..].iter().fold(self.external[0].open(file), |outcome, opener| match outcome {
            Err(TaskError::UnsuitableWorker(_)) => opener.open(file),
            outcome => outcome,
        })
    }
}

/// Returns the columns of the table at a path.
pub fn describe_path(path: &str, allowed: AllowedPaths) -> Result<Bytes, Failure> {
    Ok(encode_schema(&open_path(path, allowed)?.table.schema))
}

pub(super) fn open_path(path: &str, allowed: AllowedPaths) -> Result<BoundTable, Failure> {
    let allowed = allowed.for_table(path)?;
    let opener = allowed.clone().wrap(Arc::new(PathOpener));
    let table = open_table(path, &allowed, &opener).map_err(Failure::for_now)?;
    // A lake table's metadata may name any file, and the workers may be allowed more than this process.
    if table.lake.is_some() {
        allowed.check_files(&table.files.to_vec())?;
    }
    Ok(BoundTable { table, opener })
}

fn open_stored(stored: &StoredTable, opener: &Arc<dyn FileOpener>) -> Result<BoundTable, Failure> {
    let schema = tidewater_nested::listing_no_fields(&*decode_schema(&stored.schema)?);
    let table = InputTable::new(InputFormat::Parquet, stored.files.clone(), schema);
    Ok(BoundTable { table, opener: opener.clone() })
}

pub(super) fn prune(table: &mut InputTable, read: &TableRead) {
    if let Some(pruning) = &read.pruning {
        table.prune(&FileFilter {
            columns: &read.columns,
            may_match: &|bounds| pruning.may_match(bounds),
            digest: pruning.digest(),
        });
    }
}

pub fn out_of_order() -> Failure {
    Failure::internal("the planner was given a step without those that come before it")
}
