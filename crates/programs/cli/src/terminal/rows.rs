//! Prints a result of any size, one batch at a time. A nested value is printed as JSON.

use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use arrow::util::display::FormatOptions;
use clap::ValueEnum;
use tidewater_aggregate::ValueFormatter;
use tidewater_nested::json::JsonWriter;

use super::text_table::TextTable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Format {
    /// Aligned columns
    Table,
    /// RFC 4180 with a header. NULL is an empty field, and an empty string is ""
    Csv,
    /// An array with one object for each row
    Json,
    /// An Arrow IPC stream, which keeps the types
    Arrow,
}

/// Aligning columns requires buffering rows, so a long table is printed in pages of about this much text.
const PAGE_BYTES: usize = 1 << 20;

/// A value as text, or NULL.
type Cell = Option<String>;

pub struct RowPrinter<W> {
    out: W,
    format: Format,
    schema: SchemaRef,
    width: usize,
    rows: u64,
    page: Vec<Vec<String>>,
    page_bytes: usize,
    /// Encodes the Arrow format into a buffer, which is emptied after each batch.
    encoder: Option<StreamWriter<Vec<u8>>>,
}

impl<W: Write> RowPrinter<W> {
    pub fn start(mut out: W, format: Format, schema: SchemaRef, width: usize) -> io::Result<Self> {
        let mut encoder = None;
        match format {
            Format::Table => {}
            Format::Arrow => {
                encoder = Some(StreamWriter::try_new(Vec::new(), &schema).map_err(io::Error::other)?)
            }
            Format::Csv => {
                writeln!(out, "{}", csv_line(schema.fields().iter().map(|f| Some(f.name().clone()))))?
            }
            Format::Json => write!(out, "[")?,
        }
        Ok(Self { out, format, schema, width, rows: 0, page: Vec::new(), page_bytes: 0, encoder })
    }

    pub fn print(&mut self, batch: &RecordBatch) -> io::Result<()> {
        if let Some(encoder) = &mut self.encoder {
            encoder.write(batch).map_err(io::Error::other)?;
            return self.out.write_all(&std::mem::take(encoder.get_mut()));
        }
        let options = match self.format {
            Format::Table => FormatOptions::new().with_timestamp_format(Some("%Y-%m-%d %H:%M:%S%.f")),
            _ => FormatOptions::new(),
        };
        let texts = |leaf: &ArrayRef| {
            let formatter = ValueFormatter::new(leaf, &options)?;
            (0..leaf.len()).map(|row| formatter.text(row).map(Some)).collect()
        };
        let flat = |column: &ArrayRef| match column.data_type().is_nested() {
            true => {
                Ok(Arc::new(JsonWriter { leaf: &texts, omits_null_fields: false }.write(column)?) as ArrayRef)
            }
            false => Ok(column.clone()),
        };
        let arrays = batch
            .columns()
            .iter()
            .map(flat)
            .collect::<Result<Vec<_>, ArrowError>>()
            .map_err(io::Error::other)?;
        let mut columns = Vec::new();
        for column in &arrays {
            columns.push((
                ValueFormatter::new(column, &options).map_err(io::Error::other)?,
                column.logical_nulls(),
            ));
        }
        for row in 0..batch.num_rows() {
            let cells = columns.iter().map(|(text, nulls)| {
                nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)).then(|| text.text(row)).transpose()
            });
            let cells = cells.collect::<Result<Vec<Cell>, _>>().map_err(io::Error::other)?;
            self.print_row(cells.into_iter())?;
            self.rows += 1;
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        match self.format {
            Format::Table => self.print_page()?,
            Format::Csv => {}
            Format::Arrow => {
                let encoder = self.encoder.take().expect("the Arrow format has an encoder");
                self.out.write_all(&encoder.into_inner().map_err(io::Error::other)?)?;
            }
            Format::Json => writeln!(self.out, "{}]", if self.rows > 0 { "\n" } else { "" })?,
        }
        self.out.flush()
    }

    fn print_row(&mut self, cells: impl Iterator<Item = Cell>) -> io::Result<()> {
        match self.format {
            Format::Table => {
                if self.page_bytes > PAGE_BYTES {
                    self.print_page()?;
                }
                let row: Vec<_> = cells.map(|cell| cell.map_or("NULL".into(), printable)).collect();
                self.page_bytes += row.iter().map(|cell| cell.len() + 3).sum::<usize>();
                self.page.push(row);
                Ok(())
            }
            Format::Arrow => unreachable!("Arrow is encoded a batch at a time"),
            Format::Csv => writeln!(self.out, "{}", csv_line(cells)),
            Format::Json => {
                let members = self.schema.fields().iter().zip(cells).map(|(field, cell)| {
                    format!("{}: {}", json_string(field.name().clone()), json_value(field.data_type(), cell))
                });
                let members = members.collect::<Vec<_>>().join(", ");
                write!(self.out, "{}\n  {{{members}}}", if self.rows > 0 { "," } else { "" })
            }
        }
    }

    fn print_page(&mut self) -> io::Result<()> {
        let column = |field: &FieldRef| (printable(field.name().clone()), field.data_type().is_numeric());
        let mut grid = TextTable {
            columns: self.schema.fields().iter().map(column).collect(),
            rows: std::mem::take(&mut self.page),
        };
        if grid.columns.len() > 1 && grid.width() > self.width {
            grid.number_rows(self.rows + 1 - grid.rows.len() as u64);
        }
        self.page_bytes = 0;
        writeln!(self.out, "{}", grid.draw(self.width))
    }
}

