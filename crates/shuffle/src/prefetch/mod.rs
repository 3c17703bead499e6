//! Prefetching: copying a worker's future input from its peers while the link would otherwise be idle.
//!
//! The plan assigns each worker consecutive ranges of a direct exchange. From the time that the stage before
//! starts, a few background *streams* poll the peers for newly sealed runs and copy those ranges of them,
//! unopened, to this worker's memory or disk. They go on during the reduce, always ahead of its tasks. This is
//! the idea of Spark's push-based shuffle (Magnet), except that the receiver pulls and nothing is merged.
//!
//! The copy is only a cache, keyed by run id, and runs never change. A transfer gives a task the same bytes
//! whether they come from the cache or from their holder, who keeps them and still vouches for their coverage.
//! So the leader knows nothing of the cache, and any failure here is handled by discarding some of it.

mod cache;
mod stream;

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_machine::align_down;
use tidewater_model::{ByteCount, JobId, JobPlan, MemoryPlan, Stage, StageId, Task, TaskStats, WorkerId};
use tidewater_run::RunMemory;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

pub(crate) use self::cache::CachedPrefix;
use self::cache::ExchangeCache;
use self::stream::Stream;
use crate::Shuffle;
use crate::protocol::Selection;

/// How long a task waits for bytes that are being prefetched, before it requests them again.
const IN_FLIGHT_TIMEOUT: Duration = Duration::from_secs(2);

/// A worker's prefetchers: one for each job that has any.
pub struct Prefetchers {
    folder: PathBuf,
    memory: RunMemory,
    buffer_bytes: usize,
    jobs: Mutex<HashMap<JobId, RunningPrefetcher>>,
}

/// Dropping the set aborts the streams.
type RunningPrefetcher = (Arc<Prefetcher>, JoinSet<()>);

/// What a job's streams and tasks share.
#[derive(Default)]
struct Prefetcher {
    /// By the stage that seals the runs.
    exchanges: Mutex<BTreeMap<StageId, ExchangeCache>>,
    transfer_ended: Notify,
    /// What has been received and written, and not yet added to a task's statistics.
    traffic: Mutex<TaskStats>,
}

impl Prefetchers {
    /// `memory` is shared with the worker's own runs, and has `memory_bytes` in all.
    pub fn new(folder: PathBuf, memory: RunMemory, memory_bytes: ByteCount) -> Self {
        let buffer_bytes = align_down(MemoryPlan::prefetch_buffer(memory_bytes).0) as usize;
        Self { folder, memory, buffer_bytes, jobs: Mutex::default() }
    }

    fn of_job(&self, job: JobId) -> Option<Arc<Prefetcher>> {
        self.jobs.lock().get(&job).map(|(prefetcher, _)| prefetcher.clone())
    }

    /// Stops the job's streams and removes its cache. It blocks.
    pub(crate) fn drop_job(&self, job: JobId) {
        let removed = self.jobs.lock().remove(&job);
        if let Some((prefetcher, _streams)) = removed {
            prefetcher.finish();
        }
    }

    /// The start of a selection, as far as it is cached. Bytes that are on their way are waited for.
    pub(crate) async fn find(&self, holder: WorkerId, selection: &Selection) -> CachedPrefix {
        let Some(prefetcher) = self.of_job(selection.job) else { return CachedPrefix::default() };
        let Selection { stage, runs, buckets, .. } = selection;
        let arrival = async {
            loop {
                let transfer_ended = prefetcher.transfer_ended.notified();
                if prefetcher.with_cache(*stage, |cache| cache.is_transferring(holder, buckets)) != Some(true)
                {
                    return;
                }
                transfer_ended.await;
            }
        };
        let _ = timeout(IN_FLIGHT_TIMEOUT, arrival).await;
        prefetcher.with_cache(*stage, |cache| cache.find(holder, runs, buckets)).unwrap_or_default()
    }
}

impl Prefetcher {
    fn with_cache<T>(&self, stage: StageId, action: impl FnOnce(&mut ExchangeCache) -> T) -> Option<T> {
        self.exchanges.lock().get_mut(&stage).map(action)
    }

    /// Ends the prefetching for every exchange that has begun. It blocks while their files are removed.
    fn finish(&self) {
        let cached: Vec<_> = self.exchanges.lock().values_mut().map(ExchangeCache::finish).collect();
        drop(cached);
        self.transfer_ended.notify_waiters();
    }
}

impl Shuffle {
    /// Tells the prefetcher how far the job has come on this worker. Call it before each task, and never after
    /// [`Shuffle::drop_job`].
    pub fn prefetch_ahead_of(&self, plan: &JobPlan, task: &Task) {
        let me = self.dialer.me();
        for (reader, stage) in (0..).zip(plan.stages()) {
            let Stage::Reduce { exchange } = stage else { continue };
            let exchange = &plan.exchanges[exchange];
            let producer = StageId(reader - 1);
            let Some(position) = exchange.prefetchers.iter().position(|&worker| worker == me) else {
                continue;
            };
            let owned = exchange.prefetched_ranges(position);
            if task.stage < producer || owned.count() == 0 {
                continue;
            }
            let Some(prefetcher) = self.start_prefetcher(task.job) else { return };
            let mut exchanges = prefetcher.exchanges.lock();
            let cache = exchanges.entry(producer).or_insert_with(|| {
                ExchangeCache::new(
                    owned,
                    exchange.ranges,
                    me,
                    exchange.prefetchers.iter().copied(),
                    Instant::now(),
                )
            });
            if task.stage.0 == reader {
                cache.task_started(task.ranges);
            } else if task.stage.0 > reader {
                let cached = cache.finish();
                self.runtime.spawn_blocking(move || drop(cached));
            }
        }
    }

    /// The job's prefetcher, unless it has none and there is no memory for its buffers.
    fn start_prefetcher(&self, job: JobId) -> Option<Arc<Prefetcher>> {
        let mut jobs = self.prefetchers.jobs.lock();
        if let Some((prefetcher, _)) = jobs.get(&job) {
            return Some(prefetcher.clone());
        }
        let prefetcher = Arc::new(Prefetcher::default());
        let mut streams = JoinSet::new();
        for stream in (0..MemoryPlan::PREFETCH_STREAMS)
            .map_while(|number| Stream::new(self, job, number, prefetcher.clone()))
        {
            streams.spawn_on(stream.run(), &self.runtime);
        }
        (!streams.is_empty()).then(|| jobs.entry(job).or_insert((prefetcher, streams)).0.clone())
    }

    /// Discards what was prefetched from one holder. Returns whether a task could have read any of it.
    pub fn discard_prefetched_from(&self, job: JobId, stage: StageId, holder: WorkerId) -> bool {
        let prefetcher = self.prefetchers.of_job(job);
        prefetcher.and_then(|it| it.with_cache(stage, |cache| cache.discard(holder))).unwrap_or(false)
    }

    /// Gives back the disk space that the job's cache takes. It blocks.
    pub fn discard_prefetched(&self, job: JobId) {
        if let Some(prefetcher) = self.prefetchers.of_job(job) {
            prefetcher.finish();
        }
    }

    /// Adds what has been prefetched since the last call to a task's statistics, which take it to the report.
    pub fn report_prefetched(&self, job: JobId, stats: &mut TaskStats) {
        let Some(prefetcher) = self.prefetchers.of_job(job) else { return };
        let traffic = std::mem::take(&mut *prefetcher.traffic.lock());
        stats.received_bytes += traffic.received_bytes;
        stats.spilled_bytes += traffic.spilled_bytes;
        stats.transfers.extend(traffic.transfers);
    }
}
