//! The part of a query that DataFusion runs in the client: whatever lies above the workers' aggregations.
//!
//! `resolve` rebuilds the logical plan with real types, and with the jobs' results and the tables as its leaves
//! (`input`). Each scalar expression becomes one function that the workers' own evaluator computes (`scalar`), so
//! it has the same value wherever it runs. This module optimizes and executes that plan, within a memory
//! limit. Sorts and aggregations spill to the temporary folder, and other operators fail if they do not fit.
//! If the inputs are large, they are read, sorted, joined and aggregated on several threads.

mod calendar_frames;
mod decimals;
mod exact;
mod frames;
mod functions;
mod input;
mod nested_loop;
mod percentile;
mod resolve;
mod scalar;
mod sort_pool;
mod table_scans;

use std::sync::Arc;
use std::thread::available_parallelism;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::execution::memory_pool::FairSpillPool;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext};
use datafusion::optimizer::Optimizer;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, displayable, execute_stream};
use datafusion::prelude::SessionConfig;
use datafusion_common::tree_node::Transformed;
use datafusion_common::{DataFusionError, Result};
use datafusion_expr::{ColumnarValue, Expr, LogicalPlan, LogicalPlanBuilder, Volatility, create_udf};
use futures::StreamExt;
use tidewater_expr::compile::root_cause;
use tidewater_expr::is_failure_to_compute;
use tidewater_types::{ByteCount, Failure, FailureKind};
use tokio::runtime::{Builder, Runtime};

pub use self::input::{Batches, InputId, LocalInputs};
use self::input::{InputsExtension, MIN_INPUT_PER_THREAD, UnknownInputs};
use self::resolve::ALL_ROWS;
pub(crate) use self::resolve::Resolver;
use self::sort_pool::SortPool;

/// These rules evaluate an expression for rows that a filter or a CASE would have kept from it, where it may fail.
const UNSAFE_RULES: [&str; 5] = [
    "push_down_filter",
    "common_sub_expression_eliminate",
    "FilterPushdown",
    "FilterPushdown(Post)",
    "ProjectionPushdown",
];
/// Up to this size, a sort orders its rows as one batch. Otherwise it merges its batches by encoded keys,
/// which include every column to break ties, and may not fit. The rows count twice towards this size, so one
/// column stays within Arrow's limit of 2 GiB.
const SORT_IN_PLACE_BYTES: usize = 4 << 30;
/// The sorts set aside a third of the memory for the encoded keys of their merges.
const MERGE_SHARE_DIVISOR: usize = 3;
/// Each thread's operators must get this much memory, so that more threads do not make a sort fail.
const MIN_MEMORY_PER_THREAD: ByteCount = ByteCount::mib(256);
/// Operators call each other recursively, and so do the nodes of an expression.
const THREAD_STACK_BYTES: usize = 64 << 20;
/// Spilled runs are read on further threads, which get stacks of that size too. Without a bound, a merge would start a
/// thread for each run.
const THREADS_PER_SPILL_READER: usize = 4;
/// A long list of columns is cut off at this length in EXPLAIN.
const MAX_EXPLAIN_LINE_CHARS: usize = 300;

#[derive(Clone, Debug)]
pub struct LocalPlan {
    pub(crate) plan: LogicalPlan,
    /// If `plan` has join keys that can fail for rows which their guards drop, a slower equivalent that tests them after
    /// the join. Rows cannot be taken back, so a trial run of `plan` decides which of the two gives them.
    fallback: Option<Fallback>,
    pub(crate) schema: SchemaRef,
    /// The tables that it scans itself, as positions in [`crate::PlanningCatalog::tables`].
    pub tables: Vec<usize>,
    /// How deeply its nested loops are nested. Each level takes a thread.
    loop_depth: usize,
}

#[derive(Clone, Debug)]
struct Fallback {
    plan: LogicalPlan,
    /// What error messages call those keys. Any other failure would only happen again, and far later.
    keys: Vec<String>,
}

/// A running [`LocalPlan`]. It does its work while it is iterated, and blocks.
pub struct LocalRows {
    // The stream may own tasks, so it is dropped before the runtime.
    stream: SendableRecordBatchStream,
    /// It is present as long as `stream` is a trial run.
    choice: Option<Choice>,
    runtime: Runtime,
    schema: SchemaRef,
    memory: ByteCount,
    loop_depth: usize,
}

