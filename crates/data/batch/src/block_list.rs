//! The list of some blocks of a [`SpillFile`], which finds the block that has a row.
//!
//! An operator may spill any amount, so the list spills too. It is a B-tree that grows only at its right edge. That edge is
//! in memory, and each full node is a page of the same file.

use std::sync::Mutex;

use tidewater_sys::ALIGN;
use tidewater_types::TaskError;

use crate::rows::Rows;
use crate::spill::{BlockId, CHECKSUM_BYTES, SpillFile};
use crate::workspace::Workspace;

const ENTRY_BYTES: usize = size_of::<[u64; 3]>();
const ENTRIES_PER_NODE: usize = (ALIGN - CHECKSUM_BYTES) / ENTRY_BYTES;

/// Every call must be given the same file.
#[derive(Default)]
pub struct BlockList {
    /// The last node of each level, from the leaves up. A higher level has earlier rows.
    edge: Vec<Vec<Entry>>,
    /// The leaf that was read last.
    cached_leaf: Mutex<Vec<Entry>>,
    end: u64,
}

/// A block of rows, or a node of the level below.
#[derive(Clone, Copy)]
struct Entry {
    first_row: u64,
    block: BlockId,
}

impl BlockList {
    /// The position that follows the last row.
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn push(
        &mut self,
        file: &mut SpillFile,
        rows: &Rows,
        workspace: &Workspace,
    ) -> Result<(), TaskError> {
        self.push_at(file, self.end, rows, workspace)
    }

    /// Writes a block whose first row has this position. It may leave a gap after the earlier blocks.
    pub fn push_at(
        &mut self,
        file: &mut SpillFile,
        first_row: u64,
        rows: &Rows,
        workspace: &Workspace,
    ) -> Result<(), TaskError> {
        assert!(first_row >= self.end, "blocks are written in the order of their rows");
        if rows.count == 0 {
            return Ok(());
        }
        let mut entry = Entry { first_row, block: file.write(rows, workspace)? };
        self.end = first_row + rows.count as u64;
        for node in &mut self.edge {
            node.push(entry);
            if node.len() < ENTRIES_PER_NODE {
                return Ok(());
            }
            let first_row = node[0].first_row;
            let bytes = Vec::from_iter(node.drain(..).flat_map(Entry::to_words).flat_map(u64::to_le_bytes));
            entry = Entry { first_row, block: file.write_bytes(&bytes, workspace)? };
        }
        self.edge.push(vec![entry]);
        Ok(())
    }

    /// Reads the block that has the row at this position, and returns it with the position of its first row.
    pub fn read_at(&self, file: &SpillFile, position: u64) -> Result<(u64, Rows), TaskError> {
        let Entry { first_row, block } = self.find(file, position)?;
        assert!(position - first_row < block.rows.into(), "the list has the row");
        Ok((first_row, file.read(block)?))
    }

    /// Reads all the blocks of a list without gaps.
    pub fn read_all(&self, file: &SpillFile) -> impl Iterator<Item = Result<Rows, TaskError>> {
        let mut position = 0;
        std::iter::from_fn(move || {
            let block = (position < self.end).then(|| self.read_at(file, position))?.map(|(_, rows)| rows);
            position = block.as_ref().map_or(self.end, |rows| position + rows.count as u64);
            Some(block)
        })
    }

    fn find(&self, file: &SpillFile, position: u64) -> Result<Entry, TaskError> {
        let search =
            |node: &[Entry]| node[..node.partition_point(|it| it.first_row <= position)].last().copied();
        let mut leaf = self.cached_leaf.lock().expect("a panic ends the task");
        if let Some(entry) = search(&leaf).filter(|it| position - it.first_row < it.block.rows.into()) {
            return Ok(entry);
        }
        let mut edge = self.edge.iter().enumerate();
        let (level, mut entry) =
            edge.find_map(|(level, node)| Some((level, search(node)?))).expect("the list has the row");
        for _ in 0..level {
            let page = file.read_bytes(entry.block)?;
            let entries = &page.as_chunks().0.as_chunks().0[..ENTRIES_PER_NODE];
            *leaf = entries.iter().map(|words| Entry::from_words(words.map(u64::from_le_bytes))).collect();
            entry = search(&leaf).expect("a node starts where its entry says");
        }
        Ok(entry)
    }
}

impl Entry {
    fn to_words(self) -> [u64; 3] {
        let BlockId { offset, bytes, rows } = self.block;
        [self.first_row, offset, u64::from(bytes) << u32::BITS | u64::from(rows)]
    }

    fn from_words([first_row, offset, sizes]: [u64; 3]) -> Self {
        Self { first_row, block: BlockId { offset, bytes: (sizes >> u32::BITS) as u32, rows: sizes as u32 } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Column, Value};

    #[test]
    fn each_row_is_found_in_three_levels_with_gaps() {
        let temp_dir = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let workspace = Workspace::new(0, temp_dir.path(), || {});
        let block = |first: u64| Rows { count: 2, columns: vec![Column::new(vec![first as i64; 2], None)] };
        let mut file = SpillFile::like(&block(0), &workspace).unwrap();
        let mut list = BlockList::default();
        let starts = (0..(ENTRIES_PER_NODE * (ENTRIES_PER_NODE + 2) + 1) as u64).map(|number| 5 + 3 * number);
        for start in starts.clone() {
            list.push_at(&mut file, start, &block(start), &workspace).unwrap();
            assert_eq!(list.read_at(&file, start).unwrap().0, start);
        }
        assert_eq!(Vec::from_iter(list.edge.iter().map(Vec::len)), [1, 2, 1]);
        for start in starts.rev() {
            let (first_row, rows) = list.read_at(&file, start + 1).unwrap();
            assert_eq!((first_row, i64::unwrap(&rows.columns[0].values)[1]), (start, start as i64));
        }
    }
}
