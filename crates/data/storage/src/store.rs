//! A worker's store: its own copies, served to others, read by its tasks, repaired and scrubbed.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_datasource::{FileOpener, ReadAt};
use tidewater_rpc::{Connection, Dialer, PATIENCE};
use tidewater_sys::{ALIGN, Cancel};
use tidewater_types::{ByteCount, FileId, InputFile, JobId, Location, StoredFile, TaskError, WorkerId};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::buffers::{Buffers, on_disk};
use crate::copy::CopyWriter;
use crate::local::{LocalReplica, SUMS_CACHED_FOR_SCANS};
use crate::remote::{Candidates, Remote};
use crate::shelf::{Change, Draft, Held, Shelf, Shelved, Tag};
use crate::transfer::{Answer, MESSAGE_BYTES, Request, Section, TransferError, send_body, take_body};
use crate::writer::FileWriter;

/// What a transfer holds between blocks: a page of checksums, and less than a page of data.
const TRANSFER_BYTES: usize = 2 * ALIGN;

const SCRUB_BYTES_PER_S: f64 = (4 << 20) as f64;
/// Damage seldom comes alone, so a disk that has shown some is read this fast until a whole pass finds none.
const SUSPECT_SCRUB_BYTES_PER_S: f64 = (16 << 20) as f64;
/// The scrub rests this long before each pass, or for as long as the last one took if that is more.
const SCRUB_REST: Duration = Duration::from_secs(20);

pub struct StoreConfig {
    pub folder: PathBuf,
    /// For all transfers together.
    pub memory: ByteCount,
    pub dialer: Dialer,
    /// The data runtime.
    pub runtime: Handle,
    /// Told of each change in order, and before any peer is. It must not block or use the store.
    pub on_change: Box<dyn Fn(Change) + Send + Sync>,
}

pub struct Store {
    shelf: Arc<Shelf>,
    remote: Remote,
    /// Apart from `incoming`, so that taking a copy never waits for sending one.
    outgoing: Buffers,
    incoming: Buffers,
    /// Bounds the transfers being served. Callers hold none of these, so they form no cycle.
    turns: Semaphore,
    request_room: Semaphore,
    relocated: Mutex<BTreeMap<FileId, Vec<WorkerId>>>,
}

impl Store {
    /// Lists the folder, which is made if need be. It blocks.
    pub fn new(config: StoreConfig) -> io::Result<Arc<Self>> {
        let eighth = config.memory.as_usize() / 8;
        Ok(Arc::new(Self {
            shelf: Shelf::open(config.folder, config.dialer.clone(), config.on_change)?,
            remote: Remote::new(config.dialer, config.runtime),
            outgoing: Buffers::within(3 * eighth),
            incoming: Buffers::within(3 * eighth),
            turns: Semaphore::new((2 * eighth / TRANSFER_BYTES).max(1)),
            request_room: Semaphore::new(MESSAGE_BYTES),
            relocated: Mutex::default(),
        }))
    }

    /// Every durable copy, in order of id. It does not touch the disk.
    pub fn inventory(&self) -> Vec<Held> {
        self.shelf.inventory()
    }

    /// Where this worker's replica of a file is, if it has one. It does not touch the disk.
    pub fn local_replica(&self, id: FileId) -> Option<LocalReplica> {
        self.shelf.find(id).map(|held| self.shelf.locate(held.tag))
    }

    /// Removes a copy if there is one. Reads that have begun go on. It blocks.
    pub fn delete(&self, id: FileId) -> io::Result<()> {
        self.shelf.delete(id)
    }

    /// It blocks.
    pub fn disk(&self) -> io::Result<tidewater_sys::Disk> {
        tidewater_sys::measure_disk(&self.shelf.folder)
    }

    /// The number of the file system that it is on. It blocks.
    pub fn device(&self) -> io::Result<u64> {
        Ok(self.shelf.folder.metadata()?.dev())
    }

    /// Says where files now are that have moved since the plans that name them were made. It replaces
    /// what the last call said.
    pub fn relocate(&self, holders: BTreeMap<FileId, Vec<WorkerId>>) {
        *self.relocated.lock() = holders;
    }

