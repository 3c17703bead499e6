//! Finds the columns of the tables from which a column of a result takes its values unchanged.

use std::collections::HashMap;

use arrow::datatypes::FieldRef;
use datafusion_common::Column;
use datafusion_common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion_expr::{Distinct, Expr, LogicalPlan};

use crate::context::{Context, PADDED};
use crate::declared::declare_char;

/// It is `None` if some values are computed, and empty if all are NULL.
pub type ColumnOrigins = Option<Vec<FieldRef>>;

/// Returns the origins of each column of an untyped plan.
pub(crate) fn of_plan(context: &Context, plan: &LogicalPlan) -> Vec<ColumnOrigins> {
    trace(context, plan, &mut |_, _| {})
}

/// Like [`of_plan`], and also reports the target of each cast to a column with each origin of its operand.
pub(crate) fn trace(
    context: &Context,
    plan: &LogicalPlan,
    on_cast: &mut dyn FnMut(&FieldRef, &FieldRef),
) -> Vec<ColumnOrigins> {
    let inputs = Vec::from_iter(plan.inputs().into_iter().map(|input| trace(context, input, on_cast)));
    let columns = plan.inputs().into_iter().flat_map(|input| input.schema().columns());
    let known = HashMap::from_iter(columns.zip(inputs.concat()));
    let _ = plan.apply_expressions(|expr| {
        expr.apply(|node| {
            if let Expr::Cast(cast) = node
                && crate::insert::column_of(&cast.field).is_some()
            {
                of_expr(context, &cast.expr, &known)
                    .iter()
                    .flatten()
                    .for_each(|origin| on_cast(&cast.field, origin));
            }
            Ok(TreeNodeRecursion::Continue)
        })
    });
    let of_exprs = |exprs: &[Expr]| Vec::from_iter(exprs.iter().map(|expr| of_expr(context, expr, &known)));
    let passed_on_before = |added: &[Expr]| {
        let mut columns = plan.schema().columns();
        columns.truncate(columns.len() - added.len());
        columns.iter().map(|column| known.get(column)?.clone()).chain(of_exprs(added)).collect()
    };
    match plan {
        LogicalPlan::TableScan(scan) => {
            let of_field = |field: &FieldRef| {
                let table = context.table(scan.table_name.table()).ok()?;
                let mut origin = table.schema.fields().find(field.name())?.1.clone();
                if let Some(column) = table.char_columns.iter().find(|it| it.name == *field.name()) {
                    declare_char(std::sync::Arc::make_mut(&mut origin), column.length);
                }
                Some(vec![origin])
            };
            plan.schema().fields().iter().map(of_field).collect()
        }
        LogicalPlan::Projection(projection) => of_exprs(&projection.expr),
        LogicalPlan::Distinct(Distinct::On(distinct)) => of_exprs(&distinct.select_expr),
        LogicalPlan::Aggregate(aggregate) => passed_on_before(&aggregate.aggr_expr),
        LogicalPlan::Window(window) => passed_on_before(&window.window_expr),
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
            let at = |position: usize| any_of(inputs.iter().map(|input| input.get(position)?.clone()));
            (0..plan.schema().fields().len()).map(at).collect()
        }
        _ => passed_on_before(&[]),
    }
}

fn of_expr(context: &Context, expr: &Expr, known: &HashMap<Column, ColumnOrigins>) -> ColumnOrigins {
    let of = |expr: &Expr| of_expr(context, expr, known);
    let of_call = |name: &str, arguments: &[Expr]| match name {
        "coalesce" | "nvl" | "ifnull" | "greatest" | "least" => any_of(arguments.iter().map(of)),
        // Their third argument is a default.
        "lag" | "lead" => any_of(arguments.iter().step_by(2).map(of)),
        "min" | "max" | "any_value" | "arg_min" | "arg_max" | "min_by" | "max_by" | "first_value"
        | "last_value" | "nth_value" | "nullif" | "first" | "last" | "mode" | PADDED => {
            of(arguments.first()?)
        }
        _ => None,
    };
    match expr {
        Expr::Column(column) => known.get(column)?.clone(),
        Expr::Alias(alias) => of(&alias.expr),
        Expr::ScalarSubquery(query) => of_plan(context, &query.subquery).pop()?,
        Expr::Literal(value, _) => value.is_null().then(Vec::new),
        Expr::Case(case) => {
            any_of(case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr).map(|it| of(it)))
        }
        Expr::ScalarFunction(call) => of_call(call.name(), &call.args),
        Expr::AggregateFunction(call) => of_call(call.func.name(), &call.params.args),
        Expr::WindowFunction(call) => of_call(call.fun.name(), &call.params.args),
        _ => None,
    }
}

fn any_of(alternatives: impl Iterator<Item = ColumnOrigins>) -> ColumnOrigins {
    let mut origins = alternatives.collect::<Option<Vec<_>>>()?.concat();
    origins.sort();
    origins.dedup();
    Some(origins)
}
