//! The sender's side of creating a replica on another worker.

use std::time::Duration;

use tidewater_rpc::{Connection, Dialer, IO_TIMEOUT, NetError, NetErrorKind, Service};
use tidewater_types::{FileId, TaskError, WorkerId};

use crate::buffers::TransferBuffers;
use crate::folder::ReplicaMeta;
use crate::transfer::{BodySource, Section, StoreRequest, TransferError, receive_response, send_body};

/// An upload that the receiver has accepted. If this is dropped early, the receiver deletes the partial replica.
pub(crate) struct Upload {
    connection: Connection,
    file: FileId,
}

fn failure(peer: WorkerId, file: FileId, error: TransferError) -> TaskError {
    match error {
        TransferError::Disk(error) => TaskError::Local(format!("could not read file {file}: {error}")),
        TransferError::Net(error @ NetError { kind: NetErrorKind::TimedOut(_), .. }) => error.into(),
        error => {
            TaskError::Peer { peer, detail: format!("it did not store a replica of file {file}: {error}") }
        }
    }
}

impl Upload {
    /// Starts an upload. `meta.size` is the file's size if that is known, and otherwise zero.
    pub async fn open(dialer: &Dialer, peer: WorkerId, meta: ReplicaMeta) -> Result<Self, TaskError> {
        let asking = async {
            let mut connection = dialer.call(peer, Service::Store, &StoreRequest::Upload(meta)).await?;
            receive_response::<()>(&mut connection).await.map(|()| Self { connection, file: meta.id })
        };
        asking.await.map_err(|error| failure(peer, meta.id, error))
    }

    pub fn peer(&self) -> WorkerId {
        self.connection.peer()
    }

    /// Sends the next section from the caller's memory. Every section except the last must consist of whole pages.
    pub async fn send(&mut self, bytes: &[u8], is_last: bool) -> Result<(), TaskError> {
        let connection = &mut self.connection;
        let sending = async {
            connection.send_message(&Section { bytes: bytes.len() as u64, is_last }).await?;
            if connection.send_some(bytes, IO_TIMEOUT).await? < bytes.len() {
                let error = NetErrorKind::TimedOut(IO_TIMEOUT);
                return Err(NetError { peer: connection.peer(), kind: error }.into());
            }
            Ok(connection.send_message(&crc32fast::hash(bytes)).await?)
        };
        let sent = sending.await;
        self.check_sent(sent).await
    }

    /// Sends a whole file as one section, through pooled buffers.
    pub async fn send_all(
        &mut self,
        source: BodySource,
        bytes: u64,
        buffers: &TransferBuffers,
    ) -> Result<(), TaskError> {
        let connection = &mut self.connection;
        let sending = async {
            connection.send_message(&Section { bytes, is_last: true }).await?;
            send_body(connection, buffers, source, 0..bytes, None).await
        };
        let sent = sending.await;
        self.check_sent(sent).await
    }

    /// Waits until the receiver has fsynced the replica. Call it after the last section.
    pub async fn confirm(mut self, dialer: &Dialer) -> Result<(), TaskError> {
        let response = receive_response::<()>(&mut self.connection).await;
        response.map_err(|error| failure(self.connection.peer(), self.file, error))?;
        dialer.release(self.connection);
        Ok(())
    }

    /// Converts the result of a send. A receiver whose disk fails sends the reason before it closes, so this looks
    /// for one.
    async fn check_sent(&mut self, sent: Result<(), TransferError>) -> Result<(), TaskError> {
        let Err(mut error) = sent else { return Ok(()) };
        if matches!(error, TransferError::Net(_)) {
            self.connection.set_timeout(Duration::ZERO);
            if let Err(reason @ TransferError::Peer(_)) = receive_response::<()>(&mut self.connection).await {
                error = reason;
            }
        }
        Err(failure(self.connection.peer(), self.file, error))
    }
}
