//! Functions of arrays.

use arrow::datatypes::DataType;
use datafusion_common::{Result, ScalarValue, plan_err};
use datafusion_expr::Operator;
use tidewater_expr::Operation;
use tidewater_expr::kernels::nested::{self as kernels, direction};
use tidewater_nested::{canonical, list_of};

use super::Call;
use super::lambdas::transform;
use crate::coerce::{self, OnFailure, argument};
use crate::lower::to_supported_type;
use crate::names::sql_type_name;
use crate::operators::binary;
use crate::rules::Parameter;
use crate::typed::TypedExpr;

/// Also returns the type of the elements.
pub fn as_array(value: TypedExpr) -> Result<(TypedExpr, DataType)> {
    match value.storage.clone() {
        DataType::List(element) => Ok((value, element.data_type().clone())),
        DataType::Null => as_array(value.cast(&list_of(DataType::Null))?),
        other => plan_err!("an array is needed in place of {}", sql_type_name(&other)),
    }
}

/// Prepares a value to become a part of a nested one, where it has no nominal type. So it is stored in that type, unless both are integers.
pub fn as_part(value: TypedExpr) -> Result<TypedExpr> {
    match value.nominal.clone() {
        _ if value.storage.is_null() || value.storage.is_nested() => Ok(value),
        instant @ DataType::Timestamp(_, Some(_)) => value.cast(&instant),
        integer if integer.is_integer() && crate::spark::rules::is_spark() => value.cast(&integer),
        decimal @ DataType::Decimal128(..) if value.storage.is_decimal() => value.cast(&decimal),
        integer if integer.is_integer() && value.storage.is_decimal() => value.cast(&DataType::Int64),
        _ => to_supported_type(coerce::as_duration(value)?, "a part of an array, a map or a struct"),
    }
}

/// Calls a library's function, which may name the parts of its result in its own way.
pub fn by_library(name: &str, operands: Vec<TypedExpr>) -> Result<TypedExpr> {
    let result = TypedExpr::call(name, operands)?;
    let storage = canonical(&result.storage);
    result.cast(&storage)
}

pub fn null_where_null(operands: &[TypedExpr], result: TypedExpr) -> Result<TypedExpr> {
    let mut branches = Vec::new();
    for operand in operands.iter().filter(|it| it.value().is_none_or(|value| value.is_null())) {
        branches.extend([is_null(operand.clone())?, TypedExpr::null(&result.storage)?]);
    }
    if branches.is_empty() { Ok(result) } else { TypedExpr::case([branches, vec![result]].concat()) }
}

fn is_null(value: TypedExpr) -> Result<TypedExpr> {
    TypedExpr::apply(Operation::IsNull, vec![value])
}

pub fn integer(value: &TypedExpr) -> Result<TypedExpr> {
    match argument(value.clone(), Parameter::Integer)? {
        number if number.storage == DataType::Int64 => Ok(number),
        other => plan_err!("a number is needed in place of {}", sql_type_name(&other.storage)),
    }
}

pub fn of(elements: Vec<TypedExpr>) -> Result<TypedExpr> {
    if elements.iter().all(|element| element.storage.is_null()) {
        let nulls = vec![ScalarValue::Null; elements.len()];
        return TypedExpr::constant(ScalarValue::List(ScalarValue::new_list_nullable(
            &nulls,
            &DataType::Null,
        )));
    }
    by_library("make_array", coerce::unify(elements)?.into_iter().map(as_part).collect::<Result<_>>()?)
}

/// Gives arrays their common type. The libraries need a type even for elements that are all NULL.
fn unify(arrays: Vec<TypedExpr>) -> Result<Vec<TypedExpr>> {
    let typed = |array| to_supported_type(as_array(array)?.0, "an array");
    coerce::unify(coerce::reject_uuids_beside_text(arrays)?)?.into_iter().map(typed).collect()
}

