//! Deletes the files in a table's folder, or sets them aside in a way that can be undone.
//!
//! Each VACUUM has a tag. A file that it sets aside gets the name `.tidewater-vacuum-TAG.NAME`, and while it has such files the
//! folder `.tidewater-vacuums` has an empty file named `TAG`. So a reader can find them after a kill.

use std::fs;
use std::io;
use std::path::Path;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt};
use tidewater_datasource::AllowedPaths;
use tidewater_s3::{S3Error, S3Url};
use tidewater_types::{Failure, FailureKind};

use super::files::ListedFile;
use crate::storage;

pub(super) const ASIDE_PREFIX: &str = ".tidewater-vacuum-";
const TAGS_FOLDER: &str = ".tidewater-vacuums";
/// S3 copies no larger object in one request.
const MAX_COPIED_BYTES: u64 = 5 << 30;
const CONCURRENT_COPIES: usize = 32;

pub(crate) struct TableFolder {
    pub root: String,
    s3: Option<S3Url>,
    allowed: AllowedPaths,
}

/// Takes and returns a path within the folder.
fn stored_path(path: &str, aside: Option<&str>) -> String {
    let (folder, name) = path.split_at(path.rfind('/').map_or(0, |slash| slash + 1));
    aside.map_or(path.into(), |tag| format!("{folder}{ASIDE_PREFIX}{tag}.{name}"))
}

impl TableFolder {
    pub fn new(root: String, allowed: &AllowedPaths) -> Result<Self, Failure> {
        allowed.check(&root)?;
        Ok(Self { s3: S3Url::parse(&root)?, root, allowed: allowed.clone() })
    }

    pub fn is_local(&self) -> bool {
        self.s3.is_none()
    }

    pub(super) fn locate(&self, path: &str) -> String {
        format!("{}/{path}", self.root)
    }

    /// Returns the tags of the VACUUMs that may have files set aside.
    pub fn tags(&self) -> Result<Vec<String>, Failure> {
        let mut tags = storage::first_names(&self.allowed, &self.root, TAGS_FOLDER)?;
        tags.retain(|tag| !tag.is_empty());
        Ok(tags)
    }

    pub(super) fn remove_tags(&self, tags: &[String]) -> Result<(), Failure> {
        self.delete_paths(tags.iter().map(|tag| format!("{TAGS_FOLDER}/{tag}")).collect())
    }

    /// Hides files from other programs. Returns for each whether that was possible. In S3 it is not for a file that is archived
    /// or too large to copy, which then stays.
    pub(super) fn set_aside(&self, files: &[ListedFile], tag: &str) -> Result<Vec<bool>, Failure> {
        // Another VACUUM may have taken this one for a killed one, so its tag is written for each batch.
        let tag_file = self.locate(&format!("{TAGS_FOLDER}/{tag}"));
        if !files.is_empty() && !storage::exists(&self.allowed, &tag_file)? {
            storage::create(&tag_file, b"")?;
        }
        let aside = |file: &ListedFile| stored_path(&file.path, Some(tag));
        let Some(url) = &self.s3 else {
            return files.iter().map(|file| self.rename(&file.path, &aside(file)).map(|()| true)).collect();
        };
        let store = url.object_store().map_err(S3Error::into_client_failure)?;
        // It gives `None` for a file that cannot be copied, and false for one that another VACUUM has taken.
        let try_copy = async |file: &ListedFile| {
            if file.size > MAX_COPIED_BYTES {
                return Ok(None);
            }
            match copy(&store, url, &file.path, &aside(file)).await {
                Err(error) if error.to_string().contains("InvalidObjectState") => Ok(None),
                copied => storage::if_in_s3(copied).map(|it| Some(it.is_some())),
            }
        };
        let copies = stream::iter(files).map(try_copy).buffered(CONCURRENT_COPIES);
        let copies: Vec<Option<bool>> = storage::block_on(copies.try_collect())??;
        // The other VACUUM may have put its file back since, and this one would have no copy of it.
        let copied = files.iter().zip(&copies).filter(|(_, it)| **it == Some(true));
        self.delete_paths(copied.map(|(file, _)| file.path.clone()).collect())?;
        Ok(copies.iter().map(Option::is_some).collect())
    }

    /// Does nothing unless the VACUUM with this tag has set the file aside.
    ///
    /// In S3 the copy stays until the file expires again, because the request that deletes the original may still be on its way.
    pub fn put_back(&self, path: &str, tag: &str) -> Result<(), Failure> {
        let aside = stored_path(path, Some(tag));
        let exists = |path| storage::exists(&self.allowed, &self.locate(path));
        if !exists(&aside)? {
            return Ok(());
        }
        match (&self.s3, exists(path)?) {
            // Its name has been used again.
            (None, true) => self.delete_paths(vec![aside]),
            (None, false) => self.rename(&aside, path),
            (Some(_), true) => Ok(()),
            (Some(url), false) => {
                let store = url.object_store().map_err(S3Error::into_client_failure)?;
                storage::if_in_s3(storage::block_on(copy(&store, url, &aside, path))?).map(drop)
            }
        }
    }

    pub(super) fn delete(&self, files: &[ListedFile]) -> Result<(), Failure> {
        for file in files.iter().filter(|_| self.s3.is_none()) {
            // Hadoop keeps a checksum beside each file.
            let path = Path::new(&self.root).join(&file.path);
            let checksum =
                path.with_file_name(format!(".{}.crc", path.file_name().unwrap_or_default().display()));
            _ = fs::remove_file(checksum);
        }
        self.delete_paths(files.iter().map(|file| stored_path(&file.path, file.aside.as_deref())).collect())
    }

    fn delete_paths(&self, paths: Vec<String>) -> Result<(), Failure> {
        let Some(url) = &self.s3 else {
            return paths.iter().try_for_each(|path| self.delete_local(path));
        };
        let store = url.object_store().map_err(S3Error::into_client_failure)?;
        let keys = stream::iter(Vec::from_iter(paths.iter().map(|path| key(url, path)))).boxed();
        let deleted = storage::block_on(store.delete_stream(keys).try_for_each(async |_| Ok(())))?;
        deleted.map_err(|error| S3Error::from_store(&error, url).into_client_failure())
    }

    fn delete_local(&self, path: &str) -> Result<(), Failure> {
        let location = self.locate(path);
        changed(fs::remove_file(&location), &location)?;
        // The name of an empty partition's folder still has its values.
        _ = Path::new(&location)
            .ancestors()
            .skip(1)
            .take(path.matches('/').count())
            .try_for_each(fs::remove_dir);
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), Failure> {
        changed(fs::rename(self.locate(from), self.locate(to)), &self.locate(from))
    }
}

fn key(folder: &S3Url, path: &str) -> object_store::Result<Key> {
    Ok(Key::parse(format!("{}/{path}", folder.key()))?)
}

async fn copy(store: &impl ObjectStore, folder: &S3Url, from: &str, to: &str) -> Result<(), S3Error> {
    let copied = async { store.copy(&key(folder, from)?, &key(folder, to)?).await };
    copied.await.map_err(|error| S3Error::from_store(&error, folder))
}

/// Another VACUUM may have been quicker.
fn changed(outcome: io::Result<()>, location: &str) -> Result<(), Failure> {
    match outcome {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(Failure::new(FailureKind::Faults, format!("cannot delete or move {location}: {error}")))
        }
        _ => Ok(()),
    }
}
