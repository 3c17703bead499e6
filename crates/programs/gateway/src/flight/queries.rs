//! The queries under way.
//!
//! Each has a task of its own, which outlives the calls that it answers. A call may be dropped at any
//! moment, and the task then still cancels the job and lets go of the result. It holds one of a fixed
//! number of places from start to end. That bounds the gateway's memory, and the number of its planners.
//!
//! Rows are read only as fast as the client takes them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::{Stream, stream};
use parking_lot::Mutex;
use prost::bytes::Bytes;
use tidewater_client::{Result, blocking};
use tidewater_types::{Failure, FailureKind};
use tokio::runtime::Handle;
use tokio::sync::mpsc::error::SendTimeoutError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::answer::{Answer, Checked, Job, gone, unless};
use super::status::{internal, status};
use crate::Gateway;

/// How long a query waits for a place. Their number is bounded by that of the connections' requests.
const PLACE_PATIENCE: Duration = Duration::from_secs(10);
/// Drivers fetch at once.
const TICKET_LIFE: Duration = Duration::from_secs(60);
/// How long a client may take no rows, as a cursor that was left open in a notebook does.
const READER_PATIENCE: Duration = Duration::from_secs(600);
/// How long a gateway that is stopping waits for its jobs to be cancelled.
const TIDYING_PATIENCE: Duration = Duration::from_secs(10);
/// So many jobs may wait, without a place, for a majority to be ended by. Any more are left to expire.
const MOST_UNSETTLED: usize = 64;
const SETTLING_PATIENCE: Duration = Duration::from_secs(600);
const BETWEEN_SETTLINGS: Duration = Duration::from_secs(1);

pub struct Queries {
    gateway: Arc<Gateway>,
    places: Arc<Semaphore>,
    unsettled: Semaphore,
    /// By ticket. Each holds a place.
    unfetched: Mutex<HashMap<Bytes, (SchemaRef, oneshot::Sender<Download>)>>,
}

/// An answer that waits to be fetched.
pub struct Offer {
    pub ticket: Bytes,
    pub schema: SchemaRef,
    pub rows: Option<u64>,
}

/// The way to a client that is fetching. The outcome goes apart from the rows, so that it never waits
/// behind them, and so that a download that merely stops cannot pass for a whole one.
struct Download {
    rows: mpsc::Sender<RecordBatch>,
    outcome: oneshot::Sender<Result<()>>,
}

impl Queries {
    pub fn new(gateway: Arc<Gateway>) -> Arc<Self> {
        Arc::new(Self {
            places: Arc::new(Semaphore::new(gateway.most_queries.into())),
            unsettled: Semaphore::new(MOST_UNSETTLED),
            unfetched: Mutex::default(),
            gateway,
        })
    }

    pub async fn place(&self) -> Result<OwnedSemaphorePermit, Status> {
        let place = timeout(PLACE_PATIENCE, self.places.clone().acquire_owned()).await;
        place.ok().and_then(Result::ok).ok_or_else(|| {
            Status::resource_exhausted(format!(
                "the gateway is busy with {} queries: try again later, or raise `serve --max-queries`",
                self.gateway.most_queries
            ))
        })
    }

    pub async fn describe(&self, sql: String) -> Result<SchemaRef, Status> {
        let _place = self.place().await?;
        Ok(Checked::new(&self.gateway, sql).await.map_err(status)?.describe().await)
    }

    /// Ends when the rows are ready. Dropping it cancels the query.
    pub async fn run(self: &Arc<Self>, sql: String) -> Result<Offer, Status> {
        let (place, queries) = (self.place().await?, self.clone());
        let (caller, offered) = oneshot::channel();
        tokio::spawn(async move {
            let mut job = queries.see_through(sql, caller).await;
            let is_settled = job.end(&queries.gateway.client).await;
            drop(place);
            if !is_settled {
                queries.settle(job).await;
            }
        });
        offered.await.map_err(internal)?.map_err(status)
    }

