//! Chooses between joins and [nested loops](crate::local::nested_loop) for the subqueries of a plan, and resolves the latter.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion_common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion_common::{DFSchema, Result, internal_datafusion_err, not_impl_err};
use datafusion_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion_expr::utils::find_out_reference_exprs;
use datafusion_expr::{Case, Expr, LogicalPlan, Operator, Sort, Subquery, lit};

use super::{Columns, Resolved, Resolver};
use crate::coerce;
use crate::guards::subquery_of;
use crate::local::nested_loop::{NestedLoop, Outcome};
use crate::local::scalar::Value;
use crate::pushdown::contains_subquery;
use crate::query_plan::has_outer_reference;

/// Which of a plan's subqueries run as nested loops. The others become joins.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Loops {
    None,
    Correlated,
    All,
}

pub(super) fn has_subqueries(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|node| Ok(node.expressions().iter().any(contains_subquery)))
}

/// Returns the input of a sort, with any further columns that the subqueries of its keys refer to.
pub(super) fn input_with_references(sort: &Sort) -> Result<LogicalPlan> {
    let LogicalPlan::Projection(projection) = &*sort.input else { return Ok((*sort.input).clone()) };
    let mut projection = projection.clone();
    let mut references = Vec::new();
    LogicalPlan::Sort(sort.clone()).apply_subqueries(|subquery| {
        subquery.apply_with_subqueries(|node| {
            references.extend(node.expressions().iter().flat_map(find_out_reference_exprs));
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    for reference in references {
        if let Expr::OuterReferenceColumn(field, column) = reference
            && projection.input.schema().has_column(&column)
            && !projection.schema.has_column(&column)
        {
            let added = DFSchema::new_with_metadata(vec![(column.relation.clone(), field)], HashMap::new())?;
            projection.schema = projection.schema.join(&added)?.into();
            projection.expr.push(Expr::Column(column));
        }
    }
    Ok(LogicalPlan::Projection(projection))
}

/// In the SQL standard, such a call aggregates the rows of the enclosing query. Spark refuses it.
pub(super) fn reject_aggregate_of_outer_columns(call: &Expr) -> Result<()> {
    if call.contains_outer() && !call.any_column_refs() {
        return not_impl_err!("an aggregate in a subquery that reads only columns of an enclosing query");
    }
    Ok(())
}

impl Resolver<'_> {
    pub(super) fn is_loop(&self, subquery: &Subquery) -> bool {
        match self.loops {
            Loops::None => false,
            Loops::Correlated if self.loop_depth == 0 => {
                has_outer_reference(&subquery.subquery).expect("the search cannot fail")
            }
            Loops::Correlated | Loops::All => true,
        }
    }

    /// Resolves a subquery that runs as a nested loop, and returns `None` for any other node. A CASE directly around the
    /// subquery selects the rows for which it runs.
    pub(super) fn nested_loop(&mut self, node: &Expr, columns: &Columns) -> Result<Option<Value>> {
        let (guard, node) = match node {
            Expr::Case(Case { expr: None, when_then_expr, else_expr: None })
                if let [(guard, node)] = &when_then_expr[..] =>
            {
                (&**guard, &**node)
            }
            _ => (&lit(true), node),
        };
        let Some(subquery) = subquery_of(node).filter(|it| self.is_loop(it)) else { return Ok(None) };
        let guard = Expr::Case(Case::new(None, vec![(guard.clone().into(), lit(true).into())], None));
        let guard = self.guarded_value(&guard, columns)?.map(coerce::condition)?.expr;
        self.loop_depth += 1;
        self.max_loop_depth = self.max_loop_depth.max(self.loop_depth);
        let Resolved { mut plan, mut values } = self.subquery(subquery, columns)?;
        self.loop_depth -= 1;

        let (outcome, is_negated) = outcome_of(node, &values)?;
        let mut operand = None;
        if let Expr::InSubquery(InSubquery { expr, .. }) | Expr::SetComparison(SetComparison { expr, .. }) =
            node
        {
            let [left, right] = Value::compared(self.guarded_value(expr, columns)?, values.remove(0))?;
            plan = self.project(plan, vec![right])?.plan;
            operand = Some(left.expr);
        }
        let is_value = matches!(outcome, Outcome::Value(_));
        let expr = call(plan, outcome, guard, operand, columns);
        Ok(Some(match is_value {
            true => Value { expr, ..values.remove(0) },
            false => {
                let expr = if is_negated { !expr } else { expr };
                Value::new(expr, "(subquery)", DataType::Boolean, DataType::Boolean)
            }
        }))
    }
}

/// Also returns whether the outcome must be negated. `values` are the subquery's columns.
fn outcome_of(node: &Expr, values: &[Value]) -> Result<(Outcome, bool)> {
    Ok(match node {
        Expr::Exists(Exists { negated, .. }) => (Outcome::Exists, *negated),
        _ if values.len() != 1 => return not_impl_err!("a subquery of {} columns here", values.len()),
        Expr::InSubquery(InSubquery { negated, .. }) => (Outcome::Any(Operator::Eq), *negated),
        Expr::SetComparison(SetComparison { op, quantifier: SetQuantifier::Any, .. }) => {
            (Outcome::Any(*op), false)
        }
        Expr::SetComparison(SetComparison { op, .. }) => {
            let opposite = op.negate().ok_or_else(|| internal_datafusion_err!("{op} is no comparison"))?;
            (Outcome::Any(opposite), true)
        }
        _ => (Outcome::Value(values[0].storage.clone()), false),
    })
}

fn call(plan: LogicalPlan, outcome: Outcome, guard: Expr, operand: Option<Expr>, columns: &Columns) -> Expr {
    let mut references = Vec::new();
    let mut arguments = vec![guard];
    for reference in plan.all_out_ref_exprs() {
        let Expr::OuterReferenceColumn(_, column) = &reference else { continue };
        references.push(column.clone());
        // A reference to a query further out is left for the loop around this one.
        let own = Expr::Column(column.clone());
        arguments.push(if columns.values.iter().any(|value| value.expr == own) { own } else { reference });
    }
    arguments.extend(operand);
    NestedLoop::function(plan, references, outcome).call(arguments)
}
