//! What Spark's schema in JSON says about strings. Spark writes it to a Parquet footer and to a Delta log.
//!
//! A schema that cannot be parsed is ignored, as it is by Spark.

use arrow::datatypes::{DataType, Schema};
use serde_json::Value;
use tidewater_fileio::{OpenFile, Result, ScanError, ScanMemory};
use tidewater_nested::leaves;
use tidewater_parquet::Footer;
use tidewater_parquet::parts::is_within;
use tidewater_types::{Failure, ReadOptions};

use crate::DECLARED_TYPE;

/// The parts of an array and a map.
const STEPS: [&str; 3] = ["element", "key", "value"];

/// Returns the top-level columns that have a [declared type](DECLARED_TYPE), with that type.
pub(crate) fn declared_types(json: &[u8]) -> Vec<(String, String)> {
    let declared = |field: &Value| {
        Some((field["name"].as_str()?.into(), field["metadata"][DECLARED_TYPE].as_str()?.into()))
    };
    fields(&serde_json::from_slice(json).unwrap_or_default()).filter_map(declared).collect()
}

/// Returns each column or field that Spark does not compare by its bytes, with the failure of a query that uses it.
pub fn collated_columns(json: &[u8], origin: &str) -> Vec<(String, Failure)> {
    let mut found = Vec::new();
    add_collations(&serde_json::from_slice(json).unwrap_or_default(), "", &mut found);
    let refuse = |(name, collation): (String, String)| {
        let failure = Failure::invalid(format!(
            "column \"{name}\" of {origin} has the collation {collation}, under which different strings may be equal \
             or sort in another order. Tidewater compares bytes. To accept that, add #types={name}:VARCHAR to the path"
        ));
        (name, failure)
    };
    found.into_iter().map(refuse).collect()
}

/// Refuses a Parquet file that the client has not checked, if a wanted string has a collation and no stated type.
pub(crate) fn check_collations(
    file: &mut OpenFile,
    wanted: &Schema,
    options: &ReadOptions,
    budget: &ScanMemory,
) -> Result<()> {
    let has_strings = wanted.fields().iter().any(|it| leaves(it.data_type()).contains(&&DataType::Utf8));
    if !has_strings || options.csv.column_names.is_empty() {
        return Ok(());
    }
    let json = Footer::read(file, budget)?.into_spark_schema(budget)?;
    let is_within_one = |path: &str, outer: &String| is_within(&path.to_lowercase(), &outer.to_lowercase());
    let is_refused = |(path, _): &(String, Failure)| {
        wanted.fields().iter().any(|it| is_within_one(path, it.name()))
            && !options.stated_columns.iter().any(|it| is_within_one(path, it))
    };
    let refused = collated_columns(&json, "this file").into_iter().find(is_refused);
    refused.map_or(Ok(()), |(_, failure)| Err(ScanError::InvalidData(failure.message)))
}

fn fields(schema: &Value) -> impl Iterator<Item = &Value> {
    schema["fields"].as_array().into_iter().flatten()
}

fn add_collations(schema: &Value, prefix: &str, found: &mut Vec<(String, String)>) {
    for field in fields(schema) {
        let name = format!("{prefix}{}", field["name"].as_str().unwrap_or_default());
        let mut pending = vec![(String::new(), &field["type"])];
        while let Some((steps, part)) = pending.pop() {
            let path = format!("{name}{steps}");
            let Some(type_name) = part.as_str() else {
                add_collations(part, &format!("{path}."), found);
                pending.extend(
                    STEPS.iter().filter_map(|step| {
                        Some((format!("{steps}.{step}"), part.get(format!("{step}Type"))?))
                    }),
                );
                continue;
            };
            // Each string has an entry, such as `spark.UTF8_LCASE`. Its key starts with the name that the field had at the time.
            let mut entries = field["metadata"]["__COLLATIONS"].as_object().into_iter().flatten();
            let recorded = entries.find(|(key, _)| key.ends_with(&steps)).and_then(|(_, it)| it.as_str());
            let collation = recorded.or_else(|| Some(type_name.split_once(" collate ")?.1));
            let collation = collation.and_then(|it| it.rsplit('.').next());
            found.extend(
                collation.filter(|it| !it.eq_ignore_ascii_case("UTF8_BINARY")).map(|it| (path, it.into())),
            );
        }
    }
}
