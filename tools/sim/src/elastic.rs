//! Elastic workers: their arrival, their faults, and what a process knows of their addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidewater_control::ControlEvent;
use tidewater_control::protocol::{ClientReply, ClientRequest, ClusterStatus, WorkerLiveness};
use tidewater_types::WorkerId;

use crate::clients::Client;
use crate::event::Pid;
use crate::executor::Sim;
use crate::faults::{self, Fault};
use crate::world::{Reachability, World};
use crate::{ElasticFaults, FaultProfile, Invariant};

/// A question about a peer is repeated after this long, and an answer that it is dead holds for as long.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(500);

/// These leave the other workers sound, and so may strike any number.
const LOSSES: [Fault; 4] = [Fault::Crash, Fault::PowerLoss, Fault::Pause, Fault::Partition];
/// A job fails if most of its live workers do, so these strike one machine.
const DEFECTS: [Fault; 6] = [
    Fault::OneWayPartition,
    Fault::BrokenLinks,
    Fault::HungDisk,
    Fault::FullDisk,
    Fault::SlowMachine,
    Fault::LostRuns,
];

/// A model of the dialer's lookups.
#[derive(Default)]
pub struct ElasticPeers {
    with_address: BTreeSet<WorkerId>,
    asked_at: BTreeMap<WorkerId, Duration>,
    found_dead_at: BTreeMap<WorkerId, Duration>,
}

impl ElasticPeers {
    pub fn record(&mut self, peers: &[(WorkerId, Option<String>)], now: Duration) {
        for (peer, address) in peers {
            if address.is_none() {
                self.with_address.remove(peer);
                self.found_dead_at.insert(*peer, now);
            } else if self.with_address.insert(*peer) {
                self.asked_at.remove(peer);
            }
        }
    }
}

pub fn prefetch_addresses(world: &mut World, pid: Pid, peers: impl Iterator<Item = WorkerId>) {
    let known = &world.machines.process(pid).elastic_peers.with_address;
    let unknown = peers.filter(|peer| peer.is_elastic() && !known.contains(peer)).collect();
    look_up(world, pid, unknown, true);
}

fn look_up(world: &mut World, pid: Pid, mut peers: Vec<WorkerId>, is_urgent: bool) {
    let now = world.now;
    let asked_at = &mut world.machines.process(pid).elastic_peers.asked_at;
    peers.retain(|peer| asked_at.get(peer).is_none_or(|&at| now >= at + LOOKUP_INTERVAL));
    asked_at.extend(peers.iter().map(|&peer| (peer, now)));
    if !peers.is_empty() {
        world.deliver(pid.at, ControlEvent::LookUpPeers { peers, is_urgent });
    }
}

/// A call to an elastic peer waits for its address, and ends when the leader says that the peer is dead.
pub fn reachability(world: &mut World, pid: Pid, peer: WorkerId) -> Reachability {
    let now = world.now;
    let actual = world.reachability(Some(pid.at), peer);
    let known = &world.machines.process(pid).elastic_peers;
    let has_address = known.with_address.contains(&peer);
    if has_address && !matches!(actual, Reachability::Silent) {
        return actual;
    }
    if !has_address && known.found_dead_at.get(&peer).is_some_and(|&at| now < at + LOOKUP_INTERVAL) {
        return Reachability::Refused;
    }
    look_up(world, pid, vec![peer], !has_address);
    Reachability::Silent
}

pub fn add_workers(world: &mut World, count: usize) {
    for _ in 0..count {
        let at = world.add_machine();
        world.machines[at].member.id = WorkerId::elastic(&at.to_string());
        world.start(at);
    }
}

/// Starts faults until the given time.
pub async fn inject_faults(sim: Sim, kind: ElasticFaults, until: Duration) {
    let gap_ms = sim.world().random.random_range(1000..10_000);
    loop {
        sim.sleep_ms(0..gap_ms).await;
        if sim.now() >= until && sim.with(|world| !world.scenario.repeats_faults || world.faults.may_end) {
            return;
        }
        let victims = choose_victims(&mut sim.world());
        if victims.is_empty() {
            continue;
        }
        start_fault(&sim, &victims, async move |sim, victims| strike(sim, kind, victims).await);
    }
}

