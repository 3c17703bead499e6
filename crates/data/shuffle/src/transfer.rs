//! Requesting one transfer, from another worker or from this one.

use std::time::Instant;

use tidewater_rpc::{NetError, PATIENCE, Service, Trouble};
use tidewater_types::{TaskError, WorkerId};

use crate::Shuffle;
use crate::protocol::{Extent, Header, Lost, MAX_MESSAGE_BYTES, Request, Selection};

impl Shuffle {
    /// Fills the start of `buffer` with the pieces that the header lists.
    pub(crate) async fn transfer(
        &self,
        holder: WorkerId,
        selection: Selection,
        extent: &Extent,
        buffer: &mut [u8],
    ) -> Result<Header, TaskError> {
        let header = if holder == self.dialer.me() {
            self.read_local(selection, extent, buffer).await
        } else {
            self.read_remote(holder, selection, extent, buffer).await?
        };
        let header = header.map_err(|lost| lost.on(holder))?;
        if header.body_bytes() != extent.body_bytes(header.selection_bytes) {
            return Err(wrong_size(holder));
        }
        Ok(header)
    }

    async fn read_local(
        &self,
        selection: Selection,
        extent: &Extent,
        buffer: &mut [u8],
    ) -> Result<Header, Lost> {
        let (header, unread) = self.runs.clone().locate(selection, extent.clone()).await?;
        self.runs.read_into(unread, buffer).await.map(|()| header)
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
        let body = buffer.get_mut(..header.body_bytes() as usize).ok_or_else(|| wrong_size(holder))?;
        if connection.receive_some(body, PATIENCE).await? < body.len() {
            return Err(NetError { peer: holder, trouble: Trouble::Silent(PATIENCE) }.into());
        }
        let outcome: Result<(), Lost> = connection.receive_message(MAX_MESSAGE_BYTES).await?;
        self.dialer.release(connection);
        in_flight.complete(header.body_bytes(), self.dialer.received_bytes(), Instant::now());
        Ok(outcome.map(|()| header))
    }
}

pub(crate) fn wrong_size(holder: WorkerId) -> TaskError {
    TaskError::Peer {
        peer: holder,
        detail: "it sent a different number of bytes than it had described".into(),
    }
}
