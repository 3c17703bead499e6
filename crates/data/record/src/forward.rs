//! Moves encoded rows to other buckets without decoding them.
//!
//! Two layouts of one preset differ only in their heads. So each row gets a new first word, and the rest of it is
//! shifted by a number of bits that is the same for the whole block.

use tidewater_sys::{prefetch, prefetch_to_l2};

use crate::buffer::{Cursor, RowSource, SpaceRequest};
use crate::chunk::{TRUNCATED, word};
use crate::layout::{HASH_HALF_BITS, RowLayout, mask};
use crate::scatter::WRONG_RANGE;
use crate::{Buckets, CorruptBlock, RowBlock};

const ANY_WORDS: usize = usize::MAX;
/// Moving a row reads this many bytes in addition to the words after its first.
const EXTRA_READ_BYTES: usize = 16;
const WRITE_AHEAD_BYTES: usize = 128;

pub struct RowForwarder<'a> {
    block: RowBlock<'a>,
    buckets: Buckets,
    transcoder: RowTranscoder<'a>,
    /// Where the next row starts in the block.
    at: usize,
    /// The rows that have been moved and not yet counted, and their new bytes.
    moved: (usize, usize),
    /// A copy of the block's last rows, followed by zeros.
    padded: &'a mut Vec<u8>,
}

/// Converts a row from one layout of a preset to another. Left shifts are stored as multipliers, because an x86
/// multiplication can take its operand from memory, and there are too few registers for all of these values.
struct RowTranscoder<'a> {
    /// The mask of the classes and the first window, which do not move.
    kept: u64,
    second_window: u64,
    second_window_by: u64,
    /// The differences between the windows' starts, in their new places.
    added: u64,
    hash_mask: u64,
    hash_by: u64,
    old_head_bits: usize,
    /// The multipliers for the bits that follow the old head in the first word, and for the second word.
    body_by: [u64; 2],
    /// The bit of the old row at which the new row's second word starts.
    second_word: usize,
    /// The most words that a new row has after its first.
    tail_words: usize,
    /// The bits of a row without its variable-width fields, plus seven to round up to a byte.
    old_bits: usize,
    new_bits: usize,
    classed_bits: [&'a [u16; 256]; 2],
}

impl<'a> RowTranscoder<'a> {
    fn between(old: &RowLayout, new: &'a RowLayout) -> Self {
        let power = |exponent: usize| 1u64.unbounded_shl(exponent as u32);
        let mut transcoder = Self {
            kept: mask(old.body.class_bits),
            second_window: 0,
            second_window_by: 0,
            added: 0,
            hash_mask: mask(new.hash_bits),
            hash_by: power(new.hash_start()),
            old_head_bits: old.body_start,
            body_by: [power(new.body_start), power(64 + new.body_start - old.body_start)],
            second_word: 64 + old.body_start - new.body_start,
            tail_words: new.max_row_bytes().div_ceil(8) - 1,
            old_bits: old.classed_start() + 7,
            new_bits: new.classed_start() + 7,
            classed_bits: new.body.class_tables(),
        };
        for (index, ((from, from_bit), (to, to_bit))) in
            old.placed_windows().zip(new.placed_windows()).enumerate()
        {
            let bits = mask(from.width.into()) << from_bit;
            match index {
                0 => transcoder.kept |= bits,
                _ => {
                    (transcoder.second_window, transcoder.second_window_by) = (bits, power(to_bit - from_bit))
                }
            }
            transcoder.added += (from.start - to.start) << to_bit;
        }
        transcoder
    }

    #[inline(always)]
    fn first_word(&self, old: &[u8], upper_hash: u64) -> u64 {
        let head = word(old, 0);
        let parts = [
            head & self.kept,
            (head & self.second_window).wrapping_mul(self.second_window_by),
            (upper_hash & self.hash_mask).wrapping_mul(self.hash_by),
            (head >> self.old_head_bits).wrapping_mul(self.body_by[0]),
            word(old, 8).wrapping_mul(self.body_by[1]),
        ];
        parts.into_iter().fold(self.added, u64::wrapping_add)
    }
}

impl<'a> RowForwarder<'a> {
    /// The windows of `target` must cover those of the block.
    pub fn new(
        block: RowBlock<'a>,
        target: &'a RowLayout,
        buckets: Buckets,
        padded: &'a mut Vec<u8>,
    ) -> Self {
        let transcoder = RowTranscoder::between(block.layout, target);
        Self { block, buckets, transcoder, at: 0, moved: (0, 0), padded }
    }

