//! The packed form of a table's file list in the log, at about 17 bytes per file.
//!
//! Ids are random, so each takes 8 bytes. Sizes and row counts are delta-encoded against the previous file,
//! and the holders are the digits of one number. Files are packed one at a time in order, so two lists with a
//! common prefix usually have a common prefix when packed.

use std::iter;

use bytes::Bytes;
use tidewater_types::{ByteCount, FileId, StoredFile, WorkerId};

pub(crate) const MAX_REPLICAS: usize = 4;

/// A file's id, its deltas of size and rows, and its holders.
type PackedFile = ([u8; 8], i64, i64, u128);

pub(crate) fn pack(files: &[StoredFile]) -> Bytes {
    // Every member's id is in this range, so four of them fit in a `u128`.
    let is_possible = |id: &u64| (1..=u64::from(u32::MAX)).contains(id);
    let holders = |file: &'_ StoredFile| -> Vec<u64> {
        file.holders.iter().map(|id| id.0).filter(is_possible).take(MAX_REPLICAS).collect()
    };
    let base = u128::from(files.iter().flat_map(holders).max().unwrap_or(0)) + 1;
    let mut bytes = postcard::to_stdvec(&base).expect("plain data can be encoded");
    let mut size = 0;
    let mut rows = 0;
    for file in files {
        let packed: PackedFile = (
            file.id.0.to_le_bytes(),
            file.size.0.wrapping_sub(size) as i64,
            file.rows.wrapping_sub(rows) as i64,
            holders(file).iter().rev().fold(0, |number, &id| number * base + u128::from(id)),
        );
        bytes = postcard::to_extend(&packed, bytes).expect("plain data can be encoded");
        (size, rows) = (file.size.0, file.rows);
    }
    bytes.into()
}

pub(super) fn unpack(bytes: &[u8]) -> impl Iterator<Item = StoredFile> + '_ {
    let (base, mut rest) = postcard::take_from_bytes::<u128>(bytes).unwrap_or_default();
    let base = base.max(2);
    let mut size = 0u64;
    let mut rows = 0u64;
    iter::from_fn(move || {
        let ((id, more_bytes, more_rows, holders), after) =
            postcard::take_from_bytes::<PackedFile>(rest).ok()?;
        (size, rows, rest) =
            (size.wrapping_add_signed(more_bytes), rows.wrapping_add_signed(more_rows), after);
        let digits = iter::successors(Some(holders), |number| Some(number / base)).take_while(|&it| it > 0);
        let holders = digits.map(|number| WorkerId((number % base) as u64)).collect();
        Some(StoredFile { id: FileId(u64::from_le_bytes(id)), size: ByteCount(size), rows, holders })
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_file_list_survives_a_round_trip(
            files in prop::collection::vec((any::<[u64; 3]>(), prop::collection::vec(1..=u32::MAX, 0..=4)), 0..20),
        ) {
            let file = |([id, size, rows], holders): ([u64; 3], Vec<u32>)| {
                let holders = holders.into_iter().map(|id| WorkerId(id.into())).collect();
                StoredFile { id: FileId(id), size: ByteCount(size), rows, holders }
            };
            let files: Vec<_> = files.into_iter().map(file).collect();
            prop_assert_eq!(unpack(&pack(&files)).collect::<Vec<_>>(), files);
        }
    }
}
