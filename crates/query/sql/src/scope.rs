//! Name resolution: finds the column or alias that each identifier refers to.
//!
//! A name matches its exact spelling first, and otherwise any case. A column wins over an alias.

use std::collections::HashSet;
use std::ops::ControlFlow;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion_common::{Column, DFSchema, DataFusionError, Result, not_impl_err, plan_err};
use datafusion_expr::{Expr, when};
use datafusion_sql::sqlparser::ast::{
    self, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, Select, SelectItem,
    SelectItemQualifiedWildcardKind, VisitMut, VisitorMut,
};

use crate::context::Context;
use crate::lower::{ExprLowerer, check_size};
use crate::syntax::{Layer, number};

const AMBIGUOUS_TRIM: &str = "Spark and DuckDB take the two arguments of trim, ltrim and rtrim in opposite orders: \
                              write TRIM(BOTH 'x' FROM s), or LEADING or TRAILING in place of BOTH";

/// The columns that one SELECT can see.
pub struct Scope<'a> {
    pub context: &'a Context,
    pub table: DFSchema,
    /// The WHERE clauses so far, over the table.
    pub filter: Option<Expr>,
    name: Option<Ident>,
    schema: DFSchema,
    /// Each column of `schema`, over the table.
    definitions: Vec<Expr>,
}

/// An entry of a select list, over the scope's columns.
pub struct Item {
    /// No two in a list are the same, in any case.
    pub name: String,
    pub expr: Expr,
    /// With aliases replaced, so that it can stand where this item's name is used.
    syntax: ast::Expr,
}

impl<'a> Scope<'a> {
    pub fn of_table(context: &'a Context, schema: &Schema) -> Result<Self> {
        let table = DFSchema::try_from(schema.clone())?;
        let definitions = table.columns().into_iter().map(Expr::Column).collect();
        Ok(Self { context, schema: table.clone(), table, filter: None, name: None, definitions })
    }

    /// Takes in a SELECT's FROM and WHERE.
    pub fn entered_by(mut self, layer: &Layer) -> Result<Self> {
        self.name = layer.input_name.clone();
        let Some(condition) = &layer.select.selection else { return Ok(self) };
        let condition = self.plan(condition, &self.items(&layer.select)?)?;
        let condition = self.over_table(condition, "WHERE")?;
        // Unlike AND, CASE is sure to keep the rows that an inner filter drops from an outer one.
        self.filter = Some(match self.filter {
            Some(inner) => when(inner, condition).end()?,
            None => condition,
        });
        Ok(self)
    }

    /// The scope of whatever reads a subquery.
    pub fn through(self, layer: &Layer) -> Result<Self> {
        let scope = self.entered_by(layer)?;
        let (mut fields, mut definitions) = (Vec::new(), Vec::new());
        for item in scope.items(&layer.select)? {
            let definition = scope.over_table(item.expr, "a subquery")?;
            fields.push(Field::new(item.name, scope.type_of(&definition)?, true));
            definitions.push(definition);
        }
        Ok(Self { schema: Schema::new(fields).try_into()?, definitions, ..scope })
    }

    /// Restates an expression that is computed for each row in terms of the table's own columns.
    pub fn over_table(&self, expr: Expr, clause: &str) -> Result<Expr> {
        let restated = expr.transform_up(|expr| match &expr {
            Expr::Column(column) => {
                Ok(Transformed::yes(self.definitions[self.schema.index_of_column(column)?].clone()))
            }
            Expr::AggregateFunction(call) => {
                not_impl_err!("the aggregate {} inside {clause}", call.func.name())
            }
            _ => Ok(Transformed::no(expr)),
        });
        check_size(restated.data()?)
    }

    /// The type of an expression over the table.
    pub fn type_of(&self, expr: &Expr) -> Result<DataType> {
        ExprLowerer::new(self.context, self.table.inner().clone()).type_of(expr)
    }

    pub fn items(&self, select: &Select) -> Result<Vec<Item>> {
        let mut written = Vec::new();
        for item in &select.projection {
            match item {
                SelectItem::UnnamedExpr(expr) => written.push((expr.clone(), None)),
                SelectItem::ExprWithAlias { expr, alias } => {
                    written.push((expr.clone(), Some(alias.value.clone())))
                }
                _ if self.is_plain_wildcard(item) => {
                    written.extend(self.schema.fields().iter().map(|field| (quoted(field.name()), None)))
                }
                _ => return not_impl_err!("SELECT {item}"),
            }
        }
        if written.is_empty() {
            return plan_err!("the select list is empty");
        }
        let (mut items, mut taken) = (Vec::new(), HashSet::new());
        for (expr, alias) in written {
            let syntax = self.resolve(&expr, &items)?;
            let name = alias.unwrap_or_else(|| match &syntax {
                ast::Expr::Identifier(column) => column.value.clone(),
                _ => expr.to_string(),
            });
            let expr = check_size(self.context.plan(syntax.clone(), &self.schema)?)?;
            items.push(Item { name: unique(name, &mut taken), expr, syntax });
        }
        Ok(items)
    }

