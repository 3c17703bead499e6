//! The semantics of each operator, for each pair of operand types.

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion_common::{Result, ScalarValue, not_impl_err, plan_err};
use datafusion_expr::Operator::{self, *};
use datafusion_expr::type_coercion::binary::BinaryTypeCoercer;

use crate::coerce::{
    self, OnFailure, argument, has_calendar_days, has_fixed_length, is_length_of_time, narrow_literal,
    unify_pair, with_calendar_days,
};
use crate::decimal_comparison;
use crate::functions::regex;
use crate::rules::{self, Digits, Parameter, TIMESTAMP};
use crate::typed::{CALENDAR_DURATION, DURATION, KindOfRows, TypedExpr};
use crate::{spark, time_zone};
use tidewater_expr::{Operation, ScalarExpr, kernels, with_backslash_escapes};

pub fn binary(left: TypedExpr, operator: Operator, right: TypedExpr) -> Result<TypedExpr> {
    if matches!(operator, BitwiseAnd | BitwiseOr | BitwiseXor | BitwiseShiftLeft | BitwiseShiftRight) {
        return bitwise(left.days_as_number(), operator, right.days_as_number());
    }
    let takes_nested = matches!(
        operator,
        Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom | StringConcat
    );
    if !takes_nested && (left.storage.is_nested() || right.storage.is_nested()) {
        return plan_err!("{operator} cannot take an array, a map or a struct");
    }
    let [left, right] = spark::rules::operands(left, operator, right)?;
    let left = narrow_literal(left, &right)?;
    let right = narrow_literal(right, &left)?;
    match operator {
        NotEq if coerce::is_null_marker(&right, &left) => binary(left.clone(), Eq, left),
        Eq | NotEq if coerce::is_null_marker(&left, &right) => binary(right, operator, left),
        Eq if coerce::is_null_marker(&right, &left) => plan_err!(
            "'{}' is no {}. A text file's column of that type has NULL for it, so write IS NULL, or give \
             PATH#types=COLUMN:VARCHAR",
            right.text().unwrap_or_default(),
            left.nominal
        ),
        Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom => {
            let is_text_beside_id = |text: &TypedExpr, id| {
                text.storage.is_string() && text.value().is_none() && coerce::is_long_id(id)
            };
            if is_text_beside_id(&left, &right) || is_text_beside_id(&right, &left) {
                return compare_unless_rounded(left, operator, right);
            }
            let operands = [left, right];
            if decimal_comparison::would_round(&operands) {
                return decimal_comparison::compare(operands, operator);
            }
            let mut operands = coerce::unify_compared(operands.into())?;
            operands.remove(0).binary(operator, operands.remove(0))
        }
        And | Or => coerce::condition(left)?.binary(operator, coerce::condition(right)?),
        Plus | Minus | Multiply | Divide | IntegerDivide | Modulo => {
            match left.storage.is_temporal() || right.storage.is_temporal() {
                true => time_arithmetic(left, operator, right),
                false => arithmetic(left, operator, right),
            }
        }
        StringConcat if left.storage.is_nested() || right.storage.is_nested() => {
            crate::functions::arrays::concat(vec![left, right])
        }
        StringConcat => with_datafusion_coercion(
            argument(left, Parameter::Text)?,
            operator,
            argument(right, Parameter::Text)?,
        ),
        RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch => {
            regex::operator(left, right, matches!(operator, RegexIMatch | RegexNotIMatch))?
                .negated_if(matches!(operator, RegexNotMatch | RegexNotIMatch))
        }
        LikeMatch | ILikeMatch => like(left, operator, right, None),
        NotLikeMatch => like(left, LikeMatch, right, None)?.negated_if(true),
        NotILikeMatch => like(left, ILikeMatch, right, None)?.negated_if(true),
        _ => with_datafusion_coercion(left, operator, right),
    }
}

/// Compares a long id and a string as doubles, as Spark does. It fails where rounding may have made them equal.
fn compare_unless_rounded(left: TypedExpr, operator: Operator, right: TypedExpr) -> Result<TypedExpr> {
    let text = if left.storage.is_string() { &left } else { &right }.clone().cast(&DataType::Float64)?;
    let left = left.cast(&DataType::Float64)?;
    let right = right.cast(&DataType::Float64)?;
    let is_exact = binary(crate::guards::unrounded(text.clone())?, Eq, text)?;
    let check = TypedExpr::case(vec![
        binary(left.clone(), Eq, right.clone())?,
        is_exact,
        TypedExpr::constant(true)?,
    ])?;
    binary(check, And, binary(left, operator, right)?)
}

