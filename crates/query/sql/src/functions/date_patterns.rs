//! Functions that format or parse times. Without a pattern, a text is read as a cast reads it.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion_common::{Result, ScalarValue, plan_err};
use tidewater_expr::date_patterns::{DatePattern, Direction};
use tidewater_expr::{Engine, kernels};

use super::{Call, times};
use crate::clock::Clock;
use crate::coerce::{self, OnFailure, argument};
use crate::rules::{Parameter, has_nanoseconds};
use crate::time_zone::{self, instant};
use crate::typed::TypedExpr;

/// In the default dialect, a pattern itself shows whose it is.
fn own_engine() -> Option<Engine> {
    crate::spark::rules::is_spark().then_some(Engine::Spark)
}

pub(super) fn date_format(call: Call) -> Result<TypedExpr> {
    format(call, own_engine())
}

pub(super) fn strftime(call: Call) -> Result<TypedExpr> {
    format(call, Some(Engine::DuckDb))
}

fn format(call: Call, engine: Option<Engine>) -> Result<TypedExpr> {
    let [time, pattern] = &call.args[..] else { return call.mismatch() };
    match time.storage {
        DataType::Date32 | DataType::Timestamp(..) => {}
        DataType::Time32(_) | DataType::Time64(_) if engine.is_none() => {}
        DataType::Duration(_) => {
            return plan_err!("a duration cannot be formatted: extract its epoch or its fields");
        }
        _ => return call.mismatch(),
    }
    compile_constant(&call, pattern, engine, Direction::Format)?;
    let zone = TypedExpr::constant(&*time_zone::name())?;
    TypedExpr::call(
        kernels::FORMAT_TIME.name(),
        vec![time.clone(), pattern.clone(), engine_operand(engine)?, zone],
    )
}

pub(super) fn to_date(call: Call) -> Result<TypedExpr> {
    let time = match without_patterns(&call) {
        Some(number) if number.storage.is_numeric() => {
            return plan_err!(
                "to_date takes no number: for 20270101, write to_date(CAST(x AS STRING), 'yyyyMMdd')"
            );
        }
        Some(time) => time,
        // Spark gives the date of an instant, which is the next one if the clocks skip the rest of the day.
        None => parse(&call, &instant(TimeUnit::Microsecond), own_engine())?,
    };
    coerce::cast(time, &DataType::Date32, OnFailure::Error)
}

pub(super) fn to_time(call: Call) -> Result<TypedExpr> {
    const TIME: DataType = DataType::Time64(TimeUnit::Nanosecond);
    match without_patterns(&call) {
        Some(time) => coerce::cast(time, &TIME, OnFailure::Error),
        None => parse(&call, &TIME, None),
    }
}

pub(super) fn to_timestamp(call: Call) -> Result<TypedExpr> {
    match without_patterns(&call) {
        Some(time) if !has_nanoseconds(&time.storage) => as_timestamp(time, TimeUnit::Microsecond),
        Some(_) => to_timestamp_in(call, TimeUnit::Nanosecond),
        None => to_timestamp_in(call, TimeUnit::Microsecond),
    }
}

/// A number counts this unit.
pub(super) fn to_timestamp_in(call: Call, unit: TimeUnit) -> Result<TypedExpr> {
    match without_patterns(&call) {
        Some(text) if text.storage.is_string() => as_timestamp(text, unit),
        Some(other) => times::converted(call.with(vec![other]), unit),
        None => as_timestamp(parse(&call, &instant(unit), own_engine())?, unit),
    }
}

pub(super) fn to_unixtime(call: Call) -> Result<TypedExpr> {
    match &call.args[..] {
        [time] if time_zone::is_utc() && !time.storage.is_string() => call.by_kernel(),
        _ => to_timestamp(Call { name: "to_timestamp", ..call })?.cast(&DataType::Int64),
    }
}

/// As in DuckDB, the result is an instant only if the pattern has a zone. In UTC that makes no difference.
pub(super) fn strptime(call: Call) -> Result<TypedExpr> {
    const ENGINE: Option<Engine> = Some(Engine::DuckDb);
    let [_, pattern] = &call.args[..] else { return call.mismatch() };
    let pattern = compile_constant(&call, pattern, ENGINE, Direction::Parse)?;
    let has_nanoseconds = pattern.as_ref().is_some_and(DatePattern::has_nanoseconds);
    let unit = if has_nanoseconds { TimeUnit::Nanosecond } else { TimeUnit::Microsecond };
    match pattern {
        _ if time_zone::is_utc() => as_timestamp(parse(&call, &instant(unit), ENGINE)?, unit),
        Some(pattern) if pattern.has_zone() => parse(&call, &instant(unit), ENGINE),
        Some(_) => parse(&call, &DataType::Timestamp(unit, None), ENGINE),
        None => plan_err!("outside UTC, the pattern of strptime must be a constant: to_timestamp takes any"),
    }
}

pub(super) fn clock_of_strptime(arguments: &[TypedExpr]) -> Clock {
    let compile = |text: String| DatePattern::new(&text, Some(Engine::DuckDb), Direction::Parse).ok();
    match arguments.get(1).and_then(TypedExpr::text).and_then(compile) {
        Some(pattern) if pattern.has_zone() => Clock::Instant,
        Some(_) => Clock::Local,
        None => Clock::Unknown,
    }
}

fn as_timestamp(time: TypedExpr, unit: TimeUnit) -> Result<TypedExpr> {
    coerce::cast(time, &DataType::Timestamp(unit, None), OnFailure::Error)
}

/// Returns the first argument if there is no pattern. As in Spark, a date or a timestamp ignores its pattern.
fn without_patterns(call: &Call) -> Option<TypedExpr> {
    let (time, patterns) = call.args.split_first()?;
    let is_time = matches!(time.storage, DataType::Date32 | DataType::Timestamp(..));
    patterns.iter().all(|pattern| is_time && pattern.storage.is_string()).then(|| time.clone())
}

/// The arguments are a text and its patterns.
fn parse(call: &Call, result_type: &DataType, engine: Option<Engine>) -> Result<TypedExpr> {
    let is_text = |it: &DataType| it.is_string() || it.is_numeric() || it.is_null();
    let Some((text, patterns)) = call.args.split_first().filter(|(text, _)| is_text(&text.storage)) else {
        return call.mismatch();
    };
    let mut operands = vec![
        TypedExpr::null(result_type)?,
        engine_operand(engine)?,
        argument(text.clone(), Parameter::Text)?,
    ];
    for pattern in patterns {
        compile_constant(call, pattern, engine, Direction::Parse)?;
        operands.push(pattern.clone());
    }
    TypedExpr::call(kernels::PARSE_TIME.name(), operands)
}

/// A bad constant is refused before anything runs.
fn compile_constant(
    call: &Call,
    pattern: &TypedExpr,
    engine: Option<Engine>,
    direction: Direction,
) -> Result<Option<DatePattern>> {
    if !(pattern.storage.is_string() || pattern.storage.is_null()) {
        return call.mismatch();
    }
    pattern.text().map(|pattern| DatePattern::new(&pattern, engine, direction)).transpose()
}

fn engine_operand(engine: Option<Engine>) -> Result<TypedExpr> {
    TypedExpr::constant(ScalarValue::from(engine.map(Engine::name)))
}
