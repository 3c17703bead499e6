//! Runs the export tasks that clients send (see [`tidewater_export`]).
//!
//! A task waits in the same queue as the leader's attempts, and runs in a slot's executor, so it needs no memory of its
//! own and cannot crash the worker. The worker passes the task and its outcome on without decoding them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_executor::TaskSlot;
use tidewater_export::{MAX_TASK_BYTES, encode_outcome};
use tidewater_rpc::{Connection, NetError};
use tidewater_sys::CancellationToken;
use tidewater_types::TaskError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

/// If the slots are busy for this long, the client is told to try elsewhere.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct QueuedExport {
    task: Bytes,
    cancel: CancellationToken,
    started: oneshot::Sender<()>,
    outcome: oneshot::Sender<Vec<u8>>,
    /// A cancelled task stays in the queue until a slot takes it, and counts until then.
    _permit: Arc<OwnedSemaphorePermit>,
}

impl QueuedExport {
    pub fn run(self, slot: &mut TaskSlot, is_wanted: &dyn Fn() -> bool) {
        if self.started.send(()).is_ok() {
            let outcome = slot.export(self.task, &self.cancel, is_wanted);
            let _ = self.outcome.send(outcome.unwrap_or_else(|error| encode_outcome(&Err(error))));
        }
    }
}

pub(crate) struct ExportService {
    enqueue: Box<dyn Fn(QueuedExport) + Send + Sync>,
    /// There is one permit for each slot. It bounds the tasks and the outcomes that the worker holds.
    permits: Arc<Semaphore>,
}

impl ExportService {
    pub fn new(slots: u32, enqueue: impl Fn(QueuedExport) + Send + Sync + 'static) -> Self {
        Self { enqueue: Box::new(enqueue), permits: Arc::new(Semaphore::new(slots as usize)) }
    }

    /// Answers a connection for [`tidewater_rpc::Service::Export`] until it ends.
    pub async fn serve(&self, mut connection: Connection) -> Result<(), NetError> {
        while let Some(size) = connection.next_length(MAX_TASK_BYTES).await? {
            let Ok(Ok(permit)) = timeout(QUEUE_TIMEOUT, self.permits.clone().acquire_owned()).await else {
                break;
            };
            let permit = Arc::new(permit);
            let task = connection.receive_reserved(size, &[&self.permits]).await?;
            let cancel = CancellationToken::default();
            let outcome = tokio::select! {
                outcome = self.run(task, cancel.clone(), permit.clone()) => outcome,
                () = connection.closed() => {
                    cancel.cancel();
                    break;
                }
            };
            connection.send(&[&outcome]).await?;
        }
        Ok(())
    }

    async fn run(
        &self,
        task: Bytes,
        cancel: CancellationToken,
        permit: Arc<OwnedSemaphorePermit>,
    ) -> Vec<u8> {
        let (started, has_started) = oneshot::channel();
        let (outcome, has_ended) = oneshot::channel();
        (self.enqueue)(QueuedExport { task, cancel: cancel.clone(), started, outcome, _permit: permit });
        if timeout(QUEUE_TIMEOUT, has_started).await.is_ok()
            && let Ok(outcome) = has_ended.await
        {
            return outcome;
        }
        cancel.cancel();
        encode_outcome(&Err(TaskError::Local("its slots are busy with other jobs".into())))
    }
}
