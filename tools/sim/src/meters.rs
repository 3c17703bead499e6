//! Load measurements that are derived from what each worker's attempts are doing.
//!
//! As in a real worker, the state is sampled several times in each window. An idle resource has no rate. A reader
//! that waits for one peer blames that peer, even if its own link or the peer's disk is the cause. A slow resource
//! shows nothing until some attempt uses it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use tidewater_control::ControlEvent;
use tidewater_types::{Resource, Utilization, WorkerLoad};

use crate::event::Pid;
use crate::executor::Sim;
use crate::machine::Activity;
use crate::world::World;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(70);
const SAMPLES_PER_WINDOW: u32 = 7;
/// The share of the time for which an attempt keeps its disk and its link busy, unless it is held up.
const IO_SHARE: f64 = 0.3;
/// An attempt that is held up uses its other resources this much.
const HELD_UP_SHARE: f64 = 0.1;

/// The mean of one window's samples. The first three fields are shares of the time.
#[derive(Default)]
struct Window {
    processor: f64,
    disk: f64,
    inbound: f64,
    sent_bytes_per_second: f64,
    /// For each machine, the share of the time for which some attempt waited for it.
    waits: BTreeMap<usize, f64>,
}

pub async fn measure_tasks(sim: &Sim, pid: Pid) {
    loop {
        let mut window = Window::default();
        for _ in 0..SAMPLES_PER_WINDOW {
            sim.sleep(SAMPLE_INTERVAL).await;
            sim.with(|world| window.sample(world, pid.at));
        }
        let world = &mut *sim.world();
        let load = window.into_load(world, pid.at);
        world.deliver(pid.at, ControlEvent::Load(load));
    }
}

/// Whether a slow resource is in full use: a processor by an attempt in every slot, a disk by any of its machine's
/// attempts, and a link by attempts on half as many other machines as a row of a grid has, and at least two.
pub fn is_saturated(world: &World, slow: (usize, Resource)) -> bool {
    let (at, resource) = slow;
    let held_up =
        activities(world).filter(|&(reader, activity)| bottleneck(world, reader, activity) == Some(slow));
    let (own, others): (Vec<_>, Vec<_>) = held_up.map(|(reader, _)| reader).partition(|&reader| reader == at);
    match resource {
        Resource::Processor => own.len() >= tidewater_memory::slots(&world.machines[at].member) as usize,
        Resource::Disk => !own.is_empty(),
        Resource::Link => {
            BTreeSet::from_iter(others).len() >= world.machines.len().isqrt().div_ceil(2).max(2)
        }
    }
}

/// Returns the slow machine that an attempt on the machine `at` is waiting for, and its slow resource.
fn bottleneck(world: &World, at: usize, activity: &Activity) -> Option<(usize, Resource)> {
    let slow = |machine: usize| Some((machine, world.machines[machine].slow_resource?));
    let own = slow(at).filter(|&(_, resource)| resource != Resource::Link || !activity.peers.is_empty());
    own.or_else(|| activity.peers.iter().copied().find_map(slow))
}

/// Returns every running attempt's machine and activity.
fn activities(world: &World) -> impl Iterator<Item = (usize, &Activity)> {
    let processes = world.machines.iter().flat_map(|machine| &machine.process);
    let awake = processes.filter(|process| process.paused.is_none());
    awake.flat_map(|process| process.activities.values().map(|activity| (process.pid.at, activity)))
}

impl Window {
    fn sample(&mut self, world: &World, at: usize) {
        let slots = f64::from(tidewater_memory::slots(&world.machines[at].member));
        let link = world.machines.capacity_of(at, Resource::Link) as f64;
        let mut now = Self::default();
        for (reader, activity) in activities(world) {
            let bottleneck = bottleneck(world, reader, activity);
            let pace = if bottleneck.is_some() { HELD_UP_SHARE } else { 1.0 };
            let is_held_by = |resource| bottleneck == Some((at, resource));
            if reader == at {
                now.processor += if is_held_by(Resource::Processor) { 1.0 } else { pace } / slots;
                now.disk += if is_held_by(Resource::Disk) { 1.0 } else { pace * IO_SHARE };
                match (bottleneck, &activity.peers[..]) {
                    (Some((peer, _)), _) if peer != at => _ = now.waits.insert(peer, 1.0),
                    (_, &[peer]) if is_held_by(Resource::Link) => _ = now.waits.insert(peer, 1.0),
                    (_, [_, _, ..]) => {
                        now.inbound += if is_held_by(Resource::Link) { 1.0 } else { pace * IO_SHARE }
                    }
                    _ => {}
                }
            } else if activity.peers.contains(&at) {
                let share = pace * IO_SHARE / activity.peers.len() as f64;
                now.disk += if is_held_by(Resource::Disk) { 1.0 } else { share };
                now.sent_bytes_per_second += link * if is_held_by(Resource::Link) { 1.0 } else { share };
            }
        }
        let weight = 1.0 / f64::from(SAMPLES_PER_WINDOW);
        self.processor += weight * now.processor.min(1.0);
        self.disk += weight * now.disk.min(1.0);
        self.inbound += weight * now.inbound.min(1.0);
        self.sent_bytes_per_second += weight * now.sent_bytes_per_second.min(link);
        now.waits.into_keys().for_each(|peer| *self.waits.entry(peer).or_default() += weight);
    }

    fn into_load(self, world: &mut World, at: usize) -> WorkerLoad {
        let mut utilization = |resource, busy: f64, min_busy: f64| {
            let rate = world.machines.capacity_of(at, resource) * world.random.random_range(60..=100) / 100;
            Utilization {
                busy_percent: (100.0 * busy).round() as u8,
                rate: (busy >= min_busy).then_some(rate),
                throughput: (rate as f64 * busy) as u64,
            }
        };
        let awaited = self.waits.into_iter().filter(|&(_, share)| share >= 0.5).map(|(peer, _)| peer).next();
        WorkerLoad {
            processor: utilization(Resource::Processor, self.processor, 0.25),
            disk: utilization(Resource::Disk, self.disk, 0.02),
            inbound: utilization(Resource::Link, self.inbound, 0.02),
            sent_bytes_per_second: self.sent_bytes_per_second as u64,
            awaited_peer: awaited.and_then(|peer| world.machines[peer].process.as_ref()?.control.id()),
            ..WorkerLoad::default()
        }
    }
}
