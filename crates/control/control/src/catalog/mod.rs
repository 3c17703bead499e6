//! The replicated state: members, jobs and tables.
//!
//! Every worker holds the whole catalog and changes it only by applying the log's [`Command`]s in
//! order. What a command does depends on nothing but the catalog, so the leader's checks before it
//! proposes are a courtesy; the checks that keep promises are the ones here. A job that loses no
//! worker costs two entries, and its tasks none.

mod command;
mod jobs;
pub(crate) mod listing;
mod members;
mod tables;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_consensus::Roster;
use tidewater_types::{
    ByteCount, Failure, FailureKind, FileId, InputFile, JobId, JobPlan, FileLocation, WorkerBudget, WorkerId,
};

pub(crate) use self::command::{Command, Ending, Instalment, NewJob};
pub(crate) use self::jobs::{Jobs, OpenJob};
pub(crate) use self::members::Members;
pub(crate) use self::tables::{File, FileAt, MOST_COPIES, Move, Standing, Table, Tables};
use crate::protocol::{Fingerprint, Reply, Version};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// The position of the last command applied.
    pub version: Version,
    pub members: Members,
    pub jobs: Jobs,
    pub tables: Tables,
}

/// What a command did, for the roles that act on it.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Change {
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
    /// Applies the command at log position `at`, and gives the reply for whoever asked for it.
    pub fn apply(&mut self, at: Version, command: Command, changes: &mut Vec<Change>) -> Reply {
        self.version = at;
        if command.touches_files() {
            changes.push(Change::Files);
        }
        let applied = match command {
            Command::Drain(id) => self.members.drain(id, at).map(|()| changes.push(Change::Draining(id))),
            Command::Accept(job, plan) => self.accept(job, plan, changes),
            Command::End { id, ending } => {
                self.end(id, ending, changes);
                Ok(())
            }
            Command::Ahead { id, part } => {
                self.jobs.add_ahead(id, part);
                Ok(())
            }
            Command::Recap { id, redone } => {
                self.jobs.recap(id, redone);
                Ok(())
            }
            Command::RecordCrash { worker, report } => {
                changes.extend(self.jobs.record_crash(worker, report).into_iter().map(Change::CrashLogged));
                Ok(())
            }
            Command::RecordAges(ages) => {
                ages.into_iter().for_each(|(id, age)| self.jobs.record_age(id, age));
                changes.push(Change::JobsAged);
                Ok(())
            }
            Command::BeginUpload { id, as_of, copies } => self.jobs.begin_upload(id, as_of, copies, at),
            Command::Publish { id, name, schema, files } => self.publish(id, name, schema, files),
            Command::Abandon(id) => {
                self.jobs.end_upload(id, Err(FailureKind::Cancelled));
                Ok(())
            }
            Command::Drop { id, name, as_of } => return self.drop_table(id, &name, as_of),
            Command::Release(job) => {
                self.tables.release(job);
                Ok(())
            }
            Command::Forget(versions) => {
                let unpinned = versions.into_iter().filter(|&version| !self.jobs.pins(version));
                unpinned.for_each(|version| self.tables.forget(version));
                Ok(())
            }
            Command::PlanMoves(moves) => {
                let possible = moves.into_iter().filter(|planned| self.members.get(planned.to).is_some());
                possible.for_each(|planned| self.tables.plan_move(Move { planned: at, ..planned }));
                Ok(())
            }
            Command::FinishMoves(moves) => {
                for (file, planned) in moves {
                    let holders = self.tables.finish_move(file, planned);
                    changes.extend(holders.map(|holders| Change::FileMoved { file, holders }));
                }
                Ok(())
            }
        };
        applied.map_or_else(Reply::Refused, |()| Reply::Done)
    }

    /// Consensus decides who the members are, and says so in the order of the log.
    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        let someone_left = self.members.iter().any(|member| roster.member(member.id).is_none());
        self.members.set_roster(roster);
        if someone_left {
            self.tables.keep_holders(|holder| self.members.get(holder).is_some());
        }
    }

    /// The files of an open job's input whose holders are no longer the ones in its plan.
    pub fn moved_input(&self, job: JobId, plan: &JobPlan) -> Vec<(FileId, Vec<WorkerId>)> {
        let Some(table) = self.jobs.open(job).and_then(|open| self.tables.get(open.job.reads?)) else {
            return Vec::new();
        };
        let mut files: Vec<&File> = table.files.iter().collect();
        files.sort_unstable_by_key(|file| file.id);
        let moved = |input: InputFile| {
            let FileLocation::Stored { id, holders } = &input.location else { return None };
            let file = files[files.binary_search_by_key(id, |file| file.id).ok()?];
            file.holders().any(|holder| !holders.contains(&holder)).then(|| (*id, file.holders().collect()))
        };
        plan.input.files.iter().filter_map(moved).collect()
    }

    /// Refuses when the tables have used up their share of the smallest worker's memory.
    pub fn check_room(&self, more_files: usize) -> Result<(), Failure> {
        let cap = self.members.smallest_cap();
        let room = WorkerBudget::max_catalog_size(cap);
        if self.tables.footprint(more_files) > room {
            return Err(refusal(format!(
                "the list of tables and their files would outgrow the {room} that a worker of {cap} keeps \
                 for it: drop a table, or give the workers more memory"
            )));
        }
        Ok(())
    }

    /// Refuses a plan that would leave the smallest worker's tasks too little.
    pub fn check_plan(&self, plan: &[u8]) -> Result<(), Failure> {
        let (size, cap) = (ByteCount(plan.len() as u64), self.members.smallest_cap());
        let most = WorkerBudget::max_plan_size(cap);
        if size > most {
            return Err(refusal(format!(
                "the job's plan and list of files take {size}, and a worker of {cap} has room for {most}: \
                 read fewer, larger files"
            )));
        }
        Ok(())
    }

    /// Whether this request has been accepted before. It fails if another request has its id.
    pub fn recognize(&self, id: JobId, fingerprint: Option<&Fingerprint>) -> Result<bool, Failure> {
        match (self.jobs.fingerprint(id), fingerprint) {
            (Some(first), Some(retry)) => {
                first.check_retry(retry, id, self.tables.made_by(id)).map(|()| true)
            }
            (None, None) => Ok(self.jobs.knows(id)),
            _ if self.jobs.knows(id) => {
                Err(Failure::invalid(format!("the id {id} belongs to another request")))
            }
            _ => Ok(false),
        }
    }

    fn accept(
        &mut self,
        mut job: NewJob,
        plan: Instalment,
        changes: &mut Vec<Change>,
    ) -> Result<(), Failure> {
        if self.recognize(job.id, job.fingerprint.as_deref())? {
            return Ok(());
        }
        let expired = || refusal("the job's plan took too long to reach the workers: run it again");
        job.plan = self.jobs.complete(job.id, plan).ok_or_else(expired)?;
        if let Some(version) = job.reads {
            let gone =
                || refusal("the table was dropped or replaced while the job was planned: run it again");
            job.list_files(self.tables.get(version).ok_or_else(gone)?);
        }
        self.check_plan(&job.plan)?;
        let id = job.id;
        self.jobs.accept(job, self.version)?;
        changes.push(Change::JobAccepted(id));
        Ok(())
    }

    /// The first ending of a job is its only one, so nothing is published twice, or after a cancel.
    fn end(&mut self, id: JobId, ending: Ending, changes: &mut Vec<Change>) {
        let result = ending.result.clone().ok().map(|(schema, last)| (schema, self.jobs.complete(id, last)));
        let Some(job) = self.jobs.end(id, &ending) else { return };
        if let Some((schema, files)) = result {
            let files = files.expect("what went ahead of an open job's end is never given up");
            let table = Table::new(id, job.destination.replicas, schema, &files, &self.members);
            self.tables.publish(self.version, job.destination.table, table);
        }
        changes.push(Change::JobEnded(id));
    }

    fn publish(&mut self, id: JobId, name: String, schema: Bytes, last: Instalment) -> Result<(), Failure> {
        let Some(copies) = self.jobs.upload_copies(id) else { return self.jobs.published(id) };
        let files = self.jobs.complete(id, last).ok_or_else(|| refusal("the list of files is incomplete"))?;
        self.check_room(listing::unpack(&files).count())?;
        self.members.check_copies(listing::unpack(&files))?;
        self.jobs.end_upload(id, Ok(()));
        self.tables.publish(self.version, Some(name), Table::new(id, copies, schema, &files, &self.members));
        Ok(())
    }

    fn drop_table(&mut self, id: JobId, name: &str, as_of: Version) -> Reply {
        if !self.jobs.knows(id) {
            if let Err(failure) = self.jobs.check_memory(id, as_of) {
                return Reply::Refused(failure);
            }
            let outcome = if self.tables.drop_name(name) { Ok(()) } else { Err(FailureKind::Invalid) };
            self.jobs.remember_change(id, self.version, outcome);
        }
        if self.jobs.outcome(id) == Some(Ok(())) { Reply::Done } else { Reply::NotFound }
    }
}

pub(crate) fn refusal(message: impl Into<String>) -> Failure {
    Failure::new(FailureKind::Refused, message)
}
