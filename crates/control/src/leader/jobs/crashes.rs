//! The leader's side of [`crate::crash`]: logging reports, isolating suspects, and failing the job at fault.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_model::{AttemptId, Failure, FailureKind, JobId, Task, WorkerId};

use super::Jobs;
use super::running::Running;
use crate::catalog::Command;
use crate::context::Context;
use crate::crash::CrashReport;
use crate::leader::links::Links;
use crate::message::Order;

/// Once a job has kept the others waiting this long, none of its further attempts is isolated. Otherwise
/// a suspect that never ends would make every other job miss its time bound.
const MAX_ISOLATION_TIME: Duration = Duration::from_secs(120);
/// An isolated attempt waits this long for the other jobs' attempts to stop. It then starts all the same,
/// but a crash during it is not conclusive.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// The isolated attempts that are running. They all belong to one job, and no other job is given tasks.
#[derive(Default)]
pub(super) struct Isolation {
    job: Option<JobId>,
    attempts: BTreeSet<AttemptId>,
    /// Those that their workers have not been told to start yet.
    held: Vec<(WorkerId, AttemptId)>,
    drain_deadline: Duration,
}

impl Isolation {
    pub fn excludes(&self, job: JobId) -> bool {
        self.job.is_some_and(|isolated| isolated != job)
    }

    /// Isolates an attempt that is about to be sent if its task is a suspect, and returns whether it did.
    /// The first such attempt cancels those of all other jobs, which costs them no retries.
    pub fn begin_if_suspect(
        &mut self,
        cx: &Context,
        links: &mut Links,
        job: &Running,
        worker: WorkerId,
        task: &Task,
    ) -> bool {
        assert!(!self.excludes(task.job), "no task is handed out while another job is isolated");
        let is_suspect = cx.catalog.jobs.open(task.job).is_some_and(|it| it.crashes.is_suspect(task.key()));
        if !is_suspect || job.isolated_for >= MAX_ISOLATION_TIME {
            return false;
        }
        self.attempts.insert(task.attempt);
        self.held.push((worker, task.attempt));
        if self.job.replace(task.job).is_none() {
            self.drain_deadline = cx.awake + DRAIN_TIMEOUT;
            tracing::warn!(job = %task.job, "pausing other jobs to retry a task that ran on a crashed worker");
            links.cancel_attempts(|other| other != task.job);
        }
        true
    }

    /// Starts the held attempts once the other jobs have stopped. Until then, one of their requests could
    /// still crash a worker.
    pub fn start_held_attempts(&mut self, cx: &Context, links: &mut Links) {
        let Some(job) = self.job.filter(|_| !self.held.is_empty()) else { return };
        let is_alone = links.run_only(job);
        if is_alone || cx.awake >= self.drain_deadline {
            self.send_starts(links, job, is_alone);
        }
    }

    fn send_starts(&mut self, links: &mut Links, job: JobId, is_alone: bool) {
        for (worker, attempt) in self.held.drain(..) {
            links.order(worker, Order::StartIsolated { job, attempt, is_alone });
        }
    }

    /// The attempt has ended, has been cancelled, or is lost with its worker.
    pub fn release(&mut self, job: JobId, attempt: AttemptId) {
        if self.job == Some(job) {
            self.attempts.remove(&attempt);
        }
    }
}

impl Jobs {
    pub fn crash_reported(&mut self, cx: &mut Context, worker: WorkerId, report: CrashReport) {
        let jobs: BTreeSet<_> = report.suspects.iter().map(|suspect| suspect.job.to_string()).collect();
        tracing::warn!(%worker, cause = %report.cause, ?jobs, "crashed while it ran tasks");
        self.unlogged_crashes.push(Command::RecordCrash { worker, report });
        self.log_crashes(cx);
    }

    /// A job's history of crashes has grown.
    pub fn crash_logged(&mut self, cx: &Context, id: JobId) {
        if let Some((job, open)) = self.running.get_mut(&id).zip(cx.catalog.jobs.open(id)) {
            open.crashes.iter().for_each(|it| job.schedule.task_crashed(it.task, it.worker, cx.awake));
        }
        self.queue_has_changed = true;
    }

    /// Proposes the reports, and keeps those that the log cannot take just now.
    pub(super) fn log_crashes(&mut self, cx: &mut Context) {
        self.unlogged_crashes.retain(|command| cx.propose(command).is_none());
    }

    pub(super) fn fail_crashing_jobs(&mut self, cx: &mut Context, links: &Links) {
        let failures: Vec<_> =
            self.running.iter().filter_map(|(&id, job)| Some((id, failure(cx, id, job)?))).collect();
        for (id, failure) in failures {
            self.end(cx, links, id, Err(failure));
        }
    }

    pub(super) fn count_isolation_time(&mut self, elapsed: Duration) {
        if let Some(job) = self.isolation.job.and_then(|id| self.running.get_mut(&id)) {
            job.isolated_for += elapsed;
        }
    }

    /// Lets the other jobs have tasks again once no isolated attempt is left.
    pub(super) fn end_isolation_if_over(&mut self, cx: &Context, links: &mut Links) {
        let Some(id) = self.isolation.job else { return };
        if self.isolation.attempts.is_empty() || !self.running.contains_key(&id) {
            // A held attempt blocks its worker's queue, even after its job has ended.
            self.isolation.send_starts(links, id, false);
            self.isolation = Isolation::default();
            self.offers.extend(cx.catalog.members.iter().map(|member| member.id));
        }
    }
}

fn failure(cx: &Context, id: JobId, job: &Running) -> Option<Failure> {
    let members = &cx.catalog.members;
    let is_member = |worker| members.get(worker).is_some();
    let crashes = cx.catalog.jobs.open(id)?.crashes.conclusive(members.count(), is_member)?;
    let task = job.schedule.describe_task(crashes[0].task);
    let mut seen = BTreeSet::new();
    let first_of_each = crashes.iter().filter(|crash| seen.insert(crash.worker));
    let causes: Vec<_> = first_of_each.map(|crash| format!("{} {}", crash.worker, crash.cause)).collect();
    let message = format!(
        "{task} crashed the worker that ran it {} times, and is not tried again: {}. See those workers' logs",
        crashes.len(),
        causes.join(", and ")
    );
    Some(Failure::new(FailureKind::Faults, message))
}
