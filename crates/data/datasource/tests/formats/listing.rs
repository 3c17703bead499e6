//! A listing has every data file exactly once, or is refused.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixListener;
use std::path::Path;

use crate::csv::check_table;
use crate::tables::{numbers, write};
use crate::{check_invalid, read};

fn write_row(path: &Path) {
    write(path, &[("n", numbers(0..1))]);
}

fn write_text(path: &Path, text: &str) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, text).unwrap();
}

fn count_rows(path: &Path) -> usize {
    read(path, 1 << 20).num_rows()
}

#[test]
fn a_table_format_is_refused_however_it_is_reached() {
    for (metadata, format) in [
        ("_delta_log/00000000000000000000.json", "Delta Lake"),
        ("metadata/00001-5f2c.metadata.json", "Iceberg"),
        ("metadata/v1.metadata.json.gz", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("snapshot/snapshot-1", "Paimon"),
        ("_spark_metadata/0", "Structured Streaming"),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().join(name);
        write_row(&at("lake/t/data/day=1/a.parquet"));
        write_row(&at("lake/plain/a.parquet"));
        write_text(&at("lake/t").join(metadata), "{}");
        symlink(at("lake/t/data/day=1"), at("link")).unwrap();
        fs::create_dir(at("links")).unwrap();
        symlink(at("lake/t/data/day=1/a.parquet"), at("links/a.parquet")).unwrap();
        for path in [
            "lake/t",
            "lake/t/data",
            "lake/t/data/day=1",
            "lake/t/*",
            "lake/t/data/*/*.parquet",
            "lake/**/*.parquet",
            "lake",
            "link",
            "links",
        ] {
            check_invalid(&at(path), &["lake/t ", format]);
        }
        for path in ["lake/plain", "lake/*/a.parquet", "lake/t/../plain", "lake/t/data/day=1/a.parquet"] {
            assert_eq!(count_rows(&at(path)), 1, "{path}");
        }
    }
}

#[test]
fn a_table_format_with_its_metadata_in_a_catalog_is_known_by_its_names() {
    for (file, format) in [
        ("base_0000005/000000_0", "Hive ACID"),
        ("day=1/delta_0000001_0000001_0000/000000_0", "Hive ACID"),
        ("delete_delta_0000002_0000002/000000_0", "Hive ACID"),
        ("ducklake-019712ab-7c1e-7d52-a3f0-5e2b6c9d8e41.parquet", "DuckLake"),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(file);
        write_row(&path);
        check_invalid(folder.path(), &[format]);
        check_invalid(path.parent().unwrap(), &[format]);
        check_invalid(&folder.path().join("**/*"), &[format]);
    }
}

#[test]
fn ordinary_folders_with_similar_names_are_read() {
    let folder = tempfile::tempdir().unwrap();
    let names = ["metadata", "snapshot", "base_2027", "base_20270101", "delta_1_2", "ducklake-export"];
    for name in names {
        write_row(&folder.path().join(name).join("snapshot-1.parquet"));
    }
    assert_eq!(count_rows(folder.path()), names.len());
}

#[test]
fn a_file_that_may_hold_rows_is_never_skipped() {
    for name in ["b.csv.deflate", "b.csv.br", "b.txt", "b.json", "b.orc", "b.csv.1", "day=1/000000_0"] {
        let folder = tempfile::tempdir().unwrap();
        write_text(&folder.path().join("a.csv"), "n\n1\n");
        write_text(&folder.path().join(name), "n\n2\n");
        check_invalid(folder.path(), &[name]);
        check_invalid(&folder.path().join("*"), &[name]);
        assert_eq!(count_rows(&folder.path().join("*.csv")), 1);
    }
    let folder = tempfile::tempdir().unwrap();
    write_text(&folder.path().join("a.csv"), "n\n1\n");
    for (name, text) in [("README.md", "Scans"), ("LICENSE", "MIT"), ("done", ""), (".a.csv.crc", "crc")] {
        write_text(&folder.path().join(name), text);
    }
    assert_eq!(count_rows(folder.path()), 1);
    let _socket = UnixListener::bind(folder.path().join("b.csv")).unwrap();
    check_invalid(folder.path(), &["b.csv is not a regular file"]);
}

#[test]
fn a_file_is_never_read_twice() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    write_row(&at("day=1/a.parquet"));
    fs::create_dir(at("day=2")).unwrap();
    // A hard link is a file of its own, as a tool that removes duplicate content leaves it.
    fs::hard_link(at("day=1/a.parquet"), at("day=2/a.parquet")).unwrap();
    assert_eq!(count_rows(&at("**/*")), 2);
    check_invalid(&at("*/../day=1/a.parquet"), &["are the same file"]);
    symlink("day=2", at("latest")).unwrap();
    for path in ["", "*/*.parquet"] {
        check_invalid(&at(path), &["day=2/a.parquet and ", "latest/a.parquet are the same file"]);
    }
    assert_eq!(count_rows(&at("latest")), 1);
}

#[test]
fn ambiguous_column_names_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    write(&at("twice/a.parquet"), &[("n", numbers(0..1)), ("n", numbers(1..2))]);
    check_invalid(&at("twice"), &["a.parquet", "two columns named \"n\""]);
    write_row(&at("cases/day=1/a.parquet"));
    write_row(&at("cases/Day=2/a.parquet"));
    check_invalid(&at("cases"), &["\"Day\"", "\"day\"", "differ only in case"]);
}

#[test]
fn a_glob_never_skips_what_it_cannot_read() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    let globs = ["*/*.parquet", "city=*/a.parquet", "**/*.parquet", "*/"];
    write_row(&at("city=Oslo/a.parquet"));
    for glob in globs {
        assert_eq!(count_rows(&at(glob)), 1, "{glob}");
    }
    symlink("unmounted", at("city=Bergen")).unwrap();
    for glob in globs {
        check_invalid(&at(glob), &["city=Bergen does not exist"]);
    }
    fs::remove_file(at("city=Bergen")).unwrap();
    write_row(&folder.path().join(OsStr::from_bytes(b"city=Troms\xF8/a.parquet")));
    for glob in globs {
        check_invalid(&at(glob), &["city=Troms", "is not UTF-8"]);
    }
}

#[test]
fn a_folder_that_the_path_leaves_again_is_no_partition() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    fs::create_dir_all(at("m=9/below")).unwrap();
    write_text(&at("plain/a.csv"), "n\n1\n");
    write_text(&at("mixed/a.csv"), "n,m\n1,1\n");
    write_text(&at("mixed/b.csv"), "n\n2\n");
    write_text(&at("m=9/k=1/a.csv"), "n\n1\n");
    check_table(&at("m=9/../plain"), &["n Int64: 1"]);
    check_table(&at("m=9/./below//../../mixed"), &["n Int64: 1|2", "m Int64: 1|NULL"]);
    check_table(&at("m=9/below/../k=1"), &["n Int64: 1", "m Int64: 9", "k Int64: 1"]);
}

#[test]
fn a_class_that_starts_with_a_caret_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    write_text(&at("a.csv"), "n\n1\n");
    write_text(&at("b.csv"), "n\n2\n");
    check_invalid(&at("[^a].csv"), &["write [!"]);
    check_table(&at("[!a].csv"), &["n Int64: 2"]);
    check_table(&at("[a^].csv"), &["n Int64: 1"]);
    write_text(&at("[^a]/c.csv"), "n\n3\n");
    for path in ["[^a]", "[[]^a]/*.csv"] {
        check_table(&at(path), &["n Int64: 3"]);
    }
}
