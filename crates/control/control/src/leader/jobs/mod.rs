//! Which jobs run, whose task a free slot gets, and when a job is over.
//!
//! Each running job has a [`JobScheduler`], which knows its tasks and nothing of other jobs. A free slot goes to
//! the job with the fewest attempts under way, and jobs with equally few take turns. So every job gets a fair
//! share of the slots, even when there are more jobs than slots. A job that waits long for its first slot
//! preempts an attempt of a larger one.

mod admission;
mod crashes;
mod exclusions;
mod running;
mod slow;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewater_consensus::MAX_COMMAND;
use tidewater_scheduler::{CompletedJob, JobScheduler, SchedulerAction};
use tidewater_types::{
    AttemptId, ByteCount, Failure, FileId, JobId, JobReport, JobState, MIN_WORKERS_FOR_DEDICATED_LEADER, RedoneReport,
    TaskOutput, TaskError, WorkerId,
};

use self::exclusions::Exclusions;
use self::running::Running;
use super::links::{Link, Links};
use super::reports::{self, WorkerLists};
use crate::catalog::{Command, OpenJob};
use crate::context::Context;
use crate::history::{Begun, Timeline};
use crate::message::Order;
use crate::protocol::Version;

/// An entry is an fsync on every worker, so a job's losses are put in the log no more often than this.
const BETWEEN_RECAPS: Duration = Duration::from_secs(2);

/// How long a job with tasks to run may have no slot at all before one is taken from another job.
const PREEMPTION_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Jobs {
    running: BTreeMap<JobId, Running>,
    /// Their ends have been proposed.
    ending: BTreeSet<JobId>,
    /// Workers that may have room for a task, and a task to fill it.
    offers: BTreeSet<WorkerId>,
    queue_has_changed: bool,
    has_gathered: bool,
    pub worker_lists: WorkerLists,
    pub exclusions: Exclusions,
    /// When a job ended, and the disk that will be free once its runs have been removed.
    clearing: Option<(Duration, ByteCount)>,
    /// Crash reports that the log could not take when they came.
    unlogged_crashes: Vec<Command>,
    /// The position of the latest [`Command::RecordAges`].
    ages_logged_at: Version,
}

impl Jobs {
    pub fn look_at_queue(&mut self) {
        self.queue_has_changed = true;
    }

    pub fn offer(&mut self, worker: WorkerId) {
        self.offers.insert(worker);
    }

    pub fn worker_up(&mut self, cx: &Context, worker: WorkerId) {
        let Some(member) = cx.catalog.members.get(worker) else { return };
        for job in self.running.values_mut() {
            job.tell(|schedule| schedule.worker_up(member, cx.awake));
        }
        if takes_no_tasks(cx, worker) {
            self.worker_draining(cx, worker);
        }
    }

    pub fn worker_draining(&mut self, cx: &Context, worker: WorkerId) {
        self.running.values_mut().for_each(|job| job.schedule.worker_draining(worker, cx.awake));
    }

    pub fn worker_lost(&mut self, cx: &Context, worker: WorkerId, link: &Link) {
        self.exclusions.forget(worker);
        for (id, job) in &mut self.running {
            job.attempts =
                job.attempts.saturating_sub(link.attempts.iter().filter(|(of, _)| of == id).count());
            job.tell(|schedule| schedule.worker_lost(worker, cx.awake));
            // Its answer no longer counts, since the schedule has struck it from the result's holders.
            job.roll_call = None;
        }
    }

    /// A worker that the last leader thought alive has been declared dead without ever reporting.
    pub fn worker_missed(&mut self, worker: WorkerId) {
        for job in self.running.values_mut() {
            job.inherited.add(RedoneReport { lost_workers: vec![worker.to_string()], ..Default::default() });
        }
    }

