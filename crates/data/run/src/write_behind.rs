//! Writing one part of a spill while the task assembles the next.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;

use tidewater_sys::{DirectFile, PageBuffer, spawn_thread};

/// A thread with a spare buffer. It exits when this is dropped.
pub(crate) struct WriteBehind {
    requests: SyncSender<(u64, PageBuffer, usize)>,
    written: Receiver<io::Result<PageBuffer>>,
}

impl WriteBehind {
    pub fn start(file: Arc<DirectFile>, spare: PageBuffer) -> io::Result<Self> {
        let (requests, requested) = sync_channel::<(u64, PageBuffer, usize)>(1);
        let (report, written) = sync_channel(1);
        report.send(Ok(spare)).expect("the channel is open");
        spawn_thread(thread::Builder::new().name("spill".into()), move || {
            for (offset, buffer, bytes) in requested {
                let _ = report.send(file.write_temporary(offset, &buffer[..bytes]).map(|()| buffer));
            }
        })?;
        Ok(Self { requests, written })
    }

    /// Waits for the last write, and returns its buffer. Call it once before each write, and once after the last.
    pub fn take_spare(&self) -> io::Result<PageBuffer> {
        self.written.recv().expect("a panic ends the process")
    }

    pub fn write(&self, offset: u64, buffer: PageBuffer, bytes: usize) {
        self.requests.send((offset, buffer, bytes)).expect("a panic ends the process");
    }
}
