//! The sizes and the coverage of what a task's sources hold for it.
//!
//! The size of every bucket in every source saves a round trip for each transfer, but that table grows with the cluster. If it
//! would be too large, each answer is reduced to totals as it arrives.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tidewater_types::{AttemptId, ByteCount, Coverage, JobId, RunSource, SourceList, TaskError, WorkerId};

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
    /// If this is present, each response has only one size, which is that of all the buckets.
    totals: Option<BucketTotals>,
}

/// Estimates for some buckets, summed over sources.
#[derive(Clone)]
struct BucketTotals {
    packed_sizes: Vec<u64>,
    rows: f64,
}

impl BucketTotals {
    fn new(buckets: usize) -> Self {
        Self { packed_sizes: vec![0; buckets], rows: 0.0 }
    }

    /// `sizes` are the part of the response that is about these buckets.
    fn add(&mut self, response: &SelectionStats, sizes: &[u64]) {
        let described = response.sizes.iter().map(|&size| size as f64).sum::<f64>().max(1.0);
        for (total, &size) in self.packed_sizes.iter_mut().zip(sizes) {
            let share = size as f64 / described;
            *total = total.saturating_add((share * response.packed_bytes as f64).ceil() as u64);
            self.rows += share * response.rows as f64;
        }
    }
}

/// The sizes that sources have given so far for one span of buckets. They outlast a redirect, because a task could otherwise
/// start only if all its sources answered between two losses.
pub(crate) struct SizeAnswers {
    buckets: Range<u32>,
    by_source: BTreeMap<SourceKey, (RunSource, SelectionStats)>,
    /// A source that is replaced after it has answered counts twice here, which only makes the task more cautious.
    totals: Option<BucketTotals>,
}

/// A source's holder and its first run. No run is in two sources of one list.
type SourceKey = (WorkerId, Option<AttemptId>);

fn key_of(source: &RunSource) -> SourceKey {
    (source.holder, source.runs.iter().next())
}

fn sum(sizes: &[u64]) -> u64 {
    sizes.iter().copied().fold(0, u64::saturating_add)
}

impl SizeAnswers {
    /// Keeps the size of every bucket in every source.
    pub fn detailed(buckets: Range<u32>) -> Self {
        Self { buckets, by_source: BTreeMap::new(), totals: None }
    }

    /// Keeps only each bucket's total and each source's.
    pub fn totals_only(buckets: Range<u32>) -> Self {
        Self { totals: Some(BucketTotals::new(buckets.len())), ..Self::detailed(buckets) }
    }

    pub fn buckets(&self) -> Range<u32> {
        self.buckets.clone()
    }

    pub fn has(&self, source: &RunSource) -> bool {
        self.by_source.get(&key_of(source)).is_some_and(|(asked, _)| asked == source)
    }

    pub fn insert(&mut self, source: RunSource, mut response: SelectionStats) {
        response.sizes.resize(self.buckets.len(), 0);
        if let Some(totals) = &mut self.totals {
            totals.add(&response, &response.sizes);
            response.sizes = vec![sum(&response.sizes)];
        }
        self.by_source.insert(key_of(&source), (source, response));
    }

    /// Takes the answers of `sources`, which must all have answered. It fails if any two runs overlap.
    pub fn take(&mut self, target: FetchTarget, sources: SourceList) -> Result<SourceSizes, TaskError> {
        let mut responses = Vec::new();
        for source in sources.iter() {
            let answer = self.by_source.remove(&key_of(source));
            let (_, mut response) = answer.ok_or_else(|| target.overlap("a run is listed twice"))?;
            let coverage = target.join(&std::mem::take(&mut response.coverage))?;
            responses.push((response, Arc::new(coverage)));
        }
        let coverage = target.join(responses.iter().map(|(_, coverage)| &**coverage))?;
        Ok(SourceSizes {
            target,
            sources,
            buckets: self.buckets(),
            coverage,
            responses,
            totals: self.totals.take(),
        })
    }
}

impl SourceSizes {
    /// Returns what all the sources cover together.
    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    /// Returns each source with its coverage, and with exactly how many bytes it will send of each span if that is known.
    pub fn by_source(
        &self,
        spans: &[Range<u32>],
    ) -> impl Iterator<Item = (&RunSource, Arc<Coverage>, Option<Vec<u64>>)> {
        let is_known = spans.iter().all(|span| self.has_sizes_of(span));
        self.sources.iter().enumerate().map(move |(position, source)| {
            let sizes =
                is_known.then(|| spans.iter().map(|span| sum(self.of_source(position, span))).collect());
            (source, self.responses[position].1.clone(), sizes)
        })
    }

    pub fn job(&self) -> JobId {
        self.target.job
    }

    /// Returns whether these sizes answer a request for `buckets` from `sources`.
    pub fn include(&self, target: FetchTarget, sources: &SourceList, buckets: &Range<u32>) -> bool {
        (self.target.job, self.target.tag, &self.sources) == (target.job, target.tag, sources)
            && self.has_sizes_of(buckets)
    }

    pub fn has_sizes_of(&self, span: &Range<u32>) -> bool {
        self.totals.is_none() && self.buckets.start <= span.start && span.end <= self.buckets.end
    }

    /// Returns sizes that add up to what a source holds of `span`, which must be all the buckets if only totals were kept.
    fn of_source(&self, source: usize, span: &Range<u32>) -> &[u64] {
        let sizes = &self.responses[source].0.sizes;
        if *span == self.buckets {
            sizes
        } else {
            &sizes[(span.start - self.buckets.start) as usize..][..span.len()]
        }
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
            Some(limit) if total > limit => {
                Err(TaskError::InputTooLarge { bytes_by_holder, received, guide: Default::default() })
            }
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
        let totals = sizes.totals.clone().unwrap_or_else(|| {
            let mut totals = BucketTotals::new(buckets.len());
            for (source, (response, _)) in sizes.responses.iter().enumerate() {
                totals.add(response, sizes.of_source(source, &buckets));
            }
            totals
        });
        let scaled = |amount: f64| (amount * scale).ceil() as u64;
        let packed_sizes = totals.packed_sizes.into_iter().map(|size| scaled(size as f64)).collect();
        Self { sizes, lost, redirects_seen, buckets, packed_sizes, estimated_rows: scaled(totals.rows) }
    }
}
