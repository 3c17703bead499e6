//! The kernels from which the functions of arrays, maps and structs are put together.
//!
//! Most take a list of conditions, which a lambda has computed. So `array_contains` and a lookup in a map compare
//! their elements by the same rules as `=`.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int32Array, Int64Array, StringBuilder, StructArray, UInt32Array,
    make_comparator,
};
use arrow::buffer::{BooleanBuffer, OffsetBuffer};
use arrow::compute::{SortOptions, filter, take};
use arrow::datatypes::{DataType, Int64Type};
use arrow::row::{RowConverter, SortField};
use datafusion_common::cast::as_struct_array;
use datafusion_common::{Result, exec_datafusion_err, exec_err};
use tidewater_nested::{Lists, children, fields_of, list_of, pack, with_canonical_floats};

use super::operands::{Integers, Texts};
use super::{ANY_NUMBER, Kernel, convert};
use crate::budget;

/// It takes a NULL of the result's type, and then the fields.
pub const STRUCT: Kernel = Kernel::of_arrays("make_struct", ANY_NUMBER, first_type, make_struct);
/// It takes a NULL of the result's type, a struct and a position.
pub const FIELD: Kernel = Kernel::of_rows("struct_field", 3, first_type, field);
pub const ENTRIES: Kernel = Kernel::of_arrays(
    "list_of_entries",
    1,
    |it| list_of(element_type(it)),
    |it| Ok(Lists::of(&it[0])?.into_list()?),
);
pub const LENGTH: Kernel = Kernel::of_arrays("list_length", 1, |_| DataType::Int32, length);
/// These take a position from 1, or from -1 for the last.
pub const ELEMENT: Kernel = Kernel::of_arrays("element", 2, element_type, |it| element(it, true));
pub const ELEMENT_OR_NULL: Kernel =
    Kernel::of_arrays("element_or_null", 2, element_type, |it| element(it, false));
/// The numbers from zero up to a count.
pub const POSITIONS: Kernel = Kernel::of_arrays("positions", 1, |_| list_of(DataType::Int64), positions);
pub const ANY_TRUE: Kernel = Kernel::of_arrays("any_true", 1, |_| DataType::Boolean, any_true);
/// A position from 1, or else zero.
pub const FIRST_TRUE: Kernel = Kernel::of_arrays("first_true", 1, |_| DataType::Int64, first_true);
/// It takes a list or a map, and a condition for each element.
pub const KEPT_WHERE: Kernel = Kernel::of_arrays("kept_where", 2, first_type, kept_where);
/// It takes a list, and one of the `DIRECTIONS`.
pub const SORTED: Kernel = Kernel::of_arrays("sorted", 2, first_type, sorted);
/// It takes a list of strings, a separator, and what stands for a NULL element, if anything.
pub const JOINED: Kernel = Kernel::of_rows("joined", 3, |_| DataType::Utf8, joined);
/// Bytes that sort as some keys do. It takes one of the `DIRECTIONS` for each key, as one string, and then the keys.
pub const SORT_KEY: Kernel = Kernel::of_arrays("sort_key", ANY_NUMBER, |_| DataType::Binary, sort_key);

pub(super) const ALL: &[Kernel] = &[
    STRUCT,
    FIELD,
    ENTRIES,
    LENGTH,
    ELEMENT,
    ELEMENT_OR_NULL,
    POSITIONS,
    ANY_TRUE,
    FIRST_TRUE,
    KEPT_WHERE,
    SORTED,
    JOINED,
    SORT_KEY,
];

/// Ascending and descending with NULLs last, and the same with NULLs first.
const DIRECTIONS: [char; 4] = ['a', 'd', 'A', 'D'];

pub fn direction(descending: bool, nulls_first: bool) -> char {
    DIRECTIONS[usize::from(descending) + 2 * usize::from(nulls_first)]
}

fn directions(operand: &ArrayRef) -> Result<Vec<SortOptions>> {
    let options =
        |it: char| SortOptions { descending: it.eq_ignore_ascii_case(&'d'), nulls_first: it.is_uppercase() };
    Ok(Texts::of(operand)?.first().unwrap_or_default().chars().map(options).collect())
}

fn first_type(operands: &[DataType]) -> DataType {
    operands[0].clone()
}

fn element_type(operands: &[DataType]) -> DataType {
    match &operands[0] {
        DataType::List(element) | DataType::Map(element, _) => element.data_type().clone(),
        _ => DataType::Null,
    }
}

fn make_struct(operands: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(Arc::new(StructArray::try_new(
        children(operands[0].data_type()).into(),
        operands[1..].to_vec(),
        None,
    )?))
}

fn field(operands: &[ArrayRef], _: usize) -> Result<ArrayRef> {
    let position = Integers::of(&operands[2])?.at(0).unwrap_or_default() as usize;
    let field = fields_of(as_struct_array(&operands[1])?)?.into_iter().nth(position);
    field.ok_or_else(|| exec_datafusion_err!("a struct has no such field"))
}

fn length(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let Lists { offsets, nulls, .. } = Lists::of(&operands[0])?;
    Ok(Arc::new(Int32Array::new(offsets.lengths().map(|length| length as i32).collect(), nulls)))
}

