//! Requesting one transfer, from another worker or from this one.

use std::time::Instant;

use tidewater_rpc::{IO_TIMEOUT, NetError, NetErrorKind, Service};
use tidewater_types::{TaskError, WorkerId};

use crate::ShuffleService;
use crate::protocol::{
    MAX_MESSAGE_BYTES, RunSelection, ServeError, ShuffleRequest, TransferExtent, TransferHeader,
};

impl ShuffleService {
    /// Fills the start of `buffer` with the pieces that the header lists.
    pub(crate) async fn transfer(
        &self,
        holder: WorkerId,
        selection: RunSelection,
        extent: &TransferExtent,
        buffer: &mut [u8],
    ) -> Result<TransferHeader, TaskError> {
        let header = if holder == self.dialer.worker_id() {
            self.read_local(selection, extent, buffer).await
        } else {
            self.read_remote(holder, selection, extent, buffer).await?
        };
        let header = header.map_err(|error| error.into_task_error(holder))?;
        if header.body_bytes() != extent.body_bytes(header.selection_bytes) {
            return Err(wrong_size(holder));
        }
        Ok(header)
    }

    async fn read_local(
        &self,
        selection: RunSelection,
        extent: &TransferExtent,
        buffer: &mut [u8],
    ) -> Result<TransferHeader, ServeError> {
        let (header, pending) = self.runs.clone().locate(selection, extent.clone()).await?;
        self.runs.read_into(pending, buffer).await.map(|()| header)
    }

    async fn read_remote(
        &self,
        holder: WorkerId,
        selection: RunSelection,
        extent: &TransferExtent,
        buffer: &mut [u8],
    ) -> Result<Result<TransferHeader, ServeError>, TaskError> {
        let request = ShuffleRequest::Transfer(selection, extent.clone());
        let in_flight = self.link_meter.start_request(holder, self.dialer.received_bytes(), Instant::now());
        let mut connection = self.dialer.call(holder, Service::Shuffle, &request).await?;
        let header = match connection
            .receive_message::<Result<TransferHeader, ServeError>>(MAX_MESSAGE_BYTES)
            .await?
        {
            Ok(header) => header,
            Err(error) => return Ok(Err(error)),
        };
        let body = buffer.get_mut(..header.body_bytes() as usize).ok_or_else(|| wrong_size(holder))?;
        if connection.receive_some(body, IO_TIMEOUT).await? < body.len() {
            return Err(NetError { peer: holder, kind: NetErrorKind::TimedOut(IO_TIMEOUT) }.into());
        }
        let outcome: Result<(), ServeError> = connection.receive_message(MAX_MESSAGE_BYTES).await?;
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
