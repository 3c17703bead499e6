//! The external merge sort (Knuth, TAOCP volume 3, section 5.4).
//!
//! Rows collect in a buffer, which is sorted and spilled when it is full. Whenever a fan-in of runs have been through the
//! same number of merges, they are merged again, so few files are ever open.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_batch::{MAX_BATCH_ROWS, Rows, RowsBuilder, SizeLimit, Workspace};
use tidewater_expr::relation::{PartitionTop, Ranking, SortColumn};
use tidewater_types::{Failure, TaskError};

use crate::keys::RowOrder;
use crate::permutation::SortedBuffer;
use crate::runs::{Merge, SortedRun};
use crate::top::{Thresholds, TopFilter};

const MAX_FAN_IN: usize = 64;
/// The thresholds may take this share of the memory, and so may those that will replace them.
const THRESHOLDS_SHARE: usize = 32;
/// After pruning has kept most rows, the buffer grows by this factor before the next try.
const PRUNING_BACKOFF: usize = 8;

pub struct Sorter<'a> {
    schema: SchemaRef,
    order: RowOrder,
    workspace: Workspace<'a>,
    buffer: RowsBuilder,
    /// Those with the fewest merges come last.
    runs: Vec<SortedRun>,
    /// The rows to keep, and how many keys are those of their partition.
    top: Option<(PartitionTop, usize)>,
    thresholds: Option<Thresholds>,
    /// The buffer is pruned once it has this many rows.
    pruning_rows: usize,
}

/// The rows in order. As an iterator, it yields batches with the sorter's schema.
pub struct Sorted<'a> {
    schema: SchemaRef,
    order: RowOrder,
    workspace: Workspace<'a>,
    buffer: Option<SortedBuffer>,
    merge: Merge,
    filter: Option<TopFilter>,
}

impl<'a> Sorter<'a> {
    pub fn new(schema: SchemaRef, keys: &[SortColumn], workspace: &Workspace<'a>) -> Result<Self, Failure> {
        let order = RowOrder::new(&schema, keys);
        Self::in_order(schema, order, workspace)
    }

    pub fn in_order(schema: SchemaRef, order: RowOrder, workspace: &Workspace<'a>) -> Result<Self, Failure> {
        Ok(Self {
            order,
            buffer: RowsBuilder::like(&Rows::empty(&schema)?),
            schema,
            workspace: workspace.clone(),
            runs: Vec::new(),
            top: None,
            thresholds: None,
            pruning_rows: usize::MAX,
        })
    }

    /// Leaves rows with equal keys in any order, for a reader whose output does not depend on that.
    pub fn without_tie_breaker(self) -> Self {
        Self { order: self.order.without_tie_breaker(), ..self }
    }

    /// Keeps the first `limit` rows, which is a query's offset plus its limit.
    pub fn with_limit(self, limit: u64) -> Self {
        self.with_top(0, PartitionTop { ranking: Ranking::RowNumber, limit })
    }

    /// Keeps the first rows of each partition, whose keys are the first `partition_keys` of the sort.
    pub fn with_top(mut self, partition_keys: usize, top: PartitionTop) -> Self {
        self.top = Some((top, partition_keys));
        self.pruning_rows = (top.limit as usize).saturating_mul(2).max(self.min_pruning_rows());
        self
    }

