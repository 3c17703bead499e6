//! Tests of what a folder says about its files: their partition values, and whether they were committed.

use std::fs;

use serde_json::json;

use crate::csv::check_table;
use crate::tables::{numbers, write};
use crate::{check_invalid, check_refused};

#[test]
fn a_folder_that_the_listing_finds_overrides_the_column_of_its_file() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().join(name);
    write(&at("t/day=2/a.parquet"), &[("Day", numbers(1..2)), ("n", numbers(10..11))]);
    write(&at("t/loose.parquet"), &[("Day", numbers(7..8)), ("n", numbers(20..21))]);
    write(&at("t/other.parquet"), &[("n", numbers(30..31))]);
    check_table(&at("t"), &["Day Int64: 2|7|NULL", "n Int64: 10|20|30"]);
    check_table(&at("t/day=*"), &["Day Int64: 2", "n Int64: 10"]);
    // As in Spark, a folder that was spelled out is no partition of the table.
    for path in ["t/day=2", "t/day=2/*", "t/day=2/a.parquet"] {
        check_table(&at(path), &["Day Int64: 1", "n Int64: 10"]);
    }
    for (name, text) in [("a.csv", "day,n\n2027-01-04,10\n"), ("a.json", r#"{"day":"2027-01-04","n":10}"#)] {
        fs::write(at("t/day=2").join(name), text).unwrap();
        check_table(&at("t/*").join(name), &["day Int64: 2", "n Int64: 10"]);
    }
}

#[test]
fn folders_that_may_be_numbers_or_labels_need_a_type() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().join(name);
    let add = |value: &str| write(&at(&format!("t/rate={value}/a.parquet")), &[("n", numbers(0..1))]);
    ["9.50", "10.25"].into_iter().for_each(add);
    check_table(&at("t"), &["n Int64: 0|0", "rate Decimal128(38, 2): 10.25|9.50"]);
    add("9.7");
    check_refused(&at("t"), &["#types=rate:VARCHAR"]);
    check_table(&at("t#types=rate:VARCHAR"), &["n Int64: 0|0|0", "rate Utf8: 10.25|9.50|9.7"]);
}

#[test]
fn only_the_files_that_databricks_has_committed_are_read() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().join("day=1").join(name);
    let name = |write: i64, task: i64| format!("part-0000{task}-tid-{write}-0b7e-1-1-c000.snappy.parquet");
    let add = |id: i64, task: i64| {
        write(&at(&name(id, task)), &[("n", numbers(id * 10 + task..id * 10 + task + 1))])
    };
    add(1, 0);
    fs::write(at("_started_1"), "").unwrap();
    check_invalid(root.path(), &["committed"]);
    check_table(&at(&name(1, 0)), &["n Int64: 10", "day Int64: 1"]);

    // The markers of writes 2 and 4 have been vacuumed. Write 3 replaced the second, and has a failed task.
    [(2, 0), (3, 0), (3, 1), (4, 0)].into_iter().for_each(|(id, task)| add(id, task));
    fs::write(at("_committed_3"), json!({"added": [name(3, 0)], "removed": [name(2, 0)]}).to_string())
        .unwrap();
    for path in [root.path().into(), at("*.parquet")] {
        check_table(&path, &["n Int64: 30|40", "day Int64: 1|1"]);
    }
    fs::write(at("_committed_1"), "{").unwrap();
    check_refused(root.path(), &["_committed_1 is not whole"]);
}
