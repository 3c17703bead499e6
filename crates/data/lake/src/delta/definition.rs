//! A Delta table's `metaData` action, as a statement makes or edits it. An error continues a sentence that starts with the table's name.

use std::collections::BTreeMap;

use delta_kernel::Snapshot;
use delta_kernel::schema::StructType;
use delta_kernel::table_features::TableFeature;
use serde_json::{Value, json};
use tidewater_types::{Alteration, TableDescription};

use super::checkpoint::interval_seconds;
use super::dropped::DROPPED;
use super::layout::kernel_schema;
use crate::kept_definition::keep_fields;
use crate::schema_edits::{
    check_keys, check_not_reserved, check_widening, drop_fields, find_field, has_name, name_of, rename_field,
};
use crate::vacuum::GC_ENABLED;
use crate::{ChangeIntent, LakeLayout};

const SETTINGS: &str = "delta.";
pub(super) const APPEND_ONLY: &str = "delta.appendOnly";
const TYPE_WIDENING: &str = "delta.enableTypeWidening";
/// The one setting that names columns.
const INDEXED_COLUMNS: &str = "delta.dataSkippingStatsColumns";

pub(super) struct Definition {
    /// The action, apart from what the fields below have.
    rest: Value,
    fields: Vec<Value>,
    pub properties: BTreeMap<String, String>,
}

impl Definition {
    pub fn of(snapshot: &Snapshot) -> Self {
        let metadata = snapshot.table_configuration().metadata();
        let schema: Value = serde_json::from_str(metadata.schema_string()).expect("the kernel has parsed it");
        let mut properties = BTreeMap::from_iter(metadata.configuration().clone());
        properties.remove(DROPPED);
        Self {
            rest: json!(metadata),
            fields: schema["fields"].as_array().cloned().unwrap_or_default(),
            properties,
        }
    }

    /// A table that takes the place of an `old` one keeps its id and its settings, such as its retention.
    pub fn new(
        layout: &LakeLayout,
        description: &TableDescription,
        old: Option<Self>,
    ) -> Result<Self, String> {
        let schema = json!(
            kernel_schema(&layout.schema).map_err(|error| format!("cannot have these columns: {error}"))?
        );
        if layout.partition_by.len() == layout.schema.fields().len() {
            return Err("cannot be partitioned by all of its columns".into());
        }
        let mut new = Self {
            rest: json!({
                "id": crate::storage::new_uuid(),
                "format": {"provider": "parquet", "options": {}},
                "partitionColumns": layout.partition_by,
                "createdTime": crate::description::now_ms(),
                "description": description.comment,
            }),
            fields: schema["fields"].as_array().cloned().unwrap_or_default(),
            properties: BTreeMap::new(),
        };
        old.into_iter().for_each(|old| new.inherit(&old));
        new.set_comments(description)?;
        check_not_reserved(description.properties.keys())?;
        new.set_properties(&description.properties).map(|()| new)
    }

    /// Changes only its columns. See [`crate::kept_definition`].
    pub fn with_columns(mut self, layout: &LakeLayout) -> Result<Self, String> {
        let mut fields = Self::new(layout, &TableDescription::default(), None)?.fields;
        keep_fields(&self.fields, &mut fields, &["/nullable", "/metadata/comment"]);
        for dropped in self.fields.iter().filter(|old| !fields.iter().any(|it| name_of(it) == name_of(old))) {
            let name = name_of(dropped).to_lowercase();
            let is_dropped = |path: &str| {
                path.split('.').next().is_some_and(|it| it.trim().trim_matches('`').to_lowercase() == name)
            };
            if self.is_partitioned_by(dropped) {
                return Err(format!("is partitioned by \"{name}\", which cannot be dropped"));
            } else if self.properties.get(INDEXED_COLUMNS).is_some_and(|it| it.split(',').any(is_dropped)) {
                return Err(format!("names \"{name}\" in {INDEXED_COLUMNS}, so Tidewater cannot drop it"));
            }
        }
        self.fields = fields;
        Ok(self)
    }

    pub fn schema(&self) -> serde_json::Result<StructType> {
        serde_json::from_value(json!({"type": "struct", "fields": self.fields}))
    }

    /// Takes the identity and the settings of another version of the table.
    pub fn inherit(&mut self, other: &Self) {
        for key in ["id", "createdTime"] {
            self.rest[key] = other.rest[key].clone();
        }
        let is_setting = |key: &String| {
            key.to_lowercase().starts_with(SETTINGS) && key != INDEXED_COLUMNS || key == GC_ENABLED
        };
        self.properties.retain(|key, _| !is_setting(key));
        self.properties.extend(other.properties.clone().into_iter().filter(|(key, _)| is_setting(key)));
    }

