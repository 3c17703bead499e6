//! The replicated state machine, which holds members, jobs and tables.
//!
//! Every worker holds the whole catalog, and changes it only by applying the log's [`CatalogCommand`]s in
//! order. A command's effect depends only on the catalog. The leader's checks before it proposes a command
//! only refuse requests early, and the checks that guarantee correctness are the ones here. A short job that
//! loses no worker costs two log entries, and its tasks cost none.

mod command;
mod definitions;
mod jobs;
pub(crate) mod listing;
mod members;
mod old_claims;
mod old_outcomes;
mod old_plan;
mod past_writes;
mod requests;
mod room;
mod statements;
pub(crate) mod stored_schema;
mod swaps;
mod tables;
mod unlogged;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_consensus::Membership;
use tidewater_memory::WorkerBudget;
use tidewater_types::format::{FormatVersion, Since};
use tidewater_types::{
    ByteCount, Cause, Failure, FailureKind, FileId, FileLocation, FilePositions, InputFile, JobId, JobPlan,
    JobReport, NameScope, OutputDestination, SaveMode, Statement, StatementOutcome, WorkerId,
};

pub(crate) use self::command::{CatalogCommand, CommandChunk, JobCompletion, NewJob};
pub(crate) use self::definitions::Definitions;
pub(crate) use self::jobs::{Jobs, OpenJob, Outcome, PlanSize};
pub(crate) use self::listing::MAX_REPLICAS;
pub(crate) use self::members::Members;
use self::old_claims::Claims;
use self::old_outcomes::Outcomes;
pub use self::past_writes::WriteFilterPiece;
pub(crate) use self::statements::{Statements, bounded};
pub(crate) use self::tables::{FileRef, ReplicaMove, TableFile, TableStatus, TableVersion, Tables};
pub(crate) use self::unlogged::Unlogged;
use crate::fingerprint::OwnTable;
use crate::protocol::{CatalogVersion, ClaimState, ClientReply, RequestFingerprint};

/// The filter of past writes takes the catalog's budget divided by this, up to a limit. That is part of format version 12.
const PAST_WRITES_DIVISOR: u64 = 8;
const MAX_PAST_WRITES_SIZE: ByteCount = ByteCount::mib(4);
/// The request ids of recovered clusters may take the catalog's budget divided by this. That is part of format version 13.
const INHERITED_WRITES_DIVISOR: u64 = 4;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// The log index of the last command that was applied.
    pub version: CatalogVersion,
    pub members: Members,
    pub jobs: Jobs,
    pub tables: Tables,
    #[serde(with = "Since::<12>")]
    pub statements: Statements,
    #[serde(with = "Since::<12>")]
    pub definitions: Definitions,
    /// This and `outcomes` are empty from format 15 on.
    #[serde(with = "Since::<13>")]
    claims: Claims,
    #[serde(with = "Since::<14>")]
    outcomes: Outcomes,
    /// For how long, at least, no reader has had a lease renewed on each of these retired versions.
    #[serde(with = "Since::<15>")]
    pub unread: BTreeMap<CatalogVersion, Duration>,
}

/// The effects of a command that the leader and worker roles react to.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum CatalogChange {
    Draining(WorkerId),
    JobAccepted(JobId),
    JobEnded(JobId),
    /// A worker has crashed while it ran a task of this job.
    CrashLogged(JobId),
    JobsAged,
    /// Some file has gained or lost a holder, an owner or its last reference.
    Files,
    FileMoved {
        file: FileId,
        holders: Vec<WorkerId>,
    },
}

impl Catalog {
    /// Applies the command at log index `at`, and returns the reply for the client that requested it.
    pub fn apply(
        &mut self,
        at: CatalogVersion,
        command: CatalogCommand,
        changes: &mut Vec<CatalogChange>,
    ) -> ClientReply {
        self.version = at;
        self.note_cluster_version();
        let reply = self.apply_command(at, command, changes);
        if let Some(size) = self.size_for_past_writes() {
            self.jobs.forget_old_requests(size);
        }
        reply
    }

    fn note_cluster_version(&mut self) {
        self.statements.has_format_13 = self.members.cluster_version() >= FormatVersion::V13;
        self.statements.has_format_15 = self.members.cluster_version() >= FormatVersion::V15;
        if !self.statements.has_format_14 && self.members.cluster_version() >= FormatVersion::V14 {
            self.statements.has_format_14 = true;
            self.keep_earlier_exports_open();
        }
    }

