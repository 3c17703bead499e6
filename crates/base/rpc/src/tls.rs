//! TLS 1.3 on a socket, in under two kilobytes while nothing moves.
//!
//! A leader has two connections for each of 1,000 workers, and a connection of rustls's takes 5 KB with no
//! buffers at all. So rustls shakes hands and then gives up its keys, as it would to the kernel, and records
//! go through its ciphers from here. Each buffer is allocated for one call, and only what that call could not
//! pass on is kept: about one record on the way in, and a share of one budget on the way out.
//!
//! Both ends are this program, so nothing but data follows the handshake. There are no key updates: a
//! connection ends before its keys wear out. There is no `close_notify`: frames carry their lengths.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::BufMut;
use rustls::crypto::cipher::{
    InboundOpaqueMessage, MessageDecrypter, MessageEncrypter, OutboundChunks, OutboundPlainMessage,
};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::credentials::is_worker;

/// The most that TLS allows in a record.
pub(crate) const DATA_RECORD_BYTES: usize = 16 << 10;
/// A record is held whole until it is read, and a leader may have one waiting from every worker.
pub(crate) const CONTROL_RECORD_BYTES: usize = 2 << 10;
/// All that a peer may send before it has proved itself. With our own certificates it takes about 1 KiB.
const HANDSHAKE_BYTES: usize = 6 << 10;
/// How many records one AES-GCM key may seal (RFC 8446, 5.5).
const MAX_RECORDS: u64 = 1 << 24;

const HEADER_BYTES: usize = 5;
/// How the header of every record starts, once the handshake is over.
const RECORD_PREFIX: [u8; 3] = [23, 3, 3];
/// More than a record's header, type and tag.
const OVERHEAD_BYTES: usize = 32;
/// The most for one system call.
const BATCH_BYTES: usize = 128 << 10;

/// Sealed bytes that no socket has taken yet, over the whole process. Batches shrink as this nears its
/// budget, so each further peer that stops reading costs one small record.
static UNSENT: AtomicUsize = AtomicUsize::new(0);
const UNSENT_BUDGET_BYTES: usize = 512 << 10;

pub(crate) struct TlsSession {
    pub is_with_worker: bool,
    /// The most plain bytes in a record, either way.
    pub record_bytes: usize,
    /// Each cipher has the number of its next record.
    encrypter: (u64, Box<dyn MessageEncrypter>),
    decrypter: (u64, Box<dyn MessageDecrypter>),
    /// The start of a record.
    incoming: Vec<u8>,
    /// The end of one that was opened.
    unread: Vec<u8>,
    unsent: Vec<u8>,
}

/// Sends what rustls has to say, after a `preface` in the clear.
pub(crate) async fn send_pending(
    tls: &mut rustls::Connection,
    tcp: &mut TcpStream,
    preface: &[u8],
) -> io::Result<()> {
    let mut bytes = preface.to_vec();
    while tls.wants_write() {
        tls.write_tls(&mut bytes)?;
    }
    tcp.write_all(&bytes).await
}

/// Reads one record at a time, so that rustls never takes any of what follows the handshake.
pub(crate) async fn handshake(tls: &mut rustls::Connection, tcp: &mut TcpStream) -> io::Result<()> {
    let mut allowed = HANDSHAKE_BYTES;
    while tls.is_handshaking() {
        let mut record = vec![0; HEADER_BYTES];
        tcp.read_exact(&mut record).await?;
        let size = size_of_record(&record).unwrap_or_default();
        allowed = allowed.checked_sub(size).ok_or_else(|| tls_error(Error::PeerSentOversizedRecord))?;
        record.resize(size, 0);
        tcp.read_exact(&mut record[HEADER_BYTES..]).await?;
        let mut rest = &record[..];
        while !rest.is_empty() && tls.read_tls(&mut rest)? > 0 {}
        let processed = tls.process_new_packets().map_err(tls_error);
        // After a failure this is the alert, which tells the peer why.
        processed.and(send_pending(tls, tcp, &[]).await)?;
    }
    Ok(())
}

