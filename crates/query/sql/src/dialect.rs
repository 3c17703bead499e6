//! The semantics of each scalar function.
//!
//! A function's arguments get Spark's implicit casts, by [`rules::parameters`]. The function itself is
//! DataFusion's, and is corrected here where it agrees with neither Spark nor DuckDB. If those two disagree
//! on ordinary arguments, and each meaning can be written another way, the call is refused with a message
//! that shows both. `docs/sql.md` lists the remaining differences from Spark.

use std::str::FromStr;
use std::sync::Arc;

use arrow::compute::DatePart;
use arrow::datatypes::{DataType, Field, IntervalUnit, TimeUnit};
use datafusion_common::{Result, ScalarValue, plan_err};
use datafusion_expr::type_coercion::functions::fields_with_udf;
use datafusion_expr::{Operator, ScalarUDF};

use crate::coerce::{self, OnFailure, argument, rewrite_text};
use crate::context::PADDED;
use crate::formatting;
use crate::operators::{self, binary};
use crate::rules::{self, Digits, Parameter, TIMESTAMP};
use crate::time_zone::{self, instant};
use crate::typed::TypedExpr;
use tidewater_expr::Operation;
use tidewater_expr::kernels::{self, Kernel};

pub fn call(function: &ScalarUDF, args: Vec<TypedExpr>) -> Result<TypedExpr> {
    let name = function.name();
    let parameters = rules::parameters(name);
    let is_calendar_field = name == "date_part" && args.first().is_some_and(is_field_of_date);
    let cast_argument = |(position, value): (usize, TypedExpr)| match value.storage {
        // The date is the one that is written, whatever offset follows it.
        DataType::Utf8 if is_calendar_field && position == 1 => value.cast(&DataType::Date32),
        _ => argument(value, parameters[position.min(parameters.len() - 1)]),
    };
    let args = args.into_iter().enumerate().map(cast_argument).collect::<Result<Vec<_>>>()?;
    let types: Vec<_> = args.iter().map(|value| value.storage.clone()).collect();
    check_call(name, &args, &types)?;
    match (name, args.as_slice()) {
        ("not", [value]) => coerce::condition(value.clone())?.negated_if(true),
        ("negative", [value]) => operators::negative(value.clone()),
        ("positive", [value]) => Ok(value.clone().with_nominal(value.nominal.clone())),
        ("long_literal", [value]) if value.literal_digits.is_some() => {
            Ok(TypedExpr { nominal: DataType::Int64, ..value.clone() })
        }
        ("div", [left, right]) => binary(left.clone(), Operator::IntegerDivide, right.clone()),
        ("pmod", [dividend, divisor]) => positive_modulo(dividend, divisor),
        // Spark adds days to a date, and DuckDB adds an interval to any time.
        ("date_add", [time, length]) if coerce::is_length_of_time(&length.storage) => {
            binary(time.clone(), Operator::Plus, length.clone())
        }
        ("date_add", [date, days]) => {
            binary(argument(date.clone(), Parameter::Date)?, Operator::Plus, days.clone())
        }
        ("time_argument", [time]) if time.storage == DataType::Date32 => {
            coerce::cast(time.clone(), &TIMESTAMP, OnFailure::Error)
        }
        ("time_argument", [time]) => Ok(time.clone()),
        // Unlike those of an interval, the hours of `timestampadd` never become days.
        ("as_written", [interval]) => Ok(interval.clone().with_nominal(crate::typed::DURATION)),
        // Spark counts the seconds of a timestamp without a zone from 1970 on that same clock.
        ("local_as_utc", [time]) => match time.storage {
            DataType::Timestamp(unit, None) => time.clone().cast(&crate::time_zone::utc(unit)),
            _ => Ok(time.clone()),
        },
        (PADDED, [value, length, others @ ..]) => padded(value, length, others),
        ("tuple", [_, _, ..]) => tuple(args),
        ("tuple_without_nulls", [_, _, ..]) => tuple_without_nulls(args),
        ("strftime_pattern", [pattern]) => rewrite_text(kernels::STRFTIME_PATTERN, pattern.clone()),
        ("interval_of" | "whole_units_between" | "boundaries_between", [unit, ..]) => {
            let Some(unit) = unit.value() else {
                return plan_err!("a unit of time must be a constant, such as DAY");
            };
            // An unknown unit is refused before anything runs.
            kernels::INTERVAL_OF.of_constants(&[unit, 0i64.into()])?;
            with_datafusion_coercion(function, args)
        }
        ("nullif", [value, other]) => {
            let is_equal = binary(value.clone(), Operator::Eq, other.clone())?;
            let operands = vec![is_equal, TypedExpr::null(&value.storage)?, value.clone()];
            Ok(TypedExpr::apply(Operation::Case, operands)?.with_nominal_of(value))
        }
        ("coalesce", [_, ..]) | ("nvl", [_, _]) => coalesce(args),
        // The lengths only choose among the intervals, since they take a month for 30 days.
        ("greatest" | "least", _) if args.iter().any(coerce::may_have_months) => {
            let lengths = coerce::unify_compared(args.clone())?;
            let chosen = TypedExpr::call(name, lengths.clone())?;
            TypedExpr::case(first_of_length(&chosen, lengths, coerce::unify(args)?)?)
        }
        ("greatest" | "least", [_, ..]) => {
            let args = coerce::unify_compared(args)?;
            let chosen = TypedExpr::call(name, args.clone())?.with_nominal(args[0].nominal.clone());
            if !chosen.is_mixed() {
                return Ok(chosen);
            }
            let operands = first_of_length(&chosen, args.clone(), args).ok();
            Ok(chosen.mixed(operands.and_then(|it| TypedExpr::kind_in_case(&it))))
        }
        ("abs", [value]) => {
            Ok(with_datafusion_coercion(function, vec![value.clone()])?.with_nominal(value.nominal.clone()))
        }
        ("nanvl", [_, _]) if types != [DataType::Float32, DataType::Float32] => {
            let doubles = args.into_iter().map(|value| argument(value, Parameter::Double));
            with_datafusion_coercion(function, doubles.collect::<Result<_>>()?)
        }
        ("round" | "ceil" | "floor" | "trunc", [value, ..]) if value.storage.is_numeric() => {
            round(function, args.into_iter().map(TypedExpr::days_as_number).collect())
        }
        // Beside an instant, DataFusion would read any other time in UTC.
        ("date_bin", [stride, time, origin]) if types.iter().any(is_instant) => {
            let fine =
                if types.iter().any(has_nanoseconds) { TimeUnit::Nanosecond } else { TimeUnit::Microsecond };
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
                return call_with_corrections(function, vec![stride.clone(), local(time)?, local(origin)?]);
            }
            let time = in_session(time)?;
            let origin = in_session(origin)?;
            // It would also count months in UTC, where the first of a month may be the 28th of the one before.
            if !time_zone::is_utc() && has_months(stride) && is_instant(&time.storage) {
                return bin_of_local_months(function, stride, time, origin);
            }
            call_with_corrections(function, vec![stride.clone(), time, origin])
        }
        ("to_date", [time]) => coerce::cast(time.clone(), &DataType::Date32, OnFailure::Error),
        ("to_timestamp", [time]) if !has_nanoseconds(&time.storage) => {
            coerce::cast(time.clone(), &TIMESTAMP, OnFailure::Error)
        }
        _ => call_with_corrections(function, args),
    }
}

