//! A block of encoded rows that share a record kind, a bucket and a layout.

use std::rc::Rc;

use tidewater_types::TaskError;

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
