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

use crate::file_stamp::{self, Change, ListingTime};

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
    let mut stamp = None;
    if file.stamp != FileStamp::default() {
        let opened = direct.file().metadata().map_err(failed)?;
        stamp = Some(Mutex::new(ListingTime::default().stamp(&opened)));
        let outcome = check_content(&opened, file.size.0, *modified_ns)
            .and_then(|()| file_stamp::check(&file.stamp, Path::new(path), &opened));
        outcome.map_err(|change| TaskError::UnsuitableWorker(change.of(path)))?;
    }
    let local =
        LocalFile { direct, cached, path: path.clone(), size: file.size.0, modified_ns: *modified_ns, stamp };
    local.check_unchanged()?;
    Ok(Arc::new(local))
}

struct LocalFile {
    direct: DirectFile,
    /// Scans never fill the page cache, but they use pages that another process has put there.
    cached: DirectFile,
    path: String,
    size: u64,
    modified_ns: i64,
    /// Its stamp at the last check, if it was listed with one.
    stamp: Option<Mutex<FileStamp>>,
}

fn check_content(now: &Metadata, size: u64, listed_modified_ns: i64) -> Result<(), Change> {
    let has_same_time = [FileLocation::ANY_TIME, modified_ns(now)].contains(&listed_modified_ns);
    if now.len() == size && has_same_time { Ok(()) } else { Err(Change::Replaced) }
}

impl LocalFile {
    fn check_unchanged(&self) -> Result<(), TaskError> {
        let mut stamp = self.stamp.as_ref().map(Mutex::lock);
        for file in [&self.direct, &self.cached] {
            let now = file.file().metadata().map_err(|error| unreadable(&self.path, &error))?;
            let changed = |change: Change| TaskError::UnsuitableWorker(change.of(&self.path));
            check_content(&now, self.size, self.modified_ns).map_err(changed)?;
            if let Some(stamp) = &mut stamp {
                file_stamp::check_open(stamp, &now).map_err(changed)?;
            }
        }
        Ok(())
    }
}

impl ReadAt for LocalFile {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let file = if self.cached.is_cached(&bytes) { &self.cached } else { &self.direct };
        let read = file.read(bytes, buffer);
        // The check follows each read, because a file may be rewritten in place while it is open.
        self.check_unchanged()?;
        read.map_err(|error| unreadable(&self.path, &error))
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
