//! Seeing off workers that have been asked to stop, and will be back.
//!
//! Such a worker gets no new tasks or copies. It still serves its runs, and is let go as soon as no job
//! needs it, or when its time is up. It is then declared dead at once, so nobody waits out its silence.
//! It stays a member, and keeps its copies. A leader that is to stop first hands over.

use tidewater_types::WorkerId;

use super::Leader;
use crate::context::ControlContext;
use crate::message::ShutdownUrgency;

impl Leader {
    pub(super) fn release_stopping(&mut self, cx: &mut ControlContext) {
        let stopping: Vec<_> = self.sessions.stopping().collect();
        if stopping.is_empty() {
            return;
        }
        let is_active_voter = |id: WorkerId| self.sessions.get(id).is_some_and(|session| session.is_active() && session.votes);
        let has_active_voter = cx.catalog.members.iter().any(|member| is_active_voter(member.id));
        if has_active_voter && stopping.iter().any(|&(worker, _)| worker == cx.me) {
            // If it is refused, this worker leads no more, which is as good.
            let _ = cx.consensus.transfer_leadership(cx.now, is_active_voter);
            return;
        }
        for (worker, stopping) in stopping {
            // When all are stopping, there is nobody to finish a job for which they might wait.
            let may_stop = stopping == ShutdownUrgency::Now || !has_active_voter || !self.jobs.depends_on(worker);
            if may_stop && let Some(session) = self.sessions.release_stopping(cx, worker) {
                self.handle_session_lost(cx, worker, &session);
            }
        }
    }
}
