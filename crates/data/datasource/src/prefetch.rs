//! Reading an object in S3 at the network's speed, whatever the memory.
//!
//! Each request to S3 waits tens of milliseconds, so requests must be large and many at once. A lane can
//! afford neither. So the bytes that a slice's lanes will want are cut into large *pieces*, a few threads
//! pour the next pieces into a file on this machine, and lanes read that. A piece's place in the file is
//! used again once all of it has been read. Each page of the file is verified against a checksum that stays in
//! memory, and a mismatch fails the attempt, so that the task is retried.
//!
//! Bytes that are in no piece come straight from the object, so none of this can change what is read.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::thread;

use parking_lot::{Condvar, Mutex};
use tidewater_s3::Object;
use tidewater_sys::{ALIGN, BlockChecksums, DirectFile, Pages, align_down, align_up};
use tidewater_types::TaskError;

use crate::budget::Budget;
use crate::open::ReadAt;

/// Each has a connection and a buffer, which the planner leaves room for.
const THREADS: usize = 6;
const BUFFER_BYTES: usize = 256 << 10;
/// Fetching this much that is not wanted takes less time than another request.
const SMALL_GAP: u64 = 512 << 10;
const SMALLEST_PIECE: u64 = 1 << 20;

#[derive(Clone, Copy)]
struct Appetite {
    /// The most that one request fetches.
    piece_bytes: u64,
    /// How many pieces are fetched after one that is asked for.
    ahead: usize,
}

impl Appetite {
    const WHOLE: Self = Self { piece_bytes: 4 << 20, ahead: THREADS };
    /// For a reader that will stop after the first rows.
    const TASTE: Self = Self { piece_bytes: SMALLEST_PIECE, ahead: 0 };
}

pub(crate) struct Prefetch(Arc<Shared>);

struct Shared {
    object: Object,
    file: DirectFile,
    checksums: BlockChecksums,
    appetite: Appetite,
    state: Mutex<State>,
    arrival: Condvar,
    /// Readers take turns, so that no piece gives up its place while it is being read.
    reading: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// In order. Each starts on a page, and ends on one or with the object.
    pieces: Vec<Piece>,
    queue: VecDeque<usize>,
    free_places: Vec<u64>,
    file_size: u64,
    threads: usize,
    /// The first failure ends every later read.
    failure: Option<TaskError>,
}

struct Piece {
    bytes: Range<u64>,
    /// What the lanes have yet to read of it.
    unread: u64,
    whereabouts: Whereabouts,
}

#[derive(Clone, PartialEq)]
enum Whereabouts {
    Far,
    Coming,
    /// At this place in the file, with the checksum of each page.
    Here(u64, Arc<[u64]>),
    Read,
}

impl Prefetch {
    /// `wanted` has each range as often as it will be read. Nothing is fetched before the first read.
    pub fn new(object: Object, wanted: Vec<Range<u64>>, budget: &Budget) -> Result<Self, TaskError> {
        let file = tempfile::tempfile_in(&budget.spill_folder);
        let file = file.and_then(|file| DirectFile::reopen(file, budget.is_roomy())).map_err(no_disk)?;
        let appetite = if budget.reads_on { Appetite::WHOLE } else { Appetite::TASTE };
        // One connection is slower than several, so a small slice is shared out too.
        let share = wanted.iter().map(|range| range.end - range.start).sum::<u64>() / THREADS as u64;
        let pieces = cut(wanted, object.size, align_up(share).clamp(SMALLEST_PIECE, appetite.piece_bytes));
        let state = Mutex::new(State { pieces, ..State::default() });
        let checksums = BlockChecksums::for_new_file();
        Ok(Self(Arc::new(Shared {
            object,
            file,
            checksums,
            appetite,
            state,
            arrival: Condvar::new(),
            reading: Mutex::new(()),
        })))
    }

    /// Reads the first of these bytes, as far as one piece has them, and says where that was. `buffer`
    /// starts with their first page.
    fn read_some(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<u64, TaskError> {
        let mut state = self.0.state.lock();
        let index = state.pieces.partition_point(|piece| piece.bytes.end <= bytes.start);
        let is_held =
            |piece: &&Piece| piece.bytes.start <= bytes.start && piece.whereabouts != Whereabouts::Read;
        let Some(piece) = state.pieces.get(index).filter(is_held).map(|piece| piece.bytes.clone()) else {
            drop(state);
            return ReadAt::read(&self.0.object, bytes.clone(), buffer).map(|_| bytes.end);
        };
        self.ask_for(index, &mut state)?;
        // A fetch ends within its deadline, and this piece is the next to start.
        let (place, checksums) = loop {
            match (&state.failure, &state.pieces[index].whereabouts) {
                (Some(failure), _) => return Err(failure.clone()),
                (None, Whereabouts::Here(place, checksums)) => break (*place, checksums.clone()),
                (None, _) => self.0.arrival.wait(&mut state),
            }
        };
        drop(state);
        let end = bytes.end.min(piece.end);
        let pages = align_down(bytes.start) - piece.start..align_up(end) - piece.start;
        self.0.read_verified(place, pages, &checksums, buffer).map_err(no_disk)?;
        let mut state = self.0.state.lock();
        let piece = &mut state.pieces[index];
        piece.unread = piece.unread.saturating_sub(end - bytes.start);
        if piece.unread == 0 {
            piece.whereabouts = Whereabouts::Read;
            state.free_places.push(place);
        }
        Ok(end)
    }

    /// Puts a piece first in the queue, and those after it last.
    fn ask_for(&self, index: usize, state: &mut State) -> Result<(), TaskError> {
        for next in index..state.pieces.len().min(index + 1 + self.0.appetite.ahead) {
            if state.pieces[next].whereabouts == Whereabouts::Far {
                state.pieces[next].whereabouts = Whereabouts::Coming;
                state.queue.push_back(next);
            }
        }
        if let Some(position) = state.queue.iter().position(|&queued| queued == index) {
            state.queue.make_contiguous()[..=position].rotate_right(1);
        }
        for _ in 0..state.queue.len().min(THREADS - state.threads) {
            let shared = self.0.clone();
            let started = thread::Builder::new().name("fetch".into()).spawn(move || shared.fetch_all());
            started.map_err(|error| TaskError::Local(format!("cannot start a thread: {error}")))?;
            state.threads += 1;
        }
        Ok(())
    }
}

impl ReadAt for Prefetch {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let _turn = self.0.reading.lock();
        let mut next = bytes.start;
        while next < bytes.end {
            let skipped = (align_down(next) - align_down(bytes.start)) as usize;
            next = self.read_some(next..bytes.end, &mut buffer[skipped..])?;
        }
        Ok(DirectFile::place_of(&bytes))
    }
}

