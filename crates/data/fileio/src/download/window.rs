//! The queue of a scan's segments, which decides when each is requested and holds its blocks until they are read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewater_memory::{DownloadBudget, MemoryPool, MemoryReservation};
use tidewater_sys::{PageBuffer, align_up};
use tidewater_types::TaskError;

use super::concurrency::Concurrency;
use super::plan::PlannedSegment;
use super::spill::{SpillFile, SpilledBlock};
use crate::{DownloadSink, RemoteFile};

pub(super) const BLOCK_BYTES: u64 = 128 << 10;

/// Segments are numbered in the order in which they will be needed.
pub(super) type SegmentId = usize;

/// The downloads that run ahead of one scan. Clones share them.
#[derive(Clone)]
pub struct DownloadWindow(Arc<Window>);

struct Window {
    budget: DownloadBudget,
    memory: MemoryPool,
    queue: Mutex<Queue>,
    arrived: Condvar,
}

#[derive(Default)]
struct Queue {
    /// The segments that have unread bytes.
    segments: BTreeMap<SegmentId, Segment>,
    unrequested: BTreeSet<SegmentId>,
    next_id: SegmentId,
    /// The segments that are requested even if they will have to be spilled.
    urgent: Range<SegmentId>,
    requests: usize,
    /// Those whose responses have begun.
    receiving: usize,
    concurrency: Concurrency,
    /// The size of the blocks that have been requested and not yet read.
    outstanding_bytes: u64,
    turnover: Turnover,
    /// The bytes that readers wait for. Other arrivals do not wake them.
    awaited: Vec<(SegmentId, u64)>,
}

pub(super) struct Source {
    pub object: Arc<dyn RemoteFile>,
    pub spill: Arc<SpillFile>,
}

struct Segment {
    source: Arc<Source>,
    bytes: Range<u64>,
    unread: Vec<Range<u64>>,
    /// The blocks that have arrived and have unread bytes.
    blocks: Vec<Arc<Block>>,
    failure: Option<TaskError>,
}

struct Block {
    bytes: Range<u64>,
    data: BlockData,
}

enum BlockData {
    Memory(PageBuffer, #[expect(dead_code, reason = "held until dropped")] MemoryReservation),
    Spilled(SpilledBlock),
}

impl DownloadWindow {
    pub fn new(budget: DownloadBudget) -> Self {
        let memory = MemoryPool::new(budget.memory);
        Self(Arc::new(Window { budget, memory, queue: Mutex::default(), arrived: Condvar::new() }))
    }

    pub fn budget(&self) -> DownloadBudget {
        self.0.budget
    }

    /// Whether every segment has been requested, so that it is time to add the next file's.
    pub fn wants_more(&self) -> bool {
        self.0.queue.lock().unrequested.is_empty()
    }

    /// Returns the id of the first segment. The others follow it.
    pub(super) fn append(&self, source: Source, planned: Vec<PlannedSegment>) -> SegmentId {
        let source = Arc::new(source);
        let mut queue = self.0.queue.lock();
        let first = queue.next_id;
        queue.next_id += planned.len();
        for (PlannedSegment { bytes, parts, .. }, id) in planned.into_iter().zip(first..) {
            let source = source.clone();
            queue
                .segments
                .insert(id, Segment { source, bytes, unread: parts, blocks: Vec::new(), failure: None });
            queue.unrequested.insert(id);
        }
        self.request_more(&mut queue);
        first
    }

    /// Fills the start of `out` from one block, and returns the number of bytes, or `None` if the byte at `offset` was
    /// not expected to be read. The readers have reached the segments that are `needed`.
    pub(super) fn read(
        &self,
        id: SegmentId,
        needed: Range<SegmentId>,
        offset: u64,
        out: &mut [u8],
    ) -> Result<Option<usize>, TaskError> {
        let Some(block) = self.wait_for(id, needed, offset)? else { return Ok(None) };
        let count = out.len().min((block.bytes.end - offset) as usize);
        let within = (offset - block.bytes.start) as usize;
        match &block.data {
            BlockData::Memory(pages, _) => out[..count].copy_from_slice(&pages[within..][..count]),
            BlockData::Spilled(spilled) => spilled.read(within, &mut out[..count])?,
        }
        Ok(Some(count))
    }

