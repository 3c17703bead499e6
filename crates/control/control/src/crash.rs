//! Evidence that a task crashes its whole worker. The scheduler decides when such evidence fails a job.
//!
//! Only a *crash* is evidence: the worker's process got a fatal signal such as SIGABRT or SIGSEGV, or the
//! kernel killed it for lack of memory. Silence, a pause, a partition, a power loss, a lost disk and a plain
//! SIGKILL are not evidence, and never fail a job.
//!
//! 1. A worker writes a [`CrashNote`] that lists its running tasks, where its next process will find it.
//! 2. After a crash, the supervisor restarts the worker, which reports those tasks as *suspects*. The leader
//!    puts the report in the log, so the job's [`CrashHistory`] survives restarts and changes of leader.
//! 3. A crash is *conclusive* if no other job can have caused it. To make the next crash conclusive, a worker
//!    runs no other job's tasks beside a suspect. Other workers are not affected.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidewater_types::{JobId, TaskKey, WorkerId};

use crate::catalog::Catalog;
use crate::protocol::CatalogVersion;

/// A job's history accepts no new suspects beyond this many entries, and no entries at all beyond twice as
/// many.
const MAX_SUSPECTS: usize = 256;

/// The ways in which a task can end a worker's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CrashCause {
    /// SIGABRT. A panic and a failed allocation also end this way.
    Abort,
    /// Another fatal signal, such as SIGSEGV, by its number.
    Signal(i32),
    OutOfMemory,
}

impl fmt::Display for CrashCause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Abort => write!(f, "panicked or aborted"),
            Self::Signal(number) => write!(f, "got fatal signal {number}"),
            Self::OutOfMemory => write!(f, "was killed for lack of memory"),
        }
    }
}

/// A task that a worker is running, or was running when it crashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Suspect {
    pub job: JobId,
    pub accepted: CatalogVersion,
    pub task: TaskKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CrashReport {
    /// Identifies the process that crashed, so that a repeated report counts once.
    pub incarnation: u64,
    pub cause: CrashCause,
    pub suspects: Vec<Suspect>,
    pub is_conclusive: bool,
}

impl CrashReport {
    /// Whether each suspect's job has either ended or has this crash in its history.
    pub fn is_logged(&self, catalog: &Catalog) -> bool {
        self.suspects.iter().all(|suspect| {
            let open = catalog.jobs.open(suspect.job).filter(|open| open.accepted == suspect.accepted);
            catalog.version >= suspect.accepted
                && open
                    .is_none_or(|open| open.crashes.iter().any(|crash| crash.incarnation == self.incarnation))
        })
    }
}

/// The record that a worker leaves for its next process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CrashNote {
    pub incarnation: u64,
    pub running: Vec<Suspect>,
    /// Whether the cluster has several jobs that are open or have only just failed, any of which may send this worker requests.
    pub has_several_jobs: bool,
    /// Earlier crashes that are not known to be in the log yet.
    pub unreported: Vec<CrashReport>,
}

/// One crash during one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TaskCrash {
    pub task: TaskKey,
    pub worker: WorkerId,
    pub incarnation: u64,
    pub cause: CrashCause,
    pub is_conclusive: bool,
}

/// The crashes during one open job's tasks, oldest first. It is part of the replicated state.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CrashHistory(Vec<TaskCrash>);

impl CrashHistory {
    pub fn record(&mut self, crash: TaskCrash) {
        let limit = if self.is_suspect(crash.task) { 2 * MAX_SUSPECTS } else { MAX_SUSPECTS };
        let is_repeat = self.of_task(crash.task).any(|known| known.incarnation == crash.incarnation);
        if !is_repeat && self.0.len() < limit {
            self.0.push(crash);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &TaskCrash> {
        self.0.iter()
    }

    pub fn is_suspect(&self, task: TaskKey) -> bool {
        self.of_task(task).next().is_some()
    }

    fn of_task(&self, task: TaskKey) -> impl Iterator<Item = &TaskCrash> {
        self.iter().filter(move |crash| crash.task == task)
    }
}
