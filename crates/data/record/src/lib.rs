//! The encoding of records as rows. This crate knows nothing of SQL, and does no I/O.
//!
//! A record is encoded once, when a [`HashPartitioner`] scatters it to the bucket of its hash. Those bytes go to
//! the disk and the network unchanged, and a [`RowDecoder`] turns them back into batches. The encoding is by row,
//! because a row reaches its bucket with a few stores, where columns would need one store for each vector.
//!
//! ```text
//! batch --push--> buffer --> disk, network --> block --forward--> finer buffer --> block --gather--> batch
//! ```
//!
//! A [`RowLayout`] gives the position of each vector in a row. A writer fits a layout to its own records, unless
//! the plan has a [`Preset`] for the kind. Rows in a preset's layout can be partitioned into finer buckets without
//! being decoded.
//!
//! A compact shuffle's presets have rows of whole words, which a [`BlockCodec`] sorts and packs into columns when they leave
//! the buffer. It can also sort other rows. There is no entropy coding. `journal/row-format.md`, `journal/row-bytes.md` and
//! `journal/compact-columns.md` explain why.

#![deny(unsafe_code)]

mod bits;
mod block;
mod buffer;
mod chunk;
mod columns;
mod decode;
mod encode;
mod fit;
mod forward;
mod layout;
mod partition;
mod preset;
mod scatter;
mod short_strings;
mod sorted;
mod words;

pub use block::BlockCodec;
pub use block::{CorruptBlock, RowBlock};
pub use buffer::{BlockSizes, BucketBuffer};
pub use decode::RowDecoder;
pub use encode::encoded_bytes;
pub use layout::{RowLayout, width_of};
pub use partition::{Buckets, HashPartitioner, SpillFn};
pub use preset::{Codebook, Preset, PresetFields};
use short_strings::copy_string;
use tidewater_vector::Permutation;
pub use tidewater_vector::{
    BATCH_BYTES, BATCH_ROWS, BatchSink, ColumnVector, ColumnarBatch, RecordKindId, all_rows_where,
    hash_vectors, random_seed, rows_where,
};
