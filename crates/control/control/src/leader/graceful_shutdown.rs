//! The leader's side of a graceful shutdown, for workers that are expected to restart.
//!
//! A stopping worker gets no new tasks or replicas. It still serves its runs, and is released when no job
//! needs it or when its grace period ends. The leader then declares it dead at once, so nobody waits for a
//! timeout. It stays a member and keeps its replicas. A leader that is stopping transfers leadership first.
//!
//! Workers that stop together may be all the holders of a file, and may never return. They then wait for repair to copy it.

use std::collections::BTreeSet;

use tidewater_types::WorkerId;

use super::jobs::JobManager;
use super::sessions::Sessions;
use crate::catalog::TableFile;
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
    let mut last_holders = BTreeSet::new();
    if cx.consensus.membership().is_majority(|id| sessions.is_active_voter(id)) {
        let files = cx.catalog.tables.files().filter(|(_, _, file)| is_about_to_vanish(sessions, file));
        last_holders.extend(files.flat_map(|(_, _, file)| file.holders()));
    }
    // If every worker is stopping, no job can finish, so there is no reason to wait.
    let may_stop = |&(worker, urgency): &(WorkerId, ShutdownUrgency)| {
        urgency == ShutdownUrgency::Now
            || !has_active_voter
            || !(jobs.depends_on(worker) || last_holders.contains(&worker))
    };
    stopping.into_iter().filter(may_stop).map(|(worker, _)| worker).collect()
}

/// Whether a file has replicas, and all of them are on workers that are stopping.
pub(super) fn is_about_to_vanish(sessions: &Sessions, file: &TableFile) -> bool {
    let mut holders = file.holders().filter(|&holder| sessions.has_replica(holder, file.id)).peekable();
    holders.peek().is_some()
        && holders.all(|holder| sessions.get(holder).is_some_and(|it| it.is_ready() && !it.is_active()))
}
