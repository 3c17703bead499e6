//! Formats one batch of rows as CSV, as JSON or as the cells of a table. A nested value is formatted as JSON.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Schema};
use arrow::error::ArrowError;
use arrow::util::display::FormatOptions;
use tidewater_aggregate::ValueFormatter;
use tidewater_nested::json::JsonWriter;

pub fn csv_header(schema: &Schema) -> String {
    let mut line = String::new();
    for (column, field) in schema.fields().iter().enumerate() {
        push_csv_field(&mut line, column, Some(field.name()));
    }
    line + "\n"
}

pub fn csv(batch: &RecordBatch) -> Result<String, ArrowError> {
    let mut text = String::new();
    visit_cells(batch, &FormatOptions::new(), |column, cell| {
        push_csv_field(&mut text, column, cell);
        if column + 1 == batch.num_columns() {
            text.push('\n');
        }
    })?;
    Ok(text)
}

/// Returns elements of an array. Each has a comma before it, except the first of the batch that `is_first`.
pub fn json(batch: &RecordBatch, is_first: bool) -> Result<String, ArrowError> {
    let fields = batch.schema_ref().fields();
    let names = Vec::from_iter(fields.iter().map(|field| json_string(field.name()) + ": "));
    let mut text = String::new();
    visit_cells(batch, &FormatOptions::new(), |column, cell| {
        text += match column {
            0 if is_first && text.is_empty() => "\n  {",
            0 => ",\n  {",
            _ => ", ",
        };
        text += &names[column];
        push_json_value(&mut text, fields[column].data_type(), cell);
        if column + 1 == fields.len() {
            text.push('}');
        }
    })?;
    Ok(text)
}

pub fn cells(batch: &RecordBatch) -> Result<Vec<Vec<Option<String>>>, ArrowError> {
    let options = FormatOptions::new().with_timestamp_format(Some("%Y-%m-%d %H:%M:%S%.f"));
    let (mut rows, mut row) = (Vec::new(), Vec::new());
    visit_cells(batch, &options, |column, cell| {
        row.push(cell.map(String::from));
        if column + 1 == batch.num_columns() {
            rows.push(std::mem::take(&mut row));
        }
    })?;
    Ok(rows)
}

/// Passes each value's column and text, or `None` for NULL, row by row.
fn visit_cells(
    batch: &RecordBatch,
    options: &FormatOptions,
    mut visit: impl FnMut(usize, Option<&str>),
) -> Result<(), ArrowError> {
    let texts = |leaf: &ArrayRef| {
        let formatter = ValueFormatter::new(leaf, options)?;
        (0..leaf.len()).map(|row| formatter.text(row).map(Some)).collect()
    };
    let flat = |column: &ArrayRef| match column.data_type().is_nested() {
        true => {
            Ok(Arc::new(JsonWriter { leaf: &texts, omits_null_fields: false }.write(column)?) as ArrayRef)
        }
        false => Ok(column.clone()),
    };
    let arrays = batch.columns().iter().map(flat).collect::<Result<Vec<_>, ArrowError>>()?;
    let mut columns = Vec::new();
    for array in &arrays {
        columns.push((ValueFormatter::new(array, options)?, array.logical_nulls()));
    }
    let mut cell = String::new();
    for row in 0..batch.num_rows() {
        for (column, (formatter, nulls)) in columns.iter().enumerate() {
            if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
                visit(column, None);
            } else {
                cell.clear();
                formatter.write(row, &mut cell)?;
                visit(column, Some(&cell));
            }
        }
    }
    Ok(())
}

fn push_csv_field(line: &mut String, column: usize, cell: Option<&str>) {
    if column > 0 {
        line.push(',');
    }
    match cell {
        Some(text) if text.is_empty() || text.bytes().any(|it| matches!(it, b',' | b'"' | b'\n' | b'\r')) => {
            line.extend(["\"", &text.replace('"', "\"\""), "\""]);
        }
        _ => *line += cell.unwrap_or_default(),
    }
}

/// Numbers keep every digit. JSON has no NaN or infinity, so those are strings.
fn push_json_value(out: &mut String, data_type: &DataType, cell: Option<&str>) {
    match cell {
        None => *out += "null",
        Some(text) if data_type == &DataType::Boolean || data_type.is_nested() => *out += text,
        Some(text) if data_type.is_numeric() && text.ends_with(|c: char| c.is_ascii_digit()) => *out += text,
        Some(text) => *out += &json_string(text),
    }
}

fn json_string(text: &str) -> String {
    serde_json::to_string(text).expect("any string can be JSON")
}
