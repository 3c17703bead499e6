//! Counts the distinct values of [common groups](crate::common_groups), in eight bytes for each group and DISTINCT column.
//!
//! A batch's rows are put in order of their values, once for all grouping sets, and each value gets a number: its *stamp*. A group
//! remembers the last stamp that it saw, and counts one whenever it sees another. The rows of rare groups go to a [`DistinctCounter`].

use tidewater_sys::{PageBuffer, prefetch_to_l2, vectorized};
use tidewater_types::TaskError;
use tidewater_vector::all_rows_where;

use super::DistinctCounter;
use super::duplicates::DuplicateFinder;
use crate::common_groups::{CommonGroups, RARE};
use crate::{BATCH_ROWS, BatchSink, ColumnVector, ColumnarBatch, Grouping, RecordKind};

/// A group's word has its stamp in the high half, and its count in the low.
const HALF_BITS: u32 = 32;
const LOW_HALF: i64 = (1 << HALF_BITS) - 1;
const MAX_STAMP: usize = 1 << 30;

pub struct StampCounter<'a> {
    grouping: &'a Grouping,
    common: &'a CommonGroups,
    /// For each DISTINCT column, a word for each common group of each set. Then the rows of each group in the checked set.
    groups: PageBuffer,
    /// The first group of each set, among those of one column.
    set_starts: Vec<usize>,
    /// No group has a later stamp.
    last_stamp: usize,
    duplicates: DuplicateFinder,
    /// The batch's rows in order of their values, and the stamp of each.
    order: Vec<u16>,
    stamps: Vec<u32>,
    positions: Vec<u32>,
}

impl<'a> StampCounter<'a> {
    /// The memory that it needs, if the plan has common groups.
    pub fn memory(grouping: &Grouping) -> Option<usize> {
        let common = grouping.common_groups()?;
        let words =
            grouping.distinct_columns() * common.total() + common.sizes()[common.checked_set] as usize;
        Some(words * size_of::<i64>())
    }

    pub fn new(grouping: &'a Grouping) -> Option<Self> {
        let common = grouping.common_groups()?;
        let mut groups = PageBuffer::huge(Self::memory(grouping)?);
        groups.words_mut().fill(0);
        let starts =
            common.sizes().iter().scan(0, |end, &size| Some(std::mem::replace(end, *end + size as usize)));
        Some(Self {
            grouping,
            common,
            groups,
            set_starts: starts.collect(),
            last_stamp: 0,
            duplicates: DuplicateFinder::new(),
            order: Vec::new(),
            stamps: Vec::new(),
            positions: Vec::new(),
        })
    }

    /// Counts one column's rows, with at most one batch of each form. Together the batches must hold *every* row of each value
    /// that they hold, and no NULL value. The column must have no DISTINCT sum.
    pub fn count(
        &mut self,
        column: usize,
        batches: &[ColumnarBatch],
        rare_groups: &mut DistinctCounter,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        if self.last_stamp > MAX_STAMP {
            self.flush(emit)?;
        }
        self.order_by_value(column, batches);
        for set in 0..self.grouping.sets() {
            self.positions.clear();
            for rows in batches {
                let first = self.positions.len();
                self.common.locate(set, &rows.vectors, rows.rows, &mut self.positions);
                let rare = all_rows_where(&self.positions[first..], |position| position == RARE);
                if !rare.is_empty() {
                    rare_groups.count_in(column, set..set + 1, &rows.take(&rare), emit)?;
                }
                if set == self.common.checked_set
                    && let Some(counts) = self.grouping.carried_measures(column, rows).first()
                {
                    let checked = self.grouping.distinct_columns() * self.common.total();
                    let totals = &mut self.groups.words_mut()[checked..][..self.common.sizes()[set] as usize];
                    let counts = counts.words(rows.rows);
                    let counts = &counts[..];
                    for_each_loaded(&self.positions[first..], |row, position| {
                        if let Some(total) = totals.get_mut(position as usize) {
                            *total += counts[row];
                        }
                    });
                }
            }
            self.visit_groups(column, set);
        }
        Ok(())
    }

