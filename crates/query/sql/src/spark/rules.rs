//! The rules of types and operators in which the Spark dialect differs from the default one.
//!
//! With ANSI mode off, Spark also wraps an integer that overflows, and gives NULL for such a decimal. Both stay errors here.

use arrow::datatypes::DataType::{self, *};
use datafusion_common::{Result, not_impl_err};
use datafusion_expr::Operator;
use tidewater_expr::{Engine, Operation, SerializedType, kernels};

use super::Dialect;
use crate::coerce::{self, OnFailure};
use crate::typed::TypedExpr;

pub fn is_spark() -> bool {
    Dialect::current().is_spark()
}

pub fn is_lenient() -> bool {
    Dialect::current() == Dialect::SparkWithoutAnsi
}

/// Turns ANSI mode on for a while, if it is off.
pub fn strictly() -> Option<impl Drop> {
    is_lenient().then(|| Dialect::Spark.enter())
}

/// Stores a value in the type that Spark gives it. That fails for a number which Spark would find too large.
pub fn narrowed(value: TypedExpr) -> Result<TypedExpr> {
    let is_narrower = match (&value.storage, &value.nominal) {
        (Timestamp(..), Timestamp(..)) => true,
        (storage, nominal) => storage.is_numeric() && nominal.is_numeric(),
    };
    if !is_narrower || value.storage == value.nominal {
        return Ok(value);
    }
    Ok(value.clone().cast(&value.nominal)?.picked_from(&value))
}

/// Spark rounds a decimal to 34 digits when it negates it, or makes a timestamp of it. So `abs` rounds only a negative one.
pub fn to_34_digits(value: TypedExpr, rounds_positive: bool) -> Result<TypedExpr> {
    if !is_spark() || !matches!((&value.storage, &value.nominal), (Decimal128(..), Decimal128(35.., _))) {
        return Ok(value);
    }
    let operands = vec![value.clone(), TypedExpr::constant(rounds_positive)?];
    Ok(TypedExpr::call(kernels::TO_34_DIGITS.name(), operands)?.with_nominal_of(&value))
}

/// The common type of two types, if ANSI mode decides it.
pub fn wider_type(left: &DataType, right: &DataType) -> Option<Option<DataType>> {
    let lenient = match (left, right) {
        (Utf8, other) | (other, Utf8) if other.is_numeric() || other.is_temporal() => Utf8,
        (Float32, other) | (other, Float32) if other.is_integer() => Float32,
        _ => return None,
    };
    match Dialect::current() {
        Dialect::SparkWithoutAnsi => Some(Some(lenient)),
        Dialect::Mixed => Some(None),
        Dialect::Tidewater | Dialect::Spark => None,
    }
}

/// Gives the operands of an operator what only the Spark dialect does to them.
pub fn operands(left: TypedExpr, operator: Operator, right: TypedExpr) -> Result<[TypedExpr; 2]> {
    use Operator::*;
    let is_arithmetic = matches!(operator, Plus | Minus | Multiply | Divide | IntegerDivide | Modulo);
    let is_comparison =
        matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom);
    if is_spark() && matches!(operator, Multiply | Divide) && (left.is_days() || right.is_days()) {
        return operands(coerce::as_duration(left)?, operator, coerce::as_duration(right)?);
    }
    if !is_lenient() {
        return Ok([left, right]);
    }
    let is_of_times = [&left, &right].iter().any(|it| it.storage.is_temporal() || it.is_days());
    let convert = |value: TypedExpr, other: &TypedExpr| match (&value.storage, &other.nominal) {
        (Utf8, _) if is_arithmetic && !is_of_times => value.cast(&Float64),
        (Utf8, Decimal128(_, 1..)) if is_comparison => value.cast(&Float64),
        (Utf8, to) if is_comparison && is_parsed(to) => coerce::cast_exactly(value, to, OnFailure::Error),
        (Boolean, to) if is_comparison && to.is_numeric() => value.cast(&Int8),
        // A quotient of integers and floats is computed from doubles.
        (Float32, _) if operator == Divide => value.cast(&Float64),
        _ => Ok(value),
    };
    let [left, mut right] = [convert(left.clone(), &right)?, convert(right, &left)?];
    if matches!(operator, Divide | IntegerDivide | Modulo) && !is_of_times && right.storage.is_numeric() {
        let is_zero = crate::operators::binary(right.clone(), Eq, TypedExpr::constant(0i8)?)?;
        if is_zero.value() != Some(false.into()) {
            right = TypedExpr::case(vec![is_zero, TypedExpr::null(&right.storage)?, right])?;
        }
    }
    Ok([left, right])
}

