//! ORDER BY and LIMIT. Each row is sent as a sort key and a payload to the task that sorts its range.
//!
//! The plan's range bounds select that task. With LIMIT or OFFSET there is only one. A query with percentiles also
//! sends [carries](super::ranks). Each record names its range, so that merge tasks can pass it on.

use arrow::array::{Array, BinaryArray};
use tidewater_aggregate::{ColumnVector, ColumnarBatch};
use tidewater_batch::Sink;
use tidewater_expr::ResultRows;
use tidewater_sort::ExternalSorter;
use tidewater_types::{Failure, TaskError};

use super::context::ReduceContext;
use super::ranks::{Carries, RankSelector, encode_groups, encode_payloads};
use crate::rows::BucketWriter;

/// A sorter that keeps only the first OFFSET plus LIMIT rows.
fn sorter(reduce: ReduceContext<'_>, memory: usize) -> ExternalSorter<'_> {
    let query = &reduce.attempt.aggregation.physical.query;
    let attempt = reduce.attempt;
    let limit = query.limit().map(|limit| limit + query.offset());
    ExternalSorter::new(limit, memory, attempt.temp_dir, || attempt.report_progress())
}

/// Visits a sorter's rows in order.
fn drain(
    reduce: ReduceContext,
    sorter: ExternalSorter,
    mut visit: impl FnMut(BinaryArray, BinaryArray) -> Result<(), TaskError>,
) -> Result<(), TaskError> {
    let mut sorted = sorter.finish()?;
    for rows in &mut sorted {
        reduce.attempt.report_progress();
        let (keys, payloads) = rows?;
        visit(keys, payloads)?;
    }
    reduce.attempt.count_spill(sorted.spilled_bytes());
    Ok(())
}

/// Sends a group task's rows to the sort tasks. With a limit, it sends only the local top K.
pub struct SortWriter<'a> {
    reduce: ReduceContext<'a>,
    /// This is `None` without a limit, because sorting here would then gain nothing.
    top_k: Option<ExternalSorter<'a>>,
    carries: Option<Carries<'a>>,
    partition_writer: BucketWriter<'a>,
}

impl<'a> SortWriter<'a> {
    pub fn new(reduce: ReduceContext<'a>) -> Result<Self, TaskError> {
        let ReduceContext { attempt, exchange, budget, .. } = reduce;
        let partition_writer =
            BucketWriter::new(attempt, &attempt.aggregation.exchanges[exchange + 1], 0, None, budget.buffer)?;
        let physical = &attempt.aggregation.physical;
        let top_k = physical.query.limit().map(|_| sorter(reduce, budget.result));
        let carries = physical
            .query
            .ranks
            .as_ref()
            .filter(|_| !physical.gathers_values)
            .map(|ranks| Carries::new(ranks, &physical.range_bounds));
        Ok(Self { reduce, top_k, carries, partition_writer })
    }

    pub fn threshold_key(&self) -> Option<&[u8]> {
        self.top_k.as_ref()?.threshold_key()
    }

    pub fn add(&mut self, finished: &ResultRows) -> Result<(), TaskError> {
        let keys = finished
            .sort_keys
            .as_ref()
            .ok_or_else(|| Failure::internal("an ordered query has no sort keys"))?;
        let physical = &self.reduce.attempt.aggregation.physical;
        let payloads = match &physical.query.ranks {
            // Another attempt may select among the values where this one could not, so a group must stay in one range.
            Some(ranks) if physical.gathers_values => {
                let ranges = ranges_of(self.reduce, &encode_groups(ranks, &finished.rows)?);
                return send(
                    &mut self.partition_writer,
                    &ranges,
                    keys.clone(),
                    encode_payloads(ranks, &finished.rows)?,
                );
            }
            Some(ranks) => encode_payloads(ranks, &finished.rows)?,
            None => tidewater_sort::encode(&finished.rows)?,
        };
        match &mut self.top_k {
            Some(sorter) if sorter.accepts(keys, &payloads) => sorter.push(keys, &payloads),
            // A row that is too large for the local top K goes straight to the sort task, which has far more memory
            // for it.
            _ => {
                let ranges = ranges_of(self.reduce, keys);
                if let Some(carries) = &mut self.carries {
                    carries.add(&finished.rows, &payloads, &ranges)?;
                }
                send(&mut self.partition_writer, &ranges, keys.clone(), payloads)
            }
        }
    }

