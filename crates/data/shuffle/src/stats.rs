//! Asking a task's sources what they hold for it, and checking that this is what it should count.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use futures::{StreamExt, TryStreamExt};
use tidewater_rpc::Service;
use tidewater_types::{ByteCount, Coverage, JobId, SourceList, TaskDescription, TaskError, WorkerId};
use tokio::task::JoinSet;

use crate::protocol::{MAX_MESSAGE_BYTES, RunSelection, SelectionStats, ServeError, ShuffleRequest};
use crate::retry::RequestRetry;
use crate::sources::{FetchTarget, SourceState, redirected};
use crate::{AttemptHandle, MAX_REQUESTS_IN_FLIGHT, ShuffleService};

/// The most bucket sizes, over all sources, that are requested ahead of the task that needs them.
const MAX_SIZES_AHEAD: usize = 32 << 10;

/// What a task's sources hold of its buckets.
pub struct MapOutputStats {
    pub(crate) sizes: Arc<SourceSizes>,
    /// How many of the attempt's redirects its sources reflect.
    pub(crate) redirects_seen: usize,
    pub buckets: Range<u32>,
    /// About what each bucket's rows take, over all sources, when they are packed and not compressed.
    pub packed_sizes: Vec<u64>,
    pub estimated_rows: u64,
}

/// Tells a task that has not asked for its input's size when that seems to be over its limit.
pub(crate) struct SizeProjection {
    pub limit: ByteCount,
    runs: usize,
    runs_seen: usize,
    bytes_seen: u64,
}

impl SizeProjection {
    /// Runs differ in size, so the sources that have answered count as at least this share of them.
    const MIN_SHARE_SEEN: f64 = 0.25;

    pub fn new(limit: ByteCount, runs: usize) -> Self {
        Self { limit, runs, runs_seen: 0, bytes_seen: 0 }
    }

    pub fn add_source(&mut self, runs: usize, bytes: u64) {
        self.runs_seen += runs;
        self.bytes_seen = self.bytes_seen.saturating_add(bytes);
    }

    pub fn is_over_limit(&self) -> bool {
        let share_seen = (self.runs_seen as f64 / self.runs.max(1) as f64).clamp(Self::MIN_SHARE_SEEN, 1.0);
        self.bytes_seen as f64 > self.limit.0 as f64 * share_seen
    }
}

/// What some sources said about some buckets. Runs never change, so it stays true.
pub(crate) struct SourceSizes {
    target: FetchTarget,
    sources: SourceList,
    buckets: Range<u32>,
    covers: Coverage,
    /// For each source: its description, and the coverage that was taken out of that.
    descriptions: Vec<(SelectionStats, Arc<Coverage>)>,
}

impl ShuffleService {
    /// Refuses sources that overlap, or that cover anything but what the task says.
    ///
    /// A worker's next task usually reads the next buckets of the same runs, and on a real network a
    /// request costs as much as a hundred kilobytes. So the buckets up to `ahead` are requested too.
    pub fn map_output_stats(
        &self,
        task: &TaskDescription,
        buckets: Range<u32>,
        ahead: u32,
        attempt: &AttemptHandle,
    ) -> Result<MapOutputStats, TaskError> {
        let target = FetchTarget::new(task);
        let max_ahead = (MAX_SIZES_AHEAD / task.sources.len().max(1)) as u32;
        let end = ahead.min(buckets.end.saturating_add(max_ahead)).max(buckets.end);
        loop {
            let moves = attempt.redirects.since(0);
            let sources = redirected(&task.sources, &moves);
            let mut sizes =
                self.cached_sizes.lock().clone().filter(|sizes| sizes.include(target, &sources, &buckets));
            if sizes.is_none() {
                sizes = self
                    .request_sizes(target, sources, buckets.start..end, attempt, moves.len())?
                    .map(Arc::new);
                if end > buckets.end {
                    self.cached_sizes.lock().clone_from(&sizes);
                }
            }
            if let Some(sizes) = sizes {
                target.check(&sizes.covers, &task.coverage)?;
                sizes.check_limit(&buckets, task.max_input_bytes, ByteCount(0))?;
                return Ok(MapOutputStats::new(sizes, moves.len(), buckets));
            }
        }
    }

