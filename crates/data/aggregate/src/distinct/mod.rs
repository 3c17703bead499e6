//! Exact distinct counting without a set of values for each group.
//!
//! Rows are routed by their DISTINCT value, so all the rows of one value reach the same task, whatever their
//! groups. The count of each group that the value occurs in goes up by one. The value can then be forgotten,
//! because it will not arrive again. One pass serves every grouping set, and a hot group costs no more than any
//! other.
//!
//! No row is looked up in a table of groups. A common key is still a small code, its rank or its place in a
//! dictionary, and that is the position of its group in an array of [`accumulators`]. The rows of any other key are
//! added up for each value, in a part of the array that every batch uses again, and leave as one partial.

mod accumulators;
mod duplicates;

use std::ops::Range;

use tidewater_record::all_rows_where;
use tidewater_sys::vectorized;
use tidewater_types::TaskError;

use self::accumulators::{Accumulators, Addends, MAX_GROUP_ROWS, MAX_SETS};
use self::duplicates::{Classes, DuplicateFinder};
use crate::merge::MergeOp;
use crate::{BATCH_BYTES, BATCH_ROWS, BatchSink, ColumnVector, ColumnarBatch, Grouping, RecordKind};

/// The group of a row whose key is not a small code, until it has been given one.
const UNPLACED: u32 = u32::MAX;

pub struct DistinctCounter<'a> {
    grouping: &'a Grouping,
    duplicates: DuplicateFinder,
    groups: Accumulators<'a>,
    /// For each aggregated set, the groups of its small codes. Those of other keys follow the last set's.
    coded: Vec<Range<u32>>,
    rows_since_flush: usize,
    /// For each set of a pass, the group of each row.
    targets: [Vec<u32>; MAX_SETS],
}

impl<'a> DistinctCounter<'a> {
    /// More memory than this would not stay in the processor's caches.
    pub const MAX_MEMORY: usize = 2 << 20;

    pub fn new(grouping: &'a Grouping, memory: usize) -> Self {
        let groups =
            Accumulators::new(grouping.ops(), grouping.measure_vectors(), memory.min(Self::MAX_MEMORY));
        Self {
            grouping,
            duplicates: DuplicateFinder::new(),
            coded: divide_groups(grouping, groups.capacity()),
            groups,
            rows_since_flush: 0,
            targets: Default::default(),
        }
    }

    /// Counts a batch of [`RecordKind::Rows`]. It emits some partials, and keeps others until it is flushed.
    ///
    /// The batch must hold *every* row of each value that it holds, and no NULL value.
    pub fn count(&mut self, column: usize, rows: &ColumnarBatch, emit: BatchSink) -> Result<(), TaskError> {
        let grouping = self.grouping;
        for set in grouping.aggregated_sets().end..grouping.sets() {
            if let Some(counts) = grouping.measures_of(column, set, rows) {
                emit(grouping.id(RecordKind::Partials { set }), counts)?;
            }
        }
        let states = grouping.states_to_count(column, rows);
        let addends = Addends::new(grouping.ops(), &states, rows.rows);
        self.make_room(&addends, rows.rows, emit)?;
        self.duplicates.set_values(grouping.value_vectors(column, rows), rows.rows);
        let counted_once = grouping.distinct_vectors(column);
        // Accumulators hold no opaque states. If many rows have one, nothing is gained by using them for the rest.
        let opaque_rows = ColumnVector::rows_with_strings(&states, rows.rows / 2);

        for first_set in grouping.aggregated_sets().step_by(MAX_SETS) {
            let mut end = self.coded.last().map_or(0, |groups| groups.end);
            let mut placed = Vec::with_capacity(MAX_SETS);
            for set in grouping.aggregated_sets().skip(first_set).take(MAX_SETS) {
                let kind = grouping.id(RecordKind::Partials { set });
                let key = ColumnarBatch { rows: rows.rows, vectors: grouping.key_of(set, &rows.vectors) };
                let classes @ Classes { first_of, first_rows } = self.duplicates.find(&key.vectors);
                // Neither is anything gained if most rows would leave as partials of their own.
                let spare = end..(end + rows.rows as u32 / 3 * 2).min(self.groups.capacity() as u32);
                let targets = &mut self.targets[placed.len()];
                let firsts =
                    opaque_rows.as_ref().and_then(|_| place(&key, classes, &self.coded[set], spare, targets));
                let Some((firsts, opaque_rows)) = firsts.zip(opaque_rows.as_ref()) else {
                    emit(kind, each_row_alone(key, &states, &counted_once, first_of))?;
                    continue;
                };
                if !opaque_rows.is_empty() {
                    let partials = each_row_alone(key.clone(), &states, &counted_once, first_of);
                    emit(kind, only_opaque_states(partials, grouping.ops()).take(opaque_rows))?;
                }
                let start = end;
                end += firsts.len() as u32;
                self.groups.initialize(end);
                self.groups.add_values(&addends, first_rows, targets);
                placed.push((kind, key.take(&firsts), start..end));
            }
            if !placed.is_empty() {
                self.groups.add_measures(&addends, &self.targets[..placed.len()]);
            }
            for (kind, mut partials, groups) in placed.into_iter().filter(|(.., groups)| !groups.is_empty()) {
                self.groups.take(&Vec::from_iter(groups), &mut partials.vectors);
                emit(kind, partials)?;
            }
        }
        Ok(())
    }