/// Escapes control characters, so that data cannot move the cursor or break a row.
fn printable(text: String) -> String {
    let escape = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.to_string() };
    if text.contains(char::is_control) { text.chars().map(escape).collect() } else { text }
}

fn csv_line(cells: impl Iterator<Item = Cell>) -> String {
    let field = |cell: Cell| match cell {
        Some(text) if text.is_empty() || text.contains([',', '"', '\n', '\r']) => {
            format!("\"{}\"", text.replace('"', "\"\""))
        }
        _ => cell.unwrap_or_default(),
    };
    cells.map(field).collect::<Vec<_>>().join(",")
}

/// Numbers keep every digit. JSON has no NaN or infinity, so those are strings.
fn json_value(data_type: &DataType, cell: Cell) -> String {
    match cell {
        None => "null".into(),
        Some(text) if data_type == &DataType::Boolean || data_type.is_nested() => text,
        Some(text) if data_type.is_numeric() && text.ends_with(|c: char| c.is_ascii_digit()) => text,
        Some(text) => json_string(text),
    }
}

fn json_string(text: String) -> String {
    serde_json::Value::String(text).to_string()
}

#[cfg(test)]
mod tests {
    use arrow::array::{Float64Array, StringArray};

    use super::*;

    fn printed(format: Format, rows: usize) -> String {
        let names = StringArray::from(vec![Some("a,\"b\"\n"), Some(""), None]);
        let sizes = Float64Array::from(vec![Some(1.5), Some(f64::NAN), None]);
        let columns: [(_, ArrayRef); 2] = [("name", Arc::new(names)), ("size", Arc::new(sizes))];
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let mut out = Vec::new();
        let mut printer = RowPrinter::start(&mut out, format, batch.schema(), usize::MAX).unwrap();
        printer.print(&batch.slice(0, rows)).unwrap();
        printer.finish().unwrap();
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn csv_tells_null_from_an_empty_string() {
        assert_eq!(printed(Format::Csv, 3), "name,size\n\"a,\"\"b\"\"\n\",1.5\n\"\",NaN\n,\n");
    }

    #[test]
    fn json_parses_whatever_the_values() {
        let parsed = |rows| serde_json::from_str::<serde_json::Value>(&printed(Format::Json, rows)).unwrap();
        assert_eq!(parsed(0), serde_json::json!([]));
        assert_eq!(
            parsed(3),
            serde_json::json!([
                {"name": "a,\"b\"\n", "size": 1.5}, {"name": "", "size": "NaN"}, {"name": null, "size": null}
            ])
        );
    }

    #[test]
    fn a_table_keeps_each_row_on_one_line() {
        let table = printed(Format::Table, 3);
        assert!(table.contains("│ a,\"b\"\\n │  1.5 │") && table.contains("│ NULL    │ NULL │"), "{table}");
    }
}
