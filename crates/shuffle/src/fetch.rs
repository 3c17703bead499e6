//! Fetching one task's input from all its sources, ahead of the task.
//!
//! The task reads one *span* of buckets after another. What one source holds of one span is cut into
//! transfers that fit the task's buffers. They are requested in order, as buffers come free, but within
//! a span they are delivered as they arrive, so one slow source does not hold up the others. The
//! exception is a source's later transfers: a cut may fall inside a block, so they follow its first.
//!
//! A task that reads all its buckets as one span has no use for their sizes, and asking for them would
//! double its requests. So it offers each source a buffer of an estimated size. A source that holds more
//! answers with its size instead, and is asked again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use tidewater_machine::{Cancel, SharedSlice};
use tidewater_model::{ByteCount, Coverage, Ranges, Task, TaskError, TaskStats, WorkerId};
use tokio::sync::Semaphore;
use tokio::task::{JoinError, JoinSet};

use crate::buffers::BufferPool;
use crate::protocol::{Extent, Header, Piece};
use crate::sources::{Sources, check_coverage, join_coverage};
use crate::{MAX_REQUESTS_IN_FLIGHT, MapOutputStats, Shuffle};

const MAX_TRANSFER_BYTES: usize = 4 << 20;
/// One transfer is in use while at least two more are in flight.
const MIN_TRANSFERS_IN_MEMORY: usize = 3;
/// Bounds the bookkeeping when transfers are tiny.
const MAX_UNDELIVERED: usize = 4 * MAX_REQUESTS_IN_FLIGHT;
/// Runs differ in size, so a source is offered this much more than the mean run would need.
const ESTIMATE_MARGIN: f64 = 1.5;
const MIN_OFFER_BYTES: u64 = 16 << 10;

/// Consecutive bytes of what one worker holds of a span.
pub struct Transfer {
    pub holder: WorkerId,
    /// The runs that the bytes come from, in order.
    pub pieces: Vec<Piece>,
    pub data: SharedSlice,
    /// If not, the last piece is continued by the next transfer.
    pub is_last_of_source: bool,
}

/// A transfer that has not been requested yet.
struct Part {
    source: usize,
    extent: Extent,
    /// The same for all parts from one source and span, so that each can reuse the last one's buffer.
    buffer_bytes: usize,
}

/// Identifies a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct PartId {
    span: usize,
    source: usize,
    offset: u64,
}

struct Response {
    id: PartId,
    extent: Extent,
    header: Header,
    data: SharedSlice,
}

/// What is known of the sources' sizes before anything is fetched.
enum Sizes {
    Described(Arc<MapOutputStats>),
    /// The coverage is then checked at the end, from what came with each source's data.
    Estimated {
        bytes_per_run: f64,
        ranges: Ranges,
        wanted: Coverage,
        found: Vec<Coverage>,
    },
}

pub struct Fetcher {
    shuffle: Shuffle,
    cancel: Cancel,
    sources: Sources,
    sizes: Sizes,
    spans: Vec<Range<u32>>,
    max_transfer_bytes: u64,
    pool: BufferPool,
    /// The parts of span `listed_spans - 1` that have not been requested.
    unrequested: VecDeque<Part>,
    listed_spans: usize,
    permits: Arc<Semaphore>,
    in_flight: JoinSet<Result<Response, TaskError>>,
    /// Every part that has been requested and not delivered, with its data once that has arrived.
    requested: BTreeMap<PartId, Option<Transfer>>,
    current_span: usize,
    /// The part that must be delivered next, because it continues the last one.
    continuation: Option<PartId>,
    /// The transfer that the task is reading.
    delivered: Option<Transfer>,
}

impl Shuffle {
    /// Starts fetching `spans` into `memory`. The task must then read them in that order.
    pub fn fetch_spans(
        &self,
        stats: Arc<MapOutputStats>,
        spans: Vec<Range<u32>>,
        memory: SharedSlice,
        cancel: &Cancel,
    ) -> Fetcher {
        Fetcher::start(self, stats.sources().clone(), Sizes::Described(stats), spans, memory, cancel)
    }

    /// Starts fetching `buckets` as one span, usually with one request to each source.
    pub fn fetch_all(
        &self,
        task: &Task,
        buckets: Range<u32>,
        memory: SharedSlice,
        cancel: &Cancel,
    ) -> Fetcher {
        let runs: usize = task.sources.iter().map(|source| source.runs.len()).sum();
        let sizes = Sizes::Estimated {
            bytes_per_run: task.input_bytes.0 as f64 / runs.max(1) as f64,
            ranges: task.ranges,
            wanted: task.covers.clone(),
            found: Vec::new(),
        };
        Fetcher::start(self, Sources::of(task), sizes, vec![buckets], memory, cancel)
    }
}

impl Fetcher {
    fn start(
        shuffle: &Shuffle,
        sources: Sources,
        sizes: Sizes,
        spans: Vec<Range<u32>>,
        memory: SharedSlice,
        cancel: &Cancel,
    ) -> Self {
        let mut fetcher = Self {
            shuffle: shuffle.clone(),
            cancel: cancel.clone(),
            sources,
            sizes,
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
        };
        fetcher.request_more();
        fetcher
    }

