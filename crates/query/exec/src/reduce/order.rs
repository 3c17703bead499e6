//! ORDER BY and LIMIT. Rows travel as a sort key and a payload, to the task that sorts their range.
//!
//! The plan's dividers say which that is. With LIMIT or OFFSET there is only one.

use arrow::array::{Array, BinaryArray};
use tidewater_aggregate::{Batch, Lane, StreamId};
use tidewater_sort::Sorter;
use tidewater_sql::Finished;
use tidewater_types::{Failure, TaskError};

use super::Reduce;
use super::result::ResultFiles;
use crate::attempt::OutputSink;
use crate::outlet::Spool;

/// Keeps the rows that OFFSET and LIMIT reach.
fn sorter(reduce: Reduce<'_>, memory: usize) -> Sorter<'_> {
    let query = &reduce.attempt.job.program.query;
    let attempt = reduce.attempt;
    let limit = query.limit().map(|limit| limit + query.offset());
    Sorter::new(limit, memory, attempt.scratch, || attempt.report_progress())
}

/// Visits a sorter's rows in order.
fn drain(
    reduce: Reduce,
    sorter: Sorter,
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

/// Those of one range's rows that may be in the result, on their way to the task that sorts them.
pub struct Contenders<'a> {
    reduce: Reduce<'a>,
    /// Without a limit every row is one, and sorting them here would gain nothing.
    first: Option<Sorter<'a>>,
    spool: Spool<'a, OutputSink<'a>>,
}

impl<'a> Contenders<'a> {
    pub fn new(reduce: Reduce<'a>) -> Result<Self, TaskError> {
        let Reduce { attempt, exchange, shares, .. } = reduce;
        let spool = Spool::output(attempt, exchange + 1, 0, None, shares.buffer)?;
        let first = attempt.job.program.query.limit().map(|_| sorter(reduce, shares.result));
        Ok(Self { reduce, first, spool })
    }

    pub fn add(&mut self, finished: &Finished) -> Result<(), TaskError> {
        let keys = finished
            .sort_keys
            .as_ref()
            .ok_or_else(|| Failure::internal("an ordered query has no sort keys"))?;
        let payloads = tidewater_sort::encode(&finished.rows)?;
        match &mut self.first {
            Some(sorter) if sorter.takes(keys, &payloads) => sorter.push(keys, &payloads),
            // The task that sorts has far more memory for a giant row than can be spared here.
            _ => send(self.reduce, &mut self.spool, keys.clone(), payloads),
        }
    }

    pub fn finish(mut self) -> Result<(), TaskError> {
        if let Some(sorter) = self.first {
            drain(self.reduce, sorter, |keys, payloads| send(self.reduce, &mut self.spool, keys, payloads))?;
        }
        self.spool.finish()
    }
}

fn send(
    reduce: Reduce,
    spool: &mut Spool<OutputSink>,
    keys: BinaryArray,
    payloads: BinaryArray,
) -> Result<(), TaskError> {
    let dividers = &reduce.attempt.job.program.dividers;
    let range = |row| dividers.partition_point(|divider| &divider[..] <= keys.value(row)) as u32;
    let rows = Batch { rows: keys.len(), lanes: vec![Lane::Bytes(keys.clone()), Lane::Bytes(payloads)] };
    spool.push_to((0..rows.rows).map(range), StreamId(0), &rows)
}

pub fn run(reduce: Reduce) -> Result<(), TaskError> {
    let query = &reduce.attempt.job.program.query;
    let mut sorter = sorter(reduce, reduce.shares.table);
    let spans = [reduce.input.buckets.clone()];
    reduce.read(&spans)?.read_span(&spans[0], &mut |_, rows| {
        // Strings that are all empty may arrive as a lane of zeros.
        let strings = |lane: usize| match &rows.lanes[lane] {
            Lane::Bytes(strings) => strings.clone(),
            _ => BinaryArray::from_iter_values(std::iter::repeat_n([0u8; 0], rows.rows)),
        };
        sorter.push(&strings(0), &strings(1))
    })?;
    let (mut files, mut to_skip) = (ResultFiles::new(reduce), query.offset());
    drain(reduce, sorter, |_, payloads| {
        let skipped = to_skip.min(payloads.len() as u64) as usize;
        to_skip -= skipped as u64;
        files.write(&tidewater_sort::decode(
            query.result_schema(),
            &payloads.slice(skipped, payloads.len() - skipped),
        )?)
    })?;
    files.finish()
}
