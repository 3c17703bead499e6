//! How fast each worker is for one job, relative to the typical worker.
//!
//! Two things can limit a worker. Its *pace* is the rate at which it maps, which covers its processor and its disk. Other tasks
//! also wait for their sources, so they count only if another worker has overtaken them. Its *link* matters as far as it carries
//! less than the job's tasks could consume. The leader measures links, and remembers paces from job to job.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::graph::TaskGraph;
use crate::ids::{TaskId, WorkerIdx};
use crate::work;
use crate::workers::Workers;

/// Below this speed a worker is *weak*. Smaller differences even out by themselves, because a faster worker asks more often.
const WEAK: f64 = 0.6;
/// A pace is judged from this many tasks, or from the time that they would take. Their runs are within this factor of the mean.
const MIN_TIMED_TASKS: u32 = 3;
const MAX_RUN_OVER_MEAN: u64 = 2;
/// Over less time than this, one pause could make a worker seem weak.
const MIN_TIME_TO_BE_WEAK: Duration = Duration::from_secs(2);
/// Reducing a byte takes about this many times as long as producing it.
const REDUCE_OVER_MAP: f64 = 2.0;
/// With each further task, the weight of the earlier ones falls to this share.
const RECENT_DECAY: f32 = 0.85;
/// A worker is presumed to have had the usual speed for this long, so that one short task decides nothing.
const PRESUMED_USUAL_S: f32 = 0.3;
const PACE_OPERATIONS: usize = 4;

/// What the leader knows of a worker that is slower than most.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weakness {
    /// The bytes a second that its link carries for each slot, and the same for the typical worker.
    pub link: Option<(u64, u64)>,
    /// Its pace in a recent job.
    pub pace: Option<f64>,
}

#[derive(Clone, Copy, Debug)]
pub struct Speed {
    pace: f64,
    /// It limits how fast the worker's runs can be read, too.
    pub link: f64,
}

impl Speed {
    /// Its speed at a task that reads runs, or else at one that does not.
    pub fn at(self, reads_runs: bool) -> f64 {
        if reads_runs && self.link < 1.0 { self.pace.min(self.link) } else { self.pace }
    }

    pub fn is_weak_at(self, reads_runs: bool) -> bool {
        self.at(reads_runs) < WEAK
    }

    pub fn has_weak_link(self) -> bool {
        self.link < WEAK
    }
}

#[derive(Debug, Default)]
pub struct Speeds {
    /// By worker, for the latest stage in which it was timed.
    timings: Vec<Timing>,
    /// By worker, for its latest tasks as an owner.
    recent: Vec<RecentTiming>,
    /// The workers that were weak when they left their parts, whatever their pace in the map.
    weak_owners: BTreeMap<WorkerIdx, f64>,
    known: BTreeMap<WorkerIdx, Weakness>,
    /// The workers with an attempt that has needed a speculative one.
    stragglers: BTreeSet<WorkerIdx>,
    /// The bytes a second that one slot could reduce, if the network kept up.
    slot_rate: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Timing {
    stage: u32,
    tasks: u32,
    run_bytes: f32,
    seconds: f32,
}

/// How long some tasks took, and how long they would usually have taken. Older tasks weigh less.
#[derive(Clone, Copy, Debug, Default)]
struct RecentTiming {
    seconds: f32,
    usual_s: f32,
}

impl Speeds {
    /// Records how long a worker has taken for a task of a reduce-side merge, or for one of its ranges.
    pub fn record_recent(&mut self, worker: WorkerIdx, usual: Duration, time: Duration) {
        self.recent.resize(self.recent.len().max(usize::from(worker) + 1), RecentTiming::default());
        let recent = &mut self.recent[usize::from(worker)];
        recent.seconds = recent.seconds * RECENT_DECAY + time.as_secs_f32();
        recent.usual_s = recent.usual_s * RECENT_DECAY + usual.as_secs_f32();
    }

    /// Returns how many times longer than usual a worker has lately taken for those. A `running` one, with its usual time
    /// and its time so far, can only raise that.
    pub fn recent_slowdown(&self, worker: WorkerIdx, running: Option<(Duration, Duration)>) -> f64 {
        let RecentTiming { seconds, usual_s } =
            self.recent.get(usize::from(worker)).copied().unwrap_or_default();
        let with = |(usual, time): (Duration, Duration)| {
            (seconds + time.as_secs_f32() + PRESUMED_USUAL_S)
                / (usual_s + usual.as_secs_f32() + PRESUMED_USUAL_S)
        };
        with(Default::default()).max(running.map_or(0.0, with)).into()
    }

    /// Records the pace of an owner that has finished or lost its part, for the stages after that.
    pub fn record_pace_as_owner(&mut self, worker: WorkerIdx, pace: f64) {
        match pace < WEAK {
            true => self.weak_owners.insert(worker, pace),
            false => self.weak_owners.remove(&worker),
        };
    }

