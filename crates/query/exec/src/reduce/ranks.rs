//! Exact percentiles, by one pass over the sorted counts of each group's values. [`RankSelection`] describes the rows.
//!
//! A row's rank is the sum of the counts before it in its group, so a pass needs only one running total for each
//! ranked value. The sort is partitioned by range, and a range bound may fall inside a group. That spreads a hot group
//! over many tasks, but a task that starts inside a group has seen neither its header nor its earlier rows.
//!
//! The tasks that feed the sort make up for that, as in a parallel prefix sum. Each adds up what it sent to earlier
//! ranges of a divided group, and sends that *carry* to every later range of the group. Carries add up in any order, so
//! the ranks do not depend on how the feeding tasks were divided.
//!
//! Nearly every row is a value's count, and is dropped. So a row is sent as little more than its sort key,
//! and only the rows that are kept are decoded. A payload starts with the row's section. In a value's row,
//! the count follows, without its leading zero bytes. In a header, what follows is the total of each ranked
//! value, and the columns that are not in the key.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BinaryArray, BinaryBuilder, Float64Builder, RecordBatch, new_null_array};
use arrow::datatypes::{Int8Type, Int64Type, SchemaRef};
use arrow::error::ArrowError;
use tidewater_expr::{Percentile, RankSelection};
use tidewater_record::BATCH_BYTES;
use tidewater_types::{Failure, TaskError};

const HEADER_SECTION: u8 = 0;
const COUNT_BYTES: usize = size_of::<u64>();
/// The limit on the encoded rows that are decoded together.
const MAX_KEPT_BYTES: usize = 2 * BATCH_BYTES;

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

/// Returns the payloads with which these rows are sorted.
pub fn encode_payloads(selection: &RankSelection, rows: &RecordBatch) -> Result<BinaryArray, Failure> {
    let sections = rows.column(selection.section_column()).as_primitive::<Int8Type>().values();
    let counts = |value| rows.column(selection.count_column(value)).as_primitive::<Int64Type>().values();
    let counts = Vec::from_iter((0..selection.ranked_values).map(counts));
    let has_headers = sections.contains(&(HEADER_SECTION as i8));
    let rests =
        has_headers.then(|| encode_columns(rows, selection.key_columns()..rows.num_columns())).transpose()?;
    let mut payloads = BinaryBuilder::with_capacity(rows.num_rows(), 2 * rows.num_rows());
    let mut payload = Vec::new();
    for (row, section) in sections.iter().map(|&section| section as u8).enumerate() {
        payload.clear();
        payload.push(section);
        if let (HEADER_SECTION, Some(rests)) = (section, &rests) {
            payload.extend(counts.iter().flat_map(|totals| totals[row].to_le_bytes()));
            payload.extend(rests.value(row));
        } else {
            let count = counts[usize::from(section) - 1][row];
            payload.extend(&count.to_le_bytes()[..COUNT_BYTES - count.leading_zeros() as usize / 8]);
        }
        payloads.append_value(&payload);
    }
    Ok(payloads.finish())
}

/// What the row with this payload adds to the progress through a ranked value.
fn step(payload: &[u8], value: usize) -> RankProgress {
    let number = |bytes: &[u8]| bytes.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte));
    match payload[0] {
        HEADER_SECTION => {
            RankProgress { total: number(&payload[1 + value * COUNT_BYTES..][..COUNT_BYTES]), seen: 0 }
        }
        section if usize::from(section) == value + 1 => {
            RankProgress { total: 0, seen: number(&payload[1..]) }
        }
        _ => RankProgress::default(),
    }
}

/// Sort keys have this format too. Joining the encodings of adjacent columns gives the encoding of them all.
fn encode_columns(rows: &RecordBatch, columns: Range<usize>) -> Result<BinaryArray, Failure> {
    tidewater_sort::encode(&rows.project(&Vec::from_iter(columns)).map_err(failure)?)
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
    pub fn add(&mut self, rows: &RecordBatch, payloads: &BinaryArray, ranges: &[u32]) -> Result<(), Failure> {
        let groups = encode_groups(self.selection, rows)?;
        let values = self.selection.ranked_values;
        for (row, &range) in ranges.iter().enumerate() {
            let next = range as usize + 1;
            let later_bounds = &self.range_bounds[range as usize..];
            let is_in_group = |bound: &Vec<u8>| bound.starts_with(groups.value(row));
            if !later_bounds.first().is_some_and(is_in_group) {
                continue;
            }
            let later_ranges = later_bounds.partition_point(is_in_group);
            for value in 0..values {
                let step = step(payloads.value(row), value);
                self.differences[next * values + value].add(step);
                self.differences[(next + later_ranges) * values + value].add(step.negated());
            }
        }
        Ok(())
    }

    /// Returns each range that is owed a carry, with the carry's payload.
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
    schema: SchemaRef,
    /// The encoding of NULLs in the columns that are not in the sort key.
    null_rest: Vec<u8>,
    /// One entry for each ranked value of the current group.
    progress: Vec<RankProgress>,
    /// One entry for each percentile of the current group.
    targets: Vec<TargetRanks>,
}

