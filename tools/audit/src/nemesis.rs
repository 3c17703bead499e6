//! Injects seeded faults into a testbed, one *episode* at a time. An episode injects its faults, holds them,
//! undoes them, and waits until the cluster has recovered.
//!
//! A fault that leaves a majority is usually held until every call that it interrupted has ended, and a new
//! job has too. A wait that lacks a timeout is therefore not rescued by the healing.

use std::io;
use std::thread::sleep;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::check::DEATH_BOUND_MS;
use crate::history::{Fault, HistoryEvent, Observation, WorkerEntry, now};
use crate::testbed::{BitFlip, Signal, Testbed};
use crate::wait_until;
use crate::workload::{CALL_TIMEOUT, CallRecorder, DEFAULT_COPIES, LEADER_TIMEOUT, Workload};

/// How long workers may take to come up again, replicas to be repaired, and files to be removed.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// The nemesis waits this much longer than it should have to, in case the host is busy. No check allows for it.
const BUSY_HOST_SLACK_MS: u64 = 2_000;
/// This is long enough to detect a death that was not declared in time.
const MIN_FAULT_DURATION: Duration = Duration::from_secs(8);
/// A worker's grace period after SIGTERM, plus the second that it may take beyond that.
const STOP_TIMEOUT: Duration = Duration::from_secs(26);
/// A slow disk is repeatedly frozen for this long.
const DISK_STALL: Duration = Duration::from_millis(400);
/// With this chance in each round, a worker's executors are killed about twice a second.
const EXECUTOR_KILL_CHANCE: f64 = 0.1;
/// A slow processor is paused for this long, and then runs until the next round of
/// [`Nemesis::maintain_faults`].
const PROCESSOR_PAUSE: Duration = Duration::from_millis(450);
const SLOW_LINK_MBIT_PER_SECOND: u32 = 20;

#[derive(Clone, Debug)]
pub struct Episode {
    /// Each fault is injected into a different worker.
    pub faults: Vec<Fault>,
    /// Whether the first fault hits the leader. The others never do.
    pub leader: bool,
    /// Whether to undo the faults after a few seconds at most, in the middle of the recovery.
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

    fn damages_disk(self) -> bool {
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

    /// Draws an episode that the promises cover: at most one disk is destroyed, and a majority only stops or
    /// fills its disks.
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
                (fault.damages_disk() && other.damages_disk())
                    || (fault, *other) == (Fault::Join, Fault::Join)
            };
            if !faults.iter().any(clashes) {
                faults.push(fault);
            }
        }
        Self { faults, leader: random.random(), brief: random.random_bool(0.4) }
    }
}

pub struct Nemesis<'a> {
    testbed: &'a mut Testbed,
    workload: &'a Workload,
    random: StdRng,
    /// The faults in force, with their machines.
    injected: Vec<(Fault, usize)>,
    flips: Vec<BitFlip>,
}

impl<'a> Nemesis<'a> {
    pub fn new(testbed: &'a mut Testbed, workload: &'a Workload, seed: u64) -> io::Result<Self> {
        testbed.running().into_iter().try_for_each(|machine| testbed.back_up(machine))?;
        Ok(Self {
            testbed,
            workload,
            random: StdRng::seed_from_u64(seed),
            injected: Vec::new(),
            flips: Vec::new(),
        })
    }

    /// Runs an episode, and returns whether the cluster recovered from it.
    pub fn run_episode(&mut self, episode: &Episode) -> io::Result<bool> {
        sleep(Duration::from_millis(self.random.random_range(500..2000)));
        let workers = self.workload.caller.status()?;
        self.injected = episode.faults.iter().copied().zip(self.choose(episode, &workers)).collect();
        if episode.faults.contains(&Fault::PowerLoss) {
            self.workload.save_two(self.random.random())?;
        }
        self.inject(&workers)?;
        let injected_at = now();
        self.hold(episode)?;
        self.workload.caller.history.record(&HistoryEvent::Healing { at: now() })?;
        self.heal()?;
        if episode.brief {
            // Until then, a worker may be shown as up only because its silence has not been detected. An
            // unreachable worker is silent from the injection on, but other faults may stop a worker at any
            // time while they last.
            let mut missed = now() + DEATH_BOUND_MS;
            if episode.faults.iter().all(|fault| fault.makes_unreachable()) {
                missed = missed.min(injected_at + DEATH_BOUND_MS + BUSY_HOST_SLACK_MS);
            }
            sleep(Duration::from_millis(missed.saturating_sub(now())));
        }
        Ok(await_recovery(self.testbed, &self.workload.caller)? && self.await_repair()?)
    }