    /// Dropping the stream ends the query.
    pub fn fetch(
        &self,
        ticket: &[u8],
    ) -> Result<(SchemaRef, impl Stream<Item = Result<RecordBatch, Status>> + use<>), Status> {
        let spent = || {
            Status::not_found(format!(
                "a ticket is good once, for {TICKET_LIFE:?}, at one gateway: run the query again"
            ))
        };
        let (schema, task) = self.unfetched.lock().remove(ticket).ok_or_else(spent)?;
        let ((rows, batches), (outcome, ending)) = (mpsc::channel(1), oneshot::channel());
        task.send(Download { rows, outcome }).map_err(|_| spent())?;
        let batches = stream::try_unfold((batches, ending), |(mut batches, ending)| async {
            match batches.recv().await {
                Some(batch) => Ok(Some((batch, (batches, ending)))),
                None => ending.await.map_err(internal)?.map(|()| None).map_err(status),
            }
        });
        Ok((schema, batches))
    }

    /// Call it once the connections are closed. It ends when every query has tidied up after itself.
    pub async fn stop(&self) {
        self.unfetched.lock().clear();
        let _ = timeout(TIDYING_PATIENCE, self.places.acquire_many(self.gateway.most_queries.into())).await;
    }

    async fn see_through(&self, sql: String, mut caller: oneshot::Sender<Result<Offer>>) -> Job {
        let mut job = Job::new();
        let answering = async {
            let checked = unless(caller.closed(), Checked::new(&self.gateway, sql)).await?;
            checked.answer(&self.gateway, &mut job, caller.closed()).await
        };
        let outcome = match answering.await {
            Ok(answer) => self.offer(answer, caller).await,
            Err(error) => {
                let _ = caller.send(Err(error.clone()));
                Err(error)
            }
        };
        if let Err(error) = outcome {
            tracing::info!(job = job.id().map(tracing::field::display), %error, "a Flight SQL query ended early");
        }
        job
    }

    async fn settle(&self, mut job: Job) {
        let Ok(_turn) = self.unsettled.try_acquire() else { return };
        let trying = async {
            while !job.end(&self.gateway.client).await {
                sleep(BETWEEN_SETTLINGS).await;
            }
        };
        let _ = timeout(SETTLING_PATIENCE, trying).await;
    }

    async fn offer(&self, answer: Answer, caller: oneshot::Sender<Result<Offer>>) -> Result<()> {
        let (ticket, schema) = (Bytes::from_owner(rand::random::<[u8; 16]>()), answer.schema());
        let (task, fetched) = oneshot::channel();
        self.unfetched.lock().insert(ticket.clone(), (schema.clone(), task));
        let download = match caller.send(Ok(Offer { ticket: ticket.clone(), schema, rows: answer.rows() })) {
            Ok(()) => timeout(TICKET_LIFE, fetched).await.ok().and_then(Result::ok),
            Err(_) => None,
        };
        self.unfetched.lock().remove(&ticket);
        let Some(Download { rows, outcome }) = download else {
            answer.close().await;
            return Err(gone());
        };
        let (sent, answer) =
            blocking(move || Ok((answer.read(rows.closed(), |batch| send(&rows, batch)), answer))).await?;
        let _ = outcome.send(sent.clone());
        answer.close().await;
        sent
    }
}

/// Blocks until the client has room.
fn send(rows: &mpsc::Sender<RecordBatch>, batch: RecordBatch) -> Result<()> {
    if batch.num_rows() == 0 {
        return Ok(());
    }
    Handle::current().block_on(rows.send_timeout(batch, READER_PATIENCE)).map_err(|error| match error {
        SendTimeoutError::Closed(_) => gone(),
        SendTimeoutError::Timeout(_) => {
            Failure::new(FailureKind::Cancelled, format!("the client took no rows for {READER_PATIENCE:?}"))
                .into()
        }
    })
}
