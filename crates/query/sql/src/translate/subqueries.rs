//! Translates the subqueries of an expression to joins.
//!
//! While an expression is lowered, a new column stands for each subquery. The lowered expression then shows which rows need
//! that column, and the subquery is joined with that guard.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion_common::tree_node::TreeNode;
use datafusion_common::{Result, ScalarValue, not_impl_err};
use datafusion_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion_expr::{Distinct, Expr, LogicalPlan, Operator, Subquery};
use tidewater_aggregate::AggregateFunctionRef;
use tidewater_expr::relation::JoinType;
use tidewater_expr::{ScalarExpr, kernels};

use super::expressions::{readable, storable, tagged};
use super::guards::{GuardFinder, takes_null_for_false};
use super::{Rows, Scope, Translator, Value};
use crate::algebra::scalars::{self, EQUALS, binary, literal};
use crate::algebra::{Aggregate, Call, ColumnId, Definition, Function, Join, Rel};
use crate::decimal_comparison;
use crate::lower::within;
use crate::typed::TypedExpr;
use crate::{coerce, unnest};

/// The subqueries that have yet to be joined, by the columns that stand for them.
pub(super) type PendingJoins = HashMap<ColumnId, PendingJoin>;

pub(super) struct PendingJoin {
    subquery: Rel,
    /// The value of the enclosing query that is compared with the subquery's rows.
    operand: Option<Definition>,
    outcome: Outcome,
}

enum Outcome {
    /// An expression over the operand and the subquery's one row.
    Value(ScalarExpr),
    Exists,
    /// Whether the operand is among the values of this column.
    In(ColumnId),
}

pub(super) fn contains_subquery(expr: &Expr) -> bool {
    let is_subquery = |node: &Expr| {
        matches!(
            node,
            Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_) | Expr::SetComparison(_)
        )
    };
    expr.exists(|node| Ok(is_subquery(node))).expect("the test cannot fail")
}

