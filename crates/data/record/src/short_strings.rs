//! Copies short strings without branching on their exact length.
//!
//! `memcpy` chooses its code by the length, and mispredicts on keys such as names and addresses,
//! whose lengths vary from row to row. Here, four overlapping blocks cover every length in a wide class.

/// The starts of four blocks that together cover `length` bytes, which is from one block to four.
#[inline(always)]
fn block_starts<const BLOCK: usize>(length: usize) -> [usize; 4] {
    let last = length - BLOCK;
    [0, BLOCK.min(last), (2 * BLOCK).min(last), last]
}

/// As `to.copy_from_slice(from)`.
#[inline(always)]
pub fn copy_string(from: &[u8], to: &mut [u8]) {
    #[inline(always)]
    fn in_blocks<const BLOCK: usize>(from: &[u8], to: &mut [u8]) {
        for start in block_starts::<BLOCK>(from.len()) {
            to[start..][..BLOCK].copy_from_slice(&from[start..][..BLOCK]);
        }
    }
    assert_eq!(from.len(), to.len());
    match from.len() {
        16..=64 => in_blocks::<16>(from, to),
        4..16 => in_blocks::<4>(from, to),
        0 => {}
        _ => to.copy_from_slice(from),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_of_every_length_is_copied() {
        for length in 0..80u8 {
            let string = Vec::from_iter(1..=length);
            let mut copy = vec![0; string.len()];
            copy_string(&string, &mut copy);
            assert_eq!(copy, string);
        }
    }
}
