//! The registry of running queries.
//!
//! Each query has its own task, which outlives the calls that it answers. A call may be dropped at any
//! moment, and the task then still cancels the job and releases the result. The task holds a [`Turn`] until it has read
//! its last row.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arrow::datatypes::{Schema, SchemaRef};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use prost::bytes::Bytes;
use tidewater_client::{Error, ParameterMessage, Result, run_blocking};
use tidewater_types::StatementState;
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::Status;

use super::caller::{Caller, StatementCall};
use super::download::{self, Rows};
use super::execution::{self, JobGuard, QueryResult};
use super::status::{internal, status};
use super::turns::{Turn, Turns};
use crate::Gateway;

/// The rows that may wait for their clients after their queries have given up their permits.
const MAX_BUFFERED_BYTES: usize = 16 << 20;
/// What such a result takes besides its rows.
const BYTES_PER_BUFFERED_RESULT: usize = 16 << 10;
/// Drivers fetch immediately, so a ticket can expire soon.
const TICKET_LIFETIME: Duration = Duration::from_secs(60);
/// How long a client has for the call that follows another at once. It may fetch after it has closed its prepared
/// statement, and it fetches a write's empty result after the query has ended.
const NEXT_CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The ticket of a write that has committed. It never expires, since an error would make the client write again.
const EMPTY_RESULT_TICKET: &[u8] = b"empty";
/// How long a gateway that is stopping waits for its jobs to be cancelled.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
/// Without a majority, this many jobs may wait to be cleaned up after giving up their permits. Any more are
/// left to expire.
const MAX_PENDING_CLEANUPS: usize = 64;
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(600);
const CLEANUP_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct QueryRegistry {
    gateway: Arc<Gateway>,
    turns: Arc<Turns>,
    pending_cleanups: Semaphore,
    buffered_bytes: Arc<Semaphore>,
    /// The results that have not been fetched yet, by ticket.
    unfetched: Mutex<HashMap<Bytes, Unfetched>>,
    /// Each query's task holds a receiver of this.
    tasks: watch::Sender<()>,
    last_query_ended: Mutex<Option<Instant>>,
    is_draining: AtomicBool,
}

struct Unfetched {
    schema: SchemaRef,
    rows: Rows,
    prepared: Option<u64>,
    /// It is notified when that prepared statement is closed.
    closed: Arc<Notify>,
}

/// A result that is ready to be fetched.
pub struct ReadyResult {
    pub ticket: Bytes,
    pub schema: SchemaRef,
    pub rows: Option<u64>,
}

type WaitingCall = oneshot::Sender<Result<ReadyResult>>;

struct RunningQuery {
    job: JobGuard,
    prepared: Option<u64>,
    /// Once every row has been read, it holds a part of the registry's `buffered_bytes` instead.
    turn: Turn,
}

impl QueryRegistry {
    pub fn new(gateway: Arc<Gateway>) -> Arc<Self> {
        Arc::new(Self {
            turns: Turns::new(gateway.max_queries, gateway.max_long_queries),
            pending_cleanups: Semaphore::new(MAX_PENDING_CLEANUPS),
            buffered_bytes: Arc::new(Semaphore::new(MAX_BUFFERED_BYTES)),
            unfetched: Mutex::default(),
            tasks: watch::Sender::new(()),
            last_query_ended: Mutex::default(),
            is_draining: AtomicBool::new(false),
            gateway,
        })
    }

    pub async fn admit(&self, caller: &Caller) -> Turn {
        self.turns.take(caller.priority).await
    }

    pub async fn count_parameters(&self, caller: &Caller, sql: &str) -> Result<usize, Status> {
        if !may_have_placeholders(sql) {
            return Ok(0);
        }
        let _turn = self.admit(caller).await;
        let planner = self.gateway.planners.planner();
        let sql = planner.translate(sql.into(), caller.spark.as_deref()).await.map_err(status)?.sql;
        planner.count_parameters(sql).await.map_err(status)
    }

