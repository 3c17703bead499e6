//! The memory in which a worker keeps its runs, and eviction from it.
//!
//! A task's spill has only a few kibibytes for each bucket, which is too little to read from a disk. So the spills
//! of one stage are merged as they arrive: each bucket's blocks are appended, unopened and still separable, to one
//! log for that bucket. When memory runs short, the longest logs are written to disk. As in replacement selection,
//! a log is then twice as long as the average, so a bucket is read in pieces of `2 × memory ÷ buckets`. That is the
//! effect of Riffle's merge (Zhang et al., EuroSys 2018), without its extra pass over the disk.
//!
//! Memory stays nearly full, and every group of ranges has about the same share on disk. Bytes that have been served
//! are evicted before any others, because only a recovery reads them again. Room for a task's next spill is made while
//! the task still fills its buffer, so that the disk and the task's input are busy at the same time.
//!
//! Other uses can take memory from the runs: [`RunMemory::reclaim`] evicts until the requested bytes are free.

mod group;
mod log;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidewater_memory::MemoryPool;
use tidewater_memory::RunBudget;
use tidewater_sys::{CancellationToken, PAGE_BYTES, PageBuffer, PagePool, PagePoolReservation};
use tidewater_types::JobId;

use self::group::total_size;
pub(crate) use self::group::{IndexReservation, RunGroup, RunOwner};
use self::log::BucketLog;

/// How long the background thread waits after the disk has refused a write.
const FAILURE_BACKOFF: Duration = Duration::from_secs(1);
/// How often an empty pool is given back to the kernel. A job that comes sooner reuses its pages, which saves
/// clearing them.
const TRIM_INTERVAL: Duration = Duration::from_secs(20);

const CANCELLATION_INTERVAL: Duration = Duration::from_millis(100);

const _: () = assert!(RunBudget::PAGE_BYTES == PAGE_BYTES);

/// A handle to the memory that holds a worker's runs. Clones refer to the same memory.
#[derive(Clone, Debug)]
pub struct RunMemory(Arc<RunMemoryState>, CancellationToken);

#[derive(Debug)]
struct RunMemoryState {
    budget: RunBudget,
    pool: Arc<PagePool>,
    indexes: MemoryPool,
    groups: Mutex<Vec<Weak<RunGroup>>>,
    /// Held by the one thread that evicts or compacts.
    evicting: Mutex<()>,
    background_thread: OnceLock<SyncSender<()>>,
    /// The owner of each run that is being written, and the size of all their next spills.
    writers: Mutex<Vec<RunOwner>>,
    expected_bytes: AtomicUsize,
}

impl RunMemory {
    /// Creates the memory without a background thread, so a writer that finds it full does the eviction
    /// itself.
    pub fn new(bytes: usize) -> Self {
        let budget = RunBudget::new(bytes);
        Self(
            Arc::new(RunMemoryState {
                budget,
                pool: PagePool::new(budget.pool()),
                indexes: MemoryPool::new(budget.max_indexes()),
                groups: Mutex::default(),
                evicting: Mutex::default(),
                background_thread: OnceLock::new(),
                writers: Mutex::default(),
                expected_bytes: AtomicUsize::new(0),
            }),
            CancellationToken::default(),
        )
    }

    /// Returns a handle whose calls stop waiting for the spill store, and for the evictions of others, once they are cancelled.
    pub fn cancelled_by(&self, cancel: &CancellationToken) -> Self {
        Self(self.0.clone(), cancel.clone())
    }

    pub(crate) fn cancellation(&self) -> &CancellationToken {
        &self.1
    }

