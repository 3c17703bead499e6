//! Casts, and the implicit casts that bring operands to one type by the [`rules`].

use std::collections::BTreeSet;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion_common::{Result, ScalarValue, plan_datafusion_err, plan_err};
use datafusion_expr::Operator;

use crate::decimal_comparison::{LOST_PLACES, is_rounded, nested_with_all_places, would_round};
use crate::names::sql_type_name;
use crate::operators::carry_days;
use crate::rules::{self, Digits, Parameter};
use crate::time_zone::{self, instant};
use crate::typed::{CALENDAR_DURATION, DURATION, KindOfRows, TypedExpr};
use crate::{guards, spark};
use tidewater_expr::kernels;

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
    spark::rules::check_cast(&operand, to)?;
    if let Some(in_session) = time_zone::in_session(to) {
        return cast_exactly(operand, &in_session, on_failure)?.cast(to);
    }
    let operand =
        if matches!(to, DataType::Duration(_)) { as_duration(operand)? } else { operand.days_as_number() };
    let is_instant = |it: &DataType| matches!(it, DataType::Timestamp(_, Some(_)));
    let operand = if is_instant(to) && on_failure == OnFailure::Error {
        spark::rules::to_34_digits(operand, true)?
    } else {
        operand
    };
    let from = &operand.nominal;
    if from.is_temporal() && to.is_numeric() && !is_instant(from) {
        return plan_err!("{from} cannot be cast to a number: for seconds, write extract(epoch FROM x)");
    }
    if from.is_numeric() && to.is_temporal() && !is_instant(to) {
        return plan_err!("a number cannot be cast to {to}: for seconds since 1970, write to_timestamp(x)");
    }
    if from.is_nested() && !to.is_string() || to.is_nested() {
        let can_cast = |from: &DataType, to: &DataType| {
            let as_leaves = || TypedExpr::null(from).and_then(|it| cast_exactly(it, to, on_failure)).is_ok();
            (from.is_null() || to.is_string() || !from.is_nested() && !to.is_nested() && as_leaves())
                .then(|| to.clone())
        };
        if tidewater_nested::combine(from, to, &can_cast).is_none() {
            return plan_err!("{} cannot be cast to {}", sql_type_name(from), sql_type_name(to));
        }
    }
    if from.is_numeric() && *to == DataType::Binary {
        return plan_err!("a number cannot be cast to binary");
    }
    if is_length_of_time(from) && to.is_string() {
        return plan_err!("a duration has no standard text: extract its epoch or its fields");
    }
    let nominal = operand.nominal.clone();
    // As an interval, elapsed time must not have its hours carried to days.
    let keeps_kind = *to == CALENDAR_DURATION && (is_elapsed(&operand) || operand.is_mixed());
    let result = match on_failure {
        OnFailure::Null if operand.storage != *to => spark::rules::try_cast(operand, to)?,
        _ => operand.cast(to)?,
    };
    Ok(match nominal {
        DataType::Duration(_) if keeps_kind => result.with_nominal(DURATION),
        _ if keeps_kind => result.mixed(None),
        _ => TypedExpr { has_seconds: false, is_quotient: false, ..result },
    })
}

/// Rounds what is about to be cast to `TIMESTAMP(0)` or `TIMESTAMP(3)`, as DuckDB does. `cast` makes a timestamp of it.
pub fn round_for_cast(
    operand: TypedExpr,
    to: &DataType,
    cast: impl Fn(TypedExpr, &DataType) -> Result<TypedExpr>,
) -> Result<TypedExpr> {
    let DataType::Timestamp(unit @ (TimeUnit::Second | TimeUnit::Millisecond), zone) = to else {
        return Ok(operand);
    };
    let microseconds: i64 = if *unit == TimeUnit::Second { 1_000_000 } else { 1000 };
    let (fine, step) = match &operand.storage {
        DataType::Date32 => return Ok(operand),
        DataType::Timestamp(own, _) if own <= unit => return Ok(operand),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => (TimeUnit::Nanosecond, microseconds * 1000),
        _ => (TimeUnit::Microsecond, microseconds),
    };
    let time = cast(operand, &DataType::Timestamp(fine, zone.clone()))?;
    TypedExpr::call(kernels::ROUND_TIME.name(), vec![time, TypedExpr::constant(step)?])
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
        && !length.is_mixed()
        && match length.value() {
            Some(ScalarValue::IntervalMonthDayNano(Some(it))) => length.nominal != DURATION || it.days != 0,
            _ => length.is_days() || length.nominal == CALENDAR_DURATION,
        }
}

