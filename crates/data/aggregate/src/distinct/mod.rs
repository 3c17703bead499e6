//! Exact distinct counting without a set of values for each group.
//!
//! Rows are routed by their DISTINCT value, so all the rows of one value reach the same task, whatever their
//! groups. The count of each group that the value occurs in goes up by one. The value can then be forgotten,
//! because it will not arrive again. One pass serves every grouping set, and a hot group costs no more than any
//! other.
//!
//! No row is looked up in a hash table of groups, and no key is decoded. [`packing`] makes each key a word or a few, and
//! [`duplicates`] finds the first row with each key and value. Rows with measures are then added to whole [`groups`], and the
//! others to narrow [`counts`]. A value with too many rows for one batch is remembered in [bitmaps](frequent).
//!
//! If the plan has [common groups](crate::CommonGroups), that serves only the rare ones. The map adds the others' [`measures`], and
//! their values are counted with [`stamps`].

mod accumulators;
mod counts;
mod duplicates;
mod frequent;
mod groups;
mod measures;
mod packing;
mod placement;
mod stamps;
mod update;

use std::ops::Range;
use std::rc::Rc;

use tidewater_types::TaskError;

use self::counts::ValueCounts;
use self::duplicates::{Classes, DuplicateFinder};
use self::frequent::FrequentValues;
use self::groups::{GroupCache, only_opaque_states};
pub use self::measures::CommonMeasures;
use self::packing::{KeyPacking, KeyRanges, PackedKeys};
pub use self::stamps::StampCounter;
use crate::{BatchSink, ColumnVector, ColumnarBatch, Grouping, RecordKind};

/// The memory for coded and spare groups.
const UNCACHED_BYTES: usize = 2 << 20;
const CACHE_BYTES_PER_ROW: u64 = 6;
const MAX_CACHE_BYTES: u64 = 16 << 20;
/// The bitmaps of frequent values get this fraction of the memory.
const BITMAPS_DIVISOR: usize = 16;
/// Beside whole groups, narrow counts get at most this fraction of the memory, and their caches half of that.
const COUNTS_DIVISOR: usize = 2;
/// This is enough for some hundreds of grouping sets.
const MAX_PACKING_BYTES: usize = 256 << 10;
/// A part is counted in steps of this many rows. More could use up the overflow groups.
const PART_STEP_ROWS: usize = 4 << 10;
/// Keys are packed anew after this many misfits, and after four times as many each further time.
const MIN_MISFITS: usize = 64;
/// That flushes the counters, so the misfits must also be this fraction of the rows so far, or of the most groups that it emits.
const MISFITS_DIVISOR: usize = 8;
const MAX_FLUSHED_GROUPS: usize = 128 << 10;

pub struct DistinctCounter<'a> {
    grouping: &'a Grouping,
    /// The column whose rows carry the measures.
    carrier: Option<usize>,
    memory: usize,
    duplicates: DuplicateFinder,
    /// These are fitted to the first rows.
    counters: Option<Counters<'a>>,
    min_misfits: usize,
    /// For each DISTINCT column whose rows are arriving in parts, its frequent values.
    frequent: Vec<Option<FrequentValues>>,
}

/// Everything that depends on how the keys are packed.
struct Counters<'a> {
    /// One for each aggregated set.
    packings: Rc<[KeyPacking]>,
    groups: GroupCache<'a>,
    counts: ValueCounts<'a>,
    /// The ranges that would also hold the misfits so far.
    ranges: KeyRanges,
    misfits: usize,
    rows: usize,
}

/// A batch's rows, as one grouping set sees them.
struct SetRows {
    set: usize,
    key: ColumnarBatch,
    packed: PackedKeys,
    /// For each row, the first with the same key and value.
    first_of: Vec<u16>,
    first_rows: Vec<u32>,
    /// The rows whose values are to be counted, unless those are all the first rows.
    new_rows: Option<Vec<u32>>,
}

