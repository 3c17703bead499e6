//! Output to a local folder, which is staged under a hidden name and published by an atomic rename.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{self, Path, PathBuf};
use std::time::Duration;

use tempfile::TempDir;
use tidewater_types::Failure;

use crate::{Error, Result};

const PREFIX: &str = ".tidewater-staged-";
/// A staging folder is locked just after it is created, so a younger one may have an owner even if it is
/// unlocked.
const MIN_ABANDONED_AGE: Duration = Duration::from_secs(60);

/// An output folder that was missing or empty when it was checked. The check creates nothing, so a job that
/// fails or is killed leaves nothing here.
#[derive(Clone, Debug)]
pub(super) struct LocalFolder(PathBuf);

/// A hidden folder beside the target. It is removed if dropped before it is published.
pub(super) struct StagingFolder {
    folder: TempDir,
    /// The open folder. Its lock distinguishes it from a folder that a killed client left.
    lock: File,
    target: PathBuf,
}

impl LocalFolder {
    pub fn check(given: &Path) -> Result<Self, Failure> {
        let refuse = |why: String| Failure::invalid(format!("the output folder {} {why}", given.display()));
        let unusable = |error: io::Error| refuse(format!("cannot be used: {error}"));
        // A rename would replace a symbolic link instead of the folder that it points to.
        let target = given.canonicalize().or_else(|_| path::absolute(given)).map_err(unusable)?;
        match fs::read_dir(&target).map(|mut entries| entries.next()) {
            Ok(Some(_)) => return Err(refuse("is not empty: remove it, or choose another".into())),
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(unusable(error)),
            Ok(None) | Err(_) => {}
        }
        let parent = target.ancestors().skip(1).find(|folder| folder.exists()).unwrap_or(&target);
        tempfile::tempfile_in(parent).map_err(unusable)?;
        if let (Ok(inside), Ok(outside)) = (target.metadata(), parent.metadata())
            && inside.dev() != outside.dev()
        {
            return Err(refuse(
                "is a mount point, which cannot be replaced at once: name a folder in it".into(),
            ));
        }
        Ok(Self(target))
    }

    pub fn stage(&self) -> Result<StagingFolder> {
        let parent = self.0.parent().unwrap_or(&self.0);
        remove_abandoned(parent);
        let stage = || {
            fs::create_dir_all(parent)?;
            // The umask narrows this, as for any new folder.
            let permissions = fs::Permissions::from_mode(0o777);
            let folder =
                tempfile::Builder::new().prefix(PREFIX).permissions(permissions).tempdir_in(parent)?;
            let lock = File::open(folder.path())?;
            // If the file system does not support locks, no other client can lock the folder to remove it
            // either.
            let _ = lock.try_lock();
            Ok(StagingFolder { folder, lock, target: self.0.clone() })
        };
        stage().map_err(|error| Error::local(parent, error))
    }
}

impl StagingFolder {
    /// Returns the path of a file. The names sort in the order of `index`, which is the order of the rows.
    pub fn file(&self, index: usize) -> PathBuf {
        self.folder.path().join(format!("part-{index:06}.parquet"))
    }

    /// Renames the folder to its target. The files must have been fsynced. If the target is no longer empty,
    /// this fails and changes nothing.
    pub fn publish(mut self) -> Result<()> {
        let mut publish = || {
            self.lock.sync_all()?;
            fs::rename(self.folder.path(), &self.target)?;
            self.folder.disable_cleanup(true);
            self.target.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
        };
        publish().map_err(|error| Error::local(&self.target, error))
    }
}

/// Removes the staging folders that killed clients left in `parent`. Errors are ignored.
fn remove_abandoned(parent: &Path) {
    let remove = |path: PathBuf| -> io::Result<()> {
        let folder = File::open(&path)?;
        let age = folder.metadata()?.modified()?.elapsed().unwrap_or_default();
        // A user may have put other files there, or have given a folder of their own a similar name.
        let is_part = |name: &str| name.starts_with("part-") && name.ends_with(".parquet");
        let holds_only_parts = fs::read_dir(&path)?
            .all(|entry| entry.is_ok_and(|entry| is_part(&entry.file_name().to_string_lossy())));
        if age > MIN_ABANDONED_AGE && holds_only_parts && folder.try_lock().is_ok() {
            fs::remove_dir_all(path)
        } else {
            Ok(())
        }
    };
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(PREFIX) {
            let _ = remove(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(folder: &Path) -> Vec<String> {
        fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
    }

    #[test]
    fn output_appears_only_when_published() {
        let root = tempfile::tempdir().unwrap();
        let output = LocalFolder::check(&root.path().join("out")).unwrap();
        fs::write(output.stage().unwrap().file(0), "dropped").unwrap();
        assert!(names(root.path()).is_empty());

        let staged = output.stage().unwrap();
        fs::write(staged.file(7), "kept").unwrap();
        staged.publish().unwrap();
        assert_eq!(names(root.path()), ["out"]);
        assert_eq!(names(&output.0), ["part-000007.parquet"]);
        assert!(LocalFolder::check(&output.0).unwrap_err().message.contains("is not empty"));
    }

    #[test]
    fn what_a_killed_client_staged_is_removed_but_not_what_a_slow_one_did() {
        let root = tempfile::tempdir().unwrap();
        let output = LocalFolder::check(&root.path().join("out")).unwrap();
        let slow = output.stage().unwrap();
        let abandoned = output.stage().unwrap().folder.keep();
        for folder in [slow.folder.path(), &abandoned] {
            File::open(folder).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        output.stage().unwrap();
        assert!(slow.folder.path().exists() && !abandoned.exists());
    }

    #[test]
    fn a_folder_that_is_only_named_like_a_staged_one_is_left_alone() {
        let root = tempfile::tempdir().unwrap();
        let theirs = root.path().join(format!("{PREFIX}backup"));
        fs::create_dir(&theirs).unwrap();
        fs::write(theirs.join("notes"), "precious").unwrap();
        File::open(&theirs).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        LocalFolder::check(&root.path().join("out")).unwrap().stage().unwrap();
        assert_eq!(names(&theirs), ["notes"]);
    }

    #[test]
    fn a_folder_that_fills_in_the_meantime_is_left_alone() {
        let root = tempfile::tempdir().unwrap();
        let output = LocalFolder::check(&root.path().join("out")).unwrap();
        let staged = output.stage().unwrap();
        fs::write(staged.file(0), "ours").unwrap();
        fs::create_dir(&output.0).unwrap();
        fs::write(output.0.join("theirs"), "").unwrap();
        assert!(staged.publish().is_err());
        assert_eq!((names(root.path()), names(&output.0)), (vec!["out".into()], vec!["theirs".into()]));
    }
}
