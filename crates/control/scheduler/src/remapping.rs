//! Mapping splits again on other workers, when a few workers hold most of the map's output.
//!
//! The map runs wherever slots are free. If the other workers were busy with another job, or had not joined yet, the
//! whole shuffle must then pass through a few links and disks, even after all workers have become available. Copying the
//! runs would use those same links. So the newly available workers recompute some of them, if the map is cheap beside
//! what is left of the shuffle. The readers are redirected, as after a loss. A run that is in the spill store is
//! opened from there instead.
//!
//! The same happens if some holders' links turn out to be weak, which may show only once the shuffle has begun.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::execution::{Execution, State, lineage};
use crate::graph::TaskState;
use crate::ids::{TaskId, WorkerIdx};

/// Runs are moved only if two reviews in a row favour it, because workers that are freed together arrive one by one.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// Every reader waits for a move, so it must take at least this share of the load off the busiest link.
const MIN_RELIEF: f64 = 0.2;
/// A move gains nothing unless the holders are what limits the readers, which is not known. So the gain must be this many
/// times the cost of mapping again.
const MIN_GAIN_OVER_COST: f64 = 4.0;
/// Until a reader has ended, each is expected to take this many times as long as the median one has run.
const UNTIMED_READER_FACTOR: u32 = 3;
/// A target may never run its tasks, and would then be chosen again and again.
const MAX_MOVES_PER_JOB: u32 = 4;

#[derive(Debug, Default)]
pub struct Remapper {
    /// The workers that have been available at every tick. One of them that has few runs is slow, or far from the input.
    never_away: Option<BTreeSet<WorkerIdx>>,
    next_review: Duration,
    was_favoured: bool,
    moves_made: u32,
}

impl Remapper {
    pub fn tick(&mut self, execution: &mut Execution, now: Duration) {
        let never_away = self.never_away.get_or_insert_with(|| execution.workers.usable().collect());
        // A worker that has just been woken is about to ask for a task.
        never_away.retain(|&worker| {
            is_available(execution, worker) || now < execution.workers[worker].seen_at() + REVIEW_INTERVAL
        });
        if now < self.next_review || self.moves_made == MAX_MOVES_PER_JOB || execution.wait.is_some() {
            return;
        }
        self.next_review = now + REVIEW_INTERVAL;
        let maps = execution.graph.stages_with_runs().filter(|&stage| execution.graph[stage].is_map());
        let favoured = maps.into_iter().find_map(|stage| worthwhile_move(execution, stage, never_away, now));
        match favoured {
            Some(targets) if self.was_favoured => {
                lineage::take_from_holders(execution, targets.iter().map(|&(task, _)| task).collect(), now);
                targets.into_iter().for_each(|(task, target)| recompute_on(execution, task, target, now));
                self.was_favoured = false;
                self.moves_made += 1;
            }
            targets => self.was_favoured = targets.is_some(),
        }
    }
}

/// Returns the tasks of a finished map stage to recompute, each with its new worker, if that should shorten the job.
fn worthwhile_move(
    execution: &Execution,
    stage: usize,
    never_away: &BTreeSet<WorkerIdx>,
    now: Duration,
) -> Option<Vec<(TaskId, WorkerIdx)>> {
    let map = &execution.graph[stage];
    if map.done() < map.tasks().end.max(1) {
        return None;
    }
    let map_time = (map.metrics.mean_task_time()? * map.done()).as_secs_f64();
    let (reading_time, progress) = unfinished_reading(execution, execution.graph.consumer(stage), now)?;
    let has_weak_links = || execution.workers.usable().any(|it| execution.speed(it).has_weak_link());
    if reading_time - MIN_GAIN_OVER_COST * map_time <= progress && !has_weak_links() {
        return None;
    }
    let (targets, relief) = choose_targets(execution, stage, never_away);
    let cost = MIN_GAIN_OVER_COST * map_time * targets.len() as f64 / f64::from(map.done());
    // A reader that gives up its slot, or is in the middle of a moved run, starts again.
    (relief >= MIN_RELIEF && reading_time * relief - cost > progress).then_some(targets)
}

