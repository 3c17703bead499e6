//! Lists the rows that match a condition, without a branch for each row.
//!
//! A block of values is tested with SIMD, which gives one bit for each. A table then turns each byte of bits into its rows.

use wide::{i8x32, u32x8};

const BLOCK: usize = 32;
/// The bits of this many blocks are collected before they are turned into rows.
const STEP_BLOCKS: usize = 16;

/// For each byte, the positions of its set bits, followed by anything.
static POSITIONS: [[u8; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut entry = 0;
    while entry < 256 * 8 {
        let (byte, bit): (usize, usize) = (entry / 8, entry % 8);
        table[byte][(byte & ((1 << bit) - 1)).count_ones() as usize] = bit as u8;
        entry += 1;
    }
    table
};

/// Appends the positions of a bitmap's set bits, counted from `first`.
#[inline(never)]
pub fn append_set_bits(bitmap: &[u8], first: u32, positions: &mut Vec<u32>) {
    let (words, rest) = bitmap.as_chunks();
    let ones = words
        .iter()
        .map(|word| u64::from_le_bytes(*word).count_ones())
        .chain(rest.iter().map(|it| it.count_ones()));
    let mut end = positions.len();
    let total = end + ones.sum::<u32>() as usize;
    if total == end {
        return;
    }
    positions.resize(total + 8, 0);
    let room = &mut positions[..];
    let mut firsts = u32x8::splat(first);
    for &byte in bitmap {
        room[end..end + 8]
            .copy_from_slice(&(u32x8::from(POSITIONS[usize::from(byte)].map(u32::from)) + firsts).to_array());
        end += byte.count_ones() as usize;
        firsts += u32x8::splat(8);
    }
    positions.truncate(total);
}

/// Returns the positions of the values that match, or `None` if there are more than `max`.
#[inline(always)]
pub fn rows_where<T: Copy>(values: &[T], max: usize, matches: impl Fn(T) -> bool) -> Option<Vec<u32>> {
    let mut rows = Vec::new();
    let (blocks, rest) = values.as_chunks::<BLOCK>();
    for (step, blocks) in blocks.chunks(STEP_BLOCKS).enumerate() {
        let mut bitmap = [[0; BLOCK / 8]; STEP_BLOCKS];
        let mut union = 0;
        for (bits, block) in bitmap.iter_mut().zip(blocks) {
            let mut flags = [0; BLOCK];
            flags.iter_mut().zip(block).for_each(|(flag, &value)| *flag = -i8::from(matches(value)));
            let flags = i8x32::from(flags).to_bitmask();
            *bits = flags.to_le_bytes();
            union |= flags;
        }
        if union == 0 {
            continue;
        }
        if rows.is_empty() {
            rows.reserve_exact(max.saturating_add(STEP_BLOCKS * BLOCK).min(values.len()) + 8);
        }
        append_set_bits(
            bitmap[..blocks.len()].as_flattened(),
            (step * STEP_BLOCKS * BLOCK) as u32,
            &mut rows,
        );
        if rows.len() > max {
            return None;
        }
    }
    let rest = ((blocks.len() * BLOCK) as u32..).zip(rest);
    rows.extend(rest.filter(|&(_, &value)| matches(value)).map(|(row, _)| row));
    (rows.len() <= max).then_some(rows)
}

/// Returns the positions of the values that match.
#[inline(always)]
pub fn all_rows_where<T: Copy>(values: &[T], matches: impl Fn(T) -> bool) -> Vec<u32> {
    rows_where(values, usize::MAX, matches).expect("no limit")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn it_lists_the_matching_rows_unless_they_are_too_many(
            values in prop::collection::vec(any::<u8>(), 0..1300),
            limit: u8,
            max in 0..1300usize,
        ) {
            let expected = Vec::from_iter((0..values.len() as u32).filter(|&row| values[row as usize] <= limit));
            prop_assert_eq!(super::rows_where(&values, max, |value| value <= limit), Some(expected).filter(|it| it.len() <= max));
        }
    }
}
