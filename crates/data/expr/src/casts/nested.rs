//! Casts of lists, maps and structs, which cast each of their leaves.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::datatypes::DataType;
use datafusion_common::Result;
use tidewater_nested::{Lists, fields_of};

/// As in Spark, a leaf that cannot be converted is NULL unless the cast is strict.
pub(super) fn convert(values: &ArrayRef, to: &DataType, is_strict: bool) -> Result<ArrayRef> {
    let leaf = |values: &ArrayRef, to: &DataType| match to.is_nested() {
        true => Ok(crate::kernels::convert(values, to)?),
        false => Ok(super::apply(values, to, is_strict)?),
    };
    Ok(tidewater_nested::convert(values, to, &leaf)?)
}

/// Gives Spark's forms: `[1, null]`, `{a -> 1}` and, for a struct, `{1, a}`.
pub(super) fn to_text(values: &ArrayRef) -> Result<ArrayRef> {
    let lists = Lists::of(values).ok();
    let (parts, separator, [open, close]) = match (values.data_type(), &lists) {
        (DataType::List(_), Some(lists)) => (vec![lists.elements.clone()], "", ['[', ']']),
        (_, Some(maps)) => (fields_of(maps.elements.as_struct())?, " -> ", ['{', '}']),
        (DataType::Struct(_), _) => (fields_of(values.as_struct())?, ", ", ['{', '}']),
        _ => return crate::kernels::convert(values, &DataType::Utf8),
    };
    let parts =
        parts.iter().map(|part| super::apply(part, &DataType::Utf8, true)).collect::<Result<Vec<_>>>()?;
    let item = |at: usize| {
        let texts = parts
            .iter()
            .map(|part| if part.is_valid(at) { part.as_string::<i32>().value(at) } else { "null" });
        Vec::from_iter(texts).join(separator)
    };
    let text = |row: usize| {
        let items = lists.as_ref().map_or(row..row + 1, |lists| lists.range(row));
        format!("{open}{}{close}", Vec::from_iter(items.map(item)).join(", "))
    };
    Ok(Arc::new(StringArray::from_iter((0..values.len()).map(|row| values.is_valid(row).then(|| text(row))))))
}
