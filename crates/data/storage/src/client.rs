//! Reads and writes replicas on other machines.
//!
//! A frozen worker looks like a slow one until the leader declares it dead, which takes seconds. So reads use
//! *hedged requests* (Dean and Barroso, "The Tail at Scale"): after a short delay the next holder is asked too, and
//! the first response wins. A holder that was slow is asked last for a while. Overload makes every holder slow, and hedges
//! would multiply it, so the delay grows with the time that recent responses took.
//!
//! A read that every holder has failed is not over yet:
//!
//! - An overloaded worker may close a connection just as a request is sent. Such a holder is asked again after a backoff.
//! - A holder refuses a range, or closes the connection, at its first bad page. The range is then read in smaller pieces,
//!   so a read succeeds if each page is intact on some holder.

use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_rpc::{Backoff, Connection, Dialer, IO_TIMEOUT, Service};
use tidewater_sys::{ALIGN, DirectFile, align_down};
use tidewater_types::{FileId, StoredFile, TaskError, WorkerId};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

use crate::buffers::TransferBuffers;
use crate::candidates::Candidates;
use crate::folder::ReplicaMeta;
use crate::transfer::{BodySource, Digest, StoreRequest, TransferError, receive_response};
use crate::upload::Upload;

/// The time that a holder has to respond before the next one is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
/// The time for which a holder may stall during a transfer, as long as there are other holders to try.
const FIRST_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A holder counts as slow only once it has taken this many times the recent response time.
const SLOW_FACTOR: u32 = 4;
/// The time for which a holder that failed or was slow is asked last.
const DEPRIORITIZE_TIME: Duration = Duration::from_secs(30);
/// The time for which a read that makes no progress goes back to holders that close its connections.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// The least time that holders which are marked dead have to show that they are not.
const DEAD_HOLDER_TIMEOUT: Duration = Duration::from_secs(2);
/// The time for which a worker reuses its connections to holders that are marked dead, and its copy of their addresses.
const LAST_RESORT_LIFETIME: Duration = Duration::from_secs(10);

const UPLOAD_BUFFER_BYTES: usize = 3 << 20;

/// A client for remote replicas. Clones share their connections and their list of slow holders.
#[derive(Clone)]
pub struct ReplicaClient {
    pub(crate) dialer: Dialer,
    pub(crate) runtime: Handle,
    deprioritized: Arc<Mutex<HashMap<WorkerId, Instant>>>,
    /// A moving average of the time that the first holder to respond has taken.
    response_time: Arc<Mutex<Duration>>,
    /// The client that [`Self::read_from_marked_dead_holders`] has used lately.
    last_resort: Arc<Mutex<Option<Self>>>,
}

