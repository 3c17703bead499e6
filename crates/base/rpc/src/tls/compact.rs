//! A TLS 1.3 record layer (RFC 8446, section 5) that takes under 2 KB while its connection is idle.
//!
//! It takes over a session whose peer rustls has already authenticated. rustls exports the traffic keys, as it would
//! for the kernel's TLS, and its ciphers still encrypt and decrypt every record. This module only frames the records.
//! Its buffers are allocated for one call, and it keeps only what that call could not pass on: about one inbound
//! record, and outbound records within a budget that the whole process shares.
//!
//! It accepts only application data. It does not support key updates, so a connection fails once its key has
//! protected the most records that AES-GCM allows. It sends no `close_notify`, because frames carry their lengths, so
//! truncation is detected anyway.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::BufMut;
use rustls::ConnectionTrafficSecrets::Aes128Gcm;
use rustls::crypto::cipher::{
    InboundOpaqueMessage, MessageDecrypter, MessageEncrypter, OutboundChunks, OutboundPlainMessage,
};
use rustls::{ContentType, Error, ProtocolVersion};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;

use crate::credentials::SMALL_RECORD_BYTES;

/// The most plaintext that TLS allows in a record.
pub(crate) const MAX_RECORD_BYTES: usize = 16 << 10;
/// The number of records that one AES-GCM key may protect (RFC 8446, section 5.5).
const MAX_RECORDS: u64 = 1 << 24;

const HEADER_BYTES: usize = 5;
/// The content type and the legacy version, which start the header of every encrypted record.
const RECORD_PREFIX: [u8; 3] = [23, 3, 3];
/// An upper bound on a record's header, inner content type and authentication tag.
const OVERHEAD_BYTES: usize = 32;
/// The most bytes that one system call transfers.
const BATCH_BYTES: usize = 128 << 10;

/// The ciphertext that no socket has accepted yet, in the whole process. Batches shrink as this approaches its budget,
/// so each further peer that stops reading costs only one small record.
static UNSENT: AtomicUsize = AtomicUsize::new(0);
const UNSENT_BUDGET_BYTES: usize = 512 << 10;

pub(crate) struct CompactSession {
    pub tcp: TcpStream,
    /// The most plaintext in an outbound record.
    max_sent: usize,
    /// The most plaintext in an inbound record.
    max_received: usize,
    /// Each cipher is paired with the sequence number of its next record.
    encrypter: (u64, Box<dyn MessageEncrypter>),
    decrypter: (u64, Box<dyn MessageDecrypter>),
    /// The received part of an incomplete record.
    incoming: Vec<u8>,
    /// Plaintext that did not fit in the reader's buffer.
    unread: Vec<u8>,
    unsent: Vec<u8>,
}

