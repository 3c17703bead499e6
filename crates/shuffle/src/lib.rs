//! Moving ranges of runs between workers.
//!
//! Readers pull. A task first *surveys* its sources, which say what their runs cover and how large
//! each bucket is. If the coverage adds up, it asks for *transfers* of about a mebibyte, each gathered
//! from all the runs that one worker holds. A request is the reader's credit: nothing is sent that
//! there is no room for, so a slow reader costs its sources no memory.
//!
//! A task's own worker is a source like any other, without the socket.

mod holdings;
mod protocol;
mod reader;
mod serve;
mod survey;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_machine::Cancel;
use tidewater_model::{JobId, TaskError};
use tidewater_net::{Dialer, PATIENCE};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::timeout;

pub use holdings::{HeldRun, Holdings};
pub use reader::Reader;
pub use survey::Survey;

/// That one task has under way.
const MOST_REQUESTS: usize = 16;
/// How often a task that is waiting looks whether it has been called off.
const CANCEL_CHECK: Duration = Duration::from_millis(20);

/// A worker's way to runs, its own and others'.
#[derive(Clone)]
pub struct Shuffle {
    pub holdings: Arc<Holdings>,
    dialer: Dialer,
    runtime: Handle,
    /// From the last survey that asked about more than its own task's buckets.
    latest: Arc<Mutex<Option<Arc<survey::Answers>>>>,
}

impl Shuffle {
    pub fn new(holdings: Arc<Holdings>, dialer: Dialer, runtime: Handle) -> Self {
        Self { holdings, dialer, runtime, latest: Arc::default() }
    }

    /// Forgets all of a job, and removes its runs. It blocks.
    pub fn drop_job(&self, job: JobId) {
        self.latest.lock().take_if(|answers| answers.job == job);
        self.holdings.remove(job, |_| true);
    }

    /// Blocks the task's thread. Every request has a deadline of its own.
    fn wait<T>(&self, mut request: Spawned<T>, cancel: &Cancel) -> Result<T, TaskError> {
        self.runtime.block_on(async {
            while !cancel.is_cancelled() {
                if let Ok(outcome) = timeout(CANCEL_CHECK, &mut request.0).await {
                    return outcome.unwrap_or(Err(TaskError::Cancelled));
                }
            }
            Err(TaskError::Cancelled)
        })
    }
}

async fn own_disk<T>(reading: impl Future<Output = T>) -> Result<T, TaskError> {
    let hung = |_| TaskError::Local(format!("this worker's disk gave no run in {PATIENCE:?}"));
    timeout(PATIENCE, reading).await.map_err(hung)
}

/// A request under way, which stops when this is dropped.
struct Spawned<T>(JoinHandle<Result<T, TaskError>>);

impl<T> Drop for Spawned<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}
