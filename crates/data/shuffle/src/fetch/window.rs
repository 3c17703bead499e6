//! The transfers that have been requested and not yet delivered to the task, and their buffers.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::{TaskError, WorkerId};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};

use super::buffers::{Buffer, BufferPool};
use super::queue::{TransferId, TransferRequest};
use crate::client::wrong_size;
use crate::protocol::{RunSegment, RunSelection, TransferHeader};
use crate::reader::{AttemptReader, MAX_REQUESTS_IN_FLIGHT};

/// Bounds the bookkeeping when transfers are tiny.
const MAX_UNDELIVERED: usize = 4 * MAX_REQUESTS_IN_FLIGHT;

/// Consecutive bytes of what one worker holds of a span.
pub struct ShuffleTransfer {
    pub holder: WorkerId,
    /// The runs that the bytes come from, in order.
    pub segments: Vec<RunSegment>,
    pub data: Buffer,
    /// If this is false, the next transfer continues the last segment.
    pub is_last_of_source: bool,
}

pub struct Response {
    pub request: TransferRequest,
    /// Whether it was requested before its attempt had started, and so was not retried.
    pub is_ahead: bool,
    pub header: Result<TransferHeader, TaskError>,
    pub data: Buffer,
}

pub struct TransferWindow {
    runtime: Handle,
    pub pool: BufferPool,
    permits: Arc<Semaphore>,
    in_flight: JoinSet<Response>,
    /// The responses that arrived while [`TransferWindow::give_up`] waited for other requests.
    early: Vec<Response>,
    /// Every undelivered transfer.
    transfers: BTreeMap<TransferId, Undelivered>,
}

enum Undelivered {
    Requested(AbortHandle),
    Arrived(ShuffleTransfer),
}

impl TransferWindow {
    pub fn new(runtime: Handle, pool: BufferPool) -> Self {
        Self {
            runtime,
            pool,
            permits: Arc::new(Semaphore::new(MAX_REQUESTS_IN_FLIGHT)),
            in_flight: JoinSet::new(),
            early: Vec::new(),
            transfers: BTreeMap::new(),
        }
    }

    /// Returns a buffer for one more transfer, if the window has room for it.
    pub fn allocate(&self, bytes: usize) -> Option<Buffer> {
        (self.transfers.len() < MAX_UNDELIVERED).then(|| self.pool.allocate(bytes))?
    }

    /// Sends a request in the background, and retries it if it fails and its attempt has started.
    pub fn send(
        &mut self,
        reader: &AttemptReader,
        holder: WorkerId,
        selection: RunSelection,
        request: TransferRequest,
        mut data: Buffer,
    ) {
        let TransferRequest { id, reported_bytes, .. } = request;
        let is_ahead = reader.is_ahead;
        let client = reader.client.clone();
        let permits = self.permits.clone();
        let mut retry = reader.new_retry();
        let request = async move {
            let header = loop {
                let permit = permits.acquire().await;
                let error = match client.transfer(holder, selection.clone(), &request.extent, &mut data).await
                {
                    // Without this check, the task could mistake a part of the source for all of it.
                    Ok(header) if reported_bytes.is_some_and(|bytes| bytes != header.selection_bytes) => {
                        wrong_size(holder)
                    }
                    Ok(header) => break Ok(header),
                    Err(error) => error,
                };
                drop(permit);
                if is_ahead {
                    break Err(error);
                }
                if let Err(error) = retry.after(error).await {
                    break Err(error);
                }
            };
            Response { request, is_ahead, header, data }
        };
        self.transfers.insert(id, Undelivered::Requested(self.in_flight.spawn_on(request, &self.runtime)));
    }

    /// Returns a response that has already arrived. A request is aborted only if the runtime is shutting down.
    pub fn try_next_response(&mut self) -> Result<Option<Response>, TaskError> {
        self.early
            .pop()
            .map(Ok)
            .or_else(|| self.in_flight.try_join_next())
            .transpose()
            .map_err(|_| TaskError::Cancelled)
    }

    pub async fn next_response(&mut self) -> Result<Response, TaskError> {
        match self.in_flight.join_next().await {
            Some(response) => response.map_err(|_| TaskError::Cancelled),
            // The last request has been superseded by a redirect, which ends the caller's wait.
            None => std::future::pending().await,
        }
    }

    pub fn complete(&mut self, id: TransferId, transfer: ShuffleTransfer) {
        self.transfers.insert(id, Undelivered::Arrived(transfer));
    }

    /// Forgets a transfer whose response had no bytes.
    pub fn discard(&mut self, id: TransferId) {
        self.transfers.remove(&id);
    }

    /// Takes the first transfer that has arrived and satisfies `is_deliverable`.
    pub fn take(
        &mut self,
        is_deliverable: impl Fn(TransferId) -> bool,
    ) -> Option<(TransferId, ShuffleTransfer)> {
        let mut arrived = self.transfers.iter().filter(|(_, it)| matches!(it, Undelivered::Arrived(_)));
        let (&id, _) = arrived.find(|&(&id, _)| is_deliverable(id))?;
        let Undelivered::Arrived(transfer) = self.transfers.remove(&id)? else { return None };
        Some((id, transfer))
    }

    /// Returns the transfers that have not arrived.
    pub fn requested(&self) -> impl Iterator<Item = TransferId> {
        self.transfers.iter().filter(|(_, it)| matches!(it, Undelivered::Requested(_))).map(|(&id, _)| id)
    }

    pub fn has_delivered_all_of(&self, span: usize) -> bool {
        self.transfers.keys().next().is_none_or(|id| id.span > span)
    }

    /// Aborts some transfers, waits until their buffers are free, and discards what has arrived of them.
    pub fn give_up(&mut self, is_unwanted: impl Fn(TransferId) -> bool) {
        let mut outstanding = 0;
        for (_, transfer) in self.transfers.extract_if(.., |&id, _| is_unwanted(id)) {
            if let Undelivered::Requested(request) = transfer {
                request.abort();
                outstanding += 1;
            }
        }
        outstanding -= self.early.extract_if(.., |response| is_unwanted(response.request.id)).count();
        while outstanding > 0 {
            match self.runtime.block_on(self.in_flight.join_next()) {
                Some(Ok(response)) if !is_unwanted(response.request.id) => self.early.push(response),
                _ => outstanding -= 1,
            }
        }
    }
}

impl Drop for TransferWindow {
    /// The requests must stop first, because their buffers are about to be used for another task.
    fn drop(&mut self) {
        self.runtime.block_on(self.in_flight.shutdown());
    }
}
