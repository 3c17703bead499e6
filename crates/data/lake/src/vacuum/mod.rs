//! Deletes the files that no version within a table's retention needs. See `journal/vacuum.md`.
//!
//! 1. The table's folder is listed. Only a file in that listing is ever deleted, so none of a later commit is.
//! 2. A [`Census`] is taken of all that the metadata names. Anything that is not understood ends the statement here.
//! 3. The old versions are given up in a commit, after which no statement of ours can restore them.
//! 4. The files are deleted in batches. Before each, the census takes in what has been committed meanwhile.
//!
//! The steps delete nothing that an earlier one has not made useless, so the process may be killed at any point.

mod census;
mod files;

use std::collections::BTreeMap;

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
        Ok(Self { table, folder, census })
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
        self.table.expire(&mut self.census)?;
        let mut report = self.empty_report();
        // A manifest goes after the files that it names, so that the next VACUUM can finish one that was killed.
        for kind in [FileKind::Hidden, FileKind::Data, FileKind::Manifest, FileKind::ManifestList] {
            let mut batch = Vec::new();
            for file in self.folder.files()? {
                match Some(file?).filter(|it| it.kind() == kind).and_then(|it| Some((self.judge(&it)?, it))) {
                    Some((Verdict::Delete, file)) => batch.push(file),
                    Some((verdict, file)) => report.add(verdict, &self.folder.root, &file),
                    None => {}
                }
                if batch.len() == FILES_PER_BATCH {
                    self.delete(std::mem::take(&mut batch), &mut report)?;
                }
            }
            self.delete(batch, &mut report)?;
        }
        Ok(report)
    }

    fn delete(&mut self, mut batch: Vec<ListedFile>, report: &mut VacuumReport) -> Result<(), Failure> {
        if batch.is_empty() {
            return Ok(());
        }
        self.table.catch_up(&mut self.census)?;
        batch.retain(|file| {
            self.judge(file).inspect(|&verdict| report.add(verdict, &self.folder.root, file))
                == Some(Verdict::Delete)
        });
        self.folder.delete(&batch)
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
