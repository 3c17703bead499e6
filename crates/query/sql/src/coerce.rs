//! Casts, and the implicit casts that bring operands to one type by the [`rules`].

use arrow::datatypes::{DataType, TimeUnit};
use datafusion_common::{Result, ScalarValue, plan_datafusion_err, plan_err};
use datafusion_expr::Operator;

use crate::operators::carry_days;
use crate::rules::{self, Digits, Parameter};
use crate::time_zone::{self, instant};
use crate::typed::{CALENDAR_DURATION, DURATION, TypedExpr};
use tidewater_expr::kernels::{self, Kernel};
use tidewater_expr::{Operation, SerializedType};

pub const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// What happens to a value that a cast cannot convert.
#[derive(Clone, Copy, PartialEq)]
pub enum OnFailure {
    Error,
    Null,
}

/// Casts to a type as Spark names it. A timestamp with no zone stands for its TIMESTAMP, not its TIMESTAMP_NTZ.
pub fn cast(operand: TypedExpr, to: &DataType, on_failure: OnFailure) -> Result<TypedExpr> {
    let DataType::Timestamp(unit, None) = to else { return cast_exactly(operand, to, on_failure) };
    let time = cast_exactly(operand, &instant(*unit), on_failure)?;
    // In UTC an instant and its local time have the same value, and the result is stored without a zone.
    Ok(if time_zone::is_utc() { time.cast(to)?.with_nominal(instant(*unit)) } else { time })
}

pub fn cast_exactly(operand: TypedExpr, to: &DataType, on_failure: OnFailure) -> Result<TypedExpr> {
    if let Some(in_session) = time_zone::in_session(to) {
        return cast_exactly(operand, &in_session, on_failure)?.cast(to);
    }
    let operand =
        if matches!(to, DataType::Duration(_)) { as_duration(operand)? } else { operand.days_as_number() };
    let from = &operand.nominal;
    let is_instant = |it: &DataType| matches!(it, DataType::Timestamp(_, Some(_)));
    if from.is_temporal() && to.is_numeric() && !is_instant(from) {
        return plan_err!("{from} cannot be cast to a number: for seconds, write extract(epoch FROM x)");
    }
    if from.is_numeric() && to.is_temporal() && !is_instant(to) {
        return plan_err!("a number cannot be cast to {to}: for seconds since 1970, write to_timestamp(x)");
    }
    if from.is_numeric() && *to == DataType::Binary {
        return plan_err!("a number cannot be cast to binary");
    }
    if is_length_of_time(from) && to.is_string() {
        return plan_err!("a duration has no standard text: extract its epoch or its fields");
    }
    match on_failure {
        OnFailure::Null if operand.storage != *to => {
            TypedExpr::apply(Operation::TryCast(SerializedType(to.clone())), vec![operand])
        }
        _ => operand.cast(to),
    }
}

pub fn is_length_of_time(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Duration(_) | DataType::Interval(_))
}

/// Whether this is a duration, or an interval that certainly has no months.
pub fn has_fixed_length(length: &TypedExpr) -> bool {
    match length.value() {
        Some(ScalarValue::IntervalMonthDayNano(Some(interval))) => interval.months == 0,
        _ => matches!(length.storage, DataType::Duration(_)),
    }
}

pub fn may_have_months(length: &TypedExpr) -> bool {
    matches!(length.storage, DataType::Interval(_))
        && !has_fixed_length(length)
        && !length.value().is_some_and(|value| value.is_null())
}

/// Whether a length of time has days that the session's calendar may make longer or shorter than 24 hours. As in Spark,
/// every 24 hours of an interval are such a day.
pub fn has_calendar_days(length: &TypedExpr) -> bool {
    !time_zone::is_utc()
        && match length.value() {
            Some(ScalarValue::IntervalMonthDayNano(Some(_))) => length.nominal != DURATION,
            _ => length.is_days() || length.nominal == CALENDAR_DURATION,
        }
}

/// Whether a length of time is elapsed time, in a session where that differs from days of the calendar.
pub fn is_elapsed(length: &TypedExpr) -> bool {
    !time_zone::is_utc() && matches!(length.nominal, DataType::Duration(_)) && !has_calendar_days(length)
}

/// Gives a duration the nominal type [`CALENDAR_DURATION`] if it was made from such days.
pub fn with_calendar_days(duration: TypedExpr, has_days: bool) -> TypedExpr {
    if has_days { duration.with_nominal(CALENDAR_DURATION) } else { duration }
}

/// Turns days, or an interval of a fixed length, into a duration. All else is left as it is.
pub fn as_duration(value: TypedExpr) -> Result<TypedExpr> {
    let has_days = has_calendar_days(&value);
    Ok(with_calendar_days(as_plain_duration(value)?, has_days))
}

