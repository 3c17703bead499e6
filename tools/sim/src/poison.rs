//! Jobs with a task that crashes its worker, and machines that crash by themselves.

use std::time::Duration;

use rand::Rng;
use tidewater_control::{ControlEvent, CrashCause};
use tidewater_types::{JobId, JobPlan, TaskDescription};

use crate::executor::Sim;
use crate::world::World;
use crate::{Invariant, Poison};

/// The share of the jobs that are poisoned, in a scenario that has any.
const POISONED_SHARE: f64 = 0.3;

impl World {
    /// This draws no random numbers in a scenario without poison, so those scenarios keep their meaning.
    pub fn maybe_poison(&mut self, job: JobId) {
        if self.scenario.poison.is_some_and(|poison| poison != Poison::FaultyMachine)
            && self.chance(POISONED_SHARE)
        {
            self.history.jobs.entry(job).or_default().is_poisoned = true;
        }
    }

    /// This is called halfway through each attempt. It returns the machines that crash at that point.
    pub fn victims_of(&mut self, at: usize, plan: &JobPlan, task: &TaskDescription) -> Vec<usize> {
        let is_poisoned = self.history.jobs.get(&task.job).is_some_and(|job| job.is_poisoned);
        let is_first = task.key().position == 0 && task.coverage.iter().next() == Some(0);
        let poisoned_stage = task.job.0 as usize % plan.stages().count();
        let poison = self.scenario.poison;
        match poison {
            Some(Poison::FaultyMachine) if at == 1 && !self.faults.may_end && self.chance(0.5) => vec![at],
            Some(Poison::AbortEverywhere) if is_poisoned && task.stage.0 == 0 => vec![at],
            Some(Poison::AbortPeers) if is_poisoned && is_first && plan.is_last(plan.stage(task.stage)) => {
                let holders = task.sources.iter().map(|source| self.machine_of[&source.holder]);
                holders.filter(|&holder| holder != at).chain([at]).collect()
            }
            Some(Poison::Abort | Poison::OutOfMemory)
                if is_poisoned && is_first && usize::from(task.stage.0) == poisoned_stage =>
            {
                vec![at]
            }
            _ => Vec::new(),
        }
    }

    /// Returns the crash note that the previous process left, as an event for the new one.
    pub fn recover_crash_note(&mut self, at: usize) -> Option<ControlEvent> {
        let machine = &mut self.machines[at];
        let crash = machine.crash.take();
        let (cause, in_data_thread) = (crash.map(|it| it.0), crash.is_some_and(|it| it.1));
        Some(ControlEvent::CrashNoteFound { note: machine.disk.crash_note.take()?, cause, in_data_thread })
    }

    /// Checks a job that was failed for crashing workers. Only a poisoned job may be.
    pub fn check_failure_for_crashes(&mut self, id: JobId, message: &str) {
        let job = &self.history.jobs[&id];
        let what = match job.crashes {
            _ if !job.is_poisoned => {
                return self.violate(Invariant::Ends, format!("job {id} was blamed for crashes: {message}"));
            }
            crashes if crashes > 3 * self.machines.len() => "jobs failed after three crashes for each worker",
            ..=2 => "jobs failed after at most two crashes",
            3..=4 => "jobs failed after three or four crashes",
            _ => "jobs failed after more crashes",
        };
        self.count(what, id);
    }
}

/// Crashes the processes of these machines because of a job, and restarts them. All but `runner` were serving
/// the task's requests.
pub fn crash(sim: &Sim, job: JobId, runner: usize, victims: &[usize]) {
    let mut world = sim.world();
    world.history.jobs.entry(job).or_default().crashes += 1;
    for &at in victims {
        if world.machines[at].process.as_ref().is_none_or(|process| process.paused.is_some()) {
            continue;
        }
        let (cause, delay_ms) = match world.scenario.poison {
            Some(Poison::OutOfMemory) => (CrashCause::OutOfMemory, world.random.random_range(100..4000)),
            _ => (CrashCause::Abort, world.random.random_range(10..100)),
        };
        world.count("workers crashed during a task", format_args!("machine {at}, by {job}"));
        world.kill(at);
        world.machines[at].crash = Some((cause, at != runner));
        world.faults.active += 1;
        sim.spawn(async move |sim| {
            sim.sleep(Duration::from_millis(delay_ms)).await;
            let mut world = sim.world();
            world.faults.active -= 1;
            // If the machine has lost power in the meantime, that fault restarts it.
            if !world.machines[at].is_off {
                world.start(at);
            }
        });
    }
}
