//! Exactly-once, in-order delivery over messages that may be lost, delayed or duplicated.
//!
//! The protocol is go-back-N. Items are numbered, and the receiver accepts only the next one and acknowledges
//! cumulatively. After a timeout the sender retransmits from the first unacknowledged item.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// An acknowledgement waits for a tick if there is no item to send with it, so this is several ticks.
const RETRANSMIT_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_ITEMS_IN_BATCH: usize = 32;
const MAX_ITEMS_IN_FLIGHT: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batch<T> {
    first: u64,
    items: Vec<T>,
    /// How many items the sender of this batch has received.
    received: u64,
}

impl<T> Default for Batch<T> {
    fn default() -> Self {
        Self { first: 0, items: Vec::new(), received: 0 }
    }
}

/// One end of a two-way channel. This end sends items of type `T`.
#[derive(Debug)]
pub(crate) struct Channel<T> {
    unacknowledged: VecDeque<T>,
    /// The sequence number of the first unacknowledged item.
    first: u64,
    in_flight: usize,
    /// How long items have been outstanding without any acknowledgement.
    stalled: Duration,
    since_resend: Duration,
    received: u64,
    owes_acknowledgement: bool,
}

impl<T: Clone> Channel<T> {
    pub fn new() -> Self {
        Self {
            unacknowledged: VecDeque::new(),
            first: 0,
            in_flight: 0,
            stalled: Duration::ZERO,
            since_resend: Duration::ZERO,
            received: 0,
            owes_acknowledgement: false,
        }
    }

    pub fn push(&mut self, item: T) {
        self.unacknowledged.push_back(item);
    }

    /// Processes a batch's acknowledgement, and returns its items that are new and next in order.
    pub fn receive<U>(&mut self, batch: Batch<U>) -> Vec<U> {
        let acknowledged =
            (batch.received.saturating_sub(self.first) as usize).min(self.unacknowledged.len());
        if acknowledged > 0 {
            self.unacknowledged.drain(..acknowledged);
            self.first += acknowledged as u64;
            self.in_flight = self.in_flight.saturating_sub(acknowledged);
            (self.stalled, self.since_resend) = (Duration::ZERO, Duration::ZERO);
        }
        if self.unacknowledged.is_empty() {
            self.unacknowledged.shrink_to(4);
        }
        self.owes_acknowledgement |= !batch.items.is_empty();
        let Some(repeated) = self.received.checked_sub(batch.first) else { return Vec::new() };
        let fresh: Vec<U> = batch.items.into_iter().skip(repeated as usize).collect();
        self.received += fresh.len() as u64;
        fresh
    }

    /// Advances the retransmission timer. Returns whether a batch should be sent, even an empty one.
    pub fn tick(&mut self, elapsed: Duration) -> bool {
        if !self.unacknowledged.is_empty() {
            self.stalled += elapsed;
            self.since_resend += elapsed;
        }
        if self.since_resend >= RETRANSMIT_TIMEOUT {
            (self.in_flight, self.since_resend) = (0, Duration::ZERO);
        }
        self.owes_acknowledgement || self.has_unsent()
    }

    pub fn unacknowledged(&self) -> impl Iterator<Item = &T> {
        self.unacknowledged.iter()
    }

    pub fn stalled(&self) -> Duration {
        self.stalled
    }

    pub fn has_unsent(&self) -> bool {
        self.in_flight < self.unacknowledged.len().min(MAX_ITEMS_IN_FLIGHT)
    }

    pub fn next_batch(&mut self) -> Batch<T> {
        let count = MAX_ITEMS_IN_BATCH.min(MAX_ITEMS_IN_FLIGHT - self.in_flight);
        let items: Vec<T> = self.unacknowledged.range(self.in_flight..).take(count).cloned().collect();
        let first = self.first + self.in_flight as u64;
        self.in_flight += items.len();
        self.owes_acknowledgement = false;
        Batch { first, items, received: self.received }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Each pair says how many times a batch is delivered, and how many batches old the delivered one is.
        #[test]
        fn items_arrive_once_and_in_order(count in 0u32..700, deliveries_and_delays in prop::collection::vec((0..3, 0usize..9), 0..80)) {
            let mut sender = Channel::new();
            let mut receiver = Channel::<()>::new();
            (0..count).for_each(|item| sender.push(item));
            let mut history = Vec::new();
            let mut arrived = Vec::new();
            for (deliveries, reach) in deliveries_and_delays.into_iter().chain([(1, 0); 60]) {
                sender.tick(Duration::from_millis(100));
                history.push(sender.next_batch());
                for _ in 0..deliveries {
                    arrived.extend(receiver.receive(history[(history.len() - 1).saturating_sub(reach)].clone()));
                }
                if deliveries == 1 {
                    sender.receive(receiver.next_batch());
                }
            }
            prop_assert!(arrived.into_iter().eq(0..count));
            prop_assert!(!sender.tick(RETRANSMIT_TIMEOUT));
        }
    }
}
