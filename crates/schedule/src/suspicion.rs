//! Starting to recover from a worker's loss before it is certain.
//!
//! A *suspect* is treated as lost: its attempts and those that read from it are cancelled, and its runs
//! are made again. But it is not told to drop them, and its copies of the result still count. If it
//! turns out to be alive, every run that has not been remade by then is taken back. So a mistake costs
//! the attempts that were cancelled, and a job makes it at most once for each worker.

use std::time::Duration;

use tidewater_model::{AttemptId, WorkerId};

use crate::stage::{State, TaskId};
use crate::{Order, Schedule};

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
                None => self.orders.push_back(Order::Drop(worker, run)),
            }
        }
    }

    pub(crate) fn has_had_a_loss(&self) -> bool {
        !(self.lost.is_empty() && self.suspects.is_empty())
    }
}
