//! Slow processors, disks and links, and a model of what a worker measures of them.
//!
//! A slow resource makes every task that uses it take ten times as long, on its own machine and on those that
//! read from it or send it replicas. Healthy machines differ twofold. When there is no other fault, the
//! cluster must identify the slow machine and its resource, identify no other, move the leadership off it,
//! and clear it after it recovers.
//!
//! The meters here model a cluster that shuffles all the time, and they do not show true rates. Queueing gives some
//! healthy machines a small share for several seconds, readers gather at one source, and a waiting reader measures no
//! rate. Only a probe comes near a resource's capacity. [`crate::meters`] has meters that follow the tasks instead.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidewater_control::ControlEvent;
use tidewater_control::protocol::{ClientReply, ClientRequest};
use tidewater_types::{Resource, ResourceProbe, Utilization, WorkerLoad};

use crate::clients::Client;
use crate::event::Pid;
use crate::executor::Sim;
use crate::world::World;
use crate::{FaultProfile, Invariant, SlowResources, meters};

/// How long, and how often, a slow resource is watched when the meters follow the tasks.
const WATCH_TIME: Duration = Duration::from_secs(20);
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
const WINDOW: Duration = Duration::from_millis(500);
/// How long the pattern of queues stays the same.
const QUEUE_PERIOD: Duration = Duration::from_secs(3);
/// A machine whose slow resource has been saturated for this long must have been reported as slow.
const DETECTION_BOUND: Duration = Duration::from_secs(4);
/// The time limit for clearing a recovered worker. Each relapse doubles the time needed, and a run has a few.
const RECOVERY_BOUND: Duration = Duration::from_secs(60);

pub async fn slow_down(sim: Sim, extent: SlowResources, until: Duration) {
    sim.world().faults.active += 1;
    while sim.now() < until {
        sim.sleep_ms(0..3000).await;
        let resources = [Resource::Processor, Resource::Disk, Resource::Link];
        let resource = *resources.choose(&mut sim.world().random).expect("there are some");
        let victims = choose_slow_machines(&mut sim.world(), extent);
        victims.iter().for_each(|&at| sim.world().machines[at].slow_resource = Some(resource));
        sim.world().recorder.count("slow resources", format_args!("the {resource} of {victims:?}"));
        let is_calm = sim.with(|world| world.scenario.profile == FaultProfile::NoFaults);
        if is_calm {
            let expected = (extent == SlowResources::OneMachineAtATime).then(|| (victims[0], resource));
            match expected.filter(|_| sim.with(|world| world.scenario.measures_tasks)) {
                Some(expected) => watch_detection(&sim, expected).await,
                None => check_detection(&sim, expected).await,
            }
        }
        sim.sleep_ms(0..10_000).await;
        victims.iter().for_each(|&at| sim.world().machines[at].slow_resource = None);
        if is_calm {
            if sim.with(|world| world.scenario.measures_tasks) {
                // A trial that began while the resource was slow may still end, and rightly name it.
                sim.sleep(2 * WINDOW).await;
            }
            check_recovery(&sim).await;
        }
    }
    sim.world().faults.active -= 1;
}

async fn check_detection(sim: &Sim, expected: Option<(usize, Resource)>) {
    let leader = |world: &World| world.machines.leader().map(|(at, _)| at);
    let leader_before = sim.with(leader);
    sim.sleep(DETECTION_BOUND).await;
    let Some(named) = slow_machines(sim).await else { return };
    let mut world = sim.world();
    if named != Vec::from_iter(expected) {
        return world
            .recorder
            .violate(Invariant::Ends, format!("{named:?} were reported as slow, and not {expected:?}"));
    }
    let Some((at, resource)) = expected else { return };
    world.recorder.count(found_label(resource), at);
    if leader(&world) == Some(at) {
        world.recorder.violate(Invariant::Ends, format!("machine {at} is slow, and still leads"));
    } else if leader_before == Some(at) {
        world.recorder.count("slow leaders replaced", at);
    }
}

/// With meters that follow the tasks, a slow resource must be found only once it is saturated. No other may be named.
async fn watch_detection(sim: &Sim, expected: (usize, Resource)) {
    let deadline = sim.now() + WATCH_TIME;
    let mut unsaturated_at = sim.now();
    while sim.now() < deadline {
        sim.sleep(WATCH_INTERVAL).await;
        let named = slow_machines(sim).await.unwrap_or_default();
        let world = &mut *sim.world();
        if named == [expected] {
            return world.recorder.count(found_label(expected.1), expected.0);
        } else if !named.is_empty() {
            return world
                .recorder
                .violate(Invariant::Ends, format!("{named:?} were reported as slow, and not {expected:?}"));
        } else if !meters::is_saturated(world, expected) {
            unsaturated_at = world.now;
        } else if world.now > unsaturated_at + DETECTION_BOUND {
            return world
                .recorder
                .violate(Invariant::Ends, format!("{expected:?} is saturated, and not reported as slow"));
        }
    }
    sim.world().recorder.count("slow resources used too little to be named", expected.0);
}

