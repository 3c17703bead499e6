//! How the leader serves each client request.
//!
//! A leader may have been deposed without knowing it. So it replies at once only with facts that cannot
//! change (the end of a job, or the files of a table's state) or that carry no guarantee (progress, and which
//! workers are up). A change is answered when its log entry is applied. Every other reply, including every
//! refusal, waits until a majority has confirmed the leader's term, which makes reads linearizable.

use bytes::Bytes;
use std::collections::BTreeSet;

use tidewater_consensus::ReadId;
use tidewater_scheduler::Fit;
use tidewater_scheduler::JobScheduler;
use tidewater_types::format::FormatVersion;
use tidewater_types::{
    ByteCount, Failure, FailureKind, JobId, JobInput, JobMetadata, JobPlan, LeaderTime, MAX_FILE_SIZE,
    NameAction, SaveMode, StoredFile, TEMPORARY_PREFIX, TableManifest, WorkerId, ensure_valid,
};

use super::jobs::JobManager;
use super::leases::{Hold, Leases};
use super::placement::PlacementCache;
use super::replica_check::ReplicaCheck;
use super::sessions::Sessions;
use super::{chunked_proposal, departures, reports, unlogged, upgrade};
use crate::catalog::{Catalog, CatalogCommand, MAX_REPLICAS, NewJob, PlanSize, bounded, listing, refusal};
use crate::context::ControlContext;
use crate::message::{ElasticCommand, WorkerCommand};
use crate::protocol::{
    CatalogVersion, ClientReply, ClientRequest, JobSubmission, ReadTarget, ReaderId, UploadRequest, listed,
    outdated_writer,
};

const MAX_COPYSETS: u32 = 4096;
const MAX_RESOLVED_NAMES: usize = 8192;
const MAX_NAME_BYTES: usize = 255;

/// What the leader does next with a request.
pub(super) enum RequestAction {
    Reply(ClientReply),
    /// Send this reply if the leader's term has been confirmed since the request arrived.
    IfCurrent(ClientReply),
    Wait(WaitFor),
    /// The request cannot be served now, so the client must retry.
    Busy,
}

pub(super) enum WaitFor {
    /// Waits for older requests to be served, and for the end of a new leader's sync.
    Turn {
        request: Box<ClientRequest>,
        is_confirmed: bool,
    },
    Confirmation(ReadId, Box<ClientRequest>),
    /// Waits for a log entry. `submits` is the job that the entry submits, if any. `then` is a request to
    /// serve next, in place of replying [`ClientReply::Done`].
    Entry {
        at: CatalogVersion,
        submits: Option<JobId>,
        then: Option<Box<ClientRequest>>,
    },
    /// A [`ClientRequest::Publish`] of this upload.
    ReplicaCheck(ReplicaCheck, JobId, Box<ClientRequest>),
    /// Waits for the job to end, and is answered with its progress at the deadline.
    Watching(JobId),
    JobEnd(JobId),
    Removal(WorkerId),
    /// A [`ClientRequest::ConfirmSave`], with the index of its barrier entry.
    Barrier(u64),
}

/// The parts of the leader that requests act on.
pub(super) struct RequestHandler<'a> {
    pub sessions: &'a mut Sessions,
    pub jobs: &'a mut JobManager,
    pub leases: &'a mut Leases,
    pub placement: &'a mut PlacementCache,
}

