//! The form in which [rows of words](crate::words) reach the disk and the network: sorted by hash, and packed by column.
//!
//! ```text
//! block = header, high bits of the hashes, codes, columns of fixed width
//! ```
//!
//! | What | How it is stored |
//! |---|---|
//! | The hash, which stands for the value | Elias-Fano: the low bits as they are, and the ascending high bits in about two bits a row |
//! | A hash that repeats the one before it | One bit, if there are enough of those |
//! | A field with width classes | Two bits for its class, and then the class's bits among the row's *codes* |
//! | Any other field | Its distance from the block's minimum, in the bits that the block needs |
//!
//! The order of a block's rows is arbitrary, so sorting `n` of them saves about log2(n) bits of each. The code needs them in
//! order of their high bits only, which takes one pass of a counting sort.

use serde::{Deserialize, Serialize};
use tidewater_sys::vectorized;
use tidewater_vector::{CountingSort, append_set_bits};

use crate::bits::{LANES, LaneReader, LaneWriter, get_codes, put_codes, put_unary};
use crate::chunk::width_lookup;
use crate::layout::{CLASS_BITS, CLASSES, mask, width_of};
use crate::words::{WordField, WordLayout, swap_halves};
use crate::{CorruptBlock, RowBlock};

/// The limit on a block's rows of words. Positions among them fit 16 bits.
const MAX_ROW_BYTES: usize = 256 << 10;
/// While a group's codes are collected, each row has a word with their length, and their classes from this bit on.
const FIRST_CLASS_BIT: usize = 8;
const MALFORMED: CorruptBlock = CorruptBlock("a block of columns makes no sense");

#[derive(Serialize, Deserialize)]
struct Header {
    rows: u16,
    /// The hashes that are stored. If there are fewer than rows, a column of bits marks the rows that have a new one.
    hashes: u16,
    least_hash: u64,
    low_bits: u8,
    unary_bytes: u32,
    code_bytes: u32,
    /// The minimum and the width of each field without classes.
    frames: Vec<(u64, u8)>,
}

/// Converts rows of words to a block of columns, and back. It holds only scratch space.
#[derive(Default)]
pub struct ColumnCodec {
    /// Each word of the sorted rows, padded to whole [`LANES`].
    columns: Vec<u64>,
    numbers: Vec<u64>,
    codes: Vec<u64>,
    cells: Vec<u16>,
    sorter: CountingSort,
    places: Vec<u16>,
    flags: Vec<i8>,
    positions: Vec<u32>,
    lanes: LaneWriter,
    body: Vec<u8>,
    output: Vec<u8>,
}

/// Returns the first items of some scratch space, whose contents are unspecified.
fn room<T: Clone + Default>(scratch: &mut Vec<T>, length: usize) -> &mut [T] {
    scratch.resize(scratch.len().max(length), T::default());
    &mut scratch[..length]
}

/// The code is shortest if the high bits have about as many values as there are hashes.
fn low_bits_for(range: u64, hashes: usize) -> u32 {
    width_of(range / (hashes as u64 * 3 / 2 + 1)).into()
}

/// The least and the greatest of a field.
fn bounds(words: &[u64], shift: u32, width: u32) -> (u64, u64) {
    let numbers = words.iter().map(move |word| word >> shift & mask(width as usize));
    vectorized!(&mut (), |_none| numbers.fold((u64::MAX, 0), |(min, max), it| (it.min(min), it.max(max))))
}

