//! Deletes the files that it can show to be a table's own, and to be needed by nothing. See `journal/vacuum-by-proof.md`.
//!
//! A file is the table's own if an expired version has named it, or if [its name](crate::own_files) shows that Tidewater wrote it
//! for this table. Any other file is reported and kept.
//!
//! 1. The table's folder is listed. Only a file in that listing is ever deleted, so none of a later commit is.
//! 2. A [`Census`] is taken of all that the metadata names. Anything that is not understood ends the statement here.
//! 3. The old versions are given up in a commit, after which no statement of ours can restore them, or [commit old files](open_writes).
//! 4. The files are deleted in batches. Before each, the census takes in what has been committed meanwhile, and the table's settings.
//! 5. Other engines do not know of step 3 in a Delta table. So step 4 only sets the files of old versions aside, and a second
//!    commit follows. A RESTORE that has read the log before that commit either precedes it, and then its files are put back, or
//!    fails on it. A later one misses its files, and fails.
//!
//! The steps delete nothing that an earlier one has not made useless, so the process may be killed at any point. A reader then puts
//! back what a RESTORE needs, and the next VACUUM deletes the rest.

mod census;
mod export_markers;
mod files;
mod folder;
mod open_writes;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashSet};

use tidewater_datasource::{AllowedPaths, parallel_map_with};
use tidewater_types::{ByteCount, Failure};

pub(crate) use self::census::{Census, Need};
use self::export_markers::ExportMarkers;
use self::files::{FileKind, ListedFile, Listing};
pub(crate) use self::folder::TableFolder;
use self::open_writes::MIN_ORPHAN_AGE_MS;
pub(crate) use self::open_writes::check_not_abandoned;
use crate::own_files::OwnFiles;

/// VACUUM is refused unless this property is absent or true.
pub(crate) const GC_ENABLED: &str = "gc.enabled";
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

    /// Gives up the versions that the census has found to be too old. If the folder `has_orphans`, it also makes every open write
    /// build its commit again.
    fn expire(&mut self, census: &mut Census, has_orphans: bool) -> Result<(), Failure>;

    /// Returns a tag for this VACUUM if another engine can still restore a version after [`Self::expire`].
    fn new_tag(&self) -> Option<String> {
        None
    }

    /// Makes every such RESTORE fail that has begun, and has not committed.
    fn end_restores(&mut self, _: &mut Census) -> Result<(), Failure> {
        Ok(())
    }

    /// Records what has become needed since the last look, and whether the table has been protected.
    fn catch_up(&mut self, census: &mut Census) -> Result<(), Failure>;

    fn own_files(&self) -> OwnFiles;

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
    Unlisted,
    Restorable,
    Protected,
    Uncopied,
}

impl Verdict {
    pub fn words(self) -> &'static str {
        match self {
            Self::Delete => "delete",
            Self::Retained => "keep: within the retention",
            Self::Tagged => "keep: a tag or a branch needs it",
            Self::Young => "keep: in no version, and under three days old",
            Self::Hidden => "keep: hidden",
            Self::Shared => "keep: another catalog entry, or later metadata, may need it",
            Self::Unlisted => "keep: in no version, and not known to be this table's",
            Self::Restorable => "keep: a deletion vector of a file that stays",
            Self::Protected => "keep: the table's retention or gc.enabled has just been changed",
            Self::Uncopied => "keep: archived or over 5 GiB, so it cannot be set aside",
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
    listing: Listing,
    census: Census,
    own_files: OwnFiles,
    tag: Option<String>,
    /// The tags of the VACUUMs that had begun before the listing, whose files this one takes over.
    earlier_tags: Vec<String>,
    /// The positions in the listing of the files that may be set aside.
    restorable: HashSet<usize>,
    /// The paths and sizes of the files in S3 of which an earlier VACUUM has left a copy.
    copied: HashSet<(String, u64)>,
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
        let mut census = Census::new(&root, retain_s);
        let folder = TableFolder::new(root, allowed)?;
        let tag = table.new_tag();
        let earlier_tags = if tag.is_some() { folder.tags()? } else { Vec::new() };
        let listing = Listing::of(&folder.root, |file| match file.kind() {
            FileKind::Metadata if !table.owns_metadata(&file.path) => Err(table
                .refuse_vacuum(&format!("has the metadata of another table in its folder: {}", file.path))),
            kind => Ok(kind != FileKind::Metadata),
        })?;
        table.take_census(&mut census)?;
        let own_files = table.own_files();
        let mut copied = HashSet::new();
        for file in listing.files()?.take_while(|_| !folder.is_local()) {
            let file = file?;
            copied.extend(file.aside.map(|_| (file.path, file.size)));
        }
        Ok(Self {
            table,
            folder,
            listing,
            census,
            own_files,
            tag,
            earlier_tags,
            restorable: HashSet::new(),
            copied,
        })
    }

