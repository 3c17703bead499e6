//! Spark's precedence of the arithmetic, bitwise and string operators, and of NOT before EXISTS.
//!
//! The parser binds `||` as tightly as `*`, and `&` more tightly than a shift. Since strings are cast to numbers,
//! `'1' || 2 * 3` would then be 36 where Spark gives '16'. Parentheses are nodes of their own, so a chain of
//! operators without any can be taken apart and grouped again.

use std::iter::Peekable;
use std::ops::ControlFlow;
use std::vec::IntoIter;

use datafusion_sql::sqlparser::ast::{BinaryOperator, CastKind, Expr, UnaryOperator, Value, VisitorMut};

/// A higher precedence binds more tightly. All of these operators are left-associative.
fn precedence(operator: &BinaryOperator) -> Option<u8> {
    use BinaryOperator::*;
    Some(match operator {
        Multiply | Divide | DuckIntegerDivide | Modulo => 6,
        Plus | Minus | StringConcat => 5,
        PGBitwiseShiftLeft | PGBitwiseShiftRight => 4,
        BitwiseAnd => 3,
        BitwiseXor => 2,
        BitwiseOr => 1,
        _ => return None,
    })
}

fn precedence_of(expr: &Expr) -> Option<u8> {
    if let Expr::BinaryOp { op, .. } = expr { precedence(op) } else { None }
}

/// Regroups one chain of operators. It must be called for each expression, bottom-up.
pub fn regroup(expr: &mut Expr) {
    let (Some(own), Expr::BinaryOp { left, right, .. }) = (precedence_of(expr), &*expr) else { return };
    if precedence_of(left).is_some_and(|left| left < own)
        || precedence_of(right).is_some_and(|right| right <= own)
    {
        let mut rest = Vec::new();
        let first = flatten(std::mem::replace(expr, Expr::value(Value::Null)), &mut rest);
        *expr = group(first, &mut rest.into_iter().peekable(), 0);
    }
}

/// The parser takes `NOT EXISTS (…)` for one operand, but `NOT EXISTS (…) IS NULL` negates the whole test.
/// This must be called for each expression, bottom-up.
pub fn lift_not(expr: &mut Expr) {
    let first = match expr {
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => return,
        Expr::BinaryOp { left: first, .. }
        | Expr::AnyOp { left: first, .. }
        | Expr::AllOp { left: first, .. }
        | Expr::IsNull(first)
        | Expr::IsNotNull(first)
        | Expr::IsTrue(first)
        | Expr::IsNotTrue(first)
        | Expr::IsFalse(first)
        | Expr::IsNotFalse(first)
        | Expr::IsUnknown(first)
        | Expr::IsNotUnknown(first)
        | Expr::IsDistinctFrom(first, _)
        | Expr::IsNotDistinctFrom(first, _)
        | Expr::InList { expr: first, .. }
        | Expr::InSubquery { expr: first, .. }
        | Expr::Between { expr: first, .. } => first,
        _ => return,
    };
    match &mut **first {
        Expr::Exists { negated: negated @ true, .. } => *negated = false,
        // Without parentheses, only this function puts a NOT there.
        Expr::UnaryOp { op: UnaryOperator::Not, expr: operand } => {
            **first = std::mem::replace(&mut **operand, Expr::value(Value::Null))
        }
        _ => return,
    }
    let test = std::mem::replace(expr, Expr::value(Value::Null));
    *expr = Expr::UnaryOp { op: UnaryOperator::Not, expr: test.into() };
}

/// A comparison after BETWEEN compares its outcome here and in DuckDB, but is a part of its upper bound in Spark. Both can make
/// sense only for Booleans, which this function of the bound refuses.
pub const BOUND_BEFORE_COMPARISON: &str = "bound_before_comparison";

pub fn mark_bound_before_comparison(expr: &mut Expr) {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, Spaceship};
    if let Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq | Spaceship, .. } = expr
        && let Expr::Between { high, .. } = &mut **left
    {
        **high = crate::bind::call_of(BOUND_BEFORE_COMPARISON, [&**high]);
    }
}

/// In Spark a minus is part of the number after it, so `-1::string` casts -1.
pub fn attach_minus(expr: &mut Expr) {
    let Expr::UnaryOp { op: UnaryOperator::Minus, expr: casts } = expr else { return };
    let mut operand = &mut **casts;
    let mut is_cast = false;
    while let Expr::Cast { kind: CastKind::DoubleColon, expr: inner, .. } = operand {
        (operand, is_cast) = (inner, true);
    }
    if is_cast && matches!(operand, Expr::Value(it) if matches!(it.value, Value::Number(..))) {
        *operand = Expr::UnaryOp { op: UnaryOperator::Minus, expr: operand.clone().into() };
        *expr = std::mem::replace(&mut **casts, Expr::value(Value::Null));
    }
}

/// Makes a balanced tree of each long chain of AND or of OR. The parser gives each of its operands a level.
pub struct Balancer;

impl VisitorMut for Balancer {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        /// In a shorter chain, the first operands can be an expression of GROUP BY.
        const MIN_OPERATORS: usize = 64;
        let Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } = &*expr else {
            return ControlFlow::Continue(());
        };
        let own = op.clone();
        let chain = std::iter::successors(Some(&*expr), |it| match it {
            Expr::BinaryOp { left, op, .. } if *op == own => Some(&**left),
            _ => None,
        });
        if chain.count() > MIN_OPERATORS {
            let mut operands = Vec::new();
            let mut rest = std::mem::replace(expr, Expr::value(Value::Null));
            loop {
                match rest {
                    Expr::BinaryOp { left, op, right } if op == own => {
                        operands.push(*right);
                        rest = *left;
                    }
                    first => break operands.push(first),
                }
            }
            operands.reverse();
            *expr = balanced(operands, &own);
        }
        ControlFlow::Continue(())
    }
}

fn balanced(mut operands: Vec<Expr>, op: &BinaryOperator) -> Expr {
    if operands.len() == 1 {
        return operands.remove(0);
    }
    let right = balanced(operands.split_off(operands.len().div_ceil(2)), op);
    Expr::BinaryOp { left: balanced(operands, op).into(), op: op.clone(), right: right.into() }
}

/// Gives a chain's first operand, and appends each operator with the operand that follows it.
fn flatten(expr: Expr, rest: &mut Vec<(BinaryOperator, Expr)>) -> Expr {
    match expr {
        Expr::BinaryOp { left, op, right } if precedence(&op).is_some() => {
            let first = flatten(*left, rest);
            let position = rest.len();
            rest.push((op, Expr::value(Value::Null)));
            rest[position].1 = flatten(*right, rest);
            first
        }
        operand => operand,
    }
}

/// Precedence climbing: takes the operators that bind more tightly than `floor`.
fn group(mut left: Expr, rest: &mut Peekable<IntoIter<(BinaryOperator, Expr)>>, floor: u8) -> Expr {
    while let Some((op, next)) = rest.next_if(|(op, _)| precedence(op) > Some(floor)) {
        let right = group(next, rest, precedence(&op).expect("only these are in a chain"));
        left = Expr::BinaryOp { left: left.into(), op, right: right.into() };
    }
    left
}
