//! Choosing how to code each lane of a stream, from one of its blocks.
//!
//! A scheme suits the later blocks of the spill because hashing deals rows to buckets at random. Any scheme
//! can code any block, so a poor one costs only bytes.

use tidewater_record::CommonWords;

use super::bits::width_of;
use super::numbers::{Numbers, column_without_bits};
use super::{CLASS_BITS, Codebook, LAST_CLASS};
use crate::block::Block;

/// Each coding must save this many bits a row over a simpler one, to pay for its time.
const MIN_CLASSES_SAVING: usize = 1;
const MIN_DICTIONARY_SAVING: usize = 2;
const MIN_SORTED_SAVING: usize = 2;
/// What Elias-Fano coding takes for the high bits of a row.
const MARK_BITS: usize = 2;

/// The widths of all classes but the last, in ascending order.
pub type ClassWidths = [u8; LAST_CLASS];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coding {
    Fixed,
    Classes(ClassWidths),
    Dictionary(ClassWidths),
}

#[derive(Clone, Copy)]
pub struct SortedLane {
    pub lane: usize,
    pub is_hashed: bool,
}

pub struct Scheme {
    /// The size of the block from which it was chosen.
    pub rows: usize,
    pub sorted: Option<SortedLane>,
    pub codings: Vec<Coding>,
}

impl Scheme {
    pub fn choose(parts: &[Block], rows: usize, codebook: &dyn Codebook, scratch: &mut Vec<u64>) -> Self {
        let stream = parts[0].stream;
        let lanes = parts[0].layout.fields.len();
        let mut scheme = Self { rows, sorted: None, codings: vec![Coding::Fixed; lanes] };
        let mut best_saving = MIN_SORTED_SAVING * rows;
        for lane in (0..lanes).filter(|&lane| column_without_bits(parts, lane).is_none()) {
            let numbers = Numbers::read(parts, lane, scratch);
            let width = numbers.width();
            let (coding, bits) = choose_coding(&numbers, codebook.common(stream, lane));
            scheme.codings[lane] = coding;

            let hash_width = Numbers::read_hashes(parts, lane, codebook.seed(stream), scratch).width();
            let sorted_bits =
                (width.min(hash_width).saturating_sub(rows.ilog2() as usize) + MARK_BITS) * rows;
            if bits > sorted_bits + best_saving {
                best_saving = bits - sorted_bits;
                scheme.sorted = Some(SortedLane { lane, is_hashed: hash_width < width });
            }
        }
        scheme
    }
}

/// Also gives the bits that the numbers take in that coding.
fn choose_coding(numbers: &Numbers, common: Option<&CommonWords>) -> (Coding, usize) {
    let rows = numbers.values.len();
    let mut best = (Coding::Fixed, rows * numbers.width());
    let (widths, bits) = choose_classes(numbers.iter(), rows, numbers.width());
    if bits + MIN_CLASSES_SAVING * rows < best.1 {
        best = (Coding::Classes(widths), bits);
    }
    if let Some(common) = common {
        let mut ranks = Vec::new();
        common.find_ranks(numbers.iter().map(|number| numbers.frame.word(number)), &mut ranks);
        let ranks = ranks.into_iter().filter(|&rank| rank != CommonWords::NO_RANK).map(u64::from);
        let (widths, bits) = choose_classes(ranks, rows, numbers.width());
        if bits + MIN_DICTIONARY_SAVING * rows < best.1 {
            best = (Coding::Dictionary(widths), bits);
        }
    }
    best
}

/// The widths that code `rows` rows in the fewest bits, and those bits. The rows that `numbers` leaves
/// out, and those that fit no other class, take `last_width`.
///
/// This is dynamic programming: each round finds the best way to end one more class at each width.
fn choose_classes(
    numbers: impl Iterator<Item = u64>,
    rows: usize,
    last_width: usize,
) -> (ClassWidths, usize) {
    #[derive(Clone, Copy)]
    struct Choice {
        widths: ClassWidths,
        /// The rows that its classes hold, and their bits.
        rows: usize,
        bits: usize,
    }
    let mut counts = [0; 65];
    numbers.for_each(|number| counts[width_of(number)] += 1);
    let mut choices = Vec::new();
    let mut covered = 0;
    for (width, count) in counts.into_iter().enumerate().filter(|&(width, count)| width == 0 || count > 0) {
        covered += count;
        choices.push(Choice { widths: [width as u8; LAST_CLASS], rows: covered, bits: covered * width });
    }
    for class in 1..LAST_CLASS {
        for last in (0..choices.len()).rev() {
            let Choice { widths: [.., width], rows, .. } = choices[last];
            let extend = |before: &Choice| {
                let mut widths = before.widths;
                widths[class..].fill(width);
                Choice { widths, rows, bits: before.bits + (rows - before.rows) * usize::from(width) }
            };
            let best = choices[..=last].iter().map(extend).min_by_key(|choice| choice.bits);
            choices[last] = best.expect("at least one");
        }
    }
    let total = |choice: &Choice| choice.bits + (rows - choice.rows) * last_width + rows * CLASS_BITS;
    let best = choices.iter().min_by_key(|choice| total(choice)).expect("at least one");
    (best.widths, total(best))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_end_at_the_commonest_widths() {
        let counts = [(0, 1), (2, 30), (5, 1), (7, 30), (12, 30), (40, 8)];
        let numbers = counts.into_iter().flat_map(|(width, count)| vec![(1 << width) - 1; count]);
        let bits = 31 * 2 + 31 * 7 + 30 * 12 + 8 * 40 + 100 * CLASS_BITS;
        assert_eq!(choose_classes(numbers, 100, 40), ([2, 7, 12], bits));
    }
}
