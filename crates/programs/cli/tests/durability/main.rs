//! Tests with damaged or lost folders that no command destroys data, and that saved tables can be recovered.

#[path = "../common/mod.rs"]
mod common;

mod logs;
mod ownership;
mod recovery;
mod restarts;
mod transfers;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// Reads every file under a folder, keyed by relative path.
fn contents(folder: impl AsRef<Path>) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            files.extend(contents(entry.path()).into_iter().map(|(path, bytes)| (name.join(path), bytes)));
        } else {
            files.insert(name, fs::read(entry.path()).unwrap());
        }
    }
    files
}

/// Flips one bit. `offset` is given the file's length.
fn flip(path: &Path, offset: impl FnOnce(usize) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let offset = offset(bytes.len());
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}
