//! The planner, which turns a query and a sample of its input into a job's plan.
//!
//! It runs in a child process of the client. It checks the job against the workers' memory (`resources`), samples
//! the input (`input_sample`, `sample`), chooses how records are routed (`strategy`), and gives each exchange its ranges and levels (`shape`). A
//! wrong estimate can cost time, but it cannot break the memory cap or change the answer, because tasks measure
//! what they really receive and spill the excess.

mod cardinality;
mod compression;
mod cost;
mod explain;
mod groups;
mod input_sample;
mod job;
mod overrides;
mod range_bounds;
mod resources;
mod sample;
mod shape;
mod strategy;
mod text;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_datasource::{FileOpener, InputTable};
use tidewater_expr::{JobQuery, RowOperator, RowPlan};
use tidewater_physical_plan::{PhysicalPlan, QueryOverhead};
use tidewater_types::{
    ByteCount, Exchange, Failure, IoLimits, JobPlan, JobReport, Member, OutputDestination, PlanEstimates,
    StagePlan,
};

pub use cost::CostEstimate;
pub use overrides::PlanOverrides;

use crate::cost::{ClusterModel, Load};
use crate::explain::PlanDescription;
use crate::job::SampledJob;
use crate::resources::Resources;
use crate::shape::Phase;
use crate::strategy::ExchangeFlow;

/// A job with too many tasks gets larger ones. Not every task can grow, so that may take several steps.
const MAX_ENLARGEMENTS: usize = 4;
const ENLARGEMENT_MARGIN: f64 = 1.2;

pub struct PlanRequest<'a> {
    pub sql: &'a str,
    pub query: JobQuery,
    /// One table for each of [`JobQuery::table_reads`], without the files that its filter rules out.
    pub tables: &'a [InputTable],
    pub open: Arc<dyn FileOpener>,
    /// The workers that are up, with the leader first.
    pub workers: &'a [Member],
    /// The limits that the operator has stated for a typical worker.
    pub io_limits: IoLimits,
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
    /// The disk that the job needs however unlike the sample its input is.
    pub min_disk: ByteCount,
}

/// Plans a job. This function blocks, because it reads the dimension tables and a sample of the input.
pub fn plan(request: PlanRequest) -> Result<PlannedJob, Failure> {
    let overrides = request.overrides;
    overrides.check()?;
    let JobQuery { rows, aggregations } = &request.query;
    let overhead = QueryOverhead::of(rows, &Vec::from_iter(aggregations));
    let mut resources = Resources::new(request.workers, request.is_encrypted, request.tables, overhead)?;
    let cluster = resources.cluster(overrides.io_limits.or(request.io_limits));
    let query_bytes = request.sql.len() + tidewater_types::format::encode_oldest(&request.query).len();
    let dictionary_room = resources.dictionary_room(query_bytes);
    let mut job = SampledJob::new(
        &request.query,
        request.tables,
        &request.open,
        &mut resources,
        cluster,
        overrides,
        dictionary_room,
    )?;

    let strategies = job.choose_strategies(overrides);
    let flows: Vec<_> = strategies.iter().flat_map(|strategy| strategy.flows.clone()).collect();
    let shape_exchanges = |job: &SampledJob| {
        let map = Phase { load: Load::scan(job.scans.values, job.scans.column_bytes), tasks: job.splits };
        shape::exchanges(&flows, job.cluster, map, overrides)
    };
    let mut planned = shape_exchanges(&job);
    for _ in 0..MAX_ENLARGEMENTS {
        let tasks = Exchange::count_tasks(planned.iter().map(|planned| &planned.exchange), job.splits);
        let excess = tasks as f64 / resources.max_tasks() as f64;
        if excess <= 1.0 {
            break;
        }
        job.enlarge_tasks(excess * ENLARGEMENT_MARGIN, request.tables, &*request.open, overrides)?;
        planned = shape_exchanges(&job);
    }
    job.fit_to_exchanges(&strategies, &mut planned);
    let result_bytes = job.result_bytes();
    let estimate = shape::estimate(&planned, cluster, result_bytes);

    // The leader queues a job until this much disk is free, so a mere guess must not count.
    let run_bytes: f64 = planned.iter().map(|planned| planned.stored_bytes).sum();
    let is_guess = job.samples.iter().any(|sample| sample.ignores_filter);
    let disk =
        if is_guess { 0.0 } else { run_bytes + result_bytes * f64::from(request.destination.replicas) };
    let min_disk = ByteCount(min_disk(rows, &flows[0], cluster).min(disk) as u64);
    let explanation = PlanDescription {
        rows,
        job: &job,
        strategies: &strategies,
        planned: &planned,
        worker: resources.typical,
        disk: ByteCount(disk as u64),
        estimate,
    }
    .text();
    let estimates = PlanEstimates {
        rows: job.samples[0].rows as u64,
        hot_keys: job.samples[0].hottest.clone(),
        explanation: tidewater_types::abbreviated(&explanation, JobReport::MAX_PLAN_BYTES),
        time_ms: (estimate.seconds * 1e3) as u64,
    };
    let mut plan = JobPlan {
        sql: request.sql.into(),
        extension: None,
        stages: StagePlan::chain(job.inputs.len(), planned.len()),
        exchanges: planned.iter().map(|planned| planned.exchange.clone()).collect(),
        result_schema: tidewater_datasource::encode_schema(&request.query.result_schema()),
        work_factor: job.work_factor(rows),
        physical_plan: PhysicalPlan {
            rows: request.query.rows,
            aggregations: job.aggregations,
            dimension_bytes: ByteCount(job.dimensions.memory_bytes() as u64),
            reads_object_store: resources.reads_object_store,
        }
        .encode()
        .into(),
        inputs: job.inputs,
        side_inputs: job.side_inputs,
        peak_disk: ByteCount(disk as u64),
        room_for_plans: ByteCount(0),
        estimates,
        destination: request.destination,
    };
    plan.room_for_plans = resources.room_for_plans(&plan);
    Ok(PlannedJob { explanation, plan, estimate, min_disk })
}

/// A sample bounds neither how many rows pass a filter or a join, nor how many groups there are. So only the rows that an
/// unfiltered map sends without combining them are sure to need disk. Half their size allows for an untypical sample.
fn min_disk(rows: &RowPlan, first: &ExchangeFlow, cluster: ClusterModel) -> f64 {
    let mut operators = rows.scans.iter().flat_map(|scan| &scan.pipeline.operators);
    if operators.any(|operator| !matches!(operator, RowOperator::Project { filter: None, .. })) {
        return 0.0;
    }
    let uncombined = first.parts.iter().filter(|part| part.key_stats.is_none());
    let bytes: f64 = uncombined.map(|part| part.records * part.record_bytes * part.compression_ratio).sum();
    let in_memory = cluster.run_memory.0 as f64 * f64::from(cluster.workers);
    (bytes / 2.0 - in_memory).max(0.0)
}
