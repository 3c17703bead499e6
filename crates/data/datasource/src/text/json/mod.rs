//! JSON objects, one for each row. Usually each has a line of its own.
//!
//! Each key is a column, and a key that a line lacks is NULL. A nested object is a struct, and each of its
//! keys is a column too, named like `address.city`. An array is a list. `serde_json` checks the syntax, but numbers
//! stay text until they are parsed as their column's type, so none is rounded on the way.

mod key_cases;
mod keys;
pub(super) mod nested;
mod objects;

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::ops::Range;

use serde_json::value::RawValue;
use tidewater_fileio::{ByteStream, OpenFile, Result, ScanError, ScanMemory};
use tidewater_nested::json::text_of;
use tidewater_parquet::ambiguous_name;
use tidewater_types::{AllowedColumns, ReadOptions, RowPolicy, hidden_by_alias};

use self::key_cases::KeyCases;
use self::keys::NestedKeys;
use self::objects::ObjectReader;
use super::evidence::{ColumnEvidence, Sampling, Syntax};
use super::infer::FileSample;
use super::rows::TextRows;
use super::sniff;
use super::stream::{SMALL_READ_BYTES, TextStream};

/// Objects are visited by recursion, so those that are nested more deeply are only text.
const MAX_DEPTH: usize = 64;
/// An object that is used as a map has no end of keys, so only this many nested ones in a file become columns.
const MAX_NESTED_COLUMNS: usize = 256;
const MAX_EXPECTED_KEYS: usize = 256;
const MAX_EXPECTED_NAME_BYTES: usize = 128;

/// Returns a file's keys, and what its first rows show about their types.
pub(super) fn sample(file: &OpenFile, sampling: &Sampling, budget: &ScanMemory) -> Result<FileSample> {
    let mut objects = ObjectReader::for_sample(TextStream::open_sample(file, sampling, budget)?, budget);
    sniff::check_json(&mut objects.stream)?;
    let mut columns: Vec<(String, ColumnEvidence)> = Vec::new();
    let mut positions = HashMap::new();
    let mut nested_columns = 0;
    let mut cases = KeyCases::default();
    let mut row = 0;
    while sampling.covers(row, objects.stream.position()) {
        match objects.advance() {
            Ok(true) => {}
            Err(error) if !error.is_too_large() => return Err(error),
            Err(_) if row == 0 => {
                return Err(ScanError::InvalidData(
                    "its first object is too large to infer columns from".into(),
                ));
            }
            // Only the workers, which may have more memory, can fail the job for a later one.
            _ => break,
        }
        let visited = objects.visit(NestedKeys::OfEveryCopy, &mut |name, depth, value| {
            if !positions.contains_key(name) && (depth == 0 || nested_columns < MAX_NESTED_COLUMNS) {
                nested_columns += usize::from(depth > 0);
                positions.insert(name.to_owned(), columns.len());
                columns.push((name.into(), ColumnEvidence::default()));
                cases.add_column(name);
            }
            let Some(&position) = positions.get(name) else { return Ok(false) };
            cases.observe(position, row);
            columns[position].1.observe_depth(depth);
            if let Some(text) = text_of(value)? {
                columns[position].1.observe(text.as_bytes(), syntax_of(value), row, sampling);
            }
            Ok(depth < MAX_DEPTH)
        });
        match visited {
            Ok(()) => row += 1,
            Err(error) => objects.read_again(error)?,
        }
    }
    Ok(FileSample { columns: cases.merge(columns), header: None, empty_rows: RowPolicy::Keep })
}

/// A file is divided only if its first object has a line of its own. A split point is then found by reading only the line
/// that it follows. Should one fall inside a later object, the slice before it fails.
pub(super) fn find_split_points(file: &OpenFile, spacing: u64, budget: &ScanMemory) -> Result<Vec<u64>> {
    let mut split_points = Vec::new();
    if !ObjectReader::for_sample(TextStream::open_start(file, budget)?, budget).starts_with_a_line()? {
        return Ok(split_points);
    }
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
    objects: ObjectReader,
    /// The position in `keys` of each wanted column and each object around one, by its name in lower case.
    positions: HashMap<String, usize>,
    keys: Vec<Key>,
    /// The first row's keys in their order. Most rows have the same, which then need no lookup.
    expected: Vec<KnownName>,
    /// The current row's values, concatenated.
    bytes: Vec<u8>,
    /// For each wanted column, its value's range in `bytes`, and its syntax.
    values: Vec<Option<(Range<usize>, Syntax)>>,
    /// For each wanted column, the depth of its key, if the current row has it.
    key_depths: Vec<Option<usize>>,
    /// For each wanted column, the key that it was last read from, if that is in another case.
    spellings: Vec<String>,
    allowed: Option<AllowedColumns>,
    null: Option<String>,
    /// The table's columns in lower case, until a row of the file has had one of them.
    unmet_columns: HashSet<String>,
    has_keys: bool,
}

