//! Double-buffered read-ahead over byte ranges of a file.
//!
//! A [`RangeReader`] reads one ascending sequence of ranges, such as the chunks of one column. It owns two blocks.
//! While the caller decodes one, a thread of the scan's [`ReadPool`] fills the other. Its memory is therefore fixed,
//! its requests are large, and no byte is copied between the disk and the decoder.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_memory::MemoryReservation;
use tidewater_sys::{ALIGN, DirectFile, PageBuffer, align_down, align_up};
use tidewater_types::{InputFile, TaskError};

use crate::byte_stream::{ByteStream, MAX_LOOKAHEAD, unexpected_eof};
use crate::download::{PendingBytes, StagedFile, request_bytes};
use crate::error::{Result, corrupt};
use crate::file::{FileOpener, ReadAt};
use crate::memory::ScanMemory;
use crate::read_pool::ReadPool;
use crate::slice::FooterIndex;

/// Larger requests than this are no faster.
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// Reading a gap of this size between two ranges costs less than another request.
const MAX_COALESCE_GAP: u64 = 32 << 10;
/// Bytes that are in the page cache are copied by the decoding thread, and only this many at a time, so that they are
/// still in its core's cache when it decodes them.
const CACHED_READ_BYTES: u64 = 128 << 10;
/// A file that reads ahead by itself is copied in the same way, and needs no larger blocks than this.
const COPIED_BLOCK_BYTES: usize = 64 << 10;
/// This is long enough for a read to fail over from one replica of a file to the others.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// This covers most Parquet footers, and the whole of a tiny file.
pub const TAIL_BYTES: u64 = 64 << 10;
/// In the page cache a second read costs little, and copying bytes that are not needed costs more.
const CACHED_TAIL_BYTES: u64 = 16 << 10;
/// Space before a block's bytes, into which the unconsumed end of the previous block is copied.
const HEADROOM: usize = ALIGN;
const _: () = assert!(MAX_LOOKAHEAD <= HEADROOM);

struct ReadBlock {
    buffer: PageBuffer,
    /// The bytes of `buffer` that are not yet consumed.
    unread: Range<usize>,
    /// The file offset of the first unconsumed byte.
    position: u64,
}

impl ReadBlock {
    fn read(file: &dyn ReadAt, bytes: Range<u64>, mut buffer: PageBuffer) -> Result<Self, TaskError> {
        let at = file.read(bytes.clone(), &mut buffer[HEADROOM..])?;
        Ok(Self { buffer, unread: HEADROOM + at.start..HEADROOM + at.end, position: bytes.start })
    }
}

#[derive(Clone)]
pub struct OpenFile {
    pub size: u64,
    /// With this, the [`ScanStats`](crate::ScanStats) of a slice may describe only a part of the file.
    pub footer_index: Option<FooterIndex>,
    file: Arc<dyn ReadAt>,
    pool: ReadPool,
    tail: Arc<Vec<u8>>,
    requested_tail: Option<PendingBytes>,
    /// Ranges that are already being downloaded, until the first call of [`OpenFile::stage_ranges`] takes them.
    prefetched: Arc<Mutex<Option<(ReaderRanges, StagedFile)>>>,
}

type ReaderRanges = Vec<Vec<Range<u64>>>;

impl OpenFile {
    pub fn new(file: &InputFile, open: &dyn FileOpener, pool: &ReadPool) -> Result<Self, TaskError> {
        Ok(Self {
            size: file.size.0,
            footer_index: None,
            file: open.open(file)?,
            pool: pool.clone(),
            tail: Arc::default(),
            requested_tail: None,
            prefetched: Arc::default(),
        })
    }

    /// Reads the file's last bytes and caches them for all its readers, so that a tiny file is read only once.
    pub fn load_tail(&mut self, budget: &ScanMemory) -> Result<&[u8]> {
        if self.tail.is_empty() && self.requested_tail.is_none() {
            self.request_remote_tail(TAIL_BYTES);
        }
        if let Some(requested) = self.requested_tail.take() {
            self.tail = requested.wait().clone()?;
        } else if self.tail.is_empty() {
            *self = self.request_tail(budget)?.wait()?;
        }
        Ok(&self.tail)
    }

