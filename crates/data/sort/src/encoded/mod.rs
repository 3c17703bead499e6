//! Sorts rows that have been encoded, as those of an ordered aggregation are.
//!
//! Such a row is two byte strings: a *key*, whose byte order is the wanted order, and a *payload*, which holds the row's
//! columns. Rows with equal keys are ordered by payload.

mod payload;
mod sorter;

pub use payload::{decode, encode};
pub use sorter::{ExternalSorter, SortedBatches};
