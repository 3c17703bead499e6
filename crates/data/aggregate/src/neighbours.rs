//! Merges neighbouring rows that have equal keys, as run-length encoding does.
//!
//! Events of one entity often come in bursts. Comparing a row with the one before it costs far less than a hash table, and
//! is done once for all grouping sets. A merged row has the same keys and DISTINCT values, so it takes the same route.

use std::hint::select_unpredictable;
use std::ops::Range;

use tidewater_vector::all_rows_where;

use crate::ColumnVector;
use crate::merge::MergeOp;

/// Shorter runs save less than merging them costs.
const MIN_MEAN_RUN_ROWS: usize = 2;
/// Most input has no runs, and this many rows are enough to see that.
const TRIAL_ROWS: usize = 64;

/// A batch's rows, divided into runs with equal keys.
pub struct Runs {
    /// For each row, whether it differs from the one before it.
    is_first: Vec<bool>,
    pub first_rows: Vec<u32>,
}

impl Runs {
    /// Returns `None` if the runs are too short to be worth merging.
    pub fn find(keys: &[&ColumnVector], rows: usize) -> Option<Self> {
        if rows < MIN_MEAN_RUN_ROWS {
            return None;
        }
        changes(keys, rows / 2..rows.min(rows / 2 + TRIAL_ROWS))?;
        let is_first = changes(keys, 0..rows)?;
        Some(Self { first_rows: all_rows_where(&is_first, |is_first| is_first), is_first })
    }

    /// Returns each run's states, or `None` if some state is opaque or some sum might carry.
    pub fn merge(&self, ops: &[MergeOp], states: &[ColumnVector]) -> Option<Vec<ColumnVector>> {
        let merge = |(&op, state): (&MergeOp, &ColumnVector)| match (op, state) {
            (_, ColumnVector::Constant(0)) | (MergeOp::Min | MergeOp::Max, ColumnVector::Constant(_)) => {
                Some(state.clone())
            }
            (MergeOp::Opaque(_), _) => None,
            (MergeOp::Min, _) => Some(self.fold(state, i64::min)),
            (MergeOp::Max, _) => Some(self.fold(state, i64::max)),
            (MergeOp::Add { .. }, _) => self.sum(state),
        };
        ops.iter().zip(states).map(merge).collect()
    }

    /// A run's sum is the difference of two prefix sums.
    fn sum(&self, state: &ColumnVector) -> Option<ColumnVector> {
        let rows = self.is_first.len();
        let words = state.words(rows);
        let magnitudes = words.iter().fold(0, |bits, word| bits | word ^ word >> 63);
        magnitudes.checked_add(1)?.checked_mul(rows as i64)?;
        let mut total = 0;
        let totals = Vec::from_iter(words.iter().map(|word| {
            total += word;
            total
        }));
        let mut before = 0;
        let ends = self.first_rows[1..].iter().map(|&next| next as usize).chain([rows]);
        Some(ends.map(|end| totals[end - 1] - std::mem::replace(&mut before, totals[end - 1])).collect())
    }

    /// Where a run ends is hard to predict, so every row stores its run's state so far.
    fn fold(&self, state: &ColumnVector, merge: impl Fn(i64, i64) -> i64) -> ColumnVector {
        let mut merged = vec![0; self.first_rows.len()];
        let mut runs = 0;
        let mut held = 0;
        for (&word, &is_first) in state.words(self.is_first.len()).iter().zip(&self.is_first) {
            held = select_unpredictable(is_first, word, merge(held, word));
            runs += usize::from(is_first);
            merged[runs - 1] = held;
        }
        ColumnVector::Words(merged.into())
    }
}

/// Marks the first of these rows, and each that differs from the one before it. Returns `None` if they are too many.
fn changes(keys: &[&ColumnVector], rows: Range<usize>) -> Option<Vec<bool>> {
    let mut is_first = vec![false; rows.len()];
    is_first[0] = true;
    let are_few = |is_first: &[bool]| {
        is_first.iter().map(|&it| u32::from(it)).sum::<u32>() as usize * MIN_MEAN_RUN_ROWS <= rows.len()
    };
    for key in keys {
        let ColumnVector::Words(words) = key else { continue };
        let words = &words[rows.clone()];
        for (is_first, (word, before)) in is_first[1..].iter_mut().zip(words[1..].iter().zip(words)) {
            *is_first |= word != before;
        }
    }
    for key in keys.iter().filter(|key| matches!(key, ColumnVector::Bytes(_))) {
        are_few(&is_first).then_some(())?;
        for (is_first, row) in is_first.iter_mut().zip(rows.clone()).skip(1) {
            let (string, before) = (key.string(row), key.string(row - 1));
            *is_first = *is_first || string.len() != before.len() || (!string.is_empty() && string != before);
        }
    }
    are_few(&is_first).then_some(is_first)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const OPS: [MergeOp; 4] = [MergeOp::COUNT, MergeOp::Add { carry: 1 }, MergeOp::Min, MergeOp::Max];

    proptest! {
        #[test]
        fn each_run_gets_its_exact_states_unless_a_sum_is_huge(
            runs in prop::collection::vec((0..2i64, 0..3usize, prop::collection::vec(any::<i64>(), 3..9)), 2..60),
            shift in prop_oneof![0..12, 12..64],
        ) {
            let of_run = |(word, length, values): &(i64, usize, Vec<i64>)| {
                Vec::from_iter(values.iter().map(|value| (*word, "x".repeat(*length), value >> shift)))
            };
            let rows = Vec::from_iter(runs.iter().flat_map(of_run));
            let words: ColumnVector = rows.iter().map(|row| row.0).collect();
            let strings = ColumnVector::strings(rows.iter().map(|row| row.1.as_bytes()));
            let values: ColumnVector = rows.iter().map(|row| row.2).collect();
            let Some(found) = Runs::find(&[&words, &strings, &ColumnVector::Constant(5)], rows.len()) else {
                prop_assert!(rows.len() < 12, "only a tiny trial can miss these runs");
                return Ok(());
            };
            let states = [ColumnVector::Constant(1), values.clone(), values.clone(), values];
            let Some(merged) = found.merge(&OPS, &states) else {
                prop_assert!(shift < 12);
                return Ok(());
            };
            let expected = Vec::from_iter(rows.chunk_by(|a, b| (a.0, &a.1) == (b.0, &b.1)).map(|run| {
                let values = || run.iter().map(|row| i128::from(row.2));
                vec![run.len() as i128, values().sum(), values().min().unwrap(), values().max().unwrap()]
            }));
            let states_of = |run| Vec::from_iter(merged.iter().map(|state| i128::from(state.word(run))));
            prop_assert_eq!(Vec::from_iter((0..found.first_rows.len()).map(states_of)), expected);
        }
    }

    #[test]
    fn rows_without_runs_are_left_alone() {
        assert!(Runs::find(&[&(0..1000).map(|row| row * 2 / 3).collect()], 1000).is_none());
    }
}
