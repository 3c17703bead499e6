//! Counts the distinct values of [common groups](crate::common_groups), in eight bytes for each group and DISTINCT column.
//!
//! A batch's rows are put in order of their values, once for all grouping sets, and each value gets a number: its *stamp*. A group
//! remembers the last stamp that it saw, and counts one whenever it sees another. The rows of rare groups go to a [`DistinctCounter`].

use std::hint::select_unpredictable;

use tidewater_sys::{PageBuffer, prefetch_to_l2, vectorized};
use tidewater_types::TaskError;
use tidewater_vector::{CountingSort, all_rows_where, mask, width_of};

use super::DistinctCounter;
use super::duplicates::{DuplicateFinder, MAX_ROWS};
use crate::common_groups::{CommonGroups, RARE};
use crate::{BATCH_ROWS, BatchSink, ColumnVector, ColumnarBatch, Grouping, RecordKind};

/// A group's word has its stamp in the high half, and its count in the low.
const HALF_BITS: u32 = 32;
const LOW_HALF: i64 = (1 << HALF_BITS) - 1;
const NAME_BITS: u32 = MAX_ROWS.ilog2();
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
    sorter: CountingSort,
    /// For each row of the batch, its place in the order of values, and a word with its value's name and its positions in some sets.
    places: Vec<u16>,
    entries: Vec<u64>,
    sorted: Vec<u64>,
    are_first: Vec<bool>,
    visits: Vec<u64>,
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
            sorter: CountingSort::default(),
            places: Vec::new(),
            entries: Vec::new(),
            sorted: Vec::new(),
            are_first: Vec::new(),
            visits: Vec::new(),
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
        let (grouping, common) = (self.grouping, self.common);
        self.order_by_value(column, batches);
        let counts = Vec::from_iter(batches.iter().map(|rows| grouping.carried_counts(column, rows)));
        let are_single = counts.iter().all(|counts| matches!(counts, Some(ColumnVector::Constant(1))));
        let mut sets = 0..0;
        while sets.end < grouping.sets() {
            // As many sets as fit one word are moved together.
            let mut shifts = vec![NAME_BITS];
            sets.start = sets.end;
            while let Some(end) = common.sizes().get(sets.end).map(|&size| shifts[sets.len()] + width(size))
                && end <= u64::BITS
            {
                self.locate(column, sets.end, batches, rare_groups, emit)?;
                if sets.end == common.checked_set && !are_single {
                    self.take_back_rows(batches, &counts);
                }
                self.add_positions(common.sizes()[sets.end], shifts[sets.len()]);
                shifts.push(end);
                sets.end += 1;
            }
            self.sorted.resize(self.places.len(), 0);
            let sorted = &mut self.sorted[..];
            self.places
                .iter()
                .zip(&self.entries)
                .for_each(|(&place, &entry)| sorted[usize::from(place)] = entry);
            for (set, shift) in sets.clone().zip(shifts) {
                self.visit_groups(column, set, shift, are_single && set == common.checked_set);
            }
        }
        self.last_stamp += self.places.len();
        Ok(())
    }

    /// A counting sort by the first row of each value, which is its *name*.
    #[inline(never)]
    fn order_by_value(&mut self, column: usize, batches: &[ColumnarBatch]) {
        let values = |rows: &ColumnarBatch| ColumnarBatch {
            rows: rows.rows,
            vectors: self.grouping.value_vectors(column, rows).to_vec(),
        };
        let values = ColumnarBatch::concat(&Vec::from_iter(batches.iter().map(values)));
        let names = self.duplicates.find_values(&values.vectors, values.rows).first_of;
        self.entries.clear();
        self.entries.extend(names.iter().map(|&name| u64::from(name)));
        self.sorter.places(names, values.rows, &mut self.places);
    }

    /// Finds the rows' positions in one set, and counts those that are rare.
    fn locate(
        &mut self,
        column: usize,
        set: usize,
        batches: &[ColumnarBatch],
        rare_groups: &mut DistinctCounter,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        self.positions.clear();
        for rows in batches {
            let first = self.positions.len();
            self.common.locate(set, &rows.vectors, rows.rows, &mut self.positions);
            let rare = all_rows_where(&self.positions[first..], |position| position == RARE);
            if !rare.is_empty() {
                let mut needed = rows.clone();
                let keys = &mut needed.vectors[..self.grouping.value_range(column).start];
                keys.fill(ColumnVector::ZERO);
                self.grouping.vectors_of_set(set).for_each(|at| keys[at] = rows.vectors[at].clone());
                rare_groups.count_in(column, set..set + 1, &needed.take(&rare), emit)?;
            }
        }
        Ok(())
    }

    /// Replaces each entry's bits from `shift` on by its position. That of a rare group becomes the set's `size`.
    fn add_positions(&mut self, size: u32, shift: u32) {
        let (positions, kept) = (&self.positions[..], mask(shift as usize));
        vectorized!(&mut self.entries[..], |entries| for (entry, &position) in
            entries.iter_mut().zip(positions)
        {
            *entry = *entry & kept | u64::from(position.min(size)) << shift;
        });
    }

    /// Adds up the input rows of the checked set's groups.
    fn take_back_rows(&mut self, batches: &[ColumnarBatch], counts: &[Option<ColumnVector>]) {
        let checked = self.grouping.distinct_columns() * self.common.total();
        let totals =
            &mut self.groups.words_mut()[checked..][..self.common.sizes()[self.common.checked_set] as usize];
        let mut positions = &self.positions[..];
        for (rows, counts) in batches.iter().zip(counts) {
            let positions = positions.split_off(..rows.rows).expect("one for each row");
            let Some(counts) = counts.as_ref().map(|counts| counts.words(rows.rows)) else { continue };
            for (&position, count) in positions.iter().zip(&counts[..]) {
                if let Some(total) = totals.get_mut(position as usize) {
                    *total += count;
                }
            }
        }
    }

    /// Neighbours often have the same group, so only the first of each such run visits it. If every record is one input row, the
    /// lengths of the runs are also what the checked set `takes_back`.
    #[inline(never)]
    fn visit_groups(&mut self, column: usize, set: usize, shift: u32, takes_back: bool) {
        let (sorted, size) = (&self.sorted[..], self.common.sizes()[set]);
        let (positions, rows) = (mask(width(size) as usize), sorted.len());
        let compared = positions << shift | mask(NAME_BITS as usize);
        self.are_first.resize(rows, true);
        let firsts = vectorized!(&mut self.are_first[..], |are_first| {
            for ((is_first, entry), previous) in
                are_first[rows.min(1)..].iter_mut().zip(&sorted[rows.min(1)..]).zip(sorted)
            {
                *is_first = (entry ^ previous) & compared != 0;
            }
            all_rows_where(are_first, |is_first| is_first)
        });
        let (groups, totals) =
            self.groups.words_mut().split_at_mut(self.grouping.distinct_columns() * self.common.total());
        let groups = &mut groups[column * self.common.total() + self.set_starts[set]..][..size as usize];
        let Some(last) = groups.len().checked_sub(1) else { return };
        let position_of = move |entry: u64| (entry >> shift & positions) as usize;
        self.visits.clear();
        let fetched = &*groups;
        self.visits.extend(firsts.iter().map(move |&row| {
            prefetch_to_l2(fetched, position_of(sorted[row as usize]));
            sorted[row as usize]
        }));
        let first_stamp = self.last_stamp as i64 + 1;
        // Whether a group is rare is hard to predict, so those rows visit a spare word.
        let mut spare = 0;
        for &entry in &self.visits {
            let stamp = (first_stamp + (entry & mask(NAME_BITS as usize)) as i64) << HALF_BITS;
            let position = position_of(entry);
            let group = select_unpredictable(position <= last, &mut groups[position.min(last)], &mut spare);
            *group = stamp | ((*group & LOW_HALF) + i64::from(*group < stamp));
        }
        if let (true, [.., final_first]) = (takes_back, &firsts[..]) {
            let totals = &mut totals[..size as usize];
            let mut add =
                |entry: u64, rows: u32| totals.get_mut(position_of(entry)).map(|it| *it += i64::from(rows));
            for (&entry, run) in self.visits.iter().zip(firsts.windows(2)) {
                add(entry, run[1] - run[0]);
            }
            add(sorted[rows - 1], rows as u32 - final_first);
        }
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

/// The bits for a position among this many groups, or for the one after them.
fn width(size: u32) -> u32 {
    width_of(size.into()).into()
}