/// Returns the operands of a CASE that gives the first of the values whose length is the chosen one.
fn first_of_length(
    chosen: &TypedExpr,
    lengths: Vec<TypedExpr>,
    values: Vec<TypedExpr>,
) -> Result<Vec<TypedExpr>> {
    let mut operands = Vec::new();
    for (length, value) in lengths.into_iter().zip(values) {
        operands.extend([length.binary(Operator::Eq, chosen.clone())?, value]);
    }
    Ok(operands)
}

/// Unlike `rpad`, it never shortens a string and cannot fail. It leaves a value of another type as it is.
fn padded(value: &TypedExpr, length: &TypedExpr, others: &[TypedExpr]) -> Result<TypedExpr> {
    let Some(ScalarValue::Int64(Some(length))) = length.value() else {
        return plan_err!("the length of a CHAR must be a constant");
    };
    if value.storage != DataType::Utf8 {
        return Ok(value.clone());
    }
    let lengths = others.iter().filter_map(TypedExpr::text).map(|text| text.chars().count() as i64);
    let length = TypedExpr::constant(lengths.fold(length, i64::max))?;
    let spaces = TypedExpr::call("repeat", vec![TypedExpr::constant(" ")?, length.clone()])?;
    let longer = value.clone().binary(Operator::StringConcat, spaces.cast(&DataType::Utf8)?)?;
    let filled = TypedExpr::call("left", vec![longer, length.clone()])?.cast(&DataType::Utf8)?;
    let own_length = TypedExpr::call("character_length", vec![value.clone()])?.cast(&DataType::Int64)?;
    TypedExpr::apply(Operation::Case, vec![own_length.binary(Operator::Lt, length)?, filled, value.clone()])
}

