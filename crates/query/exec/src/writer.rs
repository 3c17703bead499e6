//! The shuffle writer, which combines records, partitions them by hash, and spills them to a run.

use std::ops::Range;

use tidewater_aggregate::{
    CascadingCombiner, ColumnVector, ColumnarBatch, RecordKind, RecordKindId, hash_vectors,
};
use tidewater_memory::OperatorBudgets;
use tidewater_record::{BATCH_BYTES, BATCH_ROWS, HashPartitioner, RowBlock, RowDecoder, all_rows_where};
use tidewater_run::{Buckets, Run, RunBuilder, RunWriter, SpillSink};
use tidewater_types::{HashRanges, Partitioning, TaskError};

use crate::context::{AggregationContext, AggregationTask, CombinerRole, OutputSink};
use crate::reader::ShuffleReader;

/// The depth whose hash spreads the values of a split range. No reduce task partitions its input this many times.
const SPREAD_DEPTH: u32 = 255;

/// Hashes records, sorts them into buckets, and spills when its buffer is full.
pub struct PartitionWriter<'a, S> {
    attempt: &'a AggregationTask<'a>,
    pub partitioner: HashPartitioner,
    writer: RunWriter<S>,
    exchange: usize,
    depth: u32,
    /// The run's buckets, if the partitioner's are finer.
    whole_buckets: Option<Buckets>,
    hashes: Vec<u64>,
}

impl<'a> PartitionWriter<'a, OutputSink<'a>> {
    /// A writer for the attempt's output run, which the tasks at `level` of `exchange` read. All records must fall
    /// in `ranges`, if that is given.
    pub fn output(
        attempt: &'a AggregationTask,
        exchange: usize,
        level: usize,
        ranges: Option<HashRanges>,
        memory: usize,
    ) -> Result<Self, TaskError> {
        let context = &attempt.aggregation.exchanges[exchange];
        let buckets = context.buckets(level, ranges);
        let sub_buckets = context.sub_buckets(level);
        let codebook = context.output_codebook(level);
        let partitioner = HashPartitioner::new(buckets.subdivided(sub_buckets), memory, codebook);
        let whole_buckets = (sub_buckets > 1).then(|| buckets.clone());
        let writer = attempt.start_output_run(buckets)?.with_sub_buckets(sub_buckets);
        let writer = writer.with_sorted_blocks(context.sorts_blocks(level));
        Ok(Self { attempt, partitioner, writer, exchange, depth: 0, whole_buckets, hashes: Vec::new() })
    }

    /// A writer for the run of a fragment that repartitions a range of `exchange`.
    pub fn repartitioned(
        attempt: &'a AggregationTask,
        exchange: usize,
        partitioning: Partitioning,
        memory: usize,
    ) -> Result<Self, TaskError> {
        let context = &attempt.aggregation.exchanges[exchange];
        let buckets = context.split_buckets(attempt.task.ranges, partitioning);
        let partitioner = HashPartitioner::new(buckets.clone(), memory, context.output_codebook(0));
        let writer = attempt.start_output_run(buckets)?.with_sorted_blocks(false);
        let depth = if partitioning.spreads_values { SPREAD_DEPTH } else { 0 };
        Ok(Self { attempt, partitioner, writer, exchange, depth, whole_buckets: None, hashes: Vec::new() })
    }

    pub fn finish(mut self) -> Result<(), TaskError> {
        self.spill_rest()
    }
}

impl<'a> PartitionWriter<'a, RunBuilder> {
    /// A writer for records that the attempt partitions again and reads back. `exchange` and `depth` select the
    /// hash seed.
    pub fn temporary(
        attempt: &'a AggregationTask,
        exchange: usize,
        depth: u32,
        buckets: Buckets,
        memory: usize,
    ) -> Self {
        let writer = attempt.start_temporary_run(buckets.clone());
        Self {
            attempt,
            partitioner: HashPartitioner::new(buckets, memory, attempt.aggregation.codebook()),
            writer,
            exchange,
            depth,
            whole_buckets: None,
            hashes: Vec::new(),
        }
    }

    pub fn finish(mut self) -> Result<Run, TaskError> {
        self.spill_rest()?;
        Ok(self.writer.finish())
    }

    /// If anything has been spilled, spills the rest too and returns the run. Otherwise all records are still in
    /// the buffer.
    pub fn take_spilled(&mut self) -> Result<Option<Run>, TaskError> {
        if !self.writer.has_spilled() {
            return Ok(None);
        }
        self.spill_rest()?;
        let next = self.attempt.start_temporary_run(self.partitioner.buffer.buckets().clone());
        Ok(Some(std::mem::replace(&mut self.writer, next).finish()))
    }

    /// Copies a block that is already sorted into this writer's buckets. Returns false only if the block is larger
    /// than the whole buffer.
    pub fn push_block(&mut self, block: &RowBlock) -> Result<bool, TaskError> {
        if self.partitioner.buffer.restore(block) {
            return Ok(true);
        }
        self.writer.spill(&mut self.partitioner)?;
        Ok(self.partitioner.buffer.restore(block))
    }

