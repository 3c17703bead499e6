//! The map task, which reads a split of the input and writes a run for the first exchange.

use arrow::array::RecordBatch;
use hashbrown::HashSet;
use tidewater_aggregate::{BATCH_BYTES, ColumnarBatch, EncodedInput, InputEncoder, RecordKind, hash_vectors};
use tidewater_datasource::{RowFilter, ScanOutput};
use tidewater_expr::{EvaluatedRows, PruningPredicate, RowEvaluator};
use tidewater_memory::OperatorBudgets;
use tidewater_physical_plan::{DistinctRoute, PhysicalPlan};
use tidewater_types::{Failure, TaskError, TaskStats};

use crate::context::{JobContext, TaskContext};
use crate::writer::ShuffleWriter;

pub fn run(attempt: &TaskContext) -> Result<TaskStats, TaskError> {
    let JobContext { plan, physical, grouping, splits, .. } = attempt.job;
    let split =
        attempt.task.coverage.iter().next().ok_or_else(|| Failure::internal("a map task has no split"))?;
    let budget = physical.map_budget();
    let evaluator = RowEvaluator::new(&physical.query)?;
    let mut mapper = Mapper::new(attempt, budget)?;
    if split == 0 {
        for (set, group) in (0..grouping.sets()).filter_map(|set| Some((set, grouping.empty_group(set)?))) {
            mapper.output.add(RecordKind::Partials { set }, &group)?;
        }
    }
    let (columns, inputs) = (physical.query.columns(), attempt.services.input_files());
    let scan = tidewater_datasource::scan(
        &plan.inputs[0],
        splits.get(&plan.inputs[0], split),
        columns,
        budget.input,
        inputs,
    );
    let mut scan = scan.with_spill_dir(attempt.temp_dir).with_dictionary_memory(budget.dictionaries);
    if let Some(sieve) = PruningPredicate::new(&physical.query) {
        scan = scan.with_pruning(Box::new(move |extents| sieve.may_match(extents)));
    }
    let may_keep_any = |rows, columns: &[_]| evaluator.may_keep_any(rows, columns);
    let reads = evaluator.filter_columns();
    let filter = reads.contains(&false).then_some(RowFilter { reads, may_keep_any: &may_keep_any });
    // Rows that the scan returns are filtered again here, so the scan applies the filter only while nothing passes
    // it.
    let mut kept_nothing = true;
    while let Some(scanned) = scan.next_filtered(filter.filter(|_| kept_nothing)) {
        attempt.report_progress();
        let kept_before = mapper.stats.kept_rows;
        match scanned? {
            ScanOutput::Rows(batch) => mapper.map(&evaluator, &batch)?,
            ScanOutput::Skipped(rows) => mapper.stats.input_rows += rows as u64,
        }
        kept_nothing = mapper.stats.kept_rows == kept_before;
    }
    mapper.stats.pruned_row_groups = scan.pruned_row_groups();
    // Free the scan's memory before the run is finished.
    drop(scan);
    mapper.output.finish()?;
    Ok(mapper.stats)
}

struct Mapper<'a> {
    attempt: &'a TaskContext<'a>,
    encoder: InputEncoder<'a>,
    /// For each DISTINCT column, the hashes of its hot values.
    hot: Vec<HashSet<u64>>,
    /// The rows to evaluate at a time. A query with many keys and aggregates gets fewer, because each adds column
    /// vectors.
    step_rows: usize,
    output: ShuffleWriter<'a>,
    stats: TaskStats,
}

impl<'a> Mapper<'a> {
    fn new(attempt: &'a TaskContext, budget: OperatorBudgets) -> Result<Self, TaskError> {
        let job @ JobContext { physical, .. } = attempt.job;
        let hot = |route: &DistinctRoute| match route {
            DistinctRoute::ByValue { hot } => hot.iter().copied().collect(),
            DistinctRoute::ByPair => HashSet::new(),
        };
        let columns = physical.query.keys().len() + physical.query.aggregates().len();
        Ok(Self {
            attempt,
            encoder: InputEncoder::new(&job.grouping, physical.budget.max_record()),
            hot: physical.routes.iter().map(hot).collect(),
            step_rows: (2 * BATCH_BYTES / (8 * columns.max(1))).max(64),
            output: ShuffleWriter::new(attempt, 0, 0, None, budget)?,
            stats: TaskStats::default(),
        })
    }

