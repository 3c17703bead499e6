//! Keeping a job's runs within its space, which is the free disk and the memory for runs.
//!
//! Runs are kept for lineage for as long as there is room. When the real sizes show that the job will not fit, it first deletes
//! the runs of the exchanges that have been reduced, and then those that have been merged. If that is not enough, an exchange goes on in [passes](Pass). Its producers
//! keep only the records of some ranges, those ranges are reduced, and the runs are deleted. Lineage then has the producers run
//! again, for the next ranges. Each pass is sized when it starts, and also takes the ranges whose output has been lost.
//!
//! Those sizes are sums over all disks, and come only from accepted runs. A single task may still need more than any one disk
//! has. If one keeps meeting full disks, the pass that it writes or reads is halved.
//!
//! If a later exchange would then need passes too, its first runs are deleted once they have been merged.
//!
//! A new leader learns each exchange's pass from the workers, and continues it.
//!
//! The sizes in the graph's metrics are always those of whole runs, as if there were no passes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{ByteCount, Exchange, Failure, FailureKind, Pass, PassId};

use crate::execution::{Execution, lineage};
use crate::graph::{TaskGraph, TaskState};
use crate::ids::{TaskId, WorkerIdx};
use crate::result::ResultTracker;
use crate::waiting::Room;

/// A pass is sized to fill this share of the space. The rest is for the tasks' own spills, and for errors.
const TARGET_FILL: f64 = 0.85;
const MAX_FILL: f64 = 0.94;
/// The passes may together exceed their target by this share of the space, so that there are fewer.
const MAX_ROUNDING: f64 = (MAX_FILL - TARGET_FILL) / 2.0;
/// The first tasks may be unlike the others, so nothing is done until the job holds this share of its space.
const MIN_FILL_TO_PROJECT: f64 = 0.1;
/// The exchanges that are not in passes may together take this share of the space.
const MAX_WHOLE_SHARE: f64 = 0.7;
/// A pass that is given up throws its runs away, so the next has at most this share of its ranges.
const MAX_NARROWED_SHARE: f64 = 0.8;
/// A task is taken to fit no disk once it has filled this many, or those of most workers.
const MAX_DISKS_FILLED_BY_TASK: usize = 4;
/// Less than this share of the space at hand is not worth waiting for.
const MIN_AWAITED_SHARE: f64 = 0.1;
/// The time of a pass is projected from the median of at least this many, so that one fault does not decide it.
const MIN_TIMED_PASSES: usize = 3;
/// An exchange that is projected to take this many times all the space counts as in passes before it has filled any.
const CERTAIN_OVERFLOW: f64 = 1.5;
/// A stage's files are projected before any disk is full from the smallest of at least this many tasks.
const MIN_TASKS_TO_PROJECT_FILES: u32 = 16;

#[derive(Debug)]
pub struct DiskSpace {
    last_pass: PassId,
    /// The most space that the job has been offered. What is free now is less by the job's own runs.
    offered: Option<ByteCount>,
    /// The latest offer, and what is missing from it for only a while.
    free: ByteCount,
    returning: ByteCount,
    /// The latest space at hand for all the jobs together.
    of_all_jobs: ByteCount,
    /// The most that it could have had without the other jobs.
    max_space: Option<ByteCount>,
    /// The most that has been missing from its offers for only a while.
    awaited: ByteCount,
    /// What its runs and files took at the last review.
    held: ByteCount,
    /// Whether `offered` includes what the job held at the first offer. Under a new leader, that can be most of its space.
    counts_adopted_runs: bool,
    /// The share of `offered` which it counts on. It falls when the disks fill all the same, and recovers with each pass.
    trust: f64,
    /// The workers whose disks have been full since runs were last deleted.
    full: BTreeSet<WorkerIdx>,
    /// The same workers for each task that has met them, once for each attempt.
    full_by_task: BTreeMap<TaskId, Vec<WorkerIdx>>,
    /// For each reduce stage in passes, when its present pass began, and how long its whole passes have taken, in ascending order.
    pass_starts: BTreeMap<usize, Duration>,
    pass_times: BTreeMap<usize, Vec<Duration>>,
    /// The share of its ranges that the present pass had room for. The last pass of a round may hold fewer.
    pass_shares: BTreeMap<usize, f64>,
    /// The stages whose runs are deleted as soon as they have been merged.
    transient: BTreeSet<usize>,
}

