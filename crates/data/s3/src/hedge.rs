//! Hedged requests: a read whose response is late is sent again, and the first response wins.
//!
//! A scan reads its input in order, so one slow request in a hundred stalls it however many others are in flight.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures::future::select;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

const RECENT_REQUESTS: usize = 32;
const FIRST_DELAY: Duration = Duration::from_millis(100);
/// A shorter wait says more about this machine's scheduler than about the store.
const MIN_DELAY: Duration = Duration::from_millis(20);
const DELAY_PER_LATENCY: f64 = 1.5;

/// The latest waits for a response.
static LATENCIES: Mutex<VecDeque<Duration>> = Mutex::new(VecDeque::new());
/// A store that is slow for all requests must not get twice as many.
static SECOND_REQUESTS: Semaphore = Semaphore::const_new(2);

pub(crate) async fn hedged<T, F: Future<Output = T>>(send: impl Fn() -> F) -> T {
    let started = Instant::now();
    let second = async {
        let delay = delay_after(&LATENCIES.lock());
        tokio::time::sleep(delay).await;
        let _permit = SECOND_REQUESTS.acquire().await;
        send().await
    };
    let (response, _) = select(pin!(send()), pin!(second)).await.factor_first();
    let mut latencies = LATENCIES.lock();
    latencies.truncate(RECENT_REQUESTS - 1);
    latencies.push_front(started.elapsed());
    response
}

/// A request is late once it has taken somewhat longer than three quarters of the recent ones did.
fn delay_after(latencies: &VecDeque<Duration>) -> Duration {
    let mut sorted = Vec::from(latencies.clone());
    sorted.sort_unstable();
    sorted
        .get(sorted.len() * 3 / 4)
        .map_or(FIRST_DELAY, |usual| usual.mul_f64(DELAY_PER_LATENCY).max(MIN_DELAY))
}

#[tokio::test]
async fn a_request_that_is_never_answered_is_overtaken() {
    let sent = std::sync::atomic::AtomicUsize::new(0);
    let send = async || match sent.fetch_add(1, std::sync::atomic::Ordering::Relaxed) {
        0 => std::future::pending().await,
        number => number,
    };
    assert_eq!(hedged(&send).await, 1);
    assert_eq!(hedged(&send).await, 2);
    assert_eq!(sent.into_inner(), 3, "a prompt request is sent once");
}