/// Takes the operator of LIKE or of ILIKE. A bad constant is refused before anything runs.
pub fn like(
    text: TypedExpr,
    operator: Operator,
    pattern: TypedExpr,
    escape: Option<char>,
) -> Result<TypedExpr> {
    let as_text = |operand| coerce::cast(operand, &DataType::Utf8, OnFailure::Error);
    let pattern = as_text(pattern)?;
    let Some(constant) = pattern.text() else {
        let escape = TypedExpr::constant(ScalarValue::Utf8(escape.map(String::from)))?;
        let operands = vec![as_text(text)?, pattern, escape, TypedExpr::constant(operator.to_string())?];
        return TypedExpr::call(kernels::LIKE.name(), operands);
    };
    let mut rewritten = String::new();
    with_backslash_escapes(&constant, escape, &mut rewritten)?;
    as_text(text)?.binary(operator, TypedExpr::constant(rewritten)?)
}

/// Uses DataFusion's coercion, for operators and types that Spark lacks or on which the two agree.
fn with_datafusion_coercion(left: TypedExpr, operator: Operator, right: TypedExpr) -> Result<TypedExpr> {
    let Ok(types) = BinaryTypeCoercer::new(&left.storage, &operator, &right.storage).get_input_types() else {
        return plan_err!("{operator} cannot take {} and {}", left.storage, right.storage);
    };
    left.cast(&types.0)?.binary(operator, right.cast(&types.1)?)
}

/// Negates with an overflow check. DataFusion's own negation wraps.
pub fn negative(value: TypedExpr) -> Result<TypedExpr> {
    let value = spark::rules::to_34_digits(value, true)?;
    let storage = rules::nominal_type(&value.storage);
    let origin = value.clone();
    let negated = match storage.is_floating() {
        // A float is multiplied by -1, because 0 - 0 would give 0 where -0 is wanted.
        true => TypedExpr::constant(ScalarValue::new_negative_one(&storage)?)?.binary(Multiply, value)?,
        false if storage.is_numeric() || is_length_of_time(&storage) => {
            TypedExpr::constant(ScalarValue::new_zero(&storage)?)?.binary(Minus, value.cast(&storage)?)?
        }
        false => return plan_err!("- cannot take {storage}"),
    };
    Ok(negated.cast(&storage)?.with_nominal_of(&origin))
}

fn arithmetic(left: TypedExpr, operator: Operator, right: TypedExpr) -> Result<TypedExpr> {
    let has_text = left.storage.is_string() || right.storage.is_string();
    if has_text && (left.is_days() || right.is_days()) {
        return time_arithmetic(coerce::as_duration(left)?, operator, coerce::as_duration(right)?);
    }
    let gives_days = match operator {
        Plus | Minus => left.is_days() && right.is_days(),
        Multiply => left.is_days() != right.is_days(),
        Divide => left.is_days() && !right.is_days(),
        _ => false,
    };
    let result = number_arithmetic(left.days_as_number(), operator, right.days_as_number())?;
    Ok(if gives_days { result.with_nominal(DURATION) } else { result })
}

