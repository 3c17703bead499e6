//! A cluster of bare logs on virtual time, which checks agreement and reads as it runs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewater_consensus::{Config, Consensus, Event, Message, ReadId, Saved, Write, WriteId};
use tidewater_types::{ByteCount, Member, WorkerId};

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Default)]
pub struct Machine {
    pub process: Option<Consensus>,
    pub disk: Option<Saved>,
    /// The last write, if the machine remembers it.
    pub marker: Option<WriteId>,
    pub write_time: Duration,
    pub frozen_until: Duration,
    pub cores: u32,
    /// The commands applied, each a number.
    pub state: Vec<u64>,
    pub removed: bool,
    writing: Option<(Duration, Write)>,
    /// With the number of commands that anyone had applied when each began.
    reads: Vec<(ReadId, usize)>,
}

impl Machine {
    fn write(&mut self, write: Write) {
        self.marker = Some(write.id());
        self.disk = Some(Saved::after(self.disk.take(), write));
    }
}

/// A machine that has been left idle while a copy of its folder runs at its address.
pub type Original = (Option<Saved>, Option<WriteId>);

pub struct Cluster {
    pub now: Duration,
    pub random: SmallRng,
    pub machines: Vec<Machine>,
    /// Pairs (from, to) whose messages are lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The chance of each of losing, repeating and long delaying a message.
    pub mischief: f64,
    pub trust_disks: bool,
    /// Whether only the process restarts at a start. If not, the machine reboots.
    pub keeps_markers: bool,
    pub committed: Vec<u64>,
    pub messages: u64,
    pub reads_answered: u64,
    pub founders: usize,
    commands: u64,
    leaders: BTreeMap<u64, WorkerId>,
    in_flight: BTreeMap<(Duration, u64), (usize, Bytes)>,
}

impl Cluster {
    /// Returns once every founder votes.
    pub fn found(size: usize, seed: u64) -> Self {
        let mut cluster = Self::switched_off(size, seed);
        (0..size).for_each(|at| cluster.start(at));
        cluster.until("founded", ms(5000), Self::is_whole);
        cluster
    }

    pub fn switched_off(size: usize, seed: u64) -> Self {
        Self {
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(seed),
            machines: (0..size).map(|_| Machine::default()).collect(),
            cuts: BTreeSet::new(),
            mischief: 0.0,
            trust_disks: false,
            keeps_markers: false,
            committed: Vec::new(),
            messages: 0,
            reads_answered: 0,
            founders: size,
            commands: 0,
            leaders: BTreeMap::new(),
            in_flight: BTreeMap::new(),
        }
    }

    pub fn add(&mut self) -> usize {
        self.machines.push(Machine::default());
        self.start(self.machines.len() - 1);
        self.machines.len() - 1
    }

    pub fn start(&mut self, at: usize) {
        self.kill(at);
        let machine = &mut self.machines[at];
        let (address, label, cores) = (at.to_string(), String::new(), machine.cores);
        let me = Member { id: WorkerId(0), address, failure_domain: label, memory: ByteCount::mib(64), cores };
        let peers = (0..self.founders).map(|at| at.to_string()).collect();
        let mut config = Config::new(me, peers, self.random.random());
        (config.trust_disk, config.compact_after) = (self.trust_disks, ByteCount::kib(2));
        config.is_log_current =
            self.keeps_markers && machine.marker == machine.disk.as_ref().map(Saved::last_write);
        machine.process = Some(Consensus::new(config, machine.disk.clone(), self.now));
        machine.removed = false;
        self.drain(at);
    }

    /// A write that is under way may or may not reach the disk.
    pub fn kill(&mut self, at: usize) {
        let machine = &mut self.machines[at];
        if let Some((_, write)) = machine.writing.take().filter(|_| self.random.random()) {
            machine.write(write);
        }
        (machine.process, machine.state, machine.reads) = (None, Vec::new(), Vec::new());
    }

    pub fn restart_with(&mut self, at: usize, disk: Option<Saved>) {
        self.kill(at);
        self.machines[at].disk = disk;
        self.start(at);
    }

