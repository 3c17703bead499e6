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

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{Redirect, RunRedirect, WorkerId};

use crate::execution::{Execution, lineage};
use crate::graph::TaskState;
use crate::ids::{TaskId, WorkerIdx};
use crate::runs::StaleBatch;

/// Tells the running attempts of the losses and the recomputations since the last call.
pub fn update_all(execution: &mut Execution, now: Duration) {
    for (stage, batch) in Vec::from_iter(execution.runs().stale().keys().copied()) {
        update_batch(execution, stage, batch, now);
    }
}

pub fn update_batch(execution: &mut Execution, stage: usize, batch: u32, now: Duration) {
    let Some(replaced) = lineage::take_replaced(execution, stage, batch, now) else { return };
    let mut readers = Vec::from_iter(execution.attempts_of_batch(stage, batch));
    if readers.is_empty() {
        return;
    }
    // A worker is sent a list of moves once, for all its readers in a row.
    readers.sort_by_key(|&(_, worker)| worker);
    let mut moves = Vec::with_capacity(replaced.len());
    for (task, old) in replaced {
        let redirect = |(holder, new)| RunRedirect { old, new, holder: execution.workers[holder].id };
        match execution.runs().accepted(task) {
            Some(run) => moves.push(redirect(run)),
            // An input that has been split since is replaced by several runs.
            None => moves.extend(
                execution
                    .graph
                    .fragments()
                    .outputs(task)
                    .map(|output| redirect(execution.runs().accepted(output).expect("its task is done"))),
            ),
        }
    }
    let moves = Arc::<[_]>::from(moves);
    let missing = MissingInputs::of(execution, stage, batch);
    let mut by_span = BTreeMap::new();
    for (task, worker) in readers {
        if !moves.is_empty() {
            execution.redirect(task, worker, Redirect::Moved(moves.clone()), now);
        }
        let Some(missing) = &missing else { continue };
        let span = || execution.graph.fragments().input_span(task);
        if !task.is_fragment() || *by_span.entry(span()).or_insert_with(|| lacks_run(execution, task)) {
            missing.tell(execution, task, worker, now);
        }
    }
}

/// Call this when an attempt has started. If it has been given lost runs, it is told so.
pub fn attempt_started(execution: &mut Execution, task: TaskId, worker: WorkerIdx, now: Duration) {
    if execution.graph.has_inputs(task) {
        return;
    }
    let batch = execution.graph[task.stage].shape().batch_number(task.index);
    let Some(missing) = MissingInputs::of(execution, task.stage, batch) else { return };
    let has_lost_run = !task.is_fragment()
        || match execution.graph[task.stage].is_merge() {
            true => lacks_run(execution, task),
            false => {
                let inputs = execution.inputs_of(task);
                stale_inputs(execution, task)
                    .is_some_and(|it| it.lost_holders().any(|it| inputs.holders.contains(it.into())))
            }
        };
    if has_lost_run {
        missing.tell(execution, task, worker, now);
    }
}

fn stale_inputs(execution: &Execution, task: TaskId) -> Option<&StaleBatch> {
    execution.runs().stale().get(&(task.stage, execution.graph[task.stage].shape().batch_number(task.index)))
}

/// Whether one of a task's inputs is lost, and not recomputed yet.
fn lacks_run(execution: &Execution, task: TaskId) -> bool {
    let graph = &execution.graph;
    let Some(stale) = stale_inputs(execution, task) else { return false };
    let is_undone = |&input: &TaskId| graph.state(input) != TaskState::Done;
    let undone = graph.direct_inputs(task).filter(is_undone);
    let mut runs = undone.flat_map(|input| graph.fragments().of(input).filter(is_undone).chain([input]));
    runs.any(|input| stale.lost_run_of(input).is_some())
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
        let tasks = graph[stage].blocked_or_split(batch);
        let tasks = tasks.flat_map(move |index| graph.fragments().first_step(TaskId::whole(stage, index)));
        tasks.filter(move |&task| graph.state(task) == TaskState::Blocked)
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

/// The inputs of one batch that its readers cannot get yet.
struct MissingInputs {
    /// Their former holders.
    holders: Arc<[WorkerId]>,
    /// Whether the batch's whole tasks can end without them.
    is_skippable: bool,
}

impl MissingInputs {
    fn of(execution: &Execution, stage: usize, batch: u32) -> Option<Self> {
        let graph = &execution.graph;
        let stale = execution.runs().stale().get(&(stage, batch))?;
        let id = |holder: WorkerIdx| execution.workers[holder].id;
        let (mut holders, is_skippable) = if graph[stage].is_merge() {
            let missing = Vec::from_iter(stale.missing(graph));
            // What a merge leaves out goes to any worker, and the lost runs of a job that waits will probably return.
            let is_skippable = graph[stage].shape().is_splittable
                && execution.wait.is_none()
                && 2 * missing.len() < graph[stage].batch(batch).inputs.len()
                && missing.iter().all(|it| !it.task().is_fragment());
            (Vec::from_iter(missing.iter().map(|it| id(it.holder))), is_skippable)
        } else {
            (stale.lost_holders().map(id).collect(), false)
        };
        holders.sort_unstable();
        holders.dedup();
        (!holders.is_empty()).then(|| Self { holders: holders.into(), is_skippable })
    }

    fn tell(&self, execution: &mut Execution, task: TaskId, worker: WorkerIdx, now: Duration) {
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
