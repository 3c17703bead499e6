//! The state that all kinds of task share: contexts for the job, for each of its aggregations, and for the attempt.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::ops::Deref;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use tidewater_aggregate::{Combiner, Grouping, TableSizeHints};
use tidewater_batch::Workspace;
use tidewater_memory::{OperatorBudgets, TaskBudget};
use tidewater_physical_plan::{AggregationPlan, ExchangeContent, ExchangeSpec, PhysicalPlan};
use tidewater_record::Codebook;
use tidewater_run::{Buckets, ChecksumSeed, RunBuilder, RunMemory, RunWriter, SpillSink};
use tidewater_types::{
    ByteCount, Exchange, Failure, Fragment, HashRanges, JobPlan, JobSplits, StageId, StagePlan, StageSink,
    StageSource, StoredFile, TaskDescription, TaskError,
};

use crate::direct::OutputAccess;
use crate::exchange::ExchangeContext;
use crate::pipeline::BroadcastCache;
use crate::services::{InputStats, WorkerServices};

/// A job's plan, prepared once for all of its tasks in this executor.
pub struct JobContext {
    pub plan: Arc<JobPlan>,
    pub splits: JobSplits,
    /// Its aggregations have been moved to `aggregations`.
    pub physical: PhysicalPlan,
    pub aggregations: Vec<AggregationContext>,
    pub exchanges: Vec<Rc<ExchangeContext>>,
    pub broadcasts: RefCell<BroadcastCache>,
    /// What the last task has downloaded for the next one of its stage.
    pub read_ahead: RefCell<Option<(StageId, tidewater_datasource::ReadAhead)>>,
    pub footers: RefCell<tidewater_datasource::FooterCache>,
    pub output_access: OutputAccess,
    pub program_text: ByteCount,
    /// What the job's compact shuffles keep in the process between tasks.
    pub compact_bytes: usize,
}

/// One aggregation of a job. It numbers its own exchanges from zero, so its tasks are the same wherever in the job it lies.
pub struct AggregationContext {
    pub physical: AggregationPlan,
    pub exchanges: Vec<Rc<ExchangeContext>>,
    pub grouping: Grouping,
    size_hints: RefCell<HashMap<(StageId, CombinerRole), TableSizeHints>>,
}

/// Which of a task's two combiners is meant.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum CombinerRole {
    /// It aggregates the task's input.
    Input,
    /// It combines the records of the task's output.
    Output,
}

impl JobContext {
    /// Lowers the plan's budget to `task_memory` if necessary. A worker that joined after planning may have less
    /// memory than the plan assumes, and so may one that holds other jobs' large plans.
    pub fn prepare(plan: Arc<JobPlan>, mut physical: PhysicalPlan, task_memory: ByteCount) -> Self {
        physical.broadcast_bytes =
            physical.broadcast_bytes.min(physical.overhead().max_broadcast_bytes(task_memory));
        let (overhead, compact_bytes) = (physical.overhead(), physical.compact_bytes());
        let available = overhead.task_budget(task_memory, physical.reads_object_store).available;
        let aggregations = std::mem::take(&mut physical.aggregations).into_iter().enumerate();
        let aggregations = Vec::from_iter(aggregations.map(|(position, aggregation)| {
            let shapes = Vec::from_iter(physical.exchanges_of(position).map(|at| &plan.exchanges[at]));
            AggregationContext::prepare(aggregation, &shapes, available)
        }));
        let exchange = |(position, (content, shape)): (usize, (&ExchangeContent, _))| match content {
            &ExchangeContent::Aggregation { aggregation, step } => {
                aggregations[aggregation].exchanges[step].clone()
            }
            ExchangeContent::Rows(rows) => {
                let sampled_window =
                    crate::rows::missed_keys::sampled_window(&physical, position, rows, shape);
                ExchangeContext {
                    sampled_window,
                    ..ExchangeContext::new(shape, rows.buckets_per_range(), physical.budget)
                }
                .into()
            }
        };
        let exchanges = physical.exchanges.iter().zip(&plan.exchanges).enumerate().map(exchange).collect();
        physical.budget = physical.budget.limited_to(available);
        Self {
            splits: JobSplits::new(&plan.inputs),
            plan,
            physical,
            aggregations,
            exchanges,
            broadcasts: RefCell::default(),
            read_ahead: RefCell::default(),
            footers: RefCell::default(),
            output_access: OutputAccess::default(),
            program_text: overhead.program_text(),
            compact_bytes,
        }
    }

