//! Lets an equality that can fail be the key of a join.
//!
//! A key is computed for each row before any pair exists. If its guards read only its own side, the key is computed
//! behind them, and only if the other side has a row. Otherwise it is NULL where it fails, and a *check* joins the rows for which that happens,
//! normally none, to the other side. The check fails the statement if such a pair passes the guards.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use super::estimate::Estimator;
use super::filters::Pushdown;
use crate::algebra::scalars::{self, EQUALS};
use crate::algebra::{Join, Plan, Rel, Term};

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
        for mut term in terms {
            if term.can_fail
                && let Some((left, symbol, right)) = scalars::as_equality(&term.scalar)
                && self.inputs_of(left).is_disjoint(&self.inputs_of(right))
            {
                let is_guarded_by_pairs = !self.linked_inputs(left).is_disjoint(&self.linked_inputs(right));
                let [left, right] = [(left, right), (right, left)]
                    .map(|(key, other)| {
                        (key, self.inputs_of(other), is_guarded_by_pairs || self.has_filter(other))
                    })
                    .map(|(key, others, is_guarded_by_other_side)| {
                        let has_failed = scalars::fails(scalars::is_null(key.clone()));
                        let mut guards = vec![scalars::not(has_failed.clone())];
                        if !self.plan.can_fail(key) {
                            guards.clear();
                        } else if symbol != EQUALS || !self.can_only_overflow(key) {
                            if !is_guarded_by_other_side {
                                guards = others
                                    .into_iter()
                                    .flat_map(|at| self.tests_for_rows(&self.inputs[at].clone()))
                                    .collect();
                                return (only_if(guards, key), true);
                            }
                            checks.push(self.check(key, &has_failed, &term));
                        }
                        (only_if(guards, key), false)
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

    /// The inputs that a key reads, and all that the guards join to those.
    fn linked_inputs(&self, key: &ScalarExpr) -> BTreeSet<usize> {
        let links = Vec::from_iter(self.guards.iter().map(|guard| self.inputs_of(&guard.scalar)));
        let mut linked = self.inputs_of(key);
        while let Some(more) = links.iter().find(|it| !it.is_disjoint(&linked) && !it.is_subset(&linked)) {
            linked.extend(more);
        }
        linked
    }

    /// Whether a guard reads just one of a key's inputs. It may leave the other side of the join no row to pair with.
    fn has_filter(&self, key: &ScalarExpr) -> bool {
        let own = self.inputs_of(key);
        self.guards
            .iter()
            .map(|guard| self.inputs_of(&guard.scalar))
            .any(|it| it.len() == 1 && it.is_subset(&own))
    }

    /// An integer that does not fit its type equals no key of the other side, so NULL gives the exact answer.
    fn can_only_overflow(&self, key: &ScalarExpr) -> bool {
        let Some((left, "+" | "-" | "*", right)) = scalars::as_binary(key) else { return false };
        self.plan.type_of(key).is_ok_and(|it| it.is_integer())
            && !self.plan.can_fail(left)
            && !self.plan.can_fail(right)
    }

    /// Constant conditions that all hold if a relation has a row. Each reads only one table, and stops at its first row.
    fn tests_for_rows(&mut self, rel: &Rel) -> Vec<ScalarExpr> {
        const NAME: &str = "the other side has a row";
        let filters_a_leaf = rel.operators().all(|it| match it {
            Rel::Scan { .. } | Rel::Values { .. } | Rel::Map { .. } => true,
            Rel::Filter { terms, .. } => !terms.iter().any(|term| term.can_fail),
            _ => false,
        });
        match rel {
            Rel::Scan { table, .. } if self.estimator.is_known_to_have_rows(*table) => Vec::new(),
            Rel::Values { rows, .. } => Vec::from_iter(rows.is_empty().then(|| scalars::literal(false))),
            Rel::Scan { .. } | Rel::Filter { .. } if filters_a_leaf => {
                let first = self.plan.duplicate(&mut rel.clone()).0.first_rows(1);
                let found = self.plan.add_constant(first, scalars::literal(true), NAME, DataType::Boolean);
                vec![scalars::not(scalars::is_null(found))]
            }
            Rel::Shared { subplan, .. } => self.tests_for_rows(&self.plan.subplans[*subplan].clone()),
            Rel::Aggregate(aggregate) if aggregate.sets.iter().any(Vec::is_empty) => Vec::new(),
            Rel::Join(join) if matches!(join.kind, JoinType::Inner | JoinType::Semi) => {
                [self.tests_for_rows(&join.left), self.tests_for_rows(&join.right)].concat()
            }
            Rel::Join(join) if join.kind != JoinType::Full => self.tests_for_rows(&join.left),
            _ => {
                let mut of_input = |input| Some(self.tests_for_rows(input)).filter(|tests| !tests.is_empty());
                let alternatives = rel.inputs().into_iter().map(|input| of_input(input).map(scalars::all));
                Vec::from_iter(alternatives.collect::<Option<_>>().map(scalars::any))
            }
        }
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
        terms.push(Term { scalar: scalars::is_null(key.clone()), text: text.into(), can_fail: true });
        let mut copies = Vec::new();
        for &input in &linked {
            let (copy, renaming) = self.plan.duplicate(&mut self.inputs[input]);
            terms.iter_mut().for_each(|term| term.scalar = renaming.scalar(&term.scalar));
            copies.push(copy);
        }
        let name = format!("the check of {text}");
        let pairs = cross_product(copies).filter(terms).first_rows(1);
        let found = self.plan.add_constant(pairs, scalars::literal(true), &name, DataType::Boolean);
        Term::total(scalars::is_null(found), name)
    }
}

fn only_if(guards: Vec<ScalarExpr>, key: &ScalarExpr) -> ScalarExpr {
    if guards.is_empty() { key.clone() } else { scalars::case(vec![scalars::all(guards), key.clone()]) }
}

fn cross_product(inputs: Vec<Rel>) -> Rel {
    let join = |left, right| Join::new(JoinType::Inner, left, right, Vec::new()).into();
    inputs.into_iter().reduce(join).expect("there is an input")
}
