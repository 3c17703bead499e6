//! Decides whether an aggregation's shuffle is [compact](CompactShuffle), and which of its groups are common.
//!
//! A common group costs each map task one partial, and spares each of its rows the measures and most of the key. So longer tasks
//! can afford more common groups, and those need a larger sample. It reads only the keys' columns. The ordinary sample is held out
//! of it, and shows what the plan will save on rows that it has not seen. The cost model then compares both encodings, each with
//! its own map tasks and its best topology. See journal/compact-shuffle.md and journal/encoding-and-topology.md.

use std::sync::Arc;

use arrow::array::ArrayRef;
use tidewater_aggregate::{
    ColumnVector, CommonGroups, CommonMeasures, EncodedInput, Grouping, InputEncoder, KeyDictionary,
};
use tidewater_datasource::{FileOpener, InputTable};
use tidewater_expr::{EvaluatedRows, RowEvaluator};
use tidewater_memory::TaskBudget;
use tidewater_physical_plan::{AggregationPlan, CompactShuffle, DistinctRoute};
use tidewater_types::format::encode_oldest;
use tidewater_types::{ByteCount, InputFormat};

use crate::compression::RowEncoding;
use crate::cost::{ClusterModel, Load};
use crate::input_sample::RowSample;
use crate::key_sample::{LargeSample, has_long_list};
use crate::overrides::PlanOverrides;
use crate::sample::{DistinctColumnStats, SampleStats};
use crate::shape::{self, Phase};
use crate::strategy::Strategy;

/// A job with fewer rows for each slot would spend more on planning than it saves.
const MIN_ROWS_PER_SLOT: f64 = 2e6;
/// Tasks are lengthened only while each slot keeps this many, for balance and for quick recovery.
const MIN_SPLITS_PER_SLOT: f64 = 5.0;
const MAX_SPLIT_ROWS: f64 = 8e6;
/// A longer task would gain little for each of its common groups.
const AMPLE_ROWS_PER_GROUP: f64 = 48.0;
/// With fewer rows for each common group, the map's partials would cost more time than the rows save.
const MIN_ROWS_PER_GROUP: f64 = 8.0;
/// A word that a task sees less often costs more as a partial than it saves.
const MIN_ROWS_PER_WORD: f64 = 3.0;
const MAX_SAMPLE_ROWS: f64 = 3e6;
/// About how long the job waits for the large sample, and for its words to be ranked.
const LEARNING_S: f64 = 0.2;
/// The leader sends every worker the words before its first task. It may send this many, or one for so many rows.
const MAX_WORDS_SENT: f64 = 8e6;
const ROWS_PER_WORD_SENT: f64 = 256.0;
/// Words are ranked only if they fit this fraction of a task's memory, and the plan at this size each.
const WORD_MEMORY_DIVISOR: usize = 16;
const ENCODED_WORD_BYTES: usize = 10;
/// Rows with opaque states still go through a hash table, so at most this fraction may have any.
const OPAQUE_ROWS_DIVISOR: usize = 32;
/// A map's partial is about this many times the size of one row's.
const PARTIAL_GROWTH: f64 = 1.7;
/// About what an input row takes of a map's buffer.
const BUFFERED_ROW_BYTES: f64 = 32.0;
/// The estimates are too rough to show a gain if the carrier keeps more than this share of its bytes.
const MAX_BYTES_SHARE: f64 = 0.9;

/// What the choice depends on.
pub struct CompactPlanner<'a> {
    pub sample: &'a RowSample,
    /// The result of [`CompactPlanner::start_large_sample`].
    pub large_sample: Option<LargeSample>,
    pub cluster: ClusterModel,
    pub overrides: PlanOverrides,
    pub task_memory: ByteCount,
    /// That of the smallest worker, which must hold the dictionaries too.
    pub least_task_memory: ByteCount,
    /// The number of map tasks if the shuffle is not compact.
    pub plain_splits: f64,
    /// The share of the input that each map task reads, if the user has fixed that.
    pub fixed_split_share: Option<f64>,
    /// Whether the user has asked for compression, whatever it costs.
    pub is_forced: bool,
}

