//! Formats a date or a timestamp by a pattern.
//!
//! DataFusion's `to_char` takes strftime's patterns, to which Spark's are translated. For rare values, chrono prints a field
//! differently from Java. Each such row gets a pattern of its own, in which Java's text has replaced that field.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion_common::Result;
use datafusion_expr::Operator;
use tidewater_expr::kernels;

use crate::coerce::rewrite_text;
use crate::dialect::{has_field, is_strftime};
use crate::time_zone::{self, instant};
use crate::typed::TypedExpr;

/// Takes a date or a timestamp, and a pattern as it was written.
pub fn to_char(time: TypedExpr, written: TypedExpr) -> Result<TypedExpr> {
    let pattern = rewrite_text(kernels::FORMAT_PATTERN, written.clone())?.cast(&DataType::Utf8)?;
    let is_java = is_strftime(written)?.negated_if(true)?;
    // Only an instant has an offset to print. In UTC, a TIMESTAMP is stored without its zone.
    let unit = match time.storage {
        DataType::Date32 => TimeUnit::Microsecond,
        DataType::Timestamp(unit, None) if time_zone::is_utc() => unit,
        _ => return format(time, pattern, is_java),
    };
    // To Spark, a date is the start of its day, which is not midnight if the clocks skip that.
    let may_skip_midnight = time.storage == DataType::Date32 && !time_zone::is_fixed_offset();
    // If they skip the whole day, it is the next one.
    let time = match is_java.value() {
        _ if !may_skip_midnight => time,
        Some(is_java) if is_java != true.into() => time,
        known => {
            let day = time.clone().cast(&instant(unit))?.cast(&DataType::Date32)?;
            if known.is_some() { day } else { TypedExpr::case(vec![is_java.clone(), day, time])? }
        }
    };
    if pattern.value().is_none() {
        let fields = without(&pattern, "%%")?;
        let mut needs_instant = with_text("regexp_like", &fields, "%[-:#_0]*[zZ+]")?;
        if may_skip_midnight {
            let has_time =
                is_java.clone().binary(Operator::And, with_text("regexp_like", &fields, "%-?[HIMS]")?)?;
            needs_instant = needs_instant.binary(Operator::Or, has_time)?;
        }
        let of_instant = format(time.clone().cast(&instant(unit))?, pattern.clone(), is_java.clone())?;
        return TypedExpr::case(vec![needs_instant, of_instant, format(time, pattern, is_java)?]);
    }
    let has_time = is_java.value() == Some(true.into()) && has_field(&pattern, "HIMS");
    let needs_instant = has_field(&pattern, "zZ+") || may_skip_midnight && has_time;
    let time = if needs_instant { time.cast(&instant(unit))? } else { time };
    format(time, pattern, is_java)
}

fn format(time: TypedExpr, pattern: TypedExpr, is_java: TypedExpr) -> Result<TypedExpr> {
    let by = |pattern: TypedExpr| TypedExpr::call("to_char", vec![time.clone(), pattern]);
    let field = |specifier: &str| by(TypedExpr::constant(specifier)?);
    let may_have = |specifier: &str| {
        is_java.value().is_none_or(|it| it == true.into())
            && pattern.text().is_none_or(|it| it.contains(specifier))
    };
    // Each has a specifier, a condition for the rows in which chrono differs, and Java's text.
    let mut corrections = Vec::new();
    if may_have("%-Y") {
        let year = field("%-Y")?;
        corrections.push(("%-Y", with_text("starts_with", &year, "+")?, with_text("ltrim", &year, "+")?));
    }
    // Of the year -24, chrono prints 76.
    if may_have("%y") {
        let year = field("%Y")?;
        let last_digits = TypedExpr::call("right", vec![year.clone(), TypedExpr::constant(2i64)?])?;
        corrections.push(("%y", with_text("starts_with", &year, "-")?, last_digits));
    }
    // chrono rounds an offset's seconds, and Java drops them.
    let has_zone = matches!(time.storage, DataType::Timestamp(_, Some(_))) && !time_zone::is_fixed_offset();
    for specifier in ["%z", "%:z"].into_iter().filter(|it| has_zone && may_have(it)) {
        let offset = field("%::z")?;
        let has_seconds = with_text("ends_with", &offset, ":00")?.negated_if(true)?;
        let minutes = TypedExpr::call("left", vec![offset, TypedExpr::constant("+00:00".len() as i64)?])?;
        corrections.push((
            specifier,
            has_seconds,
            if specifier == "%z" { without(&minutes, ":")? } else { minutes },
        ));
    }
    let mut corrected = pattern.clone();
    let mut conditions = Vec::new();
    for (specifier, differs, text) in corrections {
        corrected = TypedExpr::call("replace", vec![corrected, TypedExpr::constant(specifier)?, text])?;
        conditions.push(differs);
    }
    let Some(last) = conditions.pop() else { return by(pattern) };
    let differs = conditions.into_iter().try_fold(last, |any, it| any.binary(Operator::Or, it))?;
    TypedExpr::case(vec![is_java.binary(Operator::And, differs)?, by(corrected)?, by(pattern)?])
}

fn with_text(function: &str, value: &TypedExpr, text: &str) -> Result<TypedExpr> {
    TypedExpr::call(function, vec![value.clone(), TypedExpr::constant(text)?])
}

fn without(value: &TypedExpr, text: &str) -> Result<TypedExpr> {
    TypedExpr::call("replace", vec![value.clone(), TypedExpr::constant(text)?, TypedExpr::constant("")?])
}
