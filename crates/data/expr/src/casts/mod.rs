//! Casts with the semantics of Spark in ANSI mode, or of DuckDB for TIME and INTERVAL, where Arrow's differ. All other
//! casts are Arrow's, but it parses no text.
//!
//! Each conversion gives NULL for a value that it cannot convert, which is what TRY_CAST wants. CAST then
//! looks for new NULLs. An instant is read and written in the zone of its type, which is the session's.

pub(crate) mod intervals;
mod nested;
pub(crate) mod numbers;
mod times;

pub(crate) use times::{NamedZone, OffsetLookup, ticks, ticks_per_second};

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray, StringBuilder, make_array};
use arrow::compute::{and, cast, is_not_null, is_null};
use arrow::datatypes::*;
use arrow::util::display::array_value_to_string;
use datafusion_common::{Result, exec_err};

type Conversion = fn(&ArrayRef, &DataType) -> Result<ArrayRef>;

pub(crate) struct Cast {
    conversion: Conversion,
    to: DataType,
}

/// Returns `None` if Arrow's own cast is to be used.
pub(crate) fn find(from: &DataType, to: &DataType) -> Option<Cast> {
    use DataType::*;
    let is_decimal = |it: &DataType| matches!(*it, Decimal128(precision @ 1..=38, scale @ 0..) if scale as u8 <= precision);
    let is_number = |it: &DataType| it.is_integer() || is_decimal(it) || matches!(it, Float32 | Float64);
    let conversion: Conversion = match (from, to) {
        _ if from == to => return None,
        (_, Utf8) if from.is_nested() => |values, _| nested::to_text(values),
        _ if to.is_nested() => |values, to| nested::convert(values, to, false),
        (Utf8, Boolean) => |text, _| {
            let parse = |text: Option<&str>| numbers::parse_boolean(trim(text?));
            Ok(Arc::new(text.as_string::<i32>().iter().map(parse).collect::<BooleanArray>()))
        },
        (Utf8, UInt64) => |text, to| parse::<UInt64Type>(text, to, |text| text.parse().ok()),
        (Utf8, _) if to.is_integer() => {
            |text, to| Ok(cast(&parse::<Int64Type>(text, &Int64, |text| text.parse().ok())?, to)?)
        }
        (Utf8, Float32) => |text, to| parse::<Float32Type>(text, to, numbers::parse_float),
        (Utf8, Float64) => |text, to| parse::<Float64Type>(text, to, numbers::parse_float),
        (Utf8, _) if is_decimal(to) => numbers::text_to_decimal,
        (Utf8, Date32) => |text, to| parse::<Date32Type>(text, to, times::parse_date),
        (Utf8, Timestamp(..)) => times::text_to_timestamp,
        (Utf8, Time32(_) | Time64(_)) => times::text_to_time_of_day,
        (Utf8, Interval(IntervalUnit::MonthDayNano)) => {
            |text, to| parse::<IntervalMonthDayNanoType>(text, to, intervals::parse_interval)
        }

        (Float32, Utf8) => |floats, _| format::<Float32Type>(floats, numbers::format_float),
        (Float64, Utf8) => |floats, _| format::<Float64Type>(floats, numbers::format_float),
        (Date32, Utf8) => {
            |dates, _| format::<Date32Type>(dates, |days, out| times::format_date(days.into(), out))
        }
        (Timestamp(..) | Time32(_) | Time64(_), Utf8) => times::time_to_text,

        (Float32 | Float64, Int64) => numbers::float_to_bigint,
        (Float32 | Float64, _) if is_decimal(to) => numbers::float_to_decimal,
        (Boolean, _) if is_decimal(to) => |truths, to| Ok(cast(&cast(truths, &Int8)?, to)?),
        // Spark goes through a double where it cannot hold the decimal in a long. Many nines then round up.
        (Decimal128(19.., 1..), Int8 | Int16 | Int32) if is_decimal(from) => {
            |decimals, to| Ok(cast(&numbers::decimal_to_float(decimals, &Float64)?, to)?)
        }
        (_, Float32 | Float64) if is_decimal(from) => numbers::decimal_to_float,
        (_, Boolean) if is_decimal(from) => |decimals, _| {
            Ok(Arc::new(BooleanArray::from_unary(decimals.as_primitive::<Decimal128Type>(), |it| it != 0)))
        },

        (Timestamp(..) | Date32, Timestamp(..) | Date32) => times::rescale,
        (Timestamp(..), _) if is_number(to) => times::timestamp_to_seconds,
        (_, Timestamp(..)) if is_number(from) => times::seconds_to_timestamp,
        _ => return None,
    };
    Some(Cast { conversion, to: to.clone() })
}

