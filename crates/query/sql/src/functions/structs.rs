//! Makes structs, and reads one part of a struct, a map or an array.

use arrow::datatypes::{DataType, FieldRef};
use datafusion_common::{Result, ScalarValue, plan_err};
use datafusion_expr::Operator;
use tidewater_expr::kernels::nested::{ELEMENT, ELEMENT_OR_NULL, ENTRIES, FIELD, STRUCT};
use tidewater_nested::{children, struct_of};

use super::arrays::{as_array, as_part, integer};
use super::lambdas::transform;
use super::{Call, maps};
use crate::names::{UniqueNames, sql_type_name};
use crate::typed::TypedExpr;

pub fn struct_type(names: Vec<String>, types: Vec<DataType>) -> Result<DataType> {
    let mut unique = UniqueNames::default();
    match names.iter().find(|&name| unique.claim(name) != *name) {
        Some(name) => plan_err!("a struct cannot have two fields named \"{name}\""),
        None => Ok(struct_of(names.into_iter().zip(types))),
    }
}

pub(super) fn of(names: Vec<String>, values: Vec<TypedExpr>) -> Result<TypedExpr> {
    let values = values.into_iter().map(as_part).collect::<Result<Vec<_>>>()?;
    let data_type = struct_type(names, values.iter().map(|value| value.storage.clone()).collect())?;
    TypedExpr::call(STRUCT.name(), [vec![TypedExpr::null(&data_type)?], values].concat())
}

pub(super) fn named(call: Call) -> Result<TypedExpr> {
    let (pairs @ [_, ..], []) = call.args.as_chunks() else { return call.mismatch() };
    let Some(names) = pairs.iter().map(|[name, _]| name.text()).collect() else {
        return plan_err!("the names of a struct's fields must be constant strings");
    };
    of(names, pairs.iter().map(|[_, value]| value.clone()).collect())
}

pub(super) fn row(call: Call) -> Result<TypedExpr> {
    let [_, ..] = call.args[..] else { return call.mismatch() };
    of((1..=call.args.len()).map(|number| format!("col{number}")).collect(), call.args)
}

pub fn field(value: TypedExpr, position: usize) -> Result<TypedExpr> {
    let (DataType::Struct(_), Some(field)) = (&value.storage, children(&value.storage).get(position)) else {
        return plan_err!("{} has no field at position {position}", sql_type_name(&value.storage));
    };
    TypedExpr::call(
        FIELD.name(),
        vec![TypedExpr::null(field.data_type())?, value, TypedExpr::constant(position as i64)?],
    )
}

pub(super) fn field_at(call: Call) -> Result<TypedExpr> {
    let Some(ScalarValue::Int64(Some(position))) = call.args.get(1).and_then(TypedExpr::value) else {
        return call.mismatch();
    };
    field(call.args[0].clone(), position as usize)
}

/// Finds a struct's field by its name in any case. The exact spelling wins.
pub fn field_named<'a>(parent: &'a DataType, name: &str) -> Option<(usize, &'a FieldRef)> {
    let DataType::Struct(fields) = parent else { return None };
    let in_any_case =
        || fields.iter().enumerate().find(|(_, it)| it.name().to_lowercase() == name.to_lowercase());
    fields.find(name).or_else(in_any_case)
}

/// Whether `value.name` means anything for a value of this type.
pub fn has_fields(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(element) => has_fields(element.data_type()),
        other => {
            matches!(other, DataType::Struct(_) | DataType::Map(..)) || crate::rules::is_unreadable(other)
        }
    }
}

/// With the arguments `(other, value, 'a', 'b')`, it is `value.a.b`, or `other` if the value's type has no fields.
pub const FIELD_OR: &str = "field_or";

pub(super) fn field_or(call: Call) -> Result<TypedExpr> {
    let [other, value, names @ ..] = &call.args[..] else { return call.mismatch() };
    if !has_fields(&value.storage) {
        return Ok(other.clone());
    }
    names.iter().try_fold(value.clone(), |value, name| subscript(call.with(vec![value, name.clone()])))
}

