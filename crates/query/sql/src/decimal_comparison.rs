//! Compares decimals that together need over 38 digits. Their common type would round away decimal places.

use arrow::datatypes::DataType;
use datafusion_common::Result;
use datafusion_expr::Operator;
use tidewater_expr::Operation;

use crate::coerce::{self, OnFailure};
use crate::rules::{self, Digits};
use crate::typed::TypedExpr;

/// The type with all the decimal places of these values, if their common type lacks some.
pub fn type_with_all_places(values: &[TypedExpr]) -> Option<DataType> {
    let of_leaves = |left: &DataType, right: &DataType| match Digits::of(left).zip(Digits::of(right)) {
        Some((left, right)) if !left.union(right).fits() => Some(left.union(right).data_type()),
        _ => rules::wider_type(left, right),
    };
    let of_pair = |left: DataType, right: &DataType| match left.is_nested() && right.is_nested() {
        true => tidewater_nested::combine(&left, right, &of_leaves),
        false => of_leaves(&left, right),
    };
    let types = || values.iter().map(|value| &value.nominal);
    let common = types().try_fold(DataType::Null, |left, right| rules::wider_type(&left, right))?;
    types().try_fold(DataType::Null, of_pair).filter(|exact| *exact != common)
}

/// Casts the values to [`type_with_all_places`]. One that is too large for it fails the statement.
pub fn with_all_places(values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let Some(exact) = type_with_all_places(&values) else { return Ok(values) };
    values.into_iter().map(|value| Ok(value.cast(&exact)?.with_nominal(exact.clone()))).collect()
}

/// Compares two numbers in the type `exact`, and never fails. If one is too large for that type, its sign decides.
pub fn compare(operands: [TypedExpr; 2], operator: Operator, exact: &DataType) -> Result<TypedExpr> {
    let in_common_type = |operands: [TypedExpr; 2]| {
        let mut operands = coerce::unify(operands.into())?;
        operands.remove(0).binary(operator, operands.remove(0))
    };
    let is_null = |value: &TypedExpr| TypedExpr::apply(Operation::IsNull, vec![value.clone()]);
    let scale = |side: usize| Digits::of(&operands[side].nominal).map(|digits| digits.scale);
    let (coarse, fine) = if scale(0) < scale(1) { (0, 1) } else { (1, 0) };
    let convert = |side: usize| coerce::cast_exactly(operands[side].clone(), exact, OnFailure::Null);
    let overflows = is_null(&convert(coarse)?)?.binary(Operator::NotEq, is_null(&operands[coarse])?)?;
    let mut beside_zero = operands.clone();
    beside_zero[fine] =
        TypedExpr::case(vec![is_null(&operands[fine])?.negated_if(true)?, TypedExpr::constant(0_i8)?])?;
    let if_it_fits = convert(0)?.binary(operator, convert(1)?)?;
    let result = TypedExpr::case(vec![overflows, in_common_type(beside_zero)?, if_it_fits])?;
    match operator {
        // Equal numbers are equal when rounded too, which gives a join its key.
        Operator::Eq | Operator::IsNotDistinctFrom => in_common_type(operands)?.binary(Operator::And, result),
        _ => Ok(result),
    }
}
