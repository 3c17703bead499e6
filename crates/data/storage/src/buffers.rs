//! The few buffers that all of a worker's transfers share, and trips to the disk.

use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_sys::Pages;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// A disk that takes longer than this over one step has hung.
const DISK_PATIENCE: Duration = Duration::from_secs(30);

fn hung<E>(_: E) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("the disk did not answer in {DISK_PATIENCE:?}"))
}

/// Runs blocking work off the runtime. On a hung disk the work is left behind with all that it holds.
pub(crate) async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    timeout(DISK_PATIENCE, tokio::task::spawn_blocking(work)).await.map_err(hung)??
}

/// Buffers are lent in the order of asking, one block of a transfer at a time.
pub(crate) struct Buffers {
    turns: Arc<Semaphore>,
    spare: Arc<Mutex<Vec<Pages>>>,
    bytes: usize,
}

pub(crate) struct Loan {
    pages: Option<Pages>,
    spare: Arc<Mutex<Vec<Pages>>>,
    _turn: OwnedSemaphorePermit,
}

impl Buffers {
    pub fn within(memory: usize) -> Self {
        const FEWEST: usize = 3;
        let bytes = (1 << (memory / FEWEST).max(1).ilog2()).clamp(16 << 10, 1 << 20);
        Self { turns: Arc::new(Semaphore::new((memory / bytes).max(1))), spare: Arc::default(), bytes }
    }

    /// Only a hung disk can keep a buffer for long.
    pub async fn lend(&self) -> io::Result<Loan> {
        let turn = timeout(DISK_PATIENCE, self.turns.clone().acquire_owned()).await.map_err(hung)?;
        let pages = self.spare.lock().pop().unwrap_or_else(|| Pages::new(self.bytes));
        Ok(Loan { pages: Some(pages), spare: self.spare.clone(), _turn: turn.expect("never closed") })
    }
}

impl Deref for Loan {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.pages.as_ref().expect("held until dropped")
    }
}

impl DerefMut for Loan {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.pages.as_mut().expect("held until dropped")
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.spare.lock().extend(self.pages.take());
    }
}