/// Makes one value of several, such that two results are equal exactly when no field is distinct.
fn tuple(fields: Vec<TypedExpr>) -> Result<TypedExpr> {
    let mut fields = fields.into_iter().map(TypedExpr::comparable);
    let first = fields.next().expect("a tuple has fields")?;
    fields.try_fold(first, |earlier, field| TypedExpr::call(kernels::PAIR.name(), vec![earlier, field?]))
}

/// Like [`tuple()`], but the result is NULL if any field is.
fn tuple_without_nulls(fields: Vec<TypedExpr>) -> Result<TypedExpr> {
    let mut operands = Vec::new();
    for field in &fields {
        operands.push(TypedExpr::apply(Operation::IsNull, vec![field.clone()])?);
        operands.push(TypedExpr::null(&DataType::Binary)?);
    }
    operands.push(tuple(fields)?);
    TypedExpr::apply(Operation::Case, operands)
}

/// Adds the casts that the function's own signature asks for.
fn with_datafusion_coercion(function: &ScalarUDF, args: Vec<TypedExpr>) -> Result<TypedExpr> {
    let name = function.name();
    let fields: Vec<_> = args.iter().map(|it| Arc::new(Field::new("", it.storage.clone(), true))).collect();
    let Ok(wanted) = fields_with_udf(&fields, function) else {
        let types: Vec<_> = args.iter().map(|it| it.storage.to_string()).collect();
        return plan_err!("{name} cannot take the arguments ({})", types.join(", "));
    };
    let keeps_nanoseconds =
        name == "to_timestamp_nanos" || args.iter().any(|it| has_nanoseconds(&it.storage));
    let gives_utc = gives_utc(name, &args);
    let args = args.into_iter().zip(wanted).map(|(value, field)| value.cast(field.data_type()));
    let result = TypedExpr::call(name, args.collect::<Result<_>>()?)?;
    match result.storage.clone() {
        DataType::Utf8View | DataType::LargeUtf8 => result.cast(&DataType::Utf8),
        DataType::Timestamp(unit, zone) => {
            // Nanoseconds end in 2262, and Spark cannot read them.
            let unit = if keeps_nanoseconds { unit } else { unit.min(TimeUnit::Microsecond) };
            let is_local = matches!(name, "timezone" | "to_local_time");
            let is_instant = zone.is_some() || !(time_zone::is_utc() || is_local);
            let result = match zone {
                None if is_instant && gives_utc => result.cast(&time_zone::utc(unit))?,
                _ => result,
            };
            let storage = if is_instant { instant(unit) } else { DataType::Timestamp(unit, None) };
            Ok(result.cast(&storage)?.with_nominal(if is_local { storage } else { instant(unit) }))
        }
        _ => Ok(result),
    }
}

/// Whether the timestamp without a zone that DataFusion's function returns is in UTC, rather than in local time.
fn gives_utc(name: &str, args: &[TypedExpr]) -> bool {
    (name == "from_unixtime" || name.starts_with("to_timestamp"))
        && (args[0].storage.is_numeric()
            || matches!(args[0].storage, DataType::Timestamp(_, Some(_)))
            || args[1..].iter().any(reads_offset))
}

/// Whether a pattern, which has been translated to strftime's, has a field with one of these letters.
pub fn has_field(pattern: &TypedExpr, letters: &str) -> bool {
    let pattern = pattern.text().unwrap_or_default().replace("%%", "");
    let mut fields =
        pattern.split('%').skip(1).map(|field| field.trim_start_matches([':', '#', '-', '_', '0']));
    fields.any(|field| field.starts_with(|letter| letters.contains(letter)))
}

fn reads_offset(pattern: &TypedExpr) -> bool {
    has_field(pattern, "zZ+s")
}

fn reads_time_of_day(pattern: &TypedExpr) -> bool {
    let has = |letters| has_field(pattern, letters);
    has("RTXrc+s") || has("M") && (has("Hk") || has("Il") && has("pP"))
}

