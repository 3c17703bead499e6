//! Decodes a task's files, and writes their rows again with other types or in partitions.
//!
//! Each partition gets one file, whatever the memory. The rows of those that do not fit beside the first ones are sorted by
//! their partition, and written afterwards. The sort is stable.

use arrow::array::{Array, ArrayRef, BinaryArray, BinaryBuilder, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, SchemaRef};
use arrow::error::ArrowError;
use tidewater_datasource::{InputTable, cast_to_schema, decode_schema, scan_file};
use tidewater_expr::{decimal_to_float, float_to_decimal};
use tidewater_sort::ExternalSorter;
use tidewater_types::{Cause, Failure, InputFile, InputFormat, TaskError, ensure_valid};

use crate::length::fit_to_length;
use crate::staging::Stager;
use crate::writer::{PartitionedWriter, internal, take_rows};
use crate::{ExportContext, ExportOutcome, ExportTask, Rewrite, local_time};

/// The reader, the sorter and the writer each get the memory divided by this. The rest is for batches in flight, and
/// for the part of an upload or the dirty pages of a file.
const MEMORY_SHARES: usize = 5;

/// A [`Rewrite`] that has been decoded and checked.
pub(crate) struct Conversion {
    result_schema: SchemaRef,
    schema: SchemaRef,
    pub keys: Vec<usize>,
}

impl Conversion {
    pub fn new(rewrite: &Rewrite) -> Result<Self, TaskError> {
        let result_schema = decode_schema(&rewrite.result_schema)?;
        let schema = decode_schema(&rewrite.output_schema)?;
        let keys = rewrite.partition_columns.clone();
        let columns = schema.fields().len();
        ensure_valid(columns >= result_schema.fields().len(), "its output lacks a column")?;
        ensure_valid(keys.iter().all(|&key| key < columns), "a partition column does not exist")?;
        Ok(Self { result_schema, schema, keys })
    }

    pub fn apply(&self, rows: &RecordBatch) -> Result<RecordBatch, Failure> {
        cast_exactly(&cast_to_schema(rows, &self.result_schema)?, &self.schema)
    }
}

pub(crate) fn run(
    task: &ExportTask,
    rewrite: &Rewrite,
    stager: Stager,
    context: &ExportContext,
) -> ExportOutcome {
    let conversion = Conversion::new(rewrite)?;
    let Conversion { result_schema, schema, keys } = &conversion;
    let memory = context.memory.as_usize() / MEMORY_SHARES;
    let name = task.name;
    let mut output =
        PartitionedWriter::new(stager, keys.clone(), memory, task.size(), move || name.to_string());
    // A result with no rows and no partitions still gets a file, which tells readers its columns.
    output.write(&RecordBatch::new_empty(schema.clone()))?;

    let mut sorter = ExternalSorter::new(None, memory, context.temp_dir, || _ = (context.report_progress)());
    let mut sorted_rows = 0;
    for batch in task.files.iter().flat_map(|file| read(file, result_schema, memory, context)) {
        (context.report_progress)()?;
        let batch = conversion.apply(&batch?)?;
        let refused = output.write(&batch)?;
        if !refused.is_empty() {
            let rest = take_rows(&batch, refused)?;
            sorter.push(&sort_keys(&rest, keys, sorted_rows)?, &tidewater_sort::encode(&rest)?)?;
            sorted_rows += rest.num_rows() as u64;
        }
    }
    output.close_files(|_| true)?;
    for sorted in sorter.finish()? {
        let mut rest = tidewater_sort::decode(schema.clone(), &sorted?.1)?;
        while rest.num_rows() > 0 {
            (context.report_progress)()?;
            rest = take_rows(&rest, output.write(&rest)?)?;
            // The partitions before a refused row are complete.
            output.close_files(|file| rest.num_rows() > 0 || file.idle_rows > 0)?;
        }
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
            .because(Cause::Undeliverable)
        })
    });
    let mut columns = columns.collect::<Result<Vec<_>, _>>()?;
    for field in &schema.fields()[columns.len()..] {
        let computed = crate::transform::compute(&columns, field);
        columns.push(computed.map_err(|error| {
            Failure::data(format!("a row has no partition: {error}")).because(Cause::Undeliverable)
        })?);
    }
    RecordBatch::try_new(schema.clone(), columns).map_err(internal)
}

/// A cast may round silently, so its result is cast back and compared.
fn cast_column(column: &ArrayRef, field: &Field) -> Result<ArrayRef, String> {
    let column = &local_time::convert(column, field).map_err(|error| error.to_string())?;
    if !field.is_nullable() && column.logical_null_count() > 0 {
        return Err("it has a NULL, and the table's column is NOT NULL or has a field that is".into());
    } else if column.data_type() == field.data_type() {
        return Ok(column.clone());
    } else if column.logical_null_count() == column.len() {
        return Ok(arrow::array::new_null_array(field.data_type(), column.len()));
    } else if column.data_type().is_nested() {
        let leaf = |values: &ArrayRef, to: &DataType| match values.data_type().is_nested() {
            true => Err(ArrowError::CastError("it has another shape".into())),
            false => {
                let leaf = Field::new("", to.clone(), true).with_metadata(field.metadata().clone());
                cast_column(values, &leaf).map_err(ArrowError::CastError)
            }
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
