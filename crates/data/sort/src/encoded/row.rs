//! One row, and its layout in memory and on disk: two lengths, the key, the payload.

pub const HEADER_BYTES: usize = 8;

/// Ordered by key, then by payload.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortRow<'a> {
    pub key: &'a [u8],
    pub payload: &'a [u8],
}

impl<'a> SortRow<'a> {
    /// The row that `bytes` starts with.
    pub fn at(bytes: &'a [u8]) -> Self {
        let (key_bytes, payload_bytes) = lengths(bytes);
        let (key, rest) = bytes[HEADER_BYTES..].split_at(key_bytes);
        Self { key, payload: &rest[..payload_bytes] }
    }

    pub fn bytes(self) -> usize {
        HEADER_BYTES + self.key.len() + self.payload.len()
    }

    /// Both lengths fit, since each came from an Arrow array with 32-bit offsets.
    pub fn header(self) -> [u8; HEADER_BYTES] {
        (self.key.len() as u64 | (self.payload.len() as u64) << 32).to_le_bytes()
    }
}

/// The lengths of the key and the payload, from a header.
pub fn lengths(bytes: &[u8]) -> (usize, usize) {
    let header = u64::from_le_bytes(*bytes.first_chunk().expect("a whole header"));
    (header as u32 as usize, (header >> 32) as usize)
}

/// A row that owns its bytes.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct OwnedSortRow {
    pub key: Vec<u8>,
    pub payload: Vec<u8>,
}

impl OwnedSortRow {
    pub fn row(&self) -> SortRow<'_> {
        SortRow { key: &self.key, payload: &self.payload }
    }
}

impl From<SortRow<'_>> for OwnedSortRow {
    fn from(row: SortRow<'_>) -> Self {
        Self { key: row.key.into(), payload: row.payload.into() }
    }
}
