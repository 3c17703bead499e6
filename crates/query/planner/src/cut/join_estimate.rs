//! Estimates the size of a join, and makes a sample of its rows.
//!
//! If one side's sample has all of its rows, the other's is really joined to it. But the samples of two large tables have
//! hardly any keys in common. The size then comes from the classic formula, `left × right ÷ possible keys` (Selinger et
//! al., 1979), and the sample pairs the two sides' rows as they come, as if their columns were independent.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::take;
use tidewater_batch::batch_of;
use tidewater_exec::compile_join;
use tidewater_expr::ColumnDef;
use tidewater_expr::relation::JoinType;
use tidewater_physical_plan::JoinPlan;
use tidewater_types::{Failure, TaskError};

use super::flow::Flow;
use crate::input_sample::{KeySample, RowSample, workspace};

/// The most pairs of rows that joining a sample may test.
const MAX_TESTED_PAIRS: usize = 4 << 20;
/// With fewer joined rows than this, later estimates are better made from paired rows.
const MIN_JOINED_ROWS: usize = 256;
/// The assumed share of the pairs with equal keys that pass a join's other conditions.
const CONDITION_SELECTIVITY: f64 = 0.5;
/// However sure a match seems, this share of the rows is assumed to have none.
const MIN_UNMATCHED_SHARE: f64 = 0.2;

pub struct JoinEstimate {
    pub sample: RowSample,
    pub is_exact: bool,
    pub unfiltered_rows: f64,
    /// The number of pairs with equal keys.
    pub pairs: f64,
    /// The number of keys from which both sides' are assumed to be drawn.
    pub possible_keys: f64,
    /// The rows that a hash table of the right side holds.
    pub right_table_rows: f64,
}

impl JoinEstimate {
    pub fn new(plan: &JoinPlan, left: &Flow, right: &Flow) -> Result<Self, Failure> {
        let spec = &plan.spec;
        let left_keys = left.sample.keys(&left.columns, &Vec::from_iter(spec.keys.iter().map(|it| it.left)));
        let right_keys =
            right.sample.keys(&right.columns, &Vec::from_iter(spec.keys.iter().map(|it| it.right)));
        let distinct = |keys: &KeySample, rows: f64| match spec.keys.is_empty() {
            true => 1.0,
            false => keys.cardinality.keys_in(rows).min(rows).max(1.0),
        };
        // A sample cannot tell unique keys from those that repeat far apart, but one side's are usually unique.
        let possible_keys = distinct(&left_keys, left.unfiltered_rows)
            .max(distinct(&right_keys, right.unfiltered_rows))
            .min(left.unfiltered_rows.min(right.unfiltered_rows).max(1.0));
        let is_key_set = !spec.kind.has_right_columns() && spec.condition.is_none();
        let right_table_rows = if is_key_set { distinct(&right_keys, right.rows()) } else { right.rows() };
        let selectivity = if spec.condition.is_some() { CONDITION_SELECTIVITY } else { 1.0 };
        let matches_per_row = right.rows() / possible_keys * selectivity;
        let matched_share = matches_per_row.min(1.0);
        let (rows_per_row, unfiltered_per_row) = match spec.kind {
            JoinType::Inner => (matches_per_row, right.unfiltered_rows / possible_keys),
            JoinType::Left | JoinType::Full => {
                (matches_per_row.max(1.0), right.unfiltered_rows / possible_keys)
            }
            JoinType::Semi => (matched_share, 1.0),
            JoinType::Anti => ((1.0 - matched_share).max(MIN_UNMATCHED_SHARE), 1.0),
            JoinType::Mark | JoinType::NullAwareMark | JoinType::Single => (1.0, 1.0),
        };
        let min_rows = if spec.kind == JoinType::Full { right.rows() } else { 0.0 };
        let guess = (left.rows() * rows_per_row).max(min_rows);

        let joined = match (left.sample.is_partial(), right.sample.is_partial()) {
            _ if spec.kind == JoinType::Full => None,
            (_, false) => Some(Joined::new(plan, false, right, &right_keys, left)?),
            (false, _) if spec.kind == JoinType::Inner => {
                Some(Joined::new(plan, true, left, &left_keys, right)?)
            }
            _ => None,
        };
        let is_exact =
            left.is_exact && right.is_exact && joined.as_ref().is_some_and(|it| it.rows_per_row <= 1.0);
        let paired = |total_rows| RowSample {
            batches: pair_rows(plan, left, right, matched_share),
            total_rows,
            ignores_filter: true,
        };
        let sample = match joined {
            Some(Joined { sample, .. })
                if is_exact || sample.rows() >= MIN_JOINED_ROWS.min(left.sample.rows()) =>
            {
                sample
            }
            Some(Joined { sample, .. }) if sample.rows() > 0 => paired(sample.total_rows),
            _ => paired(guess),
        };
        Ok(Self {
            is_exact: is_exact && !sample.is_partial(),
            unfiltered_rows: (left.unfiltered_rows * unfiltered_per_row).max(sample.total_rows),
            sample,
            pairs: left.rows() * right_table_rows / possible_keys,
            possible_keys,
            right_table_rows,
        })
    }
}

