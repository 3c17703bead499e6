//! Compiles a [`ScalarExpr`] to a DataFusion physical expression.

use std::sync::{Arc, LazyLock};

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Schema};
use datafusion_common::config::ConfigOptions;
use datafusion_common::{
    DataFusionError, Result, ScalarValue, internal_datafusion_err, internal_err, not_impl_datafusion_err,
};
use datafusion_expr::{ColumnarValue, Operator, ScalarUDF, Volatility, create_udf};
use datafusion_physical_expr::expressions::{
    BinaryExpr, CaseExpr, Column, IsNullExpr, Literal, NotExpr, cast, in_list, try_cast,
};
use datafusion_physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use tidewater_nested::with_canonical_floats;

use crate::budget::{BudgetedExpr, is_string};
use crate::fails::{FAILS, Fails};
use crate::like::Like;
use crate::scalar::{Operation, ScalarExpr, as_literal};
use crate::short_circuit::ShortCircuit;
use crate::{branchless_case, casts, functions, guards, instants, zones};

/// Every function call holds the options, which take over a kilobyte, so all calls share one copy.
pub(crate) static OPTIONS: LazyLock<Arc<ConfigOptions>> = LazyLock::new(Arc::default);

#[rustfmt::skip]
const OPERATORS: &[Operator] = {
    use Operator::*;
    &[
        Eq, NotEq, Lt, LtEq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, And, Or,
        Plus, Minus, Multiply, Divide, Modulo, StringConcat,
        LikeMatch,
        BitwiseAnd, BitwiseOr, BitwiseXor, BitwiseShiftLeft, BitwiseShiftRight,
    ]
};

pub fn compile(scalar: &ScalarExpr, input: &Schema) -> Result<PhysicalExprRef> {
    match scalar {
        ScalarExpr::Column(position) => Ok(Arc::new(Column::new(input.field(*position).name(), *position))),
        ScalarExpr::Literal(literal) => Ok(Arc::new(Literal::new(literal.value()?))),
        _ if let Some(by_length) = as_test_of_length(scalar) => compile(&by_length, input),
        ScalarExpr::Apply(operation, operands) => {
            let operands = operands.iter().enumerate();
            let operands =
                operands.map(|(at, operand)| guarded(operation, at, compile(operand, input)?, input));
            budgeted(operation, operands.collect::<Result<_>>()?, input)
        }
    }
}

/// Rewrites `x = ''` and `x <> ''`. The bytes of an empty constant have no valid address, and with AVX-512 `memcmp` takes
/// about 200 ns to read nothing from such an address.
pub(crate) fn as_test_of_length(scalar: &ScalarExpr) -> Option<ScalarExpr> {
    let ScalarExpr::Apply(comparison @ Operation::Binary(symbol), operands) = scalar else { return None };
    let is_empty = |operand: &ScalarExpr| matches!(operand, ScalarExpr::Literal(literal) if literal.value().is_ok_and(|value| value == "".into()));
    let text = match (symbol.as_str(), &operands[..]) {
        ("=" | "!=", [text, empty] | [empty, text]) if is_empty(empty) => text.clone(),
        _ => return None,
    };
    let length = ScalarExpr::Apply(Operation::Call("octet_length".into()), vec![text]);
    let zero = ScalarExpr::Literal(crate::Literal::new(&0_i32.into()).ok()?);
    Some(ScalarExpr::Apply(comparison.clone(), vec![length, zero]))
}

/// Compiles an expression and checks its type, because a worker cannot trust the type that a client declared.
pub(crate) fn compile_as(
    scalar: &ScalarExpr,
    input: &Schema,
    declared: &DataType,
) -> Result<PhysicalExprRef> {
    let compiled = compile(scalar, input)?;
    match compiled.data_type(input)? {
        given if given == *declared => Ok(compiled),
        given => internal_err!("the expression has the type {given}, but was declared as {declared}"),
    }
}

/// Wraps an operand in a guard if some of its values would make the operation panic, or be misread.
fn guarded(
    operation: &Operation,
    position: usize,
    operand: PhysicalExprRef,
    input: &Schema,
) -> Result<PhysicalExprRef> {
    if !matches!(operation, Operation::Call(_) | Operation::Cast(_) | Operation::TryCast(_)) {
        return Ok(operand);
    }
    match guards::guard(operation, position, &operand.data_type(input)?) {
        Some(guard) => call(same_type(guard, &operand, input)?, &[operand], input),
        None => Ok(operand),
    }
}

/// Compiles an operation so that the strings that it produces count against the slice's memory budget.
fn budgeted(
    operation: &Operation,
    mut operands: Vec<PhysicalExprRef>,
    input: &Schema,
) -> Result<PhysicalExprRef> {
    let gives_strings = |compiled: &PhysicalExprRef| {
        compiled.data_type(input).is_ok_and(|it| is_string(&it) || it.is_nested())
    };
    if *operation == Operation::Case {
        for branch in operands.iter_mut().filter(|branch| gives_strings(branch)) {
            *branch = BudgetedExpr::counted(branch.clone());
        }
    }
    let mut applied = apply(operation, &operands, input)?;
    if let Some(function) = zones::corrected(operation, &applied, &operands, input)? {
        applied = call(function, &operands, input)?;
    }
    Ok(match operation {
        Operation::Call(name) if operands.iter().any(gives_strings) => BudgetedExpr::bounded(applied, name),
        Operation::Binary(symbol) if gives_strings(&applied) => BudgetedExpr::bounded(applied, symbol),
        _ if gives_strings(&applied) => BudgetedExpr::counted(applied),
        _ => applied,
    })
}

