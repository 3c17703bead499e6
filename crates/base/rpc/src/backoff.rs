//! Exponential backoff with jitter, so that callers who were turned away together do not return together.

use std::time::Duration;

use tokio::time::{Instant, sleep};

const MIN_DELAY: Duration = Duration::from_millis(20);
const MAX_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Backoff {
    since: Option<Instant>,
    delay: Duration,
}

impl Backoff {
    /// An upper bound on one wait, with its jitter.
    pub(crate) const MAX_WAIT: Duration = MAX_DELAY.saturating_mul(2);

    /// Whether this much time has passed since the first wait began.
    pub fn has_lasted(&self, limit: Duration) -> bool {
        self.since.is_some_and(|since| since.elapsed() >= limit)
    }

    pub async fn wait(&mut self) {
        self.since.get_or_insert_with(Instant::now);
        self.delay = (2 * self.delay).clamp(MIN_DELAY, MAX_DELAY);
        sleep(self.delay.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}
