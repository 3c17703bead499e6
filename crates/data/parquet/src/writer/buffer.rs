//! One column of a row group that has not been encoded yet.

use arrow::array::{Array, ArrayRef};
use arrow::compute::concat;
use arrow::error::ArrowError;

/// Each array is at least this many times as long as the next.
const LENGTH_RATIO: usize = 4;
/// An array of this size is never copied again, since its header no longer matters.
const MAX_MERGED_BYTES: usize = 16 << 10;

/// A batch of a wide result has so few rows that an array's header outweighs its values. So small arrays are
/// merged as they arrive, like the levels of a log-structured merge tree.
#[derive(Default)]
pub struct ColumnBuffer {
    arrays: Vec<ArrayRef>,
    bytes: usize,
}

impl ColumnBuffer {
    pub fn push(&mut self, array: &ArrayRef) -> Result<(), ArrowError> {
        let mut newest = array.clone();
        let is_small = |array: &ArrayRef| value_bytes(array) < MAX_MERGED_BYTES;
        while let Some(older) = self
            .arrays
            .pop_if(|older| older.len() < LENGTH_RATIO * newest.len() && is_small(older) && is_small(&newest))
        {
            self.bytes -= older.get_buffer_memory_size();
            newest = concat(&[&*older, &*newest])?;
        }
        self.bytes += newest.get_buffer_memory_size();
        self.arrays.push(newest);
        Ok(())
    }

    /// The size of the buffers that it keeps alive. A slice counts for the whole array that it was cut from.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn take(&mut self) -> Vec<ArrayRef> {
        std::mem::take(self).arrays
    }
}

/// What an array's own rows take, even if it is a slice of a longer array.
pub fn value_bytes(array: &ArrayRef) -> usize {
    match array.data_type().is_nested() {
        true => tidewater_nested::bytes_of(array),
        false => array.to_data().get_slice_memory_size().unwrap_or(0),
    }
}
