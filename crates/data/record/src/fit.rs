//! Chooses field encodings for the values that a writer sees. A poor choice costs bytes, and never correctness.

use tidewater_vector::ValueRange;

use crate::layout::{
    CLASS_BITS, ClassWidths, FieldEncoding, FrameOfReference, LAST_CLASS, MAX_CLASSED_FIELDS, Window, mask,
    width_of,
};
use crate::{ColumnVector, ColumnarBatch};

/// Width classes must save this many bits a row to be worth their time.
pub const MIN_CLASSES_SAVING_BITS: usize = 1;
/// Width classes are not chosen from fewer rows than this, because the distribution would be unreliable.
pub const MIN_ROWS_FOR_CLASSES: usize = 64;
/// Few rows are in the last class, so spare bits cost little there.
const LAST_CLASS_SLACK_BITS: u8 = 2;
/// Up to this fraction of a chunk's numbers, at each end, may be outliers that move no window.
const OUTLIERS_DIVISOR: usize = 32;

/// The fields of a kind's records, which are widened whenever a batch does not fit them.
pub struct LayoutFitter {
    pub fields: Vec<FieldEncoding>,
    /// The range that each vector has had so far. Each refit covers it, so frames only widen and refits are few.
    seen: Vec<Option<ValueRange>>,
}

impl LayoutFitter {
    pub fn new(batch: &ColumnarBatch, uses_classes: bool) -> Self {
        let vectors = batch.vectors.len();
        let mut fitter = Self { fields: vec![FieldEncoding::ZERO; vectors], seen: vec![None; vectors] };
        fitter.refit(batch, 0..vectors, uses_classes);
        fitter
    }

    /// Refits the fields of `vectors` so that they hold every row of the batch.
    pub fn refit(&mut self, batch: &ColumnarBatch, vectors: impl Iterator<Item = usize>, uses_classes: bool) {
        for vector in vectors {
            let spare_classes = MAX_CLASSED_FIELDS
                + usize::from(self.fields[vector].class_widths().is_some())
                > self.fields.iter().filter(|field| field.class_widths().is_some()).count();
            self.fields[vector] = self.fit(batch, vector, uses_classes && spare_classes);
        }
        // The strings outweigh what classes would save, and rows without classes are quicker to find.
        if self.fields.iter().any(|field| matches!(field, FieldEncoding::Length(_))) {
            for field in &mut self.fields {
                if let FieldEncoding::VariableWidth(frame, _) = *field {
                    *field = FieldEncoding::Fixed(frame);
                }
            }
        }
    }

    /// About the bits that a row of this batch takes, without strings.
    pub fn row_bits(&self, batch: &ColumnarBatch) -> usize {
        let bits = |(field, vector): (&FieldEncoding, &ColumnVector)| {
            let (FieldEncoding::VariableWidth(frame, _), Some(widths)) = (field, field.class_widths()) else {
                return field.fixed_width() * batch.rows;
            };
            let width =
                |number| widths.into_iter().find(|&width| width >= width_of(number)).unwrap_or(frame.width);
            frame
                .numbers_of(&vector.words(batch.rows))
                .into_iter()
                .map(|number| CLASS_BITS + usize::from(width(number)))
                .sum()
        };
        self.fields.iter().zip(&batch.vectors).map(bits).sum::<usize>() / batch.rows
    }

