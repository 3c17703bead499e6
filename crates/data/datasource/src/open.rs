//! Opens input files at local paths and in S3.

use std::fs::Metadata;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_fileio::{DownloadSink, FileOpener, ReadAt, RemoteFile};
use tidewater_s3::{S3Object, S3Url};
use tidewater_sys::DirectFile;
use tidewater_types::{Failure, FileLocation, FileStamp, InputFile, TaskError};

use crate::file_stamp::{self, Change, changed_ns};

/// Opens local paths and `s3://` locations, and refuses a file that has changed since it was listed.
#[derive(Clone, Copy, Debug)]
pub struct PathOpener;

impl FileOpener for PathOpener {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        if let FileLocation::Object { url, etag } = &file.location
            && let Some(url) = S3Url::parse(url)?
        {
            return Ok(Arc::new(ObjectFile(Arc::new(S3Object {
                url,
                size: file.size.0,
                etag: etag.to_string(),
            }))));
        }
        open_unchanged(file, Path::new(&file.name()))
    }
}

#[derive(Clone)]
struct ObjectFile(Arc<S3Object>);

impl ReadAt for ObjectFile {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let filled = DirectFile::position_in_buffer(&bytes);
        self.0.read(bytes.start, &mut buffer[filled.clone()])?;
        Ok(filled)
    }

    fn remote(&self) -> Option<Arc<dyn RemoteFile>> {
        Some(Arc::new(self.clone()))
    }
}

impl RemoteFile for ObjectFile {
    fn download(&self, bytes: Range<u64>, sink: Box<dyn DownloadSink>) {
        self.0.clone().download(bytes, sink, |sink, chunk| sink.receive(chunk), DownloadSink::finish);
    }
}

/// Opens the file through `actual_path`, which may differ from the path under which it was listed.
pub(crate) fn open_unchanged(file: &InputFile, actual_path: &Path) -> Result<Arc<dyn ReadAt>, TaskError> {
    let FileLocation::Path { path, modified_ns } = &file.location else {
        return Err(Failure::internal(format!("{} has no path", file.name())).into());
    };
    let failed = |error| unreadable(path, &error);
    let direct = DirectFile::open(actual_path).map_err(failed)?;
    let cached = DirectFile::open_cached(actual_path).map_err(failed)?;
    let opened = direct.file().metadata().map_err(failed)?;
    let local = LocalFile {
        direct,
        cached,
        path: path.clone(),
        size: file.size.0,
        modified_ns: *modified_ns,
        inode: opened.ino(),
        changed_ns: (file.stamp != FileStamp::default()).then(|| Mutex::new(changed_ns(&opened))),
        digest: file.stamp.digest,
    };
    local.check_unchanged()?;
    if local.changed_ns.is_some()
        && let Err(change) = file_stamp::check(&file.stamp, Path::new(path), &opened)
    {
        local.check_digest(&opened, change)?;
    }
    Ok(Arc::new(local))
}

struct LocalFile {
    direct: DirectFile,
    /// Scans never fill the page cache, but they use pages that another process has put there.
    cached: DirectFile,
    path: String,
    size: u64,
    modified_ns: i64,
    inode: u64,
    /// Its change time at the last check, if it was listed with a stamp.
    changed_ns: Option<Mutex<i64>>,
    digest: u64,
}

fn check_content(now: &Metadata, size: u64, listed_modified_ns: i64) -> Result<(), Change> {
    let has_same_time = [FileLocation::ANY_TIME, modified_ns(now)].contains(&listed_modified_ns);
    if now.len() == size && has_same_time { Ok(()) } else { Err(Change::Replaced) }
}

impl LocalFile {
    fn failure(&self, change: Change) -> TaskError {
        TaskError::UnsuitableWorker(change.of(&self.path))
    }

    /// Returns the change time at which the file has the listed bytes.
    fn check_unchanged(&self) -> Result<Option<i64>, TaskError> {
        let mut last = self.changed_ns.as_ref().map(Mutex::lock);
        for file in [&self.direct, &self.cached] {
            let now = file.file().metadata().map_err(|error| unreadable(&self.path, &error))?;
            check_content(&now, self.size, self.modified_ns).map_err(|change| self.failure(change))?;
            if let Some(last) = last.as_deref_mut().filter(|last| **last != changed_ns(&now)) {
                if now.nlink() == 0 || now.ino() != self.inode {
                    return Err(self.failure(Change::Replaced));
                }
                self.check_digest(&now, Change::Touched)?;
                *last = changed_ns(&now);
            }
        }
        Ok(last.as_deref().copied())
    }

    /// Fails with `change` unless the file is known to have the bytes that the client read.
    fn check_digest(&self, now: &Metadata, change: Change) -> Result<(), TaskError> {
        /// The last version that was hashed, so that a large file is not read again for each of its splits.
        static VERIFIED: Mutex<Option<(u64, u64, i64, u64)>> = Mutex::new(None);
        let version = Some((now.dev(), now.ino(), changed_ns(now), self.digest));
        if *VERIFIED.lock() == version {
            return Ok(());
        }
        let read = |bytes, buffer: &mut [u8]| self.direct.read(bytes, buffer);
        if self.digest == 0 || file_stamp::digest(self.size, read).ok() != Some(self.digest) {
            return Err(self.failure(change));
        }
        *VERIFIED.lock() = version;
        Ok(())
    }
}

impl ReadAt for LocalFile {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        const MAX_READS: usize = 4;
        let file = if self.cached.is_cached(&bytes) { &self.cached } else { &self.direct };
        // A file may be rewritten in place while it is open, so a read counts only between two equal change times.
        for _ in 0..MAX_READS {
            let before = self.changed_ns.as_ref().map(|time| *time.lock());
            let read = file.read(bytes.clone(), buffer);
            if self.check_unchanged()? == before {
                return read.map_err(|error| unreadable(&self.path, &error));
            }
        }
        Err(self.failure(Change::Touched))
    }

    fn is_cached(&self, bytes: &Range<u64>) -> bool {
        self.cached.is_cached(bytes)
    }
}

pub fn modified_ns(metadata: &Metadata) -> i64 {
    metadata.mtime().wrapping_mul(1_000_000_000).wrapping_add(metadata.mtime_nsec())
}

pub(crate) fn unreadable(path: &str, error: &io::Error) -> TaskError {
    let message = format!("cannot read {path}: {error}");
    match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied => TaskError::UnsuitableWorker(
            Failure::data(format!("{message}. Workers must be able to read the input at this path")),
        ),
        _ => TaskError::Local(message),
    }
}
