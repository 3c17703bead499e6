//! Writes a new file and its replicas at the same time.
//!
//! The task's thread only fills buffers. The data runtime writes each full buffer to the local disk, sends it to
//! the other holders concurrently, and returns it to the task. The file is therefore never read back for
//! replication, and when it ends, only the fsyncs remain to wait for.
//!
//! The buffers belong to the task, so a holder that stalls delays no other transfer. When the leader finds a holder
//! lost, the writer goes on with the others, and repair adds the missing replica after the commit.
//!
//! An elastic worker stores no replicas, so it only sends. So does a member that the leader has passed over. A *transient* file has none, and stays with any writer.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidewater_sys::{ALIGN, CancellationToken, PageBuffer, Slab, align_down};
use tidewater_types::{ByteCount, FileId, JobId, StoredFile, TaskError, WorkerId};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::buffers::run_blocking;
use crate::checksum::ChecksumWriter;
use crate::client::ReplicaClient;
use crate::folder::{ReplicaFolder, ReplicaMeta, TempReplica};
use crate::upload::Upload;

const CANCEL_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A task that has nothing to write sends an empty section this often, so that the holders do not time out.
const KEEP_ALIVE: Duration = Duration::from_secs(2);
const BUFFERS: usize = 4;
/// Past this, larger writes are no faster.
const MAX_BUFFER_BYTES: usize = 4 << 20;
/// A broken connection fails the file only after this long, which gives the leader time to suspect a worker that has died.
const LOSS_NOTICE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Says whether the leader has dropped a target.
type IsDropped = Arc<dyn Fn(WorkerId) -> bool + Send + Sync>;

/// A file that is invisible until it is saved, and is removed if it is dropped before that.
///
/// Writes never fail. An error is kept until [`ReplicatedWriter::save`], whose error type can name the faulty
/// worker.
pub struct ReplicatedWriter {
    replicas: Arc<ReplicaFolder>,
    replica_client: ReplicaClient,
    meta: ReplicaMeta,
    is_dropped: IsDropped,
    cancel: CancellationToken,
    temp: Option<TempReplica>,
    is_transient: bool,
    /// This is `None` once replication has failed.
    buffer: Option<PageBuffer>,
    filled: usize,
    full: mpsc::Sender<FilledBuffer>,
    empty: mpsc::Receiver<PageBuffer>,
    replication: JoinHandle<Result<Vec<Upload>, TaskError>>,
}

pub(crate) enum Holders<'a> {
    Transient,
    Replicas { targets: &'a [WorkerId], is_local: bool },
}

struct FilledBuffer {
    buffer: PageBuffer,
    filled: usize,
    is_last: bool,
}

fn local(error: io::Error) -> TaskError {
    TaskError::Local(format!("could not write a file of the result: {error}"))
}

impl ReplicatedWriter {
    pub(crate) fn new(
        replicas: Arc<ReplicaFolder>,
        replica_client: ReplicaClient,
        owner: JobId,
        holders: Holders,
        is_dropped: IsDropped,
        memory: usize,
        cancel: &CancellationToken,
    ) -> Result<Self, TaskError> {
        let meta = ReplicaMeta { id: FileId(rand::random()), owner, size: ByteCount(0) };
        let (targets, is_local) = match holders {
            Holders::Transient => (None, true),
            Holders::Replicas { targets, is_local } => (Some(targets), is_local),
        };
        let created = is_local.then(|| replicas.create_temp(meta.id, Some(owner)));
        let (temp, replica) = created.transpose().map_err(local)?.unzip();
        let (full, pieces) = mpsc::channel(BUFFERS);
        let (emptied, mut empty) = mpsc::channel(BUFFERS);
        let bytes = (align_down((memory / BUFFERS) as u64) as usize).clamp(ALIGN, MAX_BUFFER_BYTES);
        let slab = Slab::new(BUFFERS * bytes);
        for buffer in std::iter::from_fn(|| slab.allocate(bytes)) {
            emptied.try_send(buffer).expect("room for all");
        }
        let replication = {
            let replica_client = replica_client.clone();
            let targets = targets.unwrap_or_default().to_vec();
            let cancel = cancel.clone();
            let is_dropped = is_dropped.clone();
            async move {
                let replication = async {
                    let open = |&peer: &WorkerId| (peer, Upload::open(&replica_client.dialer, peer, meta));
                    let opened = on_each_target(targets.iter().map(open).collect(), &is_dropped).await?;
                    let uploads = opened.into_iter().map(|(_, upload)| upload).collect();
                    replicate(replica, uploads, &is_dropped, pieces, emptied).await
                };
                unless_cancelled(&cancel, replication).await
            }
        };
        Ok(Self {
            replicas,
            meta,
            is_dropped,
            cancel: cancel.clone(),
            temp,
            is_transient: targets.is_none(),
            buffer: empty.try_recv().ok(),
            filled: 0,
            full,
            empty,
            replication: replica_client.runtime.spawn(replication),
            replica_client,
        })
    }

