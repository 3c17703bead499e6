//! How each kind of task divides its memory.

use tidewater_model::ByteCount;

use crate::{Overrides, Program, Purpose};

/// Batches in flight, and the staging of a spill.
const WORKING_BYTES: usize = 4 << 20;
/// Reading further ahead than this gains nothing.
const AMPLE_READ_AHEAD: usize = 24 << 20;
/// A scan of this few columns leaves more for the buffer, whose size sets that of every later read.
const NARROW_COLUMNS: usize = 8;
/// A combiner that is not paying shows it only when it fills, so at the map it fills soon.
const AMPLE_COMBINER: usize = 64 << 20;
/// What reading a column of Parquet takes, at most: two read buffers and a decompressor's window.
const INPUT_COLUMN_BYTES: usize = 96 << 10;
/// And what the scan sets aside for its batches, at most.
const INPUT_BATCH_BYTES: usize = 5 << 19;
/// [`WORKING_BYTES`] has room for batches of rows whose strings take up to this much.
const ORDINARY_ROW_BYTES: usize = 16 << 10;
/// A longer row is in a batch, in its lanes, in a table that must take it, and in the batch and the block that
/// leave the table. Some of those buffers grow by doubling.
const LONG_ROW_COPIES: usize = 8;
/// A result with more columns than this gets a larger writer. Its row groups would otherwise be very short.
const WIDE_RESULT_COLUMNS: usize = 200;

/// Bytes for each of a task's parts. Those that it does not have are zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shares {
    /// The input's decoder, or transfers under way.
    pub input: usize,
    /// Parquet dictionaries that are too large for `input`. One that spills costs more than a small buffer.
    pub dictionaries: usize,
    /// Rows of some buckets, sorted finely enough that their values can be counted in the cache.
    pub rows: usize,
    /// The table in which groups or pairs are completed...
    pub table: usize,
    /// ...and the buffer for what does not fit in it.
    pub overflow: usize,
    /// Combines records on their way out.
    pub combiner: usize,
    /// Sorts the records of the task's run.
    pub buffer: usize,
    /// The result's sorter, or its Parquet writer.
    pub result: usize,
    /// More for the rows that the Parquet writer holds, if the result has many columns.
    pub wide_result: usize,
}

impl Shares {
    /// The most that one record's strings may take. Every buffer has room for one.
    pub fn record(program: &Program) -> usize {
        (program.full_task_memory.as_usize() / 16).min(program.task_memory.as_usize() / 6)
    }

    /// What is left of `task_memory` beside the passing copies of rows whose strings take `row_bytes`.
    pub(crate) fn beside_long_rows(task_memory: ByteCount, row_bytes: usize) -> ByteCount {
        let copies = (LONG_ROW_COPIES * row_bytes.saturating_sub(ORDINARY_ROW_BYTES)) as u64;
        ByteCount(task_memory.0 - copies.min(task_memory.0 / 2)).max(Overrides::SMALLEST_TASK)
    }

    /// What a task has for the parts, and a way to take a percentage of it.
    fn usable(task_memory: ByteCount) -> (usize, impl Fn(usize) -> usize) {
        let task = task_memory.as_usize();
        let usable = task.saturating_sub(WORKING_BYTES).max(task / 2);
        (usable, move |percent| usable / 100 * percent)
    }

    fn buffer(program: &Program, bytes: usize) -> usize {
        bytes.max(Self::record(program) + (64 << 10))
    }

    /// What is enough to read so many columns, however large their pages are.
    pub(crate) fn ample_input(columns: usize) -> usize {
        columns * INPUT_COLUMN_BYTES + (columns * INPUT_COLUMN_BYTES / 8).min(INPUT_BATCH_BYTES)
    }

    /// The most that a map task gives to reading a wide input.
    pub(crate) fn largest_input(task_memory: ByteCount) -> usize {
        Self::usable(task_memory).1(80)
    }

    pub fn map(program: &Program) -> Self {
        let (usable, part) = Self::usable(program.task_memory);
        let columns = program.query.columns().fields().len();
        let usual_input = part(if columns <= NARROW_COLUMNS { 27 } else { 30 }).min(4 * AMPLE_READ_AHEAD);
        let input =
            usual_input.max(Self::ample_input(columns).min(Self::largest_input(program.full_task_memory)));
        // A scan cannot do with less, so a task whose memory has been lowered takes it all from the other parts.
        // Batches of many columns also need more than the usual working memory.
        let rest = usable.saturating_sub(input + (input - usual_input) / 4).max(usable / 10);
        // The other parts shrink in proportion, to make way for a wide input.
        let part = |percent| (part(percent) as u128 * rest as u128 / (usable - usual_input) as u128) as usize;
        // Those that the sample missed may be a little larger, and the scan sets some of this aside.
        let wanted = program.input_dictionaries.as_usize() / 4 * 5;
        let dictionaries = wanted.saturating_sub(input / 5).min(part(40));
        let combiner = if program.map_combines { part(45) - dictionaries / 2 } else { part(4) };
        let combiner = combiner.min(AMPLE_COMBINER);
        let buffer = Self::buffer(program, rest - dictionaries - combiner);
        Self { input, dictionaries, combiner, buffer, ..Self::default() }
    }

    pub fn merge(program: &Program, purpose: Purpose) -> Self {
        Self::merge_of(program, purpose == Purpose::Distinct && program.sends_only_rows())
    }

    /// For a merge that writes mostly rows, which are not combined, or mostly pairs and partials.
    pub fn merge_of(program: &Program, writes_rows: bool) -> Self {
        let (usable, part) = Self::usable(program.task_memory);
        // Expanding compressed blocks and tracking many buckets take more than other tasks' working memory.
        let slack = part(9);
        let input = part(16).min(AMPLE_READ_AHEAD);
        let combiner = part(if writes_rows { 6 } else { 45 });
        Self {
            input,
            combiner,
            buffer: Self::buffer(program, usable - input - combiner - slack),
            ..Self::default()
        }
    }

    pub fn reduce(program: &Program, purpose: Purpose) -> Self {
        Self::reduce_of(program, purpose, program.routes_by_value())
    }

    /// For a reduce whose input may have rows, or has only pairs and partials.
    pub fn reduce_of(program: &Program, purpose: Purpose, has_rows: bool) -> Self {
        let (_, part) = Self::usable(program.task_memory);
        let (input, buffer) =
            (part(10).min(AMPLE_READ_AHEAD), |percent| Self::buffer(program, part(percent)));
        let none = Self { input, ..Self::default() };
        let is_wide = program.query.result_schema().fields().len() > WIDE_RESULT_COLUMNS;
        let wide_result = if is_wide { part(25) } else { 0 };
        match purpose {
            // Short of the whole, since sorting a range again stages a second spill, beside the run's.
            Purpose::Distinct if has_rows => Self {
                rows: buffer(39),
                table: part(5),
                overflow: buffer(5),
                combiner: part(24),
                buffer: buffer(9),
                ..none
            },
            Purpose::Distinct => {
                Self { table: part(45), overflow: buffer(15), combiner: part(20), buffer: buffer(10), ..none }
            }
            Purpose::Group if program.query.is_ordered() => {
                Self { table: part(50), overflow: buffer(15), result: part(10), buffer: buffer(15), ..none }
            }
            Purpose::Group => Self {
                table: part(55) - wide_result,
                overflow: buffer(18),
                result: part(17),
                wide_result,
                ..none
            },
            Purpose::Order => Self { table: part(65) - wide_result, result: part(25), wide_result, ..none },
        }
    }
}
