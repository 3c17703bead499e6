//! Admission control, which decides whether a job is refused, and how long it may stay open.
//!
//! Admission depends on free disk. Space that running jobs and recently ended jobs hold counts as available,
//! because they will release it. The [`Queue`] decides when an accepted job starts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_memory::WorkerBudget;
use tidewater_types::{ByteCount, Cause, Failure, FailureKind, JobId};

use super::awaited;
use super::queue::Queue;
use super::running::{RunningJob, RunningJobs};
use crate::catalog::{CatalogCommand, OpenJob, refusal};
use crate::context::ControlContext;
use crate::leader::ledger::RoomForJobs;
use crate::leader::sessions::Sessions;
use crate::protocol::CatalogVersion;

/// A job that has been queued this long, and has never started, fails.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3600);
/// The start of a job is logged only once it is this old, so that a short job costs no further entry.
const MIN_AGE_TO_LOG_START: Duration = Duration::from_secs(60);
/// For this long after a job ends, workers may still be deleting its runs, or may not have reported the space
/// yet.
const CLEANUP_PERIOD: Duration = Duration::from_secs(15);
/// A job's age is logged each time it has grown by half of this process's uptime, within these limits. So a
/// stable leader writes few entries, and leaders that keep restarting lose at most half of the elapsed time.
const MIN_AGE_STEP: Duration = Duration::from_secs(2);
const MAX_AGE_STEP: Duration = Duration::from_secs(60);
/// A worker measures its disk every second, and its next heartbeat follows within half a second.
const MAX_RESOURCES_AGE: Duration = Duration::from_millis(1600);
const SHORTAGE_RETENTION: Duration = Duration::from_secs(30);
const MAX_SHORTAGES: usize = 256;

#[derive(Default)]
pub(super) struct Admission {
    /// When each job or upload was first found not to fit on the disks.
    short_of_disk: BTreeMap<JobId, Duration>,
    /// When a job last ended, and the disk space that will be free once its runs are deleted.
    last_cleanup: Option<(Duration, ByteCount)>,
    pub queue: Queue,
    /// The position of the latest [`CatalogCommand::RecordAges`].
    ages_logged_at: CatalogVersion,
    /// The position of the latest [`CatalogCommand::RecordStarts`].
    starts_logged_at: CatalogVersion,
}

impl Admission {
    /// Disk space may have been freed since the workers last measured it. So a request that does not fit is
    /// refused only when every measurement is newer than its first try. Until then this returns false, and
    /// the client retries.
    pub fn has_disk(
        &mut self,
        cx: &ControlContext,
        sessions: &Sessions,
        running: &RunningJobs,
        id: JobId,
        needed: ByteCount,
    ) -> Result<bool, Failure> {
        let Err(refusal) = self.check_disk(cx, sessions, running, needed) else { return Ok(true) };
        self.short_of_disk.retain(|_, since| cx.uptime < *since + SHORTAGE_RETENTION);
        if self.short_of_disk.len() < MAX_SHORTAGES {
            self.short_of_disk.entry(id).or_insert(cx.uptime);
        }
        let may_be_stale =
            self.short_of_disk.get(&id).is_some_and(|&since| cx.uptime < since + MAX_RESOURCES_AGE);
        if may_be_stale { Ok(false) } else { Err(refusal) }
    }

    /// Refuses a job that would not fit even after the other jobs have released their disk space.
    fn check_disk(
        &self,
        cx: &ControlContext,
        sessions: &Sessions,
        running: &RunningJobs,
        needed: ByteCount,
    ) -> Result<(), Failure> {
        let room = reclaimable_disk(cx, sessions, running).max(self.recent_reclaimable_disk(cx));
        if needed > room {
            return Err(refusal(format!(
                "this needs about {needed} of disk, and the workers have {room} free: drop a table or add workers"
            )).because(Cause::ShortOfDisk));
        }
        Ok(())
    }

    /// Remembers how much disk an ending job will release. Call it while the job is still in `running`.
    pub fn job_ended(&mut self, cx: &ControlContext, sessions: &Sessions, running: &RunningJobs) {
        let room = reclaimable_disk(cx, sessions, running);
        if self.recent_reclaimable_disk(cx) <= room {
            self.last_cleanup = Some((cx.uptime, room));
        }
    }

    pub fn log_ages(&mut self, cx: &mut ControlContext) {
        let step = (cx.uptime / 2).clamp(MIN_AGE_STEP, MAX_AGE_STEP);
        let is_due = cx.catalog.jobs.all_open().any(|open| cx.age(open.job.id) >= open.age + step);
        if is_due && cx.catalog.version >= self.ages_logged_at {
            let ages = cx.catalog.jobs.all_open().map(|open| (open.job.id, cx.age(open.job.id))).collect();
            self.ages_logged_at = cx.propose(&CatalogCommand::RecordAges(ages)).unwrap_or_default();
        }
    }

