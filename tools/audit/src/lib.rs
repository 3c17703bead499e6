//! Faults under load on real processes, and a check of what clients saw against each promise.
//!
//! The system is seen only from outside: through the `tidewater` command, a Flight SQL client, `/proc`,
//! and the names of the files on its disks. No crate of the engine is linked. There are three parts,
//! which share nothing but the [`history`]:
//!
//! - the [`workload`] is a set of clients, which need only a cluster's addresses;
//! - the [`nemesis`] does seeded harm to a [`rig`] of machines made on this one;
//! - [`check`] reads a history, from wherever it came, and lists the promises that were broken.
//!
//! A [`trial`] puts the three together. A seed fixes the choices but not the timing, so it does not
//! replay: that is the simulator's part.

pub mod check;
pub mod process_tree;
pub mod history;
pub mod nemesis;
pub mod testbed;
pub mod trial;
pub mod workload;

use std::time::{Duration, Instant};

/// Waits until `condition`, and says whether that came within `bound`.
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
