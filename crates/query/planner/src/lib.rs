//! The planner, which turns a query and a sample of its input into a job's plan.
//!
//! It runs in a child process of the client. It samples the input (`sample`), chooses how records are routed
//! (`strategy`), divides a task's memory (`memory`), and gives each exchange its ranges and levels (`shape`). A
//! wrong estimate can cost time, but it cannot break the memory cap or change the answer, because tasks measure
//! what they really receive and spill the excess.

mod cardinality;
mod compression;
mod cost;
mod explain;
mod overrides;
mod range_bounds;
mod sample;
mod shape;
mod strategy;
mod text;

use serde::{Deserialize, Serialize};
use tidewater_datasource::{FileOpener, InputTable};
use tidewater_expr::AggregateQuery;
use tidewater_memory::{TaskBudget, WorkerBudget};
use tidewater_physical_plan::{ExchangeKind, PhysicalPlan, QueryOverhead, refusal, task_budget};
use tidewater_types::{
    ByteCount, Failure, FileList, InputSplits, IoLimits, JobPlan, JobReport,
    MIN_WORKERS_FOR_DEDICATED_LEADER, Member, OutputDestination, PlanEstimates,
};

pub use cost::CostEstimate;
pub use overrides::PlanOverrides;

use crate::cost::{ClusterModel, Load};
use crate::explain::Explanation;
use crate::sample::SampleStats;
use crate::shape::Phase;
use crate::strategy::Strategy;

pub struct PlanRequest<'a> {
    pub sql: &'a str,
    pub query: AggregateQuery,
    pub source: &'a InputTable,
    pub open: &'a dyn FileOpener,
    /// The workers that are up, with the leader first.
    pub workers: &'a [Member],
    /// The limits that the operator has stated for a typical worker.
    pub speeds: IoLimits,
    /// Whether the workers use TLS.
    pub is_encrypted: bool,
    pub destination: OutputDestination,
    pub overrides: PlanOverrides,
}

#[derive(Serialize, Deserialize)]
pub struct PlannedJob {
    pub plan: JobPlan,
    /// What `EXPLAIN` prints.
    pub explanation: String,
    pub estimate: CostEstimate,
}

