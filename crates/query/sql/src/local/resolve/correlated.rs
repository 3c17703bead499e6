//! Rewrites a correlated subquery that tests an aggregate without GROUP BY.
//!
//! Such an aggregate has one row even if no row matches. DataFusion turns it into a join, and makes up for the missing
//! row correctly only if there is no condition on it. So each aggregate becomes a scalar subquery of its own, and the
//! HAVING and the comparison are computed in the enclosing query.

use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion_common::{Result, not_impl_err};
use datafusion_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion_expr::{Distinct, Expr, LogicalPlan, Projection, Subquery, binary_expr, lit, when};

use super::Columns;
use crate::context::Context;
use crate::lower::check_size;
use crate::pushdown::{GroupingKeys, RowRange};
use crate::query_plan::has_outer_reference;

/// The row that a subquery has if it passes its conditions. All expressions are over the enclosing query's columns.
struct OptionalRow {
    columns: Vec<Expr>,
    conditions: Vec<Expr>,
}

/// Returns an equivalent of `node` that DataFusion answers correctly, or `None` if it needs none.
pub(super) fn rewrite(context: &Context, node: &Expr, enclosing: &Columns) -> Result<Option<Expr>> {
    let (Expr::ScalarSubquery(subquery)
    | Expr::Exists(Exists { subquery, .. })
    | Expr::InSubquery(InSubquery { subquery, .. })
    | Expr::SetComparison(SetComparison { subquery, .. })) = node
    else {
        return Ok(None);
    };
    let is_compared = matches!(node, Expr::InSubquery(_) | Expr::SetComparison(_));
    if !has_tested_aggregate(&subquery.subquery, is_compared)? {
        return Ok(None);
    }
    let OptionalRow { mut columns, conditions } =
        optional_row(context, &subquery.subquery, subquery, enclosing)?;
    let exists = conditions.into_iter().reduce(Expr::and).unwrap_or(lit(true));
    let value = columns.remove(0);
    Ok(Some(match node {
        Expr::Exists(Exists { negated, .. }) => when(exists, lit(!negated)).otherwise(lit(*negated))?,
        Expr::InSubquery(InSubquery { expr, negated, .. }) => {
            let left = *expr.clone();
            when(exists, if *negated { left.not_eq(value) } else { left.eq(value) })
                .otherwise(lit(*negated))?
        }
        Expr::SetComparison(SetComparison { expr, op, quantifier, .. }) => {
            when(exists, binary_expr(*expr.clone(), *op, value))
                .otherwise(lit(*quantifier == SetQuantifier::All))?
        }
        _ => when(exists, value).end()?,
    }))
}

/// Whether a correlated aggregate without GROUP BY lies below a condition, or below another node that DataFusion cannot
/// move above its join. `is_tested` says whether one lies above `plan`.
fn has_tested_aggregate(plan: &LogicalPlan, is_tested: bool) -> Result<bool> {
    if is_tested && has_no_keys(plan)? && has_outer_reference(plan)? {
        return Ok(true);
    }
    let is_test = match plan {
        LogicalPlan::Filter(_) | LogicalPlan::Limit(_) | LogicalPlan::Distinct(_) => true,
        LogicalPlan::Projection(_) => plan.contains_outer_reference(),
        _ => false,
    };
    for input in plan.inputs() {
        if has_tested_aggregate(input, is_tested || is_test)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has_no_keys(plan: &LogicalPlan) -> Result<bool> {
    let LogicalPlan::Aggregate(aggregate) = plan else { return Ok(false) };
    Ok(GroupingKeys::of(aggregate)?.sets == [Vec::<usize>::new()])
}

fn optional_row(
    context: &Context,
    plan: &LogicalPlan,
    whole: &Subquery,
    enclosing: &Columns,
) -> Result<OptionalRow> {
    let unsupported = || not_impl_err!("this form of condition on a correlated aggregate without GROUP BY");
    let input = match plan {
        // None of these changes a single row.
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Sort(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
            return optional_row(context, plan.inputs()[0], whole, enclosing);
        }
        LogicalPlan::Limit(limit) => {
            let range = RowRange::of(context, limit)?;
            let mut row = optional_row(context, &limit.input, whole, enclosing)?;
            if range.offset > 0 || range.limit == Some(0) {
                row.conditions.push(lit(false));
            }
            return Ok(row);
        }
        LogicalPlan::Projection(Projection { input, .. }) => input,
        LogicalPlan::Filter(filter) => &filter.input,
        _ if has_no_keys(plan)? && !has_tested_aggregate(plan, false)? => {
            let scalar = |column| {
                let only = Projection::try_new(vec![Expr::Column(column)], plan.clone().into())?;
                Ok(Expr::ScalarSubquery(whole.with_plan(LogicalPlan::Projection(only).into())))
            };
            let columns = plan.schema().columns().into_iter().map(scalar).collect::<Result<_>>()?;
            return Ok(OptionalRow { columns, conditions: Vec::new() });
        }
        _ => return unsupported(),
    };
    let mut row = optional_row(context, input, whole, enclosing)?;
    let inline = |expr: Expr| {
        let inlined = expr.unalias().transform_up(|node| match &node {
            Expr::Column(column) => {
                Ok(Transformed::yes(row.columns[input.schema().index_of_column(column)?].clone()))
            }
            Expr::OuterReferenceColumn(_, column) if enclosing.get(column).is_some() => {
                Ok(Transformed::yes(Expr::Column(column.clone())))
            }
            _ => Ok(Transformed::no(node)),
        });
        check_size(inlined.data()?)
    };
    let exprs = plan.expressions().into_iter().map(inline).collect::<Result<Vec<_>>>()?;
    match plan {
        LogicalPlan::Filter(_) => row.conditions.extend(exprs),
        _ => row.columns = exprs,
    }
    Ok(row)
}
