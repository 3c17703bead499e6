//! How each kind of task divides its memory.

use serde::{Deserialize, Serialize};

use crate::ByteCount;

/// For the values that expressions make from a slice of rows.
const EXPRESSION_VALUE_BYTES: u64 = 4 << 20;
/// For the code of HTTP and TLS, the trusted certificates, and the buffers of a map task's connections.
const S3_CLIENT_BYTES: u64 = 8 << 20;
/// Batches in flight, and the staging of a spill.
const WORKING_BYTES: usize = 4 << 20;
/// Fetching further ahead than this gains nothing.
const MAX_FETCH_BYTES: usize = 24 << 20;
/// Nor does a larger share for an input of ordinary width.
const MAX_USUAL_INPUT_BYTES: usize = 96 << 20;
/// A scan of this few columns leaves more for the buffer, whose size sets that of every block.
const NARROW_COLUMNS: usize = 8;
/// A combiner that is not paying shows it only when it fills, so at the map it fills soon.
const MAX_MAP_COMBINER_BYTES: usize = 64 << 20;
/// What reading a column of Parquet takes, at most: two read buffers and a decompressor's window.
const INPUT_COLUMN_BYTES: usize = 96 << 10;
/// And what the scan sets aside for its batches, at most.
const INPUT_BATCH_BYTES: usize = 5 << 19;
/// [`WORKING_BYTES`] has room for batches of rows whose strings take up to this much.
const TYPICAL_ROW_BYTES: usize = 16 << 10;
/// A longer row is in a batch, in its lanes, in a table that must take it, and in the batch and the block that
/// leave the table. Some of those buffers grow by doubling.
const LONG_ROW_COPIES: usize = 8;
/// A result with more columns than this gets a larger writer. Its row groups would otherwise be very short.
const WIDE_RESULT_COLUMNS: usize = 200;

/// What a query takes from each of its tasks, whatever the data.
#[derive(Clone, Copy, Debug)]
pub struct QueryRequirements {
    pub has_expressions: bool,
    /// The code of its expressions is resident while they run, and counts against the cap.
    pub program_text: ByteCount,
    pub reads_s3: bool,
    /// For its aggregates, keys, result columns and expressions.
    pub overhead: ByteCount,
}

/// What is known of a map task's input.
#[derive(Clone, Copy, Debug)]
pub struct MapRequirements {
    pub columns: usize,
    /// What the input's Parquet dictionaries were seen to take.
    pub dictionaries: ByteCount,
    /// Whether it is expected to combine enough to deserve a large table.
    pub combines: bool,
}

/// Bytes for each of a task's parts. Those that it does not have are zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct OperatorBudgets {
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

/// What a task has beside its [`FixedNeeds`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TaskBudget {
    /// What it divides into [`Shares`]. It is lowered to leave room for long rows, and by a worker that has less, or
    /// that retries a task which ran out of memory.
    pub available: ByteCount,
    /// What that was before it was lowered. The limits that would fail a job are taken from this.
    full: ByteCount,
}

impl TaskBudget {
    pub const MIN: ByteCount = ByteCount::mib(1);

    /// What the values that expressions compute for one slice of rows may take at any one time.
    pub const EXPRESSION_SLICE_BYTES: usize = 1 << 20;

    /// `task` is [`MemoryPlan::task`](crate::MemoryPlan::task), or less.
    pub fn new(task: ByteCount, requirements: QueryRequirements) -> Self {
        let task = Self::allocation_limit(task, requirements.program_text);
        let reserved = u64::from(requirements.has_expressions) * EXPRESSION_VALUE_BYTES
            + u64::from(requirements.reads_s3) * S3_CLIENT_BYTES;
        let rest = task.0 - reserved.min(task.0 / 2);
        Self::from_bytes(ByteCount(rest - requirements.overhead.0.min(rest / 4 * 3)))
    }

    pub fn from_bytes(bytes: ByteCount) -> Self {
        Self { available: bytes, full: bytes }
    }

    /// A query with more [`FixedNeeds::overhead`] than this is refused.
    pub fn max_overhead(task: ByteCount, program_text: ByteCount) -> ByteCount {
        ByteCount((task.0 / 2).min((task.0 / 3 * 2).saturating_sub(program_text.0)))
    }

    /// What the kernel lets a task allocate, if its process may have this much `memory` in all.
    pub fn allocation_limit(memory: ByteCount, program_text: ByteCount) -> ByteCount {
        ByteCount(memory.0 - program_text.0.min(memory.0 / 2))
    }

    pub fn limited_to(self, bytes: ByteCount) -> Self {
        Self { available: self.available.min(bytes), ..self }
    }

    /// Leaves room for the passing copies of rows whose strings take `row_bytes`.
    pub fn reserve_for_long_rows(self, row_bytes: usize) -> Self {
        let copies = (LONG_ROW_COPIES * row_bytes.saturating_sub(TYPICAL_ROW_BYTES)) as u64;
        let available = ByteCount(self.available.0 - copies.min(self.available.0 / 2)).max(Self::MIN);
        Self { available, ..self }
    }

    /// The most that one record's strings may take. Every buffer has room for one.
    pub fn max_record(self) -> usize {
        (self.full.as_usize() / 16).min(self.available.as_usize() / 6)
    }