impl RequestHandler<'_> {
    /// `is_submitting` says whether an earlier submission of a job is still waiting for its log entry.
    pub fn handle(
        &mut self,
        cx: &mut ControlContext,
        request: &ClientRequest,
        is_submitting: impl Fn(JobId) -> bool,
    ) -> Result<RequestAction, Failure> {
        Ok(match request {
            ClientRequest::Cluster => {
                RequestAction::Reply(ClientReply::Cluster(reports::cluster(cx, self.sessions, self.jobs)))
            }
            ClientRequest::Affiliation | ClientRequest::Found(_) => {
                unreachable!("the control plane answers these at every worker")
            }
            ClientRequest::Submit(submission) | ClientRequest::SubmitQuery(submission) => {
                let is_submitting = is_submitting(submission.id);
                let may_skip_log = matches!(request, ClientRequest::SubmitQuery(_)) && !is_submitting;
                if cx.unlogged.jobs.knows(submission.id)
                    || (may_skip_log && self.accept_unlogged(cx, submission))
                {
                    return Ok(RequestAction::Reply(ClientReply::Done));
                }
                self.submit(cx, submission, is_submitting)?
            }
            ClientRequest::CheckRetry { id, fingerprint } => {
                match cx.catalog.check_retry(*id, Some(fingerprint))? {
                    true => RequestAction::Reply(ClientReply::Done),
                    false if is_submitting(*id) => RequestAction::Busy,
                    false => RequestAction::IfCurrent(ClientReply::NotFound),
                }
            }
            &ClientRequest::Fingerprint(id) => match cx.catalog.jobs.fingerprint(id) {
                Some(fingerprint) => RequestAction::Reply(ClientReply::Fingerprint(fingerprint)),
                None if is_submitting(id) => RequestAction::Busy,
                None => RequestAction::IfCurrent(ClientReply::NotFound),
            },
            &(ClientRequest::Job(id) | ClientRequest::Watch(id) | ClientRequest::Cancel(id)) => {
                self.job_request(cx, id, request, is_submitting(id))
            }
            ClientRequest::Jobs => RequestAction::IfCurrent(ClientReply::Jobs(reports::jobs(cx, self.jobs))),
            ClientRequest::JobsUnconfirmed => {
                RequestAction::Reply(ClientReply::Jobs(reports::jobs(cx, self.jobs)))
            }
            ClientRequest::Overview => {
                RequestAction::Reply(ClientReply::Overview(reports::overview(cx, self.jobs)))
            }
            &ClientRequest::Statement(id) => {
                RequestAction::IfCurrent(ClientReply::Statement(reports::statement(cx, id)))
            }
            ClientRequest::RecordStatement(told) => {
                let told = bounded(told);
                self.leases.renew_statement(cx, told.id);
                if !unlogged::needs_log(cx, &told) {
                    // A later leader may have the statement's job in its log, unless this one ran it.
                    let action = if cx.unlogged.jobs.knows(told.id) {
                        RequestAction::Reply
                    } else {
                        RequestAction::IfCurrent
                    };
                    cx.unlogged.record_statement(told);
                    return Ok(action(ClientReply::Done));
                }
                match cx.catalog.is_news(&told) {
                    true => propose(cx, &CatalogCommand::RecordStatement(told.into()), None, None),
                    false if told.has_ended() => RequestAction::IfCurrent(ClientReply::Done),
                    false => RequestAction::Reply(ClientReply::Done),
                }
            }
            &ClientRequest::DismissAlerts(job) => {
                propose(cx, &CatalogCommand::DismissAlertsOf(job), None, None)
            }
            ClientRequest::Tables => {
                RequestAction::IfCurrent(ClientReply::Tables(reports::tables(cx, self.sessions)))
            }
            &ClientRequest::Open { what: ReadTarget::Result(job), .. }
                if let Some(manifest) = cx.unlogged.open_result(job, cx.uptime) =>
            {
                RequestAction::Reply(ClientReply::UnloggedResult(manifest))
            }
            ClientRequest::Open { what, reader } => match (what, self.open(cx, what, *reader)?) {
                // The files of a state never change, and its lease is no surer than a renewal, which is not confirmed either.
                (ReadTarget::State(state), Some(reply)) if matches!(&reply, ClientReply::Opened { manifest, .. } if manifest.files.len() == state.files as usize) => {
                    RequestAction::Reply(reply)
                }
                (_, reply) => reply.map_or(RequestAction::Busy, RequestAction::IfCurrent),
            },
            &ClientRequest::Renew { version, reader } => match self.leases.hold(cx, version, reader)? {
                Hold::Granted => RequestAction::Reply(ClientReply::Done),
                Hold::Pending => RequestAction::Busy,
                Hold::Gone => RequestAction::IfCurrent(ClientReply::NotFound),
            },
            &ClientRequest::Close { version, reader } => {
                self.leases.close(version, reader);
                RequestAction::Reply(ClientReply::Done)
            }
            &ClientRequest::Release(job) if cx.unlogged.jobs.knows(job) => {
                cx.unlogged.release(job);
                RequestAction::Reply(ClientReply::Done)
            }
            &ClientRequest::Release(job) => propose(cx, &CatalogCommand::Release(job), None, None),
            ClientRequest::DropTable { id, name, as_of } => {
                check_name(name)?;
                propose(cx, &CatalogCommand::Drop { id: *id, name: name.clone(), as_of: *as_of }, None, None)
            }
            ClientRequest::Definitions(names) => RequestAction::IfCurrent(ClientReply::Definitions(
                cx.catalog.definitions.matching(names.as_deref()),
            )),
            ClientRequest::Resolve(lookup) => {
                lookup.session.iter().try_for_each(|session| check_name(session))?;
                if lookup.names.len() > MAX_RESOLVED_NAMES {
                    return Err(Failure::invalid(format!(
                        "a statement may use {MAX_RESOLVED_NAMES} tables, views and macros"
                    )));
                }
                RequestAction::IfCurrent(ClientReply::Resolved(cx.catalog.excerpt(lookup)))
            }
            ClientRequest::ChangeName(request) => {
                check_name(&request.change.name)?;
                if let NameAction::Rename { to } = &request.change.action {
                    check_save(&cx.catalog, to)?;
                }
                if chunked_proposal::is_long(&cx.encode_request(request)?) {
                    return Err(Failure::invalid("a definition may take 48 KiB: divide it into several"));
                }
                propose(cx, &CatalogCommand::ChangeName(request.clone()), None, None)
            }
            ClientRequest::Claim(request) => {
                propose(cx, &CatalogCommand::Claim((**request, LeaderTime::default()).into()), None, None)
            }
            ClientRequest::Publication(request) => {
                ensure_valid(!request.step.is_too_long(), "a value for the request's record is too long")?;
                propose(cx, &CatalogCommand::Publication(request.clone()), None, None)
            }
            ClientRequest::InheritWrites(piece) => {
                if piece.is_too_long() {
                    return Err(Failure::invalid("a piece of the recovered request ids is too long"));
                }
                propose(cx, &CatalogCommand::InheritWrites(piece.clone()), None, None)
            }
            &ClientRequest::RequestState(id) => {
                RequestAction::IfCurrent(ClientReply::RequestState(cx.catalog.request_state(id)))
            }
            ClientRequest::KeepSchema(name) => {
                self.leases.renew_schema(cx, name);
                RequestAction::Reply(ClientReply::Done)
            }
            ClientRequest::Upload(upload) => self.upload(cx, upload)?,
            ClientRequest::Publish { id, name, manifest, mode, .. } => {
                name.as_deref().map(|name| check_save(&cx.catalog, name)).transpose()?;
                check_files(&manifest.files)?;
                // A retry of a published upload must not be refused.
                if let Some(name) = name.as_deref().filter(|_| cx.catalog.jobs.is_open(*id)) {
                    match cx.catalog.check_room_for_save(name, *mode, &manifest.schema, manifest.files.len())
                    {
                        // The change may be an earlier try of this upload.
                        Err(_) if cx.has_pending_change(name) => return Ok(RequestAction::Busy),
                        checked => checked?,
                    }
                }
                // If a purge would not help, the catalog refuses the upload in its turn.
                let check =
                    |purged| cx.catalog.check_room_for_upload(name.is_some(), purged, manifest.files.len());
                if cx.catalog.jobs.is_open(*id) && self.must_await_purge(cx, check) == Ok(true) {
                    self.leases.renew_upload(cx, *id);
                    return Ok(RequestAction::Busy);
                }
                self.publish(cx, *id, manifest, request)?
            }
            ClientRequest::ConfirmSave => match cx.consensus.propose_barrier(cx.now) {
                Ok(barrier) => RequestAction::Wait(WaitFor::Barrier(barrier)),
                Err(_) => RequestAction::Busy,
            },
            &ClientRequest::Abandon(id) => propose(cx, &CatalogCommand::Abandon(id), None, None),
            &ClientRequest::Drain(worker) if cx.roster.contains_key(&worker) => {
                self.sessions.send(worker, WorkerCommand::Elastic(ElasticCommand::Drain));
                // The command would be lost with this leader, so the client asks again until the worker has it.
                match self.sessions.is_stopping(worker) {
                    true => RequestAction::Reply(ClientReply::Done),
                    false => RequestAction::Busy,
                }
            }
            &ClientRequest::Remove(worker) if cx.roster.contains_key(&worker) => self.remove(cx, worker)?,
            &ClientRequest::Drain(worker) | &ClientRequest::Remove(worker)
                if self.sessions.elastic.forget(worker) =>
            {
                RequestAction::Reply(ClientReply::Done)
            }
            &ClientRequest::Drain(worker) | &ClientRequest::Remove(worker)
                if cx.catalog.members.get(worker).is_none() =>
            {
                // The cluster may have removed it before the operator asked.
                if !departures::has_left(cx, worker) {
                    return Ok(RequestAction::Wait(WaitFor::Removal(worker)));
                }
                let has_left = cx.consensus.membership().has_admitted(worker);
                RequestAction::IfCurrent(if has_left { ClientReply::Done } else { ClientReply::NotFound })
            }
            ClientRequest::Drain(_) if cx.catalog.version < cx.last_drain => RequestAction::Busy,
            &ClientRequest::Drain(worker) => {
                super::drain::check(cx, self.sessions, worker)?;
                propose(cx, &CatalogCommand::Drain(worker), None, None)
            }
            &ClientRequest::Remove(worker) => self.remove(cx, worker)?,
            &ClientRequest::Finalize(version) => match upgrade::finalize(cx, version)? {
                true => RequestAction::Reply(ClientReply::Done),
                false => RequestAction::Busy,
            },
        })
    }

    fn submit(
        &mut self,
        cx: &mut ControlContext,
        submission: &JobSubmission,
        is_submitting: bool,
    ) -> Result<RequestAction, Failure> {
        let mode = submission.plan.destination.mode;
        if cx.catalog.check_resubmission(submission.id, submission.fingerprint.as_deref(), mode)? {
            return Ok(RequestAction::Reply(ClientReply::Done));
        }
        // While an earlier try may still be accepted, this one must not be refused, because that would mean
        // that nothing ran.
        let with_files = match check_submission(cx, submission) {
            Err(_) if is_submitting => return Ok(RequestAction::Busy),
            checked => checked?,
        };
        let &JobSubmission { id, ref plan, ref metadata, .. } = submission;
        if !is_submitting {
            if plan.destination.table.is_some() {
                cx.catalog.members.check_failure_domains()?;
            }
            if !self.jobs.has_disk(cx, self.sessions, id, plan.peak_disk)? {
                return Ok(RequestAction::Busy);
            }
            let check = |purged| match &plan.destination.table {
                // It may shrink the catalog, which only its end can tell.
                Some(_) if matches!(plan.destination.mode, SaveMode::Swap(_)) => {
                    cx.catalog.check_room_for_swap(purged)
                }
                Some(name) => {
                    cx.catalog.check_memory_budget_without(purged, 0)?;
                    cx.catalog.check_room_for_save(name, plan.destination.mode, &plan.result_schema, 0)
                }
                None => cx.catalog.check_room_for_result(purged, 0),
            };
            if self.must_await_purge(cx, check)? {
                return Ok(RequestAction::Busy);
            }
        }
        cx.check_readable(&submission.plan.physical_plan)?;
        let encoded = cx.encode_request(plan)?;
        if chunked_proposal::is_long(&encoded) {
            // Two tries may have different plans, and their chunks must not mix.
            if is_submitting {
                return Ok(RequestAction::Busy);
            }
            cx.catalog.check_plan(&encoded)?;
        }
        if !is_submitting {
            let as_held = cx.encode_request(&with_files)?;
            // A plan that can never fit must not wait for room.
            cx.catalog.check_plan(&as_held)?;
            self.jobs.check_turn(
                cx,
                id,
                metadata.priority,
                PlanSize { bytes: as_held.len(), room_for_plans: plan.room_for_plans },
            )?;
        }
        if chunked_proposal::is_long(&encoded) {
            self.leases.renew_upload(cx, id);
        }
        if let Some(next) = chunked_proposal::next(cx, id, &encoded) {
            return Ok(propose(cx, &next, Some(id), Some(ClientRequest::Submit(submission.clone()))));
        }
        let command =
            CatalogCommand::Accept(new_job(submission).into(), chunked_proposal::last(cx, id, &encoded));
        Ok(propose(cx, &command, Some(id), None))
    }

    /// Returns whether a check of the catalog's room will pass only after the next purge. A dropped table stays for 2 s,
    /// and for a whole lease after a change of leader, and must not get a request refused meanwhile.
    fn must_await_purge(
        &self,
        cx: &ControlContext,
        check: impl Fn(ByteCount) -> Result<(), Failure>,
    ) -> Result<bool, Failure> {
        check(ByteCount(0))
            .map(|()| false)
            .or_else(|_| check(self.leases.purgeable_footprint(cx)).map(|()| true))
    }

    /// Stages the file list if it is long, and then starts a replica check of the files' holders.
    fn publish(
        &mut self,
        cx: &mut ControlContext,
        id: JobId,
        manifest: &TableManifest,
        request: &ClientRequest,
    ) -> Result<RequestAction, Failure> {
        if cx.catalog.jobs.upload_replicas(id).is_none() {
            return cx.catalog.jobs.published(id).map(|()| RequestAction::Reply(ClientReply::Done));
        }
        self.leases.renew_upload(cx, id);
        if let Some(next) = chunked_proposal::next(cx, id, &listing::pack(&manifest.files)) {
            cx.catalog.check_memory_budget(manifest.files.len())?;
            return Ok(propose(cx, &next, None, Some(request.clone())));
        }
        let call = ReplicaCheck::new(id, &manifest.files);
        Ok(RequestAction::Wait(WaitFor::ReplicaCheck(call, id, Box::new(request.clone()))))
    }

    fn job_request(
        &mut self,
        cx: &mut ControlContext,
        id: JobId,
        request: &ClientRequest,
        is_submitting: bool,
    ) -> RequestAction {
        if let Some(mut report) = reports::ended_job(cx, id) {
            self.jobs.worker_lists.restore_into(id, &mut report);
            // An unlogged job may have failed only because this leader is cut off.
            let is_in_doubt = report.error.is_some() && cx.unlogged.jobs.knows(id);
            let action = if is_in_doubt { RequestAction::IfCurrent } else { RequestAction::Reply };
            return action(ClientReply::Job(Box::new(report)));
        }
        if cx.open_job(id).is_none() {
            return if is_submitting {
                RequestAction::Busy
            } else {
                RequestAction::IfCurrent(ClientReply::NotFound)
            };
        }
        match request {
            ClientRequest::Watch(_) => RequestAction::Wait(WaitFor::Watching(id)),
            ClientRequest::Cancel(_) => {
                let cancelled = Failure::new(FailureKind::Cancelled, "the job was cancelled");
                if self.jobs.end(cx, self.sessions, id, Err(cancelled)) {
                    RequestAction::Wait(WaitFor::JobEnd(id))
                } else {
                    RequestAction::Busy
                }
            }
            _ => {
                RequestAction::IfCurrent(ClientReply::Job(Box::new(self.jobs.report(cx, self.sessions, id))))
            }
        }
    }

    /// Returns `None` if the reader must ask again.
    fn open(
        &mut self,
        cx: &ControlContext,
        what: &ReadTarget,
        reader: ReaderId,
    ) -> Result<Option<ClientReply>, Failure> {
        let tables = &cx.catalog.tables;
        let (version, own_files) = match what {
            ReadTarget::Table(name) => (tables.named(name), None),
            ReadTarget::Result(job) => cx.catalog.result_of(*job).unzip(),
            ReadTarget::State(state) => (Some(CatalogVersion(state.version)), Some(state.files as usize)),
        };
        let Some((version, table)) = version.and_then(|version| Some((version, tables.get(version)?))) else {
            return Ok(Some(ClientReply::NotFound));
        };
        match self.leases.hold(cx, version, reader)? {
            Hold::Granted => {}
            Hold::Pending => return Ok(None),
            Hold::Gone => return Ok(Some(ClientReply::NotFound)),
        }
        let mut manifest = match own_files {
            Some(count) => table.manifest_of(tables.files_of(version).into_iter().take(count)),
            None => table.manifest(),
        };
        for file in &mut manifest.files {
            file.holders.sort_by_key(|&holder| !self.sessions.has_replica(holder, file.id));
        }
        Ok(Some(ClientReply::Opened { version, manifest, replicas: table.replicas }))
    }

    fn upload(&mut self, cx: &mut ControlContext, upload: &UploadRequest) -> Result<RequestAction, Failure> {
        let &UploadRequest { id, as_of, replicas, size, first_file, files, file_size, ref failed } = upload;
        check_replicas(replicas)?;
        cx.catalog.members.check_failure_domains()?;
        let placement = self.placement.get(cx);
        if cx.catalog.jobs.upload_replicas(id).is_none() {
            let made = usize::from(replicas).min(placement.failure_domain_count()) as u64;
            if !self.jobs.has_disk(cx, self.sessions, id, ByteCount(size.0.saturating_mul(made)))? {
                return Ok(RequestAction::Busy);
            }
            let again = ClientRequest::Upload(upload.clone());
            return Ok(propose(cx, &CatalogCommand::BeginUpload { id, as_of, replicas }, None, Some(again)));
        }
        self.leases.renew_upload(cx, id);
        let failed = BTreeSet::from_iter(failed.iter().take(cx.catalog.members.count()));
        // Each upload starts at its own offset, so that small tables do not all land on the same workers.
        let serials = (0..u64::from(files.min(MAX_COPYSETS)))
            .map(|file| (id.0 >> 32).wrapping_add(first_file).wrapping_add(file));
        let choose = |serial| {
            let rate = |worker| {
                let rating = self.sessions.ledger.rate_for_upload(self.sessions, worker, file_size, size)?;
                Some(if failed.contains(&worker) { rating.at_best(Fit::Unreliable) } else { rating })
            };
            let holders = placement.place(&[], None, replicas.into(), serial, rate);
            holders.iter().for_each(|&holder| self.sessions.ledger.expect(holder, file_size, cx.uptime));
            holders
        };
        let copysets: Vec<_> = serials.map(choose).collect();
        let needed = usize::from(replicas).min(placement.failure_domain_count()).min(2);
        if copysets.iter().any(|copyset| copyset.len() < needed) {
            if self.sessions.is_anyone_starting() {
                return Ok(RequestAction::Busy);
            }
            return Err(refusal(format!(
                "fewer than {needed} failure domains have a worker up with free disk"
            )));
        }
        Ok(RequestAction::Reply(ClientReply::Copysets(copysets)))
    }

    fn remove(&mut self, cx: &mut ControlContext, worker: WorkerId) -> Result<RequestAction, Failure> {
        Ok(match departures::check_order(cx, self.sessions, worker)? {
            true => RequestAction::Wait(WaitFor::Removal(worker)),
            false => RequestAction::Busy,
        })
    }
}

