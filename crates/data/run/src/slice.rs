//! Byte ranges of runs, and reading them from wherever they are at that moment.

use std::io;
use std::ops::Range;

use std::sync::Arc;

use tidewater_spill_store::Blob;
use tidewater_sys::{ALIGN, DirectFile, DirectRead, align_down, read_batch};

use crate::file::RunFile;
use crate::memory::RunGroup;

#[derive(Clone, Debug)]
pub(crate) enum SliceLocation {
    File(Arc<RunFile>),
    /// The log of one bucket.
    Log(Arc<RunGroup>, u32),
}

/// Consecutive bytes of one run. It keeps them readable, but does not keep them in memory.
#[derive(Clone, Debug)]
pub struct RunSlice {
    pub(crate) location: SliceLocation,
    pub(crate) bytes: Range<u64>,
}

impl RunSlice {
    pub fn bytes(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    /// Keeps only these of its bytes.
    pub fn narrow(&mut self, within: Range<u64>) {
        self.bytes = self.bytes.start + within.start..self.bytes.start + within.end;
    }

    /// Returns the file that has the slice's first bytes, if that is in the spill store.
    fn stored_file(&self) -> Option<Arc<RunFile>> {
        match &self.location {
            SliceLocation::File(file) => file.blob().map(|_| file.clone()),
            SliceLocation::Log(group, _) if !group.has_overflowed() => None,
            SliceLocation::Log(group, bucket) => {
                Some(group.log(*bucket).on_disk(&self.bytes)?.0).filter(|file| file.blob().is_some())
            }
        }
    }

    pub fn is_in_store(&self) -> bool {
        self.stored_file().is_some()
    }

    /// Records that the slice may be corrupt, which counts against the spill store if it is there.
    pub fn record_loss(&self) {
        self.stored_file().iter().filter_map(|file| file.blob()).for_each(Blob::record_loss);
    }

    fn is_followed_by(&self, next: &Self) -> bool {
        let is_same_location = match (&self.location, &next.location) {
            (SliceLocation::File(file), SliceLocation::File(other)) => Arc::ptr_eq(file, other),
            (SliceLocation::Log(group, bucket), SliceLocation::Log(other, its_bucket)) => {
                Arc::ptr_eq(group, other) && bucket == its_bucket
            }
            _ => false,
        };
        is_same_location && self.bytes.end == next.bytes.start
    }

    /// Copies the front of the slice into `buffer` and advances past it, if it is in memory. Otherwise it
    /// returns the front's location on disk.
    fn take_resident(&mut self, buffer: &mut [u8]) -> Result<usize, (Arc<RunFile>, Range<u64>)> {
        let (group, bucket) = match &self.location {
            SliceLocation::File(file) => return Err((file.clone(), self.bytes.clone())),
            SliceLocation::Log(group, bucket) => (group, *bucket),
        };
        let mut log = group.log(bucket);
        if let Some(place) = log.on_disk(&self.bytes) {
            return Err(place);
        }
        let count = buffer.len().min(self.bytes() as usize);
        log.copy(&group.pool, self.bytes.start, &mut buffer[..count]);
        self.bytes.start += count as u64;
        log.mark_served(self.bytes.start);
        Ok(count)
    }

    /// Copies the slice to the start of `buffer` if it is in memory, and returns how many bytes were copied.
    pub fn copy_if_resident(&self, buffer: &mut [u8]) -> Option<usize> {
        self.clone().take_resident(buffer).ok()
    }

    /// Reads as much from the front of `slices` as fits in an aligned buffer, and returns where in the buffer
    /// those bytes are. Adjacent slices take one disk read. An error comes with the position of a slice that
    /// it affects.
    pub fn read_front<'a>(
        slices: impl IntoIterator<Item = &'a Self>,
        buffer: &mut [u8],
    ) -> Result<Vec<Range<usize>>, (usize, io::Error)> {
        let mut batch = ReadBatch::default();
        let mut slices = slices.into_iter().enumerate().peekable();
        while let Some((position, first)) = slices.next() {
            let mut joined = first.clone();
            while let Some((_, next)) = slices.next_if(|(_, next)| joined.is_followed_by(next)) {
                joined.bytes.end = next.bytes.end;
            }
            if !batch.add(position, joined, buffer) {
                break;
            }
        }
        batch.finish(buffer)
    }
}

