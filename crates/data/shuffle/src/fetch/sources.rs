//! The sources that one task reads, as they stand after the redirects that it has followed.

use std::collections::BTreeSet;
use std::ops::{Index, Range};
use std::sync::Arc;

use tidewater_types::{Coverage, Redirect, RunRedirect, RunSource, SourceList, TaskDescription, TaskError};

use crate::stats::MapOutputStats;
use crate::target::FetchTarget;

/// The runs that one worker holds for a task, and what is known about them so far.
pub struct SourceState {
    pub source: RunSource,
    /// The size of each of the task's spans. Without it, the first request for each span asks for its size.
    pub span_bytes: Option<Vec<u64>>,
    /// The coverage that the runs themselves report.
    coverage: Option<Arc<Coverage>>,
    /// Whether all of its bytes for the current span have been delivered.
    pub is_read: bool,
    /// Whether those came from the source that it replaces.
    is_read_elsewhere: bool,
    status: SourceStatus,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SourceStatus {
    InUse,
    /// The task ends without its rows, unless it is replaced first.
    Skipped,
    Replaced,
}

impl SourceState {
    fn new(source: &RunSource) -> Self {
        Self {
            source: source.clone(),
            span_bytes: None,
            coverage: None,
            is_read: false,
            is_read_elsewhere: false,
            status: SourceStatus::InUse,
        }
    }

    pub fn is_in_use(&self) -> bool {
        self.status == SourceStatus::InUse
    }

    /// Returns the sources that take its place, if any of its runs has moved or it has been skipped.
    fn replacements(&self, moves: &[RunRedirect]) -> Option<Vec<Self>> {
        let own = SourceList::new([self.source.clone()].into(), 0);
        let moved = own.redirected(moves);
        (moved != own || !self.is_in_use()).then(|| moved.iter().map(|it| self.replaced_by(it)).collect())
    }

    fn replaced_by(&self, source: &RunSource) -> Self {
        Self { is_read: self.is_read, is_read_elsewhere: self.is_read, ..Self::new(source) }
    }

    /// Whether the task's rows of the current span come from it.
    fn supplies_span(&self) -> bool {
        !self.is_read_elsewhere && (self.is_in_use() || self.is_read)
    }
}

/// All the sources that a task has had. Their positions never change.
pub struct SourceSet {
    sources: Vec<SourceState>,
    /// What the sources must cover together, and whether that has been checked since they last changed.
    coverage: Coverage,
    is_checked: bool,
    /// The sources from this position on have not been queued for the current span.
    first_new: Option<usize>,
}

impl SourceSet {
    /// Creates a set about which nothing is known yet.
    pub fn new(task: &TaskDescription) -> Self {
        let sources = task.sources.iter().map(SourceState::new).collect();
        Self { sources, coverage: task.coverage.clone(), is_checked: false, first_new: None }
    }

    /// Unless they are extrapolated, the coverage of `stats` has already been checked against the task's.
    pub fn with_sizes(task: &TaskDescription, stats: &MapOutputStats, spans: &[Range<u32>]) -> Self {
        let sources = stats.sizes.by_source(spans).map(|(source, coverage, span_bytes)| SourceState {
            span_bytes,
            coverage: Some(coverage),
            ..SourceState::new(source)
        });
        Self {
            sources: sources.chain(stats.lost.iter().map(SourceState::new)).collect(),
            coverage: task.coverage.clone(),
            is_checked: !stats.is_extrapolated(),
            first_new: None,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &SourceState> {
        self.sources.iter()
    }

    /// Lists the sources whose sizes are unknown.
    pub fn without_sizes(&self) -> SourceList {
        let unknown = self.iter().filter(|state| state.is_in_use() && state.span_bytes.is_none());
        SourceList::new(unknown.map(|state| state.source.clone()).collect(), 0)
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
            let read = self.iter().filter(|state| state.supplies_span());
            let found = target.join(read.filter_map(|state| state.coverage.as_deref()))?;
            if self.iter().any(|state| state.status == SourceStatus::Skipped) {
                // The leader checks that this is made of whole inputs of the task, and has the others merged separately.
                self.coverage = found;
            } else {
                target.check(&found, &self.coverage)?;
            }
            self.is_checked = !self.sources.iter().any(|state| state.is_read_elsewhere);
        }
        self.sources.iter_mut().for_each(|state| (state.is_read, state.is_read_elsewhere) = (false, false));
        Ok(())
    }

    /// Returns the sources' coverage, unless they have changed since it was last checked.
    pub fn checked_coverage(&self) -> Option<&Coverage> {
        self.is_checked.then_some(&self.coverage)
    }

    /// Follows a redirect, and returns the positions of the sources that it gives up. In the last span, one that has been
    /// read is no longer needed, and stays as it is.
    pub fn redirect(
        &mut self,
        redirect: &Redirect,
        is_last_span: bool,
        partly_read: Option<usize>,
    ) -> BTreeSet<usize> {
        let moved = match redirect {
            Redirect::Moved(moves) => moves.iter().map(|it| it.old).collect(),
            _ => BTreeSet::new(),
        };
        let mut given_up = BTreeSet::new();
        let mut added = Vec::new();
        for (position, state) in self.sources.iter_mut().enumerate() {
            state.status = match redirect {
                _ if state.status == SourceStatus::Replaced || (state.is_read && is_last_span) => continue,
                Redirect::Skip(holders) if holders.contains(&state.source.holder) => SourceStatus::Skipped,
                // Without sizes it has only one small request, which leaves the buffers to the sources that answer.
                Redirect::Wait(holders)
                    if holders.contains(&state.source.holder)
                        && state.span_bytes.is_some()
                        && partly_read != Some(position) =>
                {
                    added.push(state.replaced_by(&state.source));
                    SourceStatus::Replaced
                }
                Redirect::Moved(moves) if state.source.runs.iter().any(|run| moved.contains(&run)) => {
                    let Some(replacements) = state.replacements(moves) else { continue };
                    added.extend(replacements);
                    SourceStatus::Replaced
                }
                _ => continue,
            };
            state.span_bytes = None;
            given_up.insert(position);
        }
        if !given_up.is_empty() {
            self.first_new.get_or_insert(self.sources.len());
            self.sources.extend(added);
            self.is_checked = false;
        }
        given_up
    }

    /// Returns the positions of the sources that redirects have added since the last call.
    pub fn take_new(&mut self) -> Range<usize> {
        self.first_new.take().unwrap_or(self.sources.len())..self.sources.len()
    }
}

impl Index<usize> for SourceSet {
    type Output = SourceState;

    fn index(&self, source: usize) -> &SourceState {
        &self.sources[source]
    }
}
