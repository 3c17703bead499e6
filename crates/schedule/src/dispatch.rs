//! Choosing a worker's next task.
//!
//! In order: an errand meant for it; lost work, earliest stage first, since others wait for it; its
//! own merges, so that merging keeps up; its own map and reduce tasks; a merge from a member of its
//! row who has fallen behind; and the work of a crew that it has been asked to help.

use std::time::Duration;

use tidewater_model::{AttemptId, Source, StageId, Task};

use crate::attempts::Attempt;
use crate::compact::Bits;
use crate::crew::{Line, Place, Seat};
use crate::stage::{State, TaskId};
use crate::workers::Who;
use crate::{Schedule, Wish};

/// A task is queued behind a running one only while each slot has this many more to run. A worker of
/// half the speed then ends both before the others run out.
const ROUNDS_TO_QUEUE: f64 = 4.0;
/// A stolen merge can add a pair for every worker of a column. More pairs than these are paid only to
/// relieve a member with this many merges waiting.
const FEW_PAIRS: u32 = 8;
const FAR_BEHIND: u32 = 2;

impl Schedule {
    pub(crate) fn choose(&mut self, who: Who, queued: bool, now: Duration) -> Option<TaskId> {
        loop {
            let task = self.take_next(who, queued, now)?;
            if !self.defer_if_risky(task, who, now) {
                return Some(task);
            }
        }
    }

    fn take_next(&mut self, who: Who, queued: bool, now: Duration) -> Option<TaskId> {
        let stages = self.stages.len() - usize::from(!self.can_save());
        if !self.crashes.allows_new_tasks() {
            return if queued { None } else { self.take_errand(who) };
        }
        if queued {
            return if self.is_wanted_soon(who) { None } else { self.take_own(who, stages, true) };
        }
        self.take_errand(who)
            .or_else(|| (0..stages).find_map(|stage| self.take_urgent(who, stage)))
            .or_else(|| self.take_own(who, stages, false))
            .or_else(|| (0..stages).find_map(|stage| self.steal_merge(who, stage, now)))
            .or_else(|| self.take_as_guest(who, now))
    }

    fn take_errand(&mut self, who: Who) -> Option<TaskId> {
        while let Some(errand) = self.workers[who].errands.pop_front() {
            let expected = if errand.backup { State::Running } else { State::Held };
            if self.state(errand.task) == expected && !self.attempts.contains_key(&(errand.task, who)) {
                return Some(errand.task);
            }
        }
        None
    }

    fn take_urgent(&mut self, who: Who, stage: usize) -> Option<TaskId> {
        let this = &mut self.stages[stage];
        let mut places = self.workers[who].places_in(stage);
        places
            .find_map(|place| this.pop(place.crew as usize, Line::Urgent))
            .map(|index| TaskId { stage, index })
    }

    /// Whether there is work that goes only to a free slot, which a worker with a queue never has.
    fn is_wanted_soon(&self, who: Who) -> bool {
        let has_such = |place: &Place| {
            let stage = &self.stages[usize::from(place.stage)];
            let crew = &stage.crews[place.crew as usize];
            crew.urgent.len() > 0 || (stage.is_merge() && crew.shared.len() > 0)
        };
        !self.workers[who].errands.is_empty() || self.workers[who].places.iter().any(has_such)
    }

    fn take_own(&mut self, who: Who, stages: usize, queued: bool) -> Option<TaskId> {
        let merge = (0..stages).find_map(|stage| self.take_merge(who, stage));
        merge.or_else(|| (0..stages).find_map(|stage| self.take_map_or_reduce(who, stage, queued)))
    }

    fn take_merge(&mut self, who: Who, stage: usize) -> Option<TaskId> {
        let this = self.stages.get_mut(stage).filter(|this| this.is_merge())?;
        let index = self.workers[who].places_in(stage).find_map(|Place { crew, seat, .. }| {
            this.pop(crew as usize, Line::Seat(seat)).or_else(|| this.pop(crew as usize, Line::Shared))
        })?;
        Some(TaskId { stage, index })
    }

