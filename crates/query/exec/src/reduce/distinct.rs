//! The reduce task that counts each distinct value once for each group.
//!
//! It radix-partitions a span's rows into *partitions* of a few thousand rows, which fit the processor's cache. A
//! partition has all the rows of its values, so [`DistinctCounter`] can count them and then forget them. After a
//! reduce-side merge, the sub-buckets already are such partitions, and their blocks are only gathered.
//!
//! A partition that turns out too large holds a hot value that the sample missed. Its rows are counted in parts, and
//! some of them become pairs of a group and a value, which take longer but need no more memory.

use std::ops::Range;

use tidewater_aggregate::{
    BATCH_BYTES, BATCH_ROWS, ColumnarBatch, DistinctCounter, Grouping, RecordKind, RecordKindId, StampCounter,
};
use tidewater_memory::OperatorBudgets;
use tidewater_record::{BucketBuffer, RowBlock, RowDecoder};
use tidewater_run::{Buckets, Run, RunBuilder};
use tidewater_types::{Failure, TaskError};

use super::context::ReduceContext;
use super::external_aggregate::ExternalHashAggregate;
use crate::reader::ShuffleReader;
use crate::services::InputStats;
use crate::writer::{PartitionWriter, ShuffleWriter};

const PARTITION_ROWS: u64 = 4 << 10;
const PARTITION_BYTES: u64 = BATCH_BYTES as u64 / 2;
const MAX_PARTITION_ROWS: usize = 16 << 10;
const MAX_PARTITION_BYTES: usize = 6 * BATCH_BYTES;
/// The limit on the average. Partitions differ in size, and hardly any may exceed `MAX_PARTITION_ROWS`.
const MAX_PRESORTED_ROWS: u64 = MAX_PARTITION_ROWS as u64 / 4 * 3;
const MAX_PRESORTED_BYTES: u64 = 3 * PARTITION_BYTES;
/// The smallest share of the buffer for one partition. With less, spills would be mostly headers.
pub(super) const MIN_BYTES_PER_PARTITION: usize = 4 << 10;

pub fn run(reduce: ReduceContext) -> Result<(), TaskError> {
    let ReduceContext { attempt, exchange, budget, .. } = reduce;
    let grouping = &attempt.aggregation.grouping;
    let spans = reduce.spans(budget.max_span());
    let mut reader = reduce.read(&spans)?;
    let mut rows = PartitionWriter::temporary(attempt, exchange, 0, Buckets::all(1), budget.rows);
    // Only a task with far less memory than its plan assumes has no room for the stamps. All its rows are counted in parts.
    let stamp_bytes =
        StampCounter::memory(grouping).filter(|&bytes| budget.rows > 0 && bytes <= budget.combiner / 4 * 3);
    let budget = OperatorBudgets { combiner: budget.combiner - stamp_bytes.unwrap_or(0), ..budget };
    // The combiner catches only what the counter's caches evict again and again, and the keys that they cannot hold.
    let carrier = attempt.aggregation.physical.measure_carrier;
    let counter_bytes = if budget.rows > 0 {
        DistinctCounter::memory_share(grouping, carrier, reduce.input.estimated_rows, budget.combiner)
    } else {
        0
    };
    let output_budget = OperatorBudgets { combiner: budget.combiner - counter_bytes, ..budget };
    let mut reducer = DistinctReducer {
        reduce,
        grouping,
        values: DistinctCounter::new(grouping, carrier, counter_bytes),
        stamps: stamp_bytes.and_then(|_| StampCounter::new(grouping)),
        pairs: ExternalHashAggregate::new(reduce),
        decoder: RowDecoder::new(MAX_PARTITION_ROWS, MAX_PARTITION_BYTES),
        output: ShuffleWriter::new(attempt, exchange + 1, 0, None, output_budget)?,
    };
    for span in &spans {
        let presorted = presorted_partitions(span, reduce);
        let partitions = presorted.clone().unwrap_or_else(|| partitions_for(span, reduce));
        rows.restart(partitions.clone());
        reducer.read_span(&mut reader, span, &mut rows, presorted.is_some())?;
        match rows.take_spilled()? {
            None => reducer.count_partitions(&rows.partitioner.buffer, partitions.span)?,
            Some(run) => reducer.count_spilled(&run, &mut rows.partitioner.buffer)?,
        }
        reducer.count_pairs()?;
    }
    drop(rows);
    reducer.values.flush(&mut |id, partials| reducer.output.partition_writer.push(id, &partials))?;
    if let Some(mut stamps) = reducer.stamps {
        let writer = reducer.output.after_combined()?;
        stamps.flush(&mut |id, partials| writer.push(id, &partials))?;
    }
    reducer.output.finish()
}

