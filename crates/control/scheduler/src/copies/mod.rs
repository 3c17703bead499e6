//! Giving runs further [holders](crate::runs). A worker pulls each copy in the background, and no task waits for one.
//!
//! A run is copied to another failure domain for either of two reasons. It is small and would be costly to recompute
//! ([`worth`]), or its holder is leaving ([`departure`]). If its holder has a spill [`store`], it is saved there instead.

mod departure;
mod store;
mod worth;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{AttemptId, TaskStats};

use self::departure::Departure;
use self::worth::StageCosts;
use crate::execution::{Execution, lineage};
use crate::graph::{InputRun, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::job::JobInfo;
use crate::{capacity, redirects, work};

const MAX_COPIES_PER_HOLDER: usize = 3;
/// A run of this size fills a link by itself. Several at once would all end late, and all be lost if the holder is.
const MIN_BYTES_TO_COPY_ALONE: f64 = 4e6;
/// A run that could not be copied to this many workers is probably corrupt, which its readers will find.
const MAX_FAILURES_PER_RUN: u8 = 3;
/// A review reads every task's record.
const REVIEW_INTERVAL: Duration = Duration::from_millis(300);
/// A copy to a worker whose disk hangs may never end.
const COPY_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub struct Copier {
    /// This bounds the leader's memory.
    max_copies: usize,
    costs: StageCosts,
    /// For each stage, whether its runs are worth copying.
    is_worthwhile: Vec<bool>,
    /// Whether losses follow each other. The next may then come before a lost copy has been replaced, so a run gets two.
    expects_losses: bool,
    has_lost_many: bool,
    /// By holder.
    outgoing: BTreeMap<WorkerIdx, Outgoing>,
    /// By run.
    in_flight: BTreeMap<AttemptId, Transfer>,
    failures: BTreeMap<AttemptId, u8>,
    /// The runs that workers have failed to open since the last tick.
    unopened: BTreeSet<(WorkerIdx, AttemptId)>,
    departures: BTreeMap<WorkerIdx, Departure>,
    /// The workers take turns as targets.
    last_target: WorkerIdx,
    needs_review: bool,
    next_review: Duration,
    /// [`crate::execution::State::worker_changes`] at the last review.
    worker_changes: u64,
}

#[derive(Debug, Default)]
struct Outgoing {
    /// The last is copied first, and so later stages go before earlier ones.
    waiting: Vec<InputRun>,
    in_flight: usize,
}

#[derive(Debug)]
struct Transfer {
    task: TaskId,
    holder: WorkerIdx,
    /// It is the holder if the run is being saved.
    target: WorkerIdx,
    started: Duration,
}

impl Copier {
    pub fn new(max_copies: usize) -> Self {
        Self { max_copies, ..Self::default() }
    }

    /// Call this when a task has just been accepted.
    pub fn task_accepted(
        &mut self,
        job: &JobInfo,
        execution: &mut Execution,
        task: TaskId,
        stats: &TaskStats,
        now: Duration,
    ) {
        let graph = &execution.graph;
        if !task.is_fragment() {
            self.costs.record(task.stage, job.split_bytes(graph, task).max(graph.input_bytes(task)), stats);
            self.weigh_stages(execution, now);
        }
        let holder = execution.runs().last_holder(task);
        self.needs_review |= execution.workers[holder].is_leaving();
        if execution.has_started && !graph.writes_files(task) && self.wants_copy(execution, task) {
            self.outgoing.entry(holder).or_default().waiting.push(InputRun::of(task));
            self.start_copies(execution, holder, now);
        }
    }

    pub fn copy_ended(
        &mut self,
        execution: &mut Execution,
        target: WorkerIdx,
        run: AttemptId,
        has_succeeded: bool,
        now: Duration,
    ) {
        let Some((_, Transfer { task, holder, .. })) =
            self.in_flight.extract_if(run..=run, |_, transfer| transfer.target == target).next()
        else {
            return self.unopened.extend((!has_succeeded).then_some((target, run)));
        };
        self.outgoing.entry(holder).or_default().in_flight -= 1;
        if has_succeeded && target == holder {
            execution.run_saved(task, run);
            self.departures.entry(holder).and_modify(|it| it.record_move(&execution.graph, task));
        } else if has_succeeded && execution.workers[target].state().serves_runs() {
            lineage::add_holder(execution, task, target, run, now);
            self.outgoing
                .entry(holder)
                .or_default()
                .waiting
                .splice(..0, self.expects_losses.then(|| InputRun::of(task)));
            self.departures.entry(holder).and_modify(|it| it.record_move(&execution.graph, task));
        } else {
            *self.failures.entry(run).or_default() += 1;
            self.needs_review = true;
        }
        self.start_copies(execution, holder, now);
    }

    /// Forgets the copies that a worker was making. It will not report them, even if it is back by the next review.
    /// The loss also explains the copies that have failed, whose runs would otherwise soon be given up.
    pub fn worker_lost(&mut self, worker: WorkerIdx) {
        self.give_up(|transfer| transfer.target == worker);
        self.failures.clear();
    }

    /// Forgets the copies of runs that have been deleted.
    pub fn runs_deleted(&mut self, stages: &[usize]) {
        self.give_up(|transfer| stages.contains(&transfer.task.stage));
    }

    pub fn tick(&mut self, execution: &mut Execution, now: Duration) {
        if !self.unopened.is_empty() {
            store::recompute_unopened(execution, &std::mem::take(&mut self.unopened), now);
        }
        let is_wanted = self.needs_review || self.worker_changes != execution.worker_changes;
        if is_wanted && now >= self.next_review {
            self.next_review = now + REVIEW_INTERVAL;
            self.worker_changes = execution.worker_changes;
            self.weigh_stages(execution, now);
            store::spread_opened_runs(execution, now);
            self.review(execution, now);
        }
    }

    fn weigh_stages(&mut self, execution: &Execution, now: Duration) {
        let is_worthwhile =
            self.costs.worth_copying(execution, execution.losses.expected(now), self.max_copies);
        self.needs_review |= is_worthwhile != self.is_worthwhile;
        self.is_worthwhile = is_worthwhile;
        self.has_lost_many = self.has_lost_many || store::has_lost_many(execution);
        self.expects_losses = execution.losses.expected(now) > 1;
    }

    fn give_up(&mut self, is_hopeless: impl Fn(&Transfer) -> bool) {
        work::count(self.in_flight.len());
        for (_, transfer) in self.in_flight.extract_if(.., |_, transfer| is_hopeless(transfer)) {
            self.outgoing.entry(transfer.holder).or_default().in_flight -= 1;
        }
    }

    /// Finds every run that lacks a copy, and takes the next step for each worker that is leaving.
    fn review(&mut self, execution: &mut Execution, now: Duration) {
        let workers = &execution.workers;
        self.give_up(|it| {
            (it.target != it.holder && !workers[it.target].is_usable()) || now > it.started + COPY_TIMEOUT
        });
        self.outgoing.values_mut().for_each(|outgoing| outgoing.waiting.clear());
        let mut leaving = BTreeMap::<WorkerIdx, Vec<TaskId>>::new();
        let can_move = workers.usable().next().is_some();
        for (task, holder, _) in execution.runs().accepted_runs() {
            if workers[holder].is_leaving() && can_move {
                leaving.entry(holder).or_default().push(task);
            } else if self.wants_copy(execution, task) {
                self.outgoing.entry(holder).or_default().waiting.push(InputRun::of(task));
            }
        }
        self.needs_review = !leaving.is_empty();
        self.departures.retain(|holder, _| leaving.contains_key(holder));
        let slots_for_each = f64::from(execution.usable_slots()) / leaving.len().max(1) as f64;
        for (holder, tasks) in leaving {
            self.empty_worker(execution, holder, tasks, slots_for_each, now);
        }
        redirects::update_all(execution, now);
        for holder in Vec::from_iter(self.outgoing.keys().copied()) {
            self.start_copies(execution, holder, now);
        }
    }

    fn empty_worker(
        &mut self,
        execution: &mut Execution,
        holder: WorkerIdx,
        tasks: Vec<TaskId>,
        slots: f64,
        now: Duration,
    ) {
        let graph = &execution.graph;
        let is_in_use = |&task: &TaskId| match graph.fragments().is_repartition(task) {
            true => graph.state(task.parent()) == TaskState::Split,
            false => self.wants_copy(execution, task),
        };
        // The runs that nothing needs are kept to the last, because they may be the inputs of those that are not moved yet.
        if !tasks.iter().any(is_in_use) && execution.attempts.count_on(holder) == 0 {
            return tasks.into_iter().for_each(|task| lineage::retire(execution, task, now));
        }
        let in_flight =
            Vec::from_iter(self.in_flight.values().filter(|it| it.holder == holder).map(|it| it.task));
        let bytes_in_flight = in_flight.iter().map(|&task| departure::run_bytes(graph, task)).sum();
        let mut unmoved = tasks;
        let moved = Vec::from_iter(unmoved.extract_if(.., |task| count_copies(execution, *task) > 0));
        unmoved.retain(|task| self.wants_copy(execution, *task) && !in_flight.contains(task));
        // The time in which it had nothing to move says nothing about its rate.
        if in_flight.is_empty()
            && unmoved.iter().all(|&it| !self.failures.contains_key(&execution.runs().last_accepted(it)))
        {
            self.departures.remove(&holder);
        }
        let departure = self.departures.entry(holder).or_insert_with(|| Departure::new(now));
        let recomputed = departure.take_faster_to_recompute(graph, &mut unmoved, bytes_in_flight, slots, now);
        if !recomputed.is_empty() {
            departure::restart_maps_elsewhere(execution, holder, now);
        }
        moved.into_iter().chain(recomputed).for_each(|task| lineage::retire(execution, task, now));
        self.outgoing.entry(holder).or_default().waiting = unmoved.into_iter().map(InputRun::of).collect();
    }

    fn wants_copy(&self, execution: &Execution, task: TaskId) -> bool {
        let graph = &execution.graph;
        let holder = execution.runs().last_holder(task);
        let is_leaving = execution.workers[holder].is_leaving();
        let is_worthwhile = self.is_worthwhile.get(task.stage) == Some(&true)
            && execution.runs().spares().len() < self.max_copies;
        // A run that has been merged is needed again if the merged run is lost.
        let is_wanted = match is_worthwhile {
            true => graph.is_needed(task) || graph[graph.consumer(task.stage)].is_merge(),
            false => {
                (is_leaving || store::writes_through(execution, holder, self.has_lost_many))
                    && graph.is_needed(task)
            }
        };
        let wanted = 1 + usize::from(self.expects_losses && is_worthwhile && !is_leaving);
        is_wanted && !graph.fragments().is_repartition(task) && count_copies(execution, task) < wanted
    }

    fn start_copies(&mut self, execution: &mut Execution, holder: WorkerIdx, now: Duration) {
        let mut outgoing = self.outgoing.remove(&holder).unwrap_or_default();
        while let Some(task) = outgoing.waiting.last().map(|run| run.task()) {
            let is_large = departure::run_bytes(&execution.graph, task) >= MIN_BYTES_TO_COPY_ALONE;
            if outgoing.in_flight >= if is_large { 1 } else { MAX_COPIES_PER_HOLDER } {
                break;
            }
            outgoing.waiting.pop();
            if let Some((_, run)) = execution.runs().accepted(task).filter(|&(current, _)| current == holder)
                && !self.in_flight.contains_key(&run)
                && let failures = self.failures.get(&run).copied().unwrap_or(0)
                && failures < MAX_FAILURES_PER_RUN
                && self.wants_copy(execution, task)
                && let Some(target) = self.choose_target(execution, task, holder, failures)
            {
                outgoing.in_flight += 1;
                self.in_flight.insert(run, Transfer { task, holder, target, started: now });
                match target == holder {
                    true => execution.save_run(holder, run),
                    false => execution.copy_run(run, holder, target),
                }
            }
        }
        if outgoing.in_flight > 0 {
            self.outgoing.insert(holder, outgoing);
        }
    }

    /// Returns the holder itself if it is to save the run. Once that has failed, a run that needs a copy gets one on a worker.
    fn choose_target(
        &mut self,
        execution: &Execution,
        task: TaskId,
        holder: WorkerIdx,
        failures: u8,
    ) -> Option<WorkerIdx> {
        let info = &execution.workers[holder];
        let needs_copy = info.is_leaving() || self.is_worthwhile.get(task.stage) == Some(&true);
        match execution.saving_of(holder).is_usable() && (failures == 0 || !needs_copy) {
            true => Some(holder),
            false => self.next_target(execution, task, holder),
        }
    }

    /// Returns a usable worker that has room, and is in another failure domain if any such is.
    fn next_target(&mut self, execution: &Execution, task: TaskId, holder: WorkerIdx) -> Option<WorkerIdx> {
        let workers = &execution.workers;
        let in_turn = (self.last_target + 1..workers.all().end).chain(0..=self.last_target);
        let has_run =
            |other| other == holder || execution.runs().spares().of(task).any(|spare| spare == other);
        let bytes = departure::run_bytes(&execution.graph, task) as u64;
        let mut others = in_turn.filter(|&other| {
            !has_run(other)
                && workers[other].is_usable()
                && capacity::has_room_for_copy(&workers[other], bytes)
        });
        let is_apart =
            |&other: &WorkerIdx| workers[other].failure_domain() != workers[holder].failure_domain();
        let has_good_link = |&other: &WorkerIdx| !execution.speed(other).has_weak_link();
        self.last_target = others
            .clone()
            .filter(has_good_link)
            .find(is_apart)
            .or_else(|| others.clone().find(is_apart))
            .or_else(|| others.next())?;
        Some(self.last_target)
    }
}

fn count_copies(execution: &Execution, task: TaskId) -> usize {
    if execution.runs().saved.is_saved(task) {
        return usize::MAX;
    }
    execution.runs().spares().of(task).filter(|&holder| execution.workers[holder].is_usable()).count()
}
