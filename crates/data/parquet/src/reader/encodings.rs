//! The less common encodings: the delta encodings, `BYTE_STREAM_SPLIT` and booleans.
//!
//! Nearly all files use `PLAIN` and dictionary encoding, which `values` decodes in bulk. Each decoder here only
//! converts values to the bytes that `PLAIN` would store. See the specification's
//! [Encodings](https://parquet.apache.org/docs/file-format/data-pages/encodings/).

use parquet::basic::Type;
use tidewater_fileio::{
    ByteStream, GatherRange, Result, ScanError, ScanMemory, SpillableBuffer, corrupt, unexpected_eof,
};
use tidewater_memory::MemoryReservation;

use super::page::PageStream;
use super::rle::RleDecoder;
use super::schema::LeafColumn;

/// The encoding of the current page's values, with its decoder's state.
pub(super) enum ValueEncoding {
    Plain,
    DictionaryIndices(RleDecoder),
    Deltas(Box<DeltaBinaryPackedDecoder>),
    Other(Box<dyn Decoder>),
}

pub(super) const VALUE_MEMORY: &str = "a single value";

pub(super) const PLAIN: u64 = 0;
pub(super) const PLAIN_DICTIONARY: u64 = 2;
pub(super) const RLE: u64 = 3;
const DELTA_BINARY_PACKED: u64 = 5;
const DELTA_LENGTH_BYTE_ARRAY: u64 = 6;
const DELTA_BYTE_ARRAY: u64 = 7;
const RLE_DICTIONARY: u64 = 8;
const BYTE_STREAM_SPLIT: u64 = 9;

impl ValueEncoding {
    /// Reads the encoding's header, for a page of `rows` rows.
    pub fn start(encoding: u64, leaf: &LeafColumn, rows: usize, page: &mut PageStream) -> Result<Self> {
        let other = |decoder: Box<dyn Decoder>| Ok(Self::Other(decoder));
        match (encoding, leaf.physical, leaf.width) {
            // Every row is NULL.
            _ if page.remaining_len() == 0 => Ok(Self::Plain),
            (PLAIN, Type::BOOLEAN, _) => other(Box::new(BooleanDecoder(RleDecoder::plain_booleans()))),
            (PLAIN, ..) => Ok(Self::Plain),
            (PLAIN_DICTIONARY | RLE_DICTIONARY, ..) => {
                Ok(Self::DictionaryIndices(RleDecoder::new(page.array::<1>()?[0])?))
            }
            (RLE, Type::BOOLEAN, _) => other(Box::new(BooleanDecoder(page.skip(4).and(RleDecoder::new(1))?))),
            (DELTA_BINARY_PACKED, Type::INT32 | Type::INT64, Some(width)) => {
                Ok(Self::Deltas(DeltaBinaryPackedDecoder::start(page, width)?.into()))
            }
            (DELTA_LENGTH_BYTE_ARRAY, Type::BYTE_ARRAY, _) => {
                other(Box::new(DeltaLengthByteArrayDecoder::load(page, rows)?))
            }
            (DELTA_BYTE_ARRAY, Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY, _) => {
                let (prefixes, suffixes) = (
                    DeltaLengthByteArrayDecoder::load(page, rows)?,
                    DeltaLengthByteArrayDecoder::load(page, rows)?,
                );
                other(Box::new(DeltaByteArrayDecoder {
                    prefixes,
                    suffixes,
                    last: ValueBuffer::new(64 << 10, &page.budget),
                }))
            }
            (BYTE_STREAM_SPLIT, _, Some(width @ 1..=256)) => {
                other(Box::new(ByteStreamSplitDecoder::load(page, width)?))
            }
            _ => Err(ScanError::Unsupported(format!("encoding {encoding} of {} values", leaf.physical))),
        }
    }
}

pub(super) trait Decoder: Send {
    /// Appends the next value as the plain encoding has it, but with no length before it.
    fn next(&mut self, page: &mut PageStream, out: &mut ValueBuffer) -> Result<()>;
}

/// A buffer for decoded values. A value longer than `max_batch_bytes` needs its own memory reservation.
pub(super) struct ValueBuffer {
    pub bytes: Vec<u8>,
    pub max_batch_bytes: usize,
    reserved: Option<MemoryReservation>,
    budget: ScanMemory,
}

impl ValueBuffer {
    pub fn new(max_batch_bytes: usize, budget: &ScanMemory) -> Self {
        Self { bytes: Vec::new(), max_batch_bytes, reserved: None, budget: budget.clone() }
    }