    fn map(&mut self, evaluator: &RowEvaluator, input: &RecordBatch) -> Result<(), TaskError> {
        self.stats.input_rows += input.num_rows() as u64;
        for start in (0..input.num_rows()).step_by(self.step_rows) {
            for rows in evaluator.slices(&input.slice(start, self.step_rows.min(input.num_rows() - start))) {
                self.encode(&rows?)?;
                self.attempt.report_progress();
            }
        }
        Ok(())
    }

    fn encode(&mut self, rows: &EvaluatedRows) -> Result<(), TaskError> {
        self.stats.kept_rows += rows.count as u64;
        self.stats.routed_rows += (rows.count * self.attempt.job.grouping.sets()) as u64;
        let step = self.encoder.step_rows();
        for start in (0..rows.count).step_by(step) {
            let count = step.min(rows.count - start);
            let [keys, arguments] = [&rows.keys, &rows.arguments]
                .map(|arrays| arrays.iter().map(|array| array.slice(start, count)).collect::<Vec<_>>());
            let encoded = self.encoder.encode(count, &keys, &arguments)?;
            self.route(&encoded)?;
        }
        Ok(())
    }

    fn route(&mut self, encoded: &EncodedInput) -> Result<(), TaskError> {
        let JobContext { physical, grouping, .. } = self.attempt.job;
        if physical.measure_carrier.is_none() {
            for set in 0..grouping.sets() {
                self.output.add(RecordKind::Partials { set }, &encoded.partials(set))?;
            }
        }
        for (column, route) in physical.routes.iter().enumerate() {
            let rows = encoded.rows(column, physical.measure_carrier == Some(column));
            let [by_value, by_pair, null] = self.classify(column, route, encoded, rows);
            self.output.add(RecordKind::Rows { column }, &by_value)?;
            for rows in [&by_pair, &null].into_iter().filter(|rows| rows.rows > 0) {
                self.output.add_measures(column, rows)?;
            }
            for set in (0..grouping.sets()).filter(|_| by_pair.rows > 0) {
                self.output
                    .add(RecordKind::Pairs { column, set }, &grouping.pairs_of(column, set, &by_pair))?;
            }
        }
        Ok(())
    }

    /// Classifies rows into those that are routed by value, those that are sent as pairs, and those whose value is
    /// NULL. The class depends only on the value and the plan, so no value is ever sent both ways.
    fn classify(
        &self,
        column: usize,
        route: &DistinctRoute,
        encoded: &EncodedInput,
        rows: ColumnarBatch,
    ) -> [ColumnarBatch; 3] {
        let (hot, nulls, grouping) = (&self.hot[column], encoded.nulls(column), &self.attempt.job.grouping);
        let default_class = usize::from(matches!(route, DistinctRoute::ByPair));
        if hot.is_empty() && nulls.is_none() {
            let mut classes = std::array::from_fn(|_| ColumnarBatch { rows: 0, vectors: Vec::new() });
            classes[default_class] = rows;
            return classes;
        }
        let mut hashes = Vec::new();
        if !hot.is_empty() {
            let values = grouping.routing_vectors(grouping.id(RecordKind::Rows { column }), &rows);
            hash_vectors(values, rows.rows, self.attempt.job.physical.sample_seed(), &mut hashes);
        }
        let mut classes = [const { Vec::new() }; 3];
        for row in 0..rows.rows {
            let is_hot = hashes.get(row).is_some_and(|&hash| hot.contains(&PhysicalPlan::fingerprint(hash)));
            let class = if nulls.is_some_and(|nulls| nulls.is_null(row)) {
                2
            } else {
                default_class.max(is_hot.into())
            };
            classes[class].push(row as u32);
        }
        classes.map(|class| rows.take(&class))
    }
}
