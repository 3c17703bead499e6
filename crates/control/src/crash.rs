//! The last defence against a task that takes its whole worker down.
//!
//! Only a *crash* is evidence against a task: the worker's process got a fatal signal such as SIGABRT or
//! SIGSEGV, or the kernel killed it for lack of memory. Silence, a pause, a partition, a power loss, a lost
//! disk and a plain SIGKILL are not, and never fail a job.
//!
//! 1. A worker keeps a [`CrashNote`] of the tasks that it is running, where its next process will find it.
//! 2. After a crash, the next process reports those tasks to the leader as *suspects*. The leader puts
//!    the report in the log, so the job's [`CrashHistory`] outlives restarts and leaders.
//! 3. A suspect may only have been running beside the task at fault, or on a worker that was serving
//!    that task's requests. So its next attempt is *isolated*: it goes to another worker, and no other job
//!    runs anywhere until it ends.
//! 4. A job fails once one of its tasks has crashed two different workers, at least one of them while
//!    no other job could have been the cause.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use tidewater_model::{JobId, TaskKey, WorkerId};

use crate::protocol::Version;

/// A task that has crashed this many workers fails its job.
const MAX_CRASHED_WORKERS: usize = 2;
/// A job's history takes no new tasks beyond this many entries, and no entries beyond twice as many.
const MAX_SUSPECTS: usize = 256;

/// How a worker's process ended, for the endings that a task can cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CrashCause {
    /// SIGABRT, which is also how a panic and a failed allocation end.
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
    pub accepted: Version,
    pub task: TaskKey,
    /// No other job was running anywhere in the cluster.
    pub ran_alone: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CrashReport {
    /// Identifies the process that crashed, so that a repeated report counts once.
    pub boot: u64,
    pub cause: CrashCause,
    pub suspects: Vec<Suspect>,
}

/// What a worker leaves for its next process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CrashNote {
    pub boot: u64,
    pub running: Vec<Suspect>,
    /// Earlier crashes that are not known to be in the log yet.
    pub unreported: Vec<CrashReport>,
}

/// One crash during one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TaskCrash {
    pub task: TaskKey,
    pub worker: WorkerId,
    pub boot: u64,
    pub cause: CrashCause,
    pub ran_alone: bool,
}

/// The crashes during one open job's tasks, oldest first. It is part of the replicated state.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CrashHistory(Vec<TaskCrash>);

impl CrashHistory {
    pub fn record(&mut self, crash: TaskCrash) {
        let limit = if self.is_suspect(crash.task) { 2 * MAX_SUSPECTS } else { MAX_SUSPECTS };
        let is_repeat = self.of_task(crash.task).any(|known| known.boot == crash.boot);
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

    /// The crashes of a task that must fail the job, if there is one. In a cluster of one worker, two
    /// crashes of that worker are enough.
    ///
    /// Only present members count, because a faulty machine that loses its disk joins again under a new id.
    pub fn conclusive(&self, members: usize, is_member: impl Fn(WorkerId) -> bool) -> Option<Vec<TaskCrash>> {
        self.iter().filter(|crash| crash.ran_alone && is_member(crash.worker)).find_map(|crash| {
            let crashes: Vec<_> =
                self.of_task(crash.task).filter(|it| is_member(it.worker)).copied().collect();
            let workers: BTreeSet<_> = crashes.iter().map(|crash| crash.worker).collect();
            let is_enough =
                crashes.len() >= MAX_CRASHED_WORKERS && workers.len() >= MAX_CRASHED_WORKERS.min(members);
            is_enough.then_some(crashes)
        })
    }

    fn of_task(&self, task: TaskKey) -> impl Iterator<Item = &TaskCrash> {
        self.iter().filter(move |crash| crash.task == task)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::StageId;

    use super::*;

    /// Each crash is its task, its worker, its process, and whether the task ran alone.
    fn is_conclusive(members: usize, crashes: &[(u32, u64, u64, bool)]) -> bool {
        let mut history = CrashHistory::default();
        for &(position, worker, boot, ran_alone) in crashes {
            let task = TaskKey { stage: StageId(0), position };
            let worker = WorkerId(worker);
            history.record(TaskCrash { task, worker, boot, cause: CrashCause::Abort, ran_alone });
        }
        history.conclusive(members, |worker| worker.0 <= members as u64).is_some()
    }

    #[test]
    fn two_workers_and_one_crash_without_other_jobs_are_conclusive() {
        assert!(is_conclusive(5, &[(0, 1, 10, false), (0, 2, 20, true)]));
        assert!(is_conclusive(1, &[(0, 1, 10, true), (0, 1, 11, true)]));
    }

    #[test]
    fn coincidences_are_not_conclusive() {
        assert!(!is_conclusive(5, &[(0, 1, 10, false), (0, 2, 20, false), (0, 3, 30, false)]), "other jobs");
        assert!(!is_conclusive(5, &[(0, 1, 10, true), (0, 1, 11, true), (0, 1, 12, true)]), "one machine");
        assert!(!is_conclusive(5, &[(0, 1, 10, true), (1, 2, 20, true)]), "different tasks");
        assert!(!is_conclusive(5, &[(0, 9, 10, true), (0, 2, 20, true)]), "a worker that was replaced");
        assert!(!is_conclusive(1, &[(0, 1, 10, true), (0, 1, 10, true)]), "a repeated report");
    }
}