fn number_arithmetic(left: TypedExpr, operator: Operator, right: TypedExpr) -> Result<TypedExpr> {
    if left.nominal.is_decimal() || right.nominal.is_decimal() {
        // The operands are not cast to a common type, because the result's precision and scale depend on
        // both.
        if Digits::of(&left.nominal).and(Digits::of(&right.nominal)).is_some() {
            return decimal_arithmetic(left, operator, right);
        }
    }
    let has_float = (left.storage.is_floating() || right.storage.is_floating()) && !spark::rules::is_spark();
    let [left, right] = match (&left.storage, &right.storage) {
        (DataType::Null, DataType::Null) => [left.cast(&DataType::Int64)?, right.cast(&DataType::Int64)?],
        _ => unify_pair(left, right)?,
    };
    let nominal = left.nominal.clone();
    let storage = rules::nominal_type(&left.storage);
    let both_as = |to: &DataType| {
        Ok::<_, datafusion_common::DataFusionError>([left.clone().cast(to)?, right.clone().cast(to)?])
    };
    match operator {
        _ if !nominal.is_numeric() => plan_err!("{operator} takes numbers, not {nominal}"),
        IntegerDivide if nominal.is_floating() => {
            plan_err!("integer division takes whole numbers and decimals: for floats, write trunc(a / b)")
        }
        // Divided by zero, a float gives an infinity or NaN. Any other number fails, even if it is cast to a float.
        Modulo if storage.is_floating() && !has_float => {
            TypedExpr::call(kernels::REMAINDER.name(), vec![left, right])?.cast(&storage)
        }
        Divide if has_float => {
            let [left, right] = both_as(&DataType::Float64)?;
            left.binary(Divide, right)
        }
        Divide if matches!(nominal, DataType::Decimal128(..)) => decimal_arithmetic(left, operator, right),
        Divide => TypedExpr::call(kernels::DIVIDE.name(), both_as(&DataType::Float64)?.into()),
        _ if matches!(storage, DataType::Decimal128(..)) => {
            let result = decimal_arithmetic(left, operator, right)?;
            Ok(if nominal.is_integer() && operator != IntegerDivide {
                result.with_nominal(nominal)
            } else {
                result
            })
        }
        IntegerDivide => TypedExpr::call(kernels::DIV.name(), vec![left, right]),
        _ => {
            let [left, right] = both_as(&storage)?;
            Ok(left.binary(operator, right)?.with_nominal(nominal))
        }
    }
}

fn decimal_arithmetic(left: TypedExpr, operator: Operator, right: TypedExpr) -> Result<TypedExpr> {
    let digits = |data_type| Digits::of(data_type).expect("both operands are integers or decimals");
    let nominal = digits(&left.nominal).result(operator, digits(&right.nominal));
    let left_digits = digits(&left.storage);
    let right_digits = digits(&right.storage);
    let exact = left_digits.exact_result(operator, right_digits);
    let left = left.cast(&left_digits.data_type())?;
    let right = right.cast(&right_digits.data_type())?;
    let kernel = match operator {
        // Arrow's operators neither round nor check the precision, and here there is no need to.
        Plus | Minus | Multiply if exact.fits() => {
            return Ok(left.binary(operator, right)?.with_nominal(nominal.data_type()));
        }
        IntegerDivide => {
            let operands = vec![left, right, TypedExpr::null(&DataType::Decimal128(38, 0))?];
            return Ok(
                TypedExpr::call(kernels::DECIMAL_QUOTIENT.name(), operands)?.with_nominal(DataType::Int64)
            );
        }
        Plus => kernels::DECIMAL_ADD,
        Minus => kernels::DECIMAL_SUBTRACT,
        Multiply => kernels::DECIMAL_MULTIPLY,
        Divide => kernels::DECIMAL_DIVIDE,
        _ => kernels::DECIMAL_REMAINDER,
    };
    let storage = Digits { whole: exact.whole.max(nominal.whole), ..nominal }.data_type();
    let mut result = TypedExpr::call(kernel.name(), vec![left, right, TypedExpr::null(&storage)?])?;
    result.is_quotient |= operator == Divide;
    Ok(result.with_nominal(nominal.data_type()))
}

fn bitwise(left: TypedExpr, operator: Operator, right: TypedExpr) -> Result<TypedExpr> {
    let is_whole =
        |it: &DataType| it.is_integer() || matches!(it, DataType::Null | DataType::Decimal128(_, 0));
    let is_shift = matches!(operator, BitwiseShiftLeft | BitwiseShiftRight);
    let right = if is_shift { argument(right, Parameter::Integer)? } else { right };
    if is_shift && left.storage != DataType::UInt64 {
        let left = match left.nominal.is_integer() {
            true => left,
            false => argument(left, Parameter::Integer)?.with_nominal(DataType::Int32),
        };
        // The distance counts modulo the width of the nominal type, which is INT at least.
        let nominal = if left.nominal == DataType::Int64 { DataType::Int64 } else { DataType::Int32 };
        let storage =
            if left.storage.primitive_width() > Some(4) { DataType::Int64 } else { nominal.clone() };
        let distance = right.binary(BitwiseAnd, TypedExpr::constant(63i64)?)?;
        let shifted = left.cast(&nominal)?.binary(operator, distance.cast(&nominal)?)?;
        return Ok(shifted.cast(&storage)?.with_nominal(nominal));
    }
    match rules::wider_type(&left.nominal, &right.nominal) {
        Some(nominal) if nominal.is_integer() => {
            let [left, right] = unify_pair(left, right)?;
            let storage = if left.storage.is_integer() { left.storage.clone() } else { DataType::Int64 };
            Ok(left.cast(&storage)?.binary(operator, right.cast(&storage)?)?.with_nominal(nominal))
        }
        _ if is_whole(&left.storage) && is_whole(&right.storage) => {
            let storage = if left.storage == DataType::UInt64 { DataType::UInt64 } else { DataType::Int64 };
            left.cast(&storage)?.binary(operator, right.cast(&storage)?)
        }
        _ => plan_err!("bitwise operators take whole numbers"),
    }
}

