//! Client requests that cannot be answered yet. Each waits for one condition, and has a deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_consensus::ReadId;
use tidewater_types::JobId;

use super::requests::{RequestAction, RequestHandler, WaitFor, propose};
use super::{chunked_proposal, confirm_save};
use crate::catalog::{CatalogCommand, listing};
use crate::context::ControlContext;
use crate::event::CallId;
use crate::protocol::{CatalogVersion, ClientReply, ClientRequest, WATCH_TIMEOUT};

/// After this long, the client is told to try again.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_WAITING: usize = 1024;

/// The requests that have not been answered, each with its deadline.
#[derive(Default)]
pub(super) struct PendingRequests(BTreeMap<CallId, (WaitFor, Duration)>);

impl PendingRequests {
    fn take(&mut self, mut chosen: impl FnMut(&mut WaitFor, Duration) -> bool) -> Vec<(CallId, WaitFor)> {
        let taken = self.0.extract_if(.., |_, (wait, deadline)| chosen(wait, *deadline));
        taken.map(|(call_id, (wait, _))| (call_id, wait)).collect()
    }

    fn is_submitting(&self, id: JobId) -> bool {
        self.0
            .values()
            .any(|(wait, _)| matches!(wait, WaitFor::Entry { submits, .. } if *submits == Some(id)))
    }

    /// Serves a new request, or holds it if the leader's sync has not ended.
    pub fn add(
        &mut self,
        cx: &mut ControlContext,
        handler: &mut RequestHandler,
        call_id: CallId,
        request: ClientRequest,
        is_syncing: bool,
    ) {
        if self.0.len() >= MAX_WAITING {
            cx.redirect(call_id);
        } else if is_syncing {
            self.wait(cx, call_id, WaitFor::Sync(Box::new(request)));
        } else {
            self.serve(cx, handler, call_id, request, false);
        }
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
                WaitFor::Entry { then: Some(request), .. } if reply == ClientReply::Done => {
                    self.serve(cx, handler, call_id, *request, true)
                }
                _ => cx.reply(call_id, reply.clone()),
            }
        }
    }

    pub fn redirect_all(self, cx: &mut ControlContext) {
        self.0.into_keys().for_each(|call_id| cx.redirect(call_id));
    }

    pub fn serve_deferred(&mut self, cx: &mut ControlContext, handler: &mut RequestHandler) {
        for (call_id, wait) in self.take(|wait, _| matches!(wait, WaitFor::Sync(_))) {
            if let WaitFor::Sync(request) = wait {
                self.serve(cx, handler, call_id, *request, false);
            }
        }
    }

    pub fn answer_reads(&mut self, cx: &mut ControlContext, handler: &mut RequestHandler, read: ReadId) {
        for (call_id, wait) in
            self.take(|wait, _| matches!(wait, WaitFor::Confirmation(it, _) if *it <= read))
        {
            if let WaitFor::Confirmation(_, request) = wait {
                self.serve(cx, handler, call_id, *request, true);
            }
        }
    }

    pub fn job_ended(&mut self, cx: &mut ControlContext, handler: &mut RequestHandler, id: JobId) {
        for (call_id, _) in
            self.take(|wait, _| matches!(wait, WaitFor::Watching(it) | WaitFor::JobEnd(it) if *it == id))
        {
            self.serve(cx, handler, call_id, ClientRequest::Job(id), false);
        }
    }

    pub fn answer_removals(&mut self, cx: &mut ControlContext) {
        let members = &cx.catalog.members;
        for (call_id, _) in
            self.take(|wait, _| matches!(wait, WaitFor::Removal(id) if members.get(*id).is_none()))
        {
            cx.reply(call_id, ClientReply::Done);
        }
    }

    pub fn answer_barriers(&mut self, cx: &mut ControlContext) {
        let is_replicated = |wait: &mut WaitFor, _| match wait {
            WaitFor::Barrier(index) => confirm_save::is_replicated(cx, *index),
            _ => false,
        };
        for (call_id, _) in self.take(is_replicated) {
            cx.reply(call_id, confirm_save::reply(cx));
        }
    }

    pub fn answer_overdue(&mut self, cx: &mut ControlContext, handler: &mut RequestHandler) {
        for (call_id, wait) in self.take(|_, deadline| cx.uptime >= deadline) {
            match wait {
                WaitFor::Watching(id) => {
                    let mut report = handler.jobs.report(cx, handler.sessions, id);
                    report.workers = Vec::new();
                    cx.reply(call_id, ClientReply::Job(Box::new(report)));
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

    pub fn publish_uploads(&mut self, cx: &mut ControlContext, handler: &mut RequestHandler) {
        let is_answered = |wait: &mut WaitFor, _| match wait {
            WaitFor::ReplicaCheck(call, ..) => call.is_answered(handler.sessions),
            _ => false,
        };
        for (call_id, wait) in self.take(is_answered) {
            if let WaitFor::ReplicaCheck(.., request) = wait
                && let ClientRequest::Publish { id, name, manifest, mode } = *request
            {
                let files = chunked_proposal::last(cx, id, &listing::pack(&manifest.files));
                let action = propose(
                    cx,
                    &CatalogCommand::Publish { id, name, schema: manifest.schema, files, mode },
                    None,
                    None,
                );
                self.apply_action(cx, call_id, action);
            }
        }
    }

    fn wait(&mut self, cx: &ControlContext, call_id: CallId, wait: WaitFor) {
        // Deadlines are checked once per tick, so a watch expires one tick before it must be answered.
        let timeout =
            if matches!(wait, WaitFor::Watching(_)) { WATCH_TIMEOUT - crate::TICK } else { REQUEST_TIMEOUT };
        self.0.insert(call_id, (wait, cx.uptime + timeout));
    }

    fn serve(
        &mut self,
        cx: &mut ControlContext,
        handler: &mut RequestHandler,
        call_id: CallId,
        request: ClientRequest,
        is_confirmed: bool,
    ) {
        match handler
            .handle(cx, &request, |id| self.is_submitting(id))
            .unwrap_or_else(|failure| RequestAction::IfCurrent(ClientReply::Refused(failure)))
        {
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
