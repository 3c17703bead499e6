//! The encoders of column chunks, and how each type is encoded.

use std::collections::HashSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::{Compression, Encoding};
use parquet::errors::Result;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::types::{ColumnDescPtr, ColumnPath, Type, TypePtr};

use super::checksums::{ChunkPages, RowGroupPages};
use super::wide_decimals::WideDecimalEncoder;
use crate::types::max_value_len;

const PAGE_BYTES: Range<usize> = 4 << 10..1 << 20;
/// A dictionary and statistics each copy a value, and gain little from one that is longer than this.
const MAX_SUMMARISED_BYTES: usize = 64 << 10;

/// The encoder of one column chunk.
pub enum ColumnEncoder {
    Library(Box<ArrowColumnWriter>, ChunkPages),
    WideDecimals(WideDecimalEncoder),
}

impl ColumnEncoder {
    pub fn write(&mut self, field: &Field, array: &ArrayRef) -> Result<()> {
        match self {
            Self::Library(writer, _) => {
                compute_leaves(field, array)?.iter().try_for_each(|leaf| writer.write(leaf))
            }
            Self::WideDecimals(encoder) => encoder.write(array.as_primitive()),
        }
    }

    pub fn memory_size(&self) -> usize {
        match self {
            Self::Library(writer, _) => writer.memory_size(),
            Self::WideDecimals(encoder) => encoder.memory_size(),
        }
    }

    pub fn append_to(self, row_group: &mut SerializedRowGroupWriter<impl io::Write + Send>) -> Result<()> {
        match self {
            Self::Library(writer, pages) => pages.append_to(writer.close()?.close().clone(), row_group),
            Self::WideDecimals(encoder) => encoder.append_to(row_group),
        }
    }
}

pub struct Encoders {
    schema: SchemaRef,
    /// The same schema, as Parquet has it.
    root: TypePtr,
    page_memory: usize,
}

impl Encoders {
    pub fn new(schema: SchemaRef, root: TypePtr, page_memory: usize) -> Self {
        Self { schema, root, page_memory }
    }

    /// Encoders for a row group that starts with these values of each column.
    pub fn for_all_columns(&self, first_values: &[ArrayRef]) -> Result<Vec<ColumnEncoder>> {
        let columns = 0..self.schema.fields().len();
        let mut properties = self.properties(columns.clone());
        for (column, values) in first_values.iter().enumerate() {
            let Some(sample) = StringSample::of(values) else { continue };
            if sample.is_nearly_unique() {
                properties = properties.set_column_dictionary_enabled(self.path(column), false);
                if !sample.is_compressible() {
                    properties =
                        properties.set_column_compression(self.path(column), Compression::UNCOMPRESSED);
                }
            }
        }
        self.create(columns, properties)
    }

    /// An encoder for these values of one column.
    pub fn for_column(&self, column: usize, values: &[ArrayRef]) -> Result<ColumnEncoder> {
        let mut properties = self.properties(column..column + 1);
        if values.iter().any(|array| max_value_len(array) > MAX_SUMMARISED_BYTES) {
            properties = properties
                .set_statistics_enabled(EnabledStatistics::None)
                .set_column_dictionary_enabled(self.path(column), false);
        }
        Ok(self.create(column..column + 1, properties)?.remove(0))
    }

    /// The library makes encoders only for all of a file's columns, so these come from a file that has no
    /// others and is never written.
    fn create(
        &self,
        columns: Range<usize>,
        properties: WriterPropertiesBuilder,
    ) -> Result<Vec<ColumnEncoder>> {
        let types = self.root.get_fields()[columns.clone()].to_vec();
        let root = Type::group_type_builder(self.root.name()).with_fields(types).build()?;
        let file = SerializedFileWriter::new(io::sink(), root.into(), properties.build().into())?;
        let page_bytes = self.page_bytes(&columns);
        let schema = Schema::new(&self.schema.fields()[columns]);
        let pages = Vec::from_iter(schema.fields().iter().map(|_| ChunkPages::default()));
        let writers = ArrowRowGroupWriterFactory::try_new(&file, schema.into())?
            .with_page_store_factory(Arc::new(RowGroupPages(pages.clone())))
            .create_column_writers(0)?;
        let choose =
            |((writer, pages), column): (_, &ColumnDescPtr)| match WideDecimalEncoder::accepts(column) {
                true => ColumnEncoder::WideDecimals(WideDecimalEncoder::new(column.clone(), page_bytes)),
                false => ColumnEncoder::Library(Box::new(writer), pages),
            };
        Ok(writers.into_iter().zip(pages).zip(file.schema_descr().columns()).map(choose).collect())
    }

