//! How each kind of task divides its memory.

use tidewater_aggregate::state_lanes;
use tidewater_model::{ByteCount, Failure};
use tidewater_sql::Query;

use crate::{Program, Purpose};

/// Batches in flight, and the staging of a spill.
const WORKING_BYTES: usize = 4 << 20;
/// Reading further ahead than this gains nothing.
const AMPLE_READ_AHEAD: usize = 24 << 20;
/// A scan of this few columns leaves more for the buffer, whose size sets that of every later read.
const NARROW_COLUMNS: usize = 8;
/// A combiner that is not paying shows it only when it fills, so at the map it fills soon.
const AMPLE_COMBINER: usize = 64 << 20;

/// A lane has a place in every batch and layout in flight, even while it is zero. A sum of doubles has 48.
const LANE_BYTES: usize = 600;
/// And in each grouping set's table and packer.
const LANE_BYTES_PER_SET: usize = 75;
/// [`WORKING_BYTES`] has room for this much of both.
const FREE_LANE_BYTES: usize = 1 << 20;
/// A block may name 65,536, keys among them.
const MOST_LANES: usize = 60_000;

fn lanes(query: &Query) -> usize {
    state_lanes(&query.arguments(), query.aggregates())
}

/// What a task needs merely to name the lanes of a very wide query.
pub(crate) fn width_bytes(query: &Query) -> u64 {
    let each = LANE_BYTES + LANE_BYTES_PER_SET * query.sets().len();
    (lanes(query) * each).saturating_sub(FREE_LANE_BYTES) as u64
}

/// Refuses a query whose lanes alone would take over half of a worker's memory for a `task`.
pub(crate) fn check_width(query: &Query, task: ByteCount) -> Result<(), Failure> {
    if lanes(query) > MOST_LANES {
        return Err(Failure::invalid("the query has too many aggregates: divide them among several queries"));
    }
    if width_bytes(query) > task.0 / 2 {
        return Err(Failure::invalid(
            "the query has too many aggregates for the memory cap: give the workers more memory, use fewer \
             grouping sets, or sum DECIMALs, which take far less than DOUBLEs",
        ));
    }
    Ok(())
}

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
}

impl Shares {
    /// The most that one record's strings may take. Every buffer has room for one.
    pub fn record(program: &Program) -> usize {
        program.task_memory.as_usize() / 16
    }

    /// What a task has for the parts, and a way to take a percentage of it.
    fn usable(program: &Program) -> (usize, impl Fn(usize) -> usize) {
        let task = program.task_memory.as_usize();
        let usable = task.saturating_sub(WORKING_BYTES).max(task / 2);
        (usable, move |percent| usable / 100 * percent)
    }

    fn buffer(program: &Program, bytes: usize) -> usize {
        bytes.max(Self::record(program) + (64 << 10))
    }

    pub fn map(program: &Program) -> Self {
        let (usable, part) = Self::usable(program);
        let is_narrow = program.query.columns().fields().len() <= NARROW_COLUMNS;
        let input = part(if is_narrow { 27 } else { 30 }).min(4 * AMPLE_READ_AHEAD);
        // Those that the sample missed may be a little larger, and the scan sets some of this aside.
        let wanted = program.input_dictionaries.as_usize() / 4 * 5;
        let dictionaries = wanted.saturating_sub(input / 5).min(part(40));
        let combiner = if program.map_combines { part(45) - dictionaries / 2 } else { part(4) };
        let combiner = combiner.min(AMPLE_COMBINER);
        let buffer = Self::buffer(program, usable - input - dictionaries - combiner);
        Self { input, dictionaries, combiner, buffer, ..Self::default() }
    }

    pub fn merge(program: &Program, purpose: Purpose) -> Self {
        let (usable, part) = Self::usable(program);
        let input = part(12).min(AMPLE_READ_AHEAD);
        let combiner = part(if purpose == Purpose::Distinct && program.sends_only_rows() { 6 } else { 45 });
        // Transfers differ in size, so the allocator leaves as much again between them.
        Self {
            input,
            combiner,
            buffer: Self::buffer(program, usable - 2 * input - combiner),
            ..Self::default()
        }
    }

    pub fn reduce(program: &Program, purpose: Purpose) -> Self {
        let (_, part) = Self::usable(program);
        let (input, buffer) =
            (part(10).min(AMPLE_READ_AHEAD), |percent| Self::buffer(program, part(percent)));
        let none = Self { input, ..Self::default() };
        match purpose {
            // Short of the whole, since sorting a range again stages a second spill, beside the run's.
            Purpose::Distinct if program.routes_by_value() => Self {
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
            Purpose::Group => Self { table: part(55), overflow: buffer(18), result: part(17), ..none },
            Purpose::Order => Self { table: part(65), result: part(25), ..none },
        }
    }
}
