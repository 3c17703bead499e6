//! The type that a column of sums declares, although it is stored with 38 digits. Without it, a number beside the column
//! would lose its decimal places.
//!
//! Delta keeps it in the column's metadata. Iceberg has none, so there it is the column's comment.

use arrow::datatypes::Field;
use tidewater_datasource::DECLARED_TYPE_KEY;

pub(crate) fn of(column: &Field) -> Option<&str> {
    column.metadata().get(DECLARED_TYPE_KEY).filter(|_| column.data_type().is_decimal()).map(|it| &**it)
}

pub(crate) fn record(mut column: Field, declared: Option<&str>) -> Field {
    if let Some(declared) = declared.filter(|_| column.data_type().is_decimal()) {
        column.metadata_mut().insert(DECLARED_TYPE_KEY, declared);
    }
    column
}

pub(crate) fn as_comment(column: &Field) -> Option<String> {
    of(column).map(|declared| format!("{DECLARED_TYPE_KEY}={declared}"))
}

pub(crate) fn in_comment(comment: &str) -> Option<&str> {
    comment.strip_prefix(DECLARED_TYPE_KEY)?.strip_prefix('=')
}
