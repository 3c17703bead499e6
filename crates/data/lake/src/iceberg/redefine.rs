//! What CREATE OR REPLACE, ALTER and RESTORE make of an Iceberg table's schema, partitioning and properties. An error continues a sentence
//! that starts with the table's name.

use std::collections::BTreeMap;
use std::sync::Arc;

use iceberg::spec::{Schema, TableMetadata, Transform};
use serde_json::{Value, json};
use tidewater_types::{Alteration, TableDescription};

use super::kept_ids::kept_ids;
use super::past_definition::PastDefinition;
use super::retyped::check_branches;
use super::schema::NAME_MAPPING;
use super::written_schema::{self, FIRST_PARTITION_FIELD_ID};
use crate::description::OWN_PROPERTIES;
use crate::kept_definition::keep_fields;
use crate::schema_edits::{
    check_keys, check_not_reserved, check_widening, drop_fields, find_field, has_name, name_of, rename_field,
};
use crate::{ChangeIntent, sum_type};

/// In an update, this id stands for what an earlier update of the same commit has added.
pub(super) const LAST_ADDED: i32 = -1;
const COMMENT: &str = "comment";

/// The updates that a commit has besides its snapshot, and the metadata that they lead to.
#[derive(Clone)]
pub(super) struct Redefinition {
    pub updates: Vec<Value>,
    metadata: Value,
}

impl Redefinition {
    pub fn new(table: &TableMetadata) -> Self {
        Self { updates: Vec::new(), metadata: json!(table) }
    }

    /// The Java library binds every earlier partition spec and sort order to the current schema too, and cannot load a table if that fails.
    pub fn outcome(&self) -> Result<Arc<TableMetadata>, String> {
        let table: Arc<TableMetadata> = serde_json::from_value(self.metadata.clone())
            .map(Arc::new)
            .map_err(|error| format!("would not be valid: {error}"))?;
        let schema = table.current_schema();
        let misfit = transforms(&table).find_map(|(id, transform)| {
            schema
                .field_by_id(id)
                .filter(|it| transform.result_type(&it.field_type).is_err())
                .map(|it| it.name.as_str())
        });
        let mut partitions = table.partition_specs_iter().flat_map(|spec| spec.fields());
        let namesake =
            partitions.find(|it| schema.field_id_by_name(&it.name).is_some_and(|id| id != it.source_id));
        match misfit.or(namesake.map(|it| it.name.as_str())) {
            Some(name) => Err(format!(
                "is or was partitioned or sorted in a way that such a column \"{name}\" would not fit: give it another name"
            )),
            None => Ok(table.clone()),
        }
    }

    /// As in Spark, the table keeps the properties that the statement does not set. See [`kept_ids`] for its columns.
    pub fn replace(&mut self, table: &TableMetadata, intent: &ChangeIntent) -> Result<(), String> {
        let mut last_id = table.last_column_id();
        let kept = kept_ids(table, intent)?;
        let mut id_of = |path: &str| {
            last_id += i32::from(!kept.contains_key(path));
            kept.get(path).copied().unwrap_or(last_id)
        };
        let fields = written_schema::described_fields(intent, &mut id_of)?;
        if intent.keeps_definition() {
            return self.set_columns(table, fields);
        }
        let mut last_id = table.last_partition_id().max(FIRST_PARTITION_FIELD_ID - 1);
        let mut partitions = written_schema::partition_fields(intent, &fields)?;
        for field in &mut partitions {
            let mut earlier =
                self.list("partition-specs").flat_map(|spec| spec["fields"].as_array()).flatten();
            let same = earlier
                .find(|it| it["source-id"] == field["source-id"] && it["transform"] == field["transform"]);
            last_id += i32::from(same.is_none());
            field["field-id"] = same.map_or(last_id.into(), |it| it["field-id"].clone());
        }
        self.metadata["last-partition-id"] = last_id.into();
        self.set_schema(table, json!({"type": "struct", "fields": fields}))?;
        self.set_default(["partition-specs", "spec-id", "spec"], json!({ "fields": partitions }));
        self.set_default(["sort-orders", "order-id", "sort-order"], json!({"order-id": 0, "fields": []}));
        let properties = properties_of(&intent.description)?;
        let has_column = |path: &str| {
            fields.iter().any(|it| {
                path.strip_prefix(name_of(it)).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
            })
        };
        let is_stale = |key: &&String| {
            let column = key.strip_prefix("write.").and_then(|it| it.split_once(".column."));
            !properties.contains_key(*key)
                && (*key == COMMENT || column.is_some_and(|(_, path)| !has_column(path)))
        };
        self.remove_properties(table.properties().keys().filter(is_stale).cloned().collect());
        self.set_properties(properties);
        Ok(())
    }

