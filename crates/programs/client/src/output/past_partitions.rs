//! Remembers which partitions a plain folder has ever had, since a deleted one leaves no trace.
//!
//! A late delivery without a [baseline](super::baseline) may add only a partition that the folder never had. The set is a Bloom
//! filter in an extended attribute of the folder. Only the export that creates the folder starts it, and a folder without it may have had
//! any partition. A baseline has a copy of the set, which shows a partition that has come and gone since.

use std::io;
use std::path::Path;

use rustix::fs::{XattrFlags, getxattr, removexattr, setxattr};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::baseline::key_of;

const ATTRIBUTE: &str = "user.tidewater.partitions";
/// On ext4, all of a folder's attributes and ACLs share 4 KiB.
pub(super) const BYTES: usize = 2048;
const BITS_PER_PARTITION: u64 = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct PastPartitions(Vec<u8>);

impl PastPartitions {
    pub fn none() -> Self {
        Self(vec![0; BYTES])
    }

    pub fn of(table: &Path) -> io::Result<Option<Self>> {
        let mut past = Self::none();
        match getxattr(table, ATTRIBUTE, &mut past.0[..]) {
            Err(Errno::NODATA | Errno::NOTSUP) => Ok(None),
            length => Ok((length? == BYTES).then_some(past)),
        }
    }

    pub fn may_have(&self, partition: &Path) -> bool {
        bits_of(partition).all(|bit| self.0.get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1))
    }

    /// Gives the table this set with these further partitions, or no set if there is no room for it.
    pub fn store<'a>(mut self, partitions: impl Iterator<Item = &'a Path>, table: &Path) -> io::Result<()> {
        partitions.flat_map(bits_of).for_each(|bit| self.0[bit / 8] |= 1 << (bit % 8));
        setxattr(table, ATTRIBUTE, &self.0, XattrFlags::empty()).or_else(|_| Self::forget(table))
    }

    /// Adds to the table's set, if it has one.
    pub fn extend<'a>(table: &Path, partitions: impl Iterator<Item = &'a Path>) -> io::Result<()> {
        Self::of(table)?.map_or(Ok(()), |past| past.store(partitions, table))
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
    (0..BITS_PER_PARTITION).map(move |seed| xxh3_64_with_seed(&key, seed) as usize % (8 * BYTES))
}
