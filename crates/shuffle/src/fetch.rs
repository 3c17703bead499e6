//! Fetching one task's input from all its sources, ahead of the task.
//!
//! The task reads one *span* of buckets after another. What one source holds of one span is cut into
//! transfers that fit the task's buffers. They are requested in order, as buffers come free, but within
//! a span they are delivered as they arrive, so one slow source does not hold up the others. The
//! exception is a source's later transfers: a cut may fall inside a block, so they follow its first.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use tidewater_machine::{Cancel, SharedSlice};
use tidewater_model::{ByteCount, TaskError, TaskStats, WorkerId};
use tidewater_net::{PATIENCE, Service};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::buffers::BufferPool;
use crate::protocol::{Lost, MAX_MESSAGE_BYTES, Piece, Request, Selection};
use crate::{MAX_REQUESTS_IN_FLIGHT, MapOutputStats, Shuffle, with_disk_timeout};

const MAX_TRANSFER_BYTES: usize = 4 << 20;
/// One transfer is in use while at least two more are in flight.
const MIN_TRANSFERS_IN_MEMORY: usize = 3;
/// Bounds the bookkeeping when transfers are tiny.
const MAX_UNDELIVERED: usize = 4 * MAX_REQUESTS_IN_FLIGHT;

/// Consecutive bytes of what one worker holds of a span.
pub struct Transfer {
    pub holder: WorkerId,
    /// The runs that the bytes come from, in order.
    pub pieces: Vec<Piece>,
    pub data: SharedSlice,
    /// If not, the last piece is continued by the next transfer.
    pub is_last_of_source: bool,
}

/// A transfer that has not been delivered yet.
#[derive(Clone, Debug)]
struct Part {
    source: usize,
    bytes: Range<u64>,
    is_last_of_source: bool,
    /// The size of the largest part from this source and span, so that each can reuse the last one's buffer.
    buffer_bytes: usize,
}

/// Identifies a part, and sorts in the order of the requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct PartId {
    span: usize,
    source: usize,
    offset: u64,
}