    pub fn has_records(&self) -> bool {
        self.jobs.requests.is_in_use()
    }

    fn apply_command(
        &mut self,
        at: CatalogVersion,
        command: CatalogCommand,
        changes: &mut Vec<CatalogChange>,
    ) -> ClientReply {
        if command.touches_files() {
            changes.push(CatalogChange::Files);
        }
        let applied = match command {
            CatalogCommand::Drain(id) => {
                self.members.drain(id, at).map(|()| changes.push(CatalogChange::Draining(id)))
            }
            CatalogCommand::Accept(job, plan) => self.accept(*job, plan, changes),
            CatalogCommand::End { id, ending } => {
                self.end(id, ending, changes);
                Ok(())
            }
            CatalogCommand::StageChunk { id, chunk } => {
                self.jobs.stage_chunk(id, chunk);
                Ok(())
            }
            CatalogCommand::RecordRedone { id, redone } => {
                self.jobs.record_redone(id, redone);
                Ok(())
            }
            CatalogCommand::RecordCrash { worker, report } => {
                changes.extend(
                    self.jobs.record_crash(worker, report).into_iter().map(CatalogChange::CrashLogged),
                );
                Ok(())
            }
            CatalogCommand::RecordAges(ages) => {
                ages.into_iter().for_each(|(id, age)| self.jobs.record_age(id, age));
                changes.push(CatalogChange::JobsAged);
                Ok(())
            }
            CatalogCommand::RecordUnread(times) => {
                self.unread = times.into_iter().collect();
                Ok(())
            }
            CatalogCommand::RecordStarts(starts) => {
                starts.into_iter().for_each(|(id, max_age)| self.jobs.record_start(id, max_age));
                Ok(())
            }
            CatalogCommand::RecordStatement(statement) => {
                self.claims.record(&statement);
                self.outcomes.record(&statement);
                self.jobs.record_outcome(&statement);
                if statement.output.is_some() {
                    self.jobs.note_export(statement.id);
                }
                self.statements.record(*statement, &mut self.jobs);
                Ok(())
            }
            CatalogCommand::DismissAlertsOf(job) => {
                self.statements.dismiss(job);
                self.jobs.dismiss_publication(job);
                Ok(())
            }
            CatalogCommand::BeginUpload { id, as_of, replicas } => {
                self.jobs.begin_upload(id, as_of, replicas, at)
            }
            CatalogCommand::Publish { id, name, schema, files, mode, scope } => {
                self.publish(id, name, scope, mode, schema, files)
            }
            CatalogCommand::Abandon(id) => {
                self.jobs.end_upload(id, Err(FailureKind::Cancelled));
                Ok(())
            }
            CatalogCommand::Drop { id, name, as_of } => return self.drop_table(id, &name, as_of),
            CatalogCommand::ChangeName(request) => {
                return self.change_name(*request);
            }
            CatalogCommand::Claim(timed) if self.has_records() => self.claim(timed.0),
            CatalogCommand::Claim(timed) => self.old_claim(timed.0, timed.1),
            CatalogCommand::Publication(request) => {
                return self
                    .publication_step(*request)
                    .map_or_else(ClientReply::Refused, ClientReply::RequestState);
            }
            CatalogCommand::InheritWrites(piece) => {
                let room = WorkerBudget::max_catalog_size(self.members.smallest_cap());
                let free = ByteCount(room.0.saturating_sub(self.footprint().0));
                self.jobs.inherit_writes(&piece, ByteCount(room.0 / INHERITED_WRITES_DIVISOR), free)
            }
            CatalogCommand::ForgetSplitDomains(count) => {
                if count == self.members.split_domains.count {
                    self.members.split_domains.former_members.clear();
                }
                Ok(())
            }
            CatalogCommand::Release(job) => {
                self.tables.release(job);
                self.jobs.release(job);
                Ok(())
            }
            CatalogCommand::Purge(versions) => {
                let unpinned = BTreeSet::from_iter(versions.into_iter().filter(|&it| !self.jobs.pins(it)));
                let heirs = self.heirs(|version| !unpinned.contains(&version));
                unpinned.difference(&heirs).for_each(|&version| self.tables.purge(version));
                Ok(())
            }
            CatalogCommand::PlanMoves(moves) => {
                let possible = moves.into_iter().filter(|planned| self.members.get(planned.to).is_some());
                possible.for_each(|planned| self.tables.plan_move(planned, at));
                Ok(())
            }
            CatalogCommand::FinishMoves(moves) => {
                for (file, planned) in moves {
                    let holders = self.tables.finish_move(file, planned);
                    changes.extend(holders.map(|holders| CatalogChange::FileMoved { file, holders }));
                }
                Ok(())
            }
        };
        applied.map_or_else(ClientReply::Refused, |()| ClientReply::Done)
    }

