//! The folder of copies, and the list of what is in it.
//!
//! A copy's name is all that is known about it, so the folder is the only record and a rename is
//! the only commit. Drafts that are found there at the start were left by a crash, and are removed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_rpc::{ClusterId, Dialer};
use tidewater_sys::DirectFile;
use tidewater_types::{ByteCount, FileId, JobId};

use crate::copy::CopyWriter;
use crate::local::{LocalReplica, ReplicaReader};
use crate::offline::CopyName;

/// What every copy of a file carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub id: FileId,
    /// The job or upload that wrote the file. While that lasts, the file may be in no manifest.
    pub owner: JobId,
    pub size: ByteCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Held {
    pub tag: Tag,
    /// A damaged copy is still served, since its sound pages may be the only ones left.
    pub damaged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// A sound copy is now durable here.
    Stored(Tag),
    /// A copy was found to be corrupt or missing.
    Damaged(FileId),
    Deleted(FileId),
}

const DRAFT: &str = "draft";

pub(crate) struct Shelf {
    pub folder: PathBuf,
    /// The cluster of the copies that were there at the start. The worker can join no other.
    found_cluster: Option<ClusterId>,
    /// Knows the worker's cluster once it has joined one, which is before any copy is written.
    dialer: Dialer,
    /// Damage has been found since the scrub last began a pass.
    pub is_suspect: AtomicBool,
    /// Never held across a call to the disk, and always while a change is told, to keep their order.
    held: Mutex<BTreeMap<FileId, Held>>,
    on_change: Box<dyn Fn(Change) + Send + Sync>,
}

impl Shelf {
    pub fn open(
        folder: PathBuf,
        dialer: Dialer,
        on_change: Box<dyn Fn(Change) + Send + Sync>,
    ) -> io::Result<Arc<Self>> {
        fs::create_dir_all(&folder)?;
        let mut held = BTreeMap::new();
        let mut found_cluster = None;
        for entry in fs::read_dir(&folder)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == DRAFT) {
                fs::remove_file(&path)?;
            } else if let Some(CopyName { cluster, tag }) = CopyName::of(&path) {
                let first = *found_cluster.get_or_insert(cluster);
                if first != cluster {
                    let message = format!("it holds table files of two clusters, {first} and {cluster}");
                    return Err(io::Error::other(message));
                }
                held.insert(tag.id, Held { tag, damaged: false });
            }
        }
        // The last process may have died between a rename and its fsync.
        if !held.is_empty() {
            File::open(&folder)?.sync_all()?;
        }
        Ok(Arc::new(Self {
            folder,
            found_cluster,
            dialer,
            is_suspect: AtomicBool::new(false),
            held: Mutex::new(held),
            on_change,
        }))
    }

    fn path_of(&self, tag: Tag) -> PathBuf {
        let cluster = self.found_cluster.unwrap_or_else(|| self.dialer.identity().cluster);
        self.folder.join(CopyName { cluster, tag }.to_string())
    }

    pub fn inventory(&self) -> Vec<Held> {
        self.held.lock().values().copied().collect()
    }

    pub fn find(&self, id: FileId) -> Option<Held> {
        self.held.lock().get(&id).copied()
    }

    pub fn delete(&self, id: FileId) -> io::Result<()> {
        let unlisted = {
            let mut held = self.held.lock();
            (self.on_change)(Change::Deleted(id));
            held.remove(&id)
        };
        let Some(held) = unlisted else { return Ok(()) };
        match fs::remove_file(self.path_of(held.tag)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// Starts a copy, which nobody sees until it is committed.
    pub fn draft(self: &Arc<Self>, id: FileId) -> io::Result<(Draft, CopyWriter)> {
        let path = self.folder.join(format!("{:016x}.{DRAFT}", rand::random::<u64>()));
        let file = Arc::new(DirectFile::create(&path)?);
        Ok((Draft { shelf: self.clone(), path, file: file.clone() }, CopyWriter::new(file, id)))
    }

    /// The reader keeps up to `cached` pages of checksums.
    pub fn read(self: &Arc<Self>, tag: Tag, cached: usize) -> io::Result<Shelved> {
        let reader =
            self.locate(tag).open_caching(cached).inspect_err(|error| self.suspect(tag.id, error))?;
        Ok(Shelved { shelf: self.clone(), reader })
    }

    pub fn locate(&self, tag: Tag) -> LocalReplica {
        LocalReplica { path: self.path_of(tag), file: tag.id, size: tag.size }
    }

    fn suspect(&self, id: FileId, error: &io::Error) {
        const EIO: i32 = 5;
        let lasting =
            matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData | ErrorKind::UnexpectedEof);
        if !lasting && error.raw_os_error() != Some(EIO) {
            return;
        }
        let mut held = self.held.lock();
        if let Some(copy) = held.get_mut(&id).filter(|copy| !copy.damaged) {
            copy.damaged = true;
            self.is_suspect.store(true, Ordering::Relaxed);
            tracing::warn!(file = %id, %error, "a copy is damaged");
            (self.on_change)(Change::Damaged(id));
        }
    }
}

/// A copy that is being written. It is removed if it is dropped uncommitted.
pub(crate) struct Draft {
    shelf: Arc<Shelf>,
    path: PathBuf,
    pub file: Arc<DirectFile>,
}

impl Draft {
    /// Makes the finished copy durable and lists it, in place of any earlier copy of the same file.
    pub fn commit(self, tag: Tag) -> io::Result<()> {
        self.file.file().sync_all()?;
        let path = self.shelf.path_of(tag);
        fs::rename(&self.path, &path)?;
        File::open(&self.shelf.folder)?.sync_all()?;
        let mut held = self.shelf.held.lock();
        held.insert(tag.id, Held { tag, damaged: false });
        (self.shelf.on_change)(Change::Stored(tag));
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// A listed copy, open for reading. Damage that a read finds is reported.
pub(crate) struct Shelved {
    shelf: Arc<Shelf>,
    reader: ReplicaReader,
}

impl Shelved {
    pub fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> io::Result<Range<usize>> {
        self.reader.read(bytes, buffer).inspect_err(|error| self.shelf.suspect(self.reader.file, error))
    }
}
