//! Cuts a stream into JSON objects.
//!
//! Taking each line for an object is fastest, so that comes first. From the first line that is not one object, the reader
//! matches braces instead. That reads objects which share a line or span several, and those of an array.

use tidewater_fileio::{ByteStream, Result, ScanError, ScanMemory};
use tidewater_memory::MemoryReservation;

use super::keys::{NestedKeys, VisitKey, visit_object};
use crate::text::stream::TextStream;

/// A longer line may be a whole file that has no line ends.
const MAX_LINE_BYTES: usize = 128 << 10;
/// A scan holds an object here, among the row's values, and in a batch.
const COPIES_IN_A_SCAN: usize = 3;

pub(super) struct ObjectReader {
    pub stream: TextStream,
    /// The offset of the current object.
    pub start: u64,
    text: Vec<u8>,
    matches_braces: bool,
    /// The line that was not one object, and how much of it has been read again.
    returned: (Vec<u8>, usize),
    is_in_array: bool,
    /// Spark reads one object, or one array of them, from each line.
    pub needs_own_lines: bool,
    is_line_used: bool,
    copies: usize,
    budget: ScanMemory,
    reserved: Option<MemoryReservation>,
}

impl ObjectReader {
    pub fn new(stream: TextStream, budget: &ScanMemory) -> Self {
        Self {
            stream,
            start: 0,
            text: Vec::new(),
            matches_braces: false,
            returned: (Vec::new(), 0),
            is_in_array: false,
            needs_own_lines: false,
            is_line_used: false,
            copies: COPIES_IN_A_SCAN,
            budget: budget.clone(),
            reserved: None,
        }
    }

    /// A sample copies no values, so it has room for larger objects.
    pub fn for_sample(stream: TextStream, budget: &ScanMemory) -> Self {
        Self { copies: 1, ..Self::new(stream, budget) }
    }

    /// Whether the first line is one object, or may be one that is too large to tell.
    pub fn starts_with_a_line(mut self) -> Result<bool> {
        match self.next_by_braces() {
            Err(error) if error.is_too_large() => Ok(!self.is_in_array),
            outcome => {
                let is_one_line = outcome? && !self.is_in_array && !self.text.contains(&b'\n');
                let next = self.stream.fill(1)?.iter().find(|byte| !b" \t\r".contains(byte));
                Ok(is_one_line && next == Some(&b'\n'))
            }
        }
    }

    /// Moves to the text of the next object, if there is one. Only [`Self::visit`] checks its syntax.
    pub fn advance(&mut self) -> Result<bool> {
        let advanced = if self.matches_braces { self.next_by_braces() } else { self.next_line() };
        advanced.map_err(|error| self.stream.with_line_number(self.start, error))
    }

    /// Goes back to the start of a line that has caused this error, to match its braces. If that has been done, it
    /// returns the error with its line's number.
    pub fn read_again(&mut self, error: ScanError) -> Result<()> {
        if self.matches_braces {
            return Err(self.stream.with_line_number(self.start, error));
        }
        self.return_line();
        Ok(())
    }

    pub fn visit(&self, nested: NestedKeys, visit: &mut VisitKey) -> Result<()> {
        let text = str::from_utf8(&self.text)
            .map_err(|_| ScanError::InvalidData("it is not text in UTF-8".into()))?;
        visit_object(text.trim_ascii_end(), &mut String::new(), 0, nested, visit).map_err(|error| {
            let error =
                error.to_string().replace("at line 1 column", "at column").replace("at line", "at its line");
            ScanError::InvalidData(format!("it is not one JSON object: {error}"))
        })
    }

    fn return_line(&mut self) {
        self.matches_braces = true;
        self.returned = (std::mem::take(&mut self.text), 0);
    }

    fn next_line(&mut self) -> Result<bool> {
        self.text.clear();
        self.start = self.stream.position();
        loop {
            let block = self.stream.fill(1)?;
            let line_feed = memchr::memchr(b'\n', block);
            let length = line_feed.map_or(block.len(), |at| at + 1);
            if self.text.len() + length > MAX_LINE_BYTES {
                self.return_line();
                return self.next_by_braces();
            }
            self.grow_by(length)?;
            self.stream.append_to(&mut self.text, length)?;
            if line_feed.is_none() && length > 0 {
                continue;
            }
            if !self.text.trim_ascii().is_empty() || length == 0 {
                return Ok(!self.text.trim_ascii().is_empty());
            }
            self.text.clear();
            self.start = self.stream.position();
        }
    }

