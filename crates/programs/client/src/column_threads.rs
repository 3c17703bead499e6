//! Decodes a file of a large result on several threads, each of which takes some of its columns.
//!
//! The rows must come in order. A thread for each file or row group would have to hold all of its rows until their turn,
//! while a thread for each column holds only a few batches.

use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, OnceLock};
use std::thread;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_datasource::{FileOpener, InputTable, ReadAt};
use tidewater_types::{ByteCount, Failure, InputFile, TaskError};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::snapshot::read_file;

const THREADS: usize = 4;
/// A smaller file is decoded in about the time that the threads take to start.
const MIN_FILE_SIZE: ByteCount = ByteCount::mib(1);
const BATCHES_AHEAD: usize = 2;
/// A value of variable width takes about this many times as long to decode as a number.
const VARIABLE_WIDTH_COST: usize = 3;

/// Only one reader of a process has threads at a time, which bounds the memory of a gateway.
static TURN: Semaphore = Semaphore::const_new(1);

pub(crate) struct ColumnThreads {
    schema: SchemaRef,
    groups: Vec<ColumnGroup>,
    _turn: SemaphorePermit<'static>,
}

struct ColumnGroup {
    /// Positions in the table's schema.
    columns: Vec<usize>,
    batches: Receiver<Result<RecordBatch, Failure>>,
    /// What is left of its latest batch.
    unread: Option<RecordBatch>,
}

impl ColumnThreads {
    /// Returns `None` if the caller should decode the file itself.
    pub fn start(table: &InputTable, file: &InputFile, open: &Arc<dyn FileOpener>) -> Option<Self> {
        if file.size < MIN_FILE_SIZE || table.schema.fields().len() < 2 {
            return None;
        }
        let turn = TURN.try_acquire().ok()?;
        let open: Arc<dyn FileOpener> = Arc::new(OpenedOnce { inner: open.clone(), file: OnceLock::new() });
        let start = |columns: Vec<usize>| {
            let mut part = table.clone();
            part.schema = table.schema.project(&columns).expect("they are its columns").into();
            let (file, open) = (file.clone(), open.clone());
            let (sender, batches) = sync_channel(BATCHES_AHEAD);
            let decode = move || read_file(&part, file, None, open).try_for_each(|it| sender.send(it).ok());
            thread::Builder::new().name("decode".into()).spawn(decode).ok()?;
            Some(ColumnGroup { columns, batches, unread: None })
        };
        let groups = divide(&table.schema).into_iter().map(start).collect::<Option<_>>()?;
        Some(Self { schema: table.schema.clone(), groups, _turn: turn })
    }

    fn next_batch(&mut self) -> Result<Option<RecordBatch>, Failure> {
        let available = self.groups.iter_mut().map(ColumnGroup::fill).collect::<Result<Vec<_>, _>>()?;
        let rows = available.iter().copied().min().unwrap_or(0);
        if rows == 0 {
            return match available.iter().all(|&rows| rows == 0) {
                true => Ok(None),
                false => Err(Failure::internal("the columns of a file have different numbers of rows")),
            };
        }
        let mut arrays = vec![None; self.schema.fields().len()];
        for ColumnGroup { columns, unread, .. } in &mut self.groups {
            let batch = unread.take().expect("it has rows");
            columns
                .iter()
                .zip(batch.columns())
                .for_each(|(&at, array)| arrays[at] = Some(array.slice(0, rows)));
            *unread = Some(batch.slice(rows, batch.num_rows() - rows));
        }
        let batch = RecordBatch::try_new(self.schema.clone(), arrays.into_iter().flatten().collect());
        batch.map(Some).map_err(|error| Failure::internal(format!("a file's columns do not fit: {error}")))
    }
}

impl Iterator for ColumnThreads {
    type Item = Result<RecordBatch, Failure>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_batch().inspect_err(|_| self.groups.clear()).transpose()
    }
}

impl ColumnGroup {
    /// Returns how many rows are ready, which is zero only at the end. A panic of the thread ends the process.
    fn fill(&mut self) -> Result<usize, Failure> {
        loop {
            match self.unread.as_ref().map_or(0, RecordBatch::num_rows) {
                0 => self.unread = self.batches.recv().ok().transpose()?,
                rows => return Ok(rows),
            }
            if self.unread.is_none() {
                return Ok(0);
            }
        }
    }
}

/// Gives each column, from the costliest on, to the group that has the least work so far.
fn divide(schema: &SchemaRef) -> Vec<Vec<usize>> {
    let cost = |at: usize| schema.field(at).data_type().primitive_width().map_or(VARIABLE_WIDTH_COST, |_| 1);
    let mut columns = Vec::from_iter(0..schema.fields().len());
    columns.sort_by_key(|&at| std::cmp::Reverse(cost(at)));
    let mut groups = vec![(0, Vec::new()); THREADS.min(columns.len())];
    for column in columns {
        let (work, own) = groups.iter_mut().min_by_key(|(work, _)| *work).expect("there is a group");
        *work += cost(column);
        own.push(column);
    }
    groups.into_iter().map(|(_, columns)| columns).collect()
}

/// Lets the threads share one file, which may have been fetched whole.
struct OpenedOnce {
    inner: Arc<dyn FileOpener>,
    file: OnceLock<Result<Arc<dyn ReadAt>, TaskError>>,
}

impl FileOpener for OpenedOnce {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        self.file.get_or_init(|| self.inner.open(file)).clone()
    }
}
