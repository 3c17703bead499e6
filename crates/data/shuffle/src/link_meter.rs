//! Measuring whether this worker's own link or one of its sources is slow, from the requests that are in
//! flight.
//!
//! When one source is slow, every reader ends up waiting for it, and all of them receive equally little. So
//! throughput alone does not show which machine is at fault, but the order of the responses does. A source
//! *lags* if it is the only one that is being waited for, or if a request to it has been overtaken by a much
//! faster one. Time spent on lagging sources is attributed to them. Time spent on several sources, none of
//! which lags, is attributed to this worker's own link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_types::WorkerId;

/// A request does not lag before it is this old, and this many times as old as the one that overtook it.
const MIN_LAG: Duration = Duration::from_millis(100);
const OVERTAKING_FACTOR: u32 = 8;
/// A smaller transfer measures the round trip, and not the rate.
const MIN_TIMED_BYTES: u64 = 16 << 10;
const MAX_RATES_IN_WINDOW: usize = 256;

#[derive(Default)]
pub struct LinkMeter(Mutex<MeterState>);

#[derive(Default)]
struct MeterState {
    in_flight: BTreeMap<u64, InFlightRequest>,
    requests_started: u64,
    /// When the latest transfer that did not lag ended, and how long it took.
    latest_on_time: Option<(Instant, Duration)>,
    rates: Vec<u64>,
    congested: Duration,
    waits: BTreeMap<WorkerId, Duration>,
}

struct InFlightRequest {
    peer: WorkerId,
    started: Instant,
    /// The bytes that the whole worker had received when the request started.
    received_before: u64,
    is_lagging: bool,
}

/// What a [`LinkMeter`] has seen since it was last asked.
#[derive(Debug, Default, PartialEq)]
pub struct LinkWindow {
    /// The median, over the transfers that did not lag, of the bytes a second that the whole worker received
    /// during each. It does not depend on how many transfers shared the link.
    pub rate: Option<u64>,
    /// The time for which this worker's own link was the likely limit.
    pub congested: Duration,
    /// The source that lagged for longest, and for how long.
    pub longest_wait: Option<(WorkerId, Duration)>,
}

/// A request counts as in flight until this is dropped.
pub(crate) struct InFlight<'a> {
    meter: &'a LinkMeter,
    number: u64,
}

impl LinkMeter {
    /// Records the start of a request. Here and in [`InFlight::complete`], `received` is the total of bytes
    /// that the worker has received.
    pub(crate) fn start_request(&self, peer: WorkerId, received: u64, now: Instant) -> InFlight<'_> {
        let mut state = self.0.lock();
        state.requests_started += 1;
        let number = state.requests_started;
        state.in_flight.insert(
            number,
            InFlightRequest { peer, started: now, received_before: received, is_lagging: false },
        );
        InFlight { meter: self, number }
    }

    /// Attributes the time since the last sample by what is in flight now. Call it several times a window.
    pub fn sample(&self, elapsed: Duration, now: Instant) {
        let state = &mut *self.0.lock();
        let mut peers: BTreeSet<WorkerId> = state.in_flight.values().map(|request| request.peer).collect();
        let mut lagging = BTreeSet::new();
        for request in state.in_flight.values_mut() {
            let age = now.saturating_duration_since(request.started);
            let is_overtaken = state.latest_on_time.is_some_and(|(ended, elapsed)| {
                request.started <= ended && age > elapsed * OVERTAKING_FACTOR
            });
            request.is_lagging |= age >= MIN_LAG && (is_overtaken || peers.len() == 1);
            lagging.extend(request.is_lagging.then_some(request.peer));
        }
        for peer in lagging {
            peers.remove(&peer);
            *state.waits.entry(peer).or_default() += elapsed;
        }
        if peers.len() > 1 {
            state.congested += elapsed;
        }
    }

    pub fn take_window(&self) -> LinkWindow {
        let state = &mut *self.0.lock();
        let mut rates = std::mem::take(&mut state.rates);
        rates.sort_unstable();
        LinkWindow {
            rate: rates.get(rates.len() / 2).copied(),
            congested: std::mem::take(&mut state.congested),
            longest_wait: std::mem::take(&mut state.waits).into_iter().max_by_key(|&(_, wait)| wait),
        }
    }
}

impl InFlight<'_> {
    pub fn complete(self, body_bytes: u64, received: u64, now: Instant) {
        let state = &mut *self.meter.0.lock();
        let request = &state.in_flight[&self.number];
        if body_bytes < MIN_TIMED_BYTES || request.is_lagging {
            return;
        }
        let elapsed = now.saturating_duration_since(request.started);
        state.latest_on_time = Some((now, elapsed));
        if state.rates.len() < MAX_RATES_IN_WINDOW {
            state.rates.push(((received - request.received_before) as f64 / elapsed.as_secs_f64()) as u64);
        }
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.meter.0.lock().in_flight.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn sources_that_are_overtaken_are_blamed_and_the_link_is_not() {
        let meter = LinkMeter::default();
        let start = Instant::now();
        let slow = [1, 2].map(|peer| meter.start_request(WorkerId(peer), 0, start));
        meter.start_request(WorkerId(3), 0, start).complete(MB, MB, start + ms(10));
        meter.sample(ms(400), start + ms(400));
        slow.into_iter().for_each(|request| request.complete(MB, 3 * MB, start + ms(450)));
        let longest_wait = Some((WorkerId(2), ms(400)));
        assert_eq!(meter.take_window(), LinkWindow { rate: Some(100 * MB), congested: ms(0), longest_wait });
    }

    #[test]
    fn the_link_is_blamed_when_all_sources_are_equally_late() {
        let meter = LinkMeter::default();
        let start = Instant::now();
        let requests = [1, 2, 3, 4].map(|peer| meter.start_request(WorkerId(peer), 0, start));
        meter.sample(ms(400), start + ms(400));
        requests.into_iter().for_each(|request| request.complete(MB, 4 * MB, start + ms(500)));
        assert_eq!(
            meter.take_window(),
            LinkWindow { rate: Some(8 * MB), congested: ms(400), longest_wait: None }
        );
    }
}
