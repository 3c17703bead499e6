//! A k-way merge of sorted spills, which holds one block and one row of each.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;

use super::row::{OwnedSortRow, SortRow};
use super::spill::{SortSpill, SpillReader};

pub struct KWayMerge {
    readers: Vec<SpillReader>,
    /// The next row of each reader that has one.
    heads: BinaryHeap<Reverse<(OwnedSortRow, usize)>>,
}

impl KWayMerge {
    pub fn new(spills: impl Iterator<Item = SortSpill>) -> io::Result<Self> {
        let mut readers: Vec<_> = spills.map(SpillReader::new).collect();
        let mut heads = BinaryHeap::new();
        for (position, reader) in readers.iter_mut().enumerate() {
            let mut row = OwnedSortRow::default();
            if reader.read(&mut row)? {
                heads.push(Reverse((row, position)));
            }
        }
        Ok(Self { readers, heads })
    }

    pub fn first(&self) -> Option<SortRow<'_>> {
        self.heads.peek().map(|Reverse((row, _))| row.row())
    }

    pub fn advance(&mut self) -> io::Result<()> {
        if let Some(mut head) = self.heads.peek_mut() {
            let Reverse((row, reader)) = &mut *head;
            if !self.readers[*reader].read(row)? {
                PeekMut::pop(head);
            }
        }
        Ok(())
    }
}
