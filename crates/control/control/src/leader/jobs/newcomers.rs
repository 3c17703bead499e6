//! Telling the running jobs of the workers that come up.
//!
//! A job was admitted with memory for the workers of that time, and each later one costs it a record. So the jobs share a fixed
//! amount for the records of elastic workers, and a job that has used its part does without further ones until others have ended.
//! The first job in order has no such limit, which keeps every worker busy.

use std::cmp::Reverse;

use tidewater_scheduler::JobScheduler;
use tidewater_types::{JobId, Member, WorkerId};

use super::running::RunningJob;
use super::{JobManager, announce_leaving, takes_no_tasks};
use crate::context::ControlContext;
use crate::leader::sessions::{Session, Sessions};

const RECORDS_SHARE_OF_CAP: u64 = 8;

impl JobManager {
    pub fn worker_up(&mut self, cx: &ControlContext, sessions: &Sessions, worker: WorkerId) {
        let Some(member) = cx.worker(worker) else { return };
        self.losses.worker_returned(worker, cx.uptime);
        let limit = self.max_workers(cx);
        for (&id, job) in &mut self.running {
            job.lacks_workers |= !introduce(cx, sessions, job, member, limit(id));
            job.update_schedule(|schedule| self.losses.apply(schedule, cx.worker_count(), cx.uptime));
        }
    }

    /// Tells the jobs of the workers that they had no room for, as far as they have it now.
    pub(super) fn introduce_omitted_workers(&mut self, cx: &ControlContext, sessions: &Sessions) {
        if self.running.values().all(|job| !job.lacks_workers) {
            return;
        }
        let limit = self.max_workers(cx);
        for (&id, job) in self.running.iter_mut().filter(|(_, job)| job.lacks_workers) {
            job.lacks_workers = !cx.workers().all(|member| {
                !sessions.get(member.id).is_some_and(Session::is_up)
                    || job.schedule.knows(member.id)
                    || introduce(cx, sessions, job, member, limit(id))
            });
        }
    }

    /// Returns how many workers each job may know.
    fn max_workers(&self, cx: &ControlContext) -> impl Fn(JobId) -> usize + use<> {
        let room = cx.catalog.members.smallest_cap().0 / RECORDS_SHARE_OF_CAP;
        let record = JobScheduler::min_size(1).0 - JobScheduler::min_size(0).0;
        let each = (room / record) as usize / self.running.len().max(1);
        let first =
            self.running.iter().min_by_key(|(_, job)| (Reverse(job.share.pool.priority), job.accepted));
        let (first, all) = (first.map(|(&id, _)| id), 2 * cx.worker_count());
        move |id| if first == Some(id) { each.max(all) } else { each }
    }
}

/// Returns whether the job had room for the worker.
fn introduce(
    cx: &ControlContext,
    sessions: &Sessions,
    job: &mut RunningJob,
    member: &Member,
    limit: usize,
) -> bool {
    let worker = member.id;
    if worker.is_elastic() && !job.schedule.make_room_for(worker, limit, cx.uptime) {
        return false;
    }
    job.update_schedule(|schedule| {
        schedule.worker_up(member, cx.uptime);
        if sessions.is_stopping(worker) {
            announce_leaving(cx, schedule, worker);
        } else if takes_no_tasks(cx, sessions, worker) {
            schedule.worker_draining(worker, cx.uptime);
        }
    });
    true
}
