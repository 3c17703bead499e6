//! One of a prefetcher's streams: it makes one request at a time, and stores the answer.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tidewater_machine::{Pages, Reservation, align_up};
use tidewater_model::{ByteCount, JobId, StageId, WorkerId};
use tidewater_net::{Connection, Dialer, NetError, PATIENCE, Service};
use tidewater_run::{BlockFile, RunMemory, Stretch};
use tokio::time::{Instant, sleep};

use super::Prefetcher;
use super::cache::{PlannedTransfer, Step};
use crate::protocol::{Extent, Header, IndexRequest, Lost, MAX_MESSAGE_BYTES, Request, RunIndex, Selection};
use crate::store::on_disk_thread;
use crate::{LinkMeter, Shuffle};

/// How long a stream with nothing to request waits before it looks again.
const IDLE_INTERVAL: Duration = Duration::from_millis(20);

pub struct Stream {
    job: JobId,
    prefetcher: Arc<Prefetcher>,
    dialer: Dialer,
    link_meter: Arc<LinkMeter>,
    /// Its files' paths are this, with the stage and an extension added.
    path_prefix: PathBuf,
    memory: RunMemory,
    buffer_bytes: usize,
    /// Mapped at the first transfer that does not fit in memory. A disk thread borrows it for each write.
    buffer: Option<Pages>,
    /// Each exchange has files of its own, so that its space can be given back before the job ends.
    files: BTreeMap<StageId, BlockFile>,
    _buffer_memory: Reservation,
}

#[derive(Debug, thiserror::Error)]
enum StepError {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("the peer did not send the bytes that its index listed")]
    WrongBytes,
    #[error("run {} is lost: {}", .0.run, .0.detail)]
    RunLost(Lost),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

impl Stream {
    /// None if there is no memory for its buffer.
    pub fn new(shuffle: &Shuffle, job: JobId, number: usize, prefetcher: Arc<Prefetcher>) -> Option<Self> {
        let prefetchers = &shuffle.prefetchers;
        Some(Self {
            _buffer_memory: prefetchers.memory.reserve_data(prefetchers.buffer_bytes)?,
            job,
            prefetcher,
            dialer: shuffle.dialer.clone(),
            link_meter: shuffle.link_meter.clone(),
            path_prefix: prefetchers.folder.join(format!("{job}-{number}")),
            memory: prefetchers.memory.clone(),
            buffer_bytes: prefetchers.buffer_bytes,
            buffer: None,
            files: BTreeMap::new(),
        })
    }

    /// Runs until it is aborted, when the job is dropped.
    pub async fn run(mut self) {
        loop {
            self.close_finished_files().await;
            let Some((stage, step)) = self.next_step() else {
                sleep(IDLE_INTERVAL).await;
                continue;
            };
            match step {
                Step::Poll { peer, ranges, exchange_ranges, known } => {
                    let request = IndexRequest { job: self.job, stage, ranges, exchange_ranges, known };
                    let outcome = self.poll(peer, request).await;
                    let indexes = self.handle_error(stage, peer, outcome).await.unwrap_or_default();
                    let now = Instant::now();
                    self.prefetcher
                        .with_cache(stage, |cache| cache.end_poll(peer, indexes, &self.memory, now));
                }
                Step::Transfer(transfer) => {
                    let outcome = self.transfer(stage, &transfer).await;
                    let data = self.handle_error(stage, transfer.peer, outcome).await;
                    self.prefetcher.with_cache(stage, |cache| cache.end_transfer(&transfer, data.as_ref()));
                    self.prefetcher.transfer_ended.notify_waiters();
                }
            }
        }
    }

    /// An earlier exchange goes first.
    fn next_step(&self) -> Option<(StageId, Step)> {
        let mut exchanges = self.prefetcher.exchanges.lock();
        exchanges.iter_mut().find_map(|(&stage, cache)| Some((stage, cache.next_step(Instant::now())?)))
    }

    async fn close_finished_files(&mut self) {
        let is_finished =
            |stage| self.prefetcher.with_cache(stage, |cache| cache.is_finished()) != Some(false);
        let finished: Vec<_> = self.files.extract_if(.., |&stage, _| is_finished(stage)).collect();
        if !finished.is_empty() {
            on_disk_thread(move || drop(finished)).await;
        }
    }