/// Returns the slot time that a stage's unfinished tasks take in all, and how much of it has passed, in seconds.
fn unfinished_reading(execution: &Execution, stage: usize, now: Duration) -> Option<(f64, f64)> {
    let readers = &execution.graph[stage];
    let running = execution.attempts.of_stage(stage).filter(|(.., attempt)| !attempt.is_queued);
    let mut elapsed = Vec::from_iter(running.map(|(.., attempt)| now.saturating_sub(attempt.started)));
    // The oldest may be on a slow worker, and says nothing about the holders.
    let middle = elapsed.len() / 2;
    let median = *(!elapsed.is_empty()).then(|| elapsed.select_nth_unstable(middle).1)?;
    let task_time =
        readers.metrics.mean_task_time().map_or(median * UNTIMED_READER_FACTOR, |mean| mean.max(median));
    let unfinished = readers.expected_tasks().saturating_sub(readers.metrics.accepted());
    Some(((task_time * unfinished).as_secs_f64(), elapsed.iter().sum::<Duration>().as_secs_f64()))
}

/// Moves the excess of runs to the workers that have become available, and have under half of an even share. The excess
/// behind a weak link goes to any worker with room. A split goes only to a worker that is close to its input.
///
/// It also returns by what share that shortens the time for which the busiest link must serve.
fn choose_targets(
    execution: &Execution,
    stage: usize,
    never_away: &BTreeSet<WorkerIdx>,
) -> (Vec<(TaskId, WorkerIdx)>, f64) {
    let State { graph, workers, .. } = execution.state();
    let tasks = || graph[stage].tasks().map(|index| TaskId::whole(stage, index));
    let mut held = vec![0u32; workers.all().len()];
    tasks().for_each(|task| held[usize::from(execution.runs().last_holder(task))] += 1);
    let is_available = |worker| is_available(execution, worker);
    let sharing = workers.usable().filter(|&worker| is_available(worker) || held[usize::from(worker)] > 0);
    let capacity = |worker: WorkerIdx| f64::from(workers[worker].slots()) * execution.speed(worker).link;
    let per_slot = f64::from(graph[stage].done()) / sharing.map(capacity).sum::<f64>().max(1.0);
    let is_weak = |worker| execution.speed(worker).has_weak_link();
    let even_share =
        |worker: WorkerIdx| (per_slot * capacity(worker)).ceil() as u32 - u32::from(is_weak(worker));
    let busiest = |held: &[u32]| {
        workers.all().map(|it| f64::from(held[usize::from(it)]) / capacity(it)).fold(0.0, f64::max)
    };
    let load_before = busiest(&held);
    let has_arrived =
        |&it: &WorkerIdx| !never_away.contains(&it) && 2 * held[usize::from(it)] < even_share(it);
    let arrived = BTreeSet::from_iter(workers.usable().filter(has_arrived));
    let lacking = workers.usable().filter(|&it| is_available(it) && held[usize::from(it)] < even_share(it));
    let mut room = BTreeMap::from_iter(lacking.map(|it| (it, even_share(it) - held[usize::from(it)])));
    let mut targets = Vec::new();
    // Each group's search goes on from its last target, so its members get runs in turn.
    let mut turns = vec![Some(0); graph[stage].groups.len()];
    let has_weak_holders = workers.all().any(|it| is_weak(it) && held[usize::from(it)] > even_share(it));
    room.retain(|it, _| has_weak_holders || arrived.contains(it));
    for task in tasks() {
        let holder = execution.runs().last_holder(task);
        if held[usize::from(holder)] <= even_share(holder) || !graph.is_needed(task) {
            continue;
        }
        let group = graph.group_of(task);
        let members = graph[stage].groups[group].members();
        let member = |turn: usize| members[turn % members.len()].worker;
        let has_room = |&turn: &usize| room.get(&member(turn)).is_some_and(|&room| room > 0);
        turns[group] = turns[group].and_then(|last| (last + 1..=last + members.len()).find(has_room));
        if let Some(target) = turns[group].map(member) {
            room.entry(target).and_modify(|room| *room -= 1);
            held[usize::from(holder)] -= 1;
            targets.push((task, target));
        }
    }
    (targets, 1.0 - busiest(&held) / load_before)
}

fn is_available(execution: &Execution, worker: WorkerIdx) -> bool {
    execution.workers[worker].is_idle() || execution.attempts.count_on(worker) > 0
}

fn recompute_on(execution: &mut Execution, task: TaskId, target: WorkerIdx, now: Duration) {
    // A copy may have taken its place, or it may wait for a file that it reads.
    if execution.graph.state(task) == TaskState::Ready {
        execution.pin_ready(task, target, now);
    }
}