fn estimated_rows(bytes: u64, input: &InputStats) -> u64 {
    (input.estimated_rows as f64 * bytes as f64 / input.bytes_in(&input.buckets).max(1) as f64) as u64
}

/// Cuts each of a span's buckets into partitions, by further bits of the same hash.
fn partitions_for(span: &Range<u32>, reduce: ReduceContext) -> Buckets {
    let ReduceContext { input, budget, .. } = reduce;
    let (buckets, _) = reduce.buckets();
    let bytes = input.bytes_in(span);
    let wanted = (estimated_rows(bytes, input) / PARTITION_ROWS).max(bytes / PARTITION_BYTES);
    // Each form of row fills a partition of its own.
    let forms = if reduce.attempt.aggregation.physical.compact.is_some() { 2 } else { 1 };
    let count = (wanted / forms).min((budget.rows / MIN_BYTES_PER_PARTITION) as u64) as u32;
    let per_bucket = count.div_ceil(span.len() as u32).clamp(1, u32::MAX / buckets.of);
    Buckets { span: span.clone(), ..buckets }.subdivided(per_bucket)
}

/// A span's sub-buckets, unless it has more rows than the planner expected and they are too large to count.
fn presorted_partitions(span: &Range<u32>, reduce: ReduceContext) -> Option<Buckets> {
    let ReduceContext { input, budget, .. } = reduce;
    let (buckets, sub_buckets) = reduce.buckets();
    let partitions = Buckets { span: span.clone(), ..buckets }.subdivided(sub_buckets);
    let count = partitions.span.len() as u64;
    let bytes = input.bytes_in(span);
    let are_small =
        estimated_rows(bytes, input) / count <= MAX_PRESORTED_ROWS && bytes / count <= MAX_PRESORTED_BYTES;
    // A block is moved whole, and one block may hold nearly all of its bucket.
    let fits = bytes <= budget.max_span() as u64 && !input.is_extrapolated;
    (sub_buckets > 1 && budget.rows > 0 && are_small && fits).then_some(partitions)
}

struct DistinctReducer<'a> {
    reduce: ReduceContext<'a>,
    grouping: &'a Grouping,
    values: DistinctCounter<'a>,
    stamps: Option<StampCounter<'a>>,
    pairs: ExternalHashAggregate<'a>,
    decoder: RowDecoder,
    output: ShuffleWriter<'a>,
}

