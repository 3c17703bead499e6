//! Seeded harm to a rig, one *episode* at a time: strike, hold, heal, and wait until all is whole.
//!
//! A fault that leaves a majority is usually held until every call that it interrupted has ended,
//! and a new job has too. So a wait with no deadline is not rescued by the healing.

use std::io;
use std::thread::sleep;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::check::{DEATH_BOUND_MS, DEATH_SLACK_MS};
use crate::history::{Event, Fault, Sight, Worker, now};
use crate::rig::{Flip, Rig, Signal};
use crate::within;
use crate::workload::{CALL_BOUND, Caller, DEFAULT_COPIES, PATIENCE, Workload};

/// For workers to be up again, for copies to be repaired, and for files to be removed.
pub const RECOVERY_BOUND: Duration = Duration::from_secs(120);
/// Long enough to see that a death was not declared in time.
const LEAST_HOLD: Duration = Duration::from_secs(8);
/// A worker's grace after SIGTERM, and the second that it may take beyond that.
const STOP_BOUND: Duration = Duration::from_secs(26);
/// A slow disk stands still for this long, again and again.
const STUTTER: Duration = Duration::from_millis(400);
/// Kills a worker's executors about twice a second.
const EXECUTOR_KILL_CHANCE: f64 = 0.1;
/// A slow processor is paused for this long, and then runs until the next round of [`Nemesis::keep_up`].
const PROCESSOR_PAUSE: Duration = Duration::from_millis(450);
const SLOW_LINK_MBIT_PER_SECOND: u32 = 20;

#[derive(Clone, Debug)]
pub struct Episode {
    /// Each strikes a worker of its own.
    pub faults: Vec<Fault>,
    /// Whether the first strikes the leader. No other does.
    pub leader: bool,
    /// Whether to heal after a few seconds at most, in the middle of the recovery.
    pub brief: bool,
}

impl Fault {
    pub fn needs_sandbox(self) -> bool {
        use Fault::*;
        !matches!(
            self,
            Kill | Pause
                | EmptyDisk
                | OldDisk
                | CorruptLog
                | Remove
                | FlipBits
                | Drain
                | Join
                | Stop
                | KillExecutors
                | SlowProcessor
        )
    }

    fn spoils_disk(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::OldDisk | Self::CorruptLog | Self::FlipBits)
    }
}

impl Episode {
    pub fn of_leader(faults: &[Fault]) -> Self {
        Self { faults: faults.into(), leader: true, brief: false }
    }

    pub fn of_followers(faults: &[Fault]) -> Self {
        Self { leader: false, ..Self::of_leader(faults) }
    }

    /// Also kills the executors of one more worker, if the other faults have left one of the `workers`.
    pub fn with_killed_executors(mut self, workers: usize) -> Self {
        if self.faults.len() < workers {
            self.faults.push(Fault::KillExecutors);
        }
        self
    }

    /// Also slows down one more worker's link or processor, if the other faults have left one of the `workers`.
    pub fn with_slow_worker(mut self, random: &mut impl Rng, workers: usize) -> Self {
        if self.faults.len() < workers {
            self.faults.push(if random.random() { Fault::SlowLink } else { Fault::SlowProcessor });
        }
        self
    }

    /// Within what is promised: one disk is destroyed at most, and a majority only stops or fills up.
    pub fn draw(random: &mut impl Rng, workers: usize) -> Self {
        let minority = (workers - 1) / 2;
        let mut faults = Vec::new();
        if random.random_bool(0.15) {
            let fault = *[Fault::Kill, Fault::Pause, Fault::PowerLoss, Fault::FullDisk, Fault::Stop]
                .choose(random)
                .expect("not empty");
            faults = vec![fault; if random.random() { workers } else { minority + 1 }];
        }
        let count = if random.random() { 1 } else { random.random_range(1..=minority) };
        let mut choices = <Fault as clap::ValueEnum>::value_variants().to_vec();
        // The faults that were added later are not drawn, so that every seed keeps its meaning.
        choices.retain(|&fault| fault <= Fault::Stop);
        while faults.len() < count {
            let fault = *choices.choose(random).expect("not empty");
            let clashes = |other: &Fault| {
                (fault.spoils_disk() && other.spoils_disk()) || (fault, *other) == (Fault::Join, Fault::Join)
            };
            if !faults.iter().any(clashes) {
                faults.push(fault);
            }
        }
        Self { faults, leader: random.random(), brief: random.random_bool(0.4) }
    }
}

