//! One request to S3 or to a folder. Each ends once its caller's patience does, even on a mount that hangs.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_s3::{PATIENCE_INTERVAL, Patience, S3Error, S3ErrorKind, S3Url};
use tidewater_types::{Failure, SPILL_STORE_ROOT};

pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(8);
pub(crate) const WRITE_TIMEOUT: Duration = Duration::from_secs(15);
/// Each call to a mount that hangs leaves a thread behind.
const MAX_FOLDER_THREADS: usize = 512;
/// A file is read and written in pieces of this size, so that a slow mount shows its progress.
const PIECE_BYTES: usize = 128 << 10;

/// A folder or an object in a spill store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreLocation {
    Objects(S3Url),
    Folder(PathBuf),
}

/// Why a request failed.
#[derive(Debug)]
pub(crate) enum RequestError {
    /// The store answered that it has no such object, or not those bytes of it.
    Absent(String),
    /// The store refused, as it does for wrong credentials.
    Refused(String),
    Full(String),
    Unavailable(String),
}

impl StoreLocation {
    /// Returns the folder that holds the objects of all clusters in this store.
    pub fn parse(text: &str) -> Result<Self, Failure> {
        let invalid =
            |error| Failure::invalid(format!("--spill-store needs a folder or s3://bucket/prefix: {error}"));
        let store = match S3Url::parse(text)? {
            Some(url) => Self::Objects(url),
            None => Self::Folder(std::path::absolute(text).map_err(invalid)?),
        };
        Ok(store.join(SPILL_STORE_ROOT))
    }

    pub(crate) fn join(&self, name: &str) -> Self {
        match self {
            Self::Objects(url) => Self::Objects(url.join(name)),
            Self::Folder(path) => Self::Folder(path.join(name)),
        }
    }

    /// Creates this folder in one that exists. A store's own folder is never created, since it may be a missing mount.
    pub(crate) fn create_folder(&self) -> Result<(), RequestError> {
        let Self::Folder(path) = self.clone() else { return Ok(()) };
        on_mount(WRITE_TIMEOUT, move || unless(ErrorKind::AlreadyExists, fs::create_dir(path)))
    }

    /// A reader of a folder may see a part of the content, which fails its checksum.
    pub(crate) fn put(&self, content: Bytes, patience: Patience) -> Result<(), RequestError> {
        let path = match self {
            Self::Objects(url) => return Ok(url.put_scratch(content, patience)?),
            Self::Folder(path) => path.clone(),
        };
        on_mount_while(patience, move |moved| {
            let mut file = File::create(&path).or_else(|error| {
                let in_root = path.ancestors().skip(1).take_while(|it| !it.ends_with(SPILL_STORE_ROOT));
                Vec::from_iter(in_root).into_iter().rev().for_each(|folder| _ = fs::create_dir(folder));
                if error.kind() == ErrorKind::NotFound { File::create(&path) } else { Err(error) }
            })?;
            content.chunks(PIECE_BYTES).try_for_each(|piece| {
                file.write_all(piece).map(|()| _ = moved.fetch_add(piece.len() as u64, Relaxed))
            })
        })
    }

    /// Fills `buffer` with the bytes from `offset` on, as far as the object goes. Returns how many there were.
    pub(crate) fn read(
        &self,
        offset: u64,
        buffer: &mut [u8],
        patience: Patience,
    ) -> Result<usize, RequestError> {
        let path = match self {
            Self::Objects(url) => return Ok(url.read_scratch(offset, buffer, patience)?),
            Self::Folder(path) => path.clone(),
        };
        let wanted = buffer.len();
        let bytes = on_mount_while(patience, move |moved| {
            let mut file = File::open(path)?;
            let mut bytes = Vec::with_capacity(wanted);
            file.seek(SeekFrom::Start(offset))?;
            loop {
                match (&file).take(PIECE_BYTES.min(wanted - bytes.len()) as u64).read_to_end(&mut bytes)? {
                    0 => return Ok(bytes),
                    count => moved.fetch_add(count as u64, Relaxed),
                };
            }
        })?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }

    /// Returns the names of this folder's first children, and whether those are all.
    pub(crate) fn children(&self) -> Result<(Vec<String>, bool), RequestError> {
        const PAGE: usize = 1000;
        match self.clone() {
            Self::Objects(url) => {
                let listing = url.list_children(&format!("{}/", url.key()))?;
                Ok((listing.names, listing.is_complete))
            }
            Self::Folder(path) => on_mount(WRITE_TIMEOUT, move || {
                let entries = match fs::read_dir(path) {
                    Err(error) if error.kind() == ErrorKind::NotFound => return Ok((Vec::new(), true)),
                    entries => entries?.take(PAGE).collect::<io::Result<Vec<_>>>()?,
                };
                let names = entries.iter().filter_map(|entry| entry.file_name().into_string().ok());
                Ok((names.collect(), entries.len() < PAGE))
            }),
        }
    }

