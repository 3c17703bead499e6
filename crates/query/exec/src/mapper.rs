//! Feeds rows into an aggregation: evaluates their keys and arguments, encodes them, and routes the records.

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::take;
use tidewater_aggregate::{
    BATCH_BYTES, ColumnarBatch, CommonMeasures, EncodedInput, InputEncoder, RecordKind, SetTree, hash_vectors,
};
use tidewater_expr::{EvaluatedRows, RowEvaluator};
use tidewater_memory::OperatorBudgets;
use tidewater_physical_plan::{AggregationPlan, DistinctRoute};
use tidewater_record::all_rows_where;
use tidewater_sys::vectorized;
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
    /// One for each DISTINCT column, and the memory that they all take.
    aside: Vec<RowsSetAside>,
    aside_bytes: usize,
    /// Present if the plan has common groups.
    common: Option<CommonMeasures<'a>>,
    output: ShuffleWriter<'a>,
    rows: u64,
    has_routed: bool,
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
        let measure_bytes = physical.common_measure_bytes(budget.buffer);
        let budget = OperatorBudgets { buffer: budget.buffer - measure_bytes, ..budget };
        Ok(Self {
            attempt,
            evaluator,
            encoder: InputEncoder::new(grouping, physical.budget.max_record()),
            hot: physical.routes.iter().map(hot).collect(),
            step_rows: (2 * BATCH_BYTES / (8 * columns.max(1))).max(64),
            common: CommonMeasures::new(grouping, measure_bytes),
            output: ShuffleWriter::new(attempt, 0, 0, None, budget)?,
            aside: vec![RowsSetAside::default(); physical.routes.len()],
            aside_bytes: 0,
            rows: 0,
            has_routed: false,
        })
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
    pub fn finish(mut self) -> Result<u64, TaskError> {
        self.route_rows_set_aside()?;
        if self.attempt.task_number() == 0 {
            self.add_empty_groups()?;
        }
        if let Some(mut common) = self.common.take() {
            let writer = self.output.after_combined()?;
            common.flush(&mut |id, partials| writer.push(id, &partials))?;
        }
        self.output.finish()?;
        Ok(self.rows * self.attempt.aggregation.grouping.sets() as u64)
    }

    fn encode(&mut self, rows: &EvaluatedRows) -> Result<(), TaskError> {
        self.rows += rows.count as u64;
        let step = self.encoder.step_rows(&rows.arguments);
        for start in (0..rows.count).step_by(step) {
            let mut count = step.min(rows.count - start);
            let [mut keys, mut arguments] = [&rows.keys, &rows.arguments]
                .map(|arrays| arrays.iter().map(|array| array.slice(start, count)).collect::<Vec<_>>());
            if let Some(needed) = self.rows_needed_in_pass(count, &arguments)? {
                count = needed.len();
                for array in keys.iter_mut().chain(&mut arguments) {
                    *array = take(array, &needed, None).expect("a subset of the array's rows");
                }
            }
            if count == 0 {
                continue;
            }
            let encoded = self.encoder.encode(count, &keys, &arguments)?;
            if !std::mem::replace(&mut self.has_routed, true)
                && let Some(tree) = SetTree::choose(&self.attempt.aggregation.grouping, &encoded.keys())
            {
                self.output.combiner.derive(tree);
            }
            self.route(&encoded.merge_neighbours().unwrap_or(encoded))?;
        }
        Ok(())
    }

    /// The writer drops the records of other passes. If a row's only record is routed by its value, it can be dropped before its
    /// keys and measures are encoded. That is not so if the map adds measures. Returns `None` if all rows are to be encoded.
    fn rows_needed_in_pass(
        &mut self,
        count: usize,
        arguments: &[ArrayRef],
    ) -> Result<Option<UInt32Array>, TaskError> {
        let AggregationContext { physical, grouping, .. } = self.attempt.aggregation;
        let (Some(_), [route @ DistinctRoute::ByValue { .. }], Some(column), None) =
            (&self.attempt.task.output_pass, &physical.routes[..], physical.measure_carrier, &self.common)
        else {
            return Ok(None);
        };
        let values = self.encoder.encode_values(count, arguments)?;
        let rows = values.rows(column, false);
        let kind = grouping.id(RecordKind::Rows { column, is_bare: false });
        Ok(self.output.partition_writer.are_in_pass(kind, &rows).map(|mut is_needed| {
            for row in self.classify(column, route, &values, &rows).concat() {
                is_needed[row as usize] = true;
            }
            all_rows_where(&is_needed, |is_needed| is_needed).into()
        }))
    }

    fn route(&mut self, encoded: &EncodedInput) -> Result<(), TaskError> {
        let AggregationContext { physical, grouping, .. } = self.attempt.aggregation;
        if physical.measure_carrier.is_none() {
            let partials = |set| Some((RecordKind::Partials { set }, encoded.partials(set)));
            self.output.add_to_sets(0..grouping.sets(), partials)?;
        }
        for (column, route) in physical.routes.iter().enumerate() {
            let rows = encoded.rows(column, physical.measure_carrier == Some(column));
            let [by_pair, null] = self.classify(column, route, encoded, &rows);
            let mut others = [&by_pair[..], &null[..]].concat();
            if let Some(common) = self.common.as_mut().filter(|_| physical.measure_carrier == Some(column)) {
                let is_rare = common.add(encoded, &mut |id, it| self.output.add(grouping.kind(id), &it))?;
                self.send_in_two_forms(column, [&rows, &encoded.bare_rows(column)], is_rare, &others)?;
            } else if others.len() < rows.rows {
                others.sort();
                self.output.add(RecordKind::Rows { column, is_bare: false }, &rows.without(&others))?;
            }
            let aside = &mut self.aside[column];
            for (batches, chosen) in [(&mut aside.by_pair, by_pair), (&mut aside.null, null)] {
                if !chosen.is_empty() {
                    let batch = rows.take(&chosen);
                    self.aside_bytes += batch.rows * batch.group_bytes() + size_of_val(&batch.vectors[..]);
                    batches.push(batch);
                }
            }
            if self.aside_bytes >= BATCH_BYTES || matches!(route, DistinctRoute::ByPair) {
                self.route_rows_set_aside()?;
            }
        }
        Ok(())
    }

    /// Sends all rows but the `others`: those that are in some rare group with their measures, and the rest bare.
    fn send_in_two_forms(
        &mut self,
        column: usize,
        [full, bare]: [&ColumnarBatch; 2],
        mut is_full: Vec<bool>,
        others: &[u32],
    ) -> Result<(), TaskError> {
        let mut is_bare = Vec::from_iter(is_full.iter().map(|is_full| !is_full));
        for &row in others {
            (is_bare[row as usize], is_full[row as usize]) = (false, false);
        }
        let kind = |is_bare| self.attempt.aggregation.grouping.id(RecordKind::Rows { column, is_bare });
        self.output
            .partition_writer
            .push_forms(&[(kind(true), bare, &is_bare), (kind(false), full, &is_full)])
    }

    fn route_rows_set_aside(&mut self) -> Result<(), TaskError> {
        let grouping = &self.attempt.aggregation.grouping;
        let concat =
            |batches: Vec<ColumnarBatch>| (!batches.is_empty()).then(|| ColumnarBatch::concat(&batches));
        self.aside_bytes = 0;
        for (column, aside) in self.aside.iter_mut().enumerate() {
            let RowsSetAside { by_pair, null } = std::mem::take(aside);
            if let Some(rows) = concat(null) {
                self.output.add_measures(column, &rows)?;
            }
            if let Some(rows) = concat(by_pair) {
                self.output.add_measures(column, &rows)?;
                let pairs =
                    |set| Some((RecordKind::Pairs { column, set }, grouping.pairs_of(column, set, &rows)));
                self.output.add_to_sets(grouping.aggregated_sets(), pairs)?;
            }
        }
        Ok(())
    }

    /// Lists the rows that are sent as pairs, and those whose value is NULL. The others are routed by value. The class
    /// depends only on the value and the plan, so no value is ever sent both ways.
    fn classify(
        &self,
        column: usize,
        route: &DistinctRoute,
        encoded: &EncodedInput,
        rows: &ColumnarBatch,
    ) -> [Vec<u32>; 2] {
        let AggregationContext { physical, grouping, .. } = self.attempt.aggregation;
        let mut by_pair = match (route, &self.hot[column]) {
            (DistinctRoute::ByPair, _) => (0..rows.rows as u32).collect(),
            (_, None) => Vec::new(),
            (_, Some(hot)) => {
                let values =
                    grouping.routing_vectors(grouping.id(RecordKind::Rows { column, is_bare: false }), rows);
                let mut hashes = Vec::new();
                hash_vectors(values, rows.rows, physical.sample_seed(), &mut hashes);
                hot.rows_among(&mut hashes)
            }
        };
        let Some(nulls) = encoded.nulls(column) else { return [by_pair, Vec::new()] };
        let is_valid = Vec::from_iter(by_pair.iter().map(|&row| nulls.is_valid(row as usize)));
        by_pair = all_rows_where(&is_valid, |is_valid| is_valid)
            .into_iter()
            .map(|at| by_pair[at as usize])
            .collect();
        [by_pair, (!nulls.inner()).set_indices_u32().collect()]
    }
}

