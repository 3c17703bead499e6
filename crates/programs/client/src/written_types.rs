//! Keeps a write from changing the type or the shape of a column that the statement only passes on.

use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use tidewater_datasource::StoredAs;
use tidewater_sql::{ColumnOrigins, PlanningCatalog, StatementPlan};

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
