//! What a job knows of the free space on one worker's disk.

use tidewater_types::{ByteCount, WorkerId};

/// Every job has one for each worker, so it does without `Option`s, which would add half to its size.
#[derive(Debug, Default)]
pub struct Disk {
    /// As of the worker's latest request for a task.
    free: ByteCount,
    is_measured: bool,
    /// The size of the runs that it has made since that figure last changed. It is measured only about once a second.
    written: ByteCount,
    /// How many other workers have the same disk.
    neighbours: u32,
    /// The id of the first of all those workers, if there are several.
    shared_as: u64,
}

impl Disk {
    pub fn set_free(&mut self, bytes: ByteCount) {
        if self.free() != Some(bytes) {
            (self.free, self.is_measured) = (bytes, true);
            self.written = ByteCount(0);
        }
    }

    pub fn set_workers(&mut self, all: &[WorkerId]) {
        self.neighbours = all.len() as u32 - 1;
        self.shared_as = all[0].0;
    }

    pub fn is_shared_with(&self, other: &Self) -> bool {
        self.neighbours > 0 && other.neighbours > 0 && self.shared_as == other.shared_as
    }

    pub fn record_run(&mut self, bytes: ByteCount) {
        self.written = ByteCount(self.written.0.saturating_add(bytes.0));
    }

    /// Returns the free space that the worker last reported for the whole disk.
    pub fn free(&self) -> Option<ByteCount> {
        self.is_measured.then_some(self.free)
    }

    /// Returns about how many bytes the worker can still write, if its neighbours write as many.
    pub fn room(&self) -> Option<u64> {
        Some((self.free()?.0 / u64::from(self.neighbours + 1)).saturating_sub(self.written.0))
    }
}