fn time_arithmetic(left: TypedExpr, operator: Operator, right: TypedExpr) -> Result<TypedExpr> {
    use DataType::*;
    let is_point = |it: &DataType| matches!(it, Date32 | Timestamp(..));
    let is_number = |it: &TypedExpr| it.storage.is_numeric() || it.storage == Utf8;
    let as_days = |date: TypedExpr| date.cast(&Int32)?.cast(&Int64);
    let left = coerce::at_least_microseconds(left)?;
    let right = coerce::at_least_microseconds(right)?;
    match (&left.storage, operator, &right.storage) {
        (Null, Minus, point) if is_point(point) => time_arithmetic(TypedExpr::null(point)?, Minus, right),
        (point, Minus, Null) if is_point(point) => {
            time_arithmetic(left.clone(), Minus, TypedExpr::null(point)?)
        }
        (Null, _, _) => TypedExpr::null(&coerce::as_duration(right)?.storage),
        (_, _, Null) => TypedExpr::null(&coerce::as_duration(left)?.storage),
        (length, Plus, Utf8) if is_length_of_time(length) => time_arithmetic(right, Plus, left),
        (other, Plus, point) if is_point(point) && !is_point(other) => time_arithmetic(right, Plus, left),
        (_, Multiply, length) if is_length_of_time(length) && is_number(&left) => {
            time_arithmetic(right, Multiply, left)
        }
        (Date32, Minus, Date32 | Utf8) | (Utf8, Minus, Date32) => {
            let days = as_days(left.cast(&Date32)?)?.binary(Minus, as_days(right.cast(&Date32)?)?)?;
            Ok(days.with_nominal(DURATION))
        }
        (Date32, Plus | Minus, days) if days.is_integer() || *days == Utf8 => {
            as_days(left)?.binary(operator, right.cast(&Int64)?)?.cast(&Int32)?.cast(&Date32)
        }
        _ if left.is_days() || right.is_days() => {
            time_arithmetic(coerce::as_duration(left)?, operator, coerce::as_duration(right)?)
        }
        (Date32 | Timestamp(..) | Utf8, Minus, Date32 | Timestamp(..) | Utf8) => {
            let [left, right] = unify_pair(left, right)?;
            if spark::rules::is_spark() {
                return spark::rules::difference_of_local_times(left, right);
            }
            left.binary(Minus, right)
        }
        (Utf8, Plus | Minus, length) if is_length_of_time(length) => {
            time_arithmetic(coerce::cast(left, &TIMESTAMP, OnFailure::Error)?, operator, right)?.cast(&Utf8)
        }
        (Date32 | Timestamp(..), Plus | Minus, Time64(_)) => {
            time_arithmetic(left, operator, since_midnight(right)?)
        }
        (Time64(_), Plus | Minus, Time64(_)) => {
            time_arithmetic(since_midnight(left)?, operator, since_midnight(right)?)
        }
        // Spark gives a date or a timestamp, according to units that are no longer known.
        (Date32, Plus | Minus, _) if spark::rules::is_spark() && has_unknown_units(&right) => {
            not_impl_err!(
                "a date plus an interval that is chosen or stored; use date_add or add_months, or cast the date \
                 to a timestamp"
            )
        }
        // Arrow would drop the hours, to keep the result a date.
        (Date32, Plus | Minus, _) if may_have_time_of_day(&right) => {
            time_arithmetic(coerce::cast(left, &TIMESTAMP, OnFailure::Error)?, operator, right)
        }
        (Timestamp(_, Some(_)), Plus | Minus, _) if right.is_mixed() => add_mixed(left, operator, right),
        (Timestamp(_, Some(_)), Plus | Minus, Duration(_)) if has_calendar_days(&right) => {
            add_by_calendar(left, operator, right)
        }
        (Timestamp(_, Some(_)), Plus | Minus, Interval(_))
            if has_calendar_days(&right) && has_fixed_length(&right) && has_unbalanced_days(&right) =>
        {
            add_by_calendar(left, operator, right)
        }
        (Timestamp(..), Plus | Minus, length) if is_length_of_time(length) => {
            let nominal = left.nominal.clone();
            let has_zone = matches!(left.storage, Timestamp(_, Some(_))) && !time_zone::is_utc();
            let right = if has_zone && is_computed_interval(&right) { carry_days(right)? } else { right };
            Ok(with_datafusion_coercion(left, operator, right)?.with_nominal(nominal))
        }
        (Interval(_) | Duration(_), Plus | Minus, Interval(_) | Duration(_)) => {
            add_lengths([left, right], operator)
        }
        (_, Multiply | Divide, _) if has_fixed_length(&left) && is_number(&right) => {
            let _ansi = spark::rules::strictly();
            let has_days = has_calendar_days(&left);
            let scaled = binary(microseconds(left.clone())?.cast(&Decimal128(19, 0))?, operator, right)?;
            let scaled = TypedExpr { had_hours: spark::rules::is_spark(), ..coerce::duration_of(scaled)? };
            Ok(if left.is_mixed() {
                scaled.with_nominal_of(&left)
            } else {
                with_calendar_days(scaled, has_days)
            })
        }
        (_, Divide, _) if has_fixed_length(&left) && has_fixed_length(&right) => {
            binary(microseconds(left)?, Divide, microseconds(right)?)
        }
        _ => with_datafusion_coercion(left, operator, right),
    }
}

