//! Deleting objects in the background.
//!
//! A worker deletes the blobs that only it knows of when it drops them. All others go in the leader's *sweep*, which lists the
//! cluster's folder, and so also finds what dead workers and killed clusters have left.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_types::{ClusterId, JobId};

use crate::job::folder_name;
use crate::location::{RequestError, StoreLocation};

const NAMES_PER_REQUEST: usize = 1000;
/// Any more are left to the sweep.
const MAX_WAITING_REQUESTS: usize = 16;
const RETRY_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(crate) struct Cleanup {
    dropped: Mutex<VecDeque<(StoreLocation, Vec<String>)>>,
    /// The next sweep, and the folders that had been listed before it was requested.
    sweep: Mutex<Option<(Sweep, Vec<String>)>>,
    /// The folders that the latest sweep has left.
    listed: Mutex<Vec<String>>,
}

/// The jobs that were open at one version of the catalog, each with the version at which it was accepted.
#[derive(Debug)]
pub(crate) struct Sweep {
    pub cluster: ClusterId,
    pub version: u64,
    pub open: Vec<(JobId, u64)>,
}

impl Cleanup {
    pub fn delete(&self, folder: &StoreLocation, names: impl Iterator<Item = String>) {
        let mut dropped = self.dropped.lock();
        let has_room = dropped.len() < MAX_WAITING_REQUESTS;
        match dropped.back_mut().filter(|(last, batch)| last == folder && batch.len() < NAMES_PER_REQUEST) {
            Some((_, batch)) => batch.extend(names),
            None => dropped.extend(has_room.then(|| (folder.clone(), names.collect()))),
        }
    }

    pub fn request(&self, sweep: Sweep) {
        *self.sweep.lock() = Some((sweep, self.listed.lock().clone()));
    }

    /// Names that cannot be deleted now are left to the sweep, which is repeated until it succeeds or a later one is due.
    pub fn run(&self, root: &StoreLocation) {
        let dropped = std::mem::take(&mut *self.dropped.lock());
        let deleting = dropped.into_iter().try_for_each(|(folder, names)| folder.delete(names));
        let sweep = self.sweep.lock().take();
        let sweeping = sweep.map_or(Ok(()), |(sweep, older)| {
            let left = sweep
                .run(root, &older)
                .inspect_err(|_| _ = self.sweep.lock().get_or_insert((sweep, older)))?;
            *self.listed.lock() = left;
            Ok(())
        });
        if let Err(error) = deleting.and(sweeping) {
            tracing::warn!(%error, "could not delete objects of the spill store, and will try again");
            std::thread::sleep(RETRY_DELAY);
        }
    }
}

impl Sweep {
    /// Returns the folders that stay. The `older` ones existed before the jobs were found to be open.
    fn run(&self, root: &StoreLocation, older: &[String]) -> Result<Vec<String>, RequestError> {
        let cluster = root.join(&self.cluster.to_string());
        let mut names = cluster.children()?.0;
        let ended = names.extract_if(.., |name| self.has_ended(name, older));
        ended.map(|name| cluster.join(&name).delete_folder()).fold(Ok(()), Result::and)?;
        Ok(names)
    }

    /// A job that was accepted later is not known to have ended, so even a deposed leader deletes nothing that a logged job uses.
    /// An unlogged job leaves the version as it is, so one of this very version may have begun later, unless its folder is older.
    fn has_ended(&self, name: &String, older: &[String]) -> bool {
        let parse = || name.split_once('-').and_then(|(job, at)| job.parse().ok().zip(at.parse().ok()));
        parse().is_some_and(|(job, submission)| {
            folder_name(job, submission) == *name
                && (submission < self.version || submission == self.version && older.contains(name))
                && !self.open.contains(&(job, submission))
        })
    }
}
