//! Reading one lane out of packed rows, which may have several layouts.

use tidewater_record::word_hasher;

use super::{Column, Frame, bits};
use crate::block::Block;
use crate::layout::Field;

/// One lane of a block's rows, as numbers from zero that `frame` turns into the lane's words.
pub struct Numbers<'a> {
    pub values: &'a mut Vec<u64>,
    pub max: u64,
    pub frame: Frame,
}

impl<'a> Numbers<'a> {
    /// The parts must have no strings.
    pub fn read(parts: &[Block], lane: usize, values: &'a mut Vec<u64>) -> Self {
        values.resize(parts.iter().map(Block::fixed_rows).sum(), 0);
        Self::read_to(parts, lane, values, |first, rows| first..first + rows)
    }

    /// As [`Numbers::read`], with each row at its position in a new order.
    pub fn read_in_order(parts: &[Block], lane: usize, positions: &[u16], values: &'a mut Vec<u64>) -> Self {
        values.resize(positions.len(), 0);
        Self::read_to(parts, lane, values, |first, rows| {
            positions[first..][..rows].iter().map(|&at| at.into())
        })
    }

    /// `positions` takes a part's first row and its number of rows.
    #[inline(never)]
    fn read_to<P: Iterator<Item = usize>>(
        parts: &[Block],
        lane: usize,
        values: &'a mut Vec<u64>,
        positions: impl Fn(usize, usize) -> P,
    ) -> Self {
        let frame = common_frame(parts, lane).unwrap_or(Frame { base: 0, step: 1 });
        let offset = |word: i64| match frame.step {
            1 => word.wrapping_sub(frame.base) as u64,
            step => (word.wrapping_sub(frame.base) / step as i64) as u64,
        };
        let out = &mut values[..];
        let mut first = 0;
        for part in parts {
            let rows = part.fixed_rows();
            let positions = positions(first, rows);
            first += rows;
            match field_of(part, lane) {
                (Field::Constant(word), _) => positions.for_each(|position| out[position] = offset(word)),
                (Field::Bits { base, step, width }, at) => {
                    let offset = offset(base);
                    let fields = positions.zip(part.fields(at, width.into(), rows));
                    if step == frame.step {
                        fields.for_each(|(position, field)| out[position] = offset.wrapping_add(field));
                    } else {
                        let value = |field: u64| offset.wrapping_add(field.wrapping_mul(step));
                        fields.for_each(|(position, field)| out[position] = value(field));
                    }
                }
                (Field::Twin(_) | Field::Length { .. }, _) => {
                    unreachable!("a twin is of bits or of a constant")
                }
            }
        }
        Self::new(values, frame)
    }

    /// As [`Numbers::read`], for the hashes of the lane's words.
    pub fn read_hashes(parts: &[Block], lane: usize, seed: u64, values: &'a mut Vec<u64>) -> Self {
        let Numbers { frame, .. } = Numbers::read(parts, lane, values);
        let hash = word_hasher(seed);
        values.iter_mut().for_each(|value| *value = hash(frame.word(*value)));
        Self::new(values, Frame { base: 0, step: 1 })
    }

    #[inline(never)]
    fn new(values: &'a mut Vec<u64>, frame: Frame) -> Self {
        let extremes = |(min, max): (i64, i64), &value| (min.min(value as i64), max.max(value as i64));
        let (min, max) = values.iter().fold((i64::MAX, i64::MIN), extremes);
        values.iter_mut().for_each(|value| *value = value.wrapping_sub(min as u64));
        Self { values, max: max.abs_diff(min), frame: Frame { base: frame.word(min as u64), ..frame } }
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.values.iter().copied()
    }

    pub fn width(&self) -> usize {
        bits::width_of(self.max)
    }
}

/// The column of a lane that all the layouts give as the same constant, or as the same twin.
pub fn column_without_bits(parts: &[Block], lane: usize) -> Option<Column> {
    let field = parts[0].layout.fields[lane].0;
    let column = match field {
        Field::Constant(word) => Column::Constant(word),
        Field::Twin(twin) => Column::Twin(twin),
        Field::Bits { .. } | Field::Length { .. } => return None,
    };
    parts.iter().all(|part| part.layout.fields[lane].0 == field).then_some(column)
}

/// The field that holds a lane's words, and its first bit.
fn field_of(part: &Block, lane: usize) -> (Field, usize) {
    match part.layout.fields[lane] {
        (Field::Twin(twin), _) => part.layout.fields[twin],
        own => own,
    }
}

/// A frame with a step above one in which every part's words lie, if their layouts show one.
fn common_frame(parts: &[Block], lane: usize) -> Option<Frame> {
    let mut fields = parts.iter().map(|part| field_of(part, lane).0);
    let frame = fields.clone().find_map(|field| match field {
        Field::Bits { base, step, .. } => Some(Frame { base, step }),
        _ => None,
    })?;
    let divisor = i64::try_from(frame.step).ok().filter(|&step| step > 1)?;
    let is_in_frame = |word: i64| word.wrapping_sub(frame.base) % divisor == 0;
    let all_fit = fields.all(|field| match field {
        Field::Constant(word) => is_in_frame(word),
        Field::Bits { base, step, .. } => step == frame.step && is_in_frame(base),
        Field::Twin(_) | Field::Length { .. } => false,
    });
    all_fit.then_some(frame)
}