    /// Changes only its columns. See [`crate::kept_definition`].
    fn set_columns(&mut self, table: &TableMetadata, mut fields: Vec<Value>) -> Result<(), String> {
        let mut schema = json!(**table.current_schema());
        let old: Vec<Value> = serde_json::from_value(schema["fields"].take()).expect("a schema has fields");
        let comment_of = |field: &Value| {
            let (text, _) = sum_type::in_comment(field["doc"].as_str()?);
            text.map(String::from)
        };
        for field in &mut fields {
            let text = old.iter().find(|it| name_of(it) == name_of(field)).and_then(comment_of);
            let (_, declared) = sum_type::in_comment(field["doc"].as_str().unwrap_or_default());
            field["doc"] = json!(sum_type::as_comment(text.as_deref(), declared));
        }
        keep_fields(&old, &mut fields, &["/required"]);
        // A column whose type is not just widened has got a new id.
        for lost in old.iter().filter(|old| !fields.iter().any(|it| it["id"] == old["id"])) {
            self.ids_to_drop(table, lost)?;
            if !fields.iter().any(|it| name_of(it) == name_of(lost)) {
                self.move_column_properties(table, name_of(lost), None);
            }
        }
        schema["fields"] = fields.into();
        self.set_schema(table, schema)
    }

    pub fn restore(&mut self, table: &TableMetadata, past: PastDefinition) -> Result<(), String> {
        let PastDefinition { schema, spec, order, name_mapping } = past;
        check_branches(table, &schema)?;
        if let Some(current) = table.properties().get(NAME_MAPPING)
            && let Some(mapping) = super::name_mapping::restored(current, name_mapping.as_deref(), &schema)?
        {
            self.set_properties([(NAME_MAPPING.into(), mapping)].into());
        }
        self.set_schema(table, json!(*schema))?;
        self.set_default(["partition-specs", "spec-id", "spec"], json!({"fields": json!(*spec)["fields"]}));
        let is_unchanged = |id| {
            let type_in = |schema: &Schema| schema.field_by_id(id).map(|it| it.field_type.clone());
            type_in(&schema) == type_in(table.current_schema())
        };
        if let Some(order) = order {
            self.set_default(["sort-orders", "order-id", "sort-order"], json!(*order));
        } else if !table.default_sort_order().fields.iter().all(|field| is_unchanged(field.source_id)) {
            self.set_default(["sort-orders", "order-id", "sort-order"], json!({"order-id": 0, "fields": []}));
        }
        Ok(())
    }

    /// Returns the ids of the columns that it drops.
    pub fn alter(
        &mut self,
        table: &TableMetadata,
        intent: &ChangeIntent,
        alteration: &Alteration,
    ) -> Result<Vec<i32>, String> {
        check_keys(alteration, |key| table.properties().contains_key(key))?;
        let mut schema = json!(**table.current_schema());
        let fields = schema["fields"].as_array_mut().expect("a schema has fields");
        let mut last_id = table.last_column_id();
        let mut given = || {
            written_schema::described_fields(intent, &mut |_| {
                last_id += 1;
                last_id
            })
        };
        let mut dropped = Vec::new();
        match alteration {
            Alteration::AddColumns => {
                for field in given()? {
                    if fields.iter().any(|it| has_name(it, name_of(&field))) {
                        return Err(format!("has a column \"{}\" already", name_of(&field)));
                    }
                    self.map_name(fields.push_mut(field))?;
                }
            }
            Alteration::WidenColumn => {
                let new = given()?.remove(0);
                let field = find_field(fields, name_of(&new))?;
                check_widening(field, &new["type"], &[&["int", "long"], &["float", "double"]])?;
                field["type"] = new["type"].clone();
            }
            Alteration::RenameColumn { from, to } => {
                let old = rename_field(fields, from, to)?;
                self.map_name(find_field(fields, to)?)?;
                self.move_column_properties(table, name_of(&old), Some(to));
            }
            Alteration::DropColumns { names, must_exist } => {
                for field in drop_fields(fields, names, *must_exist)? {
                    self.move_column_properties(table, name_of(&field), None);
                    dropped.extend(self.ids_to_drop(table, &field)?);
                }
            }
            Alteration::Comment { column: Some(name), text } => {
                let field = find_field(fields, name)?;
                let (_, declared) = sum_type::in_comment(field["doc"].as_str().unwrap_or_default());
                field["doc"] = json!(sum_type::as_comment(text.as_deref(), declared));
            }
            Alteration::Comment { column: None, text: Some(text) } => {
                self.set_properties([(COMMENT.into(), text.clone())].into())
            }
            Alteration::Comment { column: None, text: None } => self.remove_properties(vec![COMMENT.into()]),
            Alteration::SetProperties(properties) => self.set_properties(settable(properties)?),
            Alteration::UnsetProperties { keys, .. } => {
                keys.iter().try_for_each(|key| check_changeable(key))?;
                self.remove_properties(keys.clone())
            }
            Alteration::Restore(_) | Alteration::Drop { .. } => {
                unreachable!("these are not edits of the schema")
            }
        }
        self.set_schema(table, schema).map(|()| dropped)
    }

