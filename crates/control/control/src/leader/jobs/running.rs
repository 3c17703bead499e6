//! One running job: its scheduler, its history under earlier leaders, and the last steps before it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewater_scheduler::{CompletedJob, JobScheduler};
use tidewater_types::{
    ByteCount, Failure, JobId, JobPlan, JobReport, RedoneReport, SlowWorkerReport, StageId, TaskDescription,
    WorkerId,
};

use super::crowding::Crowding;
use super::sharing::{self, Share};
use crate::catalog::{OpenJob, listing};
use crate::context::ControlContext;
use crate::history::{AttemptCounts, CountsByStage, StageCounts, Timeline};
use crate::leader::chunked_proposal;
use crate::leader::replica_check::ReplicaCheck;
use crate::leader::sessions::{Sessions, busy_heartbeat_interval};
use crate::message::WorkerCommand;
use crate::protocol::CatalogVersion;

/// The report goes into the log, so it lists only this many slow workers.
const MAX_REPORTED_SLOW_WORKERS: usize = 64;

pub(super) type RunningJobs = BTreeMap<JobId, RunningJob>;

pub(super) struct RunningJob {
    pub schedule: JobScheduler,
    /// During a new leader's sync, the members that had not reported when the scheduler was created.
    pub awaited: Vec<WorkerId>,
    pub accepted: CatalogVersion,
    pub disk: ByteCount,
    pub attempts: usize,
    /// The version of the latest chunk of the result's file list.
    pub last_chunk: CatalogVersion,
    /// This is set after a job that saves a table has succeeded, until its end is proposed.
    pub replica_check: Option<ReplicaCheck>,
    /// The losses that the scheduler cannot know of: those under earlier leaders, and workers that died with
    /// the last one.
    pub inherited: RedoneReport,
    pub next_redone_record: Duration,
    /// The job's age when this leader last lost each member. The report leaves out those that the job did not need.
    lost_members: BTreeMap<WorkerId, f64>,
    /// The job's age when its scheduler was created.
    pub timed_from: Duration,
    /// The work that earlier leaders assigned, as the workers remember it.
    pub earlier_counts: AttemptCounts,
    pub earlier_stage_counts: CountsByStage,
    pub earlier_timeline: Timeline,
    pub share: Share,
    slow_workers: Vec<SlowWorkerReport>,
    ever_slow: BTreeSet<WorkerId>,
    /// How many of the job's late owners have been logged.
    late_owners: usize,
    was_waiting: bool,
    /// Whether its scheduler has not been told of some live workers, for lack of memory.
    pub lacks_workers: bool,
    pub crowding: Crowding,
    /// The time that the job has lost because other jobs had slots that its tasks were ready for.
    pub time_behind_others: Duration,
}

impl RunningJob {
    pub fn new(
        cx: &ControlContext,
        sessions: &Sessions,
        open: &OpenJob,
        plan: &JobPlan,
        schedule: JobScheduler,
        awaited: Vec<WorkerId>,
    ) -> Self {
        let id = open.job.id;
        let mut job = Self {
            share: Share::new(&open.job.metadata, plan, schedule.usable_slots(), cx.uptime),
            schedule,
            awaited,
            accepted: open.accepted,
            disk: open.job.disk,
            attempts: 0,
            last_chunk: CatalogVersion::default(),
            replica_check: None,
            inherited: open.redone.clone(),
            next_redone_record: cx.uptime,
            lost_members: BTreeMap::new(),
            timed_from: cx.age(id),
            earlier_counts: AttemptCounts::default(),
            earlier_stage_counts: CountsByStage::default(),
            earlier_timeline: Timeline::default(),
            slow_workers: Vec::new(),
            ever_slow: BTreeSet::new(),
            late_owners: 0,
            was_waiting: false,
            lacks_workers: false,
            crowding: Crowding::default(),
            time_behind_others: Duration::ZERO,
        };
        sharing::choose_lane(&mut job, cx.age(id));
        job.sync_slow_workers(cx, sessions, cx.age(id).as_secs_f64());
        job
    }