pub(super) fn propose(
    cx: &mut ControlContext,
    command: &CatalogCommand,
    submits: Option<JobId>,
    then: Option<ClientRequest>,
) -> RequestAction {
    let encoded = match cx.encode_request(command) {
        Ok(encoded) => encoded,
        Err(failure) => return RequestAction::IfCurrent(ClientReply::Refused(failure)),
    };
    cx.propose_encoded(command, encoded).map_or(RequestAction::Busy, |at| {
        RequestAction::Wait(WaitFor::Entry { at, submits, then: then.map(Box::new) })
    })
}

/// Returns the job's record, without its plan.
pub(super) fn new_job(submission: &JobSubmission) -> NewJob {
    let &JobSubmission { id, ref fingerprint, as_of, ref reads, ref plan, ref metadata } = submission;
    NewJob {
        id,
        fingerprint: fingerprint.clone(),
        as_of,
        reads: reads.clone(),
        sql: listed(&plan.sql),
        metadata: JobMetadata {
            request_id: metadata.request_id.as_deref().map(listed),
            statement: metadata.statement.as_deref().map(|told| bounded(told).into()),
            user: metadata.user.as_deref().map(listed),
            ..*metadata
        },
        destination: plan.destination.clone(),
        disk: plan.peak_disk,
        room_for_plans: plan.room_for_plans,
        plan: Bytes::new(),
    }
}

