//! Input and output files.

mod open;
mod schema;
mod writer;

use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_model::{ByteCount, Failure, Format, Input, InputFile, Split, TaskError};

pub use open::{Open, Paths, ReadAt};
pub use schema::{conform, decode_schema, encode_schema};
pub use writer::ResultWriter;

/// A table's files and its columns, with their logical types.
#[derive(Clone, Debug)]
pub struct Source {
    pub format: Format,
    pub files: Vec<InputFile>,
    pub schema: SchemaRef,
}

#[derive(Clone, Debug)]
pub struct Sample {
    pub batches: Vec<RecordBatch>,
    pub estimated_rows: u64,
    /// About how much of the whole input a scan of these columns reads.
    pub column_bytes: ByteCount,
}

pub fn pin(_path: &str) -> Result<Source, Failure> {
    todo!()
}

pub fn cut(_source: &Source, _split_size: ByteCount, _open: &dyn Open) -> Result<Input, Failure> {
    todo!()
}

pub fn sample(
    _source: &Source,
    _columns: &SchemaRef,
    _rows: usize,
    _open: &dyn Open,
) -> Result<Sample, Failure> {
    todo!()
}

pub struct Scan;

pub fn scan(
    _input: &Input,
    _split: Split,
    _columns: SchemaRef,
    _memory: usize,
    _open: Arc<dyn Open>,
) -> Scan {
    todo!()
}

impl Scan {
    /// Where a dictionary too large for memory goes, as a file with no name.
    pub fn spilling_to(self, _folder: &Path) -> Self {
        self
    }
}

impl Iterator for Scan {
    type Item = Result<RecordBatch, TaskError>;

    fn next(&mut self) -> Option<Self::Item> {
        todo!()
    }
}