    /// Empties the writer, and gives it new buckets.
    pub fn restart(&mut self, buckets: Buckets) {
        self.partitioner.reset(buckets.clone());
        self.writer = self.attempt.start_temporary_run(buckets);
    }
}

impl<S: SpillSink> PartitionWriter<'_, S> {
    pub fn push(&mut self, kind: RecordKindId, batch: &ColumnarBatch) -> Result<(), TaskError> {
        // The two forms of a row have one hash, even if only one of them has a preset.
        let other_form = self.attempt.aggregation.grouping.other_form(kind);
        let codebook = self.partitioner.codebook();
        let Some(preset) = codebook.preset(kind).or_else(|| codebook.preset(other_form?)) else {
            return self.push_by_form(kind, batch);
        };
        assert_eq!(self.depth, 0, "a kind with a preset has only the exchange's own hash");
        self.attempt.report_progress();
        preset.hash(batch, &mut self.hashes);
        let batch = &self.writer.select(batch, &mut self.hashes);
        self.writer.add(&mut self.partitioner, kind, batch, &self.hashes)
    }

    /// Adds the chosen records of each form of some rows. All forms have the same rows, and so the same hashes.
    pub fn push_forms(&mut self, forms: &[(RecordKindId, &ColumnarBatch, &[bool])]) -> Result<(), TaskError> {
        let codebook = self.partitioner.codebook();
        let Some((preset, rows)) =
            forms.iter().find_map(|&(kind, rows, _)| Some((codebook.preset(kind)?, rows)))
        else {
            return forms.iter().try_for_each(|&(kind, rows, is_chosen)| {
                self.push(kind, &rows.take(&all_rows_where(is_chosen, |is_chosen| is_chosen)))
            });
        };
        self.attempt.report_progress();
        preset.hash(rows, &mut self.hashes);
        forms.iter().try_for_each(|&(kind, rows, is_chosen)| {
            self.writer.add_chosen(&mut self.partitioner, kind, rows, &self.hashes, is_chosen)
        })
    }

    fn push_by_form(&mut self, kind: RecordKindId, batch: &ColumnarBatch) -> Result<(), TaskError> {
        let grouping = &self.attempt.aggregation.grouping;
        let parts =
            self.partitioner.codebook().uses_classes.then(|| grouping.split_by_form(kind, batch)).flatten();
        let parts = parts.as_deref().unwrap_or(std::slice::from_ref(batch));
        parts.iter().try_for_each(|part| self.push_by(self.routing_vectors(kind, part), kind, part))
    }

    /// Returns whether [`Self::push`] would keep each record, if the run has a pass and the kind has a preset.
    pub fn are_in_pass(&mut self, kind: RecordKindId, batch: &ColumnarBatch) -> Option<Vec<bool>> {
        self.partitioner.codebook().preset(kind)?.hash(batch, &mut self.hashes);
        self.writer.are_in_pass(&self.hashes)
    }

    /// A task that partitions its range again must be able to divide one group's values.
    fn routing_vectors<'b>(&self, kind: RecordKindId, batch: &'b ColumnarBatch) -> &'b [ColumnVector] {
        let AggregationContext { physical, grouping, .. } = self.attempt.aggregation;
        if physical.gathers_values
            && self.depth == 0
            && let RecordKind::Partials { set } = grouping.kind(kind)
            && let Some(value) = grouping.ranked_word(set)
        {
            return &batch.vectors[..value];
        }
        grouping.routing_vectors(kind, batch)
    }

    /// Adds records by the hash of the `routing` columns. Their record kind must have no preset.
    pub fn push_by(
        &mut self,
        routing: &[ColumnVector],
        kind: RecordKindId,
        batch: &ColumnarBatch,
    ) -> Result<(), TaskError> {
        self.attempt.report_progress();
        let first_form = self.attempt.aggregation.grouping.other_form(kind).filter(|other| other.0 < kind.0);
        let seed =
            self.attempt.aggregation.physical.seed(self.exchange, self.depth, first_form.unwrap_or(kind));
        hash_vectors(routing, batch.rows, seed, &mut self.hashes);
        if self.depth == 0 && !routing.is_empty() {
            self.attempt.aggregation.grouping.cluster_by_set(kind, &mut self.hashes);
        }
        let batch = &self.writer.select(batch, &mut self.hashes);
        if batch.rows == 0 {
            return Ok(());
        }
        // Only rows gain from sub-buckets. Other records would merely be cut into many small blocks.
        if let Some(buckets) = &self.whole_buckets
            && !matches!(self.attempt.aggregation.grouping.kind(kind), RecordKind::Rows { .. })
        {
            self.hashes.iter_mut().for_each(|hash| *hash = buckets.min_hash(buckets.bucket_of(*hash)));
        }
        self.writer.add(&mut self.partitioner, kind, batch, &self.hashes)
    }

    /// Adds a block's rows without decoding them. Returns false, and adds nothing, unless they are in a preset's
    /// layout.
    pub fn forward(&mut self, block: RowBlock) -> Result<bool, TaskError> {
        self.writer.forward(&mut self.partitioner, block)
    }

    /// Ends the run with what is left in the buffer.
    fn spill_rest(&mut self) -> Result<(), TaskError> {
        self.writer.spill(&mut self.partitioner)?;
        self.attempt.count_spill(self.writer.file_bytes());
        Ok(())
    }
}

