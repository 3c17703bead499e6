//! Exact percentiles, by one pass over the sorted counts of each group's values. [`RankSelection`] describes the rows.
//!
//! A row's rank is the sum of the counts before it in its group, so a pass needs only one running total for each
//! ranked value. The sort is partitioned by range, and a range bound may fall inside a group. That spreads a hot group
//! over many tasks, but a task that starts inside a group has seen neither its header nor its earlier rows.
//!
//! The tasks that feed the sort make up for that, as in a parallel prefix sum. Each adds up what it sent to earlier
//! ranges of a divided group, and sends that *carry* to every later range of the group. Carries add up in any order, so
//! the ranks do not depend on how the feeding tasks were divided.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray, BooleanArray, Float64Builder, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;
use arrow::error::ArrowError;
use tidewater_expr::{Percentile, RankSelection};
use tidewater_types::Failure;

const HEADER_SECTION: i64 = 0;

/// How far a pass has come through one ranked value of a group.
#[derive(Clone, Copy, Default, PartialEq)]
struct RankProgress {
    total: u64,
    seen: u64,
}

impl RankProgress {
    /// The arithmetic wraps, so that a difference of two of these can be negative.
    fn add(&mut self, other: Self) {
        self.total = self.total.wrapping_add(other.total);
        self.seen = self.seen.wrapping_add(other.seen);
    }

    fn negated(self) -> Self {
        Self { total: self.total.wrapping_neg(), seen: self.seen.wrapping_neg() }
    }
}

/// The sections and the counts of some rows.
struct Counts<'a> {
    sections: &'a [i64],
    counts: Vec<&'a [i64]>,
}

impl<'a> Counts<'a> {
    fn of(selection: &RankSelection, rows: &'a RecordBatch) -> Self {
        let column = |at: usize| &rows.column(at).as_primitive::<Int64Type>().values()[..];
        let counts = (0..selection.ranked_values).map(|value| column(selection.count_column(value)));
        Self { sections: column(selection.section_column()), counts: counts.collect() }
    }

    fn is_header(&self, row: usize) -> bool {
        self.sections[row] == HEADER_SECTION
    }

    /// What a row adds to the progress through a ranked value.
    fn step(&self, row: usize, value: usize) -> RankProgress {
        let count = self.counts[value][row] as u64;
        match self.sections[row] {
            HEADER_SECTION => RankProgress { total: count, seen: 0 },
            section if section == value as i64 + 1 => RankProgress { total: 0, seen: count },
            _ => RankProgress::default(),
        }
    }
}

/// The carries that one task owes to the ranges of the sort.
pub struct Carries<'a> {
    selection: &'a RankSelection,
    range_bounds: &'a [Vec<u8>],
    /// For each range and then each ranked value, its carry minus that of the range before. A row thus changes two
    /// entries, however many ranges its group spans.
    differences: Vec<RankProgress>,
}

impl<'a> Carries<'a> {
    pub fn new(selection: &'a RankSelection, range_bounds: &'a [Vec<u8>]) -> Self {
        let ranges = range_bounds.len() + 1;
        let differences = vec![RankProgress::default(); (ranges + 1) * selection.ranked_values];
        Self { selection, range_bounds, differences }
    }

    /// Accounts for rows that are sent to the given ranges.
    pub fn add(
        &mut self,
        rows: &RecordBatch,
        sort_keys: &BinaryArray,
        ranges: &[u32],
    ) -> Result<(), Failure> {
        let group_columns = Vec::from_iter(0..self.selection.group_columns);
        // A payload has the same format as a sort key, so this tells where the group ends within each key.
        let groups = tidewater_sort::encode(&rows.project(&group_columns).map_err(failure)?)?;
        let counts = Counts::of(self.selection, rows);
        let values = self.selection.ranked_values;
        for (row, &range) in ranges.iter().enumerate() {
            let group = &sort_keys.value(row)[..groups.value(row).len()];
            let next = range as usize + 1;
            let later_ranges =
                self.range_bounds[next - 1..].partition_point(|bound| bound.starts_with(group));
            for value in 0..values {
                let step = counts.step(row, value);
                self.differences[next * values + value].add(step);
                self.differences[(next + later_ranges) * values + value].add(step.negated());
            }
        }
        Ok(())
    }

    /// Returns each range that is owed a carry, with the payload for [`RankSelector::add_carry`].
    pub fn finish(&self) -> impl Iterator<Item = (u32, Vec<u8>)> {
        let mut carry = vec![RankProgress::default(); self.selection.ranked_values];
        (0..).zip(self.differences.chunks(carry.len())).filter_map(move |(range, differences)| {
            carry.iter_mut().zip(differences).for_each(|(carry, &difference)| carry.add(difference));
            let words = carry.iter().flat_map(|progress| [progress.total, progress.seen]);
            let is_owed = words.clone().any(|word| word != 0);
            is_owed.then(|| (range, words.flat_map(u64::to_le_bytes).collect()))
        })
    }
}

