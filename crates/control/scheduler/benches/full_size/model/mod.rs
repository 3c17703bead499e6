//! A model of a rented fleet that runs the rollup over 100 TB. Only the scheduler is real.
//!
//! Five members and any number of elastic workers have four slots and 16 GB each. The plan is the one that the planner makes for 200 of them.

mod costs;
mod fleet;
mod leader;
mod nights;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use tidewater_types::{
    ByteCount, Exchange, FileLocation, InputFile, InputFormat, JobInput, JobPlan, JobReport, Member, WorkerId,
};

use self::costs::{Costs, MAP_RUN_BYTES};
use self::fleet::{Fleet, Machine};
use self::leader::{Leader, LeaderStats, Message};
use self::nights::Event;
pub use self::nights::Night;
use crate::common;

const STEP_S: f64 = 0.1;
const SLOTS: usize = 4;
const MEMBERS: usize = 5;
const FIRST_ELASTIC_ID: u64 = 1 << 48;
const SPLIT_BYTES: u64 = 884_000_000;
const SPLITS_PER_FILE: u32 = 100;
/// When a silent worker is suspected, and when it is declared dead.
const SUSPICION_S: f64 = 1.0;
const DEATH_S: f64 = 3.0;
/// No clean night takes this long.
const MAX_CLEAN_S: f64 = 40_000.0;

#[derive(Clone, Debug)]
pub struct Settings {
    pub seed: u64,
    pub workers: usize,
    pub splits: u32,
    pub ranges: u32,
    /// The share of the first shuffle that fits on the disks, unless they are ample.
    pub disk_share: Option<f64>,
    /// The size of the result, against the first shuffle.
    pub result_share: f64,
    /// A night is given up after this many times a clean one.
    pub limit: f64,
    /// How often to print the state of the stages.
    pub trace_s: Option<f64>,
    pub charges_leader: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            seed: 1,
            workers: 200,
            splits: 113_100,
            ranges: 17_512,
            disk_share: None,
            result_share: 1e-4,
            limit: 5.0,
            trace_s: None,
            charges_leader: false,
        }
    }
}

pub struct NightResult {
    /// It is `None` if the night was given up.
    pub outcome: Option<Result<(), String>>,
    pub seconds: f64,
    /// The last leader's.
    pub report: JobReport,
    pub maps: u64,
    /// How many times over the input was mapped, to the nearest whole number.
    pub passes: u64,
    pub full_disks: u64,
    pub copies: u64,
    /// The mean time that a slot has spent on a stalled reader, and on work that was thrown away.
    pub stalled_s: f64,
    pub cancelled_s: f64,
    pub leader: LeaderStats,
}

fn id_of(worker: usize) -> WorkerId {
    WorkerId(worker as u64 + if worker < MEMBERS { 0 } else { FIRST_ELASTIC_ID })
}

fn index_of(id: WorkerId) -> usize {
    (id.0 % FIRST_ELASTIC_ID) as usize
}

fn member(worker: usize) -> Member {
    Member {
        memory: ByteCount(16_000_000_000),
        ..common::member(id_of(worker).0, worker as u64, SLOTS as u32)
    }
}

fn plan(settings: &Settings) -> JobPlan {
    let location = FileLocation::Path { path: "scans".into(), modified_ns: 0 };
    let file = InputFile::new(location, ByteCount(u64::from(SPLITS_PER_FILE) * SPLIT_BYTES));
    let files = (0..settings.splits / SPLITS_PER_FILE).map(|_| file.clone());
    let input = JobInput::new(InputFormat::Parquet, files.collect(), ByteCount(SPLIT_BYTES));
    let exchanges = [common::exchange(settings.ranges, &[]), common::exchange(810, &[(18, 18, 17)])];
    common::plan(input, exchanges.map(|it| Exchange { is_splittable: true, ..it }).into())
}

pub fn run_clean(settings: &Settings) -> NightResult {
    run(&Settings { disk_share: None, limit: 1.0, ..settings.clone() }, Night::Clean, MAX_CLEAN_S)
}

