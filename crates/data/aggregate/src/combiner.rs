//! Adding up records with equal keys, in a fixed amount of memory.
//!
//! Each stream has a table, and the tables share the memory. One that cannot grow is emptied into the
//! next step, so the output may hold a key many times. How much is combined depends on timing and
//! memory, but what the output adds up to does not.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewater_types::TaskError;

use crate::duplicates::Duplicates;
use crate::table::{Shape, Table};
use crate::{Batch, Emit, Grouping, StreamId};

/// A table must have room for every record of a step to be new, so a step may take only this fraction of the memory.
const STEP_MEMORY_DIVISOR: usize = 8;
const MIN_STEP_BYTES: usize = 64 << 10;
/// Narrow records take short steps even so, which keeps the tables of small grouping sets small.
const STEP_ROWS: usize = 1024;
/// Every lane costs something in each step, even while it is zero, so records with more lanes take longer steps.
const MANY_LANES: usize = 32;
/// A full table pays for itself only if it removes this share of its records.
const WORTHWHILE: f64 = 0.2;
const WORTH_A_SMALL_TABLE: f64 = 0.1;
/// The groups in a table that is kept only to catch hot keys. It stays in the cache.
const SMALL_TABLE: usize = 16 << 10;
/// After a small table has caught nothing, this many records pass by before the next look.
const BYPASS_ROWS: usize = 16 * SMALL_TABLE;
/// A full table that did not pay is tried again after this many times its records.
const PATIENCE: usize = 16;

pub struct Combiner {
    shapes: Arc<[Shape]>,
    streams: Vec<Combining>,
    memory: usize,
    /// What the tables held when each was last touched.
    held: usize,
    /// The streams that have tables, by size, and those whose tables are empty. A CUBE has thousands.
    by_size: BTreeSet<(usize, usize)>,
    idle: BTreeSet<usize>,
    hot_share: f64,
}

#[derive(Default)]
struct Combining {
    table: Option<Box<Table>>,
    bytes: usize,
    /// Records that went into the table since it was empty.
    taken: usize,
    /// While these count down, the table stays small.
    small_rows: usize,
    bypass_rows: usize,
    is_settled: bool,
}

impl Combiner {
    /// A key with `hot_share` of a stream's records would overload its reader, so the combiner is
    /// passed by only while there is none. With zero, it never is.
    pub fn new(grouping: &Grouping, memory: usize, hot_share: f64) -> Self {
        let shapes = grouping.shapes();
        Self {
            streams: shapes.iter().map(|_| Combining::default()).collect(),
            shapes,
            memory,
            held: 0,
            by_size: BTreeSet::new(),
            idle: BTreeSet::new(),
            hot_share,
        }
    }

    pub fn add(&mut self, stream: StreamId, batch: &Batch, emit: Emit) -> Result<(), TaskError> {
        let state = &mut self.streams[stream.index()];
        if state.bypass_rows > 0 {
            state.bypass_rows = state.bypass_rows.saturating_sub(batch.rows);
            state.small_rows = state.small_rows.saturating_sub(batch.rows);
            return emit(stream, batch.clone());
        }
        if batch.rows == 0 {
            return Ok(());
        }
        self.add_in_steps(stream, batch, emit)
    }

    /// Like [`Combiner::add`], but looks up only one record of each class, since all of them have the same key.
    pub(crate) fn add_with_duplicates(
        &mut self,
        stream: StreamId,
        batch: &Batch,
        duplicates: &Duplicates,
        emit: Emit,
    ) -> Result<(), TaskError> {
        let classes = duplicates.firsts.len();
        let needing_room =
            if self.table(stream.index()).growth_bytes(batch) > 0 { batch.rows } else { classes };
        // Classes cannot be divided into steps, so they may take more memory than one step does.
        if needing_room > 4 * self.max_step_rows(stream, batch) {
            return self.add_in_steps(stream, batch, emit);
        }
        self.with_table(stream, batch, classes, emit, |table| table.add_with_duplicates(batch, duplicates))
    }

    fn add_in_steps(&mut self, stream: StreamId, batch: &Batch, emit: Emit) -> Result<(), TaskError> {
        let usual_rows = if batch.lanes.len() > MANY_LANES { batch.rows } else { STEP_ROWS };
        let step_rows = self.max_step_rows(stream, batch).min(usual_rows).max(1);
        if batch.rows <= step_rows {
            return self.with_table(stream, batch, batch.rows, emit, |table| table.add(batch));
        }
        batch
            .chunks(step_rows)
            .try_for_each(|step| self.with_table(stream, &step, step.rows, emit, |table| table.add(&step)))
    }

    /// A table's groups have every lane that any record has had, so they may be far wider than these records.
    fn max_step_rows(&mut self, stream: StreamId, batch: &Batch) -> usize {
        let step_bytes = (self.memory / STEP_MEMORY_DIVISOR).max(MIN_STEP_BYTES);
        step_bytes / self.table(stream.index()).bytes_per_record(batch)
    }

