//! Lets an equality that can fail be the key of a join.
//!
//! A key is computed for each row before any pair exists. If its guards read only its own side, and it is easy to tell whether the
//! other side has a row, the key is computed behind those conditions. Otherwise it is NULL where it fails, and a *check* joins the
//! rows for which that happens, normally none, to the other side. The check fails the statement if such a pair passes the guards.

use std::collections::BTreeSet;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use tidewater_expr::relation::JoinType;
use tidewater_expr::{Operation, ScalarExpr, SerializedType};

use super::estimate::Estimator;
use super::filters::Pushdown;
use crate::algebra::scalars::{self, EQUALS, only_if};
use crate::algebra::{Attempt, Join, Plan, Rel, Term};

/// Takes the inputs of some inner joins, and may join some of them. In the terms that it returns, no key can fail.
pub fn of_inner_joins(
    Pushdown { plan, estimator, .. }: &mut Pushdown,
    inputs: &mut Vec<Rel>,
    terms: Vec<Term>,
) -> Vec<Term> {
    Keys { plan, estimator, inputs, guards: Vec::new(), is_inner: true }.rewrite(terms)
}

pub fn of_other_join(Pushdown { plan, estimator, .. }: &mut Pushdown, join: &mut Join) {
    let inputs = &mut vec![std::mem::take(&mut join.left), std::mem::take(&mut join.right)];
    join.terms = Keys { plan, estimator, inputs, guards: Vec::new(), is_inner: false }
        .rewrite(std::mem::take(&mut join.terms));
    join.left = inputs.remove(0);
    join.right = inputs.remove(0);
}

/// Computes a sum, a difference or a product of two integers as a decimal, which holds any of them.
fn widened(key: &ScalarExpr) -> ScalarExpr {
    let (left, symbol, right) = scalars::as_binary(key).expect("it can only overflow");
    let to_digits = |value: ScalarExpr, digits| {
        ScalarExpr::Apply(Operation::Cast(SerializedType(DataType::Decimal128(digits, 0))), vec![value])
    };
    let [left, right] = [left, right].map(|operand| to_digits(operand.clone(), 20));
    to_digits(scalars::binary(left, symbol, right), DECIMAL128_MAX_PRECISION)
}

struct Keys<'a> {
    plan: &'a mut Plan,
    estimator: &'a Estimator,
    inputs: &'a mut Vec<Rel>,
    /// The terms so far.
    guards: Vec<Term>,
    is_inner: bool,
}

