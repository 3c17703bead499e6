//! A hash table of groups, with open addressing and a row-oriented payload.
//!
//! Each group is one row of words, which stores only the vectors that have ever been non-zero. So a group with the
//! usual sums, counts and extremes fills one cache line. Strings are stored in a heap. A separate index, which is
//! probed linearly, holds each group's number with a tag from its hash.
//!
//! Adding a batch takes two steps. [`probe`] finds each record's group, and [`update`] merges the states.

mod heap;
mod layout;
mod perfect_hash;
mod probe;
mod update;

use std::sync::Arc;

use tidewater_sys::{PageBuffer, prefetch_to_l2};

use crate::merge::MergeOp;
use crate::{BATCH_BYTES, BATCH_ROWS, ColumnVector, ColumnarBatch, random_seed};
use heap::StringHeap;
use layout::{GroupLayout, RowOffset, inversion};
use perfect_hash::PerfectHashCache;

/// A slot of the index has 24 bits for a group's number.
const MAX_GROUPS: usize = 1 << 24;
/// Positions in the rows and in the heap are kept in 32 bits.
const MAX_BYTES: usize = 1 << 31;
const SLOTS_PER_GROUP: usize = 3;
/// An eviction keeps at most the number of groups divided by this.
const KEPT_GROUPS_DIVISOR: usize = 3;
/// An eviction decides which groups are frequent from the row counts of about this many.
const EVICTION_SAMPLE_GROUPS: usize = 512;
const INDEX_BYTES_PER_GROUP: usize = SLOTS_PER_GROUP * size_of::<u32>();

/// The vectors of one record kind: `keys` key vectors, and then one state vector for each of `ops`.
#[derive(Clone, Debug)]
pub struct TableSchema {
    pub keys: usize,
    pub ops: Arc<[MergeOp]>,
}

impl TableSchema {
    pub fn keys_only(keys: usize) -> Self {
        Self { keys, ops: Arc::new([]) }
    }

    /// How a vector is combined, unless it is part of the key.
    fn op(&self, vector: usize) -> Option<MergeOp> {
        vector.checked_sub(self.keys).map(|state| self.ops[state])
    }
}

pub struct GroupTable {
    schema: TableSchema,
    layout: GroupLayout,
    rows: PageBuffer,
    index: PageBuffer,
    perfect_hash: PerfectHashCache,
    heap: StringHeap,
    groups: usize,
    capacity: usize,
    /// The table grows straight to this capacity, if memory allows.
    expected_groups: usize,
    /// The most groups that it held when it was drained.
    peak_groups: usize,
    is_on_huge_pages: bool,
    hashes: Vec<u64>,
    /// The seed is random, so that neither chosen keys nor the records of one range crowd one part of the index.
    /// Groups are numbered in the order of their arrival, so no output depends on the seed.
    seed: u64,
}

impl GroupTable {
    pub fn new(schema: TableSchema, expected_groups: usize) -> Self {
        Self {
            layout: GroupLayout::new(&schema),
            rows: PageBuffer::empty(),
            index: PageBuffer::empty(),
            perfect_hash: PerfectHashCache::default(),
            heap: StringHeap::new(),
            groups: 0,
            capacity: 0,
            expected_groups,
            peak_groups: 0,
            is_on_huge_pages: false,
            hashes: Vec::new(),
            seed: random_seed(),
            schema,
        }
    }

    pub fn groups(&self) -> usize {
        self.groups
    }

    /// The capacity that the table has needed so far.
    pub fn needed_capacity(&self) -> usize {
        self.groups.max(self.peak_groups).next_power_of_two().min(self.capacity)
    }

    /// The largest group's share of the input rows that all groups stand for, if they count their rows.
    pub fn largest_share(&self) -> Option<f64> {
        let (largest, total) =
            self.counts()?.fold((0, 0), |(largest, total), rows| (rows.max(largest), total + rows));
        (total > 0).then(|| largest as f64 / total as f64)
    }

    /// The number of input rows that each group stands for, if its groups count their rows.
    fn counts(&self) -> Option<impl Iterator<Item = i64>> {
        let at = self.layout.offsets().get(self.schema.keys)?.position()?;
        Some(self.rows.words().chunks_exact(self.layout.width()).take(self.groups).map(move |row| row[at]))
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.rows.len()
            + self.index.len()
            + self.heap.capacity()
            + self.hashes.capacity() * size_of::<u64>()
            + self.perfect_hash.bytes()
    }

    /// The bytes to reserve for each of these records, apart from its strings.
    pub fn bytes_per_record(&self, batch: &ColumnarBatch) -> usize {
        self.group_bytes(self.layout.missing(&batch.vectors).count()) + self.growth_bytes(batch)
    }

