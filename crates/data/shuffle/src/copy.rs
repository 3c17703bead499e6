//! Copying a whole run from one worker to another. The receiver pulls, as a reader does.
//!
//! The response to [`ShuffleRequest::Copy`] is a `Result<CopyHeader, ServeError>`. Each spill follows as a message with
//! its index, and then its blocks without framing. A source that cannot read them closes the connection.

use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_rpc::{Connection, IO_TIMEOUT, NetError, NetErrorKind, Service};
use tidewater_run::{ChecksumSeed, RunCopier, RunMemory, RunOutline};
use tidewater_types::{AttemptId, Coverage, JobId, RunTag, TaskError, WorkerId};

use crate::client::ShuffleClient;
use crate::protocol::{MAX_MESSAGE_BYTES, ServeError, ShuffleRequest};
use crate::store::{PendingSlices, RunStore, StoredRun, on_disk_thread};

#[derive(Serialize, Deserialize)]
struct CopyHeader {
    outline: RunOutline,
    tag: RunTag,
    coverage: Coverage,
    output: Box<[u8]>,
}

impl RunStore {
    pub(crate) async fn send_copy(
        self: &Arc<Self>,
        connection: &mut Connection,
        job: JobId,
        run: AttemptId,
    ) -> Result<(), NetError> {
        let stored = match self.get(job, run) {
            Ok(stored) => stored,
            Err(error) => return connection.send_message(&Err::<CopyHeader, _>(error)).await,
        };
        let outline = stored.run.outline();
        let spills = outline.spills;
        let header = CopyHeader {
            outline,
            tag: stored.tag,
            coverage: stored.coverage.clone(),
            output: stored.output.clone(),
        };
        connection.send_message(&Ok::<_, ServeError>(header)).await?;
        let peer = connection.peer();
        let close = |_: ServeError| NetError { peer, kind: NetErrorKind::Closed };
        for number in 0..spills {
            let stored = stored.clone();
            let finding = move || stored.run.spill(number).map_err(|error| ServeError::new(run, error));
            let (bucket_ends, slices) = on_disk_thread(finding).await.map_err(close)?;
            connection.send_message(&bucket_ends).await?;
            self.send_bytes(connection, &mut PendingSlices::of_run(run, slices)).await?.map_err(close)?;
        }
        Ok(())
    }
}

impl ShuffleClient {
    /// Copies another worker's run to a file at `path`.
    pub async fn copy(
        &self,
        job: JobId,
        run: AttemptId,
        holder: WorkerId,
        path: PathBuf,
        memory: RunMemory,
    ) -> Result<StoredRun, TaskError> {
        let mut connection =
            self.dialer.call(holder, Service::Shuffle, &ShuffleRequest::Copy(job, run)).await?;
        let header: Result<CopyHeader, ServeError> = connection.receive_message(MAX_MESSAGE_BYTES).await?;
        let CopyHeader { outline, tag, coverage, output } =
            header.map_err(|error| error.into_task_error(holder))?;
        // The turn is taken only now, so that a source which never answers holds up no other copy.
        let _turn = self.local_runs.copy_permits.acquire().await;
        let spills = outline.spills;
        let seed = ChecksumSeed::new(job, run);
        let mut copier = write(move || RunCopier::create(path, seed, outline, memory).map(Box::new)).await?;
        for _ in 0..spills {
            copier = self.receive_spill(&mut connection, copier).await?;
        }
        self.dialer.release(connection);
        Ok(StoredRun { run: copier.finish()?, tag, coverage, output })
    }

    async fn receive_spill(
        &self,
        connection: &mut Connection,
        mut copier: Box<RunCopier>,
    ) -> Result<Box<RunCopier>, TaskError> {
        let bucket_ends: Vec<u32> = connection.receive_message(MAX_MESSAGE_BYTES).await?;
        let mut left = bucket_ends.last().map_or(0, |&end| end as usize);
        loop {
            let mut chunk = self.local_runs.empty_chunk().await.map_err(hung)?;
            let bytes = left.min(chunk.buffer().len());
            if connection.receive_some(&mut chunk.buffer()[..bytes], IO_TIMEOUT).await? < bytes {
                return Err(
                    NetError { peer: connection.peer(), kind: NetErrorKind::TimedOut(IO_TIMEOUT) }.into()
                );
            }
            left -= bytes;
            if left == 0 {
                return write(move || {
                    copier.finish_spill(&chunk.buffer()[..bytes], bucket_ends).map(|()| copier)
                })
                .await;
            }
            copier = write(move || copier.append(&chunk.buffer()[..bytes]).map(|()| copier)).await?;
        }
    }
}

async fn write<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, TaskError> + Send + 'static,
) -> Result<T, TaskError> {
    on_disk_thread(move || Ok(work())).await.map_err(hung)?
}

fn hung(_: ServeError) -> TaskError {
    TaskError::Local("the disk hangs".into())
}
