//! Makes operators and functions mean what Spark and DuckDB users expect, where DataFusion's do not.
//!
//! - Where the two agree, or only one has the function, the answer is theirs.
//! - Where they disagree on ordinary arguments, and there is another way to say each meaning, the
//!   expression is refused with both ways.
//! - The few disagreements that remain are listed in `docs/sql.md`.
//!
//! `coerce` calls these for each node, bottom up, so the operands already have their final types.

use std::str::FromStr;

use arrow::compute::DatePart;
use arrow::datatypes::{DataType, TimeUnit};
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion_common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion_expr::expr::{BinaryExpr, Cast, ScalarFunction, TryCast};
use datafusion_expr::{Expr, ExprSchemable, Operator, binary_expr, cast, lit, when};
use datafusion_functions::{string, unicode};

use super::lower::check_size;
use crate::kernels::{self, Kernel};

/// Spark and DuckDB compute these in double precision, whatever they are given.
const IN_DOUBLE_PRECISION: [&str; 24] = [
    "acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh", "cbrt", "cos", "cosh", "cot", "degrees",
    "exp", "ln", "log", "log10", "log2", "power", "radians", "sin", "sinh", "sqrt", "tan", "tanh",
];

/// Digits enough for any integer.
const INTEGER_AS_DECIMAL: DataType = DataType::Decimal128(20, 0);
const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

/// Rewrites or refuses a node before DataFusion adds its implicit casts.
pub fn before_coercion(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(match expr {
        Expr::BinaryExpr(binary) => operator(binary, schema)?,
        Expr::ScalarFunction(call) => function(call, schema)?,
        Expr::Cast(Cast { expr, field }) => {
            Expr::Cast(Cast { expr: cast_operand(*expr, field.data_type(), schema)?.into(), field })
        }
        Expr::TryCast(TryCast { expr, field }) => {
            Expr::TryCast(TryCast { expr: cast_operand(*expr, field.data_type(), schema)?.into(), field })
        }
        other => other,
    })
}

/// Corrects a node's result, and the implicit casts that DataFusion has given its operands.
pub fn after_coercion(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let expr = expr.map_children(|operand| time_as_text(operand, schema).map(Transformed::yes)).data()?;
    let Expr::ScalarFunction(call) = &expr else { return time_as_text(expr, schema) };
    Ok(match (call.name(), call.args.as_slice()) {
        ("to_hex", _) => string::upper().call(vec![expr]),
        // An instant has no zone of its own, so its fields are those in UTC.
        ("timezone", _) => match expr.get_type(schema)? {
            DataType::Timestamp(unit, Some(_)) => cast(expr, DataType::Timestamp(unit, Some("UTC".into()))),
            _ => expr,
        },
        // Arrow gives the whole duration in that unit, and SQL only what the next larger unit leaves.
        ("date_part", [part, value]) if matches!(value.get_type(schema)?, DataType::Duration(_)) => {
            match date_part_of(part) {
                Some(DatePart::Hour) => expr % lit(24),
                Some(DatePart::Minute | DatePart::Second) => expr % lit(60),
                Some(DatePart::Day) | None => expr,
                Some(_) => {
                    return plan_err!("of a duration, extract only epoch, day, hour, minute or second");
                }
            }
        }
        _ => expr,
    })
}

/// Prepares operands that are compared with each other, or of which one is chosen.
pub fn align_times(operands: &mut [&mut Expr], are_compared: bool, schema: &DFSchema) -> Result<()> {
    let types = operands.iter().map(|operand| operand.get_type(schema)).collect::<Result<Vec<_>>>()?;
    if let Some(time) = types.iter().find(|it| it.is_temporal())
        && types.iter().any(DataType::is_numeric)
    {
        return plan_err!("a number cannot stand for a {time}: write a literal such as DATE '2027-01-01'");
    }
    let units =
        types.iter().filter_map(|it| if let DataType::Duration(unit) = it { Some(*unit) } else { None });
    let finest = units.max();
    if !(are_compared || finest.is_some()) {
        return Ok(());
    }
    let common = DataType::Duration(finest.unwrap_or(TimeUnit::Second).max(TimeUnit::Microsecond));
    let is_length = |it: &DataType| matches!(it, DataType::Duration(_) | DataType::Interval(_));
    if !types.iter().any(is_length) {
        return Ok(());
    }
    for (operand, data_type) in
        operands.iter_mut().zip(&types).filter(|(_, it)| is_length(it) || it.is_string())
    {
        let mut length = std::mem::take(*operand);
        if !matches!(data_type, DataType::Duration(_)) {
            length = apply(kernels::INTERVAL_LENGTH, vec![length]);
        }
        **operand = cast(length, common.clone());
    }
    Ok(())
}

