//! The three ways in which a [block of columns](crate::columns) packs bits.

use tidewater_sys::vectorized;
use wide::i8x32;

use crate::CorruptBlock;
use crate::chunk::{TRUNCATED, word};
use crate::layout::mask;

pub const LANES: usize = 8;
type Chunk = [[u8; 8]; LANES];

/// Packs columns of fixed width. Number `i` goes to lane `i % LANES`, so all lanes shift alike (Lemire and Boytsov, 2015).
#[derive(Default)]
pub struct LaneWriter {
    chunks: Vec<Chunk>,
    /// The bits that each lane has.
    bits: usize,
}

impl LaneWriter {
    pub fn clear(&mut self) {
        self.bits = 0;
    }

    /// Appends the low `width` bits of `(word >> shift) - base` for each word. They must be a multiple of [`LANES`].
    #[inline(never)]
    pub fn put(&mut self, words: &[u64], shift: u32, base: u64, width: u32) {
        let (groups, width) = (words.as_chunks::<LANES>().0, width as usize);
        let end = self.bits + groups.len() * width;
        self.chunks.resize(self.chunks.len().max(end / 64 + 1), Chunk::default());
        let mut at = std::mem::replace(&mut self.bits, end);
        vectorized!(&mut self.chunks[..], |chunks| {
            let (mut held, kept) = (load(&chunks[at / 64]), mask(width));
            held = each(|lane| held[lane] & mask(at % 64));
            for group in groups {
                let (numbers, used) =
                    (each(|lane| (group[lane] >> shift).wrapping_sub(base) & kept), at % 64);
                held = each(|lane| held[lane] | numbers[lane] << used);
                chunks[at / 64] = each(|lane| held[lane].to_le_bytes());
                let unless_full = ((used + width) as u64 / 64).wrapping_sub(1);
                held = each(|lane| held[lane] & unless_full | numbers[lane] >> 1 >> (63 - used));
                at += width;
            }
            chunks[at / 64] = each(|lane| held[lane].to_le_bytes());
        })
    }

    pub fn bytes(&self) -> &[u8] {
        self.chunks[..self.bits.div_ceil(64)].as_flattened().as_flattened()
    }
}

/// The compiler turns this into one vector operation.
#[inline(always)]
fn each<T: Copy + Default>(of_lane: impl Fn(usize) -> T) -> [T; LANES] {
    let mut lanes = [T::default(); LANES];
    for (lane, value) in lanes.iter_mut().enumerate() {
        *value = of_lane(lane);
    }
    lanes
}

#[inline(always)]
fn load(chunk: &Chunk) -> [u64; LANES] {
    each(|lane| u64::from_le_bytes(chunk[lane]))
}

pub struct LaneReader<'a> {
    bytes: &'a [u8],
    bits: usize,
}

impl<'a> LaneReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bits: 0 }
    }

    /// Reverses [`LaneWriter::put`]. Each word keeps its bits below `shift`, and the number replaces the others.
    #[inline(never)]
    pub fn get(&mut self, words: &mut [u64], shift: u32, base: u64, width: u32) -> Result<(), CorruptBlock> {
        let (groups, width) = (words.as_chunks_mut::<LANES>().0, width as usize);
        let chunks: &[Chunk] = self.bytes.as_chunks().0.as_chunks().0;
        let mut at = self.bits;
        self.bits += groups.len() * width;
        if self.bits > 64 * chunks.len() {
            return Err(TRUNCATED);
        }
        let chunks = if chunks.is_empty() { &[[[0; 8]; LANES]] } else { chunks };
        let (last, kept, below) = (chunks.len() - 1, mask(width), mask(shift as usize));
        vectorized!(groups, |groups| for group in groups {
            let (low, high, used) =
                (load(&chunks[last.min(at / 64)]), load(&chunks[last.min(at / 64 + 1)]), at % 64);
            let numbers = each(|lane| (low[lane] >> used | high[lane] << 1 << (63 - used)) & kept);
            *group = each(|lane| group[lane] & below | numbers[lane].wrapping_add(base) << shift);
            at += width;
        });
        Ok(())
    }

    pub fn is_at_end(&self) -> bool {
        self.bits.div_ceil(64) * size_of::<Chunk>() == self.bytes.len()
    }
}

/// The low byte of a word of `lengths` is the length of its code.
const LENGTH_MASK: u64 = 0xff;

/// Appends codes of up to 56 bits without gaps, and pads the last byte.
#[inline(never)]
pub fn put_codes(codes: &[u64], lengths: &[u64], bytes: &mut Vec<u8>) {
    let mut at = bytes.len();
    bytes.resize(at + 7 * codes.len() + 8, 0);
    let room = &mut bytes[..];
    let (mut held, mut used) = (0u64, 0);
    for (code, length) in codes.iter().zip(lengths) {
        held |= code << used;
        used += length & LENGTH_MASK;
        room[at..at + 8].copy_from_slice(&held.to_le_bytes());
        at += used as usize / 8;
        held >>= used & 56;
        used %= 8;
    }
    bytes.truncate(at + usize::from(used > 0));
}

/// Replaces each length by a word that starts with its code, and returns the bytes that the codes take. Eight more must follow.
#[inline(never)]
pub fn get_codes(bytes: &[u8], lengths: &mut [u64]) -> Result<usize, CorruptBlock> {
    let last = bytes.len().checked_sub(8).ok_or(TRUNCATED)?;
    let mut at = 0;
    for length in lengths {
        let code = word(bytes, (at / 8).min(last)) >> (at % 8);
        at += std::mem::replace(length, code) as usize;
    }
    Some(at.div_ceil(8)).filter(|&used| used <= last).ok_or(TRUNCATED)
}

/// Appends ascending numbers in unary: number `i` sets bit `number + i`. `flags` is scratch space.
#[inline(never)]
pub fn put_unary(words: &[u64], shift: u32, flags: &mut Vec<i8>, bytes: &mut Vec<u8>) {
    let bits = words.last().map_or(0, |last| (last >> shift) as usize + words.len());
    flags.clear();
    flags.resize(bits.next_multiple_of(32), 0);
    let flags = &mut flags[..];
    words.iter().enumerate().for_each(|(index, word)| flags[(word >> shift) as usize + index] = -1);
    let end = bytes.len() + bits.div_ceil(8);
    bytes.extend(flags.as_chunks().0.iter().flat_map(|&flags| i8x32::from(flags).to_bitmask().to_le_bytes()));
    bytes.truncate(end);
}