    /// The most that merging one of these records adds to the heap, beyond the size of its own states.
    pub fn growth_bytes(&self, batch: &ColumnarBatch) -> usize {
        let states = self.schema.ops.iter().zip(&batch.vectors[self.schema.keys..]);
        states.filter(|(_, vector)| !vector.is_zero()).map(|(op, _)| op.max_bytes()).sum()
    }

    fn group_bytes(&self, new_vectors: usize) -> usize {
        self.layout.width_with(new_vectors) * size_of::<i64>() + INDEX_BYTES_PER_GROUP
    }

    /// Combines records into their groups. [`GroupTable::try_reserve`] comes first.
    pub fn add(&mut self, batch: &ColumnarBatch) {
        let (keys, states) = batch.vectors.split_at(self.schema.keys);
        assert_eq!(states.len(), self.schema.ops.len());
        let groups = self.find(keys, batch.rows);
        self.update(&groups, states);
    }

    /// Grows the table to hold a new group for each record of a batch. Returns false if that would take more
    /// than `limit` bytes. An empty table ignores the limit, because flushing it would not help.
    pub fn try_reserve(&mut self, batch: &ColumnarBatch, limit: usize) -> bool {
        // Merging grows the heap as it needs to, so a table may pass its limit by one step. If that moves every collection, it
        // doubles the heap.
        let collects = self.heap.used() > 0 && self.schema.ops.iter().any(|op| op.collects());
        let limit = if collects { limit / 2 } else { limit };
        if self.groups > 0
            && self.bytes() > limit.min(MAX_BYTES)
            && (collects || self.growth_bytes(batch) > 0)
        {
            return false;
        }
        let mut new_vectors: Vec<_> = self.layout.missing(&batch.vectors).collect();
        let groups = self.groups + batch.rows;
        let heap = self.heap.used() + batch.string_bytes();
        if new_vectors.is_empty() && groups <= self.capacity && heap <= self.heap.capacity() {
            return true;
        }
        let group_bytes = self.group_bytes(new_vectors.len());
        let min_bytes = groups.max(self.capacity) * group_bytes + heap.max(self.heap.capacity());
        let spare = limit.min(MAX_BYTES).saturating_sub(min_bytes);
        // The capacity was computed for narrower groups. Filled with these wider ones, the table would be far over
        // the limit.
        if self.groups == 0 && self.capacity > 0 && !new_vectors.is_empty() && spare == 0 {
            self.rows = PageBuffer::empty();
            self.index = PageBuffer::empty();
            self.capacity = 0;
            return self.try_reserve(batch, limit);
        }
        // A very small increase is not worth rebuilding the index.
        let is_full = groups > self.capacity && spare < self.capacity * group_bytes / 16;
        if self.groups > 0 && (spare == 0 || is_full || groups > MAX_GROUPS) {
            return false;
        }
        let spare_groups = spare / (group_bytes + heap / groups);
        if heap > self.heap.capacity() {
            self.heap.grow(heap + (heap / 2).min(spare_groups * (heap / groups)));
        }
        if !new_vectors.is_empty() {
            new_vectors.sort_by_key(|&vector| update::looks_sparse(&batch.vectors[vector]));
            self.widen(
                new_vectors
                    .into_iter()
                    .map(|vector| (vector, matches!(batch.vectors[vector], ColumnVector::Bytes(_)))),
            );
        }
        if groups > self.capacity {
            // The capacity is a power of two where possible, so that the next task can reuse this task's pages.
            let wanted = if groups <= self.expected_groups {
                self.expected_groups
            } else {
                (groups + 1).next_power_of_two()
            };
            self.grow(wanted.min(groups + spare_groups).min(MAX_GROUPS));
        }
        true
    }

    /// Gives every row a word for more vectors, each of which comes with whether it holds strings.
    fn widen(&mut self, vectors: impl Iterator<Item = (usize, bool)>) {
        let wider = self.layout.with_vectors(&self.schema, vectors);
        self.rows.resize(self.capacity * wider.width() * size_of::<i64>());
        self.layout.convert(&wider, self.rows.words_mut(), self.groups);
        self.layout = wider;
        self.is_on_huge_pages = false;
        self.perfect_hash = PerfectHashCache::default();
    }

    fn grow(&mut self, capacity: usize) {
        self.capacity = capacity;
        let row_bytes = capacity * self.layout.width() * size_of::<i64>();
        self.is_on_huge_pages = self.groups == 0;
        if self.groups == 0 {
            self.rows = PageBuffer::empty();
            self.rows = PageBuffer::huge(row_bytes);
        } else {
            self.rows.resize(row_bytes);
        }
        self.index = PageBuffer::empty();
        self.index = PageBuffer::huge(capacity * INDEX_BYTES_PER_GROUP);
        // Even fresh pages are cleared. A page that is read before it is written faults twice, and causes a TLB
        // shootdown.
        self.index.fill(0);
        self.rebuild_index();
    }

