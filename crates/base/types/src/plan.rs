//! A job's plan: fixed before it starts, and the same for every attempt.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ByteCount, HotKeyTracker, JobInput, StageId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobPlan {
    pub sql: String,
    pub input: JobInput,
    /// At least one. The reduce tasks of each feed the next; those of the last write the result.
    pub exchanges: Vec<Exchange>,
    /// What tasks compute. Only the engine looks inside.
    pub physical_plan: Bytes,
    /// The result's Arrow schema, for its manifest.
    pub result_schema: Bytes,
    pub destination: OutputDestination,
    /// Each row that passes the filter is counted in this many groups: one per grouping set.
    pub grouping_sets: u32,
    /// An estimate of the disk that the job needs at its peak, over the whole cluster.
    pub peak_disk: ByteCount,
    pub estimates: PlanEstimates,
}

/// What the planner's sample says, for people to see while the job runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanEstimates {
    /// Rows that pass the filter.
    pub rows: u64,
    pub hot_keys: HotKeyTracker,
    /// What `EXPLAIN` says of the plan.
    pub explanation: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputDestination {
    /// The table to replace. With none, the result is kept under the job's id until it is fetched.
    pub table: Option<String>,
    /// The copies wanted of each file. A cluster with fewer failure domains makes one in each.
    pub replicas: u8,
}

/// Brings each range of a hash space, from every piece of the stage before, to one reduce task.
///
/// - With no merge levels it is a direct shuffle.
/// - With one range it is an aggregation tree.
/// - With many ranges and a level of about √N parts it is a grid.
/// - With a level of one part for each worker it is a reduce-side merge, as in Hadoop: each worker fetches
///   its part while the stage before is still running, and later reduces it from its own disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchange {
    /// What its reduce tasks do, for people: "distinct", "group" or "order".
    pub name: String,
    /// The number of reduce tasks. A multiple of every level's `parts`.
    pub ranges: u32,
    pub merges: Vec<MergeLevel>,
    /// Whether it is a reduce-side merge. It then has one merge level, and a record crosses the network once.
    pub is_reduce_side_merge: bool,
    /// Whether its tasks can be split into [`crate::Fragment`]s. They can if its records go by a hash.
    pub is_splittable: bool,
}

/// A level of merge tasks. Each reads one part of a batch of runs, and seals one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergeLevel {
    /// The hash space is cut into this many parts here. A multiple of the level before's.
    pub parts: u32,
    /// A merge reads from about this many workers. In a grid, that is the length of a row.
    pub fan_in: u32,
    /// A batch is complete when its runs cover about this many pieces, or when no more will come.
    pub batch_pieces: u32,
}

impl Exchange {
    /// The leader can make the parts of a reduce-side merge unequal, in steps of this fraction of an equal part.
    pub const BUCKETS_PER_UNEQUAL_PART: u32 = 4;

    /// The buckets of the runs that one merge level reads. Each part is one, or if its ranges allow it in a
    /// reduce-side merge, several.
    pub fn level_buckets(&self, level: usize) -> u32 {
        let parts = self.merges[level].parts;
        let finer = parts.saturating_mul(Self::BUCKETS_PER_UNEQUAL_PART);
        if self.is_reduce_side_merge && self.ranges.is_multiple_of(finer) { finer } else { parts }
    }

    /// How many times a record may cross the network.
    pub fn levels(&self) -> u32 {
        self.merges.len() as u32 + u32::from(!self.is_reduce_side_merge)
    }
}

/// Each stage reads the runs of the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StageKind {
    Map,
    Merge { exchange: usize, level: usize },
    Reduce { exchange: usize },
}

impl JobPlan {
    pub fn stages(&self) -> impl Iterator<Item = StageKind> + '_ {
        let later = self.exchanges.iter().enumerate().flat_map(|(exchange, shape)| {
            let merges = (0..shape.merges.len()).map(move |level| StageKind::Merge { exchange, level });
            merges.chain([StageKind::Reduce { exchange }])
        });
        [StageKind::Map].into_iter().chain(later)
    }

    pub fn stage(&self, id: StageId) -> StageKind {
        self.stages().nth(id.0.into()).expect("a stage of this plan")
    }

    pub fn stage_name(&self, stage: StageKind) -> String {
        match stage {
            StageKind::Map => "map".into(),
            StageKind::Merge { exchange, level } => {
                format!("{} merge {}", self.exchanges[exchange].name, level + 1)
            }
            StageKind::Reduce { exchange } => self.exchanges[exchange].name.clone(),
        }
    }

    /// Whether this stage's tasks write the result, and not a run.
    pub fn is_last(&self, stage: StageKind) -> bool {
        stage == StageKind::Reduce { exchange: self.exchanges.len() - 1 }
    }
}
