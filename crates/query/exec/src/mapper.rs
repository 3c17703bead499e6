//! Feeds rows into an aggregation: evaluates their keys and arguments, encodes them, and routes the records.

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;
use tidewater_aggregate::{BATCH_BYTES, ColumnarBatch, EncodedInput, InputEncoder, RecordKind, hash_vectors};
use tidewater_expr::{EvaluatedRows, RowEvaluator};
use tidewater_memory::OperatorBudgets;
use tidewater_physical_plan::{AggregationPlan, DistinctRoute};
use tidewater_types::TaskError;

use crate::context::{AggregationContext, AggregationTask};
use crate::writer::ShuffleWriter;

pub struct Mapper<'a> {
    attempt: &'a AggregationTask<'a>,
    evaluator: &'a RowEvaluator,
    encoder: InputEncoder<'a>,
    /// For each DISTINCT column, its hot values, if it has any.
    hot: Vec<Option<HotValues>>,
    /// The rows to evaluate at a time. A query with many keys and aggregates gets fewer, because each adds column
    /// vectors.
    step_rows: usize,
    output: ShuffleWriter<'a>,
    rows: u64,
}

impl<'a> Mapper<'a> {
    pub fn new(
        attempt: &'a AggregationTask,
        evaluator: &'a RowEvaluator,
        budget: OperatorBudgets,
    ) -> Result<Self, TaskError> {
        let AggregationContext { physical, grouping, .. } = attempt.aggregation;
        let hot = |route: &DistinctRoute| match route {
            DistinctRoute::ByValue { hot } if !hot.is_empty() => Some(HotValues::new(hot)),
            _ => None,
        };
        let columns = physical.query.keys().len() + physical.query.aggregates().len();
        let mut mapper = Self {
            attempt,
            evaluator,
            encoder: InputEncoder::new(grouping, physical.budget.max_record()),
            hot: physical.routes.iter().map(hot).collect(),
            step_rows: (2 * BATCH_BYTES / (8 * columns.max(1))).max(64),
            output: ShuffleWriter::new(attempt, 0, 0, None, budget)?,
            rows: 0,
        };
        if attempt.task_number() == 0 {
            mapper.add_empty_groups()?;
        }
        Ok(mapper)
    }

    /// The rows that have passed the aggregation's filter so far.
    pub fn kept_rows(&self) -> u64 {
        self.rows
    }

    /// A grouping set without keys has one group even if there are no rows. This adds those groups. They count no
    /// rows, so it does no harm if several tasks add them.
    fn add_empty_groups(&mut self) -> Result<(), TaskError> {
        let grouping = &self.attempt.aggregation.grouping;
        let mut groups = (0..grouping.sets()).filter_map(|set| Some((set, grouping.empty_group(set)?)));
        groups.try_for_each(|(set, group)| self.output.add(RecordKind::Partials { set }, &group))
    }

    pub fn add(&mut self, input: &RecordBatch) -> Result<(), TaskError> {
        self.attempt.report_progress();
        for start in (0..input.num_rows()).step_by(self.step_rows) {
            for rows in
                self.evaluator.slices(&input.slice(start, self.step_rows.min(input.num_rows() - start)))
            {
                self.encode(&rows?)?;
                self.attempt.report_progress();
            }
        }
        Ok(())
    }

    /// Ends the run. Returns the rows that were sent towards groups, once for each grouping set.
    pub fn finish(self) -> Result<u64, TaskError> {
        self.output.finish()?;
        Ok(self.rows * self.attempt.aggregation.grouping.sets() as u64)
    }

    fn encode(&mut self, rows: &EvaluatedRows) -> Result<(), TaskError> {
        self.rows += rows.count as u64;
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
        let AggregationContext { physical, grouping, .. } = self.attempt.aggregation;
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
            for set in grouping.aggregated_sets().filter(|_| by_pair.rows > 0) {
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
        let AggregationContext { physical, grouping, .. } = self.attempt.aggregation;
        let is_pair = match (route, &self.hot[column]) {
            (DistinctRoute::ByPair, _) => BooleanBuffer::new_set(rows.rows),
            (_, None) => BooleanBuffer::new_unset(rows.rows),
            (_, Some(hot)) => {
                let values = grouping.routing_vectors(grouping.id(RecordKind::Rows { column }), &rows);
                let mut hashes = Vec::new();
                hash_vectors(values, rows.rows, physical.sample_seed(), &mut hashes);
                BooleanBuffer::collect_bool(rows.rows, |row| hot.contains(hashes[row]))
            }
        };
        let take = |is_chosen: &BooleanBuffer| match is_chosen.count_set_bits() {
            0 => ColumnarBatch { rows: 0, vectors: Vec::new() },
            count if count == rows.rows => rows.clone(),
            count => {
                let mut chosen = Vec::with_capacity(count);
                chosen.extend(is_chosen.set_indices_u32());
                rows.take(&chosen)
            }
        };
        match encoded.nulls(column).map(|nulls| nulls.inner()) {
            None => [take(&!&is_pair), take(&is_pair), ColumnarBatch { rows: 0, vectors: Vec::new() }],
            Some(is_valid) => {
                [take(&(is_valid & &!&is_pair)), take(&(is_valid & &is_pair)), take(&!is_valid)]
            }
        }
    }
}

/// A blocked Bloom filter of the hot values' fingerprints. Unlike a hash set, it is tested without a branch. About
/// one other value in 100,000 passes it, the same ones on every worker, and is merely sent as pairs too.
struct HotValues(Vec<u64>);

impl HotValues {
    const WORDS_PER_VALUE: usize = 4;
    /// Each of these positions in a fingerprint starts the six bits that choose one bit of its word.
    const BIT_CHOICES: [u32; 4] = [16, 22, 28, 34];

    fn new(fingerprints: &[u64]) -> Self {
        let mut filter = Self(vec![0; fingerprints.len() * Self::WORDS_PER_VALUE]);
        for &fingerprint in fingerprints {
            let (word, bits) = filter.locate(fingerprint);
            filter.0[word] |= bits;
        }
        filter
    }

    #[inline(always)]
    fn contains(&self, hash: u64) -> bool {
        let (word, bits) = self.locate(AggregationPlan::fingerprint(hash));
        self.0[word] & bits == bits
    }

    #[inline(always)]
    fn locate(&self, fingerprint: u64) -> (usize, u64) {
        let word = ((fingerprint >> 32) * self.0.len() as u64) >> 32;
        (word as usize, Self::BIT_CHOICES.iter().fold(0, |bits, at| bits | 1 << (fingerprint >> at & 63)))
    }
}
