//! Where each lane lies in a group's row.
//!
//! A row starts with its sums and ends with its maxima, so that each kind fills whole vectors. Keys and the words
//! of strings lie between them. A minimum is stored with its bits inverted, which makes it a maximum.

use super::Shape;
use crate::Lane;
use crate::state::Op;

/// The words in one SIMD vector, which is half of a cache line.
pub const VECTOR_WORDS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// Nowhere: it is zero in every group.
    Absent,
    Word(usize),
    String(usize),
}

impl Place {
    pub fn position(self) -> Option<usize> {
        match self {
            Self::Absent => None,
            Self::Word(at) | Self::String(at) => Some(at),
        }
    }
}

#[derive(Clone)]
pub struct RowLayout {
    /// For each lane.
    places: Vec<Place>,
    /// The lanes that have a place, each with whether it holds strings. Within a kind, the first to come stay
    /// together, so a lane that is used only rarely does not push a common one out of its vector.
    present: Vec<(usize, bool)>,
    /// A new group's row.
    blank: Vec<i64>,
}

impl RowLayout {
    /// Only the extremes have places at first, since theirs are the only lanes in which a zero changes a group.
    pub fn new(shape: &Shape) -> Self {
        let lanes = shape.keys + shape.ops.len();
        let empty = Self { places: vec![Place::Absent; lanes], present: Vec::new(), blank: Vec::new() };
        let extremes = (0..lanes).filter(|&lane| matches!(shape.op(lane), Some(Op::Min | Op::Max)));
        empty.with_lanes(shape, extremes.map(|lane| (lane, false)))
    }

    /// The same layout with places for more lanes, each given with whether it holds strings.
    pub fn with_lanes(&self, shape: &Shape, more: impl Iterator<Item = (usize, bool)>) -> Self {
        let mut present = self.present.clone();
        present.extend(more);
        let region = |lane: usize| match shape.op(lane) {
            Some(Op::Add { .. }) => 0,
            Some(Op::Opaque(_)) | None => 1,
            Some(Op::Min | Op::Max) => 2,
        };
        present.sort_by_key(|&(lane, _)| region(lane));
        let mut blank = vec![0; padded_width(present.len())];
        let padding = blank.len() - present.len();
        let mut places = vec![Place::Absent; self.places.len()];
        for (mut at, &(lane, holds_strings)) in present.iter().enumerate() {
            if matches!(shape.op(lane), Some(Op::Min | Op::Max)) {
                at += padding;
                blank[at] = i64::MIN;
            }
            places[lane] = if holds_strings { Place::String(at) } else { Place::Word(at) };
        }
        Self { places, present, blank }
    }

    /// The lanes of some records that are not zero, and have no place yet.
    pub fn missing<'a>(&'a self, lanes: &'a [Lane]) -> impl Iterator<Item = usize> + 'a {
        (0..lanes.len()).filter(|&lane| self.places[lane] == Place::Absent && !lanes[lane].is_zero())
    }

    /// The width that a row would have with this many more lanes.
    pub fn width_with(&self, more_lanes: usize) -> usize {
        padded_width(self.present.len() + more_lanes)
    }

    /// Rewrites `groups` rows in a wider layout, in place.
    pub fn convert(&self, wider: &Self, words: &mut [i64], groups: usize) {
        let positions =
            |&(lane, _): &(usize, bool)| self.places[lane].position().zip(wider.places[lane].position());
        let moves: Vec<_> = self.present.iter().filter_map(positions).collect();
        let mut row = wider.blank.clone();
        for group in (0..groups).rev() {
            moves.iter().for_each(|&(from, to)| row[to] = words[group * self.width() + from]);
            words[group * row.len()..][..row.len()].copy_from_slice(&row);
        }
    }

    pub fn places(&self) -> &[Place] {
        &self.places
    }

    pub fn blank(&self) -> &[i64] {
        &self.blank
    }

    /// The words in a row.
    pub fn width(&self) -> usize {
        self.blank.len()
    }
}

/// One word of padding is spent where it keeps vectors from crossing cache lines.
fn padded_width(words: usize) -> usize {
    words + usize::from((words + 1).is_multiple_of(VECTOR_WORDS))
}

/// What a lane's words are XORed with on their way into a row, and out of it.
pub fn inversion(op: Option<Op>) -> i64 {
    -i64::from(op == Some(Op::Min))
}
