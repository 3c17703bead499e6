//! Writes files where readers cannot see them.
//!
//! A task comes from a client that the worker may not trust. A worker therefore writes only under its `--allow-path`,
//! and only into a staging area that the client has already created with its own permissions. That also proves that
//! both see the same storage. It never overwrites a file, and never makes one visible.

use std::fs::{File, Permissions};
use std::io::{self, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{Access, Advice, AtFlags, Mode, OFlags};
use serde::{Deserialize, Serialize};
use tidewater_datasource::{AllowedPaths, STARTED_MARKER};
use tidewater_s3::{MultipartWriter, S3Url};
use tidewater_types::{ByteCount, Failure, TaskError};
use xxhash_rust::xxh3::Xxh3;

use crate::{FileName, PartitionValues, StagedFile};

/// The start of the name of a staging folder.
pub const STAGING_PREFIX: &str = ".tidewater-staged-";
/// The start of the name of a file in a staging folder.
pub const ATTEMPT_PREFIX: &str = "attempt-";

const TMPFS_MAGIC: u64 = 0x0102_1994;

static AVOIDS_TMPFS: AtomicBool = AtomicBool::new(false);

/// Makes this process leave an output in tmpfs to the client. Its pages would stay charged to the writer's cgroup.
pub fn avoid_tmpfs() {
    AVOIDS_TMPFS.store(true, Ordering::Relaxed);
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StagingArea {
    /// A folder whose name starts with [`STAGING_PREFIX`].
    Folder(PathBuf),
    /// The URL of the output's own folder, which has a `_STARTED` marker.
    S3(String),
    /// The URL of a folder that is claimed only once the job has succeeded. Until then, an upload that the client has begun
    /// and never completes stands for the marker.
    UnclaimedS3 { url: String, name: FileName, upload: String },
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

/// What the files that one attempt has open may use together.
pub struct StagingLimits {
    /// Dirty pages count against a worker's cgroup, so files are flushed before they have more than this.
    pub dirty_bytes: usize,
    /// An upload sends as many parts at once as fit in this, and at least one.
    pub upload_memory: usize,
    pub temp_dir: PathBuf,
}

/// A staging area that this process may write to.
pub(crate) struct Stager {
    place: Place,
    limits: StagingLimits,
}

#[derive(Clone)]
pub(crate) enum Place {
    Folder(Arc<File>),
    S3(S3Url),
}

impl Place {
    pub fn open(area: &StagingArea, allowed: &AllowedPaths) -> Result<Self, TaskError> {
        let unusable = || {
            let message =
                "the output folder is not mounted there, is not under --allow-path, or has just been removed";
            TaskError::UnsuitableWorker(Failure::data(message))
        };
        let allowed_folder = |url: &str| {
            let is_allowed = |folder: &S3Url| allowed.allows_object(&folder.join(STARTED_MARKER).to_string());
            S3Url::parse(url)?.filter(is_allowed).ok_or_else(unusable)
        };
        match area {
            StagingArea::Folder(path) => {
                let (folder, real_path) = allowed.open_folder(path).ok_or_else(unusable)?;
                if !real_path.file_name().unwrap_or_default().to_string_lossy().starts_with(STAGING_PREFIX) {
                    return Err(unusable());
                }
                rustix::fs::accessat(&folder, ".", Access::WRITE_OK, AtFlags::empty())
                    .map_err(|error| write_error(error.into()))?;
                let is_in_tmpfs =
                    || rustix::fs::fstatfs(&folder).is_ok_and(|it| it.f_type as u64 == TMPFS_MAGIC);
                if AVOIDS_TMPFS.load(Ordering::Relaxed) && is_in_tmpfs() {
                    let message =
                        "the output folder is in tmpfs, whose files would count against the worker's cgroup";
                    return Err(TaskError::UnsuitableWorker(Failure::data(message)));
                }
                Ok(Self::Folder(folder.into()))
            }
            StagingArea::S3(url) => {
                let folder = allowed_folder(url)?;
                folder.join(STARTED_MARKER).head()?;
                Ok(Self::S3(folder))
            }
            StagingArea::UnclaimedS3 { url, name, upload } => {
                let folder = allowed_folder(url)?;
                folder.join(&name.to_string()).probe_upload(upload)?;
                Ok(Self::S3(folder))
            }
        }
    }

    pub fn with_limits(self, limits: StagingLimits) -> Stager {
        Stager { place: self, limits }
    }
}

impl Stager {
    /// Starts the file that is to be published at `path` within the output, as one of this many `open_files`.
    pub fn create(
        &self,
        path: String,
        expected: ByteCount,
        open_files: usize,
    ) -> Result<StagedWriter, TaskError> {
        let max_dirty_bytes = self.limits.dirty_bytes / open_files;
        let sink = match &self.place {
            Place::Folder(folder) => {
                let attempt = rand::random();
                let file = create_new(folder, &StagedData::file_name(attempt)).map_err(write_error)?;
                // Not every file system has owners and modes.
                let _ = share_like(&file, folder);
                let name = StagedName { folder: folder.clone(), attempt, is_finished: false };
                Sink::File { name, file, hasher: Box::default() }
            }
            Place::S3(folder) => {
                let upload = folder.join_path(&path)?.start_upload()?.expecting(expected.0);
                Sink::Upload { upload: upload.with_memory(self.limits.upload_memory), spool: None }
            }
        };
        Ok(StagedWriter { path, size: 0, sink, dirty_bytes: 0, max_dirty_bytes })
    }
}

pub(crate) struct StagedWriter {
    path: String,
    size: u64,
    sink: Sink,
    dirty_bytes: usize,
    max_dirty_bytes: usize,
}

enum Sink {
    File {
        name: StagedName,
        file: File,
        hasher: Box<Xxh3>,
    },
    /// The spool has the bytes that follow the upload's.
    Upload {
        upload: MultipartWriter,
        spool: Option<Spool>,
    },
}

/// Dropping this removes an unfinished file, which may have filled the disk.
struct StagedName {
    folder: Arc<File>,
    attempt: u64,
    is_finished: bool,
}

impl Drop for StagedName {
    fn drop(&mut self) {
        if !self.is_finished {
            _ = rustix::fs::unlinkat(&self.folder, StagedData::file_name(self.attempt), AtFlags::empty());
        }
    }
}

impl StagedWriter {
    /// Makes an upload collect its next parts in a temporary file. It then takes memory only while it sends them, so any
    /// number of uploads can be open.
    pub fn spooled(mut self, stager: &Stager) -> Result<Self, TaskError> {
        if let Sink::Upload { spool, .. } = &mut self.sink {
            let file = tempfile::tempfile_in(&stager.limits.temp_dir).map_err(spool_error)?;
            *spool = Some(Spool { file, hasher: Box::default() });
        }
        Ok(self)
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> Result<(), TaskError> {
        self.dirty_bytes += bytes.len();
        let file = match &mut self.sink {
            Sink::File { file, hasher, .. } => {
                hasher.update(bytes);
                file.write_all(bytes).map_err(write_error)?;
                Some(file)
            }
            Sink::Upload { upload, spool: None } => upload.append(bytes).map(|()| None)?,
            Sink::Upload { upload, spool: Some(spool) } => {
                let capacity = upload.bytes_sent_at_once() as u64;
                while let Some(last) = bytes.split_off(..(capacity - self.size % capacity) as usize) {
                    self.size += last.len() as u64;
                    spool.append(last)?;
                    spool.drain(|chunk| upload.append(chunk))?;
                    upload.flush()?;
                }
                spool.append(bytes)?;
                Some(&mut spool.file).filter(|_| capacity > self.max_dirty_bytes as u64)
            }
        };
        self.size += bytes.len() as u64;
        if let Some(file) = file.filter(|_| self.dirty_bytes >= self.max_dirty_bytes) {
            file.sync_data().map_err(write_error)?;
            let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
            self.dirty_bytes = 0;
        }
        Ok(())
    }

    pub fn finish(self, partition: PartitionValues, rows: u64) -> Result<StagedFile, TaskError> {
        let data = match self.sink {
            Sink::File { mut name, file, hasher } => {
                file.sync_all().map_err(write_error)?;
                create_new(&name.folder, &StagedData::checksum_name(name.attempt, hasher.digest()))
                    .map_err(write_error)?;
                name.is_finished = true;
                StagedData::File { attempt: name.attempt }
            }
            Sink::Upload { mut upload, spool } => {
                spool.map_or(Ok(()), |mut spool| spool.drain(|chunk| upload.append(chunk)))?;
                let (id, parts) = upload.finish()?;
                StagedData::Upload { id, parts }
            }
        };
        Ok(StagedFile { path: self.path, partition, rows, size: ByteCount(self.size), data })
    }
}

/// A temporary file, with a checksum of the bytes before its current position.
struct Spool {
    file: File,
    hasher: Box<Xxh3>,
}

impl Spool {
    fn append(&mut self, bytes: &[u8]) -> Result<(), TaskError> {
        self.hasher.update(bytes);
        self.file.write_all(bytes).map_err(spool_error)
    }

    /// If this fails, `send` may have been given damaged bytes.
    fn drain(&mut self, mut send: impl FnMut(&[u8]) -> tidewater_s3::Result<()>) -> Result<(), TaskError> {
        const BUFFER_BYTES: usize = 128 << 10;
        let length = self.file.stream_position().map_err(spool_error)? as usize;
        let mut buffer = vec![0; BUFFER_BYTES];
        let mut read = Xxh3::new();
        for start in (0..length).step_by(BUFFER_BYTES) {
            let chunk = &mut buffer[..BUFFER_BYTES.min(length - start)];
            self.file.read_exact_at(chunk, start as u64).map_err(spool_error)?;
            read.update(chunk);
            send(chunk)?;
        }
        if read.digest() != self.hasher.digest() {
            return Err(spool_error(io::Error::other("it was damaged there")));
        }
        self.hasher.reset();
        self.file.rewind().map_err(spool_error)
    }
}

fn spool_error(error: io::Error) -> TaskError {
    TaskError::Local(format!("cannot keep a part of an upload in a temporary file: {error}"))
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
    fn a_spool_notices_a_flipped_bit() {
        let mut spool = Spool { file: tempfile::tempfile().unwrap(), hasher: Box::default() };
        for first_byte in [b"r", b"r", b"s"] {
            spool.append(b"rows").unwrap();
            spool.file.write_all_at(first_byte, 0).unwrap();
            assert_eq!(spool.drain(|_| Ok(())).is_ok(), first_byte == b"r");
        }
    }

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