    /// Lends a stream's table, with room for a batch that makes up to `new_groups` groups.
    fn with_table(
        &mut self,
        stream: StreamId,
        batch: &Batch,
        new_groups: usize,
        emit: Emit,
        work: impl FnOnce(&mut Table),
    ) -> Result<(), TaskError> {
        let at = stream.index();
        if self.streams[at].small_rows > 0 && self.table(at).groups() >= SMALL_TABLE {
            self.empty(stream, emit)?;
        }
        loop {
            let limit = self.memory.saturating_sub(self.held - self.streams[at].bytes);
            if self.table(at).make_room(batch, new_groups, limit) {
                break;
            }
            self.relieve(stream, emit)?;
        }
        work(self.table(at));
        let state = &mut self.streams[at];
        state.taken += batch.rows;
        state.small_rows = state.small_rows.saturating_sub(batch.rows);
        let bytes = self.table(at).bytes();
        self.resized(at, bytes);
        // An empty table grows whatever the limit, so others may have to make way for it.
        while self.held > bytes.max(self.memory + self.memory / 8) {
            self.release(self.largest_but(stream), emit)?;
        }
        Ok(())
    }

    /// Notes that a table is in use and now holds `bytes`, or with none, that it is gone.
    fn resized(&mut self, at: usize, bytes: usize) {
        self.idle.remove(&at);
        let before = std::mem::replace(&mut self.streams[at].bytes, bytes);
        if before != bytes {
            self.held = self.held - before + bytes;
            self.by_size.remove(&(before, at));
            self.by_size.extend((bytes > 0).then_some((bytes, at)));
        }
    }

    fn table(&mut self, at: usize) -> &mut Table {
        self.streams[at].table.get_or_insert_with(|| Table::new(self.shapes[at].clone()).into())
    }

    /// The stream with the largest table, other than this one if there is any other.
    fn largest_but(&self, stream: StreamId) -> StreamId {
        let mut largest_first = self.by_size.iter().rev().map(|&(_, at)| StreamId::at(at));
        largest_first.find(|&other| other != stream).unwrap_or(stream)
    }

    /// Frees memory for a table that is full. Tables that all want more end with about equal shares.
    fn relieve(&mut self, stream: StreamId, emit: Emit) -> Result<(), TaskError> {
        if let Some(&idle) = self.idle.iter().find(|&&at| at != stream.index()) {
            return self.release(StreamId::at(idle), emit);
        }
        let largest = self.largest_but(stream);
        if self.streams[largest.index()].bytes > 2 * self.streams[stream.index()].bytes {
            return self.release(largest, emit);
        }
        self.empty(stream, emit)?;
        if !std::mem::replace(&mut self.streams[stream.index()].is_settled, true) {
            self.table(stream.index()).settle();
        }
        Ok(())
    }

    /// Empties a table, and judges by what it achieved how to go on.
    fn empty(&mut self, stream: StreamId, emit: Emit) -> Result<(), TaskError> {
        let state = &mut self.streams[stream.index()];
        let table = state.table.as_mut().expect("a table in use");
        let taken = std::mem::take(&mut state.taken);
        let removed = 1.0 - table.groups() as f64 / taken.max(1) as f64;
        // Many keys that are each a little common overload no reader, and save too little to be worth a table.
        let has_no_hot_key =
            || table.largest_count().is_some_and(|rows| (rows as f64) < self.hot_share * taken as f64);
        if removed < self.hot_share || (removed < WORTH_A_SMALL_TABLE && has_no_hot_key()) {
            state.bypass_rows = BYPASS_ROWS;
        }
        if removed < WORTHWHILE && state.small_rows == 0 && self.hot_share > 0.0 {
            state.small_rows = taken * PATIENCE;
            return self.release(stream, emit);
        }
        table.drain(|batch| emit(stream, batch))
    }

    fn release(&mut self, stream: StreamId, emit: Emit) -> Result<(), TaskError> {
        self.resized(stream.index(), 0);
        let state = &mut self.streams[stream.index()];
        (state.taken, state.is_settled) = (0, false);
        state.table.take().map_or(Ok(()), |mut table| table.drain(|batch| emit(stream, batch)))
    }

    /// Gives up every group. The tables keep their memory for whatever is added next.
    pub fn flush(&mut self, emit: Emit) -> Result<(), TaskError> {
        for (at, state) in self.streams.iter_mut().enumerate() {
            (state.taken, state.small_rows, state.bypass_rows) = (0, 0, 0);
            if let Some(table) = state.table.as_mut().filter(|table| table.groups() > 0) {
                table.drain(|batch| emit(StreamId::at(at), batch))?;
                self.idle.insert(at);
            }
        }
        Ok(())
    }
}
