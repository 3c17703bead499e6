//! Functions that choose among their arguments, or combine them.

use arrow::datatypes::DataType;
use datafusion_common::{Result, plan_err};
use datafusion_expr::Operator;
use tidewater_expr::{Operation, ScalarExpr, kernels};

use super::Call;
use crate::algebra::scalars;
use crate::coerce;
use crate::decimal_comparison::{LOST_PLACES, may_round, would_round};
use crate::operators::binary;
use crate::typed::TypedExpr;

pub(super) fn not(call: Call) -> Result<TypedExpr> {
    let [value] = &call.args[..] else { return call.mismatch() };
    coerce::condition(value.clone())?.negated_if(true)
}

pub(super) fn bound_before_comparison(call: Call) -> Result<TypedExpr> {
    let [bound] = &call.args[..] else { return call.mismatch() };
    if bound.storage == DataType::Boolean {
        return plan_err!("Spark and DuckDB group a comparison after BETWEEN differently: add parentheses");
    }
    Ok(bound.clone())
}

pub(super) fn choose(call: Call) -> Result<TypedExpr> {
    let [condition, then, otherwise] = &call.args[..] else { return call.mismatch() };
    let condition = coerce::condition(condition.clone())?;
    if let Some(known) = condition.value() {
        return Ok(if known == true.into() { then } else { otherwise }.clone());
    }
    TypedExpr::case([vec![condition], coerce::unify(vec![then.clone(), otherwise.clone()])?].concat())
}

/// Takes a value that PIVOT lists, and its key. A float or a string is matched in its own type, and not in a wider one.
pub(super) fn listed_value(call: Call) -> Result<TypedExpr> {
    let [value, key] = &call.args[..] else { return call.mismatch() };
    if crate::spark::rules::is_spark() && key.nominal.is_numeric() {
        return coerce::cast(value.clone(), &key.nominal, coerce::OnFailure::Error);
    }
    match key.storage.is_floating() || key.storage.is_string() {
        true => coerce::cast(value.clone(), &key.storage, coerce::OnFailure::Error),
        false => Ok(value.clone()),
    }
}

pub(super) fn nullif(call: Call) -> Result<TypedExpr> {
    let [value, other] = &call.args[..] else { return call.mismatch() };
    if coerce::is_null_marker(other, value) {
        return Ok(value.clone());
    }
    let is_equal = binary(value.clone(), Operator::Eq, other.clone())?;
    let operands = vec![is_equal, TypedExpr::null(&value.storage)?, value.clone()];
    Ok(TypedExpr::apply(Operation::Case, operands)?.with_nominal_of(value))
}

pub(super) fn nvl(call: Call) -> Result<TypedExpr> {
    if call.args.len() == 2 { coalesce(call) } else { call.mismatch() }
}

/// A later value is computed only for the rows where those before it are NULL.
pub(super) fn coalesce(call: Call) -> Result<TypedExpr> {
    let [_, ..] = call.args[..] else { return call.mismatch() };
    let mut values = coerce::unify(call.args)?;
    let last = values.pop().expect("there is an argument");
    if values.is_empty() {
        return Ok(last);
    }
    let mut operands = Vec::new();
    for value in values.into_iter().flat_map(coalesced_values) {
        operands.extend([TypedExpr::apply(Operation::IsNull, vec![value.clone()])?.negated_if(true)?, value]);
    }
    operands.push(last);
    TypedExpr::case(operands)
}

/// Takes a [`coalesce`] apart. It has its operands twice, so one inside another would double in size at each level.
fn coalesced_values(value: TypedExpr) -> Vec<TypedExpr> {
    let ScalarExpr::Apply(Operation::Case, operands) = &value.scalar else { return vec![value] };
    let is_tested = |[test, it]: &[ScalarExpr; 2]| *test == scalars::not(scalars::is_null(it.clone()));
    let (pairs, [last]) = operands.as_chunks() else { return vec![value] };
    if value.is_mixed() || !pairs.iter().all(is_tested) {
        return vec![value];
    }
    let typed = TypedExpr { scalar: last.clone(), ..value.clone() };
    let own = |it: &ScalarExpr| TypedExpr {
        scalar: it.clone(),
        nodes: scalars::nodes(it).count(),
        ..typed.clone()
    };
    pairs.iter().map(|[_, it]| it).chain([last]).map(own).collect()
}

