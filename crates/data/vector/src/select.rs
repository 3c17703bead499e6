//! Lists the rows that match a condition, without a branch for each row.
//!
//! A block of values is tested with SIMD, which gives one bit for each. A table then turns each byte of bits into its rows.

use wide::i8x32;

const BLOCK: usize = 32;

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
#[inline(always)]
pub fn append_set_bits(bitmap: &[u8], first: u32, positions: &mut Vec<u32>) {
    for (first, &byte) in (first..).step_by(8).zip(bitmap) {
        let end = positions.len() + byte.count_ones() as usize;
        positions.extend_from_slice(&POSITIONS[usize::from(byte)].map(|at| first + u32::from(at)));
        positions.truncate(end);
    }
}

/// Returns the positions of the values that match, or `None` if there are more than `max`.
#[inline(always)]
pub fn rows_where<T: Copy>(values: &[T], max: usize, matches: impl Fn(T) -> bool) -> Option<Vec<u32>> {
    let mut rows = Vec::new();
    let (blocks, rest) = values.as_chunks::<BLOCK>();
    for (index, block) in blocks.iter().enumerate() {
        let mut flags = [0; BLOCK];
        flags.iter_mut().zip(block).for_each(|(flag, &value)| *flag = -i8::from(matches(value)));
        let flags = i8x32::from(flags).to_bitmask();
        if flags == 0 {
            continue;
        }
        if rows.is_empty() {
            rows.reserve_exact(max.min(values.len()) + 2 * BLOCK);
        }
        append_set_bits(&flags.to_le_bytes(), (index * BLOCK) as u32, &mut rows);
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
            values in prop::collection::vec(any::<u8>(), 0..300),
            limit: u8,
            max in 0..300usize,
        ) {
            let expected = Vec::from_iter((0..values.len() as u32).filter(|&row| values[row as usize] <= limit));
            prop_assert_eq!(super::rows_where(&values, max, |value| value <= limit), Some(expected).filter(|it| it.len() <= max));
        }
    }
}
