//! Adds the measures of [common groups](crate::common_groups) at the map, so that their rows need not carry them.
//!
//! The groups are one array of [`Accumulators`], which lasts for one task and leaves as ordinary partials. If memory is short, or
//! the groups grow wider than the plan expected, the rarest of them become partials row by row. The totals are the same.

use tidewater_sys::{prefetch, vectorized};
use tidewater_types::TaskError;
use tidewater_vector::all_rows_where;

use super::accumulators::{Accumulators, Addends, MAX_GROUP_ROWS};
use super::only_opaque_states;
use super::update::{LANES, MAX_SETS, STEP_ROWS, Update};
use crate::common_groups::{CommonGroups, RARE};
use crate::{
    BATCH_BYTES, BATCH_ROWS, BatchSink, ColumnVector, ColumnarBatch, EncodedInput, Grouping, RecordKind,
};

/// A set with fewer groups than this stays in the processor's cache.
const MIN_PREFETCHED_GROUPS: u32 = 4 << 10;

pub struct CommonMeasures<'a> {
    grouping: &'a Grouping,
    common: &'a CommonGroups,
    accumulators: Accumulators<'a>,
    /// For each set, its first accumulator and how many of its groups have one. One more follows, which takes the other rows.
    regions: Vec<(u32, u32)>,
    positions: [Vec<u32>; MAX_SETS],
    rows_since_flush: usize,
}

impl<'a> CommonMeasures<'a> {
    /// Returns `None` unless the plan has common groups.
    pub fn new(grouping: &'a Grouping, memory: usize) -> Option<Self> {
        let common = grouping.common_groups()?;
        let accumulators = Accumulators::new(grouping.ops(), grouping.measure_vectors(), memory);
        let positions = Default::default();
        Some(Self { grouping, common, accumulators, regions: Vec::new(), positions, rows_since_flush: 0 })
    }

    /// The memory that one group takes if its rows are like these.
    pub fn group_bytes(grouping: &Grouping, sample: &[EncodedInput]) -> usize {
        let mut accumulators = Accumulators::new(grouping.ops(), grouping.measure_vectors(), 0);
        for rows in sample {
            accumulators.add_lanes(&Addends::new(grouping.ops(), rows.measures(), rows.count()));
        }
        size_of::<i64>() * accumulators.width()
    }

    /// Adds the rows' measures to their common groups. Returns for each row whether it is also in a rare group.
    pub fn add(&mut self, input: &EncodedInput, emit: BatchSink) -> Result<Vec<bool>, TaskError> {
        let rows = input.count();
        let addends = Addends::new(self.grouping.ops(), input.measures(), rows);
        self.make_room(&addends, rows, emit)?;
        let opaque_rows = ColumnVector::rows_with_strings(input.measures(), rows);
        let opaque_rows = opaque_rows.unwrap_or_else(|| (0..rows as u32).collect());
        let mut is_rare = vec![false; rows];
        for first_set in (0..self.grouping.sets()).step_by(MAX_SETS) {
            let sets = first_set..self.grouping.sets().min(first_set + MAX_SETS);
            for set in sets.clone() {
                let positions = &mut self.positions[set % MAX_SETS];
                positions.clear();
                self.common.locate(set, input.key_vectors(), rows, positions);
                let positions = &positions[..];
                vectorized!(&mut is_rare[..], |is_rare| for (is_rare, &at) in
                    is_rare.iter_mut().zip(positions)
                {
                    *is_rare |= at == RARE;
                });
                self.emit_unheld(set, input, &opaque_rows, emit)?;
            }
            if !self.regions.is_empty() {
                self.update(sets, &addends, rows);
            }
        }
        Ok(is_rare)
    }

    /// Emits what the accumulators cannot hold of a set's common groups: opaque states, and the groups that have no room.
    fn emit_unheld(
        &self,
        set: usize,
        input: &EncodedInput,
        opaque_rows: &[u32],
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        let positions = &self.positions[set % MAX_SETS];
        let held = self.regions.get(set).map_or(0, |region| region.1);
        if held < self.common.sizes()[set] {
            let unheld = all_rows_where(positions, |at| (held..RARE).contains(&at));
            self.emit(set, input.partials(set).take(&unheld), emit)?;
        }
        let opaque =
            Vec::from_iter(opaque_rows.iter().copied().filter(|&row| positions[row as usize] < held));
        if opaque.is_empty() {
            return Ok(());
        }
        self.emit(set, only_opaque_states(input.partials(set), self.grouping.ops()).take(&opaque), emit)
    }

