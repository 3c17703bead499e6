//! Fetching one task's input from all its sources, ahead of the task. Spark's counterpart is
//! `ShuffleBlockFetcherIterator`.
//!
//! The task reads one *span* of buckets after another. What one source holds of one span is cut into transfers
//! that fit the task's buffers. They are requested in order, as buffers become free (`queue`), but within a span
//! they are delivered as they arrive (`window`), so one slow source does not hold up the others. The exception is
//! a source's later transfers. A cut may fall inside a block, so they directly follow its first.
//!
//! When a source is lost, the task keeps what it has read. The leader *redirects* the attempt to copies of the source's
//! runs, or to their recomputations (`sources`). A run has the same rows for a span in every attempt, so the fetcher
//! can change runs between spans, and within a span unless only part of that source has been delivered. A merge has
//! only one span, so it can also end without a source. Any other task goes on with the other sources while the lost one is
//! recomputed, and tells the leader when it has *stalled*: its span lacks only what is lost.
//!
//! The buffers that a task no longer needs receive the input of its slot's next task (`ahead`).

mod ahead;
mod buffers;
mod projection;
mod queue;
mod sources;
mod window;

use std::ops::Range;
use std::sync::Arc;

use tidewater_sys::{SharedSlice, Wait};
use tidewater_types::{ByteCount, Coverage, Failure, Redirect, TaskDescription, TaskError, TaskStats};
use tokio::task::JoinSet;

pub use self::ahead::EarlyFetcher;
use self::ahead::Lookahead;
use self::buffers::{Buffer, BufferPool};
use self::projection::SizeProjection;
use self::queue::{RequestQueue, TransferId, TransferRequest};
use self::sources::SourceSet;
pub use self::window::ShuffleTransfer;
use self::window::{Response, TransferWindow};
use crate::protocol::TransferExtent;
use crate::reader::AttemptReader;
use crate::stats::{MapOutputStats, SizeAnswers};

/// Delivers a task's input, one transfer at a time.
pub struct ShuffleFetcher {
    reader: AttemptReader,
    /// This is present while the task has a limit that has not been checked. The fetcher asks for all the sizes only if the
    /// projection exceeds that limit.
    projection: Option<SizeProjection>,
    sources: SourceSet,
    queue: RequestQueue,
    window: TransferWindow,
    spans: Vec<Range<u32>>,
    current_span: usize,
    /// The transfer that must be delivered next, because it continues the previous one.
    continuation: Option<TransferId>,
    /// The transfer that the task is reading.
    delivered: Option<ShuffleTransfer>,
    /// How many redirects the fetcher had followed when it last reported a stall.
    stalled_at: usize,
    lookahead: Option<Lookahead>,
    _connecting: JoinSet<()>,
}

impl ShuffleFetcher {
    pub(crate) fn with_known_sizes(
        reader: AttemptReader,
        task: &TaskDescription,
        stats: &MapOutputStats,
        spans: Vec<Range<u32>>,
        memory: SharedSlice,
    ) -> Self {
        Self::with_pool(reader, task, stats, spans, BufferPool::new(memory))
    }

    fn with_pool(
        reader: AttemptReader,
        task: &TaskDescription,
        stats: &MapOutputStats,
        spans: Vec<Range<u32>>,
        pool: BufferPool,
    ) -> Self {
        let queue = RequestQueue::new(pool.bytes, 0.0);
        Self::start(reader, None, SourceSet::with_sizes(task, stats, &spans), queue, spans, pool)
    }

    /// A task that reads all its buckets as one span has no use for their sizes, and asking for them would double
    /// its requests. So it offers each source a buffer of an estimated size. A source that holds more answers with
    /// its size instead, and is asked again.
    pub(crate) fn with_estimated_sizes(
        reader: AttemptReader,
        task: &TaskDescription,
        buckets: Range<u32>,
        memory: SharedSlice,
    ) -> Self {
        let runs: usize = task.sources.iter().map(|source| source.runs.len()).sum();
        let projection = task.max_input_bytes.map(|limit| SizeProjection::new(limit, runs));
        let queue = RequestQueue::new(memory.len(), task.input_bytes.0 as f64 / runs.max(1) as f64);
        let mut fetcher = Self::start(
            reader,
            projection,
            SourceSet::new(task),
            queue,
            vec![buckets],
            BufferPool::new(memory),
        );
        let holders = fetcher.queue.pending_sources().map(|source| fetcher.sources[source].source.holder);
        fetcher._connecting = fetcher.reader.client.connect_ahead(holders);
        fetcher
    }