/// Keeps a plan out of the log if it is malformed, or if applying its entry or scheduling it would take too much memory.
/// Returns the plan as the catalog would hold it, with the files of the tables that it names.
pub(super) fn check_submission(
    cx: &ControlContext,
    JobSubmission { plan, reads, metadata, .. }: &JobSubmission,
) -> Result<JobPlan, Failure> {
    let catalog = &cx.catalog;
    let statement = metadata.statement.as_deref();
    if catalog.has_records()
        && statement.is_some_and(|it| it.output.is_some() && it.client_format < FormatVersion::V15)
    {
        return Err(outdated_writer());
    }
    plan.destination.table.as_deref().map(|name| check_save(catalog, name)).transpose()?;
    check_replicas(plan.destination.replicas)?;
    let swapped_files = match plan.destination.mode {
        SaveMode::Swap(_) if statement.is_some_and(|it| catalog.statements.has_older_rival(it)) => {
            return Err(crate::protocol::change_conflict(
                plan.destination.table.as_deref().unwrap_or_default(),
            ));
        }
        mode @ SaveMode::Swap(read) => {
            // The version that another change has replaced may have been purged, and then has no files to count.
            catalog.tables.check_save(plan.destination.table.as_deref(), mode)?;
            catalog.tables.files_of(CatalogVersion(read.version)).len() as u32
        }
        _ => 0,
    };
    ensure_valid(
        plan.destination.removed_files.is_within(swapped_files),
        "its table lacks a file to remove",
    )?;
    plan.all_inputs().try_for_each(JobInput::check)?;
    // An input may pin its table and its stored list of files, and the job may pin the table that it replaces.
    ensure_valid(reads.len() <= 2 * plan.all_inputs().count() + 1, "it reads too many tables")?;
    // This bounds the number of inputs before they are copied.
    JobScheduler::check_plan(plan, cx.workers())?;
    let mut with_files = plan.clone();
    catalog.list_files(&mut with_files, reads)?;
    Ok(with_files)
}

fn check_save(catalog: &Catalog, name: &str) -> Result<(), Failure> {
    if catalog.members.is_temporary() && !name.starts_with(TEMPORARY_PREFIX) {
        return Err(Failure::invalid("a temporary cluster saves no tables: give --cluster a standing one"));
    }
    check_name(name)
}

fn check_name(name: &str) -> Result<(), Failure> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES {
        return Err(Failure::invalid(format!("a table's name must have from 1 to {MAX_NAME_BYTES} bytes")));
    }
    Ok(())
}

fn check_replicas(replicas: u8) -> Result<(), Failure> {
    if !(1..=MAX_REPLICAS).contains(&replicas.into()) {
        return Err(Failure::invalid(format!(
            "a file can have from 1 to {MAX_REPLICAS} replicas, not {replicas}"
        )));
    }
    Ok(())
}

fn check_files(files: &[StoredFile]) -> Result<(), Failure> {
    match files.iter().find(|file| file.size > MAX_FILE_SIZE || file.holders.len() > MAX_REPLICAS) {
        Some(file) => {
            Err(Failure::invalid(format!("file {} is too large, or has too many holders", file.id)))
        }
        None => Ok(()),
    }
}