    pub fn finish(mut self) -> Result<(), TaskError> {
        if let Some(sorter) = self.top_k {
            drain(self.reduce, sorter, |keys, payloads| {
                send(&mut self.partition_writer, &ranges_of(self.reduce, &keys), keys, payloads)
            })?;
        }
        for (range, payload) in self.carries.iter().flat_map(Carries::finish) {
            let [key, payload] = [Vec::new(), payload].map(|bytes| BinaryArray::from_iter_values([bytes]));
            send(&mut self.partition_writer, &[range], key, payload)?;
        }
        self.partition_writer.finish()
    }
}

fn ranges_of(reduce: ReduceContext, keys: &BinaryArray) -> Vec<u32> {
    let range_bounds = &reduce.attempt.aggregation.physical.range_bounds;
    let heads = Vec::from_iter(range_bounds.iter().map(|bound| head_of(bound)));
    let range = |key: &[u8]| {
        let head = head_of(key);
        let below = heads.partition_point(|&bound| bound < head);
        if heads.get(below) != Some(&head) {
            return below as u32;
        }
        (below + range_bounds[below..].partition_point(|bound| &bound[..] <= key)) as u32
    };
    (0..keys.len()).map(|row| range(keys.value(row))).collect()
}

/// The first bytes of a key. Comparing them is far quicker than comparing keys, and usually enough.
fn head_of(key: &[u8]) -> u128 {
    let padded = || std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}

fn send(
    partition_writer: &mut BucketWriter,
    ranges: &[u32],
    keys: BinaryArray,
    payloads: BinaryArray,
) -> Result<(), TaskError> {
    let range_vector = ranges.iter().map(|&range| i64::from(range)).collect();
    let vectors = vec![range_vector, ColumnVector::Bytes(keys), ColumnVector::Bytes(payloads)];
    partition_writer.push(&ColumnarBatch { rows: ranges.len(), vectors })
}

pub fn run(reduce: ReduceContext, sink: &mut Sink) -> Result<(), TaskError> {
    let query = &reduce.attempt.aggregation.physical.query;
    let max_row_bytes = reduce.attempt.aggregation.physical.budget.max_sort_row();
    let mut sorter = sorter(reduce, reduce.budget.table).with_room_for_rows_of(max_row_bytes);
    let spans = [reduce.input.buckets.clone()];
    reduce.read(&spans)?.read_span(&spans[0], &mut |_, rows| {
        // Strings that are all empty may arrive as a column vector of zeros.
        let strings = |vector: usize| match &rows.vectors[vector] {
            ColumnVector::Bytes(strings) => strings.clone(),
            _ => BinaryArray::from_iter_values(std::iter::repeat_n([0u8; 0], rows.rows)),
        };
        sorter.push(&strings(1), &strings(2))
    })?;
    if let Some(ranks) = &query.ranks {
        let mut selector = RankSelector::new(ranks, query.result_schema())?;
        drain(reduce, sorter, |keys, payloads| selector.select(&keys, &payloads, |rows| sink(rows)))?;
    } else {
        let mut to_skip = query.offset();
        drain(reduce, sorter, |_, payloads| {
            let skipped = to_skip.min(payloads.len() as u64);
            to_skip -= skipped;
            let rest = payloads.slice(skipped as usize, payloads.len() - skipped as usize);
            sink(&tidewater_sort::decode(query.result_schema(), &rest)?)
        })?;
    }
    Ok(())
}
