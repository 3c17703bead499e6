//! Resolves the expressions of a node against the columns of its input, and the subqueries in them.

use arrow::datatypes::{DataType, Field};
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion_common::{Result, internal_err, not_impl_err};
use datafusion_expr::expr::{Exists, InSubquery, SetComparison, Sort};
use datafusion_expr::{Expr, LogicalPlan, Subquery};
use tidewater_expr::kernels;

use super::{Columns, Resolved, Resolver, correlated};
use crate::guards::{SubqueryGuards, guarded};
use crate::local::scalar::{Operands, Value};
use crate::names::{display_name, without_id};
use crate::time_zone;
use crate::typed::{CALENDAR_DURATION, DURATION, TypedExpr};

impl Resolver<'_> {
    pub(super) fn call_filter(
        &mut self,
        filter: Option<&Expr>,
        columns: &Columns,
    ) -> Result<Option<Box<Expr>>> {
        filter.map(|filter| Ok(self.condition(filter, columns, false)?.into())).transpose()
    }

    pub(super) fn values<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e Expr>,
        columns: &Columns,
    ) -> Result<Vec<Value>> {
        exprs.into_iter().map(|expr| self.value(expr, columns)).collect()
    }

    /// Resolves the arguments of a call, so that none fails for a row that its FILTER drops.
    pub(super) fn arguments(
        &mut self,
        arguments: &[Expr],
        filter: Option<&Expr>,
        columns: &Columns,
    ) -> Result<Vec<Value>> {
        let resolve = |argument: &Expr| {
            if filter.is_none() || !self.can_fail(argument, columns) {
                return self.value(argument, columns);
            }
            let value = self.value(&guarded(filter.cloned(), argument.clone())?, columns)?;
            Ok(Value { name: display_name(argument), ..value })
        };
        arguments.iter().map(resolve).collect()
    }

    /// Resolves expressions that are compared for equality or order.
    pub(super) fn keys<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e Expr>,
        columns: &Columns,
    ) -> Result<Vec<Value>> {
        self.values(exprs, columns)?.iter().map(comparable).collect()
    }

    /// Like [`Self::keys`], but an interval becomes its length, as in any comparison.
    pub(super) fn ordered_keys(&mut self, order: &[Sort], columns: &Columns) -> Result<Vec<Value>> {
        let by_length = |key: Value| match key.storage {
            DataType::Interval(_) => key.map(|interval| interval.through(kernels::INTERVAL_LENGTH)),
            _ => Ok(key),
        };
        self.keys(order.iter().map(|key| &key.expr), columns)?.into_iter().map(by_length).collect()
    }

    pub(super) fn sort_keys(&mut self, order: &[Sort], columns: &Columns) -> Result<Vec<Sort>> {
        let keys = self.ordered_keys(order, columns)?;
        Ok(order.iter().zip(keys).map(|(key, value)| key.with_expr(value.expr)).collect())
    }

    /// As on the workers, rows that tie are ordered by their columns, so that every run gives the same order.
    pub(super) fn sort_keys_without_ties(&mut self, order: &[Sort], columns: &Columns) -> Result<Vec<Sort>> {
        let sortable =
            columns.values.iter().filter(|value| !value.storage.is_nested() && !value.storage.is_null());
        let tie_breakers = sortable.map(|value| value.expr.clone().sort(true, false));
        Ok(self.sort_keys(order, columns)?.into_iter().chain(tie_breakers).collect())
    }

    pub(super) fn value(&mut self, expr: &Expr, columns: &Columns) -> Result<Value> {
        self.guarded_value(&self.with_guards(columns, |guards| guards.apply(expr.clone()))?, columns)
    }

    /// Resolves an expression whose subqueries have their guards.
    pub(super) fn guarded_value(&mut self, expr: &Expr, columns: &Columns) -> Result<Value> {
        match expr {
            Expr::Alias(alias) => Ok(Value {
                name: without_id(&alias.name).into(),
                ..self.guarded_value(&alias.expr, columns)?
            }),
            // A bare column may have any type, as long as nothing computes with it.
            Expr::Column(column)
                if let Some(value) = columns.get(column)
                    && time_zone::in_session(&value.storage).is_none() =>
            {
                Ok(value.clone())
            }
            _ => {
                let mut operands = Operands::default();
                let expr = self.over_operands(expr, columns, &mut operands)?;
                let lower = |operands: &Operands| {
                    operands.wrap(operands.lowerer(self.context).typed(&expr)?, &display_name(&expr))
                };
                let Some(durations) = operands.with_durations()? else { return lower(&operands) };
                // An interval stays one where it can, because it keeps days apart from elapsed time.
                match lower(&operands) {
                    Ok(value) if value.storage == CALENDAR_DURATION && !value.has_no_months => {
                        let has_no_months = lower(&durations).is_ok_and(|it| it.storage == DURATION);
                        Ok(Value { has_no_months, ..value })
                    }
                    Err(error) => lower(&durations).or(Err(error)),
                    value => value,
                }
            }
        }
    }

    /// Whether an expression fails for some rows. One with a subquery is assumed to.
    pub(super) fn can_fail(&self, expr: &Expr, columns: &Columns) -> bool {
        let mut operands = Operands::default();
        let over_operands = expr.clone().transform_up(|node| {
            let value = match &node {
                Expr::Column(column) => columns.get(column),
                Expr::OuterReferenceColumn(_, column) => {
                    self.outer.iter().rev().find_map(|it| it.get(column))
                }
                _ => None,
            };
            Ok(value
                .map_or(Transformed::no(node), |value| Transformed::yes(operands.column_for(value.clone()))))
        });
        over_operands.is_ok_and(|expr| operands.lowerer(self.context).can_fail(&expr.data))
    }

    pub(super) fn with_guards(
        &self,
        columns: &Columns,
        apply: impl FnOnce(SubqueryGuards) -> Result<Expr>,
    ) -> Result<Expr> {
        let can_fail = |value: &Expr| self.can_fail(value, columns);
        let is_lazy = |subquery: &Subquery| self.is_loop(subquery);
        apply(SubqueryGuards { input: &columns.schema, can_fail: &can_fail, is_lazy: &is_lazy })
    }

    /// Replaces the columns and subqueries in an expression by columns of `operands`.
    fn over_operands(&mut self, expr: &Expr, columns: &Columns, operands: &mut Operands) -> Result<Expr> {
        let replaced = expr.clone().transform_down(|node| {
            Ok(match self.operand(&node, columns)? {
                Some(value) => Transformed::new(operands.column_for(value), true, TreeNodeRecursion::Jump),
                None => Transformed::no(node),
            })
        });
        replaced.data()
    }

    fn operand(&mut self, node: &Expr, columns: &Columns) -> Result<Option<Value>> {
        if let Some(value) = self.nested_loop(node, columns)? {
            return Ok(Some(value));
        }
        if let Some(rewritten) = correlated::rewrite(self.context, node, columns)? {
            return self.value(&rewritten, columns).map(Some);
        }
        let test = |expr, name: &str| Value::new(expr, name, DataType::Boolean, DataType::Boolean);
        Ok(Some(match node {
            Expr::Column(column) => match columns.get(column) {
                Some(value) => value.clone(),
                None => return internal_err!("the plan has no column {column}"),
            },
            Expr::OuterReferenceColumn(_, column) => {
                match self.outer.iter().rev().find_map(|outer| outer.get(column)) {
                    Some(value) => outer_reference(value),
                    None => return not_impl_err!("a reference to an enclosing query in this position"),
                }
            }
            Expr::ScalarSubquery(subquery) => {
                let Resolved { plan, mut values } = self.subquery(subquery, columns)?;
                Value { expr: Expr::ScalarSubquery(as_subquery(plan)), ..values.remove(0) }
            }
            Expr::Exists(Exists { subquery, negated }) => {
                let subquery = as_subquery(self.subquery(subquery, columns)?.plan);
                test(Expr::Exists(Exists { subquery, negated: *negated }), "EXISTS (subquery)")
            }
            Expr::InSubquery(InSubquery { expr, subquery, negated }) => {
                let (expr, subquery) = self.compared_with_subquery(expr, subquery, columns)?;
                test(Expr::InSubquery(InSubquery { expr, subquery, negated: *negated }), "IN (subquery)")
            }
            Expr::SetComparison(comparison) => {
                let (expr, subquery) =
                    self.compared_with_subquery(&comparison.expr, &comparison.subquery, columns)?;
                test(
                    Expr::SetComparison(SetComparison { expr, subquery, ..comparison.clone() }),
                    "ANY or ALL (subquery)",
                )
            }
            _ => return Ok(None),
        }))
    }

    pub(super) fn subquery(&mut self, subquery: &Subquery, columns: &Columns) -> Result<Resolved> {
        self.outer.push(columns.clone());
        let is_below_aggregation = std::mem::take(&mut self.is_below_aggregation);
        let Resolved { plan, values } = self.node(&subquery.subquery)?;
        self.is_below_aggregation = is_below_aggregation;
        self.outer.pop();
        self.project(plan, values)
    }

    fn compared_with_subquery(
        &mut self,
        left: &Expr,
        subquery: &Subquery,
        columns: &Columns,
    ) -> Result<(Box<Expr>, Subquery)> {
        let Resolved { plan, mut values } = self.subquery(subquery, columns)?;
        let [left, right] = Value::compared(self.guarded_value(left, columns)?, values.remove(0))?;
        Ok((left.expr.into(), as_subquery(self.project(plan, vec![right])?.plan)))
    }
}

fn as_subquery(plan: LogicalPlan) -> Subquery {
    Subquery { outer_ref_columns: plan.all_out_ref_exprs(), subquery: plan.into(), spans: Default::default() }
}

pub(super) fn outer_reference(value: &Value) -> Value {
    let Expr::Column(column) = &value.expr else { return value.clone() };
    let field = Field::new(&column.name, value.storage.clone(), true);
    Value { expr: Expr::OuterReferenceColumn(field.into(), column.clone()), ..value.clone() }
}

/// Normalizes floats, which keep their nominal type, and intervals.
pub(super) fn comparable(value: &Value) -> Result<Value> {
    let value = value.normalized()?;
    Ok(Value { nominal: value.nominal.clone(), ..value.map(TypedExpr::comparable)? })
}