/// Whether most workers put the runs that do not fit in a spill store. Those that cannot then get no tasks while they are full.
fn overflows_to_store(execution: &Execution) -> bool {
    let usable = || execution.workers.iter().filter(|it| it.is_usable());
    2 * usable().filter(|it| it.store.is_usable()).count() > usable().count()
}

/// The bytes of the runs that lead to one reduce stage.
#[derive(Default)]
struct ExchangeSize {
    reducer: usize,
    /// With all its ranges at once.
    whole: f64,
    held: f64,
    /// At the end of its present pass, or of the pass that its producers are in.
    expected: f64,
}

impl DiskSpace {
    pub fn new(term: u32) -> Self {
        Self {
            last_pass: PassId { term, serial: 0 },
            offered: None,
            free: ByteCount(0),
            returning: ByteCount(0),
            of_all_jobs: ByteCount(0),
            max_space: None,
            awaited: ByteCount(0),
            held: ByteCount(0),
            counts_adopted_runs: false,
            trust: 1.0,
            full: BTreeSet::new(),
            full_by_task: BTreeMap::new(),
            pass_starts: BTreeMap::new(),
            pass_times: BTreeMap::new(),
            pass_shares: BTreeMap::new(),
            transient: BTreeSet::new(),
        }
    }

    pub fn offer(&mut self, space: ByteCount) {
        self.offered = self.offered.max(Some(space));
        self.free = space;
    }

    pub fn set_returning(&mut self, space: ByteCount) {
        self.returning = space;
    }

    /// Compares the job's needs with the space at hand, if more is about to return.
    pub fn room(&self, execution: &Execution, files: &ResultTracker) -> Room {
        let has_full_disk = !self.full.is_empty();
        let Some(offered) = self.offered.filter(|_| self.returning.0 > 0) else {
            return Room { has_full_disk, ..Room::default() };
        };
        let (held, expected) = self.totals(&execution.graph, files);
        let expected = expected - dispensable_bytes(&execution.graph);
        // What other jobs hold or expect to need is no reason to wait for the absent.
        let at_hand = (self.free.0 as f64 + held).max(self.of_all_jobs.0 as f64);
        let whole = (at_hand + self.returning.0 as f64).max(offered.0 as f64);
        let overflows = expected > MAX_FILL * at_hand
            && held >= MIN_FILL_TO_PROJECT * at_hand
            && !overflows_to_store(execution);
        let has_filled = self.is_full(execution) || self.tasks_that_fit_no_disk(execution).next().is_some();
        Room {
            is_partly_away: self.returning.0 as f64 >= MIN_AWAITED_SHARE * at_hand,
            is_short: (overflows || has_filled) && expected <= MAX_FILL * whole,
            has_full_disk,
        }
    }

    /// Call this when a wait has ended. The job no longer counts on space that is still away, and the disks that filled say nothing
    /// of what has returned.
    pub fn wait_ended(&mut self, execution: &Execution, files: &ResultTracker) {
        if self.room(execution, files).is_partly_away {
            let (held, _) = self.totals(&execution.graph, files);
            self.offered = self.offered.min(Some(self.free + ByteCount(held as u64)));
        }
        self.full.clear();
        self.full_by_task.clear();
    }

    fn totals(&self, graph: &TaskGraph, files: &ResultTracker) -> (f64, f64) {
        totals(
            &ExchangeSize::all(graph, &self.transient),
            files.stored_bytes(0..graph.stage_count()).0 as f64,
        )
    }

    pub fn set_max_space(&mut self, at_hand: ByteCount, awaited: ByteCount) {
        self.max_space = self.max_space.max(Some(ByteCount(at_hand.0.saturating_add(awaited.0))));
        self.awaited = self.awaited.max(awaited);
        self.of_all_jobs = at_hand;
    }

    pub fn held(&self) -> ByteCount {
        self.held
    }

    /// Whether the job can afford more runs than it needs, to end sooner.
    pub fn has_spare(&self, graph: &TaskGraph) -> bool {
        graph.stages().iter().all(|stage| stage.pass.is_none()) && self.left_at(TARGET_FILL, graph) >= 0.0
    }

