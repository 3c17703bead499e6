//! How many requests a scan keeps in flight. On a slow link, more of them only starve each other until they look silent.

use std::time::Duration;

const FIRST_REQUESTS: usize = 6;
const MIN_REQUESTS: usize = 2;
/// A block that arrives within this time allows one more request. The wait for the response does not count.
const FAST_BLOCK: Duration = Duration::from_millis(500);
/// A block that takes longer than this allows one fewer.
const SLOW_BLOCK: Duration = Duration::from_secs(2);

pub(super) struct Concurrency(usize);

impl Default for Concurrency {
    fn default() -> Self {
        Self(FIRST_REQUESTS)
    }
}

impl Concurrency {
    pub fn limit(&self, max_requests: usize) -> usize {
        self.0.min(max_requests)
    }

    /// Returns whether the limit has risen.
    pub fn observe_block(&mut self, time: Duration, max_requests: usize) -> bool {
        let rises = time < FAST_BLOCK && self.0 < max_requests;
        if rises {
            self.0 += 1;
        } else if time > SLOW_BLOCK {
            self.0 = MIN_REQUESTS.max(self.0 - 1);
        }
        rises
    }
}

#[test]
fn the_requests_follow_the_rate_of_the_link() {
    let mut concurrency = Concurrency::default();
    let mut settled = |bytes_per_second: f64| {
        for _ in 0..100 {
            let bytes = concurrency.limit(50) as f64 * super::window::BLOCK_BYTES as f64;
            concurrency.observe_block(Duration::from_secs_f64(bytes / bytes_per_second), 50);
        }
        concurrency.limit(50)
    };
    assert_eq!([1e9, 1e6, 1e4, 1e9].map(&mut settled), [50, 15, MIN_REQUESTS, 50]);
}