    /// Working on the longest backlog, all along, shifts work from slow crews to fast ones.
    fn take_map_or_reduce(&mut self, who: Who, stage: usize, queued: bool) -> Option<TaskId> {
        let this = self.stages.get(stage).filter(|this| !this.is_merge())?;
        let rounds = |place: &Place| this.crews[place.crew as usize].rounds();
        let place = self.workers[who].places_in(stage).max_by(|a, b| rounds(a).total_cmp(&rounds(b)))?;
        let is_welcome = match queued {
            true => self.backlog(who, stage) >= ROUNDS_TO_QUEUE,
            false => !self.has_its_share(who, place),
        };
        if !is_welcome
            || self.has_received_enough(who, place)
            || self.must_ease_off(stage, place.crew as usize)
        {
            return None;
        }
        self.take_from(place).map(|index| TaskId { stage, index })
    }

    /// A member with nothing of its own left takes the far half of the longest queue.
    fn take_from(&mut self, place: Place) -> Option<u32> {
        let (stage, crew) = (&mut self.stages[usize::from(place.stage)], place.crew as usize);
        while stage.crews[crew].ready > 0 {
            let lines = [Line::Seat(place.seat), Line::Shared, Line::Urgent];
            if let Some(task) = lines.into_iter().find_map(|line| stage.pop(crew, line)) {
                return Some(task);
            }
            let crew = &mut stage.crews[crew];
            let victim = crew.line(Line::Seat(crew.fullest(|_| true)?));
            *crew.line(Line::Seat(place.seat)) = victim.split_off(victim.len().div_ceil(2));
        }
        None
    }

    /// How many more tasks of a stage each of a worker's slots can expect to run.
    pub(crate) fn backlog(&self, who: Who, stage: usize) -> f64 {
        let crews = &self.stages[stage].crews;
        self.workers[who].places_in(stage).map(|place| crews[place.crew as usize].rounds()).sum()
    }

    /// With fewer ranges than slots, the first worker to ask must not fill all of its own.
    fn has_its_share(&self, who: Who, place: Place) -> bool {
        let (worker, stage) = (&self.workers[who], usize::from(place.stage));
        let crew = &self.stages[stage].crews[place.crew as usize];
        let running = worker.attempts.iter().filter(|(_, task)| task.stage == stage).count() as u64;
        let share = u64::from(crew.ready + crew.running) * u64::from(worker.slots);
        stage > 0 && running >= share.div_ceil(u64::from(crew.slots.max(1))).max(1)
    }

    fn steal_merge(&mut self, who: Who, stage: usize, now: Duration) -> Option<TaskId> {
        let this = &self.stages[stage];
        let has_work = |place: &Place| this.is_merge() && this.crews[place.crew as usize].ready > 0;
        let places: Vec<_> = self.workers[who].places_in(stage).filter(has_work).collect();
        places.into_iter().find_map(|place| {
            let crew = place.crew as usize;
            let victim = self.find_victim(who, stage, crew, now)?;
            self.stages[stage].pop(crew, Line::Seat(victim)).map(|index| TaskId { stage, index })
        })
    }

    /// A member of the row who is absent, or else the one furthest behind, if the pairs can be afforded.
    fn find_victim(&mut self, thief: Who, stage: usize, row: usize, now: Duration) -> Option<u32> {
        let (crew, patience) = (&self.stages[stage].crews[row], self.patience());
        if let Some(absent) = crew.fullest(|seat| self.workers[seat.worker].is_absent(now, patience)) {
            return Some(absent);
        }
        // One who has only just been woken is about to ask for itself.
        let victim = crew.fullest(|seat: &Seat| {
            let worker = &self.workers[seat.worker];
            !worker.attempts.is_empty() || now > worker.seen_at
        })?;
        let slice = crew.owners.iter().position(|&owner| owner == victim)?;
        let row: Bits = crew.workers().map(u32::from).collect();
        let readers = &self.stages[stage + 1].crews[crew.onward[slice] as usize];
        let itself = Bits::from_iter([thief.into()]);
        let planned = &mut self.budget.planned;
        let onward: u32 = readers.workers().map(|reader| planned.cost(reader, &itself)).sum();
        let pairs = onward + planned.cost(thief, &row);
        let is_worth_it = pairs <= FEW_PAIRS || crew.members[victim as usize].queue.len() >= FAR_BEHIND;
        (is_worth_it && self.budget.affords(pairs, self.has_had_a_loss())).then_some(victim)
    }

