//! What workers remember of a job's past, so that its report survives a change of leader.
//!
//! None of this is in the log. The leader sends its running totals with every task, and each worker records
//! when it worked on each stage. A worker sends both to a new leader when their session opens.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_types::{ByteCount, JobReport, StageId};

/// The work that all of a job's leaders have assigned so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AttemptCounts {
    pub input_bytes: ByteCount,
    /// This does not include speculative attempts.
    pub attempts: u64,
    pub speculative_attempts: u64,
}

/// The tasks that all of a job's leaders have started in one stage, without speculative attempts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StageCounts {
    /// The starts that their leader took for a task's first.
    pub first: u32,
    pub redone: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CountsByStage(BTreeMap<StageId, StageCounts>);

/// For each stage, the job's age when its first attempt started and when its latest attempt succeeded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Timeline(BTreeMap<StageId, (Duration, Duration)>);

impl AttemptCounts {
    pub fn plus(self, later: Self) -> Self {
        Self {
            input_bytes: self.input_bytes + later.input_bytes,
            attempts: self.attempts.saturating_add(later.attempts),
            speculative_attempts: self.speculative_attempts.saturating_add(later.speculative_attempts),
        }
    }

    /// Fills in the report's redone input. Nobody knows which attempts were lost with a leader. But once a job
    /// has succeeded, whatever was assigned beyond its input must have been read again.
    pub fn complete(self, report: &mut JobReport) {
        let redone = &mut report.redone;
        redone.speculative_attempts = redone.speculative_attempts.max(self.speculative_attempts);
        if report.coverage.is_some() {
            let read_again = ByteCount(self.input_bytes.0.saturating_sub(report.input.bytes.0));
            redone.input_bytes = redone.input_bytes.max(read_again);
        }
    }
}

impl CountsByStage {
    /// Counts only grow, so the largest are the latest.
    pub fn record(&mut self, stage: StageId, counts: StageCounts) {
        let known = self.0.entry(stage).or_default();
        *known =
            StageCounts { first: known.first.max(counts.first), redone: known.redone.max(counts.redone) };
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(stage, counts)| self.record(stage, counts));
    }

    pub fn plus(&self, stage: StageId, later: StageCounts) -> StageCounts {
        let StageCounts { first, redone } = self.0.get(&stage).copied().unwrap_or_default();
        StageCounts { first: first.saturating_add(later.first), redone: redone.saturating_add(later.redone) }
    }

    /// Adds the earlier leaders' redone tasks to a report, given the present leader's counts. A task that was lost with one leader
    /// seems new to the next, so the first starts beyond a stage's tasks were redone too.
    pub fn complete(&self, report: &mut JobReport, later: impl Fn(StageId) -> StageCounts) {
        for (number, stage) in
            (0..).map(StageId).zip(&mut report.stages).filter(|(it, _)| self.0.contains_key(it))
        {
            let StageCounts { first, redone } = self.plus(number, later(number));
            stage.redone = redone.saturating_add(first.saturating_sub(stage.tasks));
        }
        report.redone.tasks = report.stages.iter().map(|stage| u64::from(stage.redone)).sum();
    }
}

impl Timeline {
    pub fn record_activity(&mut self, stage: StageId, age: Duration) {
        let (first, last) = self.0.entry(stage).or_insert((age, age));
        *first = age.min(*first);
        *last = age.max(*last);
    }

    /// Merges the part of another timeline that lies before the job had this age.
    pub fn merge_until(&mut self, other: Self, age: Duration) {
        for (stage, (first, last)) in other.0.into_iter().filter(|(_, (first, _))| *first < age) {
            self.record_activity(stage, first);
            self.record_activity(stage, last.min(age));
        }
    }

    /// Extends a report's timeline, which starts when the current leader took over, back to the job's first
    /// task.
    pub fn complete(&self, report: &mut JobReport) {
        let Some(origin) = self.0.values().map(|(first, _)| first.as_secs_f64()).reduce(f64::min) else {
            return;
        };
        let shift = report.timed_from_s - origin;
        report.taken_over_at_s = Some(report.timed_from_s);
        report.timed_from_s = origin;
        for (number, stage) in (0..).zip(&mut report.stages) {
            let has_finished_since = stage.ended_s > 0.0;
            if has_finished_since || stage.running > 0 {
                stage.started_s += shift;
                stage.ended_s += shift;
            }
            if let Some((first, last)) = self.0.get(&StageId(number)) {
                stage.started_s = first.as_secs_f64() - origin;
                if !has_finished_since {
                    stage.ended_s = last.as_secs_f64() - origin;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{CoverageReport, StageReport};

    use super::*;

    #[test]
    fn a_new_leaders_report_includes_the_earlier_timeline_and_counts() {
        let stage =
            |started_s, ended_s| StageReport { tasks: 10, started_s, ended_s, ..StageReport::default() };
        let mut report = JobReport {
            timed_from_s: 8.0,
            stages: vec![stage(0.0, 0.0), stage(0.5, 2.0), stage(2.0, 3.0)],
            coverage: Some(CoverageReport::default()),
            ..JobReport::default()
        };
        let mut of_worker = Timeline::default();
        for (stage, age_s) in [(0, 1), (0, 4), (1, 4), (1, 6)] {
            of_worker.record_activity(StageId(stage), Duration::from_secs(age_s));
        }
        let mut timeline = Timeline::default();
        timeline.merge_until(of_worker, Duration::from_secs(8));
        timeline.complete(&mut report);
        let mut earlier = CountsByStage::default();
        earlier.record(StageId(0), StageCounts { first: 10, redone: 1 });
        earlier.record(StageId(1), StageCounts { first: 7, redone: 0 });
        earlier.complete(&mut report, |stage| StageCounts {
            first: [0, 6, 10][usize::from(stage.0)],
            redone: 0,
        });
        assert_eq!(Vec::from_iter(report.stages.iter().map(|stage| stage.redone)), [1, 3, 0]);

        let spans: Vec<_> = report.stages.iter().map(|stage| (stage.started_s, stage.ended_s)).collect();
        assert_eq!(spans, [(0.0, 3.0), (3.0, 9.0), (9.0, 10.0)]);
        assert_eq!((report.timed_from_s, report.redone.tasks), (1.0, 4));
    }
}
