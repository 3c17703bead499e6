//! The history: what clients sent and received, and which faults were injected. Each event is one line of
//! JSON.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// Milliseconds of Unix time. All the times in a history come from one machine's clock.
pub type Millis = u64;

pub fn now() -> Millis {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as Millis)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryEvent {
    Call(Box<RecordedCall>),
    /// A fault has just been injected into the workers with these addresses.
    Fault {
        at: Millis,
        fault: Fault,
        workers: Vec<String>,
    },
    /// Every fault is about to be undone.
    Healing {
        at: Millis,
    },
    /// Every worker is up again.
    Recovered {
        at: Millis,
    },
    Observed {
        at: Millis,
        observation: Observation,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Kill,
    Pause,
    /// The worker is killed, and loses whatever was not fsynced.
    PowerLoss,
    /// The worker is killed, and returns at the same address with an empty disk.
    EmptyDisk,
    /// The worker is killed, and returns with an earlier copy of its disk.
    OldDisk,
    /// The worker is killed, and returns with a bit flipped in its copy of the replicated log.
    CorruptLog,
    /// The worker is killed and removed from the cluster, and then returns anyway.
    Remove,
    /// The worker is cut off from the workers outside its partition, but not from clients.
    Partition,
    /// The worker is cut off from all workers and clients.
    Isolate,
    /// The worker's packets to other workers are dropped.
    DropOutbound,
    /// Other workers' packets to the worker are dropped.
    DropInbound,
    /// The worker is cut off from one other worker.
    BrokenLink,
    FullDisk,
    HungDisk,
    SlowDisk,
    /// Bits are flipped in the worker's runs and replicas.
    FlipBits,
    Drain,
    /// A new worker joins, and is drained later.
    Join,
    /// The worker gets SIGTERM. This is recorded once it has exited, so no failure is excused while it shuts
    /// down.
    Stop,
    /// The worker's executors are killed repeatedly. Each kill is recorded, and excuses no failure.
    KillExecutors,
    /// The worker and its executors are paused for nine tenths of the time.
    SlowProcessor,
    /// The worker's link is limited in both directions.
    SlowLink,
}

/// Something that can be seen only on the workers' machines.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Observation {
    /// The largest sample of the memory of a worker and its executors together.
    PeakMemory { worker: String, bytes: u64, cap: u64 },
    /// A worker's process exited, although the audit had not stopped it.
    Crashed { worker: String, how: String },
    /// The kernel has killed this many of a worker's processes so far, at their cgroup's limit.
    OomKills { worker: String, count: u64 },
    /// A worker logged that a task's process crashed. A retry elsewhere can hide that from every client.
    TaskCrashed { worker: String, job: String, how: String },
    /// A worker was still running when its grace period after SIGTERM had passed.
    IgnoredSigterm { worker: String },
    /// These workers were not up in time after their faults were undone.
    NotRecovered { workers: Vec<String> },
    /// These files still had a missing or corrupt replica when the time for repair had passed.
    Unrepaired { files: Vec<String> },
    /// These files still existed when the time for their removal had passed.
    Leftovers { files: Vec<String> },
}

/// Identifies a write. It is stored in every row, so that a reader can tell which write it sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriteId {
    pub request: u32,
    /// Counts the times that the request was submitted. A job that ran twice would show two different values.
    pub submission: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Run(RollupRequest),
    Put {
        table: String,
        write_id: WriteId,
        expected: String,
    },
    Get {
        table: String,
    },
    Drop {
        table: String,
    },
    Show {
        request: u32,
    },
    Wait {
        request: u32,
    },
    Cancel {
        request: u32,
    },
    /// A job that must fail with this cause. Without a cause, it submits or cancels a job that never ends.
    Hostile {
        cause: Option<String>,
    },
    Status,
}

/// The operators through which a query reaches the rollup's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryForm {
    Plain,
    StringsAndDoubles,
    /// A union, joins and a second aggregation.
    Pipeline,
    /// Aggregate functions other than sums and extremes.
    Aggregates,
}

/// One submission of the rollup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollupRequest {
    pub write_id: WriteId,
    /// Whether it reads files that every worker can reach, instead of a table whose replicas can be lost.
    pub reads_shared: bool,
    /// The table to replace. Without one, the result is exported.
    pub save: Option<String>,
    pub detach: bool,
    pub form: QueryForm,
    /// Whether the export is partitioned.
    pub is_partitioned: bool,
    /// The fingerprint of the right answer.
    pub expected: String,
}