impl DistinctReducer<'_> {
    /// Sorts a span's rows into partitions, and aggregates its pairs and partials. If the blocks `are_presorted`,
    /// they are copied whole.
    fn read_span(
        &mut self,
        reader: &mut ShuffleReader,
        span: &Range<u32>,
        rows: &mut PartitionWriter<RunBuilder>,
        are_presorted: bool,
    ) -> Result<(), TaskError> {
        let grouping = self.grouping;
        let mut decoder = RowDecoder::new(BATCH_ROWS, BATCH_BYTES);
        let mut add =
            |rows: &mut PartitionWriter<RunBuilder>, id, records: ColumnarBatch| match grouping.kind(id) {
                RecordKind::Rows { .. } if are_presorted => {
                    Err(Failure::data("a row is too large for the memory cap: give the workers more memory")
                        .into())
                }
                RecordKind::Rows { .. } => rows.push(id, &records),
                RecordKind::Pairs { .. } => self.pairs.add(id, &records),
                partials @ RecordKind::Partials { .. } => self.output.add(partials, &records),
            };
        reader.read_blocks(span, |block| {
            let is_moved = match grouping.kind(block.kind) {
                RecordKind::Rows { .. } if are_presorted => rows.push_block(&block)?,
                _ => rows.forward(block)?,
            };
            if is_moved { Ok(()) } else { decoder.feed(block, &mut |id, records| add(rows, id, records)) }
        })?;
        decoder.flush(&mut |id, records| add(rows, id, records))
    }

    fn count_partitions(&mut self, buffer: &BucketBuffer, partitions: Range<u32>) -> Result<(), TaskError> {
        // Join small partitions. They are nearly empty where most records were pairs, and each costs a visit to
        // every grouping set's table.
        let size =
            |partition| buffer.padded_size(partition, (PARTITION_BYTES / PARTITION_ROWS) as usize) as u64;
        let sizes: Vec<u64> = partitions.clone().map(size).collect();
        for joined in tidewater_run::coalesce_buckets(partitions.start, &sizes, PARTITION_BYTES) {
            self.reduce.attempt.report_progress();
            let mut blocks: Vec<_> = joined.flat_map(|partition| buffer.blocks(partition)).collect();
            let grouping = self.grouping;
            blocks.sort_by_key(|block| (column_of(grouping, block.kind), block.kind.0));
            for blocks in
                blocks.chunk_by_mut(|a, b| column_of(grouping, a.kind) == column_of(grouping, b.kind))
            {
                self.count_column(blocks)?;
            }
        }
        Ok(())
    }

    /// Counts a partition's blocks of one DISTINCT column. If either form has too many rows, both are counted in parts.
    fn count_column(&mut self, blocks: &mut [RowBlock]) -> Result<(), TaskError> {
        let id = blocks[0].kind;
        let mut can_count = self.stamps.is_some() || self.grouping.common_groups().is_none();
        let mut batches = Vec::new();
        for blocks in blocks.chunk_by_mut(|a, b| a.kind == b.kind) {
            while !self.decoder.gather_all(blocks)? {
                can_count = false;
                self.decoder.take().map_or(Ok(()), |rows| self.count_part(id, &rows))?;
            }
            batches.extend(self.decoder.take());
        }
        if !can_count {
            batches.iter().try_for_each(|rows| self.count_part(id, rows))?;
            self.values.end_parts();
            return Ok(());
        }
        let column = column_of(self.grouping, id);
        let mut emit = |id, partials| self.output.add(self.grouping.kind(id), &partials);
        match (&mut self.stamps, &batches[..]) {
            (_, []) => Ok(()),
            (Some(stamps), _) => stamps.count(column, &batches, &mut self.values, &mut emit),
            (None, [rows, ..]) => self.values.count(column, rows, &mut emit),
        }
    }

    /// Reads the partitions back from the disk and counts them, as many at a time as fit the buffer.
    fn count_spilled(&mut self, run: &Run, buffer: &mut BucketBuffer) -> Result<(), TaskError> {
        let codebook = self.reduce.attempt.aggregation.codebook();
        run.restore_in_spans(&codebook, buffer, |partitions, restored| {
            if let Some(buffer) = restored {
                return self.count_partitions(buffer, partitions);
            }
            let mut decoder = RowDecoder::new(PARTITION_ROWS as usize, BATCH_BYTES);
            let mut count_part = |id, rows: ColumnarBatch| self.count_part(id, &rows);
            run.read(&partitions, &codebook, |block| decoder.feed(block, &mut count_part))?;
            decoder.flush(&mut count_part)?;
            self.values.end_parts();
            Ok(())
        })
    }

    fn count_part(&mut self, id: RecordKindId, rows: &ColumnarBatch) -> Result<(), TaskError> {
        let grouping = self.grouping;
        self.reduce.attempt.report_progress();
        self.values.count_part(column_of(grouping, id), rows, &mut |id, records| match grouping.kind(id) {
            RecordKind::Pairs { .. } => self.pairs.add(id, &records),
            partials => self.output.add(partials, &records),
        })
    }

    /// Counts the span's pairs: those that the map made, and those made here.
    fn count_pairs(&mut self) -> Result<(), TaskError> {
        self.pairs.finish(&mut |id, pairs| {
            let RecordKind::Pairs { column, set } = self.grouping.kind(id) else {
                unreachable!("only pairs were added")
            };
            self.output.add(RecordKind::Partials { set }, &self.grouping.count_pairs(column, set, &pairs))
        })
    }
}

fn column_of(grouping: &Grouping, id: RecordKindId) -> usize {
    let RecordKind::Rows { column, .. } = grouping.kind(id) else {
        unreachable!("only rows are sorted into partitions")
    };
    column
}
