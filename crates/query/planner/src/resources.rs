//! The workers that a job is planned for, and whether the job fits their memory.

use std::sync::Arc;

use tidewater_datasource::{FileOpener, InputTable};
use tidewater_exec::{DimensionTables, JoinTable, LoadProgress, SideInputs};
use tidewater_expr::{Dimension, RowPlan, schema_of};
use tidewater_memory::{TaskBudget, WorkerBudget};
use tidewater_physical_plan::{PhysicalPlan, QueryOverhead, refusal};
use tidewater_types::{
    ByteCount, Failure, FailureKind, FileList, IoLimits, JobInput, JobPlan, MIN_WORKERS_FOR_DEDICATED_LEADER,
    Member, StoredList, TaskError,
};

use crate::cost::ClusterModel;

/// Every executor reads a dimension's files, so they may be only this many times larger than the memory for its table.
/// A small dimension may always read `MIN_DIMENSION_SCAN_LIMIT`.
const MAX_DIMENSION_SCAN_RATIO: u64 = 8;
const MIN_DIMENSION_SCAN_LIMIT: ByteCount = ByteCount::mib(512);

/// A job's room for other jobs' plans is a multiple of this. One step fits in what every worker keeps for plans.
const PLAN_ROOM_STEP: u64 = 128 << 10;

pub struct Resources<'a> {
    workers: &'a [Member],
    /// The worker with the median amount of memory for each task. A smaller one runs the tasks that it can, and the scheduler
    /// excludes it otherwise.
    pub typical: &'a Member,
    is_encrypted: bool,
    /// The size of the job's lists of files, which each worker holds.
    list_bytes: ByteCount,
    pub reads_object_store: bool,
    overhead: QueryOverhead,
}

impl<'a> Resources<'a> {
    /// Refuses a query whose `overhead` alone is too large.
    pub fn new(
        workers: &'a [Member],
        is_encrypted: bool,
        tables: &[InputTable],
        overhead: QueryOverhead,
    ) -> Result<Self, Failure> {
        let mut by_memory: Vec<_> = workers.iter().collect();
        by_memory.sort_by_key(|worker| tidewater_memory::memory_rank(worker));
        let median = by_memory.get(workers.len() / 2);
        let typical = *median.ok_or_else(|| Failure::invalid("the cluster has no worker to plan for"))?;
        let files = || tables.iter().flat_map(|table| &table.files);
        let resources = Self {
            workers,
            typical,
            is_encrypted,
            list_bytes: files()
                .cloned()
                .collect::<FileList>()
                .packed_size()
                .min(StoredList::MAX_INLINE_BYTES),
            reads_object_store: files().any(|file| file.is_object_store()),
            overhead,
        };
        overhead.check(typical.memory, |cap| resources.memory_with(cap).task)?;
        Ok(resources)
    }

    /// How the typical worker would divide this memory cap.
    fn memory_with(&self, cap: ByteCount) -> WorkerBudget {
        self.memory_without_plans(cap).reserve_for_plans(self.list_bytes)
    }

    fn memory_without_plans(&self, cap: ByteCount) -> WorkerBudget {
        WorkerBudget::new(cap, self.typical.cores).reserve_for_tls(self.is_encrypted)
    }

    fn task_budget_with(&self, cap: ByteCount) -> TaskBudget {
        self.overhead.task_budget(self.memory_with(cap).task, self.reads_object_store)
    }

    pub fn task_budget(&self) -> TaskBudget {
        self.task_budget_with(self.typical.memory)
    }

    /// The memory that a task has for its buffers, which on a small worker is less than its limits are derived from.
    pub fn buffer_memory(&self) -> ByteCount {
        let task = self.memory_with(self.typical.memory).reserve_for_worker_code().task;
        self.overhead.task_budget(task, self.reads_object_store).available
    }