    fn submit_buffer(&mut self, is_last: bool) {
        let Some(buffer) = self.buffer.take() else { return };
        let filled = std::mem::take(&mut self.filled);
        self.meta.size.0 += filled as u64;
        // The channel can hold every buffer, so this fails only if replication has failed.
        let _ = self.full.try_send(FilledBuffer { buffer, filled, is_last });
    }

    /// Fsyncs the file on this worker and on the other holders concurrently, and returns when all have finished.
    ///
    /// A failure may leave replicas behind. They carry the job's id, so they are deleted when the job ends.
    pub fn save(mut self, rows: u64) -> Result<StoredFile, TaskError> {
        self.submit_buffer(true);
        let Self {
            replicas,
            replica_client,
            meta,
            is_dropped,
            cancel,
            mut temp,
            is_transient,
            replication,
            ..
        } = self;
        let uploads = replica_client.runtime.block_on(replication).unwrap_or(Err(TaskError::Cancelled))?;
        let local_holder = temp.is_some().then(|| replica_client.dialer.worker_id());
        if let Some(file) = temp.take_if(|_| is_transient) {
            file.keep_transient(meta);
            return Ok(StoredFile {
                id: meta.id,
                size: meta.size,
                rows,
                holders: Vec::from_iter(local_holder),
            });
        }
        let confirm = |upload: Upload| (upload.peer(), upload.confirm(&replica_client.dialer));
        let confirming = on_each_target(uploads.into_iter().map(confirm).collect(), &is_dropped);
        let (committed, confirmed) = replica_client.runtime.block_on(async {
            tokio::join!(
                run_blocking(move || temp.map_or(Ok(()), |temp| temp.commit(meta))),
                unless_cancelled(&cancel, confirming)
            )
        });
        committed.map_err(local)?;
        let confirmed = confirmed.inspect_err(|_| drop(replicas.delete(meta.id)))?;
        let others = confirmed.into_iter().map(|(peer, ())| peer);
        let holders = local_holder.into_iter().chain(others).collect();
        Ok(StoredFile { id: meta.id, size: meta.size, rows, holders })
    }
}

/// Completes when the last buffer has been written locally and sent to every other holder.
async fn replicate(
    mut replica: Option<ChecksumWriter>,
    mut uploads: Vec<Upload>,
    is_dropped: &IsDropped,
    mut pieces: mpsc::Receiver<FilledBuffer>,
    emptied: mpsc::Sender<PageBuffer>,
) -> Result<Vec<Upload>, TaskError> {
    loop {
        let Ok(piece) = timeout(KEEP_ALIVE, pieces.recv()).await else {
            send_to_all(&mut uploads, is_dropped, &[], false).await?;
            continue;
        };
        let FilledBuffer { mut buffer, filled, is_last } = piece.ok_or(TaskError::Cancelled)?;
        ChecksumWriter::pad(&mut buffer, filled);
        let buffer = Arc::new(buffer);
        let pages = buffer.clone();
        let writing = run_blocking(move || {
            if let Some(replica) = &mut replica {
                replica.append(&pages, filled)?;
                if is_last {
                    replica.finish()?;
                }
            }
            Ok(replica)
        });
        let sending = send_to_all(&mut uploads, is_dropped, &buffer[..filled], is_last);
        (replica, _) = tokio::try_join!(async { writing.await.map_err(local) }, sending)?;
        if is_last {
            return Ok(uploads);
        }
        let _ = emptied.try_send(Arc::into_inner(buffer).expect("the write has ended"));
    }
}

