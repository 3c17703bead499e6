//! Finds the hot partitions of a window that the planner's sample has missed, for a task that is about to be split.
//!
//! All the fragments must cut such a partition at the same bounds, and each sees only some producers. So every producer copies a
//! few of its rows to the last bucket of their range, which no reduce task reads. An attempt that is too large reads only that
//! bucket, and returns the bounds as the *guide* that the leader gives to each fragment. See journal/missed-hot-keys.md.
//!
//! One long row, which no sample shows, can be copied for every segment. So that bucket also has each producer's [`LongestRows`].

use std::collections::{BTreeMap, HashMap};

use tidewater_batch::{RowSizes, Rows, hash_rows};
use tidewater_expr::relation::WindowSpec;
use tidewater_expr::{Literal, schema_of};
use tidewater_physical_plan::{HotPartition, Operator, PhysicalPlan, RowExchange, Segments, Source};
use tidewater_record::{ColumnVector, ColumnarBatch};
use tidewater_types::{ByteCount, Exchange, Failure, TaskError, format};
use tidewater_window::Segmentation;

use super::reduce::{BUILD, RowReader};
use super::writer::CARRIES_SHARE;
use crate::context::TaskContext;

/// A producer copies one row in two to the power of this.
const SAMPLING_BITS: u32 = 11;
/// The bounds come from at least half as many of those.
const MAX_KEPT_ROWS: usize = 4096;
/// A key is hot if it has this fraction of its range's rows, and each segment has at least this many of the kept ones.
const HOT_DIVISOR: usize = 32;
const MIN_ROWS_PER_SEGMENT: usize = 4;
const MIN_SEGMENT_BYTES: u64 = 256 << 10;
/// A segment has room for the longest carries that this many fragments could send it.
const CARRIES_PER_SEGMENT: u64 = 16;
/// A row with no more bytes of strings is not worth reporting.
const MAX_SHORT_ROW_BYTES: usize = 1024;
/// Every fragment is sent the guide.
const MAX_BOUND_BYTES: usize = 32 << 10;
const MAX_KEY_BYTES: usize = 1024;

/// The window that reads an exchange, if its producers leave a sample.
pub fn sampled_window(
    plan: &PhysicalPlan,
    position: usize,
    rows: &RowExchange,
    shape: &Exchange,
) -> Option<WindowSpec> {
    if !shape.is_splittable || rows.join.is_some() || rows.partitions_per_range < 2 {
        return None;
    }
    let mut branches = plan.stages.iter().flat_map(|stage| &stage.branches);
    let reader = branches.find(|it| it.source == Source::Exchange(position))?;
    let Operator::Window(window) = reader.operators.first()? else { return None };
    // A later window of the same task relies on whole partitions.
    let can_cut = reader.blocking_operators() == 1
        && Segmentation::of(window, &schema_of(&rows.sides[BUILD].columns)).is_some();
    can_cut.then(|| window.clone())
}

/// Whether a producer copies the record with this hash. Each has another choice among rows that are equal.
pub fn is_sampled(hash: u64, producer: u32) -> bool {
    (hash ^ u64::from(producer)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SAMPLING_BITS) == 0
}

/// For the bucket of each sample, the bytes of strings in the longest row that a producer has sent to its range.
#[derive(Default)]
pub(super) struct LongestRows(BTreeMap<i64, usize>);

impl LongestRows {
    /// The `records` are those of the `rows`.
    pub fn add(&mut self, rows: &Rows, records: &ColumnarBatch, bucket_of: impl Fn(usize) -> i64) {
        let at_most = RowSizes::of(&rows.columns);
        if at_most.uniform_bytes().is_some_and(|bytes| bytes <= MAX_SHORT_ROW_BYTES) {
            return;
        }
        for row in (0..rows.count).filter(|&row| at_most.bytes(row) > MAX_SHORT_ROW_BYTES) {
            let bytes: usize = records.vectors.iter().map(|vector| vector.string(row).len()).sum();
            if bytes > MAX_SHORT_ROW_BYTES {
                let longest = self.0.entry(bucket_of(row)).or_default();
                *longest = bytes.max(*longest);
            }
        }
    }

    pub fn into_records(self) -> Option<ColumnarBatch> {
        let buckets: ColumnVector = self.0.keys().copied().collect();
        let vectors = vec![buckets, self.0.values().map(|&bytes| bytes as i64).collect()];
        (!self.0.is_empty()).then_some(ColumnarBatch { rows: self.0.len(), vectors })
    }

    pub fn longest_in(records: &ColumnarBatch) -> usize {
        (0..records.rows).map(|row| records.vectors[1].word(row) as usize).fold(0, usize::max)
    }
}

/// The segments that the guide of a fragment describes.
pub fn segments_of(attempt: &TaskContext) -> Result<Option<Segments>, Failure> {
    let (Some(window), guide @ [_, ..]) = (&attempt.input_exchange().sampled_window, &attempt.task.guide[..])
    else {
        return Ok(None);
    };
    let partitions = format::decode(guide)
        .map_err(|error| Failure::internal(format!("a task's guide is invalid: {error}")))?;
    Ok(Some(Segments { window: window.clone(), partitions, per_range: 0 }))
}

