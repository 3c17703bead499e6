//! Drops the ORDER BY of a subquery or a CTE where it cannot affect the result.
//!
//! The workers cannot sort rows below an aggregation, so such a sort would leave the whole aggregation to the client.
//! DataFusion's own rule for this also drops the sorts that an enclosing LIMIT depends on.

use std::sync::Arc;

use datafusion_common::Result;
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion_expr::{Expr, LogicalPlan};

use crate::deferred::rewrite_expressions;

pub fn drop_unneeded(plan: LogicalPlan) -> Result<LogicalPlan> {
    let in_subquery = |mut expr: Expr| {
        if let Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) = &mut expr
        {
            subquery.subquery = without_sorts((*subquery.subquery).clone(), false)?.into();
            return Ok(Transformed::yes(expr));
        }
        Ok(Transformed::no(expr))
    };
    without_sorts(rewrite_expressions(plan, &in_subquery)?, true)
}

/// `keeps_order` says whether the order of the plan's rows can show in the result.
fn without_sorts(plan: LogicalPlan, keeps_order: bool) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Sort(sort) if !keeps_order && sort.fetch.is_none() => {
            without_sorts(Arc::unwrap_or_clone(sort.input), false)
        }
        _ => {
            let keeps_order = needs_input_order(&plan).unwrap_or(keeps_order);
            plan.map_children(|input| without_sorts(input, keeps_order).map(Transformed::yes)).data()
        }
    }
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
