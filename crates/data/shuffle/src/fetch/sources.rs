//! The sources that one task reads, as they stand after the redirects that it has followed.

use std::ops::{Index, Range};
use std::sync::Arc;

use tidewater_types::{Coverage, RunRedirect, RunSource, SourceList, TaskDescription, TaskError};

use crate::redirect::apply_redirects;
use crate::stats::SourceSizes;
use crate::target::FetchTarget;

/// The runs that one worker holds for a task, and what is known about them so far.
pub struct SourceState {
    pub source: RunSource,
    /// The size of each of the task's spans.
    pub span_bytes: Option<Vec<u64>>,
    /// The coverage that the runs themselves report.
    coverage: Option<Arc<Coverage>>,
    /// Whether all of its bytes for the current span have been delivered.
    pub is_read: bool,
}

impl SourceState {
    fn new(source: &RunSource) -> Self {
        Self { source: source.clone(), span_bytes: None, coverage: None, is_read: false }
    }

    /// Returns the sources that take its place, if any of its runs has moved.
    pub fn replacements(&self, moves: &[Arc<[RunRedirect]>]) -> Option<Vec<Self>> {
        let own = SourceList::new([self.source.clone()].into(), 0);
        let moved = apply_redirects(&own, moves);
        let replace = |source| Self { is_read: self.is_read, ..Self::new(source) };
        (moved != own).then(|| moved.iter().map(replace).collect())
    }
}

/// All of a task's sources. Their positions change only in [`SourceSet::redirect`].
pub struct SourceSet {
    sources: Vec<SourceState>,
    /// What the sources must cover together, and whether that has been checked since they last changed.
    coverage: Coverage,
    is_checked: bool,
}

impl SourceSet {
    /// Creates a set about which nothing is known yet.
    pub fn new(task: &TaskDescription) -> Self {
        let sources = task.sources.iter().map(SourceState::new).collect();
        Self { sources, coverage: task.coverage.clone(), is_checked: false }
    }

    /// Creates a set from sizes whose coverage has already been checked against the task's.
    pub fn with_sizes(sizes: &SourceSizes, spans: &[Range<u32>]) -> Self {
        let sources = sizes.by_source(spans).map(|(source, coverage, span_bytes)| SourceState {
            span_bytes: Some(span_bytes),
            coverage: Some(coverage),
            ..SourceState::new(source)
        });
        Self { sources: sources.collect(), coverage: sizes.coverage().clone(), is_checked: true }
    }

    pub fn iter(&self) -> impl Iterator<Item = &SourceState> {
        self.sources.iter()
    }

    /// Lists the sources whose sizes are unknown.
    pub fn without_sizes(&self) -> SourceList {
        let unknown = self.iter().filter(|state| state.span_bytes.is_none());
        SourceList::new(unknown.map(|state| state.source.clone()).collect(), 0)
    }

    /// Records the responses of the sources that [`SourceSet::without_sizes`] listed.
    pub fn set_sizes(&mut self, sizes: &SourceSizes, spans: &[Range<u32>]) {
        let unknown = self.sources.iter_mut().filter(|state| state.span_bytes.is_none());
        for (state, (_, coverage, span_bytes)) in unknown.zip(sizes.by_source(spans)) {
            state.span_bytes = Some(span_bytes);
            state.coverage = Some(coverage);
        }
    }

    pub fn set_coverage(&mut self, source: usize, coverage: Coverage) {
        self.sources[source].coverage = Some(Arc::new(coverage));
    }

    pub fn mark_read(&mut self, source: usize) {
        self.sources[source].is_read = true;
    }

    /// Checks that the sources cover exactly what the task must count, and marks them unread for the next span.
    pub fn finish_span(&mut self, target: FetchTarget) -> Result<(), TaskError> {
        if !self.is_checked {
            let found = target.join(self.iter().filter_map(|state| state.coverage.as_deref()))?;
            target.check(&found, &self.coverage)?;
            self.is_checked = true;
        }
        self.sources.iter_mut().for_each(|state| state.is_read = false);
        Ok(())
    }

    /// Returns the sources' coverage, unless they have changed since it was last checked.
    pub fn checked_coverage(&self) -> Option<&Coverage> {
        self.is_checked.then_some(&self.coverage)
    }

    /// Replaces the sources whose runs have moved. In the last span, one that has been read is no longer needed,
    /// and stays as it is.
    pub fn redirect(&mut self, moves: &[Arc<[RunRedirect]>], is_last_span: bool) {
        for state in std::mem::take(&mut self.sources) {
            match state.replacements(moves).filter(|_| !(state.is_read && is_last_span)) {
                Some(replacements) => self.sources.extend(replacements),
                None => self.sources.push(state),
            }
        }
        self.is_checked = false;
    }
}

impl Index<usize> for SourceSet {
    type Output = SourceState;

    fn index(&self, source: usize) -> &SourceState {
        &self.sources[source]
    }
}
