//! The fields of Spark's tables. Spark makes NULL of a field that it cannot read, and the parsers here know more notations than it does.
//! So a scan accepts only the fields on which both agree.

use arrow::datatypes::{DataType, TimeUnit};

use super::evidence::Syntax;
use super::values;

pub(super) const READ_OTHERWISE: &str = "is not written as Spark reads a value of its column's type";

/// `syntax` is `None` in CSV. The field is not NULL.
pub(super) fn is_read_alike(field: &[u8], syntax: Option<Syntax>, data_type: &DataType) -> bool {
    if *data_type == DataType::Utf8 {
        return true;
    }
    let Ok(text) = str::from_utf8(field) else { return *data_type == DataType::Binary && syntax.is_none() };
    let is_string = syntax == Some(Syntax::JsonString);
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let is_number = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit() || b"+-.eE".contains(&byte));
    match data_type {
        DataType::Boolean => !is_string && values::boolean(text).is_some(),
        DataType::Float32 | DataType::Float64 if ["NaN", "Infinity", "-Infinity"].contains(&text) => true,
        DataType::Float32 | DataType::Float64 => {
            !is_string && (is_number(text.trim_ascii()) || ["Inf", "-Inf"].contains(&text))
        }
        DataType::Decimal128(..) => is_number(text),
        DataType::Date32 => values::date(text).is_some(),
        DataType::Timestamp(_, zone) => {
            values::timestamp(text, TimeUnit::Microsecond, zone.is_some(), None).is_some()
        }
        // JSON has bytes in Base64.
        DataType::Binary => syntax.is_none(),
        nested if nested.is_nested() => syntax == Some(Syntax::JsonContainer),
        _ => !is_string && unsigned.bytes().all(|byte| byte.is_ascii_digit()),
    }
}
