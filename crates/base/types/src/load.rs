//! A worker's load measurements, and the leader's finding that one of its resources is slow.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::WorkerId;

/// A worker's measurements over one window of about half a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerLoad {
    /// Counts as busy while the whole process is paused. The rate is the processor's rate, scaled by the share of
    /// time for which the process was not paused.
    pub pauses: Utilization,
    /// Counts as busy while a task runs or waits for a core. The unit is one step of a fixed calculation, per slot.
    pub processor: Utilization,
    /// Counts as busy while a read or a write is in flight. The unit is a byte, and each operation adds a fixed
    /// cost.
    pub disk: Utilization,
    /// Counts as busy while requests to several peers are in flight and none of those peers lags. The unit is a
    /// byte.
    pub inbound: Utilization,
    pub sent_bytes_per_second: u64,
    /// The peer that this worker's fetches waited for during most of the window, if there was one.
    pub awaited_peer: Option<WorkerId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Utilization {
    pub busy_percent: u8,
    /// Units of work per second of busy time. It is `None` if the resource was used too little to measure.
    pub rate: Option<u64>,
    /// Units of work per second of the whole window.
    pub throughput: u64,
}

/// A resource of a machine, under the name that operators see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Processor,
    Disk,
    Link,
}

impl fmt::Display for Resource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Processor => "processor",
            Self::Disk => "disk",
            Self::Link => "link",
        })
    }
}

/// A metric by which the leader compares workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadMetric {
    Pauses,
    Processor,
    Disk,
    Outbound,
    Inbound,
}

impl LoadMetric {
    /// All metrics in the order of diagnosis. Pauses come first, because a paused worker looks slow by every
    /// metric.
    pub const ALL: [Self; 5] = [Self::Pauses, Self::Processor, Self::Disk, Self::Outbound, Self::Inbound];

    pub fn resource(self) -> Resource {
        match self {
            Self::Pauses | Self::Processor => Resource::Processor,
            Self::Disk => Resource::Disk,
            Self::Inbound | Self::Outbound => Resource::Link,
        }
    }

    pub fn usage_in(self, load: &WorkerLoad) -> Utilization {
        match self {
            Self::Pauses => load.pauses,
            Self::Processor => load.processor,
            Self::Disk => load.disk,
            Self::Inbound => load.inbound,
            // A sender cannot tell how busy its link is, because the kernel's buffers hide that.
            Self::Outbound => {
                Utilization { throughput: load.sent_bytes_per_second, ..Utilization::default() }
            }
        }
    }
}

/// A command to saturate one resource for one window, and to report the worker's total throughput in that window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceProbe {
    pub metric: LoadMetric,
    /// The probe need not exceed this rate, because reaching it already shows that the resource is healthy.
    pub max_rate: u64,
    /// The workers to exchange data with, if the link is probed.
    pub peers: Vec<WorkerId>,
}

/// The leader's finding that a worker is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowdown {
    pub metric: LoadMetric,
    /// The worker's rate and its peers' rate at the time of the finding.
    pub rate: u64,
    pub peer_rate: u64,
    /// A conservative estimate of how fast the worker's runs can be fetched.
    pub serving_bytes_per_second: u64,
}

impl Slowdown {
    /// Returns the worker's rate as a fraction of its peers' rate.
    pub fn relative_rate(&self) -> f64 {
        self.rate as f64 / self.peer_rate.max(1) as f64
    }
}
