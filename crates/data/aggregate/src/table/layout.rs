//! The position of each column vector's word in a group's row.
//!
//! A row starts with its sums and ends with its maxima, so that each of the two fills whole SIMD registers. Keys
//! and references to strings lie between them. A minimum is stored with its bits inverted, which makes it a
//! maximum.

use super::TableSchema;
use crate::ColumnVector;
use crate::merge::MergeOp;

/// The words in one SIMD register, which is half of a cache line.
pub const SIMD_WORDS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowOffset {
    /// The vector is not stored, because it is zero in every group.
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
    /// The offset of each vector.
    offsets: Vec<RowOffset>,
    /// The stored vectors, each with whether it holds strings. Within the sums or the maxima they stay in the
    /// order of their first use, so a rarely used vector does not push a common one out of its register.
    present: Vec<(usize, bool)>,
    /// A new group's row.
    initial_row: Vec<i64>,
}

impl GroupLayout {
    /// Only minima and maxima are stored at first, because they are the only states that a zero can change.
    pub fn new(schema: &TableSchema) -> Self {
        let vectors = schema.keys + schema.ops.len();
        let empty =
            Self { offsets: vec![RowOffset::Absent; vectors], present: Vec::new(), initial_row: Vec::new() };
        let extremes =
            (0..vectors).filter(|&vector| matches!(schema.op(vector), Some(MergeOp::Min | MergeOp::Max)));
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

    /// Returns the vectors of a batch that are not zero and are not stored yet.
    pub fn missing<'a>(&'a self, vectors: &'a [ColumnVector]) -> impl Iterator<Item = usize> + 'a {
        (0..vectors.len())
            .filter(|&vector| self.offsets[vector] == RowOffset::Absent && !vectors[vector].is_zero())
    }

    /// The width that a row would have with this many more vectors.
    pub fn width_with(&self, more_vectors: usize) -> usize {
        padded_width(self.present.len() + more_vectors)
    }

    /// Rewrites `groups` rows in a wider layout, in place.
    pub fn convert(&self, wider: &Self, words: &mut [i64], groups: usize) {
        let positions = |&(vector, _): &(usize, bool)| {
            self.offsets[vector].position().zip(wider.offsets[vector].position())
        };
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

/// Returns the mask that a vector's words are XORed with when they enter or leave a row.
pub fn inversion(op: Option<MergeOp>) -> i64 {
    -i64::from(op == Some(MergeOp::Min))
}
