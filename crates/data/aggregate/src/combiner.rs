//! The combiner: partial hash aggregation in a fixed amount of memory, as in MapReduce's map-side combining.
//!
//! Each record kind has a hash table, and the tables share the memory. A table that cannot grow evicts all but its
//! most frequent groups to the output, so the output may hold a key many times. How much is combined depends on
//! timing and memory, but the totals of the output do not.
//!
//! The combiner adapts to its input. A table that removes few records is replaced by a small one, which only
//! catches hot keys. If that catches none, records bypass the combiner for a while.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_types::TaskError;

use crate::single_rows::SingleRows;
use crate::table::{GroupTable, TableSchema};
use crate::{BatchSink, ColumnarBatch, Grouping, RecordKindId};

/// A batch is added in steps. A table reserves space for every record of a step to be a new group, so a step may
/// take only this fraction of the memory.
const STEP_MEMORY_DIVISOR: usize = 8;
const MIN_STEP_BYTES: usize = 64 << 10;
/// Steps are this short even for narrow records, which keeps the tables of small grouping sets small.
const STEP_ROWS: usize = 1024;
/// Each vector has a fixed cost in every step, even if it is zero, so records with more vectors than this take
/// longer steps.
const MANY_VECTORS: usize = 32;
/// A full-size table is kept only if it removes this share of its records.
const MIN_REDUCTION: f64 = 0.2;
const MIN_SMALL_TABLE_REDUCTION: f64 = 0.1;
/// The capacity of a table that is kept only to catch hot keys. Such a table stays in the processor's cache.
const SMALL_TABLE_GROUPS: usize = 16 << 10;
/// After a small table has found no hot key, this many records bypass the combiner before it samples again.
const BYPASS_ROWS: usize = 16 * SMALL_TABLE_GROUPS;
/// A full-size table that removed too few records is tried again after this many times as many records.
const RETRY_BACKOFF_FACTOR: usize = 16;

/// The capacity that each record kind's table needed in an earlier task of the same stage. Clones share the values.
///
/// A table that starts at its final size is never rehashed, lies on huge pages, and reuses that task's memory.
#[derive(Clone)]
pub struct TableSizeHints(Arc<[AtomicUsize]>);

impl TableSizeHints {
    pub fn new(grouping: &Grouping) -> Self {
        Self(grouping.schemas().iter().map(|_| AtomicUsize::new(0)).collect())
    }
}

pub struct Combiner {
    schemas: Arc<[TableSchema]>,
    singles: Arc<SingleRows>,
    kinds: Vec<TableState>,
    memory: usize,
    /// The total bytes of the tables, as of the last change to each.
    held: usize,
    /// The record kinds that have tables, ordered by table size, and those whose tables are empty. These are
    /// indexed because a CUBE has thousands of kinds.
    by_size: BTreeSet<(usize, usize)>,
    idle: BTreeSet<usize>,
    hot_share: f64,
    size_hints: Option<TableSizeHints>,
}

#[derive(Default)]
struct TableState {
    table: Option<Box<GroupTable>>,
    bytes: usize,
    /// The records that were added since the table last evicted groups.
    taken: usize,
    /// The groups that stayed in the table then.
    kept: usize,
    /// The table stays small until this many more records have arrived.
    small_rows: usize,
    bypass_rows: usize,
    expected_groups: usize,
}

impl Combiner {
    /// A key with `hot_share` of a kind's records would overload its reducer, so records bypass the combiner only
    /// while there is no such key. If `hot_share` is zero, they never do.
    pub fn new(grouping: &Grouping, memory: usize, hot_share: f64) -> Self {
        Self::of_schemas(grouping.schemas(), grouping.singles().clone(), memory, hot_share)
    }

    fn of_schemas(
        schemas: Arc<[TableSchema]>,
        singles: Arc<SingleRows>,
        memory: usize,
        hot_share: f64,
    ) -> Self {
        Self {
            kinds: schemas.iter().map(|_| TableState::default()).collect(),
            schemas,
            singles,
            memory,
            held: 0,
            by_size: BTreeSet::new(),
            idle: BTreeSet::new(),
            hot_share,
            size_hints: None,
        }
    }

