//! Requests that cannot be answered yet. Each waits for one thing, and has a deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_consensus::ReadId;
use tidewater_types::{JobId, WorkerId};

use super::roll_call::RollCall;
use super::{Leader, confirm_save, instalments};
use crate::catalog::{Command, listing};
use crate::context::Context;
use crate::event::Ticket;
use crate::protocol::{Reply, Request, Version, WATCH_WAIT};

/// After this, a client is told to try again.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const MOST_WAITING: usize = 1024;

/// The requests that have not been answered, each with its deadline.
#[derive(Default)]
pub(super) struct Waiting(BTreeMap<Ticket, (Wait, Duration)>);

pub(super) enum Wait {
    Gathering(Box<Request>),
    Confirmation(ReadId, Box<Request>),
    /// The job that it submits, if any, and a request to serve in place of a plain [`Reply::Done`].
    Entry {
        at: Version,
        submits: Option<JobId>,
        then: Option<Box<Request>>,
    },
    /// A [`Request::Publish`] of this upload.
    RollCall(RollCall, JobId, Box<Request>),
    /// Answered with progress at its deadline.
    Watching(JobId),
    JobEnd(JobId),
    Removal(WorkerId),
    /// A [`Request::ConfirmSave`], with the index of its barrier entry.
    Barrier(u64),
}

/// What to do about a request.
pub(super) enum Step {
    Reply(Reply),
    /// Reply so, if the leader's term has been confirmed since the request came.
    IfCurrent(Reply),
    Wait(Wait),
    /// The log cannot take it just now.
    Busy,
}

impl Waiting {
    fn take(&mut self, mut chosen: impl FnMut(&mut Wait, Duration) -> bool) -> Vec<(Ticket, Wait)> {
        let taken = self.0.extract_if(.., |_, (wait, deadline)| chosen(wait, *deadline));
        taken.map(|(ticket, (wait, _))| (ticket, wait)).collect()
    }

    pub fn is_submitting(&self, id: JobId) -> bool {
        self.0.values().any(|(wait, _)| matches!(wait, Wait::Entry { submits, .. } if *submits == Some(id)))
    }
}

impl Leader {
    pub fn handle_request(&mut self, cx: &mut Context, ticket: Ticket, request: Request) {
        if self.waiting.0.len() >= MOST_WAITING {
            cx.redirect(ticket);
        } else if self.gathering_until.is_some() {
            self.wait(cx, ticket, Wait::Gathering(Box::new(request)));
        } else {
            self.serve(cx, ticket, request, false);
        }
    }

    pub fn applied(&mut self, cx: &mut Context, version: Version, reply: Reply) {
        for (ticket, wait) in
            self.waiting.take(|wait, _| matches!(wait, Wait::Entry { at, .. } if *at == version))
        {
            match wait {
                Wait::Entry { then: Some(request), .. } if reply == Reply::Done => {
                    self.serve(cx, ticket, *request, true)
                }
                _ => cx.reply(ticket, reply.clone()),
            }
        }
    }

    pub fn step_down(self, cx: &mut Context) {
        self.waiting.0.into_keys().for_each(|ticket| cx.redirect(ticket));
    }

    pub(super) fn serve_deferred(&mut self, cx: &mut Context) {
        for (ticket, wait) in self.waiting.take(|wait, _| matches!(wait, Wait::Gathering(_))) {
            if let Wait::Gathering(request) = wait {
                self.serve(cx, ticket, *request, false);
            }
        }
    }

    pub(super) fn answer_reads(&mut self, cx: &mut Context, read: ReadId) {
        for (ticket, wait) in
            self.waiting.take(|wait, _| matches!(wait, Wait::Confirmation(it, _) if *it <= read))
        {
            if let Wait::Confirmation(_, request) = wait {
                self.serve(cx, ticket, *request, true);
            }
        }
    }