fn apply(operation: &Operation, operands: &[PhysicalExprRef], input: &Schema) -> Result<PhysicalExprRef> {
    let first_is = |test: fn(&DataType) -> bool| operands[0].data_type(input).is_ok_and(|it| test(&it));
    Ok(match (operation, operands) {
        (Operation::Binary(symbol), [text, pattern])
            if let Some(like) = Like::of(symbol)
                && !as_literal(pattern).is_some_and(|pattern| like.is_left_to_arrow(pattern)) =>
        {
            call(like.function(vec![text.data_type(input)?, pattern.data_type(input)?]), operands, input)?
        }
        (Operation::Binary(symbol), [left, right]) => {
            let operator = OPERATORS.iter().find(|operator| operator.to_string() == *symbol);
            let operator = operator.ok_or_else(|| not_impl_datafusion_err!("the operator {symbol}"))?;
            match operator {
                Operator::And | Operator::Or => {
                    if left.data_type(input)? != DataType::Boolean
                        || right.data_type(input)? != DataType::Boolean
                    {
                        return internal_err!("{symbol} takes conditions");
                    }
                    ShortCircuit::compile(left.clone(), *operator, right.clone())
                }
                _ if let Some(sum) =
                    instants::function(&left.data_type(input)?, *operator, &right.data_type(input)?) =>
                {
                    call(sum, operands, input)?
                }
                _ => Arc::new(
                    BinaryExpr::new(left.clone(), *operator, right.clone()).with_fail_on_overflow(true),
                ),
            }
        }
        (Operation::Transform(lambda), [_, ..]) => {
            let types = operands.iter().map(|operand| operand.data_type(input)).collect::<Result<_>>()?;
            call(crate::lambda::transform(lambda, types)?, operands, input)?
        }
        (Operation::Not, [value]) => Arc::new(NotExpr::new(value.clone())),
        (Operation::IsNull, [value]) => Arc::new(IsNullExpr::new(value.clone())),
        (Operation::In, [value, list @ ..]) => in_list(value.clone(), list.to_vec(), &false, input)?,
        (Operation::Case, _) if let Some(blend) = branchless_case::function(operands, input) => {
            call(blend, operands, input)?
        }
        (Operation::Case, _) => {
            let (branches, otherwise) = operands.as_chunks();
            let branches = branches.iter().map(|[when, then]| (when.clone(), then.clone())).collect();
            Arc::new(CaseExpr::try_new(None, branches, otherwise.first().cloned())?)
        }
        (Operation::Cast(to) | Operation::TryCast(to), [value])
            if let Some(cast) = casts::find(&value.data_type(input)?, &to.0) =>
        {
            let is_strict = matches!(operation, Operation::Cast(_));
            let function =
                unary(value.data_type(input)?, to.0.clone(), move |values| cast.apply(values, is_strict));
            call(function, operands, input)?
        }
        (Operation::Cast(to), [value]) => cast(value.clone(), input, to.0.clone())?,
        (Operation::TryCast(to), [value]) => try_cast(value.clone(), input, to.0.clone())?,
        (Operation::Call(name), [condition]) if name == FAILS => Arc::new(Fails(condition.clone())),
        (Operation::Call(name), _) => {
            let function = functions::named(name);
            call(function.ok_or_else(|| internal_datafusion_err!("no function {name}"))?, operands, input)?
        }
        (Operation::Canonical, [value])
            if first_is(|it| matches!(it, DataType::Float32 | DataType::Float64) || it.is_nested()) =>
        {
            call(same_type(|it| Ok(with_canonical_floats(it)?), value, input)?, operands, input)?
        }
        _ => return internal_err!("{operation:?} cannot take these {} operands", operands.len()),
    })
}

fn call(function: Arc<ScalarUDF>, operands: &[PhysicalExprRef], input: &Schema) -> Result<PhysicalExprRef> {
    Ok(Arc::new(ScalarFunctionExpr::try_new(function, operands.to_vec(), input, OPTIONS.clone())?))
}

/// Wraps a kernel whose result has the type of its operand.
fn same_type(
    kernel: fn(&ArrayRef) -> Result<ArrayRef>,
    value: &PhysicalExprRef,
    input: &Schema,
) -> Result<Arc<ScalarUDF>> {
    Ok(unary(value.data_type(input)?, value.data_type(input)?, kernel))
}

fn unary(
    from: DataType,
    to: DataType,
    kernel: impl Fn(&ArrayRef) -> Result<ArrayRef> + Send + Sync + 'static,
) -> Arc<ScalarUDF> {
    let body = move |operands: &[ColumnarValue]| match &operands[0] {
        ColumnarValue::Array(array) => kernel(array).map(ColumnarValue::Array),
        ColumnarValue::Scalar(value) => {
            ScalarValue::try_from_array(&kernel(&value.to_array()?)?, 0).map(ColumnarValue::Scalar)
        }
    };
    Arc::new(create_udf("kernel", vec![from], to, Volatility::Immutable, Arc::new(body)))
}

/// Returns the first line of an error's root cause, without the prefixes that DataFusion's layers add.
pub fn root_cause(error: &DataFusionError) -> String {
    let message = match error.find_root() {
        DataFusionError::ArrowError(error, _) => error.to_string(),
        DataFusionError::NotImplemented(what) => format!("not supported: {what}"),
        root => root.message().into_owned(),
    };
    message.lines().next().unwrap_or_default().to_owned()
}
