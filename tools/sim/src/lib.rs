//! A deterministic simulator of a whole cluster, in the manner of FoundationDB's and TigerBeetle's. It runs
//! in one thread on virtual time, and draws every fault from a seed.
//!
//! Each worker runs the real [`tidewater_control::ControlPlane`], and so the real consensus and scheduler.
//! The rest of the worker's process and its environment are models:
//!
//! - `machine` and `network` model the machines and their links. `world` runs the processes on them.
//! - `marker` models the restart marker.
//! - `engine` runs attempts on runs with checkable contents, and stores files.
//! - `clients` submit, retry, cancel, upload, read and drop. `inserts` adds clients that insert and compact,
//!   `queries` those that run small queries, and `requests` those that retry exports and changes to lake tables.
//! - `faults` crashes, pauses, partitions, wipes and corrupts, and `poison` makes tasks crash their workers.
//! - `elastic` replaces elastic workers, with and without notice, and loses any share of them at once.
//! - `slow` slows down processors, disks and links, and `meters` derives each worker's load from its attempts.
//! - `history` records what clients were told, and `checks` holds that against the invariants.
//! - `recorder` keeps the trace, the counts and the first violation.
//! - `driver` runs one scenario, from the start of the cluster to a last inspection of every disk.
//!
//! The checks do not rely on the cluster's own reports. They compare results with a reference, and count
//! replicas on the disks.
//!
//! The real engine, storage, sockets and memory limits are not simulated. Tests with real processes cover
//! those.

#![cfg(feature = "slow-tests")]

mod checks;
mod clients;
mod destinations;
mod driver;
mod elastic;
mod engine;
mod event;
mod executor;
mod fault_state;
mod faults;
mod history;
mod inserts;
mod machine;
mod marker;
mod member_turnover;
mod meters;
mod network;
mod poison;
mod queries;
mod random_stages;
mod recorder;
mod requests;
mod scenario;
mod slow;
mod spill_store;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

pub use scenario::{ElasticFaults, FaultProfile, InjectedBug, Poison, Rollback, Scenario, SlowResources};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Invariant {
    /// A published result is complete, and equal to the reference.
    Exact,
    /// A confirmed result stays on two machines, and readers see the latest one.
    Saved,
    /// A job runs and is published at most once, and has one outcome.
    AtMostOnce,
    /// Everything ends in bounded time, and a job fails only when a fault explains it.
    Ends,
    /// No disk keeps data that nothing needs.
    NoLeaks,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{invariant:?} was broken at {at:.3?}: {detail}")]
pub struct Violation {
    pub invariant: Invariant,
    pub at: Duration,
    pub detail: String,
}

/// What happened in a run that violated no invariant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SimulationSummary {
    pub virtual_time: Duration,
    /// A hash of every message between workers, and when it was sent.
    pub fingerprint: u64,
    /// How often each kind of fault and outcome occurred.
    pub counts: BTreeMap<&'static str, u64>,
}

pub fn run(scenario: Scenario) -> Result<SimulationSummary, Violation> {
    executor::Sim::run(world::World::new(scenario), engine::run_operation, driver::run_scenario)
}