    /// Starts a new file of a job's result, here and on each of `copies`. It blocks.
    pub fn create(
        &self,
        job: JobId,
        copies: &[WorkerId],
        memory: usize,
        cancel: &Cancel,
    ) -> Result<FileWriter, TaskError> {
        FileWriter::new(self.shelf.clone(), self.remote.clone(), job, copies, memory, cancel)
    }

    /// Makes a durable copy here from one of the file's holders, unless a sound one is here already.
    pub async fn fetch(&self, file: &StoredFile) -> Result<(), TaskError> {
        if self.shelf.find(file.id).is_some_and(|held| !held.damaged) {
            return Ok(());
        }
        let me = self.remote.dialer.me();
        let others: Vec<_> = file.holders.iter().copied().filter(|&holder| holder != me).collect();
        let mut candidates = Candidates::new(file.id, &others);
        loop {
            let (mut connection, tag) = self.remote.first_to_answer(&mut candidates, 0..file.size.0).await?;
            let (shelf, tag) = (self.shelf.clone(), Tag { id: file.id, size: file.size, ..tag });
            let taking = async {
                let (draft, writer) = on_disk(move || shelf.draft(tag.id)).await?;
                conclude(draft, take_body(&mut connection, &self.incoming, writer, tag.size.0).await, tag)
                    .await
            };
            match taking.await {
                Ok(()) => {
                    self.remote.dialer.release(connection);
                    return Ok(());
                }
                Err(TransferError::Disk(error)) => {
                    break Err(TaskError::Local(format!(
                        "could not keep a copy of file {}: {error}",
                        file.id
                    )));
                }
                Err(error) => candidates.strike(connection.peer(), &error),
            }
        }
    }

    /// Answers a connection for [`tidewater_rpc::Service::Store`] until it ends.
    pub async fn serve(&self, mut connection: Connection) {
        while let Ok(Some(request)) = connection.next_request(MESSAGE_BYTES, &self.request_room).await {
            // Boxed, so that an idle connection does not carry the state of a transfer.
            let served = match request {
                Request::Read { file, bytes } => {
                    Box::pin(self.serve_read(&mut connection, file, bytes)).await
                }
                Request::Put(tag) => Box::pin(self.serve_put(&mut connection, tag)).await,
            };
            if let Err(error) = served {
                return tracing::debug!(peer = %connection.peer(), %error, "a transfer was given up");
            }
        }
    }

