//! Guards the files that have a column's id under another type, which [a replacement](super::kept_ids) may leave behind.
//!
//! A manifest holds partition values and bounds as bare numbers, so 7 with no decimals would be read as 0.07 with two. Such files meet
//! the other type on a branch, and after another engine's rollback, which keeps the table's columns.

use std::collections::BTreeSet;

use iceberg::spec::{FormatVersion, MAIN_BRANCH, NestedField, PrimitiveType, Schema, TableMetadata, Type};
use tidewater_types::Failure;

use super::kept_ids::keeps_values;
use super::lost_references::references;
use super::manifests::Manifests;

/// The fields of `written` that have another type in `read`, which is not a promotion.
fn retyped_fields<'a>(
    written: &'a Schema,
    read: &'a Schema,
) -> impl Iterator<Item = (&'a NestedField, &'a Type)> {
    written.field_id_to_name_map().keys().filter_map(|&id| {
        let (field, new) = (&**written.field_by_id(id)?, &*read.field_by_id(id)?.field_type);
        (*field.field_type != *new && !keeps_values(&field.field_type, new)).then_some((field, new))
    })
}

/// A branch is read with the table's schema. The error continues a sentence that starts with the table's name.
pub(super) fn check_branches(table: &TableMetadata, new: &Schema) -> Result<(), String> {
    for (name, _) in references(table).filter(|(name, it)| name != MAIN_BRANCH && it["type"] == "branch") {
        let Some(written) = table.snapshot_for_ref(&name).and_then(|it| it.schema(table).ok()) else {
            continue;
        };
        if let Some((field, new_type)) = retyped_fields(&written, new).next() {
            return Err(format!(
                "has the branch {name}, which would misread its {} column \"{}\" as {new_type}: make that a tag, which keeps its own columns",
                field.field_type, field.name
            ));
        }
    }
    Ok(())
}

/// Returns the ids of the columns whose values in these manifests mean something else under `schema`.
pub(super) fn misread_ids(
    table: &TableMetadata,
    schema: &Schema,
    manifests: &Manifests,
) -> Result<BTreeSet<i32>, Failure> {
    use PrimitiveType::{Binary, Fixed, String, Uuid};
    let is_bytes = |it: &Type| matches!(it, Type::Primitive(Binary | Fixed(_) | String | Uuid));
    // A value that does not fit a narrower type fails by itself.
    let is_harmless = |old: &Type, new: &Type| keeps_values(new, old) || is_bytes(old) && is_bytes(new);
    let misread = |written: &Schema| {
        let fields = retyped_fields(written, schema).filter(|(old, new)| !is_harmless(&old.field_type, new));
        Vec::from_iter(fields.map(|(field, _)| field.id))
    };
    // Later versions have more promotions, and Tidewater replaces no such table.
    if table.format_version() != FormatVersion::V2 || table.schemas_iter().all(|it| misread(it).is_empty()) {
        return Ok(BTreeSet::new());
    }
    Ok(manifests.map_written_schemas(misread)?.into_iter().flatten().collect())
}