    pub fn run_copy_elsewhere(&mut self, at: usize) -> Original {
        self.kill(at);
        let original = (self.machines[at].disk.clone(), self.machines[at].marker.take());
        self.start(at);
        original
    }

    pub fn start_original(&mut self, at: usize, (disk, marker): Original) {
        self.kill(at);
        self.machines[at].marker = marker;
        self.restart_with(at, disk);
    }

    pub fn isolate(&mut self, at: usize) {
        self.cuts.extend((0..self.machines.len()).flat_map(|other| [(at, other), (other, at)]));
    }

    pub fn process(&self, at: usize) -> &Consensus {
        self.machines[at].process.as_ref().expect("it is running")
    }

    pub fn id(&self, at: usize) -> WorkerId {
        self.process(at).id().expect("it has joined")
    }

    fn running(&self) -> impl Iterator<Item = (usize, &Consensus)> {
        self.machines.iter().enumerate().filter_map(|(at, machine)| Some((at, machine.process.as_ref()?)))
    }

    /// The one with the latest term, if several think that they lead.
    pub fn leader(&self) -> Option<usize> {
        let leaders = self.running().filter(|(_, it)| it.leader().is_some() && it.leader() == it.id());
        leaders.max_by_key(|(_, it)| it.term()).map(|(at, _)| at)
    }

    pub fn followers(&self) -> Vec<usize> {
        let leader = self.leader();
        (0..self.machines.len()).filter(|at| Some(*at) != leader).collect()
    }

    /// Whether the members are exactly the running machines, and each votes and is up to date.
    pub fn is_whole(&self) -> bool {
        self.running().all(|(at, it)| {
            it.is_caught_up()
                && it.roster().is_settled()
                && it.id().is_some_and(|id| it.roster().is_voter(id))
                && self.machines[at].state.len() == self.committed.len()
        }) && self.leader().is_some_and(|at| self.process(at).roster().len() == self.running().count())
    }

    pub fn call<T>(&mut self, at: usize, call: impl FnOnce(&mut Consensus, Duration) -> T) -> Option<T> {
        let machine = &mut self.machines[at];
        let result = call(machine.process.as_mut().filter(|_| machine.frozen_until <= self.now)?, self.now);
        self.drain(at);
        Some(result)
    }

    pub fn propose(&mut self, at: usize) {
        self.commands += 1;
        let command = Bytes::copy_from_slice(&self.commands.to_le_bytes());
        self.call(at, |process, now| process.propose(now, command));
    }

    pub fn read(&mut self, at: usize) {
        let machine = &mut self.machines[at];
        if let Some(Ok(read)) = machine.process.as_mut().map(|process| process.read(self.now)) {
            machine.reads.push((read, self.committed.len()));
        }
        self.call(at, |_, _| ());
    }

    /// How long it takes to commit a new command, if that happens within `limit`.
    pub fn try_commit(&mut self, limit: Duration) -> Option<Duration> {
        let (start, before, mut tried) = (self.now, self.commands, None);
        while self.committed.last().is_none_or(|last| *last <= before) {
            if self.now > start + limit {
                return None;
            }
            let leader = self.leader().map(|at| (at, self.process(at).term(), self.now.as_secs()));
            if let Some((at, ..)) = leader.filter(|_| leader != tried) {
                tried = leader;
                self.propose(at);
            }
            self.step();
        }
        Some(self.now - start)
    }

    #[track_caller]
    pub fn commit(&mut self, limit: Duration) -> Duration {
        self.try_commit(limit).unwrap_or_else(|| panic!("nothing was committed within {limit:?}"))
    }

    #[track_caller]
    pub fn until(&mut self, what: &str, limit: Duration, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + limit;
        while !is_done(self) {
            assert!(self.now < deadline, "not {what} within {limit:?}:\n{}", self.describe());
            self.step();
        }
    }

