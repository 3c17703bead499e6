//! The data types that all of Tidewater's crates share: ids, plans, tasks, coverage, reports and errors.
//!
//! A job's input is divided into *splits*. A *map* task turns a split into a *run*, which is a sequence of records
//! ordered by hash. An *exchange* brings each *range* of the hash space to one *reduce* task, either directly or
//! through *levels* of *merge* tasks. Each execution of a task is an *attempt*. Each run records its *coverage*, so
//! that no row is counted twice or left out. `docs/glossary.md` defines these terms.
//!
//! This crate does no I/O, reads no clock and does not depend on Arrow.

mod coverage;
mod error;
mod file_list;
mod fragment;
mod hot_keys;
mod ids;
mod input;
mod load;
mod member;
mod memory;
mod plan;
mod quorum;
mod report;
mod run_set;
mod io_limits;
mod table;
mod task;
mod units;
mod untrusted;

pub use coverage::{Coverage, CoverageOverlap};
pub use error::{Failure, FailureKind, TaskError, ensure_valid};
pub use file_list::FileList;
pub use fragment::{Fragment, Partitioning};
pub use hot_keys::HotKeyTracker;
pub use ids::{AttemptId, FileId, JobId, StageId, WorkerId};
pub use input::{PartitionColumns, InputFormat, JobInput, InputFile, MAX_FILE_SIZE, FileLocation, FileSlice, Split, InputSplits};
pub use load::{WorkerLoad, LoadMetric, ResourceProbe, Resource, Slowdown, Utilization};
pub use member::{MIN_WORKERS_FOR_DEDICATED_LEADER, Member};
pub use memory::{
    ConnectionLimits, QueryRequirements, MapRequirements, WorkerBudget, RunBudget, ScanBudget, OperatorBudgets, TaskBudget,
};
pub use plan::{OutputDestination, Exchange, PlanEstimates, JobPlan, MergeLevel, StageKind};
pub use quorum::QuorumRisk;
pub use report::{
    ExchangeCoverageReport, ExcludedWorkerReport, HotKey, InputReport, JobMetadata, JobReport, JobState, OutputReport,
    PrunedReport, CoverageReport, RedoneReport, ShuffleReport, SlowWorkerReport, StageReport, TaskReport,
    WorkerReport,
};
pub use run_set::RunSet;
pub use io_limits::IoLimits;
pub use table::{TableManifest, StoredFile};
pub use task::{RunRedirect, TaskOutput, RunSource, SourceList, TaskDescription, TaskKey, TaskStats};
pub use units::{ByteCount, HashRanges};
pub use untrusted::{DECODE_LIMIT_EXCEEDED, decode_untrusted};
