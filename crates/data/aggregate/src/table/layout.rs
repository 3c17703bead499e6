//! Where each vector lies in a group's row.
//!
//! A row starts with its sums and ends with its maxima, so that each kind fills whole registers. Keys and the words
//! of strings lie between them. A minimum is stored with its bits inverted, which makes it a maximum.

use super::TableSchema;
use crate::ColumnVector;
use crate::state::MergeOp;

/// The words in one SIMD register, which is half of a cache line.
pub const SIMD_WORDS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowOffset {
    /// Nowhere: it is zero in every group.
    Absent,
    Word(usize),
    String(usize),
}

impl RowOffset {
    pub fn position(self) -> Option<usize> {
        match self {
            Self::Absent => None,
            Self::Word(at) | Self::String(at) => Some(at),
        }
    }
}

#[derive(Clone)]
pub struct GroupLayout {
    /// For each vector.
    offsets: Vec<RowOffset>,
    /// The vectors that have a place, each with whether it holds strings. Within a kind, the first to come stay
    /// together, so a vector that is used only rarely does not push a common one out of its register.
    present: Vec<(usize, bool)>,
    /// A new group's row.
    initial_row: Vec<i64>,
}

impl GroupLayout {
    /// Only the extremes have offsets at first, since theirs are the only vectors in which a zero changes a group.
    pub fn new(schema: &TableSchema) -> Self {
        let vectors = schema.keys + schema.ops.len();
        let empty = Self { offsets: vec![RowOffset::Absent; vectors], present: Vec::new(), initial_row: Vec::new() };
        let extremes = (0..vectors).filter(|&vector| matches!(schema.op(vector), Some(MergeOp::Min | MergeOp::Max)));
        empty.with_vectors(schema, extremes.map(|vector| (vector, false)))
    }

    /// The same layout with offsets for more vectors, each given with whether it holds strings.
    pub fn with_vectors(&self, schema: &TableSchema, more: impl Iterator<Item = (usize, bool)>) -> Self {
        let mut present = self.present.clone();
        present.extend(more);
        let region = |vector: usize| match schema.op(vector) {
            Some(MergeOp::Add { .. }) => 0,
            Some(MergeOp::Opaque(_)) | None => 1,
            Some(MergeOp::Min | MergeOp::Max) => 2,
        };
        present.sort_by_key(|&(vector, _)| region(vector));
        let mut initial_row = vec![0; padded_width(present.len())];
        let padding = initial_row.len() - present.len();
        let mut offsets = vec![RowOffset::Absent; self.offsets.len()];
        for (mut at, &(vector, holds_strings)) in present.iter().enumerate() {
            if matches!(schema.op(vector), Some(MergeOp::Min | MergeOp::Max)) {
                at += padding;
                initial_row[at] = i64::MIN;
            }
            offsets[vector] = if holds_strings { RowOffset::String(at) } else { RowOffset::Word(at) };
        }
        Self { offsets, present, initial_row }
    }

    /// The vectors of some records that are not zero, and have no place yet.
    pub fn missing<'a>(&'a self, vectors: &'a [ColumnVector]) -> impl Iterator<Item = usize> + 'a {
        (0..vectors.len()).filter(|&vector| self.offsets[vector] == RowOffset::Absent && !vectors[vector].is_zero())
    }

    /// The width that a row would have with this many more vectors.
    pub fn width_with(&self, more_vectors: usize) -> usize {
        padded_width(self.present.len() + more_vectors)
    }

    /// Rewrites `groups` rows in a wider layout, in place.
    pub fn convert(&self, wider: &Self, words: &mut [i64], groups: usize) {
        let positions =
            |&(vector, _): &(usize, bool)| self.offsets[vector].position().zip(wider.offsets[vector].position());
        let moves: Vec<_> = self.present.iter().filter_map(positions).collect();
        let mut row = wider.initial_row.clone();
        for group in (0..groups).rev() {
            moves.iter().for_each(|&(from, to)| row[to] = words[group * self.width() + from]);
            words[group * row.len()..][..row.len()].copy_from_slice(&row);
        }
    }

    pub fn offsets(&self) -> &[RowOffset] {
        &self.offsets
    }

    pub fn initial_row(&self) -> &[i64] {
        &self.initial_row
    }

    /// The words in a row.
    pub fn width(&self) -> usize {
        self.initial_row.len()
    }
}

/// One word of padding is spent where it keeps registers from crossing cache lines.
fn padded_width(words: usize) -> usize {
    words + usize::from((words + 1).is_multiple_of(SIMD_WORDS))
}

/// What a vector's words are XORed with on their way into a row, and out of it.
pub fn inversion(op: Option<MergeOp>) -> i64 {
    -i64::from(op == Some(MergeOp::Min))
}
