//! The shuffle service: it holds a worker's runs, serves them to other workers, and fetches its own tasks'
//! input. It moves opaque blocks, and knows nothing about what is in them.
//!
//! Readers pull. A reduce task first asks its sources what their runs cover and how large each bucket is
//! ([`MapOutputStats`]), and a merge task learns that with the data. A [`ShuffleFetcher`] requests *transfers* of about a mebibyte,
//! each gathered from all the runs that one worker holds. A transfer is requested only when there is a
//! buffer for it, which gives backpressure: a slow reader costs its sources no memory.
//!
//! A task's own worker is a source like any other, without the socket.

mod buffers;
mod fetch;
mod link_meter;
mod probe;
mod protocol;
mod redirect;
mod retry;
mod serve;
mod sources;
mod stats;
mod store;
#[cfg(test)]
mod tests;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_rpc::Dialer;
use tidewater_sys::CancellationToken;
use tidewater_types::{JobId, TaskError};
use tokio::runtime::Handle;
use tokio::time::timeout;

pub use fetch::{ShuffleFetcher, ShuffleTransfer};
pub use link_meter::{LinkMeter, LinkWindow};
pub use protocol::RunSegment;
pub use redirect::RedirectLog;
pub use stats::MapOutputStats;
pub use store::{RunStore, StoredRun};

/// The most requests that one task has in flight.
const MAX_REQUESTS_IN_FLIGHT: usize = 16;
/// How often a waiting task checks whether it has been cancelled.
const CANCEL_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// The signals that the leader can send to a running attempt: cancellation and redirects. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct AttemptHandle {
    pub cancel: CancellationToken,
    pub redirects: RedirectLog,
}

/// A worker's access to runs, its own and other workers'.
#[derive(Clone)]
pub struct ShuffleService {
    pub runs: Arc<RunStore>,
    dialer: Dialer,
    runtime: Handle,
    link_meter: Arc<LinkMeter>,
    /// The latest sizes that were requested for more buckets than one task needed.
    cached_sizes: Arc<Mutex<Option<Arc<stats::SourceSizes>>>>,
}

impl ShuffleService {
    pub fn new(runs: Arc<RunStore>, dialer: Dialer, runtime: Handle) -> Self {
        Self { runs, dialer, runtime, link_meter: Arc::default(), cached_sizes: Arc::default() }
    }

    pub fn link_meter(&self) -> &LinkMeter {
        &self.link_meter
    }

    /// Forgets a job, and removes its runs. It blocks.
    pub fn drop_job(&self, job: JobId) {
        self.cached_sizes.lock().take_if(|sizes| sizes.job() == job);
        self.runs.remove(job, |_| true);
    }

    /// As [`ShuffleService::block_on`], but returns `None` once the attempt has more than `seen` redirects.
    fn unless_redirected<T>(
        &self,
        work: impl Future<Output = T>,
        attempt: &AttemptHandle,
        seen: usize,
    ) -> Result<Option<T>, TaskError> {
        let either = async {
            tokio::select! {
                biased;
                outcome = work => Some(outcome),
                () = attempt.redirects.changed(seen) => None,
            }
        };
        self.block_on(either, &attempt.cancel)
    }

    /// Blocks the calling thread until `work` ends or the task is cancelled. Every request has its own timeout.
    pub fn block_on<T>(
        &self,
        work: impl Future<Output = T>,
        cancel: &CancellationToken,
    ) -> Result<T, TaskError> {
        self.runtime.block_on(async {
            let mut work = std::pin::pin!(work);
            while !cancel.is_cancelled() {
                if let Ok(outcome) = timeout(CANCEL_CHECK_INTERVAL, &mut work).await {
                    return Ok(outcome);
                }
            }
            Err(TaskError::Cancelled)
        })
    }
}
