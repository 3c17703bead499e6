//! Waiting for absent members, when the job cannot end without them.
//!
//! That is so if they have all the replicas of a split that is needed, or room that the job lacks. Redoing their work meanwhile
//! would gain little, since they mostly return with their runs, and it would crowd the other disks with the work of all. So
//! their tasks stay in the queues, no run is deleted, and no pass begins. The caller decides for how long a member is expected.
//!
//! The holders may be cut off only from the leader, so one of their splits is tried all the same.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::execution::Execution;
use crate::ids::{TaskId, WorkerIdx};

/// Members that went together return within moments of each other, so a wait lasts this long after each return.
const TIME_BETWEEN_RETURNS: Duration = Duration::from_secs(2);
/// Passes would make up for the room, at about the cost of the job so far. So it is awaited for as long as that, and this much more.
/// They also keep half of the time that the job has left.
const MIN_WAIT_FOR_ROOM: Duration = Duration::from_secs(45);
/// Without absent members, the room is that of files which are being deleted, and may be held up. It is awaited for as long as the
/// job has run, within these limits.
const WAIT_FOR_DELETIONS: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(20));

/// Which tasks a waiting job starts, besides its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Each worker runs those that it would if no other were away.
    OwnShares,
    Halted,
}

/// How a job's space compares with its needs.
#[derive(Clone, Copy, Default)]
pub struct Room {
    /// Whether a good part of it is missing for only a while.
    pub is_partly_away: bool,
    /// Whether the job needs that part.
    pub is_short: bool,
    pub has_full_disk: bool,
}

#[derive(Debug, Default)]
pub struct Waiter {
    last_return: Option<Duration>,
    /// The split of absent holders that is being tried.
    trial: Option<TaskId>,
    can_read_from_absent: bool,
    /// This stays after it has passed, for as long as the same room is away.
    room_deadline: Option<Duration>,
}

impl Waiter {
    pub fn set_awaited(&mut self, execution: &mut Execution, awaited: BTreeSet<WorkerIdx>, now: Duration) {
        if execution.awaited.difference(&awaited).any(|&it| execution.workers[it].state().serves_runs()) {
            self.last_return = Some(now);
            execution.hasten_retries(now);
        }
        self.can_read_from_absent &= awaited.is_subset(&execution.awaited) && !awaited.is_empty();
        execution.set_awaited(awaited);
    }

    pub fn task_accepted(&mut self, execution: &Execution, task: TaskId) {
        if self.trial.take_if(|trial| *trial == task).is_some() {
            self.can_read_from_absent = execution.lacks_holders(task);
        }
    }

    /// Returns how the job is to wait from now on, if at all. It has run for `age`, and has `time_left` until its bound.
    pub fn review(
        &mut self,
        execution: &mut Execution,
        room: Room,
        (age, time_left): (Duration, Duration),
        now: Duration,
    ) -> Option<Wait> {
        if !room.is_partly_away {
            self.room_deadline = None;
        } else if room.is_short {
            self.room_deadline.get_or_insert(now + (age + MIN_WAIT_FOR_ROOM).min(time_left / 2));
        }
        if let Some(deadline) = self.room_deadline.as_mut().filter(|_| execution.awaited.is_empty()) {
            *deadline = (*deadline).min(now + age.clamp(WAIT_FOR_DELETIONS.0, WAIT_FOR_DELETIONS.1));
        }
        let lacks_input = self.try_unreadable_split(execution, now);
        if self.room_deadline.is_some_and(|deadline| now < deadline) || (lacks_input && room.has_full_disk) {
            return Some(Wait::Halted);
        }
        let are_more_returning = !execution.awaited.is_empty()
            && self.last_return.is_some_and(|at| now < at + TIME_BETWEEN_RETURNS);
        if lacks_input { Some(Wait::OwnShares) } else { execution.wait.filter(|_| are_more_returning) }
    }

    /// Returns whether a needed split has only absent holders, and makes sure that one such split is being tried.
    fn try_unreadable_split(&mut self, execution: &mut Execution, now: Duration) -> bool {
        if execution.awaited.is_empty() || self.can_read_from_absent {
            self.trial = None;
            return false;
        }
        let graph = &execution.graph;
        let is_open = |&task: &TaskId| graph.state(task).is_runnable() && execution.lacks_holders(task);
        self.trial = self.trial.filter(is_open);
        if self.trial.is_none() {
            let maps = (0..graph.stage_count()).filter(|&stage| graph[stage].is_map());
            let mut groups =
                maps.flat_map(|stage| (0..graph[stage].groups.len()).map(move |group| (stage, group)));
            let found = groups.find(|&(stage, group)| {
                let group = &graph[stage].groups[group];
                group.ready() > 0 && execution.is_away(group)
            });
            self.trial = found.and_then(|(stage, group)| execution.pop_any(stage, group));
            self.trial.inspect(|&task| execution.hold(task, now));
        }
        self.trial.is_some()
    }
}
