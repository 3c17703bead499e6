//! Reads and writes replicas on other machines.
//!
//! A frozen worker looks like a slow one until the leader declares it dead, which takes seconds. So reads use
//! *hedged requests* (Dean and Barroso, "The Tail at Scale"): after a short delay the next holder is asked too, and
//! the first response wins. A holder that was slow is asked last for a while.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_rpc::{Connection, Dialer, IO_TIMEOUT, Service};
use tidewater_sys::DirectFile;
use tidewater_types::{FileId, TaskError, WorkerId};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use crate::buffers::TransferBuffers;
use crate::folder::ReplicaMeta;
use crate::transfer::{BodySource, Digest, StoreRequest, TransferError, receive_response};
use crate::upload::Upload;

/// The time that a holder has to respond before the next one is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
/// The time for which a holder may stall during a transfer, as long as there are other holders to try.
const FIRST_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The time for which a holder that failed or was slow is asked last.
const DEPRIORITIZE_TIME: Duration = Duration::from_secs(30);

const UPLOAD_BUFFER_BYTES: usize = 3 << 20;

/// A client for remote replicas. Clones share their connections and their list of slow holders.
#[derive(Clone)]
pub struct ReplicaClient {
    pub(crate) dialer: Dialer,
    pub(crate) runtime: Handle,
    deprioritized: Arc<Mutex<HashMap<WorkerId, Instant>>>,
}

/// The holders that one read can still try, and the errors of those that it has given up on.
pub(crate) struct Candidates {
    file: FileId,
    holders: Vec<WorkerId>,
    errors: Vec<String>,
}

impl Candidates {
    pub fn new(file: FileId, holders: &[WorkerId]) -> Self {
        Self { file, holders: holders.to_vec(), errors: Vec::new() }
    }

    pub fn remove(&mut self, holder: WorkerId, error: &TransferError) {
        self.holders.retain(|&other| other != holder);
        self.errors.push(format!("{holder}: {error}"));
    }

    fn exhausted(&self) -> TaskError {
        let detail = if self.errors.is_empty() { "it has no holder".into() } else { self.errors.join("; ") };
        TaskError::FileUnreadable { file: self.file, detail }
    }
}

impl ReplicaClient {
    /// `runtime` must be the runtime that owns the dialer's connections.
    pub fn new(dialer: Dialer, runtime: Handle) -> Self {
        Self { dialer, runtime, deprioritized: Arc::default() }
    }

    /// Stores a file on all the holders at once, and returns when each has fsynced it. `read_at` fills a
    /// buffer with the file's bytes from an offset, and may block.
    pub async fn upload(
        &self,
        meta: ReplicaMeta,
        read_at: impl Fn(&mut [u8], u64) -> io::Result<()> + Send + Sync + 'static,
        holders: &[WorkerId],
    ) -> Result<(), TaskError> {
        let source: BodySource = Arc::new(move |bytes: Range<u64>, buffer: &mut [u8]| {
            let count = (bytes.end - bytes.start) as usize;
            read_at(&mut buffer[..count], bytes.start).map(|()| 0..count)
        });
        let buffers = TransferBuffers::with_memory(UPLOAD_BUFFER_BYTES);
        let uploads = holders.iter().map(async |&peer| {
            let mut upload = Upload::open(&self.dialer, peer, meta).await?;
            upload.send_all(source.clone(), meta.size.0, &buffers).await?;
            upload.confirm(&self.dialer).await
        });
        try_join_all(uploads.collect::<Vec<_>>()).await.map(drop)
    }

    /// Fills the buffer with the file's bytes from `offset` on.
    async fn read(
        &self,
        mut candidates: Candidates,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<(), TaskError> {
        let mut quick_tries = candidates.holders.len().saturating_sub(1);
        loop {
            let (mut connection, _) =
                self.first_to_answer(&mut candidates, offset..offset + buffer.len() as u64).await?;
            let stall = if quick_tries > 0 { FIRST_STALL_TIMEOUT } else { IO_TIMEOUT };
            match receive_body(&mut connection, buffer, stall).await {
                Ok(true) => {
                    self.dialer.release(connection);
                    return Ok(());
                }
                Ok(false) if quick_tries > 0 => quick_tries -= 1,
                Ok(false) => candidates.remove(connection.peer(), &TransferError::Peer("it stalled".into())),
                Err(error) => candidates.remove(connection.peer(), &error),
            }
            self.deprioritize(connection.peer());
        }
    }

    /// Sends hedged requests for `bytes` to the candidates, and returns the first connection that starts to
    /// respond.
    pub(crate) async fn first_to_answer(
        &self,
        candidates: &mut Candidates,
        bytes: Range<u64>,
    ) -> Result<(Connection, ReplicaMeta), TaskError> {
        let request = StoreRequest::Read { file: candidates.file, bytes };
        let mut waiting = self.best_first(&candidates.holders).into_iter();
        let mut asked = FuturesUnordered::new();
        let mut latest = None;
        loop {
            if let Some(holder) = waiting.next() {
                latest.replace(holder).inspect(|&passed_over| self.deprioritize(passed_over));
                asked.push(self.ask(holder, &request));
            }
            tokio::select! {
                answer = asked.next() => match answer {
                    Some((_, Ok(answer))) => return Ok(answer),
                    Some((holder, Err(error))) => candidates.remove(holder, &error),
                    None => return Err(candidates.exhausted()),
                },
                () = sleep(HEDGE_DELAY), if waiting.len() > 0 => {}
            }
        }
    }

    async fn ask(
        &self,
        holder: WorkerId,
        request: &StoreRequest,
    ) -> (WorkerId, Result<(Connection, ReplicaMeta), TransferError>) {
        let asking = async {
            let mut connection = self.dialer.call(holder, Service::Store, request).await?;
            let meta = receive_response(&mut connection).await?;
            Ok((connection, meta))
        };
        (holder, asking.await)
    }

    fn deprioritize(&self, holder: WorkerId) {
        self.deprioritized.lock().insert(holder, Instant::now());
    }

    fn best_first(&self, holders: &[WorkerId]) -> Vec<WorkerId> {
        let mut deprioritized = self.deprioritized.lock();
        deprioritized.retain(|_, since| since.elapsed() < DEPRIORITIZE_TIME);
        let mut holders = holders.to_vec();
        holders.sort_by_key(|holder| deprioritized.get(holder).copied());
        holders
    }

    /// Reads part of a table's file from any of its holders, into the buffer as [`DirectFile::read`] would. It blocks,
    /// so it must not be called on the runtime.
    pub fn read_at(
        &self,
        file: FileId,
        holders: &[WorkerId],
        bytes: Range<u64>,
        buffer: &mut [u8],
    ) -> Result<Range<usize>, TaskError> {
        let position = DirectFile::position_in_buffer(&bytes);
        let candidates = Candidates::new(file, holders);
        self.runtime.block_on(self.read(candidates, bytes.start, &mut buffer[position.clone()]))?;
        Ok(position)
    }
}

/// Returns true if the whole body arrived, and false if the holder stalled.
async fn receive_body(
    connection: &mut Connection,
    buffer: &mut [u8],
    stall: Duration,
) -> Result<bool, TransferError> {
    if connection.receive_some(buffer, stall).await? < buffer.len() {
        return Ok(false);
    }
    let mut digest = Digest::default();
    digest.add(buffer);
    connection.set_timeout(stall);
    match digest.check(connection).await {
        Err(TransferError::Net(error)) if matches!(error.kind, tidewater_rpc::NetErrorKind::TimedOut(_)) => {
            Ok(false)
        }
        checked => checked.map(|()| true),
    }
}
