//! Moves the filters that read outer columns to the top of a subquery, from where they become its join's condition.
//!
//! An equality can pass an aggregation, a window or a limit, which then also groups by the equality's inner side. Nothing
//! that can fail is left below a filter that guarded it.

use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use super::domain::limit_each_partition;
use crate::algebra::{ColumnId, Columns, Definition, Plan, Rel, Term, scalars};

/// Returns the subquery without those filters, and their terms. Returns `None` if `outer` is read in any other way.
pub fn filters(plan: &mut Plan, subquery: &Rel, outer: &Columns) -> Option<(Rel, Vec<Term>)> {
    let mut subquery = subquery.clone();
    let terms = PullUp { plan, outer }.take_terms(&mut subquery)?;
    Some((subquery, terms))
}

struct PullUp<'a> {
    plan: &'a mut Plan,
    outer: &'a Columns,
}

impl PullUp<'_> {
    fn take_terms(&mut self, rel: &mut Rel) -> Option<Vec<Term>> {
        if rel.free_columns().is_disjoint(self.outer) {
            return Some(Vec::new());
        }
        match rel {
            Rel::Filter { input, terms } => {
                let pulled = self.take_terms(input)?;
                return Some(self.add_correlated(pulled, terms));
            }
            Rel::Join(join) if join.kind == JoinType::Inner => {
                let pulled = [self.take_terms(&mut join.left)?, self.take_terms(&mut join.right)?].concat();
                return Some(self.add_correlated(pulled, &mut join.terms));
            }
            _ => {}
        }
        if !rel.reads().is_disjoint(self.outer) || rel.scalars().iter().any(|it| self.plan.can_fail(it)) {
            return None;
        }
        match rel {
            Rel::Map { input, .. } => self.take_terms(input),
            Rel::Join(join)
                if !matches!(join.kind, JoinType::Full | JoinType::Single)
                    && join.right.free_columns().is_disjoint(self.outer) =>
            {
                self.take_terms(&mut join.left)
            }
            Rel::Aggregate(aggregate) if !aggregate.has_empty_group() => {
                let (keys, terms) = self.take_keys(&mut aggregate.input)?;
                keys.into_iter().for_each(|key| aggregate.add_key(key));
                Some(terms)
            }
            Rel::Window(window) => {
                let (partition, terms) = self.take_partition(&mut window.input)?;
                window.spec.partition.extend(partition);
                Some(terms)
            }
            Rel::Limit(limit) => {
                let (partition, terms) = self.take_partition(&mut limit.input)?;
                *rel = limit_each_partition(self.plan, limit, partition);
                Some(terms)
            }
            _ => None,
        }
    }

    fn add_correlated(&self, mut pulled: Vec<Term>, own: &mut Vec<Term>) -> Vec<Term> {
        for term in std::mem::take(own) {
            let must_move = !term.reads().is_disjoint(self.outer) || term.can_fail && !pulled.is_empty();
            if must_move { pulled.push(term) } else { own.push(term) }
        }
        pulled
    }

    /// Like [`Self::take_terms`], but the terms read nothing of `input` except through the keys that this returns.
    fn take_keys(&mut self, input: &mut Rel) -> Option<(Vec<Definition>, Vec<Term>)> {
        let mut terms = self.take_terms(input)?;
        let inner = input.columns();
        let mut keys = Vec::new();
        for term in terms.iter_mut().filter(|term| !term.reads().is_disjoint(&inner)) {
            let (key, symbol, value) = scalars::as_key(&term.scalar, &inner, &(&term.reads() - &inner))?;
            if self.plan.can_fail(key) {
                return None;
            }
            let column = match scalars::as_column(key) {
                Some(column) => self.plan.add_column_like(column),
                None => self.plan.add_column(&term.text, self.plan.type_of(key).ok()?),
            };
            keys.push(Definition { column, scalar: key.clone() });
            term.scalar = scalars::binary(value.clone(), symbol, ScalarExpr::Column(column));
        }
        Some((keys, terms))
    }

    fn take_partition(&mut self, input: &mut Rel) -> Option<(Vec<ColumnId>, Vec<Term>)> {
        let (keys, terms) = self.take_keys(input)?;
        let partition = keys.iter().map(|key| key.column).collect();
        input.update(|input| input.map(keys));
        Some((partition, terms))
    }
}