/// The interface through which a call reaches the cluster, or its result reaches the caller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Interface {
    #[default]
    Command,
    /// Flight SQL. Its errors are mapped to the equivalent exit codes, and it reveals no job id.
    Gateway,
    /// The command line, with output to S3. All the submissions of a request use one folder.
    S3,
}

/// One run of the `tidewater` command, or of a Flight SQL client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedCall {
    pub began: Millis,
    pub ended: Millis,
    #[serde(default)]
    pub interface: Interface,
    pub operation: Operation,
    pub exit: Exit,
    /// The call's standard error.
    pub message: String,
    pub job: Option<ObservedJob>,
    /// The rows that the call left in its output folder, if any.
    pub content: Option<ObservedRows>,
    pub workers: Vec<WorkerEntry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    Code(i32),
    /// The workload killed the call deliberately.
    Killed,
    /// The call exceeded the timeout that applies to every call.
    Hung,
    /// The call ended by a signal that the audit did not send.
    Crashed,
}

/// What a call reported about a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObservedJob {
    pub id: String,
    /// This is `None` if the call does not show that the cluster ever accepted the job.
    pub state: Option<ObservedState>,
    /// The kind of the job's failure.
    pub cause: Option<String>,
    pub copies: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ObservedState {
    #[serde(alias = "queued", alias = "running")]
    Open,
    Succeeded,
    Failed,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ObservedRows {
    pub write_ids: BTreeSet<WriteId>,
    pub fingerprint: String,
}

/// One entry of `cluster status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerEntry {
    pub id: String,
    pub address: String,
    pub state: String,
    pub leader: bool,
    pub memory_bytes: u64,
    pub peak_rss_bytes: u64,
}

impl Fault {
    /// Returns whether the other workers hear nothing more from a worker with this fault.
    pub fn makes_unreachable(self) -> bool {
        use Fault::*;
        matches!(
            self,
            Kill | Pause
                | PowerLoss
                | EmptyDisk
                | OldDisk
                | CorruptLog
                | Remove
                | Partition
                | Isolate
                | DropOutbound
                | Stop
        )
    }
}

impl WorkerEntry {
    pub fn is_up(&self) -> bool {
        self.state == "up"
    }

    pub fn is_down(&self) -> bool {
        self.state == "down"
    }
}

impl Operation {
    /// Returns the request that the operation submits or asks about.
    pub fn request(&self) -> Option<u32> {
        match self {
            Self::Run(RollupRequest { write_id, .. }) | Self::Put { write_id, .. } => Some(write_id.request),
            Self::Show { request } | Self::Wait { request } | Self::Cancel { request } => Some(*request),
            Self::Get { .. } | Self::Drop { .. } | Self::Hostile { .. } | Self::Status => None,
        }
    }

    fn name(&self) -> &'static str {
        match self {
            Self::Run(RollupRequest { save: Some(_), .. }) => "run --save",
            Self::Run(_) => "run --output",
            Self::Put { .. } => "table put",
            Self::Get { .. } => "table get",
            Self::Drop { .. } => "table drop",
            Self::Show { .. } => "job show",
            Self::Wait { .. } => "job wait",
            Self::Cancel { .. } => "job cancel",
            Self::Hostile { cause: Some(_) } => "run, of a query that crashes",
            Self::Hostile { cause: None } => "run --detach or job cancel, of a query that never ends",
            Self::Status => "cluster status",
        }
    }
}

impl RecordedCall {
    pub fn name(&self) -> &'static str {
        match (self.interface, &self.operation) {
            (Interface::Command, operation) => operation.name(),
            (Interface::Gateway, Operation::Run(_)) => "Flight SQL, the rollup",
            (Interface::Gateway, _) => "Flight SQL, a table",
            (Interface::S3, _) => "run --output s3://",
        }
    }

    pub fn succeeded(&self) -> bool {
        self.exit == Exit::Code(0)
    }

    pub fn state(&self) -> Option<ObservedState> {
        self.job.as_ref()?.state
    }
}

/// Appends to a history. Each line is one write, so threads and processes may share the file.
pub struct Recorder(File);

impl Recorder {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().append(true).create(true).open(path).map(Self)
    }

    pub fn record(&self, event: &HistoryEvent) -> io::Result<()> {
        (&self.0).write_all((serde_json::to_string(event)? + "\n").as_bytes())
    }

    pub fn record_observation(&self, observation: Observation) -> io::Result<()> {
        self.record(&HistoryEvent::Observed { at: now(), observation })
    }
}

pub fn read(path: &Path) -> io::Result<Vec<HistoryEvent>> {
    fs::read_to_string(path)?.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
}
