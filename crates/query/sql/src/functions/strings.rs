//! Functions of strings.

use arrow::datatypes::DataType::{self, Binary, Int64, Utf8};
use datafusion_common::{Result, ScalarValue, plan_err};
use datafusion_expr::Operator;
use tidewater_expr::Operation;

use super::Call;
use crate::typed::TypedExpr;

pub(super) fn length(call: Call) -> Result<TypedExpr> {
    match call.types()[..] {
        [Binary] => plan_err!("length takes a string, not binary: cast it to one first"),
        _ => call.by_kernel(),
    }
}

/// `left`, `lpad` or `rpad`.
pub(super) fn to_length(call: Call) -> Result<TypedExpr> {
    match call.types()[..] {
        [Binary, _] | [Binary, _, Binary] => refuse_binary(),
        _ => call.by_kernel(),
    }
}

fn refuse_binary() -> Result<TypedExpr> {
    plan_err!(
        "Spark counts the bytes of binary here, which is not supported: cast it to a string to count characters"
    )
}

pub(super) fn substr(mut call: Call) -> Result<TypedExpr> {
    if let [Utf8, Int64, ..] = call.types()[..] {
        call.args[1] = substring_start(&call.args[0], &call.args[1])?;
    }
    call.by_kernel()
}

/// A negative start counts from the end. A start of 0 is the first character, as in Spark.
fn substring_start(text: &TypedExpr, start: &TypedExpr) -> Result<TypedExpr> {
    if matches!(start.value(), Some(ScalarValue::Int64(Some(1..)))) {
        return Ok(start.clone());
    }
    let zero = TypedExpr::constant(0i64)?;
    let one = TypedExpr::constant(1i64)?;
    let length = TypedExpr::call("character_length", vec![text.clone()])?.cast(&Int64)?;
    let operands = vec![
        start.clone().binary(Operator::Lt, zero.clone())?,
        length.binary(Operator::Plus, start.clone())?.binary(Operator::Plus, one.clone())?,
        start.clone().binary(Operator::Eq, zero)?,
        one,
        start.clone(),
    ];
    TypedExpr::apply(Operation::Case, operands)
}

pub(super) fn overlay(mut call: Call) -> Result<TypedExpr> {
    match (&call.types()[..], &mut call.args[..]) {
        ([Binary, ..], _) => return refuse_binary(),
        // As in Spark, a negative length stands for that of the replacement.
        ([_, Utf8, _, Int64], [_, replacement, _, length])
            if !matches!(length.value(), Some(ScalarValue::Int64(Some(0..)))) =>
        {
            let is_negative = length.clone().binary(Operator::Lt, TypedExpr::constant(0i64)?)?;
            let own = TypedExpr::call("character_length", vec![replacement.clone()])?.cast(&Int64)?;
            *length = TypedExpr::apply(Operation::Case, vec![is_negative, own, length.clone()])?;
        }
        _ => {}
    }
    call.by_kernel()
}

/// `split_part` or `substring_index`, whose kernels would convert anything to a number.
pub(super) fn by_delimiter(call: Call) -> Result<TypedExpr> {
    match &call.types()[..] {
        [_, _, position] if *position != Int64 => {
            plan_err!("the third argument of {} must be a number", call.name)
        }
        _ => call.by_kernel(),
    }
}

pub(super) fn sha2(mut call: Call) -> Result<TypedExpr> {
    if let [_, Int64] = call.types()[..] {
        call.args[1] = call.args[1].clone().cast(&DataType::Int32)?;
    }
    call.by_kernel()
}

pub(super) fn to_hex(call: Call) -> Result<TypedExpr> {
    TypedExpr::call("upper", vec![call.by_kernel()?])
}

/// Unlike `rpad`, it never shortens a string and cannot fail. It leaves a value of another type as it is.
pub(super) fn padded(call: Call) -> Result<TypedExpr> {
    let [value, length, others @ ..] = &call.args[..] else { return call.mismatch() };
    let Some(ScalarValue::Int64(Some(length))) = length.value() else {
        return plan_err!("the length of a CHAR must be a constant");
    };
    if value.storage != Utf8 {
        return Ok(value.clone());
    }
    let lengths = others.iter().filter_map(TypedExpr::text).map(|text| text.chars().count() as i64);
    let length = TypedExpr::constant(lengths.fold(length, i64::max))?;
    let spaces = TypedExpr::call("repeat", vec![TypedExpr::constant(" ")?, length.clone()])?;
    let longer = value.clone().binary(Operator::StringConcat, spaces.cast(&Utf8)?)?;
    let filled = TypedExpr::call("left", vec![longer, length.clone()])?.cast(&Utf8)?;
    let own_length = TypedExpr::call("character_length", vec![value.clone()])?.cast(&Int64)?;
    TypedExpr::apply(Operation::Case, vec![own_length.binary(Operator::Lt, length)?, filled, value.clone()])
}

/// `locate` with a start. As in Spark, it is 0 if that is NULL or below 1, and an empty text is always at 1.
pub(super) fn locate_from(call: Call) -> Result<TypedExpr> {
    let [wanted, text, start] = &call.args[..] else { return call.mismatch() };
    let function =
        |name, args| super::ScalarFunction::named(name).expect("it is listed").lower(args, call.now);
    let zero = TypedExpr::constant(0i64)?;
    let one = TypedExpr::constant(1i64)?;
    let start = start.clone().cast(&Int64)?;
    let rest = function("substr", vec![text.clone(), start.clone()])?;
    let found = function("strpos", vec![rest, wanted.clone()])?.cast(&Int64)?;
    let is_null = |value: &TypedExpr| TypedExpr::apply(Operation::IsNull, vec![value.clone()]);
    let cases = [
        [is_null(&start)?, zero.clone()],
        [is_null(&found)?, TypedExpr::null(&Int64)?],
        [start.clone().binary(Operator::Lt, one.clone())?, zero.clone()],
        [found.clone().binary(Operator::Eq, zero.clone())?, zero],
        [wanted.clone().cast(&Utf8)?.binary(Operator::Eq, TypedExpr::constant("")?)?, one.clone()],
    ];
    let position = start.binary(Operator::Minus, one)?.binary(Operator::Plus, found)?;
    Ok(TypedExpr::case(cases.into_iter().flatten().chain([position]).collect())?
        .with_nominal(DataType::Int32))
}
