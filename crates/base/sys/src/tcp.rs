//! What the kernel knows about the health of a TCP connection.

use std::collections::HashMap;
use std::os::fd::RawFd;
use std::time::Duration;

/// One probe or retransmission may simply be on its way.
const MIN_UNANSWERED: u8 = 2;

/// How long ago the peer's kernel last acknowledged anything, if it is leaving packets unanswered. A peer that only reads
/// slowly answers them.
pub fn unanswered_for(socket: RawFd) -> Option<Duration> {
    let info = info_of(socket)?;
    (info.tcpi_retransmits.max(info.tcpi_probes) >= MIN_UNANSWERED)
        .then(|| Duration::from_millis(info.tcpi_last_ack_recv.into()))
}

/// The [`send_progress`] of each TCP connection of this process.
pub fn send_progress_of_all() -> HashMap<RawFd, SendProgress> {
    let entries = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let descriptors = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    descriptors.filter_map(|socket| Some((socket, send_progress(socket)?))).collect()
}

/// How far a connection's outbound stream has come, in bytes from its start.
#[derive(Clone, Copy, Debug)]
pub struct SendProgress {
    pub written: u64,
    pub acknowledged: u64,
}

pub fn send_progress(socket: RawFd) -> Option<SendProgress> {
    let info = info_of(socket)?;
    let sent = info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans);
    Some(SendProgress {
        written: sent + u64::from(info.tcpi_notsent_bytes),
        acknowledged: info.tcpi_bytes_acked,
    })
}

/// Lets the kernel retransmit sooner than its usual 200 ms. This does nothing before Linux 6.15.
pub fn set_min_retransmission_time(socket: RawFd, time: Duration) {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, time.as_micros() as libc::c_int);
}

/// Gives a socket that is not yet connected a first receive window of this size, in place of 64 KiB.
///
/// `SO_RCVBUF` would stop the kernel from enlarging the window further, and is limited to about 200 KiB by default. But the kernel
/// also makes room for a low-water mark, and keeps that room when the mark is lowered again.
pub fn widen_first_window(socket: RawFd, bytes: u32) {
    set_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes as libc::c_int);
    set_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, 1);
}

/// A kernel that lacks the option is only slower.
fn set_option(socket: RawFd, level: libc::c_int, name: libc::c_int, value: libc::c_int) {
    let size = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the kernel reads `size` bytes of a local.
    unsafe { libc::setsockopt(socket, level, name, (&raw const value).cast(), size) };
}

fn info_of(socket: RawFd) -> Option<libc::tcp_info> {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: an all-zero `tcp_info` is valid, and the kernel writes at most `size` bytes to it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let status = libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut size,
        );
        (status == 0).then_some(info)
    }
}
