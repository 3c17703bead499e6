//! Keeps an expression that can fail behind its guards, which are the conditions of the AND, OR and CASE around it.
//!
//! Within one expression, the evaluator sees to that. But a join's key and a subquery are computed for all rows before
//! the expression that they were written in. So the guards are repeated there, in a CASE.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion_common::{DFSchema, Result, internal_err};
use datafusion_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion_expr::expr_rewriter::strip_outer_reference;
use datafusion_expr::utils::split_binary;
use datafusion_expr::{
    BinaryExpr, Case, Expr, LogicalPlan, Operator, Subquery, Volatility, create_udf, lit, when,
};
use tidewater_expr::compile::compile;
use tidewater_expr::{Engine, FAILS, Operation, ScalarExpr, kernels, regex};

use crate::lower::check_size;
use crate::pushdown::{contains_subquery, reads_other_plans};
use crate::rules::has_nanoseconds;

/// These have a value for all arguments. Those of times are here although they have a range, because it spans half a
/// million years.
#[rustfmt::skip]
const TOTAL_FUNCTIONS: &[&str] = &[
    "greatest", "least", "isnan",
    "btrim", "character_length", "concat", "concat_ws", "contains", "ends_with", "left", "lower", "ltrim", "md5",
    "octet_length", "replace", "reverse", "right", "rtrim", "starts_with", "strpos", "substr", "upper",
    "date_part", "timezone", "to_local_time",
];

/// Whether a lowered expression fails for some rows. In doubt, it does.
pub fn can_fail(scalar: &ScalarExpr, input: &Schema) -> bool {
    let ScalarExpr::Apply(operation, operands) = scalar else { return false };
    let first_type_is =
        |test: &dyn Fn(&DataType) -> bool| type_of(&operands[0], input).is_ok_and(|it| test(&it));
    let is_total = match operation {
        Operation::Binary(symbol) => match symbol.as_str() {
            "+" | "-" | "*" => {
                first_type_is(&|it| it.is_floating() || it.is_temporal() && !has_nanoseconds(it))
                    || operands.iter().all(|operand| is_widened(operand, input))
            }
            "/" | "%" => first_type_is(&DataType::is_floating),
            _ => true,
        },
        Operation::Cast(to) => first_type_is(&|from| is_total_cast(from, &to.0)),
        Operation::Call(name) if name == FAILS => return false,
        // A pattern that comes from a column may be malformed, and Spark's anchors fail for some line ends.
        Operation::Call(name) if name == kernels::REGEXP_LIKE.name() => {
            let text = |position: usize| match &operands[position] {
                ScalarExpr::Literal(literal) => literal.value().ok().map(|value| value.to_string()),
                _ => None,
            };
            text(1).is_some_and(|pattern| {
                text(2).as_deref() != Some(Engine::Spark.name()) || regex::fits_all_texts(&pattern)
            })
        }
        Operation::Call(name) => TOTAL_FUNCTIONS.contains(&name.as_str()),
        Operation::Not
        | Operation::IsNull
        | Operation::In
        | Operation::Case
        | Operation::TryCast(_)
        | Operation::Canonical => true,
    };
    !is_total || operands.iter().any(|operand| can_fail(operand, input))
}

fn type_of(scalar: &ScalarExpr, input: &Schema) -> Result<DataType> {
    compile(scalar, input)?.data_type(input)
}

/// Whether a BIGINT has a value that fits an INT, so that one operation on two of them cannot overflow.
fn is_widened(operand: &ScalarExpr, input: &Schema) -> bool {
    let fits_int = |it: DataType| matches!(it, DataType::Int8 | DataType::Int16 | DataType::Int32);
    match operand {
        ScalarExpr::Apply(Operation::Cast(to), value) => {
            to.0 == DataType::Int64 && type_of(&value[0], input).is_ok_and(fits_int)
        }
        ScalarExpr::Literal(literal) => literal.value().is_ok_and(|value| {
            value.data_type() == DataType::Int64 && value.cast_to(&DataType::Int32).is_ok()
        }),
        _ => false,
    }
}

