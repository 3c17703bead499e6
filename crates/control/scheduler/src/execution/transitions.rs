//! The events that change a worker's [`WorkerState`], and what follows from the table of what each allows.
//!
//! Recovery starts before a worker's death is certain. A silent worker is *unreachable*: its attempts are
//! cancelled, and its runs are recomputed while their readers wait. If it turns out to be alive, every run that
//! has not been recomputed by then is taken back. A wrong suspicion therefore costs little.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_types::{Member, WorkerId};

use crate::execution::{Execution, State, layout, lineage};
use crate::ids::WorkerIdx;
use crate::workers::WorkerState;

/// Makes room for the records of this many more workers.
pub fn expect_members(execution: &mut Execution, count: usize) {
    execution.state.workers.reserve(count);
}

/// Records that a worker has joined, has returned after being lost, or has stopped draining. Returns whether its
/// failure domain has changed.
pub fn add_member(execution: &mut Execution, member: &Member, now: Duration) -> bool {
    let Some(index) = execution.state.workers.find_or_add(member.id, now) else { return false };
    if execution.workers[index].state() == WorkerState::Dead {
        lineage::settle(execution);
    }
    let worker = &mut execution.state.workers[index];
    let has_moved = worker.update_member(member);
    let was_away = matches!(worker.state(), WorkerState::Draining | WorkerState::Dead);
    let state = if was_away { WorkerState::Up } else { worker.state() };
    let slots = tidewater_memory::slots(member);
    if was_away || worker.slots() != slots {
        set_state(execution, index, state, slots, now);
    }
    has_moved
}

/// Gives a newcomer the record of an elastic worker that has gone, and returns whether there was one. Readers know the holders of
/// lost runs by their ids, so those keep their records.
pub fn replace_departed(execution: &mut Execution, newcomer: WorkerId, now: Duration) -> bool {
    lineage::settle(execution);
    let State { graph, workers, .. } = execution.state();
    let wanted = execution.runs().stale().iter().filter(|&(&(stage, batch), _)| {
        graph[stage].batch(batch).closed && graph[stage].batch(batch).wanted > 0
    });
    let named = BTreeSet::from_iter(wanted.flat_map(|(_, stale)| stale.lost_holders()));
    let has_gone = |&it: &WorkerIdx| {
        workers[it].id.is_elastic() && workers[it].state() == WorkerState::Dead && !named.contains(&it)
    };
    let Some(dead) = workers.all().find(has_gone) else { return false };
    execution.state.workers.replace(dead, newcomer, now);
    true
}

pub fn drain(execution: &mut Execution, worker: WorkerIdx, now: Duration) {
    execution.state.workers[worker].mark_draining();
    restrict(execution, worker, WorkerState::Draining, now);
}

/// Drains a worker that is about to stop, and has its runs moved.
pub fn leave(execution: &mut Execution, worker: WorkerIdx, now: Duration) {
    execution.state.worker_changes += u64::from(!execution.workers[worker].is_leaving());
    execution.state.workers[worker].mark_leaving();
    drain(execution, worker, now);
}

/// Makes a silent worker unreachable, unless it has been suspected before or no other worker is usable.
pub fn suspect(execution: &mut Execution, worker: WorkerIdx, now: Duration) {
    let workers = &mut execution.state.workers;
    if workers[worker].state().serves_runs() && workers.any_usable_besides(worker) && workers.suspect(worker)
    {
        let is_target = || execution.attempts_replicating_to(execution.workers[worker].id).next().is_some();
        if execution.holds_runs(worker) || execution.attempts.count_on(worker) > 0 || is_target() {
            execution.state.workers.record_interruption(worker);
        }
        restrict(execution, worker, WorkerState::Unreachable, now);
    }
}

/// Returns a suspected worker to service. With `is_excluded`, it serves its runs but gets no tasks.
pub fn clear(execution: &mut Execution, worker: WorkerIdx, is_excluded: bool, now: Duration) {
    if execution.state.workers.clear_suspicion(worker) {
        reinstate(execution, worker, is_excluded, now);
    }
}

/// Marks a worker as dead, and returns whether it was not dead already.
pub fn mark_dead(execution: &mut Execution, worker: WorkerIdx, now: Duration) -> bool {
    let has_left_cleanly = execution.workers[worker].is_leaving() && !execution.depends_on(worker);
    if !restrict(execution, worker, WorkerState::Dead, now) {
        return false;
    }
    execution.state.workers.clear_suspicion(worker);
    if has_left_cleanly {
        execution.state.workers.record_disruption();
    } else if execution.has_started {
        execution.state.workers.record_loss(worker);
        execution.state.losses.record(now);
    }
    true
}

/// Moves a worker to `state` if that allows less than its present one, and returns whether it did.
pub fn restrict(execution: &mut Execution, worker: WorkerIdx, state: WorkerState, now: Duration) -> bool {
    if state <= execution.workers[worker].state() {
        return false;
    }
    set_state(execution, worker, state, execution.workers[worker].slots(), now);
    if !state.serves_runs() {
        lineage::suspend_worker(execution, worker, now);
    } else if !state.keeps_attempts() {
        let cancelled = execution.cancel_attempts_involving(worker, now);
        cancelled.into_iter().for_each(|task| execution.requeue_if_stopped(task, now));
    }
    true
}

/// Returns a live worker to service, and accepts again those of its runs that have not been recomputed. With
/// `is_excluded`, it serves those runs but gets no tasks.
pub fn reinstate(execution: &mut Execution, worker: WorkerIdx, is_excluded: bool, now: Duration) {
    let state = if is_excluded { WorkerState::Excluded } else { execution.workers[worker].normal_state() };
    set_state(execution, worker, state, execution.workers[worker].slots(), now);
    lineage::restore_worker(execution, worker, now);
}

/// Changes a worker's state or its slots, and updates its groups. If it is no longer usable, the tasks that wait
/// for it go to the other members.
fn set_state(execution: &mut Execution, index: WorkerIdx, state: WorkerState, slots: u32, now: Duration) {
    execution.clear_remote_group(index);
    execution.state.worker_changes += 1;
    let before = execution.workers[index].usable_slots();
    execution.state.workers.set_state(index, state, slots);
    let after = execution.workers[index].usable_slots();
    for position in 0..execution.workers[index].memberships().len() {
        let membership = execution.workers[index].memberships()[position];
        let stage = usize::from(membership.stage);
        let group = &mut execution.state.graph[stage].groups[membership.group as usize];
        group.resize_member(membership.member, before, after);
        if after == 0 {
            execution.wake_group(stage, membership.group as usize, now);
        }
    }
    if after == 0 {
        execution.unpin_all(index, now);
    } else if before == 0 && execution.has_started {
        layout::add_worker(execution, index);
        execution.state.workers.mark_idle(index);
        execution.wake(index, now);
    }
}
