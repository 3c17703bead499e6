//! The open jobs and uploads, and a bounded record of those that have ended.
//!
//! An id that is open or remembered is never accepted again. The outcome of a job with a request id is a part of that
//! [request's record](super::requests). Separately the catalog remembers the last [`MAX_OTHER_OUTCOMES`] other jobs, uploads
//! and drops. A retry is safe even beyond those limits. It carries the catalog version from before its first try, and is
//! refused if anything accepted since has been forgotten.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_types::format::{self, FormatVersion, OptionalSince, Since};
use tidewater_types::{
    ByteCount, Cause, Failure, FailureKind, JobId, JobMetadata, JobPlan, OutputReport, RedoneReport,
    Statement, StatementState, TableState, WorkerId,
};

use super::old_outcomes::MAX_NAMED_OUTCOMES;
use super::past_writes::{PastWrites, WriteFilterPiece};
use super::requests::Requests;
use super::{CommandChunk, JobCompletion, NewJob, refusal};
use crate::crash::{CrashHistory, CrashReport, Suspect, TaskCrash};
use crate::protocol::{
    CatalogVersion, FirstTry, LEASE_DURATION, MAX_MESSAGE_BYTES, MAX_OTHER_OUTCOMES, RequestFingerprint,
};

/// It is odd, so no id comes twice, and large, so that ids differ in their first digits.
const SUCCESSOR_STEP: u64 = 0x9e37_79b9_7f4a_7c15;
const MAX_REPORTS: usize = 256;
const MAX_REPORT_BYTES: usize = 256 << 10;
const MAX_OPEN_JOBS: usize = 256;
const MAX_OPEN_UPLOADS: usize = 256;
const MAX_OPEN_PLAN_BYTES: usize = MAX_MESSAGE_BYTES;

