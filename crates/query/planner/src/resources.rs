//! The workers that a job is planned for, and whether the job fits their memory.

use arrow::datatypes::SchemaRef;
use tidewater_datasource::{FileOpener, InputTable};
use tidewater_expr::relation::{Relation, RelationalPlan};
use tidewater_memory::{TaskBudget, WorkerBudget};
use tidewater_physical_plan::{PhysicalPlan, QueryOverhead, QueryShape, Source, refusal};
use tidewater_types::{
    ByteCount, Failure, FileList, IoLimits, JobPlan, MIN_WORKERS_FOR_DEDICATED_LEADER, Member, StoredList,
};

use crate::cost::ClusterModel;
use crate::{PlanOverrides, PlanRequest};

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
    /// Refuses a query whose overhead alone is too large.
    pub fn new(request: &PlanRequest<'a>) -> Result<Self, Failure> {
        let PlanRequest { workers, is_encrypted, tables, query, .. } = *request;
        let overhead = overhead_before_cutting(query);
        let mut by_memory: Vec<_> = workers.iter().collect();
        by_memory.sort_by_key(|worker| tidewater_memory::memory_rank(worker));
        let median = by_memory.get(workers.len() / 2);
        let typical = *median.ok_or_else(|| Failure::invalid("the cluster has no worker to plan for"))?;
        let lists = || tables.iter().map(|table| &table.files);
        let resources = Self {
            workers,
            typical,
            is_encrypted,
            list_bytes: lists()
                .map(FileList::packed_size)
                .sum::<ByteCount>()
                .min(StoredList::MAX_INLINE_BYTES),
            reads_object_store: lists().any(FileList::has_objects),
            overhead,
        };
        overhead.check(typical.memory, |cap| resources.memory_with(cap).task)?;
        Ok(resources)
    }

    /// Refuses a query with this `overhead` if that is too large.
    pub fn set_overhead(&mut self, overhead: QueryOverhead) -> Result<(), Failure> {
        self.overhead = overhead;
        overhead.check(self.typical.memory, |cap| self.memory_with(cap).task)
    }

    pub fn task_memory(&self, overrides: PlanOverrides) -> ByteCount {
        self.task_budget().available.min(overrides.task_memory.unwrap_or(ByteCount(u64::MAX)))
    }

    pub fn least_task_memory(&self) -> ByteCount {
        let tasks = self.workers.iter().map(|worker| WorkerBudget::new(worker.memory, worker.cores).task);
        tasks.min().unwrap_or_default()
    }

    /// The memory that the broadcasts of one task should take together.
    pub fn max_broadcast_bytes(&self, overrides: PlanOverrides) -> ByteCount {
        let usable = self.task_memory(overrides).min(self.buffer_memory());
        self.overhead
            .max_broadcast_bytes(self.memory_with(self.typical.memory).task)
            .min(ByteCount(usable.0 / 3))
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

    pub fn cluster(
        &self,
        io_limits: IoLimits,
        free_disk: Option<ByteCount>,
        spill_store: tidewater_types::SpillStoreUse,
    ) -> ClusterModel {
        let working = &self.workers[usize::from(self.workers.len() >= MIN_WORKERS_FOR_DEDICATED_LEADER)..];
        let hosts =
            || self.workers.iter().map(|worker| worker.address.rsplit_once(':').map(|(host, _)| host));
        ClusterModel {
            workers: working.len() as u32,
            slots: working.iter().map(tidewater_memory::slots).sum(),
            memory: self.typical.memory,
            run_memory: self.memory_with(self.typical.memory).runs,
            io_limits,
            free_disk,
            spill_store,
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
        let scans = physical.branches().filter(|branch| matches!(branch.source, Source::Table(_)));
        let columns = scans.map(|scan| scan.columns.len()).max().unwrap_or(0);
        let input_with = |task| self.overhead.task_budget(task, self.reads_object_store).max_input();
        let needed_input = TaskBudget::sufficient_input(columns).min(input_with(idle));
        let is_tolerable = |&others: &ByteCount| {
            let crowded = self.memory_without_plans(cap).reserve_for_plans(self.list_bytes + others).task;
            let task = ByteCount((2 * crowded.0).saturating_sub(idle.0));
            physical.broadcast_bytes <= self.overhead.max_broadcast_bytes(task)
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
    pub fn check_scan(
        &self,
        table: &InputTable,
        columns: &SchemaRef,
        open: &dyn FileOpener,
    ) -> Result<(), Failure> {
        let cap = self.typical.memory;
        let input_with = |cap| self.task_budget_with(cap).max_input();
        let is_ample = |cap| input_with(cap) >= TaskBudget::sufficient_input(columns.fields().len());
        // Columns with small pages need far less than the ample amount, and only the file's metadata shows that.
        if is_ample(cap) || tidewater_datasource::columns_fit_in_memory(table, columns, input_with(cap), open)
        {
            return Ok(());
        }
        let is_enough = |cap| self.overhead.fits(self.memory_with(cap).task) && is_ample(cap);
        Err(refusal("too many input columns", "read fewer in one query", cap, is_enough))
    }
}

/// What a query needs however it is cut into stages.
fn overhead_before_cutting(plan: &RelationalPlan) -> QueryOverhead {
    let mut shape = QueryShape { result_columns: plan.columns(plan.root()).len(), ..QueryShape::default() };
    for node in &plan.nodes {
        match &node.relation {
            Relation::Project { filter, outputs, .. } => {
                shape.expressions.extend(filter.iter().chain(outputs))
            }
            Relation::Aggregate { query, .. } => shape.aggregations.push(query),
            _ => {}
        }
    }
    QueryOverhead::of(&shape)
}
