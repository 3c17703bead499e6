//! What Spark's schema in JSON says about strings. Spark writes it to a Parquet footer and to a Delta log.
//!
//! A schema that cannot be parsed is ignored, as it is by Spark.

use serde_json::Value;
use tidewater_types::Failure;

use crate::DECLARED_TYPE;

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

fn fields(schema: &Value) -> impl Iterator<Item = &Value> {
    schema["fields"].as_array().into_iter().flatten()
}

fn add_collations(schema: &Value, prefix: &str, found: &mut Vec<(String, String)>) {
    for field in fields(schema) {
        let name = format!("{prefix}{}", field["name"].as_str().unwrap_or_default());
        let Some(type_name) = field["type"].as_str() else {
            add_collations(&field["type"], &format!("{name}."), found);
            continue;
        };
        // A string has one entry, such as `spark.UTF8_LCASE`. Its key is the name that the column had at the time.
        let recorded =
            field["metadata"]["__COLLATIONS"].as_object().and_then(|it| it.values().next()?.as_str());
        let collation = recorded.or_else(|| Some(type_name.split_once(" collate ")?.1));
        let collation = collation.and_then(|it| it.rsplit('.').next());
        found.extend(
            collation.filter(|it| !it.eq_ignore_ascii_case("UTF8_BINARY")).map(|it| (name, it.into())),
        );
    }
}