    fn choose(&mut self, episode: &Episode, workers: &[WorkerEntry]) -> Vec<usize> {
        let mut machines: Vec<usize> = (0..self.testbed.founders()).collect();
        machines.shuffle(&mut self.random);
        let leads =
            |machine| workers.iter().any(|one| one.leader && one.address == self.testbed.address(machine));
        machines.sort_by_key(|&machine| leads(machine) != episode.leader);
        let place = |(fault, machine)| if fault == &Fault::Join { self.testbed.spare() } else { machine };
        episode.faults.iter().zip(machines).map(place).collect()
    }

    fn inject(&mut self, workers: &[WorkerEntry]) -> io::Result<()> {
        use Fault::*;
        let dying = self.machines_with(&[Kill, PowerLoss, EmptyDisk, OldDisk, CorruptLog, Remove]);
        self.testbed.kill(&dying)?;
        // An operator's commands take time and need a leader, so they come last.
        self.injected.sort_by_key(|&(fault, _)| matches!(fault, Remove | Drain));
        for (fault, machine) in self.injected.clone() {
            let address = self.testbed.address(machine).to_string();
            match fault {
                Kill | PowerLoss | EmptyDisk | OldDisk | CorruptLog | Remove | Drain => {}
                SlowDisk | SlowProcessor => {}
                SlowLink => self.testbed.require_sandbox()?.limit_link(machine, SLOW_LINK_MBIT_PER_SECOND)?,
                Stop | KillExecutors => continue,
                Pause => self.testbed.signal(machine, Signal::STOP)?,
                Partition | Isolate | DropOutbound | DropInbound | BrokenLink => self.cut(fault, machine)?,
                FullDisk => self.testbed.disk(machine)?.fill()?,
                HungDisk => self.testbed.disk(machine)?.freeze()?,
                FlipBits => {
                    let copies = self.testbed.copies(machine).into_iter();
                    self.flips = copies.filter_map(|path| BitFlip::make(path, &mut self.random)).collect();
                }
                Join => self.testbed.wipe(machine).and_then(|()| self.testbed.start(machine))?,
            }
            self.workload.caller.history.record(&HistoryEvent::Fault {
                at: now(),
                fault,
                workers: vec![address],
            })?;
        }
        self.stop(self.machines_with(&[Stop]))?;
        self.machines_with(&[Drain])
            .into_iter()
            .try_for_each(|machine| self.run_admin_command("drain", machine, workers))?;
        self.machines_with(&[Remove])
            .into_iter()
            .try_for_each(|machine| self.run_admin_command("remove", machine, workers))
    }

    fn stop(&mut self, mut machines: Vec<usize>) -> io::Result<()> {
        machines.iter().try_for_each(|&machine| self.testbed.ask_to_stop(machine))?;
        let (testbed, history, mut outcome) = (&mut *self.testbed, &self.workload.caller.history, Ok(()));
        let gone = |worker: &str| {
            history.record(&HistoryEvent::Fault {
                at: now(),
                fault: Fault::Stop,
                workers: vec![worker.into()],
            })
        };
        wait_until(STOP_TIMEOUT + Duration::from_millis(BUSY_HOST_SLACK_MS), || {
            let ended: Vec<_> =
                machines.extract_if(.., |&mut it| testbed.has_ended(it).unwrap_or(true)).collect();
            outcome = ended.into_iter().try_for_each(|machine| gone(testbed.address(machine)));
            machines.is_empty() || outcome.is_err()
        });
        outcome?;
        testbed.kill(&machines)?;
        machines.into_iter().map(|machine| testbed.address(machine)).try_for_each(|worker| {
            history
                .record_observation(Observation::IgnoredSigterm { worker: worker.into() })
                .and_then(|()| gone(worker))
        })
    }

