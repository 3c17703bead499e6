//! Parquet's mix of repeats and packed bits, which holds dictionary indices and the marks of NULLs.

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::NullBuffer;
use tidewater_sys::Reservation;

use crate::budget::Budget;
use crate::stream::{Stream, ends_early};
use crate::trouble::{Result, corrupt};

/// Numbers are packed eight at a time, so a group is as many bytes as a number is bits.
const GROUP: usize = 8;
/// The widest group, and room to load a word from its last byte.
const GROUP_REACH: usize = 40;

/// Numbers of up to 32 bits.
pub(super) struct Numbers {
    bits: usize,
    repeats_left: usize,
    repeated: u32,
    groups_left: usize,
    /// A group that was only partly taken, and how many at its end are left.
    spare: ([u32; GROUP], usize),
}

impl Numbers {
    pub fn new(bits: u8) -> Result<Self> {
        if bits > 32 {
            return Err(corrupt("dictionary indices are too wide"));
        }
        Ok(Self { bits: bits.into(), repeats_left: 0, repeated: 0, groups_left: 0, spare: ([0; GROUP], 0) })
    }

    /// Single bits with no headers, as plain booleans are.
    pub fn bare_bits() -> Self {
        Self { bits: 1, repeats_left: 0, repeated: 0, groups_left: usize::MAX, spare: ([0; GROUP], 0) }
    }

    pub fn read(&mut self, input: &mut impl Stream, mut out: &mut [u32]) -> Result<()> {
        while !out.is_empty() {
            let count = if self.spare.1 > 0 {
                let count = self.spare.1.min(out.len());
                out[..count].copy_from_slice(&self.spare.0[GROUP - self.spare.1..][..count]);
                self.spare.1 -= count;
                count
            } else if self.repeats_left > 0 {
                let count = self.repeats_left.min(out.len());
                out[..count].fill(self.repeated);
                self.repeats_left -= count;
                count
            } else if self.groups_left > 0 {
                self.read_groups(input, out)?
            } else {
                self.read_header(input).map(|()| 0)?
            };
            out = &mut out[count..];
        }
        Ok(())
    }

    fn read_header(&mut self, input: &mut impl Stream) -> Result<()> {
        let header = input.varint()? as usize;
        if header & 1 == 1 {
            self.groups_left = header >> 1;
        } else {
            let mut bytes = [0; 4];
            input.copy_to(&mut bytes[..self.bits.div_ceil(8)])?;
            (self.repeats_left, self.repeated) = (header >> 1, u32::from_le_bytes(bytes));
            if u64::from(self.repeated) >> self.bits != 0 {
                return Err(corrupt("a repeated value is wider than its page allows"));
            }
        }
        Ok(())
    }

    /// Unpacks whole groups into `out` and counts their numbers, or failing that, one into `spare`.
    fn read_groups(&mut self, input: &mut impl Stream, out: &mut [u32]) -> Result<usize> {
        let (bytes, bits) = (input.fill(GROUP_REACH)?, self.bits);
        let groups = out.as_chunks_mut().0;
        let wanted = groups.len().min(self.groups_left);
        let groups = unpack_groups(bytes, bits, &mut groups[..wanted]);
        if groups > 0 {
            input.consume(groups * bits);
            self.groups_left -= groups;
            return Ok(groups * GROUP);
        }
        // Some writers cut a page's last group short.
        let (mut padded, length) = ([0; GROUP_REACH], bits.min(bytes.len()));
        // The padding must not be taken for numbers.
        let count = (length * 8).checked_div(bits).unwrap_or(GROUP);
        if count == 0 {
            return Err(ends_early());
        }
        padded[..length].copy_from_slice(&bytes[..length]);
        input.consume(length);
        self.groups_left -= 1;
        let mut group = unpack(&padded, bits);
        group.rotate_right(GROUP - count);
        self.spare = (group, count);
        Ok(0)
    }
}

