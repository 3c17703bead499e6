//! Finds which columns of which tables a local plan needs, including those that its nested loops need.

use arrow::datatypes::SchemaRef;
use datafusion::datasource::source_as_provider;
use datafusion::execution::SessionState;
use datafusion::optimizer::Optimizer;
use datafusion_common::Result;
use datafusion_common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion_expr::{Expr, LogicalPlan, TableScan};

use super::input::{InputId, InputProvider};
use super::nested_loop::NestedLoop;

/// These rules drop unused columns. Others would drop whole scans, behind a NULL that stands for a subquery's value.
const RULES: [&str; 5] = [
    "replace_distinct_aggregate",
    "rewrite_set_comparison",
    "decorrelate_predicate_subquery",
    "scalar_subquery_to_join",
    "optimize_projections",
];

pub(super) fn of(plan: LogicalPlan, session: &SessionState) -> Result<Vec<(usize, SchemaRef)>> {
    let mut optimizer = Optimizer::new();
    optimizer.rules.retain(|rule| RULES.contains(&rule.name()));
    let mut scans = Vec::new();
    optimizer.optimize(plan, session, |_, _| {})?.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            scans.extend(table_and_columns(scan)?);
        }
        node.apply_expressions(|expr| {
            expr.apply(|expr| {
                if let Expr::ScalarFunction(call) = expr
                    && let Some(nested) = call.func.inner().downcast_ref::<NestedLoop>()
                {
                    scans.extend(of(nested.needed_plan()?, session)?);
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(scans)
}

fn table_and_columns(scan: &TableScan) -> Result<Option<(usize, SchemaRef)>> {
    let provider = source_as_provider(&scan.source)?;
    let Some(InputProvider { id: InputId::Table(table), stored, .. }) = provider.downcast_ref() else {
        return Ok(None);
    };
    let columns = match &scan.projection {
        Some(projection) => stored.project(projection)?.into(),
        None => stored.clone(),
    };
    Ok(Some((*table, columns)))
}
