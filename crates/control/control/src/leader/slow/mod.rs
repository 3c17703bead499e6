//! The leader's response to the slow workers that `detector` finds.
//!
//! A slow worker stays a member, votes, and keeps its replicas. Jobs give it no tasks and no new replicas,
//! and recompute its runs if that is faster than fetching them. A leader that is itself slow transfers
//! leadership.

mod detector;
mod meters;
#[cfg(test)]
mod tests;

use tidewater_types::WorkerId;

pub(super) use self::detector::SlowWorkers;
use super::Leader;
use crate::context::ControlContext;
use crate::message::HealthReport;

impl Leader {
    /// `is_first` says whether this is the first heartbeat of the worker's session.
    pub(super) fn handle_health_report(
        &mut self,
        cx: &ControlContext,
        worker: WorkerId,
        is_first: bool,
        report: HealthReport,
    ) {
        let Some(device) = self.sessions.get(worker).map(|session| session.resources.device) else { return };
        let Some(member) = cx.catalog.members.get(worker) else { return };
        let slow = &mut self.sessions.slow;
        if is_first {
            slow.begin_session(worker, &member.address, device, report.slowness, cx.uptime);
        }
        if let Some(load) = report.load {
            slow.record_load(worker, load, cx.uptime);
        }
        if let Some(rate) = report.probed_rate {
            slow.record_probe(worker, rate);
        }
    }

    pub(super) fn review_slow_workers(&mut self, cx: &mut ControlContext) {
        for (worker, command) in self.sessions.slow.review(cx.uptime) {
            self.sessions.send(worker, command);
        }
        self.jobs.sync_slow_workers(cx, &self.sessions);
        if self.sessions.slow.get(cx.me).is_some() {
            let sessions = &self.sessions;
            let is_eligible = |id: WorkerId| {
                let is_active = sessions.get(id).is_some_and(|session| session.is_active() && session.votes);
                is_active && sessions.slow.get(id).is_none() && !cx.catalog.members.is_draining(id)
            };
            // An error means that this worker no longer leads, which is the goal.
            let _ = cx.consensus.transfer_leadership(cx.now, is_eligible);
        }
    }
}
