//! Writing a new file on a task's thread, and saving it with its copies.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use tidewater_machine::{Cancel, Pages};
use tidewater_model::{ByteCount, FileId, JobId, StoredFile, TaskError, WorkerId};

use crate::buffers::{Buffers, on_disk};
use crate::copy::{CopyReader, CopyWriter};
use crate::remote::Remote;
use crate::shelf::{Draft, Shelf, Tag};

const CANCEL_CHECK: Duration = Duration::from_millis(20);

/// A file that nobody sees until it is saved. It is removed if it is dropped before then.
pub struct FileWriter {
    shelf: Arc<Shelf>,
    remote: Remote,
    buffers: Arc<Buffers>,
    id: FileId,
    owner: JobId,
    draft: Draft,
    copy: CopyWriter,
    buffer: Pages,
    filled: usize,
}

fn local(error: io::Error) -> TaskError {
    TaskError::Local(format!("could not write a file of the result: {error}"))
}

impl FileWriter {
    /// The memory that one of these takes from its task.
    pub const BUFFER_BYTES: usize = 256 << 10;

    pub(crate) fn new(
        shelf: Arc<Shelf>,
        remote: Remote,
        buffers: Arc<Buffers>,
        owner: JobId,
    ) -> Result<Self, TaskError> {
        let id = FileId(rand::random());
        let (draft, copy) = shelf.draft(id).map_err(local)?;
        let buffer = Pages::new(Self::BUFFER_BYTES);
        Ok(Self { shelf, remote, buffers, id, owner, draft, copy, buffer, filled: 0 })
    }

    /// Returns once the file is fsynced here and on each of `copies`, all of which happens at once.
    ///
    /// After a failure, copies may be left behind. They carry the job's id, and go when it ends.
    pub fn save(mut self, rows: u64, copies: &[WorkerId], cancel: &Cancel) -> Result<StoredFile, TaskError> {
        self.copy.append(&mut self.buffer, self.filled).map_err(local)?;
        let size = ByteCount(self.copy.finish().map_err(local)?);
        let tag = Tag { id: self.id, owner: self.owner, size };
        let reader = CopyReader::new(self.draft.file.clone(), self.id, copies.len().max(1));
        let source = Arc::new(move |bytes, buffer: &mut [u8]| reader.read(bytes, buffer));
        let sending = async {
            tokio::select! {
                sent = self.remote.put(tag, source, copies, &self.buffers) => sent,
                () = cancelled(cancel) => Err(TaskError::Cancelled),
            }
        };
        let draft = self.draft;
        let committing = on_disk(move || draft.commit(tag));
        let (committed, sent) = self.remote.runtime.block_on(async { tokio::join!(committing, sending) });
        committed.map_err(local)?;
        sent.inspect_err(|_| drop(self.shelf.delete(self.id)))?;
        let holders = [self.remote.dialer.me()].into_iter().chain(copies.iter().copied()).collect();
        Ok(StoredFile { id: self.id, size, rows, holders })
    }
}

async fn cancelled(cancel: &Cancel) {
    while !cancel.is_cancelled() {
        tokio::time::sleep(CANCEL_CHECK).await;
    }
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.filled == self.buffer.len() {
            self.copy.append(&mut self.buffer, self.filled)?;
            self.filled = 0;
        }
        let count = bytes.len().min(self.buffer.len() - self.filled);
        self.buffer[self.filled..][..count].copy_from_slice(&bytes[..count]);
        self.filled += count;
        Ok(count)
    }

    /// Only whole pages can be written, and nobody can read any before [`FileWriter::save`].
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
