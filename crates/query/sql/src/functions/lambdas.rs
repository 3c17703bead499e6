//! Lambdas, and the functions that take one.

use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::datatypes::DataType;
use datafusion_common::{Result, plan_err};
use tidewater_expr::kernels::nested::{ANY_TRUE, ENTRIES, KEPT_WHERE};
use tidewater_expr::{Operation, ScalarExpr};

use super::arrays::{as_array, as_part};
use super::{Call, maps, structs};
use crate::algebra::scalars;
use crate::coerce;
use crate::parts::{as_part_of, nominal_of_durations};
use crate::typed::TypedExpr;

/// Binding writes a lambda, and each use of its variables, as calls of these.
pub const LAMBDA: &str = "lambda";
pub const VARIABLE: &str = "variable";

/// While its body is lowered, a lambda's variables are columns, whose ids count down so that they are not those of any others.
static LAST_VARIABLE: AtomicUsize = AtomicUsize::new(usize::MAX);

/// The list of what `body` computes from each element of a list and its position.
pub fn transform(
    list: TypedExpr,
    body: impl FnOnce(TypedExpr, TypedExpr) -> Result<TypedExpr>,
) -> Result<TypedExpr> {
    let (list, element_type) = as_array(list)?;
    let [element, position] = [element_type, DataType::Int64]
        .map(|it| TypedExpr::column(LAST_VARIABLE.fetch_sub(1, Ordering::Relaxed), &it));
    let mut columns = vec![element.scalar.clone(), position.scalar.clone()];
    let body = body(as_part_of(&list, element), position.with_nominal(DataType::Int32))?;
    let nominal_of_parts = nominal_of_durations([&body]);
    let clock = body.clock;
    let body = as_part(body)?;
    for node in scalars::nodes(&body.scalar)
        .filter(|it| scalars::as_column(it).or(scalars::as_constant(it)).is_some())
    {
        crate::names::position_or_push(&mut columns, node.clone());
    }
    let lambda = scalars::replace(&body.scalar, &|node| {
        columns.iter().position(|it| it == node).map(ScalarExpr::Column)
    });
    let operation = Operation::Transform(lambda.into());
    let nodes = list.nodes + body.nodes;
    if columns.len() == 2 {
        return Ok(TypedExpr { nodes, nominal_of_parts, clock, ..TypedExpr::apply(operation, vec![list])? });
    }
    columns.splice(..2, [list.scalar]);
    Ok(TypedExpr {
        scalar: ScalarExpr::Apply(operation, columns),
        nodes,
        nominal_of_parts,
        clock,
        ..TypedExpr::column(0, &tidewater_nested::list_of(body.storage))
    })
}

/// Returns a collection, and the results of a lambda over it. Its variables are an element and its position, or a key and its value.
pub fn apply(
    collection: TypedExpr,
    variables: usize,
    body: impl FnOnce([TypedExpr; 2]) -> Result<TypedExpr>,
) -> Result<[TypedExpr; 2]> {
    match (&collection.storage, variables) {
        (DataType::Map(..), 2) => {
            let of_entry = |entry: TypedExpr, _| {
                let part =
                    |position| structs::field(entry.clone(), position).map(|it| as_part_of(&collection, it));
                body([part(0)?, part(1)?])
            };
            Ok([collection.clone(), transform(collection.clone().through(ENTRIES)?, of_entry)?])
        }
        (_, 1 | 2) => Ok([
            as_array(collection.clone())?.0,
            transform(collection, |element, position| body([element, position]))?,
        ]),
        _ => plan_err!("a lambda has one or two variables"),
    }
}

/// The two arguments of a call, whose first must be a map if its name says so, and otherwise an array.
fn collection_and_results(call: &Call) -> Result<[TypedExpr; 2]> {
    let takes_map = matches!(call.name, "map_filter" | "transform_keys" | "transform_values");
    match &call.args[..] {
        [collection, results] if matches!(collection.storage, DataType::Map(..)) == takes_map => {
            Ok([collection.clone(), results.clone()])
        }
        _ => plan_err!("{} takes {}", call.name, if takes_map { "a map" } else { "an array" }),
    }
}

pub(super) fn transformed(call: Call) -> Result<TypedExpr> {
    let [collection, results] = collection_and_results(&call)?;
    match call.name {
        "transform_keys" => maps::of_arrays(results, maps::part(collection, 1)?),
        "transform_values" => maps::of_arrays(maps::part(collection, 0)?, results),
        _ => Ok(results),
    }
}

/// `filter`, `map_filter`, `exists` or `forall`.
pub(super) fn tested(call: Call) -> Result<TypedExpr> {
    let [collection, results] = collection_and_results(&call)?;
    let is_negated = call.name == "forall";
    let conditions = transform(results, |result, _| coerce::condition(result)?.negated_if(is_negated))?;
    match call.name {
        "exists" | "forall" => conditions.through(ANY_TRUE)?.negated_if(is_negated),
        _ => TypedExpr::call(KEPT_WHERE.name(), vec![collection, conditions]),
    }
}
