//! Serving runs to readers on other workers.
//!
//! All readers share a few buffers, so one that stops reading must not keep its buffer. A transfer's bytes
//! are sent without frames. When the reader stalls, the buffer is released, and the unsent bytes are read
//! again once the socket has room.

use std::sync::Arc;
use std::time::Duration;

use tidewater_rpc::{Connection, NetError};
use tidewater_sys::Wait;

use crate::probe::{receive_zeros, send_zeros};
use crate::protocol::{MAX_MESSAGE_BYTES, RunSelection, ServeError, ShuffleRequest, TransferExtent};
use crate::store::{PendingSlices, RunStore};

/// How long a buffer is kept for a reader that accepts no bytes.
const STALL_TIMEOUT: Duration = Duration::from_millis(100);

impl RunStore {
    /// Answers one connection's requests until it ends.
    pub async fn serve(self: &Arc<Self>, mut connection: Connection) {
        while let Ok(Some(request)) =
            connection.next_request(MAX_MESSAGE_BYTES, &self.request_byte_permits).await
        {
            let job = match &request {
                ShuffleRequest::Describe(selection) | ShuffleRequest::Transfer(selection, _) => {
                    Some(selection.job)
                }
                ShuffleRequest::Copy(job, _) => Some(*job),
                ShuffleRequest::Probe { .. } => None,
            };
            // Boxed, so that an idle connection does not carry the state of a transfer.
            if let Err(error) = Box::pin(self.answer(&mut connection, request)).await {
                return tracing::debug!(job = job.map(tracing::field::display), %error, "closed the connection of a shuffle reader");
            }
        }
    }

    async fn answer(
        self: &Arc<Self>,
        connection: &mut Connection,
        request: ShuffleRequest,
    ) -> Result<(), NetError> {
        match request {
            ShuffleRequest::Describe(selection) => {
                let description = self.clone().describe(selection).await;
                connection.send_message(&description).await
            }
            ShuffleRequest::Transfer(selection, extent) => {
                // The answer's parts would each end in a short packet, and a packet costs more than its bytes.
                connection.set_cork(true);
                let sent = self.send_transfer(connection, selection, extent).await;
                connection.set_cork(false);
                sent
            }
            ShuffleRequest::Copy(job, run) => self.send_copy(connection, job, run).await,
            ShuffleRequest::Probe { upload_bytes, download_bytes } => {
                receive_zeros(connection, upload_bytes).await?;
                send_zeros(connection, download_bytes).await
            }
        }
    }

    async fn send_transfer(
        self: &Arc<Self>,
        connection: &mut Connection,
        selection: RunSelection,
        extent: TransferExtent,
    ) -> Result<(), NetError> {
        let located = self.clone().locate(selection, extent).await;
        connection.send_message(&located.as_ref().map(|(header, _)| header)).await?;
        let Ok((_, mut pending)) = located else { return Ok(()) };
        let outcome = self.send_bytes(connection, &mut pending).await?;
        send_padding(connection, pending.bytes()).await?;
        connection.send_message(&outcome).await
    }

    /// Sends a transfer's bytes. It stops early only if a run cannot be read.
    pub(crate) async fn send_bytes(
        self: &Arc<Self>,
        connection: &mut Connection,
        pending: &mut PendingSlices,
    ) -> Result<Result<(), ServeError>, NetError> {
        while !pending.is_empty() {
            connection.writable().await?;
            let chunk = match self.read_front(pending).await {
                Ok(chunk) => chunk,
                Err(error) => return Ok(Err(error)),
            };
            let _timer = Wait::SourceLink.start();
            let sent = connection.send_some_vectored(&chunk.parts(), STALL_TIMEOUT).await?;
            pending.advance(sent as u64);
        }
        Ok(Ok(()))
    }
}

/// Sends zeros in place of bytes that were announced but could not be read, so that the reader reaches the
/// error that follows.
async fn send_padding(connection: &mut Connection, mut bytes: u64) -> Result<(), NetError> {
    static ZEROS: [u8; 4096] = [0; 4096];
    while bytes > 0 {
        connection.writable().await?;
        let padding = &ZEROS[..bytes.min(ZEROS.len() as u64) as usize];
        bytes -= connection.send_some(padding, STALL_TIMEOUT).await? as u64;
    }
    Ok(())
}