/// What runs after a trial run.
struct Choice {
    on_success: Arc<dyn ExecutionPlan>,
    on_failure: Arc<dyn ExecutionPlan>,
    keys: Vec<String>,
    context: Arc<TaskContext>,
}

impl LocalRows {
    fn finish_trial(&mut self) -> Result<(), Failure> {
        let Some(Choice { on_success, on_failure, keys, context }) = self.choice.take() else {
            return Ok(());
        };
        let plan = match self.find_map(Result::err) {
            None => on_success,
            Some(failure) if keys.iter().any(|key| is_failure_to_compute(&failure, key)) => on_failure,
            Some(failure) => return Err(failure),
        };
        let stream = self.runtime.block_on(async { execute_stream(plan, context) });
        self.stream = stream.map_err(|error| execution_failure(&error, self.memory))?;
        Ok(())
    }

    /// The size of the stacks of the threads that it may start.
    pub fn stack_bytes(&self) -> usize {
        match self.runtime.metrics().num_workers() {
            1 => self.loop_depth * THREAD_STACK_BYTES,
            threads => (threads + threads.div_ceil(THREADS_PER_SPILL_READER)) * THREAD_STACK_BYTES,
        }
    }
}

impl LocalPlan {
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// Starts the plan. Its operators may reserve `memory` together.
    pub fn execute(&self, inputs: Arc<dyn LocalInputs>, memory: ByteCount) -> Result<LocalRows, Failure> {
        let (runtime, state, plan) = self.prepare(inputs, memory).map_err(planning_failure)?;
        let choice = self.fallback.as_ref().map(|fallback| {
            Ok(Choice {
                on_success: self.physical_plan(&self.plan, &runtime, &state)?,
                on_failure: self.physical_plan(&fallback.plan, &runtime, &state)?,
                keys: fallback.keys.clone(),
                context: state.task_ctx(),
            })
        });
        let choice = choice.transpose().map_err(planning_failure)?;
        let stream = runtime.block_on(async { execute_stream(plan, state.task_ctx()) });
        let stream = stream.map_err(|error| execution_failure(&error, memory))?;
        Ok(LocalRows { stream, choice, runtime, schema: self.schema(), memory, loop_depth: self.loop_depth })
    }

    /// Describes the operators, one to a line. It fails if DataFusion cannot run the plan.
    pub fn explain(&self, inputs: Arc<dyn LocalInputs>) -> Result<String, Failure> {
        let (_, _, plan) = self.prepare(inputs, ByteCount(0)).map_err(planning_failure)?;
        let text = displayable(&*plan).indent(false).to_string();
        let line = |line: &str| match line.char_indices().nth(MAX_EXPLAIN_LINE_CHARS) {
            Some((end, _)) => format!("  {}...\n", &line[..end]),
            None => format!("  {line}\n"),
        };
        Ok(text.lines().map(line).collect())
    }

    /// Whether DataFusion finds a join for each of its subqueries.
    fn can_be_planned(&self) -> Result<bool> {
        let session = session(Arc::new(UnknownInputs), ByteCount(0), 1)?;
        Ok(futures::executor::block_on(create_physical_plan(&session, &self.plan)).is_ok())
    }

    fn physical_plan(
        &self,
        plan: &LogicalPlan,
        runtime: &Runtime,
        state: &SessionState,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let mut plan = plan.clone();
        if self.loop_depth > 0 {
            plan = nested_loop::bind(plan, &Arc::new(state.clone()))?;
        }
        runtime.block_on(create_physical_plan(state, &plan))
    }

    /// Returns the position and the needed columns of the table that each scan reads.
    pub(crate) fn table_scans(&self) -> Result<Vec<(usize, SchemaRef)>, Failure> {
        let session = session(Arc::new(UnknownInputs), ByteCount(0), 1).map_err(planning_failure)?;
        table_scans::of(self.plan.clone(), &session).map_err(planning_failure)
    }