/// Whether a length of time is elapsed time, in a session where that differs from days of the calendar.
pub fn is_elapsed(length: &TypedExpr) -> bool {
    !time_zone::is_utc()
        && matches!(length.nominal, DataType::Duration(_))
        && !has_calendar_days(length)
        && !length.value().is_some_and(|value| value.is_null())
}

/// Whether a length of time may have a whole day of the calendar. Less than a day is the same as elapsed time.
fn may_have_whole_days(length: &TypedExpr) -> bool {
    let is_a_day = |microseconds: i64| microseconds / MICROSECONDS_PER_DAY != 0;
    match length.value() {
        Some(value) if value.is_null() => false,
        Some(ScalarValue::IntervalMonthDayNano(Some(it))) => {
            it.days != 0 || (is_a_day(it.nanoseconds / 1_000) && !is_elapsed(length))
        }
        Some(ScalarValue::DurationMicrosecond(Some(it))) if !length.is_mixed() && !is_a_day(it) => false,
        _ => !(is_elapsed(length) && matches!(length.storage, DataType::Duration(_))),
    }
}

/// Whether what is made from these lengths of time is a [`MIXED_DURATION`](crate::typed::MIXED_DURATION).
pub fn are_mixed(lengths: &[TypedExpr]) -> bool {
    let has_days_beside = |elapsed: usize| {
        lengths.iter().enumerate().any(|(other, length)| other != elapsed && may_have_whole_days(length))
    };
    lengths.iter().any(TypedExpr::is_mixed)
        || (!time_zone::is_fixed_offset()
            && (0..lengths.len()).filter(|&at| is_elapsed(&lengths[at])).take(2).any(has_days_beside))
}

/// Whether a length of time is a constant of less than a day, and so takes the kind of whatever it is added to.
pub fn is_part_of_a_day(length: &TypedExpr) -> bool {
    length.value().is_some() && has_calendar_days(length) && !may_have_whole_days(length)
}

/// Gives a duration the nominal type [`CALENDAR_DURATION`] if it was made from such days.
pub fn with_calendar_days(duration: TypedExpr, has_days: bool) -> TypedExpr {
    if has_days { duration.with_nominal(CALENDAR_DURATION) } else { duration }
}

