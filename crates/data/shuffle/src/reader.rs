//! One attempt's requests to its sources. They are retried, and a wait for them ends early if the attempt is
//! cancelled or redirected.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tidewater_sys::{CancellationToken, Wait};
use tidewater_types::{RunSource, SourceList, TaskError};
use tokio::task::JoinSet;

use crate::client::ShuffleClient;
use crate::redirect::RedirectLog;
use crate::retry::RequestRetry;
use crate::stats::{SizeAnswers, SourceSizes};
use crate::target::FetchTarget;

/// The most requests that one task has in flight.
pub(crate) const MAX_REQUESTS_IN_FLIGHT: usize = 16;

/// The signals between the leader and a running attempt. Clones share them.
#[derive(Clone, Default)]
pub struct AttemptHandle {
    pub cancel: CancellationToken,
    /// The queued task of the same job that is likely to run next in this attempt's slot.
    pub successor: Arc<parking_lot::Mutex<Option<Arc<tidewater_types::TaskDescription>>>>,
    pub redirects: RedirectLog,
    /// Tells the leader of a lost run or a broken connection while the attempt waits for a redirect. It must not block.
    pub report_lost_run: Option<Arc<dyn Fn(TaskError) + Send + Sync>>,
    /// Tells the leader that the attempt can do nothing more until lost runs have been recomputed. It must not block.
    pub report_stall: Option<Arc<dyn Fn() + Send + Sync>>,
}

/// A client that reads on behalf of one attempt.
#[derive(Clone)]
pub(crate) struct AttemptReader {
    pub client: Arc<ShuffleClient>,
    pub attempt: AttemptHandle,
    pub target: FetchTarget,
    /// How many of the attempt's redirects have been applied to the sources that it reads.
    pub redirects_seen: usize,
    /// Whether the attempt has yet to start. Nobody would then hear of a lost run, or redirect the reader.
    pub is_ahead: bool,
}

impl AttemptReader {
    pub fn new_retry(&self) -> RequestRetry {
        RequestRetry::new(self.attempt.clone())
    }

    pub fn report_stall(&self) {
        self.attempt.report_stall.iter().for_each(|report| report());
    }

    /// Blocks until `work` ends. Returns `None` as soon as the attempt has more than `seen` redirects.
    pub fn unless_redirected<T>(
        &self,
        work: impl Future<Output = T>,
        seen: usize,
    ) -> Result<Option<T>, TaskError> {
        let either = async {
            tokio::select! {
                biased;
                outcome = work => Some(outcome),
                () = self.attempt.redirects.changed(seen) => None,
            }
        };
        self.client.block_on(either, &self.attempt.cancel)
    }

    /// Asks for the sizes of every source that is not in `answers`. Returns `None` if the attempt is
    /// redirected meanwhile, since a source may then never answer.
    pub fn request_sizes(
        &self,
        sources: SourceList,
        answers: &Arc<Mutex<SizeAnswers>>,
    ) -> Result<Option<SourceSizes>, TaskError> {
        let _timer = Wait::Sizes.start();
        // The set aborts the requests when it is dropped.
        let mut in_flight = JoinSet::new();
        in_flight.spawn_on(self.clone().describe_all(sources.clone(), answers.clone()), &self.client.runtime);
        let Some(joined) = self.unless_redirected(in_flight.join_next(), self.redirects_seen)? else {
            self.client.runtime.block_on(in_flight.shutdown());
            return Ok(None);
        };
        joined.and_then(Result::ok).ok_or(TaskError::Cancelled)??;
        answers.lock().take(self.target, sources).map(Some)
    }

    pub async fn describe_all(
        self,
        sources: SourceList,
        answers: Arc<Mutex<SizeAnswers>>,
    ) -> Result<(), TaskError> {
        let unanswered =
            Vec::from_iter((0..sources.len()).filter(|&at| !answers.lock().has(sources.get(at))));
        let describe = move |at| self.clone().describe(sources.get(at).clone(), answers.clone());
        futures::stream::iter(unanswered)
            .map(describe)
            .buffer_unordered(MAX_REQUESTS_IN_FLIGHT)
            .try_collect()
            .await
    }

    async fn describe(self, source: RunSource, answers: Arc<Mutex<SizeAnswers>>) -> Result<(), TaskError> {
        let buckets = answers.lock().buckets();
        let mut retry = self.new_retry();
        loop {
            match self.client.describe(source.holder, self.target.select(&source, buckets.clone())).await {
                Ok(stats) => {
                    answers.lock().insert(source, stats);
                    return Ok(());
                }
                Err(error) if self.is_ahead => return Err(error),
                Err(error) => retry.after(error).await?,
            }
        }
    }
}
