//! How an export writes, as its output records that in some bits of the request's digests.

use tidewater_types::Failure;
use xxhash_rust::xxh3::xxh3_64;

/// This is among the bits that a Delta table keeps.
const REPLACES: u64 = 1 << 30;
/// A Delta table does not keep these, since its partition columns are its own.
const PARTITION_COLUMNS: u64 = 0xffff << 48;

/// The default adds rows, and names no partition columns.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct WriteMode(u64);

impl WriteMode {
    pub const BITS: u64 = REPLACES | PARTITION_COLUMNS;

    pub fn new(replaces_partitions: bool, partition_by: &[String]) -> Self {
        let columns = match partition_by {
            [] => 0,
            names => (xxh3_64(names.join(",").to_lowercase().as_bytes()) | 1 << 63) & PARTITION_COLUMNS,
        };
        Self(columns | if replaces_partitions { REPLACES } else { 0 })
    }

    /// The digest is hashed again, so that no record of an older release seems to have a mode.
    pub fn record_in(self, digest: u64) -> u64 {
        xxh3_64(&digest.to_le_bytes()) & !Self::BITS | self.0
    }

    /// The bits of the options that were given.
    pub fn given_bits(self) -> u64 {
        [REPLACES, PARTITION_COLUMNS].into_iter().filter(|bits| self.0 & bits != 0).sum()
    }

    /// Describes how the write that recorded `digest` differs from this one in these bits.
    pub fn difference_from(self, digest: u64, bits: u64) -> Option<&'static str> {
        let different = (self.0 ^ digest) & bits;
        if different & REPLACES == 0 {
            (different & PARTITION_COLUMNS != 0).then_some("had a different --partition-by")
        } else if digest & REPLACES == 0 {
            Some("did not have --replace-partitions")
        } else {
            Some("had --replace-partitions")
        }
    }
}

pub(super) fn refusal(first: &str, difference: &str) -> Failure {
    Failure::invalid(format!(
        "{first} {difference}, and a retry must write in the same way. Nothing was written now. To write in another \
         way, run the statement with a new request id"
    ))
}
