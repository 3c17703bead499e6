//! What clients asked and were told, held against the promises as it comes in.
//!
//! A table is a register. Each *change* to it (a job, an upload or a drop) takes effect at some moment
//! after it was first sent and before anyone first saw it, and a read may give any change that is not
//! known to have been followed by another before the read began.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use tidewater_control::protocol::Version;
use tidewater_types::{FailureKind, FileId, JobId, JobReport, JobState, TableManifest};

use crate::Promise;
use crate::workload::Content;
use crate::world::World;

#[derive(Default)]
pub struct Ledger {
    pub files: BTreeMap<FileId, FileFacts>,
    pub jobs: BTreeMap<JobId, JobFacts>,
    changes: Vec<Change>,
}

pub struct FileFacts {
    pub owner: JobId,
    content: Content,
    /// For a file of a job's result. A range that was split has several.
    range: Option<u32>,
    /// How many of its copies faults have destroyed, and the fewest that they have left.
    harms: usize,
    fewest_left: usize,
}

#[derive(Default)]
pub struct JobFacts {
    /// When a client was first told that it was accepted, and that it had ended.
    accepted: Option<Duration>,
    ended: Option<(Duration, JobState)>,
    pub may_be_cancelled: bool,
    pub is_poisoned: bool,
    /// How many of its attempts have crashed workers.
    pub crashes: usize,
    /// An attempt found no copy of its input within reach, through the faults' doing.
    lacked_input: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeId(usize);

struct Change {
    owner: JobId,
    table: Option<String>,
    /// The contents of its files. A drop has none.
    expected: Option<Vec<Content>>,
    sent: Duration,
    seen: Option<Duration>,
    version: Option<Version>,
    /// Why it must never take effect.
    void: Option<&'static str>,
}

impl ChangeId {
    /// A change's result carries its number in place of a schema.
    pub fn as_schema(self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_le_bytes())
    }

    fn of(manifest: &TableManifest) -> Self {
        Self(usize::from_le_bytes(manifest.schema[..].try_into().expect("a schema from a client")))
    }
}

impl Change {
    fn is_surely_before(&self, other: &Self) -> bool {
        self.seen.is_some_and(|seen| seen < other.sent)
            || self.version.zip(other.version).is_some_and(|(a, b)| a < b)
    }
}

impl FileFacts {
    /// One loss is always survived. More are too, unless they came faster than repair.
    pub fn may_be_lost(&self) -> bool {
        self.harms >= 2 && self.fewest_left <= 1
    }
}

impl Ledger {
    pub fn next_change(&self) -> ChangeId {
        ChangeId(self.changes.len())
    }

    fn changes_by(&mut self, owner: JobId) -> impl Iterator<Item = &mut Change> {
        self.changes.iter_mut().filter(move |change| change.owner == owner)
    }
}

impl World {
    pub fn new_file(&mut self, owner: JobId, content: Content, range: Option<u32>) -> FileId {
        let id = FileId(self.random.random());
        self.ledger.files.insert(id, FileFacts { owner, content, range, harms: 0, fewest_left: usize::MAX });
        id
    }

    /// The failure domains in which a file has a sound copy.
    fn domains_of(&self, file: FileId) -> usize {
        let holders = (0..self.machines.len()).filter(|&at| self.has_sound_copy(at, file));
        holders.map(|at| &self.machines[at].member.failure_domain).collect::<BTreeSet<_>>().len()
    }

    /// A fault has just destroyed a copy.
    pub fn note_harm(&mut self, file: FileId) {
        let left = self.domains_of(file);
        let facts = self.ledger.files.get_mut(&file).expect("every file is in the ledger");
        (facts.harms, facts.fewest_left) = (facts.harms + 1, facts.fewest_left.min(left));
    }

    pub fn note_unreadable(&mut self, job: JobId, file: FileId) {
        let is_explained = self.domains_of(file) > 0 || self.ledger.files[&file].may_be_lost();
        self.ledger.jobs.entry(job).or_default().lacked_input |= is_explained;
    }

    pub fn begin_change(
        &mut self,
        owner: JobId,
        table: Option<String>,
        expected: Option<Vec<Content>>,
    ) -> ChangeId {
        let is_repeat = self.ledger.jobs.get(&owner).is_some_and(|job| job.accepted.is_some());
        let void = is_repeat.then_some("its request id had been accepted before");
        self.ledger.changes.push(Change {
            owner,
            table,
            expected,
            sent: self.now,
            seen: None,
            version: None,
            void,
        });
        ChangeId(self.ledger.changes.len() - 1)
    }

    /// A client has been told, or has seen for itself, that a change took effect.
    pub fn note_effect(&mut self, id: ChangeId) {
        let change = &mut self.ledger.changes[id.0];
        change.seen.get_or_insert(self.now);
        let (owner, void) = (change.owner, change.void);
        if let Some(reason) = void {
            self.violate(Promise::Once, format!("{id:?} by {owner} was published, though {reason}"));
        }
        if self.ledger.changes_by(owner).filter(|change| change.seen.is_some()).count() > 1 {
            self.violate(Promise::Once, format!("{owner} was published twice"));
        }
    }

    pub fn note_no_effect(&mut self, id: ChangeId, reason: &'static str) {
        self.ledger.changes[id.0].void = Some(reason);
        if self.ledger.changes[id.0].seen.is_some() {
            self.note_effect(id);
        }
    }