pub struct Nemesis<'a> {
    rig: &'a mut Rig,
    workload: &'a Workload,
    random: StdRng,
    /// The faults in force, with their machines.
    struck: Vec<(Fault, usize)>,
    flips: Vec<Flip>,
}

impl<'a> Nemesis<'a> {
    pub fn new(rig: &'a mut Rig, workload: &'a Workload, seed: u64) -> io::Result<Self> {
        rig.running().into_iter().try_for_each(|machine| rig.back_up(machine))?;
        Ok(Self { rig, workload, random: StdRng::seed_from_u64(seed), struck: Vec::new(), flips: Vec::new() })
    }

    /// Says whether the cluster was whole again afterwards.
    pub fn play(&mut self, episode: &Episode) -> io::Result<bool> {
        sleep(Duration::from_millis(self.random.random_range(500..2000)));
        let workers = self.workload.caller.status()?;
        self.struck = episode.faults.iter().copied().zip(self.choose(episode, &workers)).collect();
        if episode.faults.contains(&Fault::PowerLoss) {
            self.workload.save_two(self.random.random())?;
        }
        self.strike(&workers)?;
        let struck = now();
        self.hold(episode)?;
        self.workload.caller.history.record(&Event::Healing { at: now() })?;
        self.heal()?;
        if episode.brief {
            // Until then, a worker may be shown as up only because it has not been missed yet.
            // Silence begins with the strike, but other faults may stop a worker at any time while they last.
            let mut missed = now() + DEATH_BOUND_MS;
            if episode.faults.iter().all(|fault| fault.silences()) {
                missed = missed.min(struck + DEATH_BOUND_MS + DEATH_SLACK_MS);
            }
            sleep(Duration::from_millis(missed.saturating_sub(now())));
        }
        Ok(await_whole(self.rig, &self.workload.caller)? && self.await_repair()?)
    }

    fn choose(&mut self, episode: &Episode, workers: &[Worker]) -> Vec<usize> {
        let mut machines: Vec<usize> = (0..self.rig.founders()).collect();
        machines.shuffle(&mut self.random);
        let leads =
            |machine| workers.iter().any(|one| one.leader && one.address == self.rig.address(machine));
        machines.sort_by_key(|&machine| leads(machine) != episode.leader);
        let place = |(fault, machine)| if fault == &Fault::Join { self.rig.spare() } else { machine };
        episode.faults.iter().zip(machines).map(place).collect()
    }

    fn strike(&mut self, workers: &[Worker]) -> io::Result<()> {
        use Fault::*;
        let dying = self.machines_with(&[Kill, PowerLoss, EmptyDisk, OldDisk, CorruptLog, Remove]);
        self.rig.kill(&dying)?;
        // An operator's commands take time and need a leader, so they come last.
        self.struck.sort_by_key(|&(fault, _)| matches!(fault, Remove | Drain));
        for (fault, machine) in self.struck.clone() {
            let address = self.rig.address(machine).to_string();
            match fault {
                Kill | PowerLoss | EmptyDisk | OldDisk | CorruptLog | Remove | Drain => {}
                SlowDisk | SlowProcessor => {}
                SlowLink => self.rig.need_sandbox()?.limit_link(machine, SLOW_LINK_MBIT_PER_SECOND)?,
                Stop | KillExecutors => continue,
                Pause => self.rig.signal(machine, Signal::STOP)?,
                Partition | Blackout | Mute | Deaf | BrokenLink => self.cut(fault, machine)?,
                FullDisk => self.rig.disk(machine)?.fill()?,
                HungDisk => self.rig.disk(machine)?.freeze()?,
                FlipBits => {
                    let copies = self.rig.copies(machine).into_iter();
                    self.flips = copies.filter_map(|path| Flip::make(path, &mut self.random)).collect();
                }
                Join => self.rig.wipe(machine).and_then(|()| self.rig.start(machine))?,
            }
            self.workload.caller.history.record(&Event::Fault {
                at: now(),
                fault,
                workers: vec![address],
            })?;
        }
        self.stop(self.machines_with(&[Stop]))?;
        self.machines_with(&[Drain])
            .into_iter()
            .try_for_each(|machine| self.order("drain", machine, workers))?;
        self.machines_with(&[Remove])
            .into_iter()
            .try_for_each(|machine| self.order("remove", machine, workers))
    }

