//! The channel through which a query's task sends rows to its client.
//!
//! It holds [`BUFFER_BYTES`] of rows, or one larger batch. So a small result is read to its end before the client
//! asks for it, and a large one only as fast as the client takes it (backpressure).

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tidewater_client::{Error, Result};
use tidewater_types::{Failure, FailureKind};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::timeout;
use tonic::Status;

use super::execution::client_gone;
use super::status::{internal, status};

const BUFFER_BYTES: usize = 1 << 20;
/// How long a client may take no rows, as a cursor that was left open in a notebook does.
const READER_IDLE_TIMEOUT: Duration = Duration::from_secs(600);

pub type Rows = BoxStream<'static, Result<RecordBatch, Status>>;

/// A download that stops without `End` is an error, so a truncated one cannot look complete.
enum Message {
    Batch(RecordBatch, OwnedSemaphorePermit),
    End { outcome: Result<()>, taken: oneshot::Sender<()> },
}

pub struct RowSender {
    messages: mpsc::UnboundedSender<Message>,
    room: Arc<Semaphore>,
    last_batch_bytes: usize,
}

pub fn channel() -> (RowSender, Rows) {
    let (messages, receiver) = mpsc::unbounded_channel();
    let rows = stream::try_unfold(receiver, |mut receiver| async {
        match receiver.recv().await.ok_or_else(|| internal("the query ended without an outcome"))? {
            Message::Batch(batch, _room) => Ok(Some((batch, receiver))),
            Message::End { outcome, taken } => {
                let _ = taken.send(());
                outcome.map(|()| None).map_err(status)
            }
        }
    });
    (RowSender { messages, room: Arc::new(Semaphore::new(BUFFER_BYTES)), last_batch_bytes: 0 }, rows.boxed())
}

impl RowSender {
    /// Completes when the client has gone, or its ticket has expired.
    pub fn closed(&self) -> impl Future<Output = ()> + use<> {
        let messages = self.messages.clone();
        async move { messages.closed().await }
    }

    /// Blocks until the channel has room for the batch.
    pub fn send(&mut self, batch: RecordBatch) -> Result<()> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        let bytes = batch.get_array_memory_size();
        let room = self.room.clone().acquire_many_owned(bytes.clamp(1, BUFFER_BYTES) as u32);
        let room =
            Handle::current().block_on(timeout(READER_IDLE_TIMEOUT, room)).map_err(|_| client_idle())?;
        self.last_batch_bytes = bytes;
        self.messages
            .send(Message::Batch(batch, room.expect("it is never closed")))
            .map_err(|_| client_gone())
    }

    /// At least the size of the rows that the client has not taken yet.
    pub fn buffered_bytes(&self) -> usize {
        (BUFFER_BYTES - self.room.available_permits()).max(self.last_batch_bytes)
    }

    /// Sends the outcome at once. The future succeeds when the client has taken every row of a complete result.
    pub fn end(self, outcome: Result<()>) -> impl Future<Output = Result<()>> {
        let (taken, is_taken) = oneshot::channel();
        let _ = self.messages.send(Message::End { outcome: outcome.clone(), taken });
        async move {
            let is_taken = timeout(READER_IDLE_TIMEOUT, is_taken).await;
            outcome?;
            is_taken.map_err(|_| client_idle())?.map_err(|_| client_gone())
        }
    }
}

fn client_idle() -> Error {
    Failure::new(FailureKind::Cancelled, format!("the client took no rows for {READER_IDLE_TIMEOUT:?}"))
        .into()
}