/// The result of joining one side's sample to all the rows of the other.
struct Joined {
    sample: RowSample,
    /// How many rows of the probe side each probed row stands for.
    rows_per_row: f64,
}

impl Joined {
    fn new(
        plan: &JoinPlan,
        builds_left: bool,
        build: &Flow,
        build_keys: &KeySample,
        probe: &Flow,
    ) -> Result<Self, Failure> {
        let join = compile_join(&JoinPlan { builds_left, ..plan.clone() })?;
        let workspace = workspace();
        let start = || {
            let mut builder = join.builder(&workspace);
            build.sample.batches.iter().try_for_each(|batch| builder.push(batch))?;
            join.prober(builder.finish()?, &workspace)
        };
        let mut prober = start().map_err(TaskError::into_client_failure)?;
        let max_rows = MAX_TESTED_PAIRS / build_keys.max_occurrences.max(1);
        Ok(Self {
            sample: RowSample {
                ignores_filter: build.sample.ignores_filter || probe.sample.ignores_filter,
                ..probe.sample.through(max_rows, |batch, sink| prober.push(batch, sink))
            },
            rows_per_row: probe.rows() / max_rows.min(probe.sample.rows()).max(1) as f64,
        })
    }
}

/// Gives each row of the left sample some right row, with its own keys. A mark is true for `matched_share` of them.
fn pair_rows(plan: &JoinPlan, left: &Flow, right: &Flow, matched_share: f64) -> Vec<RecordBatch> {
    let with_rows =
        |flow: &Flow| Vec::from_iter(flow.sample.batches.iter().filter(|it| it.num_rows() > 0).cloned());
    let (left_batches, right_batches) = (with_rows(left), with_rows(right));
    let is_right_larger = plan.spec.kind.has_right_columns()
        && right.rows() > left.rows()
        && right.sample.rows() > left.sample.rows();
    let larger = if is_right_larger { &right_batches } else { &left_batches };
    let pair = |(position, batch): (usize, &RecordBatch)| {
        let count = batch.num_rows();
        let mut columns = stretch(&left_batches, &plan.left, position, count);
        if plan.spec.kind.has_right_columns() {
            let mut others = stretch(&right_batches, &plan.right, position, count);
            plan.spec.keys.iter().for_each(|key| others[key.right] = columns[key.left].clone());
            columns.extend(others);
        } else if plan.spec.kind.has_mark() {
            let matched = count as f64 * matched_share.min(1.0 - MIN_UNMATCHED_SHARE);
            columns
                .push(Arc::new(BooleanArray::from_iter((0..count).map(|row| Some((row as f64) < matched)))));
        }
        batch_of(count, plan.outputs.iter().map(|&at| columns[at].clone()).collect())
    };
    larger.iter().enumerate().map(pair).collect()
}

/// Makes `count` rows from the batch at some position, by repeating its rows and the batches as needed.
fn stretch(batches: &[RecordBatch], columns: &[ColumnDef], position: usize, count: usize) -> Vec<ArrayRef> {
    /// Repeating a row with longer strings than this could take too much memory.
    const MAX_REPEATED_BYTES: usize = 256;
    let batch = batches.get(position % batches.len().max(1));
    let column = |(at, column): (usize, &ColumnDef)| {
        let stretched = batch.map(|batch| batch.column(at)).and_then(|array| match array.len() {
            rows if rows >= count => Some(array.slice(0, count)),
            _ if tidewater_datasource::max_value_len(array) > MAX_REPEATED_BYTES => None,
            rows => {
                take(array, &UInt32Array::from_iter_values((0..rows as u32).cycle().take(count)), None).ok()
            }
        });
        stretched.unwrap_or_else(|| new_null_array(&column.data_type.0, count))
    };
    columns.iter().enumerate().map(column).collect()
}
