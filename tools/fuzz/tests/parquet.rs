//! Undamaged Parquet files, read by our reader and by the `parquet` crate's.

use std::path::{Path, PathBuf};
use std::{env, fs};

use tidewater_fuzz::TARGETS;
use tidewater_fuzz::parquet::{Comparison, compare_readers, find_pruning_errors};

const MAX_ROWS: usize = 3_000_000;
/// The `parquet` crate believes the headers of this file's pages, which wrongly deny being compressed.
const MISREAD_BY_REFERENCE: &str = "ARROW-17100.parquet";

/// The fuzz target would prove nothing if either reader refused its seeds.
#[test]
fn both_readers_accept_every_seed_and_agree() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("seed.parquet");
    let target = TARGETS.iter().find(|target| target.name == "parquet").unwrap();
    for (number, seed) in (target.seeds)().iter().enumerate() {
        fs::write(&path, seed).unwrap();
        let comparisons = compare_readers(&path, MAX_ROWS);
        assert!(!comparisons.is_empty());
        assert!(comparisons.iter().all(|it| *it == Comparison::Equal), "seed {number}: {comparisons:?}");
        assert_eq!(find_pruning_errors(&path, MAX_ROWS), [""; 0], "seed {number}");
    }
}

/// For collections such as apache/parquet-testing. It prints each column that a reader refuses.
#[test]
#[ignore = "needs a folder of Parquet files in TIDEWATER_PARQUET_CORPUS"]
fn both_readers_agree_on_a_folder_of_files() {
    let folder = env::var("TIDEWATER_PARQUET_CORPUS").unwrap();
    let mut failures = Vec::new();
    let mut equal_columns = 0;
    for path in files_below(Path::new(&folder)) {
        if path.to_string_lossy().ends_with(MISREAD_BY_REFERENCE) {
            continue;
        }
        let mut errors = find_pruning_errors(&path, MAX_ROWS);
        for comparison in compare_readers(&path, MAX_ROWS) {
            match comparison {
                Comparison::Equal => equal_columns += 1,
                Comparison::Different(difference) => errors.push(difference),
                refusal => println!("{}: {refusal:?}", path.display()),
            }
        }
        failures.extend(errors.iter().map(|error| format!("{}: {error}", path.display())));
    }
    println!("{equal_columns} columns are equal");
    assert!(equal_columns > 0 && failures.is_empty(), "{}", failures.join("\n"));
}

fn files_below(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_below(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}
