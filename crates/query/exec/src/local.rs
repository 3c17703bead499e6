//! Runs a whole job in this process, one task after another. It is for statements that are too small for a cluster.

use std::cell::RefCell;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};

use tempfile::SpooledTempFile;
use tidewater_datasource::{FileOpener, ReadAt};
use tidewater_memory::WorkerBudget;
use tidewater_run::{Buckets, ChecksumSeed, Run, RunBuilder, RunMemory, SpillSink, SpillSummary};
use tidewater_sys::DirectFile;
use tidewater_types::{
    AttemptId, ByteCount, Coverage, FileId, FileLocation, Fragment, HashRanges, InputFile, JobId, JobPlan,
    JobSplits, MaterializedInput, Partitioning, RowTally, StageId, StageKind, StageNode, StoredFile,
    TaskDescription, TaskError, TaskStats, WorkerId,
};

use crate::{ExecutableJob, InputStats, ResultFile, ShuffleInput, ShuffleTransfer, WorkerServices};

/// A larger file of the job's own moves from memory to the disk.
const MAX_FILE_BYTES_IN_MEMORY: usize = 1 << 20;

/// The holder of the job's own runs and files, which tells those from the files of cluster tables.
const THIS_PROCESS: WorkerId = WorkerId(0);

type OutputRun = (AttemptId, Arc<Run>);

pub struct LocalJob {
    /// It is random, because the names of temporary files start with it.
    id: JobId,
    plan: Arc<JobPlan>,
    stages: Vec<StageNode>,
    job: ExecutableJob,
    files: Arc<LocalFiles>,
    memory: RunMemory,
    partitioning: Option<Partitioning>,
    stats: Vec<TaskStats>,
}

/// What the tasks of one stage have written.
#[derive(Default)]
struct StageOutput {
    runs: Vec<OutputRun>,
    files_by_task: Vec<Vec<StoredFile>>,
    sent: RowTally,
    received: RowTally,
}

impl LocalJob {
    /// `inputs` opens the files that the plan lists. What does not fit in memory goes to temporary files in `folder`.
    pub fn new(
        plan: JobPlan,
        memory: WorkerBudget,
        inputs: Arc<dyn FileOpener>,
        folder: &Path,
    ) -> Result<Self, TaskError> {
        let plan = Arc::new(plan);
        Ok(Self {
            id: JobId(tidewater_record::random_seed()),
            stages: StageNode::all(&plan, &JobSplits::new(&plan.inputs))?,
            job: ExecutableJob::new(plan.clone(), memory, memory.task)?,
            plan,
            files: Arc::new(LocalFiles { inputs, folder: folder.into(), own: Mutex::default() }),
            memory: RunMemory::new(memory.runs.as_usize()),
            partitioning: None,
            stats: Vec::new(),
        })
    }

    /// Runs every reduce task that can be split as fragments, as if a leader had found it too large.
    pub fn with_split_tasks(self, partitioning: Option<Partitioning>) -> Self {
        Self { partitioning, ..self }
    }

    /// The statistics of each attempt so far.
    pub fn stats(&self) -> &[TaskStats] {
        &self.stats
    }

    /// Opens the files of the result, which last as long as this does.
    pub fn file_opener(&self) -> Arc<dyn FileOpener> {
        self.files.clone()
    }

    /// Returns the files of the result, in order.
    pub fn run(&mut self) -> Result<Vec<InputFile>, TaskError> {
        let mut outputs: Vec<StageOutput> = Vec::new();
        for (id, node) in (0..).zip(self.stages.clone()) {
            let mut sent = RowTally::default();
            let mut sources = Vec::new();
            for &producer in &node.producers {
                sent += outputs[producer].sent;
                sources.append(&mut outputs[producer].runs);
            }
            let mut output = StageOutput::default();
            for task in self.tasks_of(StageId(id), &node, &outputs) {
                output.files_by_task.push(Vec::new());
                self.run_whole_or_split(&node, task, &sources, &mut output)?;
            }
            match node.is_merge() {
                true => output.sent = sent,
                false => sent.check_received(output.received, &node.name)?,
            }
            outputs.push(output);
        }
        let result = outputs.pop().expect("a plan has a stage").files_by_task.concat();
        Ok(result.iter().map(StoredFile::as_input).collect())
    }

