//! Exact distinct counting without a set of values for each group.
//!
//! Rows are routed by their DISTINCT value, so all the rows of one value reach the same task, whatever their
//! groups. The count of each group that the value occurs in goes up by one. The value can then be forgotten,
//! because it will not arrive again. One pass serves every grouping set, and a hot group costs no more than any
//! other.
//!
//! No row is looked up in a hash table of groups, and no key is decoded. [`duplicates`] finds the first row with each key
//! and value, [`placement`] turns each key into a position among the [`accumulators`], and [`update`] adds the rows there.
//!
//! If the plan has [common groups](crate::CommonGroups), that serves only the rare ones. The map adds the others' [`measures`], and
//! their values are counted with [`stamps`].

mod accumulators;
mod duplicates;
mod measures;
mod placement;
mod stamps;
mod update;

use std::ops::Range;

use tidewater_types::TaskError;

use self::accumulators::{Accumulators, Addends, MAX_GROUP_ROWS};
use self::duplicates::{Classes, DuplicateFinder};
pub use self::measures::CommonMeasures;
use self::placement::{Placement, Region, evict_if};
pub use self::stamps::StampCounter;
use self::update::{LANES, MAX_SETS, STEP_ROWS};
use crate::merge::MergeOp;
use crate::{BatchSink, ColumnVector, ColumnarBatch, Grouping, RecordKind};

/// The memory for coded and spare groups.
const UNCACHED_BYTES: usize = 2 << 20;
const CACHE_BYTES_PER_ROW: u64 = 6;
const MAX_CACHE_BYTES: u64 = 16 << 20;
/// Evicted groups are emitted when they reach this many words.
const EVICTED_WORDS: usize = 4 << 10;

pub struct DistinctCounter<'a> {
    grouping: &'a Grouping,
    duplicates: DuplicateFinder,
    accumulators: Accumulators<'a>,
    /// One for each aggregated set.
    regions: Vec<Region>,
    /// For each set of a pass, the words of the groups that have left its cache.
    evicted: [Vec<i64>; MAX_SETS],
    rows_since_flush: usize,
}

impl<'a> DistinctCounter<'a> {
    /// How much of the `memory` for a task's groups it should get. The rest is for a combiner of what it emits.
    pub fn memory_share(grouping: &Grouping, rows: u64, memory: usize) -> usize {
        let sets = grouping.aggregated_sets();
        let has_cache = sets.clone().any(|set| grouping.key_shape(set).has_other_words);
        let needs_combiner = sets
            .map(|set| grouping.key_shape(set))
            .any(|shape| shape.small_codes == 0 && !shape.has_other_words);
        // A cache must be cleared and searched, so it is in proportion to the rows.
        let cache_bytes =
            if has_cache { rows.saturating_mul(CACHE_BYTES_PER_ROW).min(MAX_CACHE_BYTES) } else { 0 };
        (UNCACHED_BYTES + cache_bytes as usize).min(if needs_combiner { memory / 3 } else { memory / 5 * 4 })
    }

    pub fn new(grouping: &'a Grouping, memory: usize) -> Self {
        Self {
            grouping,
            duplicates: DuplicateFinder::new(),
            accumulators: Accumulators::new(grouping.ops(), grouping.measure_vectors(), memory),
            regions: Vec::new(),
            evicted: Default::default(),
            rows_since_flush: 0,
        }
    }

    /// Counts a batch of [`RecordKind::Rows`]. It emits some partials, and keeps others until it is flushed.
    ///
    /// The batch must hold *every* row of each value that it holds, and no NULL value.
    pub fn count(&mut self, column: usize, rows: &ColumnarBatch, emit: BatchSink) -> Result<(), TaskError> {
        let grouping = self.grouping;
        for set in grouping.aggregated_sets().end..grouping.sets() {
            let kind = grouping.id(RecordKind::Partials { set });
            grouping.measures_of(column, set, rows).try_for_each(|counts| emit(kind, counts))?;
        }
        self.count_in(column, grouping.aggregated_sets(), rows, emit)
    }

    /// Counts rows in some of the aggregated sets.
    fn count_in(
        &mut self,
        column: usize,
        sets: Range<usize>,
        rows: &ColumnarBatch,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        self.duplicates.set_values(self.grouping.value_vectors(column, rows), rows.rows);
        let grouping = self.grouping;
        let kind = |set| grouping.id(RecordKind::Partials { set });
        let states = grouping.states_to_count(column, rows);
        let addends = Addends::new(grouping.ops(), &states, rows.rows);
        self.make_room(&addends, rows.rows, emit)?;
        let counted_once = grouping.distinct_vectors(column);
        // Accumulators hold no opaque states. If many rows have one, nothing is gained by using them for the rest.
        let opaque_rows = ColumnVector::rows_with_strings(&states, rows.rows / 2);

        for first_set in sets.clone().step_by(MAX_SETS) {
            let mut end = self.regions.last().map_or(0, |region| region.cached.end);
            let mut placements = Vec::with_capacity(MAX_SETS);
            let mut spares = Vec::new();
            for set in (first_set..sets.end).take(MAX_SETS) {
                let key = ColumnarBatch { rows: rows.rows, vectors: grouping.key_of(set, &rows.vectors) };
                let classes = self.duplicates.find(&key.vectors);
                let alone = || each_row_alone(key.clone(), &states, &counted_once, classes);
                // Neither is anything gained if most rows would leave as partials of their own.
                let spare = end..(end + rows.rows as u32 / 3 * 2).min(self.accumulators.capacity() as u32);
                let placement = opaque_rows
                    .as_ref()
                    .and_then(|_| Placement::new(&key, classes, &self.regions[set], spare));
                let Some((placement, opaque_rows)) = placement.zip(opaque_rows.as_ref()) else {
                    emit(kind(set), alone())?;
                    continue;
                };
                if !opaque_rows.is_empty() {
                    emit(kind(set), only_opaque_states(alone(), grouping.ops()).take(opaque_rows))?;
                }
                if !placement.spare_rows.is_empty() {
                    spares.push((set, end as usize, key.take(&placement.spare_rows)));
                    end += placement.spare_rows.len() as u32;
                }
                placements.push((set, placement));
            }
            if !placements.is_empty() {
                self.accumulators.initialize(end);
                self.add(&addends, rows.rows, &mut placements, emit)?;
            }
            for (set, first, mut partials) in spares {
                let width = self.accumulators.width();
                let groups = Vec::from_iter(
                    self.accumulators.words()[first * width..][..partials.rows * width]
                        .iter_mut()
                        .map(std::mem::take),
                );
                self.accumulators.states_of(&groups, &mut partials.vectors);
                emit(kind(set), partials)?;
            }
        }
        Ok(())
    }

