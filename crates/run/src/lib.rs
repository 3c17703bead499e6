//! The run: records packed into checksummed blocks, in hash order.
//!
//! Records are sorted only as finely as their reader needs, into *buckets* by the top of their hash.
//! That takes one pass and no comparisons. On the way in, each is packed into as few bits as its
//! lanes need, and it keeps that form in memory, on disk and on the wire. Where bytes are dear, a spill
//! is also compressed.
//!
//! ```text
//! run    = spill, spill, ...               one for each time the buffer filled
//! spill  = bucket, bucket, ..., index
//! bucket = block, block, ...
//! block  = length, layout, rows, checksum  whole in itself, so blocks of many runs can be mixed
//! ```
//!
//! [`Partitioner`] is the buffer, [`RunWriter`] writes its spills, [`RunBuilder`] collects them into a
//! [`Run`], which finds a range's blocks, and [`Unpacker`] turns them back into batches. A worker keeps
//! its runs in [`RunMemory`], which merges their spills bucket by bucket and evicts what does not fit.

mod block;
mod builder;
mod compress;
mod layout;
mod memory;
mod pack;
mod partition;
mod run;
mod slice;
mod unpack;
mod write;

pub use block::{Block, BlockReader, Corrupt, Seal};
pub use builder::{RunBuilder, SpillSink, SpillSummary};
pub use compress::Codebook;
pub use memory::RunMemory;
pub use pack::packed_bytes;
pub use partition::{Buckets, Partitioner};
pub use run::{Run, Sizes, spans};
pub use slice::RunSlice;
pub use unpack::Unpacker;
pub use write::RunWriter;
