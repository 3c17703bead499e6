//! Splits an aggregation that has exact percentiles in two, neither of which holds a group's values in memory.
//!
//! For `SELECT k, median(v), avg(w) FROM t GROUP BY k`:
//!
//! 1. The first groups by the sets `(k)` and `(k, v)`. The first set gives each group's header, with `count(v)` and
//!    `avg(w)`, and the second only counts rows. The result is sorted by `(k, v)`, and a [`RankSelection`] keeps the
//!    header and the one or two values in the middle of each group, with their weights.
//! 2. The second groups those few rows by `k` again. The median is `sum(v * weight)`, and `avg(w)` is passed on by `max`.

use arrow::datatypes::DataType;
use datafusion_common::{Result, not_impl_err};
use datafusion_expr::Operator;
use tidewater_aggregate::AggregateFunctionRef;
use tidewater_expr::{
    AggregateQuery, ColumnDef, MAX_GROUPING_SETS, MAX_RANKED_VALUES, NamedExpr, Percentile, RankSelection,
    ScalarExpr, SerializedType,
};

use super::aggregate::{Aggregation, MAX_GROUPING_ARGUMENTS, PlacedCall};
use crate::algebra::Function;
use crate::algebra::scalars::{self, EQUALS, binary, literal};
use crate::names::{UniqueNames, position_or_push};
use crate::operators;
use crate::typed::TypedExpr;

/// An expression whose values are ranked, and whether each value counts only once.
type RankedValue = (NamedExpr, bool);

/// The second aggregation has the group columns of the given one, except for one more key after the others.
pub fn split(aggregation: Aggregation) -> Result<(AggregateQuery, Aggregation)> {
    let mut values = Vec::new();
    let mut percentiles = Vec::new();
    for call in &aggregation.calls {
        if let Function::Percentile(percentile) = call.function {
            let value = position_or_push(&mut values, (call.arguments[0].clone(), call.is_distinct));
            percentiles.push(Percentile { value, ..percentile });
        }
    }
    let selection =
        RankSelection { group_columns: 1 + aggregation.keys.len(), ranked_values: values.len(), percentiles };
    let calls = aggregation.calls.clone();
    let mut counts = count_values(aggregation, &values, &selection)?;
    let combination = combine_selected(&counts, &selection, calls)?;
    counts.order = counts.order_for(&selection);
    counts.ranks = Some(selection);
    Ok((counts, combination))
}

/// Returns each of the query's own grouping sets, and then that set with each ranked value.
fn sets_with_values(mut own: Vec<Vec<usize>>, keys: usize, values: usize) -> Result<Vec<Vec<usize>>> {
    if values > MAX_RANKED_VALUES {
        return not_impl_err!("percentiles of more than {MAX_RANKED_VALUES} expressions in one aggregation");
    }
    own.sort_unstable();
    if own.len() * (1 + values) > MAX_GROUPING_SETS || (own.len() > 1 && keys > MAX_GROUPING_ARGUMENTS) {
        return not_impl_err!("percentiles with so many grouping sets or keys");
    }
    let extended =
        own.iter().flat_map(|set| (keys..keys + values).map(move |value| [&set[..], &[value]].concat()));
    Ok(own.iter().cloned().chain(extended).collect())
}

/// Builds the first aggregation. Its columns are as [`RankSelection`] requires, followed by the results of the other calls.
fn count_values(
    mut aggregation: Aggregation,
    values: &[RankedValue],
    selection: &RankSelection,
) -> Result<AggregateQuery> {
    let keys = aggregation.keys.len();
    let has_one_set = aggregation.sets.len() == 1;
    aggregation.sets = sets_with_values(aggregation.sets, keys, values.len())?;
    aggregation.keys.extend(values.iter().map(|(value, _)| value.clone()));

    let mut others = std::mem::take(&mut aggregation.calls);
    others.retain(|call| !matches!(call.function, Function::Percentile(_)));
    let rows = counting("count(*)", Function::Plain(AggregateFunctionRef::COUNT_ROWS));
    let totals = Vec::from_iter(values.iter().map(|(value, is_distinct)| PlacedCall {
        is_distinct: *is_distinct,
        arguments: vec![value.clone()],
        ..counting(&format!("count({})", value.column.name), Function::Plain(AggregateFunctionRef::COUNT))
    }));
    // GROUPING has a bit for each value that is not in the row's set. The last value's is the lowest.
    let absent = counting("absent values", Function::Grouping(Vec::from_iter(keys..keys + values.len())));
    let set = (!has_one_set).then(|| counting("grouping set", Function::Grouping(Vec::from_iter(0..keys))));
    for call in [&rows].into_iter().chain(&totals).chain(&others).chain(&set).chain([&absent]) {
        if !aggregation.calls.iter().any(|known| compute_the_same(known, call)) {
            aggregation.calls.push(call.clone());
        }
    }
    let result_of = |call: &PlacedCall| {
        let position = aggregation.calls.iter().position(|known| compute_the_same(known, call));
        read(&call.result, aggregation.keys.len() + position.expect("the call has been added"))
    };
    let key = |position: usize| read(&aggregation.keys[position].column, position);
    let all_absent = (1_i64 << values.len()) - 1;
    let has_absent = |bits: i64| binary(result_of(&absent).scalar, EQUALS, literal(bits));
    let mut section = vec![has_absent(all_absent), literal(0_i8)];
    for number in 1..=values.len() {
        section.extend([has_absent(all_absent ^ (1 << (values.len() - number))), literal(number as i8)]);
    }

    let mut select = vec![
        set.as_ref().map_or_else(|| named("grouping set", DataType::Boolean, literal(false)), result_of),
    ];
    select.extend((0..keys).map(key));
    select.push(named("section", DataType::Int8, scalars::case(section)));
    select.extend((keys..keys + values.len()).map(key));
    for (position, total) in totals.iter().enumerate() {
        let occurrences = if total.is_distinct { literal(1_i64) } else { result_of(&rows).scalar };
        let is_null = scalars::is_null(key(keys + position).scalar);
        let count =
            vec![has_absent(all_absent), result_of(total).scalar, is_null, literal(0_i64), occurrences];
        select.push(NamedExpr { column: total.result.clone(), scalar: scalars::case(count) });
    }
    select.extend(
        selection.percentiles.iter().map(|_| named("weight", DataType::Float64, literal(None::<f64>))),
    );
    select.extend(others.iter().map(result_of));
    let mut names = UniqueNames::default();
    select.iter_mut().for_each(|it| it.column.name = names.claim(&it.column.name));
    Ok(AggregateQuery { select, ..aggregation.into_query() })
}

