//! Projecting when each owner of a reduce-side merge will have finished its part, from what is left and from its latest tasks.

use std::time::Duration;

use crate::execution::{Execution, State};
use crate::graph::TaskState;
use crate::ids::{TaskId, WorkerIdx};

/// Until a range has been timed, reducing is taken to need this share of the time of merging.
const REDUCE_OVER_MERGE: f64 = 0.4;
/// Fetching merged rows takes about this share of the time that merging them took.
const FETCH_OVER_MERGE: f64 = 0.6;
/// A slower worker would hold up the parts that it helped with.
const MIN_PACE_TO_HELP: f64 = 0.77;

/// All times are in seconds from now.
pub struct Outlook {
    /// The parts that have a range left.
    pub parts: Vec<Part>,
    /// The free slots of the helpers that have finished their own parts.
    pub idle_slots: u32,
    /// By worker.
    left_s: Vec<f64>,
    /// The workers that ask for tasks, the earliest to finish first.
    workers: Vec<Candidate>,
}

struct Candidate {
    worker: WorkerIdx,
    slots: u32,
    /// Relative to the median worker.
    pace: f64,
}

impl Candidate {
    fn is_slow(&self) -> bool {
        self.pace < MIN_PACE_TO_HELP
    }
}

/// Its times are those of a usual slot.
#[derive(Default)]
pub struct Part {
    pub number: u32,
    pub owner: Option<WorkerIdx>,
    pub merges: u32,
    pub unstarted_merges: u32,
    pub merges_s: f64,
    pub merges_left_s: f64,
    ranges: u32,
    unstarted_ranges: u32,
    ranges_left_s: f64,
    range_s: f64,
}

impl Outlook {
    /// There is none unless the stage is a reduce-side merge that has all its batches, and whose ranges are not in passes.
    pub fn of(execution: &Execution, stage: usize, now: Duration) -> Option<Self> {
        let State { graph, workers, attempts, .. } = execution.state();
        let merges = Some(&graph[stage]).filter(|it| it.shape().is_reduce_side && it.is_fully_batched(0))?;
        let reduce =
            Some(&graph[graph.consumer(stage)]).filter(|it| !it.is_complete() && it.pass.is_none())?;
        let all_merges_s = merges.metrics.mean_task_s()? * f64::from(merges.tasks().end);
        let range_s = (reduce.metrics.mean_task_s())
            .unwrap_or(all_merges_s * REDUCE_OVER_MERGE / f64::from(reduce.tasks().end));
        let unfinished = (0..merges.shape().width).filter(|&part| reduce.batch(part).wanted > 0);
        let parts = Vec::from_iter(unfinished.map(|part| Part::of(execution, stage, part, range_s)));

        let slowdowns = Vec::from_iter(workers.all().map(|worker| slowdown(execution, worker, now)));
        let mut left_s = vec![0.0; slowdowns.len()];
        for (part, owner) in parts.iter().filter_map(|part| Some((part, part.owner?))) {
            let (at, slots) = (usize::from(owner), f64::from(workers[owner].slots()));
            left_s[at] = (part.merges_left_s + part.ranges_left_s) * slowdowns[at] / slots;
        }

        let timeout = execution.absence_timeout();
        let mut present = Vec::from_iter(workers.usable().filter(|&it| !workers[it].is_absent(now, timeout)));
        present.sort_by(|&a, &b| slowdowns[usize::from(a)].total_cmp(&slowdowns[usize::from(b)]));
        let median_slowdown = slowdowns[usize::from(*present.get(present.len() / 2)?)];
        present.sort_by(|&a, &b| left_s[usize::from(a)].total_cmp(&left_s[usize::from(b)]));
        let candidates = Vec::from_iter(present.into_iter().map(|worker| Candidate {
            worker,
            slots: workers[worker].slots(),
            pace: median_slowdown / slowdowns[usize::from(worker)],
        }));
        let is_free = |it: &&Candidate| {
            !it.is_slow() && left_s[usize::from(it.worker)] == 0.0 && workers[it.worker].is_idle()
        };
        let free_slots = |it: &Candidate| it.slots.saturating_sub(attempts.count_on(it.worker) as u32);
        // A worker that has no part is idle from the start, when little is known of the owners.
        let has_reduced = reduce.metrics.mean_task_s().is_some();
        let idle_slots = candidates.iter().filter(is_free).filter(|_| has_reduced).map(free_slots).sum();
        Some(Self { parts, idle_slots, left_s, workers: candidates })
    }

