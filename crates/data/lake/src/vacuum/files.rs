//! Lists and deletes the files in a table's folder. The listing is kept in a temporary file.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};
use std::path::{Path, PathBuf};

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use serde::{Deserialize, Serialize};
use tidewater_datasource::AllowedPaths;
use tidewater_s3::{S3Error, S3Url};
use tidewater_types::{Failure, FailureKind};

use crate::delta::LOG_FOLDER;
use crate::description::ms_of;
use crate::storage;

/// Those of data files, deletion vectors and statistics.
const DATA_EXTENSIONS: [&str; 5] = [".parquet", ".orc", ".bin", ".puffin", ".stats"];
const CHANGE_FEED_FOLDER: &str = "_change_data";
/// A local file that is set aside gets the name `PREFIX TAG . NAME`, where the tag is that of one VACUUM.
const ASIDE_PREFIX: &str = ".tidewater-vacuum-";

#[derive(Serialize, Deserialize)]
pub(super) struct ListedFile {
    /// It is relative to the folder.
    pub path: String,
    /// The tag of the VACUUM that has set it aside, so that it is not at its path.
    pub aside: Option<String>,
    pub size: u64,
    pub modified_ms: i64,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum FileKind {
    /// A part of a Delta log, or a version of an Iceberg table's metadata.
    Metadata,
    Data,
    /// A data file that a program keeps from readers, as an export does until it is published.
    Hidden,
    Manifest,
    ManifestList,
    Other,
}

impl ListedFile {
    pub fn kind(&self) -> FileKind {
        let name = self.path.rsplit('/').next().unwrap_or_default();
        let is_hidden = |part: &str| {
            part.starts_with('.')
                || part.starts_with('_') && !part.contains('=') && part != CHANGE_FEED_FOLDER
        };
        let is_hidden = self.path.split('/').any(is_hidden);
        if self.path.split('/').any(|part| part == LOG_FOLDER) || crate::iceberg::is_metadata_file(name) {
            FileKind::Metadata
        } else if DATA_EXTENSIONS.iter().any(|it| name.ends_with(it)) {
            if is_hidden { FileKind::Hidden } else { FileKind::Data }
        } else if name.ends_with(".avro") && !is_hidden {
            if name.starts_with("snap-") { FileKind::ManifestList } else { FileKind::Manifest }
        } else {
            FileKind::Other
        }
    }
}

pub(super) struct TableFolder {
    pub root: String,
    s3: Option<S3Url>,
    listing: File,
    tag: String,
}

impl TableFolder {
    pub fn list(
        root: String,
        allowed: &AllowedPaths,
        is_wanted: impl Fn(&ListedFile) -> Result<bool, Failure>,
    ) -> Result<Self, Failure> {
        allowed.check(&root)?;
        let mut listing = BufWriter::new(tempfile::tempfile().map_err(spooling_failed)?);
        let mut add = |file: ListedFile| match is_wanted(&file)? {
            true => writeln!(listing, "{}", serde_json::json!(file)).map_err(spooling_failed),
            false => Ok(()),
        };
        let s3 = S3Url::parse(&root)?;
        match &s3 {
            Some(url) if !url.key().is_empty() => list_objects(url, &mut add)?,
            None if Path::new(&root).parent().is_some() => list_local(Path::new(&root), "", &mut add)?,
            _ => {
                return Err(Failure::invalid(format!(
                    "VACUUM is refused, since the table's folder is all of {root}"
                )));
            }
        }
        let listing = listing.into_inner().map_err(|error| spooling_failed(error.into()))?;
        Ok(Self { root, s3, listing, tag: storage::new_uuid().to_string() })
    }

    pub fn is_local(&self) -> bool {
        self.s3.is_none()
    }

    /// Where a local file is while the VACUUM with this tag has set it aside.
    fn local_path(&self, file: &ListedFile, aside: Option<&str>) -> PathBuf {
        let path = Path::new(&self.root).join(&file.path);
        let name = path.file_name().unwrap_or_default().display();
        aside.map_or(path.clone(), |tag| path.with_file_name(format!("{ASIDE_PREFIX}{tag}.{name}")))
    }

    /// Hides a local file from other programs, in a way that can be undone.
    pub fn set_aside(&self, file: &ListedFile) -> Result<(), Failure> {
        let from = self.local_path(file, file.aside.as_deref());
        changed(fs::rename(&from, self.local_path(file, Some(&self.tag))), &from)
    }

    /// Describes a file after [`Self::set_aside`].
    pub fn as_set_aside(&self, file: ListedFile) -> ListedFile {
        ListedFile { aside: Some(self.tag.clone()), ..file }
    }

    pub fn put_back(&self, file: &ListedFile) -> Result<(), Failure> {
        let [from, to] = [file.aside.as_deref(), None].map(|tag| self.local_path(file, tag));
        // Its name may have been used again.
        changed(if to.exists() { fs::remove_file(&from) } else { fs::rename(&from, &to) }, &from)
    }

