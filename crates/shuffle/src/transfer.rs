//! Requesting one transfer, from another worker or from this one.

use std::time::Instant;

use tidewater_model::{TaskError, WorkerId};
use tidewater_net::{PATIENCE, Service};

use crate::protocol::{Extent, Header, Lost, MAX_MESSAGE_BYTES, Request, Selection};
use crate::{Shuffle, with_disk_timeout};

impl Shuffle {
    /// Fills the start of `buffer` with the pieces that the header lists.
    pub(crate) async fn transfer(
        &self,
        holder: WorkerId,
        selection: Selection,
        extent: Extent,
        buffer: &mut [u8],
    ) -> Result<Header, TaskError> {
        let header = if holder == self.dialer.me() {
            self.read_local(selection, &extent, buffer).await?
        } else {
            self.read_remote(holder, selection, &extent, buffer).await?
        };
        let header = header.map_err(|lost| lost.on(holder))?;
        if header.body_bytes() != extent.body_bytes(header.selection_bytes) {
            let detail = "it sent a different number of bytes than it had described".into();
            return Err(TaskError::Peer { peer: holder, detail });
        }
        Ok(header)
    }

    async fn read_local(
        &self,
        selection: Selection,
        extent: &Extent,
        buffer: &mut [u8],
    ) -> Result<Result<Header, Lost>, TaskError> {
        with_disk_timeout(async {
            let (header, unread) = self.runs.clone().locate(selection, extent.clone()).await?;
            self.runs.read_into(unread, buffer).await.map(|()| header)
        })
        .await
    }

    async fn read_remote(
        &self,
        holder: WorkerId,
        selection: Selection,
        extent: &Extent,
        buffer: &mut [u8],
    ) -> Result<Result<Header, Lost>, TaskError> {
        let request = Request::Transfer(selection, extent.clone());
        let in_flight = self.link_meter.begin(holder, self.dialer.received_bytes(), Instant::now());
        let mut connection = self.dialer.call(holder, Service::Shuffle, &request).await?;
        let header = match connection.receive_message::<Result<Header, Lost>>(MAX_MESSAGE_BYTES).await? {
            Ok(header) => header,
            Err(lost) => return Ok(Err(lost)),
        };
        let failed = |detail: String| TaskError::Peer { peer: holder, detail };
        let body = buffer.get_mut(..header.body_bytes() as usize);
        let body = body.ok_or_else(|| failed("it sent more than was requested".into()))?;
        if connection.receive_some(body, PATIENCE).await? < body.len() {
            return Err(failed(format!("it made no progress in {PATIENCE:?}")));
        }
        let outcome: Result<(), Lost> = connection.receive_message(MAX_MESSAGE_BYTES).await?;
        self.dialer.release(connection);
        in_flight.complete(header.body_bytes(), self.dialer.received_bytes(), Instant::now());
        Ok(outcome.map(|()| header))
    }
}
