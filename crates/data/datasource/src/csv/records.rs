//! Splitting CSV into records, and finding where records start without doing so.

use std::ops::Range;

use csv_core::{ReadRecordResult, Reader};
use tidewater_sys::Reservation;

use super::quotes::QuoteState;
use crate::budget::Budget;
use crate::lane::{Lane, OpenFile};
use crate::stream::{LOOK_AHEAD, Stream};
use crate::trouble::{Result, Trouble};

const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";

/// The records of some bytes of a file, which start at the start of one.
pub(super) struct Records {
    lane: Lane,
    parser: Box<Reader>,
    /// Whether an empty line is a record. It is when there is only one column, which it leaves NULL.
    pub keeps_empty_lines: bool,
    /// The last line ended in a carriage return, so a line feed now is part of that ending.
    after_return: bool,
    /// The current record: where in the file it starts, its fields end to end, and where each ends.
    pub start: u64,
    bytes: Vec<u8>,
    ends: Vec<usize>,
    pub fields: usize,
    budget: Budget,
    reserved: Option<Reservation>,
}

impl Records {
    pub fn open(file: &OpenFile, bytes: Range<u64>, memory: usize, budget: &Budget) -> Result<Self> {
        let mut parser = Box::new(Reader::new());
        // The parser would drop a byte order mark at the start of any slice, had it read nothing yet.
        parser.read_record(b"\n", &mut [0], &mut [0]);
        Ok(Self {
            lane: open_text(file, bytes, memory, budget)?,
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
        self.lane.rest().start
    }

    /// The next bytes, without consuming them. This is usually a whole block of the file.
    pub fn peek(&mut self) -> Result<&[u8]> {
        self.lane.fill(LOOK_AHEAD)
    }

    pub fn field(&self, index: usize) -> &[u8] {
        &self.bytes[index.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[index]]
    }

    /// Moves to the next record, if there is one.
    pub fn advance(&mut self) -> Result<bool> {
        loop {
            self.start = self.position();
            let byte = match self.lane.fill(1)?.first() {
                None => return Ok(false),
                Some(&byte @ (b'\r' | b'\n')) => byte,
                Some(_) => return self.parse().map(|()| true),
            };
            self.lane.consume(1);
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
            let at_hand = self.lane.fill(1)?;
            let (input, is_end) = if at_hand.is_empty() { (&b"\n"[..], true) } else { (at_hand, false) };
            let (result, used, written, ended) =
                self.parser.read_record(input, &mut self.bytes[filled..], &mut self.ends[self.fields..]);
            quotes = quotes.after(&input[..used])?;
            self.after_return = input[..used].last() == Some(&b'\r');
            self.lane.consume(if is_end { 0 } else { used });
            (filled, self.fields) = (filled + written, self.fields + ended);
            match result {
                ReadRecordResult::Record | ReadRecordResult::End => return Ok(()),
                ReadRecordResult::OutputFull => self.grow(self.bytes.len() / 4, 0)?,
                ReadRecordResult::OutputEndsFull => self.grow(0, self.ends.len())?,
                ReadRecordResult::InputEmpty if is_end => {
                    return Err(Trouble::Unfit("a quote is never closed: the file may be truncated".into()));
                }
                ReadRecordResult::InputEmpty => {}
            }
        }
    }

    fn grow(&mut self, bytes: usize, fields: usize) -> Result<()> {
        let size = self.bytes.len() + bytes + size_of::<usize>() * (self.ends.len() + fields);
        self.reserved = None;
        // Twice, because the record is copied into a batch.
        let reserved = self.budget.reserve(2 * size, "");
        let too_large =
            |_| self.budget.too_large(self.bytes.len(), "a line (or an unclosed quote) with a start");
        self.reserved = Some(reserved.map_err(too_large)?);
        self.bytes.reserve_exact(bytes);
        self.bytes.resize(self.bytes.len() + bytes, 0);
        self.ends.resize(self.ends.len() + fields, 0);
        Ok(())
    }

    /// Names the line of the record that starts at `offset`. Only an error is worth the count, which
    /// has to read the file from its start.
    pub fn blame(&self, offset: u64, trouble: Trouble) -> Trouble {
        let count_lines = || {
            let mut lines = 1;
            self.lane.file.lane(0..offset, 512 << 10, &Budget::new(0))?.pour(offset as usize, |piece| {
                lines += memchr::memchr_iter(b'\n', piece).count() as u64;
                Ok(())
            })?;
            Ok(lines)
        };
        match trouble {
            Trouble::Task(_) => trouble,
            _ => count_lines().map_or_else(|other| other, |line| Trouble::OnLine(line, Box::new(trouble))),
        }
    }
}

fn open_text(file: &OpenFile, bytes: Range<u64>, memory: usize, budget: &Budget) -> Result<Lane> {
    let mut lane = file.lane(bytes.clone(), memory, budget)?;
    if bytes.start == 0 && lane.fill(BYTE_ORDER_MARK.len())?.starts_with(BYTE_ORDER_MARK) {
        lane.consume(BYTE_ORDER_MARK.len());
    }
    Ok(lane)
}

/// The starts of records about `spacing` apart, after the header.
///
/// Whether a line feed ends a record depends on every quote before it, so a guess from nearby bytes
/// could be wrong, and all are looked at. As in the parser, a quote opens only at a field's start.
pub(crate) fn find_cuts(file: &OpenFile, spacing: u64, budget: &Budget) -> Result<Vec<u64>> {
    let header_end = super::read_header(file, budget)?.1.position();
    let (all, mut budget) = (0..file.size, budget.clone());
    budget.reads_on = true;
    let mut lane = open_text(&file.expecting([[all.clone()]], &budget)?, all, 2 << 20, &budget)?;
    let (mut cuts, mut due) = (Vec::new(), header_end.max(spacing));
    // A quote right after a closing one is an escaped quote, which opens the field again.
    let (mut is_quoted, mut closed_at, mut before) = (false, None, b'\n');
    while due + spacing / 2 < file.size {
        let start = lane.rest().start;
        let block = lane.fill(1)?;
        let Some(&last) = block.last() else { break };
        let mut unquoted_from = 0;
        for quote in memchr::memchr_iter(b'"', block).chain([block.len()]) {
            while !is_quoted && due < start + quote as u64 {
                let from = unquoted_from.max(due.saturating_sub(start) as usize);
                let Some(feed) = memchr::memchr(b'\n', &block[from..quote]) else { break };
                let cut = start + (from + feed + 1) as u64;
                cuts.extend((cut < file.size).then_some(cut));
                due = cut + spacing;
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
        lane.consume(length);
    }
    Ok(cuts)
}
