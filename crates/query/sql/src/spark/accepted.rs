//! The list of the syntax that the Spark dialect accepts. The parser also knows that of many other engines.
//!
//! Each listed form is compared with Spark by a test, and any other is refused. That needs no table, so `tidewater check` finds the
//! same refusals as a run does, and a run finds them before its first statement.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion_common::{DataFusionError, Result, not_impl_err};
use datafusion_sql::sqlparser::ast::{
    self, BinaryOperator, CastKind, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, JoinConstraint,
    JoinOperator, SelectItem, SetExpr, SetOperator, SetQuantifier, Statement, TableFactor, UnaryOperator,
    Visit, Visitor,
};
use tidewater_expr::Engine;
use tidewater_expr::date_patterns::{DatePattern, Direction};

use super::Dialect;
use crate::functions::spark::PREFIX;
use crate::parse::{control_flow, refuse};
use crate::walk::Walk;

/// The functions whose second argument is a regular expression.
const OF_REGEX: &str = "rlike regexp_like regexp_extract regexp_extract_all regexp_count regexp_instr regexp_replace \
    regexp_substr split";
/// Those whose second argument is the pattern of a time that they write, and of one that they read.
const OF_FORMAT: &str = "date_format from_unixtime";
const OF_PARSE: &str = "to_date to_timestamp try_to_date try_to_timestamp unix_timestamp to_unix_timestamp";

/// Takes a statement or a query that has been [rewritten](mod@super::rewrite), and the dialect of its statement.
pub fn check_syntax(syntax: &impl Visit, dialect: Dialect) -> Result<()> {
    let mut checker = Checker { scopes: vec![(dialect, false)], conditions: HashSet::new() };
    syntax.walk(&mut checker).break_value().map_or(Ok(()), Err)
}

struct Checker {
    /// The dialect of each enclosing query, and whether it is within a view.
    scopes: Vec<(Dialect, bool)>,
    /// The expressions of which it matters only whether they are true.
    conditions: HashSet<*const Expr>,
}

impl Checker {
    /// A view was checked when it was made, by the list of that time.
    fn check<T>(&self, node: &T, check: fn(&T) -> Result<()>) -> ControlFlow<DataFusionError> {
        let (dialect, is_stored) = self.scopes[self.scopes.len() - 1];
        control_flow(if dialect.is_spark() && !is_stored { check(node) } else { Ok(()) })
    }

    fn add_conditions<'a>(&mut self, conditions: impl IntoIterator<Item = &'a Expr>) {
        self.conditions.extend(conditions.into_iter().map(std::ptr::from_ref));
    }

    fn add_joins(&mut self, from: &ast::TableWithJoins) {
        for join in &from.joins {
            if let Some(JoinConstraint::On(condition)) = crate::wildcards::join_constraint(join) {
                self.add_conditions([condition]);
            }
        }
    }

    fn add_operands(&mut self, expr: &Expr) {
        let is_condition = self.conditions.contains(&std::ptr::from_ref(expr));
        match expr {
            Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Not, expr: inner } if is_condition => {
                self.add_conditions([&**inner])
            }
            Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } if is_condition => {
                self.add_conditions([&**left, &**right])
            }
            Expr::Case { operand: None, conditions, .. } => {
                self.add_conditions(conditions.iter().map(|it| &it.condition))
            }
            Expr::Function(call) => {
                self.add_conditions(call.filter.as_deref());
                self.add_conditions(
                    argument(call, 0).filter(|_| matches!(&*name_of(call), "if" | "count_if")),
                );
            }
            _ => {}
        }
    }
}

impl Visitor for Checker {
    type Break = DataFusionError;

