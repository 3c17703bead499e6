//! The jobs and statements that only the leader knows of.
//!
//! A small query changes nothing, and its client waits for it, so it is cheaper to run it again after a fault than to log
//! it. Its job is scheduled like any other. Workers are told of it as elastic workers are of every job, and keep its files
//! without a replica or an fsync. All of this ends with the leader's term.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{ByteCount, Failure, JobId, JobReport, Statement, TableManifest};

use super::{CatalogChange, JobCompletion, Jobs, NewJob, Statements};
use crate::protocol::{CatalogVersion, LEASE_DURATION};

#[derive(Default)]
pub(crate) struct Unlogged {
    pub jobs: Jobs,
    pub statements: Statements,
    results: BTreeMap<JobId, HeldResult>,
    /// What the leader has yet to react to, as it does to an entry of the log.
    pub changes: Vec<CatalogChange>,
    /// The jobs whose workers have yet to be told to drop their results.
    pub released: Vec<JobId>,
}

/// The workers keep a job, with its plan, for as long as its result.
struct HeldResult {
    manifest: TableManifest,
    plan_size: ByteCount,
    until: Duration,
}

impl Unlogged {
    pub fn plan_bytes(&self) -> ByteCount {
        self.jobs.plan_bytes() + self.results.values().map(|held| held.plan_size).sum()
    }

    pub fn accept(&mut self, mut job: NewJob, at: CatalogVersion) -> Result<(), Failure> {
        let id = job.id;
        let statement = job.metadata.statement.take();
        // Running such a job twice does no harm, so it does not matter what has been forgotten.
        self.jobs.accept(NewJob { as_of: at, ..job }, at)?;
        if let Some(statement) = statement {
            self.statements.job_accepted(id, *statement, &mut self.jobs);
        }
        self.changes.push(CatalogChange::JobAccepted(id));
        Ok(())
    }

    pub fn end(&mut self, id: JobId, ending: &JobCompletion, result: Option<TableManifest>, now: Duration) {
        let Some(job) = self.jobs.end(id, ending, None) else { return };
        let error =
            result.is_none().then(|| crate::decode_from_log::<JobReport>(&ending.report).error).flatten();
        let ended_ms = job.metadata.submitted_ms.saturating_add((ending.seconds * 1e3) as u64);
        self.statements.job_ended(id, error, ended_ms, &mut self.jobs);
        if let Some(manifest) = result {
            let plan_size = ByteCount(job.plan.len() as u64);
            self.results.insert(id, HeldResult { manifest, plan_size, until: now + LEASE_DURATION });
        }
        self.changes.push(CatalogChange::JobEnded(id));
    }

    pub fn record_statement(&mut self, told: Statement) {
        self.statements.record(told, &mut self.jobs);
    }

    pub fn has_result(&self, id: JobId) -> bool {
        self.results.contains_key(&id)
    }

    /// Returns a job's result, and keeps it for another lease.
    pub fn open_result(&mut self, id: JobId, now: Duration) -> Option<TableManifest> {
        let held = self.results.get_mut(&id)?;
        held.until = now + LEASE_DURATION;
        Some(held.manifest.clone())
    }

    pub fn release(&mut self, id: JobId) {
        self.released.extend(self.results.remove(&id).map(|_| id));
    }

    pub fn expire_results(&mut self, now: Duration) {
        self.released.extend(self.results.extract_if(.., |_, held| now >= held.until).map(|(id, _)| id));
    }
}
