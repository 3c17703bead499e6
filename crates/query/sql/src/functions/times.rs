//! Functions of dates, times and intervals.

use std::str::FromStr;

use arrow::compute::DatePart;
use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion_common::{Result, ScalarValue, plan_err};
use datafusion_expr::Operator;
use tidewater_expr::Operation;
use tidewater_expr::kernels::{self, Kernel};

use super::Call;
use crate::clock::Clock;
use crate::coerce::{self, OnFailure, argument};
use crate::operators::binary;
use crate::rules::{Parameter, TIMESTAMP};
use crate::time_zone::{self, instant};
use crate::typed::{DURATION, TypedExpr};

pub(super) fn now(call: Call) -> Result<TypedExpr> {
    let [] = call.args[..] else { return call.mismatch() };
    TypedExpr::constant(call.now.clone())?.cast(&instant(TimeUnit::Microsecond))
}

pub(super) fn current_date(call: Call) -> Result<TypedExpr> {
    now(call)?.cast(&DataType::Date32)
}

pub(super) fn current_time(call: Call) -> Result<TypedExpr> {
    now(call)?.cast(&TIMESTAMP)?.cast(&DataType::Time64(TimeUnit::Nanosecond))
}

/// Spark adds days to a date, and DuckDB adds an interval to any time.
pub(super) fn date_add(call: Call) -> Result<TypedExpr> {
    let [time, length] = &call.args[..] else { return call.mismatch() };
    let parameter = if coerce::is_length_of_time(&length.storage) { Parameter::Any } else { Parameter::Date };
    binary(argument(time.clone(), parameter)?, Operator::Plus, length.clone())
}

pub(super) fn next_day(call: Call) -> Result<TypedExpr> {
    match call.types()[..] {
        [DataType::Date32 | DataType::Date64, DataType::Utf8] => call.by_kernel(),
        _ => plan_err!("next_day takes a date and the name of a day"),
    }
}

/// Makes a timestamp of a date.
pub(super) fn time_argument(call: Call) -> Result<TypedExpr> {
    let [time] = &call.args[..] else { return call.mismatch() };
    match time.storage {
        DataType::Date32 => coerce::cast(time.clone(), &TIMESTAMP, OnFailure::Error),
        _ => Ok(time.clone()),
    }
}

/// Unlike those of an interval, the hours of `timestampadd` never become days.
pub(super) fn as_written(call: Call) -> Result<TypedExpr> {
    let [interval] = &call.args[..] else { return call.mismatch() };
    Ok(interval.clone().with_nominal(DURATION))
}

/// Spark counts the seconds of a timestamp without a zone from 1970 on that same clock.
pub(super) fn local_as_utc(call: Call) -> Result<TypedExpr> {
    let [time] = &call.args[..] else { return call.mismatch() };
    match time.storage {
        DataType::Timestamp(unit, None) => time.clone().cast(&time_zone::utc(unit)),
        _ => Ok(time.clone()),
    }
}

/// For a kernel whose result without a zone is a local time, and not an instant on the session's clock.
pub(super) fn giving_local_time(call: Call) -> Result<TypedExpr> {
    let finest = call.finest_unit();
    let time = call.by_bare_kernel()?;
    match time.storage {
        DataType::Timestamp(unit, None) => time.cast(&DataType::Timestamp(unit.min(finest), None)),
        DataType::Timestamp(unit, Some(_)) => time.cast(&instant(unit.min(finest))),
        _ => Ok(time),
    }
}