    fn stop(&mut self, mut machines: Vec<usize>) -> io::Result<()> {
        machines.iter().try_for_each(|&machine| self.rig.ask_to_stop(machine))?;
        let (rig, history, mut outcome) = (&mut *self.rig, &self.workload.caller.history, Ok(()));
        let gone = |worker: &str| {
            history.record(&Event::Fault { at: now(), fault: Fault::Stop, workers: vec![worker.into()] })
        };
        within(STOP_BOUND + Duration::from_millis(DEATH_SLACK_MS), || {
            let ended: Vec<_> =
                machines.extract_if(.., |&mut it| rig.has_ended(it).unwrap_or(true)).collect();
            outcome = ended.into_iter().try_for_each(|machine| gone(rig.address(machine)));
            machines.is_empty() || outcome.is_err()
        });
        outcome?;
        rig.kill(&machines)?;
        machines.into_iter().map(|machine| rig.address(machine)).try_for_each(|worker| {
            history.saw(Sight::Lingered { worker: worker.into() }).and_then(|()| gone(worker))
        })
    }

    fn cut(&mut self, fault: Fault, machine: usize) -> io::Result<()> {
        // A worker with some other fault may still lead, and so must be on the far side.
        let near = self.machines_with(&[Fault::Partition, Fault::Blackout, Fault::Mute, Fault::Deaf]);
        let is_far = |host: &usize| *host != machine && !near.contains(host);
        let mut others: Vec<usize> = (0..self.rig.founders()).filter(is_far).collect();
        match fault {
            Fault::Blackout => others = (0..=self.rig.client_host()).collect(),
            Fault::BrokenLink => {
                // A link to a worker that is dead or frozen carries nothing to break.
                others.retain(|host| self.struck.iter().all(|(_, struck)| struck != host));
                others = others.choose(&mut self.random).into_iter().copied().collect();
            }
            _ => {}
        }
        let outward = others.iter().filter(|_| fault != Fault::Deaf).map(|&other| (machine, other));
        let inward = others.iter().filter(|_| fault != Fault::Mute).map(|&other| (other, machine));
        self.rig.need_sandbox()?.cut(outward.chain(inward))
    }

    /// Gives an operator's order, again if need be: a worker can be removed only once it is known dead.
    fn order(&self, verb: &str, machine: usize, workers: &[Worker]) -> io::Result<()> {
        let Some(worker) = workers.iter().find(|one| one.address == self.rig.address(machine)) else {
            return Ok(());
        };
        let mut outcome = Ok(());
        within(RECOVERY_BOUND, || {
            outcome = self.workload.caller.insist(&["cluster", verb, &worker.id]).map(drop);
            outcome.is_ok()
        });
        outcome
    }

    fn hold(&mut self, episode: &Episode) -> io::Result<()> {
        let silent = self.struck.iter().filter(|(fault, _)| fault.silences()).count();
        let (began, has_majority) = (now(), silent * 2 < self.rig.founders());
        let least = match episode.brief {
            true => Duration::from_millis(self.random.random_range(0..5000)),
            false if has_majority => LEAST_HOLD,
            false => PATIENCE + LEAST_HOLD,
        };
        loop {
            let held = Duration::from_millis(now() - began);
            let awaited = has_majority && !episode.brief && !self.workload.caller.has_moved_on_from(began);
            if held > CALL_BOUND || (held > least && !awaited) {
                return Ok(());
            }
            self.keep_up()?;
        }
    }

    /// Some faults take constant work.
    fn keep_up(&mut self) -> io::Result<()> {
        for machine in self.machines_with(&[Fault::FullDisk]) {
            self.rig.disk(machine)?.fill()?;
        }
        for machine in self.machines_with(&[Fault::FlipBits]) {
            if let Some(run) = self.rig.runs(machine).choose(&mut self.random) {
                Flip::make(run.clone(), &mut self.random);
            }
        }
        for machine in self.machines_with(&[Fault::KillExecutors]) {
            if self.random.random_bool(EXECUTOR_KILL_CHANCE) {
                let workers = vec![self.rig.address(machine).into(); self.rig.kill_executors(machine)];
                let event = Event::Fault { at: now(), fault: Fault::KillExecutors, workers };
                self.workload.caller.history.record(&event)?;
            }
        }
        for machine in self.machines_with(&[Fault::SlowDisk]) {
            self.rig.disk(machine)?.freeze()?;
            sleep(STUTTER);
            self.rig.disk(machine)?.thaw()?;
        }
        for machine in self.machines_with(&[Fault::SlowProcessor]) {
            self.rig.pause_with_executors(machine, PROCESSOR_PAUSE)?;
        }
        sleep(Duration::from_millis(50));
        Ok(())
    }

