//! The encoders of column chunks, and how each type is encoded.

use std::collections::HashSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::{Compression, Encoding};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use parquet::file::statistics::{Statistics, ValueStatistics};
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::types::{ColumnPath, Type, TypePtr};
use tidewater_nested::{depth, leaves};

use super::checksums::{ChunkPages, RowGroupPages};
use super::wide_decimals::WideDecimalEncoder;
use crate::types::max_value_len;

const PAGE_BYTES: Range<usize> = 4 << 10..1 << 20;
/// A dictionary and statistics each copy a value, and gain little from one that is longer than this.
const MAX_SUMMARISED_BYTES: usize = 64 << 10;

/// The encoder of one column in one row group.
pub enum ColumnEncoder {
    /// It has a writer for each leaf.
    Library(Vec<(ArrowColumnWriter, ChunkPages)>),
    WideDecimals(WideDecimalEncoder),
}

impl ColumnEncoder {
    pub fn write(&mut self, field: &Field, array: &ArrayRef) -> Result<()> {
        match self {
            Self::Library(writers) => compute_leaves(field, array)?
                .iter()
                .zip(writers)
                .try_for_each(|(leaf, (writer, _))| writer.write(leaf)),
            Self::WideDecimals(encoder) => encoder.write(array.as_primitive()),
        }
    }

    pub fn memory_size(&self) -> usize {
        match self {
            Self::Library(writers) => writers.iter().map(|(writer, _)| writer.memory_size()).sum(),
            Self::WideDecimals(encoder) => encoder.memory_size(),
        }
    }

    pub fn append_to(self, row_group: &mut SerializedRowGroupWriter<impl io::Write + Send>) -> Result<()> {
        match self {
            Self::Library(writers) => writers.into_iter().try_for_each(|(writer, pages)| {
                pages.append_to(without_bounds_beside_nan(writer.close()?.close().clone())?, row_group)
            }),
            Self::WideDecimals(encoder) => encoder.append_to(row_group),
        }
    }
}

/// The bounds of floats leave NaN out. Spark does not heed the count of NaNs, and skips those rows if the bounds are equal.
fn without_bounds_beside_nan(mut chunk: ColumnCloseResult) -> Result<ColumnCloseResult> {
    fn counts<T>(all: &ValueStatistics<T>) -> ValueStatistics<T> {
        ValueStatistics::new(None, None, None, all.null_count_opt(), false)
            .with_nan_count(all.nan_count_opt())
    }
    let statistics = match chunk.metadata.statistics().filter(|it| it.nan_count_opt() != Some(0)) {
        Some(Statistics::Float(all)) => Statistics::Float(counts(all)),
        Some(Statistics::Double(all)) => Statistics::Double(counts(all)),
        _ => return Ok(chunk),
    };
    chunk.metadata = chunk.metadata.into_builder().set_statistics(statistics).build()?;
    Ok(chunk)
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
        let fields = schema.fields().clone();
        let leaves = file.schema_descr();
        let pages = Vec::from_iter(leaves.columns().iter().map(|_| ChunkPages::default()));
        let writers = ArrowRowGroupWriterFactory::try_new(&file, schema.into())?
            .with_page_store_factory(Arc::new(RowGroupPages(pages.clone())))
            .create_column_writers(0)?;
        let mut encoders = Vec::from_iter(fields.iter().map(|_| ColumnEncoder::Library(Vec::new())));
        for (leaf, writer) in writers.into_iter().zip(pages).enumerate() {
            let column = leaves.get_column_root_idx(leaf);
            if !fields[column].data_type().is_nested() && WideDecimalEncoder::accepts(&leaves.column(leaf)) {
                encoders[column] =
                    ColumnEncoder::WideDecimals(WideDecimalEncoder::new(leaves.column(leaf), page_bytes));
            } else if let ColumnEncoder::Library(writers) = &mut encoders[column] {
                writers.reserve_exact(1);
                writers.push(writer);
            }
        }
        Ok(encoders)
    }

    /// Returns the page size for each leaf of `columns`, which share the page memory equally.
    fn page_bytes(&self, columns: &Range<usize>) -> usize {
        let count: usize =
            self.schema.fields()[columns.clone()].iter().map(|it| leaves(it.data_type()).len()).sum();
        (self.page_memory / count.max(1)).clamp(PAGE_BYTES.start, PAGE_BYTES.end)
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
        let mut paths = Vec::new();
        self.root.get_fields()[columns.clone()]
            .iter()
            .for_each(|column| add_leaf_paths(column, Vec::new(), &mut paths));
        let may_pack = may_pack(&self.schema);
        let types = self.schema.fields()[columns].iter().flat_map(|field| leaves(field.data_type()));
        paths.into_iter().zip(types).fold(common, |properties, (path, data_type)| match data_type {
            DataType::Utf8 | DataType::Binary => properties.set_column_dictionary_enabled(path, true),
            data_type if is_delta_encoded(data_type) && !may_pack => properties,
            // Packing these is both quicker and smaller than compressing them.
            data_type if is_delta_encoded(data_type) => properties
                .set_column_encoding(path.clone(), Encoding::DELTA_BINARY_PACKED)
                .set_column_compression(path, Compression::UNCOMPRESSED),
            // Wide decimals get no statistics. Comparing them as byte strings is slow, and most of them are
            // sums, which queries rarely filter by.
            DataType::Decimal128(..) => {
                properties.set_column_statistics_enabled(path, EnabledStatistics::None)
            }
            _ => properties,
        })
    }
}

fn add_leaf_paths(column: &Type, mut path: Vec<String>, paths: &mut Vec<ColumnPath>) {
    path.push(column.name().into());
    match column.is_group() {
        true => column.get_fields().iter().for_each(|child| add_leaf_paths(child, path.clone(), paths)),
        false => paths.push(path.into()),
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

/// Only files for Iceberg have field ids. Its vectorized reader for Spark long had no DELTA_BINARY_PACKED.
pub fn may_pack(schema: &Schema) -> bool {
    schema
        .fields()
        .first()
        .is_none_or(|field| field.metadata().get(parquet::arrow::PARQUET_FIELD_ID_META_KEY).is_none())
}

fn is_delta_encoded(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Int32 | Int64 | Date32 | Timestamp(..) | Decimal128(..=18, _))
}

/// The fixed memory of an encoder for this type, however few values it has.
pub fn idle_bytes(data_type: &DataType, may_pack: bool) -> usize {
    const ENCODER_BYTES: usize = 12 << 10;
    const SNAPPY_TABLE_BYTES: usize = 34 << 10;
    const DICTIONARY_TABLE_BYTES: usize = 72 << 10;
    match data_type {
        DataType::Utf8 | DataType::Binary => ENCODER_BYTES + SNAPPY_TABLE_BYTES + DICTIONARY_TABLE_BYTES,
        DataType::List(_) | DataType::Map(..) | DataType::Struct(_) if depth(data_type) > 0 => {
            leaves(data_type).into_iter().map(|leaf| idle_bytes(leaf, may_pack)).sum()
        }
        _ if is_delta_encoded(data_type) && may_pack => ENCODER_BYTES,
        _ => ENCODER_BYTES + SNAPPY_TABLE_BYTES,
    }
}