    /// Adds the rows to their groups in some sets. Each step's groups are fetched while the step before is added.
    fn add(
        &mut self,
        addends: &Addends,
        rows: usize,
        placements: &mut [(usize, Placement)],
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        let values = self.accumulators.value_addends(addends);
        let updates = self.accumulators.measure_updates(addends);
        let width = self.accumulators.width();
        let mut starts = [[0; STEP_ROWS]; MAX_SETS];
        for step in (0..rows).step_by(STEP_ROWS).map(|first| first..rows.min(first + STEP_ROWS)) {
            for ((set, placement), starts) in placements.iter_mut().zip(&mut starts) {
                placement.prefetch(step.end + STEP_ROWS, self.accumulators.words(), width);
                placement.claim_groups(
                    step.clone(),
                    &mut self.accumulators,
                    &mut self.evicted[*set % MAX_SETS],
                );
                placement.add_values(step.end, &values, self.accumulators.words(), width);
                for (start, group) in starts.iter_mut().zip(&placement.groups[step.clone()]) {
                    *start = group * (width / LANES) as u32;
                }
                let is_buffer_needed = step.end == rows && self.regions.len() > MAX_SETS;
                if is_buffer_needed || self.evicted[*set % MAX_SETS].len() >= EVICTED_WORDS {
                    self.emit_evicted(*set, emit)?;
                }
            }
            for update in &updates {
                update.run(
                    self.accumulators.words().as_chunks_mut().0,
                    step.clone(),
                    &starts[..placements.len()],
                );
            }
        }
        Ok(())
    }

    fn emit_evicted(&mut self, set: usize, emit: BatchSink) -> Result<(), TaskError> {
        let words = &mut self.evicted[set % MAX_SETS];
        if words.is_empty() {
            return Ok(());
        }
        let groups = words.chunks_exact(self.accumulators.width());
        let mut partials = ColumnarBatch {
            rows: groups.len(),
            vectors: vec![ColumnVector::ZERO; self.grouping.key_vectors_of(set)],
        };
        if let Some(key) = partials.vectors.first_mut() {
            let at = self.accumulators.key_position();
            *key = groups.map(|group| group[at]).collect();
        }
        self.accumulators.states_of(words, &mut partials.vectors);
        words.clear();
        emit(self.grouping.id(RecordKind::Partials { set }), partials)
    }

    fn make_room(&mut self, addends: &Addends, rows: usize, emit: BatchSink) -> Result<(), TaskError> {
        let must_widen = self.accumulators.must_widen_for(addends);
        if must_widen || self.rows_since_flush + rows > MAX_GROUP_ROWS {
            self.flush(emit)?;
        }
        self.rows_since_flush += rows;
        self.accumulators.add_lanes(addends);
        if must_widen {
            self.regions = Region::of_each_set(self.grouping, self.accumulators.capacity());
        }
        Ok(())
    }

    /// Emits the partials that it has kept.
    pub fn flush(&mut self, emit: BatchSink) -> Result<(), TaskError> {
        self.rows_since_flush = 0;
        let (width, key_at) = (self.accumulators.width(), self.accumulators.key_position());
        for set in 0..self.regions.len() {
            let coded = self.regions[set].coded.clone();
            // The rarest keys come first, because their partials are most like those that were evicted, and fit their layout.
            for at in (coded.start..self.regions[set].cached.end).rev() {
                let Some(group) =
                    self.accumulators.words().get_mut(at as usize * width..(at as usize + 1) * width)
                else {
                    continue;
                };
                if coded.contains(&at) && group.iter().any(|&word| word != 0) {
                    group[key_at] = (at - coded.start).into();
                }
                evict_if(true, group, &mut self.evicted[set % MAX_SETS]);
                if self.evicted[set % MAX_SETS].len() >= EVICTED_WORDS {
                    self.emit_evicted(set, emit)?;
                }
            }
            self.emit_evicted(set, emit)?;
        }
        Ok(())
    }
}

/// Makes a partial of each row.
fn each_row_alone(
    mut key: ColumnarBatch,
    states: &[ColumnVector],
    counted_once: &Range<usize>,
    classes: Classes,
) -> ColumnarBatch {
    let mut is_counted = vec![false; key.rows];
    classes.first_rows().into_iter().for_each(|row| is_counted[row as usize] = true);
    let masks = || is_counted.iter().map(|&is_counted| -i64::from(is_counted));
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