    fn wait_for(
        &self,
        id: SegmentId,
        needed: Range<SegmentId>,
        offset: u64,
    ) -> Result<Option<Arc<Block>>, TaskError> {
        let mut queue = self.0.queue.lock();
        let reached = if queue.urgent.start == needed.start { queue.urgent.end } else { 0 };
        queue.urgent = needed.start..reached.max(needed.end + self.0.budget.min_requests_ahead);
        if queue.unrequested.contains(&id) {
            self.request(id, &mut queue);
        }
        self.request_more(&mut queue);
        loop {
            let is_expected = |segment: &&Segment| overlaps(&segment.unread, &(offset..offset + 1));
            let Some(segment) = queue.segments.get(&id).filter(is_expected) else { return Ok(None) };
            if let Some(block) = segment.blocks.iter().find(|block| block.bytes.contains(&offset)) {
                return Ok(Some(block.clone()));
            }
            segment.failure.clone().map_or(Ok(()), Err)?;
            queue.awaited.push((id, offset));
            // A download that falls silent fails by itself.
            self.0.arrived.wait(&mut queue);
        }
    }

    /// Records that a reader has moved past these bytes, and frees the blocks that no reader needs any more.
    pub(super) fn release(&self, id: SegmentId, bytes: &Range<u64>) {
        let queue = &mut *self.0.queue.lock();
        let Some(segment) = queue.segments.get_mut(&id) else { return };
        let before = segment.unread_block_bytes();
        for part in segment.unread.iter_mut().filter(|part| part.start < bytes.end && bytes.start < part.end)
        {
            part.start = bytes.end;
        }
        segment.unread.retain(|part| !part.is_empty());
        segment.blocks.retain(|block| overlaps(&segment.unread, &block.bytes));
        if !queue.unrequested.contains(&id) {
            let freed = before - segment.unread_block_bytes();
            queue.outstanding_bytes -= freed;
            queue.turnover.add(freed);
        }
        if segment.unread.is_empty() {
            queue.remove(id);
        }
    }

    pub(super) fn remove(&self, ids: impl Iterator<Item = SegmentId>) {
        let mut queue = self.0.queue.lock();
        ids.for_each(|id| queue.remove(id));
    }

    fn request_more(&self, queue: &mut MutexGuard<Queue>) {
        while let Some(id) = queue.next_to_request(self.0.budget) {
            self.request(id, queue);
        }
    }

    fn request(&self, id: SegmentId, queue: &mut MutexGuard<Queue>) {
        queue.unrequested.remove(&id);
        queue.requests += 1;
        queue.outstanding_bytes += queue.segments[&id].unread_block_bytes();
        let source = queue.segments[&id].source.clone();
        let bytes = queue.segments[&id].bytes.clone();
        let sink = SegmentSink {
            window: self.clone(),
            id,
            spill: source.spill.clone(),
            sent: Some(Instant::now()),
            block_began: Instant::now(),
            rest: bytes.clone(),
            pages: PageBuffer::empty(),
            filled: 0,
        };
        MutexGuard::unlocked(queue, || source.object.download(bytes, Box::new(sink)));
    }
}

impl Queue {
    fn next_to_request(&self, budget: DownloadBudget) -> Option<SegmentId> {
        let first =
            *self.unrequested.first().filter(|_| self.requests < self.concurrency.limit(budget.requests))?;
        // A request needs no memory until its response begins, and by then the readers will have freed some.
        let room = (budget.ahead_bytes as u64 + self.turnover.bytes().min(budget.ahead_bytes as u64))
            .saturating_sub(self.outstanding_bytes);
        let fits = self.segments[&first].unread_block_bytes() <= room;
        self.unrequested.range(self.urgent.clone()).next().copied().or(fits.then_some(first))
    }

