//! Orders a tree of inner joins, and gives each of its terms its place.
//!
//! The tree is taken apart into its inputs and its terms. Values that the terms make equal form a *class*, so any two inputs
//! with members in one class can be joined, and a filter on one member holds for all. The order is greedy (Fegaras, 1998):
//! of the pairs that have a key, the one with the smallest estimated result is joined next.

use arrow::datatypes::DataType;
use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use super::conditions::{implied, normalized, transferred};
use super::estimate::{Estimate, selectivity};
use super::filters::Pushdown;
use super::{joins, keys, needed_groups};
use crate::algebra::scalars::{self, EQUALS};
use crate::algebra::{Columns, Join, Plan, Rel, Term};

/// With more parts than this, only the joins to the first are considered, which keeps the search quadratic.
const MAX_SEARCHED_PARTS: usize = 32;

/// A join to an unfiltered smaller table drops no rows, and makes them wider. It waits unless all others are this much larger.
const LOOKUP_PENALTY: f64 = 100.0;
/// A filter that keeps this share of its table counts as none.
const LOOKUP_SHARE: f64 = 0.9;

/// Returns the optimized form of an inner join with a filter of `above` over it.
pub fn push(pushdown: &mut Pushdown, mut join: Rel, above: Vec<Term>) -> Rel {
    make_inner(&mut join, above.clone());
    let mut inputs = Vec::new();
    let mut terms = Vec::new();
    take_apart(join, &mut inputs, &mut terms);
    let terms = normalized(pushdown.plan, [terms, above].concat());
    let terms = keys::of_inner_joins(pushdown, &mut inputs, terms);

    let mut graph = Graph { inputs: inputs.iter().map(Rel::columns).collect(), ..Graph::default() };
    let mut filters = vec![Vec::new(); inputs.len()];
    // These wait until all joins are done, and so until all their guards are.
    let mut can_fail = Vec::new();
    for term in terms {
        for (filter, columns) in filters.iter_mut().zip(&graph.inputs) {
            let is_own = !term.can_fail && term.reads_only(columns);
            filter.extend(if is_own { Some(term.clone()) } else { implied(pushdown.plan, &term, columns) });
        }
        if term.can_fail { can_fail.push(term) } else { graph.add(pushdown.plan, term) }
    }
    graph.transfer(&mut filters);
    // A key that an outer join leaves NULL matches nothing, so that join need not keep the row.
    for Member { input, value, reads, text, .. } in graph.classes.iter().flatten() {
        let may_add_nulls = |it: &Rel| matches!(it, Rel::Join(join) if join.kind == JoinType::Full || join.kind == JoinType::Left && reads.is_subset(&join.right.columns()));
        if inputs[*input].operators().any(may_add_nulls) {
            filters[*input]
                .push(Term::total(scalars::not(scalars::is_null(value.clone())), format!("part of {text}")));
        }
    }

    let mut parts = Vec::new();
    for (input, filter) in inputs.into_iter().zip(filters) {
        let rel = pushdown.push(input, filter);
        let estimate = pushdown.estimator.of(pushdown.plan, &rel);
        graph.domains.push(estimate.domain);
        parts.push(Part { columns: rel.columns(), rel, estimate });
    }
    graph.restrict_groups(pushdown, &mut parts);
    let mut joined = graph.join_all(parts);
    match &mut joined {
        Rel::Join(join) if graph.inputs.len() > 1 && join.kind == JoinType::Inner => {
            join.terms.extend(can_fail)
        }
        _ => return joined.filter(can_fail),
    }
    joined
}

/// Turns each outer join into an inner one if the terms above drop its unmatched rows, so that its inputs are ordered too.
fn make_inner(rel: &mut Rel, mut above: Vec<Term>) {
    match rel {
        Rel::Filter { input, terms } => make_inner(input, [&terms[..], &above].concat()),
        Rel::Join(join) => {
            while joins::drop_outer_side(join, &above) {}
            if join.kind == JoinType::Inner {
                above.extend(join.terms.iter().cloned());
                make_inner(&mut join.left, above.clone());
                make_inner(&mut join.right, above);
            }
        }
        _ => {}
    }
}

fn take_apart(rel: Rel, inputs: &mut Vec<Rel>, terms: &mut Vec<Term>) {
    match rel {
        Rel::Filter { input, terms: own } if is_inner_join(&input) => {
            take_apart(*input, inputs, terms);
            terms.extend(own);
        }
        Rel::Join(join) if join.kind == JoinType::Inner => {
            take_apart(join.left, inputs, terms);
            take_apart(join.right, inputs, terms);
            terms.extend(join.terms);
        }
        _ => inputs.push(rel),
    }
}