impl SetRows {
    /// The `finder` must have been given the `values`.
    fn new(
        set: usize,
        key: ColumnarBatch,
        packing: &KeyPacking,
        values: &[ColumnVector],
        finder: &mut DuplicateFinder,
    ) -> Self {
        let packed = packing.pack(&key);
        let misfits = &packed.misfits[..];
        let mut first_of;
        if misfits.len() > key.rows / 2 {
            first_of = finder.find(&key.vectors).first_of.to_vec();
        } else {
            let words = Vec::from_iter(packed.words.iter().cloned().map(ColumnVector::Words));
            first_of = finder.find(&words).first_of.to_vec();
            if !misfits.is_empty() {
                let pairs =
                    Vec::from_iter(key.vectors.iter().chain(values).map(|vector| vector.take(misfits)));
                for (&row, &first) in misfits.iter().zip(finder.find_values(&pairs, misfits.len()).first_of) {
                    first_of[row as usize] = misfits[usize::from(first)] as u16;
                }
            }
        }
        let first_rows = Classes { first_of: &first_of }.first_rows();
        Self { set, key, packed, first_of, first_rows, new_rows: None }
    }

    fn counted(&self) -> &[u32] {
        self.new_rows.as_deref().unwrap_or(&self.first_rows)
    }
}

impl<'a> DistinctCounter<'a> {
    /// How much of the `memory` for a task's groups it should get. The rest is for a combiner of what it emits, and of any measures
    /// that the map has combined for lack of a `carrier`.
    pub fn memory_share(grouping: &Grouping, carrier: Option<usize>, rows: u64, memory: usize) -> usize {
        let shapes = || grouping.aggregated_sets().map(|set| grouping.key_shape(set));
        // A cache must be cleared and searched, so it is in proportion to the rows.
        let cache_bytes = match shapes().any(|shape| shape.may_be_many) {
            true => rows.saturating_mul(CACHE_BYTES_PER_ROW).min(MAX_CACHE_BYTES),
            false => 0,
        };
        let most = match (shapes().any(|shape| shape.is_mostly_literals), carrier) {
            (true, _) => memory / 3,
            (false, None) => memory / 2,
            (false, Some(_)) => memory / 5 * 4,
        };
        most.min(UNCACHED_BYTES + cache_bytes as usize)
    }

    pub fn new(grouping: &'a Grouping, carrier: Option<usize>, memory: usize) -> Self {
        Self {
            grouping,
            carrier,
            memory,
            duplicates: DuplicateFinder::new(),
            counters: None,
            min_misfits: MIN_MISFITS,
            frequent: (0..grouping.distinct_columns()).map(|_| None).collect(),
        }
    }

    /// Counts a batch of [`RecordKind::Rows`]. It emits some partials, and keeps others until it is flushed.
    ///
    /// The batch must hold *every* row of each value that it holds, and no NULL value.
    pub fn count(&mut self, column: usize, rows: &ColumnarBatch, emit: BatchSink) -> Result<(), TaskError> {
        self.emit_measures(column, self.grouping.aggregated_sets().end, rows, emit)?;
        self.count_in(column, self.grouping.aggregated_sets(), rows, emit)
    }

    /// Counts some of the rows of a partition that is too large for [`Self::count`], in either form. Besides partials it emits
    /// [`RecordKind::Pairs`], which may repeat and are still to be counted. [`Self::end_parts`] must follow the last part.
    pub fn count_part(
        &mut self,
        column: usize,
        rows: &ColumnarBatch,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        let grouping = self.grouping;
        let mut rows = grouping.unpacked_rows(column, rows);
        if grouping.common_groups().is_some() {
            self.emit_measures(column, 0, &rows, emit)?;
            rows.vectors.truncate(grouping.first_measure(column));
        }
        self.emit_measures(column, grouping.aggregated_sets().end, &rows, emit)?;
        if self.frequent[column].is_none() {
            let packings = self.fit(&rows, emit)?;
            let held: usize = self.frequent.iter().flatten().map(FrequentValues::bytes).sum();
            let memory = (self.memory / BITMAPS_DIVISOR).saturating_sub(held);
            let values = values_of(grouping, column, &rows);
            self.frequent[column] =
                Some(FrequentValues::new(&values, &mut self.duplicates, &packings, memory));
        }
        rows.chunks(PART_STEP_ROWS)
            .try_for_each(|rows| self.count_in(column, grouping.aggregated_sets(), &rows, emit))
    }

    /// Says that the values of the parts so far will not come again.
    pub fn end_parts(&mut self) {
        self.frequent.fill_with(|| None);
    }

    /// Emits the partials that it has kept.
    pub fn flush(&mut self, emit: BatchSink) -> Result<(), TaskError> {
        let Some(counters) = &mut self.counters else { return Ok(()) };
        counters.counts.flush(emit)?;
        counters.groups.flush(emit)
    }

