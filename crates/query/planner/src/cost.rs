//! The cost model, which chooses between plans and gives `EXPLAIN` its estimate.
//!
//! It is a roofline model. Each piece of work is a [`Load`] on the cores, the links and the disks. Work that
//! runs at the same time is added up, and takes about as long as its busiest resource needs. The limits of links
//! and disks are stated by the operator, and nothing is measured at run time, so a query's plan does not depend
//! on what else the cluster is doing. journal/cost-model.md says how the constants were fitted, and gives the errors.

use std::ops::{Add, Mul};

use serde::{Deserialize, Serialize};
use tidewater_types::{ByteCount, IoLimits};

/// The time for one core to decode one value of the input, and to decompress one of its bytes.
const DECODE_VALUE_S: f64 = 4e-9;
const DECODE_BYTE_S: f64 = 1.2e-9;
/// The time to hash a record and encode it into its bucket, and the time to decode it.
const ENCODE_RECORD_S: f64 = 20e-9;
const DECODE_RECORD_S: f64 = 15e-9;
/// The time that encoding or decoding adds for each byte of a record.
const RECORD_BYTE_S: f64 = 1e-9;
/// What a compact shuffle adds to the time of each row: to add its measures at the map, and to sort and pack it for a run.
const MEASURE_ROW_S: f64 = 6e-9;
const PACK_ROW_S: f64 = 12e-9;
/// The time for a merge to unpack such a row. A reducer saves about as much as that takes, by only counting.
const UNPACK_ROW_S: f64 = 10e-9;
/// What each of its blocks costs at both ends together, however few rows it has.
const PACK_BLOCK_S: f64 = 5e-6;
/// The time to add a record to its group.
const AGGREGATE_S: f64 = 20e-9;
/// The time to encode, write and replicate one byte of the result.
const RESULT_BYTE_S: f64 = 15e-9;
const DISK_BYTE_S: f64 = 0.4e-9;
const DISK_OPERATION_S: f64 = 25e-6;
/// A long read or write reaches the disk as operations of about this size.
const BYTES_PER_DISK_OPERATION: f64 = (256 << 10) as f64;

/// A link that limits a phase is busy for about this share of it.
const LINK_UTILIZATION: f64 = 0.75;

/// One core sends or receives about this many bytes of runs in a second, with the rest of its stage's work.
const CORE_BYTES_PER_S: f64 = 200e6;

/// The processor time that the network takes, at both ends together.
struct NetworkCost {
    byte_s: f64,
    request_s: f64,
}

/// These are fitted to virtual machines whose network runs on their own cores. A real network card costs less.
const BETWEEN_HOSTS: NetworkCost = NetworkCost { byte_s: 7.5e-9, request_s: 2e-3 };
const LOOPBACK: NetworkCost = NetworkCost { byte_s: 1e-9, request_s: 0.3e-3 };

/// The planner's expectation for a whole job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CostEstimate {
    pub seconds: f64,
    /// Shuffle data that crosses the network.
    pub network_bytes: u64,
    /// Everything that is written to the workers' disks, other than the result.
    pub spilled_bytes: u64,
}

/// The demand of some work on each resource, summed over the cluster.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub cpu_s: f64,
    pub network_bytes: f64,
    pub read_bytes: f64,
    /// The part of `read_bytes` that is input in S3.
    pub downloaded_bytes: f64,
    pub written_bytes: f64,
    pub disk_operations: f64,
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            cpu_s: self.cpu_s + other.cpu_s,
            network_bytes: self.network_bytes + other.network_bytes,
            read_bytes: self.read_bytes + other.read_bytes,
            downloaded_bytes: self.downloaded_bytes + other.downloaded_bytes,
            written_bytes: self.written_bytes + other.written_bytes,
            disk_operations: self.disk_operations + other.disk_operations,
        }
    }
}

impl Mul<f64> for Load {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self {
            cpu_s: self.cpu_s * factor,
            network_bytes: self.network_bytes * factor,
            read_bytes: self.read_bytes * factor,
            downloaded_bytes: self.downloaded_bytes * factor,
            written_bytes: self.written_bytes * factor,
            disk_operations: self.disk_operations * factor,
        }
    }
}

impl Load {
    pub fn cpu(cpu_s: f64) -> Self {
        Self { cpu_s, ..Self::default() }
    }

    /// The load of reading and decoding the input. Input in S3 or on a shared mount is costed as a local read.
    pub fn scan(values: f64, bytes: f64) -> Self {
        Self::cpu(values * DECODE_VALUE_S + bytes * DECODE_BYTE_S) + Self::disk_read(bytes, 0.0)
    }

    /// Moves downloads from the disks to the links, and allows for the time that links are idle. Only the job's estimate uses
    /// this, because the plans that it would choose have not been timed. See journal/cost-model.md.
    pub fn for_estimate(self) -> Self {
        Self {
            network_bytes: (self.network_bytes + self.downloaded_bytes) / LINK_UTILIZATION,
            read_bytes: self.read_bytes - self.downloaded_bytes,
            downloaded_bytes: 0.0,
            disk_operations: self.disk_operations - self.downloaded_bytes / BYTES_PER_DISK_OPERATION,
            ..self
        }
    }

    pub fn encode(records: f64, bytes: f64) -> Self {
        Self::cpu(records * ENCODE_RECORD_S + bytes * RECORD_BYTE_S)
    }

    pub fn decode(records: f64, bytes: f64) -> Self {
        Self::cpu(records * DECODE_RECORD_S + bytes * RECORD_BYTE_S)
    }