fn is_parsed(to: &DataType) -> bool {
    to.is_numeric() || matches!(to, Boolean | Date32 | Timestamp(..))
}

/// Whether ANSI mode is off, and changes this cast.
pub fn is_lenient_cast(from: &DataType, to: &DataType) -> bool {
    is_lenient()
        && (*from == Utf8 && is_parsed(to)
            || *to == Utf8 && tidewater_nested::leaves(from).into_iter().any(may_have_exponent))
}

pub fn lenient_cast(value: TypedExpr, to: &DataType) -> Result<TypedExpr> {
    let _strict = Dialect::Spark.enter();
    match value.storage {
        Utf8 => parsed(value, to),
        Decimal128(_, scale) => with_exponent(value, scale),
        _ => not_impl_err!("with ANSI mode off, a nested decimal of over six places as a string"),
    }
}

pub fn may_have_exponent(data_type: &DataType) -> bool {
    matches!(data_type, Decimal128(_, 7..))
}

/// With ANSI mode off, a decimal below a millionth is written like `1.50E-7`.
fn with_exponent(decimal: TypedExpr, scale: i8) -> Result<TypedExpr> {
    use crate::operators::binary;
    let constant = |text: &str| TypedExpr::constant(text);
    let plain = decimal.cast(&Utf8)?;
    let significant = TypedExpr::call("ltrim", vec![plain.clone(), constant("-0.")?])?;
    let length = TypedExpr::call("character_length", vec![significant])?.cast(&Int64)?;
    let length = TypedExpr::call("greatest", vec![length, TypedExpr::constant(1i64)?])?;
    let exponent = binary(length, Operator::Minus, TypedExpr::constant(i64::from(scale) + 1)?)?;
    let mut significand = plain.clone();
    for (pattern, replacement) in [(r"0\.0*([0-9])([0-9]*)\z", "$1.$2"), (r"\.\z", "")] {
        significand = replaced(significand, pattern, replacement)?;
    }
    let written = binary(
        binary(significand, Operator::StringConcat, constant("E")?)?,
        Operator::StringConcat,
        exponent,
    )?;
    let is_tiny = TypedExpr::call(
        "starts_with",
        vec![TypedExpr::call("ltrim", vec![plain.clone(), constant("-")?])?, constant("0.000000")?],
    )?;
    TypedExpr::case(vec![is_tiny, written, plain])
}

pub fn replaced(text: TypedExpr, pattern: &str, replacement: &str) -> Result<TypedExpr> {
    let constants = [pattern, Engine::Spark.name(), "g", replacement].map(TypedExpr::constant);
    TypedExpr::call(
        kernels::REGEXP_REPLACE.name(),
        [Ok(text)].into_iter().chain(constants).collect::<Result<_>>()?,
    )
}

/// With ANSI mode off, a string that cannot be cast gives NULL, and an integer may be written with a fraction.
fn parsed(text: TypedExpr, to: &DataType) -> Result<TypedExpr> {
    const WITH_FRACTION: &str = r"\A[\x00-\x20\x7f]*([+-]?)([0-9]*)\.[0-9]*[\x00-\x20\x7f]*\z";
    if !to.is_integer() {
        return try_cast(text, to);
    }
    let has_point = TypedExpr::call("contains", vec![text.clone(), TypedExpr::constant(".")?])?;
    let whole = replaced(text.clone(), WITH_FRACTION, "$10$2")?;
    try_cast(TypedExpr::case(vec![has_point, whole, text])?, to)
}