    fn next_by_braces(&mut self) -> Result<bool> {
        self.text.clear();
        loop {
            self.start = self.stream.position() - (self.returned.0.len() - self.returned.1) as u64;
            let next = unread(&self.returned, &mut self.stream)?.first().copied();
            self.check_line(next)?;
            match (next, self.is_in_array) {
                (None, false) => return Ok(false),
                (None, true) => {
                    return Err(ScanError::InvalidData(
                        "an array is never closed: the file may be truncated".into(),
                    ));
                }
                (Some(b'['), false) | (Some(b']'), true) => self.is_in_array ^= true,
                (Some(b' ' | b'\t' | b'\r' | b'\n'), _) | (Some(b','), true) => {}
                _ => break,
            }
            self.consume(1);
        }
        let mut matcher = BraceMatcher::default();
        loop {
            let block = unread(&self.returned, &mut self.stream)?;
            let is_end = block.is_empty();
            let (length, stop) = matcher.scan(block);
            self.grow_by(length + "\"\"".len())?;
            self.text.extend_from_slice(&unread(&self.returned, &mut self.stream)?[..length]);
            self.consume(length);
            match stop {
                Some(Stop::AfterWord) => self.quote_last_word(),
                None if !is_end => {}
                _ if self.needs_own_lines && self.text.contains(&b'\n') => return Err(not_on_its_own_line()),
                _ => return Ok(true),
            }
        }
    }

    /// Takes each byte between objects, and the first of each.
    fn check_line(&mut self, next: Option<u8>) -> Result<()> {
        let is_shared = match next {
            None | Some(b' ' | b'\t') => false,
            Some(b'\r' | b'\n') => {
                self.is_line_used = false;
                self.is_in_array
            }
            Some(_) => std::mem::replace(&mut self.is_line_used, true) && !self.is_in_array,
        };
        if self.needs_own_lines && is_shared { Err(not_on_its_own_line()) } else { Ok(()) }
    }

    /// Python writes `NaN` and `Infinity`, which JSON lacks. In quotes, they are read as the same numbers.
    fn quote_last_word(&mut self) {
        if let Some(word) =
            ["NaN", "-Infinity", "Infinity"].iter().find(|it| self.text.ends_with(it.as_bytes()))
        {
            self.text.insert(self.text.len() - word.len(), b'"');
            self.text.push(b'"');
        }
    }

    fn consume(&mut self, count: usize) {
        match &mut self.returned {
            (line, read) if *read < line.len() => *read += count,
            _ => self.stream.consume(count),
        }
    }

    fn grow_by(&mut self, length: usize) -> Result<()> {
        let needed = self.text.len() + length;
        if needed > self.text.capacity() {
            let capacity = needed + needed / 4;
            self.reserved = None;
            let reserved = self.budget.reserve(self.copies * capacity + self.returned.0.capacity(), "");
            self.reserved = Some(reserved.map_err(|_| self.budget.too_large(needed, "a line with a start"))?);
            self.text.reserve_exact(capacity - self.text.len());
        }
        Ok(())
    }
}

fn not_on_its_own_line() -> ScanError {
    ScanError::InvalidData(
        "Spark reads one JSON value from each line, and this one shares its line or has several".into(),
    )
}

fn unread<'a>((line, read): &'a (Vec<u8>, usize), stream: &'a mut TextStream) -> Result<&'a [u8]> {
    if *read < line.len() { Ok(&line[*read..]) } else { stream.fill(1) }
}

/// Finds the end of an object, in one block after another.
#[derive(Default)]
struct BraceMatcher {
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
    is_in_word: bool,
    /// The last byte outside strings that is not white space.
    previous: u8,
}

enum Stop {
    /// The object has ended, or cannot be valid whatever follows.
    End,
    /// A word with a capital letter has ended outside any string.
    AfterWord,
}

impl BraceMatcher {
    /// Returns how many of these bytes belong to the object before the next stop, and that stop if they have one.
    fn scan(&mut self, block: &[u8]) -> (usize, Option<Stop>) {
        for (at, &byte) in block.iter().enumerate() {
            if self.is_in_string {
                if byte == b'\n' {
                    return (at, Some(Stop::End));
                }
                self.is_in_string = self.is_escaped || byte != b'"';
                self.is_escaped = !self.is_escaped && byte == b'\\';
                continue;
            }
            if self.is_in_word && !byte.is_ascii_alphabetic() {
                self.is_in_word = false;
                return (at, Some(Stop::AfterWord));
            }
            match byte {
                b' ' | b'\t' | b'\r' | b'\n' => continue,
                // The object was cut short, and this is the next one.
                b'{' if self.depth > 0 && !b":,[".contains(&self.previous) => return (at, Some(Stop::End)),
                b'{' => self.depth += 1,
                b'}' if self.depth > 1 => self.depth -= 1,
                _ if byte == b'}' || self.depth == 0 => return (at + 1, Some(Stop::End)),
                b'"' => self.is_in_string = true,
                b'A'..=b'Z' => self.is_in_word = true,
                _ => {}
            }
            self.previous = byte;
        }
        (block.len(), None)
    }
}