    fn threads(&self, inputs: &dyn LocalInputs, memory: ByteCount) -> usize {
        // With several threads, millions of small allocations take the process past its limit although the operators spill.
        if functions::has_exact_sums_by_group(&self.plan) || self.loop_depth > 0 {
            return 1;
        }
        let tables = self.tables.iter().filter_map(|&table| inputs.size(InputId::Table(table)));
        let results = (0..).map_while(|job| inputs.size(InputId::JobResult(job)));
        let input: ByteCount = tables.chain(results).sum();
        let affordable = (input.0 / MIN_INPUT_PER_THREAD.0).min(memory.0 / MIN_MEMORY_PER_THREAD.0);
        (affordable as usize).clamp(1, available_parallelism().map_or(1, usize::from))
    }

    fn prepare(
        &self,
        inputs: Arc<dyn LocalInputs>,
        memory: ByteCount,
    ) -> Result<(Runtime, SessionState, Arc<dyn ExecutionPlan>)> {
        let threads = self.threads(&*inputs, memory);
        let mut state = session(inputs, memory, threads)?;
        let runtime = match threads {
            1 => Builder::new_current_thread().build()?,
            _ => Builder::new_multi_thread()
                .worker_threads(threads)
                .max_blocking_threads(threads.div_ceil(THREADS_PER_SPILL_READER))
                .thread_stack_size(THREAD_STACK_BYTES)
                .build()?,
        };
        let plan = self.physical_plan(&self.plan, &runtime, &state)?;
        let merge_bytes = memory.0 as usize / MERGE_SHARE_DIVISOR / sorters(&*plan).max(1);
        state.config_mut().options_mut().execution.sort_spill_reservation_bytes = merge_bytes;
        if threads > 1 {
            let pool = Arc::new(SortPool::new(memory.0 as usize, threads, merge_bytes));
            let environment = RuntimeEnvBuilder::new().with_memory_pool(pool).build_arc()?;
            state = SessionStateBuilder::new_from_existing(state).with_runtime_env(environment).build();
        }
        Ok((runtime, state, plan))
    }
}

/// DataFusion sorts each branch of a union by itself. It then rejects its own plan if it cannot prove that their orders agree,
/// as when a key is constant in one branch and repeated in another. It moves no sort below a limit.
/// It can also drop a sort because a rank seems to be in order, and then forget that order. A function of the rank has none.
async fn create_physical_plan(session: &SessionState, plan: &LogicalPlan) -> Result<Arc<dyn ExecutionPlan>> {
    let error = match session.create_physical_plan(plan).await {
        Ok(physical) => return Ok(physical),
        Err(error) => error,
    };
    let limited = plan.clone().transform_up_with_subqueries(|node| match node {
        LogicalPlan::Union(_) => {
            LogicalPlanBuilder::new(node).limit(0, Some(ALL_ROWS))?.build().map(Transformed::yes)
        }
        LogicalPlan::Window(ref window) => {
            let inputs = window.input.schema().fields().len();
            let columns = node.schema().iter().enumerate().map(|(position, (qualifier, field))| {
                let column = Expr::from((qualifier, field));
                if position < inputs { column } else { opaque(column, field.data_type()).alias(field.name()) }
            });
            let columns = Vec::from_iter(columns);
            LogicalPlanBuilder::new(node).project(columns)?.build().map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    });
    match limited {
        Ok(limited) if limited.transformed => {
            session.create_physical_plan(&limited.data).await.or(Err(error))
        }
        _ => Err(error),
    }
}

/// Returns the same value, through a function that DataFusion knows nothing of.
fn opaque(value: Expr, data_type: &DataType) -> Expr {
    let identity = Arc::new(|operands: &[ColumnarValue]| Ok(operands[0].clone()));
    create_udf("identity", vec![data_type.clone()], data_type.clone(), Volatility::Immutable, identity)
        .call(vec![value])
}

fn session(inputs: Arc<dyn LocalInputs>, memory: ByteCount, threads: usize) -> Result<SessionState> {
    let config = SessionConfig::new()
        .with_target_partitions(threads)
        // Rows that are only filtered and projected stay in the order of their table.
        .with_round_robin_repartition(false)
        .with_sort_in_place_threshold_bytes(SORT_IN_PLACE_BYTES)
        .with_extension(Arc::new(InputsExtension(inputs)));
    let pool = Arc::new(FairSpillPool::new(memory.0 as usize));
    let mut rules = Optimizer::new().rules;
    rules.retain(|rule| !UNSAFE_RULES.contains(&rule.name()));
    let mut physical_rules = PhysicalOptimizer::new().rules;
    physical_rules.retain(|rule| !UNSAFE_RULES.contains(&rule.name()));
    Ok(SessionStateBuilder::new()
        .with_config(config)
        .with_runtime_env(RuntimeEnvBuilder::new().with_memory_pool(pool).build_arc()?)
        .with_optimizer_rules(rules)
        .with_physical_optimizer_rules(physical_rules)
        .with_aggregate_functions(datafusion::functions_aggregate::all_default_aggregate_functions())
        .build())
}

/// Counts the partitions that are sorted. One sort has a partition for each thread, or for each input of a UNION ALL.
fn sorters(plan: &dyn ExecutionPlan) -> usize {
    let own = if plan.is::<SortExec>() { plan.properties().partitioning.partition_count() } else { 0 };
    own + plan.children().into_iter().map(|child| sorters(&**child)).sum::<usize>()
}

impl Iterator for LocalRows {
    type Item = Result<RecordBatch, Failure>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Err(failure) = self.finish_trial() {
            return Some(Err(failure));
        }
        let batch = self.runtime.block_on(self.stream.next())?.and_then(|batch| {
            let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            Ok(RecordBatch::try_new_with_options(self.schema.clone(), batch.columns().to_vec(), &options)?)
        });
        Some(batch.map_err(|error| execution_failure(&error, self.memory)))
    }
}

