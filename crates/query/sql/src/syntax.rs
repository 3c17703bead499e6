//! The shape of a statement: a chain of SELECTs over one table, of which the outermost aggregates.

use std::ops::ControlFlow;

use datafusion_common::{Result, not_impl_err, plan_datafusion_err, plan_err};
use datafusion_sql::sqlparser::ast::{
    self, Cte, GroupByExpr, Ident, LimitClause, OrderBy, Select, SetExpr, TableAlias, TableFactor, Visit,
    Visitor,
};
use datafusion_sql::sqlparser::dialect::GenericDialect;
use datafusion_sql::sqlparser::parser::{Parser, ParserError};

use crate::statement::ExplainMode;

/// Tools expect every table to be in a schema, and that in a catalog. There is one of each.
pub const CATALOG: &str = "tidewater";
pub const SCHEMA: &str = "public";

pub const MAX_SQL_BYTES: usize = 256 << 10;
/// Expressions are walked by recursion, on workers too.
pub const MAX_EXPRESSION_DEPTH: usize = 400;

pub struct Syntax {
    pub explain: ExplainMode,
    /// None if there is no FROM.
    pub table: Option<String>,
    /// Subqueries and CTEs, starting with the one that reads the table.
    pub inner: Vec<Layer>,
    pub outer: Layer,
    pub order_by: Option<OrderBy>,
    pub limit: Option<ast::Expr>,
    pub offset: Option<ast::Expr>,
}

pub struct Layer {
    pub select: Select,
    /// What this SELECT calls its input.
    pub input_name: Option<Ident>,
}

pub fn parse(sql: &str) -> Result<Syntax> {
    if sql.len() > MAX_SQL_BYTES {
        return plan_err!("the query is longer than {MAX_SQL_BYTES} bytes");
    }
    let mut statements = Parser::parse_sql(&GenericDialect, sql).map_err(|error| match error {
        ParserError::TokenizerError(why) | ParserError::ParserError(why) => {
            plan_datafusion_err!("syntax error: {why}")
        }
        ParserError::RecursionLimitExceeded => plan_datafusion_err!("the query is nested too deeply"),
    })?;
    let _ = ast::visit_expressions_mut(&mut statements, |expr| {
        crate::precedence::regroup(expr);
        ControlFlow::<()>::Continue(())
    });
    if statements.visit(&mut DepthLimit(0)).is_break() {
        return plan_err!("an expression is nested more than {MAX_EXPRESSION_DEPTH} deep");
    }
    let (explain, statement) = match statements.as_slice() {
        [ast::Statement::Explain { analyze: true, statement, .. }] => (ExplainMode::Analyze, &**statement),
        [ast::Statement::Explain { statement, .. }] => (ExplainMode::Plan, &**statement),
        [statement] => (ExplainMode::No, statement),
        _ => return plan_err!("expected one statement, but found {}", statements.len()),
    };
    let ast::Statement::Query(query) = statement else {
        return not_impl_err!("statements other than SELECT");
    };
    let mut inner = Vec::new();
    let (table, outer) = descend(query, Vec::new(), &mut inner)?;
    let (limit, offset) = limit_and_offset(query)?;
    Ok(Syntax { explain, table, inner, outer, order_by: query.order_by.clone(), limit, offset })
}

/// The parser limits parentheses, but a chain such as `a + b + c` nests without any.
struct DepthLimit(usize);

impl Visitor for DepthLimit {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.0 += 1;
        if self.0 > MAX_EXPRESSION_DEPTH { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn post_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
        self.0 -= 1;
        ControlFlow::Continue(())
    }
}

/// Gives the table's name and this query's SELECT, and appends those between them to `inner`.
fn descend<'a>(
    query: &'a ast::Query,
    mut ctes: Vec<&'a Cte>,
    inner: &mut Vec<Layer>,
) -> Result<(Option<String>, Layer)> {
    let select = only_select(query)?;
    ctes.extend(query.with.iter().flat_map(|with| &with.cte_tables));
    let Some(from) = select.from.first() else {
        return Ok((None, Layer { select: select.clone(), input_name: None }));
    };
    let (subquery, input_name) = match &from.relation {
        TableFactor::Derived { subquery, alias, sample: None, .. } => (subquery, alias_name(alias.as_ref())?),
        TableFactor::Table { name, alias, args: None, sample: None, version: None, partitions, .. }
            if partitions.is_empty() =>
        {
            let (is_bare, name) = (name.0.len() == 1, unqualified_name(name)?);
            let input_name = alias_name(alias.as_ref())?.or(Some(name.clone()));
            let found = ctes.iter().rposition(|cte| cte.alias.name.value.eq_ignore_ascii_case(&name.value));
            let Some(position) = found.filter(|_| is_bare) else {
                return Ok((Some(name.value.clone()), Layer { select: select.clone(), input_name }));
            };
            let cte = ctes[position];
            alias_name(Some(&cte.alias))?;
            // A CTE sees only those before it, so the descent ends.
            ctes.truncate(position);
            (&cte.query, input_name)
        }
        other => return not_impl_err!("FROM {other}; name one table"),
    };
    let (table, layer) = descend(subquery, ctes, inner)?;
    refuse(&[
        (subquery.limit_clause.is_some() || subquery.fetch.is_some(), "LIMIT or OFFSET in a subquery"),
        (is_grouped(&layer.select), "aggregation in a subquery; only the outermost SELECT may aggregate"),
    ])?;
    inner.push(layer);
    Ok((table, Layer { select: select.clone(), input_name }))
}