/// The pass over the sorted rows of one range.
pub struct RankSelector<'a> {
    selection: &'a RankSelection,
    /// One entry for each ranked value of the current group.
    progress: Vec<RankProgress>,
    /// One entry for each percentile of the current group.
    targets: Vec<TargetRanks>,
}

impl<'a> RankSelector<'a> {
    pub fn new(selection: &'a RankSelection) -> Self {
        let progress = vec![RankProgress::default(); selection.ranked_values];
        let mut selector = Self { selection, progress, targets: Vec::new() };
        selector.find_targets();
        selector
    }

    /// All carries must be added before the first row.
    pub fn add_carry(&mut self, payload: &[u8]) {
        let pairs = payload.as_chunks().0.as_chunks().0;
        for (progress, &[total, seen]) in self.progress.iter_mut().zip(pairs) {
            progress.add(RankProgress { total: u64::from_le_bytes(total), seen: u64::from_le_bytes(seen) });
        }
        self.find_targets();
    }

    /// Returns the headers among the next rows, and the rows that have a weight.
    pub fn select(&mut self, rows: &RecordBatch) -> Result<RecordBatch, Failure> {
        let percentiles = &self.selection.percentiles;
        let counts = Counts::of(self.selection, rows);
        let mut weights = Vec::from_iter(percentiles.iter().map(|_| Float64Builder::with_capacity(0)));
        let mut is_kept = Vec::with_capacity(rows.num_rows());
        for row in 0..rows.num_rows() {
            if counts.is_header(row) {
                self.progress.iter_mut().enumerate().for_each(|(value, it)| *it = counts.step(row, value));
                self.find_targets();
            }
            let row_weights = percentiles.iter().zip(&self.targets).map(|(percentile, target)| {
                let first = self.progress[percentile.value].seen;
                target.weight_of(first..first.saturating_add(counts.step(row, percentile.value).seen))
            });
            is_kept.push(counts.is_header(row) || row_weights.clone().any(|weight| weight.is_some()));
            if is_kept[row] {
                weights.iter_mut().zip(row_weights).for_each(|(column, weight)| column.append_option(weight));
            }
            if !counts.is_header(row) {
                self.progress.iter_mut().enumerate().for_each(|(value, it)| it.add(counts.step(row, value)));
            }
        }
        let kept = filter_record_batch(rows, &BooleanArray::from(is_kept)).map_err(failure)?;
        let (schema, mut columns, _) = kept.into_parts();
        for (percentile, mut weights) in weights.into_iter().enumerate() {
            columns[self.selection.weight_column(percentile)] = Arc::new(weights.finish());
        }
        RecordBatch::try_new(schema, columns).map_err(failure)
    }

    fn find_targets(&mut self) {
        let target =
            |percentile: &Percentile| TargetRanks::of(percentile, self.progress[percentile.value].total);
        self.targets.clear();
        self.targets.extend(self.selection.percentiles.iter().map(target));
    }
}

/// The two ranks between which a percentile lies. They count from zero, and are equal if it needs only one value.
struct TargetRanks {
    near: u64,
    far: u64,
    /// How far it lies from `near` towards `far`, in units of one over [`Percentile::ONE`].
    remainder: u64,
}

impl TargetRanks {
    /// These are the SQL standard's definitions of PERCENTILE_CONT and PERCENTILE_DISC.
    fn of(percentile: &Percentile, total: u64) -> Self {
        let one = u128::from(Percentile::ONE);
        let scaled = |count: u64| u128::from(percentile.fraction) * u128::from(count);
        let last = total.saturating_sub(1);
        let (near, remainder) = match percentile.is_continuous {
            true => ((scaled(last) / one) as u64, (scaled(last) % one) as u64),
            false => ((scaled(total).div_ceil(one) as u64).saturating_sub(1), 0),
        };
        let ascending = |rank: u64| if percentile.is_descending { last - rank } else { rank };
        Self { near: ascending(near), far: ascending(near + u64::from(remainder > 0)), remainder }
    }

    /// The weight of the value that has these ranks.
    fn weight_of(&self, ranks: Range<u64>) -> Option<f64> {
        let share = |units: u64| units as f64 / Percentile::ONE as f64;
        match (ranks.contains(&self.near), ranks.contains(&self.far)) {
            (true, true) => Some(1.0),
            (true, false) => Some(share(Percentile::ONE - self.remainder)),
            (false, true) => Some(share(self.remainder)),
            (false, false) => None,
        }
    }
}

fn failure(error: ArrowError) -> Failure {
    Failure::internal(format!("cannot select the rows of percentiles: {error}"))
}
