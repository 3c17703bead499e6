//! Leaves out the files that Databricks' commit protocol for plain folders has not committed, or has removed.
//!
//! A write puts `_started_ID` in each folder, then files whose names have `-tid-ID-`, and then `_committed_ID`, which
//! lists the files that it adds and removes. The files of a failed write or task stay, and so may the removed ones. The
//! markers are deleted after a while, so a file whose write has neither of them counts.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tidewater_s3::{S3Error, S3Url};
use tidewater_types::Failure;

use super::folder::{entries, unreadable};
use super::found::FoundFiles;
use crate::AllowedPaths;
use crate::parallel::parallel_map_with;

const STARTED: &str = "_started_";
pub(super) const COMMITTED: &str = "_committed_";

/// What the markers of one folder say.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Commits {
    /// The ids of the writes that have a marker.
    #[serde(skip)]
    writes: HashSet<String>,
    added: HashSet<String>,
    removed: HashSet<String>,
}

/// `path` is what was listed. A file that it names directly is read as it is.
pub(super) fn retain_committed(
    found: &mut FoundFiles,
    path: &str,
    allowed: &AllowedPaths,
) -> Result<(), Failure> {
    let files = found.representatives().filter(|file| file.path != path && file.may_be_beside_commits);
    let folders = Vec::from_iter(BTreeSet::from_iter(files.map(|file| split(&file.path).0.to_owned())));
    if folders.is_empty() {
        return Ok(());
    }
    let commits = parallel_map_with(&folders, || (), |folder, ()| Commits::read(folder, allowed))?;
    let commits: HashMap<String, Commits> = folders.into_iter().zip(commits).collect();
    if commits.values().all(|commits| commits.writes.is_empty()) {
        return Ok(());
    }
    let is_committed = |path: &str| {
        let (folder, name) = split(path);
        commits.get(folder).is_none_or(|commits| commits.include(name))
    };
    *found = found.iter().filter(|file| is_committed(&file.path)).collect();
    match found.is_empty() {
        true => {
            Err(Failure::invalid(format!("{path} has no file that Databricks has committed and not removed")))
        }
        false => Ok(()),
    }
}

/// Does the same for the names and paths of one local folder. It keeps all if the markers cannot be read, so that an
/// export can still replace the folder.
pub fn retain_committed_in(folder: &Path, files: &mut Vec<(String, PathBuf)>) {
    if let Ok(commits) = Commits::read(&format!("{}/", folder.display()), &AllowedPaths::unrestricted()) {
        files.retain(|(name, _)| commits.include(name));
    }
}

/// The folder is empty, or ends in a slash.
pub(super) fn split(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |slash| slash + 1))
}

pub(super) fn write_of(name: &str) -> Option<&str> {
    Some(name.split_once("-tid-")?.1.split_once('-')?.0)
}

impl Commits {
    fn read(folder: &str, allowed: &AllowedPaths) -> Result<Self, Failure> {
        let mut all = Self::default();
        for name in marker_names(folder)? {
            all.writes.extend(name.strip_prefix(STARTED).or(name.strip_prefix(COMMITTED)).map(String::from));
            if name.starts_with(COMMITTED) {
                let marker = format!("{folder}{name}");
                let commit: Self = serde_json::from_slice(&read(&marker, allowed)?).map_err(|_| {
                    Failure::data(format!(
                        "{marker} is not whole, so it is not known which files were committed"
                    ))
                })?;
                all.added.extend(commit.added);
                all.removed.extend(commit.removed);
            }
        }
        Ok(all)
    }

    fn include(&self, name: &str) -> bool {
        let has_marker = write_of(name).is_some_and(|id| self.writes.contains(id));
        (!has_marker || self.added.contains(name)) && !self.removed.contains(name)
    }
}

/// Returns at least the names in a folder that start with an underscore.
fn marker_names(folder: &str) -> Result<Vec<String>, Failure> {
    let Some(url) = S3Url::parse(&format!("{folder}_"))? else {
        let entries = entries(&Path::new(folder).join("."))?;
        return Ok(entries.iter().map(|entry| entry.file_name().to_string_lossy().into()).collect());
    };
    let listed = url.list_needed(url.key(), |_| false).map_err(S3Error::into_client_failure)?;
    Ok(listed
        .iter()
        .filter_map(|object| Some(format!("_{}", object.url.key().strip_prefix(url.key())?)))
        .collect())
}

fn read(marker: &str, allowed: &AllowedPaths) -> Result<Vec<u8>, Failure> {
    if let Some(url) = S3Url::parse(marker)? {
        allowed.check(marker)?;
        return Ok(url.read_version().map_err(S3Error::into_client_failure)?.0.into());
    }
    let marker = Path::new(marker);
    allowed.with_path(marker, |path| fs::read(path))?.map_err(|error| unreadable(marker, &error))
}
