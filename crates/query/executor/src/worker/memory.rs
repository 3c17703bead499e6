//! Measuring the memory of a worker and its executors together.
//!
//! Private pages are added up. The shared memory and the program's file are mapped by several of the
//! processes, and count once.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidewater_sys::process::ResidentMemory;
use tidewater_types::ByteCount;

#[derive(Clone, Copy, Debug)]
pub struct MemoryUsage {
    pub now: ByteCount,
    pub peak: ByteCount,
}

#[derive(Default)]
pub struct MemoryMonitor(Mutex<MonitorState>);

#[derive(Default)]
struct MonitorState {
    /// Each executor's latest measurement, by process id.
    executors: BTreeMap<u32, ResidentMemory>,
    peak: u64,
}

impl MonitorState {
    fn total_with(&self, worker: ResidentMemory) -> u64 {
        let executors = || self.executors.values();
        let private: u64 = executors().map(|executor| executor.anonymous).sum();
        let shared: u64 = executors().map(|executor| executor.shared).sum();
        let file = executors().map(|executor| executor.file).fold(worker.file, u64::max);
        worker.anonymous + private + worker.shared.max(shared) + file
    }
}

impl MemoryMonitor {
    pub fn add(&self, pid: u32) {
        self.0.lock().executors.insert(pid, ResidentMemory::default());
    }

    pub fn remove(&self, pid: u32) {
        self.0.lock().executors.remove(&pid);
    }

    /// Samples miss short peaks, so the kernel's high-water mark for an executor is used too. Call this when
    /// its attempt ends: if the mark rose during the attempt, the rest of the worker was then about as it is now.
    pub fn record_peak_of(&self, pid: u32) {
        let worker = ResidentMemory::of(std::process::id());
        let executor = ResidentMemory::of(pid);
        let mut state = self.0.lock();
        let earlier = state.executors.insert(pid, executor).unwrap_or_default();
        if executor.peak > earlier.peak {
            let released = executor.peak.saturating_sub(executor.total());
            state.peak = state.peak.max(state.total_with(worker) + released);
        }
    }

    pub fn measure(&self) -> MemoryUsage {
        let worker = ResidentMemory::of(std::process::id());
        let pids: Vec<u32> = self.0.lock().executors.keys().copied().collect();
        let measured: Vec<_> = pids.into_iter().map(|pid| (pid, ResidentMemory::of(pid))).collect();
        let mut state = self.0.lock();
        for (pid, resident) in measured {
            // Keep the old high-water mark, for `record_peak_of` to compare with.
            state
                .executors
                .entry(pid)
                .and_modify(|known| *known = ResidentMemory { peak: known.peak, ..resident });
        }
        let now = state.total_with(worker);
        state.peak = state.peak.max(now).max(worker.peak);
        MemoryUsage { now: ByteCount(now), peak: ByteCount(state.peak) }
    }
}
