//! Rewrites the syntax that DataFusion would misinterpret, and refuses what means different things in Spark and
//! in DuckDB.

use std::borrow::Borrow;

use datafusion_common::{Result, not_impl_err, plan_err};
use datafusion_sql::sqlparser::ast::{
    self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArguments, Ident,
};
use tidewater_expr::parse_interval;

use crate::context::is_percentile_name;

const AMBIGUOUS_TRIM: &str = "Spark and DuckDB take the two arguments of trim, ltrim and rtrim in opposite orders: \
                              write TRIM(BOTH 'x' FROM s), or LEADING or TRAILING in place of BOTH";

/// Prepares an operand for an operation that the user did not write.
pub type Enclose<'a> = &'a dyn Fn(ast::Expr) -> Result<ast::Expr>;

/// Checks and rewrites a node before its children are bound, while it is still as the user wrote it.
pub fn before_binding(expr: &mut ast::Expr, enclose: Enclose) -> Result<()> {
    if let ast::Expr::Function(ast::Function { over: Some(ast::WindowType::WindowSpec(window)), .. }) = expr {
        quote_offsets(window);
    }
    match expr {
        ast::Expr::BinaryOp { op: ast::BinaryOperator::BitwiseXor, .. } => {
            plan_err!("^ is XOR in Spark and a power in DuckDB: write xor(a, b) or power(a, b) for {expr}")
        }
        ast::Expr::InList { expr: row, list, negated }
            if let ast::Expr::Tuple(fields) = &**row
                && !list.is_empty() =>
        {
            let fields = fields.iter().cloned().map(enclose).collect::<Result<Vec<_>>>()?;
            let equalities = list.iter().map(|candidate| rows_are_equal(&fields, candidate));
            let is_in = combine(&equalities.collect::<Result<Vec<_>>>()?, &ast::BinaryOperator::Or);
            *expr = if *negated { call_of("not", [is_in]) } else { is_in };
            Ok(())
        }
        ast::Expr::InSubquery { expr: row, .. } if matches!(**row, ast::Expr::Tuple(_)) => not_impl_err!(
            "a row IN a subquery, except in WHERE or ON and without NOT: write EXISTS or NOT EXISTS"
        ),
        ast::Expr::Interval(interval) => {
            spell_out_interval(interval);
            Ok(())
        }
        ast::Expr::Trim { trim_characters: Some(_), .. } => plan_err!("{AMBIGUOUS_TRIM}"),
        ast::Expr::Function(call) if is_percentile_name(&call.name.to_string().to_lowercase()) => {
            normalize_percentile(call)
        }
        ast::Expr::Function(call) => {
            combine_counted_values(call);
            Ok(())
        }
        _ => Ok(()),
    }
}

/// Leaves DataFusion no fraction or unit that it would read in its own way.
fn spell_out_interval(interval: &mut ast::Interval) {
    if let ast::Expr::Value(text) = &mut *interval.value
        && let Some(length) = text.value.clone().into_string().and_then(|text| parse_interval(&text))
    {
        let spelled = format!(
            "{} months {} days {} microseconds",
            length.months,
            length.days,
            length.nanoseconds / 1000
        );
        text.value = ast::Value::SingleQuotedString(spelled);
    }
}

/// In a frame, DataFusion reads `INTERVAL '7' DAY` but not `INTERVAL 7 DAY`.
pub fn quote_offsets(window: &mut ast::WindowSpec) {
    use ast::WindowFrameBound::{Following, Preceding};
    let Some(frame) = &mut window.window_frame else { return };
    for bound in std::iter::once(&mut frame.start_bound).chain(&mut frame.end_bound) {
        if let Preceding(Some(offset)) | Following(Some(offset)) = bound
            && let ast::Expr::Interval(interval) = &mut **offset
            && let ast::Expr::Value(length) = &mut *interval.value
            && let ast::Value::Number(digits, _) = &length.value
        {
            length.value = ast::Value::SingleQuotedString(digits.clone());
        }
    }
}

/// Compares two rows field by field, as the SQL standard does.
pub fn rows_are_equal(fields: &[ast::Expr], other: &ast::Expr) -> Result<ast::Expr> {
    let others = match other {
        ast::Expr::Tuple(others) if others.len() == fields.len() && !fields.is_empty() => others,
        _ => return plan_err!("IN compares a row of {} values with {other}", fields.len()),
    };
    let equal = |(left, right): (&ast::Expr, &ast::Expr)| ast::Expr::BinaryOp {
        left: left.clone().into(),
        op: ast::BinaryOperator::Eq,
        right: right.clone().into(),
    };
    Ok(combine(&Vec::from_iter(fields.iter().zip(others).map(equal)), &ast::BinaryOperator::And))
}

/// Joins conditions in a balanced tree, so that a long list does not nest deeply.
fn combine(conditions: &[ast::Expr], op: &ast::BinaryOperator) -> ast::Expr {
    let (left, right) = conditions.split_at(conditions.len() / 2);
    if left.is_empty() {
        return right[0].clone();
    }
    ast::Expr::BinaryOp { left: combine(left, op).into(), op: op.clone(), right: combine(right, op).into() }
}

