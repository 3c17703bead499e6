//! The memory policy: how a worker's cap is divided, and how each part is divided again.
//!
//! ```text
//! cap ─┬─ process, frames, serving, store                                    MemoryPlan
//!      ├─ runs ──── blocks, indexes, the eviction buffer                     RunBudget
//!      └─ slots × task ─┬─ code, the query's overhead, working memory        TaskBudget
//!                       └─ input, rows, tables, buffers, the result          Shares
//!                            └─ batches, read-ahead, dictionaries            ScanBudget
//! ```
//!
//! Every fraction that decides *who* gets memory is here. Other crates are handed a number of bytes, and keep within it
//! by spilling. They also say what their own structures take, as `plan::Overhead` and `sql::ExpressionFootprint` do.
//!
//! The division is fixed, with three exceptions. Open jobs' plans take from the tasks. A large request from a client
//! takes one slot's memory. And a task that has run out of memory twice takes that of the other slots and of the runs.

mod runs;
mod scan;
mod task;
mod worker;

pub use runs::RunBudget;
pub use scan::ScanBudget;
pub use task::{QueryRequirements, MapRequirements, OperatorBudgets, TaskBudget};
pub use worker::{ConnectionLimits, WorkerBudget};
