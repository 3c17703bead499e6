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
pub(super) fn releasable(
    cx: &mut ControlContext,
    sessions: &mut Sessions,
    jobs: &JobManager,
) -> Vec<WorkerId> {
    let stopping: Vec<_> = sessions.stopping().collect();
    if stopping.is_empty() {
        return Vec::new();
    }
    let has_active_voter = cx.catalog.members.iter().any(|member| sessions.is_active_voter(member.id));
    if has_active_voter && stopping.iter().any(|&(worker, _)| worker == cx.me) {
        // A successor of the same build keeps the jobs' runs, so it is tried first. An error means that this worker no
        // longer leads, which is the goal.
        let keeps_runs = |id| sessions.is_active_voter(id) && sessions.shares_build(id);
        let _ = cx.consensus.transfer_leadership(cx.now, "it is stopping", keeps_runs);
        let _ = cx.consensus.transfer_leadership(cx.now, "it is stopping", |id| sessions.is_active_voter(id));
        return Vec::new();
    }
    let is_new = |worker: &WorkerId| {
        !worker.is_elastic() && sessions.get(*worker).is_some_and(|it| it.stop_check.is_none())
    };
    let new = Vec::from_iter(stopping.iter().map(|&(worker, _)| worker).filter(is_new));
    if !new.is_empty() {
        let check = sessions.start_replica_check(cx.catalog.members.iter().map(|member| member.id));
        new.into_iter()
            .for_each(|worker| sessions.get_mut(worker).expect("it is stopping").stop_check = Some(check));
    }
    let sessions = &*sessions;
    let mut last_holders = BTreeSet::new();
    let may_stay = |id| {
        !sessions.liveness.is_reported_dead(id)
            && sessions.get(id).is_none_or(|it| it.is_active() || !it.is_ready())
    };
    if cx.consensus.membership().is_majority(may_stay) {
        let files = cx
            .catalog
            .tables
            .files()
            .filter(|(_, _, file)| is_about_to_vanish(sessions, file) || awaits_answer(sessions, file));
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

/// Whether no holder that seems to stay has answered since the others began to stop. It may have crashed just before.
fn awaits_answer(sessions: &Sessions, file: &TableFile) -> bool {
    let confirmed = || file.holders().filter(|&holder| sessions.has_confirmed_replica(holder, file.id));
    let check = confirmed().filter_map(|holder| sessions.get(holder)?.stop_check).max();
    let stays = |holder| sessions.get(holder).is_some_and(|it| it.is_active());
    check
        .is_some_and(|check| !confirmed().any(|holder| stays(holder) && sessions.has_answered(holder, check)))
}

/// Whether a stopping worker has a replica of the file, and no holder is known to stay. One that is silent, or has not
/// reported to this leader, may have left already.
pub(super) fn is_about_to_vanish(sessions: &Sessions, file: &TableFile) -> bool {
    let holders = || {
        let confirmed = file.holders().filter(|&holder| sessions.has_confirmed_replica(holder, file.id));
        confirmed.filter_map(|holder| sessions.get(holder))
    };
    !holders().any(|it| it.is_active() && !it.is_late()) && holders().any(|it| !it.is_active())
}
