//! Exact distinct counting without a set of values for each group.
//!
//! Rows are routed by their DISTINCT value, so all the rows of one value reach the same task, whatever their
//! groups. The count of each group that the value occurs in goes up by one. The value can then be forgotten,
//! because it will not arrive again. One pass serves every grouping set, and a hot group costs no more than any
//! other.

use tidewater_types::TaskError;

use crate::duplicates::DuplicateFinder;
use crate::{BatchSink, ColumnVector, ColumnarBatch, Combiner, Grouping, RecordKind};

pub struct DistinctCounter<'a> {
    grouping: &'a Grouping,
    duplicates: DuplicateFinder,
}

impl<'a> DistinctCounter<'a> {
    pub fn new(grouping: &'a Grouping) -> Self {
        Self { grouping, duplicates: DuplicateFinder::new() }
    }

    /// Adds a batch of [`RecordKind::Rows`] to the partial aggregates in `groups`.
    ///
    /// The batch must hold *every* row of each value that it holds, and no NULL value.
    pub fn count(
        &mut self,
        column: usize,
        rows: &ColumnarBatch,
        groups: &mut Combiner,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        self.duplicates.set_values(self.grouping.value_vectors(column, rows), rows.rows);
        for set in self.grouping.aggregated_sets() {
            let mut partials = self.grouping.partials_to_count(column, set, rows);
            let kind = self.grouping.id(RecordKind::Partials { set });
            let key = self.grouping.routing_vectors(kind, &partials);
            let duplicates = self.duplicates.find(key);
            let first_state = key.len();
            for vector in &mut partials.vectors[first_state..][self.grouping.distinct_vectors(column)] {
                *vector = only_in_first_rows(vector, &duplicates.first_of);
            }
            groups.add_with_duplicates(kind, &partials, duplicates, emit)?;
        }
        for set in self.grouping.aggregated_sets().end..self.grouping.sets() {
            if let Some(counts) = self.grouping.measures_of(column, set, rows) {
                groups.add(self.grouping.id(RecordKind::Partials { set }), &counts, emit)?;
            }
        }
        Ok(())
    }
}

/// Returns a copy of `vector` with zero in every row that is a duplicate of an earlier row.
fn only_in_first_rows(vector: &ColumnVector, first_of: &[u16]) -> ColumnVector {
    let masks = first_of.iter().enumerate().map(|(row, &first)| -i64::from(first == row as u16));
    match vector {
        ColumnVector::Constant(0) => ColumnVector::ZERO,
        ColumnVector::Constant(word) => masks.map(|mask| word & mask).collect(),
        ColumnVector::Words(words) => masks.zip(words).map(|(mask, word)| word & mask).collect(),
        ColumnVector::Bytes(_) => ColumnVector::strings(
            masks.enumerate().map(|(row, mask)| if mask == 0 { &[] } else { vector.string(row) }),
        ),
    }
}
