//! Splits CSV into records and fields.

use csv_core::{ReadRecordResult, Reader, ReaderBuilder};
use tidewater_fileio::{ByteStream, Result, ScanError, ScanMemory};
use tidewater_memory::MemoryReservation;
use tidewater_types::CsvOptions;

use super::quotes::{QuoteCounts, QuoteState};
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
    pub quotes: QuoteCounts,
    /// Whether the file starts with Excel's `sep=;`.
    pub has_separator_line: bool,
    budget: ScanMemory,
    reserved: Option<MemoryReservation>,
}

/// Moves past the lines that the user has said to skip, and past Excel's `sep=;`. Returns the delimiter that it names.
pub(super) fn skip_preamble(stream: &mut TextStream, options: &CsvOptions) -> Result<Option<u8>> {
    let named = match *stream.fill(b"\"sep=;\"\n".len())? {
        [b's' | b'S', b'e' | b'E', b'p' | b'P', b'=', delimiter, b'\r' | b'\n', ..]
        | [b'"', b's', b'e', b'p', b'=', delimiter, b'"', b'\r' | b'\n', ..] => Some(delimiter),
        _ => None,
    };
    let named = named.filter(|it| !b"\r\n\"".contains(it));
    let mut lines = options.skipped_lines.max(named.is_some().into());
    while lines > 0 && stream.skip_line()? {
        lines -= 1;
    }
    Ok(named)
}

impl RecordReader {
    /// Reads the records of a stream that is at the start of its file.
    pub fn at_start(mut reader: TextStream, options: &CsvOptions, budget: &ScanMemory) -> Result<Self> {
        let has_separator_line = skip_preamble(&mut reader, options)?.is_some();
        Ok(Self { has_separator_line, ..Self::new(reader, options, budget) })
    }

    pub fn new(reader: TextStream, options: &CsvOptions, budget: &ScanMemory) -> Self {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(options.delimiter).escape(options.escape).quoting(options.quote.is_some());
        let mut parser = Box::new(builder.quote(options.quote.unwrap_or_default()).build());
        // The parser would drop a byte order mark at the start of any slice, had it read nothing yet.
        parser.read_record(b"\n", &mut [0], &mut [0]);
        Self {
            reader,
            options: CsvOptions { column_names: Vec::new(), ..*options },
            parser,
            keeps_empty_lines: false,
            after_return: false,
            start: 0,
            bytes: vec![0; 4096],
            ends: vec![0; 64],
            fields: 0,
            quotes: QuoteCounts::default(),
            has_separator_line: false,
            budget: budget.clone(),
            reserved: None,
        }
    }

    pub fn to_fields(&self) -> Vec<Vec<u8>> {
        (0..self.fields).map(|index| self.field(index).to_vec()).collect()
    }

    pub fn trimmed_fields(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.fields).map(|index| self.field(index).trim_ascii())
    }

    pub fn field(&self, index: usize) -> &[u8] {
        &self.bytes[index.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[index]]
    }

    pub fn content(&self) -> &[u8] {
        &self.bytes[..self.ends[self.fields - 1]]
    }

    /// Whether the current record has nothing but delimiters and white space.
    pub fn is_blank(&self) -> bool {
        self.content().iter().all(u8::is_ascii_whitespace)
    }

    /// Whether the current record spans lines that would each be a whole record if quotes were ordinary characters.
    pub fn may_be_several_rows(&self) -> bool {
        const QUOTES: usize = 2;
        let unquoted_length = self.content().len() + self.fields - 1;
        let may_have_quotes = self.reader.position() - self.start >= (unquoted_length + QUOTES) as u64;
        if !self.options.may_be_unquoted
            || !may_have_quotes
            || memchr::memchr2(b'\n', b'\r', self.content()).is_none()
        {
            return false;
        }
        let text = self.to_fields().join(&self.options.delimiter);
        let mut lines = text.split(|byte| b"\r\n".contains(byte)).filter(|line| !line.is_empty());
        let is_whole = |line| memchr::memchr_iter(self.options.delimiter, line).count() + 1 == self.fields;
        lines.clone().count() > 1 && lines.all(is_whole)
    }

    /// Like [`Self::advance`], but skips lines of spaces too.
    pub fn advance_past_blank_lines(&mut self) -> Result<bool> {
        while self.advance()? {
            let is_quoted = self.reader.position() - self.start > self.content().len() as u64 + 1;
            if self.fields > 1 || is_quoted || !self.is_blank() {
                return Ok(true);
            }
        }
        self.fields = 0;
        Ok(false)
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
                (self.fields, self.ends[0], self.quotes) = (1, 0, QuoteCounts::default());
                return Ok(true);
            }
        }
    }

    fn parse(&mut self) -> Result<()> {
        let mut filled = 0;
        let mut quotes = QuoteState::FieldStart;
        self.fields = 0;
        self.quotes = QuoteCounts::default();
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
            quotes = quotes.after(&input[..used], &self.options, &mut self.quotes)?;
            self.after_return = input[..used].last() == Some(&b'\r');
            self.reader.consume(if is_end || is_literal { 0 } else { used });
            (filled, self.fields) = (filled + written, self.fields + ended);
            match result {
                ReadRecordResult::Record | ReadRecordResult::End => return Ok(()),
                ReadRecordResult::OutputFull => self.grow(self.bytes.len() / 4, 0)?,
                ReadRecordResult::OutputEndsFull => self.grow(0, self.ends.len())?,
                ReadRecordResult::InputEmpty if is_end => {
                    return Err(ScanError::InvalidData(
                        "a quote is never closed: the file may be truncated. If fields are never quoted, give the \
                         option quote= with no value".into(),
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
