//! VACUUM beside a RESTORE by another engine, which checks that its files exist and then commits only the version after the one it read.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use super::*;
use crate::delta::{DeltaVacuum, DeltaWriter, LOG_FOLDER};
use crate::description::now_ms;

const OLD: &str = "old.parquet";
const NEW: &str = "new.parquet";

fn protocol(writer_version: u32) -> Value {
    json!({"protocol": {"minReaderVersion": 1, "minWriterVersion": writer_version}})
}

fn add(path: &str) -> Value {
    json!({"add": {"path": path, "partitionValues": {}, "size": 1, "modificationTime": 0, "dataChange": true}})
}

fn remove(path: &str, time_ms: i64) -> Value {
    json!({"remove": {"path": path, "deletionTimestamp": time_ms, "dataChange": true}})
}

fn write_old(path: &Path, text: &str) {
    fs::write(path, text).unwrap();
    fs::File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
}

fn commit_path(table: &Path, version: u64) -> PathBuf {
    table.join(LOG_FOLDER).join(format!("{version:020}.json"))
}

fn lines(actions: &[Value]) -> String {
    actions.iter().map(|it| format!("{it}\n")).collect()
}

/// Its version 0 has expired. VACUUM's first commit is version 2.
fn new_table() -> tempfile::TempDir {
    let table = tempfile::tempdir().unwrap();
    let schema = json!({"type": "struct", "fields": [{"name": "n", "type": "long", "nullable": true, "metadata": {}}]});
    let metadata = json!({"metaData": {
        "id": "table", "format": {"provider": "parquet", "options": {}}, "schemaString": schema.to_string(),
        "partitionColumns": [], "configuration": {},
    }});
    fs::create_dir(table.path().join(LOG_FOLDER)).unwrap();
    write_old(&commit_path(table.path(), 0), &lines(&[protocol(2), metadata, add(OLD)]));
    write_old(&commit_path(table.path(), 1), &lines(&[remove(OLD, 0), add(NEW)]));
    [OLD, NEW].iter().for_each(|name| write_old(&table.path().join(name), "x"));
    table
}

fn data_files(table: &Path) -> Vec<String> {
    let names = fs::read_dir(table).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    Vec::from_iter(std::collections::BTreeSet::from_iter(names.filter(|it| it != LOG_FOLDER)))
}

/// Writes a commit just after VACUUM's last look at the log before it removes files.
struct Raced {
    table: DeltaVacuum,
    commit: Option<(PathBuf, String)>,
}

impl VacuumTarget for Raced {
    fn prepare_vacuum(&self) -> Result<(String, u64), Failure> {
        self.table.prepare_vacuum()
    }

    fn take_census(&mut self, census: &mut Census) -> Result<(), Failure> {
        self.table.take_census(census)
    }

    fn expire(&mut self, census: &mut Census, has_orphans: bool) -> Result<(), Failure> {
        self.table.expire(census, has_orphans)
    }

    fn new_tag(&self) -> Option<String> {
        self.table.new_tag()
    }

    fn end_restores(&mut self, census: &mut Census) -> Result<(), Failure> {
        self.table.end_restores(census)
    }

    fn own_files(&self) -> OwnFiles {
        self.table.own_files()
    }

    fn catch_up(&mut self, census: &mut Census) -> Result<(), Failure> {
        self.table.catch_up(census)?;
        self.commit.take().into_iter().for_each(|(path, text)| fs::write(path, text).unwrap());
        Ok(())
    }

    fn owns_metadata(&self, path: &str) -> bool {
        self.table.owns_metadata(path)
    }

    fn refuse_vacuum(&self, why: &str) -> Failure {
        self.table.refuse_vacuum(why)
    }
}

fn vacuum(table: &Path, raced_by: Option<&[Value]>) -> Result<VacuumReport, Failure> {
    let allowed = AllowedPaths::unrestricted();
    let writer = DeltaWriter::open_unchecked(table.to_str().unwrap(), &allowed)?;
    let commit = raced_by.map(|actions| (commit_path(table, 3), lines(actions)));
    Vacuum::plan(Box::new(Raced { table: DeltaVacuum::new(writer), commit }), None, &allowed)?.run()
}

#[test]
fn a_restore_that_commits_during_the_deletions_keeps_its_files() {
    for writer_version in [2, 3] {
        let table = new_table();
        let outcome =
            vacuum(table.path(), Some(&[protocol(writer_version), add(OLD), remove(NEW, now_ms())]));
        assert_eq!(outcome.is_ok(), writer_version == 2);
        assert_eq!(data_files(table.path()), [NEW, OLD]);
    }
}

#[test]
fn a_restore_that_has_found_its_files_cannot_commit_after_they_are_deleted() {
    let table = new_table();
    assert_eq!(vacuum(table.path(), None).unwrap().tallies[&Verdict::Delete].files, 1);
    assert_eq!(data_files(table.path()), [NEW]);
    assert!(commit_path(table.path(), 3).exists());
}

#[test]
fn what_a_killed_vacuum_has_set_aside_is_put_back_or_deleted() {
    let table = new_table();
    for name in [OLD, NEW] {
        fs::rename(table.path().join(name), table.path().join(format!(".tidewater-vacuum-killed.{name}")))
            .unwrap();
    }
    vacuum(table.path(), None).unwrap();
    assert_eq!(data_files(table.path()), [NEW]);
}