    /// Sends a task that the scheduler has started to its worker.
    pub fn assign(
        &mut self,
        cx: &ControlContext,
        sessions: &mut Sessions,
        worker: WorkerId,
        mut task: TaskDescription,
        is_extra: bool,
    ) {
        let Some(session) = sessions.get_mut(worker) else { return };
        tracing::trace!(job = %task.job, attempt = %task.attempt, %worker, stage = task.stage.0, fragment = ?task.fragment, is_extra, "attempt assigned");
        self.attempts += 1;
        self.share.attempt_started(cx.uptime);
        session.attempts.insert((task.job, task.attempt));
        session.extras.extend(is_extra.then_some((task.job, task.attempt)));
        let repeats_sources = session.sources.omit(&mut task.sources);
        sessions.brief(cx, worker, task.job);
        let command = WorkerCommand::Run {
            stage_counts: self.earlier_stage_counts.plus(task.stage, self.stage_counts(task.stage)),
            task: Arc::new(task),
            repeats_sources,
            accepted: self.accepted,
            counts: self.counts(),
            heartbeat_interval: busy_heartbeat_interval(cx.worker_count()),
            is_extra,
        };
        sessions.send(worker, command);
    }

    pub fn sync_slow_workers(&mut self, cx: &ControlContext, sessions: &Sessions, age_s: f64) {
        let slow: Vec<_> = sessions.slow.iter().collect();
        self.schedule.set_slow_workers(&slow, cx.uptime);
        let logged = std::mem::replace(&mut self.late_owners, self.schedule.late_owners().len());
        for worker in self.schedule.late_owners().skip(logged) {
            tracing::info!(%worker, "is late in a shuffle, so idle workers take its part");
        }
        for (worker, slowness) in slow {
            if self.ever_slow.insert(worker) && self.slow_workers.len() < MAX_REPORTED_SLOW_WORKERS {
                self.slow_workers.push(SlowWorkerReport {
                    id: worker.to_string(),
                    resource: slowness.metric.resource(),
                    relative_rate: slowness.relative_rate(),
                    at_s: age_s,
                });
            }
        }
    }

    pub fn set_awaited(&mut self, id: JobId, members: BTreeSet<WorkerId>, space: ByteCount, now: Duration) {
        let is_waiting = self.schedule.is_waiting();
        match (std::mem::replace(&mut self.was_waiting, is_waiting), is_waiting) {
            (false, true) => {
                tracing::warn!(job = %id, absent = members.len(), %space, "job waits for input or disk space that is away")
            }
            (true, false) => tracing::info!(job = %id, "job has stopped waiting"),
            _ => {}
        }
        self.schedule.set_awaited(members, space, now);
    }

    pub fn time_lost_to_others(&self, now: Duration) -> Duration {
        self.time_behind_others + self.crowding.time_held(now)
    }

    pub fn redone(&self) -> RedoneReport {
        let mut redone = self.inherited.clone();
        redone.add(self.schedule.redone());
        redone
    }

    pub fn record_loss(&mut self, worker: WorkerId, age: Duration) {
        self.inherited.lost_at_s.entry(worker.to_string()).and_modify(|at_s| *at_s = age.as_secs_f64());
        if !worker.is_elastic() {
            self.lost_members.insert(worker, age.as_secs_f64());
        }
    }

    /// Returns the job's age when it last lost this member, or zero if it never had it.
    pub fn latest_loss_s(&self, member: WorkerId) -> f64 {
        let logged = || self.inherited.lost_at_s.get(&member.to_string());
        self.lost_members.get(&member).or_else(logged).copied().unwrap_or(0.0)
    }

    pub fn timestamp_losses(&mut self, id: JobId, age: Duration) {
        for worker in self.redone().lost_workers {
            self.inherited.lost_at_s.entry(worker).or_insert_with_key(|worker| {
                tracing::warn!(job = %id, %worker, "job lost a worker that died or restarted, and redoes its work");
                age.as_secs_f64()
            });
        }
    }

