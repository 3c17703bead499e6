//! Tests of tables whose files have different schemas, of struct fields, and of explicit lists of files.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::NullBuffer;
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Field, Int64Type, TimeUnit};
use serde_json::json;
use tidewater_datasource::{PathOpener, build_input, cast_to_schema, resolve_table, scan, scan_file};
use tidewater_types::{ByteCount, ColumnUses, InputFile, InputSplits};

use crate::csv::check_table;
use crate::tables::{numbers, write};
use crate::{MEMORY, check_invalid, check_refused};

fn value(text: &str, data_type: &DataType) -> ArrayRef {
    cast(&StringArray::from(vec![text]), data_type).unwrap()
}

/// Reads one column, and skips the row groups for which `may_match` is false.
fn read_column(path: &Path, name: &str, may_match: fn(&[Option<ArrayRef>]) -> bool) -> ArrayRef {
    let table = resolve_table(path.to_str().unwrap()).unwrap();
    let column = Arc::new(table.schema.project(&[table.schema.index_of(name).unwrap()]).unwrap());
    table.check_columns(&column, &PathOpener).unwrap();
    let input = build_input(&table, ByteCount::mib(1024), &PathOpener).unwrap();
    let batches =
        scan(&input, InputSplits::new(&input).get(&input, 0), column.clone(), MEMORY, Arc::new(PathOpener));
    let arrays = batches.with_pruning(Box::new(may_match));
    let arrays =
        Vec::from_iter(arrays.map(|it| cast_to_schema(&it.unwrap(), &column).unwrap().column(0).clone()));
    concat(&Vec::from_iter(arrays.iter().map(AsRef::as_ref))).unwrap()
}

#[test]
fn columns_are_matched_by_name_and_missing_ones_are_null() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    write(
        &at("a.parquet"),
        &[("m", Arc::new(NullArray::new(1))), ("n", numbers(0..1)), ("old", numbers(5..6))],
    );
    write(&at("b.parquet"), &[("new", numbers(9..10)), ("N", numbers(1..2)), ("m", numbers(7..8))]);
    check_table(
        folder.path(),
        &["m Int64: NULL|7", "n Int64: 0|1", "old Int64: 5|NULL", "new Int64: NULL|9"],
    );

    write(&at("a.parquet"), &[("n", numbers(0..1)), ("N", numbers(5..6))]);
    check_table(folder.path(), &["n Int64: 0|NULL", "N Int64: 5|1", "new Int64: NULL|9", "m Int64: NULL|7"]);

    fs::write(at("a.csv"), "n,old\n1,x\n").unwrap();
    fs::write(at("b.csv"), "new,N\n2027-01-01,2.5\n").unwrap();
    check_table(&at("*.csv"), &["n Float64: 1.0|2.5", "old Utf8: x|NULL", "new Date32: NULL|2027-01-01"]);
}

#[test]
fn types_are_widened_without_loss() {
    use DataType::*;
    let (millis, micros) = (Timestamp(TimeUnit::Millisecond, None), Timestamp(TimeUnit::Microsecond, None));
    let folder = tempfile::tempdir().unwrap();
    for (first, second, common) in [
        (("-128", Int8), ("9223372036854775807", Int64), Int64),
        (("4294967295", UInt32), ("-1", Int8), Int64),
        (("18446744073709551615", UInt64), ("-1", Int32), Decimal128(20, 0)),
        (("0.25", Float32), ("0.1", Float64), Float64),
        (("9007199254740992", Int64), ("0.5", Float64), Float64),
        (("9999999.99", Decimal128(9, 2)), ("0.00001", Decimal128(12, 5)), Decimal128(12, 5)),
        (("-2147483648", Int32), ("0.01", Decimal128(20, 2)), Decimal128(20, 2)),
        (("0001-01-01T00:00:00.001", millis), ("2027-01-01T00:00:00.000001", micros.clone()), micros.clone()),
        (("2027-01-01", Date32), ("2027-01-01T06:00:00", micros.clone()), micros),
    ] {
        let expected = concat(&[&value(first.0, &common), &value(second.0, &common)]).unwrap();
        write(&folder.path().join("a.parquet"), &[("v", value(first.0, &first.1))]);
        write(&folder.path().join("b.parquet"), &[("v", value(second.0, &second.1))]);
        assert_eq!(&read_column(folder.path(), "v", |_| true), &expected);
        // Statistics are converted too, and each row group's bounds start with its only value.
        let has_table_type = |bounds: &[Option<ArrayRef>]| {
            bounds[0]
                .as_ref()
                .is_some_and(|it| !matches!(it.data_type(), Int8 | Int32 | UInt32 | Float32 | Date32))
        };
        assert_eq!(&read_column(folder.path(), "v", has_table_type), &expected);
    }
    write(&folder.path().join("a.parquet"), &[("v", value("9007199254740993", &Int64))]);
    write(&folder.path().join("b.parquet"), &[("v", value("0.5", &Float64))]);
    check_refused(folder.path(), &["a.parquet", "column \"v\"", "cannot hold exactly"]);
}

