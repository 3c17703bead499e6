//! A connection, which carries length-prefixed frames, serialized messages and unframed bytes.
//!
//! Timeouts measure progress instead of total time, so a large transfer over a slow link succeeds and a stalled one
//! fails. Unframed bytes are for callers that share a few buffers: such a caller can stop at any byte when its peer
//! stalls, and give its buffer to another transfer.
//!
//! TCP's checksum misses some corruption, and a changed number still decodes. So a frame
//! that TLS does not protect has a CRC-32 between its length and its body. Unframed bytes have checksums of their own.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_sys::PageBuffer;
use tidewater_types::WorkerId;
use tidewater_types::format::{self, FormatVersion};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::contention::grace_expired_under_contention;
use crate::limiter::ConnectionPermit;
use crate::link_queue::LinkUser;
use crate::rate_limit::TrafficMeter;
use crate::socket::Transport;
use crate::watchdog::Watchdog;
use crate::{NetError, NetErrorKind, Service};

/// The time for which a server keeps a connection that sends no request.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// With this much read-ahead, a length and the small message after it take one system call.
const READ_AHEAD_BYTES: usize = 128;

/// A larger frame is received into its own mapping. Its pages become resident only as its bytes arrive, and are
/// freed with it, whereas the heap would keep them.
const HEAP_FRAME_BYTES: usize = 32 << 10;

const CHECKSUM_BYTES: usize = 4;

/// Frames up to this size need no memory reservation, so heartbeats never wait behind large frames.
pub const SMALL_FRAME_BYTES: usize = 2 << 10;

#[derive(Debug)]
pub struct Connection {
    stream: Transport,
    version: FormatVersion,
    watchdog: Watchdog,
    sent: TrafficMeter,
    received: TrafficMeter,
    link: LinkUser,
    ahead: [u8; READ_AHEAD_BYTES],
    unread: Range<usize>,
    /// This is set during a frame, and stays set if the call fails or is dropped. Such a connection cannot be
    /// reused.
    is_mid_frame: bool,
    /// An inbound connection has one if its listener has limits.
    permit: Option<ConnectionPermit>,
}

impl Connection {
    pub(crate) fn new(
        stream: Transport,
        version: FormatVersion,
        watchdog: Watchdog,
        [sent, received]: [TrafficMeter; 2],
        link: LinkUser,
        permit: Option<ConnectionPermit>,
    ) -> Self {
        Self {
            stream,
            version,
            watchdog,
            sent,
            received,
            link,
            ahead: [0; READ_AHEAD_BYTES],
            unread: 0..0,
            is_mid_frame: false,
            permit,
        }
    }

    /// The worker at the other end, or [`crate::NO_WORKER`] for a client.
    pub fn peer(&self) -> WorkerId {
        self.watchdog.peer
    }

    pub fn service(&self) -> Service {
        self.watchdog.service
    }

    /// The newest format version that both ends support.
    pub fn version(&self) -> FormatVersion {
        self.version
    }

