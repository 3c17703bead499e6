//! The physical plan of a whole job.

use serde::{Deserialize, Serialize};
use tidewater_aggregate::KeyDictionary;
use tidewater_expr::ColumnDef;
use tidewater_memory::TaskBudget;
use tidewater_record::BlockCodec;
use tidewater_types::format::{self, decode_untrusted};
use tidewater_types::{ByteCount, Failure, JobPlan};

use crate::aggregation::AggregationPlan;
use crate::overhead::{QueryOverhead, QueryShape};
use crate::rows::RowExchange;
use crate::stage::{Branch, Broadcast, Stage};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhysicalPlan {
    /// One for each of the job's stages.
    pub stages: Vec<Stage>,
    /// One for each of the job's exchanges.
    pub exchanges: Vec<ExchangeContent>,
    pub aggregations: Vec<AggregationPlan>,
    pub broadcasts: Vec<Broadcast>,
    pub budget: TaskBudget,
    /// What an executor sets aside for broadcasts, beside `budget`. A task whose own take more has less for its buffers.
    pub broadcast_bytes: ByteCount,
    /// Whether some input is in S3, whose client takes some of each task's memory.
    pub reads_object_store: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ExchangeContent {
    /// The records of one of [`AggregationPlan::exchanges`], which is at the position `step`.
    Aggregation {
        aggregation: usize,
        step: usize,
    },
    Rows(Box<RowExchange>),
}

impl PhysicalPlan {
    pub fn encode(&self) -> Vec<u8> {
        format::encode_oldest(self)
    }

    /// Decodes and validates a job's physical plan. `task_memory` is the memory that this worker has for one task.
    pub fn decode(plan: &JobPlan, task_memory: ByteCount) -> Result<Self, Failure> {
        let malformed = |error| Failure::invalid(format!("the plan is malformed or too large: {error}"));
        let physical: Self = decode_untrusted(&plan.physical_plan, TaskBudget::max_decoded_plan(task_memory))
            .map_err(malformed)?;
        physical.check(plan, task_memory)?;
        Ok(physical)
    }

    /// The branches of all stages and broadcasts.
    pub fn branches(&self) -> impl Iterator<Item = &Branch> + Clone {
        let of_stages = self.stages.iter().flat_map(|stage| &stage.branches);
        of_stages.chain(self.broadcasts.iter().flat_map(|broadcast| &broadcast.branches))
    }

    pub fn row_exchanges(&self) -> impl Iterator<Item = &RowExchange> {
        self.exchanges.iter().filter_map(|content| match content {
            ExchangeContent::Rows(rows) => Some(&**rows),
            ExchangeContent::Aggregation { .. } => None,
        })
    }

    /// The job's numbers for the exchanges of an aggregation, in order.
    pub fn exchanges_of(&self, own: usize) -> impl Iterator<Item = usize> {
        let is_own = move |&at: &usize| matches!(self.exchanges[at], ExchangeContent::Aggregation { aggregation, .. } if aggregation == own);
        (0..self.exchanges.len()).filter(is_own)
    }

    /// The columns that a stage writes. It must have a branch.
    pub fn output_columns(&self, stage: usize) -> Vec<ColumnDef> {
        self.stages[stage].branches[0].output_columns(&self.broadcasts)
    }

    pub fn overhead(&self) -> QueryOverhead {
        let shuffled = self.row_exchanges().flat_map(|exchange| &exchange.join);
        let joins = self.broadcasts.iter().map(|broadcast| &broadcast.join).chain(shuffled);
        let conditions = joins.flat_map(|join| &join.spec.condition);
        let sides = self.row_exchanges().flat_map(|exchange| &exchange.sides);
        let shape = QueryShape {
            expressions: self.branches().flat_map(Branch::expressions).chain(conditions).collect(),
            aggregations: self.aggregations.iter().map(|aggregation| &aggregation.query).collect(),
            pipeline_length: self.branches().map(|branch| branch.operators.len()).max().unwrap_or(0),
            shuffled_columns: sides.map(|side| side.columns.len()).max(),
            result_columns: self.output_columns(self.stages.len() - 1).len(),
        };
        QueryOverhead::of(&shape)
            .with_compact_shuffles(self.compact_bytes())
            .with_broadcasts(self.broadcast_bytes)
    }

    /// The memory that its compact shuffles take in every task: their dictionaries, and the heap for packing blocks of columns.
    pub fn compact_bytes(&self) -> usize {
        let compact = self.aggregations.iter().filter(|aggregation| aggregation.compact.is_some());
        let dictionaries =
            compact.map(|it| it.key_dictionaries.iter().map(KeyDictionary::memory).sum::<usize>());
        // A task reads one exchange and writes another.
        dictionaries.reduce(|sum, bytes| sum + bytes).map_or(0, |bytes| bytes + 2 * BlockCodec::MEMORY)
    }
}
