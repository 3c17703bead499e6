//! Adopting the runs that workers finished or copied under earlier leaders, or before they were declared dead.
//!
//! Task state is not in the replicated log, so a new leader learns it from the workers. Map and reduce tasks
//! are fixed by the plan, so any attempt at one will do. Batches were the old leader's choice, and two old
//! leaders may have chosen differently. Merged runs therefore wait as candidates until the scheduler starts.
//! A disjoint set of their batches is then kept, and all other runs are batched afresh. How to split a task was
//! also the old leader's choice, and its fragments are not kept.
//!
//! Running attempts are adopted too, or a task that takes longer than a leader lasts would never end.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{AttemptId, Coverage, HashRanges, OngoingAttempt, StageId, TaskOutput};

use crate::execution::{Execution, State, batching, lineage};
use crate::graph::{TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::runs::coverage;

/// A shorter task would have ended during the election, unless it is waiting for an input that was lost with the old leader. Nobody
/// can redirect it, and it would hold its slot until that worker is declared dead.
const MIN_TIME_TO_OUTLAST_ELECTION: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Adoption {
    /// The runs that were made from each batch, by its stage, its part of the previous level, and its coverage.
    candidates: BTreeMap<(usize, u32, Coverage), Vec<ReportedRun>>,
    /// The running attempts that have been reported, until they are continued or cancelled.
    ongoing: Vec<(WorkerIdx, OngoingAttempt)>,
}

#[derive(Debug, PartialEq, Eq)]
struct ReportedRun {
    ranges: HashRanges,
    holder: WorkerIdx,
    attempt: AttemptId,
    run_bytes: u64,
}

/// What to do with reported output that belongs to no running attempt.
pub enum AdoptionDecision {
    /// The output is known already, or consists of files, which the scheduler never deletes.
    Ignore,
    /// The output is a merged run, and is kept as a candidate until the scheduler starts.
    Candidate,
    Accept(TaskId),
    /// The output is a run of a task that this leader has accepted before.
    AddHolder(TaskId),
    Drop,
}

impl Adoption {
    /// `is_held` says that the worker has just listed the output as one that it holds.
    pub fn consider(
        &mut self,
        execution: &Execution,
        holder: WorkerIdx,
        output: &TaskOutput,
        is_held: bool,
    ) -> AdoptionDecision {
        let graph = &execution.graph;
        let stage = usize::from(output.stage.0);
        let whole = output
            .fragment
            .is_none()
            .then(|| identify(graph, output.stage, output.ranges, &output.coverage))
            .flatten();
        let task = whole.or_else(|| identify_fragment(execution, output.attempt));
        if task.is_some_and(|task| execution.runs().accepted(task) == Some((holder, output.attempt))) {
            return AdoptionDecision::Ignore;
        }
        // A late report of one of this leader's own attempts does not count, since a cancelled one may have been deleted.
        let is_from_earlier_term = execution.runs().age_of(output.attempt).is_some_and(|age| age > 0);
        let is_run = task.is_some_and(|task| !graph.writes_files(task));
        let is_usable =
            (is_from_earlier_term || (is_held && is_run)) && execution.workers[holder].may_return_runs();
        let is_known = |&task: &TaskId| {
            task.is_fragment() || !graph.awaits_output(task) || graph[stage].reader_of(task.index).is_some()
        };
        let has_been_counted =
            |&task: &TaskId| task.is_fragment() || graph[stage].metrics.was_accepted(task.index);
        if let Some(task) =
            task.filter(|task| is_usable && is_run && is_known(task) && has_been_counted(task))
        {
            return AdoptionDecision::AddHolder(task);
        }
        if output.fragment.is_some() || task.is_some_and(TaskId::is_fragment) {
            return if output.files.is_empty() { AdoptionDecision::Drop } else { AdoptionDecision::Ignore };
        }
        let merge =
            graph.stages().get(stage).filter(|it| is_usable && it.is_merge() && !execution.has_started);
        let ranges = output.ranges;
        if let Some(merge) = merge.filter(|it| ranges.start < ranges.end && ranges.end <= it.shape().ranges) {
            let run_bytes = output.stats.run_bytes.0;
            let run = ReportedRun { ranges, holder, attempt: output.attempt, run_bytes };
            let runs = self
                .candidates
                .entry((stage, ranges.start / merge.shape().ranges_per_batch(), output.coverage.clone()))
                .or_default();
            if runs.contains(&run) {
                return AdoptionDecision::Ignore;
            }
            runs.push(run);
            return AdoptionDecision::Candidate;
        }
        match task.filter(|&task| is_usable && graph.awaits_output(task)) {
            Some(task) => AdoptionDecision::Accept(task),
            None if graph.stages().get(stage).is_some_and(|it| it.node().consumer.is_none()) => {
                AdoptionDecision::Ignore
            }
            None => AdoptionDecision::Drop,
        }
    }

    /// The ranges and the holder of each of a stage's candidates.
    pub fn merged_runs(&self, stage: usize) -> impl Iterator<Item = (HashRanges, WorkerIdx)> + '_ {
        let runs = self.candidates.iter().filter(move |(key, _)| key.0 == stage).flat_map(|(_, runs)| runs);
        runs.map(|run| (run.ranges, run.holder))
    }

    pub fn forget_holder(&mut self, holder: WorkerIdx) {
        self.candidates.values_mut().for_each(|runs| runs.retain(|run| run.holder != holder));
        self.ongoing.retain(|&(worker, _)| worker != holder);
    }

    pub fn add_attempt(&mut self, worker: WorkerIdx, ongoing: OngoingAttempt) {
        self.ongoing.push((worker, ongoing));
    }

    pub fn attempt_ended(&mut self, attempt: AttemptId) {
        self.ongoing.retain(|(_, ongoing)| ongoing.attempt != attempt);
    }

    /// Continues each reported attempt that this leader could have started itself, and cancels those that it never could. An
    /// attempt whose input has been lost may have read it already, so a long one runs on until it ends or that input is back.
    pub fn resume_attempts(&mut self, execution: &mut Execution, now: Duration) {
        self.ongoing.retain_mut(|(worker, ongoing)| {
            let worker = *worker;
            let State { graph, workers, attempts, .. } = execution.state();
            let lacks_input = |task| graph.state(task) == TaskState::Blocked || !graph.has_inputs(task);
            let is_stuck = |task: TaskId| {
                let usual = graph[task.stage].metrics.mean_task_time();
                lacks_input(task) && usual.is_some_and(|usual| usual < MIN_TIME_TO_OUTLAST_ELECTION)
            };
            let may_run = |&task: &TaskId| {
                (graph.state(task).is_runnable() || graph.state(task) == TaskState::Blocked)
                    && !is_stuck(task)
                    && workers[worker].is_usable()
                    && !attempts.is_running_on(task, worker)
                    && [graph.input_pass(task.stage), graph.output_pass(task.stage, &None)]
                        .map(|it| Some(it?.id))
                        == ongoing.passes
                    && !graph[task.stage].is_deferred(task.index)
            };
            let task = identify(graph, ongoing.stage, ongoing.ranges, &ongoing.coverage).filter(may_run);
            let lacks_input = task.is_some_and(lacks_input);
            let Some(task) = task.filter(|_| execution.drop_unusable_targets(worker, ongoing)) else {
                execution.decline_attempt(execution.workers[worker].id, ongoing.attempt);
                return false;
            };
            if !lacks_input {
                let targets = std::mem::take(&mut ongoing.replica_targets);
                execution.add_attempt(task, worker, ongoing.attempt, targets, false, now);
            }
            lacks_input
        });
    }

    /// Keeps a disjoint set of the candidates' batches, greedily, starting with those that have the most
    /// finished work.
    pub fn keep_disjoint_batches(&mut self, execution: &mut Execution, now: Duration) {
        let mut candidates: Vec<_> = std::mem::take(&mut self.candidates).into_iter().collect();
        candidates.sort_by_key(|((stage, _, coverage), runs)| {
            (*stage, Reverse(runs.len() * coverage.count() as usize))
        });
        for ((stage, part, coverage), runs) in candidates {
            keep_batch(execution, stage, part, &coverage, runs, now);
        }
    }
}

