//! Tracks which live workers the jobs have excluded, and why, for the worker's log and for `cluster status`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_scheduler::JobScheduler;
use tidewater_types::{JobId, WorkerId};

use crate::protocol::ExclusionStatus;

/// An exclusion ends with its job, but its cause usually remains. So it is shown for this much longer.
const EXCLUSION_RETENTION: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(in crate::leader) struct Exclusions(BTreeMap<(WorkerId, JobId), ExclusionRecord>);

struct ExclusionRecord {
    reason: String,
    last_in_force: Duration,
}

impl Exclusions {
    /// Records the exclusions that a job has in force now.
    pub fn sync(&mut self, job: JobId, schedule: &JobScheduler, now: Duration) {
        for (worker, exclusion) in schedule.excluded_workers() {
            let entry = ExclusionRecord { reason: exclusion.reason.clone(), last_in_force: now };
            if self.0.insert((worker, job), entry).is_none_or(|known| known.reason != exclusion.reason) {
                let are_runs_recomputed = exclusion.are_runs_recomputed;
                tracing::warn!(%job, %worker, reason = exclusion.reason, are_runs_recomputed, "job excluded a living worker");
            }
        }
        self.0.retain(|&(worker, of_job), entry| {
            let is_over = of_job == job && entry.last_in_force < now;
            if is_over {
                tracing::info!(%job, %worker, "job uses an excluded worker again");
            }
            !is_over
        });
    }

    /// Keeps only the latest exclusion of each worker from the jobs that are no longer running.
    pub fn job_ended(&mut self, job: JobId, is_running: impl Fn(JobId) -> bool) {
        let workers: BTreeSet<_> = self.0.keys().filter(|key| key.1 == job).map(|key| key.0).collect();
        self.0.retain(|&(worker, other), _| other == job || is_running(other) || !workers.contains(&worker));
    }

    /// Drops a lost worker's exclusions, because it may have been repaired by the time it returns.
    pub fn forget(&mut self, worker: WorkerId) {
        self.0.retain(|&(other, _), _| other != worker);
    }

    pub fn latest(&self, worker: WorkerId, now: Duration) -> Option<ExclusionStatus> {
        let entries = self.0.range((worker, JobId(0))..=(worker, JobId(u64::MAX)));
        let (&(_, job), entry) = entries.max_by_key(|(_, entry)| entry.last_in_force)?;
        let ago = now.saturating_sub(entry.last_in_force);
        (ago < EXCLUSION_RETENTION).then(|| ExclusionStatus { job, reason: entry.reason.clone(), ago })
    }
}
