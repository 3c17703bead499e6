//! Plans an aggregation that has exact percentiles as two jobs, neither of which holds a group's values in memory.
//!
//! For `SELECT k, median(v), avg(w) FROM t GROUP BY k`:
//!
//! 1. The first job groups by the sets `(k)` and `(k, v)`. The first set gives each group's header, with `count(v)`
//!    and `avg(w)`, and the second only counts rows. The job sorts its result by `(k, v)`, and a [`RankSelection`] keeps the header and the
//!    one or two values in the middle of each group, with their weights.
//! 2. The second job groups those few rows by `k` again. The median is `sum(v * weight)`, and `avg(w)` is passed on by
//!    `max`. Whatever follows the aggregation is then planned as after any other.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field};
use datafusion_common::{DFSchema, Result, ScalarValue, not_impl_err, plan_err};
use datafusion_expr::expr::{AggregateFunction, AggregateFunctionParams};
use datafusion_expr::{Aggregate, Expr, cast, lit, when};
use tidewater_aggregate::AggregateFunctionRef;
use tidewater_expr::{MAX_GROUPING_SETS, MAX_RANKED_VALUES, Percentile, RankSelection};

use super::groups::{GroupingKeys, Groups, MAX_GROUPING_ARGUMENTS, as_aggregate, position_or_push};
use super::rows::Rows;
use crate::coerce::{self, OnFailure};
use crate::context::{Context, PERCENTILE_CONT, is_percentile_name};
use crate::lower::ExprLowerer;
use crate::names::{display_name, with_id};
use crate::typed::{DURATION, TypedExpr};

pub fn has_percentiles(aggregate: &Aggregate) -> bool {
    let is_percentile =
        |call: &Expr| as_aggregate(call.clone()).is_ok_and(|it| is_percentile_name(it.func.name()));
    aggregate.aggr_expr.iter().any(is_percentile)
}

/// An expression whose values are ranked. It is NULL where its FILTER does not hold.
#[derive(PartialEq)]
struct RankedValue {
    expr: Expr,
    is_distinct: bool,
}

/// The calls of one aggregation, divided into percentiles and others.
#[derive(Default)]
struct Calls {
    values: Vec<RankedValue>,
    percentiles: Vec<Percentile>,
    others: Vec<Expr>,
    /// Where each call went, in the order of the aggregation's columns.
    positions: Vec<CallPosition>,
}

enum CallPosition {
    Percentile(usize),
    Other(usize),
}

/// Returns the groups of the second job, or `None` if the workers cannot run the first. `inline` rewrites one of the
/// aggregate's expressions over the inputs of `rows`.
pub fn plan(
    context: &Context,
    rows: Rows,
    aggregate: &Aggregate,
    inline: &dyn Fn(&Expr) -> Result<Expr>,
) -> Result<Option<Groups>> {
    let grouping = GroupingKeys::of(aggregate)?;
    let lowerer = rows.lowerer(context);
    let mut calls = Calls::default();
    for call in &aggregate.aggr_expr {
        if is_percentile_name(as_aggregate(call.clone())?.func.name()) {
            calls.add_percentile(&lowerer, as_aggregate(inline(call)?)?)?;
        } else {
            calls.positions.push(CallPosition::Other(calls.others.len()));
            calls.others.push(call.clone());
        }
    }
    let selection = RankSelection {
        group_columns: 1 + grouping.keys.len(),
        ranked_values: calls.values.len(),
        percentiles: calls.percentiles.clone(),
    };
    let (mut counts, schema) = count_values(context, rows, &grouping, &calls, inline)?;
    counts.ranks = Some(selection.clone());
    let Some(selected) = counts.into_rows(context, &schema)? else { return Ok(None) };
    combine_selected(context, selected, &selection, &calls.positions, grouping.has_grouping_id).map(Some)
}

