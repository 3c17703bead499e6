//! The alternative of pushing, with no way to recover from a lost worker.
//!
//! Each worker owns a part of the first exchange. A map task has a small buffer, and sends each part of it to
//! its owner whenever it fills. The owner merges what arrives into one run, bucket by bucket, while the map
//! goes on, and its reduce tasks read that from its own disk.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_model::{AttemptId, ByteCount, Coverage, JobId, StageId, TaskError, WorkerId};
use tidewater_net::{Connection, NetError, Service};
use tidewater_run::{Parcel, Partitioner, RunWriter, Seal};
use tokio::task::JoinHandle;

use crate::protocol::{MESSAGE_BYTES, Request};
use crate::{HeldRun, Holdings, Shuffle};

/// The name of the run that an owner makes.
pub const PUSHED: AttemptId = AttemptId { term: 0, serial: 0 };

pub type NewInbox = Box<dyn Fn(JobId, Range<u32>) -> RunWriter + Send + Sync>;

/// One lot of parcels fills while the one before is written.
#[derive(Default)]
pub(crate) struct Inbox {
    pub new: std::sync::OnceLock<(NewInbox, usize)>,
    parcels: Mutex<Vec<Parcel>>,
    writer: Arc<tokio::sync::Mutex<Option<RunWriter>>>,
    room: tokio::sync::Mutex<usize>,
}

impl Holdings {
    pub fn take_pushes(&self, new: NewInbox, lot_bytes: usize) {
        let _ = self.inbox.new.set((new, lot_bytes));
    }

    async fn deliver(
        self: &Arc<Self>,
        job: JobId,
        size: usize,
        parcel: impl Future<Output = Result<Parcel, NetError>>,
    ) -> Result<(), NetError> {
        let mut filled = self.inbox.room.lock().await;
        if *filled + size > self.inbox.new.get().expect("set up").1 {
            let mut writer = self.inbox.writer.clone().lock_owned().await;
            let (parcels, this) = (std::mem::take(&mut *self.inbox.parcels.lock()), self.clone());
            tokio::task::spawn_blocking(move || this.merge(job, &mut writer, parcels));
            *filled = 0;
        }
        *filled += size;
        drop(filled);
        let parcel = parcel.await?;
        self.inbox.parcels.lock().push(parcel);
        Ok(())
    }

    fn merge(&self, job: JobId, writer: &mut Option<RunWriter>, parcels: Vec<Parcel>) {
        let Some(first) = parcels.first() else { return };
        let new = &self.inbox.new.get().expect("set up").0;
        writer
            .get_or_insert_with(|| new(job, first.buckets.clone()))
            .merge(&parcels)
            .expect("room on the disk");
    }

    pub(crate) async fn take_push(
        self: &Arc<Self>,
        connection: &mut Connection,
        job: JobId,
        mut parcel: Parcel,
    ) -> Result<bool, NetError> {
        let size = parcel.ends[parcel.ends.len() - 1] as usize;
        let arriving = async {
            connection.send_message(&0u8).await?;
            parcel.bytes = connection.receive(size).await?.into();
            Ok(parcel)
        };
        self.deliver(job, size, arriving).await?;
        connection.send_message(&0u8).await.map(|()| true)
    }

    /// Once the map has ended. It blocks.
    pub(crate) fn seal_inbox(&self, job: JobId) {
        let mut writer = self.inbox.writer.blocking_lock();
        self.merge(job, &mut writer, std::mem::take(&mut *self.inbox.parcels.lock()));
        if let Some(writer) = writer.take() {
            self.insert(
                job,
                PUSHED,
                HeldRun { run: writer.finish(), stage: StageId(0), covers: Coverage::span(0..0) },
            );
            tidewater_machine::process::release_free_memory();
        }
    }
}

/// Sends one buffer's worth while the task fills the next.
pub struct Pusher {
    shuffle: Shuffle,
    job: JobId,
    owners: Vec<(WorkerId, Range<u32>)>,
    under_way: Vec<JoinHandle<Result<(), NetError>>>,
    pub sent: ByteCount,
}

impl Shuffle {
    pub fn owner_of(&self, range: u32, ranges: u32) -> WorkerId {
        let workers = self.dialer.workers();
        workers[range as usize * workers.len() / ranges as usize]
    }

    pub fn pusher(&self, job: JobId, ranges: u32, buckets_per_range: u32) -> Pusher {
        let all: Vec<_> = (0..ranges).map(|range| (self.owner_of(range, ranges), range)).collect();
        let part = |owned: &[(WorkerId, u32)]| {
            (
                owned[0].0,
                owned[0].1 * buckets_per_range..(owned[0].1 + owned.len() as u32) * buckets_per_range,
            )
        };
        let mut owners: Vec<_> = all.chunk_by(|a, b| a.0 == b.0).map(part).collect();
        let me = owners.iter().position(|owner| owner.0 == self.dialer.me());
        owners.rotate_left(me.unwrap_or(0));
        Pusher { shuffle: self.clone(), job, owners, under_way: Vec::new(), sent: ByteCount(0) }
    }

    async fn push(self, owner: WorkerId, job: JobId, mut parcel: Parcel) -> Result<(), NetError> {
        if owner == self.dialer.me() {
            return self.holdings.deliver(job, parcel.bytes.len(), async { Ok(parcel) }).await;
        }
        let bytes = std::mem::take(&mut parcel.bytes);
        let mut connection = self.dialer.call(owner, Service::Shuffle, &Request::Push(job, parcel)).await?;
        connection.receive_message::<u8>(MESSAGE_BYTES).await?;
        connection.send(&[&bytes]).await?;
        connection.receive_message::<u8>(MESSAGE_BYTES).await?;
        self.dialer.release(connection);
        Ok(())
    }
}

impl Pusher {
    pub fn push(&mut self, buffer: &mut Partitioner) -> Result<(), TaskError> {
        self.wait()?;
        for (owner, buckets) in &self.owners {
            let parcel = Parcel::of(buffer, buckets.clone(), Seal::of(self.job, PUSHED));
            self.sent.0 += if *owner == self.shuffle.dialer.me() { 0 } else { parcel.bytes.len() as u64 };
            self.under_way
                .push(self.shuffle.runtime.spawn(self.shuffle.clone().push(*owner, self.job, parcel)));
        }
        buffer.clear();
        Ok(())
    }

    pub fn wait(&mut self) -> Result<(), TaskError> {
        for push in self.under_way.drain(..) {
            self.shuffle.runtime.block_on(push).expect("a runtime that lasts")?;
        }
        Ok(())
    }
}
