//! From packed rows to columns.

use tidewater_aggregate::{CommonWords, StreamId, word_hasher};

use super::{Codebook, Coded, Contents, Place, Sorted, bits, most_rows, plain_columns};
use crate::block::{Block, CHECKSUM_BYTES};
use crate::layout::Layout;

/// Fewer rows than this save too little to pay for the work that each block takes.
const LEAST_ROWS: usize = 128;
/// This many rows are enough to tell whether a lane routed them.
const GLANCE: usize = 16;

/// What stands for a block's layout and rows, unless they are not of a kind to be compressed.
pub fn compress(block: Block, codebook: &dyn Codebook) -> Option<Vec<u8>> {
    let Block { stream, layout, padded, .. } = block;
    let rows = block.rows().len() / layout.row_bytes;
    if !(LEAST_ROWS..=most_rows(layout)).contains(&rows) || layout.lengths().next().is_some() {
        return None;
    }
    let common =
        |place: &Place| codebook.common(stream, place.lane).filter(|common| common.bits() < place.width);
    let widest = Place::all(layout).max_by_key(|place| (common(place).is_none(), place.width))?;
    let mut body = Vec::with_capacity(padded.len() + CHECKSUM_BYTES);
    let (sorted, order) = put_sorted(Rows::in_order(block, rows), widest, stream, codebook, &mut body);
    let code = |place: Place| put_coded(&order, place, common(&place)?, &mut body);
    let coded = Place::all(layout).filter(|place| place.lane != widest.lane).filter_map(code).collect();
    let contents = Contents { rows, sorted, coded };
    for column in plain_columns(layout, &contents) {
        let (at, end) = (column[0].at, column[column.len() - 1].end());
        bits::put(&mut body, order.bits(at, end - at).collect(), end - at);
    }
    let written = postcard::to_stdvec(&contents).expect("plain data");
    Some([Layout::new(&[]).to_bytes(), layout.to_bytes(), written, body].concat())
}

/// A block's rows in some order.
struct Rows<'a> {
    padded: &'a [u8],
    starts: Vec<u32>,
}

impl<'a> Rows<'a> {
    fn in_order(block: Block<'a>, rows: usize) -> Self {
        Self {
            padded: block.padded,
            starts: (0..rows as u32).map(|row| row * block.layout.row_bytes as u32).collect(),
        }
    }

    /// The `width` bits from bit `at` of each row.
    #[inline(always)]
    fn bits(&self, at: usize, width: usize) -> impl ExactSizeIterator<Item = u64> {
        let (bytes, mask) = (&self.padded[at / 8..], bits::mask(width));
        self.starts.iter().map(move |&start| bits::load(bytes, start as usize) >> (at % 8) & mask)
    }
}

/// Also gives the rows in the order in which they were put.
fn put_sorted<'a>(
    rows: Rows<'a>,
    place: Place,
    stream: StreamId,
    codebook: &dyn Codebook,
    out: &mut Vec<u8>,
) -> (Sorted, Rows<'a>) {
    let (hash, count) = (word_hasher(codebook.seed(stream)), rows.starts.len());
    let hashes = || rows.bits(place.at, place.width).map(|field| hash(place.word(field)));
    let (least, most) = extremes(hashes().take(GLANCE));
    let (numbers, least_hash, most) = if most - least < bits::mask(place.width) / 2 {
        let mut hashes: Vec<_> = hashes().collect();
        let (least, most) = extremes(hashes.iter().copied());
        hashes.iter_mut().for_each(|hash| *hash -= least);
        (hashes, Some(least), most - least)
    } else {
        (rows.bits(place.at, place.width).collect(), None, bits::mask(place.width))
    };
    // One more low bit costs as much as it saves in marks when the high bits have about a value a row.
    let low_bits = (most / (count as u64 * 2 / 3)).max(1).ilog2() as usize;
    let marks = count + (most >> low_bits) as usize;

    // A counting sort by the high bits.
    let mut next = vec![0u32; marks - count + 1];
    numbers.iter().for_each(|number| next[(number >> low_bits) as usize] += 1);
    next.iter_mut().fold(0, |before, rows| before + std::mem::replace(rows, before));
    let (mut sorted, mut starts, mut marked) = (vec![0; count], vec![0; count], vec![0u8; marks.div_ceil(8)]);
    for (&number, &start) in numbers.iter().zip(&rows.starts) {
        let high = (number >> low_bits) as usize;
        let row = next[high] as usize;
        next[high] += 1;
        (sorted[row], starts[row]) = (number, start);
        marked[(row + high) / 8] |= 1 << ((row + high) % 8);
    }
    bits::put(out, sorted, low_bits);
    out.extend(marked);
    (Sorted { lane: place.lane, least_hash, low_bits, marks }, Rows { starts, ..rows })
}

fn extremes(numbers: impl Iterator<Item = u64>) -> (u64, u64) {
    numbers.fold((u64::MAX, 0), |(least, most), number| (number.min(least), number.max(most)))
}

/// Puts nothing if too few rows are common.
fn put_coded(rows: &Rows, place: Place, common: &CommonWords, out: &mut Vec<u8>) -> Option<Coded> {
    let count = rows.starts.len();
    let (mut flags, mut codes, mut others) = (vec![0u8; count], vec![0; count], vec![0; count]);
    let mut common_rows = 0;
    // With no branch, as one would go either way at random.
    for ((row, field), flag) in rows.bits(place.at, place.width).enumerate().zip(&mut flags) {
        let code = common.code(place.word(field));
        (codes[common_rows], others[row - common_rows]) = (code, field);
        *flag = u8::from(common.word(code) == place.word(field));
        common_rows += usize::from(*flag);
    }
    (common_rows * (place.width - common.bits()) > count).then(|| {
        bits::put_flags(out, flags);
        codes.truncate(common_rows);
        others.truncate(count - common_rows);
        bits::put(out, codes, common.bits());
        bits::put(out, others, place.width);
        Coded { lane: place.lane, common_rows }
    })
}