pub(crate) type Outcome = Result<(), FailureKind>;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Jobs {
    open: BTreeMap<JobId, OpenJob>,
    uploads: BTreeMap<JobId, UploadRecord>,
    /// The chunks received so far. They are a plan if the id is not open yet, and otherwise a file list.
    staged: BTreeMap<JobId, Bytes>,
    /// This queue and the next two are ordered oldest first.
    reports: VecDeque<EndedJob>,
    /// This and `older_writes` are empty from format 15 on.
    pub(super) named: VecDeque<RememberedOutcome>,
    others: VecDeque<RememberedOutcome>,
    /// The latest version at which a job that is now forgotten was accepted.
    forgotten: CatalogVersion,
    #[serde(with = "Since::<12>")]
    pub(super) older_writes: VecDeque<RememberedOutcome>,
    #[serde(with = "Since::<12>")]
    pub(super) past_writes: PastWrites,
    /// The open or remembered jobs whose statements had not succeeded when their records were evicted.
    #[serde(with = "Since::<12>")]
    undelivered: BTreeSet<JobId>,
    /// The open or remembered jobs with a request id whose results are known to be only saved or printed.
    #[serde(with = "Since::<13>")]
    pub(super) without_export: BTreeSet<JobId>,
    #[serde(with = "Since::<13>")]
    pub(super) past_exports: PastWrites,
    /// The remembered jobs whose unreleased results list the files of a direct output. They are forgotten last.
    #[serde(with = "OptionalSince::<13>")]
    direct_outputs: BTreeSet<JobId>,
    /// The remembered jobs whose request ids have passed to their successors.
    #[serde(with = "Since::<13>")]
    pub(super) restarted: BTreeSet<JobId>,
    /// The first id of the request of each open or remembered successor, which may outlast the job with that id.
    #[serde(with = "Since::<14>")]
    first_ids: BTreeMap<JobId, JobId>,
    #[serde(with = "Since::<15>")]
    pub(super) requests: Requests,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OpenJob {
    pub accepted: CatalogVersion,
    pub job: NewJob,
    pub redone: RedoneReport,
    pub crashes: CrashHistory,
    /// The job's age as last recorded in the log.
    pub age: Duration,
    /// Only snapshots of version 11 have a value here, and nothing reads it.
    #[serde(with = "OptionalSince::<11>")]
    replaced_input: Option<TableState>,
    /// The age at which the job fails, once the log has recorded that it started.
    #[serde(with = "Since::<11>")]
    pub max_age: Option<Duration>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct UploadRecord {
    accepted: CatalogVersion,
    replicas: u8,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct EndedJob {
    pub id: JobId,
    pub outcome: Outcome,
    pub progress: f64,
    pub seconds: f64,
    pub sql: String,
    pub table: Option<String>,
    pub metadata: JobMetadata,
    pub report: Bytes,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RememberedOutcome {
    pub id: JobId,
    accepted: CatalogVersion,
    pub outcome: Outcome,
    /// This is kept so that even a late retry can learn what its job produced.
    output: OutputReport,
    /// Present for a job with a request id. It is boxed so that the other entries stay small.
    pub fingerprint: Option<Box<RequestFingerprint>>,
    /// Whether the job is known to have saved no table.
    #[serde(with = "Since::<12>")]
    pub is_read: bool,
    /// See [`JobMetadata::now_us`].
    #[serde(with = "OptionalSince::<13>")]
    now_us: u64,
}

/// What a plan takes of the queue, and how much it leaves for the others.
#[derive(Clone, Copy)]
pub(crate) struct PlanSize {
    pub bytes: usize,
    pub room_for_plans: ByteCount,
}

impl OpenJob {
    pub fn plan_size(&self) -> PlanSize {
        PlanSize { bytes: self.job.plan.len(), room_for_plans: self.job.room_for_plans }
    }

    pub fn plan(&self) -> Arc<JobPlan> {
        Arc::new(crate::decode_from_log(&self.job.plan))
    }

    /// Whether the job was accepted before the log's migration. Its plan lacks checks, or cannot be decoded at all, so
    /// it must fail without starting.
    pub fn is_from_old_release(&self) -> bool {
        format::version_of(&self.job.plan).is_ok_and(|version| version < FormatVersion::OLDEST)
    }
}

impl Jobs {
    pub fn open(&self, id: JobId) -> Option<&OpenJob> {
        self.open.get(&id)
    }

    pub fn all_open(&self) -> impl Iterator<Item = &OpenJob> {
        self.open.values()
    }

    /// Returns what is abandoned if its client falls silent: uploads, and plans that have partly arrived.
    pub fn unfinished(&self) -> impl Iterator<Item = JobId> {
        self.uploads.keys().copied().chain(self.arriving_plans().map(|(id, _)| id))
    }

    pub fn staged(&self, id: JobId) -> &[u8] {
        self.staged.get(&id).map_or(&[], |bytes| bytes)
    }

    fn arriving_plans(&self) -> impl Iterator<Item = (JobId, &Bytes)> {
        self.staged.iter().map(|(&id, plan)| (id, plan)).filter(|&(id, _)| !self.is_open(id))
    }

    pub fn plan_bytes(&self) -> ByteCount {
        let open = self.open.values().map(|open| &open.job.plan);
        open.chain(self.arriving_plans().map(|(_, plan)| plan)).map(|plan| ByteCount(plan.len() as u64)).sum()
    }

    /// Refuses a new job if the queue has no room for it or for a plan of this size.
    ///
    /// Plans take their memory from the tasks, so every job, open or new, limits the size of the others' plans. A job
    /// could not wait for that memory once it is accepted, because the jobs that hold it may be queued behind it.
    fn check_queue(&self, id: JobId, plan_bytes: usize, room_for_plans: ByteCount) -> Result<(), Failure> {
        if self.has_room_for(id, &[PlanSize { bytes: plan_bytes, room_for_plans }]) {
            return Ok(());
        }
        Err(self.queue_full(id))
    }

    /// Whether all these plans fit in the queue together. The chunks that `id` has staged belong to one of them.
    pub fn has_room_for(&self, id: JobId, new: &[PlanSize]) -> bool {
        self.open.len() + new.len() <= MAX_OPEN_JOBS && self.has_memory_for(id, new)
    }

    pub fn has_memory_for(&self, id: JobId, new: &[PlanSize]) -> bool {
        let held = self.plan_bytes().as_usize() - self.staged(id).len();
        let total = held + new.iter().map(|plan| plan.bytes).sum::<usize>();
        let mut plans = self.all_open().map(OpenJob::plan_size).chain(new.iter().copied());
        total <= MAX_OPEN_PLAN_BYTES && plans.all(|plan| total - plan.bytes <= plan.room_for_plans.as_usize())
    }

    pub fn queue_full(&self, id: JobId) -> Failure {
        let count = self.open.len();
        let size = ByteCount(self.plan_bytes().0 - self.staged(id).len() as u64);
        refusal(format!(
            "the queue is full, with {count} jobs whose plans take {size}: try again when some have ended"
        ))
        .because(Cause::QueueFull)
    }

    /// Returns the number of replicas that an open upload asked for.
    pub fn upload_replicas(&self, id: JobId) -> Option<u8> {
        self.uploads.get(&id).map(|upload| upload.replicas)
    }

    pub fn ended(&self) -> impl DoubleEndedIterator<Item = &EndedJob> {
        self.reports.iter()
    }

    pub fn outcome(&self, id: JobId) -> Option<Outcome> {
        self.find_remembered(id).map(|entry| entry.outcome)
    }

    pub fn output(&self, id: JobId) -> Option<OutputReport> {
        self.find_remembered(id).map(|entry| entry.output.clone())
    }

    /// Returns `None` unless the job has a request id, and is open or remembered.
    pub fn fingerprint(&self, id: JobId) -> Option<RequestFingerprint> {
        match self.open(id) {
            Some(open) => open.job.fingerprint.as_deref().copied(),
            None => self.find_remembered(id)?.fingerprint.as_deref().copied(),
        }
    }

    pub(super) fn first_try(&self, id: JobId) -> Option<FirstTry> {
        let &RememberedOutcome { accepted, now_us, .. } = self.find_remembered(id)?;
        (now_us != 0).then_some(FirstTry { accepted, now_us })
    }

    fn find_remembered(&self, id: JobId) -> Option<&RememberedOutcome> {
        let queues = [&self.others, &self.named, &self.older_writes];
        let in_queues = || queues.into_iter().find_map(|queue| queue.iter().rfind(|entry| entry.id == id));
        self.requests.outcome(self.first_id(id), id).or_else(in_queues)
    }

    /// Returns the latest of the ids to which a job's request id has passed.
    pub(super) fn successor(&self, id: JobId) -> Option<JobId> {
        let next = |id: &JobId| self.restarted.contains(id).then(|| JobId(id.0.wrapping_add(SUCCESSOR_STEP)));
        std::iter::successors(next(&id), next).last()
    }

    /// The reverse of [`Self::successor`]. Any other id is its own first.
    pub(super) fn first_id(&self, id: JobId) -> JobId {
        let before = JobId(id.0.wrapping_sub(SUCCESSOR_STEP));
        match self.first_ids.get(&id) {
            Some(&first) => first,
            None if self.restarted.contains(&before) => self.first_id(before),
            None => id,
        }
    }

    pub(super) fn note_first_id(&mut self, id: JobId) {
        let first = self.first_id(id);
        self.first_ids.extend((first != id).then_some((id, first)));
    }

    pub(super) fn pass_request_id(&mut self, id: JobId) -> JobId {
        self.restarted.insert(id);
        self.successor(id).expect("it has just been given one")
    }

    pub fn is_direct_output(&self, id: JobId) -> bool {
        self.direct_outputs.contains(&id)
    }

    pub(super) fn release(&mut self, id: JobId) {
        self.direct_outputs.remove(&id);
    }

    pub fn is_undelivered(&self, id: JobId) -> bool {
        self.undelivered.contains(&id)
    }

    /// Whether a job whose statement is no longer kept has a result that a client may yet export.
    pub(super) fn awaits_export(&self, id: JobId) -> bool {
        self.is_undelivered(id)
            && !self.without_export.contains(&id)
            && self.find_remembered(id).is_some_and(|entry| entry.is_read)
    }

    pub(super) fn set_delivered(&mut self, jobs: &[JobId], is_delivered: bool) {
        for &id in jobs {
            if !is_delivered && (self.is_open(id) || self.outcome(id) == Some(Ok(()))) {
                self.undelivered.insert(id);
            } else {
                self.undelivered.remove(&id);
            }
        }
    }

    pub(super) fn crowded_filter(&mut self) -> Option<&mut PastWrites> {
        [&mut self.past_writes, &mut self.past_exports].into_iter().find(|filter| filter.is_crowded())
    }

    /// Returns a filter of every request id that has written a table or an output, or may have, or is closed.
    pub fn write_filter(&self) -> Vec<WriteFilterPiece> {
        let is_export = |it: &RememberedOutcome| {
            it.outcome.is_ok() && !self.without_export.contains(&it.id) && !self.is_undelivered(it.id)
        };
        let queued =
            self.named.iter().chain(&self.older_writes).filter(|it| self.is_write(it) || is_export(it));
        let recent = Vec::from_iter(queued.map(|entry| entry.id).chain(self.requests.spent()));
        [self.past_writes.pieces_with(&recent), self.past_exports.pieces_with(&[])].concat()
    }

    /// The inherited layers may take `limit` together, and a new one no more than `free`.
    pub(super) fn inherit_writes(
        &mut self,
        piece: &WriteFilterPiece,
        limit: ByteCount,
        free: ByteCount,
    ) -> Result<(), Failure> {
        let left = ByteCount(limit.0.saturating_sub(self.past_writes.inherited_size().0));
        self.past_writes.inherit(piece, left.min(free))
    }

    pub fn past_writes_size(&self) -> ByteCount {
        self.past_writes.size() + self.past_exports.size()
    }

    /// Returns the outcome of an upload that is no longer open.
    pub fn published(&self, id: JobId) -> Result<(), Failure> {
        let given_up = |_| {
            Failure::new(FailureKind::Faults, format!("the commit was given up: {}", upload_ended(id)))
                .because(Cause::UploadGivenUp)
        };
        self.outcome(id).ok_or_else(|| upload_ended(id))?.map_err(given_up)
    }

    /// Whether this job or upload may yet publish files.
    pub fn is_open(&self, id: JobId) -> bool {
        self.open.contains_key(&id) || self.uploads.contains_key(&id)
    }

    pub fn oldest_upload(&self) -> Option<CatalogVersion> {
        self.uploads.values().map(|upload| upload.accepted).min()
    }

    pub fn knows(&self, id: JobId) -> bool {
        self.is_open(id) || self.outcome(id).is_some()
    }

    pub fn pins(&self, version: CatalogVersion) -> bool {
        self.open.values().any(|open| open.job.reads.contains(&Some(version)))
    }

    /// Fails if an unknown id might have been accepted since `as_of` and then forgotten.
    pub(super) fn check_not_forgotten(&self, id: JobId, as_of: CatalogVersion) -> Result<(), Failure> {
        if as_of < self.forgotten {
            let message = format!(
                "thousands of jobs have ended since {id} was first sent, so the cluster can no longer tell \
                 whether it ran, and will not risk running it twice"
            );
            return Err(Failure::new(FailureKind::Faults, message));
        }
        Ok(())
    }

    pub fn check_never_saved(&self, id: JobId) -> Result<(), Failure> {
        if self.past_writes.may_have(id) {
            let message = "a job with this request id has almost certainly saved a table or changed one, too long ago for its outcome to be kept, or \
                 has written or failed before a recovery, so nothing ran now. Use a new request id only if this request should run in addition to it";
            return Err(Failure::invalid(message).because(Cause::SavedLongAgo));
        }
        Ok(())
    }

    pub(super) fn may_be_old_export(&self, id: JobId) -> bool {
        self.past_exports.may_have(id)
    }

    /// Notes what the statement of a job that has just been accepted does with the result. If it leaves an unnamed one in
    /// the cluster, another client may export that.
    pub(super) fn note_purpose(&mut self, id: JobId, statement: &Statement) {
        let is_left = statement.table.is_none() && statement.state == StatementState::InJob;
        if statement.claim == Some(id) && statement.output.is_none() && !is_left {
            self.without_export.insert(id);
        }
    }

    pub(super) fn note_export(&mut self, id: JobId) {
        self.without_export.remove(&id);
    }

    pub(super) fn accept(&mut self, job: NewJob, at: CatalogVersion) -> Result<(), Failure> {
        self.check_not_forgotten(job.id, job.as_of)?;
        // An export is otherwise left to its output's receipts, but after a recovery nothing knows what it first saw there.
        let is_recovered = self.requests.is_in_use() && self.past_writes.may_have_inherited(job.id);
        if job.fingerprint.is_some() && (job.destination.table.is_some() || is_recovered) {
            self.check_never_saved(job.id)?;
        }
        self.check_queue(job.id, job.plan.len(), job.room_for_plans)?;
        self.open.insert(
            job.id,
            OpenJob {
                accepted: at,
                job,
                redone: RedoneReport::default(),
                crashes: CrashHistory::default(),
                age: Duration::ZERO,
                replaced_input: None,
                max_age: None,
            },
        );
        Ok(())
    }

    pub(super) fn stage_chunk(&mut self, id: JobId, chunk: CommandChunk) {
        if let Some(bytes) = self.complete(id, chunk).filter(|_| self.outcome(id).is_none()) {
            self.staged.insert(id, bytes);
        }
    }

    /// Removes the staged bytes, and returns them with the chunk appended.
    pub(super) fn complete(&mut self, id: JobId, last: CommandChunk) -> Option<Bytes> {
        last.add_to(self.staged.remove(&id))
    }

    pub(super) fn record_redone(&mut self, id: JobId, redone: RedoneReport) {
        self.open.entry(id).and_modify(|open| open.redone = redone);
    }

    pub(super) fn record_age(&mut self, id: JobId, age: Duration) {
        self.open.entry(id).and_modify(|open| open.age = open.age.max(age));
    }

    pub(super) fn record_start(&mut self, id: JobId, max_age: Duration) {
        self.open.entry(id).and_modify(|open| open.max_age = Some(max_age));
    }

    /// Returns the open jobs that the report concerns.
    pub(super) fn record_crash(&mut self, worker: WorkerId, report: CrashReport) -> BTreeSet<JobId> {
        let CrashReport { incarnation, cause, suspects, is_conclusive } = report;
        let mut concerned = BTreeSet::new();
        for Suspect { job, accepted, task } in suspects {
            if let Some(open) = self.open.get_mut(&job).filter(|open| open.accepted == accepted) {
                open.crashes.record(TaskCrash { task, worker, incarnation, cause, is_conclusive });
                concerned.insert(job);
            }
        }
        concerned
    }

    /// Returns the job, if it was open. `filter_size` is the size for [`PastWrites`], if the cluster's version has that.
    pub(super) fn end(
        &mut self,
        id: JobId,
        ending: &JobCompletion,
        filter_size: Option<ByteCount>,
    ) -> Option<NewJob> {
        let OpenJob { accepted, job, .. } = self.open.remove(&id)?;
        let outcome = ending.result.as_ref().map(|_| ()).map_err(|&kind| kind);
        let fingerprint = job.fingerprint.clone();
        if let Some(filter_size) = filter_size.filter(|_| fingerprint.is_some()) {
            self.keep_oldest_write(filter_size);
        }
        self.remember(RememberedOutcome {
            id,
            accepted,
            outcome,
            output: ending.output.clone(),
            fingerprint,
            is_read: filter_size.is_some() && job.destination.table.is_none(),
            now_us: job.metadata.now_us,
        });
        if job.destination.is_direct && outcome.is_ok() {
            self.direct_outputs.insert(id);
        }
        let progress = ending.progress;
        let seconds = ending.seconds;
        let report = ending.report.clone();
        let sql = job.sql.clone();
        let table = job.destination.table.clone();
        let metadata = job.metadata.clone();
        self.reports.push_back(EndedJob { id, outcome, progress, seconds, sql, table, metadata, report });
        let mut bytes: usize = self.reports.iter().map(|ended| ended.report.len()).sum();
        while self.reports.len() > MAX_REPORTS || (bytes > MAX_REPORT_BYTES && self.reports.len() > 1) {
            bytes -= self.reports.pop_front().map_or(0, |oldest| oldest.report.len());
        }
        Some(job)
    }

    pub(super) fn begin_upload(
        &mut self,
        id: JobId,
        as_of: CatalogVersion,
        replicas: u8,
        at: CatalogVersion,
    ) -> Result<(), Failure> {
        if self.uploads.contains_key(&id) {
            return Ok(());
        }
        if self.knows(id) {
            return Err(upload_ended(id));
        }
        self.check_not_forgotten(id, as_of)?;
        if self.uploads.len() >= MAX_OPEN_UPLOADS {
            return Err(refusal(format!("{MAX_OPEN_UPLOADS} uploads are under way: try again later"))
                .because(tidewater_types::Cause::QueueFull));
        }
        self.uploads.insert(id, UploadRecord { accepted: at, replicas });
        Ok(())
    }

    pub(super) fn end_upload(&mut self, id: JobId, outcome: Outcome) {
        if !self.open.contains_key(&id) {
            self.staged.remove(&id);
        }
        if let Some(upload) = self.uploads.remove(&id) {
            self.remember_change(id, upload.accepted, outcome);
        }
    }

    /// Remembers the outcome of an upload or a drop.
    pub(super) fn remember_change(&mut self, id: JobId, accepted: CatalogVersion, outcome: Outcome) {
        self.remember(RememberedOutcome {
            id,
            accepted,
            outcome,
            output: OutputReport::default(),
            fingerprint: None,
            is_read: false,
            now_us: 0,
        });
    }

    pub(super) fn forget(&mut self, entry: &RememberedOutcome) {
        self.forgotten = self.forgotten.max(entry.accepted);
        self.undelivered.remove(&entry.id);
        self.without_export.remove(&entry.id);
        self.direct_outputs.remove(&entry.id);
        self.restarted.remove(&entry.id);
        self.first_ids.remove(&entry.id);
    }

    fn remember(&mut self, entry: RememberedOutcome) {
        let named = entry.fingerprint.is_some();
        self.staged.remove(&entry.id);
        if named && self.requests.is_in_use() {
            return self.record_end(entry);
        }
        let (entries, limit) = if named {
            (&mut self.named, MAX_NAMED_OUTCOMES)
        } else {
            (&mut self.others, MAX_OTHER_OUTCOMES)
        };
        let position = entries.iter().position(|it| named || !self.direct_outputs.contains(&it.id));
        let oldest = if entries.len() == limit { entries.remove(position.unwrap_or(0)) } else { None };
        entries.push_back(entry);
        if let Some(oldest) = oldest {
            self.forget_record(oldest.id);
            self.forget(&oldest);
        }
    }
}

fn upload_ended(id: JobId) -> Failure {
    let message = format!(
        "upload {id} has ended unpublished, because its client was silent for {LEASE_DURATION:?} or the holders of a \
         file died: start it again"
    );
    Failure::new(FailureKind::Faults, message)
}
