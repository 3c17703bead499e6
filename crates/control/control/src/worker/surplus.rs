//! Verifies that a file's listed holders can serve all of it, before this worker deletes its own surplus replica.
//!
//! A holder that is up may have damage that it has not found yet. The read makes it find and report that damage, so that
//! repair can list the surplus replica again. One file is read at a time, beside any fetch, so repair never waits for it.
//! A second queue of the same kind paces the rebuilds of corrupt surplus replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewater_types::{ByteCount, FileId, StoredFile};

use super::reconciler::{FETCH_RETRY_DELAY, MAX_QUEUED_FETCHES, throttle_delay};
use crate::catalog::{FileRef, TableFile};
use crate::context::ControlContext;
use crate::event::ControlAction;

#[derive(Default)]
pub(super) struct SurplusQueue {
    /// The files to verify, by the time at which each became due, so that those which keep failing starve no others.
    queue: BTreeMap<(Duration, FileId), FileRef>,
    /// The file that is being read, its size, and when the read began.
    running: Option<(FileId, ByteCount, Duration)>,
    throttled_until: Duration,
    /// The files that have been read whole since the last sweep.
    passed: BTreeSet<FileId>,
    /// The files that the holders could not serve, each with the time of the next try.
    failed: BTreeMap<FileId, Duration>,
}

impl SurplusQueue {
    /// Takes all the surplus replicas that need the read now, and returns those that have passed it.
    /// A verification counts for only one sweep.
    pub fn sweep(
        &mut self,
        now: Duration,
        surplus: impl Iterator<Item = (FileId, FileRef)>,
    ) -> BTreeSet<FileId> {
        let passed = mem::take(&mut self.passed);
        let earlier_failed = mem::take(&mut self.failed);
        self.queue.clear();
        for (file, at) in surplus.filter(|(file, _)| !passed.contains(file)) {
            let retry_at = earlier_failed.get(&file).copied();
            self.failed.extend(retry_at.map(|time| (file, time)));
            let due = retry_at.unwrap_or_default();
            if due <= now && self.running.is_none_or(|(running, ..)| running != file) {
                self.queue.insert((due, file), at);
            }
            if self.queue.len() > MAX_QUEUED_FETCHES {
                self.queue.pop_last();
            }
        }
        passed
    }

    pub fn start_next(&mut self, cx: &mut ControlContext, action: fn(StoredFile) -> ControlAction) {
        if self.queue.is_empty()
            || (cx.now < self.throttled_until && cx.catalog.jobs.all_open().next().is_some())
        {
            return;
        }
        while self.running.is_none()
            && let Some(((_, id), at)) = self.queue.pop_first()
        {
            let members = &cx.catalog.members;
            let is_due =
                |file: &&TableFile| file.id == id && (!file.is_held_by(cx.me) || members.is_draining(cx.me));
            if let Some(file) = cx.catalog.tables.file(at).filter(is_due) {
                let mut stored = file.stored();
                // A holder that is about to leave reads only from those that stay.
                if file.is_held_by(cx.me) {
                    stored.holders.retain(|&holder| !members.is_draining(holder));
                }
                self.running = Some((id, stored.size, cx.now));
                cx.act(action(stored));
            }
        }
    }

    pub fn ended(&mut self, now: Duration, file: FileId, is_readable: bool) {
        let Some((_, size, since)) = self.running.take_if(|(running, ..)| *running == file) else {
            return;
        };
        self.throttled_until = now + throttle_delay(size, now - since);
        if is_readable {
            self.passed.insert(file);
        } else {
            self.failed.insert(file, now + FETCH_RETRY_DELAY);
        }
    }

    pub fn is_running(&self, file: FileId) -> bool {
        self.running.is_some_and(|(running, ..)| running == file)
    }

    pub fn has_failed(&self, file: FileId) -> bool {
        self.failed.contains_key(&file)
    }

    pub fn has_retries(&self) -> bool {
        !self.failed.is_empty()
    }
}
