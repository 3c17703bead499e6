//! Copying a finished run to another worker, one spill at a time and without opening its blocks.
//!
//! The copy is a file. Its blocks keep their checksums, so a reader cannot tell it from the original.

use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidewater_record::Buckets;
use tidewater_sys::{DirectFile, PageBuffer, align_down, align_up};
use tidewater_types::TaskError;

use crate::block::{BlockChecker, ChecksumSeed};
use crate::builder::{RunBuilder, SpillSink, SpillSummary};
use crate::memory::RunMemory;
use crate::run::Run;
use crate::slice::{RunSlice, SliceLocation};

/// All of a run but its spills.
#[derive(Debug, Serialize, Deserialize)]
pub struct RunOutline {
    buckets: Buckets,
    rows: u64,
    packed_bytes: u64,
    /// Everything that the run has in its worker's logs counts as one spill, which is the last.
    pub spills: usize,
}

impl Run {
    pub fn outline(&self) -> RunOutline {
        let spills = self.file_spills.len() + usize::from(self.group.is_some());
        RunOutline { buckets: self.buckets.clone(), rows: self.rows, packed_bytes: self.packed_bytes, spills }
    }

    /// Returns where each bucket of a spill ends, and the slices that hold the spill's blocks.
    pub fn spill(&self, number: usize) -> io::Result<(Vec<u32>, Vec<RunSlice>)> {
        if let Some(spill) = self.file_spills.get(number) {
            let slice =
                RunSlice { location: SliceLocation::File(spill.file.clone()), bytes: spill.bytes.clone() };
            return Ok((self.index(spill)?.into_owned(), vec![slice]));
        }
        let span = &self.buckets.span;
        let mut sizes = vec![0; span.len()];
        let mut slices = Vec::new();
        Self::visit_logs(&[self], span, |_, group, bucket, bytes| {
            sizes[(bucket - span.start) as usize] += bytes.end - bytes.start;
            slices.push(RunSlice { location: SliceLocation::Log(group.clone(), bucket), bytes });
        });
        let ends = sizes.into_iter().scan(0, |end, size| {
            *end += size;
            Some(u32::try_from(*end).map_err(io::Error::other))
        });
        Ok((ends.collect::<io::Result<_>>()?, slices))
    }
}

/// Writes the copy of a run. Each of its methods may wait for the disk.
pub struct RunCopier {
    outline: RunOutline,
    checksum_seed: ChecksumSeed,
    builder: RunBuilder,
    checker: BlockChecker,
    file: DirectFile,
    spill_start: u64,
    written: u64,
}

impl RunCopier {
    pub fn create(
        path: PathBuf,
        checksum_seed: ChecksumSeed,
        outline: RunOutline,
        memory: RunMemory,
    ) -> Result<Self, TaskError> {
        Ok(Self {
            file: DirectFile::create(&path).map_err(unwritable)?,
            builder: RunBuilder::new(path, checksum_seed, outline.buckets.clone(), memory),
            checker: BlockChecker::new(checksum_seed),
            outline,
            checksum_seed,
            spill_start: 0,
            written: 0,
        })
    }

    /// Appends whole pages of a spill's blocks.
    pub fn append(&mut self, pages: &[u8]) -> Result<(), TaskError> {
        self.checker.feed(pages)?;
        self.write(pages)
    }

    /// Appends the rest of a spill's blocks, which must start at a page, and then its index.
    pub fn finish_spill(&mut self, blocks: &[u8], bucket_ends: Vec<u32>) -> Result<(), TaskError> {
        let (pages, tail) = blocks.split_at(align_down(blocks.len() as u64) as usize);
        self.append(pages)?;
        self.checker.feed(tail)?;
        let index = Vec::from_iter(bucket_ends.iter().flat_map(|end| end.to_le_bytes()));
        let last = [tail, &index, &self.checksum_seed.checksum(&index)].concat();
        let length = align_up(last.len() as u64) as usize;
        let mut padded = PageBuffer::new(length);
        padded[..last.len()].copy_from_slice(&last);
        padded[last.len()..length].fill(0);
        self.write(&padded[..length])?;
        let file_offset = Some(std::mem::replace(&mut self.spill_start, self.written));
        self.builder.finish_spill(SpillSummary { file_offset, bucket_ends, rows: 0, packed_bytes: 0 })
    }

    pub fn finish(self) -> Result<Run, TaskError> {
        self.checker.end()?;
        let RunOutline { rows, packed_bytes, .. } = self.outline;
        Ok(Run { rows, packed_bytes, ..self.builder.finish() })
    }

