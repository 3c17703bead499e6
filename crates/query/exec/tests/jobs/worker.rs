//! A stand-in for the cluster, which runs a job's tasks one after another in this process.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_datasource::{FileOpener, PathOpener};
use tidewater_exec::{ExecutableJob, InputStats, ResultFile, ShuffleInput, ShuffleTransfer, WorkerServices};
use tidewater_memory::WorkerBudget;
use tidewater_run::{Buckets, ChecksumSeed, Run, RunBuilder, RunMemory, SpillSink, SpillSummary};
use tidewater_types::{
    AttemptId, ByteCount, Coverage, Fragment, HashRanges, JobId, JobPlan, JobSplits, Partitioning, StageId,
    StageKind, TaskDescription, TaskError, TaskStats, WorkerId,
};

const JOB: JobId = JobId(1);
const RUN_MEMORY_BYTES: usize = 8 << 20;

type OutputRun = (AttemptId, Run);

pub struct InProcessWorker<'a> {
    plan: Arc<JobPlan>,
    job: ExecutableJob,
    folder: &'a Path,
    memory: RunMemory,
    /// If this is given, every reduce task that can be split runs as fragments.
    partitioning: Option<Partitioning>,
    /// The statistics of each attempt so far.
    pub stats: Vec<TaskStats>,
}

impl<'a> InProcessWorker<'a> {
    pub fn new(
        plan: JobPlan,
        memory: WorkerBudget,
        folder: &'a Path,
        partitioning: Option<Partitioning>,
    ) -> Result<Self, TaskError> {
        let plan = Arc::new(plan);
        let job = ExecutableJob::new(plan.clone(), memory, memory.task)?;
        fs::create_dir(folder.join("result")).unwrap();
        Ok(Self {
            plan,
            job,
            folder,
            memory: RunMemory::new(RUN_MEMORY_BYTES),
            partitioning,
            stats: Vec::new(),
        })
    }

    /// Leaves the result's files in the folder `result`.
    pub fn run_job(&mut self) -> Result<(), TaskError> {
        let plan = self.plan.clone();
        let mut sources = Vec::new();
        for (stage, kind) in (0..).map(StageId).zip(plan.stage_kinds()) {
            let mut runs = Vec::new();
            match kind {
                StageKind::Map => {
                    for split in 0..JobSplits::new(&plan.inputs).count() {
                        let task = TaskDescription {
                            coverage: Coverage::one(split),
                            ..task(stage, HashRanges::one(0))
                        };
                        runs.extend(self.run_task(task, &[])?);
                    }
                }
                StageKind::Merge { exchange, level } => {
                    let shape = &plan.exchanges[exchange];
                    let width = shape.ranges / shape.merges[level].parts;
                    for start in (0..shape.ranges).step_by(width as usize) {
                        runs.extend(
                            self.run_task(task(stage, HashRanges { start, end: start + width }), &sources)?,
                        );
                    }
                }
                StageKind::Reduce { exchange } => {
                    let shape = &plan.exchanges[exchange];
                    for range in 0..shape.ranges {
                        let task = task(stage, HashRanges::one(range));
                        match self.partitioning.filter(|_| shape.is_splittable) {
                            Some(partitioning) => {
                                runs.extend(self.run_fragments(task, partitioning, &sources)?)
                            }
                            None => runs.extend(self.run_task(task, &sources)?),
                        }
                    }
                }
            }
            sources = runs;
        }
        Ok(())
    }

    fn run_fragments(
        &mut self,
        whole: TaskDescription,
        partitioning: Partitioning,
        sources: &[OutputRun],
    ) -> Result<Vec<OutputRun>, TaskError> {
        let fragment = |fragment| TaskDescription { fragment: Some(fragment), ..whole.clone() };
        let repartitioned =
            Vec::from_iter(self.run_task(fragment(Fragment::Repartition(partitioning)), sources)?);
        let mut runs = Vec::new();
        for bucket in 0..partitioning.buckets {
            runs.extend(
                self.run_task(fragment(Fragment::Reduce(partitioning, bucket..bucket + 1)), &repartitioned)?,
            );
        }
        Ok(runs)
    }

    fn run_task(
        &mut self,
        mut task: TaskDescription,
        sources: &[OutputRun],
    ) -> Result<Option<OutputRun>, TaskError> {
        task.attempt.serial = self.stats.len() as _;
        let services = Services {
            attempt: task.attempt,
            folder: self.folder,
            memory: &self.memory,
            sources,
            run: RefCell::default(),
        };
        self.stats.push(self.job.run(&task, &services, self.folder)?);
        Ok(services.run.into_inner().map(|run| (task.attempt, run.finish())))
    }
}