/// Adds or subtracts two lengths of time.
fn add_lengths(lengths: [TypedExpr; 2], operator: Operator) -> Result<TypedExpr> {
    let is_duration = |it: &TypedExpr| matches!(it.storage, DataType::Duration(_));
    let gives_duration = lengths.iter().all(has_fixed_length) && lengths.iter().any(is_duration);
    let [left, right] = lengths.clone();
    let sum = if gives_duration {
        let [left, right] = unify_pair(left, right)?;
        let has_hours = |it: &TypedExpr| !has_unknown_units(it) && may_have_time_of_day(it);
        let had_hours = spark::rules::is_spark() && lengths.iter().any(has_hours);
        TypedExpr { had_hours, ..left.binary(operator, right)? }
    } else {
        // Beside months, the hours of an interval are not carried to days later on.
        let is_carried = |it: &TypedExpr| is_duration(it) && has_calendar_days(it);
        let with_days = |it: TypedExpr| match is_carried(&it) {
            true => carry_days(it.cast(&CALENDAR_DURATION)?),
            false => Ok(it),
        };
        let had_hours = lengths.iter().any(|it| it.had_hours || is_carried(it));
        TypedExpr { had_hours, ..with_datafusion_coercion(with_days(left)?, operator, with_days(right)?)? }
    };
    Ok(match &lengths {
        [mixed, other] | [other, mixed]
            if gives_duration && mixed.is_mixed() && coerce::is_part_of_a_day(other) =>
        {
            sum.with_nominal_of(mixed)
        }
        // If the kind is too large, the sum can still be returned or compared.
        _ if coerce::are_mixed(&lengths) && gives_duration => sum.mixed(kind_of_sum(&lengths).ok().flatten()),
        _ if coerce::are_mixed(&lengths) => sum.mixed(None),
        _ if lengths.iter().any(coerce::is_elapsed) && !gives_duration => sum.with_nominal(DURATION),
        _ if lengths.iter().any(coerce::is_elapsed) => sum,
        _ => with_calendar_days(sum, gives_duration && lengths.iter().any(has_calendar_days)),
    })
}

