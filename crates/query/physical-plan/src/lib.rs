//! The physical plan: the part of a job's plan that only its tasks read.
//!
//! The planner writes it in the client, and every executor decodes and validates it. Workers depend on this crate
//! and not on the planner, so they never run its sampling or its cost model.

mod aggregation;
mod budget;
mod check;
mod job;
mod overhead;
mod rows;
mod stage;

pub use aggregation::{AggregationPlan, CompactShuffle, DistinctRoute, ExchangeKind, ExchangeSpec};
pub use budget::{SinkKind, SourceKind, stage_budget};
pub use job::{ExchangeContent, PhysicalPlan};
pub use overhead::{QueryOverhead, QueryShape, key_vector_bytes, refusal};
pub use rows::{ExchangeSide, HotPartition, PARTITION_SORT, Routing, RowExchange, Segments};
pub use stage::{Branch, Broadcast, JoinPlan, Operator, Source, Stage};

#[test]
fn the_formats_match_the_golden_files() {
    tidewater_golden::check("physical-plan", |formats| {
        formats.add::<PhysicalPlan>("plan");
    });
}
