//! The names that Spark gives to the columns that have no alias.

use datafusion_sql::sqlparser::ast::{
    self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, UnaryOperator,
};

use crate::bind::without_parentheses;

/// Returns `None` for a column or a field, which keeps its own name, and for a generator, which names its columns.
pub fn name_of(expr: &Expr) -> Option<String> {
    match without_parentheses(expr) {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) if !matches!(expr, Expr::Nested(_)) => None,
        Expr::Function(call) if crate::bind::is_generator_name(&call.name.to_string().to_lowercase()) => None,
        other => Some(own_name(other).unwrap_or_else(|| text(other))),
    }
}

/// A cast of a column has that column's name.
fn own_name(expr: &Expr) -> Option<String> {
    match without_parentheses(expr) {
        Expr::Identifier(name) => Some(name.value.clone()),
        Expr::CompoundIdentifier(parts) => Some(parts.last()?.value.clone()),
        Expr::CompoundFieldAccess { access_chain, .. }
            if let ast::AccessExpr::Dot(field) = access_chain.last()? =>
        {
            own_name(field)
        }
        Expr::Cast { expr, .. } => own_name(expr),
        _ => None,
    }
}

fn text(expr: &Expr) -> String {
    match without_parentheses(expr) {
        Expr::Identifier(name) => name.value.clone(),
        Expr::CompoundIdentifier(parts) => parts[parts.len() - 1].value.clone(),
        Expr::Value(value) => match &value.value {
            ast::Value::Number(digits, _) => digits.clone(),
            other => other.clone().into_string().unwrap_or_else(|| other.to_string()),
        },
        Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } => {
            format!("concat({}, {})", text(left), text(right))
        }
        Expr::BinaryOp { left, op: BinaryOperator::NotEq, right } => {
            format!("(NOT ({} = {}))", text(left), text(right))
        }
        Expr::BinaryOp { left, op, right } => format!("({} {op} {})", text(left), text(right)),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } if matches!(**expr, Expr::Value(_)) => {
            format!("-{}", text(expr))
        }
        Expr::UnaryOp { op, expr } => format!("({op} {})", text(expr)),
        Expr::IsNull(value) => format!("({} IS NULL)", text(value)),
        Expr::IsNotNull(value) => format!("({} IS NOT NULL)", text(value)),
        Expr::Cast { expr, data_type, .. } => format!("CAST({} AS {data_type})", text(expr)),
        Expr::Function(call @ ast::Function { over: None, filter: None, .. }) => call_text(call),
        other => other.to_string(),
    }
}

fn call_text(call: &ast::Function) -> String {
    let name = call.name.to_string().to_lowercase();
    let ast::FunctionArguments::List(list) = &call.args else { return format!("{name}()") };
    let argument = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => text(expr),
        FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => "1".into(),
        other => other.to_string(),
    };
    let distinct =
        if list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct) { "DISTINCT " } else { "" };
    format!("{name}({distinct}{})", Vec::from_iter(list.args.iter().map(argument)).join(", "))
}
