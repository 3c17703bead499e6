//! The large sample of an aggregation's keys, from which a compact shuffle takes its common groups.
//!
//! Only the analysis of the ordinary sample shows whether it is needed. That analysis computes, and this sample mostly waits
//! for its reads, so the two run at the same time. A sample that is not needed is cancelled.

use std::cell::Cell;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use tidewater_datasource::{FileOpener, InputTable};
use tidewater_expr::{AggregateQuery, EvaluatedRows, NamedExpr, RowEvaluator, ScalarExpr, schema_of};
use tidewater_sys::{CancellationToken, process};
use tidewater_types::ByteCount;

/// Expressions are evaluated by recursion. This is twice what a task has.
const STACK_BYTES: usize = 8 << 20;
/// The sample's own limit counts the columns as they are read, which may be a dictionary's codes.
const MAX_COMPUTED_BYTES: usize = 96 << 20;

/// Such a table's list of files leaves the client less memory for a sample.
pub fn has_long_list(table: &InputTable) -> bool {
    table.files.packed_size() > ByteCount::mib(16)
}

pub struct LargeSample {
    is_short_of_memory: bool,
    reading: Cell<Option<JoinHandle<Option<Vec<EvaluatedRows>>>>>,
    cancel: CancellationToken,
}

impl LargeSample {
    /// Starts to read about this many rows, unless there is no thread for that.
    pub fn start(
        query: &AggregateQuery,
        table: &InputTable,
        rows: usize,
        open: &Arc<dyn FileOpener>,
    ) -> Option<Self> {
        let cancel = CancellationToken::default();
        let is_short_of_memory = has_long_list(table);
        is_short_of_memory.then(process::release_free_memory);
        let (query, table, open, own) = (query.clone(), table.clone(), open.clone(), cancel.clone());
        let read = move || sample_keys(&query, &table, rows, &*open, &own);
        let reading = thread::Builder::new().stack_size(STACK_BYTES).spawn(read).ok()?;
        Some(Self { is_short_of_memory, reading: Cell::new(Some(reading)), cancel })
    }

    /// Waits for the rows, which can be taken once.
    pub fn take(&self) -> Option<Vec<EvaluatedRows>> {
        let rows = self.reading.take().and_then(|it| it.join().expect("a panic ends the process"));
        self.is_short_of_memory.then(process::release_free_memory);
        rows
    }
}

impl Drop for LargeSample {
    fn drop(&mut self) {
        self.cancel.cancel();
        self.take();
    }
}

/// Evaluates the keys of about this many rows, or of fewer if they are long. An error is left for the job to report.
fn sample_keys(
    query: &AggregateQuery,
    table: &InputTable,
    rows: usize,
    open: &dyn FileOpener,
    cancel: &CancellationToken,
) -> Option<Vec<EvaluatedRows>> {
    let (mut filter, mut keys) = (query.filter.clone(), query.keys.clone());
    let mut is_read = vec![false; query.columns.len()];
    filter.iter().chain(&keys).for_each(|expression| expression.scalar.mark_columns(&mut is_read));
    let read = Vec::from_iter((0..is_read.len()).filter(|&at| is_read[at]));
    for NamedExpr { scalar, .. } in filter.iter_mut().chain(&mut keys) {
        *scalar = scalar.map_columns(&|at| read.binary_search(&at).ok())?;
    }
    if read.is_empty() {
        return Some(Vec::new());
    }
    let columns = Vec::from_iter(read.iter().map(|&at| query.columns[at].clone()));
    let evaluator = RowEvaluator::projecting(&columns, filter.as_ref(), &keys).ok()?;
    let sample = tidewater_datasource::sample_until(table, &schema_of(&columns), rows, open, cancel).ok()?;
    let computed_bytes = |rows: &EvaluatedRows| -> usize {
        let computed =
            keys.iter().zip(&rows.keys).filter(|(key, _)| !matches!(key.scalar, ScalarExpr::Column(_)));
        computed.map(|(_, values)| values.get_buffer_memory_size()).sum()
    };
    // Each batch adds its share of the limit, so the rows that are kept come from all over the table.
    let share = MAX_COMPUTED_BYTES / sample.batches.len().max(1);
    let (mut allowed, mut taken, mut evaluated) = (0, 0, Vec::new());
    for batch in sample.batches {
        allowed += share;
        let mut slices = evaluator.slices(&batch).map_while(Result::ok);
        while taken < allowed
            && let Some(rows) = slices.next()
        {
            taken += computed_bytes(&rows);
            evaluated.push(rows);
        }
    }
    Some(evaluated)
}
