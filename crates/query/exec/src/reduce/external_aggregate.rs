//! External hash aggregation, which combines records until each key appears once, in fixed memory.
//!
//! This is recursive partitioning, as in Grace hash join (Kitsuregawa et al., 1983). Records that overflow the hash
//! table are partitioned by another hash into a temporary run. Each partition is then aggregated in turn, in as
//! many passes as it takes.

use tidewater_aggregate::{BATCH_BYTES, BATCH_ROWS, BatchSink, ColumnarBatch, Combiner, RecordKindId};
use tidewater_record::RowDecoder;
use tidewater_run::{Buckets, RunBuilder};
use tidewater_types::{Failure, TaskError};

use super::context::ReduceContext;
use crate::context::CombinerRole;
use crate::writer::PartitionWriter;

/// This is ample, because each pass divides the keys (or at first the record kinds) by at least eight.
const MAX_PASSES: u32 = 16;
/// Depth 0 is the exchange's own hash.
const FIRST_DEPTH: u32 = 1;
const BLOCK_BYTES: usize = 16 << 10;
/// The size of one record kind's hash table, however few groups it has.
const MIN_TABLE_BYTES: usize = 16 << 10;

pub struct ExternalHashAggregate<'a> {
    table: Combiner,
    overflow: OverflowSpill<'a>,
}

struct OverflowSpill<'a> {
    reduce: ReduceContext<'a>,
    pass: u32,
    partition_writer: Option<PartitionWriter<'a, RunBuilder>>,
    /// Which record kinds have overflowed in this pass. The groups of the other kinds are complete in the table.
    kinds: Vec<bool>,
    /// The size that the overflowed records would have in the table.
    table_bytes: u64,
}

impl OverflowSpill<'_> {
    fn push(&mut self, kind: RecordKindId, batch: &ColumnarBatch) -> Result<(), TaskError> {
        if !std::mem::replace(&mut self.kinds[kind.index()], true) {
            self.table_bytes += MIN_TABLE_BYTES as u64;
        }
        self.table_bytes += (batch.group_bytes() * batch.rows) as u64;
        let ReduceContext { attempt, exchange, budget, .. } = self.reduce;
        let buckets = Buckets::all((budget.overflow / BLOCK_BYTES).clamp(8, 1024) as u32);
        let start = || {
            PartitionWriter::temporary(attempt, exchange, FIRST_DEPTH + self.pass, buckets, budget.overflow)
        };
        let partition_writer = self.partition_writer.get_or_insert_with(start);
        // Every partition by key contains every record kind. If the kinds' empty tables alone would crowd the
        // memory, as those of a large CUBE do, the first pass partitions by kind instead.
        match self.pass == 0 && self.kinds.len() * MIN_TABLE_BYTES > budget.table.max(1 << 20) / 2 {
            true => partition_writer.push_by(&[], kind, batch),
            false => partition_writer.push(kind, batch),
        }
    }
}

impl<'a> ExternalHashAggregate<'a> {
    pub fn new(reduce: ReduceContext<'a>) -> Self {
        let aggregation = reduce.attempt.aggregation;
        let kinds = vec![false; aggregation.grouping.kinds()];
        Self {
            table: reduce.attempt.combiner(CombinerRole::Input, reduce.budget.table),
            overflow: OverflowSpill { reduce, pass: 0, partition_writer: None, kinds, table_bytes: 0 },
        }
    }

    pub fn add(&mut self, kind: RecordKindId, batch: &ColumnarBatch) -> Result<(), TaskError> {
        self.table.add(kind, batch, &mut |kind, batch| self.overflow.push(kind, &batch))
    }

    /// Emits each key that was added exactly once. The aggregate is then ready for other keys.
    pub fn finish(&mut self, complete: BatchSink) -> Result<(), TaskError> {
        let Self { table, overflow } = self;
        table.flush(&mut |kind, batch| match overflow.kinds[kind.index()] {
            true => overflow.push(kind, &batch),
            false => complete(kind, batch),
        })?;
        let Some(partition_writer) = overflow.partition_writer.take() else { return Ok(()) };
        overflow.kinds.fill(false);
        let (run, table_bytes) = (partition_writer.finish()?, std::mem::take(&mut overflow.table_bytes));
        let ReduceContext { attempt, budget, .. } = overflow.reduce;

        overflow.pass += 1;
        if overflow.pass == MAX_PASSES {
            let message = "one group is too large for the memory cap: give the workers more memory";
            return Err(Failure::data(message).into());
        }
        // Groups that still overflow after several passes are very large, and two of them must fit to be combined.
        let min_bytes =
            if overflow.pass >= 3 { 4 * attempt.aggregation.physical.budget.max_record() } else { 0 };
        // The old tables were sized for other records, and would hold on to memory that these need.
        *table = Combiner::new(
            &attempt.aggregation.grouping,
            budget.table.max(min_bytes),
            attempt.aggregation.physical.hot_share,
        );
        // The size that fits is an estimate. Each pass halves it, so that a wrong estimate cannot recur for ever.
        let share = 0.6 / f64::from(1 << (overflow.pass - 1));
        let fitting = run.bytes() as f64 * share * budget.table as f64 / table_bytes as f64;
        for span in run.spans(fitting as u64)? {
            attempt.report_progress();
            let mut decoder = RowDecoder::new(BATCH_ROWS, BATCH_BYTES);
            let mut add = |kind, batch: ColumnarBatch| self.add(kind, &batch);
            run.read(&span, &attempt.aggregation.codebook(), |block| decoder.feed(block, &mut add))?;
            decoder.flush(&mut add)?;
            self.finish(complete)?;
        }
        self.overflow.pass -= 1;
        Ok(())
    }
}
