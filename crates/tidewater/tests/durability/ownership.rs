//! Folders that are not Tidewater's, given to commands that delete or overwrite.

use std::fs;
use std::path::Path;

use crate::common::{scratch, tidewater};
use crate::contents;

/// Runs a command on a folder that holds one file of the user's, and checks that it is refused untouched.
#[track_caller]
fn check_refused(folder: &Path, file: &str, arguments: &[&str], code: i32, words: &str) {
    let path = folder.join(file);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, "precious").unwrap();
    let before = contents(folder);
    tidewater(&[arguments, &[folder.to_str().unwrap()]].concat()).ended_with(code, words);
    assert_eq!(contents(folder), before);
}

#[test]
fn a_worker_refuses_a_folder_that_is_not_its_own() {
    for file in ["runs/experiment", "files/letter.draft", "log/log", "lock", "left", "notes.txt"] {
        let node = ["node", "--listen", "127.0.0.1:0", "--memory", "64MiB", "--data"];
        check_refused(scratch().path(), file, &node, 1, "not a Tidewater data folder");
    }
}
