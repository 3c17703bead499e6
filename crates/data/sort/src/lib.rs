//! ORDER BY and LIMIT, in fixed memory.
//!
//! A row to be sorted is two strings of bytes: a *key*, whose order as bytes is the order wanted,
//! and a *payload*, which holds the row's columns. Equal keys are ordered by payload, so the order
//! is total: whichever way the rows arrive, every attempt keeps the same ones, in the same order.
//! That is also what lets each task keep only its own first rows before they are brought together.

mod buffer;
mod merge;
mod payload;
mod row;
mod sorter;
mod spill;

pub use payload::{decode, encode};
pub use sorter::{SortedBatches, ExternalSorter};
