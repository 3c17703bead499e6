//! Injects faults into real processes under load, and checks what clients saw against each promise. The
//! design follows Jepsen.
//!
//! The audit sees the system only from outside: through the `tidewater` command, a Flight SQL client,
//! `/proc`, and the names of the files on its disks. It links no crate of the engine. Its three parts share
//! only the [`history`]:
//!
//! - The [`workload`] is a set of clients, which need only a cluster's addresses.
//! - The [`nemesis`] injects seeded faults into a [`testbed`] of machines that are emulated on this one.
//! - [`check`] reads a history from any source, and lists the promises that were broken.
//!
//! A [`trial`] combines the three. A seed fixes the choices but not the timing, so a trial cannot be
//! replayed. The simulator provides deterministic replay.

pub mod check;
pub mod history;
pub mod launcher;
pub mod nemesis;
pub mod process_tree;
pub mod testbed;
pub mod trial;
pub mod workload;

use std::time::{Duration, Instant};

/// Waits until `condition` is true, and returns whether that happened within `bound`.
pub(crate) fn wait_until(bound: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !condition() {
        if began.elapsed() > bound {
            return false;
        }
        std::thread::sleep(
            (began.elapsed() / 20).clamp(Duration::from_millis(1), Duration::from_millis(200)),
        );
    }
    true
}
