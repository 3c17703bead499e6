//! Pushes filters through the joins that are not inner joins, and simplifies those joins by them.

use arrow::datatypes::DataType;
use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use super::conditions::{normalized, rejects_nulls, transferred};
use super::filters::Pushdown;
use super::{keys, needed_groups, needed_keys};
use crate::algebra::{Definition, Join, Plan, Rel, Term, scalars};

/// A null-aware join with no other key must broadcast its right side. Beyond this size, two more scans of that cost less.
const MAX_NULL_AWARE_ROWS: f64 = 200_000.0;

/// Returns the optimized form of a join with a filter of `terms` above it.
pub fn push(pushdown: &mut Pushdown, mut join: Join, mut terms: Vec<Term>) -> Rel {
    if let Some(mark) = mark_to_filter(&mut join, &mut terms) {
        return pushdown.push(Rel::from(join).map(vec![mark]), terms);
    }
    if drop_outer_side(&mut join, &terms) {
        return pushdown.push(join.into(), terms);
    }
    if join.kind == JoinType::NullAwareMark
        && join.terms.is_empty()
        && pushdown.estimator.of(pushdown.plan, &join.right).rows > MAX_NULL_AWARE_ROWS
    {
        let shuffled = without_null_awareness(pushdown.plan, join);
        return pushdown.push(shuffled, terms);
    }
    join.terms = normalized(pushdown.plan, join.terms);
    keys::of_other_join(pushdown, &mut join);
    let [left, right] = [&join.left, &join.right].map(Rel::columns);
    let mut on_left = Vec::new();
    let mut on_right = Vec::new();
    if join.kind != JoinType::Full {
        (on_left, terms) =
            pushdown.divide(terms, &left, matches!(join.kind, JoinType::Semi | JoinType::Anti));
        (on_right, join.terms) = pushdown.divide(join.terms, &right, true);
        // What holds for the key of every left row also holds for that of every right row that matters.
        let own_filter = if let Rel::Filter { terms, .. } = &join.left { &terms[..] } else { &[] };
        for key in join.terms.iter().filter(|term| !term.can_fail) {
            let Some((left_key, _, right_key)) = scalars::as_key(&key.scalar, &left, &right) else {
                continue;
            };
            // A bare float matches one with other bits, which a term could tell from it.
            if scalars::as_column(left_key).is_some_and(|it| pushdown.plan.has_floats(it)) {
                continue;
            }
            on_right.extend(
                on_left.iter().chain(own_filter).filter_map(|it| transferred(it, left_key, right_key)),
            );
        }
    }
    pushdown.push_into(&mut join.left, on_left);
    pushdown.push_into(&mut join.right, on_right);
    if !matches!(join.kind, JoinType::Full | JoinType::NullAwareMark) {
        needed_groups::restrict(pushdown, &mut join.left, &mut join.right, &join.terms);
    }
    needed_keys::restrict(pushdown, &mut join);
    sink(pushdown, join).filter(terms)
}

/// Turns a mark join into a semi or an anti join, if a term tests just its mark. Returns the value that the mark then has.
fn mark_to_filter(join: &mut Join, terms: &mut Vec<Term>) -> Option<Definition> {
    let column = join.mark.filter(|_| join.kind == JoinType::Mark)?;
    let mark = ScalarExpr::Column(column);
    let position =
        terms.iter().position(|term| term.scalar == mark || term.scalar == scalars::not(mark.clone()))?;
    let has_match = terms.remove(position).scalar == mark;
    join.kind = if has_match { JoinType::Semi } else { JoinType::Anti };
    join.mark = None;
    Some(Definition { column, scalar: scalars::literal(has_match) })
}

/// Returns a plain mark join, which can be shuffled. Two constant subqueries tell whether a row without a match gets NULL.
fn without_null_awareness(plan: &mut Plan, mut join: Join) -> Rel {
    let [value, listed] = join.compared.take().expect("a null-aware join compares two columns");
    let mut has_row = |must_be_null: bool, name: &str| {
        let (rows, copied) = plan.duplicate(&mut join.right);
        let is_null = Term::total(scalars::is_null(ScalarExpr::Column(copied.of(listed))), name);
        let found = rows.filter(Vec::from_iter(must_be_null.then_some(is_null))).first_rows(1);
        scalars::not(scalars::is_null(plan.add_constant(
            found,
            scalars::literal(true),
            name,
            DataType::Boolean,
        )))
    };
    let compares_null = scalars::any(vec![
        scalars::all(vec![
            scalars::is_null(ScalarExpr::Column(value)),
            has_row(false, "the subquery has a row"),
        ]),
        has_row(true, "the subquery has a NULL"),
    ]);
    let has_match = plan.add_column("has match", DataType::Boolean);
    let column = join.mark.replace(has_match).expect("a null-aware join has a mark");
    let unknown = scalars::all(vec![compares_null, scalars::literal(None::<bool>)]);
    join.kind = JoinType::Mark;
    join.terms.push(plan.comparison(value, scalars::EQUALS, listed));
    Rel::from(join)
        .map(vec![Definition { column, scalar: scalars::any(vec![ScalarExpr::Column(has_match), unknown]) }])
}

/// Stops preserving a side whose unmatched rows a term would drop. Returns whether it has.
pub fn drop_outer_side(join: &mut Join, terms: &[Term]) -> bool {
    let needs = |side: &Rel| {
        let columns = side.columns();
        terms.iter().any(|term| rejects_nulls(&term.scalar, &columns))
    };
    match join.kind {
        JoinType::Left if needs(&join.right) => join.kind = JoinType::Inner,
        JoinType::Full if needs(&join.left) => join.kind = JoinType::Left,
        JoinType::Full if needs(&join.right) => {
            join.kind = JoinType::Left;
            std::mem::swap(&mut join.left, &mut join.right);
        }
        _ => return false,
    }
    true
}

/// A semi or an anti join is a filter, though a costly one. So it moves down to an input of another join if that input is no
/// larger than the join's result, or if it is likely to drop most of that input.
pub fn sink(pushdown: &Pushdown, mut join: Join) -> Rel {
    const SELECTIVE_RATIO: f64 = 10.0;
    /// Each step estimates all that is below it, so a chain of such joins would take the cube of its length.
    const MAX_OPERATORS_BELOW: usize = 256;
    if !matches!(join.kind, JoinType::Semi | JoinType::Anti)
        || join.terms.iter().any(|term| term.can_fail)
        || join.left.operators().nth(MAX_OPERATORS_BELOW).is_some()
    {
        return join.into();
    }
    let rows_of = |rel: &Rel| pushdown.estimator.of(pushdown.plan, rel).rows;
    let read = &Term::all(&join.terms).reads() - &join.right.columns();
    let mut below = std::mem::take(&mut join.left);
    let result_rows = rows_of(&below);
    let inputs = match &mut below {
        Rel::Map { input, .. } => vec![&mut **input],
        Rel::Join(other) => match other.kind {
            JoinType::Inner => vec![&mut other.left, &mut other.right],
            JoinType::Full => Vec::new(),
            _ => vec![&mut other.left],
        },
        _ => Vec::new(),
    };
    let is_better = |rows: f64| {
        rows <= result_rows || join.kind == JoinType::Semi && rows > SELECTIVE_RATIO * rows_of(&join.right)
    };
    match inputs.into_iter().find(|input| read.is_subset(&input.columns()) && is_better(rows_of(input))) {
        Some(input) => input.update(|left| sink(pushdown, Join { left, ..join })),
        None => return Join { left: below, ..join }.into(),
    }
    below
}
