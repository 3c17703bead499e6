//! Splits CSV into records and fields.

use csv_core::{ReadRecordResult, Reader, ReaderBuilder};
use tidewater_fileio::{ByteStream, Result, ScanError, ScanMemory};
use tidewater_memory::MemoryReservation;
use tidewater_types::CsvOptions;

use super::quotes::QuoteState;
use crate::text::stream::TextStream;

/// Reads the records in a byte range that starts at a record boundary.
pub(super) struct RecordReader {
    pub reader: TextStream,
    options: CsvOptions,
    parser: Box<Reader>,
    /// Whether an empty line is a record. It is when there is only one column, which it leaves NULL.
    pub keeps_empty_lines: bool,
    /// The last line ended in a carriage return, so a line feed now is part of that ending.
    after_return: bool,
    /// The current record's file offset. Its fields are concatenated in `bytes`, and `ends` has their end offsets.
    pub start: u64,
    bytes: Vec<u8>,
    ends: Vec<usize>,
    pub fields: usize,
    budget: ScanMemory,
    reserved: Option<MemoryReservation>,
}

impl RecordReader {
    pub fn new(reader: TextStream, options: &CsvOptions, budget: &ScanMemory) -> Self {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(options.delimiter).escape(options.escape).quoting(options.quote.is_some());
        let mut parser = Box::new(builder.quote(options.quote.unwrap_or_default()).build());
        // The parser would drop a byte order mark at the start of any slice, had it read nothing yet.
        parser.read_record(b"\n", &mut [0], &mut [0]);
        Self {
            reader,
            options: CsvOptions { column_names: Vec::new(), null_value: String::new(), ..*options },
            parser,
            keeps_empty_lines: false,
            after_return: false,
            start: 0,
            bytes: vec![0; 4096],
            ends: vec![0; 64],
            fields: 0,
            budget: budget.clone(),
            reserved: None,
        }
    }

    pub fn to_fields(&self) -> Vec<Vec<u8>> {
        (0..self.fields).map(|index| self.field(index).to_vec()).collect()
    }

    pub fn field(&self, index: usize) -> &[u8] {
        &self.bytes[index.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[index]]
    }

    /// Moves to the next record, if there is one. An error names its line.
    pub fn advance(&mut self) -> Result<bool> {
        loop {
            self.start = self.reader.position();
            let byte = match self.reader.fill(1)?.first() {
                None => return Ok(false),
                Some(&byte @ (b'\r' | b'\n')) => byte,
                Some(_) => {
                    let parsed =
                        self.parse().map_err(|error| self.reader.with_line_number(self.start, error));
                    return parsed.map(|()| true);
                }
            };
            self.reader.consume(1);
            let is_empty_line = !(self.after_return && byte == b'\n');
            self.after_return = byte == b'\r';
            if is_empty_line && self.keeps_empty_lines {
                (self.fields, self.ends[0]) = (1, 0);
                return Ok(true);
            }
        }
    }

    fn parse(&mut self) -> Result<()> {
        let mut filled = 0;
        let mut quotes = QuoteState::FieldStart;
        self.fields = 0;
        loop {
            // The last line may lack its ending.
            let buffered = self.reader.fill(1)?;
            let (input, is_end) = if buffered.is_empty() { (&b"\n"[..], true) } else { (buffered, false) };
            // The parser drops an escape character before any byte. To keep one that escapes nothing, it is doubled.
            let escape = self.options.escape;
            let is_literal = matches!(quotes, QuoteState::Escaped)
                && ![self.options.quote, escape].contains(&Some(input[0]));
            let input = if is_literal { escape.as_slice() } else { through_next_escape(input, escape) };
            let (result, used, written, ended) =
                self.parser.read_record(input, &mut self.bytes[filled..], &mut self.ends[self.fields..]);
            quotes = quotes.after(&input[..used], &self.options)?;
            self.after_return = input[..used].last() == Some(&b'\r');
            self.reader.consume(if is_end || is_literal { 0 } else { used });
            (filled, self.fields) = (filled + written, self.fields + ended);
            match result {
                ReadRecordResult::Record | ReadRecordResult::End => return Ok(()),
                ReadRecordResult::OutputFull => self.grow(self.bytes.len() / 4, 0)?,
                ReadRecordResult::OutputEndsFull => self.grow(0, self.ends.len())?,
                ReadRecordResult::InputEmpty if is_end => {
                    return Err(ScanError::InvalidData(
                        "a quote is never closed: the file may be truncated".into(),
                    ));
                }
                ReadRecordResult::InputEmpty => {}
            }
        }
    }

    fn grow(&mut self, bytes: usize, fields: usize) -> Result<()> {
        let size = self.bytes.len() + bytes + size_of::<usize>() * (self.ends.len() + fields);
        self.reserved = None;
        // The record is reserved twice, because it is copied into a batch.
        let reserved = self.budget.reserve(2 * size, "");
        let too_large =
            |_| self.budget.too_large(self.bytes.len(), "a line (or an unclosed quote) with a start");
        self.reserved = Some(reserved.map_err(too_large)?);
        self.bytes.reserve_exact(bytes);
        self.bytes.resize(self.bytes.len() + bytes, 0);
        self.ends.resize(self.ends.len() + fields, 0);
        Ok(())
    }
}

/// Returns the input up to and including its first escape character. The search also ends with the line.
fn through_next_escape(input: &[u8], escape: Option<u8>) -> &[u8] {
    let end = escape.and_then(|escape| memchr::memchr3(escape, b'\n', b'\r', input));
    end.map_or(input, |at| &input[..=at])
}
