//! The registry of running queries.
//!
//! Each query has its own task, which outlives the calls that it answers. A call may be dropped at any
//! moment, and the task then still cancels the job and releases the result. The task holds a semaphore permit
//! from start to end, which bounds the gateway's memory and the number of its child processes.
//!
//! Rows are read only as fast as the client consumes them (backpressure).

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use prost::bytes::Bytes;
use tidewater_client::{ParameterMessage, Planner, Result, run_blocking};
use tidewater_types::{Failure, FailureKind};
use tokio::runtime::Handle;
use tokio::sync::mpsc::error::SendTimeoutError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::execution::{self, JobGuard, QueryResult, client_gone};
use super::status::{internal, status};
use crate::Gateway;

/// How long a query waits for a permit. The limits on connections and requests bound the number of waiters.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// Drivers fetch immediately, so a ticket can expire soon.
const TICKET_LIFETIME: Duration = Duration::from_secs(60);
/// The ticket of a write that has committed. It never expires, since an error would make the client write again.
const EMPTY_RESULT_TICKET: &[u8] = b"empty";
/// How long a client may take no rows, as a cursor that was left open in a notebook does.
const READER_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a gateway that is stopping waits for its jobs to be cancelled.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
/// Without a majority, this many jobs may wait to be cleaned up after giving up their permits. Any more are
/// left to expire.
const MAX_PENDING_CLEANUPS: usize = 64;
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(600);
const CLEANUP_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct QueryRegistry {
    gateway: Arc<Gateway>,
    permits: Arc<Semaphore>,
    pending_cleanups: Semaphore,
    /// The results that have not been fetched yet, by ticket. Each holds a permit.
    unfetched: Mutex<HashMap<Bytes, (SchemaRef, oneshot::Sender<Download>)>>,
}

/// A result that is ready to be fetched.
pub struct ReadyResult {
    pub ticket: Bytes,
    pub schema: SchemaRef,
    pub rows: Option<u64>,
}

/// The channels to a client that is fetching. The outcome is sent separately from the rows, so that it never
/// waits behind them, and so that a truncated download cannot look complete.
struct Download {
    rows: mpsc::Sender<RecordBatch>,
    outcome: oneshot::Sender<Result<()>>,
}

impl QueryRegistry {
    pub fn new(gateway: Arc<Gateway>) -> Arc<Self> {
        Arc::new(Self {
            permits: Arc::new(Semaphore::new(gateway.max_queries.into())),
            pending_cleanups: Semaphore::new(MAX_PENDING_CLEANUPS),
            unfetched: Mutex::default(),
            gateway,
        })
    }

    pub async fn admit(&self) -> Result<OwnedSemaphorePermit, Status> {
        let permit = timeout(ADMISSION_TIMEOUT, self.permits.clone().acquire_owned()).await;
        permit.ok().and_then(Result::ok).ok_or_else(|| {
            Status::resource_exhausted(format!(
                "the gateway is busy with {} queries: try again later, or raise `serve --max-queries`",
                self.gateway.max_queries
            ))
        })
    }

    pub async fn count_parameters(&self, sql: &str) -> Result<usize, Status> {
        if !may_have_placeholders(sql) {
            return Ok(0);
        }
        let _permit = self.admit().await?;
        Planner::new(self.gateway.planner_limits).count_parameters(sql.into()).await.map_err(status)
    }

    pub async fn bind_parameters(
        &self,
        sql: String,
        messages: Vec<ParameterMessage>,
    ) -> Result<String, Status> {
        if messages.is_empty() && !may_have_placeholders(&sql) {
            return Ok(sql);
        }
        let _permit = self.admit().await?;
        Planner::new(self.gateway.planner_limits).bind_parameters(sql, messages).await.map_err(status)
    }

    pub async fn describe(&self, sql: String) -> Result<SchemaRef, Status> {
        let _permit = self.admit().await?;
        execution::describe(&self.gateway, sql).await.map_err(status)
    }

    /// Runs a query until its rows are ready. Dropping the future cancels the query.
    pub async fn run(self: &Arc<Self>, sql: String) -> Result<ReadyResult, Status> {
        let permit = self.admit().await?;
        let queries = self.clone();
        let (caller, offered) = oneshot::channel();
        tokio::spawn(async move {
            let mut job = queries.execute(sql, caller).await;
            let is_cleaned_up = job.end(&queries.gateway.client).await;
            drop(permit);
            if !is_cleaned_up {
                queries.retry_cleanup(job).await;
            }
        });
        offered.await.map_err(internal)?.map_err(status)
    }

