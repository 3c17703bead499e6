//! Non-blocking logging to standard error.
//!
//! Standard error may be a file on a hung disk, or a pipe that nobody reads. Heartbeats must not wait for either,
//! so lines go through a bounded queue, and are dropped when it is full.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

const MAX_QUEUED: usize = 256;
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

enum LogItem {
    Line(Vec<u8>),
    Flush(SyncSender<()>),
}

static QUEUE: OnceLock<SyncSender<LogItem>> = OnceLock::new();

/// A writer for a worker's `tracing` subscriber. Its thread starts with the first line.
pub struct QueuedStderr;

fn start() -> SyncSender<LogItem> {
    let (queue, items) = mpsc::sync_channel(MAX_QUEUED);
    // Without the thread the queue is closed, and lines are dropped.
    let _ = std::thread::Builder::new().name("stderr".into()).spawn(move || {
        for item in items {
            match item {
                LogItem::Line(line) => drop(io::stderr().write_all(&line)),
                LogItem::Flush(done) => drop(done.send(())),
            }
        }
    });
    queue
}

impl Write for QueuedStderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let _ = QUEUE.get_or_init(start).try_send(LogItem::Line(line.to_vec()));
        Ok(line.len())
    }

    /// Waits a moment for the queue to empty.
    fn flush(&mut self) -> io::Result<()> {
        let (done, flushed) = mpsc::sync_channel(1);
        if QUEUE.get().is_some_and(|queue| queue.try_send(LogItem::Flush(done)).is_ok()) {
            let _ = flushed.recv_timeout(FLUSH_TIMEOUT);
        }
        Ok(())
    }
}