/// See [`crate::Scenario::has_spot_night`]. It waits for a moment at which the members can spare their leader.
pub async fn spot_night(sim: Sim) {
    let holds_runs =
        |world: &World, at: usize| world.machines[at].process.as_ref().is_some_and(|it| !it.runs.is_empty());
    let is_due = |world: &World| {
        world.faults.victims.is_empty() && world.machines.elastic().any(|at| holds_runs(world, at))
    };
    sim.until(|world| world.faults.may_end || (is_due(world) && world.machines.leader().is_some())).await;
    let Some(leader) = sim.with(|world| Some(world.machines.leader().filter(|_| !world.faults.may_end)?.0))
    else {
        return;
    };
    sim.world().recorder.count("spot nights", leader);
    *sim.world().faults.victims.entry(leader).or_default() += 1;
    sim.world().faults.active += 1;
    start_fault(&sim, &[leader], async |sim, victims| {
        faults::inject(sim, Fault::PowerLoss, victims).await;
        faults::end_fault(&mut sim.world(), Fault::PowerLoss, victims);
    });
    let fleet = sim.with(|world| Vec::from_iter(world.machines.elastic()));
    let share = |from: usize, to: usize| &fleet[fleet.len() * from / 100..fleet.len() * to / 100];
    start_fault(&sim, share(0, 15), async |sim, victims| replace(sim, victims, true).await);
    start_fault(&sim, share(15, 30), async |sim, victims| replace(sim, victims, false).await);
    start_fault(&sim, share(30, 40), async |sim, victims| {
        faults::inject(sim, Fault::Partition, victims).await
    });
}

fn start_fault(sim: &Sim, victims: &[usize], fault: impl AsyncFnOnce(&Sim, &[usize]) + 'static) {
    let victims = victims.to_vec();
    sim.world().faults.active += 1;
    sim.spawn(async move |sim| {
        faults::silencing(&sim, victims.clone(), None, fault(&sim, &victims)).await;
        sim.world().faults.active -= 1;
    });
}

fn choose_victims(world: &mut World) -> Vec<usize> {
    let present = world.machines.elastic().count();
    let percent = *[1, 1, 10, 30, 30, 60, 100].choose(&mut world.random).expect("it is not empty");
    world.machines.elastic().choose_multiple(&mut world.random, (present * percent).div_ceil(100))
}

async fn strike(sim: &Sim, kind: ElasticFaults, victims: &[usize]) {
    let choice = sim.world().random.random_range(0..if kind == ElasticFaults::All { 8 } else { 3 });
    let (faults, victims) = match choice {
        0..3 => return replace(sim, victims, choice == 0).await,
        3 => return drain(sim, victims[0]).await,
        4..6 => (&LOSSES[..], victims),
        _ => (&DEFECTS[..], &victims[..1]),
    };
    let fault = *faults.choose(&mut sim.world().random).expect("it is not empty");
    sim.world().recorder.count("passing faults of elastic workers", format_args!("{fault:?} of {victims:?}"));
    faults::inject(sim, fault, victims).await;
}

async fn replace(sim: &Sim, victims: &[usize], has_notice: bool) {
    if has_notice {
        faults::stop(sim, victims).await;
    }
    let lost = {
        let world = &mut *sim.world();
        let lost = Vec::from_iter(victims.iter().copied().filter(|&at| !world.machines[at].is_gone));
        for &at in &lost {
            world.cut_power(at);
            world.machines[at].is_gone = true;
            world.recorder.count("elastic workers lost", at);
        }
        if world.machines.elastic().next().is_none() {
            world.recorder.count("losses of every elastic worker", lost.len());
        }
        lost.len()
    };
    if sim.chance(0.9) {
        sim.sleep_ms(0..10_000).await;
        add_workers(&mut sim.world(), lost);
    } else {
        sim.world().deadline_extensions += lost as u32;
    }
}

async fn drain(sim: &Sim, at: usize) {
    let id = sim.with(|world| world.machines[at].member.id);
    Client::new(sim.clone()).request(ClientRequest::Drain(id)).await;
}

/// If machines only ever vanish, no elastic worker that was left alone may be shown as down.
pub fn check_deaths(world: &mut World, cluster: &ClusterStatus) {
    let is_clear = matches!(world.scenario.profile, FaultProfile::NoFaults | FaultProfile::BadNight)
        && world.scenario.elastic_faults != Some(ElasticFaults::All);
    let down = cluster
        .workers
        .iter()
        .filter(|it| is_clear && it.state == WorkerLiveness::Down)
        .map(|it| it.member.id);
    let is_healthy = |&id: &WorkerId| {
        !world.machines[world.machine_of[&id]].is_gone && !world.was_silenced_since(id, None, Duration::ZERO)
    };
    if let Some(worker) = down.filter(|id| id.is_elastic()).find(is_healthy) {
        world.recorder.violate(Invariant::Ends, format!("{worker} is healthy, and was declared dead"));
    }
}

/// After the faults, the elastic workers that are up must be exactly those that run.
pub async fn find_absent_worker(sim: &Sim, client: &mut Client) -> Option<String> {
    if sim.with(|world| world.scenario.elastic == 0) {
        return None;
    }
    let ClientReply::Cluster(cluster) = client.request(ClientRequest::Cluster).await else {
        panic!("the wrong reply")
    };
    let up = cluster.workers.iter().filter(|it| it.state == WorkerLiveness::Up).map(|it| it.member.id);
    let up = BTreeSet::from_iter(up.filter(|id| id.is_elastic()));
    let running = sim.with(|world| world.machines.elastic().map(|at| world.machines[at].member.id).collect());
    up.symmetric_difference(&running).next().map(|worker| format!("the leader is wrong about {worker}"))
}