    pub(super) fn job_ended(&mut self, cx: &mut Context, id: JobId) {
        for (ticket, _) in
            self.waiting.take(|wait, _| matches!(wait, Wait::Watching(it) | Wait::JobEnd(it) if *it == id))
        {
            self.serve(cx, ticket, Request::Job(id), false);
        }
    }

    pub(super) fn answer_removals(&mut self, cx: &mut Context) {
        let members = &cx.catalog.members;
        for (ticket, _) in
            self.waiting.take(|wait, _| matches!(wait, Wait::Removal(id) if members.get(*id).is_none()))
        {
            cx.reply(ticket, Reply::Done);
        }
    }

    pub(super) fn answer_barriers(&mut self, cx: &mut Context) {
        let is_replicated = |wait: &mut Wait, _| match wait {
            Wait::Barrier(index) => confirm_save::is_replicated(cx, *index),
            _ => false,
        };
        for (ticket, _) in self.waiting.take(is_replicated) {
            cx.reply(ticket, confirm_save::reply(cx));
        }
    }

    pub(super) fn answer_overdue(&mut self, cx: &mut Context) {
        for (ticket, wait) in self.waiting.take(|_, deadline| cx.awake >= deadline) {
            match wait {
                Wait::Watching(id) => {
                    let mut report = self.jobs.report(cx, &self.links, id);
                    report.workers = Vec::new();
                    cx.reply(ticket, Reply::Job(Box::new(report)));
                }
                // An earlier try may have been published. Once the upload has ended, the catalog can say.
                Wait::RollCall(_, id, publish) => {
                    let step = propose(cx, &Command::Abandon(id), None, Some(*publish));
                    self.take_step(cx, ticket, step);
                }
                _ => cx.redirect(ticket),
            }
        }
    }

    pub(super) fn publish_uploads(&mut self, cx: &mut Context) {
        let is_answered = |wait: &mut Wait, _| match wait {
            Wait::RollCall(call, ..) => call.is_answered(&self.links),
            _ => false,
        };
        for (ticket, wait) in self.waiting.take(is_answered) {
            if let Wait::RollCall(.., request) = wait
                && let Request::Publish { id, name, manifest } = *request
            {
                let files = instalments::last(cx, id, &listing::pack(&manifest.files));
                let step =
                    propose(cx, &Command::Publish { id, name, schema: manifest.schema, files }, None, None);
                self.take_step(cx, ticket, step);
            }
        }
    }

    fn wait(&mut self, cx: &Context, ticket: Ticket, wait: Wait) {
        // Deadlines are looked at once a tick, so a watch is due a tick before it must be answered.
        let patience =
            if matches!(wait, Wait::Watching(_)) { WATCH_WAIT - crate::TICK } else { LONGEST_WAIT };
        self.waiting.0.insert(ticket, (wait, cx.awake + patience));
    }

    fn serve(&mut self, cx: &mut Context, ticket: Ticket, request: Request, is_confirmed: bool) {
        match self.step(cx, &request).unwrap_or_else(|failure| Step::IfCurrent(Reply::Refused(failure))) {
            Step::IfCurrent(_) if !is_confirmed => match cx.confirm() {
                Some(read) => self.wait(cx, ticket, Wait::Confirmation(read, Box::new(request))),
                None => cx.redirect(ticket),
            },
            step => self.take_step(cx, ticket, step),
        }
    }

    fn take_step(&mut self, cx: &mut Context, ticket: Ticket, step: Step) {
        match step {
            Step::Reply(reply) | Step::IfCurrent(reply) => cx.reply(ticket, reply),
            Step::Wait(wait) => self.wait(cx, ticket, wait),
            Step::Busy => cx.redirect(ticket),
        }
    }
}

pub(super) fn propose(
    cx: &mut Context,
    command: &Command,
    submits: Option<JobId>,
    then: Option<Request>,
) -> Step {
    cx.propose(command)
        .map_or(Step::Busy, |at| Step::Wait(Wait::Entry { at, submits, then: then.map(Box::new) }))
}