#[derive(Clone, Copy)]
struct Meaning {
    /// A position in [`JsonRows::keys`].
    key: Option<usize>,
    is_allowed: bool,
}

struct KnownName {
    name: Box<str>,
    meaning: Meaning,
}

#[derive(Default)]
struct Key {
    columns: Vec<WantedColumn>,
    has_wanted_fields: bool,
    /// See [`ReadOptions::assume_absent`].
    is_assumed_absent: bool,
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
            let ignores_case = options.ignores_case_of(name) && !options.values.follows_spark;
            let column = WantedColumn { position, name: name.clone(), ignores_case };
            let name = fold_case(name);
            for (dot, _) in name.match_indices('.') {
                keys.entry(name[..dot].into()).or_default().has_wanted_fields = true;
            }
            keys.entry(name.into()).or_default().columns.push(column);
        }
        for name in options.absent_columns() {
            keys.entry(fold_case(name).into()).or_default().is_assumed_absent = true;
        }
        let (positions, keys) = keys.into_iter().zip(0..).map(|((name, key), at)| ((name, at), key)).unzip();
        // The client checks only a sample of a large table's files.
        let table_columns = options.csv.column_names.iter().chain(&options.stated_columns);
        let unmet_columns =
            table_columns.filter(|_| slice == (0..file.size)).map(|it| it.to_lowercase()).collect();
        let mut objects = ObjectReader::new(TextStream::open(file, slice, budget)?, budget);
        objects.needs_own_lines = options.values.follows_spark;
        Ok(Self {
            objects,
            positions,
            keys,
            expected: Vec::new(),
            bytes: Vec::new(),
            values: vec![None; columns.len()],
            key_depths: vec![None; columns.len()],
            spellings: vec![String::new(); columns.len()],
            allowed: options.allowed_columns(),
            null: options.values.null.clone(),
            unmet_columns,
            has_keys: false,
        })
    }

    fn read_values(&mut self) -> Result<()> {
        self.bytes.clear();
        self.values.fill(None);
        self.key_depths.fill(None);
        let mut problem = None;
        let mut has_other_key = false;
        let mut visited = 0;
        self.objects.visit(NestedKeys::OfLastCopy, &mut |name, depth, value| {
            let meaning = match self.expected.get(visited) {
                Some(known) if *known.name == *name => known.meaning,
                known => {
                    let meaning = Meaning {
                        key: self.positions.get(&*fold_case(name)).copied(),
                        is_allowed: self.allowed.as_ref().is_none_or(|it| it.has_exactly(name)),
                    };
                    // Rows whose keys vary would otherwise pay for a copy of each.
                    if known.is_none() && visited < MAX_EXPECTED_KEYS && name.len() <= MAX_EXPECTED_NAME_BYTES {
                        self.expected.push(KnownName { name: name.into(), meaning });
                    }
                    meaning
                }
            };
            visited += 1;
            has_other_key |= depth == 0 && !meaning.is_allowed;
            let Some(key) = meaning.key.map(|at| &self.keys[at]) else { return Ok(false) };
            if key.is_assumed_absent {
                problem = Some(hidden_by_alias(name, &format!("types={name}:VARCHAR")));
            }
            for wanted in &key.columns {
                let column = wanted.position;
                let earlier_depth = self.key_depths[column];
                if earlier_depth.is_some_and(|earlier| earlier != depth) {
                    problem = Some(ambiguous_name(name));
                }
                let is_exact = wanted.name == name;
                if !is_exact && !wanted.ignores_case {
                    continue;
                }
                let spelling = &mut self.spellings[column];
                let earlier = if spelling.is_empty() { &wanted.name } else { &*spelling };
                if earlier_depth == Some(depth) && earlier != name {
                    problem = Some(format!(
                        "it has both \"{earlier}\" and \"{name}\", which the sampled rows made one column. Give \
                         PATH#sample_rows=all&schema_files=all"
                    ));
                }
                spelling.clear();
                if !is_exact {
                    spelling.push_str(name);
                }
                self.key_depths[column] = Some(depth);
                self.values[column] =
                    text_of(value)?.filter(|text| self.null.as_deref() != Some(text)).map(|text| {
                        self.bytes.extend_from_slice(text.as_bytes());
                        (self.bytes.len() - text.len()..self.bytes.len(), syntax_of(value))
                    });
            }
            if key.has_wanted_fields && hides_objects(value) {
                problem = Some(format!(
                    "\"{name}\" is not an object here, but has objects inside it, so their fields cannot be read as columns. \
                     Give PATH#types={name}:VARCHAR to read it as JSON text"
                ));
            }
            if key.has_wanted_fields && depth == MAX_DEPTH {
                problem =
                    Some(format!("a key that is nested more than {MAX_DEPTH} levels deep cannot be read"));
            }
            Ok(key.has_wanted_fields && depth < MAX_DEPTH)
        })?;
        if let Some(message) = problem {
            return Err(ScanError::InvalidData(message));
        }
        self.allowed.as_ref().filter(|_| has_other_key).map_or(Ok(()), |allowed| self.check_keys(allowed))
    }

    fn meet_columns(&mut self) -> Result<()> {
        if self.unmet_columns.is_empty() {
            return Ok(());
        }
        self.objects.visit(NestedKeys::OfLastCopy, &mut |name, _, _| {
            self.has_keys = true;
            if self.unmet_columns.contains(&*fold_case(name)) {
                self.unmet_columns.clear();
            }
            Ok(false)
        })
    }

    /// Refuses a row with a value that no column holds. A nested key is part of the text of its object.
    fn check_keys(&self, allowed: &AllowedColumns) -> Result<()> {
        let mut names = Vec::new();
        self.objects.visit(NestedKeys::OfLastCopy, &mut |name, _, value| {
            if value.get() != "null" || allowed.has_exactly(name) {
                names.push(name.to_owned());
            }
            Ok(false)
        })?;
        // A key that is repeated is not a second column.
        let mut seen = HashSet::new();
        names.retain(|name| seen.insert(name.clone()));
        let Some(name) = allowed.find_other(names.iter().map(String::as_str)) else { return Ok(()) };
        Err(ScanError::InvalidData(format!(
            "it has a column \"{name}\" that the rows which the schema was taken from lack, so the result would \
             leave it out. State its type, as in PATH#types={name}:VARCHAR, or name the columns that you need"
        )))
    }
}