/// Gives every spelling of a percentile the same arguments: the value, the fraction, and whether the order descends.
fn normalize_percentile(call: &mut ast::Function) -> Result<()> {
    let name = call.name.to_string().to_lowercase();
    let FunctionArguments::List(list) = &mut call.args else { return Ok(()) };
    let order = std::mem::take(&mut call.within_group);
    let (value, fraction, is_descending) =
        match (name == "median", plain_arguments(list).as_deref(), &order[..]) {
            (true, Some([value]), []) => (value.clone(), number("0.5"), false),
            (true, ..) => return plan_err!("median takes one argument"),
            (_, Some([value, fraction]), []) => (value.clone(), fraction.clone(), false),
            // The result is exact, so it meets any accuracy.
            (_, Some([value, fraction, _]), []) if name.contains("approx") => {
                (value.clone(), fraction.clone(), false)
            }
            (_, Some([fraction]), [key]) => {
                (key.expr.clone(), fraction.clone(), key.options.sort == Some(ast::OrderBySort::Desc))
            }
            _ => {
                return plan_err!(
                    "write {name}(value, fraction), or {name}(fraction) WITHIN GROUP (ORDER BY value)"
                );
            }
        };
    list.args = [value, fraction, ast::Expr::value(ast::Value::Boolean(is_descending))].map(unnamed).into();
    Ok(())
}

/// Gives a count of distinct combinations a single argument. As in Spark, `count(DISTINCT (a, b))` counts those with
/// a NULL too, and `count(DISTINCT a, b)` does not.
fn combine_counted_values(call: &mut ast::Function) {
    let name = call.name.to_string().to_lowercase();
    let FunctionArguments::List(list) = &mut call.args else { return };
    let is_distinct_count = name == "count" && list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
    if !is_distinct_count && name != "approx_count_distinct" {
        return;
    }
    let combined = match plain_arguments(list).as_deref() {
        Some([ast::Expr::Tuple(fields)]) => call_of("tuple", fields),
        Some(values @ [_, _, ..]) if is_distinct_count => call_of("tuple_without_nulls", values),
        _ => return,
    };
    list.args = vec![unnamed(combined)];
}

/// Returns the arguments of a call, unless one is named or is `*`.
pub fn plain_arguments(list: &ast::FunctionArgumentList) -> Option<Vec<ast::Expr>> {
    let plain = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr.clone()),
        _ => None,
    };
    list.args.iter().map(plain).collect()
}

pub fn unnamed(expr: ast::Expr) -> FunctionArg {
    FunctionArg::Unnamed(FunctionArgExpr::Expr(expr))
}

/// Rewrites a node whose children are bound.
pub fn after_binding(expr: &mut ast::Expr) -> Result<()> {
    match expr {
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
            *expr = call_of("integer_divide", [&**left, &**right])
        }
        // DataFusion would check the operand's type by its own rules, before any implicit cast is added.
        // It would also negate an interval by its text, which changes only the first field.
        ast::Expr::UnaryOp { op, expr: operand } => match (op, &**operand) {
            (ast::UnaryOperator::Minus, ast::Expr::Value(value))
                if matches!(value.value, ast::Value::Number(..)) => {}
            (ast::UnaryOperator::Minus, operand) => *expr = call_of("negative", [operand]),
            (ast::UnaryOperator::Plus, operand) => *expr = call_of("positive", [operand]),
            (ast::UnaryOperator::Not, ast::Expr::InSubquery { .. } | ast::Expr::Exists { .. }) => {
                *expr = (**operand).clone();
                if let ast::Expr::InSubquery { negated, .. } | ast::Expr::Exists { negated, .. } = expr {
                    *negated = !*negated;
                }
            }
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

pub fn string(text: &str) -> ast::Expr {
    ast::Expr::value(ast::Value::SingleQuotedString(text.into()))
}

pub fn boolean(truth: bool) -> ast::Expr {
    ast::Expr::value(ast::Value::Boolean(truth))
}

pub fn number(digits: &str) -> ast::Expr {
    ast::Expr::value(ast::Value::Number(digits.into(), false))
}

pub fn call_of(name: &str, operands: impl IntoIterator<Item = impl Borrow<ast::Expr>>) -> ast::Expr {
    let args = operands
        .into_iter()
        .map(|operand| FunctionArg::Unnamed(FunctionArgExpr::Expr(operand.borrow().clone())));
    let list =
        ast::FunctionArgumentList { duplicate_treatment: None, args: args.collect(), clauses: Vec::new() };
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

/// The operator that a call of `xor` stands for.
fn as_operator(call: &ast::Function) -> Option<ast::Expr> {
    let op = match call.name.to_string().to_lowercase().as_str() {
        "xor" => ast::BinaryOperator::PGBitwiseXor,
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
        _ => {}
    }
    Ok(())
}