/// The library takes only a constant zone.
pub(super) fn at_time_zone(call: Call) -> Result<TypedExpr> {
    let [zone, time] = &call.args[..] else { return call.mismatch() };
    let time = match (&time.storage, Clock::of(time)) {
        (_, Some(Clock::Unknown)) => {
            return plan_err!(
                "this time could be local or an instant: CAST it to TIMESTAMP_NTZ or TIMESTAMPTZ"
            );
        }
        (DataType::Timestamp(unit, _), Some(Clock::Local)) => {
            time.clone().cast(&DataType::Timestamp(*unit, None))?
        }
        (DataType::Timestamp(unit, _), Some(Clock::Declared)) => {
            time.clone().cast(&time_zone::utc(*unit))?.cast(&DataType::Timestamp(*unit, None))?
        }
        (DataType::Timestamp(unit, _), _) => time.clone().cast(&instant(*unit))?,
        _ => time.clone(),
    };
    if zone.value().is_some() {
        return giving_local_time(call.with(vec![zone.clone(), time]));
    }
    let zone = argument(zone.clone(), Parameter::Text)?;
    let in_utc = time_zone::utc(TimeUnit::Microsecond);
    let (kernel, result) = match time.nominal {
        DataType::Timestamp(_, Some(_)) => (kernels::FROM_UTC, TIMESTAMP),
        DataType::Timestamp(_, None) | DataType::Date32 => {
            (kernels::TO_LATEST_UTC, instant(TimeUnit::Microsecond))
        }
        _ => return call.mismatch(),
    };
    TypedExpr::call(kernel.name(), vec![time.cast(&in_utc)?, zone])?.cast(&result)
}

/// For a kernel that converts its first argument to a timestamp of this unit. A number or an instant comes back in UTC.
pub(super) fn converted(call: Call, unit: TimeUnit) -> Result<TypedExpr> {
    let gives_utc = call.args.first().is_some_and(|it| it.storage.is_numeric() || is_instant(&it.storage));
    let time = call.by_bare_kernel()?;
    match time.storage {
        DataType::Timestamp(_, None) if time_zone::is_utc() => {
            Ok(time.cast(&DataType::Timestamp(unit, None))?.with_nominal(instant(unit)))
        }
        DataType::Timestamp(_, None) if gives_utc => time.cast(&time_zone::utc(unit))?.cast(&instant(unit)),
        _ => time.cast(&instant(unit)),
    }
}

/// `from_utc_timestamp` or `to_utc_timestamp`. An unknown zone is refused before anything runs.
pub(super) fn shifted(call: Call, kernel: Kernel) -> Result<TypedExpr> {
    let [time, zone] = &call.args[..] else { return call.mismatch() };
    if let Some(zone) = zone.value() {
        kernel.of_constants(&[call.now.clone(), zone])?;
    }
    let time = coerce::cast_exactly(time.clone(), &instant(TimeUnit::Microsecond), OnFailure::Error)?;
    TypedExpr::call(kernel.name(), vec![time, zone.clone()])
}

pub(super) fn from_unixtime(call: Call) -> Result<TypedExpr> {
    if call.args.len() > 1 {
        return plan_err!(
            "from_unixtime takes one argument: write date_format(from_unixtime(x), pattern), or from_utc_timestamp for a time zone"
        );
    }
    converted(call, TimeUnit::Second)
}

/// For a kernel whose first operand is a unit of time.
pub(super) fn in_unit(call: Call) -> Result<TypedExpr> {
    let Some(unit) = call.args.first().and_then(TypedExpr::value) else {
        return plan_err!("a unit of time must be a constant, such as DAY");
    };
    // An unknown unit is refused before anything runs.
    kernels::INTERVAL_OF.of_constants(&[unit, 0i64.into()])?;
    call.by_kernel()
}

/// As in DuckDB, the times are instants if either is one.
pub(super) fn boundaries_between(mut call: Call) -> Result<TypedExpr> {
    // DuckDB refuses two strings. Each is a TIMESTAMP here, as in any other function, so that its offset counts.
    let types = call.types();
    let are_instants = types.iter().any(is_instant) || types.iter().all(DataType::is_string);
    let common = if are_instants { instant(TimeUnit::Microsecond) } else { TIMESTAMP };
    if types.iter().any(DataType::is_numeric) {
        return call.mismatch();
    }
    for time in call.args.iter_mut().skip(1) {
        *time = coerce::cast_exactly(time.clone(), &common, OnFailure::Error)?;
    }
    in_unit(call)
}

