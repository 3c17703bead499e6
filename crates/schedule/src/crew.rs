//! The workers that are near a set of tasks, and the queues in which those tasks wait.
//!
//! | Stage  | A crew is                                     | A task waits                 |
//! |--------|-----------------------------------------------|------------------------------|
//! | map    | the holders of some files                     | with one of them             |
//! | merge  | a row of the grid                             | with the member for its part |
//! | reduce | a column: the holders of a part's merged runs | for whoever asks first       |
//!
//! Queues are never searched. A task that stops being ready stays in its queue, and is skipped when
//! it comes to the front. Every ready task is in at least one queue of its crew.

use crate::compact::Queue;
use crate::stage::{Stage, State};
use crate::workers::Who;

#[derive(Debug, Default)]
pub struct Crew {
    /// The part of the level before that its batches read.
    pub part: u32,
    pub members: Vec<Seat>,
    /// In a merge level, for each task of a batch: the member that it goes to, and the crew of the
    /// next stage that reads it.
    pub owners: Vec<u32>,
    pub onward: Vec<u32>,
    /// The batch that takes newly accepted runs.
    pub pool: Option<u32>,
    /// Lost work, which other tasks are waiting for.
    pub urgent: Queue,
    /// Tasks that belong to no member in particular.
    pub shared: Queue,
    pub ready: u32,
    pub running: u32,
    /// The slots of its usable members, and of the outsiders who have been asked to help.
    pub slots: u32,
    pub guest_slots: u32,
}

#[derive(Debug)]
pub struct Seat {
    pub worker: Who,
    pub queue: Queue,
}

/// Where a worker sits in one crew.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub stage: u8,
    pub crew: u32,
    pub seat: u32,
}

#[derive(Clone, Copy, Debug)]
pub enum Line {
    Urgent,
    Seat(u32),
    Shared,
}

impl Crew {
    pub fn workers(&self) -> impl Iterator<Item = Who> + '_ {
        self.members.iter().map(|seat| seat.worker)
    }

    pub fn line(&mut self, line: Line) -> &mut Queue {
        match line {
            Line::Urgent => &mut self.urgent,
            Line::Seat(seat) => &mut self.members[seat as usize].queue,
            Line::Shared => &mut self.shared,
        }
    }

    /// How many more tasks each of its slots has to run.
    pub fn rounds(&self) -> f64 {
        f64::from(self.ready) / f64::from(self.slots + self.guest_slots).max(0.5)
    }

    /// The seat with the longest queue, of those that `allowed` admits.
    pub fn fullest(&self, allowed: impl Fn(&Seat) -> bool) -> Option<u32> {
        let seats = (0..).zip(&self.members).filter(|(_, seat)| seat.queue.len() > 0 && allowed(seat));
        seats.max_by_key(|(_, seat)| seat.queue.len()).map(|(at, _)| at)
    }
}

impl Stage {
    pub fn pop(&mut self, crew: usize, line: Line) -> Option<u32> {
        let mut queue = std::mem::take(self.crews[crew].line(line));
        let task = queue.pop(|task| self.state(task) == State::Ready && self.crew_of(task) == crew);
        *self.crews[crew].line(line) = queue;
        task
    }

    /// A ready task from any of a crew's queues.
    pub fn pop_any(&mut self, crew: usize) -> Option<u32> {
        let mut task = self.pop(crew, Line::Urgent).or_else(|| self.pop(crew, Line::Shared));
        while task.is_none() {
            task = self.pop(crew, Line::Seat(self.crews[crew].fullest(|_| true)?));
        }
        task
    }
}