pub struct Fetcher {
    shuffle: Shuffle,
    cancel: Cancel,
    stats: Arc<MapOutputStats>,
    spans: Vec<Range<u32>>,
    max_transfer_bytes: u64,
    pool: BufferPool,
    /// The parts of span `listed_spans - 1` that have not been requested.
    unrequested: VecDeque<Part>,
    listed_spans: usize,
    permits: Arc<Semaphore>,
    in_flight: JoinSet<(PartId, Result<Transfer, TaskError>)>,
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
    pub fn fetch(
        &self,
        stats: Arc<MapOutputStats>,
        spans: Vec<Range<u32>>,
        memory: SharedSlice,
        cancel: &Cancel,
    ) -> Fetcher {
        let mut fetcher = Fetcher {
            shuffle: self.clone(),
            cancel: cancel.clone(),
            stats,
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

    async fn read_local(
        &self,
        selection: Selection,
        bytes: Range<u64>,
        buffer: &mut [u8],
    ) -> Result<Result<Vec<Piece>, Lost>, TaskError> {
        with_disk_timeout(async {
            let (pieces, unread) = self.runs.clone().locate(selection, bytes).await?;
            self.runs.read_into(unread, buffer).await.map(|()| pieces)
        })
        .await
    }

    async fn read_remote(
        &self,
        holder: WorkerId,
        request: &Request,
        buffer: &mut [u8],
    ) -> Result<Result<Vec<Piece>, Lost>, TaskError> {
        let mut connection = self.dialer.call(holder, Service::Shuffle, request).await?;
        let pieces = match connection.receive_message::<Result<Vec<Piece>, Lost>>(MAX_MESSAGE_BYTES).await? {
            Ok(pieces) if total_bytes(&pieces) == buffer.len() as u64 => pieces,
            refused_or_wrong => return Ok(refused_or_wrong),
        };
        if connection.receive_some(buffer, PATIENCE).await? < buffer.len() {
            return Err(TaskError::Peer {
                peer: holder,
                detail: format!("it made no progress in {PATIENCE:?}"),
            });
        }
        let outcome: Result<(), Lost> = connection.receive_message(MAX_MESSAGE_BYTES).await?;
        self.dialer.release(connection);
        Ok(outcome.map(|()| pieces))
    }

    async fn transfer(
        self,
        holder: WorkerId,
        selection: Selection,
        part: Part,
        mut data: SharedSlice,
    ) -> Result<Transfer, TaskError> {
        let size = part.bytes.end - part.bytes.start;
        let buffer = &mut data[..size as usize];
        let pieces = if holder == self.dialer.me() {
            self.read_local(selection, part.bytes, buffer).await?
        } else {
            self.read_remote(holder, &Request::Transfer(selection, part.bytes), buffer).await?
        };
        let pieces = pieces.map_err(|lost| lost.on(holder))?;
        if total_bytes(&pieces) != size {
            let detail = "it sent a different number of bytes than it had described".into();
            return Err(TaskError::Peer { peer: holder, detail });
        }
        Ok(Transfer { holder, pieces, data, is_last_of_source: part.is_last_of_source })
    }
}

fn total_bytes(pieces: &[Piece]) -> u64 {
    pieces.iter().fold(0, |sum, piece| sum.saturating_add(piece.bytes))
}

impl Fetcher {
    /// Releases the last transfer's buffer, and waits for another transfer of the current span. When the
    /// span has no more it returns `None` once, and then goes on to the next span.
    pub fn next(&mut self, stats: &mut TaskStats) -> Result<Option<&Transfer>, TaskError> {
        if let Some(transfer) = self.delivered.take() {
            self.pool.release(transfer.data);
        }
        loop {
            self.request_more();
            while let Some(arrived) = self.in_flight.try_join_next() {
                self.record(arrived.ok())?;
            }
            if let Some((id, transfer)) = self.take_deliverable() {
                let size = total_bytes(&transfer.pieces);
                self.continuation =
                    (!transfer.is_last_of_source).then(|| PartId { offset: id.offset + size, ..id });
                if transfer.holder != self.shuffle.dialer.me() {
                    stats.count_transfer(ByteCount(size));
                }
                return Ok(Some(self.delivered.insert(transfer)));
            }
            if self.is_span_complete() {
                self.current_span += 1;
                return Ok(None);
            }
            let arrived = self.shuffle.block_on(self.in_flight.join_next(), &self.cancel)?;
            self.record(arrived.expect("an incomplete span has a transfer in flight").ok())?;
        }
    }

    /// `None` means that the runtime is shutting down.
    fn record(&mut self, arrived: Option<(PartId, Result<Transfer, TaskError>)>) -> Result<(), TaskError> {
        let (id, transfer) = arrived.ok_or(TaskError::Cancelled)?;
        self.requested.insert(id, Some(transfer?));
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
        for (source, size) in self.stats.bytes_by_source(&self.spans[self.listed_spans]).enumerate() {
            let count = size.div_ceil(self.max_transfer_bytes);
            self.unrequested.extend((0..count).map(|part| Part {
                source,
                bytes: size * part / count..size * (part + 1) / count,
                is_last_of_source: part + 1 == count,
                buffer_bytes: size.div_ceil(count) as usize,
            }));
        }
        self.listed_spans += 1;
    }

    fn request(&mut self, part: Part, buffer: SharedSlice) {
        let id = PartId { span: self.listed_spans - 1, source: part.source, offset: part.bytes.start };
        let (holder, selection) = self.stats.selection(part.source, self.spans[id.span].clone());
        let transfer = self.shuffle.clone().transfer(holder, selection, part, buffer);
        let permits = self.permits.clone();
        let request = async move {
            let _permit = permits.acquire().await;
            (id, transfer.await)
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