pub(super) fn date_part(call: Call) -> Result<TypedExpr> {
    use DatePart::*;
    let mut call = with_standard_unit(call)?;
    let [field, time] = &call.args[..] else { return call.mismatch() };
    let part = date_part_of(field);
    let is_of_date =
        part.is_some_and(|it| !matches!(it, Hour | Minute | Second | Millisecond | Microsecond | Nanosecond));
    let time = match time.storage {
        // The date is the one that is written, whatever offset follows it.
        DataType::Utf8 if is_of_date => time.clone().cast(&DataType::Date32)?,
        _ => argument(time.clone(), Parameter::Time)?,
    };
    call.args[1] = time.clone();
    match (&time.storage, part) {
        (_, Some(DayOfWeekSunday0)) => plan_err!(
            "Sunday is day 1 in Spark and day 0 in DuckDB: extract isodow, which runs from 1 for Monday to 7 \
             for Sunday, and add % 7 to make Sunday 0"
        ),
        (DataType::Date32 | DataType::Timestamp(..) | DataType::Time64(_), Some(_)) => {
            call.args[1] = time.through(kernels::IN_CALENDAR)?;
            Ok(TypedExpr { has_seconds: part == Some(Second), ..call.by_kernel()? })
        }
        // Arrow does not carry hours into days when it adds a duration to an interval.
        (DataType::Interval(_), Some(_)) if time.value().is_none() => {
            plan_err!("of a computed interval, extract only epoch")
        }
        // In the epoch of DuckDB, a month has 30 days but a year has 365.25.
        (DataType::Interval(_), None) if coerce::may_have_months(&time) => {
            let years = TypedExpr::call(call.name, vec![TypedExpr::constant("year")?, time])?;
            let further_seconds = years
                .cast(&DataType::Float64)?
                .binary(Operator::Multiply, TypedExpr::constant(5.25 * 86_400f64)?)?;
            binary(call.by_kernel()?, Operator::Plus, further_seconds)
        }
        // Arrow gives the whole duration in that unit, but SQL wants a remainder: the hour of 25 hours is 1.
        (DataType::Duration(_), Some(part @ (Hour | Minute | Second))) => binary(
            call.by_kernel()?,
            Operator::Modulo,
            TypedExpr::constant(if part == Hour { 24 } else { 60 })?,
        ),
        (DataType::Duration(_), Some(part)) if part != Day => {
            plan_err!("of a duration, extract only epoch, day, hour, minute or second")
        }
        _ => call.by_kernel(),
    }
}

/// Returns `None` for `epoch`, which DataFusion handles itself. `EXTRACT('hour' FROM x)` leaves the quotes in
/// the name.
fn date_part_of(name: &TypedExpr) -> Option<DatePart> {
    DatePart::from_str(name.text()?.trim_matches(['\'', '"'])).ok()
}

/// As in DuckDB, bins start from Monday, 2000-01-03, or from that month's first day. Local times have local bins.
pub(super) fn date_bin(mut call: Call) -> Result<TypedExpr> {
    const DAYS_BEFORE_2000: i64 = 10_957;
    if let [stride, time] = &call.args[..]
        && matches!(time.storage, DataType::Timestamp(..) | DataType::Date32 | DataType::Utf8)
    {
        let days = DAYS_BEFORE_2000 + if has_months(stride) { 0 } else { 2 };
        let origin = TypedExpr::constant(ScalarValue::TimestampMicrosecond(
            Some(days * coerce::MICROSECONDS_PER_DAY),
            None,
        ))?;
        let in_utc = || origin.clone().cast(&time_zone::utc(TimeUnit::Microsecond));
        if is_instant(&time.storage) {
            return call.with(vec![stride.clone(), time.clone(), in_utc()?.cast(&time.storage)?]).by_kernel();
        }
        call.args.push(origin);
    }
    if !time_zone::is_utc()
        && let [stride, time, origin] = &call.args[..]
        && matches!(time.storage, DataType::Timestamp(_, None) | DataType::Date32)
        && Clock::of_all([origin]) == Clock::Local
    {
        let local = |it: &TypedExpr| it.clone().cast(&DataType::Timestamp(call.finest_unit(), None));
        return giving_local_time(call.with(vec![stride.clone(), local(time)?, local(origin)?]));
    }
    bin_of_instants(call)
}

