//! The encodings that are decoded a value at a time.
//!
//! Plain numbers and dictionaries, which nearly all files use, are decoded in bulk in `values`. Each
//! of the others only has to give its next value's plain bytes.

use parquet::basic::Type;
use tidewater_sys::Reservation;

use super::footer::Leaf;
use super::hybrid::Numbers;
use super::inflate::Page;
use crate::budget::Budget;
use crate::stash::{Piece, Stash};
use crate::stream::{Stream, ends_early};
use crate::trouble::{Result, Trouble, corrupt};

/// How the values of the current page are to be read.
pub(super) enum Encoded {
    Plain,
    Indices(Numbers),
    Other(Box<dyn Decoder>),
}

pub(super) const PLAIN: u64 = 0;
pub(super) const PLAIN_DICTIONARY: u64 = 2;
pub(super) const RLE: u64 = 3;
const DELTA_BINARY_PACKED: u64 = 5;
const DELTA_LENGTH_BYTE_ARRAY: u64 = 6;
const DELTA_BYTE_ARRAY: u64 = 7;
const RLE_DICTIONARY: u64 = 8;
const BYTE_STREAM_SPLIT: u64 = 9;

impl Encoded {
    /// Reads whatever comes before the first value of a page of so many rows.
    pub fn start(encoding: u64, leaf: &Leaf, rows: usize, page: &mut Page) -> Result<Self> {
        let other = |decoder: Box<dyn Decoder>| Ok(Self::Other(decoder));
        match (encoding, leaf.physical, leaf.width) {
            // Every row is NULL.
            _ if page.left() == 0 => Ok(Self::Plain),
            (PLAIN, Type::BOOLEAN, _) => other(Box::new(Booleans(Numbers::bare_bits()))),
            (PLAIN, ..) => Ok(Self::Plain),
            (PLAIN_DICTIONARY | RLE_DICTIONARY, ..) => {
                Ok(Self::Indices(Numbers::new(page.array::<1>()?[0])?))
            }
            (RLE, Type::BOOLEAN, _) => other(Box::new(Booleans(page.skip(4).and(Numbers::new(1))?))),
            (DELTA_BINARY_PACKED, Type::INT32 | Type::INT64, Some(width)) => {
                other(Box::new(Deltas::start(page, width)?))
            }
            (DELTA_LENGTH_BYTE_ARRAY, Type::BYTE_ARRAY, _) => other(Box::new(Lengths::load(page, rows)?)),
            (DELTA_BYTE_ARRAY, Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY, _) => {
                let (prefixes, suffixes) = (Lengths::load(page, rows)?, Lengths::load(page, rows)?);
                other(Box::new(Prefixed { prefixes, suffixes, last: Scratch::new(64 << 10, &page.budget) }))
            }
            (BYTE_STREAM_SPLIT, _, Some(width @ 1..=256)) => other(Box::new(Transposed::load(page, width)?)),
            _ => Err(Trouble::Unsupported(format!("encoding {encoding} of {} values", leaf.physical))),
        }
    }
}

pub(super) trait Decoder: Send {
    /// Appends the next value as the plain encoding has it, but with no length before it.
    fn next(&mut self, page: &mut Page, out: &mut Scratch) -> Result<()>;
}

/// Values' bytes. A value longer than `share` has to be reserved before it is added.
pub(super) struct Scratch {
    pub bytes: Vec<u8>,
    pub share: usize,
    reserved: Option<Reservation>,
    budget: Budget,
}

impl Scratch {
    pub fn new(share: usize, budget: &Budget) -> Self {
        Self { bytes: Vec::new(), share, reserved: None, budget: budget.clone() }
    }

    /// Starts afresh. Whoever took the bytes before has let go of them.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.reserved = None;
    }

    #[inline]
    pub fn room_for(&mut self, length: usize) -> Result<&mut Vec<u8>> {
        if length > self.share {
            self.reserved = None;
            self.reserved = Some(self.budget.reserve(length, "a single value")?);
            self.bytes.reserve_exact(length);
        }
        Ok(&mut self.bytes)
    }
}

/// A plain byte array's length: its own, unless all have one width.
#[inline]
pub(super) fn plain_length(page: &mut Page, width: Option<usize>) -> Result<usize> {
    let length = width.map_or_else(|| page.array().map(|bytes| u32::from_le_bytes(bytes) as usize), Ok)?;
    if length > page.left() { Err(ends_early()) } else { Ok(length) }
}

struct Booleans(Numbers);

impl Decoder for Booleans {
    fn next(&mut self, page: &mut Page, out: &mut Scratch) -> Result<()> {
        let mut bit = [0];
        self.0.read(page, &mut bit).map(|()| out.bytes.push(bit[0] as u8))
    }
}