/// Fills groups for as long as `bytes` has their reach, and returns how many.
fn unpack_groups(bytes: &[u8], bits: usize, out: &mut [[u32; GROUP]]) -> usize {
    #[inline(always)]
    fn of_width(bytes: &[u8], bits: usize, out: &mut [[u32; GROUP]]) -> usize {
        for (done, group) in out.iter_mut().enumerate() {
            let Some(packed) = bytes[done * bits..].first_chunk() else { return done };
            *group = unpack(packed, bits);
        }
        out.len()
    }
    // The loop is compiled once for each usual width, in which its shifts and offsets are constants.
    macro_rules! by_width {
        ($($width:literal)*) => {
            match bits {
                $($width => of_width(bytes, $width, out),)*
                _ => of_width(bytes, bits, out),
            }
        };
    }
    by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18)
}

#[inline(always)]
fn unpack(packed: &[u8; GROUP_REACH], bits: usize) -> [u32; GROUP] {
    std::array::from_fn(|index| {
        let word = packed[index * bits / 8 % 32..].first_chunk().expect("within reach");
        (u64::from_le_bytes(*word) >> (index * bits % 8) & ((1 << bits) - 1)) as u32
    })
}

/// Which rows of a page have a value. They come before the values, so they are kept, still encoded.
pub(super) struct Presence {
    bytes: Vec<u8>,
    next_header: usize,
    run: Run,
    run_left: usize,
    _reserved: Reservation,
}

enum Run {
    Repeat(bool),
    /// With the position of its next bit in `bytes`.
    Packed(usize),
}

impl Presence {
    pub fn load(input: &mut impl Stream, length: usize, budget: &Budget) -> Result<Self> {
        let reserved = budget.reserve(length, "a page's list of NULLs")?;
        let mut bytes = Vec::with_capacity(length);
        input.append_to(&mut bytes, length)?;
        Ok(Self { bytes, next_header: 0, run: Run::Repeat(true), run_left: 0, _reserved: reserved })
    }

    /// Nothing, if none of the next rows is NULL.
    pub fn read(&mut self, rows: usize) -> Result<Option<NullBuffer>> {
        let mut present = BooleanBufferBuilder::new(0);
        while present.len() < rows {
            let count = self.run_left.min(rows - present.len());
            self.run_left -= count;
            match &mut self.run {
                _ if count == 0 => self.read_header()?,
                Run::Repeat(true) if count == rows => return Ok(None),
                Run::Repeat(bit) => present.append_n(count, *bit),
                Run::Packed(next) => {
                    present.append_packed_range(*next..*next + count, &self.bytes);
                    *next += count;
                }
            }
        }
        Ok(Some(NullBuffer::new(present.finish())).filter(|nulls| nulls.null_count() > 0))
    }

    fn read_header(&mut self) -> Result<()> {
        let mut rest = &self.bytes[self.next_header..];
        let header = rest.varint()? as usize;
        if header & 1 == 1 {
            let length = (header >> 1).min(rest.len());
            (self.run, self.run_left) = (Run::Packed((self.bytes.len() - rest.len()) * 8), length * 8);
            rest.consume(length);
        } else {
            let [level @ (0 | 1)] = rest.array()? else {
                return Err(corrupt("a definition level is too high for its column"));
            };
            (self.run, self.run_left) = (Run::Repeat(level == 1), header >> 1);
        }
        self.next_header = self.bytes.len() - rest.len();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_that_is_cut_short_gives_only_the_numbers_that_are_there() {
        // One packed group of four-bit numbers, of which only the first four were written.
        let mut input = &[3, 0x21, 0x43][..];
        let mut numbers = Numbers::new(4).unwrap();
        let mut out = [0; 4];
        numbers.read(&mut input, &mut out).unwrap();
        assert_eq!(out, [1, 2, 3, 4]);
        assert!(numbers.read(&mut input, &mut [0]).is_err());
    }
}