    /// Returns the versions that must stay for as long as one that `is_needed` does. From cluster version 13 on there are
    /// none, because a purge hands files back to the version that they came from.
    fn heirs(&self, is_needed: impl Fn(CatalogVersion) -> bool) -> BTreeSet<CatalogVersion> {
        match self.members.cluster_version() >= FormatVersion::V13 {
            true => BTreeSet::new(),
            false => self.tables.heirs(is_needed),
        }
    }

    /// Returns the memory that counts against [`WorkerBudget::max_catalog_size`].
    pub fn footprint(&self) -> ByteCount {
        self.tables.footprint(0) + self.definitions.footprint() + self.jobs.past_writes_size()
    }

    /// Applies a membership change. Consensus delivers these in log order with the commands.
    pub fn set_membership(&mut self, membership: Arc<Membership>) {
        let someone_left = self.members.iter().any(|member| membership.member(member.id).is_none());
        self.members.set_membership(membership);
        if someone_left {
            self.tables.keep_holders(|holder| self.members.get(holder).is_some());
        }
        if !self.has_records() && self.members.cluster_version() >= FormatVersion::V15 {
            self.note_cluster_version();
            self.begin_records();
        }
    }

    /// Returns the version that a job made, and how many of its files are the job's own. Inserts add theirs at
    /// the end. It is `None` if the catalog can no longer tell them apart.
    pub fn result_of(&self, job: JobId) -> Option<(CatalogVersion, usize)> {
        let version = self.tables.made_by(job).filter(|&version| !self.tables.is_swapped(version))?;
        let table = self.tables.get(version)?;
        if table.status == TableStatus::Unnamed || table.files.is_empty() {
            return Some((version, table.files.len()));
        }
        let own_files = table.files_adding_up_to(&self.jobs.output(job)?)?;
        // An upload records no output, and must not be taken for a job with an empty result.
        let is_job =
            || self.jobs.fingerprint(job).is_some() || self.jobs.ended().any(|ended| ended.id == job);
        (own_files > 0 || is_job()).then_some((version, own_files))
    }

    /// Returns the input files of an open job that have holders which its plan does not list.
    ///
    /// A plan may name a table or a file any number of times, so this drops each repetition as soon as it meets it.
    pub fn moved_input(&self, open: &OpenJob, plan: &JobPlan) -> BTreeMap<FileId, Vec<WorkerId>> {
        let mut versions = BTreeSet::<CatalogVersion>::new();
        versions.extend(open.job.reads.iter().flatten());
        let mut files =
            Vec::from_iter(versions.into_iter().flat_map(|version| self.tables.files_of(version)));
        if files.is_empty() {
            return BTreeMap::new();
        }
        files.sort_unstable_by_key(|file| file.id);
        let moved = |input: InputFile| {
            let FileLocation::Stored { id, holders } = &input.location else { return None };
            let file = files[files.binary_search_by_key(id, |file| file.id).ok()?];
            file.holders().any(|holder| !holders.contains(&holder)).then(|| (*id, file.holders().collect()))
        };
        let mut holders = BTreeMap::new();
        holders.extend(plan.all_inputs().flat_map(|input| input.files.iter()).filter_map(moved));
        holders
    }

    /// Whether recording this would change more than the time of a statement's latest word.
    pub fn is_news(&self, told: &Statement) -> bool {
        self.statements.is_news(told, &self.jobs)
            || self.jobs.awaits_outcome(told)
            || self.outcomes.ends_export(told)
    }