    pub fn cluster(&self, io_limits: IoLimits) -> ClusterModel {
        let working = &self.workers[usize::from(self.workers.len() >= MIN_WORKERS_FOR_DEDICATED_LEADER)..];
        let hosts =
            || self.workers.iter().map(|worker| worker.address.rsplit_once(':').map(|(host, _)| host));
        ClusterModel {
            workers: working.len() as u32,
            slots: working.iter().map(tidewater_memory::slots).sum(),
            memory: self.typical.memory,
            run_memory: self.memory_with(self.typical.memory).runs,
            io_limits,
            merge_scale: 1.0,
            shares_one_host: hosts().zip(hosts().skip(1)).all(|(one, next)| one == next),
        }
    }

    /// Returns how many tasks the job may have. The leader must be able to schedule them, and their records should take only
    /// about a tenth of a worker's cap.
    pub fn max_tasks(&self) -> u64 {
        let cap = self.workers.iter().map(|worker| worker.memory).min().unwrap_or_default();
        let cap = cap.max(WorkerBudget::MIN_CAP);
        WorkerBudget::max_scheduled_tasks(cap)
            .min(WorkerBudget::max_finished_tasks(cap, self.workers.len()) / 4)
    }

    /// Returns how large the other open jobs' plans may be before they take memory that this job's tasks need. They
    /// may take only half of what the tasks seem able to spare, because the needs are estimates.
    pub fn room_for_plans(&self, plan: &JobPlan) -> ByteCount {
        let cap = self.typical.memory;
        let idle = self.memory_with(cap).task;
        let Ok(physical) = PhysicalPlan::decode(plan, idle) else { return ByteCount(PLAN_ROOM_STEP) };
        let columns = physical.rows.scans.iter().map(|scan| scan.pipeline.columns.len()).max().unwrap_or(0);
        let input_with = |task| self.overhead.task_budget(task, self.reads_object_store).max_input();
        let needed_input = TaskBudget::sufficient_input(columns).min(input_with(idle));
        let is_tolerable = |&others: &ByteCount| {
            let crowded = self.memory_without_plans(cap).reserve_for_plans(self.list_bytes + others).task;
            let task = ByteCount((2 * crowded.0).saturating_sub(idle.0));
            physical.dimension_bytes <= self.overhead.max_dimension_bytes(task)
                && input_with(task) >= needed_input
                && PhysicalPlan::decode(plan, task).is_ok()
        };
        let steps = 1..=WorkerBudget::CLIENT_FRAMES.0 / PLAN_ROOM_STEP;
        let sizes: Vec<_> = steps.map(|step| ByteCount(step * PLAN_ROOM_STEP)).collect();
        sizes[sizes.partition_point(is_tolerable).saturating_sub(1)]
    }

    /// Returns the memory that the dictionaries of all of a job's aggregations may take together. Encoded, they take
    /// under half of that, so they never make a plan too large for the smallest worker. A column without a dictionary is
    /// only slower.
    pub fn dictionary_room(&self, query_bytes: usize) -> usize {
        const MAX_DICTIONARY_BYTES: usize = 2 << 20;
        let smallest_cap =
            self.workers.iter().map(|worker| worker.memory).fold(self.typical.memory, Ord::min);
        let max_plan = WorkerBudget::max_plan_size(smallest_cap).as_usize();
        max_plan.saturating_sub(self.list_bytes.as_usize() + query_bytes).min(MAX_DICTIONARY_BYTES)
    }

    /// Refuses a query whose map tasks would read more columns than they have memory for.
    pub fn check_scans(
        &self,
        rows: &RowPlan,
        tables: &[InputTable],
        open: &dyn FileOpener,
    ) -> Result<(), Failure> {
        let cap = self.typical.memory;
        for (scan, table) in rows.scans.iter().zip(tables) {
            let columns = schema_of(&scan.pipeline.columns);
            let input_with = |cap| self.task_budget_with(cap).max_input();
            let is_ample = |cap| input_with(cap) >= TaskBudget::sufficient_input(columns.fields().len());
            // Columns with small pages need far less than the ample amount, and only the file's metadata shows that.
            if !is_ample(cap)
                && !tidewater_datasource::columns_fit_in_memory(table, &columns, input_with(cap), open)
            {
                let is_enough = |cap| self.overhead.fits(self.memory_with(cap).task) && is_ample(cap);
                return Err(refusal("too many input columns", "read fewer in one query", cap, is_enough));
            }
        }
        Ok(())
    }