    fn cut(&mut self, fault: Fault, machine: usize) -> io::Result<()> {
        // A worker with another fault may still be the leader, so it must be on the far side of the cut.
        let near =
            self.machines_with(&[Fault::Partition, Fault::Isolate, Fault::DropOutbound, Fault::DropInbound]);
        let is_far = |host: &usize| *host != machine && !near.contains(host);
        let mut others: Vec<usize> = (0..self.testbed.founders()).filter(is_far).collect();
        match fault {
            Fault::Isolate => others = (0..=self.testbed.client_host()).collect(),
            Fault::BrokenLink => {
                // Breaking a link to a dead or paused worker would have no effect.
                others.retain(|host| self.injected.iter().all(|(_, injected)| injected != host));
                others = others.choose(&mut self.random).into_iter().copied().collect();
            }
            _ => {}
        }
        let outward = others.iter().filter(|_| fault != Fault::DropInbound).map(|&other| (machine, other));
        let inward = others.iter().filter(|_| fault != Fault::DropOutbound).map(|&other| (other, machine));
        self.testbed.require_sandbox()?.cut(outward.chain(inward))
    }

    /// Runs an operator's command, with retries, because a worker can be removed only once it is declared
    /// dead.
    fn run_admin_command(&self, verb: &str, machine: usize, workers: &[WorkerEntry]) -> io::Result<()> {
        let Some(worker) = workers.iter().find(|one| one.address == self.testbed.address(machine)) else {
            return Ok(());
        };
        let mut outcome = Ok(());
        wait_until(RECOVERY_TIMEOUT, || {
            outcome = self.workload.caller.run_checked(&["cluster", verb, &worker.id]).map(drop);
            let must_stay =
                |error: &io::Error| error.to_string().contains("may have the last intact replica");
            if self.may_hit_all_holders() && outcome.as_ref().is_err_and(must_stay) {
                outcome = Ok(());
            }
            outcome.is_ok()
        });
        outcome
    }

    /// Whether the faults can leave a file without a holder that is up and has it. A removal must then be refused.
    fn may_hit_all_holders(&self) -> bool {
        use Fault::*;
        let harmless = self.machines_with(&[Join, Drain, KillExecutors, SlowProcessor, SlowLink, SlowDisk]);
        self.injected.len() - harmless.len() >= DEFAULT_COPIES
    }

    fn hold(&mut self, episode: &Episode) -> io::Result<()> {
        let silent = self.injected.iter().filter(|(fault, _)| fault.makes_unreachable()).count();
        let (began, has_majority) = (now(), silent * 2 < self.testbed.founders());
        let min_duration = match episode.brief {
            true => Duration::from_millis(self.random.random_range(0..5000)),
            false if has_majority => MIN_FAULT_DURATION,
            false => LEADER_TIMEOUT + MIN_FAULT_DURATION,
        };
        loop {
            let held = Duration::from_millis(now() - began);
            let awaited = has_majority && !episode.brief && !self.workload.caller.has_progressed_since(began);
            if held > CALL_TIMEOUT || (held > min_duration && !awaited) {
                return Ok(());
            }
            self.maintain_faults()?;
        }
    }

    /// Does the continuous work that some faults need.
    fn maintain_faults(&mut self) -> io::Result<()> {
        for machine in self.machines_with(&[Fault::FullDisk]) {
            self.testbed.disk(machine)?.fill()?;
        }
        for machine in self.machines_with(&[Fault::FlipBits]) {
            if let Some(run) = self.testbed.runs(machine).choose(&mut self.random) {
                BitFlip::make(run.clone(), &mut self.random);
            }
        }
        for machine in self.machines_with(&[Fault::KillExecutors]) {
            if self.random.random_bool(EXECUTOR_KILL_CHANCE) {
                let workers =
                    vec![self.testbed.address(machine).into(); self.testbed.kill_executors(machine)];
                let event = HistoryEvent::Fault { at: now(), fault: Fault::KillExecutors, workers };
                self.workload.caller.history.record(&event)?;
            }
        }
        for machine in self.machines_with(&[Fault::SlowDisk]) {
            self.testbed.disk(machine)?.freeze()?;
            sleep(DISK_STALL);
            self.testbed.disk(machine)?.thaw()?;
        }
        for machine in self.machines_with(&[Fault::SlowProcessor]) {
            self.testbed.pause_with_executors(machine, PROCESSOR_PAUSE)?;
        }
        sleep(Duration::from_millis(50));
        Ok(())
    }