    /// Only one such iterator can be in use at a time.
    pub fn files(&self) -> Result<impl Iterator<Item = Result<ListedFile, Failure>> + use<>, Failure> {
        let mut listing = self.listing.try_clone().map_err(spooling_failed)?;
        listing.rewind().map_err(spooling_failed)?;
        let parse = |line: io::Result<String>| Ok(serde_json::from_str(&line?)?);
        Ok(BufReader::new(listing).lines().map(move |line| parse(line).map_err(spooling_failed)))
    }

    pub fn delete(&self, files: &[ListedFile]) -> Result<(), Failure> {
        let Some(url) = &self.s3 else {
            return files.iter().try_for_each(|file| self.delete_local(file));
        };
        let store = url.object_store().map_err(S3Error::into_client_failure)?;
        let key =
            |file: &ListedFile| Ok(object_store::path::Path::parse(format!("{}/{}", url.key(), file.path))?);
        let keys = futures::stream::iter(Vec::from_iter(files.iter().map(key))).boxed();
        let deleted = storage::block_on(store.delete_stream(keys).try_for_each(async |_| Ok(())))?;
        deleted.map_err(|error| S3Error::from_store(&error, url).into_client_failure())
    }

    fn delete_local(&self, file: &ListedFile) -> Result<(), Failure> {
        let [stored, path] = [file.aside.as_deref(), None].map(|tag| self.local_path(file, tag));
        changed(fs::remove_file(&stored), &stored)?;
        // Hadoop keeps a checksum beside each file, and the name of an empty partition's folder still has its values.
        _ = fs::remove_file(
            path.with_file_name(format!(".{}.crc", path.file_name().unwrap_or_default().display())),
        );
        _ = path.ancestors().skip(1).take(file.path.matches('/').count()).try_for_each(fs::remove_dir);
        Ok(())
    }
}

/// Another VACUUM may have been quicker.
fn changed(outcome: io::Result<()>, path: &Path) -> Result<(), Failure> {
    match outcome {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(Failure::new(
            FailureKind::Faults,
            format!("cannot delete or move {}: {error}", path.display()),
        )),
        _ => Ok(()),
    }
}

fn list_objects(url: &S3Url, add: &mut dyn FnMut(ListedFile) -> Result<(), Failure>) -> Result<(), Failure> {
    let store = url.object_store().map_err(S3Error::into_client_failure)?;
    let folder = object_store::path::Path::parse(url.key()).expect("the key has been parsed before");
    let prefix = format!("{folder}/");
    storage::block_on(async {
        let mut objects = store.list(Some(&folder));
        let failed = |error| S3Error::from_store(&error, url).into_client_failure();
        while let Some(object) = objects.try_next().await.map_err(failed)? {
            // Some stores list keys outside the prefix.
            if let Some(path) = object.location.as_ref().strip_prefix(&prefix) {
                add(ListedFile {
                    path: path.into(),
                    aside: None,
                    size: object.size,
                    modified_ms: object.last_modified.timestamp_millis(),
                })?;
            }
        }
        Ok(())
    })?
}

fn list_local(
    folder: &Path,
    prefix: &str,
    add: &mut dyn FnMut(ListedFile) -> Result<(), Failure>,
) -> Result<(), Failure> {
    /// Another program may remove its own files meanwhile.
    fn unless_gone<T>(outcome: io::Result<T>, folder: &Path) -> Result<Option<T>, Failure> {
        match outcome {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            outcome => outcome
                .map(Some)
                .map_err(|error| Failure::invalid(format!("cannot list {}: {error}", folder.display()))),
        }
    }
    for entry in unless_gone(fs::read_dir(folder), folder)?.into_iter().flatten() {
        let Some(entry) = unless_gone(entry, folder)? else { continue };
        let Some(metadata) = unless_gone(entry.metadata(), folder)? else { continue };
        let (Ok(name), Ok(modified), false) =
            (entry.file_name().into_string(), metadata.modified(), metadata.is_symlink())
        else {
            let path = entry.path();
            return Err(Failure::invalid(format!(
                "VACUUM is refused, since {} is a link, or its name is not text",
                path.display()
            )));
        };
        let aside = name.strip_prefix(ASIDE_PREFIX).and_then(|it| it.split_once('.'));
        match metadata.is_dir() {
            true => list_local(&entry.path(), &format!("{prefix}{name}/"), add)?,
            false => add(ListedFile {
                path: format!("{prefix}{}", aside.map_or(&*name, |(_, own)| own)),
                aside: aside.map(|(tag, _)| tag.into()),
                size: metadata.len(),
                modified_ms: ms_of(modified),
            })?,
        }
    }
    Ok(())
}

fn spooling_failed(error: io::Error) -> Failure {
    Failure::new(FailureKind::Faults, format!("cannot keep the table's listing in TMPDIR: {error}"))
}