    pub fn plan(&self, expr: &ast::Expr, aliases: &[Item]) -> Result<Expr> {
        check_size(self.context.plan(self.resolve(expr, aliases)?, &self.schema)?)
    }

    fn is_plain_wildcard(&self, item: &SelectItem) -> bool {
        match item {
            SelectItem::Wildcard(options) => options.to_string().is_empty(),
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options) => {
                options.to_string().is_empty()
                    && matches!(name.0.as_slice(), [part] if part.as_ident().is_some_and(|name| self.is_named(name)))
            }
            _ => false,
        }
    }

    fn is_named(&self, name: &Ident) -> bool {
        self.name.as_ref().is_some_and(|own| own.value.eq_ignore_ascii_case(&name.value))
    }

    fn resolve(&self, expr: &ast::Expr, aliases: &[Item]) -> Result<ast::Expr> {
        let mut expr = expr.clone();
        match expr.visit(&mut Resolver { scope: self, aliases }) {
            ControlFlow::Continue(()) => Ok(expr),
            ControlFlow::Break(error) => Err(error),
        }
    }

    fn resolve_name(&self, name: &str, aliases: &[Item]) -> Result<ast::Expr> {
        let columns = || self.schema.fields().iter().map(|field| field.name().as_str());
        let mut matches: Vec<_> = columns().filter(|column| *column == name).collect();
        if matches.is_empty() {
            matches.extend(columns().filter(|column| column.to_lowercase() == name.to_lowercase()));
        }
        match (matches.as_slice(), item_named(aliases, name)) {
            ([column], _) => Ok(quoted(column)),
            ([], Some(item)) => Ok(ast::Expr::Nested(Box::new(item.syntax.clone()))),
            ([], None) => {
                plan_err!(
                    "unknown column \"{name}\"; the columns are {}",
                    columns().collect::<Vec<_>>().join(", ")
                )
            }
            _ => plan_err!("\"{name}\" could mean any of the columns {}", matches.join(", ")),
        }
    }
}

pub fn item_named<'a>(items: &'a [Item], name: &str) -> Option<&'a Item> {
    items.iter().find(|item| item.name.to_lowercase() == name.to_lowercase())
}

pub fn column(name: &str) -> Expr {
    Expr::Column(Column::new_unqualified(name))
}

/// Appends a number to a name that is taken. Parquet readers cannot tell columns apart by position, and some
/// ignore case.
pub fn unique(name: String, taken: &mut HashSet<String>) -> String {
    let mut candidate = name.clone();
    let mut repeats = 0;
    while !taken.insert(candidate.to_lowercase()) {
        repeats += 1;
        candidate = format!("{name}_{repeats}");
    }
    candidate
}

fn quoted(name: &str) -> ast::Expr {
    ast::Expr::Identifier(Ident::with_quote('"', name))
}

/// Replaces each name by its exact spelling, and rewrites the syntax that DataFusion would misinterpret.
struct Resolver<'a> {
    scope: &'a Scope<'a>,
    aliases: &'a [Item],
}