    pub fn note_accepted(&mut self, job: JobId) {
        self.ledger.jobs.entry(job).or_default().accepted.get_or_insert(self.now);
    }

    /// The answer to a question about a job that was sent at `asked`.
    pub fn check_job(&mut self, id: JobId, asked: Duration, report: Option<&JobReport>) {
        let job = self.ledger.jobs.entry(id).or_default();
        let Some(report) = report else {
            if job.accepted.is_some_and(|accepted| accepted < asked) {
                self.violate(Promise::Saved, format!("job {id} was accepted, and is now unknown"));
            }
            return;
        };
        let has_ended = matches!(report.state, JobState::Succeeded | JobState::Failed);
        match job.ended {
            Some((_, state)) if has_ended && state != report.state => {
                self.violate(Promise::Once, format!("job {id} both succeeded and failed"));
            }
            Some((ended, _)) if !has_ended && ended < asked => {
                self.violate(Promise::Saved, format!("job {id} had ended, and is now open again"));
            }
            None if has_ended => {
                job.ended = Some((self.now, report.state));
                self.check_ending(id, report);
            }
            _ => {}
        }
    }

    fn check_ending(&mut self, id: JobId, report: &JobReport) {
        for (seconds, what) in
            [(60.0, "jobs that took over one minute"), (120.0, "jobs that took over two minutes")]
        {
            if report.seconds > seconds {
                self.note(what, id);
            }
        }
        let changes = (0..).zip(&self.ledger.changes).filter(|(_, it)| it.owner == id && it.void.is_none());
        let changes: Vec<ChangeId> = changes.map(|(at, _)| ChangeId(at)).collect();
        let Some(failure) = &report.error else {
            self.note("jobs succeeded", id);
            assert!(!self.ledger.jobs[&id].is_poisoned, "a poisoned task never ends");
            return match changes[..] {
                [] => self.violate(Promise::Once, format!("job {id} was refused, and then succeeded")),
                [only] => self.note_effect(only),
                _ => {}
            };
        };
        changes.into_iter().for_each(|change| self.note_no_effect(change, "its job failed"));
        let job = &self.ledger.jobs[&id];

        match failure.kind {
            FailureKind::Cancelled if job.may_be_cancelled => self.note("jobs cancelled", id),
            FailureKind::Faults if failure.message.contains("is not tried again") => {
                self.check_failure_for_crashes(id, &failure.message)
            }
            FailureKind::Faults if job.lacked_input => self.note("jobs failed for lack of input", failure),
            FailureKind::Faults if self.is_stormy() => self.note("jobs failed in a storm", failure),
            FailureKind::Internal => {
                self.violate(Promise::Exact, format!("job {id} failed a check: {failure}"))
            }
            _ => self.violate(Promise::Ends, format!("job {id} failed without good cause: {failure}")),
        }
    }

    /// A client has opened a result, by its name or by its job.
    pub fn check_version(&mut self, version: Version, manifest: &TableManifest) -> ChangeId {
        let id = ChangeId::of(manifest);
        let files: Vec<&FileFacts> = manifest.files.iter().map(|file| &self.ledger.files[&file.id]).collect();
        let ranges = files.chunk_by(|a, b| a.range.is_some() && a.range == b.range);
        let contents: Vec<Content> =
            ranges.map(|files| files.iter().map(|file| file.content).sum()).collect();
        let change = &mut self.ledger.changes[id.0];
        let (owner, is_exact) = (change.owner, change.expected.as_ref() == Some(&contents));
        let is_first_sight = change.version.is_none();
        if *change.version.get_or_insert(version) != version {
            self.violate(Promise::Once, format!("the result of {owner} was published at two versions"));
        }
        if !is_exact {
            self.violate(Promise::Exact, format!("the result of {owner} differs from the reference"));
        }
        if is_first_sight && self.ledger.changes.iter().filter(|it| it.version == Some(version)).count() > 1 {
            self.violate(Promise::Saved, format!("two results were published at {version:?}"));
        }
        self.note_effect(id);
        id
    }

    /// A read of a table, sent at `asked`, gave this change's result or found no table.
    pub fn check_read(&mut self, table: &str, asked: Duration, found: Option<ChangeId>) {
        let changes = || self.ledger.changes.iter().filter(|change| change.table.as_deref() == Some(table));
        let earlier = || changes().filter(|change| change.seen.is_some_and(|seen| seen < asked));
        let may_be_latest = |change: &Change| !earlier().any(|other| change.is_surely_before(other));
        let is_sound = match found {
            Some(id) => {
                changes().filter(|it| std::ptr::eq(*it, &self.ledger.changes[id.0])).any(may_be_latest)
            }
            None => {
                earlier().next().is_none() || changes().filter(|it| it.expected.is_none()).any(may_be_latest)
            }
        };
        if !is_sound {
            self.violate(Promise::Saved, format!("a read of {table} gave {found:?}, which was out of date"));
        }
    }

    /// Some client may be reading these files, so each must be in two places but for the faults.
    pub fn check_copies(&mut self, manifest: &TableManifest) {
        for file in &manifest.files {
            let (domains, facts) = (self.domains_of(file.id), &self.ledger.files[&file.id]);
            if domains + facts.harms.min(1) < 2 && !facts.may_be_lost() {
                let detail = format!("file {} is in {domains} places after {} losses", file.id, facts.harms);
                self.violate(Promise::Saved, detail);
            }
        }
    }
}
