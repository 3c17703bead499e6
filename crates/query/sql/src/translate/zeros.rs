//! Keeps the sign of a zero that one of Spark's aggregates picks. An aggregation's encoding has only one zero, so a second call finds the sign.

use datafusion_common::Result;
use datafusion_expr::{Expr, Operator};
use tidewater_aggregate::AggregateFunctionRef;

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
        let picks = ["min", "max", "median", MODE, PERCENTILE_CONT, PERCENTILE_DISC].contains(&call.name);
        let (true, [argument, ..]): (bool, &[Expr]) =
            (picks && has_signed_zero(&result.typed), call.arguments)
        else {
            return Ok(result);
        };
        let argument = self.filtered(rel, scope, argument, call.filter)?;
        if !argument.typed.storage.is_floating() {
            return Ok(result);
        }
        let signs = Value {
            typed: is_negative_zero(&argument.typed)?,
            name: format!("the signs of {}", argument.name),
        };
        let all_are_negative = self.add_sign_call(
            calls,
            AggregateFunctionRef::named("bool_and").expect("it is listed"),
            vec![signs],
        )?;
        result.map(|result| signed(result, all_are_negative))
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

pub(super) fn has_signed_zero(value: &TypedExpr) -> bool {
    value.storage.is_floating() && crate::spark::rules::is_spark()
}
