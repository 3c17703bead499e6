//! From columns back to a batch.

use arrow::array::BinaryArray;
use arrow::buffer::{Buffer, OffsetBuffer};
use tidewater_aggregate::{Batch, CommonWords, Lane, unhash};

use super::{Codebook, Column, Contents, Frame, MOST_ROWS, bits};
use crate::block::{Block, Corrupt};

const SENSELESS: Corrupt = Corrupt("a compressed block makes no sense");

impl Block<'_> {
    /// The records of a block that [is compressed](Block::is_compressed).
    pub fn expand(&self, codebook: &dyn Codebook) -> Result<Batch, Corrupt> {
        let (Contents { rows, columns }, mut body) =
            postcard::take_from_bytes(self.padded).or(Err(SENSELESS))?;
        if !(1..=MOST_ROWS).contains(&rows) {
            return Err(SENSELESS);
        }
        let mut lanes: Vec<Lane> = Vec::with_capacity(columns.len());
        for column in columns {
            let words = |words: Vec<i64>| Lane::Words(words.into());
            lanes.push(match column {
                Column::Constant(word) => Lane::Constant(word),
                Column::Twin(twin) => lanes.get(twin).ok_or(SENSELESS)?.clone(),
                // Every lane that takes memory must have taken bytes.
                Column::Plain(Frame { width: 0, .. }) | Column::Strings(Frame { width: 0, base: 0, .. }) => {
                    return Err(SENSELESS);
                }
                Column::Plain(frame) => words(frame.words(frame.take(&mut body, rows)?)),
                Column::Coded { frame, common_rows } => {
                    let common = codebook.common(self.stream, lanes.len()).ok_or(SENSELESS)?;
                    words(take_coded(&mut body, rows, frame, common_rows, common)?)
                }
                Column::Sorted { low, marks, is_hashed } => {
                    let mut sorted = take_sorted(&mut body, rows, low, marks)?;
                    if is_hashed {
                        unhash(&mut sorted, codebook.seed(self.stream));
                    }
                    words(sorted)
                }
                Column::Strings(frame) => take_strings(&mut body, rows, frame)?,
            });
        }
        Ok(Batch { rows, lanes })
    }
}

impl Frame {
    fn take(self, body: &mut &[u8], rows: usize) -> Result<Vec<u64>, Corrupt> {
        if self.width > 64 { Err(SENSELESS) } else { bits::take(body, rows, self.width.into()) }
    }

    fn words(self, steps: Vec<u64>) -> Vec<i64> {
        match self.step {
            1 => steps.into_iter().map(|steps| self.base.wrapping_add(steps as i64)).collect(),
            step => steps
                .into_iter()
                .map(|steps| self.base.wrapping_add(steps.wrapping_mul(step) as i64))
                .collect(),
        }
    }
}

fn take_coded(
    body: &mut &[u8],
    rows: usize,
    frame: Frame,
    common_rows: usize,
    common: &CommonWords,
) -> Result<Vec<i64>, Corrupt> {
    let (flags, other_rows) = (bits::take(body, rows, 1)?, rows.checked_sub(common_rows).ok_or(SENSELESS)?);
    if flags.iter().sum::<u64>() != common_rows as u64 {
        return Err(SENSELESS);
    }
    let mut both = Vec::with_capacity(rows);
    both.extend(bits::take(body, common_rows, common.bits())?.into_iter().map(|code| common.word(code)));
    both.extend(frame.words(frame.take(body, other_rows)?));
    let (mut next_common, mut next_other) = (0, common_rows);
    let word = move |flag: u64| {
        let at = std::hint::select_unpredictable(flag == 1, next_common, next_other);
        (next_common, next_other) = (next_common + flag as usize, next_other + 1 - flag as usize);
        both[at]
    };
    Ok(flags.into_iter().map(word).collect())
}

fn take_sorted(body: &mut &[u8], rows: usize, low: Frame, marks: usize) -> Result<Vec<i64>, Corrupt> {
    let mut steps = low.take(body, rows)?;
    let (marked, mut row) = (bits::take_bytes(body, marks.div_ceil(8))?, 0);
    for (first, bytes) in (0..marks).step_by(64).zip(marked.as_chunks().0) {
        let mut word = u64::from_le_bytes(*bytes) & bits::mask((marks - first).min(64));
        let end = row + word.count_ones() as usize;
        for steps in steps.get_mut(row..end).ok_or(SENSELESS)? {
            *steps |= ((first + word.trailing_zeros() as usize - row) as u64).wrapping_shl(low.width.into());
            (word, row) = (word & (word - 1), row + 1);
        }
    }
    if row == rows { Ok(low.words(steps)) } else { Err(SENSELESS) }
}

fn take_strings(body: &mut &[u8], rows: usize, frame: Frame) -> Result<Lane, Corrupt> {
    let lengths: Vec<_> =
        frame.words(frame.take(body, rows)?).into_iter().map(|length| length as usize).collect();
    let total =
        lengths.iter().try_fold(0usize, |total, &length| total.checked_add(length)).ok_or(SENSELESS)?;
    let bytes = Buffer::from(&bits::take_bytes(body, total)?[..total]);
    Ok(Lane::Bytes(BinaryArray::new(OffsetBuffer::from_lengths(lengths), bytes, None)))
}
