//! Reads an S3 object at the network's speed with little memory, by staging it on the local disk.
//!
//! Each S3 request has a latency of tens of milliseconds, so requests must be large and concurrent. A range reader
//! has too little memory for either. So the ranges that a slice will read are divided into large *segments*, a few
//! threads download the next segments into a temporary file, and the readers read that file. A segment's slot in the
//! file is reused once the whole segment has been read. Each page of the file is verified against a checksum in
//! memory. A mismatch fails the attempt, and the task is retried.
//!
//! Bytes that are in no segment are read directly from the object, so staging never changes what is read.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::thread;

use parking_lot::{Condvar, Mutex};
use tidewater_fileio::{ReadAt, ScanMemory};
use tidewater_s3::S3Object;
use tidewater_sys::{ALIGN, BlockChecksums, DirectFile, PageBuffer, align_down, align_up, spawn_thread};
use tidewater_types::TaskError;

/// Each thread has a connection and a buffer, for which the planner leaves memory.
const THREADS: usize = 6;
const BUFFER_BYTES: usize = 256 << 10;
/// Downloading a gap of this size takes less time than another request.
const MAX_COALESCE_GAP: u64 = 512 << 10;
const MIN_SEGMENT_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
struct FetchPolicy {
    /// The most that one request fetches.
    segment_bytes: u64,
    /// The number of segments to download ahead of the one that is being read.
    ahead: usize,
}

impl FetchPolicy {
    const FULL_SCAN: Self = Self { segment_bytes: 4 << 20, ahead: THREADS };
    /// The policy for a reader that stops after the first rows.
    const SAMPLING: Self = Self { segment_bytes: MIN_SEGMENT_BYTES, ahead: 0 };
}

pub(crate) struct StagedObject(Arc<ObjectStager>);

struct ObjectStager {
    object: S3Object,
    file: DirectFile,
    checksums: BlockChecksums,
    policy: FetchPolicy,
    state: Mutex<StagingState>,
    segment_fetched: Condvar,
    /// Serializes reads, so that a segment's slot is never reused while it is being read.
    reading: Mutex<()>,
}

#[derive(Default)]
struct StagingState {
    /// The segments in file order. Each starts at a page boundary, and ends at one or at the end of the object.
    segments: Vec<StagedSegment>,
    queue: VecDeque<usize>,
    free_slots: Vec<u64>,
    file_size: u64,
    threads: usize,
    /// The first failure, which every later read returns.
    failure: Option<TaskError>,
}

struct StagedSegment {
    bytes: Range<u64>,
    /// The bytes of it that the readers have yet to read.
    unread: u64,
    state: SegmentState,
}

#[derive(Clone, PartialEq)]
enum SegmentState {
    Remote,
    Fetching,
    /// The segment is at this offset of the temporary file, and its pages have these checksums.
    Staged(u64, Arc<[u64]>),
    Consumed,
}

impl StagedObject {
    /// `wanted` has each range as often as it will be read. Nothing is fetched before the first read.
    pub fn new(object: S3Object, wanted: Vec<Range<u64>>, budget: &ScanMemory) -> Result<Self, TaskError> {
        let file = tempfile::tempfile_in(&budget.spill_dir);
        let file = file
            .and_then(|file| DirectFile::reopen(file, budget.may_use_page_cache()))
            .map_err(disk_error)?;
        let policy = if budget.reads_to_end { FetchPolicy::FULL_SCAN } else { FetchPolicy::SAMPLING };
        // One connection is slower than several, so even a small slice is divided among the threads.
        let share = wanted.iter().map(|range| range.end - range.start).sum::<u64>() / THREADS as u64;
        let segments = plan_segments(
            wanted,
            object.size,
            align_up(share).clamp(MIN_SEGMENT_BYTES, policy.segment_bytes),
        );
        let state = Mutex::new(StagingState { segments, ..StagingState::default() });
        let checksums = BlockChecksums::for_new_file();
        Ok(Self(Arc::new(ObjectStager {
            object,
            file,
            checksums,
            policy,
            state,
            segment_fetched: Condvar::new(),
            reading: Mutex::new(()),
        })))
    }