    /// Returns how many bytes of runs the job could make twice without filling its space.
    pub fn room_for_repeats(&self, graph: &TaskGraph) -> f64 {
        self.left_at(MAX_FILL, graph)
    }

    fn left_at(&self, fill: f64, graph: &TaskGraph) -> f64 {
        let projected = || graph.stages().iter().map(|stage| stage.projected_run_bytes()).sum::<f64>();
        self.offered.map_or(f64::INFINITY, |offered| fill * self.trust * offered.0 as f64 - projected())
    }

    pub fn disk_filled(&mut self, task: TaskId, worker: WorkerIdx) {
        self.full.insert(worker);
        self.full_by_task.entry(task).or_default().push(worker);
    }

    /// Whether the job's runs seem to have filled the disks. If only a few are full, the others take their tasks.
    fn is_full(&self, execution: &Execution) -> bool {
        let full = self.full.iter().filter(|&&worker| execution.holds_runs(worker)).count();
        2 * full > execution.workers.iter().filter(|it| it.state().serves_runs()).count()
    }

    /// Continues the pass that a reduce stage's exchange was in under an earlier leader. Workers may hold runs of different passes, and
    /// the first that is reported stands. The runs of any other are dropped, as are whole ones.
    pub fn adopt_pass(&mut self, execution: &mut Execution, reducer: usize, pass: &Pass) {
        let graph = &execution.graph;
        if graph[reducer].pass.is_none()
            && pass.all_ranges == graph[reducer].shape().ranges
            && pass.share() > 0.0
        {
            self.pass_shares.insert(reducer, pass.share());
            execution.begin_pass(reducer, pass.clone());
        }
    }

    /// Starts the next pass or makes room, if either is due. Returns the stages whose runs it has deleted.
    pub fn review(&mut self, execution: &mut Execution, files: &ResultTracker, now: Duration) -> Vec<usize> {
        let mut deleted = self.review_sizes(execution, files, now);
        if deleted.is_empty()
            && let Some((reducer, ranges)) = self.pass_to_halve(execution)
        {
            deleted = self.start_pass(execution, reducer, ranges / 2, now);
        }
        if !deleted.is_empty() {
            self.full_by_task.clear();
        }
        deleted
    }

    /// Fails if the passes that are left cannot end within `bound`. Each pass of an exchange repeats all the passes of those
    /// before it, so their numbers multiply.
    pub fn check_time_of_passes(&self, execution: &Execution, bound: Duration) -> Result<(), Failure> {
        let graph = &execution.graph;
        for (&reducer, times) in self.pass_times.iter().filter(|(_, times)| times.len() >= MIN_TIMED_PASSES) {
            // Other exchanges and other jobs may have much of the space now, and leave it to these when they end.
            let sizes = ExchangeSize::all(graph, &self.transient);
            let space = self.offered.max(self.max_space).unwrap_or_default();
            let will_be_divided = |it: usize| {
                sizes[it].whole > CERTAIN_OVERFLOW * space.0 as f64 && !overflows_to_store(execution)
            };
            let later = later_reducers(graph, reducer)
                .filter(|&it| (graph[it].pass.is_some() || will_be_divided(it)) && is_wanted(graph, it));
            let chain = Vec::from_iter([reducer].into_iter().chain(later));
            let [.., _, last] = chain[..] else { continue };
            let allotment = TARGET_FILL * space.0 as f64 / chain.len() as f64;
            let best_share = |it: &usize| {
                let present = graph[*it].pass.as_ref().map_or(0.0, |_| self.pass_shares[it]);
                present.max(allotment / sizes[*it].whole).min(1.0)
            };
            // The last exchange's present pass may be nearly over, or its first may keep all that fits.
            let stage = &graph[last];
            let deferred = stage.tasks().filter(|&it| stage.is_deferred(it) && stage.state(it).is_wanted());
            let share_left = match stage.pass {
                Some(_) => deferred.count() as f64 / f64::from(stage.shape().ranges),
                None => 1.0 - space.0 as f64 / sizes[last].whole,
            };
            let passes = share_left / chain.iter().map(best_share).product::<f64>();
            let seconds = passes * times[(times.len() - 1) / 2].as_secs_f64();
            if seconds > bound.as_secs_f64() {
                let needed = ByteCount(
                    ExchangeSize::all(graph, &BTreeSet::new()).iter().map(|it| it.whole).sum::<f64>() as u64,
                );
                let message = format!(
                    "the job cannot end within its bound of {} s: its shuffles take at least {needed}, and the workers have \
                     room for {}, so it needs about {passes:.0} more passes and {seconds:.0} s. Add disk space or workers, or \
                     raise --time-limit",
                    bound.as_secs(),
                    self.offered.unwrap_or_default(),
                );
                return Err(Failure::new(FailureKind::Faults, message));
            }
        }
        Ok(())
    }

