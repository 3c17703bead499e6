//! Seeing off workers that have been asked to stop, and will be back.
//!
//! Such a worker gets no new tasks or copies. It still serves its runs, and is let go as soon as no job
//! needs it, or when its time is up. It is then declared dead at once, so nobody waits out its silence.
//! It stays a member, and keeps its copies. A leader that is to stop first hands over.

use tidewater_types::WorkerId;

use super::Leader;
use crate::context::Context;
use crate::message::Stopping;

impl Leader {
    pub(super) fn see_off(&mut self, cx: &mut Context) {
        let stopping: Vec<_> = self.links.stopping().collect();
        if stopping.is_empty() {
            return;
        }
        let stays = |id: WorkerId| self.links.get(id).is_some_and(|link| link.is_staying() && link.votes);
        let someone_stays = cx.catalog.members.iter().any(|member| stays(member.id));
        if someone_stays && stopping.iter().any(|&(worker, _)| worker == cx.me) {
            // If it is refused, this worker leads no more, which is as good.
            let _ = cx.consensus.hand_over(cx.now, stays);
            return;
        }
        for (worker, stopping) in stopping {
            // When all are stopping, there is nobody to finish a job for which they might wait.
            let may_go = stopping == Stopping::Now || !someone_stays || !self.jobs.need(worker);
            if may_go && let Some(link) = self.links.see_off(cx, worker) {
                self.lose(cx, worker, &link);
            }
        }
    }
}
