//! Keeps data from filling the queue of this machine's link, in which heartbeats would have to wait behind it.
//!
//! That queue holds at most what the data connections have in flight. So while control messages are late, each data
//! connection's socket buffers are limited to a *window*, which the link carries in a few milliseconds. Unlike a limit on the rate,
//! a window keeps the link busy, and costs little if the lateness had another cause. It follows the measured throughput, so on
//! a fast link it is too large to have any effect.
//!
//! Lateness is the time until the peer's kernel acknowledges a message, so a busy or paused process causes none.

use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use tidewater_sys::send_progress;
use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::Service;

/// This is above the longest delayed acknowledgement, and half of the silence for which a worker is suspected.
const LATE: Duration = Duration::from_millis(250);
const REVIEW_INTERVAL: Duration = Duration::from_millis(200);
/// A window is what the link carries in its *span*. The span halves at each review that finds most messages late.
const FIRST_SPAN: Duration = Duration::from_millis(16);
const MIN_SPAN: Duration = Duration::from_millis(2);
/// The span doubles once data has flowed for this long with no lateness. Idle time counts less. Beyond the maximum there is no window.
const CALM_TIME: Duration = Duration::from_secs(5);
const IDLE_SLOWDOWN: u32 = 10;
const MAX_SPAN: Duration = Duration::from_millis(512);
/// The share of the peak throughput that is remembered at each review.
const PEAK_RETENTION: f64 = 0.9;
/// A smaller window would wait for delayed acknowledgements.
const MIN_SEGMENTS: u32 = 3;
const MIN_WINDOW_BYTES: u32 = 2 << 10;
/// The kernel's own buffers grow no larger.
const UNLIMITED: u32 = 4 << 20;
/// On a large cluster most connections carry one transfer, and the kernel's first window would take several round trips to grow to
/// its size. See journal/waits-of-a-merge.md.
const MAX_FIRST_WINDOW: u32 = 2 << 20;

/// What all the connections of a process know about its link.
#[derive(Debug)]
pub(crate) struct LinkQueue {
    /// The bytes that data connections have sent and received.
    pub totals: [Arc<AtomicU64>; 2],
    window: AtomicU32,
    controller: Mutex<WindowController>,
}

impl Default for LinkQueue {
    fn default() -> Self {
        let controller = WindowController::new(Instant::now()).into();
        Self { totals: Default::default(), window: UNLIMITED.into(), controller }
    }
}

impl LinkQueue {
    /// Returns the receive window for a new data connection.
    pub fn first_window(&self) -> u32 {
        self.window.load(Ordering::Relaxed).min(MAX_FIRST_WINDOW)
    }

    fn record(&self, is_late: bool, now: Instant) {
        let totals = self.totals.each_ref().map(|total| total.load(Ordering::Relaxed));
        let Some(window) = self.controller.lock().record(is_late, totals, now) else { return };
        if self.window.swap(window, Ordering::Relaxed) != window {
            tracing::debug!(window, "changed the window of data connections");
        }
    }
}

#[derive(Debug)]
struct WindowController {
    reviewed_at: Instant,
    totals: [u64; 2],
    /// The late messages since the last review, less the punctual ones. One peer's bad link says nothing about this one.
    lateness: i32,
    peak_bytes_per_s: f64,
    span: Option<Duration>,
    calm: Duration,
}

impl WindowController {
    fn new(now: Instant) -> Self {
        Self {
            reviewed_at: now,
            totals: [0; 2],
            lateness: 0,
            peak_bytes_per_s: 0.0,
            span: None,
            calm: Duration::ZERO,
        }
    }

    /// Returns the window, if it has been reviewed.
    fn record(&mut self, is_late: bool, totals: [u64; 2], now: Instant) -> Option<u32> {
        self.lateness += if is_late { 1 } else { -1 };
        let elapsed = now.saturating_duration_since(self.reviewed_at);
        if elapsed < REVIEW_INTERVAL {
            return None;
        }
        let moved = totals[0].saturating_sub(self.totals[0]).max(totals[1].saturating_sub(self.totals[1]));
        let is_congested = self.lateness > 0;
        (self.reviewed_at, self.totals, self.lateness) = (now, totals, 0);
        // An idle link says nothing about its rate, and the next job needs the window that the last one found.
        if moved > 0 {
            let bytes_per_s = moved as f64 / elapsed.as_secs_f64();
            self.peak_bytes_per_s = bytes_per_s.max(self.peak_bytes_per_s * PEAK_RETENTION);
        }
        self.calm += if moved > 0 { elapsed } else { elapsed / IDLE_SLOWDOWN };
        if is_congested {
            self.span = Some(self.span.map_or(FIRST_SPAN, |span| (span / 2).clamp(MIN_SPAN, FIRST_SPAN)));
            self.calm = Duration::ZERO;
        } else if self.calm >= CALM_TIME {
            self.span = self.span.map(|span| span * 2).filter(|&span| span <= MAX_SPAN);
            self.calm = Duration::ZERO;
        }
        let bytes = self.span.map_or(UNLIMITED, |span| (self.peak_bytes_per_s * span.as_secs_f64()) as u32);
        // Each change costs system calls on every connection.
        Some(1 << bytes.clamp(MIN_WINDOW_BYTES, UNLIMITED).ilog2())
    }
}