impl Translator<'_> {
    /// Returns `None` if the node is no subquery.
    pub(super) fn subquery(
        &mut self,
        scope: &Scope,
        node: &Expr,
        pending: &mut PendingJoins,
    ) -> Result<Option<Value>> {
        let (test, is_negated) = match node {
            Expr::ScalarSubquery(subquery) => {
                return self.scalar_subquery(scope, subquery, pending).map(Some);
            }
            Expr::Exists(Exists { subquery, negated }) => (self.exists(scope, subquery, pending)?, *negated),
            Expr::InSubquery(InSubquery { expr, subquery, negated }) => {
                (self.any(scope, expr, Operator::Eq, subquery, pending)?, *negated)
            }
            Expr::SetComparison(SetComparison { expr, subquery, op, quantifier: SetQuantifier::Any }) => {
                (self.any(scope, expr, *op, subquery, pending)?, false)
            }
            Expr::SetComparison(SetComparison { expr, subquery, op, .. }) => match op.negate() {
                Some(opposite) => (self.any(scope, expr, opposite, subquery, pending)?, true),
                None => return not_impl_err!("{op} ALL"),
            },
            _ => return Ok(None),
        };
        let name = if is_negated { format!("NOT {}", test.name) } else { test.name };
        Ok(Some(Value { typed: test.typed.negated_if(is_negated)?, name }))
    }

    fn subquery_rows(&mut self, scope: &Scope, plan: &LogicalPlan) -> Result<Rows> {
        self.outer.push(scope.clone());
        let rows = self.rows(plan);
        self.outer.pop();
        rows
    }

    fn only_column(&mut self, scope: &Scope, plan: &LogicalPlan) -> Result<(Rel, Value)> {
        let Rows { rel, mut values, .. } = self.subquery_rows(scope, plan)?;
        match values.len() {
            1 => Ok((rel, values.remove(0))),
            count => not_impl_err!("a subquery of {count} columns here"),
        }
    }

    fn scalar_subquery(
        &mut self,
        scope: &Scope,
        subquery: &Subquery,
        pending: &mut PendingJoins,
    ) -> Result<Value> {
        let (mut rel, value) = self.only_column(scope, &subquery.subquery)?;
        let mut value = Value { name: "(subquery)".into(), ..storable(&value)? };
        let is_one_row = matches!(&rel, Rel::Values { rows, .. } if rows.len() == 1);
        if is_one_row && value.typed.value().is_some() && !value.typed.nominal.is_null() {
            return Ok(value);
        }
        value = tagged(&value)?;
        let TypedExpr { storage, nominal, .. } = value.typed.clone();
        let stored = self.plan.define(&mut rel, value.typed.scalar.clone(), &value.name, storage.clone());
        if !rel.free_columns().is_empty() {
            let column = self.plan.add_column(&value.name, storage);
            let outcome = Outcome::Value(ScalarExpr::Column(stored));
            pending.insert(column, PendingJoin { subquery: rel, operand: None, outcome });
            return value.read_from(column);
        }
        match (self.known_values)(subquery) {
            _ if nominal.is_null() => value.read_from(stored),
            Some(known) => {
                let known = match known {
                    Some(packed @ ScalarValue::Binary(_)) if storage != DataType::Binary => {
                        TypedExpr::constant(packed)?.through(kernels::UNPACK_INTERVAL)?
                    }
                    Some(known) => TypedExpr::constant(known.cast_to(&storage)?)?,
                    None => TypedExpr::null(&storage)?,
                };
                value.read_as(known)
            }
            None => {
                self.unknown_values.push(subquery.clone());
                let is_result = self.is_prerequisite && self.outer.is_empty();
                if matches!(storage, DataType::Interval(_)) && !is_result {
                    return not_impl_err!(
                        "an interval that is not known, since its value decides the type of a sum"
                    );
                }
                let mut constant = TypedExpr::column(stored, &storage);
                constant.scalar = self.plan.add_constant(rel, constant.scalar, &value.name, storage);
                value.read_as(constant)
            }
        }
    }

    fn exists(&mut self, scope: &Scope, subquery: &Subquery, pending: &mut PendingJoins) -> Result<Value> {
        let mut rel = self.subquery_rows(scope, with_duplicates(&subquery.subquery))?.rel;
        loop {
            rel = match rel {
                Rel::Map { input, .. } => *input,
                Rel::Limit(limit) if limit.offset == 0 && limit.limit != Some(0) => limit.input,
                _ => break,
            };
        }
        let name = "EXISTS (subquery)";
        let column = self.plan.add_column(name, DataType::Boolean);
        let mut typed = TypedExpr::column(column, &DataType::Boolean);
        if rel.free_columns().is_empty() {
            let has_row = self.plan.add_constant(rel.first_rows(1), literal(true), name, DataType::Boolean);
            typed.scalar = scalars::not(scalars::is_null(has_row));
        } else {
            pending.insert(column, PendingJoin { subquery: rel, operand: None, outcome: Outcome::Exists });
        }
        Ok(Value { typed, name: name.into() })
    }

    /// Translates `operand operator ANY (subquery)`.
    fn any(
        &mut self,
        scope: &Scope,
        operand: &Expr,
        operator: Operator,
        subquery: &Subquery,
        pending: &mut PendingJoins,
    ) -> Result<Value> {
        let operand = self.lower(scope, operand, pending, None)?;
        let (mut rel, value) = self.only_column(scope, with_duplicates(&subquery.subquery))?;
        let test = if operator == Operator::Eq { "IN".into() } else { format!("{operator} ANY") };
        let name = format!("{} {test} (subquery)", operand.name);
        let compared = || {
            let left = coerce::narrow_literal(readable(&operand)?, &value.typed)?;
            let operands = vec![left, readable(&value)?];
            match decimal_comparison::would_round(&operands) {
                true if operator == Operator::Eq => {
                    operands.into_iter().map(decimal_comparison::equality_key).collect()
                }
                true => Ok(operands),
                false => coerce::unify_compared(operands),
            }
        };
        let mut compared = compared().map_err(|error| within(&name, &error))?;
        let left = compared.remove(0);
        let right = compared.remove(0);
        let operand =
            Definition { column: self.plan.add_column(&operand.name, left.storage), scalar: left.scalar };
        let values = self.plan.define(&mut rel, right.scalar, &value.name, right.storage);
        let outcome = match operator {
            Operator::Eq => Outcome::In(values),
            _ => Outcome::Value(self.compare_with_extremes(&mut rel, operand.column, operator, values)?),
        };
        let column = self.plan.add_column(&name, DataType::Boolean);
        pending.insert(column, PendingJoin { subquery: rel, operand: Some(operand), outcome });
        Ok(Value { typed: TypedExpr::column(column, &DataType::Boolean), name })
    }

    /// An inequality holds for some value if it holds for the least or the greatest. So `rel` is aggregated to one row.
    fn compare_with_extremes(
        &mut self,
        rel: &mut Rel,
        operand: ColumnId,
        operator: Operator,
        values: ColumnId,
    ) -> Result<ScalarExpr> {
        let extremes: &[&str] = match operator {
            Operator::Gt | Operator::GtEq => &["min"],
            Operator::Lt | Operator::LtEq => &["max"],
            Operator::NotEq => &["min", "max"],
            _ => return not_impl_err!("{operator} ANY"),
        };
        let operand_type = self.plan.data_type(operand).clone();
        let value_type = self.plan.data_type(values).clone();
        let argument =
            Definition { column: self.plan.add_column_like(values), scalar: ScalarExpr::Column(values) };
        let mut calls = Vec::new();
        let mut call = |function: AggregateFunctionRef, data_type: &DataType| {
            let name = format!("{}({})", function.name(), self.plan.name(values));
            let column = self.plan.add_column(&name, data_type.clone());
            let arguments = vec![argument.clone(); function.parameters().len()];
            calls.push(Call { column, function: Function::Plain(function), is_distinct: false, arguments });
            ScalarExpr::Column(column)
        };
        let rows = call(AggregateFunctionRef::COUNT_ROWS, &DataType::Int64);
        let has_null = binary(call(AggregateFunctionRef::COUNT, &DataType::Int64), "<", rows.clone());
        let mut alternatives = vec![scalars::all(vec![has_null, literal(None::<bool>)])];
        for name in extremes {
            let extreme = call(AggregateFunctionRef::named(name).expect("it is an aggregate"), &value_type);
            let operands = [
                TypedExpr::column(operand, &operand_type),
                TypedExpr { scalar: extreme, ..TypedExpr::column(values, &value_type) },
            ];
            alternatives.push(match decimal_comparison::would_round(&operands) {
                true => decimal_comparison::compare(operands, operator)?.scalar,
                false => {
                    let [operand, extreme] = operands;
                    binary(operand.scalar, &operator.to_string(), extreme.scalar)
                }
            });
        }
        rel.update(|rel| Rel::Aggregate(Aggregate::new(rel, Vec::new(), calls).into()));
        Ok(scalars::all(vec![binary(rows, ">", literal(0_i64)), scalars::any(alternatives)]))
    }

    /// Joins the subqueries that an expression reads, in the order in which it does. `enclosing` is the guard of the whole
    /// expression.
    pub(super) fn join_subqueries(
        &mut self,
        rel: &mut Rel,
        pending: &mut PendingJoins,
        scalar: &ScalarExpr,
        enclosing: Option<&ScalarExpr>,
        is_filter: bool,
    ) -> Result<()> {
        for column in scalars::nodes(scalar).filter_map(scalars::as_column) {
            let Some(join) = pending.remove(&column) else { continue };
            let null = literal(ScalarValue::try_from(self.plan.data_type(column))?);
            let finder = GuardFinder { column, null, unavailable: &pending.keys().copied().collect() };
            let guard = match (enclosing.cloned(), finder.guard(scalar, is_filter)) {
                (Some(enclosing), Some(own)) => Some(scalars::case(vec![enclosing, own])),
                (enclosing, own) => enclosing.or(own),
            };
            if let Some(operand) = &join.operand {
                self.join_subqueries(rel, pending, &operand.scalar, guard.as_ref(), false)?;
            }
            let needs_nulls = !(is_filter && takes_null_for_false(scalar, column));
            rel.update(|rel| self.join_subquery(rel, column, join, guard, needs_nulls));
        }
        Ok(())
    }

    /// `needs_nulls` says whether an outcome of NULL must be told apart from false.
    fn join_subquery(
        &mut self,
        mut left: Rel,
        column: ColumnId,
        PendingJoin { subquery, operand, outcome }: PendingJoin,
        guard: Option<ScalarExpr>,
        needs_nulls: bool,
    ) -> Rel {
        let plan = &mut self.plan;
        let guarded = |scalar: ScalarExpr, can_fail: bool| match &guard {
            Some(guard) if can_fail => scalars::case(vec![guard.clone(), scalar]),
            _ => scalar,
        };
        let guard = guard.clone().map(|guard| plan.term(guard, "the subquery is needed"));
        let operand =
            operand.map(|Definition { column, scalar }| match (&outcome, scalars::as_column(&scalar)) {
                (Outcome::In(_), Some(own)) if left.has_column(own) => own,
                _ => {
                    let can_fail = plan.can_fail(&scalar);
                    left.update(|left| {
                        left.map(vec![Definition { column, scalar: guarded(scalar, can_fail) }])
                    });
                    column
                }
            });
        if let Outcome::Value(value) = outcome {
            let (joined, value) = unnest::join_row(plan, left, subquery, value, guard);
            let can_fail = plan.can_fail(&value);
            return joined.map(vec![Definition { column, scalar: guarded(value, can_fail) }]);
        }
        let mut join = Join { mark: Some(column), ..Join::new(JoinType::Mark, left, subquery, Vec::new()) };
        if let (Outcome::In(values), Some(operand)) = (outcome, operand) {
            if needs_nulls {
                join.kind = JoinType::NullAwareMark;
                join.compared = Some([operand, values]);
            } else {
                join.terms.push(plan.comparison(operand, EQUALS, values));
            }
        }
        unnest::join(plan, join, guard)
    }
}

/// Duplicates change the outcome of no test.
fn with_duplicates(plan: &LogicalPlan) -> &LogicalPlan {
    if let LogicalPlan::Distinct(Distinct::All(rows)) = plan { rows } else { plan }
}
