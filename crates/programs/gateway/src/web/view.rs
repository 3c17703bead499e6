//! The gateway's cached view of the cluster.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use serde::Serialize;
use tidewater_client::{ClusterStatus, JobSummary, TableSummary, WorkerLiveness, WorkerStatus, unix_ms};
use tidewater_types::{
    Alert, Failure, JobId, JobReport, JobState, ObjectKind, Statement, StatementReport, WorkerId,
};

/// An election takes about 3 s, and should not be reported as an outage.
pub const STALE_AFTER: Duration = Duration::from_secs(5);
/// This is twice as many jobs as the cluster remembers.
const MAX_ENDED_JOBS: usize = 512;

#[derive(Clone, Default)]
pub struct ClusterView {
    /// The time and content of the leader's last response.
    pub last_response: Option<(Instant, Arc<ClusterStatus>)>,
    /// Both `open` and `ended` list the oldest job first.
    pub open: Vec<Arc<JobView>>,
    pub ended: Vec<Arc<JobView>>,
    pub tables: Arc<[TableSummary]>,
    /// The views and the remembered tables.
    pub defined: Arc<[(String, ObjectKind)]>,
    pub alerts: Vec<Alert>,
    pub dismissed: Vec<JobId>,
    /// While no leader responds, these hold the last error and the workers that are reachable.
    pub error: Option<String>,
    pub reachable: Option<BTreeSet<WorkerId>>,
}

/// A job with the outcome of its statement, or a statement that has no job.
pub struct JobView {
    pub summary: JobSummary,
    /// This is `None` while the job is queued.
    pub shown: Option<StatementReport>,
}

/// The most severe state that applies to a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkerHealth {
    Down,
    Silent,
    Draining,
    Excluded,
    Slow,
    Joining,
    Up,
}

impl WorkerHealth {
    pub const ALL: [Self; 7] =
        [Self::Down, Self::Silent, Self::Draining, Self::Excluded, Self::Slow, Self::Joining, Self::Up];

    pub fn of(worker: &WorkerStatus) -> Self {
        match worker.state {
            WorkerLiveness::Down => Self::Down,
            _ if worker.suspected => Self::Silent,
            _ if worker.draining => Self::Draining,
            _ if worker.exclusion.is_some() => Self::Excluded,
            _ if worker.slowness.is_some() => Self::Slow,
            WorkerLiveness::Joining => Self::Joining,
            WorkerLiveness::Up => Self::Up,
        }
    }
}

impl ClusterView {
    pub fn age(&self) -> Option<Duration> {
        self.last_response.as_ref().map(|(at, _)| at.elapsed())
    }

    pub fn is_current(&self) -> bool {
        self.age().is_some_and(|age| age < STALE_AFTER)
    }

    /// Notes a response that is only a part of the next view. A view that is stale already stays so.
    pub fn keep_current(&mut self) {
        if let Some((at, _)) = self.last_response.as_mut().filter(|(at, _)| at.elapsed() < STALE_AFTER) {
            *at = Instant::now();
        }
    }

    pub fn cluster(&self) -> Option<&ClusterStatus> {
        self.last_response.as_ref().map(|(_, cluster)| &**cluster)
    }

    pub fn workers(&self) -> &[WorkerStatus] {
        self.cluster().map_or(&[], |cluster| &cluster.workers)
    }

    pub fn job(&self, id: JobId) -> Option<&JobView> {
        self.open.iter().chain(&self.ended).map(|job| &**job).find(|job| job.summary.id == id)
    }

    /// Evicts the ended jobs that the cluster no longer lists. Notable jobs are kept up to a limit, so that
    /// many small queries do not push out the nightly job.
    pub fn evict_unlisted(&mut self, listed: &HashSet<JobId>) {
        self.ended.retain(|job| listed.contains(&job.summary.id) || job.is_notable());
        let mut excess = self.ended.len().saturating_sub(MAX_ENDED_JOBS);
        self.ended.retain(|job| {
            let is_evicted = excess > 0 && !listed.contains(&job.summary.id);
            excess -= usize::from(is_evicted);
            !is_evicted
        });
    }
}