/// The rows of one DISTINCT column that are not routed by value. There may be only a few in each batch, so they are
/// collected until they are worth a visit to every table of the combiner.
#[derive(Clone, Default)]
struct RowsSetAside {
    by_pair: Vec<ColumnarBatch>,
    null: Vec<ColumnarBatch>,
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
            let (word, bits) = Self::locate(fingerprint, filter.0.len());
            filter.0[word] |= bits;
        }
        filter
    }

    /// Lists the rows whose hashes pass the filter. It overwrites the hashes.
    fn rows_among(&self, hashes: &mut [u64]) -> Vec<u32> {
        let words = &self.0[..];
        vectorized!(hashes, |hashes| {
            let last = words.len().checked_sub(1).expect("at least one value");
            for hash in &mut *hashes {
                let (word, bits) = Self::locate(AggregationPlan::fingerprint(*hash), words.len());
                // The minimum removes the bounds check, which would keep the loop scalar.
                *hash = bits & !words[word.min(last)];
            }
            all_rows_where(hashes, |missing_bits| missing_bits == 0)
        })
    }

    #[inline(always)]
    fn locate(fingerprint: u64, words: usize) -> (usize, u64) {
        let word = ((fingerprint >> 32) * u64::from(words as u32)) >> 32;
        (word as usize, Self::BIT_CHOICES.iter().fold(0, |bits, at| bits | 1 << (fingerprint >> at & 63)))
    }
}
