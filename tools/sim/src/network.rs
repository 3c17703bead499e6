//! The network. Without faults it keeps messages in order, like the TCP connections that it models.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_control::ControlMessage;

use crate::InjectedBug;
use crate::world::{SimEvent, World};

const LATEST_MS: u64 = 12_000;

#[derive(Default)]
pub struct Network {
    /// Nothing from a machine in the first set reaches one in the second. Clients reach everyone.
    pub cuts: BTreeMap<u64, (BTreeSet<usize>, BTreeSet<usize>)>,
    /// The probability that a message is lost, and also that it is duplicated, and that it is delayed.
    pub fault_rate: f64,
}

impl Network {
    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        self.cuts.values().any(|(senders, receivers)| senders.contains(&from) && receivers.contains(&to))
    }
}

impl World {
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
            let longest = if self.chance(0.5) { LATEST_MS } else { 100 };
            let delay = if self.chance(fault_rate) { self.millis(1..longest) } else { usual };
            self.schedule(delay, arrival());
        }
        count
    }
}

/// A frame's first byte says whether it belongs to consensus.
fn forge_acknowledgement(frame: &Bytes, forged_sender: usize) -> Option<Bytes> {
    let message = tidewater_consensus::ConsensusMessage::decode(frame.slice(1..)).ok()?;
    let parts = message.forge_acknowledgement(forged_sender.to_string())?.encode();
    Some([&frame[..1], &parts.concat()].concat().into())
}
