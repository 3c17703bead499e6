//! Gives a function of text, or a column of text, the field that a CSV or JSON file has, in place of the value that was inferred from it.
//!
//! A scan reads such a column twice, as its type and as text, and pruning drops whichever is not needed. The text goes wherever
//! the column goes unchanged. A value without one, such as a maximum or an array's element, gets a [`Note`] instead.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion_common::{Result, ScalarValue};
use tidewater_expr::Operation;
use tidewater_types::{NULL_MARKERS, Spelling};

use crate::algebra::{ColumnId, Renaming, scalars};
use crate::column_uses::notes::{Note, Noting};
use crate::typed::TypedExpr;

/// Whoever passes text to one of these with a pattern knows what it holds.
const PARSERS: [&str; 6] =
    ["regexp_extract", "regexp_replace", "replace", "split_part", "strptime", "translate"];
/// These print a value, as a cast does.
const FORMATTERS: [&str; 8] = ["concat", "concat_ws", "lpad", "rpad", "md5", "sha1", "sha2", "crc32"];

/// What a scan trims from a typed field.
const WHITE_SPACE: &str = " \t\n\r\x0C";

/// How a function reads an argument.
#[derive(Clone, Copy, PartialEq)]
pub enum Reading {
    /// It searches, cuts or counts its characters.
    Characters,
    /// It cuts out a part of a timestamp's date, which is printed as it is written.
    Day,
    Parsing,
    /// It parses text by a pattern of dates, which it ignores if it gets a date.
    DatePattern,
}

impl Reading {
    pub fn of(function: &str, position: usize, arguments: usize, takes_text: bool) -> Option<Self> {
        match position {
            0 if arguments > 1 && reads_dates(function) => Some(Self::DatePattern),
            0 if PARSERS.contains(&function) => Some(Self::Parsing),
            _ => (takes_text && !FORMATTERS.contains(&function)).then_some(Self::Characters),
        }
    }
}

/// Whether a call reads its first argument as [`Reading::Day`].
pub fn cuts_day(function: &str, arguments: &[TypedExpr]) -> bool {
    const DATE_LENGTH: i64 = "2027-01-31".len() as i64;
    let constant = |argument: &TypedExpr| match argument.value()?.cast_to(&DataType::Int64) {
        Ok(ScalarValue::Int64(Some(number @ 1..=DATE_LENGTH))) => Some(number),
        _ => None,
    };
    let end = match (function, arguments) {
        ("left", [_, length]) => constant(length),
        ("substr", [_, start, length]) => constant(start).zip(constant(length)).map(|it| it.0 + it.1 - 1),
        _ => None,
    };
    end.is_some_and(|end| end <= DATE_LENGTH) && matches!(arguments[0].storage, DataType::Timestamp(..))
}

/// Without a pattern, such a function is a cast.
pub fn reads_dates(function: &str) -> bool {
    ["to_date", "to_time", "to_unixtime"].iter().any(|start| function.starts_with(start))
}

#[derive(Clone, Copy)]
pub struct FileText {
    pub column: ColumnId,
    pub spelling: Spelling,
}

impl FileText {
    pub fn raw(self) -> TypedExpr {
        TypedExpr::column(self.column, &DataType::Utf8)
    }

    /// It is NULL where the value is.
    fn trimmed(self) -> Result<TypedExpr> {
        let text = TypedExpr::call("btrim", vec![self.raw(), TypedExpr::constant(WHITE_SPACE)?])?
            .cast(&DataType::Utf8)?;
        let markers = NULL_MARKERS.into_iter().chain([""]).map(TypedExpr::constant);
        let operands = [Ok(text.clone())].into_iter().chain(markers).collect::<Result<_>>()?;
        TypedExpr::case(vec![TypedExpr::apply(Operation::In, operands)?.negated_if(true)?, text])
    }
}

/// The text of each column that has one. The same operator defines both.
#[derive(Clone, Default)]
pub struct FileTexts(HashMap<ColumnId, FileText>);

impl FileTexts {
    pub fn of(&self, value: &TypedExpr) -> Option<FileText> {
        self.0.get(&scalars::as_column(&value.scalar)?).copied().filter(|_| !value.is_converted)
    }

    pub fn insert(&mut self, value: &TypedExpr, text: FileText) {
        self.0.extend(scalars::as_column(&value.scalar).map(|column| (column, text)));
    }

    pub fn add_renamed(&mut self, renaming: &Renaming) {
        for (old, &new) in &renaming.0 {
            let text = self.0.get(old).map(|&text| FileText { column: renaming.of(text.column), ..text });
            self.0.extend(text.map(|text| (new, text)));
        }
    }

    /// Returns what a column of this type gets for a value. A column of text gets what `types=NAME:VARCHAR` would read.
    pub fn to_store(&self, value: TypedExpr, to: &DataType) -> TypedExpr {
        self.of(&value).filter(|_| to.is_string()).map_or(value, FileText::raw)
    }

    /// Returns what a function gets for this argument.
    pub fn argument(&self, value: TypedExpr, reading: Reading, noting: Noting) -> Result<TypedExpr> {
        let is_wanted = |text: &FileText| match reading {
            // Whoever sees 01.02.2027 printed as 2027-02-01 may search for either.
            Reading::Characters | Reading::Day => text.spelling == Spelling::Standard,
            Reading::Parsing => text.spelling != Spelling::Printed,
            Reading::DatePattern => text.spelling == Spelling::Local,
        };
        if let Some(text) = self.of(&value).filter(is_wanted) {
            // Like a cast to DATE, a cut of the day does not depend on how the time is written.
            let note = if reading == Reading::Day { Note::Cast } else { Note::Parsed };
            return noting.add(note, &text.raw(), text.trimmed()?);
        }
        let note = match (reading, value.storage.is_string()) {
            (Reading::Characters, true) => return Ok(value),
            (_, true) => Note::Parsed,
            (Reading::DatePattern, false) => Note::ReadAsDate,
            (Reading::Day, false) => Note::CutToDay,
            (_, false) => Note::Inspected,
        };
        noting.add(note, &value.clone(), value)
    }
}