#[test]
fn a_conflict_fails_only_the_queries_that_use_the_column() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    let instant = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    let local = DataType::Timestamp(TimeUnit::Microsecond, None);
    for (first, second) in
        [(DataType::Int64, DataType::Utf8), (instant, local), (DataType::Float64, DataType::Decimal128(9, 2))]
    {
        for (name, data_type) in [("a", &first), ("b", &second), ("c", &first)] {
            write(
                &at(&format!("{name}.parquet")),
                &[("n", numbers(0..1)), ("v", cast(&numbers(0..1), data_type).unwrap())],
            );
        }
        check_refused(
            folder.path(),
            &[&format!("\"v\" is {first} in"), &format!("a.parquet, but {second} in"), "b.parquet"],
        );
        assert_eq!(read_column(folder.path(), "n", |_| true).len(), 3);
        // A worker finds the conflict if the client has not looked at that file.
        check_refused(&at("#schema_files=2"), &["b.parquet", "column \"v\"", "disagree"]);
    }
}

#[test]
fn the_fields_of_structs_are_columns() {
    const ROWS: i64 = 60_000;
    let folder = tempfile::tempdir().unwrap();
    let wrap = |name: &str, values: ArrayRef, null_every: i64| -> ArrayRef {
        let fields = vec![Field::new(name, values.data_type().clone(), true)].into();
        let nulls = NullBuffer::from_iter((0..ROWS).map(|row| row % null_every != 0 || row > ROWS / 2));
        Arc::new(StructArray::new(fields, vec![values], Some(nulls)))
    };
    let codes: Int64Array = (0..ROWS).map(|row| (row % 7 != 0).then_some(row)).collect();
    let address = wrap("city", wrap("code", Arc::new(codes), 5), 3);
    write(&folder.path().join("a.parquet"), &[("address", address), ("n", numbers(0..ROWS))]);
    write(&folder.path().join("b.parquet"), &[("n", numbers(0..1))]);
    let is_valid = |row: &i64| row % 7 != 0 && (*row > ROWS / 2 || (row % 5 != 0 && row % 3 != 0));
    let expected: Int64Array = (0..ROWS).map(|row| Some(row).filter(is_valid)).chain([None]).collect();
    assert!(*read_column(folder.path(), "address.city.code", |_| true) == expected);
}

