//! Appends rows to contiguous columns, which grow in place.

use std::ops::Range;

use arrow::array::NullBufferBuilder;
use arrow::buffer::{Buffer, ScalarBuffer};
use arrow::datatypes::ToByteSlice;

use crate::column::{Column, Strings, Values};
use crate::match_values;
use crate::page_vec::PageVec;
use crate::rows::Rows;
use crate::value::Value;

pub struct RowsBuilder {
    /// No rows, in the columns' layouts.
    layout: Rows,
    columns: Vec<ColumnBuilder>,
    count: usize,
    bytes: usize,
}

struct ColumnBuilder {
    bytes: PageVec<u8>,
    /// Only strings use them.
    offsets: PageVec<i32>,
    nulls: NullBufferBuilder,
}

impl RowsBuilder {
    /// A builder for rows with the same layout as these.
    pub fn like(rows: &Rows) -> Self {
        let column = |_| ColumnBuilder {
            bytes: PageVec::with_len(0),
            offsets: PageVec::filled(0, 1),
            nulls: NullBufferBuilder::new(0),
        };
        Self {
            layout: rows.take(&[]),
            columns: rows.columns.iter().map(column).collect(),
            count: 0,
            bytes: 0,
        }
    }

    /// The most memory that a builder takes for rows of this size.
    pub fn memory_for(bytes: usize) -> usize {
        bytes + bytes / 4
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.columns.len() * self.count.div_ceil(8)
    }

    pub fn append(&mut self, rows: &Rows) {
        self.append_range(rows, 0..rows.count);
    }

    pub fn append_range(&mut self, rows: &Rows, range: Range<usize>) {
        self.count += range.len();
        for (builder, column) in self.columns.iter_mut().zip(&rows.columns) {
            let bytes = match_values!(&column.values,
                numbers => numbers[range.clone()].to_byte_slice(),
                strings => builder.append_offsets(strings, range.clone()),
            );
            builder.bytes.grow(bytes.len()).copy_from_slice(bytes);
            let has_offsets = matches!(column.values, Values::Strings(_));
            self.bytes += bytes.len() + usize::from(has_offsets) * range.len() * size_of::<i32>();
            match &column.nulls {
                Some(nulls) => builder.nulls.append_buffer(&nulls.slice(range.start, range.len())),
                None => builder.nulls.append_n_non_nulls(range.len()),
            }
        }
    }

    /// Returns the rows so far, and starts again without any.
    pub fn finish(&mut self) -> Rows {
        fn like<T: Value>(_: &ScalarBuffer<T>, bytes: Buffer) -> Values {
            T::wrap(bytes.into())
        }
        let Self { layout, columns, count, .. } = std::mem::replace(self, Self::like(&self.layout));
        let finish = |(mut builder, layout): (ColumnBuilder, Column)| {
            let bytes = builder.bytes.into_buffer().into_inner();
            let values = match_values!(&layout.values,
                numbers => like(numbers, bytes),
                _ => Values::Strings(Strings { offsets: builder.offsets.into_buffer(), bytes }),
            );
            Column { values, nulls: builder.nulls.finish() }
        };
        Rows { count, columns: columns.into_iter().zip(layout.columns).map(finish).collect() }
    }
}

impl ColumnBuilder {
    /// Returns the bytes that must be appended next.
    fn append_offsets<'a>(&mut self, strings: &'a Strings, rows: Range<usize>) -> &'a [u8] {
        let offsets = &strings.offsets[rows.start..=rows.end];
        let bytes = &strings.bytes[offsets[0] as usize..offsets[rows.len()] as usize];
        assert!(self.bytes.len() + bytes.len() <= i32::MAX as usize, "a workspace has under 2 GiB");
        let shift = self.bytes.len() as i32 - offsets[0];
        for (to, from) in self.offsets.grow(rows.len()).iter_mut().zip(&offsets[1..]) {
            *to = from + shift;
        }
        bytes
    }
}