    /// The budget for reading this many columns of a broadcast, which happens before any other operator starts.
    pub fn broadcast_scan_budget(&self, columns: usize) -> OperatorBudgets {
        let task = self.physical.budget;
        let wide_input = TaskBudget::sufficient_input(columns).min(task.max_input() / 2);
        OperatorBudgets { input: task.dimension_scan().max(wide_input), ..OperatorBudgets::default() }
    }

    /// A task's budget, less what the loaded broadcasts take beyond the plan's estimate.
    pub fn budget_beside_broadcasts(&self) -> TaskBudget {
        let PhysicalPlan { budget, broadcast_bytes, .. } = self.physical;
        let excess = (self.broadcasts.try_borrow().map_or(0, |it| it.memory_bytes()) as u64)
            .saturating_sub(broadcast_bytes.0);
        budget.limited_to(ByteCount(budget.available.0 - excess.min(budget.available.0 / 2)))
    }
}

impl AggregationContext {
    fn prepare(mut physical: AggregationPlan, shapes: &[&Exchange], available: ByteCount) -> Self {
        let grouping = physical.grouping();
        // If a task built these, they would count as its leftovers, and its executor would be replaced.
        grouping.build_tables();
        // Only the first exchange has record kinds with presets, so one codebook serves all exchanges.
        let codebook = physical.codebook(&grouping);
        let exchange = |(step, spec): (usize, &ExchangeSpec)| ExchangeContext {
            producer_sub_buckets: if step == 0 { physical.map_sub_buckets } else { 1 },
            merged_sub_buckets: spec.sub_buckets,
            codebook: codebook.clone(),
            sorts_blocks: physical.sorts_blocks,
            ..ExchangeContext::new(shapes[step], spec.buckets_per_range, physical.budget)
        };
        let exchanges = physical.exchanges.iter().enumerate().map(exchange).map(Rc::new).collect();
        physical.budget = physical.budget.limited_to(available);
        Self { physical, exchanges, grouping, size_hints: RefCell::default() }
    }

    /// The codebook of the runs that a task spills and reads back itself.
    pub fn codebook(&self) -> Codebook {
        self.exchanges[0].local_codebook()
    }
}

pub struct TaskContext<'a> {
    pub job: &'a JobContext,
    pub task: &'a TaskDescription,
    pub services: &'a dyn WorkerServices,
    /// The folder for temporary files.
    pub temp_dir: &'a Path,
    workspace: Workspace<'a>,
    temporary_memory: RunMemory,
    temporary_runs: Cell<u32>,
    spilled: Cell<ByteCount>,
}

/// An attempt, as it works on one aggregation. It may finish one aggregation and feed another.
pub struct AggregationTask<'a> {
    pub context: &'a TaskContext<'a>,
    pub aggregation: &'a AggregationContext,
}

/// The sink for the spills of an attempt's output run.
pub type OutputSink<'a> = Box<dyn SpillSink + 'a>;

impl<'a> Deref for AggregationTask<'a> {
    type Target = TaskContext<'a>;

    fn deref(&self) -> &TaskContext<'a> {
        self.context
    }
}

impl AggregationTask<'_> {
    /// Returns a combiner whose tables start at the sizes that the stage's last task in this executor needed.
    pub fn combiner(&self, role: CombinerRole, memory: usize) -> Combiner {
        let AggregationContext { grouping, physical, size_hints, .. } = self.aggregation;
        let mut size_hints = size_hints.borrow_mut();
        let hints =
            size_hints.entry((self.task.stage, role)).or_insert_with(|| TableSizeHints::new(grouping));
        Combiner::new(grouping, memory, physical.hot_share).with_size_hints(hints.clone())
    }
}

impl<'a> TaskContext<'a> {
    pub fn new(
        job: &'a JobContext,
        task: &'a TaskDescription,
        services: &'a dyn WorkerServices,
        temp_dir: &'a Path,
    ) -> Self {
        Self {
            job,
            task,
            services,
            temp_dir,
            workspace: Workspace::new(0, temp_dir, || services.report_progress()),
            temporary_memory: RunMemory::new(job.physical.budget.temporary_runs()),
            temporary_runs: Cell::new(0),
            spilled: Cell::default(),
        }
    }

