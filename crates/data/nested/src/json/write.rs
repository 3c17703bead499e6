//! Nested values as JSON text. The caller says how a leaf is written, because printing and `to_json` differ in that.

use std::fmt::Write;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, StringBuilder};
use arrow::datatypes::DataType;
use arrow::error::Result;

use crate::{Lists, fields_of};

pub struct JsonWriter<'a> {
    /// Gives the values of a leaf as plain text.
    pub leaf: &'a dyn Fn(&ArrayRef) -> Result<StringArray>,
    pub omits_null_fields: bool,
}

impl JsonWriter<'_> {
    /// The result is NULL where the array is. A map becomes an object, whose keys are strings.
    pub fn write(&self, array: &ArrayRef) -> Result<StringArray> {
        Ok(match array.data_type() {
            DataType::List(_) => {
                let lists = Lists::of(array)?;
                let elements = self.write(&lists.elements)?;
                each_row(array, |row, out| {
                    join(out, "[]", lists.range(row), |at, out| out.push_str(or_null(&elements, at)))
                })
            }
            DataType::Map(..) => {
                let maps = Lists::of(array)?;
                let keys = self.write(maps.elements.as_struct().column(0))?;
                let values = self.write(maps.elements.as_struct().column(1))?;
                let entry = |at: usize, out: &mut String| {
                    let key = keys.value(at);
                    if key.starts_with('"') {
                        out.push_str(key)
                    } else {
                        quote(key, out)
                    }
                    out.extend([":", or_null(&values, at)]);
                };
                each_row(array, |row, out| join(out, "{}", maps.range(row), entry))
            }
            DataType::Struct(fields) => {
                let values = fields_of(array.as_struct())?
                    .iter()
                    .map(|it| self.write(it))
                    .collect::<Result<Vec<_>>>()?;
                each_row(array, |row, out| {
                    let written =
                        fields.iter().zip(&values).filter(|it| !self.omits_null_fields || it.1.is_valid(row));
                    join(out, "{}", written, |(field, values), out| {
                        quote(field.name(), out);
                        out.extend([":", or_null(values, row)]);
                    })
                })
            }
            leaf => {
                let texts = (self.leaf)(array)?;
                // JSON has no NaN or infinity, so those are strings.
                let is_bare = |text: &str| {
                    *leaf == DataType::Boolean
                        || leaf.is_numeric() && text.ends_with(|it: char| it.is_ascii_digit())
                };
                each_row(array, |row, out| match texts.value(row) {
                    text if is_bare(text) => out.push_str(text),
                    text => quote(text, out),
                })
            }
        })
    }
}

fn or_null(texts: &StringArray, row: usize) -> &str {
    if texts.is_valid(row) { texts.value(row) } else { "null" }
}

fn quote(text: &str, out: &mut String) {
    match text.bytes().any(|byte| byte < b' ' || byte == b'"' || byte == b'\\') {
        true => write!(out, "{}", serde_json::Value::from(text)).expect("a string can be written to"),
        false => out.extend(["\"", text, "\""]),
    }
}

fn join<T>(out: &mut String, brackets: &str, items: impl Iterator<Item = T>, write: impl Fn(T, &mut String)) {
    out.push_str(&brackets[..1]);
    for (at, item) in items.enumerate() {
        out.push_str(if at > 0 { "," } else { "" });
        write(item, out);
    }
    out.push_str(&brackets[1..]);
}

fn each_row(array: &ArrayRef, write: impl Fn(usize, &mut String)) -> StringArray {
    let nulls = array.logical_nulls();
    let mut texts = StringBuilder::with_capacity(array.len(), 0);
    let mut text = String::new();
    for row in 0..array.len() {
        text.clear();
        let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        texts.append_option(is_valid.then(|| write(row, &mut text)).map(|()| &text));
    }
    texts.finish()
}