    /// If the file is an object, starts to download this many of its last bytes for [`OpenFile::load_tail`].
    pub fn request_remote_tail(&mut self, bytes: u64) {
        let tail = self.size.saturating_sub(bytes)..self.size;
        self.requested_tail = self.file.remote().map(|object| request_bytes(&*object, tail));
    }

    /// Returns the file's last bytes, if they have arrived.
    pub fn arrived_tail(&self) -> Option<&[u8]> {
        match &self.requested_tail {
            Some(requested) => requested.get()?.as_ref().ok().map(|tail| &tail[..]),
            None => Some(&self.tail[..]).filter(|tail| !tail.is_empty()),
        }
    }

    pub fn is_remote(&self) -> bool {
        self.file.remote().is_some()
    }

    /// Starts to read the file's last bytes.
    pub fn request_tail(&self, budget: &ScanMemory) -> Result<PendingTail> {
        let mut bytes = self.size.saturating_sub(TAIL_BYTES)..self.size;
        if bytes.start > 0 && self.file.is_cached(&bytes) {
            bytes.start = self.size - CACHED_TAIL_BYTES;
        }
        Ok(PendingTail {
            reader: self.range_reader([bytes.clone()], 4 * TAIL_BYTES as usize, budget)?,
            bytes,
        })
    }

    /// Returns the same file, prepared for readers over these ranges. Those of an object are downloaded ahead of them.
    pub fn stage_ranges(
        &self,
        readers: impl IntoIterator<Item = impl IntoIterator<Item = Range<u64>>>,
        budget: &ScanMemory,
    ) -> Result<Self> {
        let Some(object) = self.file.remote() else { return Ok(self.clone()) };
        let readers = self.without_tail(coalesce_each(readers)?);
        let prefetched = self.prefetched.lock().take().filter(|(predicted, _)| *predicted == readers);
        let staged =
            prefetched.map_or_else(|| StagedFile::new(object, &readers, budget), |(_, staged)| staged);
        Ok(Self { file: Arc::new(staged), ..self.clone() })
    }

    /// Starts the downloads for a later call of [`OpenFile::stage_ranges`] with the same ranges.
    pub fn prefetch_ranges(&mut self, readers: ReaderRanges, budget: &ScanMemory) -> Result<()> {
        let Some(object) = self.file.remote() else { return Ok(()) };
        self.load_tail(budget)?;
        let readers = self.without_tail(coalesce_each(readers)?);
        let staged = StagedFile::new(object, &readers, budget);
        *self.prefetched.lock() = Some((readers, staged));
        Ok(())
    }

    /// Returns the same file with its tail, for another slice.
    pub fn without_prefetched_ranges(&self) -> Self {
        Self { prefetched: Arc::default(), ..self.clone() }
    }

    fn without_tail(&self, mut readers: ReaderRanges) -> ReaderRanges {
        let tail_start = self.size - self.tail.len() as u64;
        readers.iter_mut().for_each(|ranges| ranges.retain(|range| range.start < tail_start));
        readers
    }

    /// Returns a reader that is positioned at the start of this one range.
    pub fn reader_at(&self, bytes: Range<u64>, memory: usize, budget: &ScanMemory) -> Result<RangeReader> {
        let mut reader = self.range_reader([bytes.clone()], memory, budget)?;
        reader.seek(bytes)?;
        Ok(reader)
    }

