//! Records, the hash that routes them, and their encoding as rows. This crate knows nothing of SQL, and does no I/O.
//!
//! Whatever its SQL types, a record is a few *lanes* of 64-bit words or of byte strings. A [`Batch`] holds records
//! of one *stream* a lane at a time.
//!
//! A record is encoded once, as a [`Partitioner`] scatters it to the bucket of its hash. Those bytes go to the disk
//! and the network unchanged, and a [`Decoder`] turns them back into batches. They are rows and not columns,
//! because a row is moved to its bucket with a few stores, and not with one for each lane.
//!
//! ```text
//! batch --push--> buffer --> disk, network --> block --forward--> finer buffer --> block --gather--> batch
//! ```
//!
//! A [`Layout`] says how the lanes lie in a row. A writer fits its own to what it sees, unless the plan has a
//! [`Preset`] for the stream. Rows in a preset's layout can be sorted into finer buckets without being decoded.
//!
//! Left out: rows are not sorted within a bucket, and there is no entropy coding. See `journal/row-format.md`.

#![forbid(unsafe_code)]

mod block;
mod buffer;
mod chunk;
mod common;
mod decode;
mod encode;
mod fit;
mod forward;
mod hash;
mod lane;
mod layout;
mod partition;
mod preset;
mod scatter;
mod short_strings;

pub use block::{Block, Corrupt};
pub use buffer::BucketBuffer;
pub use common::CommonWords;
pub use decode::Decoder;
pub use encode::encoded_bytes;
use hash::{Permutation, inverse};
pub use hash::{hash_lanes, random_seed};
pub use lane::{BATCH_BYTES, BATCH_ROWS, Batch, Emit, Lane, StreamId};
pub use layout::Layout;
pub use partition::{Buckets, Partitioner, Spill};
pub use preset::{Codebook, Preset, PresetFields};
pub use short_strings::{are_equal, copy_string};