    /// Empties the buffer and releases its reservation. The previous batch must have been dropped.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.reserved = None;
    }

    #[inline]
    pub fn reserve(&mut self, length: usize) -> Result<&mut Vec<u8>> {
        if length > self.max_batch_bytes {
            self.reserved = None;
            self.reserved = Some(self.budget.reserve(length, VALUE_MEMORY)?);
            self.bytes.reserve_exact(length);
        }
        Ok(&mut self.bytes)
    }
}

/// Returns the fixed `width` if there is one, and otherwise reads the length of a `PLAIN` byte array.
#[inline]
pub(super) fn plain_length(page: &mut PageStream, width: Option<usize>) -> Result<usize> {
    let length = width.map_or_else(|| page.array().map(|bytes| u32::from_le_bytes(bytes) as usize), Ok)?;
    if length > page.remaining_len() { Err(unexpected_eof()) } else { Ok(length) }
}

struct BooleanDecoder(RleDecoder);

impl Decoder for BooleanDecoder {
    fn next(&mut self, page: &mut PageStream, out: &mut ValueBuffer) -> Result<()> {
        let mut bit = [0];
        self.0.read(page, &mut bit).map(|()| out.bytes.push(bit[0] as u8))
    }
}

/// `DELTA_BINARY_PACKED`. Each block has a minimum delta, and miniblocks that each have their own bit width.
pub(super) struct DeltaBinaryPackedDecoder {
    width: usize,
    count: usize,
    miniblocks_per_block: usize,
    groups_per_miniblock: usize,
    min_delta: i64,
    /// The bit widths of the block's remaining miniblocks, in reverse order.
    bit_widths: Vec<u8>,
    bits: usize,
    groups_left: usize,
    group: [i64; 8],
    group_left: usize,
}

impl DeltaBinaryPackedDecoder {
    fn start(page: &mut PageStream, width: usize) -> Result<Self> {
        let [block, miniblocks, count] = [page.varint()?, page.varint()?, page.varint()?].map(|n| n as usize);
        if !(1..=1024).contains(&miniblocks) || block == 0 || block % (8 * miniblocks) != 0 {
            return Err(corrupt("a DELTA_BINARY_PACKED page has a bad header"));
        }
        Ok(Self {
            width,
            count,
            miniblocks_per_block: miniblocks,
            groups_per_miniblock: block / miniblocks / 8,
            min_delta: 0,
            bit_widths: Vec::new(),
            bits: 0,
            groups_left: 0,
            // The header holds the first value itself.
            group: [page.zigzag()?; 8],
            group_left: 1,
        })
    }

    /// Appends the next values as the plain encoding has them.
    pub fn read(&mut self, page: &mut PageStream, count: usize, out: &mut Vec<u8>) -> Result<()> {
        let start = out.len();
        out.resize(start + count * self.width, 0);
        match self.width {
            4 => self.fill(page, out[start..].as_chunks_mut().0, |number| (number as i32).to_le_bytes()),
            _ => self.fill(page, out[start..].as_chunks_mut().0, i64::to_le_bytes),
        }
    }

    fn fill<T>(&mut self, page: &mut PageStream, mut out: &mut [T], plain: impl Fn(i64) -> T) -> Result<()> {
        /// One load of a word has all the bits of a delta that is at most this wide.
        const MAX_BITS: usize = 56;
        const GROUP_READ: usize = MAX_BITS + size_of::<u64>();
        while !out.is_empty() {
            let mut groups = 0;
            if self.group_left == 0 && self.groups_left == 0 && self.count > 0 {
                self.next_miniblock(page)?;
            }
            if self.group_left == 0 && self.bits <= MAX_BITS {
                let (bits, mut value) = (self.bits, self.group[7]);
                let wanted = self.groups_left.min(self.count / 8);
                let bytes = page.fill(1)?;
                for group in out.as_chunks_mut::<8>().0.iter_mut().take(wanted) {
                    let Some(packed) = bytes[groups * bits..].first_chunk::<GROUP_READ>() else { break };
                    for (index, slot) in group.iter_mut().enumerate() {
                        let word = packed[index * bits / 8..].first_chunk().expect("within reach");
                        let delta = u64::from_le_bytes(*word) >> (index * bits % 8) & ((1 << bits) - 1);
                        value = value.wrapping_add(self.min_delta.wrapping_add(delta as i64));
                        *slot = plain(value);
                    }
                    groups += 1;
                }
                page.consume(groups * bits);
                self.group[7] = value;
                self.groups_left -= groups;
                self.count -= 8 * groups;
            }
            if groups == 0 {
                out[0] = plain(self.number(page)?);
            }
            out = &mut out[(8 * groups).max(1)..];
        }
        Ok(())
    }

