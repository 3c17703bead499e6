//! The run: encoded records in checksummed blocks, in hash order.
//!
//! A run is the output of a task, like a map output file and its index in Spark's sort-based shuffle. Records
//! are sorted only as finely as their reader needs, into *buckets* by the top bits of their hash. Crate `record`
//! does that, and gives each record the form that it keeps in memory, on disk and on the wire.
//!
//! ```text
//! run    = spill, spill, ...               one for each time the buffer filled
//! spill  = bucket, bucket, ..., index
//! bucket = block, block, ...
//! block  = length, layout, rows, checksum  self-contained, so blocks of many runs can be mixed
//! ```
//!
//! [`RunWriter`] writes the spills of a buffer, [`RunBuilder`] collects them into a [`Run`], which finds a
//! range's bytes, and [`BlockReader`] finds and checks the blocks in those. A worker keeps its runs in [`RunMemory`],
//! which merges their spills bucket by bucket and evicts what does not fit. If the disk is short of room and the worker
//! has a spill store, each eviction and each spill becomes a blob there, in place of a file.

mod block;
mod builder;
mod copy;
mod file;
mod memory;
mod run;
mod saved;
mod slice;
mod trailer;
mod writer;

pub use block::{BlockChecker, BlockReader, ChecksumSeed};
pub use builder::{RunBuilder, SpillSink, SpillSummary};
pub use copy::{RunCopier, RunOutline};
pub use memory::RunMemory;
pub use run::{Run, RunSizes, coalesce_buckets};
pub use slice::RunSlice;
pub use tidewater_record::Buckets;
pub use writer::RunWriter;
