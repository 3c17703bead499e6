//! The shuffle as the rest of the worker sees it.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_rpc::Dialer;
use tidewater_run::RunMemory;
use tidewater_sys::{CancellationToken, SharedSlice};
use tidewater_types::{
    AttemptId, ByteCount, JobId, Redirect, ResourceProbe, RunSource, SourceList, TaskDescription, TaskError,
    WorkerId,
};
use tokio::runtime::Handle;

use crate::client::ShuffleClient;
use crate::fetch::{EarlyFetcher, ShuffleFetcher};
use crate::link_meter::LinkMeter;
use crate::probe;
use crate::reader::{AttemptHandle, AttemptReader};
use crate::redirect::apply_redirects;
use crate::stats::{MapOutputStats, SizeAnswers, SourceSizes, count_runs};
use crate::store::RunStore;
use crate::target::FetchTarget;

/// The most bucket sizes, over all sources, that are requested ahead of the task that needs them.
const MAX_SIZES_AHEAD: usize = 32 << 10;

/// A worker's access to its own runs and to those of other workers.
pub struct ShuffleService {
    client: Arc<ShuffleClient>,
    /// The latest sizes that were requested for more buckets than one task needed.
    cached_sizes: Mutex<Option<Arc<SourceSizes>>>,
}

impl ShuffleService {
    pub fn new(runs: Arc<RunStore>, dialer: Dialer, runtime: Handle) -> Self {
        let client = ShuffleClient { local_runs: runs, dialer, runtime, link_meter: LinkMeter::default() };
        Self { client: Arc::new(client), cached_sizes: Mutex::default() }
    }

    /// Returns the runs that this worker holds.
    pub fn runs(&self) -> &Arc<RunStore> {
        &self.client.local_runs
    }

    pub fn link_meter(&self) -> &LinkMeter {
        &self.client.link_meter
    }

    /// Forgets a job, and removes its runs. This may block on the disk.
    pub fn drop_job(&self, job: JobId) {
        self.cached_sizes.lock().take_if(|sizes| sizes.job() == job);
        self.runs().remove(job, |_| true);
    }

    /// Returns the sizes of `buckets` in a task's sources. It fails if the sources overlap, cover anything but what
    /// the task says, or hold more than the task's limit. It does not wait for a few sources that are being recomputed. Their
    /// sizes are estimated from the others', and the fetcher checks the coverage.
    ///
    /// In a small cluster, a worker's next task reads nearby buckets of the same runs, and on a real network a request costs
    /// as much as a hundred kilobytes. So the buckets up to `ahead` are requested too, and cached. An `early` fetcher has
    /// the sizes already.
    /// The sources' sizes of single buckets are kept only if they fit in `memory` bytes.
    pub fn map_output_stats(
        &self,
        task: &TaskDescription,
        buckets: Range<u32>,
        ahead: u32,
        memory: usize,
        attempt: &AttemptHandle,
        early: Option<&EarlyFetcher>,
    ) -> Result<MapOutputStats, TaskError> {
        let max_ahead = (MAX_SIZES_AHEAD / task.sources.len().max(1)) as u32;
        let end = ahead.min(buckets.end.saturating_add(max_ahead)).max(buckets.end);
        let fits = task.sources.len() * (buckets.start..end).len() * size_of::<u64>() <= memory;
        let answers = Arc::new(Mutex::new(match fits {
            true => SizeAnswers::detailed(buckets.start..end),
            false => SizeAnswers::totals_only(buckets.clone()),
        }));
        loop {
            let moves = attempt.redirects.since(0);
            let reader = self.reader(task, attempt, moves.len());
            let sources = apply_redirects(&task.sources, &moves)?;
            let awaited = attempt.redirects.awaited(moves.len());
            let (sources, lost) = leave_out(sources, &awaited);
            if sources.iter().any(|source| awaited.contains(&source.holder)) {
                reader.report_stall();
            }
            let cached = self.cached_sizes.lock().clone();
            let mut known = early.map(|early| early.sizes.clone()).into_iter().chain(cached);
            let mut sizes = known.find(|sizes| sizes.include(reader.target, &sources, &buckets));
            if sizes.is_none() {
                sizes = reader.request_sizes(sources, &answers)?.map(Arc::new);
                if fits && end > buckets.end {
                    self.cached_sizes.lock().clone_from(&sizes);
                }
            }
            if let Some(sizes) = sizes {
                if lost.is_empty() {
                    reader.target.check(sizes.coverage(), &task.coverage)?;
                }
                sizes.check_limit(&buckets, task.max_input_bytes, ByteCount(0))?;
                return Ok(MapOutputStats::new(sizes, lost, moves.len(), buckets));
            }
        }
    }

