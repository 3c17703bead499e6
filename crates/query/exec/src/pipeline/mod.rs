//! Pipelines: the filters, projections and joins that rows pass through on their way to an aggregation.
//!
//! Each operator pushes its output into the next in pieces of bounded size, so a join that multiplies its rows needs
//! no more memory than one that does not. The planner runs the same code on its sample.

mod batch;
mod dimensions;
mod evaluator;
mod join;
mod join_table;

pub use self::batch::PipelineSink;
pub(crate) use self::dimensions::open_scan;
pub use self::dimensions::{DimensionTables, LoadProgress, SideInputs};
pub use self::evaluator::PipelineEvaluator;
pub use self::join_table::JoinTable;
