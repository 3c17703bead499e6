//! A whole cluster in one thread, on virtual time, with everything that can go wrong drawn from a seed.
//!
//! Each worker is the real [`tidewater_control::ControlPlane`], and so the real consensus and scheduling.
//! Around it are models of what the worker's process would give it:
//!
//! - `world`, `machine` and `network` are the machines, their disks and the wires;
//! - `marker` is what a machine's memory knows of its log, and checks that no old disk is taken for current;
//! - `engine` runs attempts on runs with true contents, and keeps files;
//! - `clients` submit, retry, cancel, upload, read and drop;
//! - `faults` crash, pause, cut off, wipe and corrupt, and `poison` makes tasks crash their workers;
//! - `slow` slows down processors, disks and links, and measures each worker's load;
//! - `history` holds what clients were told against the promises, and `driver` plays one run from the
//!   founding to a last inspection of every disk.
//!
//! A check never takes the cluster's word for what it can work out itself. Results are compared with
//! a reference, and copies are counted on the disks.
//!
//! Left out: the real engine, store and sockets, and memory. Tests with real processes cover those.

mod clients;
mod engine;
mod executor;
mod faults;
mod history;
mod machine;
mod marker;
mod network;
mod poison;
mod scenario;
mod slow;
mod driver;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

pub use poison::Poison;
pub use scenario::{InjectedBug, Rollback, Scenario, FaultProfile};
pub use slow::SlowResources;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Invariant {
    /// What is published is what the reference gives, whole.
    Exact,
    /// What was confirmed stays confirmed, on two machines, and readers see the latest of it.
    Saved,
    /// A job runs and is published at most once, and has one outcome.
    AtMostOnce,
    /// Everything ends in bounded time, and a job fails only for a cause.
    Ends,
    /// Nothing is left on a disk that nothing needs.
    NoLeaks,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{invariant:?} was broken at {at:.3?}: {detail}")]
pub struct Violation {
    pub invariant: Invariant,
    pub at: Duration,
    pub detail: String,
}

/// What happened in a run that broke no promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SimulationSummary {
    pub virtual_time: Duration,
    /// A hash of every message between workers, and when it was sent.
    pub fingerprint: u64,
    /// How often each kind of fault and outcome came up.
    pub counts: BTreeMap<&'static str, u64>,
}

pub fn run(scenario: Scenario) -> Result<SimulationSummary, Violation> {
    executor::Sim::run(world::World::new(scenario), driver::run_scenario)
}
