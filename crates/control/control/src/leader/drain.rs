//! The start and the end of a drain. In between, [repair](super::repair) moves the worker's replicas, and the worker
//! deletes each one after its new holders have verified theirs.

use tidewater_types::{Failure, WorkerId};

use super::jobs::JobManager;
use super::sessions::{Session, Sessions};
use crate::catalog::{TableFile, refusal};
use crate::context::ControlContext;
use crate::protocol::CatalogVersion;

/// Refuses a drain if the workers that stay could not keep all the replicas of every table. Those that are down count,
/// because the drain can wait for them.
pub(super) fn check(cx: &ControlContext, sessions: &Sessions, worker: WorkerId) -> Result<(), Failure> {
    let members = &cx.catalog.members;
    let tables = &cx.catalog.tables;
    if members.is_draining(worker) {
        return Ok(());
    }
    let room =
        |id| sessions.get(id).filter(|it| it.is_ready()).map_or(u64::MAX, |it| it.room_for_replicas().0);
    let staying = members.active().filter(|member| member.id != worker);
    let mut rooms = Vec::from_iter(staying.map(|member| (&member.failure_domain, room(member.id))));
    rooms.sort_unstable();
    let domains_after = rooms.chunk_by(|a, b| a.0 == b.0).count();
    let domains_before = members.active_domains();
    for (name, table) in tables.names().filter_map(|(name, version)| Some((name, tables.get(version)?))) {
        let wanted = table.wanted_replicas(domains_before).max(table.fewest_replicas());
        if domains_after < wanted && !table.files.is_empty() {
            return Err(refusal(format!(
                "the table \"{name}\" needs replicas in {wanted} failure domains, and without {worker} there would be \
                 {domains_after}: first add a worker with another --failure-domain"
            )));
        }
        for file in table.files.iter().filter(|file| file.is_held_by(worker)) {
            let others = file.holders().filter(|&holder| holder != worker && !members.is_draining(holder));
            let others = members.one_per_domain(others).filter_map(|holder| members.get(holder));
            let taken = Vec::from_iter(others.map(|holder| &holder.failure_domain));
            if taken.len() >= wanted {
                continue;
            }
            match rooms.iter_mut().filter(|(domain, _)| !taken.contains(domain)).map(|(_, room)| room).max() {
                Some(room) if *room > file.size.0 => *room -= file.size.0,
                _ => {
                    return Err(refusal(format!(
                        "the other workers have too little free disk for the replicas of the table \"{name}\" that \
                         {worker} holds: first drop a table or add a worker"
                    )));
                }
            }
        }
    }
    Ok(())
}

/// Asks consensus to remove each draining worker that has no replica left, and that no job or upload needs. Consensus
/// then waits until the others have a quorum without it.
pub(super) fn finish(cx: &mut ControlContext, sessions: &Sessions, jobs: &JobManager) {
    let tables = &cx.catalog.tables;
    let may_leave = |(worker, since): (WorkerId, CatalogVersion)| {
        let is_empty = match sessions.liveness.down_since(worker) {
            // It may have the last intact replica of any file, listed or not.
            Some(_) => tables.files().next().is_none(),
            None => sessions.get(worker).is_some_and(Session::is_drained),
        };
        // The file has arrived since the worker's report, or its replica is yet to be replaced.
        let awaits_move = |file: &TableFile| {
            file.is_held_by(worker) && file.holders().any(|holder| sessions.has_replica(holder, file.id))
        };
        is_empty
            && cx.catalog.jobs.oldest_upload().is_none_or(|began| began > since)
            && !jobs.depends_on(worker)
            && !tables.files().any(|(_, _, file)| awaits_move(file))
    };
    let drains = Vec::from_iter(cx.catalog.members.draining().map(|drain| (drain.0, may_leave(drain))));
    for (worker, may_leave) in drains {
        // After an error, the next maintenance pass tries again.
        match may_leave {
            true => _ = cx.consensus.remove(cx.now, worker),
            // An operator's removal of a worker that is down must stand.
            false if sessions.get(worker).is_some() => _ = cx.consensus.cancel_removal(cx.now, worker),
            false => {}
        }
    }
}
