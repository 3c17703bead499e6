//! From DataFusion's logical expressions to [`Scalar`]s.
//!
//! Only constants are folded. DataFusion's simplifier is left out, because its algebra can change
//! which rows fail and what NaN does, and a query's few expressions gain little from it.

use std::cell::Cell;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Schema, SchemaRef};
use datafusion_common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion_common::{DFSchema, Result, ScalarValue, not_impl_err, plan_datafusion_err, plan_err};
use datafusion_expr::expr::{Between, BinaryExpr, Case, InList, Like, ScalarFunction};
use datafusion_expr::simplify::ExprSimplifyResult;
use datafusion_expr::{Expr, ExprSchemable, Operator, Volatility, binary_expr, cast, lit};

use super::coerce::coerce;
use super::context::Context;
use super::scope::column;
use super::syntax::MOST_DEPTH;
use super::types;
use crate::compile::{cause, compile};
use crate::query::{Column, Expression};
use crate::room;
use crate::scalar::{Literal, Operation, Scalar, Type};

/// Aliases, BETWEEN and COALESCE repeat their operands, so a short text can make a vast expression.
const MOST_NODES: usize = 50_000;

/// Functions that DataFusion can only rewrite, not evaluate.
const REWRITTEN: [&str; 5] = ["coalesce", "nvl", "now", "current_date", "current_time"];

/// Functions that compare their arguments.
pub const COMPARING: [&str; 3] = ["nullif", "greatest", "least"];

/// Lowers expressions over one set of columns.
pub struct Lowerer<'a> {
    context: &'a Context,
    schema: DFSchema,
    nodes: Cell<usize>,
}

impl<'a> Lowerer<'a> {
    pub fn new(context: &'a Context, input: SchemaRef) -> Result<Self> {
        Ok(Self { context, schema: input.try_into()?, nodes: Cell::new(0) })
    }

    /// A key, an argument or a result, in a type that the engine holds.
    pub fn value(&self, expr: Expr, name: String) -> Result<Expression> {
        let (mut scalar, found) = self.typed(expr, &name)?;
        let Some(held) = types::logical(&found) else {
            return not_impl_err!(
                "{name} is of type {found}, which cannot be grouped, aggregated or returned"
            );
        };
        if held != found {
            scalar = apply(Operation::Cast(Type(held.clone())), vec![scalar]);
        }
        Ok(Expression { column: Column { name, data_type: Type(held) }, scalar })
    }

    pub fn sort_key(&self, expr: Expr) -> Result<Expression> {
        let name = text_of(&expr);
        let Expression { column, scalar } = self.value(expr, name)?;
        Ok(Expression { scalar: comparable(scalar, &column.data_type.0), column })
    }

    pub fn condition(&self, expr: Expr, clause: &str) -> Result<Expression> {
        let name = format!("{clause} {}", text_of(&expr));
        let scalar = match self.typed(expr, &name)? {
            (scalar, DataType::Boolean) => scalar,
            (scalar, DataType::Null) => apply(Operation::Cast(Type(DataType::Boolean)), vec![scalar]),
            (_, other) => return plan_err!("{name} must be true or false, but is {other}"),
        };
        Ok(Expression { column: Column { name, data_type: Type(DataType::Boolean) }, scalar })
    }

    /// Compiles the scalar as a worker will, so that what cannot be compiled is refused here.
    fn typed(&self, expr: Expr, name: &str) -> Result<(Scalar, DataType)> {
        let input = self.schema.as_arrow();
        let typed = coerce(expr, &self.schema).and_then(|expr| {
            let scalar = self.lower(&expr)?;
            let data_type = compile(&scalar, input)?.data_type(input)?;
            Ok((scalar, data_type))
        });
        typed.map_err(|error| plan_datafusion_err!("in {name}: {}", cause(&error)))
    }