    fn start(
        reader: AttemptReader,
        projection: Option<SizeProjection>,
        sources: SourceSet,
        queue: RequestQueue,
        spans: Vec<Range<u32>>,
        pool: BufferPool,
    ) -> Self {
        let window = TransferWindow::new(reader.client.runtime.clone(), pool);
        let mut fetcher = Self {
            reader,
            projection,
            stalled_at: 0,
            sources,
            queue,
            window,
            spans,
            current_span: 0,
            continuation: None,
            delivered: None,
            lookahead: None,
            _connecting: JoinSet::new(),
        };
        fetcher.request_more();
        fetcher
    }

    /// Releases the previous transfer's buffer, and waits for another transfer of the current span. When the span
    /// has no more, it returns `None` once, and then goes on to the next span.
    pub fn next(&mut self, stats: &mut TaskStats) -> Result<Option<&ShuffleTransfer>, TaskError> {
        self.delivered = None;
        loop {
            self.follow_redirects()?;
            while let Some(response) = self.window.try_next_response()? {
                self.record(response, stats)?;
            }
            self.check_size(stats)?;
            self.request_more();
            if let Some(transfer) = self.take_deliverable() {
                return Ok(Some(self.delivered.insert(transfer)));
            }
            if self.queue.has_requested_all_of(self.current_span)
                && self.window.has_delivered_all_of(self.current_span)
            {
                self.sources.finish_span(self.reader.target)?;
                self.current_span += 1;
                return Ok(None);
            }
            let seen = self.reader.redirects_seen;
            if self.stalled_at < seen && self.is_stalled() {
                self.stalled_at = seen;
                self.reader.report_stall();
            }
            let is_last = self.queue.has_requested_all_of(self.current_span);
            let _timer = if is_last { Wait::LastTransfers } else { Wait::Window }.start();
            if let Some(response) = self.reader.unless_redirected(self.window.next_response(), seen)? {
                self.record(response?, stats)?;
            }
        }
    }

    /// Whether the last span has ended. Only the next task's transfers then use the buffers.
    pub fn is_finished(&self) -> bool {
        self.current_span >= self.spans.len()
    }

    /// Returns the coverage that the runs themselves report. It fails if the task has not read all of them.
    pub fn coverage(&self) -> Result<&Coverage, TaskError> {
        let coverage = self.sources.checked_coverage().filter(|_| self.is_finished());
        coverage.ok_or_else(|| Failure::internal("a task did not read all of its input").into())
    }

    fn is_stalled(&self) -> bool {
        let awaited = self.reader.attempt.redirects.awaited(self.reader.redirects_seen);
        let is_lost = |id: TransferId| awaited.contains(&self.sources[id.source].source.holder);
        !awaited.is_empty() && self.window.requested().all(is_lost)
    }

    fn request_more(&mut self) {
        while let Some(bytes) =
            self.queue.next_buffer_bytes(&self.sources, self.current_span, self.spans.len())
            && let Some(buffer) = self.window.allocate(bytes)
        {
            let request = self.queue.pop();
            self.send(request, buffer);
        }
        if let Some(lookahead) = &mut self.lookahead {
            let spare_buffers = self.queue.has_requested_all(self.spans.len()).then_some(&self.window.pool);
            lookahead.advance(&self.reader, spare_buffers);
        }
    }

    fn send(&mut self, request: TransferRequest, buffer: Buffer) {
        let source = &self.sources[request.id.source].source;
        let selection = self.reader.target.select(source, self.spans[request.id.span].clone());
        self.window.send(&self.reader, source.holder, selection, request, buffer);
    }

