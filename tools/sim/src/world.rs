//! The simulated machines, and the queue of future events in the order of virtual time.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewater_control::ControlMessage;
use tidewater_control::protocol::ClientReply;
use tidewater_types::{Resource, WorkerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::event::{Call, Operation, Pid, SimEvent, SimTaskId};
use crate::fault_state::FaultState;
use crate::history::History;
use crate::machine::Machine;
use crate::network::{MAX_DELAY_MS, Network, forge_acknowledgement};
use crate::{InjectedBug, Invariant, Scenario, SimulationSummary, Violation};

/// A slow resource is this many times slower than a healthy one.
pub const SLOWDOWN: u64 = 10;
const BASE_RATE: u64 = 1 << 20;

pub struct World {
    pub scenario: Scenario,
    pub now: Duration,
    pub random: SmallRng,
    /// A machine's address is its index here.
    pub machines: Vec<Machine>,
    /// The machine of every worker id that was ever assigned.
    pub machine_of: BTreeMap<WorkerId, usize>,
    /// When each leader was elected, and its machine.
    pub elections: Vec<(Duration, usize)>,
    pub network: Network,
    pub faults: FaultState,
    pub history: History,
    /// The calls that clients still wait on, with any reply that has come.
    pub calls: BTreeMap<Call, Option<ClientReply>>,
    pub busy_clients: usize,
    pub jobs_have_ended: bool,
    /// The operations that processes have requested, and that the executor has yet to start.
    pub operations: Vec<(Pid, Operation)>,
    /// The task that is being polled, and its process.
    pub running: (SimTaskId, Option<Pid>),
    pub violation: Option<Violation>,
    queue: BTreeMap<(Duration, u64), SimEvent>,
    serial: u64,
    fingerprint: u64,
    counts: BTreeMap<&'static str, u64>,
}

impl World {
    pub fn new(scenario: Scenario) -> Self {
        Self {
            scenario,
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(!scenario.seed),
            machines: Vec::new(),
            machine_of: BTreeMap::new(),
            elections: Vec::new(),
            network: Network::default(),
            faults: FaultState::default(),
            history: History::default(),
            calls: BTreeMap::new(),
            busy_clients: 0,
            jobs_have_ended: false,
            operations: Vec::new(),
            running: Default::default(),
            violation: None,
            queue: BTreeMap::new(),
            serial: 0,
            fingerprint: 0,
            counts: BTreeMap::new(),
        }
    }

    pub fn schedule(&mut self, after: Duration, sim_event: SimEvent) {
        let serial = self.next_serial();
        self.queue.insert((self.now + after, serial), sim_event);
    }

    /// Removes the next event from the queue, and advances the clock to it.
    pub fn next_event(&mut self) -> SimEvent {
        let ((now, _), event) = self.queue.pop_first().expect("the driver always has a pending timer");
        self.now = now;
        event
    }

    pub fn send(&mut self, from: usize, to: usize, message: &ControlMessage) {
        let frame = Bytes::from(message.encode().concat());
        self.fingerprint(&frame);
        if !self.network.is_cut(from, to) {
            self.transmit(from + to, || SimEvent::Frame { to, frame: frame.clone() });
        } else if self.has_bug(InjectedBug::StaleLeaderCommits)
            && let Some(frame) = forge_acknowledgement(&frame, to)
        {
            self.schedule(Duration::from_millis(1), SimEvent::Frame { to: from, frame });
        }
    }

    /// Schedules an arrival once, twice or not at all. Returns the number of arrivals.
    pub fn transmit(&mut self, path: usize, arrival: impl Fn() -> SimEvent) -> usize {
        let fault_rate = self.network.fault_rate;
        let count = usize::from(!self.chance(fault_rate)) + usize::from(self.chance(fault_rate));
        for _ in 0..count {
            let usual = Duration::from_micros(100 + path as u64 * 317 % 1500);
            let longest = if self.chance(0.5) { MAX_DELAY_MS } else { 100 };
            let delay = if self.chance(fault_rate) { self.millis(1..longest) } else { usual };
            self.schedule(delay, arrival());
        }
        count
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn chance(&mut self, chance: f64) -> bool {
        self.random.random_bool(chance)
    }

    pub fn millis(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.random.random_range(range.start * 1000..range.end * 1000))
    }

    /// Returns the rate at which a resource can work now. Healthy machines differ twofold.
    pub fn capacity_of(&self, at: usize, resource: Resource) -> u64 {
        let healthy = BASE_RATE * (1 + at as u64 % 2);
        if self.machines[at].slow_resource == Some(resource) { healthy / SLOWDOWN } else { healthy }
    }

    pub fn has_bug(&self, bug: InjectedBug) -> bool {
        self.scenario.bug == Some(bug)
    }

    pub fn fingerprint(&mut self, bytes: &[u8]) {
        self.fingerprint = xxh3_64_with_seed(bytes, self.fingerprint ^ self.now.as_nanos() as u64);
    }

    /// Counts an occurrence that tests may assert on, and traces it.
    pub fn count(&mut self, what: &'static str, detail: impl Display) {
        *self.counts.entry(what).or_default() += 1;
        self.trace(format_args!("{what}: {detail}"));
    }

    pub fn trace(&self, what: impl Display) {
        if self.scenario.trace {
            println!("{:9.3} {what}", self.now.as_secs_f64());
        }
    }

    pub fn violate(&mut self, invariant: Invariant, detail: String) {
        self.violation.get_or_insert(Violation { invariant, at: self.now, detail });
    }

    pub fn outcome(&mut self) -> Result<SimulationSummary, Violation> {
        let summary = SimulationSummary {
            virtual_time: self.now,
            fingerprint: self.fingerprint,
            counts: self.counts.clone(),
        };
        self.violation.take().map_or(Ok(summary), Err)
    }
}
