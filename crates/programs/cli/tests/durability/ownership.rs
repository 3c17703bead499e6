//! Commands that delete or overwrite must refuse folders that are not Tidewater's.

use std::fs;
use std::path::Path;

use crate::common::{scratch, tidewater};
use crate::contents;

/// Runs a command on a folder that holds one file of the user's, and checks that it refuses and changes
/// nothing.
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
        let node = ["node", "--open", "--listen", "127.0.0.1:0", "--memory", "64MiB", "--data"];
        check_refused(scratch().path(), file, &node, 1, "not a Tidewater data folder");
    }
}

#[test]
fn a_new_local_cluster_takes_over_nothing_that_is_in_its_folder() {
    let up = ["cluster", "up", "--workers", "1", "--cluster"];
    for file in ["workers/1/runs/experiment", "logs/1.log", "locks/1"] {
        check_refused(scratch().path(), file, &up, 2, "not a cluster's folder");
    }
    check_refused(scratch().path(), "cluster.json", &up, 2, "cluster.json");
    check_refused(scratch().path(), "locks/1", &["cluster", "down", "--cluster"], 2, "holds no cluster");

    let root = scratch();
    let folder = root.path().to_str().unwrap();
    fs::write(root.path().join("cluster.new"), "precious").unwrap();
    tidewater(&[&up[..], &[folder]].concat()).succeeded();
    tidewater(&["cluster", "down", "--cluster", folder]).succeeded();
    assert_eq!(fs::read_to_string(root.path().join("cluster.new")).unwrap(), "precious");
}

#[test]
fn the_cleaner_removes_only_a_temporary_clusters_folder() {
    let root = scratch();
    let folder = root.path().join("tidewater-temporary-notes");
    check_refused(&folder, "notes.txt", &["clean-up"], 2, "not a temporary cluster's folder");
}
