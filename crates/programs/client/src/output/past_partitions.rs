//! Remembers which partitions a plain folder has ever had, since a deleted one leaves no trace.
//!
//! A late delivery without a [baseline](super::baseline) may add only a partition that the folder never had. The set is a Bloom
//! filter in an extended attribute of the folder. Only the export that creates the folder starts it, and a folder without it may have had
//! any partition.
//!
//! Beside the filter is a [`Tally`] of all additions. A baseline has a copy of that, which shows whether any partition has come and
//! gone since. The filter alone cannot tell, since other partitions may set a missing one's bits.

use std::io;
use std::path::Path;

use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::baseline::key_of;

const ATTRIBUTE: &str = "user.tidewater.partitions";
/// On ext4, all of a folder's attributes and ACLs share 4 KiB.
const FILTER_BYTES: usize = 2048;
const BITS_PER_PARTITION: u64 = 4;

pub(super) struct PastPartitions {
    filter: [u8; FILTER_BYTES],
    pub added: Tally,
}

/// A sum of hashes of partitions. Two are equal only if they have counted the same ones, equally often.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tally(u64);

impl Tally {
    /// Counts the partition with this [key](key_of).
    pub fn with(self, key: u32) -> Self {
        Self(self.0.wrapping_add(xxh3_64_with_seed(&key.to_le_bytes(), BITS_PER_PARTITION)))
    }
}

impl PastPartitions {
    pub fn none() -> Self {
        Self { filter: [0; FILTER_BYTES], added: Tally::default() }
    }

    pub fn of(table: &Path) -> io::Result<Option<Self>> {
        let mut bytes = [0; FILTER_BYTES + size_of::<Tally>()];
        let length = match getxattr(table, ATTRIBUTE, &mut bytes) {
            Err(Errno::NODATA | Errno::NOTSUP) => return Ok(None),
            length => length?,
        };
        Ok(bytes[..length].split_first_chunk().and_then(|(&filter, added)| {
            Some(Self { filter, added: Tally(u64::from_le_bytes(added.try_into().ok()?)) })
        }))
    }

    pub fn may_have(&self, partition: &Path) -> bool {
        bits_of(partition).all(|bit| self.filter[bit / 8] >> (bit % 8) & 1 == 1)
    }

    /// Gives the table this set with these further partitions, or no set if there is no room for it.
    pub fn store<'a>(mut self, partitions: impl Iterator<Item = &'a Path>, table: &Path) -> io::Result<()> {
        for partition in partitions {
            bits_of(partition).for_each(|bit| self.filter[bit / 8] |= 1 << (bit % 8));
            self.added = self.added.with(key_of(partition));
        }
        let bytes = [&self.filter[..], &self.added.0.to_le_bytes()].concat();
        setxattr(table, ATTRIBUTE, &bytes, XattrFlags::empty()).or_else(|_| Self::forget(table))
    }

    /// Adds partitions that the table is about to gain to its set, if it has one. It may have had them before.
    pub fn add<'a>(table: &Path, partitions: impl Iterator<Item = &'a Path>) -> io::Result<()> {
        Self::of(table)?.map_or(Ok(()), |past| past.store(partitions, table))
    }

    /// Adds those of the table's present partitions that its set lacks, since another program has written them.
    pub fn learn<'a>(table: &Path, partitions: impl Iterator<Item = &'a Path>) -> io::Result<()> {
        let Some(past) = Self::of(table)? else { return Ok(()) };
        let unknown = Vec::from_iter(partitions.filter(|it| !past.may_have(it)));
        if unknown.is_empty() { Ok(()) } else { past.store(unknown.into_iter(), table) }
    }

    /// Call this before a table gains a partition that is not stored in its set.
    pub fn forget(table: &Path) -> io::Result<()> {
        match getxattr(table, ATTRIBUTE, &mut [0; 0][..]) {
            // Whoever may not read a folder has no say in its set.
            Err(Errno::NODATA | Errno::NOTSUP | Errno::ACCESS) => Ok(()),
            _ => {
                Ok(removexattr(table, ATTRIBUTE)
                    .or_else(|it| (it == Errno::NODATA).then_some(()).ok_or(it))?)
            }
        }
    }
}

fn bits_of(partition: &Path) -> impl Iterator<Item = usize> {
    let key = key_of(partition).to_le_bytes();
    (0..BITS_PER_PARTITION).map(move |seed| xxh3_64_with_seed(&key, seed) as usize % (8 * FILTER_BYTES))
}