    /// Fails if a stage's files have filled the disks, and the rest of them could not fit even without any runs.
    pub fn check_room_for_files(&self, execution: &Execution, files: &ResultTracker) -> Result<(), Failure> {
        let Some(offered) = self.offered else { return Ok(()) };
        let graph = &execution.graph;
        let Some(task) = self.tasks_that_fit_no_disk(execution).find(|&task| graph.writes_files(task)) else {
            return Ok(());
        };
        let stored = files.stored_bytes(0..graph.stage_count());
        let stage = &graph[task.stage];
        let left = f64::from(stage.tasks().end - stage.done()) / f64::from(stage.done().max(1));
        let needed =
            stored + ByteCount((files.stored_bytes(task.stage..task.stage + 1).0 as f64 * left) as u64);
        // Later files may do with two replicas in place of three.
        let least = stored.0 + (needed.0 - stored.0) / 3 * 2;
        let room = ByteCount(offered.0.saturating_add(self.awaited.0));
        if 2 * stored.0 < offered.0 || (least as f64) < TARGET_FILL * room.0 as f64 {
            return Ok(());
        }
        let message = format!(
            "the job's files need about {needed} with their replicas, and the workers had room for at most {room}, so their \
             disk is full: drop a table, or add disk space or workers"
        );
        Err(Failure::new(FailureKind::Faults, message))
    }

    /// Adds the size of the job's files to its failure, if they may be why disks were full.
    pub fn with_sizes(&self, failure: Failure, graph: &TaskGraph, files: &ResultTracker) -> Failure {
        let stored = files.stored_bytes(0..graph.stage_count());
        match self.offered.filter(|room| stored.0 as f64 >= MIN_FILL_TO_PROJECT * room.0 as f64) {
            Some(room) if !self.full_by_task.is_empty() => failure.reworded(format!(
                "{failure}. The job's files had taken {stored} with their replicas, of the {room} that the workers had room for"
            )),
            _ => failure,
        }
    }

    /// Fails before the disks are full, if a stage's files could not fit although no further task wrote more than the least so
    /// far. Only the ranges of a hash are alike enough for that.
    pub fn check_projected_files(&self, graph: &TaskGraph, files: &ResultTracker) -> Result<(), Failure> {
        let Some(space) = self.max_space.filter(|it| self.held.0 as f64 >= MIN_FILL_TO_PROJECT * it.0 as f64)
        else {
            return Ok(());
        };
        for (number, stage) in graph.stages().iter().enumerate() {
            let is_projected =
                stage.node().consumer.is_none() && stage.shape().is_splittable && !stage.is_complete();
            if !is_projected || stage.done() < MIN_TASKS_TO_PROJECT_FILES {
                continue;
            }
            let done = stage.tasks().filter(|&task| stage.state(task) == TaskState::Done);
            let least =
                done.map(|task| files.required_bytes(TaskId::whole(number, task))).min().unwrap_or_default();
            let needed = ByteCount(least.0.saturating_mul(stage.tasks().end.into()));
            if needed > space {
                let message = format!(
                    "the job's files need at least {needed} with their replicas, and the workers' disks have room for at most \
                     {space}: drop a table, or add disk space or workers"
                );
                return Err(Failure::new(FailureKind::Faults, message));
            }
        }
        Ok(())
    }

