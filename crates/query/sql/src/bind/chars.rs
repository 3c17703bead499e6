//! Spark's `CHAR(n)`. Such a column is padded with spaces when it is read, and so is a constant or another `CHAR` that
//! it is compared with. Any other expression over it is a plain string. See `ApplyCharTypePadding` in Spark.

use datafusion_common::{Result, plan_err};
use datafusion_sql::sqlparser::ast::{self, BinaryOperator, SelectItem, SetExpr, TableFactor};
use datafusion_sql::sqlparser::dialect::GenericDialect;
use datafusion_sql::sqlparser::parser::Parser;
use tidewater_types::CharColumn;

use super::expr::ExprBinder;
use super::rewrite::{call_of, number};
use super::scope::{OutputColumn, quoted};
use super::search::{find_node, is_aggregate};
use crate::context::PADDED;

/// Replaces a bound table by a subquery that has the same columns, with these ones padded.
pub fn pad_table(
    binder: &ExprBinder,
    factor: &mut TableFactor,
    columns: &[OutputColumn],
    chars: &[CharColumn],
) -> Result<()> {
    let TableFactor::Table { alias, .. } = factor else { unreachable!("only a table declares its types") };
    let alias = alias.take();
    let mut subquery = Parser::new(&GenericDialect).try_with_sql("SELECT 1 FROM t")?.parse_query()?;
    let SetExpr::Select(select) = &mut *subquery.body else { unreachable!("it is a SELECT") };
    select.from[0].relation = factor.clone();
    select.projection.clear();
    for column in columns {
        let mut expr = ast::Expr::Identifier(quoted(&column.id));
        if let Some(CharColumn { length, .. }) = chars.iter().find(|it| it.name == column.id) {
            expr = binder.defer(call_of(PADDED, [expr, number(&length.to_string())]))?;
        }
        select.projection.push(SelectItem::ExprWithAlias { expr, alias: quoted(&column.id) });
    }
    *factor = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
    Ok(())
}

/// What the alias of a constant is beside a `CHAR`, which in Spark depends on the clause.
#[derive(Clone, Copy, PartialEq)]
pub enum AliasOfConstant {
    /// A `STRING` column, which is not padded.
    Column,
    Constant,
    Refused,
}

/// Pads the operands of a comparison, which are bound.
pub fn pad_comparison(binder: &ExprBinder, node: &mut ast::Expr) {
    if let Some(operands) = padded_operands(binder, node, |expr| !binder.is_operand(expr)) {
        pad_to_longest(binder, operands);
    }
}

/// Like [`pad_comparison`], for a node that was written with the alias of a constant in it.
pub fn pad_comparison_with_alias(binder: &ExprBinder, node: &mut ast::Expr) -> Result<()> {
    match binder.alias_of_constant {
        AliasOfConstant::Constant => pad_comparison(binder, node),
        AliasOfConstant::Refused if padded_operands(binder, node, reads_no_row).is_some() => {
            return plan_err!(
                "a CHAR cannot be compared with the alias of a constant here: write the constant itself"
            );
        }
        AliasOfConstant::Column | AliasOfConstant::Refused => {}
    }
    Ok(())
}

/// Whether a bound expression is a constant, even one that has been deferred.
pub fn reads_no_row(expr: &ast::Expr) -> bool {
    use ast::Expr::{CompoundIdentifier, Exists, Function, Identifier, InSubquery, Subquery};
    let reads_one = |node: &ast::Expr| match node {
        Identifier(_) | CompoundIdentifier(_) | Subquery(_) | InSubquery { .. } | Exists { .. } => true,
        Function(call) => call.over.is_some() || is_aggregate(call),
        _ => false,
    };
    find_node(expr, |node| reads_one(node).then_some(())).is_none()
}

/// Turns `CASE code WHEN x`, which is not bound yet, into `CASE WHEN code = x`, since each test is padded by itself.
pub fn spell_out_case(node: &mut ast::Expr, is_char: impl Fn(&ast::Expr) -> bool) {
    let ast::Expr::Case { operand, conditions, .. } = node else { return };
    let has_char =
        |subject: &mut Box<ast::Expr>| is_char(subject) || conditions.iter().any(|it| is_char(&it.condition));
    let Some(subject) = operand.take_if(has_char) else { return };
    for ast::CaseWhen { condition, .. } in conditions {
        let right = condition.clone().into();
        *condition = ast::Expr::BinaryOp { left: subject.clone(), op: BinaryOperator::Eq, right };
    }
}

/// The operands of a comparison, if it is one that Spark pads.
fn padded_operands<'a>(
    binder: &ExprBinder,
    node: &'a mut ast::Expr,
    is_constant: impl Fn(&ast::Expr) -> bool,
) -> Option<Vec<&'a mut ast::Expr>> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, Spaceship};
    let is_char = |expr: &ast::Expr| binder.context.char_length(expr).is_some();
    let is_null = |expr: &ast::Expr| matches!(expr, ast::Expr::Value(it) if it.value == ast::Value::Null);
    match node {
        ast::Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship, right }
        | ast::Expr::IsDistinctFrom(left, right)
        | ast::Expr::IsNotDistinctFrom(left, right) => {
            let sides = [&**left, &**right];
            (sides.into_iter().any(is_char) && sides.into_iter().all(|it| is_char(it) || is_constant(it)))
                .then(|| vec![&mut **left, &mut **right])
        }
        // Beside a bare NULL, Spark casts the column, which is then no longer a `CHAR`.
        ast::Expr::InList { expr, list, .. } => (is_char(expr)
            && !list.iter().any(is_null)
            && (list.iter().all(is_constant) || list.iter().all(is_char)))
        .then(|| [&mut **expr].into_iter().chain(list).collect()),
        _ => None,
    }
}

/// Each operand is a `CHAR` or a constant.
fn pad_to_longest(binder: &ExprBinder, operands: Vec<&mut ast::Expr>) {
    let length_of = |operand: &ast::Expr| match operand {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. }) => {
            Some(text.chars().count())
        }
        ast::Expr::Value(it) if matches!(it.value, ast::Value::Number(..) | ast::Value::Null) => Some(0),
        _ => binder.context.char_length(operand),
    };
    let longest = operands.iter().filter_map(|it| length_of(it)).max().unwrap_or_default();
    // The lengths of these constants are known only once they are folded.
    let computed =
        Vec::from_iter(operands.iter().filter(|it| length_of(it).is_none()).map(|it| (*it).clone()));
    for operand in operands {
        if !computed.is_empty() || length_of(operand) != Some(longest) {
            *operand =
                call_of(PADDED, [&*operand, &number(&longest.to_string())].into_iter().chain(&computed));
        }
    }
}
