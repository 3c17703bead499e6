//! Choosing the queued jobs that start.
//!
//! They start by priority, then if their deadline is near, and then oldest first. Each priority has its own places for
//! running jobs, and further ones for the jobs that the planner expects to be short. So neither an important job nor a
//! short one waits for a place. All jobs share the free disk, and the memory that their schedulers take on the leader.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_memory::WorkerBudget;
use tidewater_scheduler::JobScheduler;
use tidewater_types::JobId;

use super::running::RunningJobs;
use super::sharing::Deadline;
use crate::catalog::OpenJob;
use crate::context::ControlContext;
use crate::leader::sessions::Sessions;

/// Each kind of job has a place for every slot of the cluster, and at least this many.
const MIN_PLACES: usize = 32;
/// The schedulers of the large jobs may together take this fraction of the smallest memory cap.
const LARGE_JOBS_SHARE_OF_CAP: u64 = 3;
/// A job is small if its scheduler takes at most this fraction more than any must. The small jobs may take [`MIN_PLACES`]
/// times that fraction in all.
const SMALL_JOB_SHARE_OF_CAP: u64 = 256;
/// A small job also has at most this fraction of the finished tasks that the workers can hold.
const SMALL_JOB_SHARE_OF_TASKS: u64 = 128;
/// Jobs that fit in this fraction of the free disk together do not wait for the estimates of larger ones.
const SMALL_JOBS_SHARE_OF_DISK: u64 = 64;
/// A job is expected to be short if it has at most this many tasks for each slot, or this many at all.
const MAX_SHORT_TASKS_PER_SLOT: u64 = 2;
const MAX_SHORT_TASKS: u64 = 16;
const MAX_SHORT_TIME_MS: u64 = 5000;
/// A job that has waited this long is no longer overtaken for its priority.
pub(super) const MAX_TIME_OVERTAKEN: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Queue {
    demands: BTreeMap<JobId, Demand>,
    /// The queued jobs that did not fit on the disks when the queue was last reviewed.
    pub waiting_for_disk: BTreeSet<JobId>,
}

/// What is known of an open job from its plan.
struct Demand {
    /// This leaves out [`JobScheduler::min_size`], which grows if workers join while the job is open.
    size: Size,
    is_short: bool,
    deadline: Option<Deadline>,
}

/// The estimated memory of some schedulers, and the number of their tasks.
#[derive(Clone, Copy, Default)]
struct Size {
    bytes: u64,
    tasks: u64,
}

impl Size {
    fn plus(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, tasks: self.tasks + other.tasks }
    }

    fn fits_in(self, room: Self) -> bool {
        self.bytes <= room.bytes && self.tasks <= room.tasks
    }
}

