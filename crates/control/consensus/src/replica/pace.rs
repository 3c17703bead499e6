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
const SLOWEST_BYTES_PER_SECOND: f64 = (40 << 20) as f64;
/// A message this small is not worth holding back: a thousand of them fit in the window.
const SMALL_BYTES: usize = 4 << 10;
/// More for one follower are dropped, as if lost.
const MOST_HELD: usize = 16;

#[derive(Default)]
pub(super) struct Pace {
    turns: VecDeque<WorkerId>,
    held: BTreeMap<WorkerId, Vec<(Load, Transmit)>>,
    /// Oldest first, and counting only the bytes that may not have left yet.
    unanswered: VecDeque<Load>,
    drained_at: Duration,
}

/// What an append or a snapshot carries.
#[derive(Clone, Copy)]
pub(super) struct Load {
    to: WorkerId,
    /// Where in the log it begins. A snapshot begins at 0.
    after: u64,
    through: u64,
    bytes: usize,
}

impl Load {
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

impl Pace {
    /// Gives the message back if it may go at once.
    pub fn admit(&mut self, load: Load, transmit: Transmit) -> Option<Transmit> {
        if load.bytes <= SMALL_BYTES && !self.held.contains_key(&load.to) {
            return Some(transmit);
        }
        let held = self.held.entry(load.to).or_insert_with(|| {
            self.turns.push_back(load.to);
            Vec::with_capacity(1)
        });
        // Raft repeats itself at every heartbeat to a follower that is behind.
        held.pop_if(|(last, _)| last.after == load.after && last.bytes <= load.bytes);
        if held.len() < MOST_HELD {
            held.push((load, transmit));
        }
        None
    }

    /// A follower holds the log up to `index`.
    pub fn answered(&mut self, follower: WorkerId, index: u64) {
        self.unanswered.retain(|load| load.to != follower || load.through > index);
    }

    /// Gives the messages for which there is room now.
    pub fn release(&mut self, now: Duration) -> Vec<Transmit> {
        let mut left = ((now - self.drained_at).as_secs_f64() * SLOWEST_BYTES_PER_SECOND) as usize;
        self.drained_at = now;
        while let Some(load) = self.unanswered.pop_front_if(|load| load.bytes <= left) {
            left -= load.bytes;
        }
        self.unanswered.front_mut().into_iter().for_each(|load| load.bytes -= left);
        let mut on_the_way: usize = self.unanswered.iter().map(|load| load.bytes).sum();
        let mut released = Vec::new();
        while on_the_way < WINDOW_BYTES
            && let Some(follower) = self.turns.pop_front()
        {
            for (load, transmit) in self.held.remove(&follower).unwrap_or_default() {
                self.unanswered.push_back(load);
                on_the_way += load.bytes;
                released.push(transmit);
            }
        }
        released
    }
}
