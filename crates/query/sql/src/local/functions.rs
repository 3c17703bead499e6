//! Aggregate and window functions in a local plan. DataFusion computes them, apart from those in
//! [`exact`], [`decimals`] and [`percentile`], and they get the result types that they have on the workers.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::functions_aggregate::{approx_distinct, count, grouping, min_max, sum};
use datafusion_common::tree_node::TreeNodeRecursion;
use datafusion_common::{Result, ScalarValue, not_impl_datafusion_err, not_impl_err, plan_err};
use datafusion_expr::{AggregateUDF, Expr, LogicalPlan, WindowUDF, cast, lit, when};
use tidewater_aggregate::{AggregateFunctionRef, DistinctEffect};
use tidewater_expr::types;

use super::decimals::{self, Function};
use super::scalar::{Operands, Value};
use super::{exact, percentile};
use crate::coerce;
use crate::context::{Context, GROUPING, PERCENTILE_CONT};
use crate::pushdown::{check_interpolated, fraction_of, returns_its_argument};
use crate::typed::TypedExpr;

/// The arguments of a call, and the types to which its result must be cast.
pub struct TypedCall {
    pub arguments: Vec<Expr>,
    pub storage: DataType,
    pub nominal: DataType,
}

/// Pairs our functions with DataFusion's. Names cannot do that: our `any_value` is `min`, and DataFusion's is not.
fn implementation_of(name: &str) -> Option<Arc<AggregateUDF>> {
    Some(match name {
        "approx_count_distinct" => approx_distinct::approx_distinct_udaf(),
        "count" => count::count_udaf(),
        // DataFusion's own bool_and and bool_or cannot follow a moving frame.
        "max" | "bool_or" => min_max::max_udaf(),
        "min" | "bool_and" => min_max::min_udaf(),
        GROUPING => grouping::grouping_udaf(),
        _ => return exact::function(name),
    })
}

/// Returns DataFusion's version of an aggregate function, or of GROUPING.
pub fn aggregate(name: &str, arguments: &[Value]) -> Result<(Arc<AggregateUDF>, TypedCall)> {
    if let ("count_if", [condition]) = (name, arguments) {
        types::arguments_of(
            AggregateFunctionRef::named(name).expect("it is listed"),
            name,
            std::slice::from_ref(&condition.storage),
        )?;
        let expr = when(condition.expr.clone(), lit(true)).end()?;
        return aggregate("count", &[Value { expr, ..condition.clone() }]);
    }
    if let (PERCENTILE_CONT, [value, fraction, is_descending]) = (name, arguments) {
        if is_descending.expr != lit(false) {
            return not_impl_err!("a descending percentile over rows that the workers cannot aggregate");
        }
        check_interpolated(&value.storage, &value.name)?;
        let units = fraction_of(Operands::default().typed(fraction), &fraction.name)?;
        let double = value.map(|value| value.cast(&DataType::Float64)?.comparable())?;
        return Ok((
            percentile::function(units),
            as_they_are(&[double, fraction.clone()], DataType::Float64),
        ));
    }
    let function = AggregateFunctionRef::named(name);
    let implementation = implementation_of(name).ok_or_else(|| {
        not_impl_datafusion_err!(
            "{name} as a window function, or over rows that the workers cannot aggregate"
        )
    })?;
    let Some(function) = function else {
        return Ok((implementation, as_they_are(arguments, DataType::Int64)));
    };
    let arguments = arguments.iter().map(Value::normalized).collect::<Result<Vec<_>>>()?;
    // DataFusion would take one month for more than any number of days. The workers refuse this too.
    if let ("min" | "max", [Value { storage: DataType::Interval(_), name: argument, .. }]) =
        (name, &arguments[..])
    {
        return not_impl_err!(
            "{name} of {argument}, which may have months: add the interval to a date or a timestamp first"
        );
    }
    let given = Vec::from_iter(arguments.iter().map(|argument| argument.storage.clone()));
    let coerced = types::arguments_of(function, name, &given)?;
    let storage = function.result_type(&coerced);
    let nominal_of = |(argument, to): (&Value, &DataType)| match argument.storage == *to {
        true => argument.nominal.clone(),
        false => crate::rules::nominal_type(to),
    };
    let nominal_arguments = Vec::from_iter(arguments.iter().zip(&coerced).map(nominal_of));
    let nominal = match returns_its_argument(name) && given[0].is_null() {
        true => DataType::Null,
        false => {
            function.nominal_type(&nominal_arguments).unwrap_or_else(|| crate::rules::nominal_type(&storage))
        }
    };
    let (implementation, input_type) = match (name, coerced.first().and_then(exact_scale)) {
        // DataFusion's sums wrap. In 256 bits they cannot, and the cast of the result reports an overflow.
        ("sum", Some(scale)) => (sum::sum_udaf(), Some(decimals::wide(scale))),
        ("avg", Some(scale)) => (decimals::function(Function::Average, scale), Some(decimals::wide(scale))),
        // DataFusion's estimate takes no floats, but each float has a text of its own.
        ("approx_count_distinct", _) if coerced[0].is_floating() => (implementation, Some(DataType::Utf8)),
        _ => (implementation, (storage == DataType::Float64).then_some(DataType::Float64)),
    };
    let prepare = |(argument, to): (&Value, &DataType)| {
        let argument = argument.map(|value| value.cast(to)?.comparable())?.expr;
        Ok(match &input_type {
            Some(input_type) => cast(argument, input_type.clone()),
            None => argument,
        })
    };
    let arguments = arguments.iter().zip(&coerced).map(prepare).collect::<Result<_>>()?;
    Ok((implementation, TypedCall { arguments, storage, nominal }))
}

