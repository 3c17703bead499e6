//! Frees the space of *strays*: the files that a running save has written and will not commit.
//!
//! A loss has finished tasks redone, and their first files would stay until the job ends. The leader cannot name most of them, because
//! their writers died before they reported to it. So while room is short, it asks each member what it has of the job. Once every attempt that
//! could have written those files has ended, the member deletes the ones that the job does not list.
//!
//! A mistake here costs a task and never a table. A member obeys only in the session in which it was asked, and a commit needs
//! [two holders to vouch](super::replica_check) for each file in their present sessions, after any such command.
//! No such command follows the proposal of that commit, since nothing would be checked again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewater_scheduler::JobScheduler;
use tidewater_types::format::FormatVersion;
use tidewater_types::{AttemptId, FileId, JobId, WorkerId};

use super::jobs::JobManager;
use super::sessions::Sessions;
use crate::context::ControlContext;
use crate::message::{OwnedFiles, SessionId, WorkerCommand};

const LISTING_INTERVAL: Duration = Duration::from_secs(3);
/// Room is short if some disk could not take this many times what the job keeps on a member.
const ROOM_PER_KEPT_BYTE: u64 = 4;

#[derive(Default)]
pub(super) struct Strays(BTreeMap<JobId, Search>);

#[derive(Default)]
struct Search {
    next_listing: Duration,
    listings: BTreeMap<WorkerId, Listing>,
}

struct Listing {
    session_id: SessionId,
    files: Vec<FileId>,
    /// The attempts that may have written some, and have yet to report. The next review sets this.
    writers: Option<Arc<BTreeSet<AttemptId>>>,
}

impl Strays {
    pub fn listed(
        &mut self,
        worker: WorkerId,
        session_id: SessionId,
        OwnedFiles { owner, files }: OwnedFiles,
    ) {
        if let Some(search) = self.0.get_mut(&owner) {
            search.listings.entry(worker).or_insert(Listing { session_id, files, writers: None });
        }
    }

    pub fn review(&mut self, cx: &ControlContext, sessions: &mut Sessions, jobs: &JobManager) {
        let mut earlier = std::mem::take(&mut self.0);
        if cx.consensus.cluster_version() < FormatVersion::V15 {
            return;
        }
        for (id, schedule) in jobs.uncommitted_schedules() {
            let is_save = cx.catalog.jobs.open(id).is_some_and(|open| open.job.destination.table.is_some());
            if is_save && schedule.outcome().is_none() && is_room_short(cx, sessions, schedule) {
                let mut search = earlier.remove(&id).unwrap_or_default();
                search.advance(cx, sessions, id, schedule);
                self.0.insert(id, search);
            }
        }
    }
}

fn is_room_short(cx: &ControlContext, sessions: &Sessions, schedule: &JobScheduler) -> bool {
    let members = || cx.catalog.members.active().filter_map(|member| sessions.ledger.rooms().get(member.id));
    let kept = || schedule.files().map(|file| file.size.0 * file.holders.len() as u64).sum::<u64>();
    let is_short = |least: u64| least <= ROOM_PER_KEPT_BYTE * kept() / members().count() as u64;
    members().map(|room| room.free.0).min().is_some_and(is_short)
}

impl Search {
    fn advance(
        &mut self,
        cx: &ControlContext,
        sessions: &mut Sessions,
        owner: JobId,
        schedule: &JobScheduler,
    ) {
        let known = BTreeSet::from_iter(schedule.files().map(|file| file.id));
        let attempts = cx.workers().filter_map(|worker| sessions.get(worker.id)).flat_map(|it| &it.attempts);
        let running = Arc::new(BTreeSet::from_iter(
            attempts.filter(|(job, _)| *job == owner).map(|&(_, attempt)| attempt),
        ));
        self.listings.retain(|&worker, listing| {
            listing.files.retain(|file| !known.contains(file));
            let is_current = sessions.get(worker).is_some_and(|it| it.session_id == listing.session_id);
            let is_open = is_current && !listing.files.is_empty();
            let may_be_reported = !listing.writers.get_or_insert_with(|| running.clone()).is_disjoint(&running);
            if is_open && !may_be_reported {
                let files = std::mem::take(&mut listing.files);
                tracing::info!(job = %owner, %worker, files = files.len(), "discarding the files of redone tasks");
                sessions.send(worker, WorkerCommand::DiscardFiles(OwnedFiles { owner, files }));
            }
            is_open && may_be_reported
        });
        if cx.uptime >= self.next_listing {
            self.next_listing = cx.uptime + LISTING_INTERVAL;
            for member in cx.catalog.members.active().filter(|member| !self.listings.contains_key(&member.id))
            {
                sessions.send(member.id, WorkerCommand::ListFiles(owner));
            }
        }
    }
}