fn found_label(resource: Resource) -> &'static str {
    match resource {
        Resource::Processor => "slow processors named",
        Resource::Disk => "slow disks named",
        Resource::Link => "slow links named",
    }
}

async fn check_recovery(sim: &Sim) {
    let deadline = sim.now() + RECOVERY_BOUND;
    while slow_machines(sim).await.is_none_or(|named| !named.is_empty()) {
        if sim.now() > deadline {
            return sim
                .world()
                .recorder
                .violate(Invariant::Ends, "a worker that has recovered is still slow".into());
        }
        sim.sleep(Duration::from_secs(1)).await;
    }
}

async fn slow_machines(sim: &Sim) -> Option<Vec<(usize, Resource)>> {
    let ClientReply::Cluster(cluster) = Client::new(sim.clone()).request(ClientRequest::Cluster).await else {
        return None;
    };
    let slow = cluster.workers.iter().filter_map(|worker| Some((worker.member.id, worker.slowness?)));
    Some(slow.map(|(id, slowness)| (sim.world().machine_of[&id], slowness.metric.resource())).collect())
}

pub async fn measure_load(sim: &Sim, pid: Pid) {
    loop {
        sim.sleep(WINDOW).await;
        let now = sim.now();
        let mut world = sim.world();
        let load = load_of(&mut world, pid.at, now);
        world.deliver(pid.at, ControlEvent::Load(load));
    }
}

pub async fn probe(sim: &Sim, pid: Pid, probe: &ResourceProbe) {
    sim.sleep(WINDOW).await;
    let mut world = sim.world();
    let capacity = world.machines.capacity_of(pid.at, probe.metric.resource());
    let rate = (capacity * world.random.random_range(90..=100) / 100).min(probe.max_rate);
    world.deliver(pid.at, ControlEvent::ProbeEnded { rate });
}

fn choose_slow_machines(world: &mut World, extent: SlowResources) -> Vec<usize> {
    let present: Vec<usize> = world.machines.present().collect();
    let leader = world.machines.leader().map(|(at, _)| at);
    match extent {
        SlowResources::Everywhere => present,
        SlowResources::OneMachineAtATime => {
            let leader = leader.filter(|_| world.chance(0.4));
            Vec::from_iter(leader.or_else(|| present.into_iter().choose(&mut world.random)))
        }
    }
}

fn load_of(world: &mut World, at: usize, now: Duration) -> WorkerLoad {
    let period = now.as_millis() / QUEUE_PERIOD.as_millis();
    let present: Vec<usize> = world.machines.present().collect();
    let slow: Vec<usize> =
        present.iter().copied().filter(|&it| world.machines[it].slow_resource.is_some()).collect();
    let is_overloaded = slow.len() == present.len();
    let own = world.machines[at].slow_resource;
    let bottleneck = match slow[..] {
        _ if is_overloaded => Some(present[hash(period) as usize % present.len()]),
        [only] => Some(only).filter(|&it| world.machines[it].slow_resource == Some(Resource::Link)),
        _ => None,
    };
    let is_short_of_its_share = is_overloaded && hash((at, period)).is_multiple_of(8);
    let mut usage = |resource, busy_percent: u8| {
        let share = if is_short_of_its_share && own == Some(resource) { 5..=20 } else { 60..=100 };
        let rate = world.machines.capacity_of(at, resource) * world.random.random_range(share) / 100;
        Utilization { busy_percent, rate: Some(rate), throughput: rate * u64::from(busy_percent) / 100 }
    };
    let processor = usage(Resource::Processor, if own == Some(Resource::Disk) { 20 } else { 100 });
    let disk = usage(Resource::Disk, if own == Some(Resource::Disk) { 100 } else { 60 });
    let inbound = usage(Resource::Link, if is_overloaded { 100 } else { 30 });
    let is_bottleneck = bottleneck == Some(at);
    WorkerLoad {
        processor,
        disk,
        inbound: if bottleneck.is_some() && !is_overloaded { Utilization::default() } else { inbound },
        sent_bytes_per_second: if is_bottleneck {
            world.machines.capacity_of(at, Resource::Link)
        } else {
            inbound.throughput
        },
        awaited_peer: world
            .machine_of
            .iter()
            .rfind(|&(_, &home)| !is_bottleneck && bottleneck == Some(home))
            .map(|(&id, _)| id),
        ..WorkerLoad::default()
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
