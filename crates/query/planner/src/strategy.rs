//! Chooses which records the map sends, and estimates the data that flows through each exchange.

use tidewater_aggregate::KeyDictionary;
use tidewater_memory::OperatorBudgets;
use tidewater_physical_plan::{AggregationPlan, DistinctRoute, ExchangeKind};

use crate::sample::{DistinctColumnStats, KeyStats, SampleStats};
use crate::text::{format_count, size};

/// Sums are wider than their terms, so a partial is about this many times the size of a row.
const PARTIAL_GROWTH: f64 = 1.7;
/// The compressed size of such partials, over their packed size. The sample's groups are too small to measure it.
const PARTIAL_COMPRESSION_RATIO: f64 = 0.7;
/// Pairs cost the map one hash table lookup for every grouping set, so they must at least halve the bytes.
const MIN_PAIR_REDUCTION: f64 = 2.0;
/// A large combiner halves the run buffer, so its output must be below this share of its input. A task would
/// disable a combiner that did worse, but only after paying to fill it once.
const MAX_COMBINER_OUTPUT_SHARE: f64 = 0.8;

/// The estimated records of one kind in an exchange.
#[derive(Clone, Debug)]
pub struct RecordFlow {
    /// The number of records before any combining.
    pub records: f64,
    pub record_bytes: f64,
    /// If this is `None`, the records are not combined before the reduce.
    pub key_stats: Option<KeyStats>,
    /// The size of its records in a compressed run, over `record_bytes`.
    pub compression_ratio: f64,
}

/// An estimate of what goes through an exchange.
#[derive(Clone, Debug)]
pub struct ExchangeFlow {
    pub kind: ExchangeKind,
    pub parts: Vec<RecordFlow>,
    /// Its ranges and buckets must do for this many groups, even if fewer are expected.
    pub feared_groups: f64,
    /// Hashes can be cut into any number of ranges, but sort keys only at the bounds that the sample offers.
    pub max_ranges: u32,
    /// Whether its reduce tasks write the result, or sort it.
    pub is_final: bool,
    /// Whether it carries the rows of a compact shuffle.
    pub is_compact: bool,
    /// The budgets of the tasks that write the exchange, merge it and reduce it.
    pub producer: OperatorBudgets,
    pub merger: OperatorBudgets,
    pub reducer: OperatorBudgets,
}

impl RecordFlow {
    /// The total size of the records, if they are in `runs` runs that each passed through a combiner of `memory`
    /// bytes.
    fn bytes(&self, runs: f64, memory: f64) -> f64 {
        let records = self
            .key_stats
            .map_or(self.records, |key_stats| runs * key_stats.combined(self.records / runs, memory));
        records * self.record_bytes
    }
}

fn bytes(parts: &[RecordFlow], runs: f64, memory: f64) -> f64 {
    // Tables that need less than an equal share leave the rest to the others, as in the combiner itself.
    let table_bytes = |part: &RecordFlow| {
        Some(part.key_stats?.distinct_in(part.records / runs) * part.key_stats?.table_bytes)
    };
    let mut tables: Vec<f64> = parts.iter().filter_map(table_bytes).collect();
    tables.sort_by(|a, b| b.total_cmp(a));
    let mut free = memory;
    while let Some(&smallest) =
        tables.last().filter(|&&bytes| tables.len() > 1 && bytes <= free / tables.len() as f64)
    {
        free -= smallest;
        tables.pop();
    }
    let share = free / tables.len().max(1) as f64;
    parts.iter().map(|part| part.bytes(runs, share)).sum()
}

impl ExchangeFlow {
    pub fn bytes(&self, runs: f64, combiner: f64) -> f64 {
        bytes(&self.parts, runs, combiner)
    }

    /// How many records are in `runs` runs that each came through a combiner of this size.
    pub fn records(&self, runs: f64, combiner: f64) -> f64 {
        let unit_sized: Vec<_> =
            self.parts.iter().map(|part| RecordFlow { record_bytes: 1.0, ..part.clone() }).collect();
        bytes(&unit_sized, runs, combiner)
    }

    /// How many records the producers add to their combiners.
    pub fn combinable_records(&self) -> f64 {
        self.parts.iter().filter(|part| part.key_stats.is_some()).map(|part| part.records).sum()
    }

    /// The number of rows of each column that is routed by value, if the shuffle is compact.
    pub fn compact_rows(&self) -> impl Iterator<Item = f64> {
        self.parts.iter().filter(|part| self.is_compact && part.key_stats.is_none()).map(|part| part.records)
    }

    /// The size of the runs that reach the exchange, over their packed size.
    pub fn compression_ratio(&self, runs: f64) -> f64 {
        let compress = |part: &RecordFlow| RecordFlow {
            record_bytes: part.record_bytes * part.compression_ratio,
            ..part.clone()
        };
        let compressed: Vec<_> = self.parts.iter().map(compress).collect();
        let combiner = self.producer.combiner as f64;
        bytes(&compressed, runs, combiner) / self.bytes(runs, combiner).max(1.0)
    }

