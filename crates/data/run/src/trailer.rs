//! The trailer of a run's file, from which the worker's next process can serve the run.
//!
//! ```text
//! file    = spill, spill, ..., trailer
//! trailer = description, its length, its checksum
//! ```
//!
//! Only a run that is wholly in its own file gets one. Nothing is fsynced, so the checksum is seeded with a *stamp*, which the
//! caller must change whenever the machine may have lost writes, or the program may read runs differently.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_record::Buckets;
use tidewater_types::format;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::block::ChecksumSeed;
use crate::builder::{RunBuilder, SpillSink, SpillSummary};
use crate::memory::RunMemory;
use crate::run::{FileSpill, Run};

const MAX_DESCRIPTION_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Description<L> {
    checksum_seed: ChecksumSeed,
    buckets: Buckets,
    rows: u64,
    packed_bytes: u64,
    spills: Vec<Range<u64>>,
    label: L,
}

impl Run {
    /// Appends the trailer, unless part of the run is in the worker's logs or in the spill store. [`Run::reopen`] returns the `label`.
    pub fn write_trailer(&self, stamp: u64, label: impl Serialize) -> io::Result<()> {
        let is_in_store = self.file_spills.iter().any(|spill| spill.file.blob().is_some());
        if self.group.is_some() || self.file_spills.is_empty() || is_in_store {
            return Ok(());
        }
        let Self { checksum_seed, rows, packed_bytes, .. } = *self;
        let spills = self.file_spills.iter().map(|spill| spill.bytes.clone()).collect();
        let description =
            Description { checksum_seed, buckets: self.buckets.clone(), rows, packed_bytes, spills, label };
        let mut trailer = format::encode_oldest(&description);
        trailer.extend(
            [trailer.len() as u64, xxh3_64_with_seed(&trailer, stamp)].map(u64::to_le_bytes).as_flattened(),
        );
        OpenOptions::new().append(true).open(&self.file.path)?.write_all(&trailer)
    }

    /// Returns the run in this file and its label, if the file ends with an intact trailer that has this stamp.
    pub fn reopen<L: DeserializeOwned>(path: PathBuf, stamp: u64, memory: RunMemory) -> Option<(Self, L)> {
        let Description { checksum_seed, buckets, rows, packed_bytes, spills, label } =
            format::decode(&read_description(&path, stamp)?).ok()?;
        let mut builder = RunBuilder::new(path, checksum_seed, buckets, memory);
        for bytes in spills {
            let file_offset = Some(bytes.start);
            let file = builder.run.file.clone();
            let bucket_ends = builder.run.index(&FileSpill { file, bytes, index: None }).ok()?.into_owned();
            builder.finish_spill(SpillSummary { file_offset, bucket_ends, rows: 0, packed_bytes: 0 }).ok()?;
        }
        Some((Self { rows, packed_bytes, ..builder.finish() }, label))
    }
}

fn read_description(path: &Path, stamp: u64) -> Option<Vec<u8>> {
    let file = File::open(path).ok()?;
    let mut ending = [[0; 8]; 2];
    let end = file.metadata().ok()?.len().checked_sub(size_of_val(&ending) as u64)?;
    file.read_exact_at(ending.as_flattened_mut(), end).ok()?;
    let [length, checksum] = ending.map(u64::from_le_bytes);
    let start = end.checked_sub(length).filter(|_| length <= MAX_DESCRIPTION_BYTES)?;
    let mut description = vec![0; length as usize];
    file.read_exact_at(&mut description, start).ok()?;
    (xxh3_64_with_seed(&description, stamp) == checksum).then_some(description)
}
