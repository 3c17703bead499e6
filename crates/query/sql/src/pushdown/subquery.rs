//! Turns `IN (subquery)` and `EXISTS (subquery)` into mark joins.
//!
//! The conditions in which a subquery refers to the enclosing query become the join's condition (decorrelation). That
//! is possible as long as they are filters above the subquery's own joins, and it does not aggregate.

use std::collections::HashMap;

use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion_common::{Column, Result};
use datafusion_expr::Expr;
use datafusion_expr::utils::split_conjunction_owned;
use tidewater_expr::JoinKind;

use super::rows::{Rows, define};
use crate::context::Context;
use crate::names::{column, display_name};

/// How an expression uses a subquery.
pub enum SubqueryTest {
    Exists,
    /// `is_filter` is true if rows are dropped unless the test is true, so that NULL and false need not be told apart.
    In {
        value: Expr,
        is_filter: bool,
    },
}

/// Joins `subquery` to `rows`, and returns the test's outcome for each row. `outer` gives the expression for a column of
/// the enclosing query. Returns `None` if the workers cannot run the test.
pub fn join_subquery(
    context: &Context,
    rows: &mut Rows,
    test: SubqueryTest,
    mut subquery: Rows,
    outer: &dyn Fn(&Column) -> Option<Expr>,
) -> Result<Option<Expr>> {
    let mut correlated = Vec::new();
    for filter in std::mem::take(&mut subquery.filters) {
        if !filter.contains_outer() {
            subquery.filters.push(filter);
            continue;
        }
        let mut own = Vec::new();
        for term in split_conjunction_owned(filter) {
            // A term that can fail stays behind the conditions that guard it.
            if term.contains_outer() || !correlated.is_empty() && subquery.lowerer(context).can_fail(&term) {
                correlated.push(term);
            } else {
                own.push(term);
            }
        }
        subquery.filters.extend(own.into_iter().reduce(Expr::and));
    }
    let (kind, value) = match test {
        SubqueryTest::Exists => (JoinKind::Exists, None),
        SubqueryTest::In { .. } if subquery.columns.len() != 1 => return Ok(None),
        SubqueryTest::In { value, .. } if correlated.is_empty() => (JoinKind::In, Some(value)),
        SubqueryTest::In { value, is_filter: true } => (JoinKind::Exists, Some(value)),
        SubqueryTest::In { .. } => return Ok(None),
    };
    if !rows.can_join(&subquery) {
        return Ok(None);
    }

    // The dimension's columns are the value that IN compares, and then those that the conditions read.
    subquery.columns.truncate(usize::from(value.is_some()));
    let mut read = Vec::from_iter(correlated.iter().flat_map(Expr::column_refs).map(|it| it.name.clone()));
    read.sort_unstable();
    read.dedup();
    subquery.columns.extend(read.iter().map(|name| column(name)));
    let mut joined = rows.add_join(context, kind, subquery)?.into_iter();
    let name = value
        .as_ref()
        .map_or("EXISTS (subquery)".into(), |value| format!("{} IN (subquery)", display_name(value)));
    let mut conditions =
        Vec::from_iter(value.map(|value| value.eq(joined.next().expect("IN has one column"))));
    let renamed: HashMap<_, _> = read.iter().map(String::as_str).zip(joined).collect();
    for condition in correlated {
        let condition = define(condition, &renamed)?.transform_up(|node| match &node {
            Expr::OuterReferenceColumn(_, it) if let Some(expr) = outer(it) => Ok(Transformed::yes(expr)),
            _ => Ok(Transformed::no(node)),
        });
        conditions.push(condition.data()?);
    }
    // Any remaining outer reference is to a query beyond the enclosing one, which a mark join cannot handle.
    if conditions.iter().any(Expr::contains_outer) {
        return Ok(None);
    }
    rows.last_join().conditions = conditions;
    Ok(Some(rows.add_mark(&name)))
}