    /// Returns the ids of a column and of its fields, unless the table is organized by one of them.
    fn ids_to_drop(&self, table: &TableMetadata, column: &Value) -> Result<Vec<i32>, String> {
        let (schema, name) = (table.current_schema(), name_of(column));
        let is_within =
            |path: &str| path.strip_prefix(name).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'));
        let ids = Vec::from_iter(
            schema.field_id_to_name_map().iter().filter(|(_, path)| is_within(path)).map(|(id, _)| *id),
        );
        let partitions =
            table.partition_specs_iter().flat_map(|spec| spec.fields()).map(|field| field.source_id);
        let keys = table
            .default_sort_order()
            .fields
            .iter()
            .map(|field| field.source_id)
            .chain(schema.identifier_field_ids());
        match partitions.chain(keys).any(|id| ids.contains(&id)) {
            true => Err(format!(
                "is or was partitioned, sorted or identified by \"{name}\", which cannot be dropped: use CREATE OR REPLACE TABLE … AS SELECT"
            )),
            false => Ok(ids),
        }
    }

    /// If the table has a name mapping, gives it this column under its present name.
    fn map_name(&mut self, column: &Value) -> Result<(), String> {
        let Some(mapping) = self.metadata["properties"][NAME_MAPPING].as_str() else { return Ok(()) };
        let mapping = written_schema::extended_name_mapping(mapping, column)?;
        self.set_properties([(NAME_MAPPING.into(), mapping)].into());
        Ok(())
    }

    fn move_column_properties(&mut self, table: &TableMetadata, from: &str, to: Option<&str>) {
        let suffix = format!(".column.{from}");
        let moved = Vec::from_iter(
            table
                .properties()
                .iter()
                .filter_map(|(key, value)| Some((key, key.strip_suffix(&suffix)?, value))),
        );
        self.remove_properties(moved.iter().map(|(key, ..)| (*key).clone()).collect());
        self.set_properties(
            moved
                .iter()
                .filter_map(|&(_, setting, value)| Some((format!("{setting}.column.{}", to?), value.clone())))
                .collect(),
        );
    }

    fn list(&self, key: &str) -> impl Iterator<Item = &Value> {
        self.metadata[key].as_array().into_iter().flatten()
    }

    /// A catalog gives a schema the id of an equal one, and the commit's snapshot must have the same.
    fn set_schema(&mut self, table: &TableMetadata, mut schema: Value) -> Result<(), String> {
        schema["schema-id"] = table.schemas_iter().map(|it| it.schema_id() + 1).max().into();
        let new: Schema =
            serde_json::from_value(schema).map_err(|error| format!("cannot have these columns: {error}"))?;
        let keys = |schema: &Schema| std::collections::BTreeSet::from_iter(schema.identifier_field_ids());
        let mut earlier = [table.current_schema()].into_iter().chain(table.schemas_iter());
        let same = earlier
            .find(|it| it.as_struct() == new.as_struct() && keys(it) == keys(&new))
            .map(|it| it.schema_id());
        if same.is_none() {
            let last_id = new.highest_field_id().max(table.last_column_id());
            self.updates.push(json!({"action": "add-schema", "schema": new, "last-column-id": last_id}));
            self.metadata["schemas"].as_array_mut().expect("a table has schemas").push(json!(new));
            self.metadata["last-column-id"] = last_id.into();
        }
        if same != Some(table.current_schema_id()) {
            self.updates
                .push(json!({"action": "set-current-schema", "schema-id": same.unwrap_or(LAST_ADDED)}));
            self.metadata["current-schema-id"] = same.unwrap_or(new.schema_id()).into();
        }
        Ok(())
    }