impl ColumnCodec {
    /// Returns the block for some whole rows, or `None` unless it is shorter than they are.
    pub(crate) fn pack(&mut self, layout: &WordLayout, rows: &[u8]) -> Option<&[u8]> {
        let count = Some(rows.len() / 8 / layout.row_words)
            .filter(|&it| it >= LANES && rows.len() <= MAX_ROW_BYTES)?;
        let padded = count.next_multiple_of(LANES);
        let (least_hash, range) = self.sort(layout, rows.as_chunks().0, count);
        self.lanes.clear();
        self.body.clear();
        let (hashes, low_bits) = self.put_hashes(count, range);
        let unary_bytes = self.body.len();
        let mut frames = Vec::with_capacity(layout.fixed.len());
        for &WordField { word, shift, width } in &layout.fixed {
            let words = &self.columns[word * padded..][..padded];
            let (min, max) = bounds(words, shift, width);
            self.lanes.put(words, shift, min, width_of(max - min).into());
            frames.push((min, width_of(max - min)));
        }
        layout.classed.iter().for_each(|group| self.put_classed(group, count));
        let header = Header {
            rows: count as u16,
            hashes: hashes as u16,
            least_hash,
            low_bits: low_bits as u8,
            unary_bytes: unary_bytes as u32,
            code_bytes: (self.body.len() - unary_bytes) as u32,
            frames,
        };
        self.output.clear();
        self.output = postcard::to_extend(&header, std::mem::take(&mut self.output)).expect("plain data");
        self.output.extend_from_slice(&self.body);
        self.output.extend_from_slice(self.lanes.bytes());
        Some(&self.output[..]).filter(|block| block.len() < rows.len())
    }

    /// Fills the columns. The first gets each hash's distance from the least, which is returned with the greatest distance.
    #[inline(never)]
    fn sort(&mut self, layout: &WordLayout, words: &[[u8; 8]], count: usize) -> (u64, u64) {
        let WordLayout { row_words, unused_hash_bits, .. } = *layout;
        let padded = count.next_multiple_of(LANES);
        let hashes = room(&mut self.numbers, count);
        for (hash, row) in hashes.iter_mut().zip(words.chunks_exact(row_words)) {
            *hash = swap_halves(u64::from_le_bytes(row[0])) >> unused_hash_bits;
        }
        let (least, greatest) = bounds(hashes, 0, u64::BITS);
        let (hashes, low_bits) = (&*hashes, low_bits_for(greatest - least, count));
        let cells = room(&mut self.cells, count);
        vectorized!(&mut *cells, |cells| for (cell, hash) in cells.iter_mut().zip(hashes) {
            *cell = ((hash - least) >> low_bits) as u16;
        });
        self.sorter.places(cells, ((greatest - least) >> low_bits) as usize + 1, &mut self.places);
        let (columns, places) = (room(&mut self.columns, row_words * padded), &self.places[..]);
        let (first, others) = columns.split_at_mut(padded);
        first[count..].fill(0);
        hashes.iter().zip(places).for_each(|(hash, &place)| first[usize::from(place)] = hash - least);
        for (word, column) in (1..).zip(others.chunks_exact_mut(padded)) {
            for (row, &place) in words.chunks_exact(row_words).zip(places) {
                column[usize::from(place)] = u64::from_le_bytes(row[word]);
            }
            let padding = column[0];
            column[count..].fill(padding);
        }
        (least, greatest - least)
    }

    /// Returns how many hashes it has stored, and their low bits.
    #[inline(never)]
    fn put_hashes(&mut self, mut count: usize, range: u64) -> (usize, u32) {
        let hashes = &mut self.columns[..count.next_multiple_of(LANES)];
        let repeats = hashes[..count].iter().zip(&hashes[1..count]).filter(|(a, b)| a == b).count();
        // Marks cost a bit for each row, and some time.
        if repeats * low_bits_for(range, count) as usize > 2 * count {
            let are_new = room(&mut self.numbers, hashes.len());
            let mut last = !hashes[0];
            let rows = std::mem::take(&mut count);
            for (row, is_new) in are_new[..rows].iter_mut().enumerate() {
                *is_new = u64::from(hashes[row] != last);
                last = hashes[row];
                hashes[count] = last;
                count += *is_new as usize;
            }
            are_new[rows..].fill(0);
            self.lanes.put(are_new, 0, 0, 1);
        }
        // Fewer hashes have no fewer low bits, so their high bits still ascend.
        let low_bits = low_bits_for(range, count);
        self.lanes.put(&hashes[..count.next_multiple_of(LANES)], 0, 0, low_bits);
        put_unary(&hashes[..count], low_bits, &mut self.flags, &mut self.body);
        (count, low_bits)
    }

