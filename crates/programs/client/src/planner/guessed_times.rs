//! Follows the instants that a Delta log has without an offset, and that were read as UTC, through saved tables.
//!
//! Rows that return to such a partition must be logged without an offset again, or their writer would see other times.

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use tidewater_datasource::InputTable;
use tidewater_sql::{ColumnOrigins, StatementPlan};

use super::session::BoundTable;

/// A key in a column's metadata. Its value is the name of the partition column from which the values came.
const KEY: &str = "tidewater.guessed_time";

/// If a table's column has such instants, returns the name of the partition column that they are from.
pub(super) fn guessed_time(table: &InputTable, column: &str) -> Option<String> {
    let marked = table.schema.field_with_name(column).ok()?.metadata().get(KEY).map(String::from);
    marked.or_else(|| table.checks.is_only_for_utc(column).then(|| column.into()))
}

pub(crate) fn has_guessed_times(result: &Schema) -> bool {
    result.fields().iter().any(|column| column.metadata().contains_key(KEY))
}

pub(crate) fn mark_like(column: &mut Field, other: &Field) {
    if let Some(source) = other.metadata().get(KEY) {
        column.metadata_mut().insert(KEY, source);
    }
}

/// Marks the columns of a result that pass such instants on.
pub(super) fn mark(result: SchemaRef, plan: &StatementPlan, tables: &[BoundTable]) -> SchemaRef {
    let is_instant = |column: &FieldRef| matches!(column.data_type(), DataType::Timestamp(_, Some(_)));
    let source = |origin: &FieldRef| tables.iter().find_map(|it| guessed_time(&it.table, origin.name()));
    let inputs = tables.iter().flat_map(|it| it.table.schema.fields());
    if inputs.filter(|it| is_instant(it)).all(|it| source(it).is_none()) {
        return result;
    }
    let mark = |(column, origins): (&FieldRef, ColumnOrigins)| {
        let mut marked = column.as_ref().clone();
        if let Some(source) = origins.iter().flatten().find_map(source).filter(|_| is_instant(column)) {
            marked.metadata_mut().insert(KEY, source);
        }
        marked
    };
    Schema::new(Vec::from_iter(result.fields().iter().zip(plan.result_origins()).map(mark))).into()
}
