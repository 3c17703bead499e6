//! Serving clients.
//!
//! A leader may have been deposed without knowing. So it answers at once only with what cannot go out
//! of date (a job's end) or promises nothing (progress, who is up). A change is answered when its entry
//! is applied. Anything else, and every refusal, is answered only after a majority has confirmed the
//! leader's term, which makes reads linearizable.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_consensus::{MAX_COMMAND, ReadId};
use tidewater_model::{ByteCount, Failure, FailureKind, JobId, WorkerId};

use super::repair::DISK_RESERVE;
use super::roll_call::RollCall;
use super::{Leader, placement, reports};
use crate::catalog::{Command, MOST_COPIES, NewJob, refusal};
use crate::context::Context;
use crate::event::Ticket;
use crate::protocol::{Readable, Reader, Reply, Request, Submission, Upload, Version, WATCH_WAIT};

/// After this, a client is told to try again.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const MOST_WAITING: usize = 1024;
const MOST_COPYSETS: u32 = 4096;
const MOST_NAME_BYTES: usize = 255;
const LISTED_SQL_BYTES: usize = 120;

/// The requests that have not been answered, each with its deadline.
#[derive(Default)]
pub(super) struct Waiting(BTreeMap<Ticket, (Wait, Duration)>);

enum Wait {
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
}

/// What to do about a request.
enum Step {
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

