//! The type that a column of sums declares, although it is stored with 38 digits. Without it, a number beside the column
//! would lose its decimal places.
//!
//! Delta keeps it in the column's metadata. Iceberg has none, so there it ends the column's comment.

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

/// Joins a column's own comment and its declared type.
pub(crate) fn as_comment(text: Option<&str>, declared: Option<&str>) -> Option<String> {
    let parts =
        text.map(String::from).into_iter().chain(declared.map(|it| format!("{DECLARED_TYPE_KEY}={it}")));
    parts.reduce(|text, declared| format!("{text} {declared}"))
}

/// The inverse of [`as_comment`].
pub(crate) fn in_comment(comment: &str) -> (Option<&str>, Option<&str>) {
    match comment.rsplit_once(&format!("{DECLARED_TYPE_KEY}=")) {
        Some((text, declared)) => (text.strip_suffix(' '), Some(declared)),
        None => (Some(comment), None),
    }
}