    /// Says what [`Self::run`] would do.
    pub fn dry_run(self) -> Result<VacuumReport, Failure> {
        let mut report = self.empty_report();
        for file in self.listing.files()? {
            let file = file?;
            self.judge(&file).into_iter().for_each(|verdict| report.add(verdict, &self.folder.root, &file));
        }
        Ok(report)
    }

    pub fn run(mut self) -> Result<VacuumReport, Failure> {
        let mut has_orphans = false;
        let mut markers = ExportMarkers::default();
        for (position, file) in self.listing.files()?.enumerate() {
            let file = file?;
            let is_deleted = self.judge(&file) == Some(Verdict::Delete);
            match (&file.aside, is_deleted) {
                (Some(tag), false) => self.folder.put_back(&file.path, tag)?,
                (Some(_), true) => _ = self.restorable.insert(position),
                (None, _) => has_orphans |= is_deleted && self.need_of(&file).is_none(),
            }
            let is_young = self.is_young(&file);
            if let Some(write) = self.own_files.split_at_write(&self.folder.locate(&file.path)) {
                markers.add(write, file, is_deleted, is_young);
            }
        }
        self.table.expire(&mut self.census, has_orphans)?;
        markers.outdated().iter().try_for_each(|files| self.folder.delete(files))?;
        let mut report = self.empty_report();
        let mut outcome = self.remove_files(&mut report);
        if !self.restorable.is_empty() {
            outcome = outcome.and_then(|()| self.table.end_restores(&mut self.census));
            outcome = self.settle_restorable(outcome, &mut report)?;
            self.earlier_tags.extend(self.tag.take());
        }
        // After a failure in S3, a deletion may yet arrive, and a reader must then find the copy.
        if outcome.is_ok() || self.folder.is_local() {
            outcome = outcome.and(self.folder.remove_tags(&self.earlier_tags));
        }
        outcome.map(|()| report)
    }

