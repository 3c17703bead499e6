//! Keeping runs through a restart of the worker's process, so that a crash costs only the attempts that were running.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_run::{Run, RunMemory};
use tidewater_types::{AttemptId, Coverage, JobId, RunTag, TaskOutput, format};

use crate::store::{RunStore, StoredRun};

/// A run that an earlier process has left.
pub struct KeptRun {
    pub job: JobId,
    /// What tells that job from others of the same id.
    pub submission: u64,
    pub output: TaskOutput,
}

#[derive(Serialize, Deserialize)]
struct Label {
    job: JobId,
    submission: u64,
    tag: RunTag,
    coverage: Coverage,
    output: Box<[u8]>,
}

impl RunStore {
    /// Lets a later process with the same `stamp` serve a run. This blocks. If it fails, a restart only loses the run.
    pub fn keep(&self, job: JobId, submission: u64, attempt: AttemptId, stamp: u64) {
        let Ok(stored) = self.get(job, attempt) else { return };
        let StoredRun { run, tag, coverage, output } = &*stored;
        let label = Label { job, submission, tag: *tag, coverage: coverage.clone(), output: output.clone() };
        if let Err(error) = run.write_trailer(stamp, label) {
            tracing::debug!(%job, %attempt, %error, "could not write a run's trailer");
        }
    }

    /// Serves the runs in `folder` that were kept with this `stamp`, and deletes everything else there.
    pub fn reopen(&self, folder: &Path, stamp: u64, memory: &RunMemory) -> io::Result<Vec<KeptRun>> {
        let reopen = |path| {
            let (run, Label { job, submission, tag, coverage, output }) =
                Run::reopen(path, stamp, memory.clone())?;
            let decoded: TaskOutput = format::decode(&output).ok()?;
            self.insert(job, decoded.attempt, StoredRun { run, tag, coverage, output });
            Some(KeptRun { job, submission, output: decoded })
        };
        let mut kept = Vec::new();
        for entry in std::fs::read_dir(folder)? {
            let entry = entry?;
            let kind = entry.file_type()?;
            if kind.is_dir() {
                std::fs::remove_dir_all(entry.path())?;
            } else if let Some(run) = kind.is_file().then(|| reopen(entry.path())).flatten() {
                kept.push(run);
            } else if let Err(error) = std::fs::remove_file(entry.path())
                && error.kind() != io::ErrorKind::NotFound
            {
                return Err(error);
            }
        }
        Ok(kept)
    }
}
