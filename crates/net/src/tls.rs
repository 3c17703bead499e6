//! TLS on a socket, with no buffers while nothing moves.
//!
//! A leader has two connections for each of 1,000 workers, so rustls is driven through its unbuffered
//! interface. Each buffer here is allocated for one call, and only what that call could not pass on is
//! kept: about one record on the way in, and a share of one budget on the way out.
//!
//! Frames carry their lengths, so a cut stream is noticed without `close_notify`, and none is sent.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::BufMut;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;

/// The most that TLS allows in a record.
pub(crate) const DATA_RECORD_BYTES: usize = 16 << 10;
/// A record is held whole until it is read, and a leader may have one waiting from every worker.
pub(crate) const CONTROL_RECORD_BYTES: usize = 2 << 10;
/// Room for a chain of certificates from another authority than ours, whose own take under 1 KiB.
const HANDSHAKE_RECORD_BYTES: usize = 6 << 10;

const HEADER_BYTES: usize = 5;
/// More than a record's header and tag, with a key update or two before them.
const OVERHEAD_BYTES: usize = 256;
/// The most for one system call.
const BATCH_BYTES: usize = 128 << 10;

/// Sealed bytes that no socket has taken yet, over the whole process. Batches shrink as this nears its
/// budget, so each further peer that stops reading costs one small record.
static UNSENT: AtomicUsize = AtomicUsize::new(0);
const UNSENT_BUDGET_BYTES: usize = 512 << 10;

pub(crate) enum Side {
    Caller(UnbufferedClientConnection),
    Listener(UnbufferedServerConnection),
}

pub(crate) struct Session {
    side: Side,
    /// The most plain bytes in a record, either way.
    pub record_bytes: usize,
    /// The start of a record, or of a handshake message.
    incoming: Vec<u8>,
    held: Held,
    /// This session's part of [`UNSENT`].
    unsent: usize,
}

/// What rustls has given, and nobody has taken yet.
#[derive(Default)]
struct Held {
    plain: Vec<u8>,
    sealed: Vec<u8>,
}

impl Session {
    /// `preface` goes out in the clear, in one packet with the first of the handshake.
    pub fn new(side: Side, preface: &[u8]) -> Box<Self> {
        let held = Held { plain: Vec::new(), sealed: preface.into() };
        Box::new(Self { side, record_bytes: HANDSHAKE_RECORD_BYTES, incoming: Vec::new(), held, unsent: 0 })
    }

    pub fn state(&self) -> &rustls::CommonState {
        match &self.side {
            Side::Caller(connection) => connection,
            Side::Listener(connection) => connection,
        }
    }

    pub fn has_unread(&self) -> bool {
        !self.held.plain.is_empty()
    }

    pub fn has_unsent(&self) -> bool {
        !self.held.sealed.is_empty()
    }

    /// Sends what rustls has to say before it has heard anything.
    pub fn poll_open(&mut self, cx: &mut Context, tcp: &mut TcpStream) -> Poll<io::Result<()>> {
        self.advance(&mut nowhere(), &[])?;
        self.poll_flush(cx, tcp)
    }