    pub fn for_aggregation(&self, position: usize) -> AggregationTask<'_> {
        AggregationTask { context: self, aggregation: &self.job.aggregations[position] }
    }

    /// The task's position among those of its stage, unless it is a merge.
    pub fn task_number(&self) -> u32 {
        match self.edges().source {
            StageSource::Exchange(_) => self.task.ranges.start,
            _ => self.task.coverage.iter().next().expect("a map task covers its own number"),
        }
    }

    /// The task's stage must read an exchange.
    pub fn input_exchange(&self) -> &'a ExchangeContext {
        let StageSource::Exchange(exchange) = self.edges().source else { unreachable!("it is a map") };
        &self.job.exchanges[exchange]
    }

    /// The task's stage must write an exchange.
    pub fn output_exchange(&self) -> &'a ExchangeContext {
        let StageSink::Exchange(exchange) = self.edges().sink else { unreachable!("it writes files") };
        &self.job.exchanges[exchange]
    }

    /// All the files of an earlier stage, which must be among the broadcasts of the task's own.
    pub fn broadcast_files(&self, writer: usize) -> Result<&'a [StoredFile], Failure> {
        let position = self.edges().broadcasts.iter().position(|&other| other == writer);
        let files = position.and_then(|at| self.task.materialized.broadcasts.get(at));
        Ok(files.ok_or_else(|| Failure::invalid("a stage lacks the edge of a broadcast"))?)
    }

    pub fn edges(&self) -> &StagePlan {
        &self.job.plan.stages[self.job.plan.position_of(self.task.stage)]
    }

    /// Lowers a budget to what the process really has left, beside the job's state and the heap of its earlier tasks. This is for
    /// merges, which only spill sooner with less. Call it before the task allocates.
    pub fn within_unused_memory(&self, planned: TaskBudget) -> TaskBudget {
        let least = ByteCount(planned.available.0 / 2);
        self.services.unused_memory().map_or(planned, |unused| planned.limited_to(unused.max(least)))
    }

    /// The resources of a join, a sort or a window with this much memory.
    pub fn workspace(&self, memory: usize) -> Workspace<'a> {
        self.workspace.with_memory(memory)
    }

    /// Every loop whose length depends on the data calls this, at least once for each batch.
    pub fn report_progress(&self) {
        self.services.report_progress();
    }

    /// The buckets that the attempt reads at one level of an exchange, and the number of sub-buckets in each.
    pub fn input_buckets(&self, exchange: &ExchangeContext, level: usize) -> (Buckets, u32) {
        let Some(Fragment::Reduce(partitioning, own)) = &self.task.fragment else {
            return (exchange.buckets(level, Some(self.task.ranges)), exchange.sub_buckets(level));
        };
        let Buckets { span, of } = exchange.split_buckets(self.task.ranges, *partitioning);
        (Buckets { span: span.start + own.start..span.start + own.end, of }, 1)
    }

    /// Asks a reduce task's sources for the sizes of its buckets.
    pub fn input_stats(&self, exchange: &ExchangeContext) -> Result<InputStats, TaskError> {
        /// About as many ranges as a worker reduces one after another.
        const RANGES_AHEAD: u32 = 32;
        let ranges = self.task.ranges;
        let shape = &exchange.shape;
        // The task cannot tell where the runs of a fragment or of an unequal part end, so it does not ask ahead.
        if self.task.fragment.is_some() || shape.is_reduce_side_merge {
            let (Buckets { span, .. }, _) = self.input_buckets(exchange, exchange.reduce_level());
            return self.services.input_stats(span.clone(), span.end);
        }
        // The runs that a reduce reads hold all of one part of the last level.
        let part = shape.ranges / shape.merges.last().map_or(1, |level| level.parts);
        let ahead =
            HashRanges { end: ranges.end.next_multiple_of(part).min(ranges.end + RANGES_AHEAD), ..ranges };
        let buckets = |ranges| exchange.buckets(exchange.reduce_level(), Some(ranges)).span;
        self.services.input_stats(buckets(ranges), buckets(ahead).end)
    }

    /// Starts the attempt's output run.
    pub fn start_output_run(&self, buckets: Buckets) -> Result<RunWriter<OutputSink<'a>>, TaskError> {
        let (path, sink) = self.services.create_run(buckets)?;
        Ok(RunWriter::new(path, self.checksum_seed(), sink).with_pass(self.task.output_pass.clone()))
    }

    /// Starts a run that the attempt will read back itself.
    pub fn start_temporary_run(&self, buckets: Buckets) -> RunWriter<RunBuilder> {
        let number = self.temporary_runs.replace(self.temporary_runs.get() + 1);
        let path = self.temp_dir.join(format!("{}-{}-{number}.run", self.task.job, self.task.attempt));
        RunWriter::local(path, self.checksum_seed(), buckets, self.temporary_memory.clone())
    }

    fn checksum_seed(&self) -> ChecksumSeed {
        ChecksumSeed::new(self.task.job, self.task.attempt)
    }

    pub fn spilled(&self) -> ByteCount {
        self.spilled.get() + ByteCount(self.workspace.spilled_bytes())
    }

    pub fn count_spill(&self, bytes: u64) {
        self.spilled.set(self.spilled.get() + ByteCount(bytes));
    }
}
