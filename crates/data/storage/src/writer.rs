//! Writing a new file on a task's thread, while its copies are made.
//!
//! The task only fills buffers. The data runtime takes each full one to this worker's disk and to the
//! other holders at once, and hands it back. So a copy is never read back in order to be sent, and
//! when the file ends, little is left to wait for but the fsyncs.
//!
//! The buffers are the task's own, so a holder that stalls keeps nothing from anybody else.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidewater_sys::{ALIGN, Cancel, Pages, Slab, align_down};
use tidewater_types::{ByteCount, FileId, JobId, StoredFile, TaskError, WorkerId};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::buffers::on_disk;
use crate::copy::CopyWriter;
use crate::put::Put;
use crate::remote::Remote;
use crate::shelf::{Draft, Shelf, Tag};

const CANCEL_CHECK: Duration = Duration::from_millis(20);
/// Holders are told this often that a task with nothing to write is still at work.
const KEEP_ALIVE: Duration = Duration::from_secs(2);
const BUFFERS: usize = 4;
/// Past this, larger writes are no faster.
const LARGEST_BUFFER: usize = 4 << 20;

/// A file that nobody sees until it is saved. It is removed if it is dropped before then.
///
/// Writing to it never fails: any trouble is kept for [`FileWriter::save`], which can say whose it was.
pub struct FileWriter {
    shelf: Arc<Shelf>,
    remote: Remote,
    tag: Tag,
    holders: Vec<WorkerId>,
    cancel: Cancel,
    draft: Draft,
    /// None once the copying has failed.
    buffer: Option<Pages>,
    filled: usize,
    full: mpsc::Sender<Piece>,
    empty: mpsc::Receiver<Pages>,
    copying: JoinHandle<Result<Vec<Put>, TaskError>>,
}

struct Piece {
    buffer: Pages,
    filled: usize,
    is_last: bool,
}

fn local(error: io::Error) -> TaskError {
    TaskError::Local(format!("could not write a file of the result: {error}"))
}

impl FileWriter {
    pub(crate) fn new(
        shelf: Arc<Shelf>,
        remote: Remote,
        owner: JobId,
        copies: &[WorkerId],
        memory: usize,
        cancel: &Cancel,
    ) -> Result<Self, TaskError> {
        let tag = Tag { id: FileId(rand::random()), owner, size: ByteCount(0) };
        let (draft, copy) = shelf.draft(tag.id).map_err(local)?;
        let ((full, pieces), (emptied, mut empty)) = (mpsc::channel(BUFFERS), mpsc::channel(BUFFERS));
        let bytes = (align_down((memory / BUFFERS) as u64) as usize).clamp(ALIGN, LARGEST_BUFFER);
        let slab = Slab::new(BUFFERS * bytes);
        for buffer in std::iter::from_fn(|| slab.cut(bytes)) {
            emptied.try_send(buffer).expect("room for all");
        }
        let copying = {
            let (remote, copies, cancel) = (remote.clone(), copies.to_vec(), cancel.clone());
            async move {
                let copying = async {
                    let puts = try_join_all(copies.iter().map(|&peer| Put::open(&remote.dialer, peer, tag)));
                    copy_pieces(copy, puts.await?, pieces, emptied).await
                };
                unless_cancelled(&cancel, copying).await
            }
        };
        Ok(Self {
            shelf,
            tag,
            holders: [remote.dialer.me()].into_iter().chain(copies.iter().copied()).collect(),
            cancel: cancel.clone(),
            draft,
            buffer: empty.try_recv().ok(),
            filled: 0,
            full,
            empty,
            copying: remote.runtime.spawn(copying),
            remote,
        })
    }

    fn hand_over(&mut self, is_last: bool) {
        let Some(buffer) = self.buffer.take() else { return };
        let filled = std::mem::take(&mut self.filled);
        self.tag.size.0 += filled as u64;
        // There is room for every buffer, so this fails only if the copying has.
        let _ = self.full.try_send(Piece { buffer, filled, is_last });
    }

    /// Returns once the file is fsynced here and on each other holder, all of which happens at once.
    ///
    /// After a failure, copies may be left behind. They carry the job's id, and go when it ends.
    pub fn save(mut self, rows: u64) -> Result<StoredFile, TaskError> {
        self.hand_over(true);
        let Self { shelf, remote, tag, holders, cancel, draft, copying, .. } = self;
        let puts = remote.runtime.block_on(copying).unwrap_or(Err(TaskError::Cancelled))?;
        let confirming = try_join_all(puts.into_iter().map(|put| put.confirm(&remote.dialer)));
        let (committed, confirmed) = remote.runtime.block_on(async {
            tokio::join!(on_disk(move || draft.commit(tag)), unless_cancelled(&cancel, confirming))
        });
        committed.map_err(local)?;
        confirmed.inspect_err(|_| drop(shelf.delete(tag.id)))?;
        Ok(StoredFile { id: tag.id, size: tag.size, rows, holders })
    }
}

/// Ends when the last piece is on this disk and on its way to every other.
async fn copy_pieces(
    mut copy: CopyWriter,
    mut puts: Vec<Put>,
    mut pieces: mpsc::Receiver<Piece>,
    emptied: mpsc::Sender<Pages>,
) -> Result<Vec<Put>, TaskError> {
    loop {
        let Ok(piece) = timeout(KEEP_ALIVE, pieces.recv()).await else {
            try_join_all(puts.iter_mut().map(|put| put.send(&[], false))).await?;
            continue;
        };
        let Piece { mut buffer, filled, is_last } = piece.ok_or(TaskError::Cancelled)?;
        CopyWriter::pad(&mut buffer, filled);
        let buffer = Arc::new(buffer);
        let pages = buffer.clone();
        let writing = on_disk(move || {
            copy.append(&pages, filled)?;
            if is_last {
                copy.finish()?;
            }
            Ok(copy)
        });
        let sending = try_join_all(puts.iter_mut().map(|put| put.send(&buffer[..filled], is_last)));
        (copy, _) = tokio::try_join!(async { writing.await.map_err(local) }, sending)?;
        if is_last {
            return Ok(puts);
        }
        let _ = emptied.try_send(Arc::into_inner(buffer).expect("the write has ended"));
    }
}

async fn unless_cancelled<T>(
    cancel: &Cancel,
    work: impl Future<Output = Result<T, TaskError>>,
) -> Result<T, TaskError> {
    let mut work = std::pin::pin!(work);
    while !cancel.is_cancelled() {
        if let Ok(outcome) = timeout(CANCEL_CHECK, &mut work).await {
            return outcome;
        }
    }
    Err(TaskError::Cancelled)
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.as_ref().is_some_and(|buffer| self.filled == buffer.len()) {
            self.hand_over(false);
            // Every step of the copying has a deadline, and its end ends this wait.
            self.buffer = self.empty.blocking_recv();
        }
        let Some(buffer) = &mut self.buffer else { return Ok(bytes.len()) };
        let count = bytes.len().min(buffer.len() - self.filled);
        buffer[self.filled..][..count].copy_from_slice(&bytes[..count]);
        self.filled += count;
        Ok(count)
    }

    /// Only whole pages can be written, and nobody can read any before [`FileWriter::save`].
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
