//! Times out an upload only once it is silent.
//!
//! The HTTP library does not say how much of a body it has sent, or on which socket. So an upload counts as moving while the
//! kernel sees any of this process's connections deliver bulk data.

use std::pin::pin;
use std::time::{Duration, Instant};

use tokio::time::timeout;

/// Heartbeats and requests without a body stay under this.
const MIN_BYTES_PER_SECOND: u64 = 1 << 10;
/// Another transfer may be the one that moves. So an upload also ends once it would have been sent at this rate.
const SLOWEST_UPLOAD_BYTES_PER_SECOND: u64 = 4 << 10;

/// Waits for the response to a request of this many bytes. Returns `None` if nothing was sent for `max_silence`.
pub(crate) async fn unless_silent<T>(
    response: impl Future<Output = T>,
    bytes: usize,
    max_silence: Duration,
) -> Option<T> {
    let mut response = pin!(response);
    let interval = max_silence / 4;
    let started = Instant::now();
    let longest = max_silence + Duration::from_secs(bytes as u64 / SLOWEST_UPLOAD_BYTES_PER_SECOND);
    let mut moved = started;
    let mut earlier = std::collections::HashMap::new();
    while moved.elapsed() < max_silence && started.elapsed() < longest {
        if let Ok(response) = timeout(interval, &mut response).await {
            return Some(response);
        }
        let latest = tidewater_sys::acknowledged_bytes();
        let least = (interval.as_secs_f64() * MIN_BYTES_PER_SECOND as f64) as u64;
        if latest.iter().any(|(socket, &now)| earlier.get(socket).is_some_and(|&before| now > before + least))
        {
            moved = Instant::now();
        }
        earlier = latest;
    }
    None
}

#[tokio::test]
async fn an_upload_is_waited_for_only_while_its_bytes_move() {
    use std::io::Write;
    const MAX_SILENCE: Duration = Duration::from_secs(1);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let slow = async {
        for _ in 0..30 {
            socket.write_all(&[0; 1000]).unwrap();
            tokio::time::sleep(MAX_SILENCE / 10).await;
        }
    };
    assert_eq!(unless_silent(slow, 5 << 20, MAX_SILENCE).await, Some(()));
    assert_eq!(unless_silent(tokio::time::sleep(30 * MAX_SILENCE), 5 << 20, MAX_SILENCE).await, None);
}