fn combine_selected(
    counts: &AggregateQuery,
    selection: &RankSelection,
    mut calls: Vec<PlacedCall>,
) -> Result<Aggregation> {
    let input = Vec::from_iter(counts.select.iter().map(|it| it.column.clone()));
    let mut percentiles = selection.percentiles.iter().enumerate();
    let mut others = selection.weight_column(selection.percentiles.len())..;
    for call in &mut calls {
        let (function, argument) = match call.function {
            Function::Percentile(_) => {
                let (number, percentile) = percentiles.next().expect("each call has a percentile");
                let position = selection.value_column(percentile.value);
                let value = TypedExpr::column(position, &input[position].data_type.0);
                let weight = TypedExpr::column(selection.weight_column(number), &DataType::Float64);
                match percentile.is_continuous {
                    true => (
                        AggregateFunctionRef::SUM,
                        operators::binary(value, Operator::Multiply, weight)?.scalar,
                    ),
                    false => {
                        let is_selected = scalars::not(scalars::is_null(weight.scalar));
                        (AggregateFunctionRef::MAX, scalars::case(vec![is_selected, value.scalar]))
                    }
                }
            }
            _ => (AggregateFunctionRef::MAX, ScalarExpr::Column(others.next().expect("the range is open"))),
        };
        // `max` would make 0 of a -0 that the call has kept.
        let presence = may_give_negative_zero(call).then(|| {
            let is_present = scalars::not(scalars::is_null(argument.clone()));
            named("presence", DataType::Boolean, scalars::case(vec![is_present, literal(true)]))
        });
        call.function =
            Function::Plain(if presence.is_some() { AggregateFunctionRef::MAX_BY } else { function });
        call.is_distinct = false;
        call.arguments = vec![NamedExpr { column: call.result.clone(), scalar: argument }];
        call.arguments.extend(presence);
    }
    // The first column only tells the grouping sets apart.
    let keys = Vec::from_iter((1..selection.group_columns).chain([0]).map(|at| read(&input[at], at)));
    Ok(Aggregation { input, filter: None, sets: vec![Vec::from_iter(0..keys.len())], keys, calls })
}

fn may_give_negative_zero(call: &PlacedCall) -> bool {
    use AggregateFunctionRef as F;
    [F::MIN_BY, F::MAX_BY, F::COLLECT_ALL, F::COLLECT_DISTINCT].map(Function::Plain).contains(&call.function)
        && tidewater_nested::leaves(&call.result.data_type.0).iter().any(|it| it.is_floating())
}

fn counting(name: &str, function: Function) -> PlacedCall {
    let result = ColumnDef { name: name.into(), data_type: SerializedType(DataType::Int64) };
    PlacedCall { result, function, is_distinct: false, arguments: Vec::new() }
}

fn compute_the_same(one: &PlacedCall, other: &PlacedCall) -> bool {
    (&one.function, one.is_distinct) == (&other.function, other.is_distinct)
        && one.arguments.iter().map(|it| &it.scalar).eq(other.arguments.iter().map(|it| &it.scalar))
}

fn read(column: &ColumnDef, position: usize) -> NamedExpr {
    NamedExpr { column: column.clone(), scalar: ScalarExpr::Column(position) }
}

fn named(name: &str, data_type: DataType, scalar: ScalarExpr) -> NamedExpr {
    NamedExpr { column: ColumnDef { name: name.into(), data_type: SerializedType(data_type) }, scalar }
}
