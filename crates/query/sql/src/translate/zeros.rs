//! Keeps the sign of a zero that one of Spark's aggregates picks. An aggregation's encoding has only one zero, so a second call finds the sign.

use datafusion_common::Result;
use datafusion_expr::{Expr, Operator};
use tidewater_aggregate::{AggregateExpr, AggregateFunctionRef};
use tidewater_expr::relation::WindowFunction;

use super::aggregates::{TypedCall, WrittenCall};
use super::{Scope, Translator, Value};
use crate::algebra::{Call, Function, Rel};
use crate::context::{MODE, PERCENTILE_CONT, PERCENTILE_DISC};
use crate::typed::TypedExpr;

/// Whether a float is -0, or NULL if it is no zero.
pub(super) fn is_negative_zero(value: &TypedExpr) -> Result<TypedExpr> {
    let zero = TypedExpr::constant(0.0)?;
    let value = value.clone().cast(&zero.storage)?;
    let inverse = TypedExpr::constant(1.0)?.binary(Operator::Divide, value.clone())?;
    TypedExpr::case(vec![value.binary(Operator::Eq, zero.clone())?, inverse.binary(Operator::Lt, zero)?])
}

/// Makes a result -0 if it is a zero, and `is_negative` holds.
pub(super) fn signed(result: TypedExpr, is_negative: TypedExpr) -> Result<TypedExpr> {
    let negative_zero = TypedExpr::constant(-0.0)?.cast(&result.storage)?;
    let is_zero = result.clone().binary(Operator::Eq, TypedExpr::constant(0.0)?.cast(&result.storage)?)?;
    TypedExpr::case(vec![is_zero.binary(Operator::And, is_negative)?, negative_zero, result])
}

pub(super) fn all() -> AggregateFunctionRef {
    AggregateFunctionRef::named("bool_and").expect("it is listed")
}

impl Translator<'_> {
    /// These take both zeros for one value. So if a group has both, Spark may give either.
    pub(super) fn with_sign_of_zero(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        call: &WrittenCall,
        result: Value,
        calls: &mut Vec<Call>,
    ) -> Result<Value> {
        let Some(signs) = self.signs(rel, scope, call, &result)? else { return Ok(result) };
        let all_are_negative = self.add_sign_call(calls, all(), vec![signs])?;
        result.map(|result| signed(result, all_are_negative))
    }

    /// The like for a window: the function that says whether all the zeros in a frame are negative.
    pub(super) fn signs_in_frame(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        written: &datafusion_expr::expr::WindowFunction,
        result: &Value,
    ) -> Result<Option<WindowFunction>> {
        let call = WrittenCall {
            name: written.fun.name(),
            arguments: &written.params.args,
            is_distinct: false,
            filter: written.params.filter.as_deref(),
        };
        Ok(self.signs(rel, scope, &call, result)?.map(|signs| {
            let arguments = vec![self.define(rel, &signs)];
            WindowFunction::Aggregate(AggregateExpr {
                function: all(),
                arguments,
                distinct: false,
                name: signs.name,
            })
        }))
    }

    /// Whether each of the call's values is -0, if its result may be one of them.
    fn signs(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        call: &WrittenCall,
        result: &Value,
    ) -> Result<Option<Value>> {
        let picks = ["min", "max", "median", MODE, PERCENTILE_CONT, PERCENTILE_DISC].contains(&call.name);
        let (true, [argument, ..]): (bool, &[Expr]) =
            (picks && has_signed_zero(&result.typed), call.arguments)
        else {
            return Ok(None);
        };
        let argument = self.filtered(rel, scope, argument, call.filter)?;
        if !argument.typed.storage.is_floating() {
            return Ok(None);
        }
        let name = format!("the signs of {}", argument.name);
        Ok(Some(Value { typed: is_negative_zero(&argument.typed)?, name }))
    }

    pub(super) fn add_sign_call(
        &mut self,
        calls: &mut Vec<Call>,
        function: AggregateFunctionRef,
        arguments: Vec<Value>,
    ) -> Result<TypedExpr> {
        let result =
            Value { typed: TypedExpr::null(&arguments[0].typed.storage)?, name: "the sign of a zero".into() };
        let call = TypedCall { function: Function::Plain(function), is_distinct: false, arguments, result };
        Ok(self.add_call(calls, call)?.typed)
    }
}

/// Like [`has_signed_zero`], for a nested value.
pub(super) fn has_signed_part(value: &TypedExpr) -> bool {
    value.storage.is_nested()
        && tidewater_nested::leaves(&value.storage).iter().any(|it| it.is_floating())
        && crate::spark::rules::is_spark()
}

/// Passes a value on to be grouped, and fails if that would change the sign of a zero within it.
pub(super) fn without_signed_part(value: TypedExpr) -> Result<TypedExpr> {
    if !has_signed_part(&value) {
        return Ok(value);
    }
    let text = |it: TypedExpr| it.cast(&arrow::datatypes::DataType::Utf8);
    let has_sign = text(value.clone())?.binary(Operator::NotEq, text(value.clone().comparable()?)?)?;
    crate::guards::unless(
        has_sign,
        "mode cannot keep the sign of a -0 within an array or a struct: add 0 to that number",
        value,
    )
}

pub(super) fn has_signed_zero(value: &TypedExpr) -> bool {
    value.storage.is_floating() && crate::spark::rules::is_spark()
}
