//! Keeps a write from changing the type or the shape of a column that the statement only passes on.

use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use tidewater_datasource::{StoredAs, ambiguous_name};
use tidewater_sql::{ColumnOrigins, PlanningCatalog, StatementPlan};
use tidewater_types::Failure;

/// The result's columns, each of which is to be stored as its values were in the tables.
pub(crate) fn result_schema(plan: &StatementPlan, catalog: &PlanningCatalog) -> SchemaRef {
    let schema = plan.declared_schema();
    if catalog.tables.iter().flat_map(|table| table.schema.fields()).all(|it| StoredAs::of(it).is_none()) {
        return schema;
    }
    let mark = |(field, origins): (&FieldRef, ColumnOrigins)| {
        let stored = origins.iter().flatten().map(|origin| StoredAs::of(origin));
        let common = stored.reduce(|one, other| one.filter(|_| one == other)).flatten();
        StoredAs::mark(field.as_ref().clone(), common)
    };
    Schema::new(Vec::from_iter(schema.fields().iter().zip(plan.result_origins()).map(mark))).into()
}

/// Refuses a table with a column that is named like a field of its struct, since its files could not be read by their path.
pub(crate) fn check_saved_names(result: &Schema) -> Result<(), Failure> {
    let mut names = result.fields().iter().map(|column| column.name());
    let clash = names.find(|name| tidewater_nested::is_field(result, name));
    clash.map_or(Ok(()), |name| Err(Failure::invalid(ambiguous_name(name))))
}
