//! Divides the rows of one input by the hash of their keys, and spills them.

use tidewater_batch::{
    BlockList, MAX_BATCH_ROWS, PageVec, RowSizes, Rows, RowsBuilder, SpillFile, Workspace, hash_rows,
};
use tidewater_types::TaskError;

use crate::index::TABLE_SEED;
use crate::plan::{Input, Plan};

/// The buffer is this share of the memory.
const BUFFER_SHARE: usize = 6;
const MIN_USUAL_BLOCK_BYTES: usize = 128 << 10;
const MIN_PARTITIONS: usize = 8;
const MAX_PARTITIONS: usize = 64;
/// A row's partition, and its place in the order of the partitions.
const ROW_OVERHEAD_BYTES: usize = size_of::<u8>() + size_of::<u32>();

/// Both inputs of a join are divided in the same way.
#[derive(Clone, Copy)]
pub struct Scheme {
    /// How often the rows have been partitioned before.
    pub level: u32,
    count: usize,
}

pub struct Partitions {
    pub scheme: Scheme,
    pub file: SpillFile,
    pub parts: Vec<Partition>,
}

#[derive(Default)]
pub struct Partition {
    blocks: BlockList,
    pub rows: usize,
    pub bytes: usize,
}

pub struct Partitioner {
    partitions: Partitions,
    keys: Vec<usize>,
    buffer: RowsBuilder,
}

/// Is offered each block with the number of its partition. It returns the rows that must be spilled.
pub type Intercept<'a> = dyn FnMut(usize, Rows) -> Result<Option<Rows>, TaskError> + 'a;

impl Scheme {
    pub fn new(level: u32, workspace: &Workspace) -> Self {
        let count = workspace.memory() / BUFFER_SHARE / MIN_USUAL_BLOCK_BYTES;
        Self { level, count: count.clamp(MIN_PARTITIONS, MAX_PARTITIONS) }
    }
}

impl Partitions {
    pub fn read(&self, partition: usize) -> impl Iterator<Item = Result<Rows, TaskError>> {
        self.parts[partition].blocks.read_all(&self.file)
    }
}

impl Partitioner {
    pub fn new(plan: &Plan, input: &Input, scheme: Scheme, workspace: &Workspace) -> Result<Self, TaskError> {
        let file = SpillFile::like(&input.layout, workspace)?;
        Ok(Self {
            partitions: Partitions {
                scheme,
                file,
                parts: (0..scheme.count).map(|_| Partition::default()).collect(),
            },
            keys: plan.partition_keys(input).to_vec(),
            buffer: RowsBuilder::like(&input.layout),
        })
    }

    pub fn push(
        &mut self,
        rows: &Rows,
        workspace: &Workspace,
        intercept: &mut Intercept,
    ) -> Result<(), TaskError> {
        let bytes = RowsBuilder::memory_for(self.buffer.bytes() + rows.bytes());
        if bytes + (self.buffer.count() + rows.count) * ROW_OVERHEAD_BYTES > workspace.memory() / BUFFER_SHARE
        {
            self.flush(workspace, intercept)?;
        }
        self.buffer.append(rows);
        Ok(())
    }

    pub fn finish(
        mut self,
        workspace: &Workspace,
        intercept: &mut Intercept,
    ) -> Result<Partitions, TaskError> {
        self.flush(workspace, intercept)?;
        Ok(self.partitions)
    }

    fn flush(&mut self, workspace: &Workspace, intercept: &mut Intercept) -> Result<(), TaskError> {
        let rows = self.buffer.finish();
        let (order, ends) = self.order_by_partition(&rows.project(&self.keys));
        let sizes = RowSizes::of(&rows.columns);
        let mut start = 0;
        for (number, (partition, end)) in self.partitions.parts.iter_mut().zip(ends).enumerate() {
            let members = &order[std::mem::replace(&mut start, end)..end];
            for piece in sizes.pieces(members.len(), workspace.block_limit(), |at| members[at] as usize) {
                let Some(block) = intercept(number, rows.take(&members[piece]))? else { continue };
                partition.blocks.push(&mut self.partitions.file, &block, workspace)?;
                partition.rows += block.count;
                partition.bytes += block.bytes();
            }
        }
        Ok(())
    }

    /// A counting sort. It also returns where each partition ends.
    fn order_by_partition(&self, keys: &Rows) -> (PageVec<u32>, [usize; MAX_PARTITIONS]) {
        let Scheme { level, count } = self.partitions.scheme;
        let mut partitions = PageVec::<u8>::with_len(keys.count);
        for (start, partitions) in (0..).step_by(MAX_BATCH_ROWS).zip(partitions.chunks_mut(MAX_BATCH_ROWS)) {
            let hashes =
                hash_rows(&keys.slice(start..start + partitions.len()), TABLE_SEED + 1 + u64::from(level));
            partitions
                .iter_mut()
                .zip(hashes)
                .for_each(|(to, hash)| *to = (((hash >> 32) * count as u64) >> 32) as u8);
        }
        let mut next = [0; MAX_PARTITIONS];
        partitions.iter().for_each(|&partition| next[usize::from(partition)] += 1);
        next.iter_mut().fold(0, |start, rows| start + std::mem::replace(rows, start));
        let mut order = PageVec::with_len(keys.count);
        let places = &mut order[..];
        for (row, &partition) in (0..).zip(partitions.iter()) {
            places[next[usize::from(partition)]] = row;
            next[usize::from(partition)] += 1;
        }
        (order, next)
    }
}
