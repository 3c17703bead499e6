//! From columns to a batch.

use tidewater_aggregate::{Batch, CommonWords, Lane, unhash};

use super::{Codebook, Coded, Contents, Place, Sorted, bits, most_rows, plain_columns};
use crate::block::{Block, Corrupt};
use crate::layout::{Field, Layout};

const SENSELESS: Corrupt = Corrupt("a compressed block makes no sense");

impl Block<'_> {
    /// The records of a block that [is compressed](Block::is_compressed).
    pub fn expand(&self, codebook: &dyn Codebook) -> Result<Batch, Corrupt> {
        let (layout, rest) = Layout::from_bytes(self.padded).ok_or(SENSELESS)?;
        let (contents, mut body): (Contents, _) = postcard::take_from_bytes(rest).or(Err(SENSELESS))?;
        let Contents { rows, sorted, .. } = contents;
        if !(1..=most_rows(&layout)).contains(&rows) || contents.coded.len() > layout.fields.len() {
            return Err(SENSELESS);
        }
        let place = |lane| Place::all(&layout).find(|place| place.lane == lane).ok_or(SENSELESS);
        let mut lanes = vec![Lane::ZERO; layout.fields.len()];

        let (widest, numbers) = (place(sorted.lane)?, take_sorted(&mut body, rows, sorted)?);
        lanes[sorted.lane] = match sorted.least_hash {
            Some(least) => unhash(
                numbers.into_iter().map(|number| number.wrapping_add(least)),
                codebook.seed(self.stream),
            ),
            None => words(widest, numbers.into_iter()),
        };
        for &coded in &contents.coded {
            let (place, common) = (place(coded.lane)?, codebook.common(self.stream, coded.lane));
            lanes[coded.lane] = take_coded(&mut body, rows, coded, place, common.ok_or(SENSELESS)?)?;
        }
        for column in plain_columns(&layout, &contents) {
            let (at, end) = (column[0].at, column[column.len() - 1].end());
            let numbers = bits::take(&mut body, rows, end - at)?;
            for place in column {
                let (shift, mask) = (place.at - at, bits::mask(place.width));
                lanes[place.lane] = words(place, numbers.iter().map(|number| number >> shift & mask));
            }
        }
        for (lane, (field, _)) in layout.fields.iter().enumerate() {
            match *field {
                Field::Constant(word) => lanes[lane] = Lane::Constant(word),
                Field::Twin(twin) => lanes[lane] = lanes[twin].clone(),
                Field::Bits { .. } => {}
                Field::Length { .. } => return Err(SENSELESS),
            }
        }
        Ok(Batch { rows, lanes })
    }
}

#[inline(always)]
fn words(place: Place, fields: impl Iterator<Item = u64>) -> Lane {
    match place.step {
        1 => fields.map(|field| place.base.wrapping_add(field as i64)).collect(),
        _ => fields.map(|field| place.word(field)).collect(),
    }
}

fn take_sorted(
    body: &mut &[u8],
    rows: usize,
    Sorted { low_bits, marks, .. }: Sorted,
) -> Result<Vec<u64>, Corrupt> {
    if low_bits >= 64 {
        return Err(SENSELESS);
    }
    let mut numbers = bits::take(body, rows, low_bits)?;
    let mut row = 0;
    for (first, mut word) in (0..).step_by(64).zip(bits::take_flags(body, marks)?) {
        let end = row + word.count_ones() as usize;
        for number in numbers.get_mut(row..end).ok_or(SENSELESS)? {
            *number |= ((first + word.trailing_zeros() as usize - row) as u64) << low_bits;
            (word, row) = (word & (word - 1), row + 1);
        }
    }
    if row == rows { Ok(numbers) } else { Err(SENSELESS) }
}

fn take_coded(
    body: &mut &[u8],
    rows: usize,
    Coded { common_rows, .. }: Coded,
    place: Place,
    common: &CommonWords,
) -> Result<Lane, Corrupt> {
    let flags = bits::take_flags(body, rows)?;
    if flags.iter().map(|flags| flags.count_ones() as usize).sum::<usize>() != common_rows {
        return Err(SENSELESS);
    }
    let codes = bits::take(body, common_rows, common.bits())?;
    let others = bits::take(body, rows - common_rows, place.width)?;
    let (mut words, mut codes, mut others) = (vec![0; rows], &codes[..], &others[..]);
    for (words, flags) in words.chunks_mut(64).zip(flags) {
        let rest = !flags & bits::mask(words.len());
        deal(words, flags, &mut codes, |code| common.word(code));
        deal(words, rest, &mut others, |field| place.word(field));
    }
    Ok(Lane::Words(words.into()))
}

/// Gives the next of `numbers` to each row that has a flag.
#[inline(always)]
fn deal(words: &mut [i64], mut flags: u64, numbers: &mut &[u64], word: impl Fn(u64) -> i64) {
    for &number in numbers.split_off(..flags.count_ones() as usize).expect("flags that were counted") {
        words[flags.trailing_zeros() as usize] = word(number);
        flags &= flags - 1;
    }
}
