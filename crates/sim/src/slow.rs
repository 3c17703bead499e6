//! Slow processors, disks and links, and a model of what a worker measures of them.
//!
//! A slow resource makes every task that uses it ten times as long, on its own machine and on those that
//! read from it or send it replicas. Healthy machines differ twofold. When nothing else goes wrong, the cluster
//! must name the slow machine and its resource, name no other, move the leader off it, and take it back.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use tidewater_control::protocol::{Reply, Request};
use tidewater_control::{Event, Probe};
use tidewater_model::{Load, Resource, Usage};

use crate::clients::Client;
use crate::executor::Sim;
use crate::machine::Pid;
use crate::world::World;
use crate::{Promise, Weather};

pub const SLOWDOWN: u64 = 10;
const BASE_RATE: u64 = 1 << 20;
const WINDOW: Duration = Duration::from_millis(500);
/// A machine whose slow resource has been saturated for this long must have been named.
const DETECTION_BOUND: Duration = Duration::from_secs(4);
/// Each relapse doubles the time that this takes, and a run has a few.
const RECOVERY_BOUND: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlowResources {
    OneMachineAtATime,
    Everywhere,
}

pub async fn slow_down(sim: Sim, extent: SlowResources, until: Duration) {
    sim.world().troubles.active += 1;
    while sim.now() < until {
        sim.sleep_ms(0..3000).await;
        let resources = [Resource::Processor, Resource::Disk, Resource::Link];
        let resource = *resources.choose(&mut sim.world().random).expect("there are some");
        let victims = sim.world().choose_slow_machines(extent);
        victims.iter().for_each(|&at| sim.world().machines[at].slow_resource = Some(resource));
        sim.world().note("slow resources", format_args!("the {resource} of {victims:?}"));
        let is_calm = sim.with(|world| world.scenario.weather == Weather::Calm);
        if is_calm {
            let expected = (extent == SlowResources::OneMachineAtATime).then(|| (victims[0], resource));
            check_verdicts(&sim, expected).await;
        }
        sim.sleep_ms(0..10_000).await;
        victims.iter().for_each(|&at| sim.world().machines[at].slow_resource = None);
        if is_calm {
            check_recovery(&sim).await;
        }
    }
    sim.world().troubles.active -= 1;
}

async fn check_verdicts(sim: &Sim, expected: Option<(usize, Resource)>) {
    let leader = |world: &World| world.leader().map(|(at, _)| at);
    let leader_before = sim.with(leader);
    sim.sleep(DETECTION_BOUND).await;
    let Some(named) = slow_machines(sim).await else { return };
    let mut world = sim.world();
    if named != Vec::from_iter(expected) {
        return world.violate(Promise::Ends, format!("{named:?} were named slow, and not {expected:?}"));
    }
    let Some((at, resource)) = expected else { return };
    let what = match resource {
        Resource::Processor => "slow processors named",
        Resource::Disk => "slow disks named",
        Resource::Link => "slow links named",
    };
    world.note(what, at);
    if leader(&world) == Some(at) {
        world.violate(Promise::Ends, format!("machine {at} is slow, and still leads"));
    } else if leader_before == Some(at) {
        world.note("slow leaders replaced", at);
    }
}

async fn check_recovery(sim: &Sim) {
    let deadline = sim.now() + RECOVERY_BOUND;
    while slow_machines(sim).await.is_none_or(|named| !named.is_empty()) {
        if sim.now() > deadline {
            return sim.world().violate(Promise::Ends, "a worker that has recovered is still slow".into());
        }
        sim.sleep(Duration::from_secs(1)).await;
    }
}

async fn slow_machines(sim: &Sim) -> Option<Vec<(usize, Resource)>> {
    let Reply::Cluster(cluster) = Client::new(sim.clone()).ask(Request::Cluster).await else { return None };
    let slow = cluster.workers.iter().filter_map(|worker| Some((worker.member.id, worker.slowness?)));
    Some(slow.map(|(id, slowness)| (sim.world().homes[&id], slowness.measure.resource())).collect())
}

pub async fn measure_load(sim: &Sim, pid: Pid) {
    loop {
        sim.sleep(WINDOW).await;
        let mut world = sim.world();
        let load = world.load_of(pid.at);
        world.tell(pid.at, Event::Load(load));
    }
}

pub async fn probe(sim: &Sim, pid: Pid, probe: Probe) {
    sim.sleep(WINDOW).await;
    let mut world = sim.world();
    let rate = world.rate_of(pid.at, probe.measure.resource());
    world.tell(pid.at, Event::Probed { rate });
}

impl World {
    fn choose_slow_machines(&mut self, extent: SlowResources) -> Vec<usize> {
        let present: Vec<usize> = self.present().collect();
        let leader = self.leader().map(|(at, _)| at);
        match extent {
            SlowResources::Everywhere => present,
            SlowResources::OneMachineAtATime => {
                let leader = leader.filter(|_| self.chance(0.4));
                Vec::from_iter(leader.or_else(|| present.into_iter().choose(&mut self.random)))
            }
        }
    }

    fn rate_of(&self, at: usize, resource: Resource) -> u64 {
        let healthy = BASE_RATE * (1 + at as u64 % 2);
        if self.machines[at].slow_resource == Some(resource) { healthy / SLOWDOWN } else { healthy }
    }

    /// Machines are taken to be busy all the time, with the processor as the limit unless something is slow.
    fn load_of(&self, at: usize) -> Load {
        let bottleneck = self.machines[at].slow_resource.unwrap_or(Resource::Processor);
        let usage = |resource| {
            let busy_percent = if resource == bottleneck { 100 } else { 20 };
            let rate = self.rate_of(at, resource);
            Usage { busy_percent, rate: Some(rate), throughput: rate * u64::from(busy_percent) / 100 }
        };
        Load {
            processor: usage(Resource::Processor),
            disk: usage(Resource::Disk),
            inbound: usage(Resource::Link),
            ..Load::default()
        }
    }
}