    pub fn was_weak_as_owner(&self, worker: WorkerIdx) -> bool {
        self.weak_owners.contains_key(&worker)
    }

    pub fn set_known(&mut self, known: BTreeMap<WorkerIdx, Weakness>) {
        self.known = known;
    }

    /// Records that a worker has made a map task's run in this time.
    pub fn record_run(
        &mut self,
        graph: &TaskGraph,
        task: TaskId,
        worker: WorkerIdx,
        run_bytes: u64,
        time: Duration,
    ) {
        let stage = &graph[task.stage];
        let mean = stage.metrics.mean_run_bytes();
        if stage.is_map() && run_bytes / MAX_RUN_OVER_MEAN <= mean && mean / MAX_RUN_OVER_MEAN <= run_bytes {
            self.record(task.stage, worker, run_bytes, time);
            self.weak_owners.remove(&worker);
            let mean_time = stage.metrics.mean_task_time().filter(|time| mean > 0 && !time.is_zero());
            self.slot_rate = mean_time.map(|time| mean as f64 / time.as_secs_f64() / REDUCE_OVER_MAP);
        }
    }

    /// Records that another worker has finished a task that this one had run for far longer. A very slow worker never finishes
    /// any, so this is all that the job learns of it.
    pub fn record_overtaken(&mut self, graph: &TaskGraph, task: TaskId, worker: WorkerIdx, time: Duration) {
        if !task.is_fragment() {
            self.record(task.stage, worker, graph[task.stage].metrics.mean_run_bytes(), time);
        }
    }

    pub fn record_straggler(&mut self, worker: WorkerIdx) {
        self.stragglers.insert(worker);
    }

    fn record(&mut self, stage: usize, worker: WorkerIdx, run_bytes: u64, time: Duration) {
        self.timings.resize(self.timings.len().max(usize::from(worker) + 1), Timing::default());
        let timing = &mut self.timings[usize::from(worker)];
        if timing.stage != stage as u32 {
            *timing = Timing { stage: stage as u32, ..Timing::default() };
        }
        timing.tasks += 1;
        timing.run_bytes += run_bytes.max(1) as f32;
        timing.seconds += time.as_secs_f32();
    }

    /// Returns the pace that this job has measured, if it has seen enough.
    fn pace(&self, graph: &TaskGraph, worker: WorkerIdx) -> Option<f64> {
        self.weak_owners.get(&worker).copied().or_else(|| self.pace_of_map(graph, worker))
    }

    fn pace_of_map(&self, graph: &TaskGraph, worker: WorkerIdx) -> Option<f64> {
        let timing = self.timings.get(usize::from(worker)).filter(|timing| timing.seconds > 0.0)?;
        let metrics = &graph[timing.stage as usize].metrics;
        work::count(PACE_OPERATIONS);
        let seconds = f64::from(timing.seconds);
        let tasks_in_time = seconds / metrics.mean_task_s()?;
        let pace = f64::from(timing.run_bytes) / metrics.mean_run_bytes().max(1) as f64 / tasks_in_time;
        let is_enough = tasks_in_time.max(timing.tasks.into()) >= MIN_TIMED_TASKS.into();
        is_enough.then(|| if seconds < MIN_TIME_TO_BE_WEAK.as_secs_f64() { pace.max(WEAK) } else { pace })
    }

    /// Returns the workers whose pace this job's maps have found weak.
    pub fn weak_paces(&self, graph: &TaskGraph) -> impl Iterator<Item = (WorkerIdx, f64)> {
        (0..self.timings.len() as WorkerIdx)
            .filter_map(|it| Some((it, self.pace_of_map(graph, it).filter(|&pace| pace < WEAK)?)))
    }

    pub fn of(&self, graph: &TaskGraph, worker: WorkerIdx) -> Speed {
        let known = self.known.get(&worker).copied().unwrap_or_default();
        let link = known.link.zip(self.slot_rate).map(|((own, typical), wanted)| {
            wanted.min(own.max(1) as f64) / wanted.min(typical.max(1) as f64)
        });
        Speed {
            pace: self.pace(graph, worker).or(known.pace).unwrap_or(1.0),
            link: link.filter(|&link| link < WEAK).unwrap_or(1.0),
        }
    }

    /// Like [`Self::of`], but an earlier job's pace counts only once the worker has been late in this one. It may have recovered.
    pub fn confirmed(&self, graph: &TaskGraph, worker: WorkerIdx) -> Speed {
        let speed = self.of(graph, worker);
        match self.stragglers.contains(&worker) {
            true => speed,
            false => Speed { pace: self.pace(graph, worker).unwrap_or(1.0), ..speed },
        }
    }

    /// Returns the usable slots, each weighted by the speed of its link.
    pub fn linked_slots(&self, graph: &TaskGraph, workers: &Workers) -> f64 {
        workers.usable().map(|it| f64::from(workers[it].slots()) * self.of(graph, it).link).sum()
    }
}
