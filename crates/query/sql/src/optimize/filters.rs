//! Filter pushdown.
//!
//! A term that cannot fail goes as far down as its columns allow. One that can fail stays above its guards, and above any
//! operator that drops rows. A [weakened](Term::weakened) copy of it still goes down, and so prunes files all the same.

use std::collections::{HashMap, HashSet};

use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use super::conditions::{implied, normalized};
use super::estimate::Estimator;
use super::{join_order, joins, windows};
use crate::algebra::scalars::{self, Definitions};
use crate::algebra::{Aggregate, ColumnId, Columns, Definition, Plan, Rel, Renaming, SubplanId, Term};

pub struct Pushdown<'a> {
    pub plan: &'a mut Plan,
    pub estimator: &'a Estimator,
    /// For each subplan, what each of its readers so far requires of its rows.
    wanted_by_readers: HashMap<SubplanId, Vec<Vec<Term>>>,
}

pub fn push_down(plan: &mut Plan, estimator: &Estimator, root: &mut Rel) {
    let mut pushdown = Pushdown { plan, estimator, wanted_by_readers: HashMap::new() };
    pushdown.push_into(root, Vec::new());
    // A subplan comes after all its readers. The order is found again each time, because a step can add subplans.
    let mut done = HashSet::new();
    while let Some(subplan) = pushdown.plan.subplans_below(root).into_iter().find(|it| !done.contains(it)) {
        done.insert(subplan);
        let wanted = pushdown.wanted_of(subplan);
        let rel = std::mem::take(&mut pushdown.plan.subplans[subplan]);
        pushdown.plan.subplans[subplan] = pushdown.push(rel, Vec::from_iter(wanted));
    }
}

pub fn any_of(terms: Vec<Term>) -> Option<Term> {
    let (scalars, texts): (Vec<_>, Vec<_>) = terms.into_iter().map(|term| (term.scalar, term.text)).unzip();
    (!scalars.contains(&scalars::literal(true)))
        .then(|| Term::total(scalars::any(scalars), texts.join(" OR ")))
}

impl Pushdown<'_> {
    /// A condition that holds for every row that any reader of a subplan keeps.
    fn wanted_of(&mut self, subplan: SubplanId) -> Option<Term> {
        let mut readers = self.wanted_by_readers.remove(&subplan)?;
        // A subplan cannot be filtered by a subquery that is computed from its own rows.
        let needed_by = |term: &Term| self.plan.subplans_below(&Rel::default().filter(vec![term.clone()]));
        readers.iter_mut().for_each(|terms| terms.retain(|term| !needed_by(term).contains(&subplan)));
        any_of(readers.iter().map(|terms| Term::all(terms)).collect())
    }

    pub fn push_into(&mut self, rel: &mut Rel, terms: Vec<Term>) {
        rel.update(|rel| self.push(rel, terms));
    }

    /// Returns the optimized form of `rel` with a filter of `terms` above it.
    pub fn push(&mut self, mut rel: Rel, terms: Vec<Term>) -> Rel {
        let terms = normalized(self.plan, terms);
        let (below, above) = match rel {
            Rel::Scan { .. } | Rel::Values { .. } => return rel.filter(terms),
            Rel::Filter { input, terms: own } => return self.push(*input, [own, terms].concat()),
            Rel::Join(ref join) if join.kind == JoinType::Inner => return join_order::push(self, rel, terms),
            Rel::Join(join) => return joins::push(self, *join, terms),
            Rel::Shared { subplan, ref columns } => {
                let own = rel.columns();
                let total = Vec::from_iter(terms.iter().filter_map(|term| implied(self.plan, term, &own)));
                let wanted = renamed(&total, columns.iter().copied());
                self.wanted_by_readers.entry(subplan).or_default().push(wanted);
                return rel.filter(terms);
            }
            Rel::Union { ref columns, ref mut branches } => {
                for (branch, own) in branches {
                    self.push_into(branch, renamed(&terms, columns.iter().copied().zip(own.iter().copied())));
                }
                return rel;
            }
            Rel::Map { ref definitions, .. } => self.through_map(definitions, terms),
            Rel::Aggregate(ref aggregate) => self.through_aggregate(aggregate, terms),
            Rel::Window(window) => return windows::push(self, *window, terms),
            Rel::Generate { ref input, .. } => self.divide(terms, &input.columns(), true),
            Rel::Limit(_) => (Vec::new(), terms),
        };
        self.push_into(rel.inputs_mut().remove(0), below);
        rel.filter(above)
    }

    /// Divides terms into those that go below an operator, where only `columns` can be read, and those that stay above it.
    pub fn divide(&self, terms: Vec<Term>, columns: &Columns, drops_rows: bool) -> (Vec<Term>, Vec<Term>) {
        let mut below = Vec::new();
        let mut above = Vec::new();
        for term in terms {
            let is_guarded = term.can_fail && (drops_rows || !above.is_empty());
            if term.reads_only(columns) && !is_guarded {
                below.push(term);
            } else {
                below.extend(implied(self.plan, &term, columns));
                above.push(term);
            }
        }
        (below, above)
    }

    fn through_map(&self, definitions: &[Definition], terms: Vec<Term>) -> (Vec<Term>, Vec<Term>) {
        let definitions = Definitions::from_iter(definitions.iter().map(|it| (it.column, it.scalar.clone())));
        let can_fail = |&column: &ColumnId| {
            scalars::inline(&ScalarExpr::Column(column), &definitions)
                .is_none_or(|it| self.plan.can_fail(&it))
        };
        let mut below = Vec::new();
        let mut above = Vec::new();
        for term in terms {
            let can_fail = term.can_fail || term.reads().iter().any(can_fail);
            match scalars::inline(&term.scalar, &definitions) {
                Some(scalar) if !can_fail || above.is_empty() => {
                    below.push(Term { scalar, can_fail, ..term })
                }
                _ => above.push(term),
            }
        }
        (below, above)
    }

    /// A term can pass if it reads only keys that every grouping set has.
    fn through_aggregate(&self, aggregate: &Aggregate, terms: Vec<Term>) -> (Vec<Term>, Vec<Term>) {
        if aggregate.sets.iter().any(Vec::is_empty) {
            return (Vec::new(), terms);
        }
        let common =
            (0..aggregate.keys.len()).filter(|key| aggregate.sets.iter().all(|set| set.contains(key)));
        let common = self.without_floats(common.map(|key| aggregate.keys[key].column));
        let (on_keys, above) = self.divide(terms, &common, false);
        let (below, too_large) = self.through_map(&aggregate.keys, on_keys);
        (below, [too_large, above].concat())
    }

    /// A term could tell -0 from 0, which are in one group.
    pub fn without_floats(&self, keys: impl Iterator<Item = ColumnId>) -> Columns {
        keys.filter(|&key| !self.plan.has_floats(key)).collect()
    }
}

fn renamed(terms: &[Term], columns: impl Iterator<Item = (ColumnId, ColumnId)>) -> Vec<Term> {
    let renaming = Renaming(columns.collect());
    terms.iter().map(|term| Term { scalar: renaming.scalar(&term.scalar), ..term.clone() }).collect()
}
