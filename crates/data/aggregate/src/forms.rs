//! Divides partials by what they hold, so that each part gets a row layout that suits it.
//!
//! | Form | In a run |
//! |---|---|
//! | One row | It is [packed](crate::single_rows) |
//! | No minimum or maximum, as when it only counts DISTINCT values | Those are constants, and do not widen the other partials' fields to 64 bits |
//! | Any other | As it is |

use tidewater_vector::all_rows_where;

use crate::merge::MergeOp;
use crate::single_rows::SingleRows;
use crate::table::TableSchema;
use crate::{ColumnVector, ColumnarBatch};

/// Partials of one row are copied out only if they are this fraction of a batch.
const MIN_SINGLE_DIVISOR: usize = 4;

const OTHER: u8 = 0;
const SINGLE: u8 = 1;
const EMPTY: u8 = 2;

/// Returns `None` if the partials are best written as they are.
pub fn split_by_form(
    schema: &TableSchema,
    singles: &SingleRows,
    partials: &ColumnarBatch,
) -> Option<Vec<ColumnarBatch>> {
    let ops = (schema.keys..).zip(schema.ops.iter().copied());
    let extremes = Vec::from_iter(ops.filter(|(_, op)| matches!(op, MergeOp::Min | MergeOp::Max)));
    let has_extremes =
        extremes.iter().any(|&(vector, _)| matches!(partials.vectors[vector], ColumnVector::Words(_)));
    let mut forms = vec![if has_extremes { EMPTY } else { OTHER }; partials.rows];
    for &(vector, op) in extremes.iter().filter(|_| has_extremes) {
        let identity = op.identity();
        for (form, &word) in forms.iter_mut().zip(&partials.vectors[vector].words(partials.rows)[..]) {
            *form = if word == identity { *form } else { OTHER };
        }
    }
    let mut parts = Vec::from_iter(pack_single_rows(schema, singles, partials, &mut forms));
    let empty = all_rows_where(&forms, |form| form == EMPTY);
    if !empty.is_empty() {
        let mut without_extremes = partials.clone();
        extremes.iter().for_each(|&(vector, op)| {
            without_extremes.vectors[vector] = ColumnVector::Constant(op.identity())
        });
        parts.push(without_extremes.take(&empty));
    }
    parts.first()?;
    let other = all_rows_where(&forms, |form| form == OTHER);
    parts.extend((!other.is_empty()).then(|| partials.take(&other)));
    Some(parts)
}

/// Returns the partials of one row, packed, and marks their `forms`.
///
/// A partial that counts one row may hold more or less: its opaque states can travel apart, and a compact shuffle takes counts back.
/// So one is packed only if unpacking it gives the same words.
fn pack_single_rows(
    schema: &TableSchema,
    singles: &SingleRows,
    partials: &ColumnarBatch,
    forms: &mut [u8],
) -> Option<ColumnarBatch> {
    singles.can_pack(schema.ops.len()).then_some(())?;
    let rows = all_rows_where(&partials.vectors[schema.keys].words(partials.rows), |count| count == 1);
    if rows.len() * MIN_SINGLE_DIVISOR <= partials.rows {
        return None;
    }
    let original = partials.take(&rows);
    let mut packed = original.clone();
    singles.pack(&mut packed.vectors[schema.keys..], rows.len());
    let mut differs = vec![false; rows.len()];
    for pair in original
        .vectors
        .iter()
        .zip(&*singles.unpacked(&packed.vectors, schema.keys, rows.len()))
        .skip(schema.keys)
    {
        match pair {
            (ColumnVector::Constant(a), ColumnVector::Constant(b)) if a == b => {}
            (a, b) if a.shares_buffer(b) => {}
            (a, b) if a.as_strings().or(b.as_strings()).is_some() => {
                (0..rows.len()).for_each(|row| differs[row] |= a.string(row) != b.string(row));
            }
            (a, b) => {
                let (a, b) = (a.words(rows.len()), b.words(rows.len()));
                differs.iter_mut().zip(a.iter().zip(&b[..])).for_each(|(differs, (a, b))| *differs |= a != b);
            }
        }
    }
    let exact = all_rows_where(&differs, |differs| !differs);
    exact.iter().for_each(|&at| forms[rows[at as usize] as usize] = SINGLE);
    (!exact.is_empty()).then(|| packed.take(&exact))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn rows_of(batch: &ColumnarBatch) -> impl Iterator<Item = Vec<i64>> {
        (0..batch.rows).map(|row| batch.vectors.iter().map(|vector| vector.word(row)).collect())
    }

    fn split_without_packing(schema: &TableSchema, partials: &ColumnarBatch) -> Option<Vec<ColumnarBatch>> {
        split_by_form(schema, &SingleRows::new(&[], &[], 0), partials)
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
            if let Some(parts) = split_without_packing(&TableSchema { keys: 1, ops: ops.into() }, &partials) {
                let mut found = Vec::from_iter(parts.iter().flat_map(rows_of));
                found.sort();
                prop_assert_eq!(found, Vec::from_iter(rows_of(&partials)));
            }
        }
    }

    #[test]
    fn extremes_become_constants() {
        let vectors = [[i64::MAX, 5, 6, 1], [i64::MIN, 5, 6, 9]].map(ColumnVector::from_iter).into();
        let schema = TableSchema { keys: 0, ops: [MergeOp::Min, MergeOp::Max].into() };
        let parts = split_without_packing(&schema, &ColumnarBatch { rows: 4, vectors }).unwrap();
        assert!(matches!(parts[0].vectors[0], ColumnVector::Constant(i64::MAX)));
        assert_eq!(Vec::from_iter(parts.iter().map(|it| it.rows)), [1, 3]);
    }
}
