//! How many requests a scan keeps in flight.
//!
//! Once the link is full, more requests only divide it. They overflow its queue, which loses the packets of heartbeats too, and
//! starve each other until they look silent. So a scan keeps as many as would each still receive a block in a target time.

use std::time::Duration;

const FIRST_REQUESTS: f64 = 6.0;
/// These wait for their responses while the others receive.
const WAITING_REQUESTS: f64 = 2.0;
/// The first target is 8 MB/s for a connection. If no connection has ever been twice as fast, the limit is the store's and not the
/// link's, so the target is half of the best rate.
const MIN_TARGET_S: f64 = 0.016;
const MAX_TARGET_S: f64 = 0.5;
/// Only blocks that take longer than this leave fewer than the first number of requests.
const SLOW_BLOCK_S: f64 = 2.0;
const BLOCKS_IN_MEAN: u32 = 16;

#[derive(Default)]
pub(super) struct Concurrency {
    blocks: u32,
    /// Moving averages of the time that a connection takes for a block, and of the time between any two blocks.
    block_s: f64,
    gap_s: f64,
    best_block_s: Option<f64>,
}

impl Concurrency {
    pub fn limit(&self, max_requests: usize) -> usize {
        let receiving = |block_s: f64| block_s / self.gap_s.max(f64::MIN_POSITIVE);
        let least = receiving(SLOW_BLOCK_S).clamp(WAITING_REQUESTS, FIRST_REQUESTS);
        let target_s = self.best_block_s.map(|best| (2.0 * best).clamp(MIN_TARGET_S, MAX_TARGET_S));
        let wanted = target_s.map_or(0.0, |target_s| WAITING_REQUESTS + receiving(target_s));
        (wanted.max(least) as usize).min(max_requests)
    }

    /// Records the time of a block, without the wait for its response. This many requests were `receiving`.
    pub fn observe_block(&mut self, time: Duration, receiving: usize) {
        self.blocks = BLOCKS_IN_MEAN.min(self.blocks + 1);
        let weight = 1.0 / f64::from(self.blocks);
        self.block_s += weight * (time.as_secs_f64() - self.block_s);
        self.gap_s += weight * (time.as_secs_f64() / receiving.max(1) as f64 - self.gap_s);
        if self.blocks == BLOCKS_IN_MEAN || self.block_s < MIN_TARGET_S / 2.0 {
            self.best_block_s = Some(self.best_block_s.map_or(self.block_s, |best| best.min(self.block_s)));
        }
    }
}

#[cfg(test)]
fn settled(concurrency: &mut Concurrency, link_rate: f64, connection_rate: f64) -> usize {
    for _ in 0..1000 {
        let requests = concurrency.limit(50);
        let rate = connection_rate.min(link_rate / requests as f64);
        concurrency
            .observe_block(Duration::from_secs_f64(super::window::BLOCK_BYTES as f64 / rate), requests);
    }
    concurrency.limit(50)
}

#[test]
fn the_requests_follow_the_rate_of_the_link() {
    let mut concurrency = Concurrency::default();
    let limits = [1e9, 60e6, 1e6, 1e4, 1e9].map(|link_rate| settled(&mut concurrency, link_rate, 90e6));
    assert_eq!(limits, [50, 9, 6, 2, 50]);
}

#[test]
fn a_store_with_slow_connections_gets_many() {
    assert_eq!(settled(&mut Concurrency::default(), 1e9, 1e6), 50);
}