    /// Returns a reader over ranges that are ascending and within the file. It issues its first read at once.
    pub fn range_reader(
        &self,
        ranges: impl IntoIterator<Item = Range<u64>>,
        memory: usize,
        budget: &ScanMemory,
    ) -> Result<RangeReader> {
        let unrequested = coalesced(ranges)?;
        let longest = unrequested.iter().map(DirectFile::buffer_len_for).max().unwrap_or(ALIGN);
        let block_size = (align_down(memory as u64 / 2) as usize).clamp(2 * ALIGN, MAX_BLOCK_BYTES);
        let block_size =
            if self.file.reads_ahead() { block_size.min(COPIED_BLOCK_BYTES) } else { block_size };
        // A power of two lets the next file's reader reuse the buffers.
        let block_size = block_size.min(longest.next_power_of_two());
        let (sender, receiver) = sync_channel(1);
        let (first, one) = budget.buffer(HEADROOM + block_size)?;
        let (second, other) = budget.buffer(HEADROOM + block_size)?;
        let mut reader = RangeReader {
            _reserved: [one, other],
            spare: vec![first, second],
            file: self.clone(),
            unrequested,
            block_size,
            sender,
            receiver,
            has_pending_read: false,
            block: None,
            position: 0,
            end: 0,
            checksum: None,
        };
        reader.read_ahead();
        Ok(reader)
    }
}

/// A file whose last bytes are being read.
pub struct PendingTail {
    reader: RangeReader,
    bytes: Range<u64>,
}

impl PendingTail {
    /// Returns the file, which then holds its tail.
    pub fn wait(mut self) -> Result<OpenFile> {
        let mut tail = Vec::new();
        self.reader.seek(self.bytes.clone())?;
        self.reader.append_to(&mut tail, (self.bytes.end - self.bytes.start) as usize)?;
        Ok(OpenFile { tail: Arc::new(tail), ..self.reader.file })
    }
}

fn timed_out() -> TaskError {
    TaskError::Local(format!("a read of input took over {} s", READ_TIMEOUT.as_secs()))
}

fn coalesce_each(
    readers: impl IntoIterator<Item = impl IntoIterator<Item = Range<u64>>>,
) -> Result<ReaderRanges> {
    readers.into_iter().map(|ranges| coalesced(ranges).map(Vec::from)).collect()
}

/// Merges ranges that are separated by small gaps.
fn coalesced(ranges: impl IntoIterator<Item = Range<u64>>) -> Result<VecDeque<Range<u64>>> {
    let mut coalesced: VecDeque<Range<u64>> = VecDeque::new();
    for range in ranges.into_iter().filter(|range| !range.is_empty()) {
        match coalesced.back_mut() {
            Some(last) if range.start < last.end => return Err(corrupt("two column chunks overlap")),
            Some(last) if range.start - last.end <= MAX_COALESCE_GAP => last.end = range.end,
            _ => coalesced.push_back(range),
        }
    }
    Ok(coalesced)
}

pub struct RangeReader {
    pub file: OpenFile,
    unrequested: VecDeque<Range<u64>>,
    block_size: usize,
    sender: SyncSender<Result<ReadBlock, TaskError>>,
    receiver: Receiver<Result<ReadBlock, TaskError>>,
    has_pending_read: bool,
    block: Option<ReadBlock>,
    position: u64,
    /// The end of the current range. The stream ends here until the next `seek`.
    end: u64,
    /// While this is set, every consumed byte is added to it.
    pub checksum: Option<crc32fast::Hasher>,
    /// The buffers that are neither being read nor being filled.
    spare: Vec<PageBuffer>,
    _reserved: [Option<MemoryReservation>; 2],
}

impl RangeReader {
    /// The part of the current range that has not been consumed.
    #[inline]
    pub fn remaining(&self) -> Range<u64> {
        self.position..self.end
    }

    /// Moves forward to these bytes, which must lie within one of the reader's ranges.
    pub fn seek(&mut self, bytes: Range<u64>) -> Result<()> {
        (self.position, self.end) = (bytes.start, bytes.end);
        // Earlier bytes that have not been requested yet are never read.
        while let Some(range) = self.unrequested.pop_front_if(|range| range.end <= bytes.start) {
            self.file.file.skip(range);
        }
        if let Some(range) = self.unrequested.front_mut().filter(|range| range.start < bytes.start) {
            self.file.file.skip(range.start..bytes.start);
            range.start = bytes.start;
        }
        while !bytes.is_empty() {
            if let Some(block) = &mut self.block {
                let skipped = bytes.start.saturating_sub(block.position).min(block.unread.len() as u64);
                block.unread.start += skipped as usize;
                block.position += skipped;
                if block.position == bytes.start {
                    break;
                }
            }
            self.next_block()?;
        }
        Ok(())
    }

