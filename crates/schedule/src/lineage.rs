//! What is made from what: pooling accepted runs into batches, and making lost runs again.
//!
//! Need flows backwards from the result. A task is needed while the batch that reads it has a task
//! that is needed and not done. So a lost run is made again only if something still has to read it, or
//! at the moment when a later loss makes that so. Accepted runs are kept until the job ends, because
//! nothing made from them is safe before the result is.

use std::time::Duration;

use tidewater_model::{self as model, AttemptId, Coverage};

use crate::Schedule;
use crate::crew::Line;
use crate::stage::{Slot, State, TaskId};
use crate::workers::Who;

impl Schedule {
    pub(crate) fn state(&self, task: TaskId) -> State {
        self.stages[task.stage].state(task.index)
    }

    pub(crate) fn is_last(&self, stage: usize) -> bool {
        stage + 1 == self.stages.len()
    }

    /// The accepted attempt at a task and its holder, unless it has been lost.
    pub(crate) fn accepted(&self, task: TaskId) -> Option<(Who, AttemptId)> {
        let slot = self.stages[task.stage].slots[task.index as usize];
        let attempt = AttemptId { term: self.term - u32::from(slot.age), serial: slot.serial };
        (slot.state == State::Done).then_some((slot.holder, attempt))
    }

    /// The tasks whose runs a task reads.
    pub(crate) fn inputs(&self, task: TaskId) -> impl Iterator<Item = TaskId> + '_ {
        let inputs = self.stages[task.stage].batch_of(task.index).map_or(&[][..], |batch| &batch.inputs);
        inputs.iter().map(move |&index| TaskId { stage: task.stage - 1, index })
    }

    pub(crate) fn covers(&self, task: TaskId) -> Coverage {
        let stage = &self.stages[task.stage];
        match stage.kind {
            model::Stage::Map => Coverage::one(task.index),
            model::Stage::Reduce { .. } => Coverage::all(stage.pieces),
            model::Stage::Merge { .. } => {
                let of_input = |input: TaskId| match self.stages[input.stage].is_merge() {
                    true => self.covers(input),
                    false => Coverage::one(input.index),
                };
                let sets: Vec<_> = self.inputs(task).map(of_input).collect();
                Coverage::disjoint_union(&sets).expect("a task joins one batch")
            }
        }
    }

    /// Makes this attempt the one that counts. `age` is how many terms old it is.
    pub(crate) fn mark_done(&mut self, task: TaskId, holder: Who, serial: u32, age: u8) {
        self.workers[holder].runs += u32::from(!self.is_last(task.stage));
        let stage = &mut self.stages[task.stage];
        stage.set_state(task.index, State::Done);
        stage.slots[task.index as usize] = Slot { serial, age, holder, state: State::Done };
        stage.tried.insert(task.index);
    }

    /// Lets the next stage use the run of a task that has just been accepted.
    pub(crate) fn pass_on(&mut self, task: TaskId, run_bytes: u64, now: Duration) {
        if self.is_last(task.stage) {
            return;
        }
        let Some(number) = self.stages[task.stage].reader_of(task.index) else {
            return self.pool(task, run_bytes, now);
        };
        let batch = &mut self.stages[task.stage + 1].batches[number as usize];
        batch.missing -= 1;
        self.release_batch(task.stage + 1, number, now);
    }

    fn pool(&mut self, task: TaskId, run_bytes: u64, now: Duration) {
        let (next, crew) = (task.stage + 1, self.reading_crew(task));
        let stage = &mut self.stages[next];
        let part = stage.crews[crew].part;
        let number = stage.crews[crew].pool.unwrap_or_else(|| stage.add_batch(part, crew as u32));
        stage.crews[crew].pool = Some(number);
        self.join_batch(task, number, run_bytes);
        let stage = &self.stages[next];
        if stage.pooled[part as usize] == stage.pieces {
            let rows: Vec<_> = (0..stage.crews.len()).filter(|&row| stage.crews[row].part == part).collect();
            rows.into_iter().for_each(|row| self.close_pool(next, row, now));
        } else if stage.batches[number as usize].pieces >= stage.batch_pieces || self.has_run_dry(next, crew)
        {
            self.close_pool(next, crew, now);
        }
    }

    /// A piece is pooled in its holder's row. A merged run follows the grid, wherever it was made.
    fn reading_crew(&self, task: TaskId) -> usize {
        let stage = &self.stages[task.stage];
        if stage.is_merge() {
            let crew = &stage.crews[stage.crew_of(task.index)];
            return crew.onward[(task.index % stage.width) as usize] as usize;
        }
        self.crew_near(stage.slots[task.index as usize].holder, task.stage + 1, 0)
    }

    /// A worker's own crew for one part of the level before, or else any crew for that part.
    pub(crate) fn crew_near(&self, who: Who, stage: usize, part: u32) -> usize {
        let crews = &self.stages[stage].crews;
        let mut own = self.workers[who].places_in(stage).map(|place| place.crew as usize);
        own.find(|&crew| crews[crew].part == part).unwrap_or_else(|| {
            let first = crews.partition_point(|crew| crew.part < part);
            first + usize::from(who) % (crews.partition_point(|crew| crew.part <= part) - first)
        })
    }

    pub(crate) fn join_batch(&mut self, task: TaskId, number: u32, run_bytes: u64) {
        let before = &mut self.stages[task.stage];
        before.set_reader(task.index, number);
        let (pieces, is_done) = (before.pieces_of(task.index), before.state(task.index) == State::Done);
        let stage = &mut self.stages[task.stage + 1];
        let batch = &mut stage.batches[number as usize];
        batch.inputs.push(task.index);
        batch.pieces += pieces;
        batch.bytes = batch.bytes.saturating_add(run_bytes);
        batch.missing += u32::from(!is_done);
        stage.pooled[batch.part as usize] += pieces;
    }

    /// Whether no member of a first-level row is making a piece, or has one left to make.
    fn has_run_dry(&self, stage: usize, row: usize) -> bool {
        let (before, this) = (&self.stages[stage - 1], &self.stages[stage]);
        let has_more = |crew: u32| match before.batches.get(crew as usize) {
            Some(column) => column.wanted > before.crews[crew as usize].running,
            None => before.crews[crew as usize].ready > 0,
        };
        let is_making = |who: Who| {
            let worker = &self.workers[who];
            worker.attempts.iter().any(|(_, task)| task.stage == stage - 1)
                || (worker.is_usable() && worker.places_in(stage - 1).any(|place| has_more(place.crew)))
        };
        self.started && this.is_merge() && !before.is_merge() && !this.crews[row].workers().any(is_making)
    }

    /// A row can also run dry when its members' last pieces are taken by others.
    pub(crate) fn close_dry_pools(&mut self, now: Duration) {
        for stage in 1..self.stages.len() {
            for row in 0..self.stages[stage].crews.len() {
                if self.stages[stage].crews[row].pool.is_some() && self.has_run_dry(stage, row) {
                    self.close_pool(stage, row, now);
                }
            }
        }
    }

    fn close_pool(&mut self, stage: usize, crew: usize, now: Duration) {
        let Some(number) = self.stages[stage].crews[crew].pool.take() else { return };
        let batch = &mut self.stages[stage].batches[number as usize];
        batch.closed = true;
        batch.inputs.shrink_to_fit();
        self.release_batch(stage, number, now);
    }

    /// Queues a batch's blocked tasks, if it has all that they read.
    fn release_batch(&mut self, stage: usize, number: u32, now: Duration) {
        let batch = &self.stages[stage].batches[number as usize];
        if self.started && batch.closed && batch.missing == 0 && batch.wanted > 0 {
            let crew = batch.crew as usize;
            for index in self.stages[stage].tasks_of(number) {
                if self.stages[stage].state(index) == State::Blocked {
                    self.enqueue(TaskId { stage, index });
                }
            }
            self.wake_crew(stage, crew, now);
        }
    }

    /// The caller wakes the crew.
    pub(crate) fn enqueue(&mut self, task: TaskId) {
        let stage = &mut self.stages[task.stage];
        stage.set_state(task.index, State::Ready);
        let (is_redo, slice) = (stage.counted.contains(task.index), task.index % stage.width);
        let crew = stage.crew_of(task.index);
        let (crew, width) = (&mut stage.crews[crew], stage.width);
        if task.stage == 1 && tidewater_model::trying("push") {
            let mut seats: Vec<_> = (0..crew.members.len()).collect();
            seats.sort_by_key(|&seat| self.workers[crew.members[seat].worker].id);
            let owner = seats[slice as usize * seats.len() / width as usize];
            return crew.line(Line::Seat(owner as u32)).push(task.index);
        }
        let is_there = |&seat: &u32| {
            crew.members.get(seat as usize).is_some_and(|seat| self.workers[seat.worker].is_usable())
        };
        let line = match crew.owners.get(slice as usize).copied().filter(is_there) {
            _ if is_redo => Line::Urgent,
            Some(seat) => Line::Seat(seat),
            None => Line::Shared,
        };
        crew.line(line).push(task.index);
    }

    pub(crate) fn requeue(&mut self, task: TaskId, now: Duration) {
        self.enqueue(task);
        self.wake_crew(task.stage, self.stages[task.stage].crew_of(task.index), now);
    }

    pub(crate) fn is_needed(&self, task: TaskId) -> bool {
        let reader = self.stages[task.stage].reader_of(task.index);
        reader.is_none_or(|batch| self.stages[task.stage + 1].batches[batch as usize].wanted > 0)
    }

    /// Forgets a task's accepted work, stops its readers, and has it made again if it is needed.
    pub(crate) fn lose(&mut self, task: TaskId, now: Duration) {
        let Some((holder, _)) = self.accepted(task) else { return };
        self.workers[holder].runs -= u32::from(!self.is_last(task.stage));
        self.stages[task.stage].set_state(task.index, State::Unneeded);
        if let Some(number) = self.stages[task.stage].reader_of(task.index) {
            let stage = task.stage + 1;
            let batch = &mut self.stages[stage].batches[number as usize];
            batch.missing += 1;
            if batch.missing == 1 && batch.wanted > 0 {
                self.stages[stage]
                    .tasks_of(number)
                    .for_each(|index| self.block(TaskId { stage, index }, now));
            }
        }
        if self.is_needed(task) {
            self.want(task, now);
        }
    }

    fn block(&mut self, task: TaskId, now: Duration) {
        if matches!(self.state(task), State::Ready | State::Held | State::Running) {
            self.cancel_all(task, now);
            self.stages[task.stage].set_state(task.index, State::Blocked);
        }
    }

    fn want(&mut self, task: TaskId, now: Duration) {
        let stage = &mut self.stages[task.stage];
        stage.set_state(task.index, State::Blocked);
        match stage.batch_of(task.index) {
            // Had the batch been wanted before, its inputs would have been too.
            Some(batch) if batch.missing > 0 && batch.wanted == 1 => {
                let lost: Vec<_> =
                    self.inputs(task).filter(|&run| self.state(run) == State::Unneeded).collect();
                lost.into_iter().for_each(|input| self.want(input, now));
            }
            Some(batch) if batch.missing > 0 || !batch.closed => {}
            _ if self.started => self.requeue(task, now),
            _ => {}
        }
    }
}
