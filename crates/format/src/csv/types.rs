//! The types of CSV columns: which one a column has, and its text as values of it.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowPrimitiveType, BinaryArray, BooleanArray, PrimitiveArray, StringArray};
use arrow::compute::kernels::cast_utils::Parser;
use arrow::datatypes::{
    DataType, Date32Type, Float64Type, Int64Type, Time64MicrosecondType, TimeUnit, TimestampMicrosecondType,
};

/// What a column may be, in the order of preference, which is DuckDB's.
#[derive(Clone, Copy)]
enum Candidate {
    Boolean,
    Integer,
    Float,
    Time,
    Date,
    Timestamp,
    Instant,
}

const CANDIDATES: [Candidate; 7] = {
    use Candidate::*;
    [Boolean, Integer, Float, Time, Date, Timestamp, Instant]
};

impl Candidate {
    fn admits(self, text: &str) -> bool {
        // Codes such as 007 are text: as numbers they would lose their zeros.
        let is_code = matches!(text.as_bytes(), [b'0', b'0'..=b'9', ..]);
        match self {
            Self::Boolean => boolean(text).is_some(),
            Self::Integer => !is_code && Int64Type::parse(text).is_some(),
            Self::Float => !is_code && Float64Type::parse(text).is_some(),
            Self::Time => time(text).is_some(),
            Self::Date => date(text).is_some(),
            Self::Timestamp => timestamp(text).is_some() && !has_zone(text),
            Self::Instant => timestamp(text).is_some(),
        }
    }

    fn data_type(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Integer => DataType::Int64,
            Self::Float => DataType::Float64,
            Self::Time => DataType::Time64(TimeUnit::Microsecond),
            Self::Date => DataType::Date32,
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::Instant => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        }
    }
}

/// What a column's values have shown of its type.
#[derive(Clone, Copy, Default)]
pub(crate) struct Evidence {
    has_values: bool,
    ruled_out: [bool; CANDIDATES.len()],
}

impl Evidence {
    pub fn see(&mut self, field: &[u8]) {
        if field.is_empty() {
            return;
        }
        self.has_values = true;
        let text = str::from_utf8(field).map(str::trim_ascii);
        for (ruled_out, candidate) in self.ruled_out.iter_mut().zip(CANDIDATES) {
            *ruled_out = *ruled_out || !text.is_ok_and(|text| candidate.admits(text));
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.has_values |= other.has_values;
        self.ruled_out = std::array::from_fn(|index| self.ruled_out[index] || other.ruled_out[index]);
    }

    pub fn data_type(&self) -> DataType {
        let first = self.ruled_out.iter().position(|&ruled_out| !ruled_out && self.has_values);
        first.map_or(DataType::Utf8, |index| CANDIDATES[index].data_type())
    }
}

/// A column's fields as values of its type, or the first row whose field is not one.
pub(crate) fn parse(fields: BinaryArray, kind: &DataType) -> Result<ArrayRef, usize> {
    fn each<'a, T>(
        text: &'a StringArray,
        parse: impl Fn(&str) -> Option<T> + 'a,
    ) -> impl Iterator<Item = Result<Option<T>, usize>> {
        text.iter()
            .enumerate()
            .map(move |(row, field)| field.map(|field| parse(field.trim_ascii()).ok_or(row)).transpose())
    }
    fn numbers<T: ArrowPrimitiveType>(
        text: &StringArray,
        kind: &DataType,
        parse: impl Fn(&str) -> Option<T::Native>,
    ) -> Result<ArrayRef, usize> {
        let values = each(text, parse).collect::<Result<PrimitiveArray<T>, _>>()?;
        Ok(Arc::new(values.with_data_type(kind.clone())))
    }
    let is_text = |field: Option<&[u8]>| field.is_none_or(|field| str::from_utf8(field).is_ok());
    let text = StringArray::try_from_binary(fields.clone());
    let text = text.map_err(|_| fields.iter().take_while(|&field| is_text(field)).count())?;
    match kind {
        DataType::Boolean => Ok(Arc::new(each(&text, boolean).collect::<Result<BooleanArray, _>>()?)),
        DataType::Int64 => numbers::<Int64Type>(&text, kind, Int64Type::parse),
        DataType::Float64 => numbers::<Float64Type>(&text, kind, Float64Type::parse),
        DataType::Time64(_) => numbers::<Time64MicrosecondType>(&text, kind, time),
        DataType::Date32 => numbers::<Date32Type>(&text, kind, date),
        DataType::Timestamp(..) => numbers::<TimestampMicrosecondType>(&text, kind, timestamp),
        _ => Ok(Arc::new(text)),
    }
}

fn boolean(text: &str) -> Option<bool> {
    let is_any = |words: [&str; 3]| words.iter().any(|word| text.eq_ignore_ascii_case(word));
    is_any(["true", "t", "yes"]).then_some(true).or_else(|| is_any(["false", "f", "no"]).then_some(false))
}

// Arrow's parsers take more than is wanted here: a bare number as a time, a timestamp as a date.

fn time(text: &str) -> Option<i64> {
    text.contains(':').then(|| Time64MicrosecondType::parse(text))?
}

fn date(text: &str) -> Option<i32> {
    (text.len() <= 10 && text.as_bytes().get(4) == Some(&b'-')).then(|| Date32Type::parse(text))?
}

fn timestamp(text: &str) -> Option<i64> {
    match text.len() {
        // Arrow wants the seconds.
        16 => TimestampMicrosecondType::parse(&format!("{text}:00")),
        _ => TimestampMicrosecondType::parse(text),
    }
}

fn has_zone(timestamp: &str) -> bool {
    timestamp.bytes().skip(11).any(|byte| !matches!(byte, b'0'..=b'9' | b':' | b'.'))
}
