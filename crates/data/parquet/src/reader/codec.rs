//! The compression codecs, and what their decompressors share.

use tidewater_fileio::{Result, ScanError, ScanMemory, SpillableBuffer, corrupt};

/// The label of the reservation for a decompressor's window. It appears in the error if the reservation fails.
pub(super) const WINDOW_MEMORY: &str = "a compressed page's window";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Codec {
    Uncompressed,
    Snappy,
    Gzip,
    Brotli,
    Lz4Hadoop,
    Zstd,
    Lz4Raw,
}

impl Codec {
    pub fn from_id(number: u64) -> Result<Self> {
        Ok(match number {
            0 => Self::Uncompressed,
            1 => Self::Snappy,
            2 => Self::Gzip,
            3 => return Err(ScanError::Unsupported("LZO compression".into())),
            4 => Self::Brotli,
            5 => Self::Lz4Hadoop,
            6 => Self::Zstd,
            7 => Self::Lz4Raw,
            _ => return Err(corrupt("it names an unknown codec")),
        })
    }
}

/// Decompresses a page whose codec needs all of its output in memory. `fill` returns false if the page is invalid.
pub(super) fn decompress_whole(
    size: usize,
    budget: &ScanMemory,
    fill: impl FnOnce(&mut [u8]) -> Result<bool>,
) -> Result<SpillableBuffer> {
    let _reserved = budget.reserve(size, "a compressed page")?;
    let mut bytes = vec![0; size];
    if !fill(&mut bytes)? {
        return Err(corrupt("a page cannot be decompressed"));
    }
    let mut buffer = SpillableBuffer::new(size, budget)?;
    buffer.append(&bytes).map(|()| buffer)
}
