//! Tells which expressions can fail. Only the others may be computed for rows that do not need them.

use arrow::datatypes::{DataType, Schema, TimeUnit};
use datafusion_common::Result;
use tidewater_expr::compile::compile;
use tidewater_expr::{Engine, FAILS, Operation, ScalarExpr, kernels, regex};

/// These have a value for all arguments. Functions of times do not, since files hold `infinity` as the greatest time.
#[rustfmt::skip]
const TOTAL_FUNCTIONS: &[&str] = &[
    "greatest", "least", "first_greatest", "first_least", "isnan",
    "btrim", "character_length", "concat", "concat_ws", "contains", "ends_with", "left", "lower", "ltrim", "md5",
    "octet_length", "replace", "reverse", "right", "rtrim", "starts_with", "strpos", "substr", "upper",
    "list_length", "make_array", "make_struct", "sort_key", "struct_field",
];

/// Whether a lowered expression fails for some rows. In doubt, it does.
pub fn can_fail(scalar: &ScalarExpr, input: &Schema) -> bool {
    let ScalarExpr::Apply(operation, operands) = scalar else { return false };
    let first_type_is =
        |test: &dyn Fn(&DataType) -> bool| type_of(&operands[0], input).is_ok_and(|it| test(&it));
    let is_total = match operation {
        Operation::Binary(symbol) => match symbol.as_str() {
            "+" | "-" | "*" => {
                // Lowering uses these operators for decimals only if the result has room for all digits.
                first_type_is(&|it| it.is_floating() || it.is_decimal())
                    || operands.iter().all(|operand| is_widened(operand, input))
            }
            "/" | "%" => first_type_is(&DataType::is_floating),
            _ => true,
        },
        Operation::Cast(to) => first_type_is(&|from| is_total_cast(from, &to.0)),
        Operation::Call(name) if name == FAILS => return false,
        // A pattern that comes from a column may be malformed, and Spark's anchors fail for some line ends.
        Operation::Call(name) if name == kernels::REGEXP_LIKE.name() => {
            let text = |position: usize| match &operands[position] {
                ScalarExpr::Literal(literal) => literal.value().ok().map(|value| value.to_string()),
                _ => None,
            };
            text(1).is_some_and(|pattern| {
                text(2).as_deref() != Some(Engine::Spark.name()) || regex::fits_all_texts(&pattern)
            })
        }
        Operation::Transform(_) => false,
        Operation::Call(name) => TOTAL_FUNCTIONS.contains(&name.as_str()),
        Operation::Not
        | Operation::IsNull
        | Operation::In
        | Operation::Case
        | Operation::TryCast(_)
        | Operation::Canonical => true,
    };
    !is_total || operands.iter().any(|operand| can_fail(operand, input))
}

pub fn type_of(scalar: &ScalarExpr, input: &Schema) -> Result<DataType> {
    compile(scalar, input)?.data_type(input)
}

/// Whether a BIGINT has a value that fits an INT, so that one operation on two of them cannot overflow.
fn is_widened(operand: &ScalarExpr, input: &Schema) -> bool {
    let fits_int = |it: DataType| matches!(it, DataType::Int8 | DataType::Int16 | DataType::Int32);
    match operand {
        ScalarExpr::Apply(Operation::Cast(to), value) => {
            to.0 == DataType::Int64 && type_of(&value[0], input).is_ok_and(fits_int)
        }
        ScalarExpr::Literal(literal) => literal.value().is_ok_and(|value| {
            value.data_type() == DataType::Int64 && value.cast_to(&DataType::Int32).is_ok()
        }),
        _ => false,
    }
}

pub fn is_total_cast(from: &DataType, to: &DataType) -> bool {
    match (whole_digits(from), whole_digits(to)) {
        (Some(_), Some(_)) if to.is_unsigned_integer() => false,
        // An integer type holds only some of the numbers that have as many digits as its greatest.
        (Some(from_digits), Some(to_digits)) if to.is_integer() => from_digits < to_digits,
        // Rounding to fewer places may carry into another digit.
        (Some(from_digits), Some(to_digits)) if matches!((from, to), (DataType::Decimal128(_, own), DataType::Decimal128(_, fewer)) if fewer < own) => {
            from_digits < to_digits
        }
        (Some(from_digits), Some(to_digits)) => from_digits <= to_digits,
        _ if to.is_floating() || to.is_string() => from.is_numeric() || from.is_string() && to.is_string(),
        _ => from.is_null() || is_total_cast_of_time(from, to),
    }
}

/// A finer unit has a smaller range, and the rules of time zones do not reach the greatest times.
fn is_total_cast_of_time(from: &DataType, to: &DataType) -> bool {
    use DataType::{Date32, Duration, Time32, Time64, Timestamp};
    let is_utc = |zone: Option<&str>| matches!(zone, None | Some("UTC" | "+00:00"));
    match (from, to) {
        (Timestamp(unit, zone), Timestamp(other_unit, other_zone)) => {
            let zones = [zone.as_deref(), other_zone.as_deref()];
            other_unit <= unit && (zones.iter().all(Option::is_some) || zones.into_iter().all(is_utc))
        }
        (Timestamp(unit, zone), Date32 | Time64(_)) => {
            *unit >= TimeUnit::Microsecond && is_utc(zone.as_deref())
        }
        (Duration(unit), Duration(other_unit)) => other_unit <= unit,
        (Time32(_) | Time64(_), Time32(_) | Time64(_)) => true,
        _ => from == to && from.is_temporal(),
    }
}

fn whole_digits(data_type: &DataType) -> Option<i16> {
    Some(match data_type {
        DataType::Int8 | DataType::UInt8 => 3,
        DataType::Int16 | DataType::UInt16 => 5,
        DataType::Int32 | DataType::UInt32 => 10,
        DataType::Int64 => 19,
        DataType::UInt64 => 20,
        DataType::Decimal128(precision, scale) => i16::from(*precision) - i16::from(*scale),
        _ => return None,
    })
}
