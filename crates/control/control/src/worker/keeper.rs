//! Makes this disk agree with the catalog: fetches the files that it should hold, and deletes the rest.
//!
//! Nobody orders a deletion, because an order can arrive late. Each worker decides for itself, and
//! deletes a file only when all of these hold:
//!
//! 1. Its catalog has reached a version that the leader confirmed as current *after the file was seen
//!    here*. Whatever caused the file is in the log before the file is written, so the catalog now knows
//!    of it, however old this disk is and however far the log had lagged.
//! 2. The job or upload that made the file has ended, so it can never publish it.
//! 3. No version of any table lists this worker as a holder of the file, or as the target of its move.
//! 4. If a table has the file, two of its holders are up. A worker that returns under a new id is listed for
//!    nothing, and yet its copy may be the last.
//!
//! A later move may send the same file here again. It is fetched afresh once the deletion is done, and
//! only then reported as received.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidewater_types::{ByteCount, FileId, JobId, WorkerId};

use crate::catalog::{Catalog, File, FileAt};
use crate::channel::Channel;
use crate::context::Context;
use crate::event::Action;
use crate::message::News;
use crate::protocol::Version;

/// A sweep looks at every file in the catalog, so changes that come close together share one.
const BETWEEN_SWEEPS: Duration = Duration::from_millis(300);
const RETRY_FETCH_AFTER: Duration = Duration::from_secs(5);
/// While jobs run and two other copies are up, rest this many times as long as the last fetch took.
const REST_FOR_JOBS: u32 = 9;
/// But no longer than the file would take at this rate. On a busy disk a small fetch is nearly all
/// waiting, which took nothing from the jobs.
const RESTING_BYTES_PER_S: f64 = (4 << 20) as f64;
const LONGEST_REST: Duration = Duration::from_secs(30);
const MOST_QUEUED_FETCHES: usize = 256;
const MOST_LACKS_TOLD: usize = 4096;

#[derive(Default)]
pub(crate) struct Keeper {
    files: BTreeMap<FileId, Held>,
    arrivals: u64,
    is_asking: bool,
    has_changed: bool,
    next_sweep: Duration,
    /// The most urgent last.
    to_fetch: Vec<FileAt>,
    /// The file being fetched, its size, and since when.
    fetching: Option<(FileId, ByteCount, Duration)>,
    rested_at: Duration,
    /// Files that are wanted and could not be fetched, with when to try again.
    lacks: BTreeMap<FileId, Duration>,
    told_lacks: Vec<FileId>,
    told_received: BTreeSet<(FileId, Version)>,
}

struct Held {
    owner: JobId,
    state: State,
    is_sound: bool,
    /// Set afresh by each sweep.
    is_listed: bool,
    /// A table has this file, and too few of its holders are up. Also set afresh by each sweep.
    is_scarce: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Its place in the order of arrival. The catalog may be too old to judge it.
    New(u64),
    /// A catalog of this version or later can judge it.
    Dated(Version),
    Deleting,
}

impl Held {
    /// A file that is being deleted is fetched only afterwards, or the deletion could take the new copy.
    fn needs_fetch(&self) -> bool {
        !self.is_sound && self.state != State::Deleting
    }
}

impl Keeper {
    pub fn stored(&mut self, file: FileId, owner: JobId) {
        self.arrivals += 1;
        self.files.insert(
            file,
            Held {
                owner,
                state: State::New(self.arrivals),
                is_sound: true,
                is_listed: false,
                is_scarce: false,
            },
        );
        self.has_changed = true;
    }

    pub fn damaged(&mut self, file: FileId) {
        self.files.entry(file).and_modify(|held| held.is_sound = false);
        self.has_changed = true;
    }

    pub fn gone(&mut self, file: FileId) {
        self.files.remove(&file);
        self.has_changed = true;
    }

    pub fn fetch_ended(&mut self, cx: &Context, file: FileId) {
        let Some((_, size, since)) = self.fetching.take_if(|(fetching, ..)| *fetching == file) else {
            return;
        };
        let longest = LONGEST_REST.min(Duration::from_secs_f64(size.0 as f64 / RESTING_BYTES_PER_S));
        self.rested_at = cx.now + ((cx.now - since) * REST_FOR_JOBS).min(longest);
        if !self.has(file) {
            self.lacks.insert(file, cx.now + RETRY_FETCH_AFTER);
        }
        self.has_changed = true;
    }

    pub(super) fn look_again(&mut self) {
        self.has_changed = true;
    }

    pub(super) fn begin_session(&mut self) {
        (self.is_asking, self.has_changed) = (false, true);
        self.told_lacks.clear();
        self.told_received.clear();
    }

    pub(super) fn answered(&mut self, question: u64, version: Version) {
        (self.is_asking, self.has_changed) = (false, true);
        for held in self.files.values_mut() {
            if matches!(held.state, State::New(arrival) if arrival <= question) {
                held.state = State::Dated(version);
            }
        }
    }

