//! A cluster of consensus instances on virtual time. It checks agreement and linearizable reads as it runs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewater_consensus::{
    Consensus, ConsensusConfig, ConsensusEvent, ConsensusMessage, FoundingRequest, LogWrite, PersistentState,
    ReadId, WriteId,
};
use tidewater_types::format::{Build, FormatVersion};
use tidewater_types::{ByteCount, Member, WorkerId};

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Default)]
pub struct RaftMachine {
    pub process: Option<Consensus>,
    pub disk: Option<PersistentState>,
    /// The restart marker, which names the last write.
    pub marker: Option<WriteId>,
    pub write_time: Duration,
    pub paused_until: Duration,
    pub cores: u32,
    /// The installed program, if it is not this one.
    pub build: Option<Build>,
    /// The applied commands. Each is a number.
    pub state: Vec<u64>,
    pub removed: bool,
    pub has_diverged: bool,
    pub was_refused: bool,
    writing: Option<(Duration, LogWrite)>,
    /// The pending reads, each with the number of commands that had been committed when it began.
    reads: Vec<(ReadId, usize)>,
}

impl RaftMachine {
    fn write(&mut self, write: LogWrite) {
        self.marker = Some(write.id());
        self.disk = Some(PersistentState::after(self.disk.take(), write));
    }
}

/// The disk and the marker of a machine that is stopped while a copy of its folder runs at its address.
pub type Original = (Option<PersistentState>, Option<WriteId>);

pub struct RaftCluster {
    pub now: Duration,
    pub random: SmallRng,
    pub machines: Vec<RaftMachine>,
    /// Pairs (from, to) whose messages are lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The probability that a message is lost, and also that it is duplicated, and that it is delayed.
    pub network_fault_rate: f64,
    pub trust_disks: bool,
    /// Whether workers start as with `--replace-lost-disk`.
    pub replaces_lost_disks: bool,
    /// Whether a start restarts only the process. If not, it reboots the machine.
    pub keeps_markers: bool,
    pub committed: Vec<u64>,
    pub messages: u64,
    pub reads_answered: u64,
    pub founders: usize,
    pub is_temporary: bool,
    /// A machine's address is its index plus this. Nothing answers at a lower address.
    pub first_address: usize,
    commands: u64,
    leaders: BTreeMap<u64, WorkerId>,
    in_flight: BTreeMap<(Duration, u64), (usize, Bytes)>,
}

impl RaftCluster {
    /// Starts a new cluster, and returns once every worker votes.
    pub fn bootstrap(size: usize, seed: u64) -> Self {
        Self::switched_off(size, seed).found()
    }

    /// Like [`Self::bootstrap`], but a cluster of one or two is temporary, because no other can grow.
    pub fn growable(size: usize, seed: u64) -> Self {
        Self { is_temporary: size < 3, ..Self::switched_off(size, seed) }.found()
    }

    /// Starts a cluster, and then adds workers that list only its founders.
    pub fn grown(founders: usize, size: usize, seed: u64) -> Self {
        let mut cluster = Self::growable(founders, seed);
        (founders..size).for_each(|_| _ = cluster.add());
        cluster.run_until("grown", ms(5000), Self::is_healthy);
        cluster
    }

    pub fn found(mut self) -> Self {
        (0..self.machines.len()).for_each(|index| self.start(index));
        self.init(0..self.machines.len());
        self.run_until("founded", ms(5000), Self::is_healthy);
        self
    }

    /// Asks the first of these workers to found a cluster with the others.
    pub fn init(&mut self, founders: impl IntoIterator<Item = usize>) {
        let indexes = Vec::from_iter(founders);
        let founders = indexes.iter().map(|index| (self.first_address + index).to_string()).collect();
        let request = FoundingRequest { founders, is_temporary: self.is_temporary };
        self.call(indexes[0], |process, now| process.found(now, request));
    }

    pub fn switched_off(size: usize, seed: u64) -> Self {
        Self {
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(seed),
            machines: (0..size).map(|_| RaftMachine::default()).collect(),
            cuts: BTreeSet::new(),
            network_fault_rate: 0.0,
            trust_disks: false,
            replaces_lost_disks: false,
            keeps_markers: false,
            committed: Vec::new(),
            messages: 0,
            reads_answered: 0,
            founders: size,
            is_temporary: false,
            first_address: 0,
            commands: 0,
            leaders: BTreeMap::new(),
            in_flight: BTreeMap::new(),
        }
    }

    pub fn add(&mut self) -> usize {
        self.machines.push(RaftMachine::default());
        self.start(self.machines.len() - 1);
        self.machines.len() - 1
    }

