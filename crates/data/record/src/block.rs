//! Encoded rows that share a stream, a bucket and a layout.

use std::rc::Rc;

use tidewater_types::TaskError;

use crate::{Layout, StreamId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Corrupt(pub &'static str);

impl From<Corrupt> for TaskError {
    fn from(corrupt: Corrupt) -> Self {
        Self::Local(format!("spilled data is corrupt: {}", corrupt.0))
    }
}

/// Nothing in it is trusted. Whatever its bytes are, decoding gives rows or an error.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    pub stream: StreamId,
    pub bucket: u32,
    pub layout: &'a Rc<Layout>,
    pub rows: &'a [u8],
}

impl Block<'_> {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// At least its size, were no row shorter than `row_bytes`. Strings count as further rows.
    pub fn size_at_least(&self, row_bytes: usize) -> usize {
        self.rows.len().max(self.rows.len() / self.layout.min_row_bytes() * row_bytes)
    }
}
