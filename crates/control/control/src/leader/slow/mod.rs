//! Acting on slow workers, which `detector` finds.
//!
//! A slow worker stays a member, votes, and keeps its replicas. Jobs give it no tasks and no new replicas,
//! and recompute its runs if that is faster than fetching them. A leader that is slow itself hands over.

mod detector;
mod meters;
#[cfg(test)]
mod tests;

use tidewater_types::WorkerId;

pub(super) use self::detector::SlowWorkers;
use super::Leader;
use crate::context::Context;
use crate::message::HealthReport;

impl Leader {
    /// `is_first` says that this is the first report of the worker's session.
    pub(super) fn hear_health(
        &mut self,
        cx: &Context,
        worker: WorkerId,
        is_first: bool,
        report: HealthReport,
    ) {
        let Some(device) = self.links.get(worker).map(|link| link.vitals.device) else { return };
        let Some(member) = cx.catalog.members.get(worker) else { return };
        let slow = &mut self.links.slow;
        if is_first {
            slow.begin_session(worker, &member.address, device, report.slowness, cx.awake);
        }
        if let Some(load) = report.load {
            slow.record_load(worker, load, cx.awake);
        }
        if let Some(rate) = report.probed_rate {
            slow.record_probe(worker, rate);
        }
    }

    pub(super) fn review_slow_workers(&mut self, cx: &mut Context) {
        for (worker, order) in self.links.slow.review(cx.awake) {
            self.links.order(worker, order);
        }
        self.jobs.follow_slow_workers(cx, &self.links);
        if self.links.slow.get(cx.me).is_some() {
            let links = &self.links;
            let is_fit = |id: WorkerId| {
                let is_staying = links.get(id).is_some_and(|link| link.is_staying() && link.votes);
                is_staying && links.slow.get(id).is_none() && !cx.catalog.members.is_draining(id)
            };
            // If it is refused, this worker leads no more, which is as good.
            let _ = cx.consensus.hand_over(cx.now, is_fit);
        }
    }
}
