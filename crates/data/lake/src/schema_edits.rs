//! The parts of an [`Alteration`] that are the same in both formats. Each keeps a schema as JSON, with a list of fields that have names.
//! An error continues a sentence that starts with the table's name.

use serde_json::Value;
use tidewater_types::Alteration;

use crate::description::OWN_PROPERTIES;

pub(crate) fn name_of(field: &Value) -> &str {
    field["name"].as_str().unwrap_or_default()
}

pub(crate) fn has_name(field: &Value, name: &str) -> bool {
    name_of(field).to_lowercase() == name.to_lowercase()
}

pub(crate) fn find_field<'a>(fields: &'a mut [Value], name: &str) -> Result<&'a mut Value, String> {
    let position = fields.iter().position(|it| name_of(it) == name);
    let position = position.or_else(|| fields.iter().position(|it| has_name(it, name)));
    position.map(|at| &mut fields[at]).ok_or_else(|| format!("has no column \"{name}\""))
}

/// Returns the field as it was.
pub(crate) fn rename_field(fields: &mut [Value], from: &str, to: &str) -> Result<Value, String> {
    let old = find_field(fields, from)?.clone();
    if fields.iter().any(|field| *field != old && has_name(field, to)) {
        return Err(format!("has a column \"{to}\" already"));
    }
    find_field(fields, from)?["name"] = to.into();
    Ok(old)
}

/// Returns the fields that it has taken out.
pub(crate) fn drop_fields(
    fields: &mut Vec<Value>,
    names: &[String],
    must_exist: bool,
) -> Result<Vec<Value>, String> {
    let mut dropped = Vec::new();
    for name in names {
        match find_field(fields, name).cloned() {
            Ok(field) => dropped.extend(fields.extract_if(.., |it| *it == field)),
            Err(why) if must_exist => return Err(why),
            Err(_) => {}
        }
    }
    if fields.is_empty() { Err("cannot lose all of its columns".into()) } else { Ok(dropped) }
}

/// Refuses a new type unless it is the old one, a later one in the same `chain`, or a decimal with more digits before the point.
pub(crate) fn check_widening(field: &Value, to: &Value, chains: &[&[&str]]) -> Result<(), String> {
    let digits = |name: &str| {
        let (precision, scale) = name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
        precision.trim().parse::<u8>().ok().zip(scale.trim().parse::<u8>().ok())
    };
    let is_wider = |from: &str, to: &str| {
        chains.iter().any(|chain| chain.iter().skip_while(|it| **it != from).any(|it| *it == to))
            || digits(from).zip(digits(to)).is_some_and(|(from, to)| from.0 <= to.0 && from.1 == to.1)
    };
    match (field["type"].as_str(), to.as_str()) {
        (Some(from), Some(to)) if from == to || is_wider(from, to) => Ok(()),
        _ => Err(format!(
            "cannot change the type of \"{}\" in this way without a rewrite: use CREATE OR REPLACE TABLE … AS SELECT",
            name_of(field)
        )),
    }
}

/// Refuses keys that are our own, and those that must exist but that the table lacks.
pub(crate) fn check_keys(alteration: &Alteration, has_key: impl Fn(&str) -> bool) -> Result<(), String> {
    match alteration {
        Alteration::SetProperties(properties) => check_not_reserved(properties.keys()),
        Alteration::UnsetProperties { keys, must_exist } => {
            match keys.iter().find(|key| *must_exist && !has_key(key)) {
                Some(key) => Err(format!("has no property {key}")),
                None => check_not_reserved(keys),
            }
        }
        _ => Ok(()),
    }
}

pub(crate) fn check_not_reserved<'a>(keys: impl IntoIterator<Item = &'a String>) -> Result<(), String> {
    match keys.into_iter().find(|key| key.starts_with(OWN_PROPERTIES)) {
        Some(key) => Err(format!("keeps the property {key} for Tidewater's own use")),
        None => Ok(()),
    }
}

/// The name of the operation in the table's history, as Spark has it.
pub(crate) fn operation_name(alteration: &Alteration) -> &'static str {
    match alteration {
        Alteration::AddColumns => "ADD COLUMNS",
        Alteration::WidenColumn | Alteration::Comment { column: Some(_), .. } => "CHANGE COLUMN",
        Alteration::RenameColumn { .. } => "RENAME COLUMN",
        Alteration::DropColumns { .. } => "DROP COLUMNS",
        Alteration::Comment { column: None, .. } | Alteration::SetProperties(_) => "SET TBLPROPERTIES",
        Alteration::UnsetProperties { .. } => "UNSET TBLPROPERTIES",
        Alteration::Restore(_) => "RESTORE",
        Alteration::Drop { .. } => "DROP TABLE",
    }
}
