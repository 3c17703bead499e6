//! Turns pairs of rows, and rows whose matches are all known, into batches.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;
use tidewater_batch::{NO_ROW, batch_of};
use tidewater_expr::relation::JoinType;
use tidewater_types::Failure;

use crate::plan::{Plan, Source};
use crate::table::JoinTable;

/// A bit of a row's *state*. Each other bit says that a correlated `IN` has compared the row with NULL.
pub const MATCHED: u8 = 1;

/// What an uncorrelated `IN` needs to know about its whole subquery.
#[derive(Clone, Copy, Default)]
pub struct RightSummary {
    has_rows: bool,
    has_null: bool,
}

impl RightSummary {
    pub fn add(&mut self, plan: &Plan, batch: &RecordBatch, keys: &[usize]) {
        if plan.kind == JoinType::NullAwareMark && !plan.is_correlated_in() {
            self.has_rows |= batch.num_rows() > 0;
            self.has_null |= batch.column(keys[0]).logical_null_count() > 0;
        }
    }

    /// The marks of some left rows.
    pub fn marks(self, rows: &[u32], states: &[u8], has_null_key: impl Fn(usize) -> bool) -> ArrayRef {
        let state = |at: usize| states[rows[at] as usize];
        let is_known = |at| match state(at) {
            0 => !(self.has_null || self.has_rows && has_null_key(rows[at] as usize)),
            state => state & MATCHED != 0,
        };
        let nulls = Some(NullBuffer::new(BooleanBuffer::collect_bool(rows.len(), is_known)));
        let values = BooleanBuffer::collect_bool(rows.len(), |at| state(at) & MATCHED != 0);
        Arc::new(BooleanArray::new(values, nulls.filter(|nulls| nulls.null_count() > 0)))
    }
}

/// The numbers from `first` on of the items that pass a test. It does not branch on the test.
#[inline(always)]
pub fn select<T: Copy>(items: &[T], first: usize, passes: impl Fn(T) -> bool) -> Vec<u32> {
    let mut selected = vec![0; items.len()];
    let mut count = 0;
    for (number, &item) in (first as u32..).zip(items) {
        selected[count] = number;
        count += usize::from(passes(item));
    }
    selected.truncate(count);
    selected
}

/// The rows with these final states that are in the output without a partner.
pub fn rows_alone(kind: JoinType, states: &[u8], first: usize) -> Vec<u32> {
    match kind {
        JoinType::Inner => Vec::new(),
        JoinType::Semi => select(states, first, |state| state != 0),
        JoinType::Left | JoinType::Full | JoinType::Single | JoinType::Anti => {
            select(states, first, |state| state == 0)
        }
        JoinType::Mark | JoinType::NullAwareMark => select(states, first, |_| true),
    }
}

/// The rows of one batch of output. The columns of a side without any rows are NULL.
#[derive(Default)]
pub struct Selection<'a> {
    pub probe_columns: &'a [ArrayRef],
    pub probe: &'a [u32],
    /// Any of them may be [`NO_ROW`].
    pub build: &'a [u32],
    pub marks: Option<ArrayRef>,
}

impl Selection<'_> {
    pub fn gather(&self, sources: &[Source], plan: &Plan, table: &JoinTable) -> Result<RecordBatch, Failure> {
        let count = self.probe.len().max(self.build.len());
        let first = self.probe.first().copied().unwrap_or(0);
        let is_slice = (first..).zip(self.probe).fold(true, |all, (expected, &row)| all & (row == expected));
        let probe_rows = (!is_slice).then(|| UInt32Array::from(self.probe.to_vec()));
        let are_all_present = !self.build.contains(&NO_ROW);
        let column = |source: &Source| match *source {
            Source::Probe(at) if self.probe.is_empty() => {
                Ok(new_null_array(plan.probe.schema.field(at).data_type(), count))
            }
            Source::Probe(at) => match &probe_rows {
                Some(rows) => take(&self.probe_columns[at], rows, None),
                None => Ok(self.probe_columns[at].slice(first as usize, count)),
            },
            Source::Build(at) => Ok(match (plan.build.schema.field(at).data_type(), self.build) {
                (data_type, []) => new_null_array(data_type, count),
                (data_type, rows) => table.gather(at, data_type, rows, are_all_present),
            }),
            Source::Mark => Ok(self.marks.clone().expect("a mark join emits no pairs")),
        };
        let columns = sources.iter().map(column).collect::<Result<_, _>>();
        Ok(batch_of(count, columns.map_err(|error| Failure::internal(format!("cannot join rows: {error}")))?))
    }
}