pub fn concat(arrays: Vec<TypedExpr>) -> Result<TypedExpr> {
    let arrays = unify(arrays)?;
    null_where_null(&arrays, by_library("array_concat", arrays.clone())?)
}

/// DuckDB's `concat`.
pub(super) fn concat_skipping_nulls(call: Call) -> Result<TypedExpr> {
    let or_empty = |list: TypedExpr| {
        TypedExpr::case(vec![is_null(list.clone())?, of(Vec::new())?.cast(&list.storage)?, list])
    };
    by_library("array_concat", unify(call.args)?.into_iter().map(or_empty).collect::<Result<_>>()?)
}

/// As in DuckDB, an element that is NULL does not make the outcome unknown.
pub(super) fn contains(call: Call) -> Result<TypedExpr> {
    let [list, value] = &call.args[..] else { return call.mismatch() };
    let is_it = |element, _| {
        null_where_null(&call.args[1..], binary(element, Operator::IsNotDistinctFrom, value.clone())?)
    };
    transform(list.clone(), is_it)?.through(kernels::ANY_TRUE)
}

pub fn kept_where(list: TypedExpr, test: impl FnOnce(TypedExpr) -> Result<TypedExpr>) -> Result<TypedExpr> {
    let (list, _) = as_array(list)?;
    TypedExpr::call(
        kernels::KEPT_WHERE.name(),
        vec![list.clone(), transform(list, |element, _| test(element))?],
    )
}

/// For each element, whether it equals the value.
fn matches(list: &TypedExpr, value: &TypedExpr) -> Result<TypedExpr> {
    transform(list.clone(), |element, _| binary(element, Operator::Eq, value.clone()))
}

fn sorted(list: TypedExpr, descending: bool, nulls_first: bool) -> Result<TypedExpr> {
    let direction = TypedExpr::constant(direction(descending, nulls_first).to_string())?;
    TypedExpr::call(kernels::SORTED.name(), vec![unify(vec![list])?.remove(0), direction])
}

pub fn extreme(list: TypedExpr, is_greatest: bool) -> Result<TypedExpr> {
    let (list, element) = as_array(unify(vec![list])?.remove(0))?;
    // In Spark a zero keeps its sign, as it does in a sorted array.
    match element.is_nested() || element.is_floating() && crate::spark::rules::is_spark() {
        true => TypedExpr::call(
            kernels::ELEMENT_OR_NULL.name(),
            vec![sorted(list, is_greatest, false)?, TypedExpr::constant(1i64)?],
        ),
        false => by_library(if is_greatest { "array_max" } else { "array_min" }, vec![list.comparable()?]),
    }
}

pub(super) fn size(call: Call) -> Result<TypedExpr> {
    match &call.args[..] {
        [map] if matches!(map.storage, DataType::Map(..)) => map.clone().through(kernels::LENGTH),
        [list] => as_array(list.clone())?.0.through(kernels::LENGTH),
        _ => call.mismatch(),
    }
}

/// The functions of one array and nothing else.
pub(super) fn of_one(call: Call) -> Result<TypedExpr> {
    let [list] = &call.args[..] else { return call.mismatch() };
    let (list, element) = as_array(unify(vec![list.clone()])?.remove(0))?;
    match call.name {
        "array_max" | "array_min" => extreme(list, call.name == "array_max"),
        "array_compact" => kept_where(list, |element| is_null(element)?.negated_if(true)),
        "array_distinct" => by_library(call.name, vec![list.comparable()?]),
        "array_sort" => sorted(list, false, false),
        "reverse" => by_library("array_reverse", vec![list]),
        "flatten" if matches!(element, DataType::List(_)) => {
            let has_null = transform(list.clone(), |inner, _| is_null(inner))?.through(kernels::ANY_TRUE)?;
            TypedExpr::case(vec![has_null, TypedExpr::null(&element)?, by_library(call.name, vec![list])?])
        }
        _ => call.mismatch(),
    }
}