fn is_inner_join(rel: &Rel) -> bool {
    match rel {
        Rel::Filter { input, .. } => is_inner_join(input),
        _ => matches!(rel, Rel::Join(join) if join.kind == JoinType::Inner),
    }
}

#[derive(Default)]
struct Graph {
    /// The columns of each input.
    inputs: Vec<Columns>,
    /// The [`Estimate::domain`] of each input.
    domains: Vec<f64>,
    classes: Vec<Vec<Member>>,
    /// The other terms that read several inputs, and that no join has yet.
    conditions: Vec<Term>,
}

/// An expression over one input.
struct Member {
    input: usize,
    value: ScalarExpr,
    reads: Columns,
    /// The equality that it was first seen in.
    text: String,
    /// How many values its type has.
    max_domain: f64,
}

/// Some inputs that have been joined.
struct Part {
    rel: Rel,
    columns: Columns,
    estimate: Estimate,
}

/// The lesser is the better join to do next.
#[derive(PartialEq, PartialOrd)]
struct Rank {
    has_no_key: bool,
    has_no_condition: bool,
    cost: f64,
    rows: f64,
}

impl Graph {
    fn input_of(&self, scalar: &ScalarExpr) -> Option<usize> {
        let reads = scalars::reads(scalar);
        self.inputs.iter().position(|columns| reads.is_subset(columns))
    }

    fn add(&mut self, plan: &Plan, term: Term) {
        if self.input_of(&term.scalar).is_some() {
            return;
        }
        let Some((left, EQUALS, right)) = scalars::as_equality(&term.scalar) else {
            return self.conditions.push(term);
        };
        let [Some(left_input), Some(right_input)] = [left, right].map(|side| self.input_of(side)) else {
            return self.conditions.push(term);
        };
        let has_side =
            |class: &mut Vec<Member>| class.iter().any(|member| [left, right].contains(&&member.value));
        let mut class = Vec::from_iter(self.classes.extract_if(.., has_side).flatten());
        for (input, value) in [(left_input, left), (right_input, right)] {
            if class.iter().all(|member| member.value != *value) {
                class.push(Member {
                    input,
                    value: value.clone(),
                    reads: scalars::reads(value),
                    text: term.text.clone(),
                    max_domain: if plan.type_of(value).is_ok_and(|it| it == DataType::Boolean) {
                        2.0
                    } else {
                        f64::MAX
                    },
                });
            }
        }
        self.classes.push(class);
    }

    /// Adds to the filter of each input what follows from the classes.
    fn transfer(&self, filters: &mut [Vec<Term>]) {
        let written = filters.to_vec();
        for class in &self.classes {
            for (position, member) in class.iter().enumerate() {
                let of_same_input = class[..position].iter().find(|other| other.input == member.input);
                filters[member.input].extend(of_same_input.map(|other| member.equals(other)));
                for other in class.iter().filter(|other| other.input != member.input) {
                    let terms = written[other.input].iter();
                    filters[member.input]
                        .extend(terms.filter_map(|it| transferred(it, &other.value, &member.value)));
                }
            }
        }
    }

    fn restrict_groups(&self, pushdown: &mut Pushdown, parts: &mut [Part]) {
        let count = parts.len().min(MAX_SEARCHED_PARTS);
        for pair in (0..count).flat_map(|one| (0..count).map(move |other| [one, other])) {
            let Ok([source, target]) = parts.get_disjoint_mut(pair) else { continue };
            let terms = Vec::from_iter(self.keys(source, target).map(|(one, other, _)| one.equals(other)));
            if !terms.is_empty() {
                needed_groups::restrict(pushdown, &mut source.rel, &mut target.rel, &terms);
            }
        }
    }

    fn join_all(&mut self, mut parts: Vec<Part>) -> Rel {
        while parts.len() > 1 {
            let firsts = if parts.len() > MAX_SEARCHED_PARTS { 1 } else { parts.len() };
            let pairs = (0..firsts).flat_map(|one| (one + 1..parts.len()).map(move |other| (one, other)));
            let ranked = pairs.map(|(one, other)| (self.rank(&parts[one], &parts[other]), one, other));
            let best = ranked.reduce(|best, next| if next.0 < best.0 { next } else { best });
            let (rank, one, other) = best.expect("there are two parts");
            let mut sides = [parts.remove(other), parts.remove(one)];
            if sides[0].estimate.rows <= sides[1].estimate.rows {
                sides.reverse();
            }
            parts.insert(one, self.join(sides, rank.rows));
        }
        parts.remove(0).rel
    }

