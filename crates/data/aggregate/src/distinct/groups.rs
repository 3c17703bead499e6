//! Adds rows that carry measures, or the terms of a DISTINCT sum, to whole groups.
//!
//! [`placement`](super::placement) turns each key into a position among the [`accumulators`](super::accumulators), and
//! [`update`](super::update) adds the rows there.

use std::ops::Range;
use std::rc::Rc;

use tidewater_types::TaskError;

use super::SetRows;
use super::accumulators::{Accumulators, Addends, MAX_GROUP_ROWS};
use super::packing::KeyPacking;
use super::placement::{Placement, Region, evict_if};
use super::update::{LANES, MAX_SETS, STEP_ROWS};
use crate::merge::MergeOp;
use crate::{BatchSink, ColumnVector, ColumnarBatch, Grouping, RecordKind};

/// Evicted groups are emitted when they reach this many words, and this many groups.
const EVICTED_WORDS: usize = 4 << 10;
const EVICTED_GROUPS: usize = 512;
const MAX_EVICTED_WORDS: usize = 16 << 10;
/// A set's cache is judged after this many rows. If it has evicted over this share as many groups, it is bypassed for a while.
const TRIAL_ROWS: usize = 32 << 10;
const MAX_EVICTED_SHARE: f64 = 0.8;
const BYPASS_ROWS: usize = 32 * TRIAL_ROWS;

/// How well one set's groups have combined its rows lately.
#[derive(Clone, Default)]
struct Trial {
    rows: usize,
    evicted_groups: usize,
    bypass_rows: usize,
}

impl Trial {
    /// Returns whether these rows should go to the cache.
    fn admits(&mut self, rows: usize) -> bool {
        if self.rows >= TRIAL_ROWS {
            let misses = self.evicted_groups as f64 > MAX_EVICTED_SHARE * self.rows as f64;
            *self = Self { bypass_rows: if misses { BYPASS_ROWS } else { 0 }, ..Self::default() };
        }
        if self.bypass_rows > 0 {
            self.bypass_rows = self.bypass_rows.saturating_sub(rows);
            return false;
        }
        self.rows += rows;
        true
    }
}

pub struct GroupCache<'a> {
    grouping: &'a Grouping,
    packings: Rc<[KeyPacking]>,
    accumulators: Accumulators<'a>,
    /// One for each aggregated set.
    regions: Vec<Region>,
    trials: Vec<Trial>,
    /// For each set of a pass, the words of the groups that have left its cache.
    evicted: [Vec<i64>; MAX_SETS],
    rows_since_flush: usize,
}

impl<'a> GroupCache<'a> {
    pub fn new(grouping: &'a Grouping, packings: Rc<[KeyPacking]>, memory: usize) -> Self {
        let key_words = packings.iter().map(KeyPacking::words).fold(1, usize::max);
        Self {
            grouping,
            trials: vec![Trial::default(); packings.len()],
            packings,
            accumulators: Accumulators::new(grouping.ops(), grouping.measure_vectors(), memory)
                .with_key_words(key_words),
            regions: Vec::new(),
            evicted: Default::default(),
            rows_since_flush: 0,
        }
    }

    /// Adds a batch of [`RecordKind::Rows`] to some sets. `rows_of` classifies them for one.
    pub fn add(
        &mut self,
        column: usize,
        sets: Range<usize>,
        rows: &ColumnarBatch,
        rows_of: &mut dyn FnMut(usize, BatchSink) -> Result<SetRows, TaskError>,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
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
                let set_rows = rows_of(set, emit)?;
                let alone = || each_row_alone(&set_rows, &states, &counted_once);
                // Neither is anything gained if most rows would leave as partials of their own.
                let spare = end..(end + rows.rows as u32 / 3 * 2).min(self.accumulators.capacity() as u32);
                let placement = opaque_rows
                    .as_ref()
                    .filter(|_| self.trials[set].admits(rows.rows))
                    .and_then(|_| Placement::new(&set_rows, &self.regions[set], spare));
                let Some((placement, opaque_rows)) = placement.zip(opaque_rows.as_ref()) else {
                    emit(kind(set), alone())?;
                    continue;
                };
                if !opaque_rows.is_empty() {
                    emit(kind(set), only_opaque_states(alone(), grouping.ops()).take(opaque_rows))?;
                }
                if !placement.spare_rows.is_empty() {
                    spares.push((set, end as usize, set_rows.key.take(&placement.spare_rows)));
                    end += placement.spare_rows.len() as u32;
                }
                placements.push((set, placement));
            }
            if !placements.is_empty() {
                self.accumulators.initialize(end);
                self.update(&addends, rows.rows, &mut placements, emit)?;
            }
            for (set, first, mut partials) in spares {
                let width = self.accumulators.width();
                let words = &mut self.accumulators.words()[first * width..][..partials.rows * width];
                let groups = Vec::from_iter(words.iter_mut().map(std::mem::take));
                self.accumulators.states_of(&groups, &mut partials.vectors);
                emit(kind(set), partials)?;
            }
        }
        Ok(())
    }

    /// Adds the rows to their groups in some sets. Each step's groups are fetched while the step before is added.
    fn update(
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
                if is_buffer_needed || self.has_evicted_enough(*set) {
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

    fn has_evicted_enough(&self, set: usize) -> bool {
        let enough = (EVICTED_GROUPS * self.accumulators.width()).clamp(EVICTED_WORDS, MAX_EVICTED_WORDS);
        self.evicted[set % MAX_SETS].len() >= enough
    }

    fn emit_evicted(&mut self, set: usize, emit: BatchSink) -> Result<(), TaskError> {
        let words = &mut self.evicted[set % MAX_SETS];
        if words.is_empty() {
            return Ok(());
        }
        let groups = words.chunks_exact(self.accumulators.width());
        self.trials[set].evicted_groups += groups.len();
        let key_at = self.accumulators.key_positions();
        let vectors =
            self.packings[set].unpack(|word| groups.clone().map(|group| group[key_at[word]]).collect());
        let mut partials = ColumnarBatch { rows: groups.len(), vectors };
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
            self.regions = Region::of_each_set(self.grouping, &self.packings, self.accumulators.capacity());
        }
        Ok(())
    }

    /// Emits the partials that it has kept.
    pub fn flush(&mut self, emit: BatchSink) -> Result<(), TaskError> {
        self.rows_since_flush = 0;
        let (width, key_at) = (self.accumulators.width(), self.accumulators.key_positions()[0]);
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
                if self.has_evicted_enough(set) {
                    self.emit_evicted(set, emit)?;
                }
            }
            self.emit_evicted(set, emit)?;
        }
        self.trials.fill(Trial::default());
        Ok(())
    }
}

/// Makes a partial of each row.
fn each_row_alone(rows: &SetRows, states: &[ColumnVector], counted_once: &Range<usize>) -> ColumnarBatch {
    let mut key = rows.key.clone();
    let mut is_counted = vec![false; key.rows];
    rows.counted().iter().for_each(|&row| is_counted[row as usize] = true);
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

pub fn only_opaque_states(mut partials: ColumnarBatch, ops: &[MergeOp]) -> ColumnarBatch {
    for (state, op) in partials.vectors.iter_mut().rev().zip(ops.iter().rev()) {
        if !matches!(op, MergeOp::Opaque(_)) {
            *state = ColumnVector::Constant(op.identity());
        }
    }
    partials
}
