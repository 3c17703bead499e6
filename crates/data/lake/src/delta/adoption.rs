//! Decides whether the Delta table at a LOCATION is the one that a CREATE TABLE describes.

use arrow::datatypes::{Field, Schema};
use serde_json::{Value, json};
use tidewater_datasource::StringLength;
use tidewater_types::{Failure, TableDescription};

use super::definition::Definition;
use super::layout::kernel_schema;
use super::{DeltaWriter, delta_type};

impl DeltaWriter {
    /// Refuses the table unless it agrees with every clause that the statement has. `partition_by` has columns and transforms.
    pub fn check_adoption(
        &self,
        columns: &Schema,
        partition_by: &[(String, String)],
        stated: &TableDescription,
    ) -> Result<(), Failure> {
        let Some(snapshot) = &self.snapshot else { return Ok(()) };
        let own = Definition::of(snapshot).description();
        let schema = snapshot.schema();
        let names = Vec::from_iter(schema.fields().map(|it| it.name().to_lowercase()));
        let partitions = snapshot.table_configuration().logical_partition_columns();
        let refuse = |difference: String| {
            Err(self.refuse(&format!(
                "is at that LOCATION, and {difference}. State what it has, leave out the columns and the other clauses, or use \
                 CREATE OR REPLACE"
            )))
        };
        if !columns.fields().iter().map(|it| it.name().to_lowercase()).eq(names.iter().cloned()) {
            return refuse(format!("has other columns, or another order of them: {}", names.join(", ")));
        }
        for (column, field) in columns.fields().iter().zip(schema.fields()) {
            let plain = Field::new(column.name(), delta_type(column.data_type()), true);
            let stored = StringLength::of(column).map_or(plain.clone(), |length| length.apply_to(plain));
            let stored =
                kernel_schema(&Schema::new(vec![stored])).map_err(|error| self.table.failure(error))?;
            let (stored, field) = (&json!(stored)["fields"][0], json!(field));
            let length = |field: &Value| field["metadata"][tidewater_datasource::DECLARED_TYPE].clone();
            if bare_type(&stored["type"]) != bare_type(&field["type"])
                || !length(stored).is_null() && length(stored) != length(&field)
            {
                return refuse(format!("has another type for the column \"{}\"", column.name()));
            }
        }
        let stated_partitions = partition_by.iter().map(|(column, it)| (column.to_lowercase(), it.as_str()));
        if !partition_by.is_empty()
            && !stated_partitions.eq(partitions.iter().map(|it| (it.to_lowercase(), "identity")))
        {
            return refuse(format!("is partitioned by ({})", partitions.join(", ")));
        }
        let property =
            |key: &str| if key == "comment" { own.comment.as_ref() } else { own.properties.get(key) };
        if let Some((key, value)) = stated.properties.iter().find(|(key, value)| property(key) != Some(value))
        {
            return refuse(format!("does not set {key} to '{value}'"));
        }
        if stated.comment.is_some() && stated.comment != own.comment
            || stated.column_comments.iter().any(|(name, text)| own.column_comments.get(name) != Some(text))
        {
            return refuse("has other comments".into());
        }
        Ok(())
    }
}

/// Leaves out what a statement cannot say about the parts of a type: their metadata, and whether they can be NULL.
fn bare_type(described: &Value) -> Value {
    match described {
        Value::Object(parts) => {
            let kept =
                parts.iter().filter(|(key, _)| *key != "metadata" && !key.to_lowercase().contains("null"));
            Value::Object(kept.map(|(key, part)| (key.clone(), bare_type(part))).collect())
        }
        Value::Array(fields) => fields.iter().map(bare_type).collect(),
        Value::String(name) => name.to_lowercase().into(),
        other => other.clone(),
    }
}
