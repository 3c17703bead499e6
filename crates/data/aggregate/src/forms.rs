//! Divides partials by what their minima and maxima hold, so that each part gets a row layout that suits it.
//!
//! | Form | Its extremes | In a run |
//! |---|---|---|
//! | Only counts DISTINCT values | The identities | They are constants, and do not widen the other partials' fields to 64 bits |
//! | One row, or equal rows | Each minimum equals the maximum beside it | The two share a vector, which is written once |
//! | Any other | Anything | As they are |
//!
//! No value changes, so a reader need not know of this.

use tidewater_vector::all_rows_where;

use crate::merge::MergeOp;
use crate::table::TableSchema;
use crate::{ColumnVector, ColumnarBatch};

/// Partials of one row are copied out only if they are this fraction of a batch.
const MIN_SINGLE_DIVISOR: usize = 3;

const OTHER: u8 = 0;
const SINGLE: u8 = 1;
const EMPTY: u8 = 2;

/// Returns `None` if the partials are best written as they are.
pub fn split_by_form(schema: &TableSchema, partials: &ColumnarBatch) -> Option<Vec<ColumnarBatch>> {
    let ops = || (schema.keys..).zip(schema.ops.iter().copied());
    let extremes = || ops().filter(|(_, op)| matches!(op, MergeOp::Min | MergeOp::Max));
    let words = |vector: usize| partials.vectors[vector].words(partials.rows);
    extremes().find(|&(vector, _)| matches!(partials.vectors[vector], ColumnVector::Words(_)))?;
    let is_pair = |((_, first), (_, second)): &((usize, MergeOp), (usize, MergeOp))| {
        matches!((first, second), (MergeOp::Min, MergeOp::Max) | (MergeOp::Max, MergeOp::Min))
    };
    let mut pairs = Vec::from_iter(ops().zip(ops().skip(1)).filter(is_pair).map(|((first, _), _)| first));
    pairs.dedup_by(|next, first| *next == *first + 1);
    pairs.retain(|&first| !partials.vectors[first].shares_buffer(&partials.vectors[first + 1]));

    let mut forms = vec![if pairs.is_empty() { EMPTY } else { EMPTY | SINGLE }; partials.rows];
    for (vector, op) in extremes() {
        let identity = op.identity();
        for (form, &word) in forms.iter_mut().zip(&words(vector)[..]) {
            *form &= if word == identity { !0 } else { !EMPTY };
        }
    }
    for &first in &pairs {
        for (form, (a, b)) in forms.iter_mut().zip(words(first).iter().zip(&words(first + 1)[..])) {
            *form &= if a == b { !0 } else { !SINGLE };
        }
    }
    // The two identities differ, so no partial has both forms.
    let empty = all_rows_where(&forms, |form| form == EMPTY);
    let mut single = all_rows_where(&forms, |form| form == SINGLE);
    if single.len() * MIN_SINGLE_DIVISOR < partials.rows - empty.len() {
        single.drain(..).for_each(|row| forms[row as usize] = OTHER);
    }
    if empty.is_empty() && single.is_empty() {
        return None;
    }
    let mut without_extremes = partials.clone();
    extremes()
        .for_each(|(vector, op)| without_extremes.vectors[vector] = ColumnVector::Constant(op.identity()));
    let mut shared = partials.clone();
    pairs.iter().for_each(|&first| shared.vectors[first + 1] = shared.vectors[first].clone());
    let other = all_rows_where(&forms, |form| form == OTHER);
    let parts = [(&without_extremes, empty), (&shared, single), (partials, other)];
    Some(parts.iter().filter(|(_, rows)| !rows.is_empty()).map(|(batch, rows)| batch.take(rows)).collect())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn rows_of(batch: &ColumnarBatch) -> impl Iterator<Item = Vec<i64>> {
        (0..batch.rows).map(|row| batch.vectors.iter().map(|vector| vector.word(row)).collect())
    }

    proptest! {
        #[test]
        fn every_partial_is_in_one_part_unchanged(
            ops in prop::collection::vec(prop::sample::select(vec![MergeOp::COUNT, MergeOp::Min, MergeOp::Max]), 1..6),
            rows in prop::collection::vec((0..4u8, prop::array::uniform6(prop::sample::select(vec![i64::MIN, 0, 1, i64::MAX]))), 1..80),
        ) {
            let state = |at: usize, (form, words): &(u8, [i64; 6])| match form {
                0 => ops[at].identity(),
                1 | 2 => words[0],
                _ => words[at],
            };
            let states = (0..ops.len()).map(|at| rows.iter().map(|row| state(at, row)).collect());
            let vectors = [(0..rows.len() as i64).collect()].into_iter().chain(states).collect();
            let partials = ColumnarBatch { rows: rows.len(), vectors };
            if let Some(parts) = split_by_form(&TableSchema { keys: 1, ops: ops.into() }, &partials) {
                let mut found = Vec::from_iter(parts.iter().flat_map(rows_of));
                found.sort();
                prop_assert_eq!(found, Vec::from_iter(rows_of(&partials)));
            }
        }
    }

    #[test]
    fn extremes_become_constants_or_share_a_vector() {
        let vectors = [[i64::MAX, 5, 6, 1], [i64::MIN, 5, 6, 9]].map(ColumnVector::from_iter).into();
        let schema = TableSchema { keys: 0, ops: [MergeOp::Min, MergeOp::Max].into() };
        let parts = split_by_form(&schema, &ColumnarBatch { rows: 4, vectors }).unwrap();
        assert!(matches!(parts[0].vectors[0], ColumnVector::Constant(i64::MAX)));
        assert_eq!(
            Vec::from_iter(parts.iter().map(|it| (it.rows, it.alias_of(1)))),
            [(1, None), (2, Some(0)), (1, None)]
        );
    }
}