const MAX_FILES_OPENED_AT_ONCE: usize = 8;
const MAX_REQUESTS_AT_ONCE: usize = 8;

/// Fills one buffer: from memory at once, and from the disk with reads that are submitted together.
#[derive(Default)]
struct ReadBatch {
    used: usize,
    filled: Vec<Range<usize>>,
    reads: Vec<PlannedRead>,
}

struct PlannedRead {
    slice: usize,
    file: Arc<RunFile>,
    bytes: Range<u64>,
    buffer_start: usize,
}

impl ReadBatch {
    /// Adds a slice, and returns whether all of it fitted in the buffer.
    fn add(&mut self, position: usize, mut slice: RunSlice, buffer: &mut [u8]) -> bool {
        while slice.bytes() > 0 && self.used < buffer.len() {
            let (file, mut bytes) = match slice.take_resident(&mut buffer[self.used..]) {
                Ok(count) => {
                    self.filled.push(self.used..self.used + count);
                    self.used += count;
                    continue;
                }
                Err(place) => place,
            };
            let start = self.used.next_multiple_of(ALIGN);
            // A read that would fit the next buffer whole is not cut in two.
            if start > 0 && start + DirectFile::buffer_len_for(&bytes) > buffer.len() {
                return false;
            }
            bytes.end = bytes.end.min(align_down(bytes.start) + buffer.len() as u64);
            let place = DirectFile::position_in_buffer(&bytes);
            self.filled.push(start + place.start..start + place.end);
            self.used = start + DirectFile::buffer_len_for(&bytes);
            slice.bytes.start += bytes.end - bytes.start;
            self.reads.push(PlannedRead { slice: position, file, bytes, buffer_start: start });
        }
        slice.bytes() == 0
    }

    fn finish(mut self, mut buffer: &mut [u8]) -> Result<Vec<Range<usize>>, (usize, io::Error)> {
        let stored = Vec::from_iter(self.reads.extract_if(.., |read| read.file.blob().is_some()));
        read_from_store(&stored, buffer)?;
        let are_all_open = self.reads.iter().all(|read| read.file.is_open());
        for planned in self.reads.rchunks(if are_all_open { usize::MAX } else { MAX_FILES_OPENED_AT_ONCE }) {
            let open = |read: &PlannedRead| read.file.reader().map_err(|error| (read.slice, error));
            let files = planned.iter().map(open).collect::<Result<Vec<_>, _>>()?;
            let mut reads = Vec::new();
            for (PlannedRead { bytes, buffer_start, .. }, file) in planned.iter().zip(&files).rev() {
                let room = buffer.split_off_mut(*buffer_start..).expect("the reads are in order");
                reads.push(DirectRead { file, bytes: bytes.clone(), buffer: room });
            }
            reads.reverse();
            for (read, outcome) in planned.iter().zip(read_batch(&mut reads)) {
                outcome.map_err(|error| (read.slice, error))?;
            }
        }
        Ok(self.filled)
    }
}

/// Makes the reads that need a request at the same time, because each takes tens of milliseconds.
fn read_from_store(reads: &[PlannedRead], mut buffer: &mut [u8]) -> Result<(), (usize, io::Error)> {
    let mut requests = Vec::new();
    for read in reads.iter().rev() {
        let room = buffer.split_off_mut(read.buffer_start..).expect("the reads are in order");
        let room = &mut room[DirectFile::position_in_buffer(&read.bytes)];
        let blob = read.file.blob().expect("it is in the store");
        let mut fill = move || blob.read(read.bytes.start, room).map_err(|error| (read.slice, error));
        match blob.has_read_ahead(&read.bytes) {
            true => fill()?,
            false => requests.push(fill),
        }
    }
    let helpers = requests.len().min(MAX_REQUESTS_AT_ONCE).saturating_sub(1);
    let requests = parking_lot::Mutex::new(requests);
    let work = || std::iter::from_fn(|| requests.lock().pop()).try_for_each(|mut fill| fill());
    std::thread::scope(|scope| {
        let spawn = |_| std::thread::Builder::new().spawn_scoped(scope, work).ok();
        let helpers = Vec::from_iter((0..helpers).filter_map(spawn));
        let own = work();
        helpers.into_iter().try_for_each(|it| it.join().expect("a panic ends the process")).and(own)
    })
}