impl CompactPlanner<'_> {
    /// Makes the plan compact if that pays, and then returns how many rows a map task should keep. The encoded dictionaries are
    /// subtracted from `room`.
    pub fn apply(
        &self,
        plan: &mut AggregationPlan,
        stats: &mut SampleStats,
        room: &mut usize,
    ) -> Option<f64> {
        let slots = f64::from(self.cluster.slots);
        let is_large = plan.is_first && !stats.ignores_filter && stats.rows / slots >= MIN_ROWS_PER_SLOT;
        if stats.columns.is_empty() || !plan.compresses || !(is_large || self.is_forced) {
            return None;
        }
        let (plain, plain_s) = self.completed(plan, stats, self.plain_splits);
        let by_value = plain.routes.iter().position(|route| matches!(route, DistinctRoute::ByValue { .. }));
        let column = plain.measure_carrier.or(by_value)?;
        let grouping = plan.grouping().with_common_codes(&vec![1; plan.key_dictionaries.len()]);
        grouping.common_groups()?;

        let evaluator = RowEvaluator::new(&plan.query).ok()?;
        let evaluated = self.sample.batches.iter().filter_map(|batch| evaluator.evaluate(batch).ok());
        let evaluated = Vec::from_iter(evaluated.filter(|rows| rows.count > 0));
        let encoded = encode(&grouping, &evaluated);
        let has_few_opaque = |rows: &EncodedInput| {
            ColumnVector::rows_with_strings(rows.measures(), rows.count() / OPAQUE_ROWS_DIVISOR).is_some()
        };
        if !self.is_forced && encoded.iter().filter(|rows| has_few_opaque(rows)).count() * 2 < encoded.len() {
            return None;
        }
        let group_bytes = CommonMeasures::group_bytes(&grouping, &encoded);
        let by_map = plain.map_budget().buffer / 3 / group_bytes;
        let by_reducer = plain.budget.distinct(true).combiner / 3 / (size_of::<u64>() * stats.columns.len());
        let max_groups = by_map.min(by_reducer).min(CommonGroups::MAX as usize) as f64;
        let split_rows = (stats.rows / slots / MIN_SPLITS_PER_SLOT)
            .min(MAX_SPLIT_ROWS)
            .min(max_groups * AMPLE_ROWS_PER_GROUP);
        let split_rows = self.fixed_split_share.map_or(split_rows, |share| stats.rows * share.min(1.0));
        let splits = (stats.rows / split_rows.max(1.0)).min(self.plain_splits);
        let spill_rows = split_rows.min(plain.map_budget().buffer as f64 / BUFFERED_ROW_BYTES).max(1.0);
        let repeats = |column: &DistinctColumnStats| 1.0 - column.values.distinct_in(spill_rows) / spill_rows;
        // Returns a compact plan with the statistics of its columns, if it is quicker than the plain one.
        let if_quicker = |stats: &mut SampleStats, mut plan: AggregationPlan, compact, columns, delay_s| {
            (plan.compact, plan.measure_carrier) = (Some(compact), Some(column));
            let plain_columns = std::mem::replace(&mut stats.columns, columns);
            let is_quicker = self.is_forced || self.completed(&plan, stats, splits).1 + delay_s < plain_s;
            let columns = std::mem::replace(&mut stats.columns, plain_columns);
            is_quicker.then_some((plan, columns))
        };

        // Before the large sample is paid for: even if every row were bare, would it be quicker?
        let mut all_bare = stats.columns.clone();
        all_bare
            .iter_mut()
            .for_each(|it| it.without_measures = it.without_measures.clone().in_words(repeats(it)));
        all_bare[column].with_measures = all_bare[column].without_measures.clone();
        let common_codes = vec![1; plan.key_dictionaries.len()];
        let ideal = CompactShuffle { common_codes, bare_preset: None, measure_bytes: ByteCount(0) };
        if_quicker(stats, plan.clone(), ideal, all_bare, LEARNING_S)?;

        let mut compact = plan.clone();
        let sent_words =
            MAX_WORDS_SENT.max(stats.rows / ROWS_PER_WORD_SENT) / f64::from(self.cluster.workers);
        let max_words = (self.least_task_memory.as_usize() / WORD_MEMORY_DIVISOR / KeyDictionary::WORD_BYTES)
            .min(*room / ENCODED_WORD_BYTES)
            .min(sent_words as usize);
        self.learn_words(&mut compact, &evaluated, split_rows, max_words)?;
        let common_codes = fit_codes(&mut compact, max_groups, max_words)?;
        let grouping = compact.grouping().with_common_codes(&common_codes);
        let sizes = grouping.common_groups()?.sizes();
        let encoded = encode(&grouping, &evaluated);
        let forms = RowEncoding::learn_forms(&compact, &grouping, column, &encoded);

        let partials =
            |(set, &size): (usize, &u32)| stats.groups[set].distinct_in(split_rows).min(size.into());
        let partials = Vec::from_iter(sizes.iter().enumerate().map(partials));
        let partial_bytes: f64 =
            partials.iter().zip(&stats.groups).map(|(count, set)| count * set.packed_bytes).sum();
        let records_per_row = stats.columns[column].with_measures.records_per_row;
        let split_records = (split_rows * records_per_row).max(1.0);
        let mut carried = RowEncoding { records_per_row, ..forms.mean() };
        carried.stored_bytes += partial_bytes * PARTIAL_GROWTH / split_records;
        // The model knows neither what a partial costs the map, nor that a rare group would lose the map's combiner.
        let is_modelled = partials.iter().sum::<f64>() * MIN_ROWS_PER_GROUP <= split_records
            && carried.stored_bytes <= stats.columns[column].with_measures.row_bytes * MAX_BYTES_SHARE
            && (plain.measure_carrier.is_some() || forms.are_nearly_all_bare());
        if !is_modelled && !self.is_forced {
            return None;
        }

        let mut columns = stats.columns.clone();
        for (at, other) in columns.iter_mut().enumerate().filter(|(at, _)| *at != column) {
            other.without_measures =
                RowEncoding::learn(&compact, &grouping, at, &encoded, false).in_words(repeats(other));
        }
        columns[column].with_measures = carried;
        let groups = sizes.iter().map(|&size| size as usize + 1).sum::<usize>();
        let measure_bytes = ByteCount((groups * group_bytes) as u64);
        let shuffle = CompactShuffle { common_codes, bare_preset: forms.bare.preset, measure_bytes };
        let (compact, columns) = if_quicker(stats, compact, shuffle, columns, 0.0)?;
        *room = room.checked_sub(encode_oldest(&compact.key_dictionaries).len())?;
        (*plan, stats.columns) = (compact, columns);
        // Between machines, the network takes more processor time for a byte than sorting takes to save it.
        plan.sorts_blocks |= !self.cluster.shares_one_host;
        Some(split_rows)
    }

    /// Returns a plan with the routes that it would get, and the modelled time of its first exchange in its best topology.
    fn completed(&self, plan: &AggregationPlan, stats: &SampleStats, splits: f64) -> (AggregationPlan, f64) {
        let mut plan = AggregationPlan { budget: TaskBudget::from_bytes(self.task_memory), ..plan.clone() };
        let map = Phase { load: Load::default(), tasks: (splits as u32).max(self.cluster.slots) };
        let flows = Strategy::choose(stats, &mut plan, map.tasks).flows;
        let seconds =
            shape::exchanges(&flows[..1], self.cluster, map, self.overrides)[0].seconds(self.cluster);
        (plan, seconds)
    }

    /// Starts a large sample of the `table` that the aggregation reads, if the shuffle may turn out compact.
    pub fn start_large_sample(
        &mut self,
        plan: &AggregationPlan,
        table: &InputTable,
        open: &Arc<dyn FileOpener>,
    ) {
        let rows_per_slot = self.sample.total_rows / f64::from(self.cluster.slots);
        let split_rows = self
            .fixed_split_share
            .map_or(rows_per_slot / MIN_SPLITS_PER_SLOT, |share| self.sample.total_rows * share.min(1.0));
        let max_rows = if has_long_list(table) { MAX_SAMPLE_ROWS / 2.0 } else { MAX_SAMPLE_ROWS };
        let rows = split_rows.min(max_rows) as usize;
        let may_be_compact = plan.compresses
            && plan.query.aggregates().iter().any(|aggregate| aggregate.distinct)
            && (rows_per_slot >= MIN_ROWS_PER_SLOT || self.is_forced);
        if may_be_compact && table.format == InputFormat::Parquet && rows > 2 * self.sample.rows() {
            self.large_sample = LargeSample::start(&plan.query, table, rows, open);
        }
    }

    /// Ranks the words of each key, from the large sample if there is one.
    fn learn_words(
        &self,
        plan: &mut AggregationPlan,
        ordinary: &[EvaluatedRows],
        split_rows: f64,
        max_words: usize,
    ) -> Option<()> {
        let large = match &self.large_sample {
            Some(large) => Some(large.take()?),
            None => None,
        };
        let (sample, held_out) = large.as_deref().map_or((ordinary, &[][..]), |large| (large, ordinary));
        let sampled_rows: usize = sample.iter().map(|rows| rows.count).sum();
        let min_count = (MIN_ROWS_PER_WORD * sampled_rows as f64 / split_rows.max(1.0))
            .round()
            .clamp(2.0, MIN_ROWS_PER_WORD) as i32;
        let fields = plan.query.keys();
        let mut keys = Vec::from_iter(plan.key_dictionaries.iter_mut().zip(&fields).enumerate());
        let keys_per_thread = keys.len().div_ceil(MAX_THREADS).max(1);
        std::thread::scope(|scope| {
            for keys in keys.chunks_mut(keys_per_thread) {
                scope.spawn(move || {
                    for (key, (dictionary, field)) in keys {
                        let [sample, held_out]: [Vec<ArrayRef>; 2] = [sample, held_out]
                            .map(|rows| rows.iter().map(|it| it.keys[*key].clone()).collect());
                        dictionary.learn_many_words(field, &sample, &held_out, min_count, max_words);
                    }
                });
            }
        });
        Some(())
    }
}

