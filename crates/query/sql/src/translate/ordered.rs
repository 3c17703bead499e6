//! Translates the aggregates that depend on the order of their rows, such as `string_agg` and `first`.
//!
//! Workers see rows in no order. So each call gets a sort key: its own ORDER BY or else that of its input, and then the values of all
//! such calls of the aggregation. Two calls with the same order therefore agree on it, as if they had read the same rows in turn.

use arrow::datatypes::DataType;
use datafusion_common::tree_node::TreeNodeRecursion;
use datafusion_common::{Result, ScalarValue, internal_err, plan_err};
use datafusion_expr::{Expr, LogicalPlan, lit, when};
use tidewater_aggregate::AggregateFunctionRef;
use tidewater_expr::Operation;
use tidewater_expr::kernels::nested::{JOINED, SORT_KEY, direction};
use tidewater_expr::relation::SortColumn;

use super::aggregates::{TypedCall, WrittenCall};
use super::expressions::{by_length, storable};
use super::{Rows, Scope, Translator, Value, zeros};
use crate::algebra::{Call, Function, Rel};
use crate::coerce::{self, OnFailure};
use crate::column_uses::notes::Note;
use crate::context::ORDERED_AGGREGATES;
use crate::functions::{arrays, lambdas, structs};
use crate::lower::to_supported_type;
use crate::parts::with_durations_of;
use crate::spark::{KEEPS_SIGNS, ORDER_OF_INPUT};
use crate::typed::TypedExpr;

/// A value to sort by, and its [`direction`].
type Key = (TypedExpr, char);

/// The order that the calls of one aggregation share.
pub(super) struct RowOrder {
    of_input: Vec<Key>,
    in_spark: Vec<Key>,
    ties: Vec<Key>,
}

impl Translator<'_> {
    pub(super) fn row_order(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        input: &Rows,
        calls: &[Expr],
    ) -> Result<RowOrder> {
        let key = |it: &SortColumn| {
            (
                TypedExpr::column(it.column, self.plan.data_type(it.column)),
                direction(it.descending, it.nulls_first),
            )
        };
        let mut order = RowOrder {
            of_input: input.order.iter().map(key).collect(),
            in_spark: input.order_in_spark().iter().map(|it| key(&it.key)).collect(),
            ties: Vec::new(),
        };
        for call in calls {
            if let Expr::AggregateFunction(call) = call.clone().unalias()
                && ORDERED_AGGREGATES.contains(&call.func.name())
                && !call.params.distinct
            {
                let value = self.filtered(rel, scope, &call.params.args[0], call.params.filter.as_deref())?;
                let tie = self.context.noting.get().add(Note::Tie, &value.typed, value.typed.clone())?;
                order.ties.push((tie, direction(false, false)));
            }
        }
        Ok(order)
    }

    /// An argument that is NULL where its FILTER does not hold.
    pub(super) fn filtered(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        value: &Expr,
        filter: Option<&Expr>,
    ) -> Result<Value> {
        let filtered =
            filter.map_or(Ok(value.clone()), |filter| when(filter.clone(), value.clone()).end())?;
        let value = storable(&self.value(rel, scope, &filtered)?)?;
        value.map(|typed| to_supported_type(coerce::as_duration(typed)?, &value.name))
    }

    /// Binding has given each such call the same arguments: the value, a constant, and for each key of its order that key, whether it
    /// descends and whether NULLs come first. The constant is the separator of `string_agg`, or else says whether NULLs are skipped.
    pub(super) fn ordered_call(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        call: &WrittenCall,
        shared: &RowOrder,
        calls: &mut Vec<Call>,
    ) -> Result<Value> {
        let [written, constant, order @ ..] = call.arguments else {
            return internal_err!("{} is not bound", call.name);
        };
        let mut value = self.filtered(rel, scope, written, call.filter)?;
        let constant = self.value(rel, scope, constant)?.typed;
        if constant.value().is_none() || call.name != "string_agg" && constant.storage != DataType::Boolean {
            return plan_err!("{} cannot take this second argument, which must be a constant", call.name);
        }
        let mut keys = Vec::new();
        let keeps_signs = order.first() == Some(&lit(KEEPS_SIGNS));
        for [key, descending, nulls_first] in order.as_chunks().0.iter().skip(keeps_signs.into()) {
            if *key == lit(ORDER_OF_INPUT) {
                keys.extend(shared.in_spark.iter().cloned());
                continue;
            } else if call.is_distinct && key != written {
                return plan_err!("with DISTINCT, {} can be ordered only by its value", call.name);
            }
            let key = by_length(self.filtered(rel, scope, key, call.filter)?.typed)?;
            keys.push((key, direction(*descending == lit(true), *nulls_first == lit(true))));
        }
        if !call.is_distinct {
            keys.extend(if keys.is_empty() { &shared.of_input[..] } else { &[] }.iter().cloned());
            // A list breaks the last ties by its own value anyway.
            if shared.ties.iter().any(|tie| tie.0.scalar != value.typed.scalar)
                || matches!(call.name, "first" | "last")
            {
                keys.extend(shared.ties.iter().cloned());
            }
        }
        if call.is_distinct && keys.is_empty() {
            // Equal values must have equal keys, so only an order by the value itself can be followed.
            let unfiltered = self.lower(scope, written, &mut Default::default(), None)?.typed.scalar;
            let of_input = shared.of_input.first().filter(|(key, _)| key.scalar == unfiltered).map(|it| it.1);
            let before_cast = (call.name == "string_agg" && !value.typed.storage.is_string())
                .then(|| direction(false, false));
            if let Some(direction) = of_input.or(before_cast) {
                keys.push((by_length(value.typed.clone())?, direction));
            }
        }
        let mut key = sort_key(keys)?;
        let skips_nulls = call.name == "string_agg" || constant.value() == Some(true.into());
        let presence =
            if skips_nulls { value.clone() } else { self.filtered(rel, scope, &lit(true), call.filter)? };
        key = arrays::null_where_null(&[presence.typed], key)?;
        let name = format!("{}({})", call.name, value.name);
        let function = match call.name {
            "first" => AggregateFunctionRef::MIN_BY,
            "last" => AggregateFunctionRef::MAX_BY,
            _ if call.is_distinct => AggregateFunctionRef::COLLECT_DISTINCT,
            _ => AggregateFunctionRef::COLLECT_ALL,
        };
        let mut are_negative = None;
        if keeps_signs && zeros::has_signed_zero(&value.typed) {
            let signs = vec![value.map(|it| zeros::is_negative_zero(&it))?];
            are_negative = Some(self.add_sign_call(calls, zeros::all(), signs)?);
        }
        let collected = value.typed.clone();
        value = value.map(|typed| match call.name {
            "string_agg" => coerce::cast(typed, &DataType::Utf8, OnFailure::Error),
            "first" | "last" => Ok(typed),
            // Spark's set compares nested values by their bits.
            _ if keeps_signs && typed.storage.is_nested() => arrays::as_part(typed),
            _ if call.is_distinct => arrays::as_part(typed)?.comparable(),
            _ => arrays::as_part(typed),
        })?;
        let mut typed =
            TypedExpr::null(&function.result_type(&[value.typed.storage.clone(), DataType::Binary]))?;
        if typed.storage == value.typed.storage {
            typed = typed.with_nominal(value.typed.nominal.clone());
        }
        typed = match call.name {
            "string_agg" => typed,
            "first" | "last" => typed.picked_from(&collected),
            _ => TypedExpr { clock: collected.clock, ..with_durations_of(&[collected], typed) },
        };
        let arguments = vec![value, Value { typed: key, name: format!("the order of {name}") }];
        let typed = TypedCall {
            function: Function::Plain(function),
            is_distinct: false,
            arguments,
            result: Value { typed, name },
        };
        self.add_call(calls, typed)?.map(|result| match call.name {
            "string_agg" => {
                let separator =
                    coerce::cast(constant, &DataType::Utf8, OnFailure::Error)?.text().unwrap_or_default();
                TypedExpr::call(
                    JOINED.name(),
                    vec![result, TypedExpr::constant(separator)?, TypedExpr::null(&DataType::Utf8)?],
                )
            }
            "collect_list" => {
                let empty = arrays::of(Vec::new())?.cast(&result.storage)?;
                let is_null = TypedExpr::apply(Operation::IsNull, vec![result.clone()])?;
                let signed = match are_negative {
                    Some(are_negative) => {
                        lambdas::transform(result, |it, _| zeros::signed(it, are_negative))?
                    }
                    None => result,
                };
                TypedExpr::case(vec![is_null, empty, signed])
            }
            _ => Ok(result),
        })
    }
}