    fn is_submitting(&self, id: JobId) -> bool {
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
                let step = propose(cx, &Command::Publish { id, name, manifest }, None, None);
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

    fn step(&mut self, cx: &mut Context, request: &Request) -> Result<Step, Failure> {
        Ok(match request {
            Request::Cluster => Step::Reply(Reply::Cluster(reports::cluster(cx, &self.links))),
            Request::Submit(submission) => self.submit(cx, submission)?,
            &(Request::Job(id) | Request::Watch(id) | Request::Cancel(id)) => self.ask_about(cx, id, request),
            Request::Jobs => Step::IfCurrent(Reply::Jobs(reports::jobs(cx, &self.jobs))),
            Request::Tables => Step::IfCurrent(Reply::Tables(reports::tables(cx, &self.links))),
            Request::Open { what, reader } => Step::IfCurrent(self.open(cx, what, *reader)?),
            &Request::Renew { version, reader } => match self.leases.hold(cx, version, reader)? {
                true => Step::Reply(Reply::Done),
                false => Step::IfCurrent(Reply::NotFound),
            },
            &Request::Close { version, reader } => {
                self.leases.close(version, reader);
                Step::Reply(Reply::Done)
            }
            &Request::Release(job) => propose(cx, &Command::Release(job), None, None),
            Request::DropTable { id, name, as_of } => {
                check_name(name)?;
                propose(cx, &Command::Drop { id: *id, name: name.clone(), as_of: *as_of }, None, None)
            }
            Request::Upload(upload) => self.upload(cx, upload)?,
            Request::Publish { id, name, manifest } => {
                check_name(name)?;
                let command = Command::Publish { id: *id, name: name.clone(), manifest: manifest.clone() };
                check_size(&command)?;
                if cx.catalog.jobs.upload_copies(*id).is_none() {
                    return Ok(propose(cx, &command, None, None));
                }
                self.leases.renew_upload(cx, *id);
                let call = RollCall::begin(&mut self.links, &manifest.files);
                Step::Wait(Wait::RollCall(call, *id, Box::new(request.clone())))
            }
            &Request::Abandon(id) => propose(cx, &Command::Abandon(id), None, None),
            &Request::Drain(worker) | &Request::Remove(worker)
                if cx.catalog.members.get(worker).is_none() =>
            {
                Step::IfCurrent(Reply::NotFound)
            }
            &Request::Drain(worker) => propose(cx, &Command::Drain(worker), None, None),
            &Request::Remove(worker) => self.remove(cx, worker)?,
        })
    }

    fn submit(&mut self, cx: &mut Context, submission: &Submission) -> Result<Step, Failure> {
        let &Submission { id, named, as_of, reads, ref plan } = submission;
        if cx.catalog.jobs.knows(id) {
            return Ok(Step::Reply(Reply::Done));
        }
        // An earlier try may yet be accepted, and then this one must not say that nothing ran.
        if !self.waiting.is_submitting(id) {
            plan.destination.table.as_deref().map_or(Ok(()), check_name)?;
            check_copies(plan.destination.copies)?;
            self.jobs.check_disk(cx, &self.links, plan.disk)?;
            cx.catalog.check_room(0)?;
        }
        let command = Command::Accept(NewJob {
            id,
            named,
            as_of,
            reads,
            sql: plan.sql[..plan.sql.floor_char_boundary(LISTED_SQL_BYTES)].into(),
            destination: plan.destination.clone(),
            disk: plan.disk,
            plan: crate::encode(plan),
        });
        check_size(&command)?;
        Ok(propose(cx, &command, Some(id), None))
    }

    fn ask_about(&mut self, cx: &mut Context, id: JobId, request: &Request) -> Step {
        if let Some(report) = reports::ended_job(&cx.catalog, id) {
            return Step::Reply(Reply::Job(Box::new(report)));
        }
        if cx.catalog.jobs.open(id).is_none() {
            return if self.waiting.is_submitting(id) {
                Step::Busy
            } else {
                Step::IfCurrent(Reply::NotFound)
            };
        }
        match request {
            Request::Watch(_) => Step::Wait(Wait::Watching(id)),
            Request::Cancel(_) => {
                let cancelled = Failure::new(FailureKind::Cancelled, "the job was cancelled");
                if self.jobs.end(cx, &self.links, id, Err(cancelled)) {
                    Step::Wait(Wait::JobEnd(id))
                } else {
                    Step::Busy
                }
            }
            _ => Step::IfCurrent(Reply::Job(Box::new(self.jobs.report(cx, &self.links, id)))),
        }
    }

    fn open(&mut self, cx: &Context, what: &Readable, reader: Reader) -> Result<Reply, Failure> {
        let tables = &cx.catalog.tables;
        let version = match what {
            Readable::Table(name) => tables.named(name),
            Readable::Result(job) => tables.made_by(*job),
        };
        let Some((version, table)) = version.and_then(|version| Some((version, tables.get(version)?))) else {
            return Ok(Reply::NotFound);
        };
        if !self.leases.hold(cx, version, reader)? {
            return Ok(Reply::NotFound);
        }
        let mut manifest = table.manifest();
        for file in &mut manifest.files {
            file.holders.sort_by_key(|&holder| !self.links.has_copy(holder, file.id));
        }
        Ok(Reply::Opened { version, manifest })
    }

    fn upload(&mut self, cx: &mut Context, upload: &Upload) -> Result<Step, Failure> {
        let &Upload { id, as_of, copies, size, first_file, files } = upload;
        check_copies(copies)?;
        let placement = placement(&mut self.placement, cx);
        if cx.catalog.jobs.upload_copies(id).is_none() {
            let made = usize::from(copies).min(placement.domains()) as u64;
            self.jobs.check_disk(cx, &self.links, ByteCount(size.0.saturating_mul(made)))?;
            let again = Request::Upload(upload.clone());
            return Ok(propose(cx, &Command::BeginUpload { id, as_of, copies }, None, Some(again)));
        }
        self.leases.renew_upload(cx, id);
        let usable = |worker| {
            self.links.get(worker).is_some_and(|link| link.is_ready() && link.vitals.free_disk > DISK_RESERVE)
        };
        // Each upload starts at its own place, so that small tables do not all land on the same workers.
        let serials = (0..u64::from(files.min(MOST_COPYSETS)))
            .map(|file| (id.0 >> 32).wrapping_add(first_file).wrapping_add(file));
        let copysets: Vec<_> =
            serials.map(|serial| placement.choose(&[], copies.into(), serial, usable)).collect();
        let needed = usize::from(copies).min(placement.domains()).min(2);
        if copysets.iter().any(|copyset| copyset.len() < needed) {
            return Err(refusal(format!(
                "fewer than {needed} failure domains have a worker up with free disk"
            )));
        }
        Ok(Step::Reply(Reply::Copysets(copysets)))
    }

    fn remove(&mut self, cx: &mut Context, worker: WorkerId) -> Result<Step, Failure> {
        if self.links.down_since(worker).is_none() {
            return Err(Failure::invalid(format!("{worker} is not down: drain it instead")));
        }
        let tables = &cx.catalog.tables;
        let mut only_here = tables.files().filter(|(_, _, file)| file.holders().eq([worker]));
        if let Some(name) = only_here.find_map(|(at, ..)| tables.name_of(at.version)) {
            return Err(refusal(format!(
                "{worker} has the last copy of part of table {name}: bring it back, or drop the table first"
            )));
        }
        Ok(cx.consensus.remove(cx.now, worker).map_or(Step::Busy, |()| Step::Wait(Wait::Removal(worker))))
    }
}

fn propose(cx: &mut Context, command: &Command, submits: Option<JobId>, then: Option<Request>) -> Step {
    cx.propose(command)
        .map_or(Step::Busy, |at| Step::Wait(Wait::Entry { at, submits, then: then.map(Box::new) }))
}

fn check_name(name: &str) -> Result<(), Failure> {
    if name.is_empty() || name.len() > MOST_NAME_BYTES {
        return Err(Failure::invalid(format!("a table's name must have from 1 to {MOST_NAME_BYTES} bytes")));
    }
    Ok(())
}

fn check_copies(copies: u8) -> Result<(), Failure> {
    if !(1..=MOST_COPIES).contains(&copies.into()) {
        return Err(Failure::invalid(format!(
            "a file can have from 1 to {MOST_COPIES} copies, not {copies}"
        )));
    }
    Ok(())
}

fn check_size(command: &Command) -> Result<(), Failure> {
    let size = crate::encode(command).len();
    if size > MAX_COMMAND {
        let (size, limit) = (ByteCount(size as u64), ByteCount(MAX_COMMAND as u64));
        return Err(refusal(format!(
            "the list of files takes {size}, and {limit} is the most: use fewer, larger files"
        )));
    }
    Ok(())
}
