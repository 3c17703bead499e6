//! Client requests that have not been answered yet. Each waits for one condition, and has a deadline.
//!
//! A reply may list every worker, or every file of a table, and hundreds of clients may ask at once. Building all
//! those replies together would take more memory than a small worker has, and would delay its heartbeats. So requests
//! take turns, oldest first, and one step of the control plane serves only a few large ones. The driver sends their
//! replies and reads its peers' messages before the next step.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_consensus::ReadId;
use tidewater_types::{Definition, FileId, JobId, StoredFile, WorkerId};

use super::requests::{RequestAction, RequestHandler, WaitFor, propose};
use super::sessions::Sessions;
use super::{chunked_proposal, confirm_save, departures};
use crate::catalog::{CatalogCommand, listing, stored_schema};
use crate::context::ControlContext;
use crate::event::CallId;
use crate::protocol::{CatalogVersion, ClientReply, ClientRequest, REQUEST_TIMEOUT, WATCH_TIMEOUT};

const MAX_WAITING: usize = 1024;
/// A step serves no further request once its replies have listed this many workers, jobs or files.
const MAX_LISTED_IN_STEP: usize = 2048;
/// A holder that has rebooted beside a dead member is silent for most of [`REQUEST_TIMEOUT`]. So an upload is given up only if
/// its check times out again, at least this much later.
const SILENT_HOLDER_GRACE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct PendingRequests {
    /// Oldest first.
    waits: Vec<PendingRequest>,
    /// When the replica check of each open upload first timed out.
    late_uploads: BTreeMap<JobId, Duration>,
    listed_in_step: usize,
    /// Whether the latest step left requests that wait only for their turn.
    has_backlog: bool,
}

struct PendingRequest {
    call_id: CallId,
    wait: WaitFor,
    deadline: Duration,
}

impl PendingRequests {
    fn take(&mut self, mut chosen: impl FnMut(&mut WaitFor, Duration) -> bool) -> Vec<(CallId, WaitFor)> {
        let taken = self.waits.extract_if(.., |it| chosen(&mut it.wait, it.deadline));
        taken.map(|it| (it.call_id, it.wait)).collect()
    }

    fn is_submitting(&self, id: JobId) -> bool {
        self.waits.iter().any(|it| matches!(it.wait, WaitFor::Entry { submits, .. } if submits == Some(id)))
    }

    pub fn add(&mut self, cx: &mut ControlContext, call_id: CallId, request: ClientRequest) {
        if self.waits.len() >= MAX_WAITING {
            cx.redirect(call_id);
        } else {
            self.wait(cx, call_id, WaitFor::Turn { request: Box::new(request), is_confirmed: false });
        }
    }

    /// Serves the requests that wait for their turn, until this step has done enough.
    pub fn serve_turns(&mut self, cx: &mut ControlContext, handler: &mut RequestHandler) {
        let is_ready = |it: &PendingRequest| matches!(it.wait, WaitFor::Turn { .. });
        while self.listed_in_step < MAX_LISTED_IN_STEP
            && let Some(oldest) = self.waits.iter().position(is_ready)
            && let PendingRequest { call_id, wait: WaitFor::Turn { request, is_confirmed }, .. } =
                self.waits.remove(oldest)
        {
            self.serve(cx, handler, call_id, *request, is_confirmed);
        }
        self.has_backlog = self.waits.iter().any(is_ready);
    }

    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    pub fn end_step(&mut self) {
        self.listed_in_step = 0;
    }

    pub fn applied(
        &mut self,
        cx: &mut ControlContext,
        handler: &mut RequestHandler,
        version: CatalogVersion,
        reply: ClientReply,
    ) {
        for (call_id, wait) in
            self.take(|wait, _| matches!(wait, WaitFor::Entry { at, .. } if *at == version))
        {
            match wait {
                // A submission is served at once, and not queued for a turn, because `is_submitting` must
                // stay true from one of its chunks to the next.
                WaitFor::Entry { then: Some(request), submits: Some(_), .. }
                    if reply == ClientReply::Done =>
                {
                    self.serve(cx, handler, call_id, *request, true)
                }
                WaitFor::Entry { then: Some(request), .. } if reply == ClientReply::Done => {
                    self.wait(cx, call_id, WaitFor::Turn { request, is_confirmed: true })
                }
                _ => cx.reply(call_id, reply.clone()),
            }
        }
    }

