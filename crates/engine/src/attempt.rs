//! What every kind of task has at hand.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use tidewater_aggregate::{BATCH_BYTES, BATCH_ROWS, CommonWords, Emit, Grouping, StreamId};
use tidewater_machine::Cancel;
use tidewater_model::{
    ByteCount, Coverage, JobPlan, MemoryPlan, Ranges, Splits, StoredFile, Task, TaskError, TaskStats,
};
use tidewater_plan::{Program, Shares};
use tidewater_run::{Buckets, Codebook, Partitioner, Run, RunWriter, Seal, Unpacker};
use tidewater_shuffle::{Reader, Survey};

use crate::Engine;

/// A job's plan, made ready once for all of its tasks on this worker.
pub struct Job {
    pub plan: Arc<JobPlan>,
    pub program: Arc<Program>,
    pub grouping: Arc<Grouping>,
    /// For each exchange.
    pub codes: Vec<Codes>,
    pub splits: Splits,
    /// No sound block is longer, whichever worker made it.
    pub longest_block: usize,
}

impl Job {
    /// A worker that joined after the plan was made may have less memory than it counted on, and so may
    /// one that holds other jobs' long plans.
    pub fn prepare(plan: Arc<JobPlan>, mut program: Program, memory: MemoryPlan) -> Self {
        let longest_block = 4 * Shares::record(&program) + (256 << 10);
        let room = tidewater_plan::task_memory(memory, &program.query, program.reads_far);
        program.task_memory = program.task_memory.min(room);
        let program = Arc::new(program);
        let grouping = Arc::new(program.grouping());
        let codes = (0..plan.exchanges.len())
            .map(|exchange| Codes { program: program.clone(), grouping: grouping.clone(), exchange })
            .collect();
        Self { grouping, codes, splits: Splits::of(&plan.input), plan, program, longest_block }
    }

    /// The buckets in which some ranges reach one level of an exchange. The reduce is its last level.
    pub fn buckets(&self, exchange: usize, level: usize, ranges: Option<Ranges>) -> Buckets {
        let shape = &self.plan.exchanges[exchange];
        let of = shape
            .merges
            .get(level)
            .map_or(shape.ranges * self.program.exchanges[exchange].1, |level| level.parts);
        let bucket = |range: u32| (u64::from(range) * u64::from(of) / u64::from(shape.ranges)) as u32;
        Buckets { span: ranges.map_or(0..of, |ranges| bucket(ranges.start)..bucket(ranges.end)), of }
    }
}

/// What the plan says about compressing one exchange's runs.
pub struct Codes {
    program: Arc<Program>,
    grouping: Arc<Grouping>,
    exchange: usize,
}

impl Codebook for Codes {
    fn seed(&self, stream: StreamId) -> u64 {
        self.program.seed(self.exchange, 0, stream)
    }

    fn common(&self, stream: StreamId, lane: usize) -> Option<&CommonWords> {
        self.grouping.common(stream, lane)
    }
}

pub struct Attempt<'a> {
    pub engine: &'a Engine,
    pub job: &'a Job,
    pub task: &'a Task,
    pub cancel: &'a Cancel,
    files_made: Cell<u32>,
    spilled: Cell<ByteCount>,
}

/// What an attempt made: a run, or in the last stage the result's files.
pub struct Made {
    pub covers: Coverage,
    pub run: Option<Run>,
    pub files: Vec<StoredFile>,
    pub stats: TaskStats,
}

impl<'a> Attempt<'a> {
    pub fn new(engine: &'a Engine, job: &'a Job, task: &'a Task, cancel: &'a Cancel) -> Self {
        Self { engine, job, task, cancel, files_made: Cell::new(0), spilled: Cell::default() }
    }

    pub fn check(&self) -> Result<(), TaskError> {
        if self.cancel.is_cancelled() { Err(TaskError::Cancelled) } else { Ok(()) }
    }

    /// Asks the task's sources what they hold for it, as a task of this level.
    pub fn survey(&self, exchange: usize, level: usize) -> Result<Survey, TaskError> {
        /// About as many ranges as a worker reduces one after another.
        const RANGES_AHEAD: u32 = 32;
        let (ranges, shape) = (self.task.ranges, &self.job.plan.exchanges[exchange]);
        let mut ahead = ranges;
        if level == shape.merges.len() {
            // The runs that a reduce reads hold all of one part of the last level.
            let part = shape.ranges / shape.merges.last().map_or(1, |level| level.parts);
            ahead.end = ranges.end.next_multiple_of(part).min(ranges.end + RANGES_AHEAD);
        }
        let [buckets, ahead] =
            [ranges, ahead].map(|ranges| self.job.buckets(exchange, level, Some(ranges)).span);
        self.engine.shuffle.survey(self.task, buckets, ahead.end, self.cancel)
    }

    /// Gives the records of a reader's next span of an exchange, in batches.
    pub fn read_batches(
        &self,
        exchange: usize,
        reader: &mut Reader,
        span: &Range<u32>,
        stats: &mut TaskStats,
        emit: Emit,
    ) -> Result<(), TaskError> {
        let mut unpacker = Unpacker::new(BATCH_ROWS, BATCH_BYTES);
        reader.read_span(span, stats, |block| match block.is_compressed() {
            true => emit(block.stream, block.expand(&self.job.codes[exchange])?),
            false => unpacker.feed(block, emit),
        })?;
        unpacker.flush(emit)
    }

    /// Starts a run: the one that the attempt seals, or one for its own use.
    pub fn start_run(&self, buckets: Buckets) -> RunWriter<'a> {
        let Task { job, attempt, .. } = *self.task;
        let number = self.files_made.replace(self.files_made.get() + 1);
        let path = self.engine.folder.join(format!("{job}-{attempt}-{number}.run"));
        RunWriter::new(path, Seal::of(job, attempt), buckets, self.engine.run_memory.clone())
    }

    /// Ends a run with what is left in its buffer.
    pub fn finish_run(&self, mut writer: RunWriter, buffer: &mut Partitioner) -> Result<Run, TaskError> {
        writer.spill(buffer)?;
        self.count_spill(writer.file_bytes());
        Ok(writer.finish())
    }

    pub fn spilled(&self) -> ByteCount {
        self.spilled.get()
    }

    pub fn count_spill(&self, bytes: u64) {
        self.spilled.set(self.spilled.get() + ByteCount(bytes));
    }
}
