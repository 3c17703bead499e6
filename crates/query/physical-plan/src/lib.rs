//! The physical plan: the part of a job's plan that only its tasks read.
//!
//! The planner writes it in the client, and every executor decodes and validates it. Workers depend on this crate
//! and not on the planner, so they never run its sampling or its cost model.

mod aggregation;
mod check;
mod job;
mod overhead;

pub use aggregation::{AggregationPlan, DistinctRoute, ExchangeKind, ExchangeSpec};
pub use job::PhysicalPlan;
pub use overhead::{QueryOverhead, key_vector_bytes, refusal};

#[test]
fn the_formats_match_the_golden_files() {
    tidewater_golden::check("physical-plan", |formats| {
        formats.add::<PhysicalPlan>("plan");
    });
}