impl TlsSession {
    /// Takes over from a finished handshake.
    pub fn new(tls: rustls::Connection) -> io::Result<Box<Self>> {
        use ConnectionTrafficSecrets::Aes128Gcm;
        let is_with_worker = tls.peer_certificates().is_some_and(is_worker);
        let suite = tls.negotiated_cipher_suite().and_then(|suite| suite.tls13());
        let keys = tls.dangerous_extract_secrets().map_err(tls_error)?;
        let (Some(suite), (sent, Aes128Gcm { key, iv }), (received, Aes128Gcm { key: theirs, iv: their_iv })) =
            (suite, keys.tx, keys.rx)
        else {
            return Err(io::Error::other("a cipher was agreed on that was not offered"));
        };
        Ok(Box::new(Self {
            is_with_worker,
            record_bytes: CONTROL_RECORD_BYTES,
            encrypter: (sent, suite.aead_alg.encrypter(key, iv)),
            decrypter: (received, suite.aead_alg.decrypter(theirs, their_iv)),
            incoming: Vec::new(),
            unread: Vec::new(),
            unsent: Vec::new(),
        }))
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Whether nothing is held either way, and the keys have life enough for another call.
    pub fn is_reusable(&self) -> bool {
        self.unread.is_empty()
            && self.unsent.is_empty()
            && self.encrypter.0.max(self.decrypter.0) < MAX_RECORDS / 2
    }

    /// Gives 0 only at the end of the stream. `out` must have room.
    pub fn poll_read(
        &mut self,
        cx: &mut Context,
        tcp: &mut TcpStream,
        out: &mut impl BufMut,
    ) -> Poll<io::Result<usize>> {
        let capacity = out.remaining_mut();
        let count = capacity.min(self.unread.len());
        out.put_slice(&self.unread[..count]);
        consume(&mut self.unread, count);
        while out.remaining_mut() == capacity {
            ready!(tcp.poll_read_ready(cx))?;
            let goal =
                size_of_record(&self.incoming).unwrap_or(0).max(capacity.min(BATCH_BYTES) + OVERHEAD_BYTES);
            let size = goal.saturating_sub(self.incoming.len()).max(OVERHEAD_BYTES);
            self.incoming.reserve_exact(size);
            let read = pin!(tcp.read_buf(&mut (&mut self.incoming).limit(size))).poll(cx);
            self.decrypt_records(out).map_err(tls_error)?;
            if ready!(read)? == 0 {
                break;
            }
        }
        Poll::Ready(Ok(capacity - out.remaining_mut()))
    }

    /// Opens every record that is whole.
    fn decrypt_records(&mut self, out: &mut impl BufMut) -> Result<(), Error> {
        let mut used = 0;
        while let Some(size) = size_of_record(&self.incoming[used..]) {
            if size > self.record_bytes + OVERHEAD_BYTES {
                return Err(Error::PeerSentOversizedRecord);
            }
            // The cipher takes these bytes for granted, so it would not notice a change to them.
            if self.incoming[used..][..3] != RECORD_PREFIX {
                return Err(Error::DecryptError);
            }
            let Some(body) = self.incoming.get_mut(used + HEADER_BYTES..used + size) else { break };
            let ciphertext =
                InboundOpaqueMessage::new(ContentType::ApplicationData, ProtocolVersion::TLSv1_2, body);
            let opened = self.decrypter.1.decrypt(ciphertext, self.decrypter.0)?;
            let (now, later) = match (opened.typ, opened.payload) {
                (ContentType::ApplicationData, data) => data.split_at(data.len().min(out.remaining_mut())),
                // A caller's handshake is over before it hears what the listener made of its certificate.
                (ContentType::Alert, &[_, why]) => return Err(Error::AlertReceived(why.into())),
                _ => return Err(Error::General("something other than data followed the handshake".into())),
            };
            out.put_slice(now);
            self.unread.extend_from_slice(later);
            (self.decrypter.0, used) = (self.decrypter.0 + 1, used + size);
        }
        consume(&mut self.incoming, used);
        Ok(())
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
        let parts: Vec<&[u8]> = parts.iter().map(|part| &part[..]).collect();
        let batch = (spare / 4).clamp(CONTROL_RECORD_BYTES / 2, BATCH_BYTES);
        let (plain, _) = OutboundChunks::new(&parts).split_at(batch);
        self.unsent = self.encrypt(plain.clone()).map_err(tls_error)?;
        UNSENT.fetch_add(self.unsent.len(), Relaxed);
        let _ = self.poll_flush(cx, tcp)?;
        Poll::Ready(Ok(plain.len()))
    }

    fn encrypt(&mut self, mut plain: OutboundChunks) -> Result<Vec<u8>, Error> {
        let mut ciphertext =
            Vec::with_capacity(plain.len() + plain.len().div_ceil(self.record_bytes) * OVERHEAD_BYTES);
        while !plain.is_empty() {
            if self.encrypter.0 >= MAX_RECORDS {
                return Err(Error::EncryptError);
            }
            let (payload, rest) = plain.split_at(self.record_bytes);
            let (typ, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
            let record =
                self.encrypter.1.encrypt(OutboundPlainMessage { typ, version, payload }, self.encrypter.0)?;
            ciphertext.extend_from_slice(&record.encode());
            (self.encrypter.0, plain) = (self.encrypter.0 + 1, rest);
        }
        Ok(ciphertext)
    }

    pub fn poll_flush(&mut self, cx: &mut Context, tcp: &mut TcpStream) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            let sent = ready!(Pin::new(&mut *tcp).poll_write(cx, &self.unsent))?;
            consume(&mut self.unsent, sent);
            UNSENT.fetch_sub(sent, Relaxed);
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for TlsSession {
    fn drop(&mut self) {
        UNSENT.fetch_sub(self.unsent.len(), Relaxed);
    }
}

/// With its header, once that has come.
fn size_of_record(start: &[u8]) -> Option<usize> {
    let &[.., high, low] = start.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

/// Drops the first bytes of a buffer, and all its spare room. The rest moves to a new allocation, because
/// shrinking in place would leave a small island in every large hole.
fn consume(buffer: &mut Vec<u8>, count: usize) {
    if count > 0 || buffer.capacity() > buffer.len() {
        *buffer = buffer[count..].to_vec();
    }
}

fn tls_error(error: Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
