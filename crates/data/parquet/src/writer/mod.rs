//! Writing a result as Parquet, in fixed memory.
//!
//! A row group is held in memory until it ends, in one of two ways:
//!
//! - **Encoded**, with an encoder for every column at once. Encoded rows are small, so row groups are long.
//! - **Buffered** as Arrow arrays, and encoded one column at a time when the row group ends. An encoder takes
//!   up to 110 KiB before it has a single value, and keeps several copies of a long string, so this is the way
//!   for results with many columns or with very long rows.
//!
//! The footer stays in memory too, and grows with each column chunk. See [`ResultWriter::is_full`].

mod buffer;
mod checksums;
mod encoder;
mod wide_decimals;

use std::io::Write;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use parquet::arrow::{ArrowSchemaConverter, PARQUET_FIELD_ID_META_KEY, add_encoded_arrow_schema_to_metadata};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{Type, TypePtr};
use tidewater_memory::WriterBudget;
use tidewater_nested::leaves;
use tidewater_types::{ByteCount, Failure, TaskError};

use self::buffer::{ColumnBuffer, value_bytes};
use self::encoder::{ColumnEncoder, Encoders, idle_bytes, may_pack};
use crate::StoredAs;
use crate::statistics_checksum::{self, StatisticsChecksum};
use crate::types::{cast_to_schema, encoded_type, kept_mark, max_value_len};

/// What a writer needs for each column beyond its `memory`, not counting the column's name: the schema in
/// several forms, the headers of buffered arrays, and the footer's entries for the last two row groups.
pub const WRITER_BYTES_PER_COLUMN: usize = 3 << 10;
/// What the footer holds for each column chunk, not counting the column's name.
const CHUNK_METADATA_BYTES: usize = 750;
/// A value of four bytes has about four bits of levels.
const VALUE_BYTES_PER_LEVEL_BYTE: usize = 8;
const MAX_ROW_GROUP_ROWS: usize = 1 << 20;

/// Writes one Parquet file. A row group is held in memory until it ends, so `memory` sets its size.
pub struct ResultWriter<W: Write + Send> {
    file: SerializedFileWriter<W>,
    stored: SchemaRef,
    json_leaves: Vec<(usize, usize)>,
    encoders: Encoders,
    budget: WriterBudget,
    row_group: RowGroup,
    /// The rows of the current row group.
    rows: usize,
    /// An estimate of the levels of its nested columns. The library does not count those of open pages, and a leaf that is
    /// mostly NULL has little else.
    level_bytes: usize,
    /// What each row group adds to the footer in memory.
    metadata_bytes: usize,
}

enum RowGroup {
    /// It has no encoders while it has no rows.
    Encoded(Vec<ColumnEncoder>),
    Buffered(Vec<ColumnBuffer>),
}

impl RowGroup {
    fn buffered(schema: &Schema) -> Self {
        Self::Buffered(schema.fields().iter().map(|_| ColumnBuffer::default()).collect())
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Encoded(writers) => writers.iter().map(ColumnEncoder::memory_size).sum(),
            Self::Buffered(buffers) => buffers.iter().map(ColumnBuffer::bytes).sum(),
        }
    }
}

