//! Implicit casts. They are DataFusion's, but for four that fail or round on ordinary values:
//!
//! | Operands | DataFusion casts to | Here |
//! |---|---|---|
//! | a float and a decimal, as in `price > 1.5` | DECIMAL(30, 15), which has no NaN and no 1e-20 | the float |
//! | a timestamp and a date or a string | nanoseconds, which end in 2262 | microseconds |
//! | a timestamp made from no nanoseconds, as by `date_trunc` of a date | nanoseconds, which Spark cannot read | microseconds |
//! | compared decimals that need over 38 digits | 38 digits, which may overflow | 76 digits |

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, TimeUnit};
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRewriter};
use datafusion_common::{DFSchema, Result, plan_datafusion_err};
use datafusion_expr::expr::{Between, BinaryExpr, InList};
use datafusion_expr::{Expr, ExprSchemable, Operator, cast};
use datafusion_optimizer::analyzer::type_coercion::TypeCoercionRewriter;

use super::dialect::{after_coercion, align_times, before_coercion};
use super::lower::{COMPARING, text_of};
use crate::compile::cause;

/// Functions that give one of their arguments.
const CHOOSING: [&str; 5] = ["coalesce", "nvl", "nullif", "greatest", "least"];

/// Digits enough for any integer.
const INTEGER_DIGITS: i16 = 20;

pub fn coerce(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let mut rewriter = TypeCoercionRewriter::new(schema);
    let coerced = expr.transform_up(|expr| {
        let expr = before_coercion(expr, schema)?;
        let is_coarse = takes_no_nanoseconds(&expr, schema);
        let coerced = after_coercion(rewriter.f_up(align(expr, schema)?)?.data, schema)?;
        Ok(Transformed::yes(match is_coarse.then(|| coerced.get_type(schema)) {
            Some(Ok(DataType::Timestamp(TimeUnit::Nanosecond, zone))) => {
                cast(coerced, DataType::Timestamp(TimeUnit::Microsecond, zone))
            }
            _ => coerced,
        }))
    });
    coerced.data()
}

/// Whether this is a call or an operator that neither is given nanoseconds nor asks for them.
fn takes_no_nanoseconds(expr: &Expr, schema: &DFSchema) -> bool {
    let is_fine = |it: &Expr| matches!(it.get_type(schema), Ok(DataType::Timestamp(TimeUnit::Nanosecond, _)));
    match expr {
        Expr::ScalarFunction(call) => call.name() != "to_timestamp_nanos" && !call.args.iter().any(is_fine),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus, right }) => !is_fine(left) && !is_fine(right),
        _ => false,
    }
}

pub fn coerced_type(expr: &Expr, schema: &DFSchema) -> Result<DataType> {
    let data_type = coerce(expr.clone(), schema).and_then(|expr| expr.get_type(schema));
    data_type.map_err(|error| plan_datafusion_err!("in {}: {}", text_of(expr), cause(&error)))
}

/// Casts operands that must share a type, where DataFusion would choose the wrong one.
fn align(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    match &mut expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.negate().is_some() => {
            unify(vec![left, right], true, schema)?
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if *op != Operator::StringConcat => {
            cast_to_common_type(vec![left, right], false, schema)?
        }
        Expr::Between(Between { expr, low, high, .. }) => unify(vec![expr, low, high], true, schema)?,
        Expr::InList(InList { expr, list, .. }) => {
            unify(list.iter_mut().chain([&mut **expr]).collect(), true, schema)?
        }
        Expr::Case(case) => {
            let (whens, thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            unify(whens.into_iter().chain(case.expr.as_deref_mut()).collect(), true, schema)?;
            unify(thens.into_iter().chain(case.else_expr.as_deref_mut()).collect(), false, schema)?
        }
        Expr::ScalarFunction(call) if CHOOSING.contains(&call.name()) => {
            let are_compared = COMPARING.contains(&call.name());
            let mut operands: Vec<_> = call.args.iter_mut().collect();
            align_times(&mut operands, are_compared, schema)?;
            cast_to_common_type(operands, false, schema)?;
            type_nulls(&mut call.args, schema)?
        }
        Expr::ScalarFunction(call) if call.name() == "now" => {
            return Ok(cast(expr, DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))));
        }
        _ => {}
    }
    Ok(expr)
}

fn unify(mut operands: Vec<&mut Expr>, are_compared: bool, schema: &DFSchema) -> Result<()> {
    align_times(&mut operands, are_compared, schema)?;
    cast_to_common_type(operands, are_compared, schema)
}

fn cast_to_common_type(operands: Vec<&mut Expr>, are_compared: bool, schema: &DFSchema) -> Result<()> {
    let mut types = operands.iter().map(|operand| operand.get_type(schema)).collect::<Result<Vec<_>>>()?;
    types.retain(|data_type| !data_type.is_null());
    let wide = || wide_decimal(&types).filter(|_| are_compared);
    if let Some(common) = float(&types).or_else(|| timestamp(&types)).or_else(wide) {
        for operand in operands {
            *operand = cast(std::mem::take(operand), common.clone());
        }
    }
    Ok(())
}

/// DataFusion finds no common type for binary and NULL.
fn type_nulls(operands: &mut [Expr], schema: &DFSchema) -> Result<()> {
    let types = operands.iter().map(|operand| operand.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let Some(known) = types.iter().find(|data_type| !data_type.is_null()) else { return Ok(()) };
    for (operand, _) in operands.iter_mut().zip(&types).filter(|(_, data_type)| data_type.is_null()) {
        *operand = cast(std::mem::take(operand), known.clone());
    }
    Ok(())
}

fn float(types: &[DataType]) -> Option<DataType> {
    let widest = [DataType::Float64, DataType::Float32].into_iter().find(|float| types.contains(float));
    widest.filter(|_| types.iter().all(DataType::is_numeric))
}

fn timestamp(types: &[DataType]) -> Option<DataType> {
    let (mut finest, mut first_zone, mut found) = (TimeUnit::Second, None, false);
    for data_type in types {
        match data_type {
            DataType::Timestamp(unit, zone) => {
                (finest, first_zone, found) = (finest.max(*unit), first_zone.or(zone.clone()), true)
            }
            DataType::Utf8 | DataType::Date32 => finest = finest.max(TimeUnit::Microsecond),
            _ => return None,
        }
    }
    found.then_some(DataType::Timestamp(finest, first_zone))
}

fn wide_decimal(types: &[DataType]) -> Option<DataType> {
    let (mut whole, mut fraction) = (0, 0);
    for data_type in types {
        let (precision, scale) = match data_type {
            DataType::Decimal128(precision, scale) => (i16::from(*precision), *scale),
            _ if data_type.is_integer() => (INTEGER_DIGITS, 0),
            _ => return None,
        };
        (whole, fraction) = (whole.max(precision - i16::from(scale)), fraction.max(scale));
    }
    let is_too_wide = whole + i16::from(fraction) > i16::from(DECIMAL128_MAX_PRECISION);
    is_too_wide.then_some(DataType::Decimal256(DECIMAL256_MAX_PRECISION, fraction))
}
