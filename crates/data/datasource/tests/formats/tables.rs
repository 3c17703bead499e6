//! Tests of listing files, merging their schemas and sampling them.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use tidewater_datasource::{PathOpener, build_input, resolve_table, sample, scan, scan_file};
use tidewater_types::{ByteCount, Cause, InputSplits, TaskError};

use crate::{MEMORY, check_refused, read};

pub fn write(path: &Path, columns: &[(&str, ArrayRef)]) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let nullable = columns.iter().map(|(name, column)| (name, column.clone(), true));
    let rows = RecordBatch::try_from_iter_with_nullable(nullable).unwrap();
    let plain =
        WriterProperties::builder().set_dictionary_enabled(false).set_max_row_group_row_count(Some(25_000));
    let mut writer =
        ArrowWriter::try_new(File::create(path).unwrap(), rows.schema(), Some(plain.build())).unwrap();
    writer.write(&rows).unwrap();
    writer.close().unwrap();
}

pub fn numbers(range: std::ops::Range<i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(range))
}

#[test]
fn finds_the_data_files_of_a_folder_or_a_glob() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    assert_eq!(read(folder.path(), 1 << 20).num_rows(), 0);
    fs::write(at("README.md"), "Scans").unwrap();
    check_refused(folder.path(), &["holds no Parquet, CSV or JSON file"]);
    for (name, first) in
        [("a.parquet", 0), ("day=1/000000_0", 1), ("_temporary/b.parquet", 9), (".c.parquet", 9)]
    {
        write(&at(name), &[("n", numbers(first..first + 1))]);
    }
    assert_eq!(read(folder.path(), 1 << 20).column(0), &numbers(0..2));
    assert_eq!(read(&at("*.parquet"), 1 << 20).column(0), &numbers(0..1));
    assert_eq!(read(&at("*"), 1 << 20).column(0), &numbers(0..2));
    assert_eq!(read(&at("_temp*/*"), 1 << 20).column(0), &numbers(9..10));
    check_refused(&at("nowhere"), &["nowhere does not exist"]);
    check_refused(&at("*.csv"), &["no Parquet, CSV or JSON file matches"]);
    fs::write(at("b.csv"), "n\n1\n").unwrap();
    check_refused(folder.path(), &["mixes Parquet and CSV", "b.csv"]);
    fs::write(at("b.csv.bz2"), "").unwrap();
    check_refused(folder.path(), &["b.csv.bz2 is compressed"]);
}

#[test]
fn a_file_that_changes_during_a_scan_fails_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    write(&path, &[("n", numbers(0..2_000_000))]);
    let source = resolve_table(path.to_str().unwrap()).unwrap();
    let input = build_input(&source, ByteCount::mib(1024), &PathOpener).unwrap();
    let mut batches =
        scan(&input, InputSplits::new(&input).get(&input, 0), source.schema, MEMORY, Arc::new(PathOpener));
    batches.next().unwrap().unwrap();
    File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert!(batches.find_map(Result::err).unwrap().to_string().contains("a.parquet changed"));
    assert!(batches.next().is_none());
}

#[test]
fn a_file_that_keeps_its_size_and_time_is_told_apart_by_its_stamp() {
    let root = tempfile::tempdir().unwrap();
    let at = |name: &str| root.path().join(name);
    let write = |name: &str, n: u8| {
        let padding = "0\n".repeat(5_000_000);
        fs::create_dir_all(at(name).parent().unwrap()).unwrap();
        fs::write(at(name), format!("n\n{padding}{n}\n{padding}")).unwrap();
        File::open(at(name)).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    let failure_after = |batches: usize, change: &dyn Fn()| {
        write("t/a.csv", 1);
        write("other/a.csv", 2);
        let table = resolve_table(at("t").to_str().unwrap()).unwrap();
        let mut scan = scan_file(&table, table.files.get(0), MEMORY, Arc::new(PathOpener));
        scan.by_ref().take(batches).for_each(|batch| drop(batch.unwrap()));
        change();
        scan.find_map(Result::err).map(TaskError::into_client_failure)
    };
    assert_eq!(failure_after(0, &|| ()), None);
    for batches in [0, 1] {
        assert_eq!(failure_after(batches, &|| write("t/a.csv", 2)).unwrap().cause, Cause::FileTouched);
    }
    let replace_file = || fs::rename(at("other/a.csv"), at("t/a.csv")).unwrap();
    let replace_folder = || {
        fs::rename(at("t"), at("old")).unwrap();
        fs::rename(at("other"), at("t")).unwrap();
    };
    for replace in [&replace_file as &dyn Fn(), &replace_folder] {
        let failure = failure_after(0, replace).unwrap();
        assert!(
            failure.message.contains("a.csv changed") && failure.cause != Cause::FileTouched,
            "{failure}"
        );
    }
}

#[test]
fn a_sample_is_spread_over_the_input_and_the_same_every_time() {
    for files in [1, 7, 400] {
        let (folder, each) = (tempfile::tempdir().unwrap(), 1_400_000 / files);
        for file in 0..files {
            write(
                &folder.path().join(format!("{file:03}.parquet")),
                &[("n", numbers(file * each..(file + 1) * each))],
            );
        }
        let source = resolve_table(folder.path().to_str().unwrap()).unwrap();
        let [one, other] = [(); 2].map(|()| sample(&source, &source.schema, 100_000, &PathOpener).unwrap());
        assert!(one.batches == other.batches);
        assert!(one.estimated_rows.abs_diff(1_400_000) < 30_000, "{}", one.estimated_rows);
        let mut tenths = [0; 10];
        for batch in &one.batches {
            batch
                .column(0)
                .as_primitive::<Int64Type>()
                .values()
                .iter()
                .for_each(|n| tenths[*n as usize / 140_000] += 1);
        }
        assert!(tenths.iter().all(|count| (3_000..30_000).contains(count)), "{files} files: {tenths:?}");
    }
}
