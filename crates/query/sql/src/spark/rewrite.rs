//! Rewrites the parts of a syntax tree that are in the Spark dialect, so that they say what Spark leaves to its defaults.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion_common::{DataFusionError, Result, not_impl_err, plan_err};
use datafusion_sql::sqlparser::ast::{
    self, AccessExpr, BinaryOperator, Expr, FunctionArguments, GroupByExpr, GroupByWithModifier, Ident,
    SelectItem, SetExpr, Subscript, UnaryOperator, VisitorMut,
};

use super::{Dialect, column_names, functions, picks};
use crate::bind::{call_of, number, plain_arguments, string, unnamed};
use crate::functions::spark::{
    AVERAGE, FILE_NAME_COLUMN, INVERTED, NUMBER, NUMBER_OR_TIME, PREFIX, SUBSCRIPT, WITH_HOURS,
};
use crate::parse::{control_flow, refuse};
use crate::walk::WalkMut;

/// Spark casts the strings that these aggregates get.
const OF_NUMBERS: &str = "sum avg variance var_samp var_pop stddev stddev_samp stddev_pop median percentile corr covar_samp covar_pop";
/// With more arguments than this, the default dialect has a meaning that Spark lacks.
const MAX_ARGUMENTS: [(&str, usize); 7] = [
    ("regexp_like", 2),
    ("rlike", 2),
    ("regexp_count", 2),
    ("regexp_instr", 2),
    ("to_date", 2),
    ("to_timestamp", 2),
    ("array_sort", 1),
];

/// One error names all the functions that are refused.
pub const BETWEEN_REFUSALS: &str = ", and also ";

pub fn rewrite(statement: &mut ast::Statement, dialect: Dialect) -> Result<()> {
    let mut rewriter = Rewriter { dialects: vec![dialect], unknown_functions: BTreeSet::new() };
    let error = statement.walk_mut(&mut rewriter).break_value();
    let refusal = |name| format!("the function {name} is not supported in the Spark dialect");
    match Vec::from_iter(rewriter.unknown_functions.iter().map(refusal)) {
        refusals if refusals.is_empty() => error.map_or(Ok(()), Err),
        refusals => plan_err!("{}", refusals.join(BETWEEN_REFUSALS)),
    }
}

struct Rewriter {
    /// Those of the enclosing queries.
    dialects: Vec<Dialect>,
    unknown_functions: BTreeSet<String>,
}

impl Rewriter {
    fn dialect(&self) -> Dialect {
        self.dialects[self.dialects.len() - 1]
    }

    fn apply<T>(&self, node: &mut T, rewrite: fn(&mut T) -> Result<()>) -> ControlFlow<DataFusionError> {
        control_flow(if self.dialect().is_spark() { rewrite(node) } else { Ok(()) })
    }
}

