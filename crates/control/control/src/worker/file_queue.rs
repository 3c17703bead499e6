//! A fair queue of work on table files, which runs one file at a time.
//!
//! Some files fail for ever, such as one whose every replica is corrupt. So retries take turns, and together they get
//! at most half of the time while other files wait for their first try.
//!
//! A last replica may be on a slow disk. So once the running files have taken long, an urgent one from another source starts beside them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{ByteCount, FileId, WorkerId};

use crate::catalog::FileRef;
use crate::context::ControlContext;

const RETRY_DELAY: Duration = Duration::from_secs(5);
/// While jobs run, a file that is not urgent waits this many times as long as the last one took.
const THROTTLE_FACTOR: u32 = 9;
/// The wait is no longer than the file would take at this rate. On a busy disk, a small fetch spends nearly
/// all of its time in a queue, which takes nothing from the jobs.
const MIN_THROTTLED_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const MAX_THROTTLE_DELAY: Duration = Duration::from_secs(30);
/// The limit for first tries, and again for retries. The other files are queued by a later refill.
const MAX_QUEUED_FILES: usize = 256;
const OVERTAKING_DELAY: Duration = Duration::from_secs(1);
const MAX_RUNNING_FILES: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct QueuedFile {
    pub id: FileId,
    pub at: FileRef,
    /// An urgent file gets its first try before the others, and is not throttled.
    pub is_urgent: bool,
    /// The only worker from which it can be fetched, if that is so.
    pub sole_source: Option<WorkerId>,
}

impl QueuedFile {
    pub fn new(id: FileId, at: FileRef, is_urgent: bool) -> Self {
        Self { id, at, is_urgent, sole_source: None }
    }
}

struct RunningFile {
    id: FileId,
    sole_source: Option<WorkerId>,
    size: ByteCount,
    since: Duration,
}

#[derive(Default)]
pub(super) struct FileQueue {
    /// The urgent files come first.
    first_tries: BTreeMap<(bool, FileId), QueuedFile>,
    /// The retries that are due, by the time at which they became so.
    retries: BTreeMap<(Duration, FileId), QueuedFile>,
    /// The files whose latest try failed, each with the time of the next.
    failed: BTreeMap<FileId, Duration>,
    /// Those of them that have been pushed since the refill began.
    still_wanted: BTreeSet<FileId>,
    running: Vec<RunningFile>,
    throttled_until: Duration,
    /// Until then, first tries go ahead of retries.
    retries_yield_until: Duration,
}

impl FileQueue {
    /// Empties the queue. Push every file that still needs the work, and then call [`Self::end_refill`].
    pub fn begin_refill(&mut self) {
        self.first_tries.clear();
        self.retries.clear();
    }

    pub fn push(&mut self, file: QueuedFile, now: Duration) {
        let retry_at = self.failed.get(&file.id).copied();
        self.still_wanted.extend(retry_at.map(|_| file.id));
        match retry_at {
            _ if self.is_running(file.id) => {}
            None => insert_bounded(&mut self.first_tries, (!file.is_urgent, file.id), file),
            Some(due) if due <= now => insert_bounded(&mut self.retries, (due, file.id), file),
            Some(_) => {}
        }
    }

    /// Forgets the failures of the files that were not pushed.
    pub fn end_refill(&mut self) {
        let wanted = std::mem::take(&mut self.still_wanted);
        self.failed.retain(|file, _| wanted.contains(file));
    }

    /// Takes the next file, if one may start now. The caller passes it to [`Self::start`], or drops it.
    pub fn pop(&mut self, cx: &ControlContext) -> Option<QueuedFile> {
        if let Some(latest) = self.running.last() {
            let may_overtake =
                self.running.len() < MAX_RUNNING_FILES && cx.now >= latest.since + OVERTAKING_DELAY;
            let is_apart = |next: &QueuedFile| {
                next.sole_source.is_some() && self.running.iter().all(|it| it.sole_source != next.sole_source)
            };
            return may_overtake
                .then(|| Some(self.first_tries.extract_if(.., |_, it| is_apart(it)).next()?.1))?;
        }
        let is_throttled = cx.now < self.throttled_until && cx.catalog.jobs.all_open().next().is_some();
        let first_try = self.first_tries.first_entry().filter(|next| next.get().is_urgent || !is_throttled);
        let retry = self.retries.first_entry().filter(|next| next.get().is_urgent || !is_throttled);
        match retry {
            Some(retry) if first_try.is_none() || cx.now >= self.retries_yield_until => Some(retry.remove()),
            _ => first_try.map(|next| next.remove()),
        }
    }

    pub fn start(&mut self, file: QueuedFile, size: ByteCount, now: Duration) {
        self.running.push(RunningFile { id: file.id, sole_source: file.sole_source, size, since: now });
    }

    /// Records the outcome of a file's try, and returns whether that file was running.
    pub fn ended(&mut self, file: FileId, has_succeeded: bool, now: Duration) -> bool {
        let Some(running) = self.running.extract_if(.., |running| running.id == file).next() else {
            return false;
        };
        let took = now - running.since;
        let at_lowest_rate = Duration::from_secs_f64(running.size.0 as f64 / MIN_THROTTLED_BYTES_PER_SECOND);
        self.throttled_until = now + (took * THROTTLE_FACTOR).min(at_lowest_rate).min(MAX_THROTTLE_DELAY);
        if self.failed.remove(&file).is_some() {
            self.retries_yield_until = self.throttled_until + (self.throttled_until - running.since);
        }
        if !has_succeeded {
            self.failed.insert(file, now + RETRY_DELAY);
        }
        true
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    pub fn has_untried(&self) -> bool {
        !self.first_tries.is_empty()
    }

    pub fn is_running(&self, file: FileId) -> bool {
        self.running.iter().any(|running| running.id == file)
    }

    pub fn has_failed(&self, file: FileId) -> bool {
        self.failed.contains_key(&file)
    }

    pub fn has_failures(&self) -> bool {
        !self.failed.is_empty()
    }
}

fn insert_bounded<K: Ord>(queue: &mut BTreeMap<K, QueuedFile>, key: K, file: QueuedFile) {
    queue.insert(key, file);
    if queue.len() > MAX_QUEUED_FILES {
        queue.pop_last();
    }
}
