//! JSON lines: one object on each line.
//!
//! Each key is a column, and a key that a line lacks is NULL. A nested object is a column of JSON text, and each of its
//! keys is a column too, named like `address.city`. An array is JSON text. `serde_json` checks the syntax, but numbers
//! stay text until they are parsed as their column's type, so none is rounded on the way.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::fmt;
use std::ops::Range;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use tidewater_fileio::{ByteStream, OpenFile, Result, ScanError, ScanMemory};
use tidewater_memory::MemoryReservation;
use tidewater_parquet::ambiguous_name;
use tidewater_types::{AllowedColumns, ReadOptions};

use super::rows::{TextRows, unless_too_large};
use super::sniff;
use super::stream::{SMALL_READ_BYTES, TextStream};
use super::types::TypeEvidence;

/// Objects are visited by recursion, so those that are nested more deeply are only text.
const MAX_DEPTH: usize = 64;
/// An object that is used as a map has no end of keys, so only this many nested ones in a file become columns.
const MAX_NESTED_COLUMNS: usize = 256;

/// Returns a file's keys, and what its first `rows` rows show about their types.
pub(super) fn infer_columns(
    file: &OpenFile,
    rows: usize,
    budget: &ScanMemory,
) -> Result<Vec<(String, TypeEvidence)>> {
    let mut lines = LineReader::new(TextStream::open_start(file, budget)?, budget);
    sniff::check_json(&mut lines.stream)?;
    let mut columns: Vec<(String, TypeEvidence)> = Vec::new();
    let mut positions = HashMap::new();
    let mut nested_columns = 0;
    for _ in 0..rows {
        if !unless_too_large(lines.advance())? {
            break;
        }
        lines.visit(NestedKeys::OfEveryCopy, &mut |name, depth, value| {
            if !positions.contains_key(name) && (depth == 0 || nested_columns < MAX_NESTED_COLUMNS) {
                nested_columns += usize::from(depth > 0);
                positions.insert(name.to_owned(), columns.len());
                columns.push((name.into(), TypeEvidence::default()));
            }
            let Some(&position) = positions.get(name) else { return Ok(false) };
            columns[position].1.observe_depth(depth);
            if let Some(text) = text_of(value)? {
                observe(text.as_bytes(), is_string(value), &mut columns[position].1);
            }
            Ok(depth < MAX_DEPTH)
        })?;
    }
    Ok(columns)
}

/// A line feed is never part of a JSON value, so a split point is found by reading only the line that it follows.
pub(super) fn find_split_points(file: &OpenFile, spacing: u64, budget: &ScanMemory) -> Result<Vec<u64>> {
    let mut split_points = Vec::new();
    let mut target = spacing;
    while target + spacing / 2 < file.size {
        let mut reader = file.reader_at(target..file.size, SMALL_READ_BYTES, budget)?;
        let mut has_ended = false;
        while !has_ended {
            let block = reader.fill(1)?;
            let line_feed = memchr::memchr(b'\n', block);
            let length = line_feed.map_or(block.len(), |at| at + 1);
            has_ended = line_feed.is_some() || length == 0;
            reader.consume(length);
        }
        let point = reader.remaining().start;
        split_points.extend((point < file.size).then_some(point));
        target = point + spacing;
    }
    Ok(split_points)
}

pub(super) struct JsonRows {
    lines: LineReader,
    /// Each wanted column and each object around one, by its name in lower case.
    keys: HashMap<String, Key>,
    /// The current row's values, concatenated.
    bytes: Vec<u8>,
    /// For each wanted column, its value's range in `bytes`, and whether it is a string.
    values: Vec<Option<(Range<usize>, bool)>>,
    /// For each wanted column, the depth of its key, if the current row has it.
    key_depths: Vec<Option<usize>>,
    /// For each wanted column, the key that it was last read from, if that is in another case.
    spellings: Vec<String>,
    allowed: Option<AllowedColumns>,
}

#[derive(Default)]
struct Key {
    columns: Vec<WantedColumn>,
    has_wanted_fields: bool,
}

struct WantedColumn {
    position: usize,
    name: String,
    ignores_case: bool,
}

impl JsonRows {
    pub fn open(
        file: &OpenFile,
        slice: Range<u64>,
        columns: &[String],
        options: &ReadOptions,
        budget: &ScanMemory,
    ) -> Result<Self> {
        let mut keys: HashMap<String, Key> = HashMap::new();
        for (position, name) in columns.iter().enumerate() {
            let column =
                WantedColumn { position, name: name.clone(), ignores_case: options.ignores_case_of(name) };
            let name = fold_case(name);
            for (dot, _) in name.match_indices('.') {
                keys.entry(name[..dot].into()).or_default().has_wanted_fields = true;
            }
            keys.entry(name.into()).or_default().columns.push(column);
        }
        Ok(Self {
            lines: LineReader::new(TextStream::open(file, slice, budget)?, budget),
            keys,
            bytes: Vec::new(),
            values: vec![None; columns.len()],
            key_depths: vec![None; columns.len()],
            spellings: vec![String::new(); columns.len()],
            allowed: options.allowed_columns(),
        })
    }

