//! Predictive coding of the residuals of [float sums](super::float), for partials that are written to a run.
//!
//! The residual of a single amount such as 12.34 follows from its scaled integer, and takes as many bits. So a run
//! holds its difference from that prediction, which is zero in a partial that has not been combined. The change is
//! lossless for any partial. A batch in this form has one more vector than its schema, so it cannot be mistaken for the
//! form that adds up.

use std::borrow::Cow;

use super::float::{self, unless_zero};
use super::outliers;
use crate::merge::MergeOp;
use crate::table::TableSchema;
use crate::{ColumnVector, ColumnarBatch};

/// Returns the partials in the form for a run.
pub fn subtract_predictions<'a>(schema: &TableSchema, partials: &'a ColumnarBatch) -> Cow<'a, ColumnarBatch> {
    if has_differences(schema, partials) || float_sums(schema).next().is_none() {
        return Cow::Borrowed(partials);
    }
    let mut partials = with_predictions(schema, partials, i64::wrapping_sub);
    partials.vectors.push(ColumnVector::ZERO);
    Cow::Owned(partials)
}

/// Returns the partials in the form that adds up, whichever form they have.
pub fn add_predictions<'a>(schema: &TableSchema, partials: &'a ColumnarBatch) -> Cow<'a, ColumnarBatch> {
    if !has_differences(schema, partials) {
        return Cow::Borrowed(partials);
    }
    let mut partials = with_predictions(schema, partials, i64::wrapping_add);
    partials.vectors.pop();
    Cow::Owned(partials)
}

fn has_differences(schema: &TableSchema, partials: &ColumnarBatch) -> bool {
    partials.vectors.len() > schema.keys + schema.ops.len()
}

/// The first vector of each sum of floats.
fn float_sums(schema: &TableSchema) -> impl Iterator<Item = usize> {
    let last_vectors =
        (schema.keys..).zip(&*schema.ops).filter(|(_, op)| **op == MergeOp::Opaque(&outliers::SUM));
    last_vectors.map(|(last, _)| last - float::OUTLIERS)
}

fn with_predictions(
    schema: &TableSchema,
    partials: &ColumnarBatch,
    apply: impl Fn(i64, i64) -> i64,
) -> ColumnarBatch {
    let mut result = partials.clone();
    for first in float_sums(schema).filter(|first| !partials.vectors[first + float::SCALED].is_zero()) {
        let [integers, residuals] =
            [float::SCALED, float::RESIDUAL].map(|at| partials.vectors[first + at].words(partials.rows));
        let change = |(&integer, &residual)| apply(residual, float::predicted_residual(integer));
        result.vectors[first + float::RESIDUAL] =
            unless_zero(integers.iter().zip(&residuals).map(change).collect());
    }
    result
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::sum::Sum;

    fn schema() -> TableSchema {
        TableSchema { keys: 0, ops: Sum::Float.ops().into() }
    }

    proptest! {
        #[test]
        fn an_amount_needs_no_residual(amounts in prop::collection::vec(-1i64 << 40..1 << 40, 1..20)) {
            let values = Vec::from_iter(amounts.iter().map(|&amount| amount as f64 / 10_000.0));
            let partials = ColumnarBatch { rows: values.len(), vectors: float::encode(&values) };
            prop_assert!(subtract_predictions(&schema(), &partials).vectors[float::RESIDUAL].is_zero());
        }

        #[test]
        fn any_residual_is_restored(integer: i64, shift in 0..64, residual: i64) {
            let mut partials = ColumnarBatch { rows: 1, vectors: vec![ColumnVector::ZERO; float::VECTORS] };
            partials.vectors[float::SCALED] = ColumnVector::Constant(integer >> shift);
            partials.vectors[float::RESIDUAL] = ColumnVector::Constant(residual);
            let written = subtract_predictions(&schema(), &partials);
            let forwarded = subtract_predictions(&schema(), &written);
            let restored = add_predictions(&schema(), &forwarded);
            prop_assert_eq!(restored.vectors.len(), float::VECTORS);
            prop_assert_eq!(restored.vectors[float::RESIDUAL].words(1)[0], residual);
        }
    }
}
