//! What a recovery found, and what it cannot know. The field names are those of the JSON.

use std::collections::BTreeSet;
use std::path::PathBuf;

use serde::Serialize;
use tidewater_types::StoredFile;

#[derive(Debug, Serialize)]
pub struct RecoveryReport {
    pub cluster: String,
    /// Whether the intact logs cover half of the workers, or every failure domain but one, so that no confirmed save
    /// can be missing from them. This assumes that no data folder is an old snapshot, and that the cluster gained no
    /// worker after those in `workers`. Recovery cannot check either assumption.
    pub has_every_confirmed_save: bool,
    /// Whether that still holds if any one data folder is an old snapshot.
    pub outvotes_one_old_log: bool,
    pub workers: Vec<WorkerLog>,
    pub tables: Vec<RecoveredTable>,
    pub unlisted: Vec<UnlistedFiles>,
    pub warnings: Vec<String>,
    /// What is known, or strongly suspected, not to have been recovered.
    pub errors: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct WorkerLog {
    pub id: String,
    pub address: String,
    pub failure_domain: String,
    pub log: LogState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LogState {
    /// The log was not in any of the data folders, or none of it could be read.
    Absent,
    Damaged,
    /// The log is from a copy of a data folder, or the cluster may have run since it was collected.
    PossiblyOld,
    Intact,
}

#[derive(Debug, Serialize)]
pub struct RecoveredTable {
    pub name: String,
    /// The name to give to `table put`. It has quotes if a dot in it would be taken for that after a schema.
    pub put_as: String,
    /// The index of the log entry that published the table.
    pub version: u64,
    /// Whether this is the table's last confirmed save. It is false if no log records that the entry was committed, or if
    /// a missing log may have a later one.
    pub committed: bool,
    pub rows: u64,
    pub files: usize,
    pub missing_files: Vec<MissingFile>,
    /// The table's folder of Parquet files. It is `None` if any file is missing.
    pub path: Option<PathBuf>,
}

#[derive(Debug, Serialize)]
pub struct MissingFile {
    pub id: String,
    pub rows: u64,
    /// The workers that last had a replica.
    pub holders: Vec<String>,
}

/// The files of a job or an upload whose end is in none of the logs. They may be a whole table, a part of
/// one, or the leftovers of a job that failed.
#[derive(Debug, Serialize)]
pub struct UnlistedFiles {
    pub job: String,
    /// Whether the logs show that the job began.
    pub was_running: bool,
    pub files: usize,
    pub path: PathBuf,
}

impl MissingFile {
    pub(crate) fn new(file: &StoredFile) -> Self {
        let holders = file.holders.iter().map(ToString::to_string).collect();
        Self { id: file.id.to_string(), rows: file.rows, holders }
    }
}

impl RecoveryReport {
    pub(crate) fn add_uncommitted(&mut self, table: RecoveredTable) {
        self.warnings.push(format!(
            "version {} of table {}, with {} rows, is in a log, but no log says whether it was committed. \
             Use it only if you know that its save or insert succeeded",
            table.version, table.name, table.rows
        ));
        self.tables.push(table);
    }

    pub(crate) fn explain_missing_files(&mut self) {
        for table in &self.tables {
            if !table.missing_files.is_empty() {
                let holders: BTreeSet<_> =
                    table.missing_files.iter().flat_map(|file| &file.holders).collect();
                self.errors.push(format!(
                    "table {} lacks {} of its {} files, which were last held by {}",
                    table.name,
                    table.missing_files.len(),
                    table.files,
                    describe(self.workers.iter().filter(|worker| holders.contains(&worker.id)))
                ));
            }
        }
    }

    pub(crate) fn explain_logs(&mut self) {
        if self.has_every_confirmed_save {
            return;
        }
        if self.workers.is_empty() {
            self.errors.push("no log could be read, so no table's name or list of files is known".into());
        } else {
            self.errors.push(format!(
                "tables may have been saved, replaced or dropped after these logs end, so all are under unconfirmed/. \
                 There is no intact log of {}",
                describe(self.workers.iter().filter(|worker| worker.log != LogState::Intact))
            ));
        }
        if self.workers.iter().any(|worker| worker.log == LogState::Damaged) {
            self.errors.push("a log is damaged, and the intact ones may not have all that it had".into());
        }
        if self.workers.iter().any(|worker| worker.log == LogState::PossiblyOld) {
            self.errors.push(format!(
                "the logs of {} may be old, because an earlier run collected them or they are from copies of data folders. \
                 Name all the surviving folders in one run, or give the time since which the cluster has saved nothing \
                 as --stopped-since. Logs that were collected before that time, or before another log was last written, \
                 must be collected again. If a copy was made after the cluster last ran, add --trust-copies. With an \
                 older one, that would hide the loss of confirmed saves",
                describe(self.workers.iter().filter(|worker| worker.log == LogState::PossiblyOld))
            ));
        }
        if self.unlisted.iter().any(|files| !files.was_running) {
            self.errors
                .push("there are table files of jobs that no log mentions, so the logs are behind".into());
        }
    }
}

fn describe<'a>(workers: impl Iterator<Item = &'a WorkerLog>) -> String {
    const MAX_NAMED: usize = 10;
    let mut names: Vec<_> = workers.map(|worker| format!("{} at {}", worker.id, worker.address)).collect();
    if names.is_empty() {
        return "workers that have been removed".into();
    }
    if names.len() > MAX_NAMED {
        let others = names.split_off(MAX_NAMED);
        names.push(format!("and {} more", others.len()));
    }
    names.join(", ")
}