    /// For each class that has members in both parts, one of each and the class's estimated number of values.
    fn keys<'a>(
        &'a self,
        left: &'a Part,
        right: &'a Part,
    ) -> impl Iterator<Item = (&'a Member, &'a Member, f64)> {
        self.classes.iter().filter_map(move |class| {
            let member_in = |part: &Part| class.iter().find(|member| member.reads.is_subset(&part.columns));
            let domain = || {
                class
                    .iter()
                    .map(|member| self.domains[member.input].min(member.max_domain))
                    .fold(f64::MAX, f64::min)
            };
            Some((member_in(left)?, member_in(right)?, domain()))
        })
    }

    fn rank(&self, left: &Part, right: &Part) -> Rank {
        let mut domains = Vec::from_iter(self.keys(left, right).map(|(.., domain)| domain));
        let mut fraction = None;
        for term in self.conditions.iter().filter(|term| reads_only(term, [left, right])) {
            match scalars::as_key(&term.scalar, &left.columns, &right.columns) {
                Some(_) => domains.push(left.estimate.domain.min(right.estimate.domain)),
                None => *fraction.get_or_insert(1.0) *= selectivity(&term.scalar),
            }
        }
        let rows = left.estimate.matches(right.estimate, &domains) * fraction.unwrap_or(1.0);
        let looks_up = |table: Estimate, other: Estimate| {
            table.rows >= LOOKUP_SHARE * table.domain && table.domain <= other.domain
        };
        let is_lookup = fraction.is_none()
            && (looks_up(left.estimate, right.estimate) || looks_up(right.estimate, left.estimate));
        Rank {
            cost: rows.max(1.0) * if is_lookup { LOOKUP_PENALTY } else { 1.0 },
            has_no_key: domains.is_empty(),
            has_no_condition: domains.is_empty() && fraction.is_none(),
            rows: rows.max(1.0),
        }
    }

    fn join(&mut self, [left, right]: [Part; 2], rows: f64) -> Part {
        let mut terms = Vec::from_iter(self.keys(&left, &right).map(|(one, other, _)| one.equals(other)));
        terms.extend(self.conditions.extract_if(.., |term| reads_only(term, [&left, &right])));
        Part {
            columns: &left.columns | &right.columns,
            estimate: Estimate { rows, domain: left.estimate.domain.max(right.estimate.domain) },
            rel: below_outer_joins(
                Join { estimated_rows: Some(rows), ..Join::new(JoinType::Inner, left.rel, right.rel, terms) },
                [left.estimate, right.estimate].map(|side| rows < side.rows),
            ),
        }
    }
}

/// Turns `(a LEFT JOIN b) JOIN c` into `(a JOIN c) LEFT JOIN b`, if it does not read `b` and `shrinks` that side.
fn below_outer_joins(mut inner: Join, shrinks: [bool; 2]) -> Rel {
    let reads = Term::all(&inner.terms).reads();
    for position in (0..2).filter(|&position| shrinks[position]) {
        let side = if position == 0 { &mut inner.left } else { &mut inner.right };
        let mut outer = std::mem::take(side);
        match preserved_input(&mut outer, &reads) {
            Some(input) => {
                *side = std::mem::take(input);
                *input = below_outer_joins(inner, shrinks);
                return outer;
            }
            None => *side = outer,
        }
    }
    inner.into()
}

/// The left input of a join that only adds to its rows or filters them, if that has all the columns which are `read`.
fn preserved_input<'a>(rel: &'a mut Rel, read: &Columns) -> Option<&'a mut Rel> {
    if rel.own_columns().iter().any(|column| read.contains(column)) {
        return None;
    }
    match rel {
        Rel::Filter { input, .. } | Rel::Map { input, .. } => preserved_input(input, read),
        Rel::Join(join) if !matches!(join.kind, JoinType::Inner | JoinType::Full | JoinType::Semi) => {
            join.right.columns().is_disjoint(read).then_some(&mut join.left)
        }
        _ => None,
    }
}

impl Member {
    fn equals(&self, other: &Self) -> Term {
        Term::total(scalars::binary(self.value.clone(), EQUALS, other.value.clone()), &self.text)
    }
}

fn reads_only(term: &Term, parts: [&Part; 2]) -> bool {
    term.reads().iter().all(|column| parts.iter().any(|part| part.columns.contains(column)))
}