    /// Puts what lost workers have cost each job in the log, for the report of a later leader.
    fn recap(&mut self, cx: &mut Context) {
        for (&id, job) in &mut self.running {
            job.date_losses(id, cx.age(id));
            let redone = job.redone();
            let is_news = cx.catalog.jobs.open(id).is_some_and(|open| open.redone != redone);
            if is_news && !redone.lost_workers.is_empty() && cx.awake >= job.next_recap {
                job.next_recap = cx.awake + BETWEEN_RECAPS;
                cx.propose(&Command::Recap { id, redone });
            }
        }
    }

    pub fn follow_suspects(&mut self, cx: &Context, links: &mut Links) {
        let cleared = links.review_suspects(cx);
        for job in self.running.values_mut() {
            for &worker in &cleared {
                job.tell(|schedule| schedule.worker_cleared(worker, cx.awake));
            }
            for worker in links.suspects() {
                job.schedule.worker_suspected(worker, cx.awake);
            }
        }
    }

    pub fn file_moved(&mut self, cx: &Context, file: FileId, holders: &[WorkerId]) {
        self.running.values_mut().for_each(|job| job.schedule.file_moved(file, holders, cx.awake));
    }

    /// A job with sealed work was admitted by an earlier leader, and does not queue again.
    pub fn adopt(&mut self, cx: &Context, links: &Links, worker: WorkerId, id: JobId, sealed: TaskOutput) {
        if let Some(open) = cx.catalog.jobs.open(id) {
            self.start(cx, links, open).schedule.adopt(worker, sealed, cx.awake);
        }
    }

    /// Only now do the workers that have not reported count as lost. A file of a result is reported by its writer
    /// alone, and would be given up if the holders of its other replicas were merely a moment later.
    pub fn end_gathering(&mut self, cx: &Context, links: &Links) {
        self.has_gathered = true;
        for job in self.running.values_mut() {
            for worker in mem::take(&mut job.unheard) {
                if !links.get(worker).is_some_and(Link::is_up) {
                    job.schedule.worker_lost(worker, cx.awake);
                }
            }
        }
    }

    pub fn note_history(&mut self, id: JobId, begun: Begun, timeline: Timeline) {
        let Some(job) = self.running.get_mut(&id) else { return };
        job.earlier_timeline.merge_until(timeline, job.timed_from);
        // Once this leader has handed out a task, a worker's counts may include its own.
        if job.schedule.attempts_started() == 0 && begun.attempts > job.begun_before.attempts {
            job.begun_before = begun;
        }
    }

    pub fn attempt_ended(
        &mut self,
        cx: &Context,
        worker: WorkerId,
        id: JobId,
        attempt: AttemptId,
        result: Result<TaskOutput, TaskError>,
    ) {
        let Some(job) = self.running.get_mut(&id) else { return };
        job.attempts = job.attempts.saturating_sub(1);
        match result {
            Ok(sealed) => job.tell(|schedule| schedule.attempt_succeeded(worker, sealed, cx.awake)),
            Err(error) => {
                if !matches!(error, TaskError::Cancelled | TaskError::InputTooLarge { .. }) {
                    tracing::warn!(job = %id, %attempt, %worker, %error, "attempt failed");
                }
                job.tell(|schedule| schedule.attempt_failed(worker, attempt, error, cx.awake));
            }
        }
    }

    /// Whether any job could miss this worker if it left now.
    pub fn need(&self, worker: WorkerId) -> bool {
        !self.ending.is_empty() || self.running.values().any(|job| job.schedule.needs_worker(worker))
    }

    pub fn progress(&self, id: JobId) -> (JobState, f64) {
        self.running
            .get(&id)
            .map_or((JobState::Queued, 0.0), |job| (JobState::Running, job.schedule.progress()))
    }

    /// The report of a job that is open.
    pub fn report(&self, cx: &Context, links: &Links, id: JobId) -> JobReport {
        let mut report = self.running.get(&id).map(Running::report).unwrap_or_default();
        (report.state, report.progress) = self.progress(id);
        (report.id, report.seconds) = (id.to_string(), cx.age(id).as_secs_f64());
        for worker in &mut report.workers {
            let link = worker.id.parse().ok().and_then(|id| links.get(id));
            worker.peak_rss_bytes = link.map(|link| link.vitals.peak_rss).unwrap_or_default();
        }
        report
    }