    /// Moves the rows that can be read whole from `bytes`, which start at the block's next row. `WORDS` is
    /// [`ANY_WORDS`] if the number of words after the first is not known at compile time.
    #[inline(never)]
    fn move_rows<const WORDS: usize>(
        &mut self,
        bytes: &[u8],
        arena: &mut [u8],
        cursors: &mut [Cursor],
    ) -> Result<Option<SpaceRequest>, CorruptBlock> {
        let transcoder = &self.transcoder;
        let tail_bytes = 8 * if WORDS == ANY_WORDS { transcoder.tail_words } else { WORDS };
        let upper_hash = self.block.layout.upper_hash(self.block.bucket);
        let [low, high] = transcoder.classed_bits;
        let (first_byte, first_bit) = (transcoder.second_word / 8 % 16, transcoder.second_word % 8);
        let (all_buckets, first_bucket) = (u64::from(self.buckets.of), u64::from(self.buckets.span.start));
        let block_bytes = self.block.rows.len();
        let mut need = None;
        let mut at = 0;
        let mut rows = 0;
        let mut new_bytes = 0;
        while let Some(old) = bytes.get(at..at + tail_bytes + EXTRA_READ_BYTES) {
            // Verifying its checksum brought this block into the cache. So prefetch the next block, which
            // usually follows it in memory.
            prefetch_to_l2(old, block_bytes);
            let classed = usize::from(low[usize::from(old[0])]) + usize::from(high[usize::from(old[1])]);
            let upper = u64::from(upper_hash(word(old, 0)));
            let bucket = ((upper * all_buckets) >> HASH_HALF_BITS).wrapping_sub(first_bucket);
            let cursor = cursors.get_mut(bucket as usize).ok_or(WRONG_RANGE)?;
            let to = cursor.at as usize;
            if to + 8 + tail_bytes > cursor.limit as usize {
                need = Some(SpaceRequest { bucket: bucket as usize, bytes: 8 + tail_bytes });
                break;
            }
            let length = (transcoder.new_bits + classed) / 8;
            cursor.at += length as u32;
            let new = &mut arena[to..to + 8 + tail_bytes];
            prefetch(new, WRITE_AHEAD_BYTES);
            new[..8].copy_from_slice(&transcoder.first_word(old, upper).to_le_bytes());
            for (index, new) in new[8..].as_chunks_mut::<8>().0.iter_mut().enumerate() {
                // The two loads are one byte apart. Once shifted, they have the same bits where they overlap,
                // so an OR joins them.
                let at = first_byte + 8 * index;
                *new = (word(old, at) >> first_bit | word(old, at + 1) << (8 - first_bit)).to_le_bytes();
            }
            at += (transcoder.old_bits + classed) / 8;
            rows += 1;
            new_bytes += length;
        }
        self.at += at;
        self.moved = (self.moved.0 + rows, self.moved.1 + new_bytes);
        Ok(need)
    }
}

impl RowSource for RowForwarder<'_> {
    fn place(
        &mut self,
        arena: &mut [u8],
        cursors: &mut [Cursor],
    ) -> Result<Option<SpaceRequest>, CorruptBlock> {
        let move_rows = match self.transcoder.tail_words {
            0 => Self::move_rows::<0>,
            1 => Self::move_rows::<1>,
            2 => Self::move_rows::<2>,
            3 => Self::move_rows::<3>,
            4 => Self::move_rows::<4>,
            _ => Self::move_rows::<ANY_WORDS>,
        };
        let rows = self.block.rows;
        let mut need = move_rows(self, rows.get(self.at..).ok_or(TRUNCATED)?, arena, cursors)?;
        if need.is_none() && self.at < rows.len() {
            // The last rows are copied and padded with zeros. The padding is just long enough to read any row
            // that starts within the block.
            let mut padded = std::mem::take(self.padded);
            padded.clear();
            padded.extend_from_slice(&rows[self.at..]);
            padded.resize(padded.len() + 8 * self.transcoder.tail_words + EXTRA_READ_BYTES - 1, 0);
            need = move_rows(self, &padded, arena, cursors)?;
            *self.padded = padded;
        }
        if self.at > rows.len() { Err(TRUNCATED) } else { Ok(need) }
    }

    fn complete(&mut self, _: &mut [u8]) -> (usize, usize) {
        std::mem::take(&mut self.moved)
    }
}
