//! The relational plan of a statement.

mod join;
mod window;

pub use join::{JoinKey, JoinSpec, JoinType};
pub use window::{
    Frame, FrameBound, FrameRow, PartitionTop, Ranking, SortColumn, WindowCall, WindowFunction, WindowSpec,
};
