//! Compressing a block, for runs that will cross a network or a slow disk.
//!
//! A general compressor finds nothing in packed rows. What is left to save comes from knowing that they
//! are a *set* of records in one bucket:
//!
//! - **Their order is free.** Sorted by their widest lane, its top ten bits or so take two.
//! - **Their bucket is known.** If that lane is what routed them, its hash is stored in its place,
//!   without the bits that all of them share.
//! - **Some keys are common.** Those in the plan's dictionary are stored as their place in it.
//!
//! The rows are cut into columns for this. Fields that none of it applies to are moved several at a time,
//! as they were packed. Rows with strings are not compressed.

mod bits;
mod expand;
mod shrink;

use serde::{Deserialize, Serialize};
use tidewater_aggregate::{BATCH_BYTES, CommonWords, StreamId};

use crate::layout::{Field, Layout};
pub(crate) use shrink::compress;

/// A block is expanded all at once, and a lane that packs into one bit or none then takes a word a row.
fn most_rows(layout: &Layout) -> usize {
    (4 * BATCH_BYTES / (8 * layout.used_lanes().max(1))).min(8192)
}

/// What the writer and the reader of an exchange's runs both know from the plan.
pub trait Codebook {
    /// The seed of the hash that routes a stream.
    fn seed(&self, stream: StreamId) -> u64;
    fn common(&self, stream: StreamId, lane: usize) -> Option<&CommonWords>;
}

/// Follows the rows' layout. Then come the sorted column, each coded column and the [`plain_columns`].
#[derive(Serialize, Deserialize)]
struct Contents {
    rows: usize,
    sorted: Sorted,
    coded: Vec<Coded>,
}

/// The low bits of each row. Then its high bits, which never fall from row to row, in `marks` bits: a
/// row sets the one at its own position plus their value.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sorted {
    lane: usize,
    /// The least of the lane's hashes, if they are stored, counted from this, in place of its field.
    least_hash: Option<u64>,
    low_bits: usize,
    marks: usize,
}

/// A flag for each row, the codes of the rows that are common, and the fields of the others.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Coded {
    lane: usize,
    common_rows: usize,
}

/// Where a lane's field lies in a row, and how its bits become a word.
#[derive(Clone, Copy)]
struct Place {
    lane: usize,
    at: usize,
    width: usize,
    base: i64,
    step: u64,
}

impl Place {
    fn all(layout: &Layout) -> impl Iterator<Item = Self> {
        layout.fields.iter().enumerate().filter_map(|(lane, &(field, at))| match field {
            Field::Bits { base, step, width } => Some(Self { lane, at, width: width.into(), base, step }),
            _ => None,
        })
    }

    #[inline(always)]
    fn word(self, field: u64) -> i64 {
        self.base.wrapping_add(field.wrapping_mul(self.step) as i64)
    }

    fn end(self) -> usize {
        self.at + self.width
    }
}

/// The fields that are neither sorted nor coded. Neighbours share a column while one load can reach them.
fn plain_columns(layout: &Layout, contents: &Contents) -> Vec<Vec<Place>> {
    let is_coded = |place: &Place| contents.coded.iter().any(|coded| coded.lane == place.lane);
    let mut columns: Vec<Vec<Place>> = Vec::new();
    for place in Place::all(layout).filter(|place| place.lane != contents.sorted.lane && !is_coded(place)) {
        match columns.last_mut() {
            Some(column)
                if column[column.len() - 1].end() == place.at && place.end() - column[0].at / 8 * 8 <= 64 =>
            {
                column.push(place)
            }
            _ => columns.push(vec![place]),
        }
    }
    columns
}