    /// Returns when a worker will have finished its own part.
    pub fn left_s(&self, worker: WorkerIdx) -> f64 {
        self.left_s[usize::from(worker)]
    }

    /// Returns the workers that are slow, or later than the median one. That is never all of them.
    pub fn spared(&self) -> impl Iterator<Item = WorkerIdx> {
        let median_s = self.left_s(self.workers[self.workers.len() / 2].worker);
        self.workers
            .iter()
            .filter(move |it| it.is_slow() || self.left_s(it.worker) > median_s)
            .map(|it| it.worker)
    }

    /// Returns the pace of each worker that has no part left.
    pub fn final_paces(&self) -> impl Iterator<Item = (WorkerIdx, f64)> {
        self.workers.iter().take_while(|it| self.left_s(it.worker) == 0.0).map(|it| (it.worker, it.pace))
    }

    /// Returns when the workers that are not slow would have done so much work after their own.
    pub fn time_to_help(&self, work_s: f64) -> f64 {
        let (mut slots, mut total_s, mut end_s) = (0.0, work_s, f64::INFINITY);
        for helper in self.workers.iter().filter(|it| !it.is_slow()) {
            if self.left_s(helper.worker) >= end_s {
                break;
            }
            slots += f64::from(helper.slots);
            total_s += self.left_s(helper.worker) * f64::from(helper.slots);
            end_s = total_s / slots;
        }
        end_s
    }
}

/// Returns how many times longer than usual a worker takes. Its oldest running attempt counts if it is overdue.
fn slowdown(execution: &Execution, worker: WorkerIdx, now: Duration) -> f64 {
    let State { graph, attempts, speeds, .. } = execution.state();
    let running = attempts.tasks_on(worker).next().and_then(|task| {
        Some((super::usual_time_at_owner(graph, task)?, attempts.get(task, worker).time_worked(now)))
    });
    speeds.recent_slowdown(worker, running)
}

impl Part {
    fn of(execution: &Execution, stage: usize, number: u32, range_s: f64) -> Self {
        let graph = &execution.graph;
        let (merges, reduce) = (&graph[stage], &graph[graph.consumer(stage)]);
        let is_unstarted = |state| matches!(state, TaskState::Blocked | TaskState::Ready | TaskState::Held);
        // Any worker runs the fragments of a split task.
        let share_left =
            |state| if state == TaskState::Running { 0.5 } else { f64::from(is_unstarted(state)) };
        let owner = execution.owner_of(TaskId::whole(stage, number)).map(|(_, owner)| owner);
        let mut part = Self { number, owner, range_s, ..Self::default() };
        for task in super::merges_of(merges, number) {
            let (state, usual_s) = (merges.state(task), merges.usual_task_s(task).unwrap_or_default());
            part.merges += 1;
            part.unstarted_merges += u32::from(is_unstarted(state));
            part.merges_s += usual_s;
            part.merges_left_s += usual_s * share_left(state);
        }
        for state in reduce.shape().tasks_of(number).map(|task| reduce.state(task)) {
            part.ranges += 1;
            part.unstarted_ranges += u32::from(is_unstarted(state));
            part.ranges_left_s += range_s * share_left(state);
        }
        part
    }

    /// Returns its owner, if that has a range yet to start.
    pub fn owner_if_unfinished(&self) -> Option<WorkerIdx> {
        self.owner.filter(|_| self.unstarted_ranges > 0)
    }

    /// Returns what its unstarted ranges cost workers that must fetch them.
    pub fn remote_ranges_s(&self) -> f64 {
        f64::from(self.unstarted_ranges) * self.remote_range_s()
    }

    /// Returns how long redoing it takes with any number of slots: one merge, and then one range.
    pub fn min_redo_s(&self) -> f64 {
        self.merges_s / f64::from(self.merges) + self.remote_range_s()
    }

    fn remote_range_s(&self) -> f64 {
        self.range_s + self.merges_s / f64::from(self.ranges) * FETCH_OVER_MERGE
    }
}
