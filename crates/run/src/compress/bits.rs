//! Columns of numbers that all take the same few bits.
//!
//! A column is dealt into four streams of bits, whose words alternate. So four numbers are always at the
//! same bit of four neighbouring words, and one vector instruction moves them all.

use std::array::from_fn;

use crate::block::{CHECKSUM_BYTES, Corrupt};

const WAYS: usize = 4;
type Words = [u64; WAYS];

pub fn mask(width: usize) -> u64 {
    u64::MAX.unbounded_shr(64 - width as u32)
}

#[inline(always)]
pub fn load(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}

/// Appends a bit for each flag, which is 0 or 1.
pub fn put_flags(out: &mut Vec<u8>, mut flags: Vec<u8>) {
    /// Multiplying by this brings the low bit of each byte to the top byte.
    const GATHER: u64 = 0x0102_0408_1020_4080;
    flags.resize(flags.len().next_multiple_of(8), 0);
    out.extend(
        flags.as_chunks().0.iter().map(|eight| (u64::from_le_bytes(*eight).wrapping_mul(GATHER) >> 56) as u8),
    );
}

/// Takes `count` bits from the front, 64 to a word.
pub fn take_flags(padded: &mut &[u8], count: usize) -> Result<Vec<u64>, Corrupt> {
    let bytes = take_bytes(padded, count.div_ceil(8))?;
    Ok((0..count).step_by(64).map(|first| load(bytes, first / 8) & mask((count - first).min(64))).collect())
}

/// Appends the low `width` bits of each number.
pub fn put(out: &mut Vec<u8>, mut numbers: Vec<u64>, width: usize) {
    numbers.resize(numbers.len().next_multiple_of(WAYS), 0);
    // Packed where they lie: the words that are stored never overtake those that are loaded.
    let (groups, mask) = (numbers.as_chunks_mut::<WAYS>().0, mask(width));
    let (mut held, mut filled, mut stored): (Words, _, _) = ([0; WAYS], 0, 0);
    for next in 0..groups.len() {
        let group: Words = from_fn(|way| groups[next][way] & mask);
        held = from_fn(|way| held[way] | group[way] << filled);
        filled += width;
        if filled >= 64 {
            groups[stored] = held;
            (stored, filled) = (stored + 1, filled - 64);
            held = from_fn(|way| group[way] >> 1 >> (width - filled - 1));
        }
    }
    let words = groups[..stored].as_flattened().iter().chain(&held[..if filled > 0 { WAYS } else { 0 }]);
    out.extend(words.flat_map(|word| word.to_le_bytes()));
}

/// Takes `count` bytes from the front, and gives them with some padding after.
fn take_bytes<'a>(padded: &mut &'a [u8], count: usize) -> Result<&'a [u8], Corrupt> {
    let taken = padded.get(..count.saturating_add(CHECKSUM_BYTES)).ok_or(Corrupt("a column is cut short"))?;
    *padded = &padded[count..];
    Ok(taken)
}

/// Takes `count` numbers of at most 64 bits from the front.
pub fn take(padded: &mut &[u8], count: usize, width: usize) -> Result<Vec<u64>, Corrupt> {
    let (groups, mask) = (count.div_ceil(WAYS), mask(width));
    let stored = take_bytes(padded, (groups * width).div_ceil(64) * size_of::<Words>())?;
    let stored = stored.as_chunks::<{ size_of::<Words>() }>().0;
    let Some(last) = stored.len().checked_sub(1) else { return Ok(vec![0; count]) };
    let words = |at: usize| -> Words { from_fn(|way| load(&stored[at.min(last)], 8 * way)) };
    let group = |number: usize| -> Words {
        let (at, shift) = (number * width / 64, number * width % 64);
        let (low, high) = (words(at), words(at + 1));
        from_fn(|way| (low[way] >> shift | high[way] << 1 << (63 - shift)) & mask)
    };
    let mut numbers = (0..groups).map(group).collect::<Vec<_>>().into_flattened();
    numbers.truncate(count);
    Ok(numbers)
}