    fn pre_visit_statement(&mut self, statement: &Statement) -> ControlFlow<Self::Break> {
        match statement {
            Statement::Delete(ast::Delete { selection, .. })
            | Statement::Update(ast::Update { selection, .. }) => self.add_conditions(selection),
            Statement::Merge(merge) => {
                self.add_conditions(merge.clauses.iter().flat_map(|it| &it.predicate).chain([&*merge.on]))
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, node: &ast::Query) -> ControlFlow<Self::Break> {
        let (dialect, is_stored) = self.scopes[self.scopes.len() - 1];
        let is_view = crate::expand::is_view(node) || super::time_zone_of_view(node).is_some();
        self.scopes.push((dialect.within(node), is_stored || is_view));
        self.check(node, query)
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<Self::Break> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, node: &ast::Select) -> ControlFlow<Self::Break> {
        self.add_conditions([&node.selection, &node.having, &node.qualify].into_iter().flatten());
        node.from.iter().for_each(|from| self.add_joins(from));
        self.check(node, select)
    }

    fn pre_visit_table_factor(&mut self, node: &TableFactor) -> ControlFlow<Self::Break> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = node {
            self.add_joins(table_with_joins);
        }
        self.check(node, table)
    }

    fn pre_visit_expr(&mut self, node: &Expr) -> ControlFlow<Self::Break> {
        self.add_operands(node);
        // Spark's `x IN (subquery)` is false where it should be NULL. Only a condition treats both alike.
        if matches!(node, Expr::InSubquery { .. })
            && self.scopes[self.scopes.len() - 1].0.is_spark()
            && !self.conditions.contains(&std::ptr::from_ref(node))
        {
            return control_flow(not_impl_err!(
                "IN (subquery) as a value; put it in the condition of CASE or if"
            ));
        }
        self.check(node, expression)
    }
}

fn unlisted(what: &impl std::fmt::Display) -> Result<()> {
    not_impl_err!("in the Spark dialect, {:.80}", what.to_string())
}

fn query(query: &ast::Query) -> Result<()> {
    // No field is left out, so that a new one in the parser cannot go unnoticed.
    let ast::Query {
        with,
        body,
        order_by,
        limit_clause,
        fetch,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    let has_plain_limit = match limit_clause {
        Some(ast::LimitClause::LimitOffset { limit_by, .. }) => limit_by.is_empty(),
        other => other.is_none(),
    };
    let mut ctes = with.iter().flat_map(|it| &it.cte_tables);
    refuse(&[
        (ctes.any(|it| it.materialized.is_some() || it.from.is_some()), "MATERIALIZED in the Spark dialect"),
        (order_by.as_ref().is_some_and(|it| it.interpolate.is_some()), "INTERPOLATE"),
        (!has_plain_limit || fetch.is_some(), "this limit in the Spark dialect; write LIMIT and OFFSET"),
        (!locks.is_empty() || for_clause.is_some(), "FOR"),
        (settings.iter().flatten().any(|it| !it.key.value.starts_with("tidewater_")), "SETTINGS"),
        (format_clause.is_some(), "FORMAT"),
        (!pipe_operators.is_empty(), "pipe operators"),
    ])?;
    set_expr(body)
}

fn set_expr(body: &SetExpr) -> Result<()> {
    match body {
        SetExpr::Select(_) | SetExpr::Query(_) | SetExpr::Values(_) => Ok(()),
        SetExpr::SetOperation { left, op, set_quantifier, right } => match (op, set_quantifier) {
            (_, SetQuantifier::None | SetQuantifier::Distinct) | (SetOperator::Union, SetQuantifier::All) => {
                set_expr(left).and(set_expr(right))
            }
            _ => not_impl_err!("{op} {set_quantifier}"),
        },
        other => not_impl_err!("{:.80} as a query", other.to_string()),
    }
}

fn select(select: &ast::Select) -> Result<()> {
    let ast::Select {
        select_token: _,
        optimizer_hints: _,
        distinct,
        select_modifiers,
        top,
        top_before_distinct: _,
        projection,
        exclude,
        into,
        from,
        lateral_views: _,
        prewhere,
        selection: _,
        connect_by,
        group_by,
        cluster_by,
        distribute_by: _,
        sort_by,
        having: _,
        named_window: _,
        qualify: _,
        window_before_qualify: _,
        value_table_mode,
        flavor,
    } = select;
    let (ast::GroupByExpr::All(modifiers) | ast::GroupByExpr::Expressions(_, modifiers)) = group_by;
    refuse(&[
        (matches!(distinct, Some(ast::Distinct::On(_))), "DISTINCT ON in the Spark dialect"),
        (select_modifiers.is_some() || top.is_some() || value_table_mode.is_some(), "this word after SELECT"),
        (exclude.is_some() || into.is_some(), "EXCLUDE or INTO after the select list"),
        (prewhere.is_some() || !connect_by.is_empty(), "PREWHERE and CONNECT BY"),
        (modifiers.contains(&ast::GroupByWithModifier::Totals), "WITH TOTALS"),
        (!cluster_by.is_empty() || !sort_by.is_empty(), "SORT BY or CLUSTER BY in a branch of a union"),
        (*flavor == ast::SelectFlavor::FromFirstNoSelect, "FROM without SELECT in the Spark dialect"),
    ])?;
    for item in projection {
        if let SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) = item
            && !(ast::WildcardAdditionalOptions { opt_except: None, ..options.clone() })
                .to_string()
                .is_empty()
        {
            return unlisted(item);
        }
    }
    from.iter().try_for_each(joins)
}

fn joins(from: &ast::TableWithJoins) -> Result<()> {
    use JoinOperator::*;
    from.joins.iter().try_for_each(|join| match join.join_operator {
        Join(_) | Inner(_) | CrossJoin(_) | Left(_) | LeftOuter(_) | Right(_) | RightOuter(_)
        | FullOuter(_) | Semi(_) | LeftSemi(_) | Anti(_) | LeftAnti(_)
            if !join.global =>
        {
            Ok(())
        }
        _ => unlisted(join),
    })
}

fn table(factor: &TableFactor) -> Result<()> {
    let is_listed = |function: &ast::ObjectName| {
        let name = function.to_string().to_lowercase();
        // Spark has no function `partitions`, so Tidewater's hides no other meaning.
        ["range", crate::partitions::PARTITIONS].contains(&&*name)
            || name != "unnest" && crate::bind::is_generator_name(&name)
    };
    match factor {
        TableFactor::Table {
            name,
            alias: _,
            args,
            with_hints,
            version: None,
            with_ordinality: false,
            partitions,
            json_path: None,
            sample: None,
            index_hints,
        } if with_hints.is_empty()
            && partitions.is_empty()
            && index_hints.is_empty()
            && (args.is_none() || is_listed(name)) =>
        {
            Ok(())
        }
        TableFactor::Function { name, with_ordinality: false, .. } if is_listed(name) => Ok(()),
        TableFactor::Derived { lateral: false, sample: None, .. }
        | TableFactor::Pivot {
            value_source: ast::PivotValueSource::List(_), default_on_null: None, ..
        } => Ok(()),
        TableFactor::NestedJoin { table_with_joins, alias: None } => joins(table_with_joins),
        other => unlisted(&format!("FROM {other}")),
    }
}

fn expression(expr: &Expr) -> Result<()> {
    use BinaryOperator::*;
    match expr {
        Expr::Function(call) => function(call),
        Expr::Identifier(_)
        | Expr::CompoundIdentifier(_)
        | Expr::Value(_)
        | Expr::TypedString(_)
        | Expr::Interval(_)
        | Expr::Nested(_)
        | Expr::IsNull(_)
        | Expr::IsNotNull(_)
        | Expr::IsTrue(_)
        | Expr::IsNotTrue(_)
        | Expr::IsFalse(_)
        | Expr::IsNotFalse(_)
        | Expr::IsUnknown(_)
        | Expr::IsNotUnknown(_)
        | Expr::IsDistinctFrom(..)
        | Expr::IsNotDistinctFrom(..)
        | Expr::InList { .. }
        | Expr::InSubquery { .. }
        | Expr::Exists { .. }
        | Expr::Subquery(_)
        | Expr::Between { .. }
        | Expr::Like { any: false, .. }
        | Expr::ILike { any: false, .. }
        | Expr::Case { .. }
        | Expr::Cast {
            kind: CastKind::Cast | CastKind::TryCast | CastKind::DoubleColon, format: None, ..
        }
        | Expr::Ceil { field: ast::CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime), .. }
        | Expr::Floor { field: ast::CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime), .. }
        | Expr::Position { .. }
        | Expr::Substring { .. }
        | Expr::Trim { .. }
        | Expr::Overlay { .. }
        | Expr::GroupingSets(_)
        | Expr::Cube(_)
        | Expr::Rollup(_)
        | Expr::Tuple(_)
        | Expr::Named { .. }
        | Expr::Lambda(_)
        | Expr::UnaryOp { op: UnaryOperator::Plus | UnaryOperator::Minus | UnaryOperator::Not, .. }
        | Expr::BinaryOp {
            op:
                Plus | Minus | Multiply | Divide | Modulo | StringConcat | Gt | Lt | GtEq | LtEq | Spaceship | Eq
                | NotEq | And | Or | BitwiseOr | BitwiseAnd | PGBitwiseXor | PGBitwiseShiftLeft
                | PGBitwiseShiftRight,
            ..
        } => Ok(()),
        Expr::Struct { fields, .. } if fields.is_empty() => Ok(()),
        // An index has become a call, so only a slice is left in brackets.
        Expr::CompoundFieldAccess { access_chain, .. }
            if access_chain.iter().all(|step| matches!(step, ast::AccessExpr::Dot(_))) =>
        {
            Ok(())
        }
        other => unlisted(other),
    }
}

