//! One bucket's blocks from many runs, as an append-only log whose start is on disk and whose end is in memory.
//!
//! A byte keeps its position in the log when it is evicted. So a reader holds only positions, and pins no memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use tidewater_memory::RunBudget;
use tidewater_sys::{PAGE_BYTES, Page, PagePool, prefetch_to_l2};

use crate::file::RunFile;

const CACHE_LINE_BYTES: usize = 64;
const PAGE: u64 = PAGE_BYTES as u64;

#[derive(Debug, Default)]
pub(crate) struct BucketLog {
    /// Which run each part of the log belongs to, in order.
    segments: Vec<LogSegment>,
    length: u64,
    /// The evicted prefix of the log, in order.
    evicted: Vec<EvictedExtent>,
    /// The rest of the log. A page starts at a multiple of its size, so the first may be partly evicted.
    pages: VecDeque<Page>,
    /// The end of the furthest bytes that a reader has taken from memory.
    served: u64,
    /// How many segments it had then.
    segments_when_served: usize,
}

/// Consecutive bytes of one run.
#[derive(Clone, Copy, Debug)]
struct LogSegment {
    /// The run's number, and perhaps [`LogSegment::CONTINUES`].
    tag: u32,
    bytes: u32,
}

impl LogSegment {
    /// Marks a segment that may start inside a block that the same run's previous segment began.
    const CONTINUES: u32 = 1 << 31;

    fn run(self) -> u32 {
        self.tag & !Self::CONTINUES
    }
}

// The rest of the allowance is for the extents, and for the vectors' spare room.
const _: () = assert!(2 * size_of::<LogSegment>() <= RunBudget::INDEX_BYTES_PER_BLOCK);

/// A part of the log that is on disk. It starts where the previous extent ends.
#[derive(Debug)]
struct EvictedExtent {
    end: u64,
    file: Arc<RunFile>,
    file_offset: u64,
}

impl BucketLog {
    /// Appends as many bytes as there are free pages for, and returns their number. With `continues`, readers
    /// get the bytes directly after those that this run last appended, whatever other runs have appended
    /// meanwhile.
    pub fn append(&mut self, pool: &PagePool, run: u32, bytes: &[u8], continues: bool) -> usize {
        let mut taken = 0;
        while taken < bytes.len() {
            let at = (self.length % PAGE) as usize;
            if at == 0 || self.pages.is_empty() {
                let Some(page) = pool.allocate() else { break };
                self.pages.push_back(page);
            }
            let count = (PAGE_BYTES - at).min(bytes.len() - taken);
            let page = self.pages.back_mut().expect("a page with room");
            pool.bytes_mut(page)[at..][..count].copy_from_slice(&bytes[taken..][..count]);
            taken += count;
            self.length += count as u64;
        }
        match self.segments.last_mut() {
            _ if taken == 0 => {}
            Some(last) if continues && last.run() == run => last.bytes += taken as u32,
            _ => {
                let tag = if continues { run | LogSegment::CONTINUES } else { run };
                push_with_slow_growth(&mut self.segments, LogSegment { tag, bytes: taken as u32 });
            }
        }
        taken
    }

    /// The positions of the bytes of those runs for which `select` gives a key, each with that key. They are in the
    /// log's order, except that no block is interrupted. The order never changes once those runs are complete.
    pub fn find(&self, select: impl Fn(u32) -> Option<usize>) -> Vec<(usize, Range<u64>)> {
        let mut found: Vec<(usize, Range<u64>)> = Vec::new();
        let mut end = 0;
        for segment in &self.segments {
            let start = end;
            end += u64::from(segment.bytes);
            let Some(key) = select(segment.run()) else { continue };
            let continued = match segment.tag & LogSegment::CONTINUES {
                0 => None,
                _ => found.iter().rposition(|(earlier, _)| *earlier == key),
            };
            found.insert(continued.map_or(found.len(), |at| at + 1), (key, start..end));
        }
        found
    }

    /// The positions of the bytes that are in memory.
    pub fn resident(&self) -> Range<u64> {
        self.evicted.last().map_or(0, |extent| extent.end)..self.length
    }

    /// Returns the prefix of the resident bytes that readers have already been served.
    pub fn served(&self) -> Range<u64> {
        let start = self.resident().start;
        start..self.served.max(start)
    }

    pub fn mark_served(&mut self, end: u64) {
        self.served = self.served.max(end);
        self.segments_when_served = self.segments.len();
    }

    /// If it has grown since it was read, returns a number that is greater the later that was. It is zero otherwise.
    pub fn last_turn(&self) -> usize {
        if self.segments.len() > self.segments_when_served { self.segments_when_served } else { 0 }
    }

    /// Returns the file and offsets of the first evicted part of `bytes`, or `None` if all of `bytes` are in
    /// memory.
    pub fn on_disk(&self, bytes: &Range<u64>) -> Option<(Arc<RunFile>, Range<u64>)> {
        let at = self.evicted.partition_point(|extent| extent.end <= bytes.start);
        let extent = self.evicted.get(at)?;
        let extent_start = at.checked_sub(1).map_or(0, |before| self.evicted[before].end);
        let offset = |position: u64| extent.file_offset + position - extent_start;
        Some((extent.file.clone(), offset(bytes.start)..offset(bytes.end.min(extent.end))))
    }

    /// Fills `buffer` with resident bytes, from position `start`.
    pub fn copy(&self, pool: &PagePool, start: u64, mut buffer: &mut [u8]) {
        let resident = self.resident();
        assert!(resident.start <= start && start + buffer.len() as u64 <= resident.end);
        let mut at = (start % PAGE) as usize;
        let mut pages = self.pages.range((start / PAGE - resident.start / PAGE) as usize..).peekable();
        while !buffer.is_empty() {
            let count = (PAGE_BYTES - at).min(buffer.len());
            let page = pool.bytes(pages.next().expect("a page for every resident byte"));
            // The pages are scattered, so the processor cannot foresee the next one.
            if let Some(next) = pages.peek() {
                let next = pool.bytes(next);
                (0..PAGE_BYTES.min(buffer.len() - count))
                    .step_by(CACHE_LINE_BYTES)
                    .for_each(|at| prefetch_to_l2(next, at));
            }
            buffer.split_off_mut(..count).expect("within the buffer").copy_from_slice(&page[at..][..count]);
            at = 0;
        }
    }

    /// Records that the resident bytes before position `end` have been written to a file, and frees their pages.
    pub fn mark_evicted(&mut self, pool: &PagePool, end: u64, file: Arc<RunFile>, file_offset: u64) {
        let start = self.resident().start;
        assert!(start < end && end <= self.length);
        let pages = if end == self.length { self.pages.len() } else { (end / PAGE - start / PAGE) as usize };
        pool.free(self.pages.drain(..pages));
        self.pages.shrink_to_fit();
        push_with_slow_growth(&mut self.evicted, EvictedExtent { end, file, file_offset });
    }

    pub fn pages_mut(&mut self) -> &mut VecDeque<Page> {
        &mut self.pages
    }
}

/// Grows a vector by a quarter at a time, where it would otherwise double.
fn push_with_slow_growth<T>(items: &mut Vec<T>, item: T) {
    if items.len() == items.capacity() {
        items.reserve_exact(items.len() / 4 + 1);
    }
    items.push(item);
}
