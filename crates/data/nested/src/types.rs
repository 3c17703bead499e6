//! Nested types, and walks over them. A *leaf* is a part that is not a list, a map or a struct.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};

/// Types are walked by recursion, and Arrow's IPC format cannot hold much deeper ones.
pub const MAX_DEPTH: usize = 24;

/// This key is in the metadata of a column that is named like a field, but has values of its own.
const OWN_COLUMN: &str = "tidewater.own_column";
/// Marks a [field](is_field) that the type of the column around it does not show.
const LISTED_FIELD: &str = "tidewater.listed_field";

pub fn list_of(element: DataType) -> DataType {
    DataType::new_list(element, true)
}

pub fn map_of(key: DataType, value: DataType) -> DataType {
    let entry = vec![Field::new("key", key, false), Field::new("value", value, true)];
    DataType::Map(Field::new_struct("entries", entry, false).into(), false)
}

pub fn struct_of(fields: impl IntoIterator<Item = (impl Into<String>, DataType)>) -> DataType {
    DataType::Struct(fields.into_iter().map(|(name, data_type)| Field::new(name, data_type, true)).collect())
}

/// Stands for a type of a table format that cannot be read, so that only a query that needs the column is refused.
pub fn unsupported(name: &str) -> DataType {
    DataType::FixedSizeList(Field::new(name, DataType::Null, true).into(), 0)
}

/// The element of a list, the key and the value of a map, or the fields of a struct.
pub fn children(data_type: &DataType) -> &[FieldRef] {
    match data_type {
        DataType::List(element) => std::slice::from_ref(element),
        DataType::Map(entries, _) => children(entries.data_type()),
        DataType::Struct(fields) => fields,
        _ => &[],
    }
}

/// The canonical type of the same kind, with one of these types for each of its [`children`].
pub fn with_children(data_type: &DataType, mut types: Vec<DataType>) -> DataType {
    match data_type {
        DataType::List(_) => list_of(types.remove(0)),
        DataType::Map(..) => map_of(types.remove(0), types.remove(0)),
        DataType::Struct(fields) => struct_of(fields.iter().map(|field| field.name()).zip(types)),
        leaf => leaf.clone(),
    }
}

pub fn leaves(data_type: &DataType) -> Vec<&DataType> {
    match children(data_type) {
        [] => vec![data_type],
        children => children.iter().flat_map(|child| leaves(child.data_type())).collect(),
    }
}

/// A leaf has the depth zero.
pub fn depth(data_type: &DataType) -> usize {
    children(data_type).iter().map(|child| 1 + depth(child.data_type())).max().unwrap_or(0)
}

/// The canonical type that has another type for each leaf, if `leaf` gives one for all.
pub fn try_map_leaves(
    data_type: &DataType,
    leaf: &dyn Fn(&DataType) -> Option<DataType>,
) -> Option<DataType> {
    let types = children(data_type).iter().map(|child| try_map_leaves(child.data_type(), leaf));
    let types = types.collect::<Option<Vec<_>>>()?;
    if types.is_empty() { leaf(data_type) } else { Some(with_children(data_type, types)) }
}

pub fn map_leaves(data_type: &DataType, leaf: &dyn Fn(&DataType) -> DataType) -> DataType {
    try_map_leaves(data_type, &|it| Some(leaf(it))).expect("every leaf has a type")
}

pub fn canonical(data_type: &DataType) -> DataType {
    map_leaves(data_type, &DataType::clone)
}

