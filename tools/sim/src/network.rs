//! The network. Without faults it keeps messages in order, like the TCP connections that it models.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewater_types::format::FormatVersion;

/// The longest delay of a message.
pub const MAX_DELAY_MS: u64 = 12_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CutId(u64);

/// Nothing from a sender reaches a receiver. Clients reach everyone.
struct Cut {
    senders: BTreeSet<usize>,
    receivers: BTreeSet<usize>,
    both_ways: bool,
}

#[derive(Default)]
pub struct Network {
    cuts: BTreeMap<CutId, Cut>,
    next_cut: u64,
    /// The probability that a message is lost, and also that it is duplicated, and that it is delayed.
    pub fault_rate: f64,
}

impl Network {
    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        let blocks = |cut: &Cut, from, to| cut.senders.contains(&from) && cut.receivers.contains(&to);
        self.cuts.values().any(|cut| blocks(cut, from, to) || (cut.both_ways && blocks(cut, to, from)))
    }

    pub fn cut(&mut self, senders: &[usize], receivers: &[usize], both_ways: bool) -> CutId {
        let id = CutId(self.next_cut);
        self.next_cut += 1;
        let senders = senders.iter().copied().collect();
        self.cuts.insert(id, Cut { senders, receivers: receivers.iter().copied().collect(), both_ways });
        id
    }

    pub fn heal(&mut self, cut: CutId) {
        self.cuts.remove(&cut);
    }
}

/// A frame's first byte says whether it belongs to consensus.
pub fn forge_acknowledgement(frame: &Bytes, forged_sender: usize) -> Option<Bytes> {
    let message = tidewater_consensus::ConsensusMessage::decode(frame.slice(1..)).ok()?;
    let parts = message
        .forge_acknowledgement(forged_sender.to_string())?
        .encode(FormatVersion::NEWEST)
        .expect("the newest version holds any message");
    Some([&frame[..1], &parts.concat()].concat().into())
}
