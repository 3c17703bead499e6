//! Casts between text, floats and decimals. Each rounds once.

use std::fmt::{self, LowerExp, Write};
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Float32Array, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use datafusion_common::Result;

use super::{parse, reformat, reinterpret};

pub fn parse_boolean(text: &str) -> Option<bool> {
    let is_among = |words: [&str; 5]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    match is_among(["t", "true", "y", "yes", "1"]) {
        true => Some(true),
        false => is_among(["f", "false", "n", "no", "0"]).then_some(false),
    }
}

/// Java allows a suffix, as in `1.5d`, and a sign only before its own spelling of NaN.
pub fn parse_float<T: FromStr>(text: &str) -> Option<T> {
    if text.strip_prefix(['+', '-']).is_some_and(|rest| rest != "NaN" && rest.eq_ignore_ascii_case("nan")) {
        return None;
    }
    let is_numeral = |text: &&str| text.ends_with(|last: char| last == '.' || last.is_ascii_digit());
    text.strip_suffix(['d', 'D', 'f', 'F']).filter(is_numeral).unwrap_or(text).parse().ok()
}

/// Formats a float as Java does: with the fewest digits that identify it, and with an exponent outside 0.001
/// to 10 million.
pub fn format_float<T: ryu::Float + Into<f64> + LowerExp>(value: T, out: &mut String) -> fmt::Result {
    let double: f64 = value.into();
    if double.is_infinite() {
        return out.write_str(if double < 0.0 { "-Infinity" } else { "Infinity" });
    }
    // Unlike the standard library, ryu takes the even digit when two are as near, as Java does.
    let mut buffer = ryu::Buffer::new();
    let shortest = buffer.format(value);
    if double.is_nan() || double == 0.0 || (1e-3..1e7).contains(&double.abs()) {
        return out.write_str(shortest);
    }
    let (mantissa, exponent) = shortest.split_once('e').unwrap_or((shortest, "0"));
    let mantissa = mantissa.trim_start_matches('-');
    let digits = mantissa.replace('.', "");
    let significant = digits.trim_matches('0');
    if significant.len() == 1 {
        // Java prints two digits at least, and takes the nearest two.
        return out.write_str(&format!("{value:.1e}").replace('e', "E"));
    }
    let whole_digits = mantissa.find('.').unwrap_or(mantissa.len()) as i32;
    let leading_zeros = (digits.len() - digits.trim_start_matches('0').len()) as i32;
    let exponent = exponent.parse::<i32>().map_err(|_| fmt::Error)? + whole_digits - leading_zeros - 1;
    let sign = if double < 0.0 { "-" } else { "" };
    write!(out, "{sign}{}.{}E{exponent}", &significant[..1], &significant[1..])
}

fn digits_of(decimal: &DataType) -> (u8, i8) {
    match decimal {
        DataType::Decimal128(precision, scale) => (*precision, *scale),
        other => unreachable!("{other} is not a decimal"),
    }
}

pub fn text_to_decimal(text: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let (precision, scale) = digits_of(to);
    parse::<Decimal128Type>(text, to, |text| parse_decimal(text, precision, scale))
}

/// Reads a numeral such as `-1.25e3`, and rounds it half up.
fn parse_decimal(text: &str, precision: u8, scale: i8) -> Option<i128> {
    let (mantissa, exponent) = match text.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => (mantissa, exponent.parse::<i32>().ok()?),
        None => (text, 0),
    };
    let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = || whole.bytes().chain(fraction.bytes());
    let count = whole.len() + fraction.len();
    if count == 0 || !digits().all(|digit| digit.is_ascii_digit()) {
        return None;
    }
    // This is the number of digits up to the last decimal place that is kept.
    let Ok(kept) = usize::try_from(whole.len() as i64 + i64::from(exponent) + i64::from(scale)) else {
        return Some(0);
    };
    let append = |value: i128, digit: u8| value.checked_mul(10)?.checked_add((digit - b'0').into());
    let mut value = digits().take(kept).try_fold(0, append)?;
    if kept > count && value != 0 {
        value = value.checked_mul(10i128.checked_pow((kept - count).try_into().ok()?)?)?;
    }
    value = value.checked_add(digits().nth(kept).is_some_and(|digit| digit >= b'5').into())?;
    (value < 10i128.pow(precision.into())).then_some(if mantissa.starts_with('-') { -value } else { value })
}

/// Rounds a double as it is printed: 1.005 is a tie, although its binary value is less.
pub fn float_to_decimal(floats: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    /// Below this, a scaled double is within 1/1000 of the scaled value that is printed.
    const MAX_SCALED: f64 = 1e12;
    let (precision, scale) = digits_of(to);
    let power = 10f64.powi(scale.into());
    let limit = 10i128.pow(precision.into());
    let mut buffer = ryu::Buffer::new();
    let doubles = cast(floats, &DataType::Float64)?;
    let decimals = doubles.as_primitive::<Float64Type>().iter().map(|double| {
        let scaled = double? * power;
        let rounded = scaled.round();
        match scaled.abs() < MAX_SCALED && (scaled - rounded).abs() < 0.49 {
            true => Some(i128::from(rounded as i64)).filter(|value| value.abs() < limit),
            false => parse_decimal(buffer.format(double?), precision, scale),
        }
    });
    reinterpret(&decimals.collect::<Decimal128Array>(), to)
}

pub fn decimal_to_float(decimals: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let (_, scale) = digits_of(decimals.data_type());
    let decimals = decimals.as_primitive::<Decimal128Type>();
    let power = 10i128.pow(scale as u32);
    let mut buffer = String::new();
    // One division rounds correctly if the float holds both of its operands exactly. Otherwise the parser does.
    macro_rules! convert {
        ($float:ty, $array:ty, max_exact_scale: $max_exact_scale:expr) => {{
            let divisor = power as $float;
            let floats = decimals.values().iter().map(|&value| {
                match scale <= $max_exact_scale && value.unsigned_abs() < 1 << <$float>::MANTISSA_DIGITS {
                    true => value as i64 as $float / divisor,
                    false => reformat(&mut buffer, format_args!("{value}e-{scale}"))
                        .parse()
                        .expect("it is a numeral"),
                }
            });
            Arc::new(<$array>::new(floats.collect(), arrow::array::Array::nulls(decimals).cloned()))
                as ArrayRef
        }};
    }
    Ok(match to {
        DataType::Float32 => convert!(f32, Float32Array, max_exact_scale: 10),
        _ => convert!(f64, Float64Array, max_exact_scale: 22),
    })
}

/// Truncates. The greatest BIGINT becomes 2^63 as a double, and Spark casts that back.
pub fn truncate(double: f64) -> Option<i64> {
    (i64::MIN as f64..=i64::MAX as f64).contains(&double).then_some(double as i64)
}

pub fn float_to_bigint(floats: &ArrayRef, _: &DataType) -> Result<ArrayRef> {
    let doubles = cast(floats, &DataType::Float64)?;
    Ok(Arc::new(doubles.as_primitive::<Float64Type>().unary_opt::<_, Int64Type>(truncate)))
}
