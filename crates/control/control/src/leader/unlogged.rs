//! Deciding which jobs and statements stay [out of the log](crate::catalog::Unlogged).
//!
//! The leader does not confirm its term before it runs such a job. The plan lists its files, which the client got from a
//! confirmed read, and files never change. So even a deposed leader gives the right rows, or none.

use tidewater_scheduler::JobScheduler;
use tidewater_types::{ByteCount, JobPlan, OutputDestination, Statement};

use super::requests::{RequestHandler, check_submission, new_job};
use crate::catalog::{NewJob, PlanSize};
use crate::context::ControlContext;
use crate::crash::CrashReport;
use crate::protocol::{JobSubmission, MAX_UNLOGGED_PLAN_SIZE, lost_query};

/// The plans of the unlogged jobs may together take this fraction of the smallest memory cap.
const PLANS_SHARE_OF_CAP: u64 = 512;
/// The leader itself sends the plan to each worker that gets a task.
const MAX_BYTES_SENT: u64 = 1 << 20;

impl RequestHandler<'_> {
    /// Returns whether it has accepted the job. Otherwise the job must take the way through the log, which has the
    /// refusals and the wait for room.
    pub(super) fn accept_unlogged(&mut self, cx: &mut ControlContext, submission: &JobSubmission) -> bool {
        let JobSubmission { id, fingerprint, reads, plan, .. } = submission;
        let is_eligible = fingerprint.is_none()
            && plan.destination.table.is_none()
            && !cx.catalog.jobs.knows(*id)
            && cx.catalog.jobs.staged(*id).is_empty()
            && reads.iter().flatten().all(|&version| self.leases.can_keep(cx, version))
            && plan.all_inputs().zip(reads).all(|(input, read)| read.is_none() || !input.files.is_empty())
            && check_submission(cx, submission).is_ok()
            && cx.check_readable(&plan.physical_plan).is_ok();
        let without_replicas = || JobPlan { destination: OutputDestination::new(None, 0), ..plan.clone() };
        let Some(Ok(encoded)) = is_eligible.then(|| cx.encode_request(&without_replicas())) else {
            return false;
        };
        let size = ByteCount(encoded.len() as u64);
        let total = cx.unlogged.plan_bytes() + size;
        let as_one_plan = PlanSize { bytes: total.as_usize(), room_for_plans: plan.room_for_plans };
        let max_receivers = MAX_BYTES_SENT / size.0;
        size <= MAX_UNLOGGED_PLAN_SIZE
            && total.0 <= cx.catalog.members.smallest_cap().0 / PLANS_SHARE_OF_CAP
            && (cx.worker_count() as u64 <= max_receivers
                || JobScheduler::estimate_size(plan, cx.workers()).1 <= max_receivers)
            && cx.catalog.jobs.has_memory_for(*id, &[as_one_plan])
            && !self.jobs.is_short_of_memory()
            && self.jobs.has_disk(cx, self.sessions, *id, plan.peak_disk) == Ok(true)
            && cx.unlogged.accept(NewJob { plan: encoded, ..new_job(submission) }, cx.catalog.version).is_ok()
    }

    /// Only a job in the log can be convicted of crashing workers.
    pub(super) fn give_up_unlogged_suspects(&mut self, cx: &mut ControlContext, report: &CrashReport) {
        for suspect in &report.suspects {
            if cx.unlogged.jobs.is_open(suspect.job) {
                self.jobs.end(
                    cx,
                    self.sessions,
                    suspect.job,
                    Err(lost_query("a worker crashed while it ran")),
                );
            }
        }
    }
}

/// Whether a statement's outcome must outlast this leader.
pub(super) fn needs_log(cx: &ControlContext, told: &Statement) -> bool {
    [&told.table, &told.output, &told.request_id].into_iter().any(Option::is_some)
        || told.due_ms.is_some()
        || cx.catalog.statements.find(told.id).is_some()
        || cx.catalog.jobs.knows(told.id)
}
