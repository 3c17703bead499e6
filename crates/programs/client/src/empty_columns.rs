//! The columns of a result that are text only because their CSV or JSON column has no values.
//!
//! Such a column stays text in a new output, and takes the type that an existing one has for it. The result's schema lists
//! them, so that any client which delivers the result knows them.

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use tidewater_datasource::InputTable;
use tidewater_sql::StatementPlan;

const KEY: &str = "tidewater.empty_columns";

/// Records the columns of `result` that only pass on such columns of the `tables`.
pub(crate) fn record(mut result: Schema, plan: &StatementPlan, tables: &[&InputTable]) -> Schema {
    // An origin does not name its table, so every table that has the column must agree.
    let is_empty = |origin: &FieldRef| {
        let mut owners =
            tables.iter().filter(|it| it.schema.column_with_name(origin.name()).is_some()).peekable();
        owners.peek().is_some() && owners.all(|it| it.has_no_values_in(origin.name()))
    };
    if !tables.iter().any(|table| table.schema.fields().iter().any(|it| table.has_no_values_in(it.name()))) {
        return result;
    }
    let columns = result.fields().iter().zip(plan.result_origins()).enumerate();
    let empty = columns.filter(|(_, (field, origins))| {
        *field.data_type() == DataType::Utf8
            && origins.as_ref().is_some_and(|all| !all.is_empty() && all.iter().all(is_empty))
    });
    let positions = Vec::from_iter(empty.map(|(position, _)| position.to_string()));
    if !positions.is_empty() {
        result.metadata.insert(KEY, positions.join(","));
    }
    result
}

/// Gives the recorded columns the null type, which fits any destination. Returns `None` if there are none.
pub(crate) fn with_null_types(result: &Schema, except: &[String]) -> Option<Schema> {
    let positions = Vec::from_iter(result.metadata().get(KEY)?.split(',').flat_map(str::parse::<usize>));
    let fields = result.fields().iter().enumerate().map(|(position, field)| {
        match positions.contains(&position) && !except.iter().any(|it| it.eq_ignore_ascii_case(field.name()))
        {
            true => Field::new(field.name(), DataType::Null, true),
            false => field.as_ref().clone(),
        }
    });
    Some(Schema::new_with_metadata(Vec::from_iter(fields), result.metadata().clone()))
}
