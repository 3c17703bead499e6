//! From columns to a batch.

use tidewater_record::{Batch, CommonWords, Lane, unhash};

use super::bits::{self, BitReader, MAX_NARROW_WIDTH};
use super::{CLASS_BITS, CLASSES, CLASSES_PER_WORD, Codebook, Column, Contents, EliasFano, Frame, max_rows};
use crate::block::{Block, Corrupt};
use crate::layout::MAX_LANES;

/// The low bit of each class in a word of them.
const LOW_BITS: u64 = 0x5555_5555_5555_5555;
const MALFORMED: Corrupt = Corrupt("a compressed block is malformed");

impl Block<'_> {
    /// The records of a block that [is compressed](Block::is_compressed).
    pub fn expand(&self, codebook: &dyn Codebook) -> Result<Batch, Corrupt> {
        let (contents, padded) = postcard::take_from_bytes(self.padded).or(Err(MALFORMED))?;
        let Contents { rows, lanes, columns } = contents;
        if !(1..=max_rows(columns.len())).contains(&rows) || !(1..=MAX_LANES).contains(&lanes) {
            return Err(MALFORMED);
        }
        let mut body = Body { padded, rows };
        let mut lanes = vec![Lane::ZERO; lanes];
        for (lane, column) in columns {
            let expanded = match column {
                Column::Constant(word) => Lane::Constant(word),
                // Its twin is listed before it, or is zero.
                Column::Twin(twin) => lanes.get(twin).ok_or(MALFORMED)?.clone(),
                Column::Fixed(frame, width) => words(frame, body.take_fixed(width)?),
                Column::Classes(frame, widths) => {
                    Lane::Words(body.take_classes(widths, [frame; CLASSES])?.into())
                }
                Column::Dictionary(frame, widths) => {
                    let common = codebook.common(self.stream, lane).ok_or(MALFORMED)?;
                    Lane::Words(body.take_ranks(widths, frame, common)?.into())
                }
                Column::Sorted(frame, coding) => words(frame, body.take_sorted(coding)?),
                Column::SortedHashes(min, coding) => unhash(
                    body.take_sorted(coding)?.into_iter().map(|number| number.wrapping_add(min)),
                    codebook.seed(self.stream),
                ),
            };
            *lanes.get_mut(lane).ok_or(MALFORMED)? = expanded;
        }
        Ok(Batch { rows, lanes })
    }
}

fn words(frame: Frame, numbers: Vec<u64>) -> Lane {
    match frame.step {
        1 => numbers.into_iter().map(|number| frame.base.wrapping_add(number as i64)).collect(),
        _ => numbers.into_iter().map(|number| frame.word(number)).collect(),
    }
}

/// The columns that have not been read yet.
struct Body<'a> {
    padded: &'a [u8],
    rows: usize,
}

fn checked_width(width: u8) -> Result<usize, Corrupt> {
    if width <= 64 { Ok(width.into()) } else { Err(MALFORMED) }
}

impl Body<'_> {
    fn take_fixed(&mut self, width: u8) -> Result<Vec<u64>, Corrupt> {
        bits::take_fixed(&mut self.padded, self.rows, checked_width(width)?)
    }

    #[inline(never)]
    fn take_ranks(
        &mut self,
        widths: [u8; CLASSES],
        frame: Frame,
        common: &CommonWords,
    ) -> Result<Vec<i64>, Corrupt> {
        const RANK: Frame = Frame { base: 0, step: 1 };
        let class_words = bits::take_words(&mut { self.padded }, self.rows * CLASS_BITS)?;
        let mut words = self.take_classes(widths, [RANK, RANK, RANK, frame])?;
        let by_rank = common.by_rank();
        for (words, classes) in words.chunks_mut(CLASSES_PER_WORD).zip(class_words) {
            let mut ranked = !(classes & classes >> 1) & LOW_BITS & bits::mask(words.len() * CLASS_BITS);
            while ranked != 0 {
                let word = &mut words[ranked.trailing_zeros() as usize / CLASS_BITS];
                *word = *by_rank.get(*word as usize).ok_or(MALFORMED)?;
                ranked &= ranked - 1;
            }
        }
        Ok(words)
    }

    fn take_classes(&mut self, widths: [u8; CLASSES], frames: [Frame; CLASSES]) -> Result<Vec<i64>, Corrupt> {
        #[inline(never)]
        fn read<const WIDE: bool>(
            words: &mut [i64],
            class_words: impl Iterator<Item = u64>,
            mut reader: BitReader,
            widths: [usize; CLASSES],
            frames: [Frame; CLASSES],
        ) {
            let bases = frames.map(|frame| frame.base);
            let steps = frames.map(|frame| frame.step);
            let masks = widths.map(bits::mask);
            for (words, mut classes) in words.chunks_mut(CLASSES_PER_WORD).zip(class_words) {
                for out in words {
                    let class = classes as usize % CLASSES;
                    let frame = Frame { base: bases[class], step: steps[class] };
                    *out = frame.word(reader.get::<WIDE>(widths[class], masks[class]));
                    classes >>= CLASS_BITS;
                }
            }
        }
        let max_width = checked_width(widths.into_iter().fold(0, u8::max))?;
        let widths = widths.map(usize::from);
        let class_words = bits::take_words(&mut self.padded, self.rows * CLASS_BITS)?;
        let counts = count_classes(class_words.clone(), self.rows);
        let bits = counts.into_iter().zip(widths).map(|(count, width)| count * width).sum();
        let reader = BitReader::take(&mut self.padded, bits)?;
        let mut words = vec![0; self.rows];
        if max_width > MAX_NARROW_WIDTH {
            read::<true>(&mut words, class_words, reader, widths, frames);
        } else {
            read::<false>(&mut words, class_words, reader, widths, frames);
        }
        Ok(words)
    }

    #[inline(never)]
    fn take_sorted(&mut self, EliasFano { low_bits, marks }: EliasFano) -> Result<Vec<u64>, Corrupt> {
        if low_bits >= 64 {
            return Err(MALFORMED);
        }
        let mut numbers = self.take_fixed(low_bits)?;
        let mut row = 0;
        for (first, mut word) in (0..).step_by(64).zip(bits::take_words(&mut self.padded, marks)?) {
            let end = row + word.count_ones() as usize;
            for number in numbers.get_mut(row..end).ok_or(MALFORMED)? {
                *number |= ((first + word.trailing_zeros() as usize - row) as u64) << low_bits;
                word &= word - 1;
                row += 1;
            }
        }
        if row == self.rows { Ok(numbers) } else { Err(MALFORMED) }
    }
}

/// How many of the rows are in each class.
fn count_classes(class_words: impl Iterator<Item = u64>, rows: usize) -> [usize; CLASSES] {
    let mut counts = [0; CLASSES];
    for word in class_words {
        let low = word & LOW_BITS;
        let high = word >> 1 & LOW_BITS;
        counts[1] += (low & !high).count_ones() as usize;
        counts[2] += (high & !low).count_ones() as usize;
        counts[3] += (high & low).count_ones() as usize;
    }
    counts[0] = rows - counts.iter().sum::<usize>();
    counts
}