    /// Reads as many of these bytes as one segment holds, and returns the offset at which it stopped. `buffer` starts
    /// with the page of the first byte.
    fn read_some(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<u64, TaskError> {
        let mut state = self.0.state.lock();
        let index = state.segments.partition_point(|segment| segment.bytes.end <= bytes.start);
        let is_held = |segment: &&StagedSegment| {
            segment.bytes.start <= bytes.start && segment.state != SegmentState::Consumed
        };
        let Some(segment) = state.segments.get(index).filter(is_held).map(|segment| segment.bytes.clone())
        else {
            drop(state);
            self.0.object.read(bytes.start, &mut buffer[DirectFile::position_in_buffer(&bytes)])?;
            return Ok(bytes.end);
        };
        self.request(index, &mut state)?;
        // This wait is bounded, because every download has a timeout and this segment is the next to start.
        let (slot_offset, checksums) = loop {
            match (&state.failure, &state.segments[index].state) {
                (Some(failure), _) => return Err(failure.clone()),
                (None, SegmentState::Staged(slot_offset, checksums)) => {
                    break (*slot_offset, checksums.clone());
                }
                (None, _) => self.0.segment_fetched.wait(&mut state),
            }
        };
        drop(state);
        let end = bytes.end.min(segment.end);
        let pages = align_down(bytes.start) - segment.start..align_up(end) - segment.start;
        self.0.read_verified(slot_offset, pages, &checksums, buffer).map_err(disk_error)?;
        let mut state = self.0.state.lock();
        let segment = &mut state.segments[index];
        segment.unread = segment.unread.saturating_sub(end - bytes.start);
        if segment.unread == 0 {
            segment.state = SegmentState::Consumed;
            state.free_slots.push(slot_offset);
        }
        Ok(end)
    }

    /// Moves a segment to the front of the queue, and appends the segments that follow it.
    fn request(&self, index: usize, state: &mut StagingState) -> Result<(), TaskError> {
        for next in index..state.segments.len().min(index + 1 + self.0.policy.ahead) {
            if state.segments[next].state == SegmentState::Remote {
                state.segments[next].state = SegmentState::Fetching;
                state.queue.push_back(next);
            }
        }
        if let Some(position) = state.queue.iter().position(|&queued| queued == index) {
            state.queue.make_contiguous()[..=position].rotate_right(1);
        }
        for _ in 0..state.queue.len().min(THREADS - state.threads) {
            let shared = self.0.clone();
            let started =
                spawn_thread(thread::Builder::new().name("fetch".into()), move || shared.fetch_all());
            started.map_err(|error| TaskError::Local(format!("cannot start a thread: {error}")))?;
            state.threads += 1;
        }
        Ok(())
    }
}

impl ReadAt for StagedObject {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let _guard = self.0.reading.lock();
        let mut next = bytes.start;
        while next < bytes.end {
            let skipped = (align_down(next) - align_down(bytes.start)) as usize;
            next = self.read_some(next..bytes.end, &mut buffer[skipped..])?;
        }
        Ok(DirectFile::position_in_buffer(&bytes))
    }
}

impl Drop for StagedObject {
    fn drop(&mut self) {
        self.0.state.lock().failure = Some(TaskError::Cancelled);
    }
}

impl ObjectStager {
    fn fetch_all(&self) {
        let mut buffer = PageBuffer::new(BUFFER_BYTES);
        let mut state = self.state.lock();
        while state.failure.is_none()
            && let Some(index) = state.queue.pop_front()
        {
            let slot_offset = state.free_slots.pop().unwrap_or(state.file_size);
            state.file_size = state.file_size.max(slot_offset + self.policy.segment_bytes);
            let bytes = state.segments[index].bytes.clone();
            match parking_lot::MutexGuard::unlocked(&mut state, || {
                self.fetch(bytes, slot_offset, &mut buffer)
            }) {
                Ok(checksums) => state.segments[index].state = SegmentState::Staged(slot_offset, checksums),
                Err(failure) => _ = state.failure.get_or_insert(failure),
            }
            self.segment_fetched.notify_all();
        }
        state.threads -= 1;
    }

