//! Serving clients.
//!
//! A leader may have been deposed without knowing. So it answers at once only with what cannot go out
//! of date (a job's end) or promises nothing (progress, who is up). A change is answered when its entry
//! is applied. Anything else, and every refusal, is answered only after a majority has confirmed the
//! leader's term, which makes reads linearizable.

use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{
    ByteCount, Failure, FailureKind, JobId, JobMetadata, MAX_FILE_SIZE, TableManifest, StoredFile, WorkerId,
};

use super::repair::DISK_RESERVE;
use super::roll_call::RollCall;
use super::waiting::{Step, Wait, propose};
use super::{Leader, confirm_save, instalments, placement, reports};
use crate::catalog::{Command, MOST_COPIES, NewJob, listing, refusal};
use crate::context::Context;
use crate::protocol::{Readable, Reader, Reply, Request, Submission, Upload};

const MOST_COPYSETS: u32 = 4096;
const MOST_NAME_BYTES: usize = 255;
/// Of a job's SQL, and of its request id.
const LISTED_BYTES: usize = 120;
/// A worker measures its disk every second, and reports within half of another.
const OLDEST_VITALS: Duration = Duration::from_millis(1600);
const SHORTAGE_REMEMBERED: Duration = Duration::from_secs(30);
const MOST_SHORTAGES: usize = 256;