/// Adds a guide to the error of an attempt that is too large.
pub fn with_guide(attempt: &TaskContext, exchange: &RowExchange, mut error: TaskError) -> TaskError {
    if let (TaskError::InputTooLarge { bytes_by_holder, guide, .. }, Some(window)) =
        (&mut error, &attempt.input_exchange().sampled_window)
    {
        match hot_partitions(attempt, exchange, window, bytes_by_holder.iter().map(|it| it.1).sum()) {
            Ok(hot) if hot.is_empty() => {}
            Ok(hot) => *guide = format::encode_oldest(&hot).into(),
            Err(other) => return other,
        }
    }
    error
}

/// Every `step`-th of the rows so far, as the hash of its key and its place in the order.
struct Sample {
    kept: Vec<(u64, Vec<u8>)>,
    /// The keys that have been kept, unless they are too long.
    keys: HashMap<u64, Option<Vec<Literal>>>,
    step: usize,
    rows: usize,
    bytes: usize,
}

fn hot_partitions(
    attempt: &TaskContext,
    exchange: &RowExchange,
    window: &WindowSpec,
    size: ByteCount,
) -> Result<Vec<HotPartition>, TaskError> {
    let columns = &exchange.sides[BUILD].columns;
    let segmentation = Segmentation::of(window, &schema_of(columns)).expect("the window can be cut");
    let budget = attempt.job.physical.budget.merge_to_order();
    let context = attempt.input_exchange();
    let end = attempt.input_buckets(context, context.reduce_level()).0.span.end;
    let key_at = |keys: &Rows, row: usize| {
        let literal = |(values, &at): (&tidewater_batch::Column, &usize)| {
            let data_type = &columns[at].data_type.0;
            Literal::first_of(&values.take(&[row as u32]).into_array(data_type), data_type).ok()
        };
        let key: Vec<_> = keys.columns.iter().zip(&window.partition).map(literal).collect::<Option<_>>()?;
        (key.iter().map(Literal::bytes).sum::<usize>() <= MAX_KEY_BYTES).then_some(key)
    };
    let mut sample = Sample { kept: Vec::new(), keys: HashMap::new(), step: 1, rows: 0, bytes: 0 };
    let span = end - 1..end;
    let mut input = RowReader::new(attempt, exchange, std::slice::from_ref(&span), budget.input)?;
    input.read_rows(&span, BUILD, &mut |_, rows| {
        let keys = rows.project(&window.partition);
        for (row, hash) in hash_rows(&keys, exchange.seed).into_iter().enumerate() {
            sample.add(|| (hash, segmentation.order.bound_at(&rows, row)), || key_at(&keys, row));
        }
        sample.bytes += rows.bytes();
        Ok(())
    })?;
    let row_bytes = input.longest_row.max(sample.bytes / sample.rows.max(1));
    if segmentation.min_memory(columns.len(), row_bytes) > budget.buffer / CARRIES_SHARE {
        return Ok(Vec::new());
    }
    let carried_bytes = segmentation.carried_rows() * input.longest_row as u64;
    let segment_bytes = MIN_SEGMENT_BYTES.max(CARRIES_PER_SEGMENT * carried_bytes);
    let max_segments = (size.0 / segment_bytes).min(segmentation.max_segments(window.calls.len()));
    Ok(sample.into_partitions(max_segments as usize))
}

impl Sample {
    fn add(&mut self, place: impl FnOnce() -> (u64, Vec<u8>), key: impl FnOnce() -> Option<Vec<Literal>>) {
        if self.rows.is_multiple_of(self.step) {
            let (hash, _) = self.kept.push_mut(place());
            self.keys.entry(*hash).or_insert_with(key);
        }
        self.rows += 1;
        if self.kept.len() == MAX_KEPT_ROWS {
            self.kept = std::mem::take(&mut self.kept).into_iter().step_by(2).collect();
            self.keys = self.kept.iter().filter_map(|(hash, _)| self.keys.remove_entry(hash)).collect();
            self.step *= 2;
        }
    }

    /// Each hot key gets its share of the segments.
    fn into_partitions(mut self, max_segments: usize) -> Vec<HotPartition> {
        self.kept.sort_unstable();
        let total = self.kept.len();
        let by_bytes = MAX_BOUND_BYTES * total / self.kept.iter().map(|it| it.1.len()).sum::<usize>().max(1);
        let segments = max_segments.min(by_bytes).min(total / MIN_ROWS_PER_SEGMENT);
        let hot = self.kept.chunk_by(|a, b| a.0 == b.0).filter(|rows| rows.len() >= total / HOT_DIVISOR);
        let partition = |rows: &[(u64, Vec<u8>)]| {
            let count = segments * rows.len() / total;
            let mut bounds = Vec::from_iter((1..count).map(|at| rows[at * rows.len() / count].1.clone()));
            bounds.dedup();
            Some(HotPartition { key: self.keys.remove(&rows[0].0)??, bounds })
                .filter(|it| !it.bounds.is_empty())
        };
        hot.filter_map(partition).collect()
    }
}
