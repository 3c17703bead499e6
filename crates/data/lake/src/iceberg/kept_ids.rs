//! Chooses the fields that keep their ids when CREATE OR REPLACE gives an Iceberg table other columns.
//!
//! A field keeps the id of its name, as in Spark. But a branch is read with the table's current schema, so an id must not get a type
//! under which its old files mean something else.

use std::collections::HashMap;

use iceberg::spec::{MAIN_BRANCH, NestedField, PrimitiveType, Schema, TableMetadata, Transform, Type};
use serde_json::json;

use super::lost_references::references;
use super::redefine::transforms;
use super::written_schema::described_fields;
use crate::ChangeIntent;

/// Returns the ids by the fields' paths. An error continues a sentence that starts with the table's name.
pub(super) fn kept_ids(table: &TableMetadata, intent: &ChangeIntent) -> Result<HashMap<String, i32>, String> {
    let mut paths = Vec::new();
    let fields = described_fields(intent, &mut |path| {
        paths.push(path.to_owned());
        paths.len() as i32
    })?;
    let new: Schema = serde_json::from_value(json!({"type": "struct", "schema-id": 0, "fields": fields}))
        .map_err(|error| format!("cannot have these columns: {error}"))?;
    let mut kept = HashMap::new();
    for (path, number) in paths.into_iter().zip(1..) {
        let new_type = &new.field_by_id(number).expect("each path has a field").field_type;
        let source = partition_source_named(table, &path);
        let Some(old) = table.current_schema().field_by_name(&path).map(|it| &**it).or(source) else {
            continue;
        };
        let is_transformed = transforms(table).any(|(id, it)| id == old.id && it != Transform::Identity)
            || intent
                .partition_by
                .iter()
                .any(|(column, it)| column.eq_ignore_ascii_case(&path) && it != "identity");
        let has_branches =
            || references(table).any(|(name, it)| name != MAIN_BRANCH && it["type"] == "branch");
        // A catalog cannot load a table whose old transform does not fit its source.
        if old.field_type == *new_type || !is_transformed && keeps_values(&old.field_type, new_type) {
            kept.insert(path, old.id);
        } else if !is_transformed && source.is_some() {
            // Nor can it if a column with the name of a partition field is not that field's source.
            if has_branches() {
                return Err(format!(
                    "is or was partitioned by \"{path}\", whose values its branches would misread under another type: give the \
                     column another name"
                ));
            }
            kept.insert(path, old.id);
        } else if !is_transformed
            && intent.partition_by.iter().any(|(it, _)| it.eq_ignore_ascii_case(&path))
            && !has_branches()
        {
            // The new partition field would keep RESTORE from bringing back a column of its name with another id.
            kept.insert(path, old.id);
        }
    }
    Ok(kept)
}

/// Finds the column, in the latest schema that has it, whose plain value a partition field of this name is.
fn partition_source_named<'a>(table: &'a TableMetadata, name: &str) -> Option<&'a NestedField> {
    let mut fields = table.partition_specs_iter().flat_map(|spec| spec.fields());
    let id = fields.find(|it| it.name == name && it.transform == Transform::Identity)?.source_id;
    // A column that has been renamed is still in use.
    if table.current_schema().name_by_field_id(id).is_some_and(|it| it != name) {
        return None;
    }
    let latest =
        table.schemas_iter().filter(|it| it.field_by_id(id).is_some()).max_by_key(|it| it.schema_id());
    latest?.field_by_id(id).map(|it| &**it)
}

/// The specification's promotions. The parts of a nested type are judged by themselves.
pub(super) fn keeps_values(old: &Type, new: &Type) -> bool {
    use PrimitiveType::{Decimal, Double, Float, Int, Long};
    match (old, new) {
        (Type::Primitive(Int), Type::Primitive(Long)) | (Type::Primitive(Float), Type::Primitive(Double)) => {
            true
        }
        (
            Type::Primitive(Decimal { precision, scale }),
            Type::Primitive(Decimal { precision: new_precision, scale: new_scale }),
        ) => precision <= new_precision && scale == new_scale,
        _ => old.is_nested() && std::mem::discriminant(old) == std::mem::discriminant(new),
    }
}
