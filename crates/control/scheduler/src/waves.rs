//! [Waves](tidewater_types::Wave): attempts at a reduce task that start while its batch is still open.
//!
//! Such an attempt is queued, retried, redirected and preempted like any other. But its run is not accepted. It becomes the
//! task's *checkpoint*, and the task is blocked again. The next attempt reads the checkpoint in place of the runs that it covers.
//!
//! Lineage knows nothing of checkpoints, and keeps those runs. So a task whose checkpoint is lost simply reads them, and it
//! can be split as if there had been no wave.
//!
//! The task that has read least gets a wave whenever the unread runs would take too much memory. The tasks therefore take
//! turns, and each wave is about twice as large as a task's share of that memory.
//!
//! A wave costs processor time, so a worker gives waves only the slots that its producers can do without. It gives them more while
//! those tasks spend much of their time waiting, for their input or for the disk, and fewer when they do not. With no such waits
//! there is no wave.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{AttemptId, Coverage, JobPlan, StageKind, TaskOutput, TaskStats, Wave, WavePlan};

use crate::execution::{BatchInputs, Execution};
use crate::graph::{QueueKind, TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::workers::Workers;

/// Waves end at about this many marks, so that many of them can share a list of sources.
const MARKS: u32 = 64;
/// What is unread when the producers end holds up the job, so it is at most this share of the input.
const MAX_UNREAD_SHARE: f64 = 0.1;
/// Every wave rewrites a checkpoint, so the unread runs may grow to this share of the checkpoints even if they must spill.
const MIN_UNREAD_OVER_CHECKPOINTS: f64 = 0.25;

/// This bounds the work that the end of a wave causes, on average.
const RANGES_REVIEWED_PER_WAVE: u32 = 256;
/// Producers that are blocked for more than this share of their time would be as fast with fewer slots.
const TARGET_BLOCKED_SHARE: f64 = 0.4;
/// Each of their tasks moves this many slots, times its distance from that share.
const SLOTS_PER_BLOCKED_SHARE: f64 = 1.5;

/// The stages that run in waves.
#[derive(Debug)]
pub struct Waves(BTreeMap<usize, StageWaves>);

#[derive(Debug)]
struct StageWaves {
    plan: WavePlan,
    /// Where a wave that starts now ends.
    latest: Arc<Mark>,
    /// The marks of adopted checkpoints, each with whether `latest` includes it. Until it does, they cannot be read.
    adopted: Vec<(Arc<Mark>, bool)>,
    checkpoints: BTreeMap<u32, Checkpoint>,
    /// How many waves each worker may have at a time.
    slots: BTreeMap<WorkerIdx, f64>,
    /// A cache of the runs between some marks and `latest`.
    unread: Vec<(Option<Arc<Mark>>, Arc<BatchInputs>)>,
}

/// The pieces that were in the batch at some moment.
#[derive(Debug, Default, PartialEq, Eq)]
struct Mark {
    pieces: u32,
    coverage: Coverage,
}

#[derive(Clone, Debug)]
struct Checkpoint {
    mark: Arc<Mark>,
    holder: WorkerIdx,
    run: AttemptId,
    partitions: u32,
    bytes: u64,
}

/// What an attempt that is a wave has been asked to do.
#[derive(Debug)]
pub struct WaveAttempt {
    pub wave: Wave,
    from: Option<Checkpoint>,
    to: Arc<Mark>,
}

impl WaveAttempt {
    pub fn coverage(&self) -> Coverage {
        self.to.coverage.clone()
    }
}

impl Mark {
    fn includes(&self, other: &Self) -> bool {
        other.coverage.iter().all(|piece| self.coverage.contains(piece))
    }
}

impl Waves {
    pub fn new(plan: &JobPlan, graph: &TaskGraph) -> Self {
        let waves_of = |stage: usize| {
            let StageKind::Reduce { exchange } = graph[stage].node().kind else { return None };
            let plan = plan.exchanges[exchange].waves?;
            let (latest, adopted, checkpoints, slots, unread) = Default::default();
            Some((stage, StageWaves { plan, latest, adopted, checkpoints, slots, unread }))
        };
        Self((0..graph.stage_count()).filter_map(waves_of).collect())
    }

    /// Call this when one of a stage's inputs has lost its holder.
    pub fn input_moved(&mut self, stage: usize) {
        self.0.entry(stage).and_modify(|waves| waves.unread.clear());
    }

    pub fn is_holder(&self, worker: WorkerIdx) -> bool {
        self.0.values().flat_map(|waves| waves.checkpoints.values()).any(|it| it.holder == worker)
    }

    fn of(&self, task: TaskId) -> Option<&StageWaves> {
        self.0.get(&task.stage).filter(|_| !task.is_fragment())
    }
}

impl StageWaves {
    /// A checkpoint on a slow or a silent worker is not waited for, but is kept in case that recovers.
    fn readable_checkpoint(&self, range: u32, workers: &Workers) -> Option<&Checkpoint> {
        self.checkpoints.get(&range).filter(|it| workers[it.holder].state().keeps_attempts())
    }

    /// Moves the latest mark to the end of the batch if that is far enough, and returns whether it did.
    fn advance(&mut self, graph: &TaskGraph, stage: usize) -> bool {
        let batch = graph[stage].batch(0);
        let step = if batch.closed { 1 } else { graph[stage].node().pieces.div_ceil(MARKS) };
        if batch.pieces < self.latest.pieces + step {
            return false;
        }
        let coverage = Coverage::from_pieces(batch.inputs.clone()).expect("a task joins one batch");
        self.latest = Arc::new(Mark { pieces: batch.pieces, coverage });
        self.adopted
            .iter_mut()
            .for_each(|(mark, is_included)| *is_included = *is_included || self.latest.includes(mark));
        self.unread.clear();
        true
    }

    /// Returns the blocked tasks that should have a wave, the most urgent first. Each comes with whether its holder is leaving.
    fn due_ranges(&self, graph: &TaskGraph, workers: &Workers, stage: usize) -> Vec<(u32, bool)> {
        let tasks = &graph[stage];
        let piece_bytes = tasks.batch(0).bytes as f64 / f64::from(tasks.batch(0).pieces.max(1));
        let held = self.checkpoints.values().map(|it| it.bytes as f64).sum::<f64>();
        let free = self.plan.memory.0 as f64 * workers.usable().count() as f64 - held;
        let max_unread = match free < 0.0 && !self.plan.is_forced {
            true => f64::INFINITY,
            false => free.min(MAX_UNREAD_SHARE * piece_bytes * f64::from(tasks.node().pieces)),
        };
        let max_unread = max_unread.max(held * MIN_UNREAD_OVER_CHECKPOINTS);

        let is_ahead = |it: &Checkpoint| {
            self.adopted.iter().any(|(mark, is_included)| !is_included && Arc::ptr_eq(mark, &it.mark))
        };
        let is_waiting = |range: &u32| {
            tasks.state(*range) == TaskState::Blocked && !self.checkpoints.get(range).is_some_and(is_ahead)
        };
        let mut waiting = Vec::from_iter(tasks.tasks().filter(is_waiting).map(|range| {
            let checkpoint = self.readable_checkpoint(range, workers);
            let must_move = checkpoint.is_some_and(|it| workers[it.holder].is_leaving());
            (must_move, self.latest.pieces - checkpoint.map_or(0, |it| it.mark.pieces), range)
        }));
        waiting.sort_unstable();
        let bytes = |pieces: u64| pieces as f64 * piece_bytes / f64::from(tasks.shape().ranges);
        let mut unread = 0;
        let is_due = |&(must_move, pieces, _): &(bool, u32, u32)| {
            unread += u64::from(pieces);
            must_move || bytes(unread) > max_unread
        };
        Vec::from_iter(waiting.into_iter().filter(is_due))
            .into_iter()
            .rev()
            .map(|(must_move, _, range)| (range, must_move))
            .collect()
    }
}

/// Call this when a run has joined a stage's batch.
pub fn input_added(execution: &mut Execution, stage: usize, now: Duration) {
    if execution.waves.0.get_mut(&stage).is_some_and(|waves| waves.advance(&execution.graph, stage)) {
        queue_due(execution, stage, now);
    }
}

pub fn tick(execution: &mut Execution, now: Duration) {
    Vec::from_iter(execution.waves.0.keys().copied())
        .into_iter()
        .for_each(|stage| queue_due(execution, stage, now));
}

fn queue_due(execution: &mut Execution, stage: usize, now: Duration) {
    let Execution { graph, workers, waves, .. } = &*execution;
    if !execution.has_started || graph[stage].batch(0).closed {
        return;
    }
    let waves = &waves.0[&stage];
    let owner = |range| execution.owner_of(TaskId::whole(stage, range)).map(|(_, owner)| owner);
    let mut taken = BTreeMap::<_, f64>::new();
    for range in graph[stage].tasks().filter(|&range| graph[stage].state(range).is_runnable()) {
        *taken.entry(owner(range)).or_default() += 1.0;
    }
    let least = f64::from(u8::from(waves.plan.is_forced));
    let all_slots: f64 = waves.slots.values().sum();
    let mut due = waves.due_ranges(graph, workers, stage);
    due.retain(|&(range, must_move)| {
        let slots = owner(range).map_or(all_slots, |owner| waves.slots.get(&owner).copied().unwrap_or(0.0));
        let taken = taken.entry(owner(range)).or_default();
        *taken += 1.0;
        must_move || *taken <= slots.max(least)
    });
    due.into_iter().for_each(|(range, _)| execution.enqueue(TaskId::whole(stage, range)));
    execution.wake_group(stage, 0, now);
}

/// Learns from a task that has been accepted how many slots its worker can spare for the waves of its consumer.
pub fn record_waits(execution: &mut Execution, task: TaskId, worker: WorkerIdx, stats: &TaskStats) {
    let Some(waves) =
        execution.graph[task.stage].node().consumer.and_then(|it| execution.waves.0.get_mut(&it))
    else {
        return;
    };
    let blocked_share = f64::from(stats.blocked_milliseconds) / f64::from(stats.milliseconds.max(1));
    let slots = waves.slots.entry(worker).or_default();
    // A wave also counts while it waits in its worker's queue.
    let most = f64::from(execution.workers[worker].slots()) + 1.0;
    *slots = (*slots + SLOTS_PER_BLOCKED_SHARE * (blocked_share - TARGET_BLOCKED_SHARE)).clamp(0.0, most);
}

/// Returns the position in its group of the worker that a task prefers. The first waves are dealt out in turn, so that the
/// checkpoints fill all the workers' memory evenly.
pub fn owner_of(execution: &Execution, task: TaskId) -> Option<u32> {
    let members = execution.graph[task.stage].groups.first()?.members();
    match execution.waves.of(task)?.checkpoints.get(&task.index) {
        Some(it) => Some(execution.workers[it.holder].memberships_in(task.stage).next()?.member),
        None if execution.graph[task.stage].batch(0).closed => None,
        None => task.index.checked_rem(members.len() as u32),
    }
}

/// Takes a wave for a worker, ahead of its other tasks. A task without an owner goes first, because it has most to read.
pub fn take(execution: &mut Execution, worker: WorkerIdx, is_queued: bool) -> Option<TaskId> {
    let Execution { graph, workers, waves, .. } = execution;
    waves.0.keys().find_map(|&stage| {
        let member = workers[worker].memberships_in(stage).next()?.member;
        // The last waves are queued by the usual rule, which keeps the end of a stage even.
        let has_room = !is_queued || !graph[stage].batch(0).closed;
        let queues = [QueueKind::Shared, QueueKind::Member(member)];
        let range = has_room.then(|| queues.into_iter().find_map(|queue| graph[stage].pop(0, queue)))??;
        Some(TaskId::whole(stage, range))
    })
}

/// Returns the wave that an attempt would be if it started now. It is none if it would neither read nor write a checkpoint.
pub fn next_wave(execution: &Execution, task: TaskId) -> Option<WaveAttempt> {
    let waves = execution.waves.of(task)?;
    let stage = &execution.graph[task.stage];
    let batch = stage.batch(0);
    let from = waves.readable_checkpoint(task.index, &execution.workers).cloned();
    let range_bytes = stage.input_bytes(task.index) as f64 * f64::from(stage.node().pieces)
        / f64::from(batch.pieces.max(1));
    let partitions =
        from.as_ref().map_or((range_bytes / waves.plan.partition_size.0 as f64) as u32, |it| it.partitions);
    let wave = Wave { partitions, is_last: batch.closed };
    (from.is_some() || !batch.closed).then(|| WaveAttempt { wave, from, to: waves.latest.clone() })
}

/// Returns the sources and the coverage of a task's next attempt, if that is a wave.
pub fn inputs_of(execution: &mut Execution, task: TaskId) -> Option<Arc<BatchInputs>> {
    let WaveAttempt { from, to, .. } = next_wave(execution, task)?;
    let mark = from.as_ref().map(|it| it.mark.clone());
    let cached = execution.waves.of(task)?.unread.iter().find(|(other, _)| *other == mark);
    let unread = cached.map(|(_, unread)| unread.clone()).unwrap_or_else(|| {
        let is_unread = |&piece: &u32| mark.as_ref().is_none_or(|mark| !mark.coverage.contains(piece));
        let inputs =
            to.coverage.iter().filter(is_unread).map(|piece| execution.graph.input_task(task.stage, piece));
        let runs =
            execution.runs_of(task, inputs.collect()).expect("a task that can run has a run for each input");
        let unread =
            Arc::new(BatchInputs::new(runs, to.coverage.clone(), |worker| execution.workers[worker].id));
        if execution.graph.has_inputs(task) {
            execution.waves.0.entry(task.stage).and_modify(|waves| waves.unread.push((mark, unread.clone())));
        }
        unread
    });
    let Some(Checkpoint { holder, run, .. }) = from else { return Some(unread) };
    Some(Arc::new(unread.with_run(holder, execution.workers[holder].id, run)))
}

/// Makes the run of a wave its task's checkpoint.
pub fn wave_ended(
    execution: &mut Execution,
    task: TaskId,
    holder: WorkerIdx,
    wave: &WaveAttempt,
    output: &TaskOutput,
    now: Duration,
) {
    execution.cancel_all(task, now);
    replace(execution, task, Some(Checkpoint::new(wave.to.clone(), holder, wave.wave, output)));
    execution.graph[task.stage].metrics.record_wave(task.index);
    execution.graph.set_state(task, TaskState::Blocked);
    let stage = &execution.graph[task.stage];
    if stage.batch(0).closed {
        execution.requeue(task, now);
    } else if stage.metrics.waves().is_multiple_of(stage.shape().ranges.div_ceil(RANGES_REVIEWED_PER_WAVE)) {
        queue_due(execution, task.stage, now);
    }
}

impl Checkpoint {
    fn new(mark: Arc<Mark>, holder: WorkerIdx, wave: Wave, output: &TaskOutput) -> Self {
        Self {
            mark,
            holder,
            run: output.attempt,
            partitions: wave.partitions,
            bytes: output.stats.run_bytes.0,
        }
    }
}

/// Keeps or deletes a checkpoint that belongs to no running attempt. `is_held` says that its worker has just listed it.
pub fn adopt(execution: &mut Execution, holder: WorkerIdx, wave: Wave, output: &TaskOutput, is_held: bool) {
    let task = TaskId::whole(output.stage.0.into(), output.ranges.start);
    let Execution { graph, workers, waves, .. } = execution;
    let Some(waves) =
        waves.0.get_mut(&task.stage).filter(|_| graph[task.stage].tasks().contains(&task.index))
    else {
        return execution.drop_run(holder, output.attempt);
    };
    let current = waves.checkpoints.get(&task.index);
    if current.is_some_and(|it| it.run == output.attempt) {
        return;
    }
    let mark = Arc::new(Mark { pieces: output.coverage.count(), coverage: output.coverage.clone() });
    let is_useful = (is_held || graph.age_of(output.attempt).is_some_and(|age| age > 0))
        && workers[holder].may_return_runs()
        && graph.state(task) == TaskState::Blocked
        && current.is_none_or(|it| it.mark.pieces < mark.pieces);
    if !is_useful {
        return execution.drop_run(holder, output.attempt);
    }
    let position = waves.adopted.iter().position(|(known, _)| *known == mark).unwrap_or_else(|| {
        waves.adopted.push((mark.clone(), waves.latest.includes(&mark)));
        waves.adopted.len() - 1
    });
    let checkpoint = Checkpoint::new(waves.adopted[position].0.clone(), holder, wave, output);
    replace(execution, task, Some(checkpoint));
}

/// Deletes a stage's checkpoints, and gives it no more waves. The caller must restart its attempts.
pub fn end(execution: &mut Execution, stage: usize) {
    let Some(waves) = execution.waves.0.remove(&stage) else { return };
    waves.checkpoints.into_values().for_each(|it| execution.drop_run(it.holder, it.run));
    if !execution.graph[stage].batch(0).closed {
        for task in execution.graph[stage].tasks().map(|range| TaskId::whole(stage, range)) {
            if execution.graph.state(task).is_runnable() {
                execution.graph.set_state(task, TaskState::Blocked);
            }
        }
    }
}

/// Deletes a task's checkpoint, if it has one. No attempt may be reading it.
pub fn discard(execution: &mut Execution, task: TaskId) {
    replace(execution, task, None);
}

fn replace(execution: &mut Execution, task: TaskId, new: Option<Checkpoint>) {
    let Some(StageWaves { checkpoints, .. }) = execution.waves.0.get_mut(&task.stage) else { return };
    let old = checkpoints.remove(&task.index);
    checkpoints.extend(new.map(|new| (task.index, new)));
    if let Some(old) = old {
        execution.drop_run(old.holder, old.run);
    }
}

/// Records that a task could not read a run. Returns whether that was its checkpoint.
pub fn run_lost(execution: &mut Execution, task: TaskId, run: AttemptId, now: Duration) -> bool {
    let checkpoint = execution.waves.of(task).and_then(|waves| waves.checkpoints.get(&task.index));
    let is_checkpoint = checkpoint.is_some_and(|it| it.run == run);
    if is_checkpoint {
        discard(execution, task);
        restart_readers(execution, |it| it.run == run, now);
    }
    is_checkpoint
}

/// Call this when a worker's checkpoints can no longer be read. If it `is_dead`, they are gone.
pub fn holder_lost(execution: &mut Execution, holder: WorkerIdx, is_dead: bool, now: Duration) {
    for waves in execution.waves.0.values_mut().filter(|_| is_dead) {
        waves.checkpoints.retain(|_, it| it.holder != holder);
    }
    restart_readers(execution, |it| it.holder == holder, now);
}

fn restart_readers(execution: &mut Execution, is_lost: impl Fn(&Checkpoint) -> bool, now: Duration) {
    let reads_one = |wave: &WaveAttempt| wave.from.as_ref().is_some_and(&is_lost);
    let readers =
        execution.attempts.iter().filter(|(.., attempt)| attempt.wave.as_deref().is_some_and(reads_one));
    for (task, worker) in Vec::from_iter(readers.map(|(task, worker, _)| (task, worker))) {
        execution.cancel(task, worker, now);
        execution.requeue_if_stopped(task, now);
    }
}

/// If a task must read all its input at the end, while most others have checkpoints, returns the slots that there are for each
/// such task.
pub fn slots_for_catching_up(execution: &Execution, task: TaskId) -> Option<u32> {
    let stage = &execution.graph[task.stage];
    let waves = execution.waves.of(task).filter(|_| stage.metrics.waves() > 0)?;
    let is_behind = |&range: &u32| {
        stage.state(range).is_wanted() && waves.readable_checkpoint(range, &execution.workers).is_none()
    };
    execution.usable_slots().checked_div(stage.tasks().filter(is_behind).count() as u32)
}
