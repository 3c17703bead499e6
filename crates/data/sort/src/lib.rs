//! An external merge sort in fixed memory, which can keep only the first rows of the whole or of each partition.
//!
//! Rows stay in columns. To sort a buffer, the bits in which its keys differ are packed with each row's number into one
//! word, and the words are radix sorted. Rows that still tie are sorted in the same way by their next bits.
//!
//! Rows with equal keys are ordered by all of their columns, so the order is total. Every attempt therefore keeps the same
//! rows in the same order, however they arrive. This also lets each task keep only its own first rows before the results
//! of all tasks are brought together.

mod boundaries;
mod encoded;
mod keys;
mod permutation;
mod radix;
mod ranges;
mod runs;
mod sorter;
mod top;

pub use boundaries::{Boundaries, NEW_GROUP, NEW_PARTITION, Ranks};
pub use encoded::{ExternalSorter, SortedBatches, decode, encode};
pub use keys::RowOrder;
pub use ranges::RangeBounds;
pub use sorter::{Sorted, Sorter};
