//! Packing a batch's lanes into rows.

use std::rc::Rc;

use tidewater_record::{Batch, Lane, inverse};

use crate::layout::{Field, Layout, Spread, fit};

/// One stream's layout, which changes when a batch does not fit it.
#[derive(Default)]
pub struct Packer {
    layout: Option<Rc<Layout>>,
    seen: Vec<Option<Spread>>,
}

impl Packer {
    /// Packs the fixed part of each record, and gives the layout. `words` gets the first word of every
    /// row, then the second of every row, and so on, so that each loop here is a vector loop.
    pub fn pack(&mut self, batch: &Batch, words: &mut Vec<u64>) -> Rc<Layout> {
        if self.seen.len() != batch.lanes.len() {
            self.seen = vec![None; batch.lanes.len()];
            let fields: Vec<_> =
                (0..batch.lanes.len()).map(|lane| fit(batch, lane, &mut self.seen[lane])).collect();
            self.layout = Some(Rc::new(Layout::new(&fields)));
        }
        loop {
            let layout = self.layout.clone().expect("fitted to the first batch");
            words.clear();
            words.resize(layout.row_bytes.div_ceil(8) * batch.rows, 0);
            let misfits: Vec<_> =
                (0..batch.lanes.len()).filter(|&lane| !pack_lane(&layout, batch, lane, words)).collect();
            if misfits.is_empty() {
                return layout;
            }
            let mut fields: Vec<_> = layout.fields.iter().map(|(field, _)| *field).collect();
            for lane in misfits {
                fields[lane] = fit(batch, lane, &mut self.seen[lane]);
            }
            self.layout = Some(Rc::new(Layout::new(&fields)));
        }
    }
}

/// About what these records take in a run.
pub fn packed_bytes(batch: &Batch) -> usize {
    Packer::default().pack(batch, &mut Vec::new()).row_bytes * batch.rows + batch.string_bytes()
}

/// Whether the lane fitted its field.
fn pack_lane(layout: &Layout, batch: &Batch, index: usize, words: &mut [u64]) -> bool {
    let ((field, at), lane, rows) = (layout.fields[index], &batch.lanes[index], batch.rows);
    let place = Place { at, width: field.width(), rows };
    match (field, lane) {
        (Field::Length { .. }, Lane::Bytes(strings)) => {
            let ends = strings.offsets();
            place.put(words, ends.iter().zip(&ends[1..]).map(|(start, end)| (end - start) as u64))
        }
        (Field::Length { .. }, lane) => lane.is_zero(),
        (_, Lane::Bytes(_)) => false,
        (Field::Constant(expected), Lane::Constant(word)) => *word == expected,
        (Field::Constant(expected), Lane::Words(lane)) => lane.iter().all(|&word| word == expected),
        (Field::Twin(twin), lane) => {
            lane.is_same(&batch.lanes[twin]) || lane.words(rows) == batch.lanes[twin].words(rows)
        }
        (Field::Bits { base, step: 1, .. }, lane) => {
            place.put(words, lane.words(rows).iter().map(|word| word.wrapping_sub(base) as u64))
        }
        (Field::Bits { base, step, .. }, lane) => {
            // Multiplying by the inverse and rotating divides a multiple of `step` exactly, and turns
            // anything else into a number too wide for the field or one that multiplies back all the same.
            let (twos, inverse) = (step.trailing_zeros(), inverse(step >> step.trailing_zeros()));
            let divide =
                |word: &i64| (word.wrapping_sub(base) as u64).wrapping_mul(inverse).rotate_right(twos);
            place.put(words, lane.words(rows).iter().map(divide))
        }
    }
}

struct Place {
    at: usize,
    width: usize,
    rows: usize,
}

impl Place {
    /// Whether every value fitted.
    #[inline(always)]
    fn put(&self, words: &mut [u64], values: impl Iterator<Item = u64>) -> bool {
        let shift = self.at % 64;
        let (first, rest) = words[self.at / 64 * self.rows..].split_at_mut(self.rows);
        let mut bits = 0;
        if shift + self.width <= 64 {
            for (word, value) in first.iter_mut().zip(values) {
                *word |= value << shift;
                bits |= value;
            }
        } else {
            for ((word, next), value) in first.iter_mut().zip(rest).zip(values) {
                *word |= value << shift;
                *next |= value >> (64 - shift);
                bits |= value;
            }
        }
        bits.leading_zeros() as usize >= 64 - self.width
    }
}
