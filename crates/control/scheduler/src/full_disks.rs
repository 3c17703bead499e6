//! Sparing the workers whose disks have refused a write.
//!
//! A full disk is no fault of its worker, and room may come at any moment. So the worker keeps its attempts and serves its runs,
//! and only takes no new task for a short while. If most disks are full, the job itself is too large for them, which is a matter
//! for [`crate::passes`].

use std::collections::BTreeMap;
use std::time::Duration;

use crate::execution::{Execution, transitions};
use crate::ids::WorkerIdx;
use crate::workers::WorkerState;

/// A pause doubles each time that the next attempt finds the disk still full.
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u32 = 5;

#[derive(Debug, Default)]
pub struct FullDisks(BTreeMap<WorkerIdx, Pause>);

#[derive(Debug, Default)]
struct Pause {
    began: Duration,
    until: Duration,
    count: u32,
}

impl FullDisks {
    /// Pauses all the workers of a disk, unless that would be most of the job's.
    pub fn filled(&mut self, execution: &mut Execution, worker: WorkerIdx, now: Duration) {
        let workers = &execution.workers;
        let shares_disk =
            |&it: &WorkerIdx| it == worker || workers[it].disk.is_shared_with(&workers[worker].disk);
        let mut same = Vec::from_iter(workers.usable().filter(shares_disk));
        let most = workers.usable().count().saturating_sub(self.paused(execution).count()) / 2;
        if same.len() > most {
            same.retain(|&it| it == worker && most > 0);
        }
        for worker in same {
            transitions::restrict(execution, worker, WorkerState::Full, now);
            let pause = self.0.entry(worker).or_default();
            let until = now + MIN_PAUSE * (1 << pause.count.min(MAX_DOUBLINGS));
            *pause = Pause { began: now, until, count: pause.count + 1 };
        }
    }

    pub fn attempt_succeeded(&mut self, worker: WorkerIdx, started: Duration) {
        self.0
            .extract_if(worker..=worker, |_, pause| started > pause.began && started >= pause.until)
            .count();
    }

    /// Ends every pause at the next tick.
    pub fn room_made(&mut self, now: Duration) {
        self.0.values_mut().for_each(|pause| pause.until = pause.until.min(now));
    }

    pub fn tick(&mut self, execution: &mut Execution, now: Duration) {
        let is_none_usable = execution.workers.usable_slots() == 0;
        let over = self.paused(execution).filter(|worker| is_none_usable || now >= self.0[worker].until);
        for worker in Vec::from_iter(over) {
            transitions::reinstate(execution, worker, false, now);
        }
    }

    pub fn paused(&self, execution: &Execution) -> impl Iterator<Item = WorkerIdx> {
        self.0.keys().copied().filter(|&worker| execution.workers[worker].state() == WorkerState::Full)
    }
}