    /// Returns `None` if the attempt is redirected meanwhile, since a source may then never answer.
    pub(crate) fn request_sizes(
        &self,
        target: FetchTarget,
        sources: SourceList,
        buckets: Range<u32>,
        attempt: &AttemptHandle,
        redirects_seen: usize,
    ) -> Result<Option<SourceSizes>, TaskError> {
        let requests = futures::stream::iter(0..sources.len()).map({
            let shuffle = self.clone();
            let sources = sources.clone();
            let buckets = buckets.clone();
            let redirects = attempt.redirects.clone();
            move |position| {
                let source = sources.get(position);
                let holder = source.holder;
                let selection = target.select(source, buckets.clone());
                let shuffle = shuffle.clone();
                let mut retry = RequestRetry::new(redirects.clone());
                async move {
                    loop {
                        match shuffle.describe(holder, selection.clone()).await {
                            Ok(description) => return Ok::<_, TaskError>(description),
                            Err(error) => retry.after(error).await?,
                        }
                    }
                }
            }
        });
        // The set aborts the requests when it is dropped.
        let mut in_flight = JoinSet::new();
        in_flight.spawn_on(requests.buffered(MAX_REQUESTS_IN_FLIGHT).try_collect::<Vec<_>>(), &self.runtime);
        let Some(answered) = self.unless_redirected(in_flight.join_next(), attempt, redirects_seen)? else {
            return Ok(None);
        };
        let mut descriptions = Vec::new();
        for mut description in answered.and_then(Result::ok).ok_or(TaskError::Cancelled)?? {
            let covers = target.join(&std::mem::take(&mut description.covers))?;
            description.sizes.resize(buckets.len(), 0);
            descriptions.push((description, Arc::new(covers)));
        }
        let covers = target.join(descriptions.iter().map(|(_, covers)| &**covers))?;
        Ok(Some(SourceSizes { target, sources, buckets, covers, descriptions }))
    }

    async fn describe(&self, holder: WorkerId, selection: RunSelection) -> Result<SelectionStats, TaskError> {
        let answer = if holder == self.dialer.worker_id() {
            self.runs.clone().describe(selection).await
        } else {
            let _in_flight =
                self.link_meter.start_request(holder, self.dialer.received_bytes(), Instant::now());
            let mut connection =
                self.dialer.call(holder, Service::Shuffle, &ShuffleRequest::Describe(selection)).await?;
            let answer = connection.receive_message(MAX_MESSAGE_BYTES).await?;
            self.dialer.release(connection);
            answer
        };
        answer.map_err(|error: ServeError| error.into_task_error(holder))
    }
}

impl SourceSizes {
    pub fn job(&self) -> JobId {
        self.target.job
    }

    fn include(&self, target: FetchTarget, sources: &SourceList, buckets: &Range<u32>) -> bool {
        (self.target.job, self.target.stage, &self.sources) == (target.job, target.stage, sources)
            && self.buckets.start <= buckets.start
            && buckets.end <= self.buckets.end
    }

    fn of_source(&self, source: usize, span: &Range<u32>) -> &[u64] {
        &self.descriptions[source].0.sizes[(span.start - self.buckets.start) as usize..][..span.len()]
    }

    /// Hands the task back if its sources hold more than `limit` of its buckets.
    pub fn check_limit(
        &self,
        buckets: &Range<u32>,
        limit: Option<ByteCount>,
        received: ByteCount,
    ) -> Result<(), TaskError> {
        let bytes_by_holder = self.sources.iter().enumerate().map(|(position, source)| {
            (source.holder, self.of_source(position, buckets).iter().copied().map(ByteCount).sum())
        });
        let bytes_by_holder: Vec<(WorkerId, ByteCount)> = bytes_by_holder.collect();
        let total: ByteCount = bytes_by_holder.iter().map(|&(_, bytes)| bytes).sum();
        match limit {
            Some(limit) if total > limit => Err(TaskError::InputTooLarge { bytes_by_holder, received }),
            _ => Ok(()),
        }
    }

    /// Each source, with exactly what it will send of each span.
    pub fn inputs(&self, spans: &[Range<u32>]) -> impl Iterator<Item = SourceState> {
        let total =
            |position, span| self.of_source(position, span).iter().copied().fold(0, u64::saturating_add);
        self.sources.iter().enumerate().map(move |(position, source)| SourceState {
            span_bytes: Some(spans.iter().map(|span| total(position, span)).collect()),
            covers: Some(self.descriptions[position].1.clone()),
            ..SourceState::new(source.clone())
        })
    }
}

impl MapOutputStats {
    fn new(sizes: Arc<SourceSizes>, redirects_seen: usize, buckets: Range<u32>) -> Self {
        let mut packed_sizes = vec![0; buckets.len()];
        let mut rows = 0.0;
        for (source, (description, _)) in sizes.descriptions.iter().enumerate() {
            let described = description.sizes.iter().map(|&size| size as f64).sum::<f64>().max(1.0);
            for (total, &size) in packed_sizes.iter_mut().zip(sizes.of_source(source, &buckets)) {
                let packed = (size as f64 / described * description.packed_bytes as f64).ceil() as u64;
                *total = packed.saturating_add(*total);
                rows += size as f64 / described * description.rows as f64;
            }
        }
        Self { sizes, redirects_seen, buckets, packed_sizes, estimated_rows: rows.ceil() as u64 }
    }
}