    /// Whether the rest of the result needs all the space that is left, even in the fewest replicas. The files that are written
    /// meanwhile get no more than those, and repair adds the others if there is room.
    pub fn is_reserved_for_result(&self, graph: &TaskGraph, files: &ResultTracker) -> bool {
        let (Some(space), Some(stage)) = (self.max_space, graph.stages().last()) else { return false };
        let stored = files.stored_bytes(0..graph.stage_count()).0 as f64;
        let each = files.iter().map(|file| file.size.0 as f64).sum::<f64>() / f64::from(stage.done().max(1));
        let running: u32 = stage.groups.iter().map(|group| group.running()).sum();
        let replicas =
            2 * u64::from(stage.expected_tasks().saturating_sub(stage.done())) + u64::from(running);
        stored >= MIN_FILL_TO_PROJECT * space.0 as f64
            && stored + each * replicas as f64 > MAX_FILL * space.0 as f64
    }

    fn tasks_that_fit_no_disk(&self, execution: &Execution) -> impl Iterator<Item = TaskId> {
        let fits_no_disk = |full: &[WorkerIdx]| {
            let workers = execution.workers.iter().filter(|it| it.state().serves_runs()).count();
            full.len() > 1
                && BTreeSet::from_iter(full).len() >= (workers / 2 + 1).min(MAX_DISKS_FILLED_BY_TASK)
        };
        let wanted = self.full_by_task.iter().filter(|&(&task, _)| execution.graph.state(task).is_wanted());
        wanted.filter(move |(_, full)| fits_no_disk(full)).map(|(&task, _)| task)
    }

    /// If a task fits no disk, returns the reduce stage whose pass is to blame, and the number of ranges in that pass.
    fn pass_to_halve(&self, execution: &Execution) -> Option<(usize, u32)> {
        let graph = &execution.graph;
        self.offered?;
        let reducers = self.tasks_that_fit_no_disk(execution).flat_map(|task| {
            let is_reduce = !graph[task.stage].is_map() && !graph[task.stage].is_merge();
            graph.reducer_after(task.stage).into_iter().chain(is_reduce.then_some(task.stage))
        });
        let with_ranges = |reducer: usize| {
            let stage = &graph[reducer];
            let in_pass =
                stage.tasks().filter(|&task| !stage.is_deferred(task) && stage.state(task).is_wanted());
            (reducer, in_pass.count() as u32)
        };
        reducers.map(with_ranges).filter(|&(_, ranges)| ranges > 1).max_by_key(|&(_, ranges)| ranges)
    }

    /// A stage in passes feeds the next exchange a little at a time. If that exchange would need passes of its own, the numbers would
    /// multiply. So its first runs are deleted once they have been merged, although a loss then costs more.
    fn delete_merged_runs(&mut self, execution: &mut Execution, now: Duration) {
        let Some(offered) = self.offered else { return };
        let graph = &execution.graph;
        let max_whole = MAX_WHOLE_SHARE * TARGET_FILL * offered.0 as f64;
        let mut merged = Vec::new();
        for stage in graph.stages_with_runs().filter(|&it| graph[it].pass.is_some()) {
            let merge = &graph[graph.consumer(stage)];
            if !merge.is_merge() || graph.output_pass(stage, &None).is_some() {
                self.transient.remove(&stage);
                continue;
            }
            let (unmerged_bytes, merged_bytes) =
                (graph[stage].projected_run_bytes(), merge.projected_run_bytes());
            if unmerged_bytes + merged_bytes > max_whole && merged_bytes <= max_whole {
                self.transient.insert(stage);
            }
            if self.transient.contains(&stage) {
                let tasks = graph[stage].tasks().map(|index| TaskId::whole(stage, index));
                let spent =
                    tasks.filter(|&task| graph.state(task) == TaskState::Done && !graph.is_needed(task));
                merged.extend(spent.flat_map(|task| graph.fragments().outputs(task)));
            }
        }
        lineage::delete(execution, merged, now);
    }

