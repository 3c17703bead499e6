//! How long a request may take. A store that is only slow is waited for, down to a rate at which jobs do better without it.
//!
//! A request starts with one timeout to spend, and each byte that moves earns it some back. Its own bytes count, and so do those
//! of the requests that were sent before it, since a store may serve them in turn.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The least that all of a worker's reads, or all its writes, must move together. A job's time limit allows for four times this.
const MIN_BYTES_PER_SECOND: f64 = (256 << 10) as f64;

/// A worker's reads, or its writes, that are on their way.
#[derive(Debug, Default)]
pub(crate) struct Transfers(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    sent: u64,
    /// The bytes that each request has not been credited with yet, in the order in which they were sent.
    earned: BTreeMap<u64, u64>,
}

pub(crate) struct Transfer<'a> {
    all: &'a Transfers,
    number: u64,
    timeout: Duration,
    deadline: Instant,
}

impl Transfers {
    pub fn begin(&self, timeout: Duration, now: Instant) -> Transfer<'_> {
        let mut state = self.0.lock();
        state.sent += 1;
        let number = state.sent;
        state.earned.insert(number, 0);
        Transfer { all: self, number, timeout, deadline: now + timeout }
    }

    pub fn is_idle(&self) -> bool {
        self.0.lock().earned.is_empty()
    }
}

impl Transfer<'_> {
    /// Whether to go on waiting for a request that has moved this many further bytes.
    pub fn may_go_on(&mut self, moved_bytes: u64, now: Instant) -> bool {
        let mut state = self.all.0.lock();
        let together = moved_bytes * state.earned.len() as u64;
        let bytes = together.max(state.earned.insert(self.number, 0).unwrap_or_default());
        let earned = Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_SECOND);
        self.deadline = (self.deadline + earned).min(now + self.timeout);
        now < self.deadline
    }

    pub fn succeeded(self, bytes: usize) {
        self.all.0.lock().earned.range_mut(self.number..).for_each(|(_, earned)| *earned += bytes as u64);
    }

    /// Since when the request has made too little progress.
    pub fn stalled_since(&self) -> Instant {
        self.deadline - self.timeout
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.all.0.lock().earned.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(15);

    /// Returns the second at which one of 16 writes that share this rate is given up.
    fn given_up_at(bytes_per_second: u64) -> Option<u64> {
        let (all, start) = (Transfers::default(), Instant::now());
        let mut writes = Vec::from_iter((0..16).map(|_| all.begin(TIMEOUT, start)));
        (1..1000).find(|&at| !writes[0].may_go_on(bytes_per_second / 16, start + Duration::from_secs(at)))
    }

    #[test]
    fn a_slow_store_is_waited_for_and_one_that_trickles_is_not() {
        assert_eq!([1_500_000, 300_000, 128 << 10, 0].map(given_up_at), [None, None, Some(30), Some(15)]);
    }

    #[test]
    fn a_request_waits_its_turn_but_not_for_those_that_overtake_it() {
        let (all, start) = (Transfers::default(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        let (earlier, mut own) = (all.begin(TIMEOUT, start), all.begin(TIMEOUT, start));
        earlier.succeeded(8 << 20);
        assert!(own.may_go_on(0, at(10)) && own.may_go_on(0, at(24)));
        all.begin(TIMEOUT, at(20)).succeeded(8 << 20);
        assert!(!own.may_go_on(0, at(25)));
        assert_eq!(own.stalled_since(), at(10));
    }
}