/// A task's output: a combiner, followed by a partition writer for the next level.
pub struct ShuffleWriter<'a> {
    pub combiner: CascadingCombiner<'a>,
    pub partition_writer: PartitionWriter<'a, OutputSink<'a>>,
}

impl<'a> ShuffleWriter<'a> {
    /// A writer for the tasks at `level` of `exchange`. All records must fall in `ranges`, if that is given.
    pub fn new(
        attempt: &'a AggregationTask,
        exchange: usize,
        level: usize,
        ranges: Option<HashRanges>,
        budget: OperatorBudgets,
    ) -> Result<Self, TaskError> {
        Ok(Self {
            combiner: CascadingCombiner::new(
                &attempt.aggregation.grouping,
                attempt.combiner(CombinerRole::Output, budget.combiner),
            ),
            partition_writer: PartitionWriter::output(attempt, exchange, level, ranges, budget.buffer)?,
        })
    }

    pub fn add(&mut self, kind: RecordKind, batch: &ColumnarBatch) -> Result<(), TaskError> {
        let id = self.partition_writer.attempt.aggregation.grouping.id(kind);
        match kind {
            _ if batch.rows == 0 => Ok(()),
            RecordKind::Rows { .. } => self.partition_writer.push(id, batch),
            _ => self.combiner.add(id, batch, &mut |id, batch| self.partition_writer.push(id, &batch)),
        }
    }

    /// Adds the same input rows to some sets, which must be all the aggregated ones at least. `records_of` makes a set's
    /// records, if it has any.
    pub fn add_to_sets(
        &mut self,
        sets: Range<usize>,
        records_of: impl Fn(usize) -> Option<(RecordKind, ColumnarBatch)>,
    ) -> Result<(), TaskError> {
        let Self { combiner, partition_writer } = self;
        let grouping = &partition_writer.attempt.aggregation.grouping;
        let mut emit = |id, batch: ColumnarBatch| partition_writer.push(id, &batch);
        for set in sets {
            if !combiner.is_derived(set)
                && let Some((kind, batch)) = records_of(set).filter(|(_, batch)| batch.rows > 0)
            {
                combiner.add_with_descendants(grouping.id(kind), &batch, &mut emit)?;
            }
        }
        Ok(())
    }

    /// Adds all the records of the reader's next span. Rows that cannot be combined are not decoded.
    pub fn add_span(&mut self, reader: &mut ShuffleReader, span: &Range<u32>) -> Result<(), TaskError> {
        let grouping = &self.partition_writer.attempt.aggregation.grouping;
        let mut decoder = RowDecoder::new(BATCH_ROWS, BATCH_BYTES);
        reader.read_blocks(span, |block| match self.partition_writer.forward(block)? {
            true => Ok(()),
            false => decoder.feed(block, &mut |id, batch| self.add(grouping.kind(id), &batch)),
        })?;
        decoder.flush(&mut |id, batch| self.add(grouping.kind(id), &batch))
    }

    /// Adds the measures that some rows carry, if they carry any, to every grouping set.
    pub fn add_measures(&mut self, column: usize, rows: &ColumnarBatch) -> Result<(), TaskError> {
        let grouping = &self.partition_writer.attempt.aggregation.grouping;
        let rows = &grouping.unpacked_rows(column, rows);
        // Each set is owed the measures of other rows, so none can be derived from another.
        if grouping.common_groups().is_some() {
            return (0..grouping.sets()).try_for_each(|set| {
                grouping
                    .measures_of(column, set, rows)
                    .try_for_each(|partials| self.add(RecordKind::Partials { set }, &partials))
            });
        }
        self.add_to_sets(0..grouping.sets(), |set| {
            Some((RecordKind::Partials { set }, grouping.measures_of(column, set, rows).next()?))
        })
    }

    /// Empties the combiner, and returns the writer with fresh layouts, for partials that are unlike all before them.
    pub fn after_combined(&mut self) -> Result<&mut PartitionWriter<'a, OutputSink<'a>>, TaskError> {
        self.combiner.flush(&mut |id, batch| self.partition_writer.push(id, &batch))?;
        self.partition_writer.partitioner.forget_layouts();
        Ok(&mut self.partition_writer)
    }

    pub fn finish(mut self) -> Result<(), TaskError> {
        self.combiner.flush(&mut |id, batch| self.partition_writer.push(id, &batch))?;
        self.partition_writer.finish()
    }
}
