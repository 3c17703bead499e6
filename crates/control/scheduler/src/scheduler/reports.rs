//! What a job reports of its progress and of its work.

use std::time::Duration;

use tidewater_types::{ByteCount, JobReport, RedoneReport, StageId};

use super::JobScheduler;

impl JobScheduler {
    /// Returns a fraction that grows roughly in step with time. It never falls, and is 1 only after success.
    pub fn progress(&self) -> f64 {
        if matches!(self.outcome, Some(Ok(_))) { 1.0 } else { self.metrics.progress() }
    }

    /// Returns the progress of a job of this age, corrected by the plan's estimate of its time.
    pub fn progress_at(&self, age: Duration) -> f64 {
        self.job.plan.estimates.corrected_progress(self.progress(), age.as_secs_f64())
    }

    /// Returns the input size of all map attempts that this scheduler has started, including repeated ones.
    pub fn input_bytes_started(&self) -> ByteCount {
        self.metrics.input_bytes_started()
    }

    /// Returns how many attempts this scheduler has started, including speculative ones. The first attempts at all of a
    /// task's fragments count as one.
    pub fn attempts_started(&self) -> u64 {
        self.execution.attempts.started() - self.metrics.further_fragments
    }

    pub fn speculative_attempts_started(&self) -> u64 {
        self.metrics.speculative_attempts()
    }

    /// Returns how many of a stage's tasks this scheduler has started for the first time, and how many it has started again.
    pub fn first_and_repeated_starts(&self, stage: StageId) -> (u32, u32) {
        self.execution.graph[usize::from(stage.0)].metrics.first_and_repeated_starts()
    }

    pub fn redone(&self) -> RedoneReport {
        self.metrics.redone(&self.execution.workers, self.outcome.is_some())
    }

    /// Returns the job's report. The caller fills in `state`, `error`, `seconds`, `timed_from_s` and the
    /// workers' `peak_rss_bytes`.
    pub fn report(&self) -> JobReport {
        let receipt = self.outcome.as_ref().and_then(|outcome| Some(&outcome.as_ref().ok()?.receipt));
        let report = self.metrics.report(&self.job, &self.execution, &self.result, receipt);
        let excluded_workers = self.faults.exclusions.history().to_vec();
        JobReport {
            progress: self.progress(),
            redone: self.redone(),
            excluded_workers,
            unlisted_excluded_workers: self.faults.exclusions.count_unlisted(),
            ..report
        }
    }
}
