//! Copies a possibly damaged log, and decodes as much of it as possible. The original file is never changed.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use crate::format::{is_marked_as_other_format, mark_format, other_version};
use crate::log_file::{HEADER_BYTES, LogContents};

/// The search for a flipped bit hashes a record once for each of its bits, which takes quadratic time:
/// this size means 550 GB of hashing.
const MAX_SEARCHED_RECORD_BYTES: usize = 256 << 10;

/// The bytes of a log file. They are read only once, because a failing disk may not return them a second time.
pub struct LogImage {
    path: PathBuf,
    bytes: Vec<u8>,
    /// The error that ended the read before the end of the file.
    pub read_error: Option<io::Error>,
}

impl LogImage {
    /// Reads as much as the disk returns. It fails if that is nothing, or if the log has another format.
    pub fn read(path: &Path) -> io::Result<Self> {
        if is_marked_as_other_format(path) {
            return Err(other_version(path));
        }
        let mut bytes = Vec::new();
        match File::open(path)?.read_to_end(&mut bytes) {
            Err(error) if bytes.is_empty() => Err(error),
            outcome => Ok(Self { path: path.into(), bytes, read_error: outcome.err() }),
        }
    }

    /// Durably writes the log into `folder`, under a name made of `prefix` and a hash of its bytes.
    pub fn copy_to(&self, folder: &Path, prefix: &str) -> io::Result<()> {
        let temp = folder.join("draft");
        let mut file = File::create(&temp)?;
        file.write_all(&self.bytes)?;
        file.sync_all()?;
        mark_format(folder)?;
        fs::rename(temp, folder.join(format!("{prefix}{:016x}", xxh3_64(&self.bytes))))?;
        File::open(folder)?.sync_all()
    }

    /// Decodes the log, and corrects in memory each record in which a single bit has flipped. A correction
    /// is accepted only if the record's 64-bit checksum then matches.
    pub fn salvage(&self) -> io::Result<LogContents> {
        let mut bytes = self.bytes.clone();
        loop {
            let mut contents = LogContents::parse(&bytes[..], bytes.len() as u64, &self.path)?;
            if !contents.is_damaged || !correct_one_bit(&mut bytes[contents.end as usize..]) {
                contents.is_damaged |= self.read_error.is_some();
                return Ok(contents);
            }
        }
    }
}

/// Tries to make the record at the start of `bytes` valid by flipping one bit, and returns whether that worked.
fn correct_one_bit(bytes: &mut [u8]) -> bool {
    let body_bytes = body(bytes).map(<[u8]>::len).filter(|length| *length <= MAX_SEARCHED_RECORD_BYTES);
    let searched_bytes = bytes.len().min(HEADER_BYTES as usize + body_bytes.unwrap_or(0));
    for bit in 0..8 * searched_bytes {
        bytes[bit / 8] ^= 1 << (bit % 8);
        if body(bytes).is_some_and(|body| bytes[8..HEADER_BYTES as usize] == xxh3_64(body).to_le_bytes()) {
            return true;
        }
        bytes[bit / 8] ^= 1 << (bit % 8);
    }
    false
}

/// The body of the record that starts `bytes`, going by the length in its header.
fn body(bytes: &[u8]) -> Option<&[u8]> {
    let length = u64::from_le_bytes(*bytes.first_chunk()?);
    bytes.get(HEADER_BYTES as usize..)?.get(..usize::try_from(length).ok()?)
}
