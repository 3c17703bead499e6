//! The words that every part of Tidewater shares.
//!
//! A job's input is cut into *splits*. *Map* tasks turn splits into *runs*: files of records in hash
//! order. An *exchange* brings each *range* of the hash space to one *reduce* task, directly or
//! through *levels* of *merge* tasks. Each try at a task is an *attempt*, and each run names its
//! *coverage*, so that nothing is counted twice or left out.
//!
//! This crate is plain data and arithmetic: no I/O, no clock, no Arrow.

mod coverage;
mod error;
mod file_list;
mod fragment;
mod hottest;
mod ids;
mod input;
mod load;
mod member;
mod memory;
mod plan;
mod quorum;
mod report;
mod run_set;
mod speeds;
mod table;
mod task;
mod units;
mod untrusted;

pub use coverage::{Coverage, Overlap};
pub use error::{Failure, FailureKind, TaskError, require};
pub use file_list::FileList;
pub use fragment::{Fragment, Partitioning};
pub use hottest::Hottest;
pub use ids::{AttemptId, FileId, JobId, StageId, WorkerId};
pub use input::{Folders, Format, Input, InputFile, LARGEST_FILE, Location, Slice, Split, Splits};
pub use load::{Load, Measure, Probe, Resource, Slowness, Usage};
pub use member::{LEADER_RESTS_FROM, Member};
pub use memory::{
    ConnectionLimits, FixedNeeds, MapNeeds, MemoryPlan, RunBudget, ScanBudget, Shares, TaskBudget,
};
pub use plan::{Destination, Exchange, Expected, JobPlan, Level, Stage};
pub use quorum::QuorumRisk;
pub use report::{
    ExchangeReceipt, ExcludedWorkerReport, HotKey, InputReport, JobLabel, JobReport, JobState, OutputReport,
    PrunedReport, Receipt, RedoneReport, ShuffleReport, SlowWorkerReport, StageReport, TaskReport,
    WorkerReport,
};
pub use run_set::RunSet;
pub use speeds::Speeds;
pub use table::{Manifest, StoredFile};
pub use task::{RunMove, Sealed, Source, SourceList, Task, TaskKey, TaskStats};
pub use units::{ByteCount, Ranges};
pub use untrusted::{TOO_MUCH, decode_untrusted};
