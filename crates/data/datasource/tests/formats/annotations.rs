//! Tests of the types that Parquet's own schema lacks or the engine cannot hold.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray, StructArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimeUnit};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::file::metadata::KeyValue;
use serde_json::{Value, json};

use crate::check_refused;
use crate::csv::check_table;
use crate::tables::{numbers, write};

/// Writes the column `c` as another library than Arrow's Rust one would.
fn write_foreign(path: &Path, column: ArrayRef, spark_schema: Option<Value>) {
    let rows = RecordBatch::try_from_iter([("c", column)]).unwrap();
    let options = ArrowWriterOptions::new().with_schema_root("schema".into());
    let mut writer =
        ArrowWriter::try_new_with_options(File::create(path).unwrap(), rows.schema(), options).unwrap();
    if let Some(schema) = spark_schema {
        writer.append_key_value_metadata(KeyValue::new(
            "org.apache.spark.sql.parquet.row.metadata".into(),
            schema.to_string(),
        ));
    }
    writer.write(&rows).unwrap();
    writer.close().unwrap();
}

#[test]
fn durations_in_two_units_are_never_read_as_numbers() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().join(name);
    let add =
        |name, unit| write_foreign(&at(name), cast(&numbers(2..3), &DataType::Duration(unit)).unwrap(), None);
    add("a.parquet", TimeUnit::Second);
    add("c.parquet", TimeUnit::Second);
    check_table(&at("*"), &["c Int64: 2|2"]);
    add("b.parquet", TimeUnit::Millisecond);
    check_table(&at("*"), &["c Duration(ms): PT2S|PT0.002S|PT2S"]);
    for path in ["*#schema_files=2", "*#types=c:BIGINT"] {
        check_refused(&at(path), &["another unit"]);
    }
}

#[test]
fn a_column_with_a_collation_is_read_only_under_a_stated_type() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().join(name);
    let text = || Arc::new(StringArray::from(vec!["Oslo"])) as ArrayRef;
    let schema = |collation: &str| json!({"fields": [{"name": "c", "type": "string", "metadata": {"__COLLATIONS": {"c": collation}}}]});
    write_foreign(&at("a.parquet"), text(), Some(schema("spark.UTF8_BINARY")));
    check_table(&at("*"), &["c Utf8: Oslo"]);
    write_foreign(&at("b.parquet"), text(), Some(schema("icu.UNICODE_CI")));
    check_refused(&at("*"), &["b.parquet has the collation UNICODE_CI", "#types=c:VARCHAR"]);
    check_table(&at("*#types=c:VARCHAR"), &["c Utf8: Oslo|Oslo"]);

    let nested = json!({"fields": [{"name": "c", "type": schema("spark.UTF8_LCASE")}]});
    write_foreign(
        &at("s.parquet"),
        Arc::new(StructArray::try_from(vec![("c", text())]).unwrap()),
        Some(nested),
    );
    check_refused(&at("s.parquet"), &["\"c.c\"", "UTF8_LCASE"]);
}

#[test]
fn a_decimal_of_over_38_digits_is_read_under_a_type_that_holds_its_values() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().join(name);
    let values = StringArray::from(vec![Some("-123456789012.25"), None, Some("9")]);
    write(&at("a.parquet"), &[("c", cast(&values, &DataType::Decimal256(76, 38)).unwrap())]);
    check_table(&at("*#types=c:DECIMAL(20,2)"), &["c Decimal128(20, 2): -123456789012.25|NULL|9.00"]);
    check_refused(&at("*"), &["76 digits", "#types=c:"]);
    for path in ["*#types=c:DECIMAL(20,1)", "*#types=c:DECIMAL(9,2)", "*#types=c:BIGINT"] {
        check_refused(&at(path), &["cannot hold exactly"]);
    }
}
