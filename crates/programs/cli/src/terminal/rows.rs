//! Prints a result of any size, one batch at a time. A nested value is printed as JSON.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::thread::{self, JoinHandle};

use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use clap::ValueEnum;

use super::row_text;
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

/// CSV and JSON are formatted on a thread for each batch, until this many batches, or bytes of them, are waiting.
const MAX_PENDING_BATCHES: usize = 12;
const MAX_PENDING_BYTES: usize = 16 << 20;

struct PendingText {
    batch_bytes: usize,
    thread: JoinHandle<Result<String, ArrowError>>,
}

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
    pending: VecDeque<PendingText>,
}

impl<W: Write> RowPrinter<W> {
    pub fn start(mut out: W, format: Format, schema: SchemaRef, width: usize) -> io::Result<Self> {
        let mut encoder = None;
        match format {
            Format::Table => {}
            Format::Arrow => {
                encoder = Some(StreamWriter::try_new(Vec::new(), &schema).map_err(io::Error::other)?)
            }
            Format::Csv => out.write_all(row_text::csv_header(&schema).as_bytes())?,
            Format::Json => write!(out, "[")?,
        }
        Ok(Self {
            out,
            format,
            schema,
            width,
            rows: 0,
            page: Vec::new(),
            page_bytes: 0,
            encoder,
            pending: VecDeque::new(),
        })
    }

    pub fn print(&mut self, batch: &RecordBatch) -> io::Result<()> {
        if let Some(encoder) = &mut self.encoder {
            encoder.write(batch).map_err(io::Error::other)?;
            return self.out.write_all(&std::mem::take(encoder.get_mut()));
        }
        if self.format == Format::Table {
            return row_text::cells(batch)
                .map_err(io::Error::other)?
                .into_iter()
                .try_for_each(|row| self.add_to_page(row));
        }
        let (batch_bytes, is_json, is_first) =
            (batch.get_array_memory_size(), self.format == Format::Json, self.rows == 0);
        self.rows += batch.num_rows() as u64;
        let batch = batch.clone();
        let format = move || if is_json { row_text::json(&batch, is_first) } else { row_text::csv(&batch) };
        self.pending.push_back(PendingText { batch_bytes, thread: thread::Builder::new().spawn(format)? });
        while self.pending.len() > MAX_PENDING_BATCHES
            || self.pending.iter().map(|it| it.batch_bytes).sum::<usize>() > MAX_PENDING_BYTES
        {
            self.print_oldest()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        while !self.pending.is_empty() {
            self.print_oldest()?;
        }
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

    fn print_oldest(&mut self) -> io::Result<()> {
        let Some(oldest) = self.pending.pop_front() else { return Ok(()) };
        let text = oldest.thread.join().expect("a panic ends the process").map_err(io::Error::other)?;
        self.out.write_all(text.as_bytes())
    }

    fn add_to_page(&mut self, cells: Vec<Option<String>>) -> io::Result<()> {
        if self.page_bytes > PAGE_BYTES {
            self.print_page()?;
        }
        let row: Vec<_> = cells.into_iter().map(|cell| cell.map_or("NULL".into(), printable)).collect();
        self.page_bytes += row.iter().map(|cell| cell.len() + 3).sum::<usize>();
        self.page.push(row);
        self.rows += 1;
        Ok(())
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Float64Array, Int64Array, StringArray};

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
    fn many_batches_are_printed_in_order() {
        let batch = |numbers: std::ops::Range<i64>| {
            RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from_iter_values(numbers)) as ArrayRef)])
                .unwrap()
        };
        let [csv, json] = [Format::Csv, Format::Json].map(|format| {
            let mut out = Vec::new();
            let mut printer = RowPrinter::start(&mut out, format, batch(0..0).schema(), usize::MAX).unwrap();
            // The first batch is empty, and the second takes longest.
            let ends = Vec::from_iter([0, 0].into_iter().chain(50_000..=50_100));
            ends.windows(2).for_each(|ends| printer.print(&batch(ends[0]..ends[1])).unwrap());
            printer.finish().unwrap();
            String::from_utf8(out).unwrap()
        });
        assert!(csv.lines().skip(1).map(|line| line.parse::<i64>().unwrap()).eq(0..50_100));
        let objects: Vec<serde_json::Value> = serde_json::from_str(&json).unwrap();
        assert!(objects.iter().map(|it| it["n"].as_i64().unwrap()).eq(0..50_100));
    }

    #[test]
    fn a_table_keeps_each_row_on_one_line() {
        let table = printed(Format::Table, 3);
        assert!(table.contains("│ a,\"b\"\\n │  1.5 │") && table.contains("│ NULL    │ NULL │"), "{table}");
    }
}
