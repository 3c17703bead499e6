//! One attempt's requests to its sources. They are retried, and a wait for them ends early if the attempt is
//! cancelled or redirected.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use tidewater_sys::CancellationToken;
use tidewater_types::{SourceList, TaskError};
use tokio::task::JoinSet;

use crate::client::ShuffleClient;
use crate::redirect::RedirectLog;
use crate::retry::RequestRetry;
use crate::stats::SourceSizes;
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
    /// Tells the leader of a [`TaskError::RunLost`] while the attempt waits for a redirect. It must not block.
    pub report_lost_run: Option<Arc<dyn Fn(TaskError) + Send + Sync>>,
}

/// A client that reads on behalf of one attempt.
#[derive(Clone)]
pub(crate) struct AttemptReader {
    pub client: Arc<ShuffleClient>,
    pub attempt: AttemptHandle,
    pub target: FetchTarget,
    /// How many of the attempt's redirects have been applied to the sources that it reads.
    pub redirects_seen: usize,
}

impl AttemptReader {
    pub fn new_retry(&self) -> RequestRetry {
        RequestRetry::new(self.attempt.clone())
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

    /// Asks every source for the sizes of `buckets`. Returns `None` if the attempt is redirected meanwhile, since
    /// a source may then never answer.
    pub fn request_sizes(
        &self,
        sources: SourceList,
        buckets: Range<u32>,
    ) -> Result<Option<SourceSizes>, TaskError> {
        let requests = futures::stream::iter(0..sources.len()).map({
            let reader = self.clone();
            let sources = sources.clone();
            let buckets = buckets.clone();
            move |position| {
                let source = sources.get(position);
                let holder = source.holder;
                let selection = reader.target.select(source, buckets.clone());
                let client = reader.client.clone();
                let mut retry = reader.new_retry();
                async move {
                    loop {
                        match client.describe(holder, selection.clone()).await {
                            Ok(stats) => return Ok::<_, TaskError>(stats),
                            Err(error) => retry.after(error).await?,
                        }
                    }
                }
            }
        });
        // The set aborts the requests when it is dropped.
        let mut in_flight = JoinSet::new();
        in_flight.spawn_on(
            requests.buffered(MAX_REQUESTS_IN_FLIGHT).try_collect::<Vec<_>>(),
            &self.client.runtime,
        );
        let Some(joined) = self.unless_redirected(in_flight.join_next(), self.redirects_seen)? else {
            return Ok(None);
        };
        let responses = joined.and_then(Result::ok).ok_or(TaskError::Cancelled)??;
        SourceSizes::new(self.target, sources, buckets, responses).map(Some)
    }
}
