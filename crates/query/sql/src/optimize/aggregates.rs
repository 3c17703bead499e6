//! Moves work from each row of an aggregation to each of its groups. Only expressions that cannot fail are moved.

use arrow::datatypes::DataType;
use datafusion_expr::Operator;
use tidewater_aggregate::AggregateFunctionRef;
use tidewater_expr::ScalarExpr;

use crate::algebra::{Aggregate, Call, ColumnId, Definition, Function, Plan, Rel, scalars};
use crate::operators;
use crate::typed::TypedExpr;

pub fn simplify(plan: &mut Plan, rel: &mut Rel) {
    rel.inputs_mut().into_iter().for_each(|input| simplify(plan, input));
    if let Rel::Aggregate(aggregate) = rel {
        let moved = [take_dependent_keys(plan, aggregate), take_linear_sums(plan, aggregate)].concat();
        rel.update(|rel| rel.map(moved));
    }
}

/// Takes each key that is computed from other keys, as the second is in `GROUP BY x, x - 1`.
fn take_dependent_keys(plan: &Plan, aggregate: &mut Aggregate) -> Vec<Definition> {
    if aggregate.sets.len() > 1
        || aggregate.sets[0].len() != aggregate.keys.len()
        || aggregate.calls.iter().any(|call| matches!(call.function, Function::Grouping(_)))
    {
        return Vec::new();
    }
    // Values of other types, such as 0.0 and -0.0, may share a group and still be told apart.
    let is_exact = |it: &DataType| {
        it.is_integer() || matches!(it, DataType::Utf8 | DataType::Date32 | DataType::Timestamp(..))
    };
    let plain = aggregate.keys.iter().filter(|key| is_exact(plan.data_type(key.column)));
    let plain = Vec::from_iter(plain.filter_map(|key| Some((scalars::as_column(&key.scalar)?, key.column))));
    let key_of = |input: ColumnId| plain.iter().find(|it| it.0 == input).map(|it| it.1);
    let mut taken = Vec::new();
    aggregate.keys.retain(|Definition { column, scalar }| {
        let must_stay = plain.is_empty()
            || scalars::as_column(scalar).is_some()
            || scalars::nodes(scalar).any(|node| scalars::as_constant(node).is_some())
            || plan.has_floats(*column)
            || plan.can_fail(scalar);
        let Some(scalar) = scalar.map_columns(&key_of).filter(|_| !must_stay) else { return true };
        taken.push(Definition { column: *column, scalar });
        false
    });
    aggregate.sets = vec![Vec::from_iter(0..aggregate.keys.len())];
    taken
}

/// Takes the sums of a whole number plus or minus a constant, if several have the same number: `sum(x + 2)` is
/// `sum(x) + 2 * count(x)`.
fn take_linear_sums(plan: &mut Plan, aggregate: &mut Aggregate) -> Vec<Definition> {
    let sums = Vec::from_iter(aggregate.calls.iter().filter_map(|call| ShiftedSum::of(plan, call)));
    let mut taken = Vec::new();
    for sum in
        sums.iter().filter(|sum| sums.iter().filter(|other| other.number == sum.number).nth(1).is_some())
    {
        let result_type = plan.data_type(sum.column).clone();
        let mut call = |function, data_type: &DataType| {
            TypedExpr::column(find_or_add_call(plan, aggregate, function, sum, data_type), data_type)
        };
        let total = call(AggregateFunctionRef::SUM, &result_type);
        let shifted = call(AggregateFunctionRef::COUNT, &DataType::Int64)
            .cast(&result_type)
            .and_then(|count| operators::binary(count, Operator::Multiply, sum.constant.clone()))
            .and_then(|shift| operators::binary(total, sum.operator, shift));
        if let Some(TypedExpr { scalar, .. }) = shifted.ok().filter(|it| it.storage == result_type) {
            aggregate.calls.retain(|call| call.column != sum.column);
            taken.push(Definition { column: sum.column, scalar });
        }
    }
    taken
}

struct ShiftedSum {
    column: ColumnId,
    number: ScalarExpr,
    operator: Operator,
    constant: TypedExpr,
}

impl ShiftedSum {
    fn of(plan: &Plan, call: &Call) -> Option<Self> {
        let is_sum = call.function == Function::Plain(AggregateFunctionRef::SUM) && !call.is_distinct;
        let argument =
            call.arguments.first().filter(|it| is_sum && *plan.data_type(it.column) == DataType::Int64)?;
        let (number, operator, constant) = match scalars::as_binary(&argument.scalar)? {
            (constant @ ScalarExpr::Literal(_), "+", number) | (number, "+", constant) => {
                (number, Operator::Plus, constant)
            }
            (number, "-", constant) => (number, Operator::Minus, constant),
            _ => return None,
        };
        let constant = TypedExpr::constant(scalars::as_literal(constant)?).ok()?;
        (!plan.can_fail(&argument.scalar)).then(|| Self {
            column: call.column,
            number: number.clone(),
            operator,
            constant,
        })
    }
}

/// Returns the column of a function of the sum's number.
fn find_or_add_call(
    plan: &mut Plan,
    aggregate: &mut Aggregate,
    function: AggregateFunctionRef,
    sum: &ShiftedSum,
    data_type: &DataType,
) -> ColumnId {
    let function = Function::Plain(function);
    let is_same =
        |it: &&Call| it.function == function && !it.is_distinct && it.arguments[0].scalar == sum.number;
    aggregate
        .calls
        .iter()
        .filter(|it| it.arguments.len() == 1)
        .find(is_same)
        .map(|it| it.column)
        .unwrap_or_else(|| {
            let name = plan.name(sum.column).to_owned();
            let argument =
                Definition { column: plan.add_column(&name, DataType::Int64), scalar: sum.number.clone() };
            let column = plan.add_column(&name, data_type.clone());
            aggregate.calls.push(Call { column, function, is_distinct: false, arguments: vec![argument] });
            column
        })
}
