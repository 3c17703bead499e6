//! A finished run, and finding the bytes of some of its buckets.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use tidewater_record::{BucketBuffer, Buckets, Codebook, RowBlock};
use tidewater_spill_store::StoreFault;
use tidewater_sys::{DirectFile, PageBuffer};
use tidewater_types::TaskError;

use crate::block::{BlockReader, CHECKSUM_BYTES, ChecksumSeed};
use crate::file::RunFile;
use crate::memory::{IndexReservation, RunGroup};
use crate::slice::{RunSlice, SliceLocation};

/// The immutable output of a task. Its file is removed when the run and all slices of it have been dropped.
#[derive(Debug)]
pub struct Run {
    pub checksum_seed: ChecksumSeed,
    pub buckets: Buckets,
    pub rows: u64,
    /// An estimate of the memory that its rows will take in a reader's buffer.
    pub packed_bytes: u64,
    pub(crate) bytes: u64,
    pub(crate) file: Arc<RunFile>,
    /// The spills that its task wrote to that file, or that are in the spill store.
    pub(crate) file_spills: Vec<FileSpill>,
    /// The group whose logs hold its other spills, and its number there.
    pub(crate) group: Option<(Arc<RunGroup>, u32)>,
}

#[derive(Debug)]
pub(crate) struct FileSpill {
    pub file: Arc<RunFile>,
    /// Where its blocks are in the file.
    pub bytes: Range<u64>,
    /// The offset at which each bucket ends. If there was no memory for this index, the copy that follows the
    /// blocks in the file is read each time.
    pub index: Option<(Box<[u32]>, IndexReservation)>,
}

/// An error, with the position of the run that could not be read.
type RunReadError = (usize, io::Error);

/// The sizes of some buckets of some runs.
pub struct RunSizes {
    pub by_bucket: Vec<u64>,
    pub by_run: Vec<u64>,
}

impl Run {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Whether [`Run::sizes`] and [`Run::slices`] may have to wait for the disk.
    pub fn has_index_on_disk(&self) -> bool {
        self.file_spills.iter().any(|spill| spill.index.is_none())
    }

    pub fn sizes(runs: &[&Self], buckets: &Range<u32>) -> Result<RunSizes, RunReadError> {
        let mut sizes = RunSizes { by_bucket: vec![0; buckets.len()], by_run: vec![0; runs.len()] };
        let mut add = |position: usize, bucket: u32, bytes: Range<u64>| {
            sizes.by_bucket[(bucket - buckets.start) as usize] += bytes.end - bytes.start;
            sizes.by_run[position] += bytes.end - bytes.start;
        };
        Self::visit_files(runs, buckets, |position, _, bounds| {
            buckets
                .clone()
                .zip(bounds.windows(2))
                .for_each(|(bucket, at)| add(position, bucket, at[0]..at[1]));
        })?;
        Self::visit_logs(runs, buckets, |position, _, bucket, bytes| add(position, bucket, bytes));
        Ok(sizes)
    }

    /// Returns the slices that hold the blocks of `buckets`, each with the position of its run in `runs`.
    /// They are in the order that is fastest to read, which is the same at every call. No other run's bytes
    /// come between the parts of a block.
    pub fn slices(runs: &[&Self], buckets: &Range<u32>) -> Result<Vec<(usize, RunSlice)>, RunReadError> {
        let mut slices = Vec::new();
        Self::visit_files(runs, buckets, |position, file, bounds| {
            let bytes = bounds[0]..bounds[bounds.len() - 1];
            if !bytes.is_empty() {
                slices.push((position, RunSlice { location: SliceLocation::File(file.clone()), bytes }));
            }
        })?;
        Self::visit_logs(runs, buckets, |position, group, bucket, bytes| {
            slices.push((position, RunSlice { location: SliceLocation::Log(group.clone(), bucket), bytes }));
        });
        Ok(slices)
    }

    /// Visits each spill in the runs' files, with the offset at which `buckets` start and the offset at which
    /// each of them ends.
    fn visit_files(
        runs: &[&Self],
        buckets: &Range<u32>,
        mut visit: impl FnMut(usize, &Arc<RunFile>, &[u64]),
    ) -> Result<(), RunReadError> {
        for (position, run) in runs.iter().enumerate() {
            let span = &run.buckets.span;
            assert!(span.start <= buckets.start && buckets.start <= buckets.end && buckets.end <= span.end);
            let wanted = (buckets.start - span.start) as usize..=(buckets.end - span.start) as usize;
            for spill in &run.file_spills {
                let ends = run.index(spill).map_err(|error| (position, error))?;
                let offset = |at: usize| at.checked_sub(1).map_or(0, |before| u64::from(ends[before]));
                visit(
                    position,
                    &spill.file,
                    &Vec::from_iter(wanted.clone().map(|at| spill.bytes.start + offset(at))),
                );
            }
        }
        Ok(())
    }

