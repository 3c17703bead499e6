//! A query that only filters and projects, such as `SELECT * FROM totals WHERE level = 5`.
//!
//! It has nothing to exchange, so it needs no job: the client's planner process applies it to each batch.

use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_types::Failure;

use tidewater_expr::{AggregateQuery, GroupEvaluator, PruningPredicate, RowEvaluator};

/// Planned as its SELECT DISTINCT would be, and evaluated as if each row were a group.
pub struct Selection(pub(crate) AggregateQuery);

impl Selection {
    /// As [`AggregateQuery::columns`].
    pub fn columns(&self) -> SchemaRef {
        self.0.columns()
    }

    /// As [`PruningPredicate::new`].
    pub fn pruning_predicate(&self) -> Option<PruningPredicate> {
        PruningPredicate::new(&self.0)
    }

    pub fn result_schema(&self) -> SchemaRef {
        self.0.result_schema()
    }

    /// Takes batches in their logical types, and no more of them than LIMIT needs.
    pub fn apply(
        &self,
        mut batches: impl Iterator<Item = Result<RecordBatch, Failure>>,
        mut emit: impl FnMut(RecordBatch) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let query = &self.0;
        let (filter, select) = (RowEvaluator::new(query)?, GroupEvaluator::new(query)?);
        let wanted = query.offset..query.limit.map_or(u64::MAX, |limit| query.offset + limit);
        let mut seen = 0;
        while seen < wanted.end
            && !query.has_false_filter()
            && let Some(batch) = batches.next().transpose()?
        {
            for kept in filter.slices(&batch) {
                let kept = kept?;
                for finished in select.slices(0, kept.count, kept.keys, Vec::new()) {
                    let rows = finished?.rows;
                    emit(within(&rows, seen, &wanted))?;
                    seen += rows.num_rows() as u64;
                }
            }
        }
        Ok(())
    }
}

/// Those of `rows` that are wanted, where the first is row number `first`.
fn within(rows: &RecordBatch, first: u64, wanted: &Range<u64>) -> RecordBatch {
    let at = |row: u64| row.saturating_sub(first).min(rows.num_rows() as u64) as usize;
    rows.slice(at(wanted.start), at(wanted.end) - at(wanted.start))
}