    /// Leaves only the settings that say how the log is written, which a new table in the same log cannot do without.
    pub fn without_chosen_settings(mut self) -> Self {
        const OF_THE_LOG: [&str; 4] =
            ["incommittimestamp", "rowtracking", "columnmapping.", "checkpointpolicy"];
        self.properties.retain(|key, _| OF_THE_LOG.iter().any(|it| key.to_lowercase().contains(it)));
        self
    }

    /// Whether it has a column that the data files call by this name.
    pub fn has_physical_column(&self, name: &str) -> bool {
        self.fields.iter().any(|it| {
            it["metadata"]["delta.columnMapping.physicalName"].as_str().unwrap_or(name_of(it)) == name
        })
    }

    /// For a commit without rows, which the kernel would refuse because it cannot enforce these.
    pub fn without_rules_for_rows(mut self) -> Self {
        const RULES: [&str; 4] =
            ["delta.constraints.", "delta.generationexpression", "delta.identity.", "delta.invariants"];
        let is_rule = |key: &str| RULES.iter().any(|rule| key.to_lowercase().starts_with(rule));
        self.properties.retain(|key, _| !is_rule(key));
        self.fields
            .iter_mut()
            .filter_map(|field| field["metadata"].as_object_mut())
            .for_each(|it| it.retain(|key, _| !is_rule(key)));
        self
    }

    pub fn append_columns(&mut self, columns: &delta_kernel::schema::StructType) {
        self.fields.extend(columns.fields().map(|column| json!(column)));
    }

    pub fn into_action(mut self) -> Value {
        self.rest["schemaString"] = json!({"type": "struct", "fields": self.fields}).to_string().into();
        self.rest["configuration"] = json!(self.properties);
        self.rest
    }

    pub fn description(&self) -> TableDescription {
        let comment = |field: &Value| {
            Some((name_of(field).to_lowercase(), field["metadata"]["comment"].as_str()?.into()))
        };
        TableDescription {
            comment: self.rest["description"].as_str().map(String::from),
            properties: self.properties.clone(),
            column_comments: self.fields.iter().filter_map(comment).collect(),
        }
    }

    /// The features that its properties ask for, among those that a statement can set.
    pub fn features(&self) -> Vec<TableFeature> {
        let features = [(APPEND_ONLY, TableFeature::AppendOnly), (TYPE_WIDENING, TableFeature::TypeWidening)];
        features.into_iter().filter(|(key, _)| self.is_set(key)).map(|(_, feature)| feature).collect()
    }

    fn is_set(&self, key: &str) -> bool {
        self.properties.get(key).is_some_and(|value| value == "true")
    }

    /// `added` has the columns that the statement adds or widens.
    pub fn alter(
        &mut self,
        intent: &ChangeIntent,
        alteration: &Alteration,
        added: &LakeLayout,
    ) -> Result<(), String> {
        check_keys(alteration, |key| self.properties.contains_key(key))?;
        let added = || {
            let schema = kernel_schema(&added.schema)
                .map_err(|error| format!("cannot have these columns: {error}"))?;
            Ok::<_, String>(json!(schema)["fields"].as_array().cloned().unwrap_or_default())
        };
        match alteration {
            Alteration::AddColumns => {
                for field in added()? {
                    if self.fields.iter().any(|it| has_name(it, name_of(&field))) {
                        return Err(format!("has a column \"{}\" already", name_of(&field)));
                    }
                    self.fields.push(field);
                }
                self.set_comments(&intent.description)?;
            }
            Alteration::WidenColumn => self.widen(&added()?[0])?,
            Alteration::RenameColumn { from, to } => {
                self.check_mapped("rename")?;
                let old = rename_field(&mut self.fields, from, to)?;
                let partitions = self.rest["partitionColumns"].as_array_mut().into_iter().flatten();
                partitions.filter(|it| **it == old["name"]).for_each(|name| *name = to.as_str().into());
            }
            Alteration::DropColumns { names, must_exist } => {
                self.check_mapped("drop")?;
                let dropped = drop_fields(&mut self.fields, names, *must_exist)?;
                if let Some(field) = dropped.iter().find(|field| self.is_partitioned_by(field)) {
                    return Err(format!("is partitioned by \"{}\", which cannot be dropped", name_of(field)));
                }
            }
            Alteration::Comment { column: None, text } => self.rest["description"] = json!(text),
            Alteration::Comment { column: Some(name), text } => self.set_comment(name, text.as_deref())?,
            Alteration::SetProperties(properties) => self.set_properties(properties)?,
            Alteration::UnsetProperties { keys, .. } => {
                for key in keys {
                    self.properties
                        .remove(key)
                        .map_or(Ok(()), |value| judge_setting(key, &value).map(drop))?;
                }
            }
            Alteration::Restore(_) | Alteration::Drop { .. } => {}
        }
        Ok(())
    }

    fn is_partitioned_by(&self, field: &Value) -> bool {
        self.rest["partitionColumns"].as_array().is_some_and(|names| names.contains(&field["name"]))
    }

