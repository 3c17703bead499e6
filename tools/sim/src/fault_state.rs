//! The record of the injected faults, by which the checks decide whether a failure is allowed.

use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub struct FaultState {
    /// How many faults are under way.
    pub active: usize,
    /// The latest time at which one was.
    pub last_active: Option<Duration>,
    /// Set once all faults have ended, after which no job may fail.
    pub are_over: bool,
    /// Set once every job has ended. Lasting faults wait for this.
    pub may_end: bool,
    /// Every fault so far that may have kept a worker from answering a leader.
    pub silences: Vec<Silence>,
    /// How many faults each machine is a victim of.
    pub victims: BTreeMap<usize, u32>,
    /// Whether a fault that loses a disk's state or removes a member is under way. Only one such fault runs
    /// at a time.
    pub is_losing_state: bool,
    /// How many victims have counted towards [`crate::Scenario::max_damaged_disks`].
    pub damaged_disks: usize,
}

pub struct Silence {
    pub silenced: Vec<usize>,
    /// The machines that could not receive from the silenced ones. `None` means all of them.
    pub towards: Option<Vec<usize>>,
    pub ended: Option<Duration>,
}