fn is_total_cast(from: &DataType, to: &DataType) -> bool {
    match (whole_digits(from), whole_digits(to)) {
        (Some(_), Some(_)) if to.is_unsigned_integer() => false,
        // An integer type holds only some of the numbers that have as many digits as its greatest.
        (Some(from_digits), Some(to_digits)) if to.is_integer() => from_digits < to_digits,
        (Some(from_digits), Some(to_digits)) => from_digits <= to_digits,
        _ if to.is_floating() || to.is_string() => from.is_numeric() || from.is_string() && to.is_string(),
        // Nanoseconds reach only from 1677 to 2262.
        _ if has_nanoseconds(to) => from.is_null() || has_nanoseconds(from),
        _ => from.is_null() || from.is_temporal() && to.is_temporal(),
    }
}

fn whole_digits(data_type: &DataType) -> Option<i16> {
    Some(match data_type {
        DataType::Int8 | DataType::UInt8 => 3,
        DataType::Int16 | DataType::UInt16 => 5,
        DataType::Int32 | DataType::UInt32 => 10,
        DataType::Int64 => 19,
        DataType::UInt64 => 20,
        DataType::Decimal128(precision, scale) => i16::from(*precision) - i16::from(*scale),
        _ => return None,
    })
}

/// Returns `value` for the rows that pass all guards, and NULL for the others.
pub fn guarded(guards: impl IntoIterator<Item = Expr>, value: Expr) -> Result<Expr> {
    match all_of(guards.into_iter().collect()) {
        Some(guard) => check_size(when(guard, value).end()?),
        None => Ok(value),
    }
}

/// Like [`guarded`], for conditions of a filter or a join, of which one that is NULL also guards the later ones.
pub fn guarded_key(guards: Vec<Expr>, value: Expr) -> Result<Expr> {
    guarded(filter_terms(guards.iter().collect()), value)
}

/// Rewrites the terms of a filter's AND so that a NULL guards the later ones wherever they are repeated.
fn filter_terms(terms: Vec<&Expr>) -> Vec<Expr> {
    let mut terms = Vec::from_iter(terms.into_iter().map(repeat_filter));
    let last = terms.pop();
    terms.into_iter().map(Expr::is_true).chain(last).collect()
}

/// The result is true for the same rows as the condition.
fn repeat_filter(condition: &Expr) -> Expr {
    match condition {
        Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => {
            all_of(filter_terms(split_binary(condition, Operator::And))).expect("an AND has terms")
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            repeat_filter(left).or(repeat_filter(right))
        }
        _ => condition.clone(),
    }
}

/// Joins conditions by AND in their order. The tree is balanced, because a long CASE has more guards than an expression
/// may have levels.
fn all_of(mut conditions: Vec<Expr>) -> Option<Expr> {
    if conditions.len() <= 1 {
        return conditions.pop();
    }
    let later = conditions.split_off(conditions.len().div_ceil(2));
    Some(all_of(conditions)?.and(all_of(later)?))
}

/// Returns whether a condition fails for a row.
pub fn fails(condition: Expr) -> Expr {
    let body = Arc::new(|_: &[_]| internal_err!("{FAILS} is not lowered"));
    create_udf(FAILS, vec![DataType::Boolean], DataType::Boolean, Volatility::Immutable, body)
        .call(vec![condition])
}

/// Selects the guards that can be repeated elsewhere. One that is left out may have guarded the later ones, so those
/// are kept only if they cannot fail.
pub fn select_guards<'a>(
    guards: impl IntoIterator<Item = &'a Expr>,
    is_usable: impl Fn(&Expr) -> bool,
    can_fail: impl Fn(&Expr) -> bool,
) -> Vec<Expr> {
    let mut is_complete = true;
    let keep = |guard: &&Expr| {
        let is_kept = is_usable(guard) && (is_complete || !can_fail(guard));
        is_complete &= is_kept;
        is_kept
    };
    guards.into_iter().filter(keep).cloned().collect()
}