/// Turns days, or an interval of a fixed length, into a duration. All else is left as it is.
pub fn as_duration(value: TypedExpr) -> Result<TypedExpr> {
    if value.is_mixed() {
        return Ok(as_plain_duration(value.clone())?.with_nominal_of(&value));
    }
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

/// Casts alternatives, such as the branches of a CASE, to their common type. One that would lose a digit fails, unless the
/// dialect is Spark's, which rounds it.
pub fn unify(values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    if spark::rules::is_spark() {
        return unify_rounding(values);
    }
    // An integer literal needs only its own digits, so the 0 of `coalesce(x, 0)` costs no places.
    let values = match values.iter().find(|it| it.nominal.is_decimal()).cloned() {
        Some(decimal) if would_round(&values) && !values.iter().any(|it| it.is_quotient) => {
            values.into_iter().map(|it| narrow_literal(it, &decimal)).collect::<Result<_>>()?
        }
        _ => values,
    };
    if !would_round(&values) {
        return unify_rounding(nested_with_all_places(values)?);
    }
    let unrounded = |(own, common): (TypedExpr, TypedExpr)| {
        guards::unless(is_rounded(own, common.clone())?, LOST_PLACES, common)
    };
    values.clone().into_iter().zip(unify_rounding(values)?).map(unrounded).collect()
}

/// As [`unify`], but decimals that together need over 38 digits give up places.
pub fn unify_rounding(values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let mut nested = values.iter().map(|it| &it.storage).filter(|it| it.is_nested());
    if let Some(first) = nested.next()
        && let Some([one, other]) =
            nested.find_map(|it| rules::renamed_field(it, first).and(rules::renamed_field(first, it)))
    {
        return plan_err!(
            "one struct has the field \"{one}\" where another has \"{other}\", so they have no common type: cast one of them"
        );
    }
    let fits = |it: &TypedExpr| is_length_of_time(&it.storage) || it.is_days() || it.storage.is_null();
    match values.iter().find(|it| may_have_months(it)).map(|it| it.storage.clone()) {
        // A duration would take a month for 30 days.
        Some(interval) if values.iter().all(fits) => unify_as_intervals(values, &interval),
        _ => unify_by_length(values),
    }
}

/// The hours of elapsed time must not become days later on. So beside it, the days of the others are carried now.
fn unify_as_intervals(values: Vec<TypedExpr>, interval: &DataType) -> Result<Vec<TypedExpr>> {
    let has_elapsed = values.iter().any(|it| is_elapsed(it) || it.is_mixed());
    let is_ambiguous =
        values.iter().any(|it| it.is_mixed() && it.kind.as_ref().is_none_or(|kind| kind.may_be_unknown));
    let convert = |value: TypedExpr| {
        let value = if value.is_days() { as_duration(value)? } else { value };
        match (is_ambiguous, has_elapsed) {
            (true, _) => Ok(value.cast(interval)?.mixed(None)),
            (false, true) => Ok(with_carried_days(value, interval)?.with_nominal(DURATION)),
            (false, false) => value.cast(interval),
        }
    };
    values.into_iter().map(convert).collect()
}

/// Casts a length of time to an interval whose field of days has all its days of the calendar.
fn with_carried_days(length: TypedExpr, interval: &DataType) -> Result<TypedExpr> {
    let plain = length.clone().cast(interval)?;
    match length.kind.clone() {
        Some(kind) => TypedExpr::case(vec![kind.is_calendar, carry_days(plain.clone())?, plain]),
        None if is_elapsed(&length) => Ok(plain),
        None => carry_days(plain),
    }
}

fn unify_by_length(mut values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let are_days =
        values.iter().any(TypedExpr::is_days) && values.iter().all(|it| it.is_days() || it.storage.is_null());
    values = match values.iter().any(|value| is_length_of_time(&value.storage)) {
        true => values.into_iter().map(as_duration).collect::<Result<_>>()?,
        false => values.into_iter().map(TypedExpr::days_as_number).collect(),
    };
    let values = check_leaves_beside_text(values)?;
    let nominal = widest(values.iter().map(|value| value.nominal.clone()))?;
    let storage = storage_type(&nominal, &values)?;
    let has_text = values.iter().any(|it| it.storage.is_string());
    let convert = |value: TypedExpr| {
        let value = match (&value.storage, &storage) {
            (_, DataType::Float64) if has_text && is_long_id(&value) => guards::unrounded(value)?,
            (DataType::Interval(_) | DataType::Utf8, DataType::Duration(_)) => {
                value.cast(&CALENDAR_DURATION)?.through(kernels::INTERVAL_LENGTH)?
            }
            (DataType::Utf8, _) => value.cast(&nominal)?,
            _ => value,
        };
        Ok(value.cast(&storage)?.with_nominal(if are_days { DURATION } else { nominal.clone() }))
    };
    if !matches!(storage, DataType::Duration(_)) || time_zone::is_fixed_offset() {
        return values.into_iter().map(convert).collect();
    }
    // A string stands for an interval.
    let own_kind = |value: TypedExpr| match value.storage {
        DataType::Duration(_) => Ok(convert(value.clone())?.with_nominal_of(&value)),
        _ => Ok(convert(value)?.with_nominal(CALENDAR_DURATION)),
    };
    let durations = values.into_iter().map(own_kind).collect::<Result<Vec<_>>>()?;
    let is_mixed = are_mixed(&durations);
    let has_days = durations.iter().any(has_calendar_days) && !durations.iter().any(is_elapsed);
    let common_kind = |duration: TypedExpr| {
        Ok(match is_mixed {
            true if duration.is_mixed() => duration,
            true => {
                let is_calendar = TypedExpr::constant(!is_elapsed(&duration))?;
                duration.mixed(Some(KindOfRows { is_calendar, may_be_unknown: false }))
            }
            false => with_calendar_days(duration.with_nominal(nominal.clone()), has_days),
        })
    };
    durations.into_iter().map(common_kind).collect()
}

/// Whether it is a whole number of more digits than a double keeps. Spark rounds it to one beside a string.
pub fn is_long_id(value: &TypedExpr) -> bool {
    is_long_whole(&value.nominal)
}

pub fn has_id_beside_text(values: &[TypedExpr]) -> bool {
    values.iter().any(is_long_id) && values.iter().any(|it| it.storage.is_string())
}

/// Converts the strings beside a long id, so that [`unify`] does not check the id. `then` gets each of them.
fn texts_as_doubles(
    values: Vec<TypedExpr>,
    then: fn(TypedExpr) -> Result<TypedExpr>,
) -> Result<Vec<TypedExpr>> {
    let has_id = values.iter().any(is_long_id);
    let convert = |it: TypedExpr| {
        if has_id && it.storage.is_string() { then(it.cast(&DataType::Float64)?) } else { Ok(it) }
    };
    values.into_iter().map(convert).collect()
}

fn is_long_whole(data_type: &DataType) -> bool {
    matches!(*data_type, DataType::Decimal128(digits, 0) if u32::from(digits) > f64::DIGITS)
        && !spark::rules::is_lenient()
}

/// The long ids inside nested values get the check that plain ones get beside text.
fn check_leaves_beside_text(values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let positions = |value: &TypedExpr, is_wanted: fn(&DataType) -> bool| {
        let leaves = tidewater_nested::leaves(&value.nominal).into_iter().enumerate();
        Vec::from_iter(leaves.filter(|it| value.storage.is_nested() && is_wanted(it.1)).map(|it| it.0))
    };
    let texts = Vec::from_iter(values.iter().flat_map(|it| positions(it, DataType::is_string)));
    let checked = |value: TypedExpr| {
        let at_risk = positions(&value, is_long_whole);
        guards::of_leaves(value, at_risk.into_iter().filter(|it| texts.contains(it)), guards::unrounded)
    };
    values.into_iter().map(checked).collect()
}

/// Whether `word` is what a text file has for NULL, such as `'NA'`, and so differs from every value of this type.
pub fn is_null_marker(word: &TypedExpr, value: &TypedExpr) -> bool {
    let is_typed =
        value.storage.is_numeric() || value.storage.is_temporal() || value.storage == DataType::Boolean;
    is_typed
        && !spark::rules::is_spark()
        && value.value().is_none()
        && word.text().is_some_and(|it| tidewater_types::NULL_MARKERS.contains(&it.as_str()))
}

pub fn unify_pair(left: TypedExpr, right: TypedExpr) -> Result<[TypedExpr; 2]> {
    Ok(unify_rounding(texts_as_doubles(vec![left, right], Ok)?)?
        .try_into()
        .ok()
        .expect("there is one for each operand"))
}

/// Beside a long id, a constant string of digits stands for that whole number, and not for a double.
pub fn digits_as_ids(mut values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    if values.iter().any(is_long_id) {
        for value in &mut values {
            if let Some(whole) = value.text().and_then(|it| it.trim().parse::<i128>().ok()) {
                let exact = (whole.unsigned_abs() < 10_u128.pow(38)).then_some(whole);
                *value = exact.map_or(Ok(value.clone()), |_| {
                    TypedExpr::constant(ScalarValue::Decimal128(exact, 38, 0))
                })?;
            }
        }
    }
    Ok(values)
}

/// Casts values that are compared with each other to their common type. That may round decimals: see
/// [`would_round`].
pub fn unify_compared(values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let prepare = |value: TypedExpr| match value.storage {
        DataType::Interval(_) => value.through(kernels::INTERVAL_LENGTH),
        DataType::Null => TypedExpr::constant(ScalarValue::Boolean(None)),
        _ => value.comparable(),
    };
    in_compared_type(values)?.into_iter().map(prepare).collect()
}

/// The values in the type in which they are compared. A zero still has its sign.
pub fn in_compared_type(values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let values = digits_as_ids(nested_with_all_places(reject_uuids_beside_text(values)?)?)?;
    // Rounding changes a comparison only if the text is that large too.
    unify_by_length(texts_as_doubles(values, guards::unrounded)?)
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
        Some(_) => value.storage.is_nested(),
        None => true,
    };
    let leaves_of_type = |value: &TypedExpr, wanted: DataType| {
        let leaves = tidewater_nested::leaves(&value.storage).into_iter().enumerate();
        Vec::from_iter(leaves.filter(|(_, leaf)| **leaf == wanted).map(|(position, _)| position))
    };
    let texts =
        values.iter().filter(|it| may_be_uuid_text(it)).flat_map(|it| leaves_of_type(it, DataType::Utf8));
    let texts = BTreeSet::from_iter(texts);
    let check = |value: TypedExpr| {
        let mut at_risk = leaves_of_type(&value, DataType::Binary);
        at_risk.retain(|it| texts.contains(it));
        match at_risk.is_empty() || value.value().is_some() {
            true => Ok(value),
            false if value.storage.is_nested() => {
                guards::of_leaves(value, at_risk.into_iter(), guards::no_uuid)
            }
            false => guards::no_uuid(value),
        }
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
    let kind = time.kind.clone();
    Ok(TypedExpr { kind, had_hours: time.had_hours, ..time.cast(&storage)?.with_nominal(nominal) })
}

/// Gives an argument its implicit cast.
pub fn argument(value: TypedExpr, parameter: Parameter) -> Result<TypedExpr> {
    if value.storage.is_nested() && parameter != Parameter::Any {
        return plan_err!("{} cannot stand for a string, a number or a time", sql_type_name(&value.storage));
    }
    match parameter.target(&value.storage) {
        Some(to) => cast(value, &to, OnFailure::Error),
        None if parameter == Parameter::Time => as_duration(value),
        None => Ok(value),
    }
}