/// Casts an array to strings, as a CAST in SQL does.
pub fn to_text(values: &ArrayRef) -> Result<ArrayRef> {
    apply(values, &DataType::Utf8, true)
}

/// Casts an array as a CAST in SQL does, or else as a TRY_CAST.
pub(crate) fn apply(values: &ArrayRef, to: &DataType, is_strict: bool) -> Result<ArrayRef> {
    match find(values.data_type(), to) {
        Some(cast) => cast.apply(values, is_strict),
        None if is_strict => crate::kernels::convert(values, to),
        None => Ok(cast(values, to)?),
    }
}

impl Cast {
    /// A value that cannot be converted fails a strict cast, and gives NULL otherwise.
    pub fn apply(&self, values: &ArrayRef, is_strict: bool) -> Result<ArrayRef> {
        if self.to.is_nested() {
            return nested::convert(values, &self.to, is_strict);
        }
        let converted = (self.conversion)(values, &self.to)?;
        if !is_strict || converted.null_count() == values.null_count() {
            return Ok(converted);
        }
        let mut failed = and(&is_null(&converted)?, &is_not_null(values)?)?;
        if values.data_type().is_floating() && self.to.is_decimal() {
            // Even in ANSI mode, Spark gives NULL for NaN and the infinities.
            let doubles = cast(values, &DataType::Float64)?;
            failed = and(
                &failed,
                &BooleanArray::from_unary(doubles.as_primitive::<Float64Type>(), f64::is_finite),
            )?;
        }
        let Some(row) = failed.iter().position(|failed| failed == Some(true)) else { return Ok(converted) };
        if let Some(texts) = values.as_string_opt::<i32>() {
            let advice = match self.to {
                DataType::Date32 | DataType::Timestamp(..) => {
                    ". For other forms than 2027-01-31 06:00:00, give to_date or to_timestamp a pattern"
                }
                DataType::Time32(_) | DataType::Time64(_) => {
                    ". For other forms than 18:30:00, give to_time a pattern"
                }
                DataType::Interval(_) => ". An interval needs a unit after each number, as in '5 days'",
                _ => "",
            };
            return exec_err!(
                "Cast error: Cannot cast string '{:.400}' to value of {} type{advice}",
                texts.value(row),
                self.to
            );
        }
        // Arrow panics when it formats a time that is out of its range.
        let value = if values.data_type().is_temporal() {
            "a time".into()
        } else {
            array_value_to_string(values, row)?
        };
        exec_err!("Cast error: {value:.200} is out of range for {}", self.to)
    }
}

/// Spark ignores spaces and ASCII control characters around a value.
fn trim(text: &str) -> &str {
    text.trim_matches(|character: char| character == ' ' || character.is_ascii_control())
}

/// Parses each string. `to` must have the same physical layout as `T`.
fn parse<T: ArrowPrimitiveType>(
    text: &ArrayRef,
    to: &DataType,
    parse_one: impl Fn(&str) -> Option<T::Native>,
) -> Result<ArrayRef> {
    let values = text.as_string::<i32>().iter().map(|text| parse_one(trim(text?)));
    reinterpret(&values.collect::<PrimitiveArray<T>>(), to)
}

fn format<T: ArrowPrimitiveType>(
    values: &ArrayRef,
    format_one: impl Fn(T::Native, &mut String) -> std::fmt::Result,
) -> Result<ArrayRef> {
    let mut texts = StringBuilder::with_capacity(values.len(), 0);
    let mut text = String::new();
    for value in values.as_primitive::<T>() {
        text.clear();
        texts.append_option(value.and_then(|value| format_one(value, &mut text).ok()).map(|()| &text));
    }
    Ok(Arc::new(texts.finish()))
}

/// Reinterprets the array's buffers as another type.
fn reinterpret(values: &dyn Array, to: &DataType) -> Result<ArrayRef> {
    Ok(make_array(values.to_data().into_builder().data_type(to.clone()).build()?))
}

/// Formats a value into a buffer that is used again for each row.
fn reformat<'a>(buffer: &'a mut String, value: std::fmt::Arguments) -> &'a str {
    buffer.clear();
    buffer.write_fmt(value).expect("a string can be written to");
    buffer
}