    fn update(&mut self, sets: std::ops::Range<usize>, addends: &Addends, rows: usize) {
        let registers = (self.accumulators.width() / LANES) as u32;
        for set in sets.clone() {
            let (first, held) = self.regions[set];
            vectorized!(&mut self.positions[set % MAX_SETS][..], |positions| for at in positions {
                *at = (first + held.min(*at)) * registers;
            });
        }
        let updates = self.accumulators.measure_updates(addends);
        let groups = self.accumulators.words().as_chunks_mut::<LANES>().0;
        if let [sums @ Update { at: 0, adds: true, .. }, extremes @ Update { at: 1, adds: false, .. }] =
            &updates[..]
        {
            let positions = Vec::from_iter(sets.map(|set| &self.positions[set % MAX_SETS][..]));
            return sums.run_with(extremes, groups, &positions);
        }
        let mut starts = [[0; STEP_ROWS]; MAX_SETS];
        for step in (0..rows).step_by(STEP_ROWS).map(|first| first..rows.min(first + STEP_ROWS)) {
            for (set, starts) in sets.clone().zip(&mut starts) {
                let positions = &self.positions[set % MAX_SETS];
                starts[..step.len()].copy_from_slice(&positions[step.clone()]);
                if self.regions[set].1 >= MIN_PREFETCHED_GROUPS {
                    let next = &positions[step.end..rows.min(step.end + STEP_ROWS)];
                    next.iter().for_each(|&at| prefetch(groups, at as usize));
                }
            }
            updates.iter().for_each(|update| update.run(groups, step.clone(), &starts[..sets.len()]));
        }
    }

    fn make_room(&mut self, addends: &Addends, rows: usize, emit: BatchSink) -> Result<(), TaskError> {
        let must_widen = self.accumulators.must_widen_for(addends);
        if must_widen || self.rows_since_flush + rows > MAX_GROUP_ROWS {
            self.flush(emit)?;
        }
        self.rows_since_flush += rows;
        self.accumulators.add_lanes(addends);
        if must_widen {
            self.divide_memory();
        }
        Ok(())
    }

    /// The smallest sets get their share first, and leave what they do not need to the others.
    fn divide_memory(&mut self) {
        let sizes = self.common.sizes();
        self.regions.clear();
        let Some(mut room) = self.accumulators.capacity().checked_sub(sizes.len()) else { return };
        let mut by_size = Vec::from_iter(0..sizes.len());
        by_size.sort_by_key(|&set| sizes[set]);
        self.regions.resize(sizes.len(), (0, 0));
        let mut end = 0;
        for (done, set) in by_size.into_iter().enumerate() {
            let held = (room / (sizes.len() - done)).min(sizes[set] as usize);
            self.regions[set] = (end, held as u32);
            room -= held;
            end += held as u32 + 1;
        }
        self.accumulators.initialize(end);
    }

    /// Emits the groups that have rows, and empties them.
    pub fn flush(&mut self, emit: BatchSink) -> Result<(), TaskError> {
        self.rows_since_flush = 0;
        let width = self.accumulators.width();
        let batch_groups = (BATCH_BYTES / (size_of::<i64>() * width)).clamp(1, BATCH_ROWS);
        let (mut positions, mut words) = (Vec::new(), Vec::new());
        for (set, (first, held)) in self.regions.clone().into_iter().enumerate() {
            let place = |position: u32| (first + position) as usize * width;
            self.accumulators.words()[place(held)..][..width].fill(0);
            // The rarest come first, so that the encoder's fields only widen.
            for position in (0..held).rev() {
                let group = &mut self.accumulators.words()[place(position)..][..width];
                if group.iter().fold(0, |union, word| union | word) != 0 {
                    positions.push(position);
                    words.extend_from_slice(group);
                    group.fill(0);
                }
                if positions.len() == batch_groups || position == 0 && !positions.is_empty() {
                    let mut vectors = self.common.keys_at(set, &positions);
                    self.accumulators.states_of(&words, &mut vectors);
                    self.emit(set, ColumnarBatch { rows: positions.len(), vectors }, emit)?;
                    positions.clear();
                    words.clear();
                }
            }
        }
        Ok(())
    }

    fn emit(&self, set: usize, mut partials: ColumnarBatch, emit: BatchSink) -> Result<(), TaskError> {
        if partials.rows == 0 {
            return Ok(());
        }
        if set == self.common.checked_set {
            let doubled = self.grouping.row_counts(set, &partials).iter().map(|rows| 2 * rows).collect();
            partials.vectors[self.grouping.key_vectors_of(set)] = doubled;
        }
        emit(self.grouping.id(RecordKind::Partials { set }), partials)
    }
}