impl VisitorMut for Resolver<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Self::Break> {
        control_flow(not_impl_err!("subqueries in expressions"))
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Self::Break> {
        control_flow(match expr {
            ast::Expr::Function(call) if call.over.is_some() => {
                not_impl_err!("window functions, as in {call}")
            }
            ast::Expr::BinaryOp { op: ast::BinaryOperator::BitwiseXor, .. } => {
                plan_err!(
                    "^ is XOR in Spark and a power in DuckDB: write xor(a, b) or power(a, b) for {expr}"
                )
            }
            ast::Expr::Trim { trim_characters: Some(_), .. } => plan_err!("{AMBIGUOUS_TRIM}"),
            _ => Ok(()),
        })
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Self::Break> {
        control_flow(self.rewrite(expr))
    }
}

impl Resolver<'_> {
    fn rewrite(&self, expr: &mut ast::Expr) -> Result<()> {
        match expr {
            ast::Expr::Identifier(name) => *expr = self.scope.resolve_name(&name.value, self.aliases)?,
            ast::Expr::CompoundIdentifier(parts) => match parts.as_slice() {
                [table, name] if self.scope.is_named(table) => {
                    *expr = self.scope.resolve_name(&name.value, &[])?
                }
                _ => return plan_err!("unknown column {expr}"),
            },
            ast::Expr::Value(value) if let ast::Value::Number(digits, true) = &value.value => {
                *expr = call_of("long_literal", [&number(digits)])
            }
            // 1.5 is a decimal, but 1.5e0 is a double.
            ast::Expr::Value(value) => {
                if let ast::Value::Number(digits, _) = &value.value
                    && digits.contains(['e', 'E'])
                {
                    *expr = ast::Expr::TypedString(ast::TypedString {
                        data_type: ast::DataType::DoublePrecision,
                        value: ast::Value::SingleQuotedString(digits.clone()).into(),
                        uses_odbc_syntax: false,
                    });
                }
            }
            ast::Expr::BinaryOp { left, op: ast::BinaryOperator::DuckIntegerDivide, right } => {
                *expr = call_of("div", [&**left, &**right])
            }
            // DataFusion would check the operand's type by its own rules, before any implicit cast is added.
            ast::Expr::UnaryOp { op, expr: operand } => match (op, &**operand) {
                (ast::UnaryOperator::Minus, ast::Expr::Interval(_)) => {}
                (ast::UnaryOperator::Minus, ast::Expr::Value(value))
                    if matches!(value.value, ast::Value::Number(..)) => {}
                (ast::UnaryOperator::Minus, operand) => *expr = call_of("negative", [operand]),
                (ast::UnaryOperator::Plus, operand) => *expr = call_of("positive", [operand]),
                (ast::UnaryOperator::Not, operand) => *expr = call_of("not", [operand]),
                _ => {}
            },
            ast::Expr::Function(call) => match as_operator(call) {
                Some(operation) => *expr = operation,
                None => rewrite_call(call)?,
            },
            _ => {}
        }
        Ok(())
    }
}

fn call_of<const N: usize>(name: &str, operands: [&ast::Expr; N]) -> ast::Expr {
    let args = operands.map(|operand| FunctionArg::Unnamed(FunctionArgExpr::Expr(operand.clone())));
    let list =
        ast::FunctionArgumentList { duplicate_treatment: None, args: args.into(), clauses: Vec::new() };
    ast::Expr::Function(ast::Function {
        name: vec![Ident::new(name)].into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(list),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

/// The operator that a call of `xor` or `mod` stands for.
fn as_operator(call: &ast::Function) -> Option<ast::Expr> {
    // An alias is resolved again wherever it is used, so `xor` must not become the `^` that is refused.
    let op = match call.name.to_string().to_lowercase().as_str() {
        "xor" => ast::BinaryOperator::PGBitwiseXor,
        "mod" => ast::BinaryOperator::Modulo,
        _ => return None,
    };
    let FunctionArguments::List(list) = &call.args else { return None };
    let operand = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => {
            Some(Box::new(ast::Expr::Nested(expr.clone().into())))
        }
        _ => None,
    };
    let [left, right] = list.args.as_slice() else { return None };
    Some(ast::Expr::BinaryOp { left: operand(left)?, op, right: operand(right)? })
}

fn rewrite_call(call: &mut ast::Function) -> Result<()> {
    let name = call.name.to_string().to_lowercase();
    let FunctionArguments::List(list) = &mut call.args else { return Ok(()) };
    let unnamed = |expr| FunctionArg::Unnamed(FunctionArgExpr::Expr(expr));
    match (name.as_str(), list.args.as_slice()) {
        ("count", [] | [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)])
            if list.duplicate_treatment.is_none() =>
        {
            list.args = vec![unnamed(number("1"))]
        }
        (_, [FunctionArg::Unnamed(FunctionArgExpr::Wildcard | FunctionArgExpr::QualifiedWildcard(_))]) => {
            return plan_err!("{call} needs a column or an expression in place of *");
        }
        ("ltrim" | "rtrim", [_, _]) => return plan_err!("{AMBIGUOUS_TRIM}"),
        // As in Spark, the substring comes first. DataFusion treats `position` as an alias of `strpos`.
        ("position", [_, _]) => {
            list.args.swap(0, 1);
            call.name = vec![Ident::new("strpos")].into();
        }
        ("year" | "quarter" | "month" | "week" | "day" | "hour" | "minute", [_]) => {
            list.args.insert(0, unnamed(ast::Expr::value(ast::Value::SingleQuotedString(name))));
            call.name = vec![Ident::new("date_part")].into();
        }
        _ => {}
    }
    Ok(())
}

fn control_flow(result: Result<()>) -> ControlFlow<DataFusionError> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}