/// Returns the fragment at which this attempt was the last to be accepted.
fn identify_fragment(execution: &Execution, attempt: AttemptId) -> Option<TaskId> {
    let graph = &execution.graph;
    let mut fragments = graph.fragments().split_tasks().flat_map(|task| graph.fragments().of(task));
    fragments.find(|&fragment| execution.runs().last_accepted(fragment) == attempt)
}

/// Rebuilds a batch and accepts its runs, or drops them if it overlaps one that has been kept.
fn keep_batch(
    execution: &mut Execution,
    stage: usize,
    part: u32,
    coverage: &Coverage,
    runs: Vec<ReportedRun>,
    now: Duration,
) {
    let inputs = unbatched_inputs(&execution.graph, stage, part, coverage).filter(|_| !runs.is_empty());
    let batch = inputs.map(|inputs| {
        let group = batching::nearest_group(execution, runs[0].holder, stage, part);
        let first_holder = execution.runs().last_holder(*inputs.first().expect("a batch has an input"));
        let graph = &mut execution.state.graph;
        let source_set = graph[stage].shape().source_set_of(first_holder);
        let batch = graph[stage].add_batch(part, group as u32, source_set);
        for input in inputs {
            graph[input.stage].metrics.mark_started(input.index);
            graph.join_batch(input, batch, graph[input.stage].metrics.mean_run_bytes());
        }
        graph[stage].close_batch(batch);
        batch
    });
    let width = execution.graph[stage].shape().width;
    for run in runs {
        let graph = &execution.graph;
        let task = batch
            .zip(graph[stage].shape().part_with_ranges(run.ranges))
            .map(|(batch, part)| TaskId::whole(stage, batch * width + part % width));
        match task.filter(|_| execution.runs().age_of(run.attempt).is_some()) {
            Some(task) if graph.state(task) == TaskState::Done => {
                lineage::add_holder(execution, task, run.holder, run.attempt, now)
            }
            Some(task) => {
                execution.mark_done(task, run.holder, run.attempt);
                execution.state.graph[stage].count_acceptance(task.index, run.run_bytes);
            }
            None => execution.drop_run(run.holder, run.attempt),
        }
    }
}

