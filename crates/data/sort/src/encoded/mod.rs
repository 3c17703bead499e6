//! An external merge sort with top-K pruning, for ORDER BY and LIMIT in fixed memory.
//!
//! A row to be sorted is two byte strings: a *key*, whose byte order is the wanted order, and a *payload*, which
//! holds the row's columns. Rows with equal keys are ordered by payload, so the order is total. Every attempt
//! therefore keeps the same rows in the same order, however they arrive. This also lets each task keep only its own
//! first rows before the results of all tasks are brought together.

mod buffer;
mod merge;
mod payload;
mod row;
mod sorter;
mod spill;

pub use payload::{decode, encode};
pub use sorter::{ExternalSorter, SortedBatches};