fn as_plain_duration(value: TypedExpr) -> Result<TypedExpr> {
    match value.storage {
        DataType::Interval(_) if has_fixed_length(&value) => value.through(kernels::INTERVAL_LENGTH),
        _ if value.is_days() => {
            let storage = value.storage.clone();
            let per_day = |to: &DataType| TypedExpr::constant(MICROSECONDS_PER_DAY)?.cast(to);
            duration_of(match storage {
                DataType::Decimal128(..) => {
                    let whole = DataType::Decimal128(38, 0);
                    TypedExpr::call(
                        kernels::DECIMAL_MULTIPLY.name(),
                        vec![value, per_day(&whole)?, TypedExpr::null(&whole)?],
                    )?
                }
                _ => {
                    let wide = if storage.is_floating() { DataType::Float64 } else { DataType::Int64 };
                    value.cast(&wide)?.binary(Operator::Multiply, per_day(&wide)?)?
                }
            })
        }
        _ => Ok(value),
    }
}

/// Rounds a number of microseconds.
pub fn duration_of(microseconds: TypedExpr) -> Result<TypedExpr> {
    let whole = match microseconds.storage {
        DataType::Float64 => TypedExpr::call("round", vec![microseconds])?,
        DataType::Decimal128(..) => microseconds.cast(&DataType::Decimal128(38, 0))?,
        _ => microseconds,
    };
    whole.cast(&DataType::Int64)?.cast(&DURATION)
}

/// Coerces an operand of AND, OR, NOT or WHEN to a Boolean.
pub fn condition(value: TypedExpr) -> Result<TypedExpr> {
    match &value.nominal {
        DataType::Boolean | DataType::Null | DataType::Utf8 => value.cast(&DataType::Boolean),
        other => plan_err!("a condition must be true or false, but is {other}"),
    }
}

/// Beside a decimal, an integer literal is a decimal of just its own digits.
pub fn narrow_literal(operand: TypedExpr, other: &TypedExpr) -> Result<TypedExpr> {
    match operand.literal_digits {
        Some(digits) if other.nominal.is_decimal() => operand.cast(&DataType::Decimal128(digits, 0)),
        _ => Ok(operand),
    }
}

/// Casts alternatives, such as the branches of a CASE, to their common type.
pub fn unify(values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let fits = |it: &TypedExpr| is_length_of_time(&it.storage) || it.is_days() || it.storage.is_null();
    match values.iter().find(|it| may_have_months(it)).map(|it| it.storage.clone()) {
        // A duration would take a month for 30 days.
        Some(interval) if values.iter().all(fits) => unify_as_intervals(values, &interval),
        _ => unify_by_length(values),
    }
}

/// The hours of elapsed time must not become days later on. So beside it, the days of the others are carried now.
fn unify_as_intervals(values: Vec<TypedExpr>, interval: &DataType) -> Result<Vec<TypedExpr>> {
    let has_elapsed = values.iter().any(is_elapsed);
    let convert = |value: TypedExpr| {
        let is_carried = has_elapsed && !is_elapsed(&value);
        let value = if value.is_days() { as_duration(value)? } else { value }.cast(interval)?;
        let value = if is_carried { carry_days(value)? } else { value };
        Ok(if has_elapsed { value.with_nominal(DURATION) } else { value })
    };
    values.into_iter().map(convert).collect()
}

fn unify_by_length(mut values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let are_days =
        values.iter().any(TypedExpr::is_days) && values.iter().all(|it| it.is_days() || it.storage.is_null());
    values = match values.iter().any(|value| is_length_of_time(&value.storage)) {
        true => values.into_iter().map(as_duration).collect::<Result<_>>()?,
        false => values.into_iter().map(TypedExpr::days_as_number).collect(),
    };
    let nominal = widest(values.iter().map(|value| value.nominal.clone()))?;
    let storage = storage_type(&nominal, &values)?;
    let convert = |value: TypedExpr| {
        let value = match (&value.storage, &storage) {
            (DataType::Interval(_) | DataType::Utf8, DataType::Duration(_)) => {
                value.through(kernels::INTERVAL_LENGTH)?
            }
            (DataType::Utf8, _) => value.cast(&nominal)?,
            _ => value,
        };
        Ok(value.cast(&storage)?.with_nominal(if are_days { DURATION } else { nominal.clone() }))
    };
    values.into_iter().map(convert).collect()
}

pub fn unify_pair(left: TypedExpr, right: TypedExpr) -> Result<[TypedExpr; 2]> {
    Ok(unify(vec![left, right])?.try_into().ok().expect("there is one for each operand"))
}

/// Casts values that are compared with each other to their common type.
pub fn unify_compared(values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let values = reject_uuids_beside_text(values)?;
    let prepare = |value: TypedExpr| match value.storage {
        DataType::Interval(_) => value.through(kernels::INTERVAL_LENGTH),
        DataType::Null => TypedExpr::constant(ScalarValue::Boolean(None)),
        _ => value.comparable(),
    };
    unify_by_length(values)?.into_iter().map(prepare).collect()
}

