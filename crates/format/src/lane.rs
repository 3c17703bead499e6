//! Reading ahead.
//!
//! A *lane* is one sequence of a file's bytes, such as a column's chunks. It owns two blocks: while
//! one is decoded, the scan's one reading thread fills the other. So memory is fixed, requests are
//! large, and no byte is copied between the disk and the decoder.
//!
//! A *far* file, in S3, keeps each request waiting for tens of milliseconds. For one of those there are
//! several threads, so that the lanes wait together and not in turn.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use tidewater_machine::{ALIGN, DirectFile, Pages, Reservation, align_down, align_up};
use tidewater_model::{InputFile, TaskError};

use crate::budget::Budget;
use crate::open::{Open, ReadAt};
use crate::stream::{LOOK_AHEAD, Stream, ends_early};
use crate::trouble::{Result, corrupt};

/// Past this, larger requests are no faster.
const LARGEST_BLOCK: usize = 1 << 20;
/// Reading this much that is not needed costs less than another request.
const SMALL_GAP: u64 = 32 << 10;
const LARGEST_FAR_BLOCK: usize = 4 << 20;
/// Each has a connection, whose buffers the planner leaves room for.
const FAR_THREADS: usize = 12;
/// Long enough for a read to fail over from one holder of a file to the others.
const READ_PATIENCE: Duration = Duration::from_secs(60);
/// Room before a block's bytes, for those of the block before that were not yet consumed.
const HEADROOM: usize = ALIGN;
const _: () = assert!(LOOK_AHEAD <= HEADROOM);

struct Request {
    /// Gone if the scan has ended meanwhile.
    file: Weak<dyn ReadAt>,
    bytes: Range<u64>,
    buffer: Pages,
    answer: SyncSender<Result<Block, TaskError>>,
}

struct Block {
    buffer: Pages,
    /// The bytes of `buffer` that are not yet consumed.
    unread: Range<usize>,
    /// Where in the file the first of them is.
    position: u64,
}

/// Reading threads, which end when this and the files that it opened have. A lane has one request out
/// at most, and that bounds the queue.
pub(crate) struct ReadAhead {
    requests: Sender<Request>,
    queue: Arc<Mutex<Receiver<Request>>>,
    threads: usize,
}

impl ReadAhead {
    pub fn new() -> Self {
        let (requests, queue) = channel();
        Self { requests, queue: Arc::new(Mutex::new(queue)), threads: 0 }
    }

    /// For a reader that will have this many lanes at once.
    pub fn open(&mut self, file: &InputFile, lanes: usize, open: &dyn Open) -> Result<OpenFile, TaskError> {
        let is_far = file.is_far();
        while self.threads < lanes.clamp(1, if is_far { FAR_THREADS } else { 1 }) {
            let queue = self.queue.clone();
            let started = thread::Builder::new().name("read-ahead".into()).spawn(move || serve(&queue));
            started.map_err(|error| TaskError::Local(format!("cannot start a thread: {error}")))?;
            self.threads += 1;
        }
        let requests = self.requests.clone();
        Ok(OpenFile { size: file.size.0, is_far, file: open.open(file)?, requests, tail: Arc::default() })
    }
}

fn serve(queue: &Mutex<Receiver<Request>>) {
    let next = || queue.lock().ok()?.recv().ok();
    for Request { file, bytes, mut buffer, answer } in std::iter::from_fn(next) {
        let Some(file) = file.upgrade() else { continue };
        let block = file.read(bytes.clone(), &mut buffer[HEADROOM..]).map(|at| Block {
            buffer,
            unread: HEADROOM + at.start..HEADROOM + at.end,
            position: bytes.start,
        });
        // No one listens if the lane was dropped.
        let _ = answer.send(block);
    }
}

#[derive(Clone)]
pub(crate) struct OpenFile {
    pub size: u64,
    pub is_far: bool,
    file: Arc<dyn ReadAt>,
    requests: Sender<Request>,
    tail: Arc<Vec<u8>>,
}

impl OpenFile {
    pub fn largest_block(&self) -> usize {
        if self.is_far { LARGEST_FAR_BLOCK } else { LARGEST_BLOCK }
    }

    /// Keeps the file's last bytes at hand for all lanes. A tiny file is then read just once.
    pub fn hold_tail(&mut self, count: usize, budget: &Budget) -> Result<&[u8]> {
        let bytes = self.size.saturating_sub(count as u64)..self.size;
        let mut tail = Vec::new();
        self.lane(bytes.clone(), 4 * count, budget)?
            .append_to(&mut tail, (bytes.end - bytes.start) as usize)?;
        self.tail = Arc::new(tail);
        Ok(&self.tail)
    }

    /// A lane that has entered its one range.
    pub fn lane(&self, bytes: Range<u64>, memory: usize, budget: &Budget) -> Result<Lane> {
        let mut lane = self.lane_over([bytes.clone()], memory, budget)?;
        lane.enter(bytes)?;
        Ok(lane)
    }