    fn check_mapped(&self, verb: &str) -> Result<(), String> {
        let advice = "use CREATE OR REPLACE TABLE … AS SELECT";
        if self
            .properties
            .get(super::COLUMN_MAPPING_SETTING)
            .is_none_or(|mode| mode.eq_ignore_ascii_case("none"))
        {
            Err(format!("has no column mapping, so it cannot {verb} a column without a rewrite: {advice}"))
        } else if self.properties.contains_key(INDEXED_COLUMNS) {
            Err(format!("names its columns in {INDEXED_COLUMNS}, so Tidewater cannot {verb} one"))
        } else {
            Ok(())
        }
    }

    fn widen(&mut self, new: &Value) -> Result<(), String> {
        let is_enabled = self.is_set(TYPE_WIDENING);
        let field = find_field(&mut self.fields, name_of(new))?;
        check_widening(field, &new["type"], &[&["byte", "short", "integer", "long"], &["float", "double"]])?;
        if field["metadata"][tidewater_datasource::DECLARED_TYPE]
            != new["metadata"][tidewater_datasource::DECLARED_TYPE]
        {
            return Err(format!(
                "cannot change the length of \"{}\": use CREATE OR REPLACE TABLE … AS SELECT",
                name_of(field)
            ));
        } else if field["type"] == new["type"] {
            return Ok(());
        } else if !is_enabled {
            return Err(format!(
                "can widen a column only if its property {TYPE_WIDENING} is true, which older readers and deltalake refuse. Set \
                 that, or use CREATE OR REPLACE TABLE … AS SELECT"
            ));
        }
        let mut changes = field["metadata"]["delta.typeChanges"].as_array().cloned().unwrap_or_default();
        changes.push(json!({"fromType": field["type"], "toType": new["type"]}));
        field["metadata"]["delta.typeChanges"] = changes.into();
        field["type"] = new["type"].clone();
        Ok(())
    }

    fn set_comments(&mut self, description: &TableDescription) -> Result<(), String> {
        description.column_comments.iter().try_for_each(|(name, text)| self.set_comment(name, Some(text)))
    }

    fn set_comment(&mut self, column: &str, text: Option<&str>) -> Result<(), String> {
        let metadata = &mut find_field(&mut self.fields, column)?["metadata"];
        match text {
            Some(text) => metadata["comment"] = text.into(),
            None => _ = metadata.as_object_mut().map(|entries| entries.remove("comment")),
        }
        Ok(())
    }

    fn set_properties(&mut self, properties: &BTreeMap<String, String>) -> Result<(), String> {
        for (key, value) in properties {
            if let (false, expected) = judge_setting(key, value)? {
                return Err(format!("needs {expected} for {key}, and not '{value}'"));
            }
            match key.as_str() {
                "comment" => self.rest["description"] = value.as_str().into(),
                _ => _ = self.properties.insert(key.clone(), value.clone()),
            }
        }
        Ok(())
    }
}

/// Most of Delta's own settings turn on a feature whose rules every writer must then keep, so only those below can be set or unset.
/// Returns whether the value is valid, and what one must be.
fn judge_setting(key: &str, value: &str) -> Result<(bool, &'static str), String> {
    Ok(match key.strip_prefix(SETTINGS).unwrap_or_default() {
        _ if !key.to_lowercase().starts_with(SETTINGS) => (true, "any text"),
        "deletedFileRetentionDuration" | "logRetentionDuration" | "setTransactionRetentionDuration" => (
            is_interval_of_spark(value),
            "an interval such as 'interval 7 days', of at most 100 million days",
        ),
        "checkpointInterval" => (value.parse::<i32>().is_ok_and(|it| it > 0), "a positive number"),
        "dataSkippingNumIndexedCols" => (value.parse::<i32>().is_ok_and(|it| it >= -1), "a number"),
        "isolationLevel" => (value == "Serializable", "Serializable"),
        "appendOnly"
        | "enableTypeWidening"
        | "enableExpiredLogCleanup"
        | "autoOptimize.autoCompact"
        | "autoOptimize.optimizeWrite" => (value == "true" || value == "false", "true or false"),
        "enableChangeDataFeed" | "enableDeletionVectors" if value == "false" => (true, "false"),
        _ => return Err(format!("cannot have its setting {key} changed by Tidewater: use Spark")),
    })
}

/// Spark refuses to read a table with an interval that it cannot parse, or whose microseconds overflow.
fn is_interval_of_spark(text: &str) -> bool {
    const MAX_SECONDS: u64 = 100_000_000 * 86_400;
    let lower = text.trim().to_lowercase();
    let mut words = lower.strip_prefix("interval ").unwrap_or(&lower).split_whitespace();
    let is_whole =
        |number: &str| number.bytes().all(|it| it.is_ascii_digit()) && number.parse::<i64>().is_ok();
    words.clone().step_by(2).all(is_whole)
        && !words.any(|unit| unit.ends_with("ss"))
        && interval_seconds(text).is_some_and(|it| it <= MAX_SECONDS)
}