fn operator(BinaryExpr { left, op, right }: BinaryExpr, schema: &DFSchema) -> Result<Expr> {
    use Operator::*;
    let types = [left.get_type(schema)?, right.get_type(schema)?];
    let is_exact = |it: &DataType| it.is_integer() || it.is_decimal() || it.is_null();
    Ok(match (op, &types) {
        (Divide, _) if types.iter().all(is_exact) => apply(kernels::DIVIDE, vec![*left, *right]),
        (BitwiseAnd | BitwiseOr | BitwiseXor | BitwiseShiftLeft | BitwiseShiftRight, _)
            if !types.iter().all(is_whole) =>
        {
            return plan_err!("bitwise operators take whole numbers");
        }
        // Arrow would drop the hours, to keep the result a date.
        (Plus | Minus, [DataType::Date32, _]) if may_have_time_of_day(&right, &types[1]) => {
            binary_expr(cast(*left, TIMESTAMP), op, *right)
        }
        (Plus, [_, DataType::Date32]) if may_have_time_of_day(&left, &types[0]) => {
            binary_expr(cast(*right, TIMESTAMP), op, *left)
        }
        (RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch, _) => {
            binary_expr(*left, op, rewrite_text(kernels::REGEX_PATTERN, *right, schema)?)
        }
        _ => binary_expr(*left, op, *right),
    })
}

fn is_whole(data_type: &DataType) -> bool {
    data_type.is_integer() || matches!(data_type, DataType::Null | DataType::Decimal128(_, 0))
}

fn may_have_time_of_day(length: &Expr, data_type: &DataType) -> bool {
    match length {
        Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(interval)), _) => interval.nanoseconds != 0,
        _ => matches!(data_type, DataType::Interval(_) | DataType::Duration(_)),
    }
}