/// `greatest` or `least`.
pub(super) fn extreme(call: Call) -> Result<TypedExpr> {
    let [_, ..] = call.args[..] else { return call.mismatch() };
    let compared = coerce::unify_compared(call.args.clone())?;
    let (is_greatest, is_spark) = (call.name == "greatest", crate::spark::rules::is_spark());
    let with_signs = || coerce::in_compared_type(call.args.clone());
    if compared[0].storage.is_nested() {
        return super::arrays::extreme(
            super::arrays::of(if is_spark { with_signs()? } else { compared })?,
            is_greatest,
        );
    }
    let mut chosen = if is_spark && compared[0].storage.is_floating() {
        let kernel = if is_greatest {
            tidewater_expr::kernels::FIRST_GREATEST
        } else {
            tidewater_expr::kernels::FIRST_LEAST
        };
        TypedExpr::call(kernel.name(), with_signs()?)?.cast(&compared[0].storage)?
    } else {
        TypedExpr::call(call.name, compared.clone())?
    };
    if chosen.storage == DataType::Float64 && coerce::has_id_beside_text(&call.args) {
        return crate::guards::unrounded(chosen);
    }
    // The lengths only choose among the intervals, since they take a month for 30 days.
    if call.args.iter().any(coerce::may_have_months) {
        return TypedExpr::case(first_of_length(&chosen, compared, coerce::unify(call.args)?)?);
    }
    if !is_spark && would_round(&call.args) {
        let own_or_rounded = |(own, common): (&TypedExpr, &TypedExpr)| {
            if may_round(own, common) { common } else { own }.clone()
        };
        let numbers = Vec::from_iter(call.args.iter().zip(&compared).map(own_or_rounded));
        chosen = unless_rounded(chosen, &numbers, if is_greatest { Operator::Gt } else { Operator::Lt })?;
    }
    let is_json = compared.iter().any(|it| it.is_json);
    let chosen = TypedExpr { is_json, ..chosen.with_nominal(compared[0].nominal.clone()) };
    if !chosen.is_mixed() {
        return Ok(chosen);
    }
    let operands = first_of_length(&chosen, compared.clone(), compared).ok();
    Ok(chosen.mixed(operands.and_then(|it| TypedExpr::kind_in_case(&it))))
}

/// The extreme of some rounded numbers is the true one if it is among the `numbers`, and none of those lies `beyond` it.
fn unless_rounded(chosen: TypedExpr, numbers: &[TypedExpr], beyond: Operator) -> Result<TypedExpr> {
    let any = |operator| {
        numbers.iter().try_fold(TypedExpr::constant(false)?, |any, number| {
            let holds = crate::operators::binary(number.clone(), operator, chosen.clone())?;
            any.binary(Operator::Or, holds.binary(Operator::IsNotDistinctFrom, TypedExpr::constant(true)?)?)
        })
    };
    let is_wrong = any(beyond)?.binary(Operator::Or, any(Operator::IsNotDistinctFrom)?.negated_if(true)?)?;
    crate::guards::unless(is_wrong, LOST_PLACES, chosen)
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

/// Makes one value of several, such that two results are equal exactly when no field is distinct.
pub(super) fn tuple(call: Call) -> Result<TypedExpr> {
    let [_, _, ..] = call.args[..] else { return call.mismatch() };
    let mut fields = call.args.into_iter().map(TypedExpr::comparable);
    let first = fields.next().expect("a tuple has fields")?;
    fields.try_fold(first, |earlier, field| TypedExpr::call(kernels::PAIR.name(), vec![earlier, field?]))
}

/// Like [`tuple()`], but the result is NULL if any field is.
pub(super) fn tuple_without_nulls(call: Call) -> Result<TypedExpr> {
    let mut operands = Vec::new();
    for field in &call.args {
        operands.push(TypedExpr::apply(Operation::IsNull, vec![field.clone()])?);
        operands.push(TypedExpr::null(&DataType::Binary)?);
    }
    operands.push(tuple(call)?);
    TypedExpr::apply(Operation::Case, operands)
}
