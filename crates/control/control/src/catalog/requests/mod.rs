//! One [record] for each request id, with all that the cluster knows of it.
//!
//! The catalog itself publishes a save, so a save's outcome is that of its job. A client publishes an export or a change to
//! a lake table, and [asks first](steps). So the log orders every publication against every failure. No clock is involved,
//! and it does not matter when an attempt was started, how long it was paused, or which leader it reaches.
//!
//! **A record is forgotten only as a whole, and never while its job runs or it is publishing.** The others stay until
//! [`MAX_RECENT`] more ids have been used, and those of writes to a table until [`MAX_OLDER_WRITES`] more such writes have
//! followed them. The id of a write then stays in one [filter](super::past_writes), so that no retry repeats it. That of an
//! export stays in another, so that its repeat is not taken for a request that comes after all others.
//!
//! A job's outcome never changes. So if the last job loses a race at its commit, or an input file is touched, the id
//! passes to a *successor*, under which the request starts again. The record and the outputs know it by its first id.
//!
//! A job without a request id gets a record if its result is published or its statement is cancelled. That is forgotten with the job's outcome.

mod migration;
mod record;
mod steps;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidewater_types::{ByteCount, JobId};

use self::record::{FirstSeen, Record, Role};
use super::Jobs;
use super::jobs::RememberedOutcome;
use crate::protocol::{CatalogVersion, RequestPhase};

/// These limits are part of format version 15.
const MAX_RECENT: usize = 8192;
const MAX_OLDER_WRITES: usize = 1024;
const MAX_PUBLISHING: usize = 4096;
const MAX_ALL_FIRST_SEEN_BYTES: usize = 1 << 20;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Requests {
    /// Whether the log has reached format 15. Until then there are no records.
    is_in_use: bool,
    /// By their first ids.
    records: BTreeMap<JobId, Record>,
    /// The records that may be forgotten, from the one that has been idle longest. Each counts once for each of its jobs.
    recent: VecDeque<(JobId, u32)>,
    older_writes: VecDeque<JobId>,
}

impl Requests {
    pub fn is_in_use(&self) -> bool {
        self.is_in_use
    }

    pub(super) fn outcome(&self, first_id: JobId, id: JobId) -> Option<&RememberedOutcome> {
        self.records.get(&first_id)?.jobs.iter().rfind(|job| job.id == id)
    }

    fn unlist(&mut self, id: JobId) {
        self.recent.retain(|it| it.0 != id);
        self.older_writes.retain(|&it| it != id);
    }

    /// The ids under which nothing new may run.
    pub(super) fn spent(&self) -> impl Iterator<Item = JobId> {
        let is_spent =
            |it: &Record| it.is_write() || it.phase != RequestPhase::Open || it.has_any(Role::Copying);
        self.records.iter().filter(move |(_, record)| is_spent(record)).map(|(&id, _)| id)
    }
}

impl Jobs {
    fn record(&self, id: JobId) -> Option<&Record> {
        self.requests.records.get(&self.first_id(id))
    }

    fn latest_id(&self, id: JobId) -> JobId {
        self.successor(id).unwrap_or(id)
    }

    fn lacks_request_id(&self, id: JobId) -> bool {
        self.knows(id) && self.fingerprint(id).is_none()
    }

    /// Changes a record, which begins as an open one, and gives it its place in the order of forgetting.
    fn change_record<T>(&mut self, id: JobId, change: impl FnOnce(&mut Record) -> T) -> T {
        let id = self.first_id(id);
        let result = change(self.requests.records.entry(id).or_default());
        let is_running = self.is_open(self.latest_id(id));
        let lacks_request_id = self.lacks_request_id(id);
        self.requests.unlist(id);
        let Requests { records, recent, .. } = &mut self.requests;
        let record = &records[&id];
        if record.is_blank() && record.first_seen.is_none() && !is_running {
            records.remove(&id);
        } else if !(is_running || record.is_held() || lacks_request_id) {
            recent.push_back((id, record.jobs.len().max(1) as u32));
        }
        result
    }

    /// The first value stays. If all of them take too much, the oldest are emptied, and then prove nothing.
    fn note_first_seen(&mut self, id: JobId, bytes: &[u8], at: CatalogVersion) {
        self.change_record(id, |record| {
            if record.phase != RequestPhase::Published {
                record.first_seen.get_or_insert_with(|| FirstSeen { at, bytes: bytes.into() }.into());
            }
        });
        let running = Vec::from_iter(self.all_open().map(|open| self.first_id(open.job.id)));
        let records = self.requests.records.iter_mut();
        let mut values = Vec::from_iter(records.filter_map(|(id, it)| Some((id, it.first_seen.as_mut()?))));
        let mut total: usize = values.iter().map(|(_, value)| value.bytes.len()).sum();
        if total > MAX_ALL_FIRST_SEEN_BYTES {
            values.sort_by_key(|(id, value)| (running.contains(id), value.at));
        }
        for (_, value) in values {
            if total > MAX_ALL_FIRST_SEEN_BYTES {
                total -= std::mem::take(&mut value.bytes).len();
            }
        }
    }

    /// `filter_size` is the size of a filter that has no id yet.
    pub(super) fn forget_old_requests(&mut self, filter_size: ByteCount) {
        let mut count: usize = self.requests.recent.iter().map(|it| it.1 as usize).sum();
        while count > MAX_RECENT
            && let Some((id, weight)) = self.requests.recent.pop_front()
        {
            count -= weight as usize;
            if self.requests.records[&id].is_write() {
                self.requests.older_writes.push_back(id);
            } else {
                self.forget_request(id, filter_size);
            }
        }
        while self.requests.older_writes.len() > MAX_OLDER_WRITES
            && let Some(id) = self.requests.older_writes.pop_front()
        {
            self.forget_request(id, filter_size);
        }
    }

    fn forget_request(&mut self, id: JobId, filter_size: ByteCount) {
        let Some(record) = self.requests.records.remove(&id) else { return };
        if record.is_write() {
            self.past_writes.add(id, filter_size);
        } else if record.jobs.iter().any(|job| !self.without_export.contains(&job.id)) {
            self.past_exports.add(id, filter_size);
        }
        record.jobs.iter().for_each(|job| self.forget(job));
    }

    /// Call this when the outcome of a job without a request id is forgotten.
    pub(super) fn forget_record(&mut self, id: JobId) {
        if self.requests.records.remove(&id).is_some() {
            self.requests.unlist(id);
        }
    }
}