    pub async fn bind_parameters(
        &self,
        caller: &Caller,
        sql: String,
        messages: Vec<ParameterMessage>,
    ) -> Result<String, Status> {
        if messages.is_empty() && !may_have_placeholders(&sql) {
            return Ok(sql);
        }
        let _turn = self.admit(caller).await;
        let planner = self.gateway.planners.planner();
        // A value is written as Tidewater spells it, so the text must be respelled first.
        let own = planner.translate(sql.clone(), caller.spark.as_deref()).await.map_err(status)?.sql;
        let bound = planner.bind_parameters(own.clone(), messages).await.map_err(status)?;
        Ok(if bound == own { sql } else { bound })
    }

    pub async fn describe(
        &self,
        caller: &Caller,
        sql: String,
        is_preparing: bool,
    ) -> Result<SchemaRef, Status> {
        let _turn = self.admit(caller).await;
        let schema = execution::describe(&self.gateway, caller, sql, is_preparing).await.map_err(status)?;
        super::jdbc::schema_for(caller, schema)
    }

    /// Runs a query until its rows are ready. Dropping the future cancels the query.
    pub async fn run(self: &Arc<Self>, call: StatementCall) -> Result<ReadyResult, Status> {
        let _task = self.tasks.subscribe();
        if self.is_draining.load(Ordering::SeqCst) {
            return Err(Status::unavailable("the gateway is stopping, so the statement was not run"));
        }
        let turn = self.admit(&call.caller).await;
        let (caller, offered) = oneshot::channel();
        tokio::spawn(self.clone().execute(call, caller, turn));
        offered.await.map_err(internal)?.map_err(status)
    }

    /// Runs a statement to its end and discards any rows. Returns how many it has or wrote, if that is known.
    pub async fn update(self: &Arc<Self>, call: StatementCall) -> Result<Option<u64>, Status> {
        let ReadyResult { ticket, rows, .. } = self.run(call).await?;
        self.fetch(&ticket)?.1.try_for_each(async |_| Ok(())).await?;
        Ok(rows)
    }

    /// Dropping the stream ends the query.
    pub fn fetch(&self, ticket: &[u8]) -> Result<(SchemaRef, Rows), Status> {
        if ticket == EMPTY_RESULT_TICKET {
            return Ok((Schema::empty().into(), stream::empty().boxed()));
        }
        self.unfetched.lock().remove(ticket).map(|it| (it.schema, it.rows)).ok_or_else(|| {
            Status::not_found(format!(
                "a ticket is good once, for {TICKET_LIFETIME:?}, at one gateway: run the query again, unless it is \
                 an EXPLAIN ANALYZE that changes a table, which it has done"
            ))
        })
    }

    pub fn close_prepared(&self, id: u64) {
        self.unfetched
            .lock()
            .values()
            .filter(|it| it.prepared == Some(id))
            .for_each(|it| it.closed.notify_one());
    }

    /// Refuses new statements, and waits until the others need no more calls.
    pub async fn drain(&self) {
        self.is_draining.store(true, Ordering::SeqCst);
        self.tasks.closed().await;
        let Some(ended) = *self.last_query_ended.lock() else { return };
        sleep_until(ended + NEXT_CALL_TIMEOUT).await;
    }

    /// Waits until every query has cleaned up. It must be called after the connections are closed.
    pub async fn stop(&self) {
        self.unfetched.lock().clear();
        let _ = timeout(SHUTDOWN_TIMEOUT, self.tasks.closed()).await;
    }