/// Finds the kind of each row of a sum of two durations. Beside elapsed time, less than a day is elapsed time too. With a
/// day of the calendar or more, the kind is unknown.
fn kind_of_sum(lengths: &[TypedExpr; 2]) -> Result<Option<KindOfRows>> {
    let unknown = || TypedExpr::null(&DataType::Boolean);
    let is_calendar = |length: &TypedExpr| match length.is_mixed() {
        true => length.kind.as_ref().map_or_else(unknown, |kind| Ok(kind.is_calendar.clone())),
        false => TypedExpr::constant(!coerce::is_elapsed(length)),
    };
    let false_unless_a_day = |length: &TypedExpr| {
        let days = microseconds(length.clone())?
            .binary(Divide, TypedExpr::constant(coerce::MICROSECONDS_PER_DAY)?)?;
        days.binary(NotEq, TypedExpr::constant(0i64)?)?.binary(And, unknown()?)
    };
    let is_calendar = match lengths {
        [elapsed, other] | [other, elapsed] if coerce::is_elapsed(elapsed) => {
            is_calendar(other)?.binary(And, false_unless_a_day(other)?)?
        }
        [calendar, other] | [other, calendar] if !calendar.is_mixed() => {
            is_calendar(other)?.binary(Or, false_unless_a_day(calendar)?)?
        }
        _ => return Ok(None),
    };
    Ok(Some(KindOfRows { is_calendar, may_be_unknown: true }))
}

/// Adds or subtracts a length of time that may have days of the calendar in some rows, and be elapsed time in others.
/// A row of unknown kind is added in both ways, and fails if the results differ.
fn add_mixed(instant: TypedExpr, operator: Operator, length: TypedExpr) -> Result<TypedExpr> {
    let by_calendar = match length.storage {
        DataType::Interval(_) => {
            let months = months_of(&length)?;
            let rest = length.clone().binary(Minus, months.clone())?.through(kernels::INTERVAL_LENGTH)?;
            add_by_calendar(time_arithmetic(instant.clone(), operator, months)?, operator, rest)?
        }
        _ => add_by_calendar(instant.clone(), operator, length.clone())?,
    };
    let kind = length.kind.clone();
    let elapsed = if let DataType::Duration(_) = length.storage { length.storage.clone() } else { DURATION };
    let by_clock = time_arithmetic(instant, operator, length.with_nominal(elapsed))?;
    let [by_calendar, by_clock] = unify_pair(by_calendar, by_clock)?;
    let either = || {
        let both = vec![by_calendar.clone(), by_clock.clone()];
        TypedExpr::call(kernels::SAME_INSTANT.name(), both).map(|it| it.with_nominal_of(&by_clock))
    };
    match kind.map(|kind| *kind) {
        None => either(),
        Some(KindOfRows { is_calendar, may_be_unknown: false }) => {
            TypedExpr::case(vec![is_calendar, by_calendar, by_clock])
        }
        Some(KindOfRows { is_calendar, may_be_unknown: true }) => {
            let is_unknown = TypedExpr::apply(Operation::IsNull, vec![is_calendar.clone()])?;
            TypedExpr::case(vec![is_unknown, either()?, is_calendar, by_calendar, by_clock])
        }
    }
}

/// Returns the years and months of an interval, without its other fields.
fn months_of(interval: &TypedExpr) -> Result<TypedExpr> {
    let part = |unit: &str| {
        let unit = TypedExpr::constant(unit)?;
        let count = TypedExpr::call("date_part", vec![unit.clone(), interval.clone()])?;
        TypedExpr::call(kernels::INTERVAL_OF.name(), vec![unit, count.cast(&DataType::Int64)?])
    };
    part("year")?.binary(Plus, part("month")?)
}

/// Adds or subtracts the whole days of a duration as an interval, and then the rest.
fn add_by_calendar(instant: TypedExpr, operator: Operator, duration: TypedExpr) -> Result<TypedExpr> {
    let total = microseconds(duration)?;
    let per_day = TypedExpr::constant(coerce::MICROSECONDS_PER_DAY)?;
    let days = total.clone().binary(Divide, per_day.clone())?;
    let days = TypedExpr::call(kernels::INTERVAL_OF.name(), vec![TypedExpr::constant("day")?, days])?;
    let rest = total.binary(Modulo, per_day)?.cast(&DURATION)?;
    time_arithmetic(time_arithmetic(instant, operator, days)?, operator, rest)
}