impl Calls {
    /// Binding has given every percentile three arguments: the value, the fraction, and whether the order descends.
    fn add_percentile(&mut self, rows: &ExprLowerer, call: AggregateFunction) -> Result<()> {
        let AggregateFunctionParams { args, distinct, filter, .. } = call.params;
        let [value, fraction, is_descending] = &args[..] else {
            return plan_err!("a percentile takes a value and a fraction");
        };
        let is_continuous = call.func.name() == PERCENTILE_CONT;
        if is_continuous {
            check_interpolated(&rows.type_of(value)?, &display_name(value))?;
        }
        let expr = filter.map_or(Ok(value.clone()), |filter| when(*filter, value.clone()).end())?;
        let percentile = Percentile {
            value: position_or_push(&mut self.values, RankedValue { expr, is_distinct: distinct }),
            fraction: fraction_of(rows.typed(fraction)?, &display_name(fraction))?,
            is_continuous,
            is_descending: rows.typed(is_descending)?.value() == Some(true.into()),
        };
        self.positions.push(CallPosition::Percentile(position_or_push(&mut self.percentiles, percentile)));
        Ok(())
    }
}

/// Checks the type of a continuous percentile's value.
pub fn check_interpolated(value_type: &DataType, name: &str) -> Result<()> {
    if !value_type.is_numeric() && !value_type.is_null() {
        return plan_err!(
            "a median or a continuous percentile needs a number, but {name} is {value_type}: use percentile_disc"
        );
    }
    Ok(())
}

/// Returns a percentile's fraction, in units of one over [`Percentile::ONE`].
pub fn fraction_of(fraction: TypedExpr, name: &str) -> Result<u64> {
    let decimal = DataType::Decimal128(Percentile::DECIMAL_PLACES + 1, Percentile::DECIMAL_PLACES as i8);
    match coerce::cast(fraction, &decimal, OnFailure::Null)?.value() {
        Some(ScalarValue::Decimal128(Some(units), ..)) if (0..=Percentile::ONE.into()).contains(&units) => {
            Ok(units as u64)
        }
        _ => plan_err!("a percentile needs a constant from 0 to 1, unlike {name}"),
    }
}

/// Returns the first job's grouping sets: each of the query's own, and then that set with each ranked value.
fn sets_with_values(grouping: &GroupingKeys, values: usize) -> Result<Vec<Vec<usize>>> {
    if values > MAX_RANKED_VALUES {
        return not_impl_err!("percentiles of more than {MAX_RANKED_VALUES} expressions in one aggregation");
    }
    let keys = grouping.keys.len();
    let mut own = grouping.sets.clone();
    own.iter_mut().for_each(|set| set.sort_unstable());
    own.sort_unstable();
    if own.windows(2).any(|pair| pair[0] == pair[1]) {
        return not_impl_err!("a percentile with a grouping set that is listed twice");
    }
    if own.len() * (1 + values) > MAX_GROUPING_SETS || (own.len() > 1 && keys > MAX_GROUPING_ARGUMENTS) {
        return not_impl_err!("percentiles with so many grouping sets or keys");
    }
    let extended =
        own.iter().flat_map(|set| (keys..keys + values).map(move |value| [&set[..], &[value]].concat()));
    Ok(own.iter().cloned().chain(extended).collect())
}