impl Leader {
    pub(super) fn step(&mut self, cx: &mut Context, request: &Request) -> Result<Step, Failure> {
        Ok(match request {
            Request::Cluster => Step::Reply(Reply::Cluster(reports::cluster(cx, &self.links, &self.jobs))),
            Request::Submit(submission) => self.submit(cx, submission)?,
            Request::Recognize { id, fingerprint } => match cx.catalog.recognize(*id, Some(fingerprint))? {
                true => Step::Reply(Reply::Done),
                false if self.waiting.is_submitting(*id) => Step::Busy,
                false => Step::IfCurrent(Reply::NotFound),
            },
            &(Request::Job(id) | Request::Watch(id) | Request::Cancel(id)) => self.ask_about(cx, id, request),
            Request::Jobs => Step::IfCurrent(Reply::Jobs(reports::jobs(cx, &self.jobs))),
            Request::Glance => Step::Reply(Reply::Jobs(reports::jobs(cx, &self.jobs))),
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
                check_files(&manifest.files)?;
                self.publish(cx, *id, manifest, request)?
            }
            Request::ConfirmSave => confirm_save::begin(cx),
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
        let &Submission { id, ref fingerprint, as_of, reads, ref plan, ref label } = submission;
        if cx.catalog.recognize(id, fingerprint.as_deref())? {
            return Ok(Step::Reply(Reply::Done));
        }
        // An earlier try may yet be accepted, and then this one must not say that nothing ran.
        if !self.waiting.is_submitting(id) {
            if let Some(table) = &plan.destination.table {
                check_name(table)?;
                cx.catalog.members.check_labels()?;
            }
            check_copies(plan.destination.replicas)?;
            plan.input.check()?;
            if !self.has_disk(cx, id, plan.peak_disk)? {
                return Ok(Step::Busy);
            }
            cx.catalog.check_room(0)?;
        }
        let encoded = crate::encode(plan);
        if instalments::is_long(&encoded) {
            // Two tries may have different plans, whose instalments must not mix.
            if self.waiting.is_submitting(id) {
                return Ok(Step::Busy);
            }
            cx.catalog.check_plan(&encoded)?;
            cx.catalog.jobs.check_queue(id, encoded.len())?;
            self.leases.renew_upload(cx, id);
        }
        if let Some(next) = instalments::next(cx, id, &encoded) {
            return Ok(propose(cx, &next, Some(id), Some(Request::Submit(submission.clone()))));
        }
        let job = NewJob {
            id,
            fingerprint: fingerprint.clone(),
            as_of,
            reads,
            sql: listed(&plan.sql),
            label: JobMetadata { request_id: label.request_id.as_deref().map(listed), ..*label },
            destination: plan.destination.clone(),
            disk: plan.peak_disk,
            plan: Bytes::new(),
        };
        let command = Command::Accept(job, instalments::last(cx, id, &encoded));
        Ok(propose(cx, &command, Some(id), None))
    }

    /// Sends the list of files ahead if it is long, and then calls the roll of their holders.
    fn publish(
        &mut self,
        cx: &mut Context,
        id: JobId,
        manifest: &TableManifest,
        request: &Request,
    ) -> Result<Step, Failure> {
        if cx.catalog.jobs.upload_copies(id).is_none() {
            return cx.catalog.jobs.published(id).map(|()| Step::Reply(Reply::Done));
        }
        self.leases.renew_upload(cx, id);
        if let Some(next) = instalments::next(cx, id, &listing::pack(&manifest.files)) {
            cx.catalog.check_room(manifest.files.len())?;
            return Ok(propose(cx, &next, None, Some(request.clone())));
        }
        let call = RollCall::begin(&mut self.links, &manifest.files);
        Ok(Step::Wait(Wait::RollCall(call, id, Box::new(request.clone()))))
    }

    /// Disk may have been freed since the workers last measured it. So a request that does not fit is
    /// refused only once every figure is newer than its first try, and until then its client asks again.
    fn has_disk(&mut self, cx: &Context, id: JobId, needed: ByteCount) -> Result<bool, Failure> {
        let Err(refusal) = self.jobs.check_disk(cx, &self.links, needed) else { return Ok(true) };
        self.short_of_disk.retain(|_, since| cx.awake < *since + SHORTAGE_REMEMBERED);
        if self.short_of_disk.len() < MOST_SHORTAGES {
            self.short_of_disk.entry(id).or_insert(cx.awake);
        }
        let may_be_stale = self.short_of_disk.get(&id).is_some_and(|&since| cx.awake < since + OLDEST_VITALS);
        if may_be_stale { Ok(false) } else { Err(refusal) }
    }

    fn ask_about(&mut self, cx: &mut Context, id: JobId, request: &Request) -> Step {
        if let Some(mut report) = reports::ended_job(&cx.catalog, id) {
            self.jobs.worker_lists.put_back(id, &mut report);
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
        cx.catalog.members.check_labels()?;
        let placement = placement(&mut self.placement, cx);
        if cx.catalog.jobs.upload_copies(id).is_none() {
            let made = usize::from(copies).min(placement.failure_domain_count()) as u64;
            if !self.has_disk(cx, id, ByteCount(size.0.saturating_mul(made)))? {
                return Ok(Step::Busy);
            }
            let again = Request::Upload(upload.clone());
            return Ok(propose(cx, &Command::BeginUpload { id, as_of, copies }, None, Some(again)));
        }
        self.leases.renew_upload(cx, id);
        let usable = |worker| {
            self.links
                .get(worker)
                .is_some_and(|link| link.is_staying() && link.vitals.free_disk > DISK_RESERVE)
        };
        // Each upload starts at its own place, so that small tables do not all land on the same workers.
        let serials = (0..u64::from(files.min(MOST_COPYSETS)))
            .map(|file| (id.0 >> 32).wrapping_add(first_file).wrapping_add(file));
        // A slow worker takes a replica only if no other can.
        let choose = |serial| {
            let is_fast = |worker| usable(worker) && self.links.slow.get(worker).is_none();
            let mut holders = placement.choose(&[], copies.into(), serial, is_fast);
            holders.extend(placement.choose(&holders, copies.into(), serial, usable));
            holders
        };
        let copysets: Vec<_> = serials.map(choose).collect();
        let needed = usize::from(copies).min(placement.failure_domain_count()).min(2);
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

fn listed(text: &str) -> String {
    text[..text.floor_char_boundary(LISTED_BYTES)].into()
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

fn check_files(files: &[StoredFile]) -> Result<(), Failure> {
    match files.iter().find(|file| file.size > MAX_FILE_SIZE || file.holders.len() > MOST_COPIES) {
        Some(file) => {
            Err(Failure::invalid(format!("file {} is too large, or has too many holders", file.id)))
        }
        None => Ok(()),
    }
}
