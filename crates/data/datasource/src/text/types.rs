//! The types of the columns of text files: which one a column has, and how its fields are parsed.
//!
//! A column gets the first candidate type that preserves every sampled value, and is otherwise text.
//! A column of numerals is never text, because it would then compare and sort wrongly with no error. If no
//! numeric type preserves it, it gets one all the same, and a scan that reads it fails at the first misfit.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BinaryArray, BooleanArray, NullArray, PrimitiveArray,
    StringArray,
};
use arrow::compute::cast;
use arrow::datatypes::TimeUnit::{self, Microsecond, Nanosecond};
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DataType, Date32Type, Decimal128Type, Float64Type, Int64Type,
    Time64MicrosecondType, Time64NanosecondType, TimestampMicrosecondType, TimestampNanosecondType,
};

use super::values::{self, MAX_DECIMAL_DIGITS, Numeral};

#[derive(Clone, Copy)]
enum CandidateType {
    Boolean,
    Integer,
    /// An integer of up to 38 digits.
    WideInteger,
    Double,
    Decimal,
    /// Numbers that none of the types above preserves.
    AnyNumber,
    Time(TimeUnit),
    Date,
    Timestamp(TimeUnit),
    /// A timestamp that may have an offset from UTC.
    Instant(TimeUnit),
}

/// The candidates in order of preference.
const CANDIDATES: [CandidateType; 13] = [
    CandidateType::Boolean,
    CandidateType::Integer,
    CandidateType::WideInteger,
    CandidateType::Double,
    CandidateType::Decimal,
    CandidateType::AnyNumber,
    CandidateType::Time(Microsecond),
    CandidateType::Time(Nanosecond),
    CandidateType::Date,
    CandidateType::Timestamp(Microsecond),
    CandidateType::Timestamp(Nanosecond),
    CandidateType::Instant(Microsecond),
    CandidateType::Instant(Nanosecond),
];

impl CandidateType {
    fn accepts(self, text: &str, numeral: Option<&Numeral>) -> bool {
        match self {
            Self::Boolean => values::boolean(text).is_some(),
            Self::Integer => values::integer(text).is_some(),
            Self::WideInteger => numeral.is_some_and(Numeral::is_integer),
            Self::Double => values::double(text).is_some(),
            Self::Decimal => numeral.is_some(),
            Self::AnyNumber => numeral.is_some() || values::double(text).is_some(),
            Self::Time(unit) => values::time(text, unit).is_some(),
            Self::Date => values::date(text).is_some(),
            Self::Timestamp(unit) => values::timestamp(text, unit, false, None).is_some(),
            Self::Instant(unit) => {
                values::timestamp(text, unit, true, None).is_some() && !values::may_be_period(text)
            }
        }
    }

    /// The type for a column whose every value was admitted, unless the values do not fit it together.
    fn data_type(self, evidence: &TypeEvidence) -> Option<DataType> {
        Some(match self {
            Self::Boolean => DataType::Boolean,
            Self::Integer => DataType::Int64,
            Self::WideInteger | Self::Decimal => {
                // Trailing zeros give way to digits before the point.
                let scale =
                    evidence.max_scale.min(MAX_DECIMAL_DIGITS.checked_sub(evidence.max_whole_digits)?);
                let fits = scale >= evidence.max_significant_scale;
                fits.then_some(DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale as i8))?
            }
            // Without any finite number, `Nan` and `INF` are more likely to be names.
            Self::Double | Self::AnyNumber => evidence.has_numerals.then_some(DataType::Float64)?,
            Self::Time(unit) => DataType::Time64(unit),
            Self::Date => DataType::Date32,
            Self::Timestamp(unit) => DataType::Timestamp(unit, None),
            Self::Instant(unit) => DataType::Timestamp(unit, Some("UTC".into())),
        })
    }
}

/// What the values that have been observed show about a column's type.
#[derive(Clone, Copy, Default)]
pub(crate) struct TypeEvidence {
    values: usize,
    has_numerals: bool,
    max_whole_digits: usize,
    max_scale: usize,
    max_significant_scale: usize,
    ruled_out: [bool; CANDIDATES.len()],
}

impl TypeEvidence {
    pub fn observe(&mut self, field: &[u8]) {
        if field.is_empty() {
            return;
        }
        self.values += 1;
        let text = str::from_utf8(field).map(str::trim_ascii);
        let numeral = text.ok().and_then(Numeral::parse);
        if let Some(numeral) = &numeral {
            self.has_numerals = true;
            self.max_whole_digits = self.max_whole_digits.max(numeral.whole_digits());
            self.max_scale = self.max_scale.max(numeral.scale());
            self.max_significant_scale = self.max_significant_scale.max(numeral.significant_scale());
        }
        for (ruled_out, candidate) in self.ruled_out.iter_mut().zip(CANDIDATES) {
            *ruled_out = *ruled_out || !text.is_ok_and(|text| candidate.accepts(text, numeral.as_ref()));
        }
    }

    /// Observes a value that only text can hold.
    pub(super) fn rule_out_all(&mut self) {
        self.ruled_out.fill(true);
    }

    /// Whether some candidate accepts the values of both.
    pub(super) fn shares_a_type_with(&self, other: &Self) -> bool {
        self.ruled_out.iter().zip(other.ruled_out).any(|(own, other)| !own && !other)
    }

    pub(super) fn may_be_bigint(&self) -> bool {
        CANDIDATES.iter().zip(self.ruled_out).any(|it| matches!(it, (CandidateType::Integer, false)))
    }