async fn send_to_all(
    uploads: &mut Vec<Upload>,
    is_dropped: &IsDropped,
    bytes: &[u8],
    is_last: bool,
) -> Result<(), TaskError> {
    let steps = uploads.iter_mut().map(|upload| (upload.peer(), upload.send(bytes, is_last))).collect();
    let sent = on_each_target(steps, is_dropped).await?;
    uploads.retain(|upload| sent.contains(&(upload.peer(), ())));
    Ok(())
}

/// Takes one step with every target at once, and returns the outcomes of those that have not been dropped meanwhile.
async fn on_each_target<T>(
    steps: Vec<(WorkerId, impl Future<Output = Result<T, TaskError>>)>,
    is_dropped: &IsDropped,
) -> Result<Vec<(WorkerId, T)>, TaskError> {
    let targets = steps.len();
    let steps = steps.into_iter().map(|(peer, step)| async move {
        let patient_step = async {
            let outcome = step.await;
            // A target that says that its disk is full is alive, so the leader will not drop it.
            let may_have_died = |error: &TaskError| {
                matches!(error, TaskError::Peer { .. }) && error.full_disk(peer).is_none()
            };
            if targets > 1 && outcome.as_ref().is_err_and(may_have_died) {
                tokio::time::sleep(LOSS_NOTICE_TIMEOUT).await;
            }
            outcome.map(|outcome| (peer, outcome))
        };
        unless(|| is_dropped(peer), patient_step).await.transpose()
    });
    let outcomes = Vec::from_iter(try_join_all(steps).await?.into_iter().flatten());
    if outcomes.is_empty() && targets > 0 { Err(TaskError::Cancelled) } else { Ok(outcomes) }
}

async fn unless_cancelled<T>(
    cancel: &CancellationToken,
    work: impl Future<Output = Result<T, TaskError>>,
) -> Result<T, TaskError> {
    unless(|| cancel.is_cancelled(), work).await.unwrap_or(Err(TaskError::Cancelled))
}

async fn unless<T>(is_unwanted: impl Fn() -> bool, work: impl Future<Output = T>) -> Option<T> {
    let mut work = std::pin::pin!(work);
    while !is_unwanted() {
        if let Ok(outcome) = timeout(CANCEL_POLL_INTERVAL, &mut work).await {
            return Some(outcome);
        }
    }
    None
}

impl Write for ReplicatedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.as_ref().is_some_and(|buffer| self.filled == buffer.len()) {
            self.submit_buffer(false);
            // Every step of the replication has a timeout, and this wait ends when the replication does.
            self.buffer = self.empty.blocking_recv();
        }
        let Some(buffer) = &mut self.buffer else { return Ok(bytes.len()) };
        let count = bytes.len().min(buffer.len() - self.filled);
        buffer[self.filled..][..count].copy_from_slice(&bytes[..count]);
        self.filled += count;
        Ok(count)
    }

    /// Only whole pages can be written, and nobody can read any before [`ReplicatedWriter::save`].
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_full_disk_fails_a_file_at_once_and_a_broken_connection_waits_for_the_leader() {
        for (detail, is_final) in [("its disk is full", true), ("connection reset", false)] {
            let error = TaskError::Peer { peer: WorkerId(2), detail: detail.into() };
            let steps = [(WorkerId(1), Ok(())), (WorkerId(2), Err(error.clone()))];
            let steps = steps.map(|(peer, outcome)| (peer, std::future::ready(outcome)));
            let is_dropped: IsDropped = Arc::new(|_| false);
            assert_eq!(
                on_each_target(steps.into(), &is_dropped).now_or_never(),
                is_final.then_some(Err(error))
            );
        }
    }
}