#[test]
fn an_explicit_list_gives_the_files_and_their_partition_values() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    for name in ["day=ignored/_a", "b", "unlisted"] {
        write(&at(name), &[("n", numbers(1..2)), ("rate", numbers(0..1))]);
    }
    let list = |document: serde_json::Value| {
        fs::write(at("list.json"), document.to_string()).unwrap();
        std::path::PathBuf::from(format!("@{}", at("list.json").display()))
    };
    let mut document = json!({
        "partition_columns": [{"name": "day", "type": "DATE"}, {"name": "rate", "type": "DECIMAL(4,2)"}],
        "files": [
            {"path": at("day=ignored/_a"), "partition_values": {"day": "2027-01-01", "rate": "1.5"}},
            {"path": at("b"), "partition_values": {"day": null, "rate": 2}},
        ],
    });
    let partitions = ["day Date32: 2027-01-01|NULL", "rate Decimal128(4, 2): 1.50|2.00"];
    check_table(&list(document.clone()), &[&["n Int64: 1|1"], &partitions[..]].concat());
    document["columns"] = json!([{"name": "N", "type": "INT"}, {"name": "added", "type": "STRING"}]);
    check_table(
        &list(document.clone()),
        &[&["N Int32: 1|1", "added Utf8: NULL|NULL"], &partitions[..]].concat(),
    );

    document["files"][1]["size"] = json!(1);
    check_refused(&list(document.clone()), &["has changed since it was listed"]);
    document["files"][1] = json!({"path": at("b")});
    check_invalid(&list(document.clone()), &["as its value of day"]);
    document["files"][1] = document["files"][0].clone();
    check_invalid(&list(document), &["twice"]);
}

#[test]
fn an_explicit_list_may_not_reach_a_file_by_two_paths() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    write(&at("day/a.parquet"), &[("n", numbers(1..2))]);
    std::os::unix::fs::symlink("day", at("latest")).unwrap();
    let check = |paths: [String; 2]| {
        let list = json!({"files": paths.map(|path| json!({"path": path}))});
        fs::write(at("list.json"), list.to_string()).unwrap();
        check_invalid(Path::new(&format!("@{}", at("list.json").display())), &["a.parquet", "count twice"]);
    };
    for other in ["day/./a.parquet", "day//a.parquet", "day/../day/a.parquet", "latest/a.parquet"] {
        check(["day/a.parquet", other].map(|name| at(name).display().to_string()));
    }
}

#[test]
fn an_explicit_list_does_not_show_whether_a_file_outside_the_allowed_paths_exists() {
    use tidewater_datasource::{AllowedPaths, TableSpec, open_files};
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name).display().to_string();
    fs::create_dir(at("allowed")).unwrap();
    let allowed = AllowedPaths::only(&[at("allowed")]).unwrap();
    let list = json!({"files": [{"path": at("secret")}, {"path": at("./secret")}]});
    fs::write(at("allowed/list.json"), list.to_string()).unwrap();
    let refusal = || {
        let spec = TableSpec::parse(&format!("@{}", at("allowed/list.json"))).unwrap();
        open_files(spec, &allowed, &PathOpener).unwrap_err().message.replace("/./", "/")
    };
    let if_absent = refusal();
    fs::write(at("secret"), "").unwrap();
    assert_eq!(refusal(), if_absent);
}

#[test]
fn a_folder_overrides_a_column_of_its_name_in_any_alphabet() {
    let folder = tempfile::tempdir().unwrap();
    write(&folder.path().join("år=1/a.parquet"), &[("n", numbers(0..1)), ("År", numbers(7..8))]);
    write(&folder.path().join("år=2/a.parquet"), &[("n", numbers(1..2))]);
    check_table(folder.path(), &["n Int64: 0|1", "År Int64: 1|2"]);
}