    pub(super) fn may_be_double(&self) -> bool {
        CANDIDATES.iter().zip(self.ruled_out).any(|it| matches!(it, (CandidateType::Double, false)))
    }

    pub fn add(&mut self, other: &Self) {
        self.values += other.values;
        self.has_numerals |= other.has_numerals;
        self.max_whole_digits = self.max_whole_digits.max(other.max_whole_digits);
        self.max_scale = self.max_scale.max(other.max_scale);
        self.max_significant_scale = self.max_significant_scale.max(other.max_significant_scale);
        self.ruled_out = std::array::from_fn(|index| self.ruled_out[index] || other.ruled_out[index]);
    }

    pub fn data_type(&self) -> DataType {
        let candidates = CANDIDATES.into_iter().zip(self.ruled_out);
        let mut remaining = candidates.filter(|&(_, ruled_out)| self.values > 0 && !ruled_out);
        remaining.find_map(|(candidate, _)| candidate.data_type(self)).unwrap_or(DataType::Utf8)
    }
}

/// Like [`parse`], for a type that was stated and not inferred. Numbers may then have leading zeros and a plus sign,
/// and a FLOAT or a DOUBLE is the nearest one. Decimals and times are still never rounded.
pub(crate) fn parse_stated(fields: BinaryArray, data_type: &DataType) -> Result<ArrayRef, usize> {
    if *data_type == DataType::Binary {
        return Ok(Arc::new(fields));
    }
    if !data_type.is_numeric() && *data_type != DataType::Boolean {
        return parse(fields, data_type, None);
    }
    let text = parse(fields, &DataType::Utf8, None)?;
    let text: StringArray = text.as_string::<i32>().iter().map(|field| field.map(str::trim_ascii)).collect();
    let values = cast(&text, data_type).expect("text can be cast to numbers and booleans");
    let is_rounded = |field: &str| match *data_type {
        DataType::Decimal128(_, scale) => {
            let digits = field.trim_start_matches(['+', '-']).trim_start_matches('0');
            match Numeral::parse(digits) {
                Some(numeral) => numeral.significant_scale() > scale as usize,
                // What remains is zero, or has an exponent of over 32 bits.
                None => digits.trim_start_matches(['0', '.']).starts_with(|it: char| it.is_ascii_digit()),
            }
        }
        _ => false,
    };
    let is_invalid =
        |row: &usize| text.is_valid(*row) && (values.is_null(*row) || is_rounded(text.value(*row)));
    (0..text.len()).find(is_invalid).map_or(Ok(values), Err)
}

/// Returns the type that preserves this field. Text does, unless the field is a numeral.
pub(super) fn lossless_type(field: &[u8]) -> Option<DataType> {
    let mut evidence = TypeEvidence::default();
    evidence.observe(field);
    Some(evidence.data_type()).filter(|it| parse(BinaryArray::from_iter_values([field]), it, None).is_ok())
}

/// Parses a column's fields as its type. An instant with no offset is in the `local` zone, or else in UTC. The error is
/// the first row whose field does not parse.
pub(super) fn parse(fields: BinaryArray, data_type: &DataType, local: Option<Tz>) -> Result<ArrayRef, usize> {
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
        data_type: &DataType,
        parse: impl Fn(&str) -> Option<T::Native>,
    ) -> Result<ArrayRef, usize> {
        let values = each(text, parse).collect::<Result<PrimitiveArray<T>, _>>()?;
        Ok(Arc::new(values.with_data_type(data_type.clone())))
    }
    let is_text = |field: Option<&[u8]>| field.is_none_or(|field| str::from_utf8(field).is_ok());
    let text = StringArray::try_from_binary(fields.clone());
    let text = text.map_err(|_| fields.iter().take_while(|&field| is_text(field)).count())?;
    match *data_type {
        DataType::Null => {
            text.iter().position(|it| it.is_some()).map_or(Ok(Arc::new(NullArray::new(text.len()))), Err)
        }
        DataType::Boolean => Ok(Arc::new(each(&text, values::boolean).collect::<Result<BooleanArray, _>>()?)),
        DataType::Int64 => numbers::<Int64Type>(&text, data_type, values::integer),
        DataType::Float64 => numbers::<Float64Type>(&text, data_type, values::double),
        DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale @ 0..) => {
            numbers::<Decimal128Type>(&text, data_type, |field| values::decimal(field, scale as usize))
        }
        DataType::Date32 => numbers::<Date32Type>(&text, data_type, values::date),
        DataType::Time64(Microsecond) => {
            numbers::<Time64MicrosecondType>(&text, data_type, |field| values::time(field, Microsecond))
        }
        DataType::Time64(Nanosecond) => {
            numbers::<Time64NanosecondType>(&text, data_type, |field| values::time(field, Nanosecond))
        }
        DataType::Timestamp(Microsecond, ref zone) => {
            let parse =
                |field: &str| values::timestamp(field, Microsecond, zone.is_some(), zone.as_ref().and(local));
            numbers::<TimestampMicrosecondType>(&text, data_type, parse)
        }
        DataType::Timestamp(Nanosecond, ref zone) => {
            let parse =
                |field: &str| values::timestamp(field, Nanosecond, zone.is_some(), zone.as_ref().and(local));
            numbers::<TimestampNanosecondType>(&text, data_type, parse)
        }
        _ => Ok(Arc::new(text)),
    }
}