    pub fn poll_handshake(&mut self, cx: &mut Context, tcp: &mut TcpStream) -> Poll<io::Result<()>> {
        loop {
            ready!(self.poll_flush(cx, tcp))?;
            if !self.state().is_handshaking() {
                return Poll::Ready(Ok(()));
            }
            if !ready!(self.poll_fill(cx, tcp, CONTROL_RECORD_BYTES, &mut nowhere()))? {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
        }
    }

    /// Gives 0 only at the end of the stream. `out` must have room.
    pub fn poll_read(
        &mut self,
        cx: &mut Context,
        tcp: &mut TcpStream,
        out: &mut impl BufMut,
    ) -> Poll<io::Result<usize>> {
        let room = out.remaining_mut();
        let count = room.min(self.held.plain.len());
        out.put_slice(&self.held.plain[..count]);
        consume(&mut self.held.plain, count);
        while out.remaining_mut() == room && ready!(self.poll_fill(cx, tcp, room, out))? {}
        Poll::Ready(Ok(room - out.remaining_mut()))
    }

    /// Reads the socket once, for about `wanted` bytes, and opens every record that is then whole.
    /// Says whether the stream goes on.
    fn poll_fill(
        &mut self,
        cx: &mut Context,
        tcp: &mut TcpStream,
        wanted: usize,
        out: &mut impl BufMut,
    ) -> Poll<io::Result<bool>> {
        ready!(tcp.poll_read_ready(cx))?;
        let record = match self.incoming[..] {
            [_, _, _, high, low, ..] => HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])),
            _ => 0,
        };
        if record.max(self.incoming.len()) > self.record_bytes + OVERHEAD_BYTES {
            return Poll::Ready(Err(refusal(rustls::Error::PeerSentOversizedRecord)));
        }
        let goal = record.max(wanted.min(BATCH_BYTES) + OVERHEAD_BYTES);
        let size = goal.saturating_sub(self.incoming.len()).max(OVERHEAD_BYTES);
        self.incoming.reserve_exact(size);
        let read = pin!(tcp.read_buf(&mut (&mut self.incoming).limit(size))).poll(cx);
        if let Err(error) = self.advance(out, &[]) {
            // The second turn gives the alert, which tells the peer why.
            let _ = self.advance(out, &[]);
            let _ = tcp.try_write(&self.held.sealed);
            return Poll::Ready(Err(error));
        }
        read.map_ok(|count| count > 0)
    }

    /// Seals some of the bytes, and says how many. They are all sent only after [`Session::poll_flush`].
    pub fn poll_write(
        &mut self,
        cx: &mut Context,
        tcp: &mut TcpStream,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_flush(cx, tcp))?;
        ready!(tcp.poll_write_ready(cx))?;
        let spare = UNSENT_BUDGET_BYTES.saturating_sub(UNSENT.load(Relaxed));
        let batch = (spare / 4).clamp(CONTROL_RECORD_BYTES / 2, BATCH_BYTES);
        let size = batch.min(parts.iter().map(|part| part.len()).sum());
        self.held.sealed.reserve_exact(size + size.div_ceil(self.record_bytes) * OVERHEAD_BYTES);
        let (mut record, mut left) = (Vec::with_capacity(size.min(self.record_bytes)), size);
        for mut part in parts.iter().map(|part| &part[..]) {
            while left > 0 && !part.is_empty() {
                let (piece, rest) = part.split_at(part.len().min(left).min(self.record_bytes - record.len()));
                record.extend_from_slice(piece);
                (part, left) = (rest, left - piece.len());
                if left == 0 || record.len() == self.record_bytes {
                    self.advance(&mut nowhere(), &record)?;
                    record.clear();
                }
            }
        }
        let _ = self.poll_flush(cx, tcp)?;
        Poll::Ready(Ok(size))
    }

    pub fn poll_flush(&mut self, cx: &mut Context, tcp: &mut TcpStream) -> Poll<io::Result<()>> {
        let mut sent = 0;
        let outcome = loop {
            if sent == self.held.sealed.len() {
                break Poll::Ready(Ok(()));
            }
            match Pin::new(&mut *tcp).poll_write(cx, &self.held.sealed[sent..]) {
                Poll::Ready(Ok(count)) => sent += count,
                stopped => break stopped.map_ok(drop),
            }
        };
        consume(&mut self.held.sealed, sent);
        self.account_for(self.held.sealed.len());
        outcome
    }

    fn account_for(&mut self, unsent: usize) {
        if unsent != self.unsent {
            UNSENT.fetch_add(unsent.wrapping_sub(self.unsent), Relaxed);
            self.unsent = unsent;
        }
    }

    /// Lets rustls do all that it can with the bytes that have come, and then seal `record`.
    fn advance(&mut self, out: &mut impl BufMut, record: &[u8]) -> io::Result<()> {
        let mut used = 0;
        let outcome = loop {
            let input = &mut self.incoming[used..];
            let (discard, goes_on) = match &mut self.side {
                Side::Caller(tls) => self.held.take(tls.process_tls_records(input), out, record),
                Side::Listener(tls) => self.held.take(tls.process_tls_records(input), out, record),
            };
            used += discard;
            if !matches!(goes_on, Ok(true)) {
                break goes_on.map(drop);
            }
        };
        consume(&mut self.incoming, used);
        outcome
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.account_for(0);
    }
}

impl Held {
    /// One turn of rustls. Gives how much input it is done with, and whether it has more to do.
    fn take<Data>(
        &mut self,
        UnbufferedStatus { mut discard, state }: UnbufferedStatus<Data>,
        out: &mut impl BufMut,
        record: &[u8],
    ) -> (usize, io::Result<bool>) {
        let goes_on = state.map_err(refusal).and_then(|state| match state {
            ConnectionState::ReadTraffic(mut traffic) => {
                while let Some(opened) = traffic.next_record().transpose().map_err(refusal)? {
                    let (now, later) = opened.payload.split_at(opened.payload.len().min(out.remaining_mut()));
                    out.put_slice(now);
                    self.plain.extend_from_slice(later);
                    discard += opened.discard;
                }
                Ok(true)
            }
            ConnectionState::EncodeTlsData(mut message) => {
                let size = match message.encode(&mut []) {
                    Err(EncodeError::InsufficientSize(short)) => short.required_size,
                    other => return other.map(|_| true).map_err(io::Error::other),
                };
                self.append(size, |room| message.encode(room).map_err(io::Error::other)).map(|()| true)
            }
            ConnectionState::TransmitTlsData(messages) => {
                messages.done();
                Ok(true)
            }
            ConnectionState::WriteTraffic(mut traffic) if !record.is_empty() => {
                let seal = |room: &mut [u8]| traffic.encrypt(record, room).map_err(io::Error::other);
                self.append(record.len() + OVERHEAD_BYTES, seal).map(|()| false)
            }
            ConnectionState::WriteTraffic(_) | ConnectionState::BlockedHandshake => Ok(false),
            _ => Err(io::ErrorKind::UnexpectedEof.into()),
        });
        (discard, goes_on)
    }

    fn append(&mut self, most: usize, fill: impl FnOnce(&mut [u8]) -> io::Result<usize>) -> io::Result<()> {
        let start = self.sealed.len();
        self.sealed.resize(start + most, 0);
        let filled = fill(&mut self.sealed[start..]);
        self.sealed.truncate(start + filled.as_ref().unwrap_or(&0));
        filled.map(drop)
    }
}

/// Drops the first bytes of a buffer, and all its spare room. The rest moves to a new allocation, because
/// shrinking in place would leave a small island in every large hole.
fn consume(buffer: &mut Vec<u8>, count: usize) {
    if count > 0 || buffer.capacity() > buffer.len() {
        *buffer = buffer[count..].to_vec();
    }
}

fn refusal(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

/// For when nobody is reading. Plain bytes that come meanwhile are held.
fn nowhere() -> &'static mut [u8] {
    &mut []
}