/// Whether a constant pattern lacks the year, the month or the day, and does not give the date in another way.
fn lacks_part_of_date(pattern: &TypedExpr) -> bool {
    let has = |letters| has_field(pattern, letters);
    let is_whole = has("FDxvc+sUWV") || has("Yy") && (has("j") || has("mbBh") && has("de"));
    pattern.text().is_some() && !is_whole
}

/// Whether DataFusion's function could misread a zone or an offset in the text.
///
/// It looks a zone's name up in outdated tables, and drops a zone or an offset that it cannot apply. It also gives an
/// instant's time or date in UTC, which the result does not tell apart from a local one. Nor does it know `%Ey`.
fn may_misread_zone(name: &str, args: &[TypedExpr]) -> bool {
    let patterns = &args[1..];
    let may_be_dropped = |pattern: &TypedExpr| {
        pattern.value().is_none()
            || has_field(pattern, "Z")
            || pattern.text().is_some_and(|it| it.contains("%Ey") || it.contains("%-Ey"))
            || reads_offset(pattern) && !reads_time_of_day(pattern)
    };
    let needs_local_time = name == "to_date" || !patterns.iter().all(reads_offset);
    args[0].storage.is_string()
        && patterns.iter().all(|pattern| pattern.storage.is_string())
        && (patterns.iter().any(may_be_dropped)
            || !time_zone::is_utc() && needs_local_time && patterns.iter().any(reads_offset))
}

/// Puts each pattern, as it was written, after its translation. Only workers of 0.2.0 read a text by the translation.
fn with_written_patterns(args: Vec<TypedExpr>, written: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let mut operands = vec![args[0].clone()];
    for (translated, written) in args.into_iter().skip(1).zip(written) {
        operands.extend([translated, written.value().map_or(Ok(written), TypedExpr::constant)?]);
    }
    Ok(operands)
}

/// Computes `to_date`, `to_unixtime` or a `to_timestamp` of a text and pairs of patterns without DataFusion.
fn parse_instant(name: &str, args: Vec<TypedExpr>) -> Result<TypedExpr> {
    let unit = match name {
        "to_timestamp_seconds" | "to_unixtime" => TimeUnit::Second,
        "to_timestamp_millis" => TimeUnit::Millisecond,
        "to_timestamp_nanos" => TimeUnit::Nanosecond,
        _ => TimeUnit::Microsecond,
    };
    let mut operands = vec![TypedExpr::null(&instant(unit))?, TypedExpr::constant(name == "to_date")?];
    operands.extend(args);
    let parsed = TypedExpr::call(kernels::PARSE_INSTANT.name(), operands)?;
    match name {
        "to_date" => parsed.cast(&DataType::Date32),
        "to_unixtime" => parsed.cast(&DataType::Int64),
        _ if time_zone::is_utc() => {
            Ok(parsed.cast(&DataType::Timestamp(unit, None))?.with_nominal(instant(unit)))
        }
        _ => Ok(parsed),
    }
}

/// Whether a pattern, as it was written, is strftime's and not Spark's.
pub fn is_strftime(pattern: TypedExpr) -> Result<TypedExpr> {
    TypedExpr::call("contains", vec![pattern.cast(&DataType::Utf8)?, TypedExpr::constant("%")?])
}

/// Local times are out of order around a change of the clocks. So this takes the bins of the day after and of the day
/// before, which differ only near a boundary, and compares that boundary with the time as instants.
fn bin_of_local_months(
    function: &ScalarUDF,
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
        call_with_corrections(function, vec![stride.clone(), shifted, local(&origin)?])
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

pub fn has_nanoseconds(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(TimeUnit::Nanosecond, _))
}

/// A later value is computed only for the rows where those before it are NULL.
fn coalesce(values: Vec<TypedExpr>) -> Result<TypedExpr> {
    let mut values = coerce::unify(values)?;
    let last = values.pop().expect("there is an argument");
    if values.is_empty() {
        return Ok(last);
    }
    let mut operands = Vec::new();
    for value in values {
        operands.extend([TypedExpr::apply(Operation::IsNull, vec![value.clone()])?.negated_if(true)?, value]);
    }
    operands.push(last);
    TypedExpr::case(operands)
}