    fn review_sizes(
        &mut self,
        execution: &mut Execution,
        files: &ResultTracker,
        now: Duration,
    ) -> Vec<usize> {
        self.delete_merged_runs(execution, now);
        let Some(offered) = &mut self.offered else { return Vec::new() };
        let graph = &execution.graph;
        let sizes = ExchangeSize::all(graph, &self.transient);
        let file_bytes = files.stored_bytes(0..graph.stage_count()).0 as f64;
        let (held, expected) = totals(&sizes, file_bytes);
        self.held = ByteCount(held as u64);
        if !std::mem::replace(&mut self.counts_adopted_runs, true) {
            *offered += ByteCount(held as u64);
        }
        let offered = offered.0.max(1) as f64;
        // If the job holds little, something else has filled the disks, and deleting its runs would not help.
        let has_filled_one = !self.full.is_empty() && held >= MIN_FILL_TO_PROJECT * offered;
        let are_disks_full = self.is_full(execution);
        if are_disks_full {
            self.full.clear();
        }
        let is_full = are_disks_full && has_filled_one;
        if is_full {
            self.trust = self.trust.min(held / offered);
        }
        let space = offered * self.trust;
        let is_short = expected > MAX_FILL * space
            && held >= MIN_FILL_TO_PROJECT * space
            && (is_full || !overflows_to_store(execution));
        let ended = sizes.iter().find(|it| has_pass_ended(graph, it.reducer));
        if let Some((reducer, began)) = ended.and_then(|it| self.pass_starts.remove_entry(&it.reducer)) {
            let times = self.pass_times.entry(reducer).or_default();
            let time = now.saturating_sub(began);
            times.insert(times.partition_point(|&other| other < time), time);
        }
        if let Some(spent) = sizes
            .iter()
            .find(|it| it.held > 0.0 && is_spent(graph, it.reducer))
            .filter(|_| is_short || has_filled_one || ended.is_some())
        {
            self.full.clear();
            return delete_input(execution, spent.reducer, now);
        }
        let holds_merged_runs = |&stage: &usize| graph[stage].done() > 0 && is_merged(graph, stage);
        let merged = graph.stages_with_runs().filter(|_| is_short).find(holds_merged_runs);
        if let Some(stage) = merged {
            self.full.clear();
            let runs = execution.runs().accepted_runs().map(|(task, ..)| task);
            let runs = runs.filter(|&task| task.stage == stage && !graph.fragments().is_repartition(task));
            lineage::delete(execution, runs.collect(), now);
            return vec![stage];
        }
        if ended.is_none() && !is_short {
            return Vec::new();
        }
        let (divided, allotment) = divide_space(graph, &sizes, TARGET_FILL * space - file_bytes);
        let can_narrow = |it: &&ExchangeSize| {
            let stage = &graph[it.reducer];
            let is_growing =
                stage.batches().iter().any(|batch| batch.wanted > 0 && (!batch.closed || batch.missing > 0));
            // If only later exchanges would overflow, this one is reduced for as long as there is room, which saves a pass.
            let overflows =
                held + it.expected - it.held > TARGET_FILL * space && (is_growing || expected > space);
            (overflows || is_full)
                && is_wanted(graph, it.reducer)
                && it.expected > allotment
                && (stage.pass_share() * f64::from(stage.shape().ranges)).round() as u32
                    > min_ranges(graph, it.reducer)
        };
        let largest =
            || divided.iter().copied().filter(can_narrow).max_by(|a, b| a.expected.total_cmp(&b.expected));
        let Some(size) = ended.or_else(largest) else { return Vec::new() };

        let stage = &graph[size.reducer];
        let ranges = f64::from(stage.shape().ranges);
        let output_bytes = match graph.reducer_after(size.reducer) {
            Some(next) => stage.metrics.mean_run_bytes() as f64 * graph[next].pass_share(),
            None => {
                files.stored_bytes(size.reducer..size.reducer + 1).0 as f64 / f64::from(stage.done().max(1))
            }
        };
        // An exchange may also take what later ones do not need yet.
        let is_first = !sizes
            .iter()
            .any(|it| it.whole > 0.0 && later_reducers(graph, it.reducer).any(|later| later == size.reducer));
        let unused = if is_first { TARGET_FILL * space - (expected - size.expected) } else { 0.0 };
        let mut count = (allotment / size.whole * ranges).max(unused / (size.whole / ranges + output_bytes));
        // With few ranges, rounding down can halve a pass, and so double the work of all the stages before it.
        // With many, a few more in each pass can save the last.
        let left = f64::from(stage.batches().iter().map(|batch| batch.wanted).sum::<u32>());
        let in_fewer_passes = (left / (left / count).floor().max(1.0)).ceil();
        let fits = |&more: &f64| {
            (more - count) * (size.whole / ranges + output_bytes) * divided.len() as f64
                <= MAX_ROUNDING * space
        };
        count = [in_fewer_passes.max(count.ceil()), count.ceil()].into_iter().find(fits).unwrap_or(count);
        match ended {
            Some(_) => self.trust = (self.trust / MAX_FILL).min(1.0),
            None => count = count.min(MAX_NARROWED_SHARE * stage.pass_share() * ranges),
        }
        self.start_pass(execution, size.reducer, (count as u32).max(min_ranges(graph, size.reducer)), now)
    }