    fn record(&mut self, response: Response, stats: &mut TaskStats) -> Result<(), TaskError> {
        let Response { request, is_ahead, header, mut data } = response;
        let id = request.id;
        let holder = self.sources[id.source].source.holder;
        let header = match header {
            Ok(header) => header,
            Err(_) if is_ahead => {
                self.send(request, data);
                return Ok(());
            }
            Err(error) => {
                // A redirect may have replaced the source since the task last looked.
                self.window.discard(id);
                self.follow_redirects()?;
                return if self.sources[id.source].is_in_use() { Err(error) } else { Ok(()) };
            }
        };
        let body_bytes = header.body_bytes();
        if holder != self.reader.client.dialer.worker_id() {
            stats.record_transfer(ByteCount(body_bytes));
        }
        if matches!(request.extent, TransferExtent::AllIfAtMost(_)) {
            self.sources.set_coverage(id.source, self.reader.target.join(&header.coverage)?);
            if let Some(projection) = &mut self.projection {
                projection.add_source(header.coverage.len(), header.selection_bytes);
            }
            data.truncate(body_bytes as usize);
            self.queue.offer_answered(id.source, if body_bytes == 0 { header.selection_bytes } else { 0 });
            if body_bytes == 0 {
                self.window.discard(id);
                return Ok(());
            }
        }
        let is_last_of_source = id.offset + body_bytes == header.selection_bytes;
        self.window
            .complete(id, ShuffleTransfer { holder, segments: header.segments, data, is_last_of_source });
        Ok(())
    }

    fn take_deliverable(&mut self) -> Option<ShuffleTransfer> {
        let (id, transfer) = self.window.take(|id| match self.continuation {
            Some(continuation) => id == continuation,
            None => id.span == self.current_span && id.offset == 0,
        })?;
        let offset = id.offset + transfer.segments.iter().map(|segment| segment.bytes).sum::<u64>();
        self.continuation = (!transfer.is_last_of_source).then_some(TransferId { offset, ..id });
        if transfer.is_last_of_source {
            self.sources.mark_read(id.source);
        }
        Some(transfer)
    }

    /// Checks the exact size of the input against the task's limit, once the projection has exceeded it.
    fn check_size(&mut self, stats: &TaskStats) -> Result<(), TaskError> {
        let Some(projection) = self.projection.take_if(|it| it.is_over_limit()) else { return Ok(()) };
        let buckets = &self.spans[0];
        let answers = Arc::new(SizeAnswers::totals_only(buckets.clone()).into());
        let sizes = self.reader.request_sizes(self.sources.without_sizes(), &answers)?;
        sizes.map_or(Ok(()), |sizes| sizes.check_limit(buckets, Some(projection.limit), stats.received_bytes))
    }

    /// Gives up the sources that have moved or are skipped, and queues their replacements. The other sources' transfers of
    /// the current span are kept. Those of later spans are requested again, because they may hold all the buffers.
    fn follow_redirects(&mut self) -> Result<(), TaskError> {
        if self.is_finished() || self.reader.attempt.redirects.count() == self.reader.redirects_seen {
            return Ok(());
        }
        // The replacements need the buffers.
        self.lookahead = None;
        let span = self.current_span;
        let partly_read = self.continuation.map(|next| next.source);
        for redirect in self.reader.attempt.redirects.since(self.reader.redirects_seen) {
            self.reader.redirects_seen += 1;
            let given_up = self.sources.redirect(&redirect, span + 1 >= self.spans.len(), partly_read);
            if given_up.is_empty() {
                continue;
            }
            // Another source has the same rows in different bytes, so it cannot continue this one.
            let is_cut_short = partly_read.is_some_and(|source| given_up.contains(&source));
            if is_cut_short || (matches!(redirect, Redirect::Skip(_)) && self.spans.len() > 1) {
                return Err(TaskError::Cancelled);
            }
            tracing::debug!(span, "a task goes on with other runs");
            self.window.give_up(|id| id.span > span || given_up.contains(&id.source));
            self.queue.give_up(&given_up, span);
        }
        let added = self.sources.take_new();
        self.queue.add_sources(&self.sources, added, span);
        Ok(())
    }
}