    /// Returns whether this request has been accepted before. It fails if a different request has the same
    /// id.
    pub fn check_retry(&self, id: JobId, fingerprint: Option<&RequestFingerprint>) -> Result<bool, Failure> {
        if let Some(successor) = self.jobs.successor(id) {
            let message = format!(
                "the request id has passed from job {id} to job {successor}, which may have published"
            );
            return Err(Failure::invalid(message).because(Cause::Conflict));
        }
        match (self.jobs.fingerprint(id), fingerprint) {
            (Some(first), Some(retry)) => {
                let origin = &|version| self.tables.origin_of(version);
                let own_table = OwnTable { result: self.tables.made_by(id), origin };
                first
                    .check_retry(retry, id, &own_table, self.jobs.outcome(id), self.delivery_of(id))
                    .map(|()| true)
            }
            (None, None) => Ok(self.jobs.knows(id)),
            _ if self.jobs.knows(id) => {
                Err(Failure::invalid(format!("the id {id} belongs to another request")))
            }
            (_, Some(retry)) => {
                self.jobs.check_record(id, retry)?;
                self.outcomes.check_open(id)?;
                self.claims.check_request(id, retry).map(|()| false)
            }
            _ => Ok(false),
        }
    }

    /// Like [`Self::check_retry`], for a job. That of an INSERT or a change of rows also says which version it has read.
    pub fn check_resubmission(
        &self,
        id: JobId,
        fingerprint: Option<&RequestFingerprint>,
        mode: SaveMode,
    ) -> Result<bool, Failure> {
        let is_change = self.has_records() && matches!(mode, SaveMode::Append { .. } | SaveMode::Swap(_));
        let retry = fingerprint.map(|&it| if is_change { it.without_own_table() } else { it });
        self.check_retry(id, retry.as_ref())
    }

    /// Whether a job that has succeeded has also published something. It is `None` while its client still works.
    fn delivery_of(&self, job: JobId) -> Option<StatementOutcome> {
        match self.statements.find(job) {
            Some(statement) if statement.table.is_none() => statement.outcome(),
            None if self.jobs.is_undelivered(job) => {
                Some(StatementOutcome::Unknown("its record is gone".into()))
            }
            _ => Some(StatementOutcome::Applied),
        }
    }

    fn accept(
        &mut self,
        mut job: NewJob,
        plan: CommandChunk,
        changes: &mut Vec<CatalogChange>,
    ) -> Result<(), Failure> {
        if self.check_resubmission(job.id, job.fingerprint.as_deref(), job.destination.mode)? {
            return Ok(());
        }
        let expired = || refusal("the job's plan took too long to reach the workers: run it again");
        job.plan = self.jobs.complete(job.id, plan).ok_or_else(expired)?;
        if job.reads.iter().any(Option::is_some) {
            if job.reads.iter().flatten().any(|&version| self.tables.get(version).is_none()) {
                let message = "the table was dropped or replaced while the job was planned: run it again";
                return Err(refusal(message).because(Cause::VersionPurged));
            }
            // Splits depend on the files' holders, which change over time, so every worker must list the files at the
            // same position in the log.
            job.plan = if old_plan::is_old(&job.plan) {
                old_plan::with_files(&job.plan, &job.reads, &self.tables)
            } else {
                let mut plan = crate::decode_from_log(&job.plan);
                self.list_files(&mut plan, &job.reads)?;
                command::encode_like(&job.plan, &plan)
            };
        }
        self.check_plan(&job.plan)?;
        let table = job.destination.table.as_deref();
        self.check_table_name(table, job.destination.scope).map_err(Failure::for_now)?;
        self.tables.check_save(table, job.destination.mode).map_err(Failure::for_now)?;
        self.check_only_swap(&job.destination)?;
        let id = job.id;
        let statement = job.metadata.statement.take();
        if self.has_records() {
            self.jobs.check_may_get_job(id)?;
            statement.as_deref().map_or(Ok(()), |it| self.check_not_cancelled(it))?;
        } else if let Some(statement) = statement.as_ref().filter(|it| it.id == id) {
            self.check_old_claim(statement)?;
        }
        let may_restart = job.destination.may_restart;
        let request = job.fingerprint.as_deref().map(RequestFingerprint::text);
        self.jobs.accept(job, self.version)?;
        if !may_restart {
            self.claims.remove(id);
        }
        if self.has_records() {
            self.jobs.record_acceptance(id, statement.as_ref().map(|it| it.attempt));
        } else if let Some(request) = request.filter(|_| self.members.cluster_version() >= FormatVersion::V14)
        {
            self.jobs.note_first_id(id);
            // Only a claim keeps the successor's id for this request, and lets a cancellation stop a restart.
            if let Some(statement) = statement.as_ref().filter(|_| may_restart) {
                self.claims.begin(id, statement.attempt, request);
            }
        }
        if let Some(statement) = statement {
            self.jobs.note_purpose(id, &statement);
            self.statements.job_accepted(id, *statement, &mut self.jobs);
        }
        changes.push(CatalogChange::JobAccepted(id));
        Ok(())
    }

