//! Fetching one task's input from all its sources, ahead of the task.
//!
//! The task reads one *span* of buckets after another. What one source holds of one span is cut into
//! transfers that fit the task's buffers. They are requested in order, as buffers come free, but within
//! a span they are delivered as they arrive, so one slow source does not hold up the others. The
//! exception is a source's later transfers: a cut may fall inside a block, so they follow its first.
//!
//! A task that reads all its buckets as one span has no use for their sizes, and asking for them would
//! double its requests. So it offers each source a buffer of an estimated size. A source that holds more
//! answers with its size instead, and is asked again. Only if the answers suggest that the task is over its
//! limit does it ask for all the sizes.
//!
//! When a source is lost, the task keeps what it has read. The leader has the source's runs recomputed, and
//! *redirects* the attempt to them. A run's content for a span is the same in every attempt, so the fetcher
//! can change runs between spans, and within a span unless part of that source has been delivered.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use tidewater_sys::SharedSlice;
use tidewater_types::{
    ByteCount, Coverage, Failure, SourceList, TaskDescription, TaskError, TaskStats, WorkerId,
};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::buffers::{Buffer, BufferPool};
use crate::protocol::{RunSegment, TransferExtent, TransferHeader};
use crate::retry::RequestRetry;
use crate::sources::{FetchTarget, SourceState};
use crate::stats::SizeProjection;
use crate::transfer::wrong_size;
use crate::{AttemptHandle, MAX_REQUESTS_IN_FLIGHT, MapOutputStats, ShuffleService};

const MAX_TRANSFER_BYTES: usize = 4 << 20;
/// One transfer is in use while at least two more are in flight.
const MIN_TRANSFERS_IN_MEMORY: usize = 3;
/// Bounds the bookkeeping when transfers are tiny.
const MAX_UNDELIVERED: usize = 4 * MAX_REQUESTS_IN_FLIGHT;
/// Runs differ in size, so a source is offered this much more than the mean run would need.
const ESTIMATE_MARGIN: f64 = 1.5;
const MIN_OFFER_BYTES: u64 = 16 << 10;

/// Consecutive bytes of what one worker holds of a span.
pub struct ShuffleTransfer {
    pub holder: WorkerId,
    /// The runs that the bytes come from, in order.
    pub segments: Vec<RunSegment>,
    pub data: Buffer,
    /// If not, the last piece is continued by the next transfer.
    pub is_last_of_source: bool,
}

/// What has yet to be requested of one source and span. It is cut into transfers only as they are requested,
/// so no size that a source reports can make it take more memory.
struct PendingRequest {
    source: usize,
    /// None if the source has not said how much it holds.
    bytes: Option<Range<u64>>,
    /// The same for all its transfers, so that each can reuse the last one's buffer.
    buffer_bytes: u64,
}

/// Identifies a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct TransferId {
    span: usize,
    source: usize,
    offset: u64,
}

struct Response {
    id: TransferId,
    extent: TransferExtent,
    header: Result<TransferHeader, TaskError>,
    data: Buffer,
}

pub struct ShuffleFetcher {
    shuffle: ShuffleService,
    attempt: AttemptHandle,
    redirects_seen: usize,
    target: FetchTarget,
    inputs: Vec<SourceState>,
    /// What the inputs must cover, and whether that has been checked since they last changed.
    covers: Coverage,
    is_coverage_checked: bool,
    /// For a fetcher that does not ask for sizes first.
    estimated_bytes_per_run: Option<f64>,
    /// For such a fetcher, if its task has a limit that has not been checked.
    projection: Option<SizeProjection>,
    spans: Vec<Range<u32>>,
    max_transfer_bytes: u64,
    pool: BufferPool,
    /// The parts of span `listed_spans - 1` that have not been requested.
    unrequested: VecDeque<PendingRequest>,
    listed_spans: usize,
    permits: Arc<Semaphore>,
    in_flight: JoinSet<Response>,
    /// Every part that has been requested and not delivered, with its data once that has arrived.
    requested: BTreeMap<TransferId, Option<ShuffleTransfer>>,
    current_span: usize,
    /// The part that must be delivered next, because it continues the last one.
    continuation: Option<TransferId>,
    /// The transfer that the task is reading.
    delivered: Option<ShuffleTransfer>,
}

