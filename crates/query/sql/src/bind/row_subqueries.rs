//! Rewrites `(a, b) IN (subquery)` as EXISTS, which becomes a join on all the fields.
//!
//! EXISTS is false where IN would be NULL, so this is done only where a condition treats both alike.

use datafusion_common::Result;
use datafusion_sql::sqlparser::ast::{BinaryOperator, Expr, SetExpr, TableFactor};

use super::rewrite::rows_are_equal;
use super::scope::quoted;
use crate::parse::parse_query;

/// The subquery's alias. Unlike any other, it must name all of its columns.
pub const ROWS: &str = "rows of IN";

pub fn rewrite_row_subqueries(condition: &mut Expr) -> Result<()> {
    let mut terms = vec![condition];
    while let Some(term) = terms.pop() {
        if let Expr::InSubquery { expr, subquery, negated: false } = term
            && let Expr::Tuple(fields) = &**expr
        {
            let columns = Vec::from_iter((1..=fields.len()).map(|it| quoted(&format!("field {it} of IN"))));
            let names = Vec::from_iter(columns.iter().map(ToString::to_string)).join(", ");
            let mut matches = parse_query(&format!("SELECT 1 FROM (SELECT 1) AS \"{ROWS}\" ({names})"))?;
            let SetExpr::Select(select) = &mut *matches.body else { unreachable!("it is a SELECT") };
            let TableFactor::Derived { subquery: rows, .. } = &mut select.from[0].relation else {
                unreachable!("it reads a subquery")
            };
            std::mem::swap(rows, subquery);
            let columns = Expr::Tuple(columns.into_iter().map(Expr::Identifier).collect());
            select.selection = Some(rows_are_equal(
                &Vec::from_iter(fields.iter().map(|it| Expr::Nested(it.clone().into()))),
                &columns,
            )?);
            *term = Expr::Exists { subquery: matches.into(), negated: false };
        }
        match term {
            Expr::Nested(inner) => terms.push(inner),
            Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
                terms.extend([&mut **left, &mut **right])
            }
            _ => {}
        }
    }
    Ok(())
}