    /// Proposes the end of an open job. Says whether an end, this or an earlier one, is on its way.
    pub fn end(
        &mut self,
        cx: &mut Context,
        links: &Links,
        id: JobId,
        outcome: Result<CompletedJob, Failure>,
    ) -> bool {
        if self.ending.contains(&id) {
            return true;
        }
        // The members may have changed since the job was accepted.
        let labels = if saves(cx, id) { cx.catalog.members.check_labels() } else { Ok(()) };
        let outcome = outcome.and_then(|finished| labels.and_then(|()| fits_in_log(finished)));
        self.running.get(&id).inspect(|job| self.exclusions.follow(id, &job.schedule, cx.awake));
        let mut report = self.report(cx, links, id);
        self.worker_lists.set_aside(id, &mut report);
        let ending = reports::ending(cx, id, report, outcome);
        cx.propose(&Command::End { id, ending }).is_some() && self.ending.insert(id)
    }

    pub fn tick(&mut self, cx: &mut Context, links: &Links) {
        self.log_crashes(cx);
        self.log_ages(cx);
        self.running.values_mut().for_each(|job| job.schedule.tick(cx.awake));
        self.preempt_for_starved_jobs(cx);
        self.recap(cx);
        self.running.iter().for_each(|(&id, job)| self.exclusions.follow(id, &job.schedule, cx.awake));
        let overdue =
            cx.catalog.jobs.all_open().filter_map(|open| Some((open.job.id, self.overdue(cx, open)?)));
        for (id, failure) in overdue.collect::<Vec<_>>() {
            self.end(cx, links, id, Err(failure));
        }
        self.queue_has_changed = true;
    }

    fn preempt_for_starved_jobs(&mut self, cx: &Context) {
        let mut wanted_slots = Vec::new();
        for (id, job) in &mut self.running {
            let workers = if self.ending.contains(id) { Vec::new() } else { job.schedule.wanted_workers() };
            if workers.is_empty() {
                job.starved_since = None;
            } else if cx.awake >= *job.starved_since.get_or_insert(cx.awake) + PREEMPTION_DELAY {
                job.starved_since = None;
                wanted_slots.push((*id, workers));
            }
        }
        let mut largest_first: Vec<_> = self.running.iter_mut().collect();
        largest_first.sort_by_key(|(_, job)| Reverse(job.attempts));
        for (id, workers) in wanted_slots {
            let mut others = largest_first.iter_mut().filter(|(other, _)| **other != id);
            others.any(|(_, job)| job.schedule.yield_slot(&workers, cx.awake));
        }
    }

    /// Does all that the latest events have made possible.
    pub fn advance(&mut self, cx: &mut Context, links: &mut Links) {
        if mem::take(&mut self.queue_has_changed) {
            self.admit(cx, links);
        }
        self.apply_scheduler_actions(links);
        while links.has_room_for_tasks()
            && let Some(worker) = self.offers.pop_first()
        {
            self.fill(cx, links, worker);
            self.apply_scheduler_actions(links);
        }
        let undecided = self.running.iter_mut().filter(|(id, _)| !self.ending.contains(id));
        let done: Vec<_> =
            undecided.filter_map(|(&id, job)| Some((id, job.outcome(cx, links, id)?))).collect();
        for (id, outcome) in done {
            self.end(cx, links, id, outcome);
        }
    }