    /// Sizes each kind's first table by the hints, and updates them at every flush.
    pub fn with_size_hints(mut self, hints: TableSizeHints) -> Self {
        for (state, hint) in self.kinds.iter_mut().zip(&*hints.0) {
            state.expected_groups = hint.load(Relaxed);
        }
        Self { size_hints: Some(hints), ..self }
    }

    pub fn memory(&self) -> usize {
        self.memory
    }

    /// Gives some of its memory to a new combiner.
    pub fn split_off(&mut self, memory: usize) -> Self {
        self.memory -= memory;
        Self::of_schemas(self.schemas.clone(), self.singles.clone(), memory, self.hot_share)
    }

    pub fn add(
        &mut self,
        kind: RecordKindId,
        batch: &ColumnarBatch,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        let batch = match self.singles.unpacked(&batch.vectors, self.schemas[kind.index()].keys, batch.rows) {
            Cow::Borrowed(_) => batch,
            Cow::Owned(vectors) => &ColumnarBatch { rows: batch.rows, vectors },
        };
        let state = &mut self.kinds[kind.index()];
        if state.bypass_rows > 0 {
            state.bypass_rows = state.bypass_rows.saturating_sub(batch.rows);
            state.small_rows = state.small_rows.saturating_sub(batch.rows);
            return emit(kind, batch.clone());
        }
        if batch.rows == 0 {
            return Ok(());
        }
        self.add_in_steps(kind, batch, emit)
    }

    fn add_in_steps(
        &mut self,
        kind: RecordKindId,
        batch: &ColumnarBatch,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        let usual_rows = if batch.vectors.len() > MANY_VECTORS { batch.rows } else { STEP_ROWS };
        let step_rows = self.max_step_rows(kind, batch).min(usual_rows).max(1);
        if batch.rows <= step_rows {
            return self.add_step(kind, batch, emit);
        }
        batch.chunks(step_rows).try_for_each(|step| self.add_step(kind, &step, emit))
    }

    /// A table's groups have a word for every vector that any record has used, so they may be far wider than these
    /// records.
    fn max_step_rows(&mut self, kind: RecordKindId, batch: &ColumnarBatch) -> usize {
        let step_bytes = (self.memory / STEP_MEMORY_DIVISOR).max(MIN_STEP_BYTES);
        step_bytes / self.table(kind.index()).bytes_per_record(batch)
    }

    /// Adds records to the kind's table, after reserving space for each to be a new group.
    fn add_step(
        &mut self,
        kind: RecordKindId,
        batch: &ColumnarBatch,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        let at = kind.index();
        if self.kinds[at].small_rows > 0 && self.table(at).groups() >= SMALL_TABLE_GROUPS {
            self.evict(kind, emit)?;
        }
        loop {
            let limit = self.memory.saturating_sub(self.held - self.kinds[at].bytes);
            if self.table(at).try_reserve(batch, limit) {
                break;
            }
            self.free_memory(kind, emit)?;
        }
        self.table(at).add(batch);
        let state = &mut self.kinds[at];
        state.taken += batch.rows;
        state.small_rows = state.small_rows.saturating_sub(batch.rows);
        let bytes = self.table(at).bytes();
        self.resized(at, bytes);
        // An empty table may grow past the limit, so other tables may have to be released to make up for it.
        while self.held > bytes.max(self.memory + self.memory / 8) {
            self.release(self.largest_except(kind), emit)?;
        }
        Ok(())
    }

    /// Records that a table is in use and now takes `bytes`. Zero means that it has been released.
    fn resized(&mut self, at: usize, bytes: usize) {
        self.idle.remove(&at);
        let before = std::mem::replace(&mut self.kinds[at].bytes, bytes);
        if before != bytes {
            self.held = self.held - before + bytes;
            self.by_size.remove(&(before, at));
            self.by_size.extend((bytes > 0).then_some((bytes, at)));
        }
    }