    fn tasks_of(&self, stage: StageId, node: &StageNode, earlier: &[StageOutput]) -> Vec<TaskDescription> {
        let (count, width) = match node.kind {
            StageKind::Map => (node.pieces, 1),
            StageKind::Reduce { exchange } => (self.plan.exchanges[exchange].ranges, 1),
            StageKind::Merge { exchange, level } => {
                let shape = &self.plan.exchanges[exchange];
                (shape.merges[level].parts, shape.ranges / shape.merges[level].parts)
            }
        };
        let files_of = |stage: usize| &earlier[stage].files_by_task;
        let numbered = |number: u32| TaskDescription {
            coverage: Coverage::one(number),
            materialized: MaterializedInput {
                scanned: node.scanned.iter().flat_map(|&it| files_of(it)[number as usize].clone()).collect(),
                broadcasts: node.broadcasts.iter().map(|&it| files_of(it).concat()).collect(),
            },
            ..task(self.id, stage, HashRanges { start: number * width, end: (number + 1) * width })
        };
        (0..count).map(numbered).collect()
    }

    fn run_whole_or_split(
        &mut self,
        node: &StageNode,
        whole: TaskDescription,
        sources: &[OutputRun],
        output: &mut StageOutput,
    ) -> Result<(), TaskError> {
        let is_splittable = matches!(node.kind, StageKind::Reduce { exchange } if self.plan.exchanges[exchange].is_splittable);
        let Some(partitioning) = self.partitioning.filter(|_| is_splittable) else {
            return self.run_task(whole, sources, output);
        };
        let fragment = |fragment| TaskDescription { fragment: Some(fragment), ..whole.clone() };
        let mut repartitioned = StageOutput::default();
        self.run_task(fragment(Fragment::Repartition(partitioning)), sources, &mut repartitioned)?;
        (0..partitioning.buckets).try_for_each(|bucket| {
            let task = fragment(Fragment::Reduce(partitioning, bucket..bucket + 1));
            self.run_task(task, &repartitioned.runs, output)
        })
    }

    fn run_task(
        &mut self,
        mut task: TaskDescription,
        sources: &[OutputRun],
        output: &mut StageOutput,
    ) -> Result<(), TaskError> {
        task.attempt.serial = self.stats.len() as _;
        let (saved, saved_files) = mpsc::channel();
        let services = Services { job: self, attempt: task.attempt, sources, run: RefCell::default(), saved };
        let stats = self.job.run(&task, &services, &self.files.folder)?;
        output.runs.extend(services.run.take().map(|run| (task.attempt, run.finish().into())));
        output.files_by_task.last_mut().into_iter().for_each(|files| files.extend(saved_files.try_iter()));
        output.sent += stats.sent;
        output.received += stats.received;
        self.stats.push(stats);
        Ok(())
    }
}

struct LocalFiles {
    inputs: Arc<dyn FileOpener>,
    folder: PathBuf,
    /// A file's id is its position here.
    own: Mutex<Vec<Arc<SavedFile>>>,
}

struct SavedFile(Mutex<SpooledTempFile>);

impl FileOpener for LocalFiles {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        match &file.location {
            FileLocation::Stored { id, holders } if holders[..] == [THIS_PROCESS] => {
                Ok(self.own.lock().expect("a panic ends the process")[id.0 as usize].clone())
            }
            _ => self.inputs.open(file),
        }
    }
}

impl ReadAt for SavedFile {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let filled = DirectFile::position_in_buffer(&bytes);
        let mut file = self.0.lock().expect("a panic ends the process");
        file.seek(SeekFrom::Start(bytes.start)).map_err(temporary_file_error)?;
        file.read_exact(&mut buffer[filled.clone()]).map_err(temporary_file_error)?;
        Ok(filled)
    }
}