fn element(operands: &[ArrayRef], must_exist: bool) -> Result<ArrayRef> {
    let lists = Lists::of(&operands[0])?;
    let positions = Integers::of(&operands[1])?;
    let find = |row: usize| {
        let Some(position) = positions.at(row).filter(|_| lists.is_valid(row)) else { return Ok(None) };
        let mut range = lists.range(row);
        let found = match position {
            0 => return exec_err!("the positions of an array start at 1"),
            1.. => range.nth(position as usize - 1),
            _ => range.nth_back(!position as usize),
        };
        match found {
            None if must_exist => exec_err!(
                "an array of {} elements has no element {position}: try_element_at gives NULL for it",
                lists.range(row).len()
            ),
            found => Ok(found.map(|at| at as u32)),
        }
    };
    Ok(take(&lists.elements, &(0..lists.rows()).map(find).collect::<Result<UInt32Array>>()?, None)?)
}

fn positions(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let counts = convert(&operands[0], &DataType::Int64)?;
    let lengths =
        || counts.as_primitive::<Int64Type>().iter().map(|count| count.unwrap_or(0).max(0) as usize);
    budget::reserve(lengths().fold(0, usize::saturating_add).saturating_mul(size_of::<i64>()))?;
    let elements = Arc::new(Int64Array::from_iter_values(lengths().flat_map(|length| 0..length as i64)));
    Ok(Lists { offsets: OffsetBuffer::from_lengths(lengths()), elements, nulls: counts.logical_nulls() }
        .into_list()?)
}

/// Also returns which of the elements are true.
fn conditions(operand: &ArrayRef) -> Result<(Lists, BooleanBuffer)> {
    let lists = Lists::of(operand)?;
    let (values, nulls) = convert(&lists.elements, &DataType::Boolean)?.as_boolean().clone().into_parts();
    Ok((lists, nulls.map_or(values.clone(), |nulls| &values & nulls.inner())))
}

fn any_true(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let (lists, are_true) = conditions(&operands[0])?;
    let nulls = lists.elements.logical_nulls();
    let any = |row: usize| {
        let is_found = lists.range(row).any(|at| are_true.value(at));
        let is_known = || nulls.as_ref().is_none_or(|nulls| lists.range(row).all(|at| nulls.is_valid(at)));
        (is_found || lists.is_valid(row) && is_known()).then_some(is_found)
    };
    Ok(Arc::new(BooleanArray::from_iter((0..lists.rows()).map(any))))
}

fn first_true(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let (lists, are_true) = conditions(&operands[0])?;
    let first = |row: usize| lists.range(row).position(|at| are_true.value(at)).map_or(0, |at| at as i64 + 1);
    Ok(Arc::new(Int64Array::new((0..lists.rows()).map(first).collect(), lists.nulls)))
}

fn kept_where(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let Lists { elements, nulls, .. } = Lists::of(&operands[0])?;
    let (lists, are_true) = conditions(&operands[1])?;
    let kept = |row: usize| lists.range(row).filter(|&at| are_true.value(at)).count();
    let offsets = OffsetBuffer::from_lengths((0..lists.rows()).map(kept));
    let elements = filter(&elements, &BooleanArray::from(are_true))?;
    Ok(Lists { offsets, elements, nulls }.into_array(operands[0].data_type())?)
}

/// A NULL within a nested value comes first, wherever the order puts a value that is NULL as a whole.
fn comparable(values: &ArrayRef) -> Result<ArrayRef> {
    let values = with_canonical_floats(values)?;
    Ok(if values.data_type().is_nested() { Arc::new(pack(&values)?) } else { values })
}

fn sorted(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let lists = Lists::of(&operands[0])?;
    let keys = comparable(&lists.elements)?;
    let compare = make_comparator(&keys, &keys, directions(&operands[1])?.pop().unwrap_or_default())?;
    let mut order = Vec::from_iter(0..keys.len() as u32);
    (0..lists.rows())
        .for_each(|row| order[lists.range(row)].sort_by(|&a, &b| compare(a as usize, b as usize)));
    Ok(Lists { elements: take(&lists.elements, &UInt32Array::from(order), None)?, ..lists }.into_list()?)
}

fn joined(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let lists = Lists::of(&operands[0])?;
    let [texts, separators, null_texts] =
        [Texts::of(&lists.elements)?, Texts::of(&operands[1])?, Texts::of(&operands[2])?];
    let mut results = StringBuilder::with_capacity(rows, 0);
    let mut result = String::new();
    for row in 0..rows {
        let list = row.min(lists.rows() - 1);
        let Some(separator) = separators.at(row).filter(|_| lists.is_valid(list)) else {
            results.append_null();
            continue;
        };
        budget::reserve(
            lists.range(list).len() * (separator.len() + null_texts.at(row).map_or(0, str::len)),
        )?;
        result.clear();
        for (at, text) in lists.range(list).filter_map(|at| texts.at(at).or(null_texts.at(row))).enumerate() {
            result.extend([if at > 0 { separator } else { "" }, text]);
        }
        results.append_value(&result);
    }
    Ok(Arc::new(results.finish()))
}

fn sort_key(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let keys = operands[1..].iter().map(comparable).collect::<Result<Vec<_>>>()?;
    let directions = directions(&operands[0])?.into_iter().chain(std::iter::repeat(SortOptions::default()));
    let fields =
        keys.iter().zip(directions).map(|(key, it)| SortField::new_with_options(key.data_type().clone(), it));
    Ok(Arc::new(RowConverter::new(fields.collect())?.convert_columns(&keys)?.try_into_binary()?))
}
