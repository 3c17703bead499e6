//! A worker's copies of the jobs that it has been given tasks of, and cannot read in a log. For an elastic worker that is
//! every job, and for a member the unlogged ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{ByteCount, FileId, JobId, JobPlan, TaskKey, WorkerId};

use crate::context::JobClock;
use crate::known_jobs::KnownJobs;
use crate::message::{JobBrief, JobUpdate};
use crate::protocol::CatalogVersion;

#[derive(Default)]
pub(crate) struct JobCopies(BTreeMap<JobId, JobCopy>);

struct JobCopy {
    accepted: CatalogVersion,
    clock: JobClock,
    plan_bytes: usize,
    /// This is `None` while the plan is being fetched.
    plan: Option<Bytes>,
    moved_files: BTreeMap<FileId, Vec<WorkerId>>,
    crash_suspects: BTreeSet<TaskKey>,
}

impl JobCopies {
    /// Replaces the job's copy, but keeps a plan that was fetched in an earlier session.
    pub fn insert(&mut self, brief: &JobBrief, now: Duration) {
        let included = Some(&brief.plan).filter(|plan| plan.len() == brief.plan_bytes);
        let copy = JobCopy {
            accepted: brief.accepted,
            clock: JobClock { age: brief.age, at: now },
            plan_bytes: brief.plan_bytes,
            plan: self.plan(brief.id, brief.accepted).or(included).cloned(),
            moved_files: BTreeMap::new(),
            crash_suspects: BTreeSet::new(),
        };
        self.0.insert(brief.id, copy);
    }

    pub fn set_plan(&mut self, job: JobId, plan: Bytes) {
        self.0.entry(job).and_modify(|copy| copy.plan = Some(plan));
    }

    pub fn update(&mut self, update: JobUpdate) {
        if let Some(copy) = self.0.get_mut(&update.id) {
            copy.moved_files.extend(update.moved_files);
            copy.crash_suspects.extend(update.crash_suspects);
        }
    }

    pub fn retain(&mut self, keep: impl Fn(JobId) -> bool) {
        self.0.retain(|&job, _| keep(job));
    }

    pub fn ids(&self) -> impl Iterator<Item = JobId> {
        self.0.keys().copied()
    }

    pub fn clock(&self, job: JobId) -> Option<&JobClock> {
        self.0.get(&job).map(|copy| &copy.clock)
    }
}

impl KnownJobs for JobCopies {
    /// A job's brief precedes its tasks, so a job that has no copy has ended.
    fn has_caught_up_with(&self, job: JobId, accepted: CatalogVersion) -> bool {
        self.0.get(&job).is_none_or(|copy| copy.accepted != accepted || copy.plan.is_some())
    }

    fn plan(&self, job: JobId, accepted: CatalogVersion) -> Option<&Bytes> {
        self.0.get(&job).filter(|copy| copy.accepted == accepted)?.plan.as_ref()
    }

    fn plan_bytes(&self) -> ByteCount {
        self.0.values().map(|copy| ByteCount(copy.plan_bytes as u64)).sum()
    }

    fn count(&self) -> usize {
        self.0.len()
    }

    fn is_crash_suspect(&self, job: JobId, task: TaskKey) -> bool {
        self.0.get(&job).is_some_and(|copy| copy.crash_suspects.contains(&task))
    }

    fn moved_files(&self, job: JobId, _: &JobPlan) -> BTreeMap<FileId, Vec<WorkerId>> {
        self.0.get(&job).map(|copy| copy.moved_files.clone()).unwrap_or_default()
    }
}
