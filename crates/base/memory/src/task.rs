//! The division of a task's memory among its operators, for each kind of task.

use serde::{Deserialize, Serialize};
use tidewater_types::ByteCount;

/// Memory for the intermediate values that expressions compute from a slice of rows.
const EXPRESSION_VALUE_BYTES: u64 = 4 << 20;
/// Memory for the batches in flight and for staging a spill.
const WORKING_BYTES: usize = 4 << 20;
/// Fetching further ahead than this gains nothing.
const MAX_FETCH_BYTES: usize = 24 << 20;
/// This is enough for downloading a gigabyte a second.
const MAX_DOWNLOAD_BYTES: usize = 96 << 20;
/// A task that can spare this from a fifth of its memory makes larger requests, since a store bills and limits their number.
const MAX_DOWNLOAD_BYTES_OF_LARGE_TASK: usize = 256 << 20;
/// A larger scan budget gains nothing for an input with a usual number of columns.
const MAX_USUAL_INPUT_BYTES: usize = 96 << 20;
/// A scan of at most this many columns leaves more memory for the shuffle buffer, whose size sets the block size.
const NARROW_COLUMNS: usize = 8;
/// A combiner finds out that it reduces nothing only when it is full, so a map task's combiner must fill early.
const MAX_MAP_COMBINER_BYTES: usize = 64 << 20;
/// The most that reading one Parquet column takes: two read buffers and a decompressor's window.
const INPUT_COLUMN_BYTES: usize = 96 << 10;
/// The most that a scan reserves for its batches.
const INPUT_BATCH_BYTES: usize = 5 << 19;
/// [`WORKING_BYTES`] is enough for batches of rows whose strings take up to this many bytes.
const TYPICAL_ROW_BYTES: usize = 16 << 10;
/// A longer row exists in several places at once: in the input batch, in its column vectors, in a hash table, and
/// in the batch and the block that leave the table. Some of those buffers also grow by doubling.
const LONG_ROW_COPIES: usize = 8;
/// Room in a buffer for all of one record but its strings.
const RECORD_OVERHEAD_BYTES: usize = 64 << 10;
/// A result with more columns than this gets a larger writer. Its row groups would otherwise be very short.
const WIDE_RESULT_COLUMNS: usize = 200;

/// The memory that a query needs in each of its tasks, whatever the data.
#[derive(Clone, Copy, Debug)]
pub struct QueryRequirements {
    pub has_expressions: bool,
    /// The machine code of the query's functions, which is resident while they run and counts against the cap.
    pub program_text: ByteCount,
    pub reads_s3: bool,
    /// Memory for the query's aggregates, keys, result columns and expressions.
    pub overhead: ByteCount,
}

/// The properties of a map task's input that affect its budgets.
#[derive(Clone, Copy, Debug)]
pub struct MapRequirements {
    pub columns: usize,
    /// The size of the Parquet dictionaries in the planner's sample.
    pub dictionaries: ByteCount,
    /// Whether map-side combining is expected to reduce the data enough to justify a large hash table.
    pub combines: bool,
}

/// The budget of each of a task's operators, in bytes. An operator that the task lacks has a budget of zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct OperatorBudgets {
    /// The scan's decoders, or the shuffle fetches in flight.
    pub input: usize,
    /// Parquet dictionaries that do not fit in `input`. Spilling a dictionary costs more than a smaller shuffle
    /// buffer.
    pub dictionaries: usize,
    /// The objects that a scan downloads ahead of its readers, and the connections for that.
    pub downloads: usize,
    /// The rows of some buckets, in radix partitions that are small enough to aggregate in the processor's cache.
    pub rows: usize,
    /// The hash table in which groups or pairs are finished.
    pub table: usize,
    /// The buffer for records that do not fit in `table`.
    pub overflow: usize,
    /// The combiner, which aggregates records before they enter the next exchange.
    pub combiner: usize,
    /// The shuffle buffer, which orders the records of the task's run by bucket.
    pub buffer: usize,
    /// The result's sorter, or its Parquet writer.
    pub result: usize,
    /// Extra memory for the rows that the Parquet writer buffers, if the result has many columns.
    pub wide_result: usize,
}

impl OperatorBudgets {
    /// Returns how much encoded input a task that counts distinct values should fetch for one span of buckets.
    pub fn max_span(&self) -> usize {
        if self.rows > 0 { self.rows / 10 * 9 } else { self.table / 8 }
    }

    /// Returns the part of `result` that buffers the written file. The encoder emits a whole row group at once, and a
    /// buffer for most of one lets the task continue meanwhile.
    pub fn result_output_buffer(&self) -> usize {
        self.result / 8 * 3
    }

    /// Returns the memory for the result's Parquet writer.
    pub fn result_writer(&self) -> usize {
        self.result - self.result_output_buffer() + self.wide_result
    }
}

