//! A block of encoded rows that share a record kind, a bucket and a layout.

use std::rc::Rc;

use tidewater_types::TaskError;

use crate::columns::ColumnCodec;
use crate::sorted::BlockSorter;
use crate::{RecordKindId, RowLayout};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CorruptBlock(pub &'static str);

impl From<CorruptBlock> for TaskError {
    fn from(corrupt: CorruptBlock) -> Self {
        Self::Local(format!("spilled data is corrupt: {}", corrupt.0))
    }
}

/// A block's bytes are not trusted. Decoding any bytes gives rows or an error, and never a panic.
#[derive(Clone, Copy)]
pub struct RowBlock<'a> {
    pub kind: RecordKindId,
    pub bucket: u32,
    pub layout: &'a Rc<RowLayout>,
    pub rows: &'a [u8],
}

impl RowBlock<'_> {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }
}

/// Converts a block's rows to a denser form, which depends on their layout, and back. It holds only scratch space.
#[derive(Default)]
pub struct BlockCodec {
    columns: ColumnCodec,
    sorter: BlockSorter,
}

impl BlockCodec {
    /// About the most scratch space that the blocks of a run's writer take.
    pub const MEMORY: usize = 1 << 20;

    /// Returns the dense form of some whole rows, or `None` if they have none that is shorter.
    pub fn pack(&mut self, layout: &RowLayout, rows: &[u8]) -> Option<&[u8]> {
        match layout.words() {
            Some(words) => self.columns.pack(words, rows),
            None => self.sorter.sort(layout, rows),
        }
    }

    /// Returns an ordinary block with the rows of a dense one.
    pub fn unpack<'a>(&'a mut self, block: RowBlock<'a>) -> Result<RowBlock<'a>, CorruptBlock> {
        match block.layout.words() {
            Some(words) => self.columns.unpack(words, block),
            None => self.sorter.expand(block),
        }
    }
}
