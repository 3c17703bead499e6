//! Jobs with a task that crashes its worker, and machines that crash by themselves.

use std::time::Duration;

use rand::Rng;
use tidewater_control::CrashCause;
use tidewater_types::{JobId, JobPlan, TaskDescription};

use crate::Poison;
use crate::executor::Sim;
use crate::world::World;

/// The share of the jobs that are poisoned, in a scenario that has any.
const POISONED_SHARE: f64 = 0.3;

/// This draws no random numbers in a scenario without poison, so those scenarios keep their meaning.
pub fn maybe_poison(world: &mut World, job: JobId) {
    if world.scenario.poison.is_some_and(|poison| poison != Poison::FaultyMachine)
        && world.chance(POISONED_SHARE)
    {
        world.history.jobs.entry(job).or_default().is_poisoned = true;
    }
}

/// This is called halfway through each attempt. It returns the machines that crash at that point.
pub fn victims_of(world: &mut World, at: usize, plan: &JobPlan, task: &TaskDescription) -> Vec<usize> {
    let is_poisoned = world.history.jobs.get(&task.job).is_some_and(|job| job.is_poisoned);
    let is_first = task.key().position == 0 && task.coverage.iter().next() == Some(0);
    let poisoned_stage = task.job.0 as usize % plan.stage_kinds().count();
    let poison = world.scenario.poison;
    match poison {
        Some(Poison::FaultyMachine) if at == 1 && !world.faults.may_end && world.chance(0.5) => vec![at],
        Some(Poison::AbortEverywhere) if is_poisoned && task.stage.0 == 0 => vec![at],
        Some(Poison::AbortPeers) if is_poisoned && is_first && task.consumer.is_none() => {
            let holders = task.sources.iter().map(|source| world.machine_of[&source.holder]);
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
        world.recorder.count("workers crashed during a task", format_args!("machine {at}, by {job}"));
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
