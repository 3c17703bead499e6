//! Scatters a chunk's rows to their buckets.
//!
//! One loop allocates space for the rows and prefetches it, and a second loop stores them. In a single loop, each
//! row's load of its cursor would wait for the addresses of the stores before it.

use std::ops::Range;

use tidewater_sys::{prefetch, vectorized};
use tidewater_types::TaskError;

use crate::buffer::{Cursor, RowSource, SpaceRequest};
use crate::encode::EncodedRows;
use crate::{BucketBuffer, CorruptBlock, SpillFn, copy_string};

/// With more chains than this, the line in which a chain's last row ended has left the cache by its next row.
const MAX_CACHED_CHAINS: usize = 16 << 10;
pub const WRONG_RANGE: CorruptBlock = CorruptBlock("a row is of the wrong range");

/// Adds rows to a buffer, each in the bucket of its hash, and spills whenever it is full. `targets` is scratch space.
pub fn scatter(
    rows: &EncodedRows,
    buffer: &mut BucketBuffer,
    targets: &mut Vec<u32>,
    spill: SpillFn,
) -> Result<(), TaskError> {
    let buckets = buffer.buckets().clone();
    let hashes = rows.hashes;
    targets.resize(hashes.len(), 0);
    vectorized!(&mut targets[..], |targets| for (target, &hash) in targets.iter_mut().zip(hashes) {
        *target = buckets.bucket_of(hash).wrapping_sub(buckets.span.start);
    });
    let mut source = RowScatter { rows, targets, placed: 0, stored: 0 };
    buffer.fill(rows.kind, rows.layout, rows.lengths.len(), &mut source, spill)
}

struct RowScatter<'a> {
    rows: &'a EncodedRows<'a>,
    /// The arena offset of each row that has been placed, and the bucket of each row that has not.
    targets: &'a mut [u32],
    placed: usize,
    stored: usize,
}

impl RowSource for RowScatter<'_> {
    #[inline(never)]
    fn place(
        &mut self,
        arena: &mut [u8],
        cursors: &mut [Cursor],
    ) -> Result<Option<SpaceRequest>, CorruptBlock> {
        // A row is stored in whole words, which may reach past its end.
        let word_bytes = 8 * self.rows.chunk.row_words as u32;
        let are_many = cursors.len() > MAX_CACHED_CHAINS;
        let rows = self.targets[self.placed..].iter_mut().zip(&self.rows.lengths[self.placed..]);
        for (row, (target, &length)) in rows.enumerate() {
            let cursor = cursors.get_mut(*target as usize).ok_or(WRONG_RANGE)?;
            let reach = length.max(word_bytes);
            if cursor.limit - cursor.at < reach {
                self.placed += row;
                return Ok(Some(SpaceRequest { bucket: *target as usize, bytes: reach as usize }));
            }
            *target = cursor.at;
            cursor.at += length;
            if are_many {
                prefetch(arena, *target as usize);
            }
            prefetch(arena, (*target + reach) as usize);
        }
        self.placed = self.targets.len();
        Ok(None)
    }

    fn complete(&mut self, arena: &mut [u8]) -> (usize, usize) {
        let range = std::mem::replace(&mut self.stored, self.placed)..self.placed;
        let store = match self.rows.chunk.row_words {
            _ if self.rows.layout.has_strings() => store_any,
            1 => store::<1>,
            2 => store::<2>,
            3 => store::<3>,
            4 => store::<4>,
            5 => store::<5>,
            6 => store::<6>,
            _ => store_any,
        };
        store(arena, self.rows, self.targets, range.clone());
        // They all lie in the arena, so their bytes fit in 32 bits.
        let add = |(rows, bytes): (u32, u32), &length: &u32| (rows + u32::from(length > 0), bytes + length);
        let (rows, bytes) = self.rows.lengths[range].iter().fold((0, 0), add);
        (rows as usize, bytes as usize)
    }
}

#[inline(never)]
fn store<const WORDS: usize>(arena: &mut [u8], rows: &EncodedRows, places: &[u32], range: Range<usize>) {
    let places = &places[range.clone()];
    let columns: [&[u64]; WORDS] =
        std::array::from_fn(|word| &rows.chunk.column(word)[range.start..][..places.len()]);
    for (row, &at) in places.iter().enumerate() {
        let room = arena[at as usize..at as usize + 8 * WORDS].as_chunks_mut().0;
        room.iter_mut().zip(&columns).for_each(|(room, column)| *room = column[row].to_le_bytes());
    }
}

#[inline(never)]
fn store_any(arena: &mut [u8], rows: &EncodedRows, places: &[u32], range: Range<usize>) {
    let fixed_bytes = rows.layout.max_row_bytes();
    for row in range {
        let room = &mut arena[places[row] as usize..];
        for (word, room) in room.as_chunks_mut().0[..rows.chunk.row_words].iter_mut().enumerate() {
            *room = rows.chunk.column(word)[row].to_le_bytes();
        }
        let mut end = fixed_bytes;
        for string in rows.strings.iter().map(|strings| strings.value(rows.first_row + row)) {
            copy_string(string, &mut room[end..][..string.len()]);
            end += string.len();
        }
    }
}
