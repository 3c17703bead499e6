//! Drops the ORDER BY of a subquery or a CTE where it cannot affect the result.
//!
//! The workers cannot sort rows below an aggregation, so such a sort would leave the whole aggregation to the client.
//! DataFusion's own rule for this also drops the sorts that an enclosing LIMIT depends on.
//!
//! A filter or a projection with a subquery becomes a join, which keeps no order. So the rows are sorted again above it.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion_common::{DFSchema, DFSchemaRef, Result};
use datafusion_expr::expr::{Exists, InSubquery, SetComparison, Sort};
use datafusion_expr::{Distinct, Expr, LogicalPlan, Projection, SubqueryAlias};

use crate::context::Context;
use crate::deferred::rewrite_expressions;
use crate::query_plan::has_outer_reference;

pub fn drop_unneeded(context: &Context, plan: LogicalPlan) -> Result<LogicalPlan> {
    let in_subquery = |mut expr: Expr| {
        if let Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) = &mut expr
        {
            subquery.subquery = without_sorts(context, (*subquery.subquery).clone(), false)?.into();
            return Ok(Transformed::yes(expr));
        }
        Ok(Transformed::no(expr))
    };
    without_sorts(context, rewrite_expressions(plan, &in_subquery)?, true)
}

/// `keeps_order` says whether the order of the plan's rows can show in the result.
fn without_sorts(context: &Context, plan: LogicalPlan, keeps_order: bool) -> Result<LogicalPlan> {
    if keeps_order
        && becomes_join(&plan)?
        && let Some((keyed, order)) = with_sort_keys(context, &plan)?
    {
        let keys =
            order.iter().zip(last_columns(&keyed, order.len())).map(|(key, column)| key.with_expr(column));
        let expr = keys.collect();
        let input = without_sorts(context, keyed, false)?.into();
        let sorted = LogicalPlan::Sort(datafusion_expr::Sort { expr, input, fetch: None });
        return Ok(LogicalPlan::Projection(Projection::new_from_schema(
            sorted.into(),
            plan.schema().clone(),
        )));
    }
    match plan {
        LogicalPlan::Sort(sort) if !keeps_order && sort.fetch.is_none() => {
            without_sorts(context, Arc::unwrap_or_clone(sort.input), false)
        }
        _ => {
            let keeps_order = needs_input_order(&plan).unwrap_or(keeps_order);
            plan.map_children(|input| without_sorts(context, input, keeps_order).map(Transformed::yes)).data()
        }
    }
}

/// Whether a node has a subquery other than a constant one.
fn becomes_join(plan: &LogicalPlan) -> Result<bool> {
    let is_joined = |node: &Expr| match node {
        Expr::ScalarSubquery(subquery) => has_outer_reference(&subquery.subquery),
        _ => Ok(matches!(node, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))),
    };
    if !matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Projection(_)) {
        return Ok(false);
    }
    plan.expressions().iter().try_fold(false, |is_found, expr| Ok(is_found || expr.exists(is_joined)?))
}

/// If the rows of a plan are sorted, returns it with a further column for each key, and the order.
fn with_sort_keys(context: &Context, plan: &LogicalPlan) -> Result<Option<(LogicalPlan, Vec<Sort>)>> {
    if let LogicalPlan::Sort(sort) = plan {
        let all = Projection::new_from_schema(plan.clone().into(), plan.schema().clone());
        let keys = sort.expr.iter().map(|key| key.expr.clone()).collect();
        return Ok(Some((with_columns(context, all, keys)?, sort.expr.clone())));
    }
    if let LogicalPlan::Distinct(Distinct::On(distinct)) = plan
        && let Some(order) = &distinct.sort_expr
    {
        let mut keyed = distinct.clone();
        let keys = order.iter().map(|key| key.expr.clone()).collect();
        add_columns(context, &mut keyed.select_expr, &mut keyed.schema, keys)?;
        return Ok(Some((LogicalPlan::Distinct(Distinct::On(keyed)), order.clone())));
    }
    let mut keyed = plan.clone();
    let input = match &mut keyed {
        LogicalPlan::Projection(projection) => &mut projection.input,
        LogicalPlan::Filter(filter) => &mut filter.input,
        LogicalPlan::Limit(limit) => &mut limit.input,
        LogicalPlan::SubqueryAlias(alias) => &mut alias.input,
        _ => return Ok(None),
    };
    let Some((keyed_input, order)) = with_sort_keys(context, input)? else { return Ok(None) };
    let keys = last_columns(&keyed_input, order.len());
    *input = keyed_input.into();
    let keyed = match keyed {
        LogicalPlan::Projection(projection) => with_columns(context, projection, keys)?,
        LogicalPlan::SubqueryAlias(alias) => {
            LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(alias.input, alias.alias)?)
        }
        other => other,
    };
    Ok(Some((keyed, order)))
}

fn with_columns(context: &Context, mut projection: Projection, keys: Vec<Expr>) -> Result<LogicalPlan> {
    add_columns(context, &mut projection.expr, &mut projection.schema, keys)?;
    Ok(LogicalPlan::Projection(projection))
}

fn add_columns(
    context: &Context,
    exprs: &mut Vec<Expr>,
    schema: &mut DFSchemaRef,
    keys: Vec<Expr>,
) -> Result<()> {
    let mut fields = Vec::new();
    for key in keys {
        let id = context.new_id("key");
        exprs.push(key.alias(&id));
        fields.push(Field::new(id, DataType::Null, true));
    }
    *schema = schema.join(&DFSchema::try_from(Schema::new(fields))?)?.into();
    Ok(())
}

fn last_columns(plan: &LogicalPlan, count: usize) -> Vec<Expr> {
    let columns = plan.schema().columns();
    columns[columns.len() - count..].iter().cloned().map(Expr::Column).collect()
}

/// Returns `None` for a node that passes its input's order on.
pub fn needs_input_order(plan: &LogicalPlan) -> Option<bool> {
    let is_unordered = |call: &Expr| matches!(call.clone().unalias(), Expr::WindowFunction(it) if it.params.order_by.is_empty());
    match plan {
        LogicalPlan::Limit(_) => Some(true),
        LogicalPlan::Window(window) => Some(window.window_expr.iter().any(is_unordered)),
        LogicalPlan::Sort(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Aggregate(_)
        | LogicalPlan::Distinct(_) => Some(false),
        _ => None,
    }
}