    async fn execute(self: Arc<Self>, call: StatementCall, mut caller: WaitingCall, turn: Turn) {
        let task = self.tasks.subscribe();
        let mut query = RunningQuery { job: JobGuard::new(), prepared: call.prepared, turn };
        let mut tracker = None;
        let outcome = match execution::execute(
            &self.gateway,
            call,
            &mut query.job,
            &mut query.turn,
            &mut tracker,
            caller.closed(),
        )
        .await
        {
            Ok(answer) => self.offer(answer, caller, &mut query).await,
            Err(error) => {
                let _ = caller.send(Err(error.clone()));
                query.job.end(&self.gateway.client).await;
                Err(error)
            }
        };
        let RunningQuery { job, turn, .. } = query;
        if let Err(error) = &outcome {
            tracing::info!(job = job.id().map(tracing::field::display), %error, "a Flight SQL query ended early");
        }
        if let Some(tracker) = tracker {
            let state = match outcome {
                Ok(()) => StatementState::Succeeded,
                Err(Error::Failed(failure)) => StatementState::Failed(failure),
                Err(unknown) => StatementState::Unknown(unknown.to_string()),
            };
            if let Err(error) = tracker.end(&self.gateway.client, state).await {
                tracing::warn!(%error, "the cluster could not be told that a result was delivered");
            }
        }
        *self.last_query_ended.lock() = Some(Instant::now());
        drop((turn, task));
        if job.needs_cleanup() {
            self.retry_cleanup(job).await;
        }
    }

    async fn retry_cleanup(&self, mut job: JobGuard) {
        let Ok(_permit) = self.pending_cleanups.try_acquire() else { return };
        let trying = async {
            while job.needs_cleanup() {
                sleep(CLEANUP_RETRY_INTERVAL).await;
                job.end(&self.gateway.client).await;
            }
        };
        let _ = timeout(CLEANUP_TIMEOUT, trying).await;
    }

    /// Gives the caller a ticket, and returns when the rows have been fetched or abandoned.
    async fn offer(&self, answer: QueryResult, caller: WaitingCall, query: &mut RunningQuery) -> Result<()> {
        let schema = answer.schema();
        if let QueryResult::Updated(rows) = answer {
            let ticket = Bytes::from_static(EMPTY_RESULT_TICKET);
            let _ = caller.send(Ok(ReadyResult { ticket, schema, rows: Some(rows) }));
            return Ok(());
        }
        let ticket = Bytes::from_owner(rand::random::<[u8; 16]>());
        let (sender, rows) = download::channel();
        let closed = Arc::new(Notify::new());
        let unfetched =
            Unfetched { schema: schema.clone(), rows, prepared: query.prepared, closed: closed.clone() };
        self.unfetched.lock().insert(ticket.clone(), unfetched);
        let drop_if_closed = async {
            closed.notified().await;
            sleep(NEXT_CALL_TIMEOUT).await;
            self.unfetched.lock().remove(&ticket);
        };
        let offered = caller.send(Ok(ReadyResult { ticket: ticket.clone(), schema, rows: answer.rows() }));
        let lifetime = if offered.is_ok() { TICKET_LIFETIME } else { Duration::ZERO };
        let mut sending = std::pin::pin!(self.send_rows(answer, sender, query, drop_if_closed));
        let early = timeout(lifetime, &mut sending).await;
        self.unfetched.lock().remove(&ticket);
        match early {
            Ok(outcome) => outcome,
            Err(_) => sending.await,
        }
    }

    /// `while_reading` runs only for as long as the query needs its turn.
    async fn send_rows(
        &self,
        answer: QueryResult,
        mut sender: download::RowSender,
        query: &mut RunningQuery,
        while_reading: impl Future<Output = ()>,
    ) -> Result<()> {
        let read = move || Ok((answer.read(sender.closed(), |batch| sender.send(batch)), answer, sender));
        let mut reading = std::pin::pin!(run_blocking(read));
        let (outcome, answer, sender) = tokio::select! {
            read = &mut reading => read?,
            () = while_reading => reading.await?,
        };
        let bytes = u32::try_from(BYTES_PER_BUFFERED_RESULT + sender.buffered_bytes()).unwrap_or(u32::MAX);
        let delivery = sender.end(outcome);
        answer.close().await;
        query.job.end(&self.gateway.client).await;
        if let Ok(buffered) = self.buffered_bytes.clone().try_acquire_many_owned(bytes) {
            query.turn.exchange_for(buffered);
        }
        delivery.await
    }
}

/// Most statements have none, and this saves them a planner process.
fn may_have_placeholders(sql: &str) -> bool {
    sql.contains(['?', '$'])
}
