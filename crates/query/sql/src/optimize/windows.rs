//! Pushes filters through windows, gives a window its top N, and merges windows that can share their partitions.

use datafusion_common::ScalarValue;
use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::{Frame, PartitionTop, WindowFunction, WindowSpec};

use super::filters::Pushdown;
use crate::algebra::{Columns, Rel, Term, Window, scalars};

/// Returns the optimized form of a window with a filter of `terms` above it.
pub fn push(pushdown: &mut Pushdown, mut window: Window, terms: Vec<Term>) -> Rel {
    let terms = take_top(&mut window, terms);
    let partition = pushdown.without_floats(window.spec.partition.iter().copied());
    let (below, above) = pushdown.divide(terms, &partition, false);
    pushdown.push_into(&mut window.input, below);
    merge_with_input(&mut window);
    Rel::Window(window.into()).filter(above)
}

/// Takes over the calls of a window below, if one pass over each partition can compute those too.
fn merge_with_input(upper: &mut Window) {
    let mut reads = Columns::from_iter(upper.ties.iter().copied());
    upper.spec.for_each_column(|column| reads.extend([*column]));
    let mut below = &mut upper.input;
    while let Rel::Map { input, definitions } = below {
        reads.extend(definitions.iter().flat_map(|it| scalars::reads(&it.scalar)));
        below = input;
    }
    let Rel::Window(lower) = below else { return };
    let partition =
        |spec: &WindowSpec| spec.top.is_none().then(|| Columns::from_iter(spec.partition.iter().copied()));
    if partition(&upper.spec).is_none_or(|keys| Some(keys) != partition(&lower.spec))
        || lower.columns.iter().any(|column| reads.contains(column))
        || !(upper.ties.is_empty() || lower.ties.is_empty() || upper.ties == lower.ties)
    {
        return;
    }
    if takes_any_order(&upper.spec) {
        upper.spec.order.clone_from(&lower.spec.order);
    } else if !takes_any_order(&lower.spec) && lower.spec.order != upper.spec.order {
        return;
    }
    upper.spec.calls.append(&mut lower.spec.calls);
    upper.columns.append(&mut lower.columns);
    upper.ties.append(&mut lower.ties);
    *below = std::mem::take(&mut lower.input);
}

fn takes_any_order(spec: &WindowSpec) -> bool {
    use WindowFunction::{Aggregate, Percentile};
    spec.calls.iter().all(|it| {
        it.frame == Frame::WHOLE_PARTITION && matches!(it.function, Aggregate(_) | Percentile { .. })
    })
}

/// Lets a window keep only the first rows of each partition, if a term bounds their rank. Returns the terms that remain.
fn take_top(window: &mut Window, mut terms: Vec<Term>) -> Vec<Term> {
    let top_of = |term: &Term| {
        let (rank, symbol, bound) = match scalars::as_binary(&term.scalar)? {
            (bound, ">", ScalarExpr::Column(rank)) => (rank, "<", bound),
            (bound, ">=", ScalarExpr::Column(rank)) => (rank, "<=", bound),
            (bound, symbol @ "=", ScalarExpr::Column(rank))
            | (ScalarExpr::Column(rank), symbol @ ("<" | "<=" | "="), bound) => (rank, symbol, bound),
            _ => return None,
        };
        let call = &window.spec.calls[window.columns.iter().position(|column| column == rank)?];
        let WindowFunction::Ranking(ranking) = call.function else { return None };
        let ScalarValue::Int64(Some(bound)) = scalars::as_literal(bound)? else { return None };
        let limit = u64::try_from(bound.saturating_sub((symbol == "<").into())).ok().filter(|&it| it > 0)?;
        Some((PartitionTop { ranking, limit }, symbol != "=" || limit == 1))
    };
    if window.spec.top.is_none()
        && window.spec.calls.iter().all(|call| call.function.is_ranking())
        && let Some((position, (top, is_exact))) =
            terms.iter().enumerate().find_map(|(at, it)| Some((at, top_of(it)?)))
    {
        window.spec.top = Some(top);
        if is_exact {
            terms.remove(position);
        }
    }
    terms
}
