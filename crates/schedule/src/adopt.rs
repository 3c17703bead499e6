//! Starting a schedule, and keeping the work that was sealed under earlier leaders.
//!
//! Task state is not in the log, so a new leader learns it from the workers. Map and reduce tasks are
//! fixed by the plan, and any attempt at one will do. Batches were the old leader's choice, and two old
//! leaders may have chosen differently. So merged runs wait as candidates until the schedule starts.
//! Then a disjoint set of their batches is kept, and everything else is pooled afresh.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_model::{AttemptId, Coverage, Sealed};

use crate::stage::{State, TaskId};
use crate::workers::Who;
use crate::{Schedule, Wish};

/// By stage, part of the level before, and coverage: the runs that were made from each batch.
pub type Candidates = BTreeMap<(usize, u32, Coverage), Vec<Candidate>>;

#[derive(Debug, PartialEq, Eq)]
pub struct Candidate {
    slice: u32,
    pub holder: Who,
    attempt: AttemptId,
    run_bytes: u64,
}

impl Schedule {
    /// Takes sealed work that no running attempt accounts for: a repeat, or an earlier term's.
    pub(crate) fn consider(&mut self, who: Who, sealed: Sealed, now: Duration) {
        let task = self.identify(&sealed);
        if task.is_some_and(|task| self.accepted(task) == Some((who, sealed.attempt))) {
            return;
        }
        let stage = usize::from(sealed.stage.0);
        let worker = &self.workers[who];
        // This leader's own attempts count only while they run: one that was cancelled may be deleted.
        let is_sound = self.age_of(sealed.attempt).is_some_and(|age| age > 0) && !worker.is_out();
        let merge = self.stages.get(stage).filter(|stage| is_sound && stage.is_merge() && !self.started);
        if let Some((width, part)) = merge.and_then(|it| Some((it.width, it.part_named(sealed.ranges)?))) {
            let (slice, run_bytes) = (part % width, sealed.stats.run_bytes.0);
            let run = Candidate { slice, holder: who, attempt: sealed.attempt, run_bytes };
            let runs = self.candidates.entry((stage, part / width, sealed.covers)).or_default();
            if !runs.contains(&run) {
                runs.push(run);
                self.count_traffic(stage, who, &sealed.stats);
            }
        } else if let Some(task) = task.filter(|&task| is_sound && self.state(task) != State::Done) {
            self.accept(task, who, sealed, now);
        } else if !self.is_last(stage) {
            self.wishes.push_back(Wish::Drop(worker.id, sealed.attempt));
        }
    }

    pub(crate) fn age_of(&self, attempt: AttemptId) -> Option<u8> {
        self.term.checked_sub(attempt.term)?.try_into().ok()
    }

    /// The task that this is exactly the work of.
    fn identify(&self, sealed: &Sealed) -> Option<TaskId> {
        let number = usize::from(sealed.stage.0);
        let stage = self.stages.get(number)?;
        let part = stage.part_named(sealed.ranges)?;
        let piece = sealed.covers.iter().next().filter(|&piece| piece < stage.pieces)?;
        let task = match stage.is_map() {
            true => TaskId { stage: number, index: piece },
            false if stage.is_merge() => self.carrier(number, part, piece)?,
            false => TaskId { stage: number, index: part },
        };
        let is_fixed = !stage.is_merge() || stage.batch_of(task.index).is_some_and(|batch| batch.closed);
        (is_fixed && self.covers(task) == sealed.covers).then_some(task)
    }

    /// The task of a stage whose run has a piece in one part, if the piece has been pooled that far.
    fn carrier(&self, stage: usize, part: u32, piece: u32) -> Option<TaskId> {
        let this = &self.stages[stage];
        if !this.is_merge() {
            return this.tasks().contains(&piece).then_some(TaskId { stage, index: piece });
        }
        let input = self.carrier(stage - 1, part / this.width, piece)?;
        let batch = self.stages[stage - 1].reader_of(input.index)?;
        Some(TaskId { stage, index: batch * this.width + part % this.width })
    }

