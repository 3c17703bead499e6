//! Records, and the hash that routes them. This crate knows nothing of SQL, and does no I/O.
//!
//! Whatever its SQL types, a record is a few *lanes* of 64-bit words or of byte strings. A [`Batch`] holds records
//! of one *stream* a lane at a time.

mod common;
mod hash;
mod lane;
mod short_strings;

pub use common::CommonWords;
pub use hash::{hash_lanes, inverse, random_seed, unhash, word_hasher};
pub use lane::{BATCH_BYTES, BATCH_ROWS, Batch, Emit, Lane, StreamId};
pub use short_strings::{are_equal, copy_string};
