//! What an attempt reads and writes, and how long it takes. The times are assumed, from measurements of single tasks.

use std::cell::Cell;
use std::collections::{HashMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use tidewater_types::{
    AttemptId, Coverage, Fragment, JobPlan, RunRedirect, SourceList, StageKind, TaskDescription, WorkerId,
};

use super::index_of;

pub const MAP_RUN_BYTES: f64 = 578e6;
const MAP_S: f64 = 6.5;
const READ_S_PER_BYTE: f64 = 13e-9;
/// What a task writes for each byte that it reads.
pub const DISTINCT_REDUCTION: f64 = 0.065;
const MERGE_REDUCTION: f64 = 0.19;
/// The time of a repartitioning fragment, against that of reducing the same bytes.
const REPARTITION_COST: f64 = 0.7;
const REMEMBERED_LISTS: usize = 64;

/// A list of sources. All the attempts that were given it share one, so a step of the model takes time for each list.
pub struct Sources {
    pub list: SourceList,
    /// Each holder, with the bytes that it has of one range.
    pub holders: Vec<(usize, f64)>,
    pub bytes_per_range: f64,
    /// For the present step: the ranges a second that its readers want, and by how much its disks slow them down.
    pub demand: Cell<f64>,
    pub slowdown: Cell<f64>,
    pub lacks_holder: Cell<bool>,
    pub step: Cell<u64>,
}

pub struct Cost {
    pub seconds: f64,
    /// How many ranges it reads, which is less than one for a fragment.
    pub ranges: f64,
    pub written_bytes: f64,
}

pub struct Costs {
    plan: Arc<JobPlan>,
    /// The bytes of the result for each that its tasks read.
    result_per_byte: f64,
    bytes_per_range: HashMap<AttemptId, f64>,
    coverage: HashMap<AttemptId, Coverage>,
    recent: VecDeque<Rc<Sources>>,
    /// The latest moves, and the lists before and after them.
    moves: Arc<[RunRedirect]>,
    redirected: Vec<(Rc<Sources>, Rc<Sources>)>,
}

impl Costs {
    pub fn new(plan: Arc<JobPlan>, result_share: f64) -> Self {
        Self {
            plan,
            result_per_byte: result_share / DISTINCT_REDUCTION / MERGE_REDUCTION,
            bytes_per_range: HashMap::new(),
            coverage: HashMap::new(),
            recent: VecDeque::new(),
            moves: Arc::default(),
            redirected: Vec::new(),
        }
    }

    pub fn sources(&mut self, list: &SourceList) -> Rc<Sources> {
        if let Some(known) = self.recent.iter().find(|it| it.list.shares_list_with(list)) {
            return known.clone();
        }
        let holders = Vec::from_iter(list.iter().map(|source| {
            let each = source.runs.iter().next().map_or(0.0, |run| self.bytes_per_range[&run]);
            (index_of(source.holder), source.runs.len() as f64 * each)
        }));
        let sources = Rc::new(Sources {
            list: list.clone(),
            bytes_per_range: holders.iter().map(|it| it.1).sum(),
            holders,
            demand: Cell::new(0.0),
            slowdown: Cell::new(1.0),
            lacks_holder: Cell::new(false),
            step: Cell::new(0),
        });
        self.recent.truncate(REMEMBERED_LISTS);
        self.recent.push_front(sources.clone());
        sources
    }

    pub fn after_moves(&mut self, before: &Rc<Sources>, moves: &Arc<[RunRedirect]>) -> Rc<Sources> {
        if !Arc::ptr_eq(moves, &self.moves) {
            (self.moves, self.redirected) = (moves.clone(), Vec::new());
        }
        if let Some((_, after)) = self.redirected.iter().find(|(it, _)| Rc::ptr_eq(it, before)) {
            return after.clone();
        }
        let after = self.sources(&before.list.redirected(moves));
        self.redirected.push((before.clone(), after.clone()));
        after
    }

    /// Leaves some holders out of a merge's sources and its coverage.
    pub fn skip(
        &mut self,
        task: &mut TaskDescription,
        sources: &Sources,
        holders: &[WorkerId],
    ) -> Rc<Sources> {
        let (lost, kept): (Vec<_>, Vec<_>) =
            sources.list.iter().cloned().partition(|it| holders.contains(&it.holder));
        let lost = lost.iter().flat_map(|it| it.runs.iter()).map(|run| &self.coverage[&run]);
        let lost = Coverage::disjoint_union(lost).expect("sources do not overlap");
        let read = task.coverage.iter().filter(|&piece| !lost.contains(piece));
        task.coverage = Coverage::from_pieces(read.collect()).expect("each piece is there once");
        self.sources(&SourceList::new(kept.into(), 0))
    }

    pub fn is_map(&self, task: &TaskDescription) -> bool {
        self.plan.stage(task.stage) == StageKind::Map
    }

    /// Returns an attempt's cost, and remembers its run.
    pub fn of(&mut self, task: &TaskDescription, sources: &Sources) -> Cost {
        let stage = self.plan.stage(task.stage);
        let pass = task.output_pass.as_ref();
        let ranges = match (&task.fragment, pass) {
            (Some(Fragment::Reduce(it, buckets)), _) => buckets.len() as f64 / f64::from(it.buckets),
            _ => f64::from(task.ranges.count()),
        };
        let read = sources.bytes_per_range * ranges;
        let read_s = read * READ_S_PER_BYTE;
        let ranges_of = |exchange: usize| f64::from(self.plan.exchanges[exchange].ranges);
        let (seconds, bytes, run_ranges) = match (stage, &task.fragment) {
            (StageKind::Map, _) => (MAP_S, MAP_RUN_BYTES, ranges_of(0)),
            (StageKind::Merge { .. }, _) => (read_s, read * MERGE_REDUCTION, ranges),
            (_, Some(Fragment::Repartition(_))) => (read_s * REPARTITION_COST, read, 1.0),
            _ if task.consumer.is_none() => (read_s, read * self.result_per_byte, 1.0),
            _ => (read_s, read * DISTINCT_REDUCTION, ranges_of(1)),
        };
        self.bytes_per_range.insert(task.attempt, bytes / run_ranges);
        if stage != StageKind::Map {
            self.coverage.insert(task.attempt, task.output_coverage(stage, &task.coverage));
        }
        Cost { seconds, ranges, written_bytes: bytes * pass.map_or(1.0, |pass| pass.share()) }
    }
}