    pub(crate) fn begin(&mut self, task: TaskId, who: Who, queued: bool, now: Duration) -> Task {
        self.next_serial += 1;
        let attempt = AttemptId { term: self.term, serial: self.next_serial };
        let copies = if self.is_last(task.stage) { self.choose_copies(who, task) } else { Vec::new() };
        let sources = self.sources(task, who);
        self.count_start(task, now);
        let stage = &mut self.stages[task.stage];
        stage.set_state(task.index, State::Running);
        let crew = stage.crew_of(task.index);
        stage.crews[crew].running += 1;
        let ranges = stage.ranges_of(task.index);
        self.attempts.insert((task, who), Attempt::new(attempt, crew, copies.clone(), queued, now));
        self.workers[who].attempts.push((attempt, task));
        let stage = StageId(task.stage as u8);
        Task { job: self.job, attempt, stage, ranges, covers: self.covers(task), sources, copies }
    }

    /// Each reader starts with the holder after itself, so that they do not all ask the same one first.
    fn sources(&mut self, task: TaskId, reader: Who) -> Vec<Source> {
        let run = |input| self.accepted(input).expect("a ready task's inputs are done");
        let mut runs: Vec<_> = self.inputs(task).map(run).collect();
        runs.sort_unstable_by_key(|&(holder, run)| (holder.wrapping_sub(reader + 1), run));
        let by_holder = || runs.chunk_by(|a, b| a.0 == b.0);
        let holders: Bits = by_holder().map(|runs| runs[0].0.into()).collect();
        self.link(task, reader, &holders);
        let source = |runs: &[(Who, AttemptId)]| Source {
            holder: self.workers[runs[0].0].id,
            runs: runs.iter().map(|&(_, run)| run).collect(),
        };
        by_holder().map(source).collect()
    }

    /// Notes the pairs that a task uses, and for a merge those that will be needed to read its run.
    fn link(&mut self, task: TaskId, reader: Who, holders: &Bits) {
        self.connections.link(reader, holders);
        self.budget.planned.link(reader, holders);
        let stage = &self.stages[task.stage];
        let crew = &stage.crews[stage.crew_of(task.index)];
        let slice = (task.index % stage.width) as usize;
        let owner = crew.owners.get(slice).map(|&seat| crew.members.get(seat as usize).map(|it| it.worker));
        if owner.is_some_and(|owner| owner != Some(reader)) {
            let itself = Bits::from_iter([reader.into()]);
            for next in self.stages[task.stage + 1].crews[crew.onward[slice] as usize].workers() {
                self.budget.planned.link(next, &itself);
            }
        }
    }

    pub(crate) fn wake_crew(&mut self, stage: usize, crew: usize, now: Duration) {
        if self.stages[stage].crews[crew].ready > 0 {
            for seat in 0..self.stages[stage].crews[crew].members.len() {
                self.wake(self.stages[stage].crews[crew].members[seat].worker, now);
            }
        }
    }

    pub(crate) fn wake(&mut self, who: Who, now: Duration) {
        let worker = &mut self.workers[who];
        if worker.idle && worker.is_usable() && !worker.record.is_resting(now) {
            (worker.idle, worker.seen_at) = (false, now);
            self.wishes.push_back(Wish::Wake(worker.id));
        }
    }
}
