//! How hard a worker's resources work, and the leader's verdict that one of them is slow.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::WorkerId;

/// A worker's measurements over one window of about half a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerLoad {
    /// Busy while the whole process is not run at all. Its rate is the processor's, scaled by the time awake.
    pub pauses: Utilization,
    /// Busy while a task runs or waits for a core. Its unit is a step of a fixed calculation, for each slot.
    pub processor: Utilization,
    /// Busy while a read or a write is in flight. Its unit is a byte, and each operation adds a fixed cost.
    pub disk: Utilization,
    /// Busy while requests to several peers are in flight and none of those peers lags. Its unit is a byte.
    pub inbound: Utilization,
    pub sent_bytes_per_second: u64,
    /// The peer that kept this worker's fetches waiting for most of the window, if one did.
    pub awaited_peer: Option<WorkerId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Utilization {
    pub busy_percent: u8,
    /// Units for each second of being busy. None if the resource was used too little to tell.
    pub rate: Option<u64>,
    /// Units for each second of the window.
    pub throughput: u64,
}

/// A resource of a machine, as it is named to operators.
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

/// What workers are compared by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadMetric {
    Pauses,
    Processor,
    Disk,
    Outbound,
    Inbound,
}

impl LoadMetric {
    /// A worker that is paused also looks slow in every other way, so the order is that of the diagnosis.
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
            Self::Outbound => Utilization { throughput: load.sent_bytes_per_second, ..Utilization::default() },
        }
    }
}

/// An order to saturate a resource for a window, and to report the worker's whole throughput meanwhile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceProbe {
    pub metric: LoadMetric,
    /// A higher rate would prove nothing more, so the probe need not load the resource any further.
    pub max_rate: u64,
    /// The other ends, for a probe of the link.
    pub peers: Vec<WorkerId>,
}

/// The verdict on a slow worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowdown {
    pub metric: LoadMetric,
    /// Its rate and its peers' rate at the time of the verdict.
    pub rate: u64,
    pub peer_rate: u64,
    /// A cautious estimate of how fast its runs can be fetched.
    pub serving_bytes_per_second: u64,
}

impl Slowdown {
    /// Its rate as a share of its peers' rate.
    pub fn relative_rate(&self) -> f64 {
        self.rate as f64 / self.peer_rate.max(1) as f64
    }
}