/// Spark's `pmod`, which moves a negative remainder up by the divisor.
fn positive_modulo(dividend: &TypedExpr, divisor: &TypedExpr) -> Result<TypedExpr> {
    let modulo = |value| binary(value, Operator::Modulo, divisor.clone());
    let remainder = modulo(dividend.clone())?;
    let is_negative = binary(remainder.clone(), Operator::Lt, TypedExpr::constant(0i8)?)?;
    let [moved, kept] =
        coerce::unify_pair(modulo(binary(remainder.clone(), Operator::Plus, divisor.clone())?)?, remainder)?;
    let nominal = kept.nominal.clone();
    Ok(TypedExpr::apply(Operation::Case, vec![is_negative, moved, kept])?.with_nominal(nominal))
}

/// `round`, `ceil`, `floor` or `trunc` of a number.
fn round(function: &ScalarUDF, mut args: Vec<TypedExpr>) -> Result<TypedExpr> {
    let name = function.name();
    let TypedExpr { storage, nominal, .. } = args[0].clone();
    let places = match args.get(1).map(TypedExpr::value) {
        None => Some(0),
        Some(Some(ScalarValue::Int64(Some(places)))) => i32::try_from(places).ok(),
        Some(_) => None,
    };
    let rounded = match (name, args.len()) {
        ("round", 1 | 2) if storage.is_floating() => {
            args.resize(2, TypedExpr::constant(0i64)?);
            return TypedExpr::call(kernels::ROUND_FLOAT.name(), args)?.cast(&storage);
        }
        ("ceil" | "floor", 1) if storage.is_floating() => {
            return with_datafusion_coercion(function, args)?.through(kernels::SATURATE);
        }
        // DataFusion scales by a power of ten. As in DuckDB, the value is kept if that overflows.
        ("trunc", 2) if storage.is_floating() && args[1].storage == DataType::Int64 => {
            args[1] = args[1].clone().cast(&DataType::Int32)?;
            let value = args[0].clone();
            let truncated = with_datafusion_coercion(function, args)?;
            let infinity = TypedExpr::constant(f64::INFINITY)?.cast(&truncated.storage)?;
            let overflows =
                TypedExpr::call("abs", vec![truncated.clone()])?.binary(Operator::GtEq, infinity)?;
            let kept = value.cast(&truncated.storage)?;
            return TypedExpr::apply(Operation::Case, vec![overflows, kept, truncated]);
        }
        // DataFusion goes through a double, which changes integers above 2^53.
        ("ceil" | "floor", 1) if nominal.is_integer() => {
            let storage = rules::wider_type(&rules::nominal_type(&storage), &DataType::Int64)
                .expect("both are numbers");
            return Ok(args.remove(0).cast(&storage)?.with_nominal(DataType::Int64));
        }
        (_, 1) if nominal.is_integer() => args.remove(0),
        _ if Digits::of(&storage).is_none() => return with_datafusion_coercion(function, args),
        _ => {
            let digits = Digits::of(&storage).expect("it is an integer or a decimal");
            // The extra digit is for a carry.
            args[0] = args[0].clone().cast(&digits.rounded(digits.scale).data_type())?;
            match (name, places) {
                ("round", Some(0..)) if args.len() <= 2 => args.remove(0),
                _ => with_datafusion_coercion(function, args)?,
            }
        }
    };
    let result_type = |operand: &DataType| match (operand, places) {
        (DataType::Decimal128(_, 0), _) if name != "round" => operand.clone(),
        (DataType::Decimal128(..), _) => {
            let digits = Digits::of(operand).expect("it is a decimal");
            digits.rounded(places.unwrap_or(digits.scale)).data_type()
        }
        _ => operand.clone(),
    };
    Ok(rounded.cast(&result_type(&rules::nominal_type(&storage)))?.with_nominal(result_type(&nominal)))
}