/// The functions of two arrays, which take them for sets.
pub(super) fn of_sets(call: Call) -> Result<TypedExpr> {
    let sets = crate::decimal_comparison::nested_with_all_places(call.args.clone())?;
    let sets = unify(sets)?.into_iter().map(TypedExpr::comparable).collect::<Result<Vec<_>>>()?;
    let [left, right] = &sets[..] else { return call.mismatch() };
    let without = |other: TypedExpr| by_library("array_except", vec![left.clone(), other]);
    let result = match call.name {
        "array_union" => by_library("array_distinct", vec![by_library("array_concat", sets.clone())?])?,
        "array_except" => without(right.clone())?,
        // The library's own intersection has the order of the shorter array.
        _ => without(without(right.clone())?)?,
    };
    null_where_null(&sets, result)
}

pub(super) fn overlap(call: Call) -> Result<TypedExpr> {
    let [left, right] = &call.args[..] else { return call.mismatch() };
    let found = transform(left.clone(), |element, _| matches(right, &element)?.through(kernels::ANY_TRUE))?;
    null_where_null(&call.args[1..], found.through(kernels::ANY_TRUE)?)
}

/// The functions of an array and one more value.
pub(super) fn with_value(call: Call) -> Result<TypedExpr> {
    let [list, value] = &call.args[..] else { return call.mismatch() };
    let unless_null = |result| null_where_null(&call.args[1..], result);
    match call.name {
        "array_append" => concat(vec![list.clone(), of(vec![value.clone()])?]),
        "array_prepend" => concat(vec![of(vec![value.clone()])?, list.clone()]),
        "array_position" => unless_null(matches(list, value)?.through(kernels::FIRST_TRUE)?),
        "array_remove" => {
            unless_null(kept_where(list.clone(), |it| binary(it, Operator::IsDistinctFrom, value.clone()))?)
        }
        "sort_array" => match value.value() {
            Some(ScalarValue::Boolean(Some(ascends))) => sorted(list.clone(), !ascends, ascends),
            _ => plan_err!("the second argument of sort_array must be true or false"),
        },
        _ => unless_null(matches(list, value)?.through(kernels::ANY_TRUE)?),
    }
}

pub(super) fn slice(call: Call) -> Result<TypedExpr> {
    let [list, start, length] = &call.args[..] else { return call.mismatch() };
    by_library(call.name, vec![unify(vec![list.clone()])?.remove(0), integer(start)?, integer(length)?])
}

pub(super) fn repeat(call: Call) -> Result<TypedExpr> {
    let [value, count] = &call.args[..] else { return call.mismatch() };
    transform(integer(count)?.through(kernels::POSITIONS)?, |_, _| Ok(value.clone()))
}

pub(super) fn join(call: Call) -> Result<TypedExpr> {
    let ([list, separator] | [list, separator, _]) = &call.args[..] else { return call.mismatch() };
    let text = |value: &TypedExpr| argument(value.clone(), Parameter::Text)?.cast(&DataType::Utf8);
    let null_text = call.args.get(2).map_or_else(|| TypedExpr::null(&DataType::Utf8), text)?;
    let list = coerce::cast(list.clone(), &list_of(DataType::Utf8), OnFailure::Error)?;
    null_where_null(
        &call.args[2..],
        TypedExpr::call(kernels::JOINED.name(), vec![list, text(separator)?, null_text])?,
    )
}

/// `concat_ws` of strings and arrays of strings.
pub(super) fn join_all(call: Call) -> Result<TypedExpr> {
    let [separator, parts @ ..] = &call.args[..] else { return call.mismatch() };
    let as_list = |part: &TypedExpr| {
        let list = if part.storage.is_nested() { part.clone() } else { of(vec![part.clone()])? };
        coerce::cast(list, &list_of(DataType::Utf8), OnFailure::Error)
    };
    let lists = parts.iter().chain([&of(Vec::new())?]).map(as_list).collect::<Result<_>>()?;
    join(call.with(vec![by_library("array_concat", lists)?, separator.clone()]))
}
