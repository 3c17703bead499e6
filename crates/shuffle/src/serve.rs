//! Answering readers on other workers.

use std::ops::Range;
use std::sync::Arc;

use tidewater_net::{Connection, NetError, PATIENCE};
use tokio::time::timeout;

use crate::Holdings;
use crate::protocol::{Lost, MESSAGE_BYTES, Piece, Request, Selection};

impl Holdings {
    /// Answers one connection's requests until it ends.
    pub async fn serve(self: &Arc<Self>, mut connection: Connection) {
        while let Ok(Some(request)) = connection.next_request(MESSAGE_BYTES, &self.request_room).await {
            let (Request::Describe(Selection { job, .. }) | Request::Transfer(Selection { job, .. }, _)) =
                request;
            // When a wait for the disk runs out, the reader has given up too, so we just hang up.
            let answered = match request {
                Request::Describe(selection) => {
                    match timeout(PATIENCE, self.clone().describe(selection)).await {
                        Ok(description) => connection.send_message(&description).await.map(|()| true),
                        Err(_) => Ok(false),
                    }
                }
                Request::Transfer(selection, bytes) => {
                    // The answer's parts would each end in a short packet, and a packet costs more than its bytes.
                    connection.gather_packets(true);
                    let sent = self.send_transfer(&mut connection, selection, bytes).await;
                    connection.gather_packets(false);
                    sent
                }
            };
            if !answered
                .inspect_err(|error| tracing::debug!(%job, %error, "a reader of runs went away"))
                .unwrap_or(false)
            {
                return;
            }
        }
    }

    /// Whether the connection is fit for another request.
    async fn send_transfer(
        self: &Arc<Self>,
        connection: &mut Connection,
        selection: Selection,
        bytes: Range<u64>,
    ) -> Result<bool, NetError> {
        let Ok(located) = timeout(PATIENCE, self.clone().locate(selection, bytes)).await else {
            return Ok(false);
        };
        let answer: Result<&[Piece], &Lost> = located.as_ref().map(|(pieces, _)| &pieces[..]);
        connection.send_message(&answer).await?;
        let Ok((_, mut unread)) = located else { return Ok(true) };
        while !unread.is_empty() {
            match timeout(PATIENCE, self.read(&mut unread)).await {
                Ok(Ok(chunk)) => connection.send(&chunk.parts()).await?,
                Ok(Err(lost)) => {
                    connection.send(&[]).await?;
                    return connection.send_message(&lost).await.map(|()| true);
                }
                Err(_) => return Ok(false),
            }
        }
        Ok(true)
    }
}
