//! The tasks that write, merge and reduce an [exchange of plain rows](tidewater_physical_plan::RowExchange).
//!
//! The first column vector of each record is its bucket. So a merge task passes records on without knowing how they
//! were routed, and a producer is free to send a row anywhere, or to several places.
//!
//! Coverage proves that a reduce task has read each producer once, but not that two attempts of a producer wrote the
//! same rows. So both ends add up the hashes of their records, and the leader compares the sums.

mod bounds;
mod codec;
pub mod missed_keys;
mod reduce;
mod segments;
pub mod split;
mod writer;

use tidewater_types::{TaskError, TaskStats};

pub use self::reduce::Reducer;
pub use self::writer::{BucketWriter, RowWriter};
use crate::context::TaskContext;
use crate::exchange::ExchangeContext;
use crate::reader::ShuffleReader;

/// All records of one kind have the same vectors, so the rows of each side have the kind with that side's number.
const FIRST_OTHER_KIND: usize = 2;
/// These follow the kinds of a window's carries.
const DIRECTORY_KIND: usize = FIRST_OTHER_KIND + tidewater_window::Carry::ALL.len();
const LONGEST_ROWS_KIND: usize = DIRECTORY_KIND + 1;

/// The merge task of any exchange that a [`BucketWriter`] writes.
pub fn merge(
    attempt: &TaskContext,
    exchange: &ExchangeContext,
    level: usize,
) -> Result<TaskStats, TaskError> {
    let budget = attempt.within_unused_memory(attempt.job.physical.budget).merge_to_order();
    let ranges = Some(attempt.task.ranges);
    let spans = [exchange.buckets(level, ranges).span];
    let mut reader = ShuffleReader::new(attempt, exchange, level, &spans, budget.input)?;
    let mut output = BucketWriter::new(attempt, exchange, level + 1, ranges, budget.buffer)?;
    reader.read_span(&spans[0], &mut |kind, records| output.push_kind(kind, &records))?;
    output.finish()?;
    Ok(TaskStats::default())
}