    pub fn start(&mut self, index: usize) {
        self.kill(index);
        let machine = &mut self.machines[index];
        let address_of = |index: usize| (self.first_address + index).to_string();
        let (address, failure_domain, cores) = (address_of(index), String::new(), machine.cores);
        let me = Member { id: WorkerId(0), address, failure_domain, memory: ByteCount::mib(64), cores };
        let peers = (0..self.founders).map(address_of).collect();
        let mut config = ConsensusConfig::new(me, peers, self.random.random());
        (config.trust_disk, config.snapshot_threshold) = (self.trust_disks, ByteCount::kib(2));
        config.replaces_lost_disk = self.replaces_lost_disks;
        config.build = machine.build.unwrap_or(config.build);
        config.is_log_current =
            self.keeps_markers && machine.marker == machine.disk.as_ref().map(PersistentState::last_write);
        machine.process = Some(Consensus::new(config, machine.disk.clone(), self.now));
        machine.removed = false;
        self.drain(index);
    }

    /// A write that is under way may or may not reach the disk.
    pub fn kill(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        if let Some((_, write)) = machine.writing.take().filter(|_| self.random.random()) {
            machine.write(write);
        }
        (machine.process, machine.state, machine.reads) = (None, Vec::new(), Vec::new());
    }

    pub fn restart_with(&mut self, index: usize, disk: Option<PersistentState>) {
        self.kill(index);
        self.machines[index].disk = disk;
        self.start(index);
    }

    pub fn run_copy_elsewhere(&mut self, index: usize) -> Original {
        self.kill(index);
        let original = (self.machines[index].disk.clone(), self.machines[index].marker.take());
        self.start(index);
        original
    }

    pub fn start_original(&mut self, index: usize, (disk, marker): Original) {
        self.kill(index);
        self.machines[index].marker = marker;
        self.restart_with(index, disk);
    }

    pub fn isolate(&mut self, index: usize) {
        self.cuts.extend((0..self.machines.len()).flat_map(|other| [(index, other), (other, index)]));
    }

    pub fn process(&self, index: usize) -> &Consensus {
        self.machines[index].process.as_ref().expect("it is running")
    }

    pub fn id(&self, index: usize) -> WorkerId {
        self.process(index).id().expect("it has joined")
    }

    fn running(&self) -> impl Iterator<Item = (usize, &Consensus)> {
        self.machines
            .iter()
            .enumerate()
            .filter_map(|(index, machine)| Some((index, machine.process.as_ref()?)))
    }

    /// Returns the leader with the latest term, if several believe that they lead.
    pub fn leader(&self) -> Option<usize> {
        let leaders = self.running().filter(|(_, it)| it.leader().is_some() && it.leader() == it.id());
        leaders.max_by_key(|(_, it)| it.term()).map(|(index, _)| index)
    }

    pub fn followers(&self) -> Vec<usize> {
        let leader = self.leader();
        (0..self.machines.len()).filter(|index| Some(*index) != leader).collect()
    }

    /// Whether the members are exactly the running machines, and each votes and is up to date.
    pub fn is_healthy(&self) -> bool {
        self.running().all(|(index, it)| {
            it.is_caught_up()
                && it.membership().is_stable()
                && it.id().is_some_and(|id| it.membership().is_voter(id))
                && self.machines[index].state.len() == self.committed.len()
        }) && self
            .leader()
            .is_some_and(|index| self.process(index).membership().len() == self.running().count())
    }

    pub fn call<T>(&mut self, index: usize, call: impl FnOnce(&mut Consensus, Duration) -> T) -> Option<T> {
        let machine = &mut self.machines[index];
        let result = call(machine.process.as_mut().filter(|_| machine.paused_until <= self.now)?, self.now);
        self.drain(index);
        Some(result)
    }

    pub fn propose(&mut self, index: usize) {
        self.commands += 1;
        let command = Bytes::copy_from_slice(&self.commands.to_le_bytes());
        self.call(index, |process, now| process.propose(now, command));
    }

    pub fn read(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        if let Some(Ok(read)) = machine.process.as_mut().map(|process| process.read(self.now)) {
            machine.reads.push((read, self.committed.len()));
        }
        self.call(index, |_, _| ());
    }

