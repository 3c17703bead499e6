//! Expressions that pass a value on, and fail on one that would give a wrong answer.
//!
//! They are composed of kernels that the release before has, since a client may be upgraded before the workers.

use arrow::datatypes::DataType;
use datafusion_common::{Result, internal_err};
use datafusion_expr::Operator;
use tidewater_expr::{Operation, kernels};
use tidewater_nested::{children, leaves};

use crate::functions::{lambdas, maps, structs};
use crate::typed::TypedExpr;

pub type Guard = fn(TypedExpr) -> Result<TypedExpr>;

/// Converts a value to a double in order to match an id with text, and fails where several ids could have become that double.
pub fn unrounded(value: TypedExpr) -> Result<TypedExpr> {
    const FIRST_INEXACT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
    const LONGEST_ID: f64 = 1e38;
    const PROBLEM: &str = "a whole number of 16 digits or more is matched with text as a DOUBLE, so different ids could \
                           be equal. Cast the number to VARCHAR, or the text to DECIMAL(38,0)";
    let double = value.cast(&DataType::Float64)?;
    let size = TypedExpr::call("abs", vec![double.clone()])?;
    let is_exact = size.clone().binary(Operator::Lt, TypedExpr::constant(FIRST_INEXACT)?)?;
    let is_no_id = size.binary(Operator::Gt, TypedExpr::constant(LONGEST_ID)?)?;
    let is_safe = is_exact
        .binary(Operator::Or, is_no_id)?
        .binary(Operator::IsDistinctFrom, TypedExpr::constant(false)?)?;
    let assertion =
        TypedExpr::call(kernels::ASSERT_TRUE.name(), vec![is_safe, TypedExpr::constant(PROBLEM)?])?;
    TypedExpr::case(vec![TypedExpr::apply(Operation::IsNull, vec![assertion])?, double])
}

/// Passes a value on, and fails with this message in the rows for which `is_wrong` is true.
pub fn unless(is_wrong: TypedExpr, problem: &str, value: TypedExpr) -> Result<TypedExpr> {
    let is_right = is_wrong.binary(Operator::IsDistinctFrom, TypedExpr::constant(true)?)?;
    if is_right.value() == Some(true.into()) {
        return Ok(value);
    }
    let assertion =
        TypedExpr::call(kernels::ASSERT_TRUE.name(), vec![is_right, TypedExpr::constant(problem)?])?;
    TypedExpr::case(vec![TypedExpr::apply(Operation::IsNull, vec![assertion])?, value])
}

/// Fails on a binary value that seems to be a UUID.
pub fn no_uuid(value: TypedExpr) -> Result<TypedExpr> {
    value.through(kernels::REJECT_UUID)
}

/// Passes a nested value on unchanged, once the guard has seen its leaves at these positions.
pub fn of_leaves(
    value: TypedExpr,
    positions: impl Iterator<Item = usize>,
    guard: Guard,
) -> Result<TypedExpr> {
    let mut branches = Vec::new();
    for position in positions {
        branches.extend([is_dropped(value.clone(), position, guard)?, TypedExpr::null(&value.storage)?]);
    }
    if branches.is_empty() {
        return Ok(value);
    }
    branches.push(value.clone());
    Ok(TypedExpr::case(branches)?.with_nominal_of(&value))
}

/// Whether the guard turns a leaf into NULL. It never does, but it must run to tell.
fn is_dropped(value: TypedExpr, mut position: usize, guard: Guard) -> Result<TypedExpr> {
    let is_null = |value| TypedExpr::apply(Operation::IsNull, vec![value]);
    match &value.storage {
        DataType::List(_) => lambdas::transform(value, |element, _| is_dropped(element, position, guard))?
            .through(kernels::nested::ANY_TRUE),
        DataType::Map(..) => is_dropped(maps::entries(value)?, position, guard),
        DataType::Struct(_) => {
            for (index, field) in children(&value.storage).iter().enumerate() {
                match position.checked_sub(leaves(field.data_type()).len()) {
                    Some(later) => position = later,
                    None => return is_dropped(structs::field(value, index)?, position, guard),
                }
            }
            internal_err!("a struct has too few leaves")
        }
        _ => is_null(guard(value.clone())?)?.binary(Operator::NotEq, is_null(value)?),
    }
}
