//! The reduce that counts each distinct value once for each group.
//!
//! A span's rows are sorted again, into *sheaves* of a few thousand that fit the processor's cache.
//! A sheaf has all the rows of its values, so [`DistinctCounter`] can count them and forget them.
//!
//! A sheaf that turns out too large holds a hot value that the sample missed. Its rows become pairs,
//! which take longer but need no more memory.

use std::ops::Range;

use tidewater_aggregate::{BATCH_BYTES, Batch, DistinctCounter, Grouping, Stream, StreamId};
use tidewater_model::TaskError;
use tidewater_run::{Block, Buckets, Partitioner, Run, Unpacker};

use super::Reduce;
use super::complete::Completer;
use crate::outlet::{Outlet, Spool};

const SHEAF_ROWS: u64 = 4 << 10;
const SHEAF_BYTES: u64 = BATCH_BYTES as u64 / 2;
const LARGEST_SHEAF_ROWS: usize = 16 << 10;
const LARGEST_SHEAF_BYTES: usize = 6 * BATCH_BYTES;
/// A sheaf's share of the buffer. With less, spills would be mostly headers.
const LEAST_BYTES_PER_SHEAF: usize = 4 << 10;

pub fn run(reduce: Reduce) -> Result<(), TaskError> {
    let Reduce { attempt, exchange, shares, input } = reduce;
    let grouping = &attempt.job.grouping;
    let spans = reduce.spans(if shares.rows > 0 { shares.rows / 10 * 9 } else { shares.table / 8 });
    let mut reader = reduce.read(&spans)?;
    let mut rows = Spool::temporary(attempt, exchange, 1, Buckets::all(1), shares.rows);
    let mut counter = Counter {
        reduce,
        grouping,
        values: DistinctCounter::new(grouping),
        pairs: Completer::new(reduce),
        unpacker: Unpacker::new(LARGEST_SHEAF_ROWS, LARGEST_SHEAF_BYTES),
        outlet: Outlet::new(attempt, exchange + 1, 0, None, shares)?,
    };
    for span in &spans {
        let sheaves = sheaves_for(input.bytes_in(span), reduce);
        rows.restart(sheaves.clone());
        reader.read_span(span, &mut |id, batch| match grouping.stream(id) {
            Stream::Rows { .. } => rows.push(id, &batch),
            Stream::Pairs { .. } => counter.pairs.add(id, &batch),
            partials @ Stream::Partials { .. } => counter.outlet.add(partials, &batch),
        })?;
        match rows.take_spilled()? {
            None => counter.count_sheaves(&rows.buffer, sheaves.span)?,
            Some(run) => counter.count_spilled(&run, &mut rows.buffer)?,
        }
        counter.count_pairs()?;
    }
    drop(rows);
    counter.outlet.finish()
}

fn sheaves_for(bytes: u64, Reduce { input, shares, .. }: Reduce) -> Buckets {
    let rows =
        (input.estimated_rows as f64 * bytes as f64 / input.bytes_in(&input.buckets).max(1) as f64) as u64;
    let wanted = (rows / SHEAF_ROWS).max(bytes / SHEAF_BYTES);
    Buckets::all(wanted.min((shares.rows / LEAST_BYTES_PER_SHEAF) as u64).max(1) as u32)
}

struct Counter<'a> {
    reduce: Reduce<'a>,
    grouping: &'a Grouping,
    values: DistinctCounter<'a>,
    pairs: Completer<'a>,
    unpacker: Unpacker,
    outlet: Outlet<'a>,
}

impl Counter<'_> {
    fn count_sheaves(&mut self, buffer: &Partitioner, sheaves: Range<u32>) -> Result<(), TaskError> {
        // Sheaves are nearly empty where most records were pairs, and each costs a visit to every set's table.
        let size = |block: Block| block.size_at_least((SHEAF_BYTES / SHEAF_ROWS) as usize) as u64;
        let sizes: Vec<u64> = sheaves.clone().map(|sheaf| buffer.blocks(sheaf).map(size).sum()).collect();
        for joined in tidewater_run::spans(sheaves.start, &sizes, SHEAF_BYTES) {
            self.reduce.attempt.report_progress();
            let mut blocks: Vec<_> = joined.flat_map(|sheaf| buffer.blocks(sheaf)).collect();
            blocks.sort_by_key(|block| block.stream.0);
            let mut blocks = blocks.into_iter().peekable();
            while let Some(id) = blocks.peek().map(|block| block.stream) {
                let mut is_whole = true;
                while let Some(mut block) = blocks.next_if(|block| block.stream == id) {
                    self.unpacker.gather(&mut block)?;
                    while !block.is_empty() {
                        is_whole = false;
                        self.count_gathered(id, false)?;
                        self.unpacker.gather(&mut block)?;
                    }
                }
                self.count_gathered(id, is_whole)?;
            }
        }
        Ok(())
    }

    fn count_gathered(&mut self, id: StreamId, is_whole: bool) -> Result<(), TaskError> {
        let Some(rows) = self.unpacker.take() else { return Ok(()) };
        if !is_whole {
            return self.make_pairs(id, &rows);
        }
        let (column, Outlet { combiner, spool }) = (self.column_of(id), &mut self.outlet);
        self.values.count(column, &rows, combiner, &mut |id, partials| spool.push(id, &partials))
    }

    /// Brings the sheaves back from the disk, as many at a time as fit the buffer.
    fn count_spilled(&mut self, run: &Run, buffer: &mut Partitioner) -> Result<(), TaskError> {
        for sheaves in run.spans(buffer.capacity() as u64)? {
            let mut fits = true;
            buffer.clear();
            run.read(&sheaves, |block| {
                fits = fits && buffer.restore(&block);
                Ok(())
            })?;
            if fits {
                self.count_sheaves(buffer, sheaves)?;
                continue;
            }
            let mut unpacker = Unpacker::new(SHEAF_ROWS as usize, BATCH_BYTES);
            let mut make_pairs = |id, rows: Batch| self.make_pairs(id, &rows);
            run.read(&sheaves, |block| unpacker.feed(block, &mut make_pairs))?;
            unpacker.flush(&mut make_pairs)?;
        }
        Ok(())
    }

    fn make_pairs(&mut self, id: StreamId, rows: &Batch) -> Result<(), TaskError> {
        let (grouping, column) = (self.grouping, self.column_of(id));
        self.reduce.attempt.report_progress();
        self.outlet.add_measures(column, rows)?;
        (0..grouping.sets()).try_for_each(|set| {
            self.pairs.add(grouping.id(Stream::Pairs { column, set }), &grouping.pairs_of(column, set, rows))
        })
    }

    /// Counts the span's pairs: those that the map made, and those made here.
    fn count_pairs(&mut self) -> Result<(), TaskError> {
        self.pairs.finish(&mut |id, pairs| {
            let Stream::Pairs { column, set } = self.grouping.stream(id) else {
                unreachable!("only pairs were added")
            };
            self.outlet.add(Stream::Partials { set }, &self.grouping.count_pairs(column, set, &pairs))
        })
    }

    fn column_of(&self, id: StreamId) -> usize {
        let Stream::Rows { column } = self.grouping.stream(id) else {
            unreachable!("only rows are sorted into sheaves")
        };
        column
    }
}