/// Combines two types of the same shape, part by part. `other` gets each pair of parts that are not nested alike.
///
/// Fields match by position, as in Spark, and have the left names. DuckDB matches them by name, so structs do not combine if a
/// name is in two positions.
pub fn combine(
    left: &DataType,
    right: &DataType,
    other: &dyn Fn(&DataType, &DataType) -> Option<DataType>,
) -> Option<DataType> {
    let (lefts, rights) = (children(left), children(right));
    if lefts.is_empty() || std::mem::discriminant(left) != std::mem::discriminant(right) {
        return other(left, right);
    }
    let is_moved = |(at, field): (usize, &FieldRef)| {
        let has_its_name = |it: &FieldRef| it.name().eq_ignore_ascii_case(field.name());
        !has_its_name(&rights[at]) && rights.iter().any(has_its_name)
    };
    if lefts.len() != rights.len() || lefts.iter().enumerate().any(is_moved) {
        return None;
    }
    let types =
        lefts.iter().zip(rights).map(|(left, right)| combine(left.data_type(), right.data_type(), other));
    Some(with_children(left, types.collect::<Option<_>>()?))
}

/// Whether two nested types have the same kind and the same names of fields, and each pair of children passes a test.
pub fn fits(from: &DataType, to: &DataType, test: &dyn Fn(&DataType, &DataType) -> bool) -> bool {
    let child_fits = |(own, other): (&FieldRef, &FieldRef)| {
        (!matches!(from, DataType::Struct(_)) || own.name().to_lowercase() == other.name().to_lowercase())
            && test(own.data_type(), other.data_type())
    };
    std::mem::discriminant(from) == std::mem::discriminant(to)
        && children(from).len() == children(to).len()
        && children(from).iter().zip(children(to)).all(child_fits)
}

/// Whether a table's column of this name only repeats a part of another, as `address.city` does. A table lists those so that
/// a scan can read and prune them alone.
pub fn is_field(table: &Schema, name: &str) -> bool {
    let is_around =
        |it: &FieldRef| name.to_lowercase().starts_with(&format!("{}.", it.name().to_lowercase()));
    let is_listed = || is_marked(table, name, LISTED_FIELD) && table.fields().iter().any(is_around);
    is_field_of_struct(table, name)
        || name.contains('.') && is_listed() && !is_marked(table, name, OWN_COLUMN)
}

/// Whether it is a [field](is_field) that the type of the column around it has too.
pub fn is_field_of_struct(table: &Schema, name: &str) -> bool {
    let has_it = |(dot, _): (usize, &str)| {
        let parent = table.fields().find(&name[..dot]).map(|(_, parent)| parent.data_type());
        let is_it = |field: &FieldRef| field.name().to_lowercase() == name[dot + 1..].to_lowercase();
        matches!(parent, Some(DataType::Struct(fields)) if fields.iter().any(is_it))
    };
    name.match_indices('.').any(has_it) && !is_marked(table, name, OWN_COLUMN)
}

fn is_marked(table: &Schema, name: &str, key: &str) -> bool {
    table.fields().find(name).is_some_and(|(_, it)| it.metadata().contains_key(key))
}

/// Marks the columns that the files have only inside others. Each is then a [field](is_field) also where the column around it
/// is read as text, or is spelled in another case.
pub fn listing_fields(mut columns: Vec<Field>, is_nested: impl Fn(&str) -> bool) -> Vec<Field> {
    let table = Schema::new(columns.clone());
    for column in columns.iter_mut().filter(|it| is_nested(it.name()) && !is_field(&table, it.name())) {
        column.metadata_mut().insert(LISTED_FIELD, "");
    }
    columns
}

/// The schema of a table that lists no [fields](is_field), as a cluster table does. A column that is named like one says so.
pub fn listing_no_fields(table: &Schema) -> SchemaRef {
    let mut columns = table.fields().to_vec();
    for column in columns.iter_mut().filter(|column| is_field(table, column.name())) {
        Arc::make_mut(column).metadata_mut().insert(OWN_COLUMN, "");
    }
    Arc::new(Schema::new_with_metadata(columns, table.metadata().clone()))
}

/// A table's columns without the [fields](is_field) of its structs.
pub fn top_level(table: &Schema) -> SchemaRef {
    let columns = table.fields().iter().filter(|column| !is_field(table, column.name()));
    Arc::new(Schema::new_with_metadata(Vec::from_iter(columns.cloned()), table.metadata().clone()))
}