impl VisitorMut for Rewriter {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Self::Break> {
        self.dialects.push(self.dialect().within(query));
        self.apply(query, |query| {
            sort_by_as_order(query);
            minus_as_except(&mut query.body);
            grouping_ids_in_order(query)
        })
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Self::Break> {
        self.dialects.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Self::Break> {
        self.apply(select, |select| {
            name_columns(select);
            picks::share_ties_in_windows(select);
            select.distribute_by.clear();
            grouping_sets(select)
        })
    }

    fn pre_visit_table_factor(&mut self, table: &mut ast::TableFactor) -> ControlFlow<Self::Break> {
        self.apply(table, table_function)
    }

    fn pre_visit_order_by_expr(&mut self, key: &mut ast::OrderByExpr) -> ControlFlow<Self::Break> {
        self.apply(key, |ast::OrderByExpr { expr, options, .. }| {
            long_as_constant(expr);
            options.nulls_first.get_or_insert(options.sort != Some(ast::OrderBySort::Desc));
            Ok(())
        })
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        if let Expr::Function(call) = expr
            && self.dialect().is_spark()
            && functions::own_name(&name_of(call)).is_none()
        {
            self.unknown_functions.insert(name_of(call));
        }
        self.apply(expr, expression)
    }
}

/// SORT BY orders each partition of Spark's. All the rows in order are one of the outcomes that it allows.
fn sort_by_as_order(query: &mut ast::Query) {
    let SetExpr::Select(select) = &mut *query.body else { return };
    let clustered = select.cluster_by.drain(..).map(|expr| ast::OrderByExpr {
        expr,
        options: Default::default(),
        with_fill: None,
    });
    let keys = Vec::from_iter(clustered.chain(select.sort_by.drain(..)));
    if !keys.is_empty() {
        query
            .order_by
            .get_or_insert(ast::OrderBy { kind: ast::OrderByKind::Expressions(keys), interpolate: None });
    }
}

/// As a key, `2` is a position and `2L` is not.
fn long_as_constant(key: &mut Expr) {
    if let Expr::Value(number) = crate::bind::without_parentheses(key)
        && matches!(number.value, ast::Value::Number(_, true))
    {
        *key = call_of("bigint", [&*key]);
    }
}

fn minus_as_except(body: &mut SetExpr) {
    if let SetExpr::SetOperation { op, left, right, .. } = body {
        if *op == ast::SetOperator::Minus {
            *op = ast::SetOperator::Except;
        }
        minus_as_except(left);
        minus_as_except(right);
    }
}

fn name_columns(select: &mut ast::Select) {
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(expr) = item
            && let Some(name) = column_names::name_of(expr)
        {
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
        }
    }
}

/// The keys of GROUP BY in the order in which `grouping_id()` has their bits.
fn keys_in(entries: &[Expr], items: &[SelectItem], keys: &mut Vec<Expr>) {
    for entry in entries {
        match crate::bind::without_parentheses(entry) {
            Expr::GroupingSets(sets) | Expr::Rollup(sets) | Expr::Cube(sets) => {
                keys_in(&sets.concat(), items, keys)
            }
            Expr::Tuple(set) => keys_in(set, items, keys),
            key => _ = crate::names::position_or_push(keys, selected_at(key, items).unwrap_or(key).clone()),
        }
    }
}

/// Returns the item whose position `key` is, unless a star comes before it.
fn selected_at<'a>(key: &Expr, items: &'a [SelectItem]) -> Option<&'a Expr> {
    let Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, false), .. }) = key else {
        return None;
    };
    let mut expressions = items.iter().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    expressions.nth(digits.parse::<usize>().ok()?.checked_sub(1)?).map(crate::bind::without_parentheses)
}

fn grouping_ids_in_order(query: &mut ast::Query) -> Result<()> {
    let SetExpr::Select(select) = &*query.body else { return Ok(()) };
    let hides_it = |item: &SelectItem| matches!(item, SelectItem::ExprWithAlias { alias, .. } if alias.value.eq_ignore_ascii_case("grouping__id"));
    if !crate::bind::has_grouping_sets(&select.group_by) || select.projection.iter().any(hides_it) {
        return Ok(());
    }
    query.order_by.walk_mut(&mut GroupingIds::of(select)).break_value().map_or(Ok(()), Err)
}

/// Gives `grouping_id()` its arguments, except in a subquery, which has keys of its own.
struct GroupingIds {
    keys: Vec<Expr>,
    depth: usize,
}

impl GroupingIds {
    fn of(select: &ast::Select) -> Self {
        let mut keys = Vec::new();
        if let GroupByExpr::Expressions(entries, _) = &select.group_by {
            let mut entries = entries.clone();
            entries.iter_mut().for_each(long_as_constant);
            keys_in(&entries, &select.projection, &mut keys);
        }
        Self { keys, depth: 0 }
    }
}

impl VisitorMut for GroupingIds {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Self::Break> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Self::Break> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        let is_own_name = self.depth == 0 && matches!(expr, Expr::Identifier(_) | Expr::Function(_));
        if !is_own_name || !matches!(&*expr.to_string().to_lowercase(), "grouping__id" | "grouping_id()") {
            return ControlFlow::Continue(());
        }
        *expr = call_of("grouping_id", &self.keys);
        let may_repeat = BTreeSet::from_iter(self.keys.iter().map(loose_spelling)).len() < self.keys.len();
        control_flow(refuse(&[(
            may_repeat,
            "grouping_id() with keys that are spelled alike; give it arguments",
        )]))
    }
}