fn function(call: &ast::Function) -> Result<()> {
    let name = name_of(call);
    if call.over.is_some() && ["collect_list", "collect_set", "listagg", "mode"].contains(&&*name) {
        return not_impl_err!("{name} as a window function");
    }
    let Some(Expr::Value(value)) = argument(call, 1) else { return Ok(()) };
    let ast::Value::SingleQuotedString(pattern) = &value.value else { return Ok(()) };
    let is_one_of = |names: &str| names.split_whitespace().any(|it| it == name);
    let compile = |direction| DatePattern::new(pattern, Some(Engine::Spark), direction).map(drop);
    if is_one_of(OF_REGEX) {
        tidewater_expr::regex::check(pattern, Engine::Spark, "", None)
    } else if is_one_of(OF_FORMAT) {
        compile(Direction::Format)
    } else if is_one_of(OF_PARSE) {
        compile(Direction::Parse)
    } else {
        Ok(())
    }
}

fn name_of(call: &ast::Function) -> String {
    call.name.to_string().to_lowercase().replace(['"', '`'], "").trim_start_matches(PREFIX).into()
}

fn argument(call: &ast::Function, position: usize) -> Option<&Expr> {
    let FunctionArguments::List(list) = &call.args else { return None };
    match list.args.get(position)? {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    }
}
