//! The steps of planning that concern a whole job: its inputs, its dimensions and its chain of aggregations.

use std::sync::Arc;

use tidewater_datasource::{FileOpener, InputTable, build_input};
use tidewater_exec::DimensionTables;
use tidewater_expr::{AggregateQuery, JobQuery, RowPlan};
use tidewater_physical_plan::{AggregationPlan, ExchangeKind};
use tidewater_types::{ByteCount, Failure, JobInput, JobSplits};

use crate::compression::subdivide_map_buckets;
use crate::cost::ClusterModel;
use crate::input_sample::{InputEstimate, RowSample, Sampler, size_of_table};
use crate::overrides::PlanOverrides;
use crate::resources::Resources;
use crate::sample::SampleStats;
use crate::shape::PlannedExchange;
use crate::strategy::Strategy;

/// One task reads all of a dimension, so its files are not divided.
const WHOLE_FILES: ByteCount = tidewater_types::MAX_FILE_SIZE;
/// The routes of a later aggregation are chosen before the number of tasks that feed it, so that number is assumed.
const ASSUMED_PRODUCERS_PER_SLOT: u32 = 3;

/// A job's inputs and aggregations, with all that sampling has shown about them.
pub struct SampledJob {
    pub cluster: ClusterModel,
    pub input_bytes: ByteCount,
    pub inputs: Vec<JobInput>,
    pub splits: u32,
    pub side_inputs: Vec<JobInput>,
    pub dimensions: DimensionTables,
    pub scans: InputEstimate,
    pub aggregations: Vec<AggregationPlan>,
    pub samples: Vec<SampleStats>,
}

impl SampledJob {
    pub fn new(
        query: &JobQuery,
        tables: &[InputTable],
        open: &Arc<dyn FileOpener>,
        resources: &mut Resources,
        cluster: ClusterModel,
        overrides: PlanOverrides,
        dictionary_room: usize,
    ) -> Result<Self, Failure> {
        let rows = &query.rows;
        let (tables, dimension_tables) = tables.split_at(rows.scans.len());
        let side_inputs = dimension_tables.iter().map(|table| build_input(table, WHOLE_FILES, &**open));
        let side_inputs = side_inputs.collect::<Result<Vec<_>, _>>()?;
        let dimensions = resources.load_dimensions(rows, dimension_tables, &side_inputs, open)?;
        resources.check_scans(rows, tables, &**open)?;
        let task_memory =
            resources.task_budget().available.min(overrides.task_memory.unwrap_or(ByteCount(u64::MAX)));

        let real_bytes: ByteCount = tables.iter().map(size_of_table).sum();
        let input_bytes = overrides.input_size.unwrap_or(real_bytes);
        let compresses = overrides.compress.unwrap_or(true);
        let new_plan = |(position, aggregation): (usize, &AggregateQuery)| AggregationPlan {
            is_first: position == 0,
            sorts_blocks: overrides.compress.unwrap_or(cluster.is_short_of_bandwidth()),
            is_last: position + 1 == query.aggregations.len(),
            ..AggregationPlan::new(aggregation.clone(), task_memory, cluster.workers, compresses)
        };
        let mut aggregations: Vec<_> = query.aggregations.iter().enumerate().map(new_plan).collect();
        aggregations
            .iter_mut()
            .for_each(|plan| plan.budget = plan.budget.limited_to(resources.buffer_memory()));

        let sampler = Sampler { rows, dimensions: &dimensions };
        let scale = input_bytes.0 as f64 / real_bytes.0.max(1) as f64;
        let (input, scans) =
            sampler.scan(tables, &**open, SampleStats::wanted_rows(&aggregations[0]), scale)?;
        let samples = sample_chain(&mut aggregations, input, &sampler, cluster.workers, dictionary_room)?;
        aggregations[0].input_dictionaries = scans.dictionary_bytes;
        aggregations[0].input_columns = scans.max_columns;
        let max_row_bytes =
            samples.iter().map(|sample| sample.max_row_bytes).fold(scans.max_row_bytes, usize::max);
        aggregations
            .iter_mut()
            .for_each(|plan| plan.budget = plan.budget.reserve_for_long_rows(max_row_bytes));

        let usual_split_size = cluster.split_size(input_bytes, scans.rows, task_memory);
        let cut = |(table, &min_size)| {
            build_input(table, overrides.split_size.unwrap_or(usual_split_size.max(min_size)), &**open)
        };
        let inputs = tables.iter().zip(&scans.min_split_sizes).map(cut).collect::<Result<Vec<_>, _>>()?;
        let splits = count_splits(&inputs, overrides);
        Ok(Self {
            cluster,
            input_bytes,
            inputs,
            splits,
            side_inputs,
            dimensions,
            scans,
            aggregations,
            samples,
        })
    }

