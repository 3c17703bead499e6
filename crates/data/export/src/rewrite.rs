//! Decodes a task's files, and writes their rows again with other types or in partitions.
//!
//! As in Spark's `FileFormatWriter`, the rows are first sorted by their partition, so that only one file is open at a
//! time. Memory therefore does not grow with the number of partitions. The sort is stable.

use arrow::array::{Array, ArrayRef, BinaryArray, BinaryBuilder, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options, partition};
use arrow::datatypes::{DataType, Field, SchemaRef};
use arrow::error::ArrowError;
use tidewater_datasource::{InputTable, ResultWriter, cast_to_schema, decode_schema, scan_file};
use tidewater_expr::{decimal_to_float, float_to_decimal};
use tidewater_sort::ExternalSorter;
use tidewater_types::{Failure, InputFile, InputFormat, TaskError, ensure_valid};

use crate::length::fit_to_length;
use crate::partition::{PartitionValues, folder_name, format_value};
use crate::staging::{StagedWriter, Stager};
use crate::{ExportContext, ExportOutcome, ExportTask, Rewrite, StagedFile, local_time};

/// The reader, the sorter and the writer each get the memory divided by this. The rest is for batches in flight, and
/// for the part of an upload or the dirty pages of a file.
const MEMORY_SHARES: usize = 5;

pub(crate) fn run(
    task: &ExportTask,
    rewrite: &Rewrite,
    stager: &Stager,
    context: &ExportContext,
) -> ExportOutcome {
    let result_schema = decode_schema(&rewrite.result_schema)?;
    let schema = decode_schema(&rewrite.output_schema)?;
    let keys = &rewrite.partition_columns;
    let columns = schema.fields().len();
    ensure_valid(columns == result_schema.fields().len(), "its schemas differ in length")?;
    ensure_valid(keys.iter().all(|&key| key < columns), "a partition column does not exist")?;

    let memory = context.memory.as_usize() / MEMORY_SHARES;
    let mut batches =
        task.files.iter().flat_map(|file| read(file, &result_schema, memory, context)).map(|batch| {
            (context.report_progress)()?;
            Ok::<_, TaskError>(cast_exactly(&cast_to_schema(&batch?, &result_schema)?, &schema)?)
        });
    let mut output = PartitionedWriter { task, keys, stager, memory, open: None, staged: Vec::new() };
    if keys.is_empty() {
        // A result with no rows still gets a file, which tells readers its columns.
        output.write_to(PartitionValues::new(), &RecordBatch::new_empty(schema.clone()))?;
        batches.try_for_each(|batch| output.write_to(PartitionValues::new(), &batch?))?;
        return output.finish();
    }

    let mut sorter = ExternalSorter::new(None, memory, context.temp_dir, || _ = (context.report_progress)());
    let mut rows = 0;
    for batch in batches {
        let batch = batch?;
        sorter.push(&sort_keys(&batch, keys, rows)?, &tidewater_sort::encode(&batch)?)?;
        rows += batch.num_rows() as u64;
    }
    for sorted in sorter.finish()? {
        (context.report_progress)()?;
        output.write_sorted(&tidewater_sort::decode(schema.clone(), &sorted?.1)?)?;
    }
    output.finish()
}

fn read(
    file: &InputFile,
    schema: &SchemaRef,
    memory: usize,
    context: &ExportContext,
) -> impl Iterator<Item = Result<RecordBatch, TaskError>> + use<> {
    let table = InputTable::new(InputFormat::Parquet, Vec::new(), schema.clone());
    scan_file(&table, file.clone(), memory, context.opener.clone()).with_spill_dir(context.temp_dir)
}

/// Returns each row's partition values followed by its position, which keeps the order within a partition.
fn sort_keys(batch: &RecordBatch, keys: &[usize], first_row: u64) -> Result<BinaryArray, Failure> {
    let values = tidewater_sort::encode(&batch.project(keys).map_err(internal)?)?;
    let bytes = values.value_data().len() + values.len() * size_of::<u64>();
    let mut sort_keys = BinaryBuilder::with_capacity(values.len(), bytes);
    let mut key = Vec::new();
    for (value, position) in values.iter().flatten().zip(first_row..) {
        key.clear();
        key.extend_from_slice(value);
        key.extend_from_slice(&position.to_be_bytes());
        sort_keys.append_value(&key);
    }
    Ok(sort_keys.finish())
}

fn cast_exactly(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, Failure> {
    let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| {
        let fitted = cast_column(column, field).and_then(|column| fit_to_length(column, field));
        fitted.map_err(|why| {
            Failure::data(format!(
                "column \"{}\" cannot be written as {}: {why}",
                field.name(),
                field.data_type()
            ))
        })
    });
    RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?).map_err(internal)
}

