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
            let job = match request {
                Request::Describe(Selection { job, .. }) | Request::Transfer(Selection { job, .. }, _) => job,
                Request::Keep(_) => tidewater_model::JobId(0),
            };
            // When a wait for the disk runs out, the reader has given up too, so we just hang up.
            let answered = match request {
                Request::Describe(selection) => {
                    match timeout(PATIENCE, self.clone().describe(selection)).await {
                        Ok(description) => connection.send_message(&description).await.map(|()| true),
                        Err(_) => Ok(false),
                    }
                }
                Request::Keep(path) => keep(&mut connection, path).await,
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

/// The copy is written and then forgotten: this measures only what making it costs.
async fn keep(connection: &mut Connection, path: std::path::PathBuf) -> Result<bool, NetError> {
    let path = path.with_extension(format!("{}", connection.peer()));
    let file = Arc::new(tidewater_machine::DirectFile::create(&path).expect("a copy"));
    let _ = std::fs::remove_file(&path);
    let (mut buffer, mut at) = (tidewater_machine::Pages::new(512 << 10), 0);
    connection.send_message(&()).await?;
    loop {
        let bytes = tidewater_machine::align_up(connection.receive_into(&mut buffer[..]).await? as u64);
        if bytes == 0 {
            return connection.send_message(&()).await.map(|()| true);
        }
        let file = file.clone();
        let write = move || file.write(at, &buffer[..bytes as usize]).map(|()| buffer);
        buffer = tokio::task::spawn_blocking(write).await.expect("a copy").expect("a copy");
        at += bytes;
    }
}
