//! Refuses an expression over an alias, if writing the alias out would make it a key of grouping sets.
//!
//! Under `SELECT n AS a … GROUP BY CUBE (n, n + 1)`, Spark and DuckDB compute `a + 1` from the first key. Here it would be
//! the second, which is NULL in other totals.

use datafusion_common::{Result, plan_err};
use datafusion_sql::sqlparser::ast;

use super::constant_keys::WrittenKeys;
use super::expr::ExprBinder;
use super::hidden_aliases::{erase, has_subquery, larger_keys, occurrences, over_groups};
use super::scope::is_same_name;
use super::search::find_node;

/// Checks the clauses that are evaluated after grouping, as they are written.
pub fn refuse_in(
    binder: ExprBinder,
    written_keys: &WrittenKeys,
    select: &ast::Select,
    order_by: Option<&ast::OrderBy>,
) -> Result<()> {
    let Some(keys) = binder.keys.filter(|_| binder.has_grouping_sets) else { return Ok(()) };
    // In the select list, a column wins over an alias, and an entry that GROUP BY names is a key.
    let mut by_columns: ExprBinder = binder;
    by_columns.keys = None;
    for item in &select.projection {
        if let ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } = item {
            let mut expr = expr.clone();
            erase(&mut expr, |node| {
                !matches!(node, ast::Expr::Identifier(_)) && written_keys.is_only_named(node)
            });
            check(binder, written_keys, by_columns, &expr)?;
        }
    }
    let is_column = |key: &&ast::Expr| binder.scope.columns.iter().any(|column| column.expr == **key);
    let columns = Vec::from_iter(keys.iter().filter(is_column).cloned());
    let mut by_aliases: ExprBinder = binder;
    by_aliases.keys = Some(&columns);
    let mut later = Vec::from_iter(select.having.iter().chain(&select.qualify));
    if let Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(entries), .. }) = order_by {
        later.extend(entries.iter().map(|entry| &entry.expr));
    }
    if let Some(ast::Distinct::On(entries)) = &select.distinct {
        later.extend(entries);
    }
    for ast::NamedWindowDefinition(_, window) in &select.named_window {
        if let ast::NamedWindowExpr::WindowSpec(window) = window {
            later.extend(window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.expr)));
        }
    }
    later.into_iter().try_for_each(|expr| check(binder, written_keys, by_aliases, expr))
}

/// `binder` has all the keys, and `reader` resolves the names. A mistake is reported when the expression is bound.
fn check(binder: ExprBinder, keys: &WrittenKeys, reader: ExprBinder, written: &ast::Expr) -> Result<()> {
    let expr = over_groups(written);
    let is_alias_of_subquery = |node: &ast::Expr| matches!(node, ast::Expr::Identifier(name) if binder.alias(&name.value).is_some_and(|it| has_subquery(&it.1.expr)));
    let may_share_subquery =
        keys.share_subquery_with(written) || has_subquery(written) && keys.have_node(is_alias_of_subquery);
    for (position, item) in binder.aliases.iter().enumerate() {
        let is_its_name = |node: &ast::Expr| matches!(node, ast::Expr::Identifier(it) if is_same_name(&it.value, &item.name));
        if find_node(&expr, |node| is_its_name(node).then_some(())).is_none() {
            continue;
        }
        let mut without_alias = expr.clone();
        erase(&mut without_alias, |node| {
            let ast::Expr::Identifier(name) = node else { return false };
            binder.alias(&name.value).is_some_and(|(found, _)| found == position)
                && match binder.scope.named(name) {
                    Ok(Some(column)) => {
                        column.expr != item.expr
                            && reader.keys.is_some_and(|keys| !keys.contains(&column.expr))
                    }
                    _ => true,
                }
        });
        let count = |expr, key| reader.bind(expr).map_or(0, |bound| occurrences(&bound, key));
        let is_formed =
            |key| has_subquery(key) && may_share_subquery || count(&expr, key) > count(&without_alias, key);
        if without_alias != expr && larger_keys(binder, &item.expr).any(is_formed) {
            return plan_err!(
                "an expression over the alias \"{}\" is also a key of the grouping sets, and could mean either: write \
                 that key's own alias, or compute the keys in a subquery",
                item.name
            );
        }
    }
    Ok(())
}
