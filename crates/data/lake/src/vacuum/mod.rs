//! Deletes the files that no version within a table's retention needs. See `journal/vacuum.md`.
//!
//! 1. The table's folder is listed. Only a file in that listing is ever deleted, so none of a later commit is.
//! 2. A [`Census`] is taken of all that the metadata names. Anything that is not understood ends the statement here.
//! 3. The old versions are given up in a commit, after which no statement of ours can restore them.
//! 4. The files are deleted in batches. Before each, the census takes in what has been committed meanwhile.
//! 5. Other engines do not know of step 3 in a Delta table. So step 4 only sets the local files of old versions aside, and a second
//!    commit follows. A RESTORE that has read the log before that commit either precedes it, and then its files are put back, or
//!    fails on it. A later one misses its files, and fails. S3 cannot move a file, so there the commit only ends the race.
//!
//! The steps delete nothing that an earlier one has not made useless, so the process may be killed at any point. The next VACUUM
//! puts back or deletes what was set aside.

mod census;
mod files;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashSet};

use tidewater_datasource::AllowedPaths;
use tidewater_types::{ByteCount, Failure};

pub(crate) use self::census::{Census, Need};
use self::files::{FileKind, ListedFile, TableFolder};
use crate::description::now_ms;

/// A file that no version has named may belong to a commit that is still open.
const MIN_ORPHAN_AGE_MS: i64 = 3 * 24 * 3600 * 1000;
/// The most that S3 deletes in one request.
const FILES_PER_BATCH: usize = 1000;
/// A report names this many files of each kind, and counts the others.
const MAX_NAMED_FILES: usize = 10_000;

/// What a format provides for VACUUM.
pub(crate) trait VacuumTarget {
    /// Refuses a table that is not fully understood. Returns its folder, and its own retention in seconds.
    fn prepare_vacuum(&self) -> Result<(String, u64), Failure>;

    /// Records what the latest version names, and what the earlier ones do.
    fn take_census(&mut self, census: &mut Census) -> Result<(), Failure>;

    /// Gives up the versions that the census has found to be too old.
    fn expire(&mut self, census: &mut Census) -> Result<(), Failure>;

    /// Whether another engine can still restore a version after [`Self::expire`].
    fn has_unfenced_restores(&self) -> bool {
        false
    }

    /// Makes every such RESTORE fail that has begun, and has not committed.
    fn end_restores(&mut self) -> Result<(), Failure> {
        Ok(())
    }

    /// Records what has become needed since the last look.
    fn catch_up(&mut self, census: &mut Census) -> Result<(), Failure>;

    /// Whether this file, relative to the folder, is the table's own metadata, or lies beside that.
    fn owns_metadata(&self, path: &str) -> bool;

    fn refuse_vacuum(&self, why: &str) -> Failure;
}

/// What becomes of a file that the current version does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Delete,
    Retained,
    Tagged,
    Young,
    Hidden,
    Shared,
}

impl Verdict {
    pub fn words(self) -> &'static str {
        match self {
            Self::Delete => "delete",
            Self::Retained => "keep: within the retention",
            Self::Tagged => "keep: a tag or a branch needs it",
            Self::Young => "keep: in no version, and under three days old",
            Self::Hidden => "keep: hidden",
            Self::Shared => "keep: in no version, and another table shares the folder",
        }
    }
}

#[derive(Default)]
pub struct FileTally {
    pub files: u64,
    pub size: ByteCount,
    /// The paths and sizes of the first ones.
    pub named: Vec<(String, u64)>,
}

#[derive(Default)]
pub struct VacuumReport {
    pub tallies: BTreeMap<Verdict, FileTally>,
    pub expired_snapshots: usize,
    /// Whether files of the current version hold rows that are only marked as deleted.
    pub has_marked_rows: bool,
}

impl VacuumReport {
    fn add(&mut self, verdict: Verdict, root: &str, file: &ListedFile) {
        let tally = self.tallies.entry(verdict).or_default();
        tally.files += 1;
        tally.size += ByteCount(file.size);
        if tally.named.len() < MAX_NAMED_FILES {
            tally.named.push((format!("{root}/{}", file.path), file.size));
        }
    }
}

/// A VACUUM that has changed nothing yet.
pub struct Vacuum {
    table: Box<dyn VacuumTarget + Send + Sync>,
    folder: TableFolder,
    census: Census,
    /// The positions in the listing of the removed files that another engine may be restoring.
    restorable: HashSet<usize>,
}

impl Vacuum {
    pub(crate) fn plan(
        mut table: Box<dyn VacuumTarget + Send + Sync>,
        retain_s: Option<u64>,
        allowed: &AllowedPaths,
    ) -> Result<Self, Failure> {
        let (root, own_s) = table.prepare_vacuum()?;
        let retain_s = retain_s.unwrap_or(own_s);
        if retain_s < own_s {
            return Err(table.refuse_vacuum(&format!(
                "keeps its history for {} hours, which is more than RETAIN and can be changed with SET TBLPROPERTIES",
                own_s as f64 / 3600.0
            )));
        }
        let cutoff_ms = now_ms().saturating_sub(retain_s.saturating_mul(1000).try_into().unwrap_or(i64::MAX));
        let mut census = Census::new(&root, cutoff_ms);
        let folder = TableFolder::list(root, allowed, |file| match file.kind() {
            FileKind::Metadata if !table.owns_metadata(&file.path) => Err(table
                .refuse_vacuum(&format!("has the metadata of another table in its folder: {}", file.path))),
            kind => Ok(!matches!(kind, FileKind::Metadata | FileKind::Other)),
        })?;
        table.take_census(&mut census)?;
        Ok(Self { table, folder, census, restorable: HashSet::new() })
    }