impl<W: Write + Send> ResultWriter<W> {
    pub fn new(out: W, schema: SchemaRef, memory: usize) -> Result<Self, TaskError> {
        let is_kept = |key: &str| {
            key.starts_with(crate::PARTITION_TYPE_PREFIX) || key == crate::reader::BACKUP_DESCRIPTION_KEY
        };
        let kept = arrow::datatypes::Metadata::from_iter(schema.metadata().iter().filter(|it| is_kept(it.0)));
        let schema =
            Schema::new(Vec::from_iter(schema.fields().iter().map(|it| StoredAs::with_marked_leaves(it))));
        let store = |field: &FieldRef| {
            let mut stored = Field::new(field.name(), encoded_type(field), true);
            for key in [PARQUET_FIELD_ID_META_KEY, crate::DECLARED_TYPE_KEY] {
                if let Some(value) = field.metadata().get(key) {
                    stored.metadata_mut().insert(key, value);
                }
            }
            StoredAs::mark(stored, kept_mark(field))
        };
        let stored =
            Arc::new(Schema::new_with_metadata(schema.fields().iter().map(store).collect::<Vec<_>>(), kept));
        let root = parquet_schema(&schema, &stored).map_err(failed)?;
        let properties = WriterProperties::builder().set_offset_index_disabled(true);
        let mut properties = properties.set_key_value_metadata(calendar_keys(&stored)).build();
        add_encoded_arrow_schema_to_metadata(&stored, &mut properties);
        let file = SerializedFileWriter::new(out, root.clone(), properties.into()).map_err(failed)?;
        let fields = stored.fields().iter();
        let idle_bytes: usize =
            fields.clone().map(|field| idle_bytes(field.data_type(), may_pack(&stored))).sum();
        let metadata_bytes = fields
            .map(|field| leaves(field.data_type()).len() * (CHUNK_METADATA_BYTES + field.name().len()))
            .sum();
        let budget = WriterBudget::new(memory);
        let row_group = if idle_bytes <= budget.idle_encoders {
            RowGroup::Encoded(Vec::new())
        } else {
            RowGroup::buffered(&stored)
        };
        let encoders = Encoders::new(stored.clone(), root, budget.pages);
        let json_leaves = json_leaves(&schema);
        Ok(Self {
            file,
            stored,
            json_leaves,
            encoders,
            budget,
            row_group,
            rows: 0,
            level_bytes: 0,
            metadata_bytes,
        })
    }

    /// Writes a batch that has the schema's types, or the physical types that a scan returns for them.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<(), TaskError> {
        let batch = cast_to_schema(batch, &self.stored)?;
        self.json_leaves
            .iter()
            .try_for_each(|&(column, leaf)| crate::types::check_json(&batch, column, leaf))?;
        self.write_stored(&batch).map_err(failed)
    }

    fn write_stored(&mut self, batch: &RecordBatch) -> ParquetResult<()> {
        let rows = batch.num_rows();
        if rows == 0 {
            return Ok(());
        }
        let longest_row = || batch.columns().iter().map(|column| max_value_len(column)).sum::<usize>();
        if matches!(self.row_group, RowGroup::Encoded(_)) && longest_row() > self.budget.encoded_row {
            self.end_row_group()?;
            self.row_group = RowGroup::buffered(&self.stored);
        }
        let pieces = match self.row_group {
            RowGroup::Encoded(_) => {
                batch.columns().iter().map(value_bytes).sum::<usize>() / self.budget.pages + 1
            }
            RowGroup::Buffered(_) => 1,
        };
        let step = rows.div_ceil(pieces);
        for start in (0..rows).step_by(step) {
            self.add(&batch.slice(start, step.min(rows - start)))?;
            if self.row_group_bytes() > self.budget.row_group || self.rows >= MAX_ROW_GROUP_ROWS {
                self.end_row_group()?;
            }
        }
        Ok(())
    }

    fn add(&mut self, batch: &RecordBatch) -> ParquetResult<()> {
        self.rows += batch.num_rows();
        match &mut self.row_group {
            RowGroup::Encoded(writers) => {
                if writers.is_empty() {
                    *writers = self.encoders.for_all_columns(batch.columns())?;
                }
                let nested = batch.columns().iter().filter(|column| column.data_type().is_nested());
                self.level_bytes += nested.map(value_bytes).sum::<usize>() / VALUE_BYTES_PER_LEVEL_BYTE;
                let mut columns = writers.iter_mut().zip(self.stored.fields()).zip(batch.columns());
                columns.try_for_each(|((writer, field), array)| writer.write(field, array))
            }
            RowGroup::Buffered(buffers) => buffers
                .iter_mut()
                .zip(batch.columns())
                .try_for_each(|(buffer, array)| Ok(buffer.push(array)?)),
        }
    }

    fn end_row_group(&mut self) -> ParquetResult<()> {
        if std::mem::take(&mut self.rows) == 0 {
            return Ok(());
        }
        self.level_bytes = 0;
        let mut row_group = self.file.next_row_group()?;
        match &mut self.row_group {
            RowGroup::Encoded(writers) => {
                writers.drain(..).try_for_each(|writer| writer.append_to(&mut row_group))?
            }
            RowGroup::Buffered(buffers) => {
                for (column, buffer) in buffers.iter_mut().enumerate() {
                    let arrays = buffer.take();
                    let mut writer = self.encoders.for_column(column, &arrays)?;
                    for array in arrays {
                        writer.write(self.stored.field(column), &array)?;
                    }
                    writer.append_to(&mut row_group)?;
                }
            }
        }
        row_group.close().map(drop)
    }

    /// The memory that the current row group holds.
    pub fn row_group_bytes(&self) -> usize {
        if self.rows == 0 { 0 } else { self.row_group.bytes() + self.level_bytes }
    }

    /// Ends the current row group early.
    pub fn flush(&mut self) -> Result<(), TaskError> {
        self.end_row_group().map_err(failed)
    }

    /// The size of the row groups that have ended.
    pub fn size(&self) -> ByteCount {
        ByteCount(self.file.bytes_written() as u64)
    }

    /// Whether the footer has used up its memory. A caller with a memory limit then starts another file.
    pub fn is_full(&self) -> bool {
        let row_groups = self.file.flushed_row_groups().len();
        row_groups.saturating_sub(1) * self.metadata_bytes > self.budget.footer
    }

    /// Writes the footer, and returns the underlying writer.
    pub fn finish(mut self) -> Result<W, TaskError> {
        self.end_row_group().map_err(failed)?;
        let mut checksum = StatisticsChecksum::default();
        for chunk in self.file.flushed_row_groups().iter().flat_map(|row_group| row_group.columns()) {
            let bounds = chunk.statistics().map_or([None; 2], |it| [it.min_bytes_opt(), it.max_bytes_opt()]);
            checksum.add(bounds, chunk.statistics().and_then(|it| it.null_count_opt()));
        }
        self.file
            .append_key_value_metadata(KeyValue::new(statistics_checksum::KEY.into(), checksum.finish()));
        self.file.into_inner().map_err(failed)
    }
}