#[test]
fn a_folder_gives_its_value_to_a_file_that_lacks_the_column() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    write(&at("day=01/a.parquet"), &[("n", numbers(0..1))]);
    write(&at("day=2/a.parquet"), &[("n", numbers(1..2)), ("Day", numbers(7..8))]);
    write(&at("day=__HIVE_DEFAULT_PARTITION__/a.parquet"), &[("n", numbers(2..3))]);
    check_table(&at("*/*.parquet"), &["n Int64: 0|1|2", "Day Int64: 1|2|NULL"]);
    let is_first = |bounds: &[Option<ArrayRef>]| bounds[0] == Some(numbers(1..2));
    assert_eq!(&read_column(&at("*/*.parquet"), "Day", is_first), &numbers(1..2));

    fs::write(at("day=01/a.csv"), "n,m\n0,0\n").unwrap();
    fs::write(at("day=2/a.csv"), "n,day\n1,7\n2,\n").unwrap();
    check_table(&at("*/*.csv"), &["n Int64: 0|1|2", "m Int64: 0|NULL|NULL", "day Int64: 1|2|2"]);
    fs::write(at("day=01/a.json"), "{\"n\": 0}").unwrap();
    fs::write(at("day=2/a.json"), "{\"n\": 1, \"day\": 7}\n{\"n\": 2, \"day\": null}").unwrap();
    check_table(&at("*/*.json"), &["n Int64: 0|1|2", "day Int64: 1|2|2"]);

    write(&at("day=2/a.parquet"), &[("n", numbers(1..2)), ("day", Arc::new(NullArray::new(1)))]);
    check_table(&at("*/*.parquet"), &["n Int64: 0|1|2", "day Utf8: 01|2|NULL"]);
    write(&at("day=2/a.parquet"), &[("n", numbers(1..2)), ("day", value("2027-01-02", &DataType::Date32))]);
    check_table(&at("*/*.parquet"), &["n Int64: 0|1|2", "day Utf8: 01|2|NULL"]);

    // A folder that the path spells out gives only a default.
    write(&at("day=2/b.parquet"), &[("n", numbers(3..4))]);
    check_refused(&at("day=2/*.parquet"), &["b.parquet", "partition value \"2\" is not of type Date32"]);
    write(&at("day=2/a.parquet"), &[("n", numbers(1..2)), ("day", numbers(7..8))]);
    check_table(&at("day=2/*.parquet"), &["n Int64: 1|3", "day Int64: 7|2"]);
    for (suffix, text) in [("csv", "n\n3\n"), ("json", "{\"n\": 3}")] {
        fs::write(at(&format!("day=2/b.{suffix}")), text).unwrap();
        check_table(&at(&format!("day=2/*.{suffix}")), &["n Int64: 1|2|3", "day Int64: 7|NULL|2"]);
    }
}

