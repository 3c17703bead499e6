//! Measures the processor and disk usage of a worker and its executors together.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_sys::{DiskStats, SharedMemory, process};

/// Either the totals of one process, or the increase of several processes' totals over an interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResourceUsage {
    pub cpu_time: Duration,
    /// The time for which tasks ran or waited for a core.
    pub runnable_time: Duration,
    /// Each process's busy time counts, even where they overlap.
    pub disk: DiskStats,
}

#[derive(Default)]
pub struct UsageMonitor {
    worker: Mutex<ResourceUsage>,
    /// Each executor's totals at the last measurement, by process id.
    executors: Mutex<BTreeMap<u32, (SharedMemory, ResourceUsage)>>,
}

/// An executor is measured until this is dropped. What it did since the last measurement is then left out.
pub struct Registration {
    monitor: Arc<UsageMonitor>,
    pid: u32,
}

impl UsageMonitor {
    pub fn register(self: &Arc<Self>, pid: u32, shared: SharedMemory) -> Registration {
        self.executors.lock().insert(pid, (shared, ResourceUsage::default()));
        Registration { monitor: self.clone(), pid }
    }

    /// The usage since the last call.
    pub fn take(&self) -> ResourceUsage {
        let mut sum = ResourceUsage::default();
        let worker = ResourceUsage {
            cpu_time: process::cpu_time(std::process::id()).unwrap_or_default(),
            runnable_time: Duration::ZERO,
            disk: DiskStats::current(),
        };
        sum.add_growth(&mut self.worker.lock(), worker);
        for (&pid, (shared, earlier)) in self.executors.lock().iter_mut() {
            let executor = ResourceUsage {
                cpu_time: process::cpu_time(pid).unwrap_or_default(),
                runnable_time: process::runnable_time(pid).unwrap_or_default(),
                disk: DiskStats::published_in(shared),
            };
            sum.add_growth(earlier, executor);
        }
        sum
    }
}

impl ResourceUsage {
    /// A faulty executor may have written anything to its counters, so no sum may overflow.
    fn add_growth(&mut self, earlier: &mut Self, now: Self) {
        self.cpu_time += now.cpu_time.saturating_sub(earlier.cpu_time);
        self.runnable_time += now.runnable_time.saturating_sub(earlier.runnable_time);
        self.disk.busy += now.disk.busy.saturating_sub(earlier.disk.busy);
        self.disk.bytes = self.disk.bytes.saturating_add(now.disk.bytes.saturating_sub(earlier.disk.bytes));
        *earlier = now;
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.monitor.executors.lock().remove(&self.pid);
    }
}
