//! Writes part of a spill on another thread, while the task assembles the next.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use tidewater_sys::{DirectFile, PageBuffer, spawn_thread};

const STACK_BYTES: usize = 64 << 10;

struct Write {
    offset: u64,
    pages: PageBuffer,
    bytes: usize,
}

/// One of two buffers is always here: it is being written, or waits to be filled.
pub struct WriteBehind {
    requests: Option<SyncSender<Write>>,
    written: Receiver<io::Result<PageBuffer>>,
    thread: Option<JoinHandle<()>>,
}

impl WriteBehind {
    pub fn start(file: Arc<DirectFile>, spare: PageBuffer) -> io::Result<Self> {
        let (requests, writes) = sync_channel::<Write>(1);
        let (outcomes, written) = sync_channel(1);
        _ = outcomes.send(Ok(spare));
        let thread = spawn_thread(thread::Builder::new().stack_size(STACK_BYTES), move || {
            for Write { offset, pages, bytes } in writes {
                _ = outcomes.send(file.write_temporary(offset, &pages[..bytes]).map(|()| pages));
            }
        })?;
        Ok(Self { requests: Some(requests), written, thread: Some(thread) })
    }

    /// Waits for the last write, and returns its buffer.
    pub fn wait(&mut self) -> io::Result<PageBuffer> {
        self.written.recv().expect("a panic ends the process")
    }

    /// Call [`Self::wait`] before each write, and after the last.
    pub fn write(&mut self, offset: u64, pages: PageBuffer, bytes: usize) {
        _ = self.requests.as_ref().map(|requests| requests.send(Write { offset, pages, bytes }));
    }
}

impl Drop for WriteBehind {
    fn drop(&mut self) {
        self.requests = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}