    fn table(&mut self, at: usize) -> &mut GroupTable {
        let TableState { table, expected_groups, .. } = &mut self.kinds[at];
        table.get_or_insert_with(|| {
            GroupTable::new(self.schemas[at].clone(), std::mem::take(expected_groups)).into()
        })
    }

    /// Returns the kind with the largest table other than `kind`, or `kind` if there is no other table.
    fn largest_except(&self, kind: RecordKindId) -> RecordKindId {
        let mut largest_first = self.by_size.iter().rev().map(|&(_, at)| RecordKindId::at(at));
        largest_first.find(|&other| other != kind).unwrap_or(kind)
    }

    /// Frees memory for a table that is full. Tables that all want to grow end up with about equal shares.
    fn free_memory(&mut self, kind: RecordKindId, emit: BatchSink) -> Result<(), TaskError> {
        if let Some(&idle) = self.idle.iter().find(|&&at| at != kind.index()) {
            return self.release(RecordKindId::at(idle), emit);
        }
        let largest = self.largest_except(kind);
        if self.kinds[largest.index()].bytes > 2 * self.kinds[kind.index()].bytes {
            return self.release(largest, emit);
        }
        self.evict(kind, emit)
    }

    /// Makes room in a table, and decides from its reduction whether to shrink it or bypass it.
    fn evict(&mut self, kind: RecordKindId, emit: BatchSink) -> Result<(), TaskError> {
        let state = &mut self.kinds[kind.index()];
        let table = state.table.as_mut().expect("a table in use");
        let taken = std::mem::take(&mut state.taken);
        let kept = std::mem::take(&mut state.kept);
        if taken == 0 {
            // The last eviction did not make enough room.
            return table.drain(|batch| emit(kind, batch));
        }
        let removed = 1.0 - (table.groups() - kept) as f64 / taken as f64;
        // Many keys that are each a little common overload no reader, and save too little to be worth a table.
        let has_no_hot_key = || table.largest_share().is_some_and(|share| share < self.hot_share);
        if removed < self.hot_share || (removed < MIN_SMALL_TABLE_REDUCTION && has_no_hot_key()) {
            state.bypass_rows = BYPASS_ROWS;
        }
        if removed < MIN_REDUCTION && state.small_rows == 0 && self.hot_share > 0.0 {
            state.small_rows = taken * RETRY_BACKOFF_FACTOR;
            return self.release(kind, emit);
        }
        // No group is kept here, because its accumulated row count would later make its key look hot.
        if removed < MIN_SMALL_TABLE_REDUCTION && state.small_rows > 0 {
            return table.drain(|batch| emit(kind, batch));
        }
        table.evict(|batch| emit(kind, batch))?;
        state.kept = table.groups();
        Ok(())
    }

    fn release(&mut self, kind: RecordKindId, emit: BatchSink) -> Result<(), TaskError> {
        self.resized(kind.index(), 0);
        let state = &mut self.kinds[kind.index()];
        (state.taken, state.kept) = (0, 0);
        state.table.take().map_or(Ok(()), |mut table| table.drain(|batch| emit(kind, batch)))
    }

    /// Emits every group. The tables keep their memory for the records that are added next.
    pub fn flush(&mut self, emit: BatchSink) -> Result<(), TaskError> {
        for (at, state) in self.kinds.iter_mut().enumerate() {
            (state.taken, state.kept, state.small_rows, state.bypass_rows) = (0, 0, 0, 0);
            if let Some(hints) = &self.size_hints {
                hints.0[at].store(state.table.as_ref().map_or(0, |table| table.needed_capacity()), Relaxed);
            }
            if let Some(table) = state.table.as_mut().filter(|table| table.groups() > 0) {
                table.drain(|batch| emit(RecordKindId::at(at), batch))?;
                self.idle.insert(at);
            }
        }
        Ok(())
    }
}