    fn lock_evicting(&self) -> io::Result<MutexGuard<'_, ()>> {
        loop {
            match self.0.evicting.try_lock_for(CANCELLATION_INTERVAL) {
                Some(evicting) => return Ok(evicting),
                None if self.1.is_cancelled() => return Err(io::Error::other("it was cancelled")),
                None => {}
            }
        }
    }

    /// Creates the memory with a thread that evicts in advance, so that writers seldom wait for the disk.
    pub fn with_background_eviction(bytes: usize) -> io::Result<Self> {
        let memory = Self::new(bytes);
        let (sender, wakeups) = mpsc::sync_channel(1);
        memory.0.background_thread.get_or_init(|| sender);
        let shared = Arc::downgrade(&memory.0);
        std::thread::Builder::new()
            .name("evict".into())
            .spawn(move || run_eviction_thread(&shared, &wakeups))?;
        Ok(memory)
    }

    /// Takes memory from the runs until the result is dropped. It waits for any eviction that this needs, and
    /// returns `None` if the runs have too little memory or the eviction fails.
    pub fn reclaim(&self, bytes: usize) -> Option<PagePoolReservation> {
        let pool = &self.0.pool;
        let withheld = pool.reserve(bytes)?;
        while !pool.is_within_limit() {
            let _evicting = self.lock_evicting().ok()?;
            if pool.used_bytes() <= pool.limit() {
                self.groups().iter().for_each(|group| group.compact());
                pool.trim();
            }
            if !pool.is_within_limit() && pool.free_bytes() == 0 {
                self.evict_batch().ok()?;
            }
        }
        Some(withheld)
    }

    /// Returns how many bytes of a job's runs have been evicted since the last call.
    pub fn take_evicted_bytes(&self, job: JobId) -> u64 {
        let is_of_job = |group: &&Arc<RunGroup>| group.owner.is_some_and(|owner| owner.job == job);
        self.groups().iter().filter(is_of_job).map(|group| group.take_evicted_bytes()).sum()
    }

    pub(crate) fn reserve_index(&self, bytes: usize) -> Option<IndexReservation> {
        Some(IndexReservation { _share: self.0.indexes.try_reserve(bytes)?, _bytes: self.reclaim(bytes)? })
    }

    /// The group that is to take a spill of at most `bytes`, or `None` if the spill is better written directly.
    /// `current` is the group that has taken the run's earlier spills, and `path` is the run's file.
    pub(crate) fn admit(
        &self,
        bytes: usize,
        current: Option<&Arc<RunGroup>>,
        owner: Option<RunOwner>,
        buckets: &Range<u32>,
        path: &Path,
    ) -> Option<Arc<RunGroup>> {
        let pool = &self.0.pool;
        if !RunBudget::admits(pool.limit(), pool.free_bytes(), bytes, buckets.len()) {
            return None;
        }
        let segments = self.reserve_index(
            buckets.len() * RunBudget::INDEX_BYTES_PER_BLOCK + 2 * size_of::<IndexReservation>(),
        )?;
        let group = current.cloned().or_else(|| self.join_group(owner, buckets, path))?;
        group.hold(segments);
        Some(group)
    }

    fn join_group(
        &self,
        owner: Option<RunOwner>,
        buckets: &Range<u32>,
        path: &Path,
    ) -> Option<Arc<RunGroup>> {
        let matches =
            |group: &&Arc<RunGroup>| group.is_shared() && group.owner == owner && group.buckets == *buckets;
        if let Some(group) = self.groups().iter().find(matches) {
            return Some(group.clone());
        }
        let reservation = self.reserve_index(buckets.len() * RunGroup::INDEX_BYTES_PER_BUCKET)?;
        // Declared before the lock is taken, because dropping a group may wait for the disk.
        let live: Vec<_>;
        let mut groups = self.0.groups.lock();
        // Another task of the stage may have created the group meanwhile.
        live = groups.iter().filter_map(Weak::upgrade).collect();
        Some(live.iter().find(matches).cloned().unwrap_or_else(|| {
            let group = RunGroup::new(owner, buckets.clone(), self.0.pool.clone(), path.into(), reservation);
            let group = Arc::new(group);
            groups.push(Arc::downgrade(&group));
            group
        }))
    }

    fn groups(&self) -> Vec<Arc<RunGroup>> {
        let mut groups = self.0.groups.lock();
        groups.retain(|group| group.strong_count() > 0);
        groups.iter().filter_map(Weak::upgrade).collect()
    }

    /// Appends to one bucket's log, and waits for an eviction whenever there is no free page.
    pub(crate) fn append(
        &self,
        (group, run): (&RunGroup, u32),
        bucket: u32,
        mut bytes: &[u8],
        mut continues: bool,
    ) -> io::Result<()> {
        let pool = &self.0.pool;
        loop {
            let taken = group.log(bucket).append(pool, run, bytes, continues);
            if taken == bytes.len() {
                return Ok(());
            }
            bytes = &bytes[taken..];
            continues |= taken > 0;
            let _evicting = self.lock_evicting()?;
            if pool.free_bytes() == 0 {
                self.evict_batch()?;
            }
        }
    }

    /// Keeps room for one more spill of this owner, until the result is dropped.
    pub(crate) fn open_writer(&self, owner: RunOwner) -> OpenWriter {
        self.update_writers(|writers| writers.push(owner));
        OpenWriter { memory: self.clone(), owner }
    }

    pub(crate) fn record_spill(&self, group: &RunGroup, bytes: usize) {
        // A spill that is not worth an eviction gets only the memory that happens to be free.
        if RunBudget::admits(self.0.pool.limit(), 0, bytes, group.buckets.len()) {
            group.largest_spill_bytes.fetch_max(bytes, Relaxed);
            self.update_writers(|_| {});
        }
    }

    fn update_writers(&self, change: impl FnOnce(&mut Vec<RunOwner>)) {
        // Declared before the lock is taken, because dropping a group may wait for the disk.
        let groups = self.groups();
        let mut writers = self.0.writers.lock();
        change(&mut writers);
        let expected = |group: &Arc<RunGroup>| {
            let count = writers.iter().filter(|&&owner| group.owner == Some(owner)).count();
            count * group.largest_spill_bytes.load(Relaxed)
        };
        self.0.expected_bytes.store(groups.iter().map(expected).sum(), Relaxed);
        self.evict_ahead();
    }

    pub(crate) fn evict_ahead(&self) {
        if let Some(thread) = self.0.background_thread.get().filter(|_| self.lacks_headroom()) {
            // If the channel is full, the thread is about to wake anyway.
            let _ = thread.try_send(());
        }
    }

    fn lacks_headroom(&self) -> bool {
        let RunMemoryState { pool, expected_bytes, .. } = &*self.0;
        pool.free_bytes() < RunBudget::headroom(pool.limit(), expected_bytes.load(Relaxed))
    }

    /// Evicts one batch, and returns whether there was anything to evict. The caller must hold
    /// [`RunMemoryState::evicting`].
    fn evict_batch(&self) -> io::Result<bool> {
        let batch_bytes = self.0.budget.eviction_batch() as u64;
        let groups = self.groups();
        let best = |evictable, is_shared| {
            let candidates = groups
                .iter()
                .filter(|group| group.is_shared() == is_shared)
                .map(|group| (group, group.victims(evictable)));
            candidates
                .max_by_key(|(_, victims)| total_size(victims))
                .filter(|(_, victims)| !victims.is_empty())
        };
        let served =
            best(BucketLog::served, true).filter(|(_, victims)| total_size(victims) >= batch_bytes / 4);
        let largest = || {
            let candidates =
                [true, false].into_iter().filter_map(|is_shared| best(BucketLog::resident, is_shared));
            candidates.max_by_key(|(_, victims)| total_size(victims))
        };
        let Some((group, victims)) = served.or_else(largest) else { return Ok(false) };
        // The spill store may take long, and the groups of jobs that end meanwhile must be freed.
        let group = group.clone();
        drop(groups);
        let (weak, cancel) = (Arc::downgrade(&group), self.1.clone());
        let is_unwanted = move || cancel.is_cancelled() || weak.strong_count() == 1;
        let mut buffer = PageBuffer::huge(self.0.budget.write_buffer());
        match group.evict(victims, batch_bytes, &mut buffer, is_unwanted) {
            Err(error) if Arc::strong_count(&group) > 1 => Err(error),
            _ => Ok(true),
        }
    }

    /// Evicts until there is enough free memory. A failure here is harmless, because a writer will meet the
    /// same error and report it.
    fn restore_headroom(&self) -> io::Result<()> {
        loop {
            let evicting = self.0.evicting.lock();
            if !self.lacks_headroom() || !self.evict_batch()? {
                return Ok(());
            }
            MutexGuard::unlock_fair(evicting);
        }
    }
}

pub(crate) struct OpenWriter {
    memory: RunMemory,
    pub owner: RunOwner,
}

impl Drop for OpenWriter {
    fn drop(&mut self) {
        self.memory.update_writers(|writers| {
            writers.swap_remove(writers.iter().position(|&it| it == self.owner).expect("it was added"));
        });
    }
}

/// Runs until the memory is dropped.
fn run_eviction_thread(shared: &Weak<RunMemoryState>, wakeups: &Receiver<()>) {
    loop {
        let is_woken = wakeups.recv_timeout(TRIM_INTERVAL).is_ok();
        let Some(memory) = shared.upgrade().map(|it| RunMemory(it, CancellationToken::default())) else {
            return;
        };
        if memory.0.pool.used_bytes() == 0 {
            memory.0.pool.trim();
        } else if is_woken && let Err(error) = memory.restore_headroom() {
            tracing::warn!(%error, "could not evict runs");
            std::thread::sleep(FAILURE_BACKOFF);
        }
    }
}
