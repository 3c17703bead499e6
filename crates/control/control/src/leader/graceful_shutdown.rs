//! The leader's side of a graceful shutdown, for workers that are expected to restart.
//!
//! A stopping worker gets no new tasks or replicas. It still serves its runs, and is released when no job
//! needs it or when its grace period ends. The leader then declares it dead at once, so nobody waits for a
//! timeout. It stays a member and keeps its replicas. A leader that is stopping transfers leadership first.

use tidewater_types::WorkerId;

use super::jobs::JobManager;
use super::sessions::Sessions;
use crate::context::ControlContext;
use crate::message::ShutdownUrgency;

/// Returns the stopping workers that may be released now. If the leader itself is stopping, it starts a transfer of
/// leadership instead.
pub(super) fn releasable(cx: &mut ControlContext, sessions: &Sessions, jobs: &JobManager) -> Vec<WorkerId> {
    let stopping: Vec<_> = sessions.stopping().collect();
    if stopping.is_empty() {
        return Vec::new();
    }
    let has_active_voter = cx.catalog.members.iter().any(|member| sessions.is_active_voter(member.id));
    if has_active_voter && stopping.iter().any(|&(worker, _)| worker == cx.me) {
        // A successor of the same build keeps the jobs' runs, so it is tried first. An error means that this worker no
        // longer leads, which is the goal.
        let keeps_runs = |id| sessions.is_active_voter(id) && sessions.shares_build(id);
        let _ = cx.consensus.transfer_leadership(cx.now, keeps_runs);
        let _ = cx.consensus.transfer_leadership(cx.now, |id| sessions.is_active_voter(id));
        return Vec::new();
    }
    // If every worker is stopping, no job can finish, so there is no reason to wait.
    let may_stop = |&(worker, urgency): &(WorkerId, ShutdownUrgency)| {
        urgency == ShutdownUrgency::Now || !has_active_voter || !jobs.depends_on(worker)
    };
    stopping.into_iter().filter(may_stop).map(|(worker, _)| worker).collect()
}
