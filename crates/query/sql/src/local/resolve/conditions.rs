//! Resolves the conditions of filters and joins.
//!
//! The optimizer must see the conjuncts that it can turn into joins: tests of subqueries, references to an enclosing
//! query, and a join's equalities. The others stay together in one function, in which an earlier one guards a later one.
//! The optimizer tests the separate conjuncts in any order, so one that can fail repeats its guards.

use std::collections::HashSet;

use datafusion_common::Result;
use datafusion_expr::expr_rewriter::strip_outer_reference;
use datafusion_expr::utils::{conjunction, split_conjunction};
use datafusion_expr::{BinaryExpr, Expr, Operator, binary_expr};

use super::{Columns, Resolver};
use crate::coerce;
use crate::guards::{guarded_key, select_guards};
use crate::local::scalar::Value;
use crate::pushdown::contains_subquery;

impl Resolver<'_> {
    pub(super) fn condition(&mut self, condition: &Expr, columns: &Columns, is_join: bool) -> Result<Expr> {
        let condition = self.with_guards(columns, |guards| guards.apply_to_filter(condition.clone()))?;
        let mut together = Vec::new();
        let mut separate = Vec::new();
        // The separate conjuncts so far that a later one can repeat, and all that it can.
        let mut joined: Vec<Expr> = Vec::new();
        let mut guards: Vec<Expr> = Vec::new();
        for term in split_conjunction(&condition) {
            // In a nested loop, a reference to an enclosing query is a constant.
            let is_correlated = term.contains_outer() && self.loop_depth == 0;
            let can_fail = !guards.is_empty() && self.can_fail(term, columns);
            let after = |guards: &[Expr]| match can_fail {
                true => guards.iter().cloned().rfold(term.clone(), |later, guard| guard.and(later)),
                false => term.clone(),
            };
            // Below an aggregation, only an equality can refer to the enclosing query.
            let may_move = !self.is_below_aggregation && !contains_subquery(term);
            let count = separate.len();
            let is_unguarded =
                |key| can_fail && may_move && guards.iter().any(|it| reads_both_sides(it, key));
            if let Some(key) = as_key(term)
                && (is_join && !term.contains_outer() || is_correlated)
                && !(self.defers_keys && is_unguarded(key))
            {
                let [left, right] = self.key(key, if can_fail { &guards } else { &[] }, columns)?;
                if is_unguarded(key) {
                    self.unguarded_keys.extend([left.name, right.name]);
                }
                separate.push(binary_expr(left.expr, key.op, right.expr));
            } else if matches!(term, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_)) {
                separate.push(self.truth_value(term, columns)?);
            } else if is_correlated || can_fail && may_move && joined.iter().any(Expr::contains_outer) {
                separate.push(self.truth_value(&after(&guards), columns)?);
            } else {
                let local = Vec::from_iter(joined.iter().filter(|it| !it.contains_outer()).cloned());
                together.push(after(&local));
            }
            if !contains_subquery(term) {
                guards.push(term.clone());
                joined.extend((separate.len() > count).then(|| term.clone()));
            }
        }
        let together = conjunction(together).map(|it| self.truth_value(&it, columns)).transpose()?;
        Ok(conjunction(together.into_iter().chain(separate)).expect("a condition has a conjunct"))
    }

    fn truth_value(&mut self, term: &Expr, columns: &Columns) -> Result<Expr> {
        self.guarded_value(term, columns)?.map(coerce::condition)?.into_filter()
    }

    /// Each side gets the guards that read no other relations than it does.
    fn key(&mut self, key: &BinaryExpr, guards: &[Expr], columns: &Columns) -> Result<[Value; 2]> {
        let mut side = |value: &Expr| {
            let relations = relations_of(value);
            let is_own = |guard: &Expr| relations_of(guard).is_subset(&relations);
            let value =
                guarded_key(select_guards(guards, is_own, |it| self.can_fail(it, columns)), value.clone())?;
            self.guarded_value(&value, columns)
        };
        Value::compared(side(&key.left)?, side(&key.right)?)
    }
}

fn as_key(term: &Expr) -> Option<&BinaryExpr> {
    let Expr::BinaryExpr(key @ BinaryExpr { op: Operator::Eq | Operator::IsNotDistinctFrom, .. }) = term
    else {
        return None;
    };
    [&key.left, &key.right].iter().all(|side| side.any_column_refs() || side.contains_outer()).then_some(key)
}

fn reads_both_sides(guard: &Expr, key: &BinaryExpr) -> bool {
    [&key.left, &key.right].iter().all(|side| !relations_of(guard).is_subset(&relations_of(side)))
}

fn relations_of(expr: &Expr) -> HashSet<Option<String>> {
    let expr = strip_outer_reference(expr.clone());
    expr.column_refs().iter().map(|column| column.relation.as_ref().map(ToString::to_string)).collect()
}
