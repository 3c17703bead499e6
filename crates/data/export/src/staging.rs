//! Writes files where readers cannot see them.
//!
//! A task comes from a client that the worker may not trust. A worker therefore writes only under its `--allow-path`,
//! and only into a staging area that the client has already created with its own permissions. That also proves that
//! both see the same storage. It never overwrites a file, and never makes one visible.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::PathBuf;
use std::sync::Arc;

use rustix::fs::{Advice, Mode, OFlags};
use serde::{Deserialize, Serialize};
use tidewater_datasource::STARTED_MARKER;
use tidewater_s3::{MultipartWriter, S3Url};
use tidewater_types::{ByteCount, Failure, TaskError};
use xxhash_rust::xxh3::Xxh3;

use crate::{ExportContext, PartitionValues, StagedFile};

/// The start of the name of a staging folder.
pub const STAGING_PREFIX: &str = ".tidewater-staged-";
/// The start of the name of a file in a staging folder.
pub const ATTEMPT_PREFIX: &str = "attempt-";
/// Dirty pages count against a worker's cgroup, so a file is flushed each time they reach its memory divided by this.
const MEMORY_PER_DIRTY_BYTE: u64 = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StagingArea {
    /// A folder whose name starts with [`STAGING_PREFIX`].
    Folder(PathBuf),
    /// The URL of the output's own folder, which has a `_STARTED` marker.
    S3(String),
}

/// Where the bytes of a staged file are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StagedData {
    /// An fsynced file in the staging folder. The name of an empty one beside it has its checksum.
    File { attempt: u64 },
    /// A multipart upload that has all its parts, with their ETags.
    Upload { id: String, parts: Vec<String> },
}

impl StagedData {
    pub fn file_name(attempt: u64) -> String {
        format!("{ATTEMPT_PREFIX}{attempt:016x}")
    }

    pub fn checksum_name(attempt: u64, checksum: u64) -> String {
        format!("{}.{checksum:016x}", Self::file_name(attempt))
    }

    /// If this name in a staging folder records a checksum, returns the attempt and the XXH3 hash of its file.
    pub fn parse_checksum_name(name: &str) -> Option<(u64, u64)> {
        let (attempt, checksum) = name.strip_prefix(ATTEMPT_PREFIX)?.split_once('.')?;
        Some((u64::from_str_radix(attempt, 16).ok()?, u64::from_str_radix(checksum, 16).ok()?))
    }
}

/// A staging area that this process may write to.
pub(crate) enum Stager {
    Folder { folder: Arc<File>, max_dirty_bytes: u64 },
    S3(S3Url),
}

impl Stager {
    pub fn open(area: &StagingArea, context: &ExportContext) -> Result<Self, TaskError> {
        let unusable = || {
            let message = "the output folder is not mounted there, or is not under --allow-path";
            TaskError::UnsuitableWorker(Failure::data(message))
        };
        match area {
            StagingArea::Folder(path) => {
                let (folder, real_path) = context.allowed.open_folder(path).ok_or_else(unusable)?;
                let name = real_path.file_name().unwrap_or_default().to_string_lossy();
                let max_dirty_bytes = context.memory.0 / MEMORY_PER_DIRTY_BYTE;
                let stager = Self::Folder { folder: Arc::new(folder), max_dirty_bytes };
                name.starts_with(STAGING_PREFIX).then_some(stager).ok_or_else(unusable)
            }
            StagingArea::S3(url) => {
                let marker = S3Url::parse(url)?.ok_or_else(unusable)?.join(STARTED_MARKER);
                if !context.allowed.allows_object(&marker.to_string()) {
                    return Err(unusable());
                }
                marker.head()?;
                Ok(Self::S3(S3Url::parse(url)?.ok_or_else(unusable)?))
            }
        }
    }

