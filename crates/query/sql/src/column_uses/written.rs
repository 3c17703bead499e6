//! The uses of columns that a statement spells out. They are the same whatever the columns' types are.

use datafusion_common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion_common::{Column, Result};
use datafusion_expr::{Distinct, Expr, LogicalPlan};
use tidewater_types::ColumnUse::{
    self, Cast, ComparedWithCode, Computed, Inspected, Parsed, ReadAsDate, Returned, Summed,
};
use tidewater_types::ColumnUses;

use super::{Flow, SUMS};
use crate::context::{Context, GENERATOR};

/// Whoever passes a column to one of these with a pattern, or to its `try_` form, knows what its text holds.
const PARSERS: [&str; 8] = [
    "regexp_extract",
    "regexp_replace",
    "replace",
    "split_part",
    "strptime",
    "to_date",
    "to_timestamp",
    "translate",
];

#[rustfmt::skip]
const INSPECTORS: [&str; 20] = [
    "char_length", "character_length", "contains", "ends_with", "endswith", "instr", "left", "len", "length",
    "regexp_like", "regexp_matches", "right", "rlike", "split", "starts_with", "startswith", "string_split",
    "strpos", "substr", "substring",
];

/// These ignore their pattern if they get a date.
const DATE_READERS: [&str; 5] =
    ["to_date", "to_timestamp", "to_timestamp_ntz", "to_unix_timestamp", "unix_timestamp"];
/// These neither compare nor combine their arguments' types.
const BUILDERS: [&str; 7] = ["concat", "concat_ws", "lpad", "rpad", "replace", "struct", "named_struct"];

pub fn add_uses(context: &Context, plan: &LogicalPlan, tables: &mut [ColumnUses]) -> Result<()> {
    let mut flow = Flow::new();
    flow.add(plan.schema().columns(), Returned);
    plan.apply_with_subqueries(|node| flow.add_node(context, node).map(|()| TreeNodeRecursion::Continue))?;
    flow.add_to(tables);
    // A code or a pattern also applies to what is computed from a column, such as its maximum or its elements.
    flow.uses.values_mut().for_each(|uses| uses.retain(|it| matches!(it, ComparedWithCode | ReadAsDate)));
    plan.apply_with_subqueries(|node| {
        flow.add_computed_columns(node);
        Ok(TreeNodeRecursion::Continue)
    })?;
    flow.add_to(tables);
    Ok(())
}

