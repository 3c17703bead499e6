//! The sizes of nested values. Arrow's own measures count all the elements of the array that a slice was cut from.

use arrow::array::{Array, AsArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;

use crate::arrays::offsets_and_elements;

const OFFSET_BYTES: usize = size_of::<i32>();

/// About the memory that an array's own rows take.
pub fn bytes_of(array: &dyn Array) -> usize {
    let mut totals = [0; 2];
    add_totals(array, &[0, array.len()], &mut totals);
    totals[1] - totals[0]
}

/// The offsets of strings that are as long as each row is by [`bytes_of`].
pub fn row_offsets(array: &dyn Array) -> OffsetBuffer<i32> {
    let mut totals = vec![0; array.len() + 1];
    add_totals(array, &Vec::from_iter(0..=array.len()), &mut totals);
    OffsetBuffer::from_lengths(totals.windows(2).map(|ends| ends[1] - ends[0]))
}

/// Adds to each total the size of all rows before the position that goes with it, plus some constant.
fn add_totals(array: &dyn Array, positions: &[usize], totals: &mut [usize]) {
    let mut add = |bytes_before: &dyn Fn(usize) -> usize| {
        totals.iter_mut().zip(positions).for_each(|(total, &at)| *total += bytes_before(at));
    };
    let mut add_strings = |offsets: &[i32]| add(&|at| at * OFFSET_BYTES + offsets[at] as usize);
    match array.data_type() {
        DataType::Utf8 => add_strings(array.as_string::<i32>().offsets()),
        DataType::Binary => add_strings(array.as_binary::<i32>().offsets()),
        DataType::Struct(_) => {
            array.as_struct().columns().iter().for_each(|field| add_totals(field, positions, totals))
        }
        _ if let Some((offsets, elements)) = offsets_and_elements(array) => {
            add(&|at| at * OFFSET_BYTES);
            add_totals(elements, &Vec::from_iter(positions.iter().map(|&at| offsets[at] as usize)), totals);
        }
        other => {
            let width = other.primitive_width().unwrap_or(1);
            add(&|at| at * width)
        }
    }
}