    fn remove_files(&mut self, report: &mut VacuumReport) -> Result<(), Failure> {
        // A manifest goes after the files that it names, so that the next VACUUM can finish one that was killed.
        use FileKind::{Data, Hidden, Manifest, ManifestList, Marker};
        for kinds in [&[Data, Hidden, Marker][..], &[Manifest], &[ManifestList]] {
            let mut batch = Vec::new();
            for (position, file) in self.listing.files()?.enumerate() {
                let file = Some(file?).filter(|it| kinds.contains(&it.kind()) && it.aside.is_none());
                match file.and_then(|it| Some((self.judge(&it)?, it))) {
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
        let mut restorable = (Vec::new(), Vec::new());
        for (position, file) in batch {
            match self.judge(&file) {
                Some(Verdict::Delete) if self.tag.is_some() && self.need_of(&file).is_some() => {
                    restorable.extend([(position, file)]);
                }
                Some(verdict) => {
                    report.add(verdict, &self.folder.root, &file);
                    doomed.extend((verdict == Verdict::Delete).then_some(file));
                }
                None => {}
            }
        }
        if let (Some(tag), (positions, files)) = (&self.tag, restorable) {
            self.restorable.extend(&positions);
            for (at, is_aside) in self.folder.set_aside(&files, tag)?.into_iter().enumerate() {
                if !is_aside {
                    self.restorable.remove(&positions[at]);
                    report.add(Verdict::Uncopied, &self.folder.root, &files[at]);
                }
            }
        }
        self.folder.delete(&doomed)
    }

    /// Deletes the files that were set aside, and puts back those that may be needed again. `ended` says whether the log has every
    /// RESTORE that can have found them. If not, or if the log cannot be read, all are put back, and the inner error says why.
    fn settle_restorable(
        &mut self,
        mut ended: Result<(), Failure>,
        report: &mut VacuumReport,
    ) -> Result<Result<(), Failure>, Failure> {
        let positions = std::mem::take(&mut self.restorable);
        let mut files = self.listing.files()?.enumerate().filter(|(at, _)| positions.contains(at)).peekable();
        while files.peek().is_some() {
            ended = ended.and_then(|()| self.table.catch_up(&mut self.census));
            let mut doomed = Vec::new();
            let mut needed = Vec::new();
            for (_, file) in files.by_ref().take(FILES_PER_BATCH) {
                let mut file = file?;
                file.aside = file.aside.or(self.tag.clone());
                let verdict = self.judge(&file).unwrap_or(Verdict::Retained);
                report.add(verdict, &self.folder.root, &file);
                if verdict == Verdict::Delete && ended.is_ok() { &mut doomed } else { &mut needed }
                    .push(file);
            }
            let put_back = |file: &ListedFile, (): &mut ()| {
                self.folder.put_back(&file.path, file.aside.as_ref().expect("it has a tag"))
            };
            parallel_map_with(&needed, || (), put_back)?;
            self.folder.delete(&doomed)?;
        }
        Ok(ended)
    }

    fn empty_report(&self) -> VacuumReport {
        let Census { ref expired_versions, has_marked_rows, .. } = self.census;
        VacuumReport { expired_snapshots: expired_versions.len(), has_marked_rows, ..VacuumReport::default() }
    }

    fn is_young(&self, file: &ListedFile) -> bool {
        file.modified_ms >= self.census.started_ms - MIN_ORPHAN_AGE_MS
    }

    fn need_of(&self, file: &ListedFile) -> Option<Need> {
        self.census.need_of(&file.path, Some(file.size))
    }

    /// Returns `None` for a file of the current version, and for one that holds no rows and that no version has named.
    fn judge(&self, file: &ListedFile) -> Option<Verdict> {
        let need = self.need_of(file);
        let is_own = need.is_none()
            && file.kind() != FileKind::Hidden
            && self.own_files.contains(&self.folder.locate(&file.path));
        let verdict = match need {
            Some(Need::Current) => return None,
            Some(Need::Tagged) => Verdict::Tagged,
            Some(Need::Shared) => Verdict::Shared,
            Some(Need::Retained) => Verdict::Retained,
            Some(Need::Restorable) => Verdict::Restorable,
            // An expired version had named it when it was set aside.
            _ if file.aside.is_some() => Verdict::Delete,
            None if !is_own && file.kind() == FileKind::Marker => return None,
            None if !is_own && file.kind() == FileKind::Hidden => Verdict::Hidden,
            None if !is_own => Verdict::Unlisted,
            None if self.census.has_later_metadata => Verdict::Shared,
            None if self.is_young(file) => Verdict::Young,
            // Putting it back has renewed its time.
            Some(Need::Expired) if self.copied.contains(&(file.path.clone(), file.size)) => Verdict::Delete,
            // The name of an expired file may have been used again.
            _ if file.modified_ms >= self.census.cutoff_ms => Verdict::Retained,
            Some(Need::Expired) | None => Verdict::Delete,
        };
        Some(if verdict == Verdict::Delete && self.census.is_protected {
            Verdict::Protected
        } else {
            verdict
        })
    }
}
