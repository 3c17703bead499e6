//! Splits CSV into records, and finds the offsets at which a file can be divided among tasks.

use std::ops::Range;

use csv_core::{ReadRecordResult, Reader};
use tidewater_fileio::{ByteStream, MAX_LOOKAHEAD, OpenFile, RangeReader, Result, ScanError, ScanMemory};
use tidewater_memory::MemoryReservation;

use super::quotes::QuoteState;

const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";

/// Reads the records in a byte range that starts at a record boundary.
pub(super) struct RecordReader {
    reader: RangeReader,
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
    pub fn open(file: &OpenFile, bytes: Range<u64>, memory: usize, budget: &ScanMemory) -> Result<Self> {
        let mut parser = Box::new(Reader::new());
        // The parser would drop a byte order mark at the start of any slice, had it read nothing yet.
        parser.read_record(b"\n", &mut [0], &mut [0]);
        Ok(Self {
            reader: open_text(file, bytes, memory, budget)?,
            parser,
            keeps_empty_lines: false,
            after_return: false,
            start: 0,
            bytes: vec![0; 4096],
            ends: vec![0; 64],
            fields: 0,
            budget: budget.clone(),
            reserved: None,
        })
    }

    pub fn position(&self) -> u64 {
        self.reader.remaining().start
    }

    /// The next bytes, without consuming them. This is usually a whole block of the file.
    pub fn peek(&mut self) -> Result<&[u8]> {
        self.reader.fill(MAX_LOOKAHEAD)
    }

    pub fn field(&self, index: usize) -> &[u8] {
        &self.bytes[index.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[index]]
    }

    /// Moves to the next record, if there is one.
    pub fn advance(&mut self) -> Result<bool> {
        loop {
            self.start = self.position();
            let byte = match self.reader.fill(1)?.first() {
                None => return Ok(false),
                Some(&byte @ (b'\r' | b'\n')) => byte,
                Some(_) => return self.parse().map(|()| true),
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
            let (result, used, written, ended) =
                self.parser.read_record(input, &mut self.bytes[filled..], &mut self.ends[self.fields..]);
            quotes = quotes.after(&input[..used])?;
            self.after_return = input[..used].last() == Some(&b'\r');
            self.reader.consume(if is_end { 0 } else { used });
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

    /// Adds the line number of the record at `offset` to an error. Counting lines reads the file from its start, so
    /// it is done only for errors.
    pub fn with_line_number(&self, offset: u64, error: ScanError) -> ScanError {
        let count_lines = || {
            let mut lines = 1;
            self.reader.file.reader_at(0..offset, 512 << 10, &ScanMemory::new(0))?.for_each_chunk(
                offset as usize,
                |piece| {
                    lines += memchr::memchr_iter(b'\n', piece).count() as u64;
                    Ok(())
                },
            )?;
            Ok(lines)
        };
        match error {
            ScanError::Task(_) => error,
            _ => count_lines().map_or_else(|other| other, |line| ScanError::OnLine(line, Box::new(error))),
        }
    }
}

fn open_text(file: &OpenFile, bytes: Range<u64>, memory: usize, budget: &ScanMemory) -> Result<RangeReader> {
    let mut reader = file.reader_at(bytes.clone(), memory, budget)?;
    if bytes.start == 0 && reader.fill(BYTE_ORDER_MARK.len())?.starts_with(BYTE_ORDER_MARK) {
        reader.consume(BYTE_ORDER_MARK.len());
    }
    Ok(reader)
}

/// Returns the offsets of records that are about `spacing` bytes apart, after the header.
///
/// Whether a line feed ends a record depends on every quote before it, so a guess from nearby bytes could be wrong,
/// and the whole file is read. As in the parser, a quote opens a quoted field only at the field's start.
pub(crate) fn find_split_points(file: &OpenFile, spacing: u64, budget: &ScanMemory) -> Result<Vec<u64>> {
    let header_end = super::read_header(file, budget)?.1.position();
    let (all, mut budget) = (0..file.size, budget.clone());
    budget.reads_to_end = true;
    let mut reader = open_text(&file.stage_ranges([[all.clone()]], &budget)?, all, 2 << 20, &budget)?;
    let (mut split_points, mut next_target) = (Vec::new(), header_end.max(spacing));
    // A quote right after a closing one is an escaped quote, which opens the field again.
    let (mut is_quoted, mut closed_at, mut before) = (false, None, b'\n');
    while next_target + spacing / 2 < file.size {
        let start = reader.remaining().start;
        let block = reader.fill(1)?;
        let Some(&last) = block.last() else { break };
        let mut unquoted_from = 0;
        for quote in memchr::memchr_iter(b'"', block).chain([block.len()]) {
            while !is_quoted && next_target < start + quote as u64 {
                let from = unquoted_from.max(next_target.saturating_sub(start) as usize);
                let Some(feed) = memchr::memchr(b'\n', &block[from..quote]) else { break };
                let split_point = start + (from + feed + 1) as u64;
                split_points.extend((split_point < file.size).then_some(split_point));
                next_target = split_point + spacing;
            }
            if quote < block.len() {
                let (at, previous) =
                    (start + quote as u64, quote.checked_sub(1).map_or(before, |i| block[i]));
                let opens = matches!(previous, b',' | b'\n' | b'\r')
                    || closed_at.map(|closed| closed + 1) == Some(at);
                (is_quoted, closed_at) = if is_quoted { (false, Some(at)) } else { (opens, None) };
                unquoted_from = quote + 1;
            }
        }
        before = last;
        let length = block.len();
        reader.consume(length);
    }
    Ok(split_points)
}