impl Flow<Column> {
    fn add_node(&mut self, context: &Context, node: &LogicalPlan) -> Result<()> {
        match node {
            LogicalPlan::TableScan(scan) => {
                if let Some(table) = context.tables().iter().position(|it| it.name == scan.table_name.table())
                {
                    self.scanned
                        .extend(node.schema().columns().into_iter().map(|it| (it.clone(), table, it.name)));
                }
            }
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                for input in node.inputs() {
                    for (from, to) in input.schema().columns().into_iter().zip(node.schema().columns()) {
                        self.copy(from, to);
                    }
                }
            }
            LogicalPlan::Projection(projection) => {
                for (expr, output) in projection.expr.iter().zip(node.schema().columns()) {
                    match as_column(expr) {
                        Some(column) => self.copy(column, output),
                        None => self.add_expr(expr, Computed)?,
                    }
                }
            }
            LogicalPlan::Distinct(Distinct::All(input)) => self.add(input.schema().columns(), Computed),
            _ => node.expressions().iter().try_for_each(|expr| self.add_expr(expr, Computed))?,
        }
        Ok(())
    }

    fn add_computed_columns(&mut self, node: &LogicalPlan) {
        let exprs = match node {
            LogicalPlan::Projection(projection) => &projection.expr,
            LogicalPlan::Aggregate(aggregate) => &aggregate.aggr_expr,
            LogicalPlan::Window(window) => &window.window_expr,
            LogicalPlan::Join(join)
                if let Some(source @ Expr::ScalarFunction(call)) = &join.filter
                    && call.name() == GENERATOR =>
            {
                for output in join.right.schema().columns() {
                    columns_in(source).into_iter().for_each(|column| self.copy(column, output.clone()));
                }
                return;
            }
            _ => return,
        };
        for (expr, output) in exprs.iter().rev().zip(node.schema().columns().into_iter().rev()) {
            columns_in(expr).into_iter().for_each(|column| self.copy(column, output.clone()));
        }
    }

    /// `kind` is the use that is made of the expression's value.
    fn add_expr(&mut self, expr: &Expr, kind: ColumnUse) -> Result<()> {
        if let Some(column) = as_column(expr) {
            self.add([column], kind);
            return Ok(());
        }
        let subquery = match expr {
            Expr::ScalarSubquery(subquery) => Some(subquery),
            Expr::InSubquery(test) => Some(&test.subquery),
            Expr::SetComparison(test) => Some(&test.subquery),
            _ => None,
        };
        self.add(subquery.iter().flat_map(|it| it.subquery.schema().columns()), Computed);
        let mut operands = Vec::new();
        expr.apply_children(|operand| {
            operands.push(operand);
            Ok(TreeNodeRecursion::Continue)
        })?;
        let is_comparison = match expr {
            Expr::BinaryExpr(binary) => binary.op.negate().is_some(),
            Expr::Case(case) => case.expr.is_some(),
            _ => matches!(expr, Expr::InList(_) | Expr::Between(_)),
        };
        let is_call = matches!(expr, Expr::ScalarFunction(call) if !BUILDERS.contains(&call.name()));
        if (is_comparison || is_call) && operands.iter().any(|it| is_constant_with_code(it)) {
            self.add(columns_in(expr), ComparedWithCode);
        }
        if let (Expr::ScalarFunction(call), [value, _pattern, ..]) = (expr, &operands[..])
            && DATE_READERS.contains(&call.name().trim_start_matches("try_"))
        {
            self.add(columns_in(value), ReadAsDate);
        }
        let (of_first, of_others) = match expr {
            Expr::Cast(_) | Expr::TryCast(_) => (Cast, Computed),
            Expr::ScalarFunction(call) if PARSERS.contains(&call.name().trim_start_matches("try_")) => {
                (if operands.len() > 1 { Parsed } else { Cast }, Computed)
            }
            Expr::ScalarFunction(call) if ["locate", "position"].contains(&call.name()) => {
                (Inspected, Inspected)
            }
            Expr::ScalarFunction(call) if INSPECTORS.contains(&call.name()) => (Inspected, Computed),
            Expr::Like(_) | Expr::SimilarTo(_) => (Inspected, Computed),
            Expr::BinaryExpr(binary) if binary.op.is_numerical_operators() => (Summed, Summed),
            Expr::AggregateFunction(call) if SUMS.contains(&call.func.name()) => (Summed, Computed),
            Expr::AggregateFunction(call) if call.func.name() == "count" && !call.params.distinct => {
                (Summed, Computed)
            }
            Expr::BinaryExpr(_) | Expr::Between(_)
                if is_comparison && operands[1..].iter().all(|it| is_number(it)) =>
            {
                (Summed, Computed)
            }
            Expr::WindowFunction(call) if SUMS.contains(&call.fun.name()) => (Summed, Computed),
            _ => (Computed, Computed),
        };
        let kinds = [of_first].into_iter().chain(std::iter::repeat(of_others));
        operands.into_iter().zip(kinds).try_for_each(|(operand, kind)| self.add_expr(operand, kind))
    }
}

fn as_column(expr: &Expr) -> Option<Column> {
    match expr {
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => Some(column.clone()),
        Expr::Alias(alias) => as_column(&alias.expr),
        _ => None,
    }
}

fn columns_in(expr: &Expr) -> Vec<Column> {
    let mut columns = Vec::new();
    let _ = expr.apply(|node| {
        columns.extend(as_column(node));
        Ok(TreeNodeRecursion::Continue)
    });
    columns
}

/// It may also be an array or a lambda that has one.
fn is_constant_with_code(expr: &Expr) -> bool {
    let has = |is_wanted: fn(&Expr) -> bool| expr.exists(|node| Ok(is_wanted(node))).unwrap_or_default();
    !has(|node| as_column(node).is_some()) && has(is_code)
}

fn is_number(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(|value| value.data_type().is_numeric())
}

/// Whether it is a string that converts to a number, but is not how a BIGINT is printed.
fn is_code(expr: &Expr) -> bool {
    let text = expr.as_literal().and_then(|value| value.try_as_str()?);
    text.is_some_and(|text| {
        text.trim().parse::<f64>().is_ok() && !text.parse().is_ok_and(|it: i64| it.to_string() == text)
    })
}
