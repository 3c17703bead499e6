//! The temporary file for downloaded blocks that do not fit in memory.
//!
//! Each page is verified against a checksum in memory. A mismatch fails the attempt, and the task is retried.

use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewater_sys::{ALIGN, BlockChecksums, DirectFile, PageBuffer, align_down, align_up};
use tidewater_types::TaskError;

use super::window::BLOCK_BYTES;
use crate::ScanMemory;

/// The file is created when the first block is written.
pub(super) struct SpillFile {
    folder: Arc<Path>,
    may_use_page_cache: bool,
    file: OnceLock<Result<DirectFile, TaskError>>,
    checksums: BlockChecksums,
    slots: Mutex<Slots>,
}

#[derive(Default)]
struct Slots {
    free: Vec<u64>,
    file_size: u64,
}

/// Its slot of the file is reused once this is dropped.
pub(super) struct SpilledBlock {
    file: Arc<SpillFile>,
    slot: u64,
    checksums: Vec<u64>,
}

impl SpillFile {
    pub fn new(budget: &ScanMemory) -> Arc<Self> {
        Arc::new(Self {
            folder: budget.spill_dir.clone(),
            may_use_page_cache: budget.may_use_page_cache(),
            file: OnceLock::new(),
            checksums: BlockChecksums::for_new_file(),
            slots: Mutex::default(),
        })
    }

    fn file(&self) -> Result<&DirectFile, TaskError> {
        let create = || DirectFile::reopen(tempfile::tempfile_in(&self.folder)?, self.may_use_page_cache);
        self.file.get_or_init(|| create().map_err(disk_error)).as_ref().map_err(Clone::clone)
    }

    pub fn write(self: &Arc<Self>, pages: &PageBuffer) -> Result<SpilledBlock, TaskError> {
        let slot = self.slots.lock().take();
        let checksum = |(at, page)| self.checksums.compute(at, page);
        let checksums = (slot..).step_by(ALIGN).zip(pages.chunks(ALIGN)).map(checksum).collect();
        self.file()?.write_temporary(slot, pages).map_err(disk_error)?;
        Ok(SpilledBlock { file: self.clone(), slot, checksums })
    }
}

impl Slots {
    fn take(&mut self) -> u64 {
        let slot = self.free.pop().unwrap_or(self.file_size);
        self.file_size = self.file_size.max(slot + BLOCK_BYTES);
        slot
    }
}

impl SpilledBlock {
    /// Fills `out` from this offset within the block.
    pub fn read(&self, offset: usize, out: &mut [u8]) -> Result<(), TaskError> {
        let bytes = self.slot + offset as u64..self.slot + (offset + out.len()) as u64;
        let pages = align_down(bytes.start)..align_up(bytes.end);
        let mut buffer = PageBuffer::new(DirectFile::buffer_len_for(&pages));
        self.file.file()?.read(pages.clone(), &mut buffer).map_err(disk_error)?;
        for (at, page) in pages.step_by(ALIGN).zip(buffer.chunks(ALIGN)) {
            let expected = self.checksums[(at - self.slot) as usize / ALIGN];
            self.file.checksums.verify(at, page, expected).map_err(disk_error)?;
        }
        out.copy_from_slice(&buffer[DirectFile::position_in_buffer(&bytes)]);
        Ok(())
    }
}

impl Drop for SpilledBlock {
    fn drop(&mut self) {
        self.file.slots.lock().free.push(self.slot);
    }
}

fn disk_error(error: io::Error) -> TaskError {
    TaskError::Local(format!("cannot keep input from S3 on this machine's disk: {error}"))
}
