//! Each item once and in order, over messages that may be lost, late or repeated.
//!
//! Items are numbered. The receiver takes only the next that it expects and acknowledges how far it
//! has come; the sender goes back to the first unacknowledged item when it has waited too long.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Acknowledgements wait for a tick when there is nothing to ride on, so this is several ticks.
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

/// One end of a two-way channel, which sends `T`.
#[derive(Debug)]
pub(crate) struct Channel<T> {
    unacknowledged: VecDeque<T>,
    /// The number of the first of those.
    first: u64,
    in_flight: usize,
    /// How long the other end has acknowledged nothing while there was something to acknowledge.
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

    /// The items of a batch that are new and next in order.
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

    /// Lets time pass. Says whether to send a batch even if it holds no items.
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
        /// Each fate is how many times a batch is delivered, and how far back the network reaches
        /// for an old one to deliver again.
        #[test]
        fn items_arrive_once_and_in_order(count in 0u32..700, deliveries_and_delays in prop::collection::vec((0..3, 0usize..9), 0..80)) {
            let (mut sender, mut receiver) = (Channel::new(), Channel::<()>::new());
            (0..count).for_each(|item| sender.push(item));
            let (mut history, mut arrived) = (Vec::new(), Vec::new());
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