/// Calls DataFusion's function, and corrects its arguments or its result where needed.
fn call_with_corrections(function: &ScalarUDF, mut args: Vec<TypedExpr>) -> Result<TypedExpr> {
    let name = function.name();
    let types: Vec<_> = args.iter().map(|value| value.storage.clone()).collect();
    match (name, types.as_slice()) {
        ("substr", [DataType::Utf8, DataType::Int64, ..]) => args[1] = substring_start(&args[0], &args[1])?,
        // As in Spark, a negative length stands for that of the replacement.
        ("overlay", [_, DataType::Utf8, _, DataType::Int64])
            if !matches!(args[3].value(), Some(ScalarValue::Int64(Some(0..)))) =>
        {
            let is_negative = args[3].clone().binary(Operator::Lt, TypedExpr::constant(0i64)?)?;
            let own = TypedExpr::call("character_length", vec![args[1].clone()])?.cast(&DataType::Int64)?;
            args[3] = TypedExpr::apply(Operation::Case, vec![is_negative, own, args[3].clone()])?;
        }
        ("date_part", [_, DataType::Date32 | DataType::Timestamp(..) | DataType::Time64(_)])
            if date_part_of(&args[0]).is_some() =>
        {
            args[1] = args[1].clone().through(kernels::IN_CALENDAR)?;
        }
        // In the epoch of DuckDB, a month has 30 days but a year has 365.25.
        ("date_part", [_, DataType::Interval(_)])
            if date_part_of(&args[0]).is_none() && coerce::may_have_months(&args[1]) =>
        {
            let years = TypedExpr::call(name, vec![TypedExpr::constant("year")?, args[1].clone()])?;
            let further_seconds = years
                .cast(&DataType::Float64)?
                .binary(Operator::Multiply, TypedExpr::constant(5.25 * 86_400f64)?)?;
            return binary(with_datafusion_coercion(function, args)?, Operator::Plus, further_seconds);
        }
        // Arrow gives the whole duration in that unit, but SQL wants a remainder: the hour of 25 hours is 1.
        ("date_part", [_, DataType::Duration(_)]) => {
            let per_larger_unit = match date_part_of(&args[0]) {
                Some(DatePart::Hour) => 24,
                Some(DatePart::Minute | DatePart::Second) => 60,
                Some(DatePart::Day) | None => return with_datafusion_coercion(function, args),
                Some(_) => {
                    return plan_err!("of a duration, extract only epoch, day, hour, minute or second");
                }
            };
            return binary(
                with_datafusion_coercion(function, args)?,
                Operator::Modulo,
                TypedExpr::constant(per_larger_unit)?,
            );
        }
        ("power", [DataType::Float64, DataType::Float64]) => {
            return TypedExpr::call(kernels::POWER.name(), args);
        }
        ("sqrt", [DataType::Float64]) => return TypedExpr::call(kernels::SQUARE_ROOT.name(), args),
        ("ln" | "log" | "log2" | "log10", _) if types.iter().all(DataType::is_floating) => {
            args = args.into_iter().map(|value| value.through(kernels::IF_POSITIVE)).collect::<Result<_>>()?
        }
        ("width_bucket", [bounded @ .., _])
            if bounded.len() == 3 && bounded.iter().all(coerce::is_length_of_time) =>
        {
            for length in &mut args[..3] {
                let duration = match length.storage {
                    DataType::Interval(_) => length.clone().through(kernels::INTERVAL_LENGTH)?,
                    _ => length.clone().cast(&crate::typed::DURATION)?,
                };
                *length = duration.cast(&DataType::Int64)?.cast(&DataType::Float64)?;
            }
            return call_with_corrections(function, args);
        }
        // Our kernels would convert anything to a number.
        ("width_bucket", _)
            if !matches!(
                types[..],
                [DataType::Float64, DataType::Float64, DataType::Float64, DataType::Int64]
            ) =>
        {
            return plan_err!("width_bucket takes three numbers or three intervals, and a number of buckets");
        }
        ("split_part" | "substr_index", [_, _, position]) if *position != DataType::Int64 => {
            return plan_err!("the third argument of {name} must be a number");
        }
        ("next_day", _) if !matches!(types[..], [DataType::Date32 | DataType::Date64, DataType::Utf8]) => {
            return plan_err!("next_day takes a date and the name of a day");
        }
        ("sha2", [_, DataType::Int64]) | ("width_bucket", _) => {
            let count = args.pop().expect("it has arguments");
            args.push(count.cast(&DataType::Int32)?);
        }
        ("to_unixtime", [_, ..]) if !time_zone::is_utc() => {
            let parse =
                tidewater_expr::functions::named("to_timestamp", &Default::default()).expect("it is listed");
            return call(&parse, args)?.cast(&DataType::Int64);
        }
        ("isnan", _) => {
            return with_datafusion_coercion(function, args)?
                .binary(Operator::IsNotDistinctFrom, TypedExpr::constant(true)?);
        }
        ("to_hex", _) => return TypedExpr::call("upper", vec![with_datafusion_coercion(function, args)?]),
        ("to_char", [DataType::Date32 | DataType::Timestamp(..), pattern]) if pattern.is_string() => {
            return formatting::to_char(args[0].clone(), args[1].clone());
        }
        ("to_char", [_, _]) => args[1] = rewrite_text(kernels::FORMAT_PATTERN, args[1].clone())?,
        ("to_time", [_, _, ..]) => {
            let written = args[1..].to_vec();
            translate_patterns(kernels::PARSE_TIME_PATTERN, &mut args)?;
            if args[0].storage.is_string() && written.iter().any(|it| it.text().is_some()) {
                args = with_written_patterns(args, written)?;
            }
        }
        (_, [_, _, ..]) if name.starts_with("to_timestamp") || matches!(name, "to_date" | "to_unixtime") => {
            let kernel =
                if name == "to_date" { kernels::PARSE_DATE_PATTERN } else { kernels::PARSE_TIME_PATTERN };
            let written = args[1..].to_vec();
            translate_patterns(kernel, &mut args)?;
            let is_text = args.iter().all(|it| it.storage.is_string());
            // Spark gives the date of an instant, which is the next one if the clocks skip the rest of the day.
            let may_skip = name == "to_date"
                && !time_zone::is_fixed_offset()
                && written.iter().filter_map(TypedExpr::text).any(|it| !it.contains('%'));
            let needs_instant = |it: &TypedExpr| lacks_part_of_date(it) || may_skip && has_field(it, "HIp");
            if may_misread_zone(name, &args) || is_text && args[1..].iter().any(needs_instant) {
                return parse_instant(name, with_written_patterns(args, written)?);
            }
            if is_text {
                args = with_written_patterns(args, written.clone())?;
            }
            match (name, &args[0].storage) {
                ("to_date", _) if is_text && may_skip => {
                    let start =
                        with_datafusion_coercion(function, args)?.cast(&instant(TimeUnit::Microsecond))?;
                    return start.cast(&DataType::Date32);
                }
                // The nanoseconds of `to_timestamp` end in 2262.
                ("to_timestamp", _) if is_text => {
                    let parse = tidewater_expr::functions::named("to_timestamp_micros", &Default::default());
                    return with_datafusion_coercion(&parse.expect("it is listed"), args);
                }
                // As in Spark, a time needs no pattern.
                ("to_timestamp", DataType::Date32 | DataType::Timestamp(..))
                    if written.iter().all(|it| it.storage.is_string()) =>
                {
                    return call(function, vec![args.swap_remove(0)]);
                }
                _ => {}
            }
        }
        (_, [_, _, ..]) if name.starts_with("regexp_") => {
            args[1] = rewrite_text(kernels::REGEX_PATTERN, args[1].clone())?;
            // DataFusion skips an empty match that follows another. Only these characters let a pattern give both kinds.
            if name == "regexp_count" && args[1].text().is_none_or(|it| it.contains(['*', '?', '{', '|'])) {
                // This refuses other types.
                with_datafusion_coercion(function, args.clone())?;
                let defaults = [TypedExpr::constant(1i64)?, TypedExpr::constant("")?];
                args.extend(defaults.into_iter().skip(types.len() - 2));
                return TypedExpr::call(kernels::COUNT_MATCHES.name(), args);
            }
            if name == "regexp_replace" && args.len() > 2 {
                args[2] = rewrite_text(kernels::REPLACEMENT_PATTERN, args[2].clone())?;
                // DataFusion rejects an empty string of flags.
                if args.get(3).and_then(TypedExpr::text).is_some_and(|flags| flags.is_empty()) {
                    args.truncate(3);
                }
            }
        }
        _ => {}
    }
    with_datafusion_coercion(function, args)
}

