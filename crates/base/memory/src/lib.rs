//! The memory policy, which divides a worker's memory cap into a tree of budgets.
//!
//! ```text
//! cap ─┬─ process, frames, serving                                           WorkerBudget
//!      ├─ store ─── buffers, transfers                                       StoreBudget
//!      ├─ runs ──── blocks, indexes, the eviction buffer                     RunBudget
//!      └─ slots × task ─┬─ code, the query's overhead, working memory        TaskBudget
//!                       └─ input, rows, tables, buffers, the result          OperatorBudgets
//!                            ├─ input: batches, read-ahead, dictionaries     ScanBudget
//!                            ├─ downloads: connections, their bytes         DownloadBudget
//!                            └─ result: a row group, the footer              WriterBudget
//! ```
//!
//! Every fraction that decides which component gets memory is defined here. The other crates receive a number of
//! bytes, and stay within it by spilling. They only report the sizes of their own data structures.
//!
//! The division is static, with three exceptions. The plans of open jobs reduce the tasks' budgets. A large request
//! from a client borrows one slot's memory. A task that has run out of memory twice borrows the memory of the other
//! slots and of the runs.

mod download;
mod file_map;
mod pool;
mod runs;
mod scan;
mod spill_store;
mod task;
mod worker;
mod writer;

pub use download::DownloadBudget;
pub use file_map::FileMap;
pub use pool::{MemoryPool, MemoryReservation};
pub use runs::RunBudget;
pub use scan::ScanBudget;
pub use spill_store::SpillStoreBudget;
pub use task::{MapRequirements, OperatorBudgets, QueryRequirements, TaskBudget};
pub use worker::{ConnectionLimits, DiskReserve, StoreBudget, WorkerBudget, memory_rank, slots};
pub use writer::WriterBudget;
