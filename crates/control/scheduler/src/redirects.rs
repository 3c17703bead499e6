//! Redirecting readers, so that they keep their progress when an input is lost.
//!
//! All attempts at a task produce the same rows, so a reader can take some buckets from one attempt's run and the rest
//! from another's, or from a copy. What a running attempt is told of a lost run depends on what it can do without it:
//!
//! | The run | The reader | It is told to |
//! |---|---|---|
//! | has a copy, or has been recomputed | any | go on with that |
//! | is being recomputed | a whole merge | end without it. What it leaves out becomes a fragment of its task |
//! | is being recomputed | any other | read its other sources, and then wait |
//!
//! A task that has not started need not wait either, while its batch has work for every slot and lacks only a few runs of a map.
//! Any other waits, because it may be split once its inputs are back, but only for the losses that first held it up. Otherwise a
//! job that loses a worker during each recovery would never start another.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{Redirect, RunRedirect, WorkerId};

use crate::execution::{Execution, State, lineage};
use crate::graph::TaskState;
use crate::ids::{TaskId, WorkerIdx};

/// Tells the running attempts of the losses and the recomputations since the last call.
pub fn update_all(execution: &mut Execution, now: Duration) {
    for (stage, batch) in Vec::from_iter(execution.runs().stale().keys().copied()) {
        update_batch(execution, stage, batch, now);
    }
}

pub fn update_batch(execution: &mut Execution, stage: usize, batch: u32, now: Duration) {
    let readers = Vec::from_iter(execution.attempts_of_batch(stage, batch));
    let replaced = lineage::take_replaced(execution, stage, batch, now);
    let State { graph, workers, .. } = execution.state();
    let Some(replaced) = replaced.filter(|_| !readers.is_empty()) else { return };
    // An input that has been split since is replaced by several runs.
    let outputs =
        replaced.into_iter().flat_map(|(task, old)| graph.fragments().outputs(task).map(move |it| (it, old)));
    let moves = Arc::from_iter(outputs.map(|(output, old)| {
        let (holder, new) = execution.runs().accepted(output).expect("its task is done");
        RunRedirect { old, new, holder: workers[holder].id }
    }));
    let missing = MissingInputs::of(execution, stage, batch);
    for (task, worker) in readers {
        if !moves.is_empty() {
            execution.redirect(task, worker, Redirect::Moved(moves.clone()), now);
        }
        missing.tell(execution, task, worker, now);
    }
}

/// Call this when an attempt has started. If it has been given lost runs, it is told so.
pub fn attempt_started(execution: &mut Execution, task: TaskId, worker: WorkerIdx, now: Duration) {
    if !execution.graph.has_inputs(task) {
        let batch = execution.graph[task.stage].shape().batch_number(task.index);
        MissingInputs::of(execution, task.stage, batch).tell(execution, task, worker, now);
    }
}

/// Returns the blocked tasks that may start all the same, batch by batch.
pub fn startable_tasks(
    execution: &Execution,
    open_stages: usize,
) -> impl Iterator<Item = impl Iterator<Item = TaskId>> {
    let graph = &execution.graph;
    let batches = execution.runs().stale().iter().filter(move |&(&(stage, batch), stale)| {
        let is_wanted = graph[stage].batch(batch).closed && graph[stage].batch(batch).wanted > 0;
        stage < open_stages
            && is_wanted
            && (stale.has_waited_enough() || lacks_little(execution, stage, batch))
            && graph.has_files(stage)
    });
    batches.map(move |(&(stage, batch), _)| {
        let tasks = graph[stage].shape().tasks_of(batch);
        let tasks = tasks.flat_map(move |index| graph.fragments().first_step(TaskId::whole(stage, index)));
        tasks.filter(move |&task| {
            graph.state(task) == TaskState::Blocked && !graph[stage].is_deferred(task.index)
        })
    })
}

/// Whether a reduce task of this batch that starts now has most of its input to read while the rest is mapped again.
fn lacks_little(execution: &Execution, stage: usize, batch: u32) -> bool {
    let graph = &execution.graph;
    let batch = graph[stage].batch(batch);
    let group = &graph[stage].groups[batch.group as usize];
    !graph[stage].is_merge()
        && graph.producers(stage).all(|producer| producer.is_map())
        && batch.missing as usize * Redirect::RUNS_PER_AWAITED_RUN <= batch.inputs.len()
        && 2 * batch.wanted.saturating_sub(group.running()) >= group.slots()
}

/// The inputs of one batch that are lost, and not recomputed yet.
struct MissingInputs {
    /// A missing fragment's whole task is here too.
    tasks: BTreeSet<TaskId>,
    /// Their former holders.
    holders: Arc<[WorkerId]>,
    /// Whether the batch's whole tasks can end without them.
    is_skippable: bool,
}

impl MissingInputs {
    fn of(execution: &Execution, stage: usize, batch: u32) -> Self {
        let graph = &execution.graph;
        let stale = execution.runs().stale().get(&(stage, batch));
        let missing = Vec::from_iter(stale.into_iter().flat_map(|it| it.missing(graph)));
        let holders = BTreeSet::from_iter(missing.iter().map(|it| execution.workers[it.holder].id));
        let is_skippable = graph[stage].is_merge()
            && graph[stage].shape().is_splittable
            && 2 * missing.len() < graph[stage].batch(batch).inputs.len()
            && missing.iter().all(|it| !it.task.is_fragment());
        Self {
            tasks: missing.iter().flat_map(|it| [it.task, it.task.parent()]).collect(),
            holders: holders.into_iter().collect(),
            is_skippable,
        }
    }

    fn tell(&self, execution: &mut Execution, task: TaskId, worker: WorkerIdx, now: Duration) {
        let reads_any = || execution.graph.direct_inputs(task).iter().any(|input| self.tasks.contains(input));
        if self.tasks.is_empty() || (task.is_fragment() && !reads_any()) {
            return;
        }
        let attempt = execution.attempts.get(task, worker);
        if attempt.is_queued {
            // It would take the slot that the recomputation needs.
            execution.cancel(task, worker, now);
            execution.requeue_if_stopped(task, now);
        } else if self.is_skippable && !task.is_fragment() {
            execution.redirect(task, worker, Redirect::Skip(self.holders.clone()), now);
        } else {
            execution.redirect(task, worker, Redirect::Wait(self.holders.clone()), now);
        }
    }
}