    /// Starts the file that is to be published at `path` within the output.
    pub fn create(&self, path: String, expected: ByteCount) -> Result<StagedWriter, TaskError> {
        let sink = match self {
            Self::Folder { folder, max_dirty_bytes } => {
                let attempt = rand::random();
                let file = create_new(folder, &StagedData::file_name(attempt)).map_err(write_error)?;
                // Not every file system has owners and modes.
                let _ = share_like(&file, folder);
                Sink::File(StagingFile {
                    folder: folder.clone(),
                    file,
                    attempt,
                    hasher: Box::default(),
                    dirty_bytes: 0,
                    max_dirty_bytes: *max_dirty_bytes,
                })
            }
            Self::S3(folder) => Sink::Upload(folder.join_path(&path)?.start_upload()?.expecting(expected.0)),
        };
        Ok(StagedWriter { path, size: 0, sink })
    }
}

pub(crate) struct StagedWriter {
    path: String,
    size: u64,
    sink: Sink,
}

enum Sink {
    File(StagingFile),
    Upload(MultipartWriter),
}

struct StagingFile {
    folder: Arc<File>,
    file: File,
    attempt: u64,
    hasher: Box<Xxh3>,
    dirty_bytes: u64,
    max_dirty_bytes: u64,
}

impl StagingFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.file.write_all(bytes)?;
        self.dirty_bytes += bytes.len() as u64;
        if self.dirty_bytes >= self.max_dirty_bytes {
            self.file.sync_data()?;
            let _ = rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed);
            self.dirty_bytes = 0;
        }
        Ok(())
    }

    fn finish(self) -> io::Result<StagedData> {
        self.file.sync_all()?;
        create_new(&self.folder, &StagedData::checksum_name(self.attempt, self.hasher.digest()))?;
        Ok(StagedData::File { attempt: self.attempt })
    }
}

impl StagedWriter {
    /// Lets an upload send as many parts at once as fit in this memory.
    pub fn with_memory(self, bytes: usize) -> Self {
        match self.sink {
            Sink::Upload(upload) => Self { sink: Sink::Upload(upload.with_memory(bytes)), ..self },
            Sink::File(_) => self,
        }
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), TaskError> {
        self.size += bytes.len() as u64;
        match &mut self.sink {
            Sink::File(file) => file.append(bytes).map_err(write_error),
            Sink::Upload(upload) => Ok(upload.append(bytes)?),
        }
    }

    pub fn finish(self, partition: PartitionValues, rows: u64) -> Result<StagedFile, TaskError> {
        let data = match self.sink {
            Sink::File(file) => file.finish().map_err(write_error)?,
            Sink::Upload(upload) => {
                let (id, parts) = upload.finish()?;
                StagedData::Upload { id, parts }
            }
        };
        Ok(StagedFile { path: self.path, partition, rows, size: ByteCount(self.size), data })
    }
}

impl Write for StagedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append(bytes).map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn create_new(folder: &File, name: &str) -> io::Result<File> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    Ok(rustix::fs::openat(folder, name, flags, Mode::from(0o666))?.into())
}

/// Lets those read a file who may read its staging folder. The client's umask shaped that, and the worker's is 077.
fn share_like(file: &File, folder: &File) -> io::Result<()> {
    const READ_BITS: u32 = 0o444;
    const GROUP_WRITE_BIT: u32 = 0o020;
    const OWNER_READ_BIT: u32 = 0o400;
    let folder = folder.metadata()?;
    let _ = fchown(file, None, Some(folder.gid()));
    let mode = file.metadata()?.mode() | folder.mode() & (READ_BITS | GROUP_WRITE_BIT);
    file.set_permissions(Permissions::from_mode(mode))?;
    // Only the client's own user and root can write in a private folder, and root can give the file away.
    if mode & READ_BITS == OWNER_READ_BIT { fchown(file, Some(folder.uid()), None) } else { Ok(()) }
}

fn write_error(error: io::Error) -> TaskError {
    TaskError::Local(format!("cannot write in the output folder: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_private_file_in_a_private_folder_goes_to_the_folders_owner() {
        let folder = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir().unwrap();
        let file = tempfile::NamedTempFile::new_in(folder.path()).unwrap();
        let folder = File::open(folder.path()).unwrap();
        // Only root can give the folder to another user.
        let _ = fchown(&folder, Some(1234), None);
        share_like(file.as_file(), &folder).unwrap();
        let file = file.as_file().metadata().unwrap();
        assert_eq!((file.uid(), file.mode() & 0o777), (folder.metadata().unwrap().uid(), 0o600));
    }
}
