//! Whether a job is refused, queued or started, and how long it may stay open.
//!
//! Admission goes by disk. No job is refused for what running and just-ended jobs hold: they give it back.

use std::time::Duration;

use tidewater_types::{ByteCount, Failure, FailureKind, JobId};

use super::Jobs;
use crate::catalog::{Command, OpenJob, refusal};
use crate::context::Context;
use crate::leader::links::Links;

const MOST_RUNNING: usize = 32;
/// A job that has been queued this long fails.
const LONGEST_QUEUED: Duration = Duration::from_secs(3600);
/// For this long after a job's end, workers may still be removing its runs, or not yet have said so.
const CLEARING: Duration = Duration::from_secs(15);
/// A job's age is logged each time that it has grown by half of the time that this process has been up, within
/// these limits. So a lasting leader writes little, and leaders that keep restarting lose at most half of their time.
const MIN_AGE_STEP: Duration = Duration::from_secs(2);
const MAX_AGE_STEP: Duration = Duration::from_secs(60);

impl Jobs {
    /// Refuses a job that would not fit even after the others have given their disk back.
    pub fn check_disk(&self, cx: &Context, links: &Links, needed: ByteCount) -> Result<(), Failure> {
        let room = self.room_now(cx, links).max(self.room_lately(cx));
        if needed > room {
            return Err(refusal(format!(
                "this needs about {needed} of disk, and the workers have {room} free: drop a table or add workers"
            )));
        }
        Ok(())
    }

    /// Starts the queued jobs that fit beside the running ones. A small job may pass a large one, but
    /// the oldest always runs, so none is passed for ever.
    pub(super) fn admit(&mut self, cx: &Context, links: &Links) {
        let mut open: Vec<&OpenJob> = cx.catalog.jobs.all_open().collect();
        if open.len() == self.running.len() {
            return;
        }
        open.sort_by_key(|open| open.accepted);
        let promised = self.running.values().map(|job| job.disk.0 as f64 * (1.0 - job.schedule.progress()));
        let mut free = links.free_disk(cx).0.saturating_sub(promised.sum::<f64>() as u64);
        for (place, open) in open.into_iter().enumerate() {
            let fits = place == 0 || (open.job.disk.0 <= free && self.running.len() < MOST_RUNNING);
            if fits && !self.running.contains_key(&open.job.id) {
                free = free.saturating_sub(open.job.disk.0);
                self.start(cx, links, open);
            }
        }
    }

    /// A schedule bounds a job under one leader. This bounds it under any number of them.
    pub(super) fn overdue(&self, cx: &Context, open: &OpenJob) -> Option<Failure> {
        let age = cx.age(open.job.id);
        let Some(job) = self.running.get(&open.job.id) else {
            let message = || format!("the job waited {} s for {} of free disk", age.as_secs(), open.job.disk);
            return (age > LONGEST_QUEUED).then(|| refusal(message()));
        };
        let bound = job.schedule.time_bound().saturating_mul(2).saturating_add(LONGEST_QUEUED);
        let message = || format!("the job had not ended after {} s, under several leaders", bound.as_secs());
        (age > bound).then(|| Failure::new(FailureKind::Faults, message()))
    }

    pub(super) fn log_ages(&mut self, cx: &mut Context) {
        let step = (cx.awake / 2).clamp(MIN_AGE_STEP, MAX_AGE_STEP);
        let is_due = cx.catalog.jobs.all_open().any(|open| cx.age(open.job.id) >= open.age + step);
        if is_due && cx.catalog.version >= self.ages_logged_at {
            let ages = cx.catalog.jobs.all_open().map(|open| (open.job.id, cx.age(open.job.id))).collect();
            self.ages_logged_at = cx.propose(&Command::RecordAges(ages)).unwrap_or_default();
        }
    }

    pub fn ended(&mut self, cx: &Context, links: &Links, id: JobId) {
        let room = self.room_now(cx, links);
        if self.room_lately(cx) <= room {
            self.clearing = Some((cx.awake, room));
        }
        self.running.remove(&id);
        self.exclusions.job_ended(id, |other| self.running.contains_key(&other));
        self.ending.remove(&id);
        self.queue_has_changed = true;
    }

    /// The disk that will be free once the running jobs have given theirs back.
    fn room_now(&self, cx: &Context, links: &Links) -> ByteCount {
        let in_use: f64 = self.running.values().map(|job| job.disk.0 as f64 * job.schedule.progress()).sum();
        ByteCount(links.free_disk(cx).0.saturating_add(in_use as u64))
    }

    fn room_lately(&self, cx: &Context) -> ByteCount {
        self.clearing.filter(|(ended, _)| cx.awake < *ended + CLEARING).map_or(ByteCount(0), |(_, room)| room)
    }
}