    /// Copies the first `vectors` vectors of up to one batch of groups, starting at group `first`.
    fn batch(&self, first: usize, vectors: usize) -> ColumnarBatch {
        let width = self.layout.width();
        let offsets = &self.layout.offsets()[..vectors];
        let words = &self.rows.words()[first * width..];
        let column =
            |at: usize, rows: usize| words[..rows * width].chunks_exact(width).map(move |row| row[at]);
        let string_bytes = |rows: usize| -> usize {
            let bytes_in = |place: &RowOffset| match *place {
                RowOffset::String(at) => column(at, rows).map(heap::length_of).sum(),
                RowOffset::Absent | RowOffset::Word(_) => 0,
            };
            offsets.iter().map(bytes_in).sum()
        };
        let mut rows = (BATCH_BYTES / (8 * width.max(1))).clamp(1, BATCH_ROWS).min(self.groups - first);
        // The columns are read with a stride, which would take the cache misses one at a time.
        (0..rows * width).step_by(8).for_each(|at| prefetch_to_l2(words, at));
        while rows > 1 && string_bytes(rows) > BATCH_BYTES {
            rows /= 2;
        }
        let vector = |(vector, place): (usize, &RowOffset)| match *place {
            RowOffset::Absent => ColumnVector::ZERO,
            RowOffset::Word(at) => {
                let inversion = inversion(self.schema.op(vector));
                column(at, rows).map(|word| word ^ inversion).collect()
            }
            RowOffset::String(at) => ColumnVector::strings(column(at, rows).map(|word| self.heap.get(word))),
        };
        ColumnarBatch { rows, vectors: offsets.iter().enumerate().map(vector).collect() }
    }

    /// Emits every group, and keeps the memory for reuse.
    pub fn drain<E>(&mut self, emit: impl FnMut(ColumnarBatch) -> Result<(), E>) -> Result<(), E> {
        self.drain_after(0, emit)
    }

    /// Makes room in a full table by emitting all but its most frequent groups, which are the likeliest to get more
    /// records. A table that grew on small pages is emptied instead, so that it can move to huge ones without a copy.
    pub fn evict<E>(&mut self, emit: impl FnMut(ColumnarBatch) -> Result<(), E>) -> Result<(), E> {
        if std::mem::replace(&mut self.is_on_huge_pages, true) {
            let kept = self.move_frequent_groups_to_front().unwrap_or(0);
            return self.drain_after(kept, emit);
        }
        self.drain(emit)?;
        let bytes = self.rows.len();
        self.rows = PageBuffer::empty();
        self.rows = PageBuffer::huge(bytes);
        Ok(())
    }

    /// Returns the number of frequent groups, and leaves the index invalid. A group is frequent if it has at
    /// least twice as many rows as the median group, so evenly distributed keys give none. Groups with
    /// strings are left out, so that the string heap can be cleared.
    fn move_frequent_groups_to_front(&mut self) -> Option<usize> {
        let mut sample = Vec::from_iter(self.counts()?.step_by(self.groups / EVICTION_SAMPLE_GROUPS + 1));
        sample.sort_unstable_by_key(|&count| std::cmp::Reverse(count));
        let median = *sample.get(sample.len() / 2)?;
        let min_count = median.saturating_mul(2).max(sample[sample.len() / KEPT_GROUPS_DIVISOR] + 1);
        if sample[0] < min_count {
            return None;
        }
        let count_at = self.layout.offsets()[self.schema.keys].position()?;
        let strings = self.layout.offsets().iter().filter(|place| matches!(place, RowOffset::String(_)));
        let strings = Vec::from_iter(strings.filter_map(|place| place.position()));
        let width = self.layout.width();
        let words = self.rows.words_mut();
        let mut kept = 0;
        for group in 0..self.groups {
            let (before, rest) = words.split_at_mut(group * width);
            let row = &mut rest[..width];
            if row[count_at] >= min_count && strings.iter().all(|&at| row[at] == 0) {
                if kept < group {
                    before[kept * width..][..width].swap_with_slice(row);
                }
                kept += 1;
            }
        }
        Some(kept)
    }

    /// Emits every group but the first `kept`, which must have no strings.
    fn drain_after<E>(
        &mut self,
        kept: usize,
        mut emit: impl FnMut(ColumnarBatch) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut first = kept;
        while first < self.groups {
            let batch = self.batch(first, self.layout.offsets().len());
            first += batch.rows;
            emit(batch)?;
        }
        self.index.fill(0);
        self.perfect_hash = PerfectHashCache::default();
        self.heap.clear();
        self.peak_groups = self.peak_groups.max(self.groups);
        self.groups = kept;
        self.rebuild_index();
        Ok(())
    }
}