    fn number(&mut self, page: &mut PageStream) -> Result<i64> {
        self.count = self.count.checked_sub(1).ok_or_else(unexpected_eof)?;
        if self.group_left == 0 {
            self.next_group(page)?;
        }
        self.group_left -= 1;
        Ok(self.group[7 - self.group_left])
    }

    fn next_miniblock(&mut self, page: &mut PageStream) -> Result<()> {
        if self.bit_widths.is_empty() {
            self.min_delta = page.zigzag()?;
            page.append_to(&mut self.bit_widths, self.miniblocks_per_block)?;
            self.bit_widths.reverse();
        }
        let bits = self.bit_widths.pop().filter(|&bits| bits <= 64);
        self.bits = bits.ok_or_else(|| corrupt("a miniblock's bit width is over 64"))?.into();
        self.groups_left = self.groups_per_miniblock;
        Ok(())
    }

    fn next_group(&mut self, page: &mut PageStream) -> Result<()> {
        if self.groups_left == 0 {
            self.next_miniblock(page)?;
        }
        // Some writers truncate the last miniblock after its last value.
        let mut packed = [0; 64 + 16];
        let needed = ((self.count.min(7) + 1) * self.bits).div_ceil(8);
        let length = self.bits.min(page.remaining_len()).max(needed);
        page.copy_to(&mut packed[..length])?;
        let mut value = self.group[7];
        for (index, slot) in self.group.iter_mut().enumerate() {
            let word = u128::from_le_bytes(*packed[index * self.bits / 8..].first_chunk().expect("padded"));
            let delta = word >> (index * self.bits % 8) & ((1 << self.bits) - 1);
            value = value.wrapping_add(self.min_delta).wrapping_add(delta as i64);
            *slot = value;
        }
        (self.groups_left, self.group_left) = (self.groups_left - 1, 8);
        Ok(())
    }
}

/// `DELTA_LENGTH_BYTE_ARRAY`: the lengths of all values, followed by their bytes.
struct DeltaLengthByteArrayDecoder {
    buffer: SpillableBuffer,
    taken: usize,
}

impl DeltaLengthByteArrayDecoder {
    fn load(page: &mut PageStream, rows: usize) -> Result<Self> {
        let mut deltas = DeltaBinaryPackedDecoder::start(page, 4)?;
        let count = deltas.count;
        if count > rows {
            return Err(corrupt("a page has more values than rows"));
        }
        let mut buffer = SpillableBuffer::new(4 * count, &page.budget)?;
        for _ in 0..count {
            buffer.append(&(deltas.number(page)? as u32).to_le_bytes())?;
        }
        page.skip(deltas.groups_left.saturating_mul(deltas.bits).min(page.remaining_len()))?;
        Ok(Self { buffer, taken: 0 })
    }

    fn length(&mut self) -> Result<usize> {
        let mut length = [0; 4];
        self.buffer.read(4 * self.taken, &mut length)?;
        self.taken += 1;
        Ok(u32::from_le_bytes(length) as usize)
    }
}

impl Decoder for DeltaLengthByteArrayDecoder {
    fn next(&mut self, page: &mut PageStream, out: &mut ValueBuffer) -> Result<()> {
        let length = plain_length(page, Some(self.length()?))?;
        page.append_to(out.reserve(length)?, length)
    }
}

/// `DELTA_BYTE_ARRAY`: each value is a prefix of the previous value, followed by a suffix.
struct DeltaByteArrayDecoder {
    prefixes: DeltaLengthByteArrayDecoder,
    suffixes: DeltaLengthByteArrayDecoder,
    last: ValueBuffer,
}

impl Decoder for DeltaByteArrayDecoder {
    fn next(&mut self, page: &mut PageStream, out: &mut ValueBuffer) -> Result<()> {
        let (prefix, suffix) = (self.prefixes.length()?, plain_length(page, Some(self.suffixes.length()?))?);
        if prefix > self.last.bytes.len() {
            return Err(corrupt("a value's prefix is longer than the value before"));
        }
        self.last.bytes.truncate(prefix);
        page.append_to(self.last.reserve(prefix + suffix)?, suffix)?;
        out.reserve(prefix + suffix)?.extend_from_slice(&self.last.bytes);
        Ok(())
    }
}

/// The page may have spilled to disk, so this many values are gathered from the byte streams at a time.
const GATHER_VALUES: usize = 256;