    /// Lays the grid out over the workers that are usable now, and queues what is left to do.
    pub(crate) fn start(&mut self, now: Duration) {
        if self.started || self.outcome.is_some() {
            return;
        }
        self.lay_out(now);
        for (file, holders) in std::mem::take(&mut self.moved_files) {
            self.rehome(file, &holders, now);
        }
        let mut candidates: Vec<_> = std::mem::take(&mut self.candidates).into_iter().collect();
        candidates.sort_by_key(|((stage, _, covers), runs)| {
            (*stage, Reverse(runs.len() * covers.count() as usize))
        });
        for ((stage, part, covers), runs) in candidates {
            self.keep_batch(stage, part, &covers, runs);
        }
        for stage in 0..self.stages.len() - 1 {
            for index in self.stages[stage].tasks() {
                let this = &self.stages[stage];
                if this.state(index) == State::Done && this.reader_of(index).is_none() {
                    self.pass_on(TaskId { stage, index }, this.tally.mean_run_bytes(), now);
                }
            }
        }
        self.started = true;
        (0..self.stages.len()).rev().for_each(|stage| self.queue_needed(stage, now));
        self.deal_splits();
        self.retry_suspects_first(now);
        self.finish_if_complete();
    }

    fn keep_batch(&mut self, stage: usize, part: u32, covers: &Coverage, runs: Vec<Candidate>) {
        let inputs = self.free_inputs(stage, part, covers).filter(|_| !runs.is_empty());
        let batch = inputs.map(|inputs| {
            let crew = self.crew_near(runs[0].holder, stage, part);
            let batch = self.stages[stage].add_batch(part, crew as u32);
            for input in inputs {
                self.stages[input.stage].tried.insert(input.index);
                self.join_batch(input, batch, self.stages[input.stage].tally.mean_run_bytes());
            }
            self.stages[stage].batches[batch as usize].closed = true;
            batch
        });
        for run in runs {
            let task =
                batch.map(|batch| TaskId { stage, index: batch * self.stages[stage].width + run.slice });
            match task.filter(|&task| self.state(task) != State::Done).zip(self.age_of(run.attempt)) {
                Some((task, age)) => {
                    self.mark_done(task, run.holder, run.attempt.serial, age);
                    self.count_task(task, run.run_bytes);
                }
                None => self.wishes.push_back(Wish::Drop(self.workers[run.holder].id, run.attempt)),
            }
        }
    }

    /// The tasks of the stage before that make up exactly this coverage, if none is in a batch yet.
    fn free_inputs(&self, stage: usize, part: u32, covers: &Coverage) -> Option<BTreeSet<TaskId>> {
        let before = &self.stages[stage - 1];
        let inputs: BTreeSet<_> =
            covers.iter().map(|piece| self.carrier(stage - 1, part, piece)).collect::<Option<_>>()?;
        let pieces: u32 = inputs.iter().map(|input| before.pieces_of(input.index)).sum();
        let are_free = inputs.iter().all(|input| before.reader_of(input.index).is_none());
        (are_free && pieces > 0 && pieces == covers.count()).then_some(inputs)
    }

    /// Only a merge can be left out. The rows of every other task must be counted for the receipt.
    fn queue_needed(&mut self, stage: usize, now: Duration) {
        for index in self.stages[stage].tasks() {
            let (task, this) = (TaskId { stage, index }, &self.stages[stage]);
            if this.state(index) == State::Done {
                continue;
            }
            if this.is_merge() && !self.is_needed(task) {
                self.stages[stage].set_state(index, State::Unneeded);
            } else if this.batch_of(index).is_none_or(|batch| batch.closed && batch.missing == 0) {
                self.enqueue(task);
            } else {
                self.stages[stage].set_state(index, State::Blocked);
            }
        }
        (0..self.stages[stage].crews.len()).for_each(|crew| self.wake_crew(stage, crew, now));
    }
}