    fn start_pass(
        &mut self,
        execution: &mut Execution,
        reducer: usize,
        count: u32,
        now: Duration,
    ) -> Vec<usize> {
        /// Multiples of this are spread evenly, so a pass has work for every part of a merge level.
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        let stage = &execution.graph[reducer];
        let mut ranges = Vec::from_iter(stage.tasks().filter(|&range| stage.state(range).is_wanted()));
        ranges.sort_unstable_by_key(|range| range.wrapping_mul(GOLDEN_RATIO));
        ranges.truncate(count as usize);
        self.last_pass.serial += 1;
        self.pass_starts.insert(reducer, now);
        self.pass_shares.insert(reducer, (f64::from(count) / f64::from(stage.shape().ranges)).min(1.0));
        self.full.clear();
        execution.begin_pass(reducer, Pass::new(self.last_pass, stage.shape().ranges, &ranges));
        delete_input(execution, reducer, now)
    }
}

impl ExchangeSize {
    fn all(graph: &TaskGraph, transient: &BTreeSet<usize>) -> Vec<Self> {
        let mut sizes =
            Vec::from_iter((0..graph.stage_count()).map(|reducer| Self { reducer, ..Self::default() }));
        for (stage, reducer) in (0..graph.stage_count()).filter_map(|it| Some((it, graph.reducer_after(it)?)))
        {
            let writer = &graph[stage];
            let whole = writer.projected_run_bytes()
                * if transient.contains(&stage) { writer.pass_share() } else { 1.0 };
            let run_bytes = writer.metrics.mean_run_bytes() as f64;
            let is_coming = |&task: &u32| match writer.state(task) {
                TaskState::Done => true,
                TaskState::Unneeded if transient.contains(&stage) => false,
                _ => !writer.is_deferred(task),
            };
            let expected = match writer.pass {
                _ if !is_wanted(graph, reducer) || is_merged(graph, stage) => {
                    run_bytes * f64::from(writer.done())
                }
                Some(_) => run_bytes * writer.tasks().filter(is_coming).count() as f64,
                None => whole,
            };
            sizes[reducer].whole += whole;
            sizes[reducer].held += run_bytes * f64::from(writer.done()) * graph[reducer].pass_share();
            sizes[reducer].expected += expected * graph[reducer].pass_share();
        }
        sizes
    }
}

/// Returns the bytes that the job holds, and those that it is expected to hold.
fn totals(sizes: &[ExchangeSize], file_bytes: f64) -> (f64, f64) {
    sizes
        .iter()
        .fold((file_bytes, file_bytes), |(held, expected), it| (held + it.held, expected + it.expected))
}

/// Returns the exchanges that must run in passes, and the part of the `space` that each of them gets. Every pass of an exchange
/// repeats all the passes of those before it, so the smaller ones stay whole if they can.
fn divide_space<'a>(
    graph: &TaskGraph,
    sizes: &'a [ExchangeSize],
    space: f64,
) -> (Vec<&'a ExchangeSize>, f64) {
    let is_live = |it: &&ExchangeSize| {
        it.whole > 0.0 && (is_wanted(graph, it.reducer) || is_read_again(graph, it.reducer))
    };
    let (mut divided, mut whole): (Vec<_>, Vec<_>) =
        sizes.iter().filter(is_live).partition(|it| graph[it.reducer].pass.is_some());
    whole.sort_by(|a, b| a.whole.total_cmp(&b.whole));
    let mut whole_bytes: f64 = whole.iter().map(|it| it.whole).sum();
    while let Some(largest) = whole.pop_if(|_| divided.is_empty() || whole_bytes > MAX_WHOLE_SHARE * space) {
        whole_bytes -= largest.whole;
        divided.push(largest);
    }
    let allotment = (space - whole_bytes) / divided.len() as f64;
    (divided, allotment)
}