/// `BYTE_STREAM_SPLIT`: the first byte of every value, then the second byte of every value, and so on.
struct ByteStreamSplitDecoder {
    buffer: SpillableBuffer,
    width: usize,
    count: usize,
    taken: usize,
    gathered: Vec<[u8; GATHER_VALUES]>,
}

impl ByteStreamSplitDecoder {
    fn load(page: &mut PageStream, width: usize) -> Result<Self> {
        let count = page.remaining_len() / width;
        Ok(Self {
            buffer: page.buffer_remaining()?,
            width,
            count,
            taken: 0,
            gathered: vec![[0; GATHER_VALUES]; width],
        })
    }
}

impl Decoder for ByteStreamSplitDecoder {
    fn next(&mut self, _: &mut PageStream, out: &mut ValueBuffer) -> Result<()> {
        if self.taken == self.count {
            return Err(unexpected_eof());
        }
        if self.taken.is_multiple_of(GATHER_VALUES) {
            let length = GATHER_VALUES.min(self.count - self.taken);
            for byte in 0..self.width {
                self.buffer.read(byte * self.count + self.taken, &mut self.gathered[byte][..length])?;
            }
        }
        out.bytes.extend(self.gathered.iter().map(|bytes| bytes[self.taken % GATHER_VALUES]));
        self.taken += 1;
        Ok(())
    }
}

/// A dictionary that did not fit in memory. A lookup costs up to two system calls, but any size works.
pub(super) struct SpilledDictionary {
    values: SpillableBuffer,
    /// Where each value starts and where the last one ends, unless all have one width.
    offsets: SpillableBuffer,
    width: Option<usize>,
    count: usize,
    pub max_value_len: usize,
}

impl SpilledDictionary {
    pub fn load(page: &mut PageStream, count: usize, width: Option<usize>) -> Result<Self> {
        let mut offsets =
            SpillableBuffer::new(if width.is_some() { 4 } else { 4 + 4 * count }, &page.budget)?;
        if let Some(max_value_len) = width {
            return Ok(Self { values: page.buffer_remaining()?, offsets, width, count, max_value_len });
        }
        let (mut values, mut end, mut max_value_len) =
            (SpillableBuffer::new(page.remaining_len(), &page.budget)?, 0u32, 0);
        offsets.append(&end.to_le_bytes())?;
        for _ in 0..count {
            let length = plain_length(page, None)?;
            page.for_each_chunk(length, |piece| values.append(piece))?;
            (end, max_value_len) = (end + length as u32, max_value_len.max(length));
            offsets.append(&end.to_le_bytes())?;
        }
        Ok(Self { values, offsets, width, count, max_value_len })
    }

    /// Replaces `out` with the values at `indices`, concatenated, and returns their lengths. It reads them in the
    /// dictionary's order, so that many share each system call.
    pub fn gather(&mut self, indices: &[u32], out: &mut ValueBuffer) -> Result<Vec<usize>> {
        let mut sorted: Vec<u64> =
            (0..).zip(indices).map(|(row, &index)| u64::from(index) << 32 | row).collect();
        sorted.sort_unstable();
        if sorted.last().is_some_and(|last| (last >> 32) as usize >= self.count) {
            return Err(invalid_dictionary_index());
        }
        let sorted = || sorted.iter().map(|&both| ((both >> 32) as usize, both as u32 as usize));
        let ranges: Vec<_> = if let Some(width) = self.width {
            indices.iter().map(|&index| index as usize * width..(index as usize + 1) * width).collect()
        } else {
            let gathers =
                sorted().map(|(index, row)| GatherRange { from: 4 * index..4 * index + 8, to: 8 * row });
            let mut offsets = vec![[[0; 4]; 2]; indices.len()];
            self.offsets.gather(&Vec::from_iter(gathers), offsets.as_flattened_mut().as_flattened_mut())?;
            let offset = |bound| u32::from_le_bytes(bound) as usize;
            offsets.into_iter().map(|[start, end]| offset(start)..offset(end)).collect()
        };
        let (lengths, mut total) = (Vec::from_iter(ranges.iter().map(|range| range.len())), 0);
        let starts = Vec::from_iter(lengths.iter().map(|length| {
            total += length;
            total - length
        }));
        out.clear();
        out.reserve(total)?.resize(total, 0);
        let gathers = sorted().map(|(_, row)| GatherRange { from: ranges[row].clone(), to: starts[row] });
        self.values.gather(&Vec::from_iter(gathers), &mut out.bytes)?;
        Ok(lengths)
    }
}

#[cold]
pub(super) fn invalid_dictionary_index() -> ScanError {
    corrupt("a value is not in its dictionary")
}