    async fn turn(&self) -> Result<SemaphorePermit<'_>, TransferError> {
        let turn = timeout(PATIENCE, self.turns.acquire()).await.ok().and_then(Result::ok);
        turn.ok_or_else(|| TransferError::Peer("its turn did not come".into()))
    }

    async fn serve_read(
        &self,
        connection: &mut Connection,
        id: FileId,
        bytes: Range<u64>,
    ) -> Result<(), TransferError> {
        let _turn = self.turn().await?;
        let (shelf, held) = (self.shelf.clone(), self.shelf.find(id));
        let opened = match held {
            Some(Held { tag, .. }) => on_disk(move || Ok((shelf.read(tag, 1)?, tag))).await,
            None => Err(io::Error::other("it holds no copy")),
        };
        let (copy, tag) = or_refuse(connection, opened.map_err(TransferError::Disk)).await?;
        let source = Arc::new(move |bytes, buffer: &mut [u8]| copy.read(bytes, buffer));
        send_body(connection, &self.outgoing, source, bytes, Some(tag)).await
    }

    async fn serve_put(&self, connection: &mut Connection, tag: Tag) -> Result<(), TransferError> {
        let shelf = self.shelf.clone();
        let drafted = on_disk(move || check_room(&shelf, tag.size.0).and_then(|()| shelf.draft(tag.id)));
        let (draft, writer) = or_refuse(connection, drafted.await.map_err(TransferError::Disk)).await?;
        let taken = self.take_sections(connection, writer).await;
        or_refuse(connection, conclude(draft, taken, tag).await).await?;
        Ok(connection.send_message(&Answer::Ok(())).await?)
    }

    /// A put can last as long as its task, so it holds a turn only while a section is arriving.
    async fn take_sections(
        &self,
        connection: &mut Connection,
        mut writer: CopyWriter,
    ) -> Result<CopyWriter, TransferError> {
        connection.send_message(&Answer::Ok(())).await?;
        loop {
            let Section { bytes, is_last } = connection.receive_message(MESSAGE_BYTES).await?;
            if !is_last && !bytes.is_multiple_of(ALIGN as u64) {
                return Err(TransferError::Peer("a section ends inside a page".into()));
            }
            let (_turn, shelf) = (self.turn().await?, self.shelf.clone());
            on_disk(move || check_room(&shelf, bytes)).await?;
            writer = take_body(connection, &self.incoming, writer, bytes).await?;
            if is_last {
                return Ok(writer);
            }
        }
    }

    /// Reads every copy now and then, so that damage is found while other copies are still sound.
    /// It runs until it is dropped.
    pub async fn scrub(&self) {
        let mut last_pass = Duration::ZERO;
        loop {
            let rested = Instant::now() + SCRUB_REST.max(last_pass);
            while Instant::now() < rested && !self.shelf.is_suspect.load(Ordering::Relaxed) {
                sleep(Duration::from_secs(1)).await;
            }
            let started = Instant::now();
            self.scrub_once().await;
            last_pass = started.elapsed();
        }
    }

    /// One slow pass over the copies that are not known to be damaged.
    pub async fn scrub_once(&self) {
        let was_suspect = self.shelf.is_suspect.swap(false, Ordering::Relaxed);
        for held in self.inventory().into_iter().filter(|held| !held.damaged) {
            // Reading reports the damage that it finds.
            let _ = self.read_slowly(held.tag, was_suspect).await;
        }
    }

    async fn read_slowly(&self, tag: Tag, was_suspect: bool) -> io::Result<()> {
        let shelf = self.shelf.clone();
        let mut copy = on_disk(move || shelf.read(tag, 1)).await?;
        let mut offset = 0;
        while offset < tag.size.0 && self.shelf.find(tag.id).is_some() {
            let mut buffer = self.outgoing.lend().await?;
            let count = (tag.size.0 - offset).min(buffer.len() as u64);
            copy = on_disk(move || copy.read(offset..offset + count, &mut buffer).map(|_| copy)).await?;
            offset += count;
            let is_suspect = was_suspect || self.shelf.is_suspect.load(Ordering::Relaxed);
            let rate = if is_suspect { SUSPECT_SCRUB_BYTES_PER_S } else { SCRUB_BYTES_PER_S };
            sleep(Duration::from_secs_f64(count as f64 / rate)).await;
        }
        Ok(())
    }
}

fn check_room(shelf: &Shelf, bytes: u64) -> io::Result<()> {
    match tidewater_sys::measure_disk(&shelf.folder)?.free_bytes {
        free if free < bytes => Err(io::Error::new(io::ErrorKind::StorageFull, "its disk is full")),
        _ => Ok(()),
    }
}

/// Commits a copy that has come whole. Removing one that has not is a call to the disk too.
async fn conclude(
    draft: Draft,
    taken: Result<CopyWriter, TransferError>,
    tag: Tag,
) -> Result<(), TransferError> {
    let ending = move || match taken {
        Ok(mut writer) => draft.commit(Tag { size: ByteCount(writer.finish()?), ..tag }).map(Ok),
        Err(error) => Ok(Err(error)),
    };
    on_disk(ending).await?
}

/// Tells the caller about trouble with the disk, before it is passed on.
async fn or_refuse<T>(
    connection: &mut Connection,
    outcome: Result<T, TransferError>,
) -> Result<T, TransferError> {
    if let Err(TransferError::Disk(error)) = &outcome {
        connection.send_message(&Answer::<()>::Err(error.to_string())).await?;
    }
    outcome
}

/// A copy on this worker's disk, with the holders to fall back on.
struct NearFile {
    copy: Shelved,
    holders: Arc<dyn ReadAt>,
}

impl ReadAt for NearFile {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        self.copy.read(bytes.clone(), buffer).or_else(|_| self.holders.read(bytes, buffer))
    }
}

impl FileOpener for Store {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        let Location::Stored { id, holders } = &file.location else { return self.remote.open(file) };
        let holders = self.remote.file(*id, self.relocated.lock().get(id).unwrap_or(holders));
        match self.shelf.find(*id).map(|held| self.shelf.read(held.tag, SUMS_CACHED_FOR_SCANS)) {
            Some(Ok(copy)) => Ok(Arc::new(NearFile { copy, holders })),
            _ => Ok(holders),
        }
    }
}
