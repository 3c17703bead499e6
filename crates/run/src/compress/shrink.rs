//! From packed rows to columns.

use std::collections::HashMap;
use std::hint::select_unpredictable;

use tidewater_record::CommonWords;

use super::bits::{self, BitWriter, MAX_NARROW_WIDTH, mask};
use super::numbers::{Numbers, column_without_bits};
use super::scheme::{ClassWidths, Coding, Scheme, SortedLane};
use super::{CLASS_BITS, CLASSES, Codebook, Column, Contents, EliasFano, Frame, LAST_CLASS, max_rows};
use crate::block::Block;
use crate::layout::Layout;

/// Fewer rows than this save too little to pay for the work that each block takes.
const MIN_ROWS: usize = 24;
/// The most that a row takes in a column: a whole word, with its class or its marks.
const MAX_COLUMN_BYTES_PER_ROW: usize = 9;
/// For rounding to bytes, and for stores of whole words.
const SPARE_COLUMN_BYTES: usize = 64;

/// Compresses the blocks of one spill.
pub struct Compressor<'a> {
    codebook: &'a dyn Codebook,
    /// By the number of the stream.
    schemes: HashMap<u32, Scheme>,
    values: Vec<u64>,
    header: Vec<u8>,
    body: Body,
}

impl<'a> Compressor<'a> {
    pub fn new(codebook: &'a dyn Codebook) -> Self {
        let header = Vec::new();
        Self { codebook, schemes: HashMap::new(), values: Vec::new(), header, body: Body::default() }
    }

    /// The two pieces that stand for the layout and rows of one block made of `parts`, unless they are not of
    /// a kind to be compressed. The parts are of one stream, and may differ in their layouts.
    pub fn compress(&mut self, parts: &[Block]) -> Option<[&[u8]; 2]> {
        let Self { codebook, schemes, values, header, body } = self;
        let stream = parts[0].stream;
        let lanes = parts[0].layout.fields.len();
        let rows: usize = parts.iter().map(Block::fixed_rows).sum();
        if rows < MIN_ROWS || parts.iter().any(|part| part.layout.has_strings()) {
            return None;
        }
        let is_used = |&lane: &usize| !matches!(column_without_bits(parts, lane), Some(Column::Constant(0)));
        let used_lanes: Vec<_> = (0..lanes).filter(is_used).collect();
        if rows > max_rows(used_lanes.len()) {
            return None;
        }
        if schemes.get(&stream.0).is_none_or(|scheme| rows > 2 * scheme.rows) {
            schemes.insert(stream.0, Scheme::choose(parts, rows, *codebook, values));
        }
        let scheme = &schemes[&stream.0];
        assert_eq!(scheme.codings.len(), lanes, "the records of a stream have the same lanes");

        body.start(rows);
        let mut columns = Vec::with_capacity(used_lanes.len());
        let sorted = scheme.sorted.filter(|sorted| column_without_bits(parts, sorted.lane).is_none());
        match sorted {
            Some(SortedLane { lane, is_hashed: true }) => {
                let hashes = Numbers::read_hashes(parts, lane, codebook.seed(stream), values);
                columns
                    .push((lane, Column::SortedHashes(hashes.frame.base as u64, body.put_sorted(&hashes))));
            }
            Some(SortedLane { lane, is_hashed: false }) => {
                let numbers = Numbers::read(parts, lane, values);
                columns.push((lane, Column::Sorted(numbers.frame, body.put_sorted(&numbers))));
            }
            None => {}
        }
        for lane in used_lanes.into_iter().filter(|&lane| sorted.is_none_or(|sorted| sorted.lane != lane)) {
            let column = column_without_bits(parts, lane).unwrap_or_else(|| {
                body.put(
                    Numbers::read_in_order(parts, lane, &body.positions, values),
                    scheme.codings[lane],
                    codebook.common(stream, lane),
                )
            });
            columns.push((lane, column));
        }
        header.clear();
        header.extend(Layout::new(&[]).to_bytes());
        postcard::to_io(&Contents { rows, lanes, columns }, &mut *header).expect("plain data");
        Some([header, &body.bytes[..body.filled]])
    }
}

/// The columns of the block in hand.
#[derive(Default)]
struct Body {
    bytes: Vec<u8>,
    filled: usize,
    /// Where each row comes in every column.
    positions: Vec<u16>,
    counts: Vec<u16>,
    sorted: Vec<u64>,
    classes: Vec<u8>,
    ranks: Vec<u16>,
}

impl Body {
    fn start(&mut self, rows: usize) {
        self.filled = 0;
        self.positions.clear();
        self.positions.extend(0..rows as u16);
    }

    fn reserve_column(&mut self) {
        let end = self.filled + self.positions.len() * MAX_COLUMN_BYTES_PER_ROW + SPARE_COLUMN_BYTES;
        self.bytes.resize(end.max(self.bytes.len()), 0);
    }

    fn put(&mut self, numbers: Numbers, coding: Coding, common: Option<&CommonWords>) -> Column {
        let width = numbers.width() as u8;
        if width == 0 {
            return Column::Constant(numbers.frame.base);
        }
        self.reserve_column();
        match (coding, common) {
            (Coding::Dictionary(widths @ [a, b, c]), Some(common)) => {
                self.rank(numbers.values, numbers.frame, common, widths);
                self.put_classes(numbers.values, [a, b, c, width]);
                Column::Dictionary(numbers.frame, [a, b, c, width])
            }
            (Coding::Classes(widths), _) => {
                let [a, b, c] = widths.map(|own| own.min(width));
                self.classify(numbers.values, [a, b, c]);
                self.put_classes(numbers.values, [a, b, c, width]);
                Column::Classes(numbers.frame, [a, b, c, width])
            }
            _ => {
                self.filled += bits::put_fixed(&mut self.bytes[self.filled..], numbers.values, width.into());
                Column::Fixed(numbers.frame, width)
            }
        }
    }

