//! Excluding the workers that the caller has detected as slow.
//!
//! A slow worker is [`WorkerState::Excluded`]. Its runs are recomputed only if that is expected to be faster than
//! fetching what is still needed of them. The comparison is repeated, because a later loss can make more of them needed.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{Slowdown, WorkerId};

use crate::exclusion::ExclusionTracker;
use crate::execution::{Execution, lineage, transitions};
use crate::graph::{TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::job::JobInfo;
use crate::workers::WorkerState;
use crate::{reduce_side, speculation};

/// With fewer other workers than this, slow ones are used like any other.
const MIN_HEALTHY_WORKERS: usize = 2;
/// Comparisons are limited to this interval, because each one reads every task's record.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);
/// Map tasks are recomputed by the workers that have replicas of their input, which are about this many.
const MAX_RECOMPUTING_WORKERS: usize = 8;
/// Beside a reduce-side merge, the last split to be mapped again takes at least this much longer than the mean. It is read from a
/// busy holder, and every merge of its batch waits for it.
const LAST_SPLIT_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct SlowExclusions {
    /// Each with the time of its next cost comparison.
    excluded: BTreeMap<WorkerIdx, Duration>,
}

impl SlowExclusions {
    /// Excludes the workers that are slow now, and reinstates those that have recovered.
    pub fn update(
        &mut self,
        job: &JobInfo,
        execution: &mut Execution,
        exclusions: &ExclusionTracker,
        slow: &[(WorkerId, Slowdown)],
        now: Duration,
    ) {
        let workers = &execution.workers;
        let detected =
            slow.iter().filter_map(|&(id, it)| Some((workers.find(id)?, it.serving_bytes_per_second)));
        let mut slow = BTreeMap::from_iter(detected);
        if slow.is_empty() && self.excluded.is_empty() {
            return;
        }
        slow.retain(|&worker, _| workers[worker].state().serves_runs());
        let is_healthy = |worker: &WorkerIdx| {
            let state = workers[*worker].state();
            let has_recovered = state == WorkerState::Excluded && self.excluded.contains_key(worker);
            (state.takes_tasks() || has_recovered) && !slow.contains_key(worker)
        };
        if workers.all().filter(is_healthy).count() < MIN_HEALTHY_WORKERS {
            slow.clear();
        }
        let recovered: Vec<_> =
            self.excluded.extract_if(.., |worker, _| !slow.contains_key(worker)).collect();
        for (worker, _) in recovered {
            if execution.workers[worker].state() == WorkerState::Excluded {
                transitions::reinstate(execution, worker, exclusions.is_excluded(worker), now);
            }
        }
        for (worker, serving_bytes_per_second) in slow {
            self.excluded.entry(worker).or_insert(now);
            transitions::restrict(execution, worker, WorkerState::Excluded, now);
            self.recompute_runs_if_faster(job, execution, worker, serving_bytes_per_second, now);
        }
    }

    fn recompute_runs_if_faster(
        &mut self,
        job: &JobInfo,
        execution: &mut Execution,
        worker: WorkerIdx,
        bytes_per_second: u64,
        now: Duration,
    ) {
        if !execution.has_started || !execution.holds_runs(worker) || now < self.excluded[&worker] {
            return;
        }
        self.excluded.insert(worker, now + COMPARISON_INTERVAL);
        let costs = RecomputeCosts::of(job, execution, worker);
        let outlasts = |bytes: f64, time: Duration| bytes > time.as_secs_f64() * bytes_per_second as f64;
        let kept = costs.for_owners.filter(|&(bytes, time)| !outlasts(bytes, time + LAST_SPLIT_DELAY));
        if !outlasts(costs.unread_bytes - kept.map_or(0.0, |(bytes, _)| bytes), costs.recomputing) {
            return;
        }
        // The runs are not dropped, so that their readers keep their progress until they are redirected.
        if kept.is_none() {
            lineage::invalidate_worker(execution, worker, now);
            return;
        }
        let held = execution.runs().held_by(worker).into_iter().map(|(task, _)| task);
        let others = Vec::from_iter(held.filter(|task| !is_mapped_for_owners(&execution.graph, task.stage)));
        // That makes more of the map's runs needed, so they are looked at again at once.
        if !others.is_empty() {
            self.excluded.insert(worker, now);
        }
        lineage::invalidate(execution, others, now);
    }
}

/// Whether a stage is a map that feeds a reduce-side merge. Redoing one worker's later tasks then reads very little of its runs.
fn is_mapped_for_owners(graph: &TaskGraph, stage: usize) -> bool {
    graph[stage].is_map()
        && graph[stage].node().consumer.is_some_and(|it| reduce_side::stays_with_owners(graph, it))
}

/// Estimates for the two ways to get what is still needed of one worker's runs.
#[derive(Default)]
struct RecomputeCosts {
    unread_bytes: f64,
    recomputing: Duration,
    /// The same for those of its runs that were mapped for a reduce-side merge, if it has any.
    for_owners: Option<(f64, Duration)>,
}

impl RecomputeCosts {
    fn of(job: &JobInfo, execution: &Execution, worker: WorkerIdx) -> Self {
        let graph = &execution.graph;
        let recomputers = execution.workers.usable().count().clamp(1, MAX_RECOMPUTING_WORKERS) as u32;
        let mut costs = Self::default();
        // Recomputing a run needs the worker's runs of the earlier stages again, so those count as well.
        let mut time_so_far = Duration::ZERO;
        for held in execution.runs().held_by(worker).chunk_by(|(a, _), (b, _)| a.stage == b.stage) {
            let (first, _) = held[0];
            let stage = first.stage;
            let task_time = speculation::expected_time(job, graph, first);
            let stage_time = task_time.saturating_mul((held.len() as u32).div_ceil(recomputers));
            time_so_far += stage_time;
            let unread_share = |&(task, _): &(TaskId, _)| match graph[stage].reader_of(task.index) {
                _ if graph.fragments().is_repartition(task) => {
                    f64::from(graph.state(task.parent()) == TaskState::Split)
                }
                Some(batch) => {
                    let readers = &graph[graph.consumer(stage)];
                    f64::from(readers.batch(batch).wanted) / readers.shape().tasks_of(batch).len() as f64
                }
                None => 1.0,
            };
            let unread_runs: f64 = held.iter().map(unread_share).sum();
            let unread_bytes = unread_runs * graph[stage].metrics.mean_run_bytes().max(1) as f64;
            if unread_runs > 0.0 {
                costs.unread_bytes += unread_bytes;
                costs.recomputing = time_so_far;
            }
            if is_mapped_for_owners(graph, stage) {
                let (bytes, time) = costs.for_owners.unwrap_or_default();
                costs.for_owners = Some((bytes + unread_bytes, time + stage_time));
            }
        }
        costs
    }
}
