//! Compressing a block, for runs that will cross a network or a slow disk.
//!
//! A general compressor finds nothing in packed rows. What is left to save comes from knowing that they
//! are a *set* of records in one bucket. They are written a lane at a time, and:
//!
//! - **Their order is free.** Sorted by their widest lane, its top ten bits or so take two.
//! - **Their bucket is known.** If that lane is what routed them, its hash is stored in its place,
//!   without the bits that all of them share.
//! - **Some keys are common.** Those in the plan's dictionary are stored as their place in it.

mod bits;

mod expand;
mod shrink;

use serde::{Deserialize, Serialize};
use tidewater_aggregate::{CommonWords, StreamId};

pub(crate) use shrink::compress;

/// More than a batch has, since larger blocks save more.
pub(crate) const MOST_ROWS: usize = 4096;
/// Fewer rows than this save too little to pay for the work that each block takes.
pub(crate) const LEAST_ROWS: usize = 128;

/// What the writer and the reader of an exchange's runs both know from the plan.
pub trait Codebook {
    /// The seed of the hash that routes a stream.
    fn seed(&self, stream: StreamId) -> u64;
    fn common(&self, stream: StreamId, lane: usize) -> Option<&CommonWords>;
}

/// Comes first. The columns' bits follow in the same order, each from a whole byte.
#[derive(Serialize, Deserialize)]
struct Contents {
    rows: usize,
    columns: Vec<Column>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Column {
    Constant(i64),
    /// The same as this earlier lane.
    Twin(usize),
    Plain(Frame),
    /// A flag for each row, the codes of the rows that are common, and the words of the others.
    Coded {
        frame: Frame,
        common_rows: usize,
    },
    /// The low bits of each row, in a frame of that width. Then its high bits, which never fall from row
    /// to row, in `marks` bits: a row sets the one at its own position plus their value.
    Sorted {
        low: Frame,
        marks: usize,
        is_hashed: bool,
    },
    /// Their lengths, and then their bytes.
    Strings(Frame),
}

/// Words as `(word - base) / step`, in `width` bits each.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Frame {
    base: i64,
    step: u64,
    width: u8,
}