    /// Loads the dimensions as each executor will, and sets their memory aside. Refuses any that is too large.
    ///
    /// `tables` and `inputs` have one entry for each of [`RowPlan::dimension_scans`].
    pub fn load_dimensions(
        &mut self,
        rows: &RowPlan,
        tables: &[InputTable],
        inputs: &[JobInput],
        open: &Arc<dyn FileOpener>,
    ) -> Result<DimensionTables, Failure> {
        let temp_dir = std::env::temp_dir();
        let scan_memory = self.task_budget().dimension_scan();
        let side = SideInputs { rows, inputs, opener: open.clone(), scan_memory, temp_dir: &temp_dir };
        let limit = self.dimension_limit_with(self.typical.memory);
        let mut loaded = DimensionTables::default();
        for (position, dimension) in rows.dimensions.iter().enumerate() {
            let total_rows =
                self.check_dimension_scans(dimension, &tables[rows.first_scan_of(position)..], &**open)?;
            let others = ByteCount(loaded.memory_bytes() as u64);
            let mut check_size = |LoadProgress { scanned_rows, table_bytes }| {
                if others.0 + table_bytes as u64 <= limit.0 {
                    return Ok(());
                }
                let remaining_share = (total_rows as f64 / scanned_rows as f64).max(1.0);
                Err(self
                    .too_large(dimension, ByteCount((table_bytes as f64 * remaining_share) as u64), others)
                    .into())
            };
            loaded.load(position, &side, &mut check_size).map_err(|error| match error {
                TaskError::Fatal(failure) | TaskError::UnsuitableWorker(failure) => failure,
                other => {
                    Failure::new(FailureKind::Faults, format!("cannot read {}: {other}", dimension.name))
                }
            })?;
        }
        self.overhead = self.overhead.with_dimensions(ByteCount(loaded.memory_bytes() as u64));
        self.overhead.check(self.typical.memory, |cap| self.memory_with(cap).task)?;
        Ok(loaded)
    }

    fn dimension_limit_with(&self, cap: ByteCount) -> ByteCount {
        self.overhead
            .max_dimension_bytes(self.memory_with(cap).task)
            .min(ByteCount(JoinTable::MAX_BYTES as u64))
    }

    /// Refuses a dimension that is filtered out of a large table. Returns the estimated number of rows that it scans.
    fn check_dimension_scans(
        &self,
        dimension: &Dimension,
        tables: &[InputTable],
        open: &dyn FileOpener,
    ) -> Result<u64, Failure> {
        let mut rows = 0;
        let mut bytes = ByteCount(0);
        for (scan, table) in dimension.scans.iter().zip(tables) {
            let sample = tidewater_datasource::sample(table, &schema_of(&scan.pipeline.columns), 1, open)?;
            rows += sample.estimated_rows;
            bytes += sample.column_bytes;
        }
        let fits = |cap| {
            bytes.0
                <= (self.dimension_limit_with(cap).0 * MAX_DIMENSION_SCAN_RATIO)
                    .max(MIN_DIMENSION_SCAN_LIMIT.0)
        };
        if fits(self.typical.memory) {
            return Ok(rows);
        }
        let problem = format!(
            "a join to {}, of which every worker would read about {bytes}. That is too much",
            dimension.name
        );
        Err(refusal(&problem, "save the rows that it needs as a table first", self.typical.memory, fits))
    }

    /// `others` is the size of the dimensions that were loaded before this one.
    fn too_large(&self, dimension: &Dimension, size: ByteCount, others: ByteCount) -> Failure {
        let cap = self.typical.memory;
        let available = ByteCount(self.dimension_limit_with(cap).0.saturating_sub(others.0));
        let problem = format!(
            "a join to {}, which takes about {size} in memory where {available} is available. That is too much",
            dimension.name
        );
        // A hash table grows by doubling, so an extrapolated size can be too low by about half.
        let fits = |cap| others.0 + size.0 / 2 * 3 <= self.dimension_limit_with(cap).0;
        refusal(&problem, "filter that table, or use fewer of its columns", cap, fits)
    }
}