fn function(mut call: ScalarFunction, schema: &DFSchema) -> Result<Expr> {
    let types = call.args.iter().map(|operand| operand.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let function = call.func.clone();
    let name = function.name();
    check_call(name, &call.args, &types)?;
    let args = &mut call.args;
    match (name, types.as_slice()) {
        ("round", [float, places @ ..]) if float.is_floating() && places.iter().all(DataType::is_integer) => {
            args.extend(places.is_empty().then(|| lit(0)));
            return Ok(cast(apply(kernels::ROUND_FLOAT, call.args), float.clone()));
        }
        // DataFusion goes through a double, which changes integers above 2^53.
        ("ceil" | "floor" | "trunc", [whole]) if whole.is_integer() => {
            return Ok(cast(args.remove(0), whole.clone()));
        }
        ("trunc", [whole, _]) if whole.is_integer() => args[0] = cast(args[0].clone(), INTEGER_AS_DECIMAL),
        ("substr", [text, start, ..]) if text.is_string() && start.is_integer() => {
            args[1] = substring_start(&args[0], &args[1])?;
        }
        ("to_date", [text]) if text.is_string() => {
            return Ok(cast(cast_operand(args.remove(0), &DataType::Date32, schema)?, DataType::Date32));
        }
        ("date_part", [_, DataType::Date32 | DataType::Timestamp(..) | DataType::Time64(_)])
            if date_part_of(&args[0]).is_some() =>
        {
            args[1] = apply(kernels::IN_CALENDAR, vec![args[1].clone()]);
        }
        ("to_char", [_, _]) => args[1] = rewrite_text(kernels::FORMAT_PATTERN, args[1].clone(), schema)?,
        ("to_date", [_, ..]) => translate_patterns(kernels::PARSE_DATE_PATTERN, args, schema)?,
        (_, [_, ..]) if name.starts_with("to_time") || name == "to_unixtime" => {
            translate_patterns(kernels::PARSE_TIME_PATTERN, args, schema)?
        }
        (_, [_, _, ..]) if name.starts_with("regexp_") => {
            args[1] = rewrite_text(kernels::REGEX_PATTERN, args[1].clone(), schema)?;
            if name == "regexp_replace" && args.len() > 2 {
                args[2] = rewrite_text(kernels::REPLACEMENT_PATTERN, args[2].clone(), schema)?;
                // DataFusion rejects an empty string of flags.
                if args.get(3).and_then(text_constant) == Some("") {
                    args.truncate(3);
                }
            }
        }
        _ if IN_DOUBLE_PRECISION.contains(&name) => {
            for (operand, _) in args.iter_mut().zip(&types).filter(|(_, it)| **it == DataType::Float32) {
                *operand = cast(std::mem::take(operand), DataType::Float64);
            }
        }
        _ => {}
    }
    Ok(Expr::ScalarFunction(call))
}

/// Refuses the calls that would silently give a Spark user or a DuckDB user something else than was meant.
fn check_call(name: &str, args: &[Expr], types: &[DataType]) -> Result<()> {
    let refusal = match (name, types) {
        ("div", _) if !types.iter().all(is_whole) => {
            "integer division takes whole numbers: for others, write trunc(a / b) or floor(a / b)"
        }
        ("log", [_]) => {
            "log(x) is the natural logarithm in Spark and has base 10 in DuckDB: write ln(x) or log10(x)"
        }
        ("date_part", [_, _]) if date_part_of(&args[0]) == Some(DatePart::DayOfWeekSunday0) => {
            "Sunday is day 1 in Spark and day 0 in DuckDB: extract isodow, which runs from 1 for Monday to 7 \
             for Sunday, and add % 7 to make Sunday 0"
        }
        // Arrow does not carry hours into days when it adds a duration to an interval.
        ("date_part", [_, DataType::Interval(_)])
            if date_part_of(&args[0]).is_some() && args[1].as_literal().is_none() =>
        {
            "of a computed interval, extract only epoch"
        }
        ("regexp_replace", [_, _, _]) if !text_constant(&args[1]).is_some_and(matches_at_most_once) => {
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
        ("from_unixtime", [_, _]) if text_constant(&args[1]).is_some_and(is_date_pattern) => {
            "the second argument of from_unixtime is a time zone: write date_format(from_unixtime(x), pattern)"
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

fn translate_patterns(kernel: Kernel, args: &mut [Expr], schema: &DFSchema) -> Result<()> {
    for pattern in &mut args[1..] {
        *pattern = rewrite_text(kernel, std::mem::take(pattern), schema)?;
    }
    Ok(())
}

/// A negative start counts from the end. A start of 0 is the first character, as in Spark.
fn substring_start(text: &Expr, start: &Expr) -> Result<Expr> {
    if matches!(start, Expr::Literal(ScalarValue::Int64(Some(1..)), _)) {
        return Ok(start.clone());
    }
    let start = cast(start.clone(), DataType::Int64);
    let length = cast(unicode::character_length().call(vec![text.clone()]), DataType::Int64);
    let from_end = length + start.clone() + lit(1i64);
    let mut cases = when(start.clone().lt(lit(0i64)), from_end);
    check_size(cases.when(start.clone().eq(lit(0i64)), lit(1i64)).otherwise(start)?)
}

/// Refuses a cast that the query spells out, or gives the operand that it should have.
fn cast_operand(operand: Expr, to: &DataType, schema: &DFSchema) -> Result<Expr> {
    let from = operand.get_type(schema)?;
    match to {
        // Arrow would expose the stored count of days or microseconds, where Spark counts seconds.
        _ if from.is_temporal() && to.is_numeric() => {
            plan_err!("{from} cannot be cast to a number: for seconds, write extract(epoch FROM x)")
        }
        _ if from.is_numeric() && to.is_temporal() => {
            plan_err!("a number cannot be cast to {to}: for seconds since 1970, write to_timestamp(x)")
        }
        DataType::Binary if from.is_numeric() => plan_err!("a number cannot be cast to binary"),
        DataType::Date32 => rewrite_text(kernels::ISO_DATE_TEXT, operand, schema),
        DataType::Timestamp(..) => rewrite_text(kernels::ISO_TIMESTAMP_TEXT, operand, schema),
        _ => Ok(operand),
    }
}

/// Makes a cast from a time to a string give SQL's form of it. Any other expression is left as it is.
fn time_as_text(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let (Expr::Cast(Cast { expr: time, field }) | Expr::TryCast(TryCast { expr: time, field })) = &expr
    else {
        return Ok(expr);
    };
    let to = field.data_type().clone();
    if !to.is_string() {
        return Ok(expr);
    }
    match time.get_type(schema)? {
        DataType::Timestamp(..) | DataType::Time32(_) | DataType::Time64(_) => {
            Ok(cast(apply(kernels::SQL_TIME_TEXT, vec![expr]), to))
        }
        DataType::Duration(_) | DataType::Interval(_) => {
            plan_err!("a duration has no standard text: extract its epoch or its fields")
        }
        _ => Ok(expr),
    }
}

/// Applies a kernel to an operand if that is a string. A constant is done at once, so that a bad pattern
/// is refused before anything runs.
fn rewrite_text(kernel: Kernel, operand: Expr, schema: &DFSchema) -> Result<Expr> {
    match operand {
        _ if !operand.get_type(schema)?.is_string() => Ok(operand),
        Expr::Literal(value, _) => kernel.of_constants(&[value]).map(lit),
        _ => Ok(apply(kernel, vec![operand])),
    }
}

fn apply(kernel: Kernel, operands: Vec<Expr>) -> Expr {
    kernel.function().call(operands)
}

fn text_constant(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

/// None for `epoch`, which is DataFusion's own. `EXTRACT('hour' FROM x)` leaves the quotes in the name.
fn date_part_of(name: &Expr) -> Option<DatePart> {
    DatePart::from_str(text_constant(name)?.trim_matches(['\'', '"'])).ok()
}