fn min_ranges(graph: &TaskGraph, reducer: usize) -> u32 {
    (graph[reducer].shape().ranges / Exchange::MAX_PASSES).max(1)
}

fn is_wanted(graph: &TaskGraph, reducer: usize) -> bool {
    graph[reducer].batches().iter().any(|batch| batch.wanted > 0)
}

/// Whether only a loss would need the runs of a reduce stage's exchange again.
fn is_spent(graph: &TaskGraph, reducer: usize) -> bool {
    !std::iter::successors(Some(reducer), |&level| graph.level_before(level))
        .any(|level| is_wanted(graph, level))
        && (graph[reducer].pass.is_some() || !is_read_again(graph, reducer))
}

/// Returns the size of the runs that could be deleted without a pass.
fn dispensable_bytes(graph: &TaskGraph) -> f64 {
    let of_stage = |stage: usize| {
        let reducer =
            graph.reducer_after(stage).filter(|&it| is_spent(graph, it) || is_merged(graph, stage))?;
        Some(
            graph[stage].metrics.mean_run_bytes() as f64
                * f64::from(graph[stage].done())
                * graph[reducer].pass_share(),
        )
    };
    graph.stages_with_runs().filter_map(of_stage).sum()
}

/// Whether all of a stage's runs have been merged, so that only a loss would need them again.
fn is_merged(graph: &TaskGraph, stage: usize) -> bool {
    let consumer = graph.consumer(stage);
    let merge = &graph[consumer];
    merge.is_merge()
        && (0..merge.shape().parts_before()).all(|part| merge.is_fully_batched(part))
        && !is_wanted(graph, consumer)
}

fn later_reducers(graph: &TaskGraph, stage: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(graph.reducer_after(stage), |&stage| graph.reducer_after(stage))
}

/// Whether a stage will run again for another pass of a later exchange.
fn is_read_again(graph: &TaskGraph, reducer: usize) -> bool {
    later_reducers(graph, reducer).any(|later| graph[later].pass.is_some() && is_wanted(graph, later))
}

/// Whether a stage still has tasks to do, and none of them is in its pass.
fn has_pass_ended(graph: &TaskGraph, reducer: usize) -> bool {
    let stage = &graph[reducer];
    stage.pass.is_some()
        && is_wanted(graph, reducer)
        && stage.tasks().all(|task| stage.is_deferred(task) || !stage.state(task).is_wanted())
}

/// Deletes all the runs of a stage's exchange, and restarts the attempts that write or read them. Returns the stages that wrote them.
fn delete_input(execution: &mut Execution, reducer: usize, now: Duration) -> Vec<usize> {
    let graph = &execution.graph;
    let writers = Vec::from_iter((0..reducer).filter(|&stage| graph.reducer_after(stage) == Some(reducer)));
    let is_input = |&task: &TaskId| match graph.fragments().is_repartition(task) {
        true => task.stage == reducer,
        false => writers.contains(&task.stage),
    };
    let runs = Vec::from_iter(execution.runs().accepted_runs().map(|(task, ..)| task).filter(is_input));
    let attempts = execution.attempts.iter().map(|(task, worker, _)| (task, worker));
    let attempts = Vec::from_iter(attempts.filter(|(task, _)| task.stage == reducer || is_input(task)));

    attempts.iter().for_each(|&(task, worker)| execution.cancel(task, worker, now));
    for &stage in &writers {
        execution.stage_metrics(stage).forget_starts();
    }
    lineage::delete_exchange(execution, &writers, reducer, runs, now);
    attempts.into_iter().for_each(|(task, _)| execution.requeue_if_stopped(task, now));
    for task in Vec::from_iter(execution.graph.fragments().split_tasks().filter(|task| task.stage == reducer))
    {
        execution.update_fragments(task, now);
    }
    writers
}
