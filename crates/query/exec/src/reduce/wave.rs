//! The reduce task that counts distinct values in [waves](tidewater_types::Wave).
//!
//! It radix-partitions its rows as [`super::distinct`] does, but all the waves of a range have the same partitions. Its
//! checkpoint has:
//!
//! - one record for each partition, with its [`SeenPairs`];
//! - one partial for each group, with the measures and the counts so far;
//! - the pairs of hot values, each once. Only the last wave counts them.
//!
//! A partition can outgrow its record, if it has a hot value that the sample missed. Its counts are then retracted, and from
//! then on its rows become pairs too. An empty record says so.

use std::ops::Range;

use arrow::array::BinaryArray;
use arrow::buffer::OffsetBuffer;
use tidewater_aggregate::{
    BATCH_BYTES, BATCH_ROWS, BatchSink, ColumnVector, ColumnarBatch, DistinctCounter, Grouping, RecordKind,
    RecordKindId, SeenPairs,
};
use tidewater_record::{BucketBuffer, CorruptBlock, RowDecoder};
use tidewater_run::{Buckets, Run, RunBuilder};
use tidewater_types::{TaskError, Wave};

use super::context::ReduceContext;
use super::distinct::MIN_BYTES_PER_PARTITION;
use super::external_aggregate::ExternalHashAggregate;
use crate::context::{CombinerRole, OutputSink};
use crate::reader::ShuffleReader;
use crate::writer::{PartitionWriter, ShuffleWriter};

/// This does not depend on the task's memory, because the next wave may have less.
const MAX_PARTITIONS_PER_BUCKET: u32 = 4096;
const MAX_RECORD_BYTES: usize = 4 * BATCH_BYTES;

/// Decodes all of a partition's records of one kind.
type PartitionReader<'a> = &'a dyn Fn(RecordKindId, &mut RowDecoder, BatchSink) -> Result<(), TaskError>;

pub fn run(reduce: ReduceContext, wave: Wave) -> Result<(), TaskError> {
    let ReduceContext { attempt, exchange, budget, input } = reduce;
    let grouping = &attempt.aggregation.grouping;
    let (buckets, _) = reduce.buckets();
    let per_bucket = wave.partitions.div_ceil(buckets.span.len() as u32);
    let per_bucket = per_bucket.clamp(1, MAX_PARTITIONS_PER_BUCKET.min(u32::MAX / buckets.of));
    let least_size = u64::from(per_bucket) * MIN_BYTES_PER_PARTITION as u64;
    let sizes = Vec::from_iter(input.packed_sizes.iter().map(|&size| size.max(least_size)));
    let spans = tidewater_run::coalesce_buckets(buckets.span.start, &sizes, budget.max_span() as u64);
    let mut reader = reduce.read(&spans)?;
    let mut rows = PartitionWriter::temporary(attempt, exchange, 0, Buckets::all(1), budget.rows);
    let mut decoder = RowDecoder::new(SeenPairs::MAX_NEW_ROWS, 3 * BATCH_BYTES);
    let counter_bytes = DistinctCounter::memory_share(grouping, input.estimated_rows, budget.combiner);
    let mut reducer = WaveReducer {
        reduce,
        grouping,
        is_last: wave.is_last,
        partitions: buckets.subdivided(per_bucket),
        values: DistinctCounter::new(grouping, counter_bytes),
        table: ExternalHashAggregate::new(reduce),
        output: match wave.is_last {
            true => PartitionWriter::output(attempt, exchange + 1, 0, None, budget.buffer)?,
            false => PartitionWriter::output(attempt, exchange, 0, Some(attempt.task.ranges), budget.buffer)?,
        },
    };
    for span in &spans {
        let partitions = Buckets { span: span.clone(), ..buckets }.subdivided(per_bucket);
        rows.restart(partitions.clone());
        reducer.read_span(&mut reader, span, &mut rows)?;
        match rows.take_spilled()? {
            None => reducer.count_buffered(&rows.partitioner.buffer, partitions.span, &mut decoder)?,
            Some(run) => reducer.count_spilled(&run, &mut rows.partitioner.buffer, &mut decoder)?,
        }
    }
    drop(rows);
    reducer.finish()
}

