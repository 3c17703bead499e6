//! Keeps a write from changing the type or the shape of a column that the statement only passes on.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use tidewater_datasource::{DESCRIPTION_KEY, StoredAs, StringLength, ambiguous_name};
use tidewater_sql::{ColumnOrigins, DeclaredType, PlanningCatalog, StatementPlan};
use tidewater_types::{Failure, TableDescription};

pub(crate) fn with_description(schema: &Schema, description: &TableDescription) -> Schema {
    let mut schema = schema.clone();
    if *description != TableDescription::default() {
        schema.metadata.insert(DESCRIPTION_KEY, serde_json::json!(description).to_string());
    }
    schema
}

pub(crate) fn description_in(schema: &Schema) -> TableDescription {
    schema.metadata.get(DESCRIPTION_KEY).and_then(|json| serde_json::from_str(json).ok()).unwrap_or_default()
}

/// Tells the planner which columns of a cluster table stand for the partition columns of a table of Spark's.
pub(crate) fn with_partition_marks(table: &Schema) -> Schema {
    let properties = description_in(table).properties;
    let mark = |column: &FieldRef| {
        let mut column = column.as_ref().clone();
        if properties.contains_key(&format!(
            "{}{}",
            tidewater_sql::PARTITION_PROPERTY,
            column.name().to_lowercase()
        )) {
            column.metadata_mut().insert(tidewater_sql::PARTITION_COLUMN_KEY, "");
        }
        column
    };
    Schema::new_with_metadata(Vec::from_iter(table.fields().iter().map(mark)), table.metadata().clone())
}

/// The result's columns, each of which is to be stored as its values were in the tables.
pub(crate) fn result_schema(plan: &StatementPlan, catalog: &PlanningCatalog) -> SchemaRef {
    let schema = plan.declared_schema();
    let columns = catalog.tables.iter().flat_map(|table| table.schema.fields());
    if columns.flat_map(|it| StoredAs::of_leaves(it)).all(|(_, stored)| stored.is_none()) {
        return schema;
    }
    let mark = |(field, origins): (&FieldRef, ColumnOrigins)| {
        let origins =
            origins.iter().flatten().filter(|it| it.data_type().is_nested() == field.data_type().is_nested());
        let mut origins = Vec::from_iter(origins.map(|origin| StoredAs::of_leaves(origin).into_iter()));
        // Structs are combined by position, so a leaf of another name may have any values.
        StoredAs::mark_leaves(field, |path| {
            let stored = origins.iter_mut().map(|leaves| leaves.next().filter(|it| it.0 == path)?.1);
            stored.reduce(common).flatten()
        })
    };
    Schema::new(Vec::from_iter(schema.fields().iter().zip(plan.result_origins()).map(mark))).into()
}

fn common(one: Option<StoredAs>, other: Option<StoredAs>) -> Option<StoredAs> {
    match (one, other) {
        (Some(StoredAs::Null), other) | (other, Some(StoredAs::Null)) => other,
        _ => one.filter(|_| one == other),
    }
}

/// Refuses a table with a column that is named like a field of its struct, since its files could not be read by their path.
pub(crate) fn check_saved_names(result: &Schema) -> Result<(), Failure> {
    let mut pending = Vec::from_iter(result.fields().iter().map(|column| (String::new(), column)));
    let mut parents = HashMap::new();
    while let Some((parent, field)) = pending.pop() {
        let path = format!("{parent}{}", field.name());
        if *parents.entry(path.to_lowercase()).or_insert(parent.to_lowercase()) != parent.to_lowercase() {
            return Err(Failure::invalid(ambiguous_name(&path)));
        }
        if let DataType::Struct(fields) = field.data_type() {
            pending.extend(fields.iter().map(|field| (format!("{path}."), field)));
        }
    }
    Ok(())
}

/// A result's column, with its declared type as a lake table records that.
pub(crate) fn as_in_lake(column: &FieldRef) -> Field {
    let plain = column.as_ref().clone();
    match DeclaredType::of(column) {
        Some(declared @ (DeclaredType::Char(characters) | DeclaredType::Varchar(characters))) => {
            StringLength { characters, is_padded: matches!(declared, DeclaredType::Char(_)) }.apply_to(plain)
        }
        _ => with_declared_zone(column),
    }
}

/// In UTC a query gives a TIMESTAMP no zone, and a lake has a type for each kind.
fn with_declared_zone(column: &FieldRef) -> Field {
    DeclaredType::instant_of(column)
        .map_or_else(|| column.as_ref().clone(), |instant| Field::new(column.name(), instant, true))
}