/// Beside an instant, DataFusion would read any other time in UTC.
fn bin_of_instants(call: Call) -> Result<TypedExpr> {
    let ([stride, time, origin], true) = (&call.args[..], call.types().iter().any(is_instant)) else {
        return call.by_kernel();
    };
    let fine = call.finest_unit();
    let in_session = |time: &TypedExpr| match time.storage {
        DataType::Timestamp(unit, None) => time.clone().cast(&instant(unit)),
        DataType::Utf8 | DataType::Date32 => time.clone().cast(&instant(fine)),
        _ => Ok(time.clone()),
    };
    // Bins of fixed length would drift by an hour against local times when the clocks change.
    let is_local = matches!(time.storage, DataType::Date32 | DataType::Timestamp(_, None));
    if is_local && !time_zone::is_utc() && !has_months(stride) {
        let local = |time: &TypedExpr| match time.storage {
            DataType::Timestamp(unit, _) => time.clone().cast(&DataType::Timestamp(unit, None)),
            _ => time.clone().cast(&DataType::Timestamp(fine, None)),
        };
        return call.with(vec![stride.clone(), local(time)?, local(origin)?]).by_kernel();
    }
    let time = in_session(time)?;
    let origin = in_session(origin)?;
    // It would also count months in UTC, where the first of a month may be the 28th of the one before.
    if !time_zone::is_utc() && has_months(stride) && is_instant(&time.storage) {
        return bin_of_local_months(&call, stride, time, origin);
    }
    call.with(vec![stride.clone(), time, origin]).by_kernel()
}

/// Local times are out of order around a change of the clocks. So this takes the bins of the day after and of the day
/// before, which differ only near a boundary, and compares that boundary with the time as instants.
fn bin_of_local_months(
    call: &Call,
    stride: &TypedExpr,
    time: TypedExpr,
    origin: TypedExpr,
) -> Result<TypedExpr> {
    let local = |time: &TypedExpr| match time.storage {
        DataType::Timestamp(unit, _) => time.clone().cast(&DataType::Timestamp(unit, None)),
        _ => Ok(time.clone()),
    };
    let bin_after_days = |days| {
        let days = TypedExpr::constant(ScalarValue::new_interval_mdn(0, days, 0))?;
        let shifted = local(&time)?.binary(Operator::Plus, days)?;
        call.with(vec![stride.clone(), shifted, local(&origin)?]).by_kernel()
    };
    let later = bin_after_days(1)?;
    let earlier = bin_after_days(-1)?;
    let nominal = later.nominal.clone();
    let has_begun = binary(later.clone(), Operator::LtEq, time)?;
    Ok(TypedExpr::apply(Operation::Case, vec![has_begun, later, earlier])?.with_nominal(nominal))
}

fn has_months(stride: &TypedExpr) -> bool {
    let interval = stride.value().map(|it| it.cast_to(&DataType::Interval(IntervalUnit::MonthDayNano)));
    matches!(interval, Some(Ok(ScalarValue::IntervalMonthDayNano(Some(it)))) if it.months != 0)
}

fn is_instant(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(_)))
}

pub(super) fn date_trunc(mut call: Call) -> Result<TypedExpr> {
    // The kernel would take a date in nanoseconds.
    if let Some(date) = call.args.last_mut().filter(|it| it.storage == DataType::Date32) {
        *date = date.clone().cast(&crate::rules::TIMESTAMP)?;
    }
    with_standard_unit(call)?.by_kernel()
}

/// Replaces a name that only Spark has for the unit in the first argument.
pub(super) fn with_standard_unit(mut call: Call) -> Result<Call> {
    let written = call.args.first().and_then(TypedExpr::text).map(|it| it.to_lowercase());
    let standard = match (call.name, written.as_deref()) {
        ("date_trunc", Some("yyyy" | "yy")) => "year",
        ("date_trunc", Some("mm" | "mon")) => "month",
        ("date_trunc", Some("dd")) => "day",
        ("date_part", Some("yearofweek")) => "isoyear",
        _ => return Ok(call),
    };
    call.args[0] = TypedExpr::constant(standard)?;
    Ok(call)
}