    /// Passes on what the rows owe to the sets from `first_set` on.
    fn emit_measures(
        &self,
        column: usize,
        first_set: usize,
        rows: &ColumnarBatch,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        for set in first_set..self.grouping.sets() {
            let kind = self.grouping.id(RecordKind::Partials { set });
            self.grouping.measures_of(column, set, rows).try_for_each(|partials| emit(kind, partials))?;
        }
        Ok(())
    }

    /// Counts rows in some of the aggregated sets.
    fn count_in(
        &mut self,
        column: usize,
        sets: Range<usize>,
        rows: &ColumnarBatch,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        let packings = self.fit(rows, emit)?;
        let Self { grouping, duplicates, counters, frequent, .. } = self;
        let Counters { groups, counts, ranges, misfits, .. } = counters.as_mut().expect("just fitted");
        let mut frequent = frequent[column].as_mut().map(|frequent| {
            let numbers = frequent.numbers_of(values_of(grouping, column, rows), duplicates);
            (frequent, numbers)
        });
        let values = grouping.value_vectors(column, rows);
        duplicates.set_values(values, rows.rows);
        let mut most_misfits = 0;
        let mut rows_of = |set: usize, emit: BatchSink| -> Result<SetRows, TaskError> {
            let key = ColumnarBatch { rows: rows.rows, vectors: grouping.key_of(set, &rows.vectors) };
            let mut set_rows = SetRows::new(set, key, &packings[set], values, duplicates);
            if set_rows.packed.exceeds_ranges {
                most_misfits = most_misfits.max(set_rows.packed.misfits.len());
            }
            if let Some((frequent, numbers)) = &mut frequent {
                let [new_rows, unknown] = frequent.sift(&set_rows, numbers);
                set_rows.new_rows = Some(new_rows);
                if !unknown.is_empty() {
                    let pairs = grouping.pairs_of(column, set, rows).take(&unknown);
                    emit(grouping.id(RecordKind::Pairs { column, set }), pairs)?;
                }
            }
            Ok(set_rows)
        };
        if counts.has(column) && rows.vectors.len() == grouping.first_measure(column) {
            for set in sets {
                let set_rows = rows_of(set, emit)?;
                counts.add(column, &set_rows, emit)?;
            }
        } else {
            groups.add(column, sets, rows, &mut rows_of, emit)?;
        }
        if most_misfits > 0 {
            *misfits += most_misfits;
            ranges.widen(&KeyRanges::of(grouping, rows));
        }
        Ok(())
    }

    /// Builds the counters for the first rows, and builds them anew if too many keys have not fitted. Returns their packings.
    fn fit(&mut self, rows: &ColumnarBatch, emit: BatchSink) -> Result<Rc<[KeyPacking]>, TaskError> {
        let grouping = self.grouping;
        if let Some(counters) = &mut self.counters {
            counters.rows += rows.rows;
            let limit = self.min_misfits.max(counters.rows.min(MAX_FLUSHED_GROUPS) / MISFITS_DIVISOR);
            if counters.misfits < limit || self.frequent.iter().any(Option::is_some) {
                return Ok(counters.packings.clone());
            }
            self.min_misfits = self.min_misfits.saturating_mul(4);
            self.flush(emit)?;
        }
        let ranges = self.counters.take().map_or_else(|| KeyRanges::of(grouping, rows), |old| old.ranges);
        let packings = KeyPacking::of_each_set(grouping, &ranges, MAX_PACKING_BYTES);
        let is_narrow =
            |column: &usize| self.carrier != Some(*column) && !grouping.columns()[*column].has_sum();
        let narrow = Vec::from_iter((0..grouping.distinct_columns()).filter(is_narrow));
        let memory = self.memory - self.memory / BITMAPS_DIVISOR;
        let [most, for_caches] = match narrow.len() < grouping.distinct_columns() {
            true => [memory / COUNTS_DIVISOR, memory / COUNTS_DIVISOR / 2],
            false => [memory; 2],
        };
        let counts = ValueCounts::new(grouping, packings.clone(), narrow, most, for_caches);
        let groups = GroupCache::new(grouping, packings.clone(), memory.saturating_sub(counts.bytes()));
        self.counters =
            Some(Counters { packings: packings.clone(), groups, counts, ranges, misfits: 0, rows: 0 });
        Ok(packings)
    }
}

fn values_of(grouping: &Grouping, column: usize, rows: &ColumnarBatch) -> ColumnarBatch {
    ColumnarBatch { rows: rows.rows, vectors: grouping.value_vectors(column, rows).to_vec() }
}
