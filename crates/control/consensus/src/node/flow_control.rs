//! Sending a large entry to a few followers at a time.
//!
//! An entry leaves by the leader's one link, once for each follower. If all the copies went at once,
//! heartbeats and orders would queue behind every one of them, and none would arrive until nearly all
//! had. So only a window's worth is on its way at a time, and each answer makes room for more. Nothing
//! else waits for longer than the window takes, and a majority has the entry in half the time.
//!
//! Raft takes an append that overtakes another for a loss, so a follower's appends wait together.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use tidewater_types::WorkerId;

use crate::message::Transmit;

/// 40 ms of a gigabit link.
const WINDOW_BYTES: usize = 4 << 20;
/// Followers that are dead, or whose disks are slow, do not answer. Their bytes are taken to have left
/// at this rate.
const MIN_DRAIN_BYTES_PER_SECOND: f64 = (40 << 20) as f64;
/// A message this small is not worth holding back: a thousand of them fit in the window.
const MAX_UNTHROTTLED_BYTES: usize = 4 << 10;
/// More for one follower are dropped, as if lost.
const MAX_HELD_PER_FOLLOWER: usize = 16;

#[derive(Default)]
pub(super) struct FlowControl {
    queue: VecDeque<WorkerId>,
    held: BTreeMap<WorkerId, Vec<(Payload, Transmit)>>,
    /// Oldest first, and counting only the bytes that may not have left yet.
    in_flight: VecDeque<Payload>,
    drained_at: Duration,
}

/// What an append or a snapshot carries.
#[derive(Clone, Copy)]
pub(super) struct Payload {
    to: WorkerId,
    /// Where in the log it begins. A snapshot begins at 0.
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
    /// Gives the message back if it may go at once.
    pub fn admit(&mut self, payload: Payload, transmit: Transmit) -> Option<Transmit> {
        if payload.bytes <= MAX_UNTHROTTLED_BYTES && !self.held.contains_key(&payload.to) {
            return Some(transmit);
        }
        let held = self.held.entry(payload.to).or_insert_with(|| {
            self.queue.push_back(payload.to);
            Vec::with_capacity(1)
        });
        // Raft repeats itself at every heartbeat to a follower that is behind.
        held.pop_if(|(last, _)| last.after == payload.after && last.bytes <= payload.bytes);
        if held.len() < MAX_HELD_PER_FOLLOWER {
            held.push((payload, transmit));
        }
        None
    }

    /// A follower holds the log up to `index`.
    pub fn acknowledge(&mut self, follower: WorkerId, index: u64) {
        self.in_flight.retain(|payload| payload.to != follower || payload.through > index);
    }

    /// Gives the messages for which there is room now.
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