    /// Reads whole pages of the segment at `slot_offset`. `pages` is relative to the segment's start.
    fn read_verified(
        &self,
        slot_offset: u64,
        pages: Range<u64>,
        checksums: &[u64],
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let filled = self.file.read(slot_offset + pages.start..slot_offset + pages.end, buffer)?;
        for (offset, page) in pages.step_by(ALIGN).zip(buffer[filled].chunks(ALIGN)) {
            self.checksums.verify(slot_offset + offset, page, checksums[offset as usize / ALIGN])?;
        }
        Ok(())
    }

    /// Downloads a segment into its slot, and returns the checksums of its pages.
    fn fetch(
        &self,
        bytes: Range<u64>,
        mut slot_offset: u64,
        buffer: &mut [u8],
    ) -> Result<Arc<[u64]>, TaskError> {
        let mut checksums = Vec::new();
        let mut write = |pages: &[u8]| {
            let positions = (slot_offset..).step_by(ALIGN);
            checksums.extend(
                positions.zip(pages.chunks(ALIGN)).map(|(at, page)| self.checksums.compute(at, page)),
            );
            self.file.write_temporary(slot_offset, pages).map_err(disk_error)?;
            slot_offset += pages.len() as u64;
            Ok::<_, TaskError>(())
        };
        let mut filled = 0;
        self.object.read_streaming(bytes, |mut more| {
            while let Some(part) =
                more.split_off(..more.len().min(buffer.len() - filled)).filter(|it| !it.is_empty())
            {
                buffer[filled..][..part.len()].copy_from_slice(part);
                filled += part.len();
                if filled == buffer.len() {
                    write(buffer)?;
                    filled = 0;
                }
            }
            self.state.lock().failure.clone().map_or(Ok(()), Err)
        })?;
        write(&buffer[..align_up(filled as u64) as usize])?;
        Ok(checksums.into())
    }
}

fn plan_segments(mut wanted: Vec<Range<u64>>, size: u64, segment_bytes: u64) -> Vec<StagedSegment> {
    wanted.sort_by_key(|range| range.start);
    let mut coalesced: Vec<Range<u64>> = Vec::new();
    for range in &wanted {
        let start = align_down(range.start);
        let end = align_up(range.end).min(size);
        match coalesced.last_mut() {
            Some(last) if start <= last.end + MAX_COALESCE_GAP => last.end = last.end.max(end),
            _ => coalesced.push(start..end),
        }
    }
    let segments = coalesced.into_iter().flat_map(|Range { start, end }| {
        (start..end).step_by(segment_bytes as usize).map(move |start| start..end.min(start + segment_bytes))
    });
    let mut segments: Vec<_> =
        segments.map(|bytes| StagedSegment { bytes, unread: 0, state: SegmentState::Remote }).collect();
    for range in wanted {
        let first = segments.partition_point(|segment| segment.bytes.end <= range.start);
        for segment in segments[first..].iter_mut().take_while(|segment| segment.bytes.start < range.end) {
            segment.unread += range.end.min(segment.bytes.end) - range.start.max(segment.bytes.start);
        }
    }
    segments.retain(|segment| segment.unread > 0);
    segments
}

fn disk_error(error: io::Error) -> TaskError {
    TaskError::Local(format!("cannot keep input from S3 on this machine's disk: {error}"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn segments_hold_every_wanted_byte_on_whole_pages(wanted in prop::collection::vec((0u64..9 << 20, 1u64..3 << 20), 0..9)) {
            let size = (10 << 20) + 5;
            let wanted: Vec<_> = wanted.into_iter().map(|(start, count)| start..size.min(start + count)).collect();
            let segments = plan_segments(wanted.clone(), size, 1 << 20);
            prop_assert_eq!(segments.iter().map(|it| it.unread).sum::<u64>(), wanted.iter().map(|it| it.end - it.start).sum::<u64>());
            prop_assert!(segments.is_sorted_by(|one, next| one.bytes.end <= next.bytes.start));
            for StagedSegment { bytes: Range { start, end }, .. } in segments {
                prop_assert!(start == align_down(start) && end == align_up(end).min(size) && end - start <= 1 << 20);
            }
        }
    }
}