/// A cast may round silently, so its result is cast back and compared.
fn cast_column(column: &ArrayRef, field: &Field) -> Result<ArrayRef, String> {
    let column = &local_time::convert(column, field).map_err(|error| error.to_string())?;
    if !field.is_nullable() && column.logical_null_count() > 0 {
        return Err("it has a NULL, and the table's column is NOT NULL".into());
    } else if column.data_type() == field.data_type() {
        return Ok(column.clone());
    } else if column.data_type().is_nested() {
        let leaf = |values: &ArrayRef, to: &DataType| match values.data_type().is_nested() {
            true => Err(ArrowError::CastError("it has another shape".into())),
            false => cast_column(values, &Field::new("", to.clone(), true)).map_err(ArrowError::CastError),
        };
        return tidewater_nested::convert(column, field.data_type(), &leaf)
            .map_err(|error| error.to_string());
    }
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let is_as_printed = is_float_to_decimal(column.data_type(), field.data_type());
    let convert = |array: &ArrayRef, to: &DataType| match to {
        DataType::Decimal128(..) if is_as_printed => float_to_decimal(array, to).map_err(|it| it.to_string()),
        _ if is_as_printed => decimal_to_float(array, to).map_err(|it| it.to_string()),
        _ => cast_with_options(array, to, &strict).map_err(|it| it.to_string()),
    };
    let converted = convert(column, field.data_type())?;
    if converted.logical_null_count() > column.logical_null_count() {
        return Err("a value is out of its range".into());
    }
    if column.logical_null_count() < column.len()
        && convert(&converted, column.data_type())?.as_ref() != column.as_ref()
    {
        return Err("a value would be rounded. Round it in the query".into());
    }
    Ok(converted)
}

/// Such a column is converted as CAST does it. Arrow's cast scales in floating point, and
/// so invents digits that the cast back does not reveal.
fn is_float_to_decimal(from: &DataType, to: &DataType) -> bool {
    matches!((from, to), (DataType::Float32 | DataType::Float64, DataType::Decimal128(..)))
}

fn internal(error: ArrowError) -> Failure {
    Failure::internal(format!("cannot partition the result: {error}"))
}

/// Writes one file for each partition. The rows of a partition must arrive together.
struct PartitionedWriter<'a> {
    task: &'a ExportTask,
    keys: &'a [usize],
    stager: &'a Stager,
    memory: usize,
    open: Option<OpenPart>,
    staged: Vec<StagedFile>,
}

struct OpenPart {
    partition: PartitionValues,
    writer: ResultWriter<StagedWriter>,
    rows: u64,
}

impl PartitionedWriter<'_> {
    fn write_sorted(&mut self, batch: &RecordBatch) -> Result<(), TaskError> {
        let keys: Vec<_> = self.keys.iter().map(|&key| batch.column(key).clone()).collect();
        for rows in partition(&keys).map_err(internal)?.ranges() {
            let values = keys.iter().map(|column| format_value(column, rows.start));
            let values = values.collect::<Result<_, _>>().map_err(|error| {
                Failure::data(format!("a partition value cannot be written as text: {error}"))
            })?;
            self.write_to(values, &batch.slice(rows.start, rows.len()))?;
        }
        Ok(())
    }

    fn write_to(&mut self, partition: PartitionValues, batch: &RecordBatch) -> Result<(), TaskError> {
        let stored: Vec<_> = (0..batch.num_columns()).filter(|column| !self.keys.contains(column)).collect();
        let rows = batch.project(&stored).map_err(internal)?;
        if self.open.as_ref().is_none_or(|open| open.partition != partition) {
            self.close()?;
            let mut path = String::new();
            for (&key, value) in self.keys.iter().zip(&partition) {
                path += &folder_name(batch.schema_ref().field(key), value.as_deref())?;
                path.push('/');
            }
            let file = self.stager.create(path + &self.task.file_name(), self.task.size())?;
            let writer = ResultWriter::new(file, rows.schema(), self.memory)?;
            self.open = Some(OpenPart { partition, writer, rows: 0 });
        }
        let open = self.open.as_mut().expect("a file was just opened");
        open.rows += rows.num_rows() as u64;
        open.writer.write(&rows)
    }

    fn close(&mut self) -> Result<(), TaskError> {
        if let Some(OpenPart { partition, writer, rows }) = self.open.take() {
            self.staged.push(writer.finish()?.finish(partition, rows)?);
        }
        Ok(())
    }

    fn finish(mut self) -> ExportOutcome {
        self.close()?;
        Ok(self.staged)
    }
}