    /// Sets how long each later call waits for progress.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.watchdog.timeout = timeout;
    }

    /// Whether the connection is between two frames and has no unread bytes, so that it can be reused.
    pub(crate) fn is_clean(&self) -> bool {
        !self.is_mid_frame && self.unread.is_empty() && self.stream.is_reusable()
    }

    /// Sets `TCP_CORK`. While it is on, the kernel holds back a partial packet for up to 200 ms.
    pub fn set_cork(&self, is_on: bool) {
        // This fails only on a broken socket, which the next call reports.
        let _ = socket2::SockRef::from(self.stream.tcp()).set_tcp_cork(is_on);
    }

    fn has_checksums(&self) -> bool {
        matches!(self.stream, Transport::Plain(_))
    }

    /// Sends the parts as one frame.
    pub async fn send(&mut self, parts: &[&[u8]]) -> Result<(), NetError> {
        let checksum: &[u8] = if self.has_checksums() { &checksum_of(parts) } else { &[] };
        let size: usize = parts.iter().map(|part| part.len()).sum();
        let oversize = |_| NetErrorKind::FrameTooLarge { size, limit: u32::MAX as usize }.with(self.peer());
        let length = u32::try_from(size).map_err(oversize)?.to_le_bytes();
        let framed: Vec<_> = [&length[..], checksum].into_iter().chain(parts.iter().copied()).collect();
        self.is_mid_frame = true;
        self.watchdog.reset();
        self.write_all(&framed, &mut 0).await?;
        self.link.time_delivery(self.stream.tcp());
        self.is_mid_frame = false;
        Ok(())
    }

    /// Adds the bytes that the transport accepted to `sent`, even if the call fails.
    async fn write_all(&mut self, parts: &[&[u8]], sent: &mut usize) -> Result<(), NetError> {
        let size: usize = parts.iter().map(|part| part.len()).sum();
        let mut slices: Vec<_> =
            parts.iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)).collect();
        let mut slices = &mut slices[..];
        while *sent < size {
            self.link.apply_window(self.stream.tcp());
            let allowed = self.watchdog.allow(&mut self.sent, size - *sent).await;
            let moved = if allowed == size - *sent {
                self.watchdog.step(&mut self.sent, self.stream.write_vectored(slices)).await?
            } else {
                let first = [IoSlice::new(&slices[0][..allowed.min(slices[0].len())])];
                self.watchdog.step(&mut self.sent, self.stream.write_vectored(&first)).await?
            };
            IoSlice::advance_slices(&mut slices, moved);
            *sent += moved;
        }
        self.watchdog.guard(self.stream.flush()).await
    }

    pub async fn send_message<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), NetError> {
        let bytes = format::encode(self.version, message)
            .map_err(|error| NetErrorKind::from(error).with(self.peer()))?;
        self.send(&[&bytes]).await
    }

    /// Receives one frame of at most `limit` bytes.
    pub async fn receive(&mut self, limit: usize) -> Result<Bytes, NetError> {
        let size = self.receive_length(limit).await?;
        self.receive_rest(size).await
    }

    async fn receive_rest(&mut self, size: usize) -> Result<Bytes, NetError> {
        let mut checksum = self.has_checksums().then_some([0; CHECKSUM_BYTES]);
        if let Some(checksum) = &mut checksum {
            self.fill(&mut &mut checksum[..]).await?;
        }
        let frame: Bytes = if size <= HEAP_FRAME_BYTES {
            let mut frame = Vec::with_capacity(size);
            self.fill(&mut (&mut frame).limit(size)).await?;
            frame.into()
        } else {
            let mut pages = PageBuffer::sparse(size);
            self.fill(&mut &mut pages[..size]).await?;
            Bytes::from_owner(pages).slice(..size)
        };
        if checksum.is_some_and(|expected| expected != checksum_of(&[&frame])) {
            return Err(NetErrorKind::CorruptFrame.with(self.peer()));
        }
        self.is_mid_frame = false;
        Ok(frame)
    }

    pub async fn receive_message<T: DeserializeOwned>(&mut self, limit: usize) -> Result<T, NetError> {
        let frame = self.receive(limit).await?;
        format::decode(&frame).map_err(|error| NetErrorKind::from(error).with(self.peer()))
    }

    /// Receives a server's next request. It returns `None` if the peer has closed the connection or has been idle
    /// too long, or if the connection must make room for another.
    ///
    /// `memory` is shared by all connections. It has one permit for each byte that large requests may take
    /// together, and must have at least `limit` permits.
    pub async fn next_request<T: DeserializeOwned>(
        &mut self,
        limit: usize,
        memory: &Semaphore,
    ) -> Result<Option<T>, NetError> {
        let Some(size) = self.next_length(limit).await? else { return Ok(None) };
        let _taken = self.reserve_memory(memory, size).await?;
        let frame = self.receive_reserved(size, &[memory]).await?;
        format::decode(&frame).map(Some).map_err(|error| NetErrorKind::from(error).with(self.peer()))
    }

    /// Receives a request's length. This is the first step of [`Connection::next_request`], for a server that
    /// reserves memory in its own way.
    pub async fn next_length(&mut self, limit: usize) -> Result<Option<usize>, NetError> {
        self.watchdog.idle_for(IDLE_TIMEOUT);
        let has_request = match self.permit.clone() {
            Some(permit) => {
                let arrival = async {
                    permit.begin_idle().await;
                    self.read_ahead().await.is_ok() && permit.begin_request()
                };
                tokio::select! {
                    biased;
                    has_request = arrival => has_request,
                    () = permit.evicted() => false,
                }
            }
            None => self.read_ahead().await.is_ok(),
        };
        if !has_request {
            return Ok(None);
        }
        self.receive_length(limit).await.map(Some)
    }

    /// Reserves memory for a request. This is the second step, and may be repeated for several semaphores.
    pub async fn reserve_memory<'a>(
        &mut self,
        memory: &'a Semaphore,
        size: usize,
    ) -> Result<SemaphorePermit<'a>, NetError> {
        let permits = if size > SMALL_FRAME_BYTES { size as u32 } else { 0 };
        self.watchdog.guard(async { memory.acquire_many(permits).await.map_err(io::Error::other) }).await
    }

    /// Receives a request's body, as the last step. It fails if the sender is slow while others wait for the
    /// memory.
    pub async fn receive_reserved(
        &mut self,
        size: usize,
        semaphores: &[&Semaphore],
    ) -> Result<Bytes, NetError> {
        self.watchdog.reset();
        if size <= SMALL_FRAME_BYTES {
            return self.receive_rest(size).await;
        }
        let peer = self.peer();
        // Boxed, so that the thousands of connections that wait for a small frame do not pay for it.
        Box::pin(async move {
            tokio::select! {
                biased;
                frame = self.receive_rest(size) => frame,
                () = grace_expired_under_contention(semaphores) => Err(NetErrorKind::TooSlow.with(peer)),
            }
        })
        .await
    }

    /// Completes when the peer closes the connection or sends anything. It has no timeout, so use it in a
    /// `select!`, on a connection on which no data is expected. It is cancellation safe.
    pub async fn closed(&mut self) {
        if self.unread.is_empty() {
            self.stream.wait_for_input().await;
        }
    }

    /// Waits until something has arrived.
    pub async fn readable(&mut self) -> Result<(), NetError> {
        self.watchdog.reset();
        self.read_ahead().await
    }

    /// Waits until the socket can accept more data.
    pub async fn writable(&mut self) -> Result<(), NetError> {
        self.watchdog.reset();
        self.watchdog.guard(self.stream.writable()).await
    }

    /// Sends unframed bytes until all are sent or the peer stalls for `stall`, and returns how many were accepted.
    /// After a stall, the last accepted bytes may be flushed only by the next call that sends or waits to send.
    pub async fn send_some(&mut self, bytes: &[u8], stall: Duration) -> Result<usize, NetError> {
        self.send_some_vectored(&[bytes], stall).await
    }

    /// As [`Connection::send_some`], for bytes that are in several parts.
    pub async fn send_some_vectored(&mut self, parts: &[&[u8]], stall: Duration) -> Result<usize, NetError> {
        let mut sent = 0;
        let timeout = self.begin_unframed(stall);
        let outcome = self.write_all(parts, &mut sent).await;
        self.end_unframed(timeout, outcome).map(|()| sent)
    }

    /// Receives unframed bytes until the buffer is full or the peer stalls for `stall`, and returns how many
    /// arrived.
    pub async fn receive_some(&mut self, mut buffer: &mut [u8], stall: Duration) -> Result<usize, NetError> {
        let size = buffer.len();
        let timeout = self.begin_unframed(stall);
        let outcome = self.fill(&mut buffer).await;
        self.end_unframed(timeout, outcome).map(|()| size - buffer.len())
    }

    fn begin_unframed(&mut self, stall: Duration) -> Duration {
        let timeout = std::mem::replace(&mut self.watchdog.timeout, stall);
        self.watchdog.reset();
        self.is_mid_frame = true;
        timeout
    }

    fn end_unframed(&mut self, timeout: Duration, outcome: Result<(), NetError>) -> Result<(), NetError> {
        match outcome {
            Ok(()) | Err(NetError { kind: NetErrorKind::TimedOut(_), .. }) => {
                (self.watchdog.timeout, self.is_mid_frame) = (timeout, false);
                Ok(())
            }
            failed => failed,
        }
    }

    async fn receive_length(&mut self, limit: usize) -> Result<usize, NetError> {
        let mut length = [0; 4];
        self.is_mid_frame = true;
        self.watchdog.reset();
        self.read_ahead().await?;
        self.fill(&mut &mut length[..]).await?;
        match u32::from_le_bytes(length) as usize {
            size if size > limit => Err(NetErrorKind::FrameTooLarge { size, limit }.with(self.peer())),
            size => Ok(size),
        }
    }

    async fn fill(&mut self, buffer: &mut impl BufMut) -> Result<(), NetError> {
        while buffer.has_remaining_mut() {
            self.read(buffer).await?;
        }
        Ok(())
    }

    /// Reads at least one byte, from the read-ahead buffer if it has any, and otherwise directly from the socket.
    async fn read(&mut self, buffer: &mut impl BufMut) -> Result<(), NetError> {
        if self.unread.is_empty() {
            self.link.apply_window(self.stream.tcp());
            let allowed = self.watchdog.allow(&mut self.received, buffer.remaining_mut()).await;
            self.watchdog.step(&mut self.received, self.stream.read_buf(&mut buffer.limit(allowed))).await?;
        } else {
            let count = self.unread.len().min(buffer.remaining_mut());
            buffer.put_slice(&self.ahead[self.unread.start..][..count]);
            self.unread.start += count;
        }
        Ok(())
    }

    async fn read_ahead(&mut self) -> Result<(), NetError> {
        if self.unread.is_empty() {
            let allowed = self.watchdog.allow(&mut self.received, READ_AHEAD_BYTES).await;
            let reading = self.stream.read(&mut self.ahead[..allowed]);
            self.unread = 0..self.watchdog.step(&mut self.received, reading).await?;
        }
        Ok(())
    }
}

fn checksum_of(parts: &[&[u8]]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize().to_le_bytes()
}
