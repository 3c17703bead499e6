//! A finished run, and finding the bytes of some of its buckets.

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use tidewater_machine::{DirectFile, Pages, Read, Reservation, align_down, read_together};
use tidewater_model::TaskError;

use crate::block::{Block, BlockReader, CHECKSUM_BYTES, Seal};
use crate::partition::Buckets;

/// Immutable. Its file is removed when the last reader lets go.
#[derive(Debug)]
pub struct Run {
    pub seal: Seal,
    pub buckets: Buckets,
    pub rows: u64,
    /// What its rows take when they are packed and not compressed.
    pub packed_bytes: u64,
    pub(crate) spills: Vec<Spill>,
}

#[derive(Debug)]
pub(crate) struct Spill {
    pub data: Data,
    pub index: Index,
    /// Of its blocks.
    pub size: u64,
}

#[derive(Clone, Debug)]
pub(crate) enum Data {
    Memory(Arc<(Pages, Reservation)>),
    /// With the spill's offset in the file.
    File(Arc<RunFile>, u64),
}

/// Where each bucket of a spill ends.
#[derive(Debug)]
pub(crate) enum Index {
    Held(Box<[u32]>, #[expect(dead_code, reason = "held until dropped")] Reservation),
    /// There was no room for it in memory, so the copy after the blocks is read each time.
    Stored,
}

#[derive(Debug)]
pub(crate) struct RunFile {
    path: PathBuf,
    /// Empty until the writer has created the file.
    opened: OnceLock<DirectFile>,
}

impl RunFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, opened: OnceLock::new() }
    }

    pub fn open(&self) -> io::Result<()> {
        if self.opened.get().is_none() {
            let _ = self.opened.set(DirectFile::open(&self.path)?);
        }
        Ok(())
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        // What cannot be removed now goes when the worker next starts.
        let _ = std::fs::remove_file(&self.path);
    }
}

impl Run {
    pub fn bytes(&self) -> u64 {
        self.spills.iter().map(|spill| spill.size).sum()
    }

    /// For each spill, where `buckets` start, and then where each of them ends.
    fn bounds(&self, buckets: &Range<u32>) -> impl Iterator<Item = io::Result<(&Spill, Vec<u32>)>> {
        let span = &self.buckets.span;
        assert!(span.start <= buckets.start && buckets.start <= buckets.end && buckets.end <= span.end);
        let wanted = (buckets.start - span.start) as usize..=(buckets.end - span.start) as usize;
        self.spills.iter().map(move |spill| {
            let ends = self.index(spill)?;
            Ok((spill, wanted.clone().map(|at| at.checked_sub(1).map_or(0, |before| ends[before])).collect()))
        })
    }

    fn index<'a>(&self, spill: &'a Spill) -> io::Result<Cow<'a, [u32]>> {
        if let Index::Held(ends, _) = &spill.index {
            return Ok(Cow::Borrowed(ends));
        }
        let length = 4 * self.buckets.span.len() + CHECKSUM_BYTES;
        let stored = Stretch { data: spill.data.clone(), bytes: spill.size..spill.size + length as u64 };
        let mut buffer = Pages::new(stored.room());
        let at = stored.read(&mut buffer)?;
        let (ends, checksum) = buffer[at].split_at(length - CHECKSUM_BYTES);
        if self.seal.checksum(ends) != checksum {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an index fails its checksum"));
        }
        let ends: Vec<_> = ends.as_chunks().0.iter().map(|end| u32::from_le_bytes(*end)).collect();
        if !ends.is_sorted() || ends.last().is_some_and(|&end| u64::from(end) != spill.size) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an index does not fit its spill"));
        }
        Ok(ends.into())
    }

    /// Adds the size of each of `buckets` to `sizes`.
    pub fn add_sizes(&self, buckets: &Range<u32>, sizes: &mut [u64]) -> io::Result<()> {
        for bounds in self.bounds(buckets) {
            for (size, bounds) in sizes.iter_mut().zip(bounds?.1.windows(2)) {
                *size += u64::from(bounds[1] - bounds[0]);
            }
        }
        Ok(())
    }

    /// The blocks of `buckets`: one stretch from each spill that has any.
    pub fn stretches(&self, buckets: &Range<u32>) -> io::Result<Vec<Stretch>> {
        let mut stretches = Vec::new();
        for bounds in self.bounds(buckets) {
            let (spill, bounds) = bounds?;
            let bytes = u64::from(bounds[0])..u64::from(bounds[bounds.len() - 1]);
            if !bytes.is_empty() {
                stretches.push(Stretch { data: spill.data.clone(), bytes });
            }
        }
        Ok(stretches)
    }

    /// Reads back some buckets of a run that a task made for itself.
    pub fn read(
        &self,
        buckets: &Range<u32>,
        mut visit: impl FnMut(Block) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        const READ_BYTES: usize = 256 << 10;
        let (mut buffer, mut reader) = (Pages::new(READ_BYTES), BlockReader::new(self.longest_block()));
        for mut stretch in self.stretches(buckets).map_err(unreadable)? {
            while stretch.bytes() > 0 {
                let at = stretch.split_front(READ_BYTES).read(&mut buffer).map_err(unreadable)?;
                let mut piece = &buffer[at];
                while let Some(block) = reader.next(&mut piece, self.seal, buckets)? {
                    visit(block)?;
                }
            }
        }
        Ok(reader.end()?)
    }

    fn longest_block(&self) -> usize {
        self.spills.iter().map(|spill| spill.size as usize).max().unwrap_or(0)
    }

    /// All its buckets, as spans of at most `bytes` each, but for single buckets that are larger.
    pub fn spans(&self, bytes: u64) -> Result<Vec<Range<u32>>, TaskError> {
        let mut sizes = vec![0; self.buckets.span.len()];
        self.add_sizes(&self.buckets.span, &mut sizes).map_err(unreadable)?;
        Ok(spans(self.buckets.span.start, &sizes, bytes))
    }
}