    fn put_classed(&mut self, group: &[(WordField, [u8; CLASSES])], count: usize) {
        let padded = count.next_multiple_of(LANES);
        let (codes, states) = (room(&mut self.codes, padded), room(&mut self.numbers, padded));
        for (index, &(WordField { word, shift, width }, widths)) in group.iter().enumerate() {
            let (words, codes) = (&self.columns[word * padded..][..padded], &mut *codes);
            let [a, b, c, _] = widths.map(|width| mask(width.into()));
            let (width_of, max) = (width_lookup(widths), mask(width as usize));
            let earlier = if index == 0 { 0 } else { u64::MAX };
            vectorized!(&mut *states, |states| for ((state, code), word) in
                states.iter_mut().zip(codes).zip(words)
            {
                let number = word >> shift & max;
                let class = u64::from(number > a) + u64::from(number > b) + u64::from(number > c);
                *code = *code & earlier | number << (*state & earlier & 63);
                *state =
                    (*state & earlier) + (class << (FIRST_CLASS_BIT + CLASS_BITS * index)) + width_of(class);
            });
        }
        self.lanes.put(states, FIRST_CLASS_BIT as u32, 0, (CLASS_BITS * group.len()) as u32);
        put_codes(&codes[..count], states, &mut self.body);
    }