impl ShuffleService {
    /// Starts fetching `spans` into `memory`. The task must then read them in that order.
    pub fn fetch_spans(
        &self,
        task: &TaskDescription,
        stats: &MapOutputStats,
        spans: Vec<Range<u32>>,
        memory: SharedSlice,
        attempt: &AttemptHandle,
    ) -> ShuffleFetcher {
        let inputs = stats.sizes.inputs(&spans).collect();
        let mut fetcher = ShuffleFetcher::new(self, task, inputs, spans, memory, attempt);
        fetcher.redirects_seen = stats.redirects_seen;
        fetcher.is_coverage_checked = true;
        fetcher.request_more();
        fetcher
    }

    /// Starts fetching `buckets` as one span, usually with one request to each source.
    pub fn fetch_all(
        &self,
        task: &TaskDescription,
        buckets: Range<u32>,
        memory: SharedSlice,
        attempt: &AttemptHandle,
    ) -> ShuffleFetcher {
        let runs: usize = task.sources.iter().map(|source| source.runs.len()).sum();
        let inputs = task.sources.iter().cloned().map(SourceState::new).collect();
        let mut fetcher = ShuffleFetcher::new(self, task, inputs, vec![buckets], memory, attempt);
        fetcher.estimated_bytes_per_run = Some(task.input_bytes.0 as f64 / runs.max(1) as f64);
        fetcher.projection = task.max_input_bytes.map(|limit| SizeProjection::new(limit, runs));
        fetcher.request_more();
        fetcher
    }
}

impl ShuffleFetcher {
    fn new(
        shuffle: &ShuffleService,
        task: &TaskDescription,
        inputs: Vec<SourceState>,
        spans: Vec<Range<u32>>,
        memory: SharedSlice,
        attempt: &AttemptHandle,
    ) -> Self {
        Self {
            shuffle: shuffle.clone(),
            attempt: attempt.clone(),
            redirects_seen: 0,
            target: FetchTarget::new(task),
            inputs,
            covers: task.coverage.clone(),
            is_coverage_checked: false,
            estimated_bytes_per_run: None,
            projection: None,
            spans,
            max_transfer_bytes: (memory.len() / MIN_TRANSFERS_IN_MEMORY).clamp(1, MAX_TRANSFER_BYTES) as u64,
            pool: BufferPool::new(memory),
            unrequested: VecDeque::new(),
            listed_spans: 0,
            permits: Arc::new(Semaphore::new(MAX_REQUESTS_IN_FLIGHT)),
            in_flight: JoinSet::new(),
            requested: BTreeMap::new(),
            current_span: 0,
            continuation: None,
            delivered: None,
        }
    }

    /// Releases the last transfer's buffer, and waits for another transfer of the current span. When the
    /// span has no more it returns `None` once, and then goes on to the next span.
    pub fn next(&mut self, stats: &mut TaskStats) -> Result<Option<&ShuffleTransfer>, TaskError> {
        self.delivered = None;
        loop {
            let redirects = self.follow_redirects()?;
            while let Some(response) = self.in_flight.try_join_next() {
                self.record(response.ok(), stats)?;
            }
            self.check_size(stats)?;
            self.request_more();
            if let Some((id, transfer)) = self.take_deliverable() {
                let offset = id.offset + transfer.segments.iter().map(|segment| segment.bytes).sum::<u64>();
                self.continuation = (!transfer.is_last_of_source).then_some(TransferId { offset, ..id });
                self.inputs[id.source].is_read = transfer.is_last_of_source;
                return Ok(Some(self.delivered.insert(transfer)));
            }
            if self.is_span_complete() {
                self.check_coverage()?;
                self.current_span += 1;
                self.inputs.iter_mut().for_each(|input| input.is_read = false);
                return Ok(None);
            }
            let waiting = next_response(&mut self.in_flight);
            if let Some(response) = self.shuffle.unless_redirected(waiting, &self.attempt, redirects)? {
                self.record(response, stats)?;
            }
        }
    }

    /// What the runs themselves say that they cover. It is an error if the task has not read all of them.
    pub fn covers(&self) -> Result<&Coverage, TaskError> {
        let is_complete = self.current_span >= self.spans.len() && self.is_coverage_checked;
        let pending = || Failure::internal("a task did not read all of its input").into();
        is_complete.then_some(&self.covers).ok_or_else(pending)
    }

    fn check_coverage(&mut self) -> Result<(), TaskError> {
        if !self.is_coverage_checked {
            let found = self.target.join(self.inputs.iter().filter_map(|input| input.covers.as_deref()))?;
            self.target.check(&found, &self.covers)?;
            self.is_coverage_checked = true;
        }
        Ok(())
    }

