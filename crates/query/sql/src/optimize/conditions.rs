//! What follows from a condition: its terms, the terms that an OR implies, and the NULLs that it rejects.

use tidewater_expr::kernels::{
    DECIMAL_ADD, DECIMAL_DIVIDE, DECIMAL_MULTIPLY, DECIMAL_SUBTRACT, DIVIDE, Kernel,
};
use tidewater_expr::{Operation, ScalarExpr};

use crate::algebra::scalars::{self, AND, DISTINCT, NOT_DISTINCT, OR, split};
use crate::algebra::{Columns, Plan, Term};

const ARITHMETIC: [Kernel; 5] = [DIVIDE, DECIMAL_ADD, DECIMAL_SUBTRACT, DECIMAL_MULTIPLY, DECIMAL_DIVIDE];

/// Splits each AND, and takes the terms that all alternatives of an OR have out of it. So `a.k = b.k AND x OR a.k = b.k
/// AND y` gives a join its key.
pub fn normalized(plan: &Plan, terms: Vec<Term>) -> Vec<Term> {
    let mut result: Vec<Term> = Vec::new();
    for term in terms {
        for scalar in split(&term.scalar, AND).into_iter().flat_map(|part| factored(plan, part)) {
            if scalars::as_literal(&scalar) != Some(true.into())
                && result.iter().all(|it| it.scalar != scalar)
            {
                let can_fail = term.can_fail && plan.can_fail(&scalar);
                result.push(Term { scalar, text: term.text.clone(), can_fail });
            }
        }
    }
    result
}

fn factored(plan: &Plan, condition: &ScalarExpr) -> Vec<ScalarExpr> {
    if let Some(positive) = negated(condition).and_then(negated) {
        return factored(plan, positive);
    }
    let mut alternatives = alternatives_of(condition);
    let mut common = alternatives[0].clone();
    common.retain(|term| alternatives.iter().all(|terms| terms.contains(term)) && !plan.can_fail(term));
    if alternatives.len() == 1 || common.is_empty() {
        return vec![condition.clone()];
    }
    alternatives.iter_mut().for_each(|terms| terms.retain(|term| !common.contains(term)));
    common.into_iter().cloned().chain(any_of(alternatives)).collect()
}

pub fn negated(condition: &ScalarExpr) -> Option<&ScalarExpr> {
    if let ScalarExpr::Apply(Operation::Not, operands) = condition { operands.first() } else { None }
}

/// The terms of each alternative of an OR.
fn alternatives_of(condition: &ScalarExpr) -> Vec<Vec<&ScalarExpr>> {
    split(condition, OR).into_iter().map(|alternative| split(alternative, AND)).collect()
}

/// Returns `None` if an alternative has no terms, so that the condition always holds.
fn any_of(alternatives: Vec<Vec<&ScalarExpr>>) -> Option<ScalarExpr> {
    let all = |terms: Vec<&ScalarExpr>| {
        (!terms.is_empty()).then(|| scalars::all(terms.into_iter().cloned().collect()))
    };
    alternatives.into_iter().map(all).collect::<Option<_>>().map(scalars::any)
}

/// Returns a term over `columns` that cannot fail, and that holds wherever `term` holds or fails. It can drop rows early for
/// a term that has to stay where it is.
pub fn implied(plan: &Plan, term: &Term, columns: &Columns) -> Option<Term> {
    if term.reads().is_disjoint(columns) {
        return None;
    }
    if term.reads_only(columns) {
        return Some(if term.can_fail { term.weakened() } else { term.clone() });
    }
    let mut alternatives = alternatives_of(&term.scalar);
    for terms in &mut alternatives {
        terms.retain(|term| scalars::reads(term).is_subset(columns) && !plan.can_fail(term));
    }
    any_of(alternatives).map(|scalar| Term::total(scalar, format!("part of {}", term.text)))
}

/// If a term reads nothing but `value`, returns what it says about an equal value.
pub fn transferred(term: &Term, value: &ScalarExpr, equal: &ScalarExpr) -> Option<Term> {
    let scalar = scalars::substitute(&term.scalar, value, equal);
    let is_about_value = !term.can_fail
        && term.reads() == scalars::reads(value)
        && scalars::reads(&scalar) == scalars::reads(equal);
    is_about_value.then(|| Term::total(scalar, &term.text))
}

/// Whether a condition drops every row in which all of `columns` are NULL.
pub fn rejects_nulls(condition: &ScalarExpr, columns: &Columns) -> bool {
    match (scalars::as_binary(condition), negated(condition)) {
        (Some((left, AND, right)), _) => rejects_nulls(left, columns) || rejects_nulls(right, columns),
        (Some((left, OR, right)), _) => rejects_nulls(left, columns) && rejects_nulls(right, columns),
        (_, Some(ScalarExpr::Apply(Operation::IsNull, value))) => is_null_with(&value[0], columns),
        _ => is_null_with(condition, columns),
    }
}

fn is_null_with(value: &ScalarExpr, columns: &Columns) -> bool {
    use Operation::*;
    match value {
        ScalarExpr::Column(column) => columns.contains(column),
        ScalarExpr::Apply(Binary(symbol), operands)
            if ![AND, OR, DISTINCT, NOT_DISTINCT].contains(&symbol.as_str()) =>
        {
            operands.iter().any(|operand| is_null_with(operand, columns))
        }
        ScalarExpr::Apply(Not | In | Cast(_) | TryCast(_) | Canonical, operands) => {
            is_null_with(&operands[0], columns)
        }
        ScalarExpr::Apply(Call(name), operands) if ARITHMETIC.iter().any(|kernel| kernel.name() == name) => {
            operands[..2].iter().any(|operand| is_null_with(operand, columns))
        }
        _ => false,
    }
}
