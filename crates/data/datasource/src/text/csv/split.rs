//! Finds the offsets at which a CSV file can be divided among tasks.
//!
//! Whether a line feed ends a record depends on every quote before it, so a guess from nearby bytes could be wrong,
//! and the whole file is read.

use tidewater_fileio::{ByteStream, OpenFile, Result, ScanMemory};
use tidewater_types::CsvOptions;

use super::records::RecordReader;
use crate::text::stream::TextStream;

const READ_AHEAD_BYTES: usize = 2 << 20;

/// Returns the offsets of records that are about `spacing` bytes apart, after the first record.
pub(in crate::text) fn find_split_points(
    file: &OpenFile,
    options: &CsvOptions,
    spacing: u64,
    budget: &ScanMemory,
) -> Result<Vec<u64>> {
    let mut budget = budget.clone();
    budget.read_to_end();
    budget.read_ahead = READ_AHEAD_BYTES;
    let mut records =
        RecordReader::at_start(TextStream::open(file, 0..file.size, &budget)?, options, &budget)?;
    records.advance_past_blank_lines()?;
    let mut stream = records.reader;
    let mut quotes = QuoteTracker { options, is_quoted: false, closed_at: None, escaped_at: None };
    let mut split_points = Vec::new();
    let mut target = stream.position().max(spacing);
    let mut last_byte = b'\n';
    while target + spacing / 2 < file.size {
        let start = stream.position();
        let block = stream.fill(1)?;
        let length = block.len();
        if length == 0 {
            break;
        }
        // A line feed is never taken for a quote, so it stands in for one where there is none.
        let quote = options.quote.unwrap_or(b'\n');
        let mut from = 0;
        for mark in memchr::memchr2_iter(quote, options.escape.unwrap_or(quote), block).chain([length]) {
            let end = if options.quote.is_some() { mark } else { length.min(mark + 1) };
            while !quotes.is_quoted && target < start + end as u64 {
                let first = from.max(target.saturating_sub(start) as usize);
                let Some(line_feed) = memchr::memchr(b'\n', &block[first..end]) else { break };
                let point = start + (first + line_feed + 1) as u64;
                split_points.extend((point < file.size).then_some(point));
                target = point + spacing;
            }
            if mark < length {
                let previous = mark.checked_sub(1).map_or(last_byte, |before| block[before]);
                quotes.observe(start + mark as u64, block[mark], previous);
                from = mark + 1;
            }
        }
        last_byte = block[length - 1];
        stream.consume(length);
    }
    Ok(split_points)
}

/// Follows the parser into and out of quoted fields, and sees only the quotes and the escape characters.
struct QuoteTracker<'a> {
    options: &'a CsvOptions,
    is_quoted: bool,
    /// The offset after the last closing quote. A quote there is a doubled one, which opens the field again.
    closed_at: Option<u64>,
    /// The offset after the last escape character. The byte there has no meaning.
    escaped_at: Option<u64>,
}

impl QuoteTracker<'_> {
    fn observe(&mut self, offset: u64, byte: u8, previous: u8) {
        let is_quote = Some(byte) == self.options.quote;
        if !self.is_quoted {
            let starts_field = [self.options.delimiter, b'\n', b'\r'].contains(&previous);
            self.is_quoted = is_quote && (starts_field || self.closed_at == Some(offset));
        } else if self.escaped_at != Some(offset) {
            self.is_quoted = !is_quote;
            *(if is_quote { &mut self.closed_at } else { &mut self.escaped_at }) = Some(offset + 1);
        }
    }
}
