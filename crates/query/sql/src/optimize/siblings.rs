//! Computes several aggregations without keys in one pass, if they read the same tables and differ only in their filters.
//!
//! `(SELECT count(*) FROM t WHERE a), (SELECT sum(x) FROM t WHERE b)` becomes one subplan over the rows for which `a OR b` holds,
//! whose calls have `a` and `b` as their FILTER. No part of such an aggregation may be able to fail. A scan can fail too, so
//! none may read a column from a partition in which no sibling needs it.

use tidewater_aggregate::AggregateFunctionRef;
use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use super::conditions::normalized;
use super::estimate::Estimator;
use crate::algebra::{
    Aggregate, Call, ColumnId, Columns, Definition, Function, Join, Plan, Rel, Renaming, SubplanId, Term,
    scalars,
};

/// A smaller table is scanned again in less time than one more stage takes.
const MIN_ROWS: f64 = 1e6;
/// Each call tests its own filter on every row.
const MAX_SIBLINGS: usize = 32;
/// These skip the rows whose argument is NULL, and have a small state.
const FUNCTIONS: [&str; 5] = ["count", "sum", "avg", "min", "max"];

/// An aggregation over the inner join of some tables.
struct Sibling {
    /// Each table with its columns.
    scans: Vec<(usize, Vec<ColumnId>)>,
    /// The terms that read several tables, and the others.
    joins: Vec<Term>,
    filters: Vec<Term>,
    calls: Vec<Call>,
}

/// It must run before pruning, while all scans of a table have the same columns.
pub fn merge(plan: &mut Plan, estimator: &Estimator, root: &mut Rel) {
    let subplans = plan.subplans_below(root);
    let mut families: Vec<Vec<Sibling>> = Vec::new();
    let all = subplans.iter().map(|&it| &plan.subplans[it]).chain([&*root]).flat_map(Rel::operators);
    for sibling in all.filter_map(|rel| Sibling::of(plan, estimator, rel)) {
        let fitting = families.iter_mut().filter(|it| it.len() < MAX_SIBLINGS);
        let joining = |family: &[Sibling]| {
            let renamed = sibling.over(plan, &family[0])?;
            family.iter().all(|it| renamed.can_share_scans(plan, estimator, it)).then_some(renamed)
        };
        match fitting.into_iter().find_map(|family| Some((joining(family)?, family))) {
            Some((renamed, family)) => family.push(renamed),
            None => families.push(vec![sibling]),
        }
    }
    for family in families.into_iter().filter(|it| it.len() > 1) {
        let columns = Vec::from_iter(family.iter().flat_map(|it| &it.calls).map(|call| call.column));
        let renaming = Renaming(columns.into_iter().map(|it| (it, plan.add_column_like(it))).collect());
        let merged = merged(plan, family, &renaming);
        let position = plan.subplans.len();
        plan.subplans.push(merged);
        replace(root, position, &renaming);
        subplans.iter().for_each(|&it| replace(&mut plan.subplans[it], position, &renaming));
    }
}

impl Sibling {
    fn of(plan: &Plan, estimator: &Estimator, rel: &Rel) -> Option<Self> {
        let Rel::Aggregate(aggregate) = rel else { return None };
        let is_plain = |call: &Call| {
            let Function::Plain(function) = call.function else { return false };
            !call.is_distinct
                && (function == AggregateFunctionRef::COUNT_ROWS || FUNCTIONS.contains(&function.name()))
        };
        if !rel.has_at_most_one_row()
            || !aggregate.has_empty_group()
            || aggregate.calls.is_empty()
            || !aggregate.calls.iter().all(is_plain)
        {
            return None;
        }
        let mut scans = Vec::new();
        let mut terms = Vec::new();
        let mut rows = 0.0;
        for operator in aggregate.input.operators() {
            match operator {
                Rel::Scan { table, columns } => {
                    rows += estimator.of(plan, operator).rows;
                    scans.push((*table, columns.clone()));
                }
                Rel::Filter { terms: own, .. } => terms.extend(own.iter().cloned()),
                Rel::Join(join) if join.kind == JoinType::Inner => terms.extend(join.terms.iter().cloned()),
                _ => return None,
            }
        }
        let is_total = |scalar: &ScalarExpr| {
            !plan.can_fail(scalar) && scalars::nodes(scalar).all(|it| scalars::as_constant(it).is_none())
        };
        if rows < MIN_ROWS || !rel.operators().flat_map(Rel::scalars).all(is_total) {
            return None;
        }
        scans.sort_by_key(|(table, _)| *table);
        let reads_one_table =
            |term: &Term| scans.iter().any(|(_, columns)| term.reads().iter().all(|it| columns.contains(it)));
        let (filters, joins) = normalized(plan, terms).into_iter().partition(reads_one_table);
        Some(Self { scans, joins, filters, calls: aggregate.calls.clone() })
    }

