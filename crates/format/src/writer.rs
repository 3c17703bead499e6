//! Writing a result as Parquet, in fixed memory.

use std::io::Write;
use std::sync::Arc;

use arrow::array::{Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding};
use parquet::errors::ParquetError;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;
use tidewater_model::{Failure, TaskError};

use crate::schema::{conform, stored_type};

/// Writes one Parquet file. A row group is held in memory until it ends, so `memory` sets its size.
pub struct ResultWriter<W: Write + Send> {
    writer: ArrowWriter<W>,
    stored: SchemaRef,
    memory: usize,
}

impl<W: Write + Send> ResultWriter<W> {
    pub fn new(out: W, schema: SchemaRef, memory: usize) -> Result<Self, TaskError> {
        let store = |field: &Arc<Field>| Field::new(field.name(), stored_type(field.data_type()), true);
        let stored = Arc::new(Schema::new(schema.fields().iter().map(store).collect::<Vec<_>>()));
        let page_bytes = (memory / 8 / stored.fields().len().max(1)).clamp(4 << 10, 1 << 20);
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_data_page_size_limit(page_bytes)
            .set_dictionary_page_size_limit(page_bytes)
            .set_dictionary_enabled(false)
            // Page statistics and indexes would stay in memory until the file ends.
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(true);
        for field in stored.fields() {
            let column = || ColumnPath::from(field.name().as_str());
            properties = match field.data_type() {
                DataType::Utf8 | DataType::Binary => properties.set_column_dictionary_enabled(column(), true),
                // Packing these is both quicker and smaller than compressing them.
                DataType::Int32
                | DataType::Int64
                | DataType::Date32
                | DataType::Timestamp(..)
                | DataType::Decimal128(..=18, _) => properties
                    .set_column_encoding(column(), Encoding::DELTA_BINARY_PACKED)
                    .set_column_compression(column(), Compression::UNCOMPRESSED),
                // Comparing these as strings of bytes is slow, and they are sums, which nobody looks up.
                DataType::Decimal128(..) => {
                    properties.set_column_statistics_enabled(column(), EnabledStatistics::None)
                }
                _ => properties,
            };
        }
        let writer = ArrowWriter::try_new(out, stored.clone(), Some(properties.build())).map_err(failed)?;
        Ok(Self { writer, stored, memory })
    }

    /// Takes the schema's types, or a scan's forms of them.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<(), TaskError> {
        let (batch, rows) = (conform(batch, &self.stored)?, batch.num_rows());
        let sizes =
            batch.columns().iter().map(|column| column.to_data().get_slice_memory_size().unwrap_or(0));
        let pieces = sizes.sum::<usize>() / (self.memory / 8).max(1) + 1;
        let step = rows.div_ceil(pieces).max(1);
        for start in (0..rows).step_by(step) {
            self.writer.write(&batch.slice(start, step.min(rows - start))).map_err(failed)?;
            if self.writer.memory_size() > self.memory / 4 * 3 {
                self.writer.flush().map_err(failed)?;
            }
        }
        Ok(())
    }

    /// Ends the file, and gives back what it was written to.
    pub fn finish(self) -> Result<W, TaskError> {
        self.writer.into_inner().map_err(failed)
    }
}

/// Trouble with the output is this machine's own. Anything else would happen on every machine.
fn failed(error: ParquetError) -> TaskError {
    match error {
        ParquetError::External(cause) => TaskError::Local(format!("cannot write the result: {cause}")),
        other => Failure::data(format!("the result cannot be written as Parquet: {other}")).into(),
    }
}
