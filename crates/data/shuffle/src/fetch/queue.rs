//! The transfers that a task has yet to request, in order.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use super::sources::SourceSet;
use crate::protocol::TransferExtent;

const MAX_TRANSFER_BYTES: usize = 4 << 20;
/// One transfer is in use while at least two more are in flight.
const MIN_TRANSFERS_IN_MEMORY: usize = 3;
/// Runs differ in size, so a source is offered this much more than the mean run would need.
const ESTIMATE_MARGIN: f64 = 1.2;
const MIN_OFFER_BYTES: u64 = 16 << 10;

/// Identifies a transfer by its span, its source's position, and its offset in what that source holds of the span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferId {
    pub span: usize,
    pub source: usize,
    pub offset: u64,
}

pub struct TransferRequest {
    pub id: TransferId,
    pub extent: TransferExtent,
    /// What the source has said that it holds of the span.
    pub reported_bytes: Option<u64>,
}

/// What has yet to be requested of one source and span. It is cut into transfers only as they are requested,
/// so no size that a source reports can make it take more memory.
struct PendingBytes {
    source: usize,
    /// This is `None` if the source has not said how much it holds.
    bytes: Option<Range<u64>>,
    /// All its transfers get buffers of this size, so that each can reuse the previous one's.
    buffer_bytes: u64,
}

pub struct RequestQueue {
    max_transfer_bytes: u64,
    /// The expected size of one run's part of a span. It is used for the sources whose sizes are unknown.
    estimated_run_bytes: f64,
    /// What is left to request of span `queued_spans - 1`.
    pending: VecDeque<PendingBytes>,
    queued_spans: usize,
    /// The sources that have yet to say how much they hold of that span. The next span waits for them, or its transfers could
    /// take all the buffers.
    unanswered: BTreeSet<usize>,
}

impl RequestQueue {
    /// Creates a queue for a task that receives into `memory_bytes` of buffers.
    pub fn new(memory_bytes: usize, estimated_run_bytes: f64) -> Self {
        let max_transfer_bytes = (memory_bytes / MIN_TRANSFERS_IN_MEMORY).clamp(1, MAX_TRANSFER_BYTES) as u64;
        Self {
            max_transfer_bytes,
            estimated_run_bytes,
            pending: VecDeque::new(),
            queued_spans: 0,
            unanswered: BTreeSet::new(),
        }
    }

    /// Queues further spans until there is something to request, and returns the size of the buffer that it needs.
    pub fn next_buffer_bytes(
        &mut self,
        sources: &SourceSet,
        current_span: usize,
        span_count: usize,
    ) -> Option<usize> {
        while self.pending.is_empty() && self.unanswered.is_empty() && self.queued_spans < span_count {
            self.queue_next_span(sources, current_span);
        }
        self.pending.front().map(|next| next.buffer_bytes as usize)
    }

    /// Takes the request that [`RequestQueue::next_buffer_bytes`] has just found.
    pub fn pop(&mut self) -> TransferRequest {
        let next = self.pending.front_mut().expect("a buffer is allocated only for a pending request");
        let reported_bytes = next.bytes.as_ref().map(|bytes| bytes.end);
        let extent = match &mut next.bytes {
            Some(bytes) => {
                let end = bytes.end.min(bytes.start.saturating_add(next.buffer_bytes));
                TransferExtent::Bytes(std::mem::replace(&mut bytes.start, end)..end)
            }
            None => TransferExtent::AllIfAtMost(next.buffer_bytes),
        };
        let id = TransferId { span: self.queued_spans - 1, source: next.source, offset: extent.start() };
        self.pending.pop_front_if(|next| next.bytes.as_ref().is_none_or(Range::is_empty));
        TransferRequest { id, extent, reported_bytes }
    }

    /// Records a source's answer to an offer, and queues the `unsent` bytes that did not fit it.
    pub fn offer_answered(&mut self, source: usize, unsent: u64) {
        self.unanswered.remove(&source);
        self.push_source(source, unsent);
    }

    /// Queues equal transfers for the `size` bytes that a source holds of the latest queued span.
    fn push_source(&mut self, source: usize, size: u64) {
        if size > 0 {
            let buffer_bytes = size.div_ceil(size.div_ceil(self.max_transfer_bytes));
            self.pending.push_back(PendingBytes { source, bytes: Some(0..size), buffer_bytes });
        }
    }

    /// Returns the sources that have yet to be asked, in order.
    pub fn pending_sources(&self) -> impl Iterator<Item = usize> {
        self.pending.iter().map(|pending| pending.source)
    }

    pub fn has_requested_all_of(&self, span: usize) -> bool {
        self.pending.is_empty() || self.queued_spans > span + 1
    }

    /// Whether no more buffers will be needed, unless a source is replaced.
    pub fn has_requested_all(&self, span_count: usize) -> bool {
        self.pending.is_empty() && self.unanswered.is_empty() && self.queued_spans >= span_count
    }

    /// Discards what is queued of these sources, and of every span after `span`.
    pub fn give_up(&mut self, sources: &BTreeSet<usize>, span: usize) {
        let is_ahead = self.queued_spans > span + 1;
        self.pending.retain(|pending| !is_ahead && !sources.contains(&pending.source));
        self.unanswered.retain(|source| !is_ahead && !sources.contains(source));
        self.queued_spans = self.queued_spans.min(span + 1);
    }

    /// Queues the current span of the sources that replace those which have been given up.
    pub fn add_sources(&mut self, sources: &SourceSet, positions: Range<usize>, current_span: usize) {
        if self.queued_spans > current_span {
            self.queue_span(sources, positions, current_span, current_span);
        }
    }

    fn queue_next_span(&mut self, sources: &SourceSet, current_span: usize) {
        self.queued_spans += 1;
        self.queue_span(sources, 0..sources.iter().count(), self.queued_spans - 1, current_span);
    }

    fn queue_span(&mut self, sources: &SourceSet, positions: Range<usize>, span: usize, current_span: usize) {
        // A source without sizes needs two round trips, so it goes first.
        let has_sizes = |&source: &usize| sources[source].span_bytes.is_some();
        for source in positions.clone().filter(|it| !has_sizes(it)).chain(positions.filter(has_sizes)) {
            let state = &sources[source];
            match &state.span_bytes {
                _ if !state.is_in_use() || (state.is_read && span == current_span) => {}
                Some(sizes) => self.push_source(source, sizes[span]),
                None => {
                    let buffer_bytes = self.offer_bytes(state.source.runs.len());
                    self.pending.push_back(PendingBytes { source, bytes: None, buffer_bytes });
                    self.unanswered.insert(source);
                }
            }
        }
    }

    /// Returns the size of the buffer to offer a source that has this many runs. A source that will need several
    /// transfers is offered nothing, and so only answers with its size.
    fn offer_bytes(&self, runs: usize) -> u64 {
        let estimate = self.estimated_run_bytes * runs as f64;
        if estimate > self.max_transfer_bytes as f64 {
            return 0;
        }
        ((estimate * ESTIMATE_MARGIN) as u64).max(MIN_OFFER_BYTES).min(self.max_transfer_bytes)
    }
}