    /// Refuses a row with a value that no column holds. A nested key is part of the text of its object.
    fn check_keys(&self, allowed: &AllowedColumns) -> Result<()> {
        let mut names = Vec::new();
        self.lines.visit(NestedKeys::OfLastCopy, &mut |name, _, value| {
            if value.get() != "null" || allowed.has_exactly(name) {
                names.push(name.to_owned());
            }
            Ok(false)
        })?;
        // A key that is repeated is not a second column.
        let mut seen = HashSet::new();
        names.retain(|name| seen.insert(name.clone()));
        let Some(name) = allowed.find_other(names.iter().map(String::as_str)) else { return Ok(()) };
        Err(self.lines.invalid(format!(
            "it has a column \"{name}\" that the rows which the schema was taken from lack, so the result would \
             leave it out. State its type, as in PATH#types={name}:VARCHAR, or name the columns that you need"
        )))
    }
}

impl TextRows for JsonRows {
    fn advance(&mut self) -> Result<bool> {
        if !self.lines.advance()? {
            return Ok(false);
        }
        self.bytes.clear();
        self.values.fill(None);
        self.key_depths.fill(None);
        let mut problem = None;
        let mut has_other_key = false;
        self.lines.visit(NestedKeys::OfLastCopy, &mut |name, depth, value| {
            has_other_key |= depth == 0 && self.allowed.as_ref().is_some_and(|it| !it.has_exactly(name));
            let Some(key) = self.keys.get(&*fold_case(name)) else { return Ok(false) };
            for wanted in &key.columns {
                let column = wanted.position;
                let earlier_depth = self.key_depths[column];
                if earlier_depth.is_some_and(|earlier| earlier != depth) {
                    problem = Some(ambiguous_name(name));
                }
                // If a line has several spellings, the exact one wins, and otherwise the first.
                let spelling = &mut self.spellings[column];
                if wanted.name != name
                    && (!wanted.ignores_case || earlier_depth.is_some() && spelling != name)
                {
                    continue;
                }
                spelling.clear();
                if wanted.name != name {
                    spelling.push_str(name);
                }
                self.key_depths[column] = Some(depth);
                self.values[column] = text_of(value)?.map(|text| {
                    self.bytes.extend_from_slice(text.as_bytes());
                    (self.bytes.len() - text.len()..self.bytes.len(), is_string(value))
                });
            }
            if key.has_wanted_fields && depth == MAX_DEPTH {
                problem =
                    Some(format!("a key that is nested more than {MAX_DEPTH} levels deep cannot be read"));
            }
            Ok(key.has_wanted_fields && depth < MAX_DEPTH)
        })?;
        if let Some(message) = problem {
            return Err(self.lines.invalid(message));
        }
        if let Some(allowed) = self.allowed.as_ref().filter(|_| has_other_key) {
            self.check_keys(allowed)?;
        }
        Ok(true)
    }

    fn field(&self, column: usize) -> Option<&[u8]> {
        self.values[column].as_ref().map(|(range, _)| &self.bytes[range.clone()])
    }

    fn has_column(&self, column: usize) -> bool {
        self.key_depths[column].is_some()
    }

    fn is_string(&self, column: usize) -> bool {
        matches!(self.values[column], Some((_, true)))
    }

    fn observe(&self, column: usize, evidence: &mut TypeEvidence) {
        if let Some((range, is_string)) = &self.values[column] {
            observe(&self.bytes[range.clone()], *is_string, evidence);
        }
    }

    fn row_start(&self) -> u64 {
        self.lines.start
    }

    fn stream(&self) -> &TextStream {
        &self.lines.stream
    }
}

fn fold_case(name: &str) -> Cow<'_, str> {
    let may_change = |byte: u8| byte.is_ascii_uppercase() || !byte.is_ascii();
    if name.bytes().any(may_change) { name.to_lowercase().into() } else { name.into() }
}

fn observe(text: &[u8], is_string: bool, evidence: &mut TypeEvidence) {
    if is_string { evidence.observe_string(text) } else { evidence.observe(text) }
}

fn is_string(value: &RawValue) -> bool {
    value.get().starts_with('"')
}

/// Returns a string's content, any other value as it is written, or `None` for null.
fn text_of(value: &RawValue) -> serde_json::Result<Option<Cow<'_, str>>> {
    Ok(match value.get() {
        "null" => None,
        written if !is_string(value) => Some(written.into()),
        written if written.contains('\\') => Some(serde_json::from_str::<String>(written)?.into()),
        written => Some(written[1..written.len() - 1].into()),
    })
}

