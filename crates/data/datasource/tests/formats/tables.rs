//! Tests of listing files, merging their schemas and sampling them.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use tidewater_datasource::{PathOpener, build_input, resolve_table, sample, scan, scan_file};
use tidewater_types::{ByteCount, InputSplits};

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
fn a_file_that_keeps_its_size_and_time_is_told_apart_by_its_content() {
    let folder = tempfile::tempdir().unwrap();
    let small_csv = |path: &Path, n: i64| fs::write(path, format!("n\n{n}\n")).unwrap();
    let large_parquet = |path: &Path, n: i64| {
        let values = (0..100_000).map(|row| if row == 50_001 { n * 1_000_000 } else { row });
        write(path, &[("n", Arc::new(Int64Array::from_iter_values(values)))])
    };
    for (name, write) in [("a.csv", &small_csv as &dyn Fn(&Path, i64)), ("a.parquet", &large_parquet)] {
        let (path, other) = (folder.path().join(name), folder.path().join("other"));
        let write = |path: &Path, n: i64| {
            write(path, n);
            File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        };
        write(&path, 1);
        let table = resolve_table(path.to_str().unwrap()).unwrap();
        let failure = || {
            let mut batches = scan_file(&table, table.files[0].clone(), MEMORY, Arc::new(PathOpener));
            batches.find_map(Result::err).map(|error| error.to_string())
        };
        // A worker on another machine may have a copy, which is newer than the listing.
        write(&other, 1);
        fs::rename(&other, &path).unwrap();
        assert_eq!(failure(), None);
        write(&path, 2);
        assert_eq!(fs::metadata(&path).unwrap().len(), table.files[0].size.0);
        assert!(failure().unwrap().contains(&format!("{name} changed")));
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