    fn heal(&mut self) -> io::Result<()> {
        use Fault::*;
        self.testbed.sandbox.iter().try_for_each(|sandbox| sandbox.remove_partitions())?;
        for &(fault, machine) in &self.injected {
            match fault {
                Pause => self.testbed.signal(machine, Signal::CONT)?,
                SlowLink => self.testbed.require_sandbox()?.restore_link(machine)?,
                PowerLoss => self.testbed.lose_power(machine)?,
                EmptyDisk => self.testbed.wipe(machine)?,
                OldDisk => self.testbed.restore(machine)?,
                CorruptLog => _ = BitFlip::make(self.testbed.log(machine), &mut self.random),
                FullDisk => self.testbed.disk(machine)?.free_space()?,
                HungDisk => self.testbed.disk(machine)?.thaw()?,
                _ => {}
            }
        }
        (0..self.testbed.founders()).try_for_each(|machine| self.testbed.start(machine))?;
        // This comes first, or the wait below would be for a worker that has correctly left.
        self.await_departure(Drain)?;
        for machine in self.machines_with(&[Join]) {
            await_up(self.testbed, &self.workload.caller)?;
            self.run_admin_command("drain", machine, &self.workload.caller.status()?)?;
        }
        self.await_departure(Join)
    }

    /// Waits for the workers with this fault to be drained, and restarts the founders among them.
    fn await_departure(&mut self, fault: Fault) -> io::Result<()> {
        for machine in self.machines_with(&[fault]) {
            if !wait_until(RECOVERY_TIMEOUT, || self.testbed.has_ended(machine).unwrap_or(true)) {
                let workers = vec![format!("{}, which was never drained", self.testbed.address(machine))];
                self.workload.caller.history.record_observation(Observation::NotRecovered { workers })?;
            }
        }
        (0..self.testbed.founders()).try_for_each(|machine| self.testbed.start(machine))
    }

    /// Waits for all replicas to be repaired. Until then, the loss of another disk would be a second loss.
    fn await_repair(&mut self) -> io::Result<bool> {
        // The cluster may not know that a replica is missing, and a disk may hold one that the cluster does
        // not count.
        let short_now = || {
            self.workload
                .caller
                .under_replicated(DEFAULT_COPIES)
                .map(|tables| &tables | &self.testbed.under_replicated(DEFAULT_COPIES))
        };
        let mut short = short_now()?;
        let repaired = wait_until(RECOVERY_TIMEOUT, || {
            if let Ok(still) = short_now() {
                short = &short & &still;
            }
            self.flips.retain(BitFlip::remains);
            short.is_empty() && self.flips.is_empty()
        });
        if !repaired {
            let files =
                short.into_iter().chain(self.flips.iter().map(|flip| flip.path.display().to_string()));
            self.workload
                .caller
                .history
                .record_observation(Observation::Unrepaired { files: files.collect() })?;
        }
        Ok(repaired)
    }

    fn machines_with(&self, faults: &[Fault]) -> Vec<usize> {
        self.injected
            .iter()
            .filter(|(fault, _)| faults.contains(fault))
            .map(|&(_, machine)| machine)
            .collect()
    }
}

/// Waits until exactly the running workers are members, and are up. Returns those that are not.
fn await_up(testbed: &mut Testbed, caller: &CallRecorder) -> io::Result<Vec<String>> {
    let (mut absent, mut outcome) = (Vec::new(), Ok(()));
    wait_until(RECOVERY_TIMEOUT, || {
        let workers = caller.status().map_err(|error| outcome = Err(error)).unwrap_or_default();
        let is_up = |address: &String| workers.iter().any(|one| &one.address == address && one.is_up());
        let running = testbed.running().into_iter().map(|machine| testbed.address(machine).to_string());
        absent = running.filter(|address| !is_up(address)).collect();
        absent.extend(workers.iter().filter(|one| !one.is_up()).map(|one| one.id.clone()));
        absent.is_empty()
    });
    testbed.running().into_iter().try_for_each(|machine| testbed.has_ended(machine).map(drop))?;
    outcome.map(|()| absent)
}

/// Waits until every running worker is up, and records whether that happened.
pub fn await_recovery(testbed: &mut Testbed, caller: &CallRecorder) -> io::Result<bool> {
    let workers = await_up(testbed, caller)?;
    let has_recovered = workers.is_empty();
    let observation = Observation::NotRecovered { workers };
    caller.history.record(&if has_recovered {
        HistoryEvent::Recovered { at: now() }
    } else {
        HistoryEvent::Observed { at: now(), observation }
    })?;
    Ok(has_recovered)
}