impl CompactSession {
    /// Takes over a session that has finished its handshake, has no data buffered, and has sent none. The
    /// ciphers of aws-lc refuse to encrypt unless they start at the first record.
    pub fn new(
        tcp: TcpStream,
        tls: rustls::Connection,
        max_sent: usize,
        max_received: usize,
    ) -> io::Result<Self> {
        let suite = tls.negotiated_cipher_suite().and_then(|suite| suite.tls13());
        let keys = tls.dangerous_extract_secrets().map_err(tls_error)?;
        let (Some(suite), (sent, Aes128Gcm { key, iv }), (received, Aes128Gcm { key: theirs, iv: their_iv })) =
            (suite, keys.tx, keys.rx)
        else {
            return Err(io::Error::other("the negotiated cipher is not one that was offered"));
        };
        Ok(Self {
            tcp,
            max_sent,
            max_received,
            encrypter: (sent, suite.aead_alg.encrypter(key, iv)),
            decrypter: (received, suite.aead_alg.decrypter(theirs, their_iv)),
            incoming: Vec::new(),
            unread: Vec::new(),
            unsent: Vec::new(),
        })
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Whether nothing is buffered in either direction, and the keys will last for another call.
    pub fn is_reusable(&self) -> bool {
        self.unread.is_empty()
            && self.unsent.is_empty()
            && self.encrypter.0.max(self.decrypter.0) < MAX_RECORDS / 2
    }

    /// Returns 0 only at the end of the stream. `out` must not be full.
    pub fn poll_read(&mut self, cx: &mut Context, out: &mut impl BufMut) -> Poll<io::Result<usize>> {
        let capacity = out.remaining_mut();
        let count = capacity.min(self.unread.len());
        out.put_slice(&self.unread[..count]);
        consume(&mut self.unread, count);
        while out.remaining_mut() == capacity {
            ready!(self.tcp.poll_read_ready(cx))?;
            let goal =
                size_of_record(&self.incoming).unwrap_or(0).max(capacity.min(BATCH_BYTES) + OVERHEAD_BYTES);
            let size = goal.saturating_sub(self.incoming.len()).max(OVERHEAD_BYTES);
            self.incoming.reserve_exact(size);
            let read = pin!(self.tcp.read_buf(&mut (&mut self.incoming).limit(size))).poll(cx);
            self.decrypt_records(out).map_err(tls_error)?;
            if ready!(read)? == 0 {
                break;
            }
        }
        Poll::Ready(Ok(capacity - out.remaining_mut()))
    }

    /// Decrypts every complete record.
    fn decrypt_records(&mut self, out: &mut impl BufMut) -> Result<(), Error> {
        let mut used = 0;
        while let Some(size) = size_of_record(&self.incoming[used..]) {
            if size > self.max_received + OVERHEAD_BYTES {
                return Err(Error::PeerSentOversizedRecord);
            }
            // The cipher authenticates constants in place of these bytes, so it would not detect a change to them.
            if self.incoming[used..][..3] != RECORD_PREFIX {
                return Err(Error::DecryptError);
            }
            let Some(body) = self.incoming.get_mut(used + HEADER_BYTES..used + size) else { break };
            let ciphertext =
                InboundOpaqueMessage::new(ContentType::ApplicationData, ProtocolVersion::TLSv1_2, body);
            let opened = self.decrypter.1.decrypt(ciphertext, self.decrypter.0)?;
            let (now, later) = match (opened.typ, opened.payload) {
                (ContentType::ApplicationData, data) => data.split_at(data.len().min(out.remaining_mut())),
                // A dialer finishes its handshake before it learns whether the listener accepts its certificate.
                (ContentType::Alert, &[_, description]) => {
                    return Err(Error::AlertReceived(description.into()));
                }
                _ => return Err(Error::General("something other than data followed the handshake".into())),
            };
            out.put_slice(now);
            self.unread.extend_from_slice(later);
            (self.decrypter.0, used) = (self.decrypter.0 + 1, used + size);
        }
        consume(&mut self.incoming, used);
        Ok(())
    }

    /// Encrypts some of the bytes, and returns their number. They may stay buffered until [`Self::poll_flush`].
    pub fn poll_write(&mut self, cx: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        ready!(self.poll_flush(cx))?;
        ready!(self.tcp.poll_write_ready(cx))?;
        let spare = UNSENT_BUDGET_BYTES.saturating_sub(UNSENT.load(Relaxed));
        let parts: Vec<&[u8]> = parts.iter().map(|part| &part[..]).collect();
        let batch = (spare / 4).clamp(SMALL_RECORD_BYTES / 2, BATCH_BYTES);
        let (plain, _) = OutboundChunks::new(&parts).split_at(batch);
        self.unsent = self.encrypt(plain.clone()).map_err(tls_error)?;
        UNSENT.fetch_add(self.unsent.len(), Relaxed);
        let _ = self.poll_flush(cx)?;
        Poll::Ready(Ok(plain.len()))
    }

    fn encrypt(&mut self, mut plain: OutboundChunks) -> Result<Vec<u8>, Error> {
        let mut ciphertext =
            Vec::with_capacity(plain.len() + plain.len().div_ceil(self.max_sent) * OVERHEAD_BYTES);
        while !plain.is_empty() {
            if self.encrypter.0 >= MAX_RECORDS {
                return Err(Error::EncryptError);
            }
            let (payload, rest) = plain.split_at(self.max_sent);
            let typ = ContentType::ApplicationData;
            let version = ProtocolVersion::TLSv1_2;
            let record =
                self.encrypter.1.encrypt(OutboundPlainMessage { typ, version, payload }, self.encrypter.0)?;
            ciphertext.extend_from_slice(&record.encode());
            (self.encrypter.0, plain) = (self.encrypter.0 + 1, rest);
        }
        Ok(ciphertext)
    }

    pub fn poll_flush(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            let sent = ready!(Pin::new(&mut self.tcp).poll_write(cx, &self.unsent))?;
            consume(&mut self.unsent, sent);
            UNSENT.fetch_sub(sent, Relaxed);
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for CompactSession {
    fn drop(&mut self) {
        UNSENT.fetch_sub(self.unsent.len(), Relaxed);
    }
}

/// Returns a record's size including its header, or `None` if the header is incomplete.
fn size_of_record(start: &[u8]) -> Option<usize> {
    let &[.., high, low] = start.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

/// Removes the first bytes of a buffer and frees its spare capacity. The rest moves to a new allocation, because
/// shrinking in place would fragment the heap.
fn consume(buffer: &mut Vec<u8>, count: usize) {
    if count > 0 || buffer.capacity() > buffer.len() {
        *buffer = buffer[count..].to_vec();
    }
}

fn tls_error(error: Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
