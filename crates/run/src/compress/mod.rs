//! Compressing a block, for runs that will cross a network or a slow disk.
//!
//! A general compressor finds nothing in packed rows. A compressed block instead stores each lane as a
//! column, counted from the lane's minimum in that block (frame of reference), in one of these codings:
//!
//! - **Fixed width.** Every number takes the bits of the largest.
//! - **Width classes.** Two bits choose one of four widths for each number, as in Stream VByte but by the bit.
//!   This suits skewed lanes, such as counts, amounts and the codes of strings.
//! - **Dictionary.** The same, but the first three classes hold a word's rank in the plan's dictionary.
//! - **Sorted** (Elias-Fano). The order of a block's rows is free, so they are sorted by one lane, which stores
//!   its top ten bits or so in two. If that lane routed the rows, its hash is stored in its place, without the
//!   bits that the bucket implies.
//!
//! `scheme` chooses the codings from a stream's first block in each spill. Rows with strings are not compressed.

mod bits;
mod expand;
mod numbers;
mod scheme;
mod shrink;

use serde::{Deserialize, Serialize};
use tidewater_record::{BATCH_BYTES, CommonWords, StreamId};

pub(crate) use shrink::Compressor;

const CLASSES: usize = 4;
const CLASS_BITS: usize = 2;
/// The last class holds any number. In a dictionary coding, it holds the words that have no rank.
const LAST_CLASS: usize = CLASSES - 1;
/// The classes of this many rows fill a word.
const CLASSES_PER_WORD: usize = 64 / CLASS_BITS;
const MAX_ROWS: usize = 8192;

/// A block is expanded all at once, and a lane that packs into one bit or none then takes a word a row.
fn max_rows(used_lanes: usize) -> usize {
    (4 * BATCH_BYTES / (8 * used_lanes.max(1))).min(MAX_ROWS)
}

/// What the writer and the reader of an exchange's runs both know from the plan.
pub trait Codebook {
    /// The seed of the hash that routes a stream.
    fn seed(&self, stream: StreamId) -> u64;
    fn common(&self, stream: StreamId, lane: usize) -> Option<&CommonWords>;
}

/// The start of a compressed block. The columns' bits follow, in the order of `columns`.
#[derive(Serialize, Deserialize)]
struct Contents {
    rows: usize,
    lanes: usize,
    /// The lanes that are not zero.
    columns: Vec<(usize, Column)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Column {
    Constant(i64),
    /// The same as this earlier lane.
    Twin(usize),
    Fixed(Frame, u8),
    /// Each row's class, and then each row's number in the width of its class.
    Classes(Frame, [u8; CLASSES]),
    Dictionary(Frame, [u8; CLASSES]),
    Sorted(Frame, EliasFano),
    /// As `Sorted`, for the words' hashes, counted from this one.
    SortedHashes(u64, EliasFano),
}

/// How a column's numbers become words.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Frame {
    base: i64,
    step: u64,
}

impl Frame {
    #[inline(always)]
    fn word(self, number: u64) -> i64 {
        self.base.wrapping_add(number.wrapping_mul(self.step) as i64)
    }
}

/// The low bits of each row. Then its high bits, which never fall from row to row, in `marks` bits: a
/// row sets the one at its own position plus their value.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct EliasFano {
    low_bits: u8,
    marks: usize,
}
