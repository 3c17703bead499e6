//! Restoring the replicas that a job's files lose before the job ends. Repair knows only the files of tables.
//!
//! A file of the result that is down to one replica is computed again. Without this, losses that follow each other would leave
//! most files at two, so that each further loss cost a task, and the last stage might never end.
//!
//! A former holder that has returned is asked first, because it only has to verify the replica on its disk. Nothing waits for that.
//!
//! A writer goes on without a target that is silent or slow, so such a file never had all its replicas. A save does wait for
//! those, while another worker can take them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{FileId, WorkerId};

use crate::execution::Execution;
use crate::ids::TaskId;
use crate::result::ResultTracker;
use crate::workers::Workers;

/// Fetches share the links with the job.
const MAX_FETCHES_PER_TARGET: usize = 2;
/// A file that this many workers could not fetch is left to repair.
const MAX_FAILURES: usize = 2;
/// A worker that is found to have restarted is up again within this time.
const TIME_TO_RETURN: Duration = Duration::from_millis(100);
/// A save waits no longer once it has gone this long without a file to restore, or a fetch that has ended.
const MAX_WAIT: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub struct ReplicaRestorer {
    shortages: BTreeMap<FileId, Shortage>,
    /// The files among those that the job's end waits for.
    awaited: BTreeSet<FileId>,
    /// The latest review at which those had changed.
    progress_at: Option<Duration>,
}

#[derive(Debug, Default)]
struct Shortage {
    former_holders: Vec<WorkerId>,
    lost_at: Duration,
    /// The worker that is fetching the file, and those that could not.
    target: Option<WorkerId>,
    failed: Vec<WorkerId>,
}

impl ReplicaRestorer {
    /// Call this when the result has accepted a task's files.
    pub fn files_written(&mut self, workers: &Workers, result: &mut ResultTracker, task: TaskId) {
        for file in result.needlessly_short_files(workers, task) {
            self.shortages.entry(file).or_default();
            self.awaited.insert(file);
            self.progress_at = None;
        }
    }

    pub fn delays_end(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn stop_waiting(&mut self) {
        self.awaited.clear();
    }

    /// Call this before the worker is removed from the files' holders.
    pub fn worker_lost(&mut self, result: &ResultTracker, worker: WorkerId, now: Duration) {
        self.shortages
            .values_mut()
            .for_each(|shortage| _ = shortage.target.take_if(|target| *target == worker));
        for file in result.iter().filter(|file| file.holders.contains(&worker)) {
            let shortage = self.shortages.entry(file.id).or_default();
            shortage.former_holders.retain(|&former| former != worker);
            shortage.former_holders.push(worker);
            shortage.lost_at = now;
        }
    }

    /// Returns whether the fetch was expected. Only then does its replica count.
    pub fn fetch_ended(&mut self, target: WorkerId, file: FileId, has_succeeded: bool) -> bool {
        let Some(shortage) = self.shortages.get_mut(&file).filter(|it| it.target == Some(target)) else {
            return false;
        };
        shortage.failed.extend(shortage.target.take().filter(|_| !has_succeeded));
        self.progress_at.take_if(|_| self.awaited.contains(&file));
        true
    }

    pub fn start_fetches(&mut self, execution: &mut Execution, result: &mut ResultTracker, now: Duration) {
        if self.shortages.is_empty() {
            return;
        }
        let lacking = BTreeMap::from_iter(result.lacking_replicas().map(|file| (file.id, file.clone())));
        self.shortages
            .retain(|file, shortage| lacking.contains_key(file) && shortage.failed.len() < MAX_FAILURES);
        self.review_awaited(&execution.workers, now);
        let mut fetches = BTreeMap::<WorkerId, usize>::new();
        self.shortages
            .values()
            .filter_map(|it| it.target)
            .for_each(|target| *fetches.entry(target).or_default() += 1);
        for (id, shortage) in self.shortages.iter_mut().filter(|(_, shortage)| shortage.target.is_none()) {
            let file = &lacking[id];
            let is_untried = |worker| !shortage.failed.contains(&worker);
            let has_returned = |worker| is_untried(worker) && shortage.former_holders.contains(&worker);
            let returned = result.choose_new_holder(&execution.workers, file, has_returned);
            shortage.target = returned.or_else(|| {
                let other = (now >= shortage.lost_at + TIME_TO_RETURN)
                    .then(|| result.choose_new_holder(&execution.workers, file, is_untried))?;
                if other.is_none() {
                    self.awaited.remove(id);
                }
                other.filter(|other| fetches.get(other).is_none_or(|&count| count < MAX_FETCHES_PER_TARGET))
            });
            if let Some(target) = shortage.target {
                *fetches.entry(target).or_default() += 1;
                execution.fetch_file(target, file.clone());
            }
        }
    }

    fn review_awaited(&mut self, workers: &Workers, now: Duration) {
        if now >= *self.progress_at.get_or_insert(now) + MAX_WAIT {
            self.stop_waiting();
        }
        let is_unusable = |id: &mut WorkerId| workers.find(*id).is_none_or(|it| !workers[it].is_usable());
        self.awaited.retain(|file| {
            let shortage = self.shortages.get_mut(file);
            shortage.map(|it| it.failed.extend(it.target.take_if(is_unusable))).is_some()
        });
    }
}