    fn remove(&mut self, id: SegmentId) {
        if let Some(segment) = self.segments.remove(&id)
            && !self.unrequested.remove(&id)
        {
            self.outstanding_bytes -= segment.unread_block_bytes();
        }
    }
}

impl Segment {
    fn unread_block_bytes(&self) -> u64 {
        let blocks =
            self.bytes.clone().step_by(BLOCK_BYTES as usize).map(|start| first_block(start..self.bytes.end));
        blocks
            .filter(|block| overlaps(&self.unread, block))
            .map(|block| align_up(block.end - block.start))
            .sum()
    }
}

fn first_block(bytes: Range<u64>) -> Range<u64> {
    bytes.start..bytes.end.min(bytes.start + BLOCK_BYTES)
}

/// `parts` are ascending.
fn overlaps(parts: &[Range<u64>], bytes: &Range<u64>) -> bool {
    parts
        .get(parts.partition_point(|part| part.end <= bytes.start))
        .is_some_and(|part| part.start < bytes.end)
}

/// Estimates how many bytes the readers free during the latency of one request.
#[derive(Default)]
struct Turnover {
    /// The shortest wait for a response so far.
    latency: Option<Duration>,
    /// A sum of freed bytes that decays with that latency as its time constant, and when it had this value.
    sum: Option<(u64, Instant)>,
}

impl Turnover {
    fn bytes(&self) -> u64 {
        let Some(((sum, at), latency)) = self.sum.zip(self.latency) else { return 0 };
        (sum as f64 * (-at.elapsed().div_duration_f64(latency)).exp()) as u64
    }

    fn add(&mut self, freed: u64) {
        self.sum = Some((self.bytes() + freed, Instant::now()));
    }

    fn observe_latency(&mut self, latency: Duration) {
        self.latency = Some(self.latency.map_or(latency, |shortest| shortest.min(latency)));
    }
}

/// Cuts a segment's response into blocks.
struct SegmentSink {
    window: DownloadWindow,
    id: SegmentId,
    spill: Arc<SpillFile>,
    /// When the request was sent, until its response begins.
    sent: Option<Instant>,
    block_began: Instant,
    /// The bytes from the start of the current block to the end of the segment.
    rest: Range<u64>,
    pages: PageBuffer,
    filled: usize,
}

impl SegmentSink {
    fn store(&self, bytes: Range<u64>, pages: PageBuffer) -> Result<(), TaskError> {
        let Window { memory, queue, arrived, .. } = &*self.window.0;
        let data = match memory.try_reserve(pages.len()) {
            Some(reserved) => BlockData::Memory(pages, reserved),
            None => BlockData::Spilled(self.spill.write(&pages)?),
        };
        let mut queue = queue.lock();
        if queue.awaited.iter().any(|(id, offset)| *id == self.id && bytes.contains(offset)) {
            queue.awaited.clear();
            arrived.notify_all();
        }
        let segment = queue.segments.get_mut(&self.id).ok_or(TaskError::Cancelled)?;
        if overlaps(&segment.unread, &bytes) {
            segment.blocks.push(Arc::new(Block { bytes, data }));
        }
        let receiving = queue.receiving;
        queue.concurrency.observe_block(self.block_began.elapsed(), receiving);
        self.window.request_more(&mut queue);
        Ok(())
    }
}

impl DownloadSink for SegmentSink {
    fn receive(&mut self, mut bytes: &[u8]) -> Result<(), TaskError> {
        if let Some(sent) = self.sent.take() {
            let mut queue = self.window.0.queue.lock();
            queue.turnover.observe_latency(sent.elapsed());
            queue.receiving += 1;
            self.block_began = Instant::now();
        }
        while !bytes.is_empty() {
            let block = first_block(self.rest.clone());
            let length = (block.end - block.start) as usize;
            assert!(length > 0, "a download has no more bytes than were asked for");
            if self.filled == 0 {
                self.pages = PageBuffer::new(length);
            }
            let part = bytes.split_off(..bytes.len().min(length - self.filled)).expect("within the bytes");
            self.pages[self.filled..][..part.len()].copy_from_slice(part);
            self.filled += part.len();
            if self.filled == length {
                (self.filled, self.rest.start) = (0, block.end);
                let pages = std::mem::replace(&mut self.pages, PageBuffer::empty());
                self.store(block, pages)?;
                self.block_began = Instant::now();
            }
        }
        Ok(())
    }

    fn finish(self: Box<Self>, outcome: Result<(), TaskError>) {
        let mut queue = self.window.0.queue.lock();
        queue.requests -= 1;
        queue.receiving -= usize::from(self.sent.is_none());
        if let (Some(segment), Err(failure)) = (queue.segments.get_mut(&self.id), outcome) {
            segment.failure = Some(failure);
            self.window.0.arrived.notify_all();
        }
        self.window.request_more(&mut queue);
    }
}
