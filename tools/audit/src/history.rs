//! What clients sent and got back, and what was done to the cluster meanwhile: a line of JSON each.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// Milliseconds of Unix time. One machine's clock times a whole history.
pub type Millis = u64;

pub fn now() -> Millis {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as Millis)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryEvent {
    Call(Box<RecordedCall>),
    /// These workers, named by their addresses, have just been struck.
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
    /// Killed, with the loss of whatever was not fsynced.
    PowerLoss,
    /// Killed, to come back at the same address with nothing.
    EmptyDisk,
    /// Killed, to come back with an earlier copy of its disk.
    OldDisk,
    /// Killed, to come back with a bit flipped in its part of the replicated log.
    CorruptLog,
    /// Killed and removed from the cluster, to come back all the same.
    Remove,
    /// Cut off from the workers that were not cut off too, but not from clients.
    Partition,
    /// Cut off from everyone.
    Isolate,
    /// Its packets to other workers are lost.
    DropOutbound,
    /// Other workers' packets to it are lost.
    DropInbound,
    /// Cut off from one other worker.
    BrokenLink,
    FullDisk,
    HungDisk,
    SlowDisk,
    /// In its runs and its copies of tables.
    FlipBits,
    Drain,
    /// A new worker joins, to be drained later.
    Join,
    /// Sent SIGTERM. It is recorded once the worker has gone, so nothing is excused while it winds down.
    Stop,
    /// The processes that run its tasks are killed, again and again. Each kill is recorded, and excuses nothing.
    KillExecutors,
    /// The worker and its executors are paused for nine tenths of the time.
    SlowProcessor,
    /// Its link is limited in both directions.
    SlowLink,
}

/// What only somebody on the workers' machines can see.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Observation {
    /// The most that a worker and its executors were seen to hold together.
    PeakMemory { worker: String, bytes: u64, cap: u64 },
    /// A worker's process ended, though nobody had ended it.
    Crashed { worker: String, how: String },
    /// The kernel has killed this many of a worker's processes so far, at their cgroup's limit.
    OomKills { worker: String, count: u64 },
    /// A worker logged that a task's process crashed. A retry elsewhere can hide that from every client.
    TaskCrashed { worker: String, job: String, how: String },
    /// A worker was still there when its grace after SIGTERM had run out.
    IgnoredSigterm { worker: String },
    /// These workers were not all up in good time after their faults were undone.
    NotRecovered { workers: Vec<String> },
    /// These files still had a missing or corrupt copy when the time for repair was up.
    Unrepaired { files: Vec<String> },
    /// These files were still there when the time for their removal was up.
    Leftovers { files: Vec<String> },
}

/// Goes into every row of what is written, so that a reader can tell whose rows it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriteId {
    pub request: u32,
    /// Counts the times that the request was sent. A job that ran twice would show two of these.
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
    /// A job that must fail with this cause. With none, it is the sending or cancelling of a job that never ends.
    Hostile {
        cause: Option<String>,
    },
    Status,
}

/// One sending of the rollup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollupRequest {
    pub write_id: WriteId,
    /// Whether it reads files that every worker can reach, and not a table whose copies can be lost.
    pub reads_shared: bool,
    /// The table to replace. With none, the result is exported.
    pub save: Option<String>,
    pub detach: bool,
    /// Whether the query reaches the rollup's answer through string keys and sums of doubles.
    #[serde(default)]
    pub has_strings_and_doubles: bool,
    /// The fingerprint of the right answer.
    pub expected: String,
}

/// How a call reaches the cluster, or its result the caller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Interface {
    #[default]
    Command,
    /// Flight SQL, whose errors are taken for the exit codes that mean the same. It tells of no job.
    Gateway,
    /// The command line, with its output in S3, in one folder for all the sendings of a request.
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
    /// Its standard error.
    pub message: String,
    pub job: Option<ObservedJob>,
    /// What it left in the folder that it was to write, if anything.
    pub content: Option<ObservedRows>,
    pub workers: Vec<WorkerEntry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    Code(i32),
    /// On purpose, by the workload.
    Killed,
    /// It outlasted the bound on every call.
    Hung,
    /// By a signal that nobody sent.
    Crashed,
}

/// What a call said of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObservedJob {
    pub id: String,
    /// None if the call does not show that the cluster ever accepted it.
    pub state: Option<ObservedState>,
    /// The kind of its failure.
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
    /// Whether the other workers hear nothing more from one that it strikes.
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
    /// The request that it sends, or asks about.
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