    /// Returns an ordinary block with the rows of a block of columns, whose bytes are not trusted.
    pub(crate) fn unpack<'a>(
        &'a mut self,
        layout: &WordLayout,
        block: RowBlock<'a>,
    ) -> Result<RowBlock<'a>, CorruptBlock> {
        let (header, rest): (Header, _) = postcard::take_from_bytes(block.rows).or(Err(MALFORMED))?;
        let (count, row_words) = (usize::from(header.rows), layout.row_words);
        let fits = |(&(_, width), field): (&(u64, u8), &WordField)| u32::from(width) <= field.width;
        let is_valid = (1..=header.rows).contains(&header.hashes)
            && 8 * row_words * count <= MAX_ROW_BYTES
            && header.low_bits < 64
            && header.unary_bytes as usize <= count
            && header.frames.len() == layout.fixed.len()
            && header.frames.iter().zip(&layout.fixed).all(fits);
        let (unary, mut codes) =
            rest.split_at_checked(header.unary_bytes as usize).filter(|_| is_valid).ok_or(MALFORMED)?;
        let packed = codes.get(header.code_bytes as usize..).ok_or(MALFORMED)?;
        let mut lanes = LaneReader::new(packed);
        let padded = count.next_multiple_of(LANES);
        room(&mut self.columns, row_words * padded)[padded..].fill(0);
        self.get_hashes(&header, layout.unused_hash_bits, unary, &mut lanes)?;
        for (field, &(min, width)) in layout.fixed.iter().zip(&header.frames) {
            lanes.get(&mut self.columns[field.word * padded..][..padded], field.shift, min, width.into())?;
        }
        for group in &layout.classed {
            codes = &codes[self.get_classed(group, count, codes, &mut lanes)?..];
        }
        if codes.len() != packed.len() || !lanes.is_at_end() {
            return Err(MALFORMED);
        }
        let rows = room(&mut self.output, 8 * row_words * count);
        let interleave = match row_words {
            2 => interleave::<2>,
            3 => interleave::<3>,
            4 => interleave::<4>,
            _ => interleave_any,
        };
        interleave(&self.columns[..row_words * padded], padded, rows.as_chunks_mut().0);
        Ok(RowBlock { rows, ..block })
    }

    #[inline(never)]
    fn get_hashes(
        &mut self,
        header: &Header,
        unused_bits: u32,
        unary: &[u8],
        lanes: &mut LaneReader,
    ) -> Result<(), CorruptBlock> {
        let [rows, count] = [header.rows, header.hashes].map(usize::from);
        let are_new = room(&mut self.numbers, rows.next_multiple_of(LANES));
        let column = &mut self.columns[..are_new.len()];
        let stored = if count < rows { room(&mut self.codes, are_new.len()) } else { &mut *column };
        if count < rows {
            lanes.get(are_new, 0, 0, 1)?;
        }
        lanes.get(&mut stored[..count.next_multiple_of(LANES)], 0, 0, header.low_bits.into())?;
        self.positions.clear();
        append_set_bits(unary, 0, &mut self.positions);
        let positions = Some(&self.positions[..]).filter(|it| it.len() == count).ok_or(MALFORMED)?;
        let (least, low_bits) = (header.least_hash, header.low_bits);
        vectorized!(stored, |stored| for (index, (hash, &position)) in
            stored.iter_mut().zip(positions).enumerate()
        {
            let high = u64::from(position).wrapping_sub(index as u64);
            *hash = swap_halves(least.wrapping_add(high << low_bits | *hash) << unused_bits);
        });
        if count < rows {
            let (stored, mut at) = (&self.codes[..count], usize::MAX);
            for (hash, &is_new) in column.iter_mut().zip(&are_new[..rows]) {
                at = at.wrapping_add(is_new as usize);
                *hash = *stored.get(at).ok_or(MALFORMED)?;
            }
        }
        Ok(())
    }

    /// Returns how many of the `bytes` the group's codes took.
    fn get_classed(
        &mut self,
        group: &[(WordField, [u8; CLASSES])],
        count: usize,
        bytes: &[u8],
        lanes: &mut LaneReader,
    ) -> Result<usize, CorruptBlock> {
        let padded = count.next_multiple_of(LANES);
        let (codes, classes) = (room(&mut self.codes, count), room(&mut self.numbers, padded));
        lanes.get(classes, 0, 0, (CLASS_BITS * group.len()) as u32)?;
        let classes = &*classes;
        let widths_of = |index: usize| {
            let width_of = width_lookup(group[index].1);
            classes.iter().map(move |classes| width_of(classes >> (CLASS_BITS * index) & mask(CLASS_BITS)))
        };
        for index in 0..group.len() {
            let (widths, earlier) = (widths_of(index), if index == 0 { 0 } else { u64::MAX });
            vectorized!(&mut *codes, |lengths| for (length, width) in lengths.iter_mut().zip(widths) {
                *length = (*length & earlier) + width;
            });
        }
        let used = get_codes(bytes, codes)?;
        for (index, &(WordField { word, shift, .. }, _)) in group.iter().enumerate() {
            let (widths, codes) = (widths_of(index), &mut *codes);
            vectorized!(&mut self.columns[word * padded..][..padded], |words| {
                for ((word, code), width) in words.iter_mut().zip(codes).zip(widths) {
                    *word |= (*code & !(u64::MAX << (width & 63))) << shift;
                    *code >>= width & 63;
                }
            });
        }
        Ok(used)
    }
}

#[inline(never)]
fn interleave<const WORDS: usize>(columns: &[u64], stride: usize, rows: &mut [[u8; 8]]) {
    let rows = rows.as_chunks_mut::<WORDS>().0;
    let columns: [&[u64]; WORDS] = std::array::from_fn(|word| &columns[word * stride..][..rows.len()]);
    for (index, row) in rows.iter_mut().enumerate() {
        *row = std::array::from_fn(|word| columns[word][index].to_le_bytes());
    }
}

fn interleave_any(columns: &[u64], stride: usize, rows: &mut [[u8; 8]]) {
    for (word, column) in columns.chunks_exact(stride).enumerate() {
        let rows = rows.chunks_exact_mut(columns.len() / stride);
        rows.zip(column).for_each(|(row, value)| row[word] = value.to_le_bytes());
    }
}
