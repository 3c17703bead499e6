//! Times out an upload only once it is silent.
//!
//! The HTTP library does not say how much of a body it has sent, or on which socket. So the kernel is asked which of this
//! process's connections could be the upload's: one that began to send in time, has more to send, and has not yet sent more than
//! the upload has.

use std::collections::HashMap;
use std::os::fd::RawFd;
use std::pin::pin;
use std::time::{Duration, Instant};

use tidewater_sys::SendProgress;
use tokio::time::timeout;

/// An upload that is slower than this is as good as silent.
const MIN_BYTES_PER_SECOND: u64 = 1 << 10;

/// Finds out how far one upload has come.
pub(crate) struct UploadProgress {
    /// It includes an allowance for the headers and for TLS.
    bytes: u64,
    /// Until then the upload may still be connecting.
    connected_by: Instant,
    /// For each connection that could be the upload's, its acknowledged bytes at the first look and at the latest.
    candidates: HashMap<RawFd, (u64, u64)>,
}

impl UploadProgress {
    pub fn new(bytes: usize, time_to_connect: Duration) -> Self {
        Self {
            bytes: (bytes + bytes / 32 + (16 << 10)) as u64,
            connected_by: Instant::now() + time_to_connect,
            candidates: HashMap::new(),
        }
    }

    /// Returns the most that the upload can have delivered since the last call.
    pub fn advance(&mut self) -> u64 {
        self.advance_to(&tidewater_sys::send_progress_of_all(), Instant::now())
    }

    fn advance_to(&mut self, sockets: &HashMap<RawFd, SendProgress>, now: Instant) -> u64 {
        let mut most = 0;
        self.candidates.retain(|socket, (first, latest)| {
            let Some(it) = sockets.get(socket) else { return false };
            let could_be = (*latest..=*first + self.bytes).contains(&it.acknowledged);
            if could_be && it.written > it.acknowledged {
                most = most.max(it.acknowledged - *latest);
            }
            *latest = it.acknowledged;
            could_be
        });
        if now < self.connected_by {
            for (&socket, it) in sockets.iter().filter(|(_, it)| it.written > it.acknowledged) {
                self.candidates.entry(socket).or_insert((it.acknowledged, it.acknowledged));
            }
        }
        most
    }
}

/// Waits for the response to a request of this many bytes. Returns `None` if nothing was sent for `max_silence`.
pub(crate) async fn unless_silent<T>(
    response: impl Future<Output = T>,
    bytes: usize,
    max_silence: Duration,
) -> Option<T> {
    let mut response = pin!(response);
    let interval = max_silence / 8;
    let least = (interval.as_secs_f64() * MIN_BYTES_PER_SECOND as f64) as u64;
    let mut progress = UploadProgress::new(bytes, max_silence);
    let mut moved = Instant::now();
    while moved.elapsed() < max_silence {
        if let Ok(response) = timeout(interval, &mut response).await {
            return Some(response);
        }
        if progress.advance() > least {
            moved = Instant::now();
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    const BYTES: usize = 5 << 20;

    /// Looks once a second at one socket, which has the given bytes acknowledged and waiting. Returns the last second at
    /// which the upload seemed to move.
    fn last_move(socket_at: impl Fn(u64) -> (u64, u64)) -> Option<u64> {
        let mut progress = UploadProgress::new(BYTES, Duration::from_secs(60));
        let start = Instant::now();
        let moves = |&second: &u64| {
            let (acknowledged, waiting) = socket_at(second);
            let sockets = [(7, SendProgress { written: acknowledged + waiting, acknowledged })].into();
            progress.advance_to(&sockets, start + Duration::from_secs(second)) > 0
        };
        (1..3000).filter(moves).max()
    }

    #[test]
    fn a_slow_upload_moves_to_its_end() {
        let sent = |second: u64| (second * 4096).min(BYTES as u64);
        assert_eq!(last_move(|second| (sent(second), BYTES as u64 - sent(second))), Some(1279));
    }

    #[test]
    fn other_connections_do_not_keep_a_silent_upload_waiting() {
        assert_eq!(last_move(|second| (second * 5000, 0)), None, "messages");
        assert!(last_move(|second| (second << 20, 100_000)) < Some(70), "a shuffle");
        assert_eq!(last_move(|second| (second.saturating_sub(70) << 12, u64::from(second > 70))), None);
    }

    #[test]
    fn the_kernel_shows_what_a_slow_reader_has_taken() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut receiver = listener.accept().unwrap().0;
        sender.set_nonblocking(true).unwrap();
        let mut progress = UploadProgress::new(1 << 30, Duration::from_secs(600));
        let mut buffer = vec![0; 64 << 10];
        let moves = |_: &u32| {
            while sender.write(&buffer).is_ok() {}
            receiver.read_exact(&mut buffer).unwrap();
            progress.advance() > 0
        };
        assert!((0..1000).find(moves).is_some());
    }

    #[tokio::test]
    async fn a_silent_upload_times_out() {
        let max_silence = Duration::from_millis(200);
        assert_eq!(unless_silent(std::future::pending::<()>(), BYTES, max_silence).await, None);
    }
}