fn planning_failure(error: DataFusionError) -> Failure {
    Failure::invalid(root_cause(&error))
}

fn execution_failure(error: &DataFusionError, memory: ByteCount) -> Failure {
    match error.find_root() {
        DataFusionError::External(cause) if let Some(failure) = cause.downcast_ref::<Failure>() => {
            failure.clone()
        }
        DataFusionError::ResourcesExhausted(_) => {
            let message = format!(
                "the part of the query that runs outside the workers needs more than {memory} for its joins, windows \
                 and sorts. Aggregate or filter their inputs first, or raise --planning-memory. EXPLAIN shows what \
                 runs where ({})",
                root_cause(error)
            );
            Failure::new(FailureKind::Refused, message)
        }
        _ => Failure::data(root_cause(error)),
    }
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{Field, Schema};
    use tidewater_expr::PruningPredicate;

    use super::*;
    use crate::{PLANNING_STACK_BYTES, PlanningCatalog, QueryPlan, TableInfo};

    const PLENTY: ByteCount = ByteCount::mib(1 << 20);

    struct LargeInputs;

    impl LocalInputs for LargeInputs {
        fn size(&self, input: InputId) -> Option<ByteCount> {
            matches!(input, InputId::Table(_)).then_some(PLENTY)
        }

        fn scan(
            &self,
            _: InputId,
            _: SchemaRef,
            _: Option<PruningPredicate>,
            _: usize,
        ) -> Result<Vec<Batches>, Failure> {
            unreachable!("the plan is not run")
        }
    }

    fn threads_for(aggregate: &str) -> usize {
        // The LIMIT leaves the aggregation to the client.
        let sql = format!("SELECT i, {aggregate} FROM (SELECT i FROM t LIMIT 1000000) GROUP BY i");
        let threads = move || {
            let schema = Schema::new(vec![Field::new("i", DataType::Int64, true)]).into();
            let tables = vec![TableInfo {
                name: "t".into(),
                schema,
                size: PLENTY,
                rows: None,
                char_columns: Vec::new(),
            }];
            let plan =
                QueryPlan::new(&sql, PlanningCatalog { tables, ..PlanningCatalog::default() }).unwrap();
            plan.phases()[0].local.as_ref().unwrap().threads(&LargeInputs, PLENTY)
        };
        std::thread::Builder::new().stack_size(PLANNING_STACK_BYTES).spawn(threads).unwrap().join().unwrap()
    }

    #[test]
    fn exact_sums_by_group_use_one_thread() {
        assert_eq!(threads_for("sum(i)"), available_parallelism().unwrap().get());
        for aggregate in ["avg(i)", "avg(i * 0.5)", "sum(i * 1e0)", "stddev(i)", "corr(i, i)"] {
            assert_eq!(threads_for(aggregate), 1, "{aggregate}");
        }
    }
}