    /// What the runs that a task reads back itself may keep in memory. Their indexes take most of it.
    pub fn temporary_runs(self) -> usize {
        self.available.as_usize() / 64
    }

    /// What is enough to read so many columns, however large their pages are.
    pub fn sufficient_input(columns: usize) -> usize {
        columns * INPUT_COLUMN_BYTES + (columns * INPUT_COLUMN_BYTES / 8).min(INPUT_BATCH_BYTES)
    }

    /// The most that a map task gives to reading a wide input.
    pub fn max_input(self) -> usize {
        Self::from_bytes(self.full).percent(80)
    }

    /// What is left for the parts beside the working memory.
    fn usable(self) -> usize {
        let task = self.available.as_usize();
        task.saturating_sub(WORKING_BYTES).max(task / 2)
    }

    fn percent(self, percent: usize) -> usize {
        self.usable() / 100 * percent
    }

    fn buffer(self, bytes: usize) -> usize {
        bytes.max(self.max_record() + (64 << 10))
    }

    fn buffer_percent(self, percent: usize) -> usize {
        self.buffer(self.percent(percent))
    }

    pub fn map(self, requirements: MapRequirements) -> OperatorBudgets {
        let usable = self.usable();
        let usual_input =
            self.percent(if requirements.columns <= NARROW_COLUMNS { 27 } else { 30 }).min(MAX_USUAL_INPUT_BYTES);
        let input = usual_input.max(Self::sufficient_input(requirements.columns).min(self.max_input()));
        // A scan cannot do with less, so a task whose memory has been lowered takes it all from the other parts.
        // Batches of many columns also need more than the usual working memory.
        let rest = usable.saturating_sub(input + (input - usual_input) / 4).max(usable / 10);
        // The other parts shrink in proportion, to make way for a wide input.
        let part = |percent| {
            (self.percent(percent) as u128 * rest as u128 / (usable - usual_input) as u128) as usize
        };
        // Those that the sample missed may be a little larger, and the scan sets some of this aside.
        let wanted = requirements.dictionaries.as_usize() / 4 * 5;
        let dictionaries = wanted.saturating_sub(input / 5).min(part(40));
        let combiner = if requirements.combines { part(45) - dictionaries / 2 } else { part(4) };
        let combiner = combiner.min(MAX_MAP_COMBINER_BYTES);
        let buffer = self.buffer(rest - dictionaries - combiner);
        OperatorBudgets { input, dictionaries, combiner, buffer, ..OperatorBudgets::default() }
    }

    /// For a merge that writes mostly rows, which are not combined, or mostly pairs and partials.
    pub fn merge(self, writes_rows: bool) -> OperatorBudgets {
        // Decoding blocks and tracking many buckets take more than other tasks' working memory.
        let slack = self.percent(9);
        let input = self.percent(16).min(MAX_FETCH_BYTES);
        let combiner = self.percent(if writes_rows { 6 } else { 45 });
        let buffer = self.buffer(self.usable() - input - combiner - slack);
        OperatorBudgets { input, combiner, buffer, ..OperatorBudgets::default() }
    }

    fn reduce(self) -> OperatorBudgets {
        OperatorBudgets { input: self.percent(10).min(MAX_FETCH_BYTES), ..OperatorBudgets::default() }
    }

    /// For a reduce whose input may have rows, or has only pairs and partials.
    pub fn distinct(self, has_rows: bool) -> OperatorBudgets {
        let reduce = self.reduce();
        match has_rows {
            // Short of the whole, since sorting a range again stages a second spill, beside the run's.
            true => OperatorBudgets {
                // A large task needs less than its tenth for fetching, and larger spans take fewer requests.
                rows: self.buffer(self.percent(49) - reduce.input),
                table: self.percent(5),
                overflow: self.buffer_percent(5),
                combiner: self.percent(24),
                buffer: self.buffer_percent(9),
                ..reduce
            },
            false => OperatorBudgets {
                table: self.percent(45),
                overflow: self.buffer_percent(15),
                combiner: self.percent(20),
                buffer: self.buffer_percent(10),
                ..reduce
            },
        }
    }

    /// For a reduce that completes groups, and writes them as the result.
    pub fn group(self, result_columns: usize) -> OperatorBudgets {
        let wide_result = self.wide_result(result_columns);
        OperatorBudgets {
            table: self.percent(55) - wide_result,
            overflow: self.buffer_percent(18),
            result: self.percent(17),
            wide_result,
            ..self.reduce()
        }
    }

    /// For one that sends them on to be sorted.
    pub fn group_to_order(self) -> OperatorBudgets {
        OperatorBudgets {
            table: self.percent(50),
            overflow: self.buffer_percent(15),
            result: self.percent(10),
            buffer: self.buffer_percent(15),
            ..self.reduce()
        }
    }

    pub fn order(self, result_columns: usize) -> OperatorBudgets {
        let wide_result = self.wide_result(result_columns);
        OperatorBudgets {
            table: self.percent(65) - wide_result,
            result: self.percent(25),
            wide_result,
            ..self.reduce()
        }
    }

    fn wide_result(self, columns: usize) -> usize {
        if columns > WIDE_RESULT_COLUMNS { self.percent(25) } else { 0 }
    }
}
