//! Admission control, which decides whether a job is refused, queued or started, and how long it may stay
//! open.
//!
//! Admission depends on free disk. Space that running jobs and recently ended jobs hold counts as available,
//! because they will release it.

use std::time::Duration;

use tidewater_types::{ByteCount, Failure, FailureKind, JobId};

use super::JobManager;
use crate::catalog::{CatalogCommand, OpenJob, refusal};
use crate::context::ControlContext;
use crate::leader::sessions::Sessions;

const MAX_RUNNING: usize = 32;
/// A job that has been queued this long fails.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3600);
/// For this long after a job ends, workers may still be deleting its runs, or may not have reported the space
/// yet.
const CLEANUP_PERIOD: Duration = Duration::from_secs(15);
/// A job's age is logged each time it has grown by half of this process's uptime, within these limits. So a
/// stable leader writes few entries, and leaders that keep restarting lose at most half of the elapsed time.
const MIN_AGE_STEP: Duration = Duration::from_secs(2);
const MAX_AGE_STEP: Duration = Duration::from_secs(60);

impl JobManager {
    /// Refuses a job that would not fit even after the other jobs have released their disk space.
    pub fn check_disk(
        &self,
        cx: &ControlContext,
        sessions: &Sessions,
        needed: ByteCount,
    ) -> Result<(), Failure> {
        let room = self.reclaimable_disk(cx, sessions).max(self.recent_reclaimable_disk(cx));
        if needed > room {
            return Err(refusal(format!(
                "this needs about {needed} of disk, and the workers have {room} free: drop a table or add workers"
            )));
        }
        Ok(())
    }

    /// Starts the queued jobs that fit beside the running ones. A small job may overtake a large one, but the
    /// oldest job always runs, so none starves.
    pub(super) fn admit(&mut self, cx: &ControlContext, sessions: &Sessions) {
        let mut open: Vec<&OpenJob> = cx.catalog.jobs.all_open().collect();
        if open.len() == self.running.len() {
            return;
        }
        open.sort_by_key(|open| open.accepted);
        let reserved = self.running.values().map(|job| job.disk.0 as f64 * (1.0 - job.schedule.progress()));
        let mut free = sessions.free_disk(cx).0.saturating_sub(reserved.sum::<f64>() as u64);
        for (place, open) in open.into_iter().enumerate() {
            let fits = place == 0 || (open.job.disk.0 <= free && self.running.len() < MAX_RUNNING);
            if fits && !self.running.contains_key(&open.job.id) {
                free = free.saturating_sub(open.job.disk.0);
                self.start(cx, sessions, open);
            }
        }
    }

    /// Returns a failure if the job has been open for too long. The scheduler's own limit restarts with each
    /// leader, and this one does not.
    pub(super) fn overdue(&self, cx: &ControlContext, open: &OpenJob) -> Option<Failure> {
        let age = cx.age(open.job.id);
        let Some(job) = self.running.get(&open.job.id) else {
            let message = || format!("the job waited {} s for {} of free disk", age.as_secs(), open.job.disk);
            return (age > QUEUE_TIMEOUT).then(|| refusal(message()));
        };
        let bound = job.schedule.time_bound().saturating_mul(2).saturating_add(QUEUE_TIMEOUT);
        let message = || format!("the job had not ended after {} s, under several leaders", bound.as_secs());
        (age > bound).then(|| Failure::new(FailureKind::Faults, message()))
    }

    pub(super) fn log_ages(&mut self, cx: &mut ControlContext) {
        let action = (cx.uptime / 2).clamp(MIN_AGE_STEP, MAX_AGE_STEP);
        let is_due = cx.catalog.jobs.all_open().any(|open| cx.age(open.job.id) >= open.age + action);
        if is_due && cx.catalog.version >= self.ages_logged_at {
            let ages = cx.catalog.jobs.all_open().map(|open| (open.job.id, cx.age(open.job.id))).collect();
            self.ages_logged_at = cx.propose(&CatalogCommand::RecordAges(ages)).unwrap_or_default();
        }
    }

    pub fn ended(&mut self, cx: &ControlContext, sessions: &Sessions, id: JobId) {
        let room = self.reclaimable_disk(cx, sessions);
        if self.recent_reclaimable_disk(cx) <= room {
            self.last_cleanup = Some((cx.uptime, room));
        }
        self.running.remove(&id);
        self.exclusions.job_ended(id, |other| self.running.contains_key(&other));
        self.ending.remove(&id);
        self.queue_has_changed = true;
    }

    /// Estimates the disk space that will be free once the running jobs have released theirs.
    fn reclaimable_disk(&self, cx: &ControlContext, sessions: &Sessions) -> ByteCount {
        let in_use: f64 = self.running.values().map(|job| job.disk.0 as f64 * job.schedule.progress()).sum();
        ByteCount(sessions.free_disk(cx).0.saturating_add(in_use as u64))
    }

    fn recent_reclaimable_disk(&self, cx: &ControlContext) -> ByteCount {
        self.last_cleanup
            .filter(|(ended, _)| cx.uptime < *ended + CLEANUP_PERIOD)
            .map_or(ByteCount(0), |(_, room)| room)
    }
}