    fn lower(&self, expr: &Expr) -> Result<Scalar> {
        if self.nodes.replace(self.nodes.get() + 1) > MOST_NODES {
            return plan_err!("the query's expressions are too large");
        }
        let unary = |operation, value: &Expr| Ok(apply(operation, vec![self.lower(value)?]));
        let is = |value: &Expr, operator, truth: bool| {
            self.lower(&binary_expr(value.clone(), operator, lit(truth)))
        };
        match expr {
            Expr::Column(column) => Ok(Scalar::Column(self.schema.index_of_column(column)?)),
            Expr::Literal(value, _) if !value.data_type().is_nested() => {
                Literal::new(value).map(Scalar::Literal)
            }
            Expr::Alias(alias) => self.lower(&alias.expr),
            Expr::BinaryExpr(binary) => self.binary(binary, &expr.get_type(&self.schema)?),
            Expr::Not(value) => unary(Operation::Not, value),
            Expr::IsNull(value) | Expr::IsUnknown(value) => unary(Operation::IsNull, value),
            Expr::IsNotNull(value) | Expr::IsNotUnknown(value) => {
                Ok(negate_if(true, unary(Operation::IsNull, value)?))
            }
            Expr::IsTrue(value) => is(value, Operator::IsNotDistinctFrom, true),
            Expr::IsFalse(value) => is(value, Operator::IsNotDistinctFrom, false),
            Expr::IsNotTrue(value) => is(value, Operator::IsDistinctFrom, true),
            Expr::IsNotFalse(value) => is(value, Operator::IsDistinctFrom, false),
            Expr::Cast(to) => unary(Operation::Cast(Type(to.field.data_type().clone())), &to.expr),
            Expr::TryCast(to) => unary(Operation::TryCast(Type(to.field.data_type().clone())), &to.expr),
            Expr::Negative(value) => self.negative(value),
            Expr::Between(Between { expr, negated, low, high }) => {
                let within = expr.clone().gt_eq(*low.clone()).and(expr.clone().lt_eq(*high.clone()));
                Ok(negate_if(*negated, self.lower(&within)?))
            }
            Expr::InList(InList { expr, list, negated }) => {
                let operands = [&**expr].into_iter().chain(list).map(|operand| self.compared(operand));
                Ok(negate_if(*negated, apply(Operation::In, operands.collect::<Result<_>>()?)))
            }
            Expr::Like(like) => self.like(like),
            Expr::Case(case) => self.case(case),
            Expr::ScalarFunction(call) => self.call(call),
            _ => not_impl_err!("{}", text_of(expr)),
        }
    }

    fn compared(&self, operand: &Expr) -> Result<Scalar> {
        Ok(comparable(self.lower(operand)?, &operand.get_type(&self.schema)?))
    }

    fn binary(&self, BinaryExpr { left, op, right }: &BinaryExpr, result: &DataType) -> Result<Scalar> {
        let operands = match result {
            DataType::Boolean => vec![self.compared(left)?, self.compared(right)?],
            _ => vec![self.lower(left)?, self.lower(right)?],
        };
        let scalar = apply(Operation::Binary(op.to_string()), operands);
        // A narrower result has the digits for any operands. Only the widest is cut short.
        Ok(match result {
            DataType::Decimal128(DECIMAL128_MAX_PRECISION, _) => {
                apply(Operation::CheckPrecision, vec![scalar])
            }
            _ => scalar,
        })
    }

    /// DataFusion's own negation wraps.
    fn negative(&self, value: &Expr) -> Result<Scalar> {
        let data_type = value.get_type(&self.schema)?;
        let (operator, constant) = match data_type {
            DataType::Null => return self.lower(value),
            // 0 - 0 is not -0.
            _ if data_type.is_floating() => (Operator::Multiply, ScalarValue::new_negative_one(&data_type)?),
            _ => (Operator::Minus, ScalarValue::new_zero(&data_type)?),
        };
        let operands = vec![Scalar::Literal(Literal::new(&constant)?), self.lower(value)?];
        let negated = apply(Operation::Binary(operator.to_string()), operands);
        // Subtraction gives a decimal one more digit.
        Ok(apply(Operation::Cast(Type(data_type)), vec![negated]))
    }

    fn like(&self, like: &Like) -> Result<Scalar> {
        if like.escape_char.is_some_and(|escape| escape != '\\') {
            return not_impl_err!("LIKE with an escape other than the backslash");
        }
        let operator = if like.case_insensitive { Operator::ILikeMatch } else { Operator::LikeMatch };
        let text =
            |operand: &Expr| Ok(apply(Operation::Cast(Type(DataType::Utf8)), vec![self.lower(operand)?]));
        let operands =
            [&like.expr, &like.pattern].into_iter().map(|operand| text(operand)).collect::<Result<_>>()?;
        Ok(negate_if(like.negated, apply(Operation::Binary(operator.to_string()), operands)))
    }