    fn write(&mut self, pages: &[u8]) -> Result<(), TaskError> {
        if !pages.is_empty() {
            self.file.write_temporary(self.written, pages).map_err(unwritable)?;
            self.written += pages.len() as u64;
        }
        Ok(())
    }
}

fn unwritable(error: io::Error) -> TaskError {
    TaskError::Local(format!("could not write the copy of a run: {error}"))
}

#[cfg(test)]
mod tests {
    use tidewater_record::RecordKindId;
    use tidewater_sys::ALIGN;
    use tidewater_types::{AttemptId, JobId};

    use super::*;

    fn seed() -> ChecksumSeed {
        ChecksumSeed::new(JobId(1), AttemptId { term: 1, serial: 1 })
    }

    /// Returns a spill of two buckets with one block each.
    fn spill(sizes: [usize; 2]) -> (Vec<u8>, Vec<u32>) {
        let blocks = (0..).zip(sizes).flat_map(|(bucket, size)| {
            let mut block = vec![size as u8; size];
            seed().finish_block(&mut block, bucket, RecordKindId(0), false);
            block
        });
        (blocks.collect(), vec![sizes[0] as u32, (sizes[0] + sizes[1]) as u32])
    }

    fn write_copy(path: PathBuf, spills: &[(Vec<u8>, Vec<u32>)]) -> Result<Run, TaskError> {
        let outline = RunOutline { buckets: Buckets::all(2), rows: 7, packed_bytes: 9, spills: spills.len() };
        // With no memory, the indexes are read from the file.
        let mut copier = RunCopier::create(path, seed(), outline, RunMemory::new(0))?;
        for (blocks, bucket_ends) in spills {
            let mut pages = PageBuffer::new(blocks.len().next_multiple_of(ALIGN));
            pages[..blocks.len()].copy_from_slice(blocks);
            let first = blocks.len() / 2 / ALIGN * ALIGN;
            copier.append(&pages[..first])?;
            copier.finish_spill(&pages[first..blocks.len()], bucket_ends.clone())?;
        }
        copier.finish()
    }

    #[test]
    fn a_run_is_reopened_only_with_an_intact_trailer_and_the_same_stamp() {
        let folder = tempfile::tempdir().unwrap();
        let run = write_copy(folder.path().join("run"), &[spill([100, 9000]), spill([40, 50])]).unwrap();
        let unfinished = std::fs::read(&run.file.path).unwrap();
        run.write_trailer(5, "label").unwrap();
        let finished = std::fs::read(&run.file.path).unwrap();
        let reopen = |bytes: &[u8], stamp| {
            std::fs::write(folder.path().join("left"), bytes).unwrap();
            Run::reopen::<String>(folder.path().join("left"), stamp, RunMemory::new(0))
        };
        assert!(reopen(&unfinished, 5).is_none() && reopen(&finished, 6).is_none());
        for at in unfinished.len()..finished.len() {
            let mut flipped = finished.clone();
            flipped[at] ^= 1;
            assert!(reopen(&flipped, 5).is_none() && reopen(&finished[..at], 5).is_none());
        }
        let (reopened, label) = reopen(&finished, 5).unwrap();
        assert_eq!((reopened.bytes(), reopened.rows, &*label), (run.bytes(), 7, "label"));
        assert_eq!(Run::sizes(&[&reopened], &(0..2)).unwrap().by_bucket, [140, 9050]);
    }

    #[test]
    fn a_copy_has_every_bucket_of_every_spill_and_refuses_a_corrupt_block() {
        let path = std::env::temp_dir().join(format!("tidewater-copy-{}", std::process::id()));
        let mut spills = [spill([100, 9000]), spill([ALIGN, ALIGN]), spill([40, 50])];
        let copy = write_copy(path.clone(), &spills).unwrap();
        let mut read = Vec::new();
        let keep = |piece: &[u8]| {
            read.extend_from_slice(piece);
            Ok(())
        };
        copy.read_bytes(&(1..2), keep).unwrap();
        assert!(read.iter().eq(spills.iter().flat_map(|(blocks, ends)| &blocks[ends[0] as usize..])));
        assert_eq!((copy.rows, copy.spill(2).unwrap().0), (7, vec![40, 90]));
        drop(copy);
        spills[1].0[5000] ^= 1;
        assert!(write_copy(path.clone(), &spills).is_err() && !path.exists());
    }
}