    /// Returns how long it takes to commit a new command, if that happens within `limit`.
    pub fn try_commit(&mut self, limit: Duration) -> Option<Duration> {
        let (start, before, mut tried) = (self.now, self.commands, None);
        while self.committed.last().is_none_or(|last| *last <= before) {
            if self.now > start + limit {
                return None;
            }
            let leader = self.leader().map(|index| (index, self.process(index).term(), self.now.as_secs()));
            if let Some((index, ..)) = leader.filter(|_| leader != tried) {
                tried = leader;
                self.propose(index);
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
    pub fn run_until(&mut self, what: &str, limit: Duration, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + limit;
        while !is_done(self) {
            assert!(self.now < deadline, "not {what} within {limit:?}:\n{}", self.describe());
            self.step();
        }
    }

    fn describe(&self) -> String {
        let line = |(index, it): (usize, &Consensus)| {
            let members = it.membership().members().map(|it| it.id);
            let votes: Vec<_> = members.map(|id| (id.0, it.membership().is_voter(id))).collect();
            let (id, term, leader, applied) =
                (it.id(), it.term(), it.leader(), self.machines[index].state.len());
            let settled = it.membership().is_stable();
            format!(
                "{index}: {id:?}, term {term} of {leader:?}, applied {applied}, votes {votes:?}, settled {settled}\n"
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
            if self.machines[to].paused_until > self.now {
                self.in_flight.insert((self.machines[to].paused_until, serial), (to, frame));
            } else {
                self.call(to, |process, now| {
                    process.handle_message(now, ConsensusMessage::decode(frame).unwrap())
                });
            }
        }
        for index in 0..self.machines.len() {
            let machine = &mut self.machines[index];
            let is_done = |(began, _): &mut (Duration, LogWrite)| {
                (*began + machine.write_time).max(machine.paused_until) <= self.now
            };
            if let Some((_, write)) = machine.writing.take_if(is_done) {
                machine.write(write);
                self.call(index, Consensus::handle_written);
            }
            if self.machines[index].process.as_ref().is_some_and(|process| process.poll_timeout() <= self.now)
            {
                self.call(index, Consensus::handle_timeout);
            }
        }
    }

    fn drain(&mut self, index: usize) {
        let Some(mut process) = self.machines[index].process.take() else { return };
        for _ in 0..2 {
            while let Some(event) = process.poll_event() {
                self.handle_event(index, event);
            }
            let state = &self.machines[index].state;
            process.compact_if_due(self.now, ByteCount(0), || {
                state.iter().flat_map(|it| it.to_le_bytes()).collect()
            });
        }
        if let Some(write) = process.poll_write() {
            self.machines[index].writing = Some((self.now, write));
        }
        while let Some(transmit) = process.poll_transmit() {
            let Some(to) = transmit.to.parse::<usize>().unwrap().checked_sub(self.first_address) else {
                continue;
            };
            self.send(index, to, transmit.message.encode(FormatVersion::NEWEST).unwrap().concat().into());
        }
        self.machines[index].process = Some(process);
    }

    fn send(&mut self, from: usize, to: usize, frame: Bytes) {
        if self.cuts.contains(&(from, to)) || self.random.random_bool(self.network_fault_rate) {
            return;
        }
        for _ in 0..=usize::from(self.random.random_bool(self.network_fault_rate)) {
            let longest = if self.random.random_bool(self.network_fault_rate) { 20_000 } else { 0 };
            let arrival = self.now + ms(1 + self.random.random_range(0..=longest));
            self.messages += 1;
            self.in_flight.insert((arrival, self.messages), (to, frame.clone()));
        }
    }

    fn handle_event(&mut self, index: usize, event: ConsensusEvent) {
        let number = |bytes: &[u8]| u64::from_le_bytes(bytes.try_into().unwrap());
        let machine = &mut self.machines[index];
        match event {
            ConsensusEvent::Restore(state) => {
                machine.state = state.chunks(8).map(number).collect();
                assert!(self.committed.starts_with(&machine.state), "machine {index} disagrees with the log");
            }
            ConsensusEvent::Committed { command, .. } => {
                let command = number(&command);
                match self.committed.get(machine.state.len()) {
                    Some(agreed) => assert_eq!(command, *agreed, "machine {index} disagrees with the log"),
                    None => self.committed.push(command),
                }
                machine.state.push(command);
            }
            ConsensusEvent::Leader { term, leader } => {
                machine.reads.clear();
                if let Some(leader) = leader {
                    assert_eq!(*self.leaders.entry(term).or_insert(leader), leader, "two lead term {term}");
                }
            }
            ConsensusEvent::ReadConfirmed(last) => {
                for (_, committed) in machine.reads.extract_if(.., |(read, _)| *read <= last) {
                    assert!(machine.state.len() >= committed, "machine {index} answered a stale read");
                    self.reads_answered += 1;
                }
            }
            ConsensusEvent::Unsupported(_) => unreachable!("every worker runs the same build"),
            ConsensusEvent::Removed { .. } => machine.removed = true,
            ConsensusEvent::Diverged => machine.has_diverged = true,
            ConsensusEvent::CannotGrow(_) => machine.was_refused = true,
            ConsensusEvent::Joined(_) | ConsensusEvent::Membership(_) => {}
        }
    }
}