/// The memory that remains for a task after its [`QueryRequirements`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TaskBudget {
    /// The memory that is divided into [`OperatorBudgets`]. It is lowered for long rows, on a worker with a smaller
    /// cap, and for the retry of a task that ran out of memory.
    pub available: ByteCount,
    /// The value of `available` before it was lowered. Limits that would fail a job are derived from this.
    full: ByteCount,
}

impl TaskBudget {
    pub const MIN: ByteCount = ByteCount::mib(1);

    /// Memory for the HTTP and TLS code, the trusted certificates and the buffers of a map task's S3 connections.
    pub const S3_CLIENT: ByteCount = ByteCount::mib(8);

    /// The most memory that the intermediate values of one slice of rows may take at once.
    pub const EXPRESSION_SLICE_BYTES: usize = 1 << 20;

    /// `task` is [`WorkerBudget::task`](crate::WorkerBudget::task), or less.
    pub fn new(task: ByteCount, requirements: QueryRequirements) -> Self {
        let task = Self::allocation_limit(task, requirements.program_text);
        let reserved = u64::from(requirements.has_expressions) * EXPRESSION_VALUE_BYTES
            + u64::from(requirements.reads_s3) * Self::S3_CLIENT.0;
        let rest = task.0 - reserved.min(task.0 / 2);
        Self::from_bytes(ByteCount(rest - requirements.overhead.0.min(rest / 4 * 3)))
    }

    pub fn from_bytes(bytes: ByteCount) -> Self {
        Self { available: bytes, full: bytes }
    }

    /// A query with more [`QueryRequirements::overhead`] than this is refused.
    pub fn max_overhead(task: ByteCount, program_text: ByteCount) -> ByteCount {
        ByteCount((task.0 / 2).min((task.0 / 3 * 2).saturating_sub(program_text.0)))
    }

    /// Returns the limit on a job's dimension tables. While one is being built, it may briefly take twice its size.
    pub fn max_dimensions(task: ByteCount) -> ByteCount {
        ByteCount(task.0 / 3)
    }

    /// Returns the limit that the kernel enforces on a task's allocations, if its process may use `memory` in all.
    pub fn allocation_limit(memory: ByteCount, program_text: ByteCount) -> ByteCount {
        ByteCount(memory.0 - program_text.0.min(memory.0 / 3 * 2))
    }

    /// Returns the limit on a decoded physical plan.
    pub fn max_decoded_plan(task: ByteCount) -> ByteCount {
        ByteCount(task.0 / 2)
    }

    pub fn limited_to(self, bytes: ByteCount) -> Self {
        Self { available: self.available.min(bytes), ..self }
    }

    /// Reserves memory for the temporary copies of rows whose strings take `row_bytes`.
    pub fn reserve_for_long_rows(self, row_bytes: usize) -> Self {
        let copies = (LONG_ROW_COPIES * row_bytes.saturating_sub(TYPICAL_ROW_BYTES)) as u64;
        let available = ByteCount(self.available.0 - copies.min(self.available.0 / 2)).max(Self::MIN);
        Self { available, ..self }
    }

    /// Returns the limit on the strings of one record. Every buffer can hold one such record.
    pub fn max_record(self) -> usize {
        (self.full.as_usize() / 16).min(self.available.as_usize() / 6)
    }

    /// Returns the size of the largest record as a row of a sort. Its strings are in both the key and the payload, and
    /// the row format adds a byte to every 32.
    pub fn max_sort_row(self) -> usize {
        2 * (self.max_record() + self.max_record() / 32) + RECORD_OVERHEAD_BYTES
    }

    /// Returns the memory for runs that a task spills and reads back itself. Their indexes take most of it.
    pub fn temporary_runs(self) -> usize {
        self.available.as_usize() / 64
    }

    /// Returns a scan budget that suffices for this many columns, however large their pages are.
    pub fn sufficient_input(columns: usize) -> usize {
        columns * INPUT_COLUMN_BYTES + (columns * INPUT_COLUMN_BYTES / 8).min(INPUT_BATCH_BYTES)
    }

    /// Returns the budget for scanning a dimension table, which happens before any other operator starts.
    pub fn dimension_scan(self) -> usize {
        self.percent(30).min(MAX_USUAL_INPUT_BYTES)
    }

    /// Returns the largest scan budget that a map task can give to a wide input.
    pub fn max_input(self) -> usize {
        Self::from_bytes(self.full).percent(80)
    }

    /// Whether a scan with this budget takes the working memory too. That happens only if the task's budget was lowered.
    pub fn is_exhausted_by(self, input: usize) -> bool {
        input > self.usable()
    }

    /// Returns what remains for the operators after the working memory.
    fn usable(self) -> usize {
        let task = self.available.as_usize();
        task.saturating_sub(WORKING_BYTES).max(task / 2)
    }

    fn percent(self, percent: usize) -> usize {
        self.usable() / 100 * percent
    }

    fn buffer(self, bytes: usize) -> usize {
        bytes.max(self.max_record() + RECORD_OVERHEAD_BYTES)
    }