    /// Visits each segment of the runs in the logs of `buckets`.
    pub(crate) fn visit_logs(
        runs: &[&Self],
        buckets: &Range<u32>,
        mut visit: impl FnMut(usize, &Arc<RunGroup>, u32, Range<u64>),
    ) {
        let mut groups: Vec<(&Arc<RunGroup>, BTreeMap<u32, usize>)> = Vec::new();
        for (position, run) in runs.iter().enumerate() {
            let Some((group, number)) = &run.group else { continue };
            match groups.iter_mut().find(|(known, _)| Arc::ptr_eq(known, group)) {
                Some((_, positions)) => drop(positions.insert(*number, position)),
                None => groups.push((group, [(*number, position)].into())),
            }
        }
        for (group, positions) in groups {
            for bucket in buckets.clone() {
                let found = group.log(bucket).find(|number| positions.get(&number).copied());
                found.into_iter().for_each(|(position, bytes)| visit(position, group, bucket, bytes));
            }
        }
    }

    pub(crate) fn index<'a>(&self, spill: &'a FileSpill) -> io::Result<Cow<'a, [u32]>> {
        if let Some((ends, _)) = &spill.index {
            return Ok(Cow::Borrowed(ends));
        }
        let length = 4 * self.buckets.span.len() + CHECKSUM_BYTES;
        let stored = spill.bytes.end..spill.bytes.end + length as u64;
        let mut buffer = PageBuffer::new(DirectFile::buffer_len_for(&stored));
        let at = match spill.file.blob() {
            Some(blob) => blob.read(stored.start, &mut buffer[..length]).map(|()| 0..length)?,
            None => spill.file.reader()?.read(stored, &mut buffer)?,
        };
        let (ends, checksum) = buffer[at].split_at(length - CHECKSUM_BYTES);
        if self.checksum_seed.checksum(ends) != checksum {
            let kind = io::ErrorKind::InvalidData;
            return Err(match spill.file.blob().inspect(|blob| blob.record_loss()) {
                Some(_) => StoreFault::error(kind, "has changed an index"),
                None => io::Error::new(kind, "an index fails its checksum"),
            });
        }
        let ends: Vec<_> = ends.as_chunks().0.iter().map(|end| u32::from_le_bytes(*end)).collect();
        let size = spill.bytes.end - spill.bytes.start;
        if !ends.is_sorted() || ends.last().is_some_and(|&end| u64::from(end) != size) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an index does not fit its spill"));
        }
        Ok(ends.into())
    }

    /// Reads back the bytes of some buckets, in pieces that may end inside a block.
    pub fn read_bytes(
        &self,
        buckets: &Range<u32>,
        mut visit: impl FnMut(&[u8]) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        const READ_BYTES: usize = 256 << 10;
        let mut buffer = PageBuffer::new(READ_BYTES);
        for (_, mut slice) in Self::slices(&[self], buckets).map_err(unreadable)? {
            while slice.bytes() > 0 {
                for part in RunSlice::read_front([&slice], &mut buffer).map_err(unreadable)? {
                    slice.narrow(part.len() as u64..slice.bytes());
                    visit(&buffer[part])?;
                }
            }
        }
        Ok(())
    }

    /// Reads back some buckets of a run that a task made for itself.
    pub fn read(
        &self,
        buckets: &Range<u32>,
        codebook: &Codebook,
        mut visit: impl FnMut(RowBlock) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        let mut reader = BlockReader::new(self.bytes as usize, codebook.clone());
        self.read_bytes(buckets, |mut piece| {
            while let Some(block) = reader.next(&mut piece, self.checksum_seed, buckets)? {
                visit(block)?;
            }
            Ok(())
        })?;
        Ok(reader.end()?)
    }

    /// Puts all the buckets of such a run into `buffer`, as many at a time as fit, and visits each span. Only a single bucket
    /// that does not fit by itself is visited without the buffer.
    pub fn restore_in_spans(
        &self,
        codebook: &Codebook,
        buffer: &mut BucketBuffer,
        mut visit: impl FnMut(Range<u32>, Option<&BucketBuffer>) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        // The sizes are estimates, and the buffer also holds its lists of blocks.
        let mut spans = self.spans(buffer.capacity() as u64 / 10 * 9)?;
        spans.reverse();
        while let Some(span) = spans.pop() {
            let fits = self.restore(&span, codebook, buffer)?;
            if fits || span.len() == 1 {
                visit(span, fits.then_some(buffer))?;
            } else {
                let middle = span.start.midpoint(span.end);
                spans.extend([middle..span.end, span.start..middle]);
            }
        }
        Ok(())
    }

    /// Replaces the contents of `buffer` with some buckets. Returns false if they do not fit.
    fn restore(
        &self,
        buckets: &Range<u32>,
        codebook: &Codebook,
        buffer: &mut BucketBuffer,
    ) -> Result<bool, TaskError> {
        let mut fits = true;
        buffer.clear();
        self.read(buckets, codebook, |block| {
            fits = fits && buffer.restore(&block);
            Ok(())
        })?;
        Ok(fits)
    }

    /// Returns all its buckets as spans of at most `bytes` each. A single larger bucket is a span by itself.
    pub fn spans(&self, bytes: u64) -> Result<Vec<Range<u32>>, TaskError> {
        let sizes = Self::sizes(&[self], &self.buckets.span).map_err(unreadable)?;
        Ok(coalesce_buckets(self.buckets.span.start, &sizes.by_bucket, bytes))
    }
}

fn unreadable((_, error): RunReadError) -> TaskError {
    TaskError::Local(format!("spilled data could not be read back: {error}"))
}

/// Joins consecutive buckets, numbered from `first`, while their sizes add up to at most `bytes`.
pub fn coalesce_buckets(first: u32, sizes: &[u64], bytes: u64) -> Vec<Range<u32>> {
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
