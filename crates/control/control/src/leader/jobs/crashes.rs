//! The leader's side of [`crate::crash`]. It puts crash reports in the log, and passes them to the jobs'
//! schedulers.

use std::collections::BTreeSet;

use tidewater_scheduler::{CrashRecord, JobScheduler};
use tidewater_types::{Failure, FailureKind, WorkerId};

use crate::catalog::{CatalogCommand, OpenJob};
use crate::context::ControlContext;
use crate::crash::{CrashReport, TaskCrash};

/// The crash reports that the log was too busy to take when they arrived.
#[derive(Default)]
pub(in crate::leader) struct CrashReports(Vec<CatalogCommand>);

impl CrashReports {
    pub fn add(&mut self, cx: &mut ControlContext, worker: WorkerId, report: CrashReport) {
        let jobs: BTreeSet<_> = report.suspects.iter().map(|suspect| suspect.job.to_string()).collect();
        tracing::warn!(%worker, cause = %report.cause, ?jobs, "crashed while it ran tasks");
        self.0.push(CatalogCommand::RecordCrash { worker, report });
        self.propose(cx);
    }

    /// Proposes the pending reports, and keeps those that the log is too busy to take.
    pub(super) fn propose(&mut self, cx: &mut ControlContext) {
        self.0.retain(|command| cx.propose(command).is_none());
    }
}

/// Passes all the crashes that the log holds for a job to its scheduler.
pub(super) fn replay(cx: &ControlContext, open: &OpenJob, schedule: &mut JobScheduler) {
    // An elastic worker keeps its id when it loses its disk.
    let is_member = |worker: WorkerId| worker.is_elastic() || cx.catalog.members.get(worker).is_some();
    schedule.forget_crashes_of_former_members(is_member);
    for &TaskCrash { task, worker, incarnation, cause, is_conclusive } in open.crashes.iter() {
        if is_member(worker) {
            let cause = Failure::new(FailureKind::Faults, format!("{worker} {cause} (see its log)"));
            schedule.task_crashed(
                task,
                CrashRecord { worker, id: incarnation, cause, is_conclusive },
                cx.uptime,
            );
        }
    }
}
