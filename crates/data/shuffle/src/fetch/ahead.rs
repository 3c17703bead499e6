//! Fetching across the end of a task.
//!
//! A reduce task computes for a while after its last transfer. The tasks of a stage start together and take about as long, so
//! a worker's slots would all leave the link idle at once. So the buffers that a task no longer needs receive the first
//! transfers of the task that is queued behind it. That takes no more memory.
//!
//! This only predicts what the next task will request. That task checks its sources itself, and keeps the transfers only if
//! its sources and spans are as predicted. It repeats those that have failed, so errors take their usual path.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_run::coalesce_buckets;
use tidewater_types::{HashRanges, TaskDescription, TaskError};
use tokio::task::JoinSet;

use super::ShuffleFetcher;
use super::buffers::BufferPool;
use crate::reader::{AttemptHandle, AttemptReader};
use crate::stats::{MapOutputStats, SizeAnswers, SourceSizes};
use crate::target::FetchTarget;

pub(super) struct Lookahead {
    /// The running task's sizes, which may include the next task's buckets.
    own_sizes: Arc<SourceSizes>,
    buckets_per_range: u32,
    max_span_bytes: u64,
    state: State,
}

enum State {
    AwaitsSuccessor,
    AwaitsSizes(Successor, JoinSet<Result<SourceSizes, TaskError>>),
    AwaitsBuffers(Successor, Arc<SourceSizes>),
    Fetching(EarlyFetcher),
    GivenUp,
}

struct Successor {
    task: Arc<TaskDescription>,
    reader: AttemptReader,
    buckets: Range<u32>,
}

/// The fetcher of a task that has not started. It writes to its predecessor's memory until it is dropped.
pub struct EarlyFetcher {
    task: Arc<TaskDescription>,
    pub(crate) sizes: Arc<SourceSizes>,
    fetcher: Box<ShuffleFetcher>,
}

impl ShuffleFetcher {
    /// Goes on to the input of the attempt's successor, which is expected to cut its spans at `max_span_bytes`.
    pub fn look_ahead(&mut self, stats: &MapOutputStats, max_span_bytes: u64) {
        let HashRanges { start, end } = self.reader.target.ranges;
        // If this task's table of sizes did not fit in memory, neither will the next one's.
        self.lookahead = stats.sizes.has_sizes_of(&stats.buckets).then(|| Lookahead {
            own_sizes: stats.sizes.clone(),
            buckets_per_range: stats.buckets.len() as u32 / end.saturating_sub(start).max(1),
            max_span_bytes,
            state: State::AwaitsSuccessor,
        });
        self.request_more();
    }

    pub fn is_fetching_ahead(&self) -> bool {
        matches!(self.lookahead, Some(Lookahead { state: State::Fetching(_), .. }))
    }

    pub fn into_successor(self) -> Option<EarlyFetcher> {
        let State::Fetching(early) = self.lookahead?.state else { return None };
        Some(early)
    }
}

impl Lookahead {
    /// Takes every step that needs no waiting. There are `spare_buffers` once the running task has requested everything.
    pub fn advance(&mut self, own: &AttemptReader, spare_buffers: Option<&BufferPool>) {
        let mut state = std::mem::replace(&mut self.state, State::GivenUp);
        if let State::AwaitsSuccessor = state
            && let Some(task) = own.attempt.successor.lock().clone()
        {
            state = self.predict(own, task).map_or(State::GivenUp, |next| self.request_sizes(next));
        }
        if let State::AwaitsSizes(next, mut request) = state {
            state = match request.try_join_next() {
                None => State::AwaitsSizes(next, request),
                Some(Ok(Ok(sizes))) => State::AwaitsBuffers(next, sizes.into()),
                Some(_) => State::GivenUp,
            };
        }
        self.state = match (state, spare_buffers) {
            (State::AwaitsBuffers(next, sizes), Some(pool)) => State::Fetching(self.start(next, sizes, pool)),
            (State::Fetching(mut early), _) => {
                early.fetcher.request_more();
                State::Fetching(early)
            }
            (state, _) => state,
        };
    }

    fn predict(&self, own: &AttemptReader, task: Arc<TaskDescription>) -> Option<Successor> {
        let target = FetchTarget::new(&task);
        let first_bucket = |range: u32| range.checked_mul(self.buckets_per_range);
        let buckets = first_bucket(task.ranges.start)?..first_bucket(task.ranges.end)?;
        let is_alike = task.fragment.is_none() && target.tag == own.target.tag && !buckets.is_empty();
        let reader = AttemptReader {
            client: own.client.clone(),
            attempt: AttemptHandle::default(),
            target,
            redirects_seen: 0,
            is_ahead: true,
        };
        is_alike.then_some(Successor { task, reader, buckets })
    }

    fn request_sizes(&self, next: Successor) -> State {
        let (reader, sources) = (next.reader.clone(), next.task.sources.clone());
        if self.own_sizes.include(reader.target, &sources, &next.buckets) {
            return State::AwaitsBuffers(next, self.own_sizes.clone());
        }
        let answers = Arc::new(Mutex::new(SizeAnswers::detailed(next.buckets.clone())));
        let sizes = async move {
            reader.clone().describe_all(sources.clone(), answers.clone()).await?;
            answers.lock().take(reader.target, sources)
        };
        let mut request = JoinSet::new();
        request.spawn_on(sizes, &next.reader.client.runtime);
        State::AwaitsSizes(next, request)
    }

    fn start(&self, next: Successor, sizes: Arc<SourceSizes>, pool: &BufferPool) -> EarlyFetcher {
        let Successor { task, reader, buckets } = next;
        let stats = MapOutputStats::new(sizes.clone(), Vec::new(), 0, buckets.clone());
        let spans = coalesce_buckets(buckets.start, &stats.packed_sizes, self.max_span_bytes);
        let fetcher = ShuffleFetcher::with_pool(reader, &task, &stats, spans, pool.clone()).into();
        EarlyFetcher { task, sizes, fetcher }
    }
}

impl EarlyFetcher {
    pub fn is_for(&self, task: &TaskDescription) -> bool {
        (self.task.job, self.task.attempt) == (task.job, task.attempt)
    }

    /// Hands the fetcher to its attempt, if that wants these very transfers. The attempt has checked the coverage of `stats`.
    pub fn resume(
        self,
        stats: &MapOutputStats,
        spans: &[Range<u32>],
        memory_bytes: usize,
        attempt: &AttemptHandle,
    ) -> Option<ShuffleFetcher> {
        let mut fetcher = *self.fetcher;
        let is_as_predicted = stats.redirects_seen == 0
            && Arc::ptr_eq(&stats.sizes, &self.sizes)
            && (spans, memory_bytes) == (&fetcher.spans[..], fetcher.window.pool.bytes);
        fetcher.reader = AttemptReader { attempt: attempt.clone(), is_ahead: false, ..fetcher.reader };
        is_as_predicted.then_some(fetcher)
    }
}