    /// The reducers' total state, as a multiple of one task's memory.
    pub fn memory_fills(&self) -> f64 {
        /// A join or a window needs about this many times the packed size of its rows, or it spills them.
        const UNPACKED_GROWTH: f64 = 4.0;
        /// With more rows than fit in this, a join or a sort mostly waits for the memory.
        const MAX_PARTITION_BYTES: usize = 32 << 20;
        // Only the first side is held in memory.
        if let (ExchangeKind::Rows, [held, ..]) = (self.kind, &self.parts[..]) {
            let memory = self.reducer.table.min(MAX_PARTITION_BYTES);
            return held.records * held.record_bytes * UNPACKED_GROWTH / memory as f64;
        }
        let memory_fills = |part: &RecordFlow| match part.key_stats {
            Some(key_stats) => {
                key_stats.distinct_in(part.records).max(self.feared_groups / self.parts.len() as f64)
                    * key_stats.table_bytes
                    / self.reducer.table as f64
            }
            None if self.kind == ExchangeKind::Distinct => {
                part.records * part.record_bytes / self.reducer.rows as f64
            }
            None => 0.0,
        };
        self.parts.iter().map(memory_fills).sum()
    }
}

pub struct Strategy {
    pub flows: Vec<ExchangeFlow>,
    /// A sentence for `EXPLAIN` about each choice.
    pub reasons: Vec<String>,
}

impl Strategy {
    /// Chooses the route of each DISTINCT column, and the column that carries the measures.
    pub fn choose(sample: &SampleStats, physical: &mut AggregationPlan, splits: u32) -> Self {
        let combined = |key_stats: &KeyStats, growth: f64| RecordFlow {
            records: sample.rows,
            record_bytes: key_stats.packed_bytes * growth + 1.0,
            key_stats: Some(*key_stats),
            compression_ratio: 1.0,
        };
        // At this point the plan still has the large combiner that pairs and partials would get.
        let combiner = physical.map_budget().combiner as f64;
        let after_map = |parts: &[RecordFlow]| bytes(parts, splits.into(), combiner);
        let partials: Vec<_> = sample.groups.iter().map(|groups| combined(groups, PARTIAL_GROWTH)).collect();
        let (grouping, arguments) = (physical.grouping(), physical.query.arguments());
        let (mut first, mut reasons) = (Vec::new(), Vec::new());

        for (at, column) in sample.columns.iter().enumerate() {
            let name = arguments[grouping.distinct_argument(at)].name();
            let pairs: Vec<_> = column.pairs.iter().map(|pairs| combined(pairs, 1.0)).collect();
            let mut rows = RecordFlow {
                records: sample.rows * column.without_measures.records_per_row,
                record_bytes: column.without_measures.row_bytes + 0.5,
                key_stats: None,
                compression_ratio: 1.0,
            };
            // A compact shuffle pads its rows to whole words, but only in memory.
            let as_rows = rows.records * (column.without_measures.stored_bytes + 0.5);
            let as_pairs = after_map(&pairs);
            // A compact shuffle has chosen its carrier already.
            let is_compact = physical.measure_carrier == Some(at);
            if !is_compact && (as_pairs * MIN_PAIR_REDUCTION < as_rows || column.hot_share > 0.5) {
                reasons.push(by_pair_reason(name, column, as_pairs, as_rows));
                physical.routes.push(DistinctRoute::ByPair);
                physical.presets.push(None);
                first.extend(pairs);
                continue;
            }
            reasons.push(by_value_reason(name, column, as_pairs, as_rows));
            physical.routes.push(DistinctRoute::ByValue { hot: column.hot.clone() });
            let measure_bytes = column.with_measures.row_bytes - column.without_measures.row_bytes;
            let (carried, at_map) = (rows.records * measure_bytes, after_map(&partials));
            if is_compact {
                let groups = format_count(grouping.common_groups().map_or(0, |common| common.total()) as f64);
                reasons.push(format!("The shuffle is compact: the map adds up the other aggregates of {groups} common groups, and only the rows of rarer groups carry their inputs."));
                rows.record_bytes += measure_bytes;
            } else if physical.measure_carrier.is_none() && carried <= at_map * MIN_PAIR_REDUCTION {
                let (carried, at_map) = (size(carried), size(at_map));
                reasons.push(format!("The other aggregates' inputs travel with {name}: {carried}, where combining them at the map would leave {at_map} to send twice."));
                physical.measure_carrier = Some(at);
                rows.record_bytes += measure_bytes;
            }
            let encoding = if physical.measure_carrier == Some(at) {
                &column.with_measures
            } else {
                &column.without_measures
            };
            physical.presets.push(encoding.preset.clone());
            rows.compression_ratio = (encoding.stored_bytes + 0.5) / (encoding.row_bytes + 0.5);
            first.push(rows);
        }
        if physical.measure_carrier.is_none() {
            reasons.push(format!(
                "Aggregates without DISTINCT are combined at the map, which leaves about {}.",
                size(after_map(&partials))
            ));
            if !first.is_empty() {
                first.extend(partials.iter().cloned());
            }
        }
        if !physical.routes_by_value() {
            // Only rows gain enough from ranks.
            physical.key_dictionaries.iter_mut().for_each(|dictionary| dictionary.limit_words(0));
        }
        let sent = if first.is_empty() { &partials } else { &first };
        let combinable: Vec<_> = sent.iter().filter(|part| part.key_stats.is_some()).cloned().collect();
        let uncombined: f64 = combinable.iter().map(|part| part.records * part.record_bytes).sum();
        physical.map_combines = after_map(&combinable) < uncombined * MAX_COMBINER_OUTPUT_SHARE;
        if physical.map_combines && !physical.routes_by_value() {
            let dictionaries =
                physical.key_dictionaries.iter_mut().chain(&mut physical.argument_dictionaries);
            dictionaries.for_each(KeyDictionary::stop_compressing);
        }
        let partials =
            partials.into_iter().enumerate().map(|(set, part)| after_distinct(sample, physical, set, part));
        Self { flows: flows(physical, sample, first, partials.collect()), reasons }
    }
}

