//! The stages of a job, and the two kinds of edge between them.
//!
//! - A *shuffle edge* is an exchange. Any number of stages write to it, and one stage reduces it. The producers' tasks
//!   are numbered consecutively, as its pieces, so coverage proves that both sides of a join were read once.
//! - A *materialized edge* is a set of replicated files that last as long as the job. One stage writes them, and any
//!   number of later stages read them.
//!
//! Shuffle edges alone therefore form trees, and a run has one reader. A plan lists only the stages that compute. The
//! merge levels of each exchange are implied, and [`StageNode::all`] adds them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Failure, JobPlan, JobSplits, StageId, ensure_valid};

/// The most stages of a job, including its merge levels. Each has a [`StageId`].
const MAX_STAGES: usize = 4096;

/// One stage of a plan. Stages refer to each other by their positions in [`JobPlan::stages`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagePlan {
    pub source: StageSource,
    /// The earlier stages whose materialized output each task reads whole, such as the small side of a join.
    pub broadcasts: Vec<usize>,
    pub sink: StageSink,
}

/// What a stage divides among its tasks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StageSource {
    /// These of [`JobPlan::inputs`], one after another as in `UNION ALL`. There is a task for each split.
    Inputs(Range<usize>),
    /// This one of [`JobPlan::exchanges`]. There is a task for each range.
    Exchange(usize),
    /// The materialized output of this earlier stage. Each task reads the files of one of that stage's tasks.
    Materialized(usize),
    /// Nothing. Each task makes its rows from its number.
    Generated { tasks: u32 },
}

/// Where a stage's tasks write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StageSink {
    /// A run for this one of [`JobPlan::exchanges`].
    Exchange(usize),
    /// Replicated files. Those of the last stage are the result, and those of any other are its materialized output.
    Files,
}

impl StagePlan {
    /// Returns a map of all the inputs, followed by the reduce of each exchange in turn.
    pub fn chain(inputs: usize, exchanges: usize) -> Vec<Self> {
        let sources =
            [StageSource::Inputs(0..inputs)].into_iter().chain((0..exchanges).map(StageSource::Exchange));
        let sinks = (0..exchanges).map(StageSink::Exchange).chain([StageSink::Files]);
        sources.zip(sinks).map(|(source, sink)| Self { source, broadcasts: Vec::new(), sink }).collect()
    }
}

/// How a stage's tasks get their rows. Every stage that reads no runs is a map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StageKind {
    Map,
    Merge { exchange: usize, level: usize },
    Reduce { exchange: usize },
}

impl JobPlan {
    /// Yields the kind of each stage in the order of their ids, with the position of its plan. A merge level has the
    /// position of the stage that reduces its exchange.
    fn expanded_stages(&self) -> impl Iterator<Item = (usize, StageKind)> + '_ {
        self.stages.iter().enumerate().flat_map(|(position, stage)| {
            let (exchange, levels, own) = match stage.source {
                StageSource::Exchange(exchange) => {
                    (exchange, self.exchanges[exchange].merges.len(), StageKind::Reduce { exchange })
                }
                _ => (0, 0, StageKind::Map),
            };
            let merges = (0..levels).map(move |level| StageKind::Merge { exchange, level });
            merges.chain([own]).map(move |kind| (position, kind))
        })
    }

    pub fn stage_kinds(&self) -> impl Iterator<Item = StageKind> + '_ {
        self.expanded_stages().map(|(_, kind)| kind)
    }

    pub fn stage(&self, id: StageId) -> StageKind {
        self.stage_kinds().nth(id.0.into()).expect("a stage of this plan")
    }

    /// The position in `stages` of this stage, or of the stage that this merge level feeds.
    pub fn position_of(&self, id: StageId) -> usize {
        self.expanded_stages().nth(id.0.into()).expect("a stage of this plan").0
    }

    /// Refuses a plan whose stages do not form a graph in which each comes after all that it reads.
    fn check_edges(&self) -> Result<(), Failure> {
        let levels: usize = self.exchanges.iter().map(|exchange| exchange.merges.len()).sum();
        if !(1..=MAX_STAGES).contains(&(self.stages.len() + levels)) {
            return Err(Failure::invalid(format!(
                "a plan needs a stage, and has at most {MAX_STAGES} stages: save parts of a larger statement as tables"
            )));
        }
        let mut inputs = 0;
        let mut exchanges = 0;
        for (position, stage) in self.stages.iter().enumerate() {
            let (earlier, later) = (&self.stages[..position], &self.stages[position + 1..]);
            let has_files = |&other: &usize| earlier.get(other).is_some_and(|it| it.sink == StageSink::Files);
            let has_source = match &stage.source {
                StageSource::Inputs(own) => {
                    own.start == std::mem::replace(&mut inputs, own.end) && !own.is_empty()
                }
                &StageSource::Exchange(own) => {
                    exchanges += 1;
                    own == exchanges - 1 && earlier.iter().any(|it| it.sink == StageSink::Exchange(own))
                }
                StageSource::Materialized(other) => has_files(other),
                &StageSource::Generated { tasks } => tasks > 0,
            };
            ensure_valid(has_source, "a stage's source is missing, empty or out of order")?;
            let broadcasts = &stage.broadcasts;
            let has_broadcasts = broadcasts.iter().all(has_files) && broadcasts.is_sorted_by(|a, b| a < b);
            ensure_valid(has_broadcasts, "a stage's broadcasts are missing or out of order")?;
            let reads_it = |reader: &StagePlan| match stage.sink {
                StageSink::Exchange(exchange) => reader.source == StageSource::Exchange(exchange),
                StageSink::Files => {
                    reader.source == StageSource::Materialized(position)
                        || reader.broadcasts.contains(&position)
                }
            };
            let is_result = later.is_empty() && stage.sink == StageSink::Files;
            ensure_valid(is_result || later.iter().any(reads_it), "no later stage reads a stage's output")?;
        }
        let reads_all = (inputs, exchanges) == (self.inputs.len(), self.exchanges.len());
        ensure_valid(reads_all, "its stages do not read each input and each exchange once")
    }
}