/// Reads the lines that are not blank.
struct LineReader {
    stream: TextStream,
    /// The offset of the current line.
    start: u64,
    line: Vec<u8>,
    budget: ScanMemory,
    reserved: Option<MemoryReservation>,
}

/// Receives a key's full name, its depth and its value, and returns whether to visit the keys inside that value.
type VisitKey<'a> = dyn FnMut(&str, usize, &RawValue) -> serde_json::Result<bool> + 'a;

/// Which keys are visited inside the objects of a key that is repeated.
#[derive(Clone, Copy, PartialEq)]
enum NestedKeys {
    /// They directly follow their object.
    OfEveryCopy,
    /// They follow all the keys beside their object.
    OfLastCopy,
}

impl LineReader {
    fn new(stream: TextStream, budget: &ScanMemory) -> Self {
        Self { stream, start: 0, line: Vec::new(), budget: budget.clone(), reserved: None }
    }

    fn advance(&mut self) -> Result<bool> {
        self.line.clear();
        self.start = self.stream.position();
        loop {
            let block = self.stream.fill(1)?;
            let line_feed = memchr::memchr(b'\n', block);
            let length = line_feed.map_or(block.len(), |at| at + 1);
            self.grow_by(length).map_err(|error| self.stream.with_line_number(self.start, error))?;
            self.stream.append_to(&mut self.line, length)?;
            if line_feed.is_none() && length > 0 {
                continue;
            }
            if !self.line.trim_ascii().is_empty() || length == 0 {
                return Ok(!self.line.trim_ascii().is_empty());
            }
            self.line.clear();
            self.start = self.stream.position();
        }
    }

    fn grow_by(&mut self, length: usize) -> Result<()> {
        /// The line is held here, among the row's values, and in a batch.
        const COPIES: usize = 3;
        let needed = self.line.len() + length;
        if needed > self.line.capacity() {
            let capacity = needed + needed / 4;
            self.reserved = None;
            let reserved = self.budget.reserve(COPIES * capacity, "");
            self.reserved = Some(reserved.map_err(|_| self.budget.too_large(needed, "a line with a start"))?);
            self.line.reserve_exact(capacity - self.line.len());
        }
        Ok(())
    }

    fn visit(&self, nested: NestedKeys, visit: &mut VisitKey) -> Result<()> {
        let visited = match str::from_utf8(&self.line) {
            Ok(line) => {
                visit_object(line.trim_ascii_end(), &mut String::new(), 0, nested, visit).map_err(|error| {
                    format!(
                        "it is not one JSON object: {}",
                        error.to_string().replace("at line 1 column", "at column")
                    )
                })
            }
            Err(_) => Err("it is not text in UTF-8".into()),
        };
        visited.map_err(|message| self.invalid(message))
    }

    fn invalid(&self, message: String) -> ScanError {
        self.stream.with_line_number(self.start, ScanError::InvalidData(message))
    }
}

fn visit_object(
    text: &str,
    prefix: &mut String,
    depth: usize,
    nested: NestedKeys,
    visit: &mut VisitKey,
) -> serde_json::Result<()> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    deserializer.deserialize_map(ObjectVisitor { prefix, depth, nested, visit })?;
    deserializer.end()
}

struct ObjectVisitor<'a, 'b> {
    /// The names of the objects around this one, each followed by a dot.
    prefix: &'a mut String,
    depth: usize,
    nested: NestedKeys,
    visit: &'a mut VisitKey<'b>,
}

impl ObjectVisitor<'_, '_> {
    /// Visits the object whose name is in `prefix`.
    fn descend<E: serde::de::Error>(&mut self, object: &RawValue) -> Result<(), E> {
        self.prefix.push('.');
        visit_object(object.get(), self.prefix, self.depth + 1, self.nested, self.visit).map_err(E::custom)
    }
}

impl<'de> Visitor<'de> for ObjectVisitor<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<(), A::Error> {
        #[derive(serde::Deserialize)]
        struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

        let prefix_length = self.prefix.len();
        let mut postponed: Vec<(Cow<str>, &RawValue)> = Vec::new();
        while let Some((Name(name), value)) = map.next_entry::<Name, &RawValue>()? {
            self.prefix.truncate(prefix_length);
            self.prefix.push_str(&name);
            let descends = (self.visit)(self.prefix, self.depth, value).map_err(serde::de::Error::custom)?;
            postponed.retain(|(earlier, _)| *earlier != name);
            if descends && value.get().starts_with('{') {
                match self.nested {
                    NestedKeys::OfEveryCopy => self.descend(value)?,
                    NestedKeys::OfLastCopy => postponed.push((name, value)),
                }
            }
        }
        for (name, object) in postponed {
            self.prefix.truncate(prefix_length);
            self.prefix.push_str(&name);
            self.descend(object)?;
        }
        Ok(())
    }
}