    /// A batch without rows may lack columns too.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<(), TaskError> {
        Rows::for_each_piece(batch, &self.schema.clone(), self.workspace.batch_limit(), |rows| {
            self.push_rows(rows)
        })
    }

    /// The rows should be within the workspace's limit on a batch.
    pub fn push_rows(&mut self, mut rows: Rows) -> Result<(), TaskError> {
        if let Some(contenders) = self.thresholds.as_ref().map(|thresholds| thresholds.contenders(&rows))
            && contenders.len() < rows.count
        {
            rows = rows.take(&contenders);
        }
        let bytes =
            SortedBuffer::memory_for(self.buffer.count() + rows.count, self.buffer.bytes() + rows.bytes());
        if bytes > self.usable_bytes() && self.buffer.count() > 0 {
            self.spill()?;
        }
        self.buffer.append(&rows);
        // Pruning copies the rows that it keeps.
        if self.buffer.count() >= self.pruning_rows && bytes <= self.usable_bytes() / 2 {
            self.prune()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Sorted<'a>, TaskError> {
        if self.runs.is_empty() {
            return Ok(self.sort_buffer(false));
        }
        self.spill()?;
        while let Some(excess @ 1..) = self.runs.len().checked_sub(self.fan_in()) {
            self.merge_last(self.fan_in().min(excess + 1))?;
        }
        let runs = std::mem::take(&mut self.runs);
        Ok(self.merged(runs))
    }

    /// The rest is for the thresholds and for batches.
    fn usable_bytes(&self) -> usize {
        self.workspace.memory() / 8 * 7
    }

    fn has_partitions(&self) -> bool {
        self.top.is_some_and(|(_, partition_keys)| partition_keys > 0)
    }

    /// With partitions, pruning often finds nothing to drop, so a small input is not worth a try.
    fn min_pruning_rows(&self) -> usize {
        (MAX_BATCH_ROWS * if self.has_partitions() { PRUNING_BACKOFF } else { 1 })
            .min(self.workspace.block_limit().rows)
    }

    fn fan_in(&self) -> usize {
        (self.usable_bytes() / self.runs.iter().map(|run| run.merge_bytes).fold(1, usize::max))
            .clamp(2, MAX_FAN_IN)
    }

    fn merged(&self, runs: Vec<SortedRun>) -> Sorted<'a> {
        Sorted {
            schema: self.schema.clone(),
            order: self.order.clone(),
            workspace: self.workspace.clone(),
            buffer: None,
            merge: Merge::new(runs),
            filter: self.top.map(|(top, partition_keys)| TopFilter::new(top, &self.order, partition_keys)),
        }
    }

    fn sort_buffer(&mut self, finds_thresholds: bool) -> Sorted<'a> {
        let rows = self.buffer.finish();
        let mut sorted = self.merged(Vec::new());
        if finds_thresholds {
            sorted.filter =
                sorted.filter.map(|it| it.collecting(&rows, self.workspace.memory() / THRESHOLDS_SHARE));
        }
        sorted.fill(rows);
        sorted
    }

    fn prune(&mut self) -> Result<(), TaskError> {
        let rows = self.buffer.count();
        let mut sorted = self.sort_buffer(true);
        while let Some(kept) = sorted.next_rows(self.workspace.batch_limit())? {
            self.buffer.append(&kept);
        }
        let has_paid = self.buffer.count() <= rows / 4 * 3;
        self.thresholds = sorted.into_thresholds().filter(|_| has_paid).or(self.thresholds.take());
        self.pruning_rows =
            (self.buffer.count() * if has_paid { 2 } else { PRUNING_BACKOFF }).max(self.min_pruning_rows());
        Ok(())
    }

    fn spill(&mut self) -> Result<(), TaskError> {
        let sorted = self.sort_buffer(!self.has_partitions());
        self.write_run(sorted, 0)?;
        while let Some(first) = self.runs.len().checked_sub(self.fan_in())
            && self.runs[first].level == self.runs[self.runs.len() - 1].level
        {
            self.merge_last(self.fan_in())?;
        }
        Ok(())
    }

    fn merge_last(&mut self, count: usize) -> Result<(), TaskError> {
        let runs = self.runs.split_off(self.runs.len() - count);
        let level = runs[0].level + 1;
        self.write_run(self.merged(runs), level)
    }

    fn write_run(&mut self, mut sorted: Sorted, level: u32) -> Result<(), TaskError> {
        // A merge needs about three times the size of each run's block.
        let limit = self.workspace.with_memory(self.workspace.memory() / 3).block_limit();
        let mut run = SortedRun::new(&Rows::empty(&self.schema)?, level, &self.workspace)?;
        while let Some(block) = sorted.next_rows(limit)? {
            run.push(&block, &self.workspace)?;
        }
        self.thresholds = sorted.into_thresholds().or(self.thresholds.take());
        self.runs.push(run);
        Ok(())
    }
}

impl Sorted<'_> {
    /// The most that it holds from now on.
    pub fn memory_bytes(&self) -> usize {
        self.merge.memory_bytes().max(self.buffer.as_ref().map_or(0, SortedBuffer::memory_bytes))
    }

    /// The next rows, of which there is at least one.
    pub fn next_rows(&mut self, limit: SizeLimit) -> Result<Option<Rows>, TaskError> {
        loop {
            self.workspace.report_progress();
            if let Some(rows) = self.buffer.as_mut().and_then(|buffer| buffer.next_rows(limit)) {
                return Ok(Some(rows));
            }
            self.buffer = None;
            if self.filter.as_ref().is_some_and(TopFilter::is_done) {
                return Ok(None);
            }
            let Some(rows) = self.merge.next_rows(&self.order)? else { return Ok(None) };
            self.fill(rows);
        }
    }

    fn fill(&mut self, rows: Rows) {
        let buffer = self.buffer.insert(SortedBuffer::new(rows, &self.order));
        if let Some(filter) = &mut self.filter {
            buffer.filter(filter, &self.workspace);
        }
    }

    fn into_thresholds(self) -> Option<Thresholds> {
        self.filter?.into_thresholds(self.order)
    }
}

impl Iterator for Sorted<'_> {
    type Item = Result<RecordBatch, TaskError>;

    fn next(&mut self) -> Option<Self::Item> {
        let rows = self.next_rows(self.workspace.batch_limit()).transpose()?;
        Some(rows.map(|rows| rows.into_batch(&self.schema)))
    }
}
