//! Chooses the order of the joins, finds their keys, and places each filter as early as possible.
//!
//! Joins keep the order in which they were written, except that one with equal keys goes before one that would pair
//! every row with every other. A condition on a dimension alone filters that dimension before it is loaded. A
//! condition that can fail is not moved ahead of those that were written before it. It still drops the rows
//! for which it is sure to be false early, and is then tested again in its place.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::DataType;
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::utils::split_conjunction_owned;
use datafusion_expr::{BinaryExpr, Expr, Operator, lit, when};
use tidewater_expr::JoinKind;

use super::rows::{Input, JoinedRows, Rows, define};
use crate::guards::{fails, guarded, guarded_key, select_guards};
use crate::lower::{ExprLowerer, typed_literal};

/// One term of an AND.
pub struct Conjunct {
    /// The position of the filter that it came from.
    filter: usize,
    term: Expr,
    can_fail: bool,
}

impl Conjunct {
    /// Whether this must be tested before a conjunct that was written after it. The keys in a join's ON do not guard
    /// the filters above that join.
    fn guards(&self, later: &Self) -> bool {
        let is_key = as_equality(&self.term)
            .is_some_and(|(left, right)| left.any_column_refs() && right.any_column_refs());
        later.can_fail && (self.filter == later.filter || !is_key)
    }
}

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

type Key = (Expr, Expr);
type Names = HashSet<String>;

pub fn conjuncts(filters: Vec<Expr>, lowerer: &ExprLowerer) -> Vec<Conjunct> {
    let split = |(filter, condition)| {
        let conjunct = move |term| Conjunct { filter, can_fail: lowerer.can_fail(&term), term };
        split_conjunction_owned(condition).into_iter().map(conjunct)
    };
    filters.into_iter().enumerate().flat_map(split).collect()
}

/// Removes the conjuncts that `is_wanted` selects, unless one that stays guards them. Those that came from one filter
/// are joined again.
pub fn take_filters(conjuncts: &mut Vec<Conjunct>, is_wanted: impl Fn(&Expr) -> bool) -> Vec<Expr> {
    let mut taken = Vec::new();
    for conjunct in std::mem::take(conjuncts) {
        if is_wanted(&conjunct.term) && !conjuncts.iter().any(|earlier| earlier.guards(&conjunct)) {
            taken.push(conjunct);
        } else {
            conjuncts.push(conjunct);
        }
    }
    let filters = taken.chunk_by(|a, b| a.filter == b.filter);
    filters.filter_map(|terms| terms.iter().map(|it| it.term.clone()).reduce(Expr::and)).collect()
}

/// Like [`take_filters`], for the conjuncts that read only `inputs`. Those that must stay are copied, in a form that keeps
/// the rows for which they fail. So they prune files and shrink a dimension all the same.
fn take_early_filters(conjuncts: &mut Vec<Conjunct>, inputs: &Names) -> Vec<Expr> {
    let mut filters = take_filters(conjuncts, |term| reads_only(term, inputs));
    let waiting = conjuncts.iter().filter(|it| it.term.any_column_refs() && reads_only(&it.term, inputs));
    let copies = waiting.map(|it| fails(it.term.clone()).or(it.term.clone()));
    let last = filters.pop().into_iter().chain(copies).reduce(Expr::and);
    filters.extend(last);
    filters
}

/// Returns the filters that read only the source's `inputs`, and the joins in their order.
pub fn order_joins(
    lowerer: &ExprLowerer,
    inputs: &[Input],
    mut joins: Vec<JoinedRows>,
    filters: Vec<Expr>,
) -> Result<(Vec<Expr>, Vec<JoinStep>)> {
    if joins.is_empty() {
        return Ok((filters, Vec::new()));
    }
    let mut pending = conjuncts(filters, lowerer);
    let mut available = names_of(inputs);
    let source_filters = take_early_filters(&mut pending, &available);
    let mut steps = Vec::new();
    while !joins.is_empty() {
        // The first join reads only inputs that came before it, so it is always possible.
        let next = joins.iter().position(|join| is_ready(join, &pending, &available)).unwrap_or(0);
        let (checks, mut step) = into_steps(lowerer, joins.remove(next), &mut pending, &available)?;
        available.extend(step.inputs.iter().chain(&step.mark).map(|input| input.name.clone()));
        step.filters = take_filters(&mut pending, |term| reads_only(term, &available));
        steps.extend(checks.into_iter().chain([step]));
    }
    assert!(pending.is_empty(), "after the last join, every input is available");
    Ok((source_filters, steps))
}

fn is_ready(join: &JoinedRows, pending: &[Conjunct], available: &Names) -> bool {
    let own = names_of(&join.inputs);
    match join.kind {
        JoinKind::Inner => pending.iter().any(|it| as_key(&it.term, available, &own).is_some()),
        _ => join
            .conditions
            .iter()
            .flat_map(Expr::column_refs)
            .all(|it| available.contains(&it.name) || own.contains(&it.name)),
    }
}