/// Returns the partition that a record of [`RecordKind::Seen`] belongs to, and its packed pairs.
fn open_record(record: &[u8]) -> Result<(u32, &[u8]), CorruptBlock> {
    let (partition, packed) = record.split_first_chunk().ok_or(CorruptBlock("a checkpoint is cut short"))?;
    Ok((u32::from_le_bytes(*partition), packed))
}

struct WaveReducer<'a> {
    reduce: ReduceContext<'a>,
    grouping: &'a Grouping,
    is_last: bool,
    partitions: Buckets,
    values: DistinctCounter<'a>,
    /// The partials and the pairs of the whole range.
    table: ExternalHashAggregate<'a>,
    output: PartitionWriter<'a, OutputSink<'a>>,
}

impl WaveReducer<'_> {
    /// Sorts a span's rows and seen pairs into partitions, and aggregates its other records.
    fn read_span(
        &mut self,
        reader: &mut ShuffleReader,
        span: &Range<u32>,
        rows: &mut PartitionWriter<RunBuilder>,
    ) -> Result<(), TaskError> {
        let mut decoder = RowDecoder::new(BATCH_ROWS, BATCH_BYTES);
        let mut add =
            |rows: &mut PartitionWriter<RunBuilder>, id, records: ColumnarBatch| match self.grouping.kind(id)
            {
                RecordKind::Rows { .. } => rows.push(id, &records),
                RecordKind::Seen { .. } => records.chunks(1).try_for_each(|record| {
                    let (partition, _) = open_record(record.vectors[0].string(0))?;
                    rows.push_at(self.partitions.min_hash(partition), id, &record)
                }),
                RecordKind::Pairs { .. } | RecordKind::Partials { .. } => self.table.add(id, &records),
            };
        reader.read_blocks(span, |block| match rows.forward(block)? {
            true => Ok(()),
            false => decoder.feed(block, &mut |id, records| add(rows, id, records)),
        })?;
        decoder.flush(&mut |id, records| add(rows, id, records))
    }

    fn count_buffered(
        &mut self,
        buffer: &BucketBuffer,
        mut partitions: Range<u32>,
        decoder: &mut RowDecoder,
    ) -> Result<(), TaskError> {
        partitions.try_for_each(|partition| {
            let blocks = Vec::from_iter(buffer.blocks(partition));
            self.count_partition(partition, decoder, &|kind, decoder, emit| {
                let mut blocks = Vec::from_iter(blocks.iter().copied().filter(|block| block.kind == kind));
                let mut is_done = blocks.is_empty();
                while !is_done {
                    is_done = decoder.gather_all(&mut blocks)?;
                    decoder.take().map_or(Ok(()), |records| emit(kind, records))?;
                }
                Ok(())
            })
        })
    }

    /// Reads the partitions back from the disk, as many at a time as fit the buffer. A larger one is counted as it is read.
    fn count_spilled(
        &mut self,
        run: &Run,
        buffer: &mut BucketBuffer,
        decoder: &mut RowDecoder,
    ) -> Result<(), TaskError> {
        let codebook = self.reduce.attempt.aggregation.codebook();
        for partitions in run.spans(buffer.capacity() as u64)? {
            if run.restore(&partitions, &codebook, buffer)? {
                self.count_buffered(buffer, partitions, decoder)?;
                continue;
            }
            for partition in partitions {
                self.count_partition(partition, decoder, &|kind, decoder, emit| {
                    run.read(&(partition..partition + 1), &codebook, |block| match block.kind == kind {
                        true => decoder.feed(block, emit),
                        false => Ok(()),
                    })?;
                    decoder.flush(emit)
                })?;
            }
        }
        Ok(())
    }

    fn count_partition(
        &mut self,
        partition: u32,
        decoder: &mut RowDecoder,
        read: PartitionReader,
    ) -> Result<(), TaskError> {
        for column in 0..self.grouping.distinct_columns() {
            // This is `None` while the partition's rows become pairs.
            let mut seen = Some(SeenPairs::default());
            let mut is_empty = true;
            read(self.grouping.id(RecordKind::Seen { column }), decoder, &mut |_, record| {
                let (_, packed) = open_record(record.vectors[0].string(0))?;
                seen = (!packed.is_empty()).then(|| SeenPairs::unpack(packed)).transpose()?;
                is_empty = false;
                Ok(())
            })?;
            // Each batch is held back until it is known whether another follows.
            let mut last = None;
            read(self.grouping.id(RecordKind::Rows { column }), decoder, &mut |_, rows| {
                is_empty = false;
                last.replace(rows).map_or(Ok(()), |rows| self.count(column, &rows, &mut seen, true))
            })?;
            last.map_or(Ok(()), |rows| self.count(column, &rows, &mut seen, !self.is_last))?;
            if !self.is_last && !is_empty {
                self.save(partition, column, seen)?;
            }
        }
        Ok(())
    }

    fn count(
        &mut self,
        column: usize,
        rows: &ColumnarBatch,
        seen: &mut Option<SeenPairs>,
        more_follow: bool,
    ) -> Result<(), TaskError> {
        self.reduce.attempt.report_progress();
        if let Some(full) = seen.take_if(|seen| seen.is_full()) {
            self.retract(column, &full)?;
        }
        let Self { grouping, values, table, .. } = self;
        if let Some(seen) = seen {
            return values
                .count_unseen(column, rows, seen, more_follow, &mut |id, partials| table.add(id, &partials));
        }
        for set in 0..grouping.sets() {
            let measures = grouping.measures_of(column, set, rows);
            measures
                .map_or(Ok(()), |partials| table.add(grouping.id(RecordKind::Partials { set }), &partials))?;
        }
        grouping.aggregated_sets().try_for_each(|set| {
            table.add(grouping.id(RecordKind::Pairs { column, set }), &grouping.pairs_of(column, set, rows))
        })
    }

    /// Turns pairs that have been counted into pairs that have not.
    fn retract(&mut self, column: usize, seen: &SeenPairs) -> Result<(), TaskError> {
        let Self { grouping, table, .. } = self;
        seen.pairs().enumerate().try_for_each(|(set, pairs)| {
            pairs.chunks(BATCH_ROWS).try_for_each(|pairs| {
                table.add(
                    grouping.id(RecordKind::Partials { set }),
                    &grouping.retract_pairs(column, set, &pairs),
                )?;
                table.add(grouping.id(RecordKind::Pairs { column, set }), &pairs)
            })
        })
    }

    fn save(&mut self, partition: u32, column: usize, seen: Option<SeenPairs>) -> Result<(), TaskError> {
        let mut record = Vec::with_capacity(BATCH_BYTES / 4);
        record.extend(partition.to_le_bytes());
        if let Some(seen) = seen {
            seen.pack(&mut record);
            if record.len()
                > self.reduce.attempt.aggregation.physical.budget.max_record().min(MAX_RECORD_BYTES)
            {
                record.truncate(size_of_val(&partition));
                self.retract(column, &seen)?;
            }
        }
        let record = ColumnarBatch {
            rows: 1,
            vectors: vec![ColumnVector::Bytes(BinaryArray::new(
                OffsetBuffer::from_lengths([record.len()]),
                record.into(),
                None,
            ))],
        };
        self.output.push_at(
            self.partitions.min_hash(partition),
            self.grouping.id(RecordKind::Seen { column }),
            &record,
        )
    }

    fn finish(self) -> Result<(), TaskError> {
        let Self { reduce, grouping, is_last, partitions, mut values, mut table, mut output } = self;
        values.flush(&mut |id, partials| table.add(id, &partials))?;
        drop(values);
        if !is_last {
            let hash = partitions.min_hash(partitions.span.start);
            table.finish(&mut |id, records| output.push_at(hash, id, &records))?;
            return output.finish();
        }
        let combiner = reduce.attempt.combiner(CombinerRole::Output, reduce.budget.combiner);
        let mut output = ShuffleWriter { combiner, partition_writer: output };
        table.finish(&mut |id, records| match grouping.kind(id) {
            RecordKind::Pairs { column, set } => {
                output.add(RecordKind::Partials { set }, &grouping.count_pairs(column, set, &records))
            }
            _ => output.partition_writer.push(id, &records),
        })?;
        output.finish()
    }
}