    fn read_ahead(&mut self) {
        if !self.file.file.reads_ahead() {
            self.request();
        }
    }

    fn request(&mut self) {
        let Some(range) = self.unrequested.front_mut() else { return };
        let mut buffer = self.spare.pop().expect("two buffers");
        // Requests have equal sizes, because a short last one would be consumed before the next could arrive.
        let room = DirectFile::buffer_len_for(range);
        let size = align_up(room.div_ceil(room.div_ceil(self.block_size)) as u64);
        let front = |size| range.start..range.end.min(align_down(range.start) + size);
        let short = front(size.min(CACHED_READ_BYTES));
        let is_cached = self.file.file.is_cached(&short);
        let bytes = if is_cached { short } else { front(size) };
        range.start = bytes.end;
        if range.is_empty() {
            self.unrequested.pop_front();
        }

        self.has_pending_read = true;
        let OpenFile { size, file, pool, tail, .. } = &self.file;
        if let Some(start) = bytes.start.checked_sub(size - tail.len() as u64) {
            let unread = HEADROOM..HEADROOM + (bytes.end - bytes.start) as usize;
            buffer[unread.clone()].copy_from_slice(&tail[start as usize..][..unread.len()]);
            let _ = self.sender.send(Ok(ReadBlock { buffer, unread, position: bytes.start }));
        } else if is_cached || file.reads_ahead() {
            let _ = self.sender.send(ReadBlock::read(&**file, bytes, buffer));
        } else {
            // The file is closed if the scan has ended meanwhile, and the send fails if the reader was dropped.
            let file = Arc::downgrade(file);
            let sender = self.sender.clone();
            let read = move || {
                if let Some(file) = file.upgrade() {
                    let _ = sender.send(ReadBlock::read(&*file, bytes, buffer));
                }
            };
            if let Err(error) = pool.submit(read) {
                let _ = self.sender.send(Err(error));
            }
        }
    }

    #[cold]
    fn next_block(&mut self) -> Result<()> {
        if !self.has_pending_read {
            self.request();
        }
        if !std::mem::take(&mut self.has_pending_read) {
            return Err(unexpected_eof());
        }
        let timeout = if self.file.file.has_own_timeout() { Duration::MAX } else { READ_TIMEOUT };
        let mut next = self.receiver.recv_timeout(timeout).map_err(|_| timed_out())??;
        let spare = self.block.take().map(|old| {
            if old.position + old.unread.len() as u64 == next.position {
                next.unread.start -= old.unread.len();
                next.position = old.position;
                next.buffer[next.unread.start..][..old.unread.len()].copy_from_slice(&old.buffer[old.unread]);
            }
            old.buffer
        });
        self.block = Some(next);
        self.spare.extend(spare);
        self.read_ahead();
        Ok(())
    }

    #[inline]
    fn buffered(&self) -> &[u8] {
        self.block.as_ref().map_or(&[], |block| &block.buffer[block.unread.clone()])
    }
}

impl ByteStream for RangeReader {
    #[inline]
    fn fill(&mut self, at_least: usize) -> Result<&[u8]> {
        let left = (self.end - self.position) as usize;
        while self.buffered().len() < at_least.min(left) {
            self.next_block()?;
        }
        let bytes = self.buffered();
        Ok(&bytes[..bytes.len().min(left)])
    }

    #[inline]
    fn consume(&mut self, count: usize) {
        let Some(block) = &mut self.block else { return };
        if let Some(checksum) = &mut self.checksum {
            checksum.update(&block.buffer[block.unread.start..][..count]);
        }
        block.unread.start += count;
        block.position += count as u64;
        self.position += count as u64;
    }
}
