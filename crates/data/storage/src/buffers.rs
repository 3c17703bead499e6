//! The small pool of buffers that all of a worker's replica transfers share, and blocking disk calls with a
//! timeout.

use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_sys::PageBuffer;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// A disk that takes longer than this for one operation is considered hung.
const DISK_TIMEOUT: Duration = Duration::from_secs(30);

fn disk_timeout<E>(_: E) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("the disk did not answer in {DISK_TIMEOUT:?}"))
}

/// Runs a disk operation on tokio's blocking pool. After a timeout, the operation is abandoned and keeps its
/// buffers.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    timeout(DISK_TIMEOUT, tokio::task::spawn_blocking(work)).await.map_err(disk_timeout)??
}

/// A pool that hands out buffers in first-come order. A transfer holds a buffer for one block at a time.
pub(crate) struct TransferBuffers {
    permits: Arc<Semaphore>,
    free: Arc<Mutex<Vec<PageBuffer>>>,
    bytes: usize,
    /// If there is one, callers hold it while they wait for a buffer.
    turn: Option<tokio::sync::Mutex<()>>,
}

pub(crate) struct PooledBuffer {
    pages: Option<PageBuffer>,
    free: Arc<Mutex<Vec<PageBuffer>>>,
    _permit: OwnedSemaphorePermit,
}

impl TransferBuffers {
    pub fn with_memory(memory: usize) -> Self {
        const MIN_BUFFERS: usize = 3;
        let bytes = (1 << (memory / MIN_BUFFERS).max(1).ilog2()).clamp(16 << 10, 1 << 20);
        Self {
            permits: Arc::new(Semaphore::new((memory / bytes).max(1))),
            free: Arc::default(),
            bytes,
            turn: None,
        }
    }

    /// Returns the same pool for a group of callers who together take only one place in its queue.
    pub fn for_group(&self) -> Self {
        Self {
            permits: self.permits.clone(),
            free: self.free.clone(),
            bytes: self.bytes,
            turn: Some(Default::default()),
        }
    }

    /// Waits for a buffer. The wait times out only if a hung disk holds the buffers.
    pub async fn acquire(&self) -> io::Result<PooledBuffer> {
        let _turn = match &self.turn {
            Some(turn) => Some(turn.lock().await),
            None => None,
        };
        let permit =
            timeout(DISK_TIMEOUT, self.permits.clone().acquire_owned()).await.map_err(disk_timeout)?;
        let pages = self.free.lock().pop().unwrap_or_else(|| PageBuffer::new(self.bytes));
        Ok(PooledBuffer {
            pages: Some(pages),
            free: self.free.clone(),
            _permit: permit.expect("never closed"),
        })
    }
}

impl Deref for PooledBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.pages.as_ref().expect("held until dropped")
    }
}

impl DerefMut for PooledBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.pages.as_mut().expect("held until dropped")
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        self.free.lock().extend(self.pages.take());
    }
}