impl TextRows for JsonRows {
    fn advance(&mut self) -> Result<bool> {
        while self.objects.advance()? {
            match self.read_values() {
                Ok(()) => return self.meet_columns().map(|()| true),
                Err(error) => self.objects.read_again(error)?,
            }
        }
        if self.has_keys && !self.unmet_columns.is_empty() {
            let message = "it has no column in common with the table's other files. Leave it out with a glob";
            return Err(ScanError::InvalidData(message.into()));
        }
        Ok(false)
    }

    fn field(&self, column: usize) -> Option<&[u8]> {
        self.values[column].as_ref().map(|(range, _)| &self.bytes[range.clone()])
    }

    fn has_column(&self, column: usize) -> bool {
        self.key_depths[column].is_some()
    }

    fn syntax(&self, column: usize) -> Syntax {
        self.values[column].as_ref().map_or(Syntax::Bare, |(_, syntax)| *syntax)
    }

    fn row_start(&self) -> u64 {
        self.objects.start
    }

    fn stream(&self) -> &TextStream {
        &self.objects.stream
    }
}

fn fold_case(name: &str) -> Cow<'_, str> {
    let may_change = |byte: u8| byte.is_ascii_uppercase() || !byte.is_ascii();
    if name.bytes().any(may_change) { name.to_lowercase().into() } else { name.into() }
}

/// Whether it is an array of objects, or JSON in a string.
fn hides_objects(value: &RawValue) -> bool {
    let is_json = |text: Cow<str>| {
        text.trim_start().starts_with(['{', '[']) && serde_json::from_str::<&RawValue>(&text).is_ok()
    };
    !value.get().starts_with('{')
        && value.get().contains('{')
        && text_of(value).ok().flatten().is_some_and(is_json)
}

pub(super) fn syntax_of(value: &RawValue) -> Syntax {
    match value.get().as_bytes()[0] {
        b'"' => Syntax::JsonString,
        b'[' | b'{' => Syntax::JsonContainer,
        _ => Syntax::Bare,
    }
}
