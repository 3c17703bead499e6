//! The form in which the log and the catalog hold a table's schema.
//!
//! From format version 15 that is a Zstandard frame, which takes a third of Arrow's bytes or less. Only the leader
//! compresses, before it proposes, so no command's effect depends on a compressor. Clients always get Arrow's bytes.

use bytes::Bytes;
use tidewater_types::format::FormatVersion;
use zstd::zstd_safe::get_frame_content_size;

use crate::protocol::MAX_MESSAGE_BYTES;

/// A higher level saves little, and its tables would take the leader's memory.
const LEVEL: i32 = 1;

pub(crate) fn pack(version: FormatVersion, schema: &Bytes) -> Bytes {
    if version < FormatVersion::V15 {
        return schema.clone();
    }
    zstd::bulk::compress(schema, LEVEL).expect("any bytes can be compressed").into()
}

/// Returns a copy, since a clone could keep a whole snapshot in memory after the log has replaced it.
pub(super) fn unpack(stored: &[u8]) -> Bytes {
    let unpacked = content_len(stored).and_then(|len| zstd::bulk::decompress(stored, len).ok());
    unpacked.unwrap_or_else(|| stored.to_vec()).into()
}

pub(super) fn unpacked_len(stored: &[u8]) -> usize {
    content_len(stored).unwrap_or(stored.len())
}

/// Arrow's bytes are never a frame. They begin with an offset into themselves, and a frame's first word is above 4 billion.
fn content_len(stored: &[u8]) -> Option<usize> {
    let is_frame = stored.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes());
    let len = get_frame_content_size(stored).ok().filter(|_| is_frame)??;
    (len <= MAX_MESSAGE_BYTES as u64).then_some(len as usize)
}