    pub fn redirect_all(self, cx: &mut ControlContext) {
        self.waits.into_iter().for_each(|it| cx.redirect(it.call_id));
    }

    pub fn confirm_reads(&mut self, cx: &ControlContext, read: ReadId) {
        for (call_id, wait) in
            self.take(|wait, _| matches!(wait, WaitFor::Confirmation(it, _) if *it <= read))
        {
            if let WaitFor::Confirmation(_, request) = wait {
                self.wait(cx, call_id, WaitFor::Turn { request, is_confirmed: true });
            }
        }
    }

    pub fn job_ended(&mut self, cx: &ControlContext, id: JobId) {
        for (call_id, _) in
            self.take(|wait, _| matches!(wait, WaitFor::Watching(it) | WaitFor::JobEnd(it) if *it == id))
        {
            let request = Box::new(ClientRequest::Job(id));
            self.wait(cx, call_id, WaitFor::Turn { request, is_confirmed: false });
        }
    }

    /// Returns the members for whose removal an operator is waiting.
    pub fn removals(&self) -> impl Iterator<Item = WorkerId> {
        self.waits.iter().filter_map(|it| if let WaitFor::Removal(id) = it.wait { Some(id) } else { None })
    }

    pub fn answer_removals(&mut self, cx: &mut ControlContext) {
        for (call_id, _) in
            self.take(|wait, _| matches!(wait, WaitFor::Removal(id) if departures::has_left(cx, *id)))
        {
            cx.reply(call_id, ClientReply::Done);
        }
    }

    pub fn answer_barriers(&mut self, cx: &mut ControlContext, sessions: &Sessions) {
        let is_replicated = |wait: &mut WaitFor, _| match wait {
            WaitFor::Barrier(index) => confirm_save::is_replicated(cx, sessions, *index),
            _ => false,
        };
        for (call_id, _) in self.take(is_replicated) {
            cx.reply(call_id, confirm_save::reply(cx));
        }
    }

    pub fn answer_overdue(&mut self, cx: &mut ControlContext, handler: &mut RequestHandler) {
        self.late_uploads.retain(|&id, _| cx.catalog.jobs.is_open(id));
        let is_hopeless =
            |wait: &WaitFor| matches!(wait, WaitFor::ReplicaCheck(check, ..) if check.has_failed());
        for (call_id, wait) in self.take(|wait, deadline| cx.uptime >= deadline || is_hopeless(wait)) {
            match wait {
                WaitFor::Watching(id) => {
                    let mut report = handler.jobs.report(cx, handler.sessions, id);
                    report.workers = Vec::new();
                    cx.reply(call_id, ClientReply::Job(Box::new(report)));
                }
                WaitFor::ReplicaCheck(check, id, _)
                    if !check.has_failed()
                        && cx.uptime
                            < *self.late_uploads.entry(id).or_insert(cx.uptime) + SILENT_HOLDER_GRACE =>
                {
                    cx.redirect(call_id)
                }
                // An earlier try may have published the upload. The catalog knows the outcome once the upload
                // has ended.
                WaitFor::ReplicaCheck(_, id, publish) => {
                    let action = propose(cx, &CatalogCommand::Abandon(id), None, Some(*publish));
                    self.apply_action(cx, call_id, action);
                }
                _ => cx.redirect(call_id),
            }
        }
    }

    pub fn files_absent(&mut self, holder: WorkerId, upload: JobId, absent: &BTreeSet<FileId>) {
        for request in &mut self.waits {
            if let WaitFor::ReplicaCheck(check, id, publish) = &mut request.wait
                && *id == upload
            {
                check.record_absence(holder, absent, files_of(publish));
            }
        }
    }