fn task(job: JobId, stage: StageId, ranges: HashRanges) -> TaskDescription {
    TaskDescription {
        job,
        attempt: AttemptId { term: 1, serial: 0 },
        stage,
        ranges,
        fragment: None,
        wave: None,
        input_pass: None,
        output_pass: None,
        coverage: Coverage::default(),
        sources: Default::default(),
        input_bytes: ByteCount(0),
        max_input_bytes: None,
        guide: Default::default(),
        materialized: Default::default(),
        consumer: None,
        replica_targets: Vec::new(),
        skips_local_replica: false,
        avoids_store: false,
    }
}

struct Services<'a> {
    job: &'a LocalJob,
    attempt: AttemptId,
    saved: mpsc::Sender<StoredFile>,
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
        self.job.files.clone()
    }

    fn input_stats(&self, buckets: Range<u32>, _ahead: u32) -> Result<InputStats, TaskError> {
        let runs = Vec::from_iter(self.sources_of(&buckets).map(|(_, run)| &**run));
        let estimated_rows =
            runs.iter().map(|run| run.rows * buckets.len() as u64 / run.buckets.span.len() as u64).sum();
        Ok(InputStats {
            packed_sizes: Run::sizes(&runs, &buckets).unwrap().by_bucket,
            buckets,
            estimated_rows,
            is_extrapolated: false,
        })
    }

    fn fetch(&self, spans: &[Range<u32>], _memory: usize) -> Result<Box<dyn ShuffleInput + '_>, TaskError> {
        let of_span = |span: &Range<u32>| {
            let sources = self.sources_of(span).map(|source| Some((source, span.clone())));
            Vec::from_iter(sources.chain([None]))
        };
        let pending = Vec::from_iter(spans.iter().flat_map(of_span)).into_iter();
        Ok(Box::new(Transfers { pending, bytes: Vec::new() }))
    }

    fn create_run(&self, buckets: Buckets) -> Result<(PathBuf, Box<dyn SpillSink + '_>), TaskError> {
        let path = self.job.files.folder.join(format!("{}-{}.run", self.job.id, self.attempt));
        let seed = ChecksumSeed::new(self.job.id, self.attempt);
        self.run.replace(Some(RunBuilder::new(path.clone(), seed, buckets, self.job.memory.clone())));
        Ok((path, Box::new(self)))
    }

    fn create_result_file(&self, _memory: usize) -> Result<Box<dyn ResultFile>, TaskError> {
        let file = SpooledTempFile::new_in(MAX_FILE_BYTES_IN_MEMORY, &self.job.files.folder);
        Ok(Box::new(LocalFile { file, files: self.job.files.clone(), saved: self.saved.clone() }))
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
struct Transfers<'a> {
    pending: std::vec::IntoIter<Option<(&'a OutputRun, Range<u32>)>>,
    bytes: Vec<u8>,
}

impl ShuffleInput for Transfers<'_> {
    fn next_transfer(&mut self) -> Result<Option<ShuffleTransfer<'_>>, TaskError> {
        let Some(((attempt, run), span)) = self.pending.next().flatten() else { return Ok(None) };
        self.bytes.clear();
        run.read_bytes(&span, |piece| {
            self.bytes.extend_from_slice(piece);
            Ok(())
        })?;
        let pieces = vec![(*attempt, &self.bytes[..])];
        Ok(Some(ShuffleTransfer { holder: THIS_PROCESS, pieces, is_last_of_source: true }))
    }
}

struct LocalFile {
    file: SpooledTempFile,
    files: Arc<LocalFiles>,
    saved: mpsc::Sender<StoredFile>,
}

impl Write for LocalFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl ResultFile for LocalFile {
    fn save(mut self: Box<Self>, rows: u64) -> Result<(), TaskError> {
        let size = ByteCount(self.file.stream_position().map_err(temporary_file_error)?);
        let mut own = self.files.own.lock().expect("a panic ends the process");
        let file = StoredFile { id: FileId(own.len() as _), size, rows, holders: vec![THIS_PROCESS] };
        own.push(Arc::new(SavedFile(Mutex::new(self.file))));
        self.saved.send(file).expect("a task's files are collected after it ends");
        Ok(())
    }
}

fn temporary_file_error(error: io::Error) -> TaskError {
    TaskError::Local(format!("cannot use a temporary file: {error}"))
}
