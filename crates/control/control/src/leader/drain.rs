//! The start and the end of a drain. In between, [repair](super::repair) moves the worker's replicas, and the worker
//! deletes each one after its new holders have verified theirs.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{Failure, WorkerId};

use super::departures::check_voters;
use super::jobs::JobManager;
use super::sessions::{Session, Sessions};
use crate::catalog::refusal;
use crate::context::ControlContext;
use crate::protocol::CatalogVersion;

/// Refuses a drain if the workers that stay could not keep all the replicas of every table. Those that are down count,
/// because the drain can wait for them. Every earlier drain must have been applied.
pub(super) fn check(cx: &ControlContext, sessions: &Sessions, worker: WorkerId) -> Result<(), Failure> {
    let members = &cx.catalog.members;
    let tables = &cx.catalog.tables;
    if members.is_draining(worker) {
        return Ok(());
    }
    check_voters(cx, sessions, worker)?;
    let stays = |id| id != worker && !members.is_draining(id);
    // The workers of one disk draw on the same room. One of whose disk nothing is known is taken to have enough.
    let ready = |id| sessions.get(id).filter(|it| it.is_ready());
    let mut disks = Vec::from_iter(sessions.disks(cx).into_iter().filter_map(|workers| {
        let room = workers.iter().filter_map(|&id| ready(id)).map(|it| it.room_for_replicas().0).min()?;
        Some((workers, room))
    }));
    disks.push((Vec::new(), u64::MAX));
    let disk_of =
        BTreeMap::from_iter((0..).zip(&disks).flat_map(|(at, it)| it.0.iter().map(move |&id| (id, at))));
    let staying = members.active().filter(|member| member.id != worker);
    let disk_of = |id| disk_of.get(&id).copied().unwrap_or(disks.len() - 1);
    let places = BTreeSet::from_iter(staying.map(|member| (&member.failure_domain, disk_of(member.id))));
    let domains_after = BTreeSet::from_iter(places.iter().map(|(domain, _)| domain)).len();
    let domains_before = members.active_domains();
    for (name, table) in tables.names().filter_map(|(name, version)| Some((name, tables.get(version)?))) {
        let wanted = table.wanted_replicas(domains_before).max(table.fewest_replicas());
        if domains_after < wanted && !table.files.is_empty() {
            return Err(refusal(format!(
                "the table \"{name}\" needs replicas in {wanted} failure domains, and without {worker} there would be \
                 {domains_after}: first add a worker with another --failure-domain"
            )));
        }
        for file in table.files.iter().filter(|file| !file.holders().all(stays)) {
            let others = members.one_per_domain(file.holders().filter(|&holder| stays(holder)));
            let mut taken =
                Vec::from_iter(others.filter_map(|holder| Some(&members.get(holder)?.failure_domain)));
            while taken.len() < wanted {
                let free = places
                    .iter()
                    .filter(|(domain, disk)| !taken.contains(domain) && disks[*disk].1 > file.size.0);
                let Some(&(domain, disk)) = free.max_by_key(|(_, disk)| disks[*disk].1) else {
                    return Err(refusal(format!(
                        "without {worker}, the workers that stay have too little free disk for the replicas of the table \
                         \"{name}\": first drop a table or add a worker"
                    )));
                };
                disks[disk].1 -= file.size.0;
                taken.push(domain);
            }
        }
    }
    Ok(())
}

/// Returns the draining workers that have no replica left, and that no job or upload needs.
pub(super) fn emptied(
    cx: &ControlContext,
    sessions: &Sessions,
    jobs: &JobManager,
) -> impl Iterator<Item = WorkerId> {
    let is_emptied = |&(worker, since): &(WorkerId, CatalogVersion)| {
        let is_empty = match sessions.liveness.down_since(worker) {
            // It may have the last intact replica of any file, listed or not.
            Some(_) => cx.catalog.tables.files().next().is_none(),
            None => sessions.get(worker).is_some_and(Session::is_drained),
        };
        is_empty
            && cx.catalog.jobs.oldest_upload().is_none_or(|began| began > since)
            && !jobs.depends_on(worker)
    };
    cx.catalog.members.draining().filter(is_emptied).map(|(worker, _)| worker)
}