/// `value[key]` or `value.key`.
pub(super) fn subscript(call: Call) -> Result<TypedExpr> {
    let [value, key] = &call.args[..] else { return call.mismatch() };
    match (&value.storage, key.text()) {
        (DataType::Null, _) => Ok(value.clone()),
        (DataType::Map(..), _) => maps::value_of(value.clone(), key.clone()),
        (DataType::Struct(_), Some(name)) => match field_named(&value.storage, &name) {
            Some((position, _)) => field(value.clone(), position),
            None => plan_err!("{} has no field \"{name}\"", sql_type_name(&value.storage)),
        },
        (DataType::List(_), Some(_)) => {
            transform(value.clone(), |element, _| subscript(call.with(vec![element, key.clone()])))
        }
        // Only Spark has an element 0, and only DuckDB counts from the end.
        (DataType::List(_), _) => match integer(key)?.value() {
            Some(ScalarValue::Int64(Some(0))) => {
                TypedExpr::call(ELEMENT.name(), vec![value.clone(), TypedExpr::constant(1i64)?])
            }
            Some(ScalarValue::Int64(Some(..0))) => {
                TypedExpr::call(ELEMENT_OR_NULL.name(), vec![value.clone(), integer(key)?])
            }
            _ => plan_err!(
                "array[n] counts from 0 in Spark and from 1 in DuckDB: write get(array, n) to count from 0, or \
                 try_element_at(array, n) to count from 1"
            ),
        },
        (DataType::Struct(_), None) => plan_err!("the name of a struct's field must be a constant string"),
        (DataType::Utf8, Some(key)) => plan_err!(
            "STRING has no fields or elements. If it is JSON text, as a column of mixed values is, read it as VARCHAR and write ->> '{key}'"
        ),
        (other, _) => plan_err!("{} has no fields or elements", sql_type_name(other)),
    }
}

/// `element_at`, `try_element_at` or `get`.
pub(super) fn element_at(call: Call) -> Result<TypedExpr> {
    let [collection, key] = &call.args[..] else { return call.mismatch() };
    if matches!(collection.storage, DataType::Map(..)) {
        return maps::value_of(collection.clone(), key.clone());
    }
    let mut position = integer(key)?;
    if call.name == "get" {
        let is_valid = position.clone().binary(Operator::GtEq, TypedExpr::constant(0i64)?)?;
        position =
            TypedExpr::case(vec![is_valid, position.binary(Operator::Plus, TypedExpr::constant(1i64)?)?])?;
    }
    let kernel = if call.name == "element_at" && !crate::spark::rules::is_lenient() {
        ELEMENT
    } else {
        ELEMENT_OR_NULL
    };
    TypedExpr::call(kernel.name(), vec![as_array(collection.clone())?.0, position])
}

/// The list that a generator reads. With a second argument, each element is taken apart into that many columns.
pub(super) fn elements_of(call: Call) -> Result<TypedExpr> {
    let [source, width @ ..] = &call.args[..] else { return call.mismatch() };
    let is_map = matches!(source.storage, DataType::Map(..));
    let (list, element) = as_array(if is_map { source.clone().through(ENTRIES)? } else { source.clone() })?;
    match (width.first().and_then(TypedExpr::value), &element) {
        (None, _) if !is_map => Ok(list),
        (width, DataType::Struct(fields)) if width == Some((fields.len() as i64).into()) => Ok(list),
        (_, DataType::Struct(fields)) => {
            let names = Vec::from_iter(fields.iter().map(|field| field.name().as_str())).join(", ");
            plan_err!(
                "name each of the generator's columns: write AS ({names}) in a select list, or AS t({names}) in FROM"
            )
        }
        _ => plan_err!("each element of {} is one column", sql_type_name(&list.storage)),
    }
}
