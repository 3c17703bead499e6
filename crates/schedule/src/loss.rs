//! Doing without a worker that is silent or lost.
//!
//! Its attempts are cancelled, and `lineage` is told of each run that it held. Recovery starts before the
//! loss is certain.
//!
//! A *suspect* is treated as lost: its attempts and those that read from it are cancelled, and its runs
//! are made again. But it is not told to drop them, and its copies of the result still count. If it
//! turns out to be alive, every run that has not been remade by then is taken back. So a mistake costs
//! the attempts that were cancelled, and a job makes it at most once for each worker.

use std::time::Duration;

use tidewater_model::{AttemptId, WorkerId};

use crate::stage::{State, TaskId};
use crate::workers::{Standing, Who, Worker};
use crate::{Schedule, Wish};

#[derive(Debug, Default)]
pub enum Suspicion {
    #[default]
    Never,
    /// With the runs that it held.
    Now(Vec<(TaskId, AttemptId)>),
    Over,
}

impl Suspicion {
    pub fn stands(&self) -> bool {
        matches!(self, Self::Now(_))
    }

    /// Gives the runs that were set aside, if it stood.
    pub fn end(&mut self) -> Option<Vec<(TaskId, AttemptId)>> {
        let Self::Now(runs) = self else { return None };
        let runs = std::mem::take(runs);
        *self = Self::Over;
        Some(runs)
    }
}

impl Schedule {
    /// A worker has fallen silent. Follow this with [`Schedule::worker_lost`] or
    /// [`Schedule::worker_cleared`]. Repeats are safe.
    pub fn worker_suspected(&mut self, worker: WorkerId, now: Duration) {
        let Some(who) = self.heed(worker).filter(|_| self.started) else { return };
        let is_new = matches!(self.workers[who].suspicion, Suspicion::Never);
        if is_new && !self.workers[who].is_out() && self.workers.usable().any(|other| other != who) {
            self.change(who, now, |worker| worker.suspicion = Suspicion::Now(Vec::new()));
            self.workers[who].suspicion = Suspicion::Now(self.do_without(who, now));
            self.suspects.push(worker);
        }
    }

    /// A suspect has been heard from, and has not restarted.
    pub fn worker_cleared(&mut self, worker: WorkerId, now: Duration) {
        let Some(who) = self.heed(worker).filter(|&who| self.workers[who].suspicion.stands()) else { return };
        self.worker_returned(who, now);
        let mut runs = None;
        self.change(who, now, |worker| runs = worker.suspicion.end());
        self.suspects.retain(|&suspect| suspect != worker);
        for (task, run) in runs.into_iter().flatten() {
            match self.age_of(run).filter(|_| self.state(task) != State::Done) {
                Some(age) => {
                    self.cancel_all(task, now);
                    self.mark_done(task, who, run.serial, age);
                    // It is in a batch already, so its size is not asked for.
                    self.pass_on(task, 0, now);
                }
                None => self.wishes.push_back(Wish::Drop(worker, run)),
            }
        }
    }

    /// A worker is dead or has restarted: its attempts, its runs and its copies of the result are gone.
    pub fn worker_lost(&mut self, worker: WorkerId, now: Duration) {
        if let Some(who) = self.heed(worker).filter(|&who| self.workers[who].standing != Standing::Down) {
            self.change(who, now, |worker| (worker.standing, worker.benched_until) = (Standing::Down, None));
            self.write_off(who, now);
            self.forget_failures_of_lost_worker(who);
            self.check_copies(now);
        }
    }

    /// Gives up a worker's attempts and runs for good.
    pub(crate) fn write_off(&mut self, who: Who, now: Duration) {
        let id = self.workers[who].id;
        let mut runs = self.do_without(who, now);
        runs.extend(self.workers[who].suspicion.end().into_iter().flatten());
        self.suspects.retain(|&suspect| suspect != id);
        if self.workers[who].standing != Standing::Down {
            self.wishes.extend(runs.into_iter().map(|(_, run)| Wish::Drop(id, run)));
        }
        self.candidates.values_mut().for_each(|runs| runs.retain(|run| run.holder != who));
        self.excuse(who);
        if self.started && !self.lost.contains(&id) {
            self.lost.push(id);
        }
    }

    /// Has all that depends on a worker done again, and gives the runs that it held. It reads every
    /// slot, which is cheaper than an index.
    pub(crate) fn do_without(&mut self, who: Who, now: Duration) -> Vec<(TaskId, AttemptId)> {
        let (id, mut runs) = (self.workers[who].id, Vec::new());
        let involved = self.attempts.iter().filter(|(key, it)| key.1 == who || it.copies.contains(&id));
        let involved: Vec<_> = involved.map(|(&key, _)| key).collect();
        for &(task, runner) in &involved {
            self.cancel(task, runner, now);
        }
        for stage in 0..self.stages.len() - 1 {
            let slots = (0..).zip(&self.stages[stage].slots);
            let held = slots.filter(|(_, slot)| slot.holder == who && slot.state == State::Done);
            for task in held.map(|(index, _)| TaskId { stage, index }).collect::<Vec<_>>() {
                runs.extend(self.accepted(task).map(|(_, run)| (task, run)));
                self.lose(task, now);
            }
        }
        involved.into_iter().for_each(|(task, _)| self.restart_if_stopped(task, now));
        runs
    }

    /// Changes whether a worker is usable. The work that waits for one that is not goes to its crews.
    pub(crate) fn change(&mut self, who: Who, now: Duration, change: impl FnOnce(&mut Worker)) {
        self.dismiss_guest(who);
        let worker = &mut self.workers[who];
        let slots = |worker: &Worker| if worker.is_usable() { worker.slots } else { 0 };
        let before = slots(worker);
        change(worker);
        let after = slots(worker);
        for place in worker.places.clone() {
            let crew = &mut self.stages[usize::from(place.stage)].crews[place.crew as usize];
            crew.slots = crew.slots + after - before;
            if after == 0 {
                crew.shared.append(std::mem::take(&mut crew.members[place.seat as usize].queue));
                self.wake_crew(place.stage.into(), place.crew as usize, now);
            }
        }
        if after == 0 {
            self.recall_errands(who, now);
        } else if before == 0 && self.started {
            self.find_places(who);
            self.workers[who].idle = true;
            self.wake(who, now);
        }
    }

    pub(crate) fn has_had_a_loss(&self) -> bool {
        !(self.lost.is_empty() && self.suspects.is_empty())
    }
}
