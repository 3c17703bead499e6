//! Sharing the slots between the running jobs. A free slot goes first to one of the [`Pools`], and then to one of its jobs.
//!
//! Short jobs are served oldest first, which gives the least delay. A job is short until it has used, or is on course to
//! use, more slot time than [`MAX_SHORT_SLOT_TIME`].
//!
//! In any other pool, each job that has work gets a *weight*, and its *share* is the whole slots that its weight is worth.
//! A slot goes to the job that is furthest below its share, and those that rounding leaves over go round in turn. One part
//! of a weight is the same for all jobs, and the other grows with the job's size.
//!
//! A job that stays below its share, or without any slot, preempts an attempt of a job that is above its own. That throws
//! away the attempt's work and downloads, so a job that has itself run much longer than such attempts take waits for them
//! to end instead, unless it is urgent or has a higher priority than they have.

use std::cmp::Reverse;
use std::time::Duration;

use tidewater_types::{JobMetadata, JobPlan, Priority, WorkerId};

use super::pools::{Lane, PoolId, Pools};
use super::running::RunningJob;

/// For each further job, the parts that follow the jobs' sizes grow by this many times the equal parts. So two jobs share
/// almost equally, and a crowd of small ones gets little: they also use processors and links outside their slots.
const SIZE_WEIGHT_PER_JOB: f64 = 0.5;
/// All jobs that would occupy the whole cluster for longer than this count as equally large.
const MAX_COUNTED_DURATION: Duration = Duration::from_secs(20);
/// Slot time is sampled once a tick, so a job of short tasks may have none. Its tasks count as this long.
const MIN_TASK_TIME: Duration = Duration::from_millis(5);
/// How long a job waits for a slot that it is owed, before it preempts another job.
const MIN_PREEMPTION_DELAY: Duration = Duration::from_millis(200);
/// A job waits for the other jobs' tasks to end if it has run for this many times their length, and they are not longer than
/// the limit below. See journal/waiting-for-slots.md.
const RUN_TIME_OVER_AWAITED_TASK: u32 = 2;
const MAX_AWAITED_TASK_TIME: Duration = Duration::from_secs(30);
/// It preempts them all the same after this many times their mean time.
const AWAITED_TASK_TIMES: u32 = 2;
const TASKS_AVERAGED: u32 = 32;
const MAX_SHORT_SLOT_TIME: Duration = Duration::from_secs(2);
/// A short job counts as younger by this many times the slot time that it has used, so that the shortest overtake it.
const SHORT_JOB_PENALTY: u32 = 8;
/// Finding an attempt to preempt visits all of a job's attempts, so a job takes at most this many slots at once.
const MAX_PREEMPTIONS_AT_ONCE: usize = 64;
/// A job becomes urgent once it is expected to take this part of the time until its deadline, and stays so down to the second.
const URGENT_FROM: f64 = 0.75;
const URGENT_UNTIL: f64 = 0.5;
/// A job that has not started yet counts as this far on, so that waiting makes it urgent.
const MIN_PROGRESS: f64 = 0.1;
/// A job gives up its only slot at most this often between two successes, so it still ends.
const MAX_LAST_SLOTS_YIELDED: u32 = 3;

/// One job's claim on the slots.
pub(super) struct Share {
    pub pool: PoolId,
    deadline: Option<Deadline>,
    /// The slots of the workers that may take the job's tasks, as of the last tick.
    pub usable_slots: u32,
    started_at: Duration,
    /// The slots that the job is owed, which may be none.
    slots: usize,
    /// The time for which the job has occupied slots, added over all of them.
    slot_time: Duration,
    /// The time for which the job has had any slot.
    run_time: Duration,
    /// A moving average of the times of the attempts that have succeeded.
    task_time: Option<Duration>,
    /// When the job was last given a slot, or when it started if it has had none.
    served_at: Duration,
    /// The time since which the job has had ready tasks, and too few slots.
    starved_since: Option<Duration>,
    /// Whether another job has given up a slot for this one, which has not taken it yet.
    has_claim: bool,
    /// How often the job has given up its only slot since one of its attempts last succeeded.
    last_slots_yielded: u32,
    /// Whether the job waits for its turn, and so gets only the slots that no other job of its pool wants.
    is_deferred: bool,
    /// Whether the job has the shares of its pool's deferred jobs, besides its own.
    has_turn: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Deadline {
    /// The age at which the job is due.
    allowed: Duration,
    due_ms: u64,
    expected: Duration,
}

impl Deadline {
    pub fn of(metadata: &JobMetadata, plan: &JobPlan) -> Option<Self> {
        let due_ms = metadata.due_ms?;
        let allowed = Duration::from_millis(due_ms.saturating_sub(metadata.submitted_ms));
        Some(Self { allowed, due_ms, expected: Duration::from_millis(plan.estimates.time_ms) })
    }

