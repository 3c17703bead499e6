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
/// The thresholds may take this share of the memory.
const THRESHOLDS_SHARE: usize = 16;
/// After pruning has kept most rows, the buffer grows by this factor before the next try.
const PRUNING_BACKOFF: usize = 8;

pub struct Sorter<'a> {
    schema: SchemaRef,
    order: RowOrder,
    workspace: Workspace<'a>,
    buffer: RowsBuilder,
    /// Those with the fewest merges come last.
    runs: Vec<SortedRun>,
    filter: Option<TopFilter>,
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
        Ok(Self {
            order: RowOrder::new(&schema, keys),
            buffer: RowsBuilder::like(&Rows::empty(&schema)?),
            schema,
            workspace: workspace.clone(),
            runs: Vec::new(),
            filter: None,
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
    pub fn with_top(self, partition_keys: usize, top: PartitionTop) -> Self {
        let pruning_rows = (top.limit as usize).saturating_mul(2).max(self.min_pruning_rows());
        Self { filter: Some(TopFilter::new(top, &self.order, partition_keys)), pruning_rows, ..self }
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
            return Ok(self.sort_buffer());
        }
        self.spill()?;
        while let Some(excess @ 1..) = self.runs.len().checked_sub(self.fan_in()) {
            self.merge_last(self.fan_in().min(excess + 1))?;
        }
        let runs = std::mem::take(&mut self.runs);
        Ok(self.sorted(None, runs))
    }

    /// The rest is for the thresholds and for batches.
    fn usable_bytes(&self) -> usize {
        self.workspace.memory() / 8 * 7
    }

    fn min_pruning_rows(&self) -> usize {
        MAX_BATCH_ROWS.min(self.workspace.block_limit().rows)
    }

    fn fan_in(&self) -> usize {
        (self.usable_bytes() / self.runs.iter().map(|run| run.merge_bytes).fold(1, usize::max))
            .clamp(2, MAX_FAN_IN)
    }

    fn sorted(&self, buffer: Option<SortedBuffer>, runs: Vec<SortedRun>) -> Sorted<'a> {
        Sorted {
            schema: self.schema.clone(),
            order: self.order.clone(),
            workspace: self.workspace.clone(),
            buffer,
            merge: Merge::new(runs),
            filter: self.filter.clone(),
        }
    }

    fn sort_buffer(&mut self) -> Sorted<'a> {
        let buffer = SortedBuffer::new(self.buffer.finish(), &self.order);
        self.sorted(Some(buffer), Vec::new())
    }

    fn prune(&mut self) -> Result<(), TaskError> {
        let rows = self.buffer.count();
        let sorted = self.sort_buffer();
        let thresholds = sorted.drain(self.workspace.batch_limit(), |kept| {
            self.buffer.append(kept);
            Ok(())
        })?;
        let has_paid = self.buffer.count() <= rows / 4 * 3;
        self.thresholds = thresholds.filter(|_| has_paid).or(self.thresholds.take());
        self.pruning_rows =
            (self.buffer.count() * if has_paid { 2 } else { PRUNING_BACKOFF }).max(self.min_pruning_rows());
        Ok(())
    }

    fn spill(&mut self) -> Result<(), TaskError> {
        let sorted = self.sort_buffer();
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
        self.write_run(self.sorted(None, runs), level)
    }

    fn write_run(&mut self, sorted: Sorted, level: u32) -> Result<(), TaskError> {
        // A merge needs about three times the size of each run's block.
        let limit = self.workspace.with_memory(self.workspace.memory() / 3).block_limit();
        let mut run = SortedRun::new(&Rows::empty(&self.schema)?, level, &self.workspace)?;
        let thresholds = sorted.drain(limit, |block| run.push(block, &self.workspace))?;
        if self.filter.as_ref().is_some_and(|filter| filter.partition.is_empty()) {
            self.thresholds = thresholds.or(self.thresholds.take());
        }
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
        Ok(self.next_with_thresholds(limit)?.map(|(rows, _)| rows))
    }

    fn next_with_thresholds(&mut self, limit: SizeLimit) -> Result<Option<(Rows, Vec<u32>)>, TaskError> {
        while !self.filter.as_ref().is_some_and(TopFilter::is_done) {
            self.workspace.report_progress();
            let Some(rows) = self.buffer.as_mut().and_then(|buffer| buffer.next_rows(limit)) else {
                self.buffer = None;
                let Some(rows) = self.merge.next_rows(&self.order)? else { break };
                self.buffer = Some(SortedBuffer::new(rows, &self.order));
                continue;
            };
            let Some(filter) = &mut self.filter else { return Ok(Some((rows, Vec::new()))) };
            let kept = filter.apply(rows);
            if kept.0.count > 0 {
                return Ok(Some(kept));
            }
        }
        Ok(None)
    }

    /// Visits all rows, and returns as many of their thresholds as fit.
    fn drain(
        mut self,
        limit: SizeLimit,
        mut visit: impl FnMut(&Rows) -> Result<(), TaskError>,
    ) -> Result<Option<Thresholds>, TaskError> {
        let mut thresholds = RowsBuilder::like(&Rows::empty(&self.schema)?);
        while let Some((rows, found)) = self.next_with_thresholds(limit)? {
            visit(&rows)?;
            let bytes = thresholds.bytes() + thresholds.count() * Thresholds::ROW_OVERHEAD_BYTES;
            // The earlier thresholds exist until these replace them.
            if !found.is_empty() && bytes < self.workspace.memory() / THRESHOLDS_SHARE / 2 {
                thresholds.append(&rows.take(&found));
            }
        }
        let filter = self.filter.filter(|_| thresholds.count() > 0);
        Ok(filter.map(|filter| Thresholds::new(thresholds.finish(), filter, self.order)))
    }
}

impl Iterator for Sorted<'_> {
    type Item = Result<RecordBatch, TaskError>;

    fn next(&mut self) -> Option<Self::Item> {
        let rows = self.next_rows(self.workspace.batch_limit()).transpose()?;
        Some(rows.map(|rows| rows.into_batch(&self.schema)))
    }
}
