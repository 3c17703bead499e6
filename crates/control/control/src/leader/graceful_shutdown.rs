//! The leader's side of a graceful shutdown, for workers that are expected to restart.
//!
//! A stopping worker gets no new tasks or replicas. It still serves its runs, and is released when no job
//! needs it or when its grace period ends. The leader then declares it dead at once, so nobody waits for a
//! timeout. It stays a member and keeps its replicas. A leader that is stopping transfers leadership first.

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
        let is_active_voter =
            |id: WorkerId| self.sessions.get(id).is_some_and(|session| session.is_active() && session.votes);
        let has_active_voter = cx.catalog.members.iter().any(|member| is_active_voter(member.id));
        if has_active_voter && stopping.iter().any(|&(worker, _)| worker == cx.me) {
            // An error means that this worker no longer leads, which is the goal.
            let _ = cx.consensus.transfer_leadership(cx.now, is_active_voter);
            return;
        }
        for (worker, stopping) in stopping {
            // If every worker is stopping, no job can finish, so there is no reason to wait.
            let may_stop =
                stopping == ShutdownUrgency::Now || !has_active_voter || !self.jobs.depends_on(worker);
            if may_stop && let Some(session) = self.sessions.release_stopping(cx, worker) {
                self.handle_session_lost(cx, worker, &session);
            }
        }
    }
}
