//! Sharing the slots between the running jobs.
//!
//! Each job that has work gets a *weight*, and its *share* is the whole slots that its weight is worth. A free slot goes
//! to the job that is furthest below its share. The slots that rounding leaves over go round all the jobs in turn.
//!
//! A weight has two parts. One is the same for all jobs. The other grows with the job's size, because equal shares would
//! leave a large job almost nothing beside a crowd of small ones that never pause.
//!
//! A job that stays below its share, or without any slot, preempts an attempt of a job that is above its own.

use std::cmp::Reverse;
use std::time::Duration;

use tidewater_types::WorkerId;

use super::running::RunningJob;

/// For each further job, the parts that follow the jobs' sizes grow by this many times the equal parts. So two jobs share
/// almost equally, and a crowd of small ones gets little: they also use processors and links outside their slots.
const SIZE_WEIGHT_PER_JOB: f64 = 0.5;
/// All jobs that would occupy the whole cluster for longer than this count as equally large.
const MAX_COUNTED_DURATION: Duration = Duration::from_secs(20);
/// Slot time is sampled once a tick, so a job of short tasks may have none. Its tasks count as this long.
const MIN_TASK_TIME: Duration = Duration::from_millis(5);
/// How long a job waits for a slot that it is owed, before it preempts another job.
const PREEMPTION_DELAY: Duration = Duration::from_millis(200);
/// A job that has used less slot time than this may preempt the only attempt of a job that has used more, if that job's
/// share is less than one slot.
const MAX_SMALL_JOB_SLOT_TIME: Duration = Duration::from_secs(2);
/// A job gives up its only slot at most this often between two successes, so it still ends.
const MAX_LAST_SLOTS_YIELDED: u32 = 3;

/// One job's claim on the slots.
#[derive(Default)]
pub(super) struct Share {
    /// The slots that the job is owed, which may be none.
    slots: usize,
    /// The time for which the job has occupied slots, added over all of them.
    slot_time: Duration,
    /// When the job was last given a slot, or when it started if it has had none.
    served_at: Duration,
    /// The time since which the job has had ready tasks, and too few slots.
    starved_since: Option<Duration>,
    /// Whether another job has given up its only slot for this one, which has not taken it yet.
    has_claim: bool,
    /// How often the job has given up its only slot since one of its attempts last succeeded.
    last_slots_yielded: u32,
    /// Whether the job gets only the slots that no other job wants.
    is_deferred: bool,
}

impl Share {
    pub fn new(now: Duration) -> Self {
        Self { served_at: now, ..Self::default() }
    }

    pub fn attempt_started(&mut self, now: Duration) {
        self.served_at = now;
        self.has_claim = false;
    }

    pub fn attempt_succeeded(&mut self) {
        self.last_slots_yielded = 0;
    }

    fn is_small(&self) -> bool {
        self.slot_time < MAX_SMALL_JOB_SLOT_TIME
    }
}

/// A free slot goes to the job with the lowest rank.
pub(super) fn rank(job: &RunningJob) -> impl Ord + use<> {
    let Share { slots, served_at, has_claim, is_deferred, .. } = job.share;
    let excess = job.attempts as isize - slots as isize;
    (is_deferred, excess, job.attempts, !has_claim, served_at, job.accepted)
}

/// Divides the slots among the jobs that may start tasks, and preempts attempts for those that have waited too long.
/// Call it at every tick.
pub(super) fn rebalance(jobs: &mut [&mut RunningJob], now: Duration) {
    jobs.iter_mut().for_each(|job| job.share.slot_time += crate::TICK * job.attempts as u32);
    defer_jobs_that_lose_runs(jobs);
    divide_slots(jobs);
    for starved in 0..jobs.len() {
        let job = &mut *jobs[starved];
        let workers = job.schedule.wanted_workers(job.share.slots.max(1));
        if workers.is_empty() {
            job.share.starved_since = None;
        } else if now >= *job.share.starved_since.get_or_insert(now) + PREEMPTION_DELAY {
            job.share.starved_since = None;
            preempt_for(jobs, starved, &workers, now);
        }
    }
}

/// Jobs that keep losing their runs take turns, oldest first. With a share of the slots, each might lose its runs as
/// fast as it makes them, and none would end.
fn defer_jobs_that_lose_runs(jobs: &mut [&mut RunningJob]) {
    jobs.iter_mut().for_each(|job| job.share.is_deferred = job.schedule.keeps_losing_runs());
    if let Some(oldest) = jobs.iter_mut().filter(|job| job.share.is_deferred).min_by_key(|job| job.accepted) {
        oldest.share.is_deferred = false;
    }
}

fn divide_slots(jobs: &mut [&mut RunningJob]) {
    jobs.iter_mut().for_each(|job| job.share.slots = 0);
    let has_work = |job: &RunningJob| job.attempts > 0 || job.schedule.has_ready_tasks();
    let sharing = Vec::from_iter(jobs.iter_mut().filter(|job| !job.share.is_deferred && has_work(job)));
    let sizes = Vec::from_iter(sharing.iter().map(|job| size_in_slot_seconds(job)));
    let mean_size = sizes.iter().sum::<f64>() / sizes.len() as f64;
    let size_weight = SIZE_WEIGHT_PER_JOB * sizes.len().saturating_sub(1) as f64;
    let weights = Vec::from_iter(sizes.iter().map(|size| 1.0 + size_weight * size / mean_size));
    let total_weight: f64 = weights.iter().sum();
    for (job, weight) in sharing.into_iter().zip(weights) {
        job.share.slots = (f64::from(job.schedule.usable_slots()) * weight / total_weight) as usize;
    }
}

/// Projects a job's slot time from that of its attempts so far.
fn size_in_slot_seconds(job: &RunningJob) -> f64 {
    let started = job.schedule.attempts_started().max(1) as f64;
    let task_seconds = (job.share.slot_time.as_secs_f64() / started).max(MIN_TASK_TIME.as_secs_f64());
    let projected = task_seconds * started.max(job.schedule.expected_tasks() as f64);
    projected.min((MAX_COUNTED_DURATION * job.schedule.usable_slots()).as_secs_f64())
}

fn preempt_for(jobs: &mut [&mut RunningJob], starved: usize, workers: &[WorkerId], now: Duration) {
    let mut others = Vec::from_iter((0..jobs.len()).filter(|&at| at != starved));
    others.sort_by_key(|&at| Reverse(jobs[at].attempts.saturating_sub(jobs[at].share.slots)));
    for &at in &others {
        let job = &mut *jobs[at];
        if job.schedule.yield_slot(workers, job.share.slots.max(1), now) {
            return;
        }
    }
    let own = &jobs[starved];
    if own.attempts > 0 || !own.share.is_small() || own.share.has_claim {
        return;
    }
    // The attempt that started last has the least work to lose.
    others.sort_by_key(|&at| Reverse(jobs[at].share.served_at));
    for at in others {
        let RunningJob { share, schedule, .. } = &mut *jobs[at];
        let may_yield =
            share.slots == 0 && !share.is_small() && share.last_slots_yielded < MAX_LAST_SLOTS_YIELDED;
        if may_yield && schedule.yield_slot(workers, 0, now) {
            share.last_slots_yielded += 1;
            jobs[starved].share.has_claim = true;
            return;
        }
    }
}