/// Returns the joins that run a join's [`KeyCheck`]s, and then the join itself.
fn into_steps(
    lowerer: &ExprLowerer,
    join: JoinedRows,
    pending: &mut Vec<Conjunct>,
    available: &Names,
) -> Result<(Vec<JoinStep>, JoinStep)> {
    let JoinedRows { kind, mut dimension, inputs, conditions, mark } = join;
    let own = names_of(&inputs);
    let mut own_conditions = conjuncts(Vec::from_iter(conditions.into_iter().reduce(Expr::and)), lowerer);
    // What an inner join does not use as a key or to filter its dimension stays a filter, and is tested after it.
    let terms = if kind == JoinKind::Inner { pending } else { &mut own_conditions };
    let filters = if kind == JoinKind::In { Vec::new() } else { take_early_filters(terms, &own) };
    let (keys, checks) = take_keys(lowerer, terms, kind, [available, &own])?;

    let definitions: HashMap<_, _> =
        inputs.iter().map(|input| input.name.as_str()).zip(dimension.columns.clone()).collect();
    for filter in filters {
        dimension.filters.push(define(filter, &definitions)?);
    }
    let keys: Vec<_> = keys
        .into_iter()
        .map(|(probe, build)| Ok((probe, define(build, &definitions)?)))
        .collect::<Result<_>>()?;
    let checks = checks.into_iter().map(|check| check.into_step(&dimension, &inputs, &keys, &definitions));
    let checks = checks.collect::<Result<_>>()?;
    let condition = own_conditions.into_iter().map(|it| it.term).reduce(Expr::and);
    Ok((checks, JoinStep { kind, dimension, inputs, mark, keys, condition, filters: Vec::new() }))
}

/// Fails the job if one side of a key fails for a pair of rows that passes the key's guards.
///
/// A key is computed before any pair exists. So if it has guards that read both sides, it is NULL where it fails. The rows
/// for which that happens, normally none, are paired by a mark join of their own, which computes it again.
struct KeyCheck {
    is_probe: bool,
    /// A condition that computes that side of the key, and is never true.
    computation: Expr,
    /// The keys that precede this one guard it.
    earlier_keys: usize,
    other_guards: Vec<Expr>,
}

impl KeyCheck {
    fn into_step(
        self,
        dimension: &Rows,
        inputs: &[Input],
        keys: &[Key],
        definitions: &HashMap<&str, Expr>,
    ) -> Result<JoinStep> {
        let mut dimension = dimension.clone();
        let mut keys = keys[..self.earlier_keys].to_vec();
        let has_failed = fails(self.computation.clone());
        if self.is_probe {
            keys.push((when(has_failed, lit(true)).end()?, lit(true)));
        } else {
            dimension.filters.push(define(has_failed, definitions)?);
        }
        let condition = guarded(self.other_guards, self.computation)?;
        let is_read = |input: &Input| condition.column_refs().iter().any(|it| it.name == input.name);
        let columns = inputs.iter().cloned().zip(std::mem::take(&mut dimension.columns));
        let (inputs, columns) = columns.filter(|(input, _)| is_read(input)).unzip();
        dimension.columns = columns;
        let mark =
            Input { name: "the check of a join key".into(), storage: DataType::Boolean, nominal: None };
        Ok(JoinStep {
            kind: JoinKind::Exists,
            dimension,
            inputs,
            mark: Some(mark),
            keys,
            condition: Some(condition),
            filters: Vec::new(),
        })
    }
}

/// Removes the equalities that become the keys of a join. `sides` has the probe's inputs, and then the dimension's.
///
/// A key is computed for every row. So each side of one that can fail gets the guards that read only that side, and a
/// [`KeyCheck`] if others read both. If a guard needs a later join, the equality waits for it, unless this join would then
/// pair every row with every other.
fn take_keys(
    lowerer: &ExprLowerer,
    terms: &mut Vec<Conjunct>,
    kind: JoinKind,
    sides: [&Names; 2],
) -> Result<(Vec<Key>, Vec<KeyCheck>)> {
    let both = sides[0] | sides[1];
    let mut keys = Vec::new();
    let mut checks = Vec::new();
    let mut key_terms: Vec<Conjunct> = Vec::new();
    for conjunct in std::mem::take(terms) {
        // The value that IN looks for is its key even if it is a constant.
        let key = match kind {
            JoinKind::In => as_equality(&conjunct.term),
            _ => as_key(&conjunct.term, sides[0], sides[1]),
        };
        let guards = Vec::from_iter(terms.iter().filter(|it| it.guards(&conjunct)).map(|it| &it.term));
        let needs_later_join = guards.iter().any(|it| !reads_only(it, &both));
        let Some((probe, build)) = key.filter(|_| keys.is_empty() || !needs_later_join) else {
            terms.push(conjunct);
            continue;
        };
        let can_fail = |it: &Expr| lowerer.can_fail(it);
        let pair_guards = select_guards(guards.iter().copied(), |it| reads_only(it, &both), can_fail);
        let needs_check = key_terms.iter().any(|it| it.guards(&conjunct))
            || pair_guards.iter().any(|it| sides.iter().all(|side| !reads_only(it, side)));
        let mut side = |value: &Expr, other: &Expr, is_probe: bool| {
            let is_own = |it: &Expr| reads_only(it, sides[usize::from(!is_probe)]);
            let own = guarded_key(select_guards(guards.iter().copied(), is_own, can_fail), value.clone())?;
            if !needs_check {
                return Ok(own);
            }
            // The comparison adds the cast to the keys' common type.
            let other = lowerer.typed(other)?;
            let null = typed_literal(ScalarValue::try_from(&other.storage)?, &other.nominal);
            if !can_fail(&value.clone().eq(null.clone())) {
                return Ok(own);
            }
            let computation = own.clone().eq(null);
            let key = guarded([!fails(computation.clone())], own);
            checks.push(KeyCheck {
                is_probe,
                computation,
                earlier_keys: keys.len(),
                other_guards: pair_guards.clone(),
            });
            key
        };
        let key = (side(probe, build, true)?, side(build, probe, false)?);
        keys.push(key);
        key_terms.push(conjunct);
    }
    Ok((keys, checks))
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
