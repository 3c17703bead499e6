//! Translates the expressions of an operator, and stores their values in columns.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion_common::{Column, Result, internal_err, not_impl_err, plan_err};
use datafusion_expr::Expr;
use datafusion_expr::expr::Sort;
use datafusion_expr::utils::split_conjunction;
use tidewater_expr::kernels;
use tidewater_expr::relation::SortColumn;

use super::subqueries::{PendingJoins, contains_subquery};
use super::{Scope, Translator, Value};
use crate::algebra::{ColumnId, Rel, Term, scalars};
use crate::bind::OUTER_AGGREGATE;
use crate::coerce;
use crate::functions::reshape::{has_untyped_part, untyped_like};
use crate::lower::{ExprLowerer, to_supported_type, within};
use crate::names::{display_name, with_id, without_id};
use crate::operators::with_balanced_days;
use crate::typed::{DURATION, MAX_NODES, TypedExpr};

impl Translator<'_> {
    /// Any subqueries are joined to `rel`.
    pub(super) fn value(&mut self, rel: &mut Rel, scope: &Scope, expr: &Expr) -> Result<Value> {
        let mut pending = PendingJoins::new();
        let value = self.lower(scope, expr, &mut pending, None)?;
        self.join_subqueries(rel, &mut pending, &value.typed.scalar, None, false)?;
        Ok(value)
    }

    /// Translates one term of a condition. Any subqueries are joined to `rel`.
    pub(super) fn term(&mut self, rel: &mut Rel, scope: &Scope, expr: &Expr, clause: &str) -> Result<Term> {
        let mut pending = PendingJoins::new();
        let Value { typed, name } = self.lower(scope, expr, &mut pending, Some(clause))?;
        self.join_subqueries(rel, &mut pending, &typed.scalar, None, true)?;
        Ok(self.plan.term(typed.scalar, name))
    }

    /// A subquery is joined above the terms that guard it. It is also joined above all that cannot fail, since its domain
    /// would otherwise come from a cross product.
    pub(super) fn filter(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        condition: &Expr,
        clause: &str,
    ) -> Result<()> {
        let mut early = Vec::new();
        let mut late = Vec::new();
        for expr in split_conjunction(condition) {
            let term = (!contains_subquery(expr)).then(|| self.term(rel, scope, expr, clause)).transpose()?;
            match term {
                Some(term) if late.is_empty() || !term.can_fail => early.push(term),
                _ => late.push((expr, term)),
            }
        }
        rel.update(|rel| rel.filter(early));
        for (expr, term) in late {
            let term = term.map_or_else(|| self.term(rel, scope, expr, clause), Ok)?;
            rel.update(|rel| rel.filter(vec![term]));
        }
        Ok(())
    }

    /// Lowers an expression, in which a new column stands for each subquery that is added to `pending`. With a `clause`, it
    /// must be a condition.
    pub(super) fn lower(
        &mut self,
        scope: &Scope,
        expr: &Expr,
        pending: &mut PendingJoins,
        clause: Option<&str>,
    ) -> Result<Value> {
        let (expr, alias) = match expr {
            Expr::Alias(alias) => {
                (&*alias.expr, Some(without_id(&alias.name)).filter(|it| *it != alias.name))
            }
            _ => (expr, None),
        };
        // A bare column may have any type, as long as nothing computes with it.
        if let (Expr::Column(column), None) = (expr, clause)
            && let Some(value) = scope.get(column)
        {
            return Ok(Value { typed: value.typed.clone(), name: alias.unwrap_or(&value.name).into() });
        }
        let mut operands = HashMap::new();
        let over_operands = expr.clone().transform_down(|node| {
            let Some(operand) = self.operand(scope, &node, pending)? else {
                return Ok(Transformed::no(node));
            };
            let id = with_id(&operand.name, operands.len());
            operands.insert(id.clone(), operand);
            Ok(Transformed::new(
                Expr::Column(Column::new(Some("operand"), id)),
                true,
                TreeNodeRecursion::Jump,
            ))
        });
        let expr = over_operands.data()?;
        let name = alias.map_or_else(|| display_name(&expr), String::from);
        let lower = || {
            let operands = operands.into_iter().map(|(id, operand)| Ok((id, readable(&operand)?)));
            ExprLowerer::over(self.context, &self.plan.file_texts, operands.collect::<Result<_>>()?)
                .lower(&expr)
        };
        let typed = match clause {
            Some(clause) => {
                lower().and_then(coerce::condition).map_err(|it| within(&format!("{clause} {name}"), &it))
            }
            None => lower().map_err(|error| within(&name, &error)),
        }?;
        self.lowered_nodes += typed.nodes - 1;
        if self.lowered_nodes > MAX_NODES {
            return plan_err!(
                "the query's expressions are too large: one clause may have {MAX_NODES} operators, constants and column references"
            );
        }
        Ok(Value { typed, name })
    }

    /// Returns the value of a column or a subquery, and `None` for any other node.
    fn operand(&mut self, scope: &Scope, node: &Expr, pending: &mut PendingJoins) -> Result<Option<Value>> {
        match node {
            Expr::Column(column) => match scope.get(column) {
                None => internal_err!("the plan has no column {column}"),
                found => Ok(found.cloned()),
            },
            Expr::OuterReferenceColumn(_, column) => {
                match self.outer.iter().rev().find_map(|it| it.get(column)) {
                    None => not_impl_err!("a reference to an enclosing query in this position"),
                    found => Ok(found.cloned()),
                }
            }
            Expr::ScalarFunction(call) if call.name() == OUTER_AGGREGATE => match &call.args[..] {
                [number] => Ok(self.outer_aggregates.get(number).cloned()),
                [number, aggregate, subquery] => {
                    let value = self.lower(scope, aggregate, pending, None)?;
                    self.outer_aggregates.insert(number.clone(), value);
                    self.lower(scope, subquery, pending, None).map(Some)
                }
                _ => Ok(None),
            },
            _ => self.subquery(scope, node, pending),
        }
    }

    /// Returns a column of `rel` that holds a value, and the value as it is read from there.
    pub(super) fn store(&mut self, rel: &mut Rel, value: &Value) -> Result<(ColumnId, Value)> {
        let stored = storable(value)?;
        let column = self.define(rel, &stored);
        Ok((column, stored.read_from(column)?))
    }

    /// Like [`Self::store`], but a part without a type can still take any.
    pub(super) fn passed_on(&mut self, rel: &mut Rel, value: &Value) -> Result<Value> {
        let TypedExpr { scalar, storage, .. } = &value.typed;
        if has_untyped_part(storage) && scalars::as_column(scalar).is_some_and(|it| rel.has_column(it)) {
            return Ok(value.clone());
        }
        self.store(rel, value)?.1.map(|stored| untyped_like(stored, storage))
    }

    /// Returns a column of `rel` that holds a value, in the type that it has.
    pub(super) fn define(&mut self, rel: &mut Rel, Value { typed, name }: &Value) -> ColumnId {
        self.plan.define(rel, typed.scalar.clone(), name, typed.storage.clone())
    }

    pub(super) fn sort_keys(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        keys: &[Sort],
    ) -> Result<Vec<SortColumn>> {
        let translate = |key: &Sort| {
            let value = self.value(rel, scope, &key.expr)?.map(by_length)?;
            Ok(SortColumn {
                column: self.store(rel, &value)?.0,
                descending: !key.asc,
                nulls_first: key.nulls_first,
            })
        };
        keys.iter().map(translate).collect()
    }
}