/// Whether a plan has an exact sum with GROUP BY, which makes small allocations for each group.
pub fn has_exact_sums_by_group(plan: &LogicalPlan) -> bool {
    let is_exact_sum = |call: &Expr| match call.clone().unalias() {
        Expr::AggregateFunction(call) => {
            call.func.inner().is::<exact::ExactFunction>()
                || call.func.inner().is::<decimals::DecimalFunction>()
        }
        _ => false,
    };
    let mut is_found = false;
    let visit = |node: &LogicalPlan| {
        if let LogicalPlan::Aggregate(aggregate) = node {
            is_found |= !aggregate.group_expr.is_empty() && aggregate.aggr_expr.iter().any(is_exact_sum);
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(visit).expect("the visit cannot fail");
    is_found
}

/// The decimal places of an integer or a decimal.
fn exact_scale(data_type: &DataType) -> Option<i8> {
    match data_type {
        DataType::Decimal128(_, scale) => Some(*scale),
        _ => data_type.is_integer().then_some(0),
    }
}

/// Like [`aggregate`], for a window, whose frame rows can also leave. It may set `is_distinct`.
pub fn aggregate_over_frames(
    name: &str,
    arguments: &[Value],
    is_distinct: &mut bool,
) -> Result<(Arc<AggregateUDF>, TypedCall)> {
    let (implementation, call) = aggregate(name, arguments)?;
    let implementation = match (name, &call.storage) {
        ("sum", DataType::Decimal128(_, scale)) if *is_distinct => decimals::function(Function::Sum, *scale),
        // An estimate cannot forget a value. The partition is in memory, so its values can be counted.
        ("approx_count_distinct", _) => {
            *is_distinct = true;
            count::count_udaf()
        }
        _ => implementation,
    };
    Ok((implementation, call))
}

/// Whether a call with DISTINCT must remove duplicates. It refuses the functions that the workers refuse.
pub fn removes_duplicates(name: &str, arguments: &[Value]) -> Result<bool> {
    let Some(function) = AggregateFunctionRef::named(name) else { return Ok(true) };
    let given = Vec::from_iter(arguments.iter().map(|argument| argument.storage.clone()));
    match function.distinct_effect(&types::arguments_of(function, name, &given)?) {
        DistinctEffect::None => Ok(false),
        DistinctEffect::Deduplicates => Ok(true),
        DistinctEffect::Unsupported => not_impl_err!("{name} with DISTINCT"),
    }
}

/// Types a call of a function that exists only over windows.
pub fn window(context: &Context, function: &WindowUDF, mut arguments: Vec<Value>) -> Result<TypedCall> {
    if let ("lag" | "lead", [value, _, default]) = (function.name(), &mut arguments[..]) {
        let written = std::mem::replace(default, default_as(&value.nominal, default)?);
        // Spark's seconds have six places, so it would keep what this cast has dropped.
        if context.seconds.have_default() && has_lost_places(&written, default)? {
            return plan_err!(
                "the default {} of {} has more decimal places than {}, and Spark would keep them if that comes from \
                 extracted seconds: round the default, or cast the value to DOUBLE",
                written.name,
                function.name(),
                value.name
            );
        }
        let unified = Value::map_all(&[value.clone(), default.clone()], coerce::unify)?;
        value.clone_from(&unified[0]);
        default.clone_from(&unified[1]);
        // DataFusion takes only a literal here, and would not say why this is none.
        default.check_constant()?;
    }
    if let Some(offset) = arguments.get_mut(usize::from(function.name() != "ntile")) {
        let is_null = offset.storage.is_null();
        *offset = offset.map(|offset: TypedExpr| offset.cast(&DataType::Int64))?;
        offset.check_constant()?;
        // A typed NULL may stand for a subquery that has yet to be evaluated.
        let least = if matches!(function.name(), "lag" | "lead") { i64::MIN } else { 1 };
        if is_null
            || offset.expr.contains_outer()
            || matches!(offset.expr.as_literal(), Some(ScalarValue::Int64(Some(number))) if *number < least)
        {
            let kind = if least == 1 { "a positive" } else { "a" };
            return plan_err!("{} needs {kind} constant, unlike {}", function.name(), offset.name);
        }
    }
    // DataFusion would take an offset of NULL for 0.
    if let ("lag" | "lead", [value, offset, default @ ..]) = (function.name(), &mut arguments[..])
        && offset.expr.as_literal().is_some_and(ScalarValue::is_null)
    {
        for result in std::iter::once(value).chain(default) {
            result.expr = lit(ScalarValue::try_from(&result.storage)?);
        }
    }
    if let ("lag" | "lead", [_, _, default]) = (function.name(), &arguments[..])
        && default.expr.any_column_refs()
    {
        return plan_err!(
            "the default of {} must be a constant, unlike {}: leave it out, and use CASE or coalesce",
            function.name(),
            default.name
        );
    }
    Ok(match (function.name(), arguments.first()) {
        ("percent_rank" | "cume_dist", _) => as_they_are(&arguments, DataType::Float64),
        ("ntile", _) | (_, None) => {
            TypedCall { nominal: DataType::Int32, ..as_they_are(&arguments, DataType::Int64) }
        }
        (_, Some(value)) => {
            TypedCall { nominal: value.nominal.clone(), ..as_they_are(&arguments, value.storage.clone()) }
        }
    })
}

/// As in Spark, the default of `lag` or `lead` takes the type of the value, so that it never changes the other rows.
fn default_as(value: &DataType, default: &Value) -> Result<Value> {
    let to = match (value, &default.nominal) {
        // A wider integer changes no number.
        (to, from) if to.is_integer() && from.is_integer() => return Ok(default.clone()),
        (to, from) if to.is_numeric() && (from.is_numeric() || from.is_string()) => to.clone(),
        (to, _) if to.is_string() => to.clone(),
        (DataType::Date32, DataType::Timestamp(..)) => DataType::Date32,
        (DataType::Timestamp(_, None), DataType::Timestamp(unit, Some(_))) => {
            DataType::Timestamp(*unit, None)
        }
        _ => return Ok(default.clone()),
    };
    default.map(|default| coerce::cast_exactly(default, &to, coerce::OnFailure::Error))
}

/// Whether a cast to an integer or a decimal has changed a constant number.
fn has_lost_places(before: &Value, after: &Value) -> Result<bool> {
    if exact_scale(&after.storage).is_none() || after.expr.as_literal().is_none() {
        return Ok(false);
    }
    let double = |number: &Value| number.map(|number| number.cast(&DataType::Float64)?.comparable());
    Ok(double(before)?.expr != double(after)?.expr)
}

fn as_they_are(arguments: &[Value], result: DataType) -> TypedCall {
    let arguments = arguments.iter().map(|argument| argument.expr.clone()).collect();
    TypedCall { arguments, nominal: result.clone(), storage: result }
}