    fn describe(&self) -> String {
        let line = |(at, it): (usize, &Consensus)| {
            let members = it.roster().members().map(|it| it.id);
            let votes: Vec<_> = members.map(|id| (id.0, it.roster().is_voter(id))).collect();
            let (id, term, leader, applied) =
                (it.id(), it.term(), it.leader(), self.machines[at].state.len());
            let settled = it.roster().is_settled();
            format!(
                "{at}: {id:?}, term {term} of {leader:?}, applied {applied}, votes {votes:?}, settled {settled}\n"
            )
        };
        self.running().map(line).collect()
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.step();
        }
    }

    fn step(&mut self) {
        self.now += ms(10);
        while let Some(next) = self.in_flight.first_entry().filter(|next| next.key().0 <= self.now) {
            let ((_, serial), (to, frame)) = next.remove_entry();
            if self.machines[to].frozen_until > self.now {
                self.in_flight.insert((self.machines[to].frozen_until, serial), (to, frame));
            } else {
                self.call(to, |process, now| process.handle_message(now, Message::decode(frame).unwrap()));
            }
        }
        for at in 0..self.machines.len() {
            let machine = &mut self.machines[at];
            let is_done = |(began, _): &mut (Duration, Write)| {
                (*began + machine.write_time).max(machine.frozen_until) <= self.now
            };
            if let Some((_, write)) = machine.writing.take_if(is_done) {
                machine.write(write);
                self.call(at, Consensus::handle_written);
            }
            if self.machines[at].process.as_ref().is_some_and(|process| process.poll_timeout() <= self.now) {
                self.call(at, Consensus::handle_timeout);
            }
        }
    }

    fn drain(&mut self, at: usize) {
        let Some(mut process) = self.machines[at].process.take() else { return };
        for _ in 0..2 {
            while let Some(event) = process.poll_event() {
                self.hear(at, event);
            }
            let state = &self.machines[at].state;
            process.compact_if_due(self.now, || state.iter().flat_map(|it| it.to_le_bytes()).collect());
        }
        if let Some(write) = process.poll_write() {
            self.machines[at].writing = Some((self.now, write));
        }
        while let Some(transmit) = process.poll_transmit() {
            self.send(at, transmit.to.parse().unwrap(), transmit.message.encode().concat().into());
        }
        self.machines[at].process = Some(process);
    }

    fn send(&mut self, from: usize, to: usize, frame: Bytes) {
        if self.cuts.contains(&(from, to)) || self.random.random_bool(self.mischief) {
            return;
        }
        for _ in 0..=usize::from(self.random.random_bool(self.mischief)) {
            let longest = if self.random.random_bool(self.mischief) { 20_000 } else { 0 };
            let arrival = self.now + ms(1 + self.random.random_range(0..=longest));
            self.messages += 1;
            self.in_flight.insert((arrival, self.messages), (to, frame.clone()));
        }
    }

    fn hear(&mut self, at: usize, event: Event) {
        let number = |bytes: &[u8]| u64::from_le_bytes(bytes.try_into().unwrap());
        let machine = &mut self.machines[at];
        match event {
            Event::Restore(state) => {
                machine.state = state.chunks(8).map(number).collect();
                assert!(self.committed.starts_with(&machine.state), "machine {at} disagrees with the log");
            }
            Event::Committed { command, .. } => {
                let command = number(&command);
                match self.committed.get(machine.state.len()) {
                    Some(agreed) => assert_eq!(command, *agreed, "machine {at} disagrees with the log"),
                    None => self.committed.push(command),
                }
                machine.state.push(command);
            }
            Event::Leader { term, leader } => {
                machine.reads.clear();
                if let Some(leader) = leader {
                    assert_eq!(*self.leaders.entry(term).or_insert(leader), leader, "two lead term {term}");
                }
            }
            Event::Readable(last) => {
                for (_, committed) in machine.reads.extract_if(.., |(read, _)| *read <= last) {
                    assert!(machine.state.len() >= committed, "machine {at} answered a stale read");
                    self.reads_answered += 1;
                }
            }
            Event::Removed => machine.removed = true,
            Event::Joined(_) | Event::Roster(_) => {}
        }
    }
}
