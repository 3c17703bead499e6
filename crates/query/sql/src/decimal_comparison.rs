//! Compares decimals that together need over 38 digits. Their common type would round away decimal places.
//!
//! No decimal type holds both such numbers, but one holds both whole parts and another both fractions. So numbers are
//! compared by those, which is exact and never fails. The rounded numbers are compared too. That changes no outcome, but
//! it lets statistics prune rows.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion_common::Result;
use datafusion_expr::Operator;
use tidewater_expr::{Operation, kernels};

use crate::coerce;
use crate::operators::binary;
use crate::rules::{self, Digits};
use crate::typed::TypedExpr;

const WHOLE: DataType = DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0);
const FRACTION: DataType = DataType::Decimal128(DECIMAL128_MAX_PRECISION, DECIMAL128_MAX_PRECISION as i8);

pub const LOST_PLACES: &str = "decimals that together need over 38 digits have no common type that holds this value. Cast \
                               them to one type, or round the one with the most places";

/// The type with all the decimal places of these values, if their common type lacks some.
fn type_with_all_places(values: &[TypedExpr]) -> Option<DataType> {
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

/// Whether these are numbers that their common type would round.
pub fn would_round(values: &[TypedExpr]) -> bool {
    type_with_all_places(values).is_some_and(|exact| exact.is_decimal())
}

/// A quotient has been rounded already. As in any arithmetic, it may give up places if it keeps six.
pub fn may_round(own: &TypedExpr, common: &TypedExpr) -> bool {
    own.is_quotient && Digits::of(&common.storage).is_some_and(|it| it.scale >= rules::MIN_REDUCED_SCALE)
}

/// Whether a number differs from what the common type has made of it, unless that [may round](may_round) it.
pub fn is_rounded(own: TypedExpr, common: TypedExpr) -> Result<TypedExpr> {
    match (&own.storage, &common.storage) {
        _ if may_round(&own, &common) => TypedExpr::constant(false),
        (DataType::Decimal128(_, places), DataType::Decimal128(_, kept)) if places > kept => {
            fraction(own)?.binary(Operator::NotEq, fraction(common)?)
        }
        _ => TypedExpr::constant(false),
    }
}

/// Casts arrays, maps or structs so that their numbers keep all places. One that is then too large fails the statement.
pub fn nested_with_all_places(values: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let Some(exact) = type_with_all_places(&values).filter(DataType::is_nested) else { return Ok(values) };
    values.into_iter().map(|value| Ok(value.cast(&exact)?.with_nominal(exact.clone()))).collect()
}

/// Compares two numbers of which [`would_round`] holds.
pub fn compare(operands: [TypedExpr; 2], operator: Operator) -> Result<TypedExpr> {
    use Operator::*;
    let by = |part: fn(TypedExpr) -> Result<TypedExpr>, operator| {
        part(operands[0].clone())?.binary(operator, part(operands[1].clone())?)
    };
    let rounded = |operator| {
        let mut rounded = coerce::unify_rounding(operands.to_vec())?;
        rounded.remove(0).binary(operator, rounded.remove(0))
    };
    let (strict, weak) = match operator {
        // Both terms can be a join's keys.
        Eq | IsNotDistinctFrom => return rounded(operator)?.binary(And, by(fraction, operator)?),
        NotEq | IsDistinctFrom => return rounded(operator)?.binary(Or, by(fraction, operator)?),
        Lt | LtEq => (Lt, LtEq),
        _ => (Gt, GtEq),
    };
    let by_fraction = by(whole, Eq)?.binary(And, by(fraction, operator)?)?;
    let exact = by(whole, strict)?.binary(Or, by_fraction)?;
    rounded(strict)?.binary(Or, rounded(weak)?.binary(And, exact)?)
}

/// A key that is NULL where the number is, and equal to that of any equal number, whatever their types.
pub fn equality_key(number: TypedExpr) -> Result<TypedExpr> {
    if number.storage.is_null() {
        return TypedExpr::null(&DataType::Binary);
    }
    let key = TypedExpr::call(kernels::PAIR.name(), vec![whole(number.clone())?, fraction(number.clone())?])?;
    TypedExpr::case(vec![TypedExpr::apply(Operation::IsNull, vec![number])?.negated_if(true)?, key])
}

/// `IN`, whose operands are numbers of which [`would_round`] holds.
pub fn is_in(operands: Vec<TypedExpr>) -> Result<TypedExpr> {
    let keys = operands.iter().cloned().map(equality_key).collect::<Result<_>>()?;
    let rounded = TypedExpr::apply(Operation::In, coerce::unify_rounding(operands)?)?;
    rounded.binary(Operator::And, TypedExpr::apply(Operation::In, keys)?)
}

/// It has the sign of the number.
fn remainder(number: TypedExpr) -> Result<TypedExpr> {
    binary(number, Operator::Modulo, TypedExpr::constant(1_i8)?.cast(&DataType::Decimal128(1, 0))?)
}

fn fraction(number: TypedExpr) -> Result<TypedExpr> {
    remainder(number)?.cast(&FRACTION)
}

fn whole(number: TypedExpr) -> Result<TypedExpr> {
    binary(number.clone(), Operator::Minus, remainder(number)?)?.cast(&WHOLE)
}