    /// Logs which jobs have started, so that a later leader does not take their age for time in the queue.
    pub fn log_starts(&mut self, cx: &mut ControlContext, running: &RunningJobs) {
        if cx.catalog.version < self.starts_logged_at {
            return;
        }
        let is_due = |id: JobId| {
            cx.age(id) >= MIN_AGE_TO_LOG_START
                && cx.catalog.jobs.open(id).is_some_and(|open| open.max_age.is_none())
        };
        let due = running.iter().filter(|&(&id, _)| is_due(id));
        let starts: Vec<_> = due.map(|(&id, job)| (id, max_age(job))).collect();
        if !starts.is_empty() {
            self.starts_logged_at = cx.propose(&CatalogCommand::RecordStarts(starts)).unwrap_or_default();
        }
    }

    /// Returns a failure if the job has been open for too long. The scheduler's own limit restarts with each
    /// leader, and this one does not.
    pub fn overdue(&self, cx: &ControlContext, running: &RunningJobs, open: &OpenJob) -> Option<Failure> {
        if open.is_from_old_release() {
            let message = "the job had not ended when the cluster was upgraded from an older format. Nothing was saved: \
                           run the statement again, with a new request id if it had one";
            return Some(Failure::new(FailureKind::Faults, message));
        }
        let age = cx.age(open.job.id);
        let Some(bound) = running.get(&open.job.id).map(max_age).or(open.max_age) else {
            let message = || {
                let seconds = age.as_secs();
                if self.queue.waiting_for_disk.contains(&open.job.id) {
                    format!("the job waited {seconds} s for {} of free disk", open.job.disk)
                } else {
                    let count = running.len();
                    format!(
                        "the job waited {seconds} s behind {count} others, and the leader had no room for more"
                    )
                }
            };
            // A refusal asks for the same command again, but the end of a job closes its request id.
            let failure = || match open.job.fingerprint {
                Some(_) => Failure::new(FailureKind::Faults, message()),
                None => refusal(message()),
            };
            return (age > QUEUE_TIMEOUT).then(failure);
        };
        let message = || {
            let seconds = bound.as_secs();
            let waited = running.get(&open.job.id).map(|job| job.time_lost_to_others(cx.uptime));
            match waited.filter(|&waited| waited >= bound / 4).map(|waited| waited.as_secs()) {
                Some(waited) => format!(
                    "the job had not ended after {seconds} s, of which it waited {waited} s for other jobs"
                ),
                None => format!("the job had not ended after {seconds} s, under several leaders"),
            }
        };
        (age > bound).then(|| Failure::new(FailureKind::Faults, message()))
    }

    fn recent_reclaimable_disk(&self, cx: &ControlContext) -> ByteCount {
        self.last_cleanup
            .filter(|(ended, _)| cx.uptime < *ended + CLEANUP_PERIOD)
            .map_or(ByteCount(0), |(_, room)| room)
    }
}

/// Tells each job how much space it could take now without taking any that the others were admitted with.
pub(super) fn offer_space(cx: &ControlContext, sessions: &Sessions, running: &mut RunningJobs) {
    if running.is_empty() {
        return;
    }
    let reserved = reserved_disk(running).0;
    let memory: ByteCount = cx.workers().map(|it| WorkerBudget::new(it.memory, it.cores).runs).sum();
    let held: ByteCount = running.values().map(|job| job.schedule.held_space()).sum();
    let RoomForJobs { free: ByteCount(free), awaited } = sessions.ledger.room_for_jobs(cx, sessions, held);
    let at_hand = free.saturating_add(held.0);
    let recently_absent = awaited::recently_absent(cx, sessions);
    let dead = Vec::from_iter(sessions.liveness.probably_dead());
    let of_one_member = at_hand / cx.catalog.members.count().saturating_sub(dead.len()).max(1) as u64;
    for (&id, job) in running.iter_mut() {
        let expected =
            recently_absent.iter().copied().filter(|&it| awaited::is_expected(cx, sessions, id, job, it));
        let expected = BTreeSet::from_iter(expected);
        let given_up = dead.iter().filter(|it| !expected.contains(it)).count() as u64;
        let returning = ByteCount(awaited.0.saturating_sub(of_one_member.saturating_mul(given_up)));
        job.set_awaited(id, expected, returning, cx.uptime);
        job.schedule.set_max_space(ByteCount(at_hand), awaited);
        let disk = free.saturating_sub(reserved - unused(job)).max(unused(job).min(free));
        job.schedule.offer_space(ByteCount(disk) + memory);
    }
}

/// The space that the running jobs were admitted with, and have yet to use.
pub(super) fn reserved_disk(running: &RunningJobs) -> ByteCount {
    ByteCount(running.values().map(unused).fold(0, u64::saturating_add))
}

fn unused(job: &RunningJob) -> u64 {
    (job.disk.0 as f64 * (1.0 - job.schedule.progress())) as u64
}

fn max_age(job: &RunningJob) -> Duration {
    job.schedule.time_bound().saturating_mul(2).saturating_add(QUEUE_TIMEOUT)
}

/// Estimates the disk space that will be free once the running jobs have released theirs.
fn reclaimable_disk(cx: &ControlContext, sessions: &Sessions, running: &RunningJobs) -> ByteCount {
    let in_use: f64 = running.values().map(|job| job.disk.0 as f64 * job.schedule.progress()).sum();
    ByteCount(sessions.ledger.reclaimable(cx, sessions).0.saturating_add(in_use as u64))
}