impl<'a> RankSelector<'a> {
    pub fn new(selection: &'a RankSelection, schema: SchemaRef) -> Result<Self, Failure> {
        let nulls = schema.fields().iter().map(|field| new_null_array(field.data_type(), 1));
        let nulls = RecordBatch::try_new(schema.clone(), nulls.collect()).map_err(failure)?;
        let null_rest = encode_columns(&nulls, selection.key_columns()..nulls.num_columns())?.value(0).into();
        let progress = vec![RankProgress::default(); selection.ranked_values];
        Ok(Self { selection, schema, null_rest, progress, targets: Vec::new() })
    }

    /// Emits the headers among the next rows, and the rows that have a weight. A carry has an empty key, so it
    /// comes before any row.
    pub fn select(
        &mut self,
        keys: &BinaryArray,
        payloads: &BinaryArray,
        mut emit: impl FnMut(&RecordBatch) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        let mut rows = 0..keys.len();
        while !rows.is_empty() {
            emit(&self.select_batch(keys, payloads, &mut rows)?)?;
        }
        Ok(())
    }

    /// Takes from `rows` until it has kept a batch. A row that is kept grows to the full width of the result.
    fn select_batch(
        &mut self,
        keys: &BinaryArray,
        payloads: &BinaryArray,
        rows: &mut Range<usize>,
    ) -> Result<RecordBatch, Failure> {
        let percentiles = &self.selection.percentiles;
        let mut weights = Vec::from_iter(percentiles.iter().map(|_| Float64Builder::with_capacity(0)));
        let mut kept = BinaryBuilder::new();
        while kept.values_slice().len() < MAX_KEPT_BYTES
            && let Some(row) = rows.next()
        {
            let (key, payload) = (keys.value(row), payloads.value(row));
            if key.is_empty() {
                self.add_carry(payload);
            } else if payload[0] == HEADER_SECTION {
                self.progress.iter_mut().enumerate().for_each(|(value, it)| *it = step(payload, value));
                self.find_targets();
                weights.iter_mut().for_each(Float64Builder::append_null);
                kept.append_value([key, &payload[1 + self.progress.len() * COUNT_BYTES..]].concat());
            } else {
                let value = usize::from(payload[0]) - 1;
                let first = self.progress[value].seen;
                self.progress[value].add(step(payload, value));
                let ranks = first..self.progress[value].seen;
                let row_weights = percentiles.iter().zip(&self.targets).map(|(percentile, target)| {
                    target.weight_of(&ranks).filter(|_| percentile.value == value)
                });
                if row_weights.clone().any(|weight| weight.is_some()) {
                    weights
                        .iter_mut()
                        .zip(row_weights)
                        .for_each(|(column, weight)| column.append_option(weight));
                    kept.append_value([key, &self.null_rest].concat());
                }
            }
        }
        let (schema, mut columns, _) =
            tidewater_sort::decode(self.schema.clone(), &kept.finish())?.into_parts();
        for (percentile, mut weights) in weights.into_iter().enumerate() {
            columns[self.selection.weight_column(percentile)] = Arc::new(weights.finish());
        }
        RecordBatch::try_new(schema, columns).map_err(failure)
    }

    fn add_carry(&mut self, payload: &[u8]) {
        let pairs = payload.as_chunks().0.as_chunks().0;
        for (progress, &[total, seen]) in self.progress.iter_mut().zip(pairs) {
            progress.add(RankProgress { total: u64::from_le_bytes(total), seen: u64::from_le_bytes(seen) });
        }
        self.find_targets();
    }

    fn find_targets(&mut self) {
        let target =
            |percentile: &Percentile| TargetRanks::of(percentile, self.progress[percentile.value].total);
        self.targets.clear();
        self.targets.extend(self.selection.percentiles.iter().map(target));
    }
}

/// Returns the start of each row's sort key, which identifies its group.
pub fn encode_groups(selection: &RankSelection, rows: &RecordBatch) -> Result<BinaryArray, Failure> {
    encode_columns(rows, 0..selection.group_columns)
}

/// The ranks that the percentiles of a ranked value need, among `total` values.
pub fn wanted_ranks(selection: &RankSelection, value: usize, total: u64) -> impl Iterator<Item = u64> {
    let own = selection.percentiles.iter().filter(move |percentile| percentile.value == value);
    own.map(move |percentile| TargetRanks::of(percentile, total)).flat_map(|ranks| [ranks.near, ranks.far])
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
    fn weight_of(&self, ranks: &Range<u64>) -> Option<f64> {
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
