//! What the worker role needs to know of the open jobs. A member reads it in its catalog, and an elastic worker in its
//! [copies](crate::job_copies).

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_types::{ByteCount, FileId, JobId, JobPlan, TaskKey, WorkerId};

use crate::catalog::Catalog;
use crate::protocol::CatalogVersion;

pub(crate) trait KnownJobs {
    /// Whether [`Self::plan`] can tell yet if this job is open.
    fn has_caught_up_with(&self, job: JobId, accepted: CatalogVersion) -> bool;

    /// Returns the encoded plan, unless the job that was accepted at this version has ended.
    fn plan(&self, job: JobId, accepted: CatalogVersion) -> Option<&Bytes>;

    /// The size of all the plans that this worker holds.
    fn plan_bytes(&self) -> ByteCount;

    /// Whether tasks of more than one job may send this worker requests.
    fn are_several(&self) -> bool;

    fn is_crash_suspect(&self, job: JobId, task: TaskKey) -> bool;

    /// Returns the present holders of the job's input files that have moved since it was planned.
    fn moved_files(&self, job: JobId, plan: &JobPlan) -> BTreeMap<FileId, Vec<WorkerId>>;
}

impl KnownJobs for Catalog {
    fn has_caught_up_with(&self, _: JobId, accepted: CatalogVersion) -> bool {
        accepted <= self.version
    }

    fn plan(&self, job: JobId, accepted: CatalogVersion) -> Option<&Bytes> {
        self.jobs.open(job).filter(|open| open.accepted == accepted).map(|open| &open.job.plan)
    }

    fn plan_bytes(&self) -> ByteCount {
        self.jobs.plan_bytes()
    }

    fn are_several(&self) -> bool {
        self.jobs.all_open().nth(1).is_some()
    }

    fn is_crash_suspect(&self, job: JobId, task: TaskKey) -> bool {
        self.jobs.open(job).is_some_and(|open| open.crashes.is_suspect(task))
    }

    fn moved_files(&self, job: JobId, plan: &JobPlan) -> BTreeMap<FileId, Vec<WorkerId>> {
        self.moved_input(job, plan)
    }
}