/// A UUID column is 16 bytes of BINARY, which would never equal the 36 bytes of its text. So if one of these values may
/// be such a text, the binary ones are checked as they are read.
pub fn reject_uuids_beside_text(values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    const UUID_DIGITS: usize = 32;
    let may_be_uuid_text = |value: &TypedExpr| match value.value() {
        Some(ScalarValue::Utf8(Some(text))) => {
            let digits = text.replace(['-', '{', '}'], "");
            digits.len() == UUID_DIGITS && digits.bytes().all(|digit| digit.is_ascii_hexdigit())
        }
        Some(_) => false,
        None => value.storage.is_string(),
    };
    let is_binary = |value: &TypedExpr| value.storage == DataType::Binary;
    if !values.iter().any(is_binary) || !values.iter().any(may_be_uuid_text) {
        return Ok(values);
    }
    let check = |value: TypedExpr| match is_binary(&value) && value.value().is_none() {
        true => value.through(kernels::REJECT_UUID),
        false => Ok(value),
    };
    values.into_iter().map(check).collect()
}

fn widest(mut types: impl Iterator<Item = DataType>) -> Result<DataType> {
    types.try_fold(DataType::Null, |left, right| {
        rules::wider_type(&left, &right).ok_or_else(|| {
            match [&left, &right].into_iter().find(|it| it.is_temporal()) {
                Some(time) if left.is_numeric() || right.is_numeric() => {
                    plan_datafusion_err!(
                        "a number cannot stand for a {time}: write a literal such as DATE '2027-01-01'"
                    )
                }
                _ => plan_datafusion_err!("{left} and {right} have no common type: cast one of them"),
            }
        })
    })
}

/// Returns a type with the scale of the nominal type and enough range for every value's storage type.
fn storage_type(nominal: &DataType, values: &[TypedExpr]) -> Result<DataType> {
    let known = || values.iter().filter(|value| !value.storage.is_null());
    if let Some(first) = known().next()
        && known().all(|value| value.storage == first.storage)
    {
        return Ok(first.storage.clone());
    }
    match nominal {
        DataType::Decimal128(..) => {
            let digits = Digits::of(nominal).expect("it is a decimal");
            let wider = known().filter(|value| value.literal_digits.is_none());
            let whole = wider.filter_map(|value| Digits::of(&value.storage)).map(|it| it.whole);
            Ok(Digits { whole: whole.fold(digits.whole, i32::max), ..digits }.data_type())
        }
        _ if nominal.is_integer() => {
            let numbers = known().filter(|value| value.storage.is_numeric());
            widest(numbers.map(|value| rules::nominal_type(&value.storage)).chain([nominal.clone()]))
        }
        DataType::Timestamp(unit, _) => {
            let zone = known().find_map(|value| match &value.storage {
                DataType::Timestamp(_, zone) => zone.clone(),
                _ => None,
            });
            Ok(DataType::Timestamp(*unit, zone))
        }
        DataType::Interval(_) => {
            let durations = known().filter(|value| matches!(value.storage, DataType::Duration(_)));
            Ok(durations.map(|value| value.storage.clone()).max().unwrap_or(nominal.clone()))
        }
        _ => Ok(nominal.clone()),
    }
}

/// Spark computes with microseconds. Nanoseconds are kept.
pub fn at_least_microseconds(time: TypedExpr) -> Result<TypedExpr> {
    let fine = |data_type: &DataType| match data_type {
        DataType::Timestamp(unit, zone) => {
            DataType::Timestamp(TimeUnit::Microsecond.max(*unit), zone.clone())
        }
        DataType::Duration(unit) => DataType::Duration(TimeUnit::Microsecond.max(*unit)),
        other => other.clone(),
    };
    let nominal = fine(&time.nominal);
    let storage = fine(&time.storage);
    Ok(time.cast(&storage)?.with_nominal(nominal))
}

/// Gives an argument its implicit cast.
pub fn argument(value: TypedExpr, parameter: Parameter) -> Result<TypedExpr> {
    match parameter.target(&value.storage) {
        Some(to) => cast(value, &to, OnFailure::Error),
        None if parameter == Parameter::Time => as_duration(value),
        None => Ok(value),
    }
}

/// Applies a kernel to an operand if that is a string. A bad constant is refused before anything runs.
pub fn rewrite_text(kernel: Kernel, operand: TypedExpr) -> Result<TypedExpr> {
    match operand.value() {
        _ if !operand.storage.is_string() => Ok(operand),
        Some(value) => TypedExpr::constant(kernel.of_constants(&[value])?),
        None => operand.through(kernel),
    }
}