pub fn run(settings: &Settings, night: Night, clean_s: f64) -> NightResult {
    let plan = Arc::new(plan(settings));
    let mut random = StdRng::seed_from_u64(settings.seed);
    let events = night.events(settings.workers, clean_s, settings.limit, &mut random);
    let shuffle_bytes = f64::from(settings.splits) * MAP_RUN_BYTES;
    let mut world = World {
        fleet: Fleet::new(Costs::new(plan.clone(), settings.result_share), StdRng::from_rng(&mut random)),
        leader: Leader::new(plan, settings.workers, settings.charges_leader),
        random,
        disk_bytes: settings.disk_share.unwrap_or(100.0) * shuffle_bytes / settings.workers as f64,
        events: BTreeMap::new(),
        messages: BTreeMap::new(),
    };
    (0..settings.workers).for_each(|_| world.add_machine(1.0));
    events.into_iter().for_each(|(at, event)| world.events.entry(step_of(at)).or_default().push(event));
    let mut step = 0;
    while world.leader.scheduler.outcome().is_none() && step < step_of(settings.limit * clean_s) {
        world.advance(step);
        if settings.trace_s.is_some_and(|every| step.is_multiple_of(step_of(every))) {
            let stages = world.leader.scheduler.report().stages;
            let stages = Vec::from_iter(stages.iter().map(|it| (it.done, it.running, it.passes)));
            println!(
                "{:.0} s: done, running and passes {stages:?}, {} maps",
                step as f64 * STEP_S,
                world.fleet.maps
            );
        }
        step += 1;
    }
    let World { fleet, leader, .. } = world;
    let slots = (settings.workers * SLOTS) as f64;
    NightResult {
        outcome: leader.scheduler.outcome().map(|it| it.as_ref().map(drop).map_err(ToString::to_string)),
        seconds: step as f64 * STEP_S,
        report: leader.scheduler.report(),
        maps: fleet.maps,
        passes: (fleet.maps as f64 / f64::from(settings.splits)).round() as u64,
        full_disks: fleet.full_disks,
        copies: fleet.copies_started,
        stalled_s: fleet.stalled_s / slots,
        cancelled_s: fleet.cancelled_s / slots,
        leader: leader.stats,
    }
}

fn step_of(seconds: f64) -> u64 {
    (seconds / STEP_S).round() as u64
}

struct World {
    fleet: Fleet,
    leader: Leader,
    random: StdRng,
    disk_bytes: f64,
    /// What is to come, by step.
    events: BTreeMap<u64, Vec<Event>>,
    messages: BTreeMap<u64, Vec<Message>>,
}

impl World {
    fn add_machine(&mut self, disks: f64) {
        self.fleet.machines.push(Machine {
            speed: 1.0,
            free_disk: disks * self.disk_bytes,
            ..Machine::default()
        });
    }

    fn advance(&mut self, step: u64) {
        let now = Duration::from_secs_f64(step as f64 * STEP_S);
        for event in self.events.remove(&step).unwrap_or_default() {
            match event {
                Event::Notice(worker) => self.leader.send(Message::Leaving(worker)),
                Event::SlowDown(worker, speed) => self.fleet.machines[worker].speed = speed,
                Event::Vanish { victim, replaced_after } => self.vanish(victim, replaced_after, step),
                Event::LoseLeader => self.leader.lose(now),
                Event::Join | Event::JoinWithRoom => {
                    self.leader.send(Message::Joined(self.fleet.machines.len()));
                    self.add_machine(if matches!(event, Event::Join) { 1.0 } else { 2.0 });
                }
            }
        }
        let messages = self.messages.remove(&step).unwrap_or_default();
        messages.into_iter().chain(self.fleet.work()).for_each(|message| self.leader.send(message));
        self.leader.run(&mut self.fleet, now);
    }

    fn vanish(&mut self, victim: Option<usize>, replaced_after: f64, step: u64) {
        let machines = &mut self.fleet.machines;
        let any = || (MEMBERS..machines.len()).filter(|&it| !machines[it].is_dead).choose(&mut self.random);
        let Some(victim) = victim.or_else(any) else { return };
        machines[victim].is_dead = true;
        self.messages.entry(step + step_of(SUSPICION_S)).or_default().push(Message::Silent(victim));
        self.messages.entry(step + step_of(DEATH_S)).or_default().push(Message::Dead(victim));
        self.events.entry(step + step_of(replaced_after)).or_default().push(Event::Join);
    }
}
