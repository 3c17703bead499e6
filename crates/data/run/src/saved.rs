//! Saving a finished run in the spill store, and opening it on any worker.
//!
//! Each spill becomes a blob of its blocks and its index. A manifest lists the blobs, and is written last. An opened run holds
//! only its indexes in memory, and its blocks stay in the store.

use std::io;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_record::{Buckets, CorruptBlock};
use tidewater_spill_store::{Blob, BlobId, JobFolder};
use tidewater_sys::PageBuffer;
use tidewater_types::{AttemptId, format};

use crate::block::{BlockChecker, ChecksumSeed};
use crate::builder::RunBuilder;
use crate::file::RunFile;
use crate::memory::RunMemory;
use crate::run::{FileSpill, Run};
use crate::slice::RunSlice;

const READ_BYTES: usize = 512 << 10;

/// It has no format version, because only workers of one build share a job's runs.
#[derive(Serialize, Deserialize)]
struct Manifest<L> {
    checksum_seed: ChecksumSeed,
    buckets: Buckets,
    rows: u64,
    packed_bytes: u64,
    spills: Vec<BlobId>,
    label: L,
}

impl Run {
    /// Copies the run to the store, where it stays until its job ends. [`Run::open_saved`] returns the `label`. This blocks.
    pub fn save(&self, folder: &Arc<JobFolder>, name: AttemptId, label: impl Serialize) -> io::Result<()> {
        let mut buffer = PageBuffer::new(READ_BYTES);
        let mut files = Vec::new();
        for number in 0..self.outline().spills {
            files.push(match self.file_spills.get(number).filter(|spill| spill.file.blob().is_some()) {
                Some(overflowed) => overflowed.file.clone(),
                None => Arc::new(RunFile::in_store(self.copy_spill(number, folder, &mut buffer)?)),
            });
        }
        let spills = files.iter().filter_map(|file| file.blob()).map(Blob::keep).collect();
        let Self { checksum_seed, rows, packed_bytes, .. } = *self;
        let manifest =
            Manifest { checksum_seed, buckets: self.buckets.clone(), rows, packed_bytes, spills, label };
        folder.write_manifest(name, format::encode_oldest(&manifest))
    }

    fn copy_spill(&self, number: usize, folder: &Arc<JobFolder>, buffer: &mut [u8]) -> io::Result<Blob> {
        let corrupt = |corrupt: CorruptBlock| io::Error::new(io::ErrorKind::InvalidData, corrupt.0);
        let (bucket_ends, mut slices) = self.spill(number)?;
        slices.retain(|slice| slice.bytes() > 0);
        let mut slices = &mut slices[..];
        let mut checker = BlockChecker::new(self.checksum_seed);
        let mut writer = folder.copy();
        while !slices.is_empty() {
            for part in RunSlice::read_front(&*slices, buffer).map_err(|(_, error)| error)? {
                checker.feed(&buffer[part.clone()]).map_err(corrupt)?;
                writer.append(&buffer[part.clone()])?;
                slices = skip(slices, part.len() as u64);
            }
        }
        checker.end().map_err(corrupt)?;
        let data_bytes = writer.bytes();
        let index = Vec::from_iter(bucket_ends.iter().flat_map(|end| end.to_le_bytes()));
        writer.append(&index)?;
        writer.append(&self.checksum_seed.checksum(&index))?;
        writer.finish(data_bytes)
    }

    /// Returns a run that some worker has saved, and its label. This blocks.
    pub fn open_saved<L: DeserializeOwned>(
        folder: &Arc<JobFolder>,
        name: AttemptId,
        memory: RunMemory,
    ) -> io::Result<(Self, L)> {
        let Manifest { checksum_seed, buckets, rows, packed_bytes, spills, label } =
            format::decode(&folder.read_manifest(name)?)
                .map_err(|error| io::Error::other(error.to_string()))?;
        let mut builder = RunBuilder::new(Default::default(), checksum_seed, buckets, memory);
        for id in spills {
            let file = Arc::new(RunFile::in_store(Blob::open(folder.clone(), id)));
            let spill = FileSpill { file, bytes: 0..id.data_bytes, index: None };
            let bucket_ends = builder.run.index(&spill)?.into_owned();
            builder.add_spill(spill.file, spill.bytes, bucket_ends);
            builder.run.bytes += id.data_bytes;
        }
        Ok((Self { rows, packed_bytes, ..builder.finish() }, label))
    }
}

fn skip(mut slices: &mut [RunSlice], mut bytes: u64) -> &mut [RunSlice] {
    while slices.first().is_some_and(|first| first.bytes() <= bytes) {
        bytes -= slices[0].bytes();
        slices = &mut slices[1..];
    }
    slices.iter_mut().take(1).for_each(|first| first.narrow(bytes..first.bytes()));
    slices
}
