//! What each worker's link can carry, from the transfers that it makes anyway.
//!
//! The highest rate at which a worker has recently received is its link's capacity, or less. So that rate counts as a limit only
//! once the worker has stayed near it for a while, and has wanted more all the time.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{WorkerId, WorkerLoad};

const SATURATED_PERCENT: u8 = 70;
const SATURATED_WINDOWS: u8 = 3;
/// A peak that has not been neared for this long is replaced, because the link may have changed.
const PEAK_LIFETIME: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct LinkRates(BTreeMap<WorkerId, LinkRate>);

#[derive(Default)]
struct LinkRate {
    peak: u64,
    neared_at: Duration,
    saturated_windows: u8,
    is_limit: bool,
}

impl LinkRates {
    pub fn record(&mut self, worker: WorkerId, load: &WorkerLoad, now: Duration) {
        let Some(rate) = load.inbound.rate else { return };
        let throughput = load.inbound.throughput.max(load.sent_bytes_per_second);
        let rate = rate.max(throughput);
        let link = self.0.entry(worker).or_default();
        let is_near = |rate: u64, peak: u64| rate >= peak / 100 * u64::from(SATURATED_PERCENT);
        if now >= link.neared_at + PEAK_LIFETIME || !is_near(link.peak, rate) {
            *link = LinkRate::default();
        }
        link.peak = link.peak.max(rate);
        if is_near(rate, link.peak) {
            link.neared_at = now;
        }
        let is_saturated = load.inbound.busy_percent >= SATURATED_PERCENT && is_near(throughput, link.peak);
        link.saturated_windows = if is_saturated { link.saturated_windows.saturating_add(1) } else { 0 };
        link.is_limit |= link.saturated_windows >= SATURATED_WINDOWS;
    }

    pub fn remove(&mut self, worker: WorkerId) {
        self.0.remove(&worker);
    }

    /// Returns the bytes a second that a worker's link has carried, and whether that is all that it can.
    pub fn of(&self, worker: WorkerId, now: Duration) -> Option<(u64, bool)> {
        self.0
            .get(&worker)
            .filter(|link| now < link.neared_at + PEAK_LIFETIME)
            .map(|link| (link.peak, link.is_limit))
    }
}

#[test]
fn a_rate_is_a_limit_only_while_a_busy_link_stays_near_its_peak() {
    let after = |windows: &[(u8, u64, u64)]| {
        let mut links = LinkRates::default();
        for &(busy_percent, rate, throughput) in windows {
            let inbound = tidewater_types::Utilization { busy_percent, rate: Some(rate), throughput };
            links.record(WorkerId(1), &WorkerLoad { inbound, ..WorkerLoad::default() }, Duration::ZERO);
        }
        links.of(WorkerId(1), Duration::ZERO).unwrap()
    };
    let saturated = (99, 4000, 3900);
    assert_eq!(after(&[saturated; 3]), (4000, true));
    assert_eq!(after(&[(20, 4000, 3900); 9]), (4000, false), "it wants no more");
    assert_eq!(after(&[(99, 12_000, 3900); 9]), (12_000, false), "it waits for slow sources");
    assert_eq!(
        after(&[saturated, saturated, saturated, (99, 12_000, 9000)]),
        (12_000, false),
        "it has recovered"
    );
}