/// A stage or a merge level, with its edges. Its position among [`StageNode::all`] is its [`StageId`], and it refers
/// to other stages by theirs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StageNode {
    pub kind: StageKind,
    /// The position in [`JobPlan::stages`] of the stage, or of the stage that this merge level feeds.
    pub position: usize,
    /// The name under which users see it.
    pub name: String,
    /// How many pieces its input consists of. A map has a task for each.
    pub pieces: u32,
    /// If it scans inputs, the job's number for its first split.
    pub first_split: Option<u32>,
    /// The stages whose runs it reads, in the order of their pieces.
    pub producers: Vec<usize>,
    /// The stage that reads its runs. It is `None` if it writes files.
    pub consumer: Option<usize>,
    /// The consumer's number for this stage's first task. It is zero in a merge level.
    pub first_piece: u32,
    /// The stage whose materialized output its tasks divide among them.
    pub scanned: Option<usize>,
    /// The stages whose materialized output each of its tasks reads whole.
    pub broadcasts: Vec<usize>,
}

impl StageNode {
    /// Checks a plan's edges, and returns its stages. Each comes after all those that it reads.
    pub fn all(plan: &JobPlan, splits: &JobSplits) -> Result<Vec<Self>, Failure> {
        plan.check_edges()?;
        let mut nodes: Vec<Self> = Vec::new();
        for (position, kind) in plan.expanded_stages() {
            let stage = &plan.stages[position];
            let id_of = |other| nodes.iter().rposition(|it| it.position == other).expect("it comes earlier");
            let mut node = Self::new(kind, position, name_of(plan, &stage.source, kind, &nodes));
            if !node.is_merge() {
                node.broadcasts = stage.broadcasts.iter().copied().map(id_of).collect();
            }
            match stage.source {
                StageSource::Inputs(ref inputs) => {
                    let own = splits.of_inputs(inputs.clone());
                    (node.first_split, node.pieces) = (Some(own.start), own.end - own.start);
                }
                StageSource::Generated { tasks } => node.pieces = tasks,
                StageSource::Materialized(other) => {
                    (node.scanned, node.pieces) =
                        (Some(id_of(other)), nodes[id_of(other)].output_pieces(plan));
                }
                StageSource::Exchange(exchange) => node.connect(plan, exchange, &mut nodes),
            }
            nodes.push(node);
        }
        Ok(nodes)
    }

    fn new(kind: StageKind, position: usize, name: String) -> Self {
        Self {
            kind,
            position,
            name,
            pieces: 0,
            first_split: None,
            producers: Vec::new(),
            consumer: None,
            first_piece: 0,
            scanned: None,
            broadcasts: Vec::new(),
        }
    }

    /// Makes this stage, which will follow `earlier`, the consumer of its exchange's latest level or of its producers.
    fn connect(&mut self, plan: &JobPlan, exchange: usize, earlier: &mut [Self]) {
        let own_id = earlier.len();
        for (id, other) in earlier.iter_mut().enumerate().filter(|(_, other)| other.consumer.is_none()) {
            if other.position == self.position
                || plan.stages[other.position].sink == StageSink::Exchange(exchange)
            {
                (other.consumer, other.first_piece) = (Some(own_id), self.pieces);
                self.pieces = self.pieces.saturating_add(other.output_pieces(plan));
                self.producers.push(id);
            }
        }
    }

    pub fn is_merge(&self) -> bool {
        matches!(self.kind, StageKind::Merge { .. })
    }

    /// The stages whose materialized output must be complete before any of its tasks can run.
    pub fn materialized_inputs(&self) -> impl Iterator<Item = usize> + '_ {
        self.scanned.into_iter().chain(self.broadcasts.iter().copied())
    }

    /// Returns how many tasks it has. That is an estimate for a merge level, whose batches are formed during the job.
    pub fn task_count(&self, plan: &JobPlan) -> u64 {
        match self.kind {
            StageKind::Merge { exchange, level } => {
                plan.exchanges[exchange].merges[level].task_count(self.pieces)
            }
            StageKind::Map | StageKind::Reduce { .. } => self.output_pieces(plan).into(),
        }
    }

    fn output_pieces(&self, plan: &JobPlan) -> u32 {
        match self.kind {
            StageKind::Reduce { exchange } => plan.exchanges[exchange].ranges,
            StageKind::Map | StageKind::Merge { .. } => self.pieces,
        }
    }
}

fn name_of(plan: &JobPlan, source: &StageSource, kind: StageKind, earlier: &[StageNode]) -> String {
    match (kind, earlier.iter().filter(|other| other.kind == StageKind::Map).count()) {
        _ if matches!(source, StageSource::Generated { .. }) => "generate".into(),
        (StageKind::Map, 0) => "map".into(),
        (StageKind::Map, maps) => format!("map {}", maps + 1),
        (StageKind::Merge { exchange, level }, _) => {
            format!("{} merge {}", plan.exchanges[exchange].name, level + 1)
        }
        (StageKind::Reduce { exchange }, _) => plan.exchanges[exchange].name.clone(),
    }
}