/// Two spellings of one key have the same result.
fn loose_spelling(key: &Expr) -> String {
    let mut key = key.clone();
    let _ = crate::walk::expressions_mut(&mut key, |expr| {
        if let Expr::CompoundIdentifier(parts) = expr {
            *expr = Expr::Identifier(parts[parts.len() - 1].clone());
        }
        ControlFlow::<()>::Continue(())
    });
    key.to_string().to_lowercase().replace(['`', '(', ')'], "")
}

fn grouping_sets(select: &mut ast::Select) -> Result<()> {
    let has_sets = crate::bind::has_grouping_sets(&select.group_by);
    let is_all = matches!(select.group_by, GroupByExpr::All(_));
    let ids = has_sets.then(|| GroupingIds::of(select));
    if let GroupByExpr::Expressions(entries, modifiers) = &mut select.group_by {
        entries.iter_mut().for_each(long_as_constant);
        if let [GroupByWithModifier::GroupingSets(sets)] = &modifiers[..] {
            *entries = vec![sets.clone()];
            modifiers.clear();
        }
    }
    if let Some(mut ids) = ids {
        if let Some(error) = select.projection.walk_mut(&mut ids).break_value() {
            return Err(error);
        }
        select.having.walk_mut(&mut ids).break_value().map_or(Ok(()), Err)?;
    }
    // Spark has no row for an empty set, or for keys that are constants, if the input has none.
    let is_constant = |item: &SelectItem| matches!(item, SelectItem::ExprWithAlias { expr, .. } if !crate::bind::has_aggregate(expr));
    if has_sets || is_all && select.projection.iter().any(is_constant) {
        let has_rows = binary(call_of("count", [number("1")]), BinaryOperator::Gt, number("0"));
        let written = select.having.take().map(|it| Expr::Nested(it.into()));
        select.having = written
            .into_iter()
            .chain([has_rows])
            .reduce(|left, right| binary(left, BinaryOperator::And, right));
    }
    Ok(())
}

pub(super) fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: left.into(), op, right: right.into() }
}

fn table_function(table: &mut ast::TableFactor) -> Result<()> {
    match table {
        ast::TableFactor::Table { name, args: Some(_), alias, .. }
            if name.to_string().eq_ignore_ascii_case("range") =>
        {
            let own =
                ast::TableAlias { explicit: true, name: Ident::new("range"), columns: Vec::new(), at: None };
            let columns = &mut alias.get_or_insert(own).columns;
            if columns.is_empty() {
                columns.push(ast::TableAliasColumnDef::from_name("id"));
            }
            Ok(())
        }
        _ => Ok(()),
    }
}

fn spark_call<const N: usize>(name: &str, arguments: [&Expr; N]) -> Expr {
    call_of(&format!("{PREFIX}{name}"), arguments)
}

/// Rewrites a node whose operands have been rewritten.
fn expression(expr: &mut Expr) -> Result<()> {
    match expr {
        Expr::Function(_) => return call(expr),
        Expr::Interval(interval) if hides_its_hours(interval) => *expr = call_of(WITH_HOURS, [&*expr]),
        Expr::Like { escape_char, .. } | Expr::ILike { escape_char, .. } => {
            escape_char.get_or_insert_with(|| string("\\").into());
        }
        Expr::BinaryOp { op: op @ BinaryOperator::BitwiseXor, .. } => *op = BinaryOperator::PGBitwiseXor,
        Expr::BinaryOp { left, op: BinaryOperator::DuckIntegerDivide, right } => {
            *expr = call_of("div", [&**left, right]);
        }
        Expr::BinaryOp { op: op @ (BinaryOperator::Arrow | BinaryOperator::LongArrow), .. } => {
            return not_impl_err!("{op} in this place");
        }
        Expr::BinaryOp { left, right, .. } => [left, right].into_iter().for_each(|it| row_as_struct(it)),
        Expr::InList { expr: row, list, .. } => list.iter_mut().chain([&mut **row]).for_each(row_as_struct),
        Expr::UnaryOp { op: UnaryOperator::BitwiseNot, expr: value } => *expr = call_of(INVERTED, [&**value]),
        Expr::Extract { field, expr: time, .. } => {
            *expr = spark_call("date_part", [&string(&field.to_string()), time])
        }
        Expr::Trim { expr: characters, trim_characters: Some(text), .. } if text.len() == 1 => {
            *expr = call_of("btrim", [&text[0], characters]);
        }
        Expr::CompoundFieldAccess { root, access_chain } => {
            let is_index = |step: &AccessExpr| matches!(step, AccessExpr::Subscript(Subscript::Index { .. }));
            while let Some(at) = access_chain.iter().position(is_index) {
                let mut before = Vec::from_iter(access_chain.drain(..=at));
                let Some(AccessExpr::Subscript(Subscript::Index { index })) = before.pop() else { break };
                let whole = Expr::CompoundFieldAccess { root: root.clone(), access_chain: before };
                **root = call_of(SUBSCRIPT, [&whole, &index]);
            }
        }
        _ => {}
    }
    Ok(())
}