    pub fn publish_uploads(&mut self, cx: &mut ControlContext, handler: &mut RequestHandler) {
        let is_answered = |wait: &mut WaitFor, _| match wait {
            WaitFor::ReplicaCheck(check, _, publish) => check.advance(handler.sessions, files_of(publish)),
            _ => false,
        };
        for (call_id, wait) in self.take(is_answered) {
            let WaitFor::ReplicaCheck(.., request) = wait else { continue };
            let ClientRequest::Publish { id, name, manifest, mode, scope } = &*request else { continue };
            let files = chunked_proposal::last(cx, *id, &listing::pack(&manifest.files));
            let schema = stored_schema::pack(cx.catalog.members.cluster_version(), &manifest.schema);
            let publish = CatalogCommand::Publish {
                id: *id,
                name: name.clone(),
                schema,
                files,
                mode: *mode,
                scope: *scope,
            };
            let action = propose(cx, &publish, None, None);
            self.apply_action(cx, call_id, action);
        }
    }

    fn wait(&mut self, cx: &ControlContext, call_id: CallId, wait: WaitFor) {
        // Deadlines are checked once per tick, so a watch expires one tick before it must be answered.
        let timeout =
            if matches!(wait, WaitFor::Watching(_)) { WATCH_TIMEOUT - crate::TICK } else { REQUEST_TIMEOUT };
        self.waits.push(PendingRequest { call_id, wait, deadline: cx.uptime + timeout });
    }

    fn serve(
        &mut self,
        cx: &mut ControlContext,
        handler: &mut RequestHandler,
        call_id: CallId,
        request: ClientRequest,
        is_confirmed: bool,
    ) {
        let action = handler
            .handle(cx, &request, |id| self.is_submitting(id))
            .unwrap_or_else(|failure| RequestAction::IfCurrent(ClientReply::Refused(failure)));
        if let RequestAction::Reply(reply) | RequestAction::IfCurrent(reply) = &action {
            self.listed_in_step += listed_items(reply);
        }
        match action {
            RequestAction::IfCurrent(_) if !is_confirmed => match cx.confirm() {
                Some(read) => self.wait(cx, call_id, WaitFor::Confirmation(read, Box::new(request))),
                None => cx.redirect(call_id),
            },
            action => self.apply_action(cx, call_id, action),
        }
    }

    fn apply_action(&mut self, cx: &mut ControlContext, call_id: CallId, action: RequestAction) {
        match action {
            RequestAction::Reply(reply) | RequestAction::IfCurrent(reply) => cx.reply(call_id, reply),
            RequestAction::Wait(wait) => self.wait(cx, call_id, wait),
            RequestAction::Busy => cx.redirect(call_id),
        }
    }
}

fn files_of(publish: &ClientRequest) -> &[StoredFile] {
    let ClientRequest::Publish { manifest, .. } = publish else {
        unreachable!("only a publication waits for a replica check")
    };
    &manifest.files
}

/// A definition counts as many items as would take the same memory.
fn definitions_as_items(definitions: &[(String, Definition)]) -> usize {
    const ITEM_BYTES: usize = 128;
    let text_bytes = |definition: &Definition| match definition {
        Definition::View(text) | Definition::Location(text) => text.len(),
        Definition::Macro { parameters, body } => parameters.iter().chain([body]).map(String::len).sum(),
        Definition::Schema => 0,
    };
    definitions.iter().map(|(_, definition)| 1 + text_bytes(definition) / ITEM_BYTES).sum()
}

/// Returns the number of items that the leader visited to build a reply.
fn listed_items(reply: &ClientReply) -> usize {
    match reply {
        ClientReply::Cluster(status) => status.workers.len(),
        ClientReply::Job(report) => report.workers.len(),
        ClientReply::Jobs(jobs) => jobs.len(),
        ClientReply::Overview(overview) => overview.jobs.len(),
        ClientReply::Tables(tables) => tables.iter().map(|table| 1 + table.files as usize).sum(),
        ClientReply::Opened { manifest, .. } | ClientReply::UnloggedResult(manifest) => manifest.files.len(),
        ClientReply::Copysets(copysets) => copysets.len(),
        ClientReply::Definitions(definitions) => definitions_as_items(definitions),
        ClientReply::Resolved(excerpt) => excerpt.tables.len() + definitions_as_items(&excerpt.definitions),
        ClientReply::NotLeader { .. }
        | ClientReply::Refused(_)
        | ClientReply::NotFound
        | ClientReply::Done
        | ClientReply::Affiliation(_)
        | ClientReply::Fingerprint(_)
        | ClientReply::RequestState(_)
        | ClientReply::Statement(_)
        | ClientReply::SaveConfirmed(_) => 0,
    }
}
