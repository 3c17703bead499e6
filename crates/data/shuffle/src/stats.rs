//! The sizes and the coverage of what a task's sources hold for it.

use std::ops::Range;
use std::sync::Arc;

use tidewater_types::{ByteCount, Coverage, JobId, RunSource, SourceList, TaskError, WorkerId};

use crate::protocol::SelectionStats;
use crate::target::FetchTarget;

/// What a task's sources hold of its buckets.
pub struct MapOutputStats {
    pub(crate) sizes: Arc<SourceSizes>,
    /// The sources that are being recomputed, and have not been asked.
    pub(crate) lost: Vec<RunSource>,
    /// How many of the attempt's redirects its sources reflect.
    pub(crate) redirects_seen: usize,
    pub buckets: Range<u32>,
    /// An estimate of the memory that each bucket's rows take, over all sources, when they are packed but not compressed.
    pub packed_sizes: Vec<u64>,
    pub estimated_rows: u64,
}

/// What some sources reported about some buckets. Runs never change, so it can be cached.
pub(crate) struct SourceSizes {
    target: FetchTarget,
    sources: SourceList,
    buckets: Range<u32>,
    coverage: Coverage,
    /// Each source's response, and the joined coverage of its runs.
    responses: Vec<(SelectionStats, Arc<Coverage>)>,
}

impl SourceSizes {
    /// Takes one response for each source, and fails if any two runs overlap.
    pub fn new(
        target: FetchTarget,
        sources: SourceList,
        buckets: Range<u32>,
        responses: Vec<SelectionStats>,
    ) -> Result<Self, TaskError> {
        let mut joined = Vec::new();
        for mut response in responses {
            let coverage = target.join(&std::mem::take(&mut response.coverage))?;
            response.sizes.resize(buckets.len(), 0);
            joined.push((response, Arc::new(coverage)));
        }
        let coverage = target.join(joined.iter().map(|(_, coverage)| &**coverage))?;
        Ok(Self { target, sources, buckets, coverage, responses: joined })
    }

    /// Returns what all the sources cover together.
    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    /// Returns each source with its coverage, and with exactly how many bytes it will send of each span.
    pub fn by_source(
        &self,
        spans: &[Range<u32>],
    ) -> impl Iterator<Item = (&RunSource, Arc<Coverage>, Vec<u64>)> {
        self.sources.iter().enumerate().map(move |(position, source)| {
            let total = |span| self.of_source(position, span).iter().copied().fold(0, u64::saturating_add);
            (source, self.responses[position].1.clone(), spans.iter().map(total).collect())
        })
    }

    pub fn job(&self) -> JobId {
        self.target.job
    }

    /// Returns whether these sizes answer a request for `buckets` from `sources`.
    pub fn include(&self, target: FetchTarget, sources: &SourceList, buckets: &Range<u32>) -> bool {
        (self.target.job, self.target.tag, &self.sources) == (target.job, target.tag, sources)
            && self.buckets.start <= buckets.start
            && buckets.end <= self.buckets.end
    }

    fn of_source(&self, source: usize, span: &Range<u32>) -> &[u64] {
        &self.responses[source].0.sizes[(span.start - self.buckets.start) as usize..][..span.len()]
    }

    /// Fails with `InputTooLarge` if the sources hold more than `limit` of these buckets.
    pub fn check_limit(
        &self,
        buckets: &Range<u32>,
        limit: Option<ByteCount>,
        received: ByteCount,
    ) -> Result<(), TaskError> {
        let bytes_by_holder = self.sources.iter().enumerate().map(|(position, source)| {
            (source.holder, self.of_source(position, buckets).iter().copied().map(ByteCount).sum())
        });
        let bytes_by_holder: Vec<(WorkerId, ByteCount)> = bytes_by_holder.collect();
        let total: ByteCount = bytes_by_holder.iter().map(|&(_, bytes)| bytes).sum();
        match limit {
            Some(limit) if total > limit => Err(TaskError::InputTooLarge { bytes_by_holder, received }),
            _ => Ok(()),
        }
    }
}

pub(crate) fn count_runs<'a>(sources: impl IntoIterator<Item = &'a RunSource>) -> usize {
    sources.into_iter().map(|source| source.runs.len()).sum()
}

impl MapOutputStats {
    /// Whether some sources have not given their sizes, so that a bucket may be far larger than it seems.
    pub fn is_extrapolated(&self) -> bool {
        !self.lost.is_empty()
    }

    pub(crate) fn new(
        sizes: Arc<SourceSizes>,
        lost: Vec<RunSource>,
        redirects_seen: usize,
        buckets: Range<u32>,
    ) -> Self {
        let scale = 1.0 + count_runs(&lost) as f64 / count_runs(sizes.sources.iter()).max(1) as f64;
        let mut packed_sizes = vec![0; buckets.len()];
        let mut rows = 0.0;
        for (source, (response, _)) in sizes.responses.iter().enumerate() {
            let described = response.sizes.iter().map(|&size| size as f64).sum::<f64>().max(1.0);
            for (total, &size) in packed_sizes.iter_mut().zip(sizes.of_source(source, &buckets)) {
                let packed = (size as f64 / described * response.packed_bytes as f64 * scale).ceil() as u64;
                *total = packed.saturating_add(*total);
                rows += size as f64 / described * response.rows as f64 * scale;
            }
        }
        Self { sizes, lost, redirects_seen, buckets, packed_sizes, estimated_rows: rows.ceil() as u64 }
    }
}