    fn buffer_percent(self, percent: usize) -> usize {
        self.buffer(self.percent(percent))
    }

    pub fn map(self, requirements: MapRequirements) -> OperatorBudgets {
        let usable = self.usable();
        let usual_input = self
            .percent(if requirements.columns <= NARROW_COLUMNS { 27 } else { 30 })
            .min(MAX_USUAL_INPUT_BYTES);
        let input = usual_input.max(Self::sufficient_input(requirements.columns).min(self.max_input()));
        // A scan cannot work with less, so in a task whose budget was lowered the other operators bear the whole
        // loss. Batches of many columns also need more than the usual working memory.
        let rest = usable.saturating_sub(input + (input - usual_input) / 4).max(usable / 16);
        // The other budgets shrink in proportion when the input is wide.
        let part = |percent| {
            (self.percent(percent) as u128 * rest as u128 / (usable - usual_input) as u128) as usize
        };
        // Dictionaries outside the sample may be somewhat larger, and the scan reserves part of this budget.
        let wanted = requirements.dictionaries.as_usize() / 4 * 5;
        let dictionaries = wanted.saturating_sub(input / 5).min(part(40));
        let combiner = if requirements.combines { part(45) - dictionaries / 2 } else { part(4) };
        let combiner = combiner.min(MAX_MAP_COMBINER_BYTES);
        let buffer = self.buffer(rest - dictionaries - combiner);
        OperatorBudgets { input, dictionaries, combiner, buffer, ..OperatorBudgets::default() }
    }

    pub fn max_downloads(self) -> usize {
        (self.available.as_usize() / 5).clamp(MAX_DOWNLOAD_BYTES, MAX_DOWNLOAD_BYTES_OF_LARGE_TASK)
    }

    /// Returns the budgets of a task that scans objects, given how it would `divide` its memory otherwise. Up to half of its
    /// output's memory goes to the downloads, whose speed is their memory divided by the latency.
    pub fn with_downloads(self, divide: impl FnOnce(Self) -> OperatorBudgets) -> OperatorBudgets {
        let map = divide(self);
        let spare = map.buffer.saturating_sub(self.buffer(map.buffer / 4));
        let most = self.max_downloads();
        let of_buffer = ((map.buffer + map.combiner) / 2).min(spare).min(most);
        let of_result = (map.result / 3).min(most);
        OperatorBudgets {
            downloads: of_buffer + of_result,
            buffer: map.buffer - of_buffer,
            result: map.result - of_result,
            ..map
        }
    }

    /// Returns the budgets of a merge task. It writes either mostly rows, which cannot be combined, or mostly pairs
    /// and partials.
    pub fn merge(self, writes_rows: bool) -> OperatorBudgets {
        // Decoding blocks and tracking many buckets take more than other tasks' working memory.
        let slack = self.percent(9);
        let input = self.percent(16).min(MAX_FETCH_BYTES);
        let combiner = self.percent(if writes_rows { 6 } else { 45 });
        let buffer = self.buffer(self.usable() - input - combiner - slack);
        OperatorBudgets { input, combiner, buffer, ..OperatorBudgets::default() }
    }

    /// Returns the budgets of a task that merges the rows of a sort.
    pub fn merge_to_order(self) -> OperatorBudgets {
        let merge = self.merge(true);
        OperatorBudgets { buffer: merge.buffer.max(self.max_sort_row()), ..merge }
    }

    fn reduce(self) -> OperatorBudgets {
        OperatorBudgets { input: self.percent(10).min(MAX_FETCH_BYTES), ..OperatorBudgets::default() }
    }

    /// Returns the budgets of a task that counts distinct values. Its input may have rows, or only pairs and
    /// partials.
    pub fn distinct(self, has_rows: bool) -> OperatorBudgets {
        let reduce = self.reduce();
        let input = self.percent(13).min(MAX_FETCH_BYTES);
        match has_rows {
            // The sum is below 100%, because repartitioning a range stages a second spill in addition to the run's.
            true => OperatorBudgets {
                // A large task needs a smaller share for fetching. Giving the rest to rows means fewer, larger requests.
                input,
                rows: self.buffer(self.percent(53) - input),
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

    /// Returns the budgets of a task that finishes groups and writes them as the result.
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

    /// Returns the budgets of a task that finishes groups and sends them on to be sorted.
    pub fn group_to_order(self) -> OperatorBudgets {
        OperatorBudgets {
            table: self.percent(50),
            overflow: self.buffer_percent(15),
            result: self.percent(10),
            buffer: self.percent(15).max(self.max_sort_row()),
            ..self.reduce()
        }
    }

    /// Returns the budgets of a task that finishes groups, and acts as the map of another aggregation of them.
    pub fn group_to_aggregation(self) -> OperatorBudgets {
        OperatorBudgets {
            table: self.percent(42),
            overflow: self.buffer_percent(12),
            combiner: self.percent(16),
            buffer: self.buffer_percent(18),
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