    /// Of two swaps of one table only the first could commit. The second is refused at once, which leaves its request id unused.
    fn check_only_swap(&self, new: &OutputDestination) -> Result<(), Failure> {
        let is_swap = |it: &OutputDestination| matches!(it.mode, SaveMode::Swap(_)) && it.table == new.table;
        match &new.table {
            Some(name) if is_swap(new) && self.jobs.all_open().any(|open| is_swap(&open.job.destination)) => {
                Err(crate::protocol::change_conflict(name))
            }
            _ => Ok(()),
        }
    }

    /// Returns the table whose rows a command may change.
    pub fn table_changed_by<'a>(&'a self, command: &'a CatalogCommand) -> Option<&'a str> {
        match command {
            CatalogCommand::End { id, .. } => self.jobs.open(*id)?.job.destination.table.as_deref(),
            CatalogCommand::Publish { name, .. } => name.as_deref(),
            CatalogCommand::Drop { name, .. } => Some(name),
            _ => None,
        }
    }

    /// Only the first end of a job has any effect, so a result is never published twice or after a
    /// cancellation.
    fn end(&mut self, id: JobId, mut ending: JobCompletion, changes: &mut Vec<CatalogChange>) {
        let mut result =
            ending.result.clone().ok().map(|(schema, last)| (schema, self.jobs.complete(id, last)));
        if let (Some(OpenJob { job, .. }), Some((schema, files))) = (self.jobs.open(id), &result)
            && let OutputDestination { table, scope, mode, removed_files, .. } = &job.destination
            && let Err(conflict) = self.check_commit(
                table.as_deref(),
                *scope,
                *mode,
                removed_files,
                schema,
                files.as_deref().unwrap_or_default(),
            )
        {
            let restarts = conflict.cause == Cause::Conflict && matches!(mode, SaveMode::Swap(_));
            if conflict.cause == Cause::Exists && job.destination.accepts_existing {
                ending.discard_output();
                self.statements.job_found_table(id);
            } else {
                ending.fail(Failure { kind: FailureKind::Data, ..conflict });
            }
            if restarts {
                self.pass_to_successor(id);
            }
            result = None;
        }
        let error = ending
            .result
            .is_err()
            .then(|| crate::decode_from_log::<JobReport>(&ending.report).error)
            .flatten();
        if error.as_ref().is_some_and(|it| matches!(it.cause, Cause::FileTouched | Cause::RowTooLongToSort))
            && self.jobs.open(id).is_some_and(|open| open.job.destination.may_restart)
            && self.members.cluster_version() >= FormatVersion::V14
        {
            self.pass_to_successor(id);
        }
        if let Some(size) = self.size_for_past_writes()
            && self.members.cluster_version() >= FormatVersion(13)
        {
            self.grow_filters(size);
            self.jobs.keep_oldest_export(id, size);
        }
        let Some(job) = self.jobs.end(id, &ending, self.size_for_past_writes()) else { return };
        if job.destination.may_restart {
            self.claims.remove(id);
        }
        let ended_ms = job.metadata.submitted_ms.saturating_add((ending.seconds * 1e3) as u64);
        // An earlier job's failure leaves a request id open, so the statement's outcome is still its client's to tell.
        let is_left_to_client = self.members.cluster_version() >= FormatVersion::V14
            && self.statements.find(id).is_some_and(|it| it.id != id && it.claim.is_some());
        self.statements.job_ended(id, error.filter(|_| !is_left_to_client), ended_ms, &mut self.jobs);
        if let Some((schema, files)) = result {
            job.destination.table.iter().for_each(|table| self.add_implied_schema(table));
            let files = files.expect("the staged chunks of an open job are never abandoned");
            if let Some(table) = &job.destination.table {
                let is_idle =
                    self.changes_no_row(id, job.destination.mode, &job.destination.removed_files, &files);
                self.statements.table_written(table, id, is_idle);
                if is_idle && self.has_records() {
                    self.statements.job_changed_no_row(id);
                }
            }
            let table = TableVersion::new(id, job.destination.replicas, schema, &files, &self.members);
            let OutputDestination { table: name, mode, removed_files, .. } = job.destination;
            self.tables.publish(self.version, name, mode, removed_files, table);
        }
        changes.push(CatalogChange::JobEnded(id));
    }