    pub fn add_common_measures(rows: f64) -> Self {
        Self::cpu(rows * MEASURE_ROW_S)
    }

    pub fn pack(rows: f64, blocks: f64) -> Self {
        Self::cpu(rows * PACK_ROW_S + blocks * PACK_BLOCK_S)
    }

    pub fn unpack(rows: f64) -> Self {
        Self::cpu(rows * UNPACK_ROW_S)
    }

    pub fn aggregate(records: f64) -> Self {
        Self::cpu(records * AGGREGATE_S)
    }

    pub fn write_result(bytes: f64) -> Self {
        Self::cpu(bytes * RESULT_BYTE_S)
    }

    pub fn disk_write(bytes: f64) -> Self {
        Self { written_bytes: bytes, ..Self::disk_transfer(bytes, 0.0) }
    }

    /// The load of reading bytes that lie in this many separate places.
    pub fn disk_read(bytes: f64, places: f64) -> Self {
        Self { read_bytes: bytes, ..Self::disk_transfer(bytes, places) }
    }

    fn disk_transfer(bytes: f64, places: f64) -> Self {
        let disk_operations = places.max(bytes / BYTES_PER_DISK_OPERATION);
        Self { disk_operations, ..Self::cpu(bytes * DISK_BYTE_S + disk_operations * DISK_OPERATION_S) }
    }
}

/// The workers that a job is planned for.
#[derive(Clone, Copy, Debug)]
pub struct ClusterModel {
    pub workers: u32,
    pub slots: u32,
    /// The median worker's memory cap.
    pub memory: ByteCount,
    /// The memory that each worker has for keeping runs off its disk.
    pub run_memory: ByteCount,
    pub io_limits: IoLimits,
    pub free_disk: Option<ByteCount>,
    /// How most workers use a spill store.
    pub spill_store: tidewater_types::SpillStoreUse,
    pub shares_one_host: bool,
    /// Merge tasks are made this many times larger than is fastest, so that the job does not have too many.
    pub merge_scale: f64,
}

impl ClusterModel {
    /// Limits the size of a range, if an exchange of this size will probably be read from a spill store. Requests are large only
    /// while a worker's share of all the ranges that are being read fits in its memory for reading ahead.
    pub fn max_range_from_store(self, bytes: f64) -> Option<f64> {
        /// Smaller ranges would cost more in tasks than they save in requests.
        const MIN_RANGE_BYTES: f64 = (8 << 20) as f64;
        /// The workers keep the rest for the tasks' own spills, and later exchanges need room too.
        const USABLE_DISK_SHARE: f64 = 0.6;
        const MAX_RANGES_PER_SLOT: f64 = 128.0;
        let workers = f64::from(self.workers);
        let room = self.free_disk.map_or(0.0, |free| free.0 as f64) * USABLE_DISK_SHARE * workers;
        let is_read_from_store = match self.spill_store {
            tidewater_types::SpillStoreUse::None => false,
            tidewater_types::SpillStoreUse::WhenNeeded => bytes > room,
            tidewater_types::SpillStoreUse::WriteThrough => true,
        };
        // Half of the runs' memory can read ahead, and the readers do not keep in step.
        let in_progress = self.run_memory.0 as f64 / 4.0 * workers;
        let slots = f64::from(self.slots);
        is_read_from_store
            .then(|| (in_progress.max(bytes / MAX_RANGES_PER_SLOT) / slots).max(MIN_RANGE_BYTES))
    }

    /// The load of fetching bytes that are spread evenly over the workers, so that a few of them are local.
    pub fn fetch(self, bytes: f64, requests: f64) -> Load {
        let NetworkCost { byte_s, request_s } = if self.shares_one_host { LOOPBACK } else { BETWEEN_HOSTS };
        let network_bytes = bytes * (1.0 - 1.0 / f64::from(self.workers));
        Load { network_bytes, ..Load::cpu(network_bytes * byte_s + requests * request_s) }
    }

    /// Whether a core can shuffle rows faster than its share of the link or of the disk can carry them. Only limits
    /// that the operator has stated count.
    pub fn is_short_of_bandwidth(self) -> bool {
        let stated = [self.io_limits.link_bytes_per_s, self.io_limits.disk_bytes_per_s].into_iter().flatten();
        let cores_bytes_per_s = CORE_BYTES_PER_S * f64::from(self.slots) / f64::from(self.workers);
        stated.min().is_some_and(|bytes_per_s| (bytes_per_s as f64) < cores_bytes_per_s)
    }

    /// The share of so many bytes of runs that does not fit in memory.
    pub fn spilled_share(self, bytes: f64) -> f64 {
        (1.0 - self.run_memory.0 as f64 * f64::from(self.workers) / bytes.max(1.0)).max(0.0)
    }

    /// The time that a load takes when it is cut into this many tasks.
    ///
    /// Two resources that are equally busy sometimes wait for each other. So their times are combined by a
    /// norm, which is the largest time when one resource dominates, and a seventh more when two are level.
    pub fn seconds(self, load: Load, tasks: f64) -> f64 {
        const NORM: i32 = 5;
        let workers = f64::from(self.workers);
        let cores = load.cpu_s / tasks.clamp(1.0, self.slots.into());
        let links = load.network_bytes / tasks.clamp(1.0, workers) / self.io_limits.link().0 as f64;
        let disks = (load.read_bytes.max(load.written_bytes) / self.io_limits.disk().0 as f64)
            .max(load.disk_operations / self.io_limits.iops() as f64)
            / workers;
        [cores, links, disks].iter().map(|time| time.powi(NORM)).sum::<f64>().powf(1.0 / f64::from(NORM))
    }
}
