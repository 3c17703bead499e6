//! The protocol of a store connection, and the sending and receiving halves of a transfer.
//!
//! ```text
//! Read(file, bytes) ->                         Upload(meta) ->
//!     <- StoreResponse<ReplicaMeta>                <- StoreResponse<()>
//!     <- body, digest                          Section, body, digest ->     until the last section
//!                                                  <- StoreResponse<()>     after the fsync
//! ```
//!
//! A body is not framed, so either end can stop at any byte and return its buffer to the pool when the other end
//! stalls. The sender later reads the rest from disk again, and the receiver writes out what it has. A paused peer
//! therefore cannot starve other transfers, and workers that all send to each other cannot deadlock.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater_rpc::{Connection, NetError, NetErrorKind};
use tidewater_sys::{ALIGN, align_down};
use tidewater_types::FileId;

use crate::buffers::{TransferBuffers, run_blocking};
use crate::checksum::ChecksumWriter;
use crate::folder::ReplicaMeta;

pub(crate) const MAX_MESSAGE_BYTES: usize = 4 << 10;

/// The time for which a sender keeps its buffer while the peer accepts nothing. Releasing it costs a second read.
const SEND_STALL_TIMEOUT: Duration = Duration::from_millis(50);
/// The time for which a receiver keeps its buffer while the peer sends nothing. Releasing it costs only a shorter
/// write.
const RECEIVE_STALL_TIMEOUT: Duration = Duration::from_millis(10);
/// A transfer fails if the sender stalls this many times in a row without completing a page.
const MAX_STALLS: u32 = 32;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum StoreRequest {
    Read {
        file: FileId,
        bytes: Range<u64>,
    },
    Upload(ReplicaMeta),
    /// Only clusters of format 12 sent this. It keeps its place.
    Verify {
        file: FileId,
        offset: u64,
    },
}

/// Announces the next body of an upload. Uploads have sections because a file's size is unknown while it is
/// written.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Section {
    pub bytes: u64,
    pub is_last: bool,
}

/// The response to a request. An error is a message for the user.
pub(crate) type StoreResponse<T> = Result<T, String>;

#[derive(Debug, thiserror::Error)]
pub(crate) enum TransferError {
    #[error("{}", .0.kind)]
    Net(#[from] NetError),
    /// The peer refused the request or violated the protocol.
    #[error("{0}")]
    Peer(String),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

impl TransferError {
    /// Whether the peer closed the connection, as a healthy worker does at its limit of connections.
    pub fn is_disconnection(&self) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionReset, NotConnected};
        match self {
            Self::Net(NetError { kind: NetErrorKind::Closed, .. }) => true,
            Self::Net(NetError { kind: NetErrorKind::Io(error), .. }) => {
                matches!(error.kind(), BrokenPipe | ConnectionAborted | ConnectionReset | NotConnected)
            }
            _ => false,
        }
    }
}

/// Reads as [`tidewater_sys::DirectFile::read`] does, and may block.
pub(crate) type BodySource = Arc<dyn Fn(Range<u64>, &mut [u8]) -> io::Result<Range<usize>> + Send + Sync>;

pub(crate) async fn receive_response<T: DeserializeOwned>(
    connection: &mut Connection,
) -> Result<T, TransferError> {
    connection.receive_message::<StoreResponse<T>>(MAX_MESSAGE_BYTES).await?.map_err(TransferError::Peer)
}

/// The checksum of a body. TCP's own is too weak for terabytes.
#[derive(Default)]
pub(crate) struct Digest(crc32fast::Hasher);

impl Digest {
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub async fn check(self, connection: &mut Connection) -> Result<(), TransferError> {
        if connection.receive_message::<u32>(MAX_MESSAGE_BYTES).await? != self.0.finalize() {
            return Err(TransferError::Peer("the data was corrupted in transit".into()));
        }
        Ok(())
    }
}

/// Sends a body and its digest. If there is a `preface`, it is sent first, but only after the first block has been
/// read. A requester that receives it therefore knows that this disk works. If the read fails, the error is sent
/// instead.
pub(crate) async fn send_body(
    connection: &mut Connection,
    buffers: &TransferBuffers,
    source: BodySource,
    mut bytes: Range<u64>,
    mut preface: Option<ReplicaMeta>,
) -> Result<(), TransferError> {
    let mut digest = Digest::default();
    while !bytes.is_empty() || preface.is_some() {
        connection.writable().await?;
        let mut buffer = buffers.acquire().await?;
        let source = source.clone();
        let block = bytes.start..bytes.end.min(align_down(bytes.start).saturating_add(buffer.len() as u64));
        let read = run_blocking(move || Ok((source(block, &mut buffer)?, buffer))).await;
        if let Some(meta) = preface.take() {
            connection.send_message(&read.as_ref().map(|_| meta).map_err(ToString::to_string)).await?;
        }
        let (at, buffer) = read?;
        let sent = connection.send_some(&buffer[at.clone()], SEND_STALL_TIMEOUT).await?;
        digest.add(&buffer[at][..sent]);
        bytes.start += sent as u64;
    }
    Ok(connection.send_message(&digest.0.finalize()).await?)
}

/// Receives a body and its digest, and appends the body to a replica.
pub(crate) async fn receive_into_replica(
    connection: &mut Connection,
    buffers: &TransferBuffers,
    mut writer: ChecksumWriter,
    mut left: u64,
) -> Result<ChecksumWriter, TransferError> {
    let mut digest = Digest::default();
    // The first bytes of a page whose remainder has not arrived yet.
    let mut partial = Vec::new();
    let mut stalls = 0;
    while left > 0 {
        connection.readable().await?;
        let mut buffer = buffers.acquire().await?;
        let (head, room) = buffer.split_at_mut(partial.len());
        head.copy_from_slice(&partial);
        let wanted = left.min(room.len() as u64) as usize;
        let count = connection.receive_some(&mut room[..wanted], RECEIVE_STALL_TIMEOUT).await?;
        digest.add(&room[..count]);
        left -= count as u64;
        let filled = partial.len() + count;
        let ready = if left == 0 { filled } else { filled - filled % ALIGN };
        partial = buffer[ready..filled].to_vec();
        stalls = if ready == 0 { stalls + 1 } else { 0 };
        if stalls > MAX_STALLS {
            return Err(TransferError::Peer("it sends too slowly".into()));
        }
        ChecksumWriter::pad(&mut buffer, ready);
        writer = run_blocking(move || writer.append(&buffer, ready).map(|()| writer)).await?;
    }
    digest.check(connection).await.map(|()| writer)
}
