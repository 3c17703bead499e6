//! Lists the files in a table's folder. The listing is kept in a temporary file.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};
use std::path::Path;

use futures::TryStreamExt;
use object_store::ObjectStore;
use serde::{Deserialize, Serialize};
use tidewater_s3::{S3Error, S3Url};
use tidewater_types::{Failure, FailureKind};

use super::folder::ASIDE_PREFIX;
use crate::delta::LOG_FOLDER;
use crate::description::ms_of;
use crate::storage;

/// Those of data files, deletion vectors and statistics.
const DATA_EXTENSIONS: [&str; 5] = [".parquet", ".orc", ".bin", ".puffin", ".stats"];
const CHANGE_FEED_FOLDER: &str = "_change_data";

#[derive(Serialize, Deserialize)]
pub(super) struct ListedFile {
    /// It is relative to the folder.
    pub path: String,
    /// The tag of the VACUUM that has set it aside, so that it is not at its path.
    pub aside: Option<String>,
    pub size: u64,
    pub modified_ms: i64,
}

/// What a file's name suggests. Only the table's metadata says whether it can be deleted.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum FileKind {
    /// A part of a Delta log, or a version of an Iceberg table's metadata.
    Metadata,
    Data,
    /// A data file that a program keeps from readers, as an export does until it is published.
    Hidden,
    Manifest,
    ManifestList,
    /// Any other file that is hidden, such as a checksum or a receipt.
    Marker,
}

impl ListedFile {
    /// Takes the path under which it is stored.
    fn new(stored: &str, size: u64, modified_ms: i64) -> Self {
        let (folder, name) = stored.split_at(stored.rfind('/').map_or(0, |slash| slash + 1));
        let aside = name.strip_prefix(ASIDE_PREFIX).and_then(|it| it.split_once('.'));
        let path = format!("{folder}{}", aside.map_or(name, |(_, own)| own));
        Self { path, aside: aside.map(|(tag, _)| tag.into()), size, modified_ms }
    }

    pub fn kind(&self) -> FileKind {
        let name = self.path.rsplit('/').next().unwrap_or_default();
        let is_hidden = |part: &str| {
            part.starts_with('.')
                || part.starts_with('_') && !part.contains('=') && part != CHANGE_FEED_FOLDER
        };
        if self.path.split('/').any(|part| part == LOG_FOLDER) || crate::iceberg::is_metadata_file(name) {
            FileKind::Metadata
        } else if self.path.split('/').any(is_hidden) || name == crate::iceberg::VERSION_HINT {
            if DATA_EXTENSIONS.iter().any(|it| name.ends_with(it)) {
                FileKind::Hidden
            } else {
                FileKind::Marker
            }
        } else if name.ends_with(".avro") {
            if name.starts_with("snap-") { FileKind::ManifestList } else { FileKind::Manifest }
        } else {
            FileKind::Data
        }
    }
}

pub(super) struct Listing(File);

impl Listing {
    pub fn of(root: &str, is_wanted: impl Fn(&ListedFile) -> Result<bool, Failure>) -> Result<Self, Failure> {
        let mut listing = BufWriter::new(tempfile::tempfile().map_err(spooling_failed)?);
        list(root, &mut |file| match is_wanted(&file)? {
            true => writeln!(listing, "{}", serde_json::json!(file)).map_err(spooling_failed),
            false => Ok(()),
        })?;
        listing.into_inner().map(Self).map_err(|error| spooling_failed(error.into()))
    }

    /// Only one such iterator can be in use at a time.
    pub fn files(&self) -> Result<impl Iterator<Item = Result<ListedFile, Failure>> + use<>, Failure> {
        let mut listing = self.0.try_clone().map_err(spooling_failed)?;
        listing.rewind().map_err(spooling_failed)?;
        let parse = |line: io::Result<String>| Ok(serde_json::from_str(&line?)?);
        Ok(BufReader::new(listing).lines().map(move |line| parse(line).map_err(spooling_failed)))
    }
}

type AddFile<'a> = &'a mut dyn FnMut(ListedFile) -> Result<(), Failure>;

pub(super) fn list(root: &str, add: AddFile) -> Result<(), Failure> {
    match S3Url::parse(root)? {
        Some(url) if !url.key().is_empty() => list_objects(&url, add),
        None if Path::new(root).parent().is_some() => list_local(Path::new(root), "", add),
        _ => Err(Failure::invalid(format!("VACUUM is refused, since the table's folder is all of {root}"))),
    }
}

fn list_objects(url: &S3Url, add: AddFile) -> Result<(), Failure> {
    let store = url.object_store().map_err(S3Error::into_client_failure)?;
    let folder = object_store::path::Path::parse(url.key()).expect("the key has been parsed before");
    let prefix = format!("{folder}/");
    storage::block_on(async {
        let mut objects = store.list(Some(&folder));
        let failed = |error| S3Error::from_store(&error, url).into_client_failure();
        while let Some(object) = objects.try_next().await.map_err(failed)? {
            // Some stores list keys outside the prefix.
            if let Some(path) = object.location.as_ref().strip_prefix(&prefix) {
                add(ListedFile::new(path, object.size, object.last_modified.timestamp_millis()))?;
            }
        }
        Ok(())
    })?
}

/// Another program may remove its own files meanwhile.
fn list_local(folder: &Path, prefix: &str, add: AddFile) -> Result<(), Failure> {
    for entry in storage::if_on_disk(fs::read_dir(folder), folder)?.into_iter().flatten() {
        let Some(entry) = storage::if_on_disk(entry, folder)? else { continue };
        let Some(metadata) = storage::if_on_disk(entry.metadata(), folder)? else { continue };
        let (Ok(name), Ok(modified), false) =
            (entry.file_name().into_string(), metadata.modified(), metadata.is_symlink())
        else {
            let path = entry.path();
            return Err(Failure::invalid(format!(
                "VACUUM is refused, since {} is a link, or its name is not text",
                path.display()
            )));
        };
        match metadata.is_dir() {
            true => list_local(&entry.path(), &format!("{prefix}{name}/"), add)?,
            false => add(ListedFile::new(&format!("{prefix}{name}"), metadata.len(), ms_of(modified)))?,
        }
    }
    Ok(())
}

fn spooling_failed(error: io::Error) -> Failure {
    Failure::new(FailureKind::Faults, format!("cannot keep the table's listing in TMPDIR: {error}"))
}