    /// Releases the last transfer's buffer, and waits for another transfer of the current span. When the
    /// span has no more it returns `None` once, and then goes on to the next span.
    pub fn next(&mut self, stats: &mut TaskStats) -> Result<Option<&Transfer>, TaskError> {
        if let Some(transfer) = self.delivered.take() {
            self.pool.release(transfer.data);
        }
        loop {
            while let Some(response) = self.in_flight.try_join_next() {
                self.record(response, stats)?;
            }
            self.request_more();
            if let Some((id, transfer)) = self.take_deliverable() {
                let offset = id.offset + transfer.pieces.iter().map(|piece| piece.bytes).sum::<u64>();
                self.continuation = (!transfer.is_last_of_source).then_some(PartId { offset, ..id });
                return Ok(Some(self.delivered.insert(transfer)));
            }
            if self.is_span_complete() {
                self.current_span += 1;
                return self.covers().map(|_| None);
            }
            let response = self.shuffle.block_on(self.in_flight.join_next(), &self.cancel)?;
            self.record(response.expect("an incomplete span has a request in flight"), stats)?;
        }
    }

    /// What the runs themselves say that they cover. It is an error if that is not what the task should read.
    pub fn covers(&self) -> Result<&Coverage, TaskError> {
        match &self.sizes {
            Sizes::Described(stats) => Ok(stats.covers()),
            Sizes::Estimated { ranges, wanted, found, .. } => {
                check_coverage(*ranges, &join_coverage(*ranges, found)?, wanted).map(|()| wanted)
            }
        }
    }

    fn record(
        &mut self,
        response: Result<Result<Response, TaskError>, JoinError>,
        stats: &mut TaskStats,
    ) -> Result<(), TaskError> {
        // A request ends early only when the runtime is shutting down.
        let Response { id, extent, header, mut data } = response.unwrap_or(Err(TaskError::Cancelled))?;
        let body_bytes = header.body_bytes();
        let holder = self.sources.get(id.source).holder;
        if holder != self.shuffle.dialer.me() {
            stats.count_transfer(ByteCount(body_bytes));
        }
        if let Sizes::Estimated { found, .. } = &mut self.sizes {
            found.extend(header.covers);
        }
        if matches!(extent, Extent::AllIfAtMost(_)) {
            self.pool.release(data.split_off(body_bytes as usize));
            if body_bytes == 0 {
                self.requested.remove(&id);
                self.list_parts(id.source, header.selection_bytes);
                return Ok(());
            }
        }
        let is_last_of_source = id.offset + body_bytes == header.selection_bytes;
        self.requested.insert(id, Some(Transfer { holder, pieces: header.pieces, data, is_last_of_source }));
        Ok(())
    }

    fn take_deliverable(&mut self) -> Option<(PartId, Transfer)> {
        let is_deliverable = |id: &PartId| match self.continuation {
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
            let Some(buffer) =
                self.unrequested.front().and_then(|part| self.pool.allocate(part.buffer_bytes))
            else {
                return;
            };
            let part = self.unrequested.pop_front().expect("its buffer was just allocated");
            self.request(part, buffer);
        }
    }

    fn list_next_span(&mut self) {
        let span = self.spans[self.listed_spans].clone();
        self.listed_spans += 1;
        for source in 0..self.sources.len() {
            match &self.sizes {
                Sizes::Described(stats) => self.list_parts(source, stats.bytes_from(source, &span)),
                Sizes::Estimated { bytes_per_run, .. } => {
                    let estimate = bytes_per_run * self.sources.get(source).runs.len() as f64;
                    let offer = ((estimate * ESTIMATE_MARGIN) as u64).max(MIN_OFFER_BYTES);
                    // A source that will need several transfers is only asked for its size.
                    let is_hopeless = estimate > self.max_transfer_bytes as f64;
                    let offer = if is_hopeless { 0 } else { offer.min(self.max_transfer_bytes) };
                    let extent = Extent::AllIfAtMost(offer);
                    self.unrequested.push_back(Part { source, extent, buffer_bytes: offer as usize });
                }
            }
        }
    }

    fn list_parts(&mut self, source: usize, size: u64) {
        let count = size.div_ceil(self.max_transfer_bytes);
        self.unrequested.extend((0..count).map(|part| Part {
            source,
            extent: Extent::Bytes(size * part / count..size * (part + 1) / count),
            buffer_bytes: size.div_ceil(count) as usize,
        }));
    }

    fn request(&mut self, Part { source, extent, .. }: Part, mut data: SharedSlice) {
        let id = PartId { span: self.listed_spans - 1, source, offset: extent.start() };
        let holder = self.sources.get(source).holder;
        let selection = self.sources.selection(source, self.spans[id.span].clone());
        let shuffle = self.shuffle.clone();
        let permits = self.permits.clone();
        let request = async move {
            let _permit = permits.acquire().await;
            let header = shuffle.transfer(holder, selection, extent.clone(), &mut data).await?;
            Ok(Response { id, extent, header, data })
        };
        self.in_flight.spawn_on(request, &self.shuffle.runtime);
        self.requested.insert(id, None);
    }
}

impl Drop for Fetcher {
    /// Waits for the requests to stop, because their buffers are about to be used for another task.
    fn drop(&mut self) {
        self.shuffle.runtime.block_on(self.in_flight.shutdown());
    }
}
