//! The memory that a task needs for the query itself, whatever the data.
//!
//! This overhead grows with the number of aggregates, keys, result columns and expressions, and with the largest
//! regular expression. It is subtracted from the task's memory before that is divided into budgets. A query whose
//! overhead would leave too little is refused before it runs.

use tidewater_aggregate::StateSize;
use tidewater_datasource::WRITER_BYTES_PER_COLUMN;
use tidewater_expr::{AggregateQuery, ExpressionFootprint, NamedExpr};
use tidewater_memory::{QueryRequirements, TaskBudget};
use tidewater_types::{ByteCount, Failure};

/// Each column vector has an entry in every batch and layout in flight, even while it is all zeros. A sum of
/// doubles has 12 column vectors.
const VECTOR_BYTES: usize = 600;
/// It also has an entry in each grouping set's hash table and encoder.
const VECTOR_BYTES_PER_SET: usize = 75;
/// One group's opaque states must fit a record, which gets a sixteenth of what the overhead leaves of a task.
const OPAQUE_STATE_COPIES: usize = 16;
/// The most column vectors that a key has. Those of a string template count towards its dictionary instead.
const VECTORS_PER_KEY: usize = 2;
/// Each grouping set is a record kind with a hash table and an encoder, and adds another for each DISTINCT column.
const KIND_BYTES: usize = 400;
/// A task's working memory has room for this much overhead, which is more than any ordinary query has.
const FREE_BYTES: usize = 1 << 20;
/// Each operator of a pipeline holds one piece of its output while the later ones work on it.
const OPERATOR_BYTES: usize = 256 << 10;
/// The code that shuffles, joins and sorts plain rows, and computes windows.
const ROW_OPERATOR_TEXT_BYTES: usize = 1 << 20;
/// The most column vectors that a column of a plain row has.
const VECTORS_PER_COLUMN: usize = 3;
/// A block can describe at most 65,536 column vectors.
const MAX_VECTORS: usize = 60_000;

/// The cost of one more column vector of a key, in a query with this many record kinds.
pub fn key_vector_bytes(kinds: usize) -> usize {
    VECTOR_BYTES + kinds * VECTOR_BYTES_PER_SET
}

/// The parts of a query on which its overhead depends.
#[derive(Default)]
pub struct QueryShape<'a> {
    /// Those outside its aggregations.
    pub expressions: Vec<&'a NamedExpr>,
    pub aggregations: Vec<&'a AggregateQuery>,
    /// The most operators in one pipeline.
    pub pipeline_length: usize,
    /// The most columns in an exchange of plain rows, if it has one.
    pub shuffled_columns: Option<usize>,
    pub result_columns: usize,
}

#[derive(Clone, Copy)]
pub struct QueryOverhead {
    vectors: usize,
    aggregates: usize,
    result: usize,
    expressions: usize,
    pattern: usize,
    program_text: usize,
    broadcasts: usize,
    has_expressions: bool,
}

/// The number of column vectors of one aggregation, and the bytes that they and its states take.
fn aggregation_size(query: &AggregateQuery) -> (usize, usize) {
    let sets = query.sets().len();
    let StateSize { vectors: states, opaque_bytes } = StateSize::of(&query.arguments(), query.aggregates());
    let keys = VECTORS_PER_KEY * query.keys().len();
    let keys_of_sets = VECTORS_PER_KEY * query.sets().iter().map(Vec::len).sum::<usize>();
    let distinct = query.aggregates().iter().filter(|aggregate| aggregate.distinct).count();
    let kinds = sets * KIND_BYTES + keys_of_sets * VECTOR_BYTES_PER_SET;
    let partials = (states + keys) * VECTOR_BYTES + states * sets * VECTOR_BYTES_PER_SET + kinds;
    // A DISTINCT column also has a record kind for rows, which hold all of the keys.
    let pairs = distinct * (kinds + keys * VECTOR_BYTES_PER_SET);
    (states + keys, partials + pairs + opaque_bytes * OPAQUE_STATE_COPIES)
}

impl QueryOverhead {
    /// The overhead of a valid query, without its broadcasts.
    pub fn of(shape: &QueryShape) -> Self {
        let QueryShape { expressions, aggregations, .. } = shape;
        let sizes: Vec<_> = aggregations.iter().map(|query| aggregation_size(query)).collect();
        let footprint = ExpressionFootprint::of(expressions, aggregations);
        let row_vectors = shape.shuffled_columns.unwrap_or(0) * VECTORS_PER_COLUMN;
        Self {
            vectors: sizes.iter().map(|&(vectors, _)| vectors).fold(row_vectors, usize::max),
            aggregates: sizes.iter().map(|&(_, bytes)| bytes).sum(),
            result: shape.result_columns * WRITER_BYTES_PER_COLUMN + row_vectors * VECTOR_BYTES,
            expressions: footprint.expressions + shape.pipeline_length * OPERATOR_BYTES,
            pattern: footprint.pattern,
            program_text: footprint.program_text
                + shape.shuffled_columns.map_or(0, |_| ROW_OPERATOR_TEXT_BYTES),
            broadcasts: 0,
            has_expressions: !expressions.is_empty()
                || aggregations.iter().any(|query| query.has_computed_expressions()),
        }
    }