    /// Returns the page size for each of `columns`, which share the page memory equally.
    fn page_bytes(&self, columns: &Range<usize>) -> usize {
        (self.page_memory / columns.len().max(1)).clamp(PAGE_BYTES.start, PAGE_BYTES.end)
    }

    fn path(&self, column: usize) -> ColumnPath {
        ColumnPath::from(self.schema.field(column).name().as_str())
    }

    fn properties(&self, columns: Range<usize>) -> WriterPropertiesBuilder {
        let page_bytes = self.page_bytes(&columns);
        let common = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_data_page_size_limit(page_bytes)
            .set_dictionary_page_size_limit(page_bytes)
            .set_dictionary_enabled(false)
            // Page statistics and indexes would stay in memory until the file ends.
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(true);
        columns.fold(common, |properties, column| match self.schema.field(column).data_type() {
            DataType::Utf8 | DataType::Binary => {
                properties.set_column_dictionary_enabled(self.path(column), true)
            }
            // Packing these is both quicker and smaller than compressing them.
            data_type if is_delta_encoded(data_type) => properties
                .set_column_encoding(self.path(column), Encoding::DELTA_BINARY_PACKED)
                .set_column_compression(self.path(column), Compression::UNCOMPRESSED),
            // Wide decimals get no statistics. Comparing them as byte strings is slow, and most of them are
            // sums, which queries rarely filter by.
            DataType::Decimal128(..) => {
                properties.set_column_statistics_enabled(self.path(column), EnabledStatistics::None)
            }
            _ => properties,
        })
    }
}

/// The first strings of a column chunk. Ids such as UUIDs gain nothing from a dictionary or from Snappy, and
/// trying both costs several times as much as writing them.
struct StringSample<'a>(Vec<&'a [u8]>);

impl<'a> StringSample<'a> {
    const ROWS: usize = 512;
    const MAX_BYTES: usize = 32 << 10;

    fn of(values: &'a ArrayRef) -> Option<Self> {
        let strings: Vec<_> = match values.data_type() {
            DataType::Utf8 => {
                values.as_string::<i32>().iter().flatten().take(Self::ROWS).map(str::as_bytes).collect()
            }
            DataType::Binary => values.as_binary::<i32>().iter().flatten().take(Self::ROWS).collect(),
            _ => return None,
        };
        (strings.len() == Self::ROWS).then_some(Self(strings))
    }

    /// So few repeats suggest at least 50,000 different strings, which would overflow a dictionary.
    fn is_nearly_unique(&self) -> bool {
        self.0.iter().collect::<HashSet<_>>().len() >= Self::ROWS - 2
    }

    /// Whether Snappy saves an eighth.
    fn is_compressible(&self) -> bool {
        let bytes: Vec<_> = self.0.iter().copied().flatten().copied().take(Self::MAX_BYTES).collect();
        snap::raw::Encoder::new().compress_vec(&bytes).is_ok_and(|packed| packed.len() < bytes.len() / 8 * 7)
    }
}

fn is_delta_encoded(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Int32 | Int64 | Date32 | Timestamp(..) | Decimal128(..=18, _))
}

/// The fixed memory of an encoder for this type, however few values it has.
pub fn idle_bytes(data_type: &DataType) -> usize {
    const ENCODER_BYTES: usize = 12 << 10;
    const SNAPPY_TABLE_BYTES: usize = 34 << 10;
    const DICTIONARY_TABLE_BYTES: usize = 72 << 10;
    match data_type {
        DataType::Utf8 | DataType::Binary => ENCODER_BYTES + SNAPPY_TABLE_BYTES + DICTIONARY_TABLE_BYTES,
        _ if is_delta_encoded(data_type) => ENCODER_BYTES,
        _ => ENCODER_BYTES + SNAPPY_TABLE_BYTES,
    }
}
