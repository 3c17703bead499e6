//! Calling the `--peers` that are not members.
//!
//! A worker with an empty disk founds no cluster once another has called it. A cluster calls its members anyway, but
//! not a founder that has been retired, whose `--peers` would let it found a second cluster. So each worker calls those
//! of its own `--peers` that are not members. An address that no worker lists is free for another cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_types::WorkerId;

use super::context::RaftContext;
use crate::message::PeerMessage;

/// Several calls fit in a founder's wait of [`crate::FOUNDING_DELAY`].
const CALL_INTERVAL: Duration = Duration::from_millis(1500);

pub(super) struct SeedCaller {
    next_call_at: Duration,
}

impl SeedCaller {
    pub fn new(now: Duration) -> Self {
        Self { next_call_at: now }
    }

    pub fn poll_timeout(&self) -> Duration {
        self.next_call_at
    }

    pub fn handle_timeout(&mut self, cx: &mut RaftContext) {
        if cx.now < self.next_call_at {
            return;
        }
        self.next_call_at = cx.now + CALL_INTERVAL;
        // Workers that found a cluster without listening first, as local ones do, would be caught only by accident.
        if cx.config.founding_delay.is_zero() || cx.membership.member(cx.id()).is_none() {
            return;
        }
        let mut seeds = BTreeSet::from_iter(&cx.config.peers);
        seeds.remove(&cx.config.me.address);
        cx.membership.members().for_each(|member| _ = seeds.remove(&member.address));
        for seed in Vec::from_iter(seeds.into_iter().cloned()) {
            // No worker has this id, so every worker that has a log ignores the message.
            cx.send_to(seed, cx.body(WorkerId(0), PeerMessage::Removed));
        }
    }
}