/// The partials of one grouping set that the distinct stage passes to its combiners. All the rows of a value meet
/// in that stage, so a group gets one record for each of its values instead of one for each row.
fn after_distinct(
    sample: &SampleStats,
    physical: &AggregationPlan,
    set: usize,
    partials: RecordFlow,
) -> RecordFlow {
    if sample.columns.is_empty() {
        return partials;
    }
    let pairs: f64 = sample.columns.iter().map(|column| column.distinct_pairs(set, sample.rows)).sum();
    let groups = sample.groups[set].distinct_in(sample.rows);
    let is_compressed = physical.compresses && physical.routes_by_value();
    let compression_ratio = if is_compressed { PARTIAL_COMPRESSION_RATIO } else { 1.0 };
    RecordFlow { records: pairs.max(groups).min(sample.rows), compression_ratio, ..partials }
}

fn flows(
    physical: &AggregationPlan,
    sample: &SampleStats,
    distinct: Vec<RecordFlow>,
    partials: Vec<RecordFlow>,
) -> Vec<ExchangeFlow> {
    let groups = sample.groups.iter().map(|groups| groups.distinct_in(sample.rows)).sum::<f64>();
    let query = &physical.query;
    let sent_columns = query.ranks.as_ref().map_or(query.select.len(), |ranks| ranks.key_columns());
    let record_bytes = 9.0 * sent_columns as f64;
    let result = RecordFlow {
        records: groups.min(physical.query.limit().unwrap_or(u64::MAX) as f64),
        record_bytes,
        key_stats: None,
        compression_ratio: 1.0,
    };
    let result = if physical.query.is_ordered() { vec![result] } else { Vec::new() };
    let mut producer = physical.map_budget();
    let flow = |(kind, parts)| {
        let (merger, reducer) = (physical.merge_budget(kind, physical.budget), physical.reduce_budget(kind));
        let max_ranges = if kind == ExchangeKind::Order { sample.sort_keys.max_ranges() } else { u32::MAX };
        ExchangeFlow {
            kind,
            parts,
            feared_groups: 0.0,
            max_ranges,
            is_final: physical.is_last && kind != ExchangeKind::Distinct,
            is_compact: physical.has_word_rows() && kind == ExchangeKind::Distinct,
            producer: std::mem::replace(&mut producer, reducer),
            merger,
            reducer,
        }
    };
    let all =
        [(ExchangeKind::Distinct, distinct), (ExchangeKind::Group, partials), (ExchangeKind::Order, result)];
    all.into_iter().filter(|(_, parts)| !parts.is_empty()).map(flow).collect()
}

fn by_pair_reason(name: &str, column: &DistinctColumnStats, as_pairs: f64, as_rows: f64) -> String {
    let why = match column.hot_share {
        share if share > 0.5 => {
            format!("{} values make {:.0}% of the rows", format_count(column.hot.len() as f64), 100.0 * share)
        }
        _ => format!("they combine at the map to {}, against {} of rows", size(as_pairs), size(as_rows)),
    };
    format!("DISTINCT {name} goes as pairs of a group and a value: {why}.")
}

fn by_value_reason(name: &str, column: &DistinctColumnStats, as_pairs: f64, as_rows: f64) -> String {
    let hot = match column.hot.len() {
        0 => String::new(),
        count => {
            format!(" Its {count} hot values, in {:.0}% of the rows, go as pairs.", 100.0 * column.hot_share)
        }
    };
    format!(
        "DISTINCT {name} is routed by value, each row once for all grouping sets, so no group is hot: {}, against {} as pairs of a group and a value.{hot}",
        size(as_rows),
        size(as_pairs),
    )
}
