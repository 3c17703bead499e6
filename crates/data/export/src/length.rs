//! Enforces the lengths of `CHAR(n)` and `VARCHAR(n)` columns, as Spark does when it writes a table.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::Field;
use tidewater_datasource::StringLength;

/// Drops the spaces beyond the column's length, and pads a `CHAR`. Any other excess is an error.
pub(crate) fn fit_to_length(column: ArrayRef, field: &Field) -> Result<ArrayRef, String> {
    let (Some(limit), Some(texts)) = (StringLength::of(field), column.as_string_opt::<i32>()) else {
        return Ok(column);
    };
    let fit = |text: &str| {
        let end = text.char_indices().nth(limit.characters).map_or(text.len(), |(at, _)| at);
        let (kept, excess) = text.split_at(end);
        if excess.bytes().any(|byte| byte != b' ') {
            return Err(format!("a value is too long for the table's {limit}"));
        }
        let padding = if limit.is_padded { limit.characters - kept.chars().count() } else { 0 };
        Ok(kept.to_owned() + &" ".repeat(padding))
    };
    Ok(Arc::new(texts.iter().map(|text| text.map(fit).transpose()).collect::<Result<StringArray, _>>()?))
}