fn unreadable(error: io::Error) -> TaskError {
    TaskError::Local(format!("spilled data could not be read back: {error}"))
}

/// Joins consecutive buckets, numbered from `first`, while their sizes add up to at most `bytes`.
pub fn spans(first: u32, sizes: &[u64], bytes: u64) -> Vec<Range<u32>> {
    let (mut spans, mut filled): (Vec<Range<u32>>, u64) = (Vec::new(), 0);
    for (bucket, &size) in (first..).zip(sizes) {
        match spans.last_mut() {
            Some(span) if filled + size <= bytes => (span.end, filled) = (bucket + 1, filled + size),
            _ => {
                spans.push(bucket..bucket + 1);
                filled = size;
            }
        }
    }
    spans
}

/// Consecutive bytes of one spill.
#[derive(Clone, Debug)]
pub struct Stretch {
    data: Data,
    bytes: Range<u64>,
}

impl Stretch {
    pub fn bytes(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    /// Its bytes, if they need not be read from the disk.
    pub fn in_memory(&self) -> Option<&[u8]> {
        match &self.data {
            Data::Memory(held) => Some(&held.0[self.bytes.start as usize..self.bytes.end as usize]),
            Data::File(..) => None,
        }
    }

    /// The buffer that reading it in one go takes.
    pub fn room(&self) -> usize {
        DirectFile::room_for(&self.bytes)
    }

    /// Keeps only these of its bytes.
    pub fn narrow(&mut self, within: Range<u64>) {
        self.bytes = self.bytes.start + within.start..self.bytes.start + within.end;
    }

    /// Takes as much from the front as can be read into `room` bytes of whole pages.
    pub fn split_front(&mut self, room: usize) -> Self {
        let cut = self.bytes.end.min(align_down(self.bytes.start) + room as u64);
        Self { data: self.data.clone(), bytes: std::mem::replace(&mut self.bytes.start, cut)..cut }
    }

    /// Reads one stretch into the start of an aligned buffer with [`Stretch::room`], and says where it is.
    pub fn read(&self, buffer: &mut [u8]) -> io::Result<Range<usize>> {
        Self::read_all(std::slice::from_ref(self), buffer)
            .map(|places| places[0].clone())
            .map_err(|(_, error)| error)
    }

    /// Reads stretches one after another into a buffer with room for all, and says where each is. An
    /// error comes with the position of its stretch.
    pub fn read_all(
        stretches: &[Self],
        mut buffer: &mut [u8],
    ) -> Result<Vec<Range<usize>>, (usize, io::Error)> {
        let (mut places, mut reads, mut positions, mut used) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for (position, stretch @ Self { data, bytes }) in stretches.iter().enumerate() {
            let (place, room) =
                (DirectFile::place_of(bytes), buffer.split_off_mut(..stretch.room()).expect("room for all"));
            places.push(used + place.start..used + place.end);
            used += room.len();
            match data {
                Data::Memory(held) => {
                    room[place].copy_from_slice(&held.0[bytes.start as usize..bytes.end as usize])
                }
                Data::File(file, offset) => {
                    reads.push(Read {
                        file: file.opened.get().expect("a spill is added only once its file is open"),
                        bytes: offset + bytes.start..offset + bytes.end,
                        buffer: room,
                    });
                    positions.push(position);
                }
            }
        }
        let mut outcomes = positions.into_iter().zip(read_together(&mut reads));
        outcomes.try_for_each(|(position, outcome)| outcome.map(drop).map_err(|error| (position, error)))?;
        Ok(places)
    }
}