    fn check_size(&mut self, stats: &TaskStats) -> Result<(), TaskError> {
        let Some(SizeProjection { limit, .. }) = self.projection.take_if(|it| it.is_over_limit()) else {
            return Ok(());
        };
        let sources = SourceList::new(self.inputs.iter().map(|input| input.source.clone()).collect(), 0);
        let buckets = &self.spans[0];
        let sizes = self.shuffle.request_sizes(
            self.target,
            sources,
            buckets.clone(),
            &self.attempt,
            self.redirects_seen,
        )?;
        sizes.map_or(Ok(()), |sizes| sizes.check_limit(buckets, Some(limit), stats.received_bytes))
    }

    /// Replaces the inputs that have moved, and starts again with all that has not been delivered. Returns
    /// how many redirects it has looked at.
    fn follow_redirects(&mut self) -> Result<usize, TaskError> {
        loop {
            let moves = self.attempt.redirects.since(self.redirects_seen);
            let seen = self.redirects_seen + moves.len();
            if moves.is_empty() {
                return Ok(seen);
            }
            if let Some(unfinished) = self.continuation {
                // Another attempt's run has the same rows, but not in the same bytes.
                let is_lost = self.inputs[unfinished.source].redirected(&moves).is_some();
                return if is_lost { Err(TaskError::Cancelled) } else { Ok(seen) };
            }
            tracing::debug!(span = self.current_span, "a task goes on with recomputed runs");
            self.redirects_seen = seen;
            self.shuffle.runtime.block_on(self.in_flight.shutdown());
            self.requested.clear();
            self.unrequested.clear();
            self.listed_spans = self.current_span;
            let is_last_span = self.current_span + 1 >= self.spans.len();
            for input in std::mem::take(&mut self.inputs) {
                match input.redirected(&moves).filter(|_| !(input.is_read && is_last_span)) {
                    Some(replacements) => self.inputs.extend(replacements),
                    None => self.inputs.push(input),
                }
            }
            self.is_coverage_checked = false;
            if self.estimated_bytes_per_run.is_none() {
                self.describe_new_inputs()?;
            }
        }
    }

    /// It leaves them as they are if another redirect comes meanwhile.
    fn describe_new_inputs(&mut self) -> Result<(), TaskError> {
        let mut new: Vec<_> = self.inputs.iter_mut().filter(|input| input.span_bytes.is_none()).collect();
        let sources = SourceList::new(new.iter().map(|input| input.source.clone()).collect(), 0);
        let start = self.spans.iter().map(|span| span.start).min().unwrap_or(0);
        let end = self.spans.iter().map(|span| span.end).max().unwrap_or(0);
        let sizes = self.shuffle.request_sizes(
            self.target,
            sources,
            start..end,
            &self.attempt,
            self.redirects_seen,
        )?;
        for (input, described) in new.iter_mut().zip(sizes.iter().flat_map(|sizes| sizes.inputs(&self.spans)))
        {
            **input = SourceState { is_read: input.is_read, ..described };
        }
        Ok(())
    }

    /// `None` means that the runtime is shutting down.
    fn record(&mut self, response: Option<Response>, stats: &mut TaskStats) -> Result<(), TaskError> {
        let Response { id, extent, header, mut data } = response.ok_or(TaskError::Cancelled)?;
        let holder = self.inputs[id.source].source.holder;
        let is_superseded = self.attempt.redirects.count() > self.redirects_seen
            && self.continuation.is_none_or(|it| (it.span, it.source) != (id.span, id.source));
        let header = match header {
            // It is requested again when the redirect is followed.
            Err(_) if is_superseded => return Ok(()),
            header => header?,
        };
        let body_bytes = header.body_bytes();
        if holder != self.shuffle.dialer.worker_id() {
            stats.record_transfer(ByteCount(body_bytes));
        }
        if matches!(extent, TransferExtent::AllIfAtMost(_)) {
            self.inputs[id.source].covers = Some(Arc::new(self.target.join(&header.covers)?));
            if let Some(projection) = &mut self.projection {
                projection.add_source(header.covers.len(), header.selection_bytes);
            }
            data.truncate(body_bytes as usize);
            if body_bytes == 0 {
                self.requested.remove(&id);
                self.queue_transfers(id.source, header.selection_bytes);
                return Ok(());
            }
        }
        let is_last_of_source = id.offset + body_bytes == header.selection_bytes;
        self.requested
            .insert(id, Some(ShuffleTransfer { holder, segments: header.segments, data, is_last_of_source }));
        Ok(())
    }

