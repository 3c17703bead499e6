//! A replacement that changes only a table's columns and rows, as the dbt adapter does when a model's columns change.
//!
//! SQL can neither read nor restate all of a definition, such as NOT NULL or a sort order. So the statement has no clause
//! but the property [`KEEP_DEFINITION`], and the table keeps whatever does not belong to a dropped column.

use serde_json::Value;
use tidewater_types::{TableDescription, TableOperation};

use crate::ChangeIntent;
use crate::schema_edits::name_of;

/// It is never stored. Beside any other clause, it is refused like the other reserved properties.
const KEEP_DEFINITION: &str = "tidewater.keepDefinition";

/// Whether a CREATE OR REPLACE with these clauses asks to keep the definition.
pub fn keeps_definition(clauses: &TableDescription) -> bool {
    let properties = [(KEEP_DEFINITION.into(), "true".into())].into();
    *clauses == TableDescription { properties, ..Default::default() }
}

impl ChangeIntent {
    pub(crate) fn keeps_definition(&self) -> bool {
        self.operation == TableOperation::Replace
            && self.partition_by.is_empty()
            && keeps_definition(&self.description)
    }
}

/// Gives each `new` field its old form. If its type has changed, it gets only these parts of that, which are JSON pointers.
pub(crate) fn keep_fields(old: &[Value], new: &mut [Value], parts: &[&str]) {
    for field in new {
        let Some(old) = old.iter().find(|it| name_of(it) == name_of(field)) else { continue };
        if has_same_values(&old["type"], &field["type"]) {
            *field = old.clone();
            continue;
        }
        for (part, value) in parts.iter().filter_map(|part| Some((part, old.pointer(part)?))) {
            *part.split('/').skip(1).fold(&mut *field, |parent, key| &mut parent[key]) = value.clone();
        }
    }
}

/// Compares an old and a new type of either format, apart from their ids, their comments and whether they allow NULL.
fn has_same_values(one: &Value, other: &Value) -> bool {
    const PARTS: [&str; 9] =
        ["type", "name", "fields", "elementType", "keyType", "valueType", "element", "key", "value"];
    match (one, other) {
        (Value::Object(_), Value::Object(_)) => {
            PARTS.iter().all(|key| has_same_values(&one[key], &other[key]))
        }
        (Value::Array(one), Value::Array(other)) => {
            one.len() == other.len() && one.iter().zip(other).all(|(one, other)| has_same_values(one, other))
        }
        // Writers differ on the space in `decimal(9, 2)`.
        (Value::String(one), Value::String(other)) if one.starts_with("decimal(") => {
            one.replace(' ', "") == other.replace(' ', "")
        }
        // A query reads these types of Iceberg as bytes.
        (Value::String(one), _) if other == "binary" => {
            ["binary", "uuid", "fixed["].iter().any(|it| one.starts_with(it))
        }
        _ => one == other,
    }
}