    /// A lane over ranges that are in order and within the file. It starts reading at once.
    pub fn lane_over(
        &self,
        ranges: impl IntoIterator<Item = Range<u64>>,
        memory: usize,
        budget: &Budget,
    ) -> Result<Lane> {
        let mut unrequested: VecDeque<Range<u64>> = VecDeque::new();
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            match unrequested.back_mut() {
                Some(last) if range.start < last.end => return Err(corrupt("two column chunks overlap")),
                Some(last) if range.start - last.end <= SMALL_GAP => last.end = range.end,
                _ => unrequested.push_back(range),
            }
        }
        let longest = unrequested.iter().map(DirectFile::room_for).max().unwrap_or(ALIGN);
        let block_size =
            (align_down(memory as u64 / 2) as usize).clamp(2 * ALIGN, self.largest_block()).min(longest);
        let (answer, answers) = sync_channel(1);
        let ((first, one), (second, other)) =
            (budget.buffer(HEADROOM + block_size)?, budget.buffer(HEADROOM + block_size)?);
        let mut lane = Lane {
            _reserved: [one, other],
            second: Some(second),
            file: self.clone(),
            unrequested,
            block_size,
            answer,
            answers,
            is_waiting: false,
            block: None,
            position: 0,
            end: 0,
            checksum: None,
        };
        lane.request(first);
        Ok(lane)
    }
}

pub(crate) struct Lane {
    pub file: OpenFile,
    unrequested: VecDeque<Range<u64>>,
    block_size: usize,
    answer: SyncSender<Result<Block, TaskError>>,
    answers: Receiver<Result<Block, TaskError>>,
    is_waiting: bool,
    block: Option<Block>,
    position: u64,
    /// As a stream, the lane ends here for now.
    end: u64,
    /// While set, it takes in all that is consumed.
    pub checksum: Option<crc32fast::Hasher>,
    /// The second buffer, until the first is in use.
    second: Option<Pages>,
    _reserved: [Option<Reservation>; 2],
}

impl Lane {
    /// The bytes that were entered and are not yet consumed.
    pub fn rest(&self) -> Range<u64> {
        self.position..self.end
    }

    /// Moves forward to these bytes, which lie within one of the lane's ranges.
    pub fn enter(&mut self, bytes: Range<u64>) -> Result<()> {
        (self.position, self.end) = (bytes.start, bytes.end);
        while !bytes.is_empty() {
            if let Some(block) = &mut self.block {
                let passed = bytes.start.saturating_sub(block.position).min(block.unread.len() as u64);
                block.unread.start += passed as usize;
                block.position += passed;
                if block.position == bytes.start {
                    break;
                }
            }
            self.next_block()?;
        }
        Ok(())
    }

    fn request(&mut self, mut buffer: Pages) {
        let Some(range) = self.unrequested.front_mut() else { return };
        // Even requests, because a short last one would be consumed before the next could arrive.
        let room = DirectFile::room_for(range);
        let size = align_up(room.div_ceil(room.div_ceil(self.block_size)) as u64);
        let bytes = range.start..range.end.min(align_down(range.start) + size);
        range.start = bytes.end;
        if range.is_empty() {
            self.unrequested.pop_front();
        }

        self.is_waiting = true;
        let OpenFile { size, file, requests, tail, .. } = &self.file;
        // A send that fails shows as an answer that never comes.
        if let Some(start) = bytes.start.checked_sub(size - tail.len() as u64) {
            let unread = HEADROOM..HEADROOM + (bytes.end - bytes.start) as usize;
            buffer[unread.clone()].copy_from_slice(&tail[start as usize..][..unread.len()]);
            let _ = self.answer.send(Ok(Block { buffer, unread, position: bytes.start }));
        } else {
            let _ = requests.send(Request {
                file: Arc::downgrade(file),
                bytes,
                buffer,
                answer: self.answer.clone(),
            });
        }
    }

    #[cold]
    fn next_block(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.is_waiting) {
            return Err(ends_early());
        }
        let late = |_| TaskError::Local(format!("a read of input took over {} s", READ_PATIENCE.as_secs()));
        let mut next = self.answers.recv_timeout(READ_PATIENCE).map_err(late)??;
        let spare = self.block.take().map(|old| {
            if old.position + old.unread.len() as u64 == next.position {
                next.unread.start -= old.unread.len();
                next.position = old.position;
                next.buffer[next.unread.start..][..old.unread.len()].copy_from_slice(&old.buffer[old.unread]);
            }
            old.buffer
        });
        self.block = Some(next);
        let spare = spare.or_else(|| self.second.take()).expect("two buffers");
        self.request(spare);
        Ok(())
    }

    fn at_hand(&self) -> &[u8] {
        self.block.as_ref().map_or(&[], |block| &block.buffer[block.unread.clone()])
    }
}

impl Stream for Lane {
    #[inline]
    fn fill(&mut self, at_least: usize) -> Result<&[u8]> {
        let left = (self.end - self.position) as usize;
        while self.at_hand().len() < at_least.min(left) {
            self.next_block()?;
        }
        let bytes = self.at_hand();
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