/// Integers as differences. A block has a least difference, and parts that each have their own width.
struct Deltas {
    width: usize,
    count: usize,
    parts_per_block: usize,
    groups_per_part: usize,
    least: i64,
    /// Of the block's parts that are not yet begun, the last first.
    widths: Vec<u8>,
    bits: usize,
    groups_left: usize,
    group: [i64; 8],
    group_left: usize,
}

impl Deltas {
    fn start(page: &mut Page, width: usize) -> Result<Self> {
        let [block, parts, count] = [page.varint()?, page.varint()?, page.varint()?].map(|n| n as usize);
        if !(1..=1024).contains(&parts) || block == 0 || block % (8 * parts) != 0 {
            return Err(corrupt("a page of differences has a bad header"));
        }
        Ok(Self {
            width,
            count,
            parts_per_block: parts,
            groups_per_part: block / parts / 8,
            least: 0,
            widths: Vec::new(),
            bits: 0,
            groups_left: 0,
            // The header holds the first value itself.
            group: [page.zigzag()?; 8],
            group_left: 1,
        })
    }

    fn number(&mut self, page: &mut Page) -> Result<i64> {
        self.count = self.count.checked_sub(1).ok_or_else(ends_early)?;
        if self.group_left == 0 {
            self.next_group(page)?;
        }
        self.group_left -= 1;
        Ok(self.group[7 - self.group_left])
    }

    fn next_group(&mut self, page: &mut Page) -> Result<()> {
        if self.groups_left == 0 {
            if self.widths.is_empty() {
                self.least = page.zigzag()?;
                page.append_to(&mut self.widths, self.parts_per_block)?;
                self.widths.reverse();
            }
            let bits = self.widths.pop().filter(|&bits| bits <= 64);
            self.bits = bits.ok_or_else(|| corrupt("differences are too wide"))?.into();
            self.groups_left = self.groups_per_part;
        }
        // Some writers cut the last part short, after the last value.
        let mut packed = [0; 64 + 16];
        let needed = ((self.count.min(7) + 1) * self.bits).div_ceil(8);
        let length = self.bits.min(page.left()).max(needed);
        page.copy_to(&mut packed[..length])?;
        let mut value = self.group[7];
        for (index, slot) in self.group.iter_mut().enumerate() {
            let word = u128::from_le_bytes(*packed[index * self.bits / 8..].first_chunk().expect("padded"));
            let difference = word >> (index * self.bits % 8) & ((1 << self.bits) - 1);
            value = value.wrapping_add(self.least).wrapping_add(difference as i64);
            *slot = value;
        }
        (self.groups_left, self.group_left) = (self.groups_left - 1, 8);
        Ok(())
    }
}

impl Decoder for Deltas {
    fn next(&mut self, page: &mut Page, out: &mut Scratch) -> Result<()> {
        let number = self.number(page)?;
        match self.width {
            4 => out.bytes.extend_from_slice(&(number as i32).to_le_bytes()),
            _ => out.bytes.extend_from_slice(&number.to_le_bytes()),
        }
        Ok(())
    }
}

/// Byte arrays whose lengths all come first.
struct Lengths {
    stash: Stash,
    taken: usize,
}

impl Lengths {
    fn load(page: &mut Page, rows: usize) -> Result<Self> {
        let mut deltas = Deltas::start(page, 4)?;
        let count = deltas.count;
        if count > rows {
            return Err(corrupt("a page has more values than rows"));
        }
        let mut stash = Stash::new(4 * count, &page.budget)?;
        for _ in 0..count {
            stash.append(&(deltas.number(page)? as u32).to_le_bytes())?;
        }
        page.skip(deltas.groups_left.saturating_mul(deltas.bits).min(page.left()))?;
        Ok(Self { stash, taken: 0 })
    }

    fn length(&mut self) -> Result<usize> {
        let mut length = [0; 4];
        self.stash.read(4 * self.taken, &mut length)?;
        self.taken += 1;
        Ok(u32::from_le_bytes(length) as usize)
    }
}

impl Decoder for Lengths {
    fn next(&mut self, page: &mut Page, out: &mut Scratch) -> Result<()> {
        let length = plain_length(page, Some(self.length()?))?;
        page.append_to(out.room_for(length)?, length)
    }
}

/// Byte arrays that each start with some of the one before.
struct Prefixed {
    prefixes: Lengths,
    suffixes: Lengths,
    last: Scratch,
}