impl Queue {
    /// Returns the queued jobs that fit beside the running ones. A small job may overtake a large one, but the oldest
    /// job that is not held needs no free disk, so none starves.
    pub fn startable<'a>(
        &mut self,
        cx: &'a ControlContext,
        sessions: &Sessions,
        running: &RunningJobs,
    ) -> Vec<&'a OpenJob> {
        let mut open = Vec::from_iter(cx.open_jobs().filter(|open| !open.is_from_old_release()));
        if open.len() == running.len() {
            return Vec::new();
        } else if open.len() == 1 {
            return open;
        }
        let slots = cx.workers().map(|worker| tidewater_memory::slots(worker) as usize).sum();
        self.update_demands(cx, &open, slots);
        open.sort_by_cached_key(|open| {
            let age = cx.age(open.job.id);
            let is_urgent = self.demands[&open.job.id].deadline.is_some_and(|it| it.is_near(age, 0.0, false));
            let rank = (age < MAX_TIME_OVERTAKEN).then_some(Reverse((open.job.metadata.priority, is_urgent)));
            (!running.contains_key(&open.job.id), rank, open.accepted, Reverse(age))
        });
        self.keep_those_with_memory(cx, running, &mut open);
        open.retain(|open| !running.get(&open.job.id).is_some_and(|job| job.crowding.is_held()));
        let oldest = open
            .iter()
            .min_by_key(|open| (open.accepted, Reverse(cx.age(open.job.id))))
            .map(|open| open.job.id);
        let reserved = running.values().map(|job| job.disk.0 as f64 * (1.0 - job.schedule.progress()));
        let free_now = sessions.ledger.free_for_jobs(cx, sessions).0;
        let mut free = free_now.saturating_sub(reserved.sum::<f64>() as u64);
        let of_small =
            running.values().map(|job| job.disk.0).filter(|&it| it <= free_now / SMALL_JOBS_SHARE_OF_DISK);
        let mut for_small = of_small.fold(free_now / SMALL_JOBS_SHARE_OF_DISK, u64::saturating_sub);
        let mut places_taken = BTreeMap::<_, usize>::new();
        let mut admitted = Vec::new();
        self.waiting_for_disk.clear();
        for open in open {
            let job = &open.job;
            let demand = &self.demands[&job.id];
            let kind = (job.metadata.priority, demand.is_short, demand.deadline.is_some());
            let taken = places_taken.entry(kind).or_default();
            if running.contains_key(&job.id) {
                *taken += 1;
            } else if oldest == Some(job.id)
                || (job.disk.0 <= free.max(for_small) && *taken < slots.max(MIN_PLACES))
            {
                *taken += 1;
                free = free.saturating_sub(job.disk.0);
                for_small = for_small.checked_sub(job.disk.0).unwrap_or(for_small);
                admitted.push(open);
            } else if job.disk.0 > free.max(for_small) {
                self.waiting_for_disk.insert(job.id);
            }
        }
        admitted
    }

    fn update_demands(&mut self, cx: &ControlContext, open: &[&OpenJob], slots: usize) {
        self.demands.retain(|&id, _| cx.open_job(id).is_some());
        for open in open {
            self.demands.entry(open.job.id).or_insert_with(|| {
                let plan = open.plan();
                let (bytes, tasks) = JobScheduler::estimate_size(&plan, cx.workers());
                Demand {
                    size: Size {
                        bytes: bytes.0.saturating_sub(JobScheduler::min_size(cx.worker_count()).0),
                        tasks,
                    },
                    is_short: tasks <= MAX_SHORT_TASKS.max(MAX_SHORT_TASKS_PER_SLOT * slots as u64)
                        && plan.estimates.time_ms <= MAX_SHORT_TIME_MS,
                    deadline: Deadline::of(&open.job.metadata, &plan),
                }
            });
        }
    }

    /// Keeps the first jobs that fit together in the memory of the leader and of the workers. A large job counts even if it
    /// is queued, so that no later one has taken its memory when its turn comes.
    fn keep_those_with_memory(
        &self,
        cx: &ControlContext,
        running: &RunningJobs,
        in_order: &mut Vec<&OpenJob>,
    ) {
        let cap = cx.catalog.members.smallest_cap();
        let max_tasks = WorkerBudget::max_finished_tasks(cap, cx.worker_count());
        let small =
            Size { bytes: cap.0 / SMALL_JOB_SHARE_OF_CAP, tasks: max_tasks / SMALL_JOB_SHARE_OF_TASKS };
        let room_for_small =
            Size { bytes: small.bytes * MIN_PLACES as u64, tasks: small.tasks * MIN_PLACES as u64 };
        let min_size = Size { bytes: JobScheduler::min_size(cx.worker_count()).0, tasks: 0 };
        let room_for_large = Size { bytes: cap.0 / LARGE_JOBS_SHARE_OF_CAP, tasks: max_tasks };
        let mut all_small = Size::default();
        let mut all_large = Size::default();
        let mut small_kinds = BTreeSet::new();
        in_order.retain(|open| {
            let Demand { size, is_short, .. } = self.demands[&open.job.id];
            let is_running = running.contains_key(&open.job.id);
            let is_small = size.fits_in(small);
            let size = size.plus(min_size);
            if is_small {
                let is_first = small_kinds.insert((open.job.metadata.priority, is_short));
                let is_kept = is_running || is_first || all_small.plus(size).fits_in(room_for_small);
                all_small = if is_kept { all_small.plus(size) } else { all_small };
                return is_kept;
            }
            let is_first = all_large.tasks == 0;
            all_large = all_large.plus(size);
            is_running || is_first || all_large.fits_in(room_for_large)
        });
    }
}