    pub fn is_near(self, age: Duration, progress: f64, was_near: bool) -> bool {
        let total_s = (age.as_secs_f64() / progress.max(MIN_PROGRESS)).max(self.expected.as_secs_f64());
        total_s >= self.allowed.as_secs_f64() * if was_near { URGENT_UNTIL } else { URGENT_FROM }
    }
}

impl Share {
    pub fn new(metadata: &JobMetadata, plan: &JobPlan, usable_slots: u32, now: Duration) -> Self {
        Self {
            pool: PoolId { priority: metadata.priority, lane: Lane::Short },
            deadline: Deadline::of(metadata, plan),
            usable_slots,
            started_at: now,
            slots: 0,
            slot_time: Duration::ZERO,
            run_time: Duration::ZERO,
            task_time: None,
            served_at: now,
            starved_since: None,
            has_claim: false,
            last_slots_yielded: 0,
            is_deferred: false,
            has_turn: false,
        }
    }

    pub fn attempt_started(&mut self, now: Duration) {
        self.served_at = now;
        self.has_claim = false;
    }

    pub fn attempt_succeeded(&mut self, time: Duration) {
        self.last_slots_yielded = 0;
        self.task_time =
            Some((self.task_time.unwrap_or(time) * (TASKS_AVERAGED - 1) + time) / TASKS_AVERAGED);
    }

    fn count_tick(&mut self, attempts: usize) {
        self.slot_time += crate::TICK * attempts as u32;
        self.run_time += crate::TICK * u32::from(attempts > 0);
    }

