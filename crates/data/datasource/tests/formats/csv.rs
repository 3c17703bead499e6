//! Tests of CSV type inference, quirks, invalid lines and split points.

use std::fs;
use std::path::Path;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef};
use arrow::util::display::array_value_to_string;
use proptest::prelude::*;

use crate::{check_refused, read};

/// Reads the text as CSV, and compares each column with `name type: values`.
#[track_caller]
pub fn check(text: &str, expected: &[&str]) {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("a.csv"), text).unwrap();
    check_table(folder.path(), expected);
}

/// Reads a table, and compares each column with `name type: values`.
#[track_caller]
pub fn check_table(path: &Path, expected: &[&str]) {
    let rows = read(path, 1 << 20);
    let schema = rows.schema();
    let show = |(field, column): (&FieldRef, &ArrayRef)| {
        let column = match field.data_type() {
            DataType::Timestamp(_, Some(_)) => &cast(column, &DataType::Int64).unwrap(),
            _ => column,
        };
        let value = |row| {
            if column.is_null(row) { "NULL".into() } else { array_value_to_string(column, row).unwrap() }
        };
        let values: Vec<String> = (0..column.len()).map(value).collect();
        format!("{} {}: {}", field.name(), field.data_type(), values.join("|"))
    };
    assert_eq!(schema.fields().iter().zip(rows.columns()).map(show).collect::<Vec<_>>(), expected);
}

#[test]
fn infers_the_common_types() {
    check(
        "a,b,c\n1,1,true\n -2 ,2.5e1,FALSE\n3,,\n",
        &["a Int64: 1|-2|3", "b Float64: 1.0|25.0|NULL", "c Boolean: true|false|NULL"],
    );
    check(
        "zip,none,mixed\n007,,1\n10,\"\",x1\n",
        &["zip Utf8: 007|10", "none Utf8: NULL|NULL", "mixed Utf8: 1|x1"],
    );
    check("d,t\n2027-01-02,03:04:05\n", &["d Date32: 2027-01-02", "t Time64(µs): 03:04:05"]);
    check(
        "at\n2027-01-02\n2027-01-02 03:04\n2027-01-02T03:04:05.5\n",
        &["at Timestamp(µs): 2027-01-02T00:00:00|2027-01-02T03:04:00|2027-01-02T03:04:05.500"],
    );
    check(
        "at\n1970-01-01 01:00:01+01\n1970-01-01T00:00:02Z\n",
        &["at Timestamp(µs, \"UTC\"): 1000000|2000000"],
    );
}

#[test]
fn takes_the_quirks_of_real_files() {
    check(
        "\u{FEFF}\"a\",b\r\n\"x\r\n\"\"y\"\"\",5\" disk\r\n\r\nz,",
        &["a Utf8: x\r\n\"y\"|z", "b Utf8: 5\" disk|NULL"],
    );
    check("a\r\n1\r\n\r\n2\r\n", &["a Int64: 1|NULL|2"]);
    check("a,a,\n", &["a Utf8: ", "a_1 Utf8: ", "column2 Utf8: "]);
    check("", &[]);
}

#[test]
fn a_bad_line_is_named_even_in_a_later_split() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("bad.csv");
    let check_last = |last: &[u8], words: &[&str]| {
        fs::write(&path, [b"n,note\n", &b"1,\"two\nlines\"\n".repeat(200_000)[..], last].concat()).unwrap();
        check_refused(
            &path.with_extension("csv#sample_rows=1000"),
            &[&["bad.csv: line 400002"], words].concat(),
        );
    };
    check_last(b"1,2,3\n", &["it has 3 fields, but the header has 2"]);
    check_last(b"1\n", &["it has 1 field,"]);
    check_last(b"1.5,x\n", &["column \"n\"", "\"1.5\" is not a value of type Int64"]);
    check_last(b"1,\xFF\n", &["column \"note\""]);
    check_last(b"1,\"never\nclosed", &["never closed"]);
    check_last(&[b"1,", &vec![b'x'; 9 << 20][..]].concat(), &["too large for the memory cap"]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn split_points_fall_only_between_records(
        fields in prop::collection::vec(["[x\",\n\r]{0,9}", "x[x\"]{0,4}"], 1..60),
        ending in "\n|\r\n",
        split_size in 1u64..200,
    ) {
        let folder = tempfile::tempdir().unwrap();
        let line = |[quoted, bare]: &[String; 2]| format!("\"{}\",{bare}{ending}", quoted.replace('"', "\"\""));
        let lines: String = fields.iter().map(line).collect();
        fs::write(folder.path().join("a.csv"), format!("\"a\n\",b{ending}{lines}")).unwrap();
        let rows = read(folder.path(), split_size);
        let column = |index: usize| rows.column(index).as_string::<i32>().iter().map(|text| text.unwrap_or("").to_owned());
        prop_assert_eq!(column(0).zip(column(1)).map(Into::into).collect::<Vec<[String; 2]>>(), fields);
    }
}
