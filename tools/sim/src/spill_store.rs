//! A model of the spill store: saving and opening runs, its outages, and objects that it loses.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tidewater_control::protocol::CatalogVersion;
use tidewater_control::{ControlEvent, SavedRun};
use tidewater_types::{AttemptId, JobId, RunSource, SpillStoreUse};

use crate::event::Pid;
use crate::executor::Sim;
use crate::machine::Run;
use crate::world::World;

/// How long a reader waits for a run that its holder has not been told to open.
const MAX_COMMAND_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct SpillStore {
    pub runs: BTreeMap<(JobId, CatalogVersion, AttemptId), Run>,
    opening: Vec<(Pid, JobId, AttemptId)>,
    is_down: bool,
    /// Whether the workers have stopped waiting for it.
    is_given_up: bool,
}

impl SpillStore {
    pub fn current_use(&self, intended: SpillStoreUse) -> SpillStoreUse {
        if self.is_given_up { SpillStoreUse::None } else { intended }
    }

    pub fn sweep(&mut self, version: CatalogVersion, open: &[(JobId, CatalogVersion)]) {
        let is_down = self.is_down;
        self.runs.retain(|&(job, accepted, _), _| {
            is_down || accepted >= version || open.contains(&(job, accepted))
        });
    }
}

pub async fn save(sim: &Sim, pid: Pid, SavedRun { job, accepted, run }: SavedRun) {
    let held = sim.world().machines.process(pid).runs.get(&(job, run)).cloned();
    sim.sleep_ms(1..300).await;
    let mut world = sim.world();
    let saved = held.filter(|_| !world.spill_store.is_down);
    let has_succeeded = saved.is_some();
    if let Some(saved) = saved {
        world.recorder.count("runs saved", format_args!("{job} {run}"));
        world.spill_store.runs.insert((job, accepted, run), saved);
    }
    world.deliver(pid.at, ControlEvent::SaveEnded { job, run, has_succeeded });
}

pub async fn open(sim: &Sim, pid: Pid, SavedRun { job, accepted, run }: SavedRun) {
    sim.world().spill_store.opening.push((pid, job, run));
    sim.sleep_ms(1..300).await;
    sim.until(|world| !world.spill_store.is_down || world.spill_store.is_given_up).await;
    let mut world = sim.world();
    let store = &mut world.spill_store;
    store.opening.retain(|it| *it != (pid, job, run));
    let opened = store.runs.get(&(job, accepted, run)).filter(|_| !store.is_down).cloned();
    let output = opened.as_ref().map(|opened| opened.output.clone());
    let what = if opened.is_some() { "saved runs opened" } else { "saved runs not found" };
    world.recorder.count(what, format_args!("{job} {run} on machine {}", pid.at));
    world.machines.process(pid).runs.extend(opened.map(|opened| ((job, run), opened)));
    world.deliver(pid.at, ControlEvent::CopyEnded { job, run, output });
}

/// Whether the machine `at` has a reader wait, which first asked it for this source `waited` ago.
pub fn is_pending(world: &World, at: usize, job: JobId, source: &RunSource, waited: Duration) -> bool {
    let Some(process) =
        world.machines[at].process.as_ref().filter(|_| world.scenario.spill_store.is_usable())
    else {
        return false;
    };
    let absent = source.runs.iter().find(|&run| !process.runs.contains_key(&(job, run)));
    absent.is_some_and(|run| {
        waited < MAX_COMMAND_DELAY || world.spill_store.opening.contains(&(process.pid, job, run))
    })
}

/// Has the store fail or lose objects from time to time, until the given time.
pub async fn inject_faults(sim: Sim, until: Duration) {
    loop {
        sim.sleep_ms(0..15_000).await;
        if sim.now() >= until {
            return;
        }
        if sim.chance(0.5) {
            let World { spill_store, random, .. } = &mut *sim.world();
            spill_store.runs.retain(|_, _| random.random_bool(0.5));
            continue;
        }
        sim.world().recorder.count("outages of the spill store", "");
        sim.world().faults.active += 1;
        for (is_down, is_given_up) in [(true, false), (true, sim.chance(0.5)), (false, false)] {
            sim.sleep_ms(0..4000).await;
            let world = &mut *sim.world();
            world.spill_store.is_down = is_down;
            world.spill_store.is_given_up = is_given_up;
            for at in 0..world.machines.len() {
                world.report_resources(at);
            }
        }
        sim.world().faults.active -= 1;
    }
}