    /// Starts fetching `spans` into `memory`. The task must then read them in that order. Unless `stats` has their
    /// sizes, each source is asked for each span, and a large span takes a second round trip.
    pub fn fetch_spans(
        &self,
        task: &TaskDescription,
        stats: &MapOutputStats,
        spans: Vec<Range<u32>>,
        memory: SharedSlice,
        attempt: &AttemptHandle,
    ) -> ShuffleFetcher {
        let reader = self.reader(task, attempt, stats.redirects_seen);
        ShuffleFetcher::with_known_sizes(reader, task, stats, spans, memory)
    }

    /// Starts fetching `buckets` as one span, usually with one request to each source.
    pub fn fetch_all(
        &self,
        task: &TaskDescription,
        buckets: Range<u32>,
        memory: SharedSlice,
        attempt: &AttemptHandle,
    ) -> ShuffleFetcher {
        ShuffleFetcher::with_estimated_sizes(self.reader(task, attempt, 0), task, buckets, memory)
    }

    /// Copies another worker's run to a file at `path`, and serves it from then on. Returns its
    /// [`StoredRun::output`](crate::StoredRun::output).
    pub async fn copy_run(
        &self,
        job: JobId,
        run: AttemptId,
        holder: WorkerId,
        path: PathBuf,
        memory: RunMemory,
    ) -> Result<Box<[u8]>, TaskError> {
        let copy = self.client.copy(job, run, holder, path, memory).await?;
        let output = copy.output.clone();
        self.runs().insert(job, run, copy);
        Ok(output)
    }

    /// Loads this worker's link for a probe, and blocks for at most `duration`.
    pub fn saturate_link(&self, probe: &ResourceProbe, duration: Duration) {
        self.client.runtime.block_on(probe::saturate_link(&self.client.dialer, probe, duration));
    }

    /// Blocks the calling thread until `work` ends or the task is cancelled.
    pub fn block_on<T>(
        &self,
        work: impl Future<Output = T>,
        cancel: &CancellationToken,
    ) -> Result<T, TaskError> {
        self.client.block_on(work, cancel)
    }

    fn reader(
        &self,
        task: &TaskDescription,
        attempt: &AttemptHandle,
        redirects_seen: usize,
    ) -> AttemptReader {
        AttemptReader {
            client: self.client.clone(),
            attempt: attempt.clone(),
            target: FetchTarget::new(task),
            redirects_seen,
            is_ahead: false,
        }
    }
}

/// Separates the sources on these holders from the others, unless they have too many of the runs.
fn leave_out(sources: SourceList, holders: &[WorkerId]) -> (SourceList, Vec<RunSource>) {
    if holders.is_empty() {
        return (sources, Vec::new());
    }
    let (lost, kept): (Vec<_>, Vec<_>) = sources.iter().cloned().partition(|it| holders.contains(&it.holder));
    match count_runs(&lost) * Redirect::RUNS_PER_AWAITED_RUN <= count_runs(sources.iter()) {
        true => (SourceList::new(kept.into(), 0), lost),
        false => (sources, Vec::new()),
    }
}