/// Gives NULL for a value that cannot be cast. But in the Spark dialect, a string that only Spark can read fails.
pub fn try_cast(value: TypedExpr, to: &DataType) -> Result<TypedExpr> {
    // A time of day without a date, or one of Java's short names of zones.
    const OF_TIMES: &str = concat!(
        r"\A\s*(?:T(?:[01]?\d|2[0-3])\s*\z|T?(?:[01]?\d|2[0-3]):[0-5]?\d(?::[0-5]?\d(?:\.\d*)?(?:\s*[A-Z+-]\S*)?)?\s*\z)|",
        r":\d\d?(?:\.\d*)?\s*(?:[ABCEHIJMNPSV]ST|A[CEGR]T|[BIN]ET|C[ANT]T|E[AC]T|MIT|P[LNR]T|SystemV/\w+)\s*\z"
    );
    const OF_FLOATS: &str = r"\A\s*[+-]?0[xX][0-9a-fA-F.]+[pP][+-]?\d+[dDfF]?\s*\z";
    let has = |it, is_wanted: fn(&DataType) -> bool| tidewater_nested::leaves(it).into_iter().any(is_wanted);
    if is_spark()
        && to.is_nested()
        && has(&value.storage, |it| *it == Utf8)
        && has(to, |it| matches!(it, Timestamp(..)))
    {
        return not_impl_err!("try_cast of nested strings to timestamps; write it for each element");
    }
    let or_null = TypedExpr::apply(Operation::TryCast(SerializedType(to.clone())), vec![value.clone()])?;
    let only_spark_reads = match to {
        _ if !is_spark() || value.storage != Utf8 => return Ok(or_null),
        Timestamp(..) => OF_TIMES,
        Float32 | Float64 => OF_FLOATS,
        _ => return Ok(or_null),
    };
    let must_not_be_null = is_match(value.clone(), only_spark_reads)?;
    // Any other constant would fail as it is folded.
    let chosen = TypedExpr::case(vec![must_not_be_null.clone(), value])?;
    let cast = TypedExpr::apply(Operation::Cast(SerializedType(to.clone())), vec![chosen])?;
    TypedExpr::case(vec![must_not_be_null, cast, or_null])
}

pub fn is_match(text: TypedExpr, pattern: &str) -> Result<TypedExpr> {
    let constants = [pattern, Engine::DuckDb.name(), ""].map(TypedExpr::constant);
    TypedExpr::call(
        kernels::REGEXP_LIKE.name(),
        [Ok(text)].into_iter().chain(constants).collect::<Result<_>>()?,
    )
}

/// Spark subtracts the clock's readings, so the result has days of the calendar.
pub fn difference_of_local_times(left: TypedExpr, right: TypedExpr) -> Result<TypedExpr> {
    let local = |time: TypedExpr| match time.storage {
        Timestamp(unit, Some(_)) => coerce::cast_exactly(time, &Timestamp(unit, None), OnFailure::Error),
        _ => Ok(time),
    };
    let difference = local(left)?.binary(Operator::Minus, local(right)?)?;
    Ok(TypedExpr { had_hours: true, ..coerce::with_calendar_days(difference, !crate::time_zone::is_utc()) })
}

/// Refuses the casts that would give another value than Spark's.
pub fn check_cast(value: &TypedExpr, to: &DataType) -> Result<()> {
    let is_special = |text: String| {
        let text = text.trim().to_lowercase();
        ["now", "today", "tomorrow", "yesterday", "epoch"].iter().any(|it| text.starts_with(it))
    };
    match to {
        _ if !is_spark() => Ok(()),
        Utf8 if value.is_days() => not_impl_err!("the difference of two dates as a string; write datediff"),
        Date32 | Timestamp(..) if value.text().is_some_and(is_special) => {
            not_impl_err!("a word such as 'today' as a time; write current_date or current_timestamp")
        }
        _ => Ok(()),
    }
}

/// Gives NULL in the rows for which `result` fails, although its `operands` do not.
pub fn or_null(operands: &[TypedExpr], result: TypedExpr) -> Result<TypedExpr> {
    let fails = |value: &TypedExpr| {
        TypedExpr::call(
            tidewater_expr::FAILS,
            vec![TypedExpr::apply(Operation::IsNull, vec![value.clone()])?],
        )
    };
    let mut is_null = fails(&result)?;
    for operand in operands.iter().filter(|it| it.value().is_none()) {
        is_null = is_null.binary(Operator::And, fails(operand)?.negated_if(true)?)?;
    }
    Ok(TypedExpr::case(vec![is_null, TypedExpr::null(&result.storage)?, result.clone()])?
        .picked_from(&result))
}