    /// Says what [`Self::run`] would do.
    pub fn dry_run(self) -> Result<VacuumReport, Failure> {
        let mut report = self.empty_report();
        for file in self.folder.files()? {
            let file = file?;
            self.judge(&file).into_iter().for_each(|verdict| report.add(verdict, &self.folder.root, &file));
        }
        Ok(report)
    }

    pub fn run(mut self) -> Result<VacuumReport, Failure> {
        for file in self.folder.files()? {
            let file = file?;
            if file.aside.is_some() && self.judge(&file) != Some(Verdict::Delete) {
                self.folder.put_back(&file)?;
            }
        }
        self.table.expire(&mut self.census)?;
        let mut report = self.empty_report();
        let removed = self.remove_files(&mut report);
        if self.restorable.is_empty() {
            return removed.map(|()| report);
        }
        let ended = removed
            .and_then(|()| self.table.end_restores())
            .and_then(|()| self.table.catch_up(&mut self.census));
        self.settle_restorable(ended, &mut report).map(|()| report)
    }

    fn remove_files(&mut self, report: &mut VacuumReport) -> Result<(), Failure> {
        // A manifest goes after the files that it names, so that the next VACUUM can finish one that was killed.
        for kind in [FileKind::Hidden, FileKind::Data, FileKind::Manifest, FileKind::ManifestList] {
            let mut batch = Vec::new();
            for (position, file) in self.folder.files()?.enumerate() {
                match Some(file?).filter(|it| it.kind() == kind).and_then(|it| Some((self.judge(&it)?, it))) {
                    Some((Verdict::Delete, file)) => batch.push((position, file)),
                    Some((verdict, file)) => report.add(verdict, &self.folder.root, &file),
                    None => {}
                }
                if batch.len() == FILES_PER_BATCH {
                    self.remove_batch(std::mem::take(&mut batch), report)?;
                }
            }
            self.remove_batch(batch, report)?;
        }
        Ok(())
    }

    fn remove_batch(
        &mut self,
        batch: Vec<(usize, ListedFile)>,
        report: &mut VacuumReport,
    ) -> Result<(), Failure> {
        if batch.is_empty() {
            return Ok(());
        }
        self.table.catch_up(&mut self.census)?;
        let mut doomed = Vec::new();
        for (position, file) in batch {
            let Some(verdict) = self.judge(&file) else { continue };
            let is_named = self.census.need_of(&file.path).is_some();
            if verdict == Verdict::Delete && is_named && self.table.has_unfenced_restores() {
                self.restorable.insert(position);
                if self.folder.is_local() {
                    self.folder.set_aside(&file)?;
                    continue;
                }
            }
            report.add(verdict, &self.folder.root, &file);
            match verdict {
                Verdict::Delete => doomed.push(file),
                _ if file.aside.is_some() => self.folder.put_back(&file)?,
                _ => {}
            }
        }
        self.folder.delete(&doomed)
    }

    /// Deletes the files that were set aside, and puts back those that may be needed again. `ended` says whether the census has
    /// every RESTORE that can have found them.
    fn settle_restorable(
        &self,
        ended: Result<(), Failure>,
        report: &mut VacuumReport,
    ) -> Result<(), Failure> {
        for (_, file) in self.folder.files()?.enumerate().filter(|(at, _)| self.restorable.contains(at)) {
            let file = file?;
            let verdict = self.judge(&file).unwrap_or(Verdict::Retained);
            if !self.folder.is_local() {
                match verdict {
                    Verdict::Delete => continue,
                    _ => return Err(restored_too_late(&self.folder.root, &file)),
                }
            }
            report.add(verdict, &self.folder.root, &file);
            let file = self.folder.as_set_aside(file);
            match verdict {
                Verdict::Delete if ended.is_ok() => self.folder.delete(&[file])?,
                _ => self.folder.put_back(&file)?,
            }
        }
        ended
    }

    fn empty_report(&self) -> VacuumReport {
        let Census { ref expired_versions, has_marked_rows, .. } = self.census;
        VacuumReport { expired_snapshots: expired_versions.len(), has_marked_rows, ..VacuumReport::default() }
    }

    /// Returns `None` for a file of the current version.
    fn judge(&self, file: &ListedFile) -> Option<Verdict> {
        Some(match self.census.need_of(&file.path) {
            Some(Need::Current) => return None,
            Some(Need::Tagged) => Verdict::Tagged,
            Some(Need::Retained) => Verdict::Retained,
            // Its name may have been used again.
            Some(Need::Expired) if file.modified_ms >= self.census.cutoff_ms => Verdict::Retained,
            Some(Need::Expired) => Verdict::Delete,
            None if file.kind() == FileKind::Hidden => Verdict::Hidden,
            None if self.census.is_folder_shared => Verdict::Shared,
            None if file.modified_ms >= self.census.started_ms - MIN_ORPHAN_AGE_MS => Verdict::Young,
            None if file.modified_ms >= self.census.cutoff_ms => Verdict::Retained,
            None => Verdict::Delete,
        })
    }
}

fn restored_too_late(root: &str, file: &ListedFile) -> Failure {
    Failure::data(format!(
        "another engine has just restored {root} to a version that is older than its retention, and VACUUM has deleted files of that \
         version, such as {}: restore the version before that RESTORE",
        file.path
    ))
}
