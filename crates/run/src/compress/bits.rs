//! Bit packing, least significant bit first.
//!
//! Numbers of varying widths are written and read one at a time. Numbers of one width are dealt into four
//! streams whose words alternate, as in SIMD-BP128. Four numbers are then always at the same bit of four
//! neighbouring words, and one vector instruction moves them all.

use std::array::from_fn;

use crate::block::{CHECKSUM_BYTES, Corrupt};

/// A number of up to this width lies within the eight bytes from its first. A wider one is moved in two
/// parts, by loops that are compiled separately, with `WIDE` set.
pub const MAX_NARROW_WIDTH: usize = 56;

const WAYS: usize = 4;
type Words = [u64; WAYS];

pub fn mask(width: usize) -> u64 {
    u64::MAX.unbounded_shr(64 - width as u32)
}

#[inline(always)]
pub fn width_of(number: u64) -> usize {
    (u64::BITS - number.leading_zeros()) as usize
}

#[inline(always)]
pub fn load(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}

/// Writes whole words, so it needs eight bytes of room after the last bit.
pub struct BitWriter<'a> {
    bytes: &'a mut [u8],
    position: usize,
    /// The bits of the byte that is not full yet.
    pending: u64,
}

impl<'a> BitWriter<'a> {
    pub fn new(bytes: &'a mut [u8]) -> Self {
        Self { bytes, position: 0, pending: 0 }
    }

    /// The number must fit the width.
    #[inline(always)]
    pub fn put<const WIDE: bool>(&mut self, number: u64, width: usize) {
        debug_assert!(width_of(number) <= width);
        if WIDE {
            self.put_narrow(number & mask(32), width.min(32));
            self.put_narrow(number >> 32, width.saturating_sub(32));
        } else {
            self.put_narrow(number, width);
        }
    }

    #[inline(always)]
    fn put_narrow(&mut self, number: u64, width: usize) {
        let at = self.position / 8;
        let shift = self.position % 8;
        let word = self.pending | number << shift;
        self.bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
        self.pending = word >> ((shift + width) & !7);
        self.position += width;
    }

    pub fn bytes_written(&self) -> usize {
        self.position.div_ceil(8)
    }
}

pub struct BitReader<'a> {
    padded: &'a [u8],
    position: usize,
}

impl<'a> BitReader<'a> {
    /// Takes the bytes that hold `bits` bits from the front.
    pub fn take(padded: &mut &'a [u8], bits: usize) -> Result<Self, Corrupt> {
        Ok(Self { padded: take_bytes(padded, bits.div_ceil(8))?, position: 0 })
    }

    /// `mask` is that of `width`.
    #[inline(always)]
    pub fn get<const WIDE: bool>(&mut self, width: usize, mask: u64) -> u64 {
        let at = self.position / 8;
        let shift = self.position % 8;
        self.position += width;
        let mut bits = load(self.padded, at) >> shift;
        if WIDE {
            bits |= u64::from(self.padded.get(at + 8).copied().unwrap_or(0)) << 1 << (63 - shift);
        }
        bits & mask
    }
}

/// Writes the low `width` bits of each number, and gives the bytes used. `out` needs room for whole words.
#[inline(never)]
pub fn put_fixed(out: &mut [u8], numbers: &mut Vec<u64>, width: usize) -> usize {
    numbers.resize(numbers.len().next_multiple_of(WAYS), 0);
    let mask = mask(width);
    let mut held: Words = [0; WAYS];
    let mut held_bits = 0;
    let mut used = 0;
    for group in numbers.as_chunks::<WAYS>().0 {
        let group = group.map(|number| number & mask);
        held = from_fn(|way| held[way] | group[way] << held_bits);
        held_bits += width;
        if held_bits >= 64 {
            out[used..used + size_of::<Words>()].copy_from_slice(held.map(u64::to_le_bytes).as_flattened());
            used += size_of::<Words>();
            held_bits -= 64;
            held = from_fn(|way| group[way] >> 1 >> (width - held_bits - 1));
        }
    }
    // The last words are cut to the bytes that they use.
    for word in std::hint::black_box(held) {
        out[used..used + 8].copy_from_slice(&word.to_le_bytes());
        used += held_bits.div_ceil(8);
    }
    used
}

/// Takes `count` numbers of at most 64 bits from the front.
#[inline(never)]
pub fn take_fixed(padded: &mut &[u8], count: usize, width: usize) -> Result<Vec<u64>, Corrupt> {
    let groups = count.div_ceil(WAYS);
    let whole_bytes = groups * width / 64 * size_of::<Words>();
    let last_bytes = (groups * width % 64).div_ceil(8);
    let (whole, rest) = take_bytes(padded, whole_bytes + WAYS * last_bytes)?.split_at(whole_bytes);
    let whole = whole.as_chunks::<{ size_of::<Words>() }>().0;
    let last: [_; WAYS] = from_fn(|way| load(rest, way * last_bytes).to_le_bytes());
    let last = last.as_flattened().first_chunk().expect("a word of each stream");
    let words = |at: usize| -> Words { from_fn(|way| load(whole.get(at).unwrap_or(last), 8 * way)) };
    let mask = mask(width);
    let group = |number: usize| -> Words {
        let shift = number * width % 64;
        let low = words(number * width / 64);
        let high = words(number * width / 64 + 1);
        from_fn(|way| (low[way] >> shift | high[way] << 1 << (63 - shift)) & mask)
    };
    let mut numbers = (0..groups).map(group).collect::<Vec<_>>().into_flattened();
    numbers.truncate(count);
    Ok(numbers)
}

/// Takes `count` bits from the front, 64 to a word.
pub fn take_words<'a>(
    padded: &mut &'a [u8],
    count: usize,
) -> Result<impl Iterator<Item = u64> + Clone + use<'a>, Corrupt> {
    let bytes = take_bytes(padded, count.div_ceil(8))?;
    Ok((0..count.div_ceil(64)).map(move |word| load(bytes, 8 * word) & mask((count - 64 * word).min(64))))
}

/// Takes `count` bytes from the front, and gives them with some padding after.
fn take_bytes<'a>(padded: &mut &'a [u8], count: usize) -> Result<&'a [u8], Corrupt> {
    let taken = padded.get(..count.saturating_add(CHECKSUM_BYTES)).ok_or(Corrupt("a column is cut short"))?;
    *padded = &padded[count..];
    Ok(taken)
}