    /// The plan's estimate is of the time since the job left the queue.
    pub fn progress(&self, age: Duration) -> f64 {
        let queued = if self.earlier_counts.attempts == 0 { self.timed_from } else { Duration::ZERO };
        self.schedule.progress_at(age.saturating_sub(queued))
    }

    pub fn report(&self) -> JobReport {
        let timed_from_s = self.timed_from.as_secs_f64();
        let mut report = JobReport { redone: self.redone(), timed_from_s, ..self.schedule.report() };
        report.excluded_workers.iter_mut().for_each(|worker| worker.at_s += timed_from_s);
        report.slow_workers.clone_from(&self.slow_workers);
        report.unlisted_slow_workers = (self.ever_slow.len() - self.slow_workers.len()) as u32;
        self.counts().complete(&mut report);
        self.earlier_stage_counts.complete(&mut report, |stage| self.stage_counts(stage));
        self.earlier_timeline.complete(&mut report);
        report
    }

    fn stage_counts(&self, stage: StageId) -> StageCounts {
        let (first, redone) = self.schedule.first_and_repeated_starts(stage);
        StageCounts { first, redone }
    }

    pub fn counts(&self) -> AttemptCounts {
        let speculative_attempts = self.schedule.speculative_attempts_started();
        self.earlier_counts.plus(AttemptCounts {
            input_bytes: self.schedule.input_bytes_started(),
            attempts: self.schedule.attempts_started() - speculative_attempts,
            speculative_attempts,
        })
    }

    /// Applies a change to the scheduler. Until the end is proposed, a fault can still make a finished job
    /// run again.
    pub fn update_schedule(&mut self, change: impl FnOnce(&mut JobScheduler)) {
        self.schedule.update_uncommitted(change);
        self.replica_check = self.replica_check.take().filter(|_| self.schedule.outcome().is_some());
    }

    pub fn outcome(
        &mut self,
        cx: &mut ControlContext,
        sessions: &mut Sessions,
        id: JobId,
    ) -> Option<Result<CompletedJob, Failure>> {
        let outcome = self.schedule.outcome()?;
        if let (Ok(finished), None) = (outcome, &self.replica_check)
            && cx.catalog.jobs.is_open(id)
        {
            if cx.catalog.version < self.last_chunk {
                return None;
            }
            if let Some(next) = chunked_proposal::next(cx, id, &listing::pack(&finished.manifest.files)) {
                self.last_chunk = cx.propose(&next).unwrap_or(self.last_chunk);
                return None;
            }
        }
        if outcome.as_ref().is_ok_and(|finished| !keep_draining_holders(cx, finished)) {
            return None;
        }
        if let (Ok(finished), true) = (outcome, saves(cx, id)) {
            let files = &finished.manifest.files;
            let replica_check = self.replica_check.get_or_insert_with(|| ReplicaCheck::new(id, files));
            return replica_check.advance(sessions, files).then(|| outcome.clone());
        }
        Some(outcome.clone())
    }
}

/// A draining worker takes a replica if no other can, and its removal may have been requested before that. Returns
/// whether every such holder is now sure to stay. One that leaves all the same is a loss, which the scheduler handles.
fn keep_draining_holders(cx: &mut ControlContext, finished: &CompletedJob) -> bool {
    let is_holder =
        |worker: &WorkerId| finished.manifest.files.iter().any(|file| file.holders.contains(worker));
    let mut holders = cx.catalog.members.draining().map(|(worker, _)| worker).filter(is_holder);
    holders.all(|worker| cx.consensus.cancel_removal(cx.now, worker))
}

/// Whether an open job saves its result as a table.
pub(super) fn saves(cx: &ControlContext, id: JobId) -> bool {
    cx.catalog.jobs.open(id).is_some_and(|open| open.job.destination.table.is_some())
}
