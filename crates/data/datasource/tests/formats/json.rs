//! Tests of JSON lines.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;

use crate::csv::check_table;
use crate::csv_options::{gzip, table};
use crate::{check_invalid, check_refused, read};

#[test]
fn keys_are_columns_with_exact_types() {
    let first =
        br#"{"id": 12345678901234567890123, "zip": "10", "day": "2027-01-02", "to": {"city": "Troms\u00f8"}}

{"id": 1, "zip": "", "ok": true, "to": null, "tags": [1, "a"], "day": null}"#;
    let second = gzip(b"{\"ID\": 2, \"ratio\": 0.5}\r\n{}\r\n");
    check_table(
        &table(&[("a.jsonl", first), ("b.json.gz", &second)], "").1,
        &[
            "id Decimal128(38, 0): 12345678901234567890123|1|2|NULL",
            "zip Utf8: 10||NULL|NULL",
            "day Date32: 2027-01-02|NULL|NULL|NULL",
            r#"to Utf8: {"city": "Troms\u00f8"}|NULL|NULL|NULL"#,
            "to.city Utf8: Tromsø|NULL|NULL|NULL",
            "ok Boolean: NULL|true|NULL|NULL",
            r#"tags Utf8: NULL|[1, "a"]|NULL|NULL"#,
            "ratio Float64: NULL|NULL|0.5|NULL",
        ],
    );
}

#[test]
fn every_line_is_read_once_and_a_bad_one_is_named() {
    let lines: String = (0..100_000).map(|row| format!("{{\"n\": {row}, \"s\": \"a\\nb\"}}\n")).collect();
    let with_last = |last: &str, options| table(&[("a.json", format!("{lines}{last}").as_bytes())], options);
    let rows = read(&with_last(r#"{"n": 100000, "late": 7}"#, "#types=late:INT").1, 77_777);
    assert!(rows.column(0).as_primitive::<Int64Type>().values().iter().copied().eq(0..=100_000));
    assert_eq!(rows.column_by_name("late").unwrap().null_count(), 100_000);
    let long = format!("{{\"s\": \"{}\"}}", "x".repeat(9 << 20));
    for (last, words) in [
        (r#"{"n": 1"#, "not one JSON object"),
        (r#"{"n": 1} {"n": 2}"#, "not one JSON object"),
        ("[1]", "not one JSON object"),
        (r#"{"n": 1.5}"#, "\"1.5\" is not a value of type Int64"),
        (&long, "too large for the memory cap"),
    ] {
        check_refused(&with_last(last, "").1, &["a.json: line 100001", words]);
    }
    check_invalid(&table(&[("a.json", b"[\n{\"n\": 1}\n]")], "").1, &["a JSON array"]);
}