    /// Runs a statement to its end and discards any rows. Returns how many it has or wrote, if that is known.
    pub async fn update(self: &Arc<Self>, sql: String) -> Result<Option<u64>, Status> {
        let ReadyResult { ticket, rows, .. } = self.run(sql).await?;
        self.fetch(&ticket)?.1.try_for_each(async |_| Ok(())).await?;
        Ok(rows)
    }

    /// Dropping the stream ends the query.
    pub fn fetch(
        &self,
        ticket: &[u8],
    ) -> Result<(SchemaRef, BoxStream<'static, Result<RecordBatch, Status>>), Status> {
        if ticket == EMPTY_RESULT_TICKET {
            return Ok((Schema::empty().into(), stream::empty().boxed()));
        }
        let ticket_not_found = || {
            Status::not_found(format!(
                "a ticket is good once, for {TICKET_LIFETIME:?}, at one gateway: run the query again, unless it is \
                 an EXPLAIN ANALYZE that changes a table, which it has done"
            ))
        };
        let (schema, task) = self.unfetched.lock().remove(ticket).ok_or_else(ticket_not_found)?;
        let (rows, batches) = mpsc::channel(1);
        let (outcome, ending) = oneshot::channel();
        task.send(Download { rows, outcome }).map_err(|_| ticket_not_found())?;
        let batches = stream::try_unfold((batches, ending), |(mut batches, ending)| async {
            match batches.recv().await {
                Some(batch) => Ok(Some((batch, (batches, ending)))),
                None => ending.await.map_err(internal)?.map(|()| None).map_err(status),
            }
        });
        Ok((schema, batches.boxed()))
    }

    /// Waits until every query has cleaned up. It must be called after the connections are closed.
    pub async fn stop(&self) {
        self.unfetched.lock().clear();
        let _ = timeout(SHUTDOWN_TIMEOUT, self.permits.acquire_many(self.gateway.max_queries.into())).await;
    }

    async fn execute(&self, sql: String, mut caller: oneshot::Sender<Result<ReadyResult>>) -> JobGuard {
        let mut job = JobGuard::new();
        let outcome = match execution::execute(&self.gateway, sql, &mut job, caller.closed()).await {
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

    async fn retry_cleanup(&self, mut job: JobGuard) {
        let Ok(_permit) = self.pending_cleanups.try_acquire() else { return };
        let trying = async {
            while !job.end(&self.gateway.client).await {
                sleep(CLEANUP_RETRY_INTERVAL).await;
            }
        };
        let _ = timeout(CLEANUP_TIMEOUT, trying).await;
    }

    async fn offer(&self, answer: QueryResult, caller: oneshot::Sender<Result<ReadyResult>>) -> Result<()> {
        if let QueryResult::Updated(rows) = answer {
            let ticket = Bytes::from_static(EMPTY_RESULT_TICKET);
            let _ = caller.send(Ok(ReadyResult { ticket, schema: answer.schema(), rows: Some(rows) }));
            return Ok(());
        }
        let ticket = Bytes::from_owner(rand::random::<[u8; 16]>());
        let schema = answer.schema();
        let (task, fetched) = oneshot::channel();
        self.unfetched.lock().insert(ticket.clone(), (schema.clone(), task));
        let download =
            match caller.send(Ok(ReadyResult { ticket: ticket.clone(), schema, rows: answer.rows() })) {
                Ok(()) => timeout(TICKET_LIFETIME, fetched).await.ok().and_then(Result::ok),
                Err(_) => None,
            };
        self.unfetched.lock().remove(&ticket);
        let Some(Download { rows, outcome }) = download else {
            answer.close().await;
            return Err(client_gone());
        };
        let (sent, answer) =
            run_blocking(move || Ok((answer.read(rows.closed(), |batch| send(&rows, batch)), answer)))
                .await?;
        let _ = outcome.send(sent.clone());
        answer.close().await;
        sent
    }
}

/// Most statements have none, and this saves them a planner process.
fn may_have_placeholders(sql: &str) -> bool {
    sql.contains(['?', '$'])
}

/// Blocks until the client can accept the batch.
fn send(rows: &mpsc::Sender<RecordBatch>, batch: RecordBatch) -> Result<()> {
    if batch.num_rows() == 0 {
        return Ok(());
    }
    Handle::current().block_on(rows.send_timeout(batch, READER_IDLE_TIMEOUT)).map_err(|error| match error {
        SendTimeoutError::Closed(_) => client_gone(),
        SendTimeoutError::Timeout(_) => Failure::new(
            FailureKind::Cancelled,
            format!("the client took no rows for {READER_IDLE_TIMEOUT:?}"),
        )
        .into(),
    })
}
