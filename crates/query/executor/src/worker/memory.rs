//! Measuring the memory of a worker and its executors together.
//!
//! Private pages are added up. The shared memory and the program's file are mapped by several of the
//! processes, and each of their pages counts once.

use std::collections::BTreeMap;
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_sys::MappedPages;
use tidewater_sys::process::ResidentMemory;
use tidewater_types::ByteCount;

/// Reading a process's page tables takes milliseconds, so two readings are this many times their duration apart.
const PAGE_TABLE_READING_INTERVAL: u32 = 100;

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
    /// By how much the mapped pages exceeded [`MonitorState::min_mapped`] when the page tables were last read. This is
    /// mostly code that only the worker runs.
    unshared_code: u64,
    next_reading: Option<Instant>,
}

impl MonitorState {
    /// The size of the mapped pages, if the process with the most code has all that the others have.
    fn min_mapped(&self, worker: ResidentMemory) -> u64 {
        let shared: u64 = self.executors.values().map(|executor| executor.shared).sum();
        let file = self.executors.values().map(|executor| executor.file).fold(worker.file, u64::max);
        worker.shared.max(shared) + file
    }

    fn total_with(&self, worker: ResidentMemory) -> u64 {
        let processes = || self.executors.values().chain([&worker]);
        let private: u64 = processes().map(|process| process.anonymous).sum();
        let max_mapped: u64 = processes().map(|process| process.shared + process.file).sum();
        private + max_mapped.min(self.min_mapped(worker) + self.unshared_code)
    }

    /// Counts the mapped pages one by one, if that is due. The executors' measurements must be recent.
    fn read_page_tables(&mut self, worker: ResidentMemory) {
        let began = Instant::now();
        if self.executors.is_empty() || self.next_reading.is_some_and(|due| began < due) {
            return;
        }
        let mut pages = MappedPages::default();
        let mut pids = self.executors.keys().copied().chain([std::process::id()]);
        if pids.try_for_each(|pid| pages.add(pid)).is_ok() {
            self.unshared_code = pages.bytes().saturating_sub(self.min_mapped(worker));
        }
        self.next_reading = Some(began + began.elapsed() * PAGE_TABLE_READING_INTERVAL);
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
        state.read_page_tables(worker);
        let now = state.total_with(worker);
        state.peak = state.peak.max(now).max(worker.peak);
        MemoryUsage { now: ByteCount(now), peak: ByteCount(state.peak) }
    }
}