/// Each is the position of a column, and that of the leaf in it.
fn json_leaves(schema: &Schema) -> Vec<(usize, usize)> {
    let of_column = |(column, field): (usize, &FieldRef)| {
        let leaves = StoredAs::of_leaves(field).into_iter().enumerate();
        leaves.filter(|(_, it)| it.1 == Some(StoredAs::Json)).map(move |(leaf, _)| (column, leaf))
    };
    schema.fields().iter().enumerate().flat_map(of_column).collect()
}

/// Spark takes the dates and times of a file for Gregorian only if it names a Spark from 3.1 on. Otherwise its settings decide.
fn calendar_keys(stored: &Schema) -> Option<Vec<KeyValue>> {
    let mut types = stored.fields().iter().flat_map(|field| leaves(field.data_type()));
    let key = || vec![KeyValue::new("org.apache.spark.version".into(), "3.1.0".to_owned())];
    types.any(|it| matches!(it, DataType::Date32 | DataType::Timestamp(..))).then(key)
}

/// `stored` has the columns of `schema`, with the types of the arrays that are encoded.
fn parquet_schema(schema: &Schema, stored: &Schema) -> ParquetResult<TypePtr> {
    let mut marks = Vec::new();
    schema.fields().iter().for_each(|field| add_marks(field, &mut marks));
    annotate(&ArrowSchemaConverter::new().convert(stored)?.root_schema_ptr(), &mut marks.into_iter())
}

fn add_marks(field: &Field, marks: &mut Vec<Option<StoredAs>>) {
    match field.data_type() {
        DataType::List(inner)
        | DataType::LargeList(inner)
        | DataType::FixedSizeList(inner, _)
        | DataType::Map(inner, _) => {
            add_marks(inner, marks);
        }
        DataType::Struct(fields) => fields.iter().for_each(|field| add_marks(field, marks)),
        _ => marks.push(StoredAs::of(field)),
    }
}

/// `marks` has one entry for each leaf, in order.
fn annotate(part: &TypePtr, marks: &mut dyn Iterator<Item = Option<StoredAs>>) -> ParquetResult<TypePtr> {
    let Type::GroupType { basic_info, fields } = &**part else {
        return marks.next().flatten().map_or(Ok(part.clone()), |mark| mark.annotate(part));
    };
    let fields = fields.iter().map(|field| annotate(field, marks)).collect::<ParquetResult<_>>()?;
    Ok(Type::GroupType { basic_info: basic_info.clone(), fields }.into())
}

/// An I/O error is local to this machine. Any other error would recur on every machine.
fn failed(error: ParquetError) -> TaskError {
    match error {
        ParquetError::External(cause) => TaskError::Local(format!("cannot write the result: {cause}")),
        other => Failure::data(format!("the result cannot be written as Parquet: {other}")).into(),
    }
}