    fn make_room(&mut self, addends: &Addends, rows: usize, emit: BatchSink) -> Result<(), TaskError> {
        let must_widen = self.groups.must_widen_for(addends);
        if must_widen || self.rows_since_flush + rows > MAX_GROUP_ROWS {
            self.flush(emit)?;
        }
        self.rows_since_flush += rows;
        self.groups.add_lanes(addends);
        if must_widen {
            self.coded = divide_groups(self.grouping, self.groups.capacity());
        }
        Ok(())
    }

    /// Emits the partials that it has kept.
    pub fn flush(&mut self, emit: BatchSink) -> Result<(), TaskError> {
        self.rows_since_flush = 0;
        let batch_rows = (BATCH_BYTES / (8 * self.grouping.ops().len())).clamp(1, BATCH_ROWS);
        for (set, coded) in self.coded.iter().enumerate() {
            for groups in self.groups.used(coded.clone()).chunks(batch_rows) {
                let mut vectors = vec![ColumnVector::ZERO; self.grouping.key_vectors_of(set)];
                if let Some(first) = vectors.first_mut() {
                    *first = groups.iter().map(|group| i64::from(group - coded.start)).collect();
                }
                self.groups.take(groups, &mut vectors);
                emit(
                    self.grouping.id(RecordKind::Partials { set }),
                    ColumnarBatch { rows: groups.len(), vectors },
                )?;
            }
        }
        Ok(())
    }
}

/// Gives each set groups for its small codes, or for the commonest of them, and leaves a quarter for other keys.
fn divide_groups(grouping: &Grouping, capacity: usize) -> Vec<Range<u32>> {
    let wanted = || grouping.aggregated_sets().map(|set| grouping.small_codes(set));
    let room = capacity / 4 * 3;
    let total = wanted().sum::<usize>().max(room).max(1);
    let next = |end: &mut u32, codes: usize| {
        let start = *end;
        *end += (codes * room / total) as u32;
        Some(start..*end)
    };
    wanted().scan(0, next).collect()
}

/// Finds the group of each row. A key is a small code if its first vector is, and its others are zero. Each class of
/// the other rows gets the next of the `spare` groups. Returns the first rows of those classes, unless they are too many.
#[inline(never)]
fn place(
    key: &ColumnarBatch,
    classes: Classes,
    coded: &Range<u32>,
    spare: Range<u32>,
    groups: &mut Vec<u32>,
) -> Option<Vec<u32>> {
    let codes = key.vectors.first().unwrap_or(&ColumnVector::ZERO).words(key.rows);
    let (codes, start, count) = (&codes[..], coded.start, coded.len() as u64);
    groups.resize(key.rows, 0);
    let groups = &mut groups[..];
    let unplaced = vectorized!(groups, |groups| {
        for (group, &code) in groups.iter_mut().zip(codes) {
            *group = if (code as u64) < count { start + code as u32 } else { UNPLACED };
        }
        for vector in key.vectors.iter().skip(1).filter(|vector| !vector.is_zero()) {
            if let ColumnVector::Bytes(_) = vector {
                vector.for_each_string(|row, _| groups[row] = UNPLACED);
                continue;
            }
            for (group, &word) in groups.iter_mut().zip(&vector.words(key.rows)[..]) {
                *group = if word == 0 { *group } else { UNPLACED };
            }
        }
        all_rows_where(groups, |group| group == UNPLACED)
    });
    // Which rows are first is hard to predict, so each is written, and is kept only if it is.
    let mut firsts = vec![0; unplaced.len() + 1];
    let mut found = 0;
    for &row in &unplaced {
        firsts[found] = row;
        groups[row as usize] = spare.start + found as u32;
        found += usize::from(u32::from(classes.first_of[row as usize]) == row);
    }
    unplaced
        .iter()
        .rev()
        .for_each(|&row| groups[row as usize] = groups[usize::from(classes.first_of[row as usize])]);
    firsts.truncate(found);
    (found <= spare.len()).then_some(firsts)
}

/// Makes a partial of each row.
fn each_row_alone(
    mut key: ColumnarBatch,
    states: &[ColumnVector],
    counted_once: &Range<usize>,
    first_of: &[u16],
) -> ColumnarBatch {
    let masks = || first_of.iter().enumerate().map(|(row, &first)| -i64::from(first == row as u16));
    key.vectors.extend(states.iter().enumerate().map(|(vector, state)| match state {
        _ if state.is_zero() || !counted_once.contains(&vector) => state.clone(),
        ColumnVector::Constant(word) => masks().map(|mask| word & mask).collect(),
        ColumnVector::Words(words) => masks().zip(words).map(|(mask, word)| word & mask).collect(),
        ColumnVector::Bytes(_) => ColumnVector::strings(
            masks().enumerate().map(|(row, mask)| if mask == 0 { &[] } else { state.string(row) }),
        ),
    }));
    key
}

fn only_opaque_states(mut partials: ColumnarBatch, ops: &[MergeOp]) -> ColumnarBatch {
    for (state, op) in partials.vectors.iter_mut().rev().zip(ops.iter().rev()) {
        if !matches!(op, MergeOp::Opaque(_)) {
            *state = ColumnVector::Constant(op.identity());
        }
    }
    partials
}