    pub(super) fn tick(&mut self, cx: &mut Context, news: &mut Channel<News>, down: &BTreeSet<WorkerId>) {
        if cx.now < self.next_sweep || (!mem::take(&mut self.has_changed) && self.lacks.is_empty()) {
            return;
        }
        self.next_sweep = cx.now + BETWEEN_SWEEPS;
        self.compare(cx, down);
        self.mark_scarce(cx, down);
        self.tell(cx, news);
        self.collect_garbage(cx, news);
    }

    pub(super) fn fetch_next(&mut self, cx: &mut Context, down: &BTreeSet<WorkerId>) {
        while self.fetching.is_none()
            && let Some(&at) = self.to_fetch.last()
        {
            let missing =
                |file: &&File| is_listed(cx, file) && self.files.get(&file.id).is_none_or(Held::needs_fetch);
            if let Some(file) = cx.catalog.tables.file(at).filter(missing) {
                let jobs_run = cx.catalog.jobs.all_open().next().is_some();
                if jobs_run && cx.now < self.rested_at && sources(cx, file, down) >= 2 {
                    return;
                }
                let mut stored = file.stored();
                stored.holders.retain(|&holder| holder != cx.me);
                self.fetching = Some((file.id, stored.size, cx.now));
                cx.act(Action::Fetch(stored));
            }
            self.to_fetch.pop();
        }
    }

    fn has(&self, file: FileId) -> bool {
        self.files.get(&file).is_some_and(|held| held.is_sound && held.state != State::Deleting)
    }

    /// Marks the files that should be here, and queues those of them that are not.
    fn compare(&mut self, cx: &Context, down: &BTreeSet<WorkerId>) {
        self.files.values_mut().for_each(|held| held.is_listed = false);
        let earlier_lacks = mem::take(&mut self.lacks);
        let (mut urgent, mut others) = (Vec::new(), Vec::new());
        for (at, _, file) in cx.catalog.tables.files().filter(|(_, _, file)| is_listed(cx, file)) {
            if let Some(held) = self.files.get_mut(&file.id) {
                held.is_listed = true;
                if !held.needs_fetch() {
                    continue;
                }
            }
            let retry_at = earlier_lacks.get(&file.id).copied();
            let sources = sources(cx, file, down);
            self.lacks.extend(retry_at.or((sources == 0).then_some(cx.now)).map(|at| (file.id, at)));
            let queue = if sources < 2 { &mut urgent } else { &mut others };
            if sources > 0 && retry_at.is_none_or(|at| at <= cx.now) && queue.len() < MOST_QUEUED_FETCHES {
                queue.push(at);
            }
        }
        others.append(&mut urgent);
        self.to_fetch = others;
    }

    fn mark_scarce(&mut self, cx: &Context, down: &BTreeSet<WorkerId>) {
        self.files.values_mut().for_each(|held| held.is_scarce = false);
        if self.files.values().all(|held| held.is_listed) {
            return;
        }
        for (_, _, file) in cx.catalog.tables.files().filter(|(_, _, file)| sources(cx, file, down) < 2) {
            self.files.entry(file.id).and_modify(|held| held.is_scarce = true);
        }
    }

    fn tell(&mut self, cx: &Context, news: &mut Channel<News>) {
        let moves =
            cx.catalog.tables.moves().filter(|&(file, planned)| planned.to == cx.me && self.has(file));
        let received: BTreeSet<_> = moves.map(|(file, planned)| (file, planned.planned)).collect();
        for &(file, planned) in received.difference(&self.told_received) {
            news.push(News::Received { file, planned });
        }
        self.told_received = received;
        let lacks: Vec<FileId> = self.lacks.keys().copied().take(MOST_LACKS_TOLD).collect();
        if lacks != self.told_lacks {
            self.told_lacks.clone_from(&lacks);
            news.push(News::Lacks(lacks));
        }
    }

    fn collect_garbage(&mut self, cx: &mut Context, news: &mut Channel<News>) {
        let Catalog { jobs, version: current, .. } = &cx.catalog;
        let (mut garbage, mut must_ask) = (Vec::new(), false);
        for (&file, held) in &mut self.files {
            let is_being_fetched = self.fetching.is_some_and(|(fetching, ..)| fetching == file);
            if held.is_listed || held.is_scarce || is_being_fetched || jobs.is_open(held.owner) {
                continue;
            }
            match held.state {
                State::New(_) => must_ask = true,
                State::Dated(version) if version > *current => self.has_changed = true,
                State::Dated(_) => {
                    held.state = State::Deleting;
                    garbage.push(file);
                }
                State::Deleting => {}
            }
        }
        if must_ask && !mem::replace(&mut self.is_asking, true) {
            news.push(News::AskVersion { question: self.arrivals });
        }
        if !garbage.is_empty() {
            cx.act(Action::DeleteFiles(garbage));
        }
    }
}

fn is_listed(cx: &Context, file: &File) -> bool {
    file.is_held_by(cx.me) || cx.catalog.tables.move_of(file.id).is_some_and(|planned| planned.to == cx.me)
}

/// How many other holders are up.
fn sources(cx: &Context, file: &File, down: &BTreeSet<WorkerId>) -> usize {
    file.holders().filter(|holder| *holder != cx.me && !down.contains(holder)).count()
}
