//! Measures how long this process keeps its disk busy, and how many bytes it transfers in that time.
//!
//! A child process keeps its counters in shared memory. Its parent can therefore read them at any time, even while
//! every thread of the child is blocked on the disk.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;

use crate::SharedMemory;

/// The counters take this many bytes at the start of a shared mapping.
pub const DISK_METER_BYTES: usize = crate::ALIGN;

/// A disk with a limit on IOPS transfers few bytes in small operations, and must not look slow for that reason. So
/// each operation counts as this many extra bytes. A cloud volume of 125 MiB/s and 3,000 IOPS has a ratio of 43
/// KiB.
const OPERATION_COST_BYTES: u64 = 32 << 10;

static PRIVATE: Counters =
    Counters { bytes: AtomicU64::new(0), busy_ns: AtomicU64::new(0), busy_since_ns: AtomicU64::new(0) };
static SHARED: OnceLock<SharedMemory> = OnceLock::new();
static IN_FLIGHT: Mutex<u32> = Mutex::new(0);

#[repr(C)]
struct Counters {
    bytes: AtomicU64,
    busy_ns: AtomicU64,
    /// Zero while nothing is in flight.
    busy_since_ns: AtomicU64,
}

/// Totals since a process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskStats {
    /// The bytes transferred, plus a fixed cost for each operation.
    pub bytes: u64,
    /// The time for which at least one read or write was in flight.
    pub busy: Duration,
}

impl DiskStats {
    pub fn current() -> Self {
        own_counters().read()
    }

    /// Returns the totals of the process that passed this memory to [`DiskStats::publish_in`].
    pub fn published_in(memory: &SharedMemory) -> Self {
        counters_in(memory).read()
    }

    /// Keeps this process's counters in the first [`DISK_METER_BYTES`] of `memory`, which must have no other
    /// use. Call it once, before any file is read or written.
    pub fn publish_in(memory: SharedMemory) {
        assert!(SHARED.set(memory).is_ok(), "a process publishes its disk use once");
    }
}

impl Counters {
    /// The loads are not one snapshot, so a total can be short by an operation that ends meanwhile.
    fn read(&self) -> DiskStats {
        let ended_ns = self.busy_ns.load(Relaxed);
        let since_ns = self.busy_since_ns.load(Relaxed);
        let ongoing_ns = if since_ns == 0 { 0 } else { monotonic_ns().saturating_sub(since_ns) };
        DiskStats {
            bytes: self.bytes.load(Relaxed),
            busy: Duration::from_nanos(ended_ns.saturating_add(ongoing_ns)),
        }
    }
}

/// Runs an operation that reads or writes this many bytes, and counts it.
pub(crate) fn metered<T>(bytes: usize, operation: impl FnOnce() -> T) -> T {
    let outcome = while_busy(operation);
    own_counters().bytes.fetch_add(bytes as u64 + OPERATION_COST_BYTES, Relaxed);
    outcome
}

/// Counts only the time of an operation, so that a disk which hangs in it shows as busy.
pub(crate) fn while_busy<T>(operation: impl FnOnce() -> T) -> T {
    let counters = own_counters();
    {
        let mut in_flight = IN_FLIGHT.lock().unwrap_or_else(PoisonError::into_inner);
        *in_flight += 1;
        if *in_flight == 1 {
            counters.busy_since_ns.store(monotonic_ns(), Relaxed);
        }
    }
    let outcome = operation();
    let mut in_flight = IN_FLIGHT.lock().unwrap_or_else(PoisonError::into_inner);
    *in_flight -= 1;
    if *in_flight == 0 {
        let since_ns = counters.busy_since_ns.swap(0, Relaxed);
        counters.busy_ns.fetch_add(monotonic_ns().saturating_sub(since_ns), Relaxed);
    }
    outcome
}

fn own_counters() -> &'static Counters {
    SHARED.get().map_or(&PRIVATE, counters_in)
}

fn counters_in(memory: &SharedMemory) -> &Counters {
    assert!(memory.size() >= DISK_METER_BYTES);
    // SAFETY: the mapping is page-aligned, large enough and alive for the borrow. Any bits are valid
    // counters, and both processes use these bytes only through atomics.
    unsafe { &*memory.as_ptr().cast::<Counters>() }
}

/// Unlike an `Instant`, this can be compared between processes.
fn monotonic_ns() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call is given a pointer to a live `timespec`, and this clock always exists.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operation_counts_as_busy_time_before_it_ends() {
        let wait = Duration::from_millis(20);
        let before = DiskStats::current();
        metered(1 << 40, || {
            std::thread::sleep(wait);
            assert!(DiskStats::current().busy >= before.busy + wait);
        });
        assert!(DiskStats::current().bytes >= before.bytes + (1 << 40));
    }
}