/// Each thread holds the words of one key's sample, and their counts.
const MAX_THREADS: usize = 3;

fn encode<'a>(grouping: &'a Grouping, sample: &[EvaluatedRows]) -> Vec<EncodedInput<'a>> {
    let mut encoder = InputEncoder::new(grouping, usize::MAX);
    sample.iter().filter_map(|rows| encoder.encode(rows.count, &rows.keys, &rows.arguments).ok()).collect()
}

/// Returns how many codes of each key are common. The longest dictionaries are cut until the limits hold.
fn fit_codes(plan: &mut AggregationPlan, max_groups: f64, max_words: usize) -> Option<Vec<u32>> {
    const CUT_DIVISOR: usize = 32;
    let dictionaries = &plan.key_dictionaries;
    let known = |(codes, dictionary): (u32, &KeyDictionary)| {
        if dictionary.has_words() {
            dictionary.words()
        } else if dictionary.entries() > 0 {
            codes as usize
        } else {
            1
        }
    };
    let mut codes =
        Vec::from_iter(plan.grouping().dictionary_codes().into_iter().zip(dictionaries).map(known));
    let fits = |codes: &[usize]| {
        let groups =
            plan.query.sets().iter().map(|set| set.iter().map(|&key| codes[key] as f64).product::<f64>());
        let words = codes.iter().zip(dictionaries).filter(|(_, it)| it.has_words()).map(|(codes, _)| codes);
        groups.sum::<f64>() <= max_groups && words.sum::<usize>() <= max_words
    };
    while !fits(&codes) {
        let longest = codes.iter_mut().max().filter(|codes| **codes > 1)?;
        *longest -= longest.div_ceil(CUT_DIVISOR);
    }
    plan.key_dictionaries
        .iter_mut()
        .zip(&codes)
        .for_each(|(dictionary, &codes)| dictionary.limit_words(codes));
    // Some words get no rank.
    let ranked = plan.grouping().dictionary_codes();
    Some(codes.iter().zip(ranked).map(|(&codes, ranked)| ranked.min(codes as u32).max(1)).collect())
}