    /// A task's working memory has room for ordinary dictionaries, but not for what a compact shuffle needs.
    pub fn with_compact_shuffles(self, bytes: usize) -> Self {
        Self { aggregates: self.aggregates + bytes, ..self }
    }

    pub fn with_broadcasts(self, bytes: ByteCount) -> Self {
        Self { broadcasts: bytes.as_usize(), ..self }
    }

    /// The memory that the broadcasts of one stage should take together, on workers with this much for a `task`.
    pub fn max_broadcast_bytes(self, task: ByteCount) -> ByteCount {
        let others = Self { broadcasts: 0, ..self }.bytes();
        let remaining =
            TaskBudget::max_overhead(task, ByteCount(self.program_text as u64)).0.saturating_sub(others);
        TaskBudget::max_dimensions(task).min(ByteCount(remaining))
    }

    /// The memory that a task sets aside for the code of the query's functions. The estimate has been an eighth too low.
    pub fn program_text(self) -> ByteCount {
        ByteCount(self.program_text as u64 / 8 * 9)
    }

    /// The budget that remains of a `task`'s memory after the job's code and this overhead are subtracted.
    pub fn task_budget(self, task: ByteCount, reads_s3: bool) -> TaskBudget {
        let Self { has_expressions, .. } = self;
        let overhead = ByteCount(self.bytes());
        TaskBudget::new(
            task,
            QueryRequirements { has_expressions, program_text: self.program_text(), reads_s3, overhead },
        )
    }

    /// The overhead in bytes. It leaves out the program text, which is mapped and not allocated.
    pub fn bytes(self) -> u64 {
        let total = (self.aggregates + self.result + self.expressions).saturating_add(self.pattern);
        total.saturating_sub(FREE_BYTES).saturating_add(self.broadcasts) as u64
    }

    /// Whether the overhead leaves enough of the memory for a `task`.
    pub fn fits(self, task: ByteCount) -> bool {
        self.bytes() <= TaskBudget::max_overhead(task, ByteCount(self.program_text as u64)).0
    }

    /// Refuses the query on workers with this `cap`. `task_with` gives a task's memory for any cap.
    pub fn check(self, cap: ByteCount, task_with: impl Fn(ByteCount) -> ByteCount) -> Result<(), Failure> {
        if self.vectors > MAX_VECTORS {
            return Err(Failure::invalid(
                "the query has too many aggregates: divide them among several queries",
            ));
        }
        if self.fits(task_with(cap)) {
            return Ok(());
        }
        let (problem, remedy) = self.largest_part();
        Err(refusal(problem, remedy, cap, |larger| self.fits(task_with(larger))))
    }

    /// The same check for a worker, which knows only its own memory for a `task`.
    pub fn check_task(self, task: ByteCount) -> Result<(), Failure> {
        // A worker with less memory than the plan assumes spills its broadcasts.
        if self.vectors <= MAX_VECTORS && self.with_broadcasts(ByteCount(0)).fits(task) {
            return Ok(());
        }
        let (problem, remedy) = self.largest_part();
        Err(Failure::invalid(format!("the query has {problem} for the memory cap of this worker: {remedy}")))
    }

    /// Names the largest part of the overhead, and how a user can reduce it.
    fn largest_part(self) -> (&'static str, &'static str) {
        let parts = [
            (self.result, "too many result columns", "divide them among several queries"),
            (self.program_text, "too many different functions", "divide them among several queries"),
            (self.expressions, "too many expressions", "use fewer or smaller expressions and constants"),
            (
                self.pattern,
                "too large a regular expression",
                "repeat less, or use ASCII classes such as [0-9a-z]",
            ),
            (
                self.aggregates,
                "too many aggregates",
                "use fewer grouping sets or aggregates, or sum DECIMALs, which take far less than DOUBLEs",
            ),
        ];
        let (_, problem, remedy) = parts.into_iter().max_by_key(|(bytes, ..)| *bytes).expect("some parts");
        (problem, remedy)
    }
}

/// The error for a query that does not fit this `cap`. It suggests the smallest round cap that `is_enough`.
pub fn refusal(
    problem: &str,
    remedy: &str,
    cap: ByteCount,
    is_enough: impl Fn(ByteCount) -> bool,
) -> Failure {
    // A task's memory does not rise steadily with the cap, since a larger worker may run more tasks.
    let advice = match larger_caps(cap).find(|&larger| is_enough(larger)) {
        Some(enough) => format!("start the workers with --memory {}MiB, or {remedy}", enough.0 >> 20),
        None => remedy.into(),
    };
    Failure::invalid(format!("the query has {problem} for the memory cap of {cap}: {advice}"))
}

/// Round sizes above `cap`, in steps of at most an eighth, up to a terabyte.
fn larger_caps(cap: ByteCount) -> impl Iterator<Item = ByteCount> {
    const MAX_CAP: u64 = 1 << 40;
    let next = |&cap: &u64| Some((cap + 1).next_multiple_of(1 << cap.max(8 << 20).ilog2() >> 3));
    std::iter::successors(Some(cap.0), next).skip(1).take_while(|&cap| cap <= MAX_CAP).map(ByteCount)
}