/// An interval is ordered by its length, as in any comparison. Operators compare a nested value by its bits.
pub(super) fn by_length(key: TypedExpr) -> Result<TypedExpr> {
    match &key.storage {
        DataType::Interval(_) => key.through(kernels::INTERVAL_LENGTH),
        nested if nested.is_nested() => key.comparable(),
        _ => Ok(key),
    }
}

/// Refuses a value of an [unreadable](crate::rules::is_unreadable) type.
pub(super) fn readable(Value { typed, name }: &Value) -> Result<TypedExpr> {
    if crate::rules::is_unreadable(&typed.storage) {
        let storage = &typed.storage;
        return not_impl_err!(
            "{name} is of type {storage}, which cannot be read, grouped, aggregated or returned"
        );
    }
    Ok(typed.clone())
}

/// Converts a value to a type in which it can pass from one operator to the next.
pub(super) fn storable(value: &Value) -> Result<Value> {
    value.map(|typed| match typed.storage {
        DataType::Null if typed.value().is_some() => {
            Ok(to_supported_type(typed, &value.name)?.with_nominal(DataType::Null))
        }
        DataType::Interval(_) if !coerce::has_fixed_length(&typed) => with_balanced_days(typed),
        _ if typed.is_days() || typed.is_mixed() && [DURATION, DataType::Int64].contains(&typed.storage) => {
            Ok(typed)
        }
        _ => to_supported_type(coerce::as_duration(typed)?, &value.name),
    })
}

/// Lets a mixed duration keep its kind in a column. That must not be a key, since equal lengths may then differ.
pub(super) fn tagged(value: &Value) -> Result<Value> {
    Ok(Value { typed: value.typed.clone().tagged()?, name: value.name.clone() })
}
