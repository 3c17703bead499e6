//! The reader of one wanted column, whether it is a leaf or nested.

use arrow::array::ArrayRef;
use tidewater_fileio::Result;

use super::column::ColumnReader;
use super::nested::NestedReader;

/// [`ColumnReader`] describes the methods.
pub(super) enum FieldReader {
    Flat(Box<ColumnReader>),
    Nested(NestedReader),
}

impl FieldReader {
    pub fn skip(&mut self, rows: u64) {
        match self {
            Self::Flat(reader) => reader.skip(rows),
            Self::Nested(reader) => reader.skip(rows),
        }
    }

    pub fn available_rows(&mut self) -> Result<usize> {
        match self {
            Self::Flat(reader) => reader.available_rows(),
            Self::Nested(reader) => reader.available_rows(),
        }
    }

    pub fn read(&mut self, count: usize) -> Result<ArrayRef> {
        match self {
            Self::Flat(reader) => reader.read(count),
            Self::Nested(reader) => reader.read(count),
        }
    }

    pub fn push_back_excess(&mut self, array: &mut ArrayRef, count: usize) {
        match self {
            Self::Flat(reader) => reader.push_back_excess(array, count),
            Self::Nested(reader) => reader.push_back_excess(array, count),
        }
    }

    pub fn largest_dictionaries(&self) -> usize {
        match self {
            Self::Flat(reader) => reader.largest_dictionary,
            Self::Nested(reader) => reader.largest_dictionaries(),
        }
    }
}