    /// `task_time` is the longest of the jobs that have this job's slots, and `priority` their lowest. A shorter wait would only
    /// add to what their attempts lose.
    fn preemption_delay(&self, task_time: Duration, priority: Priority) -> Duration {
        let max_task_time = (self.run_time / RUN_TIME_OVER_AWAITED_TASK).min(MAX_AWAITED_TASK_TIME);
        match self.pool.lane == Lane::Long && self.pool.priority <= priority && task_time <= max_task_time {
            true => (task_time * AWAITED_TASK_TIMES).max(MIN_PREEMPTION_DELAY),
            false => MIN_PREEMPTION_DELAY,
        }
    }
}

/// A free slot goes to the job with the lowest rank.
pub(super) fn rank(pools: &Pools, job: &RunningJob) -> impl Ord + use<> {
    let Share { pool, slots, slot_time, started_at, served_at, has_claim, is_deferred, .. } = job.share;
    let excess = job.attempts as isize - slots as isize;
    let turn = if pool.lane == Lane::Short { started_at + SHORT_JOB_PENALTY * slot_time } else { served_at };
    (
        pools.rank(pool),
        Reverse(pool.priority),
        is_deferred,
        excess,
        job.attempts,
        !has_claim,
        turn,
        job.accepted,
    )
}

/// Call this before slots are given out.
pub(super) fn update_pools(pools: &mut Pools, jobs: &[&mut RunningJob], now: Duration) {
    let slots = jobs.iter().map(|job| job.share.usable_slots).max().unwrap_or(1);
    pools.update(jobs.iter().map(|job| (job.share.pool, job.attempts)), slots, now);
}

/// Moves a job to the lane that suits it now. Call it when the job starts, and at every tick.
pub(super) fn choose_lane(job: &mut RunningJob, age: Duration) {
    job.share.usable_slots = job.schedule.usable_slots();
    let Share { pool, deadline, slot_time, .. } = job.share;
    let is_near = |it: Deadline| it.is_near(age, job.progress(age), pool.lane == Lane::Urgent);
    let is_short = slot_time < MAX_SHORT_SLOT_TIME
        && (slot_time <= crate::TICK || size_in_slot_seconds(job) < MAX_SHORT_SLOT_TIME.as_secs_f64());
    job.share.pool.lane = match deadline.is_some_and(is_near) {
        true => Lane::Urgent,
        false if is_short => Lane::Short,
        false => Lane::Long,
    };
}

/// Divides the slots among the jobs that may start tasks, and preempts attempts for those that have waited too long.
/// Call it at every tick.
pub(super) fn rebalance(pools: &mut Pools, jobs: &mut [&mut RunningJob], now: Duration) {
    jobs.iter_mut().for_each(|job| job.share.count_tick(job.attempts));
    jobs.sort_by_key(|job| job.share.pool);
    jobs.chunk_by_mut(|a, b| a.share.pool == b.share.pool).for_each(|pool| take_turns(pool, now));
    update_pools(pools, jobs, now);
    jobs.sort_by_cached_key(|job| (job.share.pool, rank(pools, job)));
    for pool in jobs.chunk_by_mut(|a, b| a.share.pool == b.share.pool) {
        divide_slots(pools.share(pool[0].share.pool), pool);
    }
    let above_share =
        jobs.iter().filter(|job| job.share.pool.lane != Lane::Short && job.attempts > job.share.slots);
    let priority = above_share.clone().map(|job| job.share.pool.priority).min().unwrap_or(Priority::High);
    let task_time =
        above_share.map(|job| job.share.task_time.unwrap_or(Duration::MAX)).max().unwrap_or_default();
    // A preempted attempt keeps its slot until it has stopped, so this copy counts the slots as they will be.
    let mut expected = pools.clone();
    for starved in 0..jobs.len() {
        let job = &mut *jobs[starved];
        let workers = job.schedule.wanted_workers(job.share.slots.max(1));
        let delay = job.share.preemption_delay(task_time, priority);
        if workers.is_empty() {
            job.share.starved_since = None;
        } else if now >= *job.share.starved_since.get_or_insert(now) + delay {
            job.share.starved_since = None;
            let missing = job.share.slots.saturating_sub(job.attempts).min(job.schedule.ready_tasks());
            let missing = missing.clamp(1, MAX_PREEMPTIONS_AT_ONCE);
            let taken = (0..missing)
                .take_while(|_| preempt_in_other_pool(&mut expected, jobs, starved, &workers, now));
            if taken.count() == 0 {
                // A job that waits longer takes more at once, so it reaches its share at the same rate.
                let due = delay.div_duration_f64(MIN_PREEMPTION_DELAY) as usize;
                preempt_in_own_pool(jobs, starved, missing.min(due), &workers, now);
            }
        }
    }
}

/// The jobs of one pool that keep losing their runs take turns: oldest first, or if they are urgent, by their deadlines. With a
/// share of the slots, each might lose its runs as fast as it makes them, and none would end. Between pools the shares are
/// unequal enough for that.
fn take_turns(jobs: &mut [&mut RunningJob], now: Duration) {
    for job in jobs.iter_mut() {
        job.share.is_deferred = job.schedule.keeps_losing_runs(job.inherited.lost_at_s.len(), now);
        job.share.has_turn = false;
    }
    let due = |share: &Share| share.deadline.filter(|_| share.pool.lane == Lane::Urgent).map(|it| it.due_ms);
    let waiting = jobs.iter_mut().filter(|job| job.share.is_deferred);
    if let Some(first) = waiting.min_by_key(|job| (due(&job.share), job.accepted)) {
        (first.share.is_deferred, first.share.has_turn) = (false, true);
    }
}

fn divide_slots(slots: f64, jobs: &mut [&mut RunningJob]) {
    jobs.iter_mut().for_each(|job| job.share.slots = 0);
    let has_work = |job: &RunningJob| job.attempts > 0 || job.schedule.has_ready_tasks();
    let has_share = |job: &RunningJob| job.share.pool.lane != Lane::Short;
    let sharing = Vec::from_iter(jobs.iter_mut().filter(|job| has_share(job) && has_work(job)));
    let sizes = Vec::from_iter(sharing.iter().map(|job| size_in_slot_seconds(job)));
    let mean_size = sizes.iter().sum::<f64>() / sizes.len() as f64;
    let size_weight = SIZE_WEIGHT_PER_JOB * sizes.len().saturating_sub(1) as f64;
    let weights = Vec::from_iter(sizes.iter().map(|size| 1.0 + size_weight * size / mean_size));
    let total_weight: f64 = weights.iter().sum();
    let deferred = sharing.iter().zip(&weights).filter(|(job, _)| job.share.is_deferred);
    let deferred_weight: f64 = deferred.map(|(_, weight)| weight).sum();
    for (job, weight) in sharing.into_iter().zip(weights).filter(|(job, _)| !job.share.is_deferred) {
        let weight = if job.share.has_turn { weight + deferred_weight } else { weight };
        job.share.slots = (slots.min(job.share.usable_slots.into()) * weight / total_weight) as usize;
    }
}

/// Projects a job's slot time from that of its attempts so far.
fn size_in_slot_seconds(job: &RunningJob) -> f64 {
    let started = job.schedule.attempts_started().max(1) as f64;
    let task_seconds = (job.share.slot_time.as_secs_f64() / started).max(MIN_TASK_TIME.as_secs_f64());
    let projected = task_seconds * started.max(job.schedule.expected_tasks() as f64);
    projected.min((MAX_COUNTED_DURATION * job.share.usable_slots).as_secs_f64())
}

fn preempt_in_own_pool(
    jobs: &mut [&mut RunningJob],
    starved: usize,
    count: usize,
    workers: &[WorkerId],
    now: Duration,
) {
    let pool = jobs[starved].share.pool;
    if pool.lane == Lane::Short {
        return;
    }
    let others = Vec::from_iter((0..jobs.len()).filter(|&at| at != starved && jobs[at].share.pool == pool));
    for _ in 0..count {
        if preempt_above_share(jobs, others.clone(), workers, now).is_none() {
            return;
        }
    }
}

/// Returns whether it found an attempt to preempt.
fn preempt_in_other_pool(
    pools: &mut Pools,
    jobs: &mut [&mut RunningJob],
    starved: usize,
    workers: &[WorkerId],
    now: Duration,
) -> bool {
    let pool = jobs[starved].share.pool;
    let is_victim = |other: PoolId| other != pool && pools.may_preempt(pool, other);
    let mut others = Vec::from_iter((0..jobs.len()).filter(|&at| is_victim(jobs[at].share.pool)));
    let victim = preempt_above_share(jobs, others.clone(), workers, now).or_else(|| {
        let is_small = jobs[starved].share.slot_time < MAX_SHORT_SLOT_TIME;
        others.retain(|&at| is_small || jobs[at].share.pool.priority < pool.priority);
        // The attempt that started last has the least work to lose.
        others.sort_by_key(|&at| Reverse(jobs[at].share.served_at));
        others.into_iter().find(|&at| yield_only_slot(jobs[at], workers, now))
    });
    let Some(victim) = victim else { return false };
    pools.count_attempts(jobs[victim].share.pool, -1.0);
    pools.count_attempts(pool, 1.0);
    jobs[starved].share.has_claim = true;
    true
}

/// Preempts an attempt of the candidate that is furthest above its share, and returns that job.
fn preempt_above_share(
    jobs: &mut [&mut RunningJob],
    mut candidates: Vec<usize>,
    workers: &[WorkerId],
    now: Duration,
) -> Option<usize> {
    candidates.sort_by_key(|&at| Reverse(jobs[at].attempts.saturating_sub(jobs[at].share.slots)));
    candidates.into_iter().find(|&at| {
        let job = &mut *jobs[at];
        job.schedule.yield_slot(workers, job.share.slots.max(1), now)
    })
}

fn yield_only_slot(
    RunningJob { share, schedule, .. }: &mut RunningJob,
    workers: &[WorkerId],
    now: Duration,
) -> bool {
    let may_yield = share.slots == 0 && share.last_slots_yielded < MAX_LAST_SLOTS_YIELDED;
    let has_yielded = may_yield && schedule.yield_slot(workers, 0, now);
    share.last_slots_yielded += u32::from(has_yielded);
    has_yielded
}
