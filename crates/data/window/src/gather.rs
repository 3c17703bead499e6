//! Results that are values of other rows. They are copied last, in pieces, because one long string can be the result of
//! every row.

use std::ops::Range;

use arrow::array::{ArrayRef, BooleanArray, Scalar, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use tidewater_batch::NO_ROW;
use tidewater_types::{Failure, TaskError};

use crate::buffer::{Cursor, NO_POSITION, RowBuffer};

pub struct Gather {
    pub column: usize,
    pub positions: Vec<u64>,
    /// One value, which is the result for [`NO_POSITION`] in place of NULL.
    pub default: Option<ArrayRef>,
}

impl Gather {
    /// Adds the length of each result, which must be a string.
    pub fn add_lengths(&self, lengths: &mut [usize], buffer: &mut RowBuffer) -> Result<(), TaskError> {
        let mut cursor = Cursor::new(&[self.column]);
        let default_bytes = self.default.as_ref().map_or(0, |default| default.get_buffer_memory_size());
        for (length, &position) in lengths.iter_mut().zip(&self.positions) {
            *length += match position {
                NO_POSITION => default_bytes,
                _ => cursor.seek(buffer, position).map(|at| cursor.columns[0].strings().get(at).len())?,
            };
        }
        Ok(())
    }

    pub fn values(
        &self,
        rows: Range<usize>,
        data_type: &DataType,
        buffer: &mut RowBuffer,
    ) -> Result<ArrayRef, TaskError> {
        let positions = &self.positions[rows];
        let mut rest = positions;
        let mut parts = Vec::new();
        while let Some(&first) = rest.iter().find(|&&position| position != NO_POSITION) {
            let (start, chunk) = buffer.chunk_at(first)?.expect("a frame has only rows that exist");
            let is_elsewhere = |&position: &u64| {
                (position != NO_POSITION) & (position.wrapping_sub(start) >= chunk.count as u64)
            };
            let near;
            (near, rest) = rest.split_at(rest.iter().position(is_elsewhere).unwrap_or(rest.len()));
            let places =
                Vec::from_iter(near.iter().map(|&position| (position - start).min(NO_ROW.into()) as u32));
            parts.push(chunk.columns[self.column].take_or_null(&places).into_array(data_type));
        }
        let values = match &parts[..] {
            [] => new_null_array(data_type, positions.len()),
            _ => concat(&Vec::from_iter(parts.iter().map(|part| &**part))).map_err(failure)?,
        };
        let Some(default) = &self.default else { return Ok(values) };
        let is_missing = BooleanArray::from(BooleanBuffer::collect_bool(positions.len(), |at| {
            positions[at] == NO_POSITION
        }));
        Ok(zip(&is_missing, &Scalar::new(default), &values).map_err(failure)?)
    }
}

fn failure(error: ArrowError) -> Failure {
    Failure::internal(format!("cannot gather the values of a window: {error}"))
}