/// Returns the task that matches this description exactly.
fn identify(graph: &TaskGraph, stage: StageId, ranges: HashRanges, coverage: &Coverage) -> Option<TaskId> {
    let number = usize::from(stage.0);
    let stage = graph.stages().get(number)?;
    let part = stage.shape().part_with_ranges(ranges)?;
    let piece = coverage.iter().next().filter(|&piece| piece < stage.node().pieces)?;
    let task = match stage.is_map() {
        true => TaskId::whole(number, piece),
        false if stage.is_merge() => task_with_piece(graph, number, part, piece)?,
        false => TaskId::whole(number, part),
    };
    let is_fixed = !stage.is_merge() || stage.batch_of(task.index).is_some_and(|batch| batch.closed);
    (is_fixed && coverage::of_task(graph, task) == *coverage).then_some(task)
}

/// The task of a merge stage whose run holds one part of a piece, if the piece has been batched that far.
fn task_with_piece(graph: &TaskGraph, stage: usize, part: u32, piece: u32) -> Option<TaskId> {
    let width = graph[stage].shape().width;
    let input = input_with_piece(graph, stage, part / width, piece)?;
    let batch = graph[input.stage].reader_of(input.index)?;
    Some(TaskId::whole(stage, batch * width + part % width))
}

/// The task from whose run a stage reads one part of a piece.
fn input_with_piece(graph: &TaskGraph, stage: usize, part: u32, piece: u32) -> Option<TaskId> {
    match graph.level_before(stage) {
        Some(level) => task_with_piece(graph, level, part, piece),
        None => (piece < graph[stage].node().pieces).then(|| graph.input_task(stage, piece)),
    }
}

/// The tasks of a stage's producers that make up exactly this coverage, if none is in a batch yet.
fn unbatched_inputs(
    graph: &TaskGraph,
    stage: usize,
    part: u32,
    coverage: &Coverage,
) -> Option<BTreeSet<TaskId>> {
    let inputs: BTreeSet<_> =
        coverage.iter().map(|piece| input_with_piece(graph, stage, part, piece)).collect::<Option<_>>()?;
    let are_unbatched = inputs.iter().all(|input| graph[input.stage].reader_of(input.index).is_none());
    let is_exact = || coverage::of_inputs(graph, &Vec::from_iter(inputs.iter().copied())) == *coverage;
    (are_unbatched && !inputs.is_empty() && is_exact()).then_some(inputs)
}