    /// Lets the request of a job that is about to fail start again, unless it has no attempt left.
    fn pass_to_successor(&mut self, id: JobId) {
        if self.jobs.has_running_attempt(id) || self.claims.state(id) == Some(ClaimState::Open) {
            let successor = self.jobs.pass_request_id(id);
            self.claims.pass(id, successor);
            self.statements.pass(id, successor, &mut self.jobs);
        }
    }

    /// Whether the commit of these packed files is that of an alteration, or of an insert or a change that has found nothing to do.
    fn changes_no_row(&self, writer: JobId, mode: SaveMode, removed: &FilePositions, files: &[u8]) -> bool {
        let is_empty =
            || *removed == FilePositions::default() && listing::unpack(files).all(|file| file.rows == 0);
        let affects_none = self.statements.find(writer).is_some_and(|it| it.affected_rows == Some(0));
        match mode {
            SaveMode::Append { .. } | SaveMode::Swap(_) => {
                self.members.cluster_version() >= FormatVersion::V14 && (is_empty() || affects_none)
            }
            _ => self.has_records() && affects_none,
        }
    }

    /// A filter of old request ids grows only while half of the catalog's budget stays free. That is part of format version 13.
    fn grow_filters(&mut self, layer: ByteCount) {
        let room = WorkerBudget::max_catalog_size(self.members.smallest_cap());
        let filters = self.jobs.past_writes_size() + layer;
        if let Some(filter) = self.jobs.crowded_filter()
            && (filters + self.tables.footprint(0) + self.definitions.footprint()).0 <= room.0 / 2
        {
            filter.add_layer(layer);
        }
    }

    fn size_for_past_writes(&self) -> Option<ByteCount> {
        let room = WorkerBudget::max_catalog_size(self.members.smallest_cap());
        let size = ByteCount(room.0 / PAST_WRITES_DIVISOR).min(MAX_PAST_WRITES_SIZE);
        (self.members.cluster_version() >= FormatVersion(12)).then_some(size)
    }

    fn publish(
        &mut self,
        id: JobId,
        name: Option<String>,
        scope: NameScope,
        mode: SaveMode,
        schema: Bytes,
        last: CommandChunk,
    ) -> Result<(), Failure> {
        let Some(replicas) = self.jobs.upload_replicas(id) else { return self.jobs.published(id) };
        let files = self.jobs.complete(id, last).ok_or_else(|| refusal("the list of files is incomplete"))?;
        let file_count = listing::unpack(&files).count();
        self.check_room_for_upload(name.is_some(), ByteCount(0), file_count)?;
        if name.is_some() {
            self.members.check_replicas(listing::unpack(&files))?;
        }
        self.check_commit(name.as_deref(), scope, mode, &FilePositions::default(), &schema, &files)?;
        self.jobs.end_upload(id, Ok(()));
        name.iter().for_each(|table| self.add_implied_schema(table));
        let is_idle = self.changes_no_row(id, mode, &FilePositions::default(), &files);
        name.iter().for_each(|table| self.statements.table_written(table, id, is_idle));
        self.tables.publish(
            self.version,
            name,
            mode,
            FilePositions::default(),
            TableVersion::new(id, replicas, schema, &files, &self.members),
        );
        Ok(())
    }

    /// Fails if these packed files cannot be published now. In version 10, only the leader limits a table's length.
    fn check_commit(
        &self,
        name: Option<&str>,
        scope: NameScope,
        mode: SaveMode,
        removed: &FilePositions,
        schema: &[u8],
        files: &[u8],
    ) -> Result<(), Failure> {
        self.check_table_name(name, scope)?;
        self.tables.check_save(name, mode)?;
        if self.members.cluster_version() >= FormatVersion::V11 {
            self.tables.check_length(name, mode, removed, schema, listing::unpack(files))?;
        }
        Ok(())
    }

    fn drop_table(&mut self, id: JobId, name: &str, as_of: CatalogVersion) -> ClientReply {
        if !self.jobs.knows(id) {
            if let Err(failure) = self.jobs.check_not_forgotten(id, as_of) {
                return ClientReply::Refused(failure);
            }
            let outcome = if self.tables.drop_name(name) { Ok(()) } else { Err(FailureKind::Invalid) };
            self.jobs.remember_change(id, self.version, outcome);
        }
        if self.jobs.outcome(id) == Some(Ok(())) { ClientReply::Done } else { ClientReply::NotFound }
    }
}

pub(crate) fn refusal(message: impl Into<String>) -> Failure {
    Failure::new(FailureKind::Refused, message)
}
