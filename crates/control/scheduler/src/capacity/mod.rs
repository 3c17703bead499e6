//! Placing work by each worker's [speed](speeds) and free disk.
//!
//! Workers pull tasks, so a slow one takes fewer by itself. That is not enough in three cases, in which it leaves a task to
//! another member of the task's group, if there is one that can do better:
//!
//! - It would end the task after the others had finished the stage.
//! - It holds as many runs as its link can serve while the others serve theirs. A map uses no network, so a worker with a weak
//!   link would otherwise take a full share, and every reader would wait for it.
//! - Its disk has no room for the task's run. If only a margin is lacking, at least half of the group must have that.
//!   A worker with a spill store always has room for a run.
//!
//! The same speeds size the [parts](crate::reduce_side) of a reduce-side merge, and decide when work leaves an owner, when
//! splits are [mapped again](crate::remapping), and which attempts are [raced](crate::speculation) early.

mod speeds;

use std::sync::Arc;
use std::time::Duration;

use tidewater_types::Pass;

pub use self::speeds::{Speed, Speeds, Weakness};
use crate::execution::{Execution, State};
use crate::graph::TaskGraph;
use crate::ids::WorkerIdx;
use crate::workers::WorkerInfo;

/// Tasks differ in size, and the figure of a disk's free space is up to a second old.
const DISK_MARGIN: u64 = 3;
/// A weak owner keeps the tasks that it can start within the usual time of this many.
const MAX_TASKS_BEHIND: f64 = 4.0;
/// A faster owner gains little by help, because serving its rows costs it nearly as much as reducing them.
const MAX_SPEED_TO_BE_HELPED: f64 = 0.5;

/// Returns whether a worker should leave the `ready` tasks of a stage to the other `members` of their group, which has `group_slots`.
pub fn leaves_to(
    execution: &Execution,
    worker: WorkerIdx,
    stage: usize,
    ready: u32,
    members: impl Iterator<Item = WorkerIdx>,
    group_slots: u32,
    now: Duration,
) -> bool {
    let State { graph, workers, .. } = execution.state();
    let tasks = &graph[stage];
    let reads_runs = !tasks.is_map();
    let speed = execution.speed(worker);
    let holds_its_share = speed.has_weak_link() && !reads_runs && tasks.node().consumer.is_some() && {
        let share =
            f64::from(workers[worker].slots()) * speed.link / execution.speeds.linked_slots(graph, workers);
        let all = workers.all().map(|it| execution.runs().count_on(it)).sum::<u32>() + tasks.tasks().end
            - tasks.done();
        f64::from(execution.runs().count_on(worker) + execution.attempts.count_on(worker) as u32 + 1)
            > share * f64::from(all)
    };
    // A reduce task may spill all of its input.
    let (read, written) = task_sizes(graph, stage);
    let lacks_disk = |it| lacks_room_for(execution, it, stage, written.saturating_add(read));
    if ready == 0 || !(holds_its_share || lacks_disk(worker) || speed.is_weak_at(reads_runs)) {
        return false;
    }
    let timeout = execution.absence_timeout();
    let can_do_better = |&other: &WorkerIdx| {
        let is_fast_enough = lacks_disk(worker) || !execution.speed(other).is_weak_at(true);
        is_fast_enough && !lacks_disk(other) && !workers[other].is_absent(now, timeout)
    };
    // The others' running tasks are half done on average, and their last wave is half empty.
    let ends_late = |slots: u32| (f64::from(ready) / f64::from(slots) + 1.0) * speed.at(reads_runs) < 1.0;
    // A few roomy workers must not get all the tasks while the others' runs still fit.
    let has_no_room =
        workers[worker].disk.room().is_some_and(|room| room / u64::from(workers[worker].slots()) <= written);
    let are_many = |slots: u32| lacks_disk(worker) && 2 * slots >= group_slots;
    let leaves = |slots: u32| {
        holds_its_share || (lacks_disk(worker) && has_no_room) || are_many(slots) || ends_late(slots)
    };
    let mut slots = 0;
    leaves(group_slots)
        && members.filter(can_do_better).any(|other| {
            slots += workers[other].slots();
            leaves(slots)
        })
}

/// Whether a worker lacks room for the output of a task around a reduce-side merge, while at least half of the slots have it. The
/// task's rows then cross the network again, so no margin is kept for spills.
pub fn is_short_of_disk(execution: &Execution, worker: WorkerIdx, stage: usize, now: Duration) -> bool {
    let State { graph, workers, .. } = execution.state();
    let (read, written) = task_sizes(graph, stage);
    let lacks_disk = |it| lacks_room_for(execution, it, stage, if written > 0 { written } else { read });
    lacks_disk(worker) && {
        let timeout = execution.absence_timeout();
        let roomy = workers.usable().filter(|&it| !lacks_disk(it) && !workers[it].is_absent(now, timeout));
        2 * roomy.map(|it| workers[it].slots()).sum::<u32>() >= execution.usable_slots()
    }
}

/// Whether a copy of this size leaves a worker room for its own tasks.
pub fn has_room_for_copy(worker: &WorkerInfo, bytes: u64) -> bool {
    worker.store.is_usable()
        || worker.disk.room().is_none_or(|room| room / DISK_MARGIN / u64::from(worker.slots() + 1) >= bytes)
}

/// Returns about how many bytes of runs a stage's task reads, and how many it writes.
fn task_sizes(graph: &TaskGraph, stage: usize) -> (u64, u64) {
    let tasks = &graph[stage];
    // The sizes are those of whole runs, of which a pass has a share. A range is whole in its pass.
    let in_pass = |bytes: u64, pass: Option<&Arc<Pass>>| {
        pass.map_or(bytes, |pass| (bytes as f64 * pass.share()) as u64)
    };
    let read = in_pass(tasks.input_bytes(0), graph.input_pass(stage).filter(|_| tasks.is_merge()));
    (read, in_pass(tasks.metrics.mean_run_bytes(), graph.output_pass(stage, &None)))
}

fn lacks_room_for(execution: &Execution, worker: WorkerIdx, stage: usize, task_bytes: u64) -> bool {
    let worker = &execution.workers[worker];
    let needs_disk = !worker.store.is_usable() || execution.graph[stage].node().consumer.is_none();
    needs_disk
        && worker.disk.room().is_some_and(|room| room / DISK_MARGIN / u64::from(worker.slots()) < task_bytes)
}

/// Whether the weak owner of a part would take so long for its `ready` tasks that an idle worker should take one, although the rows
/// then cross the network again.
pub fn is_far_behind(execution: &Execution, owner: WorkerIdx, ready: u32) -> bool {
    let speed = execution.speeds.confirmed(&execution.graph, owner);
    speed.at(true) < MAX_SPEED_TO_BE_HELPED
        && f64::from(ready) > MAX_TASKS_BEHIND * f64::from(execution.workers[owner].slots()) * speed.at(true)
}