/// Guards what the subqueries of an expression compute from its rows: the value of IN, ANY and ALL, and expressions of
/// references to those rows.
pub struct SubqueryGuards<'a> {
    pub input: &'a DFSchema,
    /// It is given expressions over `input` that have no subqueries.
    pub can_fail: &'a dyn Fn(&Expr) -> bool,
    /// Whether a subquery runs only for the rows that a CASE directly around it selects.
    pub is_lazy: &'a dyn Fn(&Subquery) -> bool,
}

impl SubqueryGuards<'_> {
    pub fn apply(&self, expr: Expr) -> Result<Expr> {
        self.rewrite(expr, &[])
    }

    /// Like [`Self::apply`], for a condition of which it only matters whether it is true.
    pub fn apply_to_filter(&self, condition: Expr) -> Result<Expr> {
        self.filter(condition, &[])
    }

    fn filter(&self, condition: Expr, guards: &[Expr]) -> Result<Expr> {
        if !contains_subquery(&condition) {
            return Ok(condition);
        }
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) = condition
        else {
            return self.rewrite(condition, guards);
        };
        let left = self.filter(*left, guards)?;
        let is_undecided = if op == Operator::And { Expr::is_true } else { Expr::is_not_true };
        let own = split_binary(&left, op).into_iter().map(repeat_filter).map(is_undecided);
        let right = self.filter(*right, &Vec::from_iter(guards.iter().cloned().chain(own)))?;
        Ok(Expr::BinaryExpr(BinaryExpr::new(left.into(), op, right.into())))
    }

    fn rewrite(&self, mut expr: Expr, guards: &[Expr]) -> Result<Expr> {
        if !contains_subquery(&expr) {
            return Ok(expr);
        }
        match expr {
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
                let left = self.rewrite(*left, guards)?;
                let is_undecided = if op == Operator::And { Expr::is_not_false } else { Expr::is_not_true };
                let own = split_binary(&left, op).into_iter().cloned().map(is_undecided);
                let right = self.rewrite(*right, &Vec::from_iter(guards.iter().cloned().chain(own)))?;
                return Ok(Expr::BinaryExpr(BinaryExpr::new(left.into(), op, right.into())));
            }
            Expr::Case(case) => return self.case(case, guards.to_vec()),
            Expr::ScalarFunction(mut call) if matches!(call.name(), "coalesce" | "nvl") => {
                let mut guards = guards.to_vec();
                for argument in &mut call.args {
                    *argument = self.rewrite(argument.clone(), &guards)?;
                    guards.push(argument.clone().is_null());
                }
                return Ok(Expr::ScalarFunction(call));
            }
            Expr::AggregateFunction(mut call) if call.params.filter.is_some() => {
                let filter = call.params.filter.as_mut().expect("it has a filter");
                **filter = self.rewrite(*filter.clone(), guards)?;
                let guards = [guards, &[*filter.clone()]].concat();
                for argument in &mut call.params.args {
                    *argument = self.rewrite(argument.clone(), &guards)?;
                }
                return Ok(Expr::AggregateFunction(call));
            }
            _ => {
                expr = expr.map_children(|child| self.rewrite(child, guards).map(Transformed::yes)).data()?
            }
        }
        if subquery_of(&expr).is_some_and(self.is_lazy) {
            let guards = select_guards(guards, |guard| !contains_subquery(guard), self.can_fail);
            if let Expr::InSubquery(InSubquery { expr: value, .. })
            | Expr::SetComparison(SetComparison { expr: value, .. }) = &mut expr
            {
                **value = guarded(guards.clone(), *value.clone())?;
            }
            return guarded(guards, expr);
        }
        if let Expr::InSubquery(InSubquery { expr: value, .. })
        | Expr::SetComparison(SetComparison { expr: value, .. }) = &mut expr
            && !reads_other_plans(value)
            && self.can_fail_if_compared(value)
        {
            **value = guarded(self.usable(guards), *value.clone())?;
        }
        if let Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) = &mut expr
        {
            self.outer_values(subquery, guards)?;
        }
        Ok(expr)
    }

    fn case(&self, mut case: Case, mut guards: Vec<Expr>) -> Result<Expr> {
        if let Some(subject) = &mut case.expr {
            **subject = self.rewrite(*subject.clone(), &guards)?;
        }
        for (test, then) in &mut case.when_then_expr {
            **test = self.rewrite(*test.clone(), &guards)?;
            let condition = match &case.expr {
                Some(subject) => Expr::eq(*subject.clone(), *test.clone()),
                None => *test.clone(),
            };
            **then =
                self.rewrite(*then.clone(), &[&guards[..], std::slice::from_ref(&condition)].concat())?;
            guards.push(when(condition, lit(false)).otherwise(lit(true))?);
        }
        if let Some(otherwise) = &mut case.else_expr {
            **otherwise = self.rewrite(*otherwise.clone(), &guards)?;
        }
        Ok(Expr::Case(case))
    }

    /// The type of what a value is compared with is not known here. A string may be cast to it, and only strings are
    /// both comparable with a string as they are, and not with a number.
    fn can_fail_if_compared(&self, value: &Expr) -> bool {
        let is_safe_beside = |other: Expr| !(self.can_fail)(&value.clone().eq(other));
        (self.can_fail)(value) || !is_safe_beside(lit(0_i64)) && is_safe_beside(lit(""))
    }

    fn usable(&self, guards: &[Expr]) -> Vec<Expr> {
        select_guards(guards, |guard| !reads_other_plans(guard), self.can_fail)
    }

    fn outer_values(&self, subquery: &mut Subquery, guards: &[Expr]) -> Result<()> {
        let guards = self.usable(guards).into_iter().map(as_outer).collect::<Result<Vec<_>>>()?;
        let guard_reference = |node: Expr| match &node {
            Expr::OuterReferenceColumn(_, column) if self.input.has_column(column) => {
                guarded(guards.clone(), node).map(Transformed::yes)
            }
            _ => Ok(Transformed::no(node)),
        };
        let guard_value = |value: Expr| {
            if !value.contains_outer() || contains_subquery(&value) {
                return Ok(Transformed::no(value));
            }
            let over_input = strip_outer_reference(value.clone());
            let value = if !value.any_column_refs()
                && over_input.column_refs().iter().all(|column| self.input.has_column(column))
            {
                if self.can_fail_if_compared(&over_input) { guarded(guards.clone(), value)? } else { value }
            } else if matches!(&value, Expr::BinaryExpr(it) if it.op.is_numerical_operators()) {
                // The subquery's own types are not known here. Arithmetic does not fail on a NULL.
                value.transform_up(guard_reference)?.data
            } else {
                return Ok(Transformed::no(value));
            };
            Ok(Transformed::new(value, true, TreeNodeRecursion::Jump))
        };
        let plan = (*subquery.subquery).clone().transform_up(|node| match node {
            LogicalPlan::Filter(_) => node.map_expressions(|predicate| predicate.transform_down(guard_value)),
            _ => Ok(Transformed::no(node)),
        });
        subquery.subquery = plan.data()?.into();
        Ok(())
    }
}

pub fn subquery_of(node: &Expr) -> Option<&Subquery> {
    match node {
        Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => Some(subquery),
        _ => None,
    }
}

/// Rewrites an expression for use within one of its own query's subqueries.
fn as_outer(expr: Expr) -> Result<Expr> {
    let rewritten = expr.transform_up(|node| match node {
        Expr::Column(column) => {
            let field = Field::new(&column.name, DataType::Null, true);
            Ok(Transformed::yes(Expr::OuterReferenceColumn(field.into(), column)))
        }
        _ => Ok(Transformed::no(node)),
    });
    rewritten.data()
}
