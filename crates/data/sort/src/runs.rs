//! Sorted runs on disk, and their merge.
//!
//! A merge holds one block of each run. No row that is still on disk comes before the least of their last rows, so all
//! rows up to that one are sorted together, in the processor's cache. That is faster than a heap of single rows.

use tidewater_batch::{BlockList, Rows, RowsBuilder, SpillFile, Workspace};
use tidewater_types::TaskError;

use crate::keys::RowOrder;
use crate::permutation::SortedBuffer;

pub struct SortedRun {
    file: SpillFile,
    blocks: BlockList,
    /// The most that a merge needs for one of its blocks.
    pub merge_bytes: usize,
    /// How many merges its rows have been through.
    pub level: u32,
}

#[derive(Default)]
pub struct Merge(Vec<MergeInput>);

struct MergeInput {
    run: SortedRun,
    rows_read: u64,
    block: Rows,
    position: usize,
}

impl SortedRun {
    pub fn new(layout: &Rows, level: u32, workspace: &Workspace) -> Result<Self, TaskError> {
        Ok(Self {
            file: SpillFile::like(layout, workspace)?,
            blocks: BlockList::default(),
            merge_bytes: 0,
            level,
        })
    }

    pub fn push(&mut self, block: &Rows, workspace: &Workspace) -> Result<(), TaskError> {
        self.merge_bytes =
            self.merge_bytes.max(block.bytes() + SortedBuffer::memory_for(block.count, block.bytes()));
        self.blocks.push(&mut self.file, block, workspace)
    }
}

impl Merge {
    pub fn new(runs: Vec<SortedRun>) -> Self {
        Self(
            runs.into_iter()
                .map(|run| MergeInput { run, rows_read: 0, block: Rows::default(), position: 0 })
                .collect(),
        )
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(|input| input.run.merge_bytes).sum()
    }

    /// The next rows, in no order among themselves.
    pub fn next_rows(&mut self, order: &RowOrder) -> Result<Option<Rows>, TaskError> {
        self.0.retain(|input| input.position < input.block.count || input.rows_read < input.run.blocks.end());
        for input in self.0.iter_mut().filter(|input| input.position == input.block.count) {
            (_, input.block) = input.run.blocks.read_at(&input.run.file, input.rows_read)?;
            input.rows_read += input.block.count as u64;
            input.position = 0;
        }
        let blocks = self.0.iter().map(|input| &input.block);
        let Some(bound) = blocks.min_by(|a, b| order.compare(a, a.count - 1, b, b.count - 1)).cloned() else {
            return Ok(None);
        };
        let mut rows = RowsBuilder::like(&bound);
        for MergeInput { block, position, .. } in &mut self.0 {
            let mut unknown = *position..block.count;
            while !unknown.is_empty() {
                let middle = unknown.start.midpoint(unknown.end);
                match order.compare(block, middle, &bound, bound.count - 1).is_le() {
                    true => unknown.start = middle + 1,
                    false => unknown.end = middle,
                }
            }
            rows.append_range(block, std::mem::replace(position, unknown.end)..unknown.end);
        }
        Ok(Some(rows.finish()))
    }
}