    /// Deletes these objects of this folder.
    pub(crate) fn delete(&self, names: Vec<String>) -> Result<(), RequestError> {
        match self.clone() {
            Self::Objects(url) => Ok(url.delete_scratch(&names, WRITE_TIMEOUT)?),
            Self::Folder(path) => on_mount(WRITE_TIMEOUT, move || {
                names
                    .iter()
                    .try_for_each(|name| unless(ErrorKind::NotFound, fs::remove_file(path.join(name))))
            }),
        }
    }

    /// Deletes this folder with its objects. No link is followed.
    pub(crate) fn delete_folder(&self) -> Result<(), RequestError> {
        if let Self::Folder(path) = self.clone() {
            return on_mount(WRITE_TIMEOUT, move || unless(ErrorKind::NotFound, fs::remove_dir_all(path)));
        }
        let mut deleted = Vec::new();
        loop {
            let (names, is_complete) = self.children()?;
            if names.is_empty() || names == deleted {
                return Ok(());
            }
            self.delete(names.clone())?;
            if is_complete {
                return Ok(());
            }
            deleted = names;
        }
    }
}

fn unless(harmless: ErrorKind, outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == harmless { Ok(()) } else { Err(error) })
}

/// The patience of a caller that waits this long, however the request is doing.
pub(crate) fn within(timeout: Duration) -> impl FnMut(u64) -> bool {
    let began = Instant::now();
    move |_| began.elapsed() < timeout
}

fn on_mount<T: Send + 'static>(
    timeout: Duration,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, RequestError> {
    on_mount_while(&mut within(timeout), |_| work())
}

/// Runs `work`, which counts the bytes that it moves, on a thread of its own. That is abandoned when the patience ends.
fn on_mount_while<T: Send + 'static>(
    patience: Patience,
    work: impl FnOnce(&AtomicU64) -> io::Result<T> + Send + 'static,
) -> Result<T, RequestError> {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    let (done, outcome) = mpsc::sync_channel(1);
    let (began, moved) = (Instant::now(), Arc::new(AtomicU64::new(0)));
    let counter = moved.clone();
    let run = move || {
        THREADS.fetch_add(1, Relaxed);
        let _ = done.send(work(&counter));
        THREADS.fetch_sub(1, Relaxed);
    };
    if THREADS.load(Relaxed) >= MAX_FOLDER_THREADS || std::thread::Builder::new().spawn(run).is_err() {
        return Err(RequestError::Unavailable("too many calls to the folder have not ended".into()));
    }
    let outcome = loop {
        match outcome.recv_timeout(PATIENCE_INTERVAL) {
            Err(RecvTimeoutError::Timeout) if patience(moved.swap(0, Relaxed)) => {}
            outcome => break outcome,
        }
    };
    match outcome {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(error)) if error.kind() == ErrorKind::NotFound => Err(RequestError::Absent(error.to_string())),
        Ok(Err(error)) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            Err(RequestError::Full(error.to_string()))
        }
        Ok(Err(error)) => Err(RequestError::Refused(error.to_string())),
        Err(_) => Err(RequestError::Unavailable(format!("no answer in {} s", began.elapsed().as_secs()))),
    }
}

impl From<S3Error> for RequestError {
    fn from(error: S3Error) -> Self {
        match error.kind {
            _ if error.is_out_of_room() => Self::Full(error.to_string()),
            _ if error.is_untimely() => Self::Unavailable(error.to_string()),
            S3ErrorKind::NotFound | S3ErrorKind::Changed => Self::Absent(error.to_string()),
            S3ErrorKind::Rejected | S3ErrorKind::Unsupported => Self::Refused(error.to_string()),
            S3ErrorKind::Unavailable => Self::Unavailable(error.to_string()),
        }
    }
}

impl fmt::Display for RequestError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::Absent(detail) | Self::Refused(detail) | Self::Full(detail) | Self::Unavailable(detail)) =
            self;
        f.write_str(detail)
    }
}

impl fmt::Display for StoreLocation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Objects(url) => url.fmt(f),
            Self::Folder(path) => path.display().fmt(f),
        }
    }
}