#[test]
fn two_spellings_in_one_file_affect_no_other_column() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    write(&at("a.parquet"), &[("n", numbers(0..1)), ("x", numbers(5..6)), ("X", numbers(6..7))]);
    write(&at("b.parquet"), &[("N", numbers(1..2)), ("X", numbers(7..8))]);
    fs::write(at("a.csv"), "n,x,X\n0,5,6\n").unwrap();
    fs::write(at("b.csv"), "N,X\n1,7\n").unwrap();
    fs::write(at("a.json"), r#"{"n": 0, "x": 5, "X": 6}"#).unwrap();
    fs::write(at("b.json"), r#"{"N": 1, "X": 7}"#).unwrap();
    for files in ["*.parquet", "*.csv", "*.json"] {
        check_table(&at(files), &["n Int64: 0|1", "x Int64: 5|NULL", "X Int64: 6|7"]);
    }
    check_table(&at("*.parquet#schema_files=1"), &["n Int64: 0|1", "x Int64: 5|NULL", "X Int64: 6|7"]);

    fs::write(at("a.json"), r#"{"n": 0}"#).unwrap();
    fs::write(at("b.json"), [r#"{"n": 1, "n": 2}"#, r#"{"N": 3}"#].join("\n")).unwrap();
    check_table(&at("*.json#schema_files=1"), &["n Int64: 0|2|3"]);
    for both in [r#"{"n": 1, "N": 9}"#, r#"{"N": 9, "n": 2}"#] {
        fs::write(at("b.json"), both).unwrap();
        check_refused(&at("*.json#schema_files=1"), &["b.json", "has both", "schema_files=all"]);
    }
}

#[test]
fn a_file_of_another_table_is_refused_even_if_the_client_has_not_seen_it() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    write(&at("a.parquet"), &[("n", numbers(0..1)), ("m", numbers(0..1))]);
    write(&at("b.parquet"), &[("other", numbers(0..1)), ("M", numbers(0..1))]);
    assert_eq!(read_column(&at("#schema_files=1"), "n", |_| true).len(), 2);
    write(&at("b.parquet"), &[("other", numbers(0..1))]);
    check_refused(&at("#schema_files=1"), &["b.parquet", "no column in common"]);
}

#[test]
fn a_field_cannot_be_read_if_its_struct_is_something_else_in_another_file() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    let read_field = |path: &str| {
        let mut table = resolve_table(at(path).to_str().unwrap()).unwrap();
        table.schema = Arc::new(table.schema.project(&[table.schema.index_of("s.x").unwrap()]).unwrap());
        table.check_columns(&table.schema, &PathOpener).map_err(|failure| failure.message)?;
        let scan = |file: InputFile| scan_file(&table, file, MEMORY, Arc::new(PathOpener));
        table.files.iter().flat_map(scan).try_for_each(|batch| batch.map(drop).map_err(|it| it.to_string()))
    };
    let with_field = StructArray::try_from(vec![("x", numbers(0..1))]).unwrap();
    let list = ListArray::from_iter_primitive::<Int64Type, _, _>([Some([Some(1)])]);
    write(&at("a.parquet"), &[("s", Arc::new(with_field))]);
    for other in [Arc::new(list), value("{}", &DataType::Utf8)] {
        write(&at("b.parquet"), &[("s", other)]);
        for path in ["", "#schema_files=1", "#types=s.x:BIGINT"] {
            let message = read_field(path).unwrap_err();
            assert!(message.contains("disagree") && message.contains("b.parquet"), "{message}");
        }
    }
    write(&at("a.parquet"), &[("s", numbers(0..1)), ("s.x", numbers(0..1))]);
    assert_eq!([read_field(""), read_field("#schema_files=1")], [Ok(()), Ok(())]);

    // No file has a struct, but a worker cannot know that.
    write(&at("a.parquet"), &[("n", numbers(0..1)), ("s.x", numbers(0..1))]);
    write(&at("b.parquet"), &[("n", numbers(0..1)), ("s", numbers(0..1))]);
    let message = read_field("#schema_files=1").unwrap_err();
    assert!(message.contains("with a dot in its name, add #schema_files=all"), "{message}");
    assert_eq!(read_field("#schema_files=all"), Ok(()));
}

#[test]
fn a_column_with_a_dot_in_its_name_is_not_taken_for_a_field() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    let read = |path: &str, name: &str| {
        let mut table = resolve_table(at(path).to_str().unwrap()).unwrap();
        table.schema = Arc::new(table.schema.project(&[table.schema.index_of(name).unwrap()]).unwrap());
        table.settle_doubts(&ColumnUses::of_copy(&[name.into()]));
        table.check_columns(&table.schema, &PathOpener).map_err(|failure| failure.message)?;
        let scan = |file: InputFile| scan_file(&table, file, MEMORY, Arc::new(PathOpener));
        table.files.iter().flat_map(scan).try_for_each(|batch| batch.map(drop).map_err(|it| it.to_string()))
    };
    let check = |path: &str| {
        let message = read(path, "s.x").unwrap_err();
        assert!(message.contains("both a field") && message.contains("s.x"), "{path}: {message}");
        assert_eq!(read(path, "s.y"), Ok(()), "{path}");
    };
    let fields: ArrayRef =
        Arc::new(StructArray::try_from(vec![("x", numbers(0..1)), ("y", numbers(0..1))]).unwrap());
    write(&at("a.parquet"), &[("s", fields.clone())]);
    for column in ["s.x", "S.x"] {
        write(&at("b.parquet"), &[(column, numbers(1..2)), ("s", fields.clone())]);
        check("*.parquet");
        check("*.parquet#schema_files=1");
    }
    check("b.parquet");
    write(&at("a.parquet"), &[("n", numbers(0..1)), ("s", fields)]);
    write(&at("b.parquet"), &[("n", numbers(0..1)), ("s.x", numbers(1..2))]);
    check("*.parquet");

    fs::write(at("a.json"), r#"{"s": {"x": 0, "y": 0}}"#).unwrap();
    fs::write(at("b.json"), r#"{"s.x": 1}"#).unwrap();
    check("*.json");
    fs::write(at("b.json"), r#"{"s": {"x": 0}, "s.x": 1}"#).unwrap();
    check("*.json#schema_files=1");
}

#[test]
fn a_column_with_no_values_in_text_files_has_the_type_of_its_folders() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    for name in ["day=10", "day=9"] {
        fs::create_dir(at(name)).unwrap();
    }
    fs::write(at("day=10/a.csv"), "n,m\n0,0\n").unwrap();
    fs::write(at("day=9/a.csv"), "n,day\n1,\n").unwrap();
    check_table(&at("*/*.csv"), &["n Int64: 0|1", "m Int64: 0|NULL", "day Int64: 10|9"]);
    fs::write(at("day=10/a.json"), r#"{"n": 0}"#).unwrap();
    fs::write(at("day=9/a.json"), r#"{"n": 1, "day": null}"#).unwrap();
    check_table(&at("*/*.json"), &["n Int64: 0|1", "day Int64: 10|9"]);
}

#[test]
fn two_spellings_in_an_explicit_list_affect_no_other_column() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    write(&at("a.parquet"), &[("N", numbers(1..2)), ("X", numbers(7..8))]);
    let columns = ["n", "x", "X"].map(|name| json!({"name": name, "type": "BIGINT"}));
    let list = json!({"columns": columns, "files": [{"path": at("a.parquet")}]});
    fs::write(at("list.json"), list.to_string()).unwrap();
    let path = format!("@{}", at("list.json").display());
    check_table(Path::new(&path), &["n Int64: 1", "x Int64: NULL", "X Int64: 7"]);
}

#[test]
fn a_field_of_an_explicit_list_cannot_be_read_if_its_struct_is_something_else() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    let read = |names: &[&str]| {
        let columns = Vec::from_iter(names.iter().map(|name| json!({"name": name, "type": "BIGINT"})));
        let list = json!({"columns": columns, "files": [{"path": at("a.parquet")}]});
        fs::write(at("list.json"), list.to_string()).unwrap();
        let table = resolve_table(&format!("@{}", at("list.json").display())).unwrap();
        let mut batches = scan_file(&table, table.files.get(0), MEMORY, Arc::new(PathOpener));
        batches.try_for_each(|batch| batch.map(drop).map_err(|error| error.to_string()))
    };
    write(&at("a.parquet"), &[("s", numbers(0..1))]);
    for name in ["s.x", "S.x", "s.x.y"] {
        let message = read(&[name]).unwrap_err();
        assert!(message.contains("disagree") && message.contains("a.parquet"), "{message}");
    }
    // Beside a column `s`, the dot is part of the name. A file may also lack the whole struct.
    assert_eq!([read(&["s", "s.x"]), read(&["S", "s.x"]), read(&["other.x"])], [Ok(()), Ok(()), Ok(())]);
    write(&at("a.parquet"), &[("s", numbers(0..1)), ("s.x", numbers(0..1))]);
    assert_eq!(read(&["s.x"]), Ok(()));
}

#[test]
fn a_stated_type_settles_no_conflict_of_another_column() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    let time = |zone: Option<&str>| -> ArrayRef {
        Arc::new(TimestampMicrosecondArray::from(vec![0]).with_timezone_opt(zone))
    };
    for (first, second, stated) in [
        (time(None), time(Some("UTC")), "TIMESTAMP"),
        (value("a", &DataType::Utf8), value("a", &DataType::Binary), "VARCHAR"),
    ] {
        write(&at("a.parquet"), &[("n", numbers(0..1)), ("v", first)]);
        write(&at("b.parquet"), &[("n", numbers(0..1)), ("v", second)]);
        check_refused(&at("#schema_files=1&types=n:BIGINT"), &["b.parquet", "column \"v\"", "disagree"]);
        assert_eq!(read_column(&at(&format!("#schema_files=1&types=v:{stated}")), "v", |_| true).len(), 2);
    }
}

#[test]
fn the_type_of_a_column_with_no_values_conflicts_with_none() {
    let folder = tempfile::tempdir().unwrap();
    write(&folder.path().join("a.parquet"), &[("reason", new_null_array(&DataType::Float64, 2))]);
    write(&folder.path().join("b.parquet"), &[("reason", value("late", &DataType::Utf8))]);
    check_table(folder.path(), &["reason Utf8: NULL|NULL|late"]);
}