/// Builds the first job, and a schema that names its columns. Those are as [`RankSelection`] requires, followed by the
/// results of the other calls.
fn count_values(
    context: &Context,
    rows: Rows,
    grouping: &GroupingKeys,
    calls: &Calls,
    inline: &dyn Fn(&Expr) -> Result<Expr>,
) -> Result<(Groups, DFSchema)> {
    let key_count = grouping.keys.len();
    let value_count = calls.values.len();
    let mut keys = grouping.keys.iter().copied().map(inline).collect::<Result<Vec<_>>>()?;
    keys.extend(calls.values.iter().map(|value| value.expr.clone()));
    let lowerer = rows.lowerer(context);
    let mut groups = Groups::new(rows, keys, sets_with_values(grouping, value_count)?);
    let key_columns = groups.aggregation.key_columns();
    let (keys, values) = key_columns.split_at(key_count);

    let set_id = match grouping.sets.len() {
        1 => lit(false),
        _ => groups.aggregation.add_grouping(Vec::from_iter(0..key_count)),
    };
    // GROUPING has a bit for each value that is not in the row's set. The last value's is the lowest.
    let absent = groups.aggregation.add_grouping(Vec::from_iter(key_count..key_count + value_count));
    let all_absent = (1i64 << value_count) - 1;
    let is_header = absent.clone().eq(lit(all_absent));
    let mut section = when(is_header.clone(), lit(0i64));
    for number in 1..=value_count {
        section = section
            .when(absent.clone().eq(lit(all_absent ^ (1 << (value_count - number)))), lit(number as i64));
    }
    let section = cast(section.end()?, DataType::Int8);

    let named = |expr: &Expr| (display_name(expr), expr.clone());
    let mut columns = vec![("grouping set".to_owned(), set_id)];
    columns.extend(keys.iter().map(named));
    columns.push(("section".into(), section));
    columns.extend(values.iter().map(named));
    let mut count = |argument, is_distinct| {
        let call = call_of(argument, is_distinct, None);
        groups.aggregation.add_aggregate(&lowerer, AggregateFunctionRef::COUNT, &call)
    };
    let row_count = count(lit(1i64), false)?;
    for (value, key) in calls.values.iter().zip(values) {
        let total = count(value.expr.clone(), value.is_distinct)?;
        let occurrences = if value.is_distinct { lit(1i64) } else { row_count.clone() };
        let mut cases = when(is_header.clone(), total.clone());
        let count = cases.when(key.clone().is_null(), lit(0i64)).otherwise(occurrences)?;
        columns.push((display_name(&total), count));
    }
    columns.extend(calls.percentiles.iter().map(|_| ("weight".into(), lit(ScalarValue::Float64(None)))));
    for call in &calls.others {
        columns.push(named(&groups.add_call(&lowerer, grouping, call, inline)?));
    }

    let fields =
        columns.iter().enumerate().map(|(id, (name, _))| Field::new(with_id(name, id), DataType::Null, true));
    let schema = DFSchema::from_unqualified_fields(fields.collect(), HashMap::new())?;
    groups.columns = columns.into_iter().map(|(_, expr)| expr).collect();
    Ok((groups, schema))
}

/// Builds the second job, whose columns are those of the query's aggregation.
fn combine_selected(
    context: &Context,
    mut selected: Rows,
    selection: &RankSelection,
    calls: &[CallPosition],
    has_grouping_id: bool,
) -> Result<Groups> {
    let first_other = selection.weight_column(selection.percentiles.len());
    for value in &mut selected.inputs[selection.value_column(0)..selection.key_columns()] {
        // As in `sum` and `avg`, a difference of dates becomes a number of days.
        value.nominal.take_if(|nominal| *nominal == DURATION);
    }
    let columns = selected.columns.clone();
    let lowerer = selected.lowerer(context);
    let keys = columns[..selection.group_columns].to_vec();
    let mut groups = Groups::new(selected, keys, vec![Vec::from_iter(0..selection.group_columns)]);
    // The first key only tells the grouping sets apart.
    groups.columns.remove(0);
    groups.columns.extend(has_grouping_id.then(|| lit(ScalarValue::Null)));
    for call in calls {
        let (function, call) = match *call {
            CallPosition::Other(at) => {
                (AggregateFunctionRef::MAX, call_of(columns[first_other + at].clone(), false, None))
            }
            CallPosition::Percentile(at) => {
                let percentile = selection.percentiles[at];
                let value = columns[selection.value_column(percentile.value)].clone();
                let weight = columns[selection.weight_column(at)].clone();
                match percentile.is_continuous {
                    true => (AggregateFunctionRef::SUM, call_of(value * weight, false, None)),
                    false => (AggregateFunctionRef::MAX, call_of(value, false, Some(weight.is_not_null()))),
                }
            }
        };
        let result = groups.aggregation.add_aggregate(&lowerer, function, &call)?;
        groups.columns.push(result);
    }
    Ok(groups)
}

fn call_of(argument: Expr, distinct: bool, filter: Option<Expr>) -> AggregateFunctionParams {
    let filter = filter.map(Box::new);
    AggregateFunctionParams {
        args: vec![argument],
        distinct,
        filter,
        order_by: Vec::new(),
        null_treatment: None,
    }
}
