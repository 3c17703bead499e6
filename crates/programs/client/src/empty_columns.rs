//! The columns of a result, and the parts of columns, that are text only because their CSV or JSON input has no values there.
//!
//! Such a column stays text in a new output, and takes the type that an existing one has for it. The result's schema lists
//! them, so that any client which delivers the result knows them.

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use tidewater_datasource::InputTable;
use tidewater_datasource::parts::{parts, replace_parts};
use tidewater_sql::StatementPlan;

const KEY: &str = "tidewater.empty_columns";

/// What the list calls one of the [`parts`] of a column. The first is the column itself.
fn entry(column: usize, part: usize) -> String {
    if part == 0 { column.to_string() } else { format!("{column}.{part}") }
}

/// Records the columns of `result` that only pass on such columns of the `tables`.
pub(crate) fn record(mut result: Schema, plan: &StatementPlan, tables: &[&InputTable]) -> Schema {
    // An origin does not name its table, so every table that has the column must agree.
    let is_empty = |origin: &FieldRef, path: &str| {
        let mut owners =
            tables.iter().filter(|it| it.schema.column_with_name(origin.name()).is_some()).peekable();
        owners.peek().is_some() && owners.all(|it| it.has_no_values_in(&format!("{}{path}", origin.name())))
    };
    if tables.iter().all(|table| table.has_values_everywhere()) {
        return result;
    }
    let mut entries = Vec::new();
    for (column, (field, origins)) in result.fields().iter().zip(plan.result_origins()).enumerate() {
        let Some(origins) = origins.as_ref().filter(|all| !all.is_empty()) else { continue };
        for (part, (path, data_type)) in parts("", field.data_type()).into_iter().enumerate() {
            if *data_type == DataType::Utf8 && origins.iter().all(|origin| is_empty(origin, &path)) {
                entries.push(entry(column, part));
            }
        }
    }
    if !entries.is_empty() {
        result.metadata.insert(KEY, entries.join(","));
    }
    result
}

/// Gives the recorded columns the null type, which fits any destination. Returns `None` if there are none.
pub(crate) fn with_null_types(result: &Schema, except: &[String]) -> Option<Schema> {
    let entries = Vec::from_iter(result.metadata().get(KEY)?.split(','));
    let fields = result.fields().iter().enumerate().map(|(column, field)| {
        let all = parts("", field.data_type()).into_iter().enumerate();
        let empty =
            all.filter(|(part, _)| entries.contains(&&*entry(column, *part))).map(|(_, (path, _))| path);
        let empty = Vec::from_iter(empty);
        if empty.is_empty() || except.iter().any(|it| it.eq_ignore_ascii_case(field.name())) {
            return field.as_ref().clone();
        }
        let of_part = |path: &str| empty.iter().any(|it| it == path).then_some(DataType::Null);
        Field::new(field.name(), replace_parts("", field.data_type(), &of_part), true)
    });
    Some(Schema::new_with_metadata(Vec::from_iter(fields), result.metadata().clone()))
}
