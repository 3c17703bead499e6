//! How a record's lanes are laid out in a packed row.
//!
//! A lane of words is stored as `(word - base) / step`, in just the bits that this needs. A constant
//! lane, and one that repeats another, take none. Strings follow the row's fixed part, which holds
//! their lengths.
//!
//! Rows and not columns, because a record is moved to its bucket with one store, not one for each
//! lane. The layout is guessed from the first batch, and widened when a later one does not fit.

use serde::{Deserialize, Serialize};
use tidewater_record::{Batch, Lane};

/// A block that claims more lanes than this is corrupt.
pub const MAX_LANES: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Field {
    Constant(i64),
    /// The same as this earlier lane.
    Twin(usize),
    Bits {
        base: i64,
        step: u64,
        width: u8,
    },
    /// The length of a string.
    Length {
        width: u8,
    },
}

impl Field {
    pub fn width(self) -> usize {
        match self {
            Self::Constant(_) | Self::Twin(_) => 0,
            Self::Bits { width, .. } | Self::Length { width } => width.into(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// Each lane's field, and the bit at which it starts.
    pub fields: Vec<(Field, usize)>,
    /// Of the fixed part. Never zero, so that rows can be counted.
    pub row_bytes: usize,
    has_strings: bool,
    used_lanes: usize,
}

/// A layout as it is written down: the number of lanes, and those that are not zero.
type Written = (usize, Vec<(usize, Field)>);

impl Layout {
    pub fn new(fields: &[Field]) -> Self {
        let mut placed: Vec<_> = fields.iter().map(|&field| (field, 0)).collect();
        // A field must lie within the eight bytes from its first, so the very wide ones go first.
        let mut bits = 0usize;
        for wide in [true, false] {
            for (field, at) in placed.iter_mut().filter(|(field, _)| (field.width() > 56) == wide) {
                *at = if bits % 8 + field.width() > 64 { bits.next_multiple_of(8) } else { bits };
                bits = *at + field.width();
            }
        }
        let has_strings = fields.iter().any(|field| matches!(field, Field::Length { .. }));
        let used_lanes = fields.iter().filter(|&&field| field != Field::Constant(0)).count();
        Self { fields: placed, row_bytes: bits.div_ceil(8).max(1), has_strings, used_lanes }
    }

    pub fn has_strings(&self) -> bool {
        self.has_strings
    }

    /// How many lanes are not zero.
    pub fn used_lanes(&self) -> usize {
        self.used_lanes
    }

    /// The width and first bit of each string's length.
    pub fn lengths(&self) -> impl Iterator<Item = (usize, usize)> {
        self.fields
            .iter()
            .filter(|(field, _)| matches!(field, Field::Length { .. }))
            .map(|(field, at)| (field.width(), *at))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let fields = self.fields.iter().map(|(field, _)| *field).enumerate();
        let written: Written =
            (self.fields.len(), fields.filter(|(_, field)| *field != Field::Constant(0)).collect());
        postcard::to_stdvec(&written).expect("plain data")
    }

    /// Reads a layout from the start of `bytes`, and gives what follows it.
    pub fn from_bytes(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let ((lanes, written), rest) = postcard::take_from_bytes::<Written>(bytes).ok()?;
        let mut fields = vec![Field::Constant(0); (lanes <= MAX_LANES).then_some(lanes)?];
        for (lane, field) in written {
            *fields.get_mut(lane)? = field;
        }
        let is_sound = |(lane, field): (usize, &Field)| match *field {
            Field::Constant(_) => true,
            Field::Twin(twin) => {
                twin < lane && matches!(fields[twin], Field::Bits { .. } | Field::Constant(_))
            }
            Field::Bits { width, .. } => (1..=64).contains(&width),
            Field::Length { width } => (1..=31).contains(&width),
        };
        fields.iter().enumerate().all(is_sound).then(|| (Self::new(&fields), rest))
    }
}

/// What has been seen of a lane of words, when its field was fitted.
#[derive(Clone, Copy, Debug)]
pub struct Spread {
    least: i64,
    most: i64,
    /// Divides every difference. Timestamps in microseconds are often whole milliseconds or seconds.
    step: u64,
}

fn gcd(mut a: u64, mut b: u64) -> u64 {
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

impl Spread {
    fn of(words: &[i64]) -> Self {
        let (least, most) =
            words.iter().fold((i64::MAX, i64::MIN), |(least, most), &word| (word.min(least), word.max(most)));
        let mut step = 0;
        for word in words {
            step = gcd(word.abs_diff(least), step);
            if step == 1 {
                break;
            }
        }
        Self { least, most, step }
    }

    fn join(self, other: Self) -> Self {
        let step = gcd(gcd(self.step, other.step), self.least.abs_diff(other.least));
        Self { least: self.least.min(other.least), most: self.most.max(other.most), step }
    }

    /// A field for these words, with `slack` bits to grow into.
    fn field(self, slack: u32, is_rising: bool) -> Field {
        if self.step == 0 {
            return Field::Constant(self.least);
        }
        let steps = self.most.abs_diff(self.least) / self.step;
        let width = steps.ilog2() + 1 + slack;
        if width + self.step.trailing_zeros() >= 64 {
            return Field::Bits { base: 0, step: 1, width: 64 };
        }
        let spare = (1 << width) - 1 - steps;
        let below = match self.least as u64 / self.step {
            to_zero if self.least >= 0 && to_zero <= spare => to_zero,
            _ if is_rising => spare / 8,
            _ => spare / 2,
        };
        Field::Bits {
            base: self.least.wrapping_sub(below.wrapping_mul(self.step) as i64),
            step: self.step,
            width: width as u8,
        }
    }
}

/// A field that fits one lane of a batch. `seen` is what earlier fields were fitted to, so each
/// refit is wider than the last, and there are few.
pub fn fit(batch: &Batch, lane: usize, seen: &mut Option<Spread>) -> Field {
    let spread = match &batch.lanes[lane] {
        Lane::Constant(word) => Spread::of(&[*word]),
        Lane::Words(words) => Spread::of(words),
        Lane::Bytes(strings) => {
            let longest = strings.offsets().lengths().max().unwrap_or(0);
            return Field::Length { width: longest.max(1).ilog2() as u8 + 1 };
        }
    };
    let before = seen.replace(seen.map_or(spread, |seen| seen.join(spread)));
    match (before, batch.twin_of(lane)) {
        (None, Some(twin)) => Field::Twin(twin),
        (None, None) => spread.field(0, false),
        (Some(before), _) => before.join(spread).field(1, spread.least >= before.least),
    }
}