impl Keys<'_> {
    fn rewrite(mut self, terms: Vec<Term>) -> Vec<Term> {
        let mut checks = Vec::new();
        for mut term in terms.iter().cloned() {
            if term.can_fail
                && let Some((left, symbol, right)) = scalars::as_equality(&term.scalar)
                && self.inputs_of(left).is_disjoint(&self.inputs_of(right))
            {
                // Two keys that both overflow may be equal, so NULL cannot stand for them.
                let may_overflow = |key| self.plan.can_fail(key) && self.can_only_overflow(key);
                if symbol == EQUALS && may_overflow(left) && may_overflow(right) {
                    self.guards.push(Term::total(
                        scalars::binary(widened(left), symbol, widened(right)),
                        &term.text,
                    ));
                    continue;
                }
                let [left, right] = [(left, right), (right, left)]
                    .map(|(key, other)| {
                        if !self.plan.can_fail(key) {
                            return (key.clone(), false);
                        }
                        let Attempt { has_failed, value_or_null } =
                            self.plan.attempt(key, self.filters_of(key));
                        if symbol != EQUALS || !self.can_only_overflow(key) {
                            let tests = self.tests_for_cross_joins(&term, &terms);
                            match self.tests_for_partner(other) {
                                Some(guards) => return (only_if([guards, tests].concat(), key), true),
                                None => checks.push(self.check(&only_if(tests, key), &has_failed, &term)),
                            }
                        }
                        (value_or_null, false)
                    })
                    .map(
                        |(key, can_fail)| {
                            if can_fail { self.compute_behind_guards(&key, &term.text) } else { key }
                        },
                    );
                term = Term::total(scalars::binary(left, symbol, right), &term.text);
            }
            self.guards.push(term);
        }
        [self.guards, checks].concat()
    }

    fn inputs_of(&self, scalar: &ScalarExpr) -> BTreeSet<usize> {
        let input_of = |column| self.inputs.iter().position(|input| input.has_column(column));
        scalars::reads(scalar).into_iter().filter_map(input_of).collect()
    }

    /// The guards that read only the inputs of a key, and cannot fail.
    fn filters_of(&self, key: &ScalarExpr) -> Vec<ScalarExpr> {
        let own = self.inputs_of(key);
        let filters =
            self.guards.iter().filter(|it| !it.can_fail && self.inputs_of(&it.scalar).is_subset(&own));
        filters.map(|it| it.scalar.clone()).collect()
    }

    /// The inputs that a key reads, and all that the guards join to those.
    fn linked_inputs(&self, key: &ScalarExpr) -> BTreeSet<usize> {
        self.linked_by(&self.guards, self.inputs_of(key))
    }

    fn linked_by(&self, terms: &[Term], mut linked: BTreeSet<usize>) -> BTreeSet<usize> {
        let links = Vec::from_iter(terms.iter().map(|term| self.inputs_of(&term.scalar)));
        while let Some(more) = links.iter().find(|it| !it.is_disjoint(&linked) && !it.is_subset(&linked)) {
            linked.extend(more);
        }
        linked
    }

    /// Constant conditions that all hold exactly if a row can be paired with the side of the `other` key. There are none if a
    /// guard reads that side.
    fn tests_for_partner(&mut self, other: &ScalarExpr) -> Option<Vec<ScalarExpr>> {
        let others = self.inputs_of(other);
        if self.guards.iter().any(|guard| !self.inputs_of(&guard.scalar).is_disjoint(&others)) {
            return None;
        }
        let tests = others.into_iter().map(|at| self.tests_for_rows(&self.inputs[at].clone()));
        Some(tests.collect::<Option<Vec<_>>>()?.concat())
    }

    /// Constant conditions that all hold unless the sides of an equality are cross joined to something empty. No row is then
    /// left, whatever the key is. `terms` are all of the joins' terms.
    fn tests_for_cross_joins(&mut self, equality: &Term, terms: &[Term]) -> Vec<ScalarExpr> {
        let linked = self.linked_inputs(&equality.scalar);
        let linked_later = self.linked_by(terms, linked.clone());
        let is_crossed = |input: &usize| {
            !linked.contains(input) && (Some(input) < linked.last() || !linked_later.contains(input))
        };
        let mut crossed = BTreeSet::from_iter((0..self.inputs.len()).filter(is_crossed));
        let mut terms = terms.to_vec();
        terms.retain(|term| !term.can_fail && self.inputs_of(&term.scalar).is_subset(&crossed));
        let mut tests = Vec::new();
        while let Some(first) = crossed.pop_first() {
            let part = self.linked_by(&terms, [first].into());
            crossed = &crossed - &part;
            let own = terms.iter().filter(|term| self.inputs_of(&term.scalar).is_subset(&part));
            let inputs = part.iter().map(|&input| self.inputs[input].clone());
            let rel = cross_product(inputs.collect()).filter(own.cloned().collect());
            // A later term may be what keeps such a part small, so it is read only if that is cheap.
            let may_be_read_twice = !linked_later.contains(&first) && !rel.operators().any(may_get_check);
            match self.tests_for_rows(&rel) {
                Some(cheap) => tests.extend(cheap),
                None => tests.extend(may_be_read_twice.then(|| self.has_row(&rel))),
            }
        }
        tests
    }

    fn has_row(&mut self, rel: &Rel) -> ScalarExpr {
        const NAME: &str = "the other side has a row";
        let first = self.plan.duplicate(&mut rel.clone()).0.first_rows(1);
        let found = self.plan.add_constant(first, scalars::literal(true), NAME, DataType::Boolean);
        scalars::not(scalars::is_null(found))
    }

    /// An integer that does not fit its type equals no key of the other side, so NULL gives the exact answer.
    fn can_only_overflow(&self, key: &ScalarExpr) -> bool {
        let Some((left, "+" | "-" | "*", right)) = scalars::as_binary(key) else { return false };
        self.plan.type_of(key).is_ok_and(|it| it.is_integer())
            && !self.plan.can_fail(left)
            && !self.plan.can_fail(right)
    }

    /// Constant conditions that all hold exactly if a relation has a row. Each reads only one table, and stops at its first row.
    /// There are none if that cannot tell.
    fn tests_for_rows(&mut self, rel: &Rel) -> Option<Vec<ScalarExpr>> {
        let filters_a_leaf = rel.operators().all(|it| match it {
            Rel::Scan { .. } | Rel::Values { .. } | Rel::Map { .. } => true,
            Rel::Filter { terms, .. } => !terms.iter().any(|term| term.can_fail),
            _ => false,
        });
        Some(match rel {
            Rel::Scan { table, .. } if self.estimator.is_known_to_have_rows(*table) => Vec::new(),
            Rel::Values { rows, .. } => Vec::from_iter(rows.is_empty().then(|| scalars::literal(false))),
            Rel::Scan { .. } | Rel::Filter { .. } if filters_a_leaf => vec![self.has_row(rel)],
            Rel::Shared { subplan, .. } => self.tests_for_rows(&self.plan.subplans[*subplan].clone())?,
            Rel::Aggregate(aggregate) if aggregate.sets.iter().any(Vec::is_empty) => Vec::new(),
            Rel::Join(join) if join.kind == JoinType::Left || join.keeps_each_row_once() => {
                self.tests_for_rows(&join.left)?
            }
            Rel::Join(join) if join.kind != JoinType::Full => return None,
            Rel::Limit(limit) if limit.offset > 0 => return None,
            Rel::Filter { .. } | Rel::Generate { .. } => return None,
            _ => {
                let tests = Vec::from_iter(rel.inputs().into_iter().map(|input| self.tests_for_rows(input)));
                if tests.iter().flatten().any(Vec::is_empty) {
                    return Some(Vec::new());
                }
                vec![scalars::any(tests.into_iter().map(|it| it.map(scalars::all)).collect::<Option<_>>()?)]
            }
        })
    }

    /// Returns the column that then has the key.
    fn compute_behind_guards(&mut self, key: &ScalarExpr, name: &str) -> ScalarExpr {
        let linked = self.linked_inputs(key);
        let first = *linked.first().expect("a key reads a column");
        let guards = self.guards.iter().cloned();
        let (own, others): (Vec<_>, _) =
            guards.partition(|guard| self.inputs_of(&guard.scalar).is_subset(&linked));
        let mut guarded = key.clone();
        if self.is_inner {
            let mut joined = Vec::from_iter(linked.iter().rev().map(|&input| self.inputs.remove(input)));
            joined.reverse();
            // A guard that reads no column guards the other keys too.
            self.guards =
                own.iter().filter(|guard| guard.reads().is_empty()).cloned().chain(others).collect();
            self.inputs.insert(first, cross_product(joined).filter(own));
        } else if !own.is_empty() {
            guarded = scalars::case(vec![scalars::as_in_filter(&Term::all(&own).scalar), guarded]);
        }
        let data_type = self.plan.type_of(key).expect("the key was compiled when it was lowered");
        ScalarExpr::Column(self.plan.define(&mut self.inputs[first], guarded, name, data_type))
    }

    /// Returns a term that is true, unless computing it fails the statement.
    fn check(&mut self, key: &ScalarExpr, has_failed: &ScalarExpr, equality: &Term) -> Term {
        let linked = self.linked_inputs(&equality.scalar);
        let text = &equality.text;
        let mut terms = self.guards.clone();
        terms.retain(|guard| self.inputs_of(&guard.scalar).is_subset(&linked));
        terms.push(Term::total(has_failed.clone(), format!("{text} fails")));
        let mut failure = scalars::is_null(key.clone());
        let mut copies = Vec::new();
        for &input in &linked {
            if self.inputs[input].operators().any(may_get_check) {
                self.plan.share(&mut self.inputs[input]);
            }
            let (copy, renaming) = self.plan.duplicate(&mut self.inputs[input]);
            terms.iter_mut().for_each(|term| term.scalar = renaming.scalar(&term.scalar));
            failure = renaming.scalar(&failure);
            copies.push(copy);
        }
        let name = format!("the check of {text}");
        let pairs = cross_product(copies).filter(terms).first_rows(1);
        let found = self.plan.add_constant(pairs, failure, &name, DataType::Boolean);
        Term::total(scalars::is_null(found), name)
    }
}

/// A copy of such a join would get checks of its own, so a chain of joins would double them at each step.
fn may_get_check(rel: &Rel) -> bool {
    matches!(rel, Rel::Join(join) if join.terms.iter().any(|term| term.can_fail))
}

fn cross_product(inputs: Vec<Rel>) -> Rel {
    let join = |left, right| Join::new(JoinType::Inner, left, right, Vec::new()).into();
    inputs.into_iter().reduce(join).expect("there is an input")
}