impl Drop for Prefetch {
    fn drop(&mut self) {
        self.0.state.lock().failure = Some(TaskError::Cancelled);
    }
}

impl Shared {
    fn fetch_all(&self) {
        let mut buffer = Pages::new(BUFFER_BYTES);
        let mut state = self.state.lock();
        while state.failure.is_none()
            && let Some(index) = state.queue.pop_front()
        {
            let place = state.free_places.pop().unwrap_or(state.file_size);
            state.file_size = state.file_size.max(place + self.appetite.piece_bytes);
            let bytes = state.pieces[index].bytes.clone();
            match parking_lot::MutexGuard::unlocked(&mut state, || self.fetch(bytes, place, &mut buffer)) {
                Ok(checksums) => state.pieces[index].whereabouts = Whereabouts::Here(place, checksums),
                Err(failure) => _ = state.failure.get_or_insert(failure),
            }
            self.arrival.notify_all();
        }
        state.threads -= 1;
    }

    /// Reads whole pages of the piece at `place`. Their range is relative to the piece's start.
    fn read_verified(
        &self,
        place: u64,
        pages: Range<u64>,
        checksums: &[u64],
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let filled = self.file.read(place + pages.start..place + pages.end, buffer)?;
        for (offset, page) in pages.step_by(ALIGN).zip(buffer[filled].chunks(ALIGN)) {
            self.checksums.verify(place + offset, page, checksums[offset as usize / ALIGN])?;
        }
        Ok(())
    }

    /// Copies a piece to its place in the file, and returns the checksums of its pages.
    fn fetch(&self, bytes: Range<u64>, mut place: u64, buffer: &mut [u8]) -> Result<Arc<[u64]>, TaskError> {
        let mut checksums = Vec::new();
        let mut write = |pages: &[u8]| {
            let positions = (place..).step_by(ALIGN);
            checksums.extend(
                positions.zip(pages.chunks(ALIGN)).map(|(at, page)| self.checksums.compute(at, page)),
            );
            self.file.write(place, pages).map_err(no_disk)?;
            place += pages.len() as u64;
            Ok::<_, TaskError>(())
        };
        let mut filled = 0;
        self.object.pour(bytes, |mut more| {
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

fn cut(mut wanted: Vec<Range<u64>>, size: u64, piece_bytes: u64) -> Vec<Piece> {
    wanted.sort_by_key(|range| range.start);
    let mut stretches: Vec<Range<u64>> = Vec::new();
    for range in &wanted {
        let (start, end) = (align_down(range.start), align_up(range.end).min(size));
        match stretches.last_mut() {
            Some(last) if start <= last.end + SMALL_GAP => last.end = last.end.max(end),
            _ => stretches.push(start..end),
        }
    }
    let pieces = stretches.into_iter().flat_map(|Range { start, end }| {
        (start..end).step_by(piece_bytes as usize).map(move |start| start..end.min(start + piece_bytes))
    });
    let mut pieces: Vec<_> =
        pieces.map(|bytes| Piece { bytes, unread: 0, whereabouts: Whereabouts::Far }).collect();
    for range in wanted {
        let first = pieces.partition_point(|piece| piece.bytes.end <= range.start);
        for piece in pieces[first..].iter_mut().take_while(|piece| piece.bytes.start < range.end) {
            piece.unread += range.end.min(piece.bytes.end) - range.start.max(piece.bytes.start);
        }
    }
    pieces.retain(|piece| piece.unread > 0);
    pieces
}

fn no_disk(error: io::Error) -> TaskError {
    TaskError::Local(format!("cannot keep input from S3 on this machine's disk: {error}"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn pieces_hold_every_wanted_byte_on_whole_pages(wanted in prop::collection::vec((0u64..9 << 20, 1u64..3 << 20), 0..9)) {
            let size = (10 << 20) + 5;
            let wanted: Vec<_> = wanted.into_iter().map(|(start, count)| start..size.min(start + count)).collect();
            let pieces = cut(wanted.clone(), size, 1 << 20);
            prop_assert_eq!(pieces.iter().map(|it| it.unread).sum::<u64>(), wanted.iter().map(|it| it.end - it.start).sum::<u64>());
            prop_assert!(pieces.is_sorted_by(|one, next| one.bytes.end <= next.bytes.start));
            for Piece { bytes: Range { start, end }, .. } in pieces {
                prop_assert!(start == align_down(start) && end == align_up(end).min(size) && end - start <= 1 << 20);
            }
        }
    }
}