impl ReplicaClient {
    /// `runtime` must be the runtime that owns the dialer's connections.
    pub fn new(dialer: Dialer, runtime: Handle) -> Self {
        Self {
            dialer,
            runtime,
            deprioritized: Arc::default(),
            response_time: Arc::default(),
            last_resort: Arc::default(),
        }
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

    /// Reads a small file whole.
    pub async fn download(&self, file: &StoredFile) -> Result<Vec<u8>, TaskError> {
        let mut bytes = vec![0; file.size.as_usize()];
        self.read(&mut Candidates::new(file.id, &file.holders), 0, &mut bytes).await?;
        Ok(bytes)
    }

    /// Fills the buffer with the file's bytes from `offset` on.
    pub(crate) async fn read(
        &self,
        candidates: &mut Candidates,
        mut offset: u64,
        mut buffer: &mut [u8],
    ) -> Result<ReplicaMeta, TaskError> {
        let mut pages = DirectFile::buffer_len_for(&(offset..offset + buffer.len() as u64)) / ALIGN;
        let mut backoff = Backoff::default();
        loop {
            let end = align_down(offset) + (pages.max(1) * ALIGN) as u64;
            let count = buffer.len().min((end - offset) as usize);
            match self.read_from_one_holder(candidates, offset, &mut buffer[..count]).await {
                Ok(meta) if count == buffer.len() => return Ok(meta),
                Ok(_) => {
                    buffer = &mut buffer[count..];
                    offset = end;
                    pages *= 2;
                    backoff = Backoff::default();
                }
                Err(_) if pages > 1 && candidates.may_have_met_bad_page() => pages /= 2,
                Err(_) if candidates.was_disconnected() && !backoff.has_lasted(RECONNECT_TIMEOUT) => {
                    backoff.wait().await
                }
                Err(error) => return Err(error),
            }
            candidates.restore();
        }
    }

    async fn read_from_one_holder(
        &self,
        candidates: &mut Candidates,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<ReplicaMeta, TaskError> {
        let mut quick_tries = candidates.holders.len().saturating_sub(1);
        loop {
            let (mut connection, meta) =
                self.first_to_answer(candidates, offset..offset + buffer.len() as u64).await?;
            let stall = if quick_tries > 0 { self.adapted(FIRST_STALL_TIMEOUT) } else { IO_TIMEOUT };
            match receive_body(&mut connection, buffer, stall).await {
                Ok(true) => {
                    self.dialer.release(connection);
                    return Ok(meta);
                }
                Ok(false) if quick_tries > 0 => quick_tries -= 1,
                Ok(false) => {
                    candidates.body_failed(connection.peer(), &TransferError::Peer("it stalled".into()))
                }
                Err(error) => candidates.body_failed(connection.peer(), &error),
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
                    Some((winner, Ok(answer))) => {
                        if let Some(loser) = latest.filter(|&holder| holder != winner) {
                            self.deprioritize(loser);
                            self.deprioritized.lock().remove(&winner);
                        }
                        return Ok(answer);
                    }
                    Some((holder, Err(error))) => candidates.request_failed(holder, &error),
                    None => return Err(candidates.exhausted()),
                },
                () = sleep(self.adapted(HEDGE_DELAY)), if waiting.len() > 0 => {}
            }
        }
    }

    /// Lengthens the wait for a holder if even the fastest ones have been slow.
    fn adapted(&self, wait: Duration) -> Duration {
        (SLOW_FACTOR * *self.response_time.lock()).clamp(wait, IO_TIMEOUT)
    }

    async fn ask(
        &self,
        holder: WorkerId,
        request: &StoreRequest,
    ) -> (WorkerId, Result<(Connection, ReplicaMeta), TransferError>) {
        let asking = async {
            let started = Instant::now();
            let mut connection = self.dialer.call(holder, Service::Store, request).await?;
            let meta = receive_response(&mut connection).await?;
            let mut average = self.response_time.lock();
            *average = (*average + started.elapsed()) / 2;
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
        let mut candidates = Candidates::new(file, holders);
        self.runtime.block_on(self.read(&mut candidates, bytes.start, &mut buffer[position.clone()]))?;
        Ok(position)
    }

    /// Returns the workers that are marked dead, and that [`Self::read_at`] and [`Self::find_holder`] therefore do not ask.
    pub fn marked_dead(&self) -> HashSet<WorkerId> {
        self.dialer.dead_workers()
    }

    /// Like [`Self::read_at`], with the help of workers that are marked `dead` but may only be cut off from the leader.
    /// The file may have moved to any of them. It reads only from workers that have just answered, so that those which
    /// are dead or hung cost little time.
    pub fn read_from_marked_dead(
        &self,
        file: FileId,
        holders: &[WorkerId],
        dead: &HashSet<WorkerId>,
        bytes: Range<u64>,
        buffer: &mut [u8],
    ) -> Option<Range<usize>> {
        self.ignoring_deaths().read_from_responsive(file, holders, dead, bytes, buffer, true)
    }

    /// Like [`Self::read_from_marked_dead`], for a task, which knows the current holders and so asks no other worker.
    pub(crate) fn read_from_marked_dead_holders(
        &self,
        file: FileId,
        holders: &[WorkerId],
        bytes: Range<u64>,
        buffer: &mut [u8],
    ) -> Option<Range<usize>> {
        let mut dead = self.marked_dead();
        dead.retain(|worker| holders.contains(worker));
        if dead.is_empty() {
            return None;
        }
        // A task is retried anyway, and each of its tries would wait for a proxy that only closes connections.
        self.last_resort().read_from_responsive(file, holders, &dead, bytes, buffer, false)
    }

    fn ignoring_deaths(&self) -> Self {
        Self::new(self.dialer.ignoring_deaths(), self.runtime.clone())
    }

    /// Tasks read in small ranges, and would run out of ports if each opened a connection. So they share one client that
    /// ignores deaths. A timer drops it, which closes its connections.
    fn last_resort(&self) -> Self {
        let create = || {
            let shared = self.last_resort.clone();
            self.runtime.spawn(async move {
                sleep(LAST_RESORT_LIFETIME).await;
                shared.lock().take();
            });
            self.ignoring_deaths()
        };
        self.last_resort.lock().get_or_insert_with(create).clone()
    }

    /// Reads from the workers in `dead` that answer an empty read in time. This client must ignore deaths.
    /// If it `reconnects`, those that close the connection instead are asked again.
    fn read_from_responsive(
        &self,
        file: FileId,
        holders: &[WorkerId],
        dead: &HashSet<WorkerId>,
        bytes: Range<u64>,
        buffer: &mut [u8],
        reconnects: bool,
    ) -> Option<Range<usize>> {
        let (mut first, mut live): (Vec<_>, Vec<_>) =
            holders.iter().partition(|holder| dead.contains(holder));
        first.extend(dead.iter().filter(|worker| !holders.contains(worker)));
        let mut candidates = Candidates::new(file, &first);
        let mut answered = Vec::new();
        let mut backoff = Backoff::default();
        loop {
            let limit = DEAD_HOLDER_TIMEOUT + self.adapted(HEDGE_DELAY) * candidates.holders.len() as u32;
            let asking = async {
                let (mut connection, _) =
                    timeout(limit, self.first_to_answer(&mut candidates, 0..0)).await.ok()?.ok()?;
                let holder = connection.peer();
                if let Ok(true) = receive_body(&mut connection, &mut [], FIRST_STALL_TIMEOUT).await {
                    self.dialer.release(connection);
                }
                Some(holder)
            };
            let Some(holder) = self.runtime.block_on(asking) else {
                let is_overloaded = candidates.was_disconnected() || self.dialer.sees_overload();
                if !reconnects || !is_overloaded || backoff.has_lasted(RECONNECT_TIMEOUT) {
                    return None;
                }
                self.runtime.block_on(backoff.wait());
                candidates.restore();
                continue;
            };
            answered.push(holder);
            if let Ok(position) = self.read_at(file, &answered, bytes.clone(), buffer) {
                return Some(position);
            }
            // The page that is bad here may be intact on a live holder that has other bad pages.
            candidates.holders.retain(|&other| other != holder);
            candidates.holders.append(&mut live);
        }
    }

    /// Asks the live members other than `known` for a replica of the file, and returns one that has it. A file never
    /// changes, so any replica of it will do. It blocks, so it must not be called on the runtime.
    pub fn find_holder(&self, file: FileId, known: &[WorkerId]) -> Option<WorkerId> {
        self.runtime.block_on(self.search(file, known))
    }

    /// Like [`Self::find_holder`], on the runtime.
    pub(crate) async fn search(&self, file: FileId, known: &[WorkerId]) -> Option<WorkerId> {
        let mut others = self.dialer.live_members();
        others.retain(|worker| !known.contains(worker));
        let mut candidates = Candidates::new(file, &others);
        // The search has its own list of slow holders, because a worker is not slow for lacking this file.
        let searcher = Self::new(self.dialer.clone(), self.runtime.clone());
        let mut backoff = Backoff::default();
        loop {
            match searcher.first_to_answer(&mut candidates, 0..0).await {
                Ok((connection, _)) => return Some(connection.peer()),
                Err(_) if candidates.was_disconnected() && !backoff.has_lasted(RECONNECT_TIMEOUT) => {
                    backoff.wait().await
                }
                Err(_) => return None,
            }
            candidates.restore();
        }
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
