//! Copying a log, and reading as much of it as possible. Neither changes the original.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use crate::log_file::{HEADER_BYTES, LogContents, mark_format};

/// The search for a flipped bit hashes a record once for each of its bits, which takes quadratic time:
/// this size means 550 GB of hashing.
const MAX_SEARCHED_RECORD_BYTES: usize = 256 << 10;

/// Durably copies a log into `folder`, under a name made of `prefix` and a hash of its bytes.
pub fn copy_log(log: &Path, folder: &Path, prefix: &str) -> io::Result<()> {
    let bytes = fs::read(log)?;
    let draft = folder.join("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&bytes)?;
    file.sync_all()?;
    mark_format(folder)?;
    fs::rename(draft, folder.join(format!("{prefix}{:016x}", xxh3_64(&bytes))))?;
    File::open(folder)?.sync_all()
}

/// Reads a log, and corrects in memory each record in which a single bit has flipped. A correction is
/// accepted only if the record's 64-bit checksum then matches.
pub fn salvage_log(path: &Path) -> io::Result<LogContents> {
    let mut bytes = fs::read(path)?;
    loop {
        let contents = LogContents::parse(&bytes[..], bytes.len() as u64, path)?;
        if !contents.is_damaged || !correct_one_bit(&mut bytes[contents.end as usize..]) {
            return Ok(contents);
        }
    }
}

/// Says whether flipping one bit has made a sound record of the start of `bytes`.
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
