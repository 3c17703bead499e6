//! Window functions over partitions and frames of any size, in fixed memory.
//!
//! ```text
//! rows -> sort -> buffer -> bounds of each frame -> functions -> rows with a column for each call
//! ```
//!
//! The sorted rows are numbered, and are read through *cursors* over a buffer that spills. Both ends of a frame only ever
//! move forward, so each function follows them with a cursor or two, and does a constant amount of work for each row. The
//! buffer holds only the rows from the earliest cursor to the latest.
//!
//! Sums are exact, so no result depends on how its frame was reached.

mod bounds;
mod buffer;
mod function;
mod gather;
mod operator;
mod segments;

pub use operator::Window;
pub use segments::{Carry, CarryWriter, Segmentation};
