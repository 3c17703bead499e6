//! Names the parts of nested columns by their paths, as in `stops.element.city`, so that a part can be treated as a column is.

use arrow::datatypes::{DataType, Field, FieldRef};
use tidewater_nested::{children, with_children};

/// A column and all its parts, each before its own parts.
pub fn parts<'a>(path: &str, data_type: &'a DataType) -> Vec<(String, &'a DataType)> {
    let inner = child_paths(path, data_type).flat_map(|(path, child)| parts(&path, child.data_type()));
    [(path.into(), data_type)].into_iter().chain(inner).collect()
}

/// Gives each part the type that `replace` has for it, if any, from the outside in.
pub fn replace_parts(
    path: &str,
    data_type: &DataType,
    replace: &dyn Fn(&str) -> Option<DataType>,
) -> DataType {
    let data_type = replace(path).unwrap_or_else(|| data_type.clone());
    let types =
        child_paths(path, &data_type).map(|(path, child)| replace_parts(&path, child.data_type(), replace));
    match Vec::from_iter(types) {
        types if types.iter().eq(children(&data_type).iter().map(|it| it.data_type())) => data_type,
        types => with_children(&data_type, types),
    }
}

/// The parts of these columns, without the columns themselves.
pub fn inner_parts(columns: &[Field]) -> Vec<Field> {
    let inner = columns.iter().flat_map(|it| parts(it.name(), it.data_type()).into_iter().skip(1));
    inner.map(|(path, data_type)| Field::new(path, data_type.clone(), true)).collect()
}

/// Whether a path is this one, or that of a part of it.
pub fn is_within(path: &str, outer: &str) -> bool {
    path.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
}

pub(crate) fn child_paths<'a>(
    path: &str,
    data_type: &'a DataType,
) -> impl Iterator<Item = (String, &'a FieldRef)> {
    children(data_type).iter().enumerate().map(move |(position, child)| {
        let step = match data_type {
            DataType::List(_) => "element",
            DataType::Map(..) => ["key", "value"][position],
            _ => child.name(),
        };
        (format!("{path}.{step}"), child)
    })
}
