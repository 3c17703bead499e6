//! The physical plan of a whole job.

use serde::{Deserialize, Serialize};
use tidewater_expr::{AggregateQuery, RowPlan};
use tidewater_memory::TaskBudget;
use tidewater_types::format::{self, decode_untrusted};
use tidewater_types::{ByteCount, Exchange, Failure, JobPlan, StagePlan, ensure_valid};

use crate::aggregation::AggregationPlan;
use crate::overhead::QueryOverhead;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhysicalPlan {
    pub rows: RowPlan,
    /// The chain of aggregations. The job's exchanges are those of each aggregation in turn.
    pub aggregations: Vec<AggregationPlan>,
    /// The memory that the dimension tables took together when the planner loaded them.
    pub dimension_bytes: ByteCount,
    /// Whether some input is in S3, whose client takes some of each task's memory.
    pub reads_object_store: bool,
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

    pub fn overhead(&self) -> QueryOverhead {
        QueryOverhead::of(&self.rows, &self.queries()).with_dimensions(self.dimension_bytes)
    }

    /// Divides the job's exchanges among the aggregations.
    pub fn shapes<'a>(&self, plan: &'a JobPlan) -> Vec<&'a [Exchange]> {
        let mut rest = &plan.exchanges[..];
        let own = |aggregation: &AggregationPlan| {
            rest.split_off(..aggregation.exchanges.len()).expect("the number of exchanges has been checked")
        };
        self.aggregations.iter().map(own).collect()
    }

    fn queries(&self) -> Vec<&AggregateQuery> {
        self.aggregations.iter().map(|aggregation| &aggregation.query).collect()
    }

    fn check(&self, plan: &JobPlan, task_memory: ByteCount) -> Result<(), Failure> {
        self.rows.check(&self.queries())?;
        self.overhead().check_task(task_memory)?;
        let scans = (self.rows.scans.len(), self.rows.dimension_scans().count());
        ensure_valid(
            scans == (plan.inputs.len(), plan.side_inputs.len()),
            "its inputs do not match its scans",
        )?;
        let exchanges: usize = self.aggregations.iter().map(|aggregation| aggregation.exchanges.len()).sum();
        ensure_valid(exchanges == plan.exchanges.len(), "its exchanges do not fit its query")?;
        ensure_valid(
            plan.stages == StagePlan::chain(plan.inputs.len(), exchanges),
            "its stages do not fit its query",
        )?;
        for (position, (aggregation, shapes)) in self.aggregations.iter().zip(self.shapes(plan)).enumerate() {
            let ends = (position == 0, position + 1 == self.aggregations.len());
            ensure_valid(
                (aggregation.is_first, aggregation.is_last) == ends,
                "its aggregations do not form a chain",
            )?;
            aggregation.check(shapes, task_memory)?;
        }
        Ok(())
    }
}