/// Whether an aggregate other than the `ignored` follows Spark's order of the rows, and none of its own.
pub(super) fn follows_sequence(plan: &LogicalPlan, ignored: &[&str]) -> Result<bool> {
    let collects = |call: &Expr| {
        matches!(call.clone().unalias(), Expr::AggregateFunction(call)
            if !ignored.contains(&call.func.name()) && call.params.args.get(2) == Some(&lit(ORDER_OF_INPUT)))
    };
    let search = |node: &LogicalPlan| match node {
        LogicalPlan::Aggregate(it) if it.aggr_expr.iter().any(collects) => Ok(TreeNodeRecursion::Stop),
        _ => Ok(TreeNodeRecursion::Continue),
    };
    Ok(plan.apply_with_subqueries(search)? == TreeNodeRecursion::Stop)
}

/// A key that sorts as this value would if its NULL parts came last.
pub(super) fn with_null_parts_last(value: TypedExpr) -> Result<TypedExpr> {
    let key = |part| Ok((with_null_parts_last(part)?, direction(false, false)));
    match &value.storage {
        DataType::Struct(fields) => {
            let keys =
                (0..fields.len()).map(|at| key(structs::field(value.clone(), at)?)).collect::<Result<_>>()?;
            arrays::null_where_null(&[value], sort_key(keys)?)
        }
        DataType::List(_) => lambdas::transform(value, |element, _| sort_key(vec![key(element)?])),
        _ => Ok(value),
    }
}

pub(super) fn sort_key(keys: Vec<Key>) -> Result<TypedExpr> {
    if keys.is_empty() {
        return TypedExpr::constant(ScalarValue::Binary(Some(Vec::new())));
    }
    let (values, directions): (Vec<_>, String) = keys.into_iter().unzip();
    TypedExpr::call(SORT_KEY.name(), [vec![TypedExpr::constant(directions)?], values].concat())
}