    fn fit(&mut self, batch: &ColumnarBatch, vector: usize, uses_classes: bool) -> FieldEncoding {
        let words = match &batch.vectors[vector] {
            ColumnVector::Constant(word) => std::slice::from_ref(word),
            ColumnVector::Words(words) => words,
            ColumnVector::Bytes(strings) => {
                return FieldEncoding::Length(width_of(
                    strings.offsets().lengths().fold(1, usize::max) as u64
                ));
            }
        };
        let own = ValueRange::of(words);
        let before = self.seen[vector];
        let range = *self.seen[vector].insert(before.map_or(own, |before| before.join(own)));
        if let (None, Some(alias)) = (before, batch.alias_of(vector)) {
            return FieldEncoding::Alias(alias);
        }
        let has_grown = before.is_some_and(|before| own.min < before.min || own.max > before.max);
        let is_rising = before.is_some_and(|before| own.min >= before.min);
        let Some(frame) = range.frame(has_grown.into(), is_rising) else {
            return FieldEncoding::Constant(range.min);
        };
        if uses_classes
            && words.len() >= MIN_ROWS_FOR_CLASSES
            && let Some(wide) = range.frame(LAST_CLASS_SLACK_BITS, true)
        {
            // The most frequent word is often the minimum, and then takes no bits. Only a falling vector needs
            // space below it.
            let is_falling = before.is_some_and(|before| own.min < before.min);
            let wide = if is_falling { wide } else { FrameOfReference { base: range.min, ..wide } };
            let (widths, bits) = choose_classes(wide.numbers_of(words).into_iter(), words.len(), wide.width);
            if bits + MIN_CLASSES_SAVING_BITS * words.len() <= usize::from(frame.width) * words.len() {
                return FieldEncoding::VariableWidth(wide, widths);
            }
        }
        FieldEncoding::Fixed(frame)
    }
}

/// Returns the class widths that encode `rows` rows in the fewest bits, and that number of bits. The rows that
/// `numbers` leaves out, and those that fit no other class, take `last_width`.
///
/// This is dynamic programming: each round finds the best way to end one more class at each width.
pub fn choose_classes(
    numbers: impl Iterator<Item = u64>,
    rows: usize,
    last_width: u8,
) -> (ClassWidths, usize) {
    #[derive(Clone, Copy)]
    struct Choice {
        widths: ClassWidths,
        /// The number of rows that these classes hold, and the bits that those rows take.
        rows: usize,
        bits: usize,
    }
    let mut counts = [0; 65];
    numbers.for_each(|number| counts[usize::from(width_of(number))] += 1);
    let mut choices = Vec::new();
    let mut covered = 0;
    for (width, count) in (0..=last_width).zip(counts).filter(|&(width, count)| width == 0 || count > 0) {
        covered += count;
        choices.push(Choice {
            widths: [width; LAST_CLASS],
            rows: covered,
            bits: covered * usize::from(width),
        });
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
    let total =
        |choice: &Choice| choice.bits + (rows - choice.rows) * usize::from(last_width) + rows * CLASS_BITS;
    let best = choices.iter().min_by_key(|choice| total(choice)).expect("at least one");
    (best.widths, total(best))
}

/// The least and the greatest of the numbers that fit in `width` bits, without any outliers.
pub fn inlier_bounds(mut numbers: Vec<u64>, width: u8) -> Option<(u64, u64)> {
    numbers.retain(|&number| number <= mask(width.into()));
    let last = numbers.len().checked_sub(1)?;
    let low = *numbers.select_nth_unstable(last / OUTLIERS_DIVISOR).1;
    let high = *numbers.select_nth_unstable(last - last / OUTLIERS_DIVISOR).1;
    let reach = high - low + 1;
    let near =
        numbers.iter().copied().filter(|number| (low.saturating_sub(reach)..=high + reach).contains(number));
    Some((near.clone().min()?, near.max()?))
}

impl Window {
    pub(crate) fn covers(self, (low, high): (u64, u64)) -> bool {
        self.start <= low && high <= self.last()
    }

    /// Returns a window that covers `low..=high`. Each move starts a new block in every bucket, so if the move
    /// `is_early`, the window grows to cover its old range too. A window of width zero has not been used yet.
    pub(crate) fn moved(self, (low, high): (u64, u64), max_width: u8, is_early: bool) -> Self {
        let is_falling = low < self.start;
        let (low, high) = match is_early && self.width > 0 {
            true => (low.min(self.start), high.max(self.last())),
            false => (low, high),
        };
        let range = high - low;
        let width = width_of(range.saturating_add(range / 4 + 1)).max(self.width).min(max_width);
        let spare = mask(width.into()) - range;
        let below = if is_falling { spare - spare / 16 } else { spare / 16 };
        Self { start: low.saturating_sub(below).min(mask(max_width.into()) - mask(width.into())), width }
    }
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
