//! The sender's side of making a copy on another worker.

use std::time::Duration;

use tidewater_rpc::{Connection, Dialer, NetError, PATIENCE, Service, Trouble};
use tidewater_types::{FileId, TaskError, WorkerId};

use crate::buffers::Buffers;
use crate::shelf::Tag;
use crate::transfer::{Request, Section, Source, TransferError, hear, send_body};

/// A copy that its holder has agreed to take, and that it drops if this is dropped.
pub(crate) struct Put {
    connection: Connection,
    file: FileId,
}

fn failure(peer: WorkerId, file: FileId, error: TransferError) -> TaskError {
    match error {
        TransferError::Disk(error) => TaskError::Local(format!("could not read file {file}: {error}")),
        TransferError::Net(error @ NetError { trouble: Trouble::Silent(_), .. }) => error.into(),
        error => TaskError::Peer { peer, detail: format!("it took no copy of file {file}: {error}") },
    }
}

impl Put {
    /// The tag has as much of the size as is known.
    pub async fn open(dialer: &Dialer, peer: WorkerId, tag: Tag) -> Result<Self, TaskError> {
        let asking = async {
            let mut connection = dialer.call(peer, Service::Store, &Request::Put(tag)).await?;
            hear::<()>(&mut connection).await.map(|()| Self { connection, file: tag.id })
        };
        asking.await.map_err(|error| failure(peer, tag.id, error))
    }

    /// Sends the next section from the caller's own memory. All but the last are whole pages.
    pub async fn send(&mut self, bytes: &[u8], is_last: bool) -> Result<(), TaskError> {
        let connection = &mut self.connection;
        let sending = async {
            connection.send_message(&Section { bytes: bytes.len() as u64, is_last }).await?;
            if connection.send_some(bytes, PATIENCE).await? < bytes.len() {
                let trouble = Trouble::Silent(PATIENCE);
                return Err(NetError { peer: connection.peer(), trouble }.into());
            }
            Ok(connection.send_message(&crc32fast::hash(bytes)).await?)
        };
        let sent = sending.await;
        self.explain(sent).await
    }

    /// Sends a whole file as one section, through borrowed buffers.
    pub async fn send_all(&mut self, source: Source, bytes: u64, buffers: &Buffers) -> Result<(), TaskError> {
        let connection = &mut self.connection;
        let sending = async {
            connection.send_message(&Section { bytes, is_last: true }).await?;
            send_body(connection, buffers, source, 0..bytes, None).await
        };
        let sent = sending.await;
        self.explain(sent).await
    }

    /// After the last section, waits until the holder has fsynced the copy.
    pub async fn confirm(mut self, dialer: &Dialer) -> Result<(), TaskError> {
        let heard = hear::<()>(&mut self.connection).await;
        heard.map_err(|error| failure(self.connection.peer(), self.file, error))?;
        dialer.release(self.connection);
        Ok(())
    }

    /// A holder whose disk fails says why before it hangs up.
    async fn explain(&mut self, sent: Result<(), TransferError>) -> Result<(), TaskError> {
        let Err(mut error) = sent else { return Ok(()) };
        if matches!(error, TransferError::Net(_)) {
            self.connection.set_patience(Duration::ZERO);
            if let Err(reason @ TransferError::Peer(_)) = hear::<()>(&mut self.connection).await {
                error = reason;
            }
        }
        Err(failure(self.connection.peer(), self.file, error))
    }
}