/// Refuses the calls that mean different things in Spark and in DuckDB, since either answer would silently be
/// wrong for some users.
fn check_call(name: &str, args: &[TypedExpr], types: &[DataType]) -> Result<()> {
    let refusal = match (name, types) {
        ("log", [_]) => {
            "log(x) is the natural logarithm in Spark and has base 10 in DuckDB: write ln(x) or log10(x)"
        }
        ("date_part", [_, _]) if date_part_of(&args[0]) == Some(DatePart::DayOfWeekSunday0) => {
            "Sunday is day 1 in Spark and day 0 in DuckDB: extract isodow, which runs from 1 for Monday to 7 \
             for Sunday, and add % 7 to make Sunday 0"
        }
        // Arrow does not carry hours into days when it adds a duration to an interval.
        ("date_part", [_, DataType::Interval(_)])
            if date_part_of(&args[0]).is_some() && args[1].value().is_none() =>
        {
            "of a computed interval, extract only epoch"
        }
        ("regexp_replace", [_, _, _]) if !args[1].text().is_some_and(|it| matches_at_most_once(&it)) => {
            "regexp_replace replaces every match in Spark and only the first in DuckDB: add a fourth argument, \
             'g' for every match or '' for the first"
        }
        ("regexp_instr", [_, _, _]) => {
            "the third argument of regexp_instr is a group in Spark: to search from a position, also give the \
             occurrence, as in regexp_instr(s, pattern, start, 1)"
        }
        ("to_date", [number]) if number.is_numeric() => {
            "to_date takes no number: for 20270101, write to_date(CAST(x AS STRING), 'yyyyMMdd')"
        }
        ("to_char", [DataType::Duration(_), _]) => {
            "a duration cannot be formatted: extract its epoch or its fields"
        }
        ("from_unixtime", [_, _]) if args[1].text().is_some_and(|it| is_date_pattern(&it)) => {
            "the second argument of from_unixtime is a time zone: write date_format(from_unixtime(x), pattern)"
        }
        ("left" | "lpad" | "rpad", [DataType::Binary, _])
        | ("lpad" | "rpad", [DataType::Binary, _, DataType::Binary])
        | ("overlay", [DataType::Binary, ..]) => {
            "Spark counts the bytes of binary here, which is not supported: cast it to a string to count characters"
        }
        ("character_length", [DataType::Binary]) => "length takes a string, not binary: cast it to one first",
        _ => return Ok(()),
    };
    plan_err!("{refusal}")
}