/// One connection's part in this.
#[derive(Debug)]
pub(crate) enum LinkUser {
    Control { link: Arc<LinkQueue>, timed: Option<TimedMessage> },
    Data { link: Arc<LinkQueue>, window: u32 },
    Other,
}

/// A control connection times one message at a time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimedMessage {
    end: u64,
    sent_at: Instant,
    is_late: bool,
}

impl LinkUser {
    pub fn new(service: Service, link: &Arc<LinkQueue>) -> Self {
        match service {
            Service::Control => Self::Control { link: link.clone(), timed: None },
            _ if service.is_data() => Self::Data { link: link.clone(), window: UNLIMITED },
            _ => Self::Other,
        }
    }

    /// Call this after each message that is sent.
    pub fn time_delivery(&mut self, socket: &TcpStream) {
        let Self::Control { link, timed } = self else { return };
        let Some(progress) = send_progress(socket.as_raw_fd()) else { return };
        let now = Instant::now();
        if timed.take_if(|it| progress.acknowledged >= it.end).is_some_and(|it| !it.is_late) {
            link.record(false, now);
        }
        let message =
            timed.get_or_insert(TimedMessage { end: progress.written, sent_at: now, is_late: false });
        if now >= message.sent_at + LATE {
            message.is_late = true;
            link.record(true, now);
        }
    }

    /// Call this before data is sent or received.
    pub fn apply_window(&mut self, socket: &TcpStream) {
        let Self::Data { link, window } = self else { return };
        let wanted = link.window.load(Ordering::Relaxed);
        if std::mem::replace(window, wanted) == wanted {
            return;
        }
        // These fail only on a broken socket, which the next call reports.
        let socket = SockRef::from(socket);
        let bytes = wanted.max(MIN_SEGMENTS * socket.tcp_mss().unwrap_or(0)) as usize;
        let _ = socket.set_send_buffer_size(bytes);
        let _ = socket.set_recv_buffer_size(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Link {
        controller: WindowController,
        now: Instant,
        sent: u64,
    }

    impl Link {
        fn new() -> Self {
            let now = Instant::now();
            Self { controller: WindowController::new(now), now, sent: 0 }
        }

        /// Returns the window after this many reviews, between which one message has each of these fates.
        fn run(&mut self, reviews: u32, bytes_per_s: u64, are_late: &[bool]) -> u32 {
            let mut window = None;
            for _ in 0..reviews {
                self.sent += bytes_per_s / 5;
                for (position, &is_late) in are_late.iter().enumerate() {
                    self.now += REVIEW_INTERVAL * u32::from(position + 1 == are_late.len());
                    window = self.controller.record(is_late, [self.sent, 0], self.now);
                }
            }
            window.unwrap()
        }
    }

    #[test]
    fn the_window_closes_while_messages_are_late_and_opens_slowly() {
        let mut link = Link::new();
        assert_eq!(link.run(10, 1 << 21, &[false]), UNLIMITED);
        assert_eq!(link.run(1, 1 << 21, &[true]), 32 << 10);
        assert_eq!(link.run(10, 1 << 21, &[true]), 4 << 10);
        assert_eq!(link.run(100, 0, &[false]), 4 << 10);
        assert_eq!(link.run(25, 1 << 21, &[false]), 8 << 10);
        assert_eq!(link.run(200, 1 << 21, &[false]), UNLIMITED);
    }

    #[test]
    fn one_late_peer_among_several_closes_no_window() {
        assert_eq!(Link::new().run(10, 1 << 20, &[true, false, false]), UNLIMITED);
    }

    /// A leader that vanishes makes messages late on a link that may be idle.
    #[test]
    fn a_fast_link_gets_a_large_window_at_once_after_a_false_alarm() {
        let mut link = Link::new();
        assert_eq!(link.run(10, 0, &[true]), MIN_WINDOW_BYTES);
        assert_eq!(link.run(1, 1 << 28, &[false]), 512 << 10);
    }
}
