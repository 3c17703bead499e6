//! Flow control for replication, which sends a large entry to a few followers at a time.
//!
//! The leader sends an entry over its one link, once for each follower. If all the copies were sent at once,
//! heartbeats and commands would queue behind them, and no copy would arrive until nearly all had. So the
//! bytes in flight are limited by a sliding window, and each acknowledgement makes room for more. No other
//! message waits for longer than one window takes to send, and a majority has the entry in half the time.
//!
//! Raft treats reordered appends as a loss, so all the appends for one follower are held and released
//! together.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use tidewater_types::WorkerId;

use crate::message::Transmit;

/// A gigabit link sends this much in about 40 ms.
const WINDOW_BYTES: usize = 4 << 20;
/// Dead followers and those with slow disks do not acknowledge. Their bytes leave the window at this rate.
const MIN_DRAIN_BYTES_PER_SECOND: f64 = (40 << 20) as f64;
/// Messages up to this size are not held back, because a thousand of them fit in the window.
const MAX_UNTHROTTLED_BYTES: usize = 4 << 10;
/// Further messages for the same follower are dropped. Raft treats them as lost.
const MAX_HELD_PER_FOLLOWER: usize = 16;

#[derive(Default)]
pub(super) struct FlowControl {
    queue: VecDeque<WorkerId>,
    held: BTreeMap<WorkerId, Vec<(Payload, Transmit)>>,
    /// The unacknowledged payloads, oldest first. Each counts only the bytes that may still be on the link.
    in_flight: VecDeque<Payload>,
    drained_at: Duration,
}

/// The size and the log range of an append or a snapshot.
#[derive(Clone, Copy)]
pub(super) struct Payload {
    to: WorkerId,
    /// The index that precedes the first entry. It is 0 for a snapshot.
    after: u64,
    through: u64,
    bytes: usize,
}

impl Payload {
    pub fn of(message: &Message) -> Option<Self> {
        let bytes = match message.msg_type {
            MessageType::MsgAppend => message.entries.iter().map(|it| it.data.len() + it.context.len()).sum(),
            MessageType::MsgSnapshot => message.get_snapshot().data.len(),
            _ => return None,
        };
        let through =
            message.entries.last().map_or(message.get_snapshot().get_metadata().index, |it| it.index);
        Some(Self { to: WorkerId(message.to), after: message.index, through, bytes })
    }
}

impl FlowControl {
    /// Returns the message if it may be sent at once, and otherwise holds it.
    pub fn admit(&mut self, payload: Payload, transmit: Transmit) -> Option<Transmit> {
        if payload.bytes <= MAX_UNTHROTTLED_BYTES && !self.held.contains_key(&payload.to) {
            return Some(transmit);
        }
        let held = self.held.entry(payload.to).or_insert_with(|| {
            self.queue.push_back(payload.to);
            Vec::with_capacity(1)
        });
        // Raft resends the same append at every heartbeat to a follower that is behind.
        held.pop_if(|(last, _)| last.after == payload.after && last.bytes <= payload.bytes);
        if held.len() < MAX_HELD_PER_FOLLOWER {
            held.push((payload, transmit));
        }
        None
    }

    /// Records that a follower holds the log up to `index`.
    pub fn acknowledge(&mut self, follower: WorkerId, index: u64) {
        self.in_flight.retain(|payload| payload.to != follower || payload.through > index);
    }

    /// Returns the held messages that now fit in the window.
    pub fn release(&mut self, now: Duration) -> Vec<Transmit> {
        let mut left = ((now - self.drained_at).as_secs_f64() * MIN_DRAIN_BYTES_PER_SECOND) as usize;
        self.drained_at = now;
        while let Some(payload) = self.in_flight.pop_front_if(|payload| payload.bytes <= left) {
            left -= payload.bytes;
        }
        self.in_flight.front_mut().into_iter().for_each(|payload| payload.bytes -= left);
        let mut bytes_in_flight: usize = self.in_flight.iter().map(|payload| payload.bytes).sum();
        let mut released = Vec::new();
        while bytes_in_flight < WINDOW_BYTES
            && let Some(follower) = self.queue.pop_front()
        {
            for (payload, transmit) in self.held.remove(&follower).unwrap_or_default() {
                self.in_flight.push_back(payload);
                bytes_in_flight += payload.bytes;
                released.push(transmit);
            }
        }
        released
    }
}
