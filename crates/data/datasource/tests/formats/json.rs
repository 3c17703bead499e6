//! Tests of JSON lines.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use tidewater_datasource::{PathOpener, resolve_table, scan_file};

use crate::csv::check_table;
use crate::csv_options::{gzip, table};
use crate::{check_invalid, check_refused, read};

#[test]
fn keys_are_columns_with_exact_types() {
    let first =
        br#"{"id": 12345678901234567890123, "zip": "010", "day": "2027-01-02", "to": {"city": "Troms\u00f8"}}

{"id": 1, "zip": "", "ok": true, "to": null, "tags": [1, "a"], "day": null}"#;
    let second = gzip(b"{\"ID\": 2, \"ratio\": 0.5}\r\n{}\r\n");
    check_table(
        &table(&[("a.jsonl", first), ("b.json.gz", &second)], "").1,
        &[
            "id Decimal128(38, 0): 12345678901234567890123|1|2|NULL",
            "zip Utf8: 010||NULL|NULL",
            "day Date32: 2027-01-02|NULL|NULL|NULL",
            r#"to Struct("city": Utf8): {city: Tromsø}|NULL|NULL|NULL"#,
            "to.city Utf8: Tromsø|NULL|NULL|NULL",
            "ok Boolean: NULL|true|NULL|NULL",
            "tags List(Utf8): NULL|[1, a]|NULL|NULL",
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
        (r#"{"n": 1}, {"n": 2}"#, "not one JSON object"),
        ("{\"n\": 1\n{\"n\": 2}\n", "not one JSON object"),
        (r#"[{"n": 1}"#, "never closed"),
        ("[1]", "not one JSON object"),
        (r#"{"n": 1.5}"#, "\"1.5\" is not a value of type Int64"),
        (&long, "too large for the memory cap"),
    ] {
        check_refused(&with_last(last, "#sample_rows=1000").1, &["a.json: line 100001", words]);
    }
}

#[test]
fn objects_are_read_however_they_are_laid_out() {
    let objects =
        Vec::from_iter((0..20_000).map(|row| format!(r#"{{"n": {row},|"s": {{"t": "}}\"{{\\"}}|}}"#)));
    let layouts = [
        ("", "", "", ""),
        ("", " ", "", ""),
        ("", "\r", "", ""),
        ("", "\n", "\n", ""),
        ("[", ",", "", "]"),
        ("[\n", ",\n", "", "\n]\n"),
    ];
    for (start, between, inside, end) in layouts {
        let text = format!("{start}{}{end}", objects.join(between).replace('|', inside));
        let rows = read(&table(&[("a.json", text.as_bytes())], "").1, 50_000);
        assert!(rows["n"].as_primitive::<Int64Type>().values().iter().copied().eq(0..20_000), "{between:?}");
        assert!(rows["s.t"].as_string::<i32>().iter().all(|text| text == Some("}\"{\\")));
    }
    check_invalid(&table(&[("a.json", b"// scans\n{}")], "").1, &["not JSON lines"]);
}

#[test]
fn numbers_may_be_in_quotes_or_not_finite() {
    let check = |text: &str, expected| check_table(&table(&[("a.json", text.as_bytes())], "").1, expected);
    check(r#"{"n": "9", "ok": "true"} {"n": 100}"#, &["n Int64: 9|100", "ok Utf8: true|NULL"]);
    check(
        "{\"x\": 1.5}\n{\"x\": NaN, \"s\": \"NaN \"}\n{\"x\": -Infinity}\n{\"x\": 2}",
        &["x Float64: 1.5|NaN|-inf|2.0", "s Utf8: NULL|NaN |NULL|NULL"],
    );
    check_refused(&table(&[("a.json", br#"{"v": "1.10"}"#)], "").1, &["in quotes", "types=v:DOUBLE"]);
}

#[test]
fn a_manifest_is_no_row() {
    let files =
        [("a.json", &br#"{"n": 1}"#[..]), ("manifest.json", br#"{"entries": []}"#), ("z.json", b"{}")];
    for options in ["", "#schema_files=2"] {
        check_refused(&table(&files, options).1, &["manifest.json", "no column in common"]);
    }
}

#[test]
fn a_deep_key_is_read_or_refused() {
    let nested = |depth: usize, is_stated: bool| {
        let line = format!("{}7{}", r#"{"a":"#.repeat(depth), "}".repeat(depth));
        let name = vec!["a"; depth].join(".");
        let options = if is_stated { format!("#types={name}:BIGINT") } else { String::new() };
        (table(&[("a.json", line.as_bytes())], &options), name)
    };
    for is_stated in [true, false] {
        let ((_folder, path), name) = nested(12, is_stated);
        let rows = read(&path, 1 << 20);
        assert_eq!(rows[&*name].as_primitive::<Int64Type>().iter().next(), Some(Some(7)));
    }
    assert_eq!(read(&nested(100, false).0.1, 1 << 20).num_rows(), 1);
    check_refused(&nested(100, true).0.1, &["a.json: line 1", "nested more than 64"]);
}

#[test]
fn only_the_last_copy_of_a_repeated_key_counts() {
    let lines = br#"{"a": {"x": 1, "y": 1}, "n": 1, "a": {"y": 2}, "n": 2}
{"a": {"x": 3}, "a": null}"#;
    check_table(
        &table(&[("a.json", lines), ("b.json", br#"{"N": 4, "N": 5}"#)], "").1,
        &[
            r#"a Struct("x": Int64, "y": Int64): {x: , y: 2}|NULL|NULL"#,
            "a.x Int64: NULL|NULL|NULL",
            "a.y Int64: 2|NULL|NULL",
            "n Int64: 2|NULL|5",
        ],
    );
}

#[test]
fn a_repeated_key_in_another_case_is_no_other_column() {
    let (_folder, path) = table(&[("a.json", br#"{"n": 1}"#), ("b.json", br#"{"N": 4, "N": 5}"#)], "");
    let mut input = resolve_table(path.to_str().unwrap()).unwrap();
    input.refuse_other_columns();
    let mut batches = scan_file(&input, input.files.get(1), 0, Arc::new(PathOpener));
    assert_eq!(batches.next().unwrap().unwrap().column(0).as_primitive::<Int64Type>().values(), &[5]);
}

#[test]
fn a_string_is_null_only_if_the_option_says_so() {
    for marker in ["NA", "None", ""] {
        // The marker is in the sample, and then beyond it.
        for rows in [2, 700_000] {
            let text = "{\"zone\": \"101\"}\n".repeat(rows) + &format!("{{\"zone\": \"{marker}\"}}\n");
            let files = [("a.json", text.as_bytes())];
            check_refused(&table(&files, "").1, &["zone", &format!("null={marker}")]);
            assert_eq!(read(&table(&files, &format!("#null={marker}")).1, 1 << 20).column(0).null_count(), 1);
        }
    }
}