    /// Makes the job's splits and merges this many times larger. `tables` are those that the job was made from.
    pub fn enlarge_tasks(
        &mut self,
        factor: f64,
        tables: &[InputTable],
        open: &dyn FileOpener,
        overrides: PlanOverrides,
    ) -> Result<(), Failure> {
        self.cluster.merge_scale *= factor;
        for (input, table) in self.inputs.iter_mut().zip(tables) {
            let split_size = ByteCount((input.split_size.0 as f64 * factor) as u64);
            *input = build_input(table, split_size.min(WHOLE_FILES), open)?;
        }
        self.splits = count_splits(&self.inputs, overrides);
        Ok(())
    }

    pub fn choose_strategies(&mut self, overrides: PlanOverrides) -> Vec<Strategy> {
        let choose = |(plan, sample): (&mut AggregationPlan, _)| {
            let producers = if plan.is_first {
                self.splits
            } else {
                self.splits.min(ASSUMED_PRODUCERS_PER_SLOT * self.cluster.slots)
            };
            let strategy = Strategy::choose(sample, plan, producers);
            // Combined records shrink too little for compression to pay.
            plan.compresses &= plan.routes_by_value() || overrides.compress.is_some();
            strategy
        };
        self.aggregations.iter_mut().zip(&self.samples).map(choose).collect()
    }

    /// Completes each aggregation with what depends on its exchanges, and numbers the names of those after the first.
    pub fn fit_to_exchanges(&mut self, strategies: &[Strategy], mut exchanges: &mut [PlannedExchange]) {
        let mut producers = self.splits;
        for (position, (plan, strategy)) in self.aggregations.iter_mut().zip(strategies).enumerate() {
            let own = exchanges.split_off_mut(..strategy.flows.len()).expect("each flow has an exchange");
            fit_to_exchanges(plan, &self.samples[position], own, producers);
            for planned in own {
                producers = planned.exchange.ranges;
                if position > 0 {
                    planned.exchange.name += &format!(" {}", position + 1);
                }
            }
        }
    }

    pub fn result_bytes(&self) -> f64 {
        let last = self.aggregations.len() - 1;
        if self.aggregations[last].query.limit().is_some() { 0.0 } else { self.samples[last].result_bytes() }
    }

    /// Each join and each grouping set processes a row once more, and a join may also multiply the rows.
    pub fn work_factor(&self, rows: &RowPlan) -> u32 {
        let growth = |sample: &SampleStats| (sample.rows / self.scans.rows.max(1.0)).max(1.0);
        let sets = self
            .aggregations
            .iter()
            .zip(&self.samples)
            .map(|(plan, sample)| plan.query.sets().len() as f64 * growth(sample));
        (sets.sum::<f64>().round() as u32).saturating_add(rows.dimensions.len() as u32)
    }
}

fn count_splits(inputs: &[JobInput], overrides: PlanOverrides) -> u32 {
    match overrides.input_size {
        Some(size) => size.0.div_ceil(inputs[0].split_size.0).clamp(1, u32::MAX.into()) as u32,
        None => JobSplits::new(inputs).count(),
    }
}

/// Samples each aggregation in turn, which gives its plan its dictionaries. `input` is the first one's sample.
fn sample_chain(
    plans: &mut [AggregationPlan],
    mut input: RowSample,
    sampler: &Sampler,
    workers: u32,
    mut dictionary_room: usize,
) -> Result<Vec<SampleStats>, Failure> {
    let mut all = Vec::new();
    for (position, plan) in plans.iter_mut().enumerate() {
        let (stats, results) = SampleStats::take(plan, &input, workers, &mut dictionary_room)?;
        all.push(stats);
        if let Some(link) = sampler.rows.links.get(position) {
            input = sampler.through(link, results)?;
        }
    }
    Ok(all)
}

/// Completes a plan with what depends on its `exchanges`, which this many `producers` feed.
fn fit_to_exchanges(
    plan: &mut AggregationPlan,
    sample: &SampleStats,
    exchanges: &[PlannedExchange],
    producers: u32,
) {
    plan.exchanges = exchanges.iter().map(|planned| planned.spec).collect();
    let first = &exchanges[0];
    let reduce_buckets = first.exchange.ranges * first.spec.buckets_per_range;
    subdivide_map_buckets(
        plan,
        first.exchange.merges.first().map_or(reduce_buckets, |_| first.exchange.level_buckets(0)),
        sample.rows / f64::from(producers.max(1)),
        first.flow.parts.iter().filter(|part| part.key_stats.is_none()).map(|part| part.record_bytes).sum(),
    );
    if let Some(order) = exchanges.last().filter(|last| last.flow.kind == ExchangeKind::Order) {
        plan.range_bounds = sample.sort_keys.range_bounds(order.exchange.ranges);
    }
    plan.job_seed = tidewater_aggregate::random_seed();
}