/// Whether a regular expression is certainly anchored to the start of the text.
fn matches_at_most_once(pattern: &str) -> bool {
    let Some(rest) = pattern.strip_prefix('^') else { return false };
    let mut depth = 0usize;
    let mut in_class = false;
    let mut characters = rest.chars();
    while let Some(character) = characters.next() {
        match character {
            '\\' => drop(characters.next()),
            '[' | ']' => in_class = character == '[',
            _ if in_class => {}
            '(' => depth += 1,
            ')' => depth = depth.saturating_sub(1),
            '|' if depth == 0 => return false,
            _ => {}
        }
    }
    !rest.starts_with(['*', '?', '{'])
}

fn is_date_pattern(text: &str) -> bool {
    ["yy", "MM", "dd", "HH", "%"].iter().any(|field| text.contains(field))
}

/// Translates the date patterns of a parsing function. `args` holds the text to parse, and then the patterns.
fn translate_patterns(kernel: Kernel, args: &mut [TypedExpr]) -> Result<()> {
    if args[0].storage.is_numeric() {
        args[0] = argument(args[0].clone(), Parameter::Text)?;
    }
    for pattern in &mut args[1..] {
        *pattern = rewrite_text(kernel, pattern.clone())?;
    }
    Ok(())
}

/// A negative start counts from the end. A start of 0 is the first character, as in Spark.
fn substring_start(text: &TypedExpr, start: &TypedExpr) -> Result<TypedExpr> {
    if matches!(start.value(), Some(ScalarValue::Int64(Some(1..)))) {
        return Ok(start.clone());
    }
    let zero = TypedExpr::constant(0i64)?;
    let one = TypedExpr::constant(1i64)?;
    let length = TypedExpr::call("character_length", vec![text.clone()])?.cast(&DataType::Int64)?;
    let operands = vec![
        start.clone().binary(Operator::Lt, zero.clone())?,
        length.binary(Operator::Plus, start.clone())?.binary(Operator::Plus, one.clone())?,
        start.clone().binary(Operator::Eq, zero)?,
        one,
        start.clone(),
    ];
    TypedExpr::apply(Operation::Case, operands)
}

/// Returns `None` for `epoch`, which DataFusion handles itself. `EXTRACT('hour' FROM x)` leaves the quotes in
/// the name.
fn date_part_of(name: &TypedExpr) -> Option<DatePart> {
    DatePart::from_str(name.text()?.trim_matches(['\'', '"'])).ok()
}

fn is_field_of_date(name: &TypedExpr) -> bool {
    use DatePart::*;
    date_part_of(name)
        .is_some_and(|part| !matches!(part, Hour | Minute | Second | Millisecond | Microsecond | Nanosecond))
}