    /// Makes a partition spec or a sort order the default, and adds it unless the table has one with the same fields.
    fn set_default(&mut self, [list, id_key, kind]: [&str; 3], mut item: Value) {
        let same = self.list(list).find(|it| it["fields"] == item["fields"]).map(|it| it[id_key].clone());
        if same.is_none() {
            if item[id_key].is_null() {
                item[id_key] = self.list(list).filter_map(|it| Some(it[id_key].as_i64()? + 1)).max().into();
            }
            self.updates.push(json!({"action": format!("add-{kind}"), kind: item}));
            self.metadata[list].as_array_mut().expect("a table has the list").push(item.clone());
        }
        self.metadata[format!("default-{kind}-id")] = same.clone().unwrap_or(item[id_key].take());
        self.updates.push(json!({"action": format!("set-default-{kind}"), format!("{kind}-id"): same.unwrap_or(LAST_ADDED.into())}));
    }

    fn set_properties(&mut self, properties: BTreeMap<String, String>) {
        properties.iter().for_each(|(key, value)| self.metadata["properties"][key] = value.as_str().into());
        self.updates.extend(
            (!properties.is_empty()).then(|| json!({"action": "set-properties", "updates": properties})),
        );
    }

    fn remove_properties(&mut self, keys: Vec<String>) {
        self.updates
            .extend((!keys.is_empty()).then(|| json!({"action": "remove-properties", "removals": keys})));
    }
}

/// The source and the transform of each field of all its partition specs and sort orders.
pub(super) fn transforms(table: &TableMetadata) -> impl Iterator<Item = (i32, Transform)> {
    let partitions =
        table.partition_specs_iter().flat_map(|spec| spec.fields()).map(|it| (it.source_id, it.transform));
    partitions.chain(
        table.sort_orders_iter().flat_map(|order| &order.fields).map(|it| (it.source_id, it.transform)),
    )
}

/// The properties of a new table.
pub(super) fn properties_of(description: &TableDescription) -> Result<BTreeMap<String, String>, String> {
    check_not_reserved(description.properties.keys())?;
    let mut properties = settable(&description.properties)?;
    properties.extend(description.comment.clone().map(|text| (COMMENT.into(), text)));
    Ok(properties)
}

/// Refuses what would make the table one that Tidewater cannot change, or that no engine can read.
fn check_changeable(key: &str) -> Result<(), String> {
    let is_fixed = iceberg::spec::TableProperties::RESERVED_PROPERTIES.contains(&key)
        || key.starts_with("encryption.")
        || key == NAME_MAPPING
        || key.starts_with("write.") && key.ends_with(".path");
    if is_fixed { Err(format!("cannot have its property {key} set by Tidewater: use Spark")) } else { Ok(()) }
}

fn settable(properties: &BTreeMap<String, String>) -> Result<BTreeMap<String, String>, String> {
    let mut properties = properties.clone();
    properties.retain(|key, value| key != "format-version" || value != "2");
    for (key, value) in &properties {
        check_changeable(key)?;
        if key.starts_with("history.expire.") && !value.parse::<i64>().is_ok_and(|it| it >= 0) {
            return Err(format!("needs a number for {key}, and not '{value}'"));
        }
    }
    Ok(properties)
}

pub(super) fn description_of(table: &TableMetadata) -> TableDescription {
    let mut properties = BTreeMap::from_iter(table.properties().clone());
    properties.retain(|key, _| !key.starts_with(OWN_PROPERTIES));
    let columns = table.current_schema().as_struct().fields().iter();
    let comments = columns
        .filter_map(|it| Some((it.name.to_lowercase(), sum_type::in_comment(it.doc.as_ref()?).0?.into())));
    TableDescription { comment: properties.remove(COMMENT), properties, column_comments: comments.collect() }
}