    /// Gives each number the narrowest class that holds it.
    #[inline(never)]
    fn classify(&mut self, numbers: &[u64], widths: ClassWidths) {
        let too_wide = widths.map(|width| !mask(width.into()));
        let class = |number: &u64| too_wide.iter().map(|bits| u8::from(number & bits != 0)).sum::<u8>();
        self.classes.clear();
        self.classes.extend(numbers.iter().map(class));
    }

    /// Replaces the numbers of common words with their ranks, and gives each row its class. One loop for all of
    /// this took twice as long, as the processor could not overlap the dictionary's loads.
    #[inline(never)]
    fn rank(&mut self, numbers: &mut [u64], frame: Frame, common: &CommonWords, widths: ClassWidths) {
        common.find_ranks(numbers.iter().map(move |&number| frame.word(number)), &mut self.ranks);
        let max_ranks = widths.map(|width| (mask(width.into()) as u16).min(CommonWords::NO_RANK - 1));
        let class = |&rank: &u16| max_ranks.iter().map(|&max| u8::from(rank > max)).sum::<u8>();
        self.classes.clear();
        self.classes.extend(self.ranks.iter().map(class));
        for (stored, &rank) in numbers.iter_mut().zip(&self.ranks) {
            *stored = select_unpredictable(rank > max_ranks[LAST_CLASS - 1], *stored, rank.into());
        }
    }

    fn put_classes(&mut self, numbers: &[u64], widths: [u8; CLASSES]) {
        /// Multiplying by this brings the low two bits of each byte to the top byte.
        const GATHER: u32 = 0x0104_1040;
        let rows = numbers.len();
        self.classes.resize(rows.next_multiple_of(8 / CLASS_BITS), 0);
        let fours = self.classes.as_chunks().0;
        let (class_bytes, out) = self.bytes[self.filled..].split_at_mut(fours.len());
        for (byte, four) in class_bytes.iter_mut().zip(fours) {
            *byte = (u32::from_le_bytes(*four).wrapping_mul(GATHER) >> 24) as u8;
        }
        let write = match usize::from(widths.into_iter().fold(0, u8::max)) {
            width if 3 * width <= MAX_NARROW_WIDTH => write_numbers::<3, false>,
            width if width <= MAX_NARROW_WIDTH => write_numbers::<1, false>,
            _ => write_numbers::<1, true>,
        };
        self.filled += fours.len() + write(out, numbers, &self.classes[..rows], widths);
    }

    /// Sets the order of the rows, by a counting sort of the numbers' high bits. It must be the first column.
    #[inline(never)]
    fn put_sorted(&mut self, numbers: &Numbers) -> EliasFano {
        let rows = self.positions.len();
        // One more low bit costs as much as it saves in marks when the high bits have about a value a row.
        let low_bits = (numbers.max / (rows as u64 * 2 / 3)).max(1).ilog2() as usize;
        let marks = rows + (numbers.max >> low_bits) as usize;
        self.counts.clear();
        self.counts.resize(marks - rows + 1, 0);
        let next = &mut self.counts[..];
        numbers.iter().for_each(|number| next[(number >> low_bits) as usize] += 1);
        next.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        self.sorted.resize(rows, 0);
        let sorted = &mut self.sorted[..];
        let mut marked = vec![0u8; marks.div_ceil(8)];
        for (number, own_position) in numbers.iter().zip(&mut self.positions) {
            let high = (number >> low_bits) as usize;
            let position = usize::from(next[high]);
            next[high] += 1;
            *own_position = position as u16;
            sorted[position] = number;
            marked[(position + high) / 8] |= 1 << ((position + high) % 8);
        }
        self.reserve_column();
        self.filled += bits::put_fixed(&mut self.bytes[self.filled..], &mut self.sorted, low_bits);
        self.bytes[self.filled..][..marked.len()].copy_from_slice(&marked);
        self.filled += marked.len();
        EliasFano { low_bits: low_bits as u8, marks }
    }
}

/// Writes each number in the width of its class, `JOINED` numbers at a time, and gives the bytes used.
#[inline(never)]
fn write_numbers<const JOINED: usize, const WIDE: bool>(
    out: &mut [u8],
    numbers: &[u64],
    classes: &[u8],
    widths: [u8; CLASSES],
) -> usize {
    let widths = widths.map(usize::from);
    let mut writer = BitWriter::new(out);
    let mut put = |numbers: &[u64], classes: &[u8]| {
        let mut joined = 0;
        let mut width = 0;
        for (number, &class) in numbers.iter().zip(classes) {
            joined |= number << width;
            width += widths[usize::from(class) % CLASSES];
        }
        writer.put::<WIDE>(joined, width);
    };
    let (numbers, last_numbers) = numbers.as_chunks::<JOINED>();
    let (classes, last_classes) = classes.as_chunks::<JOINED>();
    numbers.iter().zip(classes).for_each(|(numbers, classes)| put(numbers, classes));
    put(last_numbers, last_classes);
    writer.bytes_written()
}