    fn start(&mut self, cx: &Context, links: &Links, open: &OpenJob) -> &mut Running {
        let id = open.job.id;
        self.running.entry(id).or_insert_with(|| {
            tracing::info!(job = %id, request_id = open.job.label.request_id, table = open.job.destination.table, "job running");
            let plan = open.plan();
            let mut schedule =
                JobScheduler::new(id, cx.term as u32, plan.clone(), cx.catalog.members.iter(), cx.awake);
            for (file, holders) in cx.catalog.moved_input(id, &plan) {
                schedule.file_moved(file, &holders, cx.awake);
            }
            let mut unheard = Vec::new();
            for worker in cx.catalog.members.iter().map(|member| member.id) {
                let is_up = links.get(worker).is_some_and(Link::is_up);
                if !is_up && !self.has_gathered {
                    unheard.push(worker);
                } else if !is_up {
                    schedule.worker_lost(worker, cx.awake);
                } else if takes_no_tasks(cx, worker) || links.is_stopping(worker) {
                    schedule.worker_draining(worker, cx.awake);
                } else {
                    self.offers.insert(worker);
                }
            }
            crashes::replay(cx, open, &mut schedule);
            let mut job = Running {
                schedule,
                unheard,
                accepted: open.accepted,
                disk: open.job.disk,
                attempts: 0,
                instalment: Version::default(),
                roll_call: None,
                inherited: open.redone.clone(),
                next_recap: cx.awake,
                timed_from: cx.age(id),
                begun_before: Begun::default(),
                earlier_timeline: Timeline::default(),
                served_at: cx.awake,
                starved_since: None,
                slow_workers: Vec::new(),
            };
            job.follow_slow_workers(cx, links, cx.age(id).as_secs_f64());
            job
        })
    }

    fn apply_scheduler_actions(&mut self, links: &mut Links) {
        for (&id, job) in &mut self.running {
            while let Some(action) = job.schedule.poll_action() {
                match action {
                    SchedulerAction::Wake(worker) => drop(self.offers.insert(worker)),
                    SchedulerAction::Cancel(worker, attempt) => {
                        links.order(worker, Order::Cancel(id, attempt))
                    }
                    SchedulerAction::Redirect(worker, attempt, moves) => {
                        links.order(worker, Order::Redirect(id, attempt, moves))
                    }
                    SchedulerAction::DropRun(worker, attempt) => links.order(worker, Order::Drop(id, attempt)),
                }
            }
        }
    }

    /// Fills a worker's slots. A job that runs alone also keeps one task waiting there, to hide the round
    /// trip; with several, that task would stand between a small job and the next free slot.
    fn fill(&mut self, cx: &Context, links: &mut Links, worker: WorkerId) {
        let Some(slots) = cx.catalog.members.get(worker).map(|member| member.slots() as usize) else {
            return;
        };
        let room = slots + usize::from(self.running.len() == 1);
        let mut jobs: Vec<_> = self.running.iter_mut().filter(|(id, _)| !self.ending.contains(id)).collect();
        while let Some(link) = links.get_mut(worker).filter(|link| link.is_ready())
            && let busy = link.attempts.len() + link.stopping.len()
            && busy < room
            && let Some(next) = (0..jobs.len())
                .min_by_key(|&at| (jobs[at].1.attempts, jobs[at].1.served_at, jobs[at].1.accepted))
        {
            let job = &mut *jobs[next].1;
            let Some(task) = job.schedule.next_task(worker, busy >= slots, cx.awake) else {
                jobs.swap_remove(next);
                continue;
            };
            job.attempts += 1;
            job.served_at = cx.awake;
            link.attempts.insert((task.job, task.attempt));
            links.order(
                worker,
                Order::Run { task: Arc::new(task), accepted: job.accepted, begun: job.begun() },
            );
        }
    }
}

fn saves(cx: &Context, id: JobId) -> bool {
    cx.catalog.jobs.open(id).is_some_and(|open| open.job.destination.table.is_some())
}

fn takes_no_tasks(cx: &Context, worker: WorkerId) -> bool {
    let members = &cx.catalog.members;
    members.is_draining(worker) || (worker == cx.me && members.count() >= MIN_WORKERS_FOR_DEDICATED_LEADER)
}

/// Half an entry is left for the report.
fn fits_in_log(finished: CompletedJob) -> Result<CompletedJob, Failure> {
    if crate::encode(&finished.manifest).len() > MAX_COMMAND / 2 {
        let files = finished.manifest.files.len();
        return Err(Failure::data(format!("the result has {files} files, too many for one table")));
    }
    Ok(finished)
}
