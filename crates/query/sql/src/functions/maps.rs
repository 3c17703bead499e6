//! Functions of maps. A map keeps its entries in the order in which they were written.

use arrow::datatypes::{DataType, FieldRef};
use datafusion_common::{Result, plan_err};
use datafusion_expr::Operator;
use tidewater_expr::kernels::nested::{ELEMENT_OR_NULL, ENTRIES};
use tidewater_nested::{children, leaves};

use super::arrays::{self, as_array, by_library};
use super::lambdas::transform;
use super::{Call, structs};
use crate::names::sql_type_name;
use crate::operators::binary;
use crate::typed::TypedExpr;

pub fn entries(map: TypedExpr) -> Result<TypedExpr> {
    match map.storage {
        DataType::Map(..) => map.through(ENTRIES),
        _ => plan_err!("a map is needed in place of {}", sql_type_name(&map.storage)),
    }
}

/// The list of the keys, which are part 0, or of the values.
pub fn part(map: TypedExpr, part: usize) -> Result<TypedExpr> {
    transform(entries(map)?, |entry, _| structs::field(entry, part))
}

pub fn of_arrays(keys: TypedExpr, values: TypedExpr) -> Result<TypedExpr> {
    by_library("map_from_arrays", vec![as_array(keys)?.0.comparable()?, as_array(values)?.0])
}

/// Spark's `map` and `map_from_arrays` take both zeros for one key, but keep its sign.
fn as_written(keys: TypedExpr, values: TypedExpr) -> Result<TypedExpr> {
    let checked = of_arrays(keys.clone(), values.clone())?;
    if !has_signed_keys(&checked) {
        return Ok(checked);
    }
    let signed = by_library("map_from_arrays", vec![as_array(keys)?.0, as_array(values)?.0])?;
    arrays::null_where_null(&[checked], signed)
}

/// Spark's other functions make 0 of a key that is -0.
fn of_entries(list: TypedExpr) -> Result<TypedExpr> {
    let map = by_library("map_from_entries", vec![list])?;
    match has_signed_keys(&map) && children(&map.storage)[0].data_type().is_floating() {
        true => of_arrays(part(map.clone(), 0)?, part(map, 1)?),
        false => Ok(map),
    }
}

fn has_signed_keys(map: &TypedExpr) -> bool {
    let has_floats = |keys: &FieldRef| leaves(keys.data_type()).iter().any(|it| it.is_floating());
    crate::spark::rules::is_spark() && children(&map.storage).first().is_some_and(has_floats)
}

/// It is NULL if the map lacks the key.
pub fn value_of(map: TypedExpr, key: TypedExpr) -> Result<TypedExpr> {
    let found =
        arrays::kept_where(entries(map)?, |entry| binary(structs::field(entry, 0)?, Operator::Eq, key))?;
    structs::field(TypedExpr::call(ELEMENT_OR_NULL.name(), vec![found, TypedExpr::constant(1i64)?])?, 1)
}

pub(super) fn lower(call: Call) -> Result<TypedExpr> {
    let every_other = |first: usize| arrays::of(call.args.iter().skip(first).step_by(2).cloned().collect());
    let is_pair = |it: &DataType| matches!(it, DataType::Struct(fields) if fields.len() == 2);
    match (call.name, &call.args[..]) {
        ("map", [keys, values])
            if [keys, values].iter().all(|it| matches!(it.storage, DataType::List(_)))
                && !crate::spark::rules::is_spark() =>
        {
            plan_err!(
                "map of two arrays has one entry in Spark, and one for each element in DuckDB: write map_from_arrays"
            )
        }
        ("map", arguments) if arguments.len() % 2 == 0 => {
            // Spark folds a map of constants by other code, which makes 0 of -0.
            let is_folded = arguments.iter().all(|it| it.value().is_some());
            (if is_folded { of_arrays } else { as_written })(every_other(0)?, every_other(1)?)
        }
        ("map_from_arrays", [keys, values]) => as_written(keys.clone(), values.clone()),
        ("map_from_entries", [list]) if is_pair(&as_array(list.clone())?.1) => of_entries(list.clone()),
        ("map_concat", [_, ..]) => {
            let lists = call.args.iter().cloned().map(entries).collect::<Result<_>>()?;
            of_entries(arrays::concat(lists)?)
        }
        ("map_entries", [map]) => entries(map.clone()),
        ("map_keys", [map]) => part(map.clone(), 0),
        ("map_values", [map]) => part(map.clone(), 1),
        ("map_contains_key", [map, key]) => {
            arrays::with_value(call.with(vec![part(map.clone(), 0)?, key.clone()]))
        }
        _ => call.mismatch(),
    }
}