    /// The same aggregation over the columns of `other`, if that joins the same tables in the same way.
    fn over(&self, plan: &Plan, other: &Self) -> Option<Self> {
        let described = |(table, columns): &(usize, Vec<ColumnId>)| {
            (*table, Vec::from_iter(columns.iter().map(|&it| &plan.columns[it])))
        };
        if !self.scans.iter().map(described).eq(other.scans.iter().map(described)) {
            return None;
        }
        let columns = |it: &Self| Vec::from_iter(it.scans.iter().flat_map(|(_, columns)| columns.clone()));
        let renaming = Renaming(columns(self).into_iter().zip(columns(other)).collect());
        let renamed = |terms: &[Term]| {
            Vec::from_iter(terms.iter().map(|it| Term { scalar: renaming.scalar(&it.scalar), ..it.clone() }))
        };
        let joins = renamed(&self.joins);
        if joins.len() != other.joins.len() || !joins.iter().all(|term| has(&other.joins, term)) {
            return None;
        }
        let mut calls = self.calls.clone();
        calls
            .iter_mut()
            .flat_map(|call| &mut call.arguments)
            .for_each(|it| it.scalar = renaming.scalar(&it.scalar));
        Some(Self { scans: other.scans.clone(), joins, filters: renamed(&self.filters), calls })
    }

    /// Whether both read the same files of each table, or the same columns. They must be [over](Self::over) the same scans.
    fn can_share_scans(&self, plan: &Plan, estimator: &Estimator, other: &Self) -> bool {
        self.scans.iter().all(|(table, columns)| {
            let (guarding, stored): (Columns, Columns) =
                columns.iter().partition(|&&it| estimator.is_guarding(*table, plan.name(it)));
            let prunes_no_more = |one: &Self, other: &Self| {
                one.filters
                    .iter()
                    .all(|term| term.reads().is_disjoint(&guarding) || has(&other.filters, term))
            };
            prunes_no_more(self, other) && prunes_no_more(other, self)
                || &self.reads() & &stored == &other.reads() & &stored
        })
    }

    fn reads(&self) -> Columns {
        let terms = self.joins.iter().chain(&self.filters).map(|it| &it.scalar);
        let arguments = self.calls.iter().flat_map(|call| &call.arguments).map(|it| &it.scalar);
        terms.chain(arguments).flat_map(scalars::reads).collect()
    }
}

fn has(terms: &[Term], term: &Term) -> bool {
    terms.iter().any(|it| it.scalar == term.scalar)
}

/// `results` has the new column of each call.
fn merged(plan: &mut Plan, family: Vec<Sibling>, results: &Renaming) -> Rel {
    let mut common = family[0].filters.clone();
    common.retain(|term| family.iter().all(|it| has(&it.filters, term)));
    let scans = family[0].scans.iter().cloned().map(|(table, columns)| Rel::Scan { table, columns });
    let input = scans.reduce(|left, right| Join::new(JoinType::Inner, left, right, Vec::new()).into());
    let mut terms = [&family[0].joins[..], &common].concat();
    let mut alternatives = Vec::new();
    let mut calls = Vec::new();
    for Sibling { mut filters, calls: own, .. } in family {
        filters.retain(|term| !has(&common, term));
        for mut call in own {
            call.column = results.of(call.column);
            if call.arguments.is_empty() {
                let column = plan.add_column("row", arrow::datatypes::DataType::Int64);
                call.function = Function::Plain(AggregateFunctionRef::COUNT);
                call.arguments.push(Definition { column, scalar: scalars::literal(1_i64) });
            }
            let guards = Vec::from_iter(filters.iter().map(|it| it.scalar.clone()));
            call.arguments[0].scalar = scalars::only_if(guards, &call.arguments[0].scalar);
            calls.push(call);
        }
        alternatives.push((!filters.is_empty()).then(|| Term::all(&filters)));
    }
    if let Some(mut alternatives) = alternatives.into_iter().collect::<Option<Vec<_>>>() {
        alternatives.dedup_by(|one, other| one.scalar == other.scalar);
        let any = super::filters::any_of(alternatives);
        terms.extend(any.map(|term| Term { text: format!("({})", term.text), ..term }));
    }
    let input = input.expect("an aggregation has a table").filter(terms);
    Rel::Aggregate(Aggregate::new(input, Vec::new(), calls).into())
}

/// Makes each aggregation whose calls have moved to a subplan a reader of that.
fn replace(rel: &mut Rel, subplan: SubplanId, results: &Renaming) {
    let own = rel.own_columns();
    match rel {
        Rel::Aggregate(_) if own.first().is_some_and(|it| results.0.contains_key(it)) => {
            *rel = Rel::Shared { subplan, columns: own.into_iter().map(|it| (it, results.of(it))).collect() }
        }
        _ => rel.inputs_mut().into_iter().for_each(|input| replace(input, subplan, results)),
    }
}
