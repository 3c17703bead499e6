//! The thread pool that performs one scan's reads.
//!
//! A disk reaches its full speed only with many requests in flight, and a scan that waits for one column usually
//! waits for the others too. So the pool serves requests concurrently. It starts threads on demand, and starts none
//! for input that is in the page cache.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewater_sys::spawn_thread;
use tidewater_types::TaskError;

/// The most reads that one scan has in flight. Each thread's stack counts against the task's memory.
const MAX_THREADS: usize = 4;

type Read = Box<dyn FnOnce() + Send>;

/// Clones share the threads, which exit when the last clone is dropped.
#[derive(Clone, Default)]
pub struct ReadPool(Arc<QueueOwner>);

#[derive(Default)]
struct QueueOwner(Arc<ReadQueue>);

#[derive(Default)]
struct ReadQueue {
    state: Mutex<QueueState>,
    changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    /// Each range reader has at most one request outstanding, which bounds this queue.
    waiting: VecDeque<Read>,
    threads: usize,
    idle_threads: usize,
    is_closed: bool,
}

impl ReadPool {
    /// Reads start in the order in which they are submitted.
    pub fn submit(&self, read: impl FnOnce() + Send + 'static) -> Result<(), TaskError> {
        let QueueOwner(queue) = &*self.0;
        let mut state = queue.state.lock();
        if state.waiting.len() >= state.idle_threads && state.threads < tidewater_types::trial("READERS", MAX_THREADS) {
            let queue = queue.clone();
            match spawn_thread(thread::Builder::new().name("read-ahead".into()), move || queue.serve()) {
                Ok(_) => {
                    state.threads += 1;
                    state.idle_threads += 1;
                }
                Err(_) if state.threads > 0 => {}
                Err(error) => return Err(TaskError::Local(format!("cannot start a thread: {error}"))),
            }
        }
        state.waiting.push_back(Box::new(read));
        drop(state);
        queue.changed.notify_one();
        Ok(())
    }
}

impl ReadQueue {
    fn serve(&self) {
        let mut state = self.state.lock();
        while !state.is_closed {
            let Some(read) = state.waiting.pop_front() else {
                self.changed.wait(&mut state);
                continue;
            };
            state.idle_threads -= 1;
            MutexGuard::unlocked(&mut state, read);
            state.idle_threads += 1;
        }
    }
}

impl Drop for QueueOwner {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_closed = true;
        state.waiting.clear();
        self.0.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};
    use std::time::Duration;

    use super::*;

    #[test]
    fn reads_are_in_flight_together_on_a_bounded_number_of_threads() {
        let pool = ReadPool::default();
        let barrier = Arc::new(Barrier::new(MAX_THREADS));
        let (done, finished) = mpsc::channel();
        for _ in 0..3 * MAX_THREADS {
            let barrier = barrier.clone();
            let done = done.clone();
            pool.submit(move || done.send(barrier.wait()).unwrap()).unwrap();
        }
        for _ in 0..3 * MAX_THREADS {
            finished.recv_timeout(Duration::from_secs(60)).unwrap();
        }
        assert_eq!(pool.0.0.state.lock().threads, MAX_THREADS);
    }
}