/// Whether an interval's field of days is not its number of whole days, as in 24 hours, or a day less an hour.
fn has_unbalanced_days(length: &TypedExpr) -> bool {
    let Some(ScalarValue::IntervalMonthDayNano(Some(interval))) = length.value() else { return false };
    let microseconds = interval.nanoseconds / 1_000;
    microseconds.abs() >= coerce::MICROSECONDS_PER_DAY || microseconds.signum() * i64::from(interval.days) < 0
}

/// Moves the whole days of a constant interval to its field of days. Once the interval is read from a column, only those
/// are added by the calendar.
pub fn with_balanced_days(length: TypedExpr) -> Result<TypedExpr> {
    if !(has_unbalanced_days(&length) && has_calendar_days(&length) && has_fixed_length(&length)) {
        return Ok(length);
    }
    let Some(ScalarValue::IntervalMonthDayNano(Some(interval))) = length.value() else { return Ok(length) };
    let per_day = i128::from(coerce::MICROSECONDS_PER_DAY) * 1_000;
    let total = i128::from(interval.days) * per_day + i128::from(interval.nanoseconds);
    let Ok(days) = i32::try_from(total / per_day) else { return Ok(length) };
    TypedExpr::constant(ScalarValue::new_interval_mdn(0, days, (total % per_day) as i64))
}

/// Whether an interval differs from row to row. One whose hours are elapsed time does not qualify, such as a count of one unit.
fn is_computed_interval(length: &TypedExpr) -> bool {
    length.storage == DataType::Interval(IntervalUnit::MonthDayNano)
        && length.value().is_none()
        && length.nominal != DURATION
        && !matches!(&length.scalar, ScalarExpr::Apply(Operation::Call(name), _) if name == kernels::INTERVAL_OF.name())
}

/// Whether Spark's type of this length of time could end in days or months as well as in a smaller unit.
fn has_unknown_units(length: &TypedExpr) -> bool {
    is_computed_interval(length) || matches!(length.storage, DataType::Duration(_)) && !length.had_hours
}

/// Does for each row what [`with_balanced_days`] does for a constant. Arrow adds intervals field by field, so it takes
/// twice 12 hours for no day, and a day less 2 hours for one.
pub fn carry_days(interval: TypedExpr) -> Result<TypedExpr> {
    let field = |name: &str| {
        TypedExpr::call("date_part", vec![TypedExpr::constant(name)?, interval.clone()])?
            .cast(&DataType::Int64)
    };
    let is_zero = |name: &str| field(name)?.binary(Eq, TypedExpr::constant(0i64)?);
    let interval_of = |unit: &str, count| {
        TypedExpr::call(kernels::INTERVAL_OF.name(), vec![TypedExpr::constant(unit)?, count])
    };
    let total = interval.clone().through(kernels::INTERVAL_LENGTH)?.cast(&DataType::Int64)?;
    let days = total.binary(Divide, TypedExpr::constant(coerce::MICROSECONDS_PER_DAY)?)?;
    let carried = days.binary(Minus, field("day")?)?;
    let hours = interval_of("hour", carried.clone().binary(Multiply, TypedExpr::constant(24i64)?)?)?;
    let balanced = interval.clone().binary(Plus, interval_of("day", carried)?)?.binary(Minus, hours)?;
    let has_no_months = is_zero("year")?.binary(And, is_zero("month")?)?;
    TypedExpr::apply(Operation::Case, vec![has_no_months, balanced, interval])
}

fn since_midnight(time: TypedExpr) -> Result<TypedExpr> {
    let unit = if let DataType::Time64(unit) = time.storage { unit } else { TimeUnit::Microsecond };
    time.cast(&DataType::Int64)?.cast(&DataType::Duration(unit))
}

fn microseconds(length: TypedExpr) -> Result<TypedExpr> {
    coerce::as_duration(length)?.cast(&DURATION)?.cast(&DataType::Int64)
}

fn may_have_time_of_day(length: &TypedExpr) -> bool {
    match length.value() {
        Some(ScalarValue::IntervalMonthDayNano(Some(interval))) => {
            interval.nanoseconds != 0 || length.had_hours
        }
        _ => is_length_of_time(&length.storage),
    }
}
