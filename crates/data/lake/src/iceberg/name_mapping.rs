//! What RESTORE and a read of an earlier version make of the name mapping, by which an imported file's columns get their ids.
//!
//! When Spark adds a column under a name that another has had, the name moves to the new id. The old id would then read as NULL.

use iceberg::spec::Schema;
use serde_json::{Value, json};

use super::schema::NAME_MAPPING;
use super::written_schema::mapped_field;

/// Returns the `current` mapping with each name back at its id of the `past`, unless none has moved. Later names stay, for the files
/// of later snapshots. An error continues a sentence that starts with the table's name.
pub(super) fn restored(current: &str, past: Option<&str>, schema: &Schema) -> Result<Option<String>, String> {
    match moved_back(current, past, schema)? {
        Some((name, _)) if past.is_none() => Err(format!(
            "cannot be restored: {NAME_MAPPING} gives {name} to another column, and its metadata no longer shows how that was then"
        )),
        moved => Ok(moved.map(|(_, mapping)| mapping)),
    }
}

/// Like [`restored`], and also returns one of the names. If the `past` is unknown, it assumes the names that the schema has.
pub(super) fn moved_back(
    current: &str,
    past: Option<&str>,
    schema: &Schema,
) -> Result<Option<(Value, String)>, String> {
    let parse = |text| {
        serde_json::from_str::<Vec<Value>>(text)
            .map_err(|error| format!("has an invalid {NAME_MAPPING}: {error}"))
    };
    let entries = match past {
        Some(text) => parse(text)?,
        None => {
            let columns = schema.as_struct().fields().iter().map(|it| json!(**it));
            columns.map(|it| mapped_field(&it["name"], &it["id"], &it["type"])).collect()
        }
    };
    let mut mapping = parse(current)?;
    Ok(move_names_back(&mut mapping, &entries).map(|name| (name, json!(mapping).to_string())))
}

/// Returns one of the names that another id had taken.
fn move_names_back(mapping: &mut Vec<Value>, past: &[Value]) -> Option<Value> {
    let mut moved = None;
    for old in past {
        let names = old["names"].as_array().cloned().unwrap_or_default();
        let has_entry = mapping.iter().any(|it| it["field-id"] == old["field-id"]);
        for entry in mapping.iter_mut() {
            let is_same = entry["field-id"] == old["field-id"];
            let mut own = entry["names"].as_array().cloned().unwrap_or_default();
            if !is_same {
                moved = own.iter().find(|it| names.contains(it)).cloned().or(moved);
            } else if let (Some(fields), Some(old_fields)) =
                (entry.get_mut("fields").and_then(Value::as_array_mut), old["fields"].as_array())
            {
                moved = move_names_back(fields, old_fields).or(moved);
            }
            own.retain(|it| !names.contains(it));
            own.extend(names.iter().filter(|_| is_same).cloned());
            if let Some(entry) = entry.as_object_mut() {
                entry.insert("names".into(), own.into());
            }
        }
        mapping.extend((!has_entry).then(|| old.clone()));
    }
    moved
}
