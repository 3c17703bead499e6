//! Finds how a statement uses columns, from its syntax alone.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, JoinConstraint, OrderByKind,
    SelectItem, SetExpr, TableFactor, Visit, Visitor,
};
use tidewater_types::{ColumnUses, Failure};

use crate::parse::parse;
use crate::statement_plan::planning_failure;
use crate::wildcards::join_constraint;

/// Whoever passes a column to one of these, or to its `try_` form, knows that it is text.
const CONVERSIONS: [&str; 8] = [
    "regexp_extract",
    "regexp_replace",
    "replace",
    "split_part",
    "strptime",
    "to_date",
    "to_timestamp",
    "translate",
];

/// These take text too, but their use does not show that the user has seen what the text holds.
const OTHER_TEXT_FUNCTIONS: [&str; 13] = [
    "contains",
    "ends_with",
    "instr",
    "left",
    "length",
    "ltrim",
    "regexp_like",
    "regexp_matches",
    "right",
    "rtrim",
    "starts_with",
    "strpos",
    "substr",
];

/// The calling thread needs a stack of [`PLANNING_STACK_BYTES`](crate::PLANNING_STACK_BYTES).
pub fn column_uses(sql: &str) -> Result<ColumnUses, Failure> {
    let mut finder = UseFinder::default();
    let _ = parse(sql).map_err(|error| planning_failure(&error))?.query.visit(&mut finder);
    // An alias may stand for another alias.
    loop {
        let is_text =
            |alias: &String| finder.counts.get(alias).is_some_and(|it| it.as_text + it.indirect_text > 0);
        let found = Vec::from_iter(finder.renamed.extract_if(.., |(alias, _)| is_text(alias)));
        if found.is_empty() {
            break;
        }
        found.iter().for_each(|(_, column)| finder.count(column, |it| &mut it.indirect_text));
    }
    for (alias, column) in std::mem::take(&mut finder.renamed) {
        if finder.counts.get(&alias).is_some_and(|it| it.with_codes > 0) {
            finder.count(&column, |it| &mut it.with_codes);
        }
    }
    let names_where = |test: &dyn Fn(&String, &Counts) -> bool| -> HashSet<String> {
        finder.counts.iter().filter(|(name, counts)| test(name, counts)).map(|it| it.0.clone()).collect()
    };
    // In `SELECT count(*) AS n FROM t ORDER BY n`, no column of a table is named.
    let named = names_where(&|name, it| it.all > it.sort_keys || !finder.aliases.contains(name));
    Ok(ColumnUses {
        named: &named - &finder.positional_names,
        only_converted: names_where(&|_, it| it.converted == it.all),
        used_as_text: names_where(&|_, it| it.as_text + it.indirect_text > 0),
        indirectly_used_as_text: names_where(&|_, it| it.indirect_text > 0),
        compared_with_codes: names_where(&|_, it| it.with_codes > 0),
        only_selected: names_where(&|_, it| it.selected == it.all),
        has_unnamed_uses: finder.has_unnamed_uses || finder.selects > 1,
    })
}

/// How often a name occurs, in all and in each role.
#[derive(Default)]
struct Counts {
    all: usize,
    converted: usize,
    as_text: usize,
    indirect_text: usize,
    with_codes: usize,
    selected: usize,
    sort_keys: usize,
}

#[derive(Default)]
struct UseFinder {
    counts: HashMap<String, Counts>,
    aliases: HashSet<String>,
    /// The aliases that have the text of a column, each with that column.
    renamed: Vec<(String, Expr)>,
    /// The names that columns are given by their positions, as in `FROM t AS u(a, b)`.
    positional_names: HashSet<String>,
    selects: usize,
    has_unnamed_uses: bool,
}

impl UseFinder {
    /// Counts each name that the expression may refer to a column by: `t.a.b` may be `t.a.b`, `a.b` or `b`.
    fn count(&mut self, expr: &Expr, role: fn(&mut Counts) -> &mut usize) {
        let parts = match expr {
            Expr::Identifier(name) => std::slice::from_ref(name),
            Expr::CompoundIdentifier(parts) => parts,
            _ => return,
        };
        let parts = Vec::from_iter(parts.iter().map(|part| part.value.to_lowercase()));
        // At most a catalog, a schema and a table come before the column.
        for first in (0..parts.len()).take(4) {
            *role(self.counts.entry(parts[first..].join(".")).or_default()) += 1;
        }
    }