    fn take_deliverable(&mut self) -> Option<(TransferId, ShuffleTransfer)> {
        let is_deliverable = |id: &TransferId| match self.continuation {
            Some(continuation) => *id == continuation,
            None => id.span == self.current_span && id.offset == 0,
        };
        let (&id, _) =
            self.requested.iter().find(|(id, transfer)| transfer.is_some() && is_deliverable(id))?;
        Some((id, self.requested.remove(&id)??))
    }

    fn is_span_complete(&self) -> bool {
        let is_fully_requested = self.unrequested.is_empty() || self.listed_spans > self.current_span + 1;
        is_fully_requested && self.requested.keys().next().is_none_or(|id| id.span > self.current_span)
    }

    fn request_more(&mut self) {
        while self.requested.len() < MAX_UNDELIVERED {
            while self.unrequested.is_empty() && self.listed_spans < self.spans.len() {
                self.list_next_span();
            }
            let Some(next) = self.unrequested.front_mut() else { return };
            let Some(buffer) = self.pool.allocate(next.buffer_bytes as usize) else { return };
            let source = next.source;
            let described_bytes = next.bytes.as_ref().map(|bytes| bytes.end);
            let extent = match &mut next.bytes {
                Some(bytes) => {
                    let end = bytes.end.min(bytes.start.saturating_add(next.buffer_bytes));
                    TransferExtent::Bytes(std::mem::replace(&mut bytes.start, end)..end)
                }
                None => TransferExtent::AllIfAtMost(next.buffer_bytes),
            };
            self.unrequested.pop_front_if(|next| next.bytes.as_ref().is_none_or(Range::is_empty));
            self.request(source, extent, described_bytes, buffer);
        }
    }

    fn list_next_span(&mut self) {
        let span = self.listed_spans;
        self.listed_spans += 1;
        for source in 0..self.inputs.len() {
            let input = &self.inputs[source];
            if input.is_read && span == self.current_span {
                continue;
            }
            if let Some(sizes) = &input.span_bytes {
                self.queue_transfers(source, sizes[span]);
                continue;
            }
            let estimate = self.estimated_bytes_per_run.unwrap_or(0.0) * input.source.runs.len() as f64;
            let offer = ((estimate * ESTIMATE_MARGIN) as u64).max(MIN_OFFER_BYTES);
            // A source that will need several transfers is only asked for its size.
            let needs_several_transfers = estimate > self.max_transfer_bytes as f64;
            let offer = if needs_several_transfers { 0 } else { offer.min(self.max_transfer_bytes) };
            self.unrequested.push_back(PendingRequest { source, bytes: None, buffer_bytes: offer });
        }
    }

    fn queue_transfers(&mut self, source: usize, size: u64) {
        if size > 0 {
            let buffer_bytes = size.div_ceil(size.div_ceil(self.max_transfer_bytes));
            self.unrequested.push_back(PendingRequest { source, bytes: Some(0..size), buffer_bytes });
        }
    }

    /// `described_bytes` is what the source has said that it holds of the span.
    fn request(
        &mut self,
        source: usize,
        extent: TransferExtent,
        described_bytes: Option<u64>,
        mut data: Buffer,
    ) {
        let id = TransferId { span: self.listed_spans - 1, source, offset: extent.start() };
        let source = &self.inputs[source].source;
        let holder = source.holder;
        let selection = self.target.select(source, self.spans[id.span].clone());
        let shuffle = self.shuffle.clone();
        let permits = self.permits.clone();
        let mut retry = RequestRetry::new(self.attempt.redirects.clone());
        let request = async move {
            let header = loop {
                let permit = permits.acquire().await;
                let error = match shuffle.transfer(holder, selection.clone(), &extent, &mut data).await {
                    // Otherwise the task could take a part of the source for all of it.
                    Ok(header) if described_bytes.is_some_and(|bytes| bytes != header.selection_bytes) => {
                        wrong_size(holder)
                    }
                    Ok(header) => break Ok(header),
                    Err(error) => error,
                };
                drop(permit);
                if let Err(error) = retry.after(error).await {
                    break Err(error);
                }
            };
            Response { id, extent, header, data }
        };
        self.in_flight.spawn_on(request, &self.shuffle.runtime);
        self.requested.insert(id, None);
    }
}

async fn next_response(in_flight: &mut JoinSet<Response>) -> Option<Response> {
    match in_flight.join_next().await {
        Some(response) => response.ok(),
        // The last request has been superseded by a redirect.
        None => std::future::pending().await,
    }
}

impl Drop for ShuffleFetcher {
    /// Waits for the requests to stop, because their buffers are about to be used for another task.
    fn drop(&mut self) {
        self.shuffle.runtime.block_on(self.in_flight.shutdown());
    }
}
