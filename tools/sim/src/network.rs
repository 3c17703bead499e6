//! The network. Without faults it keeps messages in order, like the TCP connections that it models.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

/// The longest delay of a message.
pub const MAX_DELAY_MS: u64 = 12_000;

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

/// A frame's first byte says whether it belongs to consensus.
pub fn forge_acknowledgement(frame: &Bytes, forged_sender: usize) -> Option<Bytes> {
    let message = tidewater_consensus::ConsensusMessage::decode(frame.slice(1..)).ok()?;
    let parts = message.forge_acknowledgement(forged_sender.to_string())?.encode();
    Some([&frame[..1], &parts.concat()].concat().into())
}
