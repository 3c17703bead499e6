//! Unnesting: turns a join whose right side reads columns of its left side into ordinary operators.
//!
//! Most subqueries refer to the enclosing query only in filters, which `pull_up` moves into the join. All others get the
//! general method of Neumann and Kemper ("Unnesting Arbitrary Queries", 2015), which is in `domain`. Subqueries are
//! unnested from the inside out, so the columns of queries further out stay free for now.

mod domain;
mod pull_up;

use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use crate::algebra::scalars::{self, Definitions};
use crate::algebra::{Columns, Function, Join, Plan, Rel, Term};

/// `guard` is true for the left rows whose outcome is needed. Nothing fails for the others.
pub fn join(plan: &mut Plan, mut join: Join, guard: Option<Term>) -> Rel {
    let outer = outer_columns(&join.left, &join.right);
    let mut terms = if outer.is_empty() {
        Vec::new()
    } else if let Some((right, terms)) = pull_up::filters(plan, &join.right, &outer) {
        join.right = right;
        terms
    } else {
        domain::push_into(plan, &mut join, &outer, guard.clone())
    };
    terms.append(&mut join.terms);
    let can_fail = join.kind == JoinType::Single || terms.iter().any(|term| term.can_fail);
    join.terms = guard.filter(|_| can_fail).into_iter().chain(terms).collect();
    join.into()
}

/// Joins a subquery that may have at most one row for each left row. `value` is an expression over the columns of both.
/// Returns the join, and that expression over it.
pub fn join_row(
    plan: &mut Plan,
    left: Rel,
    right: Rel,
    value: ScalarExpr,
    guard: Option<Term>,
) -> (Rel, ScalarExpr) {
    let kind = if right.has_at_most_one_row() { JoinType::Left } else { JoinType::Single };
    let (right, value) = without_empty_group(&left, &right, &value).unwrap_or((right, value));
    (join(plan, Join::new(kind, left, right, Vec::new()), guard), value)
}

fn outer_columns(left: &Rel, right: &Rel) -> Columns {
    &right.free_columns() & &left.columns()
}

/// An aggregate without GROUP BY has a row even if no row matches. Once it groups by the outer columns, that row is missing.
/// A left join gives NULLs for it, which is right for all but the counts. So if the subquery only computes a value from such
/// an aggregate, this returns the aggregate, and the value with a zero for each missing count.
fn without_empty_group(left: &Rel, mut right: &Rel, value: &ScalarExpr) -> Option<(Rel, ScalarExpr)> {
    let mut definitions = Definitions::new();
    while let Rel::Map { input, definitions: more } = right {
        definitions.extend(more.iter().map(|it| (it.column, it.scalar.clone())));
        right = input;
    }
    let Rel::Aggregate(aggregate) = right else { return None };
    // A bitmap of no rows is empty, and not NULL. The general method computes it.
    let is_bitmap = |call: &crate::algebra::Call| matches!(call.function, Function::Plain(it) if it.name().contains("bitmap") && !it.name().contains("count"));
    if aggregate.calls.iter().any(is_bitmap)
        || !right.has_at_most_one_row()
        || outer_columns(left, right).is_empty()
    {
        return None;
    }
    let mut value = scalars::inline(value, &definitions)?;
    for call in &aggregate.calls {
        if matches!(call.function, Function::Plain(function) if function.name().contains("count")) {
            let count = ScalarExpr::Column(call.column);
            value = scalars::substitute(
                &value,
                &count,
                &scalars::coalesce(count.clone(), scalars::literal(0_i64)),
            );
        }
    }
    let mut aggregate = aggregate.clone();
    aggregate.may_omit_empty_group = true;
    Some((Rel::Aggregate(aggregate), value))
}