/// Whether it has a unit smaller than days, which its value does not show, as in `INTERVAL 0 HOURS`.
fn hides_its_hours(interval: &ast::Interval) -> bool {
    let text = interval.to_string().to_lowercase().replace("interval", "").replace(['\'', '(', ')'], "");
    ["hour", "minute", "second"].iter().any(|unit| text.contains(unit))
        && tidewater_expr::parse_interval(text.trim()).is_some_and(|it| it.nanoseconds == 0)
}

/// So NULL fields are equal, unlike in the standard's comparison of rows.
fn row_as_struct(expr: &mut Expr) {
    if let Expr::Tuple(values) = expr {
        *expr = Expr::Struct { values: std::mem::take(values), fields: Vec::new() };
    }
}

pub(super) fn name_of(call: &ast::Function) -> String {
    call.name.to_string().to_lowercase().replace('`', "")
}

fn call(expr: &mut Expr) -> Result<()> {
    let Expr::Function(call) = expr else { return Ok(()) };
    let written = name_of(call);
    let Some(mut name) = functions::own_name(&written) else { return Ok(()) };
    let FunctionArguments::List(list) = &mut call.args else { return Ok(()) };
    let arguments = plain_arguments(list).unwrap_or_default();
    if MAX_ARGUMENTS.iter().any(|&(limited, most)| limited == name && arguments.len() > most) {
        return not_impl_err!("{written} with {} arguments", arguments.len());
    }
    match (&*name, &arguments[..]) {
        ("first_value" | "last_value", _) if call.over.is_none() || arguments.len() == 2 => {
            name = name.replace("_value", "");
        }
        ("unix_timestamp", []) => list.args.push(unnamed(call_of("now", &arguments))),
        ("unix_timestamp" | "to_unix_timestamp", [_]) => {
            list.args.push(unnamed(string("yyyy-MM-dd HH:mm:ss")))
        }
        ("date_diff" | "datediff" | "date_add" | "dateadd", [unit, _, _]) => {
            refuse(&[(!matches!(unit, Expr::Identifier(_)), "a unit of time in quotes")])?;
        }
        ("percentile_approx" | "approx_percentile", [first, ..]) => {
            list.args[0] = unnamed(call_of(NUMBER_OR_TIME, [first]));
        }
        ("percentile_cont" | "percentile_disc", _) => {
            call.within_group.iter_mut().for_each(|key| key.expr = call_of(NUMBER_OR_TIME, [&key.expr]));
        }
        (_, [first, others @ ..]) if OF_NUMBERS.split(' ').any(|it| it == name) => {
            list.args[0] = unnamed(call_of(NUMBER, [first]));
            if let ([second], true) = (others, name.starts_with("co")) {
                list.args[1] = unnamed(call_of(NUMBER, [second]));
            }
        }
        _ => {}
    }
    picks::follow_input(call, &mut name);
    let named =
        |name: &str| Expr::Function(ast::Function { name: vec![Ident::new(name)].into(), ..call.clone() });
    *expr = match &*name {
        // The types decide which of these are needed, and the others are pruned.
        "avg" => call_of(AVERAGE, ["avg", "sum", "count", "max"].map(named)),
        "input_file_name" => Expr::Identifier(Ident::with_quote('"', FILE_NAME_COLUMN)),
        "percentile_disc" => spark_call("double", [&named(&name)]),
        "grouping" => spark_call("tinyint", [&named(&name)]),
        _ => named(&name),
    };
    Ok(())
}