impl Decoder for Prefixed {
    fn next(&mut self, page: &mut Page, out: &mut Scratch) -> Result<()> {
        let (prefix, suffix) = (self.prefixes.length()?, plain_length(page, Some(self.suffixes.length()?))?);
        if prefix > self.last.bytes.len() {
            return Err(corrupt("a value's prefix is longer than the value before"));
        }
        self.last.bytes.truncate(prefix);
        page.append_to(self.last.room_for(prefix + suffix)?, suffix)?;
        out.room_for(prefix + suffix)?.extend_from_slice(&self.last.bytes);
        Ok(())
    }
}

/// A stash may be on disk, so transposed values are gathered this many at a time.
const RECENT: usize = 256;

/// The first byte of every value, then the second of every value, and so on.
struct Transposed {
    stash: Stash,
    width: usize,
    count: usize,
    taken: usize,
    recent: Vec<[u8; RECENT]>,
}

impl Transposed {
    fn load(page: &mut Page, width: usize) -> Result<Self> {
        let count = page.left() / width;
        Ok(Self { stash: page.stash_rest()?, width, count, taken: 0, recent: vec![[0; RECENT]; width] })
    }
}

impl Decoder for Transposed {
    fn next(&mut self, _: &mut Page, out: &mut Scratch) -> Result<()> {
        if self.taken == self.count {
            return Err(ends_early());
        }
        if self.taken.is_multiple_of(RECENT) {
            let length = RECENT.min(self.count - self.taken);
            for byte in 0..self.width {
                self.stash.read(byte * self.count + self.taken, &mut self.recent[byte][..length])?;
            }
        }
        out.bytes.extend(self.recent.iter().map(|bytes| bytes[self.taken % RECENT]));
        self.taken += 1;
        Ok(())
    }
}

/// A dictionary that was refused memory. It costs up to two system calls a value, but any size works.
pub(super) struct SpilledDictionary {
    values: Stash,
    /// Where each value starts and where the last one ends, unless all have one width.
    bounds: Stash,
    width: Option<usize>,
    count: usize,
    pub longest: usize,
}

impl SpilledDictionary {
    pub fn load(page: &mut Page, count: usize, width: Option<usize>) -> Result<Self> {
        let mut bounds = Stash::new(if width.is_some() { 4 } else { 4 + 4 * count }, &page.budget)?;
        if let Some(longest) = width {
            return Ok(Self { values: page.stash_rest()?, bounds, width, count, longest });
        }
        let (mut values, mut end, mut longest) = (Stash::new(page.left(), &page.budget)?, 0u32, 0);
        bounds.append(&end.to_le_bytes())?;
        for _ in 0..count {
            let length = plain_length(page, None)?;
            page.pour(length, |piece| values.append(piece))?;
            (end, longest) = (end + length as u32, longest.max(length));
            bounds.append(&end.to_le_bytes())?;
        }
        Ok(Self { values, bounds, width, count, longest })
    }

    /// Makes `out` these values, end to end, and gives their lengths. They are read in the dictionary's
    /// order, so that many share each call to the system.
    pub fn gather(&mut self, indices: &[u32], out: &mut Scratch) -> Result<Vec<usize>> {
        let mut sorted: Vec<u64> =
            (0..).zip(indices).map(|(row, &index)| u64::from(index) << 32 | row).collect();
        sorted.sort_unstable();
        if sorted.last().is_some_and(|last| (last >> 32) as usize >= self.count) {
            return Err(bad_index());
        }
        let sorted = || sorted.iter().map(|&both| ((both >> 32) as usize, both as u32 as usize));
        let ranges: Vec<_> = if let Some(width) = self.width {
            indices.iter().map(|&index| index as usize * width..(index as usize + 1) * width).collect()
        } else {
            let pieces = sorted().map(|(index, row)| Piece { from: 4 * index..4 * index + 8, to: 8 * row });
            let mut bounds = vec![[[0; 4]; 2]; indices.len()];
            self.bounds.gather(&Vec::from_iter(pieces), bounds.as_flattened_mut().as_flattened_mut())?;
            let offset = |bound| u32::from_le_bytes(bound) as usize;
            bounds.into_iter().map(|[start, end]| offset(start)..offset(end)).collect()
        };
        let (lengths, mut total) = (Vec::from_iter(ranges.iter().map(|range| range.len())), 0);
        let starts = Vec::from_iter(lengths.iter().map(|length| {
            total += length;
            total - length
        }));
        out.clear();
        out.room_for(total)?.resize(total, 0);
        let pieces = sorted().map(|(_, row)| Piece { from: ranges[row].clone(), to: starts[row] });
        self.values.gather(&Vec::from_iter(pieces), &mut out.bytes)?;
        Ok(lengths)
    }
}

#[cold]
pub(super) fn bad_index() -> Trouble {
    corrupt("a value is not in its dictionary")
}
