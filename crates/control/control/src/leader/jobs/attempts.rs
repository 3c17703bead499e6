//! Passes what workers report about attempts and their runs to each job's scheduler.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_types::{
    AttemptId, FileId, JobId, OngoingAttempt, Pass, StageId, TaskError, TaskOutput, WorkerId,
};

use super::awaited::is_holder_expected;
use super::{JobManager, crowding};
use crate::context::ControlContext;
use crate::leader::sessions::Sessions;
use crate::message::WorkerCommand;
use crate::protocol::CatalogVersion;

impl JobManager {
    /// Continues a pass that an earlier leader began.
    pub fn adopt_pass(
        &mut self,
        cx: &ControlContext,
        sessions: &Sessions,
        worker: WorkerId,
        (id, accepted): (JobId, CatalogVersion),
        writer: StageId,
        pass: &Pass,
    ) {
        let open = cx.catalog.jobs.open(id).filter(|open| open.accepted == accepted);
        if let Some(open) = open.filter(|_| sessions.shares_build(worker)) {
            self.start(cx, sessions, open).schedule.adopt_pass(writer, pass);
        }
    }

    /// Takes over an attempt that an earlier leader started, or has it cancelled.
    pub fn resume(
        &mut self,
        cx: &ControlContext,
        sessions: &mut Sessions,
        worker: WorkerId,
        (id, accepted): (JobId, CatalogVersion),
        ongoing: OngoingAttempt,
    ) {
        let open = cx
            .catalog
            .jobs
            .open(id)
            .filter(|open| open.accepted == accepted && sessions.shares_build(worker));
        let Some((open, session)) = open.zip(sessions.get_mut(worker)) else {
            return sessions.send(worker, WorkerCommand::Cancel(id, ongoing.attempt));
        };
        session.attempts.insert((id, ongoing.attempt));
        let job = self.start(cx, sessions, open);
        job.attempts += 1;
        job.schedule.resume(worker, ongoing, cx.uptime);
    }

    pub fn attempt_ended(
        &mut self,
        cx: &ControlContext,
        sessions: &Sessions,
        worker: WorkerId,
        id: JobId,
        attempt: AttemptId,
        result: Result<TaskOutput, TaskError>,
    ) {
        let Some(job) = self.running.get_mut(&id) else { return };
        tracing::trace!(job = %id, %attempt, %worker, has_succeeded = result.is_ok(), "attempt ended");
        job.attempts = job.attempts.saturating_sub(1);
        if let Err(TaskError::FileUnreadable { file, .. }) = result {
            job.schedule.set_file_awaited(file, is_holder_expected(cx, sessions, id, job, file));
        }
        match result {
            Ok(output) => {
                job.share.attempt_succeeded(Duration::from_millis(output.stats.milliseconds.into()));
                job.update_schedule(|schedule| schedule.attempt_succeeded(worker, output, cx.uptime))
            }
            Err(error) if job.crowding.may_explain(&error) && crowding::has_typical_memory(cx, worker) => {
                tracing::warn!(job = %id, %attempt, %worker, %error, "job waits for memory that other jobs' plans take");
                job.crowding.hold(cx.uptime);
                job.update_schedule(|schedule| {
                    schedule.attempt_failed(worker, attempt, TaskError::Cancelled, cx.uptime)
                });
            }
            Err(error) => {
                if !matches!(error, TaskError::Cancelled | TaskError::InputTooLarge { .. }) {
                    tracing::warn!(job = %id, %attempt, %worker, %error, "attempt failed");
                }
                job.update_schedule(|schedule| schedule.attempt_failed(worker, attempt, error, cx.uptime));
            }
        }
    }

    pub fn input_lost(
        &mut self,
        cx: &ControlContext,
        worker: WorkerId,
        id: JobId,
        attempt: AttemptId,
        error: &TaskError,
    ) {
        tracing::warn!(job = %id, %attempt, %worker, %error, "attempt waits for a lost run");
        if let Some(job) = self.running.get_mut(&id) {
            job.schedule.input_lost(worker, attempt, error, cx.uptime);
        }
    }

    pub fn source_refused(
        &mut self,
        cx: &ControlContext,
        worker: WorkerId,
        id: JobId,
        attempt: AttemptId,
        source: WorkerId,
    ) {
        if let Some(job) = self.running.get_mut(&id) {
            job.schedule.source_refused(worker, attempt, source, cx.uptime);
        }
    }

    pub fn attempt_stalled(&mut self, cx: &ControlContext, worker: WorkerId, id: JobId, attempt: AttemptId) {
        tracing::trace!(job = %id, %attempt, %worker, "attempt stalled");
        if let Some(job) = self.running.get_mut(&id) {
            job.schedule.attempt_stalled(worker, attempt, cx.uptime);
        }
    }

    pub fn fetch_ended(&mut self, worker: WorkerId, id: JobId, file: FileId, has_succeeded: bool) {
        if let Some(job) = self.running.get_mut(&id) {
            job.update_schedule(|schedule| schedule.fetch_ended(worker, file, has_succeeded));
            // The list of holders may have changed.
            job.replica_check = None;
        }
    }

    pub fn files_absent(
        &mut self,
        cx: &ControlContext,
        holder: WorkerId,
        id: JobId,
        absent: &BTreeSet<FileId>,
    ) {
        if let Some(job) = self.running.get_mut(&id) {
            job.update_schedule(|schedule| schedule.replicas_lost(holder, absent, cx.uptime));
            job.replica_check = None;
        }
    }

    pub fn runs_checked(&mut self, cx: &ControlContext, worker: WorkerId, id: JobId, lost: &[AttemptId]) {
        if let Some(job) = self.running.get_mut(&id) {
            job.schedule.runs_checked(worker, lost, cx.uptime);
        }
    }

    pub fn copy_ended(
        &mut self,
        cx: &ControlContext,
        worker: WorkerId,
        id: JobId,
        run: AttemptId,
        has_succeeded: bool,
    ) {
        if let Some(job) = self.running.get_mut(&id) {
            tracing::debug!(job = %id, %run, has_succeeded, "a copy of a run has ended");
            job.schedule.copy_ended(worker, run, has_succeeded, cx.uptime);
        }
    }
}
