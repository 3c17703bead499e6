//! Slows all of a process's requests down together while a store throttles them.
//!
//! Each refused request backs off by itself, but a scan has dozens of others, which would keep the store overloaded. So a
//! refusal widens the gap between the starts of any two requests, and an accepted request narrows it by as much. The gap
//! stays near zero while refusals are rare, and grows once they are the majority.

use std::time::{Duration, Instant};

use http::StatusCode;
use parking_lot::Mutex;

/// The first refusal sets this gap, and a smaller one is none.
const MIN_GAP: Duration = Duration::from_millis(1);
/// The requests of one scan must not wait for each other so long that they time out.
const MAX_GAP: Duration = Duration::from_millis(100);
const STEP: f64 = 1.25;

static PACE: Mutex<Pace> = Mutex::new(Pace { gap: Duration::ZERO, latest_start: None });

struct Pace {
    gap: Duration,
    latest_start: Option<Instant>,
}

impl Pace {
    /// Starts a request, or returns how long to wait before asking again.
    fn try_start(&mut self, now: Instant) -> Result<(), Duration> {
        match self.latest_start.map(|latest| latest + self.gap).filter(|&due| due > now) {
            Some(due) => Err(due - now),
            None => {
                self.latest_start = Some(now);
                Ok(())
            }
        }
    }

    fn record(&mut self, is_throttled: bool) {
        self.gap = match is_throttled {
            true => self.gap.mul_f64(STEP).clamp(MIN_GAP, MAX_GAP),
            false => Some(self.gap.div_f64(STEP)).filter(|&gap| gap >= MIN_GAP).unwrap_or_default(),
        };
    }
}

/// Returns when a request may be sent. Requests get their turns in order.
pub(crate) async fn turn() {
    static QUEUE: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    if PACE.lock().gap.is_zero() {
        return;
    }
    let _first = QUEUE.lock().await;
    loop {
        let Err(wait) = PACE.lock().try_start(Instant::now()) else { return };
        tokio::time::sleep(wait).await;
    }
}

pub(crate) fn record(status: StatusCode) {
    PACE.lock().record(matches!(status, StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS));
}

/// Returns the requests that are sent in ten seconds to a store that answers at once, and how many of them it accepts.
#[cfg(test)]
fn simulate(mut is_throttled: impl FnMut(u32, u32, u32) -> bool) -> (u32, u32) {
    let (mut pace, start) = (Pace { gap: Duration::ZERO, latest_start: None }, Instant::now());
    let (mut sent, mut accepted) = (0, 0);
    for ms in (0..10_000).step_by(2) {
        if pace.try_start(start + Duration::from_millis(ms.into())).is_ok() {
            let is_refused = is_throttled(ms, sent, accepted);
            pace.record(is_refused);
            (sent, accepted) = (sent + 1, accepted + u32::from(!is_refused));
        }
    }
    (sent, accepted)
}

#[test]
fn requests_slow_down_to_a_rate_limit_and_not_for_a_minority_of_refusals() {
    let (sent, accepted) = simulate(|ms, _, accepted| accepted > ms / 50);
    assert!(accepted >= 195 && sent < 450, "{accepted} of {sent}");
    assert_eq!(simulate(|_, sent, _| sent % 10 < 3), (5000, 3500));
}