    fn add_joins(&mut self, from: &ast::TableWithJoins) {
        for constraint in from.joins.iter().filter_map(join_constraint) {
            self.has_unnamed_uses |= *constraint == JoinConstraint::Natural;
            if let JoinConstraint::Using(names) = constraint {
                for name in names.iter().filter_map(|name| name.0.last()?.as_ident()) {
                    self.count(&Expr::Identifier(name.clone()), |it| &mut it.all);
                }
            }
        }
    }
}

impl Visitor for UseFinder {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        self.has_unnamed_uses |=
            !matches!(*query.body, SetExpr::Select(_)) || !query.pipe_operators.is_empty();
        match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) => {
                for key in keys {
                    self.has_unnamed_uses |= matches!(key.expr, Expr::Value(_) | Expr::Nested(_));
                    self.count(&key.expr, |it| &mut it.sort_keys);
                }
            }
            Some(OrderByKind::All(_)) => self.has_unnamed_uses = true,
            None => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        self.selects += 1;
        let has_groups = !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
        self.has_unnamed_uses |= has_groups || select.distinct.is_some();
        for item in &select.projection {
            match item {
                SelectItem::UnnamedExpr(expr) => self.count(expr, |it| &mut it.selected),
                SelectItem::ExprWithAlias { expr, alias } => {
                    let alias = alias.value.to_lowercase();
                    self.renamed.extend(source_of_text(expr).map(|column| (alias.clone(), column.clone())));
                    self.aliases.insert(alias);
                }
                _ => {}
            }
        }
        select.from.iter().for_each(|from| self.add_joins(from));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        match factor {
            TableFactor::NestedJoin { table_with_joins, .. } => self.add_joins(table_with_joins),
            TableFactor::Table { alias: Some(alias), .. } => {
                self.has_unnamed_uses |= !alias.columns.is_empty();
                self.positional_names.extend(alias.columns.iter().map(|it| it.name.value.to_lowercase()));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.count(expr, |it| &mut it.all);
        if let Some(argument) = converted_argument(expr) {
            self.count(argument, |it| &mut it.converted);
        }
        let compared = compared_operands(expr);
        if compared.iter().any(|it| is_code(it)) {
            for column in compared.into_iter().filter_map(source_of_text) {
                self.count(column, |it| &mut it.with_codes);
            }
        }
        if let Some(argument) = text_argument(expr) {
            match source_of_text(argument) {
                Some(column) if column != argument => self.count(column, |it| &mut it.indirect_text),
                _ => self.count(argument, |it| &mut it.as_text),
            }
        }
        ControlFlow::Continue(())
    }
}

/// Returns the column whose text this expression passes on with little change, if there is one.
fn source_of_text(expr: &Expr) -> Option<&Expr> {
    use ast::DataType::{Char, String, Text, Varchar};
    match expr {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => Some(expr),
        Expr::Nested(expr) | Expr::Cast { expr, data_type: Char(_) | String(_) | Text | Varchar(_), .. } => {
            source_of_text(expr)
        }
        _ => {
            source_of_text(first_argument(expr, &["coalesce", "ifnull", "lower", "nullif", "nvl", "upper"])?)
        }
    }
}

fn compared_operands(expr: &Expr) -> Vec<&Expr> {
    use ast::BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => vec![left, right],
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        Expr::InList { expr, list, .. } => list.iter().chain([&**expr]).collect(),
        _ => Vec::new(),
    }
}

/// Whether it is a string that converts to a number, but is not how a whole number is printed.
fn is_code(expr: &Expr) -> bool {
    let Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. }) = expr else {
        return false;
    };
    text.trim().parse::<f64>().is_ok() && !text.parse().is_ok_and(|it: i128| it.to_string() == *text)
}

fn converted_argument(expr: &Expr) -> Option<&Expr> {
    match expr {
        Expr::Cast { expr, .. } => Some(expr),
        _ => first_argument(expr, &CONVERSIONS),
    }
}

fn text_argument(expr: &Expr) -> Option<&Expr> {
    match expr {
        Expr::Like { expr, .. }
        | Expr::ILike { expr, .. }
        | Expr::RLike { expr, .. }
        | Expr::Substring { expr, .. }
        | Expr::Trim { expr, .. } => Some(expr),
        _ => first_argument(expr, &CONVERSIONS).or_else(|| first_argument(expr, &OTHER_TEXT_FUNCTIONS)),
    }
}

fn first_argument<'a>(call: &'a Expr, functions: &[&str]) -> Option<&'a Expr> {
    let Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) = call else {
        return None;
    };
    let FunctionArg::Unnamed(FunctionArgExpr::Expr(first)) = list.args.first()? else { return None };
    functions.contains(&name.to_string().to_lowercase().trim_start_matches("try_")).then_some(first)
}