fn task(stage: StageId, ranges: HashRanges) -> TaskDescription {
    TaskDescription {
        job: JOB,
        attempt: AttemptId { term: 1, serial: 0 },
        stage,
        ranges,
        fragment: None,
        coverage: Coverage::default(),
        sources: Default::default(),
        input_bytes: ByteCount(0),
        max_input_bytes: None,
        materialized: Default::default(),
        consumer: None,
        replica_targets: Vec::new(),
    }
}

struct Services<'a> {
    attempt: AttemptId,
    folder: &'a Path,
    memory: &'a RunMemory,
    sources: &'a [OutputRun],
    run: RefCell<Option<RunBuilder>>,
}

impl Services<'_> {
    fn sources_of(&self, buckets: &Range<u32>) -> impl Iterator<Item = &OutputRun> {
        self.sources.iter().filter(|(_, run)| run.buckets.span.contains(&buckets.start))
    }
}

impl WorkerServices for Services<'_> {
    fn input_files(&self) -> Arc<dyn FileOpener> {
        Arc::new(PathOpener)
    }

    fn input_stats(&self, buckets: Range<u32>, _ahead: u32) -> Result<InputStats, TaskError> {
        let runs = Vec::from_iter(self.sources_of(&buckets).map(|(_, run)| run));
        let estimated_rows =
            runs.iter().map(|run| run.rows * buckets.len() as u64 / run.buckets.span.len() as u64).sum();
        Ok(InputStats {
            packed_sizes: Run::sizes(&runs, &buckets).unwrap().by_bucket,
            buckets,
            estimated_rows,
        })
    }

    fn fetch(&self, spans: &[Range<u32>], _memory: usize) -> Result<Box<dyn ShuffleInput + '_>, TaskError> {
        let mut transfers = Vec::new();
        for span in spans {
            for (attempt, run) in self.sources_of(span) {
                let mut bytes = Vec::new();
                run.read_bytes(span, |piece| {
                    bytes.extend_from_slice(piece);
                    Ok(())
                })?;
                transfers.push(Some((*attempt, bytes)));
            }
            transfers.push(None);
        }
        Ok(Box::new(Transfers { transfers, next: 0 }))
    }

    fn create_run(&self, buckets: Buckets) -> Result<(PathBuf, Box<dyn SpillSink + '_>), TaskError> {
        let path = self.folder.join(format!("{}.run", self.attempt));
        let seed = ChecksumSeed::new(JOB, self.attempt);
        self.run.replace(Some(RunBuilder::new(path.clone(), seed, buckets, self.memory.clone())));
        Ok((path, Box::new(self)))
    }

    fn create_result_file(&self, _memory: usize) -> Result<Box<dyn ResultFile>, TaskError> {
        let folder = self.folder.join("result");
        let number = fs::read_dir(&folder).unwrap().count();
        Ok(Box::new(LocalFile(File::create(folder.join(format!("{number:05}.parquet"))).unwrap())))
    }

    fn report_progress(&self) {}
}

impl SpillSink for &Services<'_> {
    fn reserve_memory(&mut self, bytes: usize) -> Result<bool, TaskError> {
        self.run.borrow_mut().as_mut().unwrap().reserve_memory(bytes)
    }

    fn append(&mut self, blocks: &[u8], bucket_ends: &[u32]) -> Result<(), TaskError> {
        self.run.borrow_mut().as_mut().unwrap().append(blocks, bucket_ends)
    }

    fn finish_spill(&mut self, spill: SpillSummary) -> Result<(), TaskError> {
        self.run.borrow_mut().as_mut().unwrap().finish_spill(spill)
    }
}

/// One transfer for each source of a span, and then `None` to end the span.
struct Transfers {
    transfers: Vec<Option<(AttemptId, Vec<u8>)>>,
    next: usize,
}

impl ShuffleInput for Transfers {
    fn next_transfer(&mut self) -> Result<Option<ShuffleTransfer<'_>>, TaskError> {
        self.next += 1;
        Ok(self.transfers[self.next - 1].as_ref().map(|(attempt, bytes)| ShuffleTransfer {
            holder: WorkerId(1),
            pieces: vec![(*attempt, bytes)],
            is_last_of_source: true,
        }))
    }
}

struct LocalFile(File);

impl Write for LocalFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl ResultFile for LocalFile {
    fn save(self: Box<Self>, _rows: u64) -> Result<(), TaskError> {
        Ok(())
    }
}