/// A table's name, without the catalog and the schema that may come before it.
fn unqualified_name(whole: &ast::ObjectName) -> Result<&Ident> {
    let is = |part: &Ident, wanted| part.value.eq_ignore_ascii_case(wanted);
    match whole.0.iter().map(|part| part.as_ident()).collect::<Option<Vec<_>>>().as_deref() {
        Some([name]) => Ok(name),
        Some([schema, name]) if is(schema, SCHEMA) => Ok(name),
        Some([catalog, schema, name]) if is(catalog, CATALOG) && is(schema, SCHEMA) => Ok(name),
        _ => plan_err!("there is no table {whole}: all are in {CATALOG}.{SCHEMA}, which may be left out"),
    }
}

fn only_select(query: &ast::Query) -> Result<&Select> {
    let SetExpr::Select(select) = &*query.body else {
        return not_impl_err!("UNION, INTERSECT, EXCEPT, VALUES or a query in parentheses; write one SELECT");
    };
    refuse(&[
        (
            select.from.len() > 1 || select.from.iter().any(|from| !from.joins.is_empty()),
            "joins; a query reads one table",
        ),
        (!select.named_window.is_empty() || select.qualify.is_some(), "window functions"),
        (query.with.as_ref().is_some_and(|with| with.recursive), "WITH RECURSIVE"),
        (matches!(select.distinct, Some(ast::Distinct::On(_))), "DISTINCT ON"),
        (select.top.is_some(), "TOP; use LIMIT"),
        (select.into.is_some(), "SELECT INTO; use --save"),
        (select.exclude.is_some(), "EXCLUDE"),
        (select.prewhere.is_some(), "PREWHERE; use WHERE"),
        (!select.lateral_views.is_empty(), "LATERAL VIEW"),
        (!select.connect_by.is_empty(), "CONNECT BY"),
        (
            !(select.cluster_by.is_empty() && select.distribute_by.is_empty() && select.sort_by.is_empty()),
            "CLUSTER BY, DISTRIBUTE BY and SORT BY",
        ),
        (!query.pipe_operators.is_empty(), "pipe operators"),
        (!query.locks.is_empty() || query.for_clause.is_some(), "FOR"),
        (query.settings.is_some() || query.format_clause.is_some(), "SETTINGS and FORMAT"),
    ])?;
    Ok(select)
}

fn refuse(features: &[(bool, &str)]) -> Result<()> {
    features.iter().find(|(used, _)| *used).map_or(Ok(()), |(_, feature)| not_impl_err!("{feature}"))
}

fn alias_name(alias: Option<&TableAlias>) -> Result<Option<Ident>> {
    refuse(&[(alias.is_some_and(|alias| !alias.columns.is_empty()), "column names after a table's alias")])?;
    Ok(alias.map(|alias| alias.name.clone()))
}

pub fn is_distinct(select: &Select) -> bool {
    select.distinct == Some(ast::Distinct::Distinct)
}

pub fn has_group_by(select: &Select) -> bool {
    !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
}

fn is_grouped(select: &Select) -> bool {
    has_group_by(select) || is_distinct(select) || select.having.is_some()
}

fn limit_and_offset(query: &ast::Query) -> Result<(Option<ast::Expr>, Option<ast::Expr>)> {
    let (limit, offset) = match query.limit_clause.clone() {
        None => (None, None),
        Some(LimitClause::OffsetCommaLimit { offset, limit }) => (Some(limit), Some(offset)),
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) => {
            refuse(&[(!limit_by.is_empty(), "LIMIT BY")])?;
            (limit, offset.map(|offset| offset.value))
        }
    };
    let Some(fetch) = &query.fetch else { return Ok((limit, offset)) };
    refuse(&[(fetch.percent || fetch.with_ties || limit.is_some(), "FETCH with PERCENT, TIES or LIMIT")])?;
    Ok((Some(fetch.quantity.clone().unwrap_or_else(|| number("1"))), offset))
}

pub fn number(digits: &str) -> ast::Expr {
    ast::Expr::value(ast::Value::Number(digits.into(), false))
}
