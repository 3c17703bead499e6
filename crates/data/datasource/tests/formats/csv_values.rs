//! Type inference never changes a CSV value, whether the value is in the sampled rows or after them.

use std::fs;

use arrow::array::AsArray;
use arrow::datatypes::Float64Type;
use proptest::prelude::*;

use crate::csv::check;
use crate::{check_refused, read};

/// More rows than inference reads.
const SAMPLED_ROWS: usize = 50_000;

#[track_caller]
fn check_column(values: &[&str], data_type: &str, expected: &[&str]) {
    check(&format!("v\n{}\n", values.join("\n")), &[&format!("v {data_type}: {}", expected.join("|"))]);
}

#[track_caller]
fn check_unchanged(values: &[&str], data_type: &str) {
    check_column(values, data_type, values);
}

#[test]
fn numbers_that_a_double_would_round_are_decimals() {
    check_unchanged(&["12345678901234567890123", "12345678901234567890124", "-1"], "Decimal128(38, 0)");
    check_unchanged(&["9223372036854775808", &"9".repeat(38)], "Decimal128(38, 0)");
    check_unchanged(&["-9223372036854775808", "9223372036854775807"], "Int64");
    check_unchanged(&["0.12345678901234567890", "-0.12345678901234567891"], "Decimal128(38, 20)");
    check_column(&["9007199254740993", ".5"], "Decimal128(38, 1)", &["9007199254740993.0", "0.5"]);
}

#[test]
fn decimals_may_have_exponents() {
    check_column(
        &["99.857142857142857", "0E-15", "142.714285714285714", "-1.25E-13", "1E+3"],
        "Decimal128(38, 15)",
        &[
            "99.857142857142857",
            "0.000000000000000",
            "142.714285714285714",
            "-0.000000000000125",
            "1000.000000000000000",
        ],
    );
    check_column(&["1.2345678901234567890123e5"], "Decimal128(38, 17)", &["123456.78901234567890123"]);
    let wide = "1234567890123456789012345678901234567";
    check_column(
        &[wide, "0E-50", "0e999", "0.500"],
        "Decimal128(38, 1)",
        &[&format!("{wide}.0"), "0.0", "0.0", "0.5"],
    );
}

#[test]
fn numerals_that_no_type_preserves_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.csv");
    for (values, words) in [
        (&["1e400"][..], "may be a code"),
        (&["1e+400"], "neither DOUBLE nor"),
        (&["1e-400"], "neither DOUBLE nor"),
        (&[&"1".repeat(39)], "neither DOUBLE nor"),
        (&[&"1".repeat(20), "0.1234567890123456789012"], "would change"),
        (&["NaN", "99.857142857142857123"], "would change"),
    ] {
        fs::write(&path, format!("v\n{}\n", values.join("\n"))).unwrap();
        check_refused(&path, &["column \"v\"", words]);
    }
}

#[test]
fn a_column_whose_first_rows_are_null_is_typed_by_later_ones() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.csv");
    let start = "1,,,\n".repeat(SAMPLED_ROWS);
    fs::write(&path, format!("id,number,word,nothing\n{start}2,99.5,7,\n3,142,x7,\n")).unwrap();
    let schema = read(&path, 1 << 20).schema();
    let types = Vec::from_iter(schema.fields().iter().map(|field| field.data_type().to_string()));
    assert_eq!(types, ["Int64", "Float64", "Utf8", "Utf8"]);
}

#[test]
fn nanoseconds_and_distant_years_are_kept() {
    check_unchanged(&["2027-01-01T00:00:00.123456789", "1969-12-31T23:59:59.999999999"], "Timestamp(ns)");
    check_unchanged(&["01:02:03.123456789", "01:02:03"], "Time64(ns)");
    check_column(&["1970-01-01 01:00:00.000000001+01:00"], "Timestamp(ns, \"UTC\")", &["1"]);
    check_column(
        &["1970-01-01 00:00:01 UTC", "1970-01-01 00:01Z"],
        "Timestamp(µs, \"UTC\")",
        &["1000000", "60000000"],
    );
    check_column(&["2027-01-01 00:00:00.123456000"], "Timestamp(µs)", &["2027-01-01T00:00:00.123456"]);
    check_unchanged(&["0001-01-01T00:00:00", "9999-12-31T23:59:59.999999"], "Timestamp(µs)");
}

#[test]
fn values_that_no_type_preserves_are_text() {
    for values in [
        &["007", "7"][..],
        &["00.5"],
        &["+47", "+46"],
        &["+4712345678", "4712345678"],
        &["0x1F"],
        &["1_000"],
        &["1e99999999999999999999"],
        &["-", "."],
        &["Nan", "INF"],
        &["NO"],
        &["F", "T"],
        &["yes", "true"],
        &["2027-01-1x"],
        &["23:59:60"],
        &["01:02:03.1234567891"],
    ] {
        check_unchanged(values, "Utf8");
    }
}

#[test]
fn doubles_may_be_infinite_or_not_a_number() {
    let values = ["1.5", "nan", "-Infinity", "inf", "5e-324", "0e999"];
    check_column(&values, "Float64", &["1.5", "NaN", "-inf", "inf", "5e-324", "0.0"]);
}

#[test]
fn a_later_value_that_its_type_would_change_fails_the_scan() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("late.csv");
    let line = format!("late.csv: line {}", SAMPLED_ROWS + 2);
    for (sampled, later_values) in [
        ("7", &["007", "-007", "+7", "0x7", "9223372036854775808"][..]),
        ("1.5", &["007", "+1.5", "9007199254740993", "0.12345678901234567890", "1e400", "1e-400"]),
        ("12345678901234567890123", &["1.5", "007"]),
        ("0.12345678901234567890", &["0.123456789012345678901", "1234567890123456789"]),
        ("true", &["T", "no"]),
        ("2027-01-01", &["2027-01-1x", "2027-01-01 10:00:00"]),
        ("01:02:03", &["01:02:03.0000001", "01:02:60"]),
        ("2027-01-01 00:00:00", &["2027-01-01 00:00:00.000000001", "2027-01-01 00:00:00+01:00"]),
        ("2027-01-01 00:00:00Z", &["2027-01-01 00:00:00.0000001Z", "2016-12-31 23:59:60Z"]),
    ] {
        let start = format!("v\n{}", format!("{sampled}\n").repeat(SAMPLED_ROWS));
        for value in later_values {
            fs::write(&path, format!("{start}{value}\n")).unwrap();
            check_refused(
                &path.with_extension("csv#sample_rows=1000"),
                &[&line, "column \"v\"", &format!("{value:?}")],
            );
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(50))]

    #[test]
    fn every_usual_way_to_print_a_double_reads_back_as_that_double(
        doubles in prop::collection::vec(any::<f64>(), 200),
        singles in prop::collection::vec(-1e6f32..1e6, 200),
    ) {
        let values: Vec<f64> = doubles.into_iter().chain(singles.into_iter().map(f64::from)).collect();
        let line = |value: &f64| format!("{value:?},{value},{value:.16e},{value:.18E}\n");
        let lines: String = values.iter().map(line).collect();
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("a.csv"), format!("shortest,plain,c,numpy\n{lines}")).unwrap();
        for column in read(folder.path(), 1 << 20).columns() {
            prop_assert_eq!(&column.as_primitive::<Float64Type>().values()[..], &values[..]);
        }
    }
}
