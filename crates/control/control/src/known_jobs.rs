//! What the worker role needs to know of the open jobs. It has [copies](crate::job_copies) of those that are not in its
//! catalog.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_types::{ByteCount, FileId, JobId, JobPlan, TaskKey, WorkerId};

use crate::catalog::Catalog;
use crate::context::ControlContext;
use crate::protocol::CatalogVersion;

pub(crate) trait KnownJobs {
    /// Whether [`Self::plan`] can tell yet if this job is open.
    fn has_caught_up_with(&self, job: JobId, accepted: CatalogVersion) -> bool;

    /// Returns the encoded plan, unless the job that was accepted at this version has ended.
    fn plan(&self, job: JobId, accepted: CatalogVersion) -> Option<&Bytes>;

    /// The size of all the plans that this worker holds.
    fn plan_bytes(&self) -> ByteCount;

    /// The number of jobs whose tasks may send this worker requests.
    fn count(&self) -> usize;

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

    fn count(&self) -> usize {
        self.jobs.all_open().count()
    }

    fn is_crash_suspect(&self, job: JobId, task: TaskKey) -> bool {
        self.jobs.open(job).is_some_and(|open| open.crashes.is_suspect(task))
    }

    fn moved_files(&self, job: JobId, plan: &JobPlan) -> BTreeMap<FileId, Vec<WorkerId>> {
        self.jobs.open(job).map(|open| self.moved_input(open, plan)).unwrap_or_default()
    }
}

fn source_of(cx: &ControlContext, job: JobId) -> &dyn KnownJobs {
    if cx.me.is_elastic() || cx.job_copies.clock(job).is_some() { &cx.job_copies } else { &cx.catalog }
}

impl KnownJobs for ControlContext {
    fn has_caught_up_with(&self, job: JobId, accepted: CatalogVersion) -> bool {
        source_of(self, job).has_caught_up_with(job, accepted)
    }

    fn plan(&self, job: JobId, accepted: CatalogVersion) -> Option<&Bytes> {
        source_of(self, job).plan(job, accepted)
    }

    fn plan_bytes(&self) -> ByteCount {
        self.catalog.plan_bytes() + self.job_copies.plan_bytes()
    }

    fn count(&self) -> usize {
        self.catalog.count() + self.job_copies.count()
    }

    fn is_crash_suspect(&self, job: JobId, task: TaskKey) -> bool {
        source_of(self, job).is_crash_suspect(job, task)
    }

    fn moved_files(&self, job: JobId, plan: &JobPlan) -> BTreeMap<FileId, Vec<WorkerId>> {
        source_of(self, job).moved_files(job, plan)
    }
}