    async fn handle_error<T>(
        &self,
        stage: StageId,
        peer: WorkerId,
        outcome: Result<T, StepError>,
    ) -> Option<T> {
        let error = match outcome {
            Ok(value) => return Some(value),
            Err(error) => error,
        };
        let job = self.job;
        tracing::debug!(%job, %peer, %error, "a prefetch failed");
        match error {
            StepError::Net(_) | StepError::WrongBytes => {
                self.prefetcher.with_cache(stage, |cache| cache.back_off(peer, Instant::now()));
            }
            StepError::RunLost(lost) => {
                self.prefetcher.with_cache(stage, |cache| cache.skip_run(peer, lost.run));
            }
            // The disk may be full, and tasks need its space more.
            StepError::Disk(error) => {
                tracing::warn!(%job, %error, "could not store prefetched data, so tasks will fetch it");
                let prefetcher = self.prefetcher.clone();
                on_disk_thread(move || prefetcher.finish()).await;
            }
        }
        None
    }

    async fn poll(&self, peer: WorkerId, request: IndexRequest) -> Result<Vec<RunIndex>, StepError> {
        let mut connection = self.dialer.call(peer, Service::Shuffle, &Request::Index(request)).await?;
        let indexes = connection.receive_message(MAX_MESSAGE_BYTES).await?;
        self.dialer.release(connection);
        Ok(indexes)
    }

    async fn transfer(&mut self, stage: StageId, transfer: &PlannedTransfer) -> Result<Stretch, StepError> {
        let bytes = transfer.bytes();
        let runs = transfer.runs.iter().map(|&(run, _)| run).collect();
        let selection = Selection { job: self.job, stage, runs, buckets: transfer.buckets.clone() };
        let request = Request::Prefetch(selection, Extent::Bytes(0..bytes));
        // Otherwise a task's one request on a link that prefetching has filled would be blamed on its source.
        let link_meter = self.link_meter.clone();
        let in_flight =
            link_meter.begin(transfer.peer, self.dialer.received_bytes(), Instant::now().into_std());
        let mut connection = self.dialer.call(transfer.peer, Service::Shuffle, &request).await?;
        let header: Result<Header, Lost> = connection.receive_message(MAX_MESSAGE_BYTES).await?;
        let header = header.map_err(StepError::RunLost)?;
        let expected = transfer.runs.iter().copied().filter(|&(_, bytes)| bytes > 0);
        if header.selection_bytes != bytes || !header.pieces.iter().map(|it| (it.run, it.bytes)).eq(expected)
        {
            return Err(StepError::WrongBytes);
        }
        let data = match self.memory.reserve_data(align_up(bytes.max(1)) as usize) {
            Some(reservation) => {
                let mut pages = Pages::sparse(bytes as usize);
                receive_exactly(&mut connection, &mut pages[..bytes as usize]).await?;
                Stretch::of_pages(pages, reservation, bytes)
            }
            None => self.receive_to_disk(stage, &mut connection, bytes).await?,
        };
        let outcome: Result<(), Lost> = connection.receive_message(MAX_MESSAGE_BYTES).await?;
        self.dialer.release(connection);
        outcome.map_err(StepError::RunLost)?;
        in_flight.complete(bytes, self.dialer.received_bytes(), Instant::now().into_std());
        self.prefetcher.traffic.lock().count_transfer(ByteCount(bytes));
        Ok(data)
    }

    /// The socket's own buffer takes what arrives during each write.
    async fn receive_to_disk(
        &mut self,
        stage: StageId,
        connection: &mut Connection,
        bytes: u64,
    ) -> Result<Stretch, StepError> {
        if !self.files.contains_key(&stage) {
            let path = self.path_prefix.with_extension(format!("{}.prefetch", stage.0));
            self.files.insert(stage, on_disk_thread(move || BlockFile::create(path)).await?);
        }
        let start = self.files[&stage].length();
        let mut remaining = bytes;
        while remaining > 0 {
            let count = remaining.min(self.buffer_bytes as u64);
            let mut buffer = self.buffer.take().unwrap_or_else(|| Pages::sparse_huge(self.buffer_bytes));
            receive_exactly(connection, &mut buffer[..count as usize]).await?;
            let mut file = self.files.remove(&stage).expect("it was created above");
            let write = move || file.append(&buffer[..align_up(count) as usize]).map(|()| (file, buffer));
            let (file, buffer) = on_disk_thread(write).await?;
            self.files.insert(stage, file);
            self.buffer = Some(buffer);
            remaining -= count;
        }
        self.prefetcher.traffic.lock().spilled_bytes += ByteCount(bytes);
        Ok(self.files[&stage].stretch(start..start + bytes))
    }
}

async fn receive_exactly(connection: &mut Connection, buffer: &mut [u8]) -> Result<(), StepError> {
    let received = connection.receive_some(buffer, PATIENCE).await?;
    if received < buffer.len() { Err(StepError::WrongBytes) } else { Ok(()) }
}
