//! The resources of one operator.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use arrow::array::RecordBatch;
use tidewater_types::TaskError;

use crate::sizes::SizeLimit;

/// A batch has at most as many rows as one from a scan.
pub const MAX_BATCH_ROWS: usize = 4096;
const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// The memory holds at least this many batches or blocks.
const MIN_BATCHES: usize = 64;
const MIN_MEMORY: usize = 16 << 10;
/// Offsets into strings have 31 bits.
const MAX_MEMORY: usize = 3 << 29;

/// Receives an operator's output.
pub type Sink<'a> = dyn FnMut(&RecordBatch) -> Result<(), TaskError> + 'a;

/// A memory budget, a folder for spills, and a way to show that long work has not hung.
#[derive(Clone)]
pub struct Workspace<'a> {
    memory: usize,
    shared: Rc<Shared<'a>>,
}

struct Shared<'a> {
    temp_dir: PathBuf,
    report_progress: Box<dyn Fn() + 'a>,
    spilled_bytes: Cell<u64>,
}

impl<'a> Workspace<'a> {
    pub fn new(memory: usize, temp_dir: &Path, report_progress: impl Fn() + 'a) -> Self {
        let shared = Shared {
            temp_dir: temp_dir.into(),
            report_progress: Box::new(report_progress),
            spilled_bytes: Cell::new(0),
        };
        Self { memory: 0, shared: Rc::new(shared) }.with_memory(memory)
    }

    /// The same folder and counters, with another budget.
    pub fn with_memory(&self, memory: usize) -> Self {
        let memory = memory.clamp(MIN_MEMORY, MAX_MEMORY);
        Self { memory, shared: self.shared.clone() }
    }

    pub fn memory(&self) -> usize {
        self.memory
    }

    /// The limit on what passes between operators.
    pub fn batch_limit(&self) -> SizeLimit {
        SizeLimit { rows: MAX_BATCH_ROWS, bytes: (self.memory / MIN_BATCHES).min(MAX_BATCH_BYTES) }
    }

    /// The limit on what is written to disk at once. Its reader has room for a word for each row.
    pub fn block_limit(&self) -> SizeLimit {
        let bytes = (self.memory / MIN_BATCHES).min(MAX_BLOCK_BYTES);
        SizeLimit { rows: bytes / size_of::<u64>(), bytes }
    }

    pub fn report_progress(&self) {
        (self.shared.report_progress)();
    }

    /// What this workspace and its clones have written to disk.
    pub fn spilled_bytes(&self) -> u64 {
        self.shared.spilled_bytes.get()
    }

    pub(crate) fn temp_dir(&self) -> &Path {
        &self.shared.temp_dir
    }

    pub(crate) fn count_spill(&self, bytes: usize) {
        self.shared.spilled_bytes.update(|spilled| spilled + bytes as u64);
        self.report_progress();
    }
}
