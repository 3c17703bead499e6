//! The history of the clients' requests and replies, and of the files that they created.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;

use tidewater_control::protocol::CatalogVersion;
use tidewater_types::{FileId, JobId, JobInput, JobPlan, JobSplits, JobState, TableManifest};

use crate::inserts::Write;
use crate::workload::Content;

#[derive(Default)]
pub struct History {
    /// A hash of each task that has ever been finished.
    pub finished_tasks: BTreeSet<u64>,
    splits: Vec<(Vec<JobInput>, Rc<JobSplits>)>,
    pub files: BTreeMap<FileId, FileRecord>,
    pub jobs: BTreeMap<JobId, JobRecord>,
    pub changes: Vec<Change>,
    /// The jobs that failed because their table had changed, with the time at which that was first seen.
    pub lost_races: Vec<(JobId, Duration)>,
    /// The inserts and compactions, which have their own table and their own checks.
    pub writes: BTreeMap<JobId, Write>,
    /// The small queries, which also have their own checks.
    pub queries: BTreeSet<JobId>,
    /// The outcome of each request that its client publishes, by its first id. Their jobs are among the queries.
    pub requests: BTreeMap<JobId, crate::destinations::Destination>,
    /// The jobs whose input files have a new change time.
    pub touched: BTreeSet<JobId>,
}

pub struct FileRecord {
    pub owner: JobId,
    pub content: Content,
    /// For a file of a job's result, its range. A range that was split has several files.
    pub range: Option<u32>,
    /// How many replicas faults have destroyed. The next field is the fewest that they ever left.
    pub losses: usize,
    pub fewest_left: usize,
    /// When each of those replicas was destroyed.
    pub lost_at: Vec<Duration>,
}

#[derive(Default)]
pub struct JobRecord {
    /// When a client was first told that the job was accepted. The next field is the same for its end.
    pub accepted: Option<Duration>,
    pub ended: Option<(Duration, JobState)>,
    pub may_be_cancelled: bool,
    pub is_poisoned: bool,
    /// Whether its client gave up after a refusal, while an earlier try could still be accepted.
    pub may_run_unobserved: bool,
    /// How many of the job's attempts have crashed workers.
    pub crashes: usize,
    /// Whether faults made every replica of an input file unreachable for some attempt.
    pub lacked_input: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeId(pub usize);

pub struct Change {
    pub owner: JobId,
    pub table: Option<String>,
    /// The contents of the change's files. It is `None` for a drop.
    pub expected: Option<Vec<Content>>,
    /// What it has read, if that is the table that it replaces.
    pub replaced_input: Option<ChangeId>,
    pub sent: Duration,
    pub seen: Option<Duration>,
    pub version: Option<CatalogVersion>,
    /// The reason why the change must never take effect, if there is one.
    pub rejected_because: Option<&'static str>,
}

impl ChangeId {
    /// A change's result carries its number in place of a schema.
    pub fn as_schema(self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_le_bytes())
    }

    pub fn of(manifest: &TableManifest) -> Self {
        Self(usize::from_le_bytes(manifest.schema[..].try_into().expect("a schema from a client")))
    }
}

impl Change {
    pub fn is_surely_before(&self, other: &Self) -> bool {
        self.seen.is_some_and(|seen| seen < other.sent)
            || self.version.zip(other.version).is_some_and(|(a, b)| a < b)
    }
}

impl FileRecord {
    /// A file must always survive one lost replica. It must survive more too, unless they were lost faster
    /// than repair.
    pub fn may_be_lost(&self) -> bool {
        self.losses >= 2 && self.fewest_left <= 1
    }
}

impl History {
    pub fn next_change(&self) -> ChangeId {
        ChangeId(self.changes.len())
    }

    pub fn changes_by(&mut self, owner: JobId) -> impl Iterator<Item = &mut Change> {
        self.changes.iter_mut().filter(move |change| change.owner == owner)
    }
}

impl History {
    /// Every task would otherwise decode its job's whole list of files.
    pub fn splits_of(&mut self, plan: &JobPlan) -> Rc<JobSplits> {
        let known =
            self.splits.iter().rfind(|(inputs, _)| *inputs == plan.inputs).map(|(_, splits)| splits.clone());
        known.unwrap_or_else(|| {
            let splits = Rc::new(JobSplits::new(&plan.inputs));
            self.splits.push((plan.inputs.clone(), splits.clone()));
            splits
        })
    }
}
