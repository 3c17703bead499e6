//! Records in memory, and the hash that routes them. This crate knows nothing of SQL or of how records are encoded,
//! so a change to the encoding rebuilds neither the aggregates nor the SQL front end.
//!
//! Whatever its SQL types, a record is a few *column vectors* of 64-bit words or of byte strings. A
//! [`ColumnarBatch`] holds records of one *record kind* by column.

#![deny(unsafe_code)]

mod batch;
mod counting_sort;
mod frame;
mod hash;
mod select;

pub use batch::{BATCH_BYTES, BATCH_ROWS, BatchSink, ColumnVector, ColumnarBatch, MARKER, RecordKindId};
pub use counting_sort::CountingSort;
pub use frame::{FrameOfReference, ValueRange, mask, width_of};
pub use hash::{Permutation, hash_vectors, inverse, random_seed, sum_other_terms};
pub use select::{all_rows_where, append_set_bits, rows_where};
