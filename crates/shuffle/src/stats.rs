//! Asking a task's sources what they hold for it, and checking that this is what it should count.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use tidewater_machine::Cancel;
use tidewater_model::{Coverage, JobId, Ranges, Task, TaskError, WorkerId};
use tidewater_net::Service;
use tokio::task::JoinSet;

use crate::protocol::{Description, Lost, MAX_MESSAGE_BYTES, Request, Selection};
use crate::sources::{Sources, check_coverage, join_coverage};
use crate::{MAX_REQUESTS_IN_FLIGHT, Shuffle, with_disk_timeout};

/// The most bucket sizes, over all sources, that are requested ahead of the task that needs them.
const MAX_SIZES_AHEAD: usize = 32 << 10;

/// What a task's sources hold of its buckets.
pub struct MapOutputStats {
    sizes: Arc<SourceSizes>,
    pub buckets: Range<u32>,
    /// About what each bucket's rows take, over all sources, when they are packed and not compressed.
    pub packed_sizes: Vec<u64>,
    pub estimated_rows: u64,
}

/// What some sources said about some buckets. Runs never change, so it stays true.
pub(crate) struct SourceSizes {
    sources: Sources,
    buckets: Range<u32>,
    covers: Coverage,
    /// For each source, without its coverage.
    descriptions: Vec<Description>,
}

impl Shuffle {
    /// Refuses sources that overlap, or that cover anything but what the task says.
    ///
    /// A worker's next task usually reads the next buckets of the same runs, and on a real network a
    /// request costs as much as a hundred kilobytes. So the buckets up to `ahead` are requested too.
    pub fn map_output_stats(
        &self,
        task: &Task,
        buckets: Range<u32>,
        ahead: u32,
        cancel: &Cancel,
    ) -> Result<MapOutputStats, TaskError> {
        let sources = Sources::of(task);
        let cached = self.cached_sizes.lock().clone().filter(|sizes| sizes.include(&sources, &buckets));
        let sizes = match cached {
            Some(sizes) => sizes,
            None => {
                let max_ahead = (MAX_SIZES_AHEAD / sources.len().max(1)) as u32;
                let end = ahead.min(buckets.end.saturating_add(max_ahead)).max(buckets.end);
                let sizes = Arc::new(self.ask_sources(sources, task.ranges, buckets.start..end, cancel)?);
                if end > buckets.end {
                    *self.cached_sizes.lock() = Some(sizes.clone());
                }
                sizes
            }
        };
        check_coverage(task.ranges, &sizes.covers, &task.covers)?;
        let mut packed_sizes = vec![0; buckets.len()];
        let mut rows = 0.0;
        for (source, description) in sizes.descriptions.iter().enumerate() {
            let described = description.sizes.iter().map(|&size| size as f64).sum::<f64>().max(1.0);
            for (total, &size) in packed_sizes.iter_mut().zip(sizes.of_source(source, &buckets)) {
                *total += (size as f64 / described * description.packed_bytes as f64).ceil() as u64;
                rows += size as f64 / described * description.rows as f64;
            }
        }
        Ok(MapOutputStats { sizes, buckets, packed_sizes, estimated_rows: rows.ceil() as u64 })
    }

    fn ask_sources(
        &self,
        sources: Sources,
        ranges: Ranges,
        buckets: Range<u32>,
        cancel: &Cancel,
    ) -> Result<SourceSizes, TaskError> {
        let requests = futures::stream::iter(0..sources.len()).map({
            let shuffle = self.clone();
            let sources = sources.clone();
            let buckets = buckets.clone();
            move |source| {
                shuffle
                    .clone()
                    .describe(sources.get(source).holder, sources.selection(source, buckets.clone()))
            }
        });
        // The set aborts the requests if the task is cancelled.
        let mut asking = JoinSet::new();
        asking.spawn_on(requests.buffered(MAX_REQUESTS_IN_FLIGHT).try_collect::<Vec<_>>(), &self.runtime);
        let answered = self.block_on(asking.join_next(), cancel)?.and_then(Result::ok);
        let mut descriptions = answered.ok_or(TaskError::Cancelled)??;
        let covers = join_coverage(ranges, descriptions.iter().flat_map(|description| &description.covers))?;
        for description in &mut descriptions {
            description.covers = Vec::new();
            description.sizes.resize(buckets.len(), 0);
        }
        Ok(SourceSizes { sources, buckets, covers, descriptions })
    }

    async fn describe(self, holder: WorkerId, selection: Selection) -> Result<Description, TaskError> {
        let answer = if holder == self.dialer.me() {
            with_disk_timeout(self.runs.describe(selection)).await?
        } else {
            let mut connection =
                self.dialer.call(holder, Service::Shuffle, &Request::Describe(selection)).await?;
            let answer = connection.receive_message(MAX_MESSAGE_BYTES).await?;
            self.dialer.release(connection);
            answer
        };
        answer.map_err(|lost: Lost| lost.on(holder))
    }
}

impl SourceSizes {
    pub fn job(&self) -> JobId {
        self.sources.job
    }

    fn include(&self, sources: &Sources, buckets: &Range<u32>) -> bool {
        self.sources == *sources && self.buckets.start <= buckets.start && buckets.end <= self.buckets.end
    }

    fn of_source(&self, source: usize, span: &Range<u32>) -> &[u64] {
        &self.descriptions[source].sizes[(span.start - self.buckets.start) as usize..][..span.len()]
    }
}

impl MapOutputStats {
    pub(crate) fn covers(&self) -> &Coverage {
        &self.sizes.covers
    }

    pub(crate) fn sources(&self) -> &Sources {
        &self.sizes.sources
    }

    /// Exactly what a source will send of a span.
    pub(crate) fn bytes_from(&self, source: usize, span: &Range<u32>) -> u64 {
        self.sizes.of_source(source, span).iter().sum()
    }
}
