//! The simulated machines, and the queue of future events in the order of virtual time.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewater_control::protocol::{ClientReply, ClientRequest};
use tidewater_control::{CallId, ControlEvent, ControlMessage};
use tidewater_types::WorkerId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::engine::Operation;
use crate::executor::SimTaskId;
use crate::faults::FaultState;
use crate::history::History;
use crate::machine::{Machine, Pid};
use crate::network::Network;
use crate::{InjectedBug, Invariant, Scenario, SimulationSummary, Violation};

pub enum SimEvent {
    Wake(SimTaskId, Option<Pid>),
    Timeout(Pid),
    Frame { to: usize, frame: Bytes },
    Request { to: usize, call: Call, request: Box<ClientRequest> },
    Reply { call: Call, reply: Box<ClientReply> },
}

/// One try of one request, with the task that waits for its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Call(pub SimTaskId, pub u64);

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

    /// Advances to the next event. Returns the task that it wakes, if any, and whether that task's process is
    /// gone.
    pub fn step(&mut self) -> Option<(SimTaskId, bool)> {
        let ((now, _), sim_event) = self.queue.pop_first().expect("the driver always has a pending timer");
        self.now = now;
        let place = match sim_event {
            SimEvent::Wake(_, Some(pid)) | SimEvent::Timeout(pid) => Some(pid.at),
            SimEvent::Frame { to, .. } | SimEvent::Request { to, .. } => Some(to),
            SimEvent::Wake(_, None) | SimEvent::Reply { .. } => None,
        };
        if let Some(backlog) = place.and_then(|at| self.machines[at].process.as_mut()?.paused.as_mut()) {
            backlog.push(sim_event);
            return None;
        }
        match sim_event {
            SimEvent::Wake(id, owner) => {
                self.running = (id, owner);
                return Some((id, owner.is_some_and(|pid| self.pid(pid.at) != Some(pid))));
            }
            SimEvent::Timeout(pid) => self.fire_timer(pid),
            SimEvent::Frame { to, frame } => {
                self.deliver(
                    to,
                    ControlEvent::Message(ControlMessage::decode(frame).expect("frames are never damaged")),
                );
            }
            SimEvent::Request { to, call, request } => {
                let call_id = CallId(self.next_serial());
                self.machines[to].process.as_mut()?.call_ids.insert(call_id, (call, now));
                self.deliver(to, ControlEvent::Request { call_id, request: *request });
            }
            SimEvent::Reply { call, reply } => {
                self.calls.get_mut(&call)?.get_or_insert(*reply);
                self.schedule(Duration::ZERO, SimEvent::Wake(call.0, None));
            }
        }
        None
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