impl JobView {
    /// The report is the newer of the two, unless the cluster has forgotten all but the job's outcome.
    pub fn new(mut summary: JobSummary, report: Option<JobReport>) -> Self {
        if let Some(report) = &report {
            (summary.state, summary.progress) = (report.state, report.progress);
            summary.seconds = summary.seconds.max(report.seconds);
        }
        let statement = summary.metadata.statement.as_deref();
        let shown = match statement.filter(|statement| statement.jobs.is_empty()) {
            Some(statement) => Some(StatementReport::without_job(statement)),
            None => report.map(|report| StatementReport::new(report, statement)),
        };
        if let Some(statement) = statement.filter(|_| summary.state == JobState::Succeeded) {
            let until_ms =
                if statement.has_ended() { statement.updated_ms } else { unix_ms(SystemTime::now()) };
            let seconds = until_ms.saturating_sub(summary.metadata.submitted_ms) as f64 / 1e3;
            summary.seconds = summary.seconds.max(seconds);
        }
        Self { summary: summary.displayed(), shown }
    }

    pub fn report(&self) -> Option<&JobReport> {
        self.shown.as_ref().map(|shown| &shown.report)
    }

    /// The report, once the workers' part has ended.
    pub fn finished_work(&self) -> Option<&JobReport> {
        self.shown
            .as_ref()
            .filter(|shown| shown.job_state.is_some_and(|it| it.has_ended()))
            .map(|shown| &shown.report)
    }

    pub fn statement(&self) -> Option<&Statement> {
        self.summary.metadata.statement.as_deref()
    }

    pub fn error(&self) -> Option<Failure> {
        self.report().map_or_else(|| self.statement()?.error(), |report| report.error.clone())
    }

    /// The table that the statement is meant to write.
    pub fn table(&self) -> Option<&String> {
        self.summary.table.as_ref().or_else(|| self.statement()?.table.as_ref())
    }

    /// That table, if its rows have been written. Its export may still have failed.
    pub fn saved_table(&self) -> Option<&String> {
        let is_saved = self.statement().map_or(self.summary.state == JobState::Succeeded, |it| it.is_saved);
        let has_kept_rows = self.statement().is_some_and(|it| it.affected_rows == Some(0));
        self.table().filter(|_| is_saved && !has_kept_rows)
    }

    pub fn output(&self) -> Option<&String> {
        self.statement()?.output.as_ref()
    }

    pub fn has_ended(&self) -> bool {
        self.summary.state.has_ended()
    }

    /// Returns the job's end time, by the clock of the client that submitted it.
    pub fn ended_ms(&self) -> u64 {
        self.summary.metadata.submitted_ms.saturating_add((self.summary.seconds * 1000.0) as u64)
    }

    pub fn seconds_left(&self) -> Option<f64> {
        self.shown
            .as_ref()
            .filter(|shown| shown.job_state.is_some_and(|it| !it.has_ended()))?
            .report
            .seconds_left()
    }

    fn is_notable(&self) -> bool {
        let metadata = &self.summary.metadata;
        self.table().or(self.output()).is_some() || metadata.request_id.is_some() || metadata.due_ms.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saves_are_kept_longer_than_small_queries_up_to_a_limit() {
        let job = |id, table: Option<&str>| {
            let sql = String::new();
            let table = table.map(String::from);
            let metadata = Default::default();
            let state = JobState::Succeeded;
            let summary = JobSummary {
                id: JobId(id),
                state,
                progress: 1.0,
                seconds: 1.0,
                sql,
                table,
                metadata,
                is_append: false,
            };
            Arc::new(JobView::new(summary, None))
        };
        let mut view = ClusterView {
            ended: vec![job(0, Some("totals")), job(1, None), job(2, None)],
            ..ClusterView::default()
        };
        let listed = HashSet::from([JobId(2)]);
        view.evict_unlisted(&listed);
        assert_eq!(view.ended.iter().map(|job| job.summary.id.0).collect::<Vec<_>>(), [0, 2]);
        view.ended.extend((3..1000).map(|id| job(id, Some("totals"))));
        view.evict_unlisted(&listed);
        assert_eq!(view.ended.len(), MAX_ENDED_JOBS);
        assert!(
            view.job(JobId(0)).is_none() && view.job(JobId(2)).is_some() && view.job(JobId(999)).is_some()
        );
    }
}
