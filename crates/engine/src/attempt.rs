//! What every kind of task has at hand.

use std::cell::Cell;
use std::sync::Arc;

use tidewater_aggregate::Grouping;
use tidewater_machine::Cancel;
use tidewater_model::{
    ByteCount, Coverage, JobPlan, MemoryPlan, Ranges, Splits, Stage, StoredFile, Task, TaskError, TaskStats,
};
use tidewater_plan::{Program, Shares};
use tidewater_run::{Buckets, Partitioner, Run, RunWriter, Seal};
use tidewater_shuffle::Survey;

use crate::{Engine, map, merge, reduce};

/// A job's plan, made ready once for all of its tasks on this worker.
pub struct Job {
    pub plan: Arc<JobPlan>,
    pub program: Program,
    pub grouping: Grouping,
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
        Self { grouping: program.grouping(), splits: Splits::of(&plan.input), plan, program, longest_block }
    }

    pub fn sort_by(&self) -> tidewater_run::SortBy {
        let stream = |column| {
            let id = self.grouping.id(tidewater_aggregate::Stream::Rows { column });
            (id, self.grouping.value_range(column), Program::seed(0, 0, id))
        };
        (0..self.grouping.distinct_columns())
            .filter(|_| tidewater_model::trying("full-sort"))
            .map(stream)
            .collect()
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

pub struct Attempt<'a> {
    pub engine: &'a Engine,
    pub job: &'a Job,
    pub task: &'a Task,
    pub cancel: &'a Cancel,
    files_made: Cell<u32>,
    spilled: Cell<ByteCount>,
    pub pushed: Cell<ByteCount>,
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
        Self {
            engine,
            job,
            task,
            cancel,
            files_made: Cell::new(0),
            spilled: Cell::default(),
            pushed: Cell::default(),
        }
    }

    pub fn run(&self, stage: Stage) -> Result<Made, TaskError> {
        let mut made = match stage {
            Stage::Map => map::run(self),
            Stage::Merge { exchange, level } => merge::run(self, exchange, level),
            Stage::Reduce { exchange } => reduce::run(self, exchange),
        }?;
        // Counted at the sender, which is the only one with a task.
        made.stats.received_bytes += self.pushed.get();
        made.stats.spilled_bytes = self.spilled.get();
        Ok(made)
    }

    pub fn check(&self) -> Result<(), TaskError> {
        if self.cancel.is_cancelled() { Err(TaskError::Cancelled) } else { Ok(()) }
    }

    /// Asks the task's sources what they hold for it, as a task of this level.
    pub fn survey(&self, exchange: usize, level: usize) -> Result<Survey, TaskError> {
        let buckets = self.job.buckets(exchange, level, Some(self.task.ranges));
        if exchange == 0 && tidewater_model::trying("push") {
            // The map's own runs are empty, and are asked only for their coverage.
            let mut task = self.task.clone();
            let holder = self.engine.shuffle.owner_of(task.ranges.start, self.job.plan.exchanges[0].ranges);
            task.sources.push(tidewater_model::Source { holder, runs: vec![tidewater_shuffle::PUSHED] });
            return self.engine.shuffle.survey(&task, buckets.span, self.cancel);
        }
        self.engine.shuffle.survey(self.task, buckets.span, self.cancel)
    }

    /// Starts a run: the one that the attempt seals, or one for its own use.
    pub fn start_run(&self, buckets: Buckets) -> RunWriter {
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

    pub fn count_spill(&self, bytes: u64) {
        self.spilled.set(self.spilled.get() + ByteCount(bytes));
    }
}