    fn case(&self, case: &Case) -> Result<Scalar> {
        let mut operands = Vec::new();
        for (when, then) in &case.when_then_expr {
            operands.push(match &case.expr {
                Some(value) => self.lower(&binary_expr(*value.clone(), Operator::Eq, *when.clone()))?,
                None => self.lower(when)?,
            });
            operands.push(self.lower(then)?);
        }
        operands.extend(case.else_expr.as_ref().map(|otherwise| self.lower(otherwise)).transpose()?);
        Ok(apply(Operation::Case, operands))
    }

    fn call(&self, ScalarFunction { func, args }: &ScalarFunction) -> Result<Scalar> {
        let name = func.name();
        if func.signature().volatility == Volatility::Volatile {
            return plan_err!(
                "{name}() is volatile: work that is done again after a fault must give the same answer"
            );
        }
        if REWRITTEN.contains(&name)
            && let ExprSimplifyResult::Simplified(expr) = func.simplify(args.clone(), &self.context.clock)?
        {
            return self.lower(&expr);
        }
        let operands = args
            .iter()
            .map(|arg| if COMPARING.contains(&name) { self.compared(arg) } else { self.lower(arg) });
        Ok(apply(Operation::Call(name.into()), operands.collect::<Result<_>>()?))
    }
}

/// Folds constants. One that fails is left alone, since a CASE may keep every row from it.
fn apply(operation: Operation, operands: Vec<Scalar>) -> Scalar {
    let is_constant = operands.iter().all(|operand| matches!(operand, Scalar::Literal(_)));
    let scalar = Scalar::Apply(operation, operands);
    let folded = is_constant.then(|| constant(&scalar).and_then(|value| Literal::new(&value)));
    folded.and_then(Result::ok).map_or(scalar, Scalar::Literal)
}

fn constant(scalar: &Scalar) -> Result<ScalarValue> {
    let options = RecordBatchOptions::new().with_row_count(Some(1));
    let row = RecordBatch::try_new_with_options(Arc::new(Schema::empty()), Vec::new(), &options)?;
    room::begin(room::SLICE_BYTES);
    ScalarValue::try_from_array(&compile(scalar, &row.schema())?.evaluate(&row)?.into_array(1)?, 0)
}

fn negate_if(negated: bool, scalar: Scalar) -> Scalar {
    if negated { apply(Operation::Not, vec![scalar]) } else { scalar }
}

fn comparable(scalar: Scalar, data_type: &DataType) -> Scalar {
    match data_type {
        DataType::Float32 | DataType::Float64 => apply(Operation::Canonical, vec![scalar]),
        _ => scalar,
    }
}

/// The value of a constant.
pub fn whole_number(expr: Expr, context: &Context) -> Result<Option<i64>> {
    let lowerer = Lowerer::new(context, Arc::new(Schema::empty()))?;
    match constant(&lowerer.typed(cast(expr, DataType::Int64), "a constant")?.0)? {
        ScalarValue::Int64(number) => Ok(number),
        other => plan_err!("{other} is not a whole number"),
    }
}

/// An expression much as it was written. DataFusion would show each literal with its type.
pub fn text_of(expr: &Expr) -> String {
    let plain = expr.clone().transform_up(|expr| {
        Ok(match &expr {
            Expr::Literal(ScalarValue::Utf8(Some(text)), _) => Transformed::yes(column(&format!("'{text}'"))),
            // DataFusion names a call after the synonym that it was written with.
            Expr::Alias(alias) => Transformed::yes(*alias.expr.clone()),
            Expr::Literal(..) => Transformed::yes(column(&expr.human_display().to_string())),
            _ => Transformed::no(expr),
        })
    });
    plain.as_ref().map_or(expr, |plain| &plain.data).to_string()
}

pub fn check_size(expr: Expr) -> Result<Expr> {
    let mut nodes = 0;
    let mut pending = vec![(&expr, 1)];
    while let Some((node, depth)) = pending.pop() {
        nodes += 1;
        if nodes > MOST_NODES || depth > MOST_DEPTH {
            return plan_err!("an expression is too large once its aliases are written out");
        }
        node.apply_children(|child| {
            pending.push((child, depth + 1));
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    Ok(expr)
}
