//! Which records the map sends, and so what flows through each exchange.

use tidewater_model::ByteCount;

use crate::explain::amount;
use crate::sample::{DistinctColumn, Sample, Spread};
use crate::{Program, Purpose, Route, Shares};

/// Adding up a lane widens it, so a partial is about this many times the size of a row.
const PARTIAL_GROWTH: f64 = 1.7;
/// Pairs cost a table lookup for every set at the map, so they must at least halve the bytes.
const PAIRS_MUST_SAVE: f64 = 2.0;
/// A large combiner halves the run buffer, so it must leave less than this share of the bytes.
const COMBINER_MUST_LEAVE: f64 = 0.9;

/// One stream's part in an exchange.
#[derive(Clone, Debug)]
pub struct Part {
    /// Before any combining.
    pub records: f64,
    pub record_bytes: f64,
    /// With none, records are not combined before the reduce.
    pub spread: Option<Spread>,
}

/// An estimate of what goes through an exchange.
#[derive(Clone, Debug)]
pub struct Flow {
    pub purpose: Purpose,
    pub parts: Vec<Part>,
    /// Of the tasks that feed it, that merge it, and that reduce it.
    pub producer: Shares,
    pub merger: Shares,
    pub reducer: Shares,
}

impl Part {
    /// Its bytes, when they are in `runs` runs that each came through a combiner with `memory`.
    fn bytes(&self, runs: f64, memory: f64) -> f64 {
        let records =
            self.spread.map_or(self.records, |spread| runs * spread.combined(self.records / runs, memory));
        records * self.record_bytes
    }
}

fn bytes(parts: &[Part], runs: f64, memory: f64) -> f64 {
    let memory = memory / parts.iter().filter(|part| part.spread.is_some()).count().max(1) as f64;
    parts.iter().map(|part| part.bytes(runs, memory)).sum()
}

impl Flow {
    pub fn bytes(&self, runs: f64, combiner: f64) -> f64 {
        bytes(&self.parts, runs, combiner)
    }

    /// How many times over the exchange's reducers, taken together, would fill one task's memory.
    pub fn fills(&self) -> f64 {
        let fills = |part: &Part| match part.spread {
            Some(spread) => spread.distinct_in(part.records) * spread.table_bytes / self.reducer.table as f64,
            None if self.purpose == Purpose::Distinct => {
                part.records * part.record_bytes / self.reducer.rows as f64
            }
            None => 0.0,
        };
        self.parts.iter().map(fills).sum()
    }
}

pub struct Strategy {
    pub flows: Vec<Flow>,
    /// Each choice, with its reason.
    pub reasons: Vec<String>,
}

impl Strategy {
    /// Gives the program its routes and its carrier.
    pub fn choose(sample: &Sample, program: &mut Program, splits: u32) -> Self {
        let combined = |spread: &Spread, growth: f64| Part {
            records: sample.rows,
            record_bytes: spread.packed_bytes * growth + 1.0,
            spread: Some(*spread),
        };
        // Until the end of this, the program has the large combiner that pairs and partials would get.
        let combiner = Shares::map(program).combiner as f64;
        let after_map = |parts: &[Part]| bytes(parts, splits.into(), combiner);
        let partials: Vec<_> = sample.groups.iter().map(|groups| combined(groups, PARTIAL_GROWTH)).collect();
        let (grouping, arguments) = (program.grouping(), program.query.arguments());
        let (mut first, mut reasons) = (Vec::new(), Vec::new());

        for (at, column) in sample.columns.iter().enumerate() {
            let name = arguments[grouping.distinct_argument(at)].name();
            let pairs: Vec<_> = column.pairs.iter().map(|pairs| combined(pairs, 1.0)).collect();
            let mut rows =
                Part { records: sample.rows, record_bytes: column.values.packed_bytes + 0.5, spread: None };
            let (as_rows, as_pairs) = (rows.bytes(1.0, 0.0), after_map(&pairs));
            if as_pairs * PAIRS_MUST_SAVE < as_rows
                || column.hot_share > 0.5
                || program.trial == "by-key"
                || program.trial == "pairs"
            {
                reasons.push(by_pair_reason(name, column, as_pairs, as_rows));
                program.routes.push(Route::ByPair);
                first.extend(pairs);
                continue;
            }
            reasons.push(by_value_reason(name, column, as_pairs, as_rows));
            program.routes.push(Route::ByValue { hot: column.hot.clone() });
            let (carried, at_map) = (sample.rows * column.measure_bytes, after_map(&partials));
            if program.carrier.is_none() && carried <= at_map * PAIRS_MUST_SAVE {
                let (carried, at_map) = (size(carried), size(at_map));
                reasons.push(format!("The other aggregates' inputs travel with {name}: {carried}, where combining them at the map would leave {at_map} to send twice."));
                program.carrier = Some(at);
                rows.record_bytes += column.measure_bytes;
            }
            first.push(rows);
        }
        if program.carrier.is_none() {
            reasons.push(format!(
                "Aggregates without DISTINCT are combined at the map, which leaves about {}.",
                size(after_map(&partials))
            ));
            if !first.is_empty() {
                first.extend(partials.iter().cloned());
            }
        }
        let sent = if first.is_empty() { &partials } else { &first };
        let combinable: Vec<_> = sent.iter().filter(|part| part.spread.is_some()).cloned().collect();
        let uncombined: f64 = combinable.iter().map(|part| part.records * part.record_bytes).sum();
        program.map_combines = after_map(&combinable) < uncombined * COMBINER_MUST_LEAVE;
        Self { flows: flows(program, sample, first, partials), reasons }
    }
}

fn flows(program: &Program, sample: &Sample, distinct: Vec<Part>, partials: Vec<Part>) -> Vec<Flow> {
    let groups = sample.groups.iter().map(|groups| groups.distinct_in(sample.rows)).sum::<f64>();
    let record_bytes = 9.0 * program.query.result_schema().fields().len() as f64;
    let result = Part {
        records: groups.min(program.query.limit().unwrap_or(u64::MAX) as f64),
        record_bytes,
        spread: None,
    };
    let result = if program.query.is_ordered() { vec![result] } else { Vec::new() };
    let mut producer = Shares::map(program);
    let flow = |(purpose, parts)| {
        let (merger, reducer) = (Shares::merge(program, purpose), Shares::reduce(program, purpose));
        Flow { purpose, parts, producer: std::mem::replace(&mut producer, reducer), merger, reducer }
    };
    let all = [(Purpose::Distinct, distinct), (Purpose::Group, partials), (Purpose::Order, result)];
    all.into_iter().filter(|(_, parts)| !parts.is_empty()).map(flow).collect()
}

pub fn size(bytes: f64) -> ByteCount {
    ByteCount(bytes as u64)
}

fn by_pair_reason(name: &str, column: &DistinctColumn, as_pairs: f64, as_rows: f64) -> String {
    let why = match column.hot_share {
        share if share > 0.5 => {
            format!("{} values make {:.0}% of the rows", amount(column.hot.len() as f64), 100.0 * share)
        }
        _ => format!("they combine at the map to {}, against {} of rows", size(as_pairs), size(as_rows)),
    };
    format!("DISTINCT {name} goes as pairs of a group and a value: {why}.")
}

fn by_value_reason(name: &str, column: &DistinctColumn, as_pairs: f64, as_rows: f64) -> String {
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
