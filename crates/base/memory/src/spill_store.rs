//! The memory that a worker needs for a spill store.

use tidewater_types::{ByteCount, Failure};

use crate::worker::WorkerBudget;

#[derive(Clone, Copy, Debug)]
pub struct SpillStoreBudget {
    /// The size of the objects that the worker writes, and how many it may be filling or sending at once.
    pub part_bytes: usize,
    pub parts: usize,
    /// How much of the runs' memory may be borrowed for reading ahead.
    pub max_read_ahead: usize,
    /// The most free disk that runs leave to the tasks' own spills and to results.
    pub max_kept_disk: u64,
}

impl SpillStoreBudget {
    const MIN_CAP: ByteCount = ByteCount::mib(128);
    /// The code and the certificates of the client, its threads, and the buffers of the runs that are being saved or opened.
    const CLIENT_BYTES: u64 = 10 << 20;

    /// Returns this budget, and what is left of the worker's.
    pub fn take_from(worker: WorkerBudget, cap: ByteCount) -> Result<(Self, WorkerBudget), Failure> {
        if cap < Self::MIN_CAP {
            return Err(Failure::invalid(format!(
                "--spill-store needs a --memory of at least {}",
                Self::MIN_CAP
            )));
        }
        let part_bytes = (cap.0 >> 27).clamp(1, 8) << 20;
        let parts = (cap.0 / 32 / part_bytes).clamp(4, 16);
        // Each buffer for serving may wait for responses, which arrive in buffers of their own.
        let worker = worker.take_from_runs(Self::CLIENT_BYTES + parts * part_bytes + worker.serving.0);
        let budget = Self {
            part_bytes: part_bytes as usize,
            parts: parts as usize,
            max_read_ahead: worker.runs.as_usize() / 2,
            max_kept_disk: 4 * cap.0,
        };
        Ok((budget, worker))
    }
}