/// Plans a job. This function blocks, because it reads a sample of the input.
pub fn plan(request: PlanRequest) -> Result<PlannedJob, Failure> {
    let PlanRequest { sql, query, source, open, workers, speeds, is_encrypted, destination, overrides } =
        request;
    overrides.check()?;
    // Plan for the median worker. A smaller one runs the tasks that it can, and the scheduler excludes it
    // otherwise.
    let mut by_memory: Vec<_> = workers.iter().collect();
    by_memory.sort_by_key(|worker| (worker.memory, memory_of(worker).task));
    let median = by_memory.get(workers.len() / 2);
    let typical = *median.ok_or_else(|| Failure::invalid("the cluster has no worker to plan for"))?;
    let reads_object_store = source.files.iter().any(|file| file.is_object_store());
    let list = source.files.iter().cloned().collect::<FileList>().packed_size();
    let memory_with =
        |cap| WorkerBudget::new(cap, typical.cores).reserve_for_tls(is_encrypted).reserve_for_plans(list);
    let memory = memory_with(typical.memory);
    check_memory(&query, source, open, typical.memory, memory_with)?;
    let task_memory = task_budget(memory.task, &query, reads_object_store)
        .available
        .min(overrides.task_memory.unwrap_or(ByteCount(u64::MAX)));
    let working = &workers[usize::from(workers.len() >= MIN_WORKERS_FOR_DEDICATED_LEADER)..];
    let cluster = ClusterModel {
        workers: working.len() as u32,
        slots: working.iter().map(tidewater_memory::slots).sum(),
        memory: typical.memory,
        run_memory: memory.runs,
        speeds: overrides.speeds.or(speeds),
        shares_one_host: !spans_hosts(workers),
    };

    let size = overrides.input_size.unwrap_or_else(|| source.files.iter().map(|file| file.size).sum());
    let spills = size.0 > memory.runs.0 * u64::from(cluster.workers);
    let compresses = overrides.compress.unwrap_or_else(|| spills || spans_hosts(workers));
    let mut physical = PhysicalPlan::new(query, task_memory, cluster.workers, compresses);
    physical.reads_object_store = reads_object_store;
    let sample = SampleStats::take(&mut physical, source, open, cluster.workers)?.scaled_to(size);
    physical.budget = physical.budget.reserve_for_long_rows(sample.max_row_bytes);

    let split_size = overrides.split_size.unwrap_or_else(|| {
        cluster.split_size(size, sample.input_rows, task_memory).max(sample.min_split_size)
    });
    let input = tidewater_datasource::build_input(source, split_size, open)?;
    let splits = match overrides.input_size {
        Some(size) => size.0.div_ceil(split_size.0).clamp(1, u32::MAX.into()) as u32,
        None => InputSplits::new(&input).count(),
    };

    let strategy = Strategy::choose(&sample, &mut physical, splits);
    // Combined records shrink too little for compression to pay.
    physical.compresses &= physical.routes_by_value() || overrides.compress.is_some();
    let result = if physical.query.limit().is_some() { 0.0 } else { sample.result_bytes() };
    let values = sample.input_rows * physical.query.columns().fields().len() as f64;
    let map = Phase { load: Load::scan(values, sample.column_bytes), tasks: splits };
    let planned = shape::exchanges(&strategy.flows, cluster, map, overrides);
    let estimate = shape::estimate(&planned, cluster, result);
    physical.exchanges = planned.iter().map(|planned| planned.spec).collect();
    let first = &planned[0];
    let reduce_buckets = first.exchange.ranges * first.spec.buckets_per_range;
    compression::subdivide_map_buckets(
        &mut physical,
        first.exchange.merges.first().map_or(reduce_buckets, |_| first.exchange.level_buckets(0)),
        sample.rows / f64::from(splits.max(1)),
        first.flow.parts.iter().filter(|part| part.key_stats.is_none()).map(|part| part.record_bytes).sum(),
    );
    if let Some(order) = planned.last().filter(|last| last.flow.kind == ExchangeKind::Order) {
        physical.range_bounds = sample.sort_keys.range_bounds(order.exchange.ranges);
    }

    physical.job_seed = tidewater_aggregate::random_seed();

    // The leader refuses a job that lacks this much disk, so a mere guess must not count.
    let runs: f64 = planned.iter().map(|planned| planned.stored_bytes).sum();
    let disk = if sample.ignores_filter { 0.0 } else { runs + result * f64::from(destination.replicas) };
    let mut plan = JobPlan {
        sql: sql.into(),
        extension: None,
        inputs: vec![input],
        side_inputs: Vec::new(),
        exchanges: planned.iter().map(|planned| planned.exchange.clone()).collect(),
        physical_plan: physical.to_bytes().into(),
        result_schema: tidewater_datasource::encode_schema(&physical.query.result_schema()),
        work_factor: physical.query.sets().len() as u32,
        peak_disk: ByteCount(disk as u64),
        estimates: PlanEstimates {
            rows: sample.rows as u64,
            hot_keys: sample.hottest.clone(),
            explanation: String::new(),
        },
        destination,
    };
    let explanation = Explanation {
        plan: &plan,
        physical: &physical,
        sample: &sample,
        strategy: &strategy,
        planned: &planned,
        worker: typical,
        cluster,
        splits,
        estimate,
    }
    .text();
    plan.estimates.explanation =
        explanation[..explanation.floor_char_boundary(JobReport::MAX_PLAN_BYTES)].into();
    Ok(PlannedJob { explanation, plan, estimate })
}

/// Refuses a query that cannot run on workers with this `cap`. `memory_with` divides any cap as they would.
fn check_memory(
    query: &AggregateQuery,
    source: &InputTable,
    open: &dyn FileOpener,
    cap: ByteCount,
    memory_with: impl Fn(ByteCount) -> WorkerBudget,
) -> Result<(), Failure> {
    let overhead = QueryOverhead::of(query);
    overhead.check(cap, |cap| memory_with(cap).task)?;
    let columns = query.columns();
    let reads_object_store = source.files.iter().any(|file| file.is_object_store());
    let input_with = |cap| task_budget(memory_with(cap).task, query, reads_object_store).max_input();
    let is_ample = |cap| input_with(cap) >= TaskBudget::sufficient_input(columns.fields().len());
    // Columns with small pages need far less than the ample amount, and only the file's metadata shows that.
    if is_ample(cap) || tidewater_datasource::columns_fit_in_memory(source, &columns, input_with(cap), open) {
        return Ok(());
    }
    let is_enough = |cap| overhead.fits(memory_with(cap).task) && is_ample(cap);
    Err(refusal("too many input columns", "read fewer in one query", cap, is_enough))
}

/// Whether the workers are on more than one host.
fn spans_hosts(workers: &[Member]) -> bool {
    let hosts = || workers.iter().map(|worker| worker.address.rsplit_once(':').map(|(host, _)| host));
    hosts().zip(hosts().skip(1)).any(|(one, next)| one != next)
}

fn memory_of(worker: &Member) -> WorkerBudget {
    WorkerBudget::new(worker.memory, worker.cores)
}