    fn heal(&mut self) -> io::Result<()> {
        use Fault::*;
        self.rig.sandbox.iter().try_for_each(|sandbox| sandbox.mend())?;
        for &(fault, machine) in &self.struck {
            match fault {
                Pause => self.rig.signal(machine, Signal::CONT)?,
                SlowLink => self.rig.need_sandbox()?.restore_link(machine)?,
                PowerLoss => self.rig.lose_power(machine)?,
                EmptyDisk => self.rig.wipe(machine)?,
                OldDisk => self.rig.restore(machine)?,
                CorruptLog => _ = Flip::make(self.rig.log(machine), &mut self.random),
                FullDisk => self.rig.disk(machine)?.make_room()?,
                HungDisk => self.rig.disk(machine)?.thaw()?,
                _ => {}
            }
        }
        (0..self.rig.founders()).try_for_each(|machine| self.rig.start(machine))?;
        // First, or the wait below would be for a worker that has rightly left.
        self.await_departure(Drain)?;
        for machine in self.machines_with(&[Join]) {
            await_up(self.rig, &self.workload.caller)?;
            self.order("drain", machine, &self.workload.caller.status()?)?;
        }
        self.await_departure(Join)
    }

    /// Waits for the workers with this fault to be drained, and starts the founders among them afresh.
    fn await_departure(&mut self, fault: Fault) -> io::Result<()> {
        for machine in self.machines_with(&[fault]) {
            if !within(RECOVERY_BOUND, || self.rig.has_ended(machine).unwrap_or(true)) {
                let workers = vec![format!("{}, which was never drained", self.rig.address(machine))];
                self.workload.caller.history.saw(Sight::Absent { workers })?;
            }
        }
        (0..self.rig.founders()).try_for_each(|machine| self.rig.start(machine))
    }

    /// Until this is so, the loss of another disk would be a second loss.
    fn await_repair(&mut self) -> io::Result<bool> {
        // The cluster may not know that a copy is missing, and a disk may hold one that it does not count.
        let short_now = || {
            self.workload
                .caller
                .short_of(DEFAULT_COPIES)
                .map(|tables| &tables | &self.rig.short_of(DEFAULT_COPIES))
        };
        let mut short = short_now()?;
        let repaired = within(RECOVERY_BOUND, || {
            if let Ok(still) = short_now() {
                short = &short & &still;
            }
            self.flips.retain(Flip::remains);
            short.is_empty() && self.flips.is_empty()
        });
        if !repaired {
            let files =
                short.into_iter().chain(self.flips.iter().map(|flip| flip.path.display().to_string()));
            self.workload.caller.history.saw(Sight::Unrepaired { files: files.collect() })?;
        }
        Ok(repaired)
    }

    fn machines_with(&self, faults: &[Fault]) -> Vec<usize> {
        self.struck.iter().filter(|(fault, _)| faults.contains(fault)).map(|&(_, machine)| machine).collect()
    }
}

/// Waits until exactly the running workers are members, and are up. Gives those that are not.
fn await_up(rig: &mut Rig, caller: &Caller) -> io::Result<Vec<String>> {
    let (mut absent, mut outcome) = (Vec::new(), Ok(()));
    within(RECOVERY_BOUND, || {
        let workers = caller.status().map_err(|error| outcome = Err(error)).unwrap_or_default();
        let is_up = |address: &String| workers.iter().any(|one| &one.address == address && one.is_up());
        let running = rig.running().into_iter().map(|machine| rig.address(machine).to_string());
        absent = running.filter(|address| !is_up(address)).collect();
        absent.extend(workers.iter().filter(|one| !one.is_up()).map(|one| one.id.clone()));
        absent.is_empty()
    });
    rig.running().into_iter().try_for_each(|machine| rig.has_ended(machine).map(drop))?;
    outcome.map(|()| absent)
}

/// Waits until every running worker is up, and records whether that came.
pub fn await_whole(rig: &mut Rig, caller: &Caller) -> io::Result<bool> {
    let workers = await_up(rig, caller)?;
    let is_whole = workers.is_empty();
    let sight = Sight::Absent { workers };
    caller.history.record(&if is_whole {
        Event::Whole { at: now() }
    } else {
        Event::Seen { at: now(), sight }
    })?;
    Ok(is_whole)
}
