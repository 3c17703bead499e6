//! Encoded rows that share a kind, a bucket and a layout.

use std::rc::Rc;

use tidewater_types::TaskError;

use crate::{RowLayout, RecordKindId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CorruptBlock(pub &'static str);

impl From<CorruptBlock> for TaskError {
    fn from(corrupt: CorruptBlock) -> Self {
        Self::Local(format!("spilled data is corrupt: {}", corrupt.0))
    }
}

/// Nothing in it is trusted. Whatever its bytes are, decoding gives rows or an error.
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

    /// At least its size, were no row shorter than `row_bytes`. Strings count as further rows.
    pub fn padded_size(&self, row_bytes: usize) -> usize {
        self.rows.len().max(self.rows.len() / self.layout.min_row_bytes() * row_bytes)
    }
}
