//! Checks the clients' history against the invariants as it grows.
//!
//! Each table must behave as a linearizable register (Herlihy and Wing, 1990). A *change* to it (a job, an
//! upload or a drop) takes effect at some moment after it was first sent and before anyone first saw it. A
//! read may return any change that is not known to have been followed by another before the read began.

use std::time::Duration;

use tidewater_control::protocol::CatalogVersion;
use tidewater_types::{FailureKind, FileId, JobId, JobReport, JobState, TableManifest};

use crate::Invariant;
use crate::history::{Change, ChangeId, FileRecord, History};
use crate::machine::Machines;
use crate::recorder::Recorder;
use crate::workload::{Content, REPLICAS};

/// A silent worker is declared dead no sooner than this: 3 s after its last heartbeat, which may have come half a
/// second before the loss.
const MIN_TIME_TO_LEARN: Duration = Duration::from_millis(2500);

/// Adds to the history, and reports what contradicts it. It only reads the machines.
pub struct Checker<'a> {
    pub now: Duration,
    pub may_have_lost_majority: bool,
    pub machines: &'a Machines,
    pub history: &'a mut History,
    pub recorder: &'a mut Recorder,
}

impl Checker<'_> {
    /// Records that a fault has just destroyed a replica.
    pub fn record_replica_loss(&mut self, file: FileId) {
        let left = self.machines.domains_of(file);
        let record = self.history.files.get_mut(&file).expect("every file is in the history");
        record.losses += 1;
        record.fewest_left = record.fewest_left.min(left);
        record.lost_at.push(self.now);
    }

    /// Records that a worker has just deleted an intact replica. If it was a surplus one but for several losses that
    /// the worker cannot have learnt of yet, it does not count as a replica that those losses left.
    pub fn record_deletion(&mut self, file: FileId) {
        let left = self.machines.domains_of(file);
        let record = self.history.files.get_mut(&file).expect("every file is in the history");
        let unknown_losses = record.lost_at.iter().filter(|&&at| self.now < at + MIN_TIME_TO_LEARN).count();
        if unknown_losses >= 2 && left + unknown_losses >= usize::from(REPLICAS) {
            record.fewest_left = record.fewest_left.min(left);
        }
    }

    pub fn record_unreadable(&mut self, job: JobId, file: FileId) {
        let is_explained = self.machines.domains_of(file) > 0 || self.history.files[&file].may_be_lost();
        self.history.jobs.entry(job).or_default().lacked_input |= is_explained;
    }

    pub fn begin_change(
        &mut self,
        owner: JobId,
        table: Option<String>,
        expected: Option<Vec<Content>>,
    ) -> ChangeId {
        let is_repeat = self.history.jobs.get(&owner).is_some_and(|job| job.accepted.is_some());
        let rejected_because = is_repeat.then_some("its request id had been accepted before");
        self.history.changes.push(Change {
            owner,
            table,
            expected,
            replaced_input: None,
            sent: self.now,
            seen: None,
            version: None,
            rejected_because,
        });
        ChangeId(self.history.changes.len() - 1)
    }

    /// Records that a client has been told, or has observed, that a change took effect.
    pub fn record_effect(&mut self, id: ChangeId) {
        let change = &mut self.history.changes[id.0];
        change.seen.get_or_insert(self.now);
        let owner = change.owner;
        let rejected_because = change.rejected_because;
        if let Some(reason) = rejected_because {
            self.recorder
                .violate(Invariant::AtMostOnce, format!("{id:?} by {owner} was published, though {reason}"));
        }
        if self.history.changes_by(owner).filter(|change| change.seen.is_some()).count() > 1 {
            self.recorder.violate(Invariant::AtMostOnce, format!("{owner} was published twice"));
        }
    }

    pub fn record_no_effect(&mut self, id: ChangeId, reason: &'static str) {
        self.history.changes[id.0].rejected_because = Some(reason);
        if self.history.changes[id.0].seen.is_some() {
            self.record_effect(id);
        }
    }

    pub fn record_accepted(&mut self, job: JobId) {
        self.history.jobs.entry(job).or_default().accepted.get_or_insert(self.now);
    }

    /// Checks the reply to a request about a job, which was sent at `asked`.
    pub fn check_job(&mut self, id: JobId, asked: Duration, report: Option<&JobReport>) {
        let job = self.history.jobs.entry(id).or_default();
        let Some(report) = report else {
            if job.accepted.is_some_and(|accepted| accepted < asked) {
                self.recorder.violate(Invariant::Saved, format!("job {id} was accepted, and is now unknown"));
            }
            return;
        };
        let has_ended = matches!(report.state, JobState::Succeeded | JobState::Failed);
        match job.ended {
            Some((_, state)) if has_ended && state != report.state => {
                self.recorder.violate(Invariant::AtMostOnce, format!("job {id} both succeeded and failed"));
            }
            Some((ended, _)) if !has_ended && ended < asked => {
                self.recorder.violate(Invariant::Saved, format!("job {id} had ended, and is now open again"));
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
                self.recorder.count(what, id);
            }
        }
        let changes = (0..)
            .zip(&self.history.changes)
            .filter(|(_, it)| it.owner == id && it.rejected_because.is_none());
        let changes: Vec<ChangeId> = changes.map(|(at, _)| ChangeId(at)).collect();
        let Some(failure) = &report.error else {
            self.recorder.count("jobs succeeded", id);
            assert!(!self.history.jobs[&id].is_poisoned, "a poisoned task never ends");
            return match changes[..] {
                [] => self
                    .recorder
                    .violate(Invariant::AtMostOnce, format!("job {id} was refused, and then succeeded")),
                [only] => self.record_effect(only),
                _ => {}
            };
        };
        changes.into_iter().for_each(|change| self.record_no_effect(change, "its job failed"));
        let job = &self.history.jobs[&id];

        match failure.kind {
            FailureKind::Cancelled if job.may_be_cancelled => self.recorder.count("jobs cancelled", id),
            FailureKind::Faults if failure.message.contains("is not tried again") => {
                self.check_failure_for_crashes(id, &failure.message)
            }
            FailureKind::Faults if job.lacked_input => {
                self.recorder.count("jobs failed for lack of input", failure)
            }
            FailureKind::Faults if self.may_have_lost_majority => {
                self.recorder.count("jobs failed without a majority", failure)
            }
            FailureKind::Data
                if failure.message.contains("after this statement read it")
                    && self.may_have_lost_a_race(id, self.now) =>
            {
                self.history.lost_races.push((id, self.now));
                self.recorder.count("jobs whose table changed after they read it", failure)
            }
            FailureKind::Internal => {
                self.recorder.violate(Invariant::Exact, format!("job {id} failed a check: {failure}"))
            }
            _ => self
                .recorder
                .violate(Invariant::Ends, format!("job {id} failed without good cause: {failure}")),
        }
    }

    /// Whether the job replaces a table that it has read, and another change to that table may have come between
    /// that read and the job's failure.
    pub fn may_have_lost_a_race(&self, id: JobId, failed: Duration) -> bool {
        let own = self.history.changes.iter().filter(|change| change.owner == id);
        own.filter_map(|change| change.replaced_input).any(|read| {
            let read = &self.history.changes[read.0];
            let is_rival =
                |other: &&Change| other.table == read.table && ![id, read.owner].contains(&other.owner);
            let mut rivals = self.history.changes.iter().filter(is_rival);
            rivals.any(|other| {
                other.sent <= failed && other.rejected_because.is_none() && !other.is_surely_before(read)
            })
        })
    }

    /// A rival that was still open when a job failed may since have failed too. Call this once every job has ended.
    pub fn check_lost_races(&mut self) {
        for &(id, failed) in &self.history.lost_races {
            if !self.may_have_lost_a_race(id, failed) {
                self.recorder
                    .violate(Invariant::Ends, format!("job {id} failed for a change that never took effect"));
            }
        }
    }

    /// Checks a job that was failed for crashing workers. Only a poisoned job may be.
    fn check_failure_for_crashes(&mut self, id: JobId, message: &str) {
        let job = &self.history.jobs[&id];
        let what = match job.crashes {
            _ if !job.is_poisoned => {
                return self
                    .recorder
                    .violate(Invariant::Ends, format!("job {id} was blamed for crashes: {message}"));
            }
            crashes if crashes > 3 * self.machines.len() => "jobs failed after three crashes for each worker",
            ..=2 => "jobs failed after at most two crashes",
            3..=4 => "jobs failed after three or four crashes",
            _ => "jobs failed after more crashes",
        };
        self.recorder.count(what, id);
    }

    /// Checks a result that a client has opened by its name or by its job.
    pub fn check_version(&mut self, version: CatalogVersion, manifest: &TableManifest) -> ChangeId {
        let id = ChangeId::of(manifest);
        let files: Vec<&FileRecord> =
            manifest.files.iter().map(|file| &self.history.files[&file.id]).collect();
        let ranges = files.chunk_by(|a, b| a.range.is_some() && a.range == b.range);
        let contents: Vec<Content> =
            ranges.map(|files| files.iter().map(|file| file.content).sum()).collect();
        let change = &mut self.history.changes[id.0];
        let owner = change.owner;
        let is_exact = change.expected.as_ref() == Some(&contents);
        let is_first_sight = change.version.is_none();
        if *change.version.get_or_insert(version) != version {
            self.recorder.violate(
                Invariant::AtMostOnce,
                format!("the result of {owner} was published at two versions"),
            );
        }
        if !is_exact {
            self.recorder
                .violate(Invariant::Exact, format!("the result of {owner} differs from the reference"));
        }
        if is_first_sight && self.history.changes.iter().filter(|it| it.version == Some(version)).count() > 1
        {
            self.recorder.violate(Invariant::Saved, format!("two results were published at {version:?}"));
        }
        self.record_effect(id);
        id
    }

    /// Checks that a read of a table, which was sent at `asked` and returned `found`, is linearizable.
    pub fn check_read(&mut self, table: &str, asked: Duration, found: Option<ChangeId>) {
        let changes = || self.history.changes.iter().filter(|change| change.table.as_deref() == Some(table));
        let earlier = || changes().filter(|change| change.seen.is_some_and(|seen| seen < asked));
        let may_be_latest = |change: &Change| !earlier().any(|other| change.is_surely_before(other));
        let is_linearizable = match found {
            Some(id) => {
                changes().filter(|it| std::ptr::eq(*it, &self.history.changes[id.0])).any(may_be_latest)
            }
            None => {
                earlier().next().is_none() || changes().filter(|it| it.expected.is_none()).any(may_be_latest)
            }
        };
        if !is_linearizable {
            self.recorder.violate(
                Invariant::Saved,
                format!("a read of {table} gave {found:?}, which was out of date"),
            );
        }
    }

    /// Checks that each file that a client may be reading is in two failure domains, unless faults explain
    /// it.
    pub fn check_replicas(&mut self, manifest: &TableManifest) {
        for file in &manifest.files {
            let domains = self.machines.domains_of(file.id);
            let record = &self.history.files[&file.id];
            if domains + record.losses.min(1) < 2 && !record.may_be_lost() {
                let detail =
                    format!("file {} is in {domains} places after {} losses", file.id, record.losses);
                self.recorder.violate(Invariant::Saved, detail);
            }
        }
    }
}