    /// A counting sort by the first row of each value.
    fn order_by_value(&mut self, column: usize, batches: &[ColumnarBatch]) {
        let values = |rows: &ColumnarBatch| ColumnarBatch {
            rows: rows.rows,
            vectors: self.grouping.value_vectors(column, rows).to_vec(),
        };
        let values = ColumnarBatch::concat(&Vec::from_iter(batches.iter().map(values)));
        let first_of = self.duplicates.find_values(&values.vectors, values.rows).first_of;
        let mut cursors = vec![0u16; values.rows];
        for_each_loaded(first_of, |_, first| cursors[usize::from(first)] += 1);
        cursors.iter_mut().fold(0, |start, cursor| start + std::mem::replace(cursor, start));
        let mut places = vec![0; values.rows];
        for_each_loaded(first_of, |row, first| {
            places[row] = cursors[usize::from(first)];
            cursors[usize::from(first)] += 1;
        });
        self.order.resize(values.rows, 0);
        let order = &mut self.order[..];
        for_each_loaded(&places, |row, place| order[usize::from(place)] = row as u16);
        let first_stamp = self.last_stamp as u32 + 1;
        self.stamps.clear();
        self.stamps.extend(order.iter().map(|&row| first_stamp + u32::from(first_of[usize::from(row)])));
        self.last_stamp += values.rows;
    }

    /// Neighbours often have the same group. They are dropped first, or each would wait for the other's store.
    #[inline(never)]
    fn visit_groups(&mut self, column: usize, set: usize) {
        let (positions, stamps) = (&self.positions[..], &self.stamps[..]);
        let sorted = Vec::from_iter(self.order.iter().map(|&row| positions[usize::from(row)]));
        let Some(&first) = sorted.first() else { return };
        let sorted = &sorted[..];
        let mut is_visited = vec![first != RARE; sorted.len()];
        let visited = vectorized!(&mut is_visited[..], |is_visited| {
            let (rows, previous) = (sorted[1..].iter().zip(&stamps[1..]), sorted.iter().zip(stamps));
            for ((is_visited, row), previous) in is_visited[1..].iter_mut().zip(rows).zip(previous) {
                *is_visited = (*row.0 != RARE) & ((row.0 != previous.0) | (row.1 != previous.1));
            }
            all_rows_where(is_visited, |is_visited| is_visited)
        });
        let groups = &mut self.groups.words_mut()[column * self.common.total() + self.set_starts[set]..];
        let visits = Vec::from_iter(visited.iter().map(|&row| {
            let position = sorted[row as usize];
            prefetch_to_l2(groups, position as usize);
            i64::from(stamps[row as usize]) << HALF_BITS | i64::from(position)
        }));
        for_each_loaded(&visits, |_, visit| {
            let group = &mut groups[(visit & LOW_HALF) as usize];
            let is_new = (*group ^ visit) >> HALF_BITS != 0;
            *group = visit & !LOW_HALF | ((*group & LOW_HALF) + i64::from(is_new));
        });
    }

    /// Emits a partial for each group that it has seen. Its measures are all identities, apart from the rows that are taken back.
    pub fn flush(&mut self, emit: BatchSink) -> Result<(), TaskError> {
        let Self { grouping, common, .. } = *self;
        let (columns, words) = (0..grouping.distinct_columns(), self.groups.words());
        for (set, (&start, &size)) in self.set_starts.iter().zip(common.sizes()).enumerate() {
            let groups_of = |column: usize| &words[column * common.total() + start..][..size as usize];
            let mut is_used = vec![false; size as usize];
            for column in columns.clone() {
                is_used
                    .iter_mut()
                    .zip(groups_of(column))
                    .for_each(|(is_used, &group)| *is_used |= group != 0);
            }
            let mut used = all_rows_where(&is_used, |is_used| is_used);
            // The rarest come first, so that the encoder's fields only widen.
            used.reverse();
            for positions in used.chunks(BATCH_ROWS) {
                let of_each = |groups: &[i64], state: fn(i64) -> i64| -> ColumnVector {
                    positions.iter().map(|&position| state(groups[position as usize])).collect()
                };
                let mut partials =
                    grouping.partials(set, common.keys_at(set, positions), &[], positions.len());
                let states = &mut partials.vectors[grouping.key_vectors_of(set)..];
                for column in columns.clone() {
                    states[grouping.distinct_vectors(column).start] =
                        of_each(groups_of(column), |it| it & LOW_HALF);
                }
                if set == common.checked_set {
                    states[0] = of_each(&words[columns.end * common.total()..], |rows| -rows);
                }
                emit(grouping.id(RecordKind::Partials { set }), partials)?;
            }
        }
        self.groups.words_mut().fill(0);
        self.last_stamp = 0;
        Ok(())
    }
}

/// Visits each item with its index. A load may have to wait for the addresses of all earlier stores. Those come from the items,
/// so several items are loaded before the first of them is visited.
#[inline(always)]
fn for_each_loaded<T: Copy>(items: &[T], mut visit: impl FnMut(usize, T)) {
    const STEP: usize = 8;
    let (steps, rest) = items.as_chunks::<STEP>();
    for (number, &step) in steps.iter().enumerate() {
        (number * STEP..).zip(step).for_each(|(index, item)| visit(index, item));
    }
    (steps.len() * STEP..).zip(rest).for_each(|(index, &item)| visit(index, item));
}
