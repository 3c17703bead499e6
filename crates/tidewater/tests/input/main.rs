//! Input of every kind, sound and bad, through real workers of 64 MiB.

#[path = "../common/mod.rs"]
mod common;

mod bad;
mod formats;
mod growth;

use std::fs;

use common::Cluster;

const CAP_KIB: u64 = 64 << 10;

/// No worker has died, and none has ever been over its cap as the kernel counts it.
#[track_caller]
fn check_workers(cluster: &Cluster) {
    for worker in cluster.workers() {
        let pid = worker.pid.unwrap_or_else(|| panic!("{worker:?} has died"));
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let peak_kib: u64 = peak.trim().trim_end_matches(" kB").parse().unwrap();
        assert!(peak_kib <= CAP_KIB, "{worker:?} reached {peak_kib} KiB");
    }
}
