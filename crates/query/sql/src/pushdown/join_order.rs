//! Chooses the order of the joins, finds their keys, and places each filter as early as possible.
//!
//! Joins keep the order in which they were written, except that one with equal keys goes before one that would pair
//! every row with every other. A condition on a dimension alone filters that dimension before it is loaded.

use std::collections::{HashMap, HashSet};

use datafusion_common::Result;
use datafusion_expr::utils::split_conjunction_owned;
use datafusion_expr::{BinaryExpr, Expr, Operator};
use tidewater_expr::JoinKind;

use super::rows::{Input, JoinedRows, Rows, define};

/// One term of an AND, with the position of the filter that it came from.
pub type Conjunct = (usize, Expr);

pub struct JoinStep {
    pub kind: JoinKind,
    pub dimension: Rows,
    /// The dimension's `columns`, as the later operators know them.
    pub inputs: Vec<Input>,
    pub mark: Option<Input>,
    /// Each pair has an expression over the earlier inputs, and one over the dimension's own.
    pub keys: Vec<(Expr, Expr)>,
    pub condition: Option<Expr>,
    /// The filters that can be applied once this join has added its inputs.
    pub filters: Vec<Expr>,
}

type Names = HashSet<String>;

pub fn conjuncts(filters: Vec<Expr>) -> Vec<Conjunct> {
    let split =
        |(position, filter)| split_conjunction_owned(filter).into_iter().map(move |term| (position, term));
    filters.into_iter().enumerate().flat_map(split).collect()
}

/// Removes the conjuncts that `is_wanted` selects. Those that came from one filter are joined again.
pub fn take_filters(conjuncts: &mut Vec<Conjunct>, is_wanted: impl Fn(&Expr) -> bool) -> Vec<Expr> {
    let taken = Vec::from_iter(conjuncts.extract_if(.., |(_, term)| is_wanted(term)));
    let filters = taken.chunk_by(|a, b| a.0 == b.0);
    filters.filter_map(|terms| terms.iter().map(|(_, term)| term.clone()).reduce(Expr::and)).collect()
}

/// Returns the filters that read only the source's `inputs`, and the joins in their order.
pub fn order_joins(
    inputs: &[Input],
    mut joins: Vec<JoinedRows>,
    filters: Vec<Expr>,
) -> Result<(Vec<Expr>, Vec<JoinStep>)> {
    if joins.is_empty() {
        return Ok((filters, Vec::new()));
    }
    let mut pending = conjuncts(filters);
    let mut available = names_of(inputs);
    let source_filters = take_filters(&mut pending, |term| reads_only(term, &available));
    let mut steps = Vec::new();
    while !joins.is_empty() {
        // The first join reads only inputs that came before it, so it is always possible.
        let next = joins.iter().position(|join| is_ready(join, &pending, &available)).unwrap_or(0);
        let mut step = into_step(joins.remove(next), &mut pending, &available)?;
        available.extend(step.inputs.iter().chain(&step.mark).map(|input| input.name.clone()));
        step.filters = take_filters(&mut pending, |term| reads_only(term, &available));
        steps.push(step);
    }
    assert!(pending.is_empty(), "after the last join, every input is available");
    Ok((source_filters, steps))
}

fn is_ready(join: &JoinedRows, pending: &[Conjunct], available: &Names) -> bool {
    let own = names_of(&join.inputs);
    match join.kind {
        JoinKind::Inner => pending.iter().any(|(_, term)| as_key(term, available, &own).is_some()),
        _ => join
            .conditions
            .iter()
            .flat_map(Expr::column_refs)
            .all(|it| available.contains(&it.name) || own.contains(&it.name)),
    }
}

fn into_step(join: JoinedRows, pending: &mut Vec<Conjunct>, available: &Names) -> Result<JoinStep> {
    let JoinedRows { kind, mut dimension, inputs, conditions, mark } = join;
    let own = names_of(&inputs);
    let mut own_conditions = Vec::from_iter(conditions.into_iter().map(|term| (0, term)));
    // What an inner join does not use as a key or to filter its dimension stays a filter, and is tested after it.
    let terms = if kind == JoinKind::Inner { pending } else { &mut own_conditions };
    let mut keys = Vec::new();
    terms.retain(|(_, term)| {
        // The value that IN looks for is its key even if it is a constant.
        let key = if kind == JoinKind::In { as_equality(term) } else { as_key(term, available, &own) };
        keys.extend(key.map(|(probe, build)| (probe.clone(), build.clone())));
        key.is_none()
    });
    let filters = take_filters(terms, |term| reads_only(term, &own));

    let definitions: HashMap<_, _> =
        inputs.iter().map(|input| input.name.as_str()).zip(dimension.columns.clone()).collect();
    for filter in filters {
        dimension.filters.push(define(filter, &definitions)?);
    }
    let keys = keys
        .into_iter()
        .map(|(probe, build)| Ok((probe, define(build, &definitions)?)))
        .collect::<Result<_>>()?;
    let condition = own_conditions.into_iter().map(|(_, term)| term).reduce(Expr::and);
    Ok(JoinStep { kind, dimension, inputs, mark, keys, condition, filters: Vec::new() })
}

fn as_equality(term: &Expr) -> Option<(&Expr, &Expr)> {
    match term {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => Some((left, right)),
        _ => None,
    }
}

/// The two sides of an equality between the `probe` inputs and the `build` inputs, in that order.
fn as_key<'a>(term: &'a Expr, probe: &Names, build: &Names) -> Option<(&'a Expr, &'a Expr)> {
    let (left, right) = as_equality(term)?;
    let is_over = |expr: &Expr, names| expr.any_column_refs() && reads_only(expr, names);
    [(left, right), (right, left)]
        .into_iter()
        .find(|(one, other)| is_over(one, probe) && is_over(other, build))
}

pub fn reads_only(expr: &Expr, names: &Names) -> bool {
    expr.column_refs().iter().all(|column| names.contains(&column.name))
}

fn names_of(inputs: &[Input]) -> Names {
    inputs.iter().map(|input| input.name.clone()).collect()
}
