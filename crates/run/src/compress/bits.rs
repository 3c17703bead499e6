//! Columns of numbers that all take the same few bits.
//!
//! Numbers are moved with one word's store or load for as many as fit in it.

use crate::block::{CHECKSUM_BYTES, Corrupt};

/// What fits in a word, whichever bit of its first byte it starts at.
pub const WORD_BITS: usize = 56;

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
pub fn put(out: &mut Vec<u8>, numbers: &[u64], width: usize) {
    match WORD_BITS.checked_div(width) {
        None => {}
        Some(0) => {
            put(out, numbers, 32);
            put(out, &numbers.iter().map(|number| number >> 32).collect::<Vec<_>>(), width - 32);
        }
        Some(1) => put_groups::<1>(out, numbers, width),
        Some(2) => put_groups::<2>(out, numbers, width),
        Some(3) => put_groups::<3>(out, numbers, width),
        Some(4..8) => put_groups::<4>(out, numbers, width),
        Some(_) => put_groups::<8>(out, numbers, width),
    }
}

fn put_groups<const N: usize>(out: &mut Vec<u8>, numbers: &[u64], width: usize) {
    let (start, bytes, mask) = (out.len(), (numbers.len() * width).div_ceil(8), mask(width));
    out.resize(start + bytes + 8, 0);
    let (room, mut at, mut held) = (&mut out[start..], 0, 0);
    let mut put = |group: &[u64]| {
        held |= group.iter().rfold(0, |word, number| word << width | number & mask) << (at % 8);
        room[at / 8..at / 8 + 8].copy_from_slice(&held.to_le_bytes());
        held >>= (at % 8 + N * width) & !7;
        at += N * width;
    };
    let (groups, rest) = numbers.as_chunks::<N>();
    groups.iter().for_each(|group| put(group));
    put(rest);
    out.truncate(start + bytes);
}

/// Takes `count` bytes from the front, and gives them with some padding after.
fn take_bytes<'a>(padded: &mut &'a [u8], count: usize) -> Result<&'a [u8], Corrupt> {
    let taken = padded.get(..count.saturating_add(CHECKSUM_BYTES)).ok_or(Corrupt("a column is cut short"))?;
    *padded = &padded[count..];
    Ok(taken)
}

/// Takes `count` numbers of at most 64 bits from the front.
pub fn take(padded: &mut &[u8], count: usize, width: usize) -> Result<Vec<u64>, Corrupt> {
    match WORD_BITS.checked_div(width) {
        None => Ok(vec![0; count]),
        Some(0) => {
            let (low, high) = (take(padded, count, 32)?, take(padded, count, width - 32)?);
            Ok(low.into_iter().zip(high).map(|(low, high)| high << 32 | low).collect())
        }
        Some(1) => take_groups::<1>(padded, count, width),
        Some(2) => take_groups::<2>(padded, count, width),
        Some(3) => take_groups::<3>(padded, count, width),
        Some(4..8) => take_groups::<4>(padded, count, width),
        Some(_) => take_groups::<8>(padded, count, width),
    }
}

fn take_groups<const N: usize>(padded: &mut &[u8], count: usize, width: usize) -> Result<Vec<u64>, Corrupt> {
    let (bytes, mask) = (take_bytes(padded, (count * width).div_ceil(8))?, mask(width));
    let group = |number: usize| {
        let at = number * N * width;
        let word = load(bytes, at / 8) >> (at % 8);
        std::array::from_fn::<_, N, _>(|place| word >> (place * width) & mask)
    };
    let mut numbers = (0..count.div_ceil(N)).map(group).collect::<Vec<_>>().into_flattened();
    numbers.truncate(count);
    Ok(numbers)
}
