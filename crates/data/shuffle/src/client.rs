//! Sending one request to one source, which is another worker or this one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use tidewater_rpc::{Dialer, IO_TIMEOUT, NetError, NetErrorKind, Service};
use tidewater_sys::{CancellationToken, Wait};
use tidewater_types::{TaskError, WorkerId};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::link_meter::LinkMeter;
use crate::protocol::{
    MAX_MESSAGE_BYTES, RunSelection, SelectionStats, ServeError, ShuffleRequest, TransferExtent,
    TransferHeader,
};
use crate::saved::PendingWait;
use crate::store::RunStore;

/// How often a waiting task checks whether it has been cancelled.
const CANCEL_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// This is more sources than a merge usually has, and far fewer than the pool holds.
const MAX_CONNECTED_AHEAD: usize = 128;
/// A TLS handshake takes memory.
const MAX_CONNECTING_AHEAD: usize = 8;

/// The client side of the shuffle protocol. It repeats a request only while its runs are pending.
pub(crate) struct ShuffleClient {
    pub local_runs: Arc<RunStore>,
    pub dialer: Dialer,
    pub runtime: Handle,
    pub link_meter: LinkMeter,
}

impl ShuffleClient {
    /// Blocks the calling thread until `work` ends or the task is cancelled. Every request has its own timeout.
    pub fn block_on<T>(
        &self,
        work: impl Future<Output = T>,
        cancel: &CancellationToken,
    ) -> Result<T, TaskError> {
        self.runtime.block_on(async {
            let mut work = std::pin::pin!(work);
            while !cancel.is_cancelled() {
                if let Ok(outcome) = timeout(CANCEL_CHECK_INTERVAL, &mut work).await {
                    return Ok(outcome);
                }
            }
            Err(TaskError::Cancelled)
        })
    }

    /// Connects to these sources in the background, until the set is dropped. A request that connects by itself holds its
    /// buffer for two more round trips.
    pub fn connect_ahead(&self, holders: impl Iterator<Item = WorkerId>) -> JoinSet<()> {
        let dialer = self.dialer.clone();
        let peers = Vec::from_iter(holders.filter(|&it| it != dialer.worker_id()).take(MAX_CONNECTED_AHEAD));
        let connecting = async move {
            let connect = |peer| dialer.connect_ahead(peer, Service::Shuffle);
            futures::stream::iter(peers).for_each_concurrent(MAX_CONNECTING_AHEAD, connect).await;
        };
        let mut tasks = JoinSet::new();
        tasks.spawn_on(connecting, &self.runtime);
        tasks
    }

    /// Requests the sizes and the coverage of a selection.
    pub async fn describe(
        &self,
        holder: WorkerId,
        selection: RunSelection,
    ) -> Result<SelectionStats, TaskError> {
        let mut wait = PendingWait::default();
        loop {
            let answer = self.describe_once(holder, selection.clone()).await?;
            if !wait.should_repeat(answer.as_ref().err()).await {
                return answer.map_err(|error| error.into_task_error(holder));
            }
        }
    }

    async fn describe_once(
        &self,
        holder: WorkerId,
        selection: RunSelection,
    ) -> Result<Result<SelectionStats, ServeError>, TaskError> {
        let answer = if holder == self.dialer.worker_id() {
            self.local_runs.clone().describe(selection).await
        } else {
            let _in_flight =
                self.link_meter.start_request(holder, self.dialer.received_bytes(), Instant::now());
            let mut connection =
                self.dialer.call(holder, Service::Shuffle, &ShuffleRequest::Describe(selection)).await?;
            let answer = connection.receive_message(MAX_MESSAGE_BYTES).await?;
            self.dialer.release(connection);
            answer
        };
        Ok(answer)
    }

    /// Fills the start of `buffer` with the segments that the header lists.
    pub async fn transfer(
        &self,
        holder: WorkerId,
        selection: RunSelection,
        extent: &TransferExtent,
        buffer: &mut [u8],
    ) -> Result<TransferHeader, TaskError> {
        let mut wait = PendingWait::default();
        let header = loop {
            let header = if holder == self.dialer.worker_id() {
                self.read_local(selection.clone(), extent, buffer).await
            } else {
                self.read_remote(holder, selection.clone(), extent, buffer).await?
            };
            if !wait.should_repeat(header.as_ref().err()).await {
                break header;
            }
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
        let (header, pending) = self.local_runs.clone().locate(selection, extent.clone()).await?;
        self.local_runs.read_into(pending, buffer).await.map(|()| header)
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
        let mut connection = Wait::Answer.time(self.dialer.call(holder, Service::Shuffle, &request)).await?;
        let _timer = Wait::Body.start();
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
